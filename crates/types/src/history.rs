//! Histories. A restore goes back in time, so it abandons one history and begins another.
//!
//! A new history numbers its items from a *floor* that follows from when it began. No stream gets
//! 4,096 items in a millisecond, so that floor is above every number of an abandoned history, and a
//! bare number tells which history it belongs to.

mod amends;
mod draws;
mod facts;
mod findings;
mod restore;
mod settings;

pub use amends::{Amends, Memo, Moment, Right, is_within};
pub use facts::Fact;
pub use findings::{Findings, Gain, Headway, PastBlocks, PastDeposit, PastMovement};
pub use restore::{PaidOut, Restore, Retake, WithdrawalHold, WithdrawalsInfo};
pub use settings::{Setting, SettingName};

use crate::{NodeId, PublicKey, feed::BlockId, units::Millis};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

const NUMBERS_PER_MS: u64 = 1 << 12;
/// The start of 2020. Counting from there keeps numbers below JavaScript's 2^53 until 2089.
const EPOCH_MS: u64 = 1_577_836_800_000;

/// Names a history by the millisecond in which it began. That is above its ancestors' ids, but two
/// restores of one backup are only in the order of their clocks.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct HistoryId(pub u64);

impl HistoryId {
    /// That of a venue that was never restored.
    pub const ORIGINAL: Self = Self(0);
    /// Keeps floors so high that [`follows`] forgives no gap in an original history.
    const RESTORED_MIN: Self = Self(1 << 28);

    /// The id of a history that begins at `time`.
    pub fn at(time: Millis) -> Self {
        Self(time.0.saturating_sub(EPOCH_MS))
    }

    /// The lowest id that a restore can take if `number` is in use.
    pub fn above(number: u64) -> Self {
        Self(number / NUMBERS_PER_MS + 1).max(Self::RESTORED_MIN)
    }

    /// When it began.
    pub fn time(self) -> Millis {
        Millis(EPOCH_MS + self.0)
    }

    /// Its items, order ids and call numbers are above this.
    pub fn floor(self) -> u64 {
        self.0 * NUMBERS_PER_MS
    }
}

impl std::fmt::Display for HistoryId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match *self {
            Self::ORIGINAL => write!(f, "the original history"),
            Self(id) => write!(f, "history {id}"),
        }
    }
}

/// Whether a stream's item `next` may come right after `previous`: it is one higher, or the first
/// after a restore.
pub fn follows(previous: u64, next: u64) -> bool {
    let Some(before) = next.checked_sub(1) else { return false };
    let is_floor =
        before >= HistoryId::RESTORED_MIN.floor() && before.is_multiple_of(NUMBERS_PER_MS);
    before == previous || (before > previous && is_floor)
}

impl PublicKey {
    const NOBODYS: [u8; 20] = *b"nobody has this key.";

    /// A key whose secret nobody has. A restore under rules 1 to 3 fills an owner's place with one.
    pub fn nobodys(history: HistoryId, number: u32) -> Self {
        let bytes = [&Self::NOBODYS[..], &history.0.to_le_bytes(), &number.to_le_bytes()].concat();
        Self::Ed25519(bytes.try_into().expect("they are 32"))
    }

    /// Whether it is such a one.
    pub fn is_nobodys(self) -> bool {
        matches!(self, Self::Ed25519(bytes) if bytes.starts_with(&Self::NOBODYS))
    }
}

/// Where a restore left the history before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fork {
    /// The history that it began.
    pub history: HistoryId,
    /// The last block that it kept.
    pub after: BlockId,
}

/// The restores that led to a history, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Lineage(pub Vec<Fork>);

impl Lineage {
    /// The history that they led to.
    pub fn history(&self) -> HistoryId {
        self.0.last().map_or(HistoryId::ORIGINAL, |fork| fork.history)
    }

    /// The histories that it comes from, oldest first.
    pub fn ancestors(&self) -> impl Iterator<Item = HistoryId> {
        let restored = self.0.iter().map(|fork| fork.history);
        [HistoryId::ORIGINAL].into_iter().chain(restored).take(self.0.len())
    }

    fn comes_from(&self, other: &Self) -> bool {
        self.ancestors().any(|it| it == other.history())
    }

    /// The history in which its block ran.
    pub fn history_at(&self, block: BlockId) -> HistoryId {
        let before = self.0.iter().take_while(|fork| fork.after < block);
        before.last().map_or(HistoryId::ORIGINAL, |fork| fork.history)
    }

