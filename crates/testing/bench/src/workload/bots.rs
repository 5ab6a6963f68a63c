//! Which makers are bots, and which books those follow.
//!
//! Bots written for Hyperliquid call no programs. So a bot trades on an account of its own, and the
//! calls of its rank still come from the native account of that rank.

use super::{Purpose, Workload, other_market, rng_for, weight};
use crate::scenario::Phase;
use kestrel_types::MarketId;
use std::num::NonZeroU8;

/// Nonces are milliseconds.
const WALLET_ACTIONS_PER_S: f64 = 1_000.0;
/// An account has 64 keys, of which one is its owner and one its token.
const WALLETS_MAX: u8 = 62;
/// A request becomes at most an order, a modification and a cancel.
const REQUEST_ACTIONS_MAX: u32 = 3;

impl Workload {
    /// Each bot has the middle one of an equal stretch of ranks, so that they send about their share.
    pub fn rank_of_bot(&self, bot: u32) -> u32 {
        let (makers, bots) = (u64::from(self.scenario.makers), u64::from(self.scenario.bots()));
        (((2 * u64::from(bot) + 1) * makers - 1) / (2 * bots)) as u32
    }

    /// Whether a bot sends the orders of this rank.
    pub fn has_bot(&self, rank: u32) -> bool {
        let bots = self.scenario.bots();
        let near = (u64::from(rank) * u64::from(bots) / u64::from(self.scenario.makers)) as u32;
        (near..bots.min(near + 2)).any(|bot| self.rank_of_bot(bot) == rank)
    }

    /// The rank whose orders a sender sends, if it is a bot.
    pub fn rank_if_bot(&self, sender: u32) -> Option<u32> {
        sender.checked_sub(self.native_senders()).map(|bot| self.rank_of_bot(bot))
    }

    /// The hot market, and others that are drawn without repeats.
    pub fn books_of(&self, rank: u32) -> Vec<MarketId> {
        let (scenario, phase) = (&self.scenario, &self.scenario.phases[0]);
        let Some(count) = scenario.web_books.checked_sub(1) else { return Vec::new() };
        let mut rng = rng_for(scenario.seed, Purpose::Books, rank.into());
        let weight = |rank| weight(rank as u32, phase.market_skew);
        let ranks = rand::seq::index::sample_weighted(
            &mut rng,
            (scenario.markets - 1).into(),
            weight,
            count.into(),
        );
        let others = ranks
            .expect("every weight is above 0")
            .into_iter()
            .map(|it| other_market(phase.hot_market, it as u16));
        [MarketId(phase.hot_market)].into_iter().chain(others).collect()
    }

    /// The wallets that a rank's bot needs when it is busiest.
    pub fn wallets_of(&self, rank: u32) -> NonZeroU8 {
        let actions_per_s = |(number, phase): (usize, &Phase)| {
            let actions = phase.batch.mean(|ops| ops.min(REQUEST_ACTIONS_MAX).into());
            self.request_rate(number, rank) * phase.burst_factor() * actions
        };
        let most = self.scenario.phases.iter().enumerate().map(actions_per_s).fold(0.0, f64::max);
        let count = ((most / WALLET_ACTIONS_PER_S).ceil() as u8).min(WALLETS_MAX);
        NonZeroU8::new(count).unwrap_or(NonZeroU8::MIN)
    }

    /// About how many operations a rank sends in the whole run.
    pub fn ops_of(&self, rank: u32) -> f64 {
        let phases = self.scenario.phases.iter().enumerate().filter(|(_, it)| it.ops_per_s > 0.0);
        phases
            .map(|(number, it)| it.ops() * self.request_rate(number, rank) / it.requests_per_s())
            .sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;
    use std::collections::BTreeSet;

    #[test]
    fn bots_have_ranks_of_their_own_and_send_about_their_share() {
        for (makers, share) in [(40_000, 0.25), (1_000, 0.9), (31, 0.4), (7, 1.0), (7, 0.0)] {
            let text = format!("makers = {makers}\nweb_share = {share:?}\nweb_books = 5");
            let workload = Workload::new(Scenario::parse(&text).unwrap());
            let ranks =
                Vec::from_iter((0..workload.senders()).filter_map(|it| workload.rank_if_bot(it)));
            assert!((0..makers).filter(|&rank| workload.has_bot(rank)).eq(ranks.iter().copied()));
            let sent = ranks.iter().map(|&rank| workload.ops_of(rank)).sum::<f64>() / 9e6;
            assert!((sent - share).abs() <= share / 3.0, "{sent} for {share}");
            let books = workload.books_of(makers - 1);
            assert_eq!((books[0], BTreeSet::from_iter(&books).len()), (MarketId(0), 5));
        }
    }
}
