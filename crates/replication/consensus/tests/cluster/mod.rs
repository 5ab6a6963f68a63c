//! Replicas' consensus and logs on simulated disks, stepped a millisecond at a time.
//!
//! It checks on every step that all replicas commit the same entries.
#![allow(dead_code, reason = "each test file uses a part")]

use kestrel_consensus::{Committed, Config, Consensus, Effect, Now, PeerMessage, Start, Status};
use kestrel_disk::SimDisk;
use kestrel_log::{Body, Doubt, Log, LogEntry, Options, Position, Witness, Write};
use kestrel_types::{BlockNumber, Entry, Genesis, Millis, NodeId, RoundTrip, Rules, codec::Packer};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

pub struct Process {
    pub consensus: Consensus,
    log: Log,
    unsynced: Vec<Write>,
    sync_ends: u64,
    pub executed: Position,
    pub trials: Vec<Effect>,
    /// How often it has read its disk for a follower.
    pub reads: u64,
}

pub struct Node {
    pub disk: SimDisk,
    pub memory: SimDisk,
    pub process: Option<Process>,
    pub sync_ms: u64,
    pub lag: Option<Duration>,
    pub frozen: bool,
    /// The last block that its stores show.
    pub recorded: Option<BlockNumber>,
    inbox: Vec<(u64, PeerMessage)>,
}

pub struct Cluster {
    pub ms: u64,
    seed: u64,
    /// The newest rules of the replicas that are started from now on.
    pub rules: Rules,
    pub first_entry: (u64, u64),
    pub knows_time: bool,
    pub nodes: BTreeMap<u64, Node>,
    /// Messages from the first to the second are lost.
    cut: BTreeSet<(u64, u64)>,
    /// Nothing of the log gets from the first to the second, though all that is small does.
    pub loses_log: BTreeSet<(u64, u64)>,
    /// The round trips that are longer than a step.
    trips_ms: BTreeMap<(u64, u64), u64>,
    /// The bytes of log that reach a replica in a millisecond, and the microsecond until which its link is busy.
    narrow: BTreeMap<u64, (u64, u64)>,
    /// Whether a replica notices a long message while that arrives, which those of 0.7.0 do not.
    pub notices_parts: bool,
    /// By when they arrive: the sender, the receiver and the message.
    under_way: BTreeMap<u64, Vec<(u64, u64, PeerMessage)>>,
    /// Every committed entry, with when it was first seen committed.
    pub history: Vec<(u64, LogEntry)>,
}

impl Cluster {
    /// Five replicas that have elected a leader and closed a few blocks.
    pub fn new(seed: u64) -> Self {
        let mut cluster = Self::stopped(seed);
        (1..=5).for_each(|id| cluster.start(id, Start::Create));
        cluster.run(500);
        cluster
    }

    pub fn stopped(seed: u64) -> Self {
        Self {
            ms: 0,
            seed,
            first_entry: (0, 0),
            knows_time: true,
            rules: Rules::NEWEST,
            nodes: BTreeMap::new(),
            cut: BTreeSet::new(),
            loses_log: BTreeSet::new(),
            trips_ms: BTreeMap::new(),
            narrow: BTreeMap::new(),
            notices_parts: true,
            under_way: BTreeMap::new(),
            history: Vec::new(),
        }
    }

    pub fn now(&self) -> Now {
        let wall = if self.knows_time { Millis(1_000_000 + self.ms) } else { Now::UNKNOWN };
        Now { elapsed: Duration::from_millis(self.ms), wall }
    }

    pub fn node(&mut self, id: u64) -> &mut Node {
        self.nodes.entry(id).or_insert_with(|| Node {
            disk: SimDisk::new(self.seed ^ id),
            memory: SimDisk::new(0),
            process: None,
            sync_ms: 2,
            lag: Some(Duration::ZERO),
            frozen: false,
            recorded: None,
            inbox: Vec::new(),
        })
    }

    pub fn process(&mut self, id: u64) -> &mut Process {
        self.node(id).process.as_mut().expect("it runs")
    }

    pub fn status(&mut self, id: u64) -> Status {
        let now = self.now();
        self.process(id).consensus.status(now)
    }

