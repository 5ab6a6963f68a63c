//! Each market's positions in deleveraging order, built when they are first needed.
//!
//! Deleveraging is rare and fills are not, so in calm times a fill costs the ranking nothing. The
//! first deleveraging of a market passes once over its positions to make a heap in each shard. From then on each
//! change is noted, to add an entry when the heap is next needed, and outdated ones are skipped, until so many have come that building the
//! heap again would be cheaper.

use super::{AccountShard, ShardMut};
use super::{Engine, Holding, Position, StakeId};
use crate::math;
use kestrel_book::{HINT_DISTANCE, ShardId, Sharded, prefetch};
use kestrel_types::*;
use smallvec::SmallVec;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

/// Changes that even the smallest heaps outlast.
const CHANGES_MIN: usize = 64;

/// Ranking so many takes about as long as one operation.
const POSITIONS_PER_OPERATION: usize = 4;

/// A market's ranking is seldom in the cache, so a shard's rankings take in so many changes at a time.
const UNRANKED_MAX: usize = 1_024;

type Entry = Reverse<(u64, AccountId, u32)>;
/// One side of a market, in each shard.
type Heaps = Sharded<BinaryHeap<Entry>>;
type Entries = SmallVec<[Entry; 4]>;

#[derive(Default)]
pub struct Ranking {
    /// Every stake with a position, and some that had one.
    holders: Vec<StakeId>,
    /// Longs and shorts, while `changes_left` is above zero.
    heaps: [BinaryHeap<Entry>; 2],
    changes_left: usize,
    /// The stakes that have changed since the heaps were last needed.
    changed: Vec<StakeId>,
}

/// The changes of a shard's positions that its rankings have yet to take in.
#[derive(Default)]
pub struct Unranked {
    changes: Vec<Change>,
    /// Until then, only new holders matter.
    has_had_heaps: bool,
}

struct Change {
    stake: StakeId,
    market: MarketId,
    /// Whether it is not among the market's holders yet.
    is_new: bool,
}

impl Ranking {
    pub fn bytes(&self) -> usize {
        size_of_val(&self.holders[..])
    }

    /// How many positions must be looked at before the heaps can be used.
    fn behind_by(&self) -> usize {
        if self.changes_left == 0 { 1 + self.holders.len() } else { self.changed.len() }
    }

    pub fn forget_order(&mut self) {
        (self.heaps, self.changes_left, self.changed) = Default::default();
    }
}

/// The side that opened a position, and its rank there.
fn rank(position: &Position, rules: Rules) -> Option<(Side, u64)> {
    let entry = |lots: i64| math::floor(position.cost.0.abs(), lots) as u64;
    match position.lots {
        0 => None,
        // The largest go first, as they take the fewest trades.
        _ if rules.counts_losses_from_marks() => {
            Some((position.closing_side().opposite(), !position.size().0))
        }
        long @ 1.. => Some((Side::Buy, entry(long))),
        short => Some((Side::Sell, !entry(-short))),
    }
}

impl Engine {
    /// Every stake with a position in a market, and some without, in no fixed order.
    pub(crate) fn holders(&self, market: MarketId) -> impl Iterator<Item = &[StakeId]> {
        self.shards.iter().flat_map(move |shard| {
            let new =
                shard.unranked.changes.iter().filter(move |it| it.is_new && it.market == market);
            std::iter::once(&shard.rankings[usize::from(market.0)].holders[..])
                .chain(new.map(|it| std::slice::from_ref(&it.stake)))
        })
    }

    fn deal_to_rankings(&mut self) {
        for id in ShardId::all() {
            if !self.shards[id].unranked.changes.is_empty() {
                self.shards[id].deal_to_rankings();
            }
        }
    }

    /// Gets the rankings of some markets ready, side by side.
    pub(crate) fn update_rankings(&mut self, markets: &[MarketId]) {
        self.deal_to_rankings();
        let behind = |shard: &AccountShard| -> usize {
            markets.iter().map(|it| shard.rankings[usize::from(it.0)].behind_by()).sum()
        };
        if let work @ 1.. = self.shards.iter().map(behind).sum::<usize>() {
            self.each_shard(work / POSITIONS_PER_OPERATION, |mut shard| {
                markets.iter().for_each(|&market| shard.update_ranking(market));
            });
        }
    }

