//! Actions: a program's messages to the fast lane.

use crate::host::Host;
use kestrel_exchange::{Foresight, OutOfWork, Outcome};
use kestrel_types::*;
use kestrel_vm::{OpResult, Traded, gas};

/// What the exchange counts for an operation itself, which the host call's fixed gas has paid for.
pub const OWN_WORK: u64 = 1;

/// What a program hears of an order that its owner's pause or protection kept out. It reverts no call.
pub const SKIPPED: OpResult = OpResult::Rejected(Reject::CannotFill);

impl Host<'_> {
    pub fn orders(
        &mut self,
        account: AccountId,
        ops: &[Op],
        strict: bool,
        work_left: u64,
    ) -> Traded {
        if self.only_reduces(account) {
            return self.one_by_one((ops, strict), work_left, |host, op, traded| {
                host.run_reducing(account, op, work_left, traded)
            });
        }
        let mut traded = Traded { work: 0, ..std::mem::take(&mut self.block.last_traded) };
        traded.results.clear();
        traded.fills.clear();
        traded.results.reserve(ops.len());
        // Which orders can be rungs shows only after a cancel-all.
        for part in ops.split_inclusive(|op| matches!(op, Op::CancelAll { .. })) {
            match self.run_part(account, (part, strict), work_left, &mut traded) {
                Ok(true) => {}
                Ok(false) => break,
                Err(OutOfWork) => return too_much(work_left),
            }
        }
        traded
    }

    /// A batch whose operations each need a look before they `run`.
    #[inline(never)]
    pub fn one_by_one(
        &mut self,
        (ops, strict): (&[Op], bool),
        work_left: u64,
        mut run: impl FnMut(&mut Self, &Op, &mut Traded) -> Result<OpResult, OutOfWork>,
    ) -> Traded {
        let mut traded = Traded::default();
        for op in ops {
            match run(self, op, &mut traded) {
                Ok(result) if strict && result.refusal().is_some() => break,
                Ok(_) => {}
                Err(OutOfWork) => return too_much(work_left),
            }
        }
        traded
    }

    /// Says whether the batch goes on.
    fn run_part(
        &mut self,
        account: AccountId,
        (mut ops, strict): (&[Op], bool),
        work_left: u64,
        traded: &mut Traded,
    ) -> Result<bool, OutOfWork> {
        let rungs = self.exchange.expect_batch(account, ops);
        let reaches_book = |op: &&Op| rungs.among(op).is_none();
        // A few operations have nothing to overlap their waits with.
        let foresight: Option<Foresight> = (ops.len() >= 4)
            .then(|| ops.iter().filter(reaches_book).map(|op| (account, op)).collect());
        let mut ahead = foresight.as_ref().map(Foresight::start);
        while let [op, rest @ ..] = ops {
            let placed = self.exchange.place_rungs(account, ops, &mut self.block.output.raw);
            if placed > 0 {
                let foreseen = if reaches_book(&op) { placed } else { 0 };
                ahead.iter_mut().for_each(|ahead| ahead.skip(foreseen));
                traded.results.extend(std::iter::repeat_n(OpResult::Done, placed));
                ops = &ops[placed..];
                continue;
            }
            if let Some(ahead) = ahead.as_mut().filter(|_| reaches_book(&op)) {
                self.exchange.look_ahead(ahead);
            }
            if self.run_op(account, op, work_left, traded)?.refusal().is_some() && strict {
                return Ok(false);
            }
            ops = rest;
        }
        Ok(true)
    }

    #[inline(always)]
    pub fn run_op(
        &mut self,
        account: AccountId,
        op: &Op,
        work_left: u64,
        traded: &mut Traded,
    ) -> Result<OpResult, OutOfWork> {
        let stakes = || self.exchange.stake_count(account);
        traded.work += gas::searching(op, stakes, self.snapshot.rules);
        let left = work_left.checked_sub(traded.work).ok_or(OutOfWork)?;
        let out = &mut self.block.output.raw;
        let first = out.events.len();
        // An error runs the call out of gas, which undoes all of it.
        let (outcome, work) = self.exchange.act_in_call(account, op, OWN_WORK + left, out)?;
        traded.work += work - OWN_WORK;
        let result = match outcome {
            Outcome::Done => OpResult::Done,
            Outcome::Gone => OpResult::Gone,
            Outcome::Rejected(Reject::Frozen) if self.snapshot.programs.read().exists(account) => {
                SKIPPED
            }
            Outcome::Rejected(reason) => OpResult::Rejected(reason),
        };
        note_result(op, result, traded);
        self.collect_fills(account, None, first, traded);
        Ok(result)
    }

    pub fn liquidate(
        &mut self,
        program: AccountId,
        target: AccountId,
        market: MarketId,
        work_left: u64,
    ) -> Traded {
        let (first, bound) = (self.block.output.raw.events.len(), OWN_WORK + work_left);
        let done =
            self.exchange.liquidate(program, target, market, bound, &mut self.block.output.raw);
        let Ok((result, work)) = done else { return too_much(work_left) };
        let result = result.map_or_else(OpResult::Rejected, |_| OpResult::Done);
        let mut traded = Traded { results: vec![result], fills: Vec::new(), work: work - OWN_WORK };
        self.collect_fills(program, Some(target), first, &mut traded);
        traded
    }

    /// Collects the acting account's fills among the events from `first` on. The receipt gets the
    /// liquidated account's too, so that every trade of a slow block shows in some receipt.
    pub fn collect_fills(
        &mut self,
        actor: AccountId,
        liquidated: Option<AccountId>,
        first: usize,
        traded: &mut Traded,
    ) {
        let output = &mut self.block.output;
        for at in first..output.raw.events.len() {
            let (account, Event::Filled(fill)) = &output.raw.events[at] else { continue };
            if *account == actor {
                if traded.fills.is_empty() {
                    // Each trade has an event for either side.
                    traded.fills.reserve_exact((output.raw.events.len() - first).div_ceil(2));
                }
                traded.fills.push(**fill);
            }
            if *account == actor || Some(*account) == liquidated {
                output.note_fill(at);
            }
        }
    }
}

/// A reply that runs the call out of gas.
pub fn too_much(work_left: u64) -> Traded {
    Traded { work: work_left + 1, ..Traded::default() }
}

/// Gives an operation its result, and each level of a ladder the same.
#[inline(always)]
pub fn note_result(op: &Op, result: OpResult, traded: &mut Traded) -> OpResult {
    traded.results.push(result);
    if let Op::Quote(ladder) = op {
        traded.results.extend(std::iter::repeat_n(result, ladder.levels()));
    }
    result
}
