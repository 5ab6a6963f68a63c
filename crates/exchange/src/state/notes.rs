//! The tables that few stakes have a row in. Programs never change them, so they need no undoing.

use super::{Doom, Exchange};
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

pub type StakeKey = (AccountId, MarketId);
/// A row's key, and its value before and after a change.
pub type NoteChange<T> = (StakeKey, Option<T>, Option<T>);
/// The last order id that is doomed among a stake's reduce-only bids, and among such asks.
pub type ExitDoom = [OrderId; 2];

/// What the levies have in common. The default has no record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Levying {
    /// When the first of them was made, unless any was on a halted mark.
    pub since: Option<Millis>,
    /// The deficits that were there before it.
    pub lingering: Atoms,
    /// What the fund lacks for earlier moves. No levy is made or kept for that.
    pub uncovered: Atoms,
    /// The markets whose jumps have waited since the last of them.
    pub jumping: Vec<MarketId>,
}

pub(super) fn set<T: Copy>(
    table: &mut BTreeMap<StakeKey, T>,
    key: StakeKey,
    new: Option<T>,
) -> NoteChange<T> {
    let old = match new {
        Some(value) => table.insert(key, value),
        None => table.remove(&key),
    };
    (key, old, new)
}

impl Exchange {
    pub(crate) fn set_doom(&mut self, key: StakeKey, new: Option<Doom>) {
        self.journal.dooms.push(set(&mut self.dooms, key, new));
    }

    pub(crate) fn set_exit_doom(&mut self, key: StakeKey, new: Option<ExitDoom>) {
        self.journal.exit_dooms.push(set(&mut self.exit_dooms, key, new));
    }

    pub(crate) fn set_levy(&mut self, key: StakeKey, new: Option<Atoms>) {
        self.journal.levies.push(set(&mut self.levies, key, new));
    }

    pub(crate) fn add_levy(&mut self, key: StakeKey, amount: Atoms) {
        let paid = self.levies.entry(key).or_default();
        let [old, new] = [*paid, *paid + amount].map(|it| (it > Atoms::ZERO).then_some(it));
        *paid += amount;
        if new.is_none() {
            self.levies.remove(&key);
        }
        self.journal.levies.push((key, old, new));
    }

    pub(crate) fn forget_levies(&mut self) {
        self.levying.jumping.clear();
        let levies = std::mem::take(&mut self.levies).into_iter();
        self.journal.levies.extend(levies.map(|(key, paid)| (key, Some(paid), None)));
    }
}
