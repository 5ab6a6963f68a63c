//! The manager's fees, which are minted as shares. `programs/vault/README.md` has the formulas.
//!
//! Every price counts the fees that are due, and they are minted before anybody comes or goes. So a
//! newcomer pays for no earlier time or gain, and a leaver passes its part on to nobody.

use super::{Fund, State, holders};
use crate::math::Round;
use crate::script::{Cell, Num, Values, require};
use crate::shares::Price;
use alloc::string::ToString;
use borsh::{BorshDeserialize, BorshSerialize};

const LEVY: Cell<Levy> = Cell::new(248);

const YEAR_MS: u64 = 365 * 24 * 3_600_000;

/// What a fund's manager is paid, in parts per million. The rates can only be lowered.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshSchema,
)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
#[cfg_attr(feature = "serde", serde(default, deny_unknown_fields))]
pub struct Fees {
    /// Of the fund's value, in a year. At most 10%.
    pub management_ppm: u32,
    /// Of what a share gains above its high-water mark. At most 50%.
    pub performance_ppm: u32,
}

crate::values! {
    /// The present rates, and how far they have been paid.
    pub(super) struct Levy {
        pub management_ppm: Num,
        pub performance_ppm: Num,
        paid_until: Num,
        /// The high-water mark, as the exact price of so many shares in these assets.
        peak_assets: Num,
        peak_shares: Num,
    }
}

impl Fees {
    /// Checks and stores the first rates, and says whether there are any.
    pub(super) fn start(self) -> bool {
        crate::require(self.management_ppm <= 100_000, "the management fee must be at most 10%");
        crate::require(self.performance_ppm <= 500_000, "the performance fee must be at most 50%");
        let charges = self != Self::default();
        if charges {
            LEVY.set(Levy::ZERO.at(self));
        }
        charges
    }
}

impl Levy {
    fn at(self, fees: Fees) -> Self {
        let (management_ppm, performance_ppm) =
            (fees.management_ppm.into(), fees.performance_ppm.into());
        Self { management_ppm, performance_ppm, ..self }
    }

    pub fn peak(self) -> Price {
        Price::new(self.peak_assets, self.peak_shares)
    }

    /// Itself and all the shares, once the fees until this time are minted. Each is rounded down.
    #[inline(never)]
    fn paid(self, time: u64, assets: Num, shares: Num) -> (Self, Num) {
        let age = (Num::from(time) - self.paid_until).max(0);
        let kept = Num::from(YEAR_MS * 1_000_000) - self.management_ppm * age.min(YEAR_MS);
        let shares = shares + shares.mul_div(self.management_ppm * age, kept, Round::Down);

        // So many shares would bring the price back to the peak. Those beyond the present ones are the gain.
        let (all_assets, all_shares) = Price::new(assets, shares).totals();
        let at_peak = self.peak().shares_worth(all_assets, Round::Down);
        let fee = (at_peak - all_shares).max(0).ppm(self.performance_ppm, Round::Down);
        let shares = shares + shares.mul_div(fee, (at_peak - fee).max(1), Round::Down);

        // A fund without shares starts again at the first price.
        let (is_empty, is_peak) = (shares.equals(0), at_peak.at_least(all_shares));
        let peak = |now, before| is_empty.select(0, is_peak.select(now, before));
        let (peak_assets, peak_shares) =
            (peak(assets, self.peak_assets), peak(shares, self.peak_shares));
        (Self { paid_until: self.paid_until + age, peak_assets, peak_shares, ..self }, shares)
    }
}

impl Fund<'_> {
    /// The levy and all the shares, if the fees that are due on these assets were minted.
    pub(super) fn after_fees(&self, state: &State, assets: Num) -> (Levy, Num) {
        match self.charges_fees {
            true => LEVY.get().paid(self.context.time, assets, state.shares),
            false => (Levy::ZERO, state.shares),
        }
    }

    /// Mints them, and gives their number. The assets must not be in doubt.
    pub(super) fn mint_fees(&self, state: &mut State, assets: Num) -> Num {
        if !self.charges_fees {
            return Num::ZERO;
        }
        let (levy, shares) = self.after_fees(state, assets);
        let minted = shares - state.shares;
        LEVY.set(levy);
        holders::credit(self.manager, minted);
        state.shares = shares;
        minted
    }

    /// Gives the manager the fees that are due, as every deposit and redemption does too. It changes no
    /// share's value, so anyone may ask. Gives the shares minted, and is refused while marks are in doubt.
    pub fn collect_fees(&self, state: &mut State) -> Num {
        self.mint_fees(state, self.assets())
    }

    /// Does that, and then sets the rates. Aborts if one would rise, or unless the manager sent the
    /// call with an owner's key.
    pub fn lower_fees(&self, state: &mut State, fees: Fees) -> Num {
        crate::require_owner();
        require(
            (self.context.sender == self.manager).into(),
            "only the manager may lower the fees",
        );
        let (minted, levy) = (self.collect_fees(state), LEVY.get());
        let is_lower = levy.management_ppm.at_least(fees.management_ppm)
            & levy.performance_ppm.at_least(fees.performance_ppm);
        require(is_lower, "a fee can only be lowered");
        if self.charges_fees {
            LEVY.set(levy.at(fees));
        }
        minted
    }
}
