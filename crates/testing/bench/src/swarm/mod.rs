//! Thousands of client sessions on one thread, kept connected.
//!
//! Reading is split from decoding. [`Swarm::poll`] only copies bytes and notes when they came, and
//! [`Swarm::deliver`] decodes them later, a little at a time. So checking one client's answers is
//! never counted as another's wait, and never holds up what is due to be sent.
//!
//! Clients with something to say take turns at [`Swarm::flush`], and each writes all that it has.
//! A thread that falls behind therefore needs fewer writes, and is at most one round late.

mod dials;
mod inbox;
mod scouts;
mod socket;
mod talk;
#[cfg(test)]
mod tests;

pub use socket::{Gateway, Socket};
pub use talk::{Talk, Trouble};

use crate::bot::{Books, BotNotice, BotSession};
use crate::measure::Waits;
use anyhow::Result;
use inbox::{Arrival, Inbox, Need};
use kestrel_client::{Goodbye, Itinerary, Notice, Session};
use kestrel_types::SessionId;
use mio::{Events, Poll};
use smallvec::SmallVec;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A connection that owes an answer is pinged after one such silence, and left after a second.
const SILENCE: Duration = Duration::from_secs(2);
/// One that owes nothing is pinged after this many.
const IDLE_SILENCES: u8 = 4;
/// Sockets read in one poll, which bounds how long a poll can delay sending.
const READS_PER_POLL: usize = 128;
/// Sockets written in one flush, which bounds how long it can delay reading.
const WRITES_PER_FLUSH: usize = 64;
/// Bytes decoded in one delivery, for both reasons, and the most once they are overdue.
const DELIVERY_BYTES: usize = 4 << 10;
const OVERDUE_DELIVERY_BYTES: usize = 64 << 10;
/// A longer read is decoded in pieces.
const PIECE_BYTES: usize = 16 << 10;
/// A bot's bytes count for this much less, since most are books that need no decoding.
const TEXT_DISCOUNT: usize = 16;
/// While answers arrive, the thread sleeps this long between reads, and not in the poll. There each
/// answer would wake it, at the cost of the gateway that writes it if that shares the machine.
const NAP: Duration = Duration::from_micros(150);

/// What happened to one client.
#[derive(Debug)]
pub enum Heard<T> {
    /// Its session has news, which reached this machine at that time.
    Notice(Notice<T>, Instant),
    /// Likewise, for a bot.
    Bot(BotNotice<T>, Instant),
    /// Its connection ended with this request unanswered, so the next will carry it again.
    Resent(u64),
    /// Its connection ended, and it will reconnect.
    Dropped(String),
    /// Its session cannot go on, and it stays disconnected.
    Broken(String),
}

/// Takes what happened, with the client's number and session.
trait Hear<T>: FnMut(usize, SessionId, Heard<T>) {}
impl<T, F: FnMut(usize, SessionId, Heard<T>)> Hear<T> for F {}

#[derive(Debug)]
struct Client<T> {
    session: Talk<T>,
    socket: Option<Socket>,
    itinerary: Itinerary,
    /// The numbers of those under way.
    dials: Vec<usize>,
    /// Whether its connection is ending because it goes home.
    is_homeward: bool,
    /// Counts connections, so that nothing from an old one is taken for the current one's.
    epoch: u32,
    wanted: bool,
    reads: bool,
    failed: bool,
    dirty: bool,
    /// When each of the requests that wait for its turn to write fell due.
    dues: SmallVec<[Instant; 1]>,
    /// Patrols since it last heard a whole message.
    silences: u8,
    /// Whether the last patrol pinged its gateway.
    pinged: bool,
}

/// How well a swarm has kept time.
#[derive(Debug, Default)]
pub struct Lateness {
    /// From when a request fell due until it was handed to its socket.
    pub send: Waits,
    /// How long each read's bytes can have waited for it.
    pub read: Waits,
}

#[derive(Debug)]
pub struct Swarm<T> {
    gateways: Vec<Gateway>,
    clients: Vec<Client<T>>,
    poll: Poll,
    events: Events,
    dirty: VecDeque<usize>,
    dials: dials::Dials,
    scouts: scouts::Scouts,
    scratch: Vec<u8>,
    inbox: Inbox,
    books: Books,
    patrol: (Instant, usize),
    /// Nothing that is unread in a socket came before this.
    drained_at: Instant,
    pub lateness: Lateness,
}

