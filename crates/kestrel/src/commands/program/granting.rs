//! The commands for lasting grants and wake-ups.

use super::super::parse_rate;
use super::super::trade::{self, ToOp, With, Within, parse_size};
use super::*;
use crate::output::{grant_text, seconds, table};
use crate::sending::{Answered, Draft};
use std::collections::BTreeMap;

#[derive(clap::Subcommand)]
pub enum GrantCommand {
    /// Let a program trade or spend for you between your calls, in place of any earlier grant
    ///
    /// For example: kestrel program grant 14 --buy 2@BTC --for 3600
    Grant(With<GrantArgs>),
    /// End such a grant
    Revoke(With<RevokeArgs>),
    /// Show what is left of your grants
    Grants(Plain),
    /// Show the calls that a program of yours has scheduled
    WakeUps {
        /// The program's account
        program: AccountId,
        #[command(flatten)]
        common: Plain,
    },
}

#[derive(clap::Args, serde::Serialize)]
#[command(group = clap::ArgGroup::new("what").required(true).multiple(true))]
pub struct GrantArgs {
    /// The program's account
    program: AccountId,
    /// How long the grant lasts
    #[arg(long = "for", value_name = "SECONDS", value_parser = parse_seconds)]
    lasts: Millis,
    /// The most that it may buy in a market. May be repeated
    #[arg(long, value_name = "SIZE@MARKET", group = "what")]
    buy: Vec<String>,
    /// The most that it may sell in a market. May be repeated
    #[arg(long, value_name = "SIZE@MARKET", group = "what")]
    sell: Vec<String>,
    /// How far through the mark it may trade, as a fraction
    #[arg(long, default_value = "0.005", value_parser = parse_rate)]
    band: Ppm,
    /// The most that it may take of your margin
    #[arg(long, value_name = "MONEY", value_parser = parse_money, group = "what")]
    spend: Option<Atoms>,
}

impl ToOp for GrantArgs {
    async fn to_op(&self, client: &Client, markets: &Markets) -> Result<Op> {
        let mut granted = BTreeMap::new();
        for (side, texts) in [(Side::Buy, &self.buy), (Side::Sell, &self.sell)] {
            for text in texts {
                let (size, name) = text.split_once('@').context("write a limit as SIZE@MARKET")?;
                let market = markets.find(name)?;
                let none = GrantedLots { market: market.id, ..GrantedLots::default() };
                let lots = granted.entry(market.id).or_insert(none).on(side);
                ensure!(*lots == Lots::ZERO, "{name} is named twice on one side");
                *lots = parse_size(market, size)?;
            }
        }
        let grant = LastingGrant {
            until: client.venue_time() + self.lasts,
            spend: self.spend.unwrap_or_default(),
            band: self.band,
            markets: granted.into_values().collect(),
        };
        Ok(Op::Grant { program: self.program, grant: Some(grant.into()) })
    }

    /// A second run would grant again what has been used since the first.
    async fn send(&self, sender: &Sender, markets: &Markets, within: Within) -> Result<Answered> {
        sender
            .once_as(self, async {
                Ok(Draft::new(self.to_op(&sender.client, markets).await?, within))
            })
            .await
    }
}

#[derive(clap::Args)]
pub struct RevokeArgs {
    /// The program's account
    program: AccountId,
}

impl ToOp for RevokeArgs {
    async fn to_op(&self, _: &Client, _: &Markets) -> Result<Op> {
        Ok(Op::Grant { program: self.program, grant: None })
    }
}

pub async fn run(command: GrantCommand) -> Result<()> {
    match command {
        GrantCommand::Grant(it) => trade::send(it).await,
        GrantCommand::Revoke(it) => trade::send(it).await,
        GrantCommand::Grants(Plain { output, connect }) => {
            let client = connect.connect().await?;
            let grants = client.grants(super::super::account_or_own(None, &client)?).await?;
            let markets = Markets::load(&client).await?;
            let rows = grants.iter().map(|(to, it)| [to.to_string(), grant_text(it, &markets)]);
            output.print(&grants, || table(["program", "may still"], rows))
        }
        GrantCommand::WakeUps { program, common } => wake_ups(program, &common).await,
    }
}

async fn wake_ups(program: AccountId, common: &Plain) -> Result<()> {
    let client = common.connect.connect().await?;
    let (mut all, mut now, mut next) = (Vec::new(), Millis::ZERO, Some(0));
    while let Some(from) = next {
        let page;
        (now, page) =
            ask!(client, Query::WakeUps { program, from }, Reply::WakeUps(now, it) => (now, it));
        next = page.get(PAGE_MAX as usize - 1).and_then(|last| last.name.checked_add(1));
        all.extend(page);
    }
    let rows = all.iter().map(|it| {
        let due = seconds(Millis(it.at.0.saturating_sub(now.0)));
        [it.name.to_string(), due, it.gas_limit.to_string(), hex::encode(&it.input)]
    });
    common.output.print(&all, || table(["name", "due in", "gas", "input"], rows))
}
