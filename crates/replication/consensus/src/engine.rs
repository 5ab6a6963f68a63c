//! The `raft` crate, joined to the store and the outbox. No other module calls into it.
//!
//! Its timers are never ticked, because it draws their lengths from an unseeded source. After
//! every call, [`Engine::absorb`] takes what the call produced, so between calls the crate holds
//! no entry or message of its own, and its members are those of the log.

mod quorum;
mod translate;

use crate::{
    Limits,
    distances::Distances,
    marks::Mark,
    message::{EntryId, Health, Message, Says},
    outbox::Outbox,
    store::{Store, stub},
};
use kestrel_log::{
    Body, Doubt, HardState, Incarnations, LogEntry, Membership, Position, Recovered,
};
use kestrel_types::{BlockNumber, NodeId};
use raft::{
    ProgressState, Raft, StateRole, Storage,
    eraftpb::{self, MessageType},
};
use std::collections::BTreeSet;

/// No more log is kept for a follower than it can be sent in this many round trips. One that is
/// further behind is level sooner by skipping ahead.
const CATCH_UP_ROUND_TRIPS: u64 = 32;

pub(crate) struct Engine {
    raft: Raft<Store>,
    probes: crate::probes::Probes,
    pub outbox: Outbox,
    committed: Position,
    /// The committed and the pending members that the crate was last given.
    enforced: (Membership, Option<Membership>),
    /// This replica's, for its answers to heartbeats.
    pub health: Health,
    pub is_whole: bool,
    /// The last fast block that this replica has executed.
    pub executed: BlockNumber,
    /// An index that a majority's checkpoints have reached.
    pub covered: u64,
    pub limits: Limits,
    /// What the disk can spare for log behind the checkpoint.
    pub spare_bytes: u64,
    pub distances: Distances,
}

/// The bodies behind the stubs that the crate was given.
enum Bodies {
    None,
    Entries(Vec<LogEntry>),
    Position(Position),
}

impl Engine {
    pub fn new(id: NodeId, limits: Limits, log: Recovered, checkpoint: &Position) -> Self {
        let (mut outbox, mut state) = (Outbox::new(log.state.clone()), log.state);
        let mut store = Store::new(log.base, log.entries, limits.piece_bytes);
        outbox.marks.raise(id, Mark::new(state.term, Some(store.last())));
        // A checkpoint is of committed entries, so it outranks a log that lacks its last one.
        if checkpoint.index > store.base().index
            && store.term(checkpoint.index) != Ok(checkpoint.term)
        {
            store.reset(checkpoint.clone());
            outbox.reset(checkpoint.clone());
        }
        state.commit = state.commit.max(checkpoint.index);
        if state.term < store.last().term {
            (state.term, state.vote) = (store.last().term, 0);
        }
        let config = raft::Config {
            id: id.0,
            pre_vote: true,
            check_quorum: true,
            max_inflight_msgs: limits.appends_in_flight,
            max_size_per_msg: raft::NO_LIMIT,
            ..Default::default()
        };
        let committed = store.position(state.commit);
        let silent = slog::Logger::root(slog::Discard, slog::o!());
        let mut raft = Raft::new(&config, store, &silent).expect("ids start at 1");
        let HardState { term, vote, commit, .. } = state;
        raft.load_state(&eraftpb::HardState { term, vote, commit, ..Default::default() });
        let mut engine = Self {
            raft,
            probes: <_>::default(),
            outbox,
            committed,
            enforced: Default::default(),
            health: Health::default(),
            is_whole: true,
            executed: BlockNumber(0),
            covered: 0,
            limits,
            spare_bytes: u64::MAX,
            distances: Distances::default(),
        };
        engine.absorb(Bodies::None);
        engine
    }

    pub fn id(&self) -> NodeId {
        NodeId(self.raft.id)
    }

    pub fn term(&self) -> u64 {
        self.raft.term
    }

    pub fn leader(&self) -> Option<NodeId> {
        (self.raft.leader_id != raft::INVALID_ID).then_some(NodeId(self.raft.leader_id))
    }

    pub fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    pub fn is_in_pre_vote(&self) -> bool {
        self.raft.state == StateRole::PreCandidate
    }

    pub fn store(&self) -> &Store {
        self.raft.store()
    }

    pub fn committed(&self) -> &Position {
        &self.committed
    }

