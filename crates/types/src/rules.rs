//! The version of the rules, and every way in which versions differ.
//!
//! An entry runs under the rules in force at its place in the log, so a stored log always replays
//! to the same state. Code never compares versions: it asks one of the named gates here.

use serde::{Deserialize, Serialize};

/// A version of all that decides what executing an entry gives, gas prices included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Rules(pub u32);

impl Rules {
    /// What a log runs under until its first [`crate::Entry::Activate`].
    pub const FIRST: Self = Self(1);
    /// The newest that this build can execute.
    pub const NEWEST: Self = Self(2);
}

impl Default for Rules {
    fn default() -> Self {
        Self::FIRST
    }
}

impl std::fmt::Display for Rules {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}
