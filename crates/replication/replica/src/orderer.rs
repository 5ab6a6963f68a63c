//! Joins consensus to the log's disk, the peers, the gateways and the executor.

mod addendum;
mod admission;
mod brake;
mod changing;
#[cfg(test)]
mod command_tests;
mod fitness;
mod handover;
mod head_start;
mod leaving;
mod placement;
mod screening;
mod steering;
mod timekeeper;
mod tries;
mod wait;
mod wholeness;

pub(crate) use placement::Fitness;
pub(crate) use screening::Screened;
pub(crate) use steering::{Advice, Mandate};
pub(crate) use tries::Tries;
pub(crate) use wait::Work;
pub(crate) use wholeness::{Debts, Lack};

use crate::{
    Config, Now, Result,
    archivist::ToArchivist,
    board::{Board, Ordering, Pen},
    clock::Ahead,
    decoder::*,
    executor::*,
    helpers::FetchEntries,
    peer::*,
    publisher::{Closes, ToPublisher},
    stage::*,
};
use admission::{Admission, Forward};
use changing::Changing;
use handover::Handover;
use kestrel_consensus::{Change, Committed, Consensus, Effect, Status};
use kestrel_log::{LogEntry, Position};
use kestrel_types::{node_wire::*, *};
use std::time::Duration;
use steering::{Cause, Steering};
use timekeeper::Timekeeper;

const CONTROL_PATIENCE: Duration = Duration::from_secs(5);
/// How long a leader may be of use to no gateway, while one that reaches a follower finds none.
const UNREACHED_MAX: Duration = Duration::from_secs(1);
/// No election takes this long, even after a leader has waited out its patience.
const STALLED_MAX: Duration = Duration::from_secs(3);

pub(crate) enum ToOrderer {
    Peer(NodeId, kestrel_consensus::PeerMessage),
    LinkIsBusy,
    PeerLost(NodeId),
    Clock(NodeId, crate::clock::Probe),
    /// An injected fault: how far ahead to read the wall clock.
    WrongClock(i64),
    /// The operator vouches for the voters' wall clocks.
    SetTime,
    Forward {
        term: u64,
        requests: Screened,
    },
    Probe(Caller, Option<Plight>),
    /// This peer hears a gateway that is [`Plight::Stranded`].
    Stranded(NodeId),
    Distances(LinkId, Distances),
    Advice(NodeId, Advice),
    Written(u64),
    Fetched(NodeId, Vec<LogEntry>),
    /// The executor wants committed entries from this index on, as soon as there are any.
    Want(u64),
    /// The executor has taken on this many more bytes of requests, or `None` if it has skipped some.
    Executed(Option<u64>),
    Tried {
        term: u64,
        boundary: Boundary,
        report: kestrel_seal::Report,
    },
    /// The log's index at the checkpoint, or 0 if that is damaged.
    Checkpointed(u64),
    Owes(Debts),
    /// With the seconds for which the successor is to keep the lead.
    HandOver(Caller, Option<NodeId>, u32),
    Change(Caller, Change),
    Activate(Caller, Rules),
    Leave,
    OwnAddendum(Box<Amends>),
    PeersAddendum(Box<Amends>),
    /// Paid withdrawals of abandoned blocks, which this replica's state or a peer's lacks.
    OwnRetake(Box<Retake>),
    PeersRetake(Box<Retake>),
}

/// What an operator's command waits for.
enum Outcome {
    Rules(Rules),
    /// The change that the leader of a term logged at an index.
    Members {
        term: u64,
        index: u64,
    },
}

pub(crate) struct Orderer {
    id: NodeId,
    consensus: Consensus,
    board: Board,
    facts: Pen<Ordering>,
    wholeness: wholeness::Wholeness,
    wanted: Option<u64>,
    admission: Admission,
    head_start: head_start::HeadStart,
    closes: Closes,
    timekeeper: Timekeeper,
    ahead: Ahead,
    commands: Vec<(Caller, Outcome, Duration)>,
    handovers: Vec<(Caller, Handover, Cause)>,
    changes: Vec<(Caller, Changing)>,
    steering: Steering,
    pulse: Pulse,
    next_pulse: Duration,
    /// When a gateway last showed that it has a leader, or this replica last did not lead.
    reached_at: Duration,
    newest_rules: Rules,
    leaving: Option<leaving::Leaving>,
    addendum: addendum::Addendum,
}

