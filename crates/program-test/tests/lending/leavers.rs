//! Suppliers who leave while loans are short or in doubt.

use crate::world::*;
use kestrel_examples::Load;
use kestrel_examples::lender::{
    self, CREDIT_LINES_MAX, Command, GROUPS_MAX, LEAVERS_MAX, Loans, Outcome,
};
use kestrel_program_test::*;
use rand::{Rng, SeedableRng};

const WAITING: &str = "nothing is lent while suppliers who have left wait for shares";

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

    fn pause(&mut self, paused: bool) {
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
fn a_withdrawal_first_enforces_the_short_loans() {
    let mut world = World::new();
    world.open_secured_pool(&[]);
    let leaver = world.new_supplier(1_000_000);
    for amount in [50_000, 50_000, 10_000, 48_000] {
        let borrower = world.venue.open_account(RICH);
        world.pledge(borrower, 100_000);
        world.run(borrower, Command::Borrow { amount });
    }
    world.vault_buys(800);
    world.move_mark(700);
    world.bid(800, 700);
    assert_about(world.withdraw_all(leaver), 1_000_000 - 28_000 / 2);
    assert_about(world.value(world.supplier), 1_000_000 - 28_000 / 2);
}

#[test]
fn a_leaver_gets_its_part_of_what_a_later_sale_brings() {
    let (mut world, leaver) = secured();
    world.move_mark(700);
    assert_about(world.withdraw_all(leaver), 1_000_000 - 17_000 / 2);
    world.bid(200, 700);
    world.enforce(world.maker, world.alice);
    let newcomer = world.new_supplier(1_000_000);
    assert_about(world.withdraw_all(leaver), 7_000 / 2);
    assert_about(world.withdraw_all(world.supplier), 1_000_000 - 10_000 / 2);
    assert_about(world.withdraw_all(newcomer), 1_000_000);
}

#[test]
fn money_that_has_left_earns_no_interest() {
    let (mut world, leaver) = secured();
    world.pause(true);
    world.withdraw_all(leaver);
    world.venue.skip_time(YEAR);
    world.run(world.alice, Command::Repay);
    let kept = world.value(leaver);
    assert!((25_000..25_200).contains(&kept), "{kept}");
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
        assert_about(paid, 1_000_000 - short / 2);
        world.move_mark(1_000);
        assert_about(world.value(world.supplier), 1_000_000);
        assert_about(paid + world.value(leaver), 1_000_000);
    }
}

