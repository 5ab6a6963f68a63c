//! The one rule for how far a mark can be trusted, and what a position counts for without one.
//!
//! Margin is kept at the last marks. A position on a doubted mark has a [`Doubt`] besides, which
//! grows with its size. Money leaves a pool, and risk enters it, as if the worst were true; it is
//! liquidated only if no price that was really seen would save it. See `docs/traders/rules.md`.

use super::{AccountShard, Common, Reads, Shard, ShardMut};
use super::{Engine, Market, Pool, Position, Stake, StakeId, Standing, Venue};
use crate::limits::check;
use crate::math::{self, MILLION};
use kestrel_types::*;
use std::collections::BTreeSet;

/// Programs may price on an equity that is this many times its doubt.
const EQUITY_PER_SLIGHT_DOUBT: i128 = 1_000;

/// A mark's doubt grows by the guard for each of these that it has been stale.
const DOUBT_PERIOD: Millis = Millis(3_600_000);
/// However old a mark is, the true price is taken to be at most this many times as high.
const RISE_MAX: i64 = 10;

/// How far true equity could be below and above equity at the marks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Doubt {
    pub loss: Atoms,
    pub gain: Atoms,
}

impl std::iter::Sum for Doubt {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |a, b| Self { loss: a.loss + b.loss, gain: a.gain + b.gain })
    }
}

impl Doubt {
    /// Whether it is too small to matter in a valuation, as dust's is.
    pub fn is_slight(&self, equity: Atoms) -> bool {
        (self.loss + self.gain).0 * EQUITY_PER_SLIGHT_DOUBT <= equity.0.max(0)
    }

    /// Lowers what an account is told that it can withdraw.
    pub fn withhold(&self, account: &mut AccountInfo) {
        let free = account.equity - self.loss - account.initial_margin;
        account.withdrawable = account.withdrawable.min(free.max(Atoms::ZERO));
    }
}

/// A pool's totals, and what its doubted positions gain at the most favourable prices seen.
#[derive(Clone, Copy)]
pub struct Judged {
    pub at_marks: Standing,
    gain: Atoms,
    /// How much less its shorts' maintenance and backstop margins are at the lowest prices seen.
    relief: [Atoms; 2],
}

impl Judged {
    pub fn is_below_maintenance(&self) -> bool {
        self.at_marks.equity + self.gain < self.at_marks.maintenance - self.relief[0]
    }

    pub fn is_failing(&self) -> bool {
        self.at_best().is_failing()
    }

    /// The equity and the backstop margin by which it fails.
    pub fn at_best(&self) -> Standing {
        let backstop = self.at_marks.backstop - self.relief[1];
        Standing { backstop, ..Standing::of_collateral(self.at_marks.equity + self.gain) }
    }

    /// Whether any price seen is better for it than the marks.
    pub fn is_in_doubt(&self) -> bool {
        self.gain != Atoms::ZERO || self.relief[1] != Atoms::ZERO
    }

    pub fn is_bankrupt(&self) -> bool {
        self.at_marks.equity + self.gain < Atoms::ZERO
    }
}

/// All of a doubted market that a position's doubt depends on: trust, mark and plausible prices.
pub type Doubted = (Trust, Ticks, [Ticks; 2]);

/// The rule as of one moment, for the live exchange and for the boundary's view alike.
#[derive(Clone, Copy)]
pub struct TrustRule {
    /// Prices from this time on are recent.
    pub since: Millis,
    doubt: Ppm,
    rules: Rules,
}

impl TrustRule {
    #[inline]
    pub fn new(venue: &Venue, guards: &Guards, rules: Rules) -> Self {
        let since = Millis(venue.time.0.saturating_sub(venue.limits.price_age_max.0));
        Self { since, doubt: guards.doubt, rules }
    }

    #[inline]
    fn is_stale(&self, market: &Market) -> bool {
        market.mark_time < self.since && market.status != MarketStatus::Settled
    }

    #[inline]
    pub fn trust(&self, market: &Market) -> Trust {
        match market.status {
            MarketStatus::Halted => Trust::Halted,
            _ if market.feed.jump().is_some() => Trust::Jumping,
            _ if self.is_stale(market) => Trust::Stale,
            _ => Trust::Fresh,
        }
    }

