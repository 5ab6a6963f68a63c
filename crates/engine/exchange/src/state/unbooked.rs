//! The fills that have been matched, and that their accounts have yet to book.
//!
//! Nothing here outlives the matching that made it, so it is in no journal and no record.

use super::{Deal, Party, StakeId};
use crate::Boxes;
use foldhash::HashMap;
use kestrel_book::{Arena, Sharded, Slot};
use kestrel_types::*;
use std::num::NonZeroU32;

/// A booking's place in its shard's list, from 1.
pub type BookingId = NonZeroU32;

#[derive(Default)]
pub struct Unbooked {
    pub shards: Sharded<Bookings>,
    /// What the matching thread has booked itself, and what each shard has.
    pub done: Booked,
    pub done_by: Sharded<Booked>,
    /// One bit for each shard that has takers.
    pub busy: u32,
    /// Set while many takers match in a row, so that makers' fills may wait. None of that is ever undone.
    pub is_lazy: bool,
    /// Whether any book has to catch up with its trail.
    pub has_taken_trails: bool,
    /// How many bookings have been listed, and the sum of the lots that have traded.
    pub listed: usize,
    pub lots: Lots,
    /// The makers whose orders have had the exact checks while matching was lazy, for the waterfall.
    pub met_exactly: Vec<AccountId>,
    /// For makers with a loss limit, the least that is left of it after some booking of theirs.
    pub loss_rooms: HashMap<AccountId, (Option<BookingId>, Atoms)>,
    pub counts: MatchCounts,
    /// See [`crate::Engine::ignore_bounds`].
    pub ignores_bounds: bool,
}

/// How the work of matching has been done so far. It differs between replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MatchCounts {
    /// The resting orders that needed the exact checks.
    pub exact: u64,
    /// The trades that passed by their accounts' bounds.
    pub by_bounds: u64,
    /// The work of a shard or a group of books that the matching thread had to do itself, while matching was lazy.
    pub caught_up: u64,
}

/// One shard's.
#[repr(align(128))]
pub struct Bookings {
    /// In the order of matching. Those that are done are taken out.
    pub list: Arena<Option<Booking>>,
    /// Each with the start and the end of its fills among the legs.
    pub takers: Arena<(Party, [usize; 2])>,
    pub legs: Arena<Leg>,
}

impl Default for Bookings {
    fn default() -> Self {
        const LIKELY_MAX: usize = 1 << 18;
        let (list, takers, legs) =
            (Arena::new(LIKELY_MAX), Arena::new(LIKELY_MAX), Arena::new(LIKELY_MAX));
        Self { list, takers, legs }
    }
}

#[derive(Clone, Copy)]
pub struct Booking {
    pub account: AccountId,
    pub stake: StakeId,
    /// The account's last before this one.
    pub previous: Option<BookingId>,
    pub step: Step,
}

#[derive(Clone, Copy)]
pub enum Step {
    /// A held order ceases to count, as the turn with this number begins.
    Release { slot: Slot, turn: u32 },
    /// The same, for one that has come to rest with `lots` in that turn. Its slot and its book already show it so.
    Rest { slot: Slot, turn: u32, held: (OrderId, Lots), lots: Lots },
    /// A resting order has filled.
    Make { slot: Slot, fee: Ppm, leg: Leg },
    /// One of the takers has filled.
    Take(usize),
}

/// One party's part in a trade.
#[derive(Clone, Copy)]
pub struct Leg {
    pub deal: Deal,
    pub trade: TradeSeq,
    pub lots_left: Lots,
    /// The place that is kept for its event.
    pub event: u32,
}

/// A payment of funding, with the place of the fill that it goes before.
pub type Payment = (u32, (AccountId, Event));

/// Each with the place that was kept for it.
pub type Fills = Vec<(u32, Box<Fill>)>;

/// What bookings leave for the whole engine.
#[derive(Default)]
#[repr(align(128))]
pub struct Booked {
    pub fills: Fills,
    pub boxes: Boxes,
    pub payments: Vec<Payment>,
    /// The lots of positions, before and after.
    pub sizes: Vec<(MarketId, [i64; 2])>,
    pub funding: Atoms,
    /// The slots of the orders that have filled. Their books may still have them.
    pub freed: Vec<(AccountId, Slot)>,
    /// By turn, the lots and the cost of the position that it found.
    pub found: Vec<(u32, i64, Atoms)>,
}
