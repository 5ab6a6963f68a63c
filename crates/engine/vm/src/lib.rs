//! The interpreter of programs: metered, resumable and pure.
//!
//! A [`Run`] is one call. It holds no venue state: whenever the program needs any, the run stops
//! with a [`HostCall`], and its *driver* resumes it with a [`Reply`], at any later time and on any
//! thread. Equal code, input and replies give equal stops and equal gas.
//!
//! The run itself enforces gas, late gas, grants, size limits, call depth and the ban on re-entry.
//! The driver only answers, and undoes its changes after a revert. `docs/programs/reference.md` gives the
//! rules.

#![cfg_attr(not(test), deny(clippy::disallowed_types, clippy::float_arithmetic))]
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::iter_over_hash_type))]

mod code;
mod code_2;
mod containment;
mod fault;
mod frame;
pub mod gas;
mod guest;
mod host;
mod instance;
mod meter;
mod metering;
mod recording;
mod reply;
mod request;
mod risk;
mod run;
mod script;
mod values;

pub use code::Code;
pub use containment::is_panic_contained;
pub use fault::BadCode;
pub use guest::addresses;
pub use host::*;
pub use meter::Meter;
pub use recording::{RecordedCall, Recorder, Recording};
pub use request::Intent;
pub use risk::{RiskAction, RiskReply};
pub use run::{Context, Direct, Entry, LostRace, Output, Run, Step};
pub use values::draft_value;

/// Every size and depth that a program must stay within.
pub mod limits {
    /// Bytes of WebAssembly.
    pub const CODE_MAX: usize = 256 << 10;
    /// Bytes of a call's input, or of its output.
    pub const INPUT_MAX: usize = 64 << 10;
    /// Bytes of a wake-up's input.
    pub const WAKE_INPUT_MAX: usize = 256;
    /// Bytes of a storage key.
    pub const KEY_MAX: usize = 64;
    /// Bytes of a storage value.
    pub const VALUE_MAX: usize = 16 << 10;
    /// Counters in one value.
    pub const COUNTERS_MAX: usize = 16;
    /// Book levels that a program can read on each side.
    pub const DEPTH_MAX: u32 = 32;
    /// Bytes of one program's memory.
    pub const MEMORY_MAX: usize = 2 << 20;
    /// Bytes of one program's locals and operands, over all its nested function calls.
    pub const STACK_MAX: usize = 32 << 10;
    /// Nested function calls within one program.
    pub const RECURSION_MAX: usize = 256;
    /// Functions, globals, exports and segments of one program, together.
    pub const ITEMS_MAX: u64 = 4_096;
    /// Entries of its function table. At deployment, their initial values count too.
    pub const TABLE_MAX: usize = 4_096;
    /// Locals of one function.
    pub const LOCALS_MAX: u64 = 1_024;
    /// Parameters of one function.
    pub const PARAMETERS_MAX: u64 = 32;
    /// Programs running at once in one call.
    pub const PROGRAMS_MAX: usize = 4;
    /// Operations in one batch of orders.
    pub const BATCH_MAX: usize = 2_000;
    /// Bytes of one call's events, counting 16 more for each.
    pub const EVENTS_MAX: usize = 64 << 10;
    /// Bytes of an abort's message that a receipt keeps.
    pub const MESSAGE_MAX: usize = 256;
    /// Atoms that one action may move or require.
    pub const AMOUNT_MAX: i128 = 1 << 96;
}