    /// Whether its doubt is a jump from a recent mark, and so is over or lasting within seconds.
    pub fn is_brief(&self, market: &Market) -> bool {
        self.trust(market) == Trust::Jumping && !self.is_stale(market)
    }

    /// The rule that doubts a mark only in favour of prices that were really seen.
    pub fn without_guesses(self) -> Self {
        Self { doubt: Ppm(0), ..self }
    }

    /// The lowest and the highest that the true price plausibly is.
    pub fn plausible(&self, market: &Market) -> [Ticks; 2] {
        let trust = self.trust(market);
        if trust == Trust::Fresh {
            return [market.mark; 2];
        }
        let rivals = market.feed.rivals(trust == Trust::Halted);
        let (low, high) =
            rivals.fold((market.mark, market.mark), |(low, high), it| (low.min(it), high.max(it)));
        let kept = MILLION - self.doubt_in(market);
        let low = math::floor(i128::from(low.0) * i128::from(kept), MILLION);
        let high =
            math::ceil(i128::from(high.0) * i128::from(MILLION), kept.max(MILLION / RISE_MAX));
        [low, high].map(|price| Ticks(price.min(market.price_max().0.into()) as u32))
    }

    /// How wrong a doubted mark is taken to be, in millionths.
    fn doubt_in(&self, market: &Market) -> i64 {
        let stale_for = self.since.0.saturating_sub(market.mark_time.0);
        let periods = if self.rules.are_frozen() { 0 } else { stale_for / DOUBT_PERIOD.0 };
        i64::from(self.doubt.0).saturating_mul(1 + periods as i64).min(MILLION)
    }

    /// The doubt of a position that shows this profit at the mark.
    pub fn doubt(&self, market: &Market, lots: i64, profit: Atoms) -> Doubt {
        let at_mark = market.value(lots, market.mark);
        let [a, b] = self.plausible(market).map(|price| market.value(lots, price) - at_mark);
        let doubts_entry =
            market.status == MarketStatus::Halted && !self.rules.counts_losses_from_marks();
        let undone = if doubts_entry { -profit } else { Atoms::ZERO };
        Doubt { loss: -a.min(b).min(undone), gain: a.max(b).max(undone) }
    }

    /// The doubt of the cross positions that an account lists.
    pub fn doubt_of(&self, account: &AccountInfo, markets: &[Market]) -> Doubt {
        let held = account.positions.iter().filter(|it| it.lots.0 != 0 && it.isolated.is_none());
        held.map(|it| {
            self.doubt(&markets[usize::from(it.market.0)], it.lots.0, it.unrealised + it.funding)
        })
        .sum()
    }
}

impl Engine {
    pub(crate) fn doubted_positions(&self, pool: Pool) -> impl Iterator<Item = (StakeId, &Market)> {
        self.shards[pool].doubted_positions(pool, &self.common)
    }

    /// Call it after changing anything that one market's trust or plausible prices depend on.
    pub(crate) fn note_trust(&mut self, id: MarketId) {
        let (rule, market) = (self.trust_rule(), self.market_row(id));
        let trust = rule.trust(market);
        let new = (trust != Trust::Fresh).then(|| (trust, market.mark, rule.plausible(market)));
        match (self.markets.doubted.binary_search_by_key(&id, |it| it.0), new) {
            (Err(_), None) => return,
            (Ok(at), Some(new)) if self.markets.doubted[at].1 == new => return,
            (Ok(at), Some(new)) => self.markets.doubted[at].1 = new,
            (Ok(at), None) => _ = self.markets.doubted.remove(at),
            (Err(at), Some(new)) => self.markets.doubted.insert(at, (id, new)),
        }
        let market = self.market_row(id);
        let loss = |price| market.lot_value(market.mark).abs_diff(market.lot_value(price));
        let losses = new.map_or([0; 2], |it| it.2.map(loss));
        self.markets.lot_doubts[usize::from(id.0)] = losses;
        self.shards.all_mut().iter_mut().for_each(|it| it.watch.end_excuses(new.is_none()));
        self.markets.doubt_version += 1;
    }

    /// Call it after changing the time, the limits or the guards.
    pub(crate) fn note_all_trust(&mut self) {
        self.market_ids().for_each(|market| self.note_trust(market));
    }

