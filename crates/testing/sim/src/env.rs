//! What all parts of a run share: true time, chance, the events to come and the findings.

use crate::{Outcome, beginning::Beginning, business, faults::Fault, ledger::Ledger, marks};
use crate::{network::Network, restores::Restore, roster::Roster, weather::Weather};
use kestrel_check::{Checker, Record, Replay};
use kestrel_replica::{Kind, PeerMessage, StageId};
use kestrel_restore::Claim;
use kestrel_types::{
    AccountId, BlockId, Lane, Lineage, Millis, NodeId, RequestId,
    node_wire::{FromReplica, ToReplica},
};
use rand::{
    Rng, SeedableRng,
    distr::uniform::{SampleRange, SampleUniform},
};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::{borrow::Cow, ops::Range, time::Duration};

/// The wall clock's true reading when a run starts.
pub(crate) const EPOCH: Millis = Millis(1_800_000_000_000);

pub(crate) const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Something that events happen to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Place {
    Replica(NodeId),
    Gateway(usize),
    Client(usize),
    Auditor,
    /// The source of faults.
    Fate,
}

/// Names a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Wire(pub u64);

pub(crate) enum Event {
    /// Time for a part's periodic work. A process that is down starts on it.
    Tick,
    /// A stage of a replica gets the processor.
    Step(StageId),
    Peer(NodeId, PeerMessage),
    /// More of a message has crossed a narrow link.
    PeerSends,
    PeerLost(NodeId),
    /// A replica that waits for a history asks its peers, and gets their answers.
    AskForClaims,
    Claims(BTreeMap<NodeId, Claim>),
    /// A replica gets SIGTERM.
    Leave,
    Opened(Wire),
    Bytes(Wire, Vec<u8>),
    ToReplica(Wire, ToReplica),
    FromReplica(Wire, FromReplica),
    Closed(Wire),
    Fault(Fault),
    /// An act of the operator, which unlike a fault may come after the storm.
    Cure(Fault),
}

pub(crate) struct Env {
    pub now: Duration,
    pub random: ChaCha8Rng,
    pub weather: Weather,
    pub network: Network,
    /// What a stage takes on top, and until when.
    pub slow_stages: BTreeMap<(NodeId, Kind), (Duration, Duration)>,
    pub roster: Roster,
    /// The run's restore, and the history that it began.
    pub restore: Option<Restore>,
    pub lineage: Option<Lineage>,
    /// Holds the continuous backup.
    pub bucket: kestrel_disk::SimDisk,
    /// How that began: until clients have been told, and afterwards.
    pub beginning: Option<Beginning>,
    pub begun: Option<Beginning>,
    /// Requests that were acknowledged after its fork, and must run again.
    pub owed: BTreeSet<(AccountId, RequestId)>,
    /// No new fault is drawn until then.
    pub lull_until: Duration,
    pub ledger: Ledger,
    pub sightings: crate::watching::Sightings,
    /// Set once the run has gone beyond the promises. What clients had seen until then is still judged.
    pub is_cut_short: bool,
    /// Whether a client could not go on, so that the history is not whole. The cluster must still recover.
    pub has_lost_a_client: bool,
    /// Whether a new history may lack the clients' accounts or their market.
    pub has_lost_its_opening: bool,
    /// The program's account, as its deployer last heard.
    pub probe: AccountId,
    /// The rare events that the last step brought.
    pub cues: Vec<Cow<'static, str>>,
    /// Ordered by time, and then by when they were scheduled.
    agenda: BTreeMap<(Duration, u64), Box<(Place, Event)>>,
    scheduled: u64,
    /// What clients sent and got, each with its time.
    pub history: Vec<(Millis, Record)>,
    /// How long each request took to be acknowledged.
    pub waits: Vec<Duration>,
    outcome: Outcome,
}

