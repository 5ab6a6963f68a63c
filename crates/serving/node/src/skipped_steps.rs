//! What changes for customers when a venue skips releases: those steps of the changelog that its state shows.

use anyhow::{Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use kestrel_disk::Disk;
use kestrel_log::Position;
use kestrel_types::*;
use std::{cell::RefCell, collections::BTreeMap, sync::Arc};

const ASKED_AT_ONCE: usize = 64;
const HOUR: Millis = Millis(3_600_000);

/// Reads a venue's state, be it a running one or a backup.
pub trait Ask: AsyncFn(Query) -> Result<Reply> {}

impl<T: AsyncFn(Query) -> Result<Reply>> Ask for T {}

macro_rules! ask {
    ($ask:expr, $query:expr, $reply:pat => $value:expr) => {
        match $ask($query).await? {
            $reply => $value,
            _ => bail!("the venue answered another question"),
        }
    };
}

/// [`affected`], for a folder whose log ends at `end`. It takes a replay.
pub(crate) fn affected_in(disk: Arc<dyn Disk>, end: &Position) -> Result<Vec<String>> {
    let (threads, at) = (crate::replica::load_threads(), end.cursor);
    let (mut machine, _) =
        kestrel_replica::replay_to_end(disk, threads, [end.index; 3], &mut |_, _| {})?;
    // A log may end anywhere, and a machine answers only between blocks.
    let seal = at.settling.map(|(boundary, _)| Entry::Seal { boundary, calls: 0 });
    let close = Entry::Close { block: BlockNumber(at.block.0 + 1), time: at.time };
    seal.iter().chain([&close]).for_each(|entry| _ = machine.apply(entry));
    let machine = RefCell::new(machine);
    let ask = async |query| Ok(machine.borrow_mut().query(&query)?.1);
    tokio::runtime::Builder::new_current_thread().build()?.block_on(affected(&ask, at.rules))
}

/// One line for each account, market or setting that the newest rules treat otherwise than `active`.
pub async fn affected(ask: &impl Ask, active: Rules) -> Result<Vec<String>> {
    if active.limits_families() {
        return Ok(Vec::new());
    }
    let accounts = directory(ask).await?;
    if !active.has_sub_accounts() {
        let mut lines = Vec::from_iter(accounts.iter().filter_map(owners_wallet));
        lines.extend(funding(ask).await?);
        return Ok(lines);
    }
    let caps = Caps {
        markets: ask!(ask, Query::Markets, Reply::Markets(it) => it),
        values: ask!(ask, Query::Fund, Reply::Fund(it) => it.position_caps),
    };
    let customers = accounts.iter().filter(|it| it.program.is_none());
    let checks = stream::iter(customers).map(|it| of_account(ask, it.id, &caps));
    checks.buffered(ASKED_AT_ONCE).try_concat().await
}

async fn directory(ask: &impl Ask) -> Result<Vec<AccountSummary>> {
    let mut all = Vec::<AccountSummary>::new();
    loop {
        let from_slot = all.last().map_or(0, |last| last.id.slot() as u32 + 1);
        match ask!(ask, Query::Directory { from_slot }, Reply::Directory(it) => it) {
            page if page.is_empty() => return Ok(all),
            page => all.extend(page),
        }
    }
}

fn owners_wallet(account: &AccountSummary) -> Option<String> {
    let has_one = account.owners.iter().any(|it| matches!(it, PublicKey::Address(_)));
    has_one.then(|| {
        format!("account {} has an owner's wallet, which could then withdraw over HTTP", account.id)
    })
}

async fn funding(ask: &impl Ask) -> Result<Option<String>> {
    let interval = ask!(ask, Query::Venue, Reply::Venue(it) => it.limits.funding_interval);
    Ok((interval != HOUR).then(|| {
        format!("funding is paid every {interval} ms, and its rate would become one for each hour")
    }))
}

async fn of_account(ask: &impl Ask, account: AccountId, caps: &Caps) -> Result<Vec<String>> {
    let AccountProfile { ceilings, sub_accounts, .. } =
        ask!(ask, Query::Profile(account), Reply::Profile(it) => it);
    let mut lines = Vec::from_iter(ceilings.ops_per_block_max.map(|most| {
        format!("account {account} may send {most} operations a block, so its ladders would need fewer levels than that")
    }));
    if sub_accounts.is_empty() {
        return Ok(lines);
    }
    let mut positions = ask!(ask, Query::Account(account), Reply::Account(it) => it.positions);
    for (sub_account, _) in sub_accounts {
        positions
            .extend(ask!(ask, Query::Account(sub_account), Reply::Account(it) => it.positions));
        if ask!(ask, Query::Memory(sub_account), Reply::Memory(it) => it.used) > 0 {
            lines.push(format!(
                "the programs of sub-account {sub_account} would share the free memory of account {account}"
            ));
        }
    }
    lines.extend(caps.passed_by(&positions).map(|market| {
        format!(
            "account {account} and its sub-accounts together pass the cap on positions in {market}"
        )
    }));
    Ok(lines)
}

/// Both lists are in the markets' order.
struct Caps {
    markets: Vec<MarketInfo>,
    values: Vec<Option<Atoms>>,
}

impl Caps {
    /// The markets in which these positions pass a cap on either side.
    fn passed_by(&self, positions: &[PositionInfo]) -> impl Iterator<Item = &str> {
        let mut sides = BTreeMap::<usize, [i128; 2]>::new();
        for it in positions {
            let ([long, short], lots) =
                (sides.entry(it.market.0.into()).or_default(), i128::from(it.lots.0));
            *long += lots.max(0);
            *short += (-lots).max(0);
        }
        sides.into_iter().filter_map(|(place, [long, short])| {
            let (MarketInfo { spec, mark, .. }, lots) = (&self.markets[place], long.max(short));
            let value = lots * i128::from(mark.0) * i128::from(spec.tick_value);
            let has_too_many_lots = lots > spec.terms.position_max.0.into();
            let is_worth_too_much = self.values[place].is_some_and(|cap| value > cap.0);
            (has_too_many_lots || is_worth_too_much).then_some(&*spec.name)
        })
    }
}