impl<T> Swarm<T> {
    pub fn new(gateways: Vec<Gateway>) -> Result<Self> {
        anyhow::ensure!(!gateways.is_empty(), "the cluster has no gateway");
        Ok(Self {
            dials: dials::Dials::new(&gateways),
            gateways,
            clients: Vec::new(),
            poll: Poll::new()?,
            events: Events::with_capacity(READS_PER_POLL),
            dirty: VecDeque::new(),
            scouts: Default::default(),
            scratch: vec![0; 64 << 10],
            inbox: Inbox::default(),
            books: Books::default(),
            patrol: (Instant::now(), 0),
            drained_at: Instant::now(),
            lateness: Lateness::default(),
        })
    }

    pub fn gateway_count(&self) -> usize {
        self.gateways.len()
    }

    /// From now on, it leaves the cores to the gateways while their answers arrive; or no longer.
    pub fn wait_for_lulls(&mut self, waits: bool) {
        self.inbox.waits_for_lulls = waits;
    }

    /// Says whether a block is closing, so that now is no lull although nothing has arrived.
    pub fn expect_answers(&mut self, expects: bool) {
        self.inbox.expects_answers = expects;
    }

    /// Whether now is the time for work that can wait.
    pub fn is_lull(&self) -> bool {
        self.inbox.is_lull(Instant::now())
    }

    /// Connects a session, whose home is the gateway that `spread` picks, and returns its number.
    pub fn add(&mut self, session: Talk<T>, spread: usize) -> usize {
        self.clients.push(Client {
            session,
            socket: None,
            itinerary: Itinerary::new(spread % self.gateways.len(), Instant::now()),
            dials: Vec::new(),
            is_homeward: false,
            epoch: 0,
            wanted: false,
            reads: true,
            failed: false,
            dirty: false,
            dues: SmallVec::new(),
            silences: 0,
            pinged: false,
        });
        self.connect(self.clients.len() - 1);
        self.clients.len() - 1
    }

    /// Disconnects and forgets every client.
    pub fn clear(&mut self) {
        self.clients.clear();
        self.dirty.clear();
        self.inbox.clear();
        self.dials = dials::Dials::new(&self.gateways);
        self.scouts = Default::default();
    }

    /// A client's session. What is submitted to it leaves with its turn at [`Swarm::flush`].
    pub fn session(&mut self, client: usize) -> &mut Session<T> {
        let Talk::Native(session) = self.touch(client) else { unreachable!("it is a bot") };
        session
    }

    /// Likewise, for a bot.
    pub fn bot(&mut self, client: usize) -> &mut BotSession<T> {
        let Talk::Bot(bot) = self.touch(client) else { unreachable!("it is no bot") };
        bot
    }

    pub fn talk(&self, client: usize) -> &Talk<T> {
        &self.clients[client].session
    }

    /// Gives a client a turn to write.
    fn touch(&mut self, client: usize) -> &mut Talk<T> {
        if !std::mem::replace(&mut self.clients[client].dirty, true) {
            self.dirty.push_back(client);
        }
        &mut self.clients[client].session
    }

    /// Notes when the request that was just submitted fell due.
    pub fn note_due(&mut self, client: usize, due: Instant) {
        self.clients[client].dues.push(due);
    }

    /// Drops a client's connection until [`Swarm::connect`].
    pub fn disconnect(&mut self, client: usize) {
        self.clients[client].wanted = false;
        self.clients[client].itinerary.stay();
        self.drop_dials(client);
        self.hang_up(client);
    }

    pub fn connect(&mut self, client: usize) {
        if !std::mem::replace(&mut self.clients[client].wanted, true) {
            self.dial_again(client);
        }
    }

    /// Makes a client cease to read, or read again.
    pub fn set_reading(&mut self, client: usize, reads: bool) {
        self.clients[client].reads = reads;
        self.read(client, true);
    }

