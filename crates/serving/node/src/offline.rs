//! The commands that work on data folders: `verify` and `backup`, and the copy that `restore` shares.

use crate::bucket_backup::Local;
use crate::continuous::Continuous;
use crate::currency;
use crate::folder::{self, IDENTITY_FILE, Kind, Owner};
use crate::inventory::{self, checksums};
use crate::replica::load_threads;
use crate::saved_records::{Backup, SavedRecords};
use anyhow::{Context, Result, anyhow, bail, ensure};
use kestrel_disk::{Disk, RECORDS_FOLDER, RealDisk};
use kestrel_net::{announce, remark, say};
use kestrel_records::Location;
use kestrel_replica::{Copied, Copying, DUE_FILE, RULES_FILE, Sighting, Verified};
use kestrel_types::{Boundary, Millis, StateHash};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Even a sound replica needs a block or two to show that it is current.
pub(crate) const WAIT_MIN: Duration = Duration::from_secs(5);

/// Replay a stopped replica's data folder, or a backup, and print its boundary hashes
#[derive(Debug, clap::Args)]
pub struct VerifyArgs {
    /// The folder, or a backup's s3://BUCKET/PREFIX. Nothing in it is changed
    #[arg(value_name = "PLACE")]
    data: Location,
    /// The moment of a continuous backup to check, such as 2027-01-08T14:30:00Z [default: its newest]
    #[arg(long, value_name = "TIME", value_parser = crate::continuous::parse_time)]
    at: Option<Millis>,
    /// Print one JSON object for each boundary
    #[arg(long)]
    json: bool,
}

/// Copy all that a replica has committed, and its permanent records, while it runs or not
#[derive(Debug, clap::Args)]
pub struct BackupArgs {
    /// The replica's data folder
    #[arg(long)]
    data: PathBuf,
    /// A new or empty folder for the backup, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    to: Location,
    /// The cluster file, to ask the other replicas how far the venue has got [default: the one that
    /// the replica last ran with]
    #[arg(long)]
    cluster: Option<PathBuf>,
    /// The replica's permanent records [default: where it last kept them]
    #[arg(long, value_name = "PLACE")]
    records: Option<Location>,
    /// A folder or s3://BUCKET/PREFIX for the records, which backups may share: each then adds only
    /// the new files [default: within the backup]
    #[arg(long, value_name = "PLACE")]
    records_to: Option<Location>,
    /// For how many seconds to wait for a running replica that is behind or cut off
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u64,
    /// Take a stopped replica's folder although the venue may have gone on without it, as when no
    /// other replica answers
    #[arg(long)]
    accept_stale: bool,
    /// Take what a damaged or rejoining folder has. The backup records what it lacks
    #[arg(long)]
    partial: bool,
}

