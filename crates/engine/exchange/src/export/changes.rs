//! What happened between two boundaries: handed over in one move, and netted on another thread.

use super::records::{Key, Value, Versioned, stored};
use crate::Engine;
use crate::state::{SealedJournal, ShardJournal, SmallTables, Stage, StakeKey};
use kestrel_book::{Resting, ShardId, prefetch_all_of};
use kestrel_types::record::ChangeSink;
use kestrel_types::*;
use std::sync::Arc;

/// What happened between two boundaries. Share it between the hash and the [`crate::View`].
pub struct Changes {
    pub(super) journal: SealedJournal,
    pub(super) accounts: AccountIds,
    before: Arc<SmallTables>,
    pub(super) after: Arc<SmallTables>,
    /// The top of each book that changed.
    pub(super) quotes: Vec<BookLevels>,
}

impl Engine {
    /// Hands over the journal at a sealed boundary. It looks at the markets, and at the accounts
    /// that have changed since the last close.
    pub fn take_changes(&mut self) -> Changes {
        self.count_pending();
        let after = self.small_tables();
        let before = std::mem::replace(&mut self.sealed, after.clone());
        let journal = self.seal_journal();
        let moved = |id: &MarketId| {
            let was = before.markets.get(usize::from(id.0));
            was.is_none_or(|was| was.book_seq != self.market_row(*id).book_seq)
        };
        let quotes = self.quotes(self.market_ids().filter(moved));
        Changes { journal, accounts: self.account_ids.clone(), before, after, quotes }
    }

    pub(super) fn small_tables(&self) -> Arc<SmallTables> {
        Arc::new(SmallTables {
            venue: Some(self.venue),
            fee_table: self.fee_table,
            guards: self.guards,
            levying: self.levying.clone(),
            markets: self.markets.clone(),
        })
    }
}

impl Changes {
    /// Gives each record's net change, in key order.
    pub fn net(&self, sink: &mut dyn ChangeSink) {
        let mut writer = Writer { sink, buffers: Default::default() };
        self.net_small_tables(&mut writer);
        writer.net(&self.journal.shards, Some(&self.journal));
    }

    /// The same for the records of one shard's accounts, or else for all that are of no shard.
    pub fn net_part(&self, shard: Option<ShardId>, sink: &mut dyn ChangeSink) {
        let mut writer = Writer { sink, buffers: Default::default() };
        if let Some(shard) = shard {
            return writer.net(std::slice::from_ref(&self.journal.shards[shard.index()]), None);
        }
        self.net_small_tables(&mut writer);
        writer.net(&[], Some(&self.journal));
    }

    fn net_small_tables(&self, writer: &mut Writer) {
        writer.put(Key::Venue, self.before.venue.as_ref(), self.after.venue.as_ref());
        let [was, is] = [&self.before, &self.after].map(|it| Versioned::stored(it.fee_table));
        writer.put(Key::FeeTable, was.as_ref(), is.as_ref());
        writer.put(Key::Guards, stored(&self.before.guards), stored(&self.after.guards));
        let [was, is] = [&self.before, &self.after].map(|it| it.venue.unwrap_or_default());
        writer.put(Key::Fund, stored(&was.fund), stored(&is.fund));
        writer.put(Key::ForPrograms, stored(&was.for_programs), stored(&is.for_programs));
        writer.put(Key::Turns, stored(&was.turns), stored(&is.turns));
        writer.put(Key::Levying, stored(&self.before.levying), stored(&self.after.levying));
        let [was, is] = [was, is].map(|it| Versioned::stored(it.reserves));
        writer.put(Key::Reserves, was.as_ref(), is.as_ref());
        for (at, market) in self.after.markets.iter().enumerate() {
            writer.put(Key::Market(MarketId(at as u16)), self.before.markets.get(at), Some(market));
        }
        for at in 0..self.after.markets.len() {
            let [was, is] = [&self.before, &self.after]
                .map(|it| Versioned::stored(it.markets.get(at)?.last_close));
            writer.put(Key::LastClose(MarketId(at as u16)), was.as_ref(), is.as_ref());
        }
    }
}

fn in_order((account, market): StakeKey) -> u64 {
    u64::from(account.0) << 16 | u64::from(market.0)
}

