//! The inputs and outputs of the example programs, shared by the programs and their callers.
//!
//! They are encoded with `borsh`: fields in order, integers little-endian, an enum's variant as one
//! byte. The `serde` feature adds JSON, for the command line. Money is in atoms.

#![no_std]

extern crate alloc;

use alloc::format;

macro_rules! messages {
    ($($item:item)*) => {
        use alloc::string::ToString as _;
    $(
        #[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
        #[derive(borsh::BorshSchema)]
        #[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
        #[cfg_attr(feature = "serde", serde(rename_all = "snake_case", deny_unknown_fields))]
        #[allow(missing_docs, reason = "each variant's text covers its fields")]
        $item
    )*};
}

pub mod lender;
pub mod liquidator;
pub mod probe;
pub mod reckoner;
pub mod twap;
pub mod vault;

messages! {
    /// The input of every example program's calls.
    pub struct Input<C> {
        /// What to do.
        pub command: C,
        /// What a load test adds.
        pub load: Load,
    }

    /// Extra work and failure, for load tests. Real callers use the default.
    #[derive(Copy, Default)]
    pub struct Load {
        /// Rounds of computing, where the program would do its own heavy work.
        pub spin: u32,
        /// Whether to abort after doing everything.
        pub abort: bool,
    }
}

impl<C> From<C> for Input<C> {
    fn from(command: C) -> Self {
        Self { command, load: Load::default() }
    }
}

impl Load {
    /// Does the computing, from a value that it cannot start without.
    pub fn compute(self, seed: u64) -> u64 {
        let mix = |state: u64, _| (state ^ (state >> 29)).wrapping_mul(0xbf58_476d_1ce4_e5b9) | 1;
        core::hint::black_box((0..self.spin).fold(seed, mix))
    }
}
