//! Tells the venue at once that a session which wants its quotes pulled has been cut off.
//!
//! It takes a session of its own, since the client's may go on elsewhere with any number. If it is
//! lost, or the gateway itself ends the connection, the lease still runs out.

use super::{ConnId, Shard, requests::Incoming};
use kestrel_types::*;
use rustc_hash::FxBuildHasher;
use std::hash::BuildHasher;

impl Shard {
    /// Call it before a connection is detached through its client's doing.
    pub(super) fn say_farewell(&mut self, conn: ConnId) {
        let Some(connection) = self.connections.all.get(conn) else { return };
        let Some(caller) = connection.caller().filter(|_| connection.has_lease) else { return };
        let ops = &[Op::Disconnect { session: caller.session, seq: connection.last_seq }][..];
        // Sessions often share their low bits. A count keeps this shard's apart, and its scattered
        // start those of other shards.
        let scattered = FxBuildHasher.hash_one((caller.session, self.closed_at)) >> 32;
        let salt = self.farewell_salt.filter(|_| !self.stand_ins.is_empty());
        let session = SessionId::at(
            self.closed_at,
            *self.farewell_salt.insert(salt.unwrap_or(scattered) + 1),
        );
        let (account, id, role) = (caller.account, caller.key, caller.role);
        let key =
            KeyInfo { account, id, role, session_floor: SessionId(0), last_update: UpdateSeq(0) };
        let stand_in = self.connect_trusted(Some((key, session)));
        let mut body = Vec::new();
        codec::encode_into(&(None::<Millis>, ops), &mut body);
        _ = self.request(stand_in, Incoming { seq: 1, resend: false, ops, body: &body });
        self.stand_ins.push(stand_in);
    }

    pub(super) fn drop_stand_ins(&mut self) {
        for conn in std::mem::take(&mut self.stand_ins) {
            match self.connections.all.get(conn).is_some_and(|it| !it.pending.is_empty()) {
                true => self.stand_ins.push(conn),
                false => self.disconnect(conn),
            }
        }
    }
}
