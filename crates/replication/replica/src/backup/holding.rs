//! Keeps the log that the backup lacks on the disk, by putting trims off.
//!
//! Consensus has dropped those entries as usual, so a follower that lags still skips them.

use crate::board::Board;
use kestrel_log::{LogReader, Position, Write};
use std::collections::VecDeque;

/// Over half an hour at peak load. A start reads all of it.
const HELD_BYTES_MAX: u64 = 16 << 30;
/// About a day of an idle venue. Each takes some memory.
const HELD_ENTRIES_MAX: u64 = 1_000_000;

pub(crate) struct Holding {
    board: Board,
    log: LogReader,
    /// Each with the bytes that it would free.
    trims: VecDeque<(Box<Position>, u64)>,
    bytes: u64,
}

impl Holding {
    pub fn new(board: &Board, log: LogReader) -> Self {
        Self { board: board.clone(), log, trims: VecDeque::new(), bytes: 0 }
    }

    /// Takes a write's trim out of it.
    pub fn put_off(&mut self, write: &mut Write) {
        if write.reset.is_some() {
            (self.trims, self.bytes) = Default::default();
        }
        if let Some(trim) = write.trim.take() {
            let bytes = self.log.bytes(self.newest() + 1, trim.index);
            self.bytes += bytes;
            self.trims.push_back((trim, bytes));
        }
    }

    fn newest(&self) -> u64 {
        self.trims.back().map_or_else(|| self.log.base(), |(trim, _)| trim.index)
    }

    /// The furthest trim that the backup has passed, or that there is no room to put off.
    pub fn release(&mut self) -> Option<Box<Position>> {
        self.trims.front()?;
        let shipped = super::needless(&self.board);
        let bytes_max = HELD_BYTES_MAX.min(self.board.spare_bytes());
        let (mut base, newest, mut due) = (self.log.base(), self.newest(), None);
        while let Some((trim, bytes)) = self.trims.pop_front_if(|(trim, _)| {
            trim.index <= shipped || self.bytes > bytes_max || newest > base + HELD_ENTRIES_MAX
        }) {
            self.bytes -= bytes;
            (base, due) = (trim.index, Some(trim));
        }
        due
    }
}
