//! The file system that replicas store through, so that a simulator can break it.
//!
//! Names are relative paths with `/`, such as `log/00000007`; folders appear as needed. A change
//! of *names* is durable when its call returns. A change of *contents* is durable only after
//! [`File::sync`]: until then a power loss may keep all of it, none, or some of its sectors.
//!
//! What a process finds at its start need not be durable, however well it reads. The last one may
//! have died before a sync, or its sync may have failed. Before relying on it, call
//! [`Disk::sync_names`] for the names, and write the contents again before syncing them.

mod real;
mod sim;
mod unreadable;

pub use real::RealDisk;
pub use sim::SimDisk;

use std::{fmt::Debug, io, sync::Arc};

/// Where a data folder that is a volume of its own has the permanent records. They are no part of
/// its data, and far too many files to count in its size.
pub const RECORDS_FOLDER: &str = "records";

/// The most room that a free inode stands for. File systems are made with more inodes than that.
pub const INODE_BYTES_MAX: u64 = 1 << 20;

/// What is free on a disk with no known limit.
const UNBOUNDED_BYTES: u64 = 1 << 40;

/// Whether a write failed only because the volume, or its user's share of it, is full.
pub fn lacks_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// A replica's data folder.
pub trait Disk: Debug + Send + Sync {
    /// Makes an empty file, in place of any of that name.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// Opens a file for reading and writing, or fails with [`io::ErrorKind::NotFound`].
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// Atomically renames a file, also into another folder, in place of any of the new name.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes a file, if it exists. Open handles can still read it.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// Removes files of one folder with one sync. After a failure any of them may be left.
    fn remove_all(&self, names: &[String]) -> io::Result<()> {
        names.iter().try_for_each(|name| self.remove(name))
    }

    /// The files directly in a folder, sorted, without the folder's name. A missing folder is empty.
    fn list(&self, folder: &str) -> io::Result<Vec<String>>;

    /// The same for the folders directly in it.
    fn folders(&self, folder: &str) -> io::Result<Vec<String>>;

    /// Makes a folder, and the names in it, as durable as they look.
    fn sync_names(&self, folder: &str) -> io::Result<()>;

    /// The size of all files in and below a folder.
    fn folder_bytes(&self, folder: &str) -> io::Result<u64>;

    /// The space left on the volume, which others may be using too.
    fn free_bytes(&self) -> io::Result<u64>;

    /// How many more files the volume can take, if it says. [`Disk::free_bytes`] is at most
    /// [`INODE_BYTES_MAX`] for each.
    fn free_inodes(&self) -> Option<u64> {
        None
    }

    /// The size of all files.
    fn used_bytes(&self) -> io::Result<u64> {
        self.folder_bytes("")
    }

    /// A whole file, or `None` if it does not exist.
    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let file = match self.open(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            other => other?,
        };
        let mut bytes = vec![0; file.size()? as usize];
        file.read_at(0, &mut bytes)?;
        Ok(Some(bytes))
    }

    /// Durably replaces a whole file. A crash leaves the old or the new, and perhaps `NAME.tmp`.
    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let draft = format!("{name}.tmp");
        let file = self.create(&draft)?;
        file.write_at(0, bytes)?;
        file.sync()?;
        self.rename(&draft, name)
    }

    /// The same for a file that can be done without. It fails on a full volume, where another write may wait.
    fn replace_if_room(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.replace(name, bytes)
    }
}

/// An open file. It has no cursor, so threads can share it.
pub trait File: Debug + Send + Sync {
    /// Fills `buffer` from `offset`, or fails with [`io::ErrorKind::UnexpectedEof`]. A sector that
    /// cannot be read gives wrong bytes, for the caller's checksums to find.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Writes all of `bytes` at `offset`. A gap after the old end reads as zeros.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Cuts the file, or extends it with zeros.
    fn set_size(&self, size: u64) -> io::Result<()>;

    /// Its length.
    fn size(&self) -> io::Result<u64>;

    /// Makes its contents and length durable. After a failure the caller must stop: Linux marks
    /// the pages clean, so they read back for a while, and another sync succeeds and writes nothing.
    fn sync(&self) -> io::Result<()>;
}
