//! One socket with its codec: what it may do in one turn, and for how long it may do nothing.

use super::backlog::Backlog;
use crate::codec::{Bell, Codec, Ending, Phase};
use crate::socket::Socket;
use mio::event::Event;
use std::io::{self, ErrorKind, IoSlice, Read};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// What one turn may read, and write.
const READ_BYTES_MAX: usize = 64 << 10;
const WRITE_BYTES_MAX: usize = 256 << 10;
const PIECES_PER_WRITE: usize = 128;

/// How long a socket may take no byte, and how long its last words may then take.
pub(super) const STALL_MAX: Duration = Duration::from_secs(10);
/// A client that only listens still answers the pings that it is sent.
pub(super) const PING_EVERY: Duration = Duration::from_secs(40);
pub(super) const SILENCE_MAX: Duration = Duration::from_secs(120);
/// Unread input would reset the connection, and lose the last words on their way. So a client gets this
/// long to close its own end.
const LINGER: Duration = Duration::from_millis(500);

/// What a step has left to do.
#[derive(Default)]
pub(super) struct Left {
    /// Set only if it is not listed for reading already.
    pub input: bool,
    pub work: bool,
}

#[derive(Clone, Copy)]
enum Life {
    Open,
    /// It is dropped at this time, whether or not its last words are out.
    Ending(Instant),
    /// They are.
    Lingering(Instant),
}

pub(super) struct Client {
    socket: Socket,
    codec: Box<dyn Codec>,
    work: Arc<Bell>,
    output: Arc<Bell>,
    market_data: Arc<Bell>,
    pub is_due: bool,
    /// Whether it counts as listed for reading, but waits for its codec.
    is_held: bool,
    life: Life,
    backlog: Backlog,
    pinged_at: Instant,
    full_since: Option<Instant>,
}

impl Client {
    /// It must be listed for reading.
    pub fn new(mut socket: Socket, codec: Box<dyn Codec>, bells: [Arc<Bell>; 3]) -> Self {
        let ([work, output, market_data], now) = (bells, Instant::now());
        socket.is_listed = true;
        Self {
            socket,
            codec,
            work,
            output,
            market_data,
            is_due: false,
            is_held: false,
            life: Life::Open,
            backlog: Backlog::new(now),
            pinged_at: now,
            full_since: None,
        }
    }

    pub fn waiting_since(&self) -> Option<Instant> {
        self.codec.waiting_since()
    }

    pub fn has_rung(&self) -> bool {
        self.work.is_rung() || self.output.is_rung()
    }

    pub fn note(&mut self, event: &Event) -> io::Result<Left> {
        let input = self.socket.note(event);
        if input {
            self.backlog.refilled(Instant::now());
        }
        let stall = self.full_since.take_if(|_| !self.socket.is_full());
        stall.inspect(|since| self.codec.unblocked(since.elapsed()));
        Ok(Left { input, work: stall.is_some() })
    }

    pub fn read(&mut self, busy_from: Instant) -> io::Result<Left> {
        let mut intake = Intake { socket: &mut self.socket, left: READ_BYTES_MAX, bytes: 0 };
        let has_stopped = match (self.life, self.codec.phase()) {
            (Life::Lingering(_), _) => intake.discard().map(|()| false)?,
            (_, Phase::Reading) => {
                self.codec.hear(self.backlog.since);
                self.codec.receive(&mut intake, busy_from)
            }
            (_, Phase::Paused | Phase::Ending) => {
                self.is_held = true;
                return Ok(Left::default());
            }
        };
        if intake.bytes > 0 {
            self.backlog.read(Instant::now(), intake.bytes);
        }
        self.socket.is_listed = has_stopped || self.socket.may_have_input();
        if self.socket.is_listed {
            self.backlog.left(Instant::now(), || self.socket.unread_bytes());
        }
        Ok(Left { input: self.socket.is_listed, work: true })
    }

