//! The settings and closings of abandoned blocks that a replica tells of after a restore has ended.
//!
//! The stricter value of each setting holds, unless a request has loosened it since, or a later abandoned value has counted.
//! A firm's kill switch and each of its limits count apart, and any request that names one settles it.
//! A closed account is closed again if it is frozen and empty, unless a request has given it another status since.

use crate::Model;
use kestrel_types::*;

/// What an abandoned action changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Matter {
    Setting(SettingName),
    Firm(FirmScope, std::mem::Discriminant<FirmChange>),
    Closing(AccountId),
}

impl Matter {
    pub fn of_firm(scope: FirmScope, change: &FirmChange) -> Self {
        Self::Firm(scope, std::mem::discriminant(change))
    }
}

fn changes_in(limits: FirmLimits) -> [FirmChange; 4] {
    use FirmChange::*;
    let FirmLimits { is_blocked, order_max, position_max, markets } = limits;
    [Blocked(is_blocked), OrderMax(order_max), PositionMax(position_max), Markets(markets)]
}

fn matters_of(action: &Admin) -> Vec<Matter> {
    match action.clone() {
        Admin::CloseAccount(terms) => vec![Matter::Closing(terms.account)],
        Admin::KeepFirmLimits { scope, limits } => {
            changes_in(limits).iter().map(|it| Matter::of_firm(scope, it)).collect()
        }
        other => Vec::from_iter(other.setting().map(|it| Matter::Setting(it.name()))),
    }
}

impl Model {
    /// A request has settled these.
    pub(crate) fn decide(&mut self, matters: impl IntoIterator<Item = Matter>) {
        let now = (self.now.exchange.history, self.last.id.next());
        if self.amended.is_some() {
            self.settled.extend(matters.into_iter().map(|it| (it, now)));
        }
    }

    pub(crate) fn administer_and_note(&mut self, action: &Admin) -> Result<(), Reject> {
        let value = |this: &Self| this.value_of(&action.setting()?);
        let before = value(self);
        self.administer(action)?;
        let loosened =
            before.zip(value(self)).filter(|(before, now)| now.clone().stricter(before) != *now);
        self.decide(loosened.map(|it| Matter::Setting(it.0.name())));
        if let Admin::SetAccountStatus { account, status } = *action
            && status != AccountStatus::Frozen
        {
            self.decide([Matter::Closing(account)]);
        }
        Ok(())
    }

    pub(crate) fn count_actions(&mut self, actions: &[(Moment, Admin)]) {
        for (at, action) in actions {
            self.settled.extend(matters_of(action).into_iter().map(|it| (it, *at)));
        }
    }

    fn is_open(&self, matter: Matter, at: Moment) -> bool {
        let of_account = |it| Right::Unrestricted(it, AccountStatus::Frozen);
        let alike = match matter {
            Matter::Firm(scope, _) => of_account(scope.account()),
            Matter::Closing(it) | Matter::Setting(SettingName { account: Some(it), .. }) => {
                of_account(it)
            }
            Matter::Setting(name) => name.market.map_or(Right::OneStepWithdrawals, Right::Open),
        };
        self.was_missed(alike, at) && !self.settled.iter().any(|it| it.0 == matter && it.1 >= at)
    }

    pub(crate) fn carry_over(&mut self, actions: &[(Moment, Admin)]) {
        for (at, action) in actions {
            let is_open = |it| self.is_open(it, *at);
            match action.clone() {
                Admin::KeepFirmLimits { scope, limits } => {
                    let open = changes_in(limits)
                        .into_iter()
                        .filter(|it| is_open(Matter::of_firm(scope, it)));
                    let limits = open.fold(FirmLimits::default(), |all, it| all.with(&it));
                    self.tighten(Setting::Firm(scope, limits));
                }
                _ if !matters_of(action).into_iter().all(is_open) => {}
                Admin::CloseAccount(terms) if self.is_left_to_close(terms.account) => {
                    self.keep_closed(&terms)
                }
                other => other.setting().into_iter().for_each(|it| self.tighten(it)),
            }
        }
        self.count_actions(actions);
        self.now.exchange.end_request();
        self.publish();
    }

    fn is_left_to_close(&self, who: AccountId) -> bool {
        let exchange = &self.now.exchange;
        self.check_customer(who).is_ok()
            && self.check_not_closed(who).is_ok()
            && exchange.own_status(who) == AccountStatus::Frozen
            && self.has_nothing_left(who)
    }

    fn tighten(&mut self, later: Setting) {
        let Some(own) = self.value_of(&later) else { return };
        let kept = own.clone().stricter(&later);
        if kept != own {
            self.act(kept.into());
        }
    }

    /// Its value of a setting that can refuse anything.
    fn value_of(&self, like: &Setting) -> Option<Setting> {
        let exchange = &self.now.exchange;
        let amended = |it| exchange.amended(it).ok()?.setting();
        like.name().account.map(|it| exchange.check_account(it)).transpose().ok()?;
        match *like {
            Setting::Limits(_) => amended(Amendment::Limits(<_>::default())),
            Setting::Guards(_) => amended(Amendment::Guards(<_>::default())),
            Setting::Terms(market, _) => {
                amended(Amendment::Terms { market, terms: <_>::default() })
            }
            Setting::Ceilings(account, _) => {
                amended(Amendment::Ceilings { account, limits: <_>::default() })
            }
            // To have any is a right.
            Setting::AccountLimits(_, limits) if limits == <_>::default() => None,
            Setting::AccountLimits(account, _) => {
                amended(Amendment::AccountLimits { account, limits: <_>::default() })
            }
            Setting::Safeguards(_) => Some(Setting::Safeguards(self.operators.safeguards)),
            Setting::UpgradeDelay(_) => Some(Setting::UpgradeDelay(self.now.delay_min)),
            Setting::RecoveryDelay(_) => {
                Some(Setting::RecoveryDelay(self.recoveries.delay_of(self.next_account())))
            }
            Setting::Firm(scope, _) => {
                Some(Setting::Firm(scope, exchange.firm_limits(scope).clone()))
            }
            Setting::PositionCap(market, _) => {
                let cap = *exchange.fund_info().position_caps.get(usize::from(market.0))?;
                Some(Setting::PositionCap(market, cap.unwrap_or(Atoms(10_i128.pow(24)))))
            }
            Setting::FeeTiers(_) | Setting::FeeTier(..) | Setting::HoldsTakers(..) => None,
        }
    }
}