impl Orderer {
    pub fn new(consensus: Consensus, ahead: Ahead, config: &Config, board: &Board) -> Self {
        let facts = board.ordering.take_pen();
        facts.post(|it| (it.log_start, it.lacks) = (consensus.log_start(), Some(Lack::State)));
        Self {
            id: config.id(),
            consensus,
            board: board.clone(),
            facts,
            wholeness: <_>::default(),
            wanted: None,
            admission: Admission::default(),
            head_start: <_>::default(),
            closes: Closes::default(),
            timekeeper: Timekeeper::new(config, board),
            ahead,
            commands: Vec::new(),
            handovers: Vec::new(),
            changes: Vec::new(),
            steering: Steering::new(board, config.consensus.timing.level),
            pulse: Pulse::default(),
            next_pulse: Duration::ZERO,
            reached_at: Duration::ZERO,
            newest_rules: config.consensus.rules,
            leaving: None,
            addendum: <_>::default(),
        }
    }

    fn carry_out(&mut self, effect: Effect, world: &mut dyn World) {
        match effect {
            Effect::Send { to, message } => {
                world.to_peer(to, PeerMessage(Body::Consensus(message)))
            }
            Effect::Write(write) => world.send(write),
            Effect::Read { peer, from, through, max_bytes } => {
                world.send(FetchEntries { peer, from, through, max_bytes });
            }
            Effect::Trial { term, boundary, offer } => {
                let trial = kestrel_seal::Trial::new(offer, self.consensus.failover_lag());
                world.send(ToExecutor::Trial(TrialOrder { term, boundary, trial }));
            }
        }
    }

    fn admit(&mut self, now: Now) {
        let status = self.consensus.status(now);
        self.admission.lead((status.leader == Some(self.id)).then_some(status.term));
        let voters = &self.consensus.committed_position().membership.voters;
        self.admission.brake.tick(now.elapsed, voters);
        let committed = self.consensus.committed_position().cursor;
        let commit_time = self.consensus.commit_time();
        let holds = self.head_start.holds(now.elapsed, status.leads, committed.block, commit_time);
        self.admission.hold(now.elapsed, holds, committed.rules, || {
            let recalled = self.consensus.recall_forwards().into_iter();
            recalled
                .map(|requests| Forward { term: status.term, requests, arrived: now.elapsed })
                .collect()
        });
        while self.consensus.has_room()
            && let Some(Forward { term, requests, .. }) = self.admission.pop()
        {
            self.consensus.forward(now, term, requests).expect("consensus has room");
        }
        if !self.consensus.has_room() {
            self.admission.sort_out_urgent();
        }
    }

    fn note_closes(&mut self, entries: &[LogEntry], now: Now) {
        for entry in entries {
            if let kestrel_log::Body::Venue(Entry::Close { block, .. }) = entry.body {
                self.closes.logged(block, now.elapsed);
            }
        }
    }

    fn feed_executor(&mut self, world: &mut dyn World) {
        let Some(from) = self.wanted else { return };
        let committed = self.consensus.committed(from, BATCH_BYTES);
        if !matches!(&committed, Committed::Entries(entries) if entries.is_empty()) {
            self.wanted = None;
            ToDecoder(from, committed).send(world);
        }
    }

