//! Suppliers who leave while loans are short or in doubt.

use crate::world::*;
use kestrel_examples::lender::{AUCTION_FALL_MS, CREDIT_LINES_MAX, Command, Loans};
use kestrel_program_test::*;
use rand::{Rng, SeedableRng};

const SHORT: &str = "a loan on the vault's shares is short or has no price: enforce it first";

/// Two suppliers of 1,000,000, and a loan of 50,000 on a pledge of 100,000 that is long 200 lots.
fn secured() -> (World, AccountId) {
    let mut world = World::secured();
    world.run(world.alice, Command::Borrow { amount: 50_000 });
    let leaver = world.new_supplier(1_000_000);
    (world, leaver)
}

/// The same suppliers, and 500,000 on the credit of a borrower who has 600,000 and is long 3,000 lots.
fn on_credit() -> (World, AccountId) {
    let mut world = World::new();
    let (alice, market) = (world.alice, world.market);
    world.open_secured_pool(&[alice]);
    let leaver = world.new_supplier(1_000_000);
    world.run(alice, Command::Borrow { amount: 500_000 });
    world.drain(alice, 600_000);
    world.venue.place(world.maker, market, Side::Sell, 3_000, 1_000);
    world.venue.place(alice, market, Side::Buy, 3_000, 1_000);
    (world, leaver)
}

impl World {
    fn halt(&mut self, is_halted: bool) {
        let status = if is_halted { MarketStatus::Halted } else { MarketStatus::Open };
        self.venue.admin(Admin::SetStatus { market: self.market, status });
    }

    pub fn pause(&mut self, paused: bool) {
        self.venue.admin(Admin::PauseProgram { program: self.vault, paused });
        self.venue.next_boundary();
    }
}

#[test]
fn a_halt_or_a_pause_keeps_no_supplier_from_its_cash_and_costs_it_nothing() {
    for doubt in [World::halt, World::pause] {
        let (mut world, leaver) = secured();
        doubt(&mut world, true);
        assert_about(world.withdraw_all(leaver), 975_000);
        assert_about(world.withdraw_all(world.supplier), 975_000);
        doubt(&mut world, false);
        assert_about(world.value(leaver), 25_000);
        assert_about(world.value(world.supplier), 25_000);
    }
}

#[test]
fn a_leaver_and_a_stayer_bear_the_same_part_of_several_short_loans() {
    let mut world = World::new();
    world.open_secured_pool(&[]);
    let leaver = world.new_supplier(1_000_000);
    let borrowers = [50_000, 50_000, 10_000, 48_000].map(|amount| {
        let borrower = world.venue.open_account(RICH);
        world.pledge(borrower, 100_000);
        world.run(borrower, Command::Borrow { amount });
        borrower
    });
    world.vault_buys(800);
    world.move_mark(700);
    let paid = world.withdraw_all(leaver);
    world.wait(Millis(AUCTION_FALL_MS));
    for short in [0, 1, 3] {
        assert_about(world.enforce(world.maker, borrowers[short]).0.amount, 33_000);
    }
    let each = 1_000_000 - (148_000 - 3 * 33_000) / 2;
    assert_about(paid + world.withdraw_all(leaver), each);
    assert_about(world.value(world.supplier), each);
}

#[test]
fn a_leaver_gets_its_part_of_what_a_later_sale_brings() {
    let (mut world, leaver) = secured();
    world.move_mark(700);
    assert_about(world.withdraw_all(leaver), 1_000_000 - 50_000 / 2);
    assert_about(world.value(leaver), 33_000 / 2);
    let price = world.enforce(world.maker, world.alice).0.amount;
    assert!(price > 39_900, "{price}");
    let newcomer = world.new_supplier(1_000_000);
    assert_about(world.withdraw_all(leaver), price / 2);
    assert_about(world.withdraw_all(world.supplier), 1_000_000 - (50_000 - price) / 2);
    assert_about(world.withdraw_all(newcomer), 1_000_000);
}

#[test]
fn a_leaver_earns_the_interest_of_its_stake_and_no_other() {
    let (mut world, leaver) = secured();
    world.pause(true);
    world.withdraw_all(leaver);
    world.venue.skip_time(YEAR);
    let repaid = world.run(world.alice, Command::Repay).amount;
    assert_about(world.value(leaver), repaid / 2);
}

