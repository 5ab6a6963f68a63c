//! No share changes hands on a mark that is in doubt.

use crate::leaving::two_holders;
use crate::world::*;
use kestrel_examples::vault::{Command, Rebalance};
use kestrel_program_test::*;

fn set_status(world: &mut World, status: MarketStatus) {
    assert_eq!(world.venue.admin(Admin::SetStatus { market: world.market, status }), Event::Done);
}

#[test]
fn nothing_is_priced_on_a_halted_markets_wrong_mark() {
    let (mut world, alices, bobs) = two_holders(200);
    world.run(world.alice, Command::Queue { shares: alices / 2 });
    world.run(world.alice, Command::Pledge { lender: world.bob.0, shares: alices / 2 });
    set_status(&mut world, MarketStatus::Halted);
    world.venue.set_mark(world.market, Ticks(700));
    for command in [
        Command::Deposit { amount: 100_000, min_shares: 0 },
        redeem(bobs),
        Command::RedeemInKind { shares: bobs, min_amount: 0 },
        SERVE,
        Command::Lien { holder: world.alice.0 },
        Command::Seize { holder: world.alice.0, amount: 1_000 },
    ] {
        let outcome = world.try_run(world.bob, command).outcome;
        assert_eq!(outcome, Err(Revert::Refused(Reject::StalePrice)));
    }
    world.venue.set_mark(world.market, Ticks(1_000));
    set_status(&mut world, MarketStatus::Open);
    assert_eq!(world.worth(world.bob), 10_000);
}

#[test]
fn no_deposit_is_priced_while_the_mark_jumps() {
    let (mut world, ..) = two_holders(200);
    world.venue.admin(Admin::SetGuards(Guards::default()));
    let deposit = Command::Deposit { amount: 100_000, min_shares: 0 };
    let call = kestrel_examples::vault::call(world.vault, deposit, Default::default());
    let call = world.venue.queue(world.bob, call);
    world.venue.next_boundary();
    world.venue.set_mark(world.market, Ticks(700));
    assert_eq!(world.venue.settle(call).outcome, Err(Revert::Refused(Reject::StalePrice)));
}

#[test]
fn during_a_halt_the_manager_can_only_get_out_of_other_markets_and_within_the_budget() {
    let (mut world, ..) = two_holders(100);
    world.take(1, 100);
    set_status(&mut world, MarketStatus::Halted);
    world.quote(1, 50, 999);
    assert_eq!(world.run(world.manager, trade(1, -50, 999, true)).lots, 50);
    world.quote(1, 50, 950);
    world.refused(world.manager, trade(1, -50, 950, true), "the loss budget is used up");
    world.quote(1, -1, 1_000);
    world.refused(world.manager, trade(1, 1, 1_000, true), "a mark is in doubt");
    world.run(world.manager, Command::Cancel { market: 1 });
}

#[test]
fn the_manager_cannot_trade_on_a_stale_mark_even_to_get_out() {
    let (mut world, ..) = two_holders(200);
    world.quote(0, 200, 1_000);
    world.venue.admin(Admin::SetLimits(Limits { price_age_max: Millis(1), ..Limits::default() }));
    world.refused(world.manager, trade(0, -200, 1_000, true), "a mark is in doubt");
}

#[test]
fn the_manager_cannot_make_a_halted_speck_count_by_setting_the_margin_aside() {
    let mut world = World::new();
    let shares = world.deposit(world.alice, 100_000_000);
    world.take(0, 1);
    let set_aside = |reserve_lots| {
        let (depth_ticks, take_lots, sell_ppm, seed) = (1, 1, 0, 1);
        Command::Rebalance(Rebalance {
            market: 1,
            orders: 0,
            depth_ticks,
            take_lots,
            sell_ppm,
            reserve_lots,
            seed,
        })
    };
    world.refused(world.manager, set_aside(99_900), "at most half of the fund may be cash");
    world.run(world.manager, set_aside(50_000));
    set_status(&mut world, MarketStatus::Halted);
    world.redeem(world.alice, shares / 2);
}

#[test]
fn a_halt_keeps_no_holder_from_the_idle_money_and_moves_none_between_holders() {
    for (halted_at, reopens_at) in [(1_000, 1_000), (1_000, 1), (1_200, 300), (800, 3_000)] {
        let (mut world, alices, bobs) = two_holders(5);
        set_status(&mut world, MarketStatus::Halted);
        world.venue.set_mark(world.market, Ticks(halted_at));
        let parts = [(world.alice, alices / 3), (world.alice, alices / 3), (world.bob, bobs)];
        let paid = parts.map(|(holder, shares)| world.redeem(holder, shares).amount);
        assert!(paid[2] > 8_000, "{paid:?}");
        let early = world.try_run(world.bob, Command::Collect).outcome;
        assert_eq!(early, Err(Revert::Refused(Reject::StalePrice)));

        world.venue.set_mark(world.market, Ticks(reopens_at));
        set_status(&mut world, MarketStatus::Open);
        let (stayed, all) = (world.worth(world.alice), 95_000 + 5 * i128::from(reopens_at));
        // Leavers pay the exit band on their part of the position, which is at most 60 in all.
        assert!((0..=20).contains(&(stayed - all * 3 / 10)), "{stayed} of {all}");
        world.run(world.bob, Command::Collect);
        assert!((world.worth(world.alice) - stayed).abs() <= 1);
        let bobs = paid[2] + world.worth(world.bob);
        assert!((0..=7).contains(&(all / 10 - bobs)), "{bobs} of {all}");
        world.refused(world.bob, Command::Collect, "the sender was paid nothing ahead");
        world.run(world.alice, Command::Collect);
        let [alices, bobs] = [world.alice, world.bob].map(|it| world.report(it));
        assert_eq!(alices.shares + bobs.shares, bobs.total_shares);
    }
}

#[test]
fn shares_that_were_paid_ahead_share_in_no_risk_that_is_taken_later() {
    let (mut world, alices, _) = two_holders(5);
    set_status(&mut world, MarketStatus::Halted);
    world.redeem(world.alice, alices);
    set_status(&mut world, MarketStatus::Open);
    world.take(1, 20);
    let (equity, bobs) = (world.equity(), world.worth(world.bob));
    world.venue.set_mark(MarketId(1), Ticks(1_200));
    assert!((world.worth(world.bob) - bobs * (equity + 4_000) / equity).abs() <= 2);
}

#[test]
fn an_advance_counts_for_no_more_than_its_shares_are_worth() {
    let (mut world, alices, _) = two_holders(-25);
    set_status(&mut world, MarketStatus::Halted);
    world.redeem(world.alice, alices / 2);
    world.venue.set_mark(world.market, Ticks(2_900));
    set_status(&mut world, MarketStatus::Open);
    let shown = world.worth(world.bob);
    world.run(world.alice, Command::Collect);
    assert!((world.worth(world.bob) - shown).abs() <= 1, "{shown}");
}

/// A known issue: no holdback bounds a short.
#[test]
fn known_stayer_bears_a_leavers_short_that_more_than_doubles() {
    let stayer = |leaves: bool| {
        let (mut world, alices, _) = two_holders(-25);
        set_status(&mut world, MarketStatus::Halted);
        if leaves {
            world.redeem(world.alice, alices / 2);
        }
        world.venue.set_mark(world.market, Ticks(2_900));
        set_status(&mut world, MarketStatus::Open);
        world.worth(world.bob)
    };
    assert_eq!((stayer(false), stayer(true)), (5_250, 4_637));
}
