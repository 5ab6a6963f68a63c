//! What a shard knows of the books while it accepts a piece. See `journal/fences.md`.
//!
//! Nothing trades during a piece, and no book is ever crossed. So an order surely rests if it is short of the best price
//! that the other side can have by the piece's end. Where the two sides may meet, each has a *witness*: a live order
//! that the piece cannot remove. An order at or behind its own side's surely rests too, and one that reaches the
//! other's surely crosses.

use super::{Engine, Piece};
use crate::Foresight;
use kestrel_book::{Resting, SHARDS, ShardId};
use kestrel_types::*;
use std::hint::select_unpredictable as select;

/// A side has no witness if a piece may remove so many of its best orders.
const LOOKS_MAX: usize = 32;
const MARKETS_A_TASK: usize = 16;
/// So many operations take about as long to look at as one to accept.
const LOOKS_AN_OPERATION: usize = 2;

/// A price as a side sees it: the better, the higher. Two orders cross if their ranks add up to zero or more.
type Rank = i64;
const NO_ORDER: Rank = -(1 << 40);

#[inline(always)]
fn rank(side: Side, price: Ticks) -> Rank {
    select(side == Side::Buy, price.0.into(), -i64::from(price.0))
}

/// One market's, by side.
#[derive(Clone, Copy)]
pub struct Fences {
    rests_up_to: [Rank; 2],
    crosses_from: [Rank; 2],
}

impl Fences {
    pub const NONE: Self = Self { rests_up_to: [NO_ORDER; 2], crosses_from: [-NO_ORDER; 2] };

    #[inline(always)]
    pub fn surely_rests(&self, side: Side, price: Ticks) -> bool {
        rank(side, price) <= self.rests_up_to[side as usize]
    }

    #[inline(always)]
    pub fn surely_crosses(&self, side: Side, price: Ticks) -> bool {
        rank(side, price) >= self.crosses_from[side as usize]
    }
}

impl Engine {
    /// Finds a piece's fences from each shard's foresight, unless no book is likely to refuse any of its orders.
    pub(crate) fn set_fences(&mut self, foresights: &[&Foresight]) {
        let Piece { fences, had_refusable, .. } = &mut *self.piece;
        let mut fences = std::mem::take(fences);
        fences.clear();
        let has_refusable = foresights.iter().any(|it| it.prospects.has_refusable);
        if foresights.len() == SHARDS && (has_refusable || *had_refusable) {
            let _stage = kestrel_workers::path::stage("fences");
            fences.resize(self.market_count(), Fences::NONE);
            self.piece.had_refusable = self.find_fences(&mut fences, foresights);
        }
        self.piece.fences = fences;
    }

    /// Says whether the piece replaces a post-only order.
    fn find_fences(&self, fences: &mut [Fences], foresights: &[&Foresight]) -> bool {
        let (books, shards, markets) = (&self.books, &self.shards, fences.len());
        let operations: usize = foresights.iter().map(|it| it.ops()).sum();
        let workers = self.workers.for_operations(operations / LOOKS_AN_OPERATION);
        let added = workers.map(foresights.iter().zip(shards.iter()), |(foresight, shard)| {
            let mut best = vec![[NO_ORDER; 2]; if foresight.ops() > 0 { markets } else { 0 }];
            let note = |market: MarketId, side, price| {
                if let Some(best) = best.get_mut(usize::from(market.0)) {
                    best[side as usize] = rank(side, price).max(best[side as usize]);
                }
            };
            let is_post_only = foresight.prospects.each_price(shard, foresight.places(), note);
            (best, is_post_only)
        });
        let mut programs = Vec::from_iter(foresights.iter().flat_map(|it| &it.prospects.programs));
        programs.sort_unstable();
        let stays = |order: &Resting| {
            let Resting { account, client_id, flags, .. } = *order;
            let (shard, own) = (&shards[account], foresights[ShardId::of(account).index()]);
            let slot = flags.has_extras().then(|| shard.find_named(account, client_id)).flatten();
            !own.prospects.may_remove(order, slot.and_then(|it| shard.extras_of(it).tag))
                && programs.binary_search(&&account).is_err()
                && shard.doom_of(order).is_none()
        };
        workers.each(fences.chunks_mut(MARKETS_A_TASK).enumerate(), |(task, fences)| {
            for (at, fences) in (task * MARKETS_A_TASK..).zip(fences) {
                let (market, sides) = (MarketId(at as u16), [Side::Buy, Side::Sell]);
                let of_shards = added.iter().filter_map(|it| it.0.get(at));
                let added = of_shards.fold([NO_ORDER; 2], |a, b| [a[0].max(b[0]), a[1].max(b[1])]);
                if added == [NO_ORDER; 2] {
                    continue;
                }
                let best = sides.map(|side| {
                    let now = books.best(market, side).map_or(NO_ORDER, |it| rank(side, it));
                    now.max(added[side as usize])
                });
                let witness = |side| {
                    let order = books.orders(market, side).take(LOOKS_MAX).find(stays);
                    order.map_or(NO_ORDER, |it| rank(side, it.price))
                };
                let may_meet = best[0] + best[1] >= 0;
                let witnesses = if may_meet { sides.map(witness) } else { [NO_ORDER; 2] };
                fences.rests_up_to = [0, 1].map(|side| witnesses[side].max(-best[1 - side] - 1));
                fences.crosses_from = [0, 1].map(|side| -witnesses[1 - side]);
            }
        });
        added.iter().any(|it| it.1)
    }
}
