//! One shard's poll loop. It serves [native](crate::natives) sockets, those with a [codec](crate::codec),
//! and [connections from within the process](crate::locals).
//!
//! A busy thread naps between rounds, so that a round reads many sockets and no client's packet
//! has to wake it. A block's close ends the nap, and its first answers go before any reading. The
//! rest, and then what is less urgent, are written some in each round, so that no request misses
//! its block while the thread writes.

use crate::coded::{Coded, is_coded};
use crate::inbox::{Inbox, Input};
use crate::{locals::Locals, natives::Natives, shared::Shared};
use kestrel_gateway_core::{Shard, ToShard, Urgency};
use kestrel_net::rustls::ServerConfig;
use kestrel_types::{BLOCK_MS, BlockHead, Chunk, Lane};
use mio::{Events, Poll, Token, Waker};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use std::{io, sync::Arc, thread};
use tokio::sync::oneshot;

/// No connection has this token: a slot's version is odd.
const WAKER: Token = Token(0);
const IDLE_WAIT: Duration = Duration::from_millis(20);
const EVENTS_MAX: usize = 4_096;
/// A long round passes requests on after so many sockets, so that the first wait for no others.
const READS_PER_FORWARD: usize = 128;
const CODED_READS_PER_FORWARD: usize = 16;
/// After a round has read coded sockets for so long, they must leave dear work to other threads.
const CODED_READ_TIME: Duration = Duration::from_millis(3);
/// A round's time for the coded sockets that send more than one turn takes.
const FLOOD_READ_TIME: Duration = Duration::from_millis(2);
/// A round that hears from fewer clients is not followed by a nap.
const BUSY_CLIENTS: usize = 2;

/// The answers that a close writes before the thread reads again. They take about 10 ms.
const FIRST_WRITES_MAX: usize = 1_024;
const FIRST_CODED_TIME: Duration = Duration::from_millis(8);
/// A coded socket that has waited this long is served between those writes.
const OVERDUE: Duration = Duration::from_millis(BLOCK_MS);
/// A round's urgent writes, beyond one for each socket that it read. They take about 4 ms.
const URGENT_WRITES_MAX: usize = 256;
/// A round's time for coded sockets' answers, beyond as much as reading those took.
const CODED_TIME: Duration = Duration::from_millis(3);
/// The writes of a round that are not urgent, beyond one for every two sockets that it read.
const LEISURELY_WRITES_MAX: usize = 48;
/// Market data gets so many even while answers wait, so that no flood can stop it.
const MARKET_WRITES_MIN: usize = 8;

/// What all of a gateway's loops have in common.
#[derive(Clone)]
pub(crate) struct Setup {
    pub shared: Arc<Shared>,
    /// For native clients.
    pub tls: Option<Arc<ServerConfig>>,
    pub gather: Duration,
    /// How many have sockets. One more serves only the HTTP runtime.
    pub threads: usize,
    pub runtime: tokio::runtime::Handle,
}

struct ShardThread {
    index: usize,
    setup: Setup,
    inbox: Arc<Inbox>,
    inputs: Vec<Input>,
    poll: Poll,
    shard: Shard,
    natives: Natives,
    coded: Coded,
    locals: Locals,
    /// How many inputs this round has had from within the process.
    local_inputs: usize,
    report_due: Duration,
    /// When each fast block arrived whose answers are not all written.
    fanning_out: Vec<Duration>,
    left: Option<oneshot::Sender<()>>,
}

pub(crate) fn spawn(index: usize, setup: Setup) -> io::Result<Arc<Inbox>> {
    let poll = Poll::new()?;
    let inbox = Arc::new(Inbox::new(Waker::new(poll.registry(), WAKER)?));
    let name = if index < setup.threads { format!("shard-{index}") } else { "http-shard".into() };
    let this = ShardThread {
        index,
        inbox: inbox.clone(),
        inputs: Vec::new(),
        poll,
        shard: Shard::new(setup.shared.settings),
        natives: Natives::new(setup.shared.clone(), setup.tls.clone(), setup.threads),
        coded: Coded::new(inbox.clone()),
        locals: Locals::default(),
        local_inputs: 0,
        report_due: Duration::ZERO,
        fanning_out: Vec::new(),
        left: None,
        setup,
    };
    let spawned = thread::Builder::new().name(name).spawn(move || this.run())?;
    inbox.thread.get_or_init(|| spawned.thread().clone());
    Ok(inbox)
}

impl ShardThread {
    fn run(mut self) {
        kestrel_net::priority::Priority::Work.take();
        let runtime = self.setup.runtime.clone();
        let _context = runtime.enter();
        let (mut events, mut has_more) = (Events::with_capacity(EVENTS_MAX), false);
        loop {
            let may_sleep = !has_more && self.inbox.fall_asleep();
            let wait = if may_sleep { IDLE_WAIT } else { Duration::ZERO };
            if let Err(error) = self.poll.poll(&mut events, Some(wait)) {
                assert_eq!(error.kind(), io::ErrorKind::Interrupted, "cannot poll: {error}");
            }
            let round_start = self.now();
            self.take_inputs();
            self.natives.make_room(&mut self.shard, round_start);
            for event in events.iter().filter(|event| event.token() != WAKER) {
                match is_coded(event.token()) {
                    true => self.coded.note(event),
                    false => self.natives.note(&mut self.shard, event),
                }
            }
            let (natives, coded) = (self.natives.readable.len(), self.coded.readable.len());
            has_more = self.read_and_write(natives, coded);
            has_more |= self.tend(round_start);
            if !self.coded.is_empty() {
                let chatter = std::mem::take(&mut self.coded.chatter);
                self.setup.shared.pressure.add((self.now() - round_start).saturating_sub(chatter));
            }
            let clients = (natives + coded).max(std::mem::take(&mut self.local_inputs));
            if clients >= BUSY_CLIENTS && !has_more {
                thread::park_timeout((round_start + self.setup.gather).saturating_sub(self.now()));
            }
        }
    }

