//! Replays Bitstamp's order events through a running cluster, and compares the trades.
//!
//! The files are those of ob-analytics' sample data, with the orders unpacked. With `kestrel up`
//! running: `cargo run --release --example replay_bitstamp -- orders.csv trades.csv`

use anyhow::{Context, Result, bail};
use clap::Parser;
use kestrel_client::{Client, ConnectArgs};
use kestrel_net::KeyFile;
use kestrel_types::{decimal::Scale, *};
use serde::{Deserialize, de::DeserializeOwned};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};

#[derive(Parser)]
struct Args {
    orders: PathBuf,
    trades: PathBuf,
    #[command(flatten)]
    connect: ConnectArgs,
}

#[derive(Deserialize)]
struct OrderRow {
    id: u64,
    exchange_timestamp: u64,
    price: f64,
    volume: f64,
    action: String,
    direction: String,
}

#[derive(Deserialize)]
struct TradeRow {
    price: f64,
    amount: f64,
    buy_order_id: u64,
    sell_order_id: u64,
}

/// The buy order, the sell order, the price in dollars and the size in satoshis.
type Match = (u64, u64, u32, u64);

/// The feed names no accounts, so one account makes every bid and another every ask.
///
/// Two sessions have no order between them. That matters only where a bid and an ask could meet, so
/// operations gather until the next one could meet a gathered one of the other side.
struct Replay {
    clients: [Client; 2],
    batches: [Vec<Op>; 2],
    /// The highest bid and the lowest ask that the batches place or cancel.
    reach: [Option<Ticks>; 2],
    rejected: BTreeMap<String, usize>,
}

impl Replay {
    async fn send(&mut self, side: Side, price: Ticks, op: Op) -> Result<()> {
        let reaches =
            |other: Ticks| if side == Side::Buy { price >= other } else { price <= other };
        if self.reach[side.opposite() as usize].is_some_and(reaches) {
            self.flush().await?;
        }
        if self.reach[side as usize].is_none_or(reaches) {
            self.reach[side as usize] = Some(price);
        }
        self.batches[side as usize].push(op);
        Ok(())
    }

    async fn flush(&mut self) -> Result<()> {
        let mut pending = Vec::new();
        for (client, batch) in self.clients.iter().zip(&mut self.batches) {
            let batch = std::mem::take(batch);
            pending
                .extend(batch.chunks(REQUEST_OPS_MAX).map(|ops| client.submit(ops.into(), None)));
        }
        for mut request in pending {
            for event in request.wait().await?.update.events {
                if let Event::Rejected { reason, .. } = event {
                    *self.rejected.entry(reason.to_string()).or_default() += 1;
                }
            }
        }
        self.reach = [None; 2];
        Ok(())
    }

    async fn run(&mut self, market: MarketId, rows: Vec<OrderRow>) -> Result<()> {
        let mut prices = HashMap::new();
        // The feed gives no order types. An order that is deleted whole in the millisecond of its
        // creation neither traded nor rested, like a refused post-only one, so it is left out.
        let stamp = |row: &OrderRow| (row.id, row.exchange_timestamp, satoshis(row.volume));
        let deletions =
            BTreeSet::from_iter(rows.iter().filter(|it| it.action == "deleted").map(stamp));
        for row in rows {
            let side = if row.direction == "bid" { Side::Buy } else { Side::Sell };
            // A `changed` row reports a fill, which is for the matcher to reproduce.
            if row.action == "created" && !deletions.contains(&stamp(&row)) {
                // A sell at price zero is a market order.
                let price = Ticks((row.price as u32).max((side == Side::Sell).into()));
                let (client_id, tif) = (ClientOrderId(row.id), TimeInForce::GoodTillCancel);
                let lots = Lots(satoshis(row.volume));
                prices.insert(row.id, price);
                let order = Order { client_id, market, side, price, lots, tif, reduce_only: false };
                self.send(side, price, Op::place(order)).await?;
            } else if row.action == "deleted"
                && let Some(price) = prices.remove(&row.id)
            {
                self.send(side, price, Op::cancel(ClientOrderId(row.id))).await?;
            }
        }
        self.flush().await
    }
}

