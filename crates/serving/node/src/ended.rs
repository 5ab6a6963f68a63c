//! Whether a continuous backup's venue has stopped. A restored one would trade beside it.
//!
//! Its replicas are asked. Where they are out of reach, its log must stand still for longer than any
//! write may take, which no clock and no slow store can feign.

use crate::{folder::Owner, onlooker};
use anyhow::{Result, bail, ensure};
use kestrel_net::{ClusterConfig, ReplicaConfig, remark};
use kestrel_records::REQUEST_TIMEOUT;
use kestrel_replica::BackupPlace;
use std::io::ErrorKind::ConnectionRefused;
use std::time::{Duration, Instant};

/// Longer than a shipper rests between two writes, or than another waits before it steps in.
const PAUSE_MAX: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_secs(1);
const ADVICE: &str = "Stop all its replicas first. To practise beside it, add --drill";

pub(crate) fn check(place: &BackupPlace, cluster: &ClusterConfig, owner: &Owner) -> Result<()> {
    let (before, start) = (place.progress()?, Instant::now());
    let mut still = PAUSE_MAX;
    if !most_have_stopped(place, cluster, owner)? {
        still += REQUEST_TIMEOUT;
        remark!("its replicas may be out of reach, so watching it for {} s", still.as_secs());
    }
    loop {
        let is_last = start.elapsed() >= still;
        ensure!(place.progress()? == before, "its venue still runs, and ships there. {ADVICE}");
        if is_last {
            return Ok(());
        }
        std::thread::sleep(LOOK_EVERY);
    }
}

/// Fails if one of them runs.
fn most_have_stopped(place: &BackupPlace, cluster: &ClusterConfig, owner: &Owner) -> Result<bool> {
    let (hosts, histories) = (place.hosts(&owner.cluster)?, place.histories()?);
    let Ok(linkers) = onlooker::linkers(cluster, owner.replica) else { return Ok(false) };
    let replica_at = |(place, host): (usize, &String)| {
        let address = host.parse().ok()?;
        let listed = cluster.replicas.iter().find(|it| it.address == address);
        // A standby's file has the same ids.
        Some(ReplicaConfig { address, ..listed.or(cluster.replicas.get(place))?.clone() })
    };
    let replicas = Vec::from_iter(hosts.iter().enumerate().filter_map(replica_at));
    let mut stopped = 0;
    for (replica, answer) in replicas.iter().zip(onlooker::visit_all(&linkers, &replicas)?) {
        match answer {
            Ok(it) if histories.contains(&it.history) && it.pulse.has_state() => {
                bail!("its venue still runs: replica {} is at {}. {ADVICE}", it.id, replica.address)
            }
            // A firewall may refuse too, but not between the hosts of the restored venue.
            Err(error) if error.kind() == ConnectionRefused => {
                stopped += usize::from(cluster.replicas.contains(replica));
            }
            Err(_) => {}
            // It has been restored already, or wiped.
            Ok(_) => stopped += 1,
        }
    }
    Ok(2 * stopped > hosts.len())
}
