//! Messages of every kind, made of small and extreme numbers, to a venue that has blocks and orders.

use crate::venue::*;
use anyhow::Result;
use kestrel_net::NodeName;
use kestrel_types::{client_wire::*, *};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

const EXTREMES: [u64; 8] =
    [255, 4_095, 4_096, 65_535, (1 << 32) - 1, (1 << 63) - 1, u64::MAX - 1, u64::MAX];
/// The number of each connection's last request, whose refusal shows that all before it were read.
const LAST: u64 = 1_000;
const GROWTH_KIB_MAX: u64 = 1 << 20;

/// Whatever a row of numbers happens to spell. So a new kind of message or query is not forgotten.
fn spelt<T: serde::de::DeserializeOwned>(rng: &mut impl Rng, own: AccountId) -> T {
    loop {
        let mut bytes = vec![rng.random_range(0..80)];
        for _ in 0..30 {
            let number = match rng.random_range(0..10) {
                0..3 => *EXTREMES.choose(rng).unwrap(),
                3 => own.0.into(),
                4 => rng.random_range(0..20),
                _ => rng.random_range(0..2),
            };
            codec::encode_into(&number, &mut bytes);
        }
        if let Ok((value, _)) = codec::decode_prefix(&bytes) {
            return value;
        }
    }
}

fn message(rng: &mut impl Rng, own: AccountId, seq: u64) -> ToGateway {
    let spares_its_key = |op: &Op| !matches!(op, Op::RevokeKey(KeyId(0)));
    let ops = |rng: &mut _| {
        std::iter::repeat_with(|| spelt::<Op>(rng, own)).filter(spares_its_key).take(1).collect()
    };
    match (rng.random_range(0..4), spelt(rng, own)) {
        (0, _) => ToGateway::Query { id: seq, at_least: <_>::default(), query: spelt(rng, own) },
        (1, _)
        | (_, ToGateway::Request { .. } | ToGateway::Logon { .. } | ToGateway::History(_)) => {
            ToGateway::Request { seq, resend: false, expires: None, ops: ops(rng) }
        }
        (_, other) => other,
    }
}

fn peak_kib(pid: u32) -> Result<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
    Ok(status.split_whitespace().skip_while(|it| *it != "VmHWM:").nth(1).unwrap_or("").parse()?)
}

#[tokio::test(flavor = "multi_thread")]
async fn no_message_of_a_customer_stops_a_node_or_takes_much_memory() -> Result<()> {
    let mut venue = Venue::start(&[]).await?;
    let nodes = [NodeName::Gateway(1), NodeName::Replica(NodeId(1))];
    let pids = nodes.map(|it| venue.cluster.pid(it).unwrap());
    let before = [peak_kib(pids[0])?, peak_kib(pids[1])?];
    let seeds = std::env::var("FUZZ_SEEDS").map_or(Ok(10), |it| it.parse())?;
    let (mut last_refusal, mut read_whole) = (Vec::new(), 0);
    frame::put(&FromGateway::Refused { seq: LAST, why: Refusal::OpCount }, &mut last_refusal);
    for seed in 0..seeds {
        println!("seed {seed}");
        let (mut rng, key) = (ChaCha8Rng::seed_from_u64(seed), venue.open_account().await?);
        venue.client(Some(&key), Some(1)).await?.run(order(1, Side::Buy, 990)).await?;
        for _ in 0..10 {
            let mut socket = venue.dial(1).await?;
            pump(&mut session(&key, Updates::FromNow), &mut socket, |_| true).await?;
            let (mut answers, mut messages) = socket.split();
            let mut bytes = Vec::new();
            (1..=300).for_each(|at| frame::put(&message(&mut rng, key.account, at), &mut bytes));
            frame::put(
                &ToGateway::Request {
                    seq: LAST,
                    resend: false,
                    expires: None,
                    ops: <_>::default(),
                },
                &mut bytes,
            );
            _ = messages.write_all(&bytes).await;
            let mut heard = Vec::new();
            while let Ok(1..) = timeout(PATIENCE, answers.read_buf(&mut heard)).await? {
                if heard.windows(last_refusal.len()).any(|it| it == last_refusal) {
                    read_whole += 1;
                    break;
                }
            }
            let block = Duration::from_millis(BLOCK_MS);
            _ = timeout(block, tokio::io::copy(&mut answers, &mut tokio::io::sink())).await;
            // A debug build loses only the thread.
            for node in nodes {
                let log = std::fs::read_to_string(venue.cluster.log_path(node))?;
                assert!(!log.contains("panicked"), "{log}");
            }
        }
        venue.cluster.check_alive()?;
    }
    println!("{read_whole} connections were read to their ends");
    assert!(read_whole >= 3 * seeds);
    venue.open_account().await?;
    for (pid, before) in pids.into_iter().zip(before) {
        assert!(peak_kib(pid)? - before < GROWTH_KIB_MAX);
    }
    venue.cluster.check_alive()
}