    pub fn start(&mut self, id: u64, start: Start) {
        let (now, seed) = (self.now(), (self.seed << 32) + self.ms * 8 + id);
        let genesis = Genesis { keys: Vec::new(), time: Millis(1) };
        let mut config = Config::new(NodeId(id), seed, (1..=5).map(NodeId).collect(), genesis);
        (config.start, config.rules, config.first_entry) = (start, self.rules, self.first_entry);
        config.limits.cache_bytes = 1_000;
        config.limits.retain_entries = 5;
        let node = self.node(id);
        let options = Options { segment_bytes: 2_000, ..Options::new(NodeId(id), seed) };
        let witness = Witness::on(Arc::new(node.memory.clone()));
        let (log, recovered) = Log::open(Arc::new(node.disk.clone()), witness, options).unwrap();
        config.known_closed = node.recorded.filter(|_| recovered.state.doubt != Doubt::None);
        let executed = Position::default();
        let consensus = Consensus::new(config, recovered, &executed, now);
        let (unsynced, trials, reads) = Default::default();
        node.process =
            Some(Process { consensus, log, unsynced, sync_ends: 0, executed, trials, reads });
    }

    /// Stops a replica, and has its log say that it is current.
    pub fn clear_doubt(&mut self, id: u64) {
        self.edit_state(id, |state| {
            state.doubt = Doubt::None;
            state.incarnations.renew(NodeId(id), u64::MAX);
        });
    }

    /// Stops a replica, and changes what its log says beside the entries.
    pub fn edit_state(&mut self, id: u64, edit: impl FnOnce(&mut kestrel_log::HardState)) {
        let node = self.node(id);
        node.process = None;
        let (witness, options) =
            (Witness::on(Arc::new(node.memory.clone())), Options::new(NodeId(id), id));
        let (mut log, mut found) =
            Log::open(Arc::new(node.disk.clone()), witness, options).unwrap();
        edit(&mut found.state);
        log.write(&[Write { state: found.state, ..Write::default() }]).unwrap();
    }

    /// Kills a process. The others see its connections close.
    pub fn kill(&mut self, id: u64) {
        self.node(id).process = None;
        self.run(1);
        let now = self.now();
        for process in self.nodes.values_mut().filter_map(|node| node.process.as_mut()) {
            process.consensus.peer_closed(now, NodeId(id));
        }
    }

    pub fn lose_power(&mut self, id: u64) {
        let node = self.node(id);
        (node.process, node.memory) = (None, SimDisk::new(0));
        node.disk.lose_power();
    }

    /// Cuts these replicas off from all others, and from each other.
    pub fn isolate(&mut self, ids: &[u64]) {
        for (id, other) in ids.iter().flat_map(|id| (1..10).map(move |other| (*id, other))) {
            self.cut.extend([(id, other), (other, id)]);
        }
    }

    /// Cuts these replicas off from all others, but not from each other.
    pub fn split(&mut self, ids: &[u64]) {
        self.isolate(ids);
        self.cut.retain(|(from, to)| !ids.contains(from) || !ids.contains(to));
    }

    pub fn cut_link(&mut self, one: u64, other: u64) {
        self.cut.extend([(one, other), (other, one)]);
    }

    /// From now on this replica hears nobody, but is still heard.
    pub fn deafen(&mut self, id: u64) {
        self.cut.extend((1..10).map(|other| (other, id)));
    }

    /// Sets the round trip between two groups of running replicas, which they know at once.
    pub fn put_apart(&mut self, these: &[u64], those: &[u64], trip_ms: u64) {
        let trip = Duration::from_millis(trip_ms);
        for (a, b) in these.iter().flat_map(|a| those.iter().flat_map(|b| [(*a, *b), (*b, *a)])) {
            self.trips_ms.insert((a, b), trip_ms);
            self.process(a)
                .consensus
                .set_round_trip(NodeId(b), RoundTrip { least: trip, usual: trip });
        }
    }

    pub fn narrow(&mut self, ids: &[u64], bytes_per_ms: u64) {
        self.narrow.extend(ids.iter().map(|id| (*id, (bytes_per_ms, 0))));
    }

