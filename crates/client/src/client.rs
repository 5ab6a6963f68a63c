//! The handle that users hold.

use crate::driver::{Answer, Command, Driver, End, Waiter};
use crate::venue_clock::{SharedClock, wall_clock};
use crate::{Blocks, ClientError, Identity, Notice, Session, Subscription, Watching, sign_control};
use crate::{gateways::Gateways, link::Link};
use futures_util::{StreamExt, TryStreamExt, stream};
use kestrel_net::{ClusterConfig, KeyFile};
use kestrel_types::node_wire::{Control, ControlReply};
use kestrel_types::{client_wire::*, *};
use std::time::Duration;
use std::{collections::HashMap, ops::Range};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout};

/// Replicas answer between blocks, so pages that are asked for one by one take a block each.
const PAGES_AT_ONCE: usize = 16;
/// Room in a frame for all but a request's operations, or a query.
const ENVELOPE_BYTES: usize = 32;

type Result<T> = std::result::Result<T, ClientError>;

/// A session id from the time in milliseconds, with random low bits against a clash.
pub fn new_session_id() -> SessionId {
    SessionId::at(wall_clock(), rand::random())
}

/// How a [`Client`] connects.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The only gateway to use. By default, any in the cluster file.
    pub gateway: Option<u32>,
    /// How long to wait for a gateway, and for each answer.
    pub timeout: Duration,
}

impl Default for Options {
    fn default() -> Self {
        Self { gateway: None, timeout: Duration::from_secs(10) }
    }
}

/// A request's acknowledgement: it ran in a block that is durable on a majority.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ack {
    /// The block.
    pub head: BlockHead,
    /// Each operation's result and consequences. See [`Update::per_op`].
    pub update: Update,
}

impl Ack {
    /// Fails if its first operation was rejected, or waits for a second key.
    pub fn accepted(self) -> Result<Self> {
        match self.update.events.first() {
            Some(Event::Rejected { reason, .. }) => Err(ClientError::Rejected(*reason)),
            Some(Event::Proposed(proposal)) => Err(ClientError::Proposed(proposal.id)),
            _ => Ok(self),
        }
    }
}

/// A request under way.
pub struct Pending {
    outcomes: mpsc::UnboundedReceiver<Result<Ack>>,
    _client: Client,
}

impl Pending {
    /// The request's answer.
    ///
    /// After the timeout it gives [`ClientError::InDoubt`]. The client goes on resending, so
    /// waiting again gives the true answer whenever the cluster is back, or else
    /// [`ClientError::Ended`].
    pub async fn wait(&mut self) -> Result<Ack> {
        self.outcomes.recv().await.unwrap_or(Err(ClientError::InDoubt(Doubt::TimedOut)))
    }
}

/// A connection to a cluster, which finds a live gateway, reconnects and resends by itself.
///
/// Clones share one session, whose requests run in the order in which they were made. A query
/// shows everything that the client was told before.
#[derive(Clone)]
pub struct Client {
    commands: mpsc::UnboundedSender<Command>,
    gateways: Gateways,
    identity: Option<Identity>,
    key: Option<KeyInfo>,
    first_session: SessionId,
    timeout: Duration,
    clock: SharedClock,
    end: End,
}

impl Client {
    /// Logs on. Without a key, the client can read only what is public.
    pub async fn connect(cluster: &ClusterConfig, key: Option<&KeyFile>) -> anyhow::Result<Self> {
        Self::connect_with(cluster, key, Options::default()).await
    }

    /// Logs on, with options. Errors of the logon itself are [`ClientError`]s.
    pub async fn connect_with(
        cluster: &ClusterConfig,
        key: Option<&KeyFile>,
        options: Options,
    ) -> anyhow::Result<Self> {
        let gateways = Gateways::follow(cluster, options.gateway)?;
        let identity = key.map(|key| Identity { account: key.account, key: key.signing_key() });
        Ok(Self::log_on(gateways, identity, options.timeout).await?)
    }

    /// Another client with the same key and options, and a session of its own.
    pub async fn sibling(&self) -> Result<Self> {
        Self::log_on(self.gateways.clone(), self.identity.clone(), self.timeout).await
    }

