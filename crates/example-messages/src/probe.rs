//! A program for tests: its input is a script, and its output is every reply that it got.
//!
//! Its constructor runs a script too. The *digest* is a hash of the replies so far, through which
//! a script's writes and path can depend on what it read.

use alloc::vec::Vec;

messages! {
    /// One step of a script.
    pub enum Step {
        /// Makes a raw host call, and records the [`Seen`].
        Host { op: u32, head: Vec<u8>, tail: Vec<u8> },
        /// Computes for this many rounds.
        Spin(u32),
        /// Stores the digest under this key.
        StoreDigest(Vec<u8>),
        /// Skips this many steps if the digest is odd.
        SkipIfOdd(u8),
        /// Executes an invalid instruction.
        Trap,
    }

    /// One host call's status, if that is negative, or else 0 and its reply.
    pub struct Seen {
        pub status: i32,
        pub reply: Vec<u8>,
    }
}
