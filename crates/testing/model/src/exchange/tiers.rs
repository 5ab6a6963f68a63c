//! Fee tiers, as `docs/traders/rules.md` gives them.

use super::*;

const TIERS_MAX: usize = 31;

impl Exchange {
    pub(super) fn set_tiers(&mut self, tiers: &[FeeRates]) -> Result<(), Reject> {
        let is_valid = |it: &FeeRates| {
            (0..=100_000).contains(&it.taker.0)
                && it.maker.0 <= 100_000
                && tiers.iter().all(|other| i64::from(it.maker.0) + i64::from(other.taker.0) >= 0)
        };
        need(tiers.len() <= TIERS_MAX && tiers.iter().all(is_valid), Reject::SettingOutOfRange)?;
        let all_fit = self.accounts.values().all(|it| usize::from(it.tier.0) <= tiers.len());
        need(all_fit, Reject::AlreadyInUse)?;
        self.tiers = tiers.into();
        Ok(())
    }

    pub(super) fn set_tier(&mut self, who: AccountId, tier: FeeTier) -> Result<(), Reject> {
        self.check_account(who)?;
        need(usize::from(tier.0) <= self.tiers.len(), Reject::SettingOutOfRange)?;
        self.account_mut(who).tier = tier;
        Ok(())
    }

    fn tier(&self, who: AccountId) -> FeeTier {
        self.with_master(who).map(|it| it.tier).find(|it| it.0 > 0).unwrap_or_default()
    }

    pub(super) fn rates(&self, who: AccountId, market: MarketId) -> FeeRates {
        let MarketTerms { maker_fee: mut maker, taker_fee: mut taker, .. } =
            self.market(market).spec.terms;
        let lowest = self.tiers.iter().map(|it| it.taker).fold(taker, Ord::min);
        if let FeeTier(tier @ 1..) = self.tier(who) {
            let own = self.tiers[usize::from(tier) - 1];
            (maker, taker) = (maker.min(own.maker), taker.min(own.taker));
        }
        FeeRates { maker: maker.max(Ppm(-lowest.0)), taker }
    }

    pub fn fees_info(&self, who: Option<AccountId>) -> Option<FeesInfo> {
        let tier = who.map_or(Some(FeeTier(0)), |who| {
            self.check_account(who).ok().map(|()| self.tier(who))
        })?;
        Some(FeesInfo { tier, tiers: self.tiers.clone() })
    }
}
