//! Requests in flight that wait for room before they are forwarded.
//!
//! A resend may have run, so it cannot be refused. But its client alone says that it is one, so it
//! cannot pass the window either. It is parked, and so are its connection's later requests. In every
//! other respect they are in flight: they are screened on arrival, refused or put in doubt in an
//! outage, and answered whenever the log shows their fate.

use super::in_flight::{Flight, Ticket};
use super::{ConnId, Shard};
use std::collections::{BTreeMap, VecDeque};

/// Lower tickets are places in the order of forwarding.
const FIRST_TICKET: Ticket = 1 << 63;

pub(super) fn is_parked(ticket: Ticket) -> bool {
    ticket >= FIRST_TICKET
}

#[derive(Debug, Default)]
pub(super) struct Parked {
    pub flights: BTreeMap<Ticket, Flight>,
    issued: u64,
    /// Each connection's, in order. They may name flights that are gone.
    lines: BTreeMap<ConnId, VecDeque<Ticket>>,
    /// The connections that have a line.
    turns: VecDeque<ConnId>,
}

impl Parked {
    pub fn add(&mut self, flight: Flight) -> Ticket {
        let (conn, ticket) = (flight.conn, FIRST_TICKET + self.issued);
        self.issued += 1;
        self.flights.insert(ticket, flight);
        let line = self.lines.entry(conn).or_insert_with(|| {
            self.turns.push_back(conn);
            VecDeque::new()
        });
        line.push_back(ticket);
        ticket
    }

    /// The first of a connection's.
    pub fn first(&mut self, conn: ConnId) -> Option<(Ticket, &Flight)> {
        let line = self.lines.get_mut(&conn)?;
        while line.pop_front_if(|ticket| !self.flights.contains_key(ticket)).is_some() {}
        line.front().map(|ticket| (*ticket, &self.flights[ticket]))
    }
}

impl Shard {
    /// Whether a request that cannot be refused may be forwarded now.
    pub(super) fn has_room_to_forward(&mut self, conn: ConnId, urgent: bool, ops: u32) -> bool {
        let connection = &mut self.connections.all[conn];
        let own_ops = self.senders.join(connection).ops + u64::from(ops);
        connection.brought.is_some_and(|it| it.covers(ops, self.now))
            || self.has_room(urgent, own_ops)
    }

    /// Lets go what there is room for. Connections take turns, with one request each.
    pub(super) fn admit_parked(&mut self) {
        let mut stuck = VecDeque::new();
        while let Some(conn) = self.in_flight.parked.turns.pop_front() {
            let Some((ticket, &Flight { urgent, ops, .. })) = self.in_flight.parked.first(conn)
            else {
                self.in_flight.parked.lines.remove(&conn);
                continue;
            };
            if !self.is_behind_a_copy(conn) && self.has_room_to_forward(conn, urgent, ops) {
                self.unpark(ticket);
                self.in_flight.parked.turns.push_back(conn);
            } else {
                stuck.push_back(conn);
            }
        }
        self.in_flight.parked.turns = stuck;
    }

    fn unpark(&mut self, ticket: Ticket) {
        let flight = self.release(ticket).expect("it is first in its line");
        let (conn, seq) = (flight.conn, flight.seq);
        // Its wait here says nothing of the venue's queue.
        let forwarded = self.take_on(Flight { admitted: self.now, ..flight }, false);
        let pending = &mut self.connections.all[conn].pending;
        let at = pending.binary_search(&(seq, ticket)).expect("a request in flight is pending");
        pending[at].1 = forwarded;
    }
}
