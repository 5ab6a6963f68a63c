//! The client's protocol logic, without sockets or clocks: bytes in, notices and bytes out.
//!
//! A session outlives its connections. After each logon it sends every unanswered request again,
//! in order and marked as a resend, and resumes every stream from its cursor. It checks that
//! streams have no gap or repeat. Queries and controls are not repeated.

use ed25519_dalek::{Signer, SigningKey};
use kestrel_types::{client_wire::*, codec, node_wire::ControlReply, *};
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// The position of [`ToGateway::Request`] in its enum.
const REQUEST_TAG: u8 = 1;

/// An account and one of its keys.
#[derive(Clone, Debug)]
pub struct Identity {
    /// The account.
    pub account: AccountId,
    /// The key.
    pub key: SigningKey,
}

/// Something that the gateway said. `T` is the tag given to [`Session::submit`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum Notice<T> {
    /// The logon succeeded.
    Ready(Option<KeyInfo>),
    /// A followed stream's next item. If it is the update that acknowledges one of this session's
    /// requests, `answers` has that request's number and tag.
    Item { head: BlockHead, item: StreamItem, answers: Option<(u64, T)> },
    /// A followed market's next trades. Only [`Session::receive_runs`] reports them so.
    Trades { head: BlockHead, run: TradeRun },
    /// A request is acknowledged by an update outside what the session follows.
    Answered { seq: u64, tag: T, head: BlockHead, update: Update },
    /// A request will never run.
    Refused { seq: u64, tag: T, why: Refusal },
    /// A request is in doubt. If `tag` is given back, that is final; otherwise an answer follows.
    InDoubt { seq: u64, tag: Option<T>, why: Doubt },
    /// A stream is followed from `after`. Repeated after each logon.
    Subscribed { stream: Stream, after: u64 },
    /// A stream is still catching up, so its silence is no quiet market. Repeated about every 10 s.
    Behind(Stream),
    /// A book's levels, from which its deltas go on.
    Snapshot { head: BlockHead, book: BookLevels },
    /// A stream is no longer followed.
    Ended { stream: Stream, why: ReadError },
    /// A watch's next item. Each connection begins with a snapshot.
    Watched { head: BlockHead, item: Watched },
    /// A block has closed.
    Closed(BlockHead),
    /// Answers a query.
    Reply { id: u64, result: Box<Result<(BlockHead, Reply), ReadError>> },
    /// Answers a control.
    Controlled { id: u64, result: Result<ControlReply, String> },
    /// Answers a request for the cluster's status.
    Status { id: u64, status: ClusterStatus },
    /// Answers a ping.
    Pong { serving: bool },
}

