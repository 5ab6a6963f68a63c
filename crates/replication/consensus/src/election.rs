//! When a follower stands for election.
//!
//! Followers take turns, starting after the last leader, so that votes are rarely split. One
//! whose executor is behind lets the level ones go first. Standing too early is harmless: it
//! begins with a pre-vote, which a majority that still hears the leader ignores.
//!
//! Between sites a turn is shorter than a message's way, so several stand before they hear of each
//! other. All but the first of them then withdraw during the pre-vote, and no vote is split.
//!
//! All times here are on the [`AwakeClock`].

use crate::{Timing, lap::Lap};
use kestrel_log::Membership;
use kestrel_types::NodeId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeSet, time::Duration};

/// The most that a slow disk adds to a wait for votes.
pub(crate) const SYNC_WAIT_MAX: Duration = Duration::from_secs(3);
/// For this long after it has given up the lead, a replica stands after all others.
const RESIGNED: Duration = Duration::from_secs(60);

/// Counts only the time in which this process ran. A replica that was itself starved or paused
/// has learnt nothing about its peers from their silence.
pub(crate) struct AwakeClock {
    pub now: Duration,
    pub elapsed: Duration,
    longest_step: Duration,
}

impl AwakeClock {
    pub fn new(elapsed: Duration, timing: &Timing) -> Self {
        Self { now: Duration::ZERO, elapsed, longest_step: timing.heartbeat * 3 }
    }

    pub fn advance(&mut self, elapsed: Duration) {
        self.now += elapsed.saturating_sub(self.elapsed).min(self.longest_step);
        self.elapsed = self.elapsed.max(elapsed);
    }

    /// The monotonic time at which this clock will read `at`.
    pub fn when(&self, at: Duration) -> Duration {
        self.elapsed + at.saturating_sub(self.now)
    }
}

/// Those that a replica has given way to, since a leader was last heard or a term began.
#[derive(Default)]
struct Rivals {
    awaited: BTreeSet<NodeId>,
    withdrawn_for: BTreeSet<NodeId>,
}

pub(crate) struct Election {
    id: NodeId,
    timing: Timing,
    random: ChaCha8Rng,
    last_leader: NodeId,
    loyal_until: Duration,
    first_turn_at: Duration,
    resigned_until: Duration,
    /// The term of the last heartbeat, and when that came on the monotonic clock.
    heartbeat: (u64, Duration),
    /// Until then, what the leader says may have been on its way for long.
    is_news_old_until: Duration,
    /// Since a leader was last heard.
    pre_votes: u32,
    terms: u32,
    term_began_at: Option<Duration>,
    rivals: Rivals,
    /// How long a majority takes to store an entry, and so to store its votes.
    pub commits: Lap,
    /// To the furthest voter.
    pub round_trip: Duration,
}

impl Election {
    pub fn new(id: NodeId, seed: u64, timing: Timing) -> Self {
        Self {
            id,
            timing,
            random: ChaCha8Rng::seed_from_u64(seed),
            last_leader: NodeId(0),
            loyal_until: Duration::ZERO,
            first_turn_at: timing.heartbeat * 5,
            resigned_until: Duration::ZERO,
            heartbeat: <_>::default(),
            is_news_old_until: Duration::ZERO,
            pre_votes: 0,
            terms: 0,
            term_began_at: None,
            rivals: Rivals::default(),
            commits: Lap::default(),
            round_trip: Duration::ZERO,
        }
    }

    /// Whether the leader was heard so lately that no other deserves a vote. This ends well
    /// before anyone's turn, so that the first to stand is not refused.
    pub fn is_loyal(&self, now: Duration) -> bool {
        now < self.loyal_until
    }

    pub fn heard_leader(&mut self, now: Duration, leader: NodeId) {
        self.last_leader = leader;
        self.loyal_until = now + self.timing.election * 2 / 3;
        self.first_turn_at = now + self.timing.election;
        (self.pre_votes, self.terms, self.term_began_at) = (0, 0, None);
        self.rivals = Rivals::default();
    }

    pub fn heard_heartbeat(&mut self, clock: &AwakeClock, term: u64) {
        if self.has_missed_heartbeats(clock, term) {
            self.is_news_old_until = clock.now + self.timing.election / 2;
        }
        self.heartbeat = (term, clock.elapsed);
    }

