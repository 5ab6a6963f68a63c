//! A slow block's way through its window: call after call, and then the seal.

use super::{Changes, SlowLane};
use crate::{Detour, agenda::*, block::*, host::Host, output::*, settle::*};
use kestrel_exchange::{Exchange, Output};
use kestrel_types::*;
use std::time::Duration;

/// What a slow block took, on this replica.
#[derive(Clone, Debug, Default)]
pub struct BlockWork {
    /// The calls that it could have settled.
    pub due: u32,
    /// The calls that were sent since the seal before, whether or not the queue had room.
    pub arrived: u32,
    /// The time to plan each of its calls once.
    pub cpu: Duration,
    /// The calls that the planners had listed when settling began.
    pub listed: u32,
    /// The calls that settled from the agenda alone.
    pub quiet: u32,
    /// The calls whose plan was wrong.
    pub reruns: u32,
    /// The host calls that settling did not answer in place.
    pub messages: u32,
    /// The calls to programs for which settling needed the interpreter.
    pub detours: Vec<Detour>,
    /// How often the delays of upgrades asked whether a user can leave.
    pub users_asked: u32,
}

/// What a seal hands over.
pub struct SealedBlock {
    /// Its events.
    pub output: BlockOutput,
    /// What changed in the slow lane since the boundary before.
    pub changes: Changes,
    /// What it took.
    pub work: BlockWork,
}

impl SlowLane {
    /// The calls settled since the last seal.
    pub fn settled(&self) -> usize {
        self.block.as_ref().map_or(0, |block| block.calls.len())
    }

    /// What those have put out so far.
    pub fn output(&mut self) -> Option<&mut BlockOutput> {
        Some(&mut self.block.as_mut()?.output)
    }

    /// The gas limit of the next call, if a leader may try another.
    pub fn next_gas_limit(&self) -> Option<Gas> {
        let unlisted = || Some(self.plan.calls().get(self.settled())?.call.gas_limit);
        let Some(block) = &self.block else { return unlisted() };
        let listed = block.agenda.calls.get(block.calls.len()).map(Listed::gas_limit);
        listed.or_else(unlisted).filter(|_| block.has_room())
    }

    /// How long the next call took to plan, if settling has begun and has that plan.
    pub fn next_planning(&self) -> Option<Duration> {
        let next = self.block.as_ref().and_then(|it| it.agenda.calls.get(it.calls.len()));
        next.filter(|it| !matches!(it.rest, Rest::Unplanned)).map(Listed::planning)
    }

    /// Settles the next call, or changes nothing if the allowance is too small. The error says
    /// whether the call's gas is to blame.
    ///
    /// # Panics
    /// If no call is left that was queued at the last boundary.
    pub fn settle_next(
        &mut self,
        exchange: &mut Exchange,
        allowance: Allowance,
    ) -> Result<(), Option<Overrun>> {
        let (index, plan, work) = (self.settled(), &self.plan, &mut self.work);
        if index == 0 && allowance == Allowance::Unlimited {
            plan.await_owed_head();
        }
        let block = self.block.get_or_insert_with(|| {
            let agenda = plan.take_agenda();
            work.listed = agenda.calls.len() as u32;
            Block::new(exchange, agenda, plan.wanted(), self.spare.clone())
        });
        plan.claim(index);
        let queued = &*plan.calls()[index];
        if !plan.list_through(index, &mut block.agenda, allowance.stops_max())
            && let Allowance::Trial(gas) = allowance
        {
            return Err(Some(Overrun { call: queued.id, gas }));
        }
        block.agenda.prefetch_after(index, exchange).inspect(|soon| plan.prefetch_lock(*soon));
        let listed = block.agenda.calls[index];
        let mut cell = None;
        // Without its view, a block could settle nothing.
        let waits = index == 0 || allowance == Allowance::Unlimited;
        let has_expired = self.row.rules.expires_calls_at_settling()
            && self.stays.has_expired(listed.id, exchange.time());
        let planned_gas = block.gas + listed.planned_gas();
        let host = Host::new(&self.snapshot, exchange, block, waits);
        let mut attempt = Attempt::new(host, queued, allowance);
        let settled = attempt.settle(
            &listed,
            || cell.insert(plan.cell(index)?).0.standing.as_mut(),
            has_expired,
        );
        let (missed, overran) = (attempt.missed, attempt.overran);
        work.cpu += listed.planning();
        work.messages += attempt.messages;
        work.quiet += u32::from(attempt.is_quiet);
        if let Some(cause) = attempt.detour.take()
            && let Some(program) = queued.program()
        {
            work.detours.push(Detour { call: listed.id, program, cause });
        }
        if let Some(item) = missed {
            let unused = if settled { planned_gas.0.saturating_sub(block.gas.0) } else { 0 };
            plan.missed(index, &block.agenda, item, Gas(unused));
            work.reruns += 1;
        }
        if settled {
            return Ok(());
        }
        block.agenda.forget_plan(index);
        cell.iter_mut().for_each(|cell| cell.0.standing = None);
        Err(overran.map(|gas| Overrun { call: listed.id, gas }))
    }

