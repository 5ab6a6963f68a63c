//! Shows and sets fee tiers. See `docs/traders/rules.md`.

use super::*;
use crate::actions::percent;
use crate::output::table;
use anyhow::ensure;

/// Reads `MAKER/TAKER`, each a fraction or a percentage.
pub fn parse_tier(text: &str) -> Result<FeeRates> {
    let (maker, taker) = text.split_once('/').context("a tier is written as -0.01%/0.03%")?;
    Ok(FeeRates { maker: parse_percentage(maker)?, taker: parse_percentage(taker)? })
}

/// A rate such as 1.5%, or 0.015.
pub fn parse_percentage(text: &str) -> Result<Ppm> {
    match text.trim().strip_suffix('%') {
        Some(percentage) => Ok(Ppm(Scale::places(4).parse(percentage)?)),
        None => parse_rate(text),
    }
}

pub async fn set_table(sender: &Sender, tiers: Vec<FeeRates>, output: Output) -> Result<()> {
    let answered = sender.again(Op::Admin(Admin::SetFeeTiers(tiers).into()), None).await?;
    let why = match answered.rejection() {
        Some(Reject::AlreadyInUse) => {
            "an account is still in a tier that this table lacks; move it with `kestrel admin fee-tier`".into()
        }
        Some(Reject::SettingOutOfRange) => format!(
            "a table has up to {FEE_TIERS_MAX} tiers, no rate above 10%, no negative taker's rate, and no \
             rebate above its lowest taker's rate"
        ),
        _ => return answered.report(&Markets(Vec::new()), output),
    };
    answered.settle_after(|| anyhow::bail!("rejected: {why}"))
}

pub fn check_tier(tier: FeeTier, fees: &FeesInfo) -> Result<FeeTier> {
    let last = fees.tiers.len();
    ensure!(
        usize::from(tier.0) <= last,
        "the last fee tier is {last}; `kestrel admin fee-tiers` sets the table"
    );
    Ok(tier)
}

pub async fn show(account: Option<AccountId>, Plain { output, connect }: Plain) -> Result<()> {
    let client = connect.connect().await?;
    let account = account_or_own(account, &client)?;
    let (fees, mut markets) = (client.fees(Some(account)).await?, client.markets().await?);
    markets.retain(|it| it.status != MarketStatus::Settled);
    let own = markets.iter().map(|it| (it, fees.rates(fees.tier, &it.spec.terms)));
    let by_market = Vec::from_iter(own.clone().map(|(market, rates)| (market.id, rates)));
    let data = serde_json::json!({"tier": fees.tier, "tiers": fees.tiers, "markets": by_market});
    output.print(&data, || {
        let row = |name: String, it: FeeRates| [name, percent(it.maker), percent(it.taker)];
        let first = ["0", "the market's", "the market's"].map(String::from);
        let tiers = (1..).zip(&fees.tiers).map(|(tier, it)| row(format!("{tier}"), *it));
        format!(
            "{}\n\naccount {account} is in tier {}, and pays:\n{}",
            table(["tier", "maker", "taker"], [first].into_iter().chain(tiers)),
            fees.tier,
            table(["market", "maker", "taker"], own.map(|it| row(it.0.spec.name.clone(), it.1)))
        )
    })
}
