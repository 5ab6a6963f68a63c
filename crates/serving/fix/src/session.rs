//! A session that has logged on, without sockets or clocks.

use crate::cursor::{Cursor, Position};
use crate::desk::{Desk, Office, Progress, Terms};
use crate::follower::{Follower, Line, Step};
use crate::known::{Alias, KnownOrders};
use crate::link::Link;
use crate::message::{Fault, Fields};
use crate::outgoing::Outgoing;
use crate::questions::{Answered, Purpose};
use crate::{frames, markets::Markets, names, tags::*};
use hotfix_message::message::Message;
use kestrel_types::client_wire::{Doubt, FromGateway, Goodbye, ToGateway, Updates};
use kestrel_types::{
    AccountId, BlockHead, Event, Millis, Orders, Query, Reply, Rules, Stories, StreamItem,
    UpdateSeq,
};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

/// A mass quote of 1,000 levels takes about 60 KiB.
pub const MESSAGE_BYTES_MAX: usize = 256 << 10;
/// With this much unwritten, nothing more is read or worded. The shard then keeps the account's updates.
const BACKLOG_BYTES_MAX: usize = 256 << 10;
/// The events that one turn words, which takes about half a millisecond.
const STEPS_PER_TURN: usize = 128;
/// Events are taken from a line only while fewer wait.
const STEPS_AHEAD: usize = 4_096;
/// So much input is read beyond a request that waits, so that one query serves the next thousand too.
const INPUT_AHEAD_BYTES: usize = 256 << 10;
/// What [`Link::spent`] may come to in a tick, which is about 2% of a core. The client is then not read.
const SPENT_PER_TICK: usize = 2_000;
const TICK_MAX: Duration = Duration::from_millis(500);
/// How long a gateway may be without a leader or blocks before its clients are sent to another.
const OUTAGE_MAX: Duration = Duration::from_secs(3);
/// How long a client's logout waits for the answers to its requests.
const FAREWELL_MAX: Duration = Duration::from_secs(5);

/// Opens a line of an account.
pub type OpenLine = Box<dyn FnMut(AccountId, Updates) -> Box<dyn Line> + Send>;

/// Where an account's reports begin.
pub struct Start {
    pub account: AccountId,
    /// The last update before the block in which `told` lies or ends.
    pub after: UpdateSeq,
    pub told: Position,
    /// Whether the account had later updates by the logon.
    pub has_missed: bool,
    pub orders: KnownOrders,
}

/// All that a logon has found out.
pub struct Opening {
    pub link: Link,
    /// The answer to the logon, which lacks only the cursor.
    pub welcome: Outgoing,
    pub markets: Markets,
    /// The logon's own account is the first.
    pub starts: Vec<Start>,
    /// See [`Cursor::time`].
    pub time: Millis,
    /// None for a drop copy.
    pub terms: Option<Terms>,
}

pub struct Session {
    pub link: Link,
    /// Those in force, as of the last tick.
    pub rules: Rules,
    markets: Markets,
    /// Emptied at the session's end, which is the end of its lease.
    followers: Vec<Follower>,
    open_line: OpenLine,
    /// The follower that goes first in the next turn.
    turn: usize,
    time: Millis,
    desk: Option<Desk>,
    input: Vec<u8>,
    /// Whether the client has closed its end. What it sent before still runs.
    has_hung_up: bool,
    /// A request that cannot be acted on yet, and its bytes.
    waiting: Option<(Message, Vec<u8>)>,
    /// Whether the markets have been read for that.
    are_markets_fresh: bool,
    /// Whether an update has come since the last tick.
    has_heard_venue: bool,
    unserved_since: Option<Instant>,
}

impl Session {
    pub fn new(opening: Opening, rules: Rules, mut open_line: OpenLine, input: Vec<u8>) -> Self {
        let Opening { link, welcome, markets, starts, time, terms } = opening;
        let follow = |it: Start| {
            Follower::new(
                it.account,
                open_line(it.account, Updates::After(it.after)),
                it.told,
                it.orders,
            )
        };
        let mut this = Self {
            link,
            rules,
            markets,
            followers: starts.into_iter().map(follow).collect(),
            open_line,
            turn: 0,
            time,
            desk: terms.map(Desk::new),
            input,
            has_hung_up: false,
            waiting: None,
            are_markets_fresh: false,
            has_heard_venue: false,
            unserved_since: None,
        };
        this.send_with_cursor(welcome);
        this
    }

