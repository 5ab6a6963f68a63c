//! Closing an account, as `docs/operators/customers.md` gives it.
//!
//! A closing has a turn once a second, or less often if over 10 are under way, and each turn offers up to 64 positions.
//! From its start, the account refuses other customers' transfers and programs that are handed over. From its second
//! request on, it refuses programs' payments. Once it is closed, it takes those, and refuses deposits, keys and tokens.
//!
//! Shares tie an account to a program however it came by them, and any program can claim that it has some. So a closing
//! passes over a paused program that the account has never called or deployed, and over all that comes after its start.

use crate::{Model, exchange::need};
use kestrel_types::{ClosingStage::*, *};

const VENUE: AccountId = AccountId::VENUE;

impl Model {
    pub(crate) fn closing_info(&self, who: AccountId) -> ClosingInfo {
        let mut ties = Vec::new();
        for account in self.now.exchange.with_sub_accounts(who) {
            let tie = |kind, with| Tie { account, kind, with };
            for (&id, program) in &self.now.programs {
                let is_chosen = self.slow.may_have_chosen(&self.now, account, id);
                let is_heeded = is_chosen || !self.now.paused.contains(&id);
                let [free, aside] = program.shares_of(account);
                let has_shares = program.is_fund() && free.saturating_add(aside) > 0;
                ties.extend((is_heeded && has_shares).then(|| tie(TieKind::Shares, id)));
                ties.extend((is_chosen && !program.is_fund()).then(|| tie(TieKind::Calls, id)));
                let is_owner = program.title.owner == Some(account);
                ties.extend(is_owner.then(|| tie(TieKind::Ownership, id)));
            }
            ties.extend(self.now.memory.paid_for_by(account).map(|it| tie(TieKind::Memory, it)));
        }
        ties.sort();
        ClosingInfo { closing: self.closings.get(&self.now.exchange.head_of(who)).cloned(), ties }
    }

    fn check_untied(&self, who: AccountId) -> Result<(), Reject> {
        need(
            self.closing_info(who).ties.iter().all(|it| it.kind == TieKind::Calls),
            Reject::TiedToProgram,
        )
    }

    pub(crate) fn being_closed(&self) -> Vec<AccountId> {
        self.closings.iter().filter(|it| it.1.stage != Closed).map(|it| *it.0).collect()
    }

    /// Custody may pay an account that is being closed only at the closing's destination.
    pub(crate) fn check_may_be_paid(&self, who: AccountId, to: &Destination) -> Result<(), Reject> {
        if !self.being_closed().contains(&who) || self.closings[&who].terms.destination != *to {
            return self.now.exchange.check_status(who, AccountStatus::NoWithdrawals);
        }
        let is_halted = !self.closed_while_frozen.contains(&who);
        if is_halted { self.now.exchange.check_status(who, AccountStatus::Frozen) } else { Ok(()) }
    }

    fn closing_of(&self, who: AccountId) -> Option<&Closing> {
        let exchange = &self.now.exchange;
        self.closings.get(&exchange.check_account(who).map_or(who, |()| exchange.head_of(who)))
    }

    pub(crate) fn check_not_closed(&self, who: AccountId) -> Result<(), Reject> {
        need(self.closing_of(who).is_none_or(|it| it.stage != Closed), Reject::AccountClosed)
    }

    pub(crate) fn check_takes_gifts(&self, who: AccountId) -> Result<(), Reject> {
        need(self.closing_of(who).is_none(), Reject::AccountClosed)
    }

