//! The matching thread: executes committed entries, tries the leader's slow blocks, and answers
//! queries between blocks.
//!
//! The machine has one owner at a time. When executing cannot bring it up to date, or taking a
//! peer's recorded changes would be quicker, the executor hands it back to the checkpointer.

mod dry_runs;
mod intake;
mod payouts;
mod queries;
mod slow_calls;
mod trial;
mod vitals;

pub use payouts::Evidence;

pub(crate) use trial::TrialOrder;

use crate::{
    Config, Result, board::*, checkpointer::Handback, decoder::*, helpers::*, planner::*,
    publisher::*, stage::*,
};
use intake::Intake;
use kestrel_consensus::Committed;
use kestrel_log::{Body, LogEntry, Position};
use kestrel_machine::{BoundaryJob, DryRun, Machine};
use kestrel_seal::{CatchingUp, End, Flood, Following, Plans, State};
use kestrel_types::{node_wire::*, *};
use queries::Queries;
use std::{sync::Arc, time::Duration};

/// For so long after a close, a piece that nothing waits behind is in no hurry.
const CALM: Duration = Duration::from_millis(70);
/// Unless it has this size. It was then cut for being full, and the rest of a burst is on its way.
const BURST_BYTES: usize = 240 << 10;
/// A close that it reaches any longer after the last one is taken to have waited.
const CLOSES_APART_MAX: Duration = Duration::from_millis(BLOCK_MS + 5);
const PAUSE: Duration = Duration::from_millis(2);

pub(crate) enum ToExecutor {
    /// How the checkpointer fared with its peers' changes.
    TookChanges(crate::chase::Ground),
    /// A machine that stands at a seal, or is empty, and the log's position there.
    Machine(Box<Machine>, Box<Position>),
    /// Answers [`crate::orderer::ToOrderer::Want`] for this index.
    Committed(u64, Batch),
    /// The same, for a few entries with a close or a part of a slow block, which have not been decoded.
    Closing(u64, Vec<LogEntry>),
    Trial(TrialOrder),
    /// How many of a boundary's first calls a follower has planned.
    Planned(NodeId, Boundary, u32),
    /// The first block to answer it at, and in the box the first to settle a dry run at.
    Query(Caller, BlockId, Box<(Query, BlockId)>),
    Computed(Caller, Box<DryRun>, BlockId),
    Fault(Caller, Fault),
    /// What the replica's records tell of abandoned blocks.
    Addendum(Box<crate::LateChanges>),
    /// The money of those blocks.
    Evidence(Box<Evidence>),
    Diverged,
    /// Goes back to the checkpoint.
    StartOver,
}

/// The machine, and how far it has got.
struct Running {
    machine: Box<Machine>,
    position: Position,
    intake: Intake,
    /// Whether nothing has run since the last seal.
    at_seal: bool,
    /// The time spent on the open fast block.
    matching: Duration,
    /// When it reached the last close, or about when it should have if it was late.
    closed_at: Duration,
    /// None once it has tried the open boundary as the leader.
    following: Option<Following>,
    /// How that trial ended, or will have if the seal comes now.
    window_end: Option<End>,
}

#[derive(Default)]
struct Faults {
    stalled_until: Duration,
    skip_requests: bool,
    mishears_until: Duration,
    await_settling: Vec<Caller>,
}

pub(crate) struct Executor {
    config: Arc<Config>,
    board: Board,
    facts: Pen<Executing>,
    running: Option<Running>,
    trial: Option<TrialOrder>,
    /// The time spent on the last seal.
    sealing: Duration,
    catching_up: CatchingUp,
    flood: Flood,
    followers_plans: Plans,
    slow_calls: slow_calls::Recent,
    queries: Queries,
    faults: Faults,
    arrivals: vitals::Arrivals,
    /// Until its state has that.
    addendum: Option<Box<Amends>>,
    payouts: payouts::Payouts,
    chase: crate::chase::Chase,
}

impl Executor {
    pub fn new(config: &Arc<Config>, board: &Board) -> Self {
        let (config, board, facts) = (config.clone(), board.clone(), board.executing.take_pen());
        let (sealing, catching_up, slow_calls, queries, faults, arrivals) = Default::default();
        Self {
            config,
            board,
            facts,
            running: None,
            trial: None,
            sealing,
            catching_up,
            flood: Flood::default(),
            followers_plans: Plans::default(),
            slow_calls,
            queries,
            faults,
            arrivals,
            addendum: None,
            payouts: <_>::default(),
            chase: <_>::default(),
        }
    }

