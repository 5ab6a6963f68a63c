//! Times one account's orders while others make their gateway work hard.
//!
//! With `kestrel up` running: `cargo run --release -p kestrel-client --example bystander -- trades`

use anyhow::{Context, Result, bail};
use clap::Parser;
use kestrel_client::{Client, Options};
use kestrel_examples::probe;
use kestrel_net::{CLUSTER_FILE_NAME, ClusterConfig, DEFAULT_DIR, KeyFile};
use kestrel_types::*;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::task::JoinSet;

const ON_GATEWAY_1: Options = Options { gateway: Some(1), timeout: Duration::from_secs(60) };
const PRICE: Ticks = Ticks(650_000);
const ITEMS: u64 = 50_000;
/// What the nuisance got done.
static SERVED: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy, clap::ValueEnum)]
enum Nuisance {
    /// Guests each keep 250 pages of trades under way
    Trades,
    /// Readers of one account each keep 250 pages of its updates under way
    Updates,
    /// Senders each queue 150 calls that emit 60 kB
    Receipts,
}

#[derive(Parser)]
struct Args {
    nuisance: Nuisance,
    /// How many make it
    #[arg(long, default_value_t = 10)]
    clients: usize,
    #[arg(long, default_value_t = 8)]
    seconds: u32,
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: std::path::PathBuf,
}

async fn open(config: &ClusterConfig, operator: &Client) -> Result<(KeyFile, Client)> {
    let mut key = KeyFile::generate(AccountId::VENUE);
    let open = Admin::OpenAccount { owners: vec![key.public()], deposit: Atoms(1 << 60) };
    let Event::AccountOpened(account) = operator.admin(open).await? else { bail!("not opened") };
    key.account = account;
    let client = Client::connect_with(config, Some(&key), ON_GATEWAY_1).await?;
    Ok((key, client))
}

fn order(id: u64, side: Side, price: Ticks, lots: u64) -> Op {
    let (client_id, market, lots) = (ClientOrderId(id), MarketId(0), Lots(lots));
    let tif = TimeInForce::GoodTillCancel;
    Op::place(Order { client_id, market, side, price, lots, tif, reduce_only: false })
}

async fn keep_reading(reader: Client, stream: Stream, after: u64) {
    loop {
        match reader.query(Query::History { stream, after, limit: PAGE_MAX }).await {
            Ok(_) => _ = SERVED.fetch_add(1, Relaxed),
            Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
        }
    }
}

async fn start_readers(args: &Args, config: &ClusterConfig, operator: &Client) -> Result<()> {
    let ((key, maker), (_, taker)) = (open(config, operator).await?, open(config, operator).await?);
    for first in (0..ITEMS).step_by(1_000) {
        maker
            .request((first..first + 1_000).map(|id| order(id, Side::Sell, PRICE, 20)).collect())
            .await?;
        taker.run(order(first, Side::Buy, PRICE, 20_000)).await?;
    }
    let (key, stream) = match args.nuisance {
        Nuisance::Trades => (None, Stream::Trades(MarketId(0))),
        _ => (Some(&key), Stream::Account(key.account)),
    };
    for _ in 0..args.clients {
        let reader = Client::connect_with(config, key, ON_GATEWAY_1).await?;
        for page in 0..250 {
            tokio::spawn(keep_reading(reader.clone(), stream, page * 150));
        }
    }
    Ok(())
}

async fn start_callers(args: &Args, config: &ClusterConfig, operator: &Client) -> Result<()> {
    let receipt = open(config, operator).await?.1.call(probe::deploy(&[])).await?;
    let program = receipt.program.context("no probe")?;
    let call = probe::call(program, &[probe::emit(&[7; 60_000])], Grant::default());
    let call = Call { late_gas_limit: Gas::ZERO, ..call };
    let mut senders = Vec::new();
    for _ in 0..args.clients {
        senders.push(open(config, operator).await?.1);
    }
    for sender in senders.iter().cycle().take(150 * args.clients) {
        let (sender, call) = (sender.clone(), call.clone());
        tokio::spawn(async move { sender.call(call).await.map(|_| SERVED.fetch_add(1, Relaxed)) });
    }
    Ok(())
}

fn main() -> Result<()> {
    let args = Args::parse();
    let config = ClusterConfig::load(&args.dir.join(CLUSTER_FILE_NAME))?;
    // The nuisance has threads of its own, so that its replies delay nothing here.
    let [own, others] = [(); 2].map(|()| {
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()
    });
    let (own, others) = (own?, others?);
    let operator =
        own.block_on(Client::connect(&config, Some(&KeyFile::load(&config.operator_key())?)))?;
    let (_, bystander) = own.block_on(open(&config, &operator))?;
    match args.nuisance {
        Nuisance::Receipts => others.block_on(start_callers(&args, &config, &operator))?,
        _ => others.block_on(start_readers(&args, &config, &operator))?,
    }
    let mut waits = own.block_on(async {
        let (mut clock, mut waits) =
            (tokio::time::interval(Duration::from_millis(7)), JoinSet::new());
        for id in 0..u64::from(args.seconds) * 1_000 / 7 {
            let (due, client): (Instant, _) = (clock.tick().await.into(), bystander.clone());
            let order = order(id, Side::Buy, Ticks(600_000), 100);
            waits.spawn(async move {
                client
                    .run(order)
                    .await
                    .inspect_err(|why| eprintln!("{why}"))
                    .ok()
                    .map(|_| due.elapsed().as_millis())
            });
        }
        waits.join_all().await
    });
    waits.sort_unstable();
    let failed = waits.iter().filter(|it| it.is_none()).count();
    let [p50, p99, max] = [50, 99, 100].map(|it| waits[(waits.len() - 1) * it / 100].unwrap_or(0));
    let served = SERVED.load(Relaxed);
    println!(
        "orders: p50 {p50} ms, p99 {p99}, longest {max}, {failed} failed; {served} served to others"
    );
    others.shutdown_background();
    Ok(())
}
