//! The permanent records' part in `backup`, `verify` and `restore`.

use crate::bucket_backup::{identity_in, records_of};
use crate::folder::{self, Kind};
use crate::records::{Places, beside};
use anyhow::{Context, Result, ensure};
use kestrel_archive::Blocks;
use kestrel_disk::{Disk, RealDisk};
use kestrel_records::{Extent, Location, Register, Store};
use kestrel_replica::{Copied, DUE_FILE, Verified};
use kestrel_types::{BlockId, Lineage, codec};
use serde::{Deserialize, Serialize};
use std::{path::Path, sync::Arc};

/// Here it has a checksum like the backup's other files, and version 3 passes over it.
const LIST_FILE: &str = "archive/records.json";

/// What a backup says of its records.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SavedRecords {
    version: u32,
    /// Where they are, unless that is within the backup.
    place: Option<Location>,
    /// Whose folder there has them, if it may not be that of the backup's cluster, as in a drill.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub venue: Option<String>,
    lineage: Lineage,
    blocks: Blocks,
    /// Where the rest are. No disk's loss takes those.
    buckets: Vec<Location>,
    /// The blocks that it needs them for.
    #[serde(default)]
    left: Blocks,
    /// A cheaper store that is a folder. The backup has its own copy, but later files go there.
    #[serde(default)]
    cheaper: Option<Location>,
    /// The checksum of its [`DUE_FILE`], which version 3 would not pass over in the backup's own list.
    #[serde(default)]
    due_file: Option<String>,
    /// That of all its records' files, if they are within it. Earlier versions noted none.
    #[serde(default)]
    digest: Option<String>,
}

/// A backup's folder, and its cluster's id.
#[derive(Clone, Copy)]
pub(crate) struct Backup<'a>(pub &'a Path, pub &'a str);

impl SavedRecords {
    /// Backups of earlier versions have none.
    pub fn of(folder: &Path) -> Result<Option<Self>> {
        let Some(json) = RealDisk::read_only(folder).read(LIST_FILE)? else { return Ok(None) };
        let this: Self = serde_json::from_slice(&json).context("its list of records is damaged")?;
        ensure!(this.version == 1, "its records have version {}; run a newer build", this.version);
        Ok(Some(this))
    }

    /// Notes in a backup that these blocks' records are in another place.
    pub fn point_to(
        (place, venue): (Location, &str),
        (lineage, blocks): (Lineage, Blocks),
        backup: &Path,
    ) -> Result<()> {
        let (place, venue) = (Some(place), Some(venue.into()));
        let this = Self { version: 1, place, venue, lineage, blocks, ..Self::default() };
        Ok(RealDisk::new(backup)?.replace(LIST_FILE, &serde_json::to_vec(&this)?)?)
    }

    /// Says if the backup's list of the blocks that are due is not as it was made.
    pub fn lack_of_due(&self, backup: &Path) -> Result<Option<String>> {
        let found = due_checksum(backup)?;
        let has_changed = self.due_file.as_ref().is_some_and(|made| *made != found);
        Ok(has_changed.then(|| format!("{DUE_FILE} is not as made")))
    }

    fn location(&self, backup: &Path) -> Location {
        self.place.clone().unwrap_or_else(|| records_of(backup))
    }

    /// Says how its store has changed, where the files' own checksums cannot.
    fn change_in(&self, store: &Store, backup: &Path) -> Result<Option<String>> {
        let (register, is_shared) =
            (Register(Arc::new(RealDisk::read_only(backup))), self.place.is_some());
        if let Some(fault) = self.extent().fault_in(store, &register, is_shared)? {
            return Ok(Some(fault));
        }
        let Some(made) = &self.digest else { return Ok(None) };
        let has_changed = *made != format!("{:016x}", store.digest()?);
        Ok(has_changed.then(|| "a file of its records has been added, removed or changed".into()))
    }

    /// The stores outside the backup, which may have gained later files.
    pub fn elsewhere(self) -> impl Iterator<Item = Location> {
        self.place.into_iter().chain(self.buckets).chain(self.cheaper)
    }

