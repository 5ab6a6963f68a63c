//! A statement's lines, as a table, CSV or JSON.

use super::{days::Period, holdings::Unsettled, retaken::Retaken, time_text};
use crate::markets::Markets;
use crate::output::{describe_reason, money, table, word};
use anyhow::Result;
use kestrel_types::*;

const COLUMNS: [&str; 9] =
    ["time", "block", "kind", "market", "detail", "realised", "fee", "change", "equity"];
/// A table is for the eye, and has only `detail` for these.
const FILL_COLUMNS: [&str; 8] =
    ["side", "size", "price", "role", "trade", "order_id", "client_id", "tag"];

/// What only a fill's line has. The size and the price are decimals, as an order gives them.
#[derive(Default, serde::Serialize)]
struct Terms {
    side: Option<Side>,
    size: Option<String>,
    price: Option<String>,
    role: Option<FillKind>,
    trade: Option<TradeSeq>,
    order_id: Option<OrderId>,
    client_id: Option<ClientOrderId>,
    tag: Option<String>,
}

impl Terms {
    fn of(fill: &Fill, markets: &Markets) -> Self {
        Self {
            side: Some(fill.side),
            size: Some(markets.size(fill.market, fill.lots.0)),
            price: Some(markets.price(fill.market, fill.price)),
            role: Some(fill.kind),
            trade: Some(fill.trade),
            order_id: fill.order_id,
            client_id: fill.client_id,
            tag: fill.tag.map(OrderTag::to_hex),
        }
    }

    fn cells(self) -> [String; 8] {
        let numbers = [
            self.trade.map(|it| it.0),
            self.order_id.map(|it| it.0),
            self.client_id.map(|it| it.0),
        ];
        let [trade, order_id, client_id] = numbers.map(|it| it.map(|it| it.to_string()));
        let (side, role) = (self.side.map(word), self.role.map(word));
        [side, self.size, self.price, role, trade, order_id, client_id, self.tag]
            .map(Option::unwrap_or_default)
    }
}

#[derive(Default, serde::Serialize)]
struct Line {
    time: Millis,
    block: Option<BlockNumber>,
    kind: String,
    market: Option<String>,
    detail: String,
    realised: Option<Atoms>,
    fee: Option<Atoms>,
    change: Atoms,
    /// The opening equity, plus every change so far.
    equity: Atoms,
    #[serde(flatten)]
    terms: Terms,
}

impl Line {
    fn summary(time: Millis, kind: &str, change: Atoms) -> Self {
        Self { time, kind: kind.into(), change, ..Self::default() }
    }

    /// The line for a record that moves money.
    fn of(record: &Recorded, markets: &Markets) -> Option<Self> {
        use TransferReason::*;
        let (kind, block) = (word(RecordKind::of(&record.event)?), Some(record.place.block.number));
        let line = Self { time: record.time, block, kind, ..Self::default() };
        Some(match record.event {
            Event::Filled(ref fill) => {
                let Fill { market, trade, side, price, lots, kind, fee, realised, .. } = **fill;
                let (size, price) = (markets.size(market, lots.0), markets.price(market, price));
                let detail = format!(
                    "{} {size} at {price}, {}, trade {trade}",
                    word(side),
                    crate::output::fill_word(kind)
                );
                let (market, change) = (Some(markets.name(market)), realised - fee);
                let (realised, fee, terms) = (Some(realised), Some(fee), Terms::of(fill, markets));
                Self { market, detail, realised, fee, change, terms, ..line }
            }
            Event::Transfer { ref amount, reason } => {
                let (market, detail) = match reason {
                    FundingPaid { market, rate, position } => {
                        let rate = decimal::Scale::RATE.format(rate.0);
                        (
                            Some(market),
                            format!("position {}, rate {rate}", markets.size(market, position.0)),
                        )
                    }
                    Funding(market) | LiquidationFee(market) => (Some(market), String::new()),
                    Program(_) | LiquidationReward(_) | Transfer(_) | SubAccount(_) => {
                        (None, describe_reason(reason, markets))
                    }
                    _ => (None, String::new()),
                };
                Self { market: market.map(|it| markets.name(it)), detail, change: **amount, ..line }
            }
            _ => return None,
        })
    }

