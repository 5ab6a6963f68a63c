//! Queries under way: those of clients, and the shard's own, which wait their turn and are tried
//! again until they get a real answer.
//!
//! Replies can overtake the feed, which is what tells of a revocation. So one that is private waits
//! until the shard has published its block.

use super::{ConnId, Shard, connection::Phase, lookups::Lookups, rights::secret_of};
use crate::{Leadership, ToUplink};
use kestrel_types::{client_wire::*, *};
use rustc_hash::{FxHashMap, FxHashSet};
use std::{collections::VecDeque, time::Duration};

/// The most of the shard's own queries at replicas at once.
const OWN_SENT_MAX: usize = 1_024;
/// The most of clients' queries at replicas at once.
const CLIENTS_SENT_MAX: usize = 1_024;
/// The same for the gateway's own process, which shares them out by itself.
const TRUSTED_SENT_MAX: usize = 16_384;
/// The fast blocks that a read may wait for. Reads of a far future would hold every place.
const AHEAD_BLOCKS_MAX: u64 = 20;
/// A client's read of a block that is no further ahead hardly waits.
const SOON_BLOCKS_MAX: u64 = 2;
/// With this many waiting their turn, no more subscriptions are taken.
const CROWDED: usize = 50_000;
/// With this many, no more requests are taken.
const WAITING_MAX: usize = 250_000;
/// A connection with no more unanswered requests than this may always have their first answers sought.
const FEW_REQUESTS: usize = 256;
/// The work on recent blocks in one poll, in items indexed: a millisecond or two.
const RECALL_BUDGET: usize = 40_000;
/// A reply with more rows waits its turn, and one poll passes on about this many.
const SMALL_ROWS_MAX: usize = 64;
const POLL_ROWS_MAX: usize = 1_000;
/// Once half the places for clients' queries are taken, each connection has only so many.
const QUESTIONS_WHEN_CROWDED: usize = 4;
/// How long a private reply waits for the feed.
const EARLY_MAX: Duration = Duration::from_secs(2);

/// Why the shard asks.
#[derive(Clone, Copy, Debug)]
pub(super) enum Purpose {
    Key {
        account: AccountId,
        key: [u8; 32],
        session: SessionId,
    },
    /// Whether an account is a program of the client's.
    Owner(AccountId),
    /// A subscription from a cursor, which waits for the [check](super::rollback) of its client's last block.
    Resume {
        stream: Stream,
        round: u64,
        after: u64,
    },
    /// Where a stream stands. `round` tells one subscription from a later one.
    Start {
        stream: Stream,
        round: u64,
    },
    History {
        stream: Stream,
        round: u64,
    },
    /// `from` is where this step of the search begins. The earlier updates are left for later ones.
    FirstAnswer {
        lead: NotRun,
        from: UpdateSeq,
    },
}

#[derive(Debug, Default)]
pub(super) struct Reads {
    /// What is left of this poll's [`RECALL_BUDGET`].
    pub budget: usize,
    last_token: u64,
    /// Never iterated, so its order does not matter.
    own: FxHashMap<u64, (ConnId, Purpose)>,
    clients: FxHashMap<u64, (ConnId, u64)>,
    /// The tokens of private queries.
    private: FxHashSet<u64>,
    /// Private replies that are ahead of the feed, each with its token and since when.
    early: Vec<(u64, Duration, (BlockHead, Reply))>,
    /// Large replies that may be passed on.
    large: VecDeque<(u64, (BlockHead, Reply))>,
    waiting: VecDeque<(ConnId, Purpose)>,
    resting: Vec<(ConnId, Purpose)>,
    pub lookups: Lookups,
}

impl Reads {
    fn unsent(&self) -> usize {
        self.waiting.len() + self.resting.len() + self.lookups.waiting.len()
    }

    /// Those that wait for the archives go first, and hold up no other.
    fn next(&mut self) -> Option<(ConnId, Purpose)> {
        let called = if self.lookups.has_room() { self.lookups.call() } else { None };
        called.or_else(|| self.waiting.pop_front())
    }

