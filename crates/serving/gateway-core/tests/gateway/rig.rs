//! Real sessions and a real gateway in front of the toy venue, in steps of 10 ms.

use crate::venue::*;
use kestrel_client::{Identity, Notice, Session, SessionError};
use kestrel_gateway_core::{ConnId, Gateway, Settings, Urgency};
use kestrel_types::{client_wire::*, *};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const STEP_MS: u64 = 10;

/// A request's final answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fate {
    Acknowledged(BlockHead, Update),
    Refused(Refusal),
    Unknown,
}

pub struct User {
    pub session: Session,
    pub conn: Option<ConnId>,
    pub reads: bool,
    /// Whether it has left output unread.
    is_blocked: bool,
    pub notices: Vec<Notice<()>>,
    pub error: Option<SessionError>,
}

impl User {
    pub fn fates(&self) -> BTreeMap<u64, Fate> {
        let mut fates = BTreeMap::new();
        for notice in self.notices.iter().cloned() {
            let (seq, fate) = match notice {
                Notice::Item {
                    head,
                    item: StreamItem::Update(update),
                    answers: Some((seq, ())),
                }
                | Notice::Answered { seq, head, update, .. } => {
                    (seq, Fate::Acknowledged(head, update))
                }
                Notice::Refused { seq, why, .. } => (seq, Fate::Refused(why)),
                Notice::InDoubt { seq, tag: Some(()), .. } => (seq, Fate::Unknown),
                _ => continue,
            };
            assert_eq!(fates.insert(seq, fate), None, "request {seq} was answered twice");
        }
        fates
    }

    pub fn updates(&self) -> Vec<(BlockHead, Update)> {
        let update = |notice: &Notice<()>| match notice {
            Notice::Item { head, item: StreamItem::Update(update), .. } => {
                Some((*head, update.clone()))
            }
            _ => None,
        };
        self.notices.iter().filter_map(update).collect()
    }
}

pub struct Rig {
    pub gateway: Gateway,
    pub venue: Venue,
    pub replicas: BTreeMap<NodeId, Replica>,
    pub leader: Option<NodeId>,
    pub users: Vec<User>,
    /// The most requests that run in one step.
    pub capacity: usize,
    pub rng: ChaCha8Rng,
    pub now: Duration,
    /// Those of the replicas that are linked from now on.
    pub rules: Rules,
    /// How often the gateway has named a connection to write to.
    pub writes: usize,
    term: u64,
}

impl Rig {
    pub fn new(seed: u64, settings: Settings) -> Self {
        let settings = Settings { oldest_rules: Rules::FIRST, ..settings };
        let mut rig = Self {
            gateway: Gateway::new(Duration::ZERO, 1, &NODES, settings),
            venue: Venue::new(),
            replicas: BTreeMap::new(),
            leader: Some(NODES[0]),
            users: Vec::new(),
            capacity: usize::MAX,
            rng: ChaCha8Rng::seed_from_u64(seed),
            now: Duration::ZERO,
            rules: Rules::FIRST,
            writes: 0,
            term: 1,
        };
        NODES.into_iter().for_each(|node| rig.relink(node));
        rig.run_ms(200);
        rig
    }

    /// Replaces a link, losing whatever was under way on it.
    pub fn relink(&mut self, node: NodeId) {
        let mut replica = Replica::default();
        replica.rules = self.rules;
        self.replicas.insert(node, replica);
        self.gateway.uplink.link_up(self.now, node);
    }

    pub fn activate(&mut self, rules: Rules) {
        self.rules = rules;
        self.replicas.values_mut().for_each(|replica| replica.rules = rules);
    }

    /// Drops a user's connection, until [`Rig::reconnect`].
    pub fn disconnect(&mut self, user: usize) {
        let user = &mut self.users[user];
        user.conn.take().inspect(|conn| self.gateway.shard.disconnect(*conn));
        user.session.disconnected();
    }

    /// Starts a new term. What the old leader had logged and not run is lost.
    pub fn elect(&mut self, leader: Option<NodeId>) {
        self.venue.queue.clear();
        (self.leader, self.term) = (leader, self.term + 1);
    }

