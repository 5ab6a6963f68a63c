//! Which later settings a restore keeps. See `docs/operators/backups.md`.

use crate::Machine;
use kestrel_types::*;
use std::collections::BTreeMap;

/// A setting, as the actions that set it.
#[derive(Debug)]
pub struct Setting {
    /// What the restored state has.
    pub own: Admin,
    /// What it became.
    pub later: Admin,
    /// What the new history has.
    pub kept: Admin,
}

/// The later setting, as far as it is the stricter in refusing new risk. Margins that make positions fail
/// stay as they were: the restored positions are not those that the operator changed them for.
fn stricter(own: &Admin, later: &Admin) -> Admin {
    let mut kept = own.clone();
    match (&mut kept, later) {
        (Admin::SetTerms { terms, .. }, Admin::SetTerms { terms: later, .. }) => {
            terms.leverage_max = terms.leverage_max.min(later.leverage_max);
            terms.position_max = terms.position_max.min(later.position_max);
        }
        (Admin::SetSafeguards(own), Admin::SetSafeguards(later)) => {
            *own = Safeguards::stricter(*own, *later);
        }
        (Admin::SetPositionCap { value, .. }, Admin::SetPositionCap { value: later, .. }) => {
            *value = *later.min(value);
        }
        (Admin::SetUpgradeDelay(own), Admin::SetUpgradeDelay(later)) => *own = *later.max(own),
        (Admin::SetRecoveryDelay(own), Admin::SetRecoveryDelay(later)) => *own = *later.max(own),
        (Admin::SetLimits(limits), Admin::SetLimits(later)) => {
            limits.open_orders_max = limits.open_orders_max.min(later.open_orders_max);
            limits.ops_per_block_max = limits.ops_per_block_max.min(later.ops_per_block_max);
            limits.price_age_max = limits.price_age_max.min(later.price_age_max);
        }
        (
            Admin::SetAccountCeilings { ceilings, .. },
            Admin::SetAccountCeilings { ceilings: later, .. },
        ) => {
            let lower = |own: Option<u32>, later| own.into_iter().chain(later).min();
            ceilings.open_orders_max = lower(ceilings.open_orders_max, later.open_orders_max);
            ceilings.ops_per_block_max = lower(ceilings.ops_per_block_max, later.ops_per_block_max);
        }
        (Admin::SetAccountLimits { limits, .. }, Admin::SetAccountLimits { limits: later, .. }) => {
            limits.open_orders_max = limits.open_orders_max.min(later.open_orders_max);
            limits.ops_per_block_max = limits.ops_per_block_max.min(later.ops_per_block_max);
        }
        (Admin::KeepFirmLimits { limits, .. }, Admin::KeepFirmLimits { limits: later, .. }) => {
            *limits = limits.stricter(later);
        }
        (Admin::SetGuards(guards), Admin::SetGuards(later)) => {
            guards.jump = guards.jump.min(later.jump);
            guards.jump_wait = guards.jump_wait.max(later.jump_wait);
            guards.doubt = guards.doubt.max(later.doubt);
            guards.tolerance = guards.tolerance.min(later.tolerance);
            guards.band = guards.band.min(later.band);
        }
        _ => {}
    }
    kept
}

