//! How the closes remove [doomed orders](super::dooms). Stakes take turns, so that a small cancel-all does not wait
//! for the end of a huge one.

use super::removing::choose_batches;
use crate::limits::*;
use crate::state::*;
use crate::{Engine, HINT_DISTANCE, Output};
use kestrel_book::{SHARDS, Search, Slot};
use kestrel_types::*;
use smallvec::SmallVec;

impl Engine {
    /// Gives the looks that are left for [`Self::remove_newly_doomed`].
    pub(super) fn remove_doomed(&mut self, out: &mut Output) -> u32 {
        let from = std::mem::take(&mut self.venue.turns.doomed);
        // A long backlog keeps to the usual pace, which gateways can follow.
        let is_burst = from == StakeKey::default() && self.block.work.is_spent(Phase::Removals);
        let burst = self.block.work.allowed(if is_burst { DOOMED_BURST } else { 0 });
        self.remove_doomed_from(from, self.block.work.left(Phase::Doomed) + burst, out)
    }

    /// Removes what the close's later steps have doomed, so that no book shows it ahead of orders that have traded.
    pub(super) fn remove_newly_doomed(&mut self, left: u32, out: &mut Output) {
        let has_any = self.shards.iter().any(|it| !it.dooms.is_empty());
        if self.rules.removes_what_the_close_dooms() && left > 0 && has_any {
            self.remove_doomed_from(StakeKey::default(), left, out);
            self.return_vacated();
        }
    }

    fn remove_doomed_from(&mut self, mut from: StakeKey, mut left: u32, out: &mut Output) -> u32 {
        let _stage = kestrel_workers::path::stage("doomed");
        self.firm_dooms.clear();
        while self.shards.iter().any(|it| !it.dooms.is_empty()) {
            let is_cut_off;
            (from, is_cut_off) = self.take_turns(from, &mut left, out);
            if is_cut_off {
                self.venue.turns.doomed = from;
                return 0;
            }
        }
        self.books.forget_passed(Search::Takers);
        left
    }

    /// Gives some of the stakes from one on their turns. Says which is next, and whether that must wait for the next
    /// close. A turn ends no doom but its own, and begins none.
    fn take_turns(&mut self, from: StakeKey, left: &mut u32, out: &mut Output) -> (StakeKey, bool) {
        let stakes: usize = self.shards.iter().map(|it| it.dooms.len()).sum();
        // A little more than its share, so that one round is usually enough.
        let share = (*left + *left / 8) as usize / SHARDS + DOOMED_TURN as usize;
        self.each_removals(stakes.min(*left as usize), |part, it| {
            list_turns(part, it, from, share)
        });
        let (mut next, mut is_cut_off, before) = (from, false, *left);
        let (accounts, is_all) = choose_batches(&mut self.removals, |turn| {
            if is_cut_off {
                return false;
            }
            let key @ (account, market) = turn.key;
            turn.has_more |= turn.orders > *left;
            turn.orders = turn.orders.min(*left);
            is_cut_off = *left == 0 && (turn.has_more || self.shards[key].dooms[&key].looks_again);
            next = if is_cut_off { key } else { (account, MarketId(market.0 + 1)) };
            *left -= turn.orders;
            true
        });
        self.each_removals((before - *left) as usize, |part, it| part.each_chosen(it, take_turn));
        self.finish_removals(&accounts, out);
        (if is_all && !is_cut_off { StakeKey::default() } else { next }, is_cut_off)
    }
}

/// Lists a shard's turns from a stake on, until they have about so many looks.
fn list_turns(part: &mut Removals, shard: &mut ShardMut, mut from: StakeKey, looks: usize) {
    part.is_complete = false;
    while part.slots.len().max(part.batches.len()) < looks {
        let dooms = shard.dooms.range(from..).map(|(&key, doom)| (key, doom.looked, doom.last()));
        let dooms = SmallVec::<[_; HINT_DISTANCE]>::from_iter(dooms.take(HINT_DISTANCE));
        let Some(&((account, market), ..)) = dooms.last() else {
            part.is_complete = true;
            return;
        };
        from = (account, MarketId(market.0 + 1));
        let hashes = dooms.iter().map(|&(key, ..)| (key.0, shard.stake_hash(key.0, key.1)));
        hashes.clone().for_each(|(account, hash)| shard.expect_stake_entry(account, hash));
        hashes.for_each(|(_, hash)| _ = shard.expect_stake(hash));
        let firsts =
            SmallVec::<[_; HINT_DISTANCE]>::from_iter(dooms.iter().map(|&(key, looked, _)| {
                let stake = shard.stake_id(key.0, key.1);
                match looked {
                    OrderId(0) => (stake, shard.stakes.orders(stake).first()),
                    _ => (stake, shard.first_order_after(stake, looked)),
                }
            }));
        part.list(shard, &firsts, DOOMED_TURN, |at, order| order.id <= dooms[at].2);
    }
}

fn take_turn(part: &mut Removals, shard: &mut ShardMut, turn: Batch, slots: &[Slot]) {
    let mut doom = shard.dooms[&turn.key];
    for &slot in slots {
        let order = &shard.orders.get(slot);
        doom.looked = order.id;
        if let Some(reason) = doom.reason_for(order.side, order.flags, order.id) {
            part.remove(shard, (slot, order), reason);
            doom.lots[order.side as usize] -= counted_lots(order);
            // The cancel-all itself freed its collateral. What is there now is for something else.
            if order.id > doom.through && shard.stakes.is_isolated(turn.stake) {
                part.vacated.push(turn.stake);
            }
        }
    }
    let anew = Doom { looked: OrderId(0), looks_again: false, ..doom };
    let left = if turn.has_more { Some(doom) } else { doom.looks_again.then_some(anew) };
    shard.set_doom(turn.key, left);
}
