//! Commands for an account's keys.

use super::*;
use crate::output::{table, word};
use kestrel_net::KeyFile;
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
    sender.once(&op, op.clone(), None).await?.report(&Markets(Vec::new()), output)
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
