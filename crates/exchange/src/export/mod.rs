//! The state as others see it: answers to queries, records, and the view that programs read.

mod changes;
mod load;
mod queries;
mod records;
mod view;

pub use changes::Changes;
pub use load::BadRecord;
pub use queries::Money;
pub use records::TABLES;
pub use view::{Mirror, VIEW_DEPTH, View};
