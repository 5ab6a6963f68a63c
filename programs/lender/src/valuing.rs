//! What the pool is worth. Each loan counts for what surely stands behind it now.

use crate::collateral::Haircut;
use crate::enforcing::FORESTALLED;
use crate::ladder::{self, Secured};
use crate::leavers::Leavers;
use crate::pool::Totals;
use crate::{Lender, defaults, holdings};
use kestrel_example_messages::lender::Credit;
use kestrel_program::Atoms;
use kestrel_program::math::{Round, mul_div, ppm};
use kestrel_program::shares::SharePrice;

/// Loans that are short or unpriced by up to this share of the pool stop nobody, so dust cannot.
const DUST_PPM: u32 = 100;
/// How many short loans a withdrawal enforces.
const SALES_MAX: usize = 4;

pub struct Valuation {
    /// With every loan counted in full.
    pub assets: Atoms,
    pub shares: i128,
    /// Those that groups of leavers would get back now.
    due_to_groups: i128,
    /// What secured loans owe beyond their collateral.
    pub shortfall: Atoms,
    /// Their debts, if the vault gives no price.
    pub unpriced: Atoms,
    /// What live credit lines owe beyond what their borrowers surely have.
    pub uncovered: Atoms,
    pub leavers: Leavers,
}

impl Valuation {
    pub fn is_dust(&self, amount: Atoms) -> bool {
        amount <= ppm(self.assets - self.shortfall, DUST_PPM, Round::Down)
    }

    /// What the loans may yet bring beyond what they count for.
    pub fn doubt(&self) -> Atoms {
        self.shortfall + self.unpriced + self.uncovered
    }

    /// Dust goes against whoever moves: unpriced loans count in full here, and as nothing below.
    pub fn entry_price(&self) -> SharePrice {
        SharePrice::of_ledger(self.assets - self.shortfall, self.shares + self.due_to_groups)
    }

    pub fn exit_price(&self) -> SharePrice {
        SharePrice::of_ledger(self.assets - self.doubt(), self.shares + self.due_to_groups)
    }

    /// With every loan counted in full, and the write-offs that are open.
    pub fn full_price(&self) -> SharePrice {
        self.leavers.price(self.assets + defaults::open().unwrap_or(0), self.shares)
    }
}

impl Lender<'_> {
    /// Closes the credit lines that are dead, values the pool, and gives earlier leavers their part of
    /// any recovery.
    pub fn value(&self) -> Valuation {
        let uncovered = self.review_lines();
        let Totals { idle, debt_units, shares, secured } = self.pool.totals();
        let (shortfall, unpriced) = match (secured.shares > 0).then(|| self.try_haircut()) {
            None => (0, 0),
            Some(Some(haircut)) => (self.shortfall(secured, haircut), 0),
            Some(None) => (0, self.pool.atoms(secured.units, Round::Up)),
        };
        let (assets, leavers) = (idle + self.pool.atoms(debt_units, Round::Down), Leavers::load());
        let mut pool =
            Valuation { assets, shares, due_to_groups: 0, shortfall, unpriced, uncovered, leavers };
        let price = pool.leavers.price(assets - pool.doubt(), shares);
        let is_final = pool.is_dust(pool.doubt());
        let returned = holdings::give_back(&pool.leavers.settle(price, is_final));
        if returned > 0 {
            self.pool.swap(0, returned);
            pool.shares += returned;
        }
        if is_final {
            defaults::close_open(assets - pool.doubt(), pool.shares, pool.leavers.take());
        }
        pool.due_to_groups = pool.leavers.due_to_groups(price);
        pool
    }

    /// The same, once the shortest loans are sold as far as the books take them now.
    pub fn enforce_and_value(&self) -> Valuation {
        let pool = self.value();
        if pool.is_dust(pool.shortfall) {
            return pool;
        }
        let (just_covered, _) = self.just_covered(self.pool.totals().secured, self.haircut());
        for borrower in ladder::worst(just_covered, SALES_MAX) {
            let left = self.act_on(&self.pool.debt(borrower)).map_or(0, |it| it.debt);
            FORESTALLED.set(&borrower, &());
            // A sale that the books cut short may have used up most of the call's gas.
            if left > 0 || self.try_haircut().is_none() {
                break;
            }
        }
        self.value()
    }

    /// Gives what the live ones leave uncovered.
    fn review_lines(&self) -> Atoms {
        let Credit::Accounts(accounts) = &self.terms.credit else { return 0 };
        accounts.iter().map(|&account| self.review_credit(&self.pool.debt(account)).1).sum()
    }

    /// The debt that all the pledges would just cover, and their sale value.
    fn just_covered(&self, Secured { shares, .. }: Secured, haircut: Haircut) -> (Secured, Atoms) {
        let worth = haircut.after_sale(self.worth(shares));
        (Secured { units: self.pool.units(worth, Round::Down), shares }, worth)
    }

    /// One borrower's spare collateral does not cover another's loan, so only short ones count.
    fn shortfall(&self, all: Secured, haircut: Haircut) -> Atoms {
        let (just_covered, worth) = self.just_covered(all, haircut);
        let short =
            if just_covered.units == 0 { all } else { ladder::no_better_than(just_covered) };
        let backing = mul_div(worth, short.shares, all.shares, Round::Down);
        (self.pool.atoms(short.units, Round::Down) - backing).max(0)
    }
}
