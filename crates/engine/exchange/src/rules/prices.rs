//! What the oracle keys do, and the jumps that count at a close.

use crate::state::{Feed, Market, Quote};
use crate::{Engine, Output};
use kestrel_types::*;

impl Engine {
    /// Takes one oracle key's prices. The caller tells of a rejection.
    pub(crate) fn quote_prices(
        &mut self,
        key: KeyId,
        prices: &[(MarketId, Ticks)],
        out: &mut Output,
    ) -> Result<(), Reject> {
        for &(market, price) in prices {
            self.known_market(market)?.check_price(price)?;
        }
        let (time, count) = (self.venue.time, self.counter());
        let has_other_keys = self.has_several_oracles;
        self.reprice(prices.iter().copied(), |market, price| {
            if has_other_keys {
                market.feed.expect_others(Quote { price: market.mark, time });
            }
            market.feed.vote(Vote { key, price, time });
            count(market);
        });
        out.done(AccountId::VENUE);
        Ok(())
    }

    /// Drops a revoked key's prices, and with them any jump that rested on them.
    pub(crate) fn forget_oracle(&mut self, key: KeyId) {
        let has_voted =
            |id: &MarketId| self.market_row(*id).feed.votes.iter().any(|it| it.key == key);
        let (voted, count): (Vec<_>, _) =
            (self.market_ids().filter(has_voted).collect(), self.counter());
        self.reprice(voted.into_iter().map(|id| (id, key)), |market, key| {
            market.feed.votes.retain(|vote| vote.key != key);
            count(market);
        });
    }

    /// Gives a market its last mark.
    pub(super) fn set_final_mark(&mut self, market: MarketId, price: Ticks) {
        let time = self.venue.time;
        self.reprice([(market, price)].into_iter(), |market, price| {
            (market.mark, market.mark_time, market.feed) = (price, time, Feed::default());
            market.status = MarketStatus::Settled;
        });
    }

    /// Makes marks of the jumps that have stood, now that this much more time has passed.
    pub(super) fn let_jumps_stand(&mut self, passed: Millis) {
        let (now, wait) = (self.venue.time, self.guards.jump_wait);
        let (since, counts_expiring) =
            (self.trust_rule().since, self.rules.counts_expiring_votes());
        let age_max = self.venue.limits.price_age_max;
        let stand = |(id, market): (MarketId, &mut Market)| {
            let newest = market.feed.votes.iter().map(|vote| vote.time).max();
            let live = match newest.filter(|it| counts_expiring && *it >= since) {
                Some(newest) => Millis(newest.0.saturating_sub(age_max.0)),
                None => since,
            };
            Some((id, market.feed.stand(market.mark, now, passed, wait, Some(live))?))
        };
        let stood: Vec<_> = self.market_ids().zip(&mut self.markets).filter_map(stand).collect();
        self.reprice(stood.into_iter(), Market::take_mark);
    }

    pub(super) fn hold_further_jumps(&mut self) {
        for id in self.market_ids() {
            let (now, market) = (self.venue.time, self.market_mut(id));
            market.feed.end_close(now, market.status == MarketStatus::Halted);
            if market.feed.jump().is_some() {
                self.note_trust(id);
            }
        }
    }

    /// Notes which orders are older than a market's doubt. Call it at the end of a close.
    pub(super) fn note_lasting_doubt(&mut self, id: MarketId) {
        let now = (self.rules.shares_debt() && !self.is_trusted(id)).then_some(self.last_order());
        let since = &mut self.market_mut(id).last_close.doubted_after;
        *since = now.map(|now| since.unwrap_or(now));
    }

    /// Sets a market's mark from its votes.
    fn counter(&self) -> impl Fn(&mut Market) + use<> {
        let (now, since, guards) = (self.venue.time, self.trust_rule().since, self.guards);
        let (reach, has_other_keys) = (Some(guards.jump), self.has_several_oracles);
        move |market| {
            if let Some(quote) =
                market.feed.count(market.mark, now, since, &guards, reach, has_other_keys)
            {
                market.take_mark(quote);
            }
        }
    }

    /// Changes the prices of some markets, unless they are settled.
    fn reprice<T>(
        &mut self,
        items: impl Iterator<Item = (MarketId, T)> + Clone,
        change: impl Fn(&mut Market, T),
    ) {
        self.block.is_waterfall_due = true;
        self.revalue(|markets| {
            for (id, item) in items.clone() {
                let market = markets.market(id);
                if market.status != MarketStatus::Settled {
                    change(market, item);
                }
            }
        });
        items.for_each(|(id, _)| self.note_trust(id));
    }
}
