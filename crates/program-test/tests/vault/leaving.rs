//! What those who come and go can take from those who stay, and that everyone can go.

use crate::world::*;
use kestrel_examples::Load;
use kestrel_examples::vault::{self, Command};
use kestrel_program_test::*;

const LOCKED: &str = "the shares are in their lock-up";

/// Alice has 90,000 and Bob 10,000 in a vault that is long `lots`. Gives their shares.
pub fn two_holders(lots: i64) -> (World, i128, i128) {
    let mut world = World::new();
    let (alices, bobs) = (world.deposit(world.alice, 90_000), world.deposit(world.bob, 10_000));
    world.take(0, lots);
    world.wait(DAY);
    (world, alices, bobs)
}

#[test]
fn a_large_leaver_takes_its_share_of_the_risk() {
    let (mut world, alices, _) = two_holders(195);
    world.quote(0, 195, 1_000);
    assert_eq!(world.redeem(world.alice, alices).amount, 90_000);
    world.venue.set_mark(world.market, Ticks(965));
    assert_eq!((world.worth(world.bob), world.lots(world.vault, 0)), (9_335, 19));
}

#[test]
fn a_leaver_pays_the_spread_and_the_fee_of_its_own_closing() {
    let (mut world, alices, _) = two_holders(200);
    world.charge_fees();
    world.quote(0, 200, 995);
    let greedy = Command::Redeem { shares: alices, min_amount: 90_000 };
    world.refused(world.alice, greedy, "the shares are worth too little");
    assert_eq!(world.redeem(world.alice, alices).amount, 90_000 - 180 * 5 - 72);
    assert_eq!(world.worth(world.bob), 10_000);
}

#[test]
fn many_tiny_redemptions_raise_leverage_no_more_than_one_would() {
    let mut world = World::new();
    let shares = world.deposit(world.alice, 100_000_000_000);
    world.take(0, 200_000_000);
    world.quote(0, 1_000_000, 1_000);
    for _ in 0..40 {
        world.redeem(world.alice, shares / 2_000_000);
    }
    // Together they are 4,000 lots' worth, and a millionth of the position is 200.
    assert!(world.lots(world.vault, 0) <= 200_000_000 - 4_000 + 200);
}

#[test]
fn a_short_visit_takes_no_funding() {
    let mut world = World::new();
    world.deposit(world.alice, 100_000);
    world.take(0, -196);
    world.quote(0, 1_000_000_000, 1_010);
    world.venue.fund_hourly_every(Millis(5_000));
    let shares = world.deposit(world.bob, 900_000);
    let before = world.equity();
    (0..5).for_each(|_| world.venue.next_boundary());
    assert!(world.equity() > before, "the vault must have earned funding");

    world.quote(0, -10_000, 1_011);
    world.refused(world.bob, redeem(shares), LOCKED);
    world.refused(world.bob, Command::RedeemInKind { shares, min_amount: 0 }, LOCKED);
    world.refused(world.bob, Command::Queue { shares }, LOCKED);
    world.refused(world.bob, Command::Pledge { lender: world.maker.0, shares }, LOCKED);
    let at_once = Command::Serve { take: None, otherwise_deposit: 1_000 };
    for command in [at_once, Command::DepositAndQueue { amount: 1_000 }] {
        world.refused(world.bob, command, "a new deposit is in its lock-up");
    }
}

#[test]
fn a_new_deposit_locks_its_owners_old_shares_too_for_a_day() {
    let (mut world, alices, _) = two_holders(100);
    world.quote(0, 100, 1_000);
    world.deposit(world.alice, 1_000);
    world.wait(Millis(DAY.0 - 10_000));
    world.refused(world.alice, redeem(alices), LOCKED);
    world.wait(Millis(10_000));
    world.redeem(world.alice, alices);
}

#[test]
fn a_holder_leaves_in_kind_when_the_books_are_empty_and_the_queue_is_not() {
    let (mut world, alices, bobs) = two_holders(200);
    world.take(1, -50);
    world.run(world.alice, Command::Queue { shares: alices });
    // An offer below the mark is in the way of a bid at it.
    world.quote(0, -1, 998);
    world.refused(world.bob, redeem(bobs), "others are waiting: join the queue");

    let before = world.venue.account(world.bob).equity;
    let receipt = world.try_run(world.bob, Command::RedeemInKind { shares: bobs, min_amount: 0 });
    assert_eq!(world.venue.account(world.bob).equity, before - receipt.fee + Atoms(10_000));
    assert_eq!((world.lots(world.bob, 0), world.lots(world.bob, 1)), (20, -5));
    assert_eq!((world.equity(), world.venue.orders(world.bob)), (90_000, vec![]));
}

