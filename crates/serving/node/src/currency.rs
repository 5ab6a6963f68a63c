//! Whether a data folder has all that was acknowledged, which its own files cannot show.

use crate::folder::{self, Kind, Owner};
use crate::onlooker::{self, Heard};
use anyhow::{Result, ensure};
use kestrel_disk::RealDisk;
use kestrel_log::Witness;
use kestrel_net::remark;
use kestrel_replica::Verified;
use kestrel_restore::Standing;
use kestrel_types::{BlockNumber, HistoryId, Millis};
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

const LOOK_EVERY: Duration = Duration::from_millis(200);

#[derive(Debug, thiserror::Error)]
#[error("{0}. If no replica has a newer folder, add --accept-stale")]
pub(crate) struct MayBeStale(String);

/// Why a folder may lack what its replica has synced or, if that is running, what the venue has
/// acknowledged by now. It waits this long for a running one.
pub(crate) fn lack(data: &Path, patience: Duration) -> Result<Option<String>> {
    Source { data, cluster: None }.lack(patience)
}

/// A folder that is to be copied, and its cluster file if that is not the one which it names.
#[derive(Clone, Copy)]
pub(crate) struct Source<'a> {
    pub data: &'a Path,
    pub cluster: Option<&'a Path>,
}

impl Source<'_> {
    /// See [`lack`].
    pub fn lack(self, patience: Duration) -> Result<Option<String>> {
        let (owner, kind) = folder::finished(self.data)?;
        if !has_run(&kind) || !folder::is_in_use(self.data) {
            return lack_at_end(self.data, &owner, &kind);
        }
        let now = Millis(SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64);
        let Heard { answers, .. } = onlooker::ask(self.data, &owner, self.cluster)?;
        let own = answers.iter().find(|it| it.id == owner.replica).map(|it| it.history);
        let alike = answers.iter().filter(|it| own.is_none_or(|own| it.history == own));
        let pulses = Vec::from_iter(alike.map(|it| &it.pulse));
        // The next block may be under way, with requests that are acknowledged.
        let block = pulses.iter().map(|it| it.executed.number.0 + 2).max().unwrap_or(0);
        let time = if pulses.iter().any(|it| it.leads) { Millis::ZERO } else { now };
        await_present(self.data, (BlockNumber(block), time), patience)
    }

    /// Whether a replica runs on it.
    pub fn runs(self) -> bool {
        folder::is_in_use(self.data)
    }

    /// Says if the venue has gone on without a folder whose replica has stopped, and of which this is a copy.
    /// Fails if nothing tells either way, unless it `may_be_stale`.
    pub fn left_behind(self, copy: &Verified, may_be_stale: bool) -> Result<Option<String>> {
        let (owner, kind) = folder::finished(self.data)?;
        if !has_run(&kind) {
            return Ok(None);
        }
        let Heard { answers, obstacle } = onlooker::ask(self.data, &owner, self.cluster)?;
        let (history, end) = (copy.lineage.history(), copy.end.cursor.block);
        for onlooker::Answer { id, history: theirs, pulse, .. } in &answers {
            let block = pulse.executed.number;
            if *theirs == history && (pulse.leads || block > end) {
                return Ok(Some(format!(
                    "its replica stopped at block {end}, and the venue has gone on without it: \
                     replica {id} is at block {block}"
                )));
            }
            if *theirs != history && pulse.leads && onlooker::moved_from(self.data).is_none() {
                return Ok(Some(format!(
                    "it is of {history}, and replica {id} leads {theirs}; to keep it as it is, move \
                     it away first"
                )));
            }
        }
        if let Some(doubt) = self.compare_with_folders(&owner, copy)? {
            let asked = obstacle.map(|why| format!(" (the others cannot be asked: {why})"));
            let doubt = format!(
                "its replica stopped at block {end}, and {doubt}{}",
                asked.unwrap_or_default()
            );
            ensure!(may_be_stale, MayBeStale(doubt));
            remark!("{doubt}");
        }
        Ok(None)
    }

    /// Whatever was acknowledged is in the logs of most voters. On one host, their folders lie side
    /// by side. Says why those do not show that this one has it all.
    fn compare_with_folders(self, owner: &Owner, copy: &Verified) -> Result<Option<String>> {
        let (data, mut compared) = (self.data.canonicalize()?, BTreeSet::from([owner.replica]));
        let beside = data.parent().and_then(|it| it.read_dir().ok());
        let beside = beside.into_iter().flatten().flatten().map(|it| it.path());
        // Copies that were made together agree, however far their originals have gone since.
        for folder in beside.flat_map(|it| [onlooker::moved_from(&it), Some(it)]).flatten() {
            let Ok((other, kind)) = folder::finished(&folder) else { continue };
            let history = match kind {
                None => HistoryId::ORIGINAL,
                Some(Kind::Data(Standing::Begun(begun))) => begun.id,
                Some(Kind::Abandoned { history, .. }) => history,
                Some(_) => continue,
            };
            let is_peers = other.cluster == owner.cluster && other.replica != owner.replica;
            if !is_peers || history != copy.lineage.history() {
                continue;
            }
            match kestrel_replica::goes_beyond(Arc::new(RealDisk::read_only(&folder)), &copy.end) {
                Ok(Some(true)) => return Ok(Some(format!("{} goes further", folder.display()))),
                Ok(Some(false)) => _ = compared.insert(other.replica),
                _ => {}
            }
        }
        let members = &copy.end.membership;
        let is_sure = members.voters.intersection(&compared).count() >= members.majority();
        Ok((!is_sure).then(|| "nothing shows that the venue did not go on without it".into()))
    }
}

