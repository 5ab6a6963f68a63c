//! An account's money and positions, as `clearinghouseState`.

use super::Answer;
use crate::error::{ApiError, Result};
use crate::json::{Fields, Object, object};
use crate::shapes::{self, money};
use crate::{Caller, Hex, venue::ask};
use kestrel_exchange::value_at_liquidation;
use kestrel_types::*;
use serde::Serialize;
use std::collections::BTreeMap;

/// An account and its funding are two reads, between which a position can open.
const READS_MAX: usize = 4;

#[derive(Clone, Copy, Default)]
struct Summary {
    equity: Atoms,
    /// The positions' value, long or short.
    gross: Atoms,
    /// The same, with shorts negative.
    net: Atoms,
    margin: Atoms,
}

impl Summary {
    fn json(self) -> impl Serialize {
        object! {
            "accountValue": money(self.equity),
            "totalNtlPos": money(self.gross),
            "totalRawUsd": money(self.equity - self.net),
            "totalMarginUsed": money(self.margin),
        }
    }
}

/// None unless the caller may read all of the account.
async fn funding(caller: &Caller, user: Hex<20>) -> Result<Option<BTreeMap<MarketId, Funded>>> {
    let Some(account) = wholly_shown(caller, user).await? else { return Ok(None) };
    let (_, funded) = ask!(caller.api.venue, Query::Funded(account), Reply::Funded(it) => it)?;
    Ok(Some(funded.into_iter().collect()))
}

/// None unless the caller may read all of the account, and that owes something.
async fn owed(caller: &Caller, user: Hex<20>, shown: &AccountInfo) -> Result<Option<Atoms>> {
    let venue = &caller.api.venue;
    // An account that owes can withdraw nothing, which spares most reads a query.
    if shown.withdrawable > Atoms::ZERO || !venue.rules().await?.pulls_debtors_quotes() {
        return Ok(None);
    }
    let Some(account) = wholly_shown(caller, user).await? else { return Ok(None) };
    let (_, owed) = ask!(venue, Query::Owed(account), Reply::Owed(it) => it)?;
    Ok((owed > Atoms::ZERO).then_some(owed))
}

async fn wholly_shown(caller: &Caller, user: Hex<20>) -> Result<Option<AccountId>> {
    match caller.account(user).await {
        Err(ApiError::Hidden) => Ok(None),
        other => other,
    }
}

async fn read(
    caller: &Caller,
    user: Hex<20>,
) -> Result<(Millis, AccountInfo, BTreeMap<MarketId, Funded>)> {
    let venue = &caller.api.venue;
    for _ in 0..READS_MAX {
        // Liquidation prices depend on terms, which can change.
        let (found, funded, _) = tokio::try_join!(
            caller.shown_account(user),
            funding(caller, user),
            venue.recent_markets()
        )?;
        let (time, account) =
            found.map_or_else(|| (venue.time(), <_>::default()), |it| (it.0.time, it.1));
        let mut held = account.positions.iter().filter(|it| it.lots != NetLots::ZERO);
        if funded.as_ref().is_none_or(|funded| held.all(|it| funded.contains_key(&it.market))) {
            return Ok((time, account, funded.unwrap_or_default()));
        }
    }
    Err(ApiError::Busy)
}

pub async fn state(caller: &Caller, user: Hex<20>) -> Result<Answer> {
    let (venue, (time, account, funded)) = (&caller.api.venue, read(caller, user).await?);
    let markets = venue.listings(account.positions.iter().map(|it| it.market)).await?;
    let mut cross =
        Summary { equity: account.equity, margin: account.initial_margin, ..Summary::default() };
    let (mut all, mut positions) = (cross, Vec::new());
    for position in &account.positions {
        let net = position.cost + position.unrealised;
        let own_equity = position.isolated_equity();
        for summary in
            [Some(&mut all), own_equity.is_none().then_some(&mut cross)].into_iter().flatten()
        {
            summary.gross += Atoms(net.0.abs());
            summary.net += net;
            summary.equity += own_equity.unwrap_or_default();
            summary.margin += own_equity.unwrap_or_default();
        }
        if position.lots != NetLots::ZERO {
            let paid = funded.get(&position.market).map(|it| {
                object! {
                    "allTime": money(-it.all_time),
                    "sinceOpen": money(-it.since_open),
                    "sinceChange": money(-it.since_change),
                }
            });
            let position =
                position_json(&markets.get(position.market)?.spec, &account, position, own_equity);
            positions.push(
                object! {"type": "oneWay", "position": position.and("cumFunding", Some(paid))},
            );
        }
    }
    Ok(Answer::of(
        object! {
            "marginSummary": all.json(),
            "crossMarginSummary": cross.json(),
            "crossMaintenanceMarginUsed": money(account.maintenance_margin),
            "withdrawable": money(account.withdrawable),
            "assetPositions": positions,
            "time": time,
        }
        .and("kestrelOwed", owed(caller, user, &account).await?.map(money)),
    ))
}

