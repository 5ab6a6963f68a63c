//! Watches every replica over a perfect link, and checks what no client can see.
//!
//! - All replicas publish the same bytes for each block, and have the same hashes.
//! - When a block is first published, a majority of its voters' disks hold its closing entry.

use crate::{
    Trouble,
    beginning::Beginning,
    budget::each,
    env::{Env, Event, Place, Wire, ms},
    faults::Fault,
    host::{Death, Harm, Host},
    ledger,
};
use kestrel_check::Record;
use kestrel_log::Doubt;
use kestrel_types::{node_wire::*, *};
use std::collections::{BTreeMap, BTreeSet};

/// The id of its first query of the records. Those of the closing are lower.
const FIRST_PAGE_ID: u64 = 1 << 32;

/// A block's whole output, however it was cut into pieces.
#[derive(Debug, Default, PartialEq)]
struct Output {
    streams: [Vec<u8>; 3],
    not_run: Vec<NotRun>,
    head: Option<BlockHead>,
}

/// What is known of one process.
pub(crate) struct Watch {
    wire: Wire,
    follows: bool,
    open: Output,
    pub pulse: Pulse,
    pub status: Option<ReplicaStatus>,
    hashed: Option<Boundary>,
    /// Answers to [`Auditor::query`], by id.
    pub replies: BTreeMap<u64, QueryResult>,
    /// The whole subjects whose records it has given.
    pub subjects_read: BTreeSet<Subject>,
}

#[derive(Default)]
pub(crate) struct Auditor {
    pub watches: BTreeMap<NodeId, Watch>,
    blocks: BTreeMap<BlockId, Output>,
    term: u64,
    /// The operator's commands. Each one's place is its id.
    commands: Vec<Control>,
    /// Its queries of the records, likewise.
    pages: Vec<RecordsQuery>,
    /// The blocks whose heads it has found only in an archive.
    missed: BTreeSet<BlockId>,
    /// Since when it knows of such blocks, and has not looked for them.
    gap_since: Option<std::time::Duration>,
}

impl Auditor {
    pub fn leader(&self) -> Option<NodeId> {
        let leaders = self.watches.iter().filter(|(_, watch)| watch.pulse.leads);
        leaders.max_by_key(|(_, watch)| watch.pulse.term).map(|(id, _)| *id)
    }

    /// When a fast block closed, if it has seen that.
    pub fn time_of(&self, number: BlockNumber) -> Option<Millis> {
        Some(self.blocks.get(&BlockId { number, lane: Lane::Fast })?.head?.time)
    }

    fn send(&self, node: NodeId, message: ToReplica, env: &mut Env) {
        if let Some(Watch { wire, .. }) = self.watches.get(&node) {
            env.send(Place::Auditor, *wire, Event::ToReplica(*wire, message));
        }
    }

    /// Gives the leader an operator's command.
    pub fn command(&mut self, control: Control, env: &mut Env) {
        if let Some(leader) = self.leader() {
            self.command_at(leader, control, env);
        }
    }

    pub fn command_at(&mut self, node: NodeId, control: Control, env: &mut Env) {
        let id = self.commands.len() as u64;
        self.commands.push(control.clone());
        self.send(node, ToReplica::Control { id, control }, env);
    }

    pub fn query(&self, node: NodeId, id: u64, at_least: BlockId, query: Query, env: &mut Env) {
        self.send(node, ToReplica::Query { id, at_least, finish_at: at_least, query }, env);
    }

    /// Asks one replica, whose word no gateway would take alone.
    pub fn ask_for_page(
        &mut self,
        node: NodeId,
        at_least: BlockId,
        query: RecordsQuery,
        env: &mut Env,
    ) {
        let id = FIRST_PAGE_ID + self.pages.len() as u64;
        self.pages.push(query.clone());
        self.query(node, id, at_least, Query::Records(query.into()), env);
    }

    /// Forgets the blocks after this one, which will be made anew.
    pub fn take_back(&mut self, last: BlockId) {
        self.blocks.retain(|id, _| *id <= last);
        self.missed.retain(|id| *id <= last);
        self.term = 0;
    }

