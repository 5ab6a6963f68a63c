//! Answers to questions about the present state.

use crate::Engine;
use crate::state::{AccountRow, Doubt, Fund, Market, Pool, Risk, Stake, StakeId, Standing, Venue};
use kestrel_book::Slot;
use kestrel_types::*;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// The exchange's money. With the slow lane's cash and escrow, what it holds is the net deposits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Money {
    /// All deposits, less all withdrawals.
    pub net_deposits: Atoms,
    /// All collateral, less the cost of all positions.
    pub accounts: Atoms,
    /// The insurance fund's money that is not in its account.
    pub insurance: Atoms,
    /// Trading fees, less all fees withdrawn.
    pub fees: Atoms,
    /// Funding paid and not yet collected.
    pub funding: Atoms,
}

impl Money {
    /// Everything that the fast lane holds.
    pub fn held(&self) -> Atoms {
        self.accounts + self.insurance + self.fees + self.funding
    }
}

/// Describes an account from its stakes, which come in market order.
pub(super) fn account_info(
    id: AccountId,
    row: &AccountRow,
    open_orders: u32,
    stakes: impl Iterator<Item = (MarketId, Stake)>,
    markets: &[Market],
) -> AccountInfo {
    let mut cross = Standing::default();
    let mut positions = Vec::with_capacity(stakes.size_hint().0);
    for (id, stake) in stakes.filter(|(_, stake)| *stake != Stake::default()) {
        let (market, position) = (&markets[usize::from(id.0)], &stake.position);
        cross = cross + stake.cross_standing(market);
        positions.push(PositionInfo {
            market: id,
            lots: NetLots(position.lots),
            cost: position.cost,
            unrealised: position.unrealised(market),
            funding: position.funding(market),
            bid_lots: Lots(stake.open[0] as u64),
            ask_lots: Lots(stake.open[1] as u64),
            leverage: stake.reach().leverage(market),
            isolated: position.isolated.then_some(position.collateral),
        });
    }
    AccountInfo { positions, ..account_totals(id, row, open_orders, cross) }
}

/// Describes an account but for its positions, from what its stakes add to its cross pool.
pub(super) fn account_totals(
    id: AccountId,
    row: &AccountRow,
    open_orders: u32,
    stakes: Standing,
) -> AccountInfo {
    let cross = stakes + Standing::of_collateral(row.collateral);
    AccountInfo {
        id,
        collateral: row.collateral,
        equity: cross.equity,
        initial_margin: cross.initial,
        maintenance_margin: cross.maintenance,
        withdrawable: cross.free().min(row.collateral).max(Atoms::ZERO),
        open_orders,
        dead_man: row.dead_man,
        positions: Vec::new(),
    }
}

pub(super) fn market_info(id: MarketId, market: &Market, best: [Option<Ticks>; 2]) -> MarketInfo {
    let Market { status, mark, mark_time, funding_rate, open_interest, last_trade, .. } = *market;
    let (spec, [bid, ask]) = (market.spec.clone(), best);
    MarketInfo {
        id,
        spec,
        status,
        mark,
        mark_time,
        bid,
        ask,
        funding_rate,
        open_interest,
        last_trade,
    }
}

impl Engine {
    /// An account's money and positions.
    pub fn account(&self, id: AccountId) -> Result<AccountInfo, Reject> {
        self.check_account(id)?;
        let account = &self.shards[id].accounts[id];
        self.prefetch_stakes(self.stake_ids(id));
        let stakes = self.stake_ids(id).map(|id| (self.slot(id).market, self.slot(id).stake));
        let mut info = account_info(id, &account.row, account.open_orders, stakes, &self.markets);
        self.doubt(Pool::Cross(id)).withhold(&mut info);
        Ok(info)
    }

    /// What anyone may see of an account from rules 4 on: the pools that can be liquidated, if it has
    /// any. It also says whether the cross pool is among them.
    pub fn liquidatable_part(&mut self, id: AccountId) -> Option<(AccountInfo, bool)> {
        let has_cross = self.is_pool_liquidatable(Pool::Cross(id));
        let mut isolated: Vec<Pool> = self.isolated_pools(id).collect();
        isolated.retain(|pool| self.is_pool_liquidatable(*pool));
        if !has_cross && isolated.is_empty() {
            return None;
        }
        let mut whole = self.account(id).ok()?;
        let mut positions = std::mem::take(&mut whole.positions);
        positions.retain(|it| match it.isolated {
            None => has_cross,
            Some(_) => self
                .find_stake(id, it.market)
                .is_some_and(|stake| isolated.contains(&self.pool_of(stake))),
        });
        let totals = if has_cross { whole } else { AccountInfo::default() };
        Some((AccountInfo { id, positions, ..totals }.without_orders(), has_cross))
    }

    /// The funding of each of an account's positions, paid or not, in market order.
    pub fn funding_of(&self, id: AccountId) -> Result<Vec<(MarketId, Funded)>, Reject> {
        self.check_account(id)?;
        let held = self.stake_ids(id).filter(|&stake| self.position(stake).lots != 0);
        let total = |stake| {
            let market = self.slot(stake).market;
            (market, self.funded_with(stake, self.position(stake).funding(self.market_row(market))))
        };
        Ok(held.map(total).collect())
    }

    /// Whether a program may price on this description of an account as it is now.
    pub fn can_value(&self, account: &AccountInfo) -> bool {
        let pool = Pool::Cross(account.id);
        self.is_priced(pool) && self.doubt(pool).is_slight(account.equity)
    }

