//! What the stages of a [run of turns](crate::rules) hand each other, and how long the next run is to be.
//!
//! No result depends on any of it, so it is in no journal and no record.

use super::{Booked, Guard, Interest, Leg, StakeId, StakeKey};
use crate::Output;
use foldhash::HashMap;
use kestrel_book::{BOOK_GROUPS, Resting, Sharded, Sketch, Slot};
use kestrel_types::{codec::Strand, *};

/// A run's output is published while the next is matched, and its moves stay in the cache.
const RUN_MAX: usize = 4_096;
const RUN_MIN: usize = 256;
/// Handing out a run's stages costs about as much as planning and checking so many turns.
const RUN_COST: usize = 256;
/// After runs that were too short to pay, the serial matcher has from the first to the second of these turns.
const STRETCHES: [usize; 2] = [256, 32_768];

/// Divides the turns between runs and the serial matcher, by how far the last runs got.
pub struct Pace {
    /// The turns that runs have given since the last doubt, and about how many they gave between the doubts before.
    streak: usize,
    usual_streak: usize,
    /// The turns that the serial matcher is to have before the next run.
    serial: usize,
    /// How many it was given after the last streak, if that did not pay.
    backoff: usize,
    /// The turns that are left of the stretch that it has begun.
    pub surveyed: usize,
    pub counts: TurnCounts,
}

/// How turns have been given so far. It differs between replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TurnCounts {
    /// Those that markets have had side by side.
    pub abreast: u64,
    /// Those that the serial matcher has had.
    pub serial: u64,
    /// Those that a run has planned, and has had to leave.
    pub planned_in_vain: u64,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            streak: 0,
            usual_streak: RUN_MAX,
            serial: 0,
            backoff: 0,
            surveyed: 0,
            counts: <_>::default(),
        }
    }
}

impl Pace {
    pub fn is_serial(&self) -> bool {
        self.serial + self.surveyed > 0
    }

    /// Gives the serial matcher its next stretch of the turns that are `left`. If it was not due, it has them all.
    pub fn begin_stretch(&mut self, left: usize) -> usize {
        self.surveyed = if self.serial == 0 { left } else { self.serial.min(left) };
        self.serial = self.serial.saturating_sub(left);
        self.counts.serial += self.surveyed as u64;
        self.surveyed
    }

    /// The most turns that the next run plans. A doubt wastes half a run, and this keeps the sum of that and the runs'
    /// own cost least.
    pub fn run(&self) -> usize {
        let streak = self.streak.max(self.usual_streak);
        streak.saturating_mul(2 * RUN_COST).isqrt().clamp(RUN_MIN, RUN_MAX)
    }

    /// A run has given so many of the turns that it wanted. `pays` says whether so many are worth sharing.
    pub fn after_run(&mut self, [turns, wanted]: [usize; 2], pays: impl FnOnce(usize) -> bool) {
        self.counts.abreast += turns as u64;
        self.counts.planned_in_vain += (wanted - turns) as u64;
        self.streak += turns;
        if turns == wanted {
            return;
        }
        let streak = std::mem::take(&mut self.streak).min(RUN_MAX * RUN_MAX / RUN_COST);
        self.usual_streak = self.usual_streak.midpoint(streak);
        self.backoff =
            if pays(streak) { 0 } else { (4 * self.backoff).clamp(STRETCHES[0], STRETCHES[1]) };
        self.serial = self.backoff.max(1);
    }
}

/// Turns are counted from its first.
#[derive(Default)]
pub struct Run {
    /// Each turn's group of books.
    pub groups: Vec<u8>,
    pub plans: [GroupPlan; BOOK_GROUPS],
    pub shards: Sharded<Moves>,
    /// One for each turn that stands.
    pub numbers: Vec<Numbered>,
}

/// What one group's turns do, if every party passes its checks.
#[derive(Default)]
#[repr(align(128))]
pub struct GroupPlan {
    pub turns: Vec<u32>,
    /// One for each of those before the first in doubt.
    pub planned: Vec<Planned>,
    pub sketch: Sketch,
    /// In the order of their turns.
    pub moves: Sharded<Vec<Move>>,
    /// Those of the taker whose turn is being planned.
    pub own: Vec<Move>,
    /// Each with its turn. The orders that come to rest lack their ids.
    pub rested: Vec<(u32, Slot, Resting)>,
    pub trades: Vec<(u32, Trade)>,
    /// How many of those each of the group's markets has.
    pub traded: Vec<u32>,
    pub encoded_trades: Strand<Trade>,
}

/// The sums of one turn.
#[derive(Clone, Copy, Default)]
pub struct Planned {
    /// The orders that it meets, and the dust among them.
    pub met: u32,
    pub dust: u32,
    /// How many of them are other accounts'.
    pub others: u32,
    /// The orders that end, its own among them.
    pub ended: u32,
    pub takes_id: bool,
    /// The sketch's changes up to its end.
    pub changes: [u32; 2],
}

#[derive(Clone, Copy)]
pub struct Numbered {
    /// Of its taker's update among the run's. Those for other accounts follow.
    pub place: u32,
    pub new_id: Option<OrderId>,
}

/// One thing that a turn does to one account.
#[derive(Clone, Copy)]
pub struct Move {
    pub turn: u32,
    pub account: AccountId,
    pub stake: StakeId,
    pub slot: Slot,
    pub kind: MoveKind,
    /// The check sets it.
    pub fee: Ppm,
    /// Its `event` is how far the account's update is behind the taker's.
    pub leg: Leg,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum MoveKind {
    /// A turn begins, whose order has been removed before.
    Gone,
    /// A turn begins. Its leg has the order's lots, and what matching leaves of them.
    Turn {
        reduce_only: bool,
    },
    Take,
    Make,
    /// The same for a reduce-only order, which holds no margin and counts in no protection.
    MakeExit,
    /// A resting order goes, as the taker is its owner or of the same family.
    SelfTrade,
}

/// One shard's part in a run.
#[derive(Default)]
#[repr(align(128))]
pub struct Moves {
    /// Those that have passed the check, in the order of their turns.
    pub checked: Vec<Move>,
    pub special: Special,
    pub done: Booked,
    pub fees: Atoms,
    /// By market.
    pub interest: Vec<Interest>,
    /// Room for one update's events, and for one taker's fills.
    pub told: Output,
    pub legs: Vec<Leg>,
}

/// What the checked moves would make of the accounts that have more than margin to watch.
#[derive(Default)]
pub struct Special {
    pub positions: HashMap<u32, i64>,
    pub guards: HashMap<StakeKey, Guard>,
    /// The least that is left of loss limits.
    pub rooms: HashMap<AccountId, Atoms>,
}
