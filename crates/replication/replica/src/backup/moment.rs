//! Finds the entry of a continuous backup with which a restore to a time ends.
//!
//! It is the last that the venue ran at that time. If it ran none then, as in an outage, it is the last from before.
//!
//! The venue's time can step back, so no block's time says anything of another's. All log is read,
//! unless the records, whose files note their earliest and latest time, rule a stretch of it out.

use super::{fetch::Ambiguous, fetch::Uncovered, place::*};
use anyhow::Result;
use kestrel_archive::Blocks;
use kestrel_records::{Extent, Store};
use kestrel_types::{BlockId, BlockNumber, Millis};
use std::ops::RangeInclusive;

/// The venue was running at a time if it had closed a block within so long before it.
const RUNNING_WITHIN: Millis = Millis(1_000);

type Times = RangeInclusive<Millis>;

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
        let by_then = Millis::ZERO..=at;
        for own in bases.chunk_by(|one, next| one.upload.history == next.upload.history).rev() {
            let from = own.iter().rfind(|it| it.time <= at).unwrap_or(&own[0]);
            let (later, reached) = self.recorded_around(&by_then, (from, own), records)?;
            let found = self.search(&by_then, own, &later)?;
            // The records have such a block beyond it, so the log has a gap there.
            if let Some(block) = reached.filter(|it| Some(it.number) > found.map(|it| it.block)) {
                let after = own.iter().find(|it| it.boundary.block() >= block.number);
                let (before, after) = (found.map(|it| it.time), after.map(|it| it.time));
                return Err(Uncovered { before, after }.into());
            }
            if let Some(found) = found {
                return self.or_earlier_pass(found, at, own, records);
            }
        }
        Err(Uncovered { before: None, after: bases.iter().map(|it| it.time).min() }.into())
    }

    /// If the `last` entry by a time is far short of it, the venue may have run at that time before a step back.
    fn or_earlier_pass(
        &self,
        last: Found,
        at: Millis,
        bases: &[BaseName],
        records: OpenRecords,
    ) -> Result<Found> {
        let running = Millis(at.0.saturating_sub(RUNNING_WITHIN.0))..=at;
        if running.contains(&last.time) {
            return Ok(last);
        }
        let (outside, _) = self.recorded_around(&running, (&bases[0], bases), records)?;
        let Some(pass) = self.search(&running, bases, &outside)? else { return Ok(last) };
        // The log cannot tell a step forward, after which the pass is meant, from an outage, in which `last` is.
        let next = self.piece_after((last.base.upload.history, last.index), &mut Vec::new())?;
        let has_jumped_over = next.is_some() || bases.last() != Some(&last.base);
        let names_a_block = pass.time == at;
        if has_jumped_over && !names_a_block {
            return Err(Ambiguous { pass: pass.time, jump: last.time }.into());
        }
        Ok(pass)
    }

    /// [`Extent::split_at`], from one of a history's bases on.
    fn recorded_around(
        &self,
        times: &Times,
        (from, bases): (&BaseName, &[BaseName]),
        records: OpenRecords,
    ) -> Result<(Blocks, Option<BlockId>)> {
        let from = from.last_block();
        for name in bases.iter().rev() {
            if let Some(Base { cluster, lineage, .. }) = self.get_unless_lost(&name.name())? {
                let end = BlockId { number: BlockNumber(u64::MAX), ..BlockId::FIRST };
                return Extent { lineage, end }.split_at(&records(&cluster)?, from, times);
            }
        }
        Ok(Default::default())
    }

    /// The last entry within some times, of one history's bases. Blocks that are known to lie `outside` need no reading.
    fn search(&self, times: &Times, bases: &[BaseName], outside: &Blocks) -> Result<Option<Found>> {
        for (place, &base) in bases.iter().enumerate().rev() {
            let (next, BaseName { mut index, time, .. }) = (bases.get(place + 1), base);
            let block = base.boundary.block();
            let mut found = times.contains(&time).then_some(Found { base, index, block, time });
            let (mut unread, mut listed) = (base.last_block().next(), Vec::new());
            let is_open = |unread, next: &BaseName| {
                unread < next.last_block() && outside.gaps(&(unread..next.last_block())).count() > 0
            };
            while next.is_none_or(|next| is_open(unread, next))
                && let Some(Piece { after: mut read, entries }) =
                    self.piece_after((base.upload.history, index), &mut listed)?
            {
                for entry in entries {
                    read.advance(&entry);
                    let (block, time) = (read.cursor.block, read.cursor.time);
                    if times.contains(&time) {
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
