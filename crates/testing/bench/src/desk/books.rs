//! What a desk makes of each thing that its clients hear.

use super::bots::Latest;
use super::chores::{Errands, Questions};
use super::tape::{Sighting, Tape};
use super::{News, Witness};
use crate::swarm::Heard;
use crate::workload::Ops;
use kestrel_check::Record;
use kestrel_client::Notice;
use kestrel_types::client_wire::{ReadError, TradeRun};
use kestrel_types::*;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The pause after a refusal of untimed work, and before an action in doubt is posted again.
pub const RETRY_AFTER: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub enum Tag<T> {
    Own(T),
    /// Holds the operations, in case they are refused.
    Errand(Box<Ops>),
}

/// What is known of one client.
#[derive(Debug, Default)]
pub struct Seat {
    /// For a watcher, its number.
    pub account: AccountId,
    pub follows_account: bool,
    /// Known from its first logon.
    pub key: Option<KeyId>,
    pub last_update: UpdateSeq,
    /// Whether it has ever logged on, or if it watches a market, subscribed.
    pub seated: bool,
    pub watches: bool,
    /// Whether it follows a bot's account for the checker alone.
    pub audits: bool,
    /// Kept for those, and for bots.
    pub latest: Latest,
}

/// Everything of a desk but its connections.
#[derive(Debug)]
pub struct Books {
    pub seats: Vec<Seat>,
    pub unseated: usize,
    pub witness: Witness,
    tapes: FxHashMap<MarketId, Tape>,
    pub errands: Errands,
    pub questions: Questions,
    /// What no correct venue does to a client, whatever the checker says.
    pub wrongs: Vec<String>,
    /// The latest block of which anything was seen.
    pub latest: BlockId,
    pub failure: Option<String>,
    pub progress_at: Instant,
    pub retry_at: Instant,
    /// When which bot is to post which nonce again.
    pub reposts: VecDeque<(Instant, usize, u64)>,
}

impl Books {
    pub fn new(witness: Witness) -> Self {
        Self {
            seats: Vec::new(),
            unseated: 0,
            witness,
            tapes: FxHashMap::default(),
            errands: Errands::default(),
            questions: Questions::default(),
            wrongs: Vec::new(),
            latest: BlockId::default(),
            failure: None,
            progress_at: Instant::now(),
            retry_at: Instant::now(),
            reposts: VecDeque::new(),
        }
    }

    /// Makes later questions be answered as of this block or later.
    pub fn catch_up_to(&mut self, block: BlockId) {
        self.latest = self.latest.max(block);
    }

    pub fn hear<T>(
        &mut self,
        client: usize,
        session: SessionId,
        heard: Heard<Tag<T>>,
        tell: &mut impl FnMut(News<T>),
    ) {
        let Seat { account, key, .. } = self.seats[client];
        let (notice, at) = match heard {
            Heard::Notice(notice, at) => (notice, at),
            Heard::Bot(notice, at) => return self.hear_bot(client, notice, at, tell),
            Heard::Resent(seq) => {
                // The checker still has the operations.
                let id = RequestId { key: key.unwrap_or_default(), session, seq };
                let request = Request { account, id, expires: None, ops: Ops::new() };
                return self.witness.see(Record::Sent(request));
            }
            Heard::Dropped(why) => {
                self.questions.ask_again(client);
                return tell(News::Dropped(&why));
            }
            Heard::Broken(error) => {
                return self.wrong(client, format!("lost its session: {error}"));
            }
        };
        match notice {
            Notice::Item { head, item: StreamItem::Update(update), answers } => {
                self.seats[client].last_update = update.head.seq;
                if let Some((_, tag)) = answers {
                    self.answered(tag, at, head, &update, tell);
                }
                if self.seats[client].audits {
                    self.seats[client].latest.note(head, &update);
                    self.progress_at = at;
                } else {
                    tell(News::Update { at, update: &update });
                }
                self.witness.see(Record::Update { block: head, update });
            }
            Notice::Item { head, item: StreamItem::Trade(trade), .. } => {
                self.traded(client, head, trade);
            }
            Notice::Trades { head, run } => self.traded_run(client, head, run),
            Notice::Answered { tag, head, update, .. } => {
                self.answered(tag, at, head, &update, tell);
                self.witness.see(Record::FirstAnswer { block: head, update });
            }
            Notice::Refused { seq, tag, why } => {
                let id = RequestId { key: key.unwrap_or_default(), session, seq };
                self.witness.see(Record::Refused { account, id });
                match tag {
                    Tag::Own(tag) => tell(News::Refused { tag, why }),
                    Tag::Errand(ops) => {
                        self.errands.ops_in_flight -= ops.len();
                        self.errands.queue.push_back((client, *ops));
                        self.retry_at = at + RETRY_AFTER;
                    }
                }
            }
            Notice::Ready(key) => self.logged_on(client, key),
            Notice::Subscribed { stream: stream @ Stream::Trades(market), after } => {
                self.take_seat(client);
                self.tapes.entry(market).or_insert_with(|| {
                    self.witness.see(Record::Follow { reader: account.0, stream, after });
                    Tape::new(account.0, after)
                });
            }
            Notice::Ended { stream, why } => self.wrong(client, format!("lost {stream:?}: {why}")),
            Notice::Closed(head) => {
                self.catch_up_to(head.id);
                self.witness.see(Record::Block(head));
                tell(News::Closed { at, head });
            }
            Notice::Reply { id, result } => self.replied(client, id, *result, at),
            _ => {}
        }
    }

