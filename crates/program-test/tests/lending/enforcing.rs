//! Secured loans that go bad. Alice's pledge is worth 100,000, less 200 for each tick below 1,000.

use crate::world::*;
use kestrel_examples::lender::{self, Command, Outcome};
use kestrel_examples::{Load, vault};
use kestrel_program_test::*;

fn borrowed(amount: i128) -> World {
    let mut world = World::secured();
    world.run(world.alice, Command::Borrow { amount });
    world
}

#[test]
fn anyone_can_enforce_a_covered_loan_and_the_borrower_pays_the_reward() {
    let mut world = borrowed(50_000);
    world.move_mark(800);
    world.bid(200, 800);
    let (outcome, reward) = world.enforce(world.supplier, world.alice);
    assert_eq!((outcome, reward), (Outcome { shares: 0, amount: 50_001, debt: 0 }, 2_500));
    assert!(world.value(world.supplier).abs_diff(1_000_001) <= 1);
}

#[test]
fn enforcing_takes_what_the_book_can_give_and_the_rest_later() {
    let mut world = borrowed(50_000);
    // The pledge of 55,000 covers the loan, but the vault's position ties up its margin.
    world.move_mark(775);
    let mut debt = 50_001;
    for (lots, left) in [(0, 50_001), (50, 36_905), (150, 0)] {
        if lots > 0 {
            world.bid(lots, 775);
        }
        let (outcome, _) = world.enforce(world.supplier, world.alice);
        assert!((outcome.debt - left).abs() <= 300, "{lots} lots left {outcome:?}");
        assert_about(outcome.amount, debt - outcome.debt);
        assert_about(world.value(world.supplier), 1_000_000);
        debt = outcome.debt;
    }
    assert_eq!(debt, 0);
}

#[test]
fn no_supplier_leaves_at_par_ahead_of_a_loss_that_nobody_has_enforced() {
    let mut world = borrowed(49_932);
    let leaver = world.new_supplier(1_000_000);
    // The pledge is worth 29,600. Leaving at par would put 21,743 of loss and reward on one supplier.
    world.move_mark(648);
    let paid = world.withdraw_all(leaver);
    assert_about(paid, 1_000_000 - (49_932 - 29_600 * 97 / 100) / 2);
    assert_about(world.value(world.supplier), paid);

    world.bid(200, 648);
    assert_eq!(world.enforce(leaver, world.alice).0.debt, 0);
    assert_about(world.withdraw_all(world.supplier) + paid, 2_000_000 - (49_932 - 29_600));
}

#[test]
fn a_leaver_can_name_the_least_that_it_will_take() {
    let mut world = borrowed(50_000);
    let shares = world.balance(world.supplier).shares / 2;
    world.move_mark(648);
    let at_least = |min_amount| Command::WithdrawAtLeast { shares, min_amount };
    assert_eq!(
        world.abort_message(world.supplier, at_least(500_000)),
        "the shares are worth too little"
    );
    assert_about(world.run(world.supplier, at_least(489_000)).amount, 489_356);
}

#[test]
fn no_new_supplier_buys_into_a_loss_or_its_recovery() {
    let mut world = borrowed(50_000);
    world.move_mark(648);
    assert_eq!(
        world.abort_message(world.maker, Command::Supply { amount: 1_000_000 }),
        "a loan is short of collateral: enforce it first"
    );
    world.bid(200, 648);
    world.enforce(world.supplier, world.alice);
    let newcomer = world.new_supplier(1_000_000);
    assert_about(world.withdraw_all(world.supplier), 979_600);
    assert_about(world.withdraw_all(newcomer), 1_000_000);
}

#[test]
fn nobody_earns_a_reward_while_suppliers_lose() {
    for by_itself in [true, false] {
        let mut world = borrowed(50_000);
        let friend = world.venue.open_account(RICH);
        world.move_mark(710);
        world.bid(200, 710);
        let (outcome, reward) =
            world.enforce(if by_itself { world.alice } else { friend }, world.alice);
        assert_eq!((outcome, reward), (Outcome { shares: 0, amount: 42_000, debt: 0 }, 0));
        assert!(world.value(world.supplier).abs_diff(992_000) <= 1);
    }
}

#[test]
fn a_defaulter_cannot_buy_its_collateral_cheaply_or_be_forgiven_in_a_dip() {
    let mut world = borrowed(50_000);
    // The vault is now 9 times long, so this bid would cost the pledge 6%.
    world.move_mark(560);
    world.venue.place(world.alice, world.market, Side::Buy, 200, 556);
    let before = world.value(world.supplier);
    assert_eq!(
        world.enforce(world.alice, world.alice).0,
        Outcome { shares: 0, amount: 0, debt: 50_001 }
    );
    assert_about(world.value(world.supplier), before);
    world.move_mark(1_000);
    assert_about(world.value(world.supplier), 1_000_000);
}