    fn has_missed_heartbeats(&self, clock: &AwakeClock, term: u64) -> bool {
        term == self.heartbeat.0 && clock.elapsed >= self.heartbeat.1 + self.timing.election
    }

    /// Whether the leader's word may have waited out a pause or a partition, as the heartbeats around it have.
    pub fn is_news_old(&self, clock: &AwakeClock, term: u64) -> bool {
        self.has_missed_heartbeats(clock, term) || clock.now < self.is_news_old_until
    }

    /// This replica has stepped down, since nothing committed under it. Its log is the longest, so it would win again.
    pub fn resigned(&mut self, now: Duration) {
        self.resigned_until = now + RESIGNED;
    }

    /// The leader's connection closed, which most often means that its process died.
    pub fn lost_leader(&mut self, now: Duration) {
        self.loyal_until = now;
        // A moment for the others to notice too.
        self.first_turn_at = now + self.timing.stagger / 3;
    }

    /// This replica began a pre-vote.
    pub fn stood(&mut self, now: Duration) {
        let wait = doubled(self.timing.heartbeat * 2, self.pre_votes).min(self.timing.election);
        self.pre_votes += 1;
        self.wait(now, wait + self.round_trip);
    }

    /// Another replica stands and could win. Each gets the time for that only once, since one that
    /// hears no answers stands again and again.
    pub fn yield_turn(&mut self, now: Duration, rival: NodeId) {
        let answers =
            if self.rivals.awaited.insert(rival) { self.round_trip } else { Duration::ZERO };
        self.wait(now, self.timing.heartbeat * 2 + answers);
    }

    /// Whether to give up its pre-vote for a rival's, whose log is as long as its own or longer.
    pub fn withdraws_for(&mut self, rival: NodeId, has_longer_log: bool) -> bool {
        (has_longer_log || self.comes_after(rival)) && self.rivals.withdrawn_for.insert(rival)
    }

    /// Whether another voter's turn is before this one's.
    fn comes_after(&self, other: NodeId) -> bool {
        let place = |id: NodeId| (id <= self.last_leader, id);
        place(other) < place(self.id)
    }

    /// A term began whose leader is not known.
    pub fn entered_term(&mut self, now: Duration) {
        (self.terms, self.term_began_at) = (self.terms + 1, Some(now));
        self.rivals = Rivals::default();
        self.commits.abandon();
        self.await_votes(now);
    }

    /// Leaves time for votes to be synced. The others may need as long as this replica did, or as
    /// they did for entries. Each failed term doubles the rest.
    pub fn await_votes(&mut self, now: Duration) {
        let syncs = doubled(self.timing.election / 3, self.terms.saturating_sub(1));
        let own_sync = (now - self.term_began_at.unwrap_or(now)).min(SYNC_WAIT_MAX);
        let slowest = own_sync.max(self.vote_time());
        self.wait(now, syncs + slowest + self.round_trip);
    }

    /// How long the disks of a majority may take over their votes.
    pub fn vote_time(&self) -> Duration {
        self.commits.vote_time(self.round_trip + self.timing.heartbeat)
    }

    pub fn has_known_a_leader(&self) -> bool {
        self.last_leader != NodeId(0)
    }

    fn wait(&mut self, now: Duration, least: Duration) {
        let jitter = self.random.random_range(Duration::ZERO..=least / 2);
        self.first_turn_at = self.first_turn_at.max(now + least + jitter);
    }

    /// When this replica should stand. One that has resigned or has no usable state stands last, but does stand:
    /// its log may be the only one that can win.
    pub fn turn(&self, members: &Membership, lag: Option<Duration>) -> Duration {
        let ahead = members.voters.iter().filter(|id| self.comes_after(**id)).count();
        let handicap = match lag.filter(|_| self.first_turn_at >= self.resigned_until) {
            Some(lag) if lag <= self.timing.level => Duration::ZERO,
            Some(_) => self.timing.stagger * members.voters.len() as u32 + self.round_trip,
            None => self.timing.election * 2,
        };
        self.first_turn_at + self.timing.stagger * ahead as u32 + handicap
    }
}

pub(crate) fn doubled(time: Duration, times: u32) -> Duration {
    time * (1 << times.min(4))
}
