//! A bot on Hyperliquid's Rust SDK. It keeps its books from the feeds.

use anyhow::{Result, bail};
use hyperliquid_rust_sdk::*;
use serde_json::json;
use std::{collections::BTreeMap, time::Duration};
use tokio::io::{AsyncBufReadExt, BufReader, stdin};

const COIN: &str = "ETH";

/// The SDK's constructors take only three fixed addresses. This one connects to none.
async fn info_client(url: &str) -> Result<InfoClient> {
    let mut info = InfoClient::with_reconnect(None, Some(BaseUrl::Localhost)).await?;
    info.http_client.base_url = url.into();
    Ok(info)
}

async fn exchange_client(url: &str, private_key: &str) -> Result<ExchangeClient> {
    let info = info_client(url).await?;
    let meta = info.meta().await?;
    let coin_to_asset = meta.universe.iter().map(|it| it.name.clone()).zip(0..).collect();
    let (http_client, wallet) = (info.http_client, private_key.parse()?);
    Ok(ExchangeClient { http_client, wallet, meta, vault_address: None, coin_to_asset })
}

async fn obey(exchange: &ExchangeClient, line: &str) -> Result<ExchangeResponseStatus> {
    let asset = COIN.into();
    Ok(match Vec::from_iter(line.split(' '))[..] {
        ["buy", size, price] => {
            let order = ClientOrderRequest {
                asset,
                is_buy: true,
                reduce_only: false,
                limit_px: price.parse()?,
                sz: size.parse()?,
                cloid: None,
                order_type: ClientOrder::Limit(ClientLimit { tif: "Gtc".into() }),
            };
            exchange.order(order, None).await?
        }
        ["cancel", oid] => {
            exchange.cancel(ClientCancelRequest { asset, oid: oid.parse()? }, None).await?
        }
        _ => bail!("unknown command {line}"),
    })
}

/// The SDK refuses a whole answer for one missing field.
async fn try_every_read(info: &InfoClient, address: &str) -> Result<()> {
    let user = address.parse()?;
    info.user_states(vec![user]).await?;
    info.user_token_balances(user).await?;
    info.user_fees(user).await?;
    info.open_orders(user).await?;
    info.user_fills(user).await?;
    info.user_funding_history(user, 0, None).await?;
    info.query_referral_state(user).await?;
    for past in info.historical_orders(user).await? {
        info.query_order_by_oid(user, past.order.oid).await?;
    }
    info.spot_meta_and_asset_contexts().await?;
    info.all_mids().await?;
    info.funding_history(COIN.into(), 0, None).await?;
    info.recent_trades(COIN.into()).await?;
    let now = info.l2_snapshot(COIN.into()).await?.time;
    info.candles_snapshot(COIN.into(), "1m".into(), 0, now).await?;
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    env_logger::init();
    let [_, url, address, private_key] = &Vec::from_iter(std::env::args())[..] else {
        bail!("it needs a URL, an address and a private key")
    };
    let (mut info, exchange) = (info_client(url).await?, exchange_client(url, private_key).await?);
    let (user, (sender, mut messages)) = (address.parse()?, tokio::sync::mpsc::unbounded_channel());
    for feed in [
        Subscription::OrderUpdates { user },
        Subscription::UserFills { user },
        Subscription::UserEvents { user },
        Subscription::UserFundings { user },
        Subscription::UserNonFundingLedgerUpdates { user },
        Subscription::Notification { user },
        Subscription::WebData2 { user },
        Subscription::AllMids,
        Subscription::L2Book { coin: COIN.into() },
        Subscription::Trades { coin: COIN.into() },
        Subscription::ActiveAssetCtx { coin: COIN.into() },
        Subscription::Candle { coin: COIN.into(), interval: "1m".into() },
    ] {
        info.subscribe(feed, sender.clone()).await?;
    }
    let (mut orders, mut fills) = (BTreeMap::new(), BTreeMap::new());
    let mut commands = BufReader::new(stdin()).lines();
    let mut ticks = tokio::time::interval(Duration::from_millis(500));
    loop {
        tokio::select! {
            biased;
            line = commands.next_line() => match line? {
                Some(line) => println!("{line}: {:?}", obey(&exchange, &line).await),
                None => return Ok(()),
            },
            Some(message) = messages.recv() => match message {
                Message::OrderUpdates(it) => {
                    orders.extend(it.data.into_iter().map(|it| (it.order.oid, it)));
                }
                Message::UserFills(it) => {
                    fills.extend(it.data.fills.into_iter().map(|it| (it.tid, (it.oid, it.sz, it.px))));
                }
                _ => {}
            },
            _ = ticks.tick() => match (try_every_read(&info, address).await, info.user_state(user).await) {
                (Ok(()), Ok(state)) => {
                    let open = orders.values().filter(|it| it.status == "open").map(|it| &it.order);
                    let books = json!({
                        "orders": Vec::from_iter(open.map(|it| (it.oid, &it.sz, &it.limit_px))),
                        "fills": Vec::from_iter(fills.values()),
                        "position": state.asset_positions.first().map_or("0", |it| &it.position.szi),
                    });
                    println!("BOOKS {books}");
                }
                failed => println!("{failed:?}"),
            },
        }
    }
}
