//! The sockets and timers with which a swarm's clients seek gateways, and notice silent ones.
//!
//! A gateway has one pulse for all its clients here, so a stall of the venue brings no flood of pings.

use super::{Gateway, Heard, Socket, Swarm, Talk, inbox::Arrival};
use kestrel_client::{GREETING_WITHIN, Pulse, STAGGER, Sites};
use mio::Token;
use std::collections::{BTreeMap, BTreeSet};
use std::{io, time::Instant};

/// A dial's token is this plus its number.
pub(super) const FIRST_TOKEN: usize = usize::MAX / 4;
/// Dials that no gateway has greeted yet, but for those to dark ones. With more, the threads together
/// could overflow a gateway's accept queue of 4,096. With fewer, they pace a crowd's return.
const DIALS_MAX: usize = 256;
pub(super) const SILENT: &str = "the gateway went silent";

#[derive(Debug)]
struct Dial {
    client: usize,
    gateway: usize,
    socket: Socket,
    /// What it has yet to write before it can be greeted.
    opening: Vec<u8>,
    since: Instant,
}

/// What is known of one gateway.
#[derive(Clone, Copy, Debug, Default)]
struct Watch {
    pulse: Pulse,
    /// The client that has pinged it, and that client's epoch.
    asker: Option<(usize, u32)>,
    /// Whether its clients seek another.
    is_silent: bool,
    dials: usize,
    /// The first dial since its last word.
    dialled_at: Option<Instant>,
}

impl Watch {
    /// Whether it leaves a dial unanswered, and says nothing else. That dial then stands for all.
    fn is_dark(&self, now: Instant) -> bool {
        self.dials > 0 && self.dialled_at.is_some_and(|at| self.is_silent || at + STAGGER <= now)
    }
}

#[derive(Debug)]
pub(super) struct Dials {
    pub sites: Sites,
    watches: Vec<Watch>,
    due: BTreeSet<(Instant, usize)>,
    out: BTreeMap<usize, Dial>,
    pub made: usize,
    pub at_once_max: usize,
    /// Those of `out` that have been greeted, with their first bytes.
    greeted: Vec<(usize, Vec<u8>)>,
    /// Clients without a connection whose dial has failed, and why.
    missed: Vec<(usize, String)>,
}

impl Dials {
    pub fn new(gateways: &[Gateway]) -> Self {
        let (due, out, made, greeted, missed) = Default::default();
        let sites = Sites::of(gateways.iter().map(|it| &it.config));
        let watches = vec![Watch::default(); gateways.len()];
        Self { sites, watches, due, out, made, at_once_max: DIALS_MAX, greeted, missed }
    }

    fn has_room(&self, now: Instant) -> bool {
        self.watches.iter().filter(|it| !it.is_dark(now)).map(|it| it.dials).sum::<usize>()
            < self.at_once_max
    }
}

impl<T> Swarm<T> {
    pub(super) fn plan_dial(&mut self, number: usize) {
        self.dials.due.extend(self.clients[number].itinerary.dial_at().map(|at| (at, number)));
    }

    pub(super) fn dial(&mut self, now: Instant) {
        // A greeting may lie unread for seconds if this thread is starved.
        while let Some((&id, oldest)) = self.dials.out.first_key_value()
            && oldest.since + GREETING_WITHIN <= self.drained_at
        {
            self.fail_dial(id, io::ErrorKind::TimedOut.into());
        }
        while let Some(&(at, number)) = self.dials.due.first()
            && at <= now
            && self.dials.has_room(now)
        {
            self.dials.due.pop_first();
            while let Some(gateway) =
                self.clients[number].itinerary.next_dial(&self.dials.sites, now)
            {
                if self.dials.watches[gateway].is_dark(now) {
                    self.clients[number].itinerary.missed(gateway, now);
                } else if let Err(error) = self.open(number, gateway, now) {
                    self.miss(number, gateway, error);
                }
            }
            self.plan_dial(number);
        }
    }

    fn open(&mut self, client: usize, gateway: usize, now: Instant) -> io::Result<()> {
        let (listener, opening) =
            match (&self.clients[client].session, &self.gateways[gateway].http) {
                (Talk::Bot(bot), Some(http)) => (http, bot.opening(&http.address.to_string())),
                _ => (&self.gateways[gateway].native, Vec::new()),
            };
        let (id, watch) = (self.dials.made, &mut self.dials.watches[gateway]);
        let socket = Socket::open(listener, self.poll.registry(), Token(FIRST_TOKEN + id))?;
        watch.dials += 1;
        watch.dialled_at.get_or_insert(now);
        self.dials.made += 1;
        self.dials.out.insert(id, Dial { client, gateway, socket, opening, since: now });
        self.clients[client].dials.push(id);
        Ok(())
    }

    pub(super) fn hear_dial(&mut self, id: usize, closing: bool) {
        let Some(dial) = self.dials.out.get_mut(&id) else { return };
        if self.dials.greeted.iter().any(|it| it.0 == id) {
            return;
        }
        let mut bytes = Vec::new();
        let result = (dial.socket.read(&mut self.scratch, &mut bytes, closing))
            .and_then(|()| dial.socket.write(&dial.opening));
        match result {
            _ if !bytes.is_empty() => self.dials.greeted.push((id, bytes)),
            Ok(count) => _ = dial.opening.drain(..count),
            Err(error) => self.fail_dial(id, error.kind().into()),
        }
    }

