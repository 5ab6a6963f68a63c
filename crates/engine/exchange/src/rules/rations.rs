//! What each customer has had of a budget for triggers, through closes that have run out of it in a row.

use crate::Engine;
use crate::export::Versioned;
use crate::limits::CUSTOMER_WORK;
use crate::state::{ALL_MARKETS, Phase, VenueTable};
use kestrel_types::AccountId;

impl Engine {
    fn carried_table(&mut self, tally: Phase) -> &mut VenueTable<Versioned<u32>> {
        if tally == Phase::Unfinished { &mut self.finishing_work } else { &mut self.firing_work }
    }

    fn carried(&mut self, customer: AccountId, tally: Phase) -> u32 {
        self.carried_table(tally).get(&(customer, ALL_MARKETS)).map_or(0, |it| it.0)
    }

    /// Has this block's counts run on.
    pub(super) fn carry_rations(&mut self, tally: Phase) {
        for (customer, used) in self.block.work.take_customers(tally) {
            let all = self.carried(customer, tally).saturating_add(used);
            self.carried_table(tally).set((customer, ALL_MARKETS), Versioned::stored(all));
        }
    }

    pub(super) fn forget_rations(&mut self, tally: Phase) {
        self.block.work.take_customers(tally);
        let carried = self.carried_table(tally);
        while let Some(&key) = carried.keys().next() {
            carried.set(key, None);
        }
    }

    /// Whether a customer has had its part, so that an order of its gives way to others'.
    pub(super) fn passes_over(&mut self, customer: AccountId, tally: Phase) -> bool {
        let carried = if tally == Phase::Due { 0 } else { self.carried(customer, tally) };
        let used = carried.saturating_add(self.block.work.used_by(tally, customer));
        let passing =
            if tally == Phase::Unfinished { Phase::PassingUnfinished } else { Phase::Passing };
        used >= CUSTOMER_WORK && self.block.work.take(passing)
    }
}
