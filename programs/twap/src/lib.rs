//! Buys or sells evenly over time, in its users' own accounts and with no keeper.
//!
//! All of a job's wake-ups are scheduled when it starts. Were each to schedule the next, one that ran
//! out of gas would end the job.
#![no_std]

mod job;
mod refunds;

use job::Job;
use kestrel_example_messages::twap::{Command, Progress, SLICE_GAS, SLICES_MAX};
use kestrel_program::order::{self, Side};
use kestrel_program::schedule::{self, GasLimits};
use kestrel_program::{
    AccountId, Atoms, Context, Ticks, act, require, require_owner, storage::Map,
};

const JOBS: Map<AccountId, Job> = Map::new(b'j');
const GAS: GasLimits = GasLimits { all: SLICE_GAS[0], late: SLICE_GAS[1] };

/// It is the order's `oid`, so each slice needs its own, which JavaScript reads exactly. These lie just below those
/// that the venue gives to wallets' orders. An account has at most one slice in each second.
fn client_id(context: &Context) -> u64 {
    3 << 50
        | u64::from((context.time / 1_000) as u32) << 18
        | u64::from(context.program % (1 << 18))
}

fn name(account: AccountId, slice: u32) -> u64 {
    u64::from(account) << 32 | u64::from(slice)
}

kestrel_program::program!(init, call);
kestrel_program::schema! { input: Command, output: Progress }

fn init(_: &Context, (): ()) {}

fn call(context: &Context, command: Command) -> Progress {
    let job_of = |account| JOBS.get(&account).unwrap_or_default();
    match command {
        Command::Start { market, lots, slices, interval_ms, limit } => {
            require(!job_of(context.sender).is_running(), "stop the job that is running first");
            let (from, progress) = (context.time, Progress { lots, done: 0 });
            let fresh = Job { scheduled: slices, is_open: true, ..Job::default() };
            start(context, &Job { market, limit, from, interval_ms, slices, progress, ..fresh })
        }
        Command::Stop => stop(context, &job_of(context.sender)),
        Command::Report => job_of(context.sender).progress,
        Command::Slice { account, from, number } => {
            require(context.sender == context.program, "only a wake-up may send a slice");
            let job = Some(job_of(account)).filter(|it| it.is_open && it.from == from);
            let fills = job.and_then(|job| slice(context, account, job, number));
            refunds::count_slice(context, account, fills);
            Progress::default()
        }
        Command::Refund { account } => {
            require(context.sender == context.program, "only a wake-up may send a refund");
            finish(context, account, job_of(account));
            Progress::default()
        }
    }
}

fn start(context: &Context, job: &Job) -> Progress {
    require_owner();
    require((1..=SLICES_MAX).contains(&job.slices), "a job has 1 to 250 slices");
    require(job.interval_ms >= 1_000, "slices must be at least a second apart");
    require(job.progress.lots != 0, "there is nothing to trade");
    let account = context.sender;
    JOBS.set(&account, job);
    require(
        act::try_orders_granted(account, &[]).is_ok(),
        "give this program a lasting grant first",
    );
    let cost = GAS.escrow() * Atoms::from(job.slices) + refunds::DEPOSIT;
    let margin = refunds::margin(context);
    act::take(account, cost);
    act::pay(context.program, cost);
    (0..job.slices).for_each(|number| schedule_slice(account, job, number, job.time_of(number)));
    refunds::schedule(account, job.time_of(job.slices - 1) + 1_000);
    // This includes the escrow of any wake-ups of an earlier job that were replaced.
    refunds::credit(account, refunds::margin(context) - margin);
    job.progress
}

fn schedule_slice(account: AccountId, job: &Job, number: u32, at: u64) {
    schedule::wake(
        name(account, number),
        at,
        &Command::Slice { account, from: job.from, number },
        GAS,
    );
}

/// Follows a job's last slice. What its slices did not use pays for those that make up for missed ones.
fn finish(context: &Context, account: AccountId, mut job: Job) {
    // A job that has begun since has a refund of its own, which must not be replaced.
    if job.is_open && context.time <= job.time_of(job.slices - 1) {
        return;
    }
    let Some(unused) = refunds::take_owed(context, account) else { return };
    let cost = GAS.escrow() + refunds::DEPOSIT;
    if job.is_running() && unused >= cost {
        let at = job.time_of(job.free_interval).max(context.time + 1_000);
        schedule_slice(account, &job, job.scheduled, at);
        refunds::schedule(account, at + 1_000);
        refunds::credit(account, unused - cost + refunds::DEPOSIT / 2);
        (job.scheduled, job.missed) = (job.scheduled + 1, job.missed.saturating_sub(1));
    } else {
        refunds::give_back(context, account, unused);
        job.is_open = false;
    }
    if job.slices > 0 {
        JOBS.set(&account, &job);
    }
}

fn stop(context: &Context, job: &Job) -> Progress {
    JOBS.remove(&context.sender);
    let unsent = job.due(context.time)..job.slices;
    let refund = GAS.escrow() * unsent.len() as Atoms;
    unsent.for_each(|slice| schedule::cancel(name(context.sender, slice)));
    if refund > 0 {
        refunds::give_back(context, context.sender, refund);
        refunds::hasten(context, context.sender);
    }
    job.progress
}

/// Gives the number of its fills, if it sent an order.
fn slice(context: &Context, account: AccountId, mut job: Job, number: u32) -> Option<usize> {
    let (lots, size) = (job.progress.lots, job.begin_slice(number, context.time));
    let mut fills = None;
    if size > 0 {
        let (side, any_price) = if lots > 0 { (Side::Buy, Ticks::MAX) } else { (Side::Sell, 1) };
        let order = order::immediate(
            client_id(context),
            job.market,
            side,
            size,
            job.limit.unwrap_or(any_price),
        );
        let traded = act::try_orders_granted(account, &[order]).unwrap_or_default();
        job.note_fills(traded.fills.len() as u64, traded.fills.iter().map(|fill| fill.lots).sum());
        fills = Some(traded.fills.len());
    }
    JOBS.set(&account, &job);
    fills
}
