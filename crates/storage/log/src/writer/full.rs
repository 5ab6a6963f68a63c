//! Trimming on a volume that has no byte left.
//!
//! Segments go only once their trim is on the disk, and that takes room. So a small file is kept in
//! reserve, and becomes the segment for it. Were it removed instead, another writer could take its space.

use super::Log;
use crate::{
    Write,
    segments::{self, Segment},
};
use std::io::{self, ErrorKind};

/// It lies outside the log's folder, since it holds no part of the log.
const RESERVE: &str = "log_reserve";
/// A segment's head, and a batch of two positions and three hard states, many times over.
const RESERVE_BYTES: usize = 16 << 10;

/// `None` if the step failed for lack of room.
pub(super) fn if_room<T>(step: io::Result<T>) -> io::Result<Option<T>> {
    match step {
        Err(error) if kestrel_disk::lacks_room(&error) => Ok(None),
        other => other.map(Some),
    }
}

impl Log {
    /// As [`Log::write`], but says false if the volume is full even after the trims in `writes`. The same
    /// writes must then be given again, with any later ones.
    pub fn write_if_room(&mut self, writes: &[Write]) -> io::Result<bool> {
        if self.try_write(writes)? {
            return Ok(true);
        }
        let trim = writes.iter().rev().find_map(|write| write.trim.clone());
        if trim.as_ref().is_some_and(|trim| self.frees_a_segment(trim.index))
            && self.enter_reserve()?
        {
            self.try_write(&[Write { trim, state: self.state.clone(), ..Write::default() }])?;
        }
        let is_needless =
            |it: &mut Segment| it.highest <= self.base.index && it.number < self.written_to;
        while let Some(segment) = self.older.pop_front_if(is_needless) {
            self.disk.remove(&segments::name(segment.number))?;
        }
        segments::remove_spares(&*self.disk)?;
        self.try_write(writes)
    }

    fn frees_a_segment(&self, through: u64) -> bool {
        let mut ends = self.older.iter().chain([&self.current]).map(|segment| segment.highest);
        ends.find(|end| *end > self.base.index).is_some_and(|end| end <= through)
    }

    fn enter_reserve(&mut self) -> io::Result<bool> {
        // The batch that failed may lack only its end mark, and the next one will have its number.
        if !self.has_reserve || if_room(self.current.file.set_size(self.offset as u64))?.is_none() {
            return Ok(false);
        }
        self.current.file.sync()?;
        self.has_reserve = false;
        match self.disk.rename(RESERVE, segments::SPARE) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            moved => Ok(if_room(moved)?.is_some() && self.end_segment_past(0)?),
        }
    }

    pub(super) fn keep_reserve(&mut self) -> io::Result<()> {
        self.has_reserve = self.has_reserve
            || if_room(self.disk.replace_if_room(RESERVE, &[0; RESERVE_BYTES]))?.is_some();
        Ok(())
    }
}

pub(super) fn has_reserve(disk: &dyn kestrel_disk::Disk) -> bool {
    disk.open(RESERVE).is_ok()
}
