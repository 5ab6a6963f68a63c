//! The executor's side: which calls it starts, and how much each may compute.

use crate::{CLOSE_AGE_MAX, Offer, PLANNER_PATIENCE, Report, State};
use kestrel_types::{BLOCK_MS, Gas, Overrun};
use std::time::Duration;

/// A step ends after this long, or this many calls, to report progress and look at the log.
const STEP: Duration = Duration::from_millis(1);
const STEP_CALLS_MAX: u32 = 512;
/// Reading the clock takes as long as a quiet call. So if the last two readings were this close, it is not
/// read again for so many calls, as far as their limits together are within [`OVERRUN`].
const QUICK: Duration = Duration::from_micros(200);
const UNTIMED_CALLS_MAX: u32 = 16;
/// What any call may compute past the window's end: the most late gas, which no plan can spare it.
pub(crate) const OVERRUN: Gas = Gas(10_000_000);
/// No program is slower than this.
const NANOS_PER_GAS: u128 = 2;
/// What a whole window leaves of its block, for the seal and the orders that waited.
const ORDERS_ROOM: Duration = Duration::from_millis(15);
/// A trial gives orders more room once it has settled this fraction more than has arrived.
const GAIN_DIVISOR: u32 = 4;
/// Or once the whole window would leave more than this fraction of the new calls unsettled.
const FLOOD_DIVISOR: u32 = 4;
/// A trial that begins within this of its close has most of its window.
const PROMPT: Duration = Duration::from_millis(20);
/// While no follower is within this of taking over, a block takes only a share of the queue.
const FAILOVER_LAG_MAX: Duration = Duration::from_secs(5);
const SHRUNKEN_DIVISOR: u32 = 4;

/// What a trial works on.
pub trait Lane {
    /// The time.
    fn now(&self) -> Duration;
    /// The calls in the queue.
    fn queued(&self) -> u32;
    /// Those of them that came after the last boundary.
    fn arrived(&self) -> u32;
    /// The most calls that a recent block has settled, less a tenth for each block since.
    fn recent_most(&self) -> u32;
    /// How long most replicas need after a trial, until they have run the orders that waited for it.
    fn after_seal(&self) -> Duration;
    /// The calls settled at this boundary.
    fn settled(&self) -> u32;
    /// The gas limit of the next call, if the block can take another.
    fn next_limit(&self) -> Option<Gas>;
    /// How long after the block's time that call expires, if it does.
    fn next_life(&self) -> Option<Duration>;
    /// Whether a planner is partway through the block's first call.
    fn is_planning_head(&self) -> bool;
    /// Settles the next call, unless that takes more computing than `allowance`.
    fn settle(&mut self, allowance: Option<Gas>) -> Result<(), Option<Overrun>>;
    /// Tells the sequencer, at once.
    fn report(&mut self, report: Report);
}

/// The leader's settling of one slow block, ahead of its seal.
pub struct Trial {
    offer: Offer,
    shrinks: bool,
    awaits_planner_until: Option<Duration>,
    /// When its second call began.
    began_at: Option<Duration>,
    /// The time and count from which its pace is measured. A block's first calls take twice as long as later
    /// ones, since each program and market is new to the caches, so the first half of its time is left out.
    paced_from: (Duration, u32),
}

impl Trial {
    /// `failover_lag` is how far the most level follower is behind.
    pub fn new(offer: Offer, failover_lag: Option<Duration>) -> Self {
        let shrinks = failover_lag.is_some_and(|lag| lag > FAILOVER_LAG_MAX);
        Self {
            offer,
            shrinks,
            awaits_planner_until: None,
            began_at: None,
            paced_from: <_>::default(),
        }
    }

    /// Settles some more calls, and reports.
    pub fn step(&mut self, lane: &mut impl Lane) -> State {
        let state = if lane.settled() == 0 { self.head(lane) } else { self.others(lane) };
        report(lane, state);
        state
    }

