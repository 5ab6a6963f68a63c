//! Requests that each have a session of their own, as a wallet's actions do.
//!
//! Each gets a connection that lasts until it is answered. One account may have thousands, so they
//! do not follow its stream: an answer finds its connection by the request's identity.

use super::connection::{Caller, Phase};
use super::{ConnId, Shard, requests::Incoming};
use kestrel_types::*;
use std::{collections::BTreeMap, time::Duration};

/// The single requests of one account. Two connections may await the same, if it was sent twice.
#[derive(Debug, Default)]
pub(super) struct Singles {
    all: BTreeMap<(RequestId, Option<ConnId>), Load>,
    sum: Load,
}

/// Operations and bytes that were admitted.
type Load = (u64, usize);

impl Singles {
    pub fn count(&self) -> usize {
        self.all.len()
    }

    /// That with the lowest nonce, which is the oldest as a rule.
    pub fn first(&self) -> Option<ConnId> {
        self.all.keys().next()?.1
    }

    pub fn awaiting(&self, id: RequestId) -> impl Iterator<Item = ConnId> {
        self.all.range((id, None)..).map_while(move |(it, _)| it.1.filter(|_| it.0 == id))
    }

    fn set(&mut self, id: RequestId, conn: ConnId, load: Option<Load>) {
        let old = match load {
            Some(load) => self.all.insert((id, Some(conn)), load),
            None => self.all.remove(&(id, Some(conn))),
        };
        let [old, new] = [old, load].map(Option::unwrap_or_default);
        self.sum = (self.sum.0 + new.0 - old.0, self.sum.1 + new.1 - old.1);
    }
}

impl Shard {
    /// Takes a request for a key that the caller has authenticated. `body` is its encoded expiry and
    /// operations. The connection's first output is the answer, and its end does not end a lease.
    pub fn submit(
        &mut self,
        now: Duration,
        (key, session, seq): (KeyInfo, SessionId, u64),
        ops: &[Op],
        body: &[u8],
    ) -> ConnId {
        self.now = now;
        let KeyInfo { account, id: key, role, .. } = key;
        let conn = self.open_connection(Phase::Keyed(Caller { account, key, role, session }));
        let connection = &mut self.connections.all[conn];
        (connection.trusted, connection.is_single) = (true, true);
        self.want(Stream::Account(account));
        let singles = &mut self.streams.open(Stream::Account(account)).singles;
        // Together they have one sender's share.
        self.connections.senders += usize::from(singles.all.is_empty());
        let id = RequestId { key, session, seq };
        singles.set(id, conn, Some(Load::default()));
        if let Err(why) = self.request(conn, Incoming { seq, resend: false, ops, body }) {
            self.shut(conn, why);
        } else {
            let connection = &self.connections.all[conn];
            let load = (connection.ops_in_flight, connection.bytes_in_flight);
            self.streams.open(Stream::Account(account)).singles.set(id, conn, Some(load));
        }
        conn
    }

    /// What the connections that have one share with this one have in flight.
    pub(super) fn load_of_sharers(&self, conn: ConnId) -> Load {
        let connection = &self.connections.all[conn];
        let Some(caller) = connection.caller().filter(|_| connection.is_single) else {
            return (0, 0);
        };
        self.streams.channels[&Stream::Account(caller.account)].singles.sum
    }

    /// Call it before a connection closes.
    pub(super) fn forget_single(&mut self, conn: ConnId) {
        let Some(connection) = self.connections.all.get(conn).filter(|it| it.is_single) else {
            return;
        };
        let Some(Caller { account, key, session, .. }) = connection.caller() else { return };
        let stream = Stream::Account(account);
        let singles = &mut self.streams.channels.get_mut(&stream).expect("it is in use").singles;
        singles.set(RequestId { key, session, seq: connection.last_seq }, conn, None);
        if singles.all.is_empty() {
            self.connections.senders -= 1;
            self.streams.leave(stream, conn);
        }
    }
}
