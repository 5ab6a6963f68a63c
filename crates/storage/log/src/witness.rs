//! Evidence, kept outside the data folder, of how far the log was written.
//!
//! An old copy of a data folder is valid in every byte. Only something that was not copied with
//! it can tell. The witness names the last synced batch, before anyone is told of that batch. It
//! lives in memory-backed storage, so it costs no sync and outlasts the process but not the boot.
//!
//! It knows only its own path on its own host. For the rest, see [`crate::Incarnations`].
//!
//! The file is in `/dev/shm/kestrel-UID`. The format's version, 2, seeds its checksum.
//!
//! ```text
//! witness = salt:8 batch:8 incarnation:16 checksum:8
//! ```

mod birth;

use crate::{
    Incarnation,
    format::{open_words, seal_words},
};
use kestrel_disk::{Disk, RealDisk};
use std::{
    fs, io,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, Once},
};
use xxhash_rust::xxh3::xxh3_128;

const VERSION: u64 = 2;

/// A synced batch. The salt tells apart two histories that reached the same number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Mark {
    pub salt: u64,
    pub batch: u64,
}

/// What no log has reached. A folder that was copied may have got any distance since.
const UNKNOWN: (Mark, Incarnation) =
    (Mark { salt: 0, batch: u64::MAX }, Incarnation { number: u64::MAX, seed: u64::MAX });

/// Remembers the last batch of one log.
#[derive(Debug)]
pub struct Witness {
    disk: Arc<dyn Disk>,
    name: String,
    /// The data folder, if `disk` is this user's folder of witnesses and may be written.
    data: Option<PathBuf>,
    first_note: Once,
}

impl Witness {
    /// This machine's witness for a data folder, which must exist. It is in `/dev/shm`, or on
    /// systems without that in the temporary folder.
    pub fn for_folder(data: &Path) -> io::Result<Self> {
        let (name, disk) = (name_for(data)?, RealDisk::new(private_folder()?)?);
        // Only a backup of the folder, once that has been moved, needs this.
        _ = disk.replace(&pointer_name(&data.metadata()?), name.as_bytes());
        Ok(Self { disk: Arc::new(disk), name, data: Some(data.into()), first_note: Once::new() })
    }

    /// For reading only, also by root: the witness of a folder's place, and that of the place where a
    /// replica last used it. A copy is another folder, and has no second.
    pub fn seen_from_outside(data: &Path) -> io::Result<(Self, Option<Self>)> {
        let found = data.join(crate::FOLDER).metadata().or_else(|_| data.metadata())?;
        let user = rustix::process::geteuid();
        let folder = folder_of(if user.is_root() { found.uid() } else { user.as_raw() });
        let disk: Arc<dyn Disk> = Arc::new(RealDisk::read_only(&folder));
        let earlier = disk.read(&pointer_name(&data.metadata()?))?;
        let named = |name| Self { disk: disk.clone(), name, data: None, first_note: Once::new() };
        Ok((named(name_for(data)?), earlier.and_then(|it| String::from_utf8(it).ok()).map(named)))
    }

    /// A witness on a disk of its own.
    pub fn on(disk: Arc<dyn Disk>) -> Self {
        Self { disk, name: "witness".to_owned(), data: None, first_note: Once::new() }
    }

    /// Keeps a few bytes beside it, where no copy of the folder has them, or with none erases them.
    pub fn set_aside(&self, bytes: Option<&[u8]>) -> io::Result<()> {
        let name = format!("{}.aside", self.name);
        bytes.map_or_else(|| self.disk.remove(&name), |bytes| self.disk.replace(&name, bytes))
    }

    /// What was last [set aside](Self::set_aside) since the boot.
    pub fn aside(&self) -> io::Result<Option<Vec<u8>>> {
        self.disk.read(&format!("{}.aside", self.name))
    }

    /// Erases it, as a reboot does.
    pub fn forget(self) -> io::Result<()> {
        self.disk.remove(&self.name)
    }

    /// Whether a data folder is known to have been copied since its log was last opened.
    pub fn is_copy(data: &Path) -> bool {
        birth::is_copy(data)
    }

    pub(crate) fn recall(&self) -> io::Result<Option<(Mark, Incarnation)>> {
        let bytes = self.disk.read(&self.name)?.unwrap_or_default();
        let version_1 = || open_words(&bytes, 1).map(|[salt, batch]| [salt, batch, 0, 0]);
        let words = open_words(&bytes, VERSION).or_else(version_1);
        if words.is_none() && self.data.as_deref().is_some_and(birth::is_copy) {
            tracing::warn!(
                "its data folder is a copy that nothing vouches for, and so counts as old"
            );
            return Ok(Some(UNKNOWN));
        }
        Ok(words.map(|[salt, batch, number, seed]| {
            (Mark { salt, batch }, Incarnation { number, seed })
        }))
    }

    pub(crate) fn note(&self, mark: Mark, of: Incarnation) -> io::Result<()> {
        // By now the log has any doubt that follows from its being a copy.
        self.first_note.call_once(|| {
            if let Some(Err(error)) = self.data.as_deref().map(birth::renew) {
                tracing::warn!(%error, "cannot mark the data folder as the original");
            }
        });
        // Opened each time, since logind empties `/dev/shm` when a user logs out.
        let file = match self.disk.open(&self.name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                if self.data.is_some() {
                    private_folder()?;
                }
                self.disk.create(&self.name)?
            }
            other => other?,
        };
        file.write_at(0, &seal_words(&[mark.salt, mark.batch, of.number, of.seed], VERSION))?;
        // Free in memory. Anywhere else, a stale mark must not outlive a power loss.
        file.sync()
    }
}

fn name_for(data: &Path) -> io::Result<String> {
    Ok(format!("{:032x}", xxh3_128(data.canonicalize()?.as_os_str().as_encoded_bytes())))
}

fn pointer_name(folder: &fs::Metadata) -> String {
    format!("folder-{}-{}", folder.dev(), folder.ino())
}

fn folder_of(user: u32) -> PathBuf {
    let memory = Path::new("/dev/shm");
    let parent = if memory.is_dir() { memory.to_owned() } else { std::env::temp_dir() };
    parent.join(format!("kestrel-{user}"))
}

/// This user's folder of witnesses. Its parent is open to all, so another user may have made it.
fn private_folder() -> io::Result<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let folder = folder_of(user);
    let explain = |kind, why: &dyn std::fmt::Display| {
        io::Error::new(kind, format!("cannot use {}: {why}", folder.display()))
    };
    let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder);
    let found = made.and_then(|()| folder.symlink_metadata()).map_err(|e| explain(e.kind(), &e))?;
    if !found.is_dir() || found.uid() != user || found.mode() & 0o022 != 0 {
        return Err(explain(io::ErrorKind::PermissionDenied, &"another user can write to it"));
    }
    Ok(folder)
}
