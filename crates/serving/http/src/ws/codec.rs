//! A WebSocket as its poll loop sees it.

use super::{Session, Taken, frames, intake::Intake, leases::Renewer};
use super::{outbox::Outbox, running::Running, wire::Wire};
use crate::Caller;
use crate::error::{Result, invalid};
use axum::body::{Body, Bytes};
use axum::{extract::Request, response::Response};
use futures_util::{FutureExt, future::BoxFuture};
use kestrel_gateway::{Codec, Ending, Handle, Phase, Share, StopNotice, Wakers};
use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use tokio_tungstenite::tungstenite::protocol::{Role, WebSocketConfig, WebSocketContext};
use tokio_tungstenite::tungstenite::{Error, Message, Utf8Bytes};

/// After so many, other sockets get their turn.
const MESSAGES_PER_TURN: usize = 64;
/// A socket with a lease is read so far beyond a message that waits, for its pongs.
const AHEAD_BYTES_MAX: usize = 1 << 20;

/// The answer to a request for a socket whose messages may have so many bytes. A loop then gets its connection.
pub fn open(request: Request, caller: Caller, place: Share, bytes_max: usize) -> Result<Response> {
    let response = create_response_with_body(&request, Body::empty)
        .or_else(|error| invalid::<Response>(error.to_string()))?;
    let (upgrade, handle) = (hyper::upgrade::on(request), caller.api.venue.handle.clone());
    let config = WebSocketConfig::default()
        .max_message_size(Some(bytes_max))
        .max_frame_size(Some(bytes_max))
        .read_buffer_size(4 << 10);
    tokio::spawn(async move {
        let Ok(connection) = upgrade.await else { return };
        handle.adopt(connection, move |handle, wakers, early| {
            Box::new(WebSocket::new((caller, place), (handle, wakers), (config, early)))
        });
    });
    Ok(response)
}

struct WebSocket {
    /// The library reads frames, but they are written by the [`Wire`].
    frames: WebSocketContext,
    intake: Intake,
    /// The bytes that came with its request, and have yet to be read.
    early: VecDeque<u8>,
    /// For what it has left unread.
    backlog: Share,
    reader: Reader,
    /// What has been read and not yet acted on, and the room that it takes.
    ahead: VecDeque<Incoming>,
    ahead_bytes: usize,
    heard_from: Instant,
    ahead_room: Share,
    /// Whether its caller's share has refused that.
    lacks_room: bool,
    renewer: Renewer,
    running: Running,
    wire: Wire,
    caller: Caller,
    waker: Waker,
    _kept: (Share, StopNotice),
}

enum Incoming {
    /// With the time from which it may have come.
    Text(Utf8Bytes, Instant),
    /// With the gateway's last words.
    End(Bytes),
}

impl Incoming {
    fn bytes(&self) -> usize {
        size_of::<Self>()
            + if let Self::Text(text, _) = self { text.len() } else { AHEAD_BYTES_MAX }
    }
}

enum Reader {
    Idle(Box<Session>),
    /// With a message that must wait, as for room. Later ones wait with it.
    Busy(BoxFuture<'static, Box<Session>>),
    Ended,
}

impl WebSocket {
    fn new(
        (caller, place): (Caller, Share),
        (handle, wakers): (Handle, Wakers),
        (config, early): (WebSocketConfig, Vec<u8>),
    ) -> Self {
        let Wakers { work, output, market_data } = wakers;
        let (turns, party) = (caller.api.turns.clone(), caller.sender.party);
        let (outbox, running) =
            (Outbox::new(turns, party, [output, market_data]), Running::new(work.clone()));
        let _kept = (place, handle.stop_notice());
        let session = Session::new(caller.clone(), handle, outbox.clone(), running.clone());
        let (renewer, (ahead, ahead_bytes)) = (session.posts.renewer(), Default::default());
        let (reader, wire) = (Reader::Idle(session.into()), Wire::new(outbox));
        let [unfinished, ahead_room] = [(); 2].map(|()| caller.api.unfinished_bytes.nothing(party));
        Self {
            frames: WebSocketContext::new(Role::Server, Some(config)),
            intake: Intake::new(unfinished),
            early: early.into(),
            backlog: caller.api.backlog_bytes.nothing(party),
            ahead_room,
            lacks_room: false,
            reader,
            ahead,
            ahead_bytes,
            heard_from: Instant::now(),
            renewer,
            running,
            wire,
            caller,
            waker: work,
            _kept,
        }
    }

    fn read(&mut self, input: &mut dyn Read) -> std::result::Result<Message, Error> {
        let (config, intake) = (*self.frames.get_config(), &mut self.intake);
        let input = &mut (&mut self.early).chain(input);
        let (bytes_max, outbox) = (config.max_message_size.unwrap_or_default(), &self.wire.outbox);
        let read = self.frames.read(&mut Stream { input, intake, bytes_max, outbox });
        let is_dry = matches!(&read, Err(Error::Io(it)) if it.kind() == ErrorKind::WouldBlock);
        if is_dry && matches!(self.reader, Reader::Idle(_)) && self.ahead.is_empty() {
            self.early.shrink_to_fit();
            if self.intake.is_due_for_a_new_reader() {
                self.frames = WebSocketContext::new(Role::Server, Some(config));
            }
        }
        read
    }

