//! Makers who call a program between their orders, and calls that have it quote ladders.
//!
//! The staged engine queues a call after its account's later orders.

use crate::limits::{MARKET, RICH, order, venue};
use crate::script::*;
use kestrel_examples::probe;
use kestrel_types::*;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const LATE_MAX: u64 = 10_000_000;
const LOT_MARGIN: i128 = 5_000;
const MAKERS: u32 = 4;
const PROGRAMS: [AccountId; 2] = [AccountId(MAKERS + 1), AccountId(MAKERS + 2)];

struct Callers {
    log: Writer,
    random: ChaCha8Rng,
    next_id: u64,
}

impl Callers {
    fn new(seed: u64) -> Self {
        let mut this = Self { log: venue(1), random: SeedableRng::seed_from_u64(seed), next_id: 0 };
        for _ in 1..MAKERS {
            let deposit = this.pick(&[100_000, 30_000_000, 300_000_000, 300_000_000]);
            this.log.open_account(deposit);
        }
        this.log.ops(1, PROGRAMS.map(|_| Op::Call(probe::deploy(&[]).into())));
        (0..20).for_each(|_| _ = this.log.close(100, u32::MAX));
        for account in PROGRAMS {
            this.log.admin(Admin::Deposit { account, amount: Atoms(RICH) });
        }
        let (ops_per_block_max, price_age_max) = (this.pick(&[20, 1_000, 1_000]), Millis(u64::MAX));
        let limits = Limits { ops_per_block_max, price_age_max, ..Limits::default() };
        this.log.admin(Admin::SetLimits(limits));
        this.log.admin(Admin::HoldTakers { market: MARKET, holds: true });
        this
    }

    fn pick<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.random).unwrap()
    }

    fn quote(&mut self, behind: u64) -> Order {
        let (side, depth) =
            (self.pick(&[Side::Buy, Side::Sell]), behind + self.random.random_range(0..20));
        let price = if side == Side::Buy { 1_001 - depth } else { 999 + depth };
        let tif = self.pick(&[TimeInForce::GoodTillCancel, TimeInForce::PostOnly]);
        self.next_id += 1;
        Order { tif, ..order(self.next_id, side, price, self.pick(&[1, 2, 3])) }
    }

    fn take(&mut self) -> Op {
        let (side, price) = self.pick(&[(Side::Buy, 1_040), (Side::Sell, 960)]);
        let taker = order(0, side, price, self.pick(&[1, 5, 5, 5, 200]));
        Op::place(Order { tif: TimeInForce::ImmediateOrCancel, ..taker })
    }

    fn rebalance(&mut self, program: AccountId) -> Vec<probe::Step> {
        let mut ops = Vec::from_iter(self.pick(&[true, true, false]).then_some(CANCEL_ALL));
        ops.extend((0..self.pick(&[0, 0, 2])).map(|_| self.take()));
        let behind = self.pick(&[0, 15, 25, 25]);
        ops.extend((0..self.pick(&[3, 12, 40])).map(|_| Op::place(self.quote(behind))));
        let end = self.pick(&[true, false, false, false]).then(|| probe::abort("no"));
        [probe::orders(program, &ops).handled()].into_iter().chain(end).collect()
    }

    fn call(&mut self) -> Op {
        let late = self.pick(&[0, 50_000, 500_000, 500_000, LATE_MAX, LATE_MAX + 1]);
        self.call_with(late)
    }

    fn call_with(&mut self, late: u64) -> Op {
        let program = self.pick(&PROGRAMS);
        let script = if self.random.random() { self.rebalance(program) } else { Vec::new() };
        let (gas_limit, late_gas_limit) = (Gas(late.max(1_000_000)), Gas(late));
        let call = probe::call(program, &script, Grant::default());
        Op::Call(Call { gas_limit, late_gas_limit, ..call }.into())
    }

    /// A call, and then an order that has the margin only if the call's escrow is small.
    fn call_and_use_the_rest(&mut self, account: u32) {
        let Some(Reply::Account(info)) = self.log.model.query(&Query::Account(AccountId(account)))
        else {
            panic!()
        };
        let spare = self.pick(&[10_000, 70_000, 150_000]);
        let lots = (info.withdrawable.0 - spare).clamp(LOT_MARGIN, 1 << 30) / LOT_MARGIN;
        let call = self.call_with(500_000);
        self.log.ops(account, [call]);
        self.next_id += 1;
        self.log.ops(account, [Op::place(order(self.next_id, Side::Buy, 900, lots as u64))]);
        self.log.ops(account, [Op::cancel(ClientOrderId(self.next_id))]);
    }

    fn act(&mut self) {
        let account = self.random.random_range(1..=MAKERS);
        let earlier = ClientOrderId(self.next_id.saturating_sub(self.random.random_range(0..12)));
        let ops = match self.random.random_range(0..20) {
            0..6 => vec![self.call()],
            6 => vec![self.call(), self.call()],
            // These raise its price.
            16 if self.pick(&[true, false, false]) => vec![self.call_with(LATE_MAX); 11],
            17 | 18 => return self.call_and_use_the_rest(account),
            // These take the last of its margin, so an escrow decides which of them pass.
            7 | 8 if account > 1 => Vec::from_iter((0..16).rev().map(|power| {
                self.next_id += 1;
                Op::place(order(self.next_id, Side::Buy, 900, 1 << power))
            })),
            9 | 10 if account > 1 => vec![CANCEL_ALL],
            11 | 12 => vec![Op::cancel(earlier)],
            13 | 14 => {
                let Order { price, lots, .. } = self.quote(0);
                vec![Op::Replace { order: OrderRef::Id(earlier), price, lots }]
            }
            15 => vec![self.take()],
            _ => Vec::from_iter((0..8).map(|_| Op::place(self.quote(0)))),
        };
        self.log.ops(account, ops);
    }
}

const CANCEL_ALL: Op = Op::CancelAll { market: None };

fn history(seed: u64) -> Vec<Step> {
    let mut callers = Callers::new(seed);
    for _ in 0..30 {
        (0..callers.pick(&[0, 0, 5, 40])).for_each(|_| callers.act());
        let calls = callers.pick(&[9, u32::MAX, u32::MAX]);
        callers.log.close(100, calls);
    }
    callers.log.steps
}

/// So many seeds give each size of piece each number of threads.
#[test]
fn calls_between_orders_and_the_ladders_that_they_leave() {
    let must_see = "CallSetAside Resumed
        MarginShort RateLimit WouldCross GasOutOfRange CallTraded Aborted Slipped";
    crate::agree_on(history, 0..120, must_see);
}
