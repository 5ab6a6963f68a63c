//! The interpreter of programs: metered, resumable and pure.
//!
//! A [`Run`] is one call. It holds no venue state: whenever the program needs any, the run stops
//! with a [`HostCall`], and its *driver* resumes it with a [`Reply`], at any later time and on any
//! thread. Equal code, input and replies give equal stops and equal gas.
//!
//! The run itself enforces gas, late gas, grants, size limits, call depth and the ban on re-entry.
//! The driver only answers, and undoes its changes after a revert. `docs/programs.md` gives the
//! rules.

mod code;
pub mod gas;
mod host;
mod meter;
mod run;

pub use code::Code;
pub use host::*;
pub use meter::Meter;
pub use run::{Context, Entry, Output, Run, Step};

/// Every size and depth that a program must stay within.
pub mod limits {
    /// Bytes of WebAssembly.
    pub const CODE_MAX: usize = 256 << 10;
    /// Bytes of a call's input, or of its output.
    pub const INPUT_MAX: usize = 64 << 10;
    /// Bytes of a storage key.
    pub const KEY_MAX: usize = 64;
    /// Bytes of a storage value.
    pub const VALUE_MAX: usize = 16 << 10;
    /// Book levels that a program can read on each side.
    pub const DEPTH_MAX: u32 = 32;
}
