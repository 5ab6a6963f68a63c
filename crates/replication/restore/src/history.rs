//! Histories as replicas name them to each other, and the one that an empty replica joins.

use crate::{Sequel, Ticket, founding::Founder, trust::Trusted};
use kestrel_replica::Verified;
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// What an empty replica that was not told to found a cluster waits for.
const BLANK_WAITS_FOR: &str =
    "a member of a cluster to answer, as its disk is empty (a new cluster needs --create)";

/// Where a restore ended. Folders with the same origin hold the same log, whichever backup it is from.
/// For trusted replicas, `index` and `term` are those of the last entry but one that their decider logs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub(crate) lineage: Lineage,
    pub(crate) index: u64,
    pub(crate) term: u64,
    pub(crate) block: BlockId,
    pub(crate) boundary: (Boundary, StateHash),
    pub(crate) voters: BTreeSet<NodeId>,
    pub(crate) history_min: HistoryId,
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

    /// The last block that the new history keeps.
    pub fn block(&self) -> BlockId {
        self.block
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
    pub(crate) origin: Option<Origin>,
    /// The replicas that were restored to begin it.
    #[serde(rename = "joined")]
    pub founders: BTreeSet<NodeId>,
}

impl Begun {
    /// The term and the index that a log must reach in order to be of it.
    pub fn first_entry(&self) -> (u64, u64) {
        self.origin.as_ref().map_or((0, 0), |origin| (origin.term, origin.index + 1))
    }

    /// The restores that led to it.
    pub fn lineage(&self) -> Lineage {
        self.origin.as_ref().map_or_else(Lineage::default, |origin| {
            let fork = Fork { history: self.id, after: origin.block };
            Lineage([&origin.lineage.0[..], &[fork]].concat())
        })
    }
}

/// A replica that is of a history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Running {
    /// The history.
    pub begun: Begun,
    /// If it helped to found that, the founders' tickets.
    pub tickets: Vec<Ticket>,
    /// Its `known_to` names the latest history that its restore knew of.
    pub amends: Option<Box<Amends>>,
    /// Whether it leads a majority.
    pub leads: bool,
    /// Whether it was started with `--trust-disk`.
    pub is_trusted: bool,
    /// What the founders of a restore knew, for any of them that is late. A claim has it beside this.
    #[serde(skip)]
    pub findings: Option<Box<Findings>>,
}

impl Running {
    /// What it tells a peer that has made this claim, or none yet. Only a late founder gets the findings.
    pub fn claim_for(&self, peer: Option<&Claim>) -> Claim {
        let Self { begun, tickets, amends, findings, .. } = self;
        let is_late = matches!(peer, Some(Claim::Founder(it, _)) if tickets.contains(&it.ticket));
        let findings = findings.as_ref().filter(|_| is_late).cloned();
        let (begun, tickets, amends) = (begun.clone(), tickets.clone(), amends.clone());
        Self { begun, tickets, amends, findings, ..*self }.into()
    }

    /// Whether its restore knew of that history, and so came later, though it is no descendant.
    pub fn has_replaced(&self, other: HistoryId) -> bool {
        let known = self.amends.as_ref().map(|it| it.known_to.0);
        known == Some(other) && other != self.begun.id
    }
}

/// Each replica's claim.
pub type Claims = BTreeMap<NodeId, Claim>;

/// What a replica tells another of its history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    /// Its folder is empty, and it looks for a history to join.
    Blank,
    #[doc(hidden)]
    Reserved1(codec::Reserved),
    #[doc(hidden)]
    Reserved2(codec::Reserved),
    #[doc(hidden)]
    Reserved3(codec::Reserved),
    #[doc(hidden)]
    Reserved4(codec::Reserved),
    /// It is of a history.
    Running(Box<Running>),
    #[doc(hidden)]
    Reserved6(codec::Reserved),
    #[doc(hidden)]
    Reserved7(codec::Reserved),
    #[doc(hidden)]
    Reserved8(codec::Reserved),
    #[doc(hidden)]
    Reserved9(codec::Reserved),
    #[doc(hidden)]
    Reserved10(codec::Reserved),
    #[doc(hidden)]
    Reserved11(codec::Reserved),
    #[doc(hidden)]
    Reserved12(codec::Reserved),
    #[doc(hidden)]
    Reserved13(codec::Reserved),
    #[doc(hidden)]
    Reserved14(codec::Reserved),
    #[doc(hidden)]
    Reserved15(codec::Reserved),
    /// It is of a history that it helped to restore, with [`Running::findings`].
    Founded(Box<Running>, Box<Findings>),
    /// It has been restored, and waits for the other founders.
    Founder(Founder, Sequel),
    /// It was started with `--trust-disk`, and waits for the others that were.
    Trusted(Box<Trusted>),
}

impl From<Running> for Claim {
    fn from(mut running: Running) -> Self {
        match running.findings.take() {
            Some(findings) => Self::Founded(running.into(), findings),
            None => Self::Running(running.into()),
        }
    }
}

impl Claim {
    /// The history that it is of, if any yet.
    pub fn begun(&self) -> Option<&Begun> {
        self.running().map(|it| &it.begun)
    }

    /// The same, with all that it tells of it.
    pub fn running(&self) -> Option<&Running> {
        if let Self::Running(it) | Self::Founded(it, _) = self { Some(it) } else { None }
    }
}

/// Founders of two releases would log different entries. So each release gives their claims new
/// positions, cannot decode the other's, and takes it for silent.
impl LinkMessage for Claim {}

/// The history that an empty replica joins, given its peers' claims, or else what it waits for. It
/// joins one that no peer's history outranks, unless a restore is about to begin another.
///
/// With `create`, it is the original history once all the voters turn out to be empty too. Silence will
/// not do, since `--create` may have been left on a replica of a restored venue.
pub(crate) fn for_blank(
    claims: &Claims,
    (own, voters): (NodeId, &BTreeSet<NodeId>),
    create: bool,
) -> Result<Begun, String> {
    let begun = || claims.iter().filter_map(|(id, claim)| Some((*id, claim.begun()?)));
    let seen: Sightings = begun().map(|(id, it)| (id, it.lineage())).collect();
    let mut standing =
        begun().map(|it| it.1).filter(|it| seen.successor(&it.lineage(), voters).is_none());
    let restored = claims.values().filter(|it| matches!(it, Claim::Founder(..))).count();
    let first = standing.next();
    let leads = |claim: &Claim| claim.running().is_some_and(|it| it.leads);
    let may_begin =
        |(id, it): (&NodeId, &Claim)| matches!(it, Claim::Trusted(it) if it.may_vote(*id));
    if claims.iter().any(may_begin) && !claims.values().any(leads) {
        return Err(
            "the replicas with --trust-disk to begin a history, as its disk is empty".into()
        );
    }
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

pub(crate) fn list<'a>(ids: impl IntoIterator<Item = &'a NodeId>) -> String {
    ids.into_iter().map(NodeId::to_string).collect::<Vec<_>>().join(", ")
}