/// Gives the first and the last entry of each key, in key order.
fn by_key<'a, T: 'a>(
    logs: impl IntoIterator<Item = &'a [T], IntoIter: Clone>,
    key: impl Fn(&T) -> u64,
    mut each: impl FnMut(&T, &T),
) {
    const LOOK_AHEAD: usize = 16;
    let logs = logs.into_iter();
    let mut sorted = Vec::with_capacity(logs.clone().map(<[T]>::len).sum());
    logs.for_each(|log| sorted.extend(log.iter().map(|entry| (key(entry), entry))));
    radsort::sort_by_key(&mut sorted, |&(key, _)| key);
    let runs = sorted.chunk_by(|a, b| a.0 == b.0);
    let mut ahead = runs.clone().skip(LOOK_AHEAD);
    for run in runs {
        if let Some([first, rest @ ..]) = ahead.next() {
            prefetch_all_of(first.1);
            rest.last().inspect(|last| prefetch_all_of(last.1));
        }
        each(run[0].1, run[run.len() - 1].1);
    }
}

struct Writer<'a> {
    sink: &'a mut dyn ChangeSink,
    buffers: [Vec<u8>; 3],
}

impl Writer<'_> {
    /// Nets some shards' logs, and perhaps the whole engine's with them.
    fn net(&mut self, shards: &[ShardJournal], common: Option<&SealedJournal>) {
        by_key(
            shards.iter().map(|it| &it.accounts[..]),
            |change| change.0.0.into(),
            |first, last| self.put(Key::Account(first.0), first.1.as_ref(), Some(&last.2)),
        );
        by_key(
            shards.iter().map(|it| &it.positions[..]),
            |change| in_order(change.key),
            |first, last| self.put(Key::Position(first.key), stored(&first.old), stored(&last.new)),
        );
        let notes = shards.iter().map(|it| &it.notes).chain(common.map(|it| &it.notes));
        let mut notes: Vec<_> = notes.flatten().collect();
        notes.sort_by_key(|log| log.letter());
        for logs in notes.chunk_by(|a, b| a.letter() == b.letter()) {
            let changes: Vec<_> = logs.iter().map(|log| log.changes()).collect();
            by_key(
                changes.iter().map(Vec::as_slice),
                |change| in_order(change.0),
                |&(key, [old, _]), &(_, [_, new])| {
                    self.put(Key::Note(logs[0].letter(), key), old, new)
                },
            );
        }
        for stage in Stage::STORED {
            let all = common.iter().flat_map(|it| &it.stages);
            by_key(
                [&Vec::from_iter(all.filter(|it| it.0.0 == stage).copied())[..]],
                |((_, name), _)| name.0.0,
                |&((_, name), first), &(_, last)| {
                    let [was, is] = [!first, last].map(|is_at| is_at.then_some(&Versioned(())));
                    self.put(Key::Stage(stage, name), was, is);
                },
            );
        }
        by_key(
            shards.iter().map(|it| &it.meters[..]),
            |change| change.0.0.into(),
            |first, last| self.put(Key::Meter(first.0), first.1.as_ref(), Some(&last.2)),
        );
        let extras: foldhash::HashMap<OrderId, OrderExtras> =
            shards.iter().flat_map(|it| &it.extras).copied().collect();
        let whole = |order: Resting| match order.flags.has_extras() {
            true => (order, extras[&order.id]),
            false => (order, OrderExtras::default()),
        };
        by_key(
            shards.iter().map(|it| &it.orders[..]),
            |change| change.get().order.id.0,
            |first, last| {
                let (first, last) = (first.get(), last.get());
                let (old, new) = (first.before().map(whole), last.after().map(whole));
                self.put(Key::of_order(&first.order), old.as_ref(), new.as_ref());
            },
        );
    }

    fn put<V: Value + ?Sized>(&mut self, key: Key, old: Option<&V>, new: Option<&V>) {
        fn write<'a, V: Value + ?Sized>(
            value: Option<&V>,
            out: &'a mut Vec<u8>,
        ) -> Option<&'a [u8]> {
            out.clear();
            value?.write(out);
            Some(out)
        }
        let [key_bytes, old_bytes, new_bytes] = &mut self.buffers;
        let (old, new) = (write(old, old_bytes), write(new, new_bytes));
        if old != new {
            key_bytes.clear();
            key.write(key_bytes);
            self.sink.change(key_bytes, old, new);
        }
    }
}
