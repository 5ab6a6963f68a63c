//! The fast lane: accounts, margin, matching, funding and liquidation, as `docs/trading.md`
//! defines them.
//!
//! - `state` holds the data, and the few primitives that change it. They write the journal and
//!   keep every index and cache in step, so that executing, undoing and loading share one path.
//! - `rules` decides what an operation or a block's close does.
//! - `export` reads the state out: queries, records, and the boundary view for programs.
//!
//! Caches and indexes only save time. No result depends on them, and no record holds them.

mod export;
mod limits;
mod math;
mod rules;
mod state;

pub use export::{Appraiser, BadRecord, Changes, Mirror, Money, TABLES, VIEW_DEPTH, View};
pub use kestrel_book::{HINT_DISTANCE, prefetch_line};
pub use limits::{ACCOUNTS_MAX, AMOUNT_MAX, LOT_VALUE_MAX, MARKETS_MAX, ORDER_LOTS_MAX};
pub use rules::{Liquidated, OutOfWork};
pub use state::{Effect, Exchange, Savepoint};

use kestrel_types::{AccountId, BookLevels, Event, Trade};

/// What execution puts out. The exchange only appends; the caller drains.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Output {
    /// An operation's result comes first, then its consequences for any account.
    pub events: Vec<(AccountId, Event)>,
    /// Trades, in order of execution.
    pub trades: Vec<Trade>,
    /// Book deltas, in market order.
    pub books: Vec<BookLevels>,
}
