//! Loans whose buyers want more than the pool's discount.
//!
//! On the default ratios, Alice owes 49,000 on a pledge of 100,000 that is long 290 lots at 1,000.

use crate::world::*;
use kestrel_examples::lender::{
    self, AUCTION_FALL_MS, AUCTION_MS, Collateral, Command, Outcome, SLIDE_MS,
};
use kestrel_examples::vault;
use kestrel_program_test::*;
use rand::{Rng, SeedableRng, seq::IndexedRandom};

const FALL: Millis = Millis(AUCTION_FALL_MS);

fn value(mark: u32) -> i128 {
    100_000 - 290 * (1_000 - i128::from(mark))
}

/// The pledge's value, less this much of its positions.
fn less(percent: i128, mark: u32) -> i128 {
    value(mark) - 290 * i128::from(mark) * percent / 100
}

/// The loan's auction has just opened at this mark.
fn opened_at(mark: u32) -> World {
    let mut world = World::new();
    world.deploy_pair([vault::WASM, lender::WASM]);
    world.pledge(world.alice, 100_000);
    world.run(world.alice, Command::Borrow { amount: 49_000 });
    world.vault_buys(290);
    world.move_mark(mark);
    world.open_auction(world.alice);
    world
}

impl World {
    /// Bids for the pledge at this price for the whole, and gives what was paid.
    fn offer(&mut self, price: i128) -> Option<i128> {
        let min_shares = 100_000_000_000 * price.min(49_000) / price;
        let bid = Command::EnforceAtLeast { borrower: self.alice.0, min_shares };
        let receipt = self.spend(self.maker, bid, price);
        receipt.outcome.is_ok().then(|| output::<Outcome>(&receipt).amount)
    }

    fn lone_defaulter_pays(&mut self) -> i128 {
        self.wait(Millis(AUCTION_MS - 60_000));
        self.enforce(self.alice, self.alice).0.amount
    }
}

#[test]
fn a_slide_sells_the_pledge_to_a_buyer_who_wants_more_than_the_discount() {
    let mut world = opened_at(820);
    world.wait(FALL);
    assert_eq!(world.offer(less(3, 820)), None);
    world.move_mark(780);
    world.wait(FALL);
    let paid = world.offer(less(3, 780)).expect("the buyer is served");
    assert!(paid > less(4, 780) - 100, "{paid}");
    world.move_mark(660);
    assert_about(world.value(world.supplier), 1_000_000 - 49_000 + paid);
}

#[test]
fn a_slide_counts_across_auctions() {
    let mut world = opened_at(820);
    let sold_at = (700..820).rev().find(|&mark| {
        world.wait(Millis(AUCTION_MS));
        world.move_mark(mark);
        world.open_auction(world.alice);
        world.wait(Millis(2 * AUCTION_FALL_MS));
        world.offer(less(3, mark)).is_some()
    });
    // Half of a fall of 4,930 is the first to pass 1% of the positions.
    assert_eq!(sold_at, Some(803));
}

#[test]
fn a_borrowers_spare_collateral_is_auctioned_before_suppliers_lose_anything() {
    let mut world = opened_at(865);
    assert_eq!(world.offer(less(3, 865)), None);
    world.wait(Millis(AUCTION_FALL_MS / 2));
    assert_eq!(world.offer(less(4, 865)), None);
    assert_about(world.offer(less(3, 865)).expect("the buyer is served"), 49_000);
    assert_about(world.value(world.supplier), 1_000_000);

    // However long it runs, it is never at their cost.
    let mut world = opened_at(865);
    world.move_mark(850);
    assert_about(world.lone_defaulter_pays(), 49_000);

    // Nor does it run their auction down ahead of a gap.
    let mut world = opened_at(865);
    world.wait(FALL);
    world.move_mark(800);
    assert_eq!(world.enforce(world.alice, world.alice).0.amount, value(800));
}

#[test]
fn repaying_a_hundredth_ends_the_auction_of_spare_collateral_and_a_crumb_does_not() {
    for (repaid, is_sold) in [(1, true), (500, false)] {
        let mut world = opened_at(860);
        world.wait(FALL);
        world.spend(world.alice, Command::Repay, repaid).outcome.unwrap();
        assert_eq!(world.offer(less(3, 860)).is_some(), is_sold, "{repaid}");
    }
}