    fn now(&self) -> Duration {
        self.setup.shared.now()
    }

    /// Reads so many sockets of each kind. Says whether there may be more to write.
    fn read_and_write(&mut self, natives: usize, coded: usize) -> bool {
        self.read(natives, READS_PER_FORWARD, |it| it.natives.read_next(&mut it.shard));
        let start = Instant::now();
        self.read(coded, CODED_READS_PER_FORWARD, |it| it.coded.read_next(start + CODED_READ_TIME));
        let until = Instant::now() + FLOOD_READ_TIME;
        while Instant::now() < until && self.coded.read_flood(start + CODED_READ_TIME) {
            self.take_inputs();
        }
        let reading = start.elapsed();
        self.pass_on();

        let has_urgent = self.write_some(Urgency::High, URGENT_WRITES_MAX + natives);
        let has_answers = self.coded.serve(CODED_TIME + reading);
        let count = match has_urgent || has_answers {
            true => MARKET_WRITES_MIN,
            false => {
                self.note_fanned_out();
                LEISURELY_WRITES_MAX + coded / 2
            }
        };
        let has_market_data = self.coded.write_market_data(count);
        has_urgent
            || self.write_some(Urgency::Low, LEISURELY_WRITES_MAX + natives / 2)
            || has_answers
            || has_market_data
    }

    fn read(&mut self, sockets: usize, per_forward: usize, read_next: impl Fn(&mut Self)) {
        for count in 1..=sockets {
            read_next(self);
            self.take_inputs();
            if count % per_forward == 0 {
                self.pass_on();
            }
        }
    }

    fn pass_on(&mut self) {
        self.setup.shared.poll(self.index, &mut self.shard, &mut self.report_due);
    }

    /// Ends a round. Says whether the next has work already.
    fn tend(&mut self, round_start: Duration) -> bool {
        let had_newcomers =
            self.natives.serve_newcomers(&mut self.shard, self.poll.registry(), round_start);
        self.locals.tend(&mut self.shard, round_start);
        self.coded.sweep(Instant::now());
        if let Some(left) = self.left.take_if(|_| self.shard.is_empty()) {
            _ = left.send(());
        }
        let has_input = !self.natives.readable.is_empty() || self.coded.has_input();
        had_newcomers || has_input || self.shard.has_work()
    }

    fn take_inputs(&mut self) {
        let mut inputs = std::mem::take(&mut self.inputs);
        self.inbox.take_inputs(&mut inputs);
        for input in inputs.drain(..) {
            let now = self.now();
            match input {
                Input::Uplink(message @ ToShard::Chunk(Chunk { close: Some(head), .. })) => {
                    self.publish(now, head, message)
                }
                Input::Uplink(message) => self.shard.handle(now, message),
                Input::Local(input) => {
                    self.local_inputs += 1;
                    self.locals.take(&mut self.shard, now, input);
                }
                Input::Client(stream) => self.natives.arrive(stream),
                Input::Coded(arrival) => {
                    if let Err(error) = self.coded.adopt(*arrival, self.poll.registry()) {
                        tracing::warn!(%error, "cannot take a client");
                    }
                }
                Input::Leave(left) => {
                    self.shard.leave();
                    self.left = Some(left);
                }
            }
        }
        self.inputs = inputs;
    }

    /// Takes a block's close, and writes its first answers.
    fn publish(&mut self, heard: Duration, head: BlockHead, close: ToShard) {
        let clock = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let (mut writes_left, mut time_left) = (FIRST_WRITES_MAX, FIRST_CODED_TIME);
        let Self { shard, natives, coded, locals, .. } = self;
        locals.end_watches(shard);
        shard.handle_and_write(heard, close, &mut |conn, bytes| {
            let is_native = natives.has(conn);
            let count = match is_native {
                false => locals.send(conn, bytes),
                true if writes_left == 0 => 0,
                true => {
                    writes_left -= 1;
                    natives.send(conn, bytes)
                }
            };
            if !coded.is_empty() && !time_left.is_zero() {
                // The last to have rung may have yet to get the rest of its account's block.
                coded.answer_bells(usize::from(!is_native));
                let start = Instant::now();
                if coded.serve_first(start - OVERDUE) {
                    time_left = time_left.saturating_sub(start.elapsed());
                }
            }
            Some(count)
        });
        natives.close_failed(shard);
        if head.id.lane == Lane::Fast && self.index < self.setup.threads {
            shard.stats.close.record(clock.saturating_sub(Duration::from_millis(head.time.0)));
            self.fanning_out.push(heard);
        }
        if !(self.write_some(Urgency::High, writes_left) | self.coded.serve(time_left)) {
            self.note_fanned_out();
        }
    }

    fn note_fanned_out(&mut self) {
        for heard in self.fanning_out.drain(..) {
            self.shard.stats.fan_out.record(self.setup.shared.now() - heard);
        }
    }

    /// Writes to so many native sockets, and to any local connections between them. Says whether there may be more.
    fn write_some(&mut self, at_least: Urgency, mut count: usize) -> bool {
        while count > 0 {
            let Some(conn) = self.shard.next_dirty(at_least) else { return false };
            if self.natives.has(conn) {
                self.natives.write(&mut self.shard, conn);
                count -= 1;
            } else {
                self.locals.write(&mut self.shard, conn);
            }
        }
        true
    }
}
