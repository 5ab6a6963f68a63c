//! An account's history goes by blocks, in the archive and in the records.

use crate::{records::make_noise, user::*, venue::*};
use futures_util::{SinkExt, StreamExt};
use kestrel_examples::probe;
use kestrel_http::Wallet;
use kestrel_local::Options;
use kestrel_net::NodeName;
use kestrel_types::*;
use serde_json::{Value, json};
use tokio_tungstenite::{connect_async, tungstenite::Message};

const DAY: i64 = 86_400_000;

async fn info(venue: &Venue, body: Value) -> Value {
    info_with(200, venue, body).await
}

async fn info_with(status: u16, venue: &Venue, body: Value) -> Value {
    let url = format!("http://{}/info", venue.cluster.config().gateways[0].http);
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let ask = async || {
        let reply = http.post(&url).json(&body).send().await.unwrap();
        Some(reply).filter(|it| it.status() != 503)
    };
    let reply = until("an answer", ask).await;
    assert_eq!(reply.status(), status, "{body}");
    reply.json().await.unwrap()
}

/// Its client id, 5, is free again at once, even while the order is held.
fn immediate_purchase(lots: u64) -> Order {
    Order { tif: TimeInForce::ImmediateOrCancel, ..order(5, Side::Buy, MARK, lots) }
}

async fn age_out_fills(maker: &User, noisy: &User) {
    let wanted =
        Activity { topic: Topic::Fills, from: Millis::ZERO, to: now(), newest: true, limit: 1 };
    until("the archive to drop the fills", async || {
        make_noise(noisy).await;
        match maker.client.query(Query::Activity { account: maker.account, wanted }).await {
            Ok((_, Reply::Activity(page))) => page.items.is_empty().then_some(()),
            _ => None,
        }
    })
    .await;
}

/// Returns once no replica's archive has any block from before the call.
async fn age_out_everywhere(venue: &Venue, noisy: &User) {
    let last = noisy.query(Query::Venue).await.0.id.number.0;
    let has_aged = |id| {
        let files = std::fs::read_dir(venue.cluster.data_dir(id).join("archive")).unwrap();
        let first = |name: String| name.strip_suffix(".pages")?.parse::<u64>().ok();
        let mut firsts = files.filter_map(|it| first(it.ok()?.file_name().into_string().ok()?));
        firsts.all(|it| it / 2 > last)
    };
    until("every archive to age", async || {
        make_noise(noisy).await;
        (1..=5).map(NodeId).all(has_aged).then_some(())
    })
    .await;
}

/// `all` has two fills from each of five times, which are right, ahead, right, behind and right.
async fn check_pages(venue: &Venue, user: &str, all: &[Value]) {
    let page = async |start: Option<u64>, end: Option<u64>| {
        let body =
            json!({"type": "userFillsByTime", "user": user, "startTime": start, "endTime": end});
        info(venue, body).await.as_array().unwrap().clone()
    };
    let time = |at: usize| all[at]["time"].as_u64().unwrap();
    assert_eq!(page(Some(0), None).await, all);
    for at in 0..all.len() {
        assert_eq!(page(Some(time(at)), None).await, all[at..], "{at}");
        assert_eq!(page(Some(time(at) + 1), Some(now().0)).await, all[at + 1..], "{at}");
    }
    assert_eq!(page(Some(time(2) - 1_000), Some(time(3))).await, all[2..4]);
    assert_eq!(page(Some(time(4) - 2), Some(time(5))).await, all[4..6]);
    assert_eq!(page(Some(time(0)), Some(time(1))).await, all[..2]);
    let newest = info(venue, json!({"type": "userFills", "user": user})).await;
    assert!(newest.as_array().unwrap().iter().rev().eq(all));
}

