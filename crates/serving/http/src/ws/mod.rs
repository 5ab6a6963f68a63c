//! `/ws`: subscriptions, and requests posted over the socket.
//!
//! A socket lives on one of the gateway's poll loops, as a [`codec`]. That loop runs its actions, and a
//! [`follower`] for each account. Subscriptions' starts, posted reads and the sources of market data run on the
//! HTTP runtime. All of them write to the socket's [`Outbox`].

mod broadcast;
mod candles;
mod codec;
mod feeds;
mod follower;
mod frames;
mod intake;
mod lag;
mod leases;
mod messages;
mod orders;
mod outbox;
mod posts;
mod running;
mod sources;
#[cfg(test)]
mod tests;
mod user;
mod views;
mod wire;

pub use broadcast::Broadcasts;
pub use codec::open;

use crate::error::{ApiError, Result, invalid};
use crate::json::{Json, object};
use crate::{Caller, exchange::BRIEF_BYTES_MAX, progress::Progress};
use feeds::{ALREADY_SUBSCRIBED, Feed, Place, Places, Subscriber};
use follower::Followers;
use futures_util::{FutureExt, future::BoxFuture};
use kestrel_gateway::{Handle, Share};
use messages::Message;
use outbox::Outbox;
use posts::Posts;
use running::Running;
use serde_json::value::RawValue;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Acquire, Ordering::Release};
use std::{collections::HashMap, convert::Infallible, time::Duration};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;
use tokio_tungstenite::tungstenite::Utf8Bytes;
use user::Asked;

const FEEDS_MAX: usize = 1_000;
/// A subscription waits for a venue that is busy or away, since clients do not ask again.
const START_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// One that has waited so long is said to be pending, since nktkas gives it up for good after 10 s.
const PENDING_AFTER: Duration = Duration::from_secs(8);
const LOOK_EVERY: Duration = Duration::from_secs(10);
const NO_BLOCKS: &str = "This gateway gets no blocks or no answers in time, so subscriptions are behind until it does. Another may be level.";

/// What takes a socket's messages.
struct Session {
    caller: Caller,
    outbox: Outbox,
    /// What runs for it on the runtime, until it ends.
    tasks: JoinSet<()>,
    followers: Arc<Followers>,
    /// By name.
    feeds: HashMap<Feed, Followed>,
    places: Arc<parking_lot::Mutex<Places>>,
    posts: Posts,
    stuck_at: StuckAt,
}

enum Taken {
    Done(Box<Session>),
    Later(BoxFuture<'static, Box<Session>>),
}

struct Followed {
    task: AbortHandle,
    /// It keeps the subscription's [`Place`].
    _life: Arc<()>,
    /// Set before its client is told, which may then ask again at once.
    is_refused: Arc<AtomicBool>,
}

/// Where the gateway stood still, if it did at the last look.
type StuckAt = Arc<parking_lot::Mutex<Option<Progress>>>;

/// Looks at the gateway regularly. Its end, when the caller's token lapses, has the socket closed.
async fn keep_watch(caller: Caller, outbox: Outbox, stuck_at: StuckAt) {
    loop {
        let before = caller.api.venue.progress();
        if tokio::time::timeout(LOOK_EVERY, caller.lapsed()).await.is_ok() {
            return outbox.close();
        }
        // An open, silent socket would pass for a quiet market. But the official SDK never
        // reconnects, and the whole venue may be down, so it is told and not closed.
        let is_stuck = caller.api.venue.progress().is_none_since(before);
        *stuck_at.lock() = is_stuck.then_some(before);
        if is_stuck {
            outbox.push(frames::error(&NO_BLOCKS).into());
        }
    }
}

/// Fails while no subscription could be confirmed, so that a new socket's client tries another gateway.
pub fn check_can_serve(venue: &crate::Venue) -> Result<()> {
    let is_stuck = Duration::from_millis(venue.handle.status().head_age_ms) >= LOOK_EVERY;
    let away = kestrel_gateway::ClientError::Read(kestrel_types::QueryError::Unavailable.into());
    if is_stuck { Err(away.into()) } else { Ok(()) }
}

impl Session {
    fn new(caller: Caller, handle: Handle, outbox: Outbox, running: Running) -> Self {
        let (feeds, places, stuck_at): (_, _, StuckAt) = Default::default();
        let followers =
            Followers::new(caller.clone(), outbox.clone(), handle.clone(), running.tasks()).into();
        let posts = Posts::new(caller.clone(), handle, outbox.clone(), running);
        let mut tasks = JoinSet::new();
        tasks.spawn(keep_watch(caller.clone(), outbox.clone(), stuck_at.clone()));
        tasks.spawn(posts.drain_at_stop());
        Self { caller, outbox, tasks, followers, feeds, places, posts, stuck_at }
    }

