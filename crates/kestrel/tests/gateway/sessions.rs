//! A client whose session is forgotten or ends.

use crate::venue::*;
use anyhow::{Result, bail};
use futures_util::future::try_join_all;
use kestrel_client::{Client, ClientError, Options};
use kestrel_net::{Address, KeyFile};
use kestrel_types::{client_wire::*, *};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::{sync::watch, time::timeout};

/// What a relay in front of the first gateway does. A change ends its connections.
#[derive(Clone, Copy, PartialEq)]
enum Relay {
    Pass,
    /// Loses the client's requests.
    LoseRequest,
    /// Loses only the one of this number.
    Lose(u64),
}

async fn through_relay(
    venue: &Venue,
    key: &KeyFile,
    mode: watch::Receiver<Relay>,
    timeout: Duration,
) -> Result<Client> {
    let (listener, mut config) =
        (TcpListener::bind("127.0.0.1:0").await?, venue.cluster.config().clone());
    let own = Address::loopback(listener.local_addr()?.port());
    let gateway = std::mem::replace(&mut config.gateways[0].address, own).resolve()?;
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let mut mode = mode.clone();
            let now = *mode.borrow_and_update();
            tokio::spawn(async move {
                let far = TcpStream::connect(gateway).await?;
                tokio::select! {
                    result = relay(near, far, now) => result,
                    _ = mode.changed() => Ok(()),
                }
            });
        }
    });
    Client::connect_with(&config, Some(key), Options { gateway: Some(1), timeout }).await
}

async fn relay(mut near: TcpStream, mut far: TcpStream, mode: Relay) -> Result<()> {
    let ((mut from_client, mut to_client), (mut from_gateway, mut to_gateway)) =
        (near.split(), far.split());
    let upwards = async {
        loop {
            let mut body = vec![0; from_client.read_u32_le().await? as usize];
            from_client.read_exact(&mut body).await?;
            match (codec::decode(&body)?, mode) {
                (ToGateway::Request { .. }, Relay::LoseRequest) => {}
                (ToGateway::Request { seq, .. }, Relay::Lose(lost)) if seq == lost => {}
                (message, _) => to_gateway.write_all(&framed(&message)).await?,
            }
        }
    };
    tokio::select! {
        ended = upwards => ended,
        _ = tokio::io::copy(&mut from_gateway, &mut to_client) => bail!("the gateway has left"),
    }
}

fn framed(message: &impl serde::Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::put(message, &mut bytes);
    bytes
}

#[tokio::test]
async fn clients_that_push_each_other_out_all_get_their_orders_placed_in_order() -> Result<()> {
    let venue = Venue::start(&[]).await?;
    let key = venue.open_account().await?;
    let idle = venue.client(Some(&key), None).await?;
    idle.cancel(ClientOrderId(0)).await?;
    // The newest sessions run first, and a key remembers 128.
    let mut crowd = Vec::new();
    for _ in 0..3 {
        crowd.push(try_join_all((0..70).map(|_| venue.client(Some(&key), None))).await?);
    }
    for (first, some) in (1_000..).step_by(100).zip(crowd.iter().rev()) {
        let place = some.iter().zip(first..).map(|(it, id)| it.run(order(id, Side::Buy, 900)));
        try_join_all(place).await?;
    }
    let pending =
        Vec::from_iter((1..=5).map(|id| idle.submit(vec![order(id, Side::Buy, 900)], None)));
    for mut request in pending {
        request.wait().await?;
    }
    let ids = Vec::from_iter(idle.orders(key.account).await?.iter().map(|it| it.order.client_id.0));
    assert_eq!(ids[210..], [1, 2, 3, 4, 5]);
    Ok(())
}

#[tokio::test]
async fn a_busy_client_whose_session_was_forgotten_goes_on_under_a_new_one() -> Result<()> {
    let venue = Venue::start(&[]).await?;
    let key = venue.open_account().await?;
    let client = venue.client(Some(&key), None).await?;
    let cancel = || Op::cancel(ClientOrderId(1));
    client.run(cancel()).await?;
    let visit =
        |_| async { anyhow::Ok(venue.client(Some(&key), None).await?.run(cancel()).await?) };
    try_join_all((0..130).map(visit)).await?;

    // It always has something under way, so it must pause by itself to change its id.
    let mut previous = client.submit(vec![cancel()], None);
    for _ in 0..20 {
        let next = client.submit(vec![cancel()], None);
        std::mem::replace(&mut previous, next).wait().await?;
    }
    Ok(())
}

