//! The hold on withdrawals, and the requests that custody confirms or voids.

use super::reference::ReferenceArg;
use super::*;
use crate::output::{facts, money, table};
use crate::sending::Naming;
use anyhow::ensure;

#[derive(clap::Subcommand)]
pub enum Change {
    /// Refuse every withdrawal until they are released
    Hold,
    /// Let money leave again. After a restore, first hold its list against what custody has paid
    Release(super::release::ReleaseArgs),
    /// Choose whether a withdrawal is a request with a destination, which custody confirms or voids
    TwoStep {
        /// on or off
        #[arg(action = clap::ArgAction::Set, value_parser = clap::builder::BoolishValueParser::new())]
        #[arg(hide_possible_values = true)]
        setting: bool,
    },
    /// List the requests that wait for custody
    Pending {
        /// Only this account's
        account: Option<AccountId>,
    },
    /// Show what has become of a request
    Show {
        /// Whose it is
        account: AccountId,
        /// The reference that its owner gave it
        request: Reference,
    },
    /// Let a request's money leave for good. Pay it once this is acknowledged
    Confirm(EndArgs),
    /// Give a request's money back to its account
    Void(EndArgs),
}

#[derive(clap::Args)]
pub struct EndArgs {
    /// Whose request it is
    account: AccountId,
    /// The reference that its owner gave it
    request: Reference,
    /// Refuse unless it is for this much
    #[arg(long, value_parser = parse_money)]
    amount: Option<Atoms>,
    #[command(flatten)]
    reference: ReferenceArg,
}

impl EndArgs {
    async fn send(
        self,
        sender: &Sender,
        step: fn(RequestedWithdrawal) -> Funds,
        output: Output,
    ) -> Result<()> {
        let found = find(&sender.client, self.account, self.request).await?.withdrawal;
        let named = RequestedWithdrawal { amount: self.amount.unwrap_or(found.amount), ..found };
        let naming = Naming::Given(self.reference.reference);
        sender.move_money(step(named), naming, None).await?.report(&Markets(Vec::new()), output)
    }
}

async fn find(
    client: &Client,
    account: AccountId,
    request: Reference,
) -> Result<WithdrawalRequest> {
    let missing = format!("account {account} has requested no withdrawal under {request}");
    client.withdrawal_request(account, request).await?.context(missing)
}

/// Shows one of an account's requests.
pub async fn show(
    client: &Client,
    account: AccountId,
    request: Reference,
    output: Output,
) -> Result<()> {
    let found = find(client, account, request).await?;
    let state = match &found.state {
        WithdrawalState::Pending => "pending".into(),
        WithdrawalState::Confirmed(under) => format!("confirmed (reference {under})"),
        WithdrawalState::Voided(under) => format!("voided (reference {under})"),
    };
    output.print(&found, || facts(COLUMNS.into_iter().zip(cells(&found)).chain([("state", state)])))
}

pub async fn show_pending(
    client: &Client,
    account: Option<AccountId>,
    output: Output,
) -> Result<()> {
    let pending = client.pending_withdrawals(account).await?;
    output.print(&pending, || table(COLUMNS, pending.iter().map(cells)))
}

const COLUMNS: [&str; 5] = ["account", "reference", "amount", "destination", "block"];

fn cells(
    WithdrawalRequest { withdrawal, destination, block, .. }: &WithdrawalRequest,
) -> [String; 5] {
    let RequestedWithdrawal { account, reference, amount } = withdrawal;
    [
        account.to_string(),
        reference.to_string(),
        money(*amount),
        destination.to_string(),
        block.to_string(),
    ]
}

pub async fn run(sender: &Sender, change: Option<Change>, output: Output) -> Result<()> {
    ensure!(
        ask!(sender.client, Query::Rules, Reply::Rules(it) => it).holds_withdrawals(),
        "withdrawals can be held, or be in two steps, from rules 5 on, which are yet to be activated"
    );
    let info = ask!(sender.client, Query::Withdrawals, Reply::Withdrawals(it) => it);
    let action = match (change, info.hold) {
        (None, _) => return output.print(&info, || describe(&info)),
        (Some(Change::Release(args)), hold) => {
            if let Some(WithdrawalHold::Restored { unknown_after }) = hold {
                args.check(&sender.client, unknown_after).await?;
            }
            Admin::HoldWithdrawals { held: false }
        }
        (Some(Change::Hold), _) => Admin::HoldWithdrawals { held: true },
        (Some(Change::TwoStep { setting }), _) => Admin::SetTwoStepWithdrawals { on: setting },
        (Some(Change::Pending { account }), _) => {
            return show_pending(&sender.client, account, output).await;
        }
        (Some(Change::Show { account, request }), _) => {
            return show(&sender.client, account, request, output).await;
        }
        (Some(Change::Confirm(it)), _) => {
            return it.send(sender, Funds::ConfirmWithdrawal, output).await;
        }
        (Some(Change::Void(it)), _) => return it.send(sender, Funds::VoidWithdrawal, output).await,
    };
    let answered = sender.again(Op::Admin(action.into()), None).await?;
    answered.report(&Markets::load(&sender.client).await?, output)
}

fn describe(info: &WithdrawalsInfo) -> String {
    let mut text = match info.hold {
        None => "withdrawals are open".into(),
        Some(WithdrawalHold::Operator) => "withdrawals are held by the operator".into(),
        Some(WithdrawalHold::Restored { unknown_after: None }) => {
            "withdrawals are held after a restore".into()
        }
        Some(WithdrawalHold::Restored { unknown_after: Some(block) }) => {
            format!("withdrawals are held after a restore that knows nothing after block {block}")
        }
    };
    if info.two_step {
        text += "\nthey are in two steps";
    }
    if info.pending != Atoms::ZERO {
        text += &format!("\nrequests for {} are pending", money(info.pending));
    }
    if info.taken_again > Atoms::ZERO {
        text += &format!("\nreversals and restores have taken {} again", money(info.taken_again));
    }
    for (account, owed) in &info.owed {
        text += &format!("\naccount {account} still owes {}", money(*owed));
        for (_, receiver, part) in info.debts.iter().filter(|it| it.0 == *account) {
            text += &format!(", {} of it to account {receiver}", money(*part));
        }
    }
    if info.owed.len().max(info.debts.len()) >= PAGE_MAX as usize {
        text += &format!(
            "\nthere may be more, since only the first {PAGE_MAX} debtors and debts are listed"
        );
    }
    text
}