#[test]
fn interest_on_other_loans_wins_no_leaver_its_loss_back() {
    let mut world = World::new();
    let lines @ [lost, friend, sound] = [(); 3].map(|()| world.venue.open_account(RICH));
    world.open_secured_pool(&lines);
    let leaver = world.new_supplier(1_000_000);
    for (line, amount) in lines.into_iter().zip([8_000, 1_000, 600_000]) {
        world.run(line, Command::Borrow { amount });
    }
    world.drain(lost, 4_500);
    world.drain(friend, 600);
    let paid = world.withdraw_all(leaver);
    world.venue.skip_time(Millis(29 * DAY.0));
    let interest = world.run(sound, Command::Repay).amount - 600_000;
    assert_about(paid + world.value(leaver), 1_000_000 - 3_900 / 2);
    assert_about(world.value(world.supplier), 1_000_000 - 3_900 / 2 + interest);
}

/// Each leaves at some point of a fall, in a pause or not. Prices then come back part of the way, or all.
#[test]
fn whenever_equal_suppliers_leave_they_end_with_the_same() {
    for seed in 0..12 {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (mut world, first) = secured();
        let leavers = [first, world.new_supplier(1_000_000), world.new_supplier(1_000_000)];
        let paid = leavers.map(|leaver| {
            world.move_mark(random.random_range(600..700));
            world.pause(random.random());
            world.withdraw_all(leaver)
        });
        world.pause(false);
        world.move_mark(random.random_range(700..850));
        let stayed = world.value(world.supplier);
        for (leaver, paid) in leavers.into_iter().zip(paid) {
            let total = paid + world.value(leaver);
            assert!((total - stayed).abs() <= 4, "seed {seed}: {total} against {stayed}");
        }
    }
}

#[test]
fn a_dip_counts_a_line_at_its_borrowers_equity_and_writes_nothing_off() {
    for (mark, short) in [(965, 5_000), (850, 350_000)] {
        let (mut world, leaver) = on_credit();
        world.move_mark(mark);
        let supply = world.abort_message(world.maker, Command::Supply { amount: 1_000 });
        assert_eq!(supply, "a borrower's equity may not cover its credit line");
        let paid = world.withdraw_all(leaver);
        assert_about(paid, 750_000);
        assert_about(paid + world.value(leaver), 1_000_000 - short / 2);
        world.move_mark(1_000);
        assert_about(world.value(world.supplier), 1_000_000);
        assert_about(paid + world.value(leaver), 1_000_000);
    }
}

#[test]
fn a_leaver_shares_in_what_is_repaid_of_a_line_that_died_after_it_left() {
    let (mut world, leaver) = on_credit();
    world.move_mark(900);
    assert_about(world.withdraw_all(leaver), 750_000);
    world.venue.send(world.alice, Op::SetViewer { viewer: world.pool, sees: false });
    assert_about(world.value(world.supplier), 750_000);
    world.venue.admin(Admin::Deposit { account: world.alice, amount: RICH });
    world.run(world.alice, Command::Repay);
    assert_about(world.value(leaver), 250_000);
    assert_about(world.value(world.supplier), 1_000_000);
}

#[test]
fn a_paused_vault_takes_nothing_from_a_line_that_equity_covers() {
    let (mut world, leaver) = on_credit();
    world.pause(true);
    let shares = world.balance(leaver).shares / 2;
    assert_about(world.run(leaver, Command::Abandon { shares, min_amount: 1 }).amount, 500_000);
    assert_about(world.withdraw_all(leaver), 500_000);
    let listed: Loans = output(&world.try_run(leaver, Command::Enforceable { from: 0 }));
    assert!(listed.borrowers.is_empty());
}

#[test]
fn a_leaver_takes_and_sells_a_stake_in_every_line_in_one_call() {
    let mut world = World::new();
    let lines = Vec::from_iter((0..CREDIT_LINES_MAX).map(|_| world.venue.open_account(RICH)));
    world.open_secured_pool(&lines);
    let leaver = world.new_supplier(1_000_000);
    for &line in &lines {
        world.pledge(line, 1_000);
        world.run(line, Command::Borrow { amount: 10_000 });
    }
    lines.iter().for_each(|&line| world.drain(line, 7_000));
    assert_about(world.withdraw_all(leaver), 1_000_000 - 640_000 / 2);
    lines.iter().for_each(|&line| world.drain(line, 0));
    let (own, stayed) = (world.value(leaver), world.value(world.supplier));
    // Each stake is rounded down.
    assert!((0..=128).contains(&(stayed - 680_000 - own)), "{own} beside {stayed}");
    let sale = Command::WithdrawAtLeast { shares: 0, min_amount: own - 128 };
    assert!(world.run(leaver, sale).amount <= own);
}

