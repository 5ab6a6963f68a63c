//! Prints the gas, time and memory of each example call, with a driver that costs almost nothing.
//!
//! `cargo run --release -p kestrel-examples --example cost`

use bytes::Bytes;
use kestrel_examples::{Load, compute, lender, vault};
use kestrel_types::*;
use kestrel_vm::{
    Code, Context, Entry, HostCall, MarketView, Meter, OpResult, Reply, Run, Step, Traded,
};
use std::{collections::BTreeMap, time::Instant};

const PROGRAM: AccountId = AccountId(2);
const LOT: i128 = 1_000_000_000;

struct Stub {
    code: Code,
    storage: BTreeMap<Bytes, Bytes>,
    time: u64,
}

impl Stub {
    fn deploy(call: &Call) -> Self {
        let Target::Deploy(wasm) = &call.target else { unreachable!() };
        let start = Instant::now();
        let code = Code::compile(wasm.clone()).unwrap();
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

    fn run(&mut self, entry: Entry, call: &Call) -> (Meter, usize) {
        self.time += 1_000;
        let (grant, time) = (call.grant, Millis(self.time));
        let context =
            Context { program: PROGRAM, sender: AccountId(1), grant, boundary: Boundary(1), time };
        let meter = Meter::new(call.gas_limit, call.late_gas_limit);
        let (mut run, mut step) = Run::start(&self.code, entry, context, &call.input, meter);
        let mut memory = 0;
        while let Step::Host(asked) = step {
            memory = run.memory_bytes();
            step = run.resume(self.answer(asked));
        }
        assert!(matches!(step, Step::Done(Ok(_))), "{step:?}");
        (*run.meter(), memory)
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
            HostCall::CurrentAccount(_) => Reply::Account(Some(AccountInfo {
                equity: Atoms(1_000_000 * LOT),
                ..Default::default()
            })),
            HostCall::Orders { ops, .. } => Reply::Traded(Traded {
                results: vec![OpResult::Done; ops.len()],
                ..Default::default()
            }),
            _ => Reply::Acted(Ok(())),
        }
    }

    fn time(&mut self, name: &str, call: &Call) {
        let batch = |_| {
            let start = Instant::now();
            (0..20).for_each(|_| _ = self.run(Entry::Call, call));
            start.elapsed() / 20
        };
        let fastest = (0..500).map(batch).min().unwrap();
        let (meter, memory) = self.run(Entry::Call, call);
        println!(
            "  {name}: {fastest:?}, {} gas, {} late, {memory} bytes",
            meter.used(),
            meter.late()
        );
    }
}

fn main() {
    let none = Load::default();
    println!("{:.0} spins a microsecond", kestrel_examples::spins_per_microsecond());
    let mut stub = Stub::deploy(&compute::deploy());
    stub.time("compute nothing", &compute::call(PROGRAM, none));
    stub.time("compute 10,000 spins", &compute::call(PROGRAM, Load { spin: 10_000, abort: false }));

    let mut stub = Stub::deploy(&lender::deploy(&lender::open_terms(Atoms(LOT))));
    stub.run(
        Entry::Call,
        &lender::call(PROGRAM, lender::Command::Supply { amount: 1_000_000 * LOT }, none),
    );
    stub.time(
        "borrow or repay",
        &lender::call(PROGRAM, lender::Command::BorrowOrRepay { amount: LOT }, none),
    );

    let mut stub = Stub::deploy(&vault::deploy(&vault::terms(AccountId(1))));
    stub.time(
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
    stub.time("rebalance", &vault::call(PROGRAM, vault::Command::Rebalance(plan), none));
}