impl Machine {
    /// The actions that would set what it has, in the order of [`Admin::setting`]. Fee tier 0 and the first delay of
    /// recoveries are left out.
    pub(crate) fn settings(&self) -> Vec<Admin> {
        let venue = [Amendment::Limits(<_>::default()), Amendment::Guards(<_>::default())];
        let mut all = Vec::from_iter(venue.into_iter().flat_map(|it| self.exchange.spell_out(it)));
        all.extend(self.exchange.fees(None).map(|it| Admin::SetFeeTiers(it.tiers)));
        all.push(Admin::SetSafeguards(self.operators.safeguards()));
        all.push(Admin::SetUpgradeDelay(self.slow.upgrade_delay()));
        let delay = self.operators.recoveries.newest_delay();
        all.extend((delay != RECOVERY_DELAY).then_some(Admin::SetRecoveryDelay(delay)));
        let tiered = self.exchange.tiered_accounts();
        all.extend(tiered.map(|(account, tier)| Admin::SetFeeTier { account, tier }));
        let capped = self.exchange.controls().iter().filter(|it| it.1.ceilings != <_>::default());
        all.extend(
            capped
                .map(|(account, it)| Admin::SetAccountCeilings { account, ceilings: it.ceilings }),
        );
        all.extend(self.exchange.account_ids().iter().filter_map(|it| self.raised_limits(it)));
        let firms = self.exchange.controls().all_firm_limits();
        all.extend(firms.map(|(scope, it)| Admin::KeepFirmLimits { scope, limits: it.clone() }));
        let holding =
            self.exchange.maker(AccountId::VENUE).map(|it| it.holding).unwrap_or_default();
        let caps = self.exchange.fund().position_caps;
        for (MarketInfo { id: market, spec, .. }, cap) in
            self.exchange.markets().into_iter().zip(caps)
        {
            let value = cap.unwrap_or(kestrel_exchange::AMOUNT_MAX);
            all.push(Admin::SetTerms { market, terms: spec.terms });
            all.push(Admin::SetPositionCap { market, value });
            all.push(Admin::HoldTakers { market, holds: holding.contains(&market) });
        }
        all.retain(|it| Rules::needed_for(&[Op::Admin(it.clone().into())]) <= self.rules());
        all
    }

    /// What would set an account's own limits, if it has any.
    pub(crate) fn raised_limits(&self, account: AccountId) -> Option<Admin> {
        let own =
            self.exchange.spell_out(Amendment::AccountLimits { account, limits: <_>::default() });
        own.ok().filter(|it| *it != Admin::SetAccountLimits { account, limits: <_>::default() })
    }

    pub(crate) fn changed_settings(&self, findings: &Findings) -> Vec<Setting> {
        let own = BTreeMap::from_iter(self.settings().into_iter().map(|it| (it.setting(), it)));
        let compare = |(_, later): &(Moment, Admin)| {
            let own = match *later {
                Admin::SetFeeTier { account, .. } => Admin::SetFeeTier {
                    account,
                    tier: self.exchange.fees(Some(account)).ok()?.tier,
                },
                Admin::SetAccountCeilings { account, .. } => Admin::SetAccountCeilings {
                    account,
                    ceilings: self.exchange.controls().own(self.known(account).ok()?).ceilings,
                },
                Admin::KeepFirmLimits { scope, .. } if self.rules().has_firm_limits() => {
                    self.known(scope.account()).ok()?;
                    let limits = self.exchange.controls().firm_limits(scope).clone();
                    Admin::KeepFirmLimits { scope, limits }
                }
                Admin::SetRecoveryDelay(_) if self.rules().has_recoveries() => {
                    Admin::SetRecoveryDelay(self.operators.recoveries.newest_delay())
                }
                // That is the loss of a right.
                Admin::SetAccountLimits { limits, .. } if limits == <_>::default() => return None,
                _ => own.get(&later.setting())?.clone(),
            };
            (own != *later).then(|| Setting {
                kept: stricter(&own, later),
                own,
                later: later.clone(),
            })
        };
        findings.settings.iter().filter_map(compare).collect()
    }

    /// What binds an account that stands in for a sub-account as that was bound through its master. Call it once
    /// the abandoned money is booked.
    pub(crate) fn bounds_of_master(
        &self,
        (account, master): (AccountId, AccountId),
        amends: &Amends,
        settings: &[Setting],
    ) -> impl Iterator<Item = Admin> + use<> {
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
        let ceilings = self.exchange.controls().own(master).ceilings;
        let later = settings.iter().map(|it| &it.kept).filter(
            |it| matches!(it, Admin::SetAccountCeilings { account: of, .. } if [account, master].contains(of)),
        );
        let ceilings = later
            .fold(Admin::SetAccountCeilings { account, ceilings }, |own, it| stricter(&own, it));
        let none = Admin::SetAccountCeilings { account, ceilings: <_>::default() };
        let status = status.map(|status| Admin::SetAccountStatus { account, status });
        status.into_iter().chain(Some(ceilings).filter(|it| *it != none))
    }
}