/// Runs `kestrel verify`.
pub fn run_verify(args: VerifyArgs) -> Result<()> {
    let verify = || {
        let local = Local::fetch(&args.data, Continuous::at(&args.data)?.as_ref(), args.at)?;
        let data = local.path();
        let _lock = folder::lock(data)?;
        let (owner, kind) = folder::finished(data)?;
        let at_end = currency::lack_at_end(data, &owner, &kind)?;
        let is_backup = matches!(kind, Some(Kind::Backup { .. }));
        let mut lacks = inventory::lacks(data, kind)?;
        if lacks.is_empty()
            && let Some(records) = SavedRecords::of(data)?
        {
            lacks.extend(records.verify(Backup(data, &owner.cluster))?);
        }
        if let Local::Moment(moment) = &local {
            lacks.extend(moment.damage.clone());
        }
        if is_backup {
            lacks.extend(inventory::stray(data, &owner)?);
        }
        let mut printed = Ok(());
        let verified = replay(data, |boundary, StateHash(hash)| {
            let line = match args.json {
                true => format!(r#"{{"boundary":{boundary},"hash":"{hash:032x}"}}"#),
                false => format!("boundary {boundary} {hash:032x}"),
            };
            printed = say!("{line}");
        })?;
        lacks.extend(verified.lacks.into_iter().chain(at_end));
        ensure!(lacks.is_empty(), "it is not whole: {}", lacks.join("; "));
        let (checkpoint, index) = (verified.checkpoint, verified.end.index);
        remark!(
            "the checkpoint of boundary {checkpoint} and the log up to entry {index} are sound"
        );
        Ok(printed)
    };
    // The exit code is the verdict, even if nobody reads the hashes.
    Ok(verify().with_context(|| format!("cannot verify {}", args.data))??)
}

/// Runs `kestrel backup`.
pub fn run_backup(args: BackupArgs) -> Result<()> {
    let (start, patience) = (Instant::now(), Duration::from_secs(args.wait));
    let in_folder = || format!("cannot back up {}", args.data.display());
    let wait = if args.partial { WAIT_MIN } else { patience.max(WAIT_MIN) };
    let source = currency::Source { data: &args.data, cluster: args.cluster.as_deref() };
    let back_up = |to: &Path, (has_stopped, lack): (bool, Option<String>)| {
        let (owner, kind) = folder::finished(&args.data)?;
        let (from, partial) = (&args.data, args.partial);
        let job = Job { from, to, owner, until: None, before: None, partial, lack };
        job.run(kind, |copied, verified| {
            if has_stopped {
                copied.lacks.extend(source.left_behind(verified, args.accept_stale || partial)?);
                job.accept(&copied.lacks)?;
            }
            let backup = Backup(to, &job.owner.cluster);
            let places = [&args.records, &args.records_to].map(Clone::clone);
            let lack = SavedRecords::make(&args.data, backup, places, (copied, verified))?;
            copied.lacks.extend(lack);
            job.accept(&copied.lacks)?;
            if let Some(sighting) = Sighting::inherited_from(&RealDisk::read_only(from)) {
                sighting.write_to_backup(&RealDisk::new(to)?)?;
            }
            Ok(Kind::Backup { files: checksums(to)?, lacks: copied.lacks.clone() })
        })
    };
    let make = |to: &Path| {
        let look = || anyhow::Ok((!source.runs(), source.lack(wait)?));
        let mut found = look()?;
        let mut made = back_up(to, found.clone());
        // A follower that has skipped ahead has a gap until it has saved what it took from its peers.
        while made.as_ref().is_err_and(|it| it.is::<NotWhole>() || it.is::<currency::MayBeStale>())
            && start.elapsed() < patience
            && source.runs()
        {
            std::thread::sleep(Duration::from_millis(500));
            // Or it was only just starting.
            if let (true, _) = found {
                found = look()?;
            }
            made = back_up(to, found.clone());
        }
        Ok((made?, SavedRecords::of(to)?.map(|it| it.describe(to))))
    };
    let (owner, _) = folder::finished(&args.data).with_context(in_folder)?;
    let (made, records) =
        Local::fill(&args.to, (&args.data, &owner), make).with_context(in_folder)?;
    let shown = report("backed up", &made);
    records.iter().for_each(|place| remark!("{place}"));
    shown
}

pub(crate) fn report(done: &str, (copied, verified): &(Copied, Verified)) -> Result<()> {
    let Verified { last: (boundary, hash), end, commit, committed_block, lineage, .. } = verified;
    // Whatever came later runs again in a restore, and may not be what clients were told.
    let sure = committed_block.number;
    let calls = if committed_block.next().number == sure { " but for its calls" } else { "" };
    let shown = announce(format!("{done} boundary {boundary} {:032x}", hash.0));
    remark!("the backup covers {}", covered(copied));
    remark!(
        "{done} {} up to block {sure}{calls} (term {}, entry {}, of which the last {} may not have been \
         committed), with the archive from block {}",
        lineage.history(),
        end.term,
        end.index,
        end.index - commit,
        copied.archive_from.number,
    );
    copied.lacks.iter().for_each(|lack| remark!("it is not whole: {lack}"));
    shown
}

fn covered(Copied { earliest, latest, .. }: &Copied) -> String {
    match earliest <= latest {
        true => format!("boundaries {earliest} to {latest}"),
        false => "no boundary".into(),
    }
}

fn replay(folder: &Path, sealed: impl FnMut(Boundary, StateHash)) -> Result<Verified> {
    let disk = Arc::new(RealDisk::read_only(folder));
    kestrel_replica::check_rules_unchanged(disk.clone())?;
    let verified = kestrel_replica::verify(disk, load_threads(), sealed)?;
    verified.money.clone().map_err(|sums| anyhow!(sums))?;
    Ok(verified)
}

#[derive(Debug, thiserror::Error)]
#[error("it is not whole: {0}. Use another, or take what it has with --partial")]
struct NotWhole(String);

/// A backup or a restore.
pub(crate) struct Job<'a> {
    pub from: &'a Path,
    pub to: &'a Path,
    pub owner: Owner,
    pub until: Option<Boundary>,
    pub before: Option<u64>,
    pub partial: bool,
    /// What the source lacks, although its files are sound.
    pub lack: Option<String>,
}

