//! Removes many orders on all the workers. See `journal/thin-crash.md`.
//!
//! Each shard lists what it could remove. The whole engine chooses among that, in the order of the accounts, so no
//! result depends on how they are dealt into shards. The shards then remove their orders, and the books unfile them.

use crate::state::*;
use crate::{Engine, HINT_DISTANCE, Output};
use itertools::Either::{Left, Right};
use kestrel_book::{Command, Filing, LevelKey, Resting, SHARDS, Sharded, Slot, group_of};
use kestrel_types::*;
use smallvec::SmallVec;

/// How many orders lie between two steps of loading one.
const STRIDE: usize = 8;

impl Removals {
    /// Lists a batch for each of some stakes. Each begins at an order, and ends before the first that is not
    /// meant. A load waits for the one before, so the stakes are walked side by side.
    pub(super) fn list(
        &mut self,
        shard: &AccountShard,
        firsts: &[(StakeId, Option<Slot>)],
        orders_max: u32,
        is_meant: impl Fn(usize, &Resting) -> bool,
    ) {
        let mut fronts =
            SmallVec::<[_; HINT_DISTANCE]>::from_iter(firsts.iter().filter_map(|it| it.1));
        for _ in 0..STRIDE {
            fronts.iter().for_each(|&front| shard.orders.expect_slot(front));
            fronts.retain(|it| shard.orders.next_in_group(*it).map(|next| *it = next).is_some());
        }
        for (at, &(stake, first)) in firsts.iter().enumerate() {
            let all = std::iter::successors(first, |&slot| shard.orders.next_in_group(slot));
            let mut meant = all.take_while(|&slot| is_meant(at, &shard.orders.get(slot)));
            let before = self.slots.len();
            self.slots.extend(meant.by_ref().take(orders_max as usize));
            let orders = (self.slots.len() - before) as u32;
            let has_more = orders == orders_max && meant.next().is_some();
            self.batches.push(Batch {
                key: shard.stakes.key(stake),
                stake,
                orders,
                has_more,
                reasons: [None; 2],
            });
        }
    }

    /// Goes through the chosen batches, each with its orders.
    pub(super) fn each_chosen(
        &mut self,
        shard: &mut ShardMut,
        mut run: impl FnMut(&mut Self, &mut ShardMut, Batch, &[Slot]),
    ) {
        let (slots, mut start, mut loaded) = (std::mem::take(&mut self.slots), 0, 0);
        for at in 0..self.chosen {
            let batch = self.batches[at];
            self.batches.get(at + STRIDE).inspect(|it| shard.stakes.prefetch(it.stake));
            let end = start + batch.orders as usize;
            for at in std::mem::replace(&mut loaded, end + STRIDE)..end + STRIDE {
                slots.get(at + STRIDE).inspect(|&&far| shard.orders.expect_slot(far));
                slots.get(at).inspect(|&&near| _ = shard.orders.expect_removal(near));
            }
            run(self, shard, batch, &slots[std::mem::replace(&mut start, end)..end]);
        }
        self.slots = slots;
    }

    /// Removes an order that is not held. The caller sees to its stake's doom.
    #[inline(always)]
    pub(super) fn remove(
        &mut self,
        shard: &mut ShardMut,
        (slot, order): (Slot, &Resting),
        reason: RemoveReason,
    ) {
        self.out.removed_live(order, reason);
        if order.flags.waiting() {
            self.triggers.extend(shard.extras_of(slot).trigger.map(|it| (*order, it)));
        } else {
            let (key, lots, filing) = (LevelKey::of(order), order.lots, Filing::Remove);
            let command = Command { key, lots, slot, place: 0, note: 0, filing };
            self.commands.0[group_of(order.market)].push(command);
        }
        shard.add_open(StakeId(order.group), order.side, -counted_lots(order));
        shard.remove_uncounted(slot, order);
        self.freed.push(slot);
    }
}

