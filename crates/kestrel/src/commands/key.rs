//! Commands for an account's keys.

use super::*;
use crate::output::{table, word};
use kestrel_net::{Authority, ClusterConfig, KeyFile, OperatorKey, REREAD_EVERY, SETTLE_TIME};
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum KeyCommand {
    /// Write a new secret key to a file, and print its public half. Needs no cluster
    New {
        /// The file to create
        file: PathBuf,
        /// The account that it will act for
        #[arg(long)]
        account: AccountId,
    },
    /// Let a key act for your account
    Add {
        /// A public key in hex, or a 0x address for the Hyperliquid API
        #[arg(value_parser = parse_public_key)]
        public: PublicKey,
        /// owner or trader; on the venue's account, operator or oracle
        #[arg(long, default_value = "trader", value_parser = parse_word::<Role>)]
        role: Role,
    },
    /// List your account's keys
    List,
    /// End a key's rights for good
    Revoke {
        /// Its number in `kestrel key list`
        id: KeyId,
    },
}

pub async fn run(command: KeyCommand, Plain { output, connect }: Plain) -> Result<()> {
    let op = match command {
        KeyCommand::New { file, account } => {
            let key = KeyFile::generate(account);
            key.save(&file)?;
            let public = public_text(key.public());
            return output.print(&public, || public.clone());
        }
        KeyCommand::List => {
            let client = connect.connect().await?;
            let keys =
                ask!(client, Query::Keys(account_or_own(None, &client)?), Reply::Keys(it) => it);
            let rows =
                keys.iter().map(|(id, it)| [id.to_string(), word(it.role), public_text(it.key)]);
            return output.print(&keys, || table(["id", "role", "public key"], rows));
        }
        KeyCommand::Add { public, role } => Op::AddKey(KeyGrant { key: public, role }.into()),
        KeyCommand::Revoke { id } => Op::RevokeKey(id),
    };
    let sender = Sender::trader(&connect).await?;
    let operator = operator_concerned(&op, &sender.client).await?;
    let is_added = matches!(op, Op::AddKey(_));
    sender.once(&op, op.clone(), None).await?.report(&Markets(Vec::new()), output)?;
    match operator {
        Some(key) => note_operator(connect.config()?, key, is_added).await,
        None => Ok(()),
    }
}

/// The operator's key that `op` adds or revokes, if it does.
async fn operator_concerned(op: &Op, client: &Client) -> Result<Option<OperatorKey>> {
    let grant = match op {
        Op::AddKey(grant) => Some(**grant),
        Op::RevokeKey(id) if client.key().is_some_and(|own| own.role == Role::Operator) => {
            let keys = ask!(client, Query::Keys(AccountId::VENUE), Reply::Keys(it) => it);
            keys.into_iter().find(|(other, _)| other == id).map(|(_, grant)| grant)
        }
        _ => None,
    };
    Ok(match grant {
        Some(KeyGrant { key: PublicKey::Ed25519(key), role: Role::Operator }) => {
            Some(OperatorKey(key))
        }
        _ => None,
    })
}

/// Replicas take controls only from the keys in their cluster file, so it has to follow.
async fn note_operator(mut config: ClusterConfig, key: OperatorKey, is_added: bool) -> Result<()> {
    let mut operators = config.operators();
    operators.retain(|other| *other != key);
    operators.extend(is_added.then_some(key));
    if !Authority::key_path(&config).exists() {
        let keys = Vec::from_iter(operators.iter().map(|it| hex::encode(it.0)));
        eprintln!("For `kestrel cluster`, set this in every replica's cluster file:");
        eprintln!("operators = {keys:?}");
        return Ok(());
    }
    config.operators = Some(operators);
    let advice = super::init::write_host_folders(&config.amend()?)?;
    eprint!(
        "The cluster file's `operators` has changed, which `kestrel cluster` goes by.\n{advice}"
    );
    // Replicas on this machine read that very file, and have taken it up when this returns.
    tokio::time::sleep(SETTLE_TIME + 3 * REREAD_EVERY).await;
    Ok(())
}

pub fn parse_public_key(text: &str) -> Result<PublicKey> {
    let bytes = hex::decode(text.trim().to_lowercase().trim_start_matches("0x"))?;
    (bytes[..].try_into().map(PublicKey::Ed25519))
        .or(bytes[..].try_into().map(PublicKey::Address))
        .ok()
        .context("a public key has 64 hex digits, and an address 40")
}

fn public_text(key: PublicKey) -> String {
    match key {
        PublicKey::Ed25519(bytes) => hex::encode(bytes),
        PublicKey::Address(bytes) => format!("0x{}", hex::encode(bytes)),
    }
}
