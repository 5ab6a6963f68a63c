//! A stand-in oracle, and gentle simulated trading. Both carry on through outages.

use super::{Sandbox, patience::patiently, stock};
use crate::commands::ask;
use anyhow::Result;
use kestrel_client::Client;
use kestrel_examples::{Load, vault};
use kestrel_types::*;
use rand::{random_bool, random_range};
use std::time::Duration;
use tokio::time::{MissedTickBehavior, interval};

const QUOTES_PER_SIDE: u32 = 10;

/// Repeats `step` for ever. A failed step, as in a failover, is simply skipped.
async fn every(period: Duration, step: impl AsyncFn() -> Result<()>) -> Result<()> {
    let mut ticks = interval(period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        _ = step().await;
    }
}

/// Keeps every mark price fresh, and lets them wander if asked.
pub async fn oracle(
    sandbox: &Sandbox,
    wander: bool,
) -> Result<impl Future<Output = Result<()>> + use<>> {
    let oracle = sandbox.client(sandbox.cluster.config().oracle_key()).await?;
    let publish = async move || {
        let next = |it: &MarkInfo| {
            // Repeating the mark would take back a crash that somebody has set by hand.
            let price = it.jump.unwrap_or(it.mark).0;
            let step = if wander { price / 4_000 } else { 0 };
            (it.market, Ticks((price - step).saturating_add(random_range(0..=2 * step))))
        };
        let marks = ask!(oracle, Query::Marks, Reply::Marks(it) => it.markets);
        oracle.run(Op::SetPrices(marks.iter().map(next).collect())).await?;
        Ok(())
    };
    // A resumed venue's marks are stale, and would reject the first orders.
    _ = publish().await;
    Ok(every(Duration::from_secs(1), publish))
}

/// A maker that quotes every market, a taker that hits it, and a vault that does both.
pub async fn trading(sandbox: &Sandbox) -> Result<impl Future<Output = Result<()>> + use<>> {
    let (maker, taker) = (sandbox.trader(stock::MAKER).await?, sandbox.trader(stock::TAKER).await?);
    Ok(async move {
        let quoting = every(Duration::from_millis(400), async || quote(&maker).await.map(drop));
        let taking = every(Duration::from_millis(250), async || take(&taker).await);
        let calling = every(Duration::from_millis(700), async || {
            let (vault, market) = (stock::TRAFFIC_VAULT, any_market(&maker).await?);
            let cancel = vault::Command::Cancel { market: market.id.0 };
            drop(maker.queue_call(vault::call(vault, cancel, Load::default())).await?);
            let call = stock::requote(vault, &market, random_bool(0.15));
            Ok(maker.queue_call(call).await.map(drop)?)
        });
        tokio::try_join!(quoting, taking, calling).map(drop)
    })
}

/// An order of about `dollars` in value, `ticks` past the mark in the direction that trades.
pub fn order(id: u64, market: &MarketInfo, side: Side, ticks: i64, dollars: u64) -> Order {
    let mark = i64::from(market.mark.0);
    let price = if side == Side::Buy { mark + ticks } else { mark - ticks };
    let lot_value = u64::from(market.mark.0) * u64::from(market.spec.tick_value);
    Order {
        client_id: ClientOrderId(id),
        market: market.id,
        side,
        price: Ticks(price.clamp(1, u32::MAX.into()) as u32),
        lots: Lots((dollars * 10_u64.pow(Atoms::DECIMALS)).div_ceil(lot_value)),
        tif: if ticks > 0 { TimeInForce::ImmediateOrCancel } else { TimeInForce::GoodTillCancel },
        reduce_only: false,
    }
}

/// Replaces the maker's ladders in one request, and returns how many orders that placed.
pub async fn quote(maker: &Client) -> Result<usize> {
    let mut ops = vec![Op::CancelAll { market: None }];
    for market in maker.markets().await? {
        let gap = i64::from(market.mark.0 / 10_000 + 1);
        for (rung, side) in (1..=QUOTES_PER_SIDE).flat_map(|n| [(n, Side::Buy), (n, Side::Sell)]) {
            let (id, ticks) = (ops.len() as u64, -gap * i64::from(rung));
            ops.push(Op::place(order(id, &market, side, ticks, random_range(500..3_000))));
        }
    }
    ops.truncate(REQUEST_OPS_MAX);
    let events = patiently(|| maker.request(ops.clone())).await?.update.events;
    Ok(events.iter().filter(|event| matches!(event, Event::Placed { .. })).count())
}

async fn take(taker: &Client) -> Result<()> {
    let side = if random_bool(0.5) { Side::Buy } else { Side::Sell };
    let market = any_market(taker).await?;
    taker
        .place(order(1, &market, side, (market.mark.0 / 200 + 1).into(), random_range(20..900)))
        .await?;
    Ok(())
}

async fn any_market(client: &Client) -> Result<MarketInfo> {
    let mut markets = client.markets().await?;
    Ok(markets.swap_remove(random_range(0..markets.len())))
}