impl Env {
    pub fn new(seed: u64, adjust: impl FnOnce(Weather) -> Weather) -> Self {
        marks::listen();
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let weather = adjust(Weather::draw(&mut random)).begin();
        tracing::info!(?weather);
        Self {
            now: Duration::ZERO,
            random,
            weather,
            network: Network::default(),
            slow_stages: BTreeMap::new(),
            roster: Roster::new(weather.founders),
            restore: None,
            lineage: None,
            bucket: kestrel_disk::SimDisk::new(seed),
            beginning: None,
            begun: None,
            owed: BTreeSet::new(),
            lull_until: weather.youth,
            ledger: Ledger::default(),
            sightings: Default::default(),
            is_cut_short: false,
            has_lost_a_client: false,
            has_lost_its_opening: false,
            probe: crate::workload::PROBE,
            cues: Vec::new(),
            agenda: BTreeMap::new(),
            scheduled: 0,
            history: Vec::new(),
            waits: Vec::new(),
            outcome: Outcome::default(),
        }
    }

    pub fn after(&mut self, delay: Duration, place: Place, event: Event) {
        self.scheduled += 1;
        self.agenda.insert((self.now + delay, self.scheduled), Box::new((place, event)));
    }

    /// Moves time to the next event.
    pub fn next_event(&mut self) -> (Place, Event) {
        let ((at, _), next) = self.agenda.pop_first().expect("the auditor always has a tick");
        self.now = at;
        *next
    }

    pub fn forget_peer_messages(&mut self) {
        self.agenda.retain(|_, it| !matches!(it.1, Event::Peer(..) | Event::Claims(_)));
    }

    pub fn slowness(&self, id: NodeId, kind: Kind) -> Duration {
        let slow = self.slow_stages.get(&(id, kind)).filter(|(_, until)| self.now < *until);
        slow.map_or(Duration::ZERO, |(by, _)| *by)
    }

    pub fn wall(&self) -> Millis {
        EPOCH + Millis(self.now.as_millis() as u64)
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.random.random_bool(probability)
    }

