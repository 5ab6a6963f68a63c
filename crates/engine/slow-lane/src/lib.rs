//! The slow lane: the call queue, programs' state, and the planning and settling of slow blocks.
//!
//! `docs/programs/reference.md` has the rules. Settling alone decides every result: it answers each host
//! call from the real state. A [`Plan`] only saves it the computing between those host calls, and
//! is used only as far as the answers that it assumed turn out to be the real ones.

#![cfg_attr(not(test), deny(clippy::disallowed_types, clippy::float_arithmetic))]
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::iter_over_hash_type))]

mod account_lists;
mod actions;
mod agenda;
mod block;
mod detour;
mod disclosure;
mod draft;
mod errands;
mod grants;
mod host;
mod lane;
mod memory;
mod output;
mod owners;
#[allow(clippy::disallowed_types, clippy::float_arithmetic, reason = "no plan changes a result")]
mod plan;
mod programs;
mod queue;
mod race;
mod receipt;
mod reducing;
mod risk;
mod settle;
mod snapshot;
mod storage;
mod touched;
mod trace;
mod tracked;
mod viewers;
mod wake_ups;
mod writes;

pub use detour::{Cause, Detour, Question};
pub use lane::{BlockWork, Changes, DryRun, SealedBlock, SlowLane, TABLES};
pub use output::{BlockOutput, Digest, Events, Payout};
pub use plan::Plan;
pub use settle::Allowance;
pub use snapshot::ViewSource;

fn check(holds: bool, otherwise: kestrel_types::Reject) -> Result<(), kestrel_types::Reject> {
    holds.then_some(()).ok_or(otherwise)
}

/// Starts to load a value, or the start of a large one.
#[inline]
fn prefetch<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).addr(), size_of_val(value).min(1_024));
}

/// Starts to load memory, which need not be valid.
#[inline]
fn prefetch_bytes(address: usize, bytes: usize) {
    let mut line = address & !63;
    while line < address.wrapping_add(bytes) {
        kestrel_exchange::prefetch_line(std::ptr::without_provenance(line));
        line = line.wrapping_add(64);
    }
}

/// Starts to load the room for an item that will be pushed soon. Without this, the next locked
/// instruction waits until each store to a cold line is done.
#[inline]
fn prefetch_end<T>(items: &[T]) {
    let end = items.as_ptr_range().end.cast::<u8>();
    for offset in (0..size_of::<T>()).step_by(64) {
        kestrel_exchange::prefetch_line(end.wrapping_add(AHEAD_BYTES + offset));
    }
}

/// The same for as many items as have just been `pushed`.
#[inline]
fn prefetch_as_much<T>(pushed: &[T]) {
    prefetch_bytes(pushed.as_ptr().addr() + 2 * AHEAD_BYTES, size_of_val(pushed).min(1_024));
}

const AHEAD_BYTES: usize = 512;

/// A monotonic clock, used only to report what slow blocks cost.
pub type Stopwatch = fn() -> std::time::Duration;
