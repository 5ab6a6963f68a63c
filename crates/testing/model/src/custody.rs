//! Withdrawals in two steps and reversals, as `docs/custody.md` gives them, and transfers.

use crate::{Model, accounts::Deferred, exchange::need};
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
                    exchange.check_status(it.account, NoWithdrawals)?;
                }
                self.pending(it)?.state = WithdrawalState::Confirmed(under.clone());
                self.tell_custody(it.clone(), CustodyStepKind::Confirmed { destination, under });
                account = it.account;
            }
            Funds::VoidWithdrawal(ref it) => {
                self.pending(it)?.state = WithdrawalState::Voided(under.clone());
                self.now.exchange.deposit(
                    it.account,
                    it.amount.0,
                    TransferReason::WithdrawalVoided,
                );
                self.tell_custody(it.clone(), CustodyStepKind::Voided { under });
                account = it.account;
            }
            Funds::ReverseDeposit(ref deposit) => account = self.reverse(deposit, under)?,
            Funds::Deposit { account: credited, amount } => {
                self.now.exchange.check_account(credited)?;
                self.recovered.insert(under, amount.0);
                account = credited;
            }
            Funds::Transfer { to, amount } => {
                need(again || self.has_transfers_left(who), Reject::TooManyTransfers)?;
                self.check_customer(to)?;
                need(to != who && self.now.exchange.master(who).is_none(), Reject::NotPermitted)?;
                if !again {
                    self.now.exchange.withdrawals.check(who)?;
                }
                self.pay((!again).then_some(who), [who, to], amount.0, TransferReason::Transfer)?;
            }
            Funds::SubAccountTransfer { sub_account, amount } => {
                need(again || self.has_transfers_left(who), Reject::TooManyTransfers)?;
                need(
                    self.now.exchange.with_sub_accounts(who)[1..].contains(&sub_account),
                    Reject::NotPermitted,
                )?;
                let parties = if amount.0 < 0 { [sub_account, who] } else { [who, sub_account] };
                self.pay(
                    (!again).then_some(who),
                    parties,
                    amount.0.saturating_abs(),
                    TransferReason::SubAccount,
                )?;
            }
            _ => unreachable!("it runs as another operation"),
        }
        self.note_movement(who, sent.clone(), account);
        Ok(())
    }

    pub(crate) fn tell_custody(&mut self, of: RequestedWithdrawal, step: CustodyStepKind) {
        let RequestedWithdrawal { account, reference, amount } = of;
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
        let RequestedWithdrawal { account, reference, amount } = withdrawal.clone();
        if again {
            self.now.exchange.withdrawals.request_again(account, amount.0);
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
        let (block, state) = (self.open_block(), WithdrawalState::Pending);
        let request = WithdrawalRequest { withdrawal, destination: to.clone(), block, state };
        self.now.exchange.withdrawals.requests.insert((account, reference), request);
        Ok(())
    }

    fn pending(&mut self, named: &RequestedWithdrawal) -> Result<&mut WithdrawalRequest, Reject> {
        let mut all = self.now.exchange.withdrawals.requests.values_mut();
        all.find(|it| it.withdrawal == *named && it.state == WithdrawalState::Pending)
            .ok_or(Reject::NotPending)
    }

    /// The account that a deposit credited, and what reversals have yet to recover.
    pub(crate) fn unrecovered(&self, deposit: &Reference) -> Result<(AccountId, i128), Reject> {
        let moved = self.moved_under(VENUE, deposit).ok_or(Reject::UnknownDeposit)?;
        let (Funds::Deposit { amount, .. } | Funds::OpenAccount { deposit: amount, .. }) =
            moved.movement.funds
        else {
            return Err(Reject::UnknownDeposit);
        };
        Ok((moved.account, amount.0 - self.recovered.get(deposit).unwrap_or(&0)))
    }

    fn reverse(&mut self, deposit: &Reference, under: Reference) -> Result<AccountId, Reject> {
        let ((account, due), exchange, mut taken) =
            (self.unrecovered(deposit)?, &mut self.now.exchange, 0);
        for who in exchange.with_sub_accounts(account) {
            let amount =
                exchange.account_info(who).expect("it exists").withdrawable.0.min(due - taken);
            exchange.take_out(who, amount, TransferReason::DepositReversed);
            taken += amount;
        }
        exchange.tell(VENUE, Event::Unrecovered(Atoms(due - taken).into()));
        *self.recovered.entry(deposit.clone()).or_default() += taken;
        let recovered =
            RequestedWithdrawal { account, reference: deposit.clone(), amount: Atoms(taken) };
        self.tell_custody(recovered, CustodyStepKind::Reversed { under });
        Ok(account)
    }

    /// Runs a movement that a restore knows of, and says whether it could. A transfer otherwise waits.
    pub(crate) fn run_again(&mut self, (who, movement): (AccountId, Movement)) -> bool {
        let mut has_run = false;
        if self.now.exchange.check_account(who).is_ok()
            && self.moved_under(who, &movement.reference).is_none()
        {
            has_run = self.step(who, &movement, true).is_ok();
            self.do_what_waits();
        }
        if !has_run && is_transfer(&movement) {
            self.waiting_transfers.push((who, movement));
        }
        has_run
    }

    pub(crate) fn run_waiting_transfers(&mut self) {
        let ran = std::mem::take(&mut self.waiting_transfers)
            .into_iter()
            .filter(|it| self.run_again(it.clone()));
        if ran.count() == 0 && self.now.exchange.withdrawals.check(VENUE).is_ok() {
            self.waiting_transfers.clear();
        }
    }

    fn has_transfers_left(&self, who: AccountId) -> bool {
        let today = self
            .moved_by(who)
            .filter(|it| it.block.0 / DAY_BLOCKS == self.open_block().0 / DAY_BLOCKS);
        today.filter(|it| is_transfer(&it.movement)).count() < TRANSFERS_MAX
    }

    /// A restore is no `sender`.
    fn pay(
        &mut self,
        sender: Option<AccountId>,
        [from, to]: [AccountId; 2],
        amount: i128,
        reason: fn(AccountId) -> TransferReason,
    ) -> Result<(), Reject> {
        let exchange = &mut self.now.exchange;
        need(exchange.withdrawals.owed_by(from) == 0, Reject::WithdrawalsHeld)?;
        if let Some(sender) = sender {
            exchange.check_status(from, NoWithdrawals)?;
            exchange.admit_ops(sender, 1)?;
        }
        exchange.check_can_pay(from, amount)?;
        exchange.credit(from, -amount, reason(to));
        self.deferred.push((to, Deferred::Credit(amount, reason(from))));
        Ok(())
    }
}
