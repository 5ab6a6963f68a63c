//! Where a replica with an empty or a restored folder waits until it knows its history.
//!
//! It asks its peers for their claims, answers theirs, and tells gateways what it waits for.

use super::{Standing, exchange};
use crate::folder::{self, Kind, Owner};
use crate::wiring::now;
use anyhow::{Result, anyhow, bail};
use kestrel_consensus::Start;
use kestrel_disk::{Disk, RealDisk};
use kestrel_log::Witness;
use kestrel_net::{
    Caller, ClusterConfig, Door, LinkReader, LinkWriter, Linker, NodeName, ReplicaConfig,
    build_name,
};
use kestrel_replica::history::*;
use kestrel_types::{Millis, NodeId, Rules, node_wire::*};
use parking_lot::Mutex;
use std::{collections::BTreeMap, io, path::Path, sync::Arc, time::Duration};
use tokio::task::JoinSet;
use tokio::time::{interval, sleep, timeout};

/// How long a round of questions waits for a silent peer.
const ROUND_MAX: Duration = Duration::from_secs(1);
const ROUND_GAP: Duration = Duration::from_millis(50);

/// What the operator has said that bears on a replica's history.
pub(crate) struct Wishes<'a> {
    pub start: Start,
    pub rules: Rules,
    /// The voters that a restore leaves out.
    pub without: &'a [NodeId],
    pub clock_error_ms: i64,
}

struct Lobby {
    id: NodeId,
    rules: Rules,
    linker: Linker,
    claim: Claim,
    /// Each peer's last claim. A founder that has heard this one may begin, and fall silent at once.
    heard: Mutex<BTreeMap<NodeId, Claim>>,
    waiting_for: Mutex<String>,
}

/// What the replica that owns a folder claims of its history. If the folder does not say, this waits
/// until its peers do, and saves it.
pub(crate) async fn settle(
    (data, owner, standing): (&Path, &Owner, Option<Standing>),
    (cluster, linker): (&ClusterConfig, &Linker),
    Wishes { start, rules, without, clock_error_ms }: Wishes<'_>,
) -> Result<Claim> {
    let (disk, id) = (Arc::new(RealDisk::new(data)?), owner.replica);
    let restored = match standing {
        Some(Standing::Begun(begun)) => {
            // It may have stopped between joining and spending its ticket.
            return Ok(Claim::Founded(begun, Tickets::spend(&*disk, &Witness::for_folder(data)?)?));
        }
        Some(Standing::Restored(origin)) => {
            let time = Millis(now().wall.0.saturating_add_signed(clock_error_ms));
            let fresh = Ticket { number: rand::random(), time };
            Some((origin, Tickets::own(&*disk, &Witness::for_folder(data)?, fresh)?))
        }
        None if disk.list("log")?.is_empty() && disk.list("checkpoint")?.is_empty() => None,
        // Trusted, it would go on from an old boundary and use the numbers after it again.
        None if disk.list("log")?.is_empty() && start == Start::TrustDisk => bail!(
            "it has a checkpoint but no log, like a backup of the first release; make a data folder \
             of it with `kestrel restore`"
        ),
        None => return Ok(Claim::Begun(Begun::default())),
    };
    let founder = restored.clone().map(|(origin, ticket)| Founder::new(origin, without, ticket));
    let claim =
        founder.transpose().map_err(|why| anyhow!(why))?.map_or(Claim::Blank, Claim::Founder);
    let (linker, waiting_for) = (linker.clone(), Mutex::new("its peers to answer".into()));
    let lobby = Arc::new(Lobby { id, rules, linker, claim, heard: Mutex::default(), waiting_for });
    let door = Door::open(&cluster.replica(id)?.address, lobby.linker.clone())?;
    let (begun, tickets) = tokio::select! {
        found = lobby.wait(start == Start::Create) => found,
        () = lobby.linker.follow_files() => unreachable!("it follows them for ever"),
        never = lobby.listen(door) => match never {},
    };
    if let Some((origin, own)) = restored {
        Tickets::save(&*disk, own, tickets.clone())?;
        let log = (disk as Arc<dyn Disk>, Witness::for_folder(data)?);
        kestrel_replica::begin_history(log, (id, rand::random()), origin.end(), begun.id)?;
    }
    if begun != Begun::default() {
        folder::mark(data, owner, Some(Kind::Data(Standing::Begun(begun.clone()))))?;
        Tickets::spend(&RealDisk::new(data)?, &Witness::for_folder(data)?)?;
        tracing::info!(history = begun.id.0, "joined a restored history");
    }
    Ok(Claim::Founded(begun, tickets))
}