    /// Those that wait for the archives may no longer need them.
    pub fn look_in_memory_again(&mut self) {
        self.waiting.extend(std::iter::from_fn(|| self.lookups.call()));
    }

    pub fn new_token(&mut self) -> u64 {
        self.last_token += 1;
        self.last_token
    }

    pub fn is_full(&self) -> bool {
        self.unsent() >= WAITING_MAX
    }

    pub fn is_crowded(&self) -> bool {
        self.unsent() >= CROWDED
    }

    /// Puts a read aside until the next [`Reads::wake`].
    pub fn rest(&mut self, conn: ConnId, purpose: Purpose) {
        self.resting.push((conn, purpose));
    }

    pub fn wake(&mut self) {
        self.waiting.extend(self.resting.drain(..));
    }
}

impl Shard {
    pub(super) fn client_query(
        &mut self,
        conn: ConnId,
        id: u64,
        at_least: BlockId,
        mut query: Box<Query>,
    ) -> Result<(), ReadError> {
        let connection = &self.connections.all[conn];
        let at_least = at_least.max(connection.seen);
        // A gateway that is out of touch knows only that the rules are no older than those it has heard of.
        let is_in_touch = self.open.is_some() && self.route.leadership == Leadership::Led;
        let may_pass_later =
            !is_in_touch && connection.vet((*query).clone(), Rules::NEWEST).is_ok();
        *query = match connection.vet(*query, self.route.rules) {
            Err(_) if may_pass_later => return Err(QueryError::Unavailable.into()),
            vetted => vetted?,
        };
        let is_private = secret_of(&query).is_some();
        // One that waits holds its place for seconds, so those get none of the second half.
        let waits = at_least.number.0 > self.closed.number.0 + SOON_BLOCKS_MAX;
        let is_shut_out =
            waits && !connection.trusted && self.reads.clients.len() >= CLIENTS_SENT_MAX / 2;
        if is_shut_out || !self.ask(conn, id, |token| ToUplink::Query { token, at_least, query }) {
            return Err(QueryError::Busy.into());
        }
        self.reads.private.extend(is_private.then_some(self.reads.last_token));
        Ok(())
    }

    /// Passes on a client's question, unless too many are under way.
    pub(super) fn ask(
        &mut self,
        conn: ConnId,
        id: u64,
        message: impl FnOnce(u64) -> ToUplink,
    ) -> bool {
        let connection = &mut self.connections.all[conn];
        let message = message(self.reads.last_token + 1);
        // A flood of queries must not keep out an operator who wants to see to it.
        let own_max = match self.reads.clients.len() {
            _ if !matches!(message, ToUplink::Query { .. }) => QUERIES_MAX,
            ..TRUSTED_SENT_MAX if connection.trusted => QUERIES_MAX,
            CLIENTS_SENT_MAX.. => 0,
            sent if sent >= CLIENTS_SENT_MAX / 2 => QUESTIONS_WHEN_CROWDED,
            _ => QUERIES_MAX,
        };
        let has_room = connection.questions < own_max;
        if has_room {
            connection.questions += 1;
            self.stats.counters.queries += 1;
            self.reads.last_token += 1;
            self.reads.clients.insert(self.reads.last_token, (conn, id));
            match &message {
                ToUplink::Query { token, query, .. } if query.is_paged() => {
                    self.pages.add(conn, *token, self.now, message)
                }
                _ => self.to_uplink.push(message),
            }
        }
        has_room
    }

    /// Passes the answer to a client's question back.
    pub(super) fn tell(&mut self, token: u64, message: impl FnOnce(u64) -> FromGateway) {
        if let Some((conn, id)) = self.reads.clients.remove(&token)
            && let Some(connection) = self.connections.all.get_mut(conn)
        {
            connection.questions -= 1;
            self.connections.send(conn, &message(id));
        }
    }