    /// Trades news with the other stages, and pulses if one is due or it has news other than lag.
    fn report(&mut self, now: Now, status: &Status, world: &mut dyn World) {
        let committed = self.consensus.committed_position();
        let (executed, log_start) = (*self.board.executed.get(), self.consensus.log_start());
        let has_sound_state = self.board.has_sound_state();
        let lacks = self.wholeness.lacks(has_sound_state, self.leaving.is_some(), log_start.0);
        if let Some(waiting_for) = &status.waiting_for
            && self.board.ordering.get().waits_for != status.waiting_for
        {
            tracing::info!(waiting_for, "it waits");
        }
        let is_stalled = committed.cursor.begun && status.stalled_for >= STALLED_MAX;
        let stall = "it has seen nothing commit for over 3 s; check the voters' links and disks";
        self.board.alarm("no_commits", is_stalled.then(|| stall.into()));
        let new_members = self.facts.post(|facts| {
            (facts.role, facts.leader) = (status.role, status.leader);
            facts.waits_for.clone_from(&status.waiting_for);
            facts.committed = committed.cursor.block;
            facts.stored_commit = self.consensus.stored_commit();
            (facts.log_start, facts.lacks) = (log_start, lacks);
            let new_members = facts.membership != committed.membership;
            if new_members {
                facts.membership.clone_from(&committed.membership);
            }
            new_members
        });
        // The block that has only just committed is no lag.
        let behind = committed.cursor.block.0.saturating_sub(executed.number.0 + 1);
        let lag = Duration::from_millis(behind * BLOCK_MS);
        self.admission.note_lag(lag);
        let lag_ms =
            (lag + self.admission.delay(now.elapsed)).as_millis().try_into().unwrap_or(u32::MAX);
        // Without an agreed hash no request could be answered, so gateways should refuse them.
        let leads = status.leads && !self.board.judging.get().disputed;
        let (term, serves) = (status.term, self.board.serves());
        let pulse = Pulse {
            term,
            leads,
            serves,
            executed,
            lag_ms,
            rules: committed.cursor.rules,
            rules_since: committed.cursor.rules_since,
        };
        if !leads {
            self.reached_at = now.elapsed;
        }
        world.set_venue_time(committed.cursor.time);
        self.facts.post(|facts| facts.pulse = pulse);

        if new_members {
            committed.membership.addresses.iter().for_each(|(id, at)| world.introduce(*id, at));
            world.set_members(&committed.membership);
        }
        self.consensus.set_executed(pulse.executed.number);
        self.consensus.set_checkpoint(self.wholeness.needless_through());
        self.consensus.set_lag((!lacks.is_some_and(Lack::rules_out_leading)).then_some(lag));
        self.consensus.set_whole(lacks.is_none());
        let news = pulse != Pulse { lag_ms, ..self.pulse };
        if news || now.elapsed >= self.next_pulse {
            (self.pulse, self.next_pulse) = (pulse, now.elapsed + Duration::from_millis(PULSE_MS));
            let handed_on = self.consensus.term_being_handed_on();
            let pulse = handed_on.map_or(pulse, |term| Pulse { term, leads: true, ..pulse });
            world.to_all_links(FromReplica::Pulse(pulse));
        }
    }

    /// A probe does not show that the leader is reached: it may have come on a link that carries no requests.
    fn probed(
        &mut self,
        Caller { link, id }: Caller,
        plight: Option<Plight>,
        world: &mut dyn World,
    ) {
        world.to_link(link, FromReplica::Logged { id, reach: self.consensus.reach() });
        if plight == Some(Plight::Stranded)
            && let Some(leader) = self.consensus.status(world.now()).leader
            && leader != self.id
        {
            world.to_peer(leader, PeerMessage(Body::Stranded));
        }
    }

    fn await_outcome(
        &mut self,
        caller: Caller,
        begun: std::result::Result<Outcome, impl ToString>,
        world: &mut dyn World,
    ) {
        match begun {
            Ok(outcome) => {
                self.commands.push((caller, outcome, world.elapsed() + CONTROL_PATIENCE))
            }
            Err(error) => caller.controlled(world, Err(error.to_string())),
        }
    }

    fn pursue_handovers(&mut self, now: Now, world: &mut dyn World) {
        for (caller, mut handover, cause) in std::mem::take(&mut self.handovers) {
            let answer = handover.pursue(self.id, &mut self.consensus, now);
            if handover.has_tried_at(now) {
                self.give_mandate(&cause, world);
            }
            match answer {
                Some(answer) => caller.controlled(world, answer.map(|()| ControlReply::Done)),
                None => self.handovers.push((caller, handover, cause)),
            }
        }
    }

    fn pursue_changes(&mut self, now: Now, world: &mut dyn World) {
        for (caller, changing) in std::mem::take(&mut self.changes) {
            let term = self.consensus.status(now).term;
            let outcome = |index| Outcome::Members { term, index };
            match changing.pursue(&mut self.consensus, now) {
                Some(begun) => self.await_outcome(caller, begun.map(outcome), world),
                None => self.changes.push((caller, changing)),
            }
        }
    }

    fn finish_commands(&mut self, world: &mut dyn World) {
        let (committed, now) = (self.consensus.committed_position(), world.elapsed());
        self.commands.retain(|(caller, outcome, deadline)| {
            let done = match *outcome {
                Outcome::Rules(rules) => committed.cursor.rules >= rules,
                Outcome::Members { term, index } => {
                    committed.term == term && committed.index >= index
                }
            };
            if done {
                caller.controlled(world, Ok(ControlReply::Done));
            } else if now > *deadline {
                caller.controlled(world, Err(client_wire::CONTROL_PENDING.into()));
            }
            !done && now <= *deadline
        });
    }
}

/// The newest rules in these positions and entries, unless they are beyond `newest`.
pub(crate) fn check_rules<'a>(
    positions: impl IntoIterator<Item = &'a Position>,
    entries: &[LogEntry],
    newest: Rules,
) -> Result<Rules> {
    let activated = entries.iter().filter_map(|entry| match entry.body {
        kestrel_log::Body::Venue(Entry::Activate(rules)) => Some(rules),
        _ => None,
    });
    let rules = positions.into_iter().map(|it| it.cursor.rules).chain(activated).max();
    Ok(rules.unwrap_or_default().check_up_to(newest)?)
}

