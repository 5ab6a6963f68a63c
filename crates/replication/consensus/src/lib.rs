//! Orders the one log. It owns no socket, file, clock or random source.
//!
//! [`Consensus`] wraps the `raft` crate, which decides who leads and what is committed. Around it
//! are the parts that are Kestrel's own: the sequencer that cuts the log into blocks, election
//! timing, and the rules by which a replica that may have forgotten its promises rejoins.
//!
//! The caller gives it inputs, calls [`Consensus::tick`], carries out every [`Effect`] from
//! [`Consensus::poll`], and sleeps until the next input or [`Consensus::deadline`]. Committed
//! entries are pulled with [`Consensus::committed`], so replication never waits for execution.

mod config;
mod distances;
mod election;
mod engine;
mod handing_on;
mod lap;
mod leading;
mod marks;
mod members;
mod mending;
mod message;
mod node;
mod non_voters;
mod outbox;
mod pipe;
mod probes;
mod rejoin;
mod sequencer;
mod shortfall;
mod stalls;
mod store;

pub use config::{Config, Limits, Start, Timing};
pub use members::{Change, ChangeError};
pub use message::PeerMessage;
pub use node::Consensus;
pub use sequencer::Sequencer;

use kestrel_log::{LogEntry, Write};
use kestrel_seal::Offer;
use kestrel_types::{Boundary, Millis, NodeId, node_wire::ReplicaRole};
use std::time::Duration;

/// The time, on both of a machine's clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Since any fixed moment. It never goes back, and drives every timer.
    pub elapsed: Duration,
    /// The time of day, which only stamps blocks. [`Consensus::tick`] needs the time that the
    /// voters' clocks allow, or else [`Now::UNKNOWN`].
    pub wall: Millis,
}

impl Now {
    /// A time of day at which a leader logs nothing.
    pub const UNKNOWN: Millis = Millis::ZERO;
}

/// Something for the caller to do.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum Effect {
    /// Sends a message. It may be lost, repeated or reordered.
    Send { to: NodeId, message: PeerMessage },
    /// Makes a write durable, after all earlier ones. Answer with [`Consensus::written`].
    Write(Write),
    /// Reads old entries for a lagging peer. Answer with [`Consensus::fetched`].
    Read { peer: NodeId, from: u64, through: u64, max_bytes: u64 },
    /// Once this boundary's block is executed, settles calls as a trial.
    /// Report with [`Consensus::settled`]; without reports the boundary is sealed all the same.
    Trial { term: u64, boundary: Boundary, offer: Offer },
}

/// Committed entries, or where else to get them.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum Committed {
    /// The next entries. None if the caller has them all.
    Entries(Vec<LogEntry>),
    /// Those up to `through` must be read from the log on disk.
    OnDisk { through: u64 },
    /// The log starts after `base`. The caller needs a state from there or later.
    Trimmed { base: u64 },
}

/// The leader has too many requests waiting, and dropped this forward.
///
/// The link that brought it must be closed and its later forwards dropped, so that what is
/// logged of a link stays a prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the leader has too many requests waiting")]
pub struct Overflow;

/// How a replica stands in the cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// Its term.
    pub term: u64,
    /// The leader that it knows.
    pub leader: Option<NodeId>,
    /// Whether it leads and has recently heard from a majority.
    pub leads: bool,
    /// Its part. `Rejoining` while its disk is in doubt.
    pub role: ReplicaRole,
    /// What keeps it from following or leading, for operators.
    pub waiting_for: Option<String>,
    /// For how long it has run without seeing an entry commit.
    pub stalled_for: Duration,
}
