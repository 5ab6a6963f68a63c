//! The protocol between a replica and the gateways and tools that connect to it.

use crate::{
    codec::{self, Packed},
    digest::BlockDigest,
    feed::*,
    query::*,
    request::Request,
    rules::Rules,
    units::*,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// What a gateway or tool sends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum ToReplica {
    /// Authenticated requests for the leader of `term`.
    ///
    /// Of one link's forwards for one term, a prefix is logged. So a gateway sends everything
    /// unanswered again, in order, when the term or the link changes, and at no other time.
    /// None is logged after one that the same gateway sent on a later link.
    Forward { term: u64, requests: Packed<Request> },
    /// Starts the feed at the first piece of block `from`, or of the next block. It replaces any
    /// earlier feed on this link, and is answered by [`FromReplica::Feed`].
    Follow { from: Option<BlockId> },
    /// Ends the feed.
    Unfollow,
    /// Asks a question, to be answered as of block `at_least` or later. A dry run starts there,
    /// and settles at `finish_at` or later, so that replicas of any speed can name the same block.
    Query { id: u64, at_least: BlockId, finish_at: BlockId, query: Query },
    /// Asks something of this replica itself.
    Control { id: u64, control: Control },
    /// Asks for [`FromReplica::Vouches`]: at once for the blocks from `from` on that the replica
    /// remembers, and then for each block that it closes.
    Vouch { from: Option<BlockId> },
    /// As `Follow`, for only a share of the output.
    FollowShare { from: Option<BlockId>, share: crate::Share },
    /// As `Vouch`, with [`FromReplica::Parts`] ahead of each.
    VouchParts { from: Option<BlockId> },
    /// Asks for [`FromReplica::Logged`], and says how the gateway fares.
    Probe { id: u64, plight: Option<Plight> },
    /// Tells the leader where a gateway is, and any other replica passes it on. It needs version 5 of a link.
    Distances(Distances),
}

/// How far one gateway is from the replicas, and how much that matters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Distances {
    /// To each replica that serves it.
    pub round_trips: Vec<(NodeId, crate::RoundTrip)>,
    /// The requests that it has forwarded of late.
    pub bytes_per_s: u32,
}

/// Why a gateway serves nobody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Plight {
    /// It reaches a majority of the voters, and none of them leads.
    Stranded,
    /// It reaches too few, so another leader would not help it.
    CutOff,
}

/// What a replica sends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum FromReplica {
    /// Sent every [`PULSE_MS`], and at once when anything but its lag changes.
    Pulse(Pulse),
    /// The chunks after this start at this block. An error means that it is no longer kept.
    Feed(Result<BlockId, QueryError>),
    /// The feed's next piece.
    Chunk(Chunk),
    /// Answers a query.
    Reply { id: u64, result: QueryResult },
    /// Answers a control.
    Controlled { id: u64, result: Result<ControlReply, String> },
    /// Another message, as a Zstandard frame. A link's reader expands it.
    Compressed(bytes::Bytes),
    /// What blocks that it executed put out.
    Vouches(Vouches),
    /// Who the members are, once it knows. Sent when a link opens, and on each change.
    Members(Members),
    /// A link's first message, unless the replica has yet to join a history.
    History(crate::Lineage),
    /// The parts of the blocks that it is about to vouch for.
    Parts(Vec<(BlockId, crate::PartDigests)>),
    /// Answers a probe. Only a voter whose disk is not in doubt can tell how far its log goes.
    Logged { id: u64, reach: Option<Reach> },
}

/// How far a voter's log goes. No client has heard of a block beyond what any majority has logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// The last block that it has whole, committed or not.
    pub block: BlockId,
    /// How many voters are a majority.
    pub majority: u8,
}

/// The committed members, as one replica knows them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    /// Those who vote.
    pub voters: BTreeSet<NodeId>,
    /// Those who only follow.
    pub observers: BTreeSet<NodeId>,
    /// Those who are out for good.
    pub removed: BTreeSet<NodeId>,
}

/// A replica's word for blocks that it has executed itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouches {
    /// Whether it is its cluster's only voter, so that its word is enough.
    pub is_sole_voter: bool,
    /// Each block's digest.
    pub digests: Vec<(BlockId, BlockDigest)>,
}

/// Time between pulses.
pub const PULSE_MS: u64 = 20;
/// How long a gateway waits for the reply to a query. It drops a later one.
pub const QUERY_TIMEOUT_MS: u64 = 2_000;

