//! Puts finished plans on the agenda, in order. Planners do that until settling begins.

use super::{Plan, Work};
use crate::{agenda::*, block::RECEIPT_BYTES_MAX, prefetch};
use std::sync::atomic::Ordering::Relaxed;

/// Settling tries so often to take the agenda, which is longer than listing a usual call takes.
const TRIES_MAX: usize = 2_000;
/// Settling lists a call ahead of its turn only if it has no more stops than this.
const EARLY_STOPS_MAX: usize = 256;

/// Why a call was not listed.
enum Unlisted {
    Unplanned,
    TooLong,
}

impl Plan {
    fn list_next(&self, agenda: &mut Agenda, stops_max: usize) -> Result<(), Unlisted> {
        let index = agenda.calls.len();
        let cell = self.cell(index).filter(|cell| cell.0.standing.is_some());
        let cell = cell.ok_or(Unlisted::Unplanned)?;
        if cell.0.stops.len() > stops_max {
            return Err(Unlisted::TooLong);
        }
        agenda.list(&self.calls()[index], &cell, &self.0.snapshot.storage);
        Ok(())
    }

    /// A planner's part, as far as the block has room for the receipts. If another is at it, that
    /// one looks again in its next step.
    pub(super) fn list_ahead(&self, work: &Work) {
        if let Some(Some(agenda)) = work.agenda.try_lock().as_deref_mut() {
            while self.0.claimed.load(Relaxed) == 0
                && agenda.receipt_bytes < RECEIPT_BYTES_MAX
                && self.list_next(agenda, usize::MAX).is_ok()
            {
                agenda.reserve();
                self.0.listed.store(agenda.calls.len(), Relaxed);
            }
        }
    }

    /// What the planners have listed. If one of them has lost its core while listing, settling
    /// begins a new agenda from the same traces.
    pub(crate) fn take_agenda(&self) -> Agenda {
        self.claim(0);
        let try_to_take = |work: &Work| {
            std::hint::spin_loop();
            work.agenda.try_lock()?.take()
        };
        let work = self.0.work.get();
        work.and_then(|work| (0..TRIES_MAX).find_map(|_| try_to_take(work))).unwrap_or_default()
    }

    /// Settling's part: lists the call at `index`, planned or not, and the planned ones just after it.
    /// False if its plan has more than `stops_max` stops.
    #[inline]
    pub(crate) fn list_through(&self, index: usize, agenda: &mut Agenda, stops_max: usize) -> bool {
        if agenda.calls.len() == index {
            match self.list_next(agenda, stops_max) {
                Ok(()) => {}
                Err(Unlisted::TooLong) => return false,
                Err(Unlisted::Unplanned) => {
                    agenda.list(&self.calls()[index], &<_>::default(), &self.0.snapshot.storage);
                }
            }
        }
        while agenda.calls.len() <= index + CALLS_AHEAD
            && self.list_next(agenda, EARLY_STOPS_MAX).is_ok()
        {
            self.prefetch_traces_after(agenda.calls.len());
        }
        agenda.calls[index].stops().len() <= stops_max
    }

    fn prefetch_traces_after(&self, index: usize) {
        self.0.work.get().and_then(|it| it.cells.get(index + 2)).into_iter().for_each(prefetch);
        if let Some(cell) = self.cell(index + 1) {
            prefetch(&*self.calls()[index + 1]);
            prefetch(&cell.0.stops[..]);
        }
    }

    /// Starts to load the lock of a call's cell, which is at one of its ends.
    #[inline]
    pub(crate) fn prefetch_lock(&self, index: usize) {
        if let Some(cell) = self.0.work.get().and_then(|work| work.cells.get(index)) {
            let addresses = kestrel_vm::addresses(cell);
            [addresses.start, addresses.end - 1]
                .into_iter()
                .for_each(|it| crate::prefetch_bytes(it, 1));
        }
    }
}
