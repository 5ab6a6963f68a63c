//! A lending pool. Suppliers own shares in its cash and in the loans that it has made.
//!
//! Collateral is only ever judged by an action: the borrower's real margin, or the vault's real
//! share price. Interest comes from the totals at the boundary, so it is the same for every call
//! of a slow block, and nobody's computing waits for an earlier loan.

#![no_std]

mod pool;

use kestrel_example_messages::lender::{Collateral, Command, Credit, Outcome, Terms};
use kestrel_example_messages::{Input, vault};
use kestrel_program::math::{MILLION, Round, mul_div, ppm};
use kestrel_program::storage::Constant;
use kestrel_program::{AccountId, Atoms, Context, Grant, abort, act, require};
use pool::Pool;

const TERMS: Constant<Terms> = Constant::new(b't');
const CREDIT_LINES_MAX: usize = 64;

kestrel_program::program!(init, call);

fn init(context: &Context, terms: Terms) {
    if let Some(Collateral { borrow_ppm, seize_ppm, .. }) = terms.collateral {
        let ordered = borrow_ppm <= seize_ppm && i128::from(seize_ppm) <= MILLION;
        require(ordered, "the ratio for seizing must be between that for borrowing and 100%");
    }
    if let Credit::Accounts(accounts) = &terms.credit {
        require(accounts.len() <= CREDIT_LINES_MAX, "more than 64 credit lines");
    }
    require(terms.credit_limit >= 0, "the credit limit is negative");
    TERMS.init(&terms);
    Pool::open(context);
}

fn call(context: &Context, Input { command, load }: Input<Command>) -> Outcome {
    let terms = TERMS.get();
    let pool = Pool::accrue(context, &terms);
    load.compute(pool.index() as u64);
    let lender = Lender { context, terms, pool };
    let outcome = match command {
        Command::Supply { amount } => pool.supply(context.sender, amount),
        Command::Withdraw { shares } => pool.withdraw(context.sender, shares),
        Command::Borrow { amount } => lender.borrow(pool.debt(context.sender), amount),
        Command::Repay => lender.repay(pool.debt(context.sender)),
        Command::BorrowOrRepay { amount } => match pool.debt(context.sender) {
            debt if debt.owed > 0 => lender.repay(debt),
            debt => lender.borrow(debt, amount),
        },
        Command::Release => lender.release(),
        Command::Enforce { borrower } => lender.enforce(borrower),
        Command::Balance { account } => pool.balance(account),
    };
    require(!load.abort, "asked to abort");
    outcome
}

struct Lender<'a> {
    context: &'a Context,
    terms: Terms,
    pool: Pool,
}

impl Lender<'_> {
    fn borrow(&self, debt: pool::Debt, amount: Atoms) -> Outcome {
        require(amount > 0, "a loan must be positive");
        let borrower = self.context.sender;
        let secured = self.terms.collateral.as_ref().map_or(0, |collateral| {
            ppm(pledged_value(collateral, borrower), collateral.borrow_ppm, Round::Down)
        });
        let unsecured = (debt.owed + amount - secured).max(0);
        require(unsecured <= self.credit_limit(borrower), "not enough collateral or credit");
        // Earlier loans sit in the same margin, and must not count as cover for this one.
        let cover = if unsecured > 0 { unsecured + debt.owed } else { 0 };
        self.pool.lend(debt, amount, || {
            act::require_margin(borrower, cover);
            act::pay(borrower, amount);
        })
    }

    fn repay(&self, debt: pool::Debt) -> Outcome {
        let amount = debt.owed.min(self.context.spend);
        require(amount > 0, "nothing is owed, or the call grants nothing");
        self.pool.recover(debt, amount, 0, || act::take(self.context.sender, amount))
    }

    fn release(&self) -> Outcome {
        let holder = self.context.sender;
        require(self.pool.debt(holder).owed == 0, "repay the debt first");
        ask_vault(self.collateral(), vault::Command::Release { holder });
        Outcome::default()
    }

    fn enforce(&self, borrower: AccountId) -> Outcome {
        let (collateral, debt) = (self.collateral(), self.pool.debt(borrower));
        let credit = self.credit_limit(borrower);
        let cover = ppm(pledged_value(collateral, borrower), collateral.seize_ppm, Round::Up);
        require(debt.owed > cover + credit, "the loan is covered");

        let wanted = debt.owed + ppm(debt.owed, collateral.reward_ppm, Round::Up);
        let seized =
            ask_vault(collateral, vault::Command::Seize { holder: borrower, amount: wanted })
                .amount;
        let with_reward = MILLION + i128::from(collateral.reward_ppm);
        let recovered = mul_div(seized, MILLION, with_reward, Round::Down).min(debt.owed);
        // Suppliers bear a loss at once, so that none can leave ahead of it at the old price.
        let loss = (debt.owed - recovered - credit).max(0);
        self.pool.recover(debt, recovered, loss, || {
            act::take(self.context.program, seized);
            act::pay(self.context.sender, seized - recovered);
        })
    }

    fn collateral(&self) -> &Collateral {
        self.terms.collateral.as_ref().unwrap_or_else(|| abort("this pool takes no collateral"))
    }

    fn credit_limit(&self, account: AccountId) -> Atoms {
        match &self.terms.credit {
            Credit::Accounts(accounts) if !accounts.contains(&account) => 0,
            _ => self.terms.credit_limit,
        }
    }
}

fn pledged_value(collateral: &Collateral, holder: AccountId) -> Atoms {
    ask_vault(collateral, vault::Command::Lien { holder }).amount
}

fn ask_vault(collateral: &Collateral, command: vault::Command) -> vault::Outcome {
    kestrel_program::call(collateral.vault, &Input::from(command), Grant::default())
}
