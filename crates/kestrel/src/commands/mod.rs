//! One module for each group of commands.

pub mod accounts;
pub mod admin;
pub mod certs;
pub mod closing;
pub mod cluster;
mod directory;
mod fees;
pub mod fix;
pub mod gateway;
mod import;
pub mod init;
pub mod key;
pub mod making;
mod marks;
mod new_key;
mod operators;
pub mod permission;
pub mod privacy;
pub mod program;
pub mod records;
pub mod recovery;
mod reference;
mod release;
pub mod risk;
mod set_time;
pub mod show;
mod spread;
pub mod status;
pub mod stream;
pub mod trade;
pub mod upgrade;
pub mod vault;
mod withdrawals;

use crate::markets::Markets;
use crate::output::Output;
use crate::sending::Sender;
use anyhow::{Context, Result};
use kestrel_client::{Client, ConnectArgs};
use kestrel_types::{decimal::Scale, *};

/// The flags of every command that talks to a cluster.
#[derive(clap::Args)]
pub struct Plain {
    #[command(flatten)]
    pub output: Output,
    #[command(flatten)]
    pub connect: ConnectArgs,
}

/// A group of such commands.
#[derive(clap::Args)]
pub struct Connected<C: clap::Subcommand> {
    #[command(subcommand)]
    pub command: C,
    #[command(flatten)]
    pub common: Plain,
}

fn parse_money(text: &str) -> Result<Atoms> {
    Ok(Atoms(Scale::MONEY.parse(text)?))
}

fn parse_seconds(text: &str) -> Result<Millis> {
    Ok(Millis(u64::from(Scale::places(0).parse::<u32>(text)?) * 1_000))
}

fn parse_rate(text: &str) -> Result<Ppm> {
    Ok(Ppm(Scale::RATE.parse(text)?))
}

fn parse_price(market: &MarketInfo, text: &str) -> Result<Ticks> {
    Ok(Ticks(market.spec.prices().parse(text).context("bad price")?))
}

/// Parses a lower-case name of one of the venue's enums.
fn parse_word<T: serde::de::DeserializeOwned>(text: &str) -> Result<T> {
    Ok(serde_json::from_value(text.trim().to_lowercase().replace('-', "_").into())?)
}

/// The account that was named, or else the key's own.
fn account_or_own(account: Option<AccountId>, client: &Client) -> Result<AccountId> {
    account.or(client.key().map(|key| key.account)).context("name an account or give a key")
}

/// Asks a query, and takes the reply apart with a pattern.
macro_rules! ask {
    ($client:expr, $query:expr, $reply:pat => $value:expr) => {
        match $client.query($query).await?.1 {
            $reply => $value,
            _ => return Err(kestrel_client::ClientError::Unexpected.into()),
        }
    };
}
pub(crate) use ask;
