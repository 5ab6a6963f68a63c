//! `kestrel vault`: the standard requests to any program that is built on the library's `Fund`.

use super::{Plain, account_or_own, accounts::parse_positive, fees::parse_percentage, program};
use crate::output::{facts, money, or_dash, table};
use anyhow::{Context, Result, anyhow, bail};
use kestrel_client::Client;
use kestrel_types::funds::{FundRequest, Held, Moved, Standing};
use kestrel_types::{decimal::Scale, *};
use serde::Serialize;

#[derive(clap::Subcommand)]
pub enum VaultCommand {
    /// Show a vault's value, fees and lock-up, and your holding
    Show(Vault),
    /// Swap money for shares
    Deposit {
        #[command(flatten)]
        vault: Vault,
        /// How much
        #[arg(value_parser = parse_positive)]
        amount: Atoms,
    },
    /// Swap shares for money. You pay for closing their part of the positions
    Withdraw {
        #[command(flatten)]
        vault: Vault,
        /// The value of the shares
        #[arg(value_parser = parse_positive, required_unless_present = "all")]
        amount: Option<Atoms>,
        /// All that are neither pledged nor queued
        #[arg(long, conflicts_with = "amount")]
        all: bool,
    },
    /// Mint the fees that are due, as shares of the manager's
    CollectFees(Vault),
    /// As the manager, collect the fees and then lower their rates for good
    LowerFees {
        #[command(flatten)]
        vault: Vault,
        /// The yearly fee on the vault's value, such as 1% [default: as it is]
        #[arg(long, value_name = "RATE", value_parser = parse_fee, required_unless_present = "performance")]
        management: Option<u32>,
        /// The fee on gains above the high-water mark, such as 10% [default: as it is]
        #[arg(long, value_name = "RATE", value_parser = parse_fee)]
        performance: Option<u32>,
    },
}

#[derive(clap::Args)]
pub struct Vault {
    /// The vault's account
    vault: AccountId,
    #[command(flatten)]
    common: Plain,
}

/// An account's shares in one vault.
#[derive(Serialize)]
pub struct Holding {
    vault: AccountId,
    shares: String,
    /// None unless the vault told it.
    value: Option<Atoms>,
    /// The part of that which is pledged or queued.
    set_aside: Option<Atoms>,
    locked_until: Option<Millis>,
    note: Option<String>,
}

fn parse_fee(text: &str) -> Result<u32> {
    parse_percentage(text)?.0.try_into().ok().context("it cannot be negative")
}

pub async fn run(command: VaultCommand) -> Result<()> {
    match command {
        VaultCommand::Show(vault) => vault.show().await,
        VaultCommand::Deposit { vault, amount } => {
            // No program gets the grant unless it has answered as a vault.
            let request = async { vault.standing().await.and(Ok(FundRequest::Deposit(amount))) };
            vault.send(format!("deposit {}", amount.0), request, "bought").await
        }
        VaultCommand::Withdraw { vault, amount, all: _ } => {
            let name = format!("withdraw {}", or_dash(amount.map(|it| it.0)));
            vault.send(name, async { Ok(FundRequest::Withdraw(amount)) }, "redeemed").await
        }
        VaultCommand::CollectFees(vault) => {
            vault
                .send("collect-fees".into(), async { Ok(FundRequest::CollectFees) }, "minted")
                .await
        }
        VaultCommand::LowerFees { vault, management, performance } => {
            let request = async {
                let now = vault.standing().await?;
                Ok(FundRequest::LowerFees {
                    management_ppm: management.unwrap_or(now.management_ppm),
                    performance_ppm: performance.unwrap_or(now.performance_ppm),
                })
            };
            let name = format!("lower-fees {} {}", or_dash(management), or_dash(performance));
            vault.send(name, request, "lowered the fees, having minted").await
        }
    }
}

impl Vault {
    async fn standing(&self) -> Result<Standing> {
        let client = self.common.connect.connect().await?;
        Ok(client.standing(self.vault, account_or_own(None, &client)?).await??)
    }

