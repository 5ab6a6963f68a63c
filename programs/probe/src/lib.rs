//! Runs a script of host calls, and returns their replies. It guards nothing: for tests only.

#![no_std]

extern crate alloc;

use alloc::vec::Vec;
use kestrel_example_messages::Load;
use kestrel_example_messages::probe::{Seen, Step};
use kestrel_program::{Context, host, host::Op};

kestrel_program::program!(run, run, run);

fn run(_: &Context, script: Vec<Step>) -> Vec<Seen> {
    let mut seen = Vec::new();
    let mut steps = script.iter();
    while let Some(step) = steps.next() {
        match step {
            Step::Host { op, head, tail } => seen.push(match host::ask(*op, head, tail) {
                Ok(reply) => Seen { status: 0, reply },
                Err(status) => Seen { status, reply: Vec::new() },
            }),
            Step::Spin(spin) => _ = Load { spin: *spin, abort: false }.compute(1),
            Step::StoreDigest(key) => {
                host::call(Op::Set as u32, key, &digest(&seen).to_le_bytes(), &mut []);
            }
            Step::SkipIfOdd(count) if digest(&seen) % 2 == 1 => {
                steps.by_ref().take((*count).into()).for_each(drop);
            }
            Step::SkipIfOdd(_) => {}
            Step::Trap => core::arch::wasm32::unreachable(),
        }
    }
    seen
}

fn digest(seen: &[Seen]) -> u64 {
    let mix = |digest: u64, word: u64| {
        (digest ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(23)
    };
    seen.iter().fold(0, |digest, Seen { status, reply }| {
        reply.iter().map(|&byte| byte.into()).fold(mix(digest, *status as u64), mix)
    })
}