    pub fn bytes_under_way(&self, to: u64) -> usize {
        let messages = self.under_way.values().flatten().filter(|it| it.1 == to);
        messages.map(|it| kestrel_types::codec::encode(&it.2).len()).sum()
    }

    /// Drops the messages of at least so many bytes that are on their way to a replica, and counts them.
    pub fn lose_under_way(&mut self, to: u64, bytes: usize) -> usize {
        let is_lost = |it: &mut (u64, u64, PeerMessage)| {
            it.1 == to && kestrel_types::codec::encode(&it.2).len() >= bytes
        };
        self.under_way.values_mut().map(|it| it.extract_if(.., is_lost).count()).sum()
    }

    pub fn heal(&mut self) {
        self.cut.clear();
    }

    /// The replica that leads the highest term with a majority.
    pub fn leader(&self) -> Option<u64> {
        let running =
            self.nodes.iter().filter_map(|(id, node)| Some((*id, node.process.as_ref()?)));
        let statuses = running.map(|(id, process)| (id, process.consensus.status(self.now())));
        statuses.filter(|(_, s)| s.leads).max_by_key(|(_, s)| s.term).map(|(id, _)| id)
    }

    /// The leader, then the other four founders.
    pub fn roles(&self) -> [u64; 5] {
        let leader = self.leader().expect("there is a leader");
        std::array::from_fn(|at| (leader - 1 + at as u64) % 5 + 1)
    }

    /// Forwards a stand-in for a request to a replica.
    pub fn forward(&mut self, id: u64, item: &[u8]) {
        let (now, term, mut run) = (self.now(), self.status(id).term, Packer::default());
        run.push_raw(item);
        self.process(id).consensus.forward(now, term, run.take()).unwrap();
    }

    /// The committed input to the state machine, each entry with the time of its commit.
    pub fn entries(&self) -> impl Iterator<Item = (u64, &Entry)> {
        self.history.iter().filter_map(|(ms, entry)| match &entry.body {
            Body::Venue(entry) => Some((*ms, entry)),
            _ => None,
        })
    }

    pub fn committed_items(&self) -> Vec<&[u8]> {
        let runs = self.entries().filter_map(|(_, entry)| match entry {
            Entry::Requests(run) => Some(run),
            _ => None,
        });
        runs.flat_map(|run| run.raw()).collect()
    }

    /// The longest time without a committed close, from the last one before `since` until now.
    pub fn longest_gap(&self, since: u64) -> u64 {
        let closes = self.entries().filter(|(_, entry)| matches!(entry, Entry::Close { .. }));
        let times: Vec<_> = closes.map(|(ms, _)| ms).chain([self.ms]).collect();
        times.windows(2).filter(|t| t[1] >= since).map(|t| t[1] - t[0]).max().unwrap()
    }

    /// Asserts that these replicas follow or lead, and have executed almost everything.
    pub fn assert_level(&mut self, ids: impl IntoIterator<Item = u64>) {
        for id in ids {
            assert_eq!(self.status(id).waiting_for, None, "replica {id}");
            assert!(
                self.process(id).executed.index + 3 >= self.history.len() as u64,
                "replica {id}"
            );
        }
    }

    /// Has every running replica checkpoint what it has executed.
    pub fn checkpoint(&mut self) {
        for process in self.nodes.values_mut().filter_map(|node| node.process.as_mut()) {
            process.consensus.set_checkpoint(process.executed.index);
        }
    }

    pub fn run_until(&mut self, mut done: impl FnMut(&mut Self) -> bool) {
        let limit = self.ms + 10_000;
        while !done(self) {
            assert!(self.ms < limit, "it never happened");
            self.run(1);
        }
    }

    fn trade_clock_readings(&mut self) {
        let runs = |node: &Node| node.process.is_some() && !node.frozen;
        let ids = Vec::from_iter(self.nodes.iter().filter(|it| runs(it.1)).map(|it| *it.0));
        for (&asker, &peer) in ids.iter().flat_map(|one| ids.iter().map(move |other| (one, other)))
        {
            if !self.cut.contains(&(asker, peer)) && !self.cut.contains(&(peer, asker)) {
                let now = self.now();
                self.process(asker).consensus.peer_answered(now, NodeId(peer));
            }
        }
    }

