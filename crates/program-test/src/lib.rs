//! Unit-tests a program against the venue's real state machine, without a cluster or a clock.
//!
//! ```
//! use kestrel_examples::compute;
//! use kestrel_program_test::{Atoms, Grant, Venue, output};
//!
//! let mut venue = Venue::new();
//! let alice = venue.open_account(Atoms(1_000_000_000));
//! let counter = venue.deploy(alice, compute::WASM, &());
//! let receipt = venue.call(alice, counter, &kestrel_examples::Input::from(()), Grant::default());
//! assert_eq!(output::<(u64, u64)>(&receipt).0, 1);
//! ```
//!
//! Misuse panics, as suits a test. Every boundary also checks that money is conserved.

mod ledger;
mod venue;

pub use kestrel_machine::{Cause, Question};
pub use kestrel_schema::Schema;
pub use kestrel_types::{funds::FundRequest, *};
pub use serde_json::json;
pub use venue::Venue;

/// Builds the program in a crate's folder, and gives its WebAssembly.
pub fn build(folder: impl AsRef<std::path::Path>) -> Vec<u8> {
    let path =
        kestrel_program_build::build(folder.as_ref()).unwrap_or_else(|error| panic!("{error:#}"));
    std::fs::read(path).expect("cargo has just written it")
}

/// Decodes the output of a call that must have committed.
#[track_caller]
pub fn output<T: borsh::BorshDeserialize>(receipt: &Receipt) -> T {
    match &receipt.outcome {
        Ok(bytes) => borsh::from_slice(bytes).expect("the output has another type"),
        Err(revert) => panic!("the call reverted: {revert}"),
    }
}