    pub(crate) fn begin_closing(&mut self, terms: &ClosingTerms) -> Result<(), Reject> {
        let (who, open) = (terms.account, self.being_closed());
        self.check_customer(who)?;
        need(self.now.exchange.master(who).is_none(), Reject::NotPermitted)?;
        need((0..=200_000).contains(&terms.slippage.0), Reject::SettingOutOfRange)?;
        need(self.now.exchange.withdrawals_info().two_step, Reject::NotTwoStep)?;
        need(open.len() < 1_000 || open.contains(&who), Reject::TableFull)?;
        let requests = &self.now.exchange.withdrawals.requests;
        let is_pending =
            |it: &Reference| requests[&(who, it.clone())].state == WithdrawalState::Pending;
        let request = self.closings.get(&who).and_then(|it| it.request.clone()).filter(is_pending);
        let goes_there = |it| requests[&(who, it)].destination == terms.destination;
        need(request.clone().is_none_or(goes_there), Reject::AlreadyInUse)?;
        if !open.contains(&who) {
            self.check_untied(who)?;
        }
        let is_frozen = |it| self.now.exchange.check_status(it, AccountStatus::Frozen).is_err();
        let has_frozen = self.now.exchange.with_sub_accounts(who).into_iter().any(is_frozen);
        let status = if is_frozen(who) { AccountStatus::Frozen } else { AccountStatus::ReduceOnly };
        self.restrict(who, status);
        self.closed_while_frozen.remove(&who);
        self.closed_while_frozen.extend(has_frozen.then_some(who));
        self.tell_closing(Closing { terms: terms.clone(), stage: WindingDown, request });
        Ok(())
    }

    fn restrict(&mut self, account: AccountId, status: AccountStatus) {
        let action = Admin::SetAccountStatus { account, status };
        self.control(account, &action).expect("it is a customer");
        self.now.exchange.tell(VENUE, Event::Administered(action.into()));
    }

    fn tell_closing(&mut self, closing: Closing) {
        let who = closing.terms.account;
        self.now.exchange.tell(who, Event::Closing(closing.clone().into()));
        self.now.exchange.tell(VENUE, Event::Closing(closing.clone().into()));
        if matches!(closing.stage, Closed | Stopped) {
            self.now.unpayable.remove(&who);
        }
        self.closings.insert(who, closing);
        self.closings.retain(|_, it| it.stage != Stopped);
    }

    pub(crate) fn stop_closing(&mut self, who: AccountId) {
        let closing = self.closings.get(&who).cloned();
        closing.into_iter().for_each(|it| self.tell_closing(Closing { stage: Stopped, ..it }));
    }

    pub(crate) fn give_a_closing_its_turn(&mut self) {
        let open = self.being_closed();
        let Some(who) = open.get(self.open_block().0 as usize % open.len().max(10)) else { return };
        let mut closing = self.closings[who].clone();
        closing.stage = self.closing_turn(&mut closing).unwrap_or_else(Stuck);
        if closing != self.closings[who] {
            self.tell_closing(closing);
        }
    }

    fn closing_turn(&mut self, closing: &mut Closing) -> Result<ClosingStage, Reject> {
        let (who, exchange) = (closing.terms.account, &mut self.now.exchange);
        let family = exchange.with_sub_accounts(who);
        let own =
            closing.request.clone().map(|it| &exchange.withdrawals.requests[&(who, it)].state);
        if let Some(WithdrawalState::Voided(_)) = own {
            return Ok(Stopped);
        }
        if !self.closed_while_frozen.contains(&who) {
            family.iter().try_for_each(|it| exchange.check_status(*it, AccountStatus::Frozen))?;
        }
        exchange.cancel_for_operator(who, None);
        let has_positions = self.offer_positions(&family, closing.terms.slippage)?;
        if has_positions || self.slow.queue.iter().any(|it| family.contains(&it.sender)) {
            return Ok(WindingDown);
        }
        let withdrawals = &self.now.exchange.withdrawals;
        need(family.iter().all(|it| withdrawals.owed_by(*it) == 0), Reject::OwesWithdrawal)?;
        if withdrawals.pending().any(|it| it.withdrawal.account == who) {
            return Ok(Paying);
        }
        withdrawals.check(who)?;
        let withheld = family.iter().map(|it| self.now.exchange.withheld(Some(*it)));
        need(withheld.sum::<i128>() == 0, Reject::VenueInDebt)?;
        let money = |it| self.now.exchange.account_info(it).expect("it exists").total_collateral();
        if family.iter().any(|it| money(*it) != Atoms::ZERO) {
            family.iter().for_each(|it| self.now.exchange.return_idle_collateral(*it));
        }
        for &from in family[1..].iter().chain([&who]) {
            let money = self.now.exchange.account_info(from).expect("it exists").total_collateral();
            if money != Atoms::ZERO {
                self.move_all([who, from], money, closing)?;
                if from == who {
                    return Ok(Paying);
                }
            }
        }
        let mut debts = self.now.exchange.withdrawals.debts.between.keys();
        need(!debts.any(|it| family.contains(&it.1)), Reject::OwesWithdrawal)?;
        self.shut(who);
        Ok(Closed)
    }

