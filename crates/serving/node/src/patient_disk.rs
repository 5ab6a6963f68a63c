//! A disk on which a write waits for room, so that a full volume pauses a replica and does not stop it.
//!
//! Gateways refuse what would fill it long before. But a minority's volumes fill while the rest go on,
//! and other programs fill them too. A sync that fails is never tried again: see [`File::sync`].

use kestrel_disk::{Disk, File, lacks_room};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{io, sync::Arc, time::Duration};

const RETRY_AFTER: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub(crate) struct PatientDisk {
    disk: Arc<dyn Disk>,
    waits: Arc<AtomicBool>,
}

#[derive(Debug)]
struct PatientFile(Arc<dyn File>, PatientDisk);

impl PatientDisk {
    /// It fails like any other until [`Self::begin_waiting`], since a start makes room when told to.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, waits: Arc::default() }
    }

    pub fn begin_waiting(&self) {
        self.waits.store(true, Relaxed);
    }

    fn insist<T>(&self, write: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let mut result = write();
        if self.waits.load(Relaxed) && result.as_ref().is_err_and(lacks_room) {
            tracing::error!("the volume is full; waiting for room");
            _ = self.disk.remove(kestrel_replica::BALLAST);
            while result.as_ref().is_err_and(lacks_room) {
                std::thread::sleep(RETRY_AFTER);
                result = write();
            }
        }
        result
    }

    fn wrap(&self, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(PatientFile(file, self.clone()))
    }
}

impl Disk for PatientDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.insist(|| self.disk.create(name)).map(|file| self.wrap(file))
    }
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open(name).map(|file| self.wrap(file))
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.insist(|| self.disk.rename(from, to))
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }
    fn remove_all(&self, names: &[String]) -> io::Result<()> {
        self.disk.remove_all(names)
    }
    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.disk.list(folder)
    }
    fn folders(&self, folder: &str) -> io::Result<Vec<String>> {
        self.disk.folders(folder)
    }
    fn sync_names(&self, folder: &str) -> io::Result<()> {
        self.disk.sync_names(folder)
    }
    fn folder_bytes(&self, folder: &str) -> io::Result<u64> {
        self.disk.folder_bytes(folder)
    }
    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }
    fn replace_if_room(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.disk.replace(name, bytes)
    }
}

impl File for PatientFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.1.insist(|| self.0.write_at(offset, bytes))
    }
    fn set_size(&self, size: u64) -> io::Result<()> {
        self.1.insist(|| self.0.set_size(size))
    }
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }
    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_disk::SimDisk;

    #[test]
    fn a_write_takes_the_ballast_and_then_waits_for_room() {
        let volume = Arc::new(SimDisk::new(0));
        volume.replace(kestrel_replica::BALLAST, &[0; 100]).unwrap();
        volume.set_capacity(Some(100));
        let disk = PatientDisk::new(volume.clone());
        assert_eq!(disk.replace("a", &[1; 60]).unwrap_err().kind(), io::ErrorKind::StorageFull);

        disk.begin_waiting();
        disk.replace("a", &[1; 60]).unwrap();
        let spared = disk.replace_if_room("c", &[3; 60]);
        assert_eq!(spared.unwrap_err().kind(), io::ErrorKind::StorageFull);
        let writer = std::thread::spawn(move || disk.replace("b", &[2; 60]));
        std::thread::sleep(3 * RETRY_AFTER);
        assert!(!writer.is_finished());
        volume.set_capacity(None);
        writer.join().unwrap().unwrap();
        assert_eq!(volume.read("b").unwrap(), Some(vec![2; 60]));
    }
}
