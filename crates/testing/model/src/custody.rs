//! Withdrawals in two steps and reversals, as `docs/operators/customers.md` gives them, and transfers.

use crate::{Model, exchange::check_amount, exchange::need};
use kestrel_types::{AccountStatus::NoWithdrawals, *};

const VENUE: AccountId = AccountId::VENUE;
const TRANSFERS_MAX: usize = 2_000;
const DAY_BLOCKS: u64 = 864_000;

fn is_transfer(movement: &Movement) -> bool {
    matches!(movement.funds, Funds::Transfer { .. } | Funds::SubAccountTransfer { .. })
}

impl Model {
    /// Runs a movement that needs its reference, and tells all but `Done`. A restore runs it `again`.
    pub(crate) fn step(
        &mut self,
        who: AccountId,
        sent: &Movement,
        again: bool,
    ) -> Result<(), Reject> {
        let (under, mut account) = (sent.reference.clone(), who);
        match sent.funds {
            Funds::RequestWithdrawal { amount, ref destination } => {
                self.request_withdrawal(
                    RequestedWithdrawal { account, reference: under, amount },
                    destination,
                    again,
                )?;
            }
            Funds::ConfirmWithdrawal(ref it) => {
                let (destination, exchange) =
                    (self.pending(it)?.destination.clone(), &self.now.exchange);
                if !again {
                    exchange.withdrawals.check(it.account)?;
                    self.check_may_be_paid(it.account, &destination)?;
                } else if who == VENUE {
                    self.count_for_custodys_keys(sent);
                }
                self.pending(it)?.state = WithdrawalState::Confirmed(under.clone());
                match again {
                    true => self.now.exchange.withdrawals.requested_again -= it.amount.0,
                    false => self.tell_custody(
                        it.clone(),
                        CustodyStepKind::Confirmed { destination, under },
                    ),
                }
                account = it.account;
            }
            Funds::VoidWithdrawal(ref it) => {
                self.pending(it)?.state = WithdrawalState::Voided(under.clone());
                self.now.exchange.deposit(
                    it.account,
                    it.amount.0,
                    TransferReason::WithdrawalVoided,
                );
                if !again {
                    self.tell_custody(it.clone(), CustodyStepKind::Voided { under });
                }
                account = it.account;
            }
            Funds::ReverseDeposit(ref deposit) => account = self.reverse(deposit, under, again)?,
            Funds::Deposit { account: credited, amount } => {
                self.now.exchange.check_account(credited)?;
                self.recovered.insert(under, amount.0);
                account = credited;
            }
            Funds::Transfer { to, amount } => {
                need(self.has_transfers_left(who), Reject::TooManyTransfers)?;
                self.check_customer(to)?;
                self.check_takes_gifts(to)?;
                need(to != who && self.now.exchange.master(who).is_none(), Reject::NotPermitted)?;
                self.now.exchange.withdrawals.check(who)?;
                self.pay(who, [who, to], amount.0, TransferReason::Transfer)?;
            }
            Funds::SubAccountTransfer { sub_account, amount } => {
                need(self.has_transfers_left(who), Reject::TooManyTransfers)?;
                self.check_sub_account(who, sub_account)?;
                let parties = if amount.0 < 0 { [sub_account, who] } else { [who, sub_account] };
                self.pay(who, parties, amount.0.saturating_abs(), TransferReason::SubAccount)?;
            }
            _ => unreachable!("it runs as another operation"),
        }
        self.note_movement(who, sent.clone(), account);
        Ok(())
    }

    pub(crate) fn tell_custody(&mut self, of: RequestedWithdrawal, step: CustodyStepKind) {
        let RequestedWithdrawal { account, reference, amount } = of;
        let withdrawals = &mut self.now.exchange.withdrawals;
        if withdrawals.is_repeating {
            return match step {
                CustodyStepKind::Confirmed { .. } => withdrawals.requested_again -= amount.0,
                CustodyStepKind::Requested { .. } | CustodyStepKind::Voided { .. } => {}
                CustodyStepKind::Reversed { .. } => withdrawals.taken_again += amount.0,
            };
        }
        self.now.exchange.tell(
            VENUE,
            Event::CustodyStep(CustodyStep { account, reference, amount, step }.into()),
        );
    }

