//! One replica's consensus: routes each input to the part that it concerns.

use crate::sequencer::Pace;
use crate::{
    Change, ChangeError, Committed, Config, Effect, Now, Overflow, PeerMessage, Start, Status,
    election::{AwakeClock, Election},
    engine::Engine,
    handing_on::HandingOn,
    leading::Leading,
    marks::Marks,
    mending::{Loans, Mending},
    message::{Ballot, Cover, Disk, Message, Report, Says},
    non_voters::NonVoters,
    rejoin::Rejoin,
    shortfall::Shortfall,
    stalls::Stalls,
};
use kestrel_log::{Doubt, Incarnation, Incarnations, LogEntry, Membership, Position, Recovered};
use kestrel_types::{
    BlockNumber, Boundary, NodeId, Request, RoundTrip, Rules,
    codec::Packed,
    node_wire::{Reach, ReplicaRole},
};
use std::time::Duration;

/// One replica's part in ordering the log.
pub struct Consensus {
    config: Config,
    engine: Engine,
    clock: AwakeClock,
    election: Election,
    leading: Option<Leading>,
    non_voters: NonVoters,
    /// Present while the disk is in doubt.
    rejoin: Option<Rejoin>,
    /// Present while damage is all that is wrong with it, and it follows no leader.
    mending: Option<Mending>,
    /// Present if its stores showed more than its log, until it hears a leader.
    shortfall: Option<Shortfall>,
    loans: Loans,
    pace: Pace,
    ask_at: Duration,
    /// The term and the leader as of the last [`Consensus::react`].
    seen: (u64, Option<NodeId>),
    /// The last term that is known to have begun with a handover.
    handed_term: u64,
    handing_on: HandingOn,
    stalls: Stalls,
}

impl Consensus {
    /// Starts from an opened log, and the position of the newest checkpoint on the same disk.
    pub fn new(config: Config, mut log: Recovered, checkpoint: &Position, now: Now) -> Self {
        tracing::info!(finding = ?log.finding, doubt = ?log.state.doubt, "opened the log");
        let remains = log.remains.take();
        let mut engine = Engine::new(config.id, config.limits, log, checkpoint);
        engine.health.rules = config.rules;
        // The first release told no folder from its copies, so any of its folders may be an old one.
        if engine.incarnations().of(config.id) == Incarnation::default() {
            engine.outbox.set_doubt(engine.doubt().max(Doubt::Unproven));
        }
        if engine.doubt() != Doubt::None {
            engine.outbox.edit_incarnations().reach(config.history, config.id);
        }
        let mut this = Self {
            clock: AwakeClock::new(now.elapsed, &config.timing),
            election: Election::new(config.id, config.seed, config.timing),
            leading: None,
            non_voters: NonVoters::default(),
            rejoin: None,
            mending: remains.and_then(|remains| Mending::new(remains, &engine)),
            shortfall: config.known_closed.map(Shortfall::new),
            loans: Loans::default(),
            pace: Pace::default(),
            ask_at: Duration::ZERO,
            seen: (engine.term(), None),
            handed_term: 0,
            handing_on: HandingOn::default(),
            stalls: Stalls::default(),
            engine,
            config,
        };
        if this.mending.is_none() {
            this.end_mending();
        }
        if this.engine.doubt() != Doubt::None {
            this.begin_rejoin();
        }
        this
    }

    fn begin_rejoin(&mut self) {
        self.engine.outbox.edit_incarnations().renew(self.config.id, self.config.seed);
        self.rejoin = Some(Rejoin::new(&self.config, &self.report(0)));
    }

