//! The leader's trial: how many calls fit in this boundary's window.

use crate::{orderer::ToOrderer, stage::World};
use kestrel_machine::{Machine, Trial};
use kestrel_types::Boundary;
use std::time::Duration;

/// A step ends after this long, or this many calls, to report progress and look at the log.
const STEP: Duration = Duration::from_millis(1);
const STEP_CALLS_MAX: u32 = 512;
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

impl TrialOrder {
    /// Settles some more calls, and tells the orderer.
    pub(super) fn step(self, machine: &mut Machine, world: &mut dyn World) -> TrialReport {
        let started = world.elapsed();
        let calls_max =
            if self.shrink { machine.queued_calls() / SHRUNKEN_DIVISOR + 1 } else { u32::MAX };
        let mut done = false;
        for _ in 0..STEP_CALLS_MAX {
            let now = world.elapsed();
            done = machine.settled() >= calls_max
                || machine.try_settle(self.deadline.saturating_sub(now)) == Trial::Stopped;
            if done || now >= started + STEP {
                break;
            }
        }
        let Self { term, boundary, .. } = self;
        let report = TrialReport { term, boundary, calls: machine.settled(), done };
        world.send(ToOrderer::Tried(report));
        report
    }
}