    fn traded_run(&mut self, client: usize, block: BlockHead, run: TradeRun) {
        if self.tapes.get_mut(&run.market).is_some_and(|tape| tape.has_had(block, &run)) {
            return;
        }
        match run.trades() {
            Ok(trades) => trades.into_iter().for_each(|trade| self.traded(client, block, trade)),
            Err(error) => self.wrong(client, format!("got a {error}")),
        }
    }

    fn traded(&mut self, client: usize, block: BlockHead, trade: Trade) {
        let Some(tape) = self.tapes.get_mut(&trade.market) else { return };
        match tape.see(block, trade) {
            Sighting::First => {
                self.witness.see(Record::Trade { reader: tape.reader, block, trade })
            }
            Sighting::Again => {}
            Sighting::Different => self.wrong(client, format!("alone got {trade:?} in {block:?}")),
        }
    }

    fn wrong(&mut self, client: usize, what: String) {
        let Seat { account, watches, seated, .. } = self.seats[client];
        let line = format!("{} {account} {what}", if watches { "watcher" } else { "account" });
        if seated { self.wrongs.push(line) } else { self.failure = Some(line) }
    }

    pub(super) fn take_seat(&mut self, client: usize) -> bool {
        let first = !std::mem::replace(&mut self.seats[client].seated, true);
        if first {
            self.unseated -= 1;
            self.progress_at = Instant::now();
        }
        first
    }

    fn logged_on(&mut self, client: usize, key: Option<KeyInfo>) {
        let Some(key) = key.filter(|_| self.take_seat(client)) else { return };
        let seat = &mut self.seats[client];
        (seat.key, seat.last_update) = (Some(key.id), key.last_update);
        if seat.follows_account && key.last_update.0 > 0 {
            let (stream, after) = (Stream::Account(key.account), key.last_update.0);
            self.witness.see(Record::Follow { reader: 0, stream, after });
        }
    }

    fn answered<T>(
        &mut self,
        tag: Tag<T>,
        at: Instant,
        head: BlockHead,
        update: &Update,
        tell: &mut impl FnMut(News<T>),
    ) {
        self.catch_up_to(head.id);
        self.witness.cadence.0 = head.time;
        let ops = match tag {
            Tag::Own(tag) => return tell(News::Answer { tag, at, head, update }),
            Tag::Errand(ops) => ops,
        };
        self.errands.ops_in_flight -= ops.len();
        self.errands.ops_done += ops.len() as u64;
        self.progress_at = at;
        for (op, events) in ops.iter().zip(update.per_op()) {
            if let Event::Rejected { reason, .. } = events[0] {
                let account = update.head.account;
                self.failure =
                    Some(format!("account {account}: {reason}: {:.300}", format!("{op:?}")));
            }
        }
    }

    fn replied(
        &mut self,
        client: usize,
        id: u64,
        result: Result<(BlockHead, Reply), ReadError>,
        at: Instant,
    ) {
        let Questions { queue, asked, replies, .. } = &mut self.questions;
        let Some(query) = asked.get_mut(&client).and_then(|asked| asked.remove(&id)) else {
            return;
        };
        match result {
            Ok((head, reply)) => {
                replies.push((query, head, reply));
                self.progress_at = at;
            }
            Err(ReadError::Query(QueryError::Busy | QueryError::Unavailable)) => {
                queue.push_back(query);
                self.retry_at = at + RETRY_AFTER;
            }
            Err(error) => self.failure = Some(format!("{query:?} failed: {error}")),
        }
    }
}
