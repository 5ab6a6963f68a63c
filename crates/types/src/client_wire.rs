//! The native protocol between a client and a gateway. `docs/traders/native-api.md` is its manual.
//!
//! Each [`crate::frame`] holds one message. The gateway opens with
//! [`FromGateway::Hello`], whose first field is the version in every version.

use crate::frame::{self, FrameTooLong};
use crate::{codec, feed::*, node_wire::*, op::Op, query::*, request::*, units::*};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The number in every greeting and in every logon's signed text, whatever the version.
pub const GREETING_VERSION: u16 = 1;
/// The oldest version that a logon may ask for.
pub const CLIENT_PROTOCOL_OLDEST: u16 = 5;
/// The newest.
pub const CLIENT_PROTOCOL_NEWEST: u16 = 5;
/// The largest frame from a client that has not proved a key.
pub const GUEST_FRAME_BYTES_MAX: usize = 4 << 10;
/// The largest frame from a client that has. The rest of a request's room is for its identity.
pub const CLIENT_FRAME_BYTES_MAX: usize = REQUEST_BYTES_MAX - 32;
/// The largest frame from a gateway.
pub const GATEWAY_FRAME_BYTES_MAX: usize = 256 << 20;
/// The most unanswered queries and controls on one connection.
pub const QUERIES_MAX: usize = 256;
/// The most streams that one connection may follow.
pub const SUBSCRIPTIONS_MAX: usize = 4_096;
/// The error of a control whose answer was lost, so that it may have had its effect.
pub const CONTROL_UNANSWERED: &str = "the replica does not answer";
/// The error of a control that was begun, and may yet have its effect.
pub const CONTROL_PENDING: &str = "it has not taken effect yet; see the status";

/// Whether a control with this error may have had its effect, or may yet.
pub fn is_control_in_doubt(error: &str) -> bool {
    [CONTROL_UNANSWERED, CONTROL_PENDING].contains(&error)
}

/// What a client sends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum ToGateway {
    /// The first message. Without credentials, the connection may read only what is public. `seen` is the last
    /// block that the client has heard of, from any gateway, or else fast block 0. Nothing is judged or answered as
    /// of an earlier one. The message may end with that block's time.
    Logon {
        version: u16,
        seen: BlockId,
        credentials: Option<Box<Credentials>>,
        #[serde(with = "codec::if_present")]
        seen_at: Option<Millis>,
    },
    /// A request of the connection's session. `seq` must rise within a connection, from 1. `resend` must be set if
    /// the request may have reached any gateway before.
    Request { seq: u64, resend: bool, expires: Option<Millis>, ops: SmallVec<[Op; 1]> },
    /// A question, to be answered as of block `at_least` or later.
    Query { id: u64, at_least: BlockId, query: Box<Query> },
    /// Follows a stream's items numbered above `after`, or those from now on. A book that is
    /// followed from now on starts with a snapshot.
    Subscribe { stream: Stream, after: Option<u64> },
    /// Stops following a stream.
    Unsubscribe(Stream),
    /// Turns [`FromGateway::Closed`] on or off.
    WatchBlocks(bool),
    /// An operator's command to one replica, or to the leader.
    Control { id: u64, node: Option<NodeId>, control: Control },
    /// Asks how the cluster is. It needs neither a key nor a majority.
    Status { id: u64 },
    /// Asks for a [`FromGateway::Pong`].
    Ping,
    /// Comes just before a logon whose `seen` is of a timeline that a restore began.
    History(crate::HistoryId),
    /// Starts a watch, which begins with a snapshot, or ends it. It needs rules 7.
    Watch { watch: crate::Watch, on: bool },
}

/// Proof of a key, and what to resume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credentials {
    /// The account to act for.
    pub account: AccountId,
    /// One of its Ed25519 keys.
    pub key: [u8; 32],
    /// The session of this connection's requests.
    pub session: SessionId,
    /// The key's signature over the logon's text, as its halves `R` and `s`.
    pub signature: [[u8; 32]; 2],
    /// Which of the account's updates to send.
    pub updates: Updates,
}

/// Which of its own account's updates a connection gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Updates {
    /// Only the answers to its requests, as [`FromGateway::Answered`].
    AnswersOnly,
    /// All after [`KeyInfo::last_update`].
    FromNow,
    /// All after this one.
    After(UpdateSeq),
}

/// What a client signs to log on.
pub fn logon_text(challenge: &[u8; 32], account: AccountId, session: SessionId) -> Vec<u8> {
    codec::encode(&("kestrel logon", GREETING_VERSION, challenge, account, session))
}

