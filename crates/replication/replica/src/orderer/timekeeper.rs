//! Trades clock readings with the voters, gives consensus their time, and raises alarms about it.

use crate::board::{Board, Pen};
use crate::{Config, Now, clock::*, peer::*, stage::World};
use kestrel_log::Position;
use kestrel_types::{Millis, NodeId, STEP_BACK_MIN, clock_error_text};
use std::time::Duration;

pub(super) struct Timekeeper {
    id: NodeId,
    clocks: Clocks,
    pub steady: SteadyClock,
    /// The configured voters, until the log names some.
    voters: Vec<NodeId>,
    board: Board,
    lead: Pen<i64>,
    /// An injected fault: added to this machine's wall clock.
    pub error_ms: i64,
    was_wrong: bool,
}

impl Timekeeper {
    pub fn new(config: &Config, board: &Board) -> Self {
        Self {
            id: config.id(),
            clocks: Clocks::new(config.id(), config.consensus.seed),
            steady: SteadyClock::default(),
            voters: config.consensus.peers.clone(),
            board: board.clone(),
            lead: board.clock_lead.take_pen(),
            error_ms: config.clock_error_ms,
            was_wrong: false,
        }
    }

    fn own(&mut self, world: &dyn World) -> Now {
        let now = world.now();
        self.steady
            .read(Now { wall: Millis(now.wall.0.saturating_add_signed(self.error_ms)), ..now })
    }

    /// Gives the round trip, if this is an answer.
    pub fn hear(&mut self, from: NodeId, probe: Probe, world: &mut dyn World) -> Option<Duration> {
        let own = self.own(world);
        if let Some(answer) = self.clocks.hear(own, from, probe) {
            world.to_peer(from, PeerMessage(Body::Clock(answer)));
        }
        self.clocks.round_trip(own.elapsed, probe)
    }

    /// Does what is due, and gives the time as consensus should see it.
    pub fn tick(&mut self, committed: &Position, world: &mut dyn World) -> Now {
        let (own, voters) = (self.own(world), &committed.membership.voters);
        if !voters.is_empty() && !voters.iter().eq(&self.voters) {
            self.voters = voters.iter().copied().collect();
        }
        self.clocks.update(own, &self.voters, committed.cursor.time);
        let time = self.clocks.time(own.elapsed);
        match time {
            Some(time) => self.steady.compare(time.max(committed.cursor.time)),
            None if self.clocks.is_at_a_loss() => self.steady.follow_wall(),
            None => {}
        }
        if let Some(probe) = self.clocks.ask(own.elapsed) {
            // An observer's answer only tells how far it is.
            let members = self.voters.iter().chain(&committed.membership.observers);
            for member in members.filter(|id| **id != self.id) {
                world.to_peer(*member, PeerMessage(Body::Clock(probe)));
            }
            self.report_own(self.clocks.own_error(own.elapsed, self.steady.skipped_ms()));
            self.report_venue(committed, time);
            let wall = own.wall.0 as i64 + self.steady.skipped_ms();
            let lead = time.map_or(0, |time| wall - time.max(committed.cursor.time).0 as i64);
            self.lead.post(|it| *it = lead);
        }
        Now { wall: time.unwrap_or(Now::UNKNOWN), ..own }
    }

    fn report_own(&mut self, error_ms: Option<i64>) {
        if error_ms.is_some() && !self.was_wrong {
            tracing::warn!(error_ms, "this replica's clock differs from the voters'");
        }
        self.was_wrong = error_ms.is_some();
        let cure = match self.steady.skipped_ms() {
            0 => "set it",
            _ => {
                "it has jumped: set it, or if most clocks have and are right, run `kestrel cluster set-time`"
            }
        };
        let detail = |ms| format!("its clock is {} the venue's time; {cure}", clock_error_text(ms));
        let torn = "the voters that are up disagree on the time, so no block closes; \
            set their clocks, or start more voters";
        let torn = self.clocks.is_torn.then(|| torn.into());
        self.board.alarm("wrong_clock", error_ms.map(detail).or(torn));
    }

    fn report_venue(&self, committed: &Position, time: Option<Millis>) {
        let cursor = committed.cursor;
        let ahead = time.map(|time| cursor.time.0.saturating_sub(time.0));
        let cure = match cursor.rules.time_steps_back() {
            true => {
                "it runs slow until they catch up, or if they are right, run `kestrel cluster set-time`"
            }
            false => "it runs slow, and can step back only once newer rules are activated",
        };
        let detail = ahead.filter(|ms| *ms > STEP_BACK_MIN.0).map(|ms| {
            format!(
                "the venue's time is {} the voters' clocks; {cure}",
                clock_error_text(ms as i64)
            )
        });
        self.board.alarm("time_ahead", detail);
    }
}