/// Every line is short, and so is a large secured loan. Gives the lines, a supplier, and what a crowd left with.
fn all_in_doubt() -> (World, Vec<AccountId>, AccountId, i128) {
    let mut world = World::new();
    let lines = Vec::from_iter((0..CREDIT_LINES_MAX).map(|_| world.venue.open_account(RICH)));
    world.open_secured_pool(&lines);
    let [leaver, _] = [1_000_000, 2_000_000].map(|it| world.new_supplier(it));
    for &line in &lines {
        world.pledge(line, 1_000);
        world.run(line, Command::Borrow { amount: 10_000 });
    }
    world.pledge(world.alice, 2_200_000);
    world.vault_buys(4_400);
    world.run(world.alice, Command::Borrow { amount: 1_080_000 });
    let crowd_paid = crowd_out(&mut world, |it| {
        it.move_mark(700);
        lines.iter().for_each(|&line| it.drain(line, 7_000));
    });
    (world, lines, leaver, crowd_paid)
}

#[test]
fn a_supplier_leaves_in_the_call_in_which_every_line_dies_during_a_slide() {
    let (mut world, lines, leaver, _) = all_in_doubt();
    let shares = world.balance(leaver).shares / 20;
    lines.iter().for_each(|&line| world.drain(line, 0));
    for mark in [680, 690] {
        world.wait(Millis(AUCTION_FALL_MS));
        world.move_mark(mark);
        assert!(world.run(leaver, Command::Withdraw { shares }).amount > 25_000);
    }
}

#[test]
fn a_leaver_takes_and_sells_every_stake_behind_a_crowd_and_beside_a_large_short_pledge() {
    let (mut world, lines, leaver, crowd_paid) = all_in_doubt();
    let paid = world.withdraw_all(leaver);
    assert_about(paid, (4_000_000 + CROWD - crowd_paid - 640_000 - 1_080_000) / 4);
    lines.iter().for_each(|&line| world.drain(line, 0));
    let (own, stayed) = (world.value(leaver), world.value(world.supplier));
    assert!((0..=128).contains(&(stayed - paid - own)), "{paid} and {own} beside {stayed}");
    let sale = Command::WithdrawAtLeast { shares: 0, min_amount: own - 128 };
    assert!(world.run(leaver, sale).amount <= own);
}

#[test]
fn a_crowd_of_leavers_has_its_part_after_every_line_has_died_in_one_call() {
    crowd_leaves_and_every_line_dies(true, 994_000..995_000);
}

/// The supplier who stays bears all 6,400, and has under 100 of interest.
#[test]
fn but_none_in_the_loss_of_lines_that_were_sound_when_it_left() {
    crowd_leaves_and_every_line_dies(false, 993_600..993_700);
}

fn crowd_leaves_and_every_line_dies(are_short: bool, stayer_has: std::ops::Range<i128>) {
    let mut world = World::new();
    let lines = Vec::from_iter((0..CREDIT_LINES_MAX).map(|_| world.venue.open_account(RICH)));
    world.open_secured_pool(&lines);
    world.pledge(world.alice, 2_200_000);
    world.vault_buys(4_400);
    let leavers = [(); 112].map(|()| world.new_supplier(100));
    let late = [(); 17].map(|()| world.new_supplier(10_000));
    world.run(world.alice, Command::Borrow { amount: 1_080_000 });
    lines.iter().for_each(|&line| _ = world.run(line, Command::Borrow { amount: 100 }));
    lines.iter().filter(|_| are_short).for_each(|&line| world.drain(line, 90));
    let mut mark = 780;
    world.move_mark(mark);
    let paid = leavers.map(|leaver| world.withdraw_all(leaver));
    // Each leaves after another fall of the pool's price by over a tenth.
    let mut worth = i128::MAX / 1_000;
    let paid_late = late.map(|leaver| {
        while world.value(world.supplier) > worth * 895 / 1_000 {
            mark -= 1;
            world.move_mark(mark);
        }
        worth = world.value(world.supplier);
        world.withdraw_all(leaver)
    });
    // The cash and each stake are rounded down apart, so half as many shares would fetch nothing.
    world.run(world.supplier, Command::WithdrawAtLeast { shares: 20_000_000, min_amount: 1 });

    lines.iter().for_each(|&line| world.drain(line, 0));
    world.move_mark(1_000);
    let stayed = world.value(world.supplier);
    assert!(stayer_has.contains(&stayed), "{stayed}");
    let stayed = stayed + if are_short { 0 } else { 6_400 };
    for place in [0, leavers.len() - 1] {
        assert_about(paid[place] + world.value(leavers[place]), stayed / 10_000);
    }
    for place in [0, late.len() - 1] {
        assert_about(paid_late[place] + world.value(late[place]), stayed / 100);
    }
}

