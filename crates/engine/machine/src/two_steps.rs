//! Withdrawals that custody confirms or voids. See `docs/operators/customers.md`.
//!
//! To the exchange a request is a withdrawal, and a void undoes that. So no rule of margin or debt
//! has to know of pending money.

use crate::Machine;
use crate::movements::Run;
use crate::side_table::{Letter, SIDE_TABLES, SideTable};
use kestrel_types::{table::Row, *};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

/// It exists unless it is the default.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TwoStepRow {
    pub is_on: bool,
    pub requested_again: Atoms,
}

impl Row for TwoStepRow {
    const TABLE: u8 = SIDE_TABLES;
    type Key = Letter<b'c'>;
}

/// An account, and its reference for a request.
type Name = (AccountId, Reference);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RequestRow {
    amount: Atoms,
    destination: Destination,
    block: BlockNumber,
    state: WithdrawalState,
}

impl Row for RequestRow {
    const TABLE: u8 = SIDE_TABLES;
    type Key = (Letter<b'w'>, Name);
}

/// Every request that has been made.
#[derive(Default)]
pub(crate) struct Requests {
    pub rows: SideTable<RequestRow>,
    /// `None` comes before all of an account's.
    pending: BTreeSet<(AccountId, Option<Reference>)>,
    pub pending_sum: Atoms,
}

impl Requests {
    fn set(&mut self, name: Name, row: RequestRow) {
        self.rows.set((Letter, name.clone()), Some(row));
        self.note_row(name);
    }

    pub fn load(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<()> {
        let ((_, name), _) = self.rows.load(key, value)?;
        self.note_row(name)
    }

    fn note_row(&mut self, name: Name) -> Option<()> {
        let (row, entry) = (self.rows.get(&(Letter, name.clone()))?, (name.0, Some(name.1)));
        if self.pending.remove(&entry) {
            self.pending_sum -= row.amount;
        }
        if row.state == WithdrawalState::Pending {
            self.pending.insert(entry);
            self.pending_sum += row.amount;
        }
        Some(())
    }

    pub fn get(&self, account: AccountId, reference: &Reference) -> Option<WithdrawalRequest> {
        let RequestRow { amount, destination, block, state, .. } =
            self.rows.get(&(Letter, (account, reference.clone())))?.clone();
        let withdrawal = RequestedWithdrawal { account, reference: reference.clone(), amount };
        Some(WithdrawalRequest { withdrawal, destination, block, state })
    }

    /// A page of the pending ones.
    pub fn page(&self, only: Option<AccountId>, after: Option<Name>) -> Vec<WithdrawalRequest> {
        let after = after.map(|(account, reference)| (account, Some(reference)));
        let start = after.unwrap_or_default().max((only.unwrap_or_default(), None));
        let later = self.pending.range((Excluded(start), Unbounded));
        let wanted = later.take_while(|it| only.is_none_or(|only| it.0 == only));
        wanted.take(PAGE_MAX as usize).filter_map(|it| self.get(it.0, it.1.as_ref()?)).collect()
    }

    pub fn find_pending(&self, named: &RequestedWithdrawal) -> Result<(Name, RequestRow), Reject> {
        let name = (named.account, named.reference.clone());
        let row = self.rows.get(&(Letter, name.clone()));
        let row =
            row.filter(|it| it.state == WithdrawalState::Pending && it.amount == named.amount);
        Ok((name, row.ok_or(Reject::NotPending)?.clone()))
    }
}

impl Machine {
    pub(crate) fn two_step(&self) -> TwoStepRow {
        self.customers.two_step.get(&Letter).copied().unwrap_or_default()
    }

    pub(crate) fn change_two_step(&mut self, change: impl FnOnce(&mut TwoStepRow)) {
        let mut row = self.two_step();
        change(&mut row);
        self.customers.two_step.set(Letter, (row != TwoStepRow::default()).then_some(row));
    }

    /// The checks of a withdrawal in one step or in two, before its amount is looked at.
    pub(crate) fn check_may_withdraw(
        &self,
        account: AccountId,
        in_two_steps: bool,
    ) -> Result<(), Reject> {
        if in_two_steps != self.two_step().is_on {
            return Err(if in_two_steps { Reject::NotTwoStep } else { Reject::NeedsDestination });
        }
        self.check_no_sub_account(account)?;
        self.withdrawals.check(self.exchange.owes(account))?;
        self.check_active(account)
    }

