//! Whether a slow block is gaining on calls that have slipped. It guides trials, and changes no result.

/// A block gains once it has settled what has arrived, and this fraction more.
const GAIN_DIVISOR: u64 = 16;

/// All amounts are in the queue's weights.
#[derive(Default)]
pub(super) struct Backlog {
    /// Whether the last seal left calls that were due.
    pub exists: bool,
    pub queued_at_boundary: u64,
    pub settled: u64,
}

impl Backlog {
    pub fn shrinks(&self, queued: u64) -> bool {
        let arrived = queued.saturating_sub(self.queued_at_boundary);
        self.exists && self.settled > arrived + arrived / GAIN_DIVISOR
    }
}
