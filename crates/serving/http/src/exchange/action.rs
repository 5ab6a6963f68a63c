//! The actions that `/exchange` takes, as clients spell them.

use super::making::{CancelAllWire, LeaseWire, ProtectWire, Quotes};
use super::owning::{GrantWire, ManageWire};
use super::self_service::OwnersAction;
use crate::calls::CallWire;
use crate::error::{Result, invalid};
use crate::signing::Signed;
use kestrel_types::{decimal::*, *};
use serde::{Deserialize, Deserializer, de::Error};

/// A triggered market order may trade a tenth beyond its trigger, as on Hyperliquid.
const MARKET_SLIPPAGE_DIVISOR: u32 = 10;
/// Clients send eight at most.
const PRICE_PLACES_MAX: u32 = 16;

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum Action {
    Order(OrdersWire),
    #[serde(alias = "cancelByCloid")]
    Cancel(CancelsWire),
    Modify {
        #[serde(flatten)]
        modify: ModifyWire,
        #[serde(default, rename = "a")]
        always_place: bool,
    },
    BatchModify(ModifiesWire),
    ScheduleCancel {
        time: Option<Millis>,
    },
    UpdateLeverage {
        asset: MarketId,
        is_cross: bool,
        leverage: u16,
    },
    UpdateIsolatedMargin {
        asset: MarketId,
        ntli: i64,
    },
    Noop,
    #[serde(skip)]
    Owners(OwnersAction),
    KestrelCall(CallWire),
    KestrelManage {
        program: AccountId,
        action: ManageWire,
    },
    KestrelGrant(GrantWire),
    KestrelRevoke {
        program: AccountId,
    },
    KestrelQuote(Quotes),
    KestrelProtect(ProtectWire),
    KestrelCancelAll(CancelAllWire),
    KestrelCancelOnDisconnect(LeaseWire),
    #[serde(other)]
    Unsupported,
}

/// A `builder` is passed over, so nobody pays its fee.
#[derive(Deserialize)]
pub struct OrdersWire {
    pub orders: Vec<OrderWire>,
    pub grouping: Option<Grouping>,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Grouping {
    Na,
    /// An entry, and then its exits.
    NormalTpsl,
    /// Exits for the position, which is what any reduce-only order is here.
    PositionTpsl,
}

#[derive(Deserialize)]
pub struct CancelsWire {
    pub cancels: Vec<CancelWire>,
}

#[derive(Deserialize)]
pub struct ModifiesWire {
    pub modifies: Vec<ModifyWire>,
    #[serde(default, rename = "a")]
    pub always_place: bool,
}

impl Action {
    pub fn of(signed: &Signed) -> Result<Self> {
        let (kind, json) = (signed.kind()?, signed.action.get());
        // To find a tag, serde would first copy a batch into a tree.
        let action = match &*kind {
            "order" => Self::Order(serde_json::from_str(json)?),
            "cancel" | "cancelByCloid" => Self::Cancel(serde_json::from_str(json)?),
            "batchModify" => Self::BatchModify(serde_json::from_str(json)?),
            "kestrelQuote" => Self::KestrelQuote(serde_json::from_str(json)?),
            kind if OwnersAction::KINDS.contains(&kind) => {
                Self::Owners(serde_json::from_str(json)?)
            }
            _ => serde_json::from_str(json)?,
        };
        match action {
            // That is how ccxt says that the timer is to be cancelled.
            Self::ScheduleCancel { time } => {
                Ok(Self::ScheduleCancel { time: time.filter(|it| it.0 != signed.nonce) })
            }
            Self::Unsupported => invalid(format!("Unsupported action {kind:?}.{}", why_not(&kind))),
            action => Ok(action),
        }
    }
}

fn why_not(kind: &str) -> &'static str {
    match kind {
        "twapOrder" | "twapCancel" => " This venue has no TWAP orders.",
        "setReferrer" | "registerReferrer" | "claimRewards" => " This venue has no referrals.",
        "spotSend" | "usdClassTransfer" | "spotUser" => " This venue has no spot trading.",
        _ => "",
    }
}

/// An order's `oid`, which is its native client id, or its `cloid`, which is its native tag.
#[derive(Clone, Copy, Deserialize)]
#[serde(untagged, expecting = "an order id, or a cloid in hex after 0x")]
pub enum OrderName {
    Oid(ClientOrderId),
    Cloid(Cloid),
    /// Many bots keep ids as text.
    #[serde(deserialize_with = "quoted")]
    Quoted(ClientOrderId),
}

fn quoted<'de, D: Deserializer<'de>>(text: D) -> std::result::Result<ClientOrderId, D::Error> {
    String::deserialize(text)?.parse().map_err(D::Error::custom)
}

/// It begins with `0x` or has all its digits, so that no `oid` passes for one.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
pub struct Cloid(OrderTag);

impl TryFrom<String> for Cloid {
    type Error = &'static str;
    fn try_from(text: String) -> std::result::Result<Self, Self::Error> {
        let digits = text.strip_prefix("0x").or((text.len() == 32).then_some(&text));
        let tag = digits.and_then(|it| u128::from_str_radix(it, 16).ok());
        tag.map(|it| Self(OrderTag(it))).ok_or("a cloid is 0x and up to 32 hex digits")
    }
}

