//! `kestrel records explain`. No gateway gives out a counterparty, so this reads the store itself.

use super::*;
use crate::output::{facts, money, or_dash, word};
use kestrel_records::{Records, Row};

#[derive(clap::Args)]
pub struct ExplainArgs {
    /// A market's name or number
    market: String,
    #[command(flatten)]
    trade: super::trade_name::TradeName,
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
    /// What else the trade did to its money.
    transfers: Vec<Event>,
}

#[derive(serde::Serialize)]
struct Explanation {
    block: BlockId,
    time: Millis,
    /// At the closes before and after the trade.
    marks: [Option<Ticks>; 2],
    /// The mark at which it was made, if it was a liquidation.
    #[serde(skip_serializing_if = "Option::is_none")]
    liquidation_mark: Option<Ticks>,
    parties: Vec<Party>,
    /// The call that made the trade, and its sender.
    call: Option<(AccountId, Receipt)>,
}

pub async fn run(args: ExplainArgs) -> Result<()> {
    let (cluster, client) =
        (args.common.connect.config()?, args.common.connect.connect_guest().await?);
    let markets = Markets::load(&client).await?;
    let listing = markets.find(&args.market)?;
    let (market, numbers) = (listing.id, args.trade.numbers(listing)?);
    let store = store_of(args.records, &cluster)?;
    let find = move || {
        let records = Records::of_latest_history(store)?;
        for trade in numbers {
            if let Some(block) = records.block_of_trade(market, trade)? {
                return Ok((trade, records.rows_in(block..block.next())?));
            }
        }
        anyhow::bail!(
            "the store has no such trade; one takes about 15 s to get there, and old ones may have moved to --cold-records"
        )
    };
    let (trade, rows) = tokio::task::spawn_blocking(find).await??;
    let fund = match ask!(client, Query::Rules, Reply::Rules(it) => it) >= Rules(4) {
        true => ask!(client, Query::Fund, Reply::Fund(it) => it).account,
        false => None,
    };
    let mut explanation =
        explain(&rows, fund, |fill| (fill.market, fill.trade) == (market, trade))?;
    for (mark, end) in
        explanation.marks.iter_mut().zip([explanation.block, explanation.block.next()])
    {
        *mark = latest_marks(&client, market, end, 1).await?.pop().map(|it| it.1.mark);
    }
    if explanation.parties.iter().any(|it| it.fill.kind.is_liquidation()) {
        let own = rows.into_iter().filter(|row| row.subject == Subject::Market(market));
        let marks = own.flat_map(|row| match row.record.event {
            Event::Marked(marks) => marks.into_vec(),
            _ => Vec::new(),
        });
        let in_block = Marked::at_trade(&Vec::from_iter(marks), trade);
        explanation.liquidation_mark = in_block.or(explanation.marks[1]);
    }
    args.common.output.print(&explanation, || text(&explanation, market, &markets))
}

/// The funding that the fill in row `at` paid, and what a liquidation cost or earned after its last
/// fill. The block may hold any number of other requests and calls of the same account.
fn transfers_around(rows: &[Row], at: usize, fill: &Fill) -> Vec<Event> {
    use TransferReason::*;
    let own = |row: &&Row| row.subject == rows[at].subject;
    let reason = |row: &Row| match row.record.event {
        Event::Transfer { reason, .. } => Some(reason),
        _ => None,
    };
    let is_funding = |row: &&Row| matches!(reason(row), Some(Funding(market) | FundingPaid { market, .. }) if market == fill.market);
    let is_alike = |row: &&Row| matches!(&row.record.event, Event::Filled(it) if (it.market, it.kind) == (fill.market, fill.kind));
    let is_forced = |row: &Row| {
        matches!(&row.record.event, Event::Filled(it)
            if (it.market, it.trade, it.client_id) == (fill.market, fill.trade, None))
    };
    let is_liquidation = rows.iter().any(is_forced);
    let is_its_cost = |row: &&Row| {
        is_liquidation
            && matches!(reason(row), Some(LiquidationFee(_) | LiquidationReward(_) | Insurance))
    };
    let before = rows[..at].last().filter(own).filter(is_funding);
    let after = rows[at..].iter().take_while(own).skip_while(is_alike).take_while(is_its_cost);
    before.into_iter().chain(after).map(|row| row.record.event.clone()).collect()
}