    fn start(&mut self, mut machine: Box<Machine>, position: Position, world: &mut dyn World) {
        if self.board.judging.get().diverged {
            return;
        }
        machine.set_workers(self.config.workers.clone());
        self.facts.post(|it| (it.has_machine, it.state_bytes) = (true, machine.state_bytes()));
        world.send(ToPublisher::Resume(machine.head().id));
        self.plan(Some(Assignment::urgent(machine.plan())), world);
        let (intake, matching) = (Intake::after(position.index, world), Duration::ZERO);
        self.running = Some(Running {
            machine,
            position,
            intake,
            at_seal: true,
            matching,
            closed_at: Duration::ZERO,
            following: None,
            window_end: None,
        });
        self.note_calls(world);
    }

    fn note_calls(&mut self, world: &dyn World) {
        if let Some(Running { machine, .. }) = &self.running
            && let Some(calls) = self.arrivals.news(machine, world.elapsed())
        {
            self.facts.post(|facts| facts.calls = calls);
        }
    }

    fn stop(&mut self, world: &mut dyn World) -> Option<Running> {
        self.facts.post(|facts| facts.has_machine = false);
        self.plan(None, world);
        self.running.take()
    }

    fn hand_back(&mut self, world: &mut dyn World) {
        if let Some(Running { machine, at_seal, .. }) = self.stop(world) {
            world.send(ToKeeper::Handback(Handback(at_seal.then_some(machine))));
        }
    }

    fn plan(&self, assignment: Option<Assignment>, world: &mut dyn World) {
        if let Some(owed) = assignment.as_ref().filter(|it| it.plan.awaits_owed_head()) {
            world.send(crate::head_planner::ToHeadPlanner(owed.plan.clone()));
        }
        for planner in 0..self.config.planners {
            world.post(Input::from(ToPlanner(assignment.clone())).numbered(planner));
        }
    }

    fn execute(
        &mut self,
        Decoded { entry, requests }: &Decoded,
        world: &mut dyn World,
    ) -> Result<()> {
        let Some(running) = &mut self.running else { return Ok(()) };
        running.position.advance(entry);
        let LogEntry { term, body: Body::Venue(entry), .. } = entry else { return Ok(()) };
        if matches!(entry, Entry::Requests(_)) && std::mem::take(&mut self.faults.skip_requests) {
            return Ok(());
        }
        let started = world.elapsed();
        // Held takers' answers are encoded while the next of them run.
        while let Entry::Close { time, .. } = entry
            && running.machine.work_towards_close(*time)
        {
            while let Some(output) = running.machine.take_output() {
                world.send(ToPublisher::Output(Box::new(output)));
            }
        }
        let job = match requests {
            Some(requests) => {
                let follows_seal = running.machine.head().id.lane == Lane::Slow;
                let is_burst =
                    matches!(entry, Entry::Requests(it) if it.bytes().len() >= BURST_BYTES);
                let is_calm = !follows_seal && !is_burst && started < running.closed_at + CALM;
                match is_calm && running.intake.is_empty() {
                    true => running.machine.run_alone(requests)?,
                    false => running.machine.run(requests)?,
                }
                None
            }
            None => running.machine.try_apply(entry)?,
        };
        if let Entry::Close { block, .. } = entry {
            let follows_seal = block.0 % BLOCKS_PER_BOUNDARY == 1;
            let settle_us = running.machine.last_slow_block().settle_us * u64::from(follows_seal);
            let (matching, settling) = (running.matching, Duration::from_micros(settle_us));
            let (reached_at, closed_at) = (started, world.elapsed());
            world.send(ToPublisher::Executed(Executed {
                matching,
                settling,
                reached_at,
                closed_at,
            }));
        }
        while let Some(output) = running.machine.take_output() {
            world.send(ToPublisher::Output(Box::new(output)));
        }
        running.at_seal = job.is_some();
        match entry {
            Entry::Requests(_) => running.matching += world.elapsed() - started,
            Entry::Close { block, .. } => {
                let closing = world.elapsed() - started;
                trial::tell_plans(&running.machine, self.config.id(), &self.board, world);
                running.following = block.boundary().map(|_| {
                    let lengths = self.config.consensus.timing.windows();
                    match trial::follows_in(*term, &self.board) {
                        true => Following::from_close(started + closing, lengths, &self.flood),
                        false => Following::default(),
                    }
                });
                running.closed_at = started
                    .min(running.closed_at + CLOSES_APART_MAX)
                    .max(started.saturating_sub(CALM));
                if block.0 % BLOCKS_PER_BOUNDARY == 1 {
                    // The close takes as long whatever the window does.
                    self.catching_up.note(self.sealing + running.matching);
                }
                self.board.time("close_block", closing);
                self.board.time("match_block", std::mem::take(&mut running.matching) + closing);
                self.queries.reached(running.machine.head().id, world.elapsed());
            }
            Entry::Seal { boundary, .. } => {
                self.sealing = world.elapsed() - started;
                self.board.time("seal", self.sealing);
                let settle_us = running.machine.last_slow_block().settle_us;
                self.board.time("settle", Duration::from_micros(settle_us));
                let most = self.config.consensus.timing.windows().most();
                self.flood.note(trial::tally(&running.machine), most);
                let leads = self.board.ordering.get().role == ReplicaRole::Leader;
                if let Some(end) = running.window_end.take().or(leads.then_some(End::Missed)) {
                    self.board.time(end.stage(), Duration::from_micros(settle_us));
                }
                self.sealed(*boundary, job.expect("a seal gives a job"), world);
            }
            Entry::Settle { .. } => running.following.iter_mut().for_each(|it| it.heard(started)),
            Entry::Activate(rules) => {
                tracing::info!(%rules, "activated rules");
                let plan = running.machine.plan();
                self.plan(Some(Assignment::urgent(plan)), world);
            }
            Entry::Genesis(_)
            | Entry::Fork(_)
            | Entry::Branch(_)
            | Entry::Amend(_)
            | Entry::Restore(_)
            | Entry::Addendum(_)
            | Entry::Retake(_)
            | Entry::Lineup(_)
            | Entry::Overran { .. } => {}
        }
        Ok(())
    }