impl Job<'_> {
    /// Until `finish` has said what the new folder is, it is marked as unfinished. A failure empties
    /// it, but for records that the next attempt would copy again.
    pub fn run(
        &self,
        source: Option<Kind>,
        finish: impl FnOnce(&mut Copied, &Verified) -> Result<Kind>,
    ) -> Result<(Copied, Verified)> {
        let _lock = folder::lock(RealDisk::new(self.to)?.root())
            .with_context(|| format!("cannot write {}", self.to.display()))?;
        self.start()?;
        let made = self.copy(source).and_then(|(mut copied, verified)| {
            folder::mark(self.to, &self.owner, Some(finish(&mut copied, &verified)?))?;
            Ok((copied, verified))
        });
        if made.is_err() && self.clear().is_ok() {
            _ = std::fs::remove_file(self.to.join(IDENTITY_FILE));
        }
        made
    }

    fn start(&self) -> Result<()> {
        if matches!(folder::identity(self.to), Ok((_, Some(Kind::Unfinished)))) {
            self.clear()?;
        } else {
            let draft = format!("{IDENTITY_FILE}.tmp");
            let mut names = self.to.read_dir()?.flatten().map(|entry| entry.file_name());
            let is_empty = names
                .all(|name| ["lost+found", RECORDS_FOLDER, &draft].iter().any(|it| name == *it));
            ensure!(is_empty, "{} is not empty", self.to.display());
        }
        folder::mark(self.to, &self.owner, Some(Kind::Unfinished))
    }

    fn clear(&self) -> std::io::Result<()> {
        let disk = RealDisk::new(self.to)?;
        for name in [RULES_FILE, DUE_FILE] {
            disk.remove(name).and_then(|()| disk.remove(&format!("{name}.tmp")))?;
        }
        let parts = inventory::folders().map(|part| self.to.join(part));
        parts.filter(|part| part.exists()).try_for_each(std::fs::remove_dir_all)
    }

    fn copy(&self, source: Option<Kind>) -> Result<(Copied, Verified)> {
        let mut lacks = inventory::lacks(self.from, source)?;
        self.accept(&lacks)?;
        let copying = Copying {
            from: Arc::new(RealDisk::read_only(self.from)),
            to: Arc::new(RealDisk::new(self.to)?),
            log: kestrel_log::Options::new(self.owner.replica, rand::random()),
            until: self.until,
            before: self.before,
        };
        let mut copied = copying.run()?;
        lacks.extend(copied.lacks.drain(..).chain(self.lack.clone()));
        copied.lacks = lacks;
        self.accept(&copied.lacks)?;
        if let Some(boundary) =
            self.until.filter(|it| !(copied.earliest..=copied.latest).contains(it))
        {
            bail!("it does not cover boundary {boundary}: it covers {}", covered(&copied));
        }
        let verified = replay(self.to, |_, _| {})?;
        ensure!(verified.end.cursor.begun, "it holds neither a checkpoint nor a log");
        self.accept(&verified.lacks)?;
        assert!(self.until.is_none_or(|it| it == verified.last.0), "a copy ends where it was told");
        Ok((copied, verified))
    }

    pub fn accept(&self, lacks: &[String]) -> Result<()> {
        ensure!(self.partial || lacks.is_empty(), NotWhole(lacks.join("; ")));
        Ok(())
    }
}
