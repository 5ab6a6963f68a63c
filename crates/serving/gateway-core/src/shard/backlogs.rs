//! Output that clients have yet to read, and who goes when there is too much of it.

use super::{ConnId, Shard};
use crate::{Group, Party};
use kestrel_types::client_wire::Goodbye;
use std::collections::{BTreeMap, BinaryHeap};

impl Shard {
    /// Says on whose behalf a connection from within the process reads.
    pub fn note_party(&mut self, conn: ConnId, party: Party) {
        self.connections.all[conn].serves = Some(party.group());
    }

    /// Says how many of a connection's written bytes still wait within the process.
    pub fn note_queued(&mut self, conn: ConnId, bytes: usize) {
        if !self.is_closing(conn) {
            self.connections.all[conn].queued = bytes;
            self.backlogged.extend((bytes > 0).then_some(conn));
        }
    }

    /// Whether a connection is closing for what it has left unread, which is then to be thrown away.
    pub fn was_too_slow(&self, conn: ConnId) -> bool {
        self.connections.all.get(conn).is_some_and(|it| it.was_too_slow)
    }

    /// Drops the worst reader of the group that has most unread, until the rest is within the shard's limit.
    pub(super) fn trim_backlogs(&mut self) {
        let connections = &self.connections.all;
        let size = |conn: &ConnId| connections.get(*conn).map_or(0, |it| it.unread_bytes());
        self.backlogged.retain(|conn| size(conn) > 0);
        let mut total: usize = self.backlogged.iter().map(size).sum();
        if total <= self.settings.all_backlog_bytes_max {
            return;
        }
        let mut groups = BTreeMap::<Group, (usize, BinaryHeap<_>)>::new();
        for conn in &self.backlogged {
            let (sum, own) = groups.entry(self.senders.group_of(&connections[*conn])).or_default();
            *sum += size(conn);
            own.push((size(conn), *conn));
        }
        let mut worst = BinaryHeap::from_iter(groups.iter().map(|(group, it)| (it.0, *group)));
        while total > self.settings.all_backlog_bytes_max
            && let Some((sum, group)) = worst.pop()
            && let Some((size, conn)) = groups.get_mut(&group).and_then(|it| it.1.pop())
        {
            total -= size;
            worst.push((sum - size, group));
            self.shut(conn, Goodbye::SlowReader);
        }
    }
}
