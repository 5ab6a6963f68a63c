//! The real answers to one call's host calls, while it settles.

use crate::{agenda::*, block::*, draft::Place, snapshot::*, storage::StorageKey, trace::*};
use bytes::Bytes;
use kestrel_abi::{Figures, Totals, fund::CHARTER_TAG};
use kestrel_exchange::Exchange;
use kestrel_types::*;
use kestrel_vm::{Appraisal, Direct, HostCall, Reply, Traded};
use smallvec::SmallVec;
use std::collections::BTreeMap;

const UNPRICED: Reply = Reply::Acted(Err(Reject::StalePrice));

/// Answers host calls from the real state, and applies their effects.
pub(crate) struct Host<'a> {
    pub snapshot: &'a Snapshot,
    pub exchange: &'a mut Exchange,
    pub block: &'a mut Block,
    /// Whether a read may wait for the boundary's view.
    pub wait: bool,
    /// The state before this call.
    pub before: Mark,
    /// Where each script that may retry began, by its program's depth.
    marks: SmallVec<[(usize, Mark); 1]>,
    /// Whether any did retry.
    pub has_retried: bool,
}

impl<'a> Host<'a> {
    pub fn new(
        snapshot: &'a Snapshot,
        exchange: &'a mut Exchange,
        block: &'a mut Block,
        wait: bool,
    ) -> Self {
        let before = block.mark();
        Self { snapshot, exchange, block, wait, before, marks: SmallVec::new(), has_retried: false }
    }

    /// Leaves no trace of the call so far.
    pub fn rollback(&mut self) {
        self.block.rollback(self.exchange, self.before);
    }

    /// Whether somebody's debt keeps the call from committing.
    #[inline]
    pub fn is_barred_by_debt(&self, sender: AccountId) -> bool {
        self.spends_debtors_money(sender) || self.pays_indebted_fund()
    }

    /// The venue would collect the money, and whoever paid in could not leave until all is paid.
    #[inline]
    fn pays_indebted_fund(&self) -> bool {
        let is_closed = |it| {
            self.exchange.owes(it)
                && self.snapshot.storage.get(&StorageKey::new(it, &[CHARTER_TAG])).is_some()
        };
        self.exchange.owing().next().is_some()
            && self.snapshot.rules.closes_indebted_funds()
            && match self.snapshot.rules.pays_indebted_funds_their_due() {
                true => self.takers().any(is_closed),
                false => self.gainers().any(is_closed),
            }
    }

    /// Whether the call's sender owes, and is not the only one to gain money by it.
    #[inline]
    fn spends_debtors_money(&self, sender: AccountId) -> bool {
        self.exchange.owes(sender)
            && self.snapshot.rules.debts_bind_customers()
            && !self.gainers().eq([sender])
    }

    /// What programs have paid to accounts in this call, or taken if it is negative: the account, the program, the amount.
    fn payments(&self) -> impl Iterator<Item = (AccountId, AccountId, Atoms)> {
        self.block.output.events_since(self.before.output).iter().filter_map(|it| match it {
            (account, Event::Transfer { amount, reason: TransferReason::Program(program) }) => {
                Some((*account, *program, **amount))
            }
            _ => None,
        })
    }

    /// Those whom the call has paid more than it took. A program's cash and its account count as one.
    #[cold]
    fn gainers(&self) -> impl Iterator<Item = AccountId> {
        let mut gains = BTreeMap::<_, Atoms>::new();
        for (account, program, amount) in self.payments() {
            *gains.entry(account).or_default() += amount;
            *gains.entry(program).or_default() -= amount;
        }
        gains.into_iter().filter(|it| it.1 > Atoms::ZERO).map(|it| it.0)
    }

    /// The programs that have taken more from another account than they paid it, as a fund does of a deposit.
    #[cold]
    fn takers(&self) -> impl Iterator<Item = AccountId> {
        let mut paid = BTreeMap::<_, Atoms>::new();
        for (account, program, amount) in self.payments().filter(|it| it.0 != it.1) {
            *paid.entry((program, account)).or_default() += amount;
        }
        paid.into_iter().filter(|it| it.1 < Atoms::ZERO).map(|it| it.0.0)
    }

    /// Call it before the call's first action.
    pub fn prepare_to_act(&mut self) {
        self.block.save_books(self.exchange, &self.before);
    }

