//! Copies a folder that may be in use: its checkpoint, the archive up to that, and the log after it.
//!
//! A backup has the layout of a data folder, so restoring is the same copy the other way. The log is
//! read first. Whatever the replica does meanwhile, the copy then has all that it had at the start.

use super::{READS_MAX, archive, tail::*};
use crate::{RULES_FILE, Result, checkpointer::position_at, recorder::DueFile};
use kestrel_archive::{Archive, Blocks};
use kestrel_checkpoint::*;
use kestrel_disk::{Disk, SimDisk};
use kestrel_log::{HardState, Log, Options, Position, Witness, Write};
use kestrel_records::{Chart, REGISTER_FILE};
use kestrel_types::{BlockId, Boundary};
use std::{io, sync::Arc};

/// How often a file may be merged away under the copy before the source counts as damaged.
const SETBACKS_MAX: u32 = 1_000;

/// One copy to make.
pub struct Copying {
    /// A data folder or a backup. Nothing in it is changed.
    pub from: Arc<dyn Disk>,
    /// An empty folder.
    pub to: Arc<dyn Disk>,
    /// Whose log the copy will have, and a random seed for it.
    pub log: Options,
    /// Where the copy ends, if not where the folder does.
    pub until: Option<Boundary>,
    /// The first entry to leave out, which must not be known to be committed.
    pub before: Option<u64>,
}

/// What a copy has. It is unchecked until [`crate::verify`] has replayed it.
pub struct Copied {
    /// The earliest boundary that the folder could be restored to.
    pub earliest: Boundary,
    /// The latest.
    pub latest: Boundary,
    /// The oldest block of its archive.
    pub archive_from: BlockId,
    /// The blocks that should have permanent records, unless the folder has yet to be told.
    pub records_due: Option<Blocks>,
    /// Why it may hold less than its replica acknowledged.
    pub lacks: Vec<String>,
}

impl Copying {
    /// Makes the copy. If `until` is outside what the folder covers, the copy is of no use.
    pub fn run(&self) -> Result<Copied> {
        self.check_not_diverged()?;
        if crate::is_rules_file_sound(&*self.from)?
            && let Some(rules) = self.from.read(RULES_FILE)?
        {
            self.to.replace(RULES_FILE, &rules)?;
        }
        // Before the log, so that they have no later block.
        Chart::copy_files(&*self.from, |path, bytes| self.to.replace(path, &bytes))?;
        let records_due = DueFile::read(self.from.clone()).known(true);
        DueFile::read(self.to.clone()).write(records_due.clone());
        let unwitnessed = Witness::on(Arc::new(SimDisk::new(0)));
        let (mut log, _) = Log::open(self.to.clone(), unwitnessed, self.log)?;
        let (tail, log_end) = self.copy_log(&mut log)?;
        let mut lacks = Vec::from_iter(tail.lacks.clone());

        let (earliest, newest) = self.copy_checkpoint()?;
        let stamp = Snapshot::open(self.to.clone())?.stamp().clone();
        let (start, end) = (position_at(&stamp)?, tail.end());
        if start.index >= end.index || stamp.boundary < newest {
            log.write(&[starting_at(&start)])?;
        }
        let mut copy = Archive::open(self.to.clone(), u64::MAX)?;
        let archive = archive::read(&self.from, stamp.boundary, |block| copy.append(block))?;
        copy.sync()?;
        copy.set_start(archive.start)?;
        if let Some(notes) = self.from.read(REGISTER_FILE)? {
            self.to.replace(REGISTER_FILE, &notes)?;
        }
        if lacks.is_empty() {
            lacks.extend(check_reach(&self.from, archive.end, &log_end)?);
        }
        lacks.extend(archive.lacks);
        // A running replica may have found out meanwhile.
        self.check_not_diverged()?;
        Ok(Copied {
            // A restored replica's archive must reach its state.
            earliest: earliest.max(boundary_from(archive.start)).min(newest.max(Boundary(1))),
            latest: newest.max(last_boundary(&log_end)),
            archive_from: archive.start,
            records_due,
            lacks,
        })
    }

    fn check_not_diverged(&self) -> io::Result<()> {
        match self.from.read(crate::monitor::DIVERGED_FILE)? {
            Some(_) => Err(io::Error::other("its replica has diverged")),
            None => Ok(()),
        }
    }

    /// Gives what was copied, and where the folder's log ended.
    fn copy_log(&self, log: &mut Log) -> Result<(Tail, Position)> {
        let mut attempt = || -> Result<_> {
            let start = checkpoint_position(&*self.from)?;
            let mut tail = Tail::after(&start, self.from.clone())?;
            let end = tail.end();
            self.until.into_iter().for_each(|boundary| tail.end_at(boundary));
            if let Some(index) = self.before {
                let (first, last) = (tail.commit() + 1, end.index);
                if !(first..=last).contains(&index) {
                    return Err(io::Error::other(format!(
                        "entry {index} is not among its last {}, which may not have been committed",
                        last + 1 - first
                    ))
                    .into());
                }
                tail.end_before(index);
            }
            log.write(&[starting_at(&start)])?;
            for entries in tail.batches() {
                let state = hard_state(end.term, tail.commit());
                log.write(&[Write { entries: entries?, state, ..Write::default() }])?;
            }
            Ok((tail, end))
        };
        for _ in 1..READS_MAX {
            if let Some(whole) = attempt().ok().filter(|(tail, _)| tail.lacks.is_none()) {
                return Ok(whole);
            }
        }
        attempt()
    }

    /// Gives the first and the last boundary whose state the folder's checkpoint has.
    fn copy_checkpoint(&self) -> Result<(Boundary, Boundary)> {
        if Manifest::read(&*self.from)?.is_none() {
            return Ok((Boundary(1), Boundary(0)));
        }
        let manifest = self.transfer()?;
        let whole = Snapshot::of(self.to.clone(), manifest.clone())?;
        let wanted = self.until.and_then(|boundary| whole.manifest_at(boundary));
        Store::install(self.to.clone(), Tuning::default(), &wanted.unwrap_or(manifest))?;
        Ok((whole.earliest(), whole.stamp().boundary))
    }

    fn transfer(&self) -> Result<Manifest> {
        let (mut transfer, mut setbacks) = (Transfer::default(), 0);
        while setbacks < SETBACKS_MAX {
            match transfer.receive(&*self.to, answer(&*self.from, transfer.request()))? {
                Progress::More => {}
                Progress::Stuck => setbacks += 1,
                Progress::Done(manifest) => return Ok(manifest),
            }
        }
        Err(Error::Damaged("one of its files is missing or fails its checksums".into()).into())
    }
}

pub(crate) fn hard_state(term: u64, commit: u64) -> HardState {
    HardState { term, commit, ..HardState::default() }
}

pub(crate) fn starting_at(base: &Position) -> Write {
    let (reset, state) = (Some(base.clone().into()), hard_state(base.term, base.index));
    Write { reset, state, ..Write::default() }
}

/// The first boundary that is sealed at or after a block.
fn boundary_from(block: BlockId) -> Boundary {
    Boundary(block.number.0.div_ceil(kestrel_types::BLOCKS_PER_BOUNDARY))
}

fn last_boundary(end: &Position) -> Boundary {
    let closed = end.cursor.block.0 / kestrel_types::BLOCKS_PER_BOUNDARY;
    Boundary(closed - u64::from(end.cursor.settling.is_some()))
}
