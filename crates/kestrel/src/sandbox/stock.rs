//! What a new sandbox holds. Each step looks before it acts, so an interrupted start can resume.

use super::{Sandbox, patience::patiently, traffic};
use crate::commands::ask;
use anyhow::{Context, Result, bail};
use kestrel_client::{Client, ClientError, ReadError};
use kestrel_examples::{Load, vault};
use kestrel_http::{Hex, Wallet};
use kestrel_net::{ClusterConfig, KeyFile, is_written, write_secret};
use kestrel_types::*;
use rand::{random_bool, random_range};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Name, decimal places of a lot, and first price.
const MARKETS: [(&str, u8, &str); 3] = [("BTC", 5, "65000"), ("ETH", 4, "2500"), ("SOL", 2, "150")];
/// Accounts 1 to 8 are the user's.
const USERS: u32 = 8;
/// These two make the simulated traffic.
pub const MAKER: AccountId = AccountId(USERS + 1);
pub const TAKER: AccountId = AccountId(USERS + 2);
pub const VAULT: AccountId = AccountId(USERS + 3);
/// Account 1 manages the vault.
pub const MANAGER: AccountId = AccountId(1);
/// It only trades for the simulated traffic, so that the user's vault is left alone.
pub const TRAFFIC_VAULT: AccountId = AccountId(USERS + 4);
/// Each vault, and its manager.
const VAULTS: [(AccountId, AccountId); 2] = [(VAULT, MANAGER), (TRAFFIC_VAULT, MAKER)];

const MILLION: Atoms = Atoms(1_000_000 * 10_i128.pow(Atoms::DECIMALS));

/// One entry of `accounts.json`.
#[derive(Serialize, Deserialize)]
struct Funded {
    account: AccountId,
    address: Hex<20>,
    private_key: Hex<32>,
}

/// Adds whatever the venue still lacks. A venue that lacks nothing is only read.
pub async fn stock(sandbox: &Sandbox) -> Result<()> {
    let operator = sandbox.client(sandbox.cluster.config().operator_key()).await?;
    if venue(&operator).await?.accounts > TRAFFIC_VAULT.0 && unfunded(&operator).await?.is_empty() {
        return Ok(());
    }
    let accounts = caught_up(&operator).await?.accounts;
    if accounts <= MANAGER.0 {
        // One request, which is in the log whole or not at all.
        let actions = listings()?.into_iter().chain(openings(sandbox.cluster.config())?);
        administer(&operator, actions.chain([Admin::FundInsurance(MILLION)])).await?;
    }
    // An earlier release may have founded the venue, and been killed before it had stocked it.
    let code = vault::wasm_under(operator.rules().await?);
    // Calls settle in order, so all of these can be sent before the first receipt.
    let mut receipts = Vec::new();
    for (vault, manager) in VAULTS.into_iter().filter(|(vault, _)| accounts <= vault.0) {
        // The traffic trades at random all day, and would use up any sensible loss budget.
        let terms = if vault == VAULT { vault::terms } else { vault::loose_terms };
        let deploy = vault::deploy_code(code, &terms(manager));
        let manager = sandbox.trader(manager).await?;
        receipts.push(patiently(|| manager.queue_call(deploy.clone())).await?.1);
    }
    for receipt in receipts {
        receipt.await?.outcome.context("cannot deploy the vault")?;
    }
    // The receipts came to other clients, so this one's reads may not show them yet.
    caught_up(&operator).await?;
    // Money that arrives before the first deposit counts as the manager's.
    for account in unfunded(&operator).await? {
        administer(&operator, [Admin::Deposit { account, amount: MILLION }]).await?;
    }
    Ok(())
}

async fn venue(operator: &Client) -> Result<VenueInfo> {
    Ok(ask!(operator, Query::Venue, Reply::Venue(it) => it))
}