/// What a gateway sends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum FromGateway {
    /// The first message. Its `version` is always 1.
    Hello { version: u16, challenge: [u8; 32] },
    /// The last message. Unanswered requests are in doubt.
    Bye(Goodbye),
    /// The logon succeeded. The client may send nothing else before this. A guest gets no key.
    Welcome(Option<KeyInfo>),
    /// The items and answers after this belong to this block, until the next marker.
    Block(BlockHead),
    /// A followed stream's next item. An update that names a request *acknowledges* it.
    Item(StreamItem),
    /// *Acknowledges* a request with its whole answer, if no item that is yet to come on this connection has that.
    /// It is never a part of a stream.
    Answered(Update),
    /// The request is *refused*: it has not run and never will.
    Refused { seq: u64, why: Refusal },
    /// The request is *in doubt*: it may have run, or may yet.
    InDoubt { seq: u64, why: Doubt },
    /// The stream's items will follow, numbered above `after`. It is repeated with the client's own
    /// cursor every 100 blocks for as long as the stream is catching up.
    Subscribed { stream: Stream, after: u64 },
    /// A book's levels. Its deltas will follow.
    Snapshot(BookLevels),
    /// The stream is not followed, or no longer.
    Ended { stream: Stream, why: ReadError },
    /// This block has closed. Streams that are level have had all their items of it. A block
    /// at which the time steps back is told unasked.
    Closed(BlockHead),
    /// Answers a query.
    Reply { id: u64, result: Box<Result<(BlockHead, Reply), ReadError>> },
    /// Answers a control.
    Controlled { id: u64, result: Result<ControlReply, String> },
    #[doc(hidden)]
    Reserved14(codec::Reserved),
    /// Answers a ping. A gateway is not `serving` if it has no majority, or stays over 2 s behind the venue. Try
    /// another.
    Pong { serving: bool },
    /// A followed market's next trades. It means the same as an item for each.
    Trades(TradeRun),
    #[doc(hidden)]
    Reserved17(codec::Reserved),
    /// The blocks from here on are of this timeline, which keeps all that the client has seen.
    History(crate::HistoryId),
    #[doc(hidden)]
    Reserved19(codec::Reserved),
    /// Answers [`ToGateway::Status`].
    Status {
        id: u64,
        #[serde(with = "codec::as_json")]
        status: ClusterStatus,
    },
    /// The next item of a watch.
    Watched(crate::Watched),
}

/// Consecutive trades of one market and block, in a third of the bytes that their items take.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradeRun {
    /// Where.
    pub market: MarketId,
    /// The number of the first.
    pub first: TradeSeq,
    /// How many there are.
    pub count: u32,
    /// Each one's price as [`Ticks`], size as [`Lots`] and taker's [`Side`], encoded one after another.
    pub terms: Bytes,
}

impl TradeRun {
    /// Decodes the trades.
    pub fn trades(&self) -> Result<Vec<Trade>, codec::Malformed> {
        let mut rest = &self.terms[..];
        let trades = (0..self.count).map(|place| {
            let (price, lots, taker_side);
            ((price, lots, taker_side), rest) = codec::decode_prefix(rest)?;
            let seq = TradeSeq(self.first.0.saturating_add(place.into()));
            Ok(Trade { market: self.market, seq, price, lots, taker_side })
        });
        let trades = trades.collect::<Result<_, codec::Malformed>>()?;
        codec::decode::<()>(rest).map(|()| trades)
    }
}

/// Why a request will never run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Refusal {
    #[error("no majority of replicas is reachable")]
    NoMajority,
    #[error("the venue is overloaded")]
    Overloaded,
    #[error("a later request of the session ran first, or the session is too old")]
    Superseded,
    #[error("a request needs 1 to {REQUEST_OPS_MAX} operations")]
    OpCount,
    #[error("a request may take at most {CLIENT_FRAME_BYTES_MAX} bytes")]
    TooLarge,
    #[error("a request needs a key that may do more than read")]
    NoKey,
    /// No gateway could take the request, so it was never sent. Only a client says this.
    #[error("no gateway could take the request")]
    Unreachable,
    #[error("it needs newer rules than those in force; see `kestrel cluster activate`")]
    RulesNotActive,
    #[error("the venue is short of room for its records; cancels and withdrawals still go through")]
    RecordsFull,
}

/// Why a request's fate is unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    /// No majority of replicas is reachable. The gateway keeps the request while the connection lasts, and an
    /// answer will follow.
    #[error("no majority of replicas is reachable")]
    NoMajority,
    /// Its first answer would be older than the archive's retention. The request will not run again, but whether it
    /// ran is no longer known. This is final.
    #[error("its first answer would be older than the archive's retention")]
    TooOld,
    /// No answer came in time. Only a client says this, when it stops waiting.
    #[error("no answer came in time")]
    TimedOut,
    /// A resend needs newer rules than this gateway knows to be in force, so it was not passed on.
    /// Another gateway may have heard of an activation first. This is final.
    #[error("it needs newer rules than those in force; see `kestrel cluster activate`")]
    RulesNotActive,
}

/// Why a query or a subscription failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ReadError {
    /// The query has no answer.
    #[error(transparent)]
    Query(#[from] QueryError),
    #[error("reading that needs the account's key or the operator's")]
    NotPermitted,
    #[error("the connection already follows that stream")]
    AlreadyFollowed,
    #[error("a connection may follow at most {SUBSCRIPTIONS_MAX} streams")]
    TooManyStreams,
}

