//! Versions of the protocols between nodes, so that two releases can run side by side.
//!
//! Both ends of a link offer a range, and speak the highest version that they share. To change a
//! message, raise [`LinkVersions::SPOKEN`]'s `newest`, and give the message's old form in its
//! [`LinkMessage`]. Raise `oldest`, and delete that form, a release later.

use crate::codec::{self, Malformed};
use crate::node_wire::{FromReplica, ToReplica};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// One version of every message between nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LinkVersion(pub u32);

/// The versions that a build speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkVersions {
    /// The highest.
    pub newest: LinkVersion,
    /// The lowest.
    pub oldest: LinkVersion,
}

impl LinkVersions {
    /// This build's: one version for this release, and one for the last. Replicas tell each other's releases apart by them.
    pub const SPOKEN: Self = Self { newest: LinkVersion(8), oldest: LinkVersion(7) };

    /// The highest version in both ranges.
    pub fn agree(self, other: Self) -> Option<LinkVersion> {
        Some(self.newest.min(other.newest)).filter(|it| *it >= self.oldest.max(other.oldest))
    }
}

impl std::fmt::Display for LinkVersions {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match (self.oldest.0, self.newest.0) {
            (oldest, newest) if oldest == newest => write!(f, "link version {newest}"),
            (oldest, newest) => write!(f, "link versions {oldest} to {newest}"),
        }
    }
}

/// What travels on a link. By default it has the same form in every version.
pub trait LinkMessage: Serialize + DeserializeOwned {
    /// Appends the message as `version` has it.
    fn encode(&self, _version: LinkVersion, out: &mut Vec<u8>) {
        codec::encode_into(self, out);
    }

    /// Reads the message as `version` has it.
    fn decode(_version: LinkVersion, bytes: &[u8]) -> Result<Self, Malformed> {
        codec::decode(bytes)
    }
}

impl LinkMessage for ToReplica {}
impl LinkMessage for FromReplica {}

/// A sign of life.
impl LinkMessage for () {}
