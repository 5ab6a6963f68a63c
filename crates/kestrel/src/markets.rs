//! The venue's markets, for turning what users type into ids, ticks and lots, and back.

use anyhow::{Context, Result};
use kestrel_client::Client;
use kestrel_types::*;

/// Every market, in order of id.
pub struct Markets(pub Vec<MarketInfo>);

impl Markets {
    pub async fn load(client: &Client) -> Result<Self> {
        Ok(Self(client.markets().await?))
    }

    /// Finds a market by name, by name in any letter case, or by number.
    pub fn find(&self, text: &str) -> Result<&MarketInfo> {
        let text = text.trim();
        let all = || self.0.iter();
        (all().find(|market| market.spec.name == text))
            .or_else(|| all().find(|market| market.spec.name.eq_ignore_ascii_case(text)))
            .or_else(|| self.0.get(text.parse::<usize>().ok()?))
            .with_context(|| format!("unknown market `{text}`; `kestrel markets` lists them"))
    }

    /// Finds a market, if one was named.
    pub fn find_id(&self, text: Option<&str>) -> Result<Option<MarketId>> {
        text.map(|text| Ok(self.find(text)?.id)).transpose()
    }

    /// A market listed since these were loaded is shown by number, in ticks and lots.
    fn show(
        &self,
        id: MarketId,
        raw: impl ToString,
        known: impl Fn(&MarketSpec) -> String,
    ) -> String {
        self.0.get(usize::from(id.0)).map_or_else(|| raw.to_string(), |market| known(&market.spec))
    }

    pub fn name(&self, id: MarketId) -> String {
        self.show(id, format!("market {id}"), |spec| spec.name.clone())
    }

    pub fn price(&self, id: MarketId, price: Ticks) -> String {
        self.show(id, format!("{price} ticks"), |spec| spec.prices().format(price.0))
    }

    pub fn size(&self, id: MarketId, lots: impl Into<i128>) -> String {
        let lots = lots.into();
        self.show(id, format!("{lots} lots"), |spec| spec.sizes().format(lots))
    }
}
