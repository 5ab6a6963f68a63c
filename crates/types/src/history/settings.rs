//! The settings that a restore compares, and which value of each it keeps. See `docs/operators/backups.md`.
//!
//! No match over them has a wildcard, so a new one cannot be missed.

use crate::*;

/// A setting with a value. It is stored and sent as the [action](Admin) that sets it.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each is named after its action")]
pub enum Setting {
    Limits(Limits),
    Guards(Guards),
    FeeTiers(Vec<FeeRates>),
    Safeguards(Option<Safeguards>),
    UpgradeDelay(Millis),
    RecoveryDelay(Millis),
    FeeTier(AccountId, FeeTier),
    Ceilings(AccountId, SomeAccountLimits),
    AccountLimits(AccountId, AccountLimits),
    Firm(FirmScope, FirmLimits),
    Terms(MarketId, MarketTerms),
    PositionCap(MarketId, Atoms),
    HoldsTakers(MarketId, bool),
}

/// Tells settings apart, whatever their values. States have rows under these names, so no kind's number can change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SettingName {
    /// Its market, if it is a market's.
    pub market: Option<MarketId>,
    /// Which setting of that market or account, or of the venue.
    pub kind: u8,
    /// Its account, if it is an account's.
    pub account: Option<AccountId>,
}

impl Setting {
    /// Which one it is.
    pub fn name(&self) -> SettingName {
        let (market, kind, account) = match *self {
            Self::Limits(_) => (None, 0, None),
            Self::Guards(_) => (None, 1, None),
            Self::FeeTiers(_) => (None, 2, None),
            Self::Safeguards(_) => (None, 3, None),
            Self::UpgradeDelay(_) => (None, 4, None),
            Self::RecoveryDelay(_) => (None, 5, None),
            Self::FeeTier(account, _) => (None, 6, Some(account)),
            Self::Ceilings(account, _) => (None, 7, Some(account)),
            Self::AccountLimits(account, _) => (None, 8, Some(account)),
            Self::Firm(FirmScope::Account(account), _) => (None, 9, Some(account)),
            Self::Firm(FirmScope::Family(master), _) => (None, 10, Some(master)),
            Self::Terms(market, _) => (Some(market), 11, None),
            Self::PositionCap(market, _) => (Some(market), 12, None),
            Self::HoldsTakers(market, _) => (Some(market), 13, None),
        };
        SettingName { market, kind, account }
    }

    /// The value that it has if a state's list of settings leaves it out, unless every list has it.
    pub fn unlisted(&self) -> Option<Self> {
        match *self {
            Self::RecoveryDelay(_) => Some(Self::RecoveryDelay(RECOVERY_DELAY)),
            Self::FeeTier(account, _) => Some(Self::FeeTier(account, FeeTier(0))),
            Self::Ceilings(account, _) => Some(Self::Ceilings(account, <_>::default())),
            Self::AccountLimits(account, _) => Some(Self::AccountLimits(account, <_>::default())),
            Self::Firm(scope, _) => Some(Self::Firm(scope, <_>::default())),
            Self::Limits(_) | Self::Guards(_) | Self::FeeTiers(_) | Self::Safeguards(_) => None,
            Self::UpgradeDelay(_) => None,
            Self::Terms(..) | Self::PositionCap(..) | Self::HoldsTakers(..) => None,
        }
    }

    /// The same for another account, if it binds that one as a sub-account of the one that it names.
    pub fn passed_on_to(&self, account: AccountId) -> Option<Self> {
        match *self {
            Self::Ceilings(_, it) => Some(Self::Ceilings(account, it)),
            Self::Firm(FirmScope::Family(_), ref it) => {
                Some(Self::Firm(FirmScope::Family(account), it.clone()))
            }
            Self::Firm(FirmScope::Account(_), _) | Self::FeeTier(..) => None,
            Self::AccountLimits(..) => None,
            Self::Limits(_) | Self::Guards(_) | Self::FeeTiers(_) | Self::Safeguards(_) => None,
            Self::UpgradeDelay(_) | Self::RecoveryDelay(_) => None,
            Self::Terms(..) | Self::PositionCap(..) | Self::HoldsTakers(..) => None,
        }
    }