    fn shut(&mut self, who: AccountId) {
        self.restrict(who, AccountStatus::Frozen);
        for member in self.now.exchange.with_sub_accounts(who) {
            self.keys.live(member).into_iter().for_each(|(id, _)| self.revoke(member, id));
        }
    }

    pub(crate) fn has_nothing_left(&self, who: AccountId) -> bool {
        let (exchange, withdrawals) = (&self.now.exchange, &self.now.exchange.withdrawals);
        let is_empty = |member: &AccountId| {
            let account = exchange.account_info(*member).expect("it exists");
            account.total_collateral() == Atoms::ZERO
                && account.positions.iter().all(|it| it.lots.0 == 0)
                && withdrawals.owed_by(*member) == 0
                && withdrawals.debts.between.keys().all(|it| it.1 != *member)
        };
        exchange.with_sub_accounts(who).iter().all(is_empty)
            && withdrawals.pending().all(|it| it.withdrawal.account != who)
            && self.check_untied(who).is_ok()
    }

    /// A restore does, for an account that was closed in an abandoned block.
    pub(crate) fn keep_closed(&mut self, terms: &ClosingTerms) {
        if self.check_customer(terms.account).is_ok() {
            self.shut(terms.account);
            self.tell_closing(Closing { terms: terms.clone(), stage: Closed, request: None });
        }
    }

    /// A sub-account's money goes to its master, and the master's to custody.
    fn move_all(
        &mut self,
        [who, from]: [AccountId; 2],
        amount: Atoms,
        closing: &mut Closing,
    ) -> Result<(), Reject> {
        let reference: Reference = format!("closing-{from}-{}", self.last.time.0).parse().unwrap();
        need(self.moved_under(who, &reference).is_none(), Reject::ReferenceInUse)?;
        let funds = if from == who {
            let destination = closing.terms.destination.clone();
            let withdrawal =
                RequestedWithdrawal { account: who, reference: reference.clone(), amount };
            self.now.exchange.pay_out(who, amount.0, TransferReason::WithdrawalRequested)?;
            self.tell_custody(
                withdrawal.clone(),
                CustodyStepKind::Requested { destination: destination.clone() },
            );
            self.note_request(withdrawal, &destination);
            if closing.request.replace(reference.clone()).is_some() {
                self.now.unpayable.insert(who);
            }
            Funds::RequestWithdrawal { amount, destination }
        } else {
            self.pay_unchecked([from, who], amount.0, TransferReason::SubAccount)?;
            Funds::SubAccountTransfer { sub_account: from, amount: -amount }
        };
        self.note_movement(who, Movement { reference, funds }, who);
        Ok(())
    }

    fn offer_positions(&mut self, family: &[AccountId], slippage: Ppm) -> Result<bool, Reject> {
        let (exchange, mut results) = (&mut self.now.exchange, Vec::new());
        for &who in family {
            for PositionInfo { market, lots, .. } in
                exchange.account_info(who).expect("it exists").positions
            {
                if lots.0 == 0 || results.iter().flatten().count() == 64 {
                    continue;
                }
                let mark = i64::from(exchange.market_info(market).mark.0);
                let price = mark - lots.0.signum() * (mark * i64::from(slippage.0) / 1_000_000);
                let order = Order {
                    client_id: ClientOrderId::TO_BE_NUMBERED,
                    market,
                    side: if lots.0 > 0 { Side::Sell } else { Side::Buy },
                    price: Ticks(price.try_into().unwrap_or(u32::MAX)),
                    lots: Lots(lots.0.unsigned_abs().min((1 << 36) - 1)),
                    tif: TimeInForce::ImmediateOrCancel,
                    reduce_only: true,
                };
                results
                    .push(exchange.close_for_operator(who, order, |it| self.numbering.id_of(it)));
            }
        }
        Ok(!results.into_iter().collect::<Result<Vec<()>, _>>()?.is_empty())
    }
}
