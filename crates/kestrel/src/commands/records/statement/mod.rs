//! `kestrel statement`: an account's days, as lines that lead from one equity to the next.
//!
//! - `days` finds a period's blocks, and `holdings` follows an account through them and values it at the `marks`.
//! - `walk` gets one account's records from a gateway. `pass` reads everybody's from a store, each into a `ledger`.
//! - `sheet` words the lines, and `folder` keeps the files.

mod days;
mod folder;
mod holdings;
mod ledger;
mod marks;
mod pass;
mod retaken;
mod sheet;
mod walk;

use super::*;
use crate::output::money;
use days::{Days, Period};
use folder::{Folder, Totals};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use kestrel_client::ConnectArgs;
use pass::Pass;
use sheet::{Form, Sheet};
use std::io::{IsTerminal, Write};
use std::{cell::RefCell, path::PathBuf};
use walk::Walk;

const NO_MARKS: &str = "the records lack that day's marks and balances, which begin with rules 3, or \
                        some of its blocks; `kestrel records show` lists what they have of it";
/// A walk writes its text out once it has this much.
const TEXT_BYTES: usize = 64 << 10;

#[derive(clap::Args)]
pub struct StatementArgs {
    /// The account [default: the key's]
    account: Option<AccountId>,
    /// The day in UTC, as 2027-01-31 [default: today, so far]
    #[arg(long, value_parser = parse_day, conflicts_with_all = ["from", "to"])]
    day: Option<Millis>,
    /// The first day of a period
    #[arg(long, value_name = "DAY", value_parser = parse_day)]
    from: Option<Millis>,
    /// The period's last day, which is included [default: today, so far]
    #[arg(long, value_name = "DAY", value_parser = parse_day, requires = "from")]
    to: Option<Millis>,
    /// Write one for the account, and one for each of its sub-accounts
    #[arg(long, requires = "out")]
    family: bool,
    /// For the operator: write one for every account that held or moved anything
    #[arg(long, requires = "out", conflicts_with_all = ["account", "family"])]
    all: bool,
    /// The store that `--all` reads: a folder, or s3://BUCKET/PREFIX [default: that of `kestrel up`]
    #[arg(long, value_name = "PLACE", requires = "all")]
    records: Option<Location>,
    /// Write files to this new or empty folder: ACCOUNT.csv, or with --json ACCOUNT.jsonl
    #[arg(long, value_name = "FOLDER")]
    out: Option<PathBuf>,
    /// Print CSV
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    common: Plain,
}

impl StatementArgs {
    fn form(&self) -> Form {
        if self.common.output.is_json() {
            Form::Json
        } else if self.csv || self.out.is_some() {
            Form::Csv
        } else {
            Form::Table
        }
    }

    /// It shows only on a terminal, and not among a statement's lines.
    fn progress(&self) -> Result<ProgressBar> {
        if self.out.is_none() && std::io::stdout().is_terminal() {
            return Ok(ProgressBar::hidden());
        }
        let style = ProgressStyle::with_template("{wide_bar} {percent}%, {eta} left {msg}")?;
        Ok(ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear))
    }
}

/// The kinds of records that move an account's money, or check it.
fn kinds_that_count() -> RecordKinds {
    use RecordKind::*;
    RecordKinds::ALL.without(&[Receipt, Key, Action, Custody, CustodyStep, Removal])
}

/// What all statements of one command share.
struct Job<'a> {
    client: &'a Client,
    markets: &'a Markets,
    period: Period,
    progress: ProgressBar,
    /// The accounts whose statements could not be written.
    failed: RefCell<Vec<AccountId>>,
}

