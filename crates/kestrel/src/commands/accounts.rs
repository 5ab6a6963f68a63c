//! Commands for sub-accounts and transfers, and the operator's view of one account.

use super::key::public_text;
use super::reference::ReferenceArg;
use super::*;
use crate::actions::describe_ceilings;
use crate::output::{facts, money, or_dash, table, word};
use crate::sending::Naming;
use anyhow::ensure;

#[derive(clap::Subcommand)]
pub enum SubAccountCommand {
    /// Open one. Your keys work in it, with --as-account
    Open {
        /// A name of up to 64 bytes that none of your others has
        name: String,
    },
    /// List them, with their money
    List,
    /// Move money from your account to one
    Deposit(MoveArgs),
    /// Move money from one to your account
    Withdraw(MoveArgs),
}

#[derive(clap::Args)]
pub struct MoveArgs {
    /// Its number
    sub_account: AccountId,
    /// How much
    #[arg(value_parser = parse_positive)]
    amount: Atoms,
    #[command(flatten)]
    reference: ReferenceArg,
}

#[derive(clap::Args)]
pub struct TransferArgs {
    /// How much
    #[arg(value_parser = parse_positive)]
    amount: Atoms,
    /// The account that gets it
    #[arg(long, value_name = "ACCOUNT")]
    to: AccountId,
    #[command(flatten)]
    reference: ReferenceArg,
    #[command(flatten)]
    common: Plain,
}

pub(super) fn parse_positive(text: &str) -> Result<Atoms> {
    let amount = parse_money(text)?;
    ensure!(amount > Atoms::ZERO, "it must be above zero");
    Ok(amount)
}

pub async fn transfer(TransferArgs { amount, to, reference, common }: TransferArgs) -> Result<()> {
    let (sender, naming) =
        (Sender::trader(&common.connect).await?, Naming::Given(reference.reference));
    let answered = sender.move_money(Funds::Transfer { to, amount }, naming, None).await?;
    answered.report(&Markets(Vec::new()), common.output)
}

pub async fn run(command: SubAccountCommand, Plain { output, connect }: Plain) -> Result<()> {
    let sender = Sender::trader(&connect).await?;
    let transfer = |MoveArgs { sub_account, amount, reference }| {
        let funds = Funds::SubAccountTransfer { sub_account, amount };
        sender.move_money(funds, Naming::Given(reference.reference), None)
    };
    let answered = match command {
        SubAccountCommand::Open { name } => sender.once(Op::OpenSubAccount(name.into())).await,
        SubAccountCommand::List => return list(&sender, &connect, output).await,
        SubAccountCommand::Deposit(it) => transfer(it).await,
        SubAccountCommand::Withdraw(it) => transfer(MoveArgs { amount: -it.amount, ..it }).await,
    };
    answered?.report(&Markets(Vec::new()), output)
}

async fn list(sender: &Sender, connect: &ConnectArgs, output: Output) -> Result<()> {
    #[derive(serde::Serialize)]
    struct Named {
        name: String,
        #[serde(flatten)]
        info: AccountInfo,
    }
    let read = async |(id, name)| {
        let client = ConnectArgs { as_account: Some(id), ..connect.clone() }.connect().await?;
        anyhow::Ok(Named { name, info: client.account(id).await? })
    };
    let all = sender.client.profile(sender.key.account).await?.sub_accounts.into_iter().map(read);
    let all = futures_util::future::try_join_all(all).await?;
    let row = |Named { name, info }: &Named| {
        [info.id.to_string(), name.clone(), money(info.total_equity()), money(info.withdrawable)]
    };
    output.print(&all, || table(["account", "name", "equity", "withdrawable"], all.iter().map(row)))
}

/// Shows an account's status, limits, sub-accounts and agents.
pub async fn show_profile(client: &Client, account: AccountId, output: Output) -> Result<()> {
    let profile = client.profile(account).await?;
    let limits = ask!(client, Query::Maker(account), Reply::Maker(it) => it.limits);
    let own = [
        ("account", account.to_string()),
        ("status", word(profile.status)),
        ("open orders up to", limits.open_orders_max.to_string()),
        ("operations a block", limits.ops_per_block_max.to_string()),
        ("own ceilings", describe_ceilings(profile.ceilings)),
        ("master", or_dash(profile.master)),
    ];
    let subs =
        profile.sub_accounts.iter().map(|(id, name)| ("sub-account", format!("{id} {name:?}")));
    let agents = profile
        .agents
        .iter()
        .map(|it| ("agent", format!("{} {:?}", or_dash(it.key.map(public_text)), it.name)));
    output.print(&profile, || facts(own.into_iter().chain(subs).chain(agents)))
}