    /// A stale mark stops orders in an open market, and burdens the holders of any other.
    pub(crate) fn markets_that_need_a_mark(&self) -> impl Iterator<Item = &Market> {
        self.markets.iter().filter(|market| match market.status {
            MarketStatus::Open => true,
            MarketStatus::Settled => false,
            _ => market.open_interest > Lots::ZERO,
        })
    }

    /// The names of the markets whose mark is stale while they are open or held.
    pub fn stale_markets(&self) -> impl Iterator<Item = &str> {
        let rule = self.trust_rule();
        let stale = self.markets_that_need_a_mark().filter(move |market| rule.is_stale(market));
        stale.map(|market| market.spec.name.as_str())
    }

    /// The names of the markets in which a wild price waits to stand.
    pub fn jumping_markets(&self) -> impl Iterator<Item = &str> {
        let jumping = self.markets.iter().filter(|market| market.feed.jump().is_some());
        jumping.map(|market| market.spec.name.as_str())
    }

    /// The keys that have stopped pricing a market which they share with others.
    pub fn silent_oracles(&self) -> BTreeSet<KeyId> {
        let (since, feeds) = (self.trust_rule().since, self.markets_that_need_a_mark());
        let shared = feeds.map(|market| &market.feed.votes).filter(|votes| votes.len() > 1);
        shared.flatten().filter(|vote| vote.time < since).map(|vote| vote.key).collect()
    }
}

impl Common {
    #[inline]
    pub(crate) fn trust(&self, market: &Market) -> Trust {
        self.trust_rule().trust(market)
    }

    #[inline]
    pub(crate) fn trust_rule(&self) -> TrustRule {
        TrustRule::new(&self.venue, &self.guards, self.rules)
    }

    #[inline(always)]
    pub(crate) fn is_trusted(&self, market: MarketId) -> bool {
        self.markets.doubted.is_empty() || self.is_fresh(market)
    }

    #[inline(never)]
    fn is_fresh(&self, market: MarketId) -> bool {
        self.trust(self.market_row(market)) == Trust::Fresh
    }

    pub(crate) fn is_any_jumping(&self) -> bool {
        self.markets.doubted.iter().any(|it| it.1.0 == Trust::Jumping)
    }

    /// Whether any doubted market has seen another price than its mark. In a mere outage none has.
    pub(crate) fn has_rival_prices(&self) -> bool {
        let mut markets = self.markets.doubted.iter().map(|it| self.market_row(it.0));
        markets.any(|it| it.risk.last_fresh != it.mark || it.feed.rivals(false).next().is_some())
    }
}

impl AccountShard {
    /// A pool's positions on doubted marks.
    pub(crate) fn doubted_positions<'a>(
        &'a self,
        pool: Pool,
        common: &'a Common,
    ) -> impl Iterator<Item = (StakeId, &'a Market)> {
        self.doubted_stakes(pool, common).filter(|it| self.position(it.0).lots != 0)
    }

    /// One halted market must not make every maker's order look at all its stakes, nor an outage make every holder's
    /// look at all markets.
    fn doubted_stakes<'a>(
        &'a self,
        pool: Pool,
        common: &'a Common,
    ) -> impl Iterator<Item = (StakeId, &'a Market)> {
        let (account, alone) = match pool {
            Pool::Cross(account) => (account, None),
            Pool::Isolated(id) => (self.stakes.key(id).0, Some((self.stakes.key(id).1, id))),
        };
        let (markets, stakes) = match self.stakes_of[account].entries() {
            _ if alone.is_some() => (&[][..], &[][..]),
            // Searching for a stake takes several times as long as passing one.
            stakes if stakes.len() <= 4 * common.markets.doubted.len() => (&[][..], stakes),
            _ => (&common.markets.doubted[..], &[][..]),
        };
        let found =
            markets.iter().filter_map(move |&(it, _)| Some((it, self.find_stake(account, it)?)));
        (found.chain(stakes.iter().copied()).chain(alone))
            .filter(move |&(market, id)| !common.is_trusted(market) && self.pool_of(id) == pool)
            .map(|(market, id)| (id, common.market_row(market)))
    }
}

