//! Each market's positions in deleveraging order, kept up lazily.
//!
//! Deleveraging is rare and fills are not. A changed stake joins a backlog once, however often it
//! trades, and is ranked again when it leaves: when the backlog is full, or the ranking is needed.

use super::{Exchange, Position, StakeId};
use crate::math;
use kestrel_types::*;
use std::collections::{BTreeSet, VecDeque};

/// Bounds the pause of a deleveraging that follows a quiet spell.
const BACKLOG_MAX: usize = 1 << 15;

/// The side that opened a position, and its rank there.
type Rank = (Side, u64);

#[derive(Default)]
pub struct Ranking {
    /// By market and side.
    ranked: Vec<[BTreeSet<(u64, AccountId)>; 2]>,
    /// Stakes that changed, with the rank that they are still filed under.
    backlog: VecDeque<(StakeId, Option<Rank>)>,
}

impl Ranking {
    pub fn add_market(&mut self) {
        self.ranked.push(Default::default());
    }

    /// The memory in use, taking tree nodes as half full.
    pub fn bytes(&self) -> usize {
        let ranked: usize = self.ranked.iter().flatten().map(BTreeSet::len).sum();
        ranked * 2 * size_of::<(u64, AccountId)>()
    }
}

fn rank(position: &Position) -> Option<Rank> {
    let entry = |lots: i64| math::floor(position.cost.0.abs(), lots) as u64;
    match position.lots {
        0 => None,
        long @ 1.. => Some((Side::Buy, entry(long))),
        short => Some((Side::Sell, !entry(-short))),
    }
}

impl Exchange {
    /// Notes that a stake's position, which was `old`, has changed.
    #[inline]
    pub(super) fn rank_later(&mut self, id: StakeId, old: &Position) {
        if !std::mem::replace(&mut self.stakes[id.index()].unranked, true) {
            self.ranking.backlog.push_back((id, rank(old)));
            self.rank_backlog(BACKLOG_MAX);
        }
    }

    fn rank_backlog(&mut self, keep: usize) {
        while self.ranking.backlog.len() > keep {
            let (id, old) = self.ranking.backlog.pop_front().expect("the backlog is not empty");
            let slot = &mut self.stakes[id.index()];
            slot.unranked = false;
            let sides = &mut self.ranking.ranked[usize::from(slot.market.0)];
            if let Some((side, rank)) = old {
                sides[side as usize].remove(&(rank, slot.account));
            }
            if let Some((side, rank)) = rank(&slot.stake.position) {
                sides[side as usize].insert((rank, slot.account));
            }
        }
    }

    /// The first-ranked position that was opened by this side.
    pub(crate) fn first_ranked(&mut self, market: MarketId, side: Side) -> Option<StakeId> {
        self.rank_backlog(0);
        let &(_, account) = self.ranking.ranked[usize::from(market.0)][side as usize].first()?;
        self.find_stake(account, market)
    }
}
