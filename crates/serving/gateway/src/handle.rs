//! The gateway as other parts of its process use it.

use crate::codec::{Arrival, Codec, Wakers};
use crate::inbox::{Inbox, Input};
use crate::locals::{LocalInput, Output};
use crate::pipe::{Frames, Pipe};
use crate::shared::Shared;
use kestrel_client::{Ack, ClientError};
use kestrel_gateway_core::{Party, Stats};
use kestrel_net::ClusterConfig;
use kestrel_net::rustls::{ServerConfig, ServerConnection};
use kestrel_types::{client_wire::*, *};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{sync::Arc, time::Duration};
use tokio::sync::{broadcast, oneshot, watch};
use tokio::time::timeout;

/// How long a request or a subscription's start is waited for.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(10);
/// Writes that a connection's reader may fall behind by before they count as its backlog.
const WRITES_QUEUED: usize = 2;
/// What a native frame has before a request's expiry, so that both have the same limit.
const REQUEST_HEAD_BYTES: usize = 3;
/// Room for an encoded order with a tag.
const OP_BYTES: usize = 48;

type Result<T> = std::result::Result<T, ClientError>;

/// Submits and reads through the same logic as native clients.
///
/// It may read everything: whoever holds it decides what its own users may see.
#[derive(Clone)]
pub struct Handle {
    shared: Arc<Shared>,
    /// Those of all loops. The last has no sockets.
    inboxes: Arc<[Arc<Inbox>]>,
    /// The one that it goes through.
    own: usize,
    pub(crate) tls: Arc<ServerConfig>,
}

impl Handle {
    pub(crate) fn new(
        shared: Arc<Shared>,
        inboxes: Arc<[Arc<Inbox>]>,
        tls: Arc<ServerConfig>,
    ) -> Self {
        Self { shared, own: inboxes.len() - 1, inboxes, tls }
    }

    /// Hands an HTTP connection over to a poll loop. Its codec is given a handle to that loop's shard, which
    /// stays good after the socket has closed, and the bytes that followed the request.
    pub fn adopt(
        &self,
        connection: hyper::upgrade::Upgraded,
        codec: impl FnOnce(Self, Wakers, Vec<u8>) -> Box<dyn Codec> + Send + 'static,
    ) {
        let Some((tcp, tls, early)) = crate::http::take_apart(connection) else { return };
        self.adopt_socket(tcp, tls, |handle, wakers| codec(handle, wakers, early));
    }

    pub(crate) fn adopt_socket(
        &self,
        tcp: std::net::TcpStream,
        tls: Option<ServerConnection>,
        codec: impl FnOnce(Self, Wakers) -> Box<dyn Codec> + Send + 'static,
    ) {
        static ADOPTED: AtomicUsize = AtomicUsize::new(0);
        let own = ADOPTED.fetch_add(1, Relaxed) % (self.inboxes.len() - 1);
        let handle = Self { own, ..self.clone() };
        let codec = Box::new(|wakers| codec(handle, wakers));
        self.inboxes[own].send(Input::Coded(Arrival { tcp, tls, codec }.into()));
    }

    pub(crate) fn send(&self, input: LocalInput) {
        self.inboxes[self.own].send(Input::Local(input));
    }

    /// This gateway's number.
    pub fn id(&self) -> u32 {
        self.shared.id
    }

    /// The cluster file, as it was at the start.
    pub fn config(&self) -> &ClusterConfig {
        &self.shared.config
    }

    /// The cluster as this gateway sees it.
    pub fn status(&self) -> ClusterStatus {
        self.shared.status.lock().clone()
    }

    /// The last block that this gateway has passed on.
    pub fn head(&self) -> Option<BlockHead> {
        self.shared.status.lock().head
    }

    /// How far that is behind the venue.
    pub fn behind(&self) -> Duration {
        Duration::from_millis(self.shared.status.lock().behind().0)
    }

    /// Whether the loops that serve sockets are so busy that what can wait should.
    pub fn is_pressed(&self) -> bool {
        self.shared.pressure.is_on(self.shared.now(), self.inboxes.len() - 1)
    }

