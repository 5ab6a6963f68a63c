//! Moves the lead to where it serves clients best, holds it where an operator has put it, and says why.

use super::{
    Orderer, brake::ONSET, fitness::*, placement::*, tries::Tries, wait::Flaw, wait::Work,
};
use crate::board::{Board, Pen, Placing};
use crate::{Now, peer::*, stage::LinkId, stage::World};
use kestrel_consensus::Status;
use kestrel_types::{Millis, NodeId, node_wire::Distances, node_wire::Lead};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

/// A leader that costs every order this much has failed, and no hold keeps it.
const GAIN_PAST_HOLD: Duration = Duration::from_millis(300);
/// Requests that wait for this long before the log are held up by something.
const HELD_UP: Duration = Duration::from_millis(50);
const SPENT_TRIES: &str =
    "orders queue on the leader's links, as they did on its predecessors'; check the network";
const UNWILLING: &str = "that one is behind, or has lost the lead of late";

/// Why a leader hands over, and how long its successor is to keep the lead.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Mandate {
    /// The term that the successor is to lead.
    term: u64,
    reason: String,
    hold: Duration,
}

/// What a peer says that bears on who leads, or on how much is let in.
pub(crate) enum Advice {
    /// A gateway's report, with its link to that peer.
    Distances(LinkId, Distances),
    Fitness(Fitness),
    Work(Work),
    Backlog(u64),
    Mandate(Mandate),
    Tries(Tries),
}

/// One term that this replica leads.
pub(super) struct Tenure {
    term: u64,
    reason: String,
    held_until: Duration,
    pub placement: Placement,
    is_relieved_by_operator: bool,
}

pub(super) struct Steering {
    pub gauge: Gauge,
    fallen: FallenLeaders,
    facts: Pen<Placing>,
    judge_at: Duration,
    /// The lag up to which a replica is level.
    level: Duration,
    /// The last that it was given.
    mandate: Option<Mandate>,
    tries: Tries,
    pub tenure: Option<Tenure>,
}

impl Steering {
    pub fn new(board: &Board, level: Duration) -> Self {
        let (gauge, fallen, judge_at, mandate, tries, tenure) = Default::default();
        let facts = board.placing.take_pen();
        Self { gauge, fallen, facts, judge_at, level, mandate, tries, tenure }
    }
}

/// What makes a leader hand over.
pub(super) enum Cause {
    Operator { hold: Duration },
    Better(Better),
    Unreached,
    Stopping,
}

impl Cause {
    fn describe(&self, leader: NodeId) -> String {
        match self {
            Self::Operator { .. } => "an operator handed it the lead".into(),
            Self::Better(better) => better.describe(leader),
            Self::Unreached => format!("no gateway reached replica {leader}"),
            Self::Stopping => format!("replica {leader} was stopped"),
        }
    }
}

impl Orderer {
    pub(super) fn note_round_trip(&mut self, now: Now, peer: NodeId, took: Duration) {
        let round_trip = self.steering.gauge.answered(now.elapsed, peer, took);
        self.consensus.set_round_trip(peer, round_trip);
        self.consensus.peer_answered(now, peer);
        self.steering.facts.post(|facts| facts.round_trips.insert(peer, round_trip));
    }

    pub(super) fn hear_gateway(
        &mut self,
        now: Now,
        link: LinkId,
        distances: Distances,
        world: &mut dyn World,
    ) {
        if let Some(tenure) = &mut self.steering.tenure {
            tenure.placement.hear_gateway(now.elapsed, (self.id, link), distances);
        } else if let Some(leader) = self.consensus.status(now).leader {
            world.to_peer(leader, PeerMessage(Body::Distances(link.0, distances)));
        }
    }

