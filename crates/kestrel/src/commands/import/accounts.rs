//! Checks a file of accounts.

use super::sheet::{Columns, Row};
use super::*;
use crate::commands::key::{check_is_a_wallets, parse_public_key, public_text};
use crate::output::describe_moved;
use std::collections::HashMap;

const COLUMNS: Columns = Columns {
    required: &["reference", "owner"],
    optional: &["deposit", "fee_tier"],
    texts: &["reference", "owner"],
};
const OWNERS_MAX: usize = 16;
const QUESTIONS_AT_ONCE: usize = 64;

pub async fn check(
    client: &Client,
    cluster: &[u8],
    sheet: &SheetArgs,
) -> Result<Vec<Numbered<Item>>> {
    let (mut references, mut keys) = (HashMap::new(), HashMap::new());
    let fees = client.fees(None).await?;
    let mut read_once = |line, row: Row| {
        let opening = Opening::read(&row, &fees, cluster)?;
        if let Some(first) = references.insert(opening.reference.clone(), line) {
            bail!("line {first} has the same reference");
        }
        match opening.owners.iter().find_map(|owner| keys.insert(*owner, line)) {
            Some(first) => bail!("line {first} has the same owner"),
            None => Ok(opening),
        }
    };
    let rows = sheet.read(&COLUMNS)?.into_iter();
    let rows =
        Vec::from_iter(rows.map(|(line, row)| (line, row.and_then(|it| read_once(line, it)))));
    mangled::check_all_digits_are_there(references.keys().map(Reference::as_str))?;
    ensure!(client.rules().await?.has_references(), QueryError::RulesNotActive);

    let accounts = client.directory().await?;
    let owned = accounts.iter().flat_map(|it| it.owners.iter().map(|owner| (*owner, it.id)));
    let owned = &HashMap::from_iter(owned);
    let (mut progress, mut items) = (Progress::new("checked", rows.len()), Vec::new());
    let check = async |(line, row): Numbered<Opening>| {
        let first = match &row {
            Ok(it) => client.movement(AccountId::VENUE, it.reference.clone()).await?,
            Err(_) => None,
        };
        let tier = match (&row, &first) {
            (Ok(it), Some(first)) if it.tier != FeeTier(0) => {
                ask!(client, Query::Fees(Some(first.account)), Reply::Fees(it) => it.tier)
            }
            _ => FeeTier(0),
        };
        anyhow::Ok((line, row.and_then(|it| it.check(first, tier, owned))))
    };
    let mut checked = stream::iter(rows).map(check).buffered(QUESTIONS_AT_ONCE);
    while let Some(item) = checked.next().await {
        items.push(item.context("cannot check the file, so nothing was changed")?);
        progress.count_one();
    }
    refuse_taken_tiers(client, &mut items).await?;
    Ok(items)
}

/// Tier 0 is that of an account which an interrupted run has only opened, but also of one that the
/// operator has put there since. Only the records tell the two apart.
async fn refuse_taken_tiers(client: &Client, items: &mut [Numbered<Item>]) -> Result<()> {
    let unsure = |it: &Item| it.number.filter(|_| it.repeat && it.new_tier.is_some());
    let rows = items.iter_mut().filter_map(|(_, it)| Some((unsure(it.as_ref().ok()?)?, it)));
    let mut rows = HashMap::<_, _>::from_iter(rows);
    let actions = RecordKinds::of(&[RecordKind::Action]);
    let mut query = RecordsQuery::new(Subject::Account(AccountId::VENUE), actions);
    while !rows.is_empty() {
        let page = client.records(&query).await;
        let page = page.context("cannot check the fee tiers, so nothing was changed")?;
        for record in page.records {
            if let Event::Administered(action) = record.event
                && let Admin::SetFeeTier { account, .. } = *action
                && let Some(row) = rows.remove(&account.0)
            {
                *row = Err(anyhow::anyhow!("its account is in fee tier 0 by now"));
            }
        }
        let Some(next) = page.next else { break };
        query.past = Some(next);
    }
    Ok(())
}

struct Opening {
    reference: Reference,
    owners: Vec<PublicKey>,
    deposit: Atoms,
    tier: FeeTier,
}

impl Opening {
    fn read(row: &Row, fees: &FeesInfo, cluster: &[u8]) -> Result<Self> {
        let owners = row.text("owner")?.split_whitespace().map(parse_public_key);
        let owners = owners.collect::<Result<Vec<_>>>().context("in `owner`")?;
        ensure!(owners.len() <= OWNERS_MAX, "it has over {OWNERS_MAX} owners");
        owners.iter().try_for_each(|it| check_is_a_wallets(*it, cluster))?;
        let deposit = row.optional("deposit", parse_money)?.unwrap_or_default();
        let amounts = Atoms::ZERO..=kestrel_exchange::AMOUNT_MAX;
        ensure!(amounts.contains(&deposit), "`deposit` is negative, or too large");
        let tier = row.optional("fee_tier", |it| {
            fees::check_tier(FeeTier(Scale::places(0).parse(it)?), fees)
        })?;
        Ok(Self {
            reference: row.name("reference")?.parse()?,
            owners,
            deposit,
            tier: tier.unwrap_or_default(),
        })
    }

    /// `first` is what has run under its reference, and `has` is that account's tier.
    fn check(
        self,
        first: Option<Moved>,
        has: FeeTier,
        owned: &HashMap<PublicKey, AccountId>,
    ) -> Result<Item> {
        let Self { reference, owners, deposit, tier } = self;
        ensure!([FeeTier(0), tier].contains(&has), "its account is in fee tier {has} by now");
        // A spreadsheet may have changed a reference since an earlier run, as by dropping its zeros.
        let taken = owners.iter().find_map(|owner| Some((*owner, owned.get(owner)?)));
        let movement = Movement { reference, funds: Funds::OpenAccount { owners, deposit } };
        match (&first, taken) {
            (Some(first), _) => {
                ensure!(
                    first.movement == movement,
                    "it differs from what ran before: {}",
                    describe_moved(first)
                )
            }
            (None, Some((owner, account))) => bail!(
                "{} already owns account {account}; `admin open-account` can open another for it",
                public_text(owner)
            ),
            (None, None) => ensure!(!movement.reference.is_reserved(), "its reference is reserved"),
        }
        let (name, number) = (movement.reference.to_string(), first.map(|it| it.account.0));
        let new_tier = (tier != has).then_some(tier);
        Ok(Item { new_tier, ..Item::new(name, number, Op::Move(movement.into())) })
    }
}
