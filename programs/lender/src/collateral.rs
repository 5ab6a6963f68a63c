//! Pledged vault shares. The vault refuses to price them on a mark that cannot be trusted, which
//! reverts the call: nothing here is lent, seized or valued on such a mark.

use crate::Lender;
use kestrel_example_messages::lender::{Collateral, SALE_COST_PPM};
use kestrel_example_messages::{Input, vault};
use kestrel_program::math::{Round, ppm};
use kestrel_program::{AccountId, Atoms, Grant, abort, act};

/// A borrower's pledge, at the vault's price now.
#[derive(Clone, Copy, Default)]
pub struct Pledge {
    pub shares: i128,
    pub value: Atoms,
    /// The most that may be borrowed against it.
    pub lendable: Atoms,
    /// The most that may be owed against it before it is seized.
    pub cover: Atoms,
}

impl Lender<'_> {
    pub fn collateral(&self) -> &Collateral {
        self.terms.collateral.as_ref().unwrap_or_else(|| abort("this pool takes no collateral"))
    }

    /// Whether the vault would refuse to give a price. Its revert cannot be caught.
    pub fn vault_in_doubt(&self) -> bool {
        let vault = self.terms.collateral.as_ref().and_then(|terms| act::appraise(terms.vault));
        vault.is_some_and(|vault| !vault.is_sure())
    }

    pub fn pledge(&self, holder: AccountId) -> Pledge {
        let Some(terms) = &self.terms.collateral else { return Pledge::default() };
        let vault::Outcome { shares, amount, .. } = self.ask_vault(vault::Command::Lien { holder });
        Pledge {
            shares,
            value: amount,
            lendable: ppm(amount, terms.borrow_ppm, Round::Down),
            cover: ppm(amount, terms.seize_ppm, Round::Up),
        }
    }

    pub fn ask_vault(&self, command: vault::Command) -> vault::Outcome {
        kestrel_program::call(self.collateral().vault, &Input::from(command), Grant::default())
    }
}

/// What the books count collateral of this value as: the least that it will be sold for.
pub fn after_sale(value: Atoms) -> Atoms {
    value - ppm(value, SALE_COST_PPM, Round::Up)
}