    /// Takes a message from an authenticated peer.
    pub fn receive(&mut self, now: Now, from: NodeId, message: PeerMessage) {
        self.clock.advance(now.elapsed);
        let PeerMessage { incarnations, message } = message;
        let (message, marks) = message.unmark();
        if self.engine.members().removed.contains(&from) || self.oversteps(from, &message) {
            return;
        }
        self.learn(&incarnations);
        self.compare(&marks, &incarnations);
        self.update_rejoin(|rejoin| rejoin.meet(from));
        let (sender, known) = (incarnations.of(from), self.engine.incarnations());
        match message {
            Message::Ask(call) => self.answer(from, sender, call),
            // The answer is how an earlier incarnation learns that it is one.
            _ if sender < known.of(from) => self.answer(from, sender, 0),
            Message::Raft { term, says } | Message::Marked { term, says, .. } => {
                self.receive_raft(from, term, says)
            }
            Message::Borrow { after, through } => {
                self.loans.ask(&mut self.engine, from, after, through);
            }
            Message::Lent { after, through, entries } => {
                if let (Some(shortfall), Some(first)) = (&mut self.shortfall, entries.first()) {
                    shortfall.take(&mut self.engine, from, through, first);
                }
                if let Some(mending) = &mut self.mending {
                    mending.take(&mut self.engine, self.clock.now, from, (after, through), entries);
                }
            }
            Message::Syncing { term, last } => {
                if let Some(leading) = &mut self.leading {
                    leading.heard_syncing(&self.engine, &self.clock, from, (term, last));
                }
            }
            Message::Report(asker, _) if asker != known.of(self.config.id) => {}
            Message::Report(_, report) => self.update_rejoin(|rejoin| rejoin.hear(from, &report)),
        }
        self.react();
    }

    fn answer(&mut self, to: NodeId, asker: Incarnation, call: u64) {
        let mut report = self.report(call);
        // A founder of no members is a rival to every founder, and lost to any cluster that has begun.
        if self.config.start == Start::Veto && self.engine.term() == 0 {
            report.disk = Disk::Founding;
        }
        self.engine.outbox.send(to, Message::Report(asker, report.into()));
    }

    /// Whether a replica says what only a voter may, without being one in any members known here.
    fn oversteps(&mut self, from: NodeId, message: &Message) -> bool {
        let Message::Raft { term, says } = message else { return false };
        let (now, engine) = (self.clock.now, &self.engine);
        let mut known = [engine.members()].into_iter().chain(engine.pending_members());
        let is_voter = known.any(|members| members.voters.contains(&from));
        let leads = matches!(says, Says::Heartbeat { .. }) && *term >= engine.term();
        if engine.is_leader() || (is_voter && leads) {
            self.non_voters.voter_leads(now);
        }
        !is_voter && self.non_voters.ignores(now, says)
    }

    /// Stores a peer's knowledge of incarnations. If that includes a later one of this replica,
    /// then this disk is in doubt, whatever its witness said.
    fn learn(&mut self, theirs: &Incarnations) {
        for id in self.engine.incarnations().news_in(theirs) {
            match self.engine.outbox.edit_incarnations().adopt(theirs, id) {
                true if id == self.config.id => self.outlived(),
                true => {
                    self.engine.outbox.marks.forget(id);
                    self.engine.discount(id);
                }
                false => {}
            }
        }
    }

    /// Keeps a peer's knowledge of marks. If this replica's is higher than it has reached, then it was
    /// put back together with its witness.
    fn compare(&mut self, theirs: &Marks, incarnations: &Incarnations) {
        for (id, mark) in theirs.iter() {
            let engine = &mut self.engine;
            if incarnations.of(id) != engine.incarnations().of(id) {
                continue;
            }
            if id != self.config.id {
                engine.outbox.marks.raise(id, mark);
            } else if mark > engine.outbox.marks.of(id) {
                tracing::warn!("a peer has seen this replica further on, so its disk is old");
                self.fall_into(Doubt::Lost);
            }
        }
    }

    fn outlived(&mut self) {
        let (id, engine) = (self.config.id, &mut self.engine);
        // One that never rejoined may have been a start that got nowhere, before this disk's time.
        let doubt =
            if engine.incarnations().has_rejoined(id) { Doubt::Lost } else { Doubt::Unproven };
        if doubt == Doubt::Lost && engine.doubt() != Doubt::Lost {
            tracing::warn!("this replica has since run from another folder, so this one is old");
        }
        self.fall_into(doubt);
    }

