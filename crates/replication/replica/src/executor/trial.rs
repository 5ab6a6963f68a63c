//! Runs the trials of a slow block on the machine. `kestrel_seal` has its policy.

use crate::{PeerMessage, board::Board, orderer::ToOrderer, peer::Body, stage::World};
use kestrel_machine::{Allowance, Machine};
use kestrel_seal::{End, Following, Lane, Report, State, Tally, Trial};
use kestrel_types::{BLOCKS_PER_BOUNDARY, Boundary, Gas, NodeId, Overrun, node_wire::ReplicaRole};
use std::time::Duration;

/// A trial that the leader of a term has asked for.
pub(crate) struct TrialOrder {
    pub term: u64,
    pub boundary: Boundary,
    pub trial: Trial,
}

/// What the last boundaries and the followers say of this one.
#[derive(Clone, Copy)]
pub(super) struct Load {
    pub after_seal: Duration,
    pub is_flooded: bool,
    pub shared_plans: u32,
}

impl TrialOrder {
    /// Settles some more calls, and tells the orderer. Says why the trial ended, if it did.
    pub(super) fn step(
        &mut self,
        machine: &mut Machine,
        load: Load,
        world: &mut dyn World,
    ) -> (State, Option<End>) {
        let Self { term, boundary, ref mut trial } = *self;
        machine.timed(|machine| {
            let lane = &mut Trying { term, boundary, load, machine, world };
            let state = trial.step(lane);
            let end = trial.end(state, lane);
            if end.is_some() && load.shared_plans < lane.due() {
                tracing::debug!(load.shared_plans, "a trial knew that followers lacked plans");
            }
            (state, end)
        })
    }
}

/// The slow block that has just been sealed.
pub(super) fn tally(machine: &Machine) -> Tally {
    let (cost, work) = (machine.last_slow_block(), machine.last_work());
    let took = Duration::from_micros(cost.settle_us);
    Tally { due: work.due, settled: cost.calls, arrived: work.arrived, took }
}

/// Whether to begin a boundary of this term without a word from its leader. A leader's own calls must
/// wait for its offer, as they may have expired. And a restore may have put its fork after the close
/// of an earlier term, which must come before any call.
pub(super) fn follows_in(term: u64, board: &Board) -> bool {
    let ordering = board.ordering.get();
    ordering.pulse.term == term && ordering.role != ReplicaRole::Leader
}

/// After each close, a voter tells its leader how far it has planned. So one that is behind is known to have less.
pub(super) fn tell_plans(machine: &Machine, id: NodeId, board: &Board, world: &mut dyn World) {
    let ordering = board.ordering.get();
    if let Some(leader) = ordering.leader.filter(|leader| *leader != id)
        && ordering.membership.voters.contains(&id)
        && machine.due_calls() > 0
    {
        let boundary = Boundary(machine.head().id.number.0.div_ceil(BLOCKS_PER_BOUNDARY));
        world.to_peer(leader, PeerMessage(Body::Planned(boundary, machine.plan().ready_calls())));
    }
}

/// A follower's step. Says whether it settled any call.
pub(super) fn follow(following: &Following, machine: &mut Machine, now: Duration) -> bool {
    // Settling takes the plans with its first call.
    let may_try = |machine: &Machine| machine.next_planning().is_some() || machine.settled() == 0;
    machine.open_boundary().is_some()
        && machine.timed(|machine| {
            following.step(now, |most| {
                let limit =
                    machine.next_gas_limit().filter(|it| *it <= most && may_try(machine))?;
                let tried = machine.try_settle(Allowance::Trial(limit));
                (tried == kestrel_machine::Trial::Settled).then_some(limit)
            })
        })
}

struct Trying<'a> {
    term: u64,
    boundary: Boundary,
    load: Load,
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

    fn due(&self) -> u32 {
        self.machine.due_calls()
    }

    fn is_flooded(&self) -> bool {
        self.load.is_flooded
    }

    fn next_planning(&self) -> Option<Duration> {
        self.machine.next_planning()
    }

    fn shared_plans(&self) -> u32 {
        self.load.shared_plans
    }

    fn after_seal(&self) -> Duration {
        self.load.after_seal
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
