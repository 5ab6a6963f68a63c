//! The command-line flags that say which cluster to reach, and with which key.

use crate::{Client, Options};
use anyhow::Result;
use kestrel_net::{ClusterConfig, DEFAULT_CLUSTER_FILE, KeyFile};
use kestrel_types::AccountId;
use std::{path::PathBuf, time::Duration};

/// How a command reaches a cluster. The defaults are those of `kestrel up`.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ConnectArgs {
    /// The cluster file
    #[arg(long, env = "KESTREL_CLUSTER", default_value = DEFAULT_CLUSTER_FILE, global = true)]
    pub cluster: PathBuf,
    /// The key file [default: account 1's, or the operator's for an operator's command]
    #[arg(long, env = "KESTREL_KEY", global = true)]
    pub key: Option<PathBuf>,
    /// Act as this sub-account of the key's account
    #[arg(long, value_name = "ACCOUNT", global = true)]
    pub as_account: Option<AccountId>,
    /// Use only this gateway
    #[arg(long, value_name = "ID", global = true)]
    pub gateway: Option<u32>,
    /// How long to wait for a gateway, and for each answer
    #[arg(long, value_name = "SECONDS", default_value_t = 10, global = true,
        value_parser = clap::value_parser!(u64).range(1..=86_400))]
    pub timeout: u64,
    /// Settle the doubt that printed this, and do nothing else
    #[arg(long, value_name = "ID", global = true, hide = true)]
    pub settle: Option<String>,
}

impl ConnectArgs {
    /// Reads the cluster file.
    pub fn config(&self) -> Result<ClusterConfig> {
        ClusterConfig::load(&self.cluster)
    }

    /// Connects with `--key`, or as account 1.
    pub async fn connect(&self) -> Result<Client> {
        self.connect_or(|config| config.account_key(AccountId(1))).await
    }

    /// Connects with `--key`, or as the operator.
    pub async fn connect_operator(&self) -> Result<Client> {
        self.connect_or(ClusterConfig::operator_key).await
    }

    /// Connects with `--key`, or with the key file that `default` names.
    pub async fn connect_or(&self, default: fn(&ClusterConfig) -> PathBuf) -> Result<Client> {
        let config = self.config()?;
        let key = self.load_key(&self.key.clone().unwrap_or_else(|| default(&config)))?;
        Client::connect_with(&config, Some(&key), self.options()).await
    }

    /// Reads a key file, as a key of the account that `--as-account` names.
    pub fn load_key(&self, path: &std::path::Path) -> Result<KeyFile> {
        let mut key = KeyFile::load(path)?;
        key.account = self.as_account.unwrap_or(key.account);
        Ok(key)
    }

    /// Connects without a key, for market data and the cluster's status.
    pub async fn connect_guest(&self) -> Result<Client> {
        Client::connect_with(&self.config()?, None, self.options()).await
    }

    /// What these flags say of the connection.
    pub fn options(&self) -> Options {
        Options { gateway: self.gateway, timeout: Duration::from_secs(self.timeout) }
    }
}