    fn fall_into(&mut self, doubt: Doubt) {
        if doubt == Doubt::Lost {
            self.end_mending();
        }
        self.engine.outbox.set_doubt(doubt.max(self.engine.doubt()));
        self.engine.step_down();
        self.begin_rejoin();
    }

    fn receive_raft(&mut self, from: NodeId, term: u64, says: Says) {
        if matches!(says, Says::Append { .. }) && term < self.engine.term() {
            self.link_is_busy();
        }
        let (now, engine, rejoin) = (self.clock.now, &mut self.engine, self.rejoin.as_ref());
        if rejoin.is_some_and(|rejoin| rejoin.cover().is_none()) {
            return;
        }
        if let Says::AskVote { last, .. } = says
            && (rejoin.is_some_and(|it| !it.may_back(last))
                || self.shortfall.as_mut().is_some_and(|it| !it.admits(engine, from, last)))
        {
            return;
        }
        let (mut from_leader, mut health) = (false, None);
        match says {
            Says::AskVote { ballot, last, .. } if last >= engine.store().last() => {
                if rejoin.is_some() {
                    tracing::debug!(%from, "may back a candidate while in doubt");
                }
                self.election.yield_turn(now, from);
                let both_stand =
                    ballot == Ballot::Pre && term > engine.term() && engine.is_in_pre_vote();
                if both_stand && self.election.withdraws_for(from, last > engine.store().last()) {
                    tracing::debug!(%from, "withdrew for another candidate");
                    engine.step_down();
                }
            }
            // The leader may have given up and logged more, and would be deposed by one that cannot win.
            Says::TakeOver if rejoin.is_some() || self.election.is_news_old(&self.clock, term) => {
                return;
            }
            Says::Append { .. } if engine.disk_is_behind() => return,
            Says::Append { .. } | Says::SkipTo(_) => from_leader = true,
            Says::Heartbeat { covered } => {
                from_leader = true;
                engine.covered = engine.covered.max(covered);
                if term >= engine.term() {
                    self.election.heard_heartbeat(&self.clock, term);
                }
            }
            Says::Alive(reported) => health = Some((reported, true)),
            Says::Short(reported) => health = Some((reported, false)),
            _ => {}
        }
        self.handed_term = self.handed_term.max(match says {
            Says::TakeOver => term + 1,
            Says::AskVote { ballot: Ballot::Handover, .. } => term,
            _ => 0,
        });
        let (follows, is_heartbeat) = (says.follows(), matches!(says, Says::Heartbeat { .. }));
        if let Some(leading) = self.leading.as_mut().filter(|it| it.term == term)
            && let Says::Appended(_) | Says::Mismatch { .. } = says
        {
            leading.heard_of_append(now, from, matches!(says, Says::Appended(_)));
        }
        engine.receive(from, term, says, engine.is_leader() || self.election.is_loyal(now));
        if is_heartbeat && !engine.outbox.is_synced() {
            engine.tell_of_wait(from);
        }
        if term == engine.term() {
            if from_leader {
                // A store may show another run's blocks, and must not bar a follower for good.
                self.shortfall = None;
                self.election.heard_leader(now, from);
                self.time_commits();
            } else if let Some(leading) = self.leading.as_mut().filter(|_| follows) {
                leading.heard(&self.clock, from, health);
            }
        }
    }

    fn is_founding(&self) -> bool {
        self.config.start == Start::Create && self.engine.term() == 0
    }

    fn report(&self, call: u64) -> Report {
        let engine = &self.engine;
        let last = engine.store().last();
        let is_founding = self.is_founding();
        let founders = || self.config.peers.iter().copied().collect();
        Report {
            call,
            holds: Cover { term: engine.term(), last },
            commit: engine.committed().index,
            leads: engine.is_leader(),
            disk: match engine.doubt() {
                _ if is_founding => Disk::Founding,
                Doubt::Lost => Disk::Lost,
                Doubt::Unproven | Doubt::None => Disk::Whole,
            },
            members: match is_founding {
                true => Membership { voters: founders(), ..Membership::default() },
                false => engine.members().clone(),
            },
            pending: engine.pending_members().cloned(),
        }
    }

