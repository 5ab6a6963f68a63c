//! A session on a poll loop.

use crate::follower::Line;
use crate::link::Now;
use crate::logon::Seat;
use crate::session::{Opening, Session};
use kestrel_gateway::{Codec, Ending, Handle, LineLogon, Phase, StopNotice, Wakers};
use kestrel_types::BlockHead;
use kestrel_types::client_wire::{FromGateway, Goodbye, Updates};
use std::io::{ErrorKind, IoSlice, Read};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};
use tokio::time::{Interval, MissedTickBehavior, interval};

const READ_BYTES: usize = 8 << 10;
const PIECE_BYTES_MAX: usize = 64 << 10;

pub struct FixCodec {
    session: Session,
    handle: Handle,
    waker: Waker,
    ticks: Interval,
    _seat: Seat,
    /// A stopping gateway waits for its logout.
    _stop: StopNotice,
}

impl FixCodec {
    /// `early` is what came behind the logon.
    pub fn new(
        handle: Handle,
        wakers: Wakers,
        (opening, key, seat): (Opening, [u8; 32], Seat),
        early: Vec<u8>,
    ) -> Self {
        let session = opening.terms.as_ref().map(|it| it.fence.session).unwrap_or_default();
        let (stop, lines) = (handle.stop_notice(), handle.clone());
        let open_line = move |account, updates| {
            // The line for queries has no part in the lease.
            let session =
                if updates == Updates::AnswersOnly { Default::default() } else { session };
            Box::new(lines.open_line(LineLogon { account, key, session, updates })) as Box<dyn Line>
        };
        let session = Session::new(opening, handle.rules(), Box::new(open_line), early);
        let mut ticks = interval(session.tick_gap());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        // It may begin paused, and then no read leads to its first turn.
        wakers.work.wake_by_ref();
        Self { session, handle, waker: wakers.work, ticks, _seat: seat, _stop: stop }
    }
}

impl Codec for FixCodec {
    fn phase(&self) -> Phase {
        match self.session.link.is_ended() {
            true => Phase::Ending,
            false if self.session.takes_input() => Phase::Reading,
            false => Phase::Paused,
        }
    }

    fn hear(&mut self, as_of: Instant) {
        self.session.link.pulse.hear(as_of);
    }

    fn receive(&mut self, input: &mut dyn Read, _: Instant) -> bool {
        self.session.link.now = Now::read();
        let mut buffer = [0; READ_BYTES];
        while self.session.takes_input() {
            match input.read(&mut buffer) {
                Ok(count) => self.session.receive(&buffer[..count]),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(_) => self.session.hang_up(),
            }
        }
        self.session.flush();
        !self.session.takes_input()
    }

    fn waiting_since(&self) -> Option<Instant> {
        self.session.waiting_since()
    }

    fn advance(&mut self) -> bool {
        self.session.link.now = Now::read();
        let cx = &mut Context::from_waker(&self.waker);
        let mut has_more = self.session.advance(cx);
        while self.ticks.poll_tick(cx).is_ready() {
            // It may have input left that it had no time for, or a question to put again.
            has_more = true;
            self.session.rules = self.handle.rules();
            self.session.tick();
        }
        has_more
    }

    fn output<'a>(&'a mut self, pieces: &mut [IoSlice<'a>]) -> usize {
        let bytes = self.session.output().chunks(PIECE_BYTES_MAX);
        pieces.iter_mut().zip(bytes).map(|(piece, bytes)| *piece = IoSlice::new(bytes)).count()
    }

    fn wrote(&mut self, count: usize) {
        let was_backlogged = self.session.is_backlogged();
        self.session.link.wrote(count);
        if was_backlogged && !self.session.is_backlogged() {
            self.waker.wake_by_ref();
        }
    }

    fn unblocked(&mut self, _: Duration) {}

    /// Its heartbeats are more frequent.
    fn ping(&mut self) {}

    fn end(&mut self, why: Ending) {
        self.session.end(match why {
            Ending::Closed => "the connection has ended",
            Ending::Behind => "the client is not reading fast enough",
        });
    }
}

impl Line for kestrel_gateway::Line {
    fn send(&mut self, frames: Vec<u8>) {
        Self::send(self, frames);
    }

    fn end_lease(&mut self) {
        Self::end_lease(self);
    }

    fn poll_next(&mut self, cx: &mut Context) -> Poll<Result<(BlockHead, FromGateway), Goodbye>> {
        Self::poll_next(self, cx)
    }
}
