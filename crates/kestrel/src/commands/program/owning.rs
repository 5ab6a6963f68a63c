//! The commands of a program's owner, and `program show`.

use super::super::making::ProtectArgs;
use super::super::trade::{self, CancelAllArgs, CancelArgs, DeadManArgs, ToOp, With, Within};
use super::*;
use crate::output::{or_dash, seconds};
use crate::sending::Answered;

#[derive(clap::Subcommand)]
pub enum OwnerCommand {
    /// Cancel one order of a program that you own
    CancelOrder(With<Of<CancelArgs>>),
    /// Cancel all its orders
    CancelOrders(With<Of<CancelAllArgs>>),
    /// Have all its orders cancelled after some time, unless this is run again
    DeadMan(With<Of<DeadManArgs>>),
    /// Have its quotes pulled and frozen once too much of them fills. Setting it ends a freeze
    Protect(With<Of<ProtectArgs>>),
    /// Cancel its orders and make it reduce-only. Its calls still run, so its users can leave
    Pause(With<PauseArgs>),
    /// Make another account its owner, or nobody
    HandOver(With<HandOverArgs>),
    /// Announce new code for it, which takes effect after its delay
    Upgrade(With<UpgradeArgs>),
    /// Lengthen that delay, for good
    Delay(With<DelayArgs>),
}

/// A maker's command, for a program's account.
#[derive(clap::Args)]
pub struct Of<A: clap::Args> {
    /// The program's account
    program: AccountId,
    #[command(flatten)]
    args: A,
}

impl<A: ToOp> ToOp for Of<A> {
    async fn to_op(&self, client: &Client, markets: &Markets) -> Result<Op> {
        let action = Manage::like(self.args.to_op(client, markets).await?);
        Ok(action.expect("an owner has these commands").of(self.program))
    }

    /// A second run of `protect` would end a freeze that has begun since the first.
    async fn send(&self, sender: &Sender, markets: &Markets, within: Within) -> Result<Answered> {
        let op = self.to_op(&sender.client, markets).await?;
        match &op {
            Op::Manage { action, .. } if matches!(**action, Manage::Protect { .. }) => {
                sender.once_within(op, within).await
            }
            _ => sender.again(op, within).await,
        }
    }
}

#[derive(clap::Args)]
pub struct PauseArgs {
    /// The program's account
    program: AccountId,
    /// End the pause
    #[arg(long)]
    resume: bool,
}

impl ToOp for PauseArgs {
    async fn to_op(&self, _: &Client, _: &Markets) -> Result<Op> {
        Ok(if self.resume { Manage::Resume } else { Manage::Pause }.of(self.program))
    }
}

#[derive(clap::Args)]
pub struct HandOverArgs {
    /// The program's account
    program: AccountId,
    /// The new owner. Only it can hand the program back
    #[arg(long, value_name = "ACCOUNT", required_unless_present = "give_up")]
    to: Option<AccountId>,
    /// Leave it without an owner for good. Its code then never changes, and a pause never ends
    #[arg(long, conflicts_with = "to")]
    give_up: bool,
}

impl ToOp for HandOverArgs {
    async fn to_op(&self, _: &Client, _: &Markets) -> Result<Op> {
        Ok(Manage::HandOver(self.to).of(self.program))
    }

    /// A second run would be rejected, as if the first had not worked.
    async fn send(&self, sender: &Sender, markets: &Markets, within: Within) -> Result<Answered> {
        sender.once_within(self.to_op(&sender.client, markets).await?, within).await
    }
}

#[derive(clap::Args)]
pub struct UpgradeArgs {
    /// The program's account
    program: AccountId,
    /// A .wasm file or a crate's folder [default: this folder, or the code of --example]
    #[arg(long, value_name = "PATH")]
    code: Option<PathBuf>,
    #[command(flatten)]
    input: Input,
    /// The most gas for the code and its `migrate`. You pay only for what is used
    #[arg(long, default_value_t = Gas(50_000_000))]
    gas: Gas,
    /// Withdraw the announcement
    #[arg(long, conflicts_with_all = ["code", "example", "words"])]
    call_off: bool,
}