    /// The most calls that the open slow block can settle.
    pub fn due_calls(&self) -> u32 {
        self.plan.calls().len() as u32
    }

    /// Settles calls until there are at least `count`.
    pub fn settle_at_least(&mut self, exchange: &mut Exchange, count: usize) {
        assert!(count <= self.plan.calls().len(), "the log settles calls that are not due");
        while self.settled() < count {
            if self.block.as_ref().is_none_or(|it| it.agenda.calls.len() == it.calls.len()) {
                self.plan.help_with(self.settled());
            }
            assert!(self.settle_next(exchange, Allowance::Unlimited).is_ok());
        }
    }

    /// Makes exactly `count` calls final. [`SlowLane::open`] follows.
    pub fn seal(&mut self, exchange: &mut Exchange, count: usize) -> SealedBlock {
        self.settle_at_least(exchange, count);
        self.plan.close();
        self.work.due = self.due_calls();
        self.horizon.sealed(count, self.plan.calls().len());
        let mut block = self
            .block
            .take()
            .unwrap_or_else(|| Block::new(exchange, Agenda::default(), 0, self.spare.clone()));
        self.plan.teach(|lessons| {
            lessons.sealed();
            #[allow(clippy::disallowed_methods, reason = "no lesson changes a result")]
            let unwritten =
                block.awaited.iter().filter(|key| !block.agenda.writes.has_touched(key));
            unwritten.for_each(|key| lessons.waited_in_vain(key));
        });
        block.truncate(exchange, count);
        exchange.finish_ladders();

        self.note_spent_escrows(exchange, &block.output);
        self.collect_credits(exchange, &mut block.output);
        self.keep_put_off(count);
        self.pay_out(exchange, block.output.payouts());
        let head = self.queue_ends().map(|(head, _)| head);
        self.stays.forget_settled(head);
        self.traders.forget_settled(head);
        self.callers.forget_settled(head);
        self.woken.forget_settled(head);

        let mut programs = self.snapshot.programs.write();
        for Deployed { call, program, code, row } in block.deployed.drain(..) {
            let queued = &self.plan.calls()[call];
            programs.deploy(program, code, queued.sender, &queued.call.target);
            if self.row.rules.has_owners() {
                self.snapshot.owners.write().rows.set(program, Some(row));
            }
        }
        block.cash.written().for_each(|(program, cash)| programs.set_cash(*program, cash));
        for (deployer, memory) in block.memory.written() {
            self.snapshot.memory.write().set_used(*deployer, memory.used);
        }
        self.snapshot.storage =
            self.snapshot.storage.after(std::mem::take(&mut block.agenda.writes));

        drop(programs);
        self.run_errands(&mut block, exchange);
        block.hand_over_receipts();
        let output = std::mem::take(&mut block.output);
        let changes = self.take_changes(block);
        SealedBlock { output, changes, work: std::mem::take(&mut self.work) }
    }

    /// Applies the block's errands, and then queues the calls that fall due at this boundary.
    fn run_errands(&mut self, block: &mut Block, exchange: &Exchange) {
        let (errands, out) = (std::mem::take(&mut block.errands), &mut block.output.raw);
        for (key, row) in errands.grants {
            self.snapshot.grants.write().set(key, Some(row));
        }
        for (user, program) in errands.users {
            _ = self.called.set(user, program, true);
        }
        for (key, row) in errands.wake_ups {
            self.snapshot.wake_ups.write().set(key, row);
        }
        self.finish_upgrades(errands.new_code, exchange, out);
        self.queue_wake_ups(exchange.program_time(), out);
        self.queue_upgrades(exchange, out);
        block.output.keep_events();
    }

    /// Takes each call off the queue, and returns its unused escrow.
    fn pay_out(&mut self, exchange: &mut Exchange, payouts: &[Payout]) {
        const AHEAD: usize = 12;
        let (escrow, mut refunded) = (self.queue.escrow(), Atoms::ZERO);
        // The block's output makes these events itself, on another thread.
        let mut unused = Output::default();
        for (at, payout) in payouts.iter().enumerate() {
            payouts.get(at + AHEAD).inspect(|ahead| exchange.prefetch_account(ahead.sender));
            let amount = payout.unused_escrow();
            let credited = exchange.credit(payout.sender, amount, TransferReason::Gas, &mut unused);
            credited.expect("an account can take back its own escrow");
            unused.clear();
            refunded += amount;
        }
        self.queue.pop(payouts.len());
        self.row.fees += escrow - self.queue.escrow() - refunded;
    }
}
