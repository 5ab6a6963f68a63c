//! One account's live orders, rebuilt from its events alone.
//!
//! Every order is followed exactly while the checker's budget lasts. Past it, an account keeps
//! only a count and an additive digest of its orders' names. That takes constant memory and still
//! shows any lost or repeated order at the next reading, though not which one.

use crate::verdict::{Verdict, require};
use kestrel_types::*;
use rustc_hash::FxHashMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Live {
    market: MarketId,
    side: Side,
    price: Ticks,
    lots: Lots,
}

impl From<&Order> for Live {
    fn from(order: &Order) -> Self {
        Self { market: order.market, side: order.side, price: order.price, lots: order.lots }
    }
}

/// Each part is `None` while unknown.
#[derive(Debug, Default)]
pub(crate) struct Orders {
    count: Option<i64>,
    digest: Option<u64>,
    exact: Option<FxHashMap<ClientOrderId, Live>>,
}

fn name_digest(id: ClientOrderId, market: MarketId) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(&id.0.to_le_bytes(), market.0.into())
}

impl Orders {
    /// An account that is known to have no orders.
    pub fn none() -> Self {
        Self { count: Some(0), digest: Some(0), exact: Some(FxHashMap::default()) }
    }

    /// How many orders are followed exactly.
    pub fn followed(&self) -> usize {
        self.exact.as_ref().map_or(0, FxHashMap::len)
    }

    pub fn stop_following(&mut self) {
        self.exact = None;
    }

    /// Whether a replace keeps an order's price, and makes it no larger. Any may, if orders are not followed exactly.
    pub fn may_only_shrink(&self, id: ClientOrderId, price: Ticks, lots: Lots) -> bool {
        let shrinks = |old: &Live| old.price == price && lots <= old.lots;
        self.exact.as_ref().is_none_or(|all| all.get(&id).is_some_and(shrinks))
    }

    pub fn apply(&mut self, account: AccountId, event: &Event, verdict: &mut Verdict) {
        if let Some(exact) = &mut self.exact
            && let Err(before) = apply_exactly(exact, event)
        {
            let detail = format_args!("account {account}: {event:?}, but the order was {before:?}");
            verdict.flag(crate::Rule::Durable, detail);
        }
        let (id, market, change) = match event {
            Event::Placed { order, .. } => (order.client_id, order.market, 1),
            Event::Cancelled { client_id, market, .. }
            | Event::Removed { client_id, market, .. } => (*client_id, *market, -1),
            Event::Filled(fill) => match fill.client_id {
                Some(id) if fill.lots_left == Lots::ZERO => (id, fill.market, -1),
                _ => return,
            },
            _ => return,
        };
        self.count = self.count.map(|count| count + change);
        let term = name_digest(id, market).wrapping_mul(change as u64);
        self.digest = self.digest.map(|digest| digest.wrapping_add(term));
    }

    pub fn compare_count(&mut self, account: AccountId, read: u32, verdict: &mut Verdict) {
        if self.count.is_none() && read == 0 {
            *self = Self::none();
        }
        let told = *self.count.get_or_insert(read.into());
        require!(
            verdict,
            Durable,
            told == i64::from(read),
            "account {account} has {read} live orders, but was told of {told}"
        );
    }

    pub fn compare(&mut self, account: AccountId, read: &[OrderInfo], verdict: &mut Verdict) {
        let orders = || read.iter().map(|info| &info.order);
        let digest = orders()
            .fold(0u64, |sum, order| sum.wrapping_add(name_digest(order.client_id, order.market)));
        self.compare_count(account, read.len() as u32, verdict);
        let Some(told) = self.digest else {
            self.digest = Some(digest);
            self.exact = Some(orders().map(|order| (order.client_id, order.into())).collect());
            return;
        };
        verdict.coverage.order_lists_compared += 1;
        require!(verdict, Durable, told == digest, "account {account} has other orders than told");
        let Some(exact) = &self.exact else { return };
        for order in orders() {
            let told = exact.get(&order.client_id);
            let same = told == Some(&order.into());
            require!(verdict, Durable, same, "account {account} has {order:?}; told {told:?}");
        }
    }
}

/// Applies an event. If it contradicts the earlier ones, returns what they said of the order.
fn apply_exactly(
    orders: &mut FxHashMap<ClientOrderId, Live>,
    event: &Event,
) -> Result<(), Option<Live>> {
    let (before, fits) = match event {
        Event::Placed { order, .. } => {
            let before = orders.insert(order.client_id, order.into());
            (before, before.is_none())
        }
        Event::Cancelled { client_id, market, lots }
        | Event::Removed { client_id, market, lots, .. } => {
            let before = orders.remove(client_id);
            (before, before.is_some_and(|live| (live.market, live.lots) == (*market, *lots)))
        }
        Event::Replaced { client_id, market, price, lots, .. } => {
            let before = orders
                .get_mut(client_id)
                .map(|live| std::mem::replace(live, Live { price: *price, lots: *lots, ..*live }));
            (before, before.is_some_and(|live| live.market == *market))
        }
        Event::Gone(OrderRef::Id(id)) => (orders.get(id).copied(), !orders.contains_key(id)),
        Event::Triggered { client_id, .. } => (None, orders.contains_key(client_id)),
        Event::Filled(fill) => {
            let Some(id) = fill.client_id else { return Ok(()) };
            let before = orders.remove(&id);
            if let Some(live) = before.filter(|_| fill.lots_left > Lots::ZERO) {
                orders.insert(id, Live { lots: fill.lots_left, ..live });
            }
            (before, before.is_some_and(|live| can_fill(live, fill)))
        }
        _ => return Ok(()),
    };
    if fits { Ok(()) } else { Err(before) }
}

fn can_fill(order: Live, fill: &Fill) -> bool {
    let price_fits = match (fill.kind, order.side) {
        (FillKind::Maker, _) => fill.price == order.price,
        (_, Side::Buy) => fill.price <= order.price,
        (_, Side::Sell) => fill.price >= order.price,
    };
    price_fits
        && (order.market, order.side) == (fill.market, fill.side)
        && fill.lots.0.checked_add(fill.lots_left.0) == Some(order.lots.0)
}
