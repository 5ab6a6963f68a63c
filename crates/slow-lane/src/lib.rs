//! The slow lane: the call queue, programs' state, and the planning and settling of slow blocks.
//!
//! `docs/cross-lane.md` has the rules. Settling alone decides every result: it answers each host
//! call from the real state. A [`Plan`] only saves it the computing between those host calls, and
//! is used only as far as the answers that it assumed turn out to be the real ones.

mod actions;
mod block;
mod draft;
mod host;
mod lane;
mod output;
mod plan;
mod programs;
mod queue;
mod risk;
mod settle;
mod snapshot;
mod storage;
mod touched;
mod trace;
mod viewers;

pub use lane::{BlockWork, Changes, DryRun, SealedBlock, SlowLane, TABLES};
pub use output::{BlockOutput, Digest, Payout};
pub use plan::Plan;
pub use settle::Allowance;
pub use snapshot::ViewSource;

/// Starts to load a value, or the start of a large one.
fn prefetch<T: ?Sized>(value: &T) {
    let (start, size) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value).min(512));
    let lines = (0..size).step_by(64).chain([size.saturating_sub(1)]);
    lines.for_each(|offset| kestrel_exchange::prefetch_line(start.wrapping_add(offset)));
}

/// A monotonic clock, used only to report what slow blocks cost.
pub type Stopwatch = fn() -> std::time::Duration;
