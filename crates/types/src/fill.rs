//! An account's part in a trade, and its stored form, which has grown without moving a byte.

use crate::units::*;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// An account's part in a trade.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fill {
    /// The order that traded; none if the venue closed the position.
    pub client_id: Option<ClientOrderId>,
    /// That order's number when it traded. None before rules 4.
    pub order_id: Option<OrderId>,
    /// That order's tag, if it has one. None before rules 4.
    pub tag: Option<OrderTag>,
    /// Where.
    pub market: MarketId,
    /// The trade's number in that market.
    pub trade: TradeSeq,
    /// The account's side.
    pub side: Side,
    /// The price.
    pub price: Ticks,
    /// The size.
    pub lots: Lots,
    /// What is left of the order.
    pub lots_left: Lots,
    /// How the account came to trade.
    pub kind: FillKind,
    /// What the account paid, or earned if negative.
    pub fee: Atoms,
    /// The profit that this fill realised, before the fee.
    pub realised: Atoms,
    /// The account's position afterwards.
    pub position: NetLots,
}

/// How an account came to trade.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FillKind {
    /// Its order was resting.
    Maker,
    /// Its order was incoming.
    Taker,
    /// It was liquidated, or it is the insurance fund and closed a position.
    Liquidated,
    /// It was closed to pay for a bankruptcy that the insurance fund could not.
    Deleveraged,
    /// The market was settled.
    Settled,
    /// It is the insurance fund, and took the position of a pool that was liquidated.
    Takeover,
    /// It was liquidated, and the insurance fund took the position. Before rules 5, that was `Liquidated`.
    TakenOver,
}

impl FillKind {
    /// Whether the account was liquidated, into the book or to the insurance fund.
    pub fn is_liquidation(self) -> bool {
        matches!(self, Self::Liquidated | Self::TakenOver)
    }
}

impl OrderTag {
    /// As an HTTP client writes its `cloid`.
    pub fn to_hex(self) -> String {
        format!("{:#034x}", self.0)
    }

    /// Reads what [`Self::to_hex`] gave.
    pub fn from_hex(text: &str) -> Option<Self> {
        u128::from_str_radix(text.strip_prefix("0x")?, 16).ok().map(Self)
    }
}

/// How an encoded fill begins. Rules 1 to 3 tell only the first two forms, which are an optional client id.
#[derive(Serialize, Deserialize)]
enum Names {
    /// The venue closed the position.
    None,
    /// The order's client id.
    Own(ClientOrderId),
    /// Its client id, its order id and its tag.
    All(ClientOrderId, OrderId, Option<OrderTag>),
}

/// A fill in JSON. Every liquidation has the kind `liquidated`, so that a filter on that misses none.
#[derive(Serialize, Deserialize)]
struct Readable {
    client_id: Option<ClientOrderId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    order_id: Option<OrderId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    tag: Option<OrderTag>,
    market: MarketId,
    trade: TradeSeq,
    side: Side,
    price: Ticks,
    lots: Lots,
    lots_left: Lots,
    kind: FillKind,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    taken_over: bool,
    fee: Atoms,
    realised: Atoms,
    position: NetLots,
}

/// Builds a [`Fill`] or a [`Readable`] from the other, with these fields in place of its kind.
macro_rules! convert {
    ($from:ident to $to:ident { $($field:ident),* }) => {
        $to {
            client_id: $from.client_id,
            order_id: $from.order_id,
            tag: $from.tag,
            market: $from.market,
            trade: $from.trade,
            side: $from.side,
            price: $from.price,
            lots: $from.lots,
            lots_left: $from.lots_left,
            fee: $from.fee,
            realised: $from.realised,
            position: $from.position,
            $($field),*
        }
    };
}

impl Serialize for Fill {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            let taken_over = self.kind == FillKind::TakenOver;
            let kind = if taken_over { FillKind::Liquidated } else { self.kind };
            return convert!(self to Readable { kind, taken_over }).serialize(to);
        }
        let names = match (self.client_id, self.order_id) {
            (None, _) => Names::None,
            (Some(own), None) => Names::Own(own),
            (Some(own), Some(order_id)) => Names::All(own, order_id, self.tag),
        };
        let Self { market, trade, side, price, lots, lots_left, kind, fee, realised, .. } = self;
        (names, market, trade, side, price, lots, lots_left, kind, fee, realised, self.position)
            .serialize(to)
    }
}

impl<'de> Deserialize<'de> for Fill {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            let read = Readable::deserialize(from)?;
            let kind = if read.taken_over { FillKind::TakenOver } else { read.kind };
            return Ok(convert!(read to Self { kind }));
        }
        let (names, market, trade, side, price, lots, lots_left, kind, fee, realised, position) =
            Deserialize::deserialize(from)?;
        let (client_id, order_id, tag) = match names {
            Names::None => (None, None, None),
            Names::Own(own) => (Some(own), None, None),
            Names::All(own, order_id, tag) => (Some(own), Some(order_id), tag),
        };
        Ok(Self {
            client_id,
            order_id,
            tag,
            market,
            trade,
            side,
            price,
            lots,
            lots_left,
            kind,
            fee,
            realised,
            position,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};

    #[test]
    fn a_fill_keeps_the_bytes_of_rules_3_until_it_names_its_order() {
        let bytes = [1, 9, 2, 3, 1, 4, 5, 6, 1, 14, 16, 18];
        let old: Fill = decode(&bytes).unwrap();
        assert_eq!(
            (old.client_id, old.order_id, old.fee),
            (Some(ClientOrderId(9)), None, Atoms(7))
        );
        assert_eq!(encode(&old), bytes);

        let named = Fill { order_id: Some(OrderId(8)), tag: Some(OrderTag(u128::MAX)), ..old };
        assert_eq!(decode(&encode(&named)), Ok(named));
    }

    #[test]
    fn a_takeover_is_a_liquidation_in_json() {
        let fill = Fill { kind: FillKind::TakenOver, ..decode(&[0; 11]).unwrap() };
        let json = serde_json::to_string(&fill).unwrap();
        assert!(json.contains(r#""kind":"liquidated","taken_over":true"#), "{json}");
        assert_eq!(serde_json::from_str::<Fill>(&json).unwrap(), fill);
    }
}
