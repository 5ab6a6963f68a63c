//! The half of a gateway that faces clients. Shards share nothing, so each can have a thread.

mod admission;
mod backlogs;
mod connection;
mod farewells;
mod followed;
mod history;
mod in_flight;
mod inbound;
mod leaving;
mod logon;
mod lookups;
mod overtaken;
mod owning;
mod pages;
mod parked;
mod publish;
mod reads;
mod recent;
mod requests;
mod rights;
mod rollback;
mod senders;
mod singles;
mod spent;
mod streams;
mod sweeps;
mod wants;
mod watchdog;
mod watches;
mod welcomes;
mod withheld;

pub use connection::{ConnId, Urgency};

use crate::{Route, Settings, Stats, ToShard, ToUplink};
use connection::{Caller, Connection, Connections, Phase};
use kestrel_types::{client_wire::*, *};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// How often timeouts and backlogs are checked, and failed reads are tried again.
const SWEEP_EVERY: Duration = Duration::from_millis(50);

/// Writes some of a connection's output and returns the count, or returns None to be given no more.
pub type Write<'a> = dyn FnMut(ConnId, &[u8]) -> Option<usize> + 'a;

/// Some of a gateway's connections, with their requests and subscriptions.
///
/// After giving it inputs, call [`Shard::poll`], then write [`Shard::output`] to each connection
/// that [`Shard::next_dirty`] names.
#[derive(Debug, Default)]
pub struct Shard {
    /// What has happened since the owner last took it.
    pub stats: Stats,
    settings: Settings,
    now: Duration,
    next_sweep: Duration,
    leaving: Option<leaving::Leaving>,
    connections: Connections,
    /// Connections by the time of their greeting, until their logon is due.
    greeted: VecDeque<(Duration, ConnId)>,
    /// Connections that did not take all their output.
    backlogged: BTreeSet<ConnId>,
    block_watchers: BTreeSet<ConnId>,
    ended_watches: BTreeSet<ConnId>,
    route: Route,
    lineage: Option<Lineage>,
    in_flight: in_flight::InFlight,
    senders: senders::Senders,
    spent: spent::Spent,
    /// The bytes of long frames that have yet to end.
    inputs: crate::Shares,
    /// What all connections keep of answers that came before their requests.
    overtaken_bytes: usize,
    admission: admission::Admission,
    welcomes: welcomes::Welcomes,
    checks: rollback::Checks,
    /// The block whose pieces are arriving, once there is a feed.
    open: Option<BlockId>,
    /// The block that history must reach to meet the feed.
    closed: BlockId,
    closed_at: Millis,
    /// The connections that speak for those that have been cut off.
    stand_ins: BTreeMap<ConnId, farewells::Farewell>,
    farewell_salt: Option<u64>,
    watchdog: watchdog::Watchdog,
    streams: streams::Streams,
    wants: wants::Wants,
    watches: watches::Watches,
    staged: publish::Staged,
    recent: recent::Recent,
    reads: reads::Reads,
    sweeps: sweeps::Sweeps,
    pages: pages::Pages,
    to_uplink: Vec<ToUplink>,
    scratch: Vec<u8>,
}

impl Shard {
    /// A shard without connections.
    pub fn new(settings: Settings) -> Self {
        let senders = senders::Senders::new(settings.window_ops_min);
        Self {
            settings,
            senders,
            inputs: crate::Shares::new(settings.input_bytes_max),
            ..Self::default()
        }
    }

    /// Takes a new connection. `challenge` must be unpredictable.
    pub fn connect(&mut self, now: Duration, challenge: [u8; 32]) -> ConnId {
        let conn = self.open_connection(Phase::Greeted(Box::new(challenge)));
        self.greeted.push_back((now, conn));
        self.connections.send(conn, &FromGateway::Hello { version: GREETING_VERSION, challenge });
        conn
    }

    /// Takes a connection from within the process, which skips the logon and may read everything.
    /// With a key that the caller has authenticated, it may send requests, and gets their answers.
    pub fn connect_trusted(&mut self, session: Option<(KeyInfo, SessionId)>) -> ConnId {
        let conn = self.open_connection(Phase::Guest);
        self.connections.all[conn].trusted = true;
        if let Some((KeyInfo { account, id: key, role, .. }, session)) = session {
            self.connections.all[conn].phase = Phase::Keyed(Caller { account, key, role, session });
            self.join(conn, Stream::Account(account), streams::Position::Aside);
        }
        conn
    }

    fn open_connection(&mut self, phase: Phase) -> ConnId {
        self.stats.counters.connections_opened += 1;
        self.connections.all.insert(Connection::new(phase))
    }

    /// Takes bytes from a connection.
    pub fn receive(&mut self, now: Duration, conn: ConnId, bytes: &[u8]) {
        self.now = now;
        if self.is_closing(conn) {
            return;
        }
        let mut input = std::mem::take(&mut self.connections.all[conn].input);
        match input.feed(bytes, |bytes| self.consume(conn, bytes)) {
            Ok(()) => self.keep_input(conn, input),
            Err(why) => self.shut(conn, why),
        }
    }

