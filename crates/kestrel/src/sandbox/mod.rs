//! A local venue to try things on: a cluster, markets, funded accounts and a vault.

pub mod demo;
mod patience;
mod stock;
mod token;
mod traffic;
pub mod up;

use crate::interrupt::unless_interrupted;
use anyhow::Result;
use kestrel_client::Client;
use kestrel_local::{LocalCluster, Options};
use kestrel_net::{KeyFile, remark};
use kestrel_types::AccountId;
use std::path::PathBuf;

struct Sandbox {
    cluster: LocalCluster,
}

impl Sandbox {
    /// Starts or resumes a cluster, and stocks it with whatever it still lacks.
    async fn open(
        dir: Option<PathBuf>,
        replica_args: Vec<String>,
        local_accounts: bool,
    ) -> Result<Self> {
        let gateway_args = vec!["--sandbox".into(), "--fix".into()];
        let options = Options {
            dir,
            replica_args,
            gateway_args,
            local_accounts,
            ..Options::new(std::env::current_exe()?)
        };
        let mut sandbox = Self { cluster: LocalCluster::start(options)? };
        sandbox.cluster.leader().await?;
        stock::stock(&sandbox).await?;
        Ok(sandbox)
    }

    async fn client(&self, key: PathBuf) -> Result<Client> {
        let options = kestrel_client::Options { gateway: None, timeout: patience::PATIENCE };
        Client::connect_with(self.cluster.config(), Some(&KeyFile::load(&key)?), options).await
    }

    async fn trader(&self, account: AccountId) -> Result<Client> {
        self.client(self.cluster.config().account_key(account)).await
    }
}

/// Runs `work` until it ends or the user interrupts it. Either way its cluster is then stopped.
async fn until_interrupted(work: impl Future<Output = Result<()>>) -> Result<()> {
    unless_interrupted(work).await?.unwrap_or_else(|| {
        remark!("Stopped.");
        Ok(())
    })
}