/// What the crowd supplies in all.
pub const CROWD: i128 = 128 * 10;

/// Has a crowd leave with crumbs, once `doubt` has made a loan short. Gives what it was paid.
pub fn crowd_out(world: &mut World, doubt: impl FnOnce(&mut World)) -> i128 {
    let crumbs = Vec::from_iter((0..128).map(|_| world.new_supplier(10)));
    doubt(world);
    let leave = |crumb| {
        let shares = world.balance(crumb).shares;
        world.run(crumb, Command::WithdrawAtLeast { shares, min_amount: 1 }).amount
    };
    crumbs.into_iter().map(leave).sum()
}

/// Loans are half of the pool, so its price falls and rises by up to a third.
#[test]
fn those_who_leave_after_a_crowd_end_with_the_same_as_those_who_stay() {
    for seed in 0..6 {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut world = World::new();
        world.open_secured_pool(&[]);
        world.pledge(world.alice, 2_000_000);
        world.vault_buys(4_000);
        let [stayer, leavers @ ..] = [(); 41].map(|()| world.new_supplier(25_000));
        world.run(world.alice, Command::Borrow { amount: 1_000_000 });
        let crowd_paid = crowd_out(&mut world, |it| it.move_mark(700));
        // The only loan is in doubt, so each is paid its part of the idle cash.
        let cash = (1_025_000 + CROWD - crowd_paid) * 25_000 / 2_025_000;
        let paid = leavers.map(|leaver| {
            world.move_mark(random.random_range(600..750));
            let (own, others) = (world.value(leaver), world.value(stayer));
            let paid = world.withdraw_all(leaver);
            assert_about(paid, cash);
            assert_about(paid + world.value(leaver), own);
            assert_about(world.value(stayer), others);
            paid
        });
        assert_eq!(world.abort_message(world.alice, Command::Borrow { amount: 1 }), SHORT);
        let mark = random.random_range(750..850);
        world.move_mark(mark);
        world.try_run(world.maker, Command::Enforce { borrower: world.alice.0 });
        let stayed = world.value(stayer);
        for (leaver, paid) in leavers.into_iter().zip(paid) {
            let total = paid + world.withdraw_all(leaver);
            assert!((total - stayed).abs() <= 4, "seed {seed}: {total} against {stayed}");
        }
    }
}

#[test]
fn each_leaver_shares_in_what_is_repaid_as_far_as_it_bore_the_default() {
    let mut world = World::new();
    let lines = [(); 2].map(|()| world.venue.open_account(RICH));
    world.open_secured_pool(&lines);
    let [early, other, late] = [200_000, 300_000, 500_000].map(|it| world.new_supplier(it));
    lines.iter().for_each(|&line| _ = world.run(line, Command::Borrow { amount: 500_000 }));
    crowd_out(&mut world, |it| lines.iter().for_each(|&line| it.drain(line, 400_000)));
    let paid = [early, other].map(|leaver| world.withdraw_all(leaver));
    world.drain(lines[0], 0);
    let paid_late = world.withdraw_all(late);
    for line in lines {
        world.venue.admin(Admin::Deposit { account: line, amount: RICH });
        world.run(line, Command::Repay);
    }
    let totals = [(early, paid[0]), (other, paid[1]), (late, paid_late), (world.supplier, 0)]
        .map(|(supplier, paid)| paid + world.withdraw_all(supplier));
    for (total, supplied) in totals.into_iter().zip([200_000, 300_000, 500_000, 1_000_000]) {
        // Each crumb has left up to an atom behind.
        assert!((0..128).contains(&(total - supplied)), "{totals:?}");
    }
}

#[test]
fn a_leaver_has_its_claim_only_once_however_many_lines_die() {
    let mut world = World::new();
    let lines = [(); 2].map(|()| world.venue.open_account(RICH));
    world.open_secured_pool(&lines);
    let leaver = world.new_supplier(1_000_000);
    for line in lines {
        world.run(line, Command::Borrow { amount: 500_000 });
        world.drain(line, 300_000);
    }
    assert_about(world.withdraw_all(leaver), 500_000);
    for line in lines {
        world.drain(line, 0);
        world.run(world.supplier, Command::Balance { account: world.supplier.0 });
    }
    for line in lines {
        world.venue.admin(Admin::Deposit { account: line, amount: RICH });
        world.run(line, Command::Repay);
    }
    assert_about(world.value(leaver), 500_000);
    assert_about(world.value(world.supplier), 1_000_000);
}

