//! Runs the next slow block's calls ahead.
//!
//! The first planner starts at the seal, and the others once the orders that waited for it have their answers. Once
//! settling has begun, they leave it the cores until it nearly runs out of plans.
//!
//! Planners rest while blocks close, unless the plan would then miss its window. The driver overrules that while
//! orders lack cores. See `journal/late-plans.md`.

use crate::{Result, stage::*};
use kestrel_machine::Plan;
use std::{ops::Range, time::Duration};

/// After a boundary's close, when the other planners start.
const START: Duration = Duration::from_millis(120);
/// A plan that falls behind this pace is late.
const LAST_PACE: Range<Duration> = Duration::from_millis(250)..Duration::from_millis(930);
/// The same, after a plan that was still late at [`TOO_LATE`]. Rests that were taken early cannot be made up for.
const PACE_AFTER_LATE: Range<Duration> = START..Duration::from_millis(800);
const TOO_LATE: Duration = Duration::from_millis(960);
/// Planning beside settling slows it by a quarter, so that is worth it only up to this share of what is needed.
const SHARE_BESIDE_SETTLING: f64 = 0.75;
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

    fn outlook(&self, now: Duration, follows_late: bool) -> Outlook {
        Outlook {
            age: self.closed_at.map(|it| now.saturating_sub(it)),
            progress: self.plan.progress(),
            needed: self.plan.needed_progress(),
            is_settling_near: self.plan.is_settling_near(),
            follows_late,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
enum Effort {
    #[default]
    None,
    /// It does not plan, but settling may need it before a rest would end.
    StandBy,
    BetweenRests,
    WithoutRest,
}

/// How a plan stands, so long after its boundary's close.
struct Outlook {
    age: Option<Duration>,
    progress: f64,
    needed: f64,
    is_settling_near: Option<bool>,
    follows_late: bool,
}

impl Outlook {
    fn effort(&self, planner: u32) -> Effort {
        let due = |pace: Range<Duration>, age: Duration| {
            age.saturating_sub(pace.start).div_duration_f64(pace.end - pace.start).min(1.0)
        };
        let last_pace = if self.follows_late { PACE_AFTER_LATE } else { LAST_PACE };
        // Planning beside settling slows that, so a backlog is no reason for it.
        let lacks_needed = self.progress < self.needed * SHARE_BESIDE_SETTLING;
        match (self.is_settling_near, self.age) {
            (Some(true), _) => Effort::WithoutRest,
            (_, None) => Effort::BetweenRests,
            (Some(false), _) if lacks_needed => Effort::WithoutRest,
            (Some(false), _) => Effort::StandBy,
            (None, Some(age)) if self.progress < due(last_pace, age) => Effort::WithoutRest,
            (None, Some(age)) if planner == 0 || age >= START => Effort::BetweenRests,
            _ => Effort::None,
        }
    }

    fn is_too_late(&self) -> bool {
        self.age >= Some(TOO_LATE) && self.progress < self.needed
    }
}

/// Replaces what a planner works on.
pub(crate) struct ToPlanner(pub Option<Assignment>);

#[derive(Default)]
pub(crate) struct Planner {
    number: u32,
    assignment: Option<Assignment>,
    effort: Effort,
    /// Whether the last plan was too late, and whether this one is.
    too_late: [bool; 2],
}

impl Planner {
    pub fn stage(number: usize) -> Stage {
        Stage::from(Self { number: number as u32, ..Self::default() }).numbered(number)
    }
}

impl Logic for Planner {
    type Mail = ToPlanner;

    fn handle(&mut self, ToPlanner(assignment): ToPlanner, _: &mut dyn World) -> Result<()> {
        (self.assignment, self.effort) = (assignment, Effort::None);
        self.too_late = [self.too_late[1], false];
        Ok(())
    }

    fn work(&mut self, world: &mut dyn World) -> Result<Wake> {
        let Some(assignment) = &self.assignment else { return Ok(None) };
        let now = world.elapsed();
        let makes_way = assignment.plan.awaits_owed_head()
            || assignment.head_alone && assignment.plan.is_at_head();
        let outlook = assignment.outlook(now, self.too_late[0]);
        self.effort = outlook.effort(self.number);
        self.too_late[1] |= outlook.is_too_late();
        if self.effort >= Effort::BetweenRests && !makes_way && assignment.plan.long_step() {
            return Ok(AGAIN);
        }
        self.assignment.take_if(|it| it.plan.progress() >= 1.0);
        Ok(self.assignment.as_ref().map(|_| now + NAP * (self.number + 1)))
    }

    fn is_urgent(&self) -> bool {
        matches!(self.effort, Effort::StandBy | Effort::WithoutRest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When eight planners on so few cores end so many milliseconds of work, of which a share is `needed`, and for
    /// how many milliseconds they went without their rests.
    fn planned(work: u32, needed: f64, cores: usize, follows_late: bool) -> (u64, u32) {
        let (mut ms, mut done, mut restless) = (60, 0, 0);
        while done < work {
            let (age, progress) = (Duration::from_millis(ms), f64::from(done) / f64::from(work));
            let outlook =
                Outlook { age: Some(age), progress, needed, is_settling_near: None, follows_late };
            let is_closing = ms % 100 < 22;
            let works = |planner: &u32| match outlook.effort(*planner) {
                Effort::None | Effort::StandBy => false,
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
        assert!(matches!(planned(1_500, 1.0, 3, false), (..950, 0)));
        assert!(matches!(planned(2_300, 1.0, 8, false), (..950, 0)));
        assert!(matches!(planned(2_300, 1.0, 3, false), (..1_000, 1..)));
    }

    #[test]
    fn after_a_late_plan_they_give_them_up_from_the_start() {
        assert!(planned(2_550, 1.0, 3, false).0 > 1_000);
        assert!(planned(2_550, 1.0, 3, true).0 < 1_000);
    }

    #[test]
    fn they_give_them_up_for_a_backlog_too() {
        assert!(matches!(planned(2_300, 0.3, 3, false), (..1_000, 1..)));
    }

    #[test]
    fn while_settling_goes_on_they_work_only_on_what_it_will_need() {
        let effort = |progress, is_near| {
            let age = Some(Duration::from_millis(1_020));
            Outlook {
                age,
                progress,
                needed: 0.8,
                is_settling_near: Some(is_near),
                follows_late: true,
            }
            .effort(0)
        };
        assert_eq!(effort(0.7, false), Effort::StandBy);
        assert_eq!([effort(0.5, false), effort(0.9, true)], [Effort::WithoutRest; 2]);
    }
}
