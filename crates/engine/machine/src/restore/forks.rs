//! What restores did to the numbering: where each history began, and where each stream stood then.
//!
//! A stream's items lie in *spans*, one for each history in which it had any. The numbers between
//! two spans are those that abandoned histories may have used.

use crate::Machine;
use crate::restore::rights::{RightEdits, RightKey, Rights};
use kestrel_types::{
    record::ChangeSink,
    table::{Edits, Key, Row},
    *,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The last block that a restore kept.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ForkRow(BlockId);

impl Row for ForkRow {
    const TABLE: u8 = 0x0e;
    type Key = HistoryId;
}

/// What new sessions must be above, in place of the time of the last fork. Since rules 4.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct CutoffRow {
    pub address: SessionId,
    pub native: SessionId,
    pub known: Option<crate::restore::amends::Known>,
}

impl Row for CutoffRow {
    const TABLE: u8 = 0x0d;
    type Key = ();
}

/// Where new accounts and keys get their numbers. It exists from a restore under rules 5 on.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct GenerationRow(Generation);

impl Row for GenerationRow {
    const TABLE: u8 = ForkRow::TABLE;
    type Key = ();
}

/// A stream's last item in a history that has ended. It exists if the stream had any there.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct SpanRow(u64);

impl Row for SpanRow {
    const TABLE: u8 = 0x0f;
    type Key = (StreamKey, HistoryId);
}

/// A stream's kind, and its account or market.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct StreamKey([u8; 5]);

impl From<Stream> for StreamKey {
    fn from(stream: Stream) -> Self {
        let (kind, owner) = match stream {
            Stream::Account(account) => (0, account.0),
            Stream::Trades(market) => (1, market.0.into()),
            Stream::Book(market) => (2, market.0.into()),
        };
        let [a, b, c, d] = owner.to_be_bytes();
        Self([kind, a, b, c, d])
    }
}

impl Key for StreamKey {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.0);
    }
    fn read(bytes: &mut &[u8]) -> Option<Self> {
        let (key, rest) = bytes.split_first_chunk()?;
        *bytes = rest;
        Some(Self(*key))
    }
}

/// The items of one stream that are numbered above `after`, up to `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    /// The number before the first.
    pub after: u64,
    /// The number of the last.
    pub last: u64,
}

#[derive(Default)]
pub(crate) struct ForkEdits(
    Edits<ForkRow>,
    Edits<SpanRow>,
    Edits<CutoffRow>,
    RightEdits,
    Edits<GenerationRow>,
);

impl ForkEdits {
    pub fn net(self, sink: &mut dyn ChangeSink) {
        self.3.net(sink);
        self.2.net(sink);
        self.4.net(sink);
        self.0.net(sink);
        self.1.net(sink);
    }
}

#[derive(Default)]
pub(crate) struct Forks {
    forks: BTreeMap<HistoryId, ForkRow>,
    spans: BTreeMap<(StreamKey, HistoryId), SpanRow>,
    cutoff: Option<CutoffRow>,
    generation: Option<GenerationRow>,
    pub rights: Rights,
    edits: ForkEdits,
}

impl Forks {
    pub fn history(&self) -> HistoryId {
        self.forks.last_key_value().map_or(HistoryId::ORIGINAL, |(history, _)| *history)
    }

    /// All but the original, oldest first.
    pub fn histories(&self) -> impl Iterator<Item = HistoryId> {
        self.forks.keys().copied()
    }

    /// Whether any restore since rules 4 has begun.
    pub fn has_branched(&self) -> bool {
        self.cutoff.is_some()
    }

    /// Whether a change of a right in an abandoned block has yet to count.
    pub fn is_news(&self, &(right, at, _): &(Right, Moment, bool)) -> bool {
        self.is_news_under(right.into(), (right, at))
    }

    /// The same for a setting or a closing, with a right that is about the same account or market.
    pub fn is_undecided(&self, key: RightKey, change @ (_, at): (Right, Moment)) -> bool {
        self.successor(at.0).is_some_and(|it| self.rights.has_settings_of(it))
            && self.is_news_under(key, change)
    }