#[tokio::test(flavor = "multi_thread")]
async fn fills_and_receipts_from_wrong_times_are_paged_by_block_and_outlive_the_archive() {
    let mut options = Options::new(env!("CARGO_BIN_EXE_kestrel")).allowing_faults();
    options.replica_args.push("--archive-mib=1".into());
    let mut venue = Venue::open_with(&[RICH; 3], options).await;
    let (program, wallet) = (venue.deploy_probe().await, Wallet::generate());
    let [maker, taker, noisy] = [0, 1, 2].map(|at| venue.traders[at].clone());
    let grant = KeyGrant { key: PublicKey::Address(wallet.address().0), role: Role::Trader };
    maker.run(vec![Op::AddKey(grant.into())]).await;
    let (user, mut calls, mut ids) = (wallet.address().to_string(), Vec::new(), 1..);
    for ahead in [0, DAY, 0, -DAY, 0] {
        venue.set_time(ahead).await;
        for id in ids.by_ref().take(2) {
            venue.oracle.run(vec![Op::SetPrices(vec![(MARKET, Ticks(MARK))])]).await;
            maker.run(vec![place(id, Side::Buy, MARK, 1)]).await;
            taker.run(vec![place(id, Side::Sell, MARK, 1)]).await;
            calls.push(maker.call(probe::call(program, &[], Grant::default())).await.call);
        }
    }
    let all = info(&venue, json!({"type": "userFillsByTime", "user": user, "startTime": 0})).await;
    let all = all.as_array().unwrap();
    assert!(all.iter().map(|it| it["oid"].as_u64().unwrap()).eq(1..=10), "{all:?}");
    check_pages(&venue, &user, all).await;

    age_out_fills(&maker, &noisy).await;
    check_pages(&venue, &user, all).await;
    for call in calls {
        let told = info(&venue, json!({"type": "kestrelReceipt", "user": user, "call": call}));
        assert_eq!(told.await["status"], "committed", "{call:?}");
    }
    let never = json!({"type": "kestrelReceipt", "user": user, "call": 1_000});
    assert_eq!(info(&venue, never).await["status"], "unknown");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_orders_first_size_has_its_fills_from_after_a_step_back() {
    let mut options = Options::new(env!("CARGO_BIN_EXE_kestrel")).allowing_faults();
    options.replica_args.push("--archive-mib=1".into());
    let venue = Venue::open_with(&[RICH; 3], options).await;
    let [maker, taker, noisy] = [0, 1, 2].map(|at| venue.traders[at].clone());
    let wallet = Wallet::generate();
    let grant = KeyGrant { key: PublicKey::Address(wallet.address().0), role: Role::Trader };
    let sell = async |lots| {
        venue.oracle.run(vec![Op::SetPrices(vec![(MARKET, Ticks(MARK))])]).await;
        taker.run(vec![place(1, Side::Sell, MARK, lots)]).await;
    };
    // An earlier order has its id, and the size that it starts with is left of that.
    maker.run(vec![Op::AddKey(grant.into()), place(7, Side::Buy, MARK, 12)]).await;
    sell(2).await;
    venue.set_time(DAY).await;
    maker.run(vec![Op::cancel(ClientOrderId(7)), place(7, Side::Buy, MARK, 10)]).await;
    venue.set_time(0).await;
    sell(4).await;
    age_out_fills(&maker, &noisy).await;
    for left in ["0.006", "0.005"] {
        let read = json!({"type": "openOrders", "user": wallet.address()});
        let open = info_with(200, &venue, read).await;
        assert_eq!([&open[0]["origSz"], &open[0]["sz"]], ["0.01", left]);
        sell(1).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_orders_size_says_that_it_may_lack_fills_that_were_given_up() {
    let mut options = Options::new(env!("CARGO_BIN_EXE_kestrel"));
    let forgetful = ["--archive-mib=1", "--checkpoint-every=1", "--retain-entries=10"];
    options.replica_args.extend(forgetful.map(Into::into));
    let mut venue = Venue::open_with(&[RICH; 3], options).await;
    let [maker, taker, noisy] = [0, 1, 2].map(|at| venue.traders[at].clone());
    let wallet = Wallet::generate();
    let grant = KeyGrant { key: PublicKey::Address(wallet.address().0), role: Role::Trader };
    let like_the_venues = ClientOrderId::numbered(UpdateSeq(1_000_000), 0).0;
    let replace = |id| {
        let order = OrderRef::Id(ClientOrderId(id));
        Op::Replace { order, price: Ticks(MARK - 1), lots: Lots(6) }
    };
    let fill_in_part = async |oracle: &User, id| {
        oracle.run(vec![Op::SetPrices(vec![(MARKET, Ticks(MARK))])]).await;
        maker.run(vec![place(id, Side::Buy, MARK, 10)]).await;
        taker.run(vec![place(1, Side::Sell, MARK, 4)]).await;
        maker.run(vec![replace(id)]).await;
    };
    maker.run(vec![Op::AddKey(grant.into())]).await;
    for id in [6, 7, like_the_venues] {
        fill_in_part(&venue.oracle, id).await;
    }
    age_out_everywhere(&venue, &noisy).await;
    let all = [1, 2, 3, 4, 5].map(NodeId);
    all.iter().for_each(|id| venue.cluster.kill(NodeName::Replica(*id)));
    for id in all {
        std::fs::remove_dir_all(venue.cluster.records_dir(id)).unwrap();
        venue.cluster.start_with(NodeName::Replica(id), &["--records-lost-before=100000"]).unwrap();
    }
    venue.heal().await;

    // What was given up ends with a file, and an order is dated by the one before it.
    let end = maker.query(Query::Venue).await.0.id.number.0.next_multiple_of(100) + 10;
    let is_past = async || (maker.query(Query::Venue).await.0.id.number.0 > end).then_some(());
    until("the next file", is_past).await;
    for id in [8, 9] {
        fill_in_part(&venue.oracle, id).await;
    }
    age_out_fills(&maker, &noisy).await;
    maker.run([7, 9, like_the_venues].map(replace).into()).await;
    let read = |oid: u64| json!({"type": "orderStatus", "user": wallet.address(), "oid": oid});
    assert_eq!(info(&venue, read(9)).await["order"]["order"]["origSz"], "0.01");
    info_with(206, &venue, json!({"type": "openOrders", "user": wallet.address()})).await;
    for id in [7, like_the_venues] {
        info_with(206, &venue, read(id)).await;
        maker.run(vec![Op::cancel(ClientOrderId(id))]).await;
        info_with(206, &venue, read(id)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_tag_does_not_get_the_end_of_a_later_order_with_its_id() {
    let mut options = Options::new(env!("CARGO_BIN_EXE_kestrel"));
    options.replica_args.push("--archive-mib=1".into());
    let venue = Venue::open_with(&[RICH; 3], options).await;
    let [maker, taker, noisy] = [0, 1, 2].map(|at| venue.traders[at].clone());
    let wallet = Wallet::generate();
    let grant = KeyGrant { key: PublicKey::Address(wallet.address().0), role: Role::Trader };
    let order = immediate_purchase(3);
    let extras = Some(OrderExtras { tag: Some(OrderTag(77)), trigger: None }.into());
    venue.oracle.run(vec![Op::SetPrices(vec![(MARKET, Ticks(MARK))])]).await;
    maker.run(vec![place(1, Side::Sell, MARK, 3)]).await;
    taker.run(vec![Op::AddKey(grant.into()), Op::Place { order, extras }]).await;
    taker.run(vec![place(5, Side::Buy, MARK - 1, 7)]).await;
    age_out_everywhere(&venue, &noisy).await;
    taker.run(vec![Op::cancel(ClientOrderId(5))]).await;
    let cloid = format!("0x{:032x}", 77);
    let read = json!({"type": "orderStatus", "user": wallet.address(), "oid": cloid});
    assert_eq!(info_with(206, &venue, read).await["order"]["status"], "filled");
}

#[tokio::test(flavor = "multi_thread")]
async fn combined_fills_keep_apart_the_orders_that_share_an_id_and_a_block() {
    let venue = Venue::open(&[RICH; 2]).await;
    let [maker, taker] = [0, 1].map(|at| venue.traders[at].clone());
    let wallet = Wallet::generate();
    let grant = KeyGrant { key: PublicKey::Address(wallet.address().0), role: Role::Trader };
    let buy = |lots| Op::place(immediate_purchase(lots));
    venue.oracle.run(vec![Op::SetPrices(vec![(MARKET, Ticks(MARK))])]).await;
    maker.run((1..=5).map(|id| place(id, Side::Sell, MARK, 1)).collect()).await;
    taker.run(vec![Op::AddKey(grant.into()), buy(2), buy(3)]).await;
    let user = wallet.address();
    let read = json!({"type": "userFills", "user": user, "aggregateByTime": true});
    let rows = info(&venue, read).await;
    let sizes = Vec::from_iter(rows.as_array().unwrap().iter().map(|it| it["sz"].clone()));
    assert_eq!(sizes, ["0.003", "0.002"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn user_events_that_wait_after_a_step_back_tell_what_was_removed_meanwhile() {
    let mut options = Options::new(env!("CARGO_BIN_EXE_kestrel")).allowing_faults();
    options.replica_args.push("--archive-mib=1".into());
    let venue = Venue::open_with(&[RICH; 2], options).await;
    let [maker, noisy] = [0, 1].map(|at| venue.traders[at].clone());
    let wallet = Wallet::generate();
    let grant = KeyGrant { key: PublicKey::Address(wallet.address().0), role: Role::Trader };
    venue.oracle.run(vec![Op::SetPrices(vec![(MARKET, Ticks(MARK))])]).await;
    maker.run(vec![Op::AddKey(grant.into()), place(7, Side::Buy, MARK, 1)]).await;
    age_out_everywhere(&venue, &noisy).await;
    venue.set_time(-DAY).await;

    let url = format!("ws://{}/ws", venue.cluster.config().gateways[0].http);
    let (mut to, mut from) = connect_async(url).await.unwrap().0.split();
    let mut hear = async |word: &str| {
        let deadline = tokio::time::Instant::now() + PATIENCE;
        loop {
            let message = tokio::time::timeout_at(deadline, from.next()).await.expect(word);
            let text = message.unwrap().unwrap().into_text().unwrap();
            if text.contains(word) {
                return serde_json::from_str::<Value>(&text).unwrap();
            }
        }
    };
    let majority = [1, 2, 3].map(|id| NodeName::Replica(NodeId(id)));
    majority.iter().for_each(|it| venue.cluster.pause_fully(*it).unwrap());
    let subscription = json!({"type": "userEvents", "user": wallet.address()});
    let subscribe = json!({"method": "subscribe", "subscription": subscription});
    to.send(Message::text(subscribe.to_string())).await.unwrap();
    // A subscription starts in a task of its own, and says nothing while it waits.
    for _ in 0..10 {
        to.send(Message::text(r#"{"method":"ping"}"#)).await.unwrap();
        hear("pong").await;
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    venue.cluster.pause_fully(NodeName::Gateway(1)).unwrap();
    majority.iter().for_each(|it| venue.cluster.resume(*it).unwrap());
    until("the order to be removed", async || {
        venue.oracle.run(vec![Op::SetPrices(vec![(MARKET, Ticks(MARK))])]).await;
        let events = maker.run(vec![place(8, Side::Sell, MARK, 1)]).await;
        events.iter().any(|it| matches!(it, Event::Removed { .. })).then_some(())
    })
    .await;
    venue.cluster.resume(NodeName::Gateway(1)).unwrap();
    let told = hear("nonUserCancel").await;
    assert_eq!(told["data"], json!({"nonUserCancel": [{"coin": "BTC", "oid": 7}]}));
}
