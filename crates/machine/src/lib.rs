//! The replicated state machine: log entries in, numbered updates and state hashes out.
//!
//! It owns no thread, clock or socket. Work that need not hold up matching is handed out as
//! `Send` values, and whatever nobody has done by the time it is needed, the machine does itself.
//! One thread calling [`Machine::apply`] and nothing else therefore gets the same results as any
//! other schedule.
#![allow(unused_variables, clippy::new_without_default)]

use kestrel_types::{node_wire::SlowBlockCost, record::Records, *};
use std::time::Duration;

/// The whole replicated state, and the rules that change it.
pub struct Machine;

/// A monotonic clock, used only to report what slow blocks cost.
pub type Stopwatch = fn() -> Duration;

impl Machine {
    /// An empty venue, waiting for [`Entry::Genesis`] or for records.
    pub fn new() -> Self {
        Self
    }
    /// Fills the times of [`Machine::last_slow_block`], which are otherwise zero.
    pub fn set_stopwatch(&mut self, stopwatch: Stopwatch) {
        todo!()
    }
    /// Executes a committed entry. A seal gives the job that hashes its boundary.
    pub fn apply(&mut self, entry: &Entry) -> Option<BoundaryJob> {
        todo!()
    }
    /// The next piece of output, oldest first. Call it until it gives `None`.
    pub fn take_output(&mut self) -> Option<Output> {
        todo!()
    }
    /// The last block that was closed or sealed.
    pub fn head(&self) -> BlockHead {
        todo!()
    }
    /// The boundary that waits for its seal, if any.
    pub fn open_boundary(&self) -> Option<Boundary> {
        todo!()
    }
    /// Leader only: settles one more call of the open boundary as a trial, if it fits.
    pub fn try_settle(&mut self, time_left: Duration) -> Trial {
        todo!()
    }
    /// The calls settled at the open boundary so far, on trial or for good.
    pub fn settled(&self) -> u32 {
        todo!()
    }
    /// The work of running the next slow block ahead. Fetch it again after each seal or load.
    pub fn plan(&self) -> Plan {
        todo!()
    }
    /// Whether the state is exactly that of [`Machine::head`], so that queries can be answered.
    pub fn at_rest(&self) -> bool {
        todo!()
    }
    /// Answers any query but the archive's. Gives `Busy` unless [`Machine::at_rest`].
    pub fn query(&mut self, query: &Query) -> QueryResult {
        todo!()
    }
    /// Begins a dry run whose heavy part can run on another thread.
    pub fn start_dry_run(&self, sender: AccountId, call: Call) -> Result<DryRun, QueryError> {
        todo!()
    }
    /// Settles a computed dry run, and undoes it. Gives `Busy` unless [`Machine::at_rest`].
    pub fn finish_dry_run(&mut self, run: DryRun) -> QueryResult {
        todo!()
    }
    /// Applies a page of a checkpoint to an empty machine, or of the next boundary's changes to
    /// one that stands at a seal. The [`Keeper`] needs the same pages.
    pub fn apply_records(&mut self, page: &Records) -> Result<(), BadRecord> {
        todo!()
    }
    /// Ends a load, once the machine and its keeper have every page.
    pub fn finish_records(&mut self, hash: StateHash) {
        todo!()
    }
    /// The half of the state that lives off the matching thread.
    pub fn keeper(&self) -> Keeper {
        todo!()
    }
    /// Every record. Takes time in proportion to the state; for tests and offline checks.
    pub fn all_records(&self) -> Records {
        todo!()
    }
    /// The hash of [`Machine::all_records`].
    pub fn hash_from_scratch(&self) -> StateHash {
        todo!()
    }
    /// Checks that all money equals deposits less withdrawals. Scans every account.
    pub fn check_conservation(&self) -> Result<(), String> {
        todo!()
    }
    /// The size of the state in memory.
    pub fn state_bytes(&self) -> u64 {
        todo!()
    }
    /// Calls that wait to settle.
    pub fn queued_calls(&self) -> u32 {
        todo!()
    }
    /// What the last sealed slow block cost here.
    pub fn last_slow_block(&self) -> SlowBlockCost {
        todo!()
    }
}

/// What [`Machine::try_settle`] did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trial {
    /// One more call settled.
    Settled,
    /// No further call can: the slow block has none left, or the next does not fit. Seal.
    Stopped,
}

/// A piece of a block's output, not yet encoded.
pub struct Output;

impl Output {
    /// Set on a block's last piece.
    pub fn close(&self) -> Option<BlockHead> {
        todo!()
    }
    /// Encodes it, on any thread.
    pub fn encode(self) -> Chunk {
        todo!()
    }
}

/// The work of hashing one boundary and listing its changes.
pub struct BoundaryJob;

impl BoundaryJob {
    /// Does the work, on any thread, after that of any earlier boundary.
    pub fn run(self) -> Sealed {
        todo!()
    }
}

/// A sealed boundary.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sealed {
    /// Which.
    pub boundary: Boundary,
    /// The hash of the whole state.
    pub hash: StateHash,
    /// What changed since the boundary before.
    pub changes: Records,
}

/// The running hash, and the view of the last boundary that programs read.
#[derive(Clone)]
pub struct Keeper;

impl Keeper {
    /// The keeper's half of [`Machine::apply_records`]. It may run on another thread.
    pub fn apply_records(&self, page: &Records) -> Result<(), BadRecord> {
        todo!()
    }
}

/// The calls of one slow block, to be run ahead by any number of threads.
#[derive(Clone)]
pub struct Plan;

impl Plan {
    /// Plans a little, usually one call. False once nothing is left to start.
    pub fn step(&self) -> bool {
        todo!()
    }
}

/// A call that is being tried alone.
pub struct DryRun;

impl DryRun {
    /// Runs the call up to its first action, on any thread.
    pub fn compute(&mut self) {
        todo!()
    }
}

/// A record that this version cannot load.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("bad state record: {0}")]
pub struct BadRecord(pub String);

/// One record's share of the state hash, which is the wrapping sum of them all.
pub fn record_hash(key: &[u8], value: &[u8]) -> u128 {
    xxhash_rust::xxh3::xxh3_128_with_seed(value, xxhash_rust::xxh3::xxh3_64(key))
}
