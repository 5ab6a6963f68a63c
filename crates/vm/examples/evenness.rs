//! Prints the time that one gas buys for each kind of work. All should be near a nanosecond.
//!
//! `cargo run --release -p kestrel-vm --example evenness`

#[path = "../tests/support/mod.rs"]
mod support;

use std::time::Instant;
use support::*;

fn main() {
    for (name, items, body) in WORKLOADS {
        let code = repeated(items, body, u32::MAX);
        let time_one = |_| {
            let start = Instant::now();
            assert!(finish(&code).0.is_err());
            start.elapsed()
        };
        let fastest = (0..10).map(time_one).min().unwrap();
        println!("{name:<18}{:.2} ns a gas", fastest.as_nanos() as f64 / GAS.0 as f64);
    }
}