    pub fn members(&self) -> &Membership {
        &self.committed.membership
    }

    pub fn doubt(&self) -> Doubt {
        self.outbox.state().doubt
    }

    pub fn incarnations(&self) -> &Incarnations {
        &self.outbox.state().incarnations
    }

    /// The last entry that is durable here.
    pub fn persisted(&self) -> u64 {
        self.raft.raft_log.persisted
    }

    /// Whether the disk is so far behind that no more entries should be taken.
    pub fn disk_is_behind(&self) -> bool {
        self.store().bytes_after(self.raft.raft_log.persisted) > self.limits.backlog_bytes
    }

    /// Gives an empty log the first entry that every founder writes alike.
    pub fn found(&mut self, voters: BTreeSet<NodeId>) {
        assert_eq!(self.store().last().index, 0, "only an empty log founds a cluster");
        let body = Body::Members(Membership { index: 1, voters, ..Membership::default() });
        let entry = LogEntry { index: 1, term: 1, body };
        self.raft.become_follower(self.term().max(1), raft::INVALID_ID);
        self.raft.raft_log.append(&[stub(&entry)]);
        self.raft.raft_log.commit_to(1);
        // The others may have elected a leader since they answered.
        self.outbox.set_doubt(Doubt::Unproven);
        self.absorb(Bodies::Entries(vec![entry]));
    }

    /// Puts back entries that this log had before it was damaged, and of which it knew those up to
    /// `commit` to be committed. Says whether they join on.
    pub fn restore(&mut self, after: EntryId, entries: Vec<LogEntry>, commit: u64) -> bool {
        assert_eq!(self.doubt(), Doubt::Lost, "only a log that counts for nothing is mended");
        let stubs = Vec::from_iter(entries.iter().map(stub));
        let joins = self.raft.raft_log.maybe_append(after.index, after.term, commit, &stubs);
        self.absorb(Bodies::Entries(entries));
        joins.is_some()
    }

    /// Enters at least `term` as one who has voted in it, since it may have and forgotten.
    pub fn abstain_through(&mut self, term: u64) {
        self.raft.become_follower(self.term().max(term), raft::INVALID_ID);
        if self.raft.vote == raft::INVALID_ID {
            self.raft.vote = self.raft.id;
        }
        self.absorb(Bodies::None);
    }

    /// Takes a peer's message. While `loyal` to a leader, it refuses to vote for another.
    pub fn receive(&mut self, from: NodeId, term: u64, says: Says, loyal: bool) {
        self.raft.election_elapsed = if loyal { 0 } else { self.raft.election_timeout() };
        // Without a new incarnation, as when a machine is restored together with its memory.
        if let Says::Mismatch { hint, .. } = says
            && term == self.term()
            && hint.index < self.matched(from)
        {
            self.discount(from);
        }
        if let Says::Appended(index) = says
            && term == self.term()
        {
            self.end_probing(from, index);
        }
        let (message, bodies) = translate::inward(from, self.id(), term, says);
        self.step(message, bodies);
    }

    /// Takes the answer to a probe that went [without its entries](crate::probes). The crate passes over
    /// one that does not advance the follower's log, and would probe on.
    fn end_probing(&mut self, peer: NodeId, appended: u64) {
        let leads = self.is_leader();
        if let Some(progress) = self.raft.mut_prs().get_mut(peer.0).filter(|_| leads)
            && progress.state == ProgressState::Probe
            && (progress.matched, progress.next_idx - 1) == (appended, appended)
        {
            progress.become_replicate();
            self.feed(peer);
        }
    }

    /// Stops counting the vote or the acknowledgements of a peer that may have forgotten them.
    /// The crate believes that a follower keeps what it acknowledged, and would never resend it.
    pub fn discount(&mut self, peer: NodeId) {
        let next = self.store().last().index + 1;
        if self.raft.state == StateRole::Candidate && self.raft.prs().votes().contains_key(&peer.0)
        {
            self.step_down();
        } else if let Some(progress) = self.raft.mut_prs().get_mut(peer.0) {
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = next;
        }
    }

    fn step(&mut self, message: eraftpb::Message, bodies: Bodies) {
        // The crate fails only proposals, which do not come this way.
        let _ = self.raft.step(message);
        self.absorb(bodies);
    }

