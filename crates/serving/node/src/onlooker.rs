//! Asks the replicas how far the venue has got, from the host of one of them.

use crate::folder::Owner;
use anyhow::{Context, Result, ensure};
use kestrel_disk::{Disk, RealDisk};
use kestrel_net::{CLUSTER_FILE_NAME, ClusterConfig, Linker, NodeName, ReplicaConfig};
use kestrel_types::node_wire::{Control, ControlReply, FromReplica, Pulse, ToReplica};
use kestrel_types::{HistoryId, Lineage, NodeId};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::{io, time::Duration};

/// Has a data folder's [`Whereabouts`].
const WHEREABOUTS_FILE: &str = "cluster.json";
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// Where a replica last ran.
#[derive(Serialize, Deserialize)]
struct Whereabouts {
    version: u32,
    cluster: PathBuf,
    data: PathBuf,
}

/// Leaves word in a data folder of where its cluster file is, for `kestrel backup`.
pub(crate) fn note(data: &Path, cluster: &Path) -> Result<()> {
    let (disk, cluster) = (RealDisk::new(data)?, std::path::absolute(cluster)?);
    let whereabouts = Whereabouts { version: 1, cluster, data: data.canonicalize()? };
    let json = serde_json::to_vec(&whereabouts)?;
    if disk.read(WHEREABOUTS_FILE)?.as_ref() != Some(&json) {
        disk.replace(WHEREABOUTS_FILE, &json)?;
    }
    Ok(())
}

fn whereabouts(data: &Path) -> Option<Whereabouts> {
    let json = RealDisk::read_only(data).read(WHEREABOUTS_FILE).ok()??;
    serde_json::from_slice(&json).ok().filter(|it: &Whereabouts| it.version == 1)
}

/// Where a folder's replica last ran, if it says that this was elsewhere.
pub(crate) fn moved_from(data: &Path) -> Option<PathBuf> {
    let ran = whereabouts(data)?.data;
    (data.canonicalize().ok()? != ran).then_some(ran)
}

/// What a running replica said.
pub(crate) struct Answer {
    pub id: NodeId,
    pub history: HistoryId,
    pub pulse: Pulse,
    /// If its venue has a continuous backup, or has lost one.
    pub backup_lag_ms: Option<u64>,
}

/// What came of asking every replica.
#[derive(Default)]
pub(crate) struct Heard {
    pub answers: Vec<Answer>,
    /// Why it could not ask, or was turned away. A replica that is down is no such reason.
    pub obstacle: Option<String>,
}

/// Asks the replicas of the cluster file that is given, or else of the one that the folder names.
pub(crate) fn ask(data: &Path, owner: &Owner, given: Option<&Path>) -> Result<Heard> {
    let (noted, data) = (whereabouts(data), data.canonicalize()?);
    // Earlier releases left no word. `kestrel up` has the file beside the folders.
    let usual = noted.map_or_else(|| data.with_file_name(CLUSTER_FILE_NAME), |it| it.cluster);
    match ask_all(given.unwrap_or(&usual), owner) {
        Ok(heard) => Ok(heard),
        Err(error) if given.is_some() => Err(error),
        Err(error) => {
            let obstacle = Some(format!("{error:#}; name the cluster file with --cluster"));
            Ok(Heard { answers: Vec::new(), obstacle })
        }
    }
}

fn ask_all(file: &Path, owner: &Owner) -> Result<Heard> {
    let cluster = ClusterConfig::load(file)?;
    let is_own = Owner::new(&cluster, owner.replica) == *owner;
    ensure!(is_own, "{} is of another cluster", file.display());
    let mut heard = Heard::default();
    for answer in visit_all(&linkers(&cluster, owner.replica)?, &cluster.replicas)? {
        match answer {
            Ok(answer) => heard.answers.push(answer),
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                heard.obstacle = Some(error.to_string());
            }
            Err(_) => {}
        }
    }
    Ok(heard)
}

/// What a replica's host can ask with, best first. Few hosts have a tool's certificate.
pub(crate) fn linkers(cluster: &ClusterConfig, replica: NodeId) -> Result<Vec<Linker>> {
    let [own, tool] = [NodeName::Replica(replica), NodeName::Tool]
        .map(|name| Linker::new(cluster, name).context("it has no certificate to ask with"));
    Ok(match tool {
        Ok(tool) => [tool].into_iter().chain(own).collect(),
        Err(_) => vec![own?],
    })
}

/// Each replica's answer, in order.
pub(crate) fn visit_all(
    linkers: &[Linker],
    replicas: &[ReplicaConfig],
) -> Result<Vec<io::Result<Answer>>> {
    let ask = |replica: ReplicaConfig| {
        let linkers = linkers.to_vec();
        async move {
            let mut answer = visit(&linkers[0], &replica).await;
            if let (Err(error), Some(own)) = (&answer, linkers.get(1))
                && error.kind() == io::ErrorKind::PermissionDenied
            {
                answer = visit(own, &replica).await;
            }
            answer
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let visits = Vec::from_iter(replicas.iter().map(|it| runtime.spawn(ask(it.clone()))));
    visits.into_iter().map(|visit| Ok(runtime.block_on(visit)?)).collect()
}

async fn visit(linker: &Linker, replica: &ReplicaConfig) -> io::Result<Answer> {
    let ask = async {
        let (mut reader, mut writer) = linker.visit(replica.id, &replica.address).await?;
        let lineage = match reader.receive().await? {
            FromReplica::History(lineage) => lineage,
            // It waits for a history to begin.
            FromReplica::Pulse(_) => Lineage::default(),
            _ => return Err(io::ErrorKind::InvalidData.into()),
        };
        writer.send(&ToReplica::Control { id: 0, control: Control::Status }).await?;
        loop {
            if let FromReplica::Controlled { result, .. } = reader.receive().await? {
                let Ok(ControlReply::Status(status)) = result else {
                    return Err(io::ErrorKind::InvalidData.into());
                };
                let (id, history, pulse) = (replica.id, lineage.history(), status.pulse);
                return Ok(Answer { id, history, pulse, backup_lag_ms: status.backup_lag_ms });
            }
        }
    };
    tokio::time::timeout(ANSWER_TIMEOUT, ask).await?
}
