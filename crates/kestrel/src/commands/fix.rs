//! Writes what a FIX engine needs in order to connect. See `docs/traders/fix.md`.

use anyhow::{Context, Result, ensure};
use kestrel_client::ConnectArgs;
use kestrel_net::{ClusterConfig, say};
use kestrel_types::AccountId;
use std::path::{Path, PathBuf, absolute};

const DICTIONARY_FILE: &str = "FIX44-Kestrel.xml";
const AUTHORITY_FILE: &str = "authority.pem";
const SETTINGS_FILE: &str = "quickfix.cfg";

#[derive(clap::Args)]
pub struct FixArgs {
    /// The folder for the three files. None of them holds a secret
    dir: PathBuf,
    /// The SenderCompID. Each process that trades with the key needs its own
    #[arg(long, default_value = "BOT")]
    name: String,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub fn run(FixArgs { dir, name, connect }: FixArgs) -> Result<()> {
    let is_plain = !name.is_empty() && name.bytes().all(|it| it.is_ascii_graphic());
    ensure!(is_plain, "--name must be ASCII characters without spaces");
    let config = connect.config()?;
    let key_path = connect.key.clone().unwrap_or_else(|| config.account_key(AccountId(1)));
    let key = connect.load_key(&key_path)?;
    let username = kestrel_fix::username(key.account, key.public_bytes());
    let hosts = hosts(&config, key.account, connect.gateway)?;
    let settings = settings(&absolute(&dir)?, &absolute(key_path)?, (&name, &username), &hosts);
    let path = dir.join(SETTINGS_FILE);
    let is_free = std::fs::read_to_string(&path).ok().is_none_or(|old| old == settings);
    ensure!(is_free, "{} has other settings; remove it, or name another folder", path.display());
    let files = [
        (DICTIONARY_FILE, kestrel_fix::DICTIONARY),
        (AUTHORITY_FILE, &config.authority),
        (SETTINGS_FILE, &settings),
    ];
    let write = || {
        std::fs::create_dir_all(&dir)?;
        files.into_iter().try_for_each(|(file, text)| std::fs::write(dir.join(file), text))
    };
    write().with_context(|| format!("cannot write in {}", dir.display()))?;
    say!("Wrote {SETTINGS_FILE}, {DICTIONARY_FILE} and {AUTHORITY_FILE} in {}.", dir.display())?;
    Ok(say!("Username: {username}")?)
}

/// The gateways, beginning with the account's home.
fn hosts(config: &ClusterConfig, account: AccountId, only: Option<u32>) -> Result<String> {
    let mut gateways = Vec::from_iter(&config.gateways);
    gateways.rotate_left(kestrel_types::home_of(account, config.gateways.len()));
    if let Some(id) = only {
        gateways = vec![config.gateway(id)?];
    }
    let lines = gateways.into_iter().map(kestrel_fix::usual_address).enumerate().map(|(at, it)| {
        let nth = if at == 0 { String::new() } else { at.to_string() };
        format!("SocketConnectHost{nth}={}\nSocketConnectPort{nth}={}\n", it.host, it.port)
    });
    Ok(lines.collect())
}

fn settings(dir: &Path, key: &Path, (name, username): (&str, &str), hosts: &str) -> String {
    let (dir, key) = (dir.display(), key.display());
    let (orders, copy) = (kestrel_fix::ORDER_ENTRY, kestrel_fix::DROP_COPY);
    format!(
        "[DEFAULT]
ConnectionType=initiator
BeginString=FIX.4.4
SenderCompID={name}
{hosts}ReconnectInterval=1
HeartBtInt=5
ResetOnLogon=Y
# There is no trading day. QuickFIX for C++ before 1.16 lacks this setting: see examples/fix_pipe.cpp.
NonStopSession=Y
StartTime=00:00:00
EndTime=00:00:00
DataDictionary={dir}/{DICTIONARY_FILE}
SocketNodelay=Y
CertificationAuthoritiesFile={dir}/{AUTHORITY_FILE}
# These are for the application, which signs the logon.
Username={username}
KeyFile={key}

[SESSION]
TargetCompID={orders}
CancelOnDisconnect=Y

[SESSION]
TargetCompID={copy}
"
    )
}
