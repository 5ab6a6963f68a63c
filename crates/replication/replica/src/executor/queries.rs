//! Parks queries until the machine rests at the end of a block, then answers them for a bounded time.

use super::dry_runs::DryRuns;
use crate::{helpers::ComputeDryRun, librarian::*, stage::*};
use kestrel_machine::{DryRun, Machine};
use kestrel_types::*;
use std::{collections::VecDeque, time::Duration};

const PARKED_MAX: usize = 65_536;
const PATIENCE: Duration = Duration::from_secs(2);
/// How long queries may hold up the first piece of the next block. Its close is much further off.
const BUDGET: Duration = Duration::from_millis(10);
/// Queries answered between looks at the mail.
const STEP_QUERIES_MAX: usize = 64;
/// How often a dry run is computed again, because a slow block was sealed meanwhile.
const RENEWALS_MAX: u32 = 1;
/// What putting a trace into words counts for.
const TRACE_GAS: Gas = Gas(1_000_000);

enum Question {
    /// With the first block to settle a dry run at.
    Query(Box<(Query, BlockId)>),
    Computed(Box<DryRun>),
}

struct Parked {
    caller: Caller,
    at_least: BlockId,
    question: Question,
    deadline: Duration,
}

#[derive(Default)]
pub(super) struct Queries {
    /// Those whose block has been reached.
    ready: VecDeque<Parked>,
    early: VecDeque<Parked>,
    dry_runs: DryRuns,
    budget_ends: Duration,
}

impl Queries {
    pub fn park(
        &mut self,
        caller: Caller,
        at_least: BlockId,
        query: Box<(Query, BlockId)>,
        head: BlockId,
        world: &mut dyn World,
    ) {
        if self.ready.len() + self.early.len() >= PARKED_MAX {
            return caller.reply(world, Err(QueryError::Busy));
        }
        let (question, deadline) = (Question::Query(query), world.elapsed() + PATIENCE);
        self.queue(Parked { caller, at_least, question, deadline }, head);
    }

    pub fn computed(
        &mut self,
        caller: Caller,
        run: Box<DryRun>,
        at_least: BlockId,
        head: BlockId,
        now: Duration,
    ) {
        self.dry_runs.computed(run.customer());
        let question = Question::Computed(run);
        self.queue(Parked { caller, at_least, question, deadline: now + PATIENCE }, head);
    }

    fn queue(&mut self, parked: Parked, head: BlockId) {
        if parked.at_least <= head { &mut self.ready } else { &mut self.early }.push_back(parked);
    }

    /// Notes that a block has just ended.
    pub fn reached(&mut self, head: BlockId, now: Duration) {
        self.budget_ends = now + BUDGET;
        for parked in std::mem::take(&mut self.early) {
            self.queue(parked, head);
        }
    }

    /// Refuses the queries that have waited too long, and says when the next will have.
    pub fn expire(&mut self, world: &mut dyn World) -> Wake {
        let now = world.elapsed();
        for queue in [&mut self.ready, &mut self.early] {
            while let Some(parked) = queue.pop_front_if(|parked| now >= parked.deadline) {
                parked.caller.reply(world, Err(QueryError::Unavailable));
            }
        }
        self.ready.front().into_iter().chain(self.early.front()).map(|it| it.deadline).min()
    }

    /// Answers some queries if the machine rests and there is time. Says whether it answered any.
    pub fn answer(&mut self, machine: &mut Machine, idle: bool, world: &mut dyn World) -> bool {
        let mut answered = 0;
        while answered < STEP_QUERIES_MAX
            && machine.at_rest()
            && let Some(Parked { caller, question, .. }) = self
                .ready
                .pop_front_if(|_| world.elapsed() < self.budget_ends || (idle && answered == 0))
        {
            answered += 1;
            let result = match question {
                Question::Query(query) => self.answer_one(caller, *query, machine, world),
                Question::Computed(mut run) => match machine.renew_dry_run(&mut run) {
                    true if run.renewals() > RENEWALS_MAX => Err(QueryError::Busy),
                    true => self.compute(ComputeDryRun(caller, run, machine.head().id), world),
                    false => self.finish(*run, machine, world.elapsed()).map(Some),
                },
            };
            if let Some(result) = result.transpose() {
                caller.reply(world, result);
            }
        }
        answered > 0
    }