    /// Writes what the sessions that have waited longest have to say.
    pub fn flush(&mut self) {
        for _ in 0..WRITES_PER_FLUSH {
            let Some(number) = self.dirty.pop_front() else { return };
            self.write(number);
            let (client, now) = (&mut self.clients[number], Instant::now());
            client.dirty = false;
            client.dues.drain(..).for_each(|due| self.lateness.send.record(now - due, 1));
        }
    }

    fn write(&mut self, number: usize) {
        let client = &mut self.clients[number];
        let Some(socket) = client.socket.as_mut().filter(|_| !client.failed) else { return };
        match socket.write(client.session.output()) {
            Ok(count) => client.session.wrote(count),
            Err(error) => {
                // The gateway's last words may say why.
                self.read(number, true);
                self.fail(number, error.kind().to_string());
            }
        }
    }

    /// Reads the sockets that are ready, waiting up to `patience` if there is nothing else to do.
    ///
    /// The wait is rounded up to a millisecond, so requests that fall due in one share a wake-up.
    pub fn poll(&mut self, patience: Duration) -> Result<()> {
        let now = Instant::now();
        self.feel_pulses(now);
        self.dial(now);
        self.send_scouts(now);
        self.patrol(now);
        if self.inbox.is_full() {
            return Ok(());
        }
        let has_work = !self.dirty.is_empty() || self.inbox.need(now) != Need::NotYet;
        let mut patience = if has_work { Duration::ZERO } else { patience };
        let last_reads = self.events.iter().count();
        if self.inbox.waits_for_lulls
            && !patience.is_zero()
            && (1..READS_PER_POLL).contains(&last_reads)
        {
            std::thread::sleep(NAP);
            patience = Duration::ZERO;
        }
        let asked_at = Instant::now();
        match self.poll.poll(&mut self.events, Some(patience)) {
            Err(error) if error.kind() == std::io::ErrorKind::Interrupted => return Ok(()),
            other => other?,
        }
        let events = std::mem::replace(&mut self.events, Events::with_capacity(0));
        // A poll ends with the first arrival, so waiting in it delayed nothing.
        let (count, ended_at) = (events.iter().count(), Instant::now());
        let away = (ended_at - self.drained_at).saturating_sub(patience.min(ended_at - asked_at));
        self.lateness.read.record(away, count as u64);
        if count < READS_PER_POLL {
            self.drained_at = ended_at;
        }
        for event in &events {
            let (number, closing) = (event.token().0, event.is_read_closed() || event.is_error());
            if let Some(number) = number.checked_sub(scouts::FIRST_TOKEN) {
                self.hear_scout(number, closing);
                continue;
            }
            if let Some(id) = number.checked_sub(dials::FIRST_TOKEN) {
                self.hear_dial(id, closing);
                continue;
            }
            if event.is_readable() || closing {
                self.read(number, closing);
            }
            let client = &self.clients[number];
            if !client.session.output().is_empty() || client.socket.iter().any(Socket::wants_write)
            {
                self.touch(number);
            }
        }
        self.events = events;
        Ok(())
    }

    /// Decodes some of what was read.
    pub fn deliver(&mut self, mut hear: impl FnMut(usize, SessionId, Heard<T>)) {
        self.take_greetings(&mut hear);
        let mut budget = match self.inbox.need(Instant::now()) {
            Need::NotYet => return,
            Need::Due => DELIVERY_BYTES,
            Need::Overdue => OVERDUE_DELIVERY_BYTES,
        };
        while budget > 0
            && let Some((Arrival { client: number, epoch, at, what }, bytes)) =
                self.inbox.pop(PIECE_BYTES)
        {
            let client = &mut self.clients[number];
            if epoch != client.epoch {
                continue;
            }
            let (id, was_ready) = (client.session.id(), client.session.is_ready());
            let discount = if client.session.is_bot() { TEXT_DISCOUNT } else { 1 };
            budget = budget.saturating_sub(bytes.len() / discount);
            let received = what.map_err(Trouble::Passing).and_then(|_| {
                client.session.receive(bytes, at, &mut self.books, |heard| {
                    client.silences = 0;
                    hear(number, id, heard);
                })
            });
            if let Err(trouble) = received {
                self.end_connection(number, trouble, &mut hear);
                continue;
            }
            if client.session.is_ready() && !was_ready {
                client.itinerary.arrive(&self.dials.sites, at);
                self.drop_dials(number);
                self.plan_scout(number);
            }
            if !self.clients[number].session.output().is_empty() {
                self.touch(number);
            }
        }
        self.inbox.tidy();
    }

