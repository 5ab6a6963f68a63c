//! Sends the same orders natively and over FIX to the first gateway of a `kestrel up`, and prints what they cost it.
//!
//! `fix_cost CLUSTER_FILE GATEWAY_PID SESSIONS REQUESTS_A_SECOND SECONDS`
//!
//! Each session has an account, follows it, and in turn places a bid and cancels it. Each protocol runs alone, for
//! the gateway's processor time, and then both run together, for their waits.

use anyhow::{Context, Result, ensure};
use ed25519_dalek::Signer;
use futures_util::future::try_join_all;
use kestrel_client::{Client, Identity, Notice, Session, new_session_id, wall_clock};
use kestrel_net::{ClusterConfig, KeyFile};
use kestrel_types::{client_wire::Updates, *};
use std::collections::VecDeque;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, interval_at, sleep};

/// A session of either protocol.
enum Speaker {
    Native(Box<Session>),
    Fix { number: u64, input: Vec<u8>, output: Vec<u8> },
}

fn timestamp() -> String {
    let time = chrono::DateTime::from_timestamp_millis(wall_clock().0 as i64).unwrap_or_default();
    time.format("%Y%m%d-%H:%M:%S%.3f").to_string()
}

impl Speaker {
    fn new(key: &KeyFile, is_fix: bool) -> Self {
        if !is_fix {
            let identity = Identity { account: key.account, key: key.signing_key() };
            return Self::Native(Session::new(identity, new_session_id(), Updates::FromNow).into());
        }
        let (user, time) = (kestrel_fix::username(key.account, key.public_bytes()), timestamp());
        let signed =
            key.signing_key().sign(format!("kestrel fix logon|B|KESTREL|{user}|{time}").as_bytes());
        let mut this = Self::Fix { number: 0, input: Vec::new(), output: Vec::new() };
        this.put(
            "A",
            &time,
            &format!("98=0|108=60|553={user}|554={}", hex::encode(signed.to_bytes())),
        );
        this
    }

    fn put(&mut self, kind: &str, time: &str, fields: &str) {
        let Self::Fix { number, output, .. } = self else { return };
        *number += 1;
        let body = format!("35={kind}|49=B|56=KESTREL|34={number}|52={time}|{fields}|");
        let text = format!("8=FIX.4.4|9={}|{body}", body.len()).replace('|', "\x01");
        output
            .extend(format!("{text}10={:03}\x01", text.bytes().fold(0, u8::wrapping_add)).bytes());
    }

    fn request(&mut self, count: u64) {
        let (id, places) = (count / 2, count.is_multiple_of(2));
        let Self::Native(session) = self else {
            let time = timestamp();
            return match places {
                true => self.put(
                    "D",
                    &time,
                    &format!("11=o{id}|55=BTC|54=1|60={time}|38=0.01|40=2|44=60000"),
                ),
                false => self.put("F", &time, &format!("41=o{id}|11=c{id}|55=BTC|54=1|60={time}")),
            };
        };
        let (client_id, market, tif) =
            (ClientOrderId(id), MarketId(0), TimeInForce::GoodTillCancel);
        let (side, price, lots) = (Side::Buy, Ticks(600_000), Lots(1_000));
        let order = Order { client_id, market, side, price, lots, tif, reduce_only: false };
        session.submit(&[if places { Op::place(order) } else { Op::cancel(client_id) }], None, ());
    }

    fn take_output(&mut self) -> Vec<u8> {
        match self {
            Self::Fix { output, .. } => std::mem::take(output),
            Self::Native(session) => {
                let output = session.output().to_vec();
                session.wrote(output.len());
                output
            }
        }
    }

    /// Gives, for the logon and each request that these bytes answer, whether it succeeded.
    fn hear(&mut self, bytes: &[u8]) -> Result<Vec<bool>> {
        let mut answers = Vec::new();
        match self {
            Self::Native(session) => session.receive(bytes, |notice| match notice {
                Notice::Ready(_) => answers.push(true),
                Notice::Item { item: StreamItem::Update(update), answers: Some(_), .. } => answers
                    .push(matches!(
                        update.events[0],
                        Event::Placed { .. } | Event::Cancelled { .. }
                    )),
                Notice::Refused { .. } => answers.push(false),
                _ => {}
            })?,
            Self::Fix { input, .. } => {
                input.extend_from_slice(bytes);
                let whole = input.iter().rposition(|it| *it == 1).map_or(0, |at| at + 1);
                for field in input[..whole].split(|it| *it == 1) {
                    match field {
                        b"35=A" | b"150=0" | b"150=4" => answers.push(true),
                        b"35=3" | b"35=5" | b"35=9" | b"150=8" => answers.push(false),
                        _ => {}
                    }
                }
                input.drain(..whole);
            }
        }
        Ok(answers)
    }
}