    fn compute<T>(
        &mut self,
        job: ComputeDryRun,
        world: &mut dyn World,
    ) -> Result<Option<T>, QueryError> {
        if !self.dry_runs.begin(job.1.customer(), world.elapsed()) {
            return Err(QueryError::Busy);
        }
        world.send(job);
        Ok(None)
    }

    fn finish(&mut self, run: DryRun, machine: &mut Machine, now: Duration) -> QueryResult {
        let customer = run.customer();
        if !self.dry_runs.may_finish(customer, now) {
            return Err(QueryError::Busy);
        }
        let result = machine.finish_dry_run(run);
        let gas = match &result {
            Ok((_, Reply::DryRun(receipt))) => receipt.gas.min(DryRun::FINISHING_MAX),
            Ok((_, Reply::Trace(trace))) => {
                trace.receipt.gas.min(DryRun::FINISHING_MAX) + TRACE_GAS
            }
            _ => DryRun::FINISHING_MAX,
        };
        self.dry_runs.charge(customer, gas, now);
        result
    }

    /// Gives `None` if another stage will answer.
    fn answer_one(
        &mut self,
        caller: Caller,
        (query, finish_at): (Query, BlockId),
        machine: &mut Machine,
        world: &mut dyn World,
    ) -> Result<Option<(BlockHead, Reply)>, QueryError> {
        let wanted = match query {
            Query::DryRun { sender, call } => {
                let run = Box::new(machine.start_dry_run(sender, call)?);
                return self.compute(ComputeDryRun(caller, run, finish_at), world);
            }
            Query::TradersDryRun { sender, call } => {
                let run = Box::new(machine.start_traders_dry_run(sender, call)?);
                return self.compute(ComputeDryRun(caller, run, finish_at), world);
            }
            Query::Trace { sender, call, reader } => {
                let run = Box::new(machine.start_trace(sender, *call, reader)?);
                return self.compute(ComputeDryRun(caller, run, finish_at), world);
            }
            Query::History { stream, after, limit } => {
                let span = machine.span_after(stream, after)?;
                Wanted::History { stream, after: span.after, limit, end: span.last }
            }
            Query::Sweep(sweep) => Wanted::Sweep(sweep),
            Query::Receipts(block) => Wanted::Receipts(block),
            Query::Receipt(call) => Wanted::Receipt(call),
            Query::BlockTime(block) => Wanted::BlockTime(block),
            Query::Chart(query) => Wanted::Chart(query),
            Query::Records(query) => {
                Wanted::Records(Box::new((*query).into()), |page, _| Reply::Records(page))
            }
            Query::Scan(scan) => Wanted::Records(scan, Reply::Scan),
            Query::FirstAnswer(request) => Wanted::FirstAnswer(request),
            Query::Activity { account, wanted } => {
                let first = machine.first_update(account)?;
                Wanted::Activity { account, first, furthest: machine.stepped_back_from(), wanted }
            }
            Query::Stories { orders: Orders::AsOf(ids), .. } if ids.len() > PAGE_MAX as usize => {
                return Err(QueryError::Rejected(Reject::TooLarge));
            }
            Query::Stories { account, orders } => {
                let first = machine.first_update(account)?;
                Wanted::Stories {
                    account,
                    first,
                    furthest: machine.stepped_back_from(),
                    rules: machine.rules(),
                    live: machine.live_orders(account, &orders),
                    orders,
                }
            }
            query => return machine.query(&query).map(Some),
        };
        let customer =
            wanted.account().and_then(|it| machine.customer_of(it)).unwrap_or(AccountId::VENUE);
        world.send(Lookup { caller, customer, head: machine.head(), wanted });
        Ok(None)
    }
}