    fn request_withdrawal(
        &mut self,
        withdrawal: RequestedWithdrawal,
        to: &Destination,
        again: bool,
    ) -> Result<(), Reject> {
        let RequestedWithdrawal { account, amount, .. } = withdrawal;
        if again {
            self.now.exchange.request_again(account, amount.0);
        } else {
            self.now.exchange.check_withdrawing(account, true)?;
            self.check_room(account, amount)?;
            self.now.exchange.admit_ops(account, 1)?;
            let done = self.now.exchange.events.len();
            self.now.exchange.pay_out(account, amount.0, TransferReason::WithdrawalRequested)?;
            self.now.exchange.events.remove(done);
            self.tell_custody(
                withdrawal.clone(),
                CustodyStepKind::Requested { destination: to.clone() },
            );
        }
        self.note_request(withdrawal, to);
        Ok(())
    }

    pub(crate) fn note_request(&mut self, withdrawal: RequestedWithdrawal, to: &Destination) {
        let name = (withdrawal.account, withdrawal.reference.clone());
        let (block, state) = (self.open_block(), WithdrawalState::Pending);
        let request = WithdrawalRequest { withdrawal, destination: to.clone(), block, state };
        self.now.exchange.withdrawals.requests.insert(name, request);
    }

    fn pending(&mut self, named: &RequestedWithdrawal) -> Result<&mut WithdrawalRequest, Reject> {
        let mut all = self.now.exchange.withdrawals.requests.values_mut();
        all.find(|it| it.withdrawal == *named && it.state == WithdrawalState::Pending)
            .ok_or(Reject::NotPending)
    }

    /// The account that a deposit credited, and how much of it no reversal has reported.
    pub(crate) fn unrecovered(&self, deposit: &Reference) -> Result<(AccountId, i128), Reject> {
        let moved = self.moved_under(VENUE, deposit).ok_or(Reject::UnknownDeposit)?;
        let (Funds::Deposit { amount, .. } | Funds::OpenAccount { deposit: amount, .. }) =
            moved.movement.funds
        else {
            return Err(Reject::UnknownDeposit);
        };
        Ok((moved.account, amount.0 - self.recovered.get(deposit).unwrap_or(&0)))
    }

    fn reverse(
        &mut self,
        deposit: &Reference,
        under: Reference,
        again: bool,
    ) -> Result<AccountId, Reject> {
        let ((account, due), exchange) = (self.unrecovered(deposit)?, &mut self.now.exchange);
        let mut family = exchange.with_sub_accounts(exchange.master(account).unwrap_or(account));
        family.sort_by_key(|it| *it != account);
        self.operators.reversers.remove(deposit);
        let rest = exchange.withdrawals.rests.remove(&(account, deposit.clone()));
        exchange.undo_deposit(account, deposit, rest.unwrap_or(due));
        exchange.withdrawals.let_off(account, rest.unwrap_or(0));
        let taken =
            exchange.take_back(&family, rest.unwrap_or(due), TransferReason::DepositReversed);
        let left = rest.unwrap_or(due) - taken;
        exchange.tell(VENUE, Event::Unrecovered(Atoms(left).into()));
        exchange.withdrawals.debts.owe_venue(account, left);
        if left > 0 {
            exchange.withdrawals.rests.insert((account, deposit.clone()), left);
        }
        for &other in family[1..].iter().filter(|_| left > 0 && rest.is_none()) {
            *exchange.withdrawals.debts.sureties.entry(other).or_default() += left;
        }
        exchange.withdrawals.taken_again += taken;
        *self.recovered.entry(deposit.clone()).or_default() += due;
        if due > 0 && !again {
            exchange.withdrawals.taken_again -= due;
            let all =
                RequestedWithdrawal { account, reference: deposit.clone(), amount: Atoms(due) };
            self.tell_custody(all, CustodyStepKind::Reversed { under });
        }
        Ok(account)
    }

