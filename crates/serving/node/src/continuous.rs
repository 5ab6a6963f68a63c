//! The continuous backup's part in `replica`, `verify` and `restore`.
//!
//! One moment of it is laid out as an ordinary backup in a temporary folder. So it is checked and
//! restored by the same code as any other.

use crate::folder::{self, IDENTITY_FILE, Kind, Owner};
use crate::{inventory::checksums, saved_records::SavedRecords};
use anyhow::{Context, Result, anyhow, ensure};
use kestrel_disk::{RECORDS_FOLDER, RealDisk};
use kestrel_net::{ClusterConfig, remark};
use kestrel_records::{Location, Store};
use kestrel_replica::{Ambiguous, BackupConfig, BackupPlace, Fetched, Uncovered, Wanted};
use kestrel_types::{DAY_MS, HistoryId, Millis, NodeId};
use std::{path::Path, sync::Arc};
use tempfile::TempDir;
use time::{OffsetDateTime, format_description::well_known::Rfc3339};

#[derive(Debug, clap::Args)]
pub(crate) struct ContinuousArgs {
    /// Back up all the time, to s3://BUCKET/PREFIX or a shared folder. Give every replica the same
    /// place: one ships, and the others stand by
    #[arg(long, value_name = "PLACE", overrides_with = "backup_to")]
    backup_to: Option<Location>,
    /// For how many days back that backup can restore any moment
    #[arg(long, value_name = "DAYS", default_value_t = 7, requires = "backup_to")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    backup_keep: u16,
    /// Seconds from one of its checkpoints to the next. A restore replays up to this much of the log
    #[arg(long, value_name = "SECONDS", default_value_t = 300, requires = "backup_to")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=86_400))]
    backup_checkpoint_every: u64,
}

impl ContinuousArgs {
    /// Fails if the place is badly named or lacks its keys, but not if it is away.
    pub fn config(
        &self,
        cluster: &ClusterConfig,
        data: &Path,
        owner: &Owner,
    ) -> Result<Option<BackupConfig>> {
        let Some(place) = self.backup_to.clone() else { return Ok(None) };
        let place = &place.absolute()?;
        if let Location::Folder(folder) = place {
            let is_within = folder.starts_with(std::path::absolute(data)?);
            ensure!(!is_within, "--backup-to names a place within the data folder");
        }
        let open = |store: Result<Store>| {
            let store = store.with_context(|| format!("cannot back up to {place}"));
            store.map(|it| it.shared_by(owner.replica.0))
        };
        Ok(Some(BackupConfig {
            place: BackupPlace(open(Store::top(place))?),
            records: open(Store::new(&place.join(RECORDS_FOLDER), &owner.cluster))?,
            cluster: owner.cluster.clone(),
            hosts: crate::records::hosts_of(cluster),
            base_boundaries: self.backup_checkpoint_every,
            keep: Millis(u64::from(self.backup_keep) * DAY_MS),
        }))
    }
}

/// A continuous backup, for reading.
pub(crate) struct Continuous {
    pub place: BackupPlace,
    /// Its newest history when it was opened. The one that a restore begins may ship before that has ended.
    pub last: HistoryId,
    /// In a drill, the id of the cluster that its moments are laid out for.
    pub drill: Option<String>,
}

/// One moment of it, as a backup that is removed when this is dropped.
pub(crate) struct Moment {
    pub folder: TempDir,
    pub time: Millis,
    /// What was wrong with a checkpoint that it did without.
    pub damage: Option<String>,
}

impl Continuous {
    /// Unless the place holds something else.
    pub fn at(place: &Location) -> Result<Option<Self>> {
        let place = BackupPlace(Store::top(&place.clone().absolute()?)?);
        if place.0.has(IDENTITY_FILE).unwrap_or(true) {
            return Ok(None);
        }
        Ok(place.histories()?.pop().map(|last| Self { place, last, drill: None }))
    }