impl<S: Reads> Shard<'_, S> {
    /// A pool's doubt, which is none under rules 1.
    #[inline]
    pub(crate) fn doubt(&self, pool: Pool) -> Doubt {
        if self.common.markets.doubted.is_empty() {
            Doubt::default()
        } else {
            self.doubt_besides(pool, None)
        }
    }

    /// Every maker needs this again after each price in a halted market.
    fn add_up_loss_in_doubt(&self, account: AccountId) -> Atoms {
        let of_lot = |market: MarketId| self.common.markets.lot_doubts[usize::from(market.0)];
        let entries = self.stakes_of[account].entries().iter();
        let doubted = entries.filter(|it| of_lot(it.0) != [0; 2]);
        self.stakes.prefetch_all(doubted.clone().map(|it| it.1));
        let loss = |&(market, id): &(MarketId, StakeId)| {
            let Position { lots, isolated, .. } = *self.position(id);
            let lots = if isolated { 0 } else { lots };
            Atoms(i128::from(lots.abs()) * i128::from(of_lot(market)[usize::from(lots < 0)]))
        };
        doubted.map(loss).sum()
    }

    #[cold]
    pub(crate) fn doubt_besides(&self, pool: Pool, left_out: Option<StakeId>) -> Doubt {
        if !self.common.rules.doubts_marks() {
            return Doubt::default();
        }
        let counted =
            self.doubted_positions(pool, self.common).filter(|&(id, _)| Some(id) != left_out);
        counted.map(|(id, market)| self.doubt_of_position(id, market)).sum()
    }

    pub(crate) fn doubt_of_position(&self, id: StakeId, market: &Market) -> Doubt {
        let position = self.position(id);
        let profit = position.unrealised(market) + position.funding(market);
        self.common.trust_rule().doubt(market, position.lots, profit)
    }

    /// A pool's doubt between the prices that were really seen, with no guess beyond them.
    pub(crate) fn doubt_seen(&self, pool: Pool) -> Doubt {
        if self.common.markets.doubted.is_empty() {
            return Doubt::default();
        }
        self.doubted_positions(pool, self.common)
            .map(|(id, market)| self.doubt_seen_of(id, market))
            .sum()
    }

    /// What a pool's free margin gains at the best of those prices: by its positions, and by less initial margin.
    pub(crate) fn free_in_doubt(&self, pool: Pool) -> Atoms {
        if self.common.markets.doubted.is_empty() || !self.common.rules.doubts_initial_margins() {
            return self.doubt_seen(pool).gain;
        }
        let best = |(id, market): (StakeId, &Market)| {
            let (reach, lots) = (self.stakes.reach(id), self.position(id).lots);
            let margin = |price| reach.initial_at(market, reach.exposure(), price);
            let gain = |price| {
                market.value(lots, price) - market.value(lots, market.mark)
                    + (margin(market.mark) - margin(price)).max(Atoms::ZERO)
            };
            let seen = market.feed.rivals(false).chain([market.risk.last_fresh]);
            seen.map(gain).fold(Atoms::ZERO, Atoms::max)
        };
        self.doubted_stakes(pool, self.common).map(best).sum()
    }

    /// The loss in [`Self::doubt_seen`]. It spares the walk through a pool's positions in a mere outage.
    pub(crate) fn loss_seen(&self, pool: Pool) -> Atoms {
        if self.common.has_rival_prices() { self.doubt_seen(pool).loss } else { Atoms::ZERO }
    }

    pub(crate) fn doubt_seen_of(&self, id: StakeId, market: &Market) -> Doubt {
        let value = |price| market.value(self.position(id).lots, price);
        let seen = market.feed.rivals(false).chain([market.risk.last_fresh]);
        seen.map(|price| value(price) - value(market.mark)).fold(Doubt::default(), |it, gain| {
            Doubt { loss: it.loss.max(-gain), gain: it.gain.max(gain) }
        })
    }

    /// A pool as liquidation sees it.
    pub(crate) fn judge(&self, pool: Pool) -> Judged {
        let at_marks = self.total_of(pool, Stake::for_liquidation);
        Judged { at_marks, gain: self.doubt_seen(pool).gain, relief: self.margin_in_doubt(pool) }
    }

    /// The same, with the totals from which its cushions come: they lack what positions have gained
    /// since their last fresh marks.
    pub(crate) fn for_closing(&self, pool: Pool, judged: Judged) -> Judged {
        let gained = |(id, market): (StakeId, &Market)| {
            let value = |price| market.value(self.position(id).lots, price);
            (value(market.mark) - value(market.risk.last_fresh)).max(Atoms::ZERO)
        };
        let gained = match self.common.markets.doubted.is_empty() {
            true => Atoms::ZERO,
            false => self.doubted_positions(pool, self.common).map(gained).sum(),
        };
        let at_marks = judged.at_marks - Standing::of_collateral(gained);
        Judged { at_marks, gain: judged.gain + gained, ..judged }
    }

    fn margin_in_doubt(&self, pool: Pool) -> [Atoms; 2] {
        let mut relief = [Atoms::ZERO; 2];
        if self.common.markets.doubted.is_empty() || !self.common.rules.doubts_margins() {
            return relief;
        }
        // A long gains more from a higher price than its margin grows.
        let shorts =
            self.doubted_positions(pool, self.common).filter(|it| self.position(it.0).lots < 0);
        for (id, market) in shorts.filter(|it| it.1.status != MarketStatus::Settled) {
            let seen = market.feed.rivals(false).chain([market.risk.last_fresh]);
            let (lowest, terms) = (seen.fold(market.mark, Ticks::min), market.terms());
            for (sum, rate) in relief.iter_mut().zip([terms.maintenance, terms.backstop]) {
                let lots = self.position(id).lots.abs();
                let margin = |price| crate::math::share(market.value(lots, price), rate);
                *sum += margin(market.mark) - margin(lowest);
            }
        }
        relief
    }

    /// Under rules 1, whether none of a pool's positions has a stale mark. Later ones always hold.
    #[inline]
    pub(crate) fn is_priced(&self, pool: Pool) -> bool {
        self.common.markets.doubted.is_empty()
            || self.common.rules.doubts_marks()
            || !self
                .doubted_positions(pool, self.common)
                .any(|(_, market)| self.common.trust_rule().is_stale(market))
    }

    /// Whether a stake's exposure may rise.
    #[inline]
    pub(crate) fn can_price(&self, stake: StakeId) -> bool {
        self.common.markets.doubted.is_empty()
            || self.common.is_trusted(self.stakes.key(stake).1)
                && self.is_priced(self.pool_of(stake))
    }
}