    /// Forgets a connection. Its requests are no longer forwarded: its client must resend them.
    pub fn disconnect(&mut self, conn: ConnId) {
        self.say_farewell(conn);
        self.detach(conn);
        self.ended_watches.remove(&conn);
        if self.connections.all.remove(conn).is_some() {
            self.stats.counters.connections_closed += 1;
        }
    }

    /// Takes the uplink's next message.
    pub fn handle(&mut self, now: Duration, message: ToShard) {
        self.handle_and_write(now, message, &mut |_, _| None);
    }

    /// The same. If it closes a block, `write` gets the oldest answers before the others are made
    /// ready, unless the block ends a right to read. [`Shard::next_dirty`] still names their connections afterwards.
    pub fn handle_and_write(&mut self, now: Duration, message: ToShard, write: &mut Write) {
        self.now = now;
        match message {
            ToShard::History(lineage) => self.set_lineage(lineage),
            ToShard::Route(route) => self.set_route(route),
            ToShard::FeedStart(block) => self.start_feed(block),
            ToShard::Chunk(chunk) => self.stage(chunk, write),
            ToShard::Retract => self.retract(),
            ToShard::Share(share) => self.set_share(share),
            ToShard::Reply { token, result } if self.sweeps.awaits(token) => self.swept(*result),
            ToShard::Reply { token, result } if self.checks.awaits(token) => {
                self.time_found(token, *result)
            }
            ToShard::Reply { token, result } if self.watches.awaits(token) => {
                self.census_found(*result)
            }
            ToShard::Reply { token, result } => self.replied(token, *result),
            ToShard::Controlled { token, result } => {
                self.tell(token, |id| FromGateway::Controlled { id, result });
            }
            ToShard::Status { token, status } => {
                self.tell(token, |id| FromGateway::Status { id, status });
            }
        }
    }

    /// Lets time pass, and returns the messages for the uplink. Call it at least every 50 ms.
    pub fn poll(&mut self, now: Duration) -> Vec<ToUplink> {
        self.now = now;
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_EVERY;
            self.admission.tick(&self.settings, now);
            self.connections.list_put_off(now);
            self.excuse_executed();
            self.admit_parked();
            self.release_replies();
            self.tend_checks();
            self.reads.wake();
            self.drop_unwanted_reads();
            self.expire_logons();
            self.review_wants();
            self.trim_backlogs();
            self.drop_stand_ins();
        }
        self.welcome_some();
        self.send_some_away();
        // Without a feed, a request's answer could pass unseen.
        if self.open.is_some() {
            self.forward();
        }
        self.take_large_replies();
        self.sweep();
        self.send_reads();
        self.send_pages();
        self.tend_watches();
        std::mem::take(&mut self.to_uplink)
    }

    /// The next connection that has new output, most urgent and then longest waiting first.
    pub fn next_dirty(&mut self, at_least: Urgency) -> Option<ConnId> {
        self.connections.next_dirty(at_least)
    }

    /// The bytes to write to a connection.
    pub fn output(&self, conn: ConnId) -> &[u8] {
        self.connections.all.get(conn).map_or(&[], Connection::unwritten)
    }

    /// Reports an attempt to write, also if it wrote nothing.
    pub fn wrote(&mut self, conn: ConnId, count: usize) {
        let Some(connection) = self.connections.all.get_mut(conn) else { return };
        connection.wrote(count);
        match connection.unwritten().len() {
            0 => {}
            size if size > self.settings.backlog_bytes_max => self.shut(conn, Goodbye::SlowReader),
            _ => _ = self.backlogged.insert(conn),
        }
    }

    /// Whether to drop a connection, after one more attempt to write its output.
    pub fn is_closing(&self, conn: ConnId) -> bool {
        self.connections.all.get(conn).is_none_or(|it| matches!(it.phase, Phase::Closing))
    }

    fn shut(&mut self, conn: ConnId, why: Goodbye) {
        if self.is_closing(conn) {
            return;
        }
        self.stats.counters.slow_readers += u64::from(why == Goodbye::SlowReader);
        self.stats.counters.stuck += u64::from(why == Goodbye::Stuck);
        self.stats.counters.bad_clients += u64::from(!why.is_transient());
        if why == Goodbye::SlowReader {
            self.connections.all[conn].was_too_slow = true;
            self.say_farewell(conn);
        }
        self.connections.send(conn, &FromGateway::Bye(why));
        self.detach(conn);
    }

    fn detach(&mut self, conn: ConnId) {
        self.forget_single(conn);
        let Some(connection) = self.connections.all.get_mut(conn) else { return };
        self.senders.leave(connection);
        self.ended_watches.extend(connection.is_watch().then_some(conn));
        connection.phase = Phase::Closing;
        connection.overtaken.clear(&mut self.overtaken_bytes);
        connection
            .pending
            .drain(..)
            .for_each(|(_, ticket)| self.in_flight.abandon(ticket, self.now));
        connection.streams.drain(..).for_each(|stream| self.streams.leave(stream, conn));
        self.block_watchers.remove(&conn);
        self.watches.forget(conn);
        self.backlogged.remove(&conn);
    }
}
