//! One bot's socket: bytes in, notices and bytes out. It outlives its connections.
//!
//! On each it subscribes anew, and posts again whatever is unanswered, in order. An action is done
//! once its answer has come, and `userFills` has brought the fills that the answer tells of.

use super::frames::{self, Incoming, Reader};
use super::messages::{Message, Outcome};
use super::{Action, Books};
use crate::swarm::Trouble;
use kestrel_check::{FillRow, OnSocket, Status};
use kestrel_http::Hex;
use kestrel_types::{ClientOrderId, Lots, MarketId, Millis, client_wire::Refusal};
use rustc_hash::FxHashMap;
use serde_json::json;
use std::collections::BTreeMap;

/// What a bot has learnt. `T` is the tag given to [`BotSession::post`].
#[derive(Debug, PartialEq)]
pub enum BotNotice<T> {
    /// Something for the checker.
    Saw(OnSocket),
    /// All its subscriptions have begun.
    Following,
    /// It has an action's answer and fills, with the reason for each item that was rejected.
    Done {
        tag: T,
        rejections: Vec<String>,
    },
    /// An action will never run.
    Refused {
        tag: T,
        why: Refusal,
    },
    /// An action may have run, so it waits for [`BotSession::repost`].
    InDoubt {
        nonce: u64,
    },
    /// So many new fills have come.
    Filled(usize),
    /// A book of this time has come.
    Book(Millis),
    /// The gateway has said something on the channel for errors.
    Warned(String),
    Pong,
}

#[derive(Debug)]
struct Posted<T> {
    tag: T,
    frame: Box<[u8]>,
    attempts: u32,
    awaits_repost: bool,
}

/// An action whose fills have yet to come.
#[derive(Debug)]
struct Unfilled<T> {
    nonce: u64,
    done: BotNotice<T>,
    fills: Vec<(ClientOrderId, Lots)>,
}

/// What lasts for one connection.
#[derive(Debug, Default)]
struct Connection {
    reader: Reader,
    output: Vec<u8>,
    is_open: bool,
    unconfirmed: usize,
    has_fills: bool,
    /// What orders have taken by `userFills`, until their answers come.
    taken: FxHashMap<ClientOrderId, Lots>,
    book_times: FxHashMap<MarketId, Millis>,
}

#[derive(Debug)]
pub struct BotSession<T> {
    token: String,
    address: String,
    books: Vec<MarketId>,
    connection: Connection,
    unanswered: BTreeMap<u64, Posted<T>>,
    unfilled: Vec<Unfilled<T>>,
    last_nonce: u64,
    /// Up to this nonce, fills may have been too old for a snapshot, and so may never come.
    forgotten: u64,
}

impl<T> BotSession<T> {
    pub fn new(token: String, address: Hex<20>, books: Vec<MarketId>) -> Self {
        let (connection, unanswered, unfilled, last_nonce, forgotten) = Default::default();
        Self {
            token,
            address: address.to_string(),
            books,
            connection,
            unanswered,
            unfilled,
            last_nonce,
            forgotten,
        }
    }

    pub fn is_ready(&self) -> bool {
        self.connection.is_open
    }

    pub fn is_following(&self) -> bool {
        self.connection.has_fills && self.connection.unconfirmed == 0
    }

    pub fn is_waiting(&self) -> bool {
        !self.unanswered.is_empty()
    }

    pub fn output(&self) -> &[u8] {
        &self.connection.output
    }

    pub fn wrote(&mut self, count: usize) {
        self.connection.output.drain(..count);
    }

    /// What a new connection to that host must write first.
    pub fn opening(&self, host: &str) -> Vec<u8> {
        frames::opening(host, &format!("/t/{}/ws", self.token))
    }

    pub fn disconnected(&mut self) {
        self.connection = Connection::default();
    }

    pub fn ping(&mut self) {
        if self.is_ready() {
            frames::put_text(json!({"method": "ping"}).to_string(), &mut self.connection.output);
        }
    }

    /// Posts an action now, or on the next connection. Gives what the checker is to see of it.
    pub fn post(&mut self, Action { nonce, ops, frame }: Action, tag: T) -> OnSocket {
        let mut posted = Posted { tag, frame, attempts: 0, awaits_repost: false };
        self.connection.post(&mut posted);
        self.unanswered.insert(nonce, posted);
        self.last_nonce = nonce;
        OnSocket::Posted { nonce, ops }
    }

    pub fn repost(&mut self, nonce: u64) {
        if let Some(posted) = self.unanswered.get_mut(&nonce).filter(|it| it.awaits_repost) {
            self.connection.post(posted);
        }
    }

    pub fn receive(
        &mut self,
        bytes: &[u8],
        books: &mut Books,
        mut notify: impl FnMut(BotNotice<T>),
    ) -> Result<(), Trouble> {
        let mut reader = std::mem::take(&mut self.connection.reader);
        let result = reader.read(bytes, |incoming| {
            match incoming {
                Incoming::Opened => self.open(&mut notify),
                Incoming::Ping(body) => frames::put_pong(body, &mut self.connection.output),
                Incoming::Closed(why) => return Err(Trouble::Passing(why)),
                Incoming::Message(text) => {
                    let wrong = |why| {
                        Trouble::Lasting(format!("{why}: {:.300}", String::from_utf8_lossy(text)))
                    };
                    self.handle(books.read(text).map_err(wrong)?, &mut notify)?;
                }
            }
            Ok(())
        });
        self.connection.reader = reader;
        result
    }

