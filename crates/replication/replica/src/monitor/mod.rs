//! Trades notes with peers, decides whether this replica is level or has diverged, and answers
//! operators.

mod agreement;
mod aside;
mod ballot;
mod controls;
mod elders;
mod pace;
mod status;

pub(crate) use aside::{DIVERGED_FILE, set_aside_if_diverged};

use crate::backup::Sighting;
use crate::room::Relief;
use crate::{Config, Now, Result, board::*, peer::*, stage::*};
use kestrel_disk::Disk;
use kestrel_types::{node_wire::*, *};
use std::{sync::Arc, time::Duration};

const NOTE_EVERY: Duration = Duration::from_millis(50);
const LOOK_ASIDE_EVERY: Duration = Duration::from_secs(2);
/// A replica is level within this many fast blocks of the newest that it knows of.
const LEVEL_BLOCKS: u64 = 3;

pub(crate) enum ToMonitor {
    /// The state that was computed here at a boundary, and the digest of the blocks that led to it.
    Hashed(Boundary, StateHash),
    Output(Boundary, BlockDigest),
    /// A state was loaded or adopted, as only agreed ones are.
    Took(Boundary, StateHash),
    Note(NodeId, Note),
    /// A peer's hash that came with one of its runs.
    PeerHash(NodeId, Boundary, StateHash),
    /// How many microseconds a peer took to settle a slow block.
    Pace(NodeId, Boundary, u64),
    PeerLinked(NodeId, LinkVersion),
    PeerLost(NodeId),
    Control(Caller, Control),
}

pub(crate) struct Monitor {
    config: Arc<Config>,
    board: Board,
    facts: Pen<Judging>,
    notes: Pen<Notes>,
    own: agreement::Results,
    disk: Arc<dyn Disk>,
    relief: Relief,
    started: Duration,
    next_note: Duration,
    next_look_aside: Duration,
    claims: agreement::Claims,
    elders: elders::Elders,
    voice: elders::Voice,
    pace: pace::Pace,
    recovery: Option<Recovery>,
    vigil: crate::founding::Vigil,
    /// The last block seen executed, and since when.
    progress: (BlockNumber, Duration),
    disk_bytes: Option<(Duration, u64)>,
    /// The backup that the replica had, if it was started without one.
    former_backup: Option<Sighting>,
}

impl Monitor {
    pub fn new(
        config: &Arc<Config>,
        board: &Board,
        disk: Arc<dyn Disk>,
        relief: Relief,
        now: Now,
    ) -> Self {
        Self {
            former_backup: None,
            config: config.clone(),
            board: board.clone(),
            facts: board.judging.take_pen(),
            notes: board.notes.take_pen(),
            own: <_>::default(),
            disk,
            relief,
            started: now.elapsed,
            next_note: now.elapsed,
            next_look_aside: now.elapsed,
            claims: agreement::Claims::default(),
            elders: <_>::default(),
            voice: <_>::default(),
            pace: <_>::default(),
            recovery: None,
            vigil: <_>::default(),
            progress: (BlockNumber(0), now.elapsed),
            disk_bytes: None,
        }
    }

    fn send_notes(&self, world: &mut dyn World) {
        let board = &self.board;
        let (ordering, saving, archiving) =
            (board.ordering.get(), board.saving.get(), board.archiving.get());
        let note = Note {
            executed: board.executed.get().number,
            rules: ordering.pulse.rules,
            agreed: self.own.agreed.max(saving.agreed),
            diverged: board.judging.get().diverged,
            checkpoint: saving.checkpoint,
            runs_after: saving.runs_after,
            saved: saving.saved.min(saving.agreed),
            archive: archiving.offered.clone(),
            archive_start: archiving.start,
            ..Note::default()
        };
        // A blank disk knows no members, so it tells every peer that it has nothing.
        let (members, notes) = (&ordering.membership, board.notes.get());
        let unsure = self.config.consensus.peers.iter().filter(|_| members.voters.is_empty());
        for peer in members.members().chain(unsure.copied()).filter(|id| *id != self.config.id()) {
            let note = self.with_claims(note.clone(), &notes, peer);
            world.to_peer(peer, PeerMessage(Body::Note(note)));
        }
    }