    fn sealed(&mut self, boundary: Boundary, job: BoundaryJob, world: &mut dyn World) {
        let Some(Running { machine, position, closed_at, .. }) = &self.running else { return };
        world.send(ToKeeper::Boundary(Box::new(job), Box::new(position.clone())));
        let (now, state_bytes) = (world.elapsed(), machine.state_bytes());
        self.queries.reached(machine.head().id, now);
        world.refuse_controls_of(machine.keys_without_controls());
        vitals::raise_alarms(machine, &self.board);
        let vitals = vitals::at_seal(machine, self.slow_calls.after(&machine.last_work().detours));
        self.payouts.offer(machine, world);
        let weighed =
            self.addendum.is_none().then(|| self.payouts.weigh_changes(machine)).flatten();
        self.addendum = self.addendum.take().or(weighed.clone());
        let lacks_addendum = self.addendum.as_ref().and_then(|it| machine.is_news(it));
        let done = self.addendum.take_if(|_| lacks_addendum == Some(false));
        if done.is_some_and(|it| machine.sparing_last_operator(&it).is_some()) {
            self.payouts.leave(
                "the loss of operators' keys or roles, since no full key would be left".into(),
            );
        }
        self.payouts.raise_alarms(machine, lacks_addendum == Some(true), &self.board);
        self.facts.post(|facts| {
            (facts.vitals, facts.takes_addenda) = (vitals, machine.takes_addenda());
            facts.lacks_addendum = lacks_addendum.or(facts.lacks_addendum);
            facts.state_bytes = state_bytes;
            if facts.slow_blocks.len() == BOUNDARIES_KEPT {
                facts.slow_blocks.pop_front();
            }
            facts.slow_blocks.push_back(machine.last_slow_block());
        });
        // After the facts, by which the orderer tells whether to offer them.
        weighed.into_iter().for_each(|it| world.send(crate::orderer::ToOrderer::OwnAddendum(it)));
        let far_ahead = Boundary(boundary.0 + self.config.catch_up_boundaries);
        let peer_is_ahead =
            self.board.notes.get().sound(now).any(|(_, note)| note.saved >= far_ahead);
        let committed = self.board.ordering.get().committed;
        let closed_at = (committed.0 <= boundary.block().0 + 1).then_some(*closed_at);
        if self.chase.takes_changes(boundary, [peer_is_ahead, committed >= far_ahead.block()], now)
        {
            self.facts.post(|facts| facts.rival = self.chase.rival);
            return self.hand_back(world);
        }
        let head_alone = machine.last_slow_block().calls == 0;
        self.plan(Some(Assignment { plan: machine.plan(), closed_at, head_alone }), world);
    }

    /// Whether the stages behind this one have all the work that they may hold.
    fn must_pause(&self, head: BlockNumber) -> bool {
        self.board.backlog(head) > crate::board::BACKLOG_BLOCKS_MAX
    }

    fn inject(&mut self, caller: Caller, fault: Fault, world: &mut dyn World) {
        match fault {
            Fault::AwaitMidSettle => return self.faults.await_settling.push(caller),
            Fault::Stall { for_ms } => {
                self.faults.stalled_until =
                    world.elapsed().saturating_add(Duration::from_millis(for_ms));
            }
            Fault::SkipRequests => self.faults.skip_requests = true,
            Fault::WrongState => match &mut self.running {
                Some(running) => running.machine.corrupt(self.config.id().0),
                None => return caller.controlled(world, Err("it has no state".into())),
            },
            Fault::WrongOutput => world.send(ToPublisher::Spoil(self.config.id())),
            Fault::WrongReplies { for_ms } => {
                self.faults.mishears_until =
                    world.elapsed().saturating_add(Duration::from_millis(for_ms));
            }
            Fault::Isolate { .. } | Fault::WrongClock { .. } => unreachable!("not the executor's"),
        }
        caller.controlled(world, Ok(ControlReply::Done));
    }
}

