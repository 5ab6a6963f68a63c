//! Where a replica that tries a new build on its folder waits for a peer's word.
//!
//! It only listens. Peers send their notes to every member, whether or not it answers.

use crate::peers::ping;
use kestrel_net::{Caller, Door, NodeName};
use kestrel_replica::{Dispute, PeerMessage, Ruling};
use kestrel_restore::Claim;
use kestrel_types::Boundary;
use std::{io, time::Duration};
use tokio::{task::JoinSet, time::timeout};

/// Time for peers that were restarted with it to load their states. A later start asks again.
const PATIENCE: Duration = Duration::from_secs(30);

/// Running peers call within a tenth of this, and agree on a boundary soon after its seal.
const GLANCE: Duration = Duration::from_millis(1_500);

/// Whether a peer of the same history has agreed on this boundary.
pub(crate) async fn is_agreed(boundary: Boundary, claim: &Claim, door: Door) -> bool {
    let passes = move |message: &PeerMessage| message.agreed().filter(|it| *it >= boundary);
    timeout(GLANCE, listen(passes, claim, door)).await.is_ok()
}

/// The first ruling that follows from a peer of the same history.
pub(crate) async fn appeal(dispute: Dispute, claim: &Claim, door: Door) -> Option<Ruling> {
    tracing::warn!("this build {dispute} than the replica had saved; waiting for its peers' word");
    let rules = move |message: &PeerMessage| dispute.hear(message);
    timeout(PATIENCE, listen(rules, claim, door)).await.ok()
}

/// The first thing that `judge` makes of a peer's message.
async fn listen<T: Send + 'static>(
    judge: impl Fn(&PeerMessage) -> Option<T> + Copy + Send + Sync + 'static,
    claim: &Claim,
    mut door: Door,
) -> T {
    let mut links = JoinSet::new();
    loop {
        tokio::select! {
            caller = door.next() => drop(links.spawn(hear(caller, judge, claim.clone()))),
            Some(ended) = links.join_next() => if let Ok(Ok(Some(ruling))) = ended {
                return ruling;
            },
        }
    }
}

async fn hear<T>(
    caller: Caller,
    judge: impl Fn(&PeerMessage) -> Option<T>,
    own: Claim,
) -> io::Result<Option<T>> {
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
        if let Some(ruling) = judge(&reader.receive().await?) {
            return Ok(Some(ruling));
        }
    }
}
