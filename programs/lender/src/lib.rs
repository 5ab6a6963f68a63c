//! A lending pool. Suppliers own shares in its cash and in the loans that it has made.
//!
//! Collateral is only ever judged by an action: the borrower's real margin, or the vault's real
//! share price. Interest comes from the totals at the boundary, so it is the same for every call
//! of a slow block, and nobody's computing waits for an earlier loan.
//!
//! Whoever enters or leaves has every loan valued first, so no loss waits for `Enforce`.

#![no_std]

extern crate alloc;

mod auction;
mod borrowing;
mod collateral;
mod defaults;
mod enforcing;
mod holdings;
mod ladder;
mod lines;
mod listing;
mod pool;
mod stakes;
mod suppliers;
mod upgrades;
mod valuing;

use collateral::Haircut;
use core::cell::Cell;
use kestrel_example_messages::lender::{
    CREDIT_LINES_MAX, Collateral, Command, Credit, Loans, Outcome, SEIZE_MAX_PPM, Terms, WrittenOff,
};
use kestrel_example_messages::{Input, Load};
use kestrel_program::storage::Constant;
use kestrel_program::{Context, reply, require};
use pool::Pool;

const TERMS: Constant<Terms> = Constant::new(kestrel_example_messages::lender::TERMS_TAG);
const UNPRICED: &str = "a loan cannot be valued while a mark is in doubt or the vault is paused";

kestrel_program::program!(init, call);
kestrel_program::schema! {
    init: Terms,
    input: Command,
    suffix: Load,
    output: Outcome,
    output_of("enforceable"): Loans,
    output_of("terms"): Terms,
    event: WrittenOff,
    default: Terms,
}

fn init(context: &Context, mut terms: Terms) {
    if let Some(Collateral { borrow_ppm, seize_ppm, .. }) = terms.collateral {
        let ordered = borrow_ppm <= seize_ppm && seize_ppm <= SEIZE_MAX_PPM;
        require(ordered, "the ratio for seizing must be between that for borrowing and 97%");
    }
    if let Credit::Accounts(accounts) = &mut terms.credit {
        require(accounts.len() <= CREDIT_LINES_MAX, "more than 64 credit lines");
        // A line that is named twice must be valued once.
        let named = core::mem::take(accounts);
        for account in named {
            if !accounts.contains(&account) {
                accounts.push(account);
            }
        }
    }
    require(terms.credit_limit >= 0, "the credit limit is negative");
    TERMS.init(&terms);
    Lender::new(context, terms, Pool::open(context)).meet_vault();
}

fn call(context: &Context, Input { command, load }: Input<Command>) -> Outcome {
    let terms = TERMS.get();
    let pool = Pool::accrue(context, &terms);
    load.compute(pool.index() as u64);
    let may_ask_new_code = upgrades::may_ask_new_code(&command);
    let (lender, sender) =
        (Lender { may_ask_new_code, ..Lender::new(context, terms, pool) }, context.sender);
    let outcome = match command {
        Command::Supply { amount } => lender.supply(amount),
        Command::Withdraw { shares } => lender.withdraw(shares, 0),
        Command::WithdrawAtLeast { shares, min_amount } => lender.withdraw(shares, min_amount),
        Command::Abandon { shares, min_amount } => lender.abandon(shares, min_amount),
        Command::Claim => lender.claim(),
        Command::Balance { account } => lender.balance(account),
        Command::Shares => lender.shares(),
        Command::Borrow { amount } => lender.borrow(&pool.debt(sender), amount),
        Command::Repay => lender.repay(&pool.debt(sender)),
        Command::BorrowOrRepay { amount } => match pool.debt(sender) {
            debt if lender.all_owed(&debt) > 0 => lender.repay(&debt),
            debt => lender.borrow(&debt, amount),
        },
        Command::Release => lender.release(),
        Command::Enforce { borrower } => lender.enforce(borrower, None),
        Command::EnforceAtLeast { borrower, min_shares } => {
            lender.enforce(borrower, Some(min_shares))
        }
        Command::Enforceable { from } => reply(&lender.list(from)),
        Command::Terms => reply(&lender.terms),
    };
    require(!load.abort, "asked to abort");
    outcome
}

/// The program during one call.
struct Lender<'a> {
    context: &'a Context,
    terms: Terms,
    pool: Pool,
    /// Found once. With none found, the vault is asked for no price.
    haircut: Cell<Option<Option<Haircut>>>,
    may_ask_new_code: bool,
}

impl<'a> Lender<'a> {
    fn new(context: &'a Context, terms: Terms, pool: Pool) -> Self {
        Self { context, terms, pool, haircut: Cell::new(None), may_ask_new_code: false }
    }
}
