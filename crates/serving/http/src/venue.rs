//! Typed questions to the gateway, and caches of the answers that cannot change.

use crate::directory::{Directory, account_address};
use crate::error::{ApiError, Result, invalid};
use crate::info::{Days, RecentDays};
use crate::pages::Pages;
use crate::past::FirstSizes;
use crate::progress::{Progress, Reads};
use crate::shared_reads::{Fresh, Recent};
use crate::{Hex, coins};
use kestrel_client::ClientError;
use kestrel_gateway::{Handle, Party, Share, Shares};
use kestrel_types::*;
use lru::LruCache;
use parking_lot::{Mutex, RwLock};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use std::{num::NonZero, sync::Arc};

/// Lists of more than [`OPEN_PAGE_MAX`] orders or fills that are held for one caller at once.
const LONG_LISTS_MAX: usize = 4;
/// How long one waits for its turn.
const TURN_PATIENCE: Duration = Duration::from_secs(10);
/// One customer's look-ups of signers at once. Thousands of actions could otherwise take all places for queries.
const LOOK_UPS_MAX: usize = 512;
/// The accounts that have [`Pages`] and a [`Pen`]. Far fewer can be read at once.
const DESKS_MAX: NonZero<usize> = NonZero::new(1 << 16).unwrap();
/// Levels on each side of a book.
pub const BOOK_DEPTH: u32 = 20;
const PATIENCE: Duration = Duration::from_millis(1_500);
const RETRY_GAP: Duration = Duration::from_millis(100);

/// Asks a query, and takes the reply apart with a pattern. Gives the block too.
macro_rules! ask {
    ($venue:expr, $query:expr, $reply:pat => $value:expr) => {
        $crate::venue::ask!(@put $venue.query($query), $reply => $value)
    };
    (@put $put:expr, $reply:pat => $value:expr) => {
        match $put.await {
            Ok((head, $reply)) => Ok((head, $value)),
            Ok(_) => Err($crate::ApiError::Venue(kestrel_client::ClientError::Unexpected)),
            Err(error) => Err(error),
        }
    };
}
pub(crate) use ask;

/// Held to write a piece of one of an account's lists, so that any number of them count as one task.
pub type Pen = Arc<tokio::sync::Mutex<()>>;

/// Bids and asks, best first, each with its number of orders.
pub type Sides = [Vec<(Level, u32)>; 2];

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
    pub started: tokio::time::Instant,
    pub own_address: Hex<20>,
    /// The block of the newest reply, so that reads never go back, whichever replica answers.
    newest: Mutex<BlockId>,
    /// Those of books and prices.
    reads: Reads,
    markets: RwLock<Markets>,
    recent_markets: Recent<Markets>,
    recent_contexts: Recent<Arc<[MarketContext]>>,
    recent_days: RecentDays,
    pub directory: Directory,
    pub first_sizes: FirstSizes,
    pub long_lists: Shares,
    look_ups: Shares,
    /// Turns at the first answers of revoked keys, which take long and must hold up no live one.
    pub revoked_keys: Shares,
    fresh_markets: Fresh<Markets>,
    fresh_rules: Fresh<Rules>,
    desks: Mutex<LruCache<AccountId, (Arc<Pages>, Pen)>>,
}

impl Venue {
    pub fn new(handle: Handle) -> Self {
        Self {
            started: tokio::time::Instant::now(),
            own_address: account_address(&handle.config().id, AccountId::VENUE),
            handle,
            newest: Mutex::default(),
            reads: Reads::default(),
            markets: RwLock::default(),
            recent_markets: Recent::default(),
            recent_contexts: Recent::default(),
            recent_days: RecentDays::default(),
            directory: Directory::default(),
            first_sizes: FirstSizes::default(),
            long_lists: Shares::new(LONG_LISTS_MAX),
            look_ups: Shares::new(LOOK_UPS_MAX),
            revoked_keys: Shares::new(LOOK_UPS_MAX),
            fresh_markets: Fresh::default(),
            fresh_rules: Fresh::default(),
            desks: LruCache::sparse(DESKS_MAX).into(),
        }
    }

