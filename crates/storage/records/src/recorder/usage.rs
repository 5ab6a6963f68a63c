//! How much room the records take, and how fast that grows.

use super::{Recorder, Source};
use crate::part::Part;
use kestrel_types::{BLOCK_MS, DAY_MS};
use std::{collections::VecDeque, sync::atomic::Ordering::Relaxed};

/// What the smallest file takes on most volumes.
const FILE_BYTES_MIN: u64 = 4 << 10;
/// A day's parts.
const PARTS_KEPT: usize = Usage::FILES_A_DAY as usize;

/// What a store takes of its volume. A bucket takes nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Its files.
    pub bytes: u64,
    /// What they grow by for good. It is 0 until that is known, and while a cheaper store takes them.
    pub bytes_a_day: u64,
    /// What is free there, if that is not the volume of the replica's data.
    pub free_apart: Option<u64>,
    /// How many more files fit, unless there is no limit or a cheaper store takes them.
    pub files_left: Option<u64>,
}

impl Usage {
    /// One for each hundred blocks, however quiet the venue is.
    pub const FILES_A_DAY: u64 = 8_640;
}

/// The blocks and the bytes of the newest parts.
#[derive(Default)]
pub struct Growth {
    parts: VecDeque<[u64; 2]>,
    sums: [u64; 2],
}

impl Growth {
    pub fn add(&mut self, part: Part, bytes: u64) {
        let new = [part.end.number.0 - part.first.number.0, bytes.next_multiple_of(FILE_BYTES_MIN)];
        self.parts.push_back(new);
        let is_full = self.parts.len() > PARTS_KEPT;
        let old = self.parts.pop_front_if(|_| is_full).unwrap_or_default();
        self.sums = [0, 1].map(|at| self.sums[at] + new[at] - old[at]);
    }
}

impl Recorder {
    pub(super) fn usage(&self, source: &Source) -> Usage {
        let (store, [blocks, bytes]) = (&self.records.store, self.growth.sums);
        if !store.is_folder() {
            return Usage::default();
        }
        let is_away = self.records.cold_failure.lock().is_some();
        let may_move = source.may_move && !self.records.keeps_all.load(Relaxed);
        let stays = store.cold.is_none() || is_away || !may_move;
        Usage {
            bytes: self.records.catalog.read().as_ref().map_or(0, |it| it.own_bytes),
            bytes_a_day: bytes.checked_div(blocks).filter(|_| stays).unwrap_or(0)
                * (DAY_MS / BLOCK_MS),
            free_apart: store.has_own_volume.then(|| store.free_bytes()).flatten(),
            files_left: store.free_inodes().filter(|_| stays),
        }
    }
}
