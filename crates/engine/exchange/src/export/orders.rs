//! Applies the records of orders, on all the workers. See `journal/catching-up.md`.
//!
//! A batch takes three rounds, and each round works on three batches. It is dealt to its owners' shards, the shards
//! change their orders, and the groups of books file those changes in the order of the records. New orders have the
//! highest ids and come last, so appending keeps every list in order.

use super::BadRecord;
use super::records::{StoredOrder, order_prefix, read_order, read_order_key};
use crate::limits::check_size;
use crate::state::{AccountShard, Shard, ShardMut, StakeId, counted_lots};
use crate::{Engine, Foresight};
use kestrel_book::{
    BOOK_GROUPS, BookGroup, Command, Filing, Flags, LevelKey, ORDERS_MAX, Resting, ShardId,
    Sharded, Slot, append, group_of, merge, prefetch_line,
};
use kestrel_types::record::Change;
use kestrel_types::*;

/// About 10 ms of work for all the workers, so that waiting for the last of them costs little.
const BATCH: usize = 1 << 17;
/// A shard decodes so many, and then applies them.
const DECODED_AT_ONCE: usize = 1_024;
/// How many records ahead of its decoding one starts to load.
const LOOK_AHEAD: usize = 16;

/// Whether the changes are journalled.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Advance,
    Load,
}

/// Records by shard, each with its place in the batch.
#[derive(Default)]
struct Batch<'a> {
    shards: Sharded<Vec<(u32, Change<'a>)>>,
    count: usize,
    last_key: &'a [u8],
}

impl<'a> Batch<'a> {
    fn deal(
        &mut self,
        records: impl Iterator<Item = Change<'a>>,
        newest: &mut OrderId,
    ) -> Result<(), BadRecord> {
        self.shards.iter_mut().for_each(Vec::clear);
        self.count = 0;
        for record @ (key, _) in records.take(BATCH) {
            let prefix = order_prefix(key).filter(|(id, _)| id > newest);
            let (id, account) = prefix.ok_or_else(|| BadRecord(key.to_vec()))?;
            append(&mut self.shards[account], (self.count as u32, record));
            (*newest, self.count, self.last_key) = (id, self.count + 1, key);
        }
        Ok(())
    }
}

struct Decoded {
    id: OrderId,
    account: AccountId,
    client_id: ClientOrderId,
    value: Option<StoredOrder>,
}

impl Decoded {
    #[inline(always)]
    fn new((key, value): Change) -> Option<Self> {
        let (id, account, client_id) = read_order_key(key)?;
        let value = match value {
            Some(value) => Some(read_order(client_id, value)?),
            None => None,
        };
        Some(Self { id, account, client_id, value })
    }
}

/// What a shard leaves to the books and to the whole engine.
#[derive(Default)]
#[repr(align(128))]
struct Leavings {
    commands: [Vec<Command>; BOOK_GROUPS],
    added: usize,
    freed: Vec<Slot>,
    /// Each as it was, with its new size.
    resized: Vec<(Resting, Lots)>,
    new_triggers: Vec<(Resting, Trigger, Slot)>,
    old_triggers: Vec<(Resting, Trigger)>,
}

impl Leavings {
    fn apply_all(
        &mut self,
        shard: &mut ShardMut,
        records: &[(u32, Change)],
        purpose: Purpose,
    ) -> Result<(), BadRecord> {
        let mut decoded = Vec::with_capacity(records.len().min(DECODED_AT_ONCE));
        for records in records.chunks(DECODED_AT_ONCE) {
            let mut foresight = Foresight::default();
            for (at, &(_, record)) in records.iter().enumerate() {
                records.get(at + LOOK_AHEAD).inspect(|(_, (key, _))| prefetch_line(key.as_ptr()));
                let order = Decoded::new(record).ok_or_else(|| BadRecord(record.0.to_vec()))?;
                let op = order.value.map_or(Op::cancel(order.client_id), |it| Op::place(it.0));
                foresight.push(order.account, &op);
                decoded.push(order);
            }
            let mut ahead = foresight.start();
            for (order, &(place, (key, _))) in decoded.iter().zip(records) {
                ahead.advance_in(shard);
                self.apply(shard, order, place, purpose).ok_or_else(|| BadRecord(key.to_vec()))?;
            }
            decoded.clear();
        }
        Ok(())
    }