    fn command(&mut self, msg_type: MessageType, about: NodeId) {
        self.step(eraftpb::Message { msg_type, from: about.0, ..Default::default() }, Bodies::None);
    }

    /// Stands for election, starting with a pre-vote.
    pub fn stand(&mut self) {
        assert_eq!(self.doubt(), Doubt::None, "a replica in doubt never stands");
        let voters = self.raft.prs().conf().voters();
        assert!(
            self.members().voters.iter().all(|id| voters.contains(id.0)),
            "a voter is left out"
        );
        self.command(MessageType::MsgHup, self.id());
    }

    pub fn heartbeat(&mut self) {
        self.command(MessageType::MsgBeat, self.id());
    }

    /// Tells a follower to stand as soon as it has every entry, or with `None` calls that off.
    pub fn hand_over(&mut self, to: Option<NodeId>) {
        match to {
            Some(to) => self.command(MessageType::MsgTransferLeader, to),
            None => self.raft.abort_leader_transfer(),
        }
    }

    /// Tells a follower to stand at once, without the entries that it lacks.
    pub fn hand_over_now(&mut self, to: NodeId) {
        self.outbox.send(to, Message::Raft { term: self.term(), says: Says::TakeOver });
    }

    pub fn tell_of_wait(&mut self, leader: NodeId) {
        self.outbox.send(leader, Message::Syncing { term: self.term(), last: self.store().last() });
    }

    pub fn step_down(&mut self) {
        self.raft.become_follower(self.term(), raft::INVALID_ID);
    }

    /// As leader, adds an entry. It is sent by the next [`Engine::broadcast`].
    pub fn append(&mut self, body: Body) {
        assert!(self.is_leader(), "only a leader makes entries");
        assert_eq!(self.doubt(), Doubt::None, "a replica in doubt never leads");
        if matches!(body, Body::Members(_)) {
            assert_eq!(self.pending_members(), None, "one change at a time");
            assert_eq!(self.committed.term, self.term(), "a change follows a commit in its term");
        }
        let entry = LogEntry { index: self.store().last().index + 1, term: self.term(), body };
        assert!(self.raft.append_entry(&mut [stub(&entry)]), "the crate was given no size limit");
        self.absorb(Bodies::Entries(vec![entry]));
    }

    /// Sends each follower what it lacks, as far as its window and the entries in memory go.
    pub fn broadcast(&mut self) {
        let members: Vec<_> = self.members().members().collect();
        members.into_iter().for_each(|peer| self.feed(peer));
    }

    fn feed(&mut self, peer: NodeId) {
        while self.next_for(peer).is_some_and(|next| self.store().whole(next).is_some()) {
            self.raft.send_append(peer.0);
        }
        self.absorb(Bodies::None);
    }

    /// The next entry for a follower, if this replica leads and may send to it now.
    pub fn next_for(&self, peer: NodeId) -> Option<u64> {
        let progress = self.raft.prs().get(peer.0)?;
        (self.is_leader() && peer != self.id() && !progress.is_paused())
            .then_some(progress.next_idx)
    }

    /// The last entry that has been sent to a follower. While the end of its log is looked for, that is the probe's.
    pub fn sent(&self, peer: NodeId) -> u64 {
        self.raft.prs().get(peer.0).map_or(0, |it| match it.state {
            ProgressState::Replicate => it.next_idx - 1,
            _ => it.next_idx.min(self.store().last().index),
        })
    }

    /// The last entry that a follower has acknowledged to this leader.
    pub fn matched(&self, peer: NodeId) -> u64 {
        self.raft.prs().get(peer.0).map_or(0, |progress| progress.matched)
    }

    /// Sends a follower entries that were read from disk.
    pub fn lend(&mut self, peer: NodeId, entries: Vec<LogEntry>) {
        self.raft.mut_store().on_loan = entries;
        self.feed(peer);
        self.raft.mut_store().on_loan = Vec::new();
    }

    pub fn written(&mut self, number: u64) {
        for flight in self.outbox.written(number) {
            self.outbox.marks.raise(NodeId(self.raft.id), flight.mark);
            if let Some(index) = flight.reset {
                self.raft.on_persist_snap(index);
            }
            if let Some(last) = flight.last {
                self.raft.on_persist_entries(last.index, last.term);
            }
        }
        self.absorb(Bodies::None);
        // No commit should wait for a leader to read its disk. Its backlog is bounded.
        let leads = self.raft.state == StateRole::Leader;
        let durable = self.raft.raft_log.persisted;
        let spare = if leads { durable.min(self.committed.index) } else { durable };
        self.raft.mut_store().evict(spare, self.limits.cache_bytes);
    }

