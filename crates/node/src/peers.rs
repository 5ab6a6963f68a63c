//! Links to the other replicas. They may lose messages, which every protocol above tolerates.
//!
//! A replica sends only on links that it dialled, and has two to each peer, so that a transfer's
//! large frames never sit in front of the log's.

use crate::outbox::{Drain, Outbox, outbox};
use kestrel_net::{Address, LinkReader, LinkWriter, Linker, complain};
use kestrel_replica::PeerMessage;
use kestrel_types::{LinkVersions, NodeId};
use parking_lot::{Mutex, RwLock};
use std::collections::HashMap;
use std::time::{Duration, Instant};
use tokio::runtime::Handle;

/// What may wait for one link. Beyond it, messages are dropped.
const QUEUE_BYTES_MAX: usize = 64 << 20;
/// The far end of a link says that it is there this often.
const PING_EVERY: Duration = Duration::from_millis(500);
/// TCP alone would back off for minutes in a long partition, and stay silent well past its end.
const SILENCE_MAX: Duration = Duration::from_secs(3);
const REDIAL: Duration = Duration::from_millis(50);

struct Peer {
    address: Address,
    live: Outbox,
    bulk: Outbox,
}

pub(crate) struct Peers {
    linker: Linker,
    runtime: Handle,
    peers: RwLock<HashMap<NodeId, Peer>>,
    /// How many links each peer has to this replica.
    inbound: Mutex<HashMap<NodeId, usize>>,
    isolated_until: Mutex<Option<Instant>>,
}

impl Peers {
    pub fn new(linker: Linker, runtime: Handle) -> Self {
        let (peers, inbound, isolated_until) = Default::default();
        Self { linker, runtime, peers, inbound, isolated_until }
    }

    /// Starts dialling a peer, unless its address is known already.
    pub fn introduce(&self, id: NodeId, address: Address) {
        self.peers.write().entry(id).or_insert_with(|| {
            let link = || {
                let (outbox, drain) = outbox(QUEUE_BYTES_MAX, LinkVersions::SPOKEN.newest);
                self.runtime.spawn(dial(self.linker.clone(), id, address.clone(), drain));
                outbox
            };
            Peer { live: link(), bulk: link(), address }
        });
    }

    pub fn send(&self, to: NodeId, message: &PeerMessage) {
        if let Some(peer) = self.peers.read().get(&to).filter(|_| !self.is_isolated()) {
            let link = if message.is_bulk() { &peer.bulk } else { &peer.live };
            if !link.send(message) {
                tracing::trace!(peer = %to, address = %peer.address, "dropped a message");
            }
        }
    }

    pub fn link_accepted(&self, from: NodeId) {
        *self.inbound.lock().entry(from).or_default() += 1;
    }

    /// Says whether it was the peer's last. An old link may end long after a new one has begun.
    pub fn link_ended(&self, from: NodeId) -> bool {
        let mut inbound = self.inbound.lock();
        let links = inbound.entry(from).or_insert(1);
        *links -= 1;
        *links == 0
    }

    pub fn isolate(&self, time: Duration) {
        *self.isolated_until.lock() = Instant::now().checked_add(time);
    }

    pub fn is_isolated(&self) -> bool {
        self.isolated_until.lock().is_some_and(|until| Instant::now() < until)
    }
}

/// Keeps a link that a peer dialled alive, until it fails.
pub(crate) async fn ping(mut writer: LinkWriter) -> std::io::Result<()> {
    loop {
        writer.send(&()).await?;
        tokio::time::sleep(PING_EVERY).await;
    }
}

async fn until_silent(reader: &mut LinkReader) {
    while let Ok(Ok(_)) = tokio::time::timeout(SILENCE_MAX, reader.next_frame()).await {}
}

async fn dial(linker: Linker, id: NodeId, address: Address, mut drain: Drain) {
    loop {
        match linker.connect(id, &address).await {
            Ok((mut reader, writer)) => tokio::select! {
                _ = drain.write_to(writer) => {}
                () = until_silent(&mut reader) => {}
            },
            Err(error) => complain(&error),
        }
        tokio::time::sleep(REDIAL).await;
        if !drain.discard() {
            return;
        }
    }
}
