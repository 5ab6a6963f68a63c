//! Commands for a firm's kill switch and limits.

use super::*;
use crate::output::{money, or_dash, table};
use crate::sending::Answered;
use std::collections::BTreeSet;

#[derive(clap::Subcommand)]
pub enum RiskCommand {
    /// Block all your accounts, or one, and cancel their orders, triggers and queued calls
    Kill {
        /// Only this account: your master, or one of its sub-accounts
        account: Option<AccountId>,
    },
    /// Turn that kill switch off. An account stays blocked while its own or the family's is on
    Lift {
        /// This account's switch [default: the whole family's]
        account: Option<AccountId>,
    },
    /// Set the largest order, the largest position or the allowed markets. What you leave out stays
    ///
    /// For example: kestrel risk limit 7 --order 50000 --position 250000 --markets BTC,ETH
    Limit(LimitArgs),
    /// Show the kill switches and limits
    Show {
        /// The account [default: the key's]
        account: Option<AccountId>,
    },
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
pub struct LimitArgs {
    /// Only this account [default: the whole family]
    account: Option<AccountId>,
    /// The most that an order may be worth at the mark, or `unlimited`
    #[arg(long, value_name = "MONEY", value_parser = parse_most, group = "change")]
    order: Option<Most>,
    /// The most that a position may be worth at the mark, or `unlimited`
    #[arg(long, value_name = "MONEY", value_parser = parse_most, group = "change")]
    position: Option<Most>,
    /// Allow only reduce-only orders in any other market
    #[arg(long, value_delimiter = ',', group = "change", conflicts_with = "all_markets")]
    markets: Vec<String>,
    /// Allow every market
    #[arg(long, group = "change")]
    all_markets: bool,
    /// Allow no market, so that all orders must be reduce-only
    #[arg(long, group = "change", conflicts_with_all = ["markets", "all_markets"])]
    reduce_only: bool,
}

#[derive(Clone, Copy)]
struct Most(Option<Atoms>);

fn parse_most(text: &str) -> Result<Most> {
    let is_limited = !text.trim().eq_ignore_ascii_case("unlimited");
    is_limited.then(|| parse_money(text)).transpose().map(Most)
}

impl LimitArgs {
    fn to_op(&self, markets: &Markets) -> Result<Op> {
        let named = self.markets.iter().map(|it| Ok(markets.find(it)?.id));
        let named = named.collect::<Result<BTreeSet<_>>>()?;
        let is_listed = self.reduce_only || !named.is_empty();
        let changes = [
            self.order.map(|it| FirmChange::OrderMax(it.0)),
            self.position.map(|it| FirmChange::PositionMax(it.0)),
            self.all_markets.then_some(FirmChange::Markets(None)),
            is_listed.then_some(FirmChange::Markets(Some(named))),
        ];
        Ok(Op::SetFirmLimits {
            account: self.account,
            changes: changes.into_iter().flatten().collect(),
        })
    }
}

pub async fn run(command: RiskCommand, Plain { output, connect }: Plain) -> Result<()> {
    if let RiskCommand::Show { account } = command {
        let client = connect.connect().await?;
        let info = client.firm_limits(account_or_own(account, &client)?).await?;
        let markets = Markets::load(&client).await?;
        return output.print(&info, || limits_table(&info, &markets));
    }
    let sender = Sender::trader(&connect).await?;
    // A second run of anything but a kill could loosen what has been tightened since the first.
    let answered = match command {
        RiskCommand::Kill { account } => sender.again(Op::kill_switch(account, true), None).await?,
        RiskCommand::Lift { account } => sender.once(Op::kill_switch(account, false)).await?,
        RiskCommand::Limit(it) => {
            sender.once(it.to_op(&Markets::load(&sender.client).await?)?).await?
        }
        RiskCommand::Show { .. } => unreachable!("it sends nothing"),
    };
    report(answered, &sender, output).await
}

/// Shows what now holds too, since another switch may keep an account blocked. A failed read hides no answer.
async fn report(answered: Answered, sender: &Sender, output: Output) -> Result<()> {
    let (markets, info) =
        tokio::join!(sender.client.markets(), sender.client.firm_limits(sender.key.account));
    let markets = Markets(markets.unwrap_or_default());
    let now = info.ok().filter(|_| answered.has_run());
    let now = now.map(|it| (serde_json::json!({"limits": it}), limits_table(&it, &markets)));
    answered.report_with(&markets, output, now, || Ok(()))
}

fn limits_table(info: &FirmInfo, markets: &Markets) -> String {
    let row = |name: String, it: &FirmLimits| {
        let switch = match (it.is_blocked, info.family.is_blocked) {
            (true, _) => "ON",
            (false, true) => "off, but the family's is on",
            (false, false) => "off",
        };
        let [order, position] = [it.order_max, it.position_max].map(|it| or_dash(it.map(money)));
        [name, switch.into(), order, position, markets_text(it, markets)]
    };
    let accounts = info.accounts.iter().map(|(account, it)| row(account.to_string(), it));
    table(
        ["account", "kill switch", "largest order", "largest position", "markets"],
        [row("family".into(), &info.family)].into_iter().chain(accounts),
    )
}

fn markets_text(limits: &FirmLimits, markets: &Markets) -> String {
    match &limits.markets {
        None => "all".into(),
        Some(none) if none.is_empty() => "none (reduce-only)".into(),
        Some(some) => Vec::from_iter(some.iter().map(|it| markets.name(*it))).join(","),
    }
}

/// A scope's limits in one line.
pub fn limits_text(scope: FirmScope, limits: &FirmLimits, markets: &Markets) -> String {
    let [order, position] =
        [limits.order_max, limits.position_max].map(|it| it.map_or("unlimited".into(), money));
    format!(
        "the firm's limits for {scope}: kill switch {}, largest order {order}, largest position {position}, markets {}",
        if limits.is_blocked { "on" } else { "off" },
        markets_text(limits, markets)
    )
}
