//! Accounts' statuses, ceilings and masters, as `docs/traders/rules.md` gives them.

use super::*;

impl Exchange {
    pub fn master(&self, who: AccountId) -> Option<AccountId> {
        self.account(who).master
    }

    pub(super) fn whose_work(&self, who: AccountId) -> AccountId {
        let who = self.deployers.get(&who).copied().unwrap_or(who);
        self.head_of(who)
    }

    /// Whether an account's customer has had its part, by these counts.
    pub(super) fn is_sated(&self, who: AccountId, counts: &BTreeMap<AccountId, u64>) -> bool {
        counts.get(&self.whose_work(who)).is_some_and(|used| *used >= CUSTOMERS_PART)
    }

    pub fn head_of(&self, who: AccountId) -> AccountId {
        self.master(who).unwrap_or(who)
    }

    /// An account, and then its sub-accounts.
    pub fn with_sub_accounts(&self, who: AccountId) -> Vec<AccountId> {
        self.account_ids()
            .into_iter()
            .filter(|it| *it == who || self.master(*it) == Some(who))
            .collect()
    }

    pub fn are_kin(&self, one: AccountId, other: AccountId) -> bool {
        self.head_of(one) == self.head_of(other)
    }

    pub(super) fn with_master(&self, who: AccountId) -> impl Iterator<Item = &Account> {
        [who].into_iter().chain(self.master(who)).map(|it| self.account(it))
    }

    pub fn own_status(&self, who: AccountId) -> AccountStatus {
        self.account(who).status
    }

    pub fn status(&self, who: AccountId) -> AccountStatus {
        self.with_master(who).map(|it| it.status).max().expect("it has its own")
    }

    /// Refuses an account that has this status, or a stricter one.
    pub fn check_status(&self, who: AccountId, from: AccountStatus) -> Result<(), Reject> {
        need(self.status(who) < from, Reject::AccountRestricted)
    }

    pub(super) fn check_may_place(&self, who: AccountId, order: Order) -> Result<(), Reject> {
        self.check_status(
            who,
            if order.reduce_only { AccountStatus::Frozen } else { AccountStatus::ReduceOnly },
        )?;
        self.check_firm_allows(who, order)
    }

    /// The lower of its own and its master's.
    pub fn ceilings(&self, who: AccountId) -> SomeAccountLimits {
        let all = || self.with_master(who).map(|it| it.ceilings);
        SomeAccountLimits {
            open_orders_max: all().filter_map(|it| it.open_orders_max).min(),
            ops_per_block_max: all().filter_map(|it| it.ops_per_block_max).min(),
        }
    }

    pub fn set_ceilings(&mut self, who: AccountId, ceilings: SomeAccountLimits) {
        self.account_mut(who).ceilings = ceilings;
    }

    pub fn set_status(&mut self, who: AccountId, status: AccountStatus) {
        self.account_mut(who).status = status;
        match status {
            AccountStatus::Active | AccountStatus::NoWithdrawals => {}
            AccountStatus::ReduceOnly => {
                for who in self.with_sub_accounts(who) {
                    self.pull_quotes(who, &[], RemoveReason::Operator);
                    self.clear_leftovers();
                }
            }
            AccountStatus::Frozen => self.cancel_for_operator(who, None),
        }
    }

    pub fn cancel_for_operator(&mut self, who: AccountId, market: Option<MarketId>) {
        for who in self.with_sub_accounts(who) {
            self.cancel_all(who, RemoveReason::Operator, |it| {
                market.is_none_or(|market| market == it)
            });
            self.clear_leftovers();
        }
    }

    pub fn open_sub_account(&mut self, master: AccountId) -> AccountId {
        let who = self.open_account();
        self.account_mut(who).master = Some(master);
        who
    }

    /// What the exchange knows of it.
    pub fn profile(&self, who: AccountId) -> AccountProfile {
        let Account { ceilings, master, .. } = *self.account(who);
        AccountProfile { status: self.status(who), ceilings, master, ..Default::default() }
    }
}
