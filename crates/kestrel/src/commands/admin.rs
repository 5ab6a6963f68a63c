//! The operator's and the oracle's commands. Each goes through the log.

use super::key::parse_public_key;
use super::*;
use kestrel_net::{ClusterConfig, KeyFile};
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum AdminCommand {
    /// Open an account
    OpenAccount {
        /// An owner's public key in hex, or a 0x address. May be repeated
        #[arg(long, value_parser = parse_public_key, required_unless_present = "new_key")]
        owner: Vec<PublicKey>,
        /// Make an owner's key, and write it to this file
        #[arg(long, value_name = "FILE")]
        new_key: Option<PathBuf>,
        /// A first deposit
        #[arg(long, default_value = "0", value_parser = parse_money)]
        deposit: Atoms,
    },
    /// Credit money that has arrived for an account
    Deposit {
        /// Whose it is
        account: AccountId,
        /// How much
        #[arg(value_parser = parse_money)]
        amount: Atoms,
    },
    /// Add outside money to the insurance fund
    Insure {
        /// How much
        #[arg(value_parser = parse_money)]
        amount: Atoms,
    },
    /// List a market
    ///
    /// For example: kestrel admin list DOGE --lot-decimals 0 --tick 0.000001 --mark 0.12
    List {
        /// Its name
        name: String,
        /// The decimal places of a size: 3 makes a lot 0.001
        #[arg(long, value_parser = clap::value_parser!(u8).range(..=18))]
        lot_decimals: u8,
        /// The step of its prices. One tick of one lot must be worth whole millionths
        #[arg(long)]
        tick: String,
        /// Its first mark price
        #[arg(long)]
        mark: String,
        #[command(flatten)]
        terms: TermsArgs,
    },
    /// Let a market trade again
    Open(OneMarket),
    /// Let a market accept only cancels
    CancelOnly(OneMarket),
    /// Stop a market's trading, triggers and liquidations
    Halt(OneMarket),
    /// Close a market for good, and its positions at a final price
    Settle(MarketPrice),
    /// Set a market's mark price, with the oracle's key
    Price(MarketPrice),
    /// Change a market's margin rates, fees or position limit
    Terms {
        /// A market's name or number
        market: String,
        #[command(flatten)]
        terms: TermsArgs,
    },
    /// Change the venue's limits
    Limits(LimitsArgs),
}

#[derive(clap::Args)]
pub struct OneMarket {
    /// A market's name or number
    market: String,
}

#[derive(clap::Args)]
pub struct MarketPrice {
    /// A market's name or number
    market: String,
    /// The price
    price: String,
}

/// Rates are fractions, so 0.03 is 3%. What is not given stays as it is.
#[derive(clap::Args)]
pub struct TermsArgs {
    /// The highest leverage
    #[arg(long)]
    leverage_max: Option<u16>,
    /// The margin below which programs may liquidate, such as 0.03
    #[arg(long, value_parser = parse_rate)]
    maintenance: Option<Ppm>,
    /// The margin below which the engine liquidates, such as 0.02
    #[arg(long, value_parser = parse_rate)]
    backstop: Option<Ppm>,
    /// The fee on liquidated value, such as 0.005
    #[arg(long, value_parser = parse_rate)]
    liquidation_fee: Option<Ppm>,
    /// The resting side's fee, such as 0.0001; negative for a rebate
    #[arg(long, value_parser = parse_rate, allow_negative_numbers = true)]
    maker_fee: Option<Ppm>,
    /// The incoming side's fee, such as 0.0004
    #[arg(long, value_parser = parse_rate)]
    taker_fee: Option<Ppm>,
    /// The largest position of one account, in units of the asset
    #[arg(long, value_name = "SIZE")]
    position_max: Option<String>,
}

impl TermsArgs {
    fn over(self, spec: &MarketSpec) -> Result<MarketTerms> {
        let old = spec.terms;
        let position_max = self.position_max.map(|text| spec.sizes().parse(&text)).transpose()?;
        Ok(MarketTerms {
            leverage_max: self.leverage_max.unwrap_or(old.leverage_max),
            maintenance: self.maintenance.unwrap_or(old.maintenance),
            backstop: self.backstop.unwrap_or(old.backstop),
            liquidation_fee: self.liquidation_fee.unwrap_or(old.liquidation_fee),
            maker_fee: self.maker_fee.unwrap_or(old.maker_fee),
            taker_fee: self.taker_fee.unwrap_or(old.taker_fee),
            position_max: position_max.map_or(old.position_max, Lots),
        })
    }
}

