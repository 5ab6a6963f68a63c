//! When the leader's executor may settle calls, and when the boundary is sealed without it.
//!
//! The window counts from the boundary's close, which keeps blocks on their grid. Two exceptions
//! keep calls from starving. A trial cannot start before the close commits, so a slow commit still
//! leaves it a share. And if matching has used up the last two windows, the log waits for the
//! executor, which then gets a whole one; gateways see the wait as overload, and refuse the excess.

use crate::Timing;
use kestrel_types::BlockNumber;
use std::time::Duration;

/// The windows in a row that may be lost before the log waits.
const STARVED_MAX: u32 = 2;
/// The log waits only for an executor that finishes a block this often.
const GAIN_EVERY: Duration = Duration::from_millis(300);
const WAIT_MAX: Duration = Duration::from_secs(2);
/// How often to look at the executor's progress while waiting.
const POLL: Duration = Duration::from_millis(2);

#[derive(Clone, Copy)]
enum Phase {
    /// The boundary's block was closed then, and is not known to be committed.
    Closed(Duration),
    Waiting {
        closed_at: Duration,
        look_at: Duration,
    },
    /// The trial runs until then.
    Open(Duration),
    Over,
}

pub(crate) struct Window {
    length: Duration,
    grace: Duration,
    phase: Phase,
    /// Windows in a row of which the executor got little or nothing, counting an open one.
    starved: u32,
    executed: BlockNumber,
    gained_at: Option<Duration>,
}

impl Window {
    /// A new leader has tried nothing, so a boundary that it inherits is over.
    pub fn new(timing: &Timing, executed: BlockNumber) -> Self {
        let (length, grace) = (timing.settle_window, timing.seal_grace);
        Self { length, grace, phase: Phase::Over, starved: 0, executed, gained_at: None }
    }

    pub fn closed(&mut self, now: Duration) {
        self.phase = Phase::Closed(now);
    }

    pub fn executed(&mut self, now: Duration, block: BlockNumber) {
        if block > self.executed {
            (self.executed, self.gained_at) = (block, Some(now));
        }
    }

    /// Given that the boundary's `block` is committed, gives the trial's end if it starts now.
    pub fn open(&mut self, now: Duration, block: BlockNumber) -> Option<Duration> {
        let (Phase::Closed(closed_at) | Phase::Waiting { closed_at, .. }) = self.phase else {
            return None;
        };
        let (owed, behind) = (self.starved >= STARVED_MAX, self.executed < block);
        let gains = self.gained_at.is_some_and(|at| now < at + GAIN_EVERY);
        if owed && behind && gains && now < closed_at + WAIT_MAX {
            self.phase = Phase::Waiting { closed_at, look_at: now + POLL };
            return None;
        }
        let share = if owed && !behind { self.length } else { self.length / 3 };
        let deadline = (closed_at + self.length).max(now + share);
        self.phase = Phase::Open(deadline);
        self.starved = self.starved.saturating_add(1);
        Some(deadline)
    }

    /// The executor reported on its trial.
    pub fn heard(&mut self, now: Duration, done: bool) {
        if let Phase::Open(deadline) = self.phase {
            if now + self.length / 6 < deadline {
                self.starved = 0;
            }
            if done {
                self.phase = Phase::Over;
            }
        }
    }

    pub fn is_over(&self, now: Duration) -> bool {
        !matches!(self.phase, Phase::Waiting { .. }) && now >= self.deadline()
    }

    /// When its phase can next change without an input.
    pub fn deadline(&self) -> Duration {
        match self.phase {
            Phase::Closed(_) => Duration::MAX,
            Phase::Waiting { look_at, .. } => look_at,
            Phase::Open(deadline) => deadline + self.grace,
            Phase::Over => Duration::ZERO,
        }
    }
}