    fn extent(&self) -> Extent {
        let end = self.blocks.last().map_or(BlockId::FIRST, |run| run.end);
        Extent { lineage: self.lineage.clone(), end }
    }

    /// Copies the records of the folder `data` after the rest has been, so that none falls between
    /// them and the archive. `[own, place]` say where from and where to. Gives what they lack.
    pub fn make(
        data: &Path,
        Backup(backup, venue): Backup,
        [own, place]: [Option<Location>; 2],
        (copied, verified): (&Copied, &Verified),
    ) -> Result<Option<String>> {
        let Places { mut stores, .. } = Places::of(data)?;
        let mut cheaper = stores.get(1).filter(|it| matches!(it, Location::Folder(_))).cloned();
        if let Some(earlier) = Self::of(data)? {
            stores = [vec![earlier.location(data)], earlier.buckets].concat();
            cheaper = earlier.cheaper;
        }
        stores.splice(..usize::from(own.is_some()), own);
        let (folders, buckets): (Vec<_>, _) =
            stores.into_iter().partition(|it| matches!(it, Location::Folder(_)));
        let from = folders.iter().map(|it| Store::new(it, venue)).collect::<Result<Vec<_>>>()?;

        let (place, lineage) =
            (place.map(Location::absolute).transpose()?, verified.lineage.clone());
        if let Some(place) = &place {
            let is_backup = |it| matches!(identity_in(&it), Some((_, Some(Kind::Backup { .. }))));
            ensure!(
                !place.ancestors().into_iter().any(is_backup),
                "{place} is within a backup, which must not change"
            );
        }
        let extent = verified.extent();
        let (blocks, left) = Default::default();
        let due_file = Some(due_checksum(backup)?);
        let mut this = Self {
            version: 1,
            place,
            venue: None,
            lineage,
            blocks,
            buckets,
            left,
            cheaper,
            due_file,
            digest: None,
        };
        let to = Store::new(&this.location(backup), venue)?.shared_by(rand::random());
        let register = Register(Arc::new(RealDisk::read_only(backup)));
        this.blocks = extent.back_up(&from, &to, Some(&register))?;
        if this.place.is_none() {
            this.digest = Some(format!("{:016x}", to.digest()?));
        }

        // A new disk cannot tell that any block never had records.
        let all = || [BlockId::FIRST..extent.end].into_iter().filter(|it| !it.is_empty()).collect();
        let mut due = copied.records_due.clone().unwrap_or_else(all);
        // Version 3 did not note which gaps were never recorded, so all after the first file counts.
        if due.is_empty() && copied.archive_from > BlockId::FIRST {
            let mut found = &this.blocks | &this.in_buckets(venue, extent.end).unwrap_or_default();
            // A damaged file counts too, though it was not copied.
            for store in &from {
                found.extend(extent.found_in(store, false)?);
            }
            // Under its rules there is one, so finding none means that the store is elsewhere.
            let all = verified.end.cursor.rules.keeps_ledger().then_some(BlockId::FIRST);
            due.extend(found.first().map(|it| it.start).or(all).map(|it| it..extent.end));
        }
        let unarchived = due.iter().map(|run| run.start..run.end.min(copied.archive_from));
        let unarchived = unarchived.filter(|run| !run.is_empty());
        this.left = unarchived.flat_map(|run| Vec::from_iter(this.blocks.gaps(&run))).collect();
        RealDisk::new(backup)?.replace(LIST_FILE, &serde_json::to_vec(&this)?)?;
        Ok(this.lack_in_buckets(venue))
    }

    /// Says what neither the backup nor its buckets have. A bucket looks after its own bytes.
    fn lack_in_buckets(&self, venue: &str) -> Option<String> {
        let found = self.in_buckets(venue, self.left.last()?.end);
        found.map_or_else(Some, |found| lack(&self.left, &found))
    }

