//! Changes of rights and settings that come to light after a restore has ended. See `docs/operators/backups.md`.
//!
//! Founders compare an old folder's state with the backup's. A latecomer compares it with the running state, which
//! knows what has been given since. It may still be catching up when it makes an offer, so it says what is left of
//! settings and closings only once its state has taken that.

use crate::{Machine, Roster, restore::customers::Proceedings};
use kestrel_types::*;

/// What one replica knows of abandoned blocks, but for money that moves again.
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
    /// Gives the amends to offer a state that has ended its restore, and describes the rights that are left to the operator.
    pub fn weigh(&mut self, machine: &Machine) -> (Amends, Vec<String>) {
        let forks = &machine.forks;
        let is_new = |at: Moment| forks.restore_after(at.0).is_some() && !forks.has_read(at);
        self.states.retain(|it| is_new(it.0));
        self.is_latecomers |= !self.states.is_empty();
        let is_listing =
            self.is_latecomers && (self.told != <_>::default() || !self.states.is_empty());
        let (own, mut left) = (is_listing.then(|| machine.roster()), Vec::new());
        own.iter().for_each(|own| left.extend(self.learn_from_states(own, machine)));
        let told = &mut self.told;
        told.gains.retain(|it| is_new(it.0) && is_listing);
        told.settings.retain(|it| is_new(it.0));
        let passed_on = pass_on_to_stand_ins(told, machine);

        let tightens = |action: &&(Moment, Admin)| {
            let change = machine.news_of(action).and_then(|it| machine.change_to(it.setting()?));
            change.is_some_and(|it| it.kept != it.own)
        };
        let actions = told.settings.iter().chain(&passed_on).filter(tightens).cloned().collect();
        let amends = Amends { actions, ..told.amends.clone() };
        told.settings.retain(|_| is_listing);
        told.amends.rights.retain(|it| is_new(it.1) && forks.is_news(it));
        left.extend(
            own.iter().flat_map(|it| it.undone(told)).map(|it| format!("{it}, which is undone")),
        );
        (amends, left)
    }

    /// Whether [`Self::closings`] or [`Self::left`] may have anything.
    pub fn has_more(&self) -> bool {
        !self.told.settings.is_empty() || self.told.gains.iter().any(|it| it.1.is_a_step())
    }

    /// The amends that keep accounts closed. Call it once the state has the first ones, and the abandoned money.
    pub fn closings(&self, machine: &Machine) -> Amends {
        let actions = self.proceedings(machine).standing_late(machine, &self.told);
        Amends { actions, ..Amends::default() }
    }

    /// Describes the settings, closings and recoveries that are left to the operator, once the state has those too.
    pub fn left(&self, machine: &Machine) -> Vec<String> {
        let settings = machine.changed_settings(&self.told).into_iter().map(|it| {
            format!(
                "the setting {:?}, which is undone where it differs from {:?}",
                it.later, it.own
            )
        });
        settings.chain(self.proceedings(machine).describe()).collect()
    }

    fn proceedings(&self, machine: &Machine) -> Proceedings {
        Proceedings::default().and_later(&self.told).open_in(machine)
    }

    /// Describes the losses of rights that it cannot tell from what has been given since.
    fn learn_from_states(&mut self, own: &Roster, machine: &Machine) -> Vec<String> {
        let (forks, told, mut left) = (&machine.forks, &mut self.told, Vec::new());
        for (at, state) in std::mem::take(&mut self.states) {
            let mut shown = own.learn_rights_from((&state, at), &told.amends);
            // A state tells of no block's money, and its note lacks its closings and recoveries.
            shown.amends.known_to = Moment::default();
            shown.gains.retain(|it| !it.1.is_a_step());
            shown.masters = state.masters;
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
        left
    }
}

/// Has the accounts that stand in for sub-accounts lose what their masters have lost, and gives their settings.
fn pass_on_to_stand_ins(told: &mut Findings, machine: &Machine) -> Vec<(Moment, Admin)> {
    let mut settings = Vec::new();
    for (account, master) in machine.stand_ins(&told.masters) {
        for status in AccountStatus::RESTRICTIONS {
            if let Some((_, at, false)) = told.amends.change_of(Right::Unrestricted(master, status))
            {
                told.amends.note_right(Right::Unrestricted(account, status), at, false);
            }
        }
        for own in machine.family_settings(master) {
            let later = told.setting(own.name());
            let passed = |(at, it): &(Moment, Admin)| {
                Some((*at, it.setting()?.passed_on_to(account)?.into()))
            };
            settings.extend(later.and_then(passed));
        }
    }
    settings
}
