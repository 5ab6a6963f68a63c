//! Typed questions to the gateway, and caches of the answers that cannot change.

use crate::Hex;
use crate::error::{ApiError, Result, invalid};
use kestrel_client::{ClientError, ReadError};
use kestrel_gateway::Handle;
use kestrel_types::*;
use lru::LruCache;
use parking_lot::{Mutex, RwLock};
use std::{num::NonZero, sync::Arc};

const SIGNERS_MAX: NonZero<usize> = NonZero::new(1 << 17).unwrap();

/// Asks a query, and takes the reply apart with a pattern. Gives the block too.
macro_rules! ask {
    ($venue:expr, $query:expr, $reply:pat => $value:expr) => {
        match $venue.query($query).await {
            Ok((head, $reply)) => Ok((head, $value)),
            Ok(_) => Err($crate::ApiError::Venue(kestrel_client::ClientError::Unexpected)),
            Err(error) => Err(error),
        }
    };
}
pub(crate) use ask;

/// Every market as of some block. Names, ticks and lots never change, but prices and terms do.
#[derive(Clone, Default)]
pub struct Markets(pub Arc<[MarketInfo]>);

impl Markets {
    pub fn get(&self, id: MarketId) -> Result<&MarketInfo> {
        self.0.get(usize::from(id.0)).map_or_else(|| invalid(format!("Unknown asset {id}.")), Ok)
    }
}

pub struct Venue {
    pub handle: Handle,
    markets: RwLock<Markets>,
    /// An address keeps its account and key id for ever. The engine checks revocation itself.
    signers: Mutex<LruCache<Hex<20>, KeyInfo>>,
}

impl Venue {
    pub fn new(handle: Handle) -> Self {
        Self { handle, markets: RwLock::default(), signers: Mutex::new(LruCache::new(SIGNERS_MAX)) }
    }

    pub async fn query(&self, query: Query) -> Result<(BlockHead, Reply)> {
        let reply = self.handle.query(BlockId::default(), query).await;
        Ok(reply.map_err(|error| ClientError::Read(error.into()))?)
    }

    /// The markets as they are now.
    pub async fn markets(&self) -> Result<Markets> {
        let markets = Markets(ask!(self, Query::Markets, Reply::Markets(it) => it)?.1.into());
        *self.markets.write() = markets.clone();
        Ok(markets)
    }

    /// The markets, recent enough to include `ids` if those exist.
    pub async fn listings(&self, ids: impl IntoIterator<Item = MarketId>) -> Result<Markets> {
        let known = self.markets.read().clone();
        let complete = ids.into_iter().all(|id| known.get(id).is_ok());
        if complete { Ok(known) } else { self.markets().await }
    }

    /// A market's listing, by name.
    pub async fn listing(&self, coin: &str) -> Result<MarketInfo> {
        let find = |markets: Markets| markets.0.iter().find(|it| it.spec.name == coin).cloned();
        let known = find(self.markets.read().clone());
        let found = if known.is_some() { known } else { find(self.markets().await?) };
        found.map_or_else(|| invalid(format!("Unknown coin {coin:?}.")), Ok)
    }

    /// An address's key, if it has ever been seen to have one.
    pub fn known_key(&self, address: Hex<20>) -> Option<KeyInfo> {
        self.signers.lock().get(&address).copied()
    }

    /// An address's key, if it has a live one now.
    pub async fn current_key(&self, address: Hex<20>) -> Result<Option<KeyInfo>> {
        let query = Query::Key { account: None, key: PublicKey::Address(address.0) };
        match ask!(self, query, Reply::Key(it) => it) {
            Ok((_, key)) => {
                self.signers.lock().put(address, key);
                Ok(Some(key))
            }
            Err(ApiError::Venue(ClientError::Read(ReadError::Query(QueryError::Rejected(_))))) => {
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    /// An account's live orders, oldest first.
    pub async fn orders(&self, account: AccountId) -> Result<Vec<OrderInfo>> {
        let mut orders: Vec<OrderInfo> = Vec::new();
        loop {
            let after = orders.last().map_or(OrderId(0), |order| order.order_id);
            let query = Query::Orders { account, after, limit: PAGE_MAX };
            let (_, page) = ask!(self, query, Reply::Orders(it) => it)?;
            let last = page.len() < PAGE_MAX as usize;
            orders.extend(page);
            if last {
                return Ok(orders);
            }
        }
    }

    pub async fn stream_end(&self, stream: Stream) -> Result<u64> {
        Ok(ask!(self, Query::StreamEnd(stream), Reply::StreamEnd(it) => it)?.1)
    }

    pub async fn history(
        &self,
        stream: Stream,
        after: u64,
        limit: u32,
    ) -> Result<Vec<(BlockHead, StreamItem)>> {
        Ok(ask!(self, Query::History { stream, after, limit }, Reply::History(it) => it)?.1)
    }
}