/// What a gateway needs in order to route and to admit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pulse {
    /// The replica's term.
    pub term: u64,
    /// Whether it leads that term, has recently heard from a majority, and takes forwards.
    pub leads: bool,
    /// Whether it may serve feeds and queries: it has rejoined, and its hash has not diverged.
    pub serves: bool,
    /// The last block that it has executed.
    pub executed: BlockId,
    /// How far its execution is behind its log.
    pub lag_ms: u32,
    /// The rules in force, as far as it knows the log to be committed.
    pub rules: Rules,
    /// The boundary after which they were activated.
    pub rules_since: Boundary,
}

impl Pulse {
    /// Whether `executed` says where it stands. One that is still loading names block 0.
    pub fn has_state(&self) -> bool {
        self.serves || self.executed.number.0 > 0
    }

    /// The same for a status, with this lag unless it has no state to measure that from.
    pub fn with_lag(self, lag_ms: u64) -> Self {
        let lag_ms = if self.has_state() { lag_ms.try_into().unwrap_or(u32::MAX) } else { 0 };
        Self { lag_ms, ..self }
    }
}

/// An operator's or a test's command to one replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum Control {
    /// Gives [`ControlReply::Status`].
    Status,
    /// Hands leadership to a voter, or to the most level one. Leader only.
    HandOver { to: Option<NodeId> },
    /// Adds a replica without a vote. Leader only.
    AddObserver { id: NodeId, address: String },
    /// Gives a level observer a vote. Leader only.
    Promote(NodeId),
    /// Removes a replica. Leader only.
    Remove(NodeId),
    /// Injects a fault. Refused unless the replica was started with faults allowed.
    Fault(Fault),
    /// Puts newer rules in force at the next boundary, if every voter supports them. Leader only.
    Activate(Rules),
    /// Gives [`ControlReply::Challenge`].
    Challenge,
    /// Another control, which the operator has signed for that challenge.
    Signed(Box<crate::SignedControl>),
    /// Has a replica go by its wall clock, wherever that has jumped. A leader may then step the
    /// venue's time back. It needs version 5 of a link.
    SetTime,
    /// As `HandOver`, but the lead is held for this long and not for [`LEAD_HOLD_S`]. It needs
    /// version 5 of a link.
    HandOverFor { to: Option<NodeId>, hold_s: u32 },
}

/// How long the lead stays where an operator has put it, unless that leader fails.
pub const LEAD_HOLD_S: u32 = 600;

/// A fault that cannot be caused from outside the process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum Fault {
    /// Keeps replicating and voting, but executes nothing.
    Stall { for_ms: u64 },
    /// Drops everything to and from other replicas.
    Isolate { for_ms: u64 },
    /// Answers only when this replica is next partway through settling a slow block.
    AwaitMidSettle,
    /// Leaves out the next piece of requests, so that its state differs from the others'.
    SkipRequests,
    /// Reads its wall clock as this far ahead of the machine's.
    WrongClock { ahead_ms: i64 },
    /// Changes its state in a way of its own, which only the hash shows.
    WrongState,
    /// Keeps its state right, but changes the next update that it puts out and archives.
    WrongOutput,
    /// Keeps its state right, but answers queries wrongly.
    WrongReplies { for_ms: u64 },
}

/// The answer to a [`Control`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlReply {
    /// It is done.
    Done,
    #[doc(hidden)]
    Reserved1(codec::Reserved),
    #[doc(hidden)]
    Reserved2(codec::Reserved),
    /// What to sign with the next control on this link.
    Challenge(crate::Challenge),
    #[doc(hidden)]
    Reserved4(codec::Reserved),
    /// How the replica is.
    Status(#[serde(with = "codec::as_json")] Box<ReplicaStatus>),
}

/// A replica's part in the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaRole {
    /// Loading its state or catching up. It does not answer, nor vote while its log is in doubt.
    #[default]
    Rejoining,
    /// Votes and follows.
    Follower,
    /// Orders the log.
    Leader,
    /// Follows without a vote.
    Observer,
    /// Its hash differs from the majority's. It must be rebuilt.
    Diverged,
}