impl Lobby {
    async fn wait(self: &Arc<Self>, create: bool) -> (Begun, Vec<Ticket>) {
        loop {
            let config = self.linker.credentials().config().clone();
            let (voters, mut peers) = (config.likely_voters(), config.replicas);
            peers.retain(|peer| peer.id != self.id);
            let claims = self.ask(peers).await;
            let outcome = if let Claim::Founder(founder) = &self.claim {
                let mut claims = self.heard.lock().clone();
                claims.insert(self.id, self.claim.clone());
                founder.hear(&claims)
            } else {
                for_blank(&claims, (self.id, &voters), create).map(|it| (it, Vec::new()))
            };
            match outcome {
                Ok(found) => return found,
                Err(waiting_for) if *self.waiting_for.lock() != waiting_for => {
                    tracing::info!(waiting_for, "it has no history yet");
                    *self.waiting_for.lock() = waiting_for;
                }
                Err(_) => {}
            }
            sleep(ROUND_GAP).await;
        }
    }

    async fn ask(self: &Arc<Self>, peers: Vec<ReplicaConfig>) -> BTreeMap<NodeId, Claim> {
        let mut asks = JoinSet::new();
        for peer in peers {
            let lobby = self.clone();
            asks.spawn(timeout(ROUND_MAX, async move {
                let (reader, writer) = lobby.linker.connect(peer.id, &peer.address).await?;
                io::Result::Ok((peer.id, lobby.exchange(peer.id, reader, writer).await?))
            }));
        }
        asks.join_all().await.into_iter().flatten().flatten().collect()
    }

    async fn exchange(
        &self,
        peer: NodeId,
        mut reader: LinkReader,
        mut writer: LinkWriter,
    ) -> io::Result<Claim> {
        let claim = exchange(&self.claim, &mut reader, &mut writer).await?;
        self.heard.lock().insert(peer, claim.clone());
        Ok(claim)
    }

    /// Dropping it ends every link, so that callers come back to the replica itself.
    async fn listen(self: &Arc<Self>, mut door: Door) -> std::convert::Infallible {
        let mut links = JoinSet::new();
        loop {
            let (Caller { name, reader, writer, .. }, lobby) = (door.next().await, self.clone());
            links.spawn(async move {
                match name {
                    NodeName::Replica(peer) => lobby.exchange(peer, reader, writer).await.map(drop),
                    _ => lobby.tell_status(reader, writer).await,
                }
            });
            while links.try_join_next().is_some() {}
        }
    }

    async fn tell_status(&self, mut reader: LinkReader, mut writer: LinkWriter) -> io::Result<()> {
        let mut pulses = interval(Duration::from_millis(PULSE_MS));
        loop {
            let message = tokio::select! {
                _ = pulses.tick() => FromReplica::Pulse(Pulse::default()),
                asked = reader.receive() => {
                    let ToReplica::Control { id, control } = asked? else { continue };
                    FromReplica::Controlled { id, result: self.control(control) }
                }
            };
            writer.send(&message).await?;
        }
    }

    fn control(&self, control: Control) -> Result<ControlReply, String> {
        let waiting_for = self.waiting_for.lock().clone();
        if control != Control::Status {
            return Err(format!("it is waiting for {waiting_for}"));
        }
        let (id, waiting_for) = (self.id, Some(waiting_for));
        let (build, newest_rules) = (build_name().into(), self.rules);
        let status = ReplicaStatus { id, waiting_for, build, newest_rules, ..Default::default() };
        Ok(ControlReply::Status(status.into()))
    }
}
