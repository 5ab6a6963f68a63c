//! What a run measures, and the report that is made of it.

mod report;
mod tally;
mod text;
mod waits;

pub use report::*;
pub use tally::*;
pub use text::{show_counts, show_ms};
pub use waits::Waits;