impl Logic for Orderer {
    type Mail = ToOrderer;

    fn handle(&mut self, mail: ToOrderer, world: &mut dyn World) -> Result<()> {
        let now = world.now();
        self.steering.gauge.runs(now.elapsed);
        match mail {
            ToOrderer::Peer(_, message)
                if message.is_skip() && self.board.archiving.get().holds_skip =>
            {
                world.send(ToArchivist::SkipWaits)
            }
            ToOrderer::Peer(from, message) => self.consensus.receive(now, from, message),
            ToOrderer::LinkIsBusy => self.consensus.link_is_busy(),
            ToOrderer::PeerLost(peer) => self.consensus.peer_closed(now, peer),
            ToOrderer::Clock(from, probe) => {
                if let Some(took) = self.timekeeper.hear(from, probe, world) {
                    self.note_round_trip(now, from, took);
                }
            }
            ToOrderer::Distances(link, distances) => {
                self.reached_at = now.elapsed;
                self.hear_gateway(now, link, distances, world);
            }
            ToOrderer::Advice(from, advice) => self.hear_advice(now.elapsed, from, advice),
            ToOrderer::WrongClock(ahead_ms) => self.timekeeper.error_ms = ahead_ms,
            ToOrderer::SetTime => {
                self.timekeeper.steady.follow_wall();
                self.consensus.allow_step_back(now);
            }
            ToOrderer::Probe(caller, plight) => self.probed(caller, plight, world),
            ToOrderer::Stranded(peer) => {
                // Under overload it does not read its gateways' links.
                let is_unreached =
                    self.pulse.lag_ms == 0 && now.elapsed > self.reached_at + UNREACHED_MAX;
                if is_unreached && self.make_way(Some(peer), &Cause::Unreached, world) {
                    tracing::warn!(to = %peer, "making way for a replica that gateways reach");
                    self.reached_at = now.elapsed;
                }
            }
            ToOrderer::Forward { term, requests } => {
                self.reached_at = now.elapsed;
                if let Some(rules) = self.consensus.rules_for_forwards() {
                    let requests = requests.under(rules);
                    self.admission.push(Forward { term, requests, arrived: now.elapsed });
                }
            }
            ToOrderer::Written(number) => self.consensus.written(now, number),
            ToOrderer::Fetched(peer, entries) => self.consensus.fetched(now, peer, entries),
            ToOrderer::Want(from) => self.wanted = Some(from),
            ToOrderer::Executed(Some(bytes)) => self.admission.executed(bytes),
            ToOrderer::Executed(None) => self.admission.forget_unexecuted(),
            ToOrderer::Tried { term, boundary, report } => {
                if let Some(tenure) = &mut self.steering.tenure
                    && matches!(report.state, kestrel_seal::State::Blocked(_))
                {
                    tenure.placement.trial_overran(now.elapsed);
                }
                self.consensus.settled(now, term, boundary, report);
            }
            ToOrderer::Checkpointed(index) => self.wholeness.checkpoint_index = index,
            ToOrderer::Owes(debts) => self.wholeness.debts = debts,
            ToOrderer::HandOver(caller, to, hold_s) => {
                let cause = Cause::Operator { hold: Duration::from_secs(hold_s.into()) };
                self.handovers.push((caller, Handover::new(to, now), cause));
            }
            ToOrderer::Activate(caller, rules) => {
                let begun = self.consensus.activate(now, rules).map(|()| Outcome::Rules(rules));
                self.await_outcome(caller, begun, world);
            }
            ToOrderer::OwnAddendum(amends) => self.take_own_addendum(amends),
            ToOrderer::PeersAddendum(amends) => self.log_addendum(amends, world),
            ToOrderer::OwnRetake(late) => self.offer_retake(late, world),
            ToOrderer::PeersRetake(late) => self.log_retake(*late),
            ToOrderer::Leave => {
                self.leaving.get_or_insert_with(|| leaving::Leaving::new(now.elapsed));
            }
            ToOrderer::Change(caller, change) => {
                self.changes.push((caller, Changing::new(change, &mut self.consensus, now)));
            }
        }
        Ok(())
    }

