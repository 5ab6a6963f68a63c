//! Knows which archived blocks have been confirmed. Only those are offered to peers, or recorded.
//!
//! Blocks that were executed here are confirmed by their digests. But a restart or a catch-up may
//! pass blocks that were archived and never compared. Those are checked against a peer's copy,
//! before a checkpoint passes them: all that lies before the checkpoint counts as confirmed.
//!
//! If no peer has a copy, the log is the last witness: a block stands if executing it a second time
//! gives the same, or if it was confirmed before the restart. Any other that the log cannot give
//! again goes, unless a peer has its [digest](super::digests). No block stands because time has passed.

use crate::board::{BOUNDARIES_KEPT, Notes, last_block};
use kestrel_archive::Blocks;
use kestrel_types::*;
use std::{collections::BTreeSet, time::Duration};

#[derive(Default)]
pub(super) struct Trust {
    confirmed: Blocks,
    /// The monitor's last [`super::ToArchivist::Confirmed`].
    pub verdict: (Blocks, Boundary),
    /// Held blocks that no digest can confirm now.
    pub doubtful: Blocks,
    /// The blocks that a peer's records can give instead.
    pub in_records: Blocks,
    /// The doubtful blocks of which a majority of the voters has no copy and no records.
    unwitnessed: Blocks,
    /// Executed since the start, so that the log and the checkpoint can give them again.
    executed: Blocks,
    /// Those of them that came out as an earlier execution had archived them.
    repeated: Blocks,
    /// Those whose copies were confirmed at some time, perhaps before a restart.
    pub confirmed_earlier: Blocks,
}

impl Trust {
    pub fn new(checkpoint: Boundary, held: &Blocks) -> Self {
        // If the checkpoint was lost, still only the last blocks can have gone uncompared.
        let newest = held.last().map_or(0, |run| run.end.number.0 / BLOCKS_PER_BOUNDARY);
        let long_ago = Boundary(newest.saturating_sub(BOUNDARIES_KEPT as u64));
        let end = last_block(if checkpoint.0 > 0 { checkpoint } else { long_ago }).next();
        Self { confirmed: before(end), ..Self::default() }
    }

    pub fn is_confirmed(&self, block: BlockId) -> bool {
        self.confirmed.contains(&block)
    }

    /// A peer gave this block, and peers give only confirmed ones.
    pub fn fetched(&mut self, block: BlockId) {
        self.confirm(block..block.next());
    }

    pub fn confirm(&mut self, blocks: std::ops::Range<BlockId>) {
        self.confirmed.insert(blocks);
    }

    pub fn executed(&mut self, block: BlockId, was_archived_alike: bool) {
        self.executed.insert(block..block.next());
        match was_archived_alike {
            true => self.repeated.insert(block..block.next()),
            false => self.repeated.remove(block..block.next()),
        }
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
        let heard = notes.sound(now).filter(|(id, _)| voters.contains(id)).count();
        let is_informed = !voters.is_empty() && heard >= voters.len() / 2;
        self.unwitnessed = if is_informed { self.doubtful.clone() } else { Blocks::new() };
        for (_, note) in notes.sound(now) {
            let aged_out = &self.in_records & &before(note.archive_start);
            (&note.archive | &aged_out).into_iter().for_each(|run| self.unwitnessed.remove(run));
        }
        for run in &self.unwitnessed & &(&self.repeated | &self.confirmed_earlier) {
            tracing::warn!("no peer has some archived blocks, but two executions gave them");
            self.unwitnessed.remove(run.clone());
            self.doubtful.remove(run.clone());
            self.confirmed.insert(run);
        }
        held & &self.confirmed
    }

    /// Whether only executing the log again can confirm some blocks. It is whole after `log_start`.
    pub fn needs_replay(&self, log_start: BlockNumber) -> bool {
        self.unwitnessed.intersection(&self.replayable(log_start)).next().is_some()
    }

