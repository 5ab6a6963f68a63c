//! Makes sure that a data folder is this replica's, and that only one process uses it.

use anyhow::{Context, Result, bail, ensure};
use kestrel_disk::{Disk, RealDisk};
use kestrel_net::ClusterConfig;
use kestrel_types::NodeId;
use std::fs::{File, TryLockError};
use std::path::Path;

const IDENTITY_FILE: &str = "identity";

/// Locks a folder against other processes, until the result is dropped.
pub(crate) fn lock(folder: &Path) -> Result<File> {
    let handle = File::open(folder)?;
    match handle.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another process is using it"),
        other => other.context("cannot lock it")?,
    }
    Ok(handle)
}

/// Makes or locks a folder, and marks or checks whose it is.
pub(crate) fn claim(folder: &Path, cluster: &ClusterConfig, id: NodeId) -> Result<File> {
    let disk = RealDisk::new(folder)?;
    let lock = lock(folder)?;
    let expected = format!("replica {id} of cluster {}", hex::encode(cluster.id));
    match disk.read(IDENTITY_FILE)? {
        Some(found) => {
            let found = String::from_utf8_lossy(&found);
            ensure!(found.trim() == expected, "it belongs to {}, not to {expected}", found.trim());
        }
        None => disk.replace(IDENTITY_FILE, format!("{expected}\n").as_bytes())?,
    }
    Ok(lock)
}
