//! Finds the funds in which an account has shares, by the rows that the library's `Fund` keeps.
//!
//! Any program can write such rows, so only those are holdings that the account has chosen to deal with.
//! A closing would strand the shares, so it heeds the other funds too, unless the operator has paused them.

use super::SlowLane;
use crate::account_lists::{AccountLists, ListRow};
use kestrel_abi::fund::{ASIDE_TAG, BALANCES_TAG, CHARTER_TAG};
use kestrel_types::{
    AccountId, PAGE_MAX, Tie, TieKind,
    funds::{Held, HoldingsPage},
};

/// The first programs to which each account has had a call queued, from rules 5 on. From rules 8 on, a program has
/// those that it has paid into.
pub(super) type Called = AccountLists<0x96, 256>;
pub(super) type CalledRow = ListRow<0x96>;

impl SlowLane {
    fn has_chosen(&self, account: AccountId, program: AccountId) -> bool {
        self.called.of(account).contains(&program) || self.deployer(program) == account
    }

    /// Whether an account has called or deployed a program, or the venue cannot tell.
    pub(super) fn may_have_chosen(&self, account: AccountId, program: AccountId) -> bool {
        self.has_chosen(account, program)
            || self.called.is_full(account)
            || !self.snapshot.owners.read().rows.contains_key(&program)
    }

    pub(super) fn is_fund(&self, program: AccountId) -> bool {
        self.storage(program, &[CHARTER_TAG]).is_some()
    }

    /// Those in one of a holder's rows.
    pub(super) fn shares(&self, holder: AccountId, fund: AccountId, tag: u8) -> i128 {
        let [a, b, c, d] = holder.0.to_le_bytes();
        let row = self.storage(fund, &[tag, a, b, c, d]).and_then(|it| it[..].try_into().ok());
        row.map_or(0, i128::from_le_bytes)
    }

    pub(super) fn all_shares(&self, holder: AccountId, fund: AccountId) -> i128 {
        self.shares(holder, fund, BALANCES_TAG).saturating_add(self.shares(holder, fund, ASIDE_TAG))
    }

    /// An account's shares in the first [`PAGE_MAX`] programs from this one on.
    pub fn holdings(&self, holder: AccountId, from: AccountId) -> HoldingsPage {
        let mut ids = Vec::from_iter(
            self.snapshot.programs.read().ids_from(from).take(PAGE_MAX as usize + 1),
        )
        .into_iter();
        let shares_in = |fund| {
            let shares = if self.is_fund(fund) { self.all_shares(holder, fund) } else { 0 };
            (shares > 0 && self.may_have_chosen(holder, fund)).then(|| Held {
                fund,
                shares,
                is_chosen: self.has_chosen(holder, fund),
            })
        };
        let shares = ids.by_ref().take(PAGE_MAX as usize).filter_map(shares_in).collect();
        HoldingsPage { shares, next: ids.next() }
    }

    /// What some accounts have in programs, in order. It looks at every program.
    pub fn ties(&self, accounts: &[AccountId]) -> Vec<Tie> {
        let mut ties = Vec::new();
        let mut note = |account, kind, with| ties.push(Tie { account, kind, with });
        let programs = Vec::from_iter(self.snapshot.programs.read().ids_from(AccountId(0)));
        for program in programs {
            let (is_fund, owner) =
                (self.is_fund(program), self.ownership(program).and_then(|it| it.owner));
            for &account in accounts {
                if owner == Some(account) {
                    note(account, TieKind::Ownership, program);
                }
                let is_chosen = self.may_have_chosen(account, program);
                let is_heeded = is_chosen || !self.stays.paused.contains(&program);
                if !is_fund && is_chosen {
                    note(account, TieKind::Calls, program);
                } else if is_fund && is_heeded && self.all_shares(account, program) > 0 {
                    note(account, TieKind::Shares, program);
                }
            }
        }
        let memory = self.snapshot.memory.read();
        for (account, deployer) in memory.depositors().filter(|it| accounts.contains(&it.0)) {
            note(account, TieKind::Memory, deployer);
        }
        ties.sort();
        ties
    }

    /// Whether a master or one of its sub-accounts, which are among `family`, has a call in the queue.
    pub fn has_queued_calls(&self, master: AccountId, family: &[AccountId]) -> bool {
        self.queue.calls_of(&[master].into()).any(|it| family.contains(&it.sender))
    }
}