impl Engine {
    /// Runs a task for each shard and its part, on as many threads as so many operations are worth.
    pub(super) fn each_removals(
        &mut self,
        operations: usize,
        task: impl Fn(&mut Removals, &mut ShardMut) + Sync,
    ) {
        let tasks = self.shards.all_mut().iter_mut().zip(self.removals.iter_mut());
        let workers = self.workers.for_operations(operations);
        workers.each(tasks, |(own, part)| task(part, &mut Shard::new(own, &self.common)));
    }

    /// Does what the shards have left, and tells of their removals in the order of these accounts.
    pub(super) fn finish_removals(&mut self, accounts: &[AccountId], out: &mut Output) {
        debug_assert!(!self.lazy.is_in_use(), "no removal uncovers a rung");
        let parts = &mut *self.removals;
        let count: usize = parts.iter().map(|it| it.freed.len()).sum();
        self.order_count -= count;
        let (commands, events): (Vec<_>, Vec<_>) =
            parts.iter_mut().map(|it| (&it.commands, &mut it.out.events)).unzip();
        // Joining the events takes about as long as the hot market, so it comes first.
        let groups = self.books.groups_mut().iter_mut().enumerate();
        let tasks = std::iter::once(Left((events, &mut *out))).chain(groups.map(Right));
        self.workers.for_operations(count / 2).each(tasks, |task| match task {
            Left((events, out)) => tell(events, accounts, out),
            Right((at, books)) => {
                for commands in commands.iter().map(|it| &it.0[at]).filter(|it| !it.is_empty()) {
                    books.run(commands, 1, |_| false, &mut Vec::new());
                }
            }
        });
        for (part, shard) in parts.iter_mut().zip(self.shards.all_mut().iter_mut()) {
            part.freed.drain(..).for_each(|slot| shard.orders.free(slot));
            part.commands.0.iter_mut().for_each(Vec::clear);
            part.batches.clear();
            part.slots.clear();
            part.chosen = 0;
            self.vacated.append(&mut part.vacated);
        }
        for (order, trigger) in
            Vec::from_iter(parts.iter_mut().flat_map(|it| it.triggers.drain(..)))
        {
            self.waiting.remove(&order, trigger);
            self.forget_stage(&order);
        }
    }
}

/// Shows `takes` each listed batch in order, until it declines one, or some shard may have an earlier one that it
/// has not listed. It may cut a batch short if it leaves all later ones empty. Gives the accounts that it came to,
/// and whether it took all that any shard has.
pub(super) fn choose_batches(
    parts: &mut Sharded<Removals>,
    mut takes: impl FnMut(&mut Batch) -> bool,
) -> (Vec<AccountId>, bool) {
    let unfinished = parts.iter().filter(|it| !it.is_complete);
    let end = unfinished.map(|it| it.batches.last().expect("it has listed some").key).min();
    let runs = parts.iter().flat_map(|it| it.batches.chunk_by(|a, b| a.key.0 == b.key.0));
    let mut accounts = Vec::from_iter(runs.map(|it| it[0].key.0));
    radsort::sort_by_key(&mut accounts, |it| it.0);
    for (at, &account) in accounts.iter().enumerate() {
        let part = &mut parts[account];
        while let Some(batch) = part.batches.get_mut(part.chosen)
            && batch.key.0 == account
        {
            let is_known = end.is_none_or(|end| account <= end.0);
            if !(is_known && takes(batch)) {
                accounts.truncate(at + 1);
                return (accounts, false);
            }
            part.chosen += 1;
        }
    }
    (accounts, end.is_none())
}

/// Joins the shards' events.
fn tell(parts: Vec<&mut Vec<(AccountId, Event)>>, accounts: &[AccountId], out: &mut Output) {
    out.events.reserve(parts.iter().map(|it| it.len()).sum());
    let mut lists = SmallVec::<[_; SHARDS]>::from_iter(parts.into_iter().map(|it| it.drain(..)));
    for &account in accounts {
        let list = &mut lists[kestrel_book::ShardId::of(account).index()];
        let own = list.as_slice().iter().take_while(|it| it.0 == account).count();
        out.events.extend(list.take(own));
    }
    debug_assert!(lists.iter().all(|it| it.len() == 0), "each account was listed");
}
