//! A boundary as programs read it, kept off the matching thread.
//!
//! It mirrors accounts, stakes, markets and the top of each book, but no single order. It advances
//! by replaying the journal, so the matching thread copies nothing that grows with the state.
//! Stakes keep the numbers that they have in the exchange, so replaying searches for nothing.

use super::queries::market_info;
use super::{Changes, Mirror};
use crate::Engine;
use crate::state::*;
use kestrel_book::{Sharded, place_in_shard, prefetch_all_of};
use kestrel_types::*;
use std::sync::Arc;

/// Levels a side in a [`View`].
pub const VIEW_DEPTH: usize = 32;
const LOOK_AHEAD: usize = 12;

/// A boundary of one exchange as programs read it. The default is the state before that
/// exchange's first [`Changes`].
#[derive(Default)]
pub struct View {
    tables: Arc<SmallTables>,
    markets: Vec<MarketInfo>,
    quotes: Vec<BookLevels>,
    accounts: AccountIds,
    shards: Box<Sharded<ViewShard>>,
}

/// One shard's accounts, by their places there.
#[derive(Default)]
struct ViewShard {
    rows: Vec<AccountRow>,
    open_orders: Vec<u32>,
    stakes_of: Vec<StakeList>,
    stakes: Stakes,
}

impl Engine {
    pub(super) fn quotes(&self, markets: impl Iterator<Item = MarketId>) -> Vec<BookLevels> {
        const OPERATIONS_PER_MARKET: usize = 16;
        let markets = Vec::from_iter(markets.map(|id| (id, self.market_row(id).book_seq)));
        let (books, workers) =
            (&self.books, self.workers.for_operations(OPERATIONS_PER_MARKET * markets.len()));
        workers.map(markets, |(market, seq)| {
            let [bids, asks] =
                [Side::Buy, Side::Sell].map(|it| books.levels(market, it, VIEW_DEPTH));
            BookLevels { market, seq, bids, asks }
        })
    }

    /// A view of the present boundary, in time that grows with accounts and their stakes.
    pub fn view(&self) -> View {
        View {
            tables: self.small_tables(),
            markets: self.markets(),
            quotes: self.quotes(self.market_ids()),
            accounts: self.account_ids.clone(),
            shards: Box::new(Sharded::from_fn(|id| ViewShard::of(&self.shards[id]))),
        }
    }
}

impl View {
    /// Moves on to the boundary at which `changes` end.
    pub fn advance(&mut self, changes: &Changes) {
        self.accounts.clone_from(&changes.accounts);
        self.shards.iter_mut().zip(&changes.journal.shards).for_each(|(it, own)| it.advance(own));
        for quote in &changes.quotes {
            match self.quotes.get_mut(usize::from(quote.market.0)) {
                Some(old) => old.clone_from(quote),
                None => self.quotes.push(quote.clone()),
            }
        }
        self.tables = changes.after.clone();
        let best = |levels: &[Level]| levels.first().map(|level| level.price);
        let describe = |(market, quote): (&Market, &BookLevels)| {
            market_info(quote.market, market, [best(&quote.bids), best(&quote.asks)])
        };
        self.markets = self.tables.markets.iter().zip(&self.quotes).map(describe).collect();
    }

    /// The venue's time at the boundary.
    pub fn time(&self) -> Millis {
        self.tables.venue.map(|venue| venue.time).unwrap_or_default()
    }

    /// A moment of the venue's time, on programs' clock: as long before the boundary on both.
    pub fn on_program_clock(&self, time: Millis) -> Millis {
        let venue = self.tables.venue.unwrap_or_default();
        Millis(venue.program_time().0.saturating_add(time.0).saturating_sub(venue.time.0))
    }

    /// Accounts opened by the boundary.
    pub fn accounts(&self) -> &AccountIds {
        &self.accounts
    }

    /// One market.
    pub fn market(&self, market: MarketId) -> Option<&MarketInfo> {
        self.markets.get(usize::from(market.0))
    }

    /// A market's status as programs read it. Those that predate jumps know to keep off a halt.
    pub fn status_for_programs(&self, market: &MarketInfo) -> MarketStatus {
        let is_jumping = self.tables.markets[usize::from(market.id.0)].feed.jump().is_some();
        if is_jumping { MarketStatus::Halted } else { market.status }
    }

    /// Allows for doubted marks in a description of an account, and tells whether a program may
    /// price on it.
    pub fn allow_for_doubt(&self, account: &mut AccountInfo, rules: Rules) -> bool {
        let SmallTables { venue, guards, markets, .. } = &*self.tables;
        let rule = TrustRule::new(&venue.unwrap_or_default(), guards, rules);
        let doubt = rule.doubt_of(account, markets);
        doubt.withhold(account);
        doubt.is_slight(account.equity)
    }

    /// The best [`VIEW_DEPTH`] levels a side.
    pub fn book(&self, market: MarketId) -> Option<&BookLevels> {
        self.quotes.get(usize::from(market.0))
    }