    #[inline(always)]
    fn apply(
        &mut self,
        shard: &mut ShardMut,
        record: &Decoded,
        place: u32,
        purpose: Purpose,
    ) -> Option<()> {
        let live = shard.find_named(record.account, record.client_id);
        let same =
            live.map(|slot| (slot, shard.orders.get(slot))).filter(|it| it.1.id == record.id);
        let Some((order, origin, filled, extras)) = &record.value else {
            // Merged changes may delete an order that came and went within them.
            if let Some((slot, old)) = &same {
                self.remove(shard, *slot, old, place);
            }
            return Some(());
        };
        check_size(order.lots).ok()?;
        if live.is_some() {
            let (slot, old) = same?;
            shard.recount(&old, order.lots);
            shard.restate_uncounted(slot, &old, order.lots, *filled);
            self.resized.push((old, order.lots));
            return Some(());
        }
        shard
            .common
            .check_account(record.account)
            .and(shard.common.known_market(order.market))
            .ok()?;
        let stake = shard.stake_id(record.account, order.market);
        let new =
            Resting::new(record.id, record.account, stake.0, order, Flags::new(order, extras));
        let new = &Resting { origin: origin.unwrap_or(record.id), filled: *filled, ..new };
        shard.add_open(stake, new.side, counted_lots(new));
        let slot = match purpose {
            Purpose::Advance => shard.add_counted(new, extras),
            Purpose::Load => shard.link_order(new, extras, None),
        };
        self.added += 1;
        self.new_triggers.extend(extras.trigger.map(|it| (*new, it, slot)));
        self.command(Filing::Rest, slot, new, place);
        Some(())
    }

    #[inline(always)]
    fn remove(&mut self, shard: &mut ShardMut, slot: Slot, order: &Resting, place: u32) {
        if order.flags.waiting() {
            self.old_triggers.extend(shard.extras_of(slot).trigger.map(|it| (*order, it)));
        }
        self.command(Filing::Remove, slot, order, place);
        shard.add_open(StakeId(order.group), order.side, -counted_lots(order));
        shard.remove_uncounted(slot, order);
        self.freed.push(slot);
    }

    #[inline(always)]
    fn command(&mut self, filing: Filing, slot: Slot, order: &Resting, place: u32) {
        if !order.flags.is_hidden() {
            let (key, lots) = (LevelKey::of(order), order.lots);
            let command = Command { key, lots, slot, place, note: 0, filing };
            append(&mut self.commands[group_of(order.market)], command);
        }
    }
}

enum Task<'a> {
    /// A group of books, and its number.
    File(usize, &'a mut BookGroup),
    Apply((&'a mut AccountShard, &'a mut Leavings), &'a [(u32, Change<'a>)]),
}

fn file(books: &mut BookGroup, lists: &[&[Command]]) {
    let mut commands = Vec::new();
    merge(lists, &mut commands);
    books.run(&commands, u32::MAX, |_| false, &mut Vec::new());
}

impl Engine {
    /// Applies the records of orders whose ids rise from `newest`, and gives the last id.
    pub(super) fn apply_orders<'a>(
        &mut self,
        mut records: impl Iterator<Item = Change<'a>> + Send,
        mut newest: OrderId,
        purpose: Purpose,
    ) -> Result<OrderId, BadRecord> {
        let [mut batch, mut next] = <[Batch; 2]>::default();
        let [mut parts, mut unfiled] = <[Sharded<Leavings>; 2]>::default();
        batch.deal(&mut records, &mut newest)?;
        let mut unfiled_count = 0;
        while batch.count + unfiled_count > 0 {
            let workers = self.workers.for_operations(batch.count + unfiled_count);
            let (common, mut dealt) = (&self.common, Ok(()));
            let groups = self.books.groups_mut().iter_mut().enumerate();
            let shards = self.shards.all_mut().iter_mut().zip(parts.iter_mut());
            let tasks = (groups.map(|(at, books)| Task::File(at, books)))
                .chain(shards.zip(batch.shards.iter()).map(|(it, all)| Task::Apply(it, all)));
            let done = workers.scope(|scope| {
                scope.spawn(|| dealt = next.deal(&mut records, &mut newest));
                workers.map(tasks, |task| match task {
                    Task::File(at, books) => {
                        file(books, &unfiled.each_ref().map(|it| &it.commands[at][..]));
                        Ok(())
                    }
                    Task::Apply((own, part), records) => {
                        part.apply_all(&mut Shard::new(own, common), records, purpose)
                    }
                })
            });
            done.into_iter().chain([dealt]).collect::<Result<(), _>>()?;
            self.finish_batch(&mut unfiled);
            if self.order_count > ORDERS_MAX {
                return Err(BadRecord(batch.last_key.to_vec()));
            }
            unfiled_count = batch.count;
            std::mem::swap(&mut batch, &mut next);
            std::mem::swap(&mut parts, &mut unfiled);
        }
        Ok(newest)
    }

    /// Does the rest for a batch that the books have filed.
    fn finish_batch(&mut self, parts: &mut Sharded<Leavings>) {
        for (id, part) in ShardId::all().zip(parts.iter_mut()) {
            part.commands.iter_mut().for_each(Vec::clear);
            self.order_count += std::mem::take(&mut part.added);
            self.order_count -= part.freed.len();
            let orders = &mut self.shards[id].orders;
            part.freed.drain(..).for_each(|slot| orders.free(slot));
            part.resized.drain(..).for_each(|(old, lots)| self.books.resize(&old, lots));
            for (order, trigger) in part.old_triggers.drain(..) {
                self.waiting.remove(&order, trigger);
                self.forget_stage(&order);
            }
            for (order, trigger, slot) in part.new_triggers.drain(..) {
                self.waiting.insert(&order, trigger, slot);
            }
        }
    }
}
