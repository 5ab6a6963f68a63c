//! Evidence, kept outside the data folder, of how far the log was written.
//!
//! An old copy of a data folder is valid in every byte. Only something that was not copied with
//! it can tell. The witness names the last synced batch, before anyone is told of that batch. It
//! lives in memory-backed storage, so it costs no sync and outlasts the process but not the boot.

use crate::format::{open_words, seal_words};
use kestrel_disk::{Disk, File, RealDisk};
use std::{io, os::unix::fs::MetadataExt, path::Path, sync::Arc};
use xxhash_rust::xxh3::xxh3_128;

const VERSION: u64 = 1;

/// A synced batch. The salt tells apart two histories that reached the same number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Mark {
    pub salt: u64,
    pub batch: u64,
}

/// Remembers the last batch of one log.
#[derive(Debug)]
pub struct Witness {
    disk: Arc<dyn Disk>,
    name: String,
    file: Option<Arc<dyn File>>,
}

impl Witness {
    /// This machine's witness for a data folder, which must exist. It is in `/dev/shm`, or on
    /// systems without that in the temporary folder.
    pub fn for_folder(data: &Path) -> io::Result<Self> {
        let data = data.canonicalize()?;
        let memory = Path::new("/dev/shm");
        let parent = if memory.is_dir() { memory.to_owned() } else { std::env::temp_dir() };
        let disk = RealDisk::new(parent.join(format!("kestrel-{}", data.metadata()?.uid())))?;
        let name = format!("{:032x}", xxh3_128(data.as_os_str().as_encoded_bytes()));
        Ok(Self { disk: Arc::new(disk), name, file: None })
    }

    /// A witness on a disk of its own.
    pub fn on(disk: Arc<dyn Disk>) -> Self {
        Self { disk, name: "witness".to_owned(), file: None }
    }

    /// Erases it, as a reboot does.
    pub fn forget(self) -> io::Result<()> {
        self.disk.remove(&self.name)
    }

    pub(crate) fn recall(&self) -> io::Result<Option<Mark>> {
        let words = self.disk.read(&self.name)?.and_then(|bytes| open_words(&bytes, VERSION));
        Ok(words.map(|[salt, batch]| Mark { salt, batch }))
    }

    pub(crate) fn note(&mut self, mark: Mark) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            absent => absent.insert(match self.disk.open(&self.name) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    self.disk.create(&self.name)?
                }
                other => other?,
            }),
        };
        file.write_at(0, &seal_words(&[mark.salt, mark.batch], VERSION))?;
        // Free in memory. Anywhere else, a stale mark must not outlive a power loss.
        file.sync()
    }
}
