//! Market data: each message is made once, and its bytes are handed to all of its subscribers.
//!
//! A topic has a task, its source, for as long as anyone subscribes. One more task gathers what all
//! sources make of a block before any socket is written, so that each takes one write.

use super::outbox::Outbox;
use crate::error::Result;
use crate::info::Grouping;
use axum::body::Bytes;
use foldhash::HashMap;
use kestrel_types::{Interval, MarketId};
use parking_lot::Mutex;
use slotmap::{DefaultKey, DenseSlotMap};
use std::sync::{Arc, Weak};
use std::{convert::Infallible, time::Duration};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

/// A block's messages are taken to be complete once none has come for this long.
const QUIET: Duration = Duration::from_millis(2);
const GATHER_MAX: Duration = Duration::from_millis(20);
const NEWS_MAX: usize = 16_384;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Topic {
    Book(MarketId),
    GroupedBook(MarketId, Grouping),
    Bbo(MarketId),
    /// No message of it may be skipped.
    Trades(MarketId),
    /// Nor of this, since it may be a candle's last.
    Candles(MarketId, Interval),
    Mids,
    Context(MarketId),
    Contexts {
        by_dex: bool,
    },
}

pub struct Broadcasts {
    sources: Mutex<HashMap<Topic, Weak<Source>>>,
    news: mpsc::Sender<News>,
}

struct Source {
    audience: Arc<Audience>,
    _task: AbortOnDropHandle<()>,
}

/// A topic's subscribers, as its source sees them.
pub struct Audience {
    topic: Topic,
    listeners: Mutex<Listeners>,
    joined: Notify,
    /// None until the source has begun.
    health: watch::Sender<Option<Result<()>>>,
    news: mpsc::Sender<News>,
}

#[derive(Default)]
struct Listeners {
    all: DenseSlotMap<DefaultKey, Listener>,
    next_round: u64,
}

struct Listener {
    outbox: Outbox,
    first_round: u64,
    is_new: bool,
}

/// One look at the venue. Those who subscribe after it has begun do not hear of it.
pub struct Round {
    audience: Arc<Audience>,
    number: u64,
}

struct News {
    round: Round,
    messages: Vec<Bytes>,
    is_for_all: bool,
}

impl Audience {
    /// The first round also says that the source misses nothing from now on.
    pub fn begin_round(self: &Arc<Self>) -> Round {
        self.health.send_if_modified(|health| health.replace(Ok(())).is_none());
        let next = &mut self.listeners.lock().next_round;
        Round { audience: self.clone(), number: std::mem::replace(next, *next + 1) }
    }

    pub async fn wait_for_newcomer(&self) {
        self.joined.notified().await;
    }
}

impl Round {
    /// What is not for all goes only to those who have heard nothing yet.
    pub async fn publish(self, messages: Vec<Bytes>, is_for_all: bool) {
        let news = self.audience.news.clone();
        _ = news.send(News { round: self, messages, is_for_all }).await;
    }
}

/// A place in an audience, until it is dropped.
pub struct Seat(Arc<Source>, DefaultKey);

impl Seat {
    pub async fn until_failure(self) -> Result<Infallible> {
        let mut health = self.0.audience.health.subscribe();
        loop {
            health.borrow_and_update().clone().transpose()?;
            _ = health.changed().await;
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.0.audience.listeners.lock().all.remove(self.1);
    }
}

impl Broadcasts {
    pub fn start() -> Self {
        #[allow(clippy::disallowed_methods, reason = "only the gateway's own sources send")]
        let (news, received) = mpsc::channel(NEWS_MAX);
        tokio::spawn(hand_out(received));
        Self { sources: Mutex::default(), news }
    }

    /// Starts the topic's `source` unless it runs. No message precedes the call of `confirm`, and
    /// none is missed after it.
    pub(super) async fn join<F: Future<Output = Result<Infallible>> + Send + 'static>(
        &self,
        topic: Topic,
        source: impl FnOnce(Arc<Audience>) -> F,
        outbox: &Outbox,
        confirm: impl FnOnce(),
    ) -> Result<Seat> {
        let source = {
            let mut sources = self.sources.lock();
            let slot = sources.entry(topic).or_default();
            let sound =
                slot.upgrade().filter(|it| !matches!(*it.audience.health.borrow(), Some(Err(_))));
            let source = sound.unwrap_or_else(|| self.spawn(topic, source));
            *slot = Arc::downgrade(&source);
            source
        };
        let Audience { health, listeners, joined, .. } = &*source.audience;
        _ = health.subscribe().wait_for(Option::is_some).await;
        health.borrow().clone().transpose()?;
        let Listeners { all, next_round } = &mut *listeners.lock();
        confirm();
        let key =
            all.insert(Listener { outbox: outbox.clone(), first_round: *next_round, is_new: true });
        joined.notify_one();
        Ok(Seat(source.clone(), key))
    }

    fn spawn<F: Future<Output = Result<Infallible>> + Send + 'static>(
        &self,
        topic: Topic,
        source: impl FnOnce(Arc<Audience>) -> F,
    ) -> Arc<Source> {
        let ((listeners, joined, health), news) = (Default::default(), self.news.clone());
        let audience = Arc::new(Audience { topic, listeners, joined, health, news });
        let (run, health) = (source(audience.clone()), audience.health.clone());
        let task = tokio::spawn(async move { _ = health.send_replace(Some(run.await.map(drop))) });
        Arc::new(Source { audience, _task: AbortOnDropHandle::new(task) })
    }
}

async fn hand_out(mut received: mpsc::Receiver<News>) {
    let (mut gathered, mut to_write) = (Vec::new(), Vec::new());
    while received.recv_many(&mut gathered, NEWS_MAX).await > 0 {
        let start = Instant::now();
        sleep(QUIET).await;
        while !received.is_empty() {
            received.recv_many(&mut gathered, NEWS_MAX).await;
            if start.elapsed() >= GATHER_MAX {
                break;
            }
            sleep(QUIET).await;
        }
        let now = Instant::now();
        for News { round: Round { audience, number }, messages, is_for_all } in gathered.drain(..) {
            for it in audience.listeners.lock().all.values_mut() {
                let is_due =
                    number >= it.first_round && (std::mem::take(&mut it.is_new) || is_for_all);
                if is_due && it.outbox.leave(audience.topic, &messages, now) {
                    to_write.push(it.outbox.clone());
                }
            }
        }
        to_write.drain(..).for_each(|outbox| outbox.announce_market_data());
    }
}