    /// Whether a block of some history is part of this one.
    pub fn keeps(&self, history: HistoryId, block: BlockId) -> bool {
        let is_ancestor =
            history == HistoryId::ORIGINAL || self.0.iter().any(|fork| fork.history == history);
        let left_at = self.0.iter().find(|fork| fork.history > history);
        is_ancestor && left_at.is_none_or(|fork| block <= fork.after)
    }
}

/// The history that each replica was last seen in.
#[derive(Clone, Debug, Default)]
pub struct Sightings(BTreeMap<NodeId, Lineage>);

impl Sightings {
    /// None yet.
    pub const fn new() -> Self {
        Self(BTreeMap::new())
    }

    /// Whether no replica has been seen in any.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds one, in place of that replica's last.
    pub fn note(&mut self, replica: NodeId, lineage: Lineage) {
        self.0.insert(replica, lineage);
    }

    /// The history that has taken the place of `own`, if one has. No clock has a say in this.
    ///
    /// One that was restored from `own` is later, and a majority of voters left `own` to begin it.
    /// Of two that do not come from each other, only the one with a majority of voters can run.
    pub fn successor(&self, own: &Lineage, voters: &BTreeSet<NodeId>) -> Option<HistoryId> {
        let has_majority = |other: &Lineage| {
            voters.iter().filter(|id| self.0.get(id) == Some(other)).count() > voters.len() / 2
        };
        let succeeds = |other: &&Lineage| {
            other.comes_from(own)
                || (*other != own && !own.comes_from(other) && has_majority(other))
        };
        self.0.values().filter(succeeds).map(Lineage::history).max()
    }
}

impl FromIterator<(NodeId, Lineage)> for Sightings {
    fn from_iter<I: IntoIterator<Item = (NodeId, Lineage)>>(seen: I) -> Self {
        Self(seen.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BlockNumber, Lane};

    #[test]
    fn only_a_floor_excuses_a_gap() {
        let floor = HistoryId::at(Millis(1_800_000_000_000)).floor();
        assert!(follows(4, 5) && follows(4, floor + 1) && follows(floor + 1, floor + 2));
        assert!(!follows(4, 6) && !follows(4, 4_097) && !follows(4, floor + 2) && !follows(0, 0));
        assert!(!follows(floor + 1, floor + 1));
    }

    #[test]
    fn a_history_gives_way_to_its_descendants_and_otherwise_only_to_a_majority() {
        let lineage = |ids: &[u64]| {
            let fork = |id: &u64| Fork { history: HistoryId(*id), after: BlockId::default() };
            Lineage(ids.iter().map(fork).collect())
        };
        let successor = |own: &[u64], seen: &[&[u64]]| {
            let seen: Sightings =
                (1..).map(NodeId).zip(seen.iter().map(|it| lineage(it))).collect();
            seen.successor(&lineage(own), &(1..=5).map(NodeId).collect()).map(|it| it.0)
        };
        assert_eq!(successor(&[], &[&[], &[], &[], &[7]]), Some(7));
        assert_eq!(successor(&[7], &[&[7, 9]]), Some(9));
        assert_eq!(successor(&[7, 9], &[&[7], &[7], &[7], &[]]), None);
        assert_eq!(successor(&[7], &[&[7], &[7], &[7], &[8], &[8]]), None);
        assert_eq!(successor(&[8], &[&[7], &[7], &[7], &[8]]), Some(7));
        // The sixth is an observer.
        assert_eq!(successor(&[7], &[&[7], &[9], &[9], &[8], &[8], &[8]]), None);
    }

    #[test]
    fn numbers_stay_exact_in_javascript_through_2088() {
        assert!(HistoryId::at(Millis(3_755_289_600_000)).floor() < 1 << 53);
    }

    #[test]
    fn a_history_keeps_only_its_ancestors_blocks_up_to_each_fork() {
        let block = |number| BlockId { number: BlockNumber(number), lane: Lane::Fast };
        let fork = |id, after| Fork { history: HistoryId(id), after: block(after) };
        let lineage = Lineage(vec![fork(7, 20), fork(9, 50)]);
        let keeps = |id, number| lineage.keeps(HistoryId(id), block(number));
        assert!(keeps(0, 20) && keeps(7, 50) && keeps(9, 999));
        assert!(!keeps(0, 21) && !keeps(7, 51) && !keeps(8, 1) && !keeps(10, 1));
    }
}
