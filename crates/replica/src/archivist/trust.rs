//! Knows which archived blocks a second replica has confirmed. Only those are offered to peers.
//!
//! Blocks that were executed here are confirmed by their digests. But a restart or a catch-up may
//! skip blocks that were archived and never compared. Those are checked against a peer's copy,
//! before a checkpoint passes them: all that lies before the checkpoint counts as confirmed.

use crate::board::{BOUNDARIES_KEPT, Notes, last_block};
use kestrel_archive::Blocks;
use kestrel_types::*;
use std::{collections::BTreeSet, time::Duration};

/// For this long a majority of the voters must be heard, and no peer have a block, before the only
/// copy is taken as it is.
const PATIENCE: Duration = Duration::from_secs(5);

pub(super) struct Trust {
    confirmed: Blocks,
    /// The monitor's last [`super::ToArchivist::Confirmed`].
    pub verdict: (Blocks, Boundary),
    /// Held blocks that only a peer's copy can confirm now.
    pub doubtful: Blocks,
    /// The blocks that a peer's records can give instead.
    pub in_records: Blocks,
    unoffered_since: Option<Duration>,
}

impl Trust {
    pub fn new(checkpoint: Boundary, held: &Blocks) -> Self {
        // If the checkpoint was lost, still only the last blocks can have gone uncompared.
        let newest = held.last().map_or(0, |run| run.end.number.0 / BLOCKS_PER_BOUNDARY);
        let long_ago = Boundary(newest.saturating_sub(BOUNDARIES_KEPT as u64));
        let end = last_block(if checkpoint.0 > 0 { checkpoint } else { long_ago }).next();
        let (verdict, doubtful, in_records, unoffered_since) = Default::default();
        Self { confirmed: before(end), verdict, doubtful, in_records, unoffered_since }
    }

    pub fn is_confirmed(&self, block: BlockId) -> bool {
        self.confirmed.contains(&block)
    }

    /// A peer gave this block, and peers give only confirmed ones.
    pub fn fetched(&mut self, block: BlockId) {
        self.confirmed.insert(block..block.next());
    }

    /// Takes in the monitor's verdicts, and gives the blocks that may be offered.
    pub fn update(
        &mut self,
        (notes, voters): (&Notes, &BTreeSet<NodeId>),
        now: Duration,
        held: &Blocks,
        (executed_before, skipped_before): (BlockId, BlockId),
    ) -> Blocks {
        // A digest speaks for the archive only once the executed block has been stored.
        self.confirmed = &self.confirmed | &(&self.verdict.0 & &before(executed_before));
        let passed = skipped_before.max(last_block(self.verdict.1).next().min(executed_before));
        self.doubtful = self.unconfirmed(held, passed);
        let is_offered = notes
            .sound(now)
            .any(|(_, note)| note.archive.intersection(&self.doubtful).next().is_some());
        let is_offered = is_offered
            || self.overtaken(notes, now).is_some_and(|block| self.in_records.contains(&block));
        let heard = notes.sound(now).filter(|(id, _)| voters.contains(id)).count();
        let waits = !self.doubtful.is_empty() && !is_offered && heard >= voters.len() / 2;
        self.unoffered_since = waits.then(|| self.unoffered_since.unwrap_or(now));
        if self.unoffered_since.take_if(|since| now >= *since + PATIENCE).is_some() {
            tracing::warn!("no peer can confirm some archived blocks, so they stand");
            self.confirmed = &self.confirmed | &std::mem::take(&mut self.doubtful);
        }
        held & &self.confirmed
    }

    /// A doubtful block that a peer's archive has passed. It may go once that peer's records of it
    /// have been copied.
    pub fn overtaken(&self, notes: &Notes, now: Duration) -> Option<BlockId> {
        let (block, mut notes) = (self.doubtful.first()?.start, notes.sound(now));
        let is_offered = notes.clone().any(|(_, note)| note.has_block(block));
        (!is_offered && notes.any(|(_, note)| note.archive_start > block)).then_some(block)
    }

    /// The held blocks before `end` that nobody has confirmed.
    pub fn unconfirmed(&self, held: &Blocks, end: BlockId) -> Blocks {
        held & &self.confirmed.gaps(&(BlockId::default()..end)).collect()
    }
}

fn before(end: BlockId) -> Blocks {
    [BlockId::default()..end].into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peer::Note;

    fn after(boundary: u64) -> BlockId {
        last_block(Boundary(boundary)).next()
    }

    fn span(from: u64, to: u64) -> Blocks {
        [after(from)..after(to)].into()
    }

    #[test]
    fn skipped_blocks_past_the_checkpoint_are_offered_once_checked_or_if_nobody_has_them() {
        let (held, skipped) = (span(0, 5), (BlockId::FIRST, after(4)));
        let (mut trust, mut notes) = (Trust::new(Boundary(2), &held), Notes::default());
        let voters = BTreeSet::from([1, 2].map(NodeId));
        let note = Note { archive: span(0, 3), ..Note::default() };
        for now in [Duration::ZERO, PATIENCE] {
            notes.0.insert(NodeId(2), (now, note.clone()));
            assert_eq!(trust.update((&notes, &voters), now, &held, skipped), span(0, 2));
            assert_eq!(trust.doubtful, span(2, 4));
        }
        let blocks = std::iter::successors(Some(after(2)), |block| Some(block.next()));
        blocks.take_while(|block| *block < after(3)).for_each(|block| trust.fetched(block));
        let mut update = |now, is_heard: bool| {
            notes.0.extend(is_heard.then(|| (NodeId(2), (now, note.clone()))));
            trust.update((&notes, &voters), now, &held, skipped)
        };
        assert_eq!(update(PATIENCE, true), span(0, 3));
        assert_eq!(update(2 * PATIENCE, false), span(0, 3), "alone, it cannot know who has them");
        assert_eq!(update(3 * PATIENCE, true), span(0, 3));
        assert_eq!(update(4 * PATIENCE, true), span(0, 4));
    }
}
