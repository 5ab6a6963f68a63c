//! `/ws`: subscriptions, and requests posted over the socket.
//!
//! A socket has one task that reads and runs its actions, and one that writes. Each subscription and each
//! posted read is a task too, and all of them write to the socket's [`Outbox`].

mod broadcast;
mod candles;
mod feeds;
mod fills_first;
mod frames;
mod lag;
mod leases;
mod link;
mod orders;
mod outbox;
mod posts;
mod running;
mod sources;
#[cfg(test)]
mod tests;
mod user;
mod views;

pub use broadcast::Broadcasts;
pub use link::open;

use crate::error::{ApiError, Result, invalid};
use crate::{Caller, progress::Progress};
use feeds::{ALREADY_SUBSCRIBED, Feed, Place, Places, Subscriber};
use fills_first::FillsFirst;
use futures_util::{FutureExt, StreamExt, future::Fuse};
use link::{End, Writer};
use outbox::Outbox;
use posts::Posts;
use serde::Deserialize;
use serde_json::{Value, json};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::{collections::HashMap, convert::Infallible, pin::pin, sync::Arc, time::Duration};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;
use tokio_tungstenite::tungstenite::Message;
use tokio_util::task::AbortOnDropHandle;
use user::Asked;

const FEEDS_MAX: usize = 1_000;
/// A subscription is kept for as long as it lasts, and echoed.
const SUBSCRIBE_BYTES_MAX: usize = 1 << 10;
/// A subscription waits for a venue that is busy or away, since clients do not ask again.
const START_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// One that has waited so long is said to be pending, since nktkas gives it up for good after 10 s.
const PENDING_AFTER: Duration = Duration::from_secs(8);
const LOOK_EVERY: Duration = Duration::from_secs(10);
/// A client that only listens still answers the pings that it is sent.
const LOOKS_PER_PING: u64 = 4;
const SILENT_LOOKS_MAX: u32 = 12;
/// How long a stopping gateway waits for a client to close its end.
const LINGER: Duration = Duration::from_millis(500);
const NO_BLOCKS: &str = "This gateway gets no blocks or no answers in time, so subscriptions are behind until it does. Another may be level.";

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

struct Socket {
    caller: Caller,
    outbox: Outbox,
    tasks: JoinSet<()>,
    /// By name, each with what keeps its [`Place`].
    feeds: HashMap<Feed, (AbortHandle, Arc<()>)>,
    places: Arc<parking_lot::Mutex<Places>>,
    fills_first: FillsFirst,
    posts: Posts,
    watch: Arc<Watch>,
}

/// What is seen of a socket, and of its gateway, at regular looks.
#[derive(Default)]
struct Watch {
    silent_looks: AtomicU32,
    /// Where the gateway stood still, if it did at the last look.
    stuck_at: parking_lot::Mutex<Option<Progress>>,
}

impl Watch {
    async fn keep(self: Arc<Self>, caller: Caller, outbox: Outbox) {
        for look in 1_u64.. {
            let before = caller.api.venue.progress();
            if tokio::time::timeout(LOOK_EVERY, caller.lapsed()).await.is_ok()
                || self.silent_looks.fetch_add(1, Relaxed) >= SILENT_LOOKS_MAX
            {
                return;
            }
            // An open, silent socket would pass for a quiet market. But the official SDK never
            // reconnects, and the whole venue may be down, so it is told and not closed.
            let is_stuck = caller.api.venue.progress().is_none_since(before);
            *self.stuck_at.lock() = is_stuck.then_some(before);
            if is_stuck {
                outbox.push(frames::error(&NO_BLOCKS).into());
            }
            if look.is_multiple_of(LOOKS_PER_PING) {
                outbox.ping();
            }
        }
    }
}

/// Fails while no subscription could be confirmed, so that a new socket's client tries another gateway.
pub fn check_can_serve(venue: &crate::Venue) -> Result<()> {
    let is_stuck = Duration::from_millis(venue.handle.status().head_age_ms) >= LOOK_EVERY;
    let away = kestrel_gateway::ClientError::Read(kestrel_types::QueryError::Unavailable.into());
    if is_stuck { Err(away.into()) } else { Ok(()) }
}

/// Serves a connection whose messages may have so many bytes.
pub async fn serve(
    caller: Caller,
    io: impl AsyncRead + AsyncWrite + Send + 'static,
    bytes_max: usize,
) {
    let (input, output) = tokio::io::split(io);
    let outbox = Outbox::new(caller.api.turns.clone(), caller.sender.party);
    let (tasks, feeds, places, watch): (_, _, _, Arc<Watch>) = Default::default();
    let watching =
        AbortOnDropHandle::new(tokio::spawn(watch.clone().keep(caller.clone(), outbox.clone())));
    let posts = Posts::new(caller.clone(), outbox.clone());
    let socket = Socket {
        caller: caller.clone(),
        outbox: outbox.clone(),
        tasks,
        feeds,
        places,
        fills_first: FillsFirst::default(),
        posts,
        watch,
    };
    let reading = socket.posts.running.clone().beside(socket.read(input, bytes_max));
    let mut reading = AbortOnDropHandle::new(tokio::spawn(reading));
    let stop = caller.api.venue.handle.stop_notice();
    let writer = Writer::new(outbox.clone(), output, move || caller.is_live()).await;
    let writing = AbortOnDropHandle::new(tokio::spawn(writer.clone().run()));
    let end = tokio::select! {
        biased;
        end = writing => end.unwrap_or(End::Closed),
        _ = &mut reading => End::Closed,
        _ = watching => End::Closed,
    };
    // Unread input would reset the connection, and lose the last answers on their way.
    let reading = Some(reading).filter(|it| stop.is_given() && !it.is_finished());
    outbox.discard();
    writer.close(end).await;
    if let Some(reading) = reading {
        _ = tokio::time::timeout(LINGER, reading).await;
    }
}

