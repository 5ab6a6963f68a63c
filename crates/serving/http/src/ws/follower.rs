//! A socket's one reader of an account's stream, which tells all of its [subscriptions](super::user) to that account.
//!
//! It runs on the socket's loop, so a block's events leave in the same write as its answers. Snapshots and large
//! batches are worded on the runtime. It tells fills before orders, since NautilusTrader drops a fill of an order
//! that it has been told is cancelled.

use super::user::{FEW_ROWS, Kind, MESSAGE_ROWS, Opening, UserFeed};
use super::{Outbox, lag::Lag, orders::decline_rejected, running::Tasks};
use crate::error::{ApiError, Result};
use crate::{Api, Caller};
use futures_util::FutureExt;
use kestrel_gateway::{Handle, KeyWatch, Party, Subscription};
use kestrel_types::*;
use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::{collections::HashMap, future::poll_fn, pin::pin};
use tokio::sync::{OnceCell, oneshot};
use tokio_util::task::AbortOnDropHandle;

/// More events at once are not worded on the socket's loop.
const BRIEF_EVENTS_MAX: usize = 512;

/// Those of one socket.
pub struct Followers {
    caller: Caller,
    outbox: Outbox,
    /// That of its loop.
    handle: Handle,
    tasks: Tasks,
    desks: Mutex<HashMap<AccountId, Weak<Desk>>>,
    /// That loop's shard may be ahead of the one that watches the caller's token, so it watches too.
    token: OnceCell<Option<KeyWatch>>,
}

/// Where subscriptions leave word for their follower.
#[derive(Default)]
struct Desk(Mutex<Notes>);

#[derive(Default)]
struct Notes {
    /// The follower ends with the last.
    seats: usize,
    /// How many of them are for fills, and still read their past.
    fills_to_come: usize,
    joiners: Vec<Joiner>,
    is_changed: bool,
    waker: Option<Waker>,
}

struct Joiner {
    opening: Opening,
    /// For a failure before it is confirmed.
    refusal: oneshot::Sender<ApiError>,
}

/// One subscription's place with a follower, until it is dropped.
pub struct Seat {
    desk: Arc<Desk>,
    holds_orders_back: bool,
}

impl Followers {
    pub fn new(caller: Caller, outbox: Outbox, handle: Handle, tasks: Tasks) -> Self {
        Self { caller, outbox, handle, tasks, desks: Mutex::default(), token: OnceCell::new() }
    }

    /// Take it before reading the subscription's past.
    pub async fn seat(&self, account: AccountId, kind: Kind) -> Result<Seat> {
        let token = self.token.get_or_try_init(|| self.caller.watch_through(&self.handle)).await?;
        let mut desks = self.desks.lock();
        desks.retain(|_, desk| desk.strong_count() > 0);
        let known = desks.get(&account).and_then(Weak::upgrade);
        if let Some(seat) = known.and_then(|desk| Seat::at(desk, kind, false)) {
            return Ok(seat);
        }
        let desk = Arc::<Desk>::default();
        desks.insert(account, Arc::downgrade(&desk));
        let seat = Seat::at(desk.clone(), kind, true).expect("it is the first");
        let follower = Follower {
            api: self.caller.api.clone(),
            party: self.caller.sender.party,
            outbox: self.outbox.clone(),
            handle: self.handle.clone(),
            token: token.clone(),
            account,
            desk,
            feeds: Vec::new(),
            waiting: Vec::new(),
            is_paused: false,
            reader: None,
            lag: Lag::default(),
        };
        self.tasks.add(follower.run());
        Ok(seat)
    }
}

impl Desk {
    fn change<T>(&self, change: impl FnOnce(&mut Notes) -> T) -> T {
        let notes = &mut *self.0.lock();
        notes.is_changed = true;
        notes.waker.iter().for_each(Waker::wake_by_ref);
        change(notes)
    }

    fn poll_change(&self, context: &Context) -> bool {
        let notes = &mut *self.0.lock();
        if !notes.waker.as_ref().is_some_and(|it| it.will_wake(context.waker())) {
            notes.waker = Some(context.waker().clone());
        }
        notes.is_changed
    }
}

