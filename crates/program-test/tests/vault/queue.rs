//! The queue of redemptions.

use crate::leaving::two_holders;
use crate::world::*;
use kestrel_examples::vault::Command;
use kestrel_program_test::*;

/// Alice has queued 80,000, and then Bob 1,000, in a vault that is 2 times long.
fn queued() -> (World, i128, i128) {
    let (mut world, alices, bobs) = two_holders(200);
    let (large, small) = (alices / 9 * 8, bobs / 10);
    world.run(world.alice, Command::Queue { shares: large });
    world.run(world.bob, Command::Queue { shares: small });
    (world, large, small)
}

#[test]
fn a_small_request_does_not_stick_behind_a_large_one() {
    let (mut world, large, _) = queued();
    // Nearly all the margin is in use, as well.
    let free = MarketTerms { maker_fee: Ppm(0), taker_fee: Ppm(0), ..MarketTerms::default() };
    world.set_terms(MarketTerms { leverage_max: 3, ..free });
    world.quote(0, 20, 1_000);
    assert_eq!([world.serve().amount, world.serve().amount], [5_000, 1_000]);
    assert_eq!(world.serve().amount, 4_000);
    assert_eq!(world.serve().amount, 0);
    assert_eq!(world.report(world.alice).queued_shares, large / 80 * 71);
}

#[test]
fn the_unqueued_go_after_the_queued() {
    let (mut world, _, small) = queued();
    world.quote(0, 20, 1_000);
    world.refused(world.bob, redeem(small), "others are waiting: join the queue");

    world.quote(0, 200, 999);
    let receipt = world.try_run(world.bob, redeem(small));
    assert_eq!((receipt.events.len(), world.report(world.bob).waiting), (2, 0));
}

#[test]
fn a_sham_lender_gets_only_a_turn_after_the_queued() {
    let (mut world, _, small) = queued();
    world.run(world.bob, Command::Pledge { lender: world.bob.0, shares: 9 * small });
    world.quote(0, 20, 1_000);
    let seized = world.run(world.bob, Command::Seize { holder: world.bob.0, amount: 9_000 });
    assert_eq!(seized.amount, 2_000, "half of what Alice's 5,000 and Bob's 1,000 leave");
}

#[test]
fn a_request_can_be_taken_back_even_while_nothing_can_be_priced() {
    let (mut world, large, _) = queued();
    world.venue.admin(Admin::SetLimits(Limits { price_age_max: Millis(1), ..Limits::default() }));
    assert_eq!(world.run(world.alice, Command::Unqueue { skip: 0 }).shares, large);
    let none = "the sender has no shares in that part of the queue";
    world.refused(world.alice, Command::Unqueue { skip: 0 }, none);

    world.venue.admin(Admin::SetLimits(Limits::default()));
    world.quote(0, 20, 1_000);
    assert_eq!((world.serve().amount, world.worth(world.alice)), (1_000, 90_000));
    world.refused(world.maker, SERVE, "no redemption is queued");
}

#[test]
fn the_manager_adds_no_risk_while_the_queue_is_short_of_buyers() {
    let (mut world, ..) = queued();
    world.serve();
    world.refused(world.manager, trade(0, 1, 990, false), "redemptions are waiting for the books");
    world.take(0, -10);
    world.wait(Millis(10_000));
    world.run(world.manager, trade(0, 1, 990, false));
}

#[test]
fn crumbs_cannot_fill_or_block_the_queue() {
    let (mut world, _, bobs) = two_holders(200);
    world.refused(world.alice, Command::Queue { shares: 1 }, "queue all your shares, or more");

    // After a leaver who closed nothing, the one lot that this needs would cost more than it is worth.
    let shares = world.deposit(world.manager, 3);
    world.wait(DAY);
    world.redeem(world.bob, bobs / 10_000 * 9);
    world.run(world.manager, Command::Queue { shares });
    world.quote(0, 10, 992);
    assert_eq!(world.serve().shares, 0);
    let report = world.report(world.manager);
    assert_eq!((report.waiting, report.shares), (0, shares));
}

#[test]
fn a_request_that_has_not_moved_for_a_minute_can_be_passed() {
    let (mut world, ..) = queued();
    world.refused(world.bob, Command::Pass, "the queue has moved within a minute");
    world.wait(Millis(60_000));
    world.run(world.bob, Command::Pass);
    world.quote(0, 2, 1_000);
    assert_eq!(world.serve().amount, 1_000);
}

#[test]
fn one_holder_cannot_put_any_number_of_turns_ahead() {
    let mut world = World::new();
    let shares = world.deposit(world.alice, 100_000_000);
    world.deposit(world.bob, 1_000);
    world.wait(DAY);
    // With the rest pledged, one share is all that it has.
    for _ in 0..20 {
        let shares = world.report(world.bob).shares - 1;
        world.run(world.bob, Command::Pledge { lender: world.bob.0, shares });
        world.try_run(world.bob, Command::Queue { shares: 1 });
        world.run(world.bob, Command::Release { holder: world.bob.0 });
    }
    assert_eq!(world.report(world.bob).waiting, 1);
    world.redeem(world.alice, shares);
}

#[test]
fn a_long_queue_that_the_books_can_pay_keeps_nobody_waiting() {
    let (mut world, alices, bobs) = two_holders(200);
    for _ in 0..20 {
        world.run(world.alice, Command::Queue { shares: alices / 1_000 });
    }
    world.quote(0, 200, 1_000);
    assert_eq!(world.redeem(world.bob, bobs).amount, 10_000);
    assert_eq!(world.report(world.alice).waiting, 12);
}
