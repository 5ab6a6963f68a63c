//! Firms' kill switches and limits, as `docs/traders/firm-limits.md` gives them.

use super::*;

impl Exchange {
    pub fn firm_limits(&self, scope: FirmScope) -> &FirmLimits {
        match scope {
            FirmScope::Account(who) => &self.account(who).own_limits,
            FirmScope::Family(master) => &self.account(master).family_limits,
        }
    }

    /// Its own, and its family's.
    fn binding(&self, who: AccountId) -> [&FirmLimits; 2] {
        [FirmScope::Account(who), FirmScope::Family(self.head_of(who))]
            .map(|it| self.firm_limits(it))
    }

    pub fn check_unblocked(&self, who: AccountId) -> Result<(), Reject> {
        need(self.binding(who).iter().all(|it| !it.is_blocked), Reject::Blocked)
    }

    pub(super) fn check_may_open(&self, who: AccountId, market: MarketId) -> Result<(), Reject> {
        self.check_unblocked(who)?;
        let mut lists = self.binding(who).into_iter().flat_map(|it| &it.markets);
        need(lists.all(|it| it.contains(&market)), Reject::MarketNotAllowed)
    }

    fn is_worth_at_most(&self, market: MarketId, lots: i128, most: Option<Atoms>) -> bool {
        let market = self.market(market);
        most.is_none_or(|most| market.value(lots, market.mark) <= most.0)
    }

    pub(super) fn check_firm_allows(&self, who: AccountId, order: Order) -> Result<(), Reject> {
        if order.reduce_only {
            return self.check_unblocked(who);
        }
        self.check_may_open(who, order.market)?;
        let lots = i128::from(order.lots.0).min((1 << 36) - 1);
        let fits = |it: &FirmLimits| self.is_worth_at_most(order.market, lots, it.order_max);
        need(self.binding(who).into_iter().all(fits), Reject::OrderTooLarge)
    }

    /// Whether an account may have so many lots on one side, beside those of the rest of its family.
    pub(super) fn firm_allows_position(
        &self,
        (who, market): (AccountId, MarketId),
        lots: i128,
        others: i128,
    ) -> bool {
        let [own, family] = self.binding(who);
        self.is_worth_at_most(market, lots, own.position_max)
            && self.is_worth_at_most(market, lots + others, family.position_max)
    }

    pub fn count_look_at_family(&mut self, who: AccountId) -> Result<(), Reject> {
        let family = self.with_sub_accounts(self.head_of(who));
        self.admit_ops(who, family.into_iter().map(|it| 1 + self.stake_count(it) / 8).sum())
    }

    /// Gives the accounts that were not blocked, and now are.
    pub fn set_firm_limits(&mut self, scope: FirmScope, limits: FirmLimits) -> Vec<AccountId> {
        let mut members = self.with_sub_accounts(scope.account());
        members.retain(|it| self.check_unblocked(*it).is_ok());
        match scope {
            FirmScope::Account(who) => self.account_mut(who).own_limits = limits,
            FirmScope::Family(master) => self.account_mut(master).family_limits = limits,
        }
        let mut blocked = Vec::new();
        for who in members {
            if self.check_unblocked(who).is_err() {
                self.cancel_all(who, RemoveReason::Firm, |_| true);
                blocked.push(who);
            } else {
                for market in self.market_ids() {
                    if self.check_may_open(who, market).is_err() {
                        self.pull_quotes(who, &[market], RemoveReason::Firm);
                    }
                }
            }
            self.clear_leftovers();
        }
        blocked
    }
}
