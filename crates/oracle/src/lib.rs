//! The `kestrel oracle` command: reads prices from a source, and sends them to the venue.
//!
//! A mark's age counts from when it is set. So each quote is sent once, soon or never, and a source
//! that stops leaves the marks to go stale. Wild prices are passed on: judging them is the venue's
//! job, since only it hears the other oracles.

mod health;
mod layout;
mod ledger;
mod source;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use kestrel_client::{Client, ConnectArgs};
use kestrel_net::ClusterConfig;
use kestrel_types::{Event, Millis, Op, REQUEST_OPS_MAX, Role};
use ledger::{Due, Ledger, Naming};
use parking_lot::Mutex;
use std::{cell::Cell, net::SocketAddr, sync::Arc, time::Duration};
use tokio::time::{Instant, MissedTickBehavior, interval};

/// How often waiting quotes are sent: once a block.
const SEND_EVERY: Duration = Duration::from_millis(kestrel_types::BLOCK_MS);
/// How often to look for new markets, which also keeps the client's idea of the venue's time right.
const MARKETS_EVERY: Duration = Duration::from_secs(2);

/// Feed the venue with mark prices from a stream or an HTTP source
///
/// For example: kestrel oracle https://prices.example/v1/all --market BTC=BTCUSD
#[derive(clap::Args)]
pub struct OracleArgs {
    #[command(flatten)]
    source: source::Source,
    #[command(flatten)]
    layout: layout::Layout,
    /// A market to feed, and the source's name for it if that differs [default: every market]
    #[arg(long = "market", value_name = "NAME[=SYMBOL]")]
    markets: Vec<Naming>,
    /// Drop a price that cannot reach the venue within this many milliseconds
    #[arg(long, value_name = "MS", default_value_t = 2_000,
        value_parser = clap::value_parser!(u64).range(200..=60_000))]
    age_max: u64,
    /// Serve /health and /metrics at this address, such as 127.0.0.1:7400
    #[arg(long, value_name = "ADDRESS")]
    health: Option<SocketAddr>,
    #[command(flatten)]
    connect: ConnectArgs,
}

/// Runs until standard input ends, if that is the source, and otherwise for ever.
pub async fn run(args: OracleArgs) -> Result<()> {
    let client = args.connect.connect_or(ClusterConfig::oracle_key).await?;
    ensure!(
        client.key().is_some_and(|key| key.role == Role::Oracle),
        "that is not an oracle's key"
    );
    let mut ledger = Ledger::new(args.markets, Duration::from_millis(args.age_max));
    ledger.set_markets(client.markets().await?);
    if let Some(name) = ledger.unlisted().next() {
        bail!("unknown market `{name}`; `kestrel markets` lists them");
    }
    let ledger = Arc::new(Mutex::new(ledger));
    if let Some(address) = args.health {
        let listener = tokio::net::TcpListener::bind(address).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        tracing::info!(address = %listener.local_addr()?, "serving its health");
        tokio::spawn(health::serve(listener, ledger.clone()));
    }
    tokio::spawn(health::log_changes(ledger.clone()));

    let hear = |message: Result<&str>, asked: Instant| {
        let quotes = message.and_then(|message| args.layout.quotes(message));
        ledger.lock().hear(quotes, asked, client.venue_time());
    };
    let has_ended = Cell::new(false);
    let read = async { args.source.read(&hear).await.map(|()| has_ended.set(true)) };
    let feed = async {
        let mut sends = interval(SEND_EVERY);
        sends.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            sends.tick().await;
            let (is_last, due) = (has_ended.get(), ledger.lock().take_due(Instant::now()));
            join_all(due.chunks(REQUEST_OPS_MAX).map(|due| send(&client, &ledger, due))).await;
            if is_last {
                return ledger.lock().outcome();
            }
        }
    };
    tokio::select! {
        ended = async { tokio::try_join!(read, feed) } => ended.map(drop),
        never = follow_markets(&client, &ledger) => never,
    }
}

async fn follow_markets(client: &Client, ledger: &Mutex<Ledger>) -> ! {
    loop {
        tokio::time::sleep(MARKETS_EVERY).await;
        // A failure here shows as soon as a price is not answered.
        if let Ok(markets) = client.markets().await {
            ledger.lock().set_markets(markets);
        }
    }
}

/// Each price is an operation of its own, so that one rejection does not hold up the rest.
async fn send(client: &Client, ledger: &Mutex<Ledger>, due: &[Due]) {
    let ops = due.iter().map(|it| Op::SetPrices(vec![(it.market, it.price)])).collect();
    let life = due.iter().map(|it| it.life).min().unwrap_or_default();
    let expires = client.venue_time() + Millis(life.as_millis() as u64);
    let answer = client.submit(ops, Some(expires)).wait().await;
    let mut results = answer.iter().flat_map(|ack| ack.update.per_op());
    for due in due {
        let failure = match (&answer, results.next()) {
            (Err(error), _) => Some(error.to_string()),
            (_, Some([Event::Rejected { reason, .. }, ..])) => Some(format!("rejected: {reason}")),
            _ => None,
        };
        ledger.lock().answered(due, failure, Instant::now());
    }
}
