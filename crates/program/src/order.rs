//! Builds the operations that [`crate::act::orders`] runs.
//!
//! A client id names an order, and must differ from those of the account's other live orders.

use crate::{Lots, MarketId, Order, Ticks};
use kestrel_abi::{flag, kind};

/// The side of an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// A bid.
    Buy,
    /// An ask.
    Sell,
}

impl Side {
    /// The side that this one trades with.
    pub fn opposite(self) -> Self {
        match self {
            Self::Buy => Self::Sell,
            Self::Sell => Self::Buy,
        }
    }
}

/// Trades what it can, and rests.
pub fn limit(client_id: u64, market: MarketId, side: Side, lots: Lots, price: Ticks) -> Order {
    let flags = if side == Side::Sell { flag::SELL } else { 0 };
    Order { client_id, lots, price, market, kind: kind::GOOD_TILL_CANCEL, flags }
}

/// Trades what it can at this price or better, and is removed.
pub fn immediate(client_id: u64, market: MarketId, side: Side, lots: Lots, price: Ticks) -> Order {
    Order { kind: kind::IMMEDIATE_OR_CANCEL, ..limit(client_id, market, side, lots, price) }
}

/// Rests, or is refused if it would trade.
pub fn post_only(client_id: u64, market: MarketId, side: Side, lots: Lots, price: Ticks) -> Order {
    Order { kind: kind::POST_ONLY, ..limit(client_id, market, side, lots, price) }
}

/// Trades in full, or not at all.
pub fn fill_or_kill(
    client_id: u64,
    market: MarketId,
    side: Side,
    lots: Lots,
    price: Ticks,
) -> Order {
    Order { kind: kind::FILL_OR_KILL, ..limit(client_id, market, side, lots, price) }
}

/// The same order, which may only shrink the position.
pub fn reduce_only(order: Order) -> Order {
    Order { flags: order.flags | flag::REDUCE_ONLY, ..order }
}

/// Gives an order a new open size and price.
pub fn replace(client_id: u64, lots: Lots, price: Ticks) -> Order {
    Order { client_id, lots, price, kind: kind::REPLACE, ..Order::default() }
}

/// Makes the next `levels` orders of the batch the account's post-only ones in a market, each side
/// best first. Those that are unchanged keep their place, and new ones take ids from `first_id` on.
/// It needs rules 4.
pub fn ladder(first_id: u64, market: MarketId, levels: usize) -> Order {
    Order {
        client_id: first_id,
        lots: levels as Lots,
        market,
        kind: kind::LADDER,
        ..Order::default()
    }
}

/// Removes an order.
pub fn cancel(client_id: u64) -> Order {
    Order { client_id, kind: kind::CANCEL, ..Order::default() }
}

/// Removes the account's orders in one market.
pub fn cancel_market(market: MarketId) -> Order {
    Order { market, kind: kind::CANCEL_MARKET, ..Order::default() }
}

/// Removes all of the account's orders.
pub fn cancel_all() -> Order {
    Order { kind: kind::CANCEL_ALL, ..Order::default() }
}
