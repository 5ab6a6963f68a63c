//! What a plan has spent of the bounds on a block, and how much of that may come to nothing.
//!
//! Planning past those bounds is in vain, unless the plans before are wrong. So one customer's heavy guesses fill
//! only a share of each. Once the plan looks full, that customer's calls are passed over, and others' are planned.

use crate::block::{BLOCK_CALLS_MAX, GAS_PER_CALL_MAX, RECEIPT_BYTES_MAX, gas_max};
use foldhash::HashMap;
use kestrel_types::AccountId;

/// Planning stops once its traces and parked runs hold this much: enough for a full block of
/// calls, half of which park.
const PLAN_BYTES_MAX: usize = BLOCK_CALLS_MAX * (16 << 10);
/// Gaps are planned up to this much.
const GAPS_BYTES_MAX: usize = PLAN_BYTES_MAX / 4 * 5;
/// A row's memory counts only once it is over, so it ends at this much.
pub(super) const ROW_BYTES_MAX: usize = 4 << 20;
/// A customer's share is one in so many.
const SHARES: u64 = 16;
/// No number of calls that are within this reaches a bound.
const LIGHT: Cost = [GAS_PER_CALL_MAX.0, (RECEIPT_BYTES_MAX / BLOCK_CALLS_MAX) as u64];

/// Gas, and the bytes of receipts.
pub(super) type Cost = [u64; 2];
pub(super) const GAS: usize = 0;
pub(super) const RECEIPTS: usize = 1;

#[derive(Default)]
pub(super) struct Budget {
    /// The memory of the calls that are adopted, or wait to be.
    pub bytes: usize,
    /// The receipts of those too, and the gas of the adopted ones.
    pub spent: Cost,
    /// Each customer's part of that in heavy calls which have guessed.
    guessed: HashMap<AccountId, Cost>,
    /// What those have beyond their shares, together.
    excess: Cost,
}

fn bounds(calls: usize) -> Cost {
    [gas_max(calls).0, RECEIPT_BYTES_MAX as u64]
}

fn reaches(cost: Cost, bounds: Cost) -> bool {
    cost.into_iter().zip(bounds).any(|(cost, bound)| cost >= bound)
}

fn share() -> Cost {
    bounds(0).map(|it| it / SHARES)
}

impl Budget {
    /// Notes that what an adopted call has spent rests on a guess.
    pub fn note_guess(&mut self, customer: AccountId, cost: Cost) {
        if reaches(cost, LIGHT) {
            let own = self.guessed.entry(customer).or_default();
            for (kind, share) in share().into_iter().enumerate() {
                self.excess[kind] += (own[kind] + cost[kind]).saturating_sub(own[kind].max(share));
                own[kind] += cost[kind];
            }
        }
    }

    /// Whether so many calls fill a block, if their plans are right.
    pub fn looks_full(&self, calls: usize) -> bool {
        self.bytes >= PLAN_BYTES_MAX || reaches(self.spent, bounds(calls))
    }

    /// Whether it is not worth planning any call after those.
    pub fn is_full(&self, calls: usize) -> bool {
        let likely = [GAS, RECEIPTS].map(|kind| self.spent[kind] - self.excess[kind]);
        self.bytes >= PLAN_BYTES_MAX
            || reaches(likely, bounds(calls))
            || reaches(self.spent, bounds(calls).map(|it| 2 * it))
    }

    /// Whether not even the gaps among them are.
    pub fn is_overdrawn(&self, calls: usize) -> bool {
        self.bytes >= GAPS_BYTES_MAX || self.spent[GAS] >= 2 * gas_max(calls).0
    }

    pub fn has_used_share(&self, customer: AccountId) -> bool {
        self.guessed.get(&customer).is_some_and(|it| reaches(*it, share()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn not_even_a_gap_is_planned_once_memory_is_well_past_its_bound() {
        let after = |bytes| Budget { bytes, ..Budget::default() };
        assert!(after(PLAN_BYTES_MAX).is_full(1_000) && !after(PLAN_BYTES_MAX).is_overdrawn(1_000));
        assert!(after(PLAN_BYTES_MAX * 5 / 4).is_overdrawn(1_000));
    }
}
