//! When the venue's next block will close, going by the last one.
//!
//! On a machine that the generator shares with the venue, its decoding and checking would take cores
//! from a close, before any answer has come to show that one is under way.

use kestrel_types::{BLOCK_MS, Millis};
use std::ops::Range;

/// The part of a block's time, in ms, that is left between one block's answers and the next's last pieces.
const FREE: Range<u64> = 22..91;
/// After so long without an answer, nothing is expected. A checker that is this far behind makes no way either.
const FORESIGHT_MS: u64 = 3 * BLOCK_MS;

/// The time of the last block that answered anything.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cadence(pub Millis);

impl Cadence {
    /// A wrong clock only moves this part of each block's time.
    pub fn is_near_close(self, now: Millis) -> bool {
        let since = now.0.checked_sub(self.0.0).filter(|ms| *ms < FORESIGHT_MS);
        since.is_some_and(|ms| !FREE.contains(&(ms % BLOCK_MS)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_makes_way_for_a_third_of_each_block_and_not_for_long_without_news() {
        let is_near = |ms: &u64| Cadence(Millis(5_000)).is_near_close(Millis(*ms));
        assert_eq!([5_050, 5_095, 5_112].each_ref().map(is_near), [false, true, true]);
        assert_eq!((0..10_000).filter(is_near).count(), 3 * 31);
    }
}
