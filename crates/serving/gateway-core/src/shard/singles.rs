//! Requests that each have a session of their own, as a wallet's actions do.
//!
//! Each gets a connection that lasts until it is answered. One account may have thousands, so they
//! do not follow its stream: an answer finds its connection by the request's identity.
//!
//! Anybody who has seen one can send copies of it. The log's first word of any copy answers them all, so the others
//! would be a load that nothing counts. Therefore a copy is [parked](super::parked) while another is on its way. One that
//! comes later is [spent](super::spent).

use super::connection::{Caller, Phase};
use super::{ConnId, Shard, parked::is_parked, requests::Incoming};
use kestrel_types::*;
use std::{collections::BTreeSet, time::Duration};

/// The single requests of one account, each with whether it has yet to be let go.
#[derive(Debug, Default)]
pub(super) struct Singles(BTreeSet<(RequestId, bool, Option<ConnId>)>);

impl Singles {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// That with the lowest nonce, which is the oldest as a rule.
    pub fn first(&self) -> Option<ConnId> {
        self.0.first()?.2
    }

    pub fn awaiting(&self, id: RequestId) -> impl Iterator<Item = ConnId> {
        self.0.range((id, false, None)..).map_while(move |it| it.2.filter(|_| it.0 == id))
    }

    fn let_go(&self, id: RequestId) -> impl Iterator<Item = ConnId> {
        self.0.range((id, false, None)..(id, true, None)).filter_map(|it| it.2)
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
        let id = RequestId { key, session, seq };
        let singles = &mut self.streams.open(Stream::Account(account)).singles;
        let is_copy = singles.awaiting(id).next().is_some();
        singles.0.insert((id, is_copy, Some(conn)));
        self.connections.all[conn].is_copy = is_copy;
        if let Err(why) = self.request(conn, Incoming { seq, resend: false, ops, body }) {
            self.shut(conn, why);
        }
        conn
    }

    fn identity_of(&self, conn: ConnId) -> Option<(Stream, RequestId)> {
        let connection = self.connections.all.get(conn).filter(|it| it.is_single)?;
        let Caller { account, key, session, .. } = connection.caller()?;
        Some((Stream::Account(account), RequestId { key, session, seq: connection.last_seq }))
    }

    /// Whether a connection's request must wait for the word of another copy.
    pub(super) fn is_behind_a_copy(&self, conn: ConnId) -> bool {
        let is_on_its_way = |other: ConnId| {
            let ticket = self.connections.all[other].pending.front().map(|it| it.1);
            ticket.is_some_and(|it| !is_parked(it) && self.in_flight.get(it).is_some())
        };
        self.connections.all[conn].is_copy
            && self.identity_of(conn).is_some_and(|(stream, id)| {
                self.streams.channels[&stream].singles.let_go(id).any(is_on_its_way)
            })
    }

    /// Notes that a connection's request is on its way.
    pub(super) fn let_go(&mut self, conn: ConnId) {
        if std::mem::take(&mut self.connections.all[conn].is_copy)
            && let Some((stream, id)) = self.identity_of(conn)
        {
            let singles = &mut self.streams.open(stream).singles;
            singles.0.remove(&(id, true, Some(conn)));
            singles.0.insert((id, false, Some(conn)));
        }
    }

    /// Call it before a connection closes.
    pub(super) fn forget_single(&mut self, conn: ConnId) {
        let Some((stream, id)) = self.identity_of(conn) else { return };
        let singles = &mut self.streams.channels.get_mut(&stream).expect("it is in use").singles;
        singles.0.remove(&(id, self.connections.all[conn].is_copy, Some(conn)));
        if singles.0.is_empty() {
            self.streams.leave(stream, conn);
        }
    }
}
