//! Links from gateways and tools. One that falls too far behind is closed, never waited for.

use crate::outbox::{Drain, Outbox, outbox};
use kestrel_replica::LinkId;
use kestrel_types::node_wire::FromReplica;
use parking_lot::RwLock;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tokio::sync::Notify;

/// What may wait for one link: more than the feed's whole ring of recent blocks.
const QUEUE_BYTES_MAX: usize = 256 << 20;
/// The most links at once.
const LINKS_MAX: usize = 1_024;

struct Link {
    outbox: Outbox,
    closed: Arc<Notify>,
}

#[derive(Default)]
pub(crate) struct Links {
    links: RwLock<HashMap<LinkId, Link>>,
    opened: AtomicU64,
}

impl Links {
    /// Adds a link, if there is room. Its task must end it when notified.
    pub fn open(&self) -> Option<(LinkId, Drain, Arc<Notify>)> {
        let (id, closed) = (LinkId(self.opened.fetch_add(1, Relaxed)), Arc::<Notify>::default());
        let (outbox, drain) = outbox(QUEUE_BYTES_MAX);
        let mut links = self.links.write();
        (links.len() < LINKS_MAX).then(|| {
            links.insert(id, Link { outbox, closed: closed.clone() });
            (id, drain, closed)
        })
    }

    pub fn close(&self, id: LinkId) {
        if let Some(link) = self.links.write().remove(&id) {
            link.closed.notify_one();
        }
    }

    pub fn send(&self, id: LinkId, message: &FromReplica) {
        let sent = self.links.read().get(&id).is_none_or(|link| link.outbox.send(message));
        // Closed at once, so that nothing can follow the message that was dropped.
        if !sent {
            self.close(id);
        }
    }

    pub fn send_to_all(&self, message: &FromReplica) {
        let ids: Vec<_> = self.links.read().keys().copied().collect();
        ids.into_iter().for_each(|id| self.send(id, message));
    }
}