/// Why a gateway ends a connection. After one of the numbers 8 to 15, or 17, connect again with the same key and
/// cursors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Goodbye {
    /// The gateway speaks this version at most.
    #[error("the gateway speaks protocol version {0}")]
    Version(u16),
    /// A message could not be read.
    #[error("{0}")]
    Malformed(String),
    #[error("a connection starts with one logon, and then waits for the welcome")]
    OutOfTurn,
    #[error("request numbers must rise, from 1")]
    SeqNotRising,
    #[error("the logon's signature is wrong")]
    BadSignature,
    #[error("the account does not exist or does not have this key")]
    UnknownKey,
    #[error("the key was revoked")]
    Revoked,
    /// The account's updates cannot be resumed.
    #[error("the account's updates cannot be resumed: {0}")]
    CannotResume(QueryError),
    #[error("the logon took too long")]
    LogonTimeout,
    #[error("the client is not reading fast enough")]
    SlowReader,
    #[error("the gateway is overloaded")]
    Overloaded,
    #[error("no majority of replicas is reachable")]
    NoMajority,
    #[error("the gateway lost its place in the feed")]
    FeedLost,
    #[error("the gateway could not get an answer or a stream's history")]
    Stuck,
    #[error("the gateway is far behind the last block that the client has seen")]
    Behind,
    #[error("the gateway is stopping")]
    Stopping,
    #[error(
        "the client has seen an abandoned history: the venue was restored or put back, and is in {0}"
    )]
    /// The client has seen blocks that were taken back. The venue is now in this timeline.
    Abandoned(crate::HistoryId),
    #[error("the account has handed over a program that this connection could read")]
    HandedOver,
}

impl Goodbye {
    /// Whether connecting again with the same key and cursor may help.
    pub fn is_transient(&self) -> bool {
        use Goodbye::*;
        matches!(
            self,
            LogonTimeout
                | SlowReader
                | Overloaded
                | NoMajority
                | FeedLost
                | Stuck
                | Behind
                | Stopping
                | HandedOver
        )
    }
}

/// The cluster as one gateway sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ClusterStatus {
    /// The replica that takes requests.
    pub leader: Option<NodeId>,
    /// How long a message of the gateway takes to that replica and back.
    pub leader_round_trip_ms: u64,
    /// The last block that the gateway has passed on.
    pub head: Option<BlockHead>,
    /// The replicas whose feeds the gateway takes.
    pub feeds: Vec<NodeId>,
    /// Every configured replica, with its recent status if it is reachable.
    pub replicas: Vec<(NodeId, Option<ReplicaStatus>)>,
    /// Names the gateway's binary.
    pub build: String,
    /// The newest rules that the gateway supports.
    pub newest_rules: crate::Rules,
    /// The oldest rules under which it takes requests.
    pub oldest_rules: crate::Rules,
    /// The rules in force.
    pub rules: crate::Rules,
    /// The time since it passed on `head`, or else since it started.
    pub head_age_ms: u64,
    /// The gateway's open connections.
    pub connections: u64,
    /// The gateway's own, as in [`ReplicaStatus::loads`].
    pub loads: Vec<(String, u8)>,
}

impl ClusterStatus {
    /// How far `head` is behind the last block that enough replicas have executed to vouch for it.
    pub fn behind(&self) -> crate::Millis {
        let heard = self.replicas.iter().filter_map(|(_, status)| status.as_ref());
        let mut executed = Vec::from_iter(heard.map(|it| it.pulse.executed.number.0));
        executed.sort_unstable();
        let vouched = executed.into_iter().nth_back(usize::from(self.replicas.len() > 1));
        let blocks = vouched.zip(self.head).map(|(it, head)| it.saturating_sub(head.id.number.0));
        crate::Millis(blocks.unwrap_or(0) * crate::BLOCK_MS)
    }
}

/// Takes the first frame off `bytes` once all of it has arrived, and returns its body.
pub fn take_frame<'a>(bytes: &mut &'a [u8], max: usize) -> Result<Option<&'a [u8]>, FrameTooLong> {
    let body = frame::first(bytes, max)?;
    *bytes = &bytes[body.map_or(0, |body| frame::HEADER_BYTES + body.len())..];
    Ok(body)
}

/// The start of a frame whose end has not arrived. It holds no memory between whole frames.
#[derive(Debug, Default)]
pub struct PartialFrame(Vec<u8>);

impl PartialFrame {
    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        self.0.capacity()
    }

    /// Shows `consume` what was kept followed by `bytes`, and keeps what it leaves in the slice.
    pub fn feed<R>(&mut self, mut bytes: &[u8], consume: impl FnOnce(&mut &[u8]) -> R) -> R {
        if self.0.is_empty() {
            let result = consume(&mut bytes);
            self.0.extend_from_slice(bytes);
            return result;
        }
        self.0.extend_from_slice(bytes);
        let mut rest = &self.0[..];
        let result = consume(&mut rest);
        if rest.len() < self.0.len() {
            self.0 = rest.to_vec();
        }
        result
    }
}
