//! The standard requests to a fund, as calls. See `docs/programs/examples.md`.

use crate::{AccountId, Atoms, Call, Gas, Grant, Query, Receipt, Revert, Target};
pub use kestrel_abi::fund::{CHARTER_TAG, Moved, Standing};
use kestrel_abi::fund::{MAGIC, Request, kind};
use serde::{Deserialize, Serialize};

/// How many of an account's holdings a list gives the values of. Each takes a dry run.
const VALUED_MAX: usize = 64;

/// What any fund can be asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum FundRequest {
    /// How the fund and the sender's holding stand. See [`standing_in`].
    Standing,
    /// Buys shares. Like all that follow, it gives a [`Moved`].
    Deposit(Atoms),
    /// Redeems shares of this value, or all that are neither pledged nor queued.
    Withdraw(Option<Atoms>),
    /// Mints the fees that are due.
    CollectFees,
    /// Does that, and then sets the rates. Only the manager may.
    LowerFees { management_ppm: u32, performance_ppm: u32 },
}

/// An account's shares in some of the venue's funds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldingsPage {
    /// By fund.
    pub shares: Vec<Held>,
    /// The first program that was not looked at.
    pub next: Option<AccountId>,
}

/// An account's shares in one fund, as that program's storage has them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    /// The program.
    pub fund: AccountId,
    /// With those that are pledged or queued.
    pub shares: i128,
    /// Whether the account is known to have called or deployed it.
    pub is_chosen: bool,
}

impl Held {
    /// Why a list gives no value for it at this place, if it gives none.
    pub fn why_unvalued(&self, place: usize) -> Option<&'static str> {
        match self.is_chosen {
            true => (place >= VALUED_MAX).then_some("only the first 64 holdings are valued"),
            false => Some("the venue has no record that this account has called that program"),
        }
    }
}

/// Why a program told no [`Standing`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum NoStanding {
    #[error("the operator has paused the program")]
    Paused,
    #[error("that program does not answer a fund's standard requests")]
    NotAFund,
}

impl FundRequest {
    /// The call, with the grant and the gas that it needs.
    pub fn call(self, fund: AccountId) -> Call {
        let of = |kind, Atoms(amount)| Request { magic: MAGIC, kind, amount, ..Request::default() };
        let request = match self {
            Self::Standing => of(kind::STANDING, Atoms::ZERO),
            Self::Deposit(amount) => of(kind::DEPOSIT, amount),
            Self::Withdraw(Some(amount)) => of(kind::WITHDRAW, amount),
            Self::Withdraw(None) => of(kind::WITHDRAW_ALL, Atoms::ZERO),
            Self::CollectFees => of(kind::COLLECT_FEES, Atoms::ZERO),
            Self::LowerFees { management_ppm, performance_ppm } => {
                Request { management_ppm, performance_ppm, ..of(kind::LOWER_FEES, Atoms::ZERO) }
            }
        };
        let (gas, late_gas) = match self {
            // It may meet thousands of orders.
            Self::Withdraw(_) => (10_000_000, 10_000_000),
            // Its escrow cannot be deposited, and comes back. So that leaves enough for a withdrawal's.
            Self::Deposit(_) => (20_000_000, 10_000_000),
            _ => (500_000, 500_000),
        };
        let spend = if let Self::Deposit(amount) = self { amount } else { Atoms::ZERO };
        Call {
            target: Target::Program(fund),
            input: request.bytes().to_vec().into(),
            gas_limit: Gas(gas),
            late_gas_limit: Gas(late_gas),
            grant: Grant { spend, trade: false },
        }
    }
}

/// The dry run in which a fund tells a holder how it stands.
pub fn standing_query(fund: AccountId, holder: AccountId) -> Query {
    Query::DryRun { sender: holder, call: FundRequest::Standing.call(fund) }
}

/// What that dry run found.
pub fn standing_in(receipt: &Receipt) -> Result<Standing, NoStanding> {
    match &receipt.outcome {
        Ok(output) => Standing::read(output).ok_or(NoStanding::NotAFund),
        Err(Revert::Paused) => Err(NoStanding::Paused),
        Err(_) => Err(NoStanding::NotAFund),
    }
}
