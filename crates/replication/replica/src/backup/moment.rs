//! Finds the last entry of a continuous backup whose time is not past a given one.
//!
//! The venue's time can step back, so no block's time says anything of another's. All later log is
//! read, unless the records, whose files note their earliest time, rule a stretch of it out.

use super::{fetch::Uncovered, place::*};
use anyhow::Result;
use kestrel_archive::Blocks;
use kestrel_records::{Extent, Store};
use kestrel_types::{BlockId, BlockNumber, Millis};

/// Opens the backup's records, given its cluster's id.
pub type OpenRecords<'a> = &'a dyn Fn(&str) -> Result<Store>;

/// An entry that is not past the time.
#[derive(Clone, Copy)]
pub(super) struct Found {
    /// The last base before it.
    pub base: BaseName,
    pub index: u64,
    block: BlockNumber,
    time: Millis,
}

impl BackupPlace {
    /// It is of the newest history that has one.
    pub(super) fn last_by(
        &self,
        at: Millis,
        bases: &[BaseName],
        records: OpenRecords,
    ) -> Result<Found> {
        for own in bases.chunk_by(|one, next| one.upload.history == next.upload.history).rev() {
            let (later, reached) = self.recorded_around(at, own, records)?;
            let found = self.search(at, own, &later)?;
            // The records have such a block beyond it, so the log has a gap there.
            if let Some(block) = reached.filter(|it| Some(it.number) > found.map(|it| it.block)) {
                let after = own.iter().find(|it| it.boundary.block() >= block.number);
                let (before, after) = (found.map(|it| it.time), after.map(|it| it.time));
                return Err(Uncovered { before, after }.into());
            }
            if let Some(found) = found {
                return Ok(found);
            }
        }
        Err(Uncovered { before: None, after: bases.iter().map(|it| it.time).min() }.into())
    }

    /// See [`Extent::split_at`].
    fn recorded_around(
        &self,
        at: Millis,
        bases: &[BaseName],
        records: OpenRecords,
    ) -> Result<(Blocks, Option<BlockId>)> {
        let from = bases.iter().rfind(|it| it.time <= at).unwrap_or(&bases[0]).last_block();
        for name in bases.iter().rev() {
            if let Some(Base { cluster, lineage, .. }) = self.get_unless_lost(&name.name())? {
                let end = BlockId { number: BlockNumber(u64::MAX), ..BlockId::FIRST };
                return Extent { lineage, end }.split_at(&records(&cluster)?, from, at);
            }
        }
        Ok(Default::default())
    }

    /// Goes back through one history's bases. The blocks that are known to be `later` need no reading.
    fn search(&self, at: Millis, bases: &[BaseName], later: &Blocks) -> Result<Option<Found>> {
        for (place, &base) in bases.iter().enumerate().rev() {
            let (next, BaseName { mut index, time, .. }) = (bases.get(place + 1), base);
            let block = base.boundary.block();
            let mut found = (time <= at).then_some(Found { base, index, block, time });
            let (mut unread, mut listed) = (base.last_block().next(), Vec::new());
            let is_open = |unread, next: &BaseName| {
                unread < next.last_block() && later.gaps(&(unread..next.last_block())).count() > 0
            };
            while next.is_none_or(|next| is_open(unread, next))
                && let Some(Piece { after: mut read, entries }) =
                    self.piece_after((base.upload.history, index), &mut listed)?
            {
                for entry in entries {
                    read.advance(&entry);
                    let (block, time) = (read.cursor.block, read.cursor.time);
                    if time <= at {
                        found = Some(Found { base, index: entry.index, block, time });
                    }
                }
                (index, unread) = (read.index, read.cursor.last_block().next());
            }
            if found.is_some() {
                return Ok(found);
            }
        }
        Ok(None)
    }
}
