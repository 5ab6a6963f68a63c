//! Actions: a program's messages to the fast lane.

use crate::{host::Host, programs::*};
use kestrel_exchange::OutOfWork;
use kestrel_types::*;
use kestrel_vm::{OpResult, Reply, Traded};

impl Host<'_> {
    pub fn orders(
        &mut self,
        account: AccountId,
        ops: &[Op],
        strict: bool,
        work_left: u64,
    ) -> Traded {
        let mut traded = Traded { results: Vec::with_capacity(ops.len()), ..Traded::default() };
        self.exchange.prefetch(ops.iter().map(|op| (account, op)));
        for op in ops {
            let first = self.block.out.events.len();
            let bound = work_bound(work_left - traded.work);
            if let Err(OutOfWork) = self.exchange.act(account, op, bound, &mut self.block.out) {
                return too_much(work_left);
            }
            let result = match self.block.out.events[first].1 {
                Event::Gone(_) => OpResult::Gone,
                Event::Rejected { reason, .. } => OpResult::Rejected(reason),
                _ => OpResult::Done,
            };
            traded.results.push(result);
            self.tally(account, first, &mut traded);
            if traded.work > work_left || (strict && result.refusal().is_some()) {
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
        let (first, bound) = (self.block.out.events.len(), work_bound(work_left));
        let done = self.exchange.liquidate(program, target, market, bound, &mut self.block.out);
        let Ok((result, _)) = done else { return too_much(work_left) };
        let result = result.map_or_else(OpResult::Rejected, |_| OpResult::Done);
        let mut traded = Traded { results: vec![result], ..Traded::default() };
        self.tally(program, first, &mut traded);
        traded
    }

    /// Counts the work of the events from `first` on, and collects the acting account's fills.
    fn tally(&mut self, actor: AccountId, first: usize, traded: &mut Traded) {
        for (account, event) in &self.block.out.events[first..] {
            traded.work += u64::from(matches!(event, Event::Filled(_) | Event::Removed { .. }));
            if let Event::Filled(fill) = event
                && *account == actor
            {
                traded.fills.push(**fill);
                self.fills.push((actor, **fill));
            }
        }
    }

    pub fn take(
        &mut self,
        program: AccountId,
        from: AccountId,
        amount: Atoms,
    ) -> Result<(), Reject> {
        self.exchange.debit(from, amount, TransferReason::Program(program), &mut self.block.out)?;
        self.writes.insert(Place::Cash(program), Held::Cash(self.cash(program) + amount));
        Ok(())
    }

    pub fn pay(&mut self, program: AccountId, to: AccountId, amount: Atoms) -> Result<(), Reject> {
        let left = self.cash(program) - amount;
        if left < Atoms::ZERO {
            return Err(Reject::CashShort);
        }
        self.exchange.credit(to, amount, TransferReason::Program(program), &mut self.block.out)?;
        self.writes.insert(Place::Cash(program), Held::Cash(left));
        Ok(())
    }

    fn cash(&self, program: AccountId) -> Atoms {
        let Reply::Cash(cash) = self.read(&Place::Cash(program)).reply else {
            unreachable!("a place holds its own kind")
        };
        cash
    }
}

/// The exchange counts one for the operation and one for each resting order that it touches, and
/// each of those yields at least one event. So an operation past this bound is also past the gas.
fn work_bound(work_left: u64) -> u64 {
    work_left.saturating_add(1)
}

/// A reply that runs the call out of gas.
fn too_much(work_left: u64) -> Traded {
    Traded { work: work_left + 1, ..Traded::default() }
}
