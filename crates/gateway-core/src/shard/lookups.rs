//! How many of the shard's own reads may be at the archives at once.
//!
//! A read counts only if two replicas serve it in time. An archive that has more than it can serve
//! drops some, and each drops others, so nearly all its work would be in vain. The number therefore
//! grows while answers are quick, and falls when they are slow.

use super::{ConnId, reads::Purpose};
use rustc_hash::{FxHashMap, FxHashSet};
use std::{collections::VecDeque, time::Duration};

/// Well within the second that a replica lets a read wait.
const QUICK: Duration = Duration::from_millis(600);
const WINDOW_FIRST: f32 = 64.0;
const WINDOW_MAX: f32 = 1_024.0;
/// An item can cost an archive a page, so a small window has short pages too.
const ITEMS_PER_PLACE: f32 = 250.0;

#[derive(Debug)]
pub(super) struct Lookups {
    pub waiting: VecDeque<(ConnId, Purpose)>,
    /// When each was sent, by its token. Never iterated.
    sent: FxHashMap<u64, Duration>,
    window: f32,
    /// Those that were sent before this say nothing of the present window.
    shrunk_at: Duration,
    has_moved: bool,
}

impl Default for Lookups {
    fn default() -> Self {
        let (waiting, sent, shrunk_at, has_moved) = Default::default();
        Self { waiting, sent, window: WINDOW_FIRST, shrunk_at, has_moved }
    }
}

impl Lookups {
    pub fn has_room(&self) -> bool {
        self.sent.len() < self.window as usize
    }

    pub fn page_max(&self) -> u32 {
        (self.window * ITEMS_PER_PLACE) as u32
    }

    pub fn send(&mut self, token: u64, now: Duration) {
        self.sent.insert(token, now);
    }

    /// The connections that wait for their turn, if any read has had its answer since the last call.
    pub fn take_hopeful(&mut self) -> FxHashSet<ConnId> {
        let has_moved = std::mem::take(&mut self.has_moved);
        self.waiting.iter().filter(|_| has_moved).map(|(conn, _)| *conn).collect()
    }

    /// Takes the end of any query, however it went.
    pub fn finish(&mut self, token: u64, now: Duration, is_answered: bool) {
        let sent_at = self.sent.remove(&token);
        self.has_moved |= is_answered && sent_at.is_some();
        let Some(sent_at) = sent_at.filter(|at| *at >= self.shrunk_at) else { return };
        let took = now.saturating_sub(sent_at);
        if took > QUICK {
            let divisor = if took > 2 * QUICK { 4.0 } else { 2.0 };
            (self.window, self.shrunk_at) = ((self.window / divisor).max(1.0), now);
        } else if !self.waiting.is_empty() || self.window < WINDOW_FIRST {
            self.window = (self.window + 0.5).min(WINDOW_MAX);
        }
    }
}
