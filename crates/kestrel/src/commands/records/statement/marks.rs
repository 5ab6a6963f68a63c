//! Where a statement finds the marks and funding indexes that value its positions.

use super::latest_marks;
use crate::markets::Markets;
use anyhow::Result;
use kestrel_client::Client;
use kestrel_types::*;
use std::collections::BTreeMap;

/// A funding index is found among a market's last two marks.
const LOOKED_BACK: usize = 2;

pub trait Marks {
    /// A market's last one or two marks before a block, newest first.
    async fn latest(
        &self,
        market: MarketId,
        end: BlockId,
        limit: u32,
    ) -> Result<Vec<(BlockId, Marked)>>;
}

impl Marks for Client {
    async fn latest(
        &self,
        market: MarketId,
        end: BlockId,
        limit: u32,
    ) -> Result<Vec<(BlockId, Marked)>> {
        latest_marks(self, market, end, limit).await
    }
}

/// The marks of the blocks that a pass is at, and the last few before them, oldest first.
#[derive(Default)]
pub struct RecentMarks(BTreeMap<MarketId, Vec<(BlockId, Marked)>>);

impl RecentMarks {
    pub async fn before(block: BlockId, client: &Client, markets: &Markets) -> Result<Self> {
        let mut this = Self::default();
        for market in &markets.0 {
            let mut marks = client.latest(market.id, block, LOOKED_BACK as u32).await?;
            marks.reverse();
            this.0.insert(market.id, marks);
        }
        Ok(this)
    }

    /// Goes on to the next blocks, given their records.
    pub fn advance<'a>(&mut self, records: impl Iterator<Item = &'a Recorded>) {
        for marks in self.0.values_mut() {
            marks.drain(..marks.len().saturating_sub(LOOKED_BACK));
        }
        for record in records {
            let Event::Marked(marks) = &record.event else { continue };
            for mark in marks {
                self.0.entry(mark.market).or_default().push((record.place.block, mark.clone()));
            }
        }
    }
}

impl Marks for RecentMarks {
    async fn latest(
        &self,
        market: MarketId,
        end: BlockId,
        limit: u32,
    ) -> Result<Vec<(BlockId, Marked)>> {
        let marks = self.0.get(&market).map_or(&[][..], Vec::as_slice);
        let earlier = &marks[..marks.partition_point(|it| it.0 < end)];
        Ok(earlier.iter().rev().take(limit as usize).cloned().collect())
    }
}