    fn update_rejoin(&mut self, update: impl FnOnce(&mut Rejoin)) {
        let is_founding = self.is_founding();
        let Some(rejoin) = &mut self.rejoin else { return };
        let had_cover = rejoin.cover().is_some();
        update(rejoin);
        if let (false, Some(cover)) = (had_cover, rejoin.cover()) {
            if let Some(voters) = rejoin.founders().filter(|_| is_founding) {
                self.engine.found(voters.clone());
            }
            self.engine.abstain_through(cover.term);
            self.end_mending();
        }
    }

    /// Follows up on whatever an input changed.
    fn react(&mut self) {
        // Only a start in doubt asks the stores, so the doubt must last as long as what they said.
        let lacks_block = self.lacked_block().is_some();
        let engine = &mut self.engine;
        let last = engine.store().last();
        if self.rejoin.take_if(|rejoin| rejoin.is_over(last) && !lacks_block).is_some() {
            tracing::info!(index = last.index, "rejoined");
            engine.outbox.edit_incarnations().rejoined(self.config.id);
            engine.outbox.set_doubt(Doubt::None);
        }
        let (term, leader) = (engine.term(), engine.leader());
        if (term, leader) == self.seen {
            return;
        }
        tracing::info!(term, leader = leader.map(|id| id.0), "leadership changed");
        let is_relieved = leader.is_none() && term == self.seen.0 + 1;
        self.handing_on.term_until = (self.leading.as_ref())
            .filter(|leading| is_relieved && leading.handover.is_some())
            .map(|leading| (leading.term, self.clock.now + self.election.vote_time()));
        if self.leading.is_some() && leader.is_none() {
            self.election.heard_leader(self.clock.now, engine.id());
        } else if term != self.seen.0 && leader.is_none() {
            self.election.entered_term(self.clock.now);
        }
        if leader.is_some() {
            self.stalls.leader_changed(self.clock.now);
        }
        assert!(term >= self.seen.0, "the term went back");
        assert!(!engine.is_leader() || self.rejoin.is_none(), "elected while in doubt");
        self.leading = engine.is_leader().then(|| Leading::new(&self.config, engine, &self.clock));
        self.seen = (term, leader);
    }

    /// Whether the present term began with a handover, as far as this replica saw.
    pub fn was_handed_over(&self) -> bool {
        self.handed_term == self.engine.term()
    }

    /// The term that this replica has led, while slow disks store the votes for its chosen successor.
    /// As long as a majority answers, gateways should go on waiting.
    pub fn term_being_handed_on(&self) -> Option<u64> {
        self.handing_on.term(&self.engine, self.clock.now, self.config.timing.election)
    }

    /// Notes that a peer has answered a question for which it needs no disk.
    pub fn peer_answered(&mut self, now: Now, peer: NodeId) {
        self.clock.advance(now.elapsed);
        self.handing_on.answered(peer, self.clock.now);
    }

    /// Notes that more of a long message has come, or of an earlier leader's log. The leader so learns that the link
    /// is full, and not broken.
    pub fn link_is_busy(&mut self) {
        if let Some(leader) = self.engine.leader().filter(|_| !self.engine.is_leader()) {
            self.engine.tell_of_wait(leader);
        }
    }

    /// Notes that a peer's connection closed, after its last message. If it led, the election
    /// starts at once.
    pub fn peer_closed(&mut self, now: Now, peer: NodeId) {
        self.clock.advance(now.elapsed);
        self.leading.iter_mut().for_each(|leading| leading.lost(peer));
        if self.engine.leader() == Some(peer) {
            self.election.lost_leader(self.clock.now);
        }
    }

