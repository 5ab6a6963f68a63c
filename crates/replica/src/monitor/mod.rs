//! Trades notes with peers, decides whether this replica is level or has diverged, and answers
//! operators.

mod agreement;
mod aside;
mod ballot;
mod controls;
mod status;

pub(crate) use aside::{DIVERGED_FILE, set_aside_if_diverged};

use crate::{Config, Now, Result, board::*, peer::*, stage::*};
use kestrel_disk::Disk;
use kestrel_types::{node_wire::*, *};
use std::{sync::Arc, time::Duration};

const NOTE_EVERY: Duration = Duration::from_millis(50);
const LOOK_ASIDE_EVERY: Duration = Duration::from_secs(2);
/// A replica is level within this many fast blocks of the newest that it knows of.
const LEVEL_BLOCKS: u64 = 3;

pub(crate) enum ToMonitor {
    Note(NodeId, Note),
    /// A peer's hash that came with one of its runs.
    PeerHash(NodeId, Boundary, StateHash),
    PeerLost(NodeId),
    Control(Caller, Control),
}

pub(crate) struct Monitor {
    config: Arc<Config>,
    board: Board,
    disk: Arc<dyn Disk>,
    started: Duration,
    next_note: Duration,
    next_look_aside: Duration,
    claims: agreement::Claims,
    recovery: Option<Recovery>,
    /// The last block seen executed, and since when.
    progress: (BlockNumber, Duration),
    disk_bytes: Option<(Duration, u64)>,
}

impl Monitor {
    pub fn new(config: &Arc<Config>, board: &Board, disk: Arc<dyn Disk>, now: Now) -> Self {
        Self {
            config: config.clone(),
            board: board.clone(),
            disk,
            started: now.elapsed,
            next_note: now.elapsed,
            next_look_aside: now.elapsed,
            claims: agreement::Claims::default(),
            recovery: None,
            progress: (BlockNumber(0), now.elapsed),
            disk_bytes: None,
        }
    }

    fn send_notes(&self, world: &mut dyn World) {
        let facts = self.board.lock();
        let note = Note {
            executed: facts.executed.number,
            rules: facts.pulse.rules,
            agreed: facts.agreed,
            diverged: facts.diverged,
            checkpoint: facts.checkpoint,
            runs_after: facts.runs_after,
            saved: facts.saved.min(facts.agreed),
            archive: facts.archive.clone(),
            archive_start: facts.archive_start,
            ..Note::default()
        };
        // A blank disk knows no members, and link version 2 waits to hear that it has nothing.
        let unsure =
            self.config.consensus.peers.iter().filter(|_| facts.membership.voters.is_empty());
        let peers = facts.membership.members().chain(unsure.copied());
        let peers = peers.filter(|id| *id != self.config.id());
        let notes: Vec<_> =
            peers.map(|peer| (peer, agreement::with_claims(note.clone(), &facts, peer))).collect();
        drop(facts);
        for (peer, note) in notes {
            world.to_peer(peer, PeerMessage(Body::Note(note)));
        }
    }

    /// Whether its word must count for nothing. An empty replica has yet to learn who the members are.
    fn is_stranger(&self, peer: NodeId) -> bool {
        let members = &self.board.lock().membership;
        !members.voters.is_empty() && !members.contains(peer)
    }

    fn check_level(&mut self, now: Duration) {
        let mut facts = self.board.lock();
        let peers = facts.sound_peers(now).map(|(_, note)| note.executed);
        let newest = peers.fold(facts.committed, BlockNumber::max);
        // Until the leader's note comes, a replica that was away takes its own log for the newest.
        let has_spoken = |id| id == self.config.id() || facts.note_of(id, now).is_some();
        let caught_up = facts.executed.number.0 + LEVEL_BLOCKS >= newest.0
            && facts.executing
            && facts.leader.is_some_and(has_spoken)
            && facts.role != ReplicaRole::Rejoining;
        if facts.level || !caught_up {
            return;
        }
        facts.level = true;
        let ((loaded_at, loaded_block), block) = (facts.loaded, facts.executed.number);
        drop(facts);
        tracing::info!(%block, "level");
        self.recovery.get_or_insert(Recovery {
            level_after_ms: (now - self.started).as_millis() as u64,
            history_ms: block.0.saturating_sub(loaded_block.0) * BLOCK_MS,
            replay_ms: now.saturating_sub(loaded_at).as_millis() as u64,
        });
    }
}

impl Logic for Monitor {
    type Mail = ToMonitor;

    fn handle(&mut self, mail: ToMonitor, world: &mut dyn World) -> Result<()> {
        match mail {
            ToMonitor::Note(peer, _) if self.is_stranger(peer) => {}
            ToMonitor::Note(peer, note) => {
                note.rules.check_up_to(self.config.consensus.rules)?;
                self.claims.add(peer, &note);
                self.board.lock().peers.insert(peer, (world.elapsed(), note));
            }
            ToMonitor::PeerHash(peer, boundary, hash) => {
                self.claims.add_state(peer, boundary, hash);
                self.check_hashes(world)?;
            }
            ToMonitor::PeerLost(peer) => drop(self.board.lock().peers.remove(&peer)),
            ToMonitor::Control(caller, control) => self.control(caller, control, world),
        }
        Ok(())
    }

    fn work(&mut self, world: &mut dyn World) -> Result<Wake> {
        let now = world.elapsed();
        if now >= self.next_look_aside {
            self.next_look_aside = now + LOOK_ASIDE_EVERY;
            aside::report(&*self.disk, &self.board);
        }
        if now >= self.next_note {
            self.next_note = now + NOTE_EVERY;
            self.check_hashes(world)?;
            self.check_level(now);
            self.note_progress(now);
            self.send_notes(world);
        }
        Ok(Some(self.next_note))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_is_not_level_with_its_own_old_log_before_the_leader_has_said_where_it_is() {
        let genesis = Genesis { keys: Vec::new(), time: Millis::ZERO };
        let config = Config::new(kestrel_consensus::Config::new(NodeId(1), 0, vec![], genesis));
        let (board, disk) = (Board::default(), Arc::new(kestrel_disk::SimDisk::new(0)));
        let mut monitor = Monitor::new(&Arc::new(config), &board, disk, Now::default());
        let (role, leader) = (ReplicaRole::Follower, Some(NodeId(2)));
        *board.lock() = Facts { role, leader, executing: true, ..Facts::default() };
        for (leader_at, is_level) in [(None, false), (Some(50), false), (Some(2), true)] {
            let note = leader_at.map(|at| Note { executed: BlockNumber(at), ..Note::default() });
            board.lock().peers.extend(note.map(|note| (NodeId(2), (Duration::ZERO, note))));
            monitor.check_level(Duration::ZERO);
            assert_eq!(board.lock().level, is_level, "the leader is at {leader_at:?}");
        }
    }
}
