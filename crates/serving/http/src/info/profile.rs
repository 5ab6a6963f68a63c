//! Reads of an account's agents, sub-accounts, tokens and pending withdrawals.

use super::{Answer, account};
use crate::error::{Result, invalid};
use crate::venue::{Venue, ask};
use crate::{Caller, Hex, TokenKind, json::object, shapes::money};
use kestrel_types::*;
use serde_json::json;

/// That of a new account, for an address without one.
async fn profile(caller: &Caller, user: Hex<20>) -> Result<AccountProfile> {
    match caller.account(user).await? {
        Some(account) => caller.api.venue.profile(account).await,
        None => Ok(AccountProfile::default()),
    }
}

fn wallet(key: PublicKey) -> Option<Hex<20>> {
    if let PublicKey::Address(address) = key { Some(Hex(address)) } else { None }
}

/// What clients know an account by: its oldest owner's wallet, or else its own address.
async fn name_of(venue: &Venue, account: AccountId) -> Result<Hex<20>> {
    let mut owners = venue.keys(account).await?.into_iter().filter(|it| it.1.role == Role::Owner);
    Ok(owners.find_map(|it| wallet(it.1.key)).unwrap_or(venue.address_of(account)))
}

pub async fn agents(caller: &Caller, user: Hex<20>) -> Result<Answer> {
    let row = |Agent { name, key, until }| {
        let address = wallet(key?)?;
        Some(object! {"name": name, "address": address, "validUntil": until})
    };
    Ok(Answer::of(Vec::from_iter(profile(caller, user).await?.agents.into_iter().filter_map(row))))
}

/// It is `null` if there are none, as on Hyperliquid.
pub async fn sub_accounts(caller: &Caller, user: Hex<20>) -> Result<Answer> {
    let all = profile(caller, user).await?.sub_accounts;
    let _permits = caller.api.reads.take_many(caller.sender.party, all.len())?;
    let row = async |(id, name): (AccountId, String)| -> Result<_> {
        let address = caller.api.venue.address_of(id);
        let state = account::state(caller, address).await?.into_json()?;
        Ok(json!({
            "name": name,
            "subAccountUser": address,
            "master": user,
            "clearinghouseState": &*state,
            "spotState": {"balances": []},
        }))
    };
    let rows = futures_util::future::try_join_all(all.into_iter().map(row)).await?;
    Ok(Answer::of((!rows.is_empty()).then_some(rows)))
}

pub async fn role(caller: &Caller, user: Hex<20>) -> Result<Answer> {
    let (venue, missing) = (&caller.api.venue, json!({"role": "missing"}));
    let Some(account) = caller.account(user).await? else { return Ok(Answer::of(missing)) };
    let held = match venue.keys(account).await {
        Err(error) if error.rejection() == Some(Reject::UnknownAccount) => None,
        keys if venue.account_at(user).is_some() => keys.map(|_| Some(Role::Owner))?,
        keys => keys?.into_iter().find(|it| it.1.key == user.into()).map(|it| it.1.role),
    };
    Ok(Answer::of(match (held, venue.master_of(account).await?) {
        (Some(Role::Owner), None) => json!({"role": "user"}),
        (Some(Role::Owner), Some(master)) => {
            json!({"role": "subAccount", "data": {"master": name_of(venue, master).await?}})
        }
        (Some(_), _) => json!({"role": "agent", "data": {"user": name_of(venue, account).await?}}),
        (None, _) => missing,
    }))
}

pub async fn own(caller: &Caller, user: Hex<20>) -> Result<Answer> {
    let venue = &caller.api.venue;
    let Some(account) = caller.account(user).await? else { return invalid("Unknown user.") };
    let (profile, keys) = tokio::try_join!(venue.profile(account), venue.keys(account))?;
    let tokens = keys.iter().filter(|it| it.1.role == Role::Reader);
    let [traders, logons, owners] =
        [TokenKind::Trade, TokenKind::Logon, TokenKind::Owner].map(|kind| {
            let of_kind = tokens.clone().filter(|it| TokenKind::of_key(it.1.key) == kind);
            Vec::from_iter(of_kind.map(|it| it.0))
        });
    let tokens = Vec::from_iter(tokens.map(|it| it.0));
    let query = Query::PendingWithdrawals { account: Some(account), after: None };
    let (_, pending) = ask!(venue, query, Reply::WithdrawalRequests(it) => it)?;
    let row = |WithdrawalRequest { withdrawal: it, destination, .. }| {
        object! {"reference": it.reference, "usdc": money(it.amount), "destination": destination}
    };
    Ok(Answer::of(object! {
        "status": profile.status,
        "tokens": tokens,
        "tradeTokens": traders,
        "logonTokens": logons,
        "ownerTokens": owners,
        "pendingWithdrawals": Vec::from_iter(pending.into_iter().map(row)),
    }))
}
