//! A gateway that gets its blocks, but the answers to its reads or requests late or never.

use crate::venue::*;
use anyhow::Result;
use futures_util::{SinkExt, StreamExt, future::try_join_all};
use kestrel_net::NodeName;
use kestrel_types::{Lease, Millis, NodeId, Side, home_of};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{net::SocketAddr, sync::Arc, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_tungstenite::{connect_async, tungstenite::Message};

/// In milliseconds.
type Delay = Arc<AtomicU64>;

/// Passes bytes on after a delay.
async fn pass(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, delay_ms: Delay) -> Result<()> {
    let (hold, mut held) = mpsc::unbounded_channel();
    let take = async {
        let mut bytes = [0; 1 << 14];
        while let count @ 1.. = from.read(&mut bytes).await? {
            let due = Instant::now() + Duration::from_millis(delay_ms.load(Relaxed));
            hold.send((due, bytes[..count].to_vec()))?;
        }
        Ok(())
    };
    let give = async {
        while let Some((due, bytes)) = held.recv().await {
            sleep_until(due).await;
            to.write_all(&bytes).await?;
        }
        Ok(())
    };
    tokio::select! {
        end = take => end,
        end = give => end,
    }
}

/// Passes a connection on, with one delay for what its target is sent and one for what that sends.
async fn relay(near: TcpStream, target: SocketAddr, [there, back]: [Delay; 2]) -> Result<()> {
    let (from_far, to_far) = TcpStream::connect(target).await?.into_split();
    let (from_near, to_near) = near.into_split();
    tokio::select! {
        end = pass(from_near, to_far, there) => end,
        end = pass(from_far, to_near, back) => end,
    }
}

impl Venue {
    /// Starts gateway 1 again behind relays, and gives the delay of what replicas send it.
    async fn relay_links(&mut self) -> Result<Delay> {
        let delay_ms = Delay::default();
        self.relay_links_with(|_| [Delay::default(), delay_ms.clone()]).await?;
        Ok(delay_ms)
    }

    async fn relay_links_with(&mut self, delays: impl Fn(NodeId) -> [Delay; 2]) -> Result<()> {
        let config = self.cluster.config();
        let mut text = std::fs::read_to_string(config.path())?;
        for replica in &config.replicas {
            let (target, listener) =
                (replica.address.resolve()?, TcpListener::bind("127.0.0.1:0").await?);
            text = text.replace(&format!("{target}\""), &format!("{}\"", listener.local_addr()?));
            let delays = delays(replica.id);
            tokio::spawn(async move {
                while let Ok((near, _)) = listener.accept().await {
                    tokio::spawn(relay(near, target, delays.clone()));
                }
            });
        }
        let file = config.path().with_file_name("relayed.toml");
        std::fs::write(&file, text)?;
        let mut gateway = std::process::Command::new("sh");
        gateway.args(["-c", r#"exec "$0" gateway --id 1 --cluster "$1""#]);
        gateway.arg(env!("CARGO_BIN_EXE_kestrel")).arg(file);
        self.cluster.run_as(NodeName::Gateway(1), gateway)?;
        self.client(None, Some(1)).await?.markets().await?;
        Ok(())
    }
}

/// In small steps, so that no link falls silent.
async fn slow_down(delay_ms: &AtomicU64, to_ms: u64) {
    while delay_ms.fetch_add(50, Relaxed) + 50 < to_ms {
        sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_whose_reads_are_slow_but_in_time_is_ready() -> Result<()> {
    let mut venue = Venue::start(&[]).await?;
    slow_down(&*venue.relay_links().await?, 550).await;
    // Longer than failed reads are borne.
    sleep(Duration::from_secs(12)).await;
    let url = format!("http://{}/readyz", venue.cluster.config().gateway(1)?.http);
    let is_ready = async {
        while reqwest::get(&url).await?.status() != 200 {
            sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    };
    timeout(PATIENCE, is_ready).await?
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_whose_reads_pass_only_by_luck_is_not_ready() -> Result<()> {
    let mut venue = Venue::start(&[]).await?;
    slow_down(&*venue.relay_links().await?, 800).await;
    let url = format!("http://{}/readyz", venue.cluster.config().gateway(1)?.http);
    let is_not_ready = async {
        while !reqwest::get(&url).await?.text().await?.contains("its reads") {
            sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    };
    timeout(PATIENCE, is_not_ready).await?
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_whose_reads_all_time_out_says_so_and_its_clients_move_on() -> Result<()> {
    let mut venue = Venue::start(&[]).await?;
    let delay_ms = venue.relay_links().await?;
    let keys = [venue.open_account().await?, venue.open_account().await?];
    let clients = try_join_all(keys.iter().map(|key| venue.client(Some(key), None))).await?;
    let http = venue.cluster.config().gateway(1)?.http.clone();
    let (mut socket, _) = connect_async(format!("ws://{http}/ws")).await?;
    let book = r#"{"method":"subscribe","subscription":{"type":"l2Book","coin":"A"}}"#;
    socket.send(Message::text(book)).await?;
    let mut hear = async |channel: &str| {
        let wanted = format!(r#""channel":"{channel}""#);
        while let Some(Ok(message)) = socket.next().await {
            if message.to_text().is_ok_and(|it| it.contains(&wanted)) {
                return;
            }
        }
        panic!("the socket closed with no message on {channel}");
    };
    timeout(PATIENCE, hear("l2Book")).await?;
    slow_down(&delay_ms, 1_200).await;
    let is_not_ready = async {
        while reqwest::get(format!("http://{http}/readyz")).await.unwrap().status() == 200 {
            sleep(Duration::from_millis(100)).await;
        }
    };
    let (read, told, unready) = tokio::join!(
        try_join_all(clients.iter().map(|it| it.markets())),
        timeout(PATIENCE, hear("error")),
        timeout(PATIENCE, is_not_ready)
    );
    assert_eq!((read.err(), told.is_ok(), unready.is_ok()), (None, true, true));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_maker_leaves_a_home_that_is_far_from_the_leader_and_stays_away() -> Result<()> {
    let (mut venue, to_leader) = (Venue::start(&[]).await?, Delay::default());
    let leader = venue.cluster.leader().await?;
    let delay_to = |node| if node == leader { to_leader.clone() } else { Delay::default() };
    venue.relay_links_with(|node| [delay_to(node), Delay::default()]).await?;
    let keys = [venue.open_account().await?, venue.open_account().await?];
    let key = keys.iter().find(|it| home_of(it.account, 2) == 0).expect("one is at gateway 1");
    let (maker, reader) =
        (venue.client(Some(key), None).await?, venue.client(Some(key), Some(2)).await?);
    maker.cancel_on_disconnect(Some(Lease { within: Millis(2_000), markets: vec![] })).await?;
    maker.run(order(1, Side::Buy, 990)).await?;
    slow_down(&to_leader, 2_200).await;
    // Its scouts go home several times in this.
    sleep(Duration::from_secs(20)).await;
    assert_eq!(reader.account(key.account).await?.open_orders, 1);
    let home = venue.client(None, Some(1)).await?.status().await?;
    assert!(home.leader != Some(leader) || home.leader_round_trip_ms >= 2_200, "{home:?}");
    Ok(())
}

/// An action that is not bound to the venue is passed over without spending its nonce.
#[tokio::test(flavor = "multi_thread")]
async fn an_action_is_not_refused_for_the_fate_of_another_with_its_nonce() -> Result<()> {
    use kestrel_types::{KeyGrant, Op, Permission, PublicKey, Role};
    let (mut venue, delay_ms) = (Venue::start(&[]).await?, Delay::default());
    let leader = venue.cluster.leader().await?;
    let delay_to = |node| if node == leader { delay_ms.clone() } else { Delay::default() };
    venue.relay_links_with(|node| [delay_to(node), Delay::default()]).await?;
    let (key, wallet) = (venue.open_account().await?, kestrel_http::Wallet::generate());
    let owner = venue.client(Some(&key), Some(2)).await?;
    let grant = KeyGrant { key: PublicKey::Address(wallet.address().0), role: Role::Trader };
    owner.run(Op::AddKey(grant.into())).await?;
    let (config, http) = (venue.cluster.config(), reqwest::Client::builder().no_proxy().build()?);
    let post = async |gateway, vault, nonce| {
        let url = format!("http://{}/exchange", config.gateway(gateway)?.http);
        let body = wallet.sign_for(vault, serde_json::json!({"type": "noop"}), nonce);
        anyhow::Ok(http.post(url).json(&body).send().await?.text().await?)
    };
    let (own, first) =
        (Some(kestrel_http::account_address(&config.id, key.account)), owner.venue_time().0);
    post(1, own, first).await?;
    post(2, None, first + 1).await?;
    owner.run(Op::Permit { permission: Permission::UnboundActions, allowed: false }).await?;
    slow_down(&delay_ms, 400).await;
    let mut has_run = false;
    for nonce in first + 2..first + 500 {
        let (told, _) = tokio::try_join!(post(1, own, nonce), post(2, None, nonce))?;
        assert!(!told.contains(r#""err""#), "{told}");
        has_run |= told.contains(r#""ok""#);
        if has_run && nonce >= first + 7 {
            break;
        }
    }
    assert!(has_run);
    Ok(())
}
