//! Settings. They suit any distance, since each wait for a peer grows by the measured round trip.

use kestrel_types::{BlockNumber, Genesis, HistoryId, NodeId, Rules};
use std::time::Duration;

/// What a replica needs to be told.
#[derive(Clone, Debug)]
pub struct Config {
    /// Who it is.
    pub id: NodeId,
    /// The source of its timeouts and nonces. It must be random, and new at each start.
    pub seed: u64,
    /// The voters of a new cluster, and otherwise whom to ask about the cluster.
    pub peers: Vec<NodeId>,
    /// Others that must answer before it founds a cluster, since they may have replaced `peers`.
    pub successors: Vec<NodeId>,
    /// What it logs first, if it leads a cluster that has not begun. It fills in the time.
    pub genesis: Genesis,
    /// The history that it is of.
    pub history: HistoryId,
    /// The term and the index that its log must reach before it stands, since that history begins there.
    pub first_entry: (u64, u64),
    /// For a log that is in doubt, a block that is known to have closed. No log without it can be a leader's.
    pub known_closed: Option<BlockNumber>,
    /// What to make of its disk.
    pub start: Start,
    /// The newest rules that it supports. A cluster that it founds starts under them.
    pub rules: Rules,
    /// Its timers.
    pub timing: Timing,
    /// Its bounds.
    pub limits: Limits,
}

impl Config {
    /// The defaults.
    pub fn new(id: NodeId, seed: u64, peers: Vec<NodeId>, genesis: Genesis) -> Self {
        let (successors, first_entry, start, timing, limits) = Default::default();
        let (history, rules) = (HistoryId::ORIGINAL, Rules::NEWEST);
        Self {
            id,
            seed,
            peers,
            successors,
            genesis,
            history,
            first_entry,
            known_closed: None,
            start,
            rules,
            timing,
            limits,
        }
    }
}

/// The operator's word on a disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Start {
    /// Goes by the evidence. An empty disk rejoins an existing cluster.
    #[default]
    Resume,
    /// As `Resume`, but an empty disk may also found a cluster, once every peer has answered.
    Create,
    /// As `Resume`, but there may have been a cluster, so no peer founds one with its empty disk either.
    Veto,
}

/// Timers.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// Between a leader's heartbeats, and between a rejoining replica's questions.
    pub heartbeat: Duration,
    /// The leader's silence after which the first follower stands. A leader steps down after
    /// twice this without a majority.
    pub election: Duration,
    /// Between the turns of successive followers to stand.
    pub stagger: Duration,
    /// Between a block's last pieces, and between reports of settling.
    pub piece_min: Duration,
    /// Between a block's first pieces.
    pub piece_max: Duration,
    /// From a tenth block's close to the usual end of the leader's trial.
    pub settle_window: Duration,
    /// From that close's commit until the orders that waited have run, if calls need more than the usual time.
    pub settle_window_max: Duration,
    /// From the usual end to the seal, if the executor is stuck.
    pub seal_grace: Duration,
    /// The lag in execution up to which a replica counts as level.
    pub level: Duration,
}

impl Timing {
    /// How long settling windows are.
    pub fn windows(&self) -> kestrel_seal::Lengths {
        kestrel_seal::Lengths { usual: self.settle_window, longest: self.settle_window_max }
    }
}

impl Default for Timing {
    fn default() -> Self {
        let ms = Duration::from_millis;
        Self {
            heartbeat: ms(20),
            election: ms(300),
            stagger: ms(15),
            piece_min: ms(4),
            piece_max: ms(20),
            settle_window: ms(85),
            settle_window_max: ms(145),
            seal_grace: ms(10),
            level: ms(300),
        }
    }
}

/// Bounds on memory and disk.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// An entry, and an append message, end with the item that takes them past this.
    pub piece_bytes: u64,
    /// Appends in flight to one follower.
    pub appends_in_flight: usize,
    /// Each of: forwards waiting, entries not committed, and entries not synced.
    pub backlog_bytes: u64,
    /// Synced entries kept in memory.
    pub cache_bytes: u64,
    /// The most log kept behind a checkpoint, for peers that lag.
    pub retain_bytes: u64,
    /// The same, in entries.
    pub retain_entries: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            piece_bytes: 256 << 10,
            appends_in_flight: 64,
            backlog_bytes: 32 << 20,
            cache_bytes: 64 << 20,
            retain_bytes: 256 << 20,
            retain_entries: 20_000,
        }
    }
}
