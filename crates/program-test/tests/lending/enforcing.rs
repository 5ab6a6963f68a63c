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
    let (mut debt, mut counted) = (50_001, world.value(world.supplier));
    for (lots, left) in [(0, 50_001), (50, 36_905), (150, 0)] {
        if lots > 0 {
            world.bid(lots, 775);
        }
        let (outcome, _) = world.enforce(world.supplier, world.alice);
        assert!((outcome.debt - left).abs() <= 300, "{lots} lots left {outcome:?}");
        assert_about(outcome.amount, debt - outcome.debt);
        let value = world.value(world.supplier);
        // What is left of the pledge counts at its value less 5% of its positions.
        let lots_held = i128::from(
            world.venue.account(world.vault).positions.iter().map(|it| it.lots.0).sum::<i64>(),
        );
        let sale_value = lots_held * 275 - lots_held * 775 / 20;
        assert_about(value, 1_000_000 - (outcome.debt - sale_value).max(0));
        assert!(value >= counted);
        (debt, counted) = (outcome.debt, value);
    }
    assert_eq!(debt, 0);
    assert_about(counted, 1_000_000);
}

#[test]
fn no_supplier_leaves_at_par_ahead_of_a_loss_that_nobody_has_enforced() {
    let mut world = borrowed(49_932);
    let leaver = world.new_supplier(1_000_000);
    // The pledge is worth 29,600. Leaving at par would put 21,743 of loss and reward on one supplier.
    world.move_mark(648);
    let paid = world.withdraw_all(leaver);
    let counted = paid + world.value(leaver);
    assert_about(counted, 1_000_000 - (49_932 - (29_600 - 200 * 648 / 20)) / 2);
    assert_about(world.value(world.supplier), counted);

    world.bid(200, 648);
    assert_eq!(world.enforce(leaver, world.alice).0.debt, 0);
    assert_about(world.withdraw_all(leaver) + paid, 1_000_000 - (49_932 - 29_600) / 2);
    assert_about(world.withdraw_all(world.supplier), 1_000_000 - (49_932 - 29_600) / 2);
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
    assert_about(world.run(world.supplier, at_least(486_000)).amount, 486_560);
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
    // This bid is beyond the band, however long the sale has run.
    world.move_mark(560);
    world.venue.place(world.alice, world.market, Side::Buy, 200, 531);
    let before = world.value(world.supplier);
    for _ in 0..6 {
        world.wait_ten_minutes();
        let (outcome, _) = world.enforce(world.alice, world.alice);
        assert_eq!(outcome, Outcome { shares: 0, amount: 0, debt: 50_001 });
    }
    assert_about(world.value(world.supplier), before);
    world.move_mark(1_000);
    assert_about(world.value(world.supplier), 1_000_000);
}

#[test]
fn makers_get_time_to_outbid_a_defaulter() {
    let mut world = borrowed(50_000);
    world.move_mark(700);
    world.venue.place(world.alice, world.market, Side::Buy, 200, 668);
    for _ in 0..60 {
        assert_eq!(world.enforce(world.alice, world.alice).0.amount, 0);
    }
    world.bid(200, 698);
    assert_about(world.enforce(world.alice, world.alice).0.amount, 40_000 - 200 * 2);
}

#[test]
fn a_sale_goes_further_at_once_by_what_waiting_has_cost() {
    let mut world = after_a_gap(300, 830);
    world.bid(10_000, 700);
    assert_eq!(world.enforce(world.maker, world.alice).0.amount, 0);
    world.move_mark(820);
    world.bid(10_000, 790);
    assert_eq!(world.enforce(world.maker, world.alice).0.amount, 0);
    world.bid(10_000, 795);
    assert_about(world.enforce(world.maker, world.alice).0.amount, 100_000 - 300 * 205);
}

#[test]
fn a_manager_cannot_make_its_loan_short_by_levering_up() {
    let mut world = after_a_gap(1_900, 1_000);
    world.venue.place(world.alice, world.market, Side::Buy, 1_900, 955);
    enforce_six_times(&mut world, true);
    assert_about(world.value(world.supplier), 1_000_000);
}

