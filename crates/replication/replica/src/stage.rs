//! What a driver sees: stages, their inputs, and the world that they act on.

use crate::{
    Now, PeerMessage, Result, archivist::*, backup::*, checkpointer::*, clock::*, decoder::*,
    executor::*, head_planner::*, helpers::*, librarian::*, monitor::*, orderer::*, peer::*,
    planner::*, publisher::*, recorder::*,
};
use kestrel_types::{NodeId, node_wire::*};
use std::time::Duration;

/// Names a link from a gateway or tool. A driver never uses one twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// When a stage wants [`Stage::work`] called again without an input, as [`Now::elapsed`].
pub type Wake = Option<Duration>;

/// There is more to do at once.
pub(crate) const AGAIN: Wake = Some(Duration::ZERO);

/// Everything outside a stage. No method blocks.
pub trait World {
    /// The time.
    fn now(&self) -> Now;
    /// Queues an input for one of this replica's stages. It must not be lost or reordered.
    fn post(&mut self, input: Input);
    /// Sends to another replica. The message may be lost.
    fn to_peer(&mut self, peer: NodeId, message: PeerMessage);
    /// Sends on a link, in order. A link that loses a message must be closed.
    fn to_link(&mut self, link: LinkId, message: FromReplica);
    /// Sends a piece of the feed on each of these links.
    fn feed(&mut self, links: &[LinkId], piece: FromReplica) {
        links.iter().for_each(|link| self.to_link(*link, piece.clone()));
    }
    /// Sends on every link.
    fn to_all_links(&mut self, message: FromReplica);
    /// Says whether forwards should be left waiting on their links.
    fn hold_forwards(&mut self, _hold: bool) {}
    /// Says whether the stages behind matching are so far behind that it may come to wait for them.
    fn set_backlogged(&mut self, _is_backlogged: bool) {}
    /// Says that a fast block's close is committed, so that its orders now wait for work.
    fn close_committed(&mut self, _block: kestrel_types::BlockNumber) {}
    /// Says that a fast block's last piece has been sent.
    fn block_published(&mut self, _block: kestrel_types::BlockNumber) {}
    /// Says where a member can be reached.
    fn introduce(&mut self, _peer: NodeId, _address: &str) {}
    /// Says that the replica is ready for the stop that [`Input::leave`] asked for.
    fn exit(&mut self) {}
    /// Says who the committed members are, whenever they change.
    fn set_members(&mut self, _members: &kestrel_log::Membership) {}
    /// Says, at each seal, which operators' keys lack the role for controls.
    fn refuse_controls_of(&mut self, _keys: Vec<kestrel_types::PublicKey>) {}
    /// Tells the venue's time, as far as the log is committed.
    fn set_venue_time(&mut self, _time: kestrel_types::Millis) {}
    /// Trouble that only the driver can see, for the status.
    fn alarms(&self) -> Vec<Alarm> {
        Vec::new()
    }
    /// For the status: where the cluster file says that a replica is.
    fn site_of(&self, _replica: NodeId) -> Option<String> {
        None
    }
    /// For the status: each job's threads, and the percentage of their time that they were busy.
    fn loads(&self) -> Vec<(String, u8)> {
        Vec::new()
    }
    /// Drops everything to and from other replicas for a time.
    fn isolate(&mut self, _time: Duration) {}
}

impl dyn World + '_ {
    pub(crate) fn send(&mut self, input: impl Into<Input>) {
        self.post(input.into());
    }

    pub(crate) fn elapsed(&self) -> Duration {
        self.now().elapsed
    }
}

/// Where the answer to a query or a control goes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Caller {
    pub link: LinkId,
    pub id: u64,
}

impl Caller {
    pub fn reply(self, world: &mut dyn World, result: kestrel_types::QueryResult) {
        world.to_link(self.link, FromReplica::Reply { id: self.id, result });
    }

    pub fn controlled(self, world: &mut dyn World, result: ControlResult) {
        world.to_link(self.link, FromReplica::Controlled { id: self.id, result });
    }
}

pub(crate) type ControlResult = std::result::Result<ControlReply, String>;

/// One stage's behaviour.
pub(crate) trait Logic {
    type Mail;

    fn handle(&mut self, mail: Self::Mail, world: &mut dyn World) -> Result<()>;

    fn work(&mut self, _world: &mut dyn World) -> Result<Wake> {
        Ok(None)
    }

    fn is_urgent(&self) -> bool {
        false
    }
}

