//! A call that is tried alone, and undone.

use super::SlowLane;
use crate::disclosure::Reader;
use crate::{
    block::Block, host::Host, plan, queue::Queued, settle::*, snapshot::Snapshot, trace::Trace,
};
use kestrel_exchange::Exchange;
use kestrel_types::*;
use kestrel_vm::gas;

/// A call whose heavy part can run away from the matching thread before it is tried.
pub struct DryRun {
    snapshot: Snapshot,
    queued: Queued,
    customer: AccountId,
    trace: Trace,
    renewals: u32,
    reader: Option<TraceReader>,
}

impl DryRun {
    /// The most gas that finishing one may take. It is more than the late limit, so that a call that
    /// passes that gets its revert.
    pub const FINISHING_MAX: Gas = Gas(2 * gas::LATE_MAX.0);

    /// Whose quota it uses.
    pub fn customer(&self) -> AccountId {
        self.customer
    }

    /// The same, for a call that comes with a trader's key.
    pub fn of_a_trader(mut self, is_allowed: bool) -> Self {
        self.queued.mark_as_traders(is_allowed);
        self
    }

    /// The same, for a trace that this reader is to get.
    pub fn traced_for(mut self, reader: TraceReader) -> Self {
        (self.snapshot.recorder, self.reader) = (Some(<_>::default()), Some(reader));
        self
    }

    /// How often a seal has made it begin again.
    pub fn renewals(&self) -> u32 {
        self.renewals
    }

    /// Runs the call up to its first action, on any thread.
    pub fn compute(&mut self) {
        // The rest of the call may need the view, and the matching thread will not wait for it.
        drop(self.snapshot.views.view(self.snapshot.boundary, true));
        self.trace = plan::alone(&self.snapshot, &self.queued);
    }
}

impl SlowLane {
    /// Checks a call as admission would, but for the queue's bounds and the escrow.
    pub fn start_dry_run(
        &self,
        sender: AccountId,
        call: Call,
        exchange: &Exchange,
    ) -> Result<DryRun, Reject> {
        let queued = self.check(sender, call, exchange)?;
        Ok(DryRun {
            snapshot: self.snapshot.clone(),
            queued,
            customer: exchange.controls().customer_of(sender),
            trace: Trace::default(),
            renewals: 0,
            reader: None,
        })
    }

    /// Brings a dry run to the present boundary, since what it read at an earlier one does not fit the
    /// money that its actions now meet. Says whether it must be computed again before it can finish.
    pub fn renew_dry_run(&self, run: &mut DryRun) -> bool {
        let Snapshot { boundary, ref views, .. } = self.snapshot;
        if run.snapshot.boundary == boundary {
            return false;
        }
        (run.snapshot, run.renewals) = (self.snapshot.clone(), run.renewals + 1);
        run.snapshot.recorder = run.reader.map(|_| <_>::default());
        let computed = std::mem::take(&mut run.trace).standing.map(|it| it.used().gas());
        computed.is_some_and(|gas| gas > gas::LATE_MAX) || views.view(boundary, false).is_none()
    }

    /// Settles a dry run and undoes it, or gives `None` if that would hold up matching, or
    /// if it was begun under other rules. Its receipt depends on this block alone, so that replicas agree.
    pub fn finish_dry_run(&self, mut run: DryRun, exchange: &mut Exchange) -> Option<Reply> {
        let receipt = self.try_alone(&mut run, exchange)?;
        let Some(recorder) = run.snapshot.recorder else { return Some(Reply::DryRun(receipt)) };
        let sender = run.queued.sender;
        // Only the program that this call deploys can run without existing.
        let owns = |program| self.ownership(program).is_none_or(|it| it.owner == Some(sender));
        let reader =
            Reader { sender, is_operator: run.reader == Some(TraceReader::Operator), owns };
        Some(Reply::Trace(reader.trace(receipt, recorder.take()).into()))
    }

    fn try_alone(&self, run: &mut DryRun, exchange: &mut Exchange) -> Option<Receipt> {
        if run.snapshot.rules != self.snapshot.rules {
            return None;
        }
        let now = self.check(run.queued.sender, run.queued.call.clone(), exchange).ok()?;
        let mut block = Block::new(exchange, <_>::default(), 1, <_>::default());
        let before = block.mark();
        block.save_books(exchange, &before);
        exchange.hold_back(now.sender, now.escrow());
        let wait = run.snapshot.boundary == self.snapshot.boundary;
        self.renew_dry_run(run);
        run.snapshot.reducing = self.snapshot.reducing.clone();
        let allowance = Allowance::Trial(DryRun::FINISHING_MAX);
        if run.trace.stops.len() <= allowance.stops_max() {
            let mut planned = (std::mem::take(&mut run.trace), <_>::default());
            block.agenda.list(&run.queued, &planned, &run.snapshot.storage);
            let (listed, standing) = (block.agenda.calls[0], planned.0.standing.as_mut());
            let host = Host::new(&run.snapshot, exchange, &mut block, wait);
            let mut attempt = Attempt::new(host, &run.queued, allowance);
            attempt.is_dry_run = true;
            attempt.settle(&listed, || standing, false);
            // A wrong plan that was not run again has read an account that is now closed to it.
            if attempt.missed.is_some() && attempt.detour.is_none() {
                run.snapshot.recorder.iter().for_each(|it| drop(it.take()));
            }
        }
        block.hand_over_receipts();
        let receipt = block.output.payouts().first().map(|payout| {
            let mut bytes = Vec::new();
            block.output.write_receipt(payout, &mut bytes);
            codec::decode(&bytes)
        });
        block.rollback(exchange, before);
        exchange.finish_ladders();
        let Ok(Event::Receipt(receipt)) = receipt? else {
            unreachable!("a call ends with its receipt")
        };
        Some(Receipt { call: now.id, fee: now.fee(receipt.gas, receipt.late_gas), ..*receipt })
    }
}
