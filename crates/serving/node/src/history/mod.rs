//! Keeps histories apart: the links and the files around [`kestrel_restore`].

mod addendum;
mod appeal;
mod lobby;
pub(crate) mod observer;
mod remnant;
mod settle;
mod stores;

pub(crate) use addendum::{Sources, tell_addenda};
pub(crate) use appeal::appeal;
pub(crate) use remnant::Remnant;
pub(crate) use settle::Settler;
pub(crate) use stores::Stores;

use crate::folder::{self, Kind, Owner};
use anyhow::anyhow;
use kestrel_net::{LinkReader, LinkWriter, Linker};
use kestrel_restore::{Begun, Claim, Running};
use kestrel_types::*;
use parking_lot::Mutex;
use std::{io, path::PathBuf, sync::Arc, time::Duration};
use tokio::time::timeout;

/// How long a replica that runs waits for a peer's answer.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(3);
/// A founder's claim has every abandoned movement. So it has this long, unless its link falls silent.
const FINDINGS_TIMEOUT: Duration = Duration::from_secs(600);
const FINDINGS_SILENCE_MAX: Duration = Duration::from_secs(30);

/// The caller speaks first, and the other end answers. If both wrote at once, long claims would block both.
async fn ask(own: &Claim, reader: &mut LinkReader, writer: &mut LinkWriter) -> io::Result<Claim> {
    let limit = match own {
        Claim::Founder(..) | Claim::Trusted(_) => FINDINGS_TIMEOUT,
        _ => CLAIM_TIMEOUT,
    };
    let exchange = async {
        writer.send(own).await?;
        receive(reader).await
    };
    timeout(limit, exchange).await?
}

async fn answer(
    own: impl FnOnce(&Claim) -> Arc<Claim>,
    reader: &mut LinkReader,
    writer: &mut LinkWriter,
) -> io::Result<Claim> {
    let exchange = async {
        let theirs = receive(reader).await?;
        writer.send(&*own(&theirs)).await.map(|()| theirs)
    };
    timeout(FINDINGS_TIMEOUT, exchange).await?
}

async fn receive(reader: &mut LinkReader) -> io::Result<Claim> {
    let usual = reader.silence_max.replace(FINDINGS_SILENCE_MAX);
    let claim = reader.receive().await;
    reader.silence_max = usual;
    claim
}

/// Which end of a link a replica is.
#[derive(Clone, Copy)]
pub(crate) enum End {
    Calling,
    Called,
}

pub(crate) fn abandoned(history: HistoryId, by: HistoryId) -> anyhow::Error {
    anyhow!(
        "its data is of an abandoned history: a restore or --trust-disk left {history} and began {by}. Move the \
         folder away, and start the replica with an empty one"
    )
}

/// A running replica's history.
pub(crate) struct History {
    folder: PathBuf,
    owner: Owner,
    linker: Linker,
    running: Mutex<Running>,
    lineage: Lineage,
    /// None once it is abandoned.
    seen: Mutex<Option<Sightings>>,
    remnant: Arc<Remnant>,
    stop: crossbeam_channel::Sender<anyhow::Result<()>>,
}

impl History {
    /// `stop` is told why the replica must stop.
    pub fn new(
        (folder, owner): (PathBuf, Owner),
        (running, linker): (Running, Linker),
        remnant: Arc<Remnant>,
        stop: crossbeam_channel::Sender<anyhow::Result<()>>,
    ) -> Self {
        let lineage = running.begun.lineage();
        let seen = Mutex::new(Some(Sightings::new()));
        Self { folder, owner, linker, running: running.into(), lineage, seen, remnant, stop }
    }

    pub fn lineage(&self) -> &Lineage {
        &self.lineage
    }

    /// Peers that were told to trust their disks need not, if this replica leads.
    pub fn set_leads(&self, leads: bool) {
        self.running.lock().leads = leads;
    }

    /// Opens a link with a peer, from either end. It fails unless both are of one history.
    pub async fn meet(
        &self,
        (peer, end): (NodeId, End),
        reader: &mut LinkReader,
        writer: &mut LinkWriter,
    ) -> io::Result<()> {
        self.seen.lock().as_ref().ok_or(io::ErrorKind::ConnectionAborted)?;
        let own = |theirs: Option<&Claim>| self.running.lock().claim_for(theirs);
        let claim = match end {
            End::Calling => ask(&own(None), reader, writer).await?,
            End::Called => answer(|theirs| own(Some(theirs)).into(), reader, writer).await?,
        };
        let other =
            claim.begun().ok_or_else(|| io::Error::other("it has joined no history yet"))?;
        let is_replaced = claim.running().is_some_and(|it| it.has_replaced(self.lineage.history()));
        if let Err(error) = self.note(peer, other, is_replaced) {
            _ = self.stop.send(Err(error));
        }
        let (own, theirs) = (self.lineage.history(), other.id);
        if own == theirs {
            return self.remnant.meet(peer).map_err(|why| {
                _ = self.stop.send(Err(why));
                io::ErrorKind::ConnectionAborted.into()
            });
        }
        tracing::warn!(%peer, %theirs, "refused a replica of another history");
        Err(io::Error::other(format!("it is of {theirs}, not of {own}")))
    }

    /// An error stops the replica.
    fn note(&self, peer: NodeId, other: &Begun, is_replaced: bool) -> anyhow::Result<()> {
        let (mut guard, history) = (self.seen.lock(), self.lineage.history());
        let Some(seen) = guard.as_mut() else { return Ok(()) };
        if !self.running.lock().has_replaced(other.id) {
            seen.note(peer, other.lineage());
        }
        let voters = self.linker.credentials().likely_voters();
        let by = is_replaced.then_some(other.id).or(seen.successor(&self.lineage, &voters));
        let Some(by) = by else { return Ok(()) };
        *guard = None;
        // An id that is lower may be that of older folders which somebody has put back.
        if by < history && !is_replaced {
            anyhow::bail!(
                "its data is of {history}, but a majority of voters are in {by}, which another \
                 restore began. If that is the one to keep, start this replica with an empty folder"
            );
        }
        folder::mark(&self.folder, &self.owner, Some(Kind::Abandoned { history, by }))?;
        Err(abandoned(history, by))
    }
}