    pub(super) fn read(&mut self, conn: ConnId, purpose: Purpose) {
        self.reads.waiting.push_back((conn, purpose));
    }

    /// The second half of the queue is shared out equally, so that no client's searches can fill it.
    pub(super) fn has_room_to_search(&self, conn: ConnId) -> bool {
        let (half, own) = (WAITING_MAX / 2, self.connections.all[conn].pending.len());
        self.reads.unsent() < half || own <= FEW_REQUESTS.max(half / self.senders.count().max(1))
    }

    /// The reads of connections that have ended would otherwise count until their turn.
    pub(super) fn drop_unwanted_reads(&mut self) {
        if self.reads.is_crowded() {
            let mut reads = std::mem::take(&mut self.reads);
            for queue in [&mut reads.waiting, &mut reads.lookups.waiting] {
                queue.retain(|(conn, _)| self.is_live(*conn));
            }
            self.reads = reads;
        }
    }

    fn is_live(&self, conn: ConnId) -> bool {
        self.connections.all.get(conn).is_some_and(|it| !matches!(it.phase, Phase::Closing))
    }

    /// Whether a client has seen a block that this gateway will not reach soon.
    pub(super) fn is_far_behind(&self, conn: ConnId) -> bool {
        self.connections.all[conn].seen.number.0 > self.closed.number.0 + AHEAD_BLOCKS_MAX
    }

    pub(super) fn send_reads(&mut self) {
        self.reads.budget = RECALL_BUDGET;
        self.reads.lookups.is_beside_a_pass = self.sweeps.is_under_way();
        while self.reads.own.len() < OWN_SENT_MAX
            && self.reads.budget > 0
            && let Some((conn, purpose)) = self.reads.next()
        {
            if !self.is_live(conn) {
                continue;
            }
            if let (Purpose::Key { .. }, Leadership::NoMajority) = (purpose, self.route.leadership)
            {
                self.shut(conn, Goodbye::NoMajority);
            } else if self.open.is_none() {
                self.reads.rest(conn, purpose);
            } else if self.is_far_behind(conn) {
                self.shut(conn, Goodbye::Behind);
            } else if self.connections.all[conn].is_unchecked {
                self.reads.rest(conn, purpose);
            } else if let Some((at_least, mut query)) = self.query_for(conn, purpose) {
                let (token, lookups) = (self.reads.new_token(), &mut self.reads.lookups);
                if matches!(purpose, Purpose::History { .. } | Purpose::FirstAnswer { .. }) {
                    if !lookups.has_room() {
                        lookups.waiting.push_back((conn, purpose));
                        continue;
                    }
                    if let Query::History { limit, .. } = &mut query {
                        *limit = lookups.page_max().min(*limit);
                    }
                    lookups.send(token, self.now);
                }
                let at_least = at_least.max(self.connections.all[conn].seen);
                self.reads.own.insert(token, (conn, purpose));
                // A logon looks out for revocations itself, and a first answer is of the key's own.
                let is_stream = matches!(purpose, Purpose::Start { .. } | Purpose::History { .. });
                self.reads.private.extend(secret_of(&query).filter(|_| is_stream).map(|_| token));
                self.to_uplink.push(ToUplink::Query { token, at_least, query: Box::new(query) });
            }
        }
    }

    fn query_for(&mut self, conn: ConnId, purpose: Purpose) -> Option<(BlockId, Query)> {
        let (open, closed) = (self.open?, self.closed);
        Some(match purpose {
            Purpose::Owner(program) => (open, Query::Ownership(program)),
            Purpose::Resume { stream, round, after } => {
                self.resume(conn, stream, round, after);
                return None;
            }
            Purpose::Key { account, key, session } => {
                (open, Query::Logon { account, key: PublicKey::Ed25519(key), session })
            }
            Purpose::Start { stream, round }
                if self.streams.in_round(stream, conn, round).is_none() =>
            {
                return None;
            }
            Purpose::Start { stream: Stream::Book(market), .. } => {
                (open, Query::Book { market, depth: PAGE_MAX })
            }
            Purpose::Start { stream, .. } => (open, Query::StreamEnd(stream)),
            Purpose::History { stream, round } => self.next_page(conn, stream, round)?,
            Purpose::FirstAnswer { lead, from } => {
                (closed, Query::FirstAnswer(NotRun { first: from, ..lead }))
            }
        })
    }

