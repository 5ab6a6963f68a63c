//! Making triggers due late, for a mark whose own block ran out of work. See `docs/traders/rules.md`.
//!
//! Such a mark binds only the orders that waited at its time. Newer ones can hide those in the firing order, so the
//! closes search through all of a market's triggers.

use crate::Engine;
use crate::export::Versioned;
use crate::limits::{LATE_DUE_COST, LATE_DUE_WORK};
use crate::state::{Firing, MissedMarks};
use kestrel_book::Slot;
use kestrel_types::*;

impl Engine {
    /// Remembers a market's mark, if it reaches an order that is not due.
    pub(super) fn note_missed_mark(&mut self, market: MarketId) {
        let (key, mark) = ((AccountId::VENUE, market), self.market_row(market).mark);
        if self.waiting.first(market, Firing::NOT_DUE, Some(mark)).is_some() {
            let mut missed = self.missed_marks.get(&key).map(|it| it.0.clone()).unwrap_or_default();
            missed.marks.push((mark, self.venue.last_order));
            self.missed_marks.set(key, Some(Versioned(missed)));
        }
    }

    /// The markets that have any share the work equally.
    pub(super) fn heed_missed_marks(&mut self) {
        let behind = self.missed_marks.iter().filter(|it| !it.1.0.marks.is_empty());
        let behind = Vec::from_iter(behind.map(|(key, row)| (*key, row.0.clone())));
        let work = self.block.work.allowed(LATE_DUE_WORK).div_ceil(behind.len().max(1) as u32);
        for (key, mut missed) in behind {
            for slot in self.search_missed(key.1, &mut missed, work) {
                self.make_due(slot);
            }
            self.missed_marks.set(key, Some(Versioned(missed)));
        }
    }

    /// Goes on with a market's search. One that ends has dealt with the marks that came before it began.
    fn search_missed(
        &self,
        market: MarketId,
        missed: &mut MissedMarks,
        mut work: u32,
    ) -> Vec<Slot> {
        let anew = (missed.marks.len() as u32, (AccountId(0), Firing::START));
        let (older_marks, from) = missed.search.take().unwrap_or(anew);
        let (ranges, mut found) = (missed.ranges(), Vec::new());
        for (place @ (_, firing), slot) in self.waiting.by_account(market, from) {
            if work == 0 {
                missed.search = Some((older_marks, place));
                return found;
            }
            let first = missed.first_after(firing.order_id());
            let is_reached =
                |from: usize| ranges.get(from).is_some_and(|it| firing.waits_within(*it));
            let was_missed = is_reached(first)
                && self
                    .first_mark_while_open(slot, missed)
                    .is_some_and(|it| is_reached(it.max(first)));
            found.extend(was_missed.then_some(slot));
            work = work.saturating_sub(if was_missed { LATE_DUE_COST } else { 1 });
        }
        missed.marks.drain(..older_marks as usize);
        missed.forgotten += u64::from(older_marks);
        found
    }

    /// The place of the first mark that can have reached an order. None reaches an exit with nothing to close.
    fn first_mark_while_open(&self, slot: Slot, missed: &MissedMarks) -> Option<usize> {
        let order = self.books.get(slot);
        let Some(bracket) = self.shards[&order].bracket_with_exit(&order) else { return Some(0) };
        let first = bracket.marks_missed_before.saturating_sub(missed.forgotten);
        (bracket.open > Lots::ZERO).then_some(first as usize)
    }
}
