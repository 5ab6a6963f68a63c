//! Watches the gateway in the background, so that no page or scrape waits for the cluster.

use kestrel_gateway::Handle;
use kestrel_gateway_core::Stats;
use kestrel_types::*;
use parking_lot::Mutex;
use serde::Serialize;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{Semaphore, broadcast::error::RecvError};
use tokio::time::{MissedTickBehavior, interval, timeout};

const BLOCKS_KEPT: usize = 160;
const SECONDS_KEPT: usize = 120;
const SECOND: Duration = Duration::from_secs(1);
/// A gateway that has passed on no block for this long is not ready.
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// Viewers whose queries may be under way at once. Each query waits for a block to close.
const VIEWERS_MAX: usize = 4;

pub struct Observer {
    pub handle: Handle,
    pub seen: Mutex<Seen>,
    pub viewers: Semaphore,
}

#[derive(Default)]
pub struct Seen {
    /// Oldest first, each with the time when it reached the gateway.
    pub blocks: VecDeque<(Instant, BlockHead)>,
    pub totals: Totals,
    /// Oldest first.
    pub seconds: VecDeque<Second>,
    /// The venue's totals, and the block that they are of.
    pub venue: Option<(BlockHead, VenueInfo)>,
}

/// What the whole venue has done while this gateway watched.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub requests: u64,
    pub calls: u64,
}

/// One second's rates, of the whole venue, and waits, of this gateway's clients.
#[derive(Clone, Copy, Serialize)]
pub struct Second {
    requests: f64,
    calls: f64,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
}

impl Observer {
    pub fn start(handle: Handle) -> Arc<Self> {
        let observer =
            Arc::new(Self { handle, seen: Mutex::default(), viewers: Semaphore::new(VIEWERS_MAX) });
        tokio::spawn(observer.clone().follow_blocks());
        tokio::spawn(observer.clone().sample_seconds());
        tokio::spawn(observer.clone().poll_venue());
        observer
    }

    /// Why this gateway cannot take orders, if it cannot.
    pub fn trouble(&self) -> Option<&'static str> {
        if self.handle.status().leader.is_none() {
            return Some("no leader has a majority");
        }
        self.silence()
            .is_none_or(|silence| silence > SILENCE_MAX)
            .then_some("no blocks are arriving")
    }

    /// The time since the last block arrived.
    pub fn silence(&self) -> Option<Duration> {
        self.seen.lock().blocks.back().map(|(arrival, _)| arrival.elapsed())
    }

    /// Asks a question, and gives up if the cluster is slow to answer.
    pub async fn ask(&self, query: Query) -> QueryResult {
        let answer = timeout(SECOND, self.handle.query(BlockId::default(), query)).await;
        answer.unwrap_or(Err(QueryError::Unavailable))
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
            keep(&mut seen.blocks, (Instant::now(), head), BLOCKS_KEPT);
        }
    }

    async fn sample_seconds(self: Arc<Self>) {
        let mut ticks = interval(SECOND);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        ticks.tick().await;
        let (mut since, mut totals, mut stats) =
            (Instant::now(), Totals::default(), Stats::default());
        loop {
            ticks.tick().await;
            let now = self.handle.stats();
            let mut waits = now.acknowledge.micros().clone();
            let measured = waits.subtract(stats.acknowledge.micros()).is_ok() && !waits.is_empty();
            let wait_ms =
                |quantile| measured.then(|| waits.value_at_quantile(quantile) as f64 / 1e3);
            let rate = |count: u64| count as f64 / since.elapsed().as_secs_f64();

            let mut seen = self.seen.lock();
            let second = Second {
                requests: rate(seen.totals.requests - totals.requests),
                calls: rate(seen.totals.calls - totals.calls),
                p50_ms: wait_ms(0.5),
                p99_ms: wait_ms(0.99),
            };
            keep(&mut seen.seconds, second, SECONDS_KEPT);
            (since, totals, stats) = (Instant::now(), seen.totals, now);
        }
    }

    async fn poll_venue(self: Arc<Self>) {
        loop {
            if let Ok((head, Reply::Venue(venue))) = self.ask(Query::Venue).await {
                self.seen.lock().venue = Some((head, venue));
            }
            tokio::time::sleep(SECOND).await;
        }
    }
}

impl Seen {
    /// How old the oldest mark price was when the venue last answered.
    pub fn oracle_age(&self) -> Option<Duration> {
        let (head, venue) = self.venue.as_ref()?;
        Some(Duration::from_millis(head.time.0.saturating_sub(venue.oldest_mark?.0)))
    }
}

fn keep<T>(recent: &mut VecDeque<T>, item: T, limit: usize) {
    if recent.len() == limit {
        recent.pop_front();
    }
    recent.push_back(item);
}
