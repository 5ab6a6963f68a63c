//! What a replica does and knows only while it leads. It is dropped with the term.

mod activation;

use crate::{
    Change, ChangeError, Config, Effect, Now, Timing,
    election::{AwakeClock, SYNC_WAIT_MAX},
    engine::Engine,
    lap::Lap,
    message::{EntryId, Health},
    pipe::Pipe,
    sequencer::Sequencer,
    stalls::STALL,
};
use kestrel_log::Body;
use kestrel_types::{BlockNumber, EQUALLY_NEAR, Entry, Lineup, NodeId, Rules};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// What a leader adds to its patience where slow disks have a part in a stall.
const DISKS_SLACK: Duration = Duration::from_secs(1);
/// How many times its patience it waits for a follower to receive its first entry.
const FIRST_ENTRY_PATIENCES: u32 = 5;
/// How long a handover waits for a majority to receive what is under way.
const DRAIN_MAX: Duration = Duration::from_secs(1);
/// It waits on if the rest will take less than this.
const HOPELESS: Duration = Duration::from_secs(3);
/// The appends' worth of old entries in one read from disk.
const READ_PIECES: u64 = 4;
/// The heartbeats for which the commit index is remembered. They outlast any round trip.
const COMMITS_KEPT: usize = 100;

#[derive(Default)]
struct Follower {
    heard_at: Option<Duration>,
    /// The same on the monotonic clock.
    heard_elapsed: Option<Duration>,
    health: Health,
    has_told_health: bool,
    is_whole: bool,
    reading: bool,
    /// Whether its link has closed since it was last heard.
    is_lost: bool,
    /// When it was last offered the lead, which it did not take.
    offered_at: Option<Duration>,
    storing: Lap,
    /// From an entry's sending to its receipt, which no disk holds up.
    arriving: Lap,
    /// The last entry that it is known to have received.
    received: u64,
    /// When it last got more of the log, lacked none, or waited for its disk or a full link.
    fed_at: Option<Duration>,
    /// When an append last did not fit its log.
    mismatched_at: Option<Duration>,
}

