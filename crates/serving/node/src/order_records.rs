//! Where a replica keeps the audit trail of orders, if it does.

use crate::{continuous::Continuous, folder::Owner, later};
use anyhow::{Context, Result, ensure};
use kestrel_disk::RealDisk;
use kestrel_net::remark;
use kestrel_records::{Hosts, Location, Remains, Store, TrailConfig, Watch};
use kestrel_replica::BackupConfig;
use kestrel_types::{BLOCK_MS, BlockId, BlockNumber, DAY_MS, Lane, Lineage};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::{path::Path, time::Duration, time::Instant};

/// For how long a restore or a start waits for one answer of the store.
const PATIENCE: Duration = Duration::from_secs(10);
const BLOCKS_A_DAY: u64 = DAY_MS / BLOCK_MS;

#[derive(Debug, clap::Args)]
pub(crate) struct OrderRecordsArgs {
    // Off by default: at peak load it writes about twice what the permanent records do, and only a venue
    // that answers to a regulator needs it. Turn it on for an observer. See journal/order-records.md.
    /// Write every order, change, fill and removal as Parquet files to a folder or s3://BUCKET/PREFIX,
    /// which replicas may share. It is meant for an observer
    #[arg(long, value_name = "PLACE", overrides_with = "order_records")]
    order_records: Option<Location>,
    /// For how many days of trading those files stay [default: for good]
    #[arg(long, value_name = "DAYS", requires = "order_records")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    order_records_keep: Option<u16>,
    /// Accept the gaps in them before this block. The alarm `order_records_gap` names it
    #[arg(long, value_name = "BLOCK", default_value_t = 0, hide_default_value = true)]
    order_records_lost_before: u64,
}

impl OrderRecordsArgs {
    /// Fails if the place is badly named, lacks its keys or is among `others`, but not if it is away.
    pub fn config(
        &self,
        owner: &Owner,
        others: &[Location],
        hosts: &Hosts,
    ) -> Result<Option<TrailConfig>> {
        let Some(place) = self.order_records.clone() else { return Ok(None) };
        let place = place.absolute()?;
        for other in others {
            let overlaps = place.ancestors().contains(other) || other.ancestors().contains(&place);
            ensure!(
                !overlaps,
                "--order-records needs a place apart from {other}, or queries would mix their files"
            );
        }
        let store = open(&place, &owner.cluster, hosts)
            .with_context(|| format!("cannot keep order records in {place}"))?;
        Ok(Some(TrailConfig {
            store: store.shared_by(owner.replica.0),
            blocks_kept: self.order_records_keep.map(|days| u64::from(days) * BLOCKS_A_DAY),
            given_up_before: BlockNumber(self.order_records_lost_before),
        }))
    }
}

/// With the guards of every store that replicas share.
fn open(place: &Location, cluster: &str, hosts: &Hosts) -> Result<Store> {
    let mut store = Store::new(place, cluster)?.alone(cluster)?;
    store.hosts = hosts.clone();
    Ok(store)
}

fn read_into(mut remains: Remains, folder: &Path, cluster: &str) -> Result<()> {
    let mut written = Ok(());
    let read = later::replay(folder, cluster, |source, chunk| {
        if written.is_ok() {
            written = remains.add(source, chunk);
        }
    });
    let lineage = read.as_ref().ok().map(|it| &it.lineage);
    written.and_then(|()| remains.finish(lineage)).and(read.map(drop))
}

/// Adds an abandoned folder's last orders to this trail, or else to the one that its own replica wrote, if any.
/// A venue never waits for its trail, so a failure is only told, and a store that hangs is left behind.
pub(crate) fn keep_last_orders(
    folder: &Path,
    (cluster, hosts): (&str, &Hosts),
    trail: Option<&Store>,
) {
    let keep = || {
        let store = match (trail, Remains::place_of(&RealDisk::read_only(folder))?) {
            (Some(store), _) => store.clone(),
            (None, Some(place)) => open(&place, cluster, hosts)?,
            (None, None) => return Ok(()),
        };
        let (folder, cluster) = (folder.to_owned(), cluster.to_owned());
        unless_it_hangs(PATIENCE, move |watch| {
            read_into(Remains::new(&store, watch)?, &folder, &cluster)
        })
    };
    if let Err(error) = keep() {
        remark!(
            "cannot add the last orders of {} to the order records: {error:#}. Keep that folder, and \
             name it with --abandoned at a later start of the replica that writes them",
            folder.display()
        );
    }
}

fn unless_it_hangs(
    patience: Duration,
    work: impl FnOnce(&Watch) -> Result<()> + Send + 'static,
) -> Result<()> {
    let (watch, (ended, end), began) = (Watch::default(), mpsc::channel(), Instant::now());
    let (workers, hung) = (watch.clone(), ended.clone());
    std::thread::Builder::new().name("remains".into()).spawn(move || {
        let work = std::panic::AssertUnwindSafe(|| work(&workers));
        ended.send(
            std::panic::catch_unwind(work)
                .unwrap_or_else(|_| Err(anyhow::anyhow!("its reader failed"))),
        )
    })?;
    loop {
        match end.recv_timeout(patience / 100) {
            Err(RecvTimeoutError::Timeout) => {
                watch.check(began.elapsed(), patience, |it| _ = hung.send(Err(it)))
            }
            outcome => return outcome?,
        }
    }
}

/// Adds the last orders of the timelines that the last restore abandoned, if the continuous backup has any that the
/// trail lacks. That takes a replay, so the replica goes on meanwhile.
pub(crate) fn keep_backups_last_orders(
    backup: Option<&BackupConfig>,
    lineage: &Lineage,
    trail: Option<&TrailConfig>,
) -> std::io::Result<()> {
    let (Some(backup), Some(parent), Some(trail)) = (backup, lineage.ancestors().last(), trail)
    else {
        return Ok(());
    };
    let (backup, lineage, trail) = (backup.clone(), lineage.clone(), trail.store.clone());
    let keep = move || {
        let BackupConfig { place, cluster, .. } = backup;
        let (backup, watch) =
            (Continuous { place, last: lineage.history(), drill: None }, Watch::default());
        for history in
            backup.histories()?.into_iter().filter(|it| (parent..backup.last).contains(it))
        {
            let last =
                BlockId { number: backup.place.closed_in(&cluster, history)?, lane: Lane::Fast };
            if lineage.keeps(history, last) {
                continue;
            }
            let remains = Remains::new(&trail, &watch)?;
            if remains.lacks((history, last))
                && let Some(end) = backup.end_of(history)?
            {
                read_into(remains, end.folder.path(), &cluster)?;
            }
        }
        anyhow::Ok(())
    };
    let tell =
        |why| tracing::warn!("cannot add the backup's last orders to the order records: {why:#}");
    std::thread::Builder::new().name("remains".into()).spawn(move || keep().map_err(tell)).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_that_hangs_is_left_behind_but_a_long_replay_is_awaited() {
        let (patience, (_release, released)) = (Duration::from_millis(20), mpsc::channel::<()>());
        let hung =
            unless_it_hangs(patience, move |watch| Ok(watch.during(None, || released.recv())?));
        assert_eq!(hung.unwrap_err().to_string(), "it does not answer");
        let replay = move |_: &Watch| {
            std::thread::sleep(3 * patience);
            Ok(())
        };
        unless_it_hangs(patience, replay).unwrap();
    }
}