    pub fn serve(&mut self) -> io::Result<Left> {
        self.is_due = false;
        self.work.answer();
        let has_more = self.codec.advance();
        let left = self.write()?;
        Ok(Left { work: has_more || left.work, ..left })
    }

    pub fn write_market_data(&mut self) -> io::Result<Left> {
        if self.market_data.answer() { self.write() } else { Ok(Left::default()) }
    }

    fn write(&mut self) -> io::Result<Left> {
        self.output.answer();
        let is_all = matches!(self.life, Life::Lingering(_)) || self.write_some()?;
        if self.socket.is_full() {
            self.full_since.get_or_insert_with(Instant::now);
        }
        let phase = self.codec.phase();
        self.life = match (self.life, phase) {
            (Life::Open | Life::Ending(_), Phase::Ending) if is_all => {
                self.socket.shut_down()?;
                Life::Lingering(Instant::now() + LINGER)
            }
            (Life::Open, Phase::Ending) => Life::Ending(Instant::now() + STALL_MAX),
            (life, _) => life,
        };
        let may_read = phase == Phase::Reading || matches!(self.life, Life::Lingering(_));
        let input = may_read && std::mem::take(&mut self.is_held);
        Ok(Left { input, work: !is_all && !self.socket.is_full() })
    }

    /// Says whether all is written.
    fn write_some(&mut self) -> io::Result<bool> {
        let mut total = self.socket.write(&mut [])?;
        // A full socket's codec keeps its messages, so that newer books can replace older ones.
        while total < WRITE_BYTES_MAX && !self.socket.is_full() {
            let mut pieces = [IoSlice::new(&[]); PIECES_PER_WRITE];
            let named = self.codec.output(&mut pieces);
            if named == 0 {
                return Ok(true);
            }
            let named = cut_to(&mut pieces[..named], WRITE_BYTES_MAX);
            let count = self.socket.write(named)?;
            self.codec.wrote(count);
            total += count;
        }
        Ok(false)
    }

    pub fn next_deadline(&self) -> Instant {
        match self.life {
            Life::Open => {
                let quiet = (self.pinged_at + PING_EVERY).min(self.backlog.heard_at + SILENCE_MAX);
                self.full_since.map_or(quiet, |since| quiet.min(since + STALL_MAX))
            }
            Life::Ending(until) | Life::Lingering(until) => until,
        }
    }

    pub fn meet_deadline(&mut self, now: Instant) -> io::Result<Left> {
        if !matches!(self.life, Life::Open) {
            return Err(ErrorKind::TimedOut.into());
        } else if self.full_since.is_some_and(|since| now >= since + STALL_MAX) {
            self.codec.end(Ending::Behind);
        } else if now >= self.backlog.heard_at + SILENCE_MAX {
            self.codec.end(Ending::Closed);
        } else {
            self.pinged_at = now;
            self.codec.ping();
        }
        self.write()
    }
}

/// The first of some pieces, up to the one that takes them past so many bytes.
fn cut_to<'a, 'b>(pieces: &'a mut [IoSlice<'b>], bytes: usize) -> &'a mut [IoSlice<'b>] {
    let mut total = 0;
    let count = pieces.iter().position(|it| {
        total += it.len();
        total >= bytes
    });
    let count = count.map_or(pieces.len(), |last| last + 1);
    &mut pieces[..count]
}

/// One turn's worth of a socket's input.
struct Intake<'a> {
    socket: &'a mut Socket,
    left: usize,
    bytes: usize,
}

impl Intake<'_> {
    fn discard(&mut self) -> io::Result<()> {
        match io::copy(self, &mut io::sink()) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(()),
            other => other.map(drop),
        }
    }
}

impl Read for Intake<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.left > 0 && self.socket.may_have_input() {
            self.left = self.left.saturating_sub(buffer.len());
            if let count @ 1.. = self.socket.read(buffer)? {
                self.bytes += count;
                return Ok(count);
            }
        }
        Err(ErrorKind::WouldBlock.into())
    }
}
