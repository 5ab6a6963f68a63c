//! What a bot sends and gets over the Hyperliquid WebSocket, in native units.

use kestrel_types::*;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::num::NonZeroU8;

/// A mean price is counted in so many parts of a tick, and rounded down.
pub const TICK_PARTS: u32 = 10_000;

/// One for each item of an action.
pub type Statuses = SmallVec<[Status; 1]>;

/// One observation of an account's socket.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum OnSocket {
    /// This key is to sign the actions. It is recorded before the account has any order.
    Wallet(KeyId),
    /// An action is about to be posted for the first time. Nonces rise. It has an operation for
    /// each item, and all its orders have tags.
    Posted { nonce: u64, ops: SmallVec<[Op; 1]> },
    /// It is to be posted again.
    Reposted { nonce: u64 },
    /// It was acknowledged.
    Answered { nonce: u64, statuses: Statuses },
    /// A gateway promised that it will never run.
    Refused { nonce: u64 },
    /// `orderUpdates` begins anew, with the latest row of every order if it `is_whole`.
    FollowsOrders { is_whole: bool },
    /// Its next rows.
    Orders(Vec<OrderRow>),
    /// `userFills` begins anew, with every earlier fill if it `is_whole`.
    FollowsFills { is_whole: bool },
    /// Its next rows.
    Fills(Vec<FillRow>),
    /// Nothing trades any more, and the observer has waited for the stream and both feeds.
    End,
    /// As `Wallet`, for several that take turns. Every `nonce` here is then an action's number.
    Wallets(Wallets),
}

/// Consecutive keys of one account. Action number `n` is signed by the one at place `n % count`,
/// with the nonce `n / count`. So with one wallet, an action's number is its nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wallets {
    /// The key at place 0.
    pub first: KeyId,
    /// How many there are.
    pub count: NonZeroU8,
}

impl Wallets {
    /// A single one.
    pub fn one(key: KeyId) -> Self {
        Self { first: key, count: NonZeroU8::MIN }
    }

    /// The request that an action becomes.
    pub fn request(self, number: u64) -> RequestId {
        let count = u64::from(self.count.get());
        let key = KeyId(self.first.0.saturating_add((number % count) as _));
        RequestId { key, session: SessionId(number / count), seq: 1 }
    }

    /// The number of the action that a request was, if one of these signed it.
    pub fn number(self, id: RequestId) -> Option<u64> {
        let (count, place) = (self.count.get().into(), id.key.0.checked_sub(self.first.0)?.into());
        id.session.0.checked_mul(count)?.checked_add(place).filter(|_| place < count)
    }
}

/// What an answer says of one item.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are the API's own words")]
pub enum Status {
    Resting(ClientOrderId),
    /// See [`TICK_PARTS`].
    Filled {
        id: ClientOrderId,
        lots: Lots,
        mean_price: u64,
    },
    Success,
    Error,
}

/// A row of `orderUpdates`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are the order's")]
pub struct OrderRow {
    pub time: Millis,
    pub id: ClientOrderId,
    pub tag: Option<OrderTag>,
    pub market: MarketId,
    pub side: Side,
    pub price: Ticks,
    /// What is open, or was when it ended.
    pub lots: Lots,
    pub state: OrderState,
}

/// How an order stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OrderState {
    /// It can trade.
    Open,
    /// It has traded in full.
    Filled,
    /// It was cancelled, removed or rejected.
    Ended,
}

/// A row of `userFills`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are the fill's")]
pub struct FillRow {
    pub time: Millis,
    /// The names of the order that traded, if it has a tag.
    pub order: Option<(ClientOrderId, OrderTag)>,
    pub market: MarketId,
    pub trade: TradeSeq,
    pub side: Side,
    pub price: Ticks,
    pub lots: Lots,
    /// Whether it took liquidity.
    pub crossed: bool,
    pub fee: Atoms,
    pub realised: Atoms,
    pub position_before: NetLots,
}