    /// Stops watching processes that have died, so that nothing stale is said of their heirs.
    pub fn forget_the_dead(&mut self, hosts: &BTreeMap<NodeId, Host>) {
        self.watches.retain(|id, _| hosts[id].process.is_some());
    }

    pub fn handle(&mut self, event: Event, hosts: &mut BTreeMap<NodeId, Host>, env: &mut Env) {
        match event {
            Event::Tick => self.poll(hosts, env),
            Event::Closed(wire) => self.watches.retain(|_, watch| watch.wire != wire),
            Event::FromReplica(wire, message) => {
                if let Some((&node, _)) = self.watches.iter().find(|(_, it)| it.wire == wire) {
                    self.receive(node, message, hosts, env);
                }
            }
            _ => {}
        }
    }

    fn poll(&mut self, hosts: &BTreeMap<NodeId, Host>, env: &mut Env) {
        env.after(ms(100), Place::Auditor, Event::Tick);
        if self.gap_since.take_if(|since| env.now > *since + ms(300)).is_some() {
            self.record_missed(hosts, None, env);
        }
        for &node in hosts.keys() {
            if !self.watches.contains_key(&node)
                && let Some(wire) = env.dial(Place::Auditor, Place::Replica(node))
            {
                let (follows, open, pulse, status, hashed, replies, subjects_read) =
                    Default::default();
                let watch =
                    Watch { wire, follows, open, pulse, status, hashed, replies, subjects_read };
                self.watches.insert(node, watch);
            }
            if self.watches.get_mut(&node).is_some_and(|w| !std::mem::replace(&mut w.follows, true))
            {
                self.send(node, ToReplica::Follow { from: None }, env);
            }
            self.send(node, ToReplica::Control { id: 0, control: Control::Status }, env);
            let executed = self.watches.get(&node).map(|watch| watch.pulse.executed);
            let odds = if env.weather.has(Trouble::Ageing) && env.now >= env.lull_until {
                0.1
            } else {
                0.005
            };
            if let Some(executed) = executed.filter(|_| env.chance(odds)) {
                let subject = env.pick(&Vec::from_iter(ledger::subjects()));
                self.ask_for_page(node, executed, ledger::draw_query(subject, executed, env), env);
            }
        }
    }

    fn receive(
        &mut self,
        node: NodeId,
        message: FromReplica,
        hosts: &mut BTreeMap<NodeId, Host>,
        env: &mut Env,
    ) {
        let watch = self.watches.get_mut(&node).expect("it was found by its wire");
        match message {
            FromReplica::Pulse(pulse) => {
                watch.pulse = pulse;
                let lacks = |id: &&NodeId| hosts[id].best_build < pulse.rules;
                if let Some(id) = env.roster.staying.iter().find(lacks) {
                    env.violation(format!("voter {id} never had the rules in force"));
                }
                if pulse.leads && pulse.term > self.term {
                    self.term = pulse.term;
                    env.cue("leaders");
                }
            }
            FromReplica::Feed(start) => {
                (watch.follows, watch.open) = (start.is_ok(), Output::default())
            }
            FromReplica::Chunk(chunk) => {
                watch.open.add(chunk);
                if let Some(head) = watch.open.head {
                    let output = std::mem::take(&mut watch.open);
                    if !hosts[&node].errs {
                        self.published(node, head.id, output, hosts, env);
                    }
                }
            }
            FromReplica::Reply { id: id @ FIRST_PAGE_ID.., result } => {
                let query = self.pages[(id - FIRST_PAGE_ID) as usize].clone();
                let Ok((head, Reply::Records(page))) = result else { return };
                if query == RecordsQuery::new(query.subject, RecordKinds::ALL) {
                    watch.subjects_read.insert(query.subject);
                }
                if !hosts[&node].errs {
                    let asked = (query, BlockId::FIRST..head.id.next());
                    env.ledger.read(format!("replica {node}"), asked, page);
                }
            }
            FromReplica::Reply { id, result } => _ = watch.replies.insert(id, result),
            FromReplica::Controlled { result: Ok(ControlReply::Status(status)), .. } => {
                if status.pulse.leads && status.pulse.term == self.term {
                    env.roster.note_leader(&status);
                }
                watch.note(*status, hosts.get_mut(&node).expect("all machines exist"), env);
            }
            FromReplica::Controlled { id, result: Ok(_) } => {
                let control = &self.commands[id as usize];
                env.roster.note_done(control);
                if let Control::Remove(id) = *control
                    && env.chance(0.5)
                {
                    let off = Death { power: true, down_for: env.weather.storm };
                    env.after(ms(0), Place::Fate, Event::Fault(Fault::Away(id, off)));
                }
                env.cue(match control {
                    Control::AddObserver { .. } => "done: added an observer",
                    Control::Promote(_) => "done: promoted",
                    Control::Remove(_) => "done: removed",
                    Control::Activate(_) => "done: activated",
                    Control::HandOver { .. } => "done: handed over",
                    _ => "faults that a replica injected",
                });
            }
            FromReplica::Controlled { result: Err(_), .. } | FromReplica::History(_) => {}
            FromReplica::Vouches(_) | FromReplica::Parts(_) | FromReplica::Logged { .. } => {
                unreachable!("it asks for none")
            }
            FromReplica::Compressed(_) | FromReplica::Members(_) => unreachable!("only nodes do"),
        }
    }

