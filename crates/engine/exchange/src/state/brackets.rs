//! Each stake's brackets, and what their entries have opened. See `docs/traders/rules.md`.

use super::{AccountShard, Party, Position, StakeKey};
use crate::export::Versioned;
use kestrel_book::{Resting, Slot};
use kestrel_types::*;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveBracket {
    pub orders: Bracket,
    /// What its exits may still close.
    pub open: Lots,
}

impl AccountShard {
    /// Oldest first.
    #[inline(always)]
    pub(crate) fn brackets_of(&self, key: StakeKey) -> &[LiveBracket] {
        self.brackets.get(&key).map_or(&[], |row| &row.0)
    }

    pub(crate) fn change_brackets(
        &mut self,
        key: StakeKey,
        change: impl FnOnce(&mut Vec<LiveBracket>),
    ) {
        let mut brackets = self.brackets_of(key).to_vec();
        change(&mut brackets);
        if brackets != self.brackets_of(key) {
            self.brackets.set(key, Versioned::stored(brackets));
            self.review_brackets_later(key);
        }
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
        let mut all = self.brackets_of((order.account, order.market)).iter().copied();
        all.find(|it| it.orders.exits().any(|id| id == order.client_id))
    }

    /// The live order that a stake's bracket means by an id.
    pub(crate) fn find_in(&self, (account, market): StakeKey, id: ClientOrderId) -> Option<Slot> {
        self.find_named(account, id).filter(|&slot| self.orders.get(slot).market == market)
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
        self.change_brackets(key, |brackets| {
            for LiveBracket { orders, open } in brackets {
                if order == Some(orders.entry) {
                    *open += lots;
                } else if orders.exits().any(|id| order == Some(id)) {
                    *open -= lots.min(*open);
                }
                let on_its_side = (held * crate::math::sign(orders.side)).max(0);
                *open = Lots(on_its_side as u64).min(*open);
            }
        });
    }
}