impl Seat {
    /// None if the desk's follower is ending.
    fn at(desk: Arc<Desk>, kind: Kind, is_first: bool) -> Option<Self> {
        let holds_orders_back = kind.has_fills();
        desk.change(|notes| {
            (is_first || notes.seats > 0).then(|| {
                notes.seats += 1;
                notes.fills_to_come += usize::from(holds_orders_back);
            })
        })?;
        Some(Self { desk, holds_orders_back })
    }

    pub fn is_alone(&self) -> bool {
        self.desk.0.lock().seats == 1
    }

    /// Has the follower confirm the subscription and tell it from then on. It ends only if that cannot begin.
    pub async fn follow(mut self, opening: Opening) -> ApiError {
        let (refusal, refused) = oneshot::channel();
        self.desk.change(|notes| {
            notes.fills_to_come -= usize::from(std::mem::take(&mut self.holds_orders_back));
            notes.joiners.push(Joiner { opening, refusal });
        });
        match refused.await {
            Ok(error) => error,
            Err(_) => std::future::pending().await,
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.desk.change(|notes| {
            notes.seats -= 1;
            notes.fills_to_come -= usize::from(self.holds_orders_back);
        });
    }
}

struct Follower {
    api: Arc<Api>,
    party: Party,
    outbox: Outbox,
    handle: Handle,
    token: Option<KeyWatch>,
    account: AccountId,
    desk: Arc<Desk>,
    /// Those with fills come first.
    feeds: Vec<UserFeed>,
    /// Subscriptions to orders, whose snapshots tell of more than the fills have so far.
    waiting: Vec<Joiner>,
    /// Whether orders wait for a subscription to fills to begin.
    is_paused: bool,
    /// None while there are no feeds.
    reader: Option<Reader>,
    lag: Lag,
}

impl Follower {
    /// A feed that broke has missed items. Clients reconnect and reload when a socket closes, but would take an
    /// open, silent one for a quiet market.
    async fn run(self) {
        let outbox = self.outbox.clone();
        if let Err(error) = self.follow().await {
            outbox.fail(&error).await;
            outbox.close();
        }
    }

    async fn follow(mut self) -> Result<()> {
        loop {
            if !poll_fn(|context| self.poll_for_items(context)).await? {
                if !self.read_notes() {
                    return Ok(());
                }
            } else if self.gather(FEW_ROWS)? {
                self.tell(None).await?;
            } else {
                self = Box::pin(self.tell_many()).await?;
            }
            if self.waiting.iter().any(|it| self.may_begin(&it.opening)) {
                self = Box::pin(on_runtime(self.admit())).await?;
            }
        }
    }

    /// Ready with true once it has an item, or with false once there are notes.
    fn poll_for_items(&mut self, context: &mut Context) -> Poll<Result<bool>> {
        if self.desk.poll_change(context) {
            return Poll::Ready(Ok(false));
        }
        match self.reader.as_mut().filter(|_| !self.is_paused) {
            Some(reader) => reader.poll_next(context).map_ok(|()| true),
            None => Poll::Pending,
        }
    }

    /// Says whether any subscription is left.
    fn read_notes(&mut self) -> bool {
        let notes = &mut *self.desk.0.lock();
        notes.is_changed = false;
        self.waiting.append(&mut notes.joiners);
        self.waiting.retain(|it| it.opening.feed.is_wanted());
        self.waiting.sort_by_key(|it| !it.opening.feed.kind.has_fills());
        self.feeds.retain(UserFeed::is_wanted);
        self.reader.take_if(|_| self.feeds.is_empty());
        let mut all = self.feeds.iter().chain(self.waiting.iter().map(|it| &it.opening.feed));
        self.is_paused = notes.fills_to_come > 0 && all.any(|it| it.kind == Kind::Orders);
        notes.seats > 0
    }

    fn may_begin(&self, Opening { feed, reaches, .. }: &Opening) -> bool {
        let lacks_fills = |it: &UserFeed| it.kind.has_fills() && it.cursor < *reaches;
        feed.kind != Kind::Orders || !(self.is_paused || self.feeds.iter().any(lacks_fills))
    }

