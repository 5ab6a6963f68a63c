//! The movements that a restore runs again, as they were sent. See `docs/custody.md`.

use crate::Machine;
use crate::movements::Run;
use crate::side_table::{Letter, SIDE_TABLES};
use kestrel_types::{table::Row, *};
use serde::{Deserialize, Serialize};

/// A movement of an abandoned block.
#[derive(Debug)]
pub struct Redone {
    /// Whose reference it has.
    pub sender: AccountId,
    /// What was sent. A deposit stands for one that was reversed, and only uses up its reference.
    pub movement: Movement,
    /// Whether it runs in the new history.
    pub outcome: Result<(), Reject>,
}

impl Redone {
    /// Whether it is a transfer that may run once its payer has the money.
    pub fn waits(&self) -> bool {
        use Reject::*;
        is_transfer(&self.movement)
            && matches!(
                self.outcome,
                Err(MarginShort | StalePrice | LiquidationsPending | WithdrawalsHeld)
            )
    }
}

fn is_transfer(movement: &Movement) -> bool {
    matches!(movement.funds, Funds::Transfer { .. } | Funds::SubAccountTransfer { .. })
}

/// A transfer that a restore could not make, and its sender. Its receiver may have withdrawn the money, which
/// would leave twice if the payer kept a deposit that is sent again.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct WaitingRow(AccountId, Movement);

impl Row for WaitingRow {
    const TABLE: u8 = SIDE_TABLES;
    type Key = (Letter<b't'>, u64);
}

/// Each kind comes after those that it depends on, and a payment outweighs a void in another history.
fn turn(funds: &Funds) -> u8 {
    match funds {
        Funds::Deposit { .. } => 0,
        Funds::RequestWithdrawal { .. } => 2,
        Funds::ConfirmWithdrawal(_) => 3,
        Funds::VoidWithdrawal(_) => 4,
        _ => 1,
    }
}

impl Machine {
    pub(crate) fn redo(&mut self, sender: AccountId, sent: &Movement) {
        if self.run_again(sender, sent).is_err() && is_transfer(sent) {
            let waiting = &mut self.customers.waiting;
            let place = waiting.keys().next_back().map_or(0, |last| last.1 + 1);
            waiting.set((Letter, place), Some(WaitingRow(sender, sent.clone())));
        }
    }

    /// A close's try at them. Once withdrawals are released, no more deposits are to come.
    pub(crate) fn run_waiting_transfers(&mut self) {
        let all = (*self.customers.waiting).clone();
        for (key, WaitingRow(sender, sent)) in &all {
            if self.run_again(*sender, sent).is_ok() {
                self.customers.waiting.set(*key, None);
            }
        }
        if self.customers.waiting.len() == all.len() && self.withdrawals.check(false).is_ok() {
            all.into_keys().for_each(|key| self.customers.waiting.set(key, None));
        }
    }

    fn run_again(&mut self, sender: AccountId, sent: &Movement) -> Result<(), Reject> {
        if self.movements.get(self.known(sender)?, &sent.reference).is_some() {
            return Err(Reject::ReferenceInUse);
        }
        if let Funds::Deposit { account, amount } = sent.funds {
            self.note_movement(sender, sent.clone(), self.known(account)?);
            self.add_recovered(&sent.reference, amount);
        } else {
            let outcome = self.run_referenced(sender, sent, Run::Again);
            self.deliver_arrivals();
            outcome?;
        }
        Ok(())
    }

    /// Tries the movements that this state lacks. It adds to `cleared` the accounts whose orders it has to cancel first.
    pub(crate) fn try_movements(
        &mut self,
        findings: &Findings,
        cleared: &mut Vec<AccountId>,
    ) -> Vec<Redone> {
        let mut all =
            Vec::from_iter(findings.movements.iter().map(|(_, sender, it)| (*sender, it)));
        let is_confirmed =
            std::collections::BTreeSet::from_iter(all.iter().filter_map(|it| match &it.1.funds {
                Funds::ConfirmWithdrawal(named) => Some(named),
                _ => None,
            }));
        // The void of a request that the backup has keeps its place in time, since what follows may need its money.
        all.sort_by_key(|(_, it)| match &it.funds {
            Funds::VoidWithdrawal(named)
                if !is_confirmed.contains(named)
                    && self.customers.requests.get(named.account, &named.reference).is_some() =>
            {
                1
            }
            funds => turn(funds),
        });
        let mut redone = Vec::new();
        for (sender, movement) in all {
            if self
                .movements
                .get(sender, &movement.reference)
                .is_some_and(|it| it.movement == *movement)
            {
                continue;
            }
            if let Some((payer, amount)) = self.cost_of(sender, &movement.funds)
                && self
                    .exchange
                    .account(payer)
                    .is_ok_and(|it| it.open_orders > 0 && it.withdrawable < amount)
            {
                _ = self.run_op(payer, &Op::CancelAll { market: None }, None);
                cleared.push(payer);
            }
            let outcome = self.run_again(sender, movement);
            redone.push(Redone { sender, movement: movement.clone(), outcome });
        }
        redone
    }

    /// Who has to give up how much.
    fn cost_of(&self, sender: AccountId, funds: &Funds) -> Option<(AccountId, Atoms)> {
        match *funds {
            Funds::SubAccountTransfer { sub_account, amount } if amount < Atoms::ZERO => {
                Some((sub_account, -amount))
            }
            Funds::SubAccountTransfer { amount, .. }
            | Funds::Transfer { amount, .. }
            | Funds::RequestWithdrawal { amount, .. } => Some((sender, amount)),
            Funds::ReverseDeposit(ref deposit) => self.unrecovered(deposit).ok(),
            _ => None,
        }
    }
}
