//! An operator's control, as a gateway carries it without being trusted with it.
//!
//! The replica gives a challenge that is good once. So a gateway can neither make up a control, nor
//! keep one for later, nor take it to another replica, and no clock is involved.

use crate::{NodeId, codec, node_wire::Control};
use serde::{Deserialize, Serialize};

/// What one replica wants signed along with the next control.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Challenge {
    /// That replica.
    pub node: NodeId,
    /// Random.
    pub nonce: [u8; 16],
}

impl Challenge {
    /// What the operator signs, for an encoded control in the cluster with this id.
    pub fn text(&self, cluster: &[u8; 16], control: &[u8]) -> Vec<u8> {
        codec::encode(&("kestrel control", cluster, self, control))
    }
}

/// A control with its proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedControl {
    /// What it answers.
    pub challenge: Challenge,
    /// The encoded [`Control`]. As bytes, it cannot be nested without end.
    pub control: Vec<u8>,
    /// The operator's Ed25519 key.
    pub key: [u8; 32],
    /// Its signature over [`Challenge::text`], as the halves `R` and `s`.
    pub signature: [[u8; 32]; 2],
}

impl Control {
    /// Whether a gateway may send it on its own word. Any other needs the operator's signature.
    pub fn is_public(&self) -> bool {
        matches!(self, Self::Status)
    }
}