    /// Asks again for a moment if its replica has just failed, or if its cursor comes from a
    /// gateway that is ahead of this one. Third-party clients do not try again by themselves.
    ///
    /// It is boxed, since every action's task would otherwise have room for it.
    pub fn query(&self, query: Query) -> impl Future<Output = Result<(BlockHead, Reply)>> {
        Box::pin(self.query_at(BlockId::default(), query))
    }

    async fn query_at(&self, at_least: BlockId, query: Query) -> Result<(BlockHead, Reply)> {
        let is_followed = matches!(query, Query::Depth { .. } | Query::Markets | Query::Contexts);
        let result = self.query_from(at_least, query).await;
        match &result {
            Ok(_) if is_followed => self.reads.answered(),
            Err(error) if is_followed && error.may_pass() => {
                let handle = self.handle.clone();
                self.reads.failed(move || {
                    let handle = handle.clone();
                    async move { handle.query(BlockId::default(), Query::Markets).await.is_ok() }
                });
            }
            _ => {}
        }
        result
    }

    pub fn progress(&self) -> Progress {
        self.reads.progress(self.handle.head(), self.handle.behind())
    }

    async fn query_from(&self, block: BlockId, query: Query) -> Result<(BlockHead, Reply)> {
        let pages = match query {
            Query::Activity { account, .. }
            | Query::Stories { account, .. }
            | Query::History { stream: Stream::Account(account), .. } => Some(self.desk(account).0),
            _ => None,
        };
        let _turn = match &pages {
            Some(pages) => Some(in_time(pages.turn(&query)).await?),
            None => None,
        };
        let (start, at_least) = (Instant::now(), block.max(*self.newest.lock()));
        loop {
            match self.handle.query(at_least, query.clone()).await {
                Ok((head, reply)) => {
                    pages.inspect(|it| it.note(&query, reply.rows()));
                    let mut newest = self.newest.lock();
                    *newest = head.id.max(*newest);
                    return Ok((head, reply));
                }
                Err(QueryError::Unavailable | QueryError::BeyondEnd)
                    if start.elapsed() < PATIENCE => {}
                Err(error) => return Err(ClientError::Read(error.into()).into()),
            }
            tokio::time::sleep(RETRY_GAP).await;
        }
    }

    pub fn pen(&self, account: AccountId) -> Pen {
        self.desk(account).1
    }

    fn desk(&self, account: AccountId) -> (Arc<Pages>, Pen) {
        self.desks.lock().get_or_insert(account, <_>::default).clone()
    }

    /// The newest block. What is judged by the time goes by this, and not by the gateway's clock.
    pub async fn head(&self) -> Result<BlockHead> {
        match self.handle.head() {
            Some(head) => Ok(head),
            None => Ok(self.query(Query::Venue).await?.0),
        }
    }

    /// The time of a block that has yet to close.
    pub async fn next_time(&self) -> Result<Millis> {
        let (last, _) = self.query(Query::Rules).await?;
        let next = BlockId { number: BlockNumber(last.id.number.0 + 1), lane: Lane::Fast };
        Ok(self.query_from(next, Query::Rules).await?.0.time)
    }

    /// A time to show: the venue's, or this machine's while a new gateway has not heard of a block.
    pub fn time(&self) -> Millis {
        self.handle.head().map_or_else(wall_clock, |head| head.time)
    }

    /// How old the gateway's newest block is, by this machine's clock.
    pub fn lag(&self) -> Duration {
        Duration::from_millis(wall_clock().0.saturating_sub(self.time().0))
    }

    /// The markets as they were a moment ago.
    pub async fn recent_markets(&self) -> Result<Markets> {
        self.recent_markets.get(self.markets()).await
    }

    /// Their contexts likewise.
    pub async fn recent_contexts(&self) -> Result<Arc<[MarketContext]>> {
        self.recent_contexts.get(self.contexts()).await
    }

    /// Their last 24 hours likewise, unless no replica can tell.
    pub async fn days(&self) -> Option<Days> {
        self.recent_days.get(&self.handle).await
    }

    pub async fn candles(
        &self,
        market: MarketId,
        interval: Interval,
        [from, to]: [Millis; 2],
    ) -> Result<(BlockHead, Candles)> {
        let query = Query::Chart(ChartQuery::Candles { market, interval, from, to });
        ask!(self, query, Reply::Candles(it) => it)
    }

