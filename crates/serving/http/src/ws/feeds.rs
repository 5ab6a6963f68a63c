//! What each subscription sends.

use super::user::{Asked, Kind, UserFeed};
use super::{
    Outbox, broadcast::Topic, follower::Followers, frames::message, lag::Lag, sources, views::View,
};
use crate::error::{Result, invalid};
use crate::{Caller, Hex, coins, info::Grouping, json::object, past::Past, shapes};
use futures_util::{FutureExt, future::BoxFuture};
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json, value::RawValue};
use std::sync::{Arc, Weak};
use std::{collections::HashMap, convert::Infallible};

/// Clients know a refusal that begins so, and that it does no harm.
pub const ALREADY_SUBSCRIBED: &str = "Already subscribed";

#[derive(Clone, PartialEq, Eq, Hash, Deserialize)]
#[serde(tag = "type", rename_all = "camelCase", rename_all_fields = "camelCase")]
#[rustfmt::skip]
pub enum Feed {
    AllMids,
    AssetCtxs,
    AllDexsAssetCtxs,
    ActiveAssetCtx { coin: String },
    L2Book { coin: String, n_sig_figs: Option<u8>, mantissa: Option<u8> },
    Bbo { coin: String },
    Trades { coin: String },
    Candle { coin: String, interval: Interval },
    /// Hummingbot asks for it by the name of its channel.
    #[serde(alias = "user")]
    UserEvents { user: Hex<20> },
    UserFills { user: Hex<20>, aggregate_by_time: Option<bool> },
    UserFundings { user: Hex<20> },
    UserNonFundingLedgerUpdates { user: Hex<20> },
    OrderUpdates { user: Hex<20> },
    UserHistoricalOrders { user: Hex<20> },
    ClearinghouseState { user: Hex<20> },
    AllDexsClearinghouseState { user: Hex<20> },
    OpenOrders { user: Hex<20> },
    ActiveAssetData { user: Hex<20>, coin: String },
    WebData2 { user: Hex<20> },
    Notification { user: Hex<20> },
    SpotAssetCtxs,
    SpotState { user: Hex<20> },
    TwapStates { user: Hex<20> },
    UserTwapHistory { user: Hex<20> },
    UserTwapSliceFills { user: Hex<20> },
    KestrelStream { stream: Stream, after: Option<u64>, after_time: Option<Millis> },
}

/// The accounts that a socket follows, on channels whose messages do not say for which address.
pub type Places = HashMap<(Kind, AccountId), Weak<()>>;

/// One subscription's way to those. It holds its place until `life` ends.
pub struct Place {
    pub all: Arc<parking_lot::Mutex<Places>>,
    pub life: Weak<()>,
}

impl Place {
    fn take(&self, kind: Kind, account: AccountId) -> bool {
        let mut all = self.all.lock();
        all.retain(|_, life| life.strong_count() > 0);
        all.entry((kind, account)).or_insert(self.life.clone()).ptr_eq(&self.life)
    }
}

impl Feed {
    /// It without its options. Two of one name would send the same things twice on one channel.
    pub fn name(&self) -> Self {
        let mut name = self.clone();
        match &mut name {
            Self::UserFills { aggregate_by_time, .. } => *aggregate_by_time = None,
            Self::KestrelStream { after, after_time, .. } => (*after, *after_time) = (None, None),
            Self::ActiveAssetCtx { coin }
            | Self::ActiveAssetData { coin, .. }
            | Self::Bbo { coin }
            | Self::Candle { coin, .. }
            | Self::L2Book { coin, .. }
            | Self::Trades { coin } => *coin = coins::spelled(coin),
            _ => {}
        }
        name
    }
}

/// One subscription of one socket.
pub struct Subscriber {
    pub caller: Caller,
    pub outbox: Outbox,
    /// As its client wrote it.
    pub subscription: Arc<RawValue>,
    pub asked: Asked,
    pub place: Place,
    pub followers: Arc<Followers>,
    /// The subscription, until it is confirmed.
    pub unconfirmed: Arc<parking_lot::Mutex<Option<Arc<RawValue>>>>,
}