    /// Notes that every [`Effect::Write`] up to `number` is durable.
    pub fn written(&mut self, now: Now, number: u64) {
        self.clock.advance(now.elapsed);
        if !self.engine.outbox.promise_is_synced() && self.engine.leader().is_none() {
            // Its vote, or its request for votes, leaves only now.
            self.election.await_votes(self.clock.now);
        }
        self.engine.written(number);
        self.react();
    }

    /// Answers an [`Effect::Read`].
    pub fn fetched(&mut self, now: Now, peer: NodeId, entries: Vec<LogEntry>) {
        self.clock.advance(now.elapsed);
        self.loans.fetched(&mut self.engine, peer, &entries);
        if let Some(leading) = &mut self.leading {
            leading.fetched(peer);
            self.engine.lend(peer, entries);
        }
    }

    /// Takes requests to be logged. Unless this replica leads `term` they are dropped, and the
    /// gateway resends them to the next leader.
    pub fn forward(
        &mut self,
        now: Now,
        term: u64,
        requests: Packed<Request>,
    ) -> Result<(), Overflow> {
        self.clock.advance(now.elapsed);
        let leading = self.leading.as_mut().filter(|leading| leading.term == term);
        leading.map_or(Ok(()), |leading| leading.sequencer.forward(requests))
    }

    /// Gives back the forwards that it has yet to log, oldest first, so that others can pass them.
    pub fn recall_forwards(&mut self) -> Vec<Packed<Request>> {
        self.leading.as_mut().map(|leading| leading.sequencer.recall()).unwrap_or_default()
    }

    /// Whether to go on reading forwards. It turns false once the links to a majority are full, and well
    /// before any would overflow.
    pub fn has_room(&self) -> bool {
        self.leading.as_ref().is_none_or(|leading| {
            leading.sequencer.has_room(leading.pipe.room(self.clock.now, self.engine.store()))
        })
    }

    /// How long an entry usually takes to commit.
    pub fn commit_time(&self) -> Duration {
        self.election.commits.usual()
    }

    /// Whether this replica leads, and its log fills the links to a majority.
    pub fn fills_links(&self) -> bool {
        self.leading.as_ref().is_some_and(|leading| leading.pipe.is_narrow(self.clock.now))
    }

    /// Has a new leader begin slowly, since all that gateways send again would take seconds to cross links like the
    /// last one's.
    pub fn expect_full_links(&mut self) {
        self.leading.iter_mut().for_each(|leading| leading.pipe.narrow(self.clock.now));
    }

    /// On the leader, how much longer than small messages its entries take to reach a majority.
    pub fn log_transit(&self) -> Duration {
        let leading = self.leading.as_ref();
        leading.map_or(Duration::ZERO, |it| it.log_transit(&self.engine, self.clock.now))
    }

    /// Reports how far an [`Effect::Trial`] has got.
    pub fn settled(
        &mut self,
        now: Now,
        term: u64,
        boundary: Boundary,
        report: kestrel_seal::Report,
    ) {
        if let Some(leading) = self.leading.as_mut().filter(|leading| leading.term == term) {
            leading.sequencer.settled(now.elapsed, boundary, report);
        }
    }

    /// Reports how far execution is behind the log, or `None` unless the replica is fit to lead.
    pub fn set_lag(&mut self, lag: Option<Duration>) {
        self.engine.health.lag = lag;
    }

    /// Reports whether the replica is *whole*: it would lose nothing if all its peers were gone.
    /// Changes of members wait for that. Until it is called, one that is fit to lead is whole.
    pub fn set_whole(&mut self, is_whole: bool) {
        self.engine.is_whole = is_whole;
    }

    /// Reports the last fast block that has been executed.
    pub fn set_executed(&mut self, block: BlockNumber) {
        self.engine.executed = block;
    }

    /// How far the venue's time must have got by now, even if no block has closed of late.
    pub fn least_time(&self, now: Now) -> kestrel_types::Millis {
        let committed = self.engine.committed().cursor.time;
        self.pace.least_after(committed, now.elapsed).max(committed)
    }

    /// Reports an earlier process's [`Self::least_time`], and how long ago that was.
    pub fn recall_time(&mut self, now: Now, time: kestrel_types::Millis, age: Duration) {
        self.pace.recall(time, age, now.elapsed);
    }

