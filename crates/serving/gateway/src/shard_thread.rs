//! One shard's poll loop.
//!
//! A busy thread naps between rounds, so that a round reads many sockets and no client's packet
//! has to wake it. A block's close ends the nap, and its first answers go before any reading. The
//! rest, and then what is less urgent, are written some in each round, so that no request misses
//! its block while the thread writes.

use crate::listener::{FILES_MAX, SHORTAGES};
use crate::{crowding, shared::Shared, socket::Socket};
use kestrel_gateway_core::{ConnId, Shard, ToShard, Urgency};
use kestrel_net::rustls::ServerConfig;
use kestrel_types::{Chunk, Lane};
use mio::{Events, Interest, Poll, Token, Waker};
use slotmap::{Key, KeyData, SecondaryMap};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{collections::VecDeque, io, net::TcpStream, sync::Arc, thread};
use tokio::sync::oneshot;

/// No connection has this token: a slot's version is odd.
const WAKER: Token = Token(0);
const IDLE_WAIT: Duration = Duration::from_millis(20);
const EVENTS_MAX: usize = 4_096;
/// One socket's share of a round.
const READ_BYTES: usize = 64 << 10;
/// A long round passes requests on after so many sockets, so that the first wait for no others.
const READS_PER_FORWARD: usize = 128;
/// A round that reads fewer sockets is not followed by a nap.
const BUSY_SOCKETS: usize = 2;

/// The answers that a close writes before the thread reads again. They take about 10 ms.
const FIRST_WRITES_MAX: usize = 1_024;
/// A round's urgent writes, beyond one for each socket that it read. They take about 4 ms.
const URGENT_WRITES_MAX: usize = 256;
/// The writes of a round that are not urgent, beyond one for every two sockets that it read.
const LEISURELY_WRITES_MAX: usize = 48;
/// After a vain search for connections that must give way, the next waits this long.
const SEARCH_GAP: Duration = Duration::from_millis(100);

enum Input {
    Uplink(ToShard),
    Client(TcpStream),
    Leave(oneshot::Sender<()>),
}

/// The way to a shard's thread.
#[derive(Clone)]
pub(crate) struct Mailbox {
    inputs: crossbeam_channel::Sender<Input>,
    waker: Arc<Waker>,
    thread: thread::Thread,
}

impl Mailbox {
    pub fn post(&self, message: ToShard) {
        let is_close = matches!(message, ToShard::Chunk(Chunk { close: Some(_), .. }));
        self.send(Input::Uplink(message));
        if is_close {
            self.thread.unpark();
        }
    }

    pub fn adopt(&self, stream: TcpStream) {
        self.send(Input::Client(stream));
    }

    /// Sends the shard's clients to other gateways. The result ends once all have gone.
    pub fn leave(&self) -> oneshot::Receiver<()> {
        let (left, has_left) = oneshot::channel();
        self.send(Input::Leave(left));
        has_left
    }

    fn send(&self, input: Input) {
        self.inputs.send(input).expect("a shard's thread never ends");
        self.waker.wake().expect("a shard's poll is open");
    }
}

pub(crate) struct ShardThread {
    index: usize,
    shared: Arc<Shared>,
    tls: Option<Arc<ServerConfig>>,
    inputs: crossbeam_channel::Receiver<Input>,
    poll: Poll,
    shard: Shard,
    sockets: SecondaryMap<ConnId, Socket>,
    readable: VecDeque<ConnId>,
    buffer: Vec<u8>,
    /// When each fast block arrived whose answers are not all written.
    fanning_out: Vec<Duration>,
    left: Option<oneshot::Sender<()>>,
    /// This thread's part of the connections that one holder may keep when files are short.
    kept: usize,
    shortages_seen: u64,
    search_due: Duration,
}