    fn published(
        &mut self,
        node: NodeId,
        id: BlockId,
        output: Output,
        hosts: &mut BTreeMap<NodeId, Host>,
        env: &mut Env,
    ) {
        if let Some(first) = self.blocks.get(&id) {
            env.count("blocks compared between replicas");
            if *first != output {
                env.violation(format!("replica {node} published a different {id:?}"));
            }
            return;
        }
        if let Some(head) = output.head {
            env.record(Record::Block(head));
            env.check_not_ahead(head);
        }
        let newest = self.blocks.last_key_value().map_or(BlockId::default(), |(newest, _)| *newest);
        if id > newest.next() {
            self.gap_since.get_or_insert(env.now);
        }
        self.blocks.insert(id, output);
        if id.lane == Lane::Fast && id.number.boundary().is_some() {
            env.cue("boundaries");
        }
        // Reading every disk is slow, so fast blocks are sampled.
        if id.lane == Lane::Slow || env.chance(0.1) {
            env.count("blocks looked for on the disks");
            if !is_durable(id, hosts, env) {
                env.violation(format!("replica {node} published {id:?}, which too few disks have"));
            }
        }
    }

    /// Records the blocks that were published while it watched nobody, from the archives. The
    /// model needs every block's time. `leader` is given once the cluster has recovered.
    pub fn record_missed(
        &mut self,
        hosts: &BTreeMap<NodeId, Host>,
        leader: Option<NodeId>,
        env: &mut Env,
    ) {
        let newest = self.blocks.last_key_value().map(|it| *it.0);
        for host in hosts.values().filter(|host| !host.errs || Some(host.id) == leader) {
            let is_new = |id| !self.blocks.contains_key(&id) && !self.missed.contains(&id);
            let is_leader = Some(host.id) == leader;
            if !is_leader && !each(BlockId::FIRST..newest.unwrap_or_default()).any(is_new) {
                continue;
            }
            for head in host.archived_heads(|id| is_new(id) && (is_leader || Some(id) < newest)) {
                env.count("heads that only an archive had");
                env.record(Record::Block(head));
                self.missed.insert(head.id);
            }
        }
    }
}

