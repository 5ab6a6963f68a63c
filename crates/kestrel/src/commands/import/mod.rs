//! Lists markets and opens accounts from a file. See `docs/operators/deployment.md`.
//!
//! Every row is checked against the venue before anything is sent. A market is known by its name and
//! an account by its reference, so a second run finds what the first has done, and keeps no notes.

mod accounts;
mod mangled;
mod markets;
mod number;
mod sheet;

use super::*;
use crate::output::{or_dash, table};
use crate::{interrupt::unless_interrupted, sending::InDoubt};
use anyhow::{bail, ensure};
use futures_util::{StreamExt, stream};
use kestrel_net::remark;
use sheet::{Numbered, SheetArgs};
use std::time::{Duration, Instant};

/// Together they open 8,000 accounts a second, which does not hold up a venue that trades.
const ROWS_PER_REQUEST: usize = 200;
const REQUESTS_AT_ONCE: usize = 4;
const BAD_ROWS_SHOWN: usize = 100;

#[derive(clap::Args)]
pub struct ImportArgs {
    /// What the file holds
    #[arg(ignore_case = true)]
    kind: Kind,
    #[command(flatten)]
    sheet: SheetArgs,
    /// Check every row and say what would be added, but change nothing
    #[arg(long)]
    dry_run: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Kind {
    /// The columns name, lot_decimals, tick and mark, and any of the terms that `admin list` takes
    Markets,
    /// The columns reference and owner, and perhaps deposit and fee_tier
    Accounts,
}

/// A row that has passed its checks.
#[derive(serde::Serialize)]
struct Item {
    name: String,
    /// That of its market or account, once there is one.
    number: Option<u32>,
    /// Whether it was there before this run.
    repeat: bool,
    #[serde(skip)]
    op: Op,
    /// The fee tier that its account has yet to be put in.
    #[serde(skip_serializing_if = "Option::is_none")]
    new_tier: Option<FeeTier>,
}

impl Item {
    fn new(name: String, number: Option<u32>, op: Op) -> Self {
        Self { name, number, repeat: number.is_some(), op, new_tier: None }
    }

    /// What was read from its row, for the operator to check.
    fn describe(&self) -> String {
        match &self.op {
            Op::Admin(it) if let Admin::ListMarket { spec, .. } = &**it => {
                let most = spec.sizes().format(spec.terms.position_max.0);
                crate::actions::describe_terms(&spec.terms, most)
            }
            _ => crate::output::money(self.deposit()),
        }
    }

    fn tier_to_set(&self) -> Option<Op> {
        Some(set_tier(AccountId(self.number?), self.new_tier?))
    }

