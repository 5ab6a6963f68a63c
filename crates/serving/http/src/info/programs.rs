//! Who controls a program, and what an account has granted to programs.

use crate::error::{Result, invalid};
use crate::venue::{Venue, ask};
use crate::{Caller, Hex};
use kestrel_types::{decimal::Scale, *};
use serde_json::{Value, json};

pub async fn ownership(venue: &Venue, program: AccountId) -> Result<Value> {
    let (_, it) = ask!(venue, Query::Ownership(program), Reply::Ownership(it) => it)?;
    let upgrade = it.upgrade.map(
        |it| json!({"codeHash": it.code_hash, "input": hex::encode(it.input), "leftMs": it.left}),
    );
    Ok(json!({
        "address": venue.address_of(program),
        "owner": it.owner,
        "isPaused": it.is_paused,
        "codeHash": it.code_hash,
        "upgrades": it.upgrades,
        "upgradeDelayMs": it.upgrade_delay,
        "upgrade": upgrade,
    }))
}

pub async fn schema(venue: &Venue, program: AccountId) -> Result<Value> {
    let (_, text) = ask!(venue, Query::Schema(program), Reply::Schema { text, .. } => text)?;
    match text.as_deref().map(kestrel_schema::Schema::parse).transpose() {
        Ok(schema) => Ok(json!(schema)),
        Err(error) => invalid(error.to_string()),
    }
}

pub async fn grants(caller: &Caller, user: Hex<20>) -> Result<Value> {
    let (Some(account), venue) = (caller.account(user).await?, &caller.api.venue) else {
        return Ok(json!([]));
    };
    let (_, grants) = ask!(venue, Query::Grants(account), Reply::Grants(it) => it)?;
    let markets = Vec::from_iter(grants.iter().flat_map(|it| &it.1.markets).map(|it| it.market));
    let listed = venue.listings(markets).await?;
    let sizes = |it: &GrantedLots| {
        let scale = listed.get(it.market)?.spec.sizes();
        Ok(
            json!({"asset": it.market, "buy": scale.format(it.buy.0), "sell": scale.format(it.sell.0)}),
        )
    };
    let grant = |(program, it): &(AccountId, LastingGrant)| {
        Ok(json!({
            "program": program,
            "until": it.until,
            "spend": Scale::MONEY.format(it.spend.0),
            "band": Scale::RATE.format(it.band.0),
            "assets": it.markets.iter().map(sizes).collect::<Result<Value>>()?,
        }))
    };
    grants.iter().map(grant).collect()
}