macro_rules! stages {
    ($($(#[$doc:meta])* $name:ident($mail:ty),)*) => {
        /// What a stage does.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum Kind { $($(#[$doc])* $name,)* }

        enum AnyLogic { $($name(Box<$name>),)* }

        enum AnyMail { $($name($mail),)* }

        $(impl From<$name> for Stage {
            fn from(logic: $name) -> Self {
                let id = StageId { kind: Kind::$name, number: 0 };
                Self { id, logic: AnyLogic::$name(Box::new(logic)) }
            }
        }

        impl From<$mail> for Input {
            fn from(mail: $mail) -> Self {
                Self { to: StageId { kind: Kind::$name, number: 0 }, mail: AnyMail::$name(mail) }
            }
        })*

        impl Stage {
            /// Takes an input. After an error the replica must stop.
            pub fn handle(&mut self, input: Input, world: &mut dyn World) -> Result<()> {
                match (&mut self.logic, input.mail) {
                    $((AnyLogic::$name(logic), AnyMail::$name(mail)) => logic.handle(mail, world),)*
                    _ => panic!("an input for {:?} reached {:?}", input.to, self.id),
                }
            }

            /// Does one step. Call it at the start, after inputs, and when it asked to be woken.
            pub fn work(&mut self, world: &mut dyn World) -> Result<Wake> {
                match &mut self.logic { $(AnyLogic::$name(logic) => logic.work(world),)* }
            }

            /// Whether its next step cannot wait, although its work usually can.
            pub fn is_urgent(&self) -> bool {
                match &self.logic { $(AnyLogic::$name(logic) => logic.is_urgent(),)* }
            }
        }
    };
}

stages! {
    /// Runs consensus, and tells gateways who leads.
    Orderer(ToOrderer),
    /// Writes and syncs the log.
    LogWriter(kestrel_log::Write),
    /// Reads old entries for followers that are behind.
    LogFetcher(FetchEntries),
    /// Decodes committed entries for the executor.
    Decoder(ToDecoder),
    /// Matches, settles and answers queries: the matching thread.
    Executor(ToExecutor),
    /// Encodes output and feeds gateways.
    Publisher(ToPublisher),
    /// Hashes each boundary and lists its changes.
    Keeper(ToKeeper),
    /// Runs the next slow block's calls ahead.
    Planner(ToPlanner),
    /// Does so for a call that orders will wait for.
    HeadPlanner(ToHeadPlanner),
    /// Computes dry runs.
    DryRunner(ComputeDryRun),
    /// Writes the archive, and fills its gaps from peers.
    Archivist(ToArchivist),
    /// Answers queries from the archive.
    Librarian(ToLibrarian),
    /// Answers those of them that take long.
    Researcher(Research),
    /// Makes and stores the files of the permanent records.
    Recorder(ToRecorder),
    /// Fetches those that peers have.
    Copier(ToCopier),
    /// Reads those for a client or a peer.
    RecordsReader(ToRecordsReader),
    /// Ships the log to the continuous backup.
    LogShipper(ToLogShipper),
    /// Ships checkpoints and records there.
    BaseShipper(ToBaseShipper),
    /// Saves and loads state, and fetches it from peers.
    Checkpointer(ToCheckpointer),
    /// Serves state and archive to peers.
    Source(Asked),
    /// Compares progress and hashes with peers, and reports the status.
    Monitor(ToMonitor),
    /// Sums trades up as candles, and answers from those.
    Charter(ToCharter),
    /// Stores how far the venue's time is ahead.
    AheadWriter(WriteAhead),
    /// Notes movements and lost rights in the store of records, ahead of its files.
    Noter(ToNoter),
    /// Picks those out of the blocks.
    Sifter(ToSifter),
    /// Writes the audit trail of orders.
    TrailWriter(ToTrailWriter),
}

/// Names a stage within its replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StageId {
    /// What it does.
    pub kind: Kind,
    /// Tells planners apart, and readers. Otherwise 0.
    pub number: usize,
}

/// A part of a replica that may run on a thread of its own.
pub struct Stage {
    id: StageId,
    logic: AnyLogic,
}

impl Stage {
    /// Its name.
    pub fn id(&self) -> StageId {
        self.id
    }

    pub(crate) fn numbered(mut self, number: usize) -> Self {
        self.id.number = number;
        self
    }
}

/// A message for one stage.
pub struct Input {
    to: StageId,
    mail: AnyMail,
}

impl Input {
    /// The stage that it is for.
    pub fn stage(&self) -> StageId {
        self.to
    }

    pub(crate) fn numbered(mut self, number: usize) -> Self {
        self.to.number = number;
        self
    }

    /// A message from another replica.
    pub fn from_peer(from: NodeId, message: PeerMessage) -> Self {
        use crate::orderer::Advice;
        let advice = |it| ToOrderer::Advice(from, it).into();
        match message.0 {
            Body::Consensus(message) => ToOrderer::Peer(from, message).into(),
            Body::Clock(probe) => ToOrderer::Clock(from, probe).into(),
            Body::Note(note) => ToMonitor::Note(from, note).into(),
            Body::Stranded => ToOrderer::Stranded(from).into(),
            Body::Distances(link, it) => advice(Advice::Distances(LinkId(link), it)),
            Body::Backlog(blocks) => advice(Advice::Backlog(blocks)),
            Body::Tries(tries) => advice(Advice::Tries(tries)),
            Body::Fitness(fitness) => advice(Advice::Fitness(fitness)),
            Body::Work(work) => advice(Advice::Work(work)),
            Body::Planned(boundary, calls) => ToExecutor::Planned(from, boundary, calls).into(),
            Body::Mandate(mandate) => advice(Advice::Mandate(mandate)),
            Body::Addendum(amends) => ToOrderer::PeersAddendum(amends).into(),
            Body::Retake(late) => ToOrderer::PeersRetake(late).into(),
            Body::Pace(boundary, settle_us) => ToMonitor::Pace(from, boundary, settle_us).into(),
            Body::Ask(ticket, ask) => Asked { from, ticket, ask }.into(),
            Body::Holdings(holdings) => ToRecorder::Holdings(from, holdings).into(),
            Body::SizedPart(ticket, piece, size) => ToCopier::Answer(ticket, piece, size).into(),
            Body::Reserved7(never) | Body::Reserved9(never) => match never {},
            Body::State(ticket, reply) => ToCheckpointer::Answer(ticket, reply).into(),
            Body::Entries(ticket, entries) => ToCheckpointer::Entries(ticket, entries).into(),
            Body::Blocks(ticket, blocks) => ToArchivist::Answer(ticket, blocks).into(),
            Body::Slice(ticket, slice) => ToArchivist::Slice(ticket, slice).into(),
        }
    }

    /// What the replica's records tell of the blocks that its history abandoned.
    pub fn addendum(late: crate::LateChanges) -> Self {
        ToExecutor::Addendum(late.into()).into()
    }

    /// What they tell of money.
    pub fn evidence(evidence: crate::Evidence) -> Self {
        ToExecutor::Evidence(evidence.into()).into()
    }

    /// A replica has opened a link to this one, with the newest version that both speak.
    pub fn peer_linked(peer: NodeId, version: kestrel_types::LinkVersion) -> Self {
        ToMonitor::PeerLinked(peer, version).into()
    }

    /// More of a long message has come from a replica.
    pub fn part_from_peer() -> Self {
        ToOrderer::LinkIsBusy.into()
    }

    /// A replica's link to this one has ended, after its last message.
    pub fn peer_lost(peer: NodeId) -> [Self; 2] {
        [ToOrderer::PeerLost(peer).into(), ToMonitor::PeerLost(peer).into()]
    }

    /// A message from a gateway or a tool.
    pub fn from_link(link: LinkId, message: ToReplica) -> Self {
        match message {
            ToReplica::Forward { term, requests } => {
                ToOrderer::Forward { term, requests: Screened::new(requests) }.into()
            }
            ToReplica::Follow { from } => {
                ToPublisher::Follow(link, from, kestrel_types::Share::ALL).into()
            }
            ToReplica::FollowShare { from, share } => ToPublisher::Follow(link, from, share).into(),
            ToReplica::Unfollow => ToPublisher::Unfollow(link).into(),
            ToReplica::Vouch { from } => ToPublisher::Vouch(link, from, false).into(),
            ToReplica::VouchParts { from } => ToPublisher::Vouch(link, from, true).into(),
            ToReplica::Query { id, at_least, finish_at, query } => {
                ToExecutor::Query(Caller { link, id }, at_least, Box::new((query, finish_at)))
                    .into()
            }
            ToReplica::Probe { id, plight } => ToOrderer::Probe(Caller { link, id }, plight).into(),
            ToReplica::Distances(distances) => ToOrderer::Distances(link, distances).into(),
            ToReplica::Control { id, control } => {
                ToMonitor::Control(Caller { link, id }, control).into()
            }
        }
    }

    /// The operator wants the replica stopped. It makes way, and then calls [`World::exit`].
    pub fn leave() -> Self {
        ToOrderer::Leave.into()
    }

    /// A gateway's or a tool's link has ended, after its last message.
    pub fn link_closed(link: LinkId) -> [Self; 1] {
        [ToPublisher::LinkClosed(link).into()]
    }
}

/// A world in which no time passes and nothing arrives.
#[cfg(test)]
pub(crate) struct Idle;

#[cfg(test)]
impl World for Idle {
    fn now(&self) -> Now {
        Now::default()
    }
    fn post(&mut self, _: Input) {}
    fn to_peer(&mut self, _: NodeId, _: PeerMessage) {}
    fn to_link(&mut self, _: LinkId, _: FromReplica) {}
    fn to_all_links(&mut self, _: FromReplica) {}
}