impl From<OrderName> for OrderRef {
    fn from(name: OrderName) -> Self {
        match name {
            OrderName::Oid(id) | OrderName::Quoted(id) => Self::Id(id),
            OrderName::Cloid(Cloid(tag)) => Self::Tag(tag.into()),
        }
    }
}

#[derive(Deserialize)]
#[serde(try_from = "CancelFields")]
pub struct CancelWire(pub OrderName);

#[derive(Deserialize)]
struct CancelFields {
    o: Option<OrderName>,
    cloid: Option<Cloid>,
}

impl TryFrom<CancelFields> for CancelWire {
    type Error = &'static str;
    fn try_from(CancelFields { o, cloid }: CancelFields) -> std::result::Result<Self, Self::Error> {
        let name = o.or(cloid.map(OrderName::Cloid));
        name.map(Self).ok_or("expected an order id as `o`, or a `cloid` in hex after 0x")
    }
}

#[derive(Deserialize)]
pub struct ModifyWire {
    pub oid: OrderName,
    pub order: OrderWire,
}

#[derive(Deserialize)]
pub struct OrderWire {
    #[serde(rename = "a")]
    pub market: MarketId,
    #[serde(rename = "b")]
    buys: bool,
    #[serde(rename = "p")]
    price: String,
    #[serde(rename = "s")]
    size: String,
    #[serde(rename = "r")]
    reduce_only: bool,
    #[serde(rename = "t")]
    kind: Kind,
    #[serde(rename = "c")]
    cloid: Option<Cloid>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
enum Kind {
    Limit { tif: Tif },
    Trigger { is_market: bool, trigger_px: String, tpsl: Tpsl },
}

#[derive(Deserialize)]
enum Tif {
    Gtc,
    Alo,
    #[serde(alias = "FrontendMarket")]
    Ioc,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Tpsl {
    Tp,
    Sl,
}

impl OrderWire {
    /// The native order, or why there is none, in the words that clients look for.
    pub fn to_order(
        &self,
        spec: &MarketSpec,
        client_id: ClientOrderId,
    ) -> Result<(Order, OrderExtras)> {
        let (tif, trigger) = match &self.kind {
            Kind::Limit { tif: Tif::Gtc } => (TimeInForce::GoodTillCancel, None),
            Kind::Limit { tif: Tif::Alo } => (TimeInForce::PostOnly, None),
            Kind::Limit { tif: Tif::Ioc } => (TimeInForce::ImmediateOrCancel, None),
            Kind::Trigger { is_market, trigger_px, tpsl } => {
                // Marks are on ticks, so it fires at exactly the same ones.
                let waits_for_rise = self.buys == matches!(tpsl, Tpsl::Sl);
                let Some(level) = on_tick(spec, trigger_px, waits_for_rise) else {
                    return invalid("Invalid TP/SL price.");
                };
                let trigger = match tpsl {
                    Tpsl::Tp => Trigger::TakeProfit(level),
                    Tpsl::Sl => Trigger::Stop(level),
                };
                let tif = if *is_market {
                    TimeInForce::ImmediateOrCancel
                } else {
                    TimeInForce::GoodTillCancel
                };
                (tif, Some(trigger))
            }
        };
        let side = if self.buys { Side::Buy } else { Side::Sell };
        let Some(mut limit) = on_tick(spec, &self.price, !self.buys) else {
            return invalid("Order has invalid price.");
        };
        if let (
            TimeInForce::ImmediateOrCancel,
            Some(Trigger::Stop(level) | Trigger::TakeProfit(level)),
        ) = (tif, trigger)
        {
            let slippage = level.0 / MARKET_SLIPPAGE_DIVISOR;
            limit = match side {
                Side::Buy => limit.max(Ticks(level.0.saturating_add(slippage))),
                Side::Sell => limit.min(Ticks(level.0 - slippage)),
            };
        }
        let order = Order {
            client_id,
            market: self.market,
            side,
            price: limit,
            lots: match lots_of(spec, &self.size)? {
                Lots::ZERO if self.reduce_only && trigger.is_some() => Lots::WHOLE_POSITION,
                lots => lots,
            },
            tif,
            reduce_only: self.reduce_only,
        };
        Ok((order, OrderExtras { tag: self.cloid.map(|it| it.0), trigger }))
    }
}

pub fn lots_of(spec: &MarketSpec, text: &str) -> Result<Lots> {
    spec.sizes().parse(text).map(Lots).or_else(|_| invalid("Order has invalid size."))
}

/// A price, rounded to a tick. Clients round to five figures, since `meta` has no field for a tick.
pub fn on_tick(spec: &MarketSpec, text: &str, rounds_up: bool) -> Option<Ticks> {
    let fine = Scale::places(PRICE_PLACES_MAX);
    let (price, tick): (u128, u128) =
        (fine.parse(text).ok()?, spec.prices().step_in(fine)?.unsigned_abs());
    let ticks = if rounds_up { price.div_ceil(tick) } else { price / tick };
    ticks.try_into().ok().map(Ticks)
}
