//! Matching, and what a trade does to its two parties.

use super::margin::{Health, signed};
use super::*;

const ORDER_STEPS: u64 = 1_000;
const ORDER_STEPS_IN_A_FULL_BLOCK: u64 = 16;
const BLOCK_STEPS: u64 = 100_000;
const BLOCK_DUST: u64 = 50_000;

/// What comes into a book: a live order, or a position that is being closed.
#[derive(Clone, Copy, Debug)]
pub struct Taker {
    pub who: AccountId,
    pub market: MarketId,
    pub side: Side,
    pub limit: Ticks,
    pub client_id: Option<ClientOrderId>,
}

/// How matching went.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sweep {
    pub stopped: Option<RemoveReason>,
    pub value: i128,
}

/// One side of a trade.
#[derive(Clone, Copy, Debug)]
pub struct Party {
    pub who: AccountId,
    pub side: Side,
    pub kind: FillKind,
    pub(super) order: Option<Live>,
}

/// What is traded.
#[derive(Clone, Copy, Debug)]
pub struct Deal {
    pub market: MarketId,
    pub price: Ticks,
    pub lots: i128,
}

impl Taker {
    pub(super) fn order(live: Live) -> Self {
        let Order { market, side, price, client_id, .. } = live.order;
        Self { who: live.owner, market, side, limit: price, client_id: Some(client_id) }
    }
}

impl Party {
    fn with_order(live: Live, kind: FillKind) -> Self {
        Self { who: live.owner, side: live.order.side, kind, order: Some(live) }
    }

    fn is_reduce_only(&self) -> bool {
        self.order.is_some_and(|live| live.order.reduce_only)
    }
}

impl Exchange {
    /// The first order that an order on `side` would meet at this limit price.
    pub(super) fn best_within(&self, market: MarketId, side: Side, limit: Ticks) -> Option<Live> {
        self.within(market, side, limit).next()
    }

    fn within(&self, market: MarketId, side: Side, limit: Ticks) -> impl Iterator<Item = Live> {
        self.queue(market, side.opposite()).take_while(move |it| match side {
            Side::Buy => it.order.price <= limit,
            Side::Sell => it.order.price >= limit,
        })
    }

    /// The steps of an order that starts now.
    pub(super) fn steps_allowed(&self) -> u64 {
        let full = self.steps >= BLOCK_STEPS && !self.in_action;
        let usual = if full { ORDER_STEPS_IN_A_FULL_BLOCK } else { ORDER_STEPS };
        self.steps_allowed.unwrap_or(usual)
    }

    pub(super) fn sweep(&mut self, incoming: Taker, steps: u64) -> Sweep {
        let Taker { who, market, side, limit, client_id } = incoming;
        let last_step = self.steps + steps;
        let mut value = 0;
        let stopped = loop {
            let taker = match client_id.map(|id| self.find(who, &OrderRef::Id(id))) {
                Some(Some(live)) => Party::with_order(live, FillKind::Taker),
                None if self.stake(who, market).lots != 0 => {
                    Party { who, side, kind: FillKind::Liquidated, order: None }
                }
                _ => break None,
            };
            if self.room(taker, market) == 0 {
                break Some(RemoveReason::ReduceOnly);
            }
            let rests = taker.order.is_some_and(|live| !orders::is_immediate(&live.order));
            let alive = self.within(market, side, limit).find(|it| it.doom.is_none());
            let in_the_way = self.best_within(market, side, limit).filter(|_| rests);
            let Some(resting) = alive.or(in_the_way) else { break None };
            let maker = Party::with_order(resting, FillKind::Maker);
            if self.steps == last_step {
                break Some(RemoveReason::WorkLimit);
            }
            let price = resting.order.price.max(self.market(market).mark);
            let offer = self.market(market).value(self.room(maker, market), price);
            let is_dust = offer < ceil(self.guards.funding_depth.0, 1_000);
            if is_dust && !self.in_action && self.dust < BLOCK_DUST {
                self.dust += 1;
            } else {
                self.steps += 1;
            }
            let lots = self.room(taker, market).min(self.room(maker, market));
            let closable = |party: Party| self.stake(party.who, market).closable(party.side);
            let trusted = match self.trust(market) {
                Trust::Stale => closable(taker).min(closable(maker)),
                Trust::Jumping => 0,
                _ => lots,
            };
            let deal = Deal { market, price: resting.order.price, lots: lots.min(trusted) };
            if let Some(reason) = resting.doomed() {
                self.remove(resting, reason);
            } else if maker.who == who {
                self.remove(resting, RemoveReason::SelfTrade);
            } else if lots == 0 {
                self.remove(resting, RemoveReason::ReduceOnly);
            } else if deal.lots == 0 && self.trust(market) == Trust::Stale && closable(taker) > 0 {
                self.remove(resting, RemoveReason::StalePrice);
            } else if deal.lots == 0 {
                break Some(RemoveReason::StalePrice);
            } else if self.banded(resting.order) != deal.price {
                self.remove(resting, RemoveReason::PriceBand);
            } else if !self.can_afford(maker, deal) {
                self.remove(resting, RemoveReason::MarginShort);
            } else if self.passes_loss_limit(maker, deal) {
                self.remove(resting, RemoveReason::LossLimit);
            } else if taker.order.is_some() && !self.can_afford(taker, deal) {
                break Some(RemoveReason::MarginShort);
            } else {
                value += self.market(market).value(deal.lots, deal.price);
                self.trade(maker, taker, deal);
                if let Some(left) = self.find(maker.who, &OrderRef::Id(resting.order.client_id))
                    && maker.is_reduce_only()
                    && self.stake(maker.who, market).lots == 0
                {
                    self.remove(left, RemoveReason::ReduceOnly);
                }
            }
        };
        Sweep { stopped, value }
    }

