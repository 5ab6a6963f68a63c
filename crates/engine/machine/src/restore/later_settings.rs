//! Which later settings a restore keeps. See `docs/operators/backups.md`.

use crate::Machine;
use kestrel_types::*;

/// A setting that was changed later.
#[derive(Debug)]
pub struct Change {
    /// What the restored state has.
    pub own: Setting,
    /// What it became.
    pub later: Setting,
    /// What the new history has.
    pub kept: Setting,
}

impl Machine {
    /// The value that it has of the same setting, if it has that one.
    pub(crate) fn setting(&self, like: &Setting) -> Option<Setting> {
        let (exchange, controls) = (&self.exchange, self.exchange.controls());
        let spelt_out = |it| exchange.spell_out(it).ok()?.setting();
        like.name().account.map(|it| self.known(it)).transpose().ok()?;
        let own = match *like {
            Setting::Limits(_) => spelt_out(Amendment::Limits(<_>::default()))?,
            Setting::Guards(_) => spelt_out(Amendment::Guards(<_>::default()))?,
            Setting::FeeTiers(_) => Setting::FeeTiers(exchange.fees(None).ok()?.tiers),
            Setting::Safeguards(_) => Setting::Safeguards(self.operators.safeguards()),
            Setting::UpgradeDelay(_) => Setting::UpgradeDelay(self.slow.upgrade_delay()),
            Setting::RecoveryDelay(_) => {
                Setting::RecoveryDelay(self.operators.recoveries.newest_delay())
            }
            Setting::FeeTier(it, _) => Setting::FeeTier(it, exchange.fees(Some(it)).ok()?.tier),
            Setting::Ceilings(it, _) => Setting::Ceilings(it, controls.own(it).ceilings),
            Setting::AccountLimits(account, _) => {
                spelt_out(Amendment::AccountLimits { account, limits: <_>::default() })?
            }
            Setting::Firm(scope, _) => Setting::Firm(scope, controls.firm_limits(scope).clone()),
            Setting::Terms(it, _) => Setting::Terms(it, exchange.market(it).ok()?.spec.terms),
            Setting::PositionCap(it, _) => {
                let cap = exchange.cap_and_hold(it)?.0;
                Setting::PositionCap(it, cap.unwrap_or(kestrel_exchange::AMOUNT_MAX))
            }
            Setting::HoldsTakers(it, _) => Setting::HoldsTakers(it, exchange.cap_and_hold(it)?.1),
        };
        (Rules::needed_for(&[own.clone().into()]) <= self.rules()).then_some(own)
    }

    /// The actions that would set what it has, but for the [unlisted](Setting::unlisted) values.
    pub(crate) fn settings(&self) -> Vec<Admin> {
        let (exchange, controls) = (&self.exchange, self.exchange.controls());
        let of_venue = [Amendment::Limits(<_>::default()), Amendment::Guards(<_>::default())];
        let mut all = Vec::from_iter(
            of_venue.into_iter().filter_map(|it| exchange.spell_out(it).ok()?.setting()),
        );
        all.extend([
            Setting::FeeTiers(Vec::new()),
            Setting::Safeguards(None),
            Setting::UpgradeDelay(Millis::ZERO),
            Setting::RecoveryDelay(Millis::ZERO),
        ]);
        all.extend(exchange.tiered_accounts().map(|it| Setting::FeeTier(it.0, it.1)));
        all.extend(controls.iter().map(|it| Setting::Ceilings(it.0, it.1.ceilings)));
        let raised = exchange.account_ids().iter().filter(|it| self.has_raised_limits(*it));
        all.extend(raised.map(|it| Setting::AccountLimits(it, <_>::default())));
        all.extend(controls.all_firm_limits().map(|it| Setting::Firm(it.0, it.1.clone())));
        for MarketInfo { id, spec, .. } in exchange.markets() {
            all.push(Setting::Terms(id, spec.terms));
            all.extend([Setting::PositionCap(id, Atoms::ZERO), Setting::HoldsTakers(id, false)]);
        }
        let own = all.iter().filter_map(|it| self.setting(it));
        own.filter(|it| it.unlisted().as_ref() != Some(it)).map(Admin::from).collect()
    }

    /// Whether an account has limits of its own.
    pub(crate) fn has_raised_limits(&self, account: AccountId) -> bool {
        let own =
            self.exchange.spell_out(Amendment::AccountLimits { account, limits: <_>::default() });
        own.is_ok_and(|it| it != Admin::SetAccountLimits { account, limits: <_>::default() })
    }

    /// What becomes of a later value, unless the state has that very one, or lacks the setting.
    pub(crate) fn change_to(&self, later: Setting) -> Option<Change> {
        let own = self.setting(&later).filter(|own| *own != later)?;
        // To have limits of its own at all is an account's right, and is carried over as one.
        let is_right = [&own, &later]
            .iter()
            .any(|it| matches!(it, Setting::AccountLimits(_, it) if *it == <_>::default()));
        (!is_right).then(|| Change { kept: own.clone().stricter(&later), own, later })
    }

    pub(crate) fn changed_settings(&self, findings: &Findings) -> Vec<Change> {
        findings.settings.iter().filter_map(|it| self.change_to(it.1.setting()?)).collect()
    }

    /// What binds a master's sub-accounts, in this state.
    pub(crate) fn family_settings(&self, master: AccountId) -> impl Iterator<Item = Setting> {
        let family = Setting::Firm(FirmScope::Family(master), <_>::default());
        [Setting::Ceilings(master, <_>::default()), family]
            .into_iter()
            .filter_map(|it| self.setting(&it))
    }

    /// What binds an account that stands in for a sub-account as that was bound through its master. Call it once
    /// the abandoned money is booked.
    pub(crate) fn bounds_of_master(
        &self,
        (account, master): (AccountId, AccountId),
        amends: &Amends,
        changes: &[Change],
    ) -> Vec<Admin> {
        let status_of = |who| {
            let is_lost =
                |it: &AccountStatus| amends.last_of(Right::Unrestricted(who, *it)) == Some(false);
            let later = AccountStatus::RESTRICTIONS.into_iter().filter(is_lost);
            later.fold(self.exchange.controls().own(who).status, Ord::max)
        };
        // No debt can bind it any longer, so a status does.
        let least = if self.exchange.owes(master) {
            AccountStatus::ReduceOnly
        } else {
            AccountStatus::Active
        };
        let status = Some(status_of(master).max(least)).filter(|it| *it > status_of(account));
        let kept = |own: Setting| {
            changes.iter().find(|it| it.own == own).map_or(own, |it| it.kept.clone())
        };
        let tightened = self.family_settings(master).filter_map(|of_master| {
            let passed = kept(of_master).passed_on_to(account)?;
            let own = kept(self.setting(&passed)?);
            Some(own.clone().stricter(&passed)).filter(|it| *it != own)
        });
        let status = status.map(|status| Admin::SetAccountStatus { account, status });
        status.into_iter().chain(tightened.map(Admin::from)).collect()
    }
}
