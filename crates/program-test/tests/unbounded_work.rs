//! A program cannot hold up matching with one cheap host call that does a great deal.

use kestrel_examples::probe;
use kestrel_program_test::*;

const RICH: Atoms = Atoms(1_000_000_000_000);

/// A maker with 5,000 one-lot asks, and a probe with ample margin.
fn deep_book() -> (Venue, AccountId, AccountId) {
    let mut venue = Venue::new();
    let market = venue.list_market(Ticks(1_000));
    let maker = venue.open_account(RICH);
    let program = venue.deploy(maker, probe::WASM, &Vec::<probe::Step>::new());
    venue.admin(Admin::Deposit { account: program, amount: RICH });
    for number in 0..5_000 {
        venue.place(maker, market, Side::Sell, 1, 1_000 + number % 10);
    }
    (venue, maker, program)
}

#[test]
fn a_sweep_or_a_mass_cancel_beyond_its_late_gas_reverts_without_trace() {
    let (mut venue, maker, program) = deep_book();
    let sweep = Op::place(Order {
        client_id: ClientOrderId(1),
        market: MarketId(0),
        side: Side::Buy,
        price: Ticks(1_010),
        lots: Lots(5_000),
        tif: TimeInForce::ImmediateOrCancel,
        reduce_only: false,
    });
    let before = venue.orders(maker);
    for (account, op) in [(program, sweep), (maker, Op::CancelAll { market: None })] {
        let call = probe::call(
            program,
            &[probe::orders(account, &[op])],
            Grant { spend: Atoms(0), trade: true },
        );
        let receipt = venue.run(maker, Call { late_gas_limit: Gas(100_000), ..call });
        assert_eq!((receipt.outcome, receipt.late_gas), (Err(Revert::OutOfLateGas), Gas(100_000)));
        assert_eq!((venue.orders(maker), venue.trades()), (before.clone(), &[][..]));
    }
}

#[test]
fn a_bad_program_opens_no_account_and_its_receipt_says_why() {
    let mut venue = Venue::new();
    let alice = venue.open_account(RICH);
    let truncated = Target::Deploy(probe::WASM[..1_000].into());
    let receipt = venue.run(alice, Call { target: truncated, ..probe::deploy(&[]) });
    assert!(matches!((receipt.program, receipt.outcome), (None, Err(Revert::BadProgram(_)))));
    let receipt = venue.run(alice, probe::deploy(&[probe::abort("no")]));
    assert_eq!((receipt.program, receipt.outcome), (None, Err(Revert::Aborted("no".into()))));
    assert_eq!(venue.open_account(RICH), AccountId(alice.0 + 1));
}

/// The gas of a step about its sender, which has a stop in each of so many markets.
fn gas_with_stops(markets: u64, step: fn(AccountId) -> probe::Step) -> u64 {
    let mut venue = Venue::new();
    let (sender, level) = (venue.open_account(RICH), Ticks(2_000));
    let program = venue.deploy(sender, probe::WASM, &Vec::<probe::Step>::new());
    for id in 0..markets {
        let order = Order {
            client_id: ClientOrderId(id),
            market: venue.list_market(Ticks(1_000)),
            side: Side::Buy,
            price: level,
            lots: Lots(1),
            tif: TimeInForce::GoodTillCancel,
            reduce_only: false,
        };
        let extras = OrderExtras { trigger: Some(Trigger::Stop(level)), tag: None };
        venue.send(sender, Op::Place { order, extras: Some(extras.into()) });
    }
    let grant = Grant { spend: Atoms(0), trade: true };
    venue.call(sender, program, &vec![step(sender)], grant).late_gas.0
}

#[test]
fn a_look_at_an_account_pays_for_the_markets_that_its_reply_does_not_show() {
    let liquidate = |account| probe::liquidate(account, MarketId(0)).handled();
    for step in [probe::current_account, probe::current_totals, liquidate] {
        assert_eq!(gas_with_stops(128, step) - gas_with_stops(0, step), 128 * 50);
    }
    assert_eq!(gas_with_stops(63, liquidate) - gas_with_stops(1, liquidate), 62 * 50);
    let cancel_all = |account| probe::orders(account, &[Op::CancelAll { market: None }]);
    assert_eq!(gas_with_stops(129, cancel_all) - gas_with_stops(1, cancel_all), (128 + 2) * 700);
}
