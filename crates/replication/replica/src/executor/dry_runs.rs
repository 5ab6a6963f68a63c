//! Rations dry runs, which pay no fee but end on the matching thread.
//!
//! It counts their gas and not their time, so that the two replicas that answer one mostly agree.

use kestrel_types::{AccountId, Gas};
use std::{collections::BTreeMap, time::Duration};

/// Dry runs that are being computed, in all and for one customer. A customer's first has more places.
const FIRSTS_COMPUTING_MAX: usize = 64;
const COMPUTING_MAX: usize = 8;
const CUSTOMERS_COMPUTING_MAX: usize = 4;
/// The nanoseconds that one gas must be worked off for: a fiftieth of the thread for each customer,
/// and a tenth for all.
const CUSTOMERS_PACE: u64 = 50;
const VENUES_PACE: u64 = 10;
/// Many customers share the venue's pace, and leave a sixth of it to those who come next.
const SHARED_PACE: u64 = 12;
/// How far ahead of that pace they may get.
const BURST: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct DryRuns {
    computing: Vec<AccountId>,
    /// When the gas used so far will have been worked off.
    customers: BTreeMap<AccountId, Duration>,
    venue: Duration,
}

impl DryRuns {
    /// Starts one, if its customer may.
    pub fn begin(&mut self, customer: AccountId, now: Duration) -> bool {
        let own = self.computing.iter().filter(|it| **it == customer).count();
        let may = self.computing.len()
            < if own == 0 { FIRSTS_COMPUTING_MAX } else { COMPUTING_MAX }
            && own < CUSTOMERS_COMPUTING_MAX
            && self.may_finish(customer, now);
        self.computing.extend(may.then_some(customer));
        may
    }

    pub fn computed(&mut self, customer: AccountId) {
        let place = self.computing.iter().position(|it| *it == customer);
        self.computing.swap_remove(place.expect("it was begun"));
    }

    pub fn may_finish(&self, customer: AccountId, now: Duration) -> bool {
        match self.customers.get(&customer).filter(|own| **own > now + BURST / 10) {
            Some(own) => self.venue.max(*own) <= now + BURST,
            None => self.venue <= now + 4 * BURST,
        }
    }

    pub fn charge(&mut self, customer: AccountId, gas: Gas, now: Duration) {
        self.customers.retain(|_, until| *until > now);
        let pace = CUSTOMERS_PACE.max(SHARED_PACE * self.customers.len() as u64);
        *self.customers.entry(customer).or_insert(now) += Duration::from_nanos(gas.0 * pace);
        self.venue = self.venue.max(now) + Duration::from_nanos(gas.0 * VENUES_PACE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each customer tries a dry run of its gas every millisecond for 100 s. Gives what each got.
    fn flood(customers: &[u64]) -> Vec<u64> {
        let (mut runs, mut got) = (DryRuns::default(), vec![0; customers.len()]);
        for now in (0..100_000).map(Duration::from_millis) {
            for (id, gas) in (0..).zip(customers) {
                if runs.begin(AccountId(id), now) {
                    runs.computed(AccountId(id));
                    runs.charge(AccountId(id), Gas(*gas), now);
                    got[id as usize] += gas;
                }
            }
        }
        got
    }

    #[test]
    fn a_flood_gets_its_share_of_the_thread_and_turns_no_light_user_away() {
        let got = flood(&[10_000_000, 10_000]);
        assert!((2_000_000_000..2_050_000_000).contains(&got[0]), "{got:?}");
        assert_eq!(got[1], 100_000 * 10_000);
        let all: u64 = flood(&[10_000_000; 20]).iter().sum();
        assert!((8_500_000_000..8_700_000_000).contains(&all), "{all}");
    }

    #[test]
    fn nor_do_many_floods_together() {
        for floods in [6, 30] {
            let got = flood(&[vec![10_000_000; floods], vec![1_000]].concat());
            assert_eq!(got[floods], 100_000 * 1_000, "{floods}");
        }
    }

    #[test]
    fn one_customer_cannot_take_every_place() {
        let mut runs = DryRuns::default();
        let begun = (0..100).filter(|_| runs.begin(AccountId(1), Duration::ZERO)).count();
        assert_eq!(begun, CUSTOMERS_COMPUTING_MAX);
        (0..100).for_each(|at| _ = runs.begin(AccountId(2 + at % 6), Duration::ZERO));
        assert!(runs.begin(AccountId(9), Duration::ZERO));
    }
}