    /// How often [`Self::tick`] must be called.
    pub fn tick_gap(&self) -> Duration {
        self.desk.as_ref().and_then(Desk::renewal_gap).map_or(TICK_MAX, |it| it.min(TICK_MAX))
    }

    pub fn waiting_since(&self) -> Option<Instant> {
        self.desk.as_ref()?.waiting_since()
    }

    pub fn is_backlogged(&self) -> bool {
        self.link.unwritten().len() >= BACKLOG_BYTES_MAX
    }

    /// Until its line holds the lease, its socket is neither read nor written. Either could show that the client
    /// has gone, and the orders would then stay until the lease lapsed.
    fn is_opening(&self) -> bool {
        !self.link.is_ended() && self.desk.as_ref().is_some_and(Desk::awaits_lease)
    }

    /// What may be written now.
    pub fn output(&self) -> &[u8] {
        if self.is_opening() { &[] } else { self.link.unwritten() }
    }

    /// Whether its socket is to be read.
    pub fn takes_input(&self) -> bool {
        let is_over = self.link.is_ended() || self.link.leaving_since.is_some() || self.has_hung_up;
        let has_room = self.takes_messages() || self.input.len() < INPUT_AHEAD_BYTES;
        has_room && !(is_over || self.is_opening())
    }

    /// Whether the next message can be acted on.
    fn takes_messages(&self) -> bool {
        let is_over = self.link.is_ended() || self.link.leaving_since.is_some();
        let is_spent = self.link.spent >= SPENT_PER_TICK;
        let is_held_up = self.is_opening() || self.waiting.is_some() || self.is_backlogged();
        !(is_over || is_spent || is_held_up)
    }

    pub fn end(&mut self, why: impl std::fmt::Display) {
        self.link.log_out(why);
        self.flush();
    }

    pub fn receive(&mut self, bytes: &[u8]) {
        self.input.extend_from_slice(bytes);
        self.read_input();
    }

    /// No more input will come.
    pub fn hang_up(&mut self) {
        self.has_hung_up = true;
        self.read_input();
    }

    /// Passes on what has been read, in one piece.
    pub fn flush(&mut self) {
        if let (Some(desk), Some(follower)) = (&mut self.desk, self.followers.first_mut()) {
            desk.ask_ahead(follower, &self.input);
        }
        self.followers.iter_mut().for_each(Follower::flush);
        if self.link.is_ended() {
            self.followers.clear();
        }
    }

    fn read_input(&mut self) {
        let mut read = 0;
        self.serve_request();
        while self.takes_messages() {
            match frames::first(&self.input[read..], MESSAGE_BYTES_MAX) {
                Err(flaw) => self.link.give_up(&flaw),
                Ok(None) => {
                    self.note_drained();
                    break;
                }
                Ok(Some(frame)) => {
                    read += frame.len();
                    self.waiting = self.link.hear(frame).map(|it| (it, frame.into()));
                    self.serve_request();
                }
            }
        }
        self.input.drain(..read);
    }

    /// Call it when all input has been acted on.
    fn note_drained(&mut self) {
        self.link.held_since = None;
        self.at_desk(|desk, _| desk.forget_searches());
        if self.has_hung_up {
            // The gateway would give up the requests of a line that has closed.
            self.link.leaving_since = Some(self.link.now.instant);
            self.at_desk(|desk, office| desk.end_lease(office.follower));
        }
    }

    fn serve_request(&mut self) {
        let (Some((message, frame)), Some(follower)) = (&self.waiting, self.followers.first_mut())
        else {
            return;
        };
        let office = &mut Office {
            link: &mut self.link,
            follower,
            markets: &self.markets,
            rules: self.rules,
        };
        let is_for_markets = message.find(MSG_TYPE) == Some("x");
        let outcome = match &mut self.desk {
            _ if is_for_markets && !self.are_markets_fresh => {
                return office.follower.questions.ask(Purpose::Markets, Query::Markets);
            }
            _ if is_for_markets => {
                office.link.spent += office.markets.count();
                office.markets.list(message).map(|it| office.link.send(it)).map(|()| Progress::Done)
            }
            Some(desk) if desk.is_open(office.follower) => desk.take(message, frame, office),
            Some(_) => Ok(Progress::Waits),
            None => Err(frames::unsupported()),
        };
        match (outcome, &mut self.desk) {
            (Ok(Progress::Waits), ..) => return,
            // It may name a market that has just been listed.
            (Err(flaw), ..)
                if (flaw.tag, flaw.fault) == (SYMBOL.tag, Fault::Unusable)
                    && !self.are_markets_fresh =>
            {
                return office.follower.questions.ask(Purpose::Markets, Query::Markets);
            }
            (Err(flaw), Some(desk)) if flaw.fault == Fault::Unusable => {
                desk.deny_unusable(message, flaw, office)
            }
            (Err(flaw), _) => office.link.reject_request(message, &flaw),
            _ => {}
        }
        self.waiting = None;
    }

