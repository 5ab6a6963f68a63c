//! The owner of a pledged vault replaces its code.

use crate::world::*;
use kestrel_examples::lender::Command;
use kestrel_examples::{probe, vault};
use kestrel_program_test::*;

const NO_NEW_LOANS: &str = "the vault has announced or had an upgrade, so nothing is lent on it";

/// Alice owes 40,000 on shares that are worth 100,000.
fn announced() -> World {
    let mut world = World::borrowed(40_000);
    world.venue.announce(world.alice, world.vault, probe::WASM, &0_u32);
    world
}

#[test]
fn nothing_is_lent_after_an_announcement_until_it_is_called_off() {
    let mut world = announced();
    assert_eq!(world.abort_message(world.alice, Command::Borrow { amount: 1 }), NO_NEW_LOANS);
    world.venue.pass_time(Millis(DAY.0 / 2));
    world.venue.manage(world.alice, world.vault, Manage::CallOff);
    world.run(world.alice, Command::Borrow { amount: 1 });
    assert_eq!(
        world.abort_message(world.maker, Command::Enforce { borrower: world.alice.0 }),
        COVERED
    );
}

#[test]
fn a_sound_loan_falls_due_at_half_the_delay_and_gives_a_discount_only_by_auction() {
    for (auction_ms, percent) in [(0, 0), (3_000_000, 11)] {
        let mut world = announced();
        world.venue.pass_time(Millis(DAY.0 / 2 - 60_000));
        assert_eq!(
            world.abort_message(world.maker, Command::Enforce { borrower: world.alice.0 }),
            COVERED
        );
        world.venue.pass_time(Millis(60_000));
        world.open_auction(world.alice);
        world.venue.pass_time(Millis(auction_ms));
        let (outcome, gain) = world.enforce(world.maker, world.alice);
        assert_eq!((outcome.debt, 100 * gain / outcome.amount), (0, percent));
        assert!(world.withdraw_all(world.supplier) > 1_000_000);
    }
}

#[test]
fn new_code_that_answers_nothing_keeps_no_supplier_from_the_cash() {
    let mut world = announced();
    assert!(world.venue.finish_upgrade(world.vault).outcome.is_ok());
    assert_eq!(world.abort_message(world.alice, Command::Borrow { amount: 900_000 }), NO_NEW_LOANS);
    let enforce = Command::Enforce { borrower: world.alice.0 };
    // The pool asks the new code, which aborts.
    assert_eq!(world.abort_message(world.maker, enforce), "the input is malformed");
    let shares = world.run(world.supplier, Command::Shares).shares;
    assert_about(world.run(world.supplier, Command::Withdraw { shares }).amount, 960_000);
    let repaid = world.run(world.alice, Command::Repay).amount;
    assert_about(world.run(world.supplier, Command::Claim).amount, repaid);
}

fn upgraded_with_a_loan_left() -> World {
    let mut world = World::borrowed(40_000);
    let other_code = [vault::WASM, &[0, 2, 0, 1]].concat();
    world.venue.announce(world.alice, world.vault, &other_code, &());
    assert!(world.venue.finish_upgrade(world.vault).outcome.is_ok());
    world
}

#[test]
fn a_loan_that_outlasts_the_upgrade_counts_and_is_enforced_for_leavers_too() {
    let mut world = upgraded_with_a_loan_left();
    let debt = world.balance(world.alice).debt;
    assert_about(world.value(world.supplier), 960_000 + debt);
    assert_eq!(world.abort_message(world.alice, Command::Borrow { amount: 1 }), NO_NEW_LOANS);
    // The new code's price moves no money between suppliers.
    assert_eq!(world.abort_message(world.maker, Command::Supply { amount: 1_000 }), UNPRICED);
    assert_about(world.withdraw_all(world.supplier), 960_000);
    let sell_stake = Command::WithdrawAtLeast { shares: 0, min_amount: 1_000 };
    assert_eq!(world.abort_message(world.supplier, sell_stake), "the shares are worth too little");

    let (outcome, gain) = world.enforce(world.maker, world.alice);
    assert_eq!(outcome.debt, 0);
    assert_about(gain, 0);
    assert_about(world.withdraw_all(world.supplier), debt);
    world.run(world.alice, Command::Release);
    assert_about(world.holding(world.alice), 100_000 - debt);
}

#[test]
fn a_loan_that_falls_short_after_the_upgrade_is_auctioned() {
    let mut world = upgraded_with_a_loan_left();
    world.move_mark(650);
    assert_about(world.enforce(world.maker, world.alice).0.amount, 30_000);
    assert_about(world.withdraw_all(world.supplier), 990_000);
}

#[test]
fn an_upgrades_delay_stands_still_while_the_lender_of_a_pledge_is_paused() {
    for is_pledged in [true, false] {
        let mut world = announced();
        if !is_pledged {
            world.run(world.alice, Command::Repay);
            world.run(world.alice, Command::Release);
        }
        world.venue.admin(Admin::PauseProgram { program: world.pool, paused: true });
        [DAY, Millis(2_000)].into_iter().for_each(|time| world.venue.pass_time(time));
        let upgrade = world.venue.ownership(world.vault).upgrade;
        assert_eq!(upgrade.is_some_and(|it| it.left > Millis::ZERO), is_pledged);
    }
}
