//! Wake-ups: calls that a program schedules to itself. They need version 5 of the rules.
//!
//! A wake-up's sender is the program, so `context.sender == context.program` tells it from any other call.
//! It runs once, and is not tried again if it reverts. Scheduling is an action.

use crate::{Atoms, encode, host};
use borsh::BorshSerialize;
use kestrel_abi::{Op, Wake};
use zerocopy::IntoBytes;

/// The gas limits of a wake-up. Only so much enters the queue each second, so keep them tight.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GasLimits {
    /// Late gas included. At most 5,000,000.
    pub all: u32,
    /// At most 1,000,000.
    pub late: u32,
}

impl GasLimits {
    /// What scheduling takes from the program's margin. The part that the call does not use comes back.
    pub const fn escrow(self) -> Atoms {
        (self.all as u64 + 9 * self.late as u64).div_ceil(100) as Atoms
    }
}

/// Has the program called with `input`, of up to 256 bytes, once `context.time` has reached `at`. It replaces
/// the wake-up of the same name, unless that is in the queue already.
pub fn wake(name: u64, at: u64, input: &impl BorshSerialize, gas: GasLimits) {
    let head = Wake { name, at, gas_limit: gas.all, late_gas_limit: gas.late };
    host::call(Op::Wake as u32, head.as_bytes(), &encode(input), &mut []);
}

/// Cancels a wake-up, whose escrow returns to the program's margin. One whose time is after `context.time` is sure not to be in the queue yet.
pub fn cancel(name: u64) {
    wake(name, 0, &(), GasLimits { all: 0, late: 0 });
}