    pub async fn contexts(&self) -> Result<Arc<[MarketContext]>> {
        let (_, mut all) = ask!(self, Query::Contexts, Reply::Contexts(it) => it)?;
        coins::rename(all.iter_mut().map(|it| &mut it.info));
        Ok(all.into())
    }

    /// The markets as they are now.
    pub async fn markets(&self) -> Result<Markets> {
        let (_, mut all) = ask!(self, Query::Markets, Reply::Markets(it) => it)?;
        coins::rename(all.iter_mut());
        let markets = Markets(all.into());
        *self.markets.write() = markets.clone();
        Ok(markets)
    }

    /// The markets, recent enough to include `ids` if those exist.
    pub async fn listings(&self, ids: impl IntoIterator<Item = MarketId>) -> Result<Markets> {
        let last = ids.into_iter().max();
        let known = self.markets.read().clone();
        if last.is_none_or(|id| known.get(id).is_ok()) {
            return Ok(known);
        }
        Box::pin(self.fresh_markets.get(self.markets())).await
    }

    pub fn known_listing(&self, coin: &str) -> Option<MarketInfo> {
        coins::find(&self.markets.read().0, coin).cloned()
    }

    /// A market's listing, by name.
    pub async fn listing(&self, coin: &str) -> Result<MarketInfo> {
        let found = match self.known_listing(coin) {
            None => coins::find(&self.fresh_markets.get(self.markets()).await?.0, coin).cloned(),
            known => known,
        };
        found.map_or_else(|| invalid(format!("Unknown coin {coin:?}.")), Ok)
    }

    /// The rules in force. A gateway that has only just started has not heard of them yet.
    pub async fn rules(&self) -> Result<Rules> {
        match self.handle.head() {
            Some(_) => Ok(self.handle.rules()),
            None => Ok(ask!(self, Query::Rules, Reply::Rules(it) => it)?.1),
        }
    }

    /// Gives a refusal that the rules `heard` may have caused, unless this gateway may have missed an
    /// activation. The same action may then have run through another.
    pub async fn confirm_refusal(&self, heard: Rules, refusal: ApiError) -> ApiError {
        if heard >= Rules::NEWEST || !matches!(refusal, ApiError::Invalid(_)) {
            return refusal;
        }
        let present = async { Ok(ask!(self, Query::Rules, Reply::Rules(it) => it)?.1) };
        match self.fresh_rules.get(present).await {
            Ok(rules) if rules <= heard => refusal,
            Ok(_) => ClientError::Read(QueryError::Unavailable.into()).into(),
            Err(error) => error,
        }
    }

    /// A turn at the gateway's memory.
    pub async fn long_list_turn(&self, party: Party) -> Result<Share> {
        in_time(self.long_lists.wait(party)).await
    }

    /// A turn to look up what no cache has. An earlier turn may have brought it meanwhile.
    pub async fn look_up_turn(&self, party: Party) -> Result<Share> {
        in_time(self.look_ups.wait(party)).await
    }

    /// The best bids and asks, each level with its number of orders, as of a block or later.
    pub async fn depth(
        &self,
        market: MarketId,
        depth: u32,
        at_least: BlockId,
    ) -> Result<(BlockHead, Sides)> {
        ask!(@put self.query_at(at_least, Query::Depth { market, depth }), Reply::Depth(it) => it)
    }

    pub async fn check_cursor(&self, stream: Stream, cursor: StreamCursor) -> Result<()> {
        let Some(query) = cursor.query(stream) else { return Ok(()) };
        let answer = match self.query(query).await {
            Err(error) => Err(error.of_query().cloned().ok_or(error)?),
            Ok(reply) => Ok(reply),
        };
        Ok(cursor.check(answer).map_err(|why| ClientError::Read(why.into()))?)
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

pub async fn in_time<T>(turn: impl Future<Output = T>) -> Result<T> {
    tokio::time::timeout(TURN_PATIENCE, turn).await.or(Err(ApiError::Busy))
}

/// Rows that keep a turn until they are dropped.
pub fn holding<T>(turn: Option<Share>, rows: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
    rows.inspect(move |_| {
        let _held = &turn;
    })
}

fn wall_clock() -> Millis {
    Millis(SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64)
}