    fn work(&mut self, world: &mut dyn World) -> Result<Wake> {
        let now = self.timekeeper.tick(self.consensus.committed_position(), world);
        self.ahead.tick(&mut self.consensus, now).into_iter().for_each(|write| world.send(write));
        self.admit(now);
        self.offer_addendum(world);
        self.pursue_handovers(now, world);
        self.pursue_changes(now, world);
        self.consensus.set_spare_bytes(self.board.spare_bytes());
        self.consensus.tick(now);
        let effects: Vec<_> = std::iter::from_fn(|| self.consensus.poll()).collect();
        for effect in &effects {
            // It stops before the write, so that it never helps to commit what it cannot execute.
            if let Effect::Write(write) = effect {
                check_rules(write.reset.as_deref(), &write.entries, self.newest_rules)?;
                self.note_closes(&write.entries, now);
            }
        }
        let committed = self.consensus.committed_position().cursor.block;
        while let Some((block, ordered)) = self.closes.next_committed(committed, now.elapsed) {
            world.close_committed(block);
            world.send(ToPublisher::Ordered(block, ordered));
        }
        self.feed_executor(world);
        effects.into_iter().for_each(|effect| self.carry_out(effect, world));
        let status = self.consensus.status(now);
        self.report(now, &status, world);
        self.steer(now.elapsed, &status, world);
        self.finish_commands(world);
        self.leave(now, &status, world);
        world.hold_forwards(!self.admission.has_room());
        Ok(Some(self.consensus.deadline().min(self.next_pulse)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_disk::SimDisk;
    use kestrel_log::{Log, Options, Witness};
    use std::sync::Arc;

    fn sole_voter(board: &Board) -> Orderer {
        let (id, disk) = (NodeId(1), || Arc::new(SimDisk::new(0)));
        let genesis = Genesis { keys: Vec::new(), time: Millis::ZERO };
        let mut config = kestrel_consensus::Config::new(id, 0, vec![id], genesis);
        (config.start, config.limits.retain_entries) = (kestrel_consensus::Start::Create, 5);
        let (_, log) = Log::open(disk(), Witness::on(disk()), Options::new(id, 0)).unwrap();
        let consensus = Consensus::new(config.clone(), log, &Position::default(), Now::default());
        Orderer::new(consensus, Ahead::default(), &Config::new(config), board)
    }

    /// Ticks at this millisecond, on a disk that is quick unless it hangs.
    fn run(orderer: &mut Orderer, ms: u64, hangs: bool) {
        let now = Now { elapsed: Duration::from_millis(ms), wall: Millis(1_000 + ms) };
        orderer.consensus.tick(now);
        while !hangs && let Some(effect) = orderer.consensus.poll() {
            if let Effect::Write(write) = effect {
                orderer.consensus.written(now, write.number);
            }
        }
        orderer.wholeness.checkpoint_index = orderer.consensus.commit_index();
        orderer.report(now, &orderer.consensus.status(now), &mut Idle);
    }

    #[test]
    fn a_replica_that_sees_nothing_commit_has_an_alarm_for_as_long() {
        let board = Board::default();
        let mut orderer = sole_voter(&board);
        let spells = [(0..4_000, false), (4_000..6_500, true), (6_500..7_500, true)];
        let alarms = spells.into_iter().chain([(7_500..8_000, false)]).map(|(millis, hangs)| {
            millis.for_each(|ms| run(&mut orderer, ms, hangs));
            board.alarms().iter().any(|it| it.name == "no_commits")
        });
        assert_eq!(Vec::from_iter(alarms), [false, false, true, false]);
    }

    #[test]
    fn only_a_link_that_carries_requests_shows_that_the_leader_is_reached() {
        let distances = Distances { round_trips: Vec::new(), bytes_per_s: 0 };
        let mails = [
            ToOrderer::Probe(Caller { link: LinkId(0), id: 0 }, None),
            ToOrderer::Distances(LinkId(0), distances),
        ];
        let is_reached = mails.map(|mail| {
            let mut orderer = sole_voter(&Board::default());
            orderer.reached_at = Duration::MAX;
            orderer.handle(mail, &mut Idle).unwrap();
            orderer.reached_at.is_zero()
        });
        assert_eq!(is_reached, [false, true]);
    }

    #[test]
    fn a_checkpoint_trims_no_log_that_the_archive_needs() {
        let mut orderer = sole_voter(&Board::default());
        for (millis, needs_log) in [(0..5_000, true), (5_000..6_000, false)] {
            orderer.wholeness.debts.needs_log = needs_log;
            millis.for_each(|ms| run(&mut orderer, ms, false));
            assert!(orderer.consensus.commit_index() > 20);
            assert_eq!(orderer.consensus.log_start().0 == 0, needs_log);
        }
    }
}
