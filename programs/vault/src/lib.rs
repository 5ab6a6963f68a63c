//! A vault. Depositors own shares in its account and cash; its manager can trade, but not withdraw.
//!
//! The library's [`Fund`] prices the shares and holds the manager to the limits. This adds a queue
//! of redemptions, pledges to lenders, and the manager's commands.
//!
//! Each command computes before it acts or reads what other calls write, which keeps that gas early.

#![no_std]

extern crate alloc;

mod ledger;
mod liens;
mod queue;
mod trading;

use borsh::{BorshSerialize, io};
use kestrel_example_messages::vault::{Command, Outcome, Report, Terms};
use kestrel_example_messages::{Input, Load};
use kestrel_program::fund::{Batch, Exit, Fund, holders};
use kestrel_program::{AccountId, Context, act, math::MILLION, read, require, storage::Constant};
use ledger::Ledger;
use trading::Manager;

/// The band of the manager's orders, and whether anyone may send them.
const TRADING: Constant<(u32, bool)> = Constant::new(b't');

kestrel_program::program!(init, call);

/// A call's output, encoded as the one or the other with no tag.
enum Output {
    Outcome(Outcome),
    Report(Report),
}

impl BorshSerialize for Output {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Outcome(outcome) => outcome.serialize(writer),
            Self::Report(report) => report.serialize(writer),
        }
    }
}

fn init(_: &Context, terms: Terms) {
    require(i128::from(terms.band_ppm) < MILLION, "the band must be below 100%");
    TRADING.init(&(terms.band_ppm, terms.anyone_may_trade));
    Fund::found(terms.manager, terms.limits);
}

fn call(context: &Context, Input { command, load }: Input<Command>) -> Output {
    let output = run(context, command, load);
    require(!load.abort, "asked to abort");
    output
}

fn run(context: &Context, command: Command, load: Load) -> Output {
    let sender = context.sender;
    // A rebalance computes from the book, so it does that itself.
    if !matches!(command, Command::Rebalance(_)) {
        load.compute(context.boundary);
    }
    let fund = &mut Fund::open(context);
    Output::Outcome(match command {
        Command::Deposit { amount, min_shares } => {
            let bought = Ledger::change(|ledger| ledger.issue(fund, amount));
            require(bought.shares >= min_shares, "the deposit buys too few shares");
            holders::credit(sender, bought.shares);
            bought
        }
        Command::Redeem { shares, min_amount } => {
            Ledger::change(|it| it.redeem(context, fund, shares, Exit::Whole { min_amount }))
        }
        Command::RedeemInKind { shares, min_amount } => {
            Ledger::change(|it| it.redeem(context, fund, shares, Exit::InKind { min_amount }))
        }
        Command::Balance { account } => ledger::appraise(fund, holders::balance(account)),
        Command::Appraise { shares } => ledger::appraise(fund, shares),
        Command::Report { account } => return Output::Report(report(context, fund, account)),

        Command::Queue { shares } => Ledger::change(|ledger| ledger.enqueue(context, fund, shares)),
        Command::Unqueue { skip } => Ledger::change(|ledger| ledger.unqueue(context, skip)),
        Command::Pass => Ledger::change(|ledger| ledger.pass(context)),
        Command::DepositAndQueue { amount } => {
            Ledger::change(|ledger| ledger.deposit_and_queue(context, fund, amount))
        }
        Command::Serve { take, otherwise_deposit } => {
            let order = take.map(|take| Manager::check(context, fund).take(&take));
            let orders = order.as_slice();
            let plan = order.map(|_| fund.plan(Batch { orders, ..Batch::default() }));
            Ledger::change(|ledger| ledger.serve(context, fund, plan.as_ref(), otherwise_deposit))
        }

        Command::Rebalance(plan) => Manager::check(context, fund).rebalance(&plan, load),
        Command::Trade(orders) => Manager::check(context, fund).trade(&orders),
        Command::Cancel { market } => Manager::check(context, fund).cancel(market),
        Command::Cut => {
            Outcome { lots: Ledger::change(|it| fund.cut(&mut it.fund)), ..Outcome::default() }
        }
        Command::Restock { amount } => {
            Manager::check(context, fund);
            act::pay(context.program, amount);
            Outcome { amount, ..Outcome::default() }
        }

        Command::Pledge { lender, shares } => liens::pledge(context, fund, lender, shares),
        Command::Lien { holder } => ledger::appraise(fund, liens::lien(holder, sender)),
        Command::Release { holder } => liens::release(holder, sender),
        Command::Seize { holder, amount } => {
            liens::foreclose(context, fund, holder, amount, u32::MAX)
        }
        Command::Foreclose { holder, amount, cost_ppm } => {
            liens::foreclose(context, fund, holder, amount, cost_ppm)
        }
    })
}

fn report(context: &Context, fund: &Fund, account: AccountId) -> Report {
    let ((band_ppm, anyone_may_trade), ledger) = (TRADING.get(), Ledger::get());
    Report {
        manager: fund.manager(),
        band_ppm,
        anyone_may_trade,
        limits: fund.limits(),
        loss_used_ppm: fund.loss_used_ppm(&ledger.fund),
        total_shares: ledger.fund.shares(),
        waiting: ledger.queue.waiting(),
        shares: holders::balance(account),
        queued_shares: ledger.queue.shares_of(account),
        locked_until: match holders::locked_until(account) {
            0 => 0,
            until => (until + read::unix_time()).saturating_sub(context.time),
        },
    }
}