#[test]
fn anyone_can_have_a_vault_that_is_short_of_margin_cut_but_only_at_the_mark() {
    let (mut world, _, bobs) = short_of_margin();
    world.quote(0, 300, 995);
    world.refused(world.bob, Command::Cut, "nobody would trade at the mark");
    world.quote(0, 300, 1_000);
    assert_eq!(world.run(world.bob, Command::Cut).lots, 102);
    assert_eq!((world.redeem(world.bob, bobs).amount, world.worth(world.alice)), (10_000, 90_000));
}

#[test]
fn a_large_leaver_of_a_vault_that_is_short_of_margin_pays_for_its_own_part() {
    let (mut world, alices, _) = short_of_margin();
    world.quote(0, 300, 995);
    assert_eq!(world.redeem(world.alice, alices).amount, 90_000 - 270 * 5);
    assert_eq!((world.worth(world.bob), world.lots(world.vault, 0)), (10_000, 30));
}

/// Its 300 lots need 150,000 of margin.
fn short_of_margin() -> (World, i128, i128) {
    let (mut world, alices, bobs) = two_holders(300);
    let free = MarketTerms { maker_fee: Ppm(0), taker_fee: Ppm(0), ..MarketTerms::default() };
    world.set_terms(MarketTerms { leverage_max: 2, ..free });
    (world, alices, bobs)
}

#[test]
fn a_speck_in_a_market_that_cannot_trade_locks_nobody_in() {
    let mut world = World::new();
    let shares = world.deposit(world.alice, 100_000_000);
    world.take(1, 3);
    world.venue.admin(Admin::SetStatus { market: MarketId(1), status: MarketStatus::Halted });
    // It leaves behind its half of what the speck might yet lose.
    assert_eq!(world.redeem(world.alice, shares / 2).amount, 50_000_000 - 500);
}

#[test]
fn a_foreclosure_takes_what_the_books_bear_at_the_lenders_price() {
    let (mut world, alices, _) = two_holders(200);
    let (holder, lender) = (world.alice.0, world.manager);
    world.run(world.alice, Command::Pledge { lender: lender.0, shares: alices });
    let foreclose = |cost_ppm| Command::Foreclose { holder, amount: 50_000, cost_ppm };
    assert_eq!(world.run(lender, foreclose(50_000)).shares, 0);

    world.quote(0, 20, 999);
    world.quote(0, 200, 991);
    assert_eq!(world.run(lender, foreclose(5_000)).amount, 10_000 - 20);
    assert_eq!(world.run(lender, Command::Seize { holder, amount: 40_000 }).amount, 40_000 - 720);
    assert_eq!(world.run(lender, Command::Lien { holder }).amount, 40_000);
    assert_eq!(world.worth(world.bob), 10_000);
}

#[test]
fn a_sole_holders_shares_are_foreclosed_in_part_even_without_free_margin() {
    let mut world = World::new();
    let shares = world.deposit(world.alice, 100_000);
    world.take(0, 300);
    world.run(world.alice, Command::Pledge { lender: world.bob.0, shares });
    world.venue.set_mark(world.market, Ticks(700));
    world.quote(0, 60, 700);
    // Those are a fifth of the lots.
    let seize = Command::Seize { holder: world.alice.0, amount: 50_000 };
    assert_eq!(world.run(world.bob, seize).amount, 2_000);
}

#[test]
fn a_speck_that_nobody_bids_for_locks_nobody_in() {
    let mut world = World::new();
    let shares = world.deposit(world.alice, 100_000_000);
    world.take(1, 3);
    assert_eq!(world.redeem(world.alice, shares / 2).amount, 50_000_000 - 500);

    // Nor does an offer below the mark stand in the way of a leaver in kind.
    world.quote(1, -1, 980);
    world.run(world.alice, Command::RedeemInKind { shares: shares / 2, min_amount: 0 });
    assert_eq!((world.lots(world.vault, 1), world.lots(world.alice, 1)), (0, 3));
}

#[test]
fn a_leaver_who_names_a_real_minimum_may_close_beyond_the_band() {
    let (mut world, alices, _) = two_holders(200);
    world.quote(0, 200, 970);
    world.refused(world.alice, Command::Redeem { shares: alices, min_amount: 1 }, TOO_THIN);
    let paid = world.run(world.alice, Command::Redeem { shares: alices, min_amount: 84_000 });
    assert_eq!((paid.amount, world.worth(world.bob)), (84_600, 10_000));
}

#[test]
fn a_loss_of_more_than_the_budget_ends_the_lock_up() {
    let (mut world, ..) = two_holders(200);
    let shares = world.deposit(world.manager, 100_000);
    world.quote(0, 200, 980);
    world.venue.set_mark(world.market, Ticks(985));
    world.refused(world.manager, redeem(shares), LOCKED);
    world.venue.set_mark(world.market, Ticks(979));
    world.redeem(world.manager, shares);
}

