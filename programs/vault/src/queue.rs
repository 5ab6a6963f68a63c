//! The queue of redemptions: numbered places, of which those that were given up stay empty.

use borsh::{BorshDeserialize, BorshSerialize};
use core::ops::Range;
use kestrel_program::{AccountId, storage::Map};

const PLACES: Map<u64, Request> = Map::new(b'q');

/// How many places one call looks at.
const PLACES_SEEN_MAX: u64 = 2_000;

/// A holder, and the shares that it wants redeemed.
pub type Request = (AccountId, i128);

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Queue {
    front: u64,
    back: u64,
    waiting: u32,
    /// When the front request got there.
    moved_at: u64,
}

impl Queue {
    pub fn waiting(&self) -> u32 {
        self.waiting
    }

    pub fn moved_at(&self) -> u64 {
        self.moved_at
    }

    pub fn push(&mut self, request: Request, time: u64) {
        if self.waiting == 0 {
            (self.front, self.moved_at) = (self.back, time);
        }
        PLACES.set(&self.back, &request);
        self.back += 1;
        self.waiting += 1;
    }

    /// The front request. After a long run of empty places it gives none, having moved past them.
    pub fn pop(&mut self, time: u64) -> Option<Request> {
        for place in self.places(0) {
            self.front = place + 1;
            if let Some(request) = PLACES.get(&place) {
                PLACES.remove(&place);
                self.waiting -= 1;
                self.moved_at = time;
                return Some(request);
            }
        }
        None
    }

    pub fn shares_of(&self, holder: AccountId) -> i128 {
        self.requests_of(holder, 0).map(|(_, shares)| shares).sum()
    }

    /// Removes a holder's requests, and gives their shares.
    pub fn leave(&mut self, holder: AccountId, skip: u64) -> i128 {
        let mut left = 0;
        for (place, shares) in self.requests_of(holder, skip) {
            PLACES.remove(&place);
            self.waiting -= 1;
            left += shares;
        }
        left
    }

    fn requests_of(
        &self,
        holder: AccountId,
        skip: u64,
    ) -> impl Iterator<Item = (u64, i128)> + use<> {
        let own = move |place| Some((place, PLACES.get(&place).filter(|it| it.0 == holder)?.1));
        self.places(skip).filter_map(own)
    }

    fn places(&self, skip: u64) -> Range<u64> {
        let start = self.front.saturating_add(skip);
        start..self.back.min(start.saturating_add(PLACES_SEEN_MAX))
    }
}
