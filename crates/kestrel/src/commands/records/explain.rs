//! `kestrel records explain`. No gateway gives out a counterparty, so this reads the store itself.

use super::*;
use crate::output::{facts, money, or_dash, word};
use kestrel_records::{Location, Records, Row, Store};

#[derive(clap::Args)]
pub struct ExplainArgs {
    /// A market's name or number
    market: String,
    /// The trade's number, which each of its fills shows
    trade: TradeSeq,
    /// A replica's records: a folder, or s3://BUCKET/PREFIX [default: those of `kestrel up`]
    #[arg(long, value_name = "PLACE")]
    records: Option<Location>,
    #[command(flatten)]
    common: Plain,
}

#[derive(serde::Serialize)]
struct Party {
    account: AccountId,
    fill: Fill,
    /// Its own request that traded, unless its order was resting or the venue acted.
    request: Option<RequestId>,
    /// What else the block did to its money.
    transfers: Vec<Event>,
}

#[derive(serde::Serialize)]
struct Explanation {
    block: BlockId,
    time: Millis,
    /// At the closes before and after the trade.
    marks: [Option<Ticks>; 2],
    parties: Vec<Party>,
    /// The call that made the trade, and its sender.
    call: Option<(AccountId, Receipt)>,
}

pub async fn run(args: ExplainArgs) -> Result<()> {
    let (cluster, client) =
        (args.common.connect.config()?, args.common.connect.connect_guest().await?);
    let markets = Markets::load(&client).await?;
    let (market, trade) = (markets.find(&args.market)?.id, args.trade);
    let place =
        args.records.unwrap_or_else(|| Location::Folder(cluster.dir.join("replica-1.records")));
    let find = move || {
        let records = Records::of_latest_history(Store::new(&place, &hex::encode(cluster.id))?)?;
        let missing = "the store has no such trade; one takes about 15 s to get there";
        let block = records.block_of_trade(market, trade)?.context(missing)?;
        records.rows_in(block..block.next())
    };
    let rows = tokio::task::spawn_blocking(find).await??;
    let mut explanation = explain(&rows, |fill| (fill.market, fill.trade) == (market, trade))?;
    let marks = latest_marks(&client, market, (explanation.block, Millis(u64::MAX)), 2).await?;
    let earlier = marks.iter().find(|(block, _)| *block < explanation.block);
    explanation.marks = [earlier, marks.first()].map(|it| it.map(|(_, marked)| marked.mark));
    args.common.output.print(&explanation, || text(&explanation, market, &markets))
}

/// `rows` are all of one block.
fn explain(rows: &[Row], is_it: impl Fn(&Fill) -> bool) -> Result<Explanation> {
    let Recorded { place, time, .. } = rows.first().context("the block has no record")?.record;
    let mut found =
        Explanation { block: place.block, time, marks: [None; 2], parties: Vec::new(), call: None };
    for row in rows {
        let Subject::Account(account) = row.subject else { continue };
        match &row.record.event {
            Event::Filled(fill) if is_it(fill) => {
                let own =
                    rows.iter().filter(|it| it.subject == row.subject).map(|it| &it.record.event);
                let transfers =
                    own.filter(|it| matches!(it, Event::Transfer { .. })).cloned().collect();
                found.parties.push(Party {
                    account,
                    fill: **fill,
                    request: row.request,
                    transfers,
                });
            }
            Event::Receipt(receipt) if receipt.fills.iter().any(|(_, fill)| is_it(fill)) => {
                found.call = Some((account, (**receipt).clone()));
            }
            _ => {}
        }
    }
    Ok(found)
}

fn text(it: &Explanation, market: MarketId, markets: &Markets) -> String {
    let [before, after] =
        it.marks.map(|mark| or_dash(mark.map(|mark| markets.price(market, mark))));
    let mut parts = vec![facts([
        (
            "block",
            format!("{} ({}) at {}", it.block.number, word(it.block.lane), time_text(it.time)),
        ),
        ("mark", format!("{before} before the block, {after} after it")),
    ])];
    for Party { account, fill, request, transfers } in &it.parties {
        let filled = describe(&Event::Filled((*fill).into()), markets);
        let rest = format!(
            "realised {}, with {} left open",
            money(fill.realised),
            markets.size(market, fill.lots_left.0)
        );
        parts.push(facts([(&format!("account {account}"), filled), ("", rest)]));
        let sent = request.map(|id| {
            format!("by request {} of session {} under key {}", id.seq, id.session, id.key)
        });
        let more = sent.into_iter().chain(transfers.iter().map(|event| describe(event, markets)));
        parts.extend(more.map(|line| facts([("", line)])));
    }
    if let Some((sender, Receipt { call, program, .. })) = &it.call {
        parts.push(facts([(
            "call",
            format!("{call}, from account {sender} to program {}", or_dash(*program)),
        )]));
    }
    parts.join("\n")
}
