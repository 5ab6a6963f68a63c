//! A shard's admitted requests whose fate the log has not shown yet, in order of admission.
//!
//! They are forwarded in that order, the first time and after every change of leader, which keeps
//! each session's requests in order. A [parked](super::parked) one joins that order later.

use super::ConnId;
use super::parked::{Parked, is_parked};
use crate::Share;
use kestrel_types::{Request, codec::*};
use smallvec::SmallVec;
use std::{collections::VecDeque, time::Duration};

/// A forward ends with the request that takes it past this size.
const FORWARD_BYTES: usize = 256 << 10;

/// Names a request for as long as the shard lives, or while it is parked.
pub(super) type Ticket = u64;

#[derive(Debug)]
pub(super) struct Flight {
    pub conn: ConnId,
    pub seq: u64,
    pub admitted: Duration,
    /// By their [weight](kestrel_types::Op::weight).
    pub ops: u32,
    /// Whether it goes first under overload.
    pub urgent: bool,
    /// Its places in the lane for stops, by which it passes the window.
    pub lane: Option<Box<Share>>,
    /// Whether it can no longer be refused, as when it may have reached a leader through any gateway.
    pub exposed: bool,
    /// The encoded [`Request`].
    pub bytes: SmallVec<[u8; 48]>,
}

/// The load of a connection that has ended, which the leader may still have.
#[derive(Debug)]
struct Abandoned {
    since: Duration,
    ops: u32,
    urgent: bool,
    _lane: Option<Box<Share>>,
}

#[derive(Debug, Default)]
pub(super) struct InFlight {
    /// The first is never `None`.
    flights: VecDeque<Option<Flight>>,
    first: Ticket,
    /// The first that has not been forwarded in this epoch.
    unsent: Ticket,
    /// Those before this one wait only for a second replica, and are no load.
    loads_from: Ticket,
    abandoned: VecDeque<Abandoned>,
    pub parked: Parked,
    ops: u64,
    urgent_ops: u64,
    bytes: usize,
}

impl InFlight {
    pub fn ops(&self, only_urgent: bool) -> u64 {
        if only_urgent { self.urgent_ops } else { self.ops }
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        self.bytes + (self.flights.len() + self.parked.flights.len()) * size_of::<Flight>()
    }

    pub fn oldest(&self) -> Option<&Flight> {
        self.flights.front()?.as_ref()
    }

    /// The oldest that still counts as load.
    pub fn oldest_load(&self) -> Option<&Flight> {
        self.get(self.loads_from)
    }

    /// Stops counting the oldest load, if it was forwarded and `is_done`. Returns its operations.
    pub fn excuse(&mut self, is_done: impl FnOnce(&Flight) -> bool) -> Option<u32> {
        let flight =
            self.oldest_load().filter(|it| self.loads_from < self.unsent && is_done(it))?;
        let (ops, urgent) = (flight.ops, flight.urgent);
        self.loads_from += 1;
        self.unload(ops, urgent);
        Some(ops)
    }

    pub fn is_load(&self, ticket: Ticket) -> bool {
        ticket >= self.loads_from && !is_parked(ticket)
    }

    fn load(&mut self, ops: u32, urgent: bool) {
        self.ops += u64::from(ops);
        self.urgent_ops += u64::from(ops) * u64::from(urgent);
    }

    fn unload(&mut self, ops: u32, urgent: bool) {
        self.ops -= u64::from(ops);
        self.urgent_ops -= u64::from(ops) * u64::from(urgent);
        let end = self.first + self.flights.len() as u64;
        self.loads_from = (self.loads_from..end).find(|it| self.get(*it).is_some()).unwrap_or(end);
    }

    pub fn get(&self, ticket: Ticket) -> Option<&Flight> {
        if is_parked(ticket) {
            return self.parked.flights.get(&ticket);
        }
        self.flights.get(ticket.checked_sub(self.first)? as usize)?.as_ref()
    }

    pub fn admit(&mut self, flight: Flight) -> Ticket {
        self.load(flight.ops, flight.urgent);
        self.bytes += flight.bytes.len();
        self.flights.push_back(Some(flight));
        self.first + self.flights.len() as u64 - 1
    }

    pub fn park(&mut self, flight: Flight) -> Ticket {
        self.bytes += flight.bytes.len();
        self.parked.add(flight)
    }

    /// Removes a request, unless it is gone already.
    pub fn release(&mut self, ticket: Ticket) -> Option<Flight> {
        if is_parked(ticket) {
            return self.parked.flights.remove(&ticket).inspect(|it| self.bytes -= it.bytes.len());
        }
        let flight = self.flights.get_mut(ticket.checked_sub(self.first)? as usize)?.take()?;
        if self.is_load(ticket) {
            self.unload(flight.ops, flight.urgent);
        }
        self.bytes -= flight.bytes.len();
        while self.flights.pop_front_if(|flight| flight.is_none()).is_some() {
            self.first += 1;
        }
        self.unsent = self.unsent.max(self.first);
        Some(flight)
    }

    /// The same for one whose connection has ended. It stays a load if it was forwarded.
    pub fn abandon(&mut self, ticket: Ticket, now: Duration) {
        let stays = self.is_load(ticket) && ticket < self.unsent;
        if let Some(Flight { ops, urgent, lane, .. }) = self.release(ticket).filter(|_| stays) {
            self.load(ops, urgent);
            self.abandoned.push_back(Abandoned { since: now, ops, urgent, _lane: lane });
        }
    }

    pub fn forget_abandoned_before(&mut self, time: Duration) {
        while let Some(Abandoned { ops, urgent, .. }) =
            self.abandoned.pop_front_if(|it| it.since < time)
        {
            self.unload(ops, urgent);
        }
    }

    /// Has everything forwarded again, and returns how many requests that repeats.
    pub fn rewind(&mut self) -> u64 {
        self.forget_abandoned_before(Duration::MAX);
        let sent = std::mem::replace(&mut self.unsent, self.first) - self.first;
        self.flights.range(..sent as usize).flatten().count() as u64
    }

    /// The next requests to forward, of those admitted by then. From now on they cannot be refused.
    pub fn next_forward(&mut self, admitted_by: Duration) -> Option<Packed<Request>> {
        let mut packer = Packer::default();
        for flight in self.flights.range_mut((self.unsent - self.first) as usize..) {
            if flight.as_ref().is_some_and(|it| it.admitted > admitted_by) {
                break;
            }
            self.unsent += 1;
            if let Some(flight) = flight {
                flight.exposed = true;
                packer.push_raw(&flight.bytes);
            }
            if packer.size() >= FORWARD_BYTES {
                break;
            }
        }
        (packer.size() > 0).then(|| packer.take())
    }
}
