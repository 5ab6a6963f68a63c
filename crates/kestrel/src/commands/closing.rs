//! Commands that close an account. See `docs/operators/customers.md`.

use super::*;
use crate::actions::percent;
use crate::output::money;
use anyhow::ensure;
use kestrel_types::funds::FundRequest;

/// A lender's command `Shares`, with its load. Vaults ask for their own debts in the same way.
const SHARES_AND_DEBT: [u8; 6] = [14, 0, 0, 0, 0, 0];

#[derive(clap::Subcommand)]
pub enum ClosingCommand {
    /// Close an account and its sub-accounts: their positions, then their money, then their keys
    ///
    /// It goes on by itself, and `kestrel admin closing` shows how far it has got. Running it again changes its terms.
    CloseAccount {
        /// The account
        account: AccountId,
        /// Where custody is to pay its money
        #[arg(long, value_name = "DESTINATION")]
        to: Destination,
        /// How far from the mark its orders may trade, up to 0.2
        #[arg(long, default_value = "0.01", value_parser = parse_rate)]
        slippage: Ppm,
    },
    /// Show how far an account's closing has got, and what stands in its way
    Closing {
        /// The account
        account: AccountId,
    },
}

pub async fn run(sender: &Sender, command: ClosingCommand, output: Output) -> Result<()> {
    let client = &sender.client;
    ensure!(client.rules().await?.closes_accounts(), QueryError::RulesNotActive);
    match command {
        ClosingCommand::CloseAccount { account, to: destination, slippage } => {
            let action = Admin::CloseAccount(ClosingTerms { account, destination, slippage });
            let op = Op::Admin(action.into());
            check_nothing_is_left(client, &op).await?;
            sender.once(op).await?.report(&Markets::load(client).await?, output)
        }
        ClosingCommand::Closing { account } => {
            let ClosingInfo { closing, ties } = client.closing(account).await?;
            let obstacles = obstacles(client, &ties).await?;
            let idle = || format!("account {account} is not being closed");
            let stage = closing.as_ref().map_or_else(idle, describe_stage);
            let shown = serde_json::json!({"closing": closing, "obstacles": obstacles});
            output.print(&shown, || [&[stage][..], &obstacles].concat().join("\n"))
        }
    }
}

/// Names all that the customer must settle first, if the operation closes an account.
pub async fn check_nothing_is_left(client: &Client, op: &Op) -> Result<()> {
    if let Op::Admin(action) = op
        && let Admin::CloseAccount(ClosingTerms { account, .. }) = **action
    {
        let obstacles = obstacles(client, &client.closing(account).await?.ties).await?;
        ensure!(
            obstacles.is_empty(),
            "account {account} cannot be closed until its owner has settled this:\n{}",
            obstacles.join("\n")
        );
    }
    Ok(())
}

async fn obstacles(client: &Client, ties: &[Tie]) -> Result<Vec<String>> {
    let mut all = Vec::new();
    for &Tie { account, kind, with } in ties {
        let what = match kind {
            TieKind::Shares => {
                vec![format!("has shares of vault {with}, which may be pledged for a loan")]
            }
            TieKind::Ownership => vec![format!("owns program {with}")],
            TieKind::Memory => vec![format!("has paid a deposit for the memory of account {with}")],
            TieKind::Calls => dealings_with_lender(client, account, with).await?,
        };
        all.extend(what.iter().map(|it| format!("account {account} {it}")));
    }
    Ok(all)
}

/// None if the program does not answer as a lender.
async fn dealings_with_lender(
    client: &Client,
    account: AccountId,
    program: AccountId,
) -> Result<Vec<String>> {
    let call = Call { input: SHARES_AND_DEBT[..].into(), ..FundRequest::Standing.call(program) };
    let asked = client.dry_run_patiently(Query::DryRun { sender: account, call }).await;
    let output =
        match asked.with_context(|| format!("cannot ask program {program} for loans"))?.outcome {
            Ok(output) => output,
            Err(Revert::Paused) => {
                return Ok(vec![format!(
                    "has used program {program}, which is paused and cannot tell of loans"
                )]);
            }
            Err(_) => return Ok(Vec::new()),
        };
    let ([shares, _, debt], []) = output.as_chunks() else { return Ok(Vec::new()) };
    let [shares, debt] = [shares, debt].map(|it| i128::from_le_bytes(*it));
    let supplied = (shares > 0).then(|| format!("has supplied money to lender {program}"));
    let owed = (debt > 0).then(|| format!("owes lender {program} {}", money(Atoms(debt))));
    Ok(supplied.into_iter().chain(owed).collect())
}

/// As it follows "to close".
pub fn describe_closing(ClosingTerms { account, destination, slippage }: &ClosingTerms) -> String {
    format!(
        "account {account} within {} of the marks, and pay its money to {destination}",
        percent(*slippage)
    )
}

pub fn describe_stage(Closing { terms, stage, request }: &Closing) -> String {
    let account = terms.account;
    match (stage, request) {
        (ClosingStage::WindingDown, _) => {
            format!(
                "account {account} is closing its positions, within {} of the marks",
                percent(terms.slippage)
            )
        }
        (ClosingStage::Stuck(why), _) => format!("the closing of account {account} waits: {why}"),
        (ClosingStage::Paying, Some(request)) => {
            format!("account {account} waits for custody to confirm request {request}")
        }
        (ClosingStage::Paying, None) => {
            format!("account {account} waits for custody to confirm or void its pending requests")
        }
        (ClosingStage::Closed, _) => format!("account {account} is closed"),
        (ClosingStage::Stopped, _) => format!("the closing of account {account} is stopped"),
    }
}
