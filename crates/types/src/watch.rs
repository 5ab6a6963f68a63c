//! The streams of marks and of every order. Each begins with a snapshot, and has no cursor. See
//! `docs/traders/native-api.md`.

use crate::{client_wire::ReadError, query::OrderInfo, units::*};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// What can be watched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Watch {
    /// Every market's mark.
    Marks,
    /// Every order in a market's book.
    Orders(MarketId),
}

/// A snapshot of what is watched, what one block has changed of it, or its end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum Watched {
    /// Of [`Watch::Marks`].
    Marks(MarkChanges),
    /// Of [`Watch::Orders`].
    Orders(OrderChanges),
    /// It is not watched.
    Ended { watch: Watch, why: ReadError },
}

/// Some marks, as they are at the end of a block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarkChanges {
    /// Whether it has every market.
    pub is_snapshot: bool,
    /// In market order.
    pub marks: Vec<MarkPrice>,
}

/// A market's mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarkPrice {
    /// Where.
    pub market: MarketId,
    /// The price.
    pub mark: Ticks,
    /// The rate, if funding fell due in this block. A snapshot has none.
    pub funding_rate: Option<Ppm>,
}

/// Some orders of a book, as they are at the end of a block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderChanges {
    /// Where.
    pub market: MarketId,
    /// Whether it is the whole book.
    pub is_snapshot: bool,
    /// In the order of their ids.
    pub orders: Vec<BookOrder>,
}

/// A resting order, as everyone may see it. Its side and price never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BookOrder {
    /// At one price, the lowest trades first.
    pub id: OrderId,
    /// Which way.
    pub side: Side,
    /// Its price.
    pub price: Ticks,
    /// Its open size, or zero if it has left the book.
    pub lots: Lots,
}

impl Watched {
    /// What it is of.
    pub fn watch(&self) -> Watch {
        match self {
            Self::Marks(_) => Watch::Marks,
            Self::Orders(it) => Watch::Orders(it.market),
            Self::Ended { watch, .. } => *watch,
        }
    }

    /// Whether it replaces all that came before.
    pub fn is_snapshot(&self) -> bool {
        match self {
            Self::Marks(MarkChanges { is_snapshot, .. })
            | Self::Orders(OrderChanges { is_snapshot, .. }) => *is_snapshot,
            Self::Ended { .. } => false,
        }
    }
}

/// A book with its queues, as a client keeps it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OrderBook {
    /// By side, then from the best price, and then in the order of each queue.
    orders: BTreeMap<(Side, u32, OrderId), BookOrder>,
}

fn rank(side: Side, price: Ticks) -> u32 {
    if side == Side::Buy { !price.0 } else { price.0 }
}

impl OrderBook {
    /// Takes its stream's next item.
    pub fn apply(&mut self, changes: &OrderChanges) {
        if changes.is_snapshot {
            self.orders.clear();
        }
        for &order @ BookOrder { id, side, price, lots } in &changes.orders {
            match lots {
                Lots::ZERO => self.orders.remove(&(side, rank(side, price), id)),
                _ => self.orders.insert((side, rank(side, price), id), order),
            };
        }
    }

    /// A side's orders, in the order in which they would trade.
    pub fn side(&self, side: Side) -> impl Iterator<Item = &BookOrder> {
        self.between(side, 0, u32::MAX)
    }

    /// Those at one price.
    pub fn queue(&self, side: Side, price: Ticks) -> impl Iterator<Item = &BookOrder> {
        self.between(side, rank(side, price), rank(side, price))
    }

    fn between(&self, side: Side, first: u32, last: u32) -> impl Iterator<Item = &BookOrder> {
        self.orders
            .range((side, first, OrderId(0))..=(side, last, OrderId(u64::MAX)))
            .map(|it| it.1)
    }
}

/// Asks for a part of what a gateway needs to begin some watches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CensusQuery {
    /// Whose orders are wanted.
    pub markets: BTreeSet<MarketId>,
    /// The [slot](AccountId::slot) of the first account, and the id above which its orders are wanted. None if only
    /// the named ones are.
    pub from: Option<(u32, OrderId)>,
    /// These are wanted too, if they are live.
    pub named: Vec<(AccountId, ClientOrderId)>,
}

/// The answer to a [`CensusQuery`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CensusPage {
    /// Of every market, in order.
    pub marks: Vec<Ticks>,
    /// Live orders, triggers included.
    pub orders: Vec<(AccountId, OrderInfo)>,
    /// Where the next page begins, if there is one.
    pub next: Option<(u32, OrderId)>,
}