    /// Acts on the next message that has been read, if it can.
    fn take_next(&mut self) -> bool {
        let is_idle = matches!(self.reader, Reader::Idle(_));
        let Some(next) = self.ahead.pop_front_if(|_| is_idle) else { return false };
        self.ahead_bytes -= next.bytes();
        self.ahead_room.shrink_to(self.ahead_bytes);
        match next {
            Incoming::Text(text, came_from) => self.take(text, came_from),
            Incoming::End(last_words) => self.end_with(last_words),
        }
        true
    }

    fn take(&mut self, text: Utf8Bytes, came_from: Instant) {
        let Reader::Idle(mut session) = std::mem::replace(&mut self.reader, Reader::Ended) else {
            unreachable!("only an idle reader reads")
        };
        session.posts.came_from = came_from;
        self.reader = match session.take(text) {
            Taken::Done(session) => Reader::Idle(session),
            Taken::Later(work) => Reader::Busy(work),
        };
        self.resume();
    }

    fn end_with(&mut self, last_words: Bytes) {
        if !matches!(std::mem::replace(&mut self.reader, Reader::Ended), Reader::Ended) {
            self.running = Running::new(Waker::noop().clone());
            self.wire.end(last_words);
        }
    }

    fn resume(&mut self) {
        let Reader::Busy(work) = &mut self.reader else { return };
        if let Poll::Ready(session) = work.poll_unpin(&mut Context::from_waker(&self.waker)) {
            self.reader = Reader::Idle(session);
        }
    }
}

impl Codec for WebSocket {
    fn phase(&self) -> Phase {
        match self.reader {
            Reader::Ended => Phase::Ending,
            Reader::Idle(_) if self.ahead.is_empty() => Phase::Reading,
            _ if self.lacks_room => Phase::Paused,
            _ if self.ahead_bytes < AHEAD_BYTES_MAX && self.renewer.has_any() => Phase::Reading,
            _ => Phase::Paused,
        }
    }

    fn hear(&mut self, as_of: Instant) {
        self.heard_from = as_of;
        self.renewer.hear(|pulse| pulse.hear(as_of));
    }

    fn receive(&mut self, input: &mut dyn Read, busy_from: Instant) -> bool {
        for _ in 0..MESSAGES_PER_TURN {
            if self.phase() != Phase::Reading {
                break;
            } else if let Reader::Idle(session) = &mut self.reader {
                session.posts.busy_from = busy_from;
            }
            let next = match self.read(input) {
                Err(Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => return false,
                Ok(Message::Close(_)) => Incoming::End(frames::last_words(Ending::Closed)),
                Err(error) => Incoming::End(frames::close_for(&error)),
                Ok(Message::Text(text)) => Incoming::Text(text, self.heard_from),
                Ok(Message::Pong(echo)) => {
                    self.renewer.hear(|pulse| pulse.hear_echo(&echo, Instant::now()));
                    continue;
                }
                Ok(_) => continue,
            };
            if let Incoming::End(_) = next {
                // Nobody will read the answers to its reads, and its lease ends only behind them.
                self.ahead
                    .retain(|it| matches!(it, Incoming::Text(it, _) if it.contains("action")));
                self.ahead_bytes = self.ahead.iter().map(Incoming::bytes).sum();
            }
            self.ahead_bytes += next.bytes();
            self.ahead.push_back(next);
            self.take_next();
            self.lacks_room = self.ahead_room.grow_to(self.ahead_bytes).is_err();
        }
        true
    }

    fn waiting_since(&self) -> Option<Instant> {
        self.running.waiting_since()
    }

    fn advance(&mut self) -> bool {
        if !self.caller.is_live() {
            self.end(Ending::Closed);
        }
        if self.backlog.resize_to(self.wire.backlog_bytes()).is_err() {
            self.end(Ending::Behind);
        }
        self.resume();
        let has_more = (0..MESSAGES_PER_TURN).all(|_| self.take_next());
        self.running.advance() || has_more
    }

    fn output<'a>(&'a mut self, pieces: &mut [IoSlice<'a>]) -> usize {
        if !self.wire.refill(|| self.caller.is_live()) {
            self.end(Ending::Closed);
        }
        self.wire.name(pieces)
    }

    fn wrote(&mut self, count: usize) {
        self.wire.wrote(count);
        self.backlog.shrink_to(self.wire.backlog_bytes());
    }

    fn unblocked(&mut self, after: Duration) {
        if !self.wire.keeps_up(after) {
            self.end(Ending::Behind);
        }
    }

    fn ping(&mut self) {
        self.wire.outbox.ping();
    }

    fn end(&mut self, why: Ending) {
        self.end_with(frames::last_words(why));
    }
}

impl Drop for WebSocket {
    /// Actions that outlive it must not keep their answers.
    fn drop(&mut self) {
        self.wire.outbox.discard();
    }
}

/// What the library reads, and where it writes by itself, which is a pong for each ping.
struct Stream<'a> {
    input: &'a mut dyn Read,
    intake: &'a mut Intake,
    bytes_max: usize,
    outbox: &'a Outbox,
}

impl Read for Stream<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.input.read(buffer)?;
        self.intake.pass(&buffer[..count], self.bytes_max).or(Err(ErrorKind::OutOfMemory))?;
        Ok(count)
    }
}

impl Write for Stream<'_> {
    fn write(&mut self, frame: &[u8]) -> io::Result<usize> {
        self.outbox.pong(Bytes::copy_from_slice(frame));
        Ok(frame.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