    /// The first call has a step to itself, so that no later one keeps it from being reported.
    fn head(&mut self, lane: &mut impl Lane) -> State {
        let (now, Offer { deadline, owed, .. }) = (lane.now(), self.offer);
        if lane.next_limit().is_none() {
            return State::Done;
        }
        if (now >= deadline && self.awaits_planner_until.is_none()) || self.has_lapsed(lane, now) {
            return State::Blocked(None);
        }
        if owed
            && lane.is_planning_head()
            && now < *self.awaits_planner_until.get_or_insert(now + PLANNER_PATIENCE)
        {
            return State::Waiting;
        }
        report(lane, State::Computing);
        let allowance = (!owed).then(|| self.allowance(now));
        lane.settle(allowance).map_or_else(State::Blocked, |()| State::Settling)
    }

    fn others(&mut self, lane: &mut impl Lane) -> State {
        let calls_max = if self.shrinks { lane.queued() / SHRUNKEN_DIVISOR + 1 } else { u32::MAX };
        let (started, mut holds_seal) = (lane.now(), false);
        let began_at = *self.began_at.get_or_insert(started);
        let eases_at = self.offer.deadline - self.ceded(lane, began_at);
        if started <= began_at + eases_at.saturating_sub(began_at) / 2 {
            self.paced_from = (started, lane.settled());
        }
        let (mut now, mut untimed_calls, mut untimed_gas) = (started, 0, Gas::ZERO);
        for _ in 0..STEP_CALLS_MAX {
            let has_time = now < eases_at
                || now < self.offer.last_moment && self.keeps_up_by_going_on(lane, now);
            let goes_on = has_time && lane.settled() < calls_max && !self.has_lapsed(lane, now);
            let Some(limit) = lane.next_limit().filter(|_| goes_on) else { return State::Done };
            if now >= started + STEP {
                break;
            }
            if limit > OVERRUN && !std::mem::replace(&mut holds_seal, true) {
                report(lane, State::Computing);
            }
            if let Err(overrun) = lane.settle(Some(self.allowance(now))) {
                return State::Blocked(overrun);
            }
            untimed_gas += limit;
            if untimed_calls > 0 && untimed_gas <= OVERRUN {
                untimed_calls -= 1;
            } else {
                let last = std::mem::replace(&mut now, lane.now());
                untimed_calls = if now < last + QUICK { UNTIMED_CALLS_MAX } else { 0 };
                untimed_gas = Gas::ZERO;
            }
        }
        State::Settling
    }

    /// The end of the window that orders need for their block to be on time. It is at most half of
    /// the trial, so that a busy host still works off a backlog.
    fn ceded(&self, lane: &impl Lane, began_at: Duration) -> Duration {
        let Offer { closed_at, deadline, owed, .. } = self.offer;
        let next_close = match owed {
            true => closed_at + Duration::from_millis(BLOCK_MS),
            false => deadline + ORDERS_ROOM,
        };
        let late = (deadline + lane.after_seal()).saturating_sub(next_close);
        late.min(deadline.saturating_sub(began_at) / 2)
    }

    /// Whether that end is what keeps the queue from growing. It is not if calls are ahead already,
    /// nor in a flood, where their pace would leave them far behind even so. One slow window is no flood,
    /// unless the orders before it have taken much of it.
    fn keeps_up_by_going_on(&self, lane: &impl Lane, now: Duration) -> bool {
        let (settled, arrived) = (lane.settled(), lane.arrived());
        let needed = arrived.min(lane.queued() - arrived);
        let (since, before) = self.paced_from;
        let (enough, Offer { closed_at, last_moment, .. }) =
            (needed - needed / FLOOD_DIVISOR, self.offer);
        let has_fitted = lane.recent_most() >= enough && self.began_at < Some(closed_at + PROMPT);
        let lacking = enough.saturating_sub(settled);
        settled <= arrived + arrived / GAIN_DIVISOR
            && (has_fitted || (last_moment - now) * (settled - before) >= (now - since) * lacking)
    }

    /// Whether the next call has expired, though not by the time of an old close.
    fn has_lapsed(&self, lane: &impl Lane, now: Duration) -> bool {
        let age = now.saturating_sub(self.offer.closed_at);
        age > CLOSE_AGE_MAX && lane.next_life().is_some_and(|life| life < age)
    }

    fn allowance(&self, now: Duration) -> Gas {
        let fits = self.offer.deadline.saturating_sub(now).as_nanos() / NANOS_PER_GAS;
        Gas(fits as u64) + OVERRUN
    }
}

fn report(lane: &mut impl Lane, state: State) {
    lane.report(Report { calls: lane.settled(), state });
}