    async fn log_on(
        gateways: Gateways,
        identity: Option<Identity>,
        patience: Duration,
    ) -> Result<Self> {
        let mut link = Link::new(gateways.clone(), session(&identity, Updates::FromNow));
        link.session.carry_from(1);
        let key = match timeout(patience, welcome(&mut link)).await {
            Ok(result) => result?,
            Err(_) => return Err(ClientError::Unreachable(link.last_failure)),
        };
        let (first_session, clock) = (link.session.id(), SharedClock::default());
        if key.is_some() {
            clock.see(link.session.welcomed_at(), Instant::now());
        }
        let end = End::default();
        let commands = Driver::start(link, clock.clone(), end.clone());
        Ok(Self { commands, gateways, identity, key, first_session, timeout: patience, clock, end })
    }

    /// The venue's time, for expiries and dead-man switches. A client without a key has only this
    /// machine's, until a query has been answered.
    pub fn venue_time(&self) -> Millis {
        self.clock.read()
    }

    /// The key's account and rights, as of the first logon.
    pub fn key(&self) -> Option<KeyInfo> {
        self.key
    }

    /// Sends a request without waiting. It is rejected if the venue's time passes `expires` first.
    pub fn submit(&self, ops: Vec<Op>, expires: Option<Millis>) -> Pending {
        self.submit_for(ops, expires, None)
    }

    /// The session of this client's first request. A process that saves it, and the request,
    /// before sending lets a later process settle that request with [`Client::resend`].
    ///
    /// So once this has been asked, that request stays in this session. If the key forgets the
    /// session first, it is refused as [`Refusal::Superseded`], where others go on in a new one.
    pub fn first_session(&self) -> SessionId {
        _ = self.commands.send(Command::PinFirst);
        self.first_session
    }

    /// Sends again the first request of an earlier client with the same key. It runs if it has not,
    /// and otherwise gets its first answer.
    pub fn resend(&self, session: SessionId, ops: &[Op], expires: Option<Millis>) -> Pending {
        let Some(identity) = self.identity.clone() else { return self.submit(Vec::new(), None) };
        let (sender, outcomes) = mpsc::unbounded_channel();
        let mut session = Session::new(identity, session, Updates::AnswersOnly);
        session.resend_first(ops, expires, self.waiter(sender, None));
        let link = Link::new(self.gateways.clone(), session);
        let commands = Driver::start(link, SharedClock::default(), End::default());
        Pending { outcomes, _client: Self { commands, ..self.clone() } }
    }

    /// Sends a request with the [usual expiry](Self::usual_expiry), and waits for its answer.
    /// Rejected operations are among its events.
    pub async fn request(&self, ops: Vec<Op>) -> Result<Ack> {
        let expires = self.usual_expiry(&ops);
        self.submit(ops, expires).wait().await
    }

    /// A request with prices expires after 5 s of the venue's time, and no other does. A mark's age
    /// counts from when it is set, so one that an outage held up would pass for fresh.
    pub fn usual_expiry(&self, ops: &[Op]) -> Option<Millis> {
        let has_prices = ops.iter().any(|op| matches!(op, Op::SetPrices(_)));
        has_prices.then(|| self.venue_time() + Limits::default().price_age_max)
    }

    /// Runs one operation. Its rejection is an error.
    pub async fn run(&self, op: Op) -> Result<Ack> {
        self.request(vec![op]).await?.accepted()
    }

    /// Places an order. The acknowledgement holds its immediate fills.
    pub async fn place(&self, order: Order) -> Result<Ack> {
        self.run(Op::place(order)).await
    }

    /// Cancels an order. The result is [`Event::Gone`] if it was not live.
    pub async fn cancel(&self, client_id: ClientOrderId) -> Result<Ack> {
        self.run(Op::cancel(client_id)).await
    }