impl Socket {
    async fn read(mut self, input: impl AsyncRead + Unpin, bytes_max: usize) {
        let mut messages = link::messages(input, self.outbox.clone(), bytes_max).await;
        let mut stop = pin!(self.caller.api.venue.handle.stop_notice().given().fuse());
        let mut drained = pin!(Fuse::terminated());
        loop {
            let message = tokio::select! {
                biased;
                () = &mut stop => {
                    drained.set(self.posts.drain().fuse());
                    continue;
                }
                () = &mut drained => {
                    self.posts.abandon_leases();
                    self.outbox.close();
                    continue;
                }
                message = messages.next() => match message {
                    Some(Ok(message)) if !message.is_close() => message,
                    _ => return,
                },
            };
            self.watch.silent_looks.store(0, Relaxed);
            self.posts.renew_leases();
            let Message::Text(text) = message else { continue };
            if let Some((id, signed)) = posts::action_in(&text) {
                drop(text);
                self.posts.act(id, signed).await;
            } else if let Err(error) = self.handle(&text).await {
                self.outbox.fail(&error).await;
            }
        }
    }

    fn is_stuck(&self) -> bool {
        self.watch
            .stuck_at
            .lock()
            .is_some_and(|at| self.caller.api.venue.progress().is_none_since(at))
    }

    async fn handle(&mut self, text: &str) -> Result<()> {
        if std::iter::from_fn(|| self.tasks.try_join_next()).count() > 0 {
            self.feeds.retain(|_, (task, _)| !task.is_finished());
        }
        let outbox = &self.outbox;
        match serde_json::from_str(text)? {
            // ccxt connects again when its pings go unanswered.
            Method::Ping if self.is_stuck() => {}
            Method::Ping => outbox.send("pong", &()).await,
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
                outbox.send("subscriptionResponse", &echo).await;
            }
            Method::Subscribe { .. }
                if self.feeds.len() >= FEEDS_MAX || self.tasks.len() >= 2 * FEEDS_MAX =>
            {
                return Err(ApiError::Busy);
            }
            Method::Subscribe { subscription } => self.subscribe(subscription)?,
            Method::Post { id, request } => self.posts.take(id, request).await,
        }
        Ok(())
    }

    fn subscribe(&mut self, subscription: Value) -> Result<()> {
        let (caller, outbox, lull) = (self.caller.clone(), self.outbox.clone(), self.posts.lull());
        let feed = crate::info::check_dex(&subscription)
            .and_then(|()| Ok(Feed::deserialize(&subscription)?));
        let feed = match feed {
            Ok(feed) => feed,
            Err(error) => {
                self.tasks.spawn(async move { refuse(&outbox, &subscription, &error, lull).await });
                return Ok(());
            }
        };
        let (name, life) = (feed.name(), Arc::new(()));
        if self.feeds.contains_key(&name) {
            return invalid(format!("{ALREADY_SUBSCRIBED}: {subscription}"));
        }
        let place = Place { all: self.places.clone(), life: Arc::downgrade(&life) };
        let asked = Asked::now(&caller.api.venue);
        let (fills_first, subscription) = (self.fills_first.clone(), Arc::new(subscription));
        let unconfirmed = Arc::new(Some(subscription.clone()).into());
        let subscriber =
            Subscriber { caller, outbox, subscription, asked, place, fills_first, unconfirmed };
        self.feeds.insert(name, (self.tasks.spawn(follow(subscriber, feed, lull)), life));
        Ok(())
    }
}

async fn follow(mut subscriber: Subscriber, feed: Feed, lull: impl Future<Output = ()>) {
    let notice = subscriber.notice_of_waiting();
    let waiting = sleep(PENDING_AFTER).map(|()| notice()).then(|()| std::future::pending());
    let run = async {
        let _permit = subscriber.caller.api.feeds.take(subscriber.caller.sender.party)?;
        loop {
            let Err(error) = subscriber.run(feed.clone()).await;
            if subscriber.is_confirmed() || !error.may_pass() {
                return Err::<Infallible, _>(error);
            }
            sleep(START_AGAIN_AFTER).await;
        }
    };
    let Err(error) = tokio::select!(biased; it = run => it, it = waiting => it);
    let Subscriber { outbox, subscription, .. } = &subscriber;
    if !subscriber.is_confirmed() {
        return refuse(outbox, subscription, &error, lull).await;
    }
    // A feed that broke has missed items. Clients reconnect and reload when a socket closes, but
    // would take an open, silent one for a quiet market.
    outbox.fail(&error).await;
    outbox.close();
}

/// Names the subscription, so that its client can fail that one alone. ccxt gives up on its unanswered
/// actions at any error, so this waits for a `lull` in those.
async fn refuse(
    outbox: &Outbox,
    subscription: &Value,
    error: &ApiError,
    lull: impl Future<Output = ()>,
) {
    let mut why = error.to_string();
    if !why.starts_with(ALREADY_SUBSCRIBED) {
        why = format!("Invalid subscription {subscription}: {why}");
        lull.await;
    }
    outbox.send_frames(frames::error(&why)).await;
}
