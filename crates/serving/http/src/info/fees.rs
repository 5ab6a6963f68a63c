//! What an account pays, as `userFees`.

use super::Answer;
use crate::error::Result;
use crate::json::object;
use crate::shapes::rate;
use crate::{Caller, Hex, venue::ask};
use kestrel_types::*;
use serde_json::json;

/// Clients expect one pair of rates for all markets. They get the highest, so that no fee surprises them.
pub async fn user_fees(caller: &Caller, user: Hex<20>) -> Result<Answer> {
    let (venue, account) = (&caller.api.venue, caller.account(user).await?);
    let (_, fees) = ask!(venue, Query::Fees(account), Reply::Fees(it) => it)?;
    let markets = venue.recent_markets().await?;
    let listed = || markets.0.iter().filter(|it| it.status != MarketStatus::Settled);
    let highest = |tier| {
        let all = || listed().map(|it| fees.rates(tier, &it.spec.terms));
        [all().map(|it| it.maker).max(), all().map(|it| it.taker).max()]
            .map(|it| rate(it.unwrap_or_default().0))
    };
    let by_market = listed().map(|MarketInfo { spec, .. }| {
        let FeeRates { maker, taker } = fees.rates(fees.tier, &spec.terms);
        object! {"coin": &spec.name, "add": rate(maker.0), "cross": rate(taker.0)}
    });
    let ([add, cross], [own_add, own_cross]) = (highest(FeeTier(0)), highest(fees.tier));
    Ok(Answer::of(object! {
        "userAddRate": own_add,
        "userCrossRate": own_cross,
        "activeReferralDiscount": rate(0),
        "dailyUserVlm": json!([]),
        "feeSchedule": object! {
            "add": add,
            "cross": cross,
            "referralDiscount": rate(0),
            "tiers": json!({"vip": [], "mm": []}),
        },
        "kestrelTier": fees.tier,
        "kestrelRates": Vec::from_iter(by_market),
    }))
}
