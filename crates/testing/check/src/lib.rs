//! Checks what clients sent and got against Kestrel's promises. It shares no logic with the venue.
//!
//! Give each thread of clients a [`Checker`] and show it every [`Record`]. It judges each
//! account's own story at once. What needs several observers, such as the two sides of a trade,
//! goes into a [`Summary`]; merge those and finish with a [`Verdict`].
//!
//! ```
//! use kestrel_check::{Checker, Record, Rule};
//! use kestrel_types::*;
//!
//! let summaries = [1, 2].map(|node| {
//!     let mut checker = Checker::default();
//!     let (boundary, hash) = (Boundary(1), StateHash(node.into()));
//!     checker.observe(Millis(0), Record::Hash { node: NodeId(node), boundary, hash });
//!     checker.into_summary()
//! });
//! let [mut all, other] = summaries;
//! all.merge(other);
//! assert!(all.finish().broke(Rule::Hash));
//! ```

mod account;
mod brackets;
mod checker;
mod command;
mod cursor;
mod history;
mod orders;
mod payouts;
mod proposals;
mod record;
mod reference;
mod references;
mod renumbering;
mod replay;
mod requests;
mod socket;
mod summary;
mod told;
mod verdict;

pub use checker::Checker;
pub use command::{CheckArgs, run};
pub use history::{HistoryError, HistoryWriter, read_history};
pub use record::Record;
pub use reference::{Reference, output_of};
pub use replay::{Incomplete, Replay};
pub use socket::{FillRow, OnSocket, OrderRow, OrderState, Status, Statuses, TICK_PARTS, Wallets};
pub use summary::Summary;
pub use verdict::{Coverage, Rule, Verdict, Violation};