#[test]
fn a_foreclosure_that_redeems_nothing_at_its_own_price_leaves_the_manager_alone() {
    let (mut world, _, bobs) = two_holders(200);
    world.quote(0, 200, 999);
    world.run(world.manager, trade(0, 1, 999, false));
    world.run(world.bob, Command::Pledge { lender: world.bob.0, shares: bobs });
    world.run(world.bob, Command::Foreclose { holder: world.bob.0, amount: 10_000, cost_ppm: 0 });
    world.run(world.manager, trade(0, 1, 998, false));
    assert_eq!(world.venue.orders(world.vault).len(), 2);
}

#[test]
fn a_sole_holder_may_leave_the_positions_open_within_the_leverage_cap() {
    let mut world = World::new();
    let shares = world.deposit(world.alice, 100_000);
    world.take(0, 150);
    assert_eq!(world.redeem(world.alice, shares / 2).amount, 50_000);
    world.refused(world.alice, redeem(shares / 100), TOO_THIN);
}

#[test]
fn a_leaver_in_kind_gets_its_own_lots_at_the_mark_whatever_is_in_the_book() {
    for (lots, price) in [(-1_000, 990), (-1_000, 900), (1_000, 1_010), (1_000, 1_000)] {
        let (mut world, _, bobs) = two_holders(200);
        world.quote(0, lots, price);
        let paid = world.run(world.bob, Command::RedeemInKind { shares: bobs, min_amount: 0 });
        assert_eq!((paid.amount, world.lots(world.bob, 0)), (10_000, 20));
        assert_eq!((world.lots(world.vault, 0), world.lots(world.maker, 0)), (180, -200));
    }
}

#[test]
fn small_leavers_close_each_position_a_lot_at_a_time_and_no_faster_than_their_share() {
    let mut world = World::new();
    let shares = world.deposit(world.alice, 200_000_000);
    world.take(0, 20_000);
    world.take(1, -900);
    world.quote(0, 1_000, 1_000);
    world.quote(1, -1_000, 1_000);
    world.run(world.manager, trade(0, 100, 990, false));
    for step in 1..=200 {
        world.redeem(world.alice, shares / 50_000);
        for (market, start) in [(0, 20_000), (1, 900)] {
            let (closed, share) =
                (start - world.lots(world.vault, market).abs(), start * step / 50_000);
            assert!(
                (share - 1..=share).contains(&closed),
                "{closed} lots for {share}, step {step}"
            );
        }
    }
    assert_eq!(world.venue.orders(world.vault).len(), 1, "they leave the manager's quotes alone");
}

#[test]
fn a_vault_that_is_short_of_margin_lets_anyone_out_with_just_its_own_part() {
    for in_kind in [true, false] {
        let (mut world, _, shares) = short_of_margin();
        let (command, cost) = if in_kind {
            (Command::RedeemInKind { shares, min_amount: 0 }, 0)
        } else {
            world.quote(0, 300, 995);
            (redeem(shares), 30 * 5)
        };
        assert!(world.run(world.bob, command).amount.abs_diff(10_000 - cost) <= 1);
        assert_eq!((world.lots(world.vault, 0), world.venue.cash(world.vault)), (270, Atoms(0)));
        assert!(world.worth(world.alice).abs_diff(90_000) <= 1);
    }
}

#[test]
fn negative_collateral_and_an_empty_book_do_not_block_an_exit_in_kind() {
    let mut world = World::new();
    world.deposit(world.alice, 90_000);
    let shares = world.deposit(world.bob, 10_000);
    world.take(0, 150);
    world.take(1, -150);
    world.wait(DAY);
    // Both legs rise by four fifths, and only the losing one is closed.
    for mark in (1_100..=1_800).step_by(100) {
        [0, 1].into_iter().for_each(|market| world.venue.set_mark(MarketId(market), Ticks(mark)));
    }
    world.quote(1, -150, 1_800);
    world.run(world.manager, trade(1, 150, 1_800, true));
    assert_eq!(world.venue.account(world.vault).collateral, Atoms(-20_000));

    let paid = world.run(world.bob, Command::RedeemInKind { shares, min_amount: 0 });
    assert!(paid.amount.abs_diff(10_000) <= 1 && world.worth(world.alice).abs_diff(90_000) <= 1);
    assert_eq!((world.lots(world.bob, 0), world.lots(world.vault, 0)), (15, 135));
}

#[test]
fn a_pause_pulls_the_vaults_orders_and_those_of_a_call_that_was_under_way() {
    let (mut world, ..) = two_holders(100);
    world.run(world.manager, trade(0, 1, 990, false));
    let late = vault::call(world.vault, trade(1, 1, 990, false), Load::default());
    let late = world.venue.queue(world.manager, late);
    world.venue.next_boundary();
    world.venue.admin(Admin::PauseProgram { program: world.vault, paused: true });
    world.quote(0, -1, 990);
    world.venue.settle(late).outcome.unwrap();
    world.quote(1, -1, 990);
    assert_eq!([0, 1].map(|market| world.lots(world.vault, market)), [100, 0]);
    assert_eq!(world.venue.orders(world.vault), []);
}