fn position_json(
    spec: &MarketSpec,
    account: &AccountInfo,
    position: &PositionInfo,
    own_equity: Option<Atoms>,
) -> Object<impl Fields> {
    let net = position.cost + position.unrealised;
    let unit_price = |value| shapes::unit_price(spec, value, position.lots.0.unsigned_abs());
    let margin =
        |value: Atoms| value.0.unsigned_abs().div_ceil(position.leverage.max(1).into()) as i128;
    object! {
        "coin": &spec.name,
        "szi": shapes::size(spec, position.lots.0),
        "entryPx": unit_price(position.cost),
        "positionValue": money(Atoms(net.0.abs())),
        "unrealizedPnl": money(position.unrealised),
        "returnOnEquity": shapes::rate(position.unrealised.0 * 1_000_000 / margin(position.cost).max(1)),
        "leverage": leverage(position.leverage, Some(position)),
        "maxLeverage": spec.terms.leverage_max,
        "marginUsed": money(own_equity.unwrap_or(Atoms(margin(net)))),
        "liquidationPx": value_at_liquidation(spec, account, position).map(unit_price),
        "kestrelUnpaidFunding": money(position.funding),
    }
}

fn leverage(value: u16, position: Option<&PositionInfo>) -> impl Serialize + use<> {
    let raw = position.and_then(|it| Some(money(it.isolated? + it.funding - it.cost)));
    object! {"type": if raw.is_some() { "isolated" } else { "cross" }, "value": value}
        .and("rawUsd", raw)
}

/// The account's leverage in a market, and how much more it has the margin to buy and to sell at the mark.
pub async fn asset_data(caller: &Caller, user: Hex<20>, coin: &str) -> Result<Answer> {
    let (venue, id) = (&caller.api.venue, caller.api.venue.listing(coin).await?.id);
    let account = async {
        let Some(account) = caller.account(user).await? else { return Ok(Default::default()) };
        let largest = Query::LargestTrades { account, market: id };
        tokio::try_join!(
            async { Ok(ask!(venue, Query::Account(account), Reply::Account(it) => it)?.1) },
            async { Ok(ask!(venue, largest, Reply::LargestTrades(it) => it)?.1) }
        )
    };
    let ((account, trades), markets) = tokio::try_join!(account, venue.recent_markets())?;
    let MarketInfo { spec, mark, .. } = markets.get(id).or(Err(ApiError::Busy))?;
    let stake = account.positions.iter().find(|it| it.market == id);
    let times = stake.map_or(spec.terms.leverage_max, |it| it.leverage);
    Ok(Answer::of(object! {
        "user": user,
        "coin": &spec.name,
        "leverage": leverage(times, stake),
        "maxTradeSzs": trades.map(|(lots, _)| shapes::size(spec, lots.0)),
        "availableToTrade": trades.map(|(_, margin)| money(margin)),
        "markPx": shapes::price(spec, *mark),
    }))
}

/// Its maker protection, in the words that set it.
pub async fn protections(caller: &Caller, user: Hex<20>) -> Result<Answer> {
    let all = match caller.account(user).await? {
        Some(account) => {
            ask!(caller.api.venue, Query::Maker(account), Reply::Maker(it) => it.protections)?.1
        }
        None => Vec::new(),
    };
    let row = |(asset, it, is_frozen): (_, Protection, _)| {
        object! {
            "asset": asset,
            "windowMs": it.window,
            "size": it.size.map(money),
            "net": it.net.map(money),
            "freezeMs": it.freeze,
            "isFrozen": is_frozen,
        }
    };
    Ok(Answer::of(Vec::from_iter(all.into_iter().map(row))))
}

/// The venue counts operations within a block, and a read is as of a close. Volume earns none.
pub async fn rate_limit(caller: &Caller, user: Hex<20>) -> Result<Answer> {
    let limits = match caller.account(user).await? {
        Some(id) => ask!(caller.api.venue, Query::Maker(id), Reply::Maker(it) => it.limits)?.1,
        None => AccountLimits::default(),
    };
    Ok(Answer::of(object! {
        "cumVlm": money(Atoms::ZERO),
        "nRequestsUsed": 0,
        "nRequestsCap": limits.ops_per_block_max,
        "nRequestsSurplus": 0,
    }))
}
