//! The sockets and timers with which a swarm's clients look whether their homes serve again.

use super::{Swarm, socket::Socket};
use kestrel_client::Scout;
use mio::Token;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Instant;

/// A scout's token is this plus its client's number.
pub(super) const FIRST_TOKEN: usize = usize::MAX / 2;

#[derive(Debug, Default)]
pub(super) struct Scouts {
    due: BTreeSet<(Instant, usize)>,
    /// By client, with the epoch of the connection that each would end.
    out: BTreeMap<usize, (Socket, Scout, u32)>,
    deadlines: VecDeque<(Instant, usize)>,
}

impl<T> Swarm<T> {
    pub(super) fn plan_scout(&mut self, number: usize) {
        self.scouts.due.extend(self.clients[number].itinerary.scout_at().map(|at| (at, number)));
    }

    pub(super) fn send_scouts(&mut self, now: Instant) {
        while let Some((_, number)) = self.scouts.deadlines.pop_front_if(|next| next.0 <= now) {
            self.scouts.out.remove(&number);
        }
        while let Some(&(at, number)) = self.scouts.due.first().filter(|next| next.0 <= now) {
            self.scouts.due.pop_first();
            let client = &mut self.clients[number];
            if client.itinerary.scout_at() != Some(at) || !client.session.is_ready() {
                continue;
            }
            client.itinerary.scouted(now);
            let (home, token) = (client.itinerary.home(), Token(FIRST_TOKEN + number));
            if let Ok(socket) =
                Socket::open(&self.gateways[home].native, self.poll.registry(), token)
            {
                self.scouts.out.insert(number, (socket, client.session.scout(), client.epoch));
                self.scouts.deadlines.push_back((now + Scout::PATIENCE, number));
            }
            self.plan_scout(number);
        }
    }

    pub(super) fn hear_scout(&mut self, number: usize, closing: bool) {
        let Some((socket, scout, epoch)) = self.scouts.out.get_mut(&number) else { return };
        let (mut bytes, epoch) = (Vec::new(), *epoch);
        let read = socket.read(&mut self.scratch, &mut bytes, closing);
        // A goodbye may come in one read with the connection's end.
        let verdict = scout.receive(&bytes);
        let result = read.and_then(|()| {
            let count = socket.write(scout.session.output())?;
            scout.session.wrote(count);
            Ok(verdict)
        });
        let Some(serves) = result.unwrap_or(Some(false)) else { return };
        let client = &mut self.clients[number];
        self.scouts.out.remove(&number);
        if serves && client.epoch == epoch && client.reads && !client.failed {
            client.is_homeward = true;
            self.fail(number, "its own gateway serves again".into());
        }
    }
}