#[test]
fn one_borrowers_spare_collateral_does_not_hide_anothers_shortfall() {
    let mut world = World::new();
    world.open_secured_pool(&[]);
    let loans = [50_000, 1_000, 45_000, 30_000, 38_799, 38_900];
    for amount in loans {
        let borrower = world.venue.open_account(RICH);
        world.pledge(borrower, 100_000);
        world.run(borrower, Command::Borrow { amount });
    }
    world.vault_buys(1_200);
    world.move_mark(700);
    let shortfall: i128 = loans.iter().map(|loan| (loan - 38_800).max(0)).sum();
    assert_about(world.value(world.supplier), 1_000_000 - shortfall);
}

#[test]
fn a_new_pledge_saves_a_loan_and_enforcing_only_counts_it() {
    let mut world = borrowed(50_000);
    world.pledge(world.alice, 100_000);
    world.move_mark(450);
    world.bid(200, 450);
    let (outcome, reward) = world.enforce(world.supplier, world.alice);
    assert_eq!((outcome, reward), (Outcome { shares: 0, amount: 0, debt: 50_001 }, 0));
    assert_about(world.value(world.supplier), 1_000_000);
}

#[test]
fn nothing_is_seized_lent_or_priced_on_a_mark_that_is_not_trusted() {
    for doubt in ["halted", "jumping", "stale"] {
        let mut world = borrowed(49_000);
        let (alice, supplier, market) = (world.alice, world.supplier, world.market);
        world.bid(200, 700);
        if doubt == "jumping" {
            world.venue.admin(Admin::SetGuards(Guards::default()));
        } else {
            world.move_mark(700);
        }
        let calls = [
            (supplier, Command::Enforce { borrower: alice.0 }),
            (supplier, Command::Supply { amount: 1_000 }),
            (supplier, Command::Withdraw { shares: 1_000_000_000 }),
            (alice, Command::Borrow { amount: 1 }),
            (alice, Command::Repay),
        ]
        .map(|(sender, command)| {
            world.venue.queue(sender, lender::call(world.pool, command, Load::default()))
        });
        world.venue.next_boundary();
        let brief = Limits { price_age_max: Millis(1), ..Limits::default() };
        match doubt {
            "halted" => {
                _ = world.venue.admin(Admin::SetStatus { market, status: MarketStatus::Halted })
            }
            "stale" => _ = world.venue.admin(Admin::SetLimits(brief)),
            _ => world.venue.set_mark(market, Ticks(700)),
        }
        let [refused @ .., repaid] = calls.map(|call| world.venue.settle(call));
        let (stale, unpriced) =
            (Revert::Refused(Reject::StalePrice), Revert::Aborted(UNPRICED.into()));
        let expected = [stale.clone(), unpriced.clone(), unpriced, stale].map(Err);
        assert_eq!(refused.map(|receipt| receipt.outcome), expected, "{doubt}");
        assert_eq!(output::<Outcome>(&repaid).debt, 0, "{doubt}");
    }
}

fn halt(world: &mut World) {
    world.venue.admin(Admin::SetStatus { market: world.market, status: MarketStatus::Halted });
}

#[test]
fn a_dust_loan_that_cannot_be_valued_stops_no_supplier() {
    let mut world = borrowed(80);
    halt(&mut world);
    let newcomer = world.new_supplier(1_000_000);
    assert_about(world.withdraw_all(newcomer), 1_000_000 - 40);
}

#[test]
fn a_supplier_may_leave_during_a_halt_by_giving_up_the_loans_in_doubt() {
    let mut world = borrowed(50_000);
    let leaver = world.new_supplier(1_000_000);
    let shares = world.balance(leaver).shares;
    halt(&mut world);
    assert_eq!(world.abort_message(leaver, Command::Withdraw { shares }), UNPRICED);
    let paid = world.run(leaver, Command::WithdrawAtLeast { shares, min_amount: 970_000 });
    assert_about(paid.amount, 975_000);
}

#[test]
fn a_covered_loan_is_enforced_at_any_bid_that_repays_it() {
    // The pledge is worth 60,000, of which selling 200 lots at 746 costs 10,800.
    for (mark, bid, queued) in [(800, 790, 0), (800, 770, 0), (800, 746, 0), (770, 760, 12)] {
        let mut world = borrowed(49_000);
        for _ in 0..queued {
            let holder = world.venue.open_account(RICH);
            world.ask_vault(holder, vault::Command::DepositAndQueue { amount: 1_000 });
        }
        world.move_mark(mark);
        world.bid(200, bid);
        let mut debt = 49_000;
        for _ in 0..6 {
            let receipt =
                world.try_run(world.supplier, Command::Enforce { borrower: world.alice.0 });
            debt = kestrel_examples::output(&receipt).map_or(debt, |it: Outcome| it.debt);
        }
        assert_about(world.value(world.supplier), 1_000_000);
        // What is left is back within its ratio.
        assert!(debt < 49_000 / 8, "a bid of {bid} left {debt}");
    }
}