    fn end_dial(&mut self, id: usize) -> Option<Dial> {
        let dial = self.dials.out.remove(&id)?;
        self.dials.watches[dial.gateway].dials -= 1;
        self.clients[dial.client].dials.retain(|it| *it != id);
        Some(dial)
    }

    pub(super) fn drop_dials(&mut self, number: usize) {
        while let Some(&id) = self.clients[number].dials.last() {
            self.end_dial(id);
        }
    }

    fn fail_dial(&mut self, id: usize, error: io::Error) {
        if let Some(dial) = self.end_dial(id) {
            self.miss(dial.client, dial.gateway, error);
        }
    }

    fn miss(&mut self, number: usize, gateway: usize, error: io::Error) {
        self.clients[number].itinerary.missed(gateway, Instant::now());
        self.plan_dial(number);
        if self.clients[number].socket.is_none() {
            self.dials.missed.push((number, error.to_string()));
        }
    }

    /// Gives each greeted dial to its client, if that still seeks a gateway.
    pub(super) fn take_greetings(&mut self, hear: &mut impl super::Hear<T>) {
        for (number, why) in self.dials.missed.drain(..) {
            hear(number, self.clients[number].session.id(), Heard::Dropped(why));
        }
        for (id, bytes) in std::mem::take(&mut self.dials.greeted) {
            let Some(Dial { client: number, gateway, mut socket, since, .. }) = self.end_dial(id)
            else {
                continue;
            };
            let now = Instant::now();
            self.heard_from(gateway, now);
            self.dials.watches[gateway].pulse.greeted(now - since, now);
            if !self.clients[number].itinerary.is_seeking() {
                self.clients[number].itinerary.missed(gateway, now);
                continue;
            }
            if let Err(error) = socket.report_as(self.poll.registry(), Token(number)) {
                self.miss(number, gateway, error);
                continue;
            }
            if self.clients[number].socket.is_some() {
                self.tell_of_resends(number, hear);
                self.hang_up(number);
                hear(number, self.clients[number].session.id(), Heard::Dropped(SILENT.into()));
            } else if gateway != self.clients[number].itinerary.current() {
                // This one has not asked for an older version.
                self.hang_up(number);
            }
            let client = &mut self.clients[number];
            client.itinerary.greeted(gateway, now);
            client.socket = Some(socket);
            self.inbox.bytes.extend(&bytes);
            let (epoch, what) = (client.epoch, Ok(bytes.len()));
            self.inbox.push(Arrival { client: number, epoch, at: now, what }, true);
        }
    }

    pub(super) fn heard_from(&mut self, gateway: usize, now: Instant) {
        let watch = &mut self.dials.watches[gateway];
        watch.pulse.heard(now);
        (watch.asker, watch.dialled_at) = (None, None);
        if std::mem::take(&mut watch.is_silent) {
            for number in Vec::from_iter(self.clients_at(gateway)) {
                self.clients[number].itinerary.stay();
                self.drop_dials(number);
            }
        }
    }

    fn clients_at(&self, gateway: usize) -> impl Iterator<Item = usize> {
        (0..self.clients.len()).filter(move |number| {
            let client = &self.clients[*number];
            client.itinerary.current() == gateway && client.socket.is_some() && !client.failed
        })
    }

    /// Has one client of each quiet gateway ping it, and those of a silent one seek another.
    pub(super) fn feel_pulses(&mut self, now: Instant) {
        for gateway in 0..self.gateways.len() {
            let watch = &mut self.dials.watches[gateway];
            // Time in which this thread did not read says nothing about the gateways.
            let has_come = |at: Option<Instant>| at.is_some_and(|at| at <= self.drained_at);
            watch.pulse.expect(now);
            if has_come(watch.pulse.ping_at()) {
                self.ping(gateway);
            } else if has_come(watch.pulse.silent_at())
                && let Some((asker, epoch)) = watch.asker.take()
            {
                watch.is_silent = self.clients[asker].epoch == epoch && self.clients[asker].reads;
                if !watch.is_silent {
                    watch.pulse.heard(now);
                    continue;
                }
                for number in Vec::from_iter(self.clients_at(gateway)) {
                    self.clients[number].itinerary.look_around(now);
                    self.plan_dial(number);
                }
            }
        }
    }

    fn ping(&mut self, gateway: usize) {
        let can_ask = |it: &usize| self.clients[*it].reads && self.clients[*it].session.is_ready();
        let Some(number) = self.clients_at(gateway).find(can_ask) else {
            return self.dials.watches[gateway].pulse.heard(Instant::now());
        };
        self.clients[number].session.ping();
        self.write(number);
        let watch = &mut self.dials.watches[gateway];
        watch.asker = Some((number, self.clients[number].epoch));
        watch.pulse.pinged(Instant::now());
    }
}
