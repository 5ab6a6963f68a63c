//! The queue of redemptions: numbered places, of which those that were given up stay empty.

use core::ops::Range;
use kestrel_program::script::{Bool, Map, Num, rarely, require};
use kestrel_program::{AccountId, storage, values};

const PLACES: Map<Request> = Map::new(b'q');
/// The same, for the loops that look through it.
const PLAIN_PLACES: storage::Map<u64, (i128, i128)> = storage::Map::new(b'q');

/// The place after each holder's last small request.
const AFTER_SMALL: Map<Num> = Map::new(b'c');

/// How many places one call looks at.
pub const PLACES_SEEN_MAX: u64 = 2_000;

values! {
    /// A holder, and the shares that it wants redeemed.
    pub struct Request {
        /// The holder's number, negated if the fund does not count the shares as set aside.
        pub owner: Num,
        pub shares: Num,
    }

    pub struct Queue {
        back: Num,
        pub waiting: Num,
        front: Num,
        /// When the front request got there.
        pub moved_at: Num,
    }
}

impl Request {
    /// For shares that go straight from a deposit into the queue, which saves two writes.
    pub fn uncounted(holder: AccountId, shares: Num) -> Self {
        Self { owner: (-i64::from(holder)).into(), shares }
    }

    pub fn holder(self) -> Num {
        self.owner.max(Num::from(0) - self.owner)
    }

    pub fn is_counted(self) -> Bool {
        self.owner.above(0)
    }
}

impl Queue {
    pub fn push(&mut self, request: Request, time: u64) {
        let is_empty = self.waiting.equals(0);
        self.front = is_empty.select(self.back, self.front);
        self.moved_at = is_empty.select(time, self.moved_at);
        PLACES.set(self.back.u64(), request);
        self.back += 1;
        self.waiting += 1;
    }

    /// Call it before pushing a small request. A holder gets one at a time.
    pub fn admit_small(&self, holder: AccountId) {
        let is_past = self.waiting.equals(0) | AFTER_SMALL.get(holder).at_most(self.front);
        require(is_past, "a small request of the sender's has yet to have its turn");
        AFTER_SMALL.set(holder, self.back + 1);
    }

    /// The front request. After `places_max` empty places it gives none, having moved past them.
    pub fn pop(&mut self, time: u64, places_max: u64) -> Option<Request> {
        let mut request = PLACES.get(self.front.u64());
        if rarely(request.shares.equals(0)) {
            let places = self.places(0, places_max);
            let found = places.clone().find(|place| PLAIN_PLACES.get(place).is_some());
            self.front = found.unwrap_or(places.end).into();
            request = PLACES.get(found?);
        }
        PLACES.remove(self.front.u64());
        self.front += 1;
        self.waiting -= 1;
        self.moved_at = time.into();
        Some(request)
    }

    pub fn shares_of(&self, holder: AccountId) -> i128 {
        self.requests_of(holder, 0).map(|(_, (_, shares))| shares).sum()
    }

    /// Removes a holder's requests, and gives their shares, and those of them that were counted.
    pub fn leave(&mut self, holder: AccountId, skip: u64) -> (i128, i128) {
        let (mut count, mut left, mut counted) = (0, 0, 0);
        for (place, (owner, shares)) in self.requests_of(holder, skip) {
            PLAIN_PLACES.remove(&place);
            count += 1;
            left += shares;
            counted += if owner > 0 { shares } else { 0 };
        }
        self.waiting -= count;
        (left, counted)
    }

    fn requests_of(
        &self,
        holder: AccountId,
        skip: u64,
    ) -> impl Iterator<Item = (u64, (i128, i128))> + use<> {
        let own = move |place| {
            Some((place, PLAIN_PLACES.get(&place).filter(|it| it.0.abs() == holder.into())?))
        };
        self.places(skip, PLACES_SEEN_MAX).filter_map(own)
    }

    fn places(&self, skip: u64, count: u64) -> Range<u64> {
        let start = (self.front.get() as u64).saturating_add(skip);
        start..(self.back.get() as u64).min(start.saturating_add(count))
    }
}
