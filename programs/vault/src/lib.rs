//! A vault. Depositors own shares in its account and cash; its manager can trade, but not withdraw.
//!
//! Money leaves only for shares, and shares are always priced on the real account, by an action.
//! Each command computes before it acts or reads what other calls write, which keeps that gas early.

#![no_std]

extern crate alloc;

mod ledger;
mod trading;

use kestrel_example_messages::vault::{Command, Outcome, Served, Take, Terms};
use kestrel_example_messages::{Input, Load};
use kestrel_program::{Atoms, Context, act, emit, math::MILLION, require, storage::Constant};
use ledger::{Totals, with_totals};
use trading::{Manager, traded};

const TERMS: Constant<Terms> = Constant::new(b't');

kestrel_program::program!(init, call);

fn init(_: &Context, terms: Terms) {
    require(i128::from(terms.band_ppm) < MILLION, "the band must be below 100%");
    TERMS.init(&terms);
}

fn call(context: &Context, Input { command, load }: Input<Command>) -> Outcome {
    let outcome = run(context, command, load);
    require(!load.abort, "asked to abort");
    outcome
}

fn run(context: &Context, command: Command, load: Load) -> Outcome {
    let sender = context.sender;
    // A rebalance computes from the book, so it does that itself.
    if !matches!(command, Command::Rebalance(_)) {
        load.compute(context.boundary);
    }
    match command {
        Command::Deposit { amount, min_shares } => {
            let bought = with_totals(|totals| totals.issue(context, amount));
            require(bought.shares >= min_shares, "the deposit buys too few shares");
            ledger::credit(sender, bought.shares);
            bought
        }
        Command::Redeem { shares, min_amount } => {
            ledger::debit(sender, shares);
            let paid = with_totals(|totals| totals.redeem(context, sender, shares));
            require(paid.amount >= min_amount, "the shares are worth too little");
            paid
        }
        Command::Balance { account } => ledger::appraise(context, ledger::balance(account)),
        Command::Queue { shares } => {
            ledger::debit(sender, shares);
            with_totals(|totals| {
                totals.enqueue(sender, shares);
                Outcome { shares, ..Outcome::default() }
            })
        }
        Command::DepositAndQueue { amount } => {
            with_totals(|totals| deposit_and_queue(context, totals, amount))
        }
        Command::Serve { take, otherwise_deposit } => serve(context, take, otherwise_deposit),
        Command::Rebalance(plan) => Manager::check(context).rebalance(&plan, load),
        Command::Trade(orders) => Manager::check(context).trade(&orders),
        Command::Cancel { market } => Manager::check(context).cancel(market),
        Command::Restock { amount } => {
            Manager::check(context);
            act::pay(context.program, amount);
            Outcome { amount, ..Outcome::default() }
        }
        Command::Pledge { lender, shares } => ledger::pledge(sender, lender, shares),
        Command::Lien { holder } => ledger::appraise(context, ledger::lien(holder, sender)),
        Command::Release { holder } => ledger::release(holder, sender),
        Command::Seize { holder, amount } => ledger::seize(context, holder, amount),
    }
}

fn deposit_and_queue(context: &Context, totals: &mut Totals, amount: Atoms) -> Outcome {
    let bought = totals.issue(context, amount);
    totals.enqueue(context.sender, bought.shares);
    bought
}

fn serve(context: &Context, take: Option<Take>, otherwise_deposit: Atoms) -> Outcome {
    let order = take.map(|take| Manager::check(context).take(&take));
    with_totals(|totals| {
        let Some((holder, shares)) = totals.dequeue() else {
            require(otherwise_deposit != 0, "no redemption is queued");
            return deposit_and_queue(context, totals, otherwise_deposit);
        };
        let lots = order.map_or(0, |order| traded(&act::orders(context.program, &[order]).fills));
        emit(&Served { holder });
        Outcome { lots, ..totals.redeem(context, holder, shares) }
    })
}
