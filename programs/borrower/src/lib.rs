//! A fund for tests, which calls a lender as a new author would, and does nothing else about its loans.

#![no_std]

extern crate alloc;

use alloc::string::ToString;
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use kestrel_example_messages::{Input, lender};
use kestrel_program::fund::{Batch, Fees, Fund, Limits, Request, State};
use kestrel_program::order::{self, Side};
use kestrel_program::script::{Cell, finish};
use kestrel_program::shares::SharePrice;
use kestrel_program::{AccountId, Atoms, Context, Grant, Lots, read, reply};

const STATE: Cell<State> = Cell::new(b't');

#[derive(BorshSerialize, BorshDeserialize, BorshSchema)]
enum Job {
    /// Calls a lender, and returns what the fund is worth afterwards.
    Ask { lender: AccountId, command: lender::Command, spend: Atoms },
    /// Buys at the mark of market 0, and returns the lots.
    Buy { lots: Lots },
    /// Returns what the account is worth to a program that prices its shares without `Fund`.
    Assets,
}

kestrel_program::program!(init, call, migrate; fund = answer);
kestrel_program::schema! { input: Job, output: i128 }

fn init(context: &Context, (): ()) {
    let fees = Fees { management_ppm: 0, performance_ppm: 100_000 };
    Fund::found_with_fees(context.sender, Limits { lock_up_ms: 0, ..Limits::default() }, fees);
}

fn migrate(_: &Context, (): ()) {}

fn answer(context: &Context, request: Request) -> ! {
    Fund::open(context).answer(request, &STATE)
}

fn call(context: &Context, job: Job) {
    match job {
        Job::Ask { lender, command, spend } => {
            let (fund, grant) = (Fund::open(context), Grant { spend, trade: false });
            let _: lender::Outcome = kestrel_program::call(lender, &Input::from(command), grant);
            finish(|| fund.price(&STATE.get()).assets())
        }
        Job::Buy { lots } => {
            let fund = Fund::open(context);
            let orders = &[order::immediate(1, 0, Side::Buy, lots, read::market(0).mark)];
            let plan = fund.plan(Batch { orders, ..Batch::default() });
            finish(|| STATE.update(|state| fund.trade(state, &plan)).traded.net())
        }
        Job::Assets => reply(&SharePrice::current(context, 0).assets()),
    }
}