/// Whether one closing entry of a block is with a majority of the voters that it was logged under.
/// A disk that was harmed may have had it. Once a log has trimmed that entry its voters are unknown,
/// and the smallest majority of disks must have the block.
fn is_durable(block: BlockId, hosts: &BTreeMap<NodeId, Host>, env: &Env) -> bool {
    let least = env.roster.smallest_majority();
    // A restored folder that still waits has the same entries, and can only number and seal them alike.
    let is_restored = env.begun.iter().flat_map(|it| it.ends_in).any(|last| block <= last);
    let will_log = |host: &Host| {
        let fast = BlockId { lane: Lane::Fast, ..block };
        // An activation first closes up to ten blocks, which hold no further request.
        let will_pad = |it: &Beginning| {
            let is_padding =
                |(at, _): (Boundary, _)| at.block().0 < block.number.0 + BLOCKS_PER_BOUNDARY;
            it.activates.is_some_and(is_padding) && host.has_logged(&it.tail)
        };
        is_restored
            && host.awaits_founding()
            && (host.closing(fast).is_some() || env.begun.as_ref().is_some_and(will_pad))
    };
    let closings: BTreeMap<_, _> =
        hosts.iter().filter_map(|(id, host)| Some((*id, host.closing(block)?))).collect();
    let holders = hosts.iter().filter(|it| it.1.harm != Harm::None || closings.contains_key(it.0));
    let has_enough = holders.count() >= least;
    closings.values().any(|(entry, is_trimmed)| {
        let holds = |id: &&NodeId| {
            let has_it = closings.get(*id).is_some_and(|it| it.0 == *entry);
            has_it || hosts[*id].harm != Harm::None || will_log(&hosts[*id])
        };
        *is_trimmed && has_enough
            || entry.membership.voters.iter().filter(holds).count() >= entry.membership.majority()
    })
}

impl Output {
    fn add(&mut self, chunk: Chunk) {
        let pieces = [chunk.updates.bytes(), chunk.trades.bytes(), chunk.books.bytes()];
        for (stream, piece) in self.streams.iter_mut().zip(pieces) {
            stream.extend_from_slice(piece);
        }
        self.not_run.extend(chunk.not_run);
        self.head = chunk.close;
    }
}

impl Watch {
    fn note(&mut self, status: ReplicaStatus, host: &mut Host, env: &mut Env) {
        let hashes = status.hashes.iter().filter(|(at, _)| !host.errs && Some(*at) > self.hashed);
        for &(boundary, hash) in hashes {
            env.record(Record::Hash { node: status.id, boundary, hash });
        }
        self.hashed = self.hashed.max(status.hashes.last().map(|(boundary, _)| *boundary));
        if status.pulse.rules_since > Boundary(0) {
            env.record(Record::Rules {
                since: status.pulse.rules_since,
                rules: status.pulse.rules,
            });
        }
        match status.role {
            // The runbook's cure.
            ReplicaRole::Diverged if host.errs && env.chance(0.2) => {
                let restart = Fault::Away(status.id, Death { power: false, down_for: ms(10) });
                env.after(ms(0), Place::Fate, Event::Cure(restart));
            }
            ReplicaRole::Diverged if !host.errs => {
                env.violation(format!("replica {} has diverged", status.id));
            }
            _ => {}
        }
        let is_ready = |it: &ReplicaStatus| it.pulse.serves && it.waiting_for.is_none();
        let turns_ready = is_ready(&status) && !self.status.as_ref().is_some_and(is_ready);
        let is_cut = env.restore.as_ref().is_some_and(|it| it.archive_from.is_some());
        if turns_ready && (is_cut || env.weather.has(Trouble::Ageing)) && host.harm != Harm::Lasting
        {
            env.count("disks searched for the records of a ready replica");
            if let Some(block) = host.unrecorded(env) {
                env.violation(format!(
                    "replica {} is ready without the records of {block:?}",
                    host.id
                ));
            }
        }
        let rebuilt = is_ready(&status) && status.checkpoints > 1;
        // The status can be ahead of the disk.
        let is_stored = |(last, doubt): (BlockId, _)| {
            doubt != Doubt::Lost && last.number.0 + 1 >= status.pulse.executed.number.0
        };
        if host.founds && rebuilt && is_stored(host.logged()) {
            host.founds = false;
        }
        if host.harm == Harm::Passing && rebuilt && is_stored(host.logged()) {
            host.harm = Harm::None;
            env.count("replicas rebuilt within the run");
        }
        self.status = Some(status);
    }
}
