//! Links to the other replicas. They may lose messages, which every protocol above tolerates.
//!
//! A replica sends only on links that it dialled, and has one to each peer for each kind of
//! [`kestrel_replica::Traffic`]. So a heartbeat never sits behind the log, nor the log behind a transfer.

use crate::history::History;
use crate::outbox::{Drain, Outbox, outbox};
use kestrel_log::Membership;
use kestrel_net::{Address, LinkReader, LinkWriter, Linker, NodeName, Roll, complain};
use kestrel_replica::PeerMessage;
use kestrel_types::{HistoryId, LinkMessage, LinkVersions, NodeId};
use parking_lot::{Mutex, RwLock};
use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::runtime::Handle;

/// What may wait for one link. Beyond it, messages are dropped.
const QUEUE_BYTES_MAX: usize = 64 << 20;
/// Each end of a link says that it is there this often, so that loss is noticed in either direction.
const PING_EVERY: Duration = Duration::from_millis(500);
/// TCP alone would back off for minutes in a long partition, and stay silent well past its end.
const SILENCE_MAX: Duration = Duration::from_secs(3);
const REDIAL: Duration = Duration::from_millis(50);
/// How long a link that is being replaced stays open and unused.
const OVERLAP: Duration = Duration::from_secs(1);

struct Peer {
    address: Address,
    /// By their kind of traffic.
    links: [Outbox; 3],
}

/// Where replicas are, apart from what the cluster file says.
#[derive(Default)]
struct Addresses {
    /// By the log.
    logged: HashMap<NodeId, Address>,
    /// By their own word, while they have a link to this one. A replica that was long away can so
    /// answer a leader that was added meanwhile.
    given: HashMap<NodeId, Address>,
}

pub(crate) struct Peers {
    pub linker: Linker,
    pub history: Arc<History>,
    runtime: Handle,
    addresses: Mutex<Addresses>,
    peers: RwLock<HashMap<NodeId, Peer>>,
    /// How many links each peer has to this replica.
    inbound: Mutex<HashMap<NodeId, usize>>,
    isolated_until: Mutex<Option<Instant>>,
}

impl Peers {
    /// Starts dialling the replicas of the cluster file.
    pub fn new(linker: Linker, history: Arc<History>, runtime: Handle) -> Self {
        let (addresses, peers, inbound, isolated_until) = Default::default();
        let this = Self { linker, history, runtime, addresses, peers, inbound, isolated_until };
        this.redial(|_| {});
        this
    }

    /// Dials the replicas that the cluster file gains or moves, and drops those that it loses.
    pub async fn follow_files(&self) {
        let mut changes = self.linker.changes();
        changes.mark_changed();
        self.runtime.spawn(self.linker.follow_files());
        while changes.changed().await.is_ok() {
            self.redial(|_| {});
        }
    }

    /// Notes where the log says that a replica is. A restored log has the addresses of the venue that
    /// it was copied from, which may be live, so there a new member must be in the file or call first.
    pub fn introduce(&self, id: NodeId, address: Address) {
        if self.history.lineage().history() == HistoryId::ORIGINAL {
            self.redial(|known| drop(known.logged.insert(id, address)));
        }
    }

    /// Ends all links with those whom these members leave without rights.
    pub fn set_members(&self, members: &Membership) {
        let founders = members.members().filter(|id| !members.addresses.contains_key(id)).collect();
        let Membership { removed, voters, .. } = members.clone();
        self.linker.set_roll(Roll { removed, founders, voters });
    }

