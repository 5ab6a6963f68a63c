//! The hold on withdrawals, and those that a restore takes again, as `docs/operators/backups.md` gives them.
//!
//! A movement is its sender, its reference and its contents together, so two histories can use one reference for
//! different movements, and both count. An account that cannot pay at once has its orders cancelled.
//!
//! An account that owes may not give a lasting grant, hand a program over, give one up or announce an upgrade. It may
//! call an existing program with no grant to spend, and the call reverts unless the account is the only one that gains
//! money by it. For that, a program's cash and its account count as one.

use crate::{Model, debts::Debts, exchange::Exchange, exchange::need};
use kestrel_types::*;
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default)]
pub struct Withdrawals {
    hold: Option<WithdrawalHold>,
    pub debts: Debts,
    pub taken_again: i128,
    /// What each account still owes of a deposit whose last reversal fell short. It is part of its debt to the venue.
    pub rests: BTreeMap<(AccountId, Reference), i128>,
    pub two_step: bool,
    pub requests: BTreeMap<(AccountId, Reference), WithdrawalRequest>,
    pub requested_again: i128,
    /// Whether a backup's last entries are running again.
    pub is_repeating: bool,
    /// Who had each program that was handed over in an abandoned block.
    pub givers: BTreeMap<AccountId, AccountId>,
}

impl Withdrawals {
    pub fn inherit(
        &mut self,
        letter: u8,
        key: &mut crate::inherit::Reader,
        value: &mut crate::inherit::Reader,
    ) {
        match letter {
            0 => (self.hold, self.taken_again) = value.next(),
            b'c' => (self.two_step, self.requested_again) = value.next(),
            b'h' => _ = self.givers.insert(key.key(), value.next()),
            b's' => _ = self.debts.sureties.insert(key.key(), value.next()),
            b't' => _ = self.debts.between.insert(key.key(), value.next()),
            b'w' => {
                let name: (AccountId, Reference) = key.key();
                let ((account, reference), (amount, destination, block, state)) =
                    (name.clone(), value.next());
                let withdrawal = RequestedWithdrawal { account, reference, amount };
                self.requests
                    .insert(name, WithdrawalRequest { withdrawal, destination, block, state });
            }
            _ => panic!("no release had customers' rows of kind {letter:#x}"),
        }
    }

    pub fn are_held(&self) -> bool {
        self.hold.is_some()
    }

    pub fn check(&self, who: AccountId) -> Result<(), Reject> {
        need(self.hold.is_none() && self.owed_by(who) == 0, Reject::WithdrawalsHeld)
    }

    pub fn let_off(&mut self, who: AccountId, amount: i128) {
        let owed = self.debts.to_venue.remove(&who).unwrap_or(0);
        self.debts.owe_venue(who, owed - amount);
    }

    pub fn pending(&self) -> impl Iterator<Item = &WithdrawalRequest> {
        self.requests.values().filter(|it| it.state == WithdrawalState::Pending)
    }

    pub fn owed_by(&self, who: AccountId) -> i128 {
        self.debts.with_sureties().get(&who).copied().unwrap_or(0)
    }

    /// An account that owes may add no risk.
    pub fn check_risk(&self, who: AccountId, op: &Op) -> Result<(), Reject> {
        let adds_risk = match op {
            Op::Place { order, .. } => !order.reduce_only,
            Op::Quote(ladder) => ladder.levels() > 0,
            Op::Call(call) => call.grant.spend.0 != 0 || !matches!(call.target, Target::Program(_)),
            Op::Manage { action, .. } => {
                matches!(**action, Manage::HandOver(_) | Manage::Announce(_))
            }
            _ => matches!(
                op,
                Op::Grant { grant: Some(_), .. }
                    | Op::Replace { .. }
                    | Op::Modify(_)
                    | Op::Supersede(_)
            ),
        };
        need(!adds_risk || self.owed_by(who) == 0, Reject::OwesWithdrawal)
    }

