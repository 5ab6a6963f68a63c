//! Judges what an archive lacks by what its peers say they have.

use crate::{board::Facts, peer::Note};
use kestrel_archive::Blocks;
use kestrel_types::{BlockId, NodeId};
use std::{ops::Range, time::Duration};

pub(super) struct Holes {
    /// The archive should have the blocks from `start` to before `end`.
    pub start: BlockId,
    pub end: BlockId,
    /// Those that it lacks.
    pub missing: Blocks,
    /// Apart from these: older than all that it has, and dropped by retention elsewhere.
    pub aged_out: Blocks,
    /// What it lacks before `start`.
    pub older: Blocks,
    /// Whether every other voter has said what it has.
    pub all_heard: bool,
    /// Whether a peer has any missing block, or too few have been heard to tell.
    pub can_be_filled: bool,
    /// Whether this disk may not count as whole until they are filled.
    pub are_owed: bool,
    /// Whether they are owed, and not all on a majority.
    pub are_at_risk: bool,
}

impl Holes {
    /// Missing blocks within `owed` are owed even if only an absent voter could have them.
    /// That must hold for a disk that was lost, or it would count as a copy of them. It must not
    /// for an old hole in a sound disk, or each reboot would cost a vote while one voter is away.
    pub fn survey(
        facts: &Facts,
        id: NodeId,
        now: Duration,
        held: &Blocks,
        span: Range<BlockId>,
        owed: Range<BlockId>,
    ) -> Self {
        let notes = || facts.sound_peers(now).map(|(_, note)| note);
        let offered = notes().fold(Blocks::new(), |all, note| &all | &note.archive);
        let dropped_before = notes().map(|note| note.archive_start).max().unwrap_or_default();
        let oldest = held.first().map_or(span.end, |run| run.start);
        let aged_out = gaps(&offered, span.start..dropped_before.min(oldest).min(span.end));
        let missing = gaps(&(held | &aged_out), span.clone());

        let voters = &facts.membership.voters;
        let silent = voters.iter().filter(|it| **it != id && facts.note_of(**it, now).is_none());
        let (silent, majority) = (silent.count(), facts.membership.majority());
        let all_heard = silent == 0 && !voters.is_empty();
        let can_be_filled = offered.intersection(&missing).next().is_some()
            || (!missing.is_empty() && voters.len() - silent < majority);
        let reaches_owed = !owed.is_empty() && missing.overlaps(&owed);
        let are_owed = can_be_filled || (reaches_owed && !all_heard);

        let has_all = |note: &Note| (&note.archive & &missing) == missing;
        let copies = facts.sound_peers(now).filter(|(id, it)| voters.contains(id) && has_all(it));
        Self {
            are_at_risk: are_owed && copies.count() < majority,
            older: gaps(held, BlockId::FIRST..span.start),
            start: span.start,
            end: span.end,
            missing,
            aged_out,
            all_heard,
            can_be_filled,
            are_owed,
        }
    }

    /// The alarm, if anything is missing.
    pub fn describe(&self) -> Option<String> {
        let (from, to) = (self.missing.first()?.start.number, self.missing.last()?.end.number);
        let outlook = match (self.can_be_filled, self.all_heard) {
            (true, _) => "it is fetching them",
            (_, false) => "no replica that is up has them, so start those that are down",
            (_, true) => "no voter has them, so only a backup or an old disk can",
        };
        let holes = self.missing.len();
        Some(format!("its archive has {holes} hole(s) between blocks {from} and {to}; {outlook}"))
    }
}

fn gaps(blocks: &Blocks, within: Range<BlockId>) -> Blocks {
    if within.is_empty() { Blocks::new() } else { blocks.gaps(&within).collect() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_types::{BlockNumber, Lane};

    fn block(number: u64) -> BlockId {
        BlockId { number: BlockNumber(number), lane: Lane::Fast }
    }

    /// Replica 1 of 3 has blocks 20 to 29 and 40 to 49, and each peer that is up has one run.
    fn survey(peers: &[(u64, u64)], owed_from: u64) -> Holes {
        let mut facts = Facts::default();
        facts.membership.voters = (1..=3).map(NodeId).collect();
        for (id, &(from, to)) in (2..).zip(peers) {
            let archive = [block(from)..block(to)].into();
            let note = Note { archive, archive_start: block(from), ..Note::default() };
            facts.peers.insert(NodeId(id), (Duration::ZERO, note));
        }
        let held = [block(20)..block(30), block(40)..block(50)].into();
        Holes::survey(
            &facts,
            NodeId(1),
            Duration::ZERO,
            &held,
            block(1)..block(50),
            block(owed_from)..block(50),
        )
    }

    #[test]
    fn a_lost_disk_owes_its_holes_unless_every_voter_lacks_them() {
        assert!(survey(&[(35, 50), (45, 50)], 1).are_owed, "a peer has some");
        assert!(survey(&[(45, 50)], 1).are_owed, "an absentee may have them");
        assert!(!survey(&[(45, 50), (45, 50)], 1).are_owed, "nobody has them");
    }

    #[test]
    fn an_old_hole_in_a_sound_disk_waits_only_for_peers_that_are_up() {
        assert!(survey(&[], 50).are_owed, "too few have been heard");
        assert!(survey(&[(35, 50)], 50).are_owed);
        let holes = survey(&[(45, 50)], 50);
        assert!(!holes.are_owed && holes.describe().is_some());
    }

    #[test]
    fn what_peers_dropped_by_retention_is_not_missing_unless_it_leaves_a_hole() {
        let holes = survey(&[(10, 50), (45, 50)], 1);
        assert_eq!(holes.aged_out, [block(1)..block(10)].into());
        assert_eq!(holes.missing, [block(10)..block(20), block(30)..block(40)].into());
        assert!(holes.are_at_risk && !survey(&[(10, 50), (10, 50)], 1).are_at_risk);
    }
}