#[test]
fn waiting_gains_a_defaulter_only_half_of_a_further_fall_and_at_most_half_the_pledge() {
    let floors = [
        (830, less(2, 830)),
        (820, less(2, 820)),
        (800, less(2, 800) - 290 * 20 / 2),
        (720, value(720) / 2),
    ];
    for (mark, floor) in floors {
        let mut world = opened_at(820);
        world.move_mark(mark);
        assert_about(world.value(world.supplier), 1_000_000 - 49_000 + floor);
        assert_about(world.lone_defaulter_pays(), floor);
    }
}

#[test]
fn a_gap_during_an_auction_does_not_hurry_it() {
    let mut world = opened_at(820);
    world.wait(FALL);
    world.move_mark(760);
    assert_eq!(world.offer(less(2, 760) - 100), None);
}

#[test]
fn a_slide_that_is_a_day_old_or_has_ended_in_a_sale_cheapens_no_later_loan() {
    let mut world = opened_at(820);
    world.wait(Millis(SLIDE_MS));
    world.move_mark(780);
    world.open_auction(world.alice);
    assert_about(world.value(world.supplier), 1_000_000 - 49_000 + less(2, 780));
    assert_about(world.lone_defaulter_pays(), less(2, 780));

    let before = world.value(world.supplier);
    let pledge = vault::Command::Pledge { lender: world.pool.0, shares: 100_000_000_000 };
    world.ask_vault(world.alice, pledge);
    world.run(world.alice, Command::Borrow { amount: 18_000 });
    world.move_mark(720);
    world.open_auction(world.alice);
    assert_about(world.value(world.supplier), before - 18_000 + less(2, 720));
    assert_about(world.lone_defaulter_pays(), less(2, 720));
}

/// Loans of any size go short at different marks. One is on a live credit line, and one on a line that dies.
#[test]
fn no_sale_in_a_slide_brings_less_than_the_books_counted() {
    let mut deep_sales = 0;
    for seed in 0..20 {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut world = World::new();
        let borrowers = [(); 4].map(|()| world.venue.open_account(RICH));
        let terms = vault::loose_terms(world.alice);
        world.vault = world.venue.deploy(world.alice, vault::WASM, &terms);
        world.open_pool(Some(Collateral::of(world.vault.0)), &borrowers[..2]);
        for (borrower, most) in borrowers.into_iter().zip([150_000, 150_000, 50_000, 50_000]) {
            world.pledge(borrower, 100_000);
            let amount = random.random_range(most * 2 / 3..most);
            world.run(borrower, Command::Borrow { amount });
        }
        world.vault_buys(4 * 290);
        world.drain(borrowers[0], 0);
        world.drain(borrowers[1], 60_000);
        for mark in (720..840).rev().step_by(10) {
            world.move_mark(mark);
            let counted = world.value(world.supplier);
            for _ in 0..3 {
                world.wait(Millis(random.random_range(0..2 * AUCTION_FALL_MS)));
                let enforce = Command::Enforce { borrower: borrowers.choose(random).unwrap().0 };
                let most = [0, 0, 3_000, 3_000, 100_000][random.random_range(0..5)];
                let receipt = world.spend(world.maker, enforce, most);
                if receipt.outcome.is_ok() {
                    let Outcome { shares, amount, .. } = output(&receipt);
                    deep_sales += u32::from(amount < less(3, mark) * shares / 100_000_000_000);
                }
                let value = world.value(world.supplier);
                assert!(value >= counted - 3, "seed {seed}, mark {mark}: {counted} to {value}");
            }
        }
    }
    assert!(deep_sales >= 20, "only {deep_sales} sales were far below the sale value");
}

#[test]
fn a_short_loan_goes_to_the_books_at_once_as_far_as_they_pay_its_sale_value() {
    for (bid, lots, sold) in [(810, 900, 290), (810, 145, 145), (800, 900, 0)] {
        let mut world = opened_at(820);
        world.venue.place(world.maker, world.market, Side::Buy, lots, bid);
        let receipt = world.spend(world.supplier, Command::Enforce { borrower: world.alice.0 }, 0);
        assert_eq!(receipt.outcome.is_ok(), sold > 0);
        let in_books = value(820) - 290 * i128::from(820 - bid);
        let counted = (in_books * sold + less(2, 820) * (290 - sold)) / 290;
        assert_about(world.value(world.supplier), 1_000_000 - 49_000 + counted);
    }
}
