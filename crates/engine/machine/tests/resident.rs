//! What a block keeps in memory. These tests are alone in their process, as they read the peak of that.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "machine/venue.rs"]
mod venue;

use kestrel_examples::probe;
use kestrel_types::*;
use venue::*;

fn assert_stays_small(load: &str) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap();
    assert!(peak.parse::<u64>().unwrap() < 500 << 10, "{peak} kB for {load}");
}

#[test]
fn a_block_does_not_keep_a_stakes_brackets_for_every_change_to_one() {
    let mut venue = Venue::new(2);
    let limits = Limits { ops_per_block_max: 1_000_000, ..Limits::default() };
    venue.send(AccountId::VENUE, [admin(Admin::SetLimits(limits))]);
    for first in (0..2 * BRACKETS_MAX as u64).step_by(2) {
        let [entry, exit] = [first, first + 1].map(ClientOrderId);
        let bracket = Bracket { market: MARKET, side: Side::Buy, entry, exit, other_exit: None };
        venue.send(ALICE, [Op::Bracket(bracket.into())]);
    }
    let Op::Place { order: bid, .. } = limit(0, Side::Buy, MARK, 100_000) else { unreachable!() };
    venue.send(ALICE, [Op::place(bid)]);
    let rename = |turn: u64| {
        let [old, client_id] = [turn, turn + 1].map(|it| ClientOrderId(it % 2 * 1_000));
        let extras = OrderExtras { tag: Some(OrderTag(turn.into())), trigger: None };
        let order = Order { client_id, ..bid };
        Op::Supersede(Modify { name: OrderRef::Id(old), order, extras }.into())
    };
    for _ in 0..80 {
        assert_eq!(rejection(&venue.send(ALICE, (0..1_000).map(rename))), None);
    }
    for _ in 0..50 {
        venue.send(BOB, vec![order(1, Side::Sell, MARK, 1, TimeInForce::FillOrKill); 1_000]);
    }
    assert_eq!(venue.feed.trades.len(), 50_000);
    assert_stays_small("130,000 changes to 128 brackets");
}

#[test]
fn a_block_that_nobody_planned_does_not_keep_every_calls_memory() {
    let mut venue = Venue::new(1);
    let fill = "i32.const 0 i32.const 1 i32.const 2097152 memory.fill";
    let text = format!(r#"(module (memory (export "memory") 32) (func (export "call") {fill}))"#);
    let target = Target::Deploy(wat::parse_str(text).unwrap().into());
    let call =
        probe::call(venue.deploy(Call { target, ..probe::deploy(&[]) }), &[], <_>::default());
    for _ in 0..500 {
        venue.queue(
            ALICE,
            Call { gas_limit: Gas(600_000), late_gas_limit: Gas::ZERO, ..call.clone() },
        );
    }
    venue.seal_all();
    assert_eq!(venue.seal(500).iter().filter(|it| it.outcome.is_ok()).count(), 500);
    assert_stays_small("1,000 MiB of calls");
}
