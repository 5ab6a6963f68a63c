//! Has a new disk learn from its peers that the venue has had a continuous backup.

use crate::{onlooker, wiring::now};
use anyhow::Result;
use kestrel_disk::RealDisk;
use kestrel_net::{ClusterConfig, Linker};
use kestrel_replica::Sighting;
use kestrel_types::{Millis, NodeId};
use std::{path::Path, time::Duration};

const ASK_EVERY: Duration = Duration::from_secs(2);

/// Asks in the background, until a peer knows of a backup, or one that serves knows of none.
pub(crate) fn ask_about_backup(
    data: &Path,
    cluster: &ClusterConfig,
    own: NodeId,
    linker: &Linker,
) -> Result<()> {
    let (disk, linkers) = (RealDisk::new(data)?, [linker.clone()]);
    let peers = Vec::from_iter(cluster.replicas.iter().filter(|it| it.id != own).cloned());
    let ask = move || {
        while !peers.is_empty() {
            let visits = onlooker::visit_all(&linkers, &peers).unwrap_or_default();
            let answers = Vec::from_iter(visits.into_iter().flatten());
            let known = answers.iter().find_map(|it| Some((it.id, it.backup_lag_ms?)));
            if let Some((peer, lag_ms)) = known {
                let fresh_at = Millis(now().wall.0.saturating_sub(lag_ms));
                let source = format!("replica {peer}");
                return Sighting::hearsay("some place", &source, fresh_at).write(&disk);
            }
            if answers.iter().any(|it| it.pulse.serves) {
                return;
            }
            std::thread::sleep(ASK_EVERY);
        }
    };
    std::thread::Builder::new().name("hearsay".into()).spawn(ask)?;
    Ok(())
}
