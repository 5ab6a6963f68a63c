//! What the stages of [a wave's takeovers](crate::rules) hand each other. Nothing here outlives the wave.

use super::{Deal, Pool, Position, Sought, StakeId};
use crate::Output;
use kestrel_book::Sharded;
use kestrel_types::*;

/// One position that goes to the fund.
#[derive(Clone, Copy)]
pub struct Takeover {
    pub stake: StakeId,
    pub deal: Deal,
    pub fee: Atoms,
    /// What its price takes from the pool's doubted prices.
    pub beyond: Atoms,
}

/// The pools of one width that a round has dealt with, and that the fund has yet to take over.
pub struct Wave {
    pub sought: Sought,
    pub pools: Vec<Pool>,
    /// The most that they have left.
    pub positions: Sharded<usize>,
}

/// The memory that waves reuse.
#[derive(Default)]
pub struct WaveRoom {
    pub shards: Sharded<WavePart>,
    pub fund: FundsSide,
}

/// The fund's fills that its account does not show yet.
#[derive(Default)]
pub struct FundsSide {
    /// By market, and the markets that have one.
    pub positions: Vec<Option<(StakeId, Position)>>,
    pub traded: Vec<MarketId>,
    pub realised: Atoms,
}

/// What one shard has done of a wave.
#[derive(Default)]
#[repr(align(128))]
pub struct WavePart {
    pub pools: Vec<Pool>,
    /// For each of those, how many takeovers and events it has, unless it is left to the whole engine.
    pub counts: Vec<Option<[usize; 2]>>,
    /// Each takeover, with how many of its pool's events are its own.
    pub deals: Vec<(Deal, u8)>,
    /// Their fills lack the numbers of their trades.
    pub told: Output,
    /// The fees, less the deficits.
    pub insurance: Atoms,
}

/// What the waterfall has done on the matching thread so far. It differs between replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WaterfallCounts {
    /// The stakes that no shard had judged.
    pub judged: u64,
    /// The positions that it has sent to a book.
    pub sent_to_books: u64,
    /// The takeovers that no shard has booked.
    pub taken_over: u64,
    /// The same for the payers of deleveraging.
    pub deleveraged: u64,
}
