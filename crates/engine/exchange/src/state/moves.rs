//! Who has to hear that a market has changed.
//!
//! Drift tells every account at once and for nothing, but brings the next look at each one nearer. A
//! market that has moved far, or that few use, tells its own users instead. Either keeps every bound
//! true, so the choice changes no result.

use super::ShardMut;
use super::headroom::Drift;
use super::market::Valuation;
use super::watch::Watch;
use super::{AccountShard, Engine, Market, StakeId};
use crate::HINT_DISTANCE;
use kestrel_types::*;

/// How many stakes join their markets' lists at a time.
const NEW_USERS_MAX: usize = 64;

/// The stakes with an order, a position or a setting in one market.
#[derive(Default)]
pub struct Users {
    /// All of them, and some that were.
    stakes: Vec<StakeId>,
    /// The stakes that had to be examined when they were last told. It fades with each move.
    looks: u64,
}

impl AccountShard {
    /// Call it when a stake has come to be held.
    #[inline]
    pub(super) fn note_user(&mut self, id: StakeId) {
        if !self.stakes.set_user(id, true) {
            self.new_users.push((self.stakes.key(id).1, id));
            if self.new_users.len() == NEW_USERS_MAX {
                self.list_users();
            }
        }
    }

    /// The ends of the markets' lists are seldom in the cache. Together, their misses overlap.
    #[cold]
    fn list_users(&mut self) {
        self.new_users
            .iter()
            .for_each(|it| kestrel_book::prefetch(&self.users[usize::from(it.0.0)]));
        for (market, id) in self.new_users.drain(..) {
            self.users[usize::from(market.0)].stakes.push(id);
        }
    }
}

impl Engine {
    /// Brings every bound and alarm up to date, given what the changed markets were before.
    pub(super) fn spread_moves(&mut self, before: &[(MarketId, Valuation)]) {
        let moved = |(id, old): &(MarketId, Valuation)| Drift::between(old, self.market_row(*id));
        let mut moves: Vec<_> = before.iter().map(|it| (it.0, &it.1, moved(it))).collect();
        // Of a market that changed twice, only the first state is in any bound.
        moves.sort_by_key(|it| it.0);
        moves.dedup_by_key(|it| it.0);
        moves.retain(|it| it.2 > Drift::default());
        moves.sort_by_key(|it| std::cmp::Reverse(it.2));
        for &(id, old, _) in &moves {
            if old.terms != *self.market_row(id).terms() {
                self.markets.allow_for_terms(id);
            }
        }

        self.shards.all_mut().iter_mut().for_each(AccountShard::list_users);
        // What it costs to tell the users of the furthest few, and leave the rest to drift.
        let drift = |told: usize| moves.get(told).map_or(Drift::default(), |it| it.2);
        let drifting =
            self.shards.iter().map(|it| it.held_stakes.saturating_sub(it.watch.alarms.on_levels));
        let drifting: u64 = drifting.sum();
        let (mut told, mut least, mut users) = (0, drift(0).cost(drifting), 0);
        for (&(id, ..), count) in moves.iter().zip(1..) {
            for shard in self.shards.all_mut().iter_mut() {
                let Users { stakes, looks } = &mut shard.users[usize::from(id.0)];
                *looks -= looks.div_ceil(8);
                users += stakes.len() as u64 + *looks;
            }
            (least, told) = (least, told).min((users + drift(count).cost(drifting), count));
            if users >= least {
                break;
            }
        }
        let olds =
            moves[..told].iter().map(|&(id, old, _)| (id, old.of(self.market_row(id).clone())));
        let olds: Vec<_> = olds.collect();
        self.each_shard(least as usize + moves.len(), |mut shard| {
            shard.forget_solvencies();
            let Watch { alarms, doubted, .. } = &mut shard.own.watch;
            for &(id, ..) in &moves {
                alarms.ring_levels(id, shard.common.market_row(id), |it| doubted.set(it, true));
            }
            shard.watch.has_doubts = true;
            shard.watch.end_excuses(false);
            olds.iter().for_each(|(id, was)| shard.tell_users(*id, was));
        });
        self.markets.drift = self.markets.drift.then(drift(told));
    }
}

