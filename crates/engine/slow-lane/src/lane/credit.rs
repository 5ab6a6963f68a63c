//! Gas on credit, so that an account whose money is all in a program can get it out.
//! See `docs/programs/reference.md`.
//!
//! No money is lent. Such a call has no escrow, and its fee counts only once it has been collected.

use super::SlowLane;
use crate::{output::BlockOutput, queue::Queued};
use kestrel_exchange::{Exchange, Output};
use kestrel_types::{table::Row, *};
use serde::{Deserialize, Serialize};

/// A customer who has left this much unpaid gets no more credit.
const UNPAID_MAX: Atoms = Atoms(5_000_000);

/// The one queued call of a master and its sub-accounts that has no escrow.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct CreditRow {
    call: CallId,
    /// What the queue's sums have for it.
    escrow: Atoms,
}

impl Row for CreditRow {
    const TABLE: u8 = 0x99;
    type Key = AccountId;
}

/// The fees of such calls that could not be collected.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct UnpaidRow(Atoms);

impl Row for UnpaidRow {
    const TABLE: u8 = 0x9a;
    type Key = AccountId;
}

impl SlowLane {
    pub(super) fn unpaid_by(&self, customer: AccountId) -> Atoms {
        self.unpaid.get(&customer).map_or(Atoms::ZERO, |row| row.0)
    }

    /// Adds a fee to the unpaid ones of a sender's family, and takes them all if the sender can withdraw their sum.
    pub(super) fn collect_unpaid(
        &mut self,
        sender: AccountId,
        fee: Atoms,
        exchange: &mut Exchange,
        out: &mut Output,
    ) {
        let customer = self.customer(sender, exchange);
        let due = self.unpaid_by(customer) + fee;
        if due > Atoms::ZERO {
            let is_paid = exchange.debit(sender, due, TransferReason::Gas, out).is_ok();
            self.unpaid.set(customer, (!is_paid).then_some(UnpaidRow(due)));
            if is_paid {
                self.row.fees += due;
                exchange.note_escrow(sender, -due);
            }
        }
    }

    /// Lets a call go without an escrow, if it may.
    #[cold]
    pub(super) fn give_credit(&mut self, queued: &Queued, exchange: &Exchange) -> bool {
        let sender = queued.sender;
        let customer = self.customer(sender, exchange);
        let is_given = self.row.rules.lends_gas()
            && queued.call.grant.spend == Atoms::ZERO
            && queued.program().is_some_and(|it| self.may_have_chosen(sender, it))
            && !self.credits.contains_key(&customer)
            && self.unpaid_by(customer) < UNPAID_MAX;
        if is_given {
            self.credits
                .set(customer, Some(CreditRow { call: queued.id, escrow: queued.escrow() }));
        }
        is_given
    }

    /// The part of the queue's escrow that nobody has paid in.
    pub(super) fn escrow_on_credit(&self) -> Atoms {
        self.credits.values().map(|row| row.escrow).sum()
    }

    /// What a block's calls have spent of their escrows does not come back.
    pub(super) fn note_spent_escrows(&self, exchange: &mut Exchange, output: &BlockOutput) {
        if !exchange.is_reckoning() {
            return;
        }
        for (queued, payout) in self.plan.calls().iter().zip(output.payouts()) {
            let credit = self.credits.get(&self.customer(queued.sender, exchange));
            if credit.is_none_or(|it| it.call != queued.id) {
                exchange.note_escrow(queued.sender, payout.unused_escrow() - queued.escrow());
            }
        }
    }

    /// Takes the fees of those among a block's calls that have no escrow, before they leave the queue.
    pub(super) fn collect_credits(&mut self, exchange: &mut Exchange, output: &mut BlockOutput) {
        let settled = self.credits.iter().filter_map(|(customer, row)| {
            let at = self.queue_place(row.call)? as usize;
            (at < output.payouts().len()).then_some((at, *customer, row.escrow))
        });
        for (at, customer, escrow) in std::collections::BTreeSet::from_iter(settled) {
            let (fee, sender) = (escrow - output.keep_refund(at), output.payouts()[at].sender);
            self.collect_unpaid(sender, fee, exchange, &mut output.raw);
            self.credits.set(customer, None);
            // Paying out counts all escrow that is not refunded.
            self.row.fees -= escrow;
        }
    }
}
