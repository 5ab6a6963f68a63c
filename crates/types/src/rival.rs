//! Rival designs, switched on by `KESTREL_RIVAL`, for `journal/settling.md` and
//! `journal/state-hash.md`. Not for production: every node must have the same setting.

use std::sync::LazyLock;

/// A design to measure against the shipped one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rival {
    /// The shipped design.
    None,
    /// No planning: the whole slow block runs on the matching thread, however long it takes.
    Inline,
    /// Programs trade against the boundary's book, and revert if the real one differs.
    Validate,
    /// One seal after a 40 ms window, with no progress logged before it.
    SingleSeal,
    /// The shipped design with an 80 ms window.
    WideWindow,
    /// The state hash is a sum of BLAKE3 hashes.
    Blake3Sum,
    /// The state hash is a lattice hash of 1,024 16-bit lanes.
    Lattice,
}

/// The design that this process runs.
pub fn rival() -> Rival {
    static RIVAL: LazyLock<Rival> =
        LazyLock::new(|| match std::env::var("KESTREL_RIVAL").as_deref() {
            Ok("inline") => Rival::Inline,
            Ok("validate") => Rival::Validate,
            Ok("single-seal") => Rival::SingleSeal,
            Ok("wide-window") => Rival::WideWindow,
            Ok("blake3-sum") => Rival::Blake3Sum,
            Ok("lattice") => Rival::Lattice,
            _ => Rival::None,
        });
    *RIVAL
}
