//! After a move of the marks, cross pools that are short of initial margin lose quotes. See `journal/thin-crash.md`.
//!
//! Takers would else find those one by one, each with an exact check of all its owner's stakes.

use super::removing::choose_batches;
use crate::limits::TRIMMED_ORDERS_MAX;
use crate::state::*;
use crate::{Engine, HINT_DISTANCE, Output};
use kestrel_book::Slot;
use kestrel_types::*;
use smallvec::SmallVec;
use std::cmp::Reverse;

/// Looking at an account's bounds takes this part of an operation's time, and in a crash far more.
const ACCOUNTS_AN_OPERATION: usize = 4;

impl Engine {
    pub(super) fn trim_short_pools(&mut self, out: &mut Output) {
        let _stage = kestrel_workers::path::stage("trim");
        let left = self.block.work.left(Phase::Trims);
        if left == 0 {
            return;
        }
        let accounts: usize = self.shards.iter().map(|it| it.watch.quoting.count()).sum();
        self.each_removals(accounts / ACCOUNTS_AN_OPERATION, |part, it| list_trims(part, it, left));
        let (mut looks, mut pool) = (0, None);
        let (accounts, _) = choose_batches(&mut self.removals, |batch| {
            let is_begun = pool == Some(batch.key.0);
            let takes = is_begun || looks < left;
            if takes {
                (looks, pool) = (looks + batch.orders, Some(batch.key.0));
            }
            takes
        });
        self.block.work.spend(Phase::Trims, looks);
        let _stage = kestrel_workers::path::stage("trimmed");
        self.each_removals(looks as usize, |part, it| part.each_chosen(it, trim));
        // The liquidations that follow can have as many events again, and growing would copy all these.
        out.events.reserve(2 * looks as usize);
        self.finish_removals(&accounts, out);
    }
}

/// Lists whole pools, until they alone would use up so many looks.
fn list_trims(part: &mut Removals, shard: &mut ShardMut, looks: u32) {
    let (accounts, mut stakes) = (shard.quoting_accounts(), Vec::new());
    for (at, &account) in accounts.iter().enumerate() {
        if part.slots.len() >= looks as usize {
            part.is_complete = false;
            return;
        }
        shard.expect_trims(&accounts[at..]);
        let reason = match shard.accounts[account].open_orders {
            0 => {
                shard.watch.quoting.set(account, false);
                continue;
            }
            1..=TRIMMED_ORDERS_MAX => shard.choose_trims(account, &mut stakes),
            _ => continue,
        };
        for group in stakes.chunks(HINT_DISTANCE) {
            let first = |it: &Trim| (it.stake, shard.stakes.orders(it.stake).first());
            let firsts = SmallVec::<[_; HINT_DISTANCE]>::from_iter(group.iter().map(first));
            part.list(shard, &firsts, u32::MAX, |_, _| true);
            for (batch, trim) in part.batches.iter_mut().rev().zip(group.iter().rev()) {
                batch.reasons = trim.sides.map(|loses| loses.then_some(reason));
            }
        }
        stakes.clear();
    }
    part.is_complete = true;
}

/// A stake that loses its quotes on some sides.
struct Trim {
    stake: StakeId,
    market: MarketId,
    sides: [bool; 2],
    /// What its orders add to the initial margin of its position.
    margin: Atoms,
}

impl ShardMut<'_> {
    /// Call it before each account, with those that are left. Only one whose bounds fail needs its stakes.
    #[inline(always)]
    fn expect_trims(&self, left: &[AccountId]) {
        let may_be_short =
            |it: &&AccountId| self.bounds_at_worst(**it).is_none_or(|it| it.0 < Atoms::ZERO);
        left.get(HINT_DISTANCE / 2).inspect(|&&it| self.prefetch_account(it));
        left.get(HINT_DISTANCE / 4).inspect(|&&it| self.expect_stake_list(it));
        left.get(1).filter(may_be_short).inspect(|&&it| self.stakes_of[it].expect_listing());
    }

    /// Lists the stakes that a cross pool's trimming takes, in order, and gives its reason.
    fn choose_trims(&mut self, account: AccountId, trims: &mut Vec<Trim>) -> RemoveReason {
        let pool = Pool::Cross(account);
        let free = self.free_up_to(account, Atoms::ZERO);
        let mut free = if free < Atoms::ZERO { free + self.free_in_doubt(pool) } else { free };
        if free >= Atoms::ZERO {
            return RemoveReason::MarginShort;
        }
        let cross = self.stake_ids(account).filter(|&it| !self.stakes.is_isolated(it));
        let all = cross.map(|stake| {
            let (reach, size) = (self.stakes.reach(stake), self.position(stake).lots.abs());
            let market = self.stakes.key(stake).1;
            let margin = reach.more_initial(self.common.market_row(market), size, reach.exposure());
            Trim { stake, market, sides: reach.sides.map(|it| it > size), margin }
        });
        trims.extend(all);
        // The positions' initial margin covers their backstop.
        let may_fail = trims.iter().fold(free, |free, it| free + it.margin) < Atoms::ZERO;
        if may_fail && self.judge(pool).is_failing() {
            trims.retain(|it| self.slot(it.stake).stake.open != [0; 2]);
            trims.iter_mut().for_each(|it| it.sides = [true; 2]);
            return RemoveReason::Liquidation;
        }
        trims.retain(|it| it.margin > Atoms::ZERO);
        trims.sort_unstable_by_key(|it| (Reverse(it.margin), it.market));
        trims.retain(|it| {
            let is_short = free < Atoms::ZERO;
            free += it.margin;
            is_short
        });
        RemoveReason::MarginShort
    }
}

fn trim(part: &mut Removals, shard: &mut ShardMut, batch: Batch, slots: &[Slot]) {
    for &slot in slots {
        let order = &shard.orders.get(slot);
        let is_quote = !order.flags.is_hidden() && !order.flags.reduce_only();
        if let Some(reason) = batch.reasons[order.side as usize]
            && is_quote
            && shard.doom_of(order).is_none()
        {
            part.remove(shard, (slot, order), reason);
        }
    }
}
