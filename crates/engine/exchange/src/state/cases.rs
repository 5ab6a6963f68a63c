//! What the waterfall has to do about one pool. Finding that only reads the pool's shard.

use super::{Common, Judged, Phase, Pool, Reads, Shard, StakeId};
use kestrel_types::*;
use smallvec::SmallVec;

/// The pools that a round of the waterfall looks for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sought {
    Bankrupts,
    Failing,
}

impl Sought {
    pub fn phase(self) -> Phase {
        match self {
            Self::Bankrupts => Phase::Bankrupts,
            Self::Failing => Phase::Failing,
        }
    }
}

/// A position that is to be closed. Its stake may not show what has traded since.
#[derive(Clone, Copy)]
pub struct Holding {
    pub account: AccountId,
    pub stake: StakeId,
    pub market: MarketId,
    /// The side that closes it.
    pub side: Side,
    pub lots: Lots,
}

pub struct Case {
    /// The round that has work for it.
    pub due: Option<Sought>,
    /// A failing pool's totals are those from which its cushions come.
    pub judged: Judged,
    /// The positions that this round closes, in market order.
    pub holdings: SmallVec<[Holding; 4]>,
}

impl Common {
    pub(crate) fn mark_can_liquidate(&self, market: MarketId) -> bool {
        self.market_row(market).liquidates() && self.is_trusted(market)
    }
}

impl<S: Reads> Shard<'_, S> {
    #[inline]
    pub(crate) fn holding(&self, stake: StakeId) -> Holding {
        let ((account, market), position) = (self.stakes.key(stake), self.position(stake));
        Holding { account, stake, market, side: position.closing_side(), lots: position.size() }
    }

    pub(crate) fn case_of(&self, pool: Pool) -> Case {
        let judged = self.judge(pool);
        if !judged.is_bankrupt() && !judged.is_failing() {
            return Case { due: None, judged, holdings: SmallVec::new() };
        }
        let all = self.stakes_in(pool).into_iter().map(|it| self.holding(it));
        let mut holdings = SmallVec::<[_; 4]>::from_iter(all);
        holdings.retain(|it| it.lots > Lots::ZERO);
        if judged.is_bankrupt() {
            // One with only doubted positions may yet recover.
            let has_price = holdings.iter().any(|it| self.common.is_trusted(it.market));
            let due = (has_price || holdings.is_empty()).then_some(Sought::Bankrupts);
            return Case { due, judged, holdings };
        }
        holdings.retain(|it| self.common.mark_can_liquidate(it.market));
        let due = (!holdings.is_empty()).then_some(Sought::Failing);
        Case { due, judged: self.for_closing(pool, judged), holdings }
    }
}
