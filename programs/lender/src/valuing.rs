//! What the pool is worth. Each loan counts for what surely stands behind it now.

use crate::Lender;
use crate::collateral::Haircut;
use crate::ladder::{self, Secured};
use crate::pool::Totals;
use crate::stakes::{Asset, Split};
use alloc::vec::Vec;
use kestrel_program::math::{Round, mul_div, ppm};
use kestrel_program::shares::SharePrice;
use kestrel_program::{AccountId, Atoms};

/// Loans that are short or unpriced by up to this share of the pool, or of one credit line, stop nobody, so dust cannot.
const DUST_PPM: u32 = 100;
/// How many short loans a withdrawal looks into.
const REVIEWS_MAX: usize = 4;

/// One asset, with the leavers' parts.
#[derive(Clone, Copy)]
pub struct Valued {
    pub asset: Asset,
    pub split: Split,
    owed: Atoms,
    /// What it may yet bring beyond what it counts for.
    doubt: Atoms,
    /// Whether that is dust.
    pub is_sure: bool,
}

impl Valued {
    pub fn counted(&self) -> Atoms {
        (self.owed - self.doubt).max(0)
    }

    fn is_noteworthy(&self) -> bool {
        self.doubt > 0 || self.split.staked > 0
    }
}

/// The amounts are the pool's own, without the leavers' parts.
#[derive(Default)]
pub struct Valuation {
    pub idle: Atoms,
    /// With every loan counted in full.
    pub assets: Atoms,
    pub shares: i128,
    /// What secured loans owe beyond their collateral.
    pub shortfall: Atoms,
    /// Their debts, if the vault gives no price.
    pub unpriced: Atoms,
    /// What credit lines owe beyond what surely stands behind them.
    pub uncovered: Atoms,
    /// The assets that are in doubt or have stakes.
    pub loans: Vec<Valued>,
}

impl Valuation {
    pub fn is_dust(&self, amount: Atoms) -> bool {
        is_dust(amount, self.assets - self.shortfall)
    }

    /// What the loans may yet bring beyond what they count for.
    pub fn doubt(&self) -> Atoms {
        self.shortfall + self.unpriced + self.uncovered
    }

    /// Dust goes against whoever moves: unpriced loans count in full here, and as nothing below.
    pub fn entry_price(&self) -> SharePrice {
        SharePrice::of_ledger(self.assets - self.shortfall, self.shares)
    }

    pub fn exit_price(&self) -> SharePrice {
        SharePrice::of_ledger(self.assets - self.doubt(), self.shares)
    }

    /// Takes the leavers' part of an asset off the pool's, and gives the pool's part of its doubt.
    fn note(&mut self, loan: Valued) -> Atoms {
        let (owed, counted) = (loan.split.own(loan.owed), loan.split.own(loan.counted()));
        self.assets -= loan.owed - owed;
        if loan.is_noteworthy() {
            self.loans.push(loan);
        }
        owed - counted
    }
}

fn is_dust(amount: Atoms, of: Atoms) -> bool {
    amount == 0 || amount <= ppm(of, DUST_PPM, Round::Down)
}

impl Lender<'_> {
    /// Closes the credit lines that are dead, and values the pool.
    pub fn value(&self) -> Valuation {
        self.value_with(&self.value_lines())
    }

    /// Those that are in doubt or have stakes. Any other counts in full, as all loans do at first.
    fn value_lines(&self) -> Vec<Valued> {
        let lines = self.lines();
        // The secured loans' gas must not show whether a line has asked for this already.
        if !lines.is_empty() && self.pool.totals().secured.shares > 0 {
            self.try_haircut();
        }
        self.discreetly(lines.len(), || {
            let drawn = lines.iter().filter_map(|&it| self.value_line(it));
            drawn.filter(Valued::is_noteworthy).collect()
        })
    }

    fn value_with(&self, lines: &[Valued]) -> Valuation {
        let totals @ Totals { idle, debt_units, shares, .. } = self.pool.totals();
        let assets = idle + self.pool.atoms(debt_units, Round::Down);
        let mut pool = Valuation { idle, assets, shares, ..Valuation::default() };
        pool.uncovered = lines.iter().map(|&line| pool.note(line)).sum();
        match pool.note(self.value_secured(&totals)) {
            0 => {}
            doubt if self.try_haircut().is_some() => pool.shortfall = doubt,
            doubt => pool.unpriced = doubt,
        }
        pool
    }

    /// None if nothing is owed on it. It is closed first if it is dead.
    pub fn value_line(&self, account: AccountId) -> Option<Valued> {
        let (debt, doubt) = self.review_credit(&self.pool.debt(account));
        (debt.loan.on_line && debt.owed > 0).then(|| {
            let (asset, owed) = (debt.asset(), self.pool.atoms(debt.loan.units, Round::Down));
            Valued { asset, split: Split::of(asset), owed, doubt, is_sure: is_dust(doubt, owed) }
        })
    }

    pub fn value_secured(&self, &Totals { idle, debt_units, secured, .. }: &Totals) -> Valued {
        let doubt = match (secured.shares > 0).then(|| self.try_haircut()) {
            None => 0,
            Some(Some(haircut)) => self.shortfall(secured, haircut),
            Some(None) => self.pool.atoms(secured.units, Round::Up),
        };
        let units = if self.watches_lines() { secured.units } else { debt_units };
        let (asset, owed) = (Asset::Secured, self.pool.atoms(units, Round::Down));
        let is_sure = is_dust(doubt, idle + self.pool.atoms(debt_units, Round::Down));
        Valued { asset, split: Split::of(asset), owed, doubt, is_sure }
    }

    /// The same, once the shortest loans have had new pledges counted, or their auctions opened.
    pub fn review_and_value(&self) -> Valuation {
        let lines = self.value_lines();
        let pool = self.value_with(&lines);
        let is_short = pool.loans.iter().any(|it| it.asset == Asset::Secured && !it.is_sure);
        if !is_short || self.try_haircut().is_none() {
            return pool;
        }
        let (just_covered, _) = self.just_covered(self.pool.totals().secured, self.haircut());
        for borrower in ladder::worst(just_covered, REVIEWS_MAX) {
            _ = self.act_on(&self.pool.debt(borrower), 0, false);
        }
        self.value_with(&lines)
    }

    /// The debt that all the pledges would just cover, and their value.
    fn just_covered(&self, Secured { shares, .. }: Secured, haircut: Haircut) -> (Secured, Atoms) {
        let worth = self.worth(shares);
        (Secured { units: self.pool.units(haircut.after_sale(worth), Round::Down), shares }, worth)
    }

    /// One borrower's spare collateral does not cover another's loan, so only short ones count.
    fn shortfall(&self, all: Secured, haircut: Haircut) -> Atoms {
        let (just_covered, worth) = self.just_covered(all, haircut);
        let short =
            if just_covered.units == 0 { all } else { ladder::no_better_than(just_covered) };
        let backing =
            mul_div(haircut.counted(worth, all.shares), short.shares, all.shares, Round::Down);
        (self.pool.atoms(short.units, Round::Down) - backing).max(0)
    }
}
