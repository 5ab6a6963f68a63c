//! A market's replicated state, and what follows from it alone.

use super::Common;
use super::headroom::Drift;
use super::trust::Doubted;
use super::{Engine, Feed, Quote, Risk};
use crate::Output;
use crate::limits::*;
use crate::math::{self, MILLION};
use derive_more::{Deref, DerefMut, IntoIterator};
use kestrel_book::BookGroup;
use kestrel_types::*;
use serde::{Deserialize, Serialize};

/// What every order reads comes first, so that it shares cache lines.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[repr(C)]
pub struct Market {
    pub spec: MarketSpec,
    pub status: MarketStatus,
    pub mark: Ticks,
    pub mark_time: Millis,
    /// What one long lot has paid in funding since the listing, in millionths of an atom.
    pub funding_index: i128,
    pub funding_rate: Ppm,
    pub premium_sum: i64,
    pub premium_samples: i64,
    pub last_trade: TradeSeq,
    pub book_seq: BookSeq,
    /// Stored after the rest, unless it is empty.
    #[serde(skip)]
    pub feed: Feed,
    /// Stored last, unless it is the default.
    #[serde(skip)]
    pub risk: Risk,
    /// In a record of its own.
    #[serde(skip)]
    pub last_close: LastClose,
    /// These two follow from the positions.
    #[serde(skip)]
    pub open_interest: Lots,
    #[serde(skip)]
    pub holders: u32,
}

/// What the last close noted of a market. The default has no record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastClose {
    /// By side, where takers saw the depth for funding, if that was through the mark.
    pub shown: [Option<Ticks>; 2],
    /// If its mark was doubted, the last order id at the first close that found it so.
    pub doubted_after: Option<OrderId>,
}

impl Market {
    pub fn new(spec: MarketSpec, mark: Ticks, time: Millis) -> Self {
        Self {
            spec,
            status: MarketStatus::Open,
            mark,
            mark_time: time,
            funding_index: 0,
            funding_rate: Ppm(0),
            premium_sum: 0,
            premium_samples: 0,
            last_trade: TradeSeq(0),
            book_seq: BookSeq(0),
            feed: Feed::default(),
            risk: Risk::default(),
            last_close: LastClose::default(),
            open_interest: Lots::ZERO,
            holders: 0,
        }
    }

    #[inline]
    pub fn terms(&self) -> &MarketTerms {
        &self.spec.terms
    }

    #[inline]
    pub fn lot_value(&self, price: Ticks) -> u64 {
        u64::from(price.0) * u64::from(self.spec.tick_value)
    }

    /// The signed value of some lots at a price in range.
    #[inline]
    pub fn value(&self, lots: i64, price: Ticks) -> Atoms {
        math::value(lots, self.lot_value(price))
    }

    /// What one long lot is worth, less the funding that it has ever paid, in millionths of an atom.
    pub fn long_worth(&self) -> i128 {
        i128::from(self.lot_value(self.mark)) * i128::from(MILLION) - self.funding_index
    }

    pub fn take_mark(&mut self, quote: Quote) {
        (self.mark, self.mark_time) = (quote.price, quote.time.max(self.mark_time));
    }

    /// What closing a position of these signed lots, for this value, has cost against the mark.
    pub fn cost_of_closing(&self, lots: i64, value: Atoms) -> Atoms {
        self.value(lots, self.mark) - Atoms(value.0 * i128::from(lots.signum()))
    }

    /// The backstop margin of a position.
    pub fn backstop_of(&self, size: Lots) -> Atoms {
        math::share(self.value(size.0 as i64, self.mark), self.terms().backstop)
    }

    /// How much less of it a position needs once some of it is closed.
    pub fn backstop_freed(&self, held: Lots, closed: Lots) -> Atoms {
        self.backstop_of(held) - self.backstop_of(held - closed)
    }

    /// What closing some lots may cost a pool against the mark, whatever its doubt.
    pub fn spread_in_doubt(&self, lots: Lots) -> Atoms {
        math::share(self.value(lots.0 as i64, self.mark), SPREAD_IN_DOUBT)
    }

    /// Whether a party on this side pays little over the mark at a price.
    pub fn is_near(&self, side: Side, price: Ticks) -> bool {
        let (mark, price) = (i64::from(self.mark.0), i64::from(price.0));
        (price - mark) * math::sign(side) * MILLION <= mark * i64::from(NEAR_THE_MARK.0)
    }