/// How a replica is, for operators.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ReplicaStatus {
    /// Which.
    pub id: NodeId,
    /// Its part.
    pub role: ReplicaRole,
    /// What it tells gateways, but with its lag also behind other replicas and the clock.
    pub pulse: Pulse,
    /// The leader that it knows.
    pub leader: Option<NodeId>,
    /// The voters, as it knows them.
    pub voters: Vec<NodeId>,
    /// The observers, as it knows them.
    pub observers: Vec<NodeId>,
    /// What it is waiting for, if it cannot serve.
    pub waiting_for: Option<String>,
    /// What it would wait for even if all the others were well, such as its disk.
    pub hindrance: Option<String>,
    /// Its hashes at recent boundaries, oldest first.
    pub hashes: Vec<(Boundary, StateHash)>,
    /// Checkpoints completed since it started.
    pub checkpoints: u64,
    /// The size of the replicated state in its memory.
    pub state_bytes: u64,
    /// The size of its data folder.
    pub disk_bytes: u64,
    /// The space left for that folder.
    pub disk_free_bytes: u64,
    /// How its last catch-up went, once it is level.
    pub recovery: Option<Recovery>,
    /// Its recent slow blocks, oldest first.
    pub slow_blocks: Vec<SlowBlockCost>,
    /// The boundary that a restart would load.
    pub checkpoint: Boundary,
    /// Calls waiting to settle.
    pub queued_calls: u32,
    /// How long settling may take. Compare [`SlowBlockCost::settle_us`].
    pub window_us: u64,
    /// How long its stages take.
    pub timings: Vec<Timing>,
    /// What an operator should look at.
    pub alarms: Vec<Alarm>,
    /// Names its binary.
    pub build: String,
    /// The newest rules that it supports. Those in force are in its pulse.
    pub newest_rules: Rules,
    /// Each job, and the percentage of the last ten seconds for which its threads were busy.
    pub loads: Vec<(String, u8)>,
    /// The venue as of its last seal.
    pub vitals: Vitals,
    /// How long its records can grow as they have of late, before it wants new risk refused. None
    /// if they do not grow on its volume, or until it has measured that.
    pub room_lasts: Option<Millis>,
    /// Its site, if its cluster file names one.
    pub site: Option<String>,
    /// Its usual round trip to each member that answers.
    pub round_trips_us: Vec<(NodeId, u64)>,
    /// There if it leads.
    pub lead: Option<Lead>,
    /// There while it copies old records from its peers.
    pub copying: Option<CopyProgress>,
    /// How far the continuous backup is behind its log, if it has one.
    pub backup_lag_ms: Option<u64>,
    /// The replica that it last saw shipping there.
    pub backup_shipper: Option<NodeId>,
    /// How far its host's clock is ahead of the venue's time, or 0 while it does not know that.
    pub clock_lead_ms: i64,
}

/// Why the lead is where it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Lead {
    /// How this replica came to lead.
    pub reason: String,
    /// What is left of the time for which an operator has put the lead here.
    pub held_for: Option<Millis>,
    /// What clients would wait for the network and the leader, under each voter that could lead.
    pub delays_us: Vec<(NodeId, u64)>,
}

/// How far a replica has got with the old records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct CopyProgress {
    /// The fast blocks whose records it has.
    pub blocks_done: u64,
    /// Those whose records it has yet to copy.
    pub blocks_left: u64,
    /// How fast they have come of late.
    pub bytes_per_s: u64,
    /// How long the rest takes at that pace. None while nothing comes.
    pub time_left: Option<Millis>,
}

impl std::fmt::Display for CopyProgress {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let percent = 100 * self.blocks_done / (self.blocks_done + self.blocks_left).max(1);
        write!(f, "{percent}% copied")?;
        let Some(left) = self.time_left.map(crate::span_text) else { return Ok(()) };
        let tenths = self.bytes_per_s / 100_000;
        write!(f, ", at {}.{} MB/s, with about {left} left", tenths / 10, tenths % 10)
    }
}

impl ReplicaStatus {
    /// Its lag. That is not known until it has a state, and its pulse then says 0.
    pub fn lag_ms(&self) -> Option<u32> {
        self.pulse.has_state().then_some(self.pulse.lag_ms)
    }
}

/// A block that leaves a replica this long after it was due to close gets a line in its log.
pub const SLOW_BLOCK_MS: u64 = 50;

/// Signs of trouble in the venue itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Vitals {
    /// The markets whose mark is stale while they are open or held.
    pub stale_markets: u32,
    /// The names of the first few.
    pub stale_names: Vec<String>,
    /// The names of the first few markets in which a wild price waits to stand.
    pub jumping_names: Vec<String>,
    /// The oracle keys that have stopped pricing a market which they share with others.
    pub silent_oracles: Vec<crate::KeyId>,
    /// How long the oldest queued call has waited, up to the moment of this status.
    pub call_wait_ms: u64,
    /// The same in fast blocks, which leaves outages out. Release 0.6.0 does not say.
    pub call_wait_blocks: Option<u64>,
    /// Whether the insurance fund has less than it owes.
    pub has_bad_debt: bool,
    /// The insurance fund.
    pub fund: FundVitals,
    /// The commonest causes for which settling has needed the interpreter within the last minute.
    pub slow_calls: Vec<SlowCalls>,
}

