//! Price-time order books for all markets, and the containers that they are built from.
//!
//! The books store and order; they know nothing of money or of who may trade. Every operation
//! takes constant time however many orders rest, growth included, and has a prefetch to match.
//! Slot numbers and hash seeds differ between replicas, so no result may depend on them.

mod arena;
mod books;
mod delay;
mod index;
mod ladder;
mod levels;
mod nodes;
mod order;
mod pages;

pub use arena::{Arena, prefetch, prefetch_line};
pub use books::{Books, ORDERS_MAX, bulk};
pub use delay::{Delay, HINT_DISTANCE};
pub use index::{Hash, Index};
pub use order::{Chain, Flags, Place, Resting, Slot};