    /// Books the money of a `Restore` or a `Retake`.
    pub(crate) fn book_again(&mut self, movements: &[(AccountId, Movement)], paid: &[PaidOut]) {
        let (reversals, others): (Vec<_>, Vec<_>) =
            movements.iter().partition(|it| matches!(it.1.funds, Funds::ReverseDeposit(_)));
        others.into_iter().for_each(|it| self.run_again(it));
        self.now.exchange.cancel_circles_of_customers();
        paid.iter().for_each(|it| self.take_again(it.clone()));
        self.now.exchange.collect_what_is_owed();
        reversals.into_iter().for_each(|it| self.run_again(it));
        self.now.exchange.collect_what_is_owed();
    }

    fn run_again(&mut self, (who, movement): &(AccountId, Movement)) {
        if self.now.exchange.check_account(*who).is_ok()
            && self.moved_under(*who, &movement.reference).is_none()
        {
            if *who == VENUE && matches!(movement.funds, Funds::ReverseDeposit(_)) {
                self.count_for_custodys_keys(movement);
            }
            _ = match is_transfer(movement) {
                true => self.transfer_again(*who, movement),
                false => self.step(*who, movement, true),
            };
        }
    }

    fn transfer_again(&mut self, who: AccountId, sent: &Movement) -> Result<(), Reject> {
        let (payer, receiver, amount, is_internal) = match sent.funds {
            Funds::Transfer { to, amount } => (who, to, amount.0, false),
            Funds::SubAccountTransfer { sub_account, amount } if amount.0 < 0 => {
                (sub_account, who, amount.0.saturating_abs(), true)
            }
            Funds::SubAccountTransfer { sub_account, amount } => {
                self.check_sub_account(who, sub_account)?;
                (who, sub_account, amount.0, true)
            }
            _ => unreachable!("it is a transfer"),
        };
        check_amount(amount).and(self.check_customer(payer))?;
        if !is_internal && self.now.exchange.check_account(receiver).is_err() {
            self.now.exchange.withdrawals.debts.owe_venue(payer, amount);
        } else {
            self.check_customer(receiver).and(need(payer != receiver, Reject::NotPermitted))?;
            self.now.exchange.withdrawals.debts.owe((payer, receiver), amount, is_internal);
        }
        self.note_movement(who, sent.clone(), who);
        Ok(())
    }

    fn check_sub_account(&self, who: AccountId, sub_account: AccountId) -> Result<(), Reject> {
        need(
            self.now.exchange.with_sub_accounts(who)[1..].contains(&sub_account),
            Reject::NotPermitted,
        )
    }

    fn has_transfers_left(&self, who: AccountId) -> bool {
        let today = self
            .moved_by(who)
            .filter(|it| it.block.0 / DAY_BLOCKS == self.open_block().0 / DAY_BLOCKS);
        today.filter(|it| is_transfer(&it.movement)).count() < TRANSFERS_MAX
    }

    fn pay(
        &mut self,
        sender: AccountId,
        [from, to]: [AccountId; 2],
        amount: i128,
        reason: fn(AccountId) -> TransferReason,
    ) -> Result<(), Reject> {
        let exchange = &mut self.now.exchange;
        need(exchange.withdrawals.owed_by(from) == 0, Reject::WithdrawalsHeld)?;
        exchange.check_status(from, NoWithdrawals)?;
        exchange.admit_ops(sender, 1)?;
        self.pay_unchecked([from, to], amount, reason)
    }

    /// Looks only at the money.
    pub(crate) fn pay_unchecked(
        &mut self,
        [from, to]: [AccountId; 2],
        amount: i128,
        reason: fn(AccountId) -> TransferReason,
    ) -> Result<(), Reject> {
        let exchange = &mut self.now.exchange;
        exchange.check_can_pay(from, amount)?;
        exchange.credit(from, -amount, reason(to));
        exchange.credit(to, amount, reason(from));
        exchange.note_away(from, amount);
        exchange.note_away(to, -amount);
        Ok(())
    }
}
