//! The status in the shapes that earlier versions gave it, which cannot grow.

use crate::{client_wire::ClusterStatus, node_wire::*, *};
use serde::{Deserialize, Serialize};

/// Declares the fields that a type has kept since some version, in their order, and converts both ways.
macro_rules! older {
    ($(#[$doc:meta])* $old:ident of $new:ident { $($field:ident: $type:ty,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
        pub struct $old { $($field: $type,)* }

        impl From<$new> for $old {
            fn from(new: $new) -> Self {
                Self { $($field: new.$field.into(),)* }
            }
        }

        impl From<$old> for $new {
            #[allow(clippy::needless_update, reason = "the newer type may grow")]
            fn from(old: $old) -> Self {
                Self { $($field: old.$field.into(),)* ..Self::default() }
            }
        }
    };
}

older! {
    /// A [`Pulse`] of version 1.
    Pulse1 of Pulse {
        term: u64,
        leads: bool,
        serves: bool,
        executed: BlockId,
        lag_ms: u32,
    }
}

older! {
    /// A [`ReplicaStatus`] of version 1.
    ReplicaStatus1 of ReplicaStatus {
        id: NodeId,
        role: ReplicaRole,
        pulse: Pulse1,
        leader: Option<NodeId>,
        voters: Vec<NodeId>,
        observers: Vec<NodeId>,
        waiting_for: Option<String>,
        hashes: Vec<(Boundary, StateHash)>,
        checkpoints: u64,
        state_bytes: u64,
        disk_bytes: u64,
        disk_free_bytes: u64,
        recovery: Option<Recovery>,
        slow_blocks: Vec<SlowBlockCost>,
        checkpoint: Boundary,
        queued_calls: u32,
        window_us: u64,
        timings: Vec<Timing>,
    }
}

older! {
    /// A [`ClusterStatus`] of version 1.
    ClusterStatus1 of ClusterStatus {
        leader: Option<NodeId>,
        head: Option<BlockHead>,
        feeds: Vec<NodeId>,
        replicas: OlderReplicas<ReplicaStatus1>,
    }
}

older! {
    /// A [`ReplicaStatus`] of versions 2 and 3.
    ReplicaStatus3 of ReplicaStatus {
        id: NodeId,
        role: ReplicaRole,
        pulse: Pulse,
        leader: Option<NodeId>,
        voters: Vec<NodeId>,
        observers: Vec<NodeId>,
        waiting_for: Option<String>,
        hashes: Vec<(Boundary, StateHash)>,
        checkpoints: u64,
        state_bytes: u64,
        disk_bytes: u64,
        disk_free_bytes: u64,
        recovery: Option<Recovery>,
        slow_blocks: Vec<SlowBlockCost>,
        checkpoint: Boundary,
        queued_calls: u32,
        window_us: u64,
        timings: Vec<Timing>,
        alarms: Vec<Alarm>,
        build: String,
        newest_rules: Rules,
        vitals: Vitals3,
    }
}

older! {
    /// The [`Vitals`] of versions 2 and 3.
    Vitals3 of Vitals {
        stale_markets: u32,
        stale_names: Vec<String>,
        jumping_names: Vec<String>,
        silent_oracles: Vec<KeyId>,
        call_wait_ms: u64,
        has_bad_debt: bool,
    }
}

older! {
    /// A [`ClusterStatus`] of versions 2 and 3.
    ClusterStatus3 of ClusterStatus {
        leader: Option<NodeId>,
        head: Option<BlockHead>,
        feeds: Vec<NodeId>,
        replicas: OlderReplicas<ReplicaStatus3>,
        build: String,
        newest_rules: Rules,
        rules: Rules,
        head_age_ms: u64,
        connections: u64,
    }
}

type Replicas<Status> = Vec<(NodeId, Option<Status>)>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct OlderReplicas<Status>(Replicas<Status>);

fn convert<A, B: From<A>>(replicas: Replicas<A>) -> Replicas<B> {
    replicas.into_iter().map(|(id, status)| (id, status.map(B::from))).collect()
}

impl<Old: From<ReplicaStatus>> From<Replicas<ReplicaStatus>> for OlderReplicas<Old> {
    fn from(new: Replicas<ReplicaStatus>) -> Self {
        Self(convert(new))
    }
}

impl<Old> From<OlderReplicas<Old>> for Replicas<ReplicaStatus>
where
    ReplicaStatus: From<Old>,
{
    fn from(old: OlderReplicas<Old>) -> Self {
        convert(old.0)
    }
}