    /// The caller checks that the account may.
    pub(crate) fn request_withdrawal(
        &mut self,
        name @ (account, _): Name,
        amount: Atoms,
        destination: Destination,
        run: Run,
    ) -> Result<(), Reject> {
        if run == Run::Again {
            // Custody is not told again, since it may have paid.
            self.exchange.owe_withdrawal(account, amount);
            self.change_two_step(|it| it.requested_again += amount);
        } else {
            let reason = TransferReason::WithdrawalRequested;
            self.exchange.withdraw(account, amount, reason, &mut self.outbox.open.raw)?;
            self.slow.note_withdrawal(account);
            let step = CustodyStepKind::Requested { destination: destination.clone() };
            self.tell_custody(name.clone(), amount, step, run);
        }
        let (block, state) = (self.head.id.next().number, WithdrawalState::Pending);
        self.customers.requests.set(name, RequestRow { amount, destination, block, state });
        Ok(())
    }

    pub(crate) fn confirm_withdrawal(
        &mut self,
        named: &RequestedWithdrawal,
        under: Reference,
        run: Run,
    ) -> Result<(), Reject> {
        let (name, row) = self.customers.requests.find_pending(named)?;
        if run == Run::First {
            // What it owes may be this very request, which a restore has made again.
            self.withdrawals.check(self.exchange.owes(named.account))?;
            self.check_may_be_paid(named.account, &row.destination)?;
        }
        self.answer_done(AccountId::VENUE, run);
        let (state, destination) =
            (WithdrawalState::Confirmed(under.clone()), row.destination.clone());
        let step = CustodyStepKind::Confirmed { destination, under };
        if !self.tell_custody(name.clone(), row.amount, step, run) {
            self.change_two_step(|it| it.requested_again -= row.amount);
        }
        self.customers.requests.set(name, RequestRow { state, ..row });
        Ok(())
    }

    pub(crate) fn void_withdrawal(
        &mut self,
        named: &RequestedWithdrawal,
        under: Reference,
        run: Run,
    ) -> Result<(), Reject> {
        let (name, row) = self.customers.requests.find_pending(named)?;
        self.answer_done(AccountId::VENUE, run);
        self.exchange.void_withdrawal(name.0, row.amount, &mut self.outbox.open.raw);
        let state = WithdrawalState::Voided(under.clone());
        self.tell_custody(name.clone(), row.amount, CustodyStepKind::Voided { under }, run);
        self.customers.requests.set(name, RequestRow { state, ..row });
        Ok(())
    }

    /// The request behind a paid withdrawal, if this history has not confirmed it.
    pub(crate) fn unconfirmed(&self, paid: &PaidOut) -> Option<WithdrawalRequest> {
        let request = self.customers.requests.get(paid.account, &paid.reference)?;
        let is_confirmed = matches!(request.state, WithdrawalState::Confirmed(_));
        (request.withdrawal.amount == paid.amount && !is_confirmed).then_some(request)
    }

    /// Ends a request that custody confirmed in an abandoned block.
    pub(crate) fn confirm_as_paid(&mut self, request: WithdrawalRequest) {
        let WithdrawalRequest { withdrawal, destination, block, .. } = request;
        let under: Reference = "already-paid".parse().expect("it is short ASCII");
        if self.confirm_withdrawal(&withdrawal, under.clone(), Run::Again).is_err() {
            // A void has given the money back, and has ended the request in the feed.
            let RequestedWithdrawal { account, reference, amount } = withdrawal;
            self.exchange.owe_withdrawal(account, amount);
            let row =
                RequestRow { amount, destination, block, state: WithdrawalState::Confirmed(under) };
            self.customers.requests.set((account, reference), row);
        }
    }

    /// Says whether it did. The feed has shown a step that a restore takes again.
    pub(crate) fn tell_custody(
        &mut self,
        (account, reference): Name,
        amount: Atoms,
        step: CustodyStepKind,
        run: Run,
    ) -> bool {
        let is_new = run == Run::First && !self.repeats_last_entries();
        let tells = is_new || !self.rules().tells_custody_once();
        if tells {
            let step = CustodyStep { account, reference, amount, step };
            self.emit(AccountId::VENUE, Event::CustodyStep(step.into()));
        }
        tells
    }
}