    /// Makes a change, and then dials exactly the replicas that have an address and rights.
    fn redial(&self, change: impl FnOnce(&mut Addresses)) {
        let mut known = self.addresses.lock();
        change(&mut known);
        let own = self.linker.credentials().clone();
        let mut wanted = known.given.clone();
        wanted.extend(known.logged.clone());
        wanted.extend(own.config().replicas.iter().map(|it| (it.id, it.address.clone())));
        wanted.retain(|id, _| {
            NodeName::Replica(*id) != self.linker.name() && own.check_replica(*id).is_ok()
        });

        let mut peers = self.peers.write();
        peers.retain(|id, peer| wanted.get(id) == Some(&peer.address));
        for (id, address) in wanted {
            peers.entry(id).or_insert_with(|| {
                let link = |()| {
                    let (outbox, drain) = outbox(QUEUE_BYTES_MAX, LinkVersions::SPOKEN.newest);
                    let (linker, history) = (self.linker.clone(), self.history.clone());
                    self.runtime.spawn(dial(linker, history, id, address.clone(), drain));
                    outbox
                };
                Peer { links: [(); 3].map(link), address }
            });
        }
    }

    pub fn send(&self, to: NodeId, message: &PeerMessage) {
        if let Some(peer) = self.peers.read().get(&to).filter(|_| !self.is_isolated())
            && !peer.links[message.traffic() as usize].send(message)
        {
            tracing::trace!(peer = %to, address = %peer.address, "dropped a message");
        }
    }

    pub fn link_accepted(&self, from: NodeId, address: Option<Address>) {
        let mut inbound = self.inbound.lock();
        *inbound.entry(from).or_default() += 1;
        self.redial(|known| known.given.extend(address.map(|address| (from, address))));
    }

    /// Says whether it was the peer's last. An old link may end long after a new one has begun.
    pub fn link_ended(&self, from: NodeId) -> bool {
        let mut inbound = self.inbound.lock();
        let links = inbound.entry(from).or_insert(1);
        *links -= 1;
        if *links == 0 {
            self.redial(|known| drop(known.given.remove(&from)));
        }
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
pub(crate) async fn ping(mut writer: LinkWriter) -> io::Result<()> {
    loop {
        writer.send(&()).await?;
        tokio::time::sleep(PING_EVERY).await;
    }
}

/// The next message on a link that a peer dialled. It fails if the peer's bytes stop arriving.
pub(crate) async fn next_message(reader: &mut LinkReader) -> io::Result<PeerMessage> {
    reader.silence_max = Some(SILENCE_MAX);
    loop {
        let frame = reader.next_frame().await?;
        if !frame.is_empty() {
            return PeerMessage::decode(reader.version, &frame)
                .map_err(|error| io::Error::new(ErrorKind::InvalidData, error));
        }
    }
}

async fn until_silent(reader: &mut LinkReader) -> io::Result<()> {
    reader.silence_max = Some(SILENCE_MAX);
    loop {
        reader.next_frame().await?;
    }
}

async fn dial(
    linker: Linker,
    history: Arc<History>,
    id: NodeId,
    address: Address,
    mut drain: Drain,
) {
    let open = || async {
        let (mut reader, mut writer) = linker.connect(id, &address).await?;
        history.meet((id, crate::history::End::Calling), &mut reader, &mut writer).await?;
        Ok((reader, writer))
    };
    let mut successor = None;
    loop {
        let link = match successor.take() {
            Some(link) => Ok(link),
            None => open().await,
        };
        match link {
            Ok((mut reader, writer)) => {
                let renewal = reader.take_renewal();
                let is_replaced = tokio::select! {
                    _ = drain.write_to(writer, Some(PING_EVERY)) => false,
                    // The peer's certificate may have been retired before it had said that it has another.
                    ended = until_silent(&mut reader) => {
                        ended.is_err_and(|error| error.kind() == ErrorKind::PermissionDenied)
                    }
                    link = renewal.successor(open) => {
                        successor = Some(link);
                        true
                    }
                };
                if is_replaced {
                    // If the peer were left without a link even for a moment, it would take this
                    // replica for dead and call an election.
                    tokio::spawn(async move {
                        tokio::time::sleep(OVERLAP).await;
                        drop(reader);
                    });
                    continue;
                }
            }
            Err(error) => complain(&error),
        }
        // What is queued from here on stays: a peer that has just started may have asked for it
        // over another link.
        if !drain.discard() {
            return;
        }
        tokio::time::sleep(REDIAL).await;
    }
}
