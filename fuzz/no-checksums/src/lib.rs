//! Stands in for XXH3 while fuzzing. Every 64-bit checksum passes; the state hash still mixes.

pub mod xxh3 {
    pub fn xxh3_64(_: &[u8]) -> u64 {
        0
    }

    pub fn xxh3_64_with_seed(_: &[u8], _: u64) -> u64 {
        0
    }

    pub fn xxh3_128(bytes: &[u8]) -> u128 {
        xxh3_128_with_seed(bytes, 0)
    }

    pub fn xxh3_128_with_seed(bytes: &[u8], seed: u64) -> u128 {
        let mix = |hash: u128, byte: &u8| (hash ^ u128::from(*byte)).wrapping_mul((1 << 88) + 0x13b);
        bytes.iter().fold(u128::from(seed) + 1, mix)
    }
}
