//! Buys or sells evenly over time, in its users' own accounts and with no keeper.
//!
//! All of a job's wake-ups are scheduled when it starts. Were each to schedule the next, one that ran
//! out of gas would end the job.
#![no_std]

mod refunds;

use borsh::{BorshDeserialize, BorshSerialize};
use kestrel_example_messages::twap::{Command, Progress, SLICE_GAS, SLICES_MAX};
use kestrel_program::order::{self, Side};
use kestrel_program::schedule::{self, GasLimits};
use kestrel_program::{
    AccountId, Atoms, Context, MarketId, Ticks, act, require, require_owner, storage::Map,
};

const JOBS: Map<AccountId, Job> = Map::new(b'j');
const GAS: GasLimits = GasLimits { all: SLICE_GAS[0], late: SLICE_GAS[1] };
/// A slice makes up for earlier ones that did not fill, up to so many times its own size.
const CATCH_UP: u64 = 3;
/// It must differ from those of the account's live orders.
const CLIENT_ID: u64 = u64::MAX - 7;

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Job {
    market: MarketId,
    limit: Option<Ticks>,
    from: u64,
    interval_ms: u64,
    slices: u32,
    progress: Progress,
}

impl Job {
    /// How many of its slices are due by this time.
    fn due(&self, time: u64) -> u32 {
        ((time - self.from) / self.interval_ms.max(1) + 1).min(self.slices.into()) as u32
    }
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
            let old = job_of(context.sender);
            require(old.due(context.time) == old.slices, "stop the job that is running first");
            let progress = Progress { lots, done: 0 };
            start(
                context,
                &Job { market, limit, from: context.time, interval_ms, slices, progress },
            )
        }
        Command::Stop => stop(context, &job_of(context.sender)),
        Command::Report => job_of(context.sender).progress,
        Command::Slice { account } => {
            require(context.sender == context.program, "only a wake-up may send a slice");
            slice(context, account, job_of(account))
        }
        Command::Refund { account } => {
            require(context.sender == context.program, "only a wake-up may send a refund");
            let job = job_of(account);
            // A job that has begun since has a refund of its own, which must not be replaced.
            if job.due(context.time) == job.slices {
                refunds::pay(context, account);
            }
            job.progress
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
    let time_of = |slice| job.from + u64::from(slice) * job.interval_ms;
    for slice in 0..job.slices {
        schedule::wake(name(account, slice), time_of(slice), &Command::Slice { account }, GAS);
    }
    refunds::schedule(account, time_of(job.slices - 1) + 1_000);
    // This includes the escrow of any wake-ups of an earlier job that were replaced.
    refunds::credit(account, refunds::margin(context) - margin);
    job.progress
}

fn stop(context: &Context, job: &Job) -> Progress {
    JOBS.remove(&context.sender);
    let unsent = job.due(context.time)..job.slices;
    let refund = GAS.escrow() * unsent.len() as Atoms;
    unsent.for_each(|slice| schedule::cancel(name(context.sender, slice)));
    if refund > 0 {
        refunds::give_back(context, context.sender, refund);
        refunds::schedule(context.sender, context.time);
    }
    job.progress
}

/// It goes by the time, so a wake-up that comes late, or is left from an earlier job, rushes nothing.
fn slice(context: &Context, account: AccountId, mut job: Job) -> Progress {
    let (Progress { lots, done }, slices) = (job.progress, u64::from(job.slices).max(1));
    let due = lots.unsigned_abs() * u64::from(job.due(context.time)) / slices;
    let size = (due - done.unsigned_abs()).min(CATCH_UP * lots.unsigned_abs().div_ceil(slices));
    let mut fills = None;
    if size > 0 {
        let (side, any_price) = if lots > 0 { (Side::Buy, Ticks::MAX) } else { (Side::Sell, 1) };
        let order =
            order::immediate(CLIENT_ID, job.market, side, size, job.limit.unwrap_or(any_price));
        let traded = act::try_orders_granted(account, &[order]).unwrap_or_default();
        job.progress.done += traded.fills.iter().map(|fill| fill.lots).sum::<i64>();
        fills = Some(traded.fills.len());
        JOBS.set(&account, &job);
    }
    refunds::count_slice(context, account, fills);
    job.progress
}
