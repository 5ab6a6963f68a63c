//! `kestrel statement`: an account's day, as lines that lead from one equity to the next.

use super::holdings::{Holdings, Unsettled};
use super::*;
use crate::commands::ask;
use crate::output::{Output, describe_reason, money, table, word};

const COLUMNS: [&str; 9] =
    ["time", "block", "kind", "market", "detail", "realised", "fee", "change", "equity"];

#[derive(clap::Args)]
pub struct StatementArgs {
    /// The account [default: the key's]
    account: Option<AccountId>,
    /// The day in UTC, as 2027-01-31 [default: today, so far]
    #[arg(long, value_parser = parse_day)]
    day: Option<Millis>,
    /// Print CSV
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    common: Plain,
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
                let detail =
                    format!("{} {size} at {price}, {}, trade {trade}", word(side), word(kind));
                let (market, change) = (Some(markets.name(market)), realised - fee);
                Self { market, detail, realised: Some(realised), fee: Some(fee), change, ..line }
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
                    Program(_) | LiquidationReward(_) => (None, describe_reason(reason, markets)),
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

/// A busy maker's day has millions of lines, so only a table waits for all of them.
enum Sheet {
    Table(Vec<[String; 9]>),
    Csv(Box<csv::Writer<std::io::Stdout>>),
    Json(Output),
}

struct Printer {
    sheet: Sheet,
    equity: Atoms,
}

impl Printer {
    fn new(args: &StatementArgs, equity: Atoms) -> Result<Self> {
        let sheet = if args.csv {
            let mut writer = csv::Writer::from_writer(std::io::stdout());
            writer.write_record(COLUMNS)?;
            Sheet::Csv(writer.into())
        } else if args.common.output.is_json() {
            Sheet::Json(args.common.output)
        } else {
            Sheet::Table(Vec::new())
        };
        Ok(Self { sheet, equity })
    }

    fn add(&mut self, mut line: Line) -> Result<()> {
        self.equity += line.change;
        line.equity = self.equity;
        match &mut self.sheet {
            Sheet::Table(rows) => rows.push(line.cells()),
            Sheet::Json(output) => output.print(&line, String::new)?,
            Sheet::Csv(writer) => {
                // A spreadsheet would run a name that begins like a formula.
                line.market
                    .iter_mut()
                    .filter(|it| it.starts_with(['=', '+', '-', '@']))
                    .for_each(|it| it.insert(0, '\''));
                writer.write_record(line.cells())?;
            }
        }
        Ok(())
    }

    fn finish(self, output: Output) -> Result<()> {
        match self.sheet {
            Sheet::Table(rows) => output.print(&(), || table(COLUMNS, rows)),
            Sheet::Csv(mut writer) => Ok(writer.flush()?),
            Sheet::Json(_) => Ok(()),
        }
    }
}

/// Walks through one account's records up to one block, so that all figures are of one moment.
struct Walk<'a> {
    client: &'a Client,
    markets: &'a Markets,
    account: AccountId,
    head: BlockId,
    holdings: Holdings,
    past: Option<RecordPlace>,
}