    /// The time at which a recent block's requests ran, which is that of the block before.
    pub fn time_of_requests_in(&self, block: BlockHead) -> Option<Millis> {
        let recent = self.shared.recent_blocks.lock();
        let before = recent.iter().find(|it| it.id < block.id)?;
        // After a step back, only the next block tells.
        Some(before.time).filter(|time| *time <= block.time)
    }

    /// Tells of a planned stop, which waits some seconds for it to be dropped.
    pub fn stop_notice(&self) -> StopNotice {
        StopNotice(self.shared.stop.subscribe())
    }

    /// The rules in force, as far as this gateway has heard.
    pub fn rules(&self) -> Rules {
        self.shared.status.lock().rules
    }

    /// The history that the gateway serves, once it has a head.
    pub fn history(&self) -> kestrel_types::HistoryId {
        crate::history::served()
    }

    /// Counters and latencies since the start, up to a quarter of a second old.
    pub fn stats(&self) -> Stats {
        self.shared.stats.lock().0.clone()
    }

    /// The heads of blocks as they close.
    pub fn blocks(&self) -> broadcast::Receiver<BlockHead> {
        self.shared.blocks.subscribe()
    }

    /// Runs a request for a key that the caller has authenticated. One with the same identity as
    /// an earlier one gets that one's answer.
    ///
    /// It is sent by the call itself, so requests keep the order of their calls. A refusal for
    /// overload or for want of a majority speaks only of this attempt.
    pub fn submit(
        &self,
        key: KeyInfo,
        session: SessionId,
        seq: u64,
        expires: Option<Millis>,
        ops: Arc<[Op]>,
    ) -> impl Future<Output = Result<Ack>> + use<> {
        let mut body = Vec::with_capacity(OP_BYTES * ops.len());
        codec::encode_into(&(expires, &*ops), &mut body);
        let answered = (REQUEST_HEAD_BYTES + body.len() <= CLIENT_FRAME_BYTES_MAX).then(|| {
            let (answer, answered) = oneshot::channel();
            self.send(LocalInput::Request { id: (key, session, seq), ops, body, answer });
            answered
        });
        async move {
            let answered = answered.ok_or(ClientError::Refused(Refusal::TooLarge))?;
            let mut frames = Frames::of(answered.await.unwrap_or_default());
            match frames.next() {
                Some(Ok(FromGateway::Answered(update))) => Ok(Ack { head: frames.marker, update }),
                Some(Ok(FromGateway::Refused { why, .. })) => Err(ClientError::Refused(why)),
                Some(Ok(FromGateway::InDoubt { why, .. })) => Err(ClientError::InDoubt(why)),
                _ => Err(ClientError::InDoubt(Doubt::TimedOut)),
            }
        }
    }

    /// Has a sub-account's further requests draw on its master's share of the window.
    pub fn note_master(&self, account: AccountId, master: AccountId) {
        let note = || Input::Local(LocalInput::SubAccount { account, master });
        self.inboxes.iter().for_each(|inbox| inbox.send(note()));
    }

    /// Asks a question, to be answered as of block `at_least` or later.
    pub async fn query(&self, at_least: BlockId, query: Query) -> QueryResult {
        let message = ToGateway::Query { id: 0, at_least, query: Box::new(query) };
        let (output, replied) = oneshot::channel();
        self.open(&message, Party::VENUE, Output::Once(Some(output)));
        match Frames::of(replied.await.unwrap_or_default()).next() {
            Some(Ok(FromGateway::Reply { result, .. })) => result.map_err(|error| match error {
                ReadError::Query(error) => error,
                _ => QueryError::Rejected(Reject::NotPermitted),
            }),
            Some(Err(Goodbye::Malformed(_))) => Err(QueryError::Rejected(Reject::TooLarge)),
            _ => Err(QueryError::Unavailable),
        }
    }

    /// Follows a stream's items numbered above `after`, or those from now on. What is left unread counts as a party's.
    pub async fn subscribe(
        &self,
        party: Party,
        stream: Stream,
        after: Option<u64>,
    ) -> Result<Subscription> {
        let (inlet, pipe) = Pipe::with_room(WRITES_QUEUED);
        self.open(&ToGateway::Subscribe { stream, after }, party, Output::Stream(inlet));
        let late = |_| ClientError::Read(QueryError::Unavailable.into());
        timeout(TIMEOUT, Subscription::start(pipe)).await.map_err(late)?
    }

