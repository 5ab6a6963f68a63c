//! Sorts the open block's items by stream as they arrive, and hands them out when it closes.
//!
//! Streams are published in the order of their followers' oldest requests. So the connections that
//! have waited longest are written first, and a long fan-out delays those with time to spare.

use super::{
    ConnId, Shard, Urgency, Write,
    connection::{Caller, Phase},
    in_flight::Ticket,
    reads::Purpose,
    recent::*,
    streams::*,
};
use kestrel_types::{client_wire::*, codec::*, *};
use std::{collections::BTreeMap, ops::Range};

/// The positions of some variants of [`FromGateway`].
pub(super) const ITEM_TAG: u8 = 4;
pub(super) const ANSWERED_TAG: u8 = 5;
pub(super) const TRADES_TAG: u8 = 16;
/// What precedes an item's own encoding in its frame: the length and two tags.
const ITEM_HEADER_BYTES: usize = frame::HEADER_BYTES + 2;
/// The capacity that a batch keeps for a later block.
const BATCH_BYTES_KEPT: usize = 4 << 10;

/// One stream's items of the open block, framed and ready to copy.
#[derive(Debug, Default)]
struct Batch {
    /// The number of the first.
    first: u64,
    /// A frame for each item, or of a trade only its [`TradeRun::terms`].
    frames: Vec<u8>,
    /// Where each item ends.
    ends: Vec<usize>,
    /// The numbers of the updates that answer requests.
    answers: Vec<(u64, RequestId)>,
    joiner: Joiner,
    /// By their numbers, those of them that had held orders, joined with their turns and encoded.
    whole: BTreeMap<u64, (RequestId, Vec<u8>)>,
    /// The numbers of the updates that revoke keys.
    revocations: Vec<(u64, KeyId)>,
    /// Whether it tells of anything but calls' receipts and the money that they move.
    has_more_than_receipts: bool,
}

impl Batch {
    fn last(&self) -> u64 {
        self.first + self.ends.len() as u64 - 1
    }

    fn span(&self, from: u64, to: u64) -> Range<usize> {
        let end_of = |seq: u64| seq.checked_sub(self.first).map_or(0, |at| self.ends[at as usize]);
        end_of(from - 1)..end_of(to)
    }

    /// The whole answer that begins with this update.
    fn answer(&self, seq: u64) -> &[u8] {
        let alone = || &self.frames[self.span(seq, seq)][ITEM_HEADER_BYTES..];
        self.whole.get(&seq).map_or_else(alone, |(_, whole)| whole)
    }

    fn join(&mut self, update: Update) {
        if let Some(whole) = self.joiner.take(update)
            && let Some(answer) = whole.head.answer
        {
            self.whole.insert(whole.head.seq.0, (answer.id, encode(&whole)));
        }
    }

    /// Writes items for a caller. A client takes the first message that names its request as the acknowledgement, so
    /// each of its whole answers goes just before the item that has only a part.
    fn write_for(
        &self,
        caller: Option<Caller>,
        stream: Stream,
        (mut from, to): (u64, u64),
        out: &mut Vec<u8>,
    ) {
        if let (Some(caller), Stream::Account(account)) = (caller, stream) {
            let all = self.whole.range(from..=to);
            for (&seq, (_, whole)) in all.filter(|(_, (id, _))| caller.sent(account, *id)) {
                self.write(stream, std::mem::replace(&mut from, seq), seq - 1, out);
                put_answer(whole, out);
            }
        }
        self.write(stream, from, to, out);
    }

    fn write(&self, stream: Stream, from: u64, to: u64, out: &mut Vec<u8>) {
        let bytes = &self.frames[self.span(from, to)];
        let Stream::Trades(market) = stream else { return out.extend_from_slice(bytes) };
        frame::put_with(out, |out| {
            encode_into(&(TRADES_TAG, market, from, to + 1 - from, bytes.len()), out);
            out.extend_from_slice(bytes);
        });
    }

    fn clear(&mut self) {
        self.frames.clear();
        self.frames.shrink_to(BATCH_BYTES_KEPT);
        self.ends.clear();
        self.ends.shrink_to(BATCH_BYTES_KEPT / size_of::<usize>());
        self.answers.clear();
        self.answers.shrink_to(BATCH_BYTES_KEPT / size_of::<RequestId>());
        (self.joiner, self.whole) = Default::default();
        self.revocations.clear();
        self.has_more_than_receipts = false;
    }
}

fn put_answer(update: &[u8], out: &mut Vec<u8>) {
    frame::put_with(out, |out| out.extend([ANSWERED_TAG].iter().chain(update)));
}

