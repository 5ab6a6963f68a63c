//! A firm's kill switch and limits, as a wallet sets and reads them. See `docs/traders/firm-limits.md`.

use crate::error::{Result, invalid};
use crate::venue::{Venue, ask};
use crate::{Caller, Hex, json::object, shapes::money};
use kestrel_types::{decimal::Scale, *};
use serde::{Deserialize, Deserializer, Serialize};
use std::collections::BTreeSet;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KillSwitchWire {
    user: Option<Hex<20>>,
    pub on: bool,
}

/// A limit that is left out stays, and `null` ends one.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct FirmLimitsWire {
    user: Option<Hex<20>>,
    #[serde(default, deserialize_with = "given")]
    largest_order: Option<Option<String>>,
    #[serde(default, deserialize_with = "given")]
    largest_position: Option<Option<String>>,
    #[serde(default, deserialize_with = "given")]
    assets: Option<Option<BTreeSet<MarketId>>>,
}

fn given<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    field: D,
) -> std::result::Result<Option<T>, D::Error> {
    T::deserialize(field).map(Some)
}

/// A wallet has the same address throughout its family, so only an account's own address names one.
fn named_account(venue: &Venue, user: Option<Hex<20>>) -> Result<Option<AccountId>> {
    match user.map(|address| venue.account_at(address)) {
        Some(None) => {
            invalid("user must be an account's own address, as kestrelFirmLimits gives it.")
        }
        account => Ok(account.flatten()),
    }
}

impl KillSwitchWire {
    pub fn into_op(self, venue: &Venue) -> Result<Op> {
        Ok(Op::kill_switch(named_account(venue, self.user)?, self.on))
    }
}

impl FirmLimitsWire {
    pub fn into_op(self, venue: &Venue) -> Result<Op> {
        let parse =
            |text: Option<String>| text.map(|it| Scale::MONEY.parse(&it).map(Atoms)).transpose();
        let changes = [
            self.largest_order.map(parse).transpose()?.map(FirmChange::OrderMax),
            self.largest_position.map(parse).transpose()?.map(FirmChange::PositionMax),
            self.assets.map(FirmChange::Markets),
        ];
        let changes = Box::from_iter(changes.into_iter().flatten());
        if changes.is_empty() {
            return invalid("Give largestOrder, largestPosition or assets.");
        }
        Ok(Op::SetFirmLimits { account: named_account(venue, self.user)?, changes })
    }
}

pub async fn read(caller: &Caller, user: Hex<20>) -> Result<impl Serialize + use<>> {
    let venue = &caller.api.venue;
    let Some(account) = caller.account(user).await? else { return invalid("Unknown user.") };
    let (_, info) = ask!(venue, Query::FirmLimits(account), Reply::FirmLimits(it) => *it)?;
    let row = |user: Option<Hex<20>>, it: FirmLimits| {
        let row = object! {
            "isBlocked": it.is_blocked,
            "largestOrder": it.order_max.map(money),
            "largestPosition": it.position_max.map(money),
            "assets": it.markets,
        };
        row.and("user", user)
    };
    let accounts = info.accounts.into_iter().map(|(id, it)| row(Some(venue.address_of(id)), it));
    Ok(object! {"family": row(None, info.family), "accounts": Vec::from_iter(accounts)})
}