impl Subscriber {
    /// Confirms the subscription once nothing later can be missed, then sends until it fails.
    ///
    /// Each kind is boxed, so that the many small ones do not take the memory of the largest.
    pub fn run(&mut self, feed: Feed) -> BoxFuture<'_, Result<Infallible>> {
        let snapshot = |user, field: &str| json!({"isSnapshot": true, "user": user, field: []});
        match feed {
            Feed::AllMids => self.listen(Topic::Mids).boxed(),
            Feed::AssetCtxs => self.listen(Topic::Contexts { by_dex: false }).boxed(),
            Feed::AllDexsAssetCtxs => self.listen(Topic::Contexts { by_dex: true }).boxed(),
            Feed::ActiveAssetCtx { coin } => self.market(coin, Topic::Context).boxed(),
            Feed::L2Book { coin, n_sig_figs, mantissa } => match Grouping::of(n_sig_figs, mantissa)
            {
                Ok(None) => self.market(coin, Topic::Book).boxed(),
                Ok(Some(by)) => self.market(coin, move |id| Topic::GroupedBook(id, by)).boxed(),
                Err(error) => std::future::ready(Err(error)).boxed(),
            },
            Feed::Bbo { coin } => self.market(coin, Topic::Bbo).boxed(),
            Feed::Trades { coin } => self.market(coin, Topic::Trades).boxed(),
            Feed::Candle { coin, interval } => {
                self.market(coin, move |id| Topic::Candles(id, interval)).boxed()
            }
            Feed::UserEvents { user } => self.events(user, Kind::Events).boxed(),
            Feed::OrderUpdates { user } => self.events(user, Kind::Orders).boxed(),
            Feed::UserHistoricalOrders { user } => self.events(user, Kind::OrderHistory).boxed(),
            Feed::UserFundings { user } => self.events(user, Kind::Funding).boxed(),
            Feed::UserNonFundingLedgerUpdates { user } => self.events(user, Kind::Ledger).boxed(),
            Feed::UserFills { user, aggregate_by_time } => {
                self.events(user, Kind::Fills { combine: aggregate_by_time == Some(true) }).boxed()
            }
            Feed::ClearinghouseState { user } => {
                self.view(user, View::State { by_dex: false }).boxed()
            }
            Feed::AllDexsClearinghouseState { user } => {
                self.view(user, View::State { by_dex: true }).boxed()
            }
            Feed::OpenOrders { user } => self.view(user, View::OpenOrders).boxed(),
            Feed::ActiveAssetData { user, coin } => self.view(user, View::Asset { coin }).boxed(),
            Feed::WebData2 { user } => self.view(user, View::WebData).boxed(),
            Feed::Notification { .. } => self.nothing(None).boxed(),
            Feed::SpotAssetCtxs => self.nothing(Some(json!([]))).boxed(),
            Feed::SpotState { user } => {
                self.nothing(Some(json!({"user": user, "spotState": {"balances": []}}))).boxed()
            }
            Feed::TwapStates { user } => {
                self.nothing(Some(json!({"dex": "", "user": user, "states": []}))).boxed()
            }
            Feed::UserTwapHistory { user } => self.nothing(Some(snapshot(user, "history"))).boxed(),
            Feed::UserTwapSliceFills { user } => {
                self.nothing(Some(snapshot(user, "twapSliceFills"))).boxed()
            }
            Feed::KestrelStream { stream, after, after_time: time } => {
                self.stream(stream, after.map(|after| StreamCursor { after, time })).boxed()
            }
        }
    }

    /// What confirms it, given the time from which its first messages are whole, unless they are.
    fn confirmation(&self) -> impl FnOnce(Option<Millis>) + use<> {
        let (outbox, unconfirmed) = (self.outbox.clone(), self.unconfirmed.clone());
        move |since| {
            let mut unconfirmed = unconfirmed.lock();
            if let Some(subscription) = unconfirmed.take() {
                respond(&outbox, &subscription, "kestrelSince", since);
            }
        }
    }

    pub fn is_confirmed(&self) -> bool {
        self.unconfirmed.lock().is_none()
    }

    /// What says that it is pending, unless it has been confirmed by then.
    pub fn notice_of_waiting(&self) -> impl FnOnce() + use<> {
        let (outbox, unconfirmed) = (self.outbox.clone(), self.unconfirmed.clone());
        move || {
            if let Some(subscription) = &*unconfirmed.lock() {
                respond(&outbox, subscription, "kestrelPending", Some(true));
            }
        }
    }

    async fn listen(&mut self, topic: Topic) -> Result<Infallible> {
        let (api, outbox, confirm) =
            (self.caller.api.clone(), self.outbox.clone(), self.confirmation());
        let source = |audience| sources::run(api.clone(), topic, audience);
        api.broadcasts.join(topic, source, &outbox, || confirm(None)).await?.until_failure().await
    }

    async fn market(
        &mut self,
        coin: String,
        topic: impl FnOnce(MarketId) -> Topic,
    ) -> Result<Infallible> {
        let id = self.market_of(&coin).await?;
        self.listen(topic(id)).await
    }

    async fn market_of(&self, coin: &str) -> Result<MarketId> {
        Ok(self.caller.api.venue.listing(coin).await?.id)
    }

    /// With a turn to read its past.
    async fn account_of(&self, user: Hex<20>) -> Result<(AccountId, impl Sized + use<>)> {
        let (places, reads) = (&self.caller.api.snapshots, self.caller.reads_accounts());
        let turn = if reads { Some(self.outbox.snapshot_turn(places).await) } else { None };
        match self.caller.account(user).await? {
            Some(account) => Ok((account, turn)),
            None => invalid(format!("User {user} does not exist.")),
        }
    }

    async fn events(&mut self, user: Hex<20>, kind: Kind) -> Result<Infallible> {
        let (account, turn) = self.account_of(user).await?;
        if matches!(kind, Kind::Events | Kind::Orders) && !self.place.take(kind, account) {
            return invalid(format!("{ALREADY_SUBSCRIBED}: {}", self.subscription));
        }
        let (api, party) = (&self.caller.api, self.caller.sender.party);
        let (seat, confirm) = (self.followers.seat(account, kind).await?, self.confirmation());
        let confirm = Box::new(|since| {
            drop(turn);
            confirm(since);
        });
        let (life, room) = (self.place.life.clone(), api.followed_orders.nothing(party));
        let feed = UserFeed::new(kind, (user, account), life, room);
        let past = Past { venue: &api.venue, account, party };
        let opening = Box::pin(feed.open(past, self.asked, &seat, confirm)).await?;
        Err(seat.follow(opening).await)
    }

    async fn view(&mut self, user: Hex<20>, view: View) -> Result<Infallible> {
        if let View::Asset { coin } = &view {
            self.market_of(coin).await?;
        }
        let (account, turn) = self.account_of(user).await?;
        let updates = self
            .caller
            .api
            .venue
            .handle
            .subscribe(self.caller.sender.party, Stream::Account(account), None)
            .await?;
        drop(turn);
        self.confirmation()(None);
        view.follow(&self.caller, user, updates, &self.outbox).await
    }

    /// For what this venue does not have. It may begin with a message that says so.
    async fn nothing(&mut self, empty: Option<Value>) -> Result<Infallible> {
        self.confirmation()(None);
        if let Some(data) = empty {
            let kind = serde_json::from_str::<Value>(self.subscription.get())?["type"].take();
            self.outbox.send(kind.as_str().unwrap_or_default(), &data).await;
        }
        std::future::pending().await
    }

    async fn stream(&mut self, stream: Stream, cursor: Option<StreamCursor>) -> Result<Infallible> {
        self.caller.check_may_read(stream).await?;
        let (api, party) = (self.caller.api.clone(), self.caller.sender.party);
        if let Some(cursor) = cursor {
            // A subscription would find a bad cursor only after it was confirmed.
            let _turn = api.cursor_checks.wait(party).await;
            api.venue.check_cursor(stream, cursor).await?;
            api.venue.history(stream, cursor.after, 1).await?;
        }
        let mut items =
            api.venue.handle.subscribe(party, stream, cursor.map(|it| it.after)).await?;
        self.confirmation()(None);
        let mut lag =
            cursor.map_or(Lag::Current, |_| Lag::from_cursor(tokio::time::Instant::now()));
        loop {
            let (head, item) = items.next().await?;
            lag.check(head, &api.venue, &self.outbox).await;
            self.outbox.send_any_size("kestrelStream", || shapes::stream_item(head, &item)).await;
        }
    }
}

fn respond(
    outbox: &Outbox,
    subscription: &RawValue,
    field: &'static str,
    value: Option<impl Serialize>,
) {
    let echo = object! {"method": "subscribe", "subscription": subscription};
    outbox.push(message("subscriptionResponse", &echo.and(field, value)).into());
}