/// A stream's place in the fan-out.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    /// The oldest request that its connections awaited when the batch got its first answer.
    oldest: Ticket,
    batch: usize,
    stream: Stream,
}

/// What the open block holds for this shard.
#[derive(Debug, Default)]
pub(super) struct Staged {
    /// One for each batch in use.
    turns: Vec<Turn>,
    batches: Vec<Batch>,
    not_run: Vec<NotRun>,
    /// The former owners of the programs that were handed over, and those programs.
    handed_over: Vec<(AccountId, AccountId)>,
    /// Whether it may end some connection's right to read. Nothing is then written before that is done.
    ends_rights: bool,
    /// Set if an item is malformed or a stream's numbers jump. Such a block is retracted, unless
    /// two replicas share the fault.
    is_torn: bool,
}

impl Staged {
    /// Adds an item of a followed stream. `kind` is its position in [`StreamItem`].
    fn add(
        &mut self,
        channel: &mut Channel,
        place: (Stream, u64),
        kind: u8,
        item: &[u8],
    ) -> Result<&mut Batch, Malformed> {
        let at = *channel.batch.get_or_insert_with(|| {
            let batch = self.turns.len();
            self.turns.push(Turn { oldest: Ticket::MAX, batch, stream: place.0 });
            batch
        });
        if at == self.batches.len() {
            self.batches.push(Batch::default());
        }
        let batch = &mut self.batches[at];
        if batch.ends.is_empty() {
            batch.first = place.1;
        }
        if let Stream::Trades(_) = place.0 {
            let (_, terms) = decode_prefix::<(MarketId, TradeSeq)>(item)?;
            batch.frames.extend_from_slice(terms);
        } else {
            frame::put_with(&mut batch.frames, |out| {
                out.extend_from_slice(&[ITEM_TAG, kind]);
                out.extend_from_slice(item);
            });
        }
        batch.ends.push(batch.frames.len());
        self.is_torn |= batch.first.wrapping_add(batch.ends.len() as u64 - 1) != place.1;
        Ok(batch)
    }
}

impl Shard {
    pub(super) fn start_feed(&mut self, block: BlockId) {
        if self.open.replace(block).is_some() {
            self.staged = Staged::default();
            self.recent.clear();
            self.spent = <_>::default();
            for conn in self.connections.all.keys().collect::<Vec<_>>() {
                self.shut(conn, Goodbye::FeedLost);
            }
            self.streams.channels.clear();
        }
        // Whoever joined before the feed began has to read history up to its start.
        self.closed = block;
    }

    pub(super) fn stage(&mut self, chunk: Chunk, write: &mut Write) {
        self.recent.add(&chunk, self.settings.recent_bytes_max);
        self.staged.is_torn |= self.sort(&chunk).is_err();
        match chunk.close {
            Some(head) if self.staged.is_torn => self.start_feed(head.id.next()),
            Some(head) => self.publish(head, write),
            None => {}
        }
    }

    /// Forgets what was staged of the open block.
    pub(super) fn retract(&mut self) {
        self.recent.drop_open();
        for turn in std::mem::take(&mut self.staged).turns {
            self.streams.unstage(turn.stream);
        }
    }

    /// Nobody has vouched for these bytes yet, so they may be anything.
    fn sort(&mut self, chunk: &Chunk) -> Result<(), Malformed> {
        let (mut sample, mut handed_over) = (None, Vec::new());
        for item in chunk.updates.raw() {
            let stream = Stream::Account(decode_prefix(item)?.0);
            let Some(channel) = self.streams.channel(stream) else { continue };
            let update: Update = decode(item)?;
            let head = update.head;
            let batch = self.staged.add(channel, (stream, head.seq.0), 0, item)?;
            if let Some(answer) = head.answer {
                batch.answers.push((head.seq.0, answer.id));
                sample = sample.or_else(|| {
                    let single = channel.singles.awaiting(answer.id).next();
                    let conn = single.or(channel.followers.first().map(|it| it.conn))?;
                    Some((conn, head.account, answer.id))
                });
            }
            for event in &update.events {
                batch.has_more_than_receipts |=
                    !matches!(event, Event::Receipt(_) | Event::Transfer { .. });
                match event {
                    Event::KeyRevoked(key) => batch.revocations.push((head.seq.0, *key)),
                    Event::ProgramChanged(it) if it.is_handed_over_by(head.account) => {
                        handed_over.push((it.by, it.program))
                    }
                    _ => {}
                }
            }
            batch.join(update);
            let answers = batch.answers.len();
            self.staged.ends_rights |= !(batch.revocations.is_empty() && handed_over.is_empty());
            if let (Some(_), 1, Some(at)) = (head.answer, answers, channel.batch) {
                let awaited = |conn| Some(self.connections.all[conn].pending.front()?.1);
                let followers = channel.followers.iter().map(|it| it.conn);
                let oldest = followers.chain(channel.singles.first()).filter_map(awaited).min();
                self.staged.turns[at].oldest = oldest.unwrap_or(Ticket::MAX);
            }
        }
        self.staged.handed_over.append(&mut handed_over);
        let books = chunk.books.raw().map(|item| (2, item));
        for (kind, item) in chunk.trades.raw().map(|item| (1, item)).chain(books) {
            let place = place_of(kind, item)?;
            if let Some(channel) = self.streams.channel(place.0) {
                self.staged.add(channel, place, kind, item)?;
            }
        }
        let is_followed =
            |it: &NotRun| self.streams.channels.contains_key(&Stream::Account(it.account));
        self.staged.not_run.extend(chunk.not_run.iter().copied().filter(is_followed));
        sample.and_then(|(conn, account, id)| self.time_execution(conn, account, id));
        Ok(())
    }

