//! Cuts the blocks into days. Time can jump ahead and step back, so a record's own time does not say
//! which day it is of: what lies between two midnights does.

use super::page;
use anyhow::Result;
use kestrel_client::Client;
use kestrel_types::*;

pub struct Days<'a> {
    pub client: &'a Client,
    /// Whose records show the time. A market is marked in the first block past each midnight.
    pub subjects: Vec<Subject>,
    pub head: BlockHead,
}

impl Days<'_> {
    /// The first block of the day that begins at `midnight`.
    ///
    /// Wrong clocks can pass a midnight at any hour, early or once more. The right ones pass it at
    /// midnight, so the day begins with the earliest time that it has, wherever that is.
    pub async fn start_of(&self, midnight: Millis) -> Result<BlockId> {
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
        let first = page(self.client, &query).await?.records.pop();
        Ok(first.map(|it| (it.time, it.place.block)).filter(|it| it.1 <= self.head.id))
    }
}
