//! A vault. Depositors own shares in its account and cash; its manager can trade, but not withdraw.
//!
//! The library's [`Fund`] prices the shares and holds the manager to the limits. This adds a queue
//! of redemptions, pledges to lenders, and the manager's commands.
//!
//! Each command computes first, which keeps that gas early, and the usual ones end in a script.

#![no_std]

extern crate alloc;

mod ledger;
mod liens;
mod queue;
mod trading;

use kestrel_example_messages::vault::{self, Command, LIEN_VERSION, Report, Terms};
use kestrel_example_messages::{Input, Load};
use kestrel_program::fund::{Batch, Exit, Fund, Moved, Request, holders};
use kestrel_program::script::{self, Values};
use kestrel_program::{AccountId, Context, abort, act, math::MILLION, require, storage::Constant};
use ledger::{LEDGER, Outcome};
use trading::Manager;

/// The band of the manager's orders, and whether anyone may send them.
const TRADING: Constant<(u32, bool)> = Constant::new(b't');

kestrel_program::program!(init, call, migrate; fund = answer);
kestrel_program::schema! {
    init: Terms,
    input: Command,
    suffix: Load,
    output: vault::Outcome,
    output_of("report"): Report,
    event: vault::Served,
    default: vault::Limits,
    default: vault::Fees,
    default_of("skip"): u64,
}

/// Storage is as every vault that can be upgraded has left it.
fn migrate(_: &Context, (): ()) {}

fn init(_: &Context, terms: Terms) {
    require(i128::from(terms.band_ppm) < MILLION, "the band must be below 100%");
    TRADING.init(&(terms.band_ppm, terms.anyone_may_trade));
    let found =
        if terms.anyone_may_trade { Fund::found_for_load_tests } else { Fund::found_with_fees };
    found(terms.manager, terms.limits, terms.fees);
}

fn open(context: &Context) -> Fund<'_> {
    Fund::open_without_loans(context)
}

/// The standard requests, of which a withdrawal must mind the queue.
fn answer(context: &Context, request: Request) -> ! {
    let fund = &open(context);
    match request {
        Request::Withdraw(amount) => script::finish(|| {
            let Outcome { shares, amount, .. } = LEDGER.update(|it| {
                let shares = fund.shares_to_withdraw(&mut it.fund, amount);
                it.redeem(context, fund, shares, Exit::Whole { min_amount: 0 })
            });
            Moved { shares, amount }
        }),
        _ => fund.answer(request, &LEDGER),
    }
}

