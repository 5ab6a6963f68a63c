//! A job, and how much each of its slices trades.

use borsh::{BorshDeserialize, BorshSerialize};
use kestrel_example_messages::twap::Progress;
use kestrel_program::{MarketId, Ticks};

/// A slice makes up for earlier ones that did not fill, up to so many times its own size.
const CATCH_UP: u64 = 3;
/// A slice that meets more orders than its gas allows reverts whole, so it aims at no more than these.
const FILLS_MAX: u64 = 200;
/// Fewer fills say too little about the size of the orders in a book.
const FILLS_TO_JUDGE: u64 = 40;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Job {
    pub market: MarketId,
    pub limit: Option<Ticks>,
    pub from: u64,
    pub interval_ms: u64,
    pub slices: u32,
    pub progress: Progress,
    /// How many slices have been scheduled, with those that make up for others.
    pub scheduled: u32,
    /// The number after that of the last slice that committed.
    pub next: u32,
    /// The first interval that has had no order.
    pub free_interval: u32,
    /// The slices that came late or reverted, and have yet to be made up for.
    pub missed: u32,
    /// What gas is thought to allow in the book. Zero is no limit.
    pub lots_max: u64,
    pub is_open: bool,
}

impl Job {
    fn interval_at(&self, time: u64) -> u32 {
        ((time - self.from) / self.interval_ms.max(1)).min(u64::from(u32::MAX - 1)) as u32
    }

    pub fn time_of(&self, interval: u32) -> u64 {
        self.from + u64::from(interval) * self.interval_ms
    }

    /// How many of its slices are due by this time.
    pub fn due(&self, time: u64) -> u32 {
        (self.interval_at(time) + 1).min(self.slices)
    }

    pub fn is_running(&self) -> bool {
        let has_slices = self.next < self.scheduled || self.missed > 0;
        self.is_open && has_slices && self.progress.done != self.progress.lots
    }

    /// Notes that a slice runs, and gives its size. Late ones come together, and only one an interval trades.
    pub fn begin_slice(&mut self, number: u32, time: u64) -> u64 {
        // Wake-ups run in order, so those in between have reverted.
        let reverted = number.saturating_sub(core::mem::replace(&mut self.next, number + 1));
        let is_crowded = self.interval_at(time) < self.free_interval;
        self.missed += reverted + u32::from(is_crowded);
        let (lots, slices) = (self.progress.lots.unsigned_abs(), u64::from(self.slices));
        let own = lots.div_ceil(slices);
        if reverted > 0 {
            self.lots_max = (self.fitted(CATCH_UP * own) >> reverted.min(63)).max(1);
        }
        if is_crowded {
            return 0;
        }
        self.free_interval = self.interval_at(time) + 1;
        let behind = lots * u64::from(self.due(time)) / slices - self.progress.done.unsigned_abs();
        self.fitted(behind.min(CATCH_UP * own))
    }

    fn fitted(&self, lots: u64) -> u64 {
        if self.lots_max == 0 { lots } else { lots.min(self.lots_max) }
    }

    pub fn note_fills(&mut self, count: u64, lots: i64) {
        self.progress.done += lots;
        if let Some(fitting) = (lots.unsigned_abs() * FILLS_MAX).checked_div(count) {
            self.lots_max = if count >= FILLS_TO_JUDGE || self.lots_max > 0 { fitting } else { 0 };
        }
    }
}
