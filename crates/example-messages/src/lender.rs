//! A lending pool: suppliers earn the interest on loans that are paid into borrowers' margin.
//!
//! A loan is backed by vault shares that the borrower has pledged to the pool, which anyone can
//! buy by paying a debt that has grown too large, or by a credit line, which can only be written off. `docs/programs/examples.md` says what a
//! supplier may rely on.

use alloc::vec::Vec;

/// The highest [`Collateral::seize_ppm`].
pub const SEIZE_MAX_PPM: u32 = 970_000;
/// How long an auction's price takes to fall by the discount of [`Collateral::reward_ppm`]: ten minutes.
pub const AUCTION_FALL_MS: u64 = 600_000;
/// After this long, an auction begins afresh: an hour.
pub const AUCTION_MS: u64 = 3_600_000;
/// A short loan's fall counts from its first auction, until none has opened for this long: a day.
pub const SLIDE_MS: u64 = 24 * 3_600_000;
/// How many accounts one `Enforceable` looks at.
pub const LISTED_ACCOUNTS: u32 = 512;
/// Credit must be repaid in full within this time of being drawn: 30 days.
pub const CREDIT_TERM_MS: u64 = 30 * 24 * 3_600_000;
/// The most credit lines of one pool.
pub const CREDIT_LINES_MAX: usize = 64;

/// The storage key of the [`Terms`].
pub const TERMS_TAG: u8 = b't';
/// With an account's number, the key of a row that begins with its pool shares, as an `i128`.
pub const HOLDINGS_TAG: u8 = b's';
/// Likewise of one that begins with the units of its debt.
pub const LOANS_TAG: u8 = b'd';

messages! {
    /// The constructor's input. It never changes, so suppliers know whom they lend to.
    #[cfg_attr(feature = "serde", serde(default))]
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
        #[cfg_attr(feature = "serde", serde(default = "default_ppm::<BORROW_PPM>"))]
        pub borrow_ppm: u32,
        /// Past this much debt, they can be seized. At most [`SEIZE_MAX_PPM`].
        #[cfg_attr(feature = "serde", serde(default = "default_ppm::<SEIZE_PPM>"))]
        pub seize_ppm: u32,
        /// The discount that the caller of `Enforce` is offered, as a ratio of the shares' part of the vault's
        /// positions, or of their value if that is more. Suppliers give more only if the value falls while nobody buys.
        #[cfg_attr(feature = "serde", serde(default = "default_ppm::<REWARD_PPM>"))]
        pub reward_ppm: u32,
    }

    /// Who has a credit line.
    pub enum Credit {
        /// These accounts, at most 64. May be empty.
        Accounts(Vec<u32>),
        /// Every account. For load tests only, so such a pool has one supplier at a time.
        Everyone,
    }

    /// What a call asks for. Each returns an [`Outcome`], unless it names another output.
    pub enum Command {
        /// Swaps the sender's margin for pool shares. Needs a grant to spend `amount`. Refused
        /// while loans are short or in doubt.
        Supply { amount: i128 },
        /// Swaps pool shares for margin, if that much is not lent out. It first opens the auctions of a few short loans.
        /// The sender keeps its part of those that are still short or in doubt, as stakes. It also does `Claim`.
        Withdraw { shares: i128 },
        /// Pays a loan into the sender's margin. One with a credit line must have the pool as a viewer.
        Borrow { amount: i128 },
        /// Takes the sender's debt from its margin, up to what the call grants.
        Repay,
        /// `Repay` if the sender is in debt, and otherwise `Borrow`.
        BorrowOrRepay { amount: i128 },
        /// Gives the sender, who must owe nothing, its pledged shares back.
        Release,
        /// Pays the debt of a borrower who owes too much from the sender's margin, up to what the call grants, and
        /// gives the sender pledged shares at a discount. What is owed once those are gone is written off. Even without
        /// a grant it closes a dead credit line, counts a new pledge, and opens an auction. Without one it also
        /// redeems as much of a short loan's pledge as the books take at its sale value.
        Enforce { borrower: u32 },
        /// Tells an account, or its viewer, its pool shares, what they, its stakes and its claims count for, and its debt.
        Balance { account: u32 },
        /// `Withdraw`, which sells the sender's stakes for what they count for if it would otherwise pay less
        /// than `min_amount`. It reverts if that is still too little. `shares` may be 0.
        WithdrawAtLeast { shares: i128, min_amount: i128 },
        /// Pays the sender its part of what has been repaid on its stakes, and on credit lines that were written
        /// off while it held shares. It also pays out stakes in loans that are no longer in doubt, from idle cash.
        Claim,
        /// Lists the [`Loans`] that `Enforce` would act on, among the [`LISTED_ACCOUNTS`] accounts around
        /// this one. Start at 0.
        Enforceable { from: u32 },
        /// Tells the [`Terms`].
        Terms,
        /// `WithdrawAtLeast`, which asks the vault nothing and so leaves the sender a stake in the loans
        /// that stand on it. It is the way out if the vault's calls fail.
        Abandon { shares: i128, min_amount: i128 },
        /// `Enforce`, which reverts unless the sender gets this many of the vault's shares. With the grant, that
        /// limits the price of a share.
        EnforceAtLeast { borrower: u32, min_shares: i128 },
        /// Tells the sender its pool shares and its debt. Unlike `Balance`, it asks the vault nothing.
        Shares,
    }

    /// One page of the loans that can be enforced.
    pub struct Loans {
        pub borrowers: Vec<u32>,
        /// Where the next page starts, unless this is the last.
        pub next: Option<u32>,
    }

    /// What a command did or found.
    #[derive(Copy, Default)]
    pub struct Outcome {
        /// Pool shares issued, withdrawn or held. From `Enforce`, the vault's shares that it bought.
        pub shares: i128,
        /// The money moved, or those shares' value.
        pub amount: i128,
        /// What the borrower owes afterwards. 0 from an `Enforce` that found the loan covered.
        pub debt: i128,
    }

    /// The event of a debt leaving the pool's books unpaid.
    pub struct WrittenOff {
        pub borrower: u32,
        pub amount: i128,
    }
}

const BORROW_PPM: u32 = 500_000;
const SEIZE_PPM: u32 = 800_000;
const REWARD_PPM: u32 = 20_000;

#[cfg(feature = "serde")]
fn default_ppm<const PPM: u32>() -> u32 {
    PPM
}

impl Default for Terms {
    /// 2% to 20% a year, and nobody may borrow until collateral or credit is named.
    fn default() -> Self {
        let (collateral, credit) = (None, Credit::Accounts(Vec::new()));
        Self { base_rate_ppm: 20_000, slope_ppm: 180_000, collateral, credit, credit_limit: 0 }
    }
}

impl Collateral {
    /// This vault's shares, lent against up to 50%, and seized past 80% at a discount of 2% of the positions.
    pub fn of(vault: u32) -> Self {
        Self { vault, borrow_ppm: BORROW_PPM, seize_ppm: SEIZE_PPM, reward_ppm: REWARD_PPM }
    }
}