#[test]
fn money_that_has_left_bears_no_loan_that_is_made_after_the_doubt() {
    let mut world = World::new();
    let runner = world.venue.open_account(RICH);
    world.open_secured_pool(&[runner]);
    world.pledge(world.alice, 100_000);
    world.run(world.alice, Command::Borrow { amount: 50_000 });
    let leaver = world.new_supplier(1_000_000);
    world.pause(true);
    assert_about(world.withdraw_all(leaver), 975_000);
    world.pause(false);
    world.run(world.alice, Command::Repay);
    world.run(runner, Command::Borrow { amount: 410_000 });
    world.drain(runner, 0);
    assert_about(world.value(leaver), 25_000);
    assert_about(world.value(world.supplier), 590_000);
}

#[test]
fn lending_goes_on_while_a_line_is_short_and_its_leaver_bears_none_of_it() {
    let mut world = World::new();
    let [short, runner] = [(); 2].map(|()| world.venue.open_account(RICH));
    world.open_secured_pool(&[short, runner]);
    let leaver = world.new_supplier(1_000_000);
    world.pledge(world.alice, 100_000);
    world.run(short, Command::Borrow { amount: 500_000 });
    world.drain(short, 300_000);
    let paid = world.withdraw_all(leaver);
    for borrower in [runner, world.alice] {
        world.run(borrower, Command::Borrow { amount: 40_000 });
    }
    world.drain(runner, 0);
    world.venue.admin(Admin::Deposit { account: short, amount: RICH });
    world.run(short, Command::Repay);
    assert_about(paid + world.withdraw_all(leaver), 1_000_000);
    assert_about(world.value(world.supplier), 960_000);
}

#[test]
fn a_line_that_draws_again_first_has_its_leavers_paid_out() {
    let (mut world, leaver) = on_credit();
    world.move_mark(900);
    let paid = world.withdraw_all(leaver);
    let more = Command::Borrow { amount: 100 };
    assert_eq!(world.abort_message(world.alice, more.clone()), "this credit line is not covered");
    world.venue.admin(Admin::Deposit { account: world.alice, amount: RICH });
    world.run(world.alice, more);
    world.venue.send(world.alice, Op::SetViewer { viewer: world.pool, sees: false });
    assert_about(world.value(world.supplier), 499_900);
    assert_about(paid + world.withdraw_all(leaver), 1_000_000);
}

#[test]
fn a_stake_is_paid_out_as_far_as_the_idle_cash_goes_or_sold_while_in_doubt() {
    let (mut world, leaver) = on_credit();
    world.move_mark(900);
    world.withdraw_all(leaver);
    assert_eq!(world.abort_message(leaver, Command::Claim), "there is nothing to claim");
    world.move_mark(1_000);
    let shares = world.balance(world.supplier).shares / 100 * 65;
    world.run(world.supplier, Command::Withdraw { shares });
    assert_about(world.withdraw_all(leaver), 100_000);
    world.new_supplier(1_000_000);
    world.move_mark(900);
    let sale = Command::WithdrawAtLeast { shares: 0, min_amount: 1 };
    assert_about(world.run(leaver, sale).amount, 150_000 * 3 / 5);
    world.move_mark(1_000);
    assert_eq!(world.value(leaver), 0);
}

/// Lines dip, recover and die while suppliers leave behind a crowd. In the end all is repaid.
#[test]
fn whatever_happens_to_lines_a_leaver_takes_nothing_from_those_who_stay() {
    for seed in 0..20 {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut world = World::new();
        let lines = [(); 4].map(|()| world.venue.open_account(RICH));
        world.open_secured_pool(&lines);
        let leavers = [(); 20].map(|()| world.new_supplier(50_000));
        lines.iter().for_each(|&line| _ = world.run(line, Command::Borrow { amount: 200_000 }));
        crowd_out(&mut world, |it| it.drain(lines[0], 150_000));
        let paid = leavers.map(|leaver| {
            let line = lines[random.random_range(1..4)];
            world.venue.admin(Admin::Deposit { account: line, amount: RICH });
            world.drain(line, [0, 110_000, 150_000, 190_000, 300_000][random.random_range(0..5)]);
            world.withdraw_all(leaver)
        });
        for line in lines {
            world.venue.admin(Admin::Deposit { account: line, amount: RICH });
            world.run(line, Command::Repay);
        }
        let stayed = world.withdraw_all(world.supplier);
        assert!(stayed >= 1_000_000, "seed {seed}: {stayed}");
        for (leaver, paid) in leavers.into_iter().zip(paid) {
            let total = paid + world.value(leaver);
            assert!((49_995..=stayed / 20 + 5).contains(&total), "seed {seed}: {total}");
        }
    }
}
