//! Cuts the blocks into days. Time can jump ahead and step back, so a record's own time does not say
//! which day it is of: what lies between two midnights does.

use anyhow::{Result, ensure};
use kestrel_client::Client;
use kestrel_types::*;
use std::time::Duration;

/// Whole days, of which the last may still be under way.
pub struct Period {
    /// The first day's midnight.
    pub from: Millis,
    /// The last day's last millisecond, or else now.
    pub to: Millis,
    /// Its first block, and the one after its last.
    pub blocks: [BlockId; 2],
    /// The latest block, if the last day is under way.
    pub so_far: Option<BlockNumber>,
    /// For how long the venue has run since its end.
    pub age: Duration,
}

pub struct Days<'a> {
    pub client: &'a Client,
    /// Whose records show the time. A market is marked in the first block past each midnight, and past each step back.
    pub subjects: Vec<Subject>,
    pub head: BlockHead,
}

impl Days<'_> {
    /// The period from one day to another, both included.
    pub async fn period(&self, first: Millis, last: Millis) -> Result<Period> {
        let (head, next) = (self.head, last + Millis(DAY_MS));
        ensure!(first <= head.time, "that day has yet to begin");
        ensure!(first <= last, "`--to` is before `--from`");
        let blocks = [self.start_of(first).await?, self.start_of(next).await?];
        ensure!(
            blocks[0] <= blocks[1],
            "wrong clocks ended that day before it began: see `kestrel records show`"
        );
        let so_far = (head.time < next).then_some(head.id.number);
        let later_blocks = head.id.number.0.saturating_sub(blocks[1].number.0);
        let age = Duration::from_millis(later_blocks * BLOCK_MS);
        Ok(Period { from: first, to: head.time.min(Millis(next.0 - 1)), blocks, so_far, age })
    }

    /// The first block of the day that begins at `midnight`.
    ///
    /// Wrong clocks can pass a midnight at any hour, early or once more. The right ones pass it at
    /// midnight, so the day begins with the earliest time that it has, wherever that is.
    async fn start_of(&self, midnight: Millis) -> Result<BlockId> {
        if self.head.time < midnight {
            return Ok(self.head.id.next());
        }
        let (mut start, mut has_past) = ((Millis(u64::MAX), self.head.id.next()), false);
        for &subject in &self.subjects {
            if let Some(eve) = midnight.0.checked_sub(1).filter(|_| !has_past) {
                has_past = self.first(subject, Millis::ZERO, Millis(eve)).await?.is_some();
            }
            let mut to = start.0;
            while let Some(found) = self.first(subject, midnight, to).await? {
                start = start.min(found);
                let Some(earlier) = found.0.0.checked_sub(1) else { break };
                to = Millis(earlier);
            }
        }
        Ok(if has_past { start.1 } else { BlockId::FIRST })
    }

    /// The time and the block of a subject's first record between two times.
    async fn first(
        &self,
        subject: Subject,
        from: Millis,
        to: Millis,
    ) -> Result<Option<(Millis, BlockId)>> {
        let query =
            RecordsQuery { from, to, limit: 1, ..RecordsQuery::new(subject, RecordKinds::ALL) };
        let first = self.client.records(&query).await?.records.pop();
        Ok(first.map(|it| (it.time, it.place.block)).filter(|it| it.1 <= self.head.id))
    }
}
