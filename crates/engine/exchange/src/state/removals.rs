//! What the shards hand on while they [remove many orders](crate::rules) side by side. It is empty otherwise.

use super::{Commands, StakeId, StakeKey};
use crate::Output;
use kestrel_book::{Resting, Slot};
use kestrel_types::*;

/// One shard's part.
#[derive(Default)]
#[repr(align(128))]
pub struct Removals {
    /// What it could do, in the order of the accounts.
    pub batches: Vec<Batch>,
    /// The orders of all those, in the same order.
    pub slots: Vec<Slot>,
    /// Whether it has listed all that it has.
    pub is_complete: bool,
    /// How many of the batches are to be done.
    pub chosen: usize,

    pub out: Output,
    pub commands: Commands,
    /// The slots of the removed orders, which their books still need.
    pub freed: Vec<Slot>,
    /// Those of them that waited for a trigger.
    pub triggers: Vec<(Resting, Trigger)>,
    /// The isolated stakes that have lost an order.
    pub vacated: Vec<StakeId>,
}

/// Some of one stake's orders.
#[derive(Clone, Copy)]
pub struct Batch {
    pub key: StakeKey,
    pub stake: StakeId,
    /// How many slots it has.
    pub orders: u32,
    /// Whether the stake has later orders that are meant too.
    pub has_more: bool,
    /// For a trim, why the quotes of each side go, if they do.
    pub reasons: [Option<RemoveReason>; 2],
}