impl ShardMut<'_> {
    /// A pool's loss in doubt. It walks the positions only if they or their doubt have changed.
    #[inline(always)]
    pub(crate) fn loss_in_doubt(&mut self, pool: Pool) -> Atoms {
        if self.common.markets.doubted.is_empty() {
            Atoms::ZERO
        } else {
            self.recall_loss_in_doubt(pool)
        }
    }

    /// Keeps a known loss in doubt up to date, as a fill must not walk the other positions.
    #[cold]
    pub(super) fn set_doubted_position(&mut self, id: StakeId, new: Position) {
        let (account, market) = self.stakes.key(id);
        let loss = |it: &Self| match it.common.rules.doubts_marks() && !it.stakes.is_isolated(id) {
            true => it.doubt_of_position(id, it.common.market_row(market)).loss,
            false => Atoms::ZERO,
        };
        let before = loss(self);
        self.stakes.set_position(id, new);
        let change = loss(self) - before;
        self.accounts[account].loss_in_doubt += change;
    }

    #[inline(never)]
    fn recall_loss_in_doubt(&mut self, pool: Pool) -> Atoms {
        let Pool::Cross(account) = pool else { return self.doubt(pool).loss };
        if self.accounts[account].doubt_version != self.common.markets.doubt_version {
            self.accounts[account].loss_in_doubt =
                match self.common.rules.counts_losses_from_marks() {
                    true => self.add_up_loss_in_doubt(account),
                    false => self.doubt(pool).loss,
                };
            self.accounts[account].doubt_version = self.common.markets.doubt_version;
        }
        debug_assert_eq!(self.accounts[account].loss_in_doubt, self.doubt(pool).loss);
        self.accounts[account].loss_in_doubt
    }

    /// Whether a pool's free margin is at least `amount`, even at its worst.
    #[inline]
    pub(crate) fn surely_has_free(&mut self, pool: Pool, amount: Atoms) -> bool {
        let doubt = self.loss_in_doubt(pool);
        self.has_free(pool, amount + doubt)
    }

    /// The same, with the reason if it is not.
    #[inline]
    pub(crate) fn check_free(&mut self, pool: Pool, amount: Atoms) -> Result<(), Reject> {
        if self.surely_has_free(pool, amount) {
            return Ok(());
        }
        check(self.has_free(pool, amount), Reject::MarginShort).and(Err(Reject::StalePrice))
    }
}