    /// The blocks before `end` that its buckets have files for, or why that is not known.
    fn in_buckets(&self, venue: &str, end: BlockId) -> Result<Blocks, String> {
        let (extent, mut found) = (Extent { lineage: self.lineage.clone(), end }, Blocks::new());
        for bucket in &self.buckets {
            let listed = Store::new(bucket, venue).and_then(|it| extent.found_in(&it, false));
            found.extend(
                listed.map_err(|why| format!("cannot list its records in {bucket}: {why:#}"))?,
            );
        }
        Ok(found)
    }

    /// Checks every file, and says what is damaged or gone.
    pub fn verify(&self, Backup(backup, venue): Backup) -> Result<Option<String>> {
        let store = Store::new(&self.location(backup), venue)?;
        let own = lack(&self.blocks, &self.extent().found_in(&store, true)?);
        let own = own.map_or_else(|| self.change_in(&store, backup), |lack| Ok(Some(lack)))?;
        Ok(own.or_else(|| self.lack_in_buckets(venue)))
    }

    /// Gives a replica's store the files that it lacks. `[place, own]` say where from and where to.
    /// Gives what it still lacks.
    pub fn restore(
        &self,
        Backup(backup, venue): Backup,
        [place, own]: [Option<Location>; 2],
        (data, restored): (&Path, &Verified),
    ) -> Result<Option<String>> {
        let own = own.map_or_else(|| beside(data), Ok)?;
        let (to, mut buckets) = (Store::new(&own, venue)?, self.buckets.clone());
        let (mut lacks, venue) = (Vec::new(), self.venue.as_deref().unwrap_or(venue));
        if place.is_none() && (self.place.is_none() || !self.blocks.is_empty()) {
            lacks.extend(self.change_in(&Store::new(&self.location(backup), venue)?, backup)?);
        }
        if self.blocks.is_empty() {
            buckets = place.map_or(buckets, |moved| vec![moved]);
        } else {
            let from = Store::new(&place.unwrap_or(self.location(backup)), venue)?;
            lacks.extend(lack(&self.blocks, &self.extent().restore(&from, &to)?));
            kestrel_net::remark!("its records are in {own}");
            buckets.retain(|_| !self.left.is_empty());
        }
        // It left the rest in buckets, which this replica may not be going to use.
        let extent = Extent { lineage: self.lineage.clone(), end: restored.extent().end };
        let mut has = None;
        for bucket in buckets.iter().filter(|it| **it != own) {
            match Store::new(bucket, venue).and_then(|from| extent.restore(&from, &to)) {
                Ok(blocks) => has = Some(blocks),
                Err(error) => {
                    lacks.push(format!("cannot copy its records from {bucket}: {error:#}"))
                }
            }
        }
        if has.is_none() && buckets.contains(&own) && !self.left.is_empty() {
            match extent.found_in(&to, false) {
                Ok(blocks) => has = Some(blocks),
                Err(error) => lacks.push(format!("cannot list its records in {own}: {error:#}")),
            }
        }
        lacks.extend(has.and_then(|has| lack(&self.left, &has)));
        Ok(Some(lacks.join("; ")).filter(|it| !it.is_empty()))
    }

    /// Says where a backup's records are.
    pub fn describe(&self, backup: &Path) -> String {
        let own = match self.blocks.first().zip(self.blocks.last()) {
            Some((first, last)) => {
                let (first, last, place) =
                    (first.start.number, last.end.number, self.location(backup));
                format!("the records from block {first} until block {last} are in {place}")
            }
            None => "it has no file of the records".into(),
        };
        self.buckets.iter().fold(own, |all, bucket| format!("{all}; the rest stay in {bucket}"))
    }
}

/// An absent file has one too.
fn due_checksum(backup: &Path) -> Result<String> {
    Ok(folder::checksum(&codec::encode(&RealDisk::read_only(backup).read(DUE_FILE)?)))
}

fn lack(due: &Blocks, found: &Blocks) -> Option<String> {
    let missing = Vec::from_iter(due.iter().flat_map(|run| found.gaps(run)));
    let (from, to) = (missing.first()?.start.number, missing.last()?.end.number);
    Some(format!("records between blocks {from} and {to} are damaged or missing"))
}
