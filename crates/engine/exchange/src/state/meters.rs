//! What the accounts that have set a loss limit have lost.

use super::{AccountShard, Engine, StakeId};
use kestrel_book::append;
use kestrel_types::*;
use serde::{Deserialize, Serialize};

/// One account's losses against the marks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Meter {
    /// By fills, and by funding that has left its collateral.
    pub lost: Atoms,
    /// By funding that has not, or that is about to be paid, as last reviewed.
    pub owed: Atoms,
    /// The most that both may come to.
    pub limit: Atoms,
    /// Its least equity at the seal that set the limit or a review since, before all counted losses.
    pub low: Option<Atoms>,
    /// Up to rules 3, whether its last review found it past that.
    pub is_past: bool,
}

impl Meter {
    pub fn room(&self) -> Atoms {
        self.limit - self.lost - self.owed
    }

    /// A limit was meant for the equity of its time. So what is left of it falls in proportion with
    /// each new low, unless the losses that it counts made that. `unpaid` is funding among those.
    /// `scale` gives `left × is / was`.
    pub fn follow(&mut self, equity: Atoms, unpaid: Atoms, scale: fn(i128, i128, i128) -> i128) {
        let lost = self.lost + unpaid;
        let was = self.low.map_or(equity, |low| low - lost);
        if equity < was && lost < self.limit {
            let (left, is, was) = ((self.limit - lost).0, equity.0.max(0), was.0.max(1));
            self.limit = lost + Atoms(scale(left, is, was));
        }
        self.low = Some(equity.min(was) + lost);
    }
}

impl AccountShard {
    /// The flag spares every other account's fills the search.
    #[inline(always)]
    pub(crate) fn is_metered(&self, account: AccountId) -> bool {
        self.accounts[account].is_metered
    }

    #[inline]
    pub(crate) fn meter(&self, account: AccountId) -> Option<Meter> {
        self.is_metered(account).then(|| self.meters[&account])
    }

    pub(crate) fn set_meter(&mut self, account: AccountId, new: Meter) {
        let old = self.put_meter(account, Some(new));
        if old != Some(new) {
            append(&mut self.journal.meters, (account, old, new));
        }
    }

    pub(super) fn put_meter(&mut self, account: AccountId, new: Option<Meter>) -> Option<Meter> {
        self.accounts[account].is_metered = new.is_some();
        self.payer_changes.note(account, None);
        let old = match new {
            Some(new) => self.meters.insert(account, new),
            None => self.meters.remove(&account),
        };
        if old.is_some_and(|it| it.is_past) != new.is_some_and(|it| it.is_past) {
            let stakes: Vec<StakeId> = self.stake_ids(account).collect();
            stakes.into_iter().for_each(|stake| self.list_if_past_limit(stake));
        }
        old
    }

    /// Call it when the position of an account with a limit has changed, and had these lots before.
    pub(super) fn note_metered_position(&mut self, stake: StakeId, before: i64) {
        let (account, market) = self.stakes.key(stake);
        self.payer_changes.note(account, Some(market));
        if before.signum() != self.position(stake).lots.signum() {
            self.list_if_past_limit(stake);
        }
    }

    /// Call it when a position's side changes, or whether its account is past its limit.
    #[cold]
    fn list_if_past_limit(&mut self, stake: StakeId) {
        let (account, market) = self.stakes.key(stake);
        let is_past = self.meter(account).is_some_and(|it| it.is_past);
        for sign in [-1, 1] {
            if is_past && self.position(stake).lots.signum() == sign {
                self.past_limits.insert((market, sign, account));
            } else {
                self.past_limits.remove(&(market, sign, account));
            }
        }
    }
}

impl Engine {
    /// All accounts with a limit, in order from this one and then round again.
    pub(crate) fn metered_from(&self, first: AccountId) -> impl Iterator<Item = AccountId> {
        let later = self.shards.in_order(move |it| it.meters.range(first..).map(|it| *it.0));
        later.chain(self.shards.in_order(move |it| it.meters.range(..first).map(|it| *it.0)))
    }
}