    /// Tells the leader how long settling has taken here, or as the leader sums up what it was told.
    fn compare_pace(&mut self, boundary: Boundary, world: &mut dyn World) {
        let (ordering, executing) = (self.board.ordering.get(), self.board.executing.get());
        // The executor may not have posted this boundary's cost yet.
        let mut costs = executing.slow_blocks.iter().rev();
        let Some(cost) = costs.find(|cost| cost.boundary < boundary) else { return };
        let (id, settle_us) = (self.config.id(), cost.settle_us);
        let window_us = self.config.consensus.timing.settle_window.as_micros() as u64;
        let binds = ordering.pulse.leads && ordering.pulse.lag_ms == 0 && settle_us > window_us / 2;
        self.pace.note(cost.boundary, settle_us, binds);
        if let Some(leader) = ordering.leader.filter(|leader| settle_us > 0 && *leader != id) {
            world.to_peer(leader, PeerMessage(Body::Pace(cost.boundary, settle_us)));
        }
        let delay = self.pace.followers_delay(ordering.membership.voters.iter().copied());
        self.facts.post(|facts| facts.followers_delay = delay);
    }

    /// Whether its word must count for nothing. An empty replica has yet to learn who the members are.
    fn is_stranger(&self, peer: NodeId) -> bool {
        let members = &self.board.ordering.get().membership;
        !members.voters.is_empty() && !members.contains(peer)
    }

    fn check_level(&mut self, now: Duration) {
        // First, so that blocks which are skipped meanwhile undo the verdict.
        let Saving { skips, loaded: (loaded_at, loaded_block), .. } = *self.board.saving.get();
        let (ordering, notes) = (self.board.ordering.get(), self.board.notes.get());
        let peers = notes.sound(now).map(|(_, note)| note.executed);
        let (block, newest) =
            (self.board.executed.get().number, peers.fold(ordering.committed, BlockNumber::max));
        // Until the leader's note comes, a replica that was away takes its own log for the newest.
        let has_spoken = |id| id == self.config.id() || notes.of(id, now).is_some();
        let caught_up = block.0 + LEVEL_BLOCKS >= newest.0
            && self.board.executing.get().has_machine
            && ordering.leader.is_some_and(has_spoken)
            && ordering.role != ReplicaRole::Rejoining;
        if self.board.is_level() || !caught_up {
            return;
        }
        self.facts.post(|facts| facts.level_after = Some(skips));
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
            ToMonitor::Hashed(boundary, hash) => self.own.hashes.add(boundary, hash),
            ToMonitor::Output(boundary, digest) => {
                self.own.outputs.add(boundary, digest);
                self.compare_pace(boundary, world);
            }
            ToMonitor::Pace(peer, boundary, settle_us) => self.pace.hear(peer, boundary, settle_us),
            ToMonitor::Took(boundary, hash) => self.own.take_state(boundary, hash),
            ToMonitor::Note(peer, _) if self.is_stranger(peer) => {}
            ToMonitor::Note(peer, note) => {
                note.rules.check_up_to(self.config.consensus.rules)?;
                self.claims.add(peer, &note);
                self.notes.post(|notes| notes.0.insert(peer, (world.elapsed(), note)));
            }
            ToMonitor::PeerHash(peer, boundary, hash) => {
                self.claims.add_state(peer, boundary, hash);
                self.check_hashes(world)?;
            }
            ToMonitor::PeerLinked(peer, version) => self.elders.note_link(peer, version),
            ToMonitor::PeerLost(peer) => drop(self.notes.post(|notes| notes.0.remove(&peer))),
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
            self.vigil.keep(&self.config, &self.board, now)?;
            self.send_notes(world);
            self.relief.look(&*self.disk, now)?;
        }
        Ok(Some(self.next_note))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn monitor(id: u64) -> (Monitor, Board) {
        let genesis = Genesis { keys: Vec::new(), time: Millis::ZERO };
        let config = Config::new(kestrel_consensus::Config::new(NodeId(id), 0, vec![], genesis));
        let (board, disk) = (Board::default(), Arc::new(kestrel_disk::SimDisk::new(0)));
        let relief =
            Relief::new(&board, kestrel_archive::Archive::open(disk.clone(), 0).unwrap().reader());
        (Monitor::new(&Arc::new(config), &board, disk, relief, Now::default()), board)
    }

