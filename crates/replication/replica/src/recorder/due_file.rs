//! Remembers in the data folder which blocks the records should have, for when their store is lost.

use crate::small_file;
use kestrel_archive::Blocks;
use kestrel_disk::Disk;
use std::sync::Arc;

/// Its name in a data folder or a backup.
pub const DUE_FILE: &str = "records_due";

/// What a folder says of them.
#[derive(Clone, PartialEq, Eq)]
enum Noted {
    /// No file: the folder is empty, or its release kept none.
    Nothing,
    /// Its disk was new, and nobody has told it yet. That is stored as no blocks. Peers know the same as
    /// a file that is damaged did, so that counts as this too.
    Unknown,
    Blocks(Blocks),
}

pub(crate) struct DueFile {
    disk: Arc<dyn Disk>,
    noted: Noted,
}

impl DueFile {
    pub fn read(disk: Arc<dyn Disk>) -> Self {
        let decode = |bytes: Vec<u8>| {
            small_file::decode(&bytes).filter(|it: &Blocks| !it.is_empty()).map(Noted::Blocks)
        };
        let noted = match disk.read(DUE_FILE) {
            Ok(None) => Noted::Nothing,
            read => read.ok().flatten().and_then(decode).unwrap_or(Noted::Unknown),
        };
        Self { disk, noted }
    }

    /// What is due, if the folder can know. Without a file it can if it `has_run`, as far as its store shows.
    pub fn known(&self, has_run: bool) -> Option<Blocks> {
        match &self.noted {
            Noted::Blocks(blocks) => Some(blocks.clone()),
            Noted::Nothing if has_run => Some(Blocks::new()),
            _ => None,
        }
    }

    /// After a failure the next call tries again.
    pub fn write(&mut self, due: Option<Blocks>) {
        let noted = match due.clone() {
            None => Noted::Unknown,
            Some(blocks) if blocks.is_empty() => Noted::Nothing,
            Some(blocks) => Noted::Blocks(blocks),
        };
        let write = || match noted {
            Noted::Nothing => self.disk.remove(DUE_FILE),
            _ => self.disk.replace(DUE_FILE, &small_file::encode(&due.unwrap_or_default())),
        };
        if noted != self.noted && write().is_ok() {
            self.noted = noted;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_disk::SimDisk;
    use kestrel_types::BlockId;

    #[test]
    fn a_new_disk_stays_new_across_restarts_until_it_is_told() {
        let disk = Arc::new(SimDisk::new(0));
        let open = || DueFile::read(disk.clone());
        assert_eq!([false, true].map(|it| open().known(it)), [None, Some(Blocks::new())]);
        let told = Blocks::from([BlockId::FIRST..BlockId::FIRST.next()]);
        for due in [None, Some(Blocks::new()), Some(told)] {
            open().write(due.clone());
            assert_eq!(open().known(true), due);
        }
        disk.flip_bit(DUE_FILE).unwrap();
        assert_eq!(open().known(true), None);
    }
}
