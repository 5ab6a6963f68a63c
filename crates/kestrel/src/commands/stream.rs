//! Commands that read the numbered streams.

use super::*;
use crate::output::{describe, word};
use kestrel_client::{ClientError, ReadError};

/// How far back a stream is shown when no cursor is given.
const RECENT_ITEMS: u64 = 1_000;

#[derive(clap::Subcommand)]
pub enum StreamCommand {
    /// Show an account's fills
    Fills(AccountStream),
    /// Show everything that happened to an account
    Events(AccountStream),
    /// Show a market's trades
    Trades(MarketStream),
    /// Show the changes to a market's book
    Deltas(MarketStream),
}

#[derive(clap::Args)]
pub struct AccountStream {
    /// The account [default: the key's]
    account: Option<AccountId>,
    #[command(flatten)]
    range: Range,
}

#[derive(clap::Args)]
pub struct MarketStream {
    /// A market's name or number
    market: String,
    #[command(flatten)]
    range: Range,
}

#[derive(clap::Args)]
struct Range {
    /// Start after the item with this number. With the time of its block, as `--json` gives it, a
    /// cursor that a rollback has lost is refused [default: 1,000 before the end, if that is kept]
    #[arg(long, value_name = "NUMBER[@TIME]")]
    after: Option<StreamCursor>,
    /// Go on printing as more arrives
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    common: Plain,
}

pub async fn run(command: StreamCommand) -> Result<()> {
    match command {
        StreamCommand::Fills(args) => {
            account(args, |event| matches!(event, Event::Filled(_))).await
        }
        StreamCommand::Events(args) => account(args, |_| true).await,
        StreamCommand::Trades(args) => market(args, Stream::Trades).await,
        StreamCommand::Deltas(args) => market(args, Stream::Book).await,
    }
}

async fn account(args: AccountStream, wanted: fn(&Event) -> bool) -> Result<()> {
    let client = args.range.common.connect.connect().await?;
    let stream = Stream::Account(account_or_own(args.account, &client)?);
    print(&client, &Markets::load(&client).await?, stream, args.range, wanted).await
}

async fn market(args: MarketStream, stream: fn(MarketId) -> Stream) -> Result<()> {
    let client = args.range.common.connect.connect_guest().await?;
    let markets = Markets::load(&client).await?;
    print(&client, &markets, stream(markets.find(&args.market)?.id), args.range, |_| true).await
}

async fn print(
    client: &Client,
    markets: &Markets,
    stream: Stream,
    range: Range,
    wanted: fn(&Event) -> bool,
) -> Result<()> {
    #[derive(serde::Serialize)]
    struct Json<'a> {
        block: BlockHead,
        item: &'a StreamItem,
    }
    let end = ask!(client, Query::StreamEnd(stream), Reply::StreamEnd(end) => end);
    let after = match range.after {
        Some(cursor) => client.check_cursor(stream, cursor).await.map(|()| cursor.after)?,
        None => {
            let (after, count) = oldest_recent(client, stream, end).await?;
            if count < RECENT_ITEMS.min(end) {
                kestrel_net::remark!(
                    "Items up to {after} are left out, as the archive lacks some of them. \
                     `kestrel records show` has every fill and payment."
                );
            }
            after
        }
    };
    // A cursor that is refused must be so even if there is nothing to wait for.
    if after > end {
        client.query(Query::History { stream, after, limit: 1 }).await?;
    }
    let mut subscription = client.subscribe(stream, Some(after)).await?;
    while range.follow || subscription.cursor() < end {
        let warn = || kestrel_net::remark!("This stream is still catching up with the venue.");
        let (block, mut item) = subscription.next_or_warn(warn).await?;
        if let StreamItem::Update(update) = &mut item {
            update.events.retain(|event| wanted(event));
            if update.events.is_empty() {
                continue;
            }
        }
        range.common.output.print(&Json { block, item: &item }, || {
            let place = format!("{:>6}  block {}  ", item.place().1, block.id.number);
            let lines = lines(&item, markets).into_iter().map(|line| format!("{place}{line}"));
            lines.collect::<Vec<_>>().join("\n")
        })?;
    }
    Ok(())
}

/// A cursor up to [`RECENT_ITEMS`] back that the archive can still serve, and how far back.
async fn oldest_recent(client: &Client, stream: Stream, end: u64) -> Result<(u64, u64)> {
    let mut count = RECENT_ITEMS.min(end);
    while count > 0 {
        // Only a restore leaves a gap in the numbers.
        let after = match end < HistoryId::above(0).floor() {
            true => end - count,
            false => {
                ask!(client, Query::CursorBefore { stream, count }, Reply::StreamEnd(it) => it)
                    .min(end)
            }
        };
        match client.query(Query::History { stream, after, limit: 1 }).await {
            Err(ClientError::Read(ReadError::Query(QueryError::TooOld))) => count /= 2,
            _ => return Ok((after, count)),
        }
    }
    Ok((end, 0))
}

fn lines(item: &StreamItem, markets: &Markets) -> Vec<String> {
    let terms = |market, price, lots: Lots| {
        format!("{} at {}", markets.size(market, lots.0), markets.price(market, price))
    };
    match item {
        StreamItem::Update(update) => {
            update.events.iter().map(|it| describe(it, markets)).collect()
        }
        StreamItem::Trade(trade) => {
            vec![format!(
                "{} {}",
                word(trade.taker_side),
                terms(trade.market, trade.price, trade.lots)
            )]
        }
        StreamItem::Book(delta) => [("bid", &delta.bids), ("ask", &delta.asks)]
            .into_iter()
            .flat_map(|(side, levels)| levels.iter().map(move |level| (side, level)))
            .map(|(side, level)| format!("{side} {}", terms(delta.market, level.price, level.lots)))
            .collect(),
    }
}
