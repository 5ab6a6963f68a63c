//! The sequencer's side: when a trial may run, and when the boundary is sealed without it.

use crate::{CLOSE_AGE_MAX, HEAD_BOUNDARIES_MAX, Lengths, Offer, Report, State};
use kestrel_types::{BLOCK_MS, BlockNumber};
use std::time::Duration;

/// The log waits only for an executor that finishes a block this often. Any other is stuck.
const GAIN_EVERY: Duration = Duration::from_millis(300);
/// How long it waits for one to reach the boundary. Followers that are ahead wait too.
const WAIT_MAX: Duration = Duration::from_millis(500);
/// The same for an owed window. Gateways see the wait as overload, and refuse the excess.
const OWED_WAIT_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
enum Phase {
    /// The boundary's block was closed then, and is not known to be committed.
    Closed(Duration),
    /// The executor has an offer, and has not reported. One that is stuck has until `seal_at`.
    Offered {
        begin_by: Duration,
        seal_at: Duration,
    },
    /// The trial runs, and is cut off if it is silent until then.
    Begun(Duration),
    Over,
}

/// One leader's windows, boundary after boundary.
pub struct Window {
    lengths: Lengths,
    grace: Duration,
    phase: Phase,
    /// Windows in a row in which no call settled, counting an open one.
    lost: u32,
    executed: BlockNumber,
    gained_at: Option<Duration>,
}

impl Window {
    /// A stuck executor has `grace` beyond the usual length.
    pub fn new(lengths: Lengths, grace: Duration, executed: BlockNumber) -> Self {
        Self { lengths, grace, phase: Phase::Over, lost: 0, executed, gained_at: None }
    }

    /// A fast block was closed at this time.
    pub fn closed(&mut self, at: Duration) {
        self.phase = Phase::Closed(at);
    }

    /// The last leader left the boundary of this block open, whose close has this age. It is sealed at
    /// once if that is too old, or if the executor is too far from it.
    pub fn inherit(&mut self, now: Duration, block: BlockNumber, age: Duration) {
        let lag = Duration::from_millis(block.0.saturating_sub(self.executed.0) * BLOCK_MS);
        let can_finish = age <= CLOSE_AGE_MAX && lag <= WAIT_MAX;
        if let Some(closed_at) = now.checked_sub(age).filter(|_| can_finish) {
            (self.phase, self.gained_at) = (Phase::Closed(closed_at), Some(now));
        }
    }

    /// The executor has got this far.
    pub fn executed(&mut self, now: Duration, block: BlockNumber) {
        if block > self.executed {
            (self.executed, self.gained_at) = (block, Some(now));
        }
    }

    /// Given that the boundary's block is committed, gives the trial's terms if it starts now.
    pub fn open(&mut self, now: Duration) -> Option<Offer> {
        let Phase::Closed(closed_at) = self.phase else { return None };
        let owed = self.lost >= HEAD_BOUNDARIES_MAX - 1;
        self.lost = self.lost.saturating_add(1);
        if !owed && now > closed_at + CLOSE_AGE_MAX {
            self.phase = Phase::Over;
            return None;
        }
        let begin_by = now + if owed { OWED_WAIT_MAX } else { WAIT_MAX };
        let seal_at = self.lengths.usual_end(closed_at, now) + self.grace;
        self.phase = Phase::Offered { begin_by, seal_at };
        Some(Offer { closed_at, committed_at: now, begin_by, lengths: self.lengths, owed })
    }

    /// The executor reported on its trial.
    pub fn heard(&mut self, now: Duration, Report { calls, state }: Report) {
        if matches!(self.phase, Phase::Closed(_) | Phase::Over) {
            return;
        }
        if calls > 0 || state == State::Done {
            self.lost = 0;
        }
        self.phase = match state {
            State::Settling => Phase::Begun(now + self.lengths.usual),
            State::Waiting => Phase::Begun(now + crate::PLANNER_PATIENCE),
            State::Computing => Phase::Begun(Duration::MAX),
            State::Blocked(_) | State::Done => Phase::Over,
        };
    }

    /// Whether to seal.
    pub fn is_over(&self, now: Duration) -> bool {
        now >= self.deadline()
    }

    /// When it is over, unless the executor gets further.
    pub fn deadline(&self) -> Duration {
        match self.phase {
            Phase::Closed(_) => Duration::MAX,
            Phase::Offered { begin_by, seal_at } => {
                let stuck_at = self.gained_at.map_or(Duration::ZERO, |at| at + GAIN_EVERY);
                stuck_at.min(begin_by + self.grace).max(seal_at)
            }
            Phase::Begun(seal_at) => seal_at,
            Phase::Over => Duration::ZERO,
        }
    }
}
