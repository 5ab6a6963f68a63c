//! The way from a shard to a reader within the process.
//!
//! Bytes stay in the pipe until the reader is about to decode them. So the shard can count them as unread, and
//! throw them away when it gives that reader up.

use kestrel_types::{client_wire::*, *};
use parking_lot::Mutex;
use std::task::{Context, Poll, Waker, ready};
use std::{collections::VecDeque, sync::Arc};

/// A reader takes so much at a time, or one frame that is longer.
const PORTION_BYTES: usize = 4 << 10;

/// Whole frames from a shard.
#[derive(Default)]
pub(crate) struct Frames {
    bytes: Vec<u8>,
    read: usize,
    pub marker: BlockHead,
}

impl Frames {
    pub fn of(bytes: Vec<u8>) -> Self {
        Self { bytes, ..Self::default() }
    }

    pub fn next(&mut self) -> Option<Result<FromGateway, Goodbye>> {
        loop {
            let body = frame::first(&self.bytes[self.read..], usize::MAX).ok()??;
            self.read += frame::HEADER_BYTES + body.len();
            match codec::decode(body).expect("a shard writes valid messages") {
                FromGateway::Block(head) => self.marker = head,
                FromGateway::Bye(why) => return Some(Err(why)),
                message => return Some(Ok(message)),
            }
        }
    }
}

#[derive(Default)]
struct Contents {
    writes: VecDeque<Vec<u8>>,
    /// How much of the first has been taken.
    taken: usize,
    reader: Option<Waker>,
    /// Whether either end has been dropped.
    is_closed: bool,
}

impl Contents {
    fn poll_portion(&mut self, context: &Context) -> Poll<Option<Vec<u8>>> {
        let Some(first) = self.writes.front() else {
            self.reader = Some(context.waker().clone());
            return if self.is_closed { Poll::Ready(None) } else { Poll::Pending };
        };
        if first.len() <= PORTION_BYTES {
            return Poll::Ready(self.writes.pop_front());
        }
        let start = self.taken;
        while self.taken - start < PORTION_BYTES
            && let Ok(Some(body)) = frame::first(&first[self.taken..], usize::MAX)
        {
            self.taken += frame::HEADER_BYTES + body.len();
        }
        let portion = first[start..self.taken].to_vec();
        if self.writes.pop_front_if(|it| it.len() == self.taken).is_some() {
            self.taken = 0;
        }
        Poll::Ready(Some(portion))
    }
}

/// The writing end.
pub(crate) struct Inlet {
    contents: Arc<Mutex<Contents>>,
    writes_max: usize,
}

impl Inlet {
    pub fn is_closed(&self) -> bool {
        self.contents.lock().is_closed
    }

    /// What waits, unless that is next to nothing.
    pub fn queued_bytes(&self) -> usize {
        let bytes = self.contents.lock().writes.iter().map(Vec::len).sum();
        if bytes > PORTION_BYTES / 4 { bytes } else { 0 }
    }

    /// False if it is full.
    pub fn send(&self, frames: &[u8]) -> bool {
        let mut contents = self.contents.lock();
        if contents.is_closed || contents.writes.len() > self.writes_max {
            return false;
        }
        contents.writes.push_back(frames.to_vec());
        let reader = contents.reader.take();
        drop(contents);
        reader.into_iter().for_each(Waker::wake);
        true
    }

    /// Throws away what waits.
    pub fn discard(&self) {
        let contents = &mut *self.contents.lock();
        (contents.writes, contents.taken) = Default::default();
    }
}

impl Drop for Inlet {
    fn drop(&mut self) {
        let mut contents = self.contents.lock();
        contents.is_closed = true;
        let reader = contents.reader.take();
        drop(contents);
        reader.into_iter().for_each(Waker::wake);
    }
}

/// The reading end.
pub(crate) struct Pipe {
    contents: Arc<Mutex<Contents>>,
    frames: Frames,
}

impl Pipe {
    /// One whose reader may fall behind by so many writes, beside the one that it is at.
    pub fn with_room(writes_max: usize) -> (Inlet, Self) {
        let contents = Arc::<Mutex<Contents>>::default();
        (
            Inlet { contents: contents.clone(), writes_max },
            Self { contents, frames: Frames::default() },
        )
    }

    /// The block that the last item was of.
    pub fn marker(&self) -> BlockHead {
        self.frames.marker
    }

    pub async fn next(&mut self) -> Result<FromGateway, Goodbye> {
        std::future::poll_fn(|cx| self.poll_next(cx)).await
    }

    pub fn poll_next(&mut self, cx: &mut Context) -> Poll<Result<FromGateway, Goodbye>> {
        loop {
            if let Some(message) = self.frames.next() {
                return Poll::Ready(message);
            }
            (self.frames.bytes, self.frames.read) = Default::default();
            // Only a reader that is behind misses its goodbye.
            self.frames.bytes =
                ready!(self.contents.lock().poll_portion(cx)).ok_or(Goodbye::SlowReader)?;
        }
    }
}

impl Drop for Pipe {
    fn drop(&mut self) {
        *self.contents.lock() = Contents { is_closed: true, ..Contents::default() };
    }
}
