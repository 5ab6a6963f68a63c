//! Prints the gas, time and memory of each example call, with a driver that costs almost nothing.
//!
//! `cargo run --release -p kestrel-examples --example cost`

use bytes::Bytes;
use kestrel_abi::{Figures, Totals};
use kestrel_examples::{Load, compute, lender, vault};
use kestrel_types::*;
use kestrel_vm::{
    Code, Context, Entry, HostCall, MarketView, Meter, Reply, RiskAction, RiskReply, Run, Step,
    Traded,
};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

const PROGRAM: AccountId = AccountId(2);
const LOT: i128 = 1_000_000_000;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

struct Stub {
    code: Code,
    storage: BTreeMap<kestrel_vm::StoredKey, Bytes>,
    time: u64,
}

impl Stub {
    fn deploy(call: &Call) -> Self {
        let Target::Deploy(wasm) = &call.target else { unreachable!() };
        let start = Instant::now();
        let code = Code::compile(wasm.clone(), Rules::NEWEST).unwrap();
        println!(
            "{} bytes compile in {:?}; a start costs {} gas",
            wasm.len(),
            start.elapsed(),
            code.start_gas()
        );
        let mut stub = Self { code, storage: BTreeMap::new(), time: 0 };
        stub.run(Entry::Init, call);
        stub
    }

    /// Runs a call up to its first action, as planning would.
    fn plan(&mut self, entry: Entry, call: &Call) -> (Run, Step) {
        self.time += 1_000;
        let (grant, time) = (call.grant, Millis(self.time));
        let context = Context {
            program: PROGRAM,
            sender: AccountId(1),
            grant,
            is_traders: false,
            is_restricted: false,
            boundary: Boundary(1),
            time,
        };
        let meter = Meter::new(call.gas_limit, call.late_gas_limit);
        let (mut run, mut step) = Run::start(&self.code, entry, context, &call.input, meter);
        loop {
            step = match step {
                Step::Host(asked) if !asked.is_action() => run.resume(self.answer(asked)),
                other => return (run, other),
            }
        }
    }

    fn settle(&mut self, (mut run, mut step): (Run, Step)) -> Run {
        while let Step::Host(asked) = step {
            step = run.resume(self.answer(asked));
        }
        assert!(matches!(step, Step::Done(Ok(_))), "{step:?}");
        run
    }

    fn run(&mut self, entry: Entry, call: &Call) {
        let parked = self.plan(entry, call);
        self.settle(parked);
    }

    fn answer(&mut self, asked: HostCall) -> Reply {
        match asked {
            HostCall::Get(key) | HostCall::GetAtBoundary(key) => {
                Reply::Value(self.storage.get(&key).cloned())
            }
            HostCall::Set { key, value } => {
                _ = match value {
                    Some(value) => self.storage.insert(key, value),
                    None => self.storage.remove(&key),
                };
                Reply::Stored
            }
            HostCall::Cash => Reply::Cash(Atoms(LOT)),
            HostCall::Market { .. } => Reply::Market(Some(MarketView {
                status: MarketStatus::Open,
                tick_value: 10_000,
                mark: Ticks(100_000),
                mark_time: Millis(0),
                funding_rate: Ppm(0),
                bids: vec![],
                asks: vec![],
            })),
            HostCall::Risk(RiskAction::Measure { sure }) => RiskReply::measured(&figures(), sure),
            HostCall::Risk(RiskAction::Trade(..)) => {
                RiskReply::traded(&Traded::default(), &Totals::default(), 0)
            }
            HostCall::Risk(RiskAction::TryTrade(..)) => {
                RiskReply::tried(&Traded::default(), &Totals::default(), 0)
            }
            _ => Reply::Acted(Ok(())),
        }
    }

    /// Parks so many calls and then resumes them. Gives the best of many tries, for each call.
    fn phases(&mut self, call: &Call, count: u32) -> (Duration, Duration) {
        let mut best = (Duration::MAX, Duration::MAX);
        for _ in 0..(2_000 / count).max(10) {
            let start = Instant::now();
            let parked: Vec<_> = (0..count).map(|_| self.plan(Entry::Call, call)).collect();
            let planned = Instant::now();
            let _freed_later: Vec<_> =
                parked.into_iter().map(|parked| self.settle(parked)).collect();
            best = (best.0.min((planned - start) / count), best.1.min(planned.elapsed() / count));
        }
        best
    }

    fn time(&mut self, name: &str, call: &Call) {
        let ((early, warm), (_, cold)) = (self.phases(call, 1), self.phases(call, 15_000));
        let parked = self.plan(Entry::Call, call);
        let run = self.settle(parked);
        let (gas, late, memory) = (run.meter().used(), run.meter().late(), run.memory_bytes());
        println!("  {name}: {gas} gas, {late} late, {memory} bytes");
        println!(
            "    {early:.1?} to its first action, then {warm:.1?}, or {cold:.1?} among 15,000 parked"
        );
    }
}

fn figures() -> Figures {
    let equity = 200_000 * LOT;
    Figures { equity, worst: equity, sure: 1, ..Default::default() }
}

fn main() {
    println!("{:.0} spins a microsecond", kestrel_examples::spins_per_microsecond());
    each_call(Stub::time);
}

#[test]
fn the_driver_commits_each_call() {
    let mut count = 0;
    each_call(|stub, _, call| {
        stub.run(Entry::Call, call);
        count += 1;
    });
    assert_eq!(count, 4);
}

fn each_call(mut take: impl FnMut(&mut Stub, &str, &Call)) {
    let none = Load::default();
    let mut stub = Stub::deploy(&compute::deploy());
    take(&mut stub, "compute nothing", &compute::call(PROGRAM, none));

    let mut stub = Stub::deploy(&lender::deploy(&lender::open_terms(Atoms(LOT))));
    stub.run(
        Entry::Call,
        &lender::call(PROGRAM, lender::Command::Supply { amount: 1_000_000 * LOT }, none),
    );
    take(
        &mut stub,
        "borrow or repay",
        &lender::call(PROGRAM, lender::Command::BorrowOrRepay { amount: LOT }, none),
    );

    let mut stub = Stub::deploy(&vault::deploy(&vault::loose_terms(AccountId(1))));
    take(
        &mut stub,
        "deposit",
        &vault::call(PROGRAM, vault::Command::DepositAndQueue { amount: LOT }, none),
    );
    let plan = vault::Rebalance {
        market: 0,
        orders: 200,
        depth_ticks: 100,
        take_lots: 5,
        sell_ppm: 500_000,
        reserve_lots: 1,
        seed: 1,
    };
    let rebalance = vault::call(PROGRAM, vault::Command::Rebalance(plan), none);
    take(&mut stub, "rebalance", &rebalance);
}
