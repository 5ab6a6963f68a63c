//! Reading entries back, from any thread.

use crate::{LogEntry, format::Record};
use kestrel_disk::File;
use parking_lot::RwLock;
use std::{collections::VecDeque, io, ops::Range, sync::Arc};

/// Where one entry's record lies.
#[derive(Clone, Debug)]
pub(crate) struct Place {
    pub file: Arc<dyn File>,
    pub salt: u64,
    pub version: u64,
    pub bytes: Range<usize>,
}

/// Consecutive entries' worth of something, edited as the log is.
#[derive(Debug)]
pub(crate) struct Run<T> {
    /// The index before the first item's.
    pub before: u64,
    pub items: VecDeque<T>,
}

impl<T> Run<T> {
    pub fn after(before: u64) -> Self {
        Self { before, items: VecDeque::new() }
    }

    pub fn last(&self) -> u64 {
        self.before + self.items.len() as u64
    }

    fn get(&self, index: u64) -> Option<&T> {
        self.items.get(index.checked_sub(self.before + 1)? as usize)
    }

    /// Makes `item` the last. If `index` does not join the run, a new run starts with it.
    pub fn put(&mut self, index: u64, item: T) {
        if !(self.before + 1..=self.last() + 1).contains(&index) {
            *self = Self::after(index.saturating_sub(1));
        }
        self.items.truncate(index.saturating_sub(self.before + 1) as usize);
        self.items.push_back(item);
    }

    pub fn trim(&mut self, through: u64) {
        let count = (through.saturating_sub(self.before) as usize).min(self.items.len());
        self.items.drain(..count);
        self.before = self.before.max(through);
    }
}

/// Reads the entries that are durable.
#[derive(Clone, Debug)]
pub struct LogReader {
    pub(crate) places: Arc<RwLock<Run<Place>>>,
}

impl LogReader {
    pub(crate) fn new(places: Run<Place>) -> Self {
        Self { places: Arc::new(RwLock::new(places)) }
    }

    /// The index before the first entry.
    pub fn base(&self) -> u64 {
        self.places.read().before
    }

    /// What the entries `from..=through` take on the disk.
    pub fn bytes(&self, from: u64, through: u64) -> u64 {
        let places = self.places.read();
        (from..=through).map_while(|index| places.get(index)).map(|it| it.bytes.len() as u64).sum()
    }

    /// The entries `from..=through`, or as many as reach `max_bytes`. None if `from` is not kept.
    ///
    /// An error means that the disk is damaged. The replica should stop: opening the log again
    /// finds the damage and starts its repair.
    pub fn read(&self, from: u64, through: u64, max_bytes: u64) -> io::Result<Vec<LogEntry>> {
        let (mut entries, mut size, mut bytes) = (Vec::new(), 0, Vec::new());
        for index in from..=through {
            let Some(place) = self.places.read().get(index).cloned() else { break };
            bytes.resize(place.bytes.len(), 0);
            place.file.read_at(place.bytes.start as u64, &mut bytes)?;
            match Record::decode(&bytes, place.salt, place.version)? {
                Some((Record::Entry(entry), _)) if entry.index == index => {
                    size += entry.size();
                    entries.push(entry.into_owned());
                }
                // It was trimmed, and its file reused, while we read.
                _ if self.places.read().get(index).is_none_or(|now| now.salt != place.salt) => {
                    break;
                }
                _ => {
                    let message = format!("log entry {index} is damaged on disk");
                    return Err(io::Error::new(io::ErrorKind::InvalidData, message));
                }
            }
            if size >= max_bytes {
                break;
            }
        }
        Ok(entries)
    }
}
