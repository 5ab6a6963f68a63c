//! `/ws`: subscriptions, and requests posted over the socket.
//!
//! Each subscription is a task that writes to one small queue. While the client does not read,
//! they all wait, so a stalled client holds a fixed amount of memory until it is dropped.

mod book;
mod feeds;
mod orders;
mod posts;
mod user;

pub use book::Books;

use crate::error::{ApiError, Result, invalid};
use crate::{Caller, progress::Progress};
use axum::extract::ws::{Message, WebSocket};
use feeds::{Feed, Place, Places};
use futures_util::{SinkExt, StreamExt};
use posts::Posts;
use serde::Deserialize;
use serde_json::{Value, json};
use std::{collections::HashMap, convert::Infallible, sync::Arc, time::Duration};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, interval_at, sleep, timeout};
use user::Asked;

const QUEUED_MESSAGES_MAX: usize = 64;
const FEEDS_MAX: usize = 1_000;
/// A subscription is kept for as long as it lasts, and echoed.
const SUBSCRIBE_BYTES_MAX: usize = 1 << 10;
/// A subscription waits for a venue that is busy or away, since clients do not ask again.
const START_AGAIN_AFTER: Duration = Duration::from_millis(500);
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A client that only listens still answers the pings that it is sent.
const PING_EVERY: Duration = Duration::from_secs(40);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(120);
const LOOK_FOR_BLOCKS_EVERY: Duration = Duration::from_secs(10);
const NO_BLOCKS: &str = "This gateway gets no blocks or no answers, so subscriptions are behind until it does. Another may be level.";

#[derive(Deserialize)]
#[serde(tag = "method", rename_all = "camelCase")]
enum Method {
    Ping,
    Subscribe {
        subscription: Value,
    },
    Unsubscribe {
        subscription: Value,
    },
    Post {
        id: u64,
        #[serde(default)]
        request: Value,
    },
}

/// The way to one client. `None` closes its socket.
#[derive(Clone)]
struct Outbox(mpsc::Sender<Option<String>>);

impl Outbox {
    async fn send(&self, channel: &str, data: Value) {
        let text = format!(r#"{{"channel":"{channel}","data":{data}}}"#);
        drop(data);
        self.send_text(text).await;
    }

    async fn send_text(&self, text: String) {
        // It fails only once the socket is gone, and then this task is about to be aborted.
        _ = self.0.send(Some(text)).await;
    }

    async fn fail(&self, error: &ApiError) {
        self.send("error", error.to_string().into()).await;
    }
}

struct Socket {
    caller: Caller,
    outbox: Outbox,
    tasks: JoinSet<()>,
    /// By name, each with what keeps its [`Place`].
    feeds: HashMap<Feed, (AbortHandle, Arc<()>)>,
    places: Arc<parking_lot::Mutex<Places>>,
    posts: Posts,
    /// Where the gateway stood still, if it did at the last look.
    stuck_at: Arc<parking_lot::Mutex<Option<Progress>>>,
}

pub async fn serve(caller: Caller, socket: WebSocket) {
    let (mut sink, mut source) = socket.split();
    let (outbox, mut queue) = mpsc::channel(QUEUED_MESSAGES_MAX);
    let mut socket = Socket {
        caller: caller.clone(),
        outbox: Outbox(outbox),
        tasks: JoinSet::new(),
        feeds: HashMap::new(),
        places: Arc::default(),
        posts: Posts::default(),
        stuck_at: Arc::default(),
    };
    let (outbox, stuck_at) = (socket.outbox.clone(), socket.stuck_at.clone());
    // An open, silent socket would pass for a quiet market. But the official SDK never reconnects,
    // and the whole venue may be down, so it is told and not closed.
    let watch = async {
        loop {
            let before = caller.api.venue.progress();
            sleep(LOOK_FOR_BLOCKS_EVERY).await;
            let is_stuck = caller.api.venue.progress().is_none_since(before);
            *stuck_at.lock() = is_stuck.then_some(before);
            if is_stuck {
                outbox.send("error", NO_BLOCKS.into()).await;
            }
        }
    };
    let write = async {
        let mut pings = interval_at(Instant::now() + PING_EVERY, PING_EVERY);
        loop {
            let message = tokio::select! {
                text = queue.recv() => text.flatten().map(Message::text),
                _ = pings.tick() => Some(Message::Ping(<_>::default())),
            };
            let Some(message) = message.filter(|_| caller.is_live()) else { return };
            if !matches!(timeout(STALL_TIMEOUT, sink.send(message)).await, Ok(Ok(()))) {
                return;
            }
        }
    };
    let read = async {
        while let Ok(Some(Ok(message))) = timeout(SILENCE_TIMEOUT, source.next()).await {
            if let Message::Text(text) = message
                && let Err(error) = socket.handle(&text).await
            {
                socket.outbox.fail(&error).await;
            }
        }
    };
    tokio::select!(biased; () = caller.lapsed() => {}, () = write => {}, () = read => {}, () = watch => {});
    drop(socket);
    _ = timeout(STALL_TIMEOUT, sink.close()).await;
}

impl Socket {
    fn is_stuck(&self) -> bool {
        self.stuck_at.lock().is_some_and(|at| self.caller.api.venue.progress().is_none_since(at))
    }

