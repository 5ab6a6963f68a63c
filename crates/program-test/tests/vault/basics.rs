//! Share prices, who may do what, and rebalancing.

use crate::world::*;
use kestrel_examples::vault::{self, Command, Outcome, Rebalance, Take};
use kestrel_examples::{Load, probe};
use kestrel_program_test::*;

fn rebalance(seed: u64) -> Command {
    let (depth_ticks, take_lots, sell_ppm) = (100, 5, 0);
    Command::Rebalance(Rebalance {
        market: 0,
        orders: 200,
        depth_ticks,
        take_lots,
        sell_ppm,
        reserve_lots: 1,
        seed,
    })
}

#[test]
fn a_gift_to_an_almost_empty_vault_does_not_eat_the_next_deposit() {
    let mut world = World::new();
    world.deposit(world.alice, 1);
    world.venue.admin(Admin::Deposit { account: world.vault, amount: Atoms(1_000) });
    world.deposit(world.bob, 400);
    assert_eq!(world.worth(world.bob), 399);
}

#[test]
fn a_deposit_worth_less_than_a_share_reverts_and_is_kept() {
    let mut world = World::new();
    world.deposit(world.alice, 1);
    world.venue.admin(Admin::Deposit { account: world.vault, amount: RICH });
    let receipt = world.try_run(world.bob, Command::Deposit { amount: 400, min_shares: 0 });
    assert_eq!(receipt.outcome, Err(aborted("the deposit is too small for the price of a share")));
    assert_eq!(world.venue.account(world.bob).collateral, RICH - receipt.fee);
}

#[test]
fn money_that_arrives_before_any_deposit_is_the_managers() {
    let mut world = World::new();
    world.venue.admin(Admin::Deposit { account: world.vault, amount: RICH });
    world.deposit(world.alice, 400);
    assert_eq!((world.worth(world.manager), world.worth(world.alice)), (RICH.0, 400));
}

#[test]
fn shares_are_priced_on_the_account_at_settling_not_at_the_boundary() {
    let mut world = World::new();
    world.deposit(world.alice, 100_000);
    world.take(0, 100);
    let deposit = Command::Deposit { amount: 100_000, min_shares: 0 };
    let call = world.venue.queue(world.bob, vault::call(world.vault, deposit, Load::default()));
    world.venue.next_boundary();
    world.venue.set_mark(world.market, Ticks(1_200));
    world.venue.settle(call);
    assert_eq!((world.worth(world.alice), world.worth(world.bob)), (119_999, 99_999));
}

#[test]
fn no_share_is_priced_on_a_stale_mark() {
    let mut world = World::new();
    world.deposit(world.alice, 100_000);
    world.take(0, 100);
    world.venue.admin(Admin::SetLimits(Limits { price_age_max: Millis(1), ..Limits::default() }));
    let receipt = world.try_run(world.bob, Command::Deposit { amount: 400, min_shares: 0 });
    assert_eq!(receipt.outcome, Err(Revert::Refused(Reject::StalePrice)));
}

#[test]
fn only_the_manager_trades_and_only_near_the_mark_and_it_cannot_withdraw() {
    let mut world = World::new();
    let shares = world.deposit(world.alice, 100_000);
    let serve = Command::Serve {
        take: Some(Take { market: 0, sell: true, lots: 1 }),
        otherwise_deposit: 0,
    };
    for command in [
        trade(0, 1, 1_000, true),
        rebalance(1),
        Command::Cancel { market: 0 },
        Command::Restock { amount: 1 },
        serve,
    ] {
        assert_eq!(
            world.try_run(world.alice, command).outcome,
            Err(aborted("only the manager may trade"))
        );
    }
    for (command, message) in [
        (trade(0, 1, 1_051, true), "a price is outside the band"),
        (Command::Redeem { shares, min_amount: 0 }, "not enough shares"),
        (Command::Redeem { shares: -1, min_amount: 0 }, "the number of shares must be positive"),
    ] {
        assert_eq!(world.try_run(world.manager, command).outcome, Err(aborted(message)));
    }
    assert_eq!(
        world.run(world.manager, Command::Seize { holder: world.alice.0, amount: 1 }).amount,
        0
    );
    assert_eq!(world.worth(world.alice), 100_000);
}

#[test]
fn a_redemption_that_the_books_cannot_take_keeps_its_shares_and_can_queue() {
    let mut world = World::new();
    let shares = world.deposit(world.alice, 100_000);
    world.take(0, 100);
    let refused = world.try_run(world.alice, Command::Redeem { shares, min_amount: 0 });
    assert_eq!(refused.outcome, Err(aborted(TOO_THIN)));

    world.run(world.alice, Command::Queue { shares });
    world.venue.place(world.maker, world.market, Side::Buy, 100, 1_000);
    let before = world.venue.account(world.alice).collateral;
    let serve = Command::Serve {
        take: Some(Take { market: 0, sell: true, lots: 100 }),
        otherwise_deposit: 0,
    };
    assert_eq!(
        world.run(world.manager, serve.clone()),
        Outcome { shares, amount: 100_000, lots: 100 }
    );
    assert_eq!(world.venue.account(world.alice).collateral, before + Atoms(100_000));
    assert_eq!(
        world.try_run(world.manager, serve).outcome,
        Err(aborted("no redemption is queued"))
    );
}