    /// Answers `program`, doing at most `work_left` on the books, or gives `None` if that would
    /// need a wait that is not allowed.
    pub fn answer(
        &mut self,
        program: AccountId,
        call: HostCall,
        work_left: u64,
    ) -> Option<Response> {
        let stakes = call.walks(program).map_or(0, |account| self.exchange.stake_count(account));
        let reply = match call {
            HostCall::Get(key) => {
                let (value, late) = self.get(program, &key);
                return Some(Response {
                    reply: Reply::Value(value.map(Bytes::copy_from_slice)),
                    late,
                });
            }
            HostCall::Cash => {
                let place = self.cash_place(program);
                let cash = self.block.cash[place];
                return Some(Response { reply: Reply::Cash(cash.value), late: cash.late });
            }
            HostCall::Account(account) => return self.account(account),
            HostCall::Ownership(id) if self.block.being_deployed() == Some(id) => Reply::Ownership(
                self.block.deployed.last().map(|it| it.row.describe(&it.code, None).into()),
            ),
            HostCall::Wake(wake_up) => Reply::Acted(self.wake(program, *wake_up)),
            HostCall::TakeGranted { from, amount } => {
                Reply::Acted(self.take_granted((from, program), amount))
            }
            HostCall::OrdersGranted { account, ops, strict } => {
                self.orders_granted((account, program), (&ops, strict), work_left)
            }
            HostCall::GetAtBoundary(_)
            | HostCall::Ownership(_)
            | HostCall::Market { .. }
            | HostCall::Code(_)
            | HostCall::UnixTime => self.snapshot.read(program, &call, self.wait)?,
            HostCall::Set { key, value } => {
                self.set(program, &key, value.as_deref());
                Reply::Stored
            }
            HostCall::Orders { account, .. }
                if account != program
                    && self.snapshot.rules.admits_calls_under_ceilings()
                    && self.exchange.controls().has_ceiling_on_operations(account) =>
            {
                Reply::Acted(Err(Reject::AccountRestricted))
            }
            HostCall::Orders { account, ops, strict } => {
                Reply::Traded(self.orders(account, &ops, strict, work_left))
            }
            HostCall::Liquidate { account, market } => {
                Reply::Traded(self.liquidate(program, account, market, work_left))
            }
            HostCall::Take { from, amount } => Reply::Acted(self.take(program, from, amount)),
            HostCall::Pay { to, amount } => Reply::Acted(self.pay(program, to, amount)),
            HostCall::RequireMargin { account, free } => {
                Reply::Acted(self.exchange.require_free_margin(account, free))
                    .after_walking(self.snapshot.margin_stakes)
            }
            HostCall::CurrentAccount(account) => match self.exchange.account(account).ok() {
                Some(info) if !self.exchange.can_value(&info) => UNPRICED,
                info => Reply::Account(info),
            },
            HostCall::CurrentTotals(account) => {
                match self.block.appraiser.totals(self.exchange, account) {
                    Some((info, _, worth)) if !self.exchange.is_sure(&info, worth) => UNPRICED,
                    totals => Reply::Totals(totals.map(|(info, positions, _)| (info, positions))),
                }
            }
            HostCall::Appraise { account, positions } => {
                Reply::Appraisal(self.appraise(account, positions))
            }
            HostCall::Mark(depth) => {
                self.marks.retain(|(other, ..)| *other < depth);
                let mark = self.block.mark();
                self.block.save_books(self.exchange, &mark);
                self.marks.push((depth, mark));
                Reply::Stored
            }
            HostCall::Undo(depth) => {
                let mark = self.marks.iter().find(|(other, ..)| *other == depth);
                let &(_, mark) = mark.expect("a script marks before it retries");
                self.block.rollback(self.exchange, mark);
                self.has_retried = true;
                Reply::Stored
            }
            HostCall::Sees { account, viewer } => {
                let sees = account == viewer || self.snapshot.is_open(account, Some(viewer));
                Reply::Acted(sees.then_some(()).ok_or(Reject::NotPermitted))
            }
            HostCall::Risk(action) => self.manage_risk(program, action, work_left),
            HostCall::Add { key, amounts, prunes } => {
                let writes = &mut self.block.agenda.writes;
                let place = writes.place(&StorageKey::new(program, &key));
                Reply::Acted(writes.add(
                    (program, place),
                    (&amounts, prunes),
                    &self.snapshot.storage,
                ))
            }
        };
        Some(reply.after_walking(stakes).into())
    }

    /// Makes a planned host call for real, and tells whether the plan assumed the right answer.
    #[inline]
    pub fn confirm(&mut self, item: usize) -> bool {
        let Agenda { items, amounts, others, writes, .. } = &mut self.block.agenda;
        let boundary = &self.snapshot.storage;
        match items[item] {
            Item::Get { place, expected, late } => {
                let real = writes.draft[place];
                let holds = |bytes| writes.bytes(real.value) == bytes;
                let same = match expected {
                    Expected::Unwritten => !real.is_written,
                    _ if !real.is_written => false,
                    Expected::Written(value) => value == real.value || holds(writes.bytes(value)),
                    Expected::Other(number) => holds(others[number as usize].as_deref()),
                };
                same && late.is_none_or(|late| late == real.late)
            }
            Item::Set { program, place, value } => {
                writes.set((program, place), value, boundary);
                true
            }
            Item::Add { program, place, first, count, prunes, .. } => {
                let amounts = &amounts[first as usize..][..count.into()];
                writes.add((program, place), (amounts, prunes), boundary).is_ok()
            }
            Item::CashUnmoved(program) => {
                let cash = &self.block.cash;
                cash.find(&program).is_none_or(|it| !cash[it].is_written && !cash[it].late)
            }
            Item::Open { account, program, .. } => {
                self.snapshot.has_same_viewers(account) || !self.is_closed_to(account, program)
            }
            Item::Untouched(account) => !self.is_touched(account),
            Item::Take { program, account, amount } => {
                self.take(program, account, amount.0).is_ok()
            }
            Item::Pay { program, account, amount } => self.pay(program, account, amount.0).is_ok(),
            Item::RequireMargin { account, free } => {
                self.exchange.require_free_margin(account, free.0).is_ok()
            }
            Item::WillSearch { .. } | Item::WillPlace(_) | Item::WillUse { .. } => true,
        }
    }

