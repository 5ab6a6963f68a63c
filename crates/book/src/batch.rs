//! Gathers hints, so that their loads start together.
//!
//! A prefetch holds up the processor until its address is translated, which in a large state takes
//! longer than an operation. Prefetches that stand side by side wait for that only once.

/// Hints of one kind in a batch. With the work among them, they last about one trip to memory.
pub const BATCH: usize = 4;

/// How many operations ahead of execution a hint should be given.
pub const HINT_DISTANCE: usize = 12 * BATCH;

/// Holds items until there are [`BATCH`].
#[derive(Default)]
pub struct Batch<T> {
    items: [T; BATCH],
    turn: usize,
}

impl<T: Copy> Batch<T> {
    /// Takes an item in, and gives the batch if that completes it.
    #[inline(always)]
    pub fn push(&mut self, item: T) -> Option<&[T; BATCH]> {
        self.items[self.turn % BATCH] = item;
        self.turn = self.turn.wrapping_add(1);
        self.turn.is_multiple_of(BATCH).then_some(&self.items)
    }
}