    pub fn hold_for_operator(&mut self, held: bool) {
        self.hold = self.hold.or(Some(WithdrawalHold::Operator)).filter(|_| held);
    }

    pub fn hold_for_restore(&mut self, unknown_after: Option<BlockNumber>) {
        if !matches!(self.hold, Some(WithdrawalHold::Restored { unknown_after: Some(_) })) {
            self.hold = Some(WithdrawalHold::Restored { unknown_after });
        }
    }
}

impl Exchange {
    /// Whether an account may withdraw at all, in so many steps.
    pub fn check_withdrawing(&self, who: AccountId, two_step: bool) -> Result<(), Reject> {
        need(self.withdrawals.two_step || !two_step, Reject::NotTwoStep)?;
        need(two_step || !self.withdrawals.two_step, Reject::NeedsDestination)?;
        need(self.master(who).is_none(), Reject::NotPermitted)?;
        self.withdrawals.check(who)?;
        self.check_status(who, AccountStatus::NoWithdrawals)
    }

    pub fn request_again(&mut self, who: AccountId, amount: i128) {
        self.owe_withdrawal(who, amount);
        self.withdrawals.requested_again += amount;
    }

    /// Has an account pay what a debtor owes of reversed deposits.
    pub fn collect_rests(&mut self, who: AccountId, debtor: AccountId) {
        let mut own = self.withdrawals.rests.clone();
        own.retain(|name, _| name.0 == debtor);
        for (name, rest) in own {
            let taken = self.take_back(&[who], rest, TransferReason::DepositReversed);
            self.withdrawals.rests.insert(name, rest - taken);
            self.withdrawals.let_off(debtor, taken);
            self.withdrawals.taken_again += taken;
        }
    }

    pub fn withdrawals_info(&self) -> WithdrawalsInfo {
        let Withdrawals { hold, ref debts, taken_again, two_step, requested_again, .. } =
            self.withdrawals;
        let owed = debts
            .totals()
            .iter()
            .take(PAGE_MAX as usize)
            .map(|(who, it)| (*who, Atoms(*it)))
            .collect();
        let debts = debts.between.iter().map(|(pair, it)| (pair.0, pair.1, Atoms(it.0)));
        let (taken_again, net_deposits) = (Atoms(taken_again), Atoms(self.net_deposits));
        let pending = Atoms(self.withdrawals.pending().map(|it| it.withdrawal.amount.0).sum());
        WithdrawalsInfo {
            hold,
            owed,
            debts: debts.take(PAGE_MAX as usize).collect(),
            taken_again,
            net_deposits,
            two_step,
            pending,
            requested_again: Atoms(requested_again),
        }
    }
}

impl Model {
    pub(crate) fn take_again(&mut self, PaidOut { account, reference, amount }: PaidOut) {
        let requests = &mut self.now.exchange.withdrawals.requests;
        if let Some(request) = requests.get_mut(&(account, reference.clone()))
            && request.withdrawal.amount == amount
            && !matches!(request.state, WithdrawalState::Confirmed(_))
        {
            let (before, under) =
                (request.clone(), "already-paid".parse::<Reference>().expect("it is one"));
            request.state = WithdrawalState::Confirmed(under.clone());
            if before.state == WithdrawalState::Pending {
                self.now.exchange.withdrawals.requested_again -= amount.0;
            } else {
                self.now.exchange.owe_withdrawal(account, amount.0);
            }
            return;
        }
        let is_used = self.moved_under(account, &reference).is_some();
        let exchange = &mut self.now.exchange;
        if exchange.check_account(account).is_err() || is_used {
            return;
        }
        let funds = if account == AccountId::VENUE {
            exchange.take_fees_again(amount.0, self.slow.gas_fees);
            exchange.withdrawals.taken_again += amount.0;
            Funds::WithdrawFees(amount)
        } else {
            exchange.owe_withdrawal(account, amount.0);
            Funds::Withdraw(amount)
        };
        let movement = Movement { reference, funds };
        self.count_for_custodys_keys(&movement);
        self.note_movement(account, movement, account);
    }
}