impl Job<'_> {
    /// Writes an account's statement through `write_out`, and then checks it.
    async fn walk(
        &self,
        client: &Client,
        account: AccountId,
        sheet: &mut Sheet,
        mut write_out: impl FnMut(&mut Sheet) -> Result<()>,
    ) -> Result<()> {
        let mut walk = Walk::new(client, self.markets, account, Default::default(), None);
        let mut reached = self.period.blocks[0].number;
        let mut advance = |block: BlockId| {
            self.progress.inc(block.number.0 - std::mem::replace(&mut reached, block.number).0);
        };
        let each = |sheet: &mut Sheet, block| {
            advance(block);
            if sheet.text.len() < TEXT_BYTES { Ok(()) } else { write_out(sheet) }
        };
        walk.write(&self.period, sheet, each).await?;
        advance(self.period.blocks[1]);
        write_out(sheet)?;
        walk.check(&self.period).await
    }

    /// A statement that does not reconcile is reported, and holds up no other.
    async fn write_file(&self, client: &Client, account: AccountId, folder: &Folder) -> Result<()> {
        let mut sheet = Sheet::new(folder.form);
        match self.walk(client, account, &mut sheet, |sheet| folder.append(account, sheet)).await {
            Ok(()) => {
                folder.totals.update(|it| Totals { through_gateway: it.through_gateway + 1, ..it });
                folder.complete(account, &mut sheet)
            }
            Err(error) if error.is::<ClientError>() || error.is::<std::io::Error>() => Err(error),
            Err(error) => {
                self.progress.suspend(|| remark!("Account {account} has no statement: {error:#}"));
                self.failed.borrow_mut().push(account);
                folder.discard(account)
            }
        }
    }

    /// The block in which the last round of balances began before this one, or else the first of all.
    async fn last_round_before(&self, block: BlockId) -> Result<BlockId> {
        let kinds = RecordKinds::of(&[RecordKind::Balance]);
        let all = RecordsQuery::new(Subject::Account(AccountId::VENUE), kinds);
        let past = Some(RecordPlace::before(block));
        let query = RecordsQuery { past, newest_first: true, limit: 1, ..all };
        let found = self.client.records(&query).await?.records.pop();
        Ok(found.map_or(BlockId::FIRST, |it| it.place.block))
    }

    fn expect_walks(&self, accounts: usize) {
        let [start, end] = self.period.blocks.map(|it| it.number.0);
        self.progress.set_length((end - start) * accounts as u64);
    }
}

async fn family_of(master: AccountId, client: &Client) -> Result<Vec<AccountId>> {
    let profile = ask!(client, Query::Profile(master), Reply::Profile(it) => it);
    if let Some(own) = profile.master {
        bail!("account {master} is a sub-account; name its master, {own}");
    }
    Ok([master].into_iter().chain(profile.sub_accounts.iter().map(|it| it.0)).collect())
}

pub async fn run(args: StatementArgs) -> Result<()> {
    let connect = &args.common.connect;
    let client =
        &if args.all { connect.connect_operator().await? } else { connect.connect().await? };
    let account = if args.all { AccountId::VENUE } else { account_or_own(args.account, client)? };
    let head = client.query(Query::StreamEnd(Stream::Account(account))).await?.0;
    ensure!(ask!(client, Query::Rules, Reply::Rules(it) => it).keeps_ledger(), NO_MARKS);
    let markets = &Markets::load(client).await?;

    let market = markets.0.first().map(|it| Subject::Market(it.id));
    let subjects = market.into_iter().chain([Subject::Account(account)]).collect();
    let today = Millis(head.time.0 / DAY_MS * DAY_MS);
    let [first, last] = [args.from, args.to].map(|it| it.or(args.day).unwrap_or(today));
    let period = Days { client, subjects, head }.period(first, last).await?;
    if period.so_far.is_some() && args.out.is_some() {
        remark!("The period is not over, so these statements end at {}.", time_text(period.to));
    }
    let job =
        Job { client, markets, period, progress: args.progress()?, failed: RefCell::default() };

    let Some(out) = args.out.clone() else {
        job.expect_walks(1);
        let print =
            |sheet: &mut Sheet| Ok(std::io::stdout().write_all(&std::mem::take(&mut sheet.text))?);
        return job.walk(client, account, &mut Sheet::new(args.form()), print).await;
    };
    let accounts = if args.family { family_of(account, client).await? } else { vec![account] };
    let folder = Folder::create(out.clone(), args.form())?;
    if args.all {
        Pass::run(&job, &folder, store_of(args.records, &connect.config()?)?).await?;
    } else {
        job.expect_walks(accounts.len());
        let is_masters_key = client.key().is_some_and(|key| key.account == account);
        for member in accounts {
            let own = if is_masters_key && member != account {
                &ConnectArgs { as_account: Some(member), ..connect.clone() }.connect().await?
            } else {
                client
            };
            job.write_file(own, member, &folder).await?;
        }
    }
    job.progress.finish_and_clear();
    let totals = folder.totals.get();
    args.common.output.print(&totals, || {
        let [opening, closing] = [totals.opening_equity, totals.closing_equity].map(money);
        let (count, out) = (totals.statements, out.display());
        format!("wrote {count} statements to {out}, which open at {opening} and close at {closing} in all")
    })?;
    let failed = job.failed.into_inner().len();
    ensure!(failed == 0, "{failed} accounts have no statement, for the reasons above");
    Ok(())
}
