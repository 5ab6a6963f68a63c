//! The marks that reached more of a market's triggers than their block could make due.

use super::{Common, Firing};
use kestrel_types::*;
use serde::{Deserialize, Serialize};

/// A market's. It stays once it exists, since brackets refer to its count.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissedMarks {
    /// How many earlier ones have been forgotten.
    pub forgotten: u64,
    /// Oldest first, each with the last order id at its time.
    pub marks: Vec<(Ticks, OrderId)>,
    /// How many marks there were when the search under way began, and where it goes on.
    pub search: Option<(u32, (AccountId, Firing))>,
}

impl MissedMarks {
    /// For each mark, the lowest and the highest from that one on.
    pub fn ranges(&self) -> Vec<[Ticks; 2]> {
        let mut ranges = Vec::from_iter(self.marks.iter().map(|it| [it.0; 2]));
        for at in (1..ranges.len()).rev() {
            let ([low, high], [mark, _]) = (ranges[at], ranges[at - 1]);
            ranges[at - 1] = [low.min(mark), high.max(mark)];
        }
        ranges
    }

    /// The place of the first mark that came after an order.
    pub fn first_after(&self, order: OrderId) -> usize {
        self.marks.partition_point(|it| it.1 < order)
    }
}

impl Common {
    /// How many a market has ever had.
    pub(crate) fn missed_mark_count(&self, market: MarketId) -> u64 {
        let missed = self.missed_marks.get(&(AccountId::VENUE, market));
        missed.map_or(0, |it| it.0.forgotten + it.0.marks.len() as u64)
    }
}
