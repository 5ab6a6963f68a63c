//! The fast lane: accounts, margin, matching, funding and liquidation, as `docs/traders/rules.md`
//! defines them.
//!
//! - `state` holds the data, and the few primitives that change it. They write the journal and
//!   keep every index and cache in step, so that executing, undoing and loading share one path.
//! - `rules` decides what an operation or a block's close does. `frozen` does so for the rules of
//!   earlier releases, and `seam` chooses between them.
//! - `export` reads the state out: queries, records, and the boundary view for programs.
//!
//! Caches and indexes only save time. No result depends on them, and no record holds them.

#![cfg_attr(not(test), deny(clippy::disallowed_types, clippy::float_arithmetic))]
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::iter_over_hash_type))]

mod export;
mod foresight;
mod frozen;
mod limits;
mod math;
mod output;
mod rules;
mod seam;
mod state;

pub use export::value_at_liquidation;
pub use export::{Appraiser, BadRecord, Changes, Mirror, Money, TABLES, VIEW_DEPTH, View};
pub use foresight::{Foresight, LookAhead};
pub use kestrel_book::{Arrival, HINT_DISTANCE, prefetch, prefetch_all_of, prefetch_line};
pub use kestrel_book::{InShard, SHARDS, ShardId, Sharded, place_in_shard};
pub use kestrel_book::{claim_appends, enqueue};
pub use limits::{ACCOUNTS_MAX, AMOUNT_MAX, LOT_VALUE_MAX, MARKETS_MAX, ORDER_LOTS_MAX};
pub use math::pro_rata_down;
pub use output::{Boxes, Liquidated, OutOfWork, Outcome, Output};
pub use rules::{Accepting, At, Finishing, Listener, Rebooking, Rungs, Telling, Turns};
pub use seam::Exchange;
pub use state::{Effect, Engine, MatchCounts, RungCounts, Savepoint, TurnCounts, WaterfallCounts};
