//! The client ids that the venue chooses for wallets' orders. See `docs/traders/native-api.md`.
//!
//! They lie between 2^52 and 2^53, so JavaScript reads them exactly. That range is a ring of *runs* of 1,024. No order
//! gets the last places of a run, which gateways use where they need an id that no order has.

use crate::{ClientOrderId, HistoryId, OrderId, UpdateSeq};
use serde::{Deserialize, Serialize};

const FIRST: u64 = 1 << 52;
const RUN: u64 = 1_024;
/// The places of a run that orders get.
const USED: u64 = 1_000;
/// A prime, so that the round numbers after a restore do not fall on earlier ones.
const RUNS: u64 = (1 << 42) - 11;
const IDS: u64 = RUNS * USED;

impl ClientOrderId {
    /// In an address's request, asks the venue to choose a new order's id, or a ladder's first.
    pub const TO_BE_NUMBERED: Self = Self(u64::MAX);

    /// The id that rules 4 to 6 give to the order at place `at` of a request that began to run when update `due`
    /// was its account's next.
    pub fn numbered(due: UpdateSeq, at: usize) -> Self {
        Self(FIRST + due.0 % RUNS * RUN + at as u64)
    }

    /// Whether it is one that the venue gives out. Such an id names one order of its account, for good.
    pub fn is_numbered(self) -> bool {
        self.0 / FIRST == 1
    }

    /// Whether rules 4 to 6 gave it out after this update of its account. It may miss one that came
    /// before a restore, or billions of updates earlier.
    pub fn was_numbered_after(self, update: UpdateSeq) -> bool {
        let due = self.0 % FIRST / RUN;
        (1..1 << 32).contains(&((due + RUNS - update.0 % RUNS) % RUNS))
    }

    /// The one that the venue gives out after this one of its own.
    pub fn next_numbered(self) -> Option<Self> {
        self.in_ring().map(|place| Self::at(place + 1))
    }

    #[inline(always)]
    fn at(place: u64) -> Self {
        Self(FIRST + place / USED % RUNS * RUN + place % USED)
    }

    fn in_ring(self) -> Option<u64> {
        let (run, place) = (self.0 % FIRST / RUN, self.0 % RUN);
        (self.is_numbered() && place < USED).then_some(run * USED + place)
    }
}

/// Gives each order id a client id of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderNames {
    first_run: u64,
}

impl OrderNames {
    /// Names that keep clear of those which rules 4 to 6 have given out, on a venue with these restores.
    ///
    /// Each history's took one run for each update of an account, from the run of its floor on. So these begin a quarter
    /// of the way into the widest gap between floors.
    pub fn after(restores: impl Iterator<Item = HistoryId>) -> Self {
        let mut floors = Vec::from_iter(restores.map(|it| it.floor() % RUNS).chain([0, RUNS]));
        floors.sort_unstable();
        let gaps = floors.windows(2).map(|pair| (pair[1] - pair[0], pair[0]));
        let (width, start) = gaps.max().expect("the ring has a gap");
        Self { first_run: start + width / 4 }
    }

    /// The name of the order that gets this id on arrival.
    #[inline(always)]
    pub fn of(self, order: OrderId) -> ClientOrderId {
        ClientOrderId::at(self.first_run * USED + order.0)
    }

    /// The order id that has or would have this name.
    pub fn order_of(self, name: ClientOrderId) -> Option<OrderId> {
        Some(OrderId((name.in_ring()? + IDS - self.first_run * USED) % IDS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BOUND_MARK, Millis};

    #[test]
    fn names_follow_each_other_and_spare_the_gateways_marks() {
        let names = OrderNames { first_run: RUNS - 2 };
        for order in (0..5_000).map(OrderId) {
            let name = names.of(order);
            assert!(name.is_numbered() && name.0 % RUN < BOUND_MARK);
            assert_eq!(names.order_of(name), Some(order));
            assert_eq!(name.next_numbered(), Some(names.of(OrderId(order.0 + 1))));
        }
    }

    #[test]
    fn no_older_id_is_the_name_of_any_order_for_years() {
        const TEN_YEARS_AT_THE_PEAK: u64 = 300_000 * 86_400 * 3_650;
        let restored =
            |nth: u64| HistoryId::at(Millis(1_800_000_000_000 + nth * nth * 987_654_321));
        for restores in 0..20 {
            let names = OrderNames::after((0..restores).map(restored));
            for floor in (0..restores).map(|it| restored(it).floor()).chain([0]) {
                for updates in [1, 1_000, 10_000_000_000] {
                    let older = ClientOrderId::numbered(UpdateSeq(floor + updates), 7);
                    assert!(names.order_of(older).unwrap().0 > TEN_YEARS_AT_THE_PEAK);
                }
            }
        }
    }
}