#[derive(clap::Args)]
pub struct LimitsArgs {
    /// Live orders of one account
    #[arg(long)]
    open_orders: Option<u32>,
    /// Operations of one account in one block, cancels aside
    #[arg(long)]
    ops_per_block: Option<u32>,
    /// The age of a mark price beyond which it is stale: no liquidations, withdrawals or new risk
    #[arg(long)]
    price_age_ms: Option<Millis>,
    /// The time between funding payments
    #[arg(long)]
    funding_interval_ms: Option<Millis>,
}

impl LimitsArgs {
    fn over(self, old: Limits) -> Limits {
        Limits {
            open_orders_max: self.open_orders.unwrap_or(old.open_orders_max),
            ops_per_block_max: self.ops_per_block.unwrap_or(old.ops_per_block_max),
            price_age_max: self.price_age_ms.unwrap_or(old.price_age_max),
            funding_interval: self.funding_interval_ms.unwrap_or(old.funding_interval),
        }
    }
}

pub async fn run(command: AdminCommand, Plain { output, connect }: Plain) -> Result<()> {
    let client = match command {
        AdminCommand::Price(_) => connect.connect_or(ClusterConfig::oracle_key).await?,
        _ => connect.connect_operator().await?,
    };
    let markets = Markets::load(&client).await?;
    let set_status = |it: OneMarket, status| {
        anyhow::Ok(Admin::SetStatus { market: markets.find(&it.market)?.id, status })
    };
    let priced = |it: MarketPrice| {
        let market = markets.find(&it.market)?;
        anyhow::Ok((market.id, parse_price(market, &it.price)?))
    };
    let action = match command {
        AdminCommand::OpenAccount { owner, new_key, deposit } => {
            return report(
                &open_account(&client, owner, new_key, deposit).await?,
                &markets,
                output,
            );
        }
        AdminCommand::Price(it) => {
            let op = Op::SetPrices(vec![priced(it)?]);
            return report(&client.request(vec![op]).await?, &markets, output);
        }
        AdminCommand::Deposit { account, amount } => Admin::Deposit { account, amount },
        AdminCommand::Insure { amount } => Admin::FundInsurance(amount),
        AdminCommand::List { name, lot_decimals, tick, mark, terms } => {
            let mut spec =
                MarketSpec { name, tick_value: 1, lot_decimals, terms: Default::default() };
            spec.tick_value = spec.prices().parse(&tick).context("bad tick for such lots")?;
            spec.terms = terms.over(&spec)?;
            Admin::ListMarket { mark: Ticks(spec.prices().parse(&mark).context("bad mark")?), spec }
        }
        AdminCommand::Open(it) => set_status(it, MarketStatus::Open)?,
        AdminCommand::CancelOnly(it) => set_status(it, MarketStatus::CancelOnly)?,
        AdminCommand::Halt(it) => set_status(it, MarketStatus::Halted)?,
        AdminCommand::Settle(it) => {
            let (market, price) = priced(it)?;
            Admin::SettleMarket { market, price }
        }
        AdminCommand::Terms { market, terms } => {
            let market = markets.find(&market)?;
            Admin::SetTerms { market: market.id, terms: terms.over(&market.spec)? }
        }
        AdminCommand::Limits(limits) => {
            Admin::SetLimits(limits.over(ask!(client, Query::Venue, Reply::Venue(it) => it.limits)))
        }
    };
    report(&client.request(vec![Op::Admin(action.into())]).await?, &markets, output)
}

async fn open_account(
    client: &Client,
    mut owners: Vec<PublicKey>,
    new_key: Option<PathBuf>,
    deposit: Atoms,
) -> Result<Ack> {
    // The secret is saved before the money moves, and learns its account's number afterwards.
    let mut key = KeyFile::generate(AccountId::VENUE);
    if let Some(path) = &new_key {
        key.save(path)?;
        owners.push(key.public());
    }
    let ack =
        client.request(vec![Op::Admin(Admin::OpenAccount { owners, deposit }.into())]).await?;
    if let (Some(path), Some(Event::AccountOpened(account))) = (new_key, ack.update.events.first())
    {
        key.account = *account;
        let draft = path.with_added_extension("new");
        key.save(&draft)?;
        std::fs::rename(draft, path)?;
    }
    Ok(ack)
}

fn parse_rate(text: &str) -> Result<Ppm> {
    Ok(Ppm(Scale::RATE.parse(text)?))
}
