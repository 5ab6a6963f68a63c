//! Pledged vault shares. The vault refuses to price them on a mark that cannot be trusted, which
//! reverts the call: nothing here is lent, seized or valued on such a mark.

use crate::ladder::{self, Secured};
use crate::{Lender, UNPRICED};
use kestrel_example_messages::lender::{Collateral, SALE_BAND_PPM, SALE_COST_PPM};
use kestrel_example_messages::{Input, vault};
use kestrel_program::math::{MILLION, Round, mul_div, ppm};
use kestrel_program::storage::Constant;
use kestrel_program::{AccountId, Atoms, Grant, abort, act, require};

/// Whether the vault knows `Secure`, `Assets` and `Recover`. An older one would revert, which cannot be caught.
const VAULT_DEFERS: Constant<bool> = Constant::new(b'v');

pub const NOT_ENOUGH: &str = "not enough collateral or credit";

/// A borrower's pledge, at the vault's price now.
#[derive(Clone, Copy, Default)]
pub struct Pledge {
    pub shares: i128,
    pub value: Atoms,
    /// The most that may be borrowed against it.
    pub lendable: Atoms,
}

/// What selling the vault's shares may cost. It closes their part of the positions, so that grows with
/// the vault's leverage.
#[derive(Clone, Copy, Default)]
pub struct Haircut {
    notional: Atoms,
    assets: Atoms,
    borrow_ppm: u32,
    seize_ppm: u32,
}

impl Haircut {
    /// For a sale that goes this far through the mark. It never passes what was held back in lending,
    /// or a manager could borrow, lever up, and buy the collateral for less than its loan.
    pub fn cost_ppm(self, band_ppm: u32) -> u32 {
        let cost = mul_div(band_ppm.into(), self.notional, self.assets.max(1), Round::Up);
        (cost.min(MILLION - i128::from(self.borrow_ppm)) as u32).max(SALE_COST_PPM)
    }

    /// What the books count collateral of this value as: the least that it will be sold for.
    pub fn after_sale(self, value: Atoms) -> Atoms {
        value - ppm(value, self.cost_ppm(SALE_BAND_PPM), Round::Up)
    }

    /// The most that may be owed against it before it is seized.
    pub fn cover(self, value: Atoms) -> Atoms {
        ppm(value, self.seize_ppm, Round::Up).min(self.after_sale(value))
    }
}

impl Lender<'_> {
    pub fn collateral(&self) -> &Collateral {
        self.terms.collateral.as_ref().unwrap_or_else(|| abort("this pool takes no collateral"))
    }

    /// None if the vault is paused, or would refuse to give a price. Its revert cannot be caught.
    pub fn try_haircut(&self) -> Option<Haircut> {
        let haircut = self.haircut.get().unwrap_or_else(|| self.find_haircut());
        self.haircut.set(Some(haircut));
        haircut
    }

    fn find_haircut(&self) -> Option<Haircut> {
        let Some(Collateral { vault, borrow_ppm, seize_ppm, .. }) = self.terms.collateral else {
            return Some(Haircut::default());
        };
        let account = act::appraise(vault).unwrap_or_default();
        if !account.is_sure() {
            return None;
        }
        let ask = |command| -> Option<vault::Outcome> {
            kestrel_program::try_call(vault, &Input::from(command), Grant::default())
        };
        // The shares also own the vault's cash, which its account does not show.
        let assets = match VAULT_DEFERS.get() {
            true => ask(vault::Command::Assets)?.amount,
            false => {
                ask(vault::Command::Lien { holder: self.context.program })?;
                account.account.equity
            }
        };
        Some(Haircut { notional: account.notional, assets, borrow_ppm, seize_ppm })
    }

    pub fn haircut(&self) -> Haircut {
        self.try_haircut().unwrap_or_else(|| abort(UNPRICED))
    }

    pub fn pledge(&self, holder: AccountId) -> Pledge {
        let Some(terms) = &self.terms.collateral else { return Pledge::default() };
        let vault::Outcome { shares, amount, .. } = self.ask_vault(vault::Command::Lien { holder });
        Pledge { shares, value: amount, lendable: ppm(amount, terms.borrow_ppm, Round::Down) }
    }

    /// Learns what the vault can do, and roughly what its shares are worth. It is for the constructor.
    pub fn meet_vault(&self) {
        let Some(terms) = &self.terms.collateral else { return };
        let defers =
            self.ask_vault(vault::Command::Lien { holder: self.context.program }).lots == 1;
        VAULT_DEFERS.init(&defers);
        let shares = 1 << 60;
        let lendable =
            if defers { ppm(self.worth(shares), terms.borrow_ppm, Round::Down) } else { 0 };
        if lendable > 0 {
            ladder::expect(Secured { units: self.pool.units(lendable, Round::Up), shares });
        }
    }

    /// The shares of a pledge against which this much may be borrowed. If it may not, the call reverts,
    /// perhaps only when this program ends.
    pub fn secure(&self, holder: AccountId, owed: Atoms) -> i128 {
        let borrow_ppm = self.terms.collateral.as_ref().map_or(0, |terms| terms.borrow_ppm);
        require(borrow_ppm > 0, NOT_ENOUGH);
        if VAULT_DEFERS.get() {
            let value = mul_div(owed, MILLION, borrow_ppm.into(), Round::Up);
            return self.ask_vault(vault::Command::Secure { holder, value }).shares;
        }
        let pledge = self.pledge_to_lend_on(holder);
        require(owed <= pledge.lendable, NOT_ENOUGH);
        pledge.shares
    }

    pub fn pledge_to_lend_on(&self, holder: AccountId) -> Pledge {
        let pledge = self.pledge(holder);
        if pledge.shares > 0 && !VAULT_DEFERS.get() {
            // Suppliers could never leave a pool whose vault is too old to answer this.
            self.worth(pledge.shares);
        }
        pledge
    }

    /// Has the vault sell some of a pledge.
    pub fn redeem(
        &self,
        holder: AccountId,
        pledge: &Pledge,
        amount: Atoms,
        cost_ppm: u32,
    ) -> vault::Recovered {
        self.haircut.set(None);
        if VAULT_DEFERS.get() {
            let input = Input::from(vault::Command::Recover { holder, amount, cost_ppm });
            return kestrel_program::call(self.collateral().vault, &input, Grant::default());
        }
        let vault::Outcome { shares, amount, .. } =
            self.ask_vault(vault::Command::Foreclose { holder, amount, cost_ppm });
        let left = mul_div(pledge.value, pledge.shares - shares, pledge.shares, Round::Down);
        vault::Recovered { shares, amount, left }
    }

    pub fn worth(&self, shares: i128) -> Atoms {
        self.ask_vault(vault::Command::Appraise { shares }).amount
    }

    pub fn ask_vault(&self, command: vault::Command) -> vault::Outcome {
        kestrel_program::call(self.collateral().vault, &Input::from(command), Grant::default())
    }
}
