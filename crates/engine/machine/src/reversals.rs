//! Takes a wrong deposit back. See `docs/operators/customers.md`.
//!
//! The custody feed gets one line, for the whole deposit. What the customer cannot give up at once is a debt, which
//! the closes collect.

use crate::Machine;
use crate::movements::Run;
use crate::side_table::{Letter, SIDE_TABLES};
use kestrel_types::{table::Row, *};
use serde::{Deserialize, Serialize};

/// How much of one deposit its reversals have reported to custody. It is positive.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RecoveredRow(Atoms);

impl Row for RecoveredRow {
    const TABLE: u8 = SIDE_TABLES;
    type Key = (Letter<b'r'>, Reference);
}

/// What an account still owes of a deposit, after a reversal that fell short.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RestRow {
    pub owed: Atoms,
    /// The key that made that reversal alone under safeguards, and on which day. It matters only for a rest
    /// that rules 6 left unreported.
    by: Option<(KeyId, u64)>,
}

impl Row for RestRow {
    const TABLE: u8 = SIDE_TABLES;
    type Key = (Letter<b'u'>, (AccountId, Reference));
}

impl Machine {
    fn recovered(&self, deposit: &Reference) -> Atoms {
        self.customers.recovered.get(&(Letter, deposit.clone())).map_or(Atoms::ZERO, |it| it.0)
    }

    pub(crate) fn add_recovered(&mut self, deposit: &Reference, amount: Atoms) {
        if amount > Atoms::ZERO {
            let row = RecoveredRow(self.recovered(deposit) + amount);
            self.customers.recovered.set((Letter, deposit.clone()), Some(row));
        }
    }

    /// The account that a deposit went to, and how much of it no reversal has reported as taken back.
    pub(crate) fn unrecovered(&self, deposit: &Reference) -> Result<(AccountId, Atoms), Reject> {
        let moved = self.movements.get(AccountId::VENUE, deposit).ok_or(Reject::UnknownDeposit)?;
        match moved.movement.funds {
            Funds::Deposit { amount, .. } | Funds::OpenAccount { deposit: amount, .. } => {
                Ok((moved.account, amount - self.recovered(deposit)))
            }
            _ => Err(Reject::UnknownDeposit),
        }
    }

    /// How much of that no close has collected either.
    pub(crate) fn uncollected(&self, deposit: &Reference) -> Result<Atoms, Reject> {
        let (account, due) = self.unrecovered(deposit)?;
        Ok(self
            .customers
            .rests
            .get(&(Letter, (account, deposit.clone())))
            .map_or(due, |it| it.owed))
    }

    /// Notes that a key alone has left the rest of this deposit owed, if there is any.
    pub(crate) fn note_pursuer(&mut self, key: KeyId, deposit: &Reference) {
        let Ok((account, _)) = self.unrecovered(deposit) else { return };
        let name = (Letter, (account, deposit.clone()));
        if let Some(&rest) = self.customers.rests.get(&name) {
            let by = Some((key, self.head.time.0 / DAY_MS));
            self.customers.rests.set(name, Some(RestRow { by, ..rest }));
        }
    }

    /// What a key's reversals of today have left to the closes, of other deposits than this.
    pub(crate) fn pursued_today(&self, key: KeyId, but_for: Option<&Reference>) -> Atoms {
        let today = self.head.time.0 / DAY_MS;
        (self.customers.rests.iter())
            .filter(|(_, rest)| rest.by.is_some_and(|(by, day)| by == key && day >= today))
            .map(|((_, (_, deposit)), _)| deposit)
            .filter(|deposit| Some(*deposit) != but_for)
            .filter_map(|deposit| Some(self.unrecovered(deposit).ok()?.1))
            .sum()
    }

    /// Those of which an account still owes anything.
    pub(crate) fn rests_of(
        &self,
        debtor: AccountId,
    ) -> impl Iterator<Item = (&<RestRow as Row>::Key, &RestRow)> {
        let later = self.customers.rests.range((Letter, (debtor, Reference::lowest()))..);
        later
            .take_while(move |((_, name), _)| name.0 == debtor)
            .filter(|it| it.1.owed > Atoms::ZERO)
    }

    /// Takes what a debtor owes of reversed deposits, from the account beside it.
    pub(crate) fn collect_reversed(&mut self, pair @ [debtor, payer]: [AccountId; 2]) {
        let own = self.rests_of(debtor);
        for (key, RestRow { owed: due, by }) in
            Vec::from_iter(own.map(|(key, row)| (key.clone(), *row)))
        {
            let reason = TransferReason::DepositReversed;
            let taken =
                self.out_of(pair, due, |exchange, out| exchange.collect(payer, due, reason, out));
            if taken == Atoms::ZERO {
                return;
            }
            self.withdrawals.note_taken(taken);
            self.customers.rests.set(key, Some(RestRow { owed: due - taken, by }));
        }
    }

    /// Gives the deposit's account.
    pub(crate) fn reverse_deposit(
        &mut self,
        deposit: &Reference,
        under: Reference,
        run: Run,
    ) -> Result<AccountId, Reject> {
        let (account, due) = self.unrecovered(deposit)?;
        self.answer_done(AccountId::VENUE, run);
        let mut family = self.exchange.controls().with_sub_accounts(account);
        if self.rules().reaches_all_pools() {
            family = self.exchange.controls().family_of(account).collect();
            family.sort_by_key(|it| *it != account);
        }
        let (key, wanted) = ((Letter, (account, deposit.clone())), self.uncollected(deposit)?);
        let was_owed = self.customers.rests.contains_key(&key);
        self.undo_deposit(account, deposit, wanted);
        if was_owed {
            self.customers.rests.set(key.clone(), None);
            self.exchange.add_owed(account, -wanted);
            self.withdrawals.note_taken(wanted - due);
        }
        let (reason, out) = (TransferReason::DepositReversed, &mut self.outbox.open.raw);
        let left = wanted - self.exchange.take_back(&family, wanted, reason, out);
        family.iter().for_each(|&it| self.slow.note_withdrawal(it));
        let is_whole = self.rules().reverses_whole_deposits();
        let told = if is_whole { due } else { (due - left).max(Atoms::ZERO) };
        // A restore counts all as reported, since it cannot tell how much of that the feed has shown.
        self.add_recovered(deposit, if run == Run::Again { due } else { told });
        self.withdrawals.note_taken(due - left - told);
        if run == Run::Again || self.rules().pursues_reversals() {
            self.exchange.add_owed(account, left);
        }
        if left > Atoms::ZERO && self.rules().pursues_reversals() {
            self.customers.rests.set(key, Some(RestRow { owed: left, by: None }));
        }
        if is_whole && !was_owed {
            family[1..].iter().for_each(|&other| self.add_surety(other, left));
        }
        self.emit(AccountId::VENUE, Event::Unrecovered(left.into()));
        let (step, is_news) =
            (CustodyStepKind::Reversed { under }, told > Atoms::ZERO || !is_whole);
        if is_news && !self.tell_custody((account, deposit.clone()), told, step, run) {
            self.withdrawals.note_taken(told);
        }
        Ok(account)
    }
}