    /// The whole ticks that an amount pays for, on each of some lots.
    pub fn ticks_in(&self, amount: Atoms, lots: Lots) -> i128 {
        math::floor(math::floor(amount.0, lots.0 as i64), self.spec.tick_value.into())
    }

    /// The price in range that is so many ticks worse than the mark, for this side.
    pub fn through_mark(&self, side: Side, ticks: i128) -> Ticks {
        let price = i128::from(self.mark.0) + ticks * i128::from(math::sign(side));
        Ticks(price.clamp(1, self.price_max().0.into()) as u32)
    }

    /// Whether a position of this size is within its limits.
    #[inline]
    pub fn allows(&self, size: i64) -> bool {
        size as u64 <= self.terms().position_max.0
            && self.value(size, self.mark) <= self.risk.position_cap
    }

    /// Whether every position that is worth no more than this is within its limits.
    #[inline(always)]
    pub fn allows_value(&self, value: Atoms) -> bool {
        value
            <= self.value(self.terms().position_max.0 as i64, self.mark).min(self.risk.position_cap)
    }

    /// Whether its open interest may rise by this much.
    #[inline]
    pub fn has_room_for(&self, lots: Lots) -> bool {
        self.open_interest + lots <= OPEN_INTEREST_MAX
    }

    pub fn price_max(&self) -> Ticks {
        Ticks((LOT_VALUE_MAX / u64::from(self.spec.tick_value)).try_into().unwrap_or(u32::MAX))
    }

    #[inline]
    pub fn check_price(&self, price: Ticks) -> Result<(), Reject> {
        check((1..=LOT_VALUE_MAX).contains(&self.lot_value(price)), Reject::PriceOutOfRange)
    }

    /// Whether liquidations may trade in it.
    pub fn liquidates(&self) -> bool {
        matches!(self.status, MarketStatus::Open | MarketStatus::CancelOnly)
    }

    #[inline]
    pub fn check_open(&self) -> Result<(), Reject> {
        check(self.status == MarketStatus::Open, Reject::MarketNotOpen)
    }
}

/// All markets' rows, and what margin checks need to know of them together. It reads as the rows.
#[derive(Deref, DerefMut, IntoIterator)]
pub struct Markets {
    #[deref]
    #[deref_mut]
    #[into_iterator(ref, ref_mut)]
    rows: Vec<Market>,
    pub(super) drift: Drift,
    /// The move that any market's initial margin covers beyond its backstop.
    pub(super) slack: Option<Drift>,
    /// The markets whose mark is not trusted, in order. While it is empty, no check looks further.
    pub(super) doubted: Vec<(MarketId, Doubted)>,
    /// By market, what a long lot and a short one could lose in doubt.
    pub(super) lot_doubts: Vec<[u64; 2]>,
    /// Rises whenever that list changes. It is never zero.
    pub(super) doubt_version: u64,
}

impl Default for Markets {
    fn default() -> Self {
        let (rows, drift, slack, doubted, lot_doubts) = Default::default();
        Self { rows, drift, slack, doubted, lot_doubts, doubt_version: 1 }
    }
}

impl Engine {
    /// For fields that no margin depends on. The others change through [`Self::revalue`].
    #[inline]
    pub(crate) fn market_mut(&mut self, market: MarketId) -> &mut Market {
        &mut self.markets[usize::from(market.0)]
    }

    /// Numbers the next order, and each market's next trade and delta, above `floor` at least.
    pub fn number_above(&mut self, floor: u64) {
        self.venue.last_order = self.venue.last_order.max(OrderId(floor));
        for market in &mut self.markets {
            market.last_trade = market.last_trade.max(TradeSeq(floor));
            market.book_seq = market.book_seq.max(BookSeq(floor));
        }
    }

    /// Has a request's operation use up so many order ids, whether or not it took them. The last id
    /// before it ran was `before`.
    #[inline(always)]
    pub fn use_up_ids(&mut self, before: OrderId, count: u64) {
        if self.rules.numbers_by_place() && self.action.is_none() {
            self.venue.last_order = self.venue.last_order.max(OrderId(before.0 + count));
        }
    }

