//! Each stake's brackets, and what their entries have opened. See `docs/traders/rules.md`.

use super::{AccountShard, Common, Engine, Party, Position, ShardMut, StakeKey};
use kestrel_book::{Resting, ShardId, Slot};
use kestrel_types::*;
use std::sync::Arc;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct LiveBracket {
    pub orders: Bracket,
    /// What its exits may still close.
    pub open: Lots,
    /// How many [marks](super::MissedMarks) its market had missed when that last rose from zero.
    pub marks_missed_before: u64,
}

impl LiveBracket {
    pub fn names(&self, id: ClientOrderId) -> bool {
        self.orders.ids().any(|own| own == id)
    }

    /// What it is once `order` has filled, and has left a position of `held`.
    fn after_fill(
        mut self,
        order: Option<ClientOrderId>,
        lots: Lots,
        held: i64,
        marks_missed: u64,
    ) -> Self {
        if order == Some(self.orders.entry) {
            if self.open == Lots::ZERO {
                self.marks_missed_before = marks_missed;
            }
            self.open += lots;
        } else if self.orders.exits().any(|id| order == Some(id)) {
            self.open -= lots.min(self.open);
        }
        let on_its_side = (held * crate::math::sign(self.orders.side)).max(0);
        Self { open: Lots(on_its_side as u64).min(self.open), ..self }
    }
}

/// A stake's brackets, oldest first. The log keeps each version, so those share what has not changed.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Brackets {
    orders: Arc<Names>,
    open: Arc<[(Lots, u64)]>,
}

#[derive(Default, PartialEq, Eq)]
struct Names {
    brackets: Box<[Bracket]>,
    /// Each exit with the place of its bracket, sorted. A fill can ask about all of a stake's exits.
    exits: Box<[(ClientOrderId, u32)]>,
}

impl Names {
    fn new(brackets: Box<[Bracket]>) -> Self {
        let exits =
            brackets.iter().zip(0..).flat_map(|(it, at)| it.exits().map(move |id| (id, at)));
        let mut exits = Box::<[_]>::from_iter(exits);
        exits.sort_unstable();
        Self { brackets, exits }
    }
}

impl Brackets {
    /// The oldest, since under rules 5 two can share an exit.
    #[inline(never)]
    fn with_exit(&self, id: ClientOrderId) -> Option<LiveBracket> {
        let exits = &self.orders.exits;
        let &(exit, at) = exits.get(exits.partition_point(|it| it.0 < id))?;
        (exit == id).then(|| self.at(at as usize))
    }

    #[inline(always)]
    fn at(&self, place: usize) -> LiveBracket {
        let (open, marks_missed_before) = self.open[place];
        LiveBracket { orders: self.orders.brackets[place], open, marks_missed_before }
    }

    pub fn iter(&self) -> impl Iterator<Item = LiveBracket> {
        (0..self.open.len()).map(|place| self.at(place))
    }

    /// The next version.
    fn with(&self, all: &[LiveBracket]) -> Self {
        let brackets = all.iter().map(|it| it.orders);
        let orders = match brackets.clone().eq(self.orders.brackets.iter().copied()) {
            true => self.orders.clone(),
            false => Names::new(brackets.collect()).into(),
        };
        Self { orders, open: all.iter().map(|it| (it.open, it.marks_missed_before)).collect() }
    }
}

impl From<Vec<LiveBracket>> for Brackets {
    fn from(all: Vec<LiveBracket>) -> Self {
        Self::default().with(&all)
    }
}

impl Common {
    /// Whether a savepoint may yet take back what runs now.
    pub(crate) fn may_be_undone(&self) -> bool {
        self.action.is_some() || self.block.is_trying
    }
}

impl Engine {
    /// Call it after work that could have been undone.
    pub(crate) fn bound_bracket_logs(&mut self) {
        for id in ShardId::all() {
            if self.shards[id].brackets.has_long_log() {
                self.shard_mut(id).bound_bracket_log();
            }
        }
    }
}

impl AccountShard {
    #[inline(always)]
    pub(crate) fn has_brackets(&self, account: AccountId) -> bool {
        self.brackets.has_any_of(account)
    }

