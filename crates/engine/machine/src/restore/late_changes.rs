//! Changes of rights and settings that come to light after a restore has ended. See `docs/operators/backups.md`.
//!
//! Founders compare an old folder's state with the backup's. A latecomer compares it with the running state, which
//! knows what has been given since.

use crate::{Machine, Roster, restore::customers::Proceedings};
use kestrel_types::*;

/// What one replica knows of abandoned blocks, but for money.
#[derive(Default)]
pub struct LateChanges {
    /// Its history, which its state may have yet to reach.
    pub history: HistoryId,
    /// What events tell.
    pub told: Findings,
    /// The last states of old folders that come from the backup.
    pub states: Vec<(Moment, Roster)>,
    /// As in [`crate::LateMoney`].
    pub is_latecomers: bool,
}

impl LateChanges {
    /// Gives the amends to offer a state that has ended its restore, and describes what is left to the operator.
    pub fn weigh(mut self, machine: &Machine) -> (Amends, Vec<String>) {
        let forks = &machine.forks;
        let is_new = |at: Moment| forks.restore_after(at.0).is_some() && !forks.has_read(at);
        self.states.retain(|it| is_new(it.0));
        if self.states.is_empty() && (!self.is_latecomers || self.told == Findings::default()) {
            return (self.told.amends, Vec::new());
        }
        let (own, mut told, mut left) = (machine.roster(), self.told, Vec::new());
        for (at, state) in &self.states {
            let mut shown = own.learn_rights_from((state, *at), &told.amends);
            // A state tells of no block's money.
            shown.amends.known_to = Moment::default();
            // Nothing notes that an agent has got a later end.
            let may_be_given_since = |it: &(Right, _, bool)| {
                let acts = !it.2 || matches!(it.0, Right::Own { .. });
                matches!(it.0, Right::Outlast { .. }) || (acts && !forks.has_decisions_after(at.0))
            };
            for it @ (right, _, holds) in shown.amends.rights.extract_if(.., may_be_given_since) {
                let is_kept =
                    own.holds(right) == Some(true) && told.amends.last_of(right) != Some(false);
                if !holds && is_kept && forks.is_news(&it) {
                    left.push(format!("the right {right:?}, which an old folder lacks"));
                }
            }
            told.merge(shown);
        }
        let amends = told.amends.clone();
        told.amends.rights.retain(|it| is_new(it.1) && forks.is_news(it));
        told.gains.retain(|it| is_new(it.0));
        told.settings.retain(|it| is_new(it.0));
        left.extend(own.undone(&told).iter().map(|it| format!("{it}, which is undone")));
        left.extend(Proceedings::default().and_later(&told).describe());
        let settings = machine.changed_settings(&told).into_iter();
        left.extend(settings.map(|it| format!("the setting {:?}, which is undone", it.later)));
        (amends, left)
    }
}