    /// For each of some positions, the largest on its other side, until they cover it or are so many. Every fill in
    /// those markets must be booked. They leave their rankings until they change, or are [put back](AccountShard::rerank).
    pub(crate) fn take_largest(
        &mut self,
        holdings: &[Holding],
        most: usize,
    ) -> Vec<VecDeque<Holding>> {
        let _stage = kestrel_workers::path::stage("rank");
        self.update_rankings(&Vec::from_iter(holdings.iter().map(|it| it.market)));
        let mut heaps = Vec::from_iter(holdings.iter().map(|_| Heaps::default()));
        self.swap_heaps(holdings, &mut heaps);
        let positions = |(it, heaps): (&Holding, &Heaps)| {
            heaps.iter().map(BinaryHeap::len).sum::<usize>().min(most).min(it.lots.0 as usize)
        };
        let workers = self.workers.for_operations(holdings.iter().zip(&heaps).map(positions).sum());
        let tasks = holdings.iter().zip(&mut heaps);
        let largest = workers.map(tasks, |(holding, heaps)| self.pop_largest(holding, heaps, most));
        self.swap_heaps(holdings, &mut heaps);
        largest
    }

    fn swap_heaps(&mut self, holdings: &[Holding], heaps: &mut [Heaps]) {
        for (Holding { market, side, .. }, heaps) in holdings.iter().zip(heaps) {
            for (shard, heap) in self.shards.all_mut().iter_mut().zip(heaps.iter_mut()) {
                std::mem::swap(
                    &mut shard.rankings[usize::from(market.0)].heaps[*side as usize],
                    heap,
                );
            }
        }
    }

    fn pop_largest(&self, against: &Holding, heaps: &mut Heaps, most: usize) -> VecDeque<Holding> {
        let top = |heap: &BinaryHeap<Entry>| {
            heap.peek().inspect(|it| self.shards[it.0.1].stakes.prefetch(StakeId(it.0.2))).copied()
        };
        let mut tops = BinaryHeap::from_iter(heaps.iter().filter_map(top));
        let (mut largest, mut lots) = (VecDeque::<Holding>::new(), Lots::ZERO);
        while lots < against.lots
            && largest.len() < most
            && let Some(Reverse((filed, account, id))) = tops.pop()
        {
            heaps[account].pop();
            tops.extend(top(&heaps[account]));
            tops.peek().inspect(|it| self.shards[it.0.1].stakes.prefetch_position(StakeId(it.0.2)));
            let is_current =
                rank(self.position(StakeId(id)), self.rules) == Some((against.side, filed));
            // A position that changed and kept its rank was filed twice.
            if is_current && largest.back().is_none_or(|last| last.account != account) {
                largest.push_back(self.holding(StakeId(id)));
                lots += self.position(StakeId(id)).size();
            }
        }
        largest
    }

    /// The first-ranked position that was opened by this side.
    pub(crate) fn first_ranked(&mut self, market: MarketId, side: Side) -> Option<StakeId> {
        let at = usize::from(market.0);
        self.deal_to_rankings();
        loop {
            let (mut first, mut second) = (None, None);
            for id in ShardId::all() {
                match self.shards[id].rankings[at].behind_by() {
                    0 => {}
                    1..CHANGES_MIN => self.shard_mut(id).advance_ranking(market, side),
                    _ => self.update_rankings(&[market]),
                }
                let top = self.shards[id].rankings[at].heaps[side as usize].peek().copied();
                if top > second {
                    (first, second) = if top > first { (top, first) } else { (first, top) };
                }
            }
            if let Some(Reverse((_, account, id))) = second {
                self.shards[account].stakes.prefetch_position(StakeId(id));
            }
            let (filed, id) = first.map(|Reverse((filed, _, id))| (filed, StakeId(id)))?;
            if rank(self.position(id), self.rules) == Some((side, filed)) {
                return Some(id);
            }
            self.shards[id].rankings[at].heaps[side as usize].pop();
        }
    }