    /// Confirms the subscriptions that may begin, and sends their snapshots.
    async fn admit(mut self) -> Result<Self> {
        while let Some(at) = self.waiting.iter().position(|it| self.may_begin(&it.opening)) {
            let Joiner { opening, refusal } = self.waiting.remove(at);
            let turn = if opening.is_large() { Some(self.outbox.turn().await) } else { None };
            if let Err(error) = self.read_after(opening.feed.cursor).await {
                _ = refusal.send(error);
                continue;
            }
            let feed =
                opening.begin(&self.api.venue, turn.as_ref().unwrap_or(&self.outbox)).await?;
            self.feeds.push(feed);
            self.feeds.sort_by_key(|it| !it.kind.has_fills());
        }
        Ok(self)
    }

    /// Goes back to an update, if it has passed that. Each feed leaves out what it has told already.
    async fn read_after(&mut self, cursor: u64) -> Result<()> {
        if self.reader.as_ref().is_none_or(|it| it.last > cursor) {
            let items = self
                .handle
                .subscribe(self.party, Stream::Account(self.account), Some(cursor))
                .await?;
            let (next, head, events) = Default::default();
            self.reader = Some(Reader { items, next, last: cursor, head, events });
        }
        Ok(())
    }

    fn gather(&mut self, events_max: usize) -> Result<bool> {
        let needs = |event: &Event| self.feeds.iter().any(|it| it.kind.needs(event));
        self.reader.as_mut().expect("it has had an item").gather(events_max, needs)
    }

    /// The rest of a large batch stays undecoded until it has a turn.
    async fn tell_many(mut self) -> Result<Self> {
        let turn = self.outbox.turn().await;
        let is_brief = self.gather(BRIEF_EVENTS_MAX)?;
        let rest = async move {
            if !is_brief {
                self.gather(usize::MAX)?;
            }
            self.tell(Some(turn)).await.map(|()| self)
        };
        if is_brief { rest.await } else { on_runtime(rest).await }
    }

    async fn tell(&mut self, turn: Option<Outbox>) -> Result<()> {
        if !self.token.as_ref().is_none_or(KeyWatch::is_live) {
            self.outbox.close();
            return std::future::pending().await;
        }
        let (venue, reader) = (&self.api.venue, self.reader.as_mut().expect("it has had an item"));
        self.lag.check(reader.head, venue, &self.outbox).await;
        let mut events = std::mem::take(&mut reader.events);
        decline_rejected(&mut events);
        for feed in &mut self.feeds {
            feed.tell(venue, (&events, reader.last), turn.as_ref().unwrap_or(&self.outbox)).await?;
        }
        Ok(())
    }
}

async fn on_runtime(
    work: impl Future<Output = Result<Follower>> + Send + 'static,
) -> Result<Follower> {
    AbortOnDropHandle::new(tokio::spawn(work)).await.unwrap_or(Err(ApiError::Busy))
}

/// An account's stream, in batches.
struct Reader {
    items: Subscription,
    next: Option<(BlockHead, StreamItem)>,
    /// The last update that it has gathered, and the block of that.
    last: u64,
    head: BlockHead,
    events: Vec<Happening>,
}

impl Reader {
    fn poll_next(&mut self, context: &mut Context) -> Poll<Result<()>> {
        if self.next.is_none() {
            self.next = Some(std::task::ready!(pin!(self.items.next()).poll(context))?);
        }
        Poll::Ready(Ok(()))
    }

    /// Takes the updates that have come, as all of one block do, unless nobody `needs` them. After a page of events it
    /// ends with their block. False if it has stopped early, so as not to have more than `events_max`.
    fn gather(&mut self, events_max: usize, needs: impl Fn(&Event) -> bool) -> Result<bool> {
        while let Some((head, item)) = self.next.take() {
            let StreamItem::Update(update) = item else { unreachable!("it is an account's") };
            let is_needed = update.events.iter().any(&needs);
            let is_page_over = self.events.len() >= MESSAGE_ROWS && head.id != self.head.id;
            if is_page_over || is_needed && self.events.len() + update.events.len() > events_max {
                self.next = Some((head, StreamItem::Update(update)));
                return Ok(is_page_over);
            }
            (self.last, self.head) = (update.head.seq.0, head);
            if is_needed {
                self.events.extend(Happening::all_of(head, update));
            }
            self.next = self.items.next().now_or_never().transpose()?;
        }
        Ok(true)
    }
}