    /// Only a voter's counts.
    pub(super) fn hear_advice(&mut self, now: Duration, from: NodeId, advice: Advice) {
        if !self.consensus.committed_position().membership.voters.contains(&from) {
            return;
        }
        let Steering { fallen, mandate, tries, tenure, .. } = &mut self.steering;
        match (advice, tenure.as_mut().map(|it| &mut it.placement)) {
            (Advice::Mandate(it), _) => *mandate = Some(it),
            (Advice::Tries(it), _) => *tries = it,
            (Advice::Backlog(blocks), _) => self.admission.brake.hear(now, from, blocks),
            (_, None) => {}
            (Advice::Distances(link, it), Some(placement)) => {
                placement.hear_gateway(now, (from, link), it)
            }
            (Advice::Fitness(it), Some(placement)) => {
                placement.hear_fitness(now, from, fallen.amend(now, from, it))
            }
            (Advice::Work(it), Some(placement)) => placement.hear_work(now, from, it),
        }
    }

    /// Tries once to hand over, and says whether that began.
    pub(super) fn make_way(
        &mut self,
        to: Option<NodeId>,
        cause: &Cause,
        world: &mut dyn World,
    ) -> bool {
        let has_begun = self.consensus.hand_over(world.now(), to).is_ok();
        if has_begun {
            self.give_mandate(cause, world);
        }
        has_begun
    }

    /// Follows a try at handing over. An operator may also have chosen the leader itself.
    pub(super) fn give_mandate(&mut self, cause: &Cause, world: &mut dyn World) {
        self.follow_term(world.elapsed(), &self.consensus.status(world.now()));
        let Some(tenure) = &mut self.steering.tenure else { return };
        let hold = if let Cause::Operator { hold } = cause { Some(*hold) } else { None };
        tenure.is_relieved_by_operator = hold.is_some();
        let (reason, hold) = (cause.describe(self.id), hold.unwrap_or_default());
        if let Some(to) = self.consensus.successor() {
            let mandate = Mandate { term: tenure.term + 1, reason, hold };
            let counts =
                if let Cause::Better(better) = cause { better.tries } else { <_>::default() };
            let were_links_full = self.consensus.fills_links();
            let tries = Tries { term: mandate.term, counts, were_links_full };
            world.to_peer(to, PeerMessage(Body::Tries(tries)));
            return world.to_peer(to, PeerMessage(Body::Mandate(mandate)));
        }
        (tenure.reason, tenure.held_until) = (reason, world.elapsed() + hold);
        self.post_lead(world.elapsed());
    }

    pub(super) fn steer(&mut self, now: Duration, status: &Status, world: &mut dyn World) {
        self.steering.gauge.runs(now);
        self.follow_term(now, status);
        if let Some(leader) = status.leader {
            self.steering.fallen.see(now, leader, self.consensus.was_handed_over());
        }
        if let Some(tenure) = &mut self.steering.tenure {
            tenure.is_relieved_by_operator &= self.consensus.successor().is_some();
        }
        if now < self.steering.judge_at {
            return;
        }
        let Steering { gauge, facts, judge_at, .. } = &mut self.steering;
        *judge_at = now + JUDGE_EVERY;
        facts.post(|facts| facts.round_trips = gauge.round_trips(now));
        let backlog = self.board.backlog(self.board.executed.get().number);
        world.set_backlogged(backlog > ONSET);
        self.admission.brake.hear(now, self.id, backlog);
        if let Some(leader) = status.leader.filter(|it| *it != self.id && backlog > ONSET) {
            world.to_peer(leader, PeerMessage(Body::Backlog(backlog)));
        }
        let members = &self.consensus.committed_position().membership;
        match gauge.read(now, members, self.consensus.is_level()).zip(status.leader) {
            Some((own, leader)) if leader == self.id => self.judge(now, own, world),
            Some((own, leader)) => {
                let reports = self.board.work.get().map(Body::Work).into_iter();
                for report in reports.chain([Body::Fitness(own)]) {
                    world.to_peer(leader, PeerMessage(report));
                }
            }
            None => {}
        }
        self.post_lead(now);
    }

