//! A client against gateways that the test plays, on one thread, so that none is late by accident.

use anyhow::Result;
use kestrel_client::{Client, ClientError, Options};
use kestrel_net::{Address, GatewayConfig, KeyFile, ReplicaConfig, found_cluster};
use kestrel_types::{client_wire::*, *};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::{sync::watch, time::timeout};

const PATIENCE: Duration = Duration::from_secs(60);
const NOW: Millis = Millis(1_800_000_000_000);

#[derive(Clone, Copy, Default)]
struct Part {
    site: Option<&'static str>,
    is_down: bool,
    /// Then it keeps its connections, and says nothing.
    is_dark: bool,
    /// Then it answers no request.
    lacks_leader: bool,
    /// The number of its last connection among those of all gateways.
    last_dial: u32,
    pings: u32,
    /// Then it welcomes no key.
    lacks_reads: bool,
    welcomed_keys: u32,
    ended_connections: u32,
}

type Gateway = watch::Sender<Part>;

async fn play(mut socket: TcpStream, gateway: &Gateway) -> Result<()> {
    let mut said = vec![FromGateway::Hello { version: GREETING_VERSION, challenge: [0; 32] }];
    let (head, mut caller) = (|time| BlockHead { time, ..BlockHead::default() }, None);
    loop {
        gateway.subscribe().wait_for(|part| !part.is_dark).await?;
        let mut bytes = Vec::new();
        said.iter().for_each(|it| frame::put(it, &mut bytes));
        socket.write_all(&bytes).await?;
        let mut body = vec![0; socket.read_u32_le().await? as usize];
        socket.read_exact(&mut body).await?;
        said = match codec::decode(&body)? {
            ToGateway::Logon { credentials: None, .. } => vec![FromGateway::Welcome(None)],
            ToGateway::Logon { credentials: Some(it), .. } if !gateway.borrow().lacks_reads => {
                gateway.send_modify(|part| part.welcomed_keys += 1);
                caller = Some((it.account, it.session));
                let (id, session_floor, last_update) = Default::default();
                let (account, role) = (it.account, Role::Owner);
                let key = KeyInfo { account, id, role, session_floor, last_update };
                // What a client has missed follows its welcome.
                let [now, missed] = [NOW, Millis(1)].map(|time| FromGateway::Block(head(time)));
                vec![now, FromGateway::Welcome(Some(key)), missed]
            }
            ToGateway::Request { seq, .. } if !gateway.borrow().lacks_leader => {
                let (account, session) = caller.expect("it was welcomed");
                let answer = Answer { id: RequestId { key: KeyId(0), session, seq }, ordinal: 0 };
                let head = UpdateHead { account, seq: UpdateSeq(seq), answer: Some(answer) };
                vec![FromGateway::Answered(Update { head, events: [Event::Done].into() })]
            }
            ToGateway::WatchBlocks(true) => vec![FromGateway::Closed(head(NOW))],
            ToGateway::Ping => {
                gateway.send_modify(|part| part.pings += 1);
                vec![FromGateway::Pong { serving: true }]
            }
            ToGateway::Status { id } => {
                let status = ClusterStatus { leader: Some(NodeId(1)), ..ClusterStatus::default() };
                vec![FromGateway::Status { id, status }]
            }
            ToGateway::Control { id, .. } if gateway.borrow().lacks_leader => {
                vec![FromGateway::Controlled { id, result: Err(CONTROL_UNANSWERED.into()) }]
            }
            _ => Vec::new(),
        };
    }
}

/// The first gateway is the client's home.
async fn connect<const N: usize>(parts: [Part; N]) -> Result<(Client, [Gateway; N])> {
    static DIALS: AtomicU32 = AtomicU32::new(1);
    let (gateways, mut listed) = (parts.map(Gateway::new), Vec::new());
    for (id, gateway) in (1..).zip(gateways.clone()) {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let address = Address::loopback(listener.local_addr()?.port());
        let site = gateway.borrow().site.map(|it| it.to_string().try_into().expect("it is a name"));
        listed.push(GatewayConfig { id, address, http: Address::loopback(id as u16), site });
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let gateway = gateway.clone();
                gateway.send_modify(|part| part.last_dial = DIALS.fetch_add(1, Relaxed));
                if !gateway.borrow().is_down {
                    tokio::spawn(async move {
                        _ = play(socket, &gateway).await;
                        gateway.send_modify(|part| part.ended_connections += 1);
                    });
                }
            }
        });
    }
    let dir = tempfile::tempdir()?;
    let replica =
        ReplicaConfig { id: NodeId(1), address: Address::loopback(100), voter: true, site: None };
    let config = found_cluster(dir.path(), vec![replica], listed)?;
    let (key, options) =
        (KeyFile::generate(AccountId(120)), Options { gateway: None, timeout: PATIENCE });
    Ok((Client::connect_with(&config, Some(&key), options).await?, gateways))
}