impl Follower {
    fn has_received(&mut self, now: Duration, index: u64) {
        if index > self.received {
            (self.received, self.fed_at) = (index, Some(now));
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Handover {
    pub to: NodeId,
    /// From when a majority has the log, or from the last commit or the successor's last gain: a slow link may have
    /// much to send yet.
    lasts: Duration,
    until: Duration,
    /// How far the successor's log goes.
    matched: u64,
    /// Until when it waits for the log to reach a majority. None once it has gone ahead without that.
    drains_until: Option<Duration>,
    /// When it was first heard to be syncing its own vote.
    stands_since: Option<Duration>,
}

/// Its times are on the [`AwakeClock`].
pub(crate) struct Leading {
    pub term: u64,
    pub sequencer: Sequencer,
    pub pipe: Pipe,
    /// How long an entry usually takes to commit.
    pub commit_time: Duration,
    timing: Timing,
    followers: BTreeMap<NodeId, Follower>,
    /// When the followers' first answers are due. Until then none is silent.
    answers_due: Duration,
    heartbeat_at: Duration,
    /// The commit index, and when it last rose or had nothing to wait for.
    committed: (u64, Duration),
    /// The commit index at each of the last heartbeats.
    commits: VecDeque<(u64, Duration)>,
    /// While this is set nothing is logged, so that the successor can get level.
    pub handover: Option<Handover>,
    /// The members or the rules may change once this is committed: the last change of either, or
    /// this term's first entry.
    settled_index: u64,
    /// This term's first entry.
    first_index: u64,
    /// For a change of members, only those count that have stored this entry.
    pub proof_index: u64,
    /// Rules that wait for the next boundary.
    activating: Option<Rules>,
    /// These wait for the next close.
    pub addenda: Vec<Entry>,
}

impl Leading {
    pub fn new(config: &Config, engine: &Engine, clock: &AwakeClock) -> Self {
        let last = engine.store().last().index;
        let mut tail = engine.committed().clone();
        engine.store().range(tail.index + 1..=last).for_each(|entry| tail.advance(entry));
        Self {
            term: engine.term(),
            sequencer: Sequencer::new(config, tail.cursor, engine.executed, clock.elapsed),
            pipe: Pipe::after(last),
            commit_time: Duration::ZERO,
            timing: config.timing,
            followers: BTreeMap::new(),
            answers_due: clock.now + engine.distances.furthest_voter(engine.members()),
            heartbeat_at: clock.now,
            committed: (0, clock.now),
            commits: VecDeque::new(),
            handover: None,
            settled_index: last,
            first_index: last,
            proof_index: 0,
            activating: None,
            addenda: Vec::new(),
        }
    }

    /// A follower's health comes with whether it is whole.
    pub fn heard(&mut self, clock: &AwakeClock, from: NodeId, health: Option<(Health, bool)>) {
        let follower = self.followers.entry(from).or_default();
        (follower.heard_at, follower.heard_elapsed) = (Some(clock.now), Some(clock.elapsed));
        follower.is_lost = false;
        follower.has_told_health |= health.is_some();
        (follower.health, follower.is_whole) =
            health.unwrap_or((follower.health, follower.is_whole));
    }

    /// A follower waits for its disk or a full link, in this term and with this last entry.
    pub fn heard_syncing(
        &mut self,
        engine: &Engine,
        clock: &AwakeClock,
        from: NodeId,
        (term, last): (u64, EntryId),
    ) {
        let now = clock.now;
        if term == self.term {
            let follower = self.followers.entry(from).or_default();
            follower.fed_at = Some(now);
            if last.term == term && engine.store().holds(last) {
                follower.has_received(now, last.index);
            }
        }
        // The successor cannot take back its term. If anything were logged meanwhile, it would depose
        // this leader and then lose the election.
        if let Some(handover) = self.handover.as_mut().filter(|it| it.to == from)
            && term == self.term + 1
            && now < *handover.stands_since.get_or_insert(now) + SYNC_WAIT_MAX
        {
            handover.until = now + handover.lasts;
            self.heard(clock, from, None);
        }
    }

    /// A follower has answered an append. Even empty ones show that a full link is being worked off, unless others do
    /// not fit because what came before them was lost.
    pub fn heard_of_append(&mut self, now: Duration, from: NodeId, has_fitted: bool) {
        let follower = self.followers.entry(from).or_default();
        if !has_fitted {
            follower.mismatched_at = Some(now);
        } else if follower.mismatched_at.is_none_or(|at| now >= at + STALL) {
            follower.fed_at = Some(now);
        }
    }

    pub fn lost(&mut self, peer: NodeId) {
        self.followers.entry(peer).or_default().is_lost = true;
    }

    /// What is logged without a majority may commit after an outage, at its old time, and so past
    /// its expiry. What only waits here is dropped with the term, and judged anew when it is resent.
    fn takes_requests(&self, engine: &Engine, now: Duration) -> bool {
        let is_there = |it: &Follower| {
            !it.is_lost && now < it.heard_at.unwrap_or(self.answers_due) + self.timing.election / 2
        };
        let uncommitted = engine.store().bytes_after(engine.committed().index);
        uncommitted <= engine.limits.backlog_bytes
            && !engine.disk_is_behind()
            && self.majority_reach(engine, true, is_there)
            // A follower whose disk hangs still answers.
            && now < self.committed.1 + self.commit_time.max(self.timing.election / 2)
    }

    pub fn fetched(&mut self, peer: NodeId) {
        self.followers.entry(peer).or_default().reading = false;
    }

    /// The highest value that a majority of voters reach.
    fn majority_reach<T: Ord>(&self, engine: &Engine, own: T, of: impl Fn(&Follower) -> T) -> T {
        let (members, unknown) = (engine.members(), Follower::default());
        let others = members.voters.iter().filter(|id| **id != engine.id());
        let values = others.map(|id| of(self.followers.get(id).unwrap_or(&unknown)));
        let mut values: Vec<_> = values.chain([own]).collect();
        values.sort_unstable();
        values.swap_remove(values.len() - members.majority())
    }

    /// The time since a majority was last heard.
    fn silence(&self, engine: &Engine, now: Duration) -> Duration {
        let heard_at = self.majority_reach(engine, Some(now), |follower| follower.heard_at);
        now.saturating_sub(heard_at.unwrap_or(self.answers_due))
    }

    /// Whether gateways may count on a majority. Its own pauses are no reason to step down, but they
    /// must not keep gateways taking requests.
    pub fn has_majority(&self, engine: &Engine, now: Duration, elapsed: Duration) -> bool {
        let may_be_there = |it: &Follower| {
            !it.is_lost && it.heard_elapsed.is_none_or(|at| elapsed < at + self.timing.election * 2)
        };
        self.silence(engine, now) < self.timing.election
            && self.majority_reach(engine, true, may_be_there)
    }

    pub fn has_lost_majority(&self, engine: &Engine, now: Duration) -> bool {
        self.silence(engine, now) >= self.timing.election * 2
    }

    /// Whether a majority stores what is logged. A follower whose disk hangs still answers.
    pub fn commits(&self, now: Duration) -> bool {
        now < self.committed.1 + STALL
    }

    /// Whether nothing commits, and something might under another leader. Heartbeats show only that a follower
    /// lives, so this goes by which voters the log reaches.
    pub fn is_stuck(&self, engine: &Engine, now: Duration, patience: Duration) -> bool {
        let (commit, since) = self.committed;
        if now < since + patience || commit < engine.committed().index {
            return false;
        }
        // A link may be busy with an earlier leader's entries for minutes, and still bring none of this one's.
        let is_early = now < self.answers_due + FIRST_ENTRY_PATIENCES * patience;
        let is_fed = |it: &Follower| {
            it.fed_at.is_some_and(|at| now < at + patience)
                && (is_early || it.received >= self.first_index)
        };
        let is_reached =
            |id: &NodeId| self.is_reachable(*id, now) && self.followers.get(id).is_some_and(is_fed);
        let others = || engine.members().voters.iter().filter(|id| **id != engine.id());
        // Where disks hang, one that stores might have a majority with the voters that are not reached from here.
        !self.majority_reach(engine, true, is_fed)
            || now >= since + patience + DISKS_SLACK
                && others().any(|id| engine.matched(*id) > commit)
                && !others().all(is_reached)
    }

    /// How much longer than small messages its entries take to reach a majority.
    pub fn log_transit(&self, engine: &Engine, now: Duration) -> Duration {
        let voters = self.followers.iter().filter(|(id, _)| engine.members().voters.contains(id));
        let heard = voters.filter(|(id, _)| **id != engine.id() && self.is_reachable(**id, now));
        let to_majority = |time: &dyn Fn(NodeId, &Lap) -> Duration| {
            let times = heard.clone().map(|(id, it)| time(*id, &it.arriving));
            let mut times = Vec::from_iter(times.chain([Duration::ZERO]));
            times.sort_unstable();
            times.get(engine.members().majority() - 1).copied().unwrap_or_default()
        };
        // A follower that waits for its disk tells of an entry only at the next heartbeat.
        let small = to_majority(&|id, _| engine.distances.to(id).usual) + self.timing.heartbeat;
        to_majority(&|_, arriving| arriving.usual().max(arriving.waited(now))).saturating_sub(small)
    }

    /// The lag of the most level follower that could take over.
    pub fn successor_lag(&self, engine: &Engine, now: Duration) -> Option<Duration> {
        self.followers[&self.successor(engine, now)?].health.lag
    }

    /// What a follower last said of its lag, unless it has fallen silent.
    pub fn told_lag(&self, id: NodeId, now: Duration) -> Option<Duration> {
        self.followers.get(&id)?.health.lag.filter(|_| self.is_reachable(id, now))
    }

    fn is_reachable(&self, id: NodeId, now: Duration) -> bool {
        let heard_at = self.followers.get(&id).and_then(|follower| follower.heard_at);
        heard_at.is_some_and(|at| now - at < self.timing.election / 2)
    }

    /// A member's lag, if it is reachable, is fit to lead and holds nearly the whole log.
    fn lag(&self, engine: &Engine, id: NodeId, now: Duration) -> Option<Duration> {
        let store = engine.store();
        let lacks = store.bytes_after(engine.matched(id));
        let lacks = lacks.saturating_sub(store.bytes_after(engine.committed().index));
        let near = engine.matched(id)
            >= self.settled_index.max(store.base().index).max(engine.covered)
            && lacks <= engine.limits.piece_bytes * READ_PIECES;
        self.told_lag(id, now).filter(|_| near)
    }

    /// Whether a member stores entries soon after they commit. Nothing is logged while a successor
    /// gets level, so one that trails must catch up before it is offered the lead.
    fn keeps_up(&self, engine: &Engine, id: NodeId, now: Duration) -> bool {
        let allowed = self.timing.election / 2 + engine.distances.to(id).usual;
        let first_lacked = self.commits.iter().find(|(index, _)| *index > engine.matched(id));
        first_lacked.is_none_or(|(_, at)| now <= *at + allowed)
    }

    fn successor(&self, engine: &Engine, now: Duration) -> Option<NodeId> {
        let voters = engine.members().voters.iter().filter(|id| self.keeps_up(engine, **id, now));
        let lags = voters.filter_map(|id| Some((self.lag(engine, *id, now)?, *id)));
        // A follower's lag says nothing of its disk, so the level ones take turns.
        let turn = |id| self.followers[&id].offered_at;
        // Clients are best served near where the lead has been.
        let distance = |id| engine.distances.to(id).least.as_micros() / EQUALLY_NEAR.as_micros();
        let rank = |&(lag, id): &_| (lag > self.timing.level, turn(id), distance(id), lag, id);
        lags.min_by_key(rank).map(|(_, id)| id)
    }

    pub fn hand_over(
        &mut self,
        engine: &mut Engine,
        now: Duration,
        to: Option<NodeId>,
    ) -> Result<(), ChangeError> {
        let to = match to {
            _ if self.handover.is_some() => return Err(ChangeError::Busy),
            Some(id) if id == engine.id() => return Ok(()),
            Some(id) if !engine.members().voters.contains(&id) => Err(ChangeError::NotVoter(id)),
            Some(id) if self.lag(engine, id, now).is_none() => Err(ChangeError::NotLevel(id)),
            Some(id) if !self.keeps_up(engine, id, now) => Err(ChangeError::Trails(id)),
            Some(id) => Ok(id),
            None => self.successor(engine, now).ok_or(ChangeError::NoSuccessor),
        }?;
        tracing::info!(%to, "handing over");
        let follower = self.followers.entry(to).or_default();
        follower.offered_at = Some(now);
        // Up to two round trips bring the successor level, and in a third its request for votes comes
        // back, once it has synced its own. A request that comes after the try only deposes the leader.
        let round_trip = engine.distances.to(to).usual;
        let sync = follower.storing.vote_time(round_trip);
        let lasts = self.timing.election / 2 + 3 * round_trip + sync;
        let (until, matched) = (now + lasts, engine.matched(to));
        let (drains_until, stands_since) = (Some(now + DRAIN_MAX), None);
        self.handover = Some(Handover { to, lasts, until, matched, drains_until, stands_since });
        engine.hand_over(Some(to));
        Ok(())
    }

    fn is_busy(&self, engine: &Engine) -> bool {
        engine.committed().index < self.settled_index || self.handover.is_some()
    }

    pub fn change(
        &mut self,
        engine: &mut Engine,
        now: Duration,
        change: Change,
    ) -> Result<u64, ChangeError> {
        if self.is_busy(engine) || self.activating.is_some() {
            return Err(ChangeError::Busy);
        }
        let index = engine.store().last().index + 1;
        let members = change.clone().apply(engine.members(), index)?;
        let (own, voters, majority) = (engine.id(), &members.voters, members.majority());
        let is_level = |id| self.lag(engine, id, now).is_some_and(|lag| lag <= self.timing.level);
        // One whose disk hangs still answers.
        let stores = |id| engine.matched(id) >= self.proof_index;
        let is_up = |id| id == own || self.is_reachable(id, now);
        let is_whole = |id| match id == own {
            true => engine.is_whole && engine.health.lag.is_some(),
            false => self.lag(engine, id, now).is_some() && self.followers[&id].is_whole,
        };
        let count = |test: &dyn Fn(NodeId) -> bool| {
            voters.iter().filter(|id| stores(**id) && test(**id)).count()
        };
        match change {
            Change::Promote(id) if !stores(id) || !is_level(id) || !is_whole(id) => {
                return Err(ChangeError::NotLevel(id));
            }
            Change::Remove(id) if id == own => return Err(ChangeError::Leads(id)),
            _ if count(&is_up) < majority => return Err(ChangeError::NoMajority),
            // The member that goes may have the last copy of what they lack.
            Change::Remove(_) if count(&is_whole) < majority => {
                return Err(ChangeError::NotWhole);
            }
            _ => {}
        }
        if let Change::Promote(id) = change {
            self.check_support(engine, now, id, self.sequencer.cursor().rules)?;
        }
        engine.append(Body::Members(members));
        self.settled_index = index;
        Ok(index)
    }

    fn pursue_handover(&mut self, engine: &mut Engine, now: Duration) {
        let Some(mut handover) = self.handover else { return };
        let before = std::mem::replace(&mut handover.matched, engine.matched(handover.to));
        // Whatever else were logged would only queue behind what is under way.
        let is_under_way = !self.pipe.has_delivered(engine.store().last().index);
        let drains_until = handover.drains_until.filter(|_| is_under_way);
        let has_gained = engine.committed().index > self.committed.0 || handover.matched > before;
        if has_gained || drains_until.is_some() {
            handover.until = now + handover.lasts;
        }
        // Gateways send again what the successor lacks, and its links may well be quicker.
        // While entries keep coming, some voter would have more than the successor by the time that it is asked.
        let is_hopeless = !self.pipe.drains_within(engine.store(), HOPELESS);
        if drains_until.is_some_and(|it| now >= it) && is_hopeless {
            let could_win = |id: &NodeId| self.could_win(engine, *id, now);
            if could_win(&handover.to) {
                handover.drains_until = None;
                engine.hand_over_now(handover.to);
            } else if engine.members().voters.iter().any(could_win) {
                // That one's turn must come.
                handover.until = now;
            }
        }
        self.handover = Some(handover);
    }

    /// Whether a follower would have a majority without this replica's vote.
    fn could_win(&self, engine: &Engine, id: NodeId, now: Duration) -> bool {
        let received = |id: &NodeId| self.followers.get(id).map(|it| it.received);
        let backs = |it: &&NodeId| {
            **it != engine.id() && self.is_reachable(**it, now) && received(it) <= received(&id)
        };
        let members = engine.members();
        backs(&&id) && members.voters.iter().filter(backs).count() >= members.majority()
    }

    pub fn tick(&mut self, engine: &mut Engine, clock: &AwakeClock, now: Now) {
        let commit = engine.committed().index;
        self.pursue_handover(engine, clock.now);
        if commit > self.committed.0 || commit == engine.store().last().index {
            self.committed = (commit, clock.now);
        }
        if self.handover.take_if(|it| clock.now >= it.until).is_some() {
            engine.hand_over(None);
        }
        while self.handover.is_none() && self.awaited_founder(engine).is_none() {
            self.activate_if_due(engine, clock.now);
            let takes_requests = self.takes_requests(engine, clock.now);
            let Some(entry) = self.sequencer.next(now, takes_requests) else { break };
            if matches!(entry, Entry::Close { .. }) {
                self.addenda.drain(..).for_each(|it| engine.append(Body::Venue(it)));
                self.tell_lineup(engine);
            }
            engine.append(Body::Venue(entry));
        }
        let (committed, executed) = (engine.committed().cursor.block, engine.executed);
        if let Some((boundary, offer)) = self.sequencer.open_trial(now.elapsed, committed, executed)
        {
            engine.outbox.effects.push_back(Effect::Trial { term: self.term, boundary, offer });
        }
        engine.broadcast();
        let last = engine.store().last().index;
        for (id, follower) in &mut self.followers {
            follower.storing.see(clock.now, engine.matched(*id), last);
            follower.has_received(clock.now, engine.matched(*id));
            follower.arriving.see(clock.now, follower.received, engine.sent(*id));
            if follower.received >= last {
                follower.fed_at = Some(clock.now);
            }
        }
        let delivered = self.majority_reach(engine, last, |it| it.received);
        let round_trip = engine.distances.furthest_voter(engine.members());
        self.pipe.see(clock.now, engine.store(), delivered, round_trip);
        self.read_for_laggards(engine);
        if clock.now >= self.heartbeat_at {
            self.heartbeat_at = clock.now + self.timing.heartbeat;
            if self.commits.len() == COMMITS_KEPT {
                self.commits.pop_front();
            }
            self.commits.push_back((commit, clock.now));
            let own = engine.health.checkpoint;
            let covered = self.majority_reach(engine, own, |follower| follower.health.checkpoint);
            // A voter that is going must not be one of the copies that trimming counts on.
            if engine.pending_members().is_none() {
                engine.covered = engine.covered.max(covered);
            }
            engine.heartbeat();
        }
    }

    /// Puts a change of members or of rules into the block that is about to close, and so into the
    /// permanent records. It goes by the log, so a new leader tells what the last one did not.
    fn tell_lineup(&self, engine: &mut Engine) {
        let cursor = self.sequencer.cursor();
        let is_change =
            |body: &Body| matches!(body, Body::Members(_) | Body::Venue(Entry::Activate(_)));
        let is_founding = cursor.block <= BlockNumber(1);
        if cursor.rules.tells_lineups()
            && !is_founding
            && engine.store().since_last_close().any(is_change)
        {
            let members = engine.store().newest_members();
            let [voters, observers] =
                [&members.voters, &members.observers].map(|ids| ids.iter().copied().collect());
            engine.append(Body::Venue(Entry::Lineup(Lineup {
                rules: cursor.rules,
                voters,
                observers,
            })));
        }
    }

    pub fn deadline(&self, engine: &Engine, clock: &AwakeClock) -> Duration {
        let next = match self.handover {
            Some(handover) => clock.when(handover.until),
            None if self.awaited_founder(engine).is_some() => Duration::MAX,
            None => self.sequencer.deadline(self.takes_requests(engine, clock.now)),
        };
        next.min(clock.when(self.heartbeat_at))
    }

    fn read_for_laggards(&mut self, engine: &mut Engine) {
        let on_disk = engine.store().base().index + 1..engine.store().whole_from();
        let members: Vec<_> = engine.members().members().collect();
        for peer in members {
            let follower = self.followers.entry(peer).or_default();
            if let Some(from) = engine.next_for(peer).filter(|next| on_disk.contains(next))
                && !follower.reading
            {
                follower.reading = true;
                let (through, max_bytes) =
                    (on_disk.end - 1, engine.limits.piece_bytes * READ_PIECES);
                engine.outbox.effects.push_back(Effect::Read { peer, from, through, max_bytes });
            }
        }
    }
}
