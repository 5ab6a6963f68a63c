//! Trades notes with peers, decides whether this replica is level or has diverged, and answers
//! operators.

use crate::{Config, Now, Result, board::*, executor::*, orderer::*, peer::*, stage::*};
use kestrel_archive::Archive;
use kestrel_checkpoint::Store;
use kestrel_consensus::Change;
use kestrel_disk::Disk;
use kestrel_types::{node_wire::*, *};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const NOTE_EVERY: Duration = Duration::from_millis(50);
const HASHES_PER_NOTE: usize = 4;
/// A replica is level within this many fast blocks of the newest that it knows of.
const LEVEL_BLOCKS: u64 = 3;
const MEASURE_DISK_EVERY: Duration = Duration::from_secs(2);
/// Exists from a divergence until the next start has thrown the state away.
pub(crate) const DIVERGED_FILE: &str = "diverged";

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
    peer_hashes: BTreeMap<NodeId, Hashes>,
    recovery: Option<Recovery>,
    disk_bytes: Option<(Duration, u64)>,
}

/// Empties the state and the archive of a replica that had diverged, so that it rebuilds them.
pub(crate) fn discard_if_diverged(
    disk: &Arc<dyn Disk>,
    archive: &mut Archive,
    config: &Config,
) -> Result<()> {
    if disk.read(DIVERGED_FILE)?.is_some() {
        tracing::warn!("discarding the state and the archive, which had diverged");
        Store::discard(disk.clone(), config.checkpoint_tuning)?;
        archive.clear()?;
        disk.remove(DIVERGED_FILE)?;
    }
    Ok(())
}

impl Monitor {
    pub fn new(config: &Arc<Config>, board: &Board, disk: Arc<dyn Disk>, now: Now) -> Self {
        Self {
            config: config.clone(),
            board: board.clone(),
            disk,
            started: now.elapsed,
            next_note: now.elapsed,
            peer_hashes: BTreeMap::new(),
            recovery: None,
            disk_bytes: None,
        }
    }

    fn send_notes(&self, world: &mut dyn World) {
        let facts = self.board.lock();
        let newest = facts.hashes.0.iter().rev().take(HASHES_PER_NOTE);
        let note = Note {
            executed: facts.executed.number,
            hashes: newest.map(|(boundary, hash)| (*boundary, *hash)).collect(),
            diverged: facts.diverged,
            checkpoint: facts.checkpoint,
            runs_after: facts.runs_after,
            saved: facts.saved,
            archive: facts.archive,
        };
        let peers: Vec<_> =
            facts.membership.members().filter(|id| *id != self.config.id()).collect();
        drop(facts);
        for peer in peers {
            world.to_peer(peer, PeerMessage(Body::Note(note.clone())));
        }
    }

    /// A boundary at which a majority of the voters share a hash that is not this replica's.
    fn outvoted_at(&self) -> Option<Boundary> {
        let facts = self.board.lock();
        let (own, members) = (facts.hashes.clone(), facts.membership.clone());
        drop(facts);
        own.0.into_iter().find_map(|(boundary, own)| {
            let theirs =
                members.voters.iter().filter_map(|id| self.peer_hashes.get(id)?.0.get(&boundary));
            let others = theirs.filter(|hash| **hash != own);
            let shared = |hash| others.clone().filter(|other| *other == hash).count();
            others.clone().any(|hash| shared(hash) >= members.majority()).then_some(boundary)
        })
    }

    fn check_hashes(&self, world: &mut dyn World) -> Result<()> {
        let known = self.board.lock().diverged;
        if !known && let Some(boundary) = self.outvoted_at() {
            tracing::error!(%boundary, "this replica's hash differs from the majority's");
            self.board.lock().diverged = true;
            world.send(ToExecutor::Diverged);
            self.disk.replace(DIVERGED_FILE, format!("at boundary {boundary}\n").as_bytes())?;
        }
        Ok(())
    }

