//! What a replica remembers of its backup across a restart.

use crate::small_file;
use kestrel_disk::Disk;
use kestrel_types::Millis;
use serde::{Deserialize, Serialize};

pub(super) const SIGHTING_FILE: &str = "backup_seen";

/// That a place had a backup, and how fresh it was.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Sighting {
    pub place: String,
    /// By this host's clock.
    pub fresh_at: Millis,
}

impl Sighting {
    pub fn read(disk: &dyn Disk, place: &str) -> Option<Self> {
        small_file::read(disk, SIGHTING_FILE).filter(|it: &Self| it.place == place)
    }

    /// A disk that fails is the other stages' to notice.
    pub fn write(&self, disk: &dyn Disk) {
        _ = small_file::write_if_room(disk, SIGHTING_FILE, self);
    }
}