#[test]
fn one_borrowers_spare_collateral_does_not_hide_anothers_shortfall() {
    let mut world = World::new();
    world.open_secured_pool(&[]);
    let loans = [50_000, 1_000, 45_000, 30_000, 32_999, 33_100];
    for amount in loans {
        let borrower = world.venue.open_account(RICH);
        world.pledge(borrower, 100_000);
        world.run(borrower, Command::Borrow { amount });
    }
    world.vault_buys(1_200);
    world.move_mark(700);
    let shortfall: i128 = loans.iter().map(|loan| (loan - 33_000).max(0)).sum();
    assert_about(world.value(world.supplier), 1_000_000 - shortfall);
}

#[test]
fn a_new_pledge_saves_a_loan_and_enforcing_only_counts_it() {
    let mut world = borrowed(50_000);
    world.pledge(world.alice, 100_000);
    world.move_mark(450);
    world.bid(200, 450);
    let (outcome, reward) = world.enforce(world.supplier, world.alice);
    assert_eq!((outcome.amount, reward, world.balance(world.alice).debt), (0, 0, 50_001));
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
            (alice, Command::Borrow { amount: 1 }),
            (supplier, Command::Withdraw { shares: 100_000_000_000 }),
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
        let [refused @ .., withdrawn, repaid] = calls.map(|call| world.venue.settle(call));
        let (stale, unpriced) =
            (Revert::Refused(Reject::StalePrice), Revert::Aborted(UNPRICED.into()));
        let expected = [stale.clone(), unpriced, stale].map(Err);
        assert_eq!(refused.map(|receipt| receipt.outcome), expected, "{doubt}");
        assert_about(output::<Outcome>(&withdrawn).amount, (1_000_000 - 49_000) / 10);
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
fn a_supplier_who_leaves_during_a_halt_is_paid_nothing_for_the_loans_in_doubt() {
    let mut world = borrowed(50_000);
    let leaver = world.new_supplier(1_000_000);
    let shares = world.balance(leaver).shares;
    halt(&mut world);
    let more = Command::WithdrawAtLeast { shares, min_amount: 975_010 };
    assert_eq!(world.abort_message(leaver, more), "the shares are worth too little");
    let paid = world.run(leaver, Command::WithdrawAtLeast { shares, min_amount: 970_000 });
    assert_about(paid.amount, 975_000);
}

#[test]
fn a_supplier_may_leave_without_asking_the_vault_and_keeps_its_part_of_the_loans() {
    for loan in [1, 50_000] {
        let mut world = borrowed(loan);
        let leaver = world.new_supplier(1_000_000);
        let shares = world.balance(leaver).shares;
        let pause = |world: &mut World, paused| {
            world.venue.admin(Admin::PauseProgram { program: world.vault, paused });
            world.venue.next_boundary();
        };
        pause(&mut world, true);
        let abandon = |min_amount| Command::Abandon { shares, min_amount };
        assert_eq!(
            world.abort_message(leaver, abandon(1_000_001)),
            "the shares are worth too little"
        );
        assert_about(world.run(leaver, abandon(970_000)).amount, 1_000_000 - loan / 2);
        pause(&mut world, false);
        assert_about(world.value(world.supplier), 1_000_000);
        assert_about(world.value(leaver), loan / 2);
    }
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

/// Alice owes 49,000 on a pledge of 100,000, which was `lots` long before the mark fell.
fn after_a_gap(lots: u64, mark: u32) -> World {
    let mut world = World::new();
    world.open_secured_pool(&[]);
    world.pledge(world.alice, 100_000);
    world.vault_buys(lots);
    world.run(world.alice, Command::Borrow { amount: 49_000 });
    world.move_mark(mark);
    world
}

/// Gives what suppliers recovered. If it `waits`, the calls are ten minutes apart.
pub fn enforce_six_times(world: &mut World, waits: bool) -> i128 {
    let enforce = Command::Enforce { borrower: world.alice.0 };
    let receipts = [(); 6].map(|()| {
        if waits {
            world.wait_ten_minutes();
        }
        world.try_run(world.maker, enforce.clone())
    });
    receipts.iter().filter_map(kestrel_examples::output).map(|it: Outcome| it.amount).sum()
}

#[test]
fn a_short_loan_is_sold_into_deep_bids_for_no_less_than_the_books_counted() {
    for (mark, bid) in [(830, 820), (830, 805), (830, 790), (800, 780), (750, 730)] {
        let mut world = after_a_gap(300, mark);
        let counted = world.value(world.supplier);
        world.bid(10_000, bid);
        let fetched = 100_000 - 300 * (1_000 - i128::from(bid));
        assert_about(enforce_six_times(&mut world, bid * 100 < mark * 98), fetched);
        assert!(world.value(world.supplier) >= counted, "a bid of {bid} under {mark}");
    }
}

#[test]
fn a_small_loan_is_enforced_though_the_vault_is_short_of_margin() {
    let mut world = after_a_gap(1, 1_000);
    world.ask_vault(world.maker, vault::Command::Deposit { amount: 1_900_000, min_shares: 0 });
    world.vault_buys(5_999);
    let free = MarketTerms { maker_fee: Ppm(0), taker_fee: Ppm(0), ..MarketTerms::default() };
    let terms = MarketTerms { leverage_max: 3, ..free };
    world.venue.admin(Admin::SetTerms { market: world.market, terms });
    world.move_mark(830);
    world.bid(10_000, 820);
    assert!((45_500..=46_000).contains(&enforce_six_times(&mut world, false)));
}

#[test]
fn no_queue_in_the_vault_keeps_a_loan_from_being_enforced() {
    // Requests that stay, and then the empty places of requests that were taken back.
    for (crumbs, rounds_taken_back, mark) in [(100, 0, 780), (9, 17, 740)] {
        let mut world = borrowed(49_000);
        let (alice, vault) = (world.alice, world.vault);
        let crumb = vault::Command::DepositAndQueue { amount: 1 };
        let queue = |world: &mut World, count| {
            for _ in 0..count {
                world.venue.queue(alice, vault::call(vault, crumb.clone(), Load::default()));
            }
            (0..2).for_each(|_| world.venue.next_boundary());
        };
        world.ask_vault(world.maker, crumb.clone());
        for round in 0..rounds_taken_back {
            queue(&mut world, 1_000);
            world.ask_vault(alice, vault::Command::Unqueue { skip: 1_000 * round });
        }
        queue(&mut world, crumbs);
        world.move_mark(mark);
        world.bid(10_000, mark);
        let recovered = enforce_six_times(&mut world, false);
        assert!(recovered >= 49_000, "{recovered} behind {crumbs} crumbs");
    }
}

/// Alice owes 49,000 on a pledge of 100,000, in a vault that is long 150 lots and
/// holds this much as cash.
pub fn with_cash(thousands: u32, mark: u32) -> World {
    let mut world = after_a_gap(150, 1_000);
    let set_aside = vault::Rebalance {
        market: world.market.0,
        orders: 0,
        depth_ticks: 1,
        take_lots: 0,
        sell_ppm: 0,
        reserve_lots: thousands,
        seed: 0,
    };
    world.ask_vault(world.alice, vault::Command::Rebalance(set_aside));
    world.move_mark(mark);
    world
}

#[test]
fn cash_that_the_vault_sets_aside_does_not_cheapen_a_pledge() {
    for (thousands, mark) in [(0, 750), (50, 750), (40, 700), (50, 690), (30, 660)] {
        let mut world = with_cash(thousands, mark);
        let sale_value = 100_000 - 150 * (1_000 - i128::from(mark)) - 150 * i128::from(mark) / 20;
        let promised = 1_000_000 - (49_000 - sale_value).max(0);
        let counted = world.value(world.supplier);
        // The manager bids for her own collateral, 9% under the mark.
        world.venue.place(world.alice, world.market, Side::Buy, 150, mark * 91 / 100);
        enforce_six_times(&mut world, true);
        let values = [counted, world.value(world.supplier)];
        assert!(values.iter().all(|it| it.abs_diff(promised) <= 3), "{values:?} of {promised}");
    }
}