    /// Does a moment's work. Says whether there may be more.
    pub fn advance(&mut self, cx: &mut Context) -> bool {
        let mut left = STEPS_PER_TURN;
        self.turn = (self.turn + 1) % self.followers.len().max(1);
        (0..self.followers.len()).for_each(|at| self.take_replies(at, cx));
        for at in (self.turn..self.followers.len()).chain(0..self.turn) {
            while left > 0 && !self.link.is_ended() && !self.is_backlogged() && self.step(at, cx) {
                left -= 1;
            }
        }
        self.followers.retain(|it| !it.is_shut_out);
        if let (Some(desk), Some(follower)) = (&mut self.desk, self.followers.first_mut()) {
            desk.renew_lease(follower, &self.link);
        }
        self.read_input();
        if self.link.leaving_since.is_some() && self.waiting_since().is_none() {
            self.link.log_out("goodbye");
        }
        self.flush();
        let is_asking = self.followers.iter().any(|it| it.questions.is_any_due());
        left == 0
            || is_asking
            || self.desk.as_ref().is_some_and(Desk::is_listing) && !self.is_backlogged()
    }

    /// Reports one thing of an account, or takes one message from its line. Says whether there was any.
    fn step(&mut self, at: usize, cx: &mut Context) -> bool {
        if self.at_desk(|desk, office| desk.list_next(office)) == Some(true) {
            return true;
        }
        let follower = &mut self.followers[at];
        let market = follower.steps.front().and_then(Step::market);
        let is_declined =
            matches!(follower.steps.front(), Some(Step { event: Event::Declined { .. }, .. }));
        let lacks_market = market.is_some_and(|it| self.markets.get(it).is_none());
        // Only a declined order can name a market that does not exist.
        if lacks_market && !(is_declined && self.are_markets_fresh) {
            follower.questions.ask(Purpose::Markets, Query::Markets);
        } else if let Some(step) = follower.next_step() {
            self.tell(at, step);
            return true;
        }
        if follower.steps.len() >= STEPS_AHEAD || follower.is_shut_out {
            return false;
        }
        match follower.poll(cx) {
            Poll::Ready(Ok((head, message))) => self.hear(at, head, message),
            // A sub-account that was opened while the client was away may have revoked the key since.
            Poll::Ready(Err(Goodbye::UnknownKey | Goodbye::Revoked))
                if at > 0 && !follower.is_welcome =>
            {
                follower.is_shut_out = true
            }
            Poll::Ready(Err(why)) => self.link.log_out(why),
            Poll::Pending => return false,
        }
        true
    }

    fn at_desk<T>(&mut self, work: impl FnOnce(&mut Desk, &mut Office) -> T) -> Option<T> {
        let (desk, follower) = (self.desk.as_mut()?, self.followers.first_mut()?);
        Some(work(
            desk,
            &mut Office {
                link: &mut self.link,
                follower,
                markets: &self.markets,
                rules: self.rules,
            },
        ))
    }

    fn tell(&mut self, at: usize, step: Step) {
        let former_name = self.rename(at, &step);
        let follower = &mut self.followers[at];
        let (report, is_news) =
            (follower.report(&step, &self.markets), step.position > follower.told);
        follower.told = follower.told.max(step.position);
        self.time = self.time.max(step.head.time);
        if let Some(report) = report.filter(|_| is_news) {
            self.send_with_cursor(report.with_any(ORIG_CL_ORD_ID, former_name));
        }
        self.at_desk(|desk, office| desk.hear(&step, office));
        if let (Event::AccountOpened(account), None, true) = (step.event, &self.desk, is_news)
            && self.followers.iter().all(|it| it.account != account)
        {
            let (after, orders) = (UpdateSeq(0), KnownOrders::default());
            let line = (self.open_line)(account, Updates::After(after));
            self.followers.push(Follower::new(account, line, Position::end_of(after), orders));
        }
    }