    /// Has the account's quotes pulled when this client is dropped, dies or is cut off; or no longer.
    /// It renews the lease by itself, also after a reconnection. A call that fails leaves the last lease
    /// in force, and one in doubt takes over if it runs. Like [`Self::submit`], it sends at once.
    pub fn cancel_on_disconnect(
        &self,
        lease: Option<Lease>,
    ) -> impl Future<Output = Result<Ack>> + use<> {
        let (sender, outcomes) = mpsc::unbounded_channel();
        let ops = vec![Op::CancelOnDisconnect(lease.clone().map(Box::new))];
        self.hand_over(ops, None, Waiter { sets_lease: Some(lease), ..self.waiter(sender, None) });
        let mut pending = Pending { outcomes, _client: self.clone() };
        async move { pending.wait().await?.accepted() }
    }

    /// Waits until the session has ended for good, as when its key is revoked.
    pub async fn ended(&self) -> ClientError {
        let (answer, answered) = oneshot::channel();
        _ = self.commands.send(Command::TellEnd(answer));
        answered
            .await
            .unwrap_or_else(|_| ClientError::Unreachable("the runtime has stopped".into()))
    }

    /// Why the session has ended, if it has. No request that is made from then on is sent.
    pub fn why_ended(&self) -> Option<ClientError> {
        self.end.get().cloned().map(ClientError::Ended)
    }

    /// Runs an operator's action, and returns its result.
    pub async fn admin(&self, action: Admin) -> Result<Event> {
        let ack = self.run(Op::Admin(Box::new(action))).await?;
        ack.update.events.into_iter().next().ok_or(ClientError::Unexpected)
    }

    /// Moves money in or out, once for its reference. After any error but a rejection, call it
    /// again with the same movement, from any process.
    pub async fn move_money(&self, movement: Movement) -> Result<Moved> {
        let events = self.run(Op::Move(movement.into())).await?.update.events;
        let moved = |event| if let Event::Moved(it) = event { Some(*it) } else { None };
        events.into_iter().find_map(moved).ok_or(ClientError::Unexpected)
    }

    /// What has run so far under a reference that `sender` used. The operator's are the venue's.
    pub async fn movement(&self, sender: AccountId, reference: Reference) -> Result<Option<Moved>> {
        match self.query(Query::Movement { sender, reference }).await {
            Ok((_, Reply::Movement(moved))) => Ok(moved),
            other => other.and(Err(ClientError::Unexpected)),
        }
    }

    /// The rules in force.
    pub async fn rules(&self) -> Result<Rules> {
        match self.query(Query::Rules).await {
            Ok((_, Reply::Rules(rules))) => Ok(rules),
            other => other.and(Err(ClientError::Unexpected)),
        }
    }

    /// Queues a call or a deployment, and waits as long as it takes for its receipt.
    pub async fn call(&self, call: Call) -> Result<Receipt> {
        self.queue_call(call).await?.1.await
    }

    /// Queues a call. Returns its acknowledgement, with [`Event::Queued`], and its future receipt.
    pub async fn queue_call(
        &self,
        call: Call,
    ) -> Result<(Ack, impl Future<Output = Result<Receipt>> + use<>)> {
        let (mut pending, receipt) = self.submit_call(call);
        Ok((pending.wait().await?.accepted()?, receipt))
    }

    /// Sends a call without waiting. Its receipt comes only if its request is accepted.
    pub fn submit_call(
        &self,
        call: Call,
    ) -> (Pending, impl Future<Output = Result<Receipt>> + use<>) {
        let (answer, receipt) = oneshot::channel();
        let pending = self.submit_for(vec![Op::Call(Box::new(call))], None, Some(answer));
        let client = self.clone();
        (pending, async move {
            let _keeps_the_client = client;
            receipt.await.unwrap_or(Err(ClientError::Unexpected))
        })
    }

    /// Asks a question. The reply is exact for the block that comes with it.
    pub async fn query(&self, query: Query) -> Result<(BlockHead, Reply)> {
        // The gateway would hang up.
        let room = if self.key.is_some() { CLIENT_FRAME_BYTES_MAX } else { GUEST_FRAME_BYTES_MAX };
        if codec::encode(&query).len() + ENVELOPE_BYTES > room {
            return Err(ClientError::Read(QueryError::Rejected(Reject::TooLarge).into()));
        }
        let message = ToGateway::Query { id: 0, at_least: BlockId::default(), query: query.into() };
        match self.ask(message).await? {
            Notice::Reply { result, .. } => Ok((*result)?),
            _ => Err(ClientError::Unexpected),
        }
    }

