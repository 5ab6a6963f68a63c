//! The stakes that a walk over an account visits.
//!
//! A stake is *held* while it has an order or a position with a record. Only those are part of the
//! state, so only they can be charged for, and the others must cost next to no time.

use super::{StakeId, Stakes};
use kestrel_book::prefetch_line;
use kestrel_types::MarketId;

/// An account's held stakes and a few that were, in market order.
#[derive(Clone, Default)]
pub struct StakeList {
    entries: Vec<(MarketId, StakeId)>,
    held: usize,
}

impl StakeList {
    #[inline]
    pub fn entries(&self) -> &[(MarketId, StakeId)] {
        &self.entries
    }

    pub fn held(&self) -> usize {
        self.held
    }

    /// Starts to load what listing one more stake touches.
    #[inline(never)]
    pub fn expect_listing(&self) {
        const PER_LINE: usize = 8;
        let lines = (0..self.entries.len() + PER_LINE).step_by(PER_LINE).take(32);
        lines.for_each(|at| prefetch_line(self.entries.as_ptr().wrapping_add(at).cast()));
    }

    /// Notes that one of the account's stakes has come to be held, or has ceased to be.
    #[inline]
    pub fn refile(&mut self, stakes: &mut Stakes, id: StakeId, is_held: bool) {
        stakes.set_held(id, is_held);
        if is_held {
            self.held += 1;
            if !stakes.set_listed(id, true) {
                let market = stakes.key(id).1;
                let at = self.entries.partition_point(|&(other, _)| other < market);
                self.entries.insert(at, (market, id));
            }
        } else {
            self.held -= 1;
            // The slack spares a maker that cancels and quotes again, and spreads the cost of this.
            if self.entries.len() > self.held + self.held / 4 + 8 {
                self.entries.retain(|&(_, id)| {
                    let is_held = stakes.is_held(id);
                    stakes.set_listed(id, is_held);
                    is_held
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_types::AccountId;
    use rand::{Rng, SeedableRng};

    #[test]
    fn it_has_every_held_stake_in_order_and_few_others() {
        let (mut stakes, mut list) = (Stakes::default(), StakeList::default());
        let ids: Vec<_> = (0..250).rev().map(|at| stakes.add(AccountId(1), MarketId(at))).collect();
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for step in 0..20_000 {
            let id = ids[random.random_range(0..ids.len())];
            let is_held = random.random_bool([0.9, 0.0, 0.5, 0.1][step / 2_500 % 4]);
            if is_held != stakes.is_held(id) {
                list.refile(&mut stakes, id, is_held);
            }
            let is_held = |id: &StakeId| stakes.is_held(*id);
            let held: Vec<_> = ids.iter().copied().rev().filter(is_held).collect();
            assert!(list.entries().iter().map(|it| it.1).filter(is_held).eq(held.iter().copied()));
            assert_eq!(list.held(), held.len());
            assert!(list.entries().len() <= held.len() * 5 / 4 + 8);
        }
    }
}