    pub fn histories(&self) -> Result<Vec<HistoryId>> {
        self.place.histories()
    }

    /// The moment at a time, or else the newest.
    pub fn moment(&self, at: Option<Millis>) -> Result<Moment> {
        let moment = self.lay_out(at.map_or(Wanted::Newest, Wanted::At)).map_err(explain)?;
        remark!("taking the continuous backup as of {}", show_time(moment.time));
        Ok(moment)
    }

    /// A history's last moment, unless it has shipped nothing.
    pub fn end_of(&self, history: HistoryId) -> Result<Option<Moment>> {
        match self.lay_out(Wanted::EndOf(history)) {
            Err(error) if error.is::<Uncovered>() => {
                ensure!(!self.place.has_log_of(history)?, "it ended before its first checkpoint");
                Ok(None)
            }
            moment => moment.map(Some),
        }
    }

    fn lay_out(&self, wanted: Wanted) -> Result<Moment> {
        let (copy, replica) = (TempDir::with_prefix("kestrel-backup-")?, NodeId(1));
        let log = kestrel_log::Options::new(replica, rand::random());
        let records = self.place.0.location().join(RECORDS_FOLDER);
        let to = Arc::new(RealDisk::new(copy.path())?);
        let Fetched { cluster, lineage, time, recorded, lack, damage } =
            self.place.fetch(wanted, &|cluster| Store::new(&records, cluster), (to, log))?;
        ensure!(
            self.drill.as_ref() != Some(&cluster),
            "a drill needs a cluster of its own, so that it cannot harm the venue. Make one with \
             `kestrel init` in a new folder"
        );
        damage.iter().for_each(|it| remark!("starting from an earlier checkpoint, since {it}"));
        if let (Wanted::EndOf(_), Some(lack)) = (wanted, &lack) {
            remark!("what came last in {} is not known: {lack}", lineage.history());
        }
        SavedRecords::point_to((records, &cluster), (lineage, recorded), copy.path())?;
        let kind = Kind::Backup { files: checksums(copy.path())?, lacks: Vec::from_iter(lack) };
        let owner = Owner { cluster: self.drill.clone().unwrap_or(cluster), replica };
        folder::mark(copy.path(), &owner, Some(kind))?;
        Ok(Moment { folder: copy, time, damage })
    }
}

fn explain(error: anyhow::Error) -> anyhow::Error {
    if let Some(&Ambiguous { pass, jump }) = error.downcast_ref() {
        let [pass, jump] = [pass, jump].map(show_time);
        return anyhow!(
            "{error}. Give --at {pass} for the block that ran then, or --at {jump} for the last \
             one before the jump"
        );
    }
    let Some(Uncovered { before, after }) = error.downcast_ref() else { return error };
    let nearest = Vec::from_iter(before.iter().chain(after).map(|time| show_time(*time)));
    match nearest.is_empty() {
        true => anyhow!("it has no checkpoint yet"),
        false => anyhow!("{error}; the nearest that it has is {}", nearest.join(", and then ")),
    }
}

/// A time with no zone is refused, since a guess could be hours out.
pub(crate) fn parse_time(text: &str) -> Result<Millis> {
    let time = OffsetDateTime::parse(&text.trim().replacen(' ', "T", 1), &Rfc3339).ok();
    let millis = time.and_then(|it| (it.unix_timestamp_nanos() / 1_000_000).try_into().ok());
    millis.map(Millis).context(
        "give a date, a time and a zone, such as 2027-01-08T14:30:00Z or 2027-01-08T09:30:00.250-05:00",
    )
}

fn show_time(time: Millis) -> String {
    let date = OffsetDateTime::from_unix_timestamp_nanos(i128::from(time.0) * 1_000_000).ok();
    date.and_then(|it| it.format(&Rfc3339).ok()).unwrap_or_else(|| format!("{} ms", time.0))
}
