//! A scenario's own traffic through one state machine, with no log, network or clients.
//!
//! It tells what each second costs each of a replica's threads, in CPU time. Unless the seal is
//! replayed, every call settles, so the same scenario always does the same work and ends with the same hash.

mod clocks;
mod costs;
mod paths;
mod replay;
mod setup;
#[cfg(test)]
mod tests;
mod traffic;
mod waits;

use crate::scenario::Scenario;
use crate::workload::Workload;
use anyhow::{Result, anyhow};
use clocks::Clocks;
use costs::{Costs, Stage};
use kestrel_machine::{Allowance, BoundaryJob, Machine, Output, Requests, Trial, Workers};
use kestrel_types::*;
use kestrel_workers::path;
use replay::Replay;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::Scope;
use traffic::{Piece, Traffic};

/// Runs a load scenario on the state machine alone, and tells what each second costs.
#[derive(clap::Parser)]
pub struct Args {
    /// The scenario, such as scenarios/panic.toml. Its faults are left out.
    scenario: PathBuf,
    /// Stop after so many seconds.
    #[arg(long)]
    seconds: Option<usize>,
    /// Leave the calls out.
    #[arg(long)]
    no_calls: bool,
    /// The rules to run under.
    #[arg(long, default_value_t = Rules::NEWEST.0)]
    rules: u32,
    /// The engine's threads.
    #[arg(long, default_value = "1")]
    threads: NonZeroUsize,
    /// Send orders as wallets' signed actions, each order with a tag.
    #[arg(long)]
    signed: bool,
    /// Make every second sender a sub-account of the one before it.
    #[arg(long)]
    sub_accounts: bool,
    /// Planning threads.
    #[arg(long, default_value_t = 3)]
    planners: usize,
    /// Loop iterations in a microsecond of a call's computing. Few, as planning is not the point.
    #[arg(long, default_value_t = 10.0)]
    spins_per_us: f64,
    /// Also count each second's events by kind.
    #[arg(long)]
    events: bool,
    /// Also give each block's critical path by stage.
    #[arg(long)]
    path: bool,
    /// Let the seal's policy decide which calls settle, on a machine that is so many times slower.
    #[arg(long, value_name = "SLOWDOWN")]
    replay_seal: Option<f64>,
}

/// Prints a line for each second, and last a summary.
pub fn run(args: &Args) -> Result<()> {
    let is_usable = |slowdown| (0.001..=1_000.0).contains(&slowdown);
    anyhow::ensure!(args.replay_seal.is_none_or(is_usable), "a slowdown is from 0.001 to 1000");
    let (costs, hash) = measure(Scenario::load(&args.scenario)?, args)?;
    if args.path && !costs.paths.is_empty() {
        paths::print(&costs.paths);
    }
    match &costs.replay {
        Some(outcome) => outcome.print(),
        None => costs.print(hash),
    }
    Ok(())
}

fn measure(scenario: Scenario, args: &Args) -> Result<(Costs, StateHash)> {
    let workload = Workload::new(scenario);
    let seconds = args.seconds.unwrap_or(workload.scenario.duration_s() as usize);
    let (mut machine, clocks) = (Machine::new(), Clocks::default());
    let of_pool = clocks.clone();
    let workers = &Workers::pool(args.threads, move || of_pool.add_own())?;
    machine.set_workers(workers.clone());
    let traffic = Traffic::set_up(&mut machine, &workload, args)?;
    println!("set up, with {} MB of state", machine.state_bytes() / 1_000_000);
    let (staged_before, filings_before) = (machine.staged_ops(), machine.early_filings());
    let mut all_costs = Costs::new(seconds, traffic.programs.lenders().collect(), clocks.clone());
    let costs = &all_costs;
    let (pieces, incoming) = sync_channel(16);
    let (outputs, to_encode) = sync_channel(256);
    let (jobs, to_hash) = sync_channel::<(usize, BoundaryJob)>(2);
    let (hash, (paths, replay)) = std::thread::scope(|scope| {
        scope.spawn(move || traffic.offer(seconds, !args.no_calls, costs, workers, &pieces));
        scope.spawn(move || encode(to_encode, costs, workers, args));
        let hasher = scope.spawn(move || {
            let run =
                |(second, job): (_, BoundaryJob)| costs.time(second, Stage::Hash, || job.run());
            to_hash.into_iter().map(run).last().map(|sealed| sealed.hash)
        });
        let thread = MatchingThread { machine: &mut machine, costs, outputs, jobs, args };
        let measured = workers.lead(|| {
            clocks.add_own();
            thread.run(incoming, scope)
        });
        (hasher.join().expect("hashing does not fail"), measured)
    });
    (all_costs.paths, all_costs.replay) = (paths, replay.map(|it| it.outcome));
    all_costs.staged_ops = machine.staged_ops() - staged_before;
    all_costs.early_filings = machine.early_filings() - filings_before;
    all_costs.turns = machine.turn_counts();
    machine.check_conservation().map_err(|why| anyhow!(why))?;
    Ok((all_costs, hash.unwrap_or_default()))
}

enum ToEncoder {
    Output(usize, Output),
    /// It is dropped once all before it is done.
    Mark(SyncSender<()>),
}

