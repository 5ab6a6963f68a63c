//! Who may change a firm's kill switches and limits, as `docs/traders/firm-limits.md` gives it.

use crate::{Model, exchange::need};
use kestrel_types::*;

impl Model {
    pub(crate) fn change_firm_limits(
        &mut self,
        who: AccountId,
        account: Option<AccountId>,
        changes: &[FirmChange],
    ) -> Result<(), Reject> {
        let exchange = &mut self.now.exchange;
        if changes != [FirmChange::Blocked(true)] {
            exchange.count_look_at_family(who)?;
        }
        let is_own = account.is_none_or(|it| exchange.with_sub_accounts(who).contains(&it));
        need(exchange.master(who).is_none() && is_own, Reject::NotPermitted)?;
        need((1..=4).contains(&changes.len()), Reject::SettingOutOfRange)?;
        let scope = account.map_or(FirmScope::Family(who), FirmScope::Account);
        let mut limits = exchange.firm_limits(scope).clone();
        let checked = |most: Option<Atoms>| {
            let is_in_range = most.is_none_or(|it| (0..=10_i128.pow(24)).contains(&it.0));
            need(is_in_range, Reject::AmountOutOfRange).map(|()| most)
        };
        for change in changes.iter().cloned() {
            match change {
                FirmChange::Blocked(on) => limits.is_blocked = on,
                FirmChange::OrderMax(most) => limits.order_max = checked(most)?,
                FirmChange::PositionMax(most) => limits.position_max = checked(most)?,
                FirmChange::Markets(markets) => {
                    markets.iter().flatten().try_for_each(|it| exchange.check_market(*it))?;
                    limits.markets = markets;
                }
            }
        }
        exchange.tell(who, Event::Done);
        self.decide(changes.iter().map(|it| crate::late_settings::Matter::of_firm(scope, it)));
        let exchange = &mut self.now.exchange;
        if limits != *exchange.firm_limits(scope) {
            let memo = Memo::FirmLimits { scope, limits: limits.clone() };
            exchange.tell(AccountId::VENUE, Event::Memo(memo.into()));
            self.set_firm_limits(scope, limits);
        }
        Ok(())
    }

    pub(crate) fn set_firm_limits(&mut self, scope: FirmScope, limits: FirmLimits) {
        let blocked = self.now.exchange.set_firm_limits(scope, limits);
        let calls = self.slow.queue.iter().filter(|it| blocked.contains(&it.sender));
        let calls = calls.filter(|it| !matches!(it.call.target, Target::Upgrade(..)));
        self.now.expiries.extend(calls.map(|it| (it.id, Millis(0))));
    }

    pub(crate) fn firm_info(&self, who: AccountId) -> Option<FirmInfo> {
        let exchange = &self.now.exchange;
        exchange.check_account(who).ok()?;
        let own = |it| (it, exchange.firm_limits(FirmScope::Account(it)).clone());
        Some(FirmInfo {
            family: exchange.firm_limits(FirmScope::Family(exchange.head_of(who))).clone(),
            accounts: exchange.with_sub_accounts(who).into_iter().map(own).collect(),
        })
    }
}
