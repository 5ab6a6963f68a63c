//! The forwards that have yet to be logged, and the blocks that they belong to.

use kestrel_types::{Request, codec::Packed};
use std::collections::VecDeque;

/// The most closes that wait behind a seal. The next boundary's calls need time to be planned.
const CLOSES_MAX: usize = 4;

/// Closes that fall due during a window keep their places among the forwards. The oldest requests are
/// then answered without waiting for younger ones to be matched, and boundaries stay a second apart.
#[derive(Default)]
pub(super) struct Waiting {
    forwards: VecDeque<Packed<Request>>,
    bytes: u64,
    /// How many forwards have been taken.
    taken: usize,
    /// For each close that waits, how many forwards had come when it fell due.
    closes: VecDeque<usize>,
}

impl Waiting {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn push(&mut self, forward: Packed<Request>) {
        self.bytes += forward.bytes().len() as u64;
        self.forwards.push_back(forward);
    }

    /// Whether any forward belongs to the open block.
    pub fn has_next(&self) -> bool {
        self.closes.front().map_or(!self.forwards.is_empty(), |came| self.taken < *came)
    }

    pub fn pop(&mut self) -> Option<Packed<Request>> {
        let forward = self.has_next().then(|| self.forwards.pop_front())??;
        self.bytes -= forward.bytes().len() as u64;
        self.taken += 1;
        Some(forward)
    }

    /// Gives up all forwards, oldest first, and the closes' places among them.
    pub fn recall(&mut self) -> VecDeque<Packed<Request>> {
        std::mem::take(self).forwards
    }

    /// Puts a close behind all that has come. False if too many wait already.
    pub fn push_close(&mut self) -> bool {
        let has_room = self.closes.len() < CLOSES_MAX;
        self.closes.extend(has_room.then_some(self.taken + self.forwards.len()));
        has_room
    }

    pub fn has_close(&self) -> bool {
        !self.closes.is_empty()
    }

    /// Takes a close, if one waits. One that `goes_first` takes the last place, and the others keep theirs.
    pub fn pop_close(&mut self, goes_first: bool) -> bool {
        if goes_first { self.closes.pop_back() } else { self.closes.pop_front() }.is_some()
    }
}