/// Does a replica's work on its output, but for dealing it to gateways.
fn encode(mail: Receiver<ToEncoder>, costs: &Costs, workers: &Workers, args: &Args) {
    let (mut digests, mut chunks) = (PartDigests::default(), Vec::new());
    for mail in mail {
        match mail {
            ToEncoder::Output(second, output) => costs.time(second, Stage::Encode, || {
                let mut publish = |chunk| {
                    digests.add(&chunk);
                    chunks.push((second, chunk));
                };
                let last = output.encode_in_parts(Output::PART_BYTES, workers, &mut publish);
                publish(last);
            }),
            ToEncoder::Mark(mark) => {
                drop(mark);
                chunks.drain(..).for_each(|(second, it)| costs.count(second, &it, args.events));
            }
        }
    }
}

struct MatchingThread<'a, 'm> {
    machine: &'m mut Machine,
    costs: &'a Costs,
    outputs: SyncSender<ToEncoder>,
    jobs: SyncSender<(usize, BoundaryJob)>,
    args: &'a Args,
}

impl<'a> MatchingThread<'a, '_> {
    fn run(
        mut self,
        incoming: Receiver<(usize, Piece)>,
        scope: &'a Scope<'a, '_>,
    ) -> (Vec<path::Stages>, Option<Replay>) {
        let (costs, mut planners, mut paths) = (self.costs, Vec::new(), Vec::new());
        if self.args.path || self.args.replay_seal.is_some() {
            path::record(|| cpu_time::ThreadTime::now().as_duration());
        }
        let mut replay = self.args.replay_seal.map(|slowdown| Replay::new(self.machine, slowdown));
        let mut second = 0;
        loop {
            let piece;
            (second, piece) = match incoming.recv() {
                Ok(next) => next,
                // Empty blocks go on closing until the backlog has settled.
                Err(_) if replay.as_ref().is_some_and(|it| it.is_draining(self.machine)) => {
                    (second, Piece::Close)
                }
                Err(_) => break,
            };
            let machine = &mut *self.machine;
            match piece {
                Piece::Prices(it) => {
                    costs.time_engine(second, Stage::Prices, || run_prices(machine, &it))
                }
                Piece::Orders(it, sent) => {
                    costs.count_ops(second, sent);
                    costs.time_engine(second, Stage::Orders, || run_orders(machine, &it));
                    replay.iter_mut().for_each(|replay| replay.ran_orders(machine, sent));
                }
                Piece::Close => {
                    self.close(second);
                    paths.push(path::take());
                    replay.iter_mut().for_each(|replay| replay.ran_close(self.machine));
                }
            }
            self.put_out(second);
            if let Some(boundary) = self.machine.open_boundary() {
                planners.drain(..).map(std::thread::ScopedJoinHandle::join).for_each(drop);
                let job = costs.time_engine(second, Stage::Settle, || {
                    let _stage = path::stage("settle");
                    match &mut replay {
                        Some(replay) => replay.settle(self.machine, boundary),
                        None => run_calls(self.machine, boundary),
                    }
                });
                costs.count_woken(second, &self.machine.last_work().detours);
                self.put_out(second);
                self.jobs.send((second, job)).expect("the hasher outlives this thread");
                planners.extend((0..self.args.planners).map(|_| {
                    let plan = self.machine.plan();
                    let plan =
                        move || costs.time(second, Stage::Plan, || while plan.long_step() {});
                    let planner = std::thread::Builder::new().name("planner".into());
                    planner.spawn_scoped(scope, plan).expect("a thread starts")
                }));
            }
        }
        self.await_encoder();
        (paths, replay)
    }

    fn close(&mut self, second: usize) {
        // The first lets the encoder count what it has, and the second waits for that.
        self.await_encoder();
        self.await_encoder();
        self.costs.time_engine(second, Stage::Close, || {
            let matching = path::stage("match");
            while self.machine.work_towards_close(closing_time(self.machine)) {
                self.put_out(second);
            }
            drop(matching);
            let _stage = path::stage("close");
            run_close(self.machine);
            self.put_out(second);
        });
        self.costs.time_engine(second, Stage::Tail, || self.await_encoder());
    }

    fn await_encoder(&self) {
        let (mark, dropped) = sync_channel(0);
        self.outputs.send(ToEncoder::Mark(mark)).expect("the encoder outlives this thread");
        _ = dropped.recv();
    }

    fn put_out(&mut self, second: usize) {
        while let Some(output) = self.machine.take_output() {
            self.outputs
                .send(ToEncoder::Output(second, output))
                .expect("the encoder outlives this thread");
        }
    }
}

// The matching thread's four jobs are never inlined, so that a profiler can tell them apart.

#[inline(never)]
fn run_prices(machine: &mut Machine, requests: &Requests) {
    machine.run(requests).expect("the rules have prices");
}

#[inline(never)]
fn run_orders(machine: &mut Machine, requests: &Requests) {
    machine.run(requests).expect("the rules have the scenario's operations");
}

#[inline(never)]
fn run_close(machine: &mut Machine) {
    let (block, time) = (machine.head().id.next().number, closing_time(machine));
    machine.apply(&Entry::Close { block, time });
}

fn closing_time(machine: &Machine) -> Millis {
    /// A minute into a day, so that no run meets a day's end.
    const EPOCH: u64 = 20_000 * DAY_MS + 60_000;
    Millis(EPOCH + machine.head().id.next().number.0 * BLOCK_MS)
}

#[inline(never)]
fn run_calls(machine: &mut Machine, boundary: Boundary) -> BoundaryJob {
    while machine.try_settle(Allowance::Unlimited) == Trial::Settled {}
    let calls = machine.settled();
    machine.apply(&Entry::Seal { boundary, calls }).expect("a seal gives a job")
}
