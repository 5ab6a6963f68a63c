//! The seam to the permanent records, which the driver keeps: they have their own threads and store.
//!
//! The archivist shows them its confirmed blocks, and drops only those that they have. Peers'
//! messages and queries for them pass through unread.

use crate::{LinkId, board::Board};
use kestrel_archive::{ArchiveReader, Blocks};
use kestrel_types::{BlockHead, NodeId, RecordsQuery};
use std::{sync::Arc, time::Duration};

/// A replica's records. No method blocks, but for [`Recording::stored_now`].
pub trait Recording: Send + Sync {
    /// Shows what can be recorded, and the members who may have records too.
    fn offer(&self, archive: ArchiveReader, confirmed: Blocks, members: Members);
    /// The blocks that the archive need not keep for their sake.
    fn safe(&self) -> Blocks;
    /// Whether their store fails.
    fn is_away(&self) -> bool;
    /// Asks the store which blocks it has, for a start on a full disk.
    fn stored_now(&self) -> Blocks;
    /// Answers query `id` on a link, as of a block that the archive has.
    fn read(&self, link: LinkId, id: u64, head: BlockHead, query: RecordsQuery);
    /// Takes what a member's records sent with [`crate::PeerMessage::for_records`].
    fn hear(&self, from: NodeId, message: &[u8]);
}

/// The other replicas.
pub struct Members {
    /// All of them.
    pub peers: Vec<NodeId>,
    /// Those that vote.
    pub voters: Vec<NodeId>,
    /// Those that are running, and have not diverged.
    pub alive: Vec<NodeId>,
}

pub(crate) fn offer(
    records: &Arc<dyn Recording>,
    id: NodeId,
    archive: ArchiveReader,
    board: &Board,
    now: Duration,
) {
    let facts = board.lock();
    let peers = facts.membership.members().filter(|peer| *peer != id).collect();
    let voters = facts.membership.voters.iter().copied().filter(|peer| *peer != id).collect();
    let alive = facts.sound_peers(now).map(|(peer, _)| peer).collect();
    // What a replica that has diverged thought confirmed is its peers' to record.
    let confirmed = if facts.diverged { Blocks::new() } else { facts.archive.clone() };
    drop(facts);
    records.offer(archive, confirmed, Members { peers, voters, alive });
}