/// A lease is its session's, and would run out if the client went on in another.
#[tokio::test]
async fn a_request_that_a_later_one_has_overtaken_does_not_end_its_session() -> Result<()> {
    let venue = Venue::start(&[]).await?;
    let key = venue.open_account().await?;
    let (mode, relay) = watch::channel(Relay::Lose(1));
    let client = through_relay(&venue, &key, relay, PATIENCE).await?;
    let session = async || {
        let ack = client.cancel(ClientOrderId(9)).await?;
        anyhow::Ok(ack.update.head.answer.map(|it| it.id.session))
    };
    let mut lost = client.submit(vec![order(1, Side::Buy, 900)], None);
    let before = session().await?;
    mode.send_replace(Relay::Pass);
    assert_eq!(lost.wait().await, Err(ClientError::Refused(Refusal::Superseded)));
    assert_eq!(session().await?, before);
    Ok(())
}

#[tokio::test]
async fn a_request_in_doubt_is_told_when_its_session_ends() -> Result<()> {
    let venue = Venue::start(&[]).await?;
    let key = venue.open_account().await?;
    let (owner, bot) = (venue.client(Some(&key), None).await?, KeyFile::generate(key.account));
    owner.run(Op::AddKey(KeyGrant { key: bot.public(), role: Role::Trader }.into())).await?;
    let (_mode, relay) = watch::channel(Relay::LoseRequest);
    let bot = through_relay(&venue, &bot, relay, Duration::from_secs(10)).await?;
    let mut request = bot.submit(vec![order(1, Side::Buy, 900)], None);
    assert!(matches!(request.wait().await, Err(ClientError::InDoubt(_))));
    owner.run(Op::RevokeKey(KeyId(1))).await?;
    assert!(matches!(timeout(PATIENCE, request.wait()).await?, Err(ClientError::Ended(_))));
    Ok(())
}

#[tokio::test]
async fn a_query_that_is_too_large_fails_alone() -> Result<()> {
    let venue = Venue::start(&[]).await?;
    let key = vec![0; CLIENT_FRAME_BYTES_MAX].into();
    let asked = venue.operator.query(Query::Storage { program: AccountId(1), key }).await;
    assert_eq!(asked, Err(ClientError::Read(QueryError::Rejected(Reject::TooLarge).into())));
    venue.operator.rules().await?;
    Ok(())
}

#[tokio::test]
async fn the_orders_of_an_account_that_keeps_replacing_them_are_listed_once_each() -> Result<()> {
    let venue = Venue::start(&[]).await?;
    for (count, busy) in [(8, 8), (6_000, 100), (6_000, 6_000)] {
        let key = venue.open_account().await?;
        let maker = venue.client(Some(&key), None).await?;
        let ids = Vec::from_iter(0..count);
        let each = async |ids: &[u64], op: &dyn Fn(u64) -> Op| {
            let send = |ids: &[u64]| maker.request(ids.iter().map(|id| op(*id)).collect());
            try_join_all(ids.chunks(REQUEST_OPS_MAX).map(send)).await
        };
        each(&ids, &|id| order(id, Side::Buy, 900)).await?;
        let requote = async {
            for price in [Ticks(901), Ticks(902)].into_iter().cycle() {
                let order = |id| OrderRef::Id(ClientOrderId(id));
                each(&ids[..busy], &|id| Op::Replace { order: order(id), price, lots: Lots(1) })
                    .await?;
            }
            anyhow::Ok(())
        };
        let list = async {
            for _ in 0..5 {
                let orders = match venue.operator.orders(key.account).await {
                    Err(ClientError::Outrun) if busy > PAGE_MAX as usize => continue,
                    orders => orders?,
                };
                let mut listed = Vec::from_iter(orders.iter().map(|it| it.order.client_id.0));
                listed.sort();
                assert!(listed == ids, "{} of {count} are listed", listed.len());
            }
            anyhow::Ok(())
        };
        tokio::select! {
            result = requote => result?,
            result = timeout(PATIENCE, list) => result??,
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_signer_whose_clock_is_hours_fast_is_told_so_and_served_once_it_is_right() -> Result<()> {
    let (venue, wallet) = (Venue::start(&[]).await?, kestrel_http::Wallet::generate());
    let owner = venue.client(Some(&venue.open_account().await?), None).await?;
    let grant = KeyGrant { key: PublicKey::Address(wallet.address().0), role: Role::Trader };
    owner.run(Op::AddKey(grant.into())).await?;
    let url = format!("http://{}/exchange", venue.cluster.config().gateways[0].http);
    let http = reqwest::Client::builder().no_proxy().build()?;
    let answer_has = &async |nonce, text: &str| {
        let body = wallet.sign(serde_json::json!({"type": "noop"}), nonce);
        // A resend is safe, and a crowded machine may be busy for a while.
        while !http.post(&url).json(&body).send().await?.text().await?.contains(text) {}
        anyhow::Ok(())
    };
    let story = async {
        let fast = owner.venue_time().0 + 8 * 3_600_000;
        for first in (fast..fast + 1_024).step_by(128) {
            try_join_all((first..first + 128).map(|nonce| answer_has(nonce, "\"ok\""))).await?;
        }
        answer_has(fast + 1_024, "set its clock").await?;
        answer_has(owner.venue_time().0, "\"ok\"").await
    };
    timeout(2 * PATIENCE, story).await?
}
