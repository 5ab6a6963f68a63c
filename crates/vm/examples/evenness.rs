//! Prints the time that one gas buys for each kind of work. All should be near a nanosecond.
//!
//! `cargo run --release -p kestrel-vm --example evenness`

#[path = "../tests/support/mod.rs"]
mod support;

use kestrel_types::Rules;
use kestrel_vm::{Code, gas};
use std::time::Instant;
use support::*;

/// Function bodies near the size limit that might make compiling slow.
fn awkward_code() -> [(&'static str, String); 6] {
    [
        ("straight line", "local.get $a local.get $b i64.add local.set $a ".repeat(35_000)),
        ("nested blocks", "block ".repeat(80_000) + &"end ".repeat(80_000)),
        (
            "deep operands",
            "local.get $a ".repeat(20_000)
                + &"i64.const 1 local.set $b ".repeat(45_000)
                + &"drop ".repeat(20_000),
        ),
        (
            "blocks on operands",
            "local.get $a ".repeat(20_000) + &"block end ".repeat(60_000) + &"drop ".repeat(20_000),
        ),
        (
            "wide table",
            format!(
                "block (result i64) i64.const 1 local.get $a local.get $i br_table {} end drop",
                "0 ".repeat(130_000)
            ),
        ),
        (
            "wide branches",
            format!(
                "block (result i64) local.get $a {} end drop",
                "local.get $i br_if 0 ".repeat(60_000)
            ),
        ),
    ]
}

fn main() {
    for (name, body) in awkward_code() {
        let wasm = program("", &body).wasm().clone();
        let time_one = |_| {
            let start = Instant::now();
            Code::compile(wasm.clone(), Rules::NEWEST).unwrap();
            start.elapsed()
        };
        let fastest = (0..3).map(time_one).min().unwrap();
        println!(
            "compile {name:<20}{:.2} ns a gas",
            fastest.as_nanos() as f64 / gas::deploy(wasm.len()).0 as f64
        );
    }
    for (name, items, body) in WORKLOADS {
        let code = repeated(items, body, u32::MAX);
        let time_one = |_| {
            let start = Instant::now();
            assert!(finish(&code).0.is_err());
            start.elapsed()
        };
        let fastest = (0..10).map(time_one).min().unwrap();
        println!("{name:<28}{:.2} ns a gas", fastest.as_nanos() as f64 / GAS.0 as f64);
    }
}
