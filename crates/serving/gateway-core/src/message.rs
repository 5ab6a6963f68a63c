//! What the uplink and the shards tell each other.

use kestrel_types::{client_wire::ClusterStatus, codec::Packed, node_wire::*, *};

/// Whether requests can be passed on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Leadership {
    /// A leader takes them.
    Led,
    /// There has been no leader for a moment. They are held.
    #[default]
    Electing,
    /// There has been none for too long. New ones are refused.
    NoMajority,
}

/// The way to the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Route {
    /// Rises whenever the leader's link or term changes. Forwards of earlier epochs may be lost.
    pub epoch: u64,
    /// Whether there is a leader.
    pub leadership: Leadership,
    /// How long a request queues until the leader has executed it, rounded down to a tenth of a second.
    pub lag_ms: u32,
    /// Whether results that the leader has are waiting for a second replica.
    pub awaits_second: bool,
    /// Whether the leader has gone on for seconds, and no block has been released here.
    pub is_stalled: bool,
    /// What too few voters have room for.
    pub shortage: kestrel_types::node_wire::Shortage,
    /// The rules in force, as far as any replica that it hears knows.
    pub rules: Rules,
}

/// From the uplink to a shard.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum ToShard {
    /// The route has changed.
    Route(Route),
    /// The feed starts at this block. If it had started before, blocks were missed.
    FeedStart(BlockId),
    /// The restores behind the history that the replicas serve.
    History(kestrel_types::Lineage),
    /// The feed's next piece. Nobody has vouched for a block until its close comes.
    Chunk(Chunk),
    /// The open block's pieces so far were wrong. It starts again.
    Retract,
    /// The feed has this share of the output, from the start of the open block on.
    Share(Share),
    /// Answers a query.
    Reply { token: u64, result: Box<QueryResult> },
    /// Answers a control.
    Controlled { token: u64, result: Result<ControlReply, String> },
    /// The cluster's status.
    Status { token: u64, status: ClusterStatus },
}

/// From a shard to the uplink. Each token gets exactly one answer.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum ToUplink {
    /// Requests for the leader of a route's epoch.
    Forward { epoch: u64, requests: Packed<Request> },
    /// A query for any level replicas.
    Query { token: u64, at_least: BlockId, query: Box<Query> },
    /// A control for one replica, or for the leader.
    Control { token: u64, node: Option<NodeId>, control: Control },
    /// The share of the output that the shard needs.
    Wants(Share),
    /// Asks for the cluster's status.
    Status { token: u64 },
}