    /// Most messages are actions that can begin at once. Any other leaves something to await before the next.
    fn take(mut self: Box<Self>, text: Utf8Bytes) -> Taken {
        let action = (text.len() <= BRIEF_BYTES_MAX).then(|| messages::action_in(&text)).flatten();
        let Some((id, signed)) = action else {
            return Taken::Later(self.parse_and_handle(text).boxed());
        };
        let Some(delayed) = self.posts.act_at_once(id, signed) else { return Taken::Done(self) };
        Taken::Later(Box::pin(async move {
            self.posts.finish(delayed).await;
            self
        }))
    }

    async fn parse_and_handle(mut self: Box<Self>, text: Utf8Bytes) -> Box<Self> {
        let (parsers, party) = (&self.caller.api.parsers, self.caller.sender.party);
        let message = parsers.parse(party, text.len(), move || Message::of(&text)).await;
        if let Err(error) = async { self.handle(message?).await }.await {
            self.outbox.fail(&error).await;
        }
        self
    }

    fn is_stuck(&self) -> bool {
        self.stuck_at.lock().is_some_and(|at| self.caller.api.venue.progress().is_none_since(at))
    }

    async fn handle(&mut self, message: Message) -> Result<()> {
        while self.tasks.try_join_next().is_some() {}
        if matches!(message, Message::Subscribe(..) | Message::Unsubscribe(..)) {
            self.feeds.retain(|_, it| !it.is_refused.load(Acquire));
        }
        let outbox = &self.outbox;
        match message {
            // ccxt connects again when its pings go unanswered.
            Message::Ping if self.is_stuck() => {}
            Message::Ping => outbox.send("pong", &()).await,
            Message::Unsubscribe(subscription, feed) => {
                let Some(followed) = self.feeds.remove(&feed.name()) else {
                    return invalid(format!("Already unsubscribed: {subscription}"));
                };
                followed.task.abort();
                drop(followed);
                let echo = object! {"method": "unsubscribe", "subscription": &*subscription};
                outbox.send("subscriptionResponse", &echo).await;
            }
            Message::Subscribe(..)
                if self.feeds.len() >= FEEDS_MAX || self.tasks.len() >= 2 * FEEDS_MAX =>
            {
                return Err(ApiError::Busy);
            }
            Message::Subscribe(subscription, feed) => {
                match self.caller.api.feeds.take(self.caller.sender.party) {
                    Ok(room) => self.subscribe(subscription, feed, room)?,
                    Err(full) => refuse(outbox, &subscription, &full.into(), async {}).await,
                }
            }
            Message::Post(id, post) => self.posts.take(id, post).await,
        }
        Ok(())
    }

    /// One that is refused keeps its room until its client has been told.
    fn subscribe(&mut self, subscription: Json, feed: Result<Feed>, room: Share) -> Result<()> {
        let (caller, outbox, lull) = (self.caller.clone(), self.outbox.clone(), self.posts.lull());
        let feed = match feed {
            Ok(feed) => feed,
            Err(error) => {
                let refusal = async move { refuse(&outbox, &subscription, &error, lull).await };
                self.tasks.spawn(refusal.map(|()| drop(room)));
                return Ok(());
            }
        };
        let (name, life) = (feed.name(), Arc::new(()));
        if self.feeds.contains_key(&name) {
            return invalid(format!("{ALREADY_SUBSCRIBED}: {subscription}"));
        }
        let place = Place { all: self.places.clone(), life: Arc::downgrade(&life) };
        let asked = Asked::now(&caller.api.venue);
        let (followers, subscription) =
            (self.followers.clone(), Arc::<RawValue>::from(subscription));
        let unconfirmed = Arc::new(Some(subscription.clone()).into());
        let subscriber =
            Subscriber { caller, outbox, subscription, asked, place, followers, unconfirmed };
        let is_refused = Arc::<AtomicBool>::default();
        let task = self
            .tasks
            .spawn(follow(subscriber, feed, lull, is_refused.clone()).map(|()| drop(room)));
        self.feeds.insert(name, Followed { task, _life: life, is_refused });
        Ok(())
    }
}

async fn follow(
    mut subscriber: Subscriber,
    feed: Feed,
    lull: impl Future<Output = ()>,
    is_refused: Arc<AtomicBool>,
) {
    let notice = subscriber.notice_of_waiting();
    let waiting = sleep(PENDING_AFTER).map(|()| notice()).then(|()| std::future::pending());
    let run = async {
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
        is_refused.store(true, Release);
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
    subscription: &RawValue,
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
