//! Changes to some of the operator's settings, which leave the others as they are when they run.

use crate::{Guards, making::AccountLimits, market::*, units::*};
use serde::{Deserialize, Serialize};

/// Which settings to change, and to what.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum Amendment {
    /// Runs as [`crate::Admin::SetTerms`].
    Terms { market: MarketId, terms: SomeTerms },
    /// Runs as [`crate::Admin::SetLimits`].
    Limits(SomeLimits),
    /// Runs as [`crate::Admin::SetGuards`].
    Guards(SomeGuards),
    /// Runs as [`crate::Admin::SetAccountLimits`].
    AccountLimits { account: AccountId, limits: SomeAccountLimits },
    /// Runs as [`crate::Admin::SetAccountCeilings`]. A limit that is not below the venue's ends its ceiling.
    Ceilings { account: AccountId, limits: SomeAccountLimits },
}

macro_rules! some_of {
    ($($name:ident of $whole:ident { $($field:ident: $type:ty),* })*) => {$(
        #[doc = concat!("Any of the fields of [`", stringify!($whole), "`].")]
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        #[allow(missing_docs, reason = "they are those of the whole")]
        pub struct $name {
            $(pub $field: Option<$type>),*
        }

        impl $name {
            /// These, and the rest as they were.
            pub fn over(self, old: $whole) -> $whole {
                $whole { $($field: self.$field.unwrap_or(old.$field)),* }
            }
        }
    )*};
}

some_of! {
    SomeTerms of MarketTerms {
        leverage_max: u16, maintenance: Ppm, backstop: Ppm, liquidation_fee: Ppm, maker_fee: Ppm,
        taker_fee: Ppm, position_max: Lots
    }
    SomeLimits of Limits {
        open_orders_max: u32, ops_per_block_max: u32, price_age_max: Millis, funding_interval: Millis
    }
    SomeGuards of Guards {
        jump: Ppm, jump_wait: Millis, doubt: Ppm, tolerance: Ppm, band: Ppm, funding_depth: Atoms
    }
    SomeAccountLimits of AccountLimits { open_orders_max: u32, ops_per_block_max: u32 }
}

impl SomeAccountLimits {
    /// An account's ceilings once it has been given these limits.
    pub fn as_ceilings(self, old: Self, venue: &Limits) -> Self {
        let ceiling =
            |given: Option<u32>, old, venues| given.map_or(old, |it| (it < venues).then_some(it));
        Self {
            open_orders_max: ceiling(
                self.open_orders_max,
                old.open_orders_max,
                venue.open_orders_max,
            ),
            ops_per_block_max: ceiling(
                self.ops_per_block_max,
                old.ops_per_block_max,
                venue.ops_per_block_max,
            ),
        }
    }

    /// Whether one of these would have no effect, as an account has at least the venue's limits.
    pub fn is_any_below(&self, venue: &Limits) -> bool {
        self.open_orders_max.is_some_and(|it| it < venue.open_orders_max)
            || self.ops_per_block_max.is_some_and(|it| it < venue.ops_per_block_max)
    }
}
