//! Hyperliquid's vault requests, as the standard requests to a fund. See `docs/traders/http-api.md`.

use crate::error::{ApiError, Result, invalid};
use crate::past::page_of;
use crate::shapes::money;
use crate::venue::{Venue, ask};
use crate::{Caller, Hex};
use kestrel_client::{ClientError, Doubt};
use kestrel_types::funds::{FundRequest, Held, Standing, standing_in, standing_query};
use kestrel_types::{decimal::Scale, *};
use serde_json::{Value, json};
use std::time::Duration;

/// How long a transfer waits for its receipt, and how often it looks.
const SETTLING_PATIENCE: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// The venue's own account holds nothing, and so learns only what is public.
async fn standing(venue: &Venue, fund: AccountId, holder: Option<AccountId>) -> Result<Standing> {
    let query = standing_query(fund, holder.unwrap_or(AccountId::VENUE));
    match ask!(venue, query, Reply::DryRun(it) => standing_in(&it)) {
        Ok((_, found)) => found.or_else(|why| invalid(format!("Vault unavailable: {why}."))),
        Err(error) => match error.rejection() {
            Some(why) => invalid(format!("Vault unavailable: {why}.")),
            None => Err(error),
        },
    }
}

fn fund_at(venue: &Venue, address: Hex<20>) -> Result<AccountId> {
    venue
        .account_at(address)
        .map_or_else(|| invalid(format!("Vault not registered: {address}")), Ok)
}

pub async fn equities(caller: &Caller, user: Hex<20>) -> Result<Value> {
    let (Some(account), venue) = (caller.account(user).await?, &caller.api.venue) else {
        return Ok(json!([]));
    };
    let (mut rows, mut next) = (Vec::new(), Some(AccountId::VENUE));
    while let Some(from) = next {
        let (_, page) = ask!(venue, Query::Holdings { account, from }, Reply::Holdings(it) => it)?;
        for held @ Held { fund, shares, .. } in page.shares {
            let told = match held.why_unvalued(rows.len()) {
                None => standing(venue, fund, Some(account)).await,
                Some(why) => invalid(format!("Ask vaultDetails for its value: {why}.")),
            };
            let (told, note) = match told {
                Err(ApiError::Invalid(why)) => (None, Some(why)),
                told => (Some(told?), None),
            };
            rows.push(json!({
                "vaultAddress": venue.address_of(fund),
                "equity": told.map(|it| money(Atoms(it.value))),
                "lockedUntilTimestamp": told.map(|it| locked_until(&it)),
                "kestrelShares": told.map_or(shares, |it| it.shares).to_string(),
                "kestrelNote": note,
            }));
        }
        next = page.next;
    }
    Ok(rows.into())
}

fn locked_until(standing: &Standing) -> u64 {
    if standing.is_locked == 1 { standing.locked_until } else { 0 }
}

pub async fn details(caller: &Caller, address: Hex<20>, user: Option<Hex<20>>) -> Result<Value> {
    let venue = &caller.api.venue;
    let holder = match user {
        Some(user) => caller.account(user).await?,
        None => None,
    };
    let Some(fund) = venue.account_at(address) else { return Ok(Value::Null) };
    match venue.query(Query::Program(fund)).await {
        Err(error) if error.rejection() == Some(Reject::UnknownProgram) => return Ok(Value::Null),
        found => found?,
    };
    let it = standing(venue, fund, holder).await?;
    let follower = (holder.is_some() && it.shares > 0).then(|| {
        json!({
            "user": user,
            "vaultEquity": money(Atoms(it.value)),
            "pnl": null,
            "allTimePnl": null,
            "daysFollowing": null,
            "vaultEntryTime": null,
            "lockupUntil": locked_until(&it),
            "kestrelShares": it.shares.to_string(),
        })
    });
    let may_leave = follower.is_some() && it.is_sure == 1 && it.is_locked == 0;
    Ok(json!({
        "name": format!("Vault {fund}"),
        "vaultAddress": address,
        "leader": venue.address_of(AccountId(it.manager)),
        "description": "",
        "portfolio": [],
        "apr": null,
        "followerState": follower,
        "leaderFraction": null,
        "leaderCommission": f64::from(it.performance_ppm) / 1e6,
        "followers": follower.as_slice(),
        "maxDistributable": 0,
        "maxWithdrawable": if may_leave { it.free_value as f64 / 1e6 } else { 0.0 },
        "isClosed": false,
        "relationship": {"type": "normal"},
        "allowDeposits": it.is_sure == 1 && it.is_upgrading == 0,
        "alwaysCloseOnWithdraw": true,
        "kestrel": {
            "program": fund,
            "value": money(Atoms(it.assets)),
            "price": money(Atoms(it.price)),
            "highWaterMark": (it.performance_ppm > 0).then(|| money(Atoms(it.high_water_mark))),
            "managementFee": Scale::RATE.format(it.management_ppm),
            "lockUpMs": it.lock_up_ms,
            "isInDoubt": it.is_sure == 0,
        },
    }))
}

/// The call of a `vaultTransfer`. No program gets its grant unless it has answered as a fund.
pub async fn transfer(
    venue: &Venue,
    sender: AccountId,
    address: Hex<20>,
    (is_deposit, usd): (bool, u64),
) -> Result<Op> {
    if usd == 0 {
        return invalid("The amount must be above zero.");
    }
    let (fund, amount) = (fund_at(venue, address)?, Atoms(usd.into()));
    standing(venue, fund, Some(sender)).await?;
    let request =
        if is_deposit { FundRequest::Deposit(amount) } else { FundRequest::Withdraw(Some(amount)) };
    Ok(Op::Call(request.call(fund).into()))
}

/// The response to a transfer whose call was queued. Clients take `ok` to mean that the money has moved, so
/// it waits for the receipt. No failure to read that may pass for one without effect.
pub async fn settled(venue: &Venue, account: AccountId, call: CallId) -> Result<Value> {
    let looking = async {
        loop {
            if let Some(receipt) = receipt(venue, account, call).await {
                return receipt;
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    };
    let receipt = tokio::time::timeout(SETTLING_PATIENCE, looking).await;
    match receipt.or(Err(ClientError::InDoubt(Doubt::TimedOut)))?.outcome {
        Ok(output) => {
            let moved = funds::Moved::read(&output);
            let (shares, amount) =
                moved.map(|it| (it.shares.to_string(), money(Atoms(it.amount)))).unzip();
            Ok(
                json!({"type": "default", "kestrel": {"call": call, "shares": shares, "amount": amount}}),
            )
        }
        Err(revert) => invalid(format!("Vault transfer failed: {revert}.")),
    }
}

async fn receipt(venue: &Venue, account: AccountId, call: CallId) -> Option<Receipt> {
    // This spares the archive while the call waits.
    ask!(venue, Query::QueuePlace(call), Reply::QueuePlace(None) => ()).ok()?;
    let wanted = Activity { limit: 1, ..page_of(Topic::Receipt(call), None, None) };
    let (_, mut found) =
        ask!(venue, Query::Activity { account, wanted }, Reply::Activity(it) => it.items).ok()?;
    let Event::Receipt(receipt) = found.pop()?.event else { return None };
    Some(*receipt)
}