    fn tell_of_resends(&self, number: usize, hear: &mut impl Hear<T>) {
        if let Talk::Native(session) = &self.clients[number].session
            && session.is_ready()
        {
            session
                .unanswered()
                .for_each(|(seq, _)| hear(number, session.id(), Heard::Resent(seq)));
        }
    }

    fn end_connection(&mut self, number: usize, trouble: Trouble, hear: &mut impl Hear<T>) {
        self.tell_of_resends(number, hear);
        let heard = match trouble {
            Trouble::Passing(why) => {
                self.redial(number, false);
                Heard::Dropped(why)
            }
            Trouble::Stopping => {
                self.redial(number, true);
                Heard::Dropped(Goodbye::Stopping.to_string())
            }
            Trouble::Lasting(why) => {
                self.disconnect(number);
                Heard::Broken(why)
            }
        };
        hear(number, self.clients[number].session.id(), heard);
    }

    fn read(&mut self, number: usize, closing: bool) {
        let client = &mut self.clients[number];
        let listens = !client.failed && client.reads;
        let Some(socket) = client.socket.as_mut().filter(|_| listens) else { return };
        let start = self.inbox.bytes.len();
        let result = socket.read(&mut self.scratch, &mut self.inbox.bytes, closing);
        if let count @ 1.. = self.inbox.bytes.len() - start {
            let (epoch, at, what) = (client.epoch, Instant::now(), Ok(count));
            self.inbox
                .push(Arrival { client: number, epoch, at, what }, !client.session.is_ready());
            let gateway = client.itinerary.current();
            self.heard_from(gateway, at);
        }
        if let Err(error) = result {
            self.fail(number, error.kind().to_string());
        }
    }

    /// Ends a connection once what it already brought has been delivered.
    fn fail(&mut self, number: usize, why: String) {
        let client = &mut self.clients[number];
        client.failed = true;
        let (epoch, at) = (client.epoch, Instant::now());
        self.inbox.push(Arrival { client: number, epoch, at, what: Err(why) }, true);
    }

    fn hang_up(&mut self, number: usize) {
        let client = &mut self.clients[number];
        client.socket = None;
        client.session.disconnected();
        (client.epoch, client.is_homeward) = (client.epoch + 1, false);
        (client.failed, client.silences) = (false, 0);
    }

    fn redial(&mut self, number: usize, is_stopping: bool) {
        let client = &mut self.clients[number];
        if client.is_homeward {
            client.itinerary.go_home(Instant::now());
            return self.dial_again(number);
        }
        client.itinerary.move_on(is_stopping, Instant::now());
        self.hang_up(number);
        self.plan_dial(number);
    }

    fn dial_again(&mut self, number: usize) {
        self.hang_up(number);
        self.drop_dials(number);
        self.clients[number].itinerary.dial_again(Instant::now());
        self.plan_dial(number);
    }

    /// Visits each client once per [`SILENCE`], to notice single connections that died without a word.
    fn patrol(&mut self, now: Instant) {
        let step = SILENCE / self.clients.len().max(1) as u32;
        // Time in which this thread did not run says nothing about the gateways.
        self.patrol.0 = self.patrol.0.max(now - step.max(SILENCE / 10));
        while !self.clients.is_empty() && self.patrol.0 + step <= now {
            let number = (self.patrol.1 + 1) % self.clients.len();
            self.patrol = (self.patrol.0 + step, number);
            let client = &mut self.clients[number];
            let waits = client.session.is_waiting();
            let listens = client.socket.is_some() && client.reads && !client.failed;
            client.silences = if listens { client.silences + 1 } else { 0 };
            if std::mem::take(&mut client.pinged) && client.silences > 1 {
                self.fail(number, dials::SILENT.into());
            } else if client.silences > if waits { 1 } else { IDLE_SILENCES } {
                client.pinged = true;
                self.touch(number).ping();
            }
        }
    }
}