    /// Reports the index of the newest durable checkpoint, behind which the log may be trimmed.
    pub fn set_checkpoint(&mut self, index: u64) {
        self.engine.health.checkpoint = index;
    }

    /// Limits the log that is kept behind the checkpoint further, while disk space is short.
    pub fn set_spare_bytes(&mut self, bytes: u64) {
        self.engine.spare_bytes = bytes;
    }

    /// Reports how long a peer has taken to answer of late. Elections and handovers allow for that.
    pub fn set_round_trip(&mut self, peer: NodeId, round_trip: RoundTrip) {
        self.engine.distances.0.insert(peer, round_trip);
        self.election.round_trip = self.engine.distances.furthest_voter(self.engine.members());
    }

    /// Whether this replica is fit to lead, and has executed nearly all of its log.
    pub fn is_level(&self) -> bool {
        self.rejoin.is_none()
            && self.engine.health.lag.is_some_and(|lag| lag <= self.config.timing.level)
    }

    /// On the leader, how far a member's execution is behind, or `None` unless it is fit to lead.
    pub fn lag_of(&self, id: NodeId) -> Option<Duration> {
        match id == self.config.id {
            true => self.engine.health.lag.filter(|_| !self.engine.disk_is_behind()),
            false => self.leading.as_ref()?.told_lag(id, self.clock.now),
        }
    }

    /// On a leader that is handing over, the voter that it has chosen.
    pub fn successor(&self) -> Option<NodeId> {
        Some(self.leading.as_ref()?.handover?.to)
    }

    /// Starts handing leadership to a voter, or to the most level one.
    pub fn hand_over(&mut self, now: Now, to: Option<NodeId>) -> Result<(), ChangeError> {
        self.clock.advance(now.elapsed);
        let leading = self.leading.as_mut().ok_or(ChangeError::NotLeader)?;
        leading.hand_over(&mut self.engine, self.clock.now, to)
    }

    /// From now on, [`Self::change`] counts only on members that have stored an entry since.
    pub fn doubt_disks(&mut self) {
        let next = self.engine.store().last().index + 1;
        self.leading.iter_mut().for_each(|leading| leading.proof_index = next);
    }

    /// Logs a change of members and returns its index. It is in force once the membership of
    /// [`Consensus::committed_position`] has that index.
    pub fn change(&mut self, now: Now, change: Change) -> Result<u64, ChangeError> {
        self.clock.advance(now.elapsed);
        let leading = self.leading.as_mut().ok_or(ChangeError::NotLeader)?;
        let index = leading.change(&mut self.engine, self.clock.now, change)?;
        tracing::info!(index, "logged a change of members");
        Ok(index)
    }

    /// Lets a leader step the venue's time back, if that proves to be far ahead within a few seconds.
    pub fn allow_step_back(&mut self, now: Now) {
        if let Some(leading) = &mut self.leading {
            leading.sequencer.stamps.allow_step_back(now.elapsed);
        }
    }

    /// Has newer rules logged at the next boundary. They are in force once the cursor of
    /// [`Consensus::committed_position`] has them. A change of leader before then calls it off.
    pub fn activate(&mut self, now: Now, rules: Rules) -> Result<(), ChangeError> {
        self.clock.advance(now.elapsed);
        let leading = self.leading.as_mut().ok_or(ChangeError::NotLeader)?;
        leading.activate(&self.engine, self.clock.now, rules)
    }

    /// Has a leader log an [`kestrel_types::Entry::Addendum`] before its next close. False on any other.
    pub fn add_addendum(&mut self, amends: Box<kestrel_types::Amends>) -> bool {
        let Some(leading) = &mut self.leading else { return false };
        let amends = amends.under(leading.sequencer.cursor().rules);
        leading.addenda.push(kestrel_types::Entry::Addendum(amends.into()));
        true
    }

