//! Whether marks are recent enough for money to depend on them.
//!
//! Between closes marks only get newer, so the oldest as of the last close bounds them all. While that one is
//! fresh, no check looks at a market or a stake.

use super::{Exchange, Market, Pool, StakeId};
use kestrel_types::*;

impl Exchange {
    #[inline]
    fn is_recent(&self, time: Millis) -> bool {
        self.venue.time.0.saturating_sub(time.0) <= self.venue.limits.price_age_max.0
    }

    /// A final price is fresh for ever.
    pub(crate) fn is_fresh(&self, market: &Market) -> bool {
        self.is_recent(market.mark_time) || market.status == MarketStatus::Settled
    }

    pub(crate) fn note_oldest_mark(&mut self) {
        let unsettled = self.markets.iter().filter(|market| market.status != MarketStatus::Settled);
        self.marks_since = unsettled.map(|market| market.mark_time).fold(self.venue.time, Ord::min);
    }

    /// A stale mark stops orders in an open market, and the holders of any other.
    pub(crate) fn markets_that_need_a_mark(&self) -> impl Iterator<Item = &Market> {
        self.markets.iter().filter(|market| match market.status {
            MarketStatus::Open => true,
            MarketStatus::Settled => false,
            _ => market.open_interest > Lots::ZERO,
        })
    }

    /// The names of the markets whose mark is stale while they are open or held.
    pub fn stale_markets(&self) -> impl Iterator<Item = &str> {
        let stale = self.markets_that_need_a_mark().filter(|market| !self.is_fresh(market));
        stale.map(|market| market.spec.name.as_str())
    }

    /// Whether each of a pool's positions has a fresh mark.
    pub(crate) fn is_priced(&self, pool: Pool) -> bool {
        let is_blind = |market, id| {
            !self.is_fresh(self.market_row(market))
                && self.position(id).lots != 0
                && self.pool_of(id) == pool
        };
        match pool {
            _ if self.is_recent(self.marks_since) => true,
            Pool::Isolated(id) => !is_blind(self.slot(id).market, id),
            Pool::Cross(account) => !self.stakes_of[account.0 as usize]
                .0
                .iter()
                .any(|&(market, id)| is_blind(market, id)),
        }
    }

    /// Whether an account exists, and its cross equity rests on a stale mark.
    pub fn has_stale_position(&self, account: AccountId) -> bool {
        self.check_account(account).is_ok() && !self.is_priced(Pool::Cross(account))
    }

    /// Whether a stake's market has a fresh mark, and its pool is priced.
    #[inline]
    pub(crate) fn can_price(&self, stake: StakeId) -> bool {
        self.is_recent(self.marks_since)
            || self.is_fresh(self.market_row(self.slot(stake).market))
                && self.is_priced(self.pool_of(stake))
    }
}