fn satoshis(coins: f64) -> u64 {
    (coins * 1e8).round() as u64
}

fn read<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let rows = csv::Reader::from_path(path).and_then(|mut file| file.deserialize().collect());
    rows.with_context(|| format!("cannot read {}", path.display()))
}

async fn fills(client: &Client) -> Result<Vec<Fill>> {
    let stream = Stream::Account(client.key().context("no key")?.account);
    let (_, Reply::StreamEnd(end)) = client.query(Query::StreamEnd(stream)).await? else {
        bail!("bad reply")
    };
    let (mut updates, mut fills) = (client.subscribe(stream, Some(0)).await?, Vec::new());
    while updates.cursor() < end {
        if let (_, StreamItem::Update(update)) = updates.next().await? {
            fills.extend(update.events.into_iter().filter_map(|event| match event {
                Event::Filled(fill) => Some(*fill),
                _ => None,
            }));
        }
    }
    Ok(fills)
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    let (operator, config) = (args.connect.connect_operator().await?, args.connect.config()?);
    // A tick is a dollar and a lot a satoshi, which scales money by 100 and changes no match.
    let name = format!("REPLAY-{}", operator.markets().await?.len());
    let spec = MarketSpec { name, tick_value: 1, lot_decimals: 8, terms: MarketTerms::default() };
    let Event::MarketListed(market) =
        operator.admin(Admin::ListMarket { spec, mark: Ticks(78_000) }).await?
    else {
        bail!("no market was listed");
    };
    // The recording is in the order in which things happened.
    operator.admin(Admin::HoldTakers { market, holds: false }).await?;
    // Bitstamp lets an order rest however little is left of it.
    operator
        .admin(Admin::SetGuards(Guards { funding_depth: Atoms(1), ..Guards::default() }))
        .await?;
    let open = async || {
        let (mut key, deposit) = (KeyFile::generate(AccountId::VENUE), Atoms(1 << 70));
        let opened =
            operator.admin(Admin::OpenAccount { owners: vec![key.public()], deposit }).await?;
        let Event::AccountOpened(account) = opened else { bail!("no account was opened") };
        key.account = account;
        Client::connect(&config, Some(&key)).await
    };
    let (batches, reach, rejected) = Default::default();
    let mut replay = Replay { clients: [open().await?, open().await?], batches, reach, rejected };
    replay.run(market, read(&args.orders)?).await?;

    let (buys, sells) = (fills(&replay.clients[0]).await?, fills(&replay.clients[1]).await?);
    let id = |fill: &Fill| fill.client_id.unwrap_or_default().0;
    let pairs = buys.iter().zip(&sells);
    let ours: BTreeSet<Match> =
        pairs.map(|(buy, sell)| (id(buy), id(sell), buy.price.0, buy.lots.0)).collect();
    let as_match =
        |it: TradeRow| (it.buy_order_id, it.sell_order_id, it.price as u32, satoshis(it.amount));
    let theirs: BTreeSet<Match> = read(&args.trades)?.into_iter().map(as_match).collect();
    for (whose, only) in
        [("Bitstamp", theirs.difference(&ours)), ("Kestrel", ours.difference(&theirs))]
    {
        for (buy, sell, price, lots) in only {
            println!(
                "only {whose}: buy {buy}, sell {sell}, {} at {price}",
                Scale::places(8).format(*lots)
            );
        }
    }
    let same = ours.intersection(&theirs).count();
    println!("{same} of {} trades are the same; Kestrel made {}", theirs.len(), ours.len());
    println!("rejected orders: {:?}", replay.rejected);
    Ok(())
}
