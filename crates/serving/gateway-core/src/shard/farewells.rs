//! Tells the venue at once that a session which wants its quotes pulled has been cut off.
//!
//! It takes a session of its own, since the client's may go on elsewhere with any number. It is never
//! refused, and waits through any outage. If this gateway dies, or itself ends the client's
//! connection, the lease still runs out.

use super::{ConnId, Shard, connection::Caller, requests::Incoming};
use kestrel_types::*;
use rustc_hash::FxBuildHasher;
use std::hash::BuildHasher;

/// The last try is about a month ahead of the first.
const TRIES_MAX: u32 = 16;
/// How often it is sent again after its stand-in was shut, as when the feed is lost.
const REPEATS_MAX: u32 = 16;

/// The word that one stand-in carries.
#[derive(Clone, Copy, Debug)]
pub(super) struct Farewell {
    caller: Caller,
    seq: u64,
    tries: u32,
    repeats: u32,
    /// Its session was below the key's floor, which a fast clock can leave in the future.
    pub is_too_low: bool,
}

impl Farewell {
    fn new(caller: Caller, seq: u64) -> Self {
        Self { caller, seq, tries: 0, repeats: 0, is_too_low: false }
    }
}

impl Shard {
    /// Call it before a connection is detached through its client's doing.
    pub fn say_farewell(&mut self, conn: ConnId) {
        let Some(connection) = self.connections.all.get(conn).filter(|it| !it.is_single) else {
            return;
        };
        let Some(caller) = connection.caller().filter(|_| connection.has_lease) else { return };
        // It may end before it has resent a renewal, which the venue must not take for a later connection's.
        let seq = connection.last_seq.max(connection.renewed_by);
        // A client that only probes a gateway logs on in its session too.
        if connection.last_seq > 0 {
            self.send_stand_in(Farewell::new(caller, seq));
        }
    }

    /// The same for a session that has had no connection of its own, after its request `seq`.
    pub fn say_farewell_of(&mut self, (key, session, seq): (KeyInfo, SessionId, u64)) {
        let caller = Caller { account: key.account, key: key.id, role: key.role, session };
        self.send_stand_in(Farewell::new(caller, seq));
    }

    fn send_stand_in(&mut self, farewell: Farewell) {
        let Farewell { caller, seq, tries, .. } = farewell;
        let ops = &[Op::Disconnect { session: caller.session, seq }][..];
        // Sessions often share their low bits. A count keeps this shard's apart, and its scattered
        // start those of other shards.
        let scattered = FxBuildHasher.hash_one((caller.session, self.closed_at)) >> 32;
        let salt = self.farewell_salt.filter(|_| !self.stand_ins.is_empty());
        // The client's own session was above the floor once.
        let time = match tries {
            0 => self.closed_at,
            _ => self.closed_at.max(caller.session.time()) + Millis(4u64.pow(tries)),
        };
        let session =
            SessionId::at(time, *self.farewell_salt.insert(salt.unwrap_or(scattered) + 1));
        let (account, id, role) = (caller.account, caller.key, caller.role);
        let key =
            KeyInfo { account, id, role, session_floor: SessionId(0), last_update: UpdateSeq(0) };
        let stand_in = self.connect_trusted(Some((key, session)));
        let mut body = Vec::new();
        codec::encode_into(&(None::<Millis>, ops), &mut body);
        self.stand_ins.insert(stand_in, Farewell { is_too_low: false, ..farewell });
        _ = self.request(stand_in, Incoming { seq: 1, resend: false, ops, body: &body });
    }

    pub(super) fn drop_stand_ins(&mut self) {
        for (conn, farewell @ Farewell { tries, repeats, .. }) in self.stand_ins.clone() {
            let next = if farewell.is_too_low {
                (tries < TRIES_MAX).then_some(Farewell { tries: tries + 1, ..farewell })
            } else if self.is_closing(conn) {
                let may_repeat = repeats < REPEATS_MAX && self.leaving.is_none();
                may_repeat.then_some(Farewell { repeats: repeats + 1, ..farewell })
            } else if self.connections.all[conn].pending.is_empty() {
                None
            } else {
                continue;
            };
            next.into_iter().for_each(|next| self.send_stand_in(next));
            self.stand_ins.remove(&conn);
            self.disconnect(conn);
        }
    }
}
