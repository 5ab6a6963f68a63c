//! Watches the gateway in the background, so that no page or scrape waits for the cluster.

use crate::failures::{Failures, Try};
use crate::{FundPosition, receipts::Receipts, throughput::Throughput};
use crate::{Load, Market, Sight, Trouble, ask_gateway, outage, troubles};
use crate::{market::Views, tokens::Tokens};
use futures_util::future::join_all;
use kestrel_gateway::Handle;
use kestrel_gateway_core::Stats;
use kestrel_net::Rereader;
use kestrel_types::*;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};
use tokio::sync::{Notify, broadcast::error::RecvError};
use tokio::time::{MissedTickBehavior, interval_at, timeout};

const SECOND: Duration = Duration::from_secs(1);
const REFUSALS_SHOW_FOR: Duration = Duration::from_secs(3);
/// How long a gateway counts as ready while its reads keep failing.
const UNANSWERED_MAX: Duration = Duration::from_secs(10);
/// More than a client's read is given, so that readiness goes by what clients get.
const READ_PATIENCE: Duration = Duration::from_millis(node_wire::QUERY_TIMEOUT_MS + 500);
/// After a slow read, so many more are made, so far apart. They span any round trip that lets one pass.
const RETRIALS: u32 = 4;
const RETRIAL_GAP: Duration = Duration::from_millis(node_wire::QUERY_TIMEOUT_MS / 8);
/// Often enough to see any jump.
const MARKETS_EVERY: Duration = Duration::from_millis(500);
/// More than a block's time can be old or ahead without some other trouble.
const CLOCK_ERROR_MAX_MS: i64 = 5_000;

pub struct Observer {
    pub handle: Handle,
    pub seen: Mutex<Seen>,
    pub views: Views,
    pub tokens: Tokens,
    /// When the last search for a receipt began. It is locked while one is under way.
    pub searches: tokio::sync::Mutex<tokio::time::Instant>,
    /// Is told whenever somebody looks at the receipts.
    pub looked: Notify,
}

#[derive(Default)]
pub struct Seen {
    pub throughput: Throughput,
    pub totals: Totals,
    pub receipts: Receipts,
    /// The venue's totals, the block that they are of, and when that block was first seen here.
    pub venue: Option<(BlockHead, VenueInfo, Instant)>,
    pub fund: Option<Vec<FundPosition>>,
    /// When this gateway last refused a request for overload.
    refused_at: Option<Instant>,
    markets: Option<Vec<Market>>,
    market_reads: Failures,
    /// Since when its reads of them have failed, or been slow and not passed a retrial.
    unanswered_since: Option<Instant>,
    /// Of the tries to trade through each other gateway.
    gateways: BTreeMap<u32, Failures>,
    /// The highest that the other gateways told of.
    pub others_load: Option<Load>,
    /// Of the comparisons of its clock with the venue's time.
    clock: Failures,
}

/// What the whole venue has done while this gateway watched.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub requests: u64,
    pub calls: u64,
}

impl Observer {
    pub fn start(handle: Handle) -> Arc<Self> {
        let observer = Arc::new(Self {
            handle,
            seen: Mutex::default(),
            views: Views::default(),
            tokens: Tokens::default(),
            searches: tokio::time::Instant::now().into(),
            looked: Notify::new(),
        });
        tokio::spawn(observer.clone().follow_blocks());
        tokio::spawn(observer.clone().sample_seconds());
        tokio::spawn(observer.clone().poll_venue());
        tokio::spawn(observer.clone().poll_markets());
        tokio::spawn(observer.clone().poll_gateways());
        tokio::spawn(observer.clone().read_receipts());
        observer
    }

    pub fn sight(&self) -> Sight {
        let (status, seen) = (self.handle.status(), self.seen.lock());
        let down = seen.gateways.iter().filter(|(_, it)| **it == Failures::Lasting);
        Sight {
            status,
            markets: seen.markets.clone().filter(|_| seen.market_reads != Failures::Lasting),
            gateways_down: down.map(|(id, _)| *id).collect(),
        }
    }

