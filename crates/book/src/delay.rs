//! A delay line between two stages of prefetching.

/// Hints of one kind between two stages: with the work among them, about one trip to memory.
const LENGTH: usize = 4;

/// How many operations ahead of execution a hint should be given.
pub const HINT_DISTANCE: usize = 8 * LENGTH;

/// Holds each item for a few turns.
#[derive(Default)]
pub struct Delay<T> {
    items: [T; LENGTH],
    turn: usize,
}

impl<T> Delay<T> {
    /// Takes an item in, and gives the oldest back: the default at first.
    #[inline]
    pub fn swap(&mut self, item: T) -> T {
        self.turn = self.turn.wrapping_add(1) % LENGTH;
        std::mem::replace(&mut self.items[self.turn], item)
    }
}
