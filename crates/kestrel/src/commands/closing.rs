//! Commands that close an account. See `docs/operators/customers.md`.

use super::*;
use crate::actions::percent;
use crate::output::money;
use anyhow::ensure;
use kestrel_examples::lender;
use kestrel_types::funds::FundRequest;

/// A lender's command `Shares`, with its load. Vaults ask for their own debts in the same way.
const SHARES_AND_DEBT: [u8; 6] = [14, 0, 0, 0, 0, 0];

#[derive(clap::Subcommand)]
pub enum ClosingCommand {
    /// Close an account and its sub-accounts: their positions, then their money, then their keys
    ///
    /// It goes on by itself, and `kestrel admin closing` shows how far it has got. Running it again changes its terms,
    /// but a request that it has made for the old destination must be voided first.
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
            sender.once(op).await?.report(&Markets::load(client).await?, output)?;
            for wait in waits(client, client.closing(account).await?.closing.as_ref()).await? {
                eprintln!("{wait}");
            }
            Ok(())
        }
        ClosingCommand::Closing { account } => {
            let ClosingInfo { closing, ties } = client.closing(account).await?;
            let mut obstacles = waits(client, closing.as_ref()).await?;
            obstacles.extend(describe_ties(client, &ties).await?);
            let idle = || format!("account {account} is not being closed");
            let stage = closing.as_ref().map_or_else(idle, describe_stage);
            let shown = serde_json::json!({"closing": closing, "obstacles": obstacles});
            output.print(&shown, || [&[stage][..], &obstacles].concat().join("\n"))
        }
    }
}

/// Names all that must be settled first, if the operation closes an account.
pub async fn check_nothing_is_left(client: &Client, op: &Op) -> Result<()> {
    let Op::Admin(action) = op else { return Ok(()) };
    let Admin::CloseAccount(terms @ ClosingTerms { account, .. }) = &**action else {
        return Ok(());
    };
    let ClosingInfo { closing, ties } = client.closing(*account).await?;
    let under_way = closing.filter(|it| it.stage != ClosingStage::Closed);
    let own = under_way.as_ref().and_then(|it| it.request.as_ref());
    // Older rules would let custody confirm every one of them.
    let bars_others = client.rules().await?.closes_as_the_venue();
    let mut stray = requests_to_elsewhere(client, terms).await?;
    stray.retain(|it| !bars_others || Some(&it.withdrawal.reference) == own);
    ensure!(
        stray.is_empty(),
        "nothing has changed. Run this again once these are void:\n{}",
        Vec::from_iter(stray.iter().map(advise_void)).join("\n")
    );
    let obstacles = describe_ties(client, if under_way.is_some() { &[] } else { &ties }).await?;
    ensure!(
        obstacles.is_empty(),
        "account {account} cannot be closed until its owner has settled this:\n{}",
        obstacles.join("\n")
    );
    Ok(())
}

async fn requests_to_elsewhere(
    client: &Client,
    terms: &ClosingTerms,
) -> Result<Vec<WithdrawalRequest>> {
    let mut pending = client.pending_withdrawals(Some(terms.account)).await?;
    pending.retain(|it| it.destination != terms.destination);
    Ok(pending)
}

fn advise_void(WithdrawalRequest { withdrawal, destination, .. }: &WithdrawalRequest) -> String {
    let RequestedWithdrawal { account, reference, amount } = withdrawal;
    format!(
        "request {reference} of account {account} would pay {} to {destination}; void it with `kestrel admin \
         withdrawals void`",
        money(*amount)
    )
}

/// What a closing that is under way needs of custody and of debtors, besides the confirmation of its request.
async fn waits(client: &Client, closing: Option<&Closing>) -> Result<Vec<String>> {
    let Some(Closing { terms, .. }) = closing.filter(|it| it.stage != ClosingStage::Closed) else {
        return Ok(Vec::new());
    };
    let mut waits =
        Vec::from_iter(requests_to_elsewhere(client, terms).await?.iter().map(advise_void));
    let mut family =
        Vec::from_iter(client.profile(terms.account).await?.sub_accounts.iter().map(|it| it.0));
    family.push(terms.account);
    let debts = ask!(client, Query::Withdrawals, Reply::Withdrawals(it) => it).debts;
    for (payer, receiver, amount) in debts.into_iter().filter(|it| family.contains(&it.1)) {
        waits.push(format!("account {payer} still owes account {receiver} {}", money(amount)));
    }
    Ok(waits)
}

async fn describe_ties(client: &Client, ties: &[Tie]) -> Result<Vec<String>> {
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
            Err(Revert::Paused) => return dealings_in_rows(client, account, program).await,
            Err(_) => return Ok(Vec::new()),
        };
    let ([shares, _, debt], []) = output.as_chunks() else { return Ok(Vec::new()) };
    let [shares, debt] = [shares, debt].map(|it| i128::from_le_bytes(*it));
    let supplied = (shares > 0).then(|| format!("has supplied money to lender {program}"));
    let owed = (debt > 0).then(|| format!("owes lender {program} {}", money(Atoms(debt))));
    Ok(supplied.into_iter().chain(owed).collect())
}

/// A paused program answers nothing, but the rows of one that is laid out as the example lender can be read.
async fn dealings_in_rows(
    client: &Client,
    account: AccountId,
    program: AccountId,
) -> Result<Vec<String>> {
    let row = async |key: Vec<u8>| -> Result<_> {
        let query = Query::Storage { program, key: key.into() };
        Ok(ask!(client, query, Reply::Storage(it) => it).unwrap_or_default())
    };
    let mut dealings = Vec::new();
    if !lender::are_terms(&row(vec![lender::TERMS_TAG]).await?) {
        return Ok(dealings);
    }
    for (tag, what) in
        [(lender::HOLDINGS_TAG, "has supplied money to"), (lender::LOANS_TAG, "owes")]
    {
        let value = row([&[tag][..], &account.0.to_le_bytes()].concat()).await?;
        if value.first_chunk().is_some_and(|it| i128::from_le_bytes(*it) > 0) {
            dealings.push(format!("{what} lender {program}, which is paused"));
        }
    }
    Ok(dealings)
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
        (ClosingStage::Stuck(Reject::OwesWithdrawal), _) => {
            format!("the closing of account {account} waits: it still owes, or is owed, money")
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
