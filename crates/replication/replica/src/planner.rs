//! Runs the next slow block's calls ahead, on as few cores as will finish in time.
//!
//! Planning everything at once would take every core just when the orders that waited for the seal
//! need one. So the first planner works without a break, and the others only while the plan is
//! behind an even pace. Once settling has begun, they leave it the cores until it nearly runs out of plans.
//!
//! Planners rest while blocks close, unless the plan would then miss its window. The matching thread takes thirty
//! times as long for a call without a plan, so orders would lose far more. See `journal/late-plans.md`.

use crate::{Result, stage::*};
use kestrel_machine::Plan;
use std::{ops::Range, time::Duration};

/// After a boundary's close, when the other planners may start and when the plan should be done. By the first,
/// the orders that waited for its seal have their answers.
const PACE: Range<Duration> = Duration::from_millis(120)..Duration::from_millis(860);
/// A plan that falls behind even this pace is late.
const LAST_PACE: Range<Duration> = Duration::from_millis(250)..Duration::from_millis(930);
/// How much further behind the plan must be for each further planner to join.
const STAGGER: Duration = Duration::from_millis(10);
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

    fn effort(&self, planner: u32, now: Duration) -> Effort {
        let Self { plan, closed_at, .. } = self;
        let outlook = Outlook {
            age: closed_at.map(|it| now.saturating_sub(it)),
            progress: plan.progress(),
            needed: plan.needed_progress(),
            is_settling_near: plan.is_settling_near(),
        };
        outlook.effort(planner)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Effort {
    None,
    BetweenRests,
    WithoutRest,
}

/// How a plan stands, so long after its boundary's close.
struct Outlook {
    age: Option<Duration>,
    progress: f64,
    needed: f64,
    is_settling_near: Option<bool>,
}

impl Outlook {
    fn effort(&self, planner: u32) -> Effort {
        let due = |pace: Range<Duration>, age: Duration| {
            age.saturating_sub(pace.start).div_duration_f64(pace.end - pace.start).min(1.0)
        };
        let is_late = |age| self.progress < self.needed * due(LAST_PACE, age);
        let is_behind = |age: Duration| {
            self.is_settling_near.is_none()
                && self.progress < due(PACE, age.saturating_sub(STAGGER * planner))
        };
        if self.is_settling_near == Some(true) || self.age.is_some_and(is_late) {
            Effort::WithoutRest
        } else if planner == 0 || self.age.is_none_or(is_behind) {
            Effort::BetweenRests
        } else {
            Effort::None
        }
    }
}

/// Replaces what a planner works on.
pub(crate) struct ToPlanner(pub Option<Assignment>);

pub(crate) struct Planner {
    number: u32,
    assignment: Option<Assignment>,
    effort: Effort,
}

impl Planner {
    pub fn stage(number: usize) -> Stage {
        Stage::from(Self { number: number as u32, assignment: None, effort: Effort::None })
            .numbered(number)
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
        self.effort = assignment.effort(self.number, now);
        if self.effort != Effort::None && !makes_way && assignment.plan.long_step() {
            return Ok(AGAIN);
        }
        self.assignment.take_if(|it| it.plan.progress() >= 1.0);
        Ok(self.assignment.as_ref().map(|_| now + NAP * (self.number + 1)))
    }

    fn is_urgent(&self) -> bool {
        self.effort == Effort::WithoutRest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When eight planners on so few cores end so many milliseconds of work, of which a share is `needed`, and for
    /// how many milliseconds they went without their rests.
    fn planned(work: u32, needed: f64, cores: usize) -> (u64, u32) {
        let (mut ms, mut done, mut restless) = (60, 0, 0);
        while done < work {
            let (age, progress) = (Duration::from_millis(ms), f64::from(done) / f64::from(work));
            let outlook = Outlook { age: Some(age), progress, needed, is_settling_near: None };
            let is_closing = ms % 100 < 22;
            let works = |planner: &u32| match outlook.effort(*planner) {
                Effort::None => false,
                Effort::BetweenRests => !is_closing,
                Effort::WithoutRest => true,
            };
            let working = (0..8).filter(works).take(cores).count() as u32;
            restless += u32::from(is_closing && working > 0);
            (ms, done) = (ms + 1, done + working);
        }
        (ms, restless)
    }

    #[test]
    fn planners_give_up_rests_only_for_a_plan_that_would_miss_its_window() {
        assert!(matches!(planned(1_500, 1.0, 3), (..950, 0)));
        assert!(matches!(planned(2_400, 1.0, 8), (..950, 0)));
        assert!(matches!(planned(2_400, 1.0, 3), (..950, 1..)));
    }

    #[test]
    fn they_keep_their_rests_while_they_work_off_a_backlog() {
        assert!(matches!(planned(3_000, 0.5, 3), (1_000.., 0)));
    }

    #[test]
    fn while_settling_goes_on_they_work_only_on_what_it_will_need() {
        let effort = |progress, is_near| {
            let age = Some(Duration::from_millis(1_020));
            Outlook { age, progress, needed: 0.8, is_settling_near: Some(is_near) }.effort(7)
        };
        assert_eq!(effort(0.9, false), Effort::None);
        assert_eq!([effort(0.7, false), effort(0.9, true)], [Effort::WithoutRest; 2]);
    }
}
