//! Resends for which an overloaded venue has no room.
//!
//! A resend may have run, so it cannot be refused. But its client alone says that it is one, so it
//! cannot pass the window either. It waits here, and its connection's later requests wait behind it.

use super::{ConnId, Shard, requests::Incoming};
use kestrel_types::{client_wire::Goodbye, *};
use std::collections::{BTreeMap, VecDeque};

#[derive(Debug)]
struct Waiting {
    seq: u64,
    resend: bool,
    urgent: bool,
    weight: u32,
    body: Box<[u8]>,
}

impl Waiting {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.body.len()
    }
}

#[derive(Debug, Default)]
pub(super) struct Parked {
    /// Each connection's, with their bytes.
    lines: BTreeMap<ConnId, (VecDeque<Waiting>, usize)>,
    turns: VecDeque<ConnId>,
    pub bytes: usize,
}

impl Parked {
    pub fn has(&self, conn: ConnId) -> bool {
        self.lines.contains_key(&conn)
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.bytes -= self.lines.remove(&conn).map_or(0, |(_, bytes)| bytes);
    }

    fn pop(&mut self, conn: ConnId) -> Option<Waiting> {
        let (line, bytes) = self.lines.get_mut(&conn)?;
        let first = line.pop_front()?;
        *bytes -= first.bytes();
        self.bytes -= first.bytes();
        if line.is_empty() {
            self.forget(conn);
        }
        Some(first)
    }
}

impl Shard {
    /// Takes a native client's request.
    pub(super) fn request_or_park(&mut self, conn: ConnId, it: Incoming) -> Result<(), Goodbye> {
        let must_wait = self.parked.has(conn)
            || it.resend && !self.has_room_for_resend(conn, it.is_urgent(), it.weight());
        if !must_wait {
            return self.request(conn, it);
        }
        let (urgent, weight, Incoming { seq, resend, body, .. }) =
            (it.is_urgent(), it.weight(), it);
        let waiting = Waiting { seq, resend, urgent, weight, body: body.into() };
        let (line, bytes) = self.parked.lines.entry(conn).or_default();
        self.parked.turns.extend(line.is_empty().then_some(conn));
        *bytes += waiting.bytes();
        self.parked.bytes += waiting.bytes();
        line.push_back(waiting);
        let own_bytes = *bytes + self.senders.join(&mut self.connections.all[conn]).bytes;
        if self.lacks_bytes_for(own_bytes) { Err(Goodbye::Overloaded) } else { Ok(()) }
    }

    fn has_room_for_resend(&mut self, conn: ConnId, urgent: bool, weight: u32) -> bool {
        let connection = &mut self.connections.all[conn];
        let own_ops = self.senders.join(connection).ops + u64::from(weight);
        connection.caller().is_none_or(|it| it.role == Role::Reader)
            || connection.brought.is_some_and(|it| it.covers(weight, self.now))
            || self.has_room(urgent, own_ops)
    }

    /// Admits what there is room for. Connections take turns, with one request each.
    pub(super) fn admit_parked(&mut self) {
        let mut stuck = VecDeque::new();
        while let Some(conn) = self.parked.turns.pop_front() {
            let first = self.parked.lines.get(&conn).and_then(|(line, _)| line.front());
            let Some(&Waiting { resend, urgent, weight, .. }) = first else { continue };
            if resend && !self.has_room_for_resend(conn, urgent, weight) {
                stuck.push_back(conn);
            } else if let Some(Waiting { seq, body, .. }) = self.parked.pop(conn) {
                let (_, ops): (Option<Millis>, Vec<Op>) =
                    codec::decode(&body).expect("it has been decoded before");
                if let Err(why) =
                    self.request(conn, Incoming { seq, resend, ops: &ops, body: &body })
                {
                    self.shut(conn, why);
                }
                self.parked.turns.extend(self.parked.has(conn).then_some(conn));
            }
        }
        self.parked.turns = stuck;
    }
}
