//! The owner of a pledged vault replaces its code.

use crate::world::*;
use kestrel_examples::lender::Command;
use kestrel_examples::probe;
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
fn new_code_is_asked_for_no_price_and_keeps_no_supplier_from_the_cash() {
    let mut world = announced();
    assert!(world.venue.finish_upgrade(world.vault).outcome.is_ok());
    assert_eq!(world.abort_message(world.alice, Command::Borrow { amount: 900_000 }), NO_NEW_LOANS);
    assert!(
        world
            .abort_message(world.maker, Command::Enforce { borrower: world.alice.0 })
            .contains("has been upgraded")
    );
    assert_about(world.withdraw_all(world.supplier), 960_000);
    let repaid = world.run(world.alice, Command::Repay).amount;
    assert_about(world.withdraw_all(world.supplier), repaid);
}