    /// A copy of an account to lay effects over. One that the boundary lacks starts empty.
    pub fn mirror(&self, account: AccountId) -> Mirror {
        let (shard, at) = (&self.shards[account], place_in_shard(account));
        if !self.accounts.has(account) {
            return Mirror::default();
        }
        let row = shard.rows[at];
        let list = shard.stakes_of[at].entries().iter();
        shard.stakes.prefetch_all(list.clone().map(|&(_, id)| id));
        let stakes = list.map(|&(market, id)| (market, shard.stakes.get(id).stake)).collect();
        Mirror { row, open_orders: shard.open_orders[at].into(), stakes }
    }

    /// Lays one effect over a copy.
    pub fn lay(&self, mirror: &mut Mirror, effect: &Effect) {
        mirror.lay(effect, &self.tables.markets);
    }

    /// Describes a copy of an account.
    pub fn describe(&self, account: AccountId, mirror: &Mirror) -> AccountInfo {
        mirror.describe(account, &self.tables.markets)
    }

    /// An account with `effects` laid over it.
    pub fn account<'a>(
        &self,
        account: AccountId,
        effects: impl IntoIterator<Item = &'a Effect>,
    ) -> AccountInfo {
        let mut mirror = self.mirror(account);
        effects.into_iter().for_each(|effect| self.lay(&mut mirror, effect));
        self.describe(account, &mirror)
    }
}

impl ViewShard {
    fn of(shard: &AccountShard) -> Self {
        let mut view = Self {
            rows: shard.accounts.iter().map(|account| account.row).collect(),
            open_orders: shard.accounts.iter().map(|account| account.open_orders).collect(),
            stakes_of: shard.stakes_of.0.clone(),
            stakes: shard.stakes.clone(),
        };
        shard.stakes.ids().for_each(|id| view.refile(id));
        view
    }

    /// A view knows no single order, so it holds only the stakes that a program would see.
    fn refile(&mut self, id: StakeId) {
        let is_held = (self.stakes.reach(id).sides != [0; 2]) | self.stakes.has_position(id);
        if is_held != self.stakes.is_held(id) {
            let account = self.stakes.key(id).0;
            self.stakes_of[place_in_shard(account)].refile(&mut self.stakes, id, is_held);
        }
    }

    #[inline(always)]
    fn add_open(&mut self, id: StakeId, side: Side, lots: i64) {
        let lots = self.stakes.storable(id, side, lots);
        self.stakes.add_open(id, side, lots);
        self.refile(id);
    }

    /// Starts to load the stakes of some later changes. Gives the one that has had the last step.
    #[inline(always)]
    fn look_ahead<T>(&self, left: &[T], stake: impl Fn(&T) -> StakeId) -> Option<StakeId> {
        left.get(3 * LOOK_AHEAD).inspect(|it| prefetch_all_of(*it));
        left.get(2 * LOOK_AHEAD).inspect(|it| self.stakes.prefetch(stake(it)));
        let near = stake(left.get(LOOK_AHEAD)?);
        if self.stakes.orders_if_listed(near).is_none() {
            self.stakes_of[place_in_shard(self.stakes.key(near).0)].expect_listing();
        }
        Some(near)
    }

    fn advance(&mut self, journal: &ShardJournal) {
        for &(account, _, row) in journal.accounts.iter() {
            match self.rows.get_mut(place_in_shard(account)) {
                Some(old) => *old = row,
                None => self.rows.push(row),
            }
        }
        self.open_orders.resize(self.rows.len(), 0);
        // An account whose opening was undone may have left empty stakes.
        let owners = journal.stakes.iter().map(|&(_, account, _)| place_in_shard(account) + 1);
        let lists = owners.fold(self.rows.len().max(self.stakes_of.len()), usize::max);
        self.stakes_of.resize_with(lists, StakeList::default);
        for &(id, account, market) in journal.stakes.iter() {
            // A view that was built after the stake got its room has it already.
            if id.index() == self.stakes.len() {
                self.stakes.add(account, market);
            }
        }
        for (at, change) in journal.positions.iter().enumerate() {
            if let Some(near) = self.look_ahead(&journal.positions[at..], |it| it.id) {
                self.stakes.prefetch_position(near);
            }
            self.stakes.set_position(change.id, change.new);
            self.refile(change.id);
        }
        for &(stake, side, lots) in &journal.discounts {
            self.add_open(stake, side, lots);
        }
        for (at, change) in journal.orders.iter().enumerate() {
            self.look_ahead(&journal.orders[at..], |it| StakeId(it.get().order.group));
            let change = change.get();
            let ((lots, orders), order) = (change.open_delta(), &change.order);
            self.add_open(StakeId(order.group), order.side, lots);
            let count = &mut self.open_orders[place_in_shard(order.account)];
            *count = count.strict_add_signed(orders);
        }
    }
}