    /// Drops the log behind this replica's checkpoint, but never past a majority's: a follower
    /// that skips ahead holds no state, so what it skips must be safe elsewhere.
    pub fn trim(&mut self) {
        let covered = self.covered.min(self.committed.index);
        let safe = covered.min(self.health.checkpoint).min(self.raft.raft_log.persisted);
        let store = self.raft.mut_store();
        store.skip_to = covered;
        let by_count = safe.saturating_sub(self.limits.retain_entries);
        let window = self.limits.piece_bytes.saturating_mul(self.limits.appends_in_flight as u64);
        let retained = self.limits.retain_bytes.min(self.spare_bytes);
        let retained = retained.min(window.saturating_mul(CATCH_UP_ROUND_TRIPS));
        let through = store.within(retained, safe).max(by_count);
        if through > store.base().index {
            assert!(through <= safe, "trimming entry {through}, which no checkpoint covers");
            store.trim(through);
            self.outbox.trim(store.base().clone());
        }
    }

    /// Moves the crate's new entries, commit index and messages to where they belong.
    fn absorb(&mut self, bodies: Bodies) {
        self.absorb_log(bodies);
        let members = self.members().index;
        // Other members can mean that more is committed, which can mean other members.
        loop {
            let indexes = self.committed.index + 1..=self.raft.raft_log.committed;
            self.raft.store().range(indexes).for_each(|entry| self.committed.advance(entry));
            if !self.enforce_members() {
                break;
            }
        }
        if self.members().index != members {
            tracing::info!(voters = ?self.members().voters, "committed a change of members");
        }
        assert_eq!(self.committed.index, self.raft.raft_log.committed, "committed past the log");
        self.raft.raft_log.applied = self.committed.index;
        self.outbox.set_promise(self.raft.term, self.raft.vote);
        self.outbox.set_commit(self.committed.index);
        for mut message in std::mem::take(&mut self.raft.msgs) {
            let state = self.raft.prs().get(message.to).map(|progress| progress.state);
            if state == Some(ProgressState::Probe) && !message.entries.is_empty() {
                self.probes.thin(&mut message);
            }
            let says = translate::outward(&message, self);
            self.outbox.send(NodeId(message.to), Message::Raft { term: message.term, says });
            // The crate would now wait for word that a snapshot arrived. Probing finds out.
            if let Some(progress) = self.raft.mut_prs().get_mut(message.to)
                && progress.state == ProgressState::Snapshot
            {
                progress.become_probe();
                progress.pause();
            }
        }
    }

    fn absorb_log(&mut self, bodies: Bodies) {
        let leads = self.is_leader();
        let log = &mut self.raft.raft_log;
        let mut offered = match bodies {
            Bodies::Entries(entries) => entries.into_iter(),
            Bodies::Position(base) if log.unstable.snapshot.is_some() => {
                assert!(base.index >= self.committed.index, "skipping back to {}", base.index);
                tracing::debug!(index = base.index, "skipped ahead in the log");
                log.stable_snap(base.index);
                log.store.reset(base.clone());
                self.outbox.reset(base.clone());
                // The crate now has the snapshot's stand-in for the members.
                (self.committed, self.enforced) = (base, Default::default());
                return;
            }
            Bodies::Position(_) | Bodies::None => Vec::new().into_iter(),
        };
        for &eraftpb::Entry { index, term, .. } in &log.unstable.entries {
            assert!(index > self.committed.index, "overwriting committed entry {index}");
            // The only entry that the crate makes itself is a new leader's empty one.
            let entry = offered.find(|entry| entry.index == index);
            assert!(entry.is_some() || leads, "entry {index} has no body");
            let entry = entry.unwrap_or(LogEntry { index, term, body: Body::Noop });
            self.outbox.put(entry.clone());
            log.store.put(entry);
        }
        if let Some(&eraftpb::Entry { index, term, .. }) = log.unstable.entries.last() {
            log.stable_entries(index, term);
        }
    }
}
