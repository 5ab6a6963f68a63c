//! What a depositor or a supplier may rely on under the default terms, whatever others do.
//!
//! The properties know the commands and what they pay, but not how. Each is also run where it must
//! fail: against the programs of the first release or, if those lacked the fault, with it planted.

mod exits;
mod holders;
mod plot;
mod property;
mod suppliers;
mod world;
