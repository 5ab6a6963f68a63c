//! Queries under way: those of clients, and the shard's own, which wait their turn and are tried
//! again until they get a real answer.

use super::{ConnId, Shard, connection::Phase};
use crate::{Leadership, ToUplink};
use kestrel_types::{client_wire::*, *};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;

/// The most of the shard's own queries at replicas at once.
const OWN_SENT_MAX: usize = 1_024;
/// The most of clients' queries at replicas at once.
const CLIENTS_SENT_MAX: usize = 1_024;
/// The fast blocks that a read may wait for. Reads of a far future would hold every place.
const AHEAD_BLOCKS_MAX: u64 = 20;
/// With this many waiting their turn, no more subscriptions are taken.
const CROWDED: usize = 50_000;
/// With this many, no more requests are taken.
const WAITING_MAX: usize = 250_000;
/// The work on recent blocks in one poll, in items indexed: a millisecond or two.
const RECALL_BUDGET: usize = 40_000;

/// Why the shard asks.
#[derive(Clone, Copy, Debug)]
pub(super) enum Purpose {
    Key {
        account: AccountId,
        key: [u8; 32],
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
    FirstAnswer(NotRun),
}

#[derive(Debug, Default)]
pub(super) struct Reads {
    /// What is left of this poll's [`RECALL_BUDGET`].
    pub budget: usize,
    last_token: u64,
    /// Never iterated, so its order does not matter.
    own: FxHashMap<u64, (ConnId, Purpose)>,
    clients: FxHashMap<u64, (ConnId, u64)>,
    waiting: VecDeque<(ConnId, Purpose)>,
    resting: Vec<(ConnId, Purpose)>,
}

impl Reads {
    pub fn is_full(&self) -> bool {
        self.waiting.len() + self.resting.len() >= WAITING_MAX
    }

    pub fn is_crowded(&self) -> bool {
        self.waiting.len() + self.resting.len() >= CROWDED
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
        *query = connection.vet(*query, self.route.rules)?;
        let asked = self.ask(conn, id, |token| ToUplink::Query { token, at_least, query });
        if asked { Ok(()) } else { Err(QueryError::Busy.into()) }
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
        let has_room = (connection.trusted || connection.questions < QUERIES_MAX)
            && (self.reads.clients.len() < CLIENTS_SENT_MAX
                || !matches!(message, ToUplink::Query { .. }));
        if has_room {
            connection.questions += 1;
            self.stats.counters.queries += 1;
            self.reads.last_token += 1;
            self.reads.clients.insert(self.reads.last_token, (conn, id));
            self.to_uplink.push(message);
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

    fn is_live(&self, conn: ConnId) -> bool {
        self.connections.all.get(conn).is_some_and(|it| !matches!(it.phase, Phase::Closing))
    }

    pub(super) fn send_reads(&mut self) {
        self.reads.budget = RECALL_BUDGET;
        while self.reads.own.len() < OWN_SENT_MAX
            && self.reads.budget > 0
            && let Some((conn, purpose)) = self.reads.waiting.pop_front()
        {
            if !self.is_live(conn) {
                continue;
            }
            if let (Purpose::Key { .. }, Leadership::NoMajority) = (purpose, self.route.leadership)
            {
                self.shut(conn, Goodbye::NoMajority);
            } else if self.open.is_none() {
                self.reads.rest(conn, purpose);
            } else if self.connections.all[conn].seen.number.0
                > self.closed.number.0 + AHEAD_BLOCKS_MAX
            {
                self.shut(conn, Goodbye::Behind);
            } else if let Some((at_least, query)) = self.query_for(conn, purpose) {
                self.reads.last_token += 1;
                let token = self.reads.last_token;
                let at_least = at_least.max(self.connections.all[conn].seen);
                self.reads.own.insert(token, (conn, purpose));
                self.to_uplink.push(ToUplink::Query { token, at_least, query: Box::new(query) });
            }
        }
    }

    fn query_for(&mut self, conn: ConnId, purpose: Purpose) -> Option<(BlockId, Query)> {
        let (open, closed) = (self.open?, self.closed);
        Some(match purpose {
            Purpose::Key { account, key } => {
                (open, Query::Key { account: Some(account), key: PublicKey::Ed25519(key) })
            }
            Purpose::Start { stream: Stream::Book(market), .. } => {
                (open, Query::Book { market, depth: PAGE_MAX })
            }
            Purpose::Start { stream, .. } => (open, Query::StreamEnd(stream)),
            Purpose::History { stream, round } => self.next_page(conn, stream, round)?,
            Purpose::FirstAnswer(lead) => (closed, Query::FirstAnswer(lead)),
        })
    }

    pub(super) fn replied(&mut self, token: u64, result: QueryResult) {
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
            Purpose::Key { .. } => {
                if let Err(why) = self.key_found(conn, result) {
                    self.shut(conn, why);
                }
            }
            Purpose::Start { stream, round } => self.stream_found(conn, stream, round, result),
            Purpose::History { stream, round } => self.page_found(conn, stream, round, result),
            Purpose::FirstAnswer(lead) => self.first_answer(conn, lead, result),
        }
    }
}