/// Whether a replica has written its log.
pub(crate) fn has_run(kind: &Option<Kind>) -> bool {
    !matches!(
        kind,
        Some(
            Kind::Backup { .. }
                | Kind::Data(
                    Standing::Restored(_) | Standing::Amending(..) | Standing::Waiting(..)
                )
        )
    )
}

/// The same for a folder whose replica has stopped.
pub(crate) fn lack_at_end(
    data: &Path,
    owner: &Owner,
    kind: &Option<Kind>,
) -> Result<Option<String>> {
    if !has_run(kind) {
        return Ok(None);
    }
    let ((own, moved), disk) = (Witness::seen_from_outside(data)?, RealDisk::read_only(data));
    Ok(kestrel_log::doubt_about_end(&disk, owner.replica, &own, moved.as_ref())?.map(Into::into))
}

/// Waits for the folder to commit a new block that is at least this far and this late. Whatever had been
/// acknowledged comes before that. The time stands in for the leader's word, where that was not to be had.
fn await_present(
    data: &Path,
    (block, time): (BlockNumber, Millis),
    patience: Duration,
) -> Result<Option<String>> {
    let (disk, start) = (Arc::new(RealDisk::read_only(data)), Instant::now());
    let (mut logged_before, mut has_moved) = (None, false);
    loop {
        // Its files can be gone or look damaged while they change.
        if let Ok([committed, logged]) = kestrel_replica::log_ends(disk.clone()) {
            has_moved = committed.block > *logged_before.get_or_insert(logged.block);
            if has_moved && committed.block >= block && committed.time >= time {
                return Ok(None);
            }
        }
        if start.elapsed() >= patience {
            return Ok(Some(match has_moved {
                true if time == Millis::ZERO => format!(
                    "its replica is behind the venue, which has passed block {}",
                    block.0 - 2
                ),
                true => {
                    "its replica is behind the venue, or this host's clock is ahead of it".into()
                }
                false => "its replica runs but commits no block, so the venue may have gone on \
                          without it; if the venue is down, stop the replica first"
                    .into(),
            }));
        }
        std::thread::sleep(LOOK_EVERY);
    }
}