    /// An account's money and positions.
    pub async fn account(&self, account: AccountId) -> Result<AccountInfo> {
        match self.query(Query::Account(account)).await?.1 {
            Reply::Account(info) => Ok(info),
            _ => Err(ClientError::Unexpected),
        }
    }

    /// The operators' keys, the safeguards and the proposals that [`Admin::Approve`] can run.
    pub async fn operators(&self) -> Result<OperatorsInfo> {
        match self.query(Query::Operators).await?.1 {
            Reply::Operators(operators) => Ok(operators),
            _ => Err(ClientError::Unexpected),
        }
    }

    /// The table of fee tiers, and the tier of an account that this key may read.
    pub async fn fees(&self, account: Option<AccountId>) -> Result<FeesInfo> {
        if !self.rules().await?.has_fee_tiers() {
            return Ok(FeesInfo::default());
        }
        match self.query(Query::Fees(account)).await?.1 {
            Reply::Fees(fees) => Ok(fees),
            _ => Err(ClientError::Unexpected),
        }
    }

    /// What an account's owner allows. [`Op::Permit`] changes that.
    pub async fn permissions(&self, account: AccountId) -> Result<Permissions> {
        match self.query(Query::Permissions(account)).await?.1 {
            Reply::Permissions(permissions) => Ok(permissions),
            _ => Err(ClientError::Unexpected),
        }
    }

    /// Acts on a program that this account owns.
    pub async fn manage(&self, program: AccountId, action: Manage) -> Result<Ack> {
        self.run(action.of(program)).await
    }

    /// Who controls a program, which code it runs, and any upgrade that is under way.
    pub async fn ownership(&self, program: AccountId) -> Result<Ownership> {
        match self.query(Query::Ownership(program)).await?.1 {
            Reply::Ownership(ownership) => Ok(ownership),
            _ => Err(ClientError::Unexpected),
        }
    }

    /// Gives a program a lasting grant in place of any other, or revokes it.
    pub async fn grant(&self, program: AccountId, grant: Option<LastingGrant>) -> Result<Ack> {
        self.run(Op::Grant { program, grant: grant.map(Box::new) }).await
    }

    /// What is left of an account's live grants, by program.
    pub async fn grants(&self, account: AccountId) -> Result<Vec<(AccountId, LastingGrant)>> {
        match self.query(Query::Grants(account)).await?.1 {
            Reply::Grants(grants) => Ok(grants),
            _ => Err(ClientError::Unexpected),
        }
    }

    /// Every account, programs included, for an operator's key. The list is of several blocks.
    pub async fn directory(&self) -> Result<Vec<AccountSummary>> {
        let Reply::Venue(venue) = self.query(Query::Venue).await?.1 else {
            return Err(ClientError::Unexpected);
        };
        let firsts = (0..venue.accounts).step_by(DIRECTORY_PAGE as usize);
        let part = |first| self.directory_of(first..venue.accounts.min(first + DIRECTORY_PAGE));
        stream::iter(firsts).map(part).buffered(PAGES_AT_ONCE).try_concat().await
    }

    /// The accounts in some slots. That is one page, unless they have many keys or positions.
    async fn directory_of(&self, slots: Range<u32>) -> Result<Vec<AccountSummary>> {
        let (mut all, mut from_slot) = (Vec::new(), slots.start);
        while from_slot < slots.end {
            let Reply::Directory(page) = self.query(Query::Directory { from_slot }).await?.1 else {
                return Err(ClientError::Unexpected);
            };
            from_slot = page.last().map_or(slots.end, |last| last.id.slot() as u32 + 1);
            all.extend(page.into_iter().filter(|it| slots.contains(&(it.id.slot() as u32))));
        }
        Ok(all)
    }

    /// The accounts that can be liquidated now. Each [`PAGE_MAX`] accounts are judged in one block.
    pub async fn liquidatable(&self) -> Result<Vec<AccountId>> {
        let Reply::Venue(venue) = self.query(Query::Venue).await?.1 else {
            return Err(ClientError::Unexpected);
        };
        let page = async |first| match self.query(Query::Liquidatable(AccountId(first))).await?.1 {
            Reply::Accounts(accounts) => Ok(accounts),
            _ => Err(ClientError::Unexpected),
        };
        let firsts = (0..venue.accounts).step_by(PAGE_MAX as usize);
        stream::iter(firsts).map(page).buffered(PAGES_AT_ONCE).try_concat().await
    }