    fn is_news_under(&self, key: RightKey, change @ (_, at): (Right, Moment)) -> bool {
        let is_fresh = self.generation_after(at.0) > Generation::FIRST;
        self.successor(at.0).is_some_and(|it| self.rights.is_news(key, change, (it, is_fresh)))
    }

    /// Whether a restore has had an abandoned block as it was committed.
    pub fn has_read(&self, at: Moment) -> bool {
        let mut ends = self.rights.read_to().chain(self.restore_after(at.0).map(|it| it.to));
        ends.any(|end| is_within(at, end))
    }

    /// Whether it can tell the rights that it has from an abandoned history from those that were given since.
    pub fn has_decisions_after(&self, abandoned: HistoryId) -> bool {
        self.successor(abandoned).is_some_and(|it| self.rights.has_decisions_of(it))
    }

    /// The history whose restore abandoned the rest of this one.
    fn successor(&self, history: HistoryId) -> Option<HistoryId> {
        self.forks.keys().copied().find(|it| *it > history)
    }

    /// What that restore knew, unless it was under rules 1 to 3.
    pub fn restore_after(&self, abandoned: HistoryId) -> Option<crate::restore::amends::Known> {
        let successor = self.successor(abandoned)?;
        self.rights.restores_from(successor).next().filter(|it| *it.0 == successor).map(|it| *it.1)
    }

    /// The generation of that successor. It is the first unless its restore was under rules 5.
    pub fn generation_after(&self, abandoned: HistoryId) -> Generation {
        let begun = self.successor(abandoned).and_then(|successor| {
            let next = self.rights.restores_from(successor).find(|it| *it.0 > successor);
            next.map(|it| it.1.generation()).or(self.generation.map(|it| it.0))
        });
        begun.unwrap_or(Generation::FIRST)
    }

    /// A stream's spans, oldest first. `counter` is where its numbering stands.
    fn spans(&self, stream: Stream, counter: u64) -> impl DoubleEndedIterator<Item = Span> {
        let (key, now) = (StreamKey::from(stream), self.history());
        let ended = self.spans.range((key, HistoryId::ORIGINAL)..(key, now));
        let ended = ended.map(|((_, history), row)| Span { after: history.floor(), last: row.0 });
        ended
            .chain(Some(Span { after: now.floor(), last: counter }).filter(|it| it.last > it.after))
    }

    /// The number that a stream's first item has, or will have.
    pub fn first_number(&self, stream: Stream) -> u64 {
        self.spans(stream, 0).next().map_or(self.history().floor(), |span| span.after) + 1
    }

    /// The cursor after which a stream has its last `count` items, or all if it has fewer.
    pub fn cursor_before(&self, stream: Stream, counter: u64, mut count: u64) -> u64 {
        for span in self.spans(stream, counter).rev() {
            match count.checked_sub(span.last - span.after) {
                Some(rest) => count = rest,
                None => return span.last - count,
            }
        }
        0
    }

    fn span_after(&self, stream: Stream, counter: u64, cursor: u64) -> Result<Span, QueryError> {
        if cursor > counter.max(self.history().floor()) {
            return Err(QueryError::BeyondEnd);
        }
        let is_kept = cursor == 0
            || self.forks.keys().any(|history| history.floor() == cursor)
            || self.spans(stream, counter).any(|span| (span.after..=span.last).contains(&cursor));
        if !is_kept {
            return Err(QueryError::Abandoned);
        }
        let next = self.spans(stream, counter).find(|span| span.last > cursor);
        let Span { after, last } = next.unwrap_or(Span { after: cursor, last: cursor });
        Ok(Span { after: after.max(cursor), last })
    }

