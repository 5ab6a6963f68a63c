//! Commands for an account's keys.

use super::*;
use crate::output::{describe, table, word};
use crate::sending::Answered;
use kestrel_client::{ClientError, Goodbye, SessionError};
use kestrel_net::remark;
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
        /// owner, trader or risk; on the venue's account, operator or oracle; on any, reader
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
    /// Stop the operator from giving your account a new owner. `kestrel account` shows whether it is about to
    Veto,
}

pub async fn run(command: KeyCommand, Plain { output, connect }: Plain) -> Result<()> {
    let op = match command {
        KeyCommand::New { file, account } => {
            let key = KeyFile::generate(account);
            key.save(&file)?;
            let public = public_text(key.public());
            return output.announce(&public, || public.clone());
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
        KeyCommand::Veto => return recovery::veto(&connect, output).await,
    };
    let sender = match (Sender::trader(&connect).await, &op) {
        (Err(error), Op::RevokeKey(id)) => {
            return finish_revoking_itself(*id, error, &connect, output).await;
        }
        (sender, _) => sender?,
    };
    change_keys(&sender, &op, sender.once(op.clone()), &connect, output).await
}

/// Reports a request that runs `op`, and has the cluster file follow if that changes who gives controls.
pub async fn change_keys(
    sender: &Sender,
    op: &Op,
    send: impl Future<Output = Result<Answered>>,
    connect: &ConnectArgs,
    output: Output,
) -> Result<()> {
    let config = connect.config()?;
    let after = operators_after(op, config.operators(), sender).await?;
    let answered = send.await?;
    // An earlier run may have been stopped between the cluster file and the hosts' copies.
    if answered.has_run()
        && let Some(operators) = after.filter(|it| *it != config.operators() || answered.is_old)
        && let Err(error) = record_operators(config, operators).await
    {
        anyhow::bail!(answered.doubt(format!("the cluster file does not show it yet: {error:#}")));
    }
    answered.report(&Markets(Vec::new()), output)
}

/// A key that was left in doubt as it revoked itself can no longer ask, and that is its answer.
async fn finish_revoking_itself(
    id: KeyId,
    error: anyhow::Error,
    connect: &ConnectArgs,
    output: Output,
) -> Result<()> {
    let Some(ClientError::Ended(SessionError::Bye(Goodbye::UnknownKey | Goodbye::Revoked))) =
        error.downcast_ref()
    else {
        return Err(error);
    };
    let Ok(Some(note)) = Sender::left_by_revoking_itself(connect, id) else { return Err(error) };
    let config = connect.config()?;
    let mut operators = config.operators();
    operators.retain(|it| Some(PublicKey::Ed25519(it.0)) != note.content.public);
    if config.operators() != operators {
        record_operators(config, operators).await?;
    }
    let event = Event::KeyRevoked(id);
    let data = serde_json::json!({"events": [event], "repeat": true});
    output.print(&data, || describe(&event, &Markets(Vec::new())))?;
    note.remove()
}

/// The keys that should sign controls once `op` has run, unless it cannot change them. No key is taken from
/// the venue's account, where a gateway could have put it.
pub async fn operators_after(
    op: &Op,
    mut operators: Vec<OperatorKey>,
    sender: &Sender,
) -> Result<Option<Vec<OperatorKey>>> {
    let mut list = |key, is_listed: bool| match key {
        PublicKey::Ed25519(key) if !is_listed => operators.retain(|it| it.0 != key),
        PublicKey::Ed25519(key) if !operators.contains(&OperatorKey(key)) => {
            operators.push(OperatorKey(key))
        }
        _ => {}
    };
    match op {
        Op::AddKey(grant) if grant.role == Role::Operator => list(grant.key, true),
        Op::Admin(admin) if let Admin::SetOperator { key, roles } = &**admin => {
            list(*key, roles.contains(&OperatorRole::Cluster));
        }
        Op::RevokeKey(revoked) if sender.key.role == Role::Operator => {
            let live = ask!(sender.client, Query::Keys(AccountId::VENUE), Reply::Keys(it) => it);
            operators.retain(|listed| {
                let key = PublicKey::Ed25519(listed.0);
                live.iter().any(|(id, grant)| id != revoked && grant.key == key)
            });
        }
        _ => return Ok(None),
    }
    Ok(Some(operators))
}

/// Replicas take controls only from the keys in their cluster file, so it has to follow.
async fn record_operators(mut config: ClusterConfig, operators: Vec<OperatorKey>) -> Result<()> {
    if !Authority::key_path(&config).exists() {
        let keys = Vec::from_iter(operators.iter().map(|it| hex::encode(it.0)));
        remark!("For `kestrel cluster`, set this in every replica's cluster file:");
        remark!("operators = {keys:?}");
        return Ok(());
    }
    config.operators = Some(operators);
    let advice = super::init::write_host_folders(&config.amend()?)?;
    remark!("The cluster file's `operators` is up to date, which `kestrel cluster` goes by.");
    remark!("{}", advice.trim_end());
    // Replicas on this machine read that very file, and have taken it up when this returns.
    tokio::time::sleep(SETTLE_TIME + 3 * REREAD_EVERY).await;
    Ok(())
}

/// Refuses a key that nobody can hold, since money under it would be lost.
pub fn parse_public_key(text: &str) -> Result<PublicKey> {
    let text = text.trim();
    let digits = ["0x", "0X"].iter().find_map(|it| text.strip_prefix(it)).unwrap_or(text);
    let bytes = hex::decode(digits)?;
    let key = (bytes[..].try_into().map(PublicKey::Ed25519))
        .or(bytes[..].try_into().map(PublicKey::Address))
        .ok()
        .context("a public key has 64 hex digits, and an address 40")?;
    anyhow::ensure!(bytes.iter().any(|it| *it != 0), "nobody can sign for a key that is all zeros");
    anyhow::ensure!(
        matches!(key, PublicKey::Ed25519(_)) || passes_checksum(digits),
        "the capitals in the address {text} do not fit its digits, so it is mistyped"
    );
    Ok(key)
}

/// Refuses the address that stands for an account of this venue.
pub fn check_is_a_wallets(key: PublicKey, cluster: &[u8]) -> Result<()> {
    let PublicKey::Address(address @ [.., a, b, c, d]) = key else { return Ok(()) };
    let account = AccountId(u32::from_be_bytes([a, b, c, d]));
    anyhow::ensure!(
        kestrel_http::account_address(cluster, account).0 != address,
        "{} is the own address of account {account}, for which no wallet can sign",
        public_text(key)
    );
    Ok(())
}

/// By EIP-55, the case of an address's letters is a checksum, unless all have one case.
fn passes_checksum(digits: &str) -> bool {
    use sha3::{Digest, Keccak256};
    let lower = digits.to_lowercase();
    let hash = hex::encode(Keccak256::digest(&lower));
    let with_case = |(digit, of_hash): (char, char)| {
        if of_hash >= '8' { digit.to_ascii_uppercase() } else { digit }
    };
    let checked = String::from_iter(lower.chars().zip(hash.chars()).map(with_case));
    [checked, digits.to_uppercase(), lower].iter().any(|it| it == digits)
}

pub fn public_text(key: PublicKey) -> String {
    match key {
        PublicKey::Ed25519(bytes) => hex::encode(bytes),
        PublicKey::Address(bytes) => format!("0x{}", hex::encode(bytes)),
    }
}
