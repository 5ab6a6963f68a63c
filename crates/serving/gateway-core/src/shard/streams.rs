//! Who follows which stream from where, and catching up from history.
//!
//! A follower is sent an item only if it is the one after its cursor, be it from history or from
//! the feed. So the two can overlap freely, and any gap just leads back to history.

use super::{
    ConnId, Shard, followed::Followed, lookups::ITEMS_PER_PLACE, reads::Purpose, recent::Recalled,
    withheld::Released,
};
use kestrel_types::{client_wire::*, *};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// A connection with this much unread gets no more history yet.
const PACE_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Position {
    /// It watches its own account only for answers and revocations.
    Aside,
    /// It has not been told where it begins: `after` its own cursor, or else where the stream stands.
    Starting { after: Option<u64> },
    /// It has had everything up to `cursor`. If `catching_up`, one read of history is under way.
    At { cursor: u64, catching_up: bool },
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Follower {
    pub conn: ConnId,
    pub position: Position,
    /// Tells this subscription's reads from those of an earlier one.
    pub round: u64,
    /// The block that was open when it joined, whose first items it may have missed.
    joined: BlockId,
}

impl Follower {
    /// Its cursor, if it is catching up.
    fn lag(&self) -> Option<u64> {
        match self.position {
            Position::At { cursor, catching_up } => catching_up.then_some(cursor),
            Position::Aside | Position::Starting { .. } => None,
        }
    }
}

/// A stream that somebody follows.
#[derive(Debug, Default)]
pub(super) struct Channel {
    pub followers: SmallVec<[Follower; 1]>,
    /// The last item of a closed block, or zero if none has come since the channel was opened.
    pub last: u64,
    /// Where its items of the open block are staged.
    pub batch: Option<usize>,
    pub singles: super::singles::Singles,
}

impl Channel {
    pub fn is_unused(&self) -> bool {
        self.followers.is_empty() && self.singles.count() == 0
    }
}

#[derive(Debug, Default)]
pub(super) struct Streams {
    /// Nothing depends on its order.
    pub channels: FxHashMap<Stream, Channel>,
    followed: Followed,
    rounds: u64,
}

impl Streams {
    /// Quick for the many streams of the feed that nobody here follows.
    pub fn channel(&mut self, stream: Stream) -> Option<&mut Channel> {
        self.followed.may_hold(stream).then(|| self.channels.get_mut(&stream))?
    }

    pub fn open(&mut self, stream: Stream) -> &mut Channel {
        if self.followed.is_stale(self.channels.len()) {
            self.followed = Followed::default();
            self.channels.keys().for_each(|stream| self.followed.add(*stream));
        }
        self.followed.add(stream);
        self.channels.entry(stream).or_default()
    }

    fn follower(&mut self, stream: Stream, conn: ConnId) -> Option<&mut Follower> {
        self.channels.get_mut(&stream)?.followers.iter_mut().find(|it| it.conn == conn)
    }

    pub fn in_round(&mut self, stream: Stream, conn: ConnId, round: u64) -> Option<&mut Follower> {
        self.follower(stream, conn).filter(|follower| follower.round == round)
    }

    pub fn is_catching_up(&mut self, stream: Stream, conn: ConnId) -> bool {
        self.lag(stream, conn).is_some()
    }

    /// A follower's cursor, if it is catching up.
    pub fn lag(&mut self, stream: Stream, conn: ConnId) -> Option<u64> {
        self.follower(stream, conn)?.lag()
    }

    /// The connection, round and cursor of each follower that is catching up.
    pub fn lagging(&self, stream: Stream) -> impl Iterator<Item = (ConnId, u64, u64)> {
        let followers = self.channels.get(&stream).into_iter().flat_map(|it| &it.followers);
        followers.filter_map(|it| Some((it.conn, it.round, it.lag()?)))
    }

    /// Each stream that has such followers, with their lowest and highest cursors.
    pub fn lagging_cursors(&self) -> Vec<(Stream, u64, u64)> {
        let spans = self.channels.iter().filter_map(|(stream, channel)| {
            let cursors = channel.followers.iter().filter_map(Follower::lag);
            Some((*stream, cursors.clone().min()?, cursors.max()?))
        });
        let mut spans = Vec::from_iter(spans);
        spans.sort_unstable();
        spans
    }

    pub fn cursor_if_lagging(&mut self, stream: Stream, conn: ConnId, round: u64) -> Option<u64> {
        self.in_round(stream, conn, round)?.lag()
    }

    /// Moves the cursor of a follower whose read of history stays under way.
    pub fn advance(&mut self, stream: Stream, conn: ConnId, cursor: u64) {
        if let Some(follower) = self.follower(stream, conn) {
            follower.position = Position::At { cursor, catching_up: true };
        }
    }

    /// A follower's cursor, if it waits for a replica.
    pub fn lagging_at(&mut self, stream: Stream, conn: ConnId) -> Option<u64> {
        let follower = self.follower(stream, conn)?;
        match follower.position {
            // One subscription that starts must not pass for another.
            Position::Starting { .. } => Some(follower.round),
            Position::At { cursor, catching_up } => catching_up.then_some(cursor),
            Position::Aside => None,
        }
    }

    /// Notes that a stream's staged items were dropped.
    pub fn unstage(&mut self, stream: Stream) {
        let channel = self.channels.get_mut(&stream).expect("a staged channel stays");
        channel.batch = None;
        if channel.is_unused() {
            self.channels.remove(&stream);
        }
    }

    pub fn leave(&mut self, stream: Stream, conn: ConnId) {
        let Some(channel) = self.channels.get_mut(&stream) else { return };
        channel.followers.retain(|follower| follower.conn != conn);
        // A channel with staged items is removed when they are published.
        if channel.is_unused() && channel.batch.is_none() {
            self.channels.remove(&stream);
        }
    }
}

impl Shard {
    /// Starts a new round for a connection on a stream, and returns its number.
    pub(super) fn join(&mut self, conn: ConnId, stream: Stream, position: Position) -> u64 {
        self.streams.rounds += 1;
        let (round, joined) = (self.streams.rounds, self.open.unwrap_or_default());
        let follower = Follower { conn, position, round, joined };
        let connection = &mut self.connections.all[conn];
        if connection.caller().is_some_and(|it| stream == Stream::Account(it.account)) {
            connection.withheld = <_>::default();
        }
        if let Some(old) = self.streams.follower(stream, conn) {
            *old = follower;
        } else {
            self.want(stream);
            self.streams.open(stream).followers.push(follower);
            self.connections.all[conn].streams.push(stream);
        }
        round
    }

    pub(super) fn subscribe(&mut self, conn: ConnId, stream: Stream, after: Option<u64>) {
        let connection = &mut self.connections.all[conn];
        let is_first = !std::mem::replace(&mut connection.has_subscribed, true);
        let why = if !connection.may_follow(stream) {
            ReadError::NotPermitted
        } else if connection.streams.len() >= SUBSCRIPTIONS_MAX {
            ReadError::TooManyStreams
        } else if self.reads.is_crowded() && !(is_first && connection.streams.is_empty()) {
            // Connections are limited, and one that has only this stream would be lost with it.
            QueryError::Busy.into()
        } else if self
            .streams
            .follower(stream, conn)
            .is_some_and(|it| it.position != Position::Aside)
        {
            ReadError::AlreadyFollowed
        } else {
            return self.begin(conn, stream, after);
        };
        self.connections.send(conn, &FromGateway::Ended { stream, why });
    }

    pub(super) fn begin(&mut self, conn: ConnId, stream: Stream, after: Option<u64>) {
        let round = self.join(conn, stream, Position::Starting { after });
        match after {
            None => self.read(conn, Purpose::Start { stream, round }),
            Some(after) if self.connections.all[conn].is_unchecked => {
                self.read(conn, Purpose::Resume { stream, round, after })
            }
            Some(after) => self.resume(conn, stream, round, after),
        }
    }

    pub(super) fn resume(&mut self, conn: ConnId, stream: Stream, round: u64, after: u64) {
        if self.streams.in_round(stream, conn, round).is_some() {
            self.connections.send(conn, &FromGateway::Subscribed { stream, after });
            self.start_at(conn, stream, after, true);
        }
    }

    pub(super) fn unsubscribe(&mut self, conn: ConnId, stream: Stream) {
        let connection = &mut self.connections.all[conn];
        if connection.caller().is_some_and(|caller| stream == Stream::Account(caller.account)) {
            self.join(conn, stream, Position::Aside);
            self.seek_deferred_answers(conn);
        } else {
            connection.streams.retain(|followed| *followed != stream);
            self.streams.leave(stream, conn);
        }
    }

    /// Sets a follower's cursor. It reads history if there `may_be_more`, or the feed has shown more.
    pub(super) fn start_at(
        &mut self,
        conn: ConnId,
        stream: Stream,
        cursor: u64,
        may_be_more: bool,
    ) {
        let last = self.streams.channels.get(&stream).map_or(0, |channel| channel.last);
        let Some(follower) = self.streams.follower(stream, conn) else { return };
        let (catching_up, round) = (may_be_more || cursor < last, follower.round);
        follower.position = Position::At { cursor, catching_up };
        if catching_up {
            self.read(conn, Purpose::History { stream, round });
        } else {
            self.seek_deferred_answers(conn);
        }
    }

    fn seek_deferred_answers(&mut self, conn: ConnId) {
        for lead in std::mem::take(&mut self.connections.all[conn].deferred) {
            self.seek_answer(conn, lead);
        }
    }

    pub(super) fn stream_found(
        &mut self,
        conn: ConnId,
        stream: Stream,
        round: u64,
        result: QueryResult,
    ) {
        if self.streams.in_round(stream, conn, round).is_none() {
            return;
        }
        let (head, after) = match result {
            Ok((head, Reply::StreamEnd(end))) => (head, end),
            Ok((head, Reply::Book(book))) => {
                let after = book.seq.0;
                let snapshot = FromGateway::Snapshot(book);
                self.connections.send_in(conn, head, |out| frame::put(&snapshot, out));
                (head, after)
            }
            other => return self.end_stream(conn, stream, other),
        };
        self.connections
            .send_in(conn, head, |out| frame::put(&FromGateway::Subscribed { stream, after }, out));
        self.start_at(conn, stream, after, false);
    }

    pub(super) fn pace_bytes(&self) -> usize {
        PACE_BYTES.min(self.settings.backlog_bytes_max / 4)
    }

    pub(super) fn has_much_unread(&self, conn: ConnId) -> bool {
        self.connections.all.get(conn).is_some_and(|it| it.unread_bytes() > self.pace_bytes())
    }

    /// Goes on with a follower's history from recent blocks, or returns the query for the archive.
    pub(super) fn next_page(
        &mut self,
        conn: ConnId,
        stream: Stream,
        round: u64,
    ) -> Option<(BlockId, Query)> {
        let Follower { position, joined, .. } = *self.streams.in_round(stream, conn, round)?;
        let Position::At { cursor, .. } = position else { return None };
        if self.has_much_unread(conn) {
            self.reads.rest(conn, Purpose::History { stream, round });
            return None;
        }
        match self.recent.recall(stream, cursor, &mut self.reads.budget) {
            Recalled::Later => self.read(conn, Purpose::History { stream, round }),
            Recalled::Page(page) if !page.is_empty() || joined <= self.closed => {
                self.send_page(conn, stream, cursor, page);
            }
            recalled => {
                // Each item can cost the archive a page, so it is asked only for what is missing.
                let mut limit = self.settings.history_page;
                if let Recalled::Unknown(Some(missing)) = recalled {
                    limit = missing.min(limit.into()) as u32;
                }
                let query = Query::History { stream, after: cursor, limit };
                return Some((joined.max(self.closed), query));
            }
        }
        None
    }

    pub(super) fn page_found(
        &mut self,
        conn: ConnId,
        stream: Stream,
        round: u64,
        result: QueryResult,
    ) {
        let position = self.streams.in_round(stream, conn, round).map(|follower| follower.position);
        let Some(Position::At { cursor, .. }) = position else { return };
        match result {
            Ok((_, Reply::History(page))) => {
                let mut new = page.iter().filter(|(_, item)| item.place().1 > cursor);
                // A crowd stands where this follower did. A busy stream by itself goes on from the end.
                let place = if self.reads.lookups.is_crowd() {
                    new.next()
                } else {
                    let long = ITEMS_PER_PLACE.min(self.settings.history_page) as usize;
                    new.next_back().filter(|_| page.len() >= long)
                };
                place.inspect(|(head, _)| self.sweeps.sight(head.id));
                self.send_page(conn, stream, cursor, page);
            }
            other => self.end_stream(conn, stream, other),
        }
    }

    fn send_page(
        &mut self,
        conn: ConnId,
        stream: Stream,
        cursor: u64,
        page: Vec<(BlockHead, StreamItem)>,
    ) {
        let last = page.last().map(|(_, item)| item.place().1);
        let Some(cursor) = self.send_items(conn, stream, cursor, page) else { return };
        if last > Some(cursor) {
            return self.end_stream(conn, stream, Err(QueryError::TooOld));
        }
        // Once the feed has shown one of a stream's items, it shows all later ones.
        let end_is_known = last.is_none() || self.streams.channels[&stream].last > 0;
        self.start_at(conn, stream, cursor, !end_is_known);
    }

    /// Sends the items that follow a cursor. Returns the new one, unless the connection has ended.
    pub(super) fn send_items(
        &mut self,
        conn: ConnId,
        stream: Stream,
        mut cursor: u64,
        items: Vec<(BlockHead, StreamItem)>,
    ) -> Option<u64> {
        let mut ready = Vec::new();
        for (head, item) in items {
            let last = item.place().1;
            if !follows(cursor, last) {
                continue;
            }
            if last > cursor + 1 {
                // A restore made the numbers jump. This tells every client where they go on.
                self.connections.send(conn, &FromGateway::Subscribed { stream, after: last - 1 });
            }
            cursor = last;
            let connection = &mut self.connections.all[conn];
            connection.withheld.pass(connection.caller(), (head, item), &mut ready);
            ready.drain(..).try_for_each(|item| self.send_item(conn, item))?;
        }
        Some(cursor)
    }

    /// None if it has ended the connection.
    fn send_item(&mut self, conn: ConnId, (head, item, whole): Released) -> Option<()> {
        let (mut answer, mut revoked) = (None, false);
        if let (StreamItem::Update(update), Some(caller)) =
            (&item, self.connections.all[conn].caller())
        {
            answer = update.head.answer.map(|answer| (update.head.account, answer.id));
            let encode = || codec::encode(whole.as_ref().unwrap_or(update));
            answer.inspect(|it| self.keep_answer(conn, *it, head, encode));
            revoked = update.head.account == caller.account
                && update.events.contains(&Event::KeyRevoked(caller.key));
        }
        for message in whole.map(FromGateway::Answered).into_iter().chain([FromGateway::Item(item)])
        {
            self.connections.send_in(conn, head, |out| frame::put(&message, out));
        }
        if let Some((account, id)) = answer {
            self.acknowledged(conn, account, id);
        }
        if revoked {
            self.shut(conn, Goodbye::Revoked);
        }
        (!revoked).then_some(())
    }

    fn end_stream(&mut self, conn: ConnId, stream: Stream, result: QueryResult) {
        let why = result.err().unwrap_or(QueryError::Unavailable);
        if self.connections.all[conn]
            .caller()
            .is_some_and(|it| stream == Stream::Account(it.account))
        {
            return self.shut(conn, Goodbye::CannotResume(why));
        }
        self.unsubscribe(conn, stream);
        self.connections.send(conn, &FromGateway::Ended { stream, why: why.into() });
    }
}
