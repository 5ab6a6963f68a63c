//! Keeps histories apart. A replica's history is settled before its stages open and never changes
//! while it runs, and it links only to peers of the same one. So consensus never sees two.
//!
//! Each link between replicas starts with both ends' [`Claim`]s. A later history was begun on
//! purpose, by a majority of restored voters, so a replica that hears of one stops for good.

mod lobby;
mod restored;

pub(crate) use lobby::settle;

use crate::folder::{self, Kind, Owner};
use anyhow::anyhow;
use kestrel_net::{LinkReader, LinkWriter};
use kestrel_replica::Verified;
use kestrel_types::*;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::{io, path::PathBuf, time::Duration};

const CLAIM_TIMEOUT: Duration = Duration::from_secs(3);

/// Where a restore ended. Folders with the same origin hold the same log, whichever backup it is from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Origin {
    lineage: Lineage,
    index: u64,
    term: u64,
    block: BlockId,
    boundary: (Boundary, StateHash),
    voters: BTreeSet<NodeId>,
    history_min: HistoryId,
}

impl Origin {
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
}

impl std::fmt::Display for Origin {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (boundary, history) = (self.boundary.0, self.lineage.history());
        write!(f, "boundary {boundary} and entry {} (term {}) of {history}", self.index, self.term)
    }
}

/// A history that has begun.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Begun {
    id: HistoryId,
    /// The original history has none.
    origin: Option<Origin>,
    /// The replicas that are known to have joined it. One of them that shows up freshly restored
    /// belongs to a second restore of the same backup.
    joined: BTreeSet<NodeId>,
}

/// What a data folder says of its history.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Standing {
    /// It has been restored, and its history has yet to begin.
    Restored(Origin),
    Begun(Begun),
}

/// What a replica tells another of its history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Claim {
    /// Its folder is empty, and it looks for a history to join.
    Blank,
    /// It waits for the voter that it `backs` to begin a history. `time` is its clock's.
    Restored {
        origin: Origin,
        backs: NodeId,
        time: Millis,
    },
    Begun(Begun),
}

impl LinkMessage for Claim {}

async fn exchange(
    own: &Claim,
    reader: &mut LinkReader,
    writer: &mut LinkWriter,
) -> io::Result<Claim> {
    let exchange = async {
        writer.send(own).await?;
        reader.receive().await
    };
    tokio::time::timeout(CLAIM_TIMEOUT, exchange).await?
}

pub(crate) fn abandoned(history: HistoryId, by: HistoryId) -> anyhow::Error {
    anyhow!(
        "its data is of an abandoned history: a restore left {history} and began {by}. Move the \
         folder away, and start the replica with an empty one"
    )
}

/// A running replica's history.
pub(crate) struct History {
    folder: PathBuf,
    owner: Owner,
    /// None once it is abandoned.
    begun: Mutex<Option<Begun>>,
    lineage: Lineage,
    stop: crossbeam_channel::Sender<anyhow::Result<()>>,
}

impl History {
    /// `stop` is told why the replica must stop.
    pub fn new(
        (folder, owner): (PathBuf, Owner),
        begun: Begun,
        stop: crossbeam_channel::Sender<anyhow::Result<()>>,
    ) -> Self {
        let lineage = begun.origin.as_ref().map_or_else(Lineage::default, |origin| {
            let fork = Fork { history: begun.id, after: origin.block };
            Lineage([&origin.lineage.0[..], &[fork]].concat())
        });
        Self { folder, owner, begun: Mutex::new(Some(begun)), lineage, stop }
    }

    pub fn lineage(&self) -> &Lineage {
        &self.lineage
    }

    /// Opens a link with a peer, from either end. It fails unless both are of one history.
    pub async fn meet(
        &self,
        peer: NodeId,
        reader: &mut LinkReader,
        writer: &mut LinkWriter,
    ) -> io::Result<()> {
        let own = self.begun.lock().clone().ok_or(io::ErrorKind::ConnectionAborted)?;
        let Claim::Begun(other) = exchange(&Claim::Begun(own), reader, writer).await? else {
            return Err(io::Error::other("it has joined no history yet"));
        };
        let (own, theirs) = (self.lineage.history(), other.id);
        if theirs < own {
            tracing::warn!(%peer, %theirs, "refused a replica of an abandoned history");
        } else if let Err(error) = self.note(other) {
            _ = self.stop.send(Err(error));
        } else {
            return Ok(());
        }
        Err(io::Error::other(format!("it is of {theirs}, not of {own}")))
    }

    /// Saves what a peer of this history or a later one has shown. An error stops the replica.
    fn note(&self, other: Begun) -> anyhow::Result<()> {
        let (mut guard, history) = (self.begun.lock(), self.lineage.history());
        let mark = |kind| folder::mark(&self.folder, &self.owner, Some(kind));
        if other.id > history {
            if guard.take().is_some() {
                mark(Kind::Abandoned { history, by: other.id })?;
            }
            return Err(abandoned(history, other.id));
        }
        if let Some(own) = guard.as_mut().filter(|own| !own.joined.is_superset(&other.joined)) {
            own.joined.extend(other.joined);
            mark(Kind::Data(Standing::Begun(own.clone())))?;
        }
        Ok(())
    }
}