/// Every command but `Report` ends the call itself.
fn call(context: &Context, Input { command, load }: Input<Command>) -> Report {
    // A rebalance computes from the book, so it does that itself.
    if !matches!(command, Command::Rebalance(_)) {
        load.compute(context.boundary);
    }
    let fund = &open(context);
    match command {
        Command::Report { account } => {
            require(!load.abort, ASKED_TO_ABORT);
            act::require_sender_sees(context, account);
            report(fund, account)
        }
        Command::Recover { .. } => {
            abort("only a vault of 0.4.0 has `recover`: use `foreclose` or `transfer`")
        }
        Command::Collect => {
            abort("only a vault of 0.4.0 has `collect`: this one pays nobody ahead")
        }
        Command::Rebalance(plan) => Manager::check(context, fund).rebalance(&plan, load),
        Command::Trade(orders) => Manager::check(context, fund).trade(&orders, load),
        Command::Quote { market, bids, asks } => {
            Manager::check(context, fund).quote(market, &bids, &asks, load)
        }
        Command::Cancel { market } => Manager::check(context, fund).cancel(market, load),
        Command::Serve { take, otherwise_deposit } => {
            let order = take.map(|take| Manager::check(context, fund).take(&take));
            let orders = order.as_slice();
            let plan = order.map(|_| fund.plan(Batch { orders, ..Batch::default() }));
            finish(load, &|| {
                LEDGER.update(|it| it.serve(context, fund, plan.as_ref(), otherwise_deposit))
            })
        }
        Command::Deposit { amount, min_shares } => finish(load, &|| {
            let bought = LEDGER.update(|ledger| ledger.issue(fund, amount));
            script::require(bought.shares.at_least(min_shares), "the deposit buys too few shares");
            holders::credit(context.sender, bought.shares);
            bought
        }),
        Command::DepositAndQueue { amount } => {
            finish(load, &|| LEDGER.update(|it| it.deposit_and_queue(context, fund, amount)))
        }
        Command::Redeem { shares, min_amount } | Command::RedeemInKind { shares, min_amount } => {
            let exit = match command {
                Command::Redeem { .. } => Exit::Whole { min_amount },
                _ => Exit::InKind { min_amount },
            };
            finish(load, &|| LEDGER.update(|it| it.redeem(context, fund, shares.into(), exit)))
        }
        Command::Queue { shares } => {
            finish(load, &|| LEDGER.update(|it| it.enqueue(context, fund, shares)))
        }
        Command::Balance { account } => {
            act::require_sender_sees(context, account);
            finish(load, &|| ledger::appraise(fund, holders::balance(account)))
        }
        Command::Appraise { shares } => finish(load, &|| ledger::appraise(fund, shares.into())),
        Command::Assets => finish(load, &|| Outcome { amount: fund.assets(), ..Outcome::ZERO }),
        Command::Lien { holder } => {
            let shares = liens::lien(holder, context.sender);
            finish(load, &|| Outcome {
                lots: LIEN_VERSION.into(),
                ..ledger::appraise(fund, shares.into())
            })
        }
        plain => {
            let outcome = run_plainly(context, fund, &plain);
            require(!load.abort, ASKED_TO_ABORT);
            script::leave(outcome)
        }
    }
}

const ASKED_TO_ABORT: &str = "asked to abort";

fn finish(load: Load, ending: &dyn Fn() -> Outcome) -> ! {
    script::finish(|| {
        let outcome = ending();
        script::require((!load.abort).into(), ASKED_TO_ABORT);
        outcome
    })
}

/// The commands that loop, need no reply, or are too seldom sent to be worth a script.
fn run_plainly(context: &Context, fund: &Fund, command: &Command) -> Outcome {
    match *command {
        Command::Unqueue { skip } => LEDGER.update(|ledger| ledger.unqueue(context, fund, skip)),
        Command::Pass => LEDGER.update(|ledger| ledger.pass(context)),
        Command::Cut => {
            Outcome { lots: LEDGER.update(|it| fund.cut(&mut it.fund)), ..Outcome::ZERO }
        }
        Command::Restock { amount } => {
            Manager::check(context, fund);
            act::pay(context.program, amount);
            Outcome { amount: amount.into(), ..Outcome::ZERO }
        }
        Command::Pledge { lender, shares } => liens::pledge(context, fund, lender, shares),
        Command::Secure { holder, value } => liens::secure(context, fund, holder, value),
        Command::Release { holder } => liens::release(fund, holder, context.sender),
        Command::Transfer { holder, to, shares } => {
            liens::transfer(context, fund, holder, to, shares)
        }
        Command::Seize { holder, amount } => {
            liens::foreclose(context, fund, holder, amount, u32::MAX)
        }
        Command::Foreclose { holder, amount, cost_ppm } => {
            liens::foreclose(context, fund, holder, amount, cost_ppm)
        }
        _ => unreachable!(),
    }
}

fn report(fund: &Fund, account: AccountId) -> Report {
    let ((band_ppm, anyone_may_trade), ledger) = (TRADING.get(), LEDGER.get());
    Report {
        manager: fund.manager(),
        band_ppm,
        anyone_may_trade,
        limits: fund.limits(),
        loss_used_ppm: fund.loss_used_ppm(&ledger.fund).get() as u64,
        total_shares: ledger.fund.shares().get(),
        waiting: ledger.queue.waiting.get() as u32,
        shares: holders::balance(account).get(),
        queued_shares: ledger.queue.shares_of(account),
        locked_until: fund.locked_until_unix(account),
    }
}
