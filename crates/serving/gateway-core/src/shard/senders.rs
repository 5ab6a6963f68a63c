//! Who shares a shard's room for requests. A customer has one share, however many sub-accounts and
//! connections it has.

use super::connection::{Caller, Connection};
use super::{ConnId, Shard};
use crate::{Group, Party, Share, Shares};
use kestrel_types::*;
use rustc_hash::FxHashMap;

/// What is in flight.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Usage {
    pub ops: u64,
    pub bytes: usize,
}

/// Each of the venue's keys has a share of its own, so that no operator's work gets prices refused.
pub(super) type Name = (AccountId, Option<KeyId>);

/// A customer's risk keys have one more between them, so that its bots' flood never gets their cancels refused.
const RISK_KEYS: KeyId = KeyId(u32::MAX);

#[derive(Debug, Default)]
pub(super) struct Senders {
    /// Those that have sent a request under a key that may, each with its number of such connections.
    all: FxHashMap<Name, (usize, Usage)>,
    /// Those of the sub-accounts that have come here. A sub-account never gets another.
    masters: FxHashMap<AccountId, AccountId>,
    /// Operations. Only its room for stops is used.
    lane: Shares,
}

impl Senders {
    pub fn new(window_ops: u64) -> Self {
        Self { lane: Shares::new(window_ops as usize), ..Self::default() }
    }

    /// Places for a [stop](Precedence::Stop) of this weight.
    pub fn lane_for(&self, Caller { account, key, .. }: Caller, ops: u32) -> Option<Box<Share>> {
        let party = Party::customer(self.customer_of(account)).stopping(Some((account, key)));
        self.lane.take_many(party, ops as usize).ok().map(Box::new)
    }

    /// Whose a connection is. Strangers are one group.
    pub fn group_of(&self, connection: &Connection) -> Group {
        let own = connection.caller().map(|Caller { account, role, .. }| match role {
            Role::Reader => Group::Readers(self.customer_of(account)),
            _ => Group::Customer(self.customer_of(account)),
        });
        let known = connection.serves.or(own).filter(|it| !Party::from(*it).is_stranger());
        known.unwrap_or(Group::Stranger(std::net::Ipv4Addr::UNSPECIFIED.into()))
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    fn customer_of(&self, account: AccountId) -> AccountId {
        *self.masters.get(&account).unwrap_or(&account)
    }

    /// Counts a connection until it [leaves](Self::leave), and gives its sender's usage.
    pub fn join(&mut self, connection: &mut Connection) -> Usage {
        if let Some((name, _)) = &connection.usage {
            return self.all[name].1;
        }
        let Some(caller) = connection.caller().filter(|it| it.role != Role::Reader) else {
            return Usage::default();
        };
        let key = match caller.role {
            Role::Risk => Some(RISK_KEYS),
            _ => (caller.account == AccountId::VENUE).then_some(caller.key),
        };
        let name = (self.customer_of(caller.account), key);
        connection.usage = Some((name, Usage::default()));
        let (connections, usage) = self.all.entry(name).or_default();
        *connections += 1;
        *usage
    }

    /// Changes the usage of a connection that has joined, and so its sender's.
    pub fn change(&mut self, connection: &mut Connection, change: impl Fn(&mut Usage)) {
        let Some((name, own)) = &mut connection.usage else { return };
        change(own);
        change(&mut self.all.get_mut(name).expect("it has joined").1);
    }

    pub fn leave(&mut self, connection: &mut Connection) {
        let Some((name, own)) = connection.usage.take() else { return };
        if let Some((connections @ 2.., Usage { ops, bytes })) = self.all.remove(&name) {
            let rest = Usage { ops: ops - own.ops, bytes: bytes - own.bytes };
            self.all.insert(name, (connections - 1, rest));
        }
    }
}

impl Shard {
    /// Says on whose share an account's further connections draw. A logon finds that out by itself.
    pub fn note_customer(&mut self, account: AccountId, customer: AccountId) {
        if account != customer {
            self.senders.masters.insert(account, customer);
        }
    }

    /// The customer that a connection has logged on for, if any.
    pub fn customer_of(&self, conn: ConnId) -> Option<AccountId> {
        Some(self.senders.customer_of(self.connections.all.get(conn)?.caller()?.account))
    }
}
