//! Reads a counter, computes from it and writes it back, so that each call needs the one before.
//!
//! It never acts, so none of its gas is late.

#![no_std]

use kestrel_example_messages::Input;
use kestrel_program::{Context, require, storage::Cell};

/// The calls so far, and what they computed.
const COUNTER: Cell<(u64, u64)> = Cell::new(b'c');

kestrel_program::program!(init, call);

fn init(_: &Context, (): ()) {}

fn call(_: &Context, Input { load, .. }: Input<()>) -> (u64, u64) {
    let counter = COUNTER.update(|(calls, value)| {
        *calls += 1;
        *value = load.compute(*value ^ *calls);
    });
    require(!load.abort, "asked to abort");
    counter
}
