//! A disk in memory that misbehaves on request, in a way that its seed fixes.

use crate::{Disk, File};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeMap, io, sync::Arc};

/// The unit in which unsynced writes survive. Far smaller than a real sector, so that the short
/// records of a test tear too.
const SECTOR_BYTES: usize = 32;

/// A simulated disk. Clones share it; [`SimDisk::copy`] makes an independent one.
#[derive(Clone, Debug)]
pub struct SimDisk {
    device: Arc<Mutex<Device>>,
}

#[derive(Debug)]
struct Device {
    files: BTreeMap<String, Arc<Mutex<Contents>>>,
    random: ChaCha8Rng,
    capacity: Option<u64>,
    changes_left: Option<u64>,
}

#[derive(Clone, Debug, Default)]
struct Contents {
    visible: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<Change>,
}

#[derive(Clone, Debug)]
enum Change {
    Write(usize, Vec<u8>),
    Resize(usize),
}

#[derive(Debug)]
struct SimFile {
    device: Arc<Mutex<Device>>,
    contents: Arc<Mutex<Contents>>,
}

impl SimDisk {
    /// An empty disk that works.
    pub fn new(seed: u64) -> Self {
        Self::with(BTreeMap::new(), ChaCha8Rng::seed_from_u64(seed))
    }

    fn with(files: BTreeMap<String, Arc<Mutex<Contents>>>, random: ChaCha8Rng) -> Self {
        let device = Device { files, random, capacity: None, changes_left: None };
        Self { device: Arc::new(Mutex::new(device)) }
    }

    /// A working disk with the same files, as a backup would take them. Starting a replica on it
    /// later is a rollback.
    pub fn copy(&self) -> Self {
        let device = self.device.lock();
        let files = device
            .files
            .iter()
            .map(|(name, contents)| (name.clone(), Arc::new(Mutex::new(contents.lock().clone()))));
        Self::with(files.collect(), device.random.clone())
    }

    /// Loses, keeps or tears each unsynced write, and ends any failure set by `fail_after`.
    pub fn lose_power(&self) {
        let Device { files, random, changes_left, .. } = &mut *self.device.lock();
        *changes_left = None;
        files.values().for_each(|contents| contents.lock().lose_power(random));
    }

    /// Lets `changes` more writes, syncs or changes of name succeed, and fails all later ones.
    /// Counting up from 0 crashes a procedure at each of its steps. `None` repairs the disk.
    pub fn fail_after(&self, changes: Option<u64>) {
        self.device.lock().changes_left = changes;
    }

    /// Fails writes that would take the files' total size past `bytes`.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.device.lock().capacity = bytes;
    }

    /// Flips one bit of one file whose name starts with `prefix`. Returns the file and the byte.
    pub fn flip_bit(&self, prefix: &str) -> Option<(String, u64)> {
        let Device { files, random, .. } = &mut *self.device.lock();
        let candidates: Vec<_> = (files.iter())
            .filter(|(name, file)| name.starts_with(prefix) && !file.lock().visible.is_empty())
            .collect();
        let (name, contents) = candidates.get(random.random_range(0..candidates.len().max(1)))?;
        let Contents { visible, durable, .. } = &mut *contents.lock();
        let (at, bit) = (random.random_range(0..visible.len()), random.random_range(0..8));
        visible.get_mut(at).into_iter().chain(durable.get_mut(at)).for_each(|b| *b ^= 1 << bit);
        Some(((*name).clone(), at as u64))
    }

    fn handle(&self, contents: Arc<Mutex<Contents>>) -> Arc<dyn File> {
        Arc::new(SimFile { device: self.device.clone(), contents })
    }
}

impl Device {
    fn admit_change(&mut self) -> io::Result<()> {
        if let Some(left) = &mut self.changes_left {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("the disk has failed"))?;
        }
        Ok(())
    }

    fn used_bytes(&self) -> u64 {
        self.files.values().map(|contents| contents.lock().visible.len() as u64).sum()
    }
}

impl Change {
    fn apply(&self, file: &mut Vec<u8>) {
        match self {
            Self::Write(at, bytes) => put(file, *at, bytes),
            Self::Resize(size) => file.resize(*size, 0),
        }
    }
}

fn put(file: &mut Vec<u8>, at: usize, bytes: &[u8]) {
    file.resize(file.len().max(at + bytes.len()), 0);
    file[at..at + bytes.len()].copy_from_slice(bytes);
}

impl Contents {
    fn lose_power(&mut self, random: &mut ChaCha8Rng) {
        let survival = [0.0, 0.5, 0.9, 1.0][random.random_range(0..4)];
        for change in self.unsynced.drain(..) {
            match change {
                Change::Write(at, bytes) => {
                    for (number, sector) in bytes.chunks(SECTOR_BYTES).enumerate() {
                        if random.random_bool(survival) {
                            put(&mut self.durable, at + number * SECTOR_BYTES, sector);
                        }
                    }
                }
                resize if random.random_bool(survival) => resize.apply(&mut self.durable),
                Change::Resize(_) => {}
            }
        }
        self.visible.clone_from(&self.durable);
    }
}

impl Disk for SimDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut device = self.device.lock();
        device.admit_change()?;
        let contents = Arc::<Mutex<Contents>>::default();
        device.files.insert(name.to_owned(), contents.clone());
        Ok(self.handle(contents))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let contents = self.device.lock().files.get(name).cloned();
        Ok(self.handle(contents.ok_or(io::ErrorKind::NotFound)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut device = self.device.lock();
        device.admit_change()?;
        let contents = device.files.remove(from).ok_or(io::ErrorKind::NotFound)?;
        device.files.insert(to.to_owned(), contents);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut device = self.device.lock();
        device.admit_change()?;
        device.files.remove(name);
        Ok(())
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let device = self.device.lock();
        let split = device.files.keys().map(|name| name.rsplit_once('/').unwrap_or(("", name)));
        let folder = folder.trim_end_matches('/');
        Ok(split.filter(|(parent, _)| *parent == folder).map(|(_, name)| name.to_owned()).collect())
    }

    fn used_bytes(&self) -> io::Result<u64> {
        Ok(self.device.lock().used_bytes())
    }
}

impl SimFile {
    fn change(&self, change: Change, end: u64) -> io::Result<()> {
        let mut device = self.device.lock();
        device.admit_change()?;
        let growth = end.saturating_sub(self.size()?);
        if growth > 0 && device.capacity.is_some_and(|most| device.used_bytes() + growth > most) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let mut contents = self.contents.lock();
        change.apply(&mut contents.visible);
        contents.unsynced.push(change);
        Ok(())
    }
}

impl File for SimFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let contents = self.contents.lock();
        let bytes = contents.visible.get(offset as usize..).and_then(|b| b.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.change(Change::Write(offset as usize, bytes.to_vec()), offset + bytes.len() as u64)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.change(Change::Resize(size as usize), size)
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.contents.lock().visible.len() as u64)
    }

    fn sync(&self) -> io::Result<()> {
        self.device.lock().admit_change()?;
        let Contents { durable, unsynced, .. } = &mut *self.contents.lock();
        unsynced.drain(..).for_each(|change| change.apply(durable));
        Ok(())
    }
}
