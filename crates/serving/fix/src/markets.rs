//! The markets, as a session last read them.

use crate::message::{Fault, Fields, Result};
use crate::outgoing::Outgoing;
use crate::tags::*;
use foldhash::HashMap;
use hotfix_message::message::Message;
use kestrel_types::{MarketId, MarketInfo, Side, Ticks, TimeInForce, decimal::Scale};

/// The most that one lot may be worth, in atoms.
const LOT_VALUE_MAX: u64 = 10_u64.pow(14);

pub struct Market {
    pub id: MarketId,
    pub name: String,
    pub prices: Scale,
    pub sizes: Scale,
    price_max: Ticks,
}

impl Market {
    /// The limit of an order that has none. The venue's price band still stops it.
    pub fn any_price(&self, side: Side) -> Ticks {
        if side == Side::Buy { self.price_max } else { Ticks(1) }
    }

    /// Whether an order's price is a limit, and not [any price](Self::any_price).
    pub fn is_limit(&self, side: Side, tif: TimeInForce, price: Ticks) -> bool {
        !(tif.is_immediate() && price == self.any_price(side))
    }
}

pub struct Markets {
    /// By id.
    all: Vec<Market>,
    ids: HashMap<String, MarketId>,
}

impl Markets {
    pub fn new(listed: Vec<MarketInfo>) -> Self {
        let market = |MarketInfo { id, spec, .. }| {
            let price_max = LOT_VALUE_MAX / u64::from(spec.tick_value.max(1));
            let price_max = Ticks(price_max.try_into().unwrap_or(u32::MAX));
            Market { id, prices: spec.prices(), sizes: spec.sizes(), name: spec.name, price_max }
        };
        let all = Vec::from_iter(listed.into_iter().map(market));
        Self { ids: all.iter().map(|it| (it.name.clone(), it.id)).collect(), all }
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn get(&self, id: MarketId) -> Option<&Market> {
        self.all.get(usize::from(id.0))
    }

    /// The one that a `Symbol` names.
    pub fn named_in(&self, fields: &impl Fields) -> Result<&Market> {
        let market = self.ids.get(fields.text(SYMBOL)?).and_then(|id| self.get(*id));
        market.ok_or_else(|| Fault::Unusable.of(SYMBOL, "no market has that name"))
    }

    /// Answers a `SecurityListRequest`.
    pub fn list(&self, request: &Message) -> Result<Outgoing> {
        request.choice(SECURITY_LIST_REQUEST_TYPE, &[("4", ())])?;
        let id = request.text(SECURITY_REQ_ID)?;
        let mut list = Outgoing::new("y")
            .with(SECURITY_REQ_ID, id)
            .with(SECURITY_RESPONSE_ID, id)
            .with(SECURITY_REQUEST_RESULT, "0");
        list.set(NO_RELATED_SYM, self.all.len() as u64);
        for market in &self.all {
            list.append(SYMBOL, &*market.name);
            list.append(MIN_PRICE_INCREMENT, market.prices.text(1, 0));
            list.append(ROUND_LOT, market.sizes.text(1, 0));
        }
        Ok(list)
    }
}
