//! Moves old records to a cheaper store.
//!
//! That store gets every file as soon as it is made, so it is whole by itself, and the replica's
//! own keeps only the recent ones. A file leaves that only once its copy has been read back.
//!
//! That must not leave fewer copies. A folder is one disk unless the operator says otherwise, so if
//! replicas share it, each keeps all its files.

use crate::catalog::{Catalog, Records};
use crate::part::{Part, Volume, before};
use crate::recorder::{OWNER, check_cold_answers};
use crate::store::{Store, unless_lost};
use anyhow::{Result, bail, ensure};
use kestrel_types::{BLOCK_MS, Lineage, Millis, NodeId};
use std::{sync::atomic::Ordering::Relaxed, time::Duration};

/// A cheaper store, behind a replica's own.
pub struct Cold {
    /// All replicas may share it.
    pub store: Store,
    /// How long a file stays in the replica's own store, while that has room.
    pub after: Millis,
    /// Whether the operator has declared that it keeps several copies, as a bucket does.
    pub is_durable: bool,
}

/// Has a file for each replica that uses a cheaper folder.
const USERS: &str = "_users";

enum Step {
    Copy(Part),
    Move(Part),
    MoveIndex(Volume),
    TakeBack(Part),
}

impl Records {
    /// Takes one step of moving, and says whether there was one to take. That store may hang, so this
    /// is for another thread than the recorder's.
    pub fn move_next(&self, is_short_of_room: bool, now: Duration) -> bool {
        self.await_cold(now);
        self.in_cold(false, now, |cold| {
            cold.check(self)?;
            crate::hosts::follow(&cold.store, &self.store.hosts, &self.lineage)?;
            cold.step(self, is_short_of_room)
        })
    }

    /// Has a cheaper store that was away at the start listed once it answers. It moves nothing.
    pub fn await_cold(&self, now: Duration) {
        self.in_cold(true, now, |_| {
            check_cold_answers(&self.store)?;
            self.must_list.store(true, Relaxed);
            bail!("it has yet to be listed")
        });
    }

    /// Takes a step, if the catalog does or does not lack that store, and notes any failure.
    fn in_cold(
        &self,
        lacks_cold: bool,
        now: Duration,
        step: impl FnOnce(&Cold) -> Result<bool>,
    ) -> bool {
        let is_due = self.catalog.read().as_ref().is_some_and(|it| it.lacks_cold == lacks_cold);
        let Some(cold) = self.store.cold.as_ref().filter(|_| is_due) else { return false };
        let step = self.moving.during(Some(now), || step(cold));
        *self.cold_failure.lock() = step.as_ref().err().map(|error| cold.failure(error));
        step.unwrap_or(false)
    }

    /// Speaks for a step that hangs.
    pub(crate) fn watch_moving(&self, now: Duration) {
        self.moving.check(now, crate::Watch::PATIENCE, |error| {
            *self.cold_failure.lock() = self.store.cold.as_ref().map(|cold| cold.failure(&error));
        });
    }
}

impl Cold {
    fn failure(&self, error: &anyhow::Error) -> String {
        format!("cannot move its records to {}: {error:#}", self.store.location())
    }

    /// Lets the other replicas see that this one uses it.
    pub(crate) fn enrol(&self, replica: NodeId) -> Result<()> {
        if self.store.is_folder() {
            self.store.create(&format!("{USERS}/{replica}"), "replica\n".into())?;
        }
        Ok(())
    }

    /// Whether replicas that moved their files there would leave them all on one disk.
    fn is_one_shared_disk(&self) -> Result<bool> {
        if self.is_durable || !self.store.is_folder() {
            return Ok(false);
        }
        let users = self.store.names_in(USERS)?;
        Ok(users.iter().filter(|it| it.parse::<u64>().is_ok()).count() > 1)
    }

    /// Fails unless it is still the store that was listed.
    pub(crate) fn check(&self, records: &Records) -> Result<()> {
        // A file would be read back from itself, and then removed.
        ensure!(
            !self.store.has(OWNER)?,
            "it is a replica's own folder, perhaps by another path; if it is a copy, delete its \
             file `{OWNER}`"
        );
        match crate::tidy::shown(&self.store)? {
            Some(lineage) if lineage == records.lineage => Ok(()),
            Some(other) => {
                records.must_list.store(true, Relaxed);
                bail!("it shows {}", other.history())
            }
            None if self.store.has(crate::tidy::MARKER)? => {
                records.must_list.store(true, Relaxed);
                bail!("its {} is damaged", crate::tidy::MARKER)
            }
            None => bail!("it is empty, as if it were not mounted"),
        }
    }