impl ToOp for UpgradeArgs {
    /// It checks the code now, since the venue does so only after the delay.
    async fn to_op(&self, _: &Client, _: &Markets) -> Result<Op> {
        if self.call_off {
            return Ok(Manage::CallOff.of(self.program));
        }
        let code = code_of(self.code.as_deref(), self.input.example, self.gas)?;
        ensure!(
            code.migrates(),
            "this code has no `migrate`; name one as the third function of `program!`"
        );
        let code = code.wasm().clone();
        let input = self.input.for_migration(kestrel_schema::find(&code))?.into();
        let upgrade = Upgrade {
            code,
            input,
            gas_limit: self.gas,
            late_gas_limit: gas::LATE_MAX.min(self.gas),
        };
        Ok(Manage::Announce(upgrade).of(self.program))
    }

    async fn send(&self, sender: &Sender, markets: &Markets, within: Within) -> Result<Answered> {
        let op = self.to_op(&sender.client, markets).await?;
        if self.call_off {
            sender.again(op, within).await
        } else {
            sender.upgrade(op, within).await
        }
    }
}

#[derive(clap::Args)]
pub struct DelayArgs {
    /// The program's account
    program: AccountId,
    /// The new delay
    #[arg(value_parser = parse_seconds)]
    seconds: Millis,
}

impl ToOp for DelayArgs {
    async fn to_op(&self, _: &Client, _: &Markets) -> Result<Op> {
        Ok(Manage::SetDelay(self.seconds).of(self.program))
    }
}

pub async fn run(command: OwnerCommand) -> Result<()> {
    match command {
        OwnerCommand::CancelOrder(it) => trade::send(it).await,
        OwnerCommand::CancelOrders(it) => trade::send(it).await,
        OwnerCommand::DeadMan(it) => trade::send(it).await,
        OwnerCommand::Protect(it) => trade::send(it).await,
        OwnerCommand::Pause(it) => trade::send(it).await,
        OwnerCommand::HandOver(it) => trade::send(it).await,
        OwnerCommand::Upgrade(it) => trade::send(it).await,
        OwnerCommand::Delay(it) => trade::send(it).await,
    }
}

pub async fn show(client: &Client, program: AccountId, common: &Plain) -> Result<()> {
    #[derive(serde::Serialize)]
    struct Shown {
        #[serde(flatten)]
        info: ProgramInfo,
        #[serde(flatten)]
        ownership: Option<Ownership>,
    }
    let info = ask!(client, Query::Program(program), Reply::Program(info) => info);
    let has_owners = client.rules().await?.has_owners();
    let ownership = if has_owners { Some(client.ownership(program).await?) } else { None };
    let mut lines = vec![
        ("deployer", info.deployer.to_string()),
        ("code", format!("{} bytes", info.code_bytes)),
        ("cash", money(info.cash)),
    ];
    lines.extend(ownership.iter().flat_map(ownership_lines));
    common.output.print(&Shown { info, ownership }, || facts(lines))
}

fn ownership_lines(it: &Ownership) -> [(&'static str, String); 6] {
    let pending = it.upgrade.as_ref().map(|PendingUpgrade { code_hash, input, left }| {
        let input = if input.is_empty() {
            String::new()
        } else {
            format!(", with input {}", hex::encode(input))
        };
        format!("to {code_hash} in {}{input}", seconds(*left))
    });
    [
        ("code hash", it.code_hash.to_string()),
        ("owner", it.owner.map_or("nobody".into(), |it| it.to_string())),
        ("paused by owner", if it.is_paused { "yes" } else { "no" }.into()),
        ("upgrade delay", it.upgrade_delay.map_or("its code can never change".into(), seconds)),
        ("upgrades so far", it.upgrades.to_string()),
        ("pending upgrade", or_dash(pending)),
    ]
}