    /// The highest order id so far.
    pub fn last_order(&self) -> OrderId {
        self.venue.last_order
    }

    /// How many markets are listed.
    pub fn market_count(&self) -> usize {
        self.markets.len()
    }

    pub(crate) fn market_ids(&self) -> impl Iterator<Item = MarketId> + use<> {
        (0..self.markets.len() as u16).map(MarketId)
    }

    pub(crate) fn add_market(&mut self, market: Market) -> MarketId {
        let id = MarketId(self.markets.len() as u16);
        self.markets.lot_doubts.push([0; 2]);
        self.markets.push(market);
        self.markets.allow_for_terms(id);
        self.books.add_market(id);
        for shard in self.shards.all_mut().iter_mut() {
            shard.watch.alarms.add_market();
            shard.rankings.push(Default::default());
            shard.users.push(Default::default());
        }
        id
    }

    /// Changes something that no margin depends on in each market with a fresh mark.
    pub(crate) fn each_fresh_market(&mut self, change: impl Fn(&mut Market)) {
        let rule = self.trust_rule();
        self.markets.iter_mut().filter(|it| rule.trust(it) == Trust::Fresh).for_each(change);
    }

    /// Changes marks, funding indexes or terms, and records how far that can move any margin.
    pub(crate) fn revalue(
        &mut self,
        change: impl FnOnce(&mut Revaluation),
    ) -> Vec<(MarketId, Valuation)> {
        let mut revaluation = Revaluation { markets: &mut self.markets, before: Vec::new() };
        change(&mut revaluation);
        let before = revaluation.before;
        for (id, old) in &before {
            let market = self.market_row(*id);
            // The frozen rules miss a first state that the same change has come back to.
            if !self.rules.are_frozen() || old.lot_value != market.lot_value(market.mark) {
                self.block.lot_values.entry(*id).or_insert(old.lot_value);
            }
        }
        if !before.is_empty() {
            self.spread_moves(&before);
        }
        before
    }

    /// Emits book deltas. Call it when a slow block's seal commits, before taking the changes.
    pub fn publish_books(&mut self, out: &mut Output) {
        const LEVELS_PER_OPERATION: usize = 8;
        let groups = self.books.groups_mut();
        let levels: usize = groups.iter().map(BookGroup::changed_levels).sum();
        let workers = self.workers.for_operations(levels / LEVELS_PER_OPERATION);
        let first = out.books.len();
        out.books.extend(workers.map(groups, BookGroup::take_deltas).into_iter().flatten());
        out.books[first..].sort_unstable_by_key(|delta| delta.market);
        for delta in &mut out.books[first..] {
            let seq = &mut self.market_mut(delta.market).book_seq;
            seq.0 += 1;
            delta.seq = *seq;
        }
    }
}

/// What margin depends on in a market.
pub struct Valuation {
    mark: Ticks,
    pub lot_value: u64,
    pub funding_index: i128,
    pub terms: MarketTerms,
    pub long_worth: i128,
}

impl Valuation {
    /// The market as margin saw it.
    pub fn of(&self, market: Market) -> Market {
        let spec = MarketSpec { terms: self.terms, ..market.spec };
        Market { spec, mark: self.mark, funding_index: self.funding_index, ..market }
    }
}

/// Markets that change together, so that only the largest move counts.
pub struct Revaluation<'a> {
    markets: &'a mut [Market],
    before: Vec<(MarketId, Valuation)>,
}

impl Revaluation<'_> {
    pub fn market(&mut self, id: MarketId) -> &mut Market {
        let market = &mut self.markets[usize::from(id.0)];
        let (lot_value, funding_index) = (market.lot_value(market.mark), market.funding_index);
        let (mark, terms, long_worth) = (market.mark, *market.terms(), market.long_worth());
        self.before.push((id, Valuation { mark, lot_value, funding_index, terms, long_worth }));
        market
    }
}

impl Common {
    #[inline]
    pub(crate) fn known_market(&self, market: MarketId) -> Result<&Market, Reject> {
        self.markets.get(usize::from(market.0)).ok_or(Reject::UnknownMarket)
    }

    #[inline]
    pub(crate) fn market_row(&self, market: MarketId) -> &Market {
        &self.markets[usize::from(market.0)]
    }
}