    /// The most that a party can trade.
    fn room(&self, party: Party, market: MarketId) -> i128 {
        let closable = self.stake(party.who, market).closable(party.side);
        match party.order {
            None => closable,
            Some(live) if live.order.reduce_only => live.lots().min(closable),
            Some(live) => live.lots(),
        }
    }

    pub(super) fn fee(&self, party: Party, deal: Deal) -> i128 {
        let market = self.market(deal.market);
        let value = market.value(deal.lots, deal.price);
        match party.kind {
            FillKind::Maker => share(value, market.spec.terms.maker_fee),
            FillKind::Taker => share(value, market.spec.terms.taker_fee),
            FillKind::Liquidated | FillKind::Deleveraged | FillKind::Settled => 0,
        }
    }

    pub(super) fn can_afford(&self, party: Party, deal: Deal) -> bool {
        let mut wallet = self.account(party.who).wallet.clone();
        let pool = wallet.pool_of(deal.market);
        let before = wallet.health(pool, &self.markets);
        let only_shrinks = deal.lots <= wallet.stake(deal.market).closable(party.side);
        let market = (deal.market, self.market(deal.market));
        wallet.trade(market, signed(party.side, deal.lots), deal.price, self.fee(party, deal));
        if party.order.is_some() && !party.is_reduce_only() {
            wallet.stake_mut(deal.market).open[party.side as usize] -= deal.lots;
        }
        let after = wallet.health(pool, &self.markets);
        let loss = before.equity - after.equity - self.fee(party, deal);
        let is_near = loss <= share(market.1.value(deal.lots, market.1.mark), Ppm(10_000));
        let rests = party.kind == FillKind::Maker && party.order.is_some() && is_near;
        let has_margin = after.free() >= if rests { 0 } else { self.doubt(party.who, pool).loss };
        if only_shrinks {
            let doubt = if is_near { 0 } else { self.doubt(party.who, pool).loss };
            let sure = Health { equity: before.equity - doubt, ..before };
            let cushion = sure.cushion(after.maintenance, market.1.value(deal.lots, market.1.mark));
            has_margin || before.equity - after.equity <= cushion
        } else {
            let position_max = market.1.spec.terms.position_max.0.into();
            let is_backed = self
                .backing(party.who, deal.market, after.free(), self.own_cost(party, deal))
                .is_some();
            (has_margin || is_backed) && wallet.stake(deal.market).lots.abs() <= position_max
        }
    }

    /// Makes a trade, whose taker side is the second party's.
    pub(super) fn trade(&mut self, first: Party, second: Party, deal: Deal) {
        let Deal { market, price, lots } = deal;
        self.market_mut(market).last_trade += 1;
        let seq = TradeSeq(self.market(market).last_trade);
        self.trades.push(Trade {
            market,
            seq,
            price,
            lots: Lots(lots as u64),
            taker_side: second.side,
        });
        self.fill(first, deal, seq);
        self.fill(second, deal, seq);
    }

    fn fill(&mut self, party: Party, deal: Deal, trade: TradeSeq) {
        let (Party { who, side, kind, order }, Deal { market, price, .. }) = (party, deal);
        let (lots, fee) = (signed(side, deal.lots), self.fee(party, deal));
        let closable = self.stake(who, market).closable(side);
        if closable > 0 && deal.lots >= closable {
            self.ended.push((who, market, side));
        }
        self.meter_fill(party, deal);
        let wallet = &mut self.accounts[who.0 as usize].wallet;
        let (funding, realised) =
            wallet.trade((market, &self.markets[usize::from(market.0)]), lots, price, fee);
        self.note(who, Effect::Fill { market, lots, price, fee });
        self.fees += fee;
        self.funding_pool -= funding;
        self.meter_funding(who, funding);
        if funding != 0 {
            let reason = self.funding_reason(market, self.stake(who, market).lots - lots);
            self.tell(who, Event::Transfer { amount: Atoms(funding).into(), reason });
        }
        let position = self.stake(who, market).lots;
        let lots_left = Lots(match order {
            Some(live) => live.lots() - deal.lots,
            None if kind == FillKind::Liquidated => position.abs(),
            None => 0,
        } as u64);
        order.inspect(|live| self.resize(*live, lots_left));
        if deal.lots > closable {
            self.back_fill(party, deal);
        }
        let fill = Fill {
            client_id: order.map(|live| live.order.client_id),
            market,
            trade,
            side,
            price,
            lots: Lots(deal.lots as u64),
            lots_left,
            kind,
            fee: Atoms(fee),
            realised: Atoms(realised),
            position: NetLots(position as i64),
        };
        self.tell(who, Event::Filled(fill.into()));
    }
}