impl ShardThread {
    pub fn spawn(
        (index, threads): (usize, usize),
        shared: Arc<Shared>,
        tls: Option<Arc<ServerConfig>>,
        gather: Duration,
    ) -> io::Result<Mailbox> {
        let poll = Poll::new()?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKER)?);
        let (sender, inputs) = crossbeam_channel::unbounded();
        let this = Self {
            index,
            shard: Shard::new(shared.settings),
            shared,
            tls,
            inputs,
            poll,
            sockets: SecondaryMap::new(),
            readable: VecDeque::new(),
            buffer: vec![0; READ_BYTES],
            fanning_out: Vec::new(),
            left: None,
            kept: (*FILES_MAX / 4) as usize / threads,
            shortages_seen: 0,
            search_due: Duration::ZERO,
        };
        let spawned = thread::Builder::new()
            .name(format!("shard-{index}"))
            .spawn(move || this.run(gather))?;
        Ok(Mailbox { inputs: sender, waker, thread: spawned.thread().clone() })
    }

    fn run(mut self, gather: Duration) {
        kestrel_net::priority::Priority::Work.take();
        let mut events = Events::with_capacity(EVENTS_MAX);
        let mut report_due = Duration::ZERO;
        let mut has_more = false;
        loop {
            let wait = if has_more { Duration::ZERO } else { IDLE_WAIT };
            if let Err(error) = self.poll.poll(&mut events, Some(wait)) {
                assert_eq!(error.kind(), io::ErrorKind::Interrupted, "cannot poll: {error}");
            }
            let round_start = self.shared.now();
            self.take_inputs();
            self.make_room(round_start);
            events.iter().filter(|event| event.token() != WAKER).for_each(|event| self.note(event));
            let sockets = self.readable.len();
            for count in 1..=sockets {
                self.read_next();
                self.take_inputs();
                if count % READS_PER_FORWARD == 0 {
                    self.shared.poll(self.index, &mut self.shard, &mut report_due);
                }
            }
            self.shared.poll(self.index, &mut self.shard, &mut report_due);
            has_more = self.write_urgent(URGENT_WRITES_MAX + sockets)
                || self.write_some(Urgency::Low, LEISURELY_WRITES_MAX + sockets / 2)
                || !self.readable.is_empty()
                || self.shard.has_work();
            if let Some(left) = self.left.take_if(|_| self.shard.is_empty()) {
                _ = left.send(());
            }
            if sockets >= BUSY_SOCKETS && !has_more {
                thread::park_timeout((round_start + gather).saturating_sub(self.shared.now()));
            }
        }
    }

    fn take_inputs(&mut self) {
        while let Ok(input) = self.inputs.try_recv() {
            match input {
                Input::Client(stream) => self.adopt(stream),
                Input::Uplink(message) => self.obey(message),
                Input::Leave(left) => {
                    self.shard.leave();
                    self.left = Some(left);
                }
            }
        }
    }

    fn obey(&mut self, message: ToShard) {
        let heard = self.shared.now();
        let ToShard::Chunk(Chunk { close: Some(head), .. }) = message else {
            return self.shard.handle(heard, message);
        };
        let clock = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let (mut writes_left, mut failed) = (FIRST_WRITES_MAX, Vec::new());
        self.shard.handle_and_write(heard, message, &mut |conn, bytes| {
            writes_left = writes_left.checked_sub(1)?;
            let count = self.sockets.get_mut(conn).and_then(|socket| socket.write(bytes).ok());
            // A failed write may have sent some bytes, so the socket must get no other.
            if count.is_none() && self.sockets.remove(conn).is_some() {
                failed.push(conn);
            }
            count.or(Some(0))
        });
        failed.into_iter().for_each(|conn| self.close(conn));
        if head.id.lane == Lane::Fast {
            self.shard.stats.close.record(clock.saturating_sub(Duration::from_millis(head.time.0)));
            self.fanning_out.push(heard);
        }
        self.write_urgent(writes_left);
    }

    fn adopt(&mut self, stream: TcpStream) {
        let now = self.shared.now();
        let conn = self.shard.connect(now, rand::random());
        let mut tcp = mio::net::TcpStream::from_std(stream);
        let (token, both) =
            (Token(conn.data().as_ffi() as usize), Interest::READABLE | Interest::WRITABLE);
        let registered = self.poll.registry().register(&mut tcp, token, both);
        match registered.and_then(|()| Socket::new(tcp, self.tls.as_ref(), now)) {
            Ok(socket) => _ = self.sockets.insert(conn, socket),
            Err(error) => {
                tracing::warn!(%error, "cannot take a client");
                self.shard.disconnect(conn);
            }
        }
    }

    fn make_room(&mut self, now: Duration) {
        let shortages = SHORTAGES.load(Relaxed);
        if now < self.search_due
            || std::mem::replace(&mut self.shortages_seen, shortages) == shortages
        {
            return;
        }
        let all =
            self.sockets.iter().map(|(conn, it)| (conn, self.shard.customer_of(conn), it.origin));
        let excess = crowding::excess(all, self.kept);
        if excess.is_empty() {
            self.search_due = now + SEARCH_GAP;
        }
        excess.into_iter().for_each(|conn| self.close(conn));
    }

    fn note(&mut self, event: &mio::event::Event) {
        let conn = ConnId::from(KeyData::from_ffi(event.token().0 as u64));
        let Some(socket) = self.sockets.get_mut(conn) else { return };
        socket.is_ending |= event.is_read_closed() || event.is_error();
        if (event.is_readable() || socket.is_ending)
            && !std::mem::replace(&mut socket.is_listed, true)
        {
            self.readable.push_back(conn);
        }
        if socket.is_blocked {
            self.write(conn);
        }
    }

    fn read_next(&mut self) {
        let Some(conn) = self.readable.pop_front() else { return };
        let Some(socket) = self.sockets.get_mut(conn) else { return };
        let Ok((count, has_more)) = socket.read(&mut self.buffer) else { return self.close(conn) };
        socket.is_listed = has_more;
        if has_more {
            self.readable.push_back(conn);
        }
        self.shard.receive(self.shared.now(), conn, &self.buffer[..count]);
    }

    /// Says whether there may be more.
    fn write_urgent(&mut self, count: usize) -> bool {
        let has_more = self.write_some(Urgency::High, count);
        if !has_more {
            for heard in self.fanning_out.drain(..) {
                self.shard.stats.fan_out.record(self.shared.now() - heard);
            }
        }
        has_more
    }

    /// Says whether there may be more.
    fn write_some(&mut self, at_least: Urgency, count: usize) -> bool {
        (0..count).all(|_| self.shard.next_dirty(at_least).map(|conn| self.write(conn)).is_some())
    }

    fn write(&mut self, conn: ConnId) {
        let Some(socket) = self.sockets.get_mut(conn) else { return };
        let written = socket.write(self.shard.output(conn));
        if socket.has_hidden_input() && !std::mem::replace(&mut socket.is_listed, true) {
            self.readable.push_back(conn);
        }
        match written {
            Ok(count) if !self.shard.is_closing(conn) => self.shard.wrote(conn, count),
            _ => self.close(conn),
        }
    }

    fn close(&mut self, conn: ConnId) {
        self.sockets.remove(conn);
        self.shard.disconnect(conn);
    }
}
