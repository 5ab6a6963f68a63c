//! Sub-accounts and transfers. See `docs/traders/rules.md`.
//!
//! Keys and revocations reach sub-accounts at the close, so that shards can still accept a piece's requests side by
//! side. Money arrives at once, since a price or an order later in its block may depend on it.

use crate::Machine;
use crate::side_table::{Letter, SIDE_TABLES};
use kestrel_types::{table::Row, *};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct NameRow(String);

impl Row for NameRow {
    const TABLE: u8 = SIDE_TABLES;
    type Key = (Letter<b'n'>, AccountId);
}

/// What an account gets at the close.
pub(crate) enum Arrival {
    Money(AccountId, Atoms, TransferReason),
    Key(AccountId, KeyGrant),
    Revocation(AccountId, PublicKey),
    /// The end of the grants and upgrades of an owner's key that has been revoked.
    OwnerGone(crate::keys::KeyRef),
}

/// Checks the name of a sub-account or an agent.
pub(crate) fn check_label(name: &str) -> Result<(), Reject> {
    let is_plain = name.len() <= LABEL_BYTES_MAX && !name.contains(char::is_control);
    if is_plain { Ok(()) } else { Err(Reject::SettingOutOfRange) }
}

impl Machine {
    pub(crate) fn check_no_sub_account(&self, account: AccountId) -> Result<(), Reject> {
        self.exchange.controls().own(account).master.map_or(Ok(()), |_| Err(Reject::NotPermitted))
    }

    pub(crate) fn check_master_of(
        &self,
        master: AccountId,
        account: AccountId,
    ) -> Result<(), Reject> {
        let is_master = self.exchange.controls().own(account).master == Some(master);
        if is_master { Ok(()) } else { Err(Reject::NotPermitted) }
    }

    pub(crate) fn named_sub_accounts(&self, master: AccountId) -> Vec<(AccountId, String)> {
        let named = |id| (id, self.customers.names[&(Letter, id)].0.clone());
        self.exchange.controls().sub_accounts(master).into_iter().map(named).collect()
    }

    pub(crate) fn open_sub_account(&mut self, master: AccountId, name: &str) -> Result<(), Reject> {
        self.exchange.count_op(master)?;
        self.check_no_sub_account(master)?;
        self.check_active(master)?;
        if self.exchange.controls().ceilings(master) != SomeAccountLimits::default() {
            return Err(Reject::AccountRestricted);
        }
        check_label(name)?;
        let others = self.named_sub_accounts(master);
        if name.is_empty() {
            return Err(Reject::SettingOutOfRange);
        } else if others.iter().any(|it| it.1 == name) {
            return Err(Reject::AlreadyInUse);
        } else if others.len() >= SUB_ACCOUNTS_MAX {
            return Err(Reject::TableFull);
        }
        let account = self.exchange.open_sub_account(master)?;
        self.customers.names.set((Letter, account), Some(NameRow(name.into())));
        // It has the master's wallets, so an action that names neither could run in both.
        self.keys.permissions.set(account, Permission::UnboundActions, false)?;
        let keys = self.keys.live(master).map(|(_, grant)| Arrival::Key(account, grant));
        self.customers.arrivals.extend(keys);
        self.emit(master, Event::AccountOpened(account));
        if self.rules().records_masters() {
            self.tell_memo(Memo::SubAccount { account, master });
        }
        Ok(())
    }

    /// Has each sub-account of an account get something at the close.
    pub(crate) fn pass_on(&mut self, master: AccountId, arrival: impl Fn(AccountId) -> Arrival) {
        let sub_accounts = self.exchange.controls().sub_accounts(master);
        self.customers.arrivals.extend(sub_accounts.into_iter().map(arrival));
    }

    pub(crate) fn transfer(
        &mut self,
        [from, to]: [AccountId; 2],
        amount: Atoms,
    ) -> Result<(), Reject> {
        self.check_customer(to)?;
        self.check_takes_gifts(to)?;
        self.check_no_sub_account(from)?;
        if from == to {
            return Err(Reject::NotPermitted);
        }
        self.withdrawals.check(false)?;
        self.send_money([from, from, to], amount, TransferReason::Transfer)
    }

    pub(crate) fn transfer_within(
        &mut self,
        [master, sub_account]: [AccountId; 2],
        amount: Atoms,
    ) -> Result<(), Reject> {
        self.check_master_of(master, sub_account)?;
        let [from, to] =
            if amount < Atoms::ZERO { [sub_account, master] } else { [master, sub_account] };
        let amount = Atoms(amount.0.saturating_abs());
        self.send_money([master, from, to], amount, TransferReason::SubAccount)
    }

    fn send_money(
        &mut self,
        [sender, from, to]: [AccountId; 3],
        amount: Atoms,
        reason: fn(AccountId) -> TransferReason,
    ) -> Result<(), Reject> {
        if self.exchange.owes(from) {
            return Err(Reject::WithdrawalsHeld);
        }
        self.check_active(from)?;
        self.exchange.count_op(sender)?;
        self.exchange.send_transfer(from, amount)?;
        self.emit(sender, Event::Done);
        self.finish_transfer([from, to], amount, reason);
        Ok(())
    }

    /// Call it once the exchange has taken the money from its sender.
    pub(crate) fn finish_transfer(
        &mut self,
        [from, to]: [AccountId; 2],
        amount: Atoms,
        reason: fn(AccountId) -> TransferReason,
    ) {
        self.slow.note_withdrawal(from);
        self.emit(from, Event::Transfer { amount: (-amount).into(), reason: reason(to) });
        match self.rules().credits_transfers_at_once() {
            true => self.receive_money(to, amount, reason(from)),
            false => self.customers.arrivals.push(Arrival::Money(to, amount, reason(from))),
        }
    }

    fn receive_money(&mut self, account: AccountId, amount: Atoms, reason: TransferReason) {
        self.exchange.receive_transfer(account, amount);
        self.emit(account, Event::Transfer { amount: amount.into(), reason });
    }

    /// The transfers that have left one account, and have yet to reach the other.
    pub(crate) fn money_in_transit(&self) -> Atoms {
        let amount = |it: &Arrival| {
            if let Arrival::Money(_, amount, _) = *it { amount } else { Atoms::ZERO }
        };
        self.customers.arrivals.iter().map(amount).sum()
    }

    /// Gives each account what waits for it.
    pub(crate) fn deliver_arrivals(&mut self) {
        while !self.customers.arrivals.is_empty() {
            std::mem::take(&mut self.customers.arrivals)
                .into_iter()
                .for_each(|it| self.deliver(it));
        }
        self.cancel_calls_of_revoked();
        self.cancel_calls_of_blocked();
    }

    fn deliver(&mut self, arrival: Arrival) {
        match arrival {
            Arrival::Money(account, amount, reason) => self.receive_money(account, amount, reason),
            Arrival::Key(account, grant) => self.copy_key(account, grant),
            Arrival::Revocation(account, public) => {
                if let Some((key, _)) = self.keys.find(account, public).filter(|it| !it.1.revoked) {
                    self.end_key(key);
                }
            }
            Arrival::OwnerGone(key) => {
                self.slow.end_what_was_signed(key, &mut self.exchange, &mut self.outbox.open.raw)
            }
        }
    }
}
