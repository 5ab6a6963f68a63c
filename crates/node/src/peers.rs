//! Links to the other replicas. They may lose messages, which every protocol above tolerates.
//!
//! A replica sends only on links that it dialled, and has two to each peer, so that a transfer's
//! large frames never sit in front of the log's.

use crate::outbox::{Drain, Outbox, outbox};
use kestrel_net::{Address, Linker};
use kestrel_replica::PeerMessage;
use kestrel_types::NodeId;
use parking_lot::{Mutex, RwLock};
use std::collections::HashMap;
use std::time::{Duration, Instant};
use tokio::runtime::Handle;

/// What may wait for one link. Beyond it, messages are dropped.
const QUEUE_BYTES_MAX: usize = 64 << 20;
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
    isolated_until: Mutex<Option<Instant>>,
}

impl Peers {
    pub fn new(linker: Linker, runtime: Handle) -> Self {
        Self { linker, runtime, peers: RwLock::default(), isolated_until: Mutex::default() }
    }

    /// Starts dialling a peer, unless its address is known already.
    pub fn introduce(&self, id: NodeId, address: Address) {
        self.peers.write().entry(id).or_insert_with(|| {
            let link = || {
                let (outbox, drain) = outbox(QUEUE_BYTES_MAX);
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

    pub fn isolate(&self, time: Duration) {
        *self.isolated_until.lock() = Instant::now().checked_add(time);
    }

    pub fn is_isolated(&self) -> bool {
        self.isolated_until.lock().is_some_and(|until| Instant::now() < until)
    }
}

async fn dial(linker: Linker, id: NodeId, address: Address, mut drain: Drain) {
    loop {
        match linker.connect(id, &address).await {
            Ok((mut reader, writer)) => tokio::select! {
                _ = drain.write_to(writer) => {}
                // Nothing is ever sent back, so this is the link's end.
                _ = reader.next_frame() => {}
            },
            Err(error) => tracing::debug!(peer = %id, %address, %error, "cannot connect"),
        }
        tokio::time::sleep(REDIAL).await;
        if !drain.discard() {
            return;
        }
    }
}