/// Calls to one program for which settling needed the interpreter, all for one reason.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowCalls {
    /// The program.
    pub program: crate::AccountId,
    /// How many there were, in the last slow block that had any.
    pub calls: u32,
    /// How many slow blocks have followed that one.
    pub blocks_ago: u32,
    /// The reason, and what to do about it.
    pub why: String,
}

/// What tells whether the insurance fund is running out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FundVitals {
    /// At the marks. Below zero, it is the venue's debt.
    pub equity: crate::Atoms,
    /// What it owes to accounts that withdrew while there was debt.
    pub withheld: crate::Atoms,
    /// The most that it has had since it was last insured. Zero before rules 5.
    pub peak: crate::Atoms,
    /// Whether it has ever taken a position over.
    pub has_been_used: bool,
}

/// The alarm of a replica that has too little room for its records. See [`Shortage`].
pub const RECORDS_FULL: &str = "records_full";
/// The alarm of a replica whose volume is all but full.
pub const DISK_FULL: &str = "disk_full";
/// The alarm of a replica that is copying records from its peers, and so is no whole copy yet.
pub const RECORDS_SHORT: &str = "records_short";
/// The alarm of a replica that may know of abandoned movements which the venue has yet to book.
pub const CARRYING_OVER: &str = "carrying_over";
/// The alarm, until withdrawals are released, of one that knows of some which the venue cannot book.
pub const NOT_CARRIED_OVER: &str = "not_carried_over";

/// What gateways refuse for lack of room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Shortage {
    /// Nothing.
    #[default]
    None,
    /// New risk.
    Risk,
    /// All but cancels, withdrawals and the operator's actions.
    Most,
}

impl Shortage {
    /// Goes by the running replicas. A voter whose disk is full waits, so a majority must have room.
    pub fn of<'a>(statuses: impl Iterator<Item = &'a ReplicaStatus> + Clone) -> Self {
        let voters = statuses.filter(|status| status.voters.contains(&status.id));
        let leaves_no_majority = |name| {
            let has_it = |status: &&ReplicaStatus| status.alarms.iter().any(|it| it.name == name);
            let with_room = voters.clone().filter(|status| !has_it(status)).count();
            voters.clone().filter(has_it).any(|status| with_room <= status.voters.len() / 2)
        };
        match [DISK_FULL, RECORDS_FULL].map(leaves_no_majority) {
            [true, _] => Self::Most,
            [_, true] => Self::Risk,
            _ => Self::None,
        }
    }

    /// Whether it refuses an operation.
    pub fn refuses(self, op: &crate::Op) -> bool {
        use crate::Purpose::*;
        match op.class().purpose {
            AddsRisk => self != Self::None,
            Prices | Other => self == Self::Most,
            Cancels | Withdraws | Revokes | Operates => false,
        }
    }
}

