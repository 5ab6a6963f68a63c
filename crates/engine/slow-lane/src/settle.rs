//! Settles one call: confirms what was planned, runs the rest, and commits or reverts it.

use crate::{
    agenda::*, block::Deployed, detour::*, host::Host, queue::Queued, receipt::*, trace::*,
};
use kestrel_types::*;
use kestrel_vm::{Code, HostCall, Meter, Output, Run, Step};

/// About what it costs to confirm one planned host call.
const GAS_PER_STOP: u64 = 200;
const CLOSED: Revert = Revert::Refused(Reject::NotPermitted);

/// How far settling may go for a call that planning has not finished.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Allowance {
    /// The log says that the call settles, whatever that takes.
    Unlimited,
    /// Give up rather than compute more than this, or wait for the boundary's view.
    Trial(Gas),
}

impl Allowance {
    /// The most stops that it lets a plan have.
    pub(crate) fn stops_max(self) -> usize {
        match self {
            Self::Unlimited => usize::MAX,
            Self::Trial(more) => (more.0 / GAS_PER_STOP) as usize,
        }
    }
}

/// One attempt to settle a call.
pub(crate) struct Attempt<'a> {
    host: Host<'a>,
    queued: &'a Queued,
    allowance: Allowance,
    /// Dry runs are how accounts read programs, so no debt or status bars one.
    pub is_dry_run: bool,
    /// Whether it settled from the agenda alone.
    pub is_quiet: bool,
    /// The item at which the plan was wrong, so that the call had to run again.
    pub missed: Option<usize>,
    /// The gas that it had used, if it was given up for that.
    pub overran: Option<Gas>,
    /// Why it needed the interpreter, if it did.
    pub detour: Option<Cause>,
    /// How many of its host calls were messages.
    pub messages: u32,
}

impl<'a> Attempt<'a> {
    pub fn new(host: Host<'a>, queued: &'a Queued, allowance: Allowance) -> Self {
        Self {
            host,
            queued,
            allowance,
            is_dry_run: false,
            is_quiet: false,
            missed: None,
            overran: None,
            detour: None,
            messages: 0,
        }
    }

