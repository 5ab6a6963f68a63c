//! Pledged vault shares. The vault refuses to price them on a mark that cannot be trusted, which
//! reverts the call: nothing here is lent, seized or valued on such a mark.

use crate::auction::{self, PerShare};
use crate::ladder::{self, Secured};
use crate::upgrades::{self, NO_NEW_LOANS, VaultCode};
use crate::{Lender, UNPRICED};
use kestrel_example_messages::lender::Collateral;
use kestrel_example_messages::{Input, vault};
use kestrel_program::math::{MILLION, Round, mul_div, ppm};
use kestrel_program::{AccountId, Atoms, Grant, abort, act, require};

pub const NOT_ENOUGH: &str = "not enough collateral or credit";

/// A borrower's pledge, at the vault's price now.
#[derive(Clone, Copy, Default)]
pub struct Pledge {
    pub shares: i128,
    pub value: Atoms,
    /// The most that may be borrowed against it.
    pub lendable: Atoms,
}

/// How far a pledge counts for less than its value.
#[derive(Clone, Copy, Default)]
pub struct Haircut {
    /// What the sale value lacks.
    pub discount_ppm: u32,
    borrow_ppm: u32,
    seize_ppm: u32,
    highest_start: PerShare,
}

impl Haircut {
    /// A buyer must close or hedge the shares' part of the positions, so the discount grows with the vault's leverage.
    /// It never passes what was held back in lending, or a manager could borrow, lever up, and buy the
    /// collateral for less than its loan.
    fn new(terms: &Collateral, notional: Atoms, assets: Atoms, now: u64) -> Self {
        let assets = assets.max(1);
        let discount = mul_div(terms.reward_ppm.into(), notional.max(assets), assets, Round::Up);
        let held_back = MILLION - i128::from(terms.borrow_ppm);
        let Collateral { borrow_ppm, seize_ppm, .. } = *terms;
        Self {
            discount_ppm: discount.min(held_back) as u32,
            borrow_ppm,
            seize_ppm,
            highest_start: auction::highest_start(now),
        }
    }

    /// The sale value: the most debt that collateral of this value surely repays.
    pub fn after_sale(self, value: Atoms) -> Atoms {
        value - ppm(value, self.discount_ppm, Round::Up)
    }

    /// The least that a short loan's shares are sold for. The longer the fall since `start`, the more of what is left
    /// is given up to stop it. That too stays within what was held back, so no default pays back the fall.
    pub fn floor(self, value: Atoms, shares: i128, start: PerShare) -> Atoms {
        let fall = (start.times(shares) - value).max(0);
        (self.after_sale(value) - fall / 2).max(ppm(value, self.borrow_ppm, Round::Down))
    }

    /// What the books count short loans' shares as. No sale brings less.
    pub fn counted(self, value: Atoms, shares: i128) -> Atoms {
        self.floor(value, shares, self.highest_start)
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

    /// None if the vault is paused or distrusted, or would refuse to give a price. Its revert cannot be caught.
    pub fn try_haircut(&self) -> Option<Haircut> {
        let haircut = self.haircut.get().unwrap_or_else(|| self.find_haircut());
        self.haircut.set(Some(haircut));
        haircut
    }

    fn find_haircut(&self) -> Option<Haircut> {
        let Some(terms) = &self.terms.collateral else { return Some(Haircut::default()) };
        if self.distrusts_vault() {
            return None;
        }
        let account = act::appraise(terms.vault).unwrap_or_default();
        if !account.is_sure() {
            return None;
        }
        // The shares also own the vault's cash, which its account does not show.
        let question = Input::from(vault::Command::Assets);
        let assets: vault::Outcome =
            kestrel_program::try_call(terms.vault, &question, Grant::default())?;
        Some(Haircut::new(terms, account.notional, assets.amount, self.context.time))
    }

    pub fn haircut(&self) -> Haircut {
        self.try_haircut().unwrap_or_else(|| abort(UNPRICED))
    }

    /// The most that may be owed against a pledge of this value before anyone may enforce the loan.
    pub fn debt_max(&self, value: Atoms) -> Atoms {
        let cover = self.haircut().cover(value);
        match self.vault_code() {
            VaultCode::Trusted | VaultCode::Ending => cover,
            VaultCode::LoansAreDue | VaultCode::Replaced => 0,
        }
    }

    pub fn pledge(&self, holder: AccountId) -> Pledge {
        let Some(terms) = &self.terms.collateral else { return Pledge::default() };
        let borrow_ppm = match self.vault_code() {
            VaultCode::Trusted => terms.borrow_ppm,
            _ if self.distrusts_vault() => return Pledge::default(),
            _ => 0,
        };
        let vault::Outcome { shares, amount, .. } = self.ask_vault(vault::Command::Lien { holder });
        Pledge { shares, value: amount, lendable: ppm(amount, borrow_ppm, Round::Down) }
    }

    /// Checks what the vault can do, and learns roughly what its shares are worth. It is for the constructor.
    pub fn meet_vault(&self) {
        let Some(terms) = &self.terms.collateral else { return };
        upgrades::trust(terms.vault);
        let version = self.ask_vault(vault::Command::Lien { holder: self.context.program }).lots;
        require(
            version >= vault::LIEN_VERSION,
            "that vault cannot give pledged shares to an enforcer: deploy a new vault first",
        );
        let shares = 1 << 60;
        let lendable = ppm(self.worth(shares), terms.borrow_ppm, Round::Down);
        if lendable > 0 {
            ladder::expect(Secured { units: self.pool.units(lendable, Round::Up), shares });
        }
    }

    /// The shares of a pledge against which this much may be borrowed. If it may not, the call reverts,
    /// perhaps only when this program ends.
    pub fn secure(&self, holder: AccountId, owed: Atoms) -> i128 {
        let borrow_ppm = self.terms.collateral.as_ref().map_or(0, |terms| terms.borrow_ppm);
        require(borrow_ppm > 0, NOT_ENOUGH);
        require(self.vault_code() == VaultCode::Trusted, NO_NEW_LOANS);
        let value = mul_div(owed, MILLION, borrow_ppm.into(), Round::Up);
        self.ask_vault(vault::Command::Secure { holder, value }).shares
    }

    pub fn worth(&self, shares: i128) -> Atoms {
        self.ask_vault(vault::Command::Appraise { shares }).amount
    }

    pub fn ask_vault(&self, command: vault::Command) -> vault::Outcome {
        kestrel_program::call(self.collateral().vault, &Input::from(command), Grant::default())
    }
}