    fn step(&self, records: &Records, is_short_of_room: bool) -> Result<bool> {
        let Records { store, lineage, catalog, .. } = records;
        let keeps_all = self.is_one_shared_disk()?;
        if keeps_all != records.keeps_all.swap(keeps_all, Relaxed) && keeps_all {
            tracing::warn!(
                "keeping all its records, since replicas share the cheaper folder. If that has \
                 several copies of each file, add --cold-is-durable"
            );
        }
        let free_bytes = store.free_bytes();
        let next = catalog.read().as_ref().and_then(|catalog| match keeps_all {
            true => uncopied(catalog, lineage).or_else(|| {
                // Old files get at most half of the volume, which leaves the operator time to act.
                let has_room = free_bytes > Some(catalog.own_bytes) && !is_short_of_room;
                newest_moved(catalog, lineage).filter(|_| has_room)
            }),
            false => self.next(catalog, lineage, is_short_of_room),
        });
        let name = match next {
            None => return Ok(false),
            Some(Step::TakeBack(part)) => return take_back(records, part),
            Some(Step::Copy(part) | Step::Move(part)) => part.name(),
            Some(Step::MoveIndex(volume)) => volume.index_name(lineage),
        };
        if !matches!(next, Some(Step::MoveIndex(_))) {
            store.outrank(&self.store, &name)?;
        }
        let must_read_back = !matches!(next, Some(Step::Copy(_)));
        let is_there = match must_read_back {
            true => self.store.has_intact(&name)?,
            false => self.store.has(&name)?,
        };
        if !is_there {
            // The recorder replaces a file that fails this.
            if unless_lost(records.read(&name, |file| file.verify()))?.is_none() {
                return Ok(false);
            }
            self.store.replace(&name, store.read_own(&name)?)?;
            ensure!(!must_read_back || self.store.has_intact(&name)?, "it damages {name}");
        }
        // The copy may have gone under a mount point.
        self.check(records)?;
        let freed = if must_read_back { store.remove_counting(&name)? } else { 0 };
        records.change(|catalog, _| {
            catalog.own_bytes = catalog.own_bytes.saturating_sub(freed);
            match next {
                Some(Step::Copy(part)) => catalog.cold.insert(part.blocks()),
                Some(Step::Move(part)) => catalog.own.remove(part.blocks()),
                Some(Step::MoveIndex(volume)) => _ = catalog.own_indexes.remove(&volume),
                Some(Step::TakeBack(_)) | None => {}
            }
        });
        Ok(true)
    }

    fn next(&self, catalog: &Catalog, lineage: &Lineage, is_short_of_room: bool) -> Option<Step> {
        let newest = catalog.covered.last()?.end.number.0;
        let is_old =
            |part: &Part| is_short_of_room || part.end.number.0 + self.after.0 / BLOCK_MS <= newest;
        let oldest = || catalog.holder(catalog.own.first()?.start, lineage).filter(is_old);
        let is_moved = |volume: &&Volume| !catalog.own.overlaps(&volume.blocks());
        (oldest().map(Step::Move))
            .or_else(|| uncopied(catalog, lineage))
            .or_else(|| catalog.own_indexes.first().filter(is_moved).copied().map(Step::MoveIndex))
    }
}

fn uncopied(catalog: &Catalog, lineage: &Lineage) -> Option<Step> {
    let block = catalog.own.iter().find_map(|run| catalog.cold.gaps(run).next())?.start;
    catalog.holder(block, lineage).map(Step::Copy)
}

/// Files come back newest first, so that the replica's own stay one run.
fn newest_moved(catalog: &Catalog, lineage: &Lineage) -> Option<Step> {
    let moved = catalog.covered.iter().rev().find_map(|run| catalog.own.gaps(run).last())?;
    catalog.holder(before(moved.end), lineage).map(Step::TakeBack)
}

/// Gives the replica's own store a file that only the cheaper one has, as after a lost disk.
fn take_back(records: &Records, part: Part) -> Result<bool> {
    let name = part.name();
    // The recorder replaces a file that fails this.
    let Some(bytes) = unless_lost(records.read(&name, |file| file.verify()))? else {
        return Ok(false);
    };
    records.store.create(&name, records.store.read_whole(&name)?)?;
    records.change(|catalog, lineage| {
        if catalog.holder(part.first, lineage) == Some(part) {
            catalog.own.extend(part.kept(lineage));
            catalog.own_bytes += bytes;
        }
    });
    Ok(true)
}
