//! Moves the lead to where it serves clients best, holds it where an operator has put it, and says why.

use super::{Orderer, fitness::*, placement::*};
use crate::board::{Board, Pen, Placing};
use crate::{Now, peer::*, stage::World};
use kestrel_consensus::Status;
use kestrel_types::{Millis, NodeId, node_wire::Lead};
use serde::{Deserialize, Serialize};
use std::time::Duration;

const JUDGE_EVERY: Duration = Duration::from_secs(1);
/// A leader that costs every order this much has failed, and no hold keeps it.
const GAIN_PAST_HOLD: Duration = Duration::from_millis(300);
/// A leader whose forwards wait for longer may leave its gateways' links unread, and so seem far from them.
const QUEUE_WAIT_MAX: Duration = Duration::from_millis(300);

/// Why a leader hands over, and how long its successor is to keep the lead.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Mandate {
    /// The term that the successor is to lead.
    term: u64,
    reason: String,
    hold: Duration,
}

/// One term that this replica leads.
#[derive(Default)]
pub(super) struct Tenure {
    term: u64,
    reason: String,
    held_until: Duration,
    pub placement: Placement,
    /// The voter that it is handing over to, once that has its mandate.
    successor: Option<NodeId>,
    is_relieved_by_operator: bool,
}

pub(super) struct Steering {
    gauge: Gauge,
    pub fallen: FallenLeaders,
    facts: Pen<Placing>,
    judge_at: Duration,
    /// The last that it was given.
    pub mandate: Option<Mandate>,
    pub tenure: Option<Tenure>,
}

impl Steering {
    pub fn new(board: &Board) -> Self {
        let (gauge, fallen, judge_at, mandate, tenure) = Default::default();
        Self { gauge, fallen, facts: board.placing.take_pen(), judge_at, mandate, tenure }
    }
}

/// What makes a leader hand over.
pub(super) enum Cause {
    Operator {
        hold: Duration,
    },
    Better(Better),
    SettlesSlowly,
    Unreached,
    Stopping,
    /// Consensus finds this by itself.
    Behind,
}

impl Cause {
    fn describe(&self, leader: NodeId) -> String {
        match self {
            Self::Operator { .. } => "an operator handed it the lead".into(),
            Self::Better(better) => better.describe(leader),
            Self::SettlesSlowly => format!("it settles calls faster than replica {leader}"),
            Self::Unreached => format!("no gateway reached replica {leader}"),
            Self::Stopping => format!("replica {leader} was stopped"),
            Self::Behind => format!("replica {leader} fell behind in executing or syncing"),
        }
    }
}

impl Orderer {
    pub(super) fn note_round_trip(&mut self, now: Now, peer: NodeId, took: Duration) {
        let round_trip = self.steering.gauge.answered(now.elapsed, peer, took);
        self.consensus.set_round_trip(peer, round_trip);
        self.steering.facts.post(|facts| facts.round_trips.insert(peer, round_trip));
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

    /// Orders come before calls, and the operator's word before both.
    pub(super) fn make_way_for_faster(&mut self, to: NodeId, world: &mut dyn World) {
        let may =
            |it: &Tenure| world.elapsed() >= it.held_until && !it.placement.is_worse(to, self.id);
        if self.steering.tenure.as_ref().is_some_and(may)
            && self.make_way(Some(to), &Cause::SettlesSlowly, world)
        {
            tracing::warn!(%to, "making way for a replica that settles faster");
        }
    }

    /// Follows a try at handing over. An operator may also have chosen the leader itself.
    pub(super) fn give_mandate(&mut self, cause: &Cause, world: &mut dyn World) {
        self.follow_term(world.elapsed(), &self.consensus.status(world.now()));
        let Some(tenure) = &mut self.steering.tenure else { return };
        let hold = if let Cause::Operator { hold } = cause { Some(*hold) } else { None };
        tenure.successor = self.consensus.successor();
        tenure.is_relieved_by_operator = hold.is_some();
        let (reason, hold) = (cause.describe(self.id), hold.unwrap_or_default());
        if let Some(to) = tenure.successor {
            let mandate = Mandate { term: tenure.term + 1, reason, hold };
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
            match self.consensus.successor() {
                None => (tenure.successor, tenure.is_relieved_by_operator) = (None, false),
                chosen if chosen != tenure.successor => self.give_mandate(&Cause::Behind, world),
                Some(_) => {}
            }
        }
        if now < self.steering.judge_at {
            return;
        }
        let Steering { gauge, facts, judge_at, .. } = &mut self.steering;
        *judge_at = now + JUDGE_EVERY;
        facts.post(|facts| facts.round_trips = gauge.round_trips(now));
        let members = &self.consensus.committed_position().membership;
        match gauge.read(now, members, self.consensus.is_level()).zip(status.leader) {
            Some((own, leader)) if leader == self.id => self.judge(now, own, world),
            Some((own, leader)) => world.to_peer(leader, PeerMessage(Body::Fitness(own))),
            None => {}
        }
        self.post_lead(now);
    }

    fn follow_term(&mut self, now: Duration, status: &Status) {
        let leads = (status.leader == Some(self.id)).then_some(status.term);
        let Steering { gauge, mandate, tenure, .. } = &mut self.steering;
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
            Tenure { term, reason, held_until: now.saturating_add(hold), ..Tenure::default() }
        });
        self.board.alarm("slow_leader", None);
        self.post_lead(now);
    }

    fn judge(&mut self, now: Duration, own: Fitness, world: &mut dyn World) {
        let Some(tenure) = &mut self.steering.tenure else { return };
        if self.admission.delay(now) > QUEUE_WAIT_MAX {
            tenure.placement.freeze_gateways(now);
        }
        let voters = &self.consensus.committed_position().membership.voters;
        let (better, is_held) =
            (tenure.placement.judge(now, (self.id, own), voters), now < tenure.held_until);
        let stays = better.and_then(|better| {
            let why = if is_held && better.gain < GAIN_PAST_HOLD {
                "an operator's hand-over holds the lead here"
            } else if better.is_willing
                && self.make_way(Some(better.id), &Cause::Better(better), world)
            {
                tracing::warn!(
                    why = better.describe(self.id),
                    "making way for a replica that answers sooner"
                );
                self.steering.tenure.as_mut()?.placement.offered(better.id);
                return None;
            } else {
                "that one is behind, or has lost the lead of late"
            };
            Some(format!("{}; but {why}", better.describe(self.id)))
        });
        self.board.alarm("slow_leader", stays);
    }

    fn post_lead(&self, now: Duration) {
        let lead = self.steering.tenure.as_ref().map(|tenure| {
            let (left, delays) = (tenure.held_until.saturating_sub(now), &tenure.placement.delays);
            Lead {
                reason: tenure.reason.clone(),
                held_for: (!left.is_zero()).then_some(Millis(left.as_millis() as u64)),
                delays_us: delays.iter().map(|(id, it)| (*id, it.as_micros() as u64)).collect(),
            }
        });
        self.steering.facts.post(|facts| facts.lead = lead);
    }
}
