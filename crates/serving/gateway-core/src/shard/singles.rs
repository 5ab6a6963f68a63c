//! Requests that each have a session of their own, as a wallet's actions do.
//!
//! Each gets a connection that lasts until it is answered. One account may have thousands, so they
//! do not follow its stream: an answer finds its connection by the request's identity.

use super::connection::{Caller, Phase};
use super::{ConnId, Shard, requests::Incoming};
use kestrel_types::*;
use std::{collections::BTreeSet, time::Duration};

/// The single requests of one account. Two connections may await the same, if it was sent twice.
#[derive(Debug, Default)]
pub(super) struct Singles(BTreeSet<(RequestId, Option<ConnId>)>);

impl Singles {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// That with the lowest nonce, which is the oldest as a rule.
    pub fn first(&self) -> Option<ConnId> {
        self.0.first()?.1
    }

    pub fn awaiting(&self, id: RequestId) -> impl Iterator<Item = ConnId> {
        self.0.range((id, None)..).map_while(move |it| it.1.filter(|_| it.0 == id))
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
        singles.0.insert((RequestId { key, session, seq }, Some(conn)));
        if let Err(why) = self.request(conn, Incoming { seq, resend: false, ops, body }) {
            self.shut(conn, why);
        }
        conn
    }

    /// Call it before a connection closes.
    pub(super) fn forget_single(&mut self, conn: ConnId) {
        let Some(connection) = self.connections.all.get(conn).filter(|it| it.is_single) else {
            return;
        };
        let Some(Caller { account, key, session, .. }) = connection.caller() else { return };
        let stream = Stream::Account(account);
        let singles = &mut self.streams.channels.get_mut(&stream).expect("it is in use").singles;
        singles.0.remove(&(RequestId { key, session, seq: connection.last_seq }, Some(conn)));
        if singles.0.is_empty() {
            self.streams.leave(stream, conn);
        }
    }
}
