//! The table of fee tiers, and each account's tier. See `docs/traders/rules.md`.
//!
//! A tier never raises a fee above zero or the market's. So whatever sets money aside for the market's fees
//! needs to know of no tier, and only a fill looks one up.

use super::{ALL_MARKETS, Engine};
use crate::export::Versioned;
use crate::limits::{check, check_fee_tiers};
use kestrel_types::*;
use serde::{Deserialize, Serialize};

/// The table, laid out so that a look-up has no branch.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Vec<FeeRates>", try_from = "Vec<FeeRates>")]
pub struct FeeTable {
    lowest_taker: Ppm,
    last: FeeTier,
    rates: [FeeRates; FEE_TIERS_MAX + 1],
}

impl Default for FeeTable {
    fn default() -> Self {
        Vec::new().try_into().expect("an empty table is valid")
    }
}

impl TryFrom<Vec<FeeRates>> for FeeTable {
    type Error = Reject;

    fn try_from(tiers: Vec<FeeRates>) -> Result<Self, Reject> {
        check_fee_tiers(&tiers)?;
        let mut rates = [FeeRates::NO_DISCOUNT; _];
        rates[1..=tiers.len()].copy_from_slice(&tiers);
        let last = FeeTier(tiers.len() as u8);
        Ok(Self { lowest_taker: FeeRates::lowest_taker(&tiers), last, rates })
    }
}

impl From<FeeTable> for Vec<FeeRates> {
    fn from(table: FeeTable) -> Self {
        table.rates[1..=table.last.0.into()].to_vec()
    }
}

impl FeeTable {
    #[inline(always)]
    pub(crate) fn rates(&self, tier: FeeTier, terms: &MarketTerms) -> FeeRates {
        self.rates[usize::from(tier.0) % self.rates.len()].in_market(terms, self.lowest_taker)
    }
}

impl Engine {
    /// What an account pays in a market. It reads only the account's first cache line.
    #[inline(always)]
    pub(crate) fn fee_rates(&self, account: AccountId, market: MarketId) -> FeeRates {
        let tier = self.shards[account].accounts[account].headroom.fee_tier;
        self.fee_table.rates(tier, self.market_row(market).terms())
    }

    /// The table of fee tiers, and perhaps an account's tier.
    pub fn fees(&self, account: Option<AccountId>) -> Result<FeesInfo, Reject> {
        account.map_or(Ok(()), |it| self.check_account(it))?;
        let tier = account.map(|it| self.tier_of(it)).unwrap_or_default();
        Ok(FeesInfo { tier, tiers: self.fee_table.into() })
    }

    /// The accounts that are not in tier 0, in order.
    pub fn tiered_accounts(&self) -> impl Iterator<Item = (AccountId, FeeTier)> {
        self.fee_tiers.iter().map(|(key, tier)| (key.0, tier.0))
    }

    /// A sub-account without a tier of its own has its master's.
    fn tier_of(&self, account: AccountId) -> FeeTier {
        let stored = |account| self.fee_tiers.get(&(account, ALL_MARKETS)).map(|it| it.0);
        stored(account).or_else(|| stored(self.controls.own(account).master?)).unwrap_or_default()
    }

    pub(crate) fn set_fee_table(&mut self, tiers: &[FeeRates]) -> Result<(), Reject> {
        let table = FeeTable::try_from(tiers.to_vec())?;
        let keeps_all = table.last >= self.fee_table.last
            || self.fee_tiers.values().all(|tier| tier.0 <= table.last);
        check(keeps_all, Reject::AlreadyInUse)?;
        self.fee_table = table;
        Ok(())
    }

    pub(crate) fn set_fee_tier(&mut self, account: AccountId, tier: FeeTier) -> Result<(), Reject> {
        self.check_account(account)?;
        check(tier <= self.fee_table.last, Reject::SettingOutOfRange)?;
        self.fee_tiers.set((account, ALL_MARKETS), Versioned::stored(tier));
        self.note_fee_tier(account);
        Ok(())
    }

    /// Call it when an account's tier may have changed, which no undoing does.
    pub(crate) fn note_fee_tier(&mut self, account: AccountId) {
        for member in self.controls.with_sub_accounts(account) {
            self.shards[member].accounts[member].headroom.fee_tier = self.tier_of(member);
        }
    }
}