    /// The same for an [`kestrel_types::Entry::Retake`]. False also under rules that have none.
    pub fn add_retake(&mut self, late: Box<kestrel_types::Retake>) -> bool {
        let leading = self.leading.as_mut();
        let leading = leading.filter(|it| it.sequencer.cursor().rules.holds_withdrawals());
        leading.map(|it| it.addenda.push(kestrel_types::Entry::Retake(late))).is_some()
    }

    /// On the leader, the rules at the end of its log. No forward will run under older ones.
    pub fn rules_for_forwards(&self) -> Option<Rules> {
        Some(self.leading.as_ref()?.sequencer.cursor().rules)
    }

    /// Does what is due. Call it after each batch of inputs, and at the deadline.
    pub fn tick(&mut self, now: Now) {
        self.clock.advance(now.elapsed);
        let awake = self.clock.now;
        if self.rejoin.is_some() && awake >= self.ask_at {
            self.ask();
        }
        self.mend();
        if self.turn().is_some_and(|turn| awake >= turn) {
            if self.election.has_known_a_leader() {
                tracing::debug!("stands for want of a leader");
            }
            self.election.stood(awake);
            self.engine.stand();
        }
        self.stalls.see(awake, self.commit_index());
        self.step_down_if_due();
        self.react();
        let committed = self.engine.committed().cursor;
        if committed.begun {
            self.pace.see(committed.time, now.elapsed);
        }
        if let Some(leading) = &mut self.leading {
            (leading.sequencer.pace, leading.commit_time) =
                (self.pace, self.election.commits.usual());
            leading.tick(&mut self.engine, &self.clock, now);
            self.time_commits();
        }
        self.engine.trim();
        self.engine.outbox.flush();
    }

    fn step_down_if_due(&mut self) {
        let (Some(leading), now) = (&self.leading, self.clock.now) else { return };
        if leading.has_lost_majority(&self.engine, now) {
            self.engine.step_down();
        } else if leading.is_stuck(&self.engine, now, self.stalls.patience()) {
            tracing::warn!("stepping down, as its entries reach too few voters");
            self.election.resigned(now);
            self.engine.step_down();
        }
    }

    fn time_commits(&mut self) {
        let (commit, last) = (self.commit_index(), self.engine.store().last().index);
        self.election.commits.see(self.clock.now, commit, last);
    }

    fn ask(&mut self) {
        self.ask_at = self.clock.now + self.config.timing.heartbeat;
        // While a leader feeds it, it has nothing more to learn.
        if !self.election.is_loyal(self.clock.now) {
            let mut question = None;
            self.update_rejoin(|rejoin| question = Some(rejoin.ask()));
            if let Some((call, peers)) = question {
                peers.into_iter().for_each(|to| self.engine.outbox.send(to, Message::Ask(call)));
            }
        }
    }

    fn mend(&mut self) {
        let (Some(mending), Some(rejoin)) = (&mut self.mending, &self.rejoin) else { return };
        if rejoin.is_hopeless() && mending.tick(&mut self.engine, self.clock.now, rejoin.peers()) {
            tracing::warn!("mended its damaged log from its peers");
            self.end_mending();
            self.engine.outbox.set_doubt(Doubt::Unproven);
            self.begin_rejoin();
        }
    }

    fn end_mending(&mut self) {
        self.mending = None;
        self.engine.outbox.forgo_mending();
    }

    /// When this replica will stand, if it may.
    fn turn(&self) -> Option<Duration> {
        let (engine, last) = (&self.engine, self.engine.store().last());
        let may = self.leading.is_none()
            && self.rejoin.is_none()
            && engine.is_voter()
            && (last.term, last.index) >= self.config.first_entry
            && engine.outbox.is_synced();
        may.then(|| self.election.turn(engine.members(), engine.health.lag))
    }

    fn lacked_block(&self) -> Option<BlockNumber> {
        self.shortfall.as_ref()?.block(&self.engine)
    }

    /// The next thing to do.
    pub fn poll(&mut self) -> Option<Effect> {
        self.engine.outbox.effects.pop_front()
    }

