//! The movements of abandoned blocks, which a new history makes again. See `docs/operators/customers.md`.
//!
//! None depends on what an account can afford, so it matters little when each comes to light.

use crate::Machine;
use crate::movements::Run;
use crate::restore::debts::{DebtRow, Pair};
use kestrel_types::*;
use std::collections::BTreeMap;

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

impl Machine {
    /// Books the money of abandoned blocks. Gives the accounts that then owe more than before.
    pub(crate) fn book_again(
        &mut self,
        movements: &[(AccountId, Movement)],
        paid: &[PaidOut],
    ) -> Vec<AccountId> {
        let before = BTreeMap::from_iter(self.exchange.owing());
        // A reversal took only what its account had not spent.
        let (reversals, others): (Vec<_>, Vec<_>) =
            movements.iter().partition(|it| matches!(it.1.funds, Funds::ReverseDeposit(_)));
        let debts = others.into_iter().filter_map(|it| self.run_again(it.0, &it.1)).collect();
        self.add_debts(debts);
        paid.iter().for_each(|it| self.take_again(it));
        self.collect_owed();
        reversals.into_iter().for_each(|(sender, it)| _ = self.run_again(*sender, it));
        if self.rules().debts_bind_customers() {
            self.collect_owed();
        }
        let short =
            self.exchange.owing().filter(|(account, owed)| Some(owed) > before.get(account));
        short.map(|it| it.0).collect()
    }

    /// Whether a movement would be made again now.
    pub(crate) fn check_again(&self, sender: AccountId, sent: &Movement) -> Result<(), Reject> {
        if self.movements.get(self.known(sender)?, &sent.reference).is_some() {
            return Err(Reject::ReferenceInUse);
        }
        if let Some(((payer, receiver), amount)) = sent.funds.as_transfer(sender) {
            self.check_customer(payer)?;
            self.known(receiver).map_or(Ok(()), |it| self.check_customer(it))?;
            if payer == receiver {
                return Err(Reject::NotPermitted);
            } else if !(Atoms(1)..=kestrel_exchange::AMOUNT_MAX).contains(&amount) {
                return Err(Reject::AmountOutOfRange);
            }
        }
        match &sent.funds {
            Funds::Deposit { account, .. } => self.known(*account).map(drop),
            Funds::ReverseDeposit(deposit) => self.unrecovered(deposit).map(drop),
            Funds::ConfirmWithdrawal(named) | Funds::VoidWithdrawal(named) => {
                self.customers.requests.find_pending(named).map(drop)
            }
            Funds::SubAccountTransfer { sub_account, amount } if *amount > Atoms::ZERO => {
                self.check_master_of(sender, *sub_account)
            }
            _ => Ok(()),
        }
    }

    /// Gives the debt of a transfer, for the caller to add.
    fn run_again(&mut self, sender: AccountId, sent: &Movement) -> Option<(Pair, DebtRow)> {
        self.check_again(sender, sent).ok()?;
        if let Funds::Deposit { account, amount } = sent.funds {
            self.note_movement(sender, sent.clone(), account);
            self.add_recovered(&sent.reference, amount);
        } else if let Some((pair, amount)) = sent.funds.as_transfer(sender) {
            self.note_movement(sender, sent.clone(), sender);
            let is_internal = matches!(sent.funds, Funds::SubAccountTransfer { .. });
            return Some((pair, DebtRow { amount, is_internal }));
        } else {
            if sender == AccountId::VENUE {
                self.count_for_every_key(sent);
            }
            _ = self.run_referenced(sender, sent, Run::Again);
        }
        None
    }

    pub(crate) fn has_made(&self, (sender, sent): &(AccountId, Movement)) -> bool {
        self.movements.get(*sender, &sent.reference).is_some_and(|it| it.movement == *sent)
    }
}
