//! Commands that recover a lost key, and veto that. See `docs/operators/customers.md`.

use super::key::{parse_public_key, public_text};
use super::*;
use crate::output::table;
use kestrel_net::remark;

#[derive(clap::Subcommand)]
pub enum RecoveryCommand {
    /// Propose a new owner for an account whose key is lost
    ///
    /// Once a second key has approved it, the account's owners have a delay in which to veto it.
    Recover {
        /// The account
        account: AccountId,
        /// The new owner's public key in hex, or a 0x address
        #[arg(value_parser = parse_public_key, required_unless_present = "cancel")]
        owner: Option<PublicKey>,
        /// Stop the account's pending recovery instead
        #[arg(long, conflicts_with = "owner")]
        cancel: bool,
    },
    /// Show the pending recoveries, and the delay
    Recoveries {
        /// Only this account's
        account: Option<AccountId>,
    },
    /// Set the delay of recoveries for accounts that are opened later, and lengthen every shorter one
    RecoveryDelay {
        /// From 1 second to 90 days. It is 7 days at first; go below that only in a sandbox
        #[arg(value_parser = parse_seconds)]
        seconds: Millis,
    },
}

/// A gateway of an earlier release could not even decode these operations.
async fn check_rules(sender: &Sender) -> Result<()> {
    anyhow::ensure!(sender.client.rules().await?.has_recoveries(), QueryError::RulesNotActive);
    Ok(())
}

pub async fn run(sender: &Sender, command: RecoveryCommand, output: Output) -> Result<()> {
    check_rules(sender).await?;
    let action = match command {
        RecoveryCommand::Recover { account, owner: Some(key), .. } => {
            Admin::Recover { account, key }
        }
        RecoveryCommand::Recover { account, owner: None, .. } => Admin::CancelRecovery { account },
        RecoveryCommand::RecoveryDelay { seconds } => Admin::SetRecoveryDelay(seconds),
        RecoveryCommand::Recoveries { account } => {
            let account = account.unwrap_or(AccountId::VENUE);
            let (now, info) = sender.client.recoveries(account).await?;
            return output.print(&info, || listing(account, &info, now));
        }
    };
    sender.once(Op::Admin(action.into())).await?.report(&Markets(Vec::new()), output)
}

pub async fn veto(connect: &ConnectArgs, output: Output) -> Result<()> {
    let sender = Sender::trader(connect).await?;
    check_rules(&sender).await?;
    sender.once(Op::VetoRecovery).await?.report(&Markets(Vec::new()), output)
}

/// Says so if an account has a pending recovery. A viewer may not ask.
pub async fn warn_of_pending(client: &Client, account: AccountId) {
    let Ok((now, info)) = client.recoveries(account).await else { return };
    for it in info.pending.iter().filter(|it| it.account == account) {
        remark!(
            "In {}, the operator will make {} an owner of this account. If you did not ask for \
             that, run `kestrel key veto` with an owner's key.",
            span_text(it.left_after(now)),
            public_text(it.key)
        );
    }
}

fn listing(account: AccountId, info: &RecoveryInfo, now: BlockNumber) -> String {
    let rows = info.pending.iter().map(|it| {
        let (keys, left) = (format!("{}, {}", it.proposer, it.approver), it.left_after(now));
        [it.account.to_string(), keys, it.due.to_string(), span_text(left), public_text(it.key)]
    });
    let pending = match info.pending.is_empty() {
        true => "no recovery is pending".into(),
        false => table(["account", "by keys", "due in block", "left", "new owner"], rows),
    };
    let whose = if account == AccountId::VENUE { "new accounts" } else { "this account" };
    format!("{pending}\n\ndelay for {whose}: {}", span_text(info.delay))
}

pub fn describe_step(RecoveryStep { recovery, stage }: &RecoveryStep) -> String {
    let stage = match stage {
        RecoveryStage::Begun => {
            format!("takes effect in block {}, unless an owner vetoes it", recovery.due)
        }
        RecoveryStage::Vetoed => "is vetoed".into(),
        RecoveryStage::Cancelled => "is cancelled".into(),
        RecoveryStage::Completed => "is complete".into(),
    };
    format!(
        "the recovery of account {} for {} {stage}",
        recovery.account,
        public_text(recovery.key)
    )
}