    /// Looks up one of an account's live Ed25519 keys.
    pub async fn watch_key(&self, account: AccountId, key: [u8; 32]) -> Result<Option<KeyWatch>> {
        let ((inlet, mut pipe), (life, alive)) =
            (Pipe::with_room(WRITES_QUEUED), watch::channel(()));
        self.send(LocalInput::Watch { account, key, output: Output::Stream(inlet), life });
        match pipe.next().await {
            Ok(FromGateway::Welcome(Some(key))) => {
                Ok(Some(KeyWatch { key, alive, _connection: Arc::new(pipe) }))
            }
            Err(Goodbye::UnknownKey | Goodbye::Revoked) => Ok(None),
            Err(why) => Err(ClientError::Ended(why.into())),
            Ok(_) => Err(ClientError::Unexpected),
        }
    }

    fn open(&self, message: &ToGateway, party: Party, output: Output) {
        let mut frames = Vec::new();
        frame::put(message, &mut frames);
        self.send(LocalInput::Open { frames, party, output });
    }
}

/// See [`Handle::stop_notice`].
pub struct StopNotice(watch::Receiver<bool>);

impl StopNotice {
    /// Whether the gateway is stopping.
    pub fn is_given(&self) -> bool {
        *self.0.borrow()
    }

    /// Waits until it is.
    pub async fn given(mut self) {
        _ = self.0.wait_for(|is_stopping| *is_stopping).await;
    }
}

/// A key that was found live. The gateway watches it for as long as a copy of this exists.
#[derive(Clone)]
pub struct KeyWatch {
    /// The key.
    pub key: KeyInfo,
    alive: watch::Receiver<()>,
    _connection: Arc<Pipe>,
}

impl KeyWatch {
    /// False once the key is revoked, or this gateway could miss that. If it is true after an
    /// account's item or a private reply has come, the key was live at the end of that block.
    pub fn is_live(&self) -> bool {
        self.alive.has_changed().is_ok()
    }

    /// Waits until it is not.
    pub async fn ended(&self) {
        _ = self.alive.clone().changed().await;
    }
}

async fn next_of_stream(pipe: &mut Pipe) -> Result<FromGateway> {
    match pipe.next().await.map_err(|why| ClientError::Ended(why.into()))? {
        FromGateway::Ended { why, .. } => Err(why.into()),
        message => Ok(message),
    }
}

/// One stream's items, in order, with no gap or repeat.
pub struct Subscription {
    pipe: Pipe,
    after: u64,
    snapshot: Option<(BlockHead, StreamItem)>,
    /// The rest of a run of trades.
    trades: std::vec::IntoIter<Trade>,
}

impl Subscription {
    async fn start(mut pipe: Pipe) -> Result<Self> {
        let mut snapshot = None;
        loop {
            match next_of_stream(&mut pipe).await? {
                FromGateway::Snapshot(book) => {
                    snapshot = Some((pipe.marker(), StreamItem::Book(book)))
                }
                FromGateway::Subscribed { after, .. } => {
                    return Ok(Self { pipe, after, snapshot, trades: Default::default() });
                }
                _ => return Err(ClientError::Unexpected),
            }
        }
    }

    /// The number of the last item returned, from which a later subscription can resume.
    pub fn cursor(&self) -> u64 {
        self.after
    }

    /// The next item and its block. A book followed from now on gives its snapshot first.
    ///
    /// It may be cancelled. An error, such as for reading too slowly, is final.
    pub async fn next(&mut self) -> Result<(BlockHead, StreamItem)> {
        if let Some(snapshot) = self.snapshot.take() {
            return Ok(snapshot);
        }
        let item = loop {
            if let Some(trade) = self.trades.next() {
                break StreamItem::Trade(trade);
            }
            match next_of_stream(&mut self.pipe).await? {
                FromGateway::Item(item) => break item,
                FromGateway::Trades(run) => {
                    self.trades = run.trades().expect("a shard writes valid runs").into_iter();
                }
                FromGateway::Subscribed { .. } => {}
                _ => return Err(ClientError::Unexpected),
            }
        };
        self.after = item.place().1;
        Ok((self.pipe.marker(), item))
    }
}
