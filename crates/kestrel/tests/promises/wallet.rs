//! A trader on the HTTP API, whose answers are checked against its account's native stream.

use crate::user::*;
use crate::venue::*;
use kestrel_check::Record;
use kestrel_http::Wallet;
use kestrel_types::*;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

pub struct HttpTrader {
    user: User,
    wallet: Wallet,
    key: KeyId,
    gateways: Gateways,
}

#[derive(Clone)]
struct Gateways {
    http: reqwest::Client,
    urls: Vec<String>,
}

/// An order with its nonce, and its status unless it was refused.
pub type Outcome = (u64, Order, Option<Value>);

impl HttpTrader {
    /// Gives a wallet the right to trade for a user's account.
    pub async fn for_user(user: &User, venue: &Venue) -> Self {
        let wallet = Wallet::generate();
        let grant = KeyGrant { key: PublicKey::Address(wallet.address().0), role: Role::Trader };
        let Event::KeyAdded(key) = user.run(vec![Op::AddKey(grant.into())]).await[0] else {
            panic!()
        };
        let gateways = venue.cluster.config().gateways.iter();
        let urls = gateways.map(|gateway| format!("http://{}/exchange", gateway.http)).collect();
        let http =
            reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(2)).build().unwrap();
        Self { user: user.clone(), wallet, key, gateways: Gateways { http, urls } }
    }

    /// Places 20 orders a second until `end`.
    pub async fn trade(&self, mut random: ChaCha8Rng, end: Instant) -> Vec<Outcome> {
        let mut outcomes = JoinSet::new();
        for nonce in (now().0..).take_while(|_| Instant::now() < end) {
            let (buy, price) = (random.random(), MARK - 100 + random.random_range(0..200));
            let order = order(0, if buy { Side::Buy } else { Side::Sell }, price, 2);
            let (price, kind) = (price.to_string(), json!({"limit": {"tif": "Gtc"}}));
            let item =
                json!({"a": MARKET, "b": buy, "p": price, "s": "0.002", "r": false, "t": kind});
            let body = self
                .wallet
                .sign(json!({"type": "order", "orders": [item], "grouping": "na"}), nonce);
            let (gateways, first) = (self.gateways.clone(), random.random_range(0..2));
            outcomes.spawn(async move { (nonce, order, gateways.settle(&body, first).await) });
            sleep(Duration::from_millis(50)).await;
        }
        outcomes.join_all().await
    }

    /// An acknowledged order ran once and as reported, and a refused one never. Adds those that
    /// ran to the history, for the replay.
    pub async fn check(&self, outcomes: Vec<Outcome>, venue: &Venue) {
        let account = self.user.account;
        self.user.run(vec![Op::cancel(ClientOrderId(0))]).await;
        let mut ran = BTreeMap::new();
        let items = venue.whole_stream(Stream::Account(account)).await.into_values();
        let updates = items.filter_map(|(_, item)| match item {
            StreamItem::Update(update) => Some(update),
            _ => None,
        });
        for update in with_whole_answers(updates) {
            if let Some(Answer { id, .. }) = update.head.answer.filter(|it| it.id.key == self.key) {
                assert!(ran.insert(id.session.0, (id, update)).is_none(), "{id:?} ran twice");
            }
        }
        assert!(!ran.is_empty());
        let mut sent = Vec::new();
        for (nonce, order, status) in outcomes {
            let update = ran.remove(&nonce);
            assert_eq!(status.is_some(), update.is_some(), "nonce {nonce}: {status:?}, {update:?}");
            let Some((status, (id, update))) = status.zip(update) else { continue };
            let Event::Placed { order: Order { client_id, .. }, .. } = update.events[0] else {
                panic!("{update:?}")
            };
            let fills = update.events.iter().filter_map(|event| match event {
                Event::Filled(fill) => Some(fill.lots),
                _ => None,
            });
            let state = if fills.sum::<Lots>() == order.lots { "filled" } else { "resting" };
            assert_eq!(status[state]["oid"], client_id.0, "{status} for {update:?}");
            let Some(Event::Gone(mark)) = update.events.last() else { panic!("{update:?}") };
            let order = Order { client_id: ClientOrderId::TO_BE_NUMBERED, ..order };
            let ops = vec![Op::place(order), Op::Cancel(mark.clone())].into();
            sent.push(Record::Sent(Request { account, id, expires: None, ops }));
        }
        venue.history.add_first(sent);
        assert!(ran.is_empty(), "never sent: {ran:?}");
    }
}

impl Gateways {
    /// Sends an order to one gateway after another, until it is refused or has been acknowledged
    /// twice, in the same words. Gives its status.
    async fn settle(&self, body: &Value, first: usize) -> Option<Value> {
        let (deadline, mut may_have_run, mut answer) = (Instant::now() + PATIENCE, false, None);
        for url in self.urls.iter().cycle().skip(first).take_while(|_| Instant::now() < deadline) {
            let attempt = async {
                let response = self.http.post(url).json(body).send().await?;
                reqwest::Result::Ok((response.status().as_u16(), response.json::<Value>().await?))
            };
            match attempt.await {
                Ok((200, reply)) if reply["status"] == "ok" => {
                    if let Some(earlier) = answer.replace(reply.clone()) {
                        assert_eq!(reply, earlier, "a resend got another answer");
                        return Some(reply["response"]["data"]["statuses"][0].clone());
                    }
                }
                Ok((200, reply)) => {
                    assert_eq!(answer, None, "a resend got {reply}");
                    return None;
                }
                Ok((429 | 503, _)) if !may_have_run => return None,
                Ok((429 | 503 | 504, _)) | Err(_) => sleep(Duration::from_millis(100)).await,
                Ok(other) => panic!("{other:?}"),
            }
            may_have_run = true;
        }
        panic!("no gateway settled {body}")
    }
}