    /// If an event answers a FIX cancel or replace, its order takes that request's name. Gives the name that it had.
    fn rename(&mut self, at: usize, step: &Step) -> Option<String> {
        let (Event::Cancelled { client_id: order, .. } | Event::Replaced { client_id: order, .. }) =
            step.event
        else {
            return None;
        };
        let request = self.desk.as_ref().and_then(|it| it.change_behind(step));
        let stated = |tag| request.and_then(|it| frames::glimpse(it, tag)).map(String::from);
        let told = step.name.as_ref().map(|it| names::spelled(it.id, Some(it.tag)));
        let (alias, name) =
            (Alias { order, update: step.position.update }, told.or_else(|| stated(CL_ORD_ID))?);
        let former = self.followers[at].orders.rename(alias, name);
        stated(ORIG_CL_ORD_ID).or(former)
    }

    fn send_with_cursor(&mut self, message: Outgoing) {
        let cursor =
            Cursor::write(self.time, self.followers.iter().map(|it| (it.account, it.told)));
        self.link.send(message.with(RESUME_CURSOR, cursor));
    }

    fn hear(&mut self, at: usize, head: BlockHead, message: FromGateway) {
        match message {
            FromGateway::Welcome(_) => self.followers[at].is_welcome = true,
            FromGateway::Item(StreamItem::Update(update)) => {
                (self.has_heard_venue, self.unserved_since) = (true, None);
                self.followers[at].take_update(head, update);
            }
            FromGateway::Refused { seq, why } => {
                _ = self.at_desk(|desk, office| desk.refused(seq, why, office))
            }
            // Its answer follows, unless the outage lasts.
            FromGateway::InDoubt { why: Doubt::NoMajority, .. } => {}
            FromGateway::InDoubt { why, .. } => self.link.log_out(why),
            FromGateway::Pong { serving: true } => self.unserved_since = None,
            FromGateway::Pong { serving: false } => {
                let now = self.link.now.instant;
                if now - *self.unserved_since.get_or_insert(now) >= OUTAGE_MAX {
                    self.link.log_out("this gateway does not reach the venue; try another");
                }
            }
            FromGateway::Ended { why, .. } => self.link.log_out(why),
            _ => {}
        }
    }

    fn take_replies(&mut self, at: usize, cx: &mut Context) {
        while !self.link.is_ended() {
            let Follower { account, questions, .. } = &mut self.followers[at];
            match questions.poll(cx, || (self.open_line)(*account, Updates::AnswersOnly)) {
                Poll::Ready(Ok(answered)) => self.take_reply(at, answered),
                Poll::Ready(Err(why)) => self.link.log_out(why),
                Poll::Pending => return,
            }
        }
    }

    fn take_reply(&mut self, at: usize, Answered { purpose, query, reply }: Answered) {
        // An archive that does not answer is one that has nothing.
        let nothing = Stories { orders: Vec::new(), since: Some(self.link.now.wall), next: None };
        match (query, reply.unwrap_or((BlockHead::default(), Reply::Stories(nothing)))) {
            (_, (_, Reply::Markets(listed))) => {
                (self.markets, self.are_markets_fresh) = (Markets::new(listed), true)
            }
            (Query::Stories { orders: Orders::AsOf(asked), .. }, (head, Reply::Stories(found))) => {
                match &mut self.desk {
                    Some(desk) if purpose == Purpose::Named => {
                        desk.take_found(&asked, head.id, found)
                    }
                    _ => self.followers[at].take_stories(&asked, &found.orders),
                }
            }
            _ => {}
        }
    }

    /// Call it after [`Self::advance`], so that no sign of life lies unread.
    pub fn tick(&mut self) {
        let now = self.link.now.instant;
        self.are_markets_fresh = false;
        if !self.takes_messages() {
            self.link.excuse();
            self.link.held_since.get_or_insert(now);
        }
        self.link.spent = self.link.spent.saturating_sub(SPENT_PER_TICK);
        if self.link.tick(self.tick_gap()) {
            self.send_with_cursor(Outgoing::new("0"));
        }
        if self.link.leaving_since.is_some_and(|since| now - since > FAREWELL_MAX) {
            self.link.log_out("some requests have had no answer");
        }
        let is_quiet = !std::mem::take(&mut self.has_heard_venue);
        if let Some(follower) = self.followers.first_mut().filter(|_| is_quiet) {
            follower.send(&ToGateway::Ping);
        }
        self.followers.iter_mut().for_each(|it| it.questions.ask_again());
        self.flush();
    }
}