/// A trouble that a replica reports about itself. It lasts until its cause is gone, and its text says what to do.
///
/// - `diverged`: Its results differ from the other replicas', and it has stopped serving. First start any replicas
///   that are down, and then restart this one.
/// - `no_agreement`: The replicas' results differ and none prevails, so orders are refused. Start the replicas that are
///   down.
/// - `data_set_aside`: It has moved data that diverged to `aside/N` in its folder. Run `kestrel verify` on that,
///   and then move it off the disk.
/// - `wrong_replies`: Other replicas have outvoted its replies to this gateway. Restart it.
/// - `disk_low`: Its volume is nearly out of bytes or inodes. Add space, or restart it with a smaller
///   `--archive-mib`.
/// - `archive_cut`: It has dropped old blocks to keep running. Add space, and it fetches what its peers still have.
/// - `records_filling`: `records_full` is under 7 days away. Add space, or give the records a cheaper store with
///   `--cold-records`.
/// - `records_full`: It is short of room for its records, or their store has been away for too long. While the
///   voters without this alarm are no majority, gateways refuse orders that are not reduce-only, changes to orders,
///   and calls.
/// - `disk_full`: It has almost no room left. While the voters without this alarm are no majority, gateways refuse
///   everything but cancels, withdrawals, revoking keys and the operator's actions, and mark prices go stale.
/// - `archive_short`: Its archive lacks blocks. Trading goes on, and it fetches them if a peer has them. Wipe no
///   disk meanwhile.
/// - `checkpoint_damaged`: It needs a peer's copy of a checkpoint file. Start the other replicas, damaged or not,
///   and delete nothing.
/// - `records_away`: Its store of records fails, so its archive grows. Repair the store, and it catches up by
///   itself.
/// - `cold_records_away`: The cheaper store fails, hangs for 30 s or is not mounted. Recording goes on, but queries
///   that may need a moved file fail. `kestrel cluster wait` waits until you repair it.
/// - `records_short`: It lacks files of the records, as after a lost disk. Wait while it copies them from its
///   peers. If none has them, put a copy back, or give them up with the same `--records-lost-before BLOCK` on every
///   replica.
/// - `records_partial`: Every voter lost some blocks before they were recorded. The rest of their file is
///   `FIRST-LAST.partial.parquet`. Accept the loss with `--records-lost-before`.
/// - `records_foreign`: Its store had files of another run. It has set them aside, and records the real blocks.
///   Find out where they came from, since very old ones cannot be checked. Then remove `*.foreign-*`.
/// - `order_records_behind`: The store of order records fails, or they are over two minutes behind. Repair the
///   store before the archive drops those blocks, which takes about 100 minutes at peak load.
/// - `order_records_gap`: The order records lack the blocks that the alarm names. Wait if the replica is still
///   fetching its archive. Otherwise put the files back, give the same place to a replica whose archive has those
///   blocks, or accept the gap with `--order-records-lost-before BLOCK`.
/// - `carrying_over`: After a restore, it has abandoned movements left to offer. See `docs/operators/backups.md`.
/// - `not_carried_over`: After a restore, it knows of abandoned movements that only you can settle.
/// - `backup_behind`: The continuous backup is over 10 s behind. Repair its store or the link to it.
/// - `backup_incomplete`: The continuous backup lacks a checkpoint or records.
/// - `backup_gap`: The continuous backup lacks some of its log. Unless a replica still has those entries, the
///   moments from there to the next checkpoint cannot be restored.
/// - `backup_off`: The venue has had a continuous backup, but this replica was started without `--backup-to`.
/// - `withdrawals_held`: An operator or a restore has held withdrawals. Release them once that is safe.
/// - `wrong_clock`: Its host's clock is over 500 ms from the voters' time. Set that clock; the replica needs no
///   restart.
/// - `time_ahead`: The venue's time is over 2 s ahead of the voters' clocks. Check that most clocks are right. The
///   venue trades on, and loses a minute of error in four minutes.
/// - `site_majority`: The loss of one site would leave no majority.
/// - `no_commits`: It has seen no entry commit for 3 s. If every replica says so, the venue stands still: start more
///   voters, or repair their disks, clocks or links. If only one does, the leader's log does not reach it.
/// - `slow_leader`: Orders would wait less under another leader.
/// - `create_ignored`: It was started with `--create`, but the venue has run before, or its records cannot be read.
/// - `certificate_expires`: A certificate is due for renewal. See `docs/operators/security.md`.
/// - `files_differ`: Nodes' cluster files give different rights.
/// - `unusable_file`: A node cannot use its cluster file or its certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alarm {
    /// Its kind, such as `archive_short`. It is text so that a newer build's alarms show too.
    pub name: String,
    /// What is wrong, and what to do.
    pub detail: String,
}

/// How long one kind of work takes on one replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    /// The work, such as `log_sync` or `match_block`.
    pub stage: String,
    /// How often it was done since the replica started.
    pub count: u64,
    /// The sum of those times.
    pub total_us: u64,
    /// The median of recent times.
    pub p50_us: u64,
    /// Their 99th percentile.
    pub p99_us: u64,
    /// The longest of them.
    pub max_us: u64,
}

/// How a replica caught up after its start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// From its start until it was level.
    pub level_after_ms: u64,
    /// The history that it covered once its state was loaded.
    pub history_ms: u64,
    /// How long that took.
    pub replay_ms: u64,
}

/// What one slow block cost on one replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowBlockCost {
    /// The boundary at which it settled.
    pub boundary: Boundary,
    /// Its calls.
    pub calls: u32,
    /// The time to run each of them once, summed.
    pub cpu_us: u64,
    /// The time for which settling held the matching thread.
    pub settle_us: u64,
    /// The calls that had to run again while settling.
    pub reruns: u32,
}