    pub(super) fn replied(&mut self, token: u64, result: QueryResult) {
        let was_slow = self.reads.lookups.is_slow(token, self.now);
        self.reads.lookups.finish(token, self.now, result.as_ref().map(|it| it.0.id));
        match (self.reads.private.remove(&token), result) {
            // It has waited its turn once already.
            (_, Err(QueryError::Busy | QueryError::Unavailable)) if was_slow => {
                self.stats.counters.reads_retried += 1;
                let read = self.reads.own.remove(&token);
                read.into_iter().for_each(|read| self.reads.lookups.waiting.push_front(read));
            }
            (true, Ok(reply)) if reply.0.id > self.closed => {
                self.reads.early.push((token, self.now, reply));
            }
            (_, Ok(reply)) => self.take_in_turn(token, reply),
            (_, error) => self.take_reply(token, error),
        }
    }

    fn take_in_turn(&mut self, token: u64, reply: (BlockHead, Reply)) {
        match reply.1.rows() {
            ..=SMALL_ROWS_MAX => self.take_reply(token, Ok(reply)),
            _ => self.reads.large.push_back((token, reply)),
        }
    }

    /// Passes on a few large replies, so that no request or answer waits for many.
    pub(super) fn take_large_replies(&mut self) {
        let mut rows = 0;
        while let Some((token, reply)) = self.reads.large.pop_front_if(|_| rows < POLL_ROWS_MAX) {
            rows += reply.1.rows();
            self.take_reply(token, Ok(reply));
        }
    }

    /// Whether it has work left for another [`Shard::poll`] at once.
    pub fn has_work(&self) -> bool {
        !self.reads.large.is_empty() || self.sweeps.has_work() || self.watches.has_work()
    }

    /// Passes on the private replies that the feed has reached, and fails those that it is late for.
    pub(super) fn release_replies(&mut self) {
        for (token, since, reply) in std::mem::take(&mut self.reads.early) {
            if reply.0.id <= self.closed {
                self.take_in_turn(token, reply);
            } else if self.now > since + EARLY_MAX {
                self.take_reply(token, Err(QueryError::Unavailable));
            } else {
                self.reads.early.push((token, since, reply));
            }
        }
    }

    fn take_reply(&mut self, token: u64, result: QueryResult) {
        self.pages.finish(token, &result);
        let Some((conn, purpose)) = self.reads.own.remove(&token) else {
            let result = Box::new(result.map_err(|error| match error {
                QueryError::Rejected(Reject::NotPermitted) => ReadError::NotPermitted,
                error => error.into(),
            }));
            return self.tell(token, |id| FromGateway::Reply { id, result });
        };
        match purpose {
            _ if !self.is_live(conn) => {}
            _ if matches!(result, Err(QueryError::Busy | QueryError::Unavailable)) => {
                self.stats.counters.reads_retried += 1;
                self.reads.rest(conn, purpose);
            }
            Purpose::Owner(program) => self.owner_found(conn, program, result),
            Purpose::Resume { .. } => unreachable!("it puts no query"),
            Purpose::Key { .. } => {
                let result = result.map(|(head, reply)| (head, self.note_logon(conn, reply)));
                self.welcome_in_turn(conn, result)
            }
            Purpose::Start { stream, round } => self.stream_found(conn, stream, round, result),
            Purpose::History { stream, round } => self.page_found(conn, stream, round, result),
            Purpose::FirstAnswer { lead, from } => self.first_answer(conn, lead, from, result),
        }
    }
}
