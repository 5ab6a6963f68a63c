//! What the stages hand each other while they run a piece of a block. It is empty between pieces, but for
//! what the last one declined.

use super::{Fences, HeldOrder};
use crate::Outcome;
use foldhash::HashMap;
use kestrel_book::{BOOK_GROUPS, Command, Crossing, Resting, Sharded, Slot};
use kestrel_types::*;

#[derive(Default)]
pub struct Piece {
    pub terms: PieceTerms,
    /// By market, unless it needs none.
    pub fences: Vec<Fences>,
    /// Whether the last one had an order that its book could refuse. Replaces alone do not show that.
    pub had_refusable: bool,
    /// The last order id after it.
    pub end: OrderId,
    pub shards: Sharded<Accepted>,
    pub groups: [GroupQueue; BOOK_GROUPS],
    pub commands: Sharded<Commands>,
    /// Those of accounts that have gone on after a parked operation.
    pub resumed: Commands,
    /// From the first early filing on, the held orders whose places are yet to come, newest first.
    pub held: Vec<HeldOrder>,
    pub has_filed: bool,
    /// The held orders that join the block's at the next filing.
    pub due: Vec<HeldOrder>,
    /// One bit for each shard that has left something to gather.
    pub ungathered: u32,
    /// How often the books have been filed for a parked operation, in all pieces.
    pub early_filings: u64,
}

/// What every shard knows of the piece.
#[derive(Clone, Copy, Default)]
pub struct PieceTerms {
    /// Later orders have yet to meet their books.
    pub filed: OrderId,
    /// No order up to this one is held.
    pub unheld: OrderId,
    /// Whether the block's removals surely suffice for all its cancel-alls.
    pub may_sweep: bool,
}

/// For each group of books, in log order.
#[derive(Default)]
#[repr(align(128))]
pub struct Commands(pub [Vec<Command>; BOOK_GROUPS]);

/// What else one shard's operations have left to do.
#[derive(Default)]
#[repr(align(128))]
pub struct Accepted {
    /// The slots of removed orders, which their books still need.
    pub removed: Vec<Slot>,
    /// The orders that it took to rest, and that their books have held.
    pub crossed: Vec<Slot>,
    pub more_orders: isize,
    pub held: Vec<HeldOrder>,
    /// The held orders that it has made smaller.
    pub shrunk: Vec<OrderId>,
    /// How many orders cancel-alls have removed.
    pub swept: u32,
    /// The orders that have come to wait for a trigger, or have ceased to.
    pub triggers: Vec<(Resting, Trigger, Option<Slot>)>,
    /// The accounts with *unconfirmed* orders, which their books may yet refuse, or with margin set aside.
    pub unconfirmed: HashMap<AccountId, Reserve>,
    /// What unconfirmed replaces have removed, by the place of their results.
    pub originals: Vec<(u32, Option<Original>)>,
    /// The cancels of unconfirmed orders, with the place of their results.
    pub cancels: HashMap<OrderId, (usize, OrderRef)>,
    /// The events that follow the results of unconfirmed orders, once those are known.
    pub declined: Vec<(usize, Event)>,
    /// The mass quotes that have parked their accounts half way, each with the last order id that it has used up.
    pub begun_ladders: HashMap<AccountId, (Plan, OrderId)>,
}

/// The changes of a mass quote.
pub struct Plan {
    /// How many orders stay as they are.
    pub kept: u16,
    pub changes: Vec<Op>,
    /// The changes before this one free margin, and each of the others uses up an order id.
    pub additions_from: usize,
    /// How many have been made, and what has come of those.
    pub done: usize,
    pub outcome: Outcome,
}

/// The most that an account would have open again, were all its unconfirmed replaces refused. The margin includes what
/// has been [set aside](crate::Accepting::set_aside).
#[derive(Clone, Copy, Default)]
pub struct Reserve {
    pub lots: i64,
    pub margin: Atoms,
}

#[derive(Clone, Copy)]
pub struct Original {
    pub slot: Slot,
    pub order: Resting,
}

/// The commands for one group of books, in log order.
#[derive(Default)]
#[repr(align(128))]
pub struct GroupQueue {
    pub commands: Vec<Command>,
    /// How many of them have run, once the shards' have been merged.
    pub done: Option<usize>,
    pub crossings: Vec<Crossing>,
}
