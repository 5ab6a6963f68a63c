//! The settings and closings of abandoned blocks that come to light after a restore has ended. Since rules 8.
//!
//! Each counts once, as a change of a right does, and none counts against what a request has loosened since.

use crate::Machine;
use crate::restore::rights::RightKey;
use kestrel_types::*;

/// A firm sets each of its limits apart, so to change one decides nothing about the kill switch.
fn part_of(change: &FirmChange) -> u8 {
    match change {
        FirmChange::Blocked(_) => 0,
        FirmChange::OrderMax(_) => 1,
        FirmChange::PositionMax(_) => 2,
        FirmChange::Markets(_) => 3,
    }
}

fn parts_of(
    FirmLimits { is_blocked, order_max, position_max, markets }: FirmLimits,
) -> [FirmChange; 4] {
    use FirmChange::*;
    [Blocked(is_blocked), OrderMax(order_max), PositionMax(position_max), Markets(markets)]
}

/// The rows that say when an action's subject last changed.
fn keys_of(action: &Admin) -> Vec<RightKey> {
    match (action, action.setting()) {
        (Admin::CloseAccount(terms), _) => vec![RightKey::of_closing(terms.account)],
        (_, Some(setting)) => {
            let parts = if let Setting::Firm(..) = setting { FIRM_CHANGES_MAX as u8 } else { 1 };
            (0..parts).map(|part| RightKey::of_setting(setting.name(), part)).collect()
        }
        _ => Vec::new(),
    }
}

impl Machine {
    /// As much of an abandoned action as has yet to count, if any has.
    pub(crate) fn news_of(&self, (at, action): &(Moment, Admin)) -> Option<Admin> {
        let of_account = |it| Right::Unrestricted(it, AccountStatus::Frozen);
        if let Admin::CloseAccount(ClosingTerms { account, .. }) = *action {
            let key = RightKey::of_closing(account);
            return self
                .forks
                .is_undecided(key, (of_account(account), *at))
                .then(|| action.clone());
        }
        let setting = action.setting()?;
        let name @ SettingName { market, account, .. } = setting.name();
        let alike = market.map(Right::Open).or(account.map(of_account));
        let change = (alike.unwrap_or(Right::OneStepWithdrawals), *at);
        let is_news = |part| self.forks.is_undecided(RightKey::of_setting(name, part), change);
        let Setting::Firm(scope, limits) = setting else {
            return is_news(0).then(|| action.clone());
        };
        let news = Vec::from_iter(parts_of(limits).into_iter().filter(|it| is_news(part_of(it))));
        let limits = news.iter().fold(FirmLimits::default(), FirmLimits::with);
        (!news.is_empty()).then(|| Setting::Firm(scope, limits).into())
    }

    /// Carries [`Amends::actions`] over, once the other amends are made.
    pub(crate) fn carry_over(&mut self, actions: &[(Moment, Admin)]) {
        for action in Vec::from_iter(actions.iter().filter_map(|it| self.news_of(it))) {
            if let Admin::CloseAccount(terms) = &action {
                if self.awaits_closing(terms.account) && self.can_stay_closed(terms.account) {
                    self.keep_closed(terms);
                }
            } else if let Some(change) = action.setting().and_then(|it| self.change_to(it))
                && change.kept != change.own
            {
                _ = self.run_op(AccountId::VENUE, &change.kept.into(), None);
            }
        }
        self.note_actions(actions);
        self.exchange.answer_moves(&mut self.outbox.open.raw);
        self.outbox.number_all_but(None, &mut self.streams);
    }

    /// Whether an account is frozen, as an abandoned closing leaves it, and yet not closed.
    pub(crate) fn awaits_closing(&self, account: AccountId) -> bool {
        self.exchange.controls().own(account).status == AccountStatus::Frozen
            && self.check_not_closed(account).is_ok()
    }

    pub(crate) fn note_actions(&mut self, actions: &[(Moment, Admin)]) {
        for (at, action) in actions {
            keys_of(action).into_iter().for_each(|key| self.forks.rights.raise(key, *at));
        }
    }

    fn notes_settings(&self) -> bool {
        self.takes_addenda() && self.rules().carries_settings_late()
    }

    /// Runs an operator's action. To change a setting decides against its abandoned values only if that loosens it,
    /// and any status but frozen decides against an abandoned closing.
    pub(crate) fn administer_and_note(
        &mut self,
        account: AccountId,
        op: &Op,
        action: &Admin,
    ) -> Result<(), Reject> {
        let before = self.notes_settings().then(|| self.setting(&action.setting()?)).flatten();
        self.administer(account, op, action)?;
        if let Some(before) = before
            && self.setting(&before).is_some_and(|now| now.clone().stricter(&before) != now)
        {
            self.note_decided(RightKey::of_setting(before.name(), 0));
        }
        if let Admin::SetAccountStatus { account, status } = *action
            && status != AccountStatus::Frozen
        {
            self.note_decided(RightKey::of_closing(account));
        }
        Ok(())
    }

    fn note_decided(&mut self, key: RightKey) {
        if self.notes_settings() {
            let now = (self.history(), self.head.id.next());
            self.forks.rights.raise(key, now);
        }
    }

    /// A firm's request decides each part that it names, even if that changes nothing.
    pub(crate) fn note_firms_decisions(&mut self, scope: FirmScope, changes: &[FirmChange]) {
        let name = Setting::Firm(scope, FirmLimits::default()).name();
        changes.iter().for_each(|it| self.note_decided(RightKey::of_setting(name, part_of(it))));
    }
}
