//! Where a replica that tries a new build on its folder waits for a peer's word.
//!
//! It only listens. Peers send their notes to every member, whether or not it answers.

use crate::peers::ping;
use kestrel_net::{Caller, Door, NodeName};
use kestrel_replica::{Dispute, Ruling};
use kestrel_restore::Claim;
use std::{io, time::Duration};
use tokio::{task::JoinSet, time::timeout};

/// Time for peers that were restarted with it to load their states. A later start asks again.
const PATIENCE: Duration = Duration::from_secs(30);

/// The first ruling that follows from a peer of the same history.
pub(crate) async fn appeal(dispute: Dispute, claim: &Claim, door: Door) -> Option<Ruling> {
    tracing::warn!("this build {dispute} than the replica had saved; waiting for its peers' word");
    timeout(PATIENCE, listen(dispute, claim, door)).await.ok()
}

async fn listen(dispute: Dispute, claim: &Claim, mut door: Door) -> Ruling {
    let mut links = JoinSet::new();
    loop {
        tokio::select! {
            caller = door.next() => drop(links.spawn(hear(caller, dispute, claim.clone()))),
            Some(ended) = links.join_next() => if let Ok(Ok(Some(ruling))) = ended {
                return ruling;
            },
        }
    }
}

async fn hear(caller: Caller, dispute: Dispute, own: Claim) -> io::Result<Option<Ruling>> {
    let Caller { name: NodeName::Replica(_), mut reader, mut writer, .. } = caller else {
        return Ok(None);
    };
    let history = |claim: &Claim| claim.begun().map(|it| it.id);
    if history(&super::ask(&own, &mut reader, &mut writer).await?) != history(&own) {
        return Ok(None);
    }
    let mut pings = JoinSet::new();
    pings.spawn(ping(writer));
    loop {
        if let Some(ruling) = dispute.hear(&reader.receive().await?) {
            return Ok(Some(ruling));
        }
    }
}
