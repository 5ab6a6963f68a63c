//! Credit lines that die, and what is repaid on them afterwards.

use crate::world::*;
use kestrel_examples::lender::{self, CREDIT_LINES_MAX, Command};
use kestrel_examples::{Load, vault};
use kestrel_program_test::*;

/// Two suppliers of 1,000,000 each, and a loan of 500,000 to Alice.
fn lent() -> (World, AccountId) {
    let mut world = World::new();
    world.open_pool(None, &[world.alice]);
    let second = world.new_supplier(1_000_000);
    world.run(world.alice, Command::Borrow { amount: 500_000 });
    (world, second)
}

#[test]
fn a_new_supplier_does_not_pay_out_an_old_one_for_a_dead_line() {
    let (mut world, second) = lent();
    world.drain(world.alice, 0);
    let newcomer = world.new_supplier(1_000_000);
    assert_about(world.withdraw_all(second), 750_000);
    assert_about(world.withdraw_all(world.supplier), 750_000);
    assert_about(world.withdraw_all(newcomer), 1_000_000);
}

#[test]
fn a_borrower_who_hides_its_account_stops_no_supplier_and_still_owes_them() {
    let (mut world, leaver) = lent();
    world.venue.send(world.alice, Op::SetViewer { viewer: world.pool, sees: false });
    let newcomer = world.new_supplier(1_000_000);
    assert_about(world.withdraw_all(leaver), 750_000);
    world.run(world.alice, Command::Repay);
    assert_about(world.run(leaver, Command::Claim).amount, 250_000);
    assert_about(world.withdraw_all(newcomer), 1_000_000);
}

#[test]
fn whatever_is_pledged_a_dead_lines_repayment_goes_to_those_who_bore_its_loss() {
    for (pledge, is_enforced) in [(10, false), (100_000, false), (100_000, true)] {
        let mut world = World::new();
        world.open_secured_pool(&[world.alice]);
        let accomplice = world.new_supplier(1_000_000);
        world.pledge(world.alice, pledge);
        world.run(world.alice, Command::Borrow { amount: 600_000 });
        world.venue.send(world.alice, Op::SetViewer { viewer: world.pool, sees: false });
        let paid = world.withdraw_all(world.supplier);
        if is_enforced {
            world.enforce(accomplice, world.alice);
        }
        world.run(world.alice, Command::Repay);
        let gains =
            [paid + world.value(world.supplier), world.value(accomplice)].map(|it| it - 1_000_000);
        assert!(gains.iter().all(|gain| gain.abs() < 10), "{gains:?} with a pledge of {pledge}");
    }
}

#[test]
fn a_dead_lines_crumb_of_a_pledge_that_no_sale_takes_does_not_close_the_pool() {
    let mut world = World::new();
    world.open_secured_pool(&[world.alice]);
    world.ask_vault(world.maker, vault::Command::Deposit { amount: 1_000_000, min_shares: 0 });
    world.vault_buys(2_000);
    world.pledge(world.alice, 200);
    world.run(world.alice, Command::Borrow { amount: 600_000 });
    world.drain(world.alice, 0);
    let newcomer = world.new_supplier(1_000);
    assert_about(world.value(newcomer), 1_000);
}

#[test]
fn playing_dead_to_buy_shares_cheaply_earns_nothing() {
    let (mut world, leaver) = lent();
    world.drain(world.alice, 0);
    let friend = world.new_supplier(10_000_000);
    let left_with = world.withdraw_all(leaver);
    assert_about(left_with, 750_000);
    world.venue.admin(Admin::Deposit { account: world.alice, amount: RICH });

    let mut part = lender::call(world.pool, Command::Repay, Load::default());
    part.grant.spend = Atoms(100_000);
    assert_about(output::<lender::Outcome>(&world.venue.run(world.alice, part)).debt, 400_000);
    assert_about(world.run(leaver, Command::Claim).amount, 50_000);
    assert_eq!(world.abort_message(leaver, Command::Claim), "there is nothing to claim");
    assert_eq!(world.run(world.alice, Command::Repay).debt, 0);

    assert_about(world.withdraw_all(friend), 10_000_000);
    assert_about(world.run(leaver, Command::Claim).amount, 200_000);
    assert_about(world.withdraw_all(world.supplier), 1_000_000);
    let again = world.abort_message(world.alice, Command::Borrow { amount: 1 });
    assert_eq!(again, "this borrower has defaulted");
}