    /// Whether its reads have long failed, as they do over slow links although blocks arrive.
    pub fn gets_no_answers(&self) -> bool {
        self.seen.lock().unanswered_since.is_some_and(|at| at.elapsed() > UNANSWERED_MAX)
    }

    /// What is wrong with the cluster, and with this gateway.
    pub fn troubles(&self, sight: &Sight) -> Vec<Trouble> {
        let mut all = troubles(sight);
        if self.seen.lock().refused_at.is_some_and(|at| at.elapsed() < REFUSALS_SHOW_FOR) {
            all.push(Trouble::new(
                "overloaded",
                vec![],
                "this gateway refuses requests for overload",
            ));
        }
        // Blocks can also be late, or on the wrong time themselves, which other troubles say.
        if all.iter().all(|it| !it.grave && it.name != "replica_behind")
            && self.seen.lock().clock == Failures::Lasting
            && let Some(ahead_ms) = sight.status.head.and_then(|head| clock_error_ms(head.time))
        {
            let detail =
                format!("this gateway's clock is {} the venue's", clock_error_text(ahead_ms));
            all.push(Trouble::new("gateway_clock", vec![], detail));
        }
        all.sort_by_key(|trouble| !trouble.grave);
        all
    }

    /// Asks a question, and gives up if the cluster is slow to answer.
    pub async fn ask(&self, query: Query) -> QueryResult {
        self.ask_within(SECOND, query).await
    }

    async fn ask_within(&self, patience: Duration, query: Query) -> QueryResult {
        let answer = timeout(patience, self.handle.query(BlockId::default(), query)).await;
        answer.unwrap_or(Err(QueryError::Unavailable))
    }

    fn serves(&self) -> bool {
        outage(&self.handle.status()).is_none()
    }

    /// Runs a check, and says whether its failure counts.
    async fn attempt<T>(&self, check: impl Future<Output = Option<T>>) -> (Option<T>, Try) {
        let (began, served) = (Instant::now(), self.serves());
        match check.await {
            None if served && self.serves() => (None, Try::Failed(began)),
            None => (None, Try::FailedInOutage),
            found => (found, Try::Passed),
        }
    }

    async fn follow_blocks(self: Arc<Self>) {
        let mut blocks = self.handle.blocks();
        loop {
            let head = match blocks.recv().await {
                Ok(head) => head,
                Err(RecvError::Lagged(_)) => continue,
                Err(RecvError::Closed) => return,
            };
            let mut seen = self.seen.lock();
            match head.id.lane {
                Lane::Fast => seen.totals.requests += u64::from(head.count),
                Lane::Slow => seen.totals.calls += u64::from(head.count),
            }
            seen.receipts.note(head);
            seen.throughput.note_block(Instant::now(), head);
        }
    }

    async fn sample_seconds(self: Arc<Self>) {
        let start = self.seen.lock().throughput.start;
        let mut ticks = interval_at((start + SECOND).into(), SECOND);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut stats = Stats::default();
        loop {
            ticks.tick().await;
            let now = self.handle.stats();
            let mut waits = now.acknowledge.micros().clone();
            let measured = waits.subtract(stats.acknowledge.micros()).is_ok() && !waits.is_empty();
            let wait_ms =
                |quantile| measured.then(|| waits.value_at_quantile(quantile) as f64 / 1e3);
            let on_time = self.handle.head().filter(|head| clock_error_ms(head.time).is_none());
            let (_, clock) = self.attempt(async { on_time }).await;

            let mut seen = self.seen.lock();
            seen.throughput.note_waits(Instant::now(), [0.5, 0.99].map(wait_ms));
            seen.clock = seen.clock.after(clock, Instant::now());
            if now.counters.refused_overloaded > stats.counters.refused_overloaded {
                seen.refused_at = Some(Instant::now());
            }
            stats = now;
        }
    }

    async fn poll_venue(self: Arc<Self>) {
        loop {
            if let Ok((head, Reply::Venue(venue))) = self.ask(Query::Venue).await {
                let known = &mut self.seen.lock().venue;
                if known.as_ref().is_none_or(|(last, ..)| *last != head) {
                    *known = Some((head, venue, Instant::now()));
                }
            }
            if let Some(fund) =
                FundPosition::read(|query| async { self.ask(query).await.ok() }).await
            {
                self.seen.lock().fund = Some(fund);
            }
            tokio::time::sleep(SECOND).await;
        }
    }

