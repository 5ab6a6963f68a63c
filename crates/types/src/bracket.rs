//! Entries with stops and take-profits of their own. See `docs/traders/rules.md`.

use crate::{ClientOrderId, Lots, MarketId, Side};
use serde::{Deserialize, Serialize};

/// The most brackets that an account has in one market.
pub const BRACKETS_MAX: usize = 128;

impl Lots {
    /// The size of a reduce-only stop or take-profit that closes whatever position it finds. No order is larger.
    pub const WHOLE_POSITION: Self = Self((1 << 36) - 1);
}

/// Ties together orders that are about to be placed, so that the exits close only what the entry has opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bracket {
    /// Where all of them are.
    pub market: MarketId,
    /// The entry's side.
    pub side: Side,
    /// The order that opens the position.
    pub entry: ClientOrderId,
    /// Its stop or take-profit.
    pub exit: ClientOrderId,
    /// The other of the two.
    pub other_exit: Option<ClientOrderId>,
}

impl Bracket {
    /// Its one or two exits.
    pub fn exits(&self) -> impl Iterator<Item = ClientOrderId> + use<> {
        [self.exit].into_iter().chain(self.other_exit)
    }

    /// Its entry, and then its exits.
    pub fn ids(&self) -> impl Iterator<Item = ClientOrderId> + use<> {
        [self.entry].into_iter().chain(self.exits())
    }

    /// The same, to be changed.
    pub fn ids_mut(&mut self) -> impl Iterator<Item = &mut ClientOrderId> {
        [&mut self.entry, &mut self.exit].into_iter().chain(&mut self.other_exit)
    }
}
