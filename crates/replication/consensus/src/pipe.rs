//! Keeps the log from running ahead of what the links to a majority carry.
//!
//! Whatever is logged must cross those links before the next close can commit. So once entries are late
//! to arrive, only so many are let in as keep the links busy. The rest wait outside the log, where cancels
//! pass them and gateways see the lag. It goes by what followers have received, so slow disks narrow nothing.

use crate::{lap::Lap, store::Store};
use std::{collections::VecDeque, time::Duration};

/// How much longer than a round trip an entry may take to arrive, and so how long the links' queues get.
const QUEUE: Duration = Duration::from_millis(200);
/// The time over which the links' rate is measured. They count as narrow for as long after they were full.
const MEASURED: Duration = Duration::from_secs(1);
/// What may be under way whatever the rate has been.
const WINDOW_BYTES_MIN: u64 = 32 << 10;

#[derive(Default)]
pub(crate) struct Pipe {
    /// The last entry that a majority has received.
    delivered: u64,
    delivering: Lap,
    /// When that rose, and by how many bytes.
    deliveries: VecDeque<(Duration, u64)>,
    delivered_bytes: u64,
    /// The time that an entry may take.
    allowed: Duration,
    narrow_until: Duration,
}

impl Pipe {
    /// For a log that goes up to `last`.
    pub fn after(last: u64) -> Self {
        Self { delivered: last, ..Self::default() }
    }

    /// Notes how far a majority has received the log, and how far away that majority is.
    pub fn see(&mut self, now: Duration, store: &Store, delivered: u64, round_trip: Duration) {
        if delivered > self.delivered {
            let bytes = store.bytes_after(self.delivered) - store.bytes_after(delivered);
            self.deliveries.push_back((now, bytes));
            (self.delivered, self.delivered_bytes) = (delivered, self.delivered_bytes + bytes);
        }
        while let Some((_, bytes)) = self.deliveries.pop_front_if(|it| it.0 + MEASURED <= now) {
            self.delivered_bytes -= bytes;
        }
        self.allowed = round_trip + QUEUE;
        self.delivering.see(now, self.delivered, store.last().index);
        if self.delivering.waited(now) > self.allowed || self.room(now, store) == 0 {
            self.narrow(now);
        }
    }

    pub fn narrow(&mut self, now: Duration) {
        self.narrow_until = now + MEASURED;
    }

    /// Whether a majority has received the log up to this entry.
    pub fn has_delivered(&self, index: u64) -> bool {
        self.delivered >= index
    }

    /// Whether the rest of the log will arrive within this time, at the links' last rate.
    pub fn drains_within(&self, store: &Store, time: Duration) -> bool {
        let carried = self.delivered_bytes * time.as_millis() as u64 / MEASURED.as_millis() as u64;
        store.bytes_after(self.delivered) <= carried
    }

    /// Whether the links have been full of late.
    pub fn is_narrow(&self, now: Duration) -> bool {
        now < self.narrow_until
    }

    /// How many more bytes may be logged.
    pub fn room(&self, now: Duration, store: &Store) -> u64 {
        if !self.is_narrow(now) {
            return u64::MAX;
        }
        let carried = self.delivered_bytes * self.allowed.as_millis() as u64;
        let window = (carried / MEASURED.as_millis() as u64).max(WINDOW_BYTES_MIN);
        window.saturating_sub(store.bytes_after(self.delivered))
    }
}
