//! Places a program's deep orders as the rungs of a [lazy ladder](crate::state::LazyLadders).

use crate::state::{Action, Frontiers};
use crate::{Engine, Output};
use kestrel_types::*;

/// Tells which of a batch's operations are likely to become rungs.
#[derive(Clone, Copy, Default)]
pub struct Rungs {
    market: MarketId,
    frontiers: Frontiers,
}

impl Rungs {
    /// The order, if this is one of them.
    #[inline(always)]
    pub fn among<'a>(&self, op: &'a Op) -> Option<&'a Order> {
        let order = plain_quote(op).filter(|it| it.market == self.market)?;
        self.frontiers.is_beyond(order.side, order.price).then_some(order)
    }
}

#[inline(always)]
fn plain_quote(op: &Op) -> Option<&Order> {
    let Op::Place { order, extras: None } = op else { return None };
    (!(order.reduce_only | order.tif.is_immediate())).then_some(order)
}

impl Engine {
    /// Call it before a program's batch, or its part after a cancel-all. It goes by the market of the last quote.
    pub fn expect_batch(&mut self, account: AccountId, ops: &[Op]) -> Rungs {
        self.lazy.began_after.get_or_insert(self.common.venue.last_order);
        let is_in_use = self.lazy.is_in_use() && self.rules.has_fast_paths();
        let last = ops.iter().rev().take_while(|_| is_in_use).find_map(plain_quote);
        let Some(&Order { market, .. }) = last else { return Rungs::default() };
        self.draw_frontiers(market);
        let rungs = Rungs { market, frontiers: self.lazy.frontiers(market) };
        ops.iter().filter_map(|op| rungs.among(op)).for_each(|it| self.expect_name_of(account, it));
        rungs
    }

    /// Does all that [`crate::Exchange::act`] would for the first of these operations, for as long as they can be
    /// rungs. Gives how many. Each has been placed, for one unit of work. [`Engine::finish_ladders`] must follow.
    #[inline]
    pub fn place_rungs(&mut self, account: AccountId, ops: &[Op], out: &mut Output) -> usize {
        let Some(first) = ops.first().and_then(plain_quote) else { return 0 };
        let rungs = Rungs { market: first.market, frontiers: self.lazy.frontiers(first.market) };
        let may_wait = rungs.among(&ops[0]).is_some()
            && self.lazy.has_room()
            && self.check_account(account).is_ok()
            && !self.is_protected(account);
        if may_wait { self.place_ladder(account, (first, ops), rungs, out) } else { 0 }
    }

    fn place_ladder(
        &mut self,
        account: AccountId,
        (first, ops): (&Order, &[Op]),
        likely: Rungs,
        out: &mut Output,
    ) -> usize {
        let found = self.find_stake(account, first.market);
        let own = found.and_then(|it| self.shards[it].lazy_ladders.get(&it.0).copied());
        let limit = self.lazy.name_limit((account, own), first.client_id);
        let Some(limit) = limit else { return 0 };
        let stake = found.unwrap_or_else(|| self.stake_id(account, first.market));
        let (before, mut names) = (self.lazy.rungs.len(), first.client_id.0..limit.0);
        let mut rungs = std::mem::take(&mut self.lazy.rungs);
        self.action = Some(Action::within(1));
        let orders = ops.iter().map_while(|op| {
            let order = likely.among(op).filter(|it| names.contains(&it.client_id.0))?;
            names.start = order.client_id.0 + 1;
            Some(order)
        });
        self.directly(account, 1, |it| {
            it.place_unstored((account, stake), orders, &mut rungs, out)
        });
        (self.action, self.lazy.rungs) = (None, rungs);
        let placed = self.lazy.rungs.len() - before;
        if placed > 0 {
            self.grow_ladder(stake, before);
        } else if found.is_none() {
            self.shards[account].drop_new_stake_if_unused();
        }
        placed
    }

    /// Files the rungs that a program's operation could otherwise miss. An immediate order is seen to when it is placed.
    #[inline]
    pub(super) fn file_for(&mut self, account: AccountId, op: &Op) {
        match op {
            Op::Place { order, .. } if !order.tif.is_immediate() => {
                self.file_for_place(account, order)
            }
            Op::Cancel(name) | Op::Replace { order: name, .. } => {
                if let OrderRef::Id(id) = name {
                    self.file_for_name(account, *id);
                }
                let old = self.find_order(account, name).map(|slot| self.books.get(slot));
                // It may uncover the rungs, or move behind some.
                old.into_iter().for_each(|it| self.file_rungs(it.market));
            }
            Op::Quote(ladder) => self.file_rungs(ladder.market),
            _ => {}
        }
    }
}
