//! The leader's trial: how many calls fit in this boundary's window.

use crate::{orderer::ToOrderer, stage::World};
use kestrel_machine::{Machine, Trial};
use kestrel_types::Boundary;
use std::time::Duration;

/// A step ends after this long, or this many calls, to report progress and look at the log.
const STEP: Duration = Duration::from_millis(1);
const STEP_CALLS_MAX: u32 = 512;
/// The share of its time after which a trial goes on only to keep up with calls. Working off a
/// backlog leaves the rest to orders.
const BACKLOG_SHARE: f64 = 0.6;
/// A shrunken slow block takes this share of the queue.
const SHRUNKEN_DIVISOR: u32 = 4;

#[derive(Clone, Copy)]
pub(crate) struct TrialOrder {
    pub term: u64,
    pub boundary: Boundary,
    pub deadline: Duration,
    /// Whether to settle fewer calls, so that lagging followers gain.
    pub shrink: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct TrialReport {
    pub term: u64,
    pub boundary: Boundary,
    pub calls: u32,
    pub done: bool,
}

/// An order that is being carried out.
pub(super) struct Trying {
    pub order: TrialOrder,
    /// Set by the first step.
    eases_at: Option<Duration>,
}

impl Trying {
    pub fn new(order: TrialOrder) -> Self {
        Self { order, eases_at: None }
    }

    /// Settles some more calls, and tells the orderer.
    pub fn step(&mut self, machine: &mut Machine, world: &mut dyn World) -> TrialReport {
        let started = world.elapsed();
        let TrialOrder { term, boundary, deadline, shrink } = self.order;
        let share = deadline.saturating_sub(started).mul_f64(BACKLOG_SHARE);
        let eases_at = *self.eases_at.get_or_insert(started + share);
        let calls_max =
            if shrink { machine.queued_calls() / SHRUNKEN_DIVISOR + 1 } else { u32::MAX };
        let mut done = false;
        machine.timed(|machine| {
            for _ in 0..STEP_CALLS_MAX {
                let now = world.elapsed();
                done = machine.settled() >= calls_max
                    || now > eases_at && machine.gains_on_backlog()
                    || machine.try_settle(deadline.saturating_sub(now)) == Trial::Stopped;
                if done || now >= started + STEP {
                    break;
                }
            }
        });
        let report = TrialReport { term, boundary, calls: machine.settled(), done };
        world.send(ToOrderer::Tried(report));
        report
    }
}