    fn time_execution(&mut self, conn: ConnId, account: AccountId, id: RequestId) -> Option<()> {
        let connection = &self.connections.all[conn];
        let flight = self.in_flight.get(connection.pending[connection.find(account, id)?].1)?;
        self.stats.execute.record(self.now.saturating_sub(flight.admitted));
        Some(())
    }

    fn publish(&mut self, head: BlockHead, write: &mut Write) {
        (self.closed, self.open) = (head.id, Some(head.id.next()));
        let began_at = std::mem::replace(&mut self.closed_at, head.time);
        let steps_back = head.time < began_at;
        self.reads.lookups.published(head.id, self.now);
        self.checks.published(head, self.now);
        let mut staged = std::mem::take(&mut self.staged);
        let mut revoked = Vec::new();
        for (owner, program) in staged.handed_over.drain(..) {
            let followers =
                self.streams.channels[&Stream::Account(owner)].followers.iter().map(|it| it.conn);
            for conn in Vec::from_iter(
                followers.filter(|it| self.connections.all[*it].relies_on_owning(program)),
            ) {
                self.shut(conn, Goodbye::HandedOver);
            }
        }
        let mut is_writing = !std::mem::take(&mut staged.ends_rights) && head.id.lane == Lane::Fast;
        staged.turns.sort_unstable();
        for Turn { oldest, batch, stream } in staged.turns.drain(..) {
            let batch = &mut staged.batches[batch];
            is_writing &= oldest < Ticket::MAX;
            let channel = self.streams.channels.get_mut(&stream).expect("a staged channel stays");
            (channel.last, channel.batch) = (batch.last(), None);
            let mut followers = std::mem::take(&mut channel.followers);
            let singles = std::mem::take(&mut channel.singles);
            if let (Stream::Account(account), 1..) = (stream, singles.count()) {
                for &(seq, id) in &batch.answers {
                    for conn in singles.awaiting(id) {
                        self.send_answer(conn, head, batch.answer(seq));
                        self.acknowledged(conn, account, id);
                        is_writing = is_writing && self.offer(conn, write);
                    }
                }
            }
            for follower in &mut followers {
                let revoked_at = self.revocation(follower.conn, stream, batch);
                self.deliver(head, stream, batch, revoked_at.unwrap_or(batch.last()), follower);
                revoked.extend(revoked_at.map(|_| follower.conn));
                is_writing = is_writing && self.offer(follower.conn, write);
            }
            if followers.is_empty() && singles.count() == 0 {
                self.streams.channels.remove(&stream);
            } else if let Some(channel) = self.streams.channels.get_mut(&stream) {
                (channel.followers, channel.singles) = (followers, singles);
            }
            batch.clear();
        }
        revoked.into_iter().for_each(|conn| self.shut(conn, Goodbye::Revoked));
        staged.not_run.drain(..).for_each(|lead| self.not_run(lead, began_at));
        self.staged = staged;
        if head.id.lane == Lane::Fast {
            self.connections.list_receipts();
        }
        self.admit_parked();
        self.release_replies();
        self.watch();
        for conn in &self.block_watchers {
            self.connections.send(*conn, &FromGateway::Closed(head));
        }
        if steps_back {
            self.tell_step_back(head);
        }
    }

