//! What a replica remembers of its backup across a restart.

use crate::small_file;
use kestrel_disk::Disk;
use kestrel_types::{Millis, node_wire::Alarm};
use serde::{Deserialize, Serialize};
use std::time::Duration;

pub(super) const SIGHTING_FILE: &str = "backup_seen";
/// Here it has a checksum like a single backup's other files, and earlier releases pass over it.
const FILE_IN_BACKUP: &str = "archive/backup_seen";
const HEARSAY: &str = ", according to ";

/// That a place had a backup, and how fresh it was.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sighting {
    pub(super) place: String,
    /// By this host's clock.
    pub(super) fresh_at: Millis,
}

impl Sighting {
    /// What a new folder is told by its `source`. It has yet to see the place itself, so this passes
    /// for no sighting there.
    pub fn hearsay(place: &str, source: &str, fresh_at: Millis) -> Self {
        let place = place.split(HEARSAY).next().unwrap_or(place);
        Self { place: format!("{place}{HEARSAY}{source}"), fresh_at }
    }

    /// What a data folder or a single backup tells a folder that takes its place.
    pub fn inherited_from(disk: &dyn Disk) -> Option<Self> {
        let Self { place, fresh_at } =
            Self::of_any_place(disk).or_else(|| small_file::read(disk, FILE_IN_BACKUP))?;
        Some(Self::hearsay(&place, "an earlier folder", fresh_at))
    }

    /// Has a single backup pass it on.
    pub fn write_to_backup(&self, disk: &dyn Disk) -> std::io::Result<()> {
        disk.replace(FILE_IN_BACKUP, &small_file::encode(self))
    }

    pub(crate) fn of_any_place(disk: &dyn Disk) -> Option<Self> {
        small_file::read(disk, SIGHTING_FILE)
    }

    pub(super) fn read(disk: &dyn Disk, place: &str) -> Option<Self> {
        Self::of_any_place(disk).filter(|it| it.place == place)
    }

    /// A disk that fails is the other stages' to notice.
    pub fn write(&self, disk: &dyn Disk) {
        _ = small_file::write_if_room(disk, SIGHTING_FILE, self);
    }

    pub(crate) fn age(&self, wall: Millis) -> Duration {
        Duration::from_millis(wall.0.saturating_sub(self.fresh_at.0))
    }

    /// For a replica that now runs without a backup.
    pub(crate) fn alarm(&self) -> Alarm {
        let detail = format!(
            "it runs without --backup-to, but its venue had a continuous backup at {}. Restart it \
             with that flag. If the backup is to end, delete `{SIGHTING_FILE}` in its data folder",
            self.place
        );
        Alarm { name: "backup_off".into(), detail }
    }
}
