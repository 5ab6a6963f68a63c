//! What happened between two boundaries: handed over in one move, and netted on another thread.

use super::records::{Key, Value, Versioned, stored};
use crate::Engine;
use crate::state::{LoggedOrder, SealedJournal, ShardJournal, SmallTables, Stage, StakeKey};
use kestrel_book::{Resting, ShardId, prefetch_all_of};
use kestrel_types::record::ChangeSink;
use kestrel_types::*;
use std::{ops::Range, sync::Arc};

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
        let mut writer = self.writer(sink);
        self.net_small_tables(&mut writer);
        writer.net(&self.journal.shards, Some(&self.journal));
    }

    /// The same for the records of one shard's accounts, or else for all that are of no shard.
    pub fn net_part(&self, shard: Option<ShardId>, sink: &mut dyn ChangeSink) {
        let mut writer = self.writer(sink);
        if let Some(shard) = shard {
            return writer.net(std::slice::from_ref(&self.journal.shards[shard.index()]), None);
        }
        self.net_small_tables(&mut writer);
        writer.net(&[], Some(&self.journal));
    }

    fn writer<'a>(&self, sink: &'a mut dyn ChangeSink) -> Writer<'a> {
        let [before, after] =
            [&self.before, &self.after].map(|it| it.venue.map(|it| it.last_order.0));
        let new_ids = before.zip(after).map_or(0..0, |(before, after)| before + 1..after + 1);
        Writer { sink, buffers: Default::default(), new_ids }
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
    each: impl FnMut(&T, &T),
) {
    let logs = logs.into_iter();
    let mut keyed = Vec::with_capacity(logs.clone().map(<[T]>::len).sum());
    logs.for_each(|log| keyed.extend(log.iter().map(|entry| (key(entry), entry))));
    ends_by_key(keyed, each);
}

/// The entries of all orders but those that were both added and removed, with their ids. Most orders live for less
/// than a boundary, and sorting them would be most of the work.
fn lasting_orders(shards: &[ShardJournal], new_ids: Range<u64>) -> Vec<(u64, &LoggedOrder)> {
    /// A restore skips more ids than are worth a bit each.
    const IDS_PER_ENTRY_MAX: u64 = 512;
    let count: usize = shards.iter().map(|it| it.orders.len()).sum();
    let ids = new_ids.end.saturating_sub(new_ids.start);
    let ids = if ids <= IDS_PER_ENTRY_MAX * count as u64 { ids } else { 0 };
    let place = |id: u64| {
        Some(id.wrapping_sub(new_ids.start))
            .filter(|it| *it < ids)
            .map(|it| (it as usize / 64, it % 64))
    };
    let (mut is_live, mut keyed) =
        (vec![0u64; ids.div_ceil(64) as usize], Vec::with_capacity(count));
    for entry in shards.iter().flat_map(|it| it.orders.iter()) {
        let change = entry.get();
        if let Some((word, bit)) = place(change.order.id.0) {
            is_live[word] =
                is_live[word] & !(1 << bit) | u64::from(change.after().is_some()) << bit;
        }
        keyed.push((change.order.id.0, entry));
    }
    keyed.retain(|&(id, _)| place(id).is_none_or(|(word, bit)| is_live[word] >> bit & 1 == 1));
    keyed
}

/// The same as [`by_key`], for entries that have their keys.
fn ends_by_key<T>(mut sorted: Vec<(u64, &T)>, mut each: impl FnMut(&T, &T)) {
    const LOOK_AHEAD: usize = 16;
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
    /// No order had one of these before the changes.
    new_ids: Range<u64>,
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
        ends_by_key(lasting_orders(shards, self.new_ids.clone()), |first, last| {
            let (first, last) = (first.get(), last.get());
            let (old, new) = (first.before().map(whole), last.after().map(whole));
            self.put(Key::of_order(&first.order), old.as_ref(), new.as_ref());
        });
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::{OrderChange, OrderStep};
    use kestrel_book::{Behind, Flags};

    #[test]
    fn only_orders_that_are_older_or_still_live_are_sorted() {
        let (added, removed) = (OrderStep::Added, OrderStep::Removed(Behind::default()));
        let (client_id, market, side) = (ClientOrderId(1), MarketId(0), Side::Buy);
        let (price, lots, tif) = (Ticks(1), Lots(1), TimeInForce::GoodTillCancel);
        let order = &Order { client_id, market, side, price, lots, tif, reduce_only: false };
        let mut journal = [ShardJournal::default()];
        // A refused replace puts its original back.
        for (id, step) in
            [(9, removed), (10, added), (11, added), (10, removed), (11, removed), (11, added)]
        {
            let order = Resting::new(
                OrderId(id),
                AccountId(1),
                0,
                order,
                Flags::new(order, &<_>::default()),
            );
            journal[0].orders.push(LoggedOrder::new(&OrderChange { order, step }));
        }
        let ids = |new_ids| Vec::from_iter(lasting_orders(&journal, new_ids).iter().map(|it| it.0));
        assert_eq!(ids(10..12), [9, 11, 11, 11]);
        assert_eq!(ids(10..1 << 40), [9, 10, 11, 10, 11, 11]);
    }
}
