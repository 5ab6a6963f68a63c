//! Actions: a program's messages to the fast lane, and additions to its counters.

use crate::{block::Block, host::Host, storage::StorageKey};
use kestrel_exchange::HINT_DISTANCE;
use kestrel_types::*;
use kestrel_vm::{OpResult, Traded, draft_value, gas, limits::COUNTERS_MAX};

/// What the exchange counts for an operation itself, which the host call's fixed gas has paid for.
pub const OWN_WORK: u64 = 1;

impl Host<'_> {
    pub fn orders(
        &mut self,
        account: AccountId,
        ops: &[Op],
        strict: bool,
        work_left: u64,
    ) -> Traded {
        let mut traded = Traded { results: Vec::with_capacity(ops.len()), ..Traded::default() };
        ops.iter().take(HINT_DISTANCE).for_each(|op| self.exchange.expect(account, op));
        for (at, op) in ops.iter().enumerate() {
            if let Some(ahead) = ops.get(at + HINT_DISTANCE) {
                self.exchange.expect(account, ahead);
            }
            let stakes = || self.exchange.stake_count(account);
            traded.work += gas::searching(op, stakes, self.snapshot.rules);
            let Some(left) = work_left.checked_sub(traded.work) else { return too_much(work_left) };
            let (first, bound) = (self.block.output.raw.events.len(), OWN_WORK + left);
            let Ok(work) = self.exchange.act(account, op, bound, &mut self.block.output.raw) else {
                return too_much(work_left);
            };
            traded.work += work - OWN_WORK;
            let result = match self.block.output.raw.events[first].1 {
                Event::Gone(_) => OpResult::Gone,
                Event::Rejected { reason, .. } => OpResult::Rejected(reason),
                _ => OpResult::Done,
            };
            traded.results.push(result);
            self.collect_fills(account, None, first, &mut traded);
            if strict && result.refusal().is_some() {
                break;
            }
        }
        traded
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
        for (at, (account, event)) in (first as u32..).zip(&self.block.output.raw.events[first..]) {
            let Event::Filled(fill) = event else { continue };
            if *account == actor {
                traded.fills.push(**fill);
            }
            if *account == actor || Some(*account) == liquidated {
                self.fills.push(at);
            }
        }
    }

    pub fn add(&mut self, key: &StorageKey, amounts: &[i128]) -> Result<(), Reject> {
        let storage = &self.snapshot.storage;
        self.block.storage.update(key, |written| {
            let at_boundary = written.is_none().then(|| storage.get(key)).flatten();
            let zeroes = &[0; COUNTERS_MAX * size_of::<i128>()][..size_of_val(amounts)];
            let old = written.unwrap_or(&at_boundary).as_deref().unwrap_or(zeroes);
            if old.len() != zeroes.len() {
                return Err(Reject::AmountOutOfRange);
            }
            let add = |value: &mut [u8]| {
                for (counter, amount) in value.as_chunks_mut().0.iter_mut().zip(amounts) {
                    let sum = i128::from_le_bytes(*counter).checked_add(*amount);
                    let sum = sum.filter(|sum| *sum >= 0).ok_or(Reject::AmountOutOfRange)?;
                    *counter = sum.to_le_bytes();
                }
                Ok(())
            };
            draft_value(old, add).map(Some)
        })
    }

    pub fn take(
        &mut self,
        program: AccountId,
        from: AccountId,
        amount: Atoms,
    ) -> Result<(), Reject> {
        let Self { exchange, block: Block { cash, output, .. }, snapshot, .. } = self;
        cash.update(&program, |written| {
            exchange.debit(from, amount, TransferReason::Program(program), &mut output.raw)?;
            Ok(snapshot.cash(program, written) + amount)
        })
    }

    pub fn pay(&mut self, program: AccountId, to: AccountId, amount: Atoms) -> Result<(), Reject> {
        let Self { exchange, block: Block { cash, output, .. }, snapshot, .. } = self;
        cash.update(&program, |written| {
            let left = snapshot.cash(program, written) - amount;
            if left < Atoms::ZERO {
                return Err(Reject::CashShort);
            }
            exchange.credit(to, amount, TransferReason::Program(program), &mut output.raw)?;
            Ok(left)
        })
    }
}

/// A reply that runs the call out of gas.
pub fn too_much(work_left: u64) -> Traded {
    Traded { work: work_left + 1, ..Traded::default() }
}