    /// Says whether `write` takes more.
    fn offer(&mut self, conn: ConnId, write: &mut Write) -> bool {
        let connection = &mut self.connections.all[conn];
        write(conn, connection.unwritten()).inspect(|count| connection.wrote(*count)).is_some()
    }

    /// A client that hears of no block would go on with the old time.
    fn tell_step_back(&mut self, head: BlockHead) {
        let unaware = self.connections.all.iter().filter(|(conn, it)| {
            let is_client = !it.trusted && matches!(it.phase, Phase::Guest | Phase::Keyed(_));
            is_client && !self.block_watchers.contains(conn)
        });
        for conn in Vec::from_iter(unaware.map(|(conn, _)| conn)) {
            self.connections.send(conn, &FromGateway::Closed(head));
        }
    }

    /// The update of a batch that revokes a connection's key.
    fn revocation(&mut self, conn: ConnId, stream: Stream, batch: &Batch) -> Option<u64> {
        batch.revocations.first()?;
        match &mut self.connections.all[conn].phase {
            Phase::Proving(proving) => {
                proving.revoked.extend(batch.revocations.iter().map(|(_, key)| key));
                None
            }
            Phase::Keyed(caller) if stream == Stream::Account(caller.account) => {
                batch.revocations.iter().find(|(_, key)| *key == caller.key).map(|(seq, _)| *seq)
            }
            _ => None,
        }
    }

    /// Gives a follower what it can take of a batch, up to item `last`, and settles its requests.
    fn deliver(
        &mut self,
        head: BlockHead,
        stream: Stream,
        batch: &Batch,
        last: u64,
        to: &mut Follower,
    ) {
        let conn = to.conn;
        let (mut sent_from, mut is_behind) = (u64::MAX, false);
        if let Position::At { cursor, catching_up } = &mut to.position {
            if *cursor < batch.first - 1 {
                is_behind = true;
                if !std::mem::replace(catching_up, true) {
                    self.read(conn, Purpose::History { stream, round: to.round });
                }
            } else if *cursor < last {
                sent_from = std::mem::replace(cursor, last) + 1;
                let caller = self.connections.all[conn].caller();
                let write = |out: &mut _| batch.write_for(caller, stream, (sent_from, last), out);
                let can_wait = head.id.lane == Lane::Slow && !batch.has_more_than_receipts;
                let connections = &mut self.connections;
                match stream {
                    Stream::Account(_) if can_wait => {
                        connections.send_receipts(self.now, conn, head, write)
                    }
                    Stream::Account(_) => connections.send_in(conn, head, write),
                    _ => connections.send_with(Urgency::Low, conn, head, write),
                }
            }
        }
        let Stream::Account(account) = stream else { return };
        for &(seq, id) in batch.answers.iter().take_while(|(seq, _)| *seq <= last) {
            let connection = &mut self.connections.all[conn];
            let update = || batch.answer(seq);
            let Some(at) = connection.find(account, id) else {
                if seq >= sent_from {
                    self.keep_answer(conn, (account, id), head, || update().to_vec());
                }
                continue;
            };
            if is_behind {
                let (ticket, seq) = (connection.pending[at].1, UpdateSeq(seq));
                connection.deferred.push(NotRun { account, id, first: seq, last: seq });
                self.land(ticket);
                continue;
            }
            if seq < sent_from {
                self.send_answer(conn, head, update());
            }
            self.acknowledged(conn, account, id);
        }
    }

    /// Sends an encoded update as an answer outside the stream.
    pub(super) fn send_answer(&mut self, conn: ConnId, head: BlockHead, update: &[u8]) {
        self.connections.send_in(conn, head, |out| put_answer(update, out));
    }

    fn not_run(&mut self, lead: NotRun, began_at: Millis) {
        // Only its customer's allowance keeps a native session that lies ahead from opening. A refusal would
        // be untrue once that has come back, so the client is made to send the request again.
        let may_run_later =
            lead.first > lead.last && lead.id.session.time() > began_at + NONCE_LEAD;
        let Some(channel) = self.streams.channels.get(&Stream::Account(lead.account)) else {
            return;
        };
        let followers = channel.followers.iter().map(|it| it.conn);
        for conn in Vec::from_iter(followers.chain(channel.singles.awaiting(lead.id))) {
            let connection = &self.connections.all[conn];
            if let Some(at) = connection.find(lead.account, lead.id)
                && self.land(connection.pending[at].1)
            {
                self.spent.note(lead);
                match may_run_later {
                    true => self.shut(conn, Goodbye::Overloaded),
                    false => self.seek_answer(conn, lead),
                }
            }
        }
    }
}
