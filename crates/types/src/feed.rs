//! What executing the log puts out. Every replica produces the same items in the same order.

use crate::{codec::Packed, request::*, units::*};
use serde::{Deserialize, Serialize};

/// Which lane a block belongs to.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Lane {
    /// Orders.
    #[default]
    Fast,
    /// The calls that settle right after a tenth fast block.
    Slow,
}

/// A block's place in the feed: fast 9, fast 10, slow 10, fast 11, and so on.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct BlockId {
    /// The fast block, or for a slow block the fast block that it follows.
    pub number: BlockNumber,
    /// The lane.
    pub lane: Lane,
}

impl BlockId {
    /// The first block of every feed.
    pub const FIRST: Self = Self { number: BlockNumber(1), lane: Lane::Fast };

    /// The block after this one.
    pub fn next(self) -> Self {
        if self.lane == Lane::Fast && self.number.0 > 0 && self.number.boundary().is_some() {
            Self { number: self.number, lane: Lane::Slow }
        } else {
            Self { number: BlockNumber(self.number.0 + 1), lane: Lane::Fast }
        }
    }
}

/// A closed or sealed block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockHead {
    /// Which.
    pub id: BlockId,
    /// The venue's time at its close.
    pub time: Millis,
    /// The requests that ran in a fast block, or the calls that settled in a slow one.
    pub count: u32,
}

/// A trade, as everyone may see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trade {
    /// Where.
    pub market: MarketId,
    /// Its number in that market.
    pub seq: TradeSeq,
    /// The price.
    pub price: Ticks,
    /// The size.
    pub lots: Lots,
    /// The incoming side.
    pub taker_side: Side,
}

/// The open size at one price.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Level {
    /// The price.
    pub price: Ticks,
    /// The size. In a delta, zero removes the level.
    pub lots: Lots,
}

/// Levels of one book, best first: either a snapshot, or those that one block changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BookLevels {
    /// Where.
    pub market: MarketId,
    /// A delta's number, or for a snapshot the last delta that it includes.
    pub seq: BookSeq,
    /// The buy side.
    pub bids: Vec<Level>,
    /// The sell side.
    pub asks: Vec<Level>,
}

/// A logged request that did not run, because its session had already passed it.
///
/// Either it ran before, and its answer is among the account's updates `first..=last`, or it
/// never ran and never will.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NotRun {
    /// Whose it is.
    pub account: AccountId,
    /// Its identity.
    pub id: RequestId,
    /// The first update that could answer it.
    pub first: UpdateSeq,
    /// The last update that could answer it.
    pub last: UpdateSeq,
}

/// A piece of a block's output.
///
/// Pieces flow to gateways while the block fills. Nothing of them may reach a client before the
/// piece with `close` set. How a block is cut into pieces differs between replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    /// The block.
    pub block: BlockId,
    /// Account updates, in order of execution.
    pub updates: Packed<Update>,
    /// Trades, in order of execution.
    pub trades: Packed<Trade>,
    /// Book deltas: at most one per market in a block.
    pub books: Packed<BookLevels>,
    /// Resends that did not run.
    pub not_run: Vec<NotRun>,
    /// Set on a block's last piece.
    pub close: Option<BlockHead>,
}

impl Chunk {
    /// The size of its updates, trades and book deltas.
    pub fn item_bytes(&self) -> usize {
        self.updates.bytes().len() + self.trades.bytes().len() + self.books.bytes().len()
    }

    /// Whether it says nothing at all.
    pub fn is_empty(&self) -> bool {
        self.item_bytes() == 0 && self.not_run.is_empty() && self.close.is_none()
    }
}

/// A numbered stream that can be followed and resumed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stream {
    /// An account's [`Update`]s.
    Account(AccountId),
    /// A market's [`Trade`]s.
    Trades(MarketId),
    /// A market's deltas, as [`BookLevels`].
    Book(MarketId),
}

/// One item of a [`Stream`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StreamItem {
    /// Of an account.
    Update(Update),
    /// Of a market's trades.
    Trade(Trade),
    /// Of a market's book.
    Book(BookLevels),
}

impl StreamItem {
    /// Its events or levels, or 1.
    pub fn rows(&self) -> usize {
        match self {
            Self::Update(update) => update.events.len(),
            Self::Trade(_) => 1,
            Self::Book(delta) => delta.bids.len() + delta.asks.len(),
        }
    }

    /// The stream that this item belongs to, and its number there.
    pub fn place(&self) -> (Stream, u64) {
        match self {
            Self::Update(update) => (Stream::Account(update.head.account), update.head.seq.0),
            Self::Trade(trade) => (Stream::Trades(trade.market), trade.seq.0),
            Self::Book(delta) => (Stream::Book(delta.market), delta.seq.0),
        }
    }
}
