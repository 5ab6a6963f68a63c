//! Runs the next slow block's calls ahead, on as few cores as will finish in time.
//!
//! Planning everything at once would take every core just when the orders that waited for the seal
//! need one. So the first planner works without a break, and the others only while the plan is
//! behind an even pace. Once settling has begun, they leave it the cores until it nearly runs out of plans.

use crate::{Result, stage::*};
use kestrel_machine::Plan;
use std::{ops::Range, time::Duration};

/// After a boundary's close, when the other planners may start and when the plan should be done. By the first,
/// the orders that waited for its seal have their answers.
const PACE: Range<Duration> = Duration::from_millis(120)..Duration::from_millis(860);
/// How much further behind the plan must be for each further planner to join.
const STAGGER: Duration = Duration::from_millis(10);
/// A plan is late once a planner with this number would have to join. A rest sets it back by only three.
const LATE: u32 = 10;
const NAP: Duration = Duration::from_millis(2);

#[derive(Clone)]
pub(crate) struct Assignment {
    pub plan: Plan,
    /// When its boundary's block was closed, or none if the replica is behind and needs it at once.
    pub closed_at: Option<Duration>,
    /// Set after an empty slow block. Its first call may have lacked a core, so no other starts
    /// beside it.
    pub head_alone: bool,
}

impl Assignment {
    pub fn urgent(plan: Plan) -> Self {
        Self { plan, closed_at: None, head_alone: false }
    }

    fn can_spare(&self, planner: u32, now: Duration) -> bool {
        self.closed_at.is_some_and(|closed_at| {
            let spent = now.saturating_sub(closed_at + PACE.start + STAGGER * planner);
            self.plan.is_well_ahead_of_settling()
                || self.plan.progress() >= spent.div_duration_f64(PACE.end - PACE.start)
        })
    }
}

/// Replaces what a planner works on.
pub(crate) struct ToPlanner(pub Option<Assignment>);

pub(crate) struct Planner {
    number: u32,
    assignment: Option<Assignment>,
}

impl Planner {
    pub fn stage(number: usize) -> Stage {
        Stage::from(Self { number: number as u32, assignment: None }).numbered(number)
    }
}

impl Logic for Planner {
    type Mail = ToPlanner;

    fn handle(&mut self, ToPlanner(assignment): ToPlanner, _: &mut dyn World) -> Result<()> {
        self.assignment = assignment;
        Ok(())
    }

    fn work(&mut self, world: &mut dyn World) -> Result<Wake> {
        let Some(assignment) = &self.assignment else { return Ok(None) };
        let now = world.elapsed();
        let makes_way = assignment.plan.awaits_owed_head()
            || assignment.head_alone && assignment.plan.is_at_head();
        if self.number == 0 && assignment.plan.progress() < 1.0 && !assignment.can_spare(LATE, now)
        {
            world.plan_is_late();
        }
        let is_needed = self.number == 0 || !assignment.can_spare(self.number, now);
        if is_needed && !makes_way && assignment.plan.long_step() {
            return Ok(AGAIN);
        }
        self.assignment.take_if(|it| it.plan.progress() >= 1.0);
        Ok(self.assignment.as_ref().map(|_| now + NAP * (self.number + 1)))
    }
}
