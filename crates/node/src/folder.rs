//! Makes sure that a data folder is this replica's, and that only one process uses it.

use anyhow::{Context, Result, bail, ensure};
use kestrel_disk::{Disk, RealDisk};
use kestrel_net::ClusterConfig;
use kestrel_types::NodeId;
use std::fs::{File, TryLockError};
use std::path::Path;

const IDENTITY_FILE: &str = "identity.json";
const IDENTITY_VERSION: u32 = 1;

/// The replica that a folder belongs to.
#[derive(Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct Owner {
    version: u32,
    pub cluster: String,
    replica: NodeId,
}

impl Owner {
    pub fn new(cluster: &ClusterConfig, replica: NodeId) -> Self {
        Self { version: IDENTITY_VERSION, cluster: hex::encode(cluster.id), replica }
    }
}

impl std::fmt::Display for Owner {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "replica {} of cluster {}", self.replica, self.cluster)
    }
}

/// Locks a folder against other processes, until the result is dropped.
pub(crate) fn lock(folder: &Path) -> Result<File> {
    let handle = File::open(folder)?;
    match handle.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another process is using it"),
        other => other.context("cannot lock it")?,
    }
    Ok(handle)
}

/// The space left on a folder's volume.
pub(crate) fn free_bytes(folder: &Path) -> Result<u64> {
    let volume = rustix::fs::statvfs(folder)?;
    Ok(volume.f_bavail * volume.f_frsize)
}

/// Whose a folder is. Fails unless it is a data folder or a finished backup.
pub(crate) fn owner(folder: &Path) -> Result<Owner> {
    let path = folder.join(IDENTITY_FILE);
    let read = || {
        let owner: Owner = serde_json::from_slice(&std::fs::read(&path)?)?;
        ensure!(owner.version == IDENTITY_VERSION, "unknown version {}", owner.version);
        Ok(owner)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

pub(crate) fn mark(folder: &Path, owner: &Owner) -> Result<()> {
    Ok(RealDisk::new(folder)?.replace(IDENTITY_FILE, &serde_json::to_vec(owner)?)?)
}

/// Makes or locks a folder, and marks or checks whose it is.
pub(crate) fn claim(folder: &Path, expected: &Owner) -> Result<File> {
    let lock = lock(RealDisk::new(folder)?.root())?;
    if folder.join(IDENTITY_FILE).exists() {
        let found = owner(folder)?;
        ensure!(found == *expected, "it belongs to {found}, not to {expected}");
    } else {
        mark(folder, expected)?;
    }
    Ok(lock)
}