    pub fn load(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<()> {
        if let Some((history, row)) = ForkRow::decode(key, value) {
            self.forks.insert(history, row?);
        } else if let Some(((), row)) = CutoffRow::decode(key, value) {
            self.cutoff = Some(row?);
        } else if let Some(((), row)) = GenerationRow::decode(key, value) {
            self.generation = Some(row.filter(|it| it.0 <= Generation::LAST)?);
        } else {
            let (key, row) = SpanRow::decode(key, value)?;
            self.spans.insert(key, row?);
        }
        Some(())
    }

    pub fn take_edits(&mut self) -> ForkEdits {
        self.edits.3 = self.rights.take_edits();
        std::mem::take(&mut self.edits)
    }

    pub fn all(&self) -> ForkEdits {
        ForkEdits(
            self.forks.clone().into_iter().collect(),
            self.spans.clone().into_iter().collect(),
            self.cutoff.map(|row| ((), row)).into_iter().collect(),
            self.rights.all(),
            self.generation.map(|row| ((), row)).into_iter().collect(),
        )
    }
}

impl Machine {
    /// Begins a new history right here, even within a block.
    pub(crate) fn fork(&mut self, history: HistoryId) {
        assert!(history >= self.next_history_min(), "a new history uses no number again");
        assert_eq!(self.slow.settled(), 0, "a restore ends no log while calls settle");
        self.run_held();
        let ended = self.forks.history();
        for (stream, last) in self.counters().into_iter().filter(|it| it.1 > ended.floor()) {
            let (key, row) = ((stream.into(), ended), SpanRow(last));
            self.forks.spans.insert(key, row);
            self.forks.edits.1.note(key, None, Some(row));
        }
        self.forks.forks.insert(history, ForkRow(self.head.id));
        self.forks.edits.0.note(history, None, Some(ForkRow(self.head.id)));
        self.is_past_head = true;
        self.take_floors();
        self.exchange.number_above(history.floor());
        self.slow.number_above(history.floor());
    }

    /// The same, but every session that could run still can.
    pub(crate) fn branch(&mut self, history: HistoryId) {
        self.cut_off(self.keys.cutoff);
        self.fork(history);
    }

    pub(crate) fn cut_off(&mut self, row: CutoffRow) {
        self.forks.edits.2.note((), self.forks.cutoff.replace(row), Some(row));
        self.keys.cutoff = row;
    }

    /// Where new accounts and keys get their numbers.
    pub fn generation(&self) -> Generation {
        self.keys.generation
    }

    pub(crate) fn begin_generation(&mut self, generation: Generation) {
        let row = GenerationRow(generation.clamp(self.generation(), Generation::LAST));
        self.forks.edits.4.note((), self.forks.generation.replace(row), Some(row));
        self.take_floors();
    }

    /// Sets what follows from the last fork, and so is in no record of its own.
    pub(crate) fn take_floors(&mut self) {
        let history = self.forks.history();
        self.streams.iter_mut().for_each(|streams| streams.floor = UpdateSeq(history.floor()));
        let of_fork = CutoffRow { address: SessionId(history.time().0), ..CutoffRow::default() };
        self.keys.cutoff = self.forks.cutoff.unwrap_or(of_fork);
        self.keys.generation = self.forks.generation.map_or(Generation::FIRST, |it| it.0);
        self.exchange.begin_generation(self.keys.generation);
    }

    fn counters(&self) -> Vec<(Stream, u64)> {
        let accounts = self.exchange.account_ids().iter().map(Stream::Account);
        let markets = self.exchange.markets().into_iter();
        let markets = markets.flat_map(|it| [Stream::Trades(it.id), Stream::Book(it.id)]);
        let counter = |stream| (stream, self.counter(stream).expect("the stream exists"));
        accounts.chain(markets).map(counter).collect()
    }

    /// The lowest id that a history can have if it begins from this state.
    pub fn next_history_min(&self) -> HistoryId {
        let ids = [self.exchange.last_order().0, self.slow.last_call().0];
        let streams = self.counters().into_iter().map(|(_, last)| last);
        HistoryId::above(streams.chain(ids).fold(self.forks.history().floor(), u64::max))
    }

    /// The history that it is in.
    pub fn history(&self) -> HistoryId {
        self.forks.history()
    }

    /// The restores that led to this state.
    pub fn lineage(&self) -> Lineage {
        let forks = self.forks.forks.iter();
        Lineage(forks.map(|(history, row)| Fork { history: *history, after: row.0 }).collect())
    }

    /// The consecutive items that come next after a cursor, which may be none. It refuses a cursor
    /// that this history never gave out.
    pub fn span_after(&self, stream: Stream, cursor: u64) -> Result<Span, QueryError> {
        let counter = self.counter(stream).map_err(QueryError::Rejected)?;
        self.forks.span_after(stream, counter, cursor)
    }
}
