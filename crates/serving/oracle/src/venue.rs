//! The venue's end: its markets and time come in, and prices go out.

use crate::clocks::lead_of_the_clocks;
use crate::ledger::{Due, Ledger};
use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use kestrel_client::{Client, ClientError, ConnectArgs};
use kestrel_net::ClusterConfig;
use kestrel_types::{
    BLOCK_MS, Event, MarkInfo, MarketInfo, Millis, Op, Query, REQUEST_OPS_MAX, Reply, Role,
};
use parking_lot::Mutex;
use std::{cell::Cell, pin::pin, time::Duration};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

/// How often waiting quotes are sent: once a block.
const SEND_EVERY: Duration = Duration::from_millis(BLOCK_MS);
/// How often to look for new markets, which also keeps the client's idea of the venue's time right.
const MARKETS_EVERY: Duration = Duration::from_secs(2);

/// What the ledger must know of the venue.
pub(crate) struct News {
    pub markets: Vec<MarketInfo>,
    /// How many milliseconds the clocks are ahead of the venue's time.
    lead: i64,
}

impl News {
    async fn read(client: &Client) -> Result<Self, ClientError> {
        Ok(Self { markets: client.markets().await?, lead: lead_of_the_clocks(client).await })
    }
}

pub(crate) struct Venue<'a> {
    connect: &'a ConnectArgs,
    is_dry_run: bool,
    client: Client,
}

impl<'a> Venue<'a> {
    /// A dry run has no key, so it could not send a price even by mistake.
    pub async fn log_on(connect: &'a ConnectArgs, is_dry_run: bool) -> Result<(Self, News)> {
        let client = match is_dry_run {
            true => connect.connect_guest().await?,
            false => connect.connect_or(ClusterConfig::oracle_key).await?,
        };
        let is_oracle = client.key().is_some_and(|key| key.role == Role::Oracle);
        ensure!(is_oracle || is_dry_run, "that is not an oracle's key");
        let news = News::read(&client).await?;
        Ok((Self { connect, is_dry_run, client }, news))
    }

    pub fn tell(&self, ledger: &mut Ledger, News { markets, lead }: News) {
        ledger.set_time(self.client.venue_time(), lead, Instant::now());
        ledger.set_markets(markets);
        ledger.hear_strangers();
    }

    /// Tells what an earlier feeder with this key has sent.
    pub async fn tell_votes(&self, ledger: &mut Ledger) -> Result<()> {
        if let Some(key) = self.client.key() {
            ledger.set_votes(key.id, &self.marks().await?);
        }
        Ok(())
    }

    async fn marks(&self) -> Result<Vec<MarkInfo>, ClientError> {
        Ok(match self.client.query(Query::Marks).await?.1 {
            Reply::Marks(marks) => marks.markets,
            _ => Vec::new(),
        })
    }

    /// Sends prices until the source has ended. Fails if the venue turns the feeder away.
    pub async fn feed(mut self, ledger: &Mutex<Ledger>, has_ended: &Cell<bool>) -> Result<()> {
        loop {
            let Err(error) = self.feed_while_logged_on(ledger, has_ended).await else {
                return Ok(());
            };
            // A restore ends a session for good, and the feeder has nothing to lose with it.
            tracing::warn!(%error, "logging on to the venue again");
            ensure!(!has_ended.get(), error);
            match Self::log_on(self.connect, self.is_dry_run).await {
                Ok((venue, news)) => {
                    self = venue;
                    self.tell(&mut ledger.lock(), news);
                }
                Err(error) if is_outage(&error) => {}
                Err(error) => return Err(error).context("the venue no longer takes this feeder"),
            }
        }
    }

    /// Every price that it takes from the ledger has its outcome by the time that it returns.
    async fn feed_while_logged_on(
        &self,
        ledger: &Mutex<Ledger>,
        has_ended: &Cell<bool>,
    ) -> Result<(), ClientError> {
        let is_lost = Cell::new(false);
        let mut sending = pin!(self.send_each_block(ledger, has_ended, &is_lost));
        let error = tokio::select! {
            result = &mut sending => return result,
            error = self.follow_markets(ledger) => error,
        };
        is_lost.set(true);
        sending.await.and(Err(error))
    }

    async fn follow_markets(&self, ledger: &Mutex<Ledger>) -> ClientError {
        loop {
            sleep(MARKETS_EVERY).await;
            match News::read(&self.client).await {
                Ok(news) => self.tell(&mut ledger.lock(), news),
                Err(error) => return error,
            }
        }
    }

    async fn send_each_block(
        &self,
        ledger: &Mutex<Ledger>,
        has_ended: &Cell<bool>,
        is_lost: &Cell<bool>,
    ) -> Result<(), ClientError> {
        let mut blocks = interval(SEND_EVERY);
        blocks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            blocks.tick().await;
            if is_lost.get() {
                return Ok(());
            }
            let is_last = has_ended.get();
            if is_last && ledger.lock().has_strangers() {
                let news = News::read(&self.client).await?;
                self.tell(&mut ledger.lock(), news);
            }
            if ledger.lock().has_repeats() {
                let marks = self.marks().await?;
                ledger.lock().drop_confirming_repeats(&marks);
            }
            let now = Instant::now();
            let mut due = ledger.lock().take_due(now);
            join_all(requests(&mut due, now).map(|due| self.send(ledger, due))).await;
            if is_last {
                return Ok(());
            }
        }
    }

    /// Each price is an operation of its own, so that one rejection does not hold up the rest.
    async fn send(&self, ledger: &Mutex<Ledger>, due: &[Due]) {
        if self.is_dry_run {
            for due in due {
                crate::show(format_args!("send {} {}", due.name, due.text));
                ledger.lock().answered(due, None, Instant::now());
            }
            return;
        }
        let ops = due.iter().map(|it| Op::SetPrices(vec![(it.market, it.price)])).collect();
        let venue_time = self.client.venue_time();
        let life = due[0].expires.saturating_duration_since(Instant::now());
        let expires = venue_time + Millis(life.as_millis() as u64);
        let answer = self.client.submit(ops, Some(expires)).wait().await;
        let mut results = answer.iter().flat_map(|ack| ack.update.per_op());
        for due in due {
            let failure = match (&answer, results.next()) {
                (Err(error), _) => Some(error.to_string()),
                (_, Some([Event::Rejected { reason, .. }, ..])) => {
                    Some(format!("rejected: {reason}"))
                }
                _ => None,
            };
            ledger.lock().answered(due, failure, Instant::now());
        }
    }
}

/// A request expires with its first price. So prices share one only if that leaves each of them
/// half its life, and one that is nearly too old takes no others with it.
pub(crate) fn requests(due: &mut [Due], now: Instant) -> impl Iterator<Item = &[Due]> {
    due.sort_by_key(|it| it.expires);
    let class = move |it: &Due| (it.expires - now).as_millis().checked_ilog2();
    due.chunk_by(move |a, b| class(a) == class(b)).flat_map(|alike| alike.chunks(REQUEST_OPS_MAX))
}

fn is_outage(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(ClientError::Unreachable(_) | ClientError::Read(_)))
}