impl ShardMut<'_> {
    fn tell_users(&mut self, id: MarketId, was: &Market) {
        let mut users = std::mem::take(&mut self.users[usize::from(id.0)].stakes);
        users.retain(|&stake| {
            let is_held = self.stakes.is_held(stake);
            self.stakes.set_user(stake, is_held);
            is_held
        });
        let (is, mut looks) = (self.common.market_row(id), 0);
        for group in users.chunks(2 * HINT_DISTANCE) {
            self.stakes.prefetch_all(group.iter().copied());
            group.iter().for_each(|&stake| self.prefetch_account(self.stakes.key(stake).0));
            looks += group.iter().map(|&stake| self.tell_user(stake, was, is)).sum::<usize>();
        }
        let kept = &mut self.users[usize::from(id.0)];
        (kept.stakes, kept.looks) = (users, looks as u64);
    }

    /// Returns how many stakes must now be examined.
    fn tell_user(&mut self, id: StakeId, was: &Market, is: &Market) -> usize {
        let slot = self.slot(id);
        let bounds = match slot.stake.position.isolated {
            true => None,
            false => self.revalue_headroom(slot.account, &slot.stake, [was, is]),
        };
        if slot.stake.position.lots == 0 || self.watch.alarms.is_on_levels(slot.account) {
            return 0;
        }
        let safe = bounds.and_then(|it| self.safe_with(it));
        if let Some(drift) = safe.filter(|_| !self.watch.failing.has(slot.account)) {
            self.own.watch.alarms.set_drift(slot.account, self.common.markets.drift.then(drift));
            return 0;
        }
        self.watch.suspect(slot.account);
        self.stakes_of[slot.account].held()
    }
}

#[cfg(test)]
mod tests {
    use crate::{Exchange, Output};
    use kestrel_types::*;

    #[test]
    fn the_bounds_of_an_idle_account_do_not_grow_with_the_prices_that_pass() {
        const DEPOSIT: Atoms = Atoms(10_000_000_000);
        for rules in Rules::supported() {
            let (mut exchange, out) = (Exchange::new(Millis(0)), &mut Output::default());
            exchange.set_rules(rules);
            for name in ["THIN", "BUSY"] {
                let (name, terms) = (name.into(), MarketTerms::default());
                let spec = MarketSpec { name, tick_value: 1_000_000, lot_decimals: 0, terms };
                let listing = Admin::ListMarket { spec, mark: Ticks(100) };
                exchange.apply(AccountId::VENUE, &Op::Admin(listing.into()), out);
            }
            for market in [0, 1, 1, 1, 1, 1, 1, 1, 1].map(MarketId) {
                let account = exchange.open_account().unwrap();
                exchange.credit(account, DEPOSIT, TransferReason::Deposit, out).unwrap();
                let (client_id, side, tif) = (ClientOrderId(1), Side::Buy, TimeInForce::PostOnly);
                let (price, lots, reduce_only) = (Ticks(50), Lots(1), false);
                let bid = Order { client_id, market, side, price, lots, tif, reduce_only };
                exchange.apply(account, &Op::place(bid), out);
            }
            // The thin market tells its one user, and the busy one adds drift.
            let prices = [[115, 101], [100, 100]]
                .map(|[thin, busy]| vec![(MarketId(0), Ticks(thin)), (MarketId(1), Ticks(busy))]);
            for prices in prices.map(Op::SetPrices).iter().cycle().take(10_000) {
                exchange.apply(AccountId::VENUE, prices, out);
            }
            let idle = &exchange.shards[AccountId(1)].accounts[AccountId(1)];
            assert_eq!(idle.open_orders, 1);
            assert!(idle.headroom.exposed_at_most < DEPOSIT, "under rules {rules}");
        }
    }
}