    /// Takes a later value of the same setting, as far as that is the stricter in refusing new risk. Margins that make
    /// positions fail stay as they were: the restored positions are not those that the operator changed them for.
    pub fn stricter(mut self, later: &Self) -> Self {
        macro_rules! later {
            ($value:pat) => {
                let $value = later else { unreachable!("{later:?} is another setting") };
            };
        }
        match &mut self {
            Self::Limits(own) => {
                later!(Self::Limits(later));
                own.open_orders_max = own.open_orders_max.min(later.open_orders_max);
                own.ops_per_block_max = own.ops_per_block_max.min(later.ops_per_block_max);
                own.price_age_max = own.price_age_max.min(later.price_age_max);
            }
            Self::Guards(own) => {
                later!(Self::Guards(later));
                own.jump = own.jump.min(later.jump);
                own.jump_wait = own.jump_wait.max(later.jump_wait);
                own.doubt = own.doubt.max(later.doubt);
                own.tolerance = own.tolerance.min(later.tolerance);
                own.band = own.band.min(later.band);
            }
            Self::Safeguards(own) => {
                later!(Self::Safeguards(later));
                *own = Safeguards::stricter(*own, *later);
            }
            Self::UpgradeDelay(own) | Self::RecoveryDelay(own) => {
                later!((Self::UpgradeDelay(later) | Self::RecoveryDelay(later)));
                *own = *later.max(own);
            }
            Self::Ceilings(_, own) => {
                later!(Self::Ceilings(_, later));
                let lower = |own: Option<u32>, later| own.into_iter().chain(later).min();
                own.open_orders_max = lower(own.open_orders_max, later.open_orders_max);
                own.ops_per_block_max = lower(own.ops_per_block_max, later.ops_per_block_max);
            }
            Self::AccountLimits(_, own) => {
                later!(Self::AccountLimits(_, later));
                own.open_orders_max = own.open_orders_max.min(later.open_orders_max);
                own.ops_per_block_max = own.ops_per_block_max.min(later.ops_per_block_max);
            }
            Self::Firm(_, own) => {
                later!(Self::Firm(_, later));
                *own = own.stricter(later);
            }
            Self::Terms(_, own) => {
                later!(Self::Terms(_, later));
                own.leverage_max = own.leverage_max.min(later.leverage_max);
                own.position_max = own.position_max.min(later.position_max);
            }
            Self::PositionCap(_, own) => {
                later!(Self::PositionCap(_, later));
                *own = *later.min(own);
            }
            // These refuse nothing.
            Self::FeeTiers(_) | Self::FeeTier(..) | Self::HoldsTakers(..) => {}
        }
        self
    }
}

impl From<Setting> for Admin {
    fn from(setting: Setting) -> Self {
        match setting {
            Setting::Limits(it) => Self::SetLimits(it),
            Setting::Guards(it) => Self::SetGuards(it),
            Setting::FeeTiers(it) => Self::SetFeeTiers(it),
            Setting::Safeguards(it) => Self::SetSafeguards(it),
            Setting::UpgradeDelay(it) => Self::SetUpgradeDelay(it),
            Setting::RecoveryDelay(it) => Self::SetRecoveryDelay(it),
            Setting::FeeTier(account, tier) => Self::SetFeeTier { account, tier },
            Setting::Ceilings(account, ceilings) => Self::SetAccountCeilings { account, ceilings },
            Setting::AccountLimits(account, limits) => Self::SetAccountLimits { account, limits },
            Setting::Firm(scope, limits) => Self::KeepFirmLimits { scope, limits },
            Setting::Terms(market, terms) => Self::SetTerms { market, terms },
            Setting::PositionCap(market, value) => Self::SetPositionCap { market, value },
            Setting::HoldsTakers(market, holds) => Self::HoldTakers { market, holds },
        }
    }
}

impl From<Setting> for Op {
    fn from(setting: Setting) -> Self {
        Self::Admin(Admin::from(setting).into())
    }
}