impl Walk<'_> {
    /// Goes on to the last record before a time, and shows each to `each`.
    async fn until(
        &mut self,
        end: Millis,
        mut each: impl FnMut(&Recorded) -> Result<()>,
    ) -> Result<()> {
        use RecordKind::*;
        let kinds = [
            Fill,
            Funding,
            Deposit,
            Withdrawal,
            Insurance,
            LiquidationFee,
            LiquidationReward,
            Program,
            Gas,
            Balance,
        ];
        let all = RecordsQuery::new(Subject::Account(self.account), RecordKinds::of(&kinds));
        loop {
            let query = RecordsQuery { past: self.past, ..all.clone() };
            let page = page(self.client, &query).await?;
            for record in &page.records {
                if record.time >= end || record.place.block > self.head {
                    return Ok(());
                }
                self.holdings.add(record, self.markets)?;
                self.past = Some(record.place);
                each(record)?;
            }
            if page.next.is_none() {
                return Ok(());
            }
        }
    }

    async fn unsettled(&self, to: Millis) -> Result<Option<Unsettled>> {
        self.holdings.unsettled(self.client, self.markets, (self.head, to)).await
    }

    fn begin_at(&mut self, record: &Recorded) {
        if let Event::Balance(balance) = &record.event {
            (self.holdings, self.past) = (Holdings::of(balance), Some(record.place));
        }
    }

    /// Whether the records are whole from a day's first close, which repeats every listing.
    async fn has_the_round_of(&self, day: Millis) -> Result<bool> {
        let all = RecordsQuery::new(Subject::Market(MarketId(0)), RecordKinds::ALL);
        let query = RecordsQuery { from: day, to: day + Millis(DAY_MS - 1), limit: 1, ..all };
        let RecordsPage { records, whole_since, .. } = page(self.client, &query).await?;
        Ok(records.first().is_some_and(|first| {
            let is_listing = matches!(&first.event, Event::Marked(it) if it[0].spec.is_some());
            is_listing && whole_since.is_none_or(|since| since <= first.time)
        }))
    }

    /// Goes to a day's start, from the balance before it or from the account's opening. Where the
    /// records do not reach that, it goes to the day's own balance. Gives the time reached.
    async fn open(&mut self, day: Millis) -> Result<(Millis, Unsettled)> {
        let all = RecordsQuery::new(
            Subject::Account(self.account),
            RecordKinds::of(&[RecordKind::Balance]),
        );
        let eve = Millis(day.0.saturating_sub(1));
        let before = RecordsQuery { to: eve, newest_first: true, limit: 1, ..all.clone() };
        let before = page(self.client, &before).await?;
        let start = before.records.first();
        start.into_iter().for_each(|record| self.begin_at(record));
        let short = before.whole_since.filter(|since| start.is_none_or(|it| it.time < *since));
        if start.is_some() || short.is_none() {
            say_if_short(short);
            self.until(day, |_| Ok(())).await?;
            if let Some(unsettled) = self.unsettled(eve).await? {
                return Ok((day, unsettled));
            }
        }
        let own = RecordsQuery { from: day, to: day + Millis(DAY_MS - 1), limit: 1, ..all };
        let Some(first) = page(self.client, &own).await?.records.pop() else {
            ensure!(self.has_the_round_of(day).await?, NO_MARKS);
            // That round passed the account by, so it was opened later.
            (self.holdings, self.past) = (Holdings::default(), None);
            return Ok((day, Unsettled::default()));
        };
        eprintln!(
            "The statement begins at {}, with the first balance in the records.",
            time_text(first.time)
        );
        self.begin_at(&first);
        Ok((first.time, self.unsettled(first.time).await?.context(NO_MARKS)?))
    }
}

const NO_MARKS: &str = "that day is from before the records had marks and balances, which begin with \
                        rules 3; `kestrel records show` lists what they have of it";

pub async fn run(args: StatementArgs) -> Result<()> {
    let client = args.common.connect.connect().await?;
    let account = account_or_own(args.account, &client)?;
    let head = client.query(Query::StreamEnd(Stream::Account(account))).await?.0;
    ensure!(ask!(client, Query::Rules, Reply::Rules(it) => it).keeps_ledger(), NO_MARKS);
    let day = args.day.unwrap_or(Millis(head.time.0 / DAY_MS * DAY_MS));
    ensure!(day <= head.time, "that day has yet to begin");
    let (markets, last) = (Markets::load(&client).await?, day + Millis(DAY_MS - 1));
    let (holdings, past) = Default::default();
    let mut walk =
        Walk { client: &client, markets: &markets, account, head: head.id, holdings, past };

    let (from, opening) = walk.open(day).await?;
    let mut printer =
        Printer::new(&args, walk.holdings.collateral + opening.unrealised + opening.funding)?;
    printer.add(Line::summary(from, "opening", Atoms::ZERO))?;
    let each =
        |record: &Recorded| Line::of(record, &markets).map_or(Ok(()), |line| printer.add(line));
    walk.until(last + Millis(1), each).await?;
    let (to, closing) = (last.min(head.time), walk.unsettled(last).await?.context(NO_MARKS)?);
    printer.add(Line::summary(to, "unrealised", closing.unrealised - opening.unrealised))?;
    printer.add(Line::summary(to, "unpaid-funding", closing.funding - opening.funding))?;
    let block = (head.time <= last).then_some(head.id.number);
    printer.add(Line { block, ..Line::summary(to, "closing", Atoms::ZERO) })?;
    printer.finish(args.common.output)
}
