//! Commands for what an account's owner allows.

use super::*;
use crate::output::{facts, permission_text};

#[derive(clap::Subcommand)]
pub enum PermissionCommand {
    /// Allow something
    #[command(subcommand)]
    Allow(PermissionArg),
    /// Deny something
    #[command(subcommand)]
    Deny(PermissionArg),
    /// List what is allowed, and the address that your wallets sign as vaultAddress
    List,
}

#[derive(clap::Subcommand)]
pub enum PermissionArg {
    /// Calls from a trader's key that change the storage of a program which does not check keys.
    /// Such a key could give away what your account holds there. Denied at first
    TraderCalls {
        /// The program's account
        program: AccountId,
    },
    /// Wallets' actions without your account's vaultAddress, which could have been signed for
    /// another venue. Allowed at first, except in a sub-account
    UnboundActions,
}

pub async fn run(command: PermissionCommand, Plain { output, connect }: Plain) -> Result<()> {
    let sender = Sender::trader(&connect).await?;
    let (permission, allowed) = match command {
        PermissionCommand::Allow(permission) => (permission, true),
        PermissionCommand::Deny(permission) => (permission, false),
        PermissionCommand::List => {
            let account = sender.key.account;
            let allowed = sender.client.permissions(account).await?.0;
            let address = kestrel_http::account_address(&connect.config()?.id, account).to_string();
            return output.print(
                &serde_json::json!({"allowed": allowed, "address": address}),
                || {
                    let rows = allowed.iter().map(|it| ("allowed", permission_text(*it)));
                    facts(rows.chain([("vaultAddress", address.clone())]))
                },
            );
        }
    };
    let permission = match permission {
        PermissionArg::TraderCalls { program } => Permission::TraderCalls(program),
        PermissionArg::UnboundActions => Permission::UnboundActions,
    };
    let answered = sender.again(Op::Permit { permission, allowed }, None).await?;
    answered.report(&Markets(Vec::new()), output)
}
