//! Checks a file of markets.

use super::sheet::{Columns, Row};
use super::*;
use crate::commands::admin::{TermsArgs, listing};
use kestrel_exchange::Exchange;
use std::collections::BTreeMap;

const COLUMNS: Columns = Columns {
    required: &["name", "lot_decimals", "tick", "mark"],
    optional: &[
        "leverage_max",
        "maintenance",
        "backstop",
        "liquidation_fee",
        "maker_fee",
        "taker_fee",
        "position_max",
    ],
    texts: &["name"],
};

pub async fn check(client: &Client, sheet: &SheetArgs) -> Result<Vec<Numbered<Item>>> {
    let (rows, listed) = (sheet.read(&COLUMNS)?, client.markets().await?);
    // The venue's own rules judge each row, in an exchange that has only its markets.
    let mut trial = Exchange::new(Millis::ZERO);
    listed.iter().for_each(|it| _ = list(&mut trial, &it.spec, it.mark));
    let mut lines = BTreeMap::new();
    let mut check = |line, row: Row| {
        let (spec, mark) = read(&row)?;
        if let Some(first) = lines.insert(spec.name.clone(), line) {
            bail!("line {first} has the same name");
        }
        let found = listed.iter().find(|it| it.spec.name == spec.name);
        match found {
            Some(it) => ensure!(
                is_listed_as(&it.spec, &spec, &row)?,
                "it is listed with another lot, tick or terms"
            ),
            None if mangled::names_totals(&spec.name) => {
                bail!("it looks like a row of totals. Delete it, or else use `kestrel admin list`")
            }
            None => list(&mut trial, &spec, mark).map_err(|why| explain(why, &spec, mark))?,
        }
        let (name, number) = (spec.name.clone(), found.map(|it| it.id.0.into()));
        Ok(Item::new(name, number, Op::Admin(Admin::ListMarket { spec, mark }.into())))
    };
    Ok(rows.into_iter().map(|(line, row)| (line, row.and_then(|it| check(line, it)))).collect())
}

/// A row that leaves the margin rates to the venue accepts those that the market has.
fn is_listed_as(listed: &MarketSpec, read: &MarketSpec, row: &Row) -> Result<bool> {
    let terms = MarketTerms {
        maintenance: row.rate("maintenance", parse_rate)?.unwrap_or(listed.terms.maintenance),
        backstop: row.rate("backstop", parse_rate)?.unwrap_or(listed.terms.backstop),
        ..read.terms
    };
    Ok(*listed == MarketSpec { terms, ..read.clone() })
}

fn read(row: &Row) -> Result<(MarketSpec, Ticks)> {
    fn whole<T: TryFrom<i128>>(text: &str) -> Result<T> {
        Ok(Scale::places(0).parse(text)?)
    }
    let text = |it: &str| Ok(it.to_owned());
    let terms = TermsArgs {
        leverage_max: row.optional("leverage_max", whole)?,
        maintenance: row.rate("maintenance", parse_rate)?,
        backstop: row.rate("backstop", parse_rate)?,
        liquidation_fee: row.rate("liquidation_fee", parse_rate)?,
        maker_fee: row.rate("maker_fee", parse_rate)?,
        taker_fee: row.rate("taker_fee", parse_rate)?,
        position_max: row.optional("position_max", text)?,
    };
    let (tick, mark) = (row.number("tick", text)?, row.number("mark", text)?);
    listing(row.name("name")?.into(), row.number("lot_decimals", whole)?, [&tick, &mark], terms)
}

fn list(trial: &mut Exchange, spec: &MarketSpec, mark: Ticks) -> Result<(), Reject> {
    let (action, mut out) = (Admin::ListMarket { spec: spec.clone(), mark }, Default::default());
    trial.apply(AccountId::VENUE, &Op::Admin(action.into()), &mut out);
    match out.events.first() {
        Some(&(_, Event::Rejected { reason, .. })) => Err(reason),
        _ => Ok(()),
    }
}

fn explain(why: Reject, spec: &MarketSpec, mark: Ticks) -> anyhow::Error {
    let renamed = MarketSpec { name: "A".into(), ..spec.clone() };
    anyhow::Error::msg(match why {
        Reject::AlreadyInUse => "its name looks like another market's",
        Reject::SettingOutOfRange
            if list(&mut Exchange::new(Millis::ZERO), &renamed, mark) == Err(why) =>
        {
            "its terms are out of range. They need 0 < backstop ≤ maintenance ≤ 1 / leverage_max, \
             fees of at most 10%, no rebate above the taker's fee, and a position_max of 1 to 2^40 lots"
        }
        Reject::SettingOutOfRange => {
            "a name has up to 32 ASCII characters, with a letter, no space and no leading dash"
        }
        _ => return why.into(),
    })
}