    async fn show(&self) -> Result<()> {
        let it = self.standing().await?;
        let holding = Holding::new(self.vault, it.shares, Ok(it));
        let high_water_mark = (it.performance_ppm > 0).then_some(Atoms(it.high_water_mark));
        let data = serde_json::json!({
            "manager": it.manager,
            "value": Atoms(it.assets),
            "price": Atoms(it.price),
            "high_water_mark": high_water_mark,
            "management_ppm": it.management_ppm,
            "performance_ppm": it.performance_ppm,
            "lock_up_ms": it.lock_up_ms,
            "holding": holding,
        });
        let percent = |ppm: u32| format!("{}%", Scale::places(4).format(ppm));
        self.common.output.print(&data, || {
            let terms = facts([
                ("manager", it.manager.to_string()),
                ("value", money(Atoms(it.assets))),
                ("price", money(Atoms(it.price))),
                ("high-water mark", or_dash(high_water_mark.map(money))),
                ("management fee", percent(it.management_ppm) + " a year"),
                ("performance fee", percent(it.performance_ppm)),
                ("lock-up (ms)", it.lock_up_ms.to_string()),
            ]);
            format!("{terms}\n\n{}", holding_table(&[holding]))
        })
    }

    async fn send(
        &self,
        name: String,
        request: impl Future<Output = Result<FundRequest>>,
        done: &str,
    ) -> Result<()> {
        program::settle(
            Some(format!("vault {} {name}", self.vault)),
            async { Ok(request.await?.call(self.vault)) },
            &self.common,
            async |_, _| (),
            |receipt, ()| {
                let output = match &receipt.outcome {
                    Ok(output) => output,
                    Err(revert) => bail!("{}", revert.to_string().escape_debug()),
                };
                let (call, moved) = (receipt.call, Moved::read(output));
                let data = serde_json::json!({
                    "call": call,
                    "shares": moved.map(|it| it.shares.to_string()),
                    "amount": moved.map(|it| Atoms(it.amount)),
                    "fee": receipt.fee,
                });
                self.common.output.print(&data, || match moved {
                    Some(it) => {
                        format!("{done} {} shares for {}", it.shares, money(Atoms(it.amount)))
                    }
                    None => {
                        format!(
                            "call {call} committed, but the program did not answer as a vault does"
                        )
                    }
                })
            },
        )
        .await
    }
}

impl Holding {
    fn new(vault: AccountId, shares: i128, standing: Result<Standing>) -> Self {
        let note = match &standing {
            Ok(it) => (it.is_sure == 0).then(|| "a mark is in doubt, or a lender is paused".into()),
            Err(why) => Some(why.to_string()),
        };
        let standing = standing.ok();
        Self {
            vault,
            shares: standing.map_or(shares, |it| it.shares).to_string(),
            value: standing.map(|it| Atoms(it.value)),
            set_aside: standing.map(|it| Atoms(it.value.saturating_sub(it.free_value))),
            locked_until: standing.filter(|it| it.is_locked == 1).map(|it| Millis(it.locked_until)),
            note,
        }
    }
}

/// None for a viewer, who may not ask. A vault that cannot be valued is listed all the same.
pub async fn holdings(client: &Client, account: AccountId) -> Result<Vec<Holding>> {
    if !client.rules().await?.has_owners() {
        return Ok(Vec::new());
    }
    let held = match client.holdings(account).await {
        Err(kestrel_client::ClientError::Read(client_wire::ReadError::NotPermitted)) => Vec::new(),
        held => held?,
    };
    let mut all = Vec::new();
    for held @ Held { fund: vault, shares, .. } in held {
        let standing = match held.why_unvalued(all.len()) {
            None => {
                client.standing(vault, account).await.map_err(Into::into).and_then(|it| Ok(it?))
            }
            Some(why) => Err(anyhow!("{why}; see `kestrel vault show {vault}`")),
        };
        all.push(Holding::new(vault, shares, standing));
    }
    Ok(all)
}

pub fn holding_table(holdings: &[Holding]) -> String {
    let rows = holdings.iter().map(|it| {
        [
            it.vault.to_string(),
            it.shares.clone(),
            or_dash(it.value.map(money)),
            or_dash(it.set_aside.map(money)),
            or_dash(it.locked_until),
            or_dash(it.note.as_ref()),
        ]
    });
    table(["vault", "shares", "value", "pledged or queued", "locked until (ms)", "note"], rows)
}
