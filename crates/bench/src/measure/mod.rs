//! What a run measures, and the report that is made of it.

mod report;
mod tally;
mod waits;

pub use report::*;
pub use tally::*;
pub use waits::Waits;
