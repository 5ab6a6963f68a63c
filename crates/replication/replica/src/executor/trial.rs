//! Runs the trials of a slow block on the machine. `kestrel_seal` has its policy.

use crate::{orderer::ToOrderer, stage::World};
use kestrel_machine::{Allowance, Machine};
use kestrel_seal::{Following, Lane, Report, State, Trial};
use kestrel_types::{Boundary, Gas, Overrun};
use std::time::Duration;

/// A trial that the leader of a term has asked for.
pub(crate) struct TrialOrder {
    pub term: u64,
    pub boundary: Boundary,
    pub trial: Trial,
}

impl TrialOrder {
    /// Settles some more calls, and tells the orderer.
    pub(super) fn step(
        &mut self,
        machine: &mut Machine,
        after_seal: Duration,
        world: &mut dyn World,
    ) -> State {
        let Self { term, boundary, ref mut trial } = *self;
        machine
            .timed(|machine| trial.step(&mut Trying { term, boundary, after_seal, machine, world }))
    }
}

/// A follower's step. Says whether it settled any call.
pub(super) fn follow(following: &Following, machine: &mut Machine, now: Duration) -> bool {
    machine.has_next_plan()
        && machine.timed(|machine| {
            following.step(now, |most| {
                let limit =
                    machine.next_gas_limit().filter(|it| *it <= most && machine.has_next_plan())?;
                let tried = machine.try_settle(Allowance::Trial(limit));
                (tried == kestrel_machine::Trial::Settled).then_some(limit)
            })
        })
}

struct Trying<'a> {
    term: u64,
    boundary: Boundary,
    after_seal: Duration,
    machine: &'a mut Machine,
    world: &'a mut dyn World,
}

impl Lane for Trying<'_> {
    fn now(&self) -> Duration {
        self.world.elapsed()
    }

    fn queued(&self) -> u32 {
        self.machine.queued_calls()
    }

    fn arrived(&self) -> u32 {
        self.machine.queued_calls() - self.machine.due_calls()
    }

    fn recent_most(&self) -> u32 {
        self.machine.recent_most_calls()
    }

    fn after_seal(&self) -> Duration {
        self.after_seal
    }

    fn settled(&self) -> u32 {
        self.machine.settled()
    }

    fn next_limit(&self) -> Option<Gas> {
        self.machine.next_gas_limit()
    }

    fn next_life(&self) -> Option<Duration> {
        self.machine.next_call_life().map(|it| Duration::from_millis(it.0))
    }

    fn is_planning_head(&self) -> bool {
        self.machine.plan().is_at_head()
    }

    fn settle(&mut self, allowance: Option<Gas>) -> Result<(), Option<Overrun>> {
        let allowance = allowance.map_or(Allowance::Unlimited, Allowance::Trial);
        match self.machine.try_settle(allowance) {
            kestrel_machine::Trial::Settled => Ok(()),
            kestrel_machine::Trial::Stopped(overrun) => Err(overrun),
        }
    }

    fn report(&mut self, report: Report) {
        self.world.send(ToOrderer::Tried { term: self.term, boundary: self.boundary, report });
    }
}