    async fn poll_markets(self: Arc<Self>) {
        let observer = &*self;
        loop {
            let ask = |query| async move { observer.ask_within(READ_PATIENCE, query).await.ok() };
            let began = Instant::now();
            let (markets, outcome) = self.attempt(Market::read(ask)).await;
            {
                let mut seen = self.seen.lock();
                if markets.is_some() && began.elapsed() < SECOND {
                    seen.unanswered_since = None;
                } else if outcome != Try::FailedInOutage {
                    seen.unanswered_since.get_or_insert_with(Instant::now);
                    if markets.is_some() {
                        tokio::spawn(self.clone().retry_reads());
                    }
                }
                seen.market_reads = seen.market_reads.after(outcome, Instant::now());
                seen.markets = markets.or(seen.markets.take());
            }
            tokio::time::sleep(MARKETS_EVERY).await;
        }
    }

    /// A read takes two to three round trips, by when it comes. So a slow one may just have been lucky.
    async fn retry_reads(self: Arc<Self>) {
        let observer = &*self;
        let read = |number| async move {
            tokio::time::sleep(RETRIAL_GAP * number).await;
            observer.ask_within(READ_PATIENCE, Query::Markets).await.is_ok()
        };
        if !join_all((0..RETRIALS).map(read)).await.contains(&false) {
            self.seen.lock().unanswered_since = None;
        }
    }

    async fn read_receipts(self: Arc<Self>) {
        loop {
            self.looked.notified().await;
            while let Some(block) = { self.seen.lock().receipts.next_unread() } {
                let receipts = match self.handle.query(block, Query::Receipts(block)).await {
                    Ok((_, Reply::Receipts(receipts))) => receipts,
                    Err(QueryError::TooOld) => Vec::new(),
                    _ => break,
                };
                self.seen.lock().receipts.fill(block, receipts);
            }
            tokio::time::sleep(MARKETS_EVERY).await;
        }
    }

    async fn poll_gateways(self: Arc<Self>) {
        let mut config = self.handle.config().clone();
        let mut file = Rereader::new(&config);
        loop {
            if let Some(file) = &mut file
                && let Ok(Some(trust)) = file.changed().await
            {
                config = trust.config;
            }
            let others =
                config.gateways.iter().map(|it| it.id).filter(|id| *id != self.handle.id());
            let (config, observer) = (&config, &self);
            let visit = |id| async move {
                let serving =
                    async { ask_gateway(config, id).await.filter(|it| outage(it).is_none()) };
                let (status, outcome) = observer.attempt(serving).await;
                let loads = status.map(|it| Load::all(&format!("gateway-{id}"), &it));
                let before = observer.seen.lock().gateways.get(&id).copied().unwrap_or_default();
                ((id, before.after(outcome, Instant::now())), loads.unwrap_or_default())
            };
            let (gateways, loads): (_, Vec<_>) =
                join_all(others.map(visit)).await.into_iter().unzip();
            self.seen.lock().gateways = gateways;
            self.seen.lock().others_load = Load::highest(loads.concat());
            tokio::time::sleep(SECOND).await;
        }
    }
}

impl Seen {
    /// How old the oldest mark price is. It goes on ageing while the venue gives no news.
    pub fn oracle_age(&self) -> Option<Duration> {
        let (head, venue, seen_at) = self.venue.as_ref()?;
        let age = Duration::from_millis(head.time.0.saturating_sub(venue.oldest_mark?.0));
        // A poll is normally a second or so old, and a price has come since.
        Some(age + Some(seen_at.elapsed()).filter(|it| *it > 2 * SECOND).unwrap_or_default())
    }
}

/// How far this machine's clock is ahead of a recent block's time, if that is too far.
fn clock_error_ms(time: Millis) -> Option<i64> {
    let own = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64;
    Some(own - time.0 as i64).filter(|ms| ms.abs() > CLOCK_ERROR_MAX_MS)
}