impl Logic for Executor {
    type Mail = ToExecutor;

    fn handle(&mut self, mail: ToExecutor, world: &mut dyn World) -> Result<()> {
        match mail {
            ToExecutor::Machine(machine, position) => self.start(machine, *position, world),
            ToExecutor::TookChanges(ground) => self.chase.took_changes(ground),
            ToExecutor::Committed(from, batch) => {
                if let Some(running) = &mut self.running
                    && running.intake.take(from, batch, world)
                {
                    self.hand_back(world);
                }
            }
            ToExecutor::Closing(from, entries) => {
                if self.running.as_ref().is_some_and(|it| it.intake.is_empty()) {
                    let decoded =
                        entries.into_iter().map(|it| Decoded::new(it, &self.config.workers));
                    let batch = Batch::Entries(decoded.collect());
                    return self.handle(ToExecutor::Committed(from, batch), world);
                }
                world.send(ToDecoder(from, Committed::Entries(entries)));
            }
            ToExecutor::Trial(order) => self.trial = Some(order),
            ToExecutor::Planned(follower, boundary, calls) => {
                self.followers_plans.hear(follower, boundary, calls)
            }
            ToExecutor::Query(caller, at_least, mut query) => {
                if world.elapsed() < self.faults.mishears_until {
                    query.0 = crate::wrong::mishear(query.0);
                }
                let serves = self.board.serves();
                match self.running.as_ref().filter(|_| serves) {
                    Some(it) => {
                        self.queries.park(caller, at_least, query, it.machine.head().id, world)
                    }
                    None => caller.reply(world, Err(QueryError::Unavailable)),
                }
            }
            ToExecutor::Computed(caller, run, finish_at) => {
                let head = self.running.as_ref().map(|it| it.machine.head().id).unwrap_or_default();
                self.queries.computed(caller, run, finish_at, head, world.elapsed())
            }
            ToExecutor::Fault(caller, fault) => self.inject(caller, fault, world),
            ToExecutor::StartOver => {
                if self.stop(world).is_some() {
                    world.send(ToKeeper::Handback(Handback(None)));
                }
            }
            ToExecutor::Evidence(more) => self.payouts.add(*more),
            ToExecutor::Addendum(late) => self.payouts.changes = Some(late),
            ToExecutor::Diverged => {
                world.send(ToPublisher::Suspend);
                self.stop(world);
            }
        }
        Ok(())
    }

    fn work(&mut self, world: &mut dyn World) -> Result<Wake> {
        let now = world.elapsed();
        let expiry = self.queries.expire(world);
        let or_expiry = |at: Duration| Some(expiry.map_or(at, |expiry| expiry.min(at)));
        let Some(head) = self.running.as_ref().map(|it| it.machine.head().id) else {
            return Ok(expiry);
        };
        if now < self.faults.stalled_until {
            return Ok(or_expiry(self.faults.stalled_until));
        }
        let paused = self.must_pause(head.number);
        let Some(Running { machine, intake, following, window_end, .. }) = &mut self.running else {
            return Ok(expiry);
        };

        if machine.open_boundary().is_none() {
            if self.queries.answer(machine, intake.is_empty() || paused, world) {
                return Ok(AGAIN);
            }
        } else if machine.settled() > 0 || machine.queued_calls() == 0 {
            for caller in self.faults.await_settling.drain(..) {
                caller.controlled(world, Ok(ControlReply::Done));
            }
        }
        if paused {
            return Ok(or_expiry(now + PAUSE));
        }
        if let Some(entry) = intake.next(world) {
            self.execute(&entry, world)?;
            self.note_calls(world);
        } else if let Some(trial) = &mut self.trial
            && machine.open_boundary() == Some(trial.boundary)
        {
            *following = None;
            let after_seal = self.catching_up.expected() + self.board.judging.get().followers_delay;
            let shared_plans = self.followers_plans.shared(trial.boundary);
            let load = trial::Load { after_seal, is_flooded: self.flood.is_on(), shared_plans };
            let (state, end) = trial.step(machine, load, world);
            *window_end = end.or(Some(End::Cut));
            match state {
                State::Waiting => return Ok(or_expiry(now + PAUSE)),
                State::Blocked(_) | State::Done => self.trial = None,
                State::Settling | State::Computing => {}
            }
        } else if !following.as_ref().is_some_and(|it| trial::follow(it, machine, now)) {
            return Ok(expiry);
        }
        Ok(AGAIN)
    }
}