async fn until(gateway: &Gateway, is_so: fn(&Part) -> bool) -> Result<()> {
    timeout(PATIENCE, gateway.subscribe().wait_for(is_so)).await??;
    Ok(())
}

#[tokio::test]
async fn a_client_with_a_lease_stays_away_until_its_home_can_log_it_on() -> Result<()> {
    let unwell = Part { is_down: true, lacks_reads: true, ..Part::default() };
    let (client, [home, away]) = connect([unwell, Part::default()]).await?;
    client.cancel_on_disconnect(Some(Lease { within: Millis(3_000), markets: vec![] })).await?;
    home.send_modify(|part| part.is_down = false);
    until(&home, |part| part.ended_connections >= 2).await?;
    client.cancel(ClientOrderId(1)).await?;
    assert_eq!(away.borrow().welcomed_keys, 1, "it left the gateway that served it");

    home.send_modify(|part| part.lacks_reads = false);
    until(&away, |part| part.ended_connections > 0).await
}

#[tokio::test]
async fn the_time_is_that_of_the_welcome_and_not_of_what_was_missed() -> Result<()> {
    let (client, _gateways) = connect([Part::default(); 2]).await?;
    assert!(client.venue_time() >= NOW);
    Ok(())
}

/// Five gateways in the client's site, and a last one in another.
fn two_sites(is_dark: bool) -> [Part; 6] {
    let mut parts = [Part { site: Some("west"), is_dark, ..Part::default() }; 6];
    parts[5] = Part { site: Some("east"), ..Part::default() };
    parts
}

/// The gateways that have been dialled since a dial, in order.
fn dialled_since(dial: u32, gateways: &[Gateway]) -> Vec<usize> {
    let mut dials = Vec::from_iter(gateways.iter().map(|it| it.borrow().last_dial).zip(0..));
    dials.sort_unstable();
    dials.into_iter().filter(|it| it.0 > dial).map(|it| it.1).collect()
}

#[tokio::test]
async fn a_client_whose_site_goes_dark_dials_another_site_first() -> Result<()> {
    let (client, gateways) = connect(two_sites(false)).await?;
    let last = gateways.iter().fold(0, |last, it| it.borrow().last_dial.max(last));
    gateways[..5].iter().for_each(|it| it.send_modify(|part| part.is_dark = true));
    client.cancel(ClientOrderId(1)).await?;
    assert!(matches!(dialled_since(last, &gateways)[..], [] | [5, ..]));
    Ok(())
}

#[tokio::test]
async fn a_new_client_whose_home_is_dark_dials_another_site_next() -> Result<()> {
    let (_client, gateways) = connect(two_sites(true)).await?;
    assert_eq!(dialled_since(0, &gateways[1..])[0], 4);
    Ok(())
}

#[tokio::test]
async fn a_client_keeps_a_silent_gateway_while_no_other_is_quicker() -> Result<()> {
    let dark = Part { is_dark: true, ..Part::default() };
    let (client, [home, other]) = connect([Part::default(), dark]).await?;
    other.send_modify(|part| part.last_dial = 0);
    home.send_modify(|part| part.is_dark = true);
    let wake = async {
        until(&other, |part| part.last_dial > 0).await?;
        home.send_modify(|part| part.is_dark = false);
        anyhow::Ok(())
    };
    tokio::try_join!(wake, async { Ok(client.cancel(ClientOrderId(1)).await?) })?;
    assert_eq!(home.borrow().welcomed_keys, 1);
    Ok(())
}

#[tokio::test]
async fn a_client_keeps_its_gateway_during_an_election() -> Result<()> {
    let home = Part { lacks_leader: true, ..Part::default() };
    let (client, [home, other]) = connect([home, Part { is_down: true, ..home }]).await?;
    other.send_modify(|part| part.is_down = false);
    tokio::select! {
        answer = client.cancel(ClientOrderId(1)) => panic!("{answer:?}"),
        waited = until(&home, |part| part.pings >= 6) => waited?,
    }
    assert_eq!(other.borrow().welcomed_keys, 0);
    Ok(())
}

#[tokio::test]
async fn a_control_that_was_never_signed_is_not_in_doubt() -> Result<()> {
    let (client, _gateways) = connect([Part { lacks_leader: true, ..Part::default() }]).await?;
    let answer = client.control(None, node_wire::Control::HandOver { to: None }).await;
    let Err(ClientError::Control(why)) = answer else { panic!("{answer:?}") };
    assert!(!is_control_in_doubt(&why), "{why}");
    Ok(())
}