#[test]
fn a_deposit_of_one_atom_does_not_end_a_lock_up() {
    let (mut world, _, _) = two_holders(100);
    let visitor = world.venue.open_account(RICH);
    let shares = world.deposit(visitor, 100_000);
    world.venue.set_mark(world.market, Ticks(1_200));
    [1, 1_000].into_iter().for_each(|amount| _ = world.deposit(visitor, amount));
    world.venue.set_mark(world.market, Ticks(1_100));
    world.quote(0, 100, 1_100);
    world.refused(visitor, redeem(shares), LOCKED);
}

#[test]
fn a_holder_without_margin_leaves_in_kind_on_its_own_money() {
    for (lots, has_fees) in [(10, false), (290, false), (290, true)] {
        let (mut world, shares, _) = two_holders(lots);
        if has_fees {
            world.charge_fees();
        }
        let alice = world.alice;
        let leave = Command::RedeemInKind { shares, min_amount: 0 };
        let call = world.venue.queue(alice, vault::call(world.vault, leave, Load::default()));
        let all = world.venue.account(alice).withdrawable;
        assert_eq!(world.venue.send(alice, Op::Withdraw(all.into()))[0], Event::Done);
        let paid = output::<vault::Outcome>(&world.venue.settle(call)).amount;
        assert!((if has_fees { 89_800 } else { 90_000 }..=90_000).contains(&paid), "{paid}");
        assert_eq!(world.lots(alice, 0), lots * 9 / 10);
        assert_eq!((world.equity(), world.worth(world.bob)), (10_000, 10_000));
    }
}

#[test]
fn a_sole_holder_has_no_lock_up_wherever_its_shares_are() {
    let mut world = World::new();
    let (alice, bob, lender) = (world.alice, world.bob, world.maker);
    let shares = world.deposit(alice, 10_000);
    world.run(alice, Command::Pledge { lender: lender.0, shares: shares / 2 });
    world.run(alice, Command::Queue { shares: shares / 2 });
    world.deposit(alice, 10_000);
    world.run(alice, Command::Pledge { lender: lender.0, shares });

    // Shares that have gone count no longer.
    world.serve();
    world.run(lender, Command::Seize { holder: alice.0, amount: 5_000 });
    world.run(lender, Command::Transfer { holder: alice.0, to: lender.0, shares: shares / 2 });
    world.redeem(lender, shares / 2);
    world.run(lender, Command::Release { holder: alice.0 });
    let bobs = world.deposit(bob, 1);
    world.wait(DAY);
    world.deposit(alice, 1_000);
    world.refused(alice, redeem(shares / 2), LOCKED);
    world.redeem(bob, bobs);
    world.redeem(alice, shares / 2);
}

#[test]
fn a_holder_who_is_its_own_lender_keeps_its_lock_up() {
    let (mut world, _, shares) = two_holders(100);
    let (bob, holder) = (world.bob, world.bob.0);
    world.run(bob, Command::Pledge { lender: holder, shares });
    world.deposit(bob, 10_000);
    world.quote(0, 100, 1_000);
    world.refused(bob, Command::Seize { holder, amount: 10_000 }, LOCKED);
    world.refused(bob, Command::Transfer { holder, to: world.maker.0, shares }, LOCKED);
    world.wait(DAY);
    assert_eq!(world.run(bob, Command::Seize { holder, amount: 10_000 }).amount, 10_000);
}

#[test]
fn a_lender_can_give_away_only_what_is_pledged_to_it() {
    let (mut world, shares, _) = two_holders(200);
    let (holder, lender, buyer) = (world.alice, world.manager, world.maker);
    world.run(holder, Command::Pledge { lender: lender.0, shares: shares / 2 });
    let transfer = |to, shares| Command::Transfer { holder: holder.0, to, shares };
    let too_many = "that holder has not pledged so many shares to the sender";
    world.refused(lender, transfer(buyer.0, shares / 2 + 1), too_many);
    world.refused(buyer, transfer(buyer.0, 1), too_many);
    world.refused(lender, transfer(buyer.0, -1), "the number of shares must be positive");
    world.refused(lender, transfer(9_999, 1), "the receiving account does not exist");

    world.run(lender, transfer(buyer.0, shares / 3));
    world.run(lender, Command::Release { holder: holder.0 });
    let worth = [holder, buyer, world.bob].map(|it| world.worth(it));
    assert_eq!(worth, [60_000, 30_000, 10_000]);
}
