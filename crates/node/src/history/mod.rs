//! Keeps histories apart: the links and the files around [`kestrel_replica::history`].

mod appeal;
mod lobby;

pub(crate) use appeal::{appeal, is_agreed};
pub(crate) use lobby::{Wishes, settle};

use crate::folder::{self, Kind, Owner};
use anyhow::anyhow;
use kestrel_net::{LinkReader, LinkWriter, Linker};
use kestrel_replica::history::{Begun, Claim, Origin};
use kestrel_types::*;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{io, path::PathBuf, time::Duration};

const CLAIM_TIMEOUT: Duration = Duration::from_secs(3);

/// What a data folder says of its history.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Standing {
    /// It has been restored, and its history has yet to begin.
    Restored(Origin),
    Begun(Begun),
}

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
    linker: Linker,
    claim: Claim,
    lineage: Lineage,
    /// None once it is abandoned.
    seen: Mutex<Option<Sightings>>,
    stop: crossbeam_channel::Sender<anyhow::Result<()>>,
}

impl History {
    /// `stop` is told why the replica must stop.
    pub fn new(
        (folder, owner): (PathBuf, Owner),
        (claim, linker): (Claim, Linker),
        stop: crossbeam_channel::Sender<anyhow::Result<()>>,
    ) -> Self {
        let lineage = claim.begun().expect("the lobby has settled it").lineage();
        let seen = Mutex::new(Some(Sightings::new()));
        Self { folder, owner, linker, claim, lineage, seen, stop }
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
        self.seen.lock().as_ref().ok_or(io::ErrorKind::ConnectionAborted)?;
        let claim = exchange(&self.claim, reader, writer).await?;
        let other =
            claim.begun().ok_or_else(|| io::Error::other("it has joined no history yet"))?;
        if let Err(error) = self.note(peer, other) {
            _ = self.stop.send(Err(error));
        }
        let (own, theirs) = (self.lineage.history(), other.id);
        if own == theirs {
            return Ok(());
        }
        tracing::warn!(%peer, %theirs, "refused a replica of another history");
        Err(io::Error::other(format!("it is of {theirs}, not of {own}")))
    }

    /// An error stops the replica.
    fn note(&self, peer: NodeId, other: &Begun) -> anyhow::Result<()> {
        let (mut guard, history) = (self.seen.lock(), self.lineage.history());
        let Some(seen) = guard.as_mut() else { return Ok(()) };
        seen.note(peer, other.lineage());
        let voters = self.linker.credentials().config().likely_voters();
        let Some(by) = seen.successor(&self.lineage, &voters) else { return Ok(()) };
        *guard = None;
        // An id that is lower may be that of older folders which somebody has put back.
        if by < history {
            anyhow::bail!(
                "its data is of {history}, but a majority of voters are in {by}, which another \
                 restore began. If that is the one to keep, start this replica with an empty folder"
            );
        }
        folder::mark(&self.folder, &self.owner, Some(Kind::Abandoned { history, by }))?;
        Err(abandoned(history, by))
    }
}
