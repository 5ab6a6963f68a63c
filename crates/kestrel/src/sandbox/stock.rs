//! What a new sandbox holds. Each step looks before it acts, so an interrupted start can resume.

use super::Sandbox;
use crate::commands::ask;
use anyhow::{Result, bail, ensure};
use kestrel_examples::{Load, vault};
use kestrel_hyperliquid::{Hex, Wallet};
use kestrel_net::{ClusterConfig, KeyFile, write_secret};
use kestrel_types::*;
use serde::{Deserialize, Serialize};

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

const MILLION: Atoms = Atoms(1_000_000 * 10_i128.pow(Atoms::DECIMALS));

/// One entry of `accounts.json`.
#[derive(Serialize, Deserialize)]
struct Funded {
    account: AccountId,
    address: Hex<20>,
    private_key: Hex<32>,
}

pub async fn stock(sandbox: &Sandbox) -> Result<()> {
    let config = sandbox.cluster.config();
    let operator = sandbox.client(config.operator_key()).await?;
    let accounts = ask!(operator, Query::Venue, Reply::Venue(it) => it.accounts);
    if accounts <= MANAGER.0 {
        let actions =
            listings()?.into_iter().chain(openings(config)?).chain([Admin::FundInsurance(MILLION)]);
        let ack = operator.request(actions.map(|it| Op::Admin(it.into())).collect()).await?;
        if let Some(Event::Rejected { reason, .. }) =
            ack.update.events.iter().find(|it| matches!(it, Event::Rejected { .. }))
        {
            bail!("cannot stock the venue: {reason}");
        }
    }
    // Calls settle in order, so all of these can be sent before the first receipt.
    let mut receipts = Vec::new();
    for (vault, manager) in [(VAULT, MANAGER), (TRAFFIC_VAULT, MAKER)] {
        if accounts <= vault.0 {
            let deploy = vault::deploy(&vault::terms(manager));
            receipts.push(sandbox.trader(manager).await?.queue_call(deploy).await?.1);
        }
    }
    for receipt in receipts {
        let vault = receipt.await?;
        ensure!(vault.outcome.is_ok(), "cannot deploy the vault: {:?}", vault.outcome);
        // Money that arrives before the first deposit counts as the manager's.
        if let Some(account) = vault.program {
            operator.admin(Admin::Deposit { account, amount: MILLION }).await?;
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
    if !path.exists() {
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
        let path = config.account_key(account);
        if !path.exists() {
            KeyFile::generate(account).save(&path)?;
        }
        let addresses = funded.iter().filter(|it| it.account == account);
        let addresses = addresses.map(|it| PublicKey::Address(it.address.0));
        let owners = [KeyFile::load(&path)?.public()].into_iter().chain(addresses).collect();
        Ok(Admin::OpenAccount { owners, deposit: MILLION })
    };
    (1..=TAKER.0).map(AccountId).map(open).collect()
}

/// A call in which a vault sets margin aside, sends 200 orders and reads their fills.
pub fn rebalance(vault: AccountId, market: &MarketInfo, abort: bool) -> Call {
    let plan = vault::Rebalance {
        market: market.id.0,
        orders: 200,
        depth_ticks: market.mark.0 / 500,
        take_lots: 5,
        sell_ppm: 500_000,
        reserve_lots: 1,
        seed: rand::random(),
    };
    vault::call(vault, vault::Command::Rebalance(plan), Load { spin: 0, abort })
}