    fn cells(self) -> [String; 9] {
        let [realised, fee] = [self.realised, self.fee].map(|it| it.map(money).unwrap_or_default());
        let (time, block) =
            (time_text(self.time), self.block.map(|it| it.to_string()).unwrap_or_default());
        let market = self.market.unwrap_or_default();
        [
            time,
            block,
            self.kind,
            market,
            self.detail,
            realised,
            fee,
            money(self.change),
            money(self.equity),
        ]
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Form {
    Table,
    Csv,
    Json,
}

/// One statement as it is written.
pub struct Sheet {
    form: Form,
    /// What has yet to be taken. A busy maker's day has millions of lines, so take it as it comes.
    pub text: Vec<u8>,
    /// Only a table waits for all its lines, since they decide its columns' widths.
    rows: Vec<[String; 9]>,
    opening: Unsettled,
    retaken: Retaken,
    /// At the opening, and after the last line.
    pub equities: [Atoms; 2],
}

impl Sheet {
    pub fn new(form: Form) -> Self {
        let (text, rows, opening, retaken, equities) = Default::default();
        Self { form, text, rows, opening, retaken, equities }
    }

    pub fn open(&mut self, time: Millis, collateral: Atoms, unsettled: Unsettled) -> Result<()> {
        self.opening = unsettled;
        self.equities = [collateral + unsettled.unrealised + unsettled.funding; 2];
        if self.form == Form::Csv {
            self.add_csv(COLUMNS.iter().chain(&FILL_COLUMNS))?;
        }
        self.add(Line::summary(time, "opening", Atoms::ZERO))
    }

    /// Adds a line if the record moves money, or one for each withdrawal that it takes again.
    pub fn add_record(&mut self, record: &Recorded, markets: &Markets) -> Result<()> {
        let shares = self.retaken.shares_of(record);
        let Some(mut line) = Line::of(record, markets) else { return Ok(()) };
        for share in &shares {
            let detail = format!("taken again by a restore under reference {}", share.reference);
            line.change += share.amount;
            self.add(Line {
                detail,
                block: line.block,
                ..Line::summary(line.time, &word(share.kind), -share.amount)
            })?;
        }
        if shares.is_empty() || line.change != Atoms::ZERO { self.add(line) } else { Ok(()) }
    }

    pub fn close(&mut self, period: &Period, unsettled: Unsettled) -> Result<()> {
        let summary = |kind, change| Line::summary(period.to, kind, change);
        self.add(summary("unrealised", unsettled.unrealised - self.opening.unrealised))?;
        self.add(summary("unpaid-funding", unsettled.funding - self.opening.funding))?;
        self.add(Line { block: period.so_far, ..summary("closing", Atoms::ZERO) })?;
        if self.form == Form::Table {
            self.text = (table(COLUMNS, std::mem::take(&mut self.rows)) + "\n").into();
        }
        Ok(())
    }

    fn add(&mut self, mut line: Line) -> Result<()> {
        self.equities[1] += line.change;
        line.equity = self.equities[1];
        match self.form {
            Form::Table => self.rows.push(line.cells()),
            Form::Json => {
                serde_json::to_writer(&mut self.text, &line)?;
                self.text.push(b'\n');
            }
            Form::Csv => {
                // A spreadsheet would run a name that begins like a formula.
                line.market
                    .iter_mut()
                    .filter(|it| it.starts_with(['=', '+', '-', '@']))
                    .for_each(|it| it.insert(0, '\''));
                let terms = std::mem::take(&mut line.terms).cells();
                self.add_csv(line.cells().into_iter().chain(terms))?;
            }
        }
        Ok(())
    }

    /// Keeps no writer, since a pass has a sheet for every account.
    fn add_csv(&mut self, cells: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Result<()> {
        let mut writer = csv::WriterBuilder::new().buffer_capacity(256).from_writer(&mut self.text);
        writer.write_record(cells)?;
        Ok(writer.flush()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_withdrawal_that_a_restore_takes_again_has_its_line() {
        let named = |name: &str, amount| {
            let funds = Funds::RequestWithdrawal {
                amount: Atoms(amount),
                destination: "DE02".parse().unwrap(),
            };
            let movement = Movement { reference: name.parse().unwrap(), funds };
            Event::Moved(
                Moved { movement, account: AccountId(1), block: BlockNumber(1), repeat: false }
                    .into(),
            )
        };
        let sum = |it: i128| Event::Transfer {
            amount: Atoms(-it).into(),
            reason: TransferReason::WithdrawalRequested,
        };
        let blocks = [
            vec![sum(7), named("plain", 7), sum(9), named("another", 9)],
            vec![named("a", 200), named("b", 300), named("c", 400), sum(600)],
            vec![sum(300)],
        ];
        let mut sheet = Sheet::new(Form::Table);
        for (number, events) in (1..).map(BlockNumber).zip(blocks) {
            let place = RecordPlace::before(BlockId { number, lane: Lane::Fast });
            for event in events {
                sheet
                    .add_record(&Recorded { place, time: Millis(0), event }, &Markets(Vec::new()))
                    .unwrap();
            }
        }
        let lines = sheet.rows.iter().map(|it| (it[4].rsplit(' ').next().unwrap(), it[7].clone()));
        let expected = [("", 7), ("", 9), ("a", 200), ("b", 300), ("c", 100), ("", 300)];
        assert_eq!(Vec::from_iter(lines), expected.map(|(detail, it)| (detail, money(Atoms(-it)))));
    }
}