/// Why a connection must be dropped.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum SessionError {
    #[error(transparent)]
    Bye(#[from] Goodbye),
    #[error("the gateway sent a {0}")]
    Malformed(#[from] codec::Malformed),
    #[error("the gateway sent too much: {0}")]
    FrameTooLong(#[from] frame::FrameTooLong),
    #[error("the gateway sent item {got} of {stream:?} after item {after}")]
    Gap { stream: Stream, after: u64, got: u64 },
}

#[derive(Debug)]
struct Unanswered<T> {
    seq: u64,
    tag: T,
    /// Whether it may have run under the session's present id.
    sent: bool,
    /// Whether it has been sent more than once under that id.
    resent: bool,
    /// The encoded expiry and operations.
    body: SmallVec<[u8; 32]>,
}

/// One ordered run of requests, and the streams followed beside it.
///
/// Connect, pass what arrives to [`Session::receive`], and write [`Session::output`]. Call
/// [`Session::disconnected`] when the connection ends or `receive` fails.
#[derive(Debug)]
pub struct Session<T = ()> {
    identity: Option<Box<Identity>>,
    id: SessionId,
    /// Known once the logon on the current connection has succeeded.
    welcome: Option<Option<KeyId>>,
    next_seq: u64,
    /// Set if new requests wait for a new id.
    is_retiring: bool,
    /// From this number on, a request that a forgotten id shut out waits for the next id.
    carries_from: u64,
    /// Whether it gets every update of its account.
    follows_account: bool,
    /// The highest request that has run, or is in doubt for good. No lower one may run after it.
    last_run: u64,
    /// By number. Refusals overtake the answers to earlier requests, so any of them may go next.
    unanswered: BTreeMap<u64, Unanswered<T>>,
    updates: Updates,
    cursors: BTreeMap<Stream, Option<u64>>,
    /// Those of them that this connection's gateway has confirmed.
    confirmed: BTreeSet<Stream>,
    /// The pings of this connection that have no answer yet, and the stream that each one ends.
    /// Until then, what comes of that stream is of a subscription that was given up.
    pings: VecDeque<Option<Stream>>,
    /// Each with whether this connection has brought its snapshot.
    watches: BTreeMap<Watch, bool>,
    watches_blocks: bool,
    marker: BlockHead,
    /// The time of the block that the last welcome came with. Older ones may follow it.
    welcomed_at: Millis,
    seen: BlockHead,
    /// The history that `seen` is of.
    history: HistoryId,
    input: PartialFrame,
    output: Vec<u8>,
}

impl<T> Session<T> {
    /// A session that acts for an account. `id` must be above those that the key used long ago,
    /// and not in use: see [`RequestId`].
    pub fn new(identity: Identity, id: SessionId, updates: Updates) -> Self {
        Self { identity: Some(Box::new(identity)), id, updates, ..Self::guest() }
    }

    /// A session that only reads what is public.
    pub fn guest() -> Self {
        Self {
            identity: None,
            id: SessionId(0),
            welcome: None,
            next_seq: 1,
            is_retiring: false,
            carries_from: u64::MAX,
            follows_account: false,
            last_run: 0,
            unanswered: BTreeMap::new(),
            updates: Updates::AnswersOnly,
            cursors: BTreeMap::new(),
            confirmed: BTreeSet::new(),
            pings: VecDeque::new(),
            watches: BTreeMap::new(),
            watches_blocks: false,
            marker: BlockHead::default(),
            welcomed_at: Millis::ZERO,
            seen: BlockHead::default(),
            history: HistoryId::ORIGINAL,
            input: PartialFrame::default(),
            output: Vec::new(),
        }
    }

    /// One that logs on as this does, and follows nothing. It must send no request.
    pub(crate) fn twin(&self) -> Session {
        Session { identity: self.identity.clone(), id: self.id, ..Session::guest() }
    }

    /// The account that it acts for, unless it is a guest's.
    pub fn account(&self) -> Option<AccountId> {
        self.identity.as_ref().map(|identity| identity.account)
    }

    /// The session's id.
    pub fn id(&self) -> SessionId {
        self.id
    }

    /// Whether the current connection is logged on.
    pub fn is_ready(&self) -> bool {
        self.welcome.is_some()
    }

    /// The last block that the session has heard of. A query as of it shows all that it was told.
    pub fn seen(&self) -> BlockId {
        self.seen.id
    }

    /// The requests without a final answer, oldest first.
    pub fn unanswered(&self) -> impl ExactSizeIterator<Item = (u64, &T)> {
        self.unanswered.values().map(|request| (request.seq, &request.tag))
    }

    /// The bytes to write to the connection.
    pub fn output(&self) -> &[u8] {
        &self.output
    }

    /// Drops the first `count` bytes of the output.
    pub fn wrote(&mut self, count: usize) {
        self.output.drain(..count);
    }

    /// Forgets the connection. Requests made from now on wait for the next logon.
    pub fn disconnected(&mut self) {
        self.welcome = None;
        self.input = PartialFrame::default();
        self.output.clear();
        self.pings.clear();
        self.confirmed.clear();
    }

    /// Forgets which blocks it has heard of, so that only its cursors are judged from now on. False if the
    /// venue's history is still the one that it knew, in which a lost cursor looks like a good one.
    pub(crate) fn forget_blocks(&mut self, history: HistoryId) -> bool {
        let is_new = history != self.history;
        if is_new {
            (self.seen, self.history) = Default::default();
        }
        is_new
    }

    /// Sends nothing new under this id, because the venue has forgotten it.
    pub(crate) fn retire(&mut self) {
        self.is_retiring = true;
    }

    /// Keeps the requests from this number on for its next id, if they can never run under this one.
    pub(crate) fn carry_from(&mut self, seq: u64) {
        self.carries_from = seq;
    }

    /// Whether it is retiring, and all that it sent under its id is settled.
    pub(crate) fn has_retired(&self) -> bool {
        self.is_retiring && self.unanswered.values().all(|request| !request.sent)
    }

    /// Whether a later request has run, or may have. That explains a refusal as superseded, which
    /// is then no sign of a forgotten id. A needless change of id would leave a lease to run out.
    pub(crate) fn is_overtaken(&self, seq: u64) -> bool {
        seq < self.last_run
    }

    /// Takes back a request that was kept for the next id, and that a later one has overtaken.
    pub(crate) fn take_overtaken(&mut self) -> Option<T> {
        let (&oldest, _) = self.unanswered.range(..self.last_run).next()?;
        self.withdraw(oldest)
    }

    /// Goes on under a new id from the next connection.
    pub(crate) fn renew(&mut self, id: SessionId) {
        assert!(
            self.unanswered.values().all(|request| !request.sent),
            "a resend keeps its identity"
        );
        (self.id, self.is_retiring) = (id, false);
        self.disconnected();
    }

    /// Sends a request now or after the next logon, and returns its number. The caller keeps it
    /// within [`CLIENT_FRAME_BYTES_MAX`]. One that the gateway's release does not know is not sent,
    /// and the next [`Session::receive`] says so.
    pub fn submit(&mut self, ops: &[Op], expires: Option<Millis>, tag: T) -> u64 {
        let seq = self.next_seq;
        self.next_seq += 1;
        let at = self.output.len();
        codec::encode_into(&(expires, ops), &mut self.output);
        let body = SmallVec::from_slice(&self.output[at..]);
        self.output.truncate(at);
        let mut request = Unanswered { seq, tag, sent: false, resent: false, body };
        if self.is_ready() && !self.is_retiring {
            request.send(&mut self.output);
        }
        self.unanswered.insert(seq, request);
        seq
    }

    /// Makes the session's first request one that an earlier process may have sent.
    pub(crate) fn resend_first(&mut self, ops: &[Op], expires: Option<Millis>, tag: T) {
        assert!(self.next_seq == 1 && !self.is_ready(), "the session is unused");
        let seq = self.submit(ops, expires, tag);
        self.unanswered.get_mut(&seq).expect("it was just added").sent = true;
    }

    /// The venue's time at the last logon with a key.
    pub(crate) fn welcomed_at(&self) -> Millis {
        self.welcomed_at
    }

    /// Takes back a request that cannot have run, so that it never will.
    pub fn withdraw(&mut self, seq: u64) -> Option<T> {
        if self.unanswered.get(&seq)?.sent { None } else { self.settle(seq) }
    }

    /// Follows a stream from a cursor, or from now on, across connections.
    pub fn subscribe(&mut self, stream: Stream, after: Option<u64>) {
        self.cursors.insert(stream, after);
        self.confirmed.remove(&stream);
        self.send(&ToGateway::Subscribe { stream, after });
    }

    /// Stops following a stream.
    pub fn unsubscribe(&mut self, stream: Stream) {
        self.send(&ToGateway::Unsubscribe(stream));
        if self.cursors.remove(&stream).is_some() && self.is_ready() {
            frame::put(&ToGateway::Ping, &mut self.output);
            self.pings.push_back(Some(stream));
        }
    }

    /// Starts or ends a watch, across connections.
    pub fn watch(&mut self, watch: Watch, on: bool) {
        if self.watches.contains_key(&watch) != on {
            _ = if on { self.watches.insert(watch, false) } else { self.watches.remove(&watch) };
            self.send(&ToGateway::Watch { watch, on });
        }
    }

    /// Turns [`Notice::Closed`] on or off, across connections.
    pub fn watch_blocks(&mut self, on: bool) {
        self.watches_blocks = on;
        self.send(&ToGateway::WatchBlocks(on));
    }

    /// Stops waiting for the oldest request, whatever becomes of it.
    pub(crate) fn abandon(&mut self) -> Option<T> {
        self.unanswered.pop_first().map(|(_, request)| request.tag)
    }

    /// Sends a query, a control, a status request or a ping, if the session is ready.
    pub fn send(&mut self, message: &ToGateway) {
        if self.is_ready() {
            frame::put(message, &mut self.output);
            self.pings.extend(matches!(message, ToGateway::Ping).then_some(None));
        }
    }

    /// Takes bytes from the connection, and reports each message that they complete.
    pub fn receive(
        &mut self,
        bytes: &[u8],
        mut notify: impl FnMut(Notice<T>),
    ) -> Result<(), SessionError> {
        self.consume(bytes, |notice| {
            let Notice::Trades { head, run } = notice else {
                notify(notice);
                return Ok(());
            };
            for trade in run.trades()? {
                notify(Notice::Item { head, item: StreamItem::Trade(trade), answers: None });
            }
            Ok(())
        })
    }

    /// Like [`Session::receive`], but leaves runs of trades for the caller to decode or pass on.
    pub fn receive_runs(
        &mut self,
        bytes: &[u8],
        mut notify: impl FnMut(Notice<T>),
    ) -> Result<(), SessionError> {
        self.consume(bytes, |notice| {
            notify(notice);
            Ok(())
        })
    }

    fn consume(
        &mut self,
        bytes: &[u8],
        mut notify: impl FnMut(Notice<T>) -> Result<(), SessionError>,
    ) -> Result<(), SessionError> {
        let mut input = std::mem::take(&mut self.input);
        let result = input.feed(bytes, |rest| {
            while let Some(body) = take_frame(rest, GATEWAY_FRAME_BYTES_MAX)? {
                if let Some(notice) = self.handle(codec::decode(body)?)? {
                    notify(notice)?;
                }
            }
            Ok::<_, SessionError>(())
        });
        self.input = input;
        result
    }

    fn handle(&mut self, message: FromGateway) -> Result<Option<Notice<T>>, SessionError> {
        let head = self.marker;
        if let FromGateway::InDoubt { seq, why: Doubt::TooOld } = message
            && self.would_have_heard(seq)
        {
            return self.handle(FromGateway::Refused { seq, why: Refusal::Superseded });
        }
        let block = match &message {
            FromGateway::Block(head) | FromGateway::Closed(head) => Some(*head),
            FromGateway::Reply { result, .. } => (**result).as_ref().ok().map(|it| it.0),
            _ => None,
        };
        self.seen = block.filter(|it| it.id > self.seen.id).unwrap_or(self.seen);
        Ok(match message {
            FromGateway::Hello { version: GREETING_VERSION, challenge } => {
                self.log_on(&challenge);
                None
            }
            FromGateway::Hello { version, .. } => return Err(Goodbye::Version(version).into()),
            FromGateway::History(history) => {
                // What it had sent may have run in the history that was abandoned.
                if self.seen.id != BlockId::default() {
                    let sent = self.unanswered.values().rfind(|request| request.sent);
                    self.carries_from = self.carries_from.max(sent.map_or(0, |it| it.seq + 1));
                }
                self.history = history;
                None
            }
            FromGateway::Bye(why) => return Err(why.into()),
            FromGateway::Welcome(key) => {
                self.resume(key);
                Some(Notice::Ready(key))
            }
            FromGateway::Block(head) => {
                self.marker = head;
                None
            }
            FromGateway::Item(item) => self.advance(item.place(), 1)?.then(|| {
                let answers = match &item {
                    StreamItem::Update(update) => self.settle_by(update),
                    _ => None,
                };
                Notice::Item { head, item, answers }
            }),
            FromGateway::Trades(run) => self
                .advance((Stream::Trades(run.market), run.first.0), run.count)?
                .then_some(Notice::Trades { head, run }),
            FromGateway::Answered(update) => self
                .settle_by(&update)
                .map(|(seq, tag)| Notice::Answered { seq, tag, head, update }),
            FromGateway::Refused { seq, why: Refusal::Superseded }
                if seq >= self.carries_from && !self.is_overtaken(seq) =>
            {
                if let Some(request) = self.unanswered.get_mut(&seq) {
                    (request.sent, self.is_retiring) = (false, true);
                }
                None
            }
            FromGateway::Refused { seq, why } => {
                self.settle(seq).map(|tag| Notice::Refused { seq, tag, why })
            }
            FromGateway::InDoubt { seq, why: why @ (Doubt::TooOld | Doubt::RulesNotActive) } => {
                self.last_run = self.last_run.max(seq);
                self.settle(seq).map(|tag| Notice::InDoubt { seq, tag: Some(tag), why })
            }
            FromGateway::InDoubt { seq, why } => Some(Notice::InDoubt { seq, tag: None, why }),
            FromGateway::Subscribed { stream, .. } | FromGateway::Ended { stream, .. }
                if self.is_leaving(stream) =>
            {
                None
            }
            FromGateway::Snapshot(book) if self.is_leaving(Stream::Book(book.market)) => None,
            FromGateway::Subscribed { stream, after } if self.stands_at(stream, after) => {
                Some(Notice::Behind(stream))
            }
            FromGateway::Subscribed { stream, after } => self.cursors.get_mut(&stream).map(|at| {
                self.confirmed.insert(stream);
                at.get_or_insert(after);
                Notice::Subscribed { stream, after }
            }),
            FromGateway::Snapshot(book) => Some(Notice::Snapshot { head, book }),
            FromGateway::Ended { stream, why } => {
                self.cursors.remove(&stream);
                Some(Notice::Ended { stream, why })
            }
            FromGateway::Watched(item) => {
                self.is_awaited(&item).then_some(Notice::Watched { head, item })
            }
            FromGateway::Closed(head) => Some(Notice::Closed(head)),
            FromGateway::Reply { id, result } => Some(Notice::Reply { id, result }),
            FromGateway::Controlled { id, result } => Some(Notice::Controlled { id, result }),
            FromGateway::Status { id, status } => Some(Notice::Status { id, status }),
            FromGateway::Pong { serving } => {
                self.pings.pop_front();
                Some(Notice::Pong { serving })
            }
        })
    }

    /// Whether a request's answer could not have passed unseen, so that the archive need not tell.
    /// That holds only for an id that this session has drawn itself.
    fn would_have_heard(&self, seq: u64) -> bool {
        let is_watched = |request: &Unanswered<T>| self.follows_account || !request.resent;
        self.carries_from != u64::MAX && self.unanswered.get(&seq).is_some_and(is_watched)
    }

    fn log_on(&mut self, challenge: &[u8; 32]) {
        let credentials = self.identity.as_ref().map(|identity| {
            let signature = identity.key.sign(&logon_text(challenge, identity.account, self.id));
            Box::new(Credentials {
                account: identity.account,
                key: identity.key.verifying_key().to_bytes(),
                session: self.id,
                signature: [*signature.r_bytes(), *signature.s_bytes()],
                updates: self.updates,
            })
        });
        if self.history != HistoryId::ORIGINAL {
            frame::put(&ToGateway::History(self.history), &mut self.output);
        }
        let (version, BlockHead { id: seen, time, .. }) = (CLIENT_PROTOCOL_NEWEST, self.seen);
        let seen_at = (seen != BlockId::default()).then_some(time);
        frame::put(&ToGateway::Logon { version, seen, credentials, seen_at }, &mut self.output);
    }

    fn resume(&mut self, key: Option<KeyInfo>) {
        (self.welcome, self.welcomed_at) = (Some(key.map(|key| key.id)), self.marker.time);
        if let (Some(key), Updates::FromNow) = (key, self.updates) {
            self.updates = Updates::After(key.last_update);
            self.follows_account = key.role.reads(key.account, key.account);
        }
        for request in self.unanswered.values_mut().filter(|it| it.sent || !self.is_retiring) {
            request.send(&mut self.output);
        }
        for (&stream, &after) in &self.cursors {
            frame::put(&ToGateway::Subscribe { stream, after }, &mut self.output);
        }
        for (&watch, has_snapshot) in &mut self.watches {
            *has_snapshot = false;
            frame::put(&ToGateway::Watch { watch, on: true }, &mut self.output);
        }
        if self.watches_blocks {
            self.send(&ToGateway::WatchBlocks(true));
        }
    }

    /// False for what was under way when a watch was given up.
    fn is_awaited(&mut self, item: &Watched) -> bool {
        if let Watched::Ended { watch, .. } = item {
            return self.watches.remove(watch).is_some();
        }
        self.watches.get_mut(&item.watch()).is_some_and(|has_snapshot| {
            *has_snapshot |= item.is_snapshot();
            *has_snapshot
        })
    }

    /// Whether this connection already follows a stream, and has come to this cursor.
    fn stands_at(&self, stream: Stream, cursor: u64) -> bool {
        let is_own = self.identity.as_ref().is_some_and(|it| stream == Stream::Account(it.account));
        is_own && self.updates == Updates::After(UpdateSeq(cursor))
            || self.confirmed.contains(&stream) && self.cursors.get(&stream) == Some(&Some(cursor))
    }

    fn is_leaving(&self, stream: Stream) -> bool {
        self.pings.contains(&Some(stream))
    }

    /// Moves a cursor past some items. False if they were under way when their stream was given up.
    fn advance(&mut self, (stream, got): (Stream, u64), count: u32) -> Result<bool, SessionError> {
        let is_leaving = self.is_leaving(stream);
        let cursor = match (&mut self.updates, &self.identity) {
            (Updates::After(seq), Some(own)) if stream == Stream::Account(own.account) => {
                &mut seq.0
            }
            _ => match self.cursors.get_mut(&stream) {
                Some(Some(cursor)) if !is_leaving => cursor,
                _ => return Ok(false),
            },
        };
        if !follows(*cursor, got) {
            return Err(SessionError::Gap { stream, after: *cursor, got });
        }
        *cursor = (got - 1).saturating_add(count.into());
        Ok(true)
    }

    fn settle_by(&mut self, update: &Update) -> Option<(u64, T)> {
        let id = update.head.answer?.id;
        let ours = self.identity.as_ref()?.account == update.head.account
            && self.welcome == Some(Some(id.key))
            && id.session == self.id;
        let tag = if ours { self.settle(id.seq)? } else { return None };
        self.last_run = self.last_run.max(id.seq);
        Some((id.seq, tag))
    }

    fn settle(&mut self, seq: u64) -> Option<T> {
        self.unanswered.remove(&seq).map(|request| request.tag)
    }
}

impl<T> Unanswered<T> {
    fn send(&mut self, output: &mut Vec<u8>) {
        frame::put_with(output, |out| {
            codec::encode_into(&(REQUEST_TAG, self.seq, self.sent), out);
            out.extend_from_slice(&self.body);
        });
        (self.resent, self.sent) = (self.sent, true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MARKET: MarketId = MarketId(3);
    const STREAM: Stream = Stream::Trades(MARKET);

    /// The numbers and sizes that a follower at trade 4 gets from runs of these firsts and counts.
    /// Each run has the terms of two trades.
    fn follow(runs: &[(u64, u32)]) -> Result<Vec<(u64, u64)>, SessionError> {
        let (mut session, mut bytes, mut got) = (Session::<()>::guest(), Vec::new(), Vec::new());
        session.subscribe(STREAM, Some(4));
        for &(first, count) in runs {
            let terms = codec::encode(&[1, 2].map(|lots| (Ticks(900), Lots(lots), Side::Sell)));
            let run =
                TradeRun { market: MARKET, first: TradeSeq(first), count, terms: terms.into() };
            frame::put(&FromGateway::Trades(run), &mut bytes);
        }
        session.receive(&bytes, |notice| match notice {
            Notice::Item { item: StreamItem::Trade(it), .. } => got.push((it.seq.0, it.lots.0)),
            other => panic!("{other:?} is not a trade"),
        })?;
        Ok(got)
    }

    #[test]
    fn a_request_whose_answer_would_have_been_seen_is_no_doubt_when_the_archive_cannot_tell() {
        for (role, reconnects, goes_on) in
            [(Role::Owner, true, true), (Role::Oracle, false, true), (Role::Oracle, true, false)]
        {
            let (account, key) = (AccountId(0), SigningKey::from_bytes(&[1; 32]));
            let mut session =
                Session::new(Identity { account, key }, SessionId(1), Updates::FromNow);
            let hear = |session: &mut Session, message| {
                let mut bytes = Vec::new();
                frame::put(&message, &mut bytes);
                session.receive(&bytes, drop).unwrap();
            };
            let (id, session_floor, last_update) = (KeyId(0), SessionId(0), UpdateSeq(9));
            let key = Some(KeyInfo { account, id, role, session_floor, last_update });
            session.carry_from(1);
            hear(&mut session, FromGateway::Welcome(key));
            let seq = session.submit(&[Op::SetPrices(Vec::new())], None, ());
            if reconnects {
                session.disconnected();
                hear(&mut session, FromGateway::Welcome(key));
            }
            hear(&mut session, FromGateway::InDoubt { seq, why: Doubt::TooOld });
            assert_eq!(session.withdraw(seq).is_some(), goes_on, "{role:?}");
        }
    }

    #[test]
    fn a_request_from_before_a_restore_is_not_sent_again_as_a_new_one() {
        let (account, key) = (AccountId(1), SigningKey::from_bytes(&[1; 32]));
        let mut session = Session::new(Identity { account, key }, SessionId(1), Updates::FromNow);
        let (id, session_floor, last_update) = (KeyId(0), SessionId(0), UpdateSeq(9));
        let key = Some(KeyInfo { account, id, role: Role::Owner, session_floor, last_update });
        let head = BlockHead { id: BlockId::FIRST, ..BlockHead::default() };
        session.carry_from(1);
        session.handle(FromGateway::Block(head)).unwrap();
        session.handle(FromGateway::Welcome(key)).unwrap();
        let old = session.submit(&[], None, ());
        session.disconnected();
        session.handle(FromGateway::History(HistoryId::above(0))).unwrap();
        session.handle(FromGateway::Welcome(key)).unwrap();
        let new = session.submit(&[], None, ());
        let is_refused = |seq| {
            session
                .handle(FromGateway::Refused { seq, why: Refusal::Superseded })
                .unwrap()
                .is_some()
        };
        assert_eq!([old, new].map(is_refused), [true, false]);
    }

    #[test]
    fn what_was_under_way_of_an_earlier_subscription_is_no_gap() {
        let (mut session, mut got) = (Session::<()>::guest(), Vec::new());
        let mut hear = |session: &mut Session, messages: &[FromGateway]| {
            let mut bytes = Vec::new();
            messages.iter().for_each(|it| frame::put(it, &mut bytes));
            session.receive(&bytes, |notice| {
                if let Notice::Item { item, .. } = notice {
                    got.push(item.place().1);
                }
            })
        };
        let from = |after| {
            let terms = codec::encode(&[(Ticks(900), Lots(1), Side::Sell)]).into();
            let run = TradeRun { market: MARKET, first: TradeSeq(after + 1), count: 1, terms };
            [FromGateway::Subscribed { stream: STREAM, after }, FromGateway::Trades(run)]
        };
        hear(&mut session, &[FromGateway::Welcome(None)]).unwrap();
        session.subscribe(STREAM, None);
        session.unsubscribe(STREAM);
        session.subscribe(STREAM, None);
        hear(&mut session, &from(4)).unwrap();
        hear(&mut session, &[FromGateway::Pong { serving: true }]).unwrap();
        hear(&mut session, &from(9)).unwrap();
        assert_eq!(got, [10]);
    }

    #[test]
    fn runs_become_numbered_trades() {
        assert_eq!(follow(&[(5, 2), (7, 2)]), Ok(vec![(5, 1), (6, 2), (7, 1), (8, 2)]));
    }

    #[test]
    fn a_run_that_skips_repeats_or_miscounts_is_an_error() {
        for got in [6, 8] {
            let gap = SessionError::Gap { stream: STREAM, after: 6, got };
            assert_eq!(follow(&[(5, 2), (got, 2)]), Err(gap));
        }
        for count in [1, 3, u32::MAX] {
            assert!(matches!(follow(&[(5, count)]), Err(SessionError::Malformed(_))));
        }
    }
}
