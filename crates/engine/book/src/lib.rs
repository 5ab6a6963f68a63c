//! Price-time order books for all markets, and the containers that they are built from.
//!
//! The books store and order; they know nothing of money or of who may trade. Every operation
//! takes constant time however many orders rest, growth included, and has a prefetch to match.
//!
//! [`Nodes`] stores every live order once. A shard of accounts names its own in [`Orders`], and
//! [`Books`] queues them by price, so the two halves of a change can run on different threads.
//! Slot numbers and hash seeds differ between replicas, so no result may depend on them.

#![cfg_attr(not(test), deny(clippy::disallowed_types, clippy::float_arithmetic))]
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::iter_over_hash_type))]

mod arena;
mod books;
mod extras;
mod index;
mod ladder;
mod levels;
mod node;
mod nodes;
mod order;
mod orders;
mod pages;
mod segments;
mod sharded;

pub use arena::{
    Arena, append, claim, claim_appends, coming_batch, enqueue, prefetch, prefetch_all_of,
    prefetch_line, prefetch_to_write,
};
pub use books::passed::Search;
pub use books::{
    Arrival, BOOK_GROUPS, BookGroup, Books, Front, Likely, ORDERS_MAX, Scouts, Sketch, group_of,
};
pub use books::{Command, Crossing, Filing, IfCrossing, merge};
pub use extras::Extras;
pub use index::{Hash, Index};
pub use levels::Key as LevelKey;
pub use node::{FILLED_MAX, PackedOrder};
pub use nodes::Nodes;
pub use order::{Behind, Chain, Flags, Resting, Slot};
pub use orders::Orders;
pub use sharded::{InShard, SHARDS, ShardId, Sharded, place_in_shard};

/// How many items of a list to load together, or ahead of their use.
pub const HINT_DISTANCE: usize = 32;