    /// When to tick next, as [`Now::elapsed`]. It is at most a heartbeat away.
    pub fn deadline(&self) -> Duration {
        if let Some(leading) = &self.leading {
            return leading.deadline(&self.engine, &self.clock);
        }
        let idle = self.clock.now + self.config.timing.heartbeat;
        let due = self.turn().or(self.rejoin.as_ref().map(|_| self.ask_at));
        self.clock.when(due.map_or(idle, |due| due.min(idle)))
    }

    /// The last entry known to be committed.
    pub fn commit_index(&self) -> u64 {
        self.engine.committed().index
    }

    /// The last of the committed entries that is on the disk. After it, that may still have a dead leader's.
    pub fn stored_commit(&self) -> u64 {
        self.commit_index().min(self.engine.persisted())
    }

    /// The members and the blocks as of the last committed entry.
    pub fn committed_position(&self) -> &Position {
        self.engine.committed()
    }

    /// The index before the log's first, and the last block that the log does not have whole.
    pub fn log_start(&self) -> (u64, BlockNumber) {
        let Position { index, cursor, .. } = self.engine.store().base();
        (*index, BlockNumber(cursor.block.0 + u64::from(cursor.begun && !cursor.at_boundary)))
    }

    /// How far the log is durable or committed, if this replica votes. One in doubt may have lost what it once held.
    pub fn reach(&self) -> Option<Reach> {
        let store = self.engine.store();
        let majority = store.newest_members().majority().max(self.engine.members().majority());
        let block = store.last_block_through(self.engine.persisted().max(self.commit_index()));
        (self.rejoin.is_none() && self.engine.is_voter())
            .then_some(Reach { block, majority: majority as u8 })
    }

    /// Committed entries from index `from`, until they reach `max_bytes`.
    pub fn committed(&self, from: u64, max_bytes: u64) -> Committed {
        let (store, commit) = (self.engine.store(), self.commit_index());
        if from <= store.base().index {
            Committed::Trimmed { base: store.base().index }
        } else if from <= commit && from < store.whole_from() {
            Committed::OnDisk { through: commit.min(store.whole_from() - 1) }
        } else {
            Committed::Entries(store.take(from..=commit, max_bytes).cloned().collect())
        }
    }

    /// On the leader, the lag of the follower that is readiest to take over, if any is.
    pub fn failover_lag(&self) -> Option<Duration> {
        self.leading.as_ref()?.successor_lag(&self.engine, self.clock.now)
    }

    /// How this replica stands.
    pub fn status(&self, now: Now) -> Status {
        let engine = &self.engine;
        let awake = self.clock.now + now.elapsed.saturating_sub(self.clock.elapsed);
        let leading = self.leading.as_ref().filter(|leading| leading.commits(awake));
        let leads = leading.is_some_and(|it| it.has_majority(engine, awake, now.elapsed));
        let role = match () {
            () if self.rejoin.is_some() => ReplicaRole::Rejoining,
            () if engine.is_leader() => ReplicaRole::Leader,
            () if engine.members().voters.contains(&engine.id()) => ReplicaRole::Follower,
            () => ReplicaRole::Observer,
        };
        let founder = leading.and_then(|leading| leading.awaited_founder(engine));
        let waiting_for = match &self.rejoin {
            Some(rejoin) => Some(rejoin.waiting_for(self.lacked_block())),
            None if let Some(id) = founder => Some(format!(
                "replica {id}, since a new cluster begins only with all of its voters"
            )),
            None if leads || (!engine.is_leader() && self.election.is_loyal(awake)) => None,
            None if !engine.members().contains(engine.id()) => {
                Some(crate::members::awaited_by_stranger(engine.members(), engine.id()))
            }
            None if role == ReplicaRole::Observer => Some("word from a leader".to_owned()),
            None => Some("a reachable majority of the voters".to_owned()),
        };
        let stalled_for = self.stalls.length(self.clock.now);
        Status {
            term: engine.term(),
            leader: engine.leader(),
            leads,
            role,
            waiting_for,
            stalled_for,
        }
    }
}