    fn open(&mut self, notify: &mut impl FnMut(BotNotice<T>)) {
        self.connection.is_open = true;
        let own = ["orderUpdates", "userFills"].map(|it| json!({"type": it, "user": self.address}));
        let books = self.books.iter().map(|it| json!({"type": "l2Book", "coin": format!("M{it}")}));
        for feed in own.into_iter().chain(books) {
            let text = json!({"method": "subscribe", "subscription": feed}).to_string();
            frames::put_text(text, &mut self.connection.output);
            self.connection.unconfirmed += 1;
        }
        for (&nonce, posted) in &mut self.unanswered {
            if posted.attempts > 0 {
                notify(BotNotice::Saw(OnSocket::Reposted { nonce }));
            }
            self.connection.post(posted);
        }
    }

    fn handle(
        &mut self,
        message: Message,
        notify: &mut impl FnMut(BotNotice<T>),
    ) -> Result<(), Trouble> {
        let (was_following, connection) = (self.is_following(), &mut self.connection);
        match message {
            Message::Post { id, outcome } => self.answered(id, outcome, notify)?,
            Message::Orders(rows) => notify(BotNotice::Saw(OnSocket::Orders(rows))),
            Message::Fills { rows, snapshot } => self.filled(rows, snapshot, notify),
            Message::Book { market, time } => {
                if connection.book_times.insert(market, time) > Some(time) {
                    return Err(Trouble::Lasting(format!(
                        "the book of market {market} went back to {time}"
                    )));
                }
                notify(BotNotice::Book(time));
            }
            Message::Subscribed { feed, is_whole } => {
                connection.unconfirmed = connection.unconfirmed.saturating_sub(1);
                if feed == "orderUpdates" {
                    notify(BotNotice::Saw(OnSocket::FollowsOrders { is_whole }));
                }
            }
            // The post's own answer follows.
            Message::Error(why) if why.starts_with("Post ") => {}
            // It may have refused a subscription.
            Message::Error(why) if connection.unconfirmed > 0 => return Err(Trouble::Passing(why)),
            Message::Error(why) => notify(BotNotice::Warned(why)),
            Message::Pending => {}
            Message::Pong => notify(BotNotice::Pong),
        }
        if self.is_following() && !was_following {
            notify(BotNotice::Following);
        }
        Ok(())
    }

    fn answered(
        &mut self,
        nonce: u64,
        outcome: Outcome,
        notify: &mut impl FnMut(BotNotice<T>),
    ) -> Result<(), Trouble> {
        let Some(posted) = self.unanswered.remove(&nonce).filter(|it| !it.awaits_repost) else {
            return Err(Trouble::Lasting(format!("post {nonce} got an answer too many")));
        };
        let why = match outcome {
            Outcome::Ran(statuses, rejections) => {
                let fills = statuses.iter().filter_map(|status| match *status {
                    Status::Filled { id, lots, .. } => Some((id, lots)),
                    _ => None,
                });
                let done = BotNotice::Done { tag: posted.tag, rejections };
                let action = Unfilled { nonce, done, fills: fills.collect() };
                notify(BotNotice::Saw(OnSocket::Answered { nonce, statuses }));
                self.unfilled.push(action);
                self.finish_filled(self.unfilled.len() - 1, notify);
                return Ok(());
            }
            Outcome::NotNow(why) if posted.attempts == 1 => why,
            Outcome::NonceTooLow => Refusal::Superseded,
            // An earlier attempt may have run.
            Outcome::NotNow(_) | Outcome::InDoubt => {
                self.unanswered.insert(nonce, Posted { awaits_repost: true, ..posted });
                notify(BotNotice::Saw(OnSocket::Reposted { nonce }));
                notify(BotNotice::InDoubt { nonce });
                return Ok(());
            }
        };
        notify(BotNotice::Saw(OnSocket::Refused { nonce }));
        notify(BotNotice::Refused { tag: posted.tag, why });
        Ok(())
    }

    fn filled(
        &mut self,
        rows: Vec<FillRow>,
        snapshot: Option<bool>,
        notify: &mut impl FnMut(BotNotice<T>),
    ) {
        if !std::mem::replace(&mut self.connection.has_fills, true) {
            let is_whole = snapshot != Some(false);
            if !is_whole {
                self.forgotten = self.last_nonce;
            }
            notify(BotNotice::Saw(OnSocket::FollowsFills { is_whole }));
        }
        for row in rows.iter().filter(|row| row.crossed) {
            if let Some((id, _)) = row.order {
                *self.connection.taken.entry(id).or_default() += row.lots;
            }
        }
        if snapshot.is_none() {
            notify(BotNotice::Filled(rows.len()));
        }
        notify(BotNotice::Saw(OnSocket::Fills(rows)));
        self.finish_filled(0, notify);
    }

    /// Ends the wait of those that have their fills, among the unfilled actions `from` one on.
    fn finish_filled(&mut self, from: usize, notify: &mut impl FnMut(BotNotice<T>)) {
        let taken = &mut self.connection.taken;
        let is_done = |action: &mut Unfilled<T>| {
            let is_done = action.nonce <= self.forgotten
                || action.fills.iter().all(|(id, lots)| taken.get(id) >= Some(lots));
            action.fills.iter().filter(|_| is_done).for_each(|(id, _)| _ = taken.remove(id));
            is_done
        };
        self.unfilled.extract_if(from.., is_done).for_each(|action| notify(action.done));
    }
}

impl Connection {
    fn post<T>(&mut self, posted: &mut Posted<T>) {
        if self.is_open {
            self.output.extend_from_slice(&posted.frame);
            (posted.attempts, posted.awaits_repost) = (posted.attempts + 1, false);
        }
    }
}