    fn follow_term(&mut self, now: Duration, status: &Status) {
        let leads = (status.leader == Some(self.id)).then_some(status.term);
        let Steering { gauge, mandate, tries, tenure, .. } = &mut self.steering;
        if tenure.as_ref().map(|it| it.term) == leads {
            return;
        }
        if tenure.as_ref().is_some_and(|it| !it.is_relieved_by_operator) {
            gauge.rest(now);
        }
        *tenure = leads.map(|term| {
            let elected = || Mandate { reason: "it won an election".into(), ..Mandate::default() };
            let Mandate { reason, hold, .. } =
                mandate.take_if(|it| it.term == term).unwrap_or_else(elected);
            let tries = if tries.term == term { *tries } else { Tries::default() };
            if tries.were_links_full {
                self.consensus.expect_full_links();
            }
            let placement = Placement::new(now, tries.counts);
            let held_until = now.saturating_add(hold);
            Tenure { term, reason, held_until, placement, is_relieved_by_operator: false }
        });
        self.board.alarm("slow_leader", None);
        self.post_lead(now);
    }

    fn judge(&mut self, now: Duration, own: Fitness, world: &mut dyn World) {
        let Some(tenure) = &mut self.steering.tenure else { return };
        tenure.placement.hear_fitness(now, self.id, own);
        let delay = self.admission.delay(now);
        tenure.placement.round_trips = self.steering.gauge.round_trips(now);
        tenure.placement.fills_links = self.consensus.fills_links();
        let for_room = if self.consensus.fills_links() { delay } else { Duration::ZERO };
        tenure.placement.log_waits(self.consensus.log_transit(), for_room);
        if delay >= HELD_UP && self.admission.awaits_execution() {
            tenure.placement.execution_binds(now);
        }
        if let Some(work) = *self.board.work.get() {
            tenure.placement.hear_work(now, self.id, work);
        }
        let committed = self.consensus.committed_position();
        let voters = committed.membership.voters.iter();
        let lags = BTreeMap::from_iter(voters.map(|id| (*id, self.consensus.lag_of(*id))));
        let due = tenure.placement.judge(now, self.id, &lags);
        tracing::trace!(waits = ?tenure.placement.waits, "judged the voters");
        let (is_held, is_settling) = (now < tenure.held_until, committed.cursor.settling.is_some());

        let mut stays = tenure.placement.has_spent_tries.then(|| SPENT_TRIES.into());
        for better in due {
            let is_level = lags[&better.id].is_some_and(|lag| lag <= self.steering.level);
            let why = match better.flaw {
                Flaw::Behind if !is_level => continue,
                Flaw::Behind => None,
                _ if is_held && better.gain < GAIN_PAST_HOLD => {
                    Some("an operator's hand-over holds the lead here")
                }
                // Every voter may be resting.
                Flaw::Far if is_level && better.is_overdue && better.gain >= GAIN_PAST_HOLD => None,
                _ if !better.is_willing => Some(UNWILLING),
                // A new leader would cut the window short.
                _ if is_settling && better.gain < GAIN_PAST_HOLD => return,
                _ => None,
            };
            if why.is_none() && self.offer(now, better, world) {
                return self.board.alarm("slow_leader", None);
            }
            let why = why.unwrap_or(UNWILLING);
            stays.get_or_insert_with(|| format!("{}; but {why}", better.describe(self.id)));
        }
        self.board.alarm("slow_leader", stays);
    }

    /// Says whether the hand-over began.
    fn offer(&mut self, now: Duration, better: Better, world: &mut dyn World) -> bool {
        let has_begun = self.make_way(Some(better.id), &Cause::Better(better), world);
        if let Some(tenure) = self.steering.tenure.as_mut().filter(|_| has_begun) {
            let why = better.describe(self.id);
            tracing::warn!(why, "making way for a replica that answers sooner");
            tenure.placement.offered(now, better.id);
        }
        has_begun
    }

    fn post_lead(&self, now: Duration) {
        let lead = self.steering.tenure.as_ref().map(|tenure| {
            let (left, waits) = (tenure.held_until.saturating_sub(now), &tenure.placement.waits);
            Lead {
                reason: tenure.reason.clone(),
                held_for: (!left.is_zero()).then_some(Millis(left.as_millis() as u64)),
                delays_us: waits
                    .iter()
                    .map(|(id, it)| (*id, it.total().as_micros() as u64))
                    .collect(),
            }
        });
        self.steering.facts.post(|facts| facts.lead = lead);
    }
}