    pub fn draw<T: SampleUniform>(&mut self, range: impl SampleRange<T>) -> T {
        self.random.random_range(range)
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.draw(0..choices.len())]
    }

    pub fn millis(&mut self, range: Range<u64>) -> Duration {
        Duration::from_micros(self.draw(range.start * 1_000..range.end * 1_000))
    }

    pub fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_micros(self.draw(1..=most.as_micros() as u64))
    }

    pub fn count(&mut self, what: &'static str) {
        self.add(what, 1);
    }

    /// Counts a rare event, at which faults may be aimed.
    pub fn cue(&mut self, what: impl Into<Cow<'static, str>>) {
        let what = what.into();
        self.add(what.clone(), 1);
        self.cues.push(what);
    }

    pub fn add(&mut self, what: impl Into<Cow<'static, str>>, times: u64) {
        *self.outcome.tally.entry(what.into()).or_default() += times;
    }

    pub fn counted(&self, what: &str) -> u64 {
        self.outcome.tally.get(what).copied().unwrap_or(0)
    }

    pub fn violation(&mut self, what: String) {
        tracing::error!(what);
        self.outcome.violations.push(format!("at {:.3?}: {what}", self.now));
    }

    pub fn lose_a_client(&mut self, why: &str) {
        if !std::mem::replace(&mut self.has_lost_a_client, true) {
            self.add(format!("runs that lost a client, as {why}"), 1);
            self.count("runs that lost a client");
        }
    }

    pub fn cut_short(&mut self, why: &str) {
        self.add(format!("runs cut short, as {why}"), 1);
        if !std::mem::replace(&mut self.is_cut_short, true) {
            self.count("runs cut short");
        }
    }

    pub fn has_violation(&self) -> bool {
        !self.outcome.violations.is_empty()
    }

    /// Adds to the history that the checker judges.
    pub fn record(&mut self, record: Record) {
        tracing::trace!(?record);
        self.history.push((self.wall(), record));
    }

    /// Strikes all that was seen after a block from the history. Unless it `abandons` them, the
    /// requests among that are owed.
    pub fn take_back(&mut self, last: BlockId, abandons: bool) {
        let later = self.history.iter().filter_map(|(_, record)| answer_in(record));
        let later = Vec::from_iter(later.filter(|(block, _)| *block > last).map(|it| it.1));
        match abandons {
            _ if later.is_empty() => {}
            true => self.count("histories that abandon acknowledged requests"),
            false => {
                self.count("histories that run acknowledged requests again");
                self.owed.extend(later);
            }
        }
        self.ledger.take_back(last);
        self.history.retain(|(_, record)| match record {
            Record::Block(block)
            | Record::Update { block, .. }
            | Record::FirstAnswer { block, .. }
            | Record::Trade { block, .. }
            | Record::Book { block, .. }
            | Record::Reply { block, .. } => block.id <= last,
            Record::Hash { boundary, .. } => {
                BlockId { number: boundary.block(), lane: Lane::Slow } <= last
            }
            _ => true,
        });
    }

    /// What has been counted and found since the last time.
    pub fn take_outcome(&mut self) -> Outcome {
        std::mem::take(&mut self.outcome)
    }

    pub fn judge(&mut self) -> Outcome {
        self.add("events", self.scheduled);
        self.add("simulated ms", self.now.as_millis() as u64);
        let (mut checker, mut replay) = (Checker::default(), Replay::default());
        if let Some(Beginning { fork, branches, amends, .. }) = self.begun.take() {
            replay.observe(Record::Restored(fork));
            amends.into_iter().for_each(|it| replay.amend(fork.history, branches, it));
        }
        let mut slips = crate::boundaries::Slips::default();
        for (time, record) in std::mem::take(&mut self.history) {
            if let Some((_, request)) = answer_in(&record) {
                self.owed.remove(&request);
            }
            if let Record::Update { block, update } = &record {
                self.ledger.tell(*block, update);
                let outcomes =
                    update.events.iter().filter_map(|it| business::outcome(update.head, it));
                outcomes.for_each(|it| self.count(it));
                let slipped = update.events.iter().filter(|it| slips.see(block.id, it));
                slipped.for_each(|_| self.count("calls that slipped"));
            }
            replay.observe(record.clone());
            checker.observe(time, record);
        }
        match self.ledger.judge() {
            Ok(count) => self.add("records compared with what clients were told", count),
            Err(wrong) => self.violation(wrong),
        }
        if self.is_cut_short || self.has_lost_a_client {
            let summary = checker.into_summary();
            let found = summary.violations().iter();
            self.outcome.violations.extend(found.map(ToString::to_string));
            return self.take_outcome();
        }
        if let Some(request) = self.owed.first().filter(|_| !self.has_violation()) {
            self.violation(format!("a new history has lost {request:?}, which was acknowledged"));
        }
        let Outcome { mut violations, mut tally } = self.take_outcome();
        let mut verdict = checker.finish();
        // A run that ended at a violation has an incomplete history.
        if let (Err(gap), true) = (replay.finish(&mut verdict), violations.is_empty()) {
            violations.push(format!("a request ran, but its client was never told: {gap}"));
        }
        violations.extend(verdict.violations.iter().map(ToString::to_string));
        let coverage = verdict.coverage;
        let checked = [
            ("requests acknowledged", coverage.acknowledged),
            ("requests refused", coverage.refused),
            ("requests resent", coverage.resent),
            ("outages", coverage.outages),
            ("trades", coverage.trades),
            ("calls settled", coverage.calls_settled),
            ("calls reverted", coverage.calls_reverted),
            ("hashes compared", coverage.hashes_compared),
            ("accounts added up", coverage.accounts_added_up),
            ("readings replayed in the model", coverage.readings_replayed),
            ("updates replayed in the model", coverage.updates_replayed),
        ];
        tally.extend(checked.map(|(what, times)| (what.into(), times)));
        Outcome { violations, tally }
    }
}

/// The request that a record acknowledges, with its block.
fn answer_in(record: &Record) -> Option<(BlockId, (AccountId, RequestId))> {
    let (Record::Update { block, update } | Record::FirstAnswer { block, update }) = record else {
        return None;
    };
    Some((block.id, (update.head.account, update.head.answer?.id)))
}
