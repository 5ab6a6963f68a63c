//! The process's allocator.

use libmimalloc_sys::{mi_option_set, mi_option_t};

// Buffers are allocated on one thread and freed on another all day, which this handles well.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` in `mimalloc.h`, which the bindings leave unnamed.
const PURGE_DELAY: mi_option_t = 15;
const PURGE_DELAY_MS: std::ffi::c_long = 10_000;

/// Each slow block frees what the next will need a second later. Returning that to the system in
/// between made the matching thread fault it all in again.
#[allow(unsafe_code, reason = "the option has no safe setter")]
pub fn keep_freed_memory_a_while() {
    // SAFETY: it stores one integer, and `main` calls it before any other thread exists.
    unsafe { mi_option_set(PURGE_DELAY, PURGE_DELAY_MS) }
}