/// The venue once all that was sent before has had its effect.
///
/// A start that was killed may have left a request in the log that has yet to run, or a deployment
/// in the queue. Looking before those are through would do their work a second time.
async fn caught_up(operator: &Client) -> Result<VenueInfo> {
    // This changes nothing, and is answered only after everything before it in the log.
    administer(operator, [Admin::SetLimits(venue(operator).await?.limits)]).await?;
    loop {
        let venue = venue(operator).await?;
        if venue.queued_calls == 0 || venue.accounts > TRAFFIC_VAULT.0 {
            return Ok(venue);
        }
        tokio::time::sleep(Duration::from_millis(BLOCK_MS)).await;
    }
}

/// The vaults to which nothing has ever happened. One that has holders gets no windfall.
async fn unfunded(operator: &Client) -> Result<Vec<AccountId>> {
    let mut unfunded = Vec::new();
    for (vault, _) in VAULTS {
        let updates =
            ask!(operator, Query::StreamEnd(Stream::Account(vault)), Reply::StreamEnd(it) => it);
        if updates == 0 && is_program(operator, vault).await? {
            unfunded.push(vault);
        }
    }
    Ok(unfunded)
}

/// In a folder that `up` did not stock, a vault's number may be somebody's account.
async fn is_program(operator: &Client, account: AccountId) -> Result<bool> {
    match operator.query(Query::Program(account)).await {
        Err(ClientError::Read(ReadError::Query(QueryError::Rejected(_)))) => Ok(false),
        found => Ok(found.map(|_| true)?),
    }
}

async fn administer(operator: &Client, actions: impl IntoIterator<Item = Admin>) -> Result<()> {
    let ops = Vec::from_iter(actions.into_iter().map(|it| Op::Admin(it.into())));
    let ack = patiently(|| operator.request(ops.clone())).await?;
    for event in &ack.update.events {
        if let Event::Rejected { reason, .. } = event {
            bail!("cannot stock the venue: {reason}");
        }
    }
    Ok(())
}

fn listings() -> Result<Vec<Admin>> {
    let list = |(name, lot_decimals, price): (&str, _, _)| {
        // A tick value of 1 admits every price that a Hyperliquid client may send.
        let spec = MarketSpec {
            name: name.into(),
            tick_value: 1,
            lot_decimals,
            terms: Default::default(),
        };
        Ok(Admin::ListMarket { mark: Ticks(spec.prices().parse(price)?), spec })
    };
    MARKETS.into_iter().map(list).collect()
}

fn openings(config: &ClusterConfig) -> Result<Vec<Admin>> {
    let path = config.dir.join("accounts.json");
    if !is_written(&path) {
        let funded = (1..=USERS).map(|account| {
            let wallet = Wallet::generate();
            Funded {
                account: AccountId(account),
                address: wallet.address(),
                private_key: wallet.secret(),
            }
        });
        write_secret(&path, &serde_json::to_string_pretty(&Vec::from_iter(funded))?)?;
    }
    let funded: Vec<Funded> = serde_json::from_slice(&std::fs::read(path)?)?;
    let open = |account| {
        let key = KeyFile::load_or_generate(&config.account_key(account), account)?;
        let addresses = funded.iter().filter(|it| it.account == account);
        let addresses = addresses.map(|it| PublicKey::Address(it.address.0));
        let owners = [key.public()].into_iter().chain(addresses).collect();
        Ok(Admin::OpenAccount { owners, deposit: MILLION })
    };
    (1..=TAKER.0).map(AccountId).map(open).collect()
}

/// A call in which a vault sets margin aside, sends 200 orders and reads their fills.
pub fn requote(vault: AccountId, market: &MarketInfo, abort: bool) -> Call {
    let depth = i64::from(market.mark.0 / 500 + 1);
    let draw = |number| {
        let side = if random_bool(0.5) { Side::Buy } else { Side::Sell };
        // The takes go first, where they cannot meet the new quotes and remove them.
        let ticks = if number < 20 { depth } else { -random_range(depth / 4..depth) };
        let order =
            traffic::order(random_range(0..1 << 63), market, side, ticks, random_range(11..50));
        vault::Order {
            client_id: order.client_id.0,
            market: market.id.0,
            sell: side == Side::Sell,
            lots: order.lots.0,
            price: order.price.0,
            immediate: ticks > 0,
        }
    };
    vault::call(vault, vault::Command::Trade((0..200).map(draw).collect()), Load { spin: 0, abort })
}
