//! The executor's side: which calls it starts, and how much each may compute.

use crate::{CLOSE_AGE_MAX, End, ORDERS_ROOM, Offer, PLANNER_PATIENCE, Report, State};
use kestrel_types::{Gas, Overrun};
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
/// How much later orders may become for calls without a plan, which take twenty times as long.
const UNPLANNED_MAX: Duration = Duration::from_millis(10);
/// While no follower is within this of taking over, a block takes only a share of the queue.
const FAILOVER_LAG_MAX: Duration = Duration::from_secs(5);
const SHRUNKEN_DIVISOR: u32 = 4;

/// What a trial works on.
pub trait Lane {
    /// The time.
    fn now(&self) -> Duration;
    /// The calls in the queue.
    fn queued(&self) -> u32;
    /// Those of them that may settle at this boundary.
    fn due(&self) -> u32;
    /// Whether there is a [`crate::Flood`].
    fn is_flooded(&self) -> bool;
    /// How long most replicas need after a trial, until they have run the orders that waited for it.
    fn after_seal(&self) -> Duration;
    /// The calls settled at this boundary.
    fn settled(&self) -> u32;
    /// The gas limit of the next call, if the block can take another.
    fn next_limit(&self) -> Option<Gas>;
    /// How long that call took to plan, if it is planned.
    fn next_planning(&self) -> Option<Duration>;
    /// How many of the block's first calls most followers have [planned](crate::Plans).
    fn shared_plans(&self) -> u32;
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
    began_at: Option<Duration>,
    /// The time that it has taken from orders for calls without a plan.
    unplanned: Duration,
    /// How much longer than here followers will take, for the plans that only they lack.
    followers_debt: Duration,
}

impl Trial {
    /// `failover_lag` is how far the most level follower is behind.
    pub fn new(offer: Offer, failover_lag: Option<Duration>) -> Self {
        let shrinks = failover_lag.is_some_and(|lag| lag > FAILOVER_LAG_MAX);
        let (awaits_planner_until, began_at, unplanned, followers_debt) = Default::default();
        Self { offer, shrinks, awaits_planner_until, began_at, unplanned, followers_debt }
    }

    /// Settles some more calls, and reports.
    pub fn step(&mut self, lane: &mut impl Lane) -> State {
        let state = if lane.settled() == 0 { self.head(lane) } else { self.others(lane) };
        report(lane, state);
        state
    }

    /// Why it ended, just after a step has given this state. None if it goes on.
    pub fn end(&self, state: State, lane: &impl Lane) -> Option<End> {
        let (now, settled) = (lane.now(), lane.settled());
        Some(match state {
            State::Settling | State::Waiting | State::Computing => return None,
            _ if settled >= lane.due() => End::Done,
            _ if lane.next_limit().is_none() => End::Full,
            _ if self.has_lapsed(lane, now) => End::Lapsed,
            State::Blocked(None) if self.began_at.is_none() => End::Missed,
            State::Blocked(_) => End::Blocked,
            State::Done if settled >= self.calls_max(lane) => End::Shrunk,
            State::Done if self.lacks_plans() => End::Unplanned,
            State::Done if lane.is_flooded() => End::Ceded,
            State::Done => End::Timeout,
        })
    }

    fn lacks_plans(&self) -> bool {
        self.unplanned >= UNPLANNED_MAX
    }

    fn calls_max(&self, lane: &impl Lane) -> u32 {
        if self.shrinks { lane.queued() / SHRUNKEN_DIVISOR + 1 } else { u32::MAX }
    }

    /// The first call has a step to itself, so that no later one keeps it from being reported.
    fn head(&mut self, lane: &mut impl Lane) -> State {
        let (now, Offer { begin_by, owed, .. }) = (lane.now(), self.offer);
        if lane.next_limit().is_none() {
            return State::Done;
        }
        let is_too_late = now >= begin_by && self.awaits_planner_until.is_none();
        if is_too_late || self.has_lapsed(lane, now) {
            return State::Blocked(None);
        }
        if owed
            && lane.is_planning_head()
            && now < *self.awaits_planner_until.get_or_insert(now + PLANNER_PATIENCE)
        {
            return State::Waiting;
        }
        report(lane, State::Computing);
        self.began_at = Some(now);
        let usual_end = self.offer.lengths.usual_end(self.offer.closed_at, now);
        let allowance = (!owed).then(|| allowance(usual_end, now));
        lane.settle(allowance).map_or_else(State::Blocked, |()| State::Settling)
    }

    fn others(&mut self, lane: &mut impl Lane) -> State {
        let calls_max = self.calls_max(lane);
        let (started, mut holds_seal) = (lane.now(), false);
        let began_at = *self.began_at.get_or_insert(started);
        let Offer { closed_at, committed_at, lengths, .. } = self.offer;
        let usual_end = lengths.usual_end(closed_at, began_at);
        let end_for = |orders_done_at: Duration| {
            let end = orders_done_at.saturating_sub(lane.after_seal().max(ORDERS_ROOM));
            end.max(began_at + lengths.least())
        };
        // From then on, the trial makes orders late.
        let orders_turn = end_for(closed_at + lengths.usual + ORDERS_ROOM);
        let latest_end = end_for(committed_at + lengths.longest);
        let ends_at = if lane.is_flooded() { orders_turn } else { latest_end };
        let (mut now, mut untimed_calls, mut untimed_gas) = (started, 0, Gas::ZERO);
        for _ in 0..STEP_CALLS_MAX {
            let has_time = now + self.followers_debt < ends_at && !self.lacks_plans();
            let goes_on = has_time && lane.settled() < calls_max && !self.has_lapsed(lane, now);
            let Some(limit) = lane.next_limit().filter(|_| goes_on) else { return State::Done };
            if now >= started + STEP {
                break;
            }
            let planning = lane.next_planning();
            if let Some(debt) = planning.filter(|_| lane.settled() >= lane.shared_plans()) {
                self.followers_debt += debt;
                self.unplanned += debt.min((now + self.followers_debt).saturating_sub(orders_turn));
                if self.lacks_plans() {
                    return State::Done;
                }
            }
            if limit > OVERRUN && !std::mem::replace(&mut holds_seal, true) {
                report(lane, State::Computing);
            }
            let interprets_late = planning.is_none() && now + self.followers_debt >= orders_turn;
            if let Err(overrun) = lane.settle(Some(allowance(usual_end, now))) {
                return State::Blocked(overrun);
            }
            untimed_gas += limit;
            if untimed_calls > 0 && untimed_gas <= OVERRUN && !interprets_late {
                untimed_calls -= 1;
                continue;
            }
            let last = std::mem::replace(&mut now, lane.now());
            untimed_calls = if now < last + QUICK { UNTIMED_CALLS_MAX } else { 0 };
            untimed_gas = Gas::ZERO;
            if interprets_late {
                self.unplanned += now - last;
            }
        }
        State::Settling
    }

    /// Whether the next call has expired, though not by the time of an old close.
    fn has_lapsed(&self, lane: &impl Lane, now: Duration) -> bool {
        let age = now.saturating_sub(self.offer.closed_at);
        age > CLOSE_AGE_MAX && lane.next_life().is_some_and(|life| life < age)
    }
}

/// Computing alone never takes a window far past its usual end.
fn allowance(usual_end: Duration, now: Duration) -> Gas {
    let fits = usual_end.saturating_sub(now).as_nanos() / NANOS_PER_GAS;
    Gas(fits as u64) + OVERRUN
}

fn report(lane: &mut impl Lane, state: State) {
    lane.report(Report { calls: lane.settled(), state });
}
