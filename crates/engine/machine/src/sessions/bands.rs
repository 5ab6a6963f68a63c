//! How far back the answers of a key's forgotten sessions can lie. See `docs/traders/native-api.md`.
//!
//! Without it, a resend under a forgotten id would have to be looked for from its account's first
//! update, and would stay in doubt once the archive had dropped that.

use super::SessionRef;
use crate::keys::KeyRef;
use kestrel_exchange::prefetch;
use kestrel_types::{
    table::{Edits, Row},
    *,
};
use serde::{Deserialize, Serialize};

/// The forgotten sessions up to this row's id, and above that of the row before.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct BandRow {
    /// The earliest of their answers.
    first: UpdateSeq,
    /// None has a lower id.
    low: SessionId,
}

impl BandRow {
    fn with(self, other: Self) -> Self {
        Self { first: self.first.min(other.first), low: self.low.min(other.low) }
    }
}

impl Row for BandRow {
    const TABLE: u8 = 0x09;
    type Key = SessionRef;
}

#[derive(Clone, Copy)]
struct Band {
    top: SessionId,
    row: BandRow,
    /// Below this floor, neither this band nor a lower one joins the band below it.
    joins_at: u64,
}

/// One key's ids up to its floor, in bands that double in width with their age. The lowest is first.
///
/// Like the digits of a counter, the newest few are all that a step looks at, on average.
#[derive(Default)]
pub(super) struct Bands(Vec<Band>);

impl Bands {
    /// No earlier update answers a request of this session, which its key does not remember.
    pub fn first_possible(&self, id: SessionId) -> UpdateSeq {
        self.reaching(id).map_or(UpdateSeq(1), |band| band.row.first)
    }

    /// Whether a session lies between two bands, so that its key has never forgotten it.
    pub fn is_in_gap(&self, id: SessionId) -> bool {
        self.reaching(id).is_some_and(|band| id < band.row.low)
    }

    pub fn prefetch(&self) {
        self.0.iter().rev().step_by(2).take(3).for_each(prefetch);
    }

    /// Notes a session that is being forgotten by a key whose floor was `floor`. Returns how many bands
    /// it had to look at.
    pub fn add(
        &mut self,
        (key, id): SessionRef,
        first: UpdateSeq,
        floor: SessionId,
        edits: &mut Edits<BandRow>,
    ) -> usize {
        // Nothing is known of what earlier rules forgot.
        if floor > SessionId(0) && self.0.last().is_none_or(|band| band.top < floor) {
            self.set((key, floor), Some(BandRow { first: UpdateSeq(1), low: SessionId(0) }), edits);
        }
        let own = BandRow { first, low: id };
        let around = self.reaching(id).filter(|band| band.row.low <= id);
        let (top, known) = around.map_or((id, own), |band| (band.top, band.row));
        self.set((key, top), Some(known.with(own)), edits);
        self.join(key, floor.max(id), edits)
    }

    /// Joins the lowest two neighbours that together are no wider than their distance from the floor,
    /// until there are none.
    fn join(&mut self, key: KeyRef, floor: SessionId, edits: &mut Edits<BandRow>) -> usize {
        let due = self.0.iter().rev().take_while(|band| band.joins_at <= floor.0).count();
        let lowest = (self.0.len() - due).max(2);
        let mut at = lowest;
        // Joining only widens bands, so it never makes an earlier pair narrow enough.
        while let Some(&[below, lower, upper]) = self.0.get(at - 2..=at) {
            if upper.top.0 - below.top.0 <= floor.0 - upper.top.0 {
                self.0[at].row = lower.row.with(upper.row);
                edits.note((key, lower.top), Some(lower.row), None);
                edits.note((key, upper.top), Some(upper.row), Some(self.0[at].row));
                self.0.remove(at - 1);
            } else {
                at += 1;
            }
        }
        self.note_when_to_join(lowest - 1);
        due
    }

    fn note_when_to_join(&mut self, from: usize) {
        for at in from..self.0.len() {
            self.0[at].joins_at = match self.0[..=at] {
                [.., below, lower, upper] => {
                    lower.joins_at.min(upper.top.0.saturating_add(upper.top.0 - below.top.0))
                }
                _ => u64::MAX,
            };
        }
    }

    /// The place of the lowest band that reaches an id.
    fn place_of(&self, id: SessionId) -> usize {
        match self.0.last() {
            Some(last) if last.top >= id => self.0.partition_point(|band| band.top < id),
            _ => self.0.len(),
        }
    }

    fn reaching(&self, id: SessionId) -> Option<&Band> {
        self.0.get(self.place_of(id))
    }

    fn set(&mut self, name: SessionRef, row: Option<BandRow>, edits: &mut Edits<BandRow>) {
        edits.note(name, self.load(name.1, row), row);
    }

    /// Sets or deletes a row without noting the change, and returns the old one.
    pub fn load(&mut self, top: SessionId, row: Option<BandRow>) -> Option<BandRow> {
        let at = self.place_of(top);
        let old = self.0.get(at).is_some_and(|band| band.top == top).then(|| self.0.remove(at).row);
        if let Some(row) = row {
            self.0.insert(at, Band { top, row, joins_at: 0 });
        }
        self.note_when_to_join(at);
        old
    }

    pub fn iter(&self) -> impl Iterator<Item = (SessionId, BandRow)> {
        self.0.iter().map(|band| (band.top, band.row))
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forgetting_a_nonce_looks_at_a_few_bands_however_many_there_are() {
        const NONCES: u64 = 200_000;
        let mut bands = Bands::default();
        let forget = |count: u64| {
            let name = ((AccountId(1), KeyId(0)), SessionId(7 * count));
            bands.add(name, UpdateSeq(count), SessionId(7 * count - 7), &mut Edits::default())
        };
        let looked_at: usize = (1..=NONCES).map(forget).sum();
        assert!(bands.0.len() > 20, "{}", bands.0.len());
        assert!(looked_at < 6 * NONCES as usize, "{looked_at}");
    }
}
