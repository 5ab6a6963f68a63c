//! Segment files: their names, their birth and their reuse.
//!
//! Syncing a write inside a file is a little cheaper than syncing one that extends it. So one
//! trimmed segment is kept as the *spare*, and becomes the next new one.

use crate::format::{SegmentHead, VERSION, end_mark};
use kestrel_disk::{Disk, File};
use kestrel_types::NodeId;
use std::{io, sync::Arc};

/// The folder of the data folder that holds the log.
pub const FOLDER: &str = "log";
pub(crate) const SPARE: &str = "log/spare";
const ASIDE: &str = ".damaged";
const DRAFT: &str = "log/next.tmp";

#[derive(Clone, Debug)]
pub(crate) struct Segment {
    pub number: u64,
    pub salt: u64,
    pub file: Arc<dyn File>,
    /// No live entry in it has a higher index.
    pub highest: u64,
}

impl Segment {
    /// Takes away its end mark once a later segment exists, so that the loss of that one shows.
    pub fn unmark(&self, offset: usize) -> io::Result<()> {
        let mut found = [0; 8];
        let is_read = self.file.read_at(offset as u64, &mut found).is_ok();
        if is_read && found == end_mark(self.salt, offset) {
            self.file.write_at(offset as u64, &[0; 8])?;
        }
        Ok(())
    }
}

pub(crate) fn name(number: u64) -> String {
    format!("{FOLDER}/{number:012}.seg")
}

/// The numbers of the segments on a disk, in order.
pub(crate) fn list(disk: &dyn Disk) -> io::Result<Vec<u64>> {
    let names = disk.list(FOLDER)?;
    Ok(names.iter().filter_map(|name| name.strip_suffix(".seg")?.parse().ok()).collect())
}

/// Starts a segment. It gets its name only once its head is durable, so a bad head is damage.
pub(crate) fn start(disk: &dyn Disk, node: NodeId, number: u64, salt: u64) -> io::Result<Segment> {
    let file = match disk.rename(SPARE, DRAFT) {
        Ok(()) => disk.open(DRAFT)?,
        Err(error) if error.kind() == io::ErrorKind::NotFound => disk.create(DRAFT)?,
        Err(error) => return Err(error),
    };
    let mut head = SegmentHead { version: VERSION, node, number, salt }.encode();
    head.extend(end_mark(salt, head.len()));
    file.write_at(0, &head)?;
    file.sync()?;
    disk.rename(DRAFT, &name(number))?;
    Ok(Segment { number, salt, file, highest: 0 })
}

/// Takes a segment that follows damage out of the log. Its entries may be their last copy.
pub(crate) fn set_aside(disk: &dyn Disk, number: u64, seed: u64) -> io::Result<()> {
    tracing::error!(number, "setting a log segment aside");
    // Segments' numbers are used again, and an earlier one may still be here.
    disk.rename(&name(number), &format!("{}.{seed:016x}{ASIDE}", name(number)))
}

pub(crate) fn list_aside(disk: &dyn Disk) -> io::Result<Vec<String>> {
    let names = disk.list(FOLDER)?.into_iter().filter(|name| name.ends_with(ASIDE));
    Ok(names.map(|name| format!("{FOLDER}/{name}")).collect())
}

/// Frees the space of the files that hold no part of the log. No other thread may have it open.
pub fn remove_spares(disk: &dyn Disk) -> io::Result<()> {
    [SPARE, DRAFT].iter().try_for_each(|name| disk.remove(name))
}

/// Makes a trimmed segment the spare if one of its size is wanted. If there is one already, it stays
/// where it is if it `may_wait`. Any other is removed. Says whether it has left the log.
pub(crate) fn retire(
    disk: &dyn Disk,
    segment: &Segment,
    wanted_bytes: u64,
    may_wait: bool,
) -> io::Result<bool> {
    match (segment.file.size()? >= wanted_bytes, disk.open(SPARE).is_ok()) {
        (true, false) => disk.rename(&name(segment.number), SPARE)?,
        (true, true) if may_wait => return Ok(false),
        _ => disk.remove(&name(segment.number))?,
    }
    Ok(true)
}