    fn notice_parts(&mut self) {
        let long = self.under_way.values().flatten().filter(|it| it.2.brings_log());
        let long = long.filter(|it| self.notices_parts && self.narrow.contains_key(&it.1));
        for to in BTreeSet::from_iter(long.map(|it| it.1)) {
            self.node(to).process.iter_mut().for_each(|it| it.consensus.link_is_busy());
        }
    }

    pub fn run(&mut self, ms: u64) {
        for _ in 0..ms {
            self.ms += 1;
            if self.ms.is_multiple_of(100) {
                self.trade_clock_readings();
                self.notice_parts();
            }
            let (now, mut sent) = (self.now(), Vec::new());
            for (id, node) in self.nodes.iter_mut().filter(|(_, node)| !node.frozen) {
                node.step(now, |to, message| sent.push((*id, to.0, message)));
                node.process.iter_mut().for_each(|p| p.execute(self.ms, &mut self.history));
            }
            sent.retain(|(from, to, it)| {
                !it.brings_log() || !self.loses_log.contains(&(*from, *to))
            });
            for (from, to, message) in sent {
                let way_ms = self.trips_ms.get(&(from, to)).map_or(0, |trip| trip / 2);
                let link = self.narrow.get_mut(&to).filter(|_| message.brings_log());
                let leaves_ms = link.map_or(self.ms, |(bytes_per_ms, busy_us)| {
                    let bytes = kestrel_types::codec::encode(&message).len() as u64;
                    *busy_us = (*busy_us).max(self.ms * 1_000) + bytes * 1_000 / *bytes_per_ms;
                    *busy_us / 1_000
                });
                self.under_way.entry(leaves_ms + way_ms).or_default().push((from, to, message));
            }
            let later = self.under_way.split_off(&(self.ms + 1));
            for (from, to, message) in
                std::mem::replace(&mut self.under_way, later).into_values().flatten()
            {
                if let Some(node) =
                    self.nodes.get_mut(&to).filter(|_| !self.cut.contains(&(from, to)))
                {
                    node.inbox.push((from, message));
                }
            }
        }
    }
}

impl Node {
    fn step(&mut self, now: Now, mut send: impl FnMut(NodeId, PeerMessage)) {
        let (inbox, ms) = (std::mem::take(&mut self.inbox), now.elapsed.as_millis() as u64);
        let Some(Process { consensus, log, unsynced, sync_ends, trials, reads, .. }) =
            &mut self.process
        else {
            return;
        };
        consensus.set_lag(self.lag);
        if let Some(last) = unsynced.last().filter(|_| ms >= *sync_ends) {
            log.write(unsynced).unwrap();
            consensus.written(now, last.number);
            unsynced.clear();
        }
        inbox.into_iter().for_each(|(from, message)| consensus.receive(now, NodeId(from), message));
        consensus.tick(now);
        while let Some(effect) = consensus.poll() {
            match effect {
                Effect::Send { to, message } => send(to, message),
                Effect::Write(write) => {
                    if unsynced.is_empty() {
                        *sync_ends = ms + self.sync_ms;
                    }
                    unsynced.push(write);
                }
                Effect::Read { peer, from, through, max_bytes } => {
                    let entries = log.reader().read(from, through, max_bytes).unwrap();
                    *reads += 1;
                    consensus.fetched(now, peer, entries);
                }
                Effect::Trial { .. } => trials.push(effect),
            }
        }
    }
}

impl Process {
    fn execute(&mut self, ms: u64, history: &mut Vec<(u64, LogEntry)>) {
        let from = self.executed.index + 1;
        let entries = match self.consensus.committed(from, u64::MAX) {
            Committed::Entries(entries) => entries,
            Committed::OnDisk { through } => {
                self.log.reader().read(from, through, u64::MAX).unwrap()
            }
            // Stands for fetching a peer's state.
            Committed::Trimmed { base } => {
                history[from as usize - 1..base as usize].iter().map(|(_, e)| e.clone()).collect()
            }
        };
        for entry in entries {
            self.executed.advance(&entry);
            match history.get(entry.index as usize - 1) {
                Some((_, first)) => assert_eq!(*first, entry, "two entries committed at one index"),
                None => history.push((ms, entry)),
            }
        }
    }
}