    /// An account's live orders, oldest first. Each page of [`PAGE_MAX`] is of one block. A longer
    /// list has every order that is live at its end, once, and may have some that ended meanwhile.
    pub async fn orders(&self, account: AccountId) -> Result<Vec<OrderInfo>> {
        let (mut orders, mut rows_max) = (Vec::<OrderInfo>::new(), None);
        loop {
            let after = orders.last().map_or(OrderId(0), |order| order.order_id);
            let query = Query::Orders { account, after, limit: PAGE_MAX };
            let Reply::Orders(page) = self.query(query).await?.1 else {
                return Err(ClientError::Unexpected);
            };
            orders.extend(&page);
            if page.len() < PAGE_MAX as usize {
                break;
            }
            // New and replaced orders come last, so a busy account may always have another page.
            let rows_max = match rows_max {
                Some(known) => known,
                None => *rows_max.insert(4 * self.account(account).await?.open_orders as usize),
            };
            if orders.len() > rows_max.max(4 * PAGE_MAX as usize) {
                return Err(ClientError::Outrun);
            }
        }
        let newest = orders.iter().map(|it| (it.order.client_id, it.order_id));
        let newest = HashMap::<_, _>::from_iter(newest);
        orders.retain(|it| newest[&it.order.client_id] == it.order_id);
        Ok(orders)
    }

    /// Every market.
    pub async fn markets(&self) -> Result<Vec<MarketInfo>> {
        match self.query(Query::Markets).await?.1 {
            Reply::Markets(markets) => Ok(markets),
            _ => Err(ClientError::Unexpected),
        }
    }

    /// A book's best levels.
    pub async fn book(&self, market: MarketId, depth: u32) -> Result<BookLevels> {
        match self.query(Query::Book { market, depth }).await?.1 {
            Reply::Book(book) => Ok(book),
            _ => Err(ClientError::Unexpected),
        }
    }

    /// The cluster as a gateway sees it. A client without a key gets it without a majority too.
    pub async fn status(&self) -> Result<ClusterStatus> {
        match self.ask(ToGateway::Status { id: 0 }).await? {
            Notice::Status { status, .. } => Ok(status),
            _ => Err(ClientError::Unexpected),
        }
    }

    /// Gives an operator's command to one replica, or to the leader.
    pub async fn control(&self, node: Option<NodeId>, control: Control) -> Result<ControlReply> {
        let signer = self.identity.as_ref().filter(|_| !control.is_public());
        let Some(Identity { key, .. }) = signer else { return self.pass_on(node, control).await };
        match self.pass_on(node, Control::Challenge).await {
            Ok(ControlReply::Challenge(it)) if node.is_none_or(|node| node == it.node) => {
                let signed = sign_control(key, &self.gateways.cluster_id(), it, &control);
                self.pass_on(Some(it.node), signed).await
            }
            // Without a challenge, the control itself is never sent.
            Err(ClientError::Control(why)) if is_control_in_doubt(&why) => Err(
                ClientError::Control("the replica could not be asked, so nothing was done".into()),
            ),
            other => other.and(Err(ClientError::Unexpected)),
        }
    }

    async fn pass_on(&self, node: Option<NodeId>, control: Control) -> Result<ControlReply> {
        match self.ask(ToGateway::Control { id: 0, node, control }).await? {
            Notice::Controlled { result, .. } => result.map_err(ClientError::Control),
            _ => Err(ClientError::Unexpected),
        }
    }

    /// Follows a stream's items numbered above `after`, or those from now on.
    pub async fn subscribe(&self, stream: Stream, after: Option<u64>) -> Result<Subscription> {
        let mut link = self.side_link();
        link.session.subscribe(stream, after);
        let late = |_| ClientError::Unreachable("the subscription did not start in time".into());
        timeout(self.timeout, Subscription::start(link)).await.map_err(late)?
    }

