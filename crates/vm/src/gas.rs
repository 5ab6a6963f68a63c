//! The price list. One gas is about a nanosecond of one core.

use kestrel_types::Gas;

/// Names this list and the interpreter's costs. Replicas with different versions would diverge.
pub const VERSION: u32 = 1;

/// The most gas that one call may use.
pub const CALL_MAX: Gas = Gas(250_000_000);
/// The most late gas that one call may use.
pub const LATE_MAX: Gas = Gas(10_000_000);

/// Deploying, before the constructor runs.
pub fn deploy(code_bytes: usize) -> Gas {
    Gas(50_000 + 100 * code_bytes as u64)
}
