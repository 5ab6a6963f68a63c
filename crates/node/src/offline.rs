//! The commands that work on data folders: `verify`, `backup` and `restore`.

use crate::{folder, replica::load_threads};
use anyhow::{Context, Result, anyhow, ensure};
use kestrel_checkpoint::Stamp;
use kestrel_disk::RealDisk;
use kestrel_net::ClusterConfig;
use kestrel_types::{Boundary, NodeId, StateHash};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Replay a stopped replica's data folder, or a backup, and print its boundary hashes
#[derive(Debug, clap::Args)]
pub struct VerifyArgs {
    /// The folder. Nothing in it is changed
    data: PathBuf,
    /// Print one JSON object for each boundary
    #[arg(long)]
    json: bool,
}

/// Copy a replica's last checkpoint and its archive, while it runs or not
#[derive(Debug, clap::Args)]
pub struct BackupArgs {
    /// The replica's data folder
    #[arg(long)]
    data: PathBuf,
    /// A new or empty folder for the backup
    #[arg(long)]
    to: PathBuf,
}

/// Fill a replica's empty data folder from a backup
#[derive(Debug, clap::Args)]
pub struct RestoreArgs {
    /// The cluster file
    #[arg(long)]
    cluster: PathBuf,
    /// The replica that will use the folder
    #[arg(long)]
    id: NodeId,
    /// The backup
    #[arg(long)]
    from: PathBuf,
    /// A new or empty data folder
    #[arg(long)]
    data: PathBuf,
}

/// Runs `kestrel verify`.
pub fn run_verify(args: VerifyArgs) -> Result<()> {
    let verify = || {
        let _lock = folder::lock(&args.data)?;
        folder::owner(&args.data)?;
        let mut printed = Ok(());
        let print = |boundary: Boundary, StateHash(hash)| {
            let line = match args.json {
                true => format!(r#"{{"boundary":{boundary},"hash":"{hash:032x}"}}"#),
                false => format!("boundary {boundary} {hash:032x}"),
            };
            printed = writeln!(std::io::stdout(), "{line}");
        };
        let verified =
            kestrel_replica::verify(Arc::new(RealDisk::new(&args.data)?), load_threads(), print)?;
        printed?;
        verified.money.map_err(|sums| anyhow!(sums))?;
        let (checkpoint, index) = (verified.checkpoint, verified.index);
        eprintln!(
            "the checkpoint of boundary {checkpoint} and the log up to entry {index} are sound"
        );
        anyhow::Ok(())
    };
    verify().with_context(|| format!("cannot verify {}", args.data.display()))
}

/// Runs `kestrel backup`.
pub fn run_backup(args: BackupArgs) -> Result<()> {
    let back_up = || {
        let owner = folder::owner(&args.data)?;
        let stamp = copy(&args.data, &args.to)?;
        folder::mark(&args.to, &owner)?;
        anyhow::Ok(stamp)
    };
    let stamp = back_up().with_context(|| format!("cannot back up {}", args.data.display()))?;
    println!("backed up boundary {} {:032x}", stamp.boundary, stamp.hash.0);
    Ok(())
}

/// Runs `kestrel restore`.
pub fn run_restore(args: RestoreArgs) -> Result<()> {
    let restore = || {
        let cluster = ClusterConfig::load(&args.cluster)?;
        cluster.replica(args.id)?;
        let (found, owner) = (folder::owner(&args.from)?, folder::Owner::new(&cluster, args.id));
        ensure!(
            found.cluster == owner.cluster,
            "it is a backup of {found}, which is another cluster"
        );
        let stamp = copy(&args.from, &args.data)?;
        folder::mark(&args.data, &owner)?;
        anyhow::Ok(stamp)
    };
    let stamp = restore().with_context(|| format!("cannot restore {}", args.from.display()))?;
    println!("restored boundary {} {:032x}", stamp.boundary, stamp.hash.0);
    Ok(())
}

fn copy(from: &Path, to: &Path) -> Result<Stamp> {
    let copy = Arc::new(RealDisk::new(to)?);
    let _lock = folder::lock(to)?;
    let is_content = |entry: std::fs::DirEntry| entry.file_name() != "lost+found";
    ensure!(!to.read_dir()?.flatten().any(is_content), "{} is not empty", to.display());
    let scratch = tempfile::Builder::new().prefix("scratch-").tempdir_in(to)?;
    let (from, spare) = (RealDisk::new(from)?, Arc::new(RealDisk::new(&scratch)?));
    Ok(kestrel_replica::copy_state(&from, copy, spare, load_threads())?)
}
