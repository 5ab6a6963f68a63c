//! A WebSocket as its poll loop sees it.

use super::{Session, Taken, frames, outbox::Outbox, running::Running, wire::Wire};
use crate::Caller;
use crate::error::{Result, invalid};
use axum::body::{Body, Bytes};
use axum::{extract::Request, response::Response};
use futures_util::{FutureExt, future::BoxFuture};
use kestrel_gateway::{Codec, Ending, Handle, Phase, Share, StopNotice, Wakers};
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use tokio_tungstenite::tungstenite::protocol::{Role, WebSocketConfig, WebSocketContext};
use tokio_tungstenite::tungstenite::{Error, Message, Utf8Bytes};

/// After so many, other sockets get their turn.
const MESSAGES_PER_TURN: usize = 64;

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
            let frames = WebSocketContext::from_partially_read(early, Role::Server, Some(config));
            Box::new(WebSocket::new((caller, place), (handle, wakers), frames))
        });
    });
    Ok(response)
}

struct WebSocket {
    /// The library reads frames, but they are written by the [`Wire`].
    frames: WebSocketContext,
    reader: Reader,
    running: Running,
    wire: Wire,
    caller: Caller,
    waker: Waker,
    _kept: (Share, StopNotice),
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
        frames: WebSocketContext,
    ) -> Self {
        let Wakers { work, output, market_data } = wakers;
        let (turns, party) = (caller.api.turns.clone(), caller.sender.party);
        let (outbox, running) =
            (Outbox::new(turns, party, [output, market_data]), Running::new(work.clone()));
        let _kept = (place, handle.stop_notice());
        let session = Session::new(caller.clone(), handle, outbox.clone(), running.clone());
        let (reader, wire) = (Reader::Idle(session.into()), Wire::new(outbox));
        Self { frames, reader, running, wire, caller, waker: work, _kept }
    }

    fn take(&mut self, text: Utf8Bytes) {
        let Reader::Idle(session) = std::mem::replace(&mut self.reader, Reader::Ended) else {
            unreachable!("only an idle reader reads")
        };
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
            Reader::Idle(_) => Phase::Reading,
            Reader::Busy(_) => Phase::Paused,
            Reader::Ended => Phase::Ending,
        }
    }

    fn receive(&mut self, input: &mut dyn Read, busy_from: Instant) -> bool {
        for _ in 0..MESSAGES_PER_TURN {
            let Reader::Idle(session) = &mut self.reader else { break };
            match self.frames.read(&mut Stream { input, outbox: &self.wire.outbox }) {
                Err(Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => return false,
                Ok(Message::Close(_)) => self.end(Ending::Closed),
                Err(error) => self.end_with(frames::close_for(&error)),
                Ok(message) => {
                    session.posts.hear(busy_from);
                    if let Message::Text(text) = message {
                        self.take(text);
                    }
                }
            }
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
        self.resume();
        self.running.advance()
    }

    fn output<'a>(&'a mut self, pieces: &mut [IoSlice<'a>]) -> usize {
        if !self.wire.refill(|| self.caller.is_live()) {
            self.end(Ending::Closed);
        }
        self.wire.name(pieces)
    }

    fn wrote(&mut self, count: usize) {
        self.wire.wrote(count);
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
    outbox: &'a Outbox,
}

impl Read for Stream<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.input.read(buffer)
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
