//! A small file by which a command tells a later run of itself what it had begun.
//!
//! A note is locked for as long as its command runs. So one that can be locked was left behind, and
//! equal commands that run side by side never take each other for earlier runs.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::fs::{File, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

const NOTE_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Stored<T> {
    version: u32,
    content: T,
}

/// A note that this process holds. Dropping it leaves the file for the next run.
pub struct Note<T> {
    pub content: T,
    path: PathBuf,
    _lock: File,
}

impl<T: Serialize + DeserializeOwned> Note<T> {
    /// Writes a note that only its owner can read. It appears whole, durable and already locked.
    pub fn write(path: &Path, content: T) -> Result<Self> {
        Self::put(path, content, false, sync_folder_of)
    }

    /// Gives it other contents in one step.
    pub fn rewrite(&mut self, content: T) -> Result<()> {
        *self = Self::put(&self.path, content, true, sync_folder_of)?;
        Ok(())
    }

    fn put(
        path: &Path,
        content: T,
        replaces: bool,
        sync: fn(&Path) -> io::Result<()>,
    ) -> Result<Self> {
        let write = || -> Result<File> {
            let mut draft = tempfile::NamedTempFile::new_in(folder_of(path))?;
            draft.as_file().lock()?;
            let stored = Stored { version: NOTE_VERSION, content: &content };
            draft.write_all(&serde_json::to_vec(&stored)?)?;
            draft.as_file().sync_all()?;
            let file = if replaces { draft.persist(path) } else { draft.persist_noclobber(path) };
            let file = file.map_err(io::Error::from)?;
            match sync(path) {
                // A note that nobody holds would swallow the next equal command.
                Err(error) if replaces || std::fs::remove_file(path).is_ok() => Err(error.into()),
                _ => Ok(file),
            }
        };
        let _lock = write().with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self { content, path: path.into(), _lock })
    }

    /// Takes over a note, unless there is none or its command still runs.
    pub fn take(path: &Path) -> Result<Option<Self>> {
        let take = || {
            let mut file = match File::open(path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
                file => file?,
            };
            match file.try_lock() {
                Err(TryLockError::WouldBlock) => return Ok(None),
                locked => locked?,
            }
            // Its command may have finished between the opening and the lock.
            if file.metadata()?.nlink() == 0 {
                return Ok(None);
            }
            let mut text = String::new();
            file.read_to_string(&mut text)?;
            let Stored { version, content } = serde_json::from_str(&text)?;
            anyhow::ensure!(version == NOTE_VERSION, "unknown version {version}");
            Ok(Some(Self { content, path: path.into(), _lock: file }))
        };
        take().with_context(|| format!("cannot read {}, which an earlier run left", path.display()))
    }

    /// What a note holds, if it can be read, without taking it over.
    pub fn peek(path: &Path) -> Option<T> {
        Some(serde_json::from_slice::<Stored<T>>(&std::fs::read(path).ok()?).ok()?.content)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Removes it for good: one that came back after a power loss would swallow an equal command.
    pub fn remove(self) -> Result<()> {
        std::fs::remove_file(&self.path)
            .and_then(|()| sync_folder_of(&self.path))
            .with_context(|| format!("cannot remove {}", self.path.display()))
    }
}

pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn sync_folder_of(path: &Path) -> io::Result<()> {
    File::open(folder_of(path))?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_that_could_not_be_made_durable_is_not_left_for_a_later_run() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("note.json");
        assert!(Note::put(&path, 7, false, |_| Err(io::Error::other("bad sector"))).is_err());
        assert!(Note::<u8>::take(&path).unwrap().is_none());
    }
}
