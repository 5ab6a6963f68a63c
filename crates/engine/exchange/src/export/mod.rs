//! The state as others see it: answers to queries, records, and the view that programs read.

mod apply;
mod appraiser;
mod census;
mod changes;
mod contexts;
mod liquidation_price;
mod mirror;
mod orders;
mod queries;
mod records;
mod view;

pub use apply::BadRecord;
pub use appraiser::Appraiser;
pub use changes::Changes;
pub use liquidation_price::value_at_liquidation;
pub use mirror::Mirror;
pub use queries::Money;
pub use records::TABLES;
pub(crate) use records::{Value, Versioned};
pub use view::{VIEW_DEPTH, View};