    fn appraise(&mut self, id: AccountId, with_positions: bool) -> Option<Box<Appraisal>> {
        let (totals, positions, worth) = self.block.appraiser.totals(self.exchange, id)?;
        let account = if with_positions { self.exchange.account(id).ok()? } else { totals };
        let debt = self.debt_of(id);
        let worth = Worth { worst: worth.worst - debt, best: worth.best - debt, ..worth };
        Some(Box::new(Appraisal { account, positions, worth }))
    }

    /// The part of an account's equity that is the venue's, and that no share or loan may be valued on.
    #[inline]
    fn debt_of(&self, account: AccountId) -> Atoms {
        match self.snapshot.rules.nets_debts_for_programs() {
            true => self.exchange.owed(account),
            false => Atoms::ZERO,
        }
    }

    #[inline]
    pub fn cash_place(&mut self, program: AccountId) -> Place {
        self.block.cash.place(&program, || self.snapshot.programs.read().cash(program))
    }

    pub fn add_cash(&mut self, program: AccountId, amount: Atoms) {
        let place = self.cash_place(program);
        self.block.cash.set(place, self.block.cash[place].value + amount);
    }

    fn is_program(&self, account: AccountId) -> bool {
        match self.snapshot.accounts.has(account) {
            true => self.exchange.controls().is_program(account),
            false => self.block.deployed.iter().rev().any(|it| it.program == account),
        }
    }

    /// Whether an earlier call has committed with an event on the account. One that is newer than the
    /// boundary reads as none whoever asks, so its events must not show in the reader's gas.
    fn is_touched(&mut self, account: AccountId) -> bool {
        !self.snapshot.reads_nothing(&HostCall::Account(account))
            && self.exchange.account_ids().has(account)
            && self.block.touched.has_event(&self.block.output, account)
    }

    fn account(&mut self, account: AccountId) -> Option<Response> {
        let late = self.is_touched(account);
        let effects = self.exchange.effects_since(self.block.start);
        let describe = |view: &_| self.block.touched.account(view, effects, account);
        Some(Response { reply: self.snapshot.account(account, self.wait, describe)?, late })
    }
}

impl Direct for Host<'_> {
    fn get(&mut self, program: AccountId, key: &[u8]) -> (Option<&[u8]>, bool) {
        self.block.agenda.writes.get(&StorageKey::new(program, key), &self.snapshot.storage)
    }

    fn set(&mut self, program: AccountId, key: &[u8], value: Option<&[u8]>) {
        let writes = &mut self.block.agenda.writes;
        let place = writes.place(&StorageKey::new(program, key));
        let value = writes.keep(place, value);
        writes.set((program, place), value, &self.snapshot.storage);
    }

    fn take(&mut self, program: AccountId, from: AccountId, amount: Atoms) -> Result<(), Reject> {
        let out = &mut self.block.output.raw;
        self.exchange.debit(from, amount, TransferReason::Program(program), out)?;
        self.add_cash(program, amount);
        let is_anothers = from != program && amount > Atoms::ZERO;
        if is_anothers && self.snapshot.rules.waits_for_every_exit() && self.is_program(from) {
            self.block.errands.note_user((from, program));
        }
        Ok(())
    }

    fn pay(&mut self, program: AccountId, to: AccountId, amount: Atoms) -> Result<(), Reject> {
        let place = self.cash_place(program);
        let left = self.block.cash[place].value - amount;
        if left < Atoms::ZERO {
            return Err(Reject::CashShort);
        }
        let out = &mut self.block.output.raw;
        self.exchange.credit(to, amount, TransferReason::Program(program), out)?;
        self.block.cash.set(place, left);
        Ok(())
    }

    fn measure(&mut self, program: AccountId) -> (Figures, usize) {
        let place = self.cash_place(program);
        let mut figures = self.block.appraiser.figures(self.exchange, program);
        figures.cash = self.block.cash[place].value.0;
        let Atoms(debt) = self.debt_of(program);
        figures.collateral -= debt;
        figures.equity -= debt;
        figures.worst -= debt;
        (figures, self.exchange.stake_count(program))
    }

    fn limit_loss(&mut self, program: AccountId, limit: Atoms) {
        self.exchange.limit_loss(program, limit);
    }

    fn trade(
        &mut self,
        program: AccountId,
        ops: &[Op],
        strict: bool,
        work_left: u64,
    ) -> (&Traded, Totals) {
        self.block.last_traded = self.orders(program, ops, strict, work_left);
        (&self.block.last_traded, self.exchange.total(&self.block.last_traded.fills))
    }
}
