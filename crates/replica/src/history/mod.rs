//! Which history a replica is of. That is settled before its stages open and never changes while
//! it runs, and it links only to peers of the same one. So consensus never sees two.
//!
//! Each link between replicas starts with both ends' [`Claim`]s. This module only decides; its
//! caller owns the links, and says where the files are.

mod founding;
mod tickets;

pub use founding::{Founder, Ticket};
pub use tickets::Tickets;

use crate::Verified;
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// What an empty replica that was not told to found a cluster waits for.
const BLANK_WAITS_FOR: &str =
    "a member of a cluster to answer, as its disk is empty (a new cluster needs --create)";

/// Where a restore ended. Folders with the same origin hold the same log, whichever backup it is from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    lineage: Lineage,
    index: u64,
    term: u64,
    block: BlockId,
    boundary: (Boundary, StateHash),
    voters: BTreeSet<NodeId>,
    history_min: HistoryId,
}

impl Origin {
    /// That of a restored folder.
    pub fn of(Verified { lineage, end, last, next_history_min, .. }: &Verified) -> Self {
        let is_sealed = last.0.0 > 0 && last.0.block() == end.cursor.block;
        let lane = if is_sealed { Lane::Slow } else { Lane::Fast };
        Self {
            lineage: lineage.clone(),
            index: end.index,
            term: end.term,
            block: BlockId { number: end.cursor.block, lane },
            boundary: *last,
            voters: end.membership.voters.clone(),
            history_min: *next_history_min,
        }
    }

    /// The index and the term of the restored log's last entry.
    pub fn end(&self) -> (u64, u64) {
        (self.index, self.term)
    }
}

impl std::fmt::Display for Origin {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (boundary, history) = (self.boundary.0, self.lineage.history());
        write!(f, "boundary {boundary} and entry {} (term {}) of {history}", self.index, self.term)
    }
}

/// A history that has begun.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Begun {
    /// Its name.
    pub id: HistoryId,
    /// The original history has none.
    origin: Option<Origin>,
    /// The replicas that were restored to begin it.
    #[serde(rename = "joined")]
    founders: BTreeSet<NodeId>,
}

impl Begun {
    /// The restores that led to it.
    pub fn lineage(&self) -> Lineage {
        self.origin.as_ref().map_or_else(Lineage::default, |origin| {
            let fork = Fork { history: self.id, after: origin.block };
            Lineage([&origin.lineage.0[..], &[fork]].concat())
        })
    }
}

/// What a replica tells another of its history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    /// Its folder is empty, and it looks for a history to join.
    Blank,
    /// A restored replica of link version 2. It founds a history only with others of its release.
    Restored2(Origin, NodeId, Millis),
    /// It is of this history.
    Begun(Begun),
    /// It has been restored, and waits for the other founders.
    Founder(Founder),
    /// It helped to found this history, with the folders that drew these tickets.
    Founded(Begun, Vec<Ticket>),
}

impl Claim {
    /// The history that it is of, if any yet.
    pub fn begun(&self) -> Option<&Begun> {
        match self {
            Self::Begun(begun) | Self::Founded(begun, _) => Some(begun),
            Self::Blank | Self::Restored2(..) | Self::Founder(_) => None,
        }
    }
}

impl LinkMessage for Claim {
    fn encode(&self, version: LinkVersion, out: &mut Vec<u8>) {
        match self {
            Self::Founded(begun, _) if version < LinkVersion(3) => {
                codec::encode_into(&Self::Begun(begun.clone()), out)
            }
            _ => codec::encode_into(self, out),
        }
    }
}

/// The history that an empty replica joins, given its peers' claims, or else what it waits for. It
/// joins one that no peer's history outranks, unless a restore is about to begin another.
///
/// With `create`, it is the original history once all the voters turn out to be empty too. Silence will
/// not do, since `--create` may have been left on a replica of a restored venue.
pub fn for_blank(
    claims: &BTreeMap<NodeId, Claim>,
    (own, voters): (NodeId, &BTreeSet<NodeId>),
    create: bool,
) -> Result<Begun, String> {
    let begun = || claims.iter().filter_map(|(id, claim)| Some((*id, claim.begun()?)));
    let seen: Sightings = begun().map(|(id, it)| (id, it.lineage())).collect();
    let mut standing =
        begun().map(|it| it.1).filter(|it| seen.successor(&it.lineage(), voters).is_none());
    let is_restored = |claim: &&Claim| matches!(claim, Claim::Founder(_) | Claim::Restored2(..));
    let restored = claims.values().filter(is_restored).count();
    let first = standing.next();
    if restored > voters.len() / 2 || (first.is_none() && restored > 0) {
        return Err("restored voters to begin their history, as its disk is empty".into());
    }
    let absent = voters.iter().filter(|id| **id != own && !claims.contains_key(id));
    match (first, create) {
        (Some(first), _) if standing.all(|it| it.id == first.id) => Ok(first.clone()),
        (Some(_), _) => Err("a majority of voters in one of the histories of its peers".into()),
        (None, true) if seen.is_empty() => match list(absent) {
            absent if absent.is_empty() => Ok(Begun::default()),
            absent => Err(format!("an answer from replicas {absent}, to found the cluster")),
        },
        (None, _) => Err(BLANK_WAITS_FOR.into()),
    }
}

fn list<'a>(ids: impl IntoIterator<Item = &'a NodeId>) -> String {
    ids.into_iter().map(NodeId::to_string).collect::<Vec<_>>().join(", ")
}
