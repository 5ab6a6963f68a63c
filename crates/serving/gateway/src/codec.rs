//! What a poll loop needs of a protocol other than the native one.
//!
//! The loop owns the socket. It decides whose turn it is, bounds each turn, and ends a client that
//! stops reading or falls silent. A [`Codec`] only turns bytes into calls of a [`Handle`](crate::Handle), and their results
//! into bytes. That handle leads to the loop's own shard, so no request or answer changes threads.
//!
//! A codec's methods run on the loop, within the HTTP runtime's context. They must be brief, and spawn there
//! whatever is not.

use crate::inbox::Inbox;
use kestrel_net::rustls::ServerConnection;
use std::io::{IoSlice, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::AcqRel};
use std::task::{Wake, Waker};
use std::time::{Duration, Instant};

/// One client's protocol. It is dropped when its socket is closed.
pub trait Codec: Send {
    /// What it is ready for.
    fn phase(&self) -> Phase;

    /// The input that it is about to receive came at this time or later. See [`Pulse`](crate::Pulse).
    fn hear(&mut self, as_of: Instant);

    /// Reads some messages, and acts on them. Says whether it stopped before `input` was empty.
    ///
    /// From `busy_from` on, the loop has no time for dear work, such as checking a signature.
    fn receive(&mut self, input: &mut dyn Read, busy_from: Instant) -> bool;

    /// When its oldest unanswered request came. The socket for which that is earliest goes first.
    fn waiting_since(&self) -> Option<Instant>;

    /// Words what is ready, but no more than a moment's worth of answers. Says whether more may be ready.
    fn advance(&mut self) -> bool;

    /// Names the next bytes to write in the first of `pieces`, up to 64 KiB in each. Returns how many that took.
    fn output<'a>(&'a mut self, pieces: &mut [IoSlice<'a>]) -> usize;

    /// The socket has taken so many of those bytes.
    fn wrote(&mut self, count: usize);

    /// The socket takes bytes again, after it was full for so long.
    fn unblocked(&mut self, after: Duration);

    /// Asks the client for a sign of life.
    fn ping(&mut self);

    /// Stops serving, and has only last words left to write.
    fn end(&mut self, why: Ending);
}

/// What a [`Codec`] is ready for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// More input.
    Reading,
    /// No input, until it has [advanced](Codec::advance).
    Paused,
    /// Nothing. Its socket is closed once its output is written.
    Ending,
}

/// Why a [`Codec`] ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// Its client has gone or fallen silent, or is sent away.
    Closed,
    /// Its client reads too slowly.
    Behind,
}

/// How a [`Codec`] calls its loop.
pub struct Wakers {
    /// Has the codec advanced, and its output written.
    pub work: Waker,
    /// Has its output written.
    pub output: Waker,
    /// The same once no answers wait, for market data.
    pub market_data: Waker,
}

slotmap::new_key_type! {
    pub(crate) struct CodedId;
}

/// A connection on its way to a loop.
pub(crate) struct Arrival {
    pub tcp: std::net::TcpStream,
    pub tls: Option<ServerConnection>,
    pub codec: Box<dyn FnOnce(Wakers) -> Box<dyn Codec> + Send>,
}

/// Which of the [`Wakers`] was woken.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ring {
    Work,
    Output,
    MarketData,
}

/// Tells the loop once, until it is answered.
pub(crate) struct Bell {
    inbox: Arc<Inbox>,
    socket: CodedId,
    ring: Ring,
    is_rung: AtomicBool,
}

impl Bell {
    pub fn new(inbox: Arc<Inbox>, socket: CodedId, ring: Ring) -> Arc<Self> {
        Arc::new(Self { inbox, socket, ring, is_rung: AtomicBool::new(false) })
    }

    pub fn is_rung(&self) -> bool {
        self.is_rung.load(std::sync::atomic::Ordering::Acquire)
    }

    /// Call it before looking for what it may have been rung for. Says whether it was.
    pub fn answer(&self) -> bool {
        self.is_rung.swap(false, AcqRel)
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_rung.swap(true, AcqRel) {
            self.inbox.ring(self.socket, self.ring);
        }
    }
}