#[test]
fn a_rebalance_replaces_its_quotes_and_stores_its_fills() {
    let mut world = World::new();
    world.deposit(world.alice, 10_000_000);
    world.venue.place(world.maker, world.market, Side::Sell, 200, 1_000);
    for seed in [1, 2] {
        let receipt = world.try_run(world.manager, rebalance(seed));
        assert_eq!(output::<Outcome>(&receipt), Outcome { shares: 0, amount: 1_000, lots: 100 });
        assert_eq!((receipt.fills.len(), world.venue.orders(world.vault).len()), (20, 180));
    }
    assert_eq!(world.venue.cash(world.vault), Atoms(2_000));
    let stored =
        world.venue.query(&Query::Storage { program: world.vault, key: vec![b'f', 0, 0].into() });
    assert_eq!(stored, Reply::Storage(Some(kestrel_examples::encode(&vec![(1_000u32, 5i64); 20]))));

    world.run(world.manager, Command::Restock { amount: 2_000 });
    world.run(world.manager, Command::Cancel { market: 0 });
    assert_eq!(
        (world.venue.cash(world.vault), world.venue.orders(world.vault)),
        (Atoms(0), vec![])
    );
}

#[test]
fn a_last_transfer_one_atom_too_large_undoes_the_burn_and_199_orders() {
    let World { mut venue, market, alice, bob, maker, .. } = World::new();
    let program = venue.deploy(alice, probe::WASM, &vec![probe::set(b"shares", b"100")]);
    venue.admin(Admin::Deposit { account: program, amount: RICH });
    for (account, price) in [(maker, 1_000), (bob, 1_000), (maker, 1_001)] {
        venue.place(account, market, Side::Sell, 10, price);
    }
    let buy = |number: u64| {
        let (client_id, price) =
            (ClientOrderId(number), Ticks(if number.is_multiple_of(8) { 1_001 } else { 900 }));
        let (lots, tif) = (Lots(1), TimeInForce::GoodTillCancel);
        Op::place(Order {
            client_id,
            market,
            side: Side::Buy,
            price,
            lots,
            tif,
            reduce_only: false,
        })
    };
    let script = |last| {
        let orders = probe::orders(program, &(0..199).map(buy).collect::<Vec<_>>());
        vec![
            probe::set(b"shares", b"0"),
            probe::take(program, Atoms(500)),
            orders,
            probe::pay(alice, Atoms(last)),
        ]
    };
    let state = |venue: &mut Venue| {
        let shares = venue.query(&Query::Storage { program, key: "shares".into() });
        (
            shares,
            venue.cash(program),
            [program, maker, bob].map(|id| (venue.account(id), venue.orders(id))),
        )
    };

    let before = state(&mut venue);
    let receipt = venue.call(alice, program, &script(501), Grant::default());
    assert_eq!((receipt.outcome, receipt.fills), (Err(Revert::Refused(Reject::CashShort)), vec![]));
    assert_eq!(state(&mut venue), before);
    assert_eq!(venue.trades(), []);

    assert_eq!(venue.call(alice, program, &script(500), Grant::default()).fills.len(), 25);
    assert_eq!(venue.trades()[0].seq, TradeSeq(1));
}

#[test]
fn a_rebalance_removes_none_of_its_own_quotes() {
    let mut world = World::new();
    world.deposit(world.alice, 10_000_000);
    let Command::Rebalance(plan) = rebalance(1) else { unreachable!() };
    // With nobody else in the book, every take would reach the vault's own quotes.
    let plan = Rebalance { depth_ticks: 10, sell_ppm: 500_000, ..plan };
    world.run(world.manager, Command::Rebalance(plan));
    assert_eq!(world.venue.orders(world.vault).len(), 180);
}

#[test]
fn a_vault_of_the_first_release_takes_todays_inputs() {
    let mut world = World::with(FIRST_RELEASE, vault::terms);
    let shares = world.deposit(world.alice, 100_000);
    world.take(0, 10);
    world.run(world.alice, Command::Queue { shares: shares / 4 });
    assert_eq!(world.serve().amount, 25_000);
    assert_eq!(world.redeem(world.alice, shares / 4).amount, 25_000);
}

#[test]
fn a_vault_of_the_second_release_takes_todays_inputs() {
    let mut world = World::with(vault::WASM_0_2, vault::loose_terms);
    let shares = world.deposit(world.alice, 10_000_000);
    world.take(0, 100);
    world.quote(0, 50, 1_000);
    assert_eq!(world.redeem(world.alice, shares / 2).amount, 5_000_000);
    assert_eq!((world.report(world.alice).shares, world.lots(world.vault, 0)), (shares / 2, 50));
    world.run(world.manager, rebalance(1));
    assert_eq!(world.venue.orders(world.vault).len(), 180);
}
