//! The actions that `/exchange` takes, as clients spell them.
//!
//! An action that ran without a term which it names would not be the one that was signed, so every shape refuses
//! unknown fields. Those that clients send and the venue has no use for are named with a leading underscore.

use super::making::{CancelAllWire, LeaseWire, ProtectWire, Quotes};
use super::owning::{GrantWire, ManageWire};
use super::self_service::OwnersAction;
use crate::calls::CallWire;
use crate::error::{Result, invalid};
use crate::firm_limits::{FirmLimitsWire, KillSwitchWire};
use crate::signing::Signed;
use kestrel_types::{decimal::*, *};
use serde::de::{Error, IgnoredAny};
use serde::{Deserialize, Deserializer};

/// A triggered market order may trade a tenth beyond its trigger, as on Hyperliquid.
const MARKET_SLIPPAGE_DIVISOR: u32 = 10;
/// Clients send eight at most.
const PRICE_PLACES_MAX: u32 = 16;

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "camelCase", rename_all_fields = "camelCase")]
#[serde(deny_unknown_fields)]
pub enum Action {
    Order(OrdersWire),
    Cancel(CancelsWire),
    Modify {
        oid: OrderName,
        order: OrderWire,
        #[serde(default, rename = "a")]
        always_place: bool,
    },
    BatchModify(ModifiesWire),
    ScheduleCancel(SwitchWire),
    UpdateLeverage {
        asset: MarketId,
        is_cross: bool,
        leverage: u16,
    },
    UpdateIsolatedMargin {
        asset: MarketId,
        ntli: i64,
        /// A position has one side.
        #[serde(rename = "isBuy")]
        _is_buy: Option<bool>,
    },
    Noop {},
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
    KestrelVetoRecovery {},
    KestrelCancelAll(CancelAllWire),
    KestrelCancelOnDisconnect(LeaseWire),
    KestrelKillSwitch(KillSwitchWire),
    KestrelSetFirmLimits(FirmLimitsWire),
    #[serde(other)]
    Unsupported,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OrdersWire {
    pub orders: Vec<OrderWire>,
    pub grouping: Option<Grouping>,
    #[serde(rename = "type")]
    _kind: Option<IgnoredAny>,
    /// It is passed over, so nobody pays its fee.
    #[serde(rename = "builder")]
    _builder: Option<IgnoredAny>,
    /// Older releases of ccxt name themselves with it.
    #[serde(rename = "brokerCode")]
    _broker: Option<IgnoredAny>,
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

/// Without a time it disarms the switch.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SwitchWire {
    pub time: Option<Millis>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CancelsWire {
    pub cancels: Vec<CancelWire>,
    #[serde(rename = "type")]
    _kind: Option<IgnoredAny>,
    /// It asks for haste, which all cancels get.
    #[serde(rename = "f")]
    _fast: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ModifiesWire {
    pub modifies: Vec<ModifyWire>,
    #[serde(rename = "type")]
    _kind: Option<IgnoredAny>,
    #[serde(default, rename = "a")]
    pub always_place: bool,
}

impl Action {
    pub fn of(signed: &Signed) -> Result<Self> {
        let (kind, json) = (signed.kind()?, signed.action.get());
        if kind != "kestrelQuote" {
            crate::json::check_fits_a_tree(json.as_bytes())?;
        }
        // To find a tag, serde would first copy a batch into a tree.
        let action = match kind {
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
            Self::ScheduleCancel(wire) if wire.time == Some(Millis(signed.nonce)) => {
                Ok(Self::ScheduleCancel(SwitchWire { time: None }))
            }
            Self::Unsupported => invalid(format!("Unsupported action {kind:?}.{}", why_not(kind))),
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
#[serde(deny_unknown_fields)]
struct CancelFields {
    o: Option<OrderName>,
    cloid: Option<Cloid>,
    /// Ids are unique within an account.
    #[serde(rename = "a", alias = "asset")]
    _market: Option<IgnoredAny>,
}

impl TryFrom<CancelFields> for CancelWire {
    type Error = &'static str;
    fn try_from(fields: CancelFields) -> std::result::Result<Self, Self::Error> {
        let name = fields.o.or(fields.cloid.map(OrderName::Cloid));
        name.map(Self).ok_or("expected an order id as `o`, or a `cloid` in hex after 0x")
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ModifyWire {
    pub oid: OrderName,
    pub order: OrderWire,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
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
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase", deny_unknown_fields)]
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

#[cfg(test)]
mod tests {
    use super::*;

    fn read(action: &str) -> std::result::Result<(), String> {
        let signature = r#"{"r":"0x1","s":"0x1","v":27}"#;
        let body = format!(r#"{{"action":{action},"nonce":1,"signature":{signature}}}"#);
        Action::of(&serde_json::from_str(&body).unwrap()).map(drop).map_err(|it| it.to_string())
    }

    #[test]
    fn a_misspelt_time_does_not_disarm_the_dead_man_switch() {
        assert_eq!(read(r#"{"type":"scheduleCancel"}"#), Ok(()));
        assert_eq!(read(r#"{"type":"scheduleCancel","time":5}"#), Ok(()));
        let refusal = read(r#"{"type":"scheduleCancel","timestamp":5}"#).unwrap_err();
        assert!(refusal.contains("unknown field `timestamp`"), "{refusal}");
    }

    #[test]
    fn an_action_with_a_term_that_the_venue_lacks_is_refused_by_its_name() {
        // Each `@` is a place for a further field.
        let order = r#"{"a":0,"b":true,"p":"1","s":"1","r":false,"t":{"limit":{"tif":"Gtc"@}}@}"#;
        let wallet = format!("0x{}", "1".repeat(40));
        let chain = r#""signatureChainId":"0x1","hyperliquidChain":"Mainnet""#;
        let payment = format!(r#"{chain},"destination":"{wallet}","amount":"1","time":1"#);
        for action in [
            r#"{"type":"cancel","cancels":[{"a":0,"o":1@}],"f":true@}"#.into(),
            r#"{"type":"cancelByCloid","cancels":[{"asset":0,"cloid":"0x1"@}]@}"#.into(),
            r#"{"type":"updateLeverage","asset":0,"isCross":true,"leverage":2@}"#.into(),
            r#"{"type":"updateIsolatedMargin","asset":0,"isBuy":true,"ntli":2@}"#.into(),
            r#"{"type":"noop"@}"#.into(),
            r#"{"type":"kestrelQuote","quotes":[{"asset":0,"bids":[],"asks":[]@}]@}"#.into(),
            r#"{"type":"kestrelCall","program":5,"gasLimit":1,"lateGasLimit":1@}"#.into(),
            r#"{"type":"kestrelRevoke","program":5@}"#.into(),
            r#"{"type":"kestrelKillSwitch","on":true@}"#.into(),
            r#"{"type":"kestrelSetFirmLimits","largestOrder":null@}"#.into(),
            r#"{"type":"createSubAccount","name":"a"@}"#.into(),
            format!(r#"{{"type":"withdraw3",{payment}@}}"#),
            format!(r#"{{"type":"usdSend",{payment}@}}"#),
            format!(r#"{{"type":"approveAgent",{chain},"agentAddress":"{wallet}","nonce":1@}}"#),
            format!(r#"{{"type":"order","orders":[{order}],"builder":{{"b":"0x1","f":1}}@}}"#),
            format!(r#"{{"type":"modify","oid":1,"order":{order},"a":true@}}"#),
            format!(r#"{{"type":"batchModify","modifies":[{{"oid":1,"order":{order}@}}]@}}"#),
        ] {
            assert_eq!(read(&action.replace('@', "")), Ok(()), "{action}");
            for (at, _) in action.match_indices('@') {
                let odd = format!(r#"{},"stp":"cn"{}"#, &action[..at], &action[at..]);
                let refusal = read(&odd.replace('@', "")).expect_err(&odd);
                assert!(refusal.contains("unknown field `stp`"), "{refusal}");
            }
        }
    }
}