    /// The doubtful blocks that are of no use any more: nothing can confirm them, or a peer's archive
    /// has passed them and their records are `stored` here.
    pub fn useless(
        &self,
        (notes, now): (&Notes, Duration),
        log_start: BlockNumber,
        stored: &Blocks,
    ) -> Blocks {
        let start = notes.sound(now).map(|(_, note)| note.archive_start).max().unwrap_or_default();
        let mut useless = self.unwitnessed.clone();
        self.replayable(log_start).into_iter().for_each(|run| useless.remove(run));
        useless.extend(&(&self.doubtful & stored) & &before(start));
        let offered = notes.sound(now).flat_map(|(_, note)| note.archive.iter().cloned());
        offered.for_each(|run| useless.remove(run));
        useless
    }

    fn replayable(&self, log_start: BlockNumber) -> Blocks {
        let mut blocks = self.executed.clone();
        blocks.remove(BlockId::default()..BlockId { number: log_start, lane: Lane::Fast }.next());
        blocks
    }

    /// The held blocks from `first` on that were not confirmed before the start either.
    pub fn never_confirmed(&self, held: &Blocks, first: BlockId) -> Blocks {
        let known = &(&self.confirmed | &self.confirmed_earlier) | &before(first);
        held.iter().flat_map(|run| known.gaps(run)).collect()
    }

    /// The held blocks before `end` that nobody has confirmed.
    pub fn unconfirmed(&self, held: &Blocks, end: BlockId) -> Blocks {
        held & &self.confirmed.gaps(&(BlockId::default()..end)).collect()
    }
}

fn before(end: BlockId) -> Blocks {
    Blocks::from_iter((end > BlockId::default()).then_some(BlockId::default()..end))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peer::Note;

    const A_DAY: Duration = Duration::from_secs(86_400);

    fn after(boundary: u64) -> BlockId {
        last_block(Boundary(boundary)).next()
    }

    fn span(from: u64, to: u64) -> Blocks {
        [after(from)..after(to)].into()
    }

    fn each(from: u64, to: u64) -> impl Iterator<Item = BlockId> {
        let blocks = std::iter::successors(Some(after(from)), |block| Some(block.next()));
        blocks.take_while(move |block| *block < after(to))
    }

    /// It holds five boundaries and has passed four. Its peer, if heard, has three. Gives what is
    /// offered, and what should go.
    fn update(trust: &mut Trust, now: Duration, is_heard: bool) -> [Blocks; 2] {
        let note = (now, Note { archive: span(0, 3), ..Note::default() });
        let notes = Notes(is_heard.then_some((NodeId(2), note)).into_iter().collect());
        let peers = (&notes, &BTreeSet::from([1, 2].map(NodeId)));
        let offered = trust.update(peers, now, &span(0, 5), (BlockId::FIRST, after(4)));
        [offered, trust.useless((&notes, now), BlockNumber(0), &Blocks::new())]
    }

    #[test]
    fn skipped_blocks_past_the_checkpoint_are_offered_once_checked_and_never_for_waiting() {
        let mut trust = Trust::new(Boundary(2), &span(0, 5));
        assert_eq!(update(&mut trust, Duration::ZERO, false), [span(0, 2), Blocks::new()]);
        assert_eq!(trust.doubtful, span(2, 4));
        each(2, 3).for_each(|block| trust.fetched(block));
        for now in [Duration::ZERO, A_DAY] {
            assert_eq!(update(&mut trust, now, true), [span(0, 3), span(3, 4)]);
        }
    }

    #[test]
    fn blocks_that_no_peer_has_stand_once_the_log_has_given_them_twice() {
        let mut trust = Trust::new(Boundary(3), &span(0, 5));
        each(3, 4).for_each(|block| trust.executed(block, false));
        for now in [Duration::ZERO, A_DAY] {
            assert_eq!(update(&mut trust, now, true), [span(0, 3), Blocks::new()]);
            assert!(trust.needs_replay(BlockNumber(30)) && !trust.needs_replay(BlockNumber(50)));
        }
        each(3, 4).for_each(|block| trust.executed(block, true));
        assert_eq!(update(&mut trust, A_DAY, false)[0], span(0, 3), "a peer may have others");
        assert_eq!(update(&mut trust, A_DAY, true), [span(0, 4), Blocks::new()]);
    }
}