    fn check_level(&mut self, now: Duration) {
        let mut facts = self.board.lock();
        let peers = facts.sound_peers(now).map(|(_, note)| note.executed);
        let newest = peers.fold(facts.committed, BlockNumber::max);
        let caught_up = facts.executed.number.0 + LEVEL_BLOCKS >= newest.0
            && facts.executing
            && facts.leader.is_some()
            && facts.role != ReplicaRole::Rejoining
            && !facts.archive_has_gap;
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

    fn status(&mut self, world: &dyn World) -> ReplicaStatus {
        let (now, disk_free_bytes) = (world.elapsed(), world.disk_free_bytes());
        if self.disk_bytes.is_none_or(|(at, _)| now > at + MEASURE_DISK_EVERY) {
            self.disk_bytes = Some((now, self.disk.used_bytes().unwrap_or_default()));
        }
        let facts = self.board.lock();
        let timings = facts.timings.clone();
        let mut status = ReplicaStatus {
            id: self.config.id(),
            role: role(&facts),
            pulse: facts.pulse,
            leader: facts.leader,
            voters: facts.membership.voters.iter().copied().collect(),
            observers: facts.membership.observers.iter().copied().collect(),
            waiting_for: waiting_for(&facts),
            hashes: facts.hashes.0.iter().map(|(boundary, hash)| (*boundary, *hash)).collect(),
            checkpoints: facts.checkpoints,
            state_bytes: facts.state_bytes,
            disk_bytes: self.disk_bytes.map_or(0, |(_, bytes)| bytes),
            disk_free_bytes,
            recovery: self.recovery,
            slow_blocks: facts.slow_blocks.iter().copied().collect(),
            checkpoint: facts.checkpoint,
            queued_calls: facts.queued_calls,
            window_us: self.config.consensus.timing.settle_window.as_micros() as u64,
            timings: Vec::new(),
        };
        drop(facts);
        status.timings =
            timings.into_iter().map(|(stage, samples)| samples.summary(stage)).collect();
        status
    }

    fn control(&mut self, caller: Caller, control: Control, world: &mut dyn World) {
        let change = |change| ToOrderer::Change(caller, change);
        match control {
            Control::Status => {
                let status = Box::new(self.status(world));
                caller.controlled(world, Ok(ControlReply::Status(status)));
            }
            Control::HandOver { to } => world.send(ToOrderer::HandOver(caller, to)),
            Control::AddObserver { id, address } => {
                world.send(change(Change::AddObserver { id, address }))
            }
            Control::Promote(id) if !self.is_level_peer(id, world.elapsed()) => {
                caller.controlled(world, Err(format!("replica {id} is not a level observer")));
            }
            Control::Promote(id) => world.send(change(Change::Promote(id))),
            Control::Remove(id) => world.send(change(Change::Remove(id))),
            Control::Fault(_) if !self.config.allow_faults => {
                caller.controlled(
                    world,
                    Err("this replica was started without --allow-faults".into()),
                );
            }
            Control::Fault(Fault::Isolate { for_ms }) => {
                world.isolate(Duration::from_millis(for_ms));
                caller.controlled(world, Ok(ControlReply::Done));
            }
            Control::Fault(fault) => world.send(ToExecutor::Fault(caller, fault)),
        }
    }

    /// Whether a peer has the state too. Consensus knows only about its log.
    fn is_level_peer(&self, peer: NodeId, now: Duration) -> bool {
        let facts = self.board.lock();
        let recent = |note: &Note| note.executed.0 + 2 * BLOCKS_PER_BOUNDARY >= facts.committed.0;
        facts.sound_peers(now).any(|(id, note)| id == peer && recent(note))
    }
}

fn role(facts: &Facts) -> ReplicaRole {
    match facts.role {
        _ if facts.diverged => ReplicaRole::Diverged,
        ReplicaRole::Follower | ReplicaRole::Observer if !facts.pulse.serves => {
            ReplicaRole::Rejoining
        }
        role => role,
    }
}

fn waiting_for(facts: &Facts) -> Option<String> {
    if facts.diverged {
        return Some("a restart, which rebuilds its state from its peers".into());
    }
    let gap = facts.archive_has_gap.then(|| "the archive's missing blocks, from a peer".into());
    let behind = (!facts.level).then(|| match facts.leader {
        Some(_) => format!("execution, at block {} of {}", facts.executed.number, facts.committed),
        None => "a leader".into(),
    });
    facts.consensus_waits_for.clone().or_else(|| facts.state_waits_for.clone()).or(gap).or(behind)
}

impl Logic for Monitor {
    type Mail = ToMonitor;

    fn handle(&mut self, mail: ToMonitor, world: &mut dyn World) -> Result<()> {
        match mail {
            ToMonitor::Note(peer, note) => {
                let hashes = self.peer_hashes.entry(peer).or_default();
                note.hashes.iter().for_each(|(boundary, hash)| hashes.add(*boundary, *hash));
                self.board.lock().peers.insert(peer, (world.elapsed(), note));
            }
            ToMonitor::PeerHash(peer, boundary, hash) => {
                self.peer_hashes.entry(peer).or_default().add(boundary, hash);
                self.check_hashes(world)?;
            }
            ToMonitor::PeerLost(peer) => drop(self.board.lock().peers.remove(&peer)),
            ToMonitor::Control(caller, control) => self.control(caller, control, world),
        }
        Ok(())
    }

    fn work(&mut self, world: &mut dyn World) -> Result<Wake> {
        let now = world.elapsed();
        if now >= self.next_note {
            self.next_note = now + NOTE_EVERY;
            self.check_hashes(world)?;
            self.check_level(now);
            self.send_notes(world);
        }
        Ok(Some(self.next_note))
    }
}
