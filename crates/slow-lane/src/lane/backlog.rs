//! Whether a slow block is gaining on calls that have slipped. It guides trials, and changes no result.

/// A block gains once it has settled what has arrived, and this fraction more.
const GAIN_DIVISOR: u64 = 16;

/// All amounts are in the queue's weights.
#[derive(Default)]
pub(super) struct Backlog {
    /// Whether the last seal left calls that were due.
    pub exists: bool,
    queued_at_boundary: u64,
    /// For want of room. A full queue admits only what the last block settled, however many come.
    pub turned_away: u64,
    pub settled: u64,
}

impl Backlog {
    pub fn open(&mut self, queued: u64) {
        *self = Self { exists: self.exists, queued_at_boundary: queued, ..Self::default() };
    }

    pub fn shrinks(&self, queued: u64) -> bool {
        let arrived = queued.saturating_sub(self.queued_at_boundary) + self.turned_away;
        self.exists && self.settled > arrived + arrived / GAIN_DIVISOR
    }
}
