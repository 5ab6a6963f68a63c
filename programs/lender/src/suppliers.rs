//! Suppliers' shares, and their price. Each loan counts for what stands behind it now.

use crate::collateral::Haircut;
use crate::defaults::Claims;
use crate::ladder::{self, Secured};
use crate::pool::Totals;
use crate::{Lender, UNPRICED};
use borsh::{BorshDeserialize, BorshSerialize};
use core::cell::OnceCell;
use kestrel_example_messages::lender::{Credit, Outcome};
use kestrel_program::math::{Round, mul_div, ppm};
use kestrel_program::shares::SharePrice;
use kestrel_program::storage::Map;
use kestrel_program::{AccountId, Atoms, act, require, require_owner};

const HOLDINGS: Map<AccountId, Holding> = Map::new(b's');

/// Loans that are short or unpriced by up to this share of the pool stop nobody, so dust cannot.
const DUST_PPM: u32 = 100;

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Holding {
    shares: i128,
    claims: Claims,
}

struct Valuation {
    assets: Atoms,
    shares: i128,
    /// What secured loans owe beyond their collateral. The assets have it taken off.
    shortfall: Atoms,
    /// The debts that untrusted marks keep from being valued. The assets count them in full.
    unpriced: Atoms,
}

impl Valuation {
    fn is_dust(&self, amount: Atoms) -> bool {
        amount <= ppm(self.assets, DUST_PPM, Round::Down)
    }

    fn priced(self) -> Self {
        require(self.is_dust(self.unpriced), UNPRICED);
        self
    }

    /// Doubt goes against whoever moves: unpriced loans count in full here, and as nothing below.
    fn entry_price(&self) -> SharePrice {
        SharePrice::of_ledger(self.assets, self.shares)
    }

    fn exit_price(&self) -> SharePrice {
        SharePrice::of_ledger(self.assets - self.unpriced, self.shares)
    }
}

impl Lender<'_> {
    pub fn supply(&self, amount: Atoms) -> Outcome {
        let supplier = self.context.sender;
        let pool = self.value().priced();
        // Enforcing may bring in more than the books count, and that belongs to those who are in.
        require(pool.is_dust(pool.shortfall), "a loan is short of collateral: enforce it first");
        let shares = pool.entry_price().issue(amount);
        let (held, claimed) = change_holding(supplier, shares);
        // Nobody can list the borrowers of such a pool, so its price may hide a loss.
        let unlisted = self.terms.credit == Credit::Everyone && self.terms.credit_limit > 0;
        let alone = held == pool.shares + shares;
        require(alone || !unlisted, "a pool that lends to everyone takes only one supplier");
        self.pool.swap(amount, shares);
        act::take(supplier, amount);
        act::pay(supplier, claimed);
        Outcome { shares, amount, debt: 0 }
    }

    pub fn withdraw(&self, shares: i128, min_amount: Atoms) -> Outcome {
        let supplier = self.context.sender;
        require_owner();
        require(shares > 0, "the number of shares must be positive");
        // A leaver who names its least amount may give up its part of the unpriced loans.
        let pool = if min_amount > 0 { self.value() } else { self.value().priced() };
        let (_, claimed) = change_holding(supplier, -shares);
        let value = pool.exit_price().value(shares);
        let amount = value + claimed;
        require(amount >= min_amount, "the shares are worth too little");
        self.pool.swap(-value, -shares);
        act::pay(supplier, amount);
        Outcome { shares, amount, debt: 0 }
    }

    /// A call to a paused vault reverts, and no program can see a pause. So the leaver must say so.
    pub fn abandon(self, shares: i128, min_amount: Atoms) -> Outcome {
        require(min_amount > 0, "name the least amount that you will take");
        require(self.terms.collateral.is_some(), "this pool has no vault");
        Self { haircut: OnceCell::from(None), ..self }.withdraw(shares, min_amount)
    }

    pub fn claim(&self) -> Outcome {
        let (_, amount) = change_holding(self.context.sender, 0);
        require(amount > 0, "there is nothing to claim");
        act::pay(self.context.sender, amount);
        Outcome { shares: 0, amount, debt: 0 }
    }

    pub fn balance(&self, account: AccountId) -> Outcome {
        act::require_sender_sees(self.context, account);
        let price = self.value().priced().exit_price();
        let Holding { shares, mut claims } = HOLDINGS.get(&account).unwrap_or_default();
        let amount = price.value(shares) + claims.settle(shares);
        Outcome { shares, amount, debt: self.all_owed(&self.pool.debt(account)) }
    }

    /// Closes the credit lines that are dead, and values the pool.
    fn value(&self) -> Valuation {
        let (mut unpriced, mut shortfall) = (0, 0);
        if let Credit::Accounts(accounts) = &self.terms.credit {
            for &account in accounts {
                let debt = self.pool.debt(account);
                if self.review_credit(&debt).is_none() {
                    unpriced += debt.owed;
                }
            }
        }
        let totals @ Totals { secured, .. } = self.pool.totals();
        if secured.shares > 0 {
            match self.try_haircut() {
                Some(haircut) => shortfall = self.shortfall(secured, haircut),
                None => unpriced += self.pool.atoms(secured.units, Round::Up),
            }
        }
        let assets = totals.idle + self.pool.atoms(totals.debt_units, Round::Down) - shortfall;
        Valuation { assets, shares: totals.shares, shortfall, unpriced }
    }

    /// One borrower's spare collateral does not cover another's loan, so only short ones count.
    fn shortfall(&self, all @ Secured { shares, .. }: Secured, haircut: Haircut) -> Atoms {
        let worth = haircut.after_sale(self.worth(shares));
        let just_covered = Secured { units: self.pool.units(worth, Round::Down), shares };
        let short =
            if just_covered.units == 0 { all } else { ladder::no_better_than(just_covered) };
        let backing = mul_div(worth, short.shares, shares, Round::Down);
        (self.pool.atoms(short.units, Round::Down) - backing).max(0)
    }
}

/// Gives the shares then held, and the claims that the caller must now pay.
fn change_holding(supplier: AccountId, change: i128) -> (i128, Atoms) {
    let mut claimed = 0;
    let holding = HOLDINGS.update(&supplier, |holding| {
        claimed = holding.claims.settle(holding.shares);
        holding.shares += change;
        require(holding.shares >= 0, "not enough shares");
    });
    (holding.shares, claimed)
}
