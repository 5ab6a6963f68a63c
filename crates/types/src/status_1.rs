//! The status in the shape that version 1 of the client protocol gave it, which cannot grow.

use crate::{client_wire::ClusterStatus, node_wire::*, *};
use serde::{Deserialize, Serialize};

/// Declares the fields that a type has kept since version 1, in their order, and converts both ways.
macro_rules! version_1 {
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
            fn from(old: $old) -> Self {
                Self { $($field: old.$field.into(),)* ..Self::default() }
            }
        }
    };
}

version_1! {
    /// A [`Pulse`] of version 1.
    Pulse1 of Pulse {
        term: u64,
        leads: bool,
        serves: bool,
        executed: BlockId,
        lag_ms: u32,
    }
}

version_1! {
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

version_1! {
    /// A [`ClusterStatus`] of version 1.
    ClusterStatus1 of ClusterStatus {
        leader: Option<NodeId>,
        head: Option<BlockHead>,
        feeds: Vec<NodeId>,
        replicas: Replicas1,
    }
}

type Replicas<Status> = Vec<(NodeId, Option<Status>)>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Replicas1(Replicas<ReplicaStatus1>);

fn convert<A, B: From<A>>(replicas: Replicas<A>) -> Replicas<B> {
    replicas.into_iter().map(|(id, status)| (id, status.map(B::from))).collect()
}

impl From<Replicas<ReplicaStatus>> for Replicas1 {
    fn from(new: Replicas<ReplicaStatus>) -> Self {
        Self(convert(new))
    }
}

impl From<Replicas1> for Replicas<ReplicaStatus> {
    fn from(old: Replicas1) -> Self {
        convert(old.0)
    }
}