    /// The same, and those that tie with it: the first `max` by account.
    pub(crate) fn first_ties(&mut self, market: MarketId, side: Side, max: usize) -> Vec<StakeId> {
        let mut ties: Vec<Entry> = Vec::new();
        while ties.len() < max
            && let Some(first) = self.first_ranked(market, side)
        {
            let heap = &mut self.shards[first].rankings[usize::from(market.0)].heaps[side as usize];
            let next = *heap.peek().expect("the first-ranked is on top");
            if ties.first().is_some_and(|first| first.0.0 != next.0.0) {
                break;
            }
            heap.pop();
            // A position that changed and kept its rank was filed twice.
            if ties.last() != Some(&next) {
                ties.push(next);
            }
        }
        for &tie in &ties {
            self.shards[tie.0.1].rankings[usize::from(market.0)].heaps[side as usize].push(tie);
        }
        ties.into_iter().map(|Reverse((_, _, id))| StakeId(id)).collect()
    }
}

impl AccountShard {
    /// Notes that a stake's position has changed.
    #[inline(always)]
    pub(crate) fn rerank(&mut self, stake: StakeId) {
        let is_new = !self.stakes.set_holder(stake, true);
        if is_new || self.unranked.has_had_heaps {
            let market = self.stakes.key(stake).1;
            self.unranked.changes.push(Change { stake, market, is_new });
            if self.unranked.changes.len() == UNRANKED_MAX {
                self.deal_to_rankings();
            }
        }
    }

    #[inline(never)]
    fn deal_to_rankings(&mut self) {
        let (changes, rankings) = (&mut self.unranked.changes, &mut self.rankings);
        changes.iter().for_each(|it| prefetch(&rankings[usize::from(it.market.0)]));
        for Change { stake, market, is_new } in changes.drain(..) {
            let ranking = &mut rankings[usize::from(market.0)];
            ranking.holders.extend(is_new.then_some(stake));
            match ranking.changes_left {
                0 => {}
                1 => ranking.forget_order(),
                _ => {
                    ranking.changes_left -= 1;
                    ranking.changed.push(stake);
                }
            }
        }
    }
}

impl ShardMut<'_> {
    /// Brings a market's heaps up to its positions.
    fn update_ranking(&mut self, market: MarketId) {
        let (ranking, stakes) =
            (&mut self.own.rankings[usize::from(market.0)], &mut self.own.stakes);
        if ranking.behind_by() == 0 {
            return;
        }
        self.own.unranked.has_had_heaps = true;
        let is_new = ranking.changes_left == 0;
        let mut unfiled =
            std::mem::take(if is_new { &mut ranking.holders } else { &mut ranking.changed });
        let mut entries = [Entries::new(), Entries::new()];
        for (at, &id) in unfiled.iter().enumerate() {
            match at {
                0 => stakes.prefetch_all(unfiled.iter().copied().take(HINT_DISTANCE + 1)),
                _ => {
                    unfiled.get(at + HINT_DISTANCE).inspect(|&&far| stakes.prefetch(far));
                    unfiled
                        .get(at + HINT_DISTANCE / 2)
                        .inspect(|&&near| stakes.prefetch_position(near));
                }
            }
            match rank(stakes.position(id), self.common.rules) {
                Some((side, rank)) => {
                    entries[side as usize].push(Reverse((rank, stakes.key(id).0, id.0)));
                    ranking.holders.extend(is_new.then_some(id));
                }
                None if is_new => _ = stakes.set_holder(id, false),
                None => {}
            }
        }
        ranking.heaps.iter_mut().zip(entries).for_each(|(heap, entries)| heap.extend(entries));
        if is_new {
            ranking.changes_left = ranking.holders.len() + CHANGES_MIN;
        } else {
            unfiled.clear();
            ranking.changed = unfiled;
        }
    }

    /// The same after a few changes. The last payer makes way at once, so that the shard's next can start to load.
    fn advance_ranking(&mut self, market: MarketId, side: Side) {
        let (at, side) = (usize::from(market.0), side as usize);
        let Ranking { heaps, changed, .. } = &mut self.rankings[at];
        if heaps[side].peek().is_some_and(|top| changed.contains(&StakeId(top.0.2))) {
            heaps[side].pop();
        }
        self.update_ranking(market);
        if let Some(&Reverse((_, account, id))) = self.rankings[at].heaps[side].peek() {
            self.expect_standing(account);
            self.stakes.prefetch(StakeId(id));
        }
    }
}