/// `rows` are all of one block. The `fund` gets one transfer for all that block's liquidations.
fn explain(
    rows: &[Row],
    fund: Option<AccountId>,
    is_it: impl Fn(&Fill) -> bool,
) -> Result<Explanation> {
    let Recorded { place, time, .. } = rows.first().context("the block has no record")?.record;
    let mut found = Explanation {
        block: place.block,
        time,
        marks: [None; 2],
        liquidation_mark: None,
        parties: Vec::new(),
        call: None,
    };
    for (at, row) in rows.iter().enumerate() {
        let Subject::Account(account) = row.subject else { continue };
        match &row.record.event {
            Event::Filled(fill) if is_it(fill) => {
                let mut transfers = transfers_around(rows, at, fill);
                let is_sum = |it: &Event| RecordKind::of(it) == Some(RecordKind::Insurance);
                transfers.retain(|it| Some(account) != fund || !is_sum(it));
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
    let forced =
        it.liquidation_mark.map(|it| format!("; {} at the liquidation", markets.price(market, it)));
    let forced = forced.unwrap_or_default();
    let mut parts = vec![facts([
        (
            "block",
            format!("{} ({}) at {}", it.block.number, word(it.block.lane), time_text(it.time)),
        ),
        ("mark", format!("{before} before the block, {after} after it{forced}")),
    ])];
    for Party { account, fill, request, transfers } in &it.parties {
        let filled = describe(&Event::Filled((*fill).into()), markets);
        let rest = format!(
            "realised {}, with {} left open",
            money(fill.realised),
            markets.size(market, fill.lots_left.0)
        );
        parts.push(facts([(&*format!("account {account}"), filled), ("", rest)]));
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

#[cfg(test)]
mod tests {
    use super::*;
    use TransferReason::*;

    fn transfer(amount: i128, reason: TransferReason) -> Event {
        Event::Transfer { amount: Atoms(amount).into(), reason }
    }

    /// What is listed for a trade among one account's events.
    fn transfers_of(trade: u64, events: Vec<Event>) -> Vec<Event> {
        transfers_with(None, trade, events)
    }

    fn transfers_with(fund: Option<AccountId>, trade: u64, events: Vec<Event>) -> Vec<Event> {
        let row = |event| {
            let record = Recorded { place: RecordPlace::default(), time: Millis(0), event };
            Row {
                subject: Subject::Account(AccountId(9)),
                record,
                request: None,
                counterparty: None,
            }
        };
        let rows = Vec::from_iter(events.into_iter().map(row));
        explain(&rows, fund, |fill| fill.trade.0 == trade).unwrap().parties.remove(0).transfers
    }

    fn fill(trade: u64, kind: FillKind) -> Event {
        let client_id = (kind == FillKind::Taker).then_some(ClientOrderId(1));
        let blank: Fill = codec::decode(&[0; 11]).unwrap();
        Event::Filled(Fill { client_id, trade: TradeSeq(trade), kind, ..blank }.into())
    }

    #[test]
    fn a_trade_lists_only_the_transfers_that_it_caused() {
        let funding = transfer(-3, Funding(MarketId(0)));
        let call = |trade| [transfer(50, Program(AccountId(9))), fill(trade, FillKind::Taker)];
        let mut calls = Vec::from_iter((1..=450).flat_map(call));
        calls.insert(1, funding.clone());
        assert_eq!(transfers_of(1, calls.clone()), [funding]);
        assert_eq!(transfers_of(200, calls), []);

        let fee = transfer(-7, LiquidationFee(MarketId(0)));
        let fills = [1, 2].map(|trade| fill(trade, FillKind::Liquidated));
        let block = [&[transfer(5, Deposit)], &fills[..], &[fee.clone(), transfer(5, Deposit)]];
        assert_eq!(transfers_of(1, block.concat()), [fee]);

        let takeover = vec![fill(1, FillKind::Takeover), transfer(4_950, Insurance)];
        assert_eq!(transfers_with(Some(AccountId(9)), 1, takeover), []);
    }
}
