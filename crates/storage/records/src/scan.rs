//! Goes forward through all of a venue's blocks, wherever each is kept, and reports the gaps.
//!
//! The archive is the cheaper to read, so the store gives only what that lacks. Which of the two a
//! block came from never shows. So far a scan picks out trades alone.

use crate::Records;
use crate::schema::Cells;
use anyhow::{Context, Result};
use kestrel_archive::{ArchiveReader, Blocks};
use kestrel_types::*;
use std::ops::Range;

pub const READ_BYTES: u64 = 1 << 20;

/// A trade, as both the archive and the store know it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Print {
    pub block: BlockId,
    pub market: MarketId,
    pub seq: TradeSeq,
    pub time: Millis,
    pub price: Ticks,
    pub lots: Lots,
}

/// One step of a scan.
pub struct Stretch {
    /// In the order of their blocks, and each market's in the order of their numbers.
    pub trades: Vec<Print>,
    /// The earliest time of its blocks. None for a gap, in which trades may be missing for good.
    pub whole_from: Option<Millis>,
    /// The cursor for the next step.
    pub next: BlockId,
}

impl Records {
    /// The first few of `blocks`, of which the archive may give those that are `confirmed`. None while
    /// this replica lacks the first, and may yet get it.
    pub(crate) fn scan_trades(
        &self,
        blocks: Range<BlockId>,
        archive: &ArchiveReader,
        confirmed: &Blocks,
    ) -> Result<Option<Stretch>> {
        let Range { start, end } = blocks;
        if let Some(gap) = self.excused.read().get(&start)
            && let Some(unstored) = self.covered().gaps(&(start..gap.end.min(end))).next()
            && unstored.start == start
        {
            return Ok(Some(Stretch { trades: Vec::new(), whole_from: None, next: unstored.end }));
        }
        let run = confirmed.get(&start);
        if let Some(Ok(stretch)) = run.map(|run| archived(archive, start..run.end.min(end))) {
            return Ok(Some(stretch));
        }
        let Some(part) = self.holder(start) else { return Ok(None) };
        let next = part.kept(&self.lineage).context("it is of an abandoned history")?.end.min(end);
        self.read(&part.name(), |file| {
            let mut trades = Vec::new();
            file.each_row(|group, row| Cells(group, row).print().map(|it| trades.extend(it)))?;
            trades.retain(|it| (start..next).contains(&it.block));
            trades.sort_unstable();
            // Both of its parties have a row.
            trades.dedup_by_key(|it| (it.market, it.seq));
            let whole_from = Some(file.times()?[0]).filter(|_| !part.is_partial);
            Ok(Some(Stretch { trades, whole_from, next }))
        })
    }
}

/// The first few of some blocks, and at least one.
pub fn archived(archive: &ArchiveReader, blocks: Range<BlockId>) -> Result<Stretch> {
    let mut stretch = Stretch { trades: Vec::new(), whole_from: None, next: blocks.start };
    for chunks in archive.blocks(blocks.start, READ_BYTES)? {
        let head = chunks.last().and_then(|chunk| chunk.close).context("a block has no close")?;
        let BlockHead { id: block, time, .. } = head;
        if block >= blocks.end {
            break;
        }
        for trade in chunks.iter().flat_map(|chunk| chunk.trades.iter()) {
            let Trade { market, seq, price, lots, .. } = trade?;
            stretch.trades.push(Print { block, market, seq, time, price, lots });
        }
        stretch.whole_from = Some(time.min(stretch.whole_from.unwrap_or(time)));
        stretch.next = block.next();
    }
    stretch.whole_from.map(|_| stretch).context("the archive lacks the block")
}
