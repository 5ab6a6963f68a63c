//! Where a replica with an empty or a restored folder waits until it knows its history.
//!
//! It asks its peers for their claims, answers theirs, and tells gateways what it waits for.

use super::{Begun, Claim, Standing, exchange, restored::Restored};
use crate::folder::{self, Kind, Owner};
use crate::wiring::{elapsed, now};
use anyhow::{Context, Result, bail};
use kestrel_consensus::Start;
use kestrel_disk::{Disk, RealDisk};
use kestrel_log::Witness;
use kestrel_net::{
    ClusterConfig, LinkReader, LinkWriter, Linker, NodeName, ReplicaConfig, build_name,
};
use kestrel_types::{NodeId, Rules, node_wire::*};
use parking_lot::Mutex;
use std::{collections::BTreeMap, io, path::Path, sync::Arc, time::Duration};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::{interval, sleep, timeout};

/// How long a round of questions waits for a silent peer.
const ROUND_MAX: Duration = Duration::from_secs(1);
const ROUND_GAP: Duration = Duration::from_millis(50);
const BLANK_WAITS_FOR: &str =
    "a member of a cluster to answer, as its disk is empty (a new cluster needs --create)";

struct Lobby {
    id: NodeId,
    rules: Rules,
    linker: Linker,
    claim: Mutex<Claim>,
    waiting_for: Mutex<String>,
}

/// The history of the replica that owns a folder. If the folder does not say, this waits until its
/// peers do, and saves it.
pub(crate) async fn settle(
    (data, owner, standing): (&Path, &Owner, Option<Standing>),
    (cluster, linker): (&ClusterConfig, &Linker),
    (start, rules): (Start, Rules),
) -> Result<Begun> {
    let (disk, id) = (Arc::new(RealDisk::new(data)?), owner.replica);
    let origin = match standing {
        Some(Standing::Begun(begun)) => return Ok(begun),
        Some(Standing::Restored(origin)) => Some(origin),
        None if !disk.list("log")?.is_empty() => return Ok(Begun::default()),
        None if disk.list("checkpoint")?.is_empty() => None,
        // Trusted, it would go on from an old boundary and use the numbers after it again.
        None if start == Start::TrustDisk => bail!(
            "it has a checkpoint but no log, like a backup of the first release; make a data folder \
             of it with `kestrel restore`"
        ),
        None => return Ok(Begun::default()),
    };
    let restored = origin.clone().map(|origin| Restored::new(id, origin));
    let claim = restored.as_ref().map_or(Claim::Blank, |it| it.claim(now().wall));
    let (linker, waiting_for) = (linker.clone(), Mutex::new("its peers to answer".into()));
    let lobby = Arc::new(Lobby { id, rules, linker, claim: claim.into(), waiting_for });
    let address = &cluster.replica(id)?.address;
    let listener = TcpListener::bind(address.listen()?).await;
    let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
    let mut begun = tokio::select! {
        begun = lobby.wait(restored, start == Start::Create) => begun,
        () = lobby.linker.follow_files() => unreachable!("it follows them for ever"),
        never = lobby.listen(listener) => match never {},
    };
    if let Some(origin) = origin {
        let log = (disk as Arc<dyn Disk>, Witness::for_folder(data)?);
        let end = (origin.index, origin.term);
        kestrel_replica::begin_history(log, (id, rand::random()), end, begun.id)?;
    }
    if begun.origin.is_some() {
        begun.joined.insert(id);
        folder::mark(data, owner, Some(Kind::Data(Standing::Begun(begun.clone()))))?;
        tracing::info!(history = begun.id.0, "joined a restored history");
    }
    Ok(begun)
}

/// The newest history of any peer. While a majority is restored, a newer one is about to begin.
///
/// Given `founders`, it is the original history once they all turn out to be empty too. Silence will
/// not do, since `--create` may have been left on a replica of a restored venue.
fn for_blank(
    claims: BTreeMap<NodeId, Claim>,
    founders: Option<&[NodeId]>,
) -> Result<Begun, String> {
    let absent = founders.into_iter().flatten().filter(|id| !claims.contains_key(id));
    let absent: Vec<_> = absent.map(NodeId::to_string).collect();
    let (mut newest, mut restored) = (None::<Begun>, Vec::new());
    for claim in claims.into_values() {
        match claim {
            Claim::Begun(it) if newest.as_ref().is_none_or(|old| it.id > old.id) => {
                newest = Some(it)
            }
            Claim::Restored { origin, .. } => restored.push(origin),
            _ => {}
        }
    }
    let is_majority = restored.iter().any(|origin| restored.len() > origin.voters.len() / 2);
    if is_majority || (newest.is_none() && !restored.is_empty()) {
        return Err("restored voters to begin their history, as its disk is empty".into());
    }
    match (newest, founders) {
        (Some(newest), _) => Ok(newest),
        (None, None) => Err(BLANK_WAITS_FOR.into()),
        (None, Some(_)) if absent.is_empty() => Ok(Begun::default()),
        (None, Some(_)) => {
            Err(format!("an answer from replicas {}, to found the cluster", absent.join(", ")))
        }
    }
}

impl Lobby {
    async fn wait(self: &Arc<Self>, mut restored: Option<Restored>, create: bool) -> Begun {
        loop {
            let config = self.linker.credentials().config().clone();
            let (successors, mut peers) = (config.successors(), config.replicas);
            peers.retain(|peer| peer.id != self.id);
            let others = peers.iter().filter(|it| it.voter || successors.contains(&it.id));
            let others: Vec<_> = others.map(|it| it.id).collect();
            let mut claims = self.ask(peers).await;
            let outcome = match &mut restored {
                None => for_blank(claims, create.then_some(&others)),
                Some(restored) => {
                    claims.insert(self.id, restored.claim(now().wall));
                    let outcome = restored.hear(&claims, elapsed(), rand::random());
                    *self.claim.lock() = restored.claim(now().wall);
                    outcome
                }
            };
            match outcome {
                Ok(begun) => return begun,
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
                io::Result::Ok((peer.id, lobby.exchange(reader, writer).await?))
            }));
        }
        asks.join_all().await.into_iter().flatten().flatten().collect()
    }

    async fn exchange(&self, mut reader: LinkReader, mut writer: LinkWriter) -> io::Result<Claim> {
        let own = self.claim.lock().clone();
        exchange(&own, &mut reader, &mut writer).await
    }

    /// Dropping it ends every link, so that callers come back to the replica itself.
    async fn listen(self: &Arc<Self>, listener: TcpListener) -> std::convert::Infallible {
        let mut links = JoinSet::new();
        loop {
            let (tcp, lobby) = (crate::listener::next_caller(&listener).await.0, self.clone());
            links.spawn(async move {
                match lobby.linker.accept(tcp).await? {
                    (NodeName::Replica(_), reader, writer) => {
                        lobby.exchange(reader, writer).await.map(drop)
                    }
                    (_, reader, writer) => lobby.tell_status(reader, writer).await,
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