#[test]
fn a_line_that_is_never_repaid_is_written_off_when_it_falls_due() {
    let (mut world, second) = lent();
    let enforce = Command::Enforce { borrower: world.alice.0 };
    world.venue.skip_time(Millis(29 * DAY.0));
    // Borrowing more does not put the day off.
    world.run(world.alice, Command::Borrow { amount: 1 });
    assert_eq!(world.abort_message(second, enforce.clone()), COVERED);
    assert!(world.value(second) > 1_000_000);

    world.venue.skip_time(DAY);
    assert_eq!(
        world.abort_message(world.alice, Command::Borrow { amount: 1 }),
        "the credit is overdue"
    );
    assert!(world.run(second, enforce).debt > 500_000);
    assert_about(world.value(second), 750_000);
}

#[test]
fn a_line_is_judged_by_its_equity_and_not_on_a_halted_mark() {
    let (mut world, second) = lent();
    let (alice, market) = (world.alice, world.market);
    world.drain(alice, 600_000);
    world.venue.place(world.maker, market, Side::Sell, 3_000, 1_000);
    world.venue.place(alice, market, Side::Buy, 3_000, 1_000);
    assert_about(world.value(second), 1_000_000);

    world.move_mark(900);
    world.venue.admin(Admin::SetStatus { market, status: MarketStatus::Halted });
    // By the first of these marks, the line would be dead.
    for mark in [100, 900] {
        world.move_mark(mark);
        assert_eq!(world.abort_message(second, Command::Enforce { borrower: alice.0 }), COVERED);
        let refusal = world.abort_message(second, Command::Supply { amount: 1_000 });
        assert_eq!(refusal, "a borrower's equity may not cover its credit line");
    }
    world.venue.admin(Admin::SetStatus { market, status: MarketStatus::Open });
    assert_about(world.value(second), 900_000);
}

#[test]
fn dust_in_a_halted_market_neither_saves_a_dead_line_nor_locks_the_pool() {
    let (mut world, second) = lent();
    let (alice, market) = (world.alice, world.market);
    world.venue.place(world.maker, market, Side::Sell, 1, 1_000);
    world.venue.place(alice, market, Side::Buy, 1, 1_000);
    world.drain(alice, 0);
    world.venue.admin(Admin::SetStatus { market, status: MarketStatus::Halted });
    assert_about(world.withdraw_all(second), 750_000);
}

#[test]
fn a_dead_line_with_collateral_stands_on_that_and_owes_the_rest() {
    let mut world = World::new();
    world.open_secured_pool(&[world.alice]);
    world.pledge(world.alice, 100_000);
    world.run(world.alice, Command::Borrow { amount: 300_000 });
    world.drain(world.alice, 0);
    assert_about(world.value(world.supplier), 795_000);
    let (outcome, reward) = world.enforce(world.maker, world.alice);
    assert_about(outcome.debt, 200_000);
    assert_eq!(reward, 0);
    assert_about(world.value(world.supplier), 800_000);

    world.venue.admin(Admin::Deposit { account: world.alice, amount: RICH });
    let repaid = world.run(world.alice, Command::Repay).amount;
    assert_about(world.withdraw_all(world.supplier), 800_000 + repaid);
    assert_about(repaid, 200_003);
}

#[test]
fn a_supplier_can_leave_though_every_line_dies_at_once() {
    for pledge in [0, 1_000] {
        let mut world = World::new();
        let lines = Vec::from_iter((0..CREDIT_LINES_MAX).map(|_| world.venue.open_account(RICH)));
        world.open_secured_pool(&lines);
        let shares = world.balance(world.supplier).shares / 2;
        for &line in &lines {
            if pledge > 0 {
                world.pledge(line, pledge);
            }
            world.run(line, Command::Borrow { amount: 10_000 });
        }
        lines.iter().for_each(|&line| world.drain(line, 0));
        let receipt = world.try_run(world.supplier, Command::Withdraw { shares });
        let paid = output::<lender::Outcome>(&receipt).amount;
        assert_about(paid, (360_000 + 64 * pledge * 95 / 100) / 2);
    }
}

