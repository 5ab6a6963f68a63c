//! One thread's clients, with everything that they send and get shown to the checker.

mod books;
mod bots;
mod cadence;
mod chores;
mod tape;
mod witness;

pub use witness::{Witness, wall_clock};

use crate::swarm::{Gateway, Lateness, Swarm, Talk};
use crate::workload::Ops;
use anyhow::{Result, bail};
use books::{Books, Seat, Tag};
use chores::Questions;
use kestrel_check::Record;
use kestrel_client::{Identity, Session};
use kestrel_types::client_wire::{QUERIES_MAX, Refusal, ToGateway, Updates};
use kestrel_types::*;
use std::time::{Duration, Instant};

/// Untimed work that makes no progress for this long has failed.
const PATIENCE: Duration = Duration::from_secs(120);

/// What the owner of a desk is told. `T` is the tag given to [`Desk::submit`].
#[derive(Debug)]
pub enum News<'a, T> {
    /// A request is acknowledged. The answer reached this machine `at` that time.
    Answer { tag: T, at: Instant, head: BlockHead, update: &'a Update },
    /// A request will never run.
    Refused { tag: T, why: Refusal },
    /// An account's next update, whether or not it is also an answer.
    Update { at: Instant, update: &'a Update },
    /// A bot has an action's answer and its fills, with the reason for each item that was rejected.
    Acted { tag: T, at: Instant, rejections: &'a [String] },
    /// A bot has got so many new fills.
    Filled(usize),
    /// A bot has got a book that is as of `time`.
    Book { at: Instant, time: Millis },
    /// A gateway has warned a bot.
    Warned(&'a str),
    /// A block has closed.
    Closed { at: Instant, head: BlockHead },
    /// A connection ended, and will be made again.
    Dropped(&'a str),
}

#[derive(Debug)]
pub struct Desk<T> {
    swarm: Swarm<Tag<T>>,
    pub books: Books,
    /// The most operations of errands that may be unanswered.
    window: usize,
}

impl<T> Desk<T> {
    pub fn new(gateways: Vec<Gateway>, witness: Witness, window: usize) -> Result<Self> {
        Ok(Self { swarm: Swarm::new(gateways)?, books: Books::new(witness), window })
    }

    /// Connects a client of an account, at the home that the client library would choose.
    pub fn seat(&mut self, identity: Identity, updates: Updates) {
        let home = home_of(identity.account, self.swarm.gateway_count());
        self.seat_at(identity, updates, home);
    }

    /// Returns its number. Clients with consecutive `spread`s go to different gateways.
    fn seat_at(&mut self, identity: Identity, updates: Updates, spread: usize) -> usize {
        let follows_account = updates != Updates::AnswersOnly;
        let seat = Seat { account: identity.account, follows_account, ..Seat::default() };
        let session = Session::new(identity, SessionId(wall_clock().0), updates);
        self.add(seat, Talk::Native(session), spread)
    }

    /// Connects a client that follows a market's trades.
    pub fn seat_watcher(&mut self, number: u32, market: MarketId) {
        let mut session = Session::guest();
        session.subscribe(Stream::Trades(market), None);
        let seat = Seat { account: AccountId(number), watches: true, ..Seat::default() };
        self.add(seat, Talk::Native(session), number as usize);
    }

    /// Connects a client that asks the queued questions.
    pub fn seat_reader(&mut self, operator: Identity, spread: usize) {
        let client = self.seat_at(operator, Updates::AnswersOnly, spread);
        self.books.questions.asked.entry(client).or_default();
    }

    fn add(&mut self, seat: Seat, session: Talk<Tag<T>>, spread: usize) -> usize {
        self.books.seats.push(seat);
        self.books.unseated += 1;
        self.swarm.add(session, spread)
    }

    /// Disconnects and forgets every client.
    pub fn clear(&mut self) {
        self.swarm.clear();
        self.books.seats.clear();
        self.books.questions = Questions::default();
    }

    pub fn last_update(&self, client: usize) -> UpdateSeq {
        self.books.seats[client].last_update
    }

    /// Whether every client is seated, and every errand and question is done.
    pub fn is_idle(&self) -> bool {
        let books = &self.books;
        books.unseated == 0 && books.errands.are_done() && books.questions.are_answered()
    }

    /// Fails if untimed work has been stuck since `began`, or for a long time after it.
    pub fn check_progress(&self, began: Instant, what: &str) -> Result<()> {
        if self.books.progress_at.max(began).elapsed() > PATIENCE {
            bail!("no progress in {PATIENCE:?} while {what}");
        }
        Ok(())
    }

    /// Asks for [`News::Closed`] on one client.
    pub fn watch_blocks(&mut self, client: usize) {
        self.swarm.session(client).watch_blocks(true);
    }

    /// Drops a client's connection, or restores it.
    pub fn set_connected(&mut self, client: usize, connected: bool) {
        if connected { self.swarm.connect(client) } else { self.swarm.disconnect(client) }
    }

    pub fn set_reading(&mut self, client: usize, reads: bool) {
        self.swarm.set_reading(client, reads);
    }

    /// Sends a request of a seated client, which fell `due` then. It is never retried.
    pub fn submit(&mut self, client: usize, ops: Ops, tag: T, due: Instant) {
        self.send(client, ops, Tag::Own(tag));
        self.swarm.note_due(client, due);
    }

    fn send(&mut self, client: usize, ops: Ops, tag: Tag<T>) {
        let (seat, session) = (&self.books.seats[client], self.swarm.session(client));
        let key = seat.key.expect("only seated clients send");
        let id = RequestId { key, session: session.id(), seq: session.submit(&ops, None, tag) };
        let request = Request { account: seat.account, id, expires: None, ops };
        self.books.witness.see(Record::Sent(request));
    }

    /// From now on, it decodes and checks only between one block's answers and the next; or no longer.
    pub fn wait_for_lulls(&mut self, waits: bool) {
        self.swarm.wait_for_lulls(waits);
    }

    /// See [`Swarm::is_lull`].
    pub fn is_lull(&self) -> bool {
        self.swarm.is_lull()
    }

    /// How well it has kept time since the last call.
    pub fn take_lateness(&mut self) -> Lateness {
        std::mem::take(&mut self.swarm.lateness)
    }

    /// Whether another errand would be sent soon.
    pub fn wants_errands(&self) -> bool {
        self.books.errands.queue.len() < 16
    }

    /// Does a bounded amount of work, or else waits up to `patience` for some.
    pub fn turn(&mut self, patience: Duration, mut tell: impl FnMut(News<T>)) -> Result<()> {
        let busy = self.start_chores();
        self.repost();
        self.swarm.flush();
        self.swarm.poll(if busy { Duration::ZERO } else { patience })?;
        self.books.witness.tick();
        self.swarm.expect_answers(self.books.witness.is_near_close());
        self.swarm.deliver(|client, session, heard| {
            self.books.hear(client, session, heard, &mut tell);
        });
        if self.swarm.is_lull() {
            self.books.witness.pass_on();
        }
        self.books.failure.take().map_or(Ok(()), |failure| bail!(failure))
    }

    fn start_chores(&mut self) -> bool {
        let Books { errands, questions, retry_at, .. } = &self.books;
        if errands.queue.is_empty() && questions.queue.is_empty() || Instant::now() < *retry_at {
            return false;
        }
        let mut sent = false;
        while self.books.errands.ops_in_flight < self.window
            && let Some((client, ops)) = self.books.errands.queue.pop_front()
        {
            self.books.errands.ops_in_flight += ops.len();
            self.send(client, ops.clone(), Tag::Errand(Box::new(ops)));
            sent = true;
        }
        let Questions { queue, asked, last_id, .. } = &mut self.books.questions;
        for (&client, asked) in asked {
            while asked.len() < QUERIES_MAX
                && self.swarm.session(client).is_ready()
                && let Some(query) = queue.pop_front()
            {
                *last_id += 1;
                asked.insert(*last_id, query.clone());
                let (id, at_least) = (*last_id, self.books.latest);
                self.swarm.session(client).send(&ToGateway::Query {
                    id,
                    at_least,
                    query: query.into(),
                });
            }
        }
        sent
    }
}
