//! What only the operator reads, straight from a store: whole blocks, with counterparties.

use crate::part::{Part, Span, before};
use crate::schema::Cells;
use crate::{Records, Row, index};
use anyhow::{Context, Result};
use kestrel_types::*;
use std::ops::Range;

impl Records {
    /// Every row of these blocks, part by part, and within each by subject.
    pub fn rows_in(&self, blocks: Range<BlockId>) -> Result<Vec<Row>> {
        let mut rows = Vec::new();
        self.each_row_in(blocks, |cells| cells.row().map(|row| rows.push(row)))?;
        Ok(rows)
    }

    /// The rows from a block to the end of its file or `until`, by subject, and the block after them.
    /// None unless the store has a whole file with that block.
    pub fn rows_of_one_file(
        &self,
        first: BlockId,
        until: Option<BlockId>,
    ) -> Result<Option<(Vec<Row>, BlockId)>> {
        let part = self.holder(first).filter(|part| !part.is_partial);
        let Some(kept) = part.and_then(|part| part.kept(&self.lineage)) else { return Ok(None) };
        let end = until.map_or(kept.end, |until| until.min(kept.end));
        Ok(Some((self.rows_in(first..end)?, end)))
    }

    pub(crate) fn each_row_in(
        &self,
        blocks: Range<BlockId>,
        mut each: impl FnMut(&Cells) -> Result<()>,
    ) -> Result<()> {
        let mut next = blocks.start;
        while next < blocks.end {
            let part = self
                .holder(next)
                .with_context(|| format!("block {} is not recorded", next.number))?;
            self.each_row(part, |cells| {
                if blocks.contains(&cells.block()?) {
                    each(cells)?;
                }
                Ok(())
            })?;
            next = part.kept(&self.lineage).map_or(part.end, |kept| kept.end);
        }
        Ok(())
    }

    /// Finds a trade by halving the parts that may have its market's fills.
    pub fn block_of_trade(&self, market: MarketId, trade: TradeSeq) -> Result<Option<BlockId>> {
        let all = self.parts_with_fills(market);
        let mut parts = &all[..];
        'halving: while !parts.is_empty() {
            let (earlier, later) = parts.split_at(parts.len() / 2);
            for (at, part) in later.iter().enumerate() {
                let (mut found, mut another) = (None, None);
                self.each_row(*part, |cells| {
                    match cells.trade()?.filter(|it| it.0 == market) {
                        Some((_, number)) if number == trade => found = Some(cells.block()?),
                        other => another = another.or(other),
                    }
                    Ok(())
                })?;
                match another {
                    _ if found.is_some() => return Ok(found),
                    None => {}
                    Some((_, number)) if number > trade => break,
                    Some(_) => {
                        parts = &later[at + 1..];
                        continue 'halving;
                    }
                }
            }
            parts = earlier;
        }
        Ok(None)
    }

    fn parts_with_fills(&self, market: MarketId) -> Vec<Part> {
        let catalog = self.catalog.read().clone().unwrap_or_default();
        let query =
            RecordsQuery::new(Subject::Market(market), RecordKinds::of(&[RecordKind::Fill]));
        let mut spans = Vec::new();
        if let (Some(first), Some(last)) = (catalog.covered.first(), catalog.covered.last()) {
            for volume in
                Span::of(first.start).volume().through(Span::of(before(last.end)).volume())
            {
                spans.extend(index::spans_for(self, &catalog, volume, &query));
            }
        }
        spans.into_iter().flat_map(|span| catalog.parts(span, &self.lineage)).collect()
    }

    /// Goes through the rows of a part that no restore has abandoned.
    fn each_row(&self, part: Part, mut each: impl FnMut(&Cells) -> Result<()>) -> Result<()> {
        let is_cut = part.kept(&self.lineage) != Some(part.blocks());
        self.read(&part.name(), |file| {
            file.each_row(|group, row| match Cells(group, row) {
                cells if is_cut && !self.lineage.keeps(part.history, cells.block()?) => Ok(()),
                cells => each(&cells),
            })
        })
    }
}