    /// [`Self::can_value`], for an account whose worth is known.
    pub fn is_sure(&self, account: &AccountInfo, Worth { worst, best, .. }: Worth) -> bool {
        let doubt = Doubt { loss: account.equity - worst, gain: best - account.equity };
        self.is_priced(Pool::Cross(account.id)) && doubt.is_slight(account.equity)
    }

    /// Each market's mark, and how far it is trusted.
    pub fn marks(&self) -> MarksInfo {
        let describe = |(id, market): (MarketId, &Market)| {
            let (trust, [low, high]) = (self.trust(market), self.trust_rule().plausible(market));
            let Market { mark, mark_time, ref feed, .. } = *market;
            let (jump, votes) = (feed.jump(), feed.votes.clone());
            MarkInfo { market: id, trust, mark, mark_time, low, high, jump, votes }
        };
        let markets = self.market_ids().zip(&self.markets).map(describe).collect();
        MarksInfo { guards: self.guards, markets }
    }

    /// An account's live orders with ids above `after`, oldest first.
    pub fn orders(
        &self,
        id: AccountId,
        after: OrderId,
        limit: u32,
    ) -> Result<Vec<OrderInfo>, Reject> {
        self.check_account(id)?;
        Ok(self.orders_in(self.stake_ids(id), after).take(limit as usize).collect())
    }

    /// The same, of some stakes.
    pub(super) fn orders_in(
        &self,
        stakes: impl Iterator<Item = StakeId>,
        after: OrderId,
    ) -> impl Iterator<Item = OrderInfo> {
        let entry = |slot: Slot| Reverse((self.books.get(slot).id, slot));
        let starts = stakes.filter_map(|id| self.first_order_after(id, after));
        let mut next: BinaryHeap<_> = starts.map(entry).collect();
        std::iter::from_fn(move || {
            let Reverse((_, slot)) = next.pop()?;
            next.extend(self.books.next_in_group(slot).map(entry));
            Some(self.order_info(slot))
        })
    }

    /// What a live order has traded, through every replace.
    pub fn traded_by(&self, account: AccountId, id: ClientOrderId) -> Lots {
        self.find_named(account, id).map_or(Lots::ZERO, |slot| self.books.get(slot).filled)
    }

    /// One live order.
    pub fn order(&self, account: AccountId, order: &OrderRef) -> Option<OrderInfo> {
        self.find_order(account, order).map(|slot| self.order_info(slot))
    }

    /// A live order's first place and its present one.
    pub fn places_of(&self, account: AccountId, id: ClientOrderId) -> Option<(OrderId, OrderId)> {
        self.find_named(account, id).map(|slot| self.books.get(slot)).map(|it| (it.origin, it.id))
    }

    fn order_info(&self, slot: Slot) -> OrderInfo {
        let order = &self.books.get(slot);
        OrderInfo { order: order.order(), order_id: order.id, extras: self.extras_of(slot) }
    }

    /// One market.
    pub fn market(&self, id: MarketId) -> Result<MarketInfo, Reject> {
        let market = self.known_market(id)?;
        Ok(market_info(id, market, [Side::Buy, Side::Sell].map(|side| self.books.best(id, side))))
    }

    /// All markets.
    pub fn markets(&self) -> Vec<MarketInfo> {
        self.market_ids().flat_map(|id| self.market(id)).collect()
    }

    /// The best levels of each side; a page at most.
    pub fn book(&self, market: MarketId, depth: u32) -> Result<BookLevels, Reject> {
        let seq = self.known_market(market)?.book_seq;
        let side = |side| self.books.levels(market, side, depth.min(PAGE_MAX) as usize);
        Ok(BookLevels { market, seq, bids: side(Side::Buy), asks: side(Side::Sell) })
    }

    /// The venue's totals, with the slow lane's left at zero and only trading fees in `fees`.
    pub fn venue(&self) -> VenueInfo {
        VenueInfo {
            accounts: self.account_count(),
            open_orders: self.order_count as u64,
            net_deposits: self.venue.net_deposits,
            insurance: self.insurance(),
            fees: self.venue.fees,
            funding: self.venue.funding,
            liquidations_pending: self.liquidations_pending,
            oldest_mark: self.markets_that_need_a_mark().map(|market| market.mark_time).min(),
            limits: self.venue.limits,
            ..VenueInfo::default()
        }
    }

    /// The insurance fund's account and positions.
    pub fn fund(&self) -> FundInfo {
        let Fund { account, is_behind, .. } = self.venue.fund;
        let positions = account.and_then(|id| self.account(id).ok()).unwrap_or_default().positions;
        let is_set = |cap: &Atoms| !self.rules.are_frozen() && *cap != Risk::UNCAPPED;
        let caps = self.markets.iter().map(|it| Some(it.risk.position_cap).filter(is_set));
        FundInfo { account, positions, is_behind, position_caps: caps.collect() }
    }

    /// A market's cap on positions, if it has one, and whether it holds takers.
    pub fn cap_and_hold(&self, market: MarketId) -> Option<(Option<Atoms>, bool)> {
        let Risk { position_cap, holds_takers, .. } = self.markets.get(usize::from(market.0))?.risk;
        Some((Some(position_cap).filter(|it| *it != Risk::UNCAPPED), holds_takers))
    }

    /// Adds up every account, so it is for tests and audits.
    pub fn money(&self) -> Money {
        let cross = self
            .shards
            .iter()
            .flat_map(|it| it.accounts.iter())
            .map(|account| account.row.collateral);
        let positions =
            self.shards.iter().flat_map(|it| it.stakes.ids()).map(|id| self.position(id));
        let accounts =
            cross.chain(positions.map(|position| position.collateral - position.cost)).sum();
        let Venue { net_deposits, insurance, fees, funding, .. } = self.venue;
        Money { net_deposits, accounts, insurance, fees, funding }
    }
}