    fn deposit(&self) -> Atoms {
        if let Op::Move(it) = &self.op { it.funds.inflow() } else { Atoms::ZERO }
    }
}

pub async fn run(client: &Client, cluster: &[u8], args: ImportArgs, output: Output) -> Result<()> {
    let (rows, header) = match args.kind {
        Kind::Markets => {
            (markets::check(client, &args.sheet).await?, ["name", "market", "", "terms"])
        }
        Kind::Accounts => (
            accounts::check(client, cluster, &args.sheet).await?,
            ["reference", "account", "", "deposit"],
        ),
    };
    let mut items = all_good(rows)?;
    let tiers = items.iter().filter(|it| it.new_tier.is_some()).count();
    let new = Vec::from_iter(items.iter().filter(|it| !it.repeat));
    let (count, deposits) = (new.len(), Atoms(new.iter().map(|it| it.deposit().0).sum()));
    check_key(client, &items).await?;
    if !args.dry_run {
        let sent = unless_interrupted(add(client, &mut items)).await?;
        sent.ok_or_else(|| InDoubt::harmless("interrupted"))??;
    }
    let added = if args.dry_run { "would be added" } else { "added" };
    output.announce(&items, || {
        let state = |it: &Item| if it.repeat { "already there" } else { added }.to_owned();
        let rows =
            items.iter().map(|it| [it.name.clone(), or_dash(it.number), state(it), it.describe()]);
        let money = match args.kind {
            Kind::Markets => String::new(),
            Kind::Accounts => format!(", with deposits of {}", crate::output::money(deposits)),
        };
        let tiers = match (tiers, args.dry_run) {
            (0, _) => String::new(),
            (_, true) => format!("; {tiers} would be put in a fee tier"),
            (_, false) => format!("; {tiers} put in a fee tier"),
        };
        format!(
            "{}\n{count} {added}{money}; {} already there{tiers}",
            table(header, rows),
            items.len() - count
        )
    })
}

/// The key must be able to do all of it alone. A file is no place for deposits that each wait for approval.
async fn check_key(client: &Client, items: &[Item]) -> Result<()> {
    if !client.rules().await?.has_operator_roles() {
        return Ok(());
    }
    let OperatorsInfo { keys, safeguards, .. } = client.operators().await?;
    let own = keys.iter().find(|it| Some(it.id) == client.key().map(|key| key.id));
    let new = items.iter().filter(|it| !it.repeat);
    let tier = items.iter().find_map(|it| Some(set_tier(AccountId::default(), it.new_tier?)));
    // The rows' operations are all of one kind.
    for op in new.clone().take(1).map(|it| &it.op).chain(&tier) {
        if let (needs @ Needs::OneOf([role, ..]), _) = op.authority(|_| None) {
            ensure!(
                own.is_some_and(|it| needs.are_met_by(&it.roles)),
                "this file needs an operator's key with the {} role, so nothing was changed",
                crate::output::word(role)
            );
        }
    }
    let mut moved = own.map(|it| it.moved_today).unwrap_or_default();
    let (earlier, all) = (moved, new.clone().map(Item::deposit).sum());
    for item in new {
        let [amount, all, earlier] = [item.deposit(), all, earlier].map(crate::output::money);
        ensure!(
            safeguards.is_none_or(|it| it.allow(item.deposit(), moved)),
            "the safeguards ask for {}, so nothing was changed. The first deposit that needs a second key is \
             that of `{}`, for {amount}. The file's come to {all}, and this key has moved {earlier} today. Leave \
             such deposits out of the file, and send them with `kestrel admin deposit`",
            crate::actions::safeguards_text(safeguards),
            item.name
        );
        moved += item.deposit();
    }
    Ok(())
}

fn all_good(rows: Vec<Numbered<Item>>) -> Result<Vec<Item>> {
    let bad =
        Vec::from_iter(rows.iter().filter_map(|(line, row)| Some((line, row.as_ref().err()?))));
    for (line, error) in bad.iter().take(BAD_ROWS_SHOWN) {
        remark!("line {line}: {error:#}");
    }
    ensure!(bad.is_empty(), "{} of {} rows are bad, so nothing was changed", bad.len(), rows.len());
    ensure!(!rows.is_empty(), "the file has no row below its header");
    rows.into_iter().map(|(_, row)| row).collect()
}

fn set_tier(account: AccountId, tier: FeeTier) -> Op {
    Op::Admin(Admin::SetFeeTier { account, tier }.into())
}

/// A tier can be given only once its account has a number.
async fn add(client: &Client, items: &mut [Item]) -> Result<()> {
    send(client, "added", items.iter_mut().filter(|it| !it.repeat).collect(), |it| it.op.clone())
        .await?;
    let tiered = items.iter_mut().filter(|it| it.tier_to_set().is_some());
    let tier = |it: &Item| it.tier_to_set().expect("it has one");
    send(client, "set the fee tiers of", tiered.collect(), tier).await
}

/// Sends them in order, and gives each its number.
async fn send(
    client: &Client,
    verb: &'static str,
    mut items: Vec<&mut Item>,
    op: fn(&Item) -> Op,
) -> Result<()> {
    let mut progress = Progress::new(verb, items.len());
    let requests = items
        .chunks_mut(ROWS_PER_REQUEST)
        .map(async |chunk| (client.request(chunk.iter().map(|it| op(it)).collect()).await, chunk));
    let mut answers = stream::iter(requests).buffered(REQUESTS_AT_ONCE);
    while let Some((ack, chunk)) = answers.next().await {
        let ack = ack.map_err(InDoubt::harmless)?;
        for (item, events) in chunk.iter_mut().zip(ack.update.per_op()) {
            item.number = match &events[0] {
                Event::AccountOpened(account) => Some(account.0),
                Event::MarketListed(market) => Some(market.0.into()),
                Event::Done => item.number,
                other => bail!(
                    "`{}` was {}, as the venue has changed since the file was checked. Other rows \
                     may have been added. Run this again to check the rest",
                    item.name,
                    crate::output::describe(other, &Markets(Vec::new()))
                ),
            };
            progress.count_one();
        }
    }
    Ok(())
}

/// Says how far a long step has come, once a second.
struct Progress {
    verb: &'static str,
    done: usize,
    all: usize,
    told_at: Instant,
}

impl Progress {
    fn new(verb: &'static str, all: usize) -> Self {
        Self { verb, done: 0, all, told_at: Instant::now() }
    }

    fn count_one(&mut self) {
        self.done += 1;
        if self.told_at.elapsed() >= Duration::from_secs(1) {
            self.told_at = Instant::now();
            remark!("{} {} of {}", self.verb, self.done, self.all);
        }
    }
}
