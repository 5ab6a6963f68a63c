//! A loop's sockets that speak through a [`Codec`](crate::Codec), and whose turn it is.
//!
//! The socket with the oldest unanswered request goes first, with a moment's worth of its answers. So a
//! large maker's block does not hold up requests that have waited longer. Market data goes last. Likewise a
//! socket that has more to read than one turn takes is read after those that have not.

mod backlog;
mod client;
#[cfg(test)]
mod tests;

use crate::codec::{Arrival, Bell, CodedId, Ring, Wakers};
use crate::{inbox::Inbox, socket::Socket};
use client::{Client, Left};
use mio::{Interest, Registry, Token, event::Event};
use slotmap::{Key, KeyData, SlotMap};
use std::collections::{BinaryHeap, VecDeque};
use std::time::{Duration, Instant};
use std::{cmp::Reverse, io, sync::Arc};

/// Set in their tokens, and in no other: a slot's number is far below it.
const TOKEN_MARK: usize = 1 << 31;
const SWEEP_EVERY: Duration = Duration::from_millis(250);

pub(crate) struct Coded {
    inbox: Arc<Inbox>,
    clients: SlotMap<CodedId, Client>,
    pub readable: VecDeque<CodedId>,
    floods: VecDeque<CodedId>,
    due: BinaryHeap<Reverse<(Instant, CodedId)>>,
    with_market_data: VecDeque<CodedId>,
    rung: Vec<(CodedId, Ring)>,
    sweep_due: Instant,
    /// The time of the turns that had nothing to do with a request, since it was last taken. Anybody can cause those.
    pub chatter: Duration,
}

pub(crate) fn is_coded(token: Token) -> bool {
    token.0 & TOKEN_MARK != 0
}

impl Coded {
    pub fn new(inbox: Arc<Inbox>) -> Self {
        let (clients, readable, floods, due, with_market_data, rung) = Default::default();
        Self {
            inbox,
            clients,
            readable,
            floods,
            due,
            with_market_data,
            rung,
            sweep_due: Instant::now(),
            chatter: Duration::ZERO,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.clients.is_empty()
    }

    pub fn adopt(&mut self, arrival: Arrival, registry: &Registry) -> io::Result<()> {
        let Arrival { tcp, tls, codec } = arrival;
        let id = self.clients.try_insert_with_key(|id| {
            let mut tcp = mio::net::TcpStream::from_std(tcp);
            let token = Token(id.data().as_ffi() as usize | TOKEN_MARK);
            registry.register(&mut tcp, token, Interest::READABLE | Interest::WRITABLE)?;
            let bells = [Ring::Work, Ring::Output, Ring::MarketData]
                .map(|ring| Bell::new(self.inbox.clone(), id, ring));
            let [work, output, market_data] = bells.clone().map(Into::into);
            let codec = codec(Wakers { work, output, market_data });
            io::Result::Ok(Client::new(Socket::new(tcp, tls), codec, bells))
        })?;
        // Messages may have come with the request that opened it.
        self.readable.push_back(id);
        Ok(())
    }

    pub fn note(&mut self, event: &Event) {
        let id = CodedId::from(KeyData::from_ffi((event.token().0 & !TOKEN_MARK) as u64));
        self.change(id, |client| client.note(event));
    }

    pub fn read_next(&mut self, busy_from: Instant) {
        if let Some(id) = self.readable.pop_front() {
            self.read(id, busy_from);
        }
    }

    /// Gives one of those a turn whose last did not take all. Says whether there was one.
    pub fn read_flood(&mut self, busy_from: Instant) -> bool {
        self.floods.pop_front().map(|id| self.read(id, busy_from)).is_some()
    }

    fn read(&mut self, id: CodedId, busy_from: Instant) {
        let (mut has_more, start, requests) = (false, Instant::now(), self.inbox.requests());
        self.change(id, |client| {
            let left = client.read(busy_from)?;
            has_more = left.input;
            Ok(Left { input: false, ..left })
        });
        self.floods.extend(has_more.then_some(id));
        if self.inbox.requests() == requests {
            self.chatter += start.elapsed();
        }
    }

    pub fn has_input(&self) -> bool {
        !(self.readable.is_empty() && self.floods.is_empty())
    }

    /// Gives the sockets that have rung their places, but for the newest so many.
    pub fn answer_bells(&mut self, left: usize) {
        self.inbox.take_rung(left, &mut self.rung);
        while let Some((id, ring)) = self.rung.pop() {
            match ring {
                Ring::MarketData => self.with_market_data.push_back(id),
                _ => self.change(id, |client| Ok(Left { work: client.has_rung(), input: false })),
            }
        }
    }

    /// Serves the first socket if it has waited since `before`. Says whether there was one.
    pub fn serve_first(&mut self, before: Instant) -> bool {
        let Some(&Reverse((_, id))) = self.due.peek().filter(|it| it.0.0 <= before) else {
            return false;
        };
        self.due.pop();
        let is_chatter = self.clients.get(id).is_some_and(|it| it.waiting_since().is_none());
        let start = is_chatter.then(Instant::now);
        self.change(id, Client::serve);
        self.chatter += start.map_or(Duration::ZERO, |it| it.elapsed());
        true
    }

    /// Serves sockets for about so long. Says whether more are due.
    pub fn serve(&mut self, time: Duration) -> bool {
        self.answer_bells(0);
        let until = Instant::now() + time;
        loop {
            let now = Instant::now();
            if now >= until || !self.serve_first(now) {
                return !self.due.is_empty();
            }
        }
    }

    /// Writes to so many sockets. Says whether more wait.
    pub fn write_market_data(&mut self, count: usize) -> bool {
        for _ in 0..count {
            let Some(id) = self.with_market_data.pop_front() else { break };
            self.change(id, Client::write_market_data);
        }
        !self.with_market_data.is_empty()
    }

    /// Pings clients, and ends those whose time is up.
    pub fn sweep(&mut self, now: Instant) {
        if now < self.sweep_due {
            return;
        }
        self.sweep_due = now + SWEEP_EVERY;
        let due = self.clients.iter().filter(|(_, client)| client.next_deadline() <= now);
        for id in Vec::from_iter(due.map(|(id, _)| id)) {
            self.change(id, |client| client.meet_deadline(now));
        }
    }

    /// Lists a client for whatever a step has left to do, or drops it if that failed.
    fn change(&mut self, id: CodedId, step: impl FnOnce(&mut Client) -> io::Result<Left>) {
        let Some(client) = self.clients.get_mut(id) else { return };
        let Ok(left) = step(client) else { return drop(self.clients.remove(id)) };
        if left.input {
            self.readable.push_back(id);
        }
        if left.work && !std::mem::replace(&mut client.is_due, true) {
            self.due.push(Reverse((client.waiting_since().unwrap_or_else(Instant::now), id)));
        }
    }
}