#[test]
fn a_leaver_shares_in_what_is_repaid_of_a_line_that_died_after_it_left() {
    let (mut world, leaver) = on_credit();
    world.move_mark(900);
    assert_about(world.withdraw_all(leaver), 900_000);
    world.venue.send(world.alice, Op::SetViewer { viewer: world.pool, sees: false });
    assert_about(world.value(world.supplier), 600_000);
    world.venue.admin(Admin::Deposit { account: world.alice, amount: RICH });
    world.run(world.alice, Command::Repay);
    assert_about(world.value(leaver), 100_000);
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
fn the_most_leavers_get_their_shares_back_in_one_call_after_every_line_has_died() {
    let mut world = World::new();
    let lines = Vec::from_iter((0..CREDIT_LINES_MAX).map(|_| world.venue.open_account(RICH)));
    world.open_secured_pool(&lines);
    world.pledge(world.alice, 2_200_000);
    world.vault_buys(4_400);
    let leavers = Vec::from_iter((0..LEAVERS_MAX).map(|_| world.new_supplier(100)));
    let late = Vec::from_iter((0..=GROUPS_MAX).map(|_| world.new_supplier(10_000)));
    world.run(world.alice, Command::Borrow { amount: 1_080_000 });
    lines.iter().for_each(|&line| _ = world.run(line, Command::Borrow { amount: 100 }));
    let mut mark = 780;
    world.move_mark(mark);
    let paid = Vec::from_iter(leavers.iter().map(|&leaver| world.withdraw_all(leaver)));
    // Each fall of the price by over a tenth takes another group.
    let (mut worth, mut paid_late) = (i128::MAX / 1_000, Vec::new());
    for &leaver in &late {
        while world.value(world.supplier) > worth * 895 / 1_000 {
            mark -= 1;
            world.move_mark(mark);
        }
        worth = world.value(world.supplier);
        let shares = world.balance(leaver).shares;
        paid_late.push(world.try_run(leaver, Command::Withdraw { shares }));
    }
    let refusal = Revert::Aborted("too many have left while loans are in doubt".into());
    assert_eq!(paid_late[GROUPS_MAX].outcome, Err(refusal));
    world.run(world.supplier, Command::WithdrawAtLeast { shares: 10_000_000, min_amount: 1 });

    lines.iter().for_each(|&line| world.drain(line, 0));
    world.move_mark(1_000);
    let stayed = world.value(world.supplier);
    assert!((994_000..995_000).contains(&stayed), "{stayed}");
    for place in [0, LEAVERS_MAX - 1] {
        assert_about(paid[place] + world.value(leavers[place]), stayed / 10_000);
    }
    for place in [0, GROUPS_MAX - 1] {
        let paid = output::<Outcome>(&paid_late[place]).amount;
        assert_about(paid + world.value(late[place]), stayed / 100);
    }
}

/// Fills every leaver's place with a crumb, once `doubt` has made a loan short.
fn crowd_out(world: &mut World, doubt: impl FnOnce(&mut World)) {
    let crumbs = Vec::from_iter((0..128).map(|_| world.new_supplier(10)));
    doubt(world);
    for crumb in crumbs {
        let shares = world.balance(crumb).shares;
        world.run(crumb, Command::WithdrawAtLeast { shares, min_amount: 1 });
    }
}

/// Loans are half of the pool, so its price falls and rises by up to a third.
#[test]
fn those_who_find_no_place_are_paid_and_end_with_the_same_as_those_who_stay() {
    for seed in 0..6 {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut world = World::new();
        world.open_secured_pool(&[]);
        world.pledge(world.alice, 2_000_000);
        world.vault_buys(4_000);
        let [stayer, leavers @ ..] = [(); 41].map(|()| world.new_supplier(25_000));
        world.run(world.alice, Command::Borrow { amount: 1_000_000 });
        crowd_out(&mut world, |it| it.move_mark(700));
        let paid = leavers.map(|leaver| {
            world.move_mark(random.random_range(600..750));
            let (own, others) = (world.value(leaver), world.value(stayer));
            let paid = world.withdraw_all(leaver);
            assert!((own * 8 / 10 - 1..=own).contains(&paid), "seed {seed}: {paid} of {own}");
            assert_about(world.value(stayer), others);
            paid
        });
        let borrow = lender::call(world.pool, Command::Borrow { amount: 1 }, Load::default());
        let gas = Gas(10_000_000);
        let refused =
            world.venue.run(world.alice, Call { gas_limit: gas, late_gas_limit: gas, ..borrow });
        assert_eq!(refused.outcome, Err(Revert::Aborted(WAITING.into())));
        let mark = random.random_range(750..850);
        world.move_mark(mark);
        world.bid(4_000, mark);
        world.try_run(world.maker, Command::Enforce { borrower: world.alice.0 });
        let stayed = world.value(stayer);
        for (leaver, paid) in leavers.into_iter().zip(paid) {
            let total = paid + world.withdraw_all(leaver);
            assert!((total - stayed).abs() <= 4, "seed {seed}: {total} against {stayed}");
        }
    }
}

#[test]
fn a_group_shares_in_what_is_repaid_as_far_as_it_bore_the_default() {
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
    let totals = [(early, paid[0]), (other, paid[1]), (late, paid_late), (world.supplier, 0)].map(
        |(supplier, paid)| match world.balance(supplier).shares {
            0 => paid + world.run(supplier, Command::Claim).amount,
            _ => paid + world.withdraw_all(supplier),
        },
    );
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
    assert_about(world.withdraw_all(leaver), 800_000);
    for line in lines {
        world.drain(line, 0);
        world.run(world.supplier, Command::Balance { account: world.supplier.0 });
    }
    for line in lines {
        world.venue.admin(Admin::Deposit { account: line, amount: RICH });
        world.run(line, Command::Repay);
    }
    assert_about(world.value(leaver), 200_000);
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
    assert_about(world.value(leaver), 15_000);
    assert_about(world.value(world.supplier), 600_000);
}

#[test]
fn and_none_is_made_while_it_waits() {
    let mut world = World::new();
    let [short, runner] = [(); 2].map(|()| world.venue.open_account(RICH));
    world.open_secured_pool(&[short, runner]);
    let leaver = world.new_supplier(1_000_000);
    world.pledge(world.alice, 100_000);
    world.run(short, Command::Borrow { amount: 500_000 });
    world.drain(short, 300_000);
    assert_about(world.withdraw_all(leaver), 900_000);
    for borrower in [runner, world.alice] {
        assert_eq!(world.abort_message(borrower, Command::Borrow { amount: 40_000 }), WAITING);
    }
    world.venue.admin(Admin::Deposit { account: short, amount: RICH });
    world.run(short, Command::Repay);
    world.run(world.alice, Command::Borrow { amount: 40_000 });
    assert_about(world.value(leaver), 100_000);
    assert_about(world.value(world.supplier), 1_000_000);
}

/// Lines dip, die and repay any part, in any order, while suppliers leave. Whoever was paid more than a
/// share comes to keeps that, and any shares that came back. All others end with the same.
#[test]
fn a_leaver_has_a_part_in_repayments_only_beyond_what_it_was_paid() {
    for seed in 0..60 {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut world = World::new();
        let lines = [(); 3].map(|()| world.venue.open_account(RICH));
        world.open_secured_pool(&lines);
        let leavers = [(); 4].map(|()| world.new_supplier(1_000_000));
        lines.iter().for_each(|&line| _ = world.run(line, Command::Borrow { amount: 300_000 }));
        let leave_with = |world: &mut World, line, left| {
            world.venue.admin(Admin::Deposit { account: line, amount: RICH });
            world.drain(line, left);
        };
        let repay = |world: &mut World, line, most| {
            world.venue.admin(Admin::Deposit { account: line, amount: RICH });
            let call = lender::call(world.pool, Command::Repay, Load::default());
            let grant = Grant { spend: Atoms(most), ..call.grant };
            output::<Outcome>(&world.venue.run(line, Call { grant, ..call })).amount
        };
        match seed % 3 {
            0 => crowd_out(&mut world, |it| it.drain(lines[0], 160_000)),
            _ => world.drain(lines[0], 160_000),
        }
        let (mut repaid, mut floors) = (0, vec![world.withdraw_all(leavers[0])]);
        for &leaver in &leavers[1..] {
            let line = lines[random.random_range(1..3)];
            if random.random() {
                repaid += repay(&mut world, line, random.random_range(1..70_000));
            }
            leave_with(&mut world, line, [0, 160_000, 250_000, 400_000][random.random_range(0..4)]);
            floors.push(world.withdraw_all(leaver));
        }
        lines.iter().for_each(|&line| leave_with(&mut world, line, 0));
        world.value(world.supplier);
        for line in lines {
            repaid +=
                repay(&mut world, line, [1, 100_000, 250_000, 300_000][random.random_range(0..4)]);
        }
        let stayed = world.value(world.supplier);
        let ends =
            Vec::from_iter(leavers.iter().zip(&floors).map(|(it, paid)| paid + world.value(*it)));
        let case = format!("seed {seed}: {floors:?} came to {ends:?}, beside {stayed}");
        for (at, (end, &paid)) in ends.iter().zip(&floors).enumerate() {
            // A group has no shares back before the end.
            let best = if seed % 3 == 0 { paid } else { *floors[at..].iter().max().unwrap() };
            let right = stayed.max(paid + (best - paid) * stayed / best);
            assert!((end - right).abs() <= 10, "{case}");
        }
        let (all, right) = (stayed + ends.iter().sum::<i128>(), 5_000_000 - 900_000 + repaid);
        assert!((all - right).abs() <= 300, "{case}: {all} of {right}");
    }
}

#[test]
fn an_enforcement_that_a_withdrawal_has_forestalled_is_no_failure() {
    let (mut world, leaver) = secured();
    world.move_mark(700);
    world.bid(200, 700);
    world.withdraw_all(leaver);
    assert_eq!(world.enforce(world.maker, world.alice), (Default::default(), 0));
    let again = Command::Enforce { borrower: world.alice.0 };
    assert_eq!(world.abort_message(world.maker, again), COVERED);
}

/// Lines dip, recover and die while suppliers leave in groups. In the end all is repaid.
#[test]
fn whatever_happens_to_lines_a_group_takes_nothing_from_those_who_stay() {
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