    /// Settles the call, or gives false and leaves no trace of it if the allowance is too small.
    /// It asks for the trace's `standing` only if the rest of the call is there.
    #[inline]
    pub fn settle<'s>(
        &mut self,
        listed: &Listed,
        standing: impl FnOnce() -> Option<&'s mut Standing>,
        has_expired: bool,
    ) -> bool {
        if listed.acts {
            self.host.prepare_to_act();
        }
        self.missed = listed.stops().find(|item| !self.host.confirm(*item));
        let planned = match listed.rest {
            _ if self.missed.is_some() => None,
            Rest::Ended(ended) => Some(ended),
            Rest::Race(race) => self.host.lose(race),
            Rest::InTrace | Rest::Unplanned => None,
        };
        self.is_quiet = planned.is_some();
        let is_in_trace = matches!(listed.rest, Rest::InTrace | Rest::Race(_));
        let ended = planned.or_else(|| self.run(is_in_trace.then(standing).flatten()));
        let Some(mut ended) = ended else {
            self.host.rollback();
            return false;
        };
        if has_expired {
            ended = self.end(Err(Revert::Expired), ended.used);
        } else if ended.committed && !self.is_dry_run && self.host.is_barred_by_debt(listed.sender)
        {
            ended = self.end(Err(Revert::Refused(Reject::OwesWithdrawal)), ended.used);
        } else if ended.committed
            && self.host.snapshot.rules.counts_memory()
            && !self.host.count_memory(listed.sender, &self.queued.call.target)
        {
            ended = self.end(Err(Revert::Refused(Reject::MemoryFull)), ended.used);
        }
        self.host.block.end_call(self.host.exchange, self.host.before, listed.sender, &ended);
        true
    }

    fn end(&mut self, outcome: Result<Output, Revert>, used: Used) -> Ended {
        let (call, block) = ((self.queued, self.host.snapshot.boundary), &mut *self.host.block);
        Ended::new(call, (outcome, used), block.being_deployed(), &mut block.agenda.receipts)
    }

    /// Runs what its stops have left of a call.
    #[inline(never)]
    fn run(&mut self, standing: Option<&mut Standing>) -> Option<Ended> {
        self.host.prepare_to_act();
        if let Some(missed) = self.missed {
            let agenda = &self.host.block.agenda;
            if let Item::Open { ends: Some(gas), .. } = agenda.items[missed] {
                return Some(self.end(Err(CLOSED), Used::early(Gas(gas.into()))));
            }
            let cause = Cause::WrongGuess(agenda.question(missed));
            return self.run_afresh(cause);
        }
        let Some(standing) = standing else { return self.run_afresh(Cause::NotPlanned) };
        let awaited = standing.awaited_key();
        match standing {
            Standing::Ended(..) => unreachable!("the agenda has its end"),
            Standing::Prepared(code, meter) => self.start(code.clone(), *meter),
            Standing::Parked(run, call) => {
                let waited = (!run.is_in_script()).then(|| Question::of(run.program(), call));
                let cap = self.cap(run.meter().used());
                run.lower_limit(cap);
                let wakes = run.wakes();
                // The run stays where it is, for another thread to free.
                let ended = self.drive(run, Step::Host(std::mem::replace(call, HostCall::Cash)))?;
                if run.lacks_program() {
                    return self.run_afresh(Cause::ScriptResumedProgram);
                } else if run.wakes() > wakes {
                    self.host.block.awaited.extend(awaited);
                    self.detour = Some(match waited {
                        Some(question) => Cause::Waited(question),
                        None if self.host.has_retried => Cause::ScriptRetried,
                        None => Cause::ScriptResumedProgram,
                    });
                }
                self.within(cap, ended)
            }
        }
    }

    /// The gas limit that keeps a call that has already used `used` within the allowance.
    fn cap(&self, used: Gas) -> Gas {
        match self.allowance {
            Allowance::Unlimited => self.queued.call.gas_limit,
            Allowance::Trial(more) => {
                self.queued.call.gas_limit.min(Gas(used.0.saturating_add(more.0)))
            }
        }
    }

    /// A program cannot see its limit, so a run that stayed below a lowered one is the real run.
    fn within(&mut self, cap: Gas, ended: Ended) -> Option<Ended> {
        let is_real = cap == self.queued.call.gas_limit || ended.used.gas() < cap;
        self.overran = (!is_real).then_some(cap);
        is_real.then_some(ended)
    }

    fn run_afresh(&mut self, cause: Cause) -> Option<Ended> {
        self.host.rollback();
        let cap = self.cap(Gas::ZERO);
        let mut meter = Meter::new(cap, self.queued.call.late_gas_limit);
        let ended = match self.host.snapshot.prepare(self.queued, &mut meter) {
            Ok(code) => {
                self.detour = Some(cause);
                self.start(code, meter)?
            }
            Err(revert) => self.end(Err(revert), Used::from(&meter)),
        };
        self.within(cap, ended)
    }

    fn start(&mut self, code: Code, mut meter: Meter) -> Option<Ended> {
        let program = match self.queued.call.target {
            Target::Program(program) => program,
            Target::Upgrade(program, _) => {
                meter.mark_late();
                self.host.block.errands.upgrade(program, code.clone());
                program
            }
            Target::Deploy(_)
            | Target::DeployCopy(_)
            | Target::DeployWithDelay(..)
            | Target::CopyWithDelay(..) => {
                meter.mark_late();
                let program = match self.host.exchange.open_account() {
                    Ok(program) => program,
                    Err(full) => {
                        return Some(self.end(Err(Revert::Refused(full)), Used::from(&meter)));
                    }
                };
                let call = self.host.block.calls.len();
                let row = self.host.snapshot.owners.read().first_row(self.queued);
                self.host.block.deployed.push(Deployed { call, program, code: code.clone(), row });
                program
            }
        };
        let (mut run, step) = self.host.snapshot.start(self.queued, program, &code, meter);
        let ended = self.drive(&mut run, step);
        self.host.block.spend(run);
        ended
    }

    fn drive(&mut self, run: &mut Run, mut step: Step) -> Option<Ended> {
        loop {
            match step {
                Step::Host(HostCall::Get(key)) => step = run.resume_reading(&key, &mut self.host),
                Step::Host(call) => {
                    if let Some(meter) = self.host.snapshot.ends_if_closed(run, &call)
                        && call.reveals().is_some_and(|it| self.host.is_closed(run, it))
                    {
                        return Some(self.end(Err(CLOSED), Used::from(&meter)));
                    }
                    let reply = self.host.answer_if_shown(run, call)?.for_run(run);
                    self.messages += 1;
                    step = run.resume_with(reply, &mut self.host);
                }
                Step::Done(outcome) => return Some(self.end(outcome, run.meter().into())),
            }
        }
    }
}