    /// Follows every market's mark.
    pub async fn watch_marks(&self) -> Result<Watching<MarkChanges>> {
        self.watch(Watch::Marks, |it| if let Watched::Marks(it) = it { Some(it) } else { None })
            .await
    }

    /// Follows every order in a market's book. Give each item to an [`OrderBook`]. It needs a key.
    pub async fn watch_orders(&self, market: MarketId) -> Result<Watching<OrderChanges>> {
        let pick = |it| if let Watched::Orders(it) = it { Some(it) } else { None };
        self.watch(Watch::Orders(market), pick).await
    }

    async fn watch<T>(&self, watch: Watch, pick: fn(Watched) -> Option<T>) -> Result<Watching<T>> {
        let mut link = self.side_link();
        link.session.watch(watch, true);
        let late = |_| ClientError::Unreachable("no snapshot came in time".into());
        timeout(self.timeout, Watching::start(link, pick)).await.map_err(late)?
    }

    /// Follows the closing of blocks.
    pub fn blocks(&self) -> Blocks {
        let mut link = self.side_link();
        link.session.watch_blocks(true);
        Blocks::new(link)
    }

    /// Fails with `Abandoned` if the venue has lost the cursor's item and given its number to another.
    /// Call it before [`Client::subscribe`] with a cursor that was saved.
    pub async fn check_cursor(&self, stream: Stream, cursor: StreamCursor) -> Result<()> {
        let Some(query) = cursor.query(stream) else { return Ok(()) };
        let answer = match self.query(query).await {
            Err(ClientError::Read(crate::ReadError::Query(why))) => Err(why),
            other => Ok(other?),
        };
        cursor.check(answer).map_err(|why| ClientError::Read(why.into()))
    }

    fn side_link(&self) -> Link<()> {
        Link::new(self.gateways.clone(), session(&self.identity, Updates::AnswersOnly))
    }

    fn submit_for(
        &self,
        ops: Vec<Op>,
        expires: Option<Millis>,
        receipt: Option<Answer<Receipt>>,
    ) -> Pending {
        let (sender, outcomes) = mpsc::unbounded_channel();
        self.hand_over(ops, expires, self.waiter(sender, receipt));
        Pending { outcomes, _client: self.clone() }
    }

    fn hand_over(&self, ops: Vec<Op>, expires: Option<Millis>, waiter: Waiter) {
        if self.identity.is_none() {
            _ = waiter.outcomes.send(Err(ClientError::Refused(Refusal::NoKey)));
        } else if codec::encode(&ops).len() + ENVELOPE_BYTES > CLIENT_FRAME_BYTES_MAX {
            _ = waiter.outcomes.send(Err(ClientError::Refused(Refusal::TooLarge)));
        } else {
            _ = self.commands.send(Command::Submit { ops, expires, waiter });
        }
    }

    fn waiter(
        &self,
        outcomes: mpsc::UnboundedSender<Result<Ack>>,
        receipt: Option<Answer<Receipt>>,
    ) -> Waiter {
        let made = Instant::now();
        let deadline = Some(made + self.timeout).into();
        Waiter { outcomes, receipt, sets_lease: None, made, deadline }
    }

    async fn ask(&self, message: ToGateway) -> Result<Notice<()>> {
        let (answer, answered) = oneshot::channel();
        let deadline = Instant::now() + self.timeout;
        _ = self.commands.send(Command::Ask { message, deadline, answer });
        answered.await.map_err(|_| ClientError::Unreachable("the runtime has stopped".into()))?
    }
}

fn session<T>(identity: &Option<Identity>, updates: Updates) -> Session<T> {
    identity.clone().map_or_else(Session::guest, |it| Session::new(it, new_session_id(), updates))
}

async fn welcome(link: &mut Link<Waiter>) -> Result<Option<KeyInfo>> {
    loop {
        link.step().await?;
        match link.notices.pop_front() {
            Some(Notice::Ready(Some(key))) if key.session_floor >= link.session.id() => {
                link.notices.clear();
                link.renew_above(key.session_floor);
            }
            Some(Notice::Ready(key)) => return Ok(key),
            _ => {}
        }
    }
}
