//! A lending pool: suppliers earn the interest on loans that are paid into borrowers' margin.
//!
//! A loan is backed by vault shares that the borrower has pledged to the pool, which anyone can
//! have seized, or by a credit line, which nobody can enforce.

use alloc::vec::Vec;

messages! {
    /// The constructor's input. It never changes, so suppliers know whom they lend to.
    pub struct Terms {
        /// The yearly interest rate of an idle pool, in parts per million.
        pub base_rate_ppm: u32,
        /// What is added to that when all of the pool is lent out.
        pub slope_ppm: u32,
        /// What it accepts as collateral.
        pub collateral: Option<Collateral>,
        /// Who may borrow without collateral, if their free margin covers the debt.
        pub credit: Credit,
        /// The most that each of them may owe in that way.
        pub credit_limit: i128,
    }

    /// Shares of one vault. Ratios are of their current value, in parts per million.
    pub struct Collateral {
        pub vault: u32,
        /// How much may be borrowed against them.
        pub borrow_ppm: u32,
        /// Past this much debt, they can be seized.
        pub seize_ppm: u32,
        /// What the caller of `Enforce` earns, as a share of the debt recovered.
        pub reward_ppm: u32,
    }

    /// Who has a credit line.
    pub enum Credit {
        /// These accounts, at most 64. May be empty.
        Accounts(Vec<u32>),
        /// Every account. For load tests only.
        Everyone,
    }

    /// What a call asks for. Every command returns an [`Outcome`].
    pub enum Command {
        /// Swaps the sender's margin for pool shares. Needs a grant to spend `amount`.
        Supply { amount: i128 },
        /// Swaps pool shares for margin, if that much is not lent out.
        Withdraw { shares: i128 },
        /// Pays a loan into the sender's margin.
        Borrow { amount: i128 },
        /// Takes the sender's debt from its margin, up to what the call grants.
        Repay,
        /// `Repay` if the sender is in debt, and otherwise `Borrow`.
        BorrowOrRepay { amount: i128 },
        /// Gives the sender, who must owe nothing, its pledged shares back.
        Release,
        /// Seizes the collateral of a borrower who owes too much, and writes off any shortfall.
        Enforce { borrower: u32 },
        /// Tells an account's pool shares, their value and its debt.
        Balance { account: u32 },
    }

    /// What a command did or found.
    #[derive(Copy, Default)]
    pub struct Outcome {
        /// Pool shares issued, withdrawn or held.
        pub shares: i128,
        /// The money moved, or those shares' value.
        pub amount: i128,
        /// What the borrower owes afterwards.
        pub debt: i128,
    }
}
