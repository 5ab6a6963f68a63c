//! Who shares a shard's room for requests. An account has one share, however many connections it has.

use super::connection::{Caller, Connection};
use kestrel_types::*;
use rustc_hash::FxHashMap;

/// What is in flight.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Usage {
    pub ops: u64,
    pub bytes: usize,
}

/// Each of the venue's keys has a share of its own, so that no operator's work gets prices refused.
type Name = (AccountId, Option<KeyId>);

fn name_of(caller: Caller) -> Name {
    (caller.account, (caller.account == AccountId::VENUE).then_some(caller.key))
}

/// Those that have sent a request under a key that may, each with its number of such connections.
#[derive(Debug, Default)]
pub(super) struct Senders(FxHashMap<Name, (usize, Usage)>);

impl Senders {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Counts a connection until it [leaves](Self::leave), and gives its sender's usage.
    pub fn join(&mut self, connection: &mut Connection) -> Usage {
        let Some(caller) = connection.caller().filter(|it| it.role != Role::Reader) else {
            return Usage::default();
        };
        let (connections, usage) = self.0.entry(name_of(caller)).or_default();
        *connections += usize::from(connection.usage.is_none());
        connection.usage.get_or_insert_default();
        *usage
    }

    /// Changes the usage of a connection that has joined, and so its sender's.
    pub fn change(&mut self, connection: &mut Connection, change: impl Fn(&mut Usage)) {
        let sender = connection.caller().and_then(|it| self.0.get_mut(&name_of(it)));
        connection.usage.iter_mut().chain(sender.map(|it| &mut it.1)).for_each(change);
    }

    pub fn leave(&mut self, connection: &mut Connection) {
        let Some((own, caller)) = connection.usage.take().zip(connection.caller()) else { return };
        if let Some((connections @ 2.., Usage { ops, bytes })) = self.0.remove(&name_of(caller)) {
            let rest = Usage { ops: ops - own.ops, bytes: bytes - own.bytes };
            self.0.insert(name_of(caller), (connections - 1, rest));
        }
    }
}