    pub fn add(&mut self, session: Session) -> usize {
        self.users.push(User {
            session,
            conn: None,
            reads: true,
            is_blocked: false,
            notices: Vec::new(),
            error: None,
        });
        self.reconnect(self.users.len() - 1);
        self.users.len() - 1
    }

    /// Adds a user, and waits for its logon.
    pub fn log_on(&mut self, account: u32, key: u32, updates: Updates) -> usize {
        let user = self.add(session(account, key, updates));
        self.run_ms(250);
        user
    }

    pub fn reconnect(&mut self, user: usize) {
        self.disconnect(user);
        self.users[user].conn = Some(self.gateway.shard.connect(self.now, self.rng.random()));
    }

    pub fn submit(&mut self, user: usize, op: Op) -> u64 {
        self.users[user].session.submit(&[op], None, ())
    }

    /// Takes a user's connection over, and sends what its session would not. Nobody reads the answers.
    pub fn send_raw(
        &mut self,
        user: usize,
        messages: impl IntoIterator<Item = ToGateway>,
    ) -> ConnId {
        let (conn, mut bytes) = (self.users[user].conn.take().unwrap(), Vec::new());
        messages.into_iter().for_each(|it| frame::put(&it, &mut bytes));
        self.gateway.shard.receive(self.now, conn, &bytes);
        conn
    }

    pub fn run_ms(&mut self, ms: u64) {
        (0..ms / STEP_MS).for_each(|_| self.step());
    }

    pub fn close_block(&mut self) {
        self.venue.close(Millis(self.now.as_millis() as u64));
    }

    fn step(&mut self) {
        self.now += Duration::from_millis(STEP_MS);
        for user in &mut self.users {
            let Some(conn) = user.conn else { continue };
            let cut = self.rng.random_range(0..=user.session.output().len());
            let (first, second) = user.session.output().split_at(cut);
            self.gateway.shard.receive(self.now, conn, first);
            self.gateway.shard.receive(self.now, conn, second);
            user.session.wrote(user.session.output().len());
        }
        for (node, replica) in self.replicas.iter_mut().filter(|(_, replica)| !replica.is_frozen) {
            replica
                .outbox
                .drain(..)
                .for_each(|it| self.gateway.uplink.receive(self.now, *node, it));
            replica.step(&mut self.venue, self.term, self.leader == Some(*node), &mut self.rng);
        }
        for (node, message) in self.gateway.poll(self.now) {
            self.replicas.get_mut(&node).unwrap().inbox.push_back(message);
        }
        std::mem::take(&mut self.gateway.redials).into_iter().for_each(|node| self.relink(node));
        if self.leader.is_some() {
            let count = self.capacity.min(self.venue.queue.len());
            let requests: Vec<_> = self.venue.queue.drain(..count).collect();
            requests.into_iter().for_each(|request| self.venue.run(request));
            if self.now.as_millis().is_multiple_of(BLOCK_MS.into()) {
                self.close_block();
            }
        }
        self.write_all();
    }

    fn write_all(&mut self) {
        let shard = &mut self.gateway.shard;
        let dirty = BTreeSet::from_iter(std::iter::from_fn(|| shard.next_dirty(Urgency::Low)));
        self.writes += dirty.len();
        for user in &mut self.users {
            let Some(conn) = user.conn.filter(|it| user.is_blocked || dirty.contains(it)) else {
                continue;
            };
            user.is_blocked = !user.reads;
            let (bytes, is_closing) = (shard.output(conn), shard.is_closing(conn));
            let count = if user.reads || is_closing { bytes.len() } else { 0 };
            let result = user.session.receive(&bytes[..count], |notice| user.notices.push(notice));
            shard.wrote(conn, count);
            if let Err(error) = result {
                assert!(is_closing, "the gateway broke the protocol: {error}");
                shard.disconnect(conn);
                user.session.disconnected();
                (user.conn, user.error) = (None, Some(error));
            }
        }
    }
}

pub fn session(account: u32, key: u32, updates: Updates) -> Session {
    let (account, key) = (AccountId(account), KeyId(key));
    Session::new(Identity { account, key: secret(account, key) }, SessionId(7), updates)
}

pub fn order() -> Op {
    Op::Replace { order: OrderRef::Id(ClientOrderId(1)), price: Ticks(1), lots: Lots(1) }
}
