//! A boundary as programs read it, kept off the matching thread.
//!
//! It mirrors accounts, stakes, markets and the top of each book, but no single order. It advances
//! by replaying the journal, so the matching thread copies nothing that grows with the state.

use super::Changes;
use super::queries::{account_info, market_info};
use crate::Exchange;
use crate::state::{AccountRow, Effect, Market, SmallTables, Stake};
use kestrel_types::*;
use std::sync::Arc;

/// Levels a side in a [`View`].
pub const VIEW_DEPTH: usize = 32;

/// The top of one book.
pub(super) type Quote = BookLevels;

/// One account of a [`View`], or a copy of one with effects laid over it.
#[derive(Clone, Default)]
pub struct Mirror {
    row: AccountRow,
    /// Signed, because an overlay may cancel orders that came after the boundary.
    open_orders: i64,
    /// Each stake's market and its place in `stakes`, in market order: small enough to search.
    index: Vec<(MarketId, u16)>,
    stakes: Vec<Stake>,
}

impl Mirror {
    fn stake(&mut self, market: MarketId) -> &mut Stake {
        let at = self.index.binary_search_by_key(&market, |entry| entry.0).unwrap_or_else(|at| {
            self.index.insert(at, (market, self.stakes.len() as u16));
            self.stakes.push(Stake::default());
            at
        });
        &mut self.stakes[usize::from(self.index[at].1)]
    }

    fn add_open(&mut self, market: MarketId, side: Side, (lots, orders): (i64, i32)) {
        self.stake(market).open[side as usize] += lots;
        self.open_orders += i64::from(orders);
    }

    fn add_collateral(&mut self, market: MarketId, amount: Atoms) {
        let position = &mut self.stake(market).position;
        if position.isolated {
            position.collateral += amount;
        } else {
            self.row.collateral += amount;
        }
    }

    /// An effect in a market that was listed after the boundary shows only in the order count.
    fn overlay(&mut self, effect: &Effect, markets: &[Market]) {
        let listed = |market: MarketId| markets.get(usize::from(market.0));
        match *effect {
            Effect::Cash(amount) => self.row.collateral += amount,
            Effect::Open { market, side, lots, orders } => {
                self.add_open(market, side, (lots, orders))
            }
            Effect::Fill { market, side, price, lots, fee } => {
                let Some(row) = listed(market) else { return };
                let proceeds = self.stake(market).position.fill(row, side, price, lots);
                self.add_collateral(market, proceeds.funding + proceeds.realised - fee);
            }
            Effect::Charge { market, amount } if listed(market).is_some() => {
                self.add_collateral(market, -amount);
            }
            Effect::Charge { .. } => {}
        }
    }

    fn info(&self, id: AccountId, markets: &[Market]) -> AccountInfo {
        let listed =
            &self.index[..self.index.partition_point(|e| usize::from(e.0.0) < markets.len())];
        let stakes = listed.iter().map(|&(market, at)| {
            let stake = self.stakes[usize::from(at)];
            (market, Stake { open: stake.open.map(|open| open.max(0)), ..stake })
        });
        account_info(id, &self.row, self.open_orders.max(0) as u32, stakes, markets)
    }
}

/// A boundary as programs read it. The default is the state before the first [`Changes`].
#[derive(Clone, Default)]
pub struct View {
    tables: Arc<SmallTables>,
    markets: Vec<MarketInfo>,
    quotes: Vec<Quote>,
    accounts: Vec<Mirror>,
}

impl Exchange {
    pub(super) fn quote(&self, market: MarketId) -> Quote {
        self.book(market, VIEW_DEPTH as u32).expect("only listed markets are quoted")
    }

    /// A view of the present state, in time that grows with accounts and their stakes.
    pub fn view(&self) -> View {
        let mirror = |id: u32| {
            let (account, stakes) = (&self.accounts[id as usize], &self.stakes_of[id as usize]);
            stakes.iter().for_each(|(_, stake)| self.stakes.prefetch_whole(stake.index()));
            Mirror {
                row: account.row,
                open_orders: account.open_orders.into(),
                index: stakes.iter().map(|entry| entry.0).zip(0..).collect(),
                stakes: stakes.iter().map(|entry| self.slot(entry.1).stake).collect(),
            }
        };
        View {
            tables: self.small_tables(),
            markets: self.markets(),
            quotes: self.market_ids().map(|id| self.quote(id)).collect(),
            accounts: (0..self.account_count()).map(mirror).collect(),
        }
    }
}

impl View {
    /// Moves on to the boundary at which `changes` end.
    pub fn advance(&mut self, changes: &Changes) {
        let journal = changes.journal();
        for &(account, _, row) in journal.accounts.iter() {
            if account.0 == self.account_count() {
                self.accounts.push(Mirror::default());
            }
            self.accounts[account.0 as usize].row = row;
        }
        for &((account, market), _, position) in journal.positions.iter() {
            self.accounts[account.0 as usize].stake(market).position = position;
        }
        for change in journal.orders.iter() {
            let order = &change.order;
            self.accounts[order.account.0 as usize].add_open(
                order.market,
                order.side,
                change.open_delta(),
            );
        }
        for quote in &changes.quotes {
            match self.quotes.get_mut(usize::from(quote.market.0)) {
                Some(old) => old.clone_from(quote),
                None => self.quotes.push(quote.clone()),
            }
        }
        self.tables = changes.after.clone();
        let best = |levels: &[Level]| levels.first().map(|level| level.price);
        let describe = |(market, quote): (&Market, &Quote)| {
            market_info(quote.market, market, [best(&quote.bids), best(&quote.asks)])
        };
        self.markets = self.tables.markets.iter().zip(&self.quotes).map(describe).collect();
    }

    /// The venue's time at the boundary.
    pub fn time(&self) -> Millis {
        self.tables.venue.map(|venue| venue.time).unwrap_or_default()
    }

    /// Accounts opened by the boundary.
    pub fn account_count(&self) -> u32 {
        self.accounts.len() as u32
    }

    /// One market.
    pub fn market(&self, market: MarketId) -> Option<&MarketInfo> {
        self.markets.get(usize::from(market.0))
    }

    /// The best [`VIEW_DEPTH`] levels a side.
    pub fn book(&self, market: MarketId) -> Option<&BookLevels> {
        self.quotes.get(usize::from(market.0))
    }

    /// A copy of an account to lay effects over. One that the boundary lacks starts empty.
    pub fn mirror(&self, account: AccountId) -> Mirror {
        self.accounts.get(account.0 as usize).cloned().unwrap_or_default()
    }

    /// Lays one effect over a copy.
    pub fn lay(&self, mirror: &mut Mirror, effect: &Effect) {
        mirror.overlay(effect, &self.tables.markets);
    }

    /// Describes a copy of an account.
    pub fn describe(&self, account: AccountId, mirror: &Mirror) -> AccountInfo {
        mirror.info(account, &self.tables.markets)
    }

    /// An account with `effects` laid over it.
    pub fn account<'a>(
        &self,
        account: AccountId,
        effects: impl IntoIterator<Item = &'a Effect>,
    ) -> AccountInfo {
        let mut effects = effects.into_iter().peekable();
        if let (None, Some(boundary)) = (effects.peek(), self.accounts.get(account.0 as usize)) {
            return self.describe(account, boundary);
        }
        let mut mirror = self.mirror(account);
        effects.for_each(|effect| self.lay(&mut mirror, effect));
        self.describe(account, &mirror)
    }
}