    /// Those with brackets whose review is not due.
    pub(crate) fn reviewed_stakes(&self) -> impl Iterator<Item = StakeKey> {
        self.brackets.keys().copied().filter(|key| !self.unreviewed_brackets.contains(key))
    }

    /// Oldest first.
    #[inline(always)]
    pub(crate) fn brackets_of(&self, key: StakeKey) -> impl Iterator<Item = LiveBracket> {
        self.brackets.get(&key).into_iter().flat_map(Brackets::iter)
    }

    /// Call it whenever a stake's brackets have changed, or it has lost an order.
    #[inline(always)]
    pub(crate) fn review_brackets_later(&mut self, key: StakeKey) {
        if self.brackets.has_any_of(key.0) {
            self.note_unreviewed(key);
        }
    }

    #[cold]
    fn note_unreviewed(&mut self, key: StakeKey) {
        self.unreviewed_brackets.insert(key);
    }

    /// The bracket of which this order is an exit.
    #[inline]
    pub(crate) fn bracket_with_exit(&self, order: &Resting) -> Option<LiveBracket> {
        self.bracket_with_exit_id((order.account, order.market), order.client_id)
    }

    #[inline(always)]
    pub(crate) fn bracket_with_exit_id(
        &self,
        key: StakeKey,
        id: ClientOrderId,
    ) -> Option<LiveBracket> {
        self.brackets.get(&key)?.with_exit(id)
    }

    /// The live order that a stake's bracket means by an id.
    pub(crate) fn find_in(&self, (account, market): StakeKey, id: ClientOrderId) -> Option<Slot> {
        self.find_named(account, id).filter(|&slot| self.orders.get(slot).market == market)
    }
}

impl ShardMut<'_> {
    pub(crate) fn change_brackets(
        &mut self,
        key: StakeKey,
        change: impl FnOnce(&mut Vec<LiveBracket>),
    ) {
        let old = self.brackets.get(&key).cloned().unwrap_or_default();
        let mut all = Vec::from_iter(old.iter());
        change(&mut all);
        if old.iter().eq(all.iter().copied()) {
            return;
        }
        self.brackets.set(key, (!all.is_empty()).then(|| old.with(&all)));
        self.review_brackets_later(key);
        self.bound_bracket_log();
    }

    pub(crate) fn rename_in_brackets(&mut self, old: &Resting, new: ClientOrderId) {
        if self.has_brackets(old.account) {
            self.change_brackets((old.account, old.market), |all| {
                let ids = all.iter_mut().flat_map(|it| it.orders.ids_mut());
                ids.filter(|id| **id == old.client_id).for_each(|id| *id = new);
            });
        }
    }

    /// A version can take 11 KB, and a request pays nothing for one.
    fn bound_bracket_log(&mut self) {
        if self.brackets.has_long_log() && !self.common.may_be_undone() {
            self.brackets.squash_log();
        }
    }

    /// Call it for every fill, with the position that it has left.
    #[inline(always)]
    pub(crate) fn count_in_brackets(
        &mut self,
        key: StakeKey,
        party: &Party,
        lots: Lots,
        position: &Position,
    ) {
        if self.brackets.has_any_of(key.0) {
            self.count_bracketed_fill(key, party.client_id, lots, position.lots);
        }
    }

    #[cold]
    fn count_bracketed_fill(
        &mut self,
        key: StakeKey,
        order: Option<ClientOrderId>,
        lots: Lots,
        held: i64,
    ) {
        debug_assert!(
            !self.common.rules.bounds_exits()
                || order
                    .and_then(|id| self.bracket_with_exit_id(key, id))
                    .is_none_or(|it| lots <= it.open),
            "an exit has closed more than its entry opened"
        );
        let marks_missed = self.common.missed_mark_count(key.1);
        let after = |it: LiveBracket| it.after_fill(order, lots, held, marks_missed);
        if self.brackets_of(key).any(|it| after(it) != it) {
            self.change_brackets(key, |all| all.iter_mut().for_each(|it| *it = after(*it)));
        }
    }
}