    /// Each letter is a member's hash, in capitals if it runs the last release. `?` is such a one that has yet
    /// to say, and `-` any that has never spoken. Gives what replica 2 makes of it.
    fn judged(cluster: &str) -> String {
        let ((mut monitor, board), at) = (monitor(2), Boundary(1));
        let voters = (1..=cluster.len() as u64).map(NodeId).collect();
        board.ordering.take_pen().post(|it| it.membership.voters = voters);
        board.executed.take_pen().post(|it| *it = last_block(at));
        for (peer, letter) in (1..).map(NodeId).zip(cluster.bytes()).filter(|it| it.1 != b'-') {
            let hash = StateHash(letter.to_ascii_lowercase().into());
            let version = LinkVersions::SPOKEN;
            let version = if letter.is_ascii_lowercase() { version.newest } else { version.oldest };
            let hashes = Vec::from_iter((letter != b'?').then_some((at, hash)));
            let note = Note { hashes, executed: at.block(), ..Note::default() };
            let mails = match peer {
                NodeId(2) => vec![ToMonitor::Hashed(at, hash)],
                _ => vec![ToMonitor::PeerLinked(peer, version), ToMonitor::Note(peer, note)],
            };
            mails.into_iter().for_each(|mail| monitor.handle(mail, &mut Idle).unwrap());
        }
        monitor.check_hashes(&mut Idle).unwrap();
        let told = monitor.with_claims(Note::default(), &board.notes.get(), NodeId(5));
        let words = [
            ("agreed", monitor.own.agreed == at),
            ("diverged", board.judging.get().diverged),
            ("tells", !told.hashes.is_empty()),
            ("vouches", !board.judging.get().withholds_vouches),
        ];
        Vec::from_iter(words.iter().filter(|it| it.1).map(|it| it.0)).join(" ")
    }

    #[test]
    fn a_new_release_is_not_its_own_witness_while_two_replicas_of_the_last_keep_up() {
        assert_eq!(judged("aa???"), "");
        assert_eq!(judged("?aa??"), "vouches");
        assert_eq!(judged("aaaBB"), "diverged");
        assert_eq!(judged("aaA??"), "agreed tells");
        assert_eq!(judged("aaa-B"), "agreed tells vouches");
    }

    #[test]
    fn a_replica_that_has_never_run_beside_another_bears_out_no_build_there() {
        assert_eq!(judged("-a---"), "vouches");
        assert_eq!(judged("-a--b"), "tells vouches");
        assert_eq!(judged("aa---"), "agreed tells vouches");
    }

    #[test]
    fn a_replica_is_not_level_with_its_own_old_log_before_the_leader_has_said_where_it_is() {
        let (mut monitor, board) = monitor(1);
        let (role, leader) = (ReplicaRole::Follower, Some(NodeId(2)));
        board.ordering.take_pen().post(|it| (it.role, it.leader) = (role, leader));
        board.executing.take_pen().post(|it| it.has_machine = true);
        for (leader_at, is_level) in [(None, false), (Some(50), false), (Some(2), true)] {
            let note = leader_at.map(|at| Note { executed: BlockNumber(at), ..Note::default() });
            monitor
                .notes
                .post(|it| it.0.extend(note.map(|note| (NodeId(2), (Duration::ZERO, note)))));
            monitor.check_level(Duration::ZERO);
            assert_eq!(board.is_level(), is_level, "the leader is at {leader_at:?}");
        }
    }
}