#[derive(Clone, Copy)]
struct Pace {
    start: Instant,
    gap: Duration,
    count: u64,
}

/// Gives each request's wait.
async fn trade(
    config: ClusterConfig,
    key: KeyFile,
    is_fix: bool,
    pace: Pace,
) -> Result<Vec<Duration>> {
    let gateway = &config.gateways[0];
    let address =
        if is_fix { kestrel_fix::usual_address(gateway) } else { gateway.address.clone() };
    let (mut socket, mut speaker) = (address.dial().await?, Speaker::new(&key, is_fix));
    socket.set_nodelay(true)?;
    let (mut sent, mut count, mut waits) = (VecDeque::from([Instant::now()]), 0, Vec::new());
    let mut ticks = interval_at(pace.start + pace.gap.mul_f64(rand::random()), pace.gap);
    let mut buffer = vec![0; 64 << 10];
    while count < pace.count || !sent.is_empty() {
        socket.write_all(&speaker.take_output()).await?;
        tokio::select! {
            _ = ticks.tick(), if count < pace.count => {
                speaker.request(count);
                sent.push_back(Instant::now());
                count += 1;
            }
            length = socket.read(&mut buffer) => {
                let length = length.ok().filter(|it| *it > 0).context("the connection has ended")?;
                for is_good in speaker.hear(&buffer[..length])? {
                    ensure!(is_good, "a request has failed");
                    waits.extend(sent.pop_front().map(|at| at.elapsed()));
                }
            }
        }
    }
    Ok(waits.split_off(1))
}

/// The time that a process's threads have run for.
fn processor_time(pid: &str) -> Result<Duration> {
    let of_thread = |thread: std::io::Result<std::fs::DirEntry>| {
        let text = std::fs::read_to_string(thread?.path().join("schedstat"))?;
        Ok(Duration::from_nanos(text.split(' ').next().unwrap_or_default().parse()?))
    };
    std::fs::read_dir(format!("/proc/{pid}/task"))?.map(of_thread).sum()
}

async fn open_account(operator: &Client) -> Result<KeyFile> {
    let mut key = KeyFile::generate(AccountId(0));
    let open = Admin::OpenAccount { owners: vec![key.public()], deposit: Atoms(10_i128.pow(12)) };
    if let Event::AccountOpened(account) = operator.admin(open).await? {
        key.account = account;
    }
    Ok(key)
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [file, pid, sessions, rate, seconds] = &arguments[..] else {
        anyhow::bail!("see the source for its arguments")
    };
    let [sessions, rate, seconds] = [sessions.parse::<u32>()?, rate.parse()?, seconds.parse()?];
    let config = ClusterConfig::load(file.as_ref())?;
    let operator = Client::connect(&config, Some(&KeyFile::load(&config.operator_key())?)).await?;
    for protocols in [&[][..], &[false], &[true], &[false, true]] {
        let mut tasks = Vec::new();
        let keys = try_join_all(
            protocols.iter().map(|_| try_join_all((0..sessions).map(|_| open_account(&operator)))),
        )
        .await?;
        let (start, gap) =
            (Instant::now() + Duration::from_secs(3), Duration::from_secs(sessions.into()) / rate);
        let pace = Pace { start, gap, count: (rate * seconds / sessions).into() };
        for (keys, &is_fix) in keys.into_iter().zip(protocols) {
            let spawn = |key| tokio::spawn(trade(config.clone(), key, is_fix, pace));
            tasks.push((is_fix, Vec::from_iter(keys.into_iter().map(spawn))));
        }
        tokio::time::sleep_until(start).await;
        let before = processor_time(pid)?;
        sleep(Duration::from_secs(seconds.into())).await;
        let each =
            (processor_time(pid)? - before) / (rate * seconds * protocols.len().max(1) as u32);
        print!(
            "{each:>9.1?} a request{}",
            if protocols.is_empty() { " is the idle gateway's" } else { "" }
        );
        for (is_fix, tasks) in tasks {
            let mut waits =
                try_join_all(tasks).await?.into_iter().collect::<Result<Vec<_>>>()?.concat();
            waits.sort_unstable();
            let [median, p99] = [50, 99].map(|it| waits[waits.len() * it / 100]);
            print!("; {} p50 {median:.1?} p99 {p99:.1?}", if is_fix { "FIX" } else { "native" });
        }
        println!();
    }
    Ok(())
}