#[test]
fn a_supply_has_the_gas_for_every_line_among_many_markets() {
    let mut world = World::new();
    (0..256).for_each(|_| _ = world.venue.list_market(Ticks(1_000)));
    let lines = Vec::from_iter((0..CREDIT_LINES_MAX).map(|_| world.venue.open_account(RICH)));
    world.open_secured_pool(&lines);
    for &line in &lines {
        world.pledge(line, 8_000);
        world.run(line, Command::Borrow { amount: 10_000 });
    }
    // The lines stand on their pledges, and then all die at once.
    for free in [5_000, 0] {
        lines.iter().for_each(|&line| world.drain(line, free));
        assert!(world.run(world.supplier, Command::Supply { amount: 1_000 }).shares > 0);
    }
}

#[test]
fn nothing_is_lent_to_a_line_that_the_pool_cannot_watch() {
    let mut world = World::new();
    world.open_secured_pool(&[world.alice]);
    world.pledge(world.alice, 100_000);
    world.venue.send(world.alice, Op::SetViewer { viewer: world.pool, sees: false });
    // The pledge covers the smaller loan now, but the line would keep it from being enforced.
    for amount in [400_000, 1_000] {
        let refusal = world.abort_message(world.alice, Command::Borrow { amount });
        assert_eq!(refusal, "add the pool as a viewer of your account first");
    }
    world.venue.add_viewer(world.alice, world.supplier);
    world.run(world.alice, Command::Borrow { amount: 400_000 });
    assert_about(world.value(world.supplier), 1_000_000);
}

#[test]
fn a_borrower_who_hides_or_plays_dead_pays_no_less_interest_and_its_suppliers_get_it() {
    let paid_after = |trick: fn(&mut World)| {
        let (mut world, second) = lent();
        trick(&mut world);
        for _ in 0..12 {
            // Each write to the pool compounds its interest.
            world.run(second, Command::Supply { amount: 1_000 });
            world.venue.skip_time(YEAR);
            world.venue.next_boundary();
        }
        world.venue.admin(Admin::Deposit { account: world.alice, amount: RICH });
        let paid = world.run(world.alice, Command::Repay);
        let returned = world.withdraw_all(world.supplier) + world.withdraw_all(second);
        assert!(paid.debt == 0 && (returned - 1_512_000 - paid.amount).abs() < 30, "{returned}");
        paid.amount
    };
    let openly = paid_after(|_| ());
    let hide = |world: &mut World| {
        world.venue.send(world.alice, Op::SetViewer { viewer: world.pool, sees: false });
    };
    assert!(paid_after(hide) >= openly);
    assert!(paid_after(|world| world.drain(world.alice, 0)) >= openly);
}

#[test]
fn a_pool_that_lends_to_everyone_writes_nobody_off_for_being_private() {
    let mut world = World::new();
    world.pool = world.venue.deploy(world.supplier, lender::WASM, &lender::open_terms(RICH));
    world.run(world.supplier, Command::Supply { amount: 1_000_000 });
    world.run(world.alice, Command::Borrow { amount: 400_000 });
    world.try_run(world.maker, Command::Enforce { borrower: world.alice.0 });
    assert_about(world.value(world.supplier), 1_000_000);
}

#[test]
fn a_line_is_not_covered_by_what_its_borrower_owes_the_venue() {
    let (mut world, leaver) = lent();
    let World { alice, maker, market, .. } = world;
    world.drain(alice, 300_000);
    world.move_funds("wire", Funds::Deposit { account: alice, amount: Atoms(10_000_000) });
    world.venue.place(maker, market, Side::Sell, 25_000, 1_000);
    world.venue.place(alice, market, Side::Buy, 25_000, 1_000);
    world.move_funds("back", Funds::ReverseDeposit("wire".parse().unwrap()));
    // Her own 300,000 leave 200,000 of the loan uncovered, and half of that is the leaver's.
    assert_about(world.value(leaver), 900_000);
}
