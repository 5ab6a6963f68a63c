//! Where a replica that tries a new build on its folder waits for a peer's word.
//!
//! It only listens. Peers send their notes to every member, whether or not it answers.

use super::exchange;
use crate::{listener::next_caller, peers::ping};
use kestrel_net::{Linker, NodeName};
use kestrel_replica::{Dispute, PeerMessage, Ruling, history::Claim};
use kestrel_types::Boundary;
use std::{io, time::Duration};
use tokio::net::{TcpListener, TcpStream};
use tokio::{task::JoinSet, time::timeout};

/// Time for peers that were restarted with it to load their states. A later start asks again.
const PATIENCE: Duration = Duration::from_secs(30);

/// Running peers call within a tenth of this, and agree on a boundary soon after its seal.
const GLANCE: Duration = Duration::from_millis(1_500);

/// Whether a peer of the same history has agreed on this boundary.
pub(crate) async fn is_agreed(
    boundary: Boundary,
    claim: &Claim,
    linker: &Linker,
    listener: &TcpListener,
) -> bool {
    let passes = move |message: &PeerMessage| message.agreed().filter(|it| *it >= boundary);
    timeout(GLANCE, listen(passes, claim, linker, listener)).await.is_ok()
}

/// The first ruling that follows from a peer of the same history.
pub(crate) async fn appeal(
    dispute: Dispute,
    claim: &Claim,
    linker: &Linker,
    listener: &TcpListener,
) -> Option<Ruling> {
    tracing::warn!("this build {dispute} than the replica had saved; waiting for its peers' word");
    let rules = move |message: &PeerMessage| dispute.hear(message);
    timeout(PATIENCE, listen(rules, claim, linker, listener)).await.ok()
}

/// The first thing that `judge` makes of a peer's message.
async fn listen<T: Send + 'static>(
    judge: impl Fn(&PeerMessage) -> Option<T> + Copy + Send + Sync + 'static,
    claim: &Claim,
    linker: &Linker,
    listener: &TcpListener,
) -> T {
    let mut links = JoinSet::new();
    loop {
        tokio::select! {
            (tcp, _) = next_caller(listener) => {
                links.spawn(hear(tcp, judge, claim.clone(), linker.clone()));
            }
            Some(ended) = links.join_next() => if let Ok(Ok(Some(ruling))) = ended {
                return ruling;
            },
        }
    }
}

async fn hear<T>(
    tcp: TcpStream,
    judge: impl Fn(&PeerMessage) -> Option<T>,
    own: Claim,
    linker: Linker,
) -> io::Result<Option<T>> {
    let (NodeName::Replica(_), mut reader, mut writer) = linker.accept(tcp).await? else {
        return Ok(None);
    };
    let history = |claim: &Claim| claim.begun().map(|it| it.id);
    if history(&exchange(&own, &mut reader, &mut writer).await?) != history(&own) {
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