    async fn handle(&mut self, text: &str) -> Result<()> {
        while self.tasks.try_join_next().is_some() {}
        self.feeds.retain(|_, (task, _)| !task.is_finished());
        let (caller, outbox) = (self.caller.clone(), self.outbox.clone());
        match serde_json::from_str(text)? {
            // ccxt connects again when its pings go unanswered.
            Method::Ping if self.is_stuck() => {}
            Method::Ping => outbox.send("pong", Value::Null).await,
            Method::Subscribe { .. } | Method::Unsubscribe { .. }
                if text.len() > SUBSCRIBE_BYTES_MAX =>
            {
                return invalid(format!("A subscription has at most {SUBSCRIBE_BYTES_MAX} bytes."));
            }
            Method::Unsubscribe { subscription } => {
                let Some((task, _)) = self.feeds.remove(&Feed::deserialize(&subscription)?.name())
                else {
                    return invalid(format!("Already unsubscribed: {subscription}"));
                };
                task.abort();
                let echo = json!({"method": "unsubscribe", "subscription": subscription});
                outbox.send("subscriptionResponse", echo).await;
            }
            Method::Subscribe { .. } if self.feeds.len() >= FEEDS_MAX => {
                return Err(ApiError::Busy);
            }
            Method::Subscribe { subscription } => {
                let feed = Feed::deserialize(&subscription)?;
                if self.feeds.contains_key(&feed.name()) {
                    return invalid(format!("Already subscribed: {subscription}"));
                }
                let (name, life) = (feed.name(), Arc::new(()));
                let place = Place { all: self.places.clone(), life: Arc::downgrade(&life) };
                let task = self.tasks.spawn(follow(caller, feed, subscription, place, outbox));
                self.feeds.insert(name, (task, life));
            }
            Method::Post { id, request } => {
                self.tasks.spawn(self.posts.admit(caller, outbox, id, request).await);
            }
        }
        Ok(())
    }
}

async fn follow(caller: Caller, feed: Feed, subscription: Value, place: Place, outbox: Outbox) {
    let mut confirmed = false;
    let run = async {
        let _permit = caller.api.feeds.take(caller.sender.party)?;
        let asked = Asked::now(&caller.api.venue);
        loop {
            let (feed, subscription) = (feed.clone(), subscription.clone());
            let Err(error) =
                feed.run(&caller, (subscription, asked), &place, &outbox, &mut confirmed).await;
            if confirmed || !error.may_pass() {
                return Err::<Infallible, _>(error);
            }
            sleep(START_AGAIN_AFTER).await;
        }
    };
    let Err(error) = run.await;
    outbox.fail(&error).await;
    // A feed that broke has missed items. Clients reconnect and reload when a socket closes, but
    // would take an open, silent one for a quiet market.
    if confirmed {
        _ = outbox.0.send(None).await;
    }
}
