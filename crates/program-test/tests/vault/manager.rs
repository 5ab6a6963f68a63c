//! What the default terms let a manager lose, and do.

use crate::world::*;
use kestrel_examples::Load;
use kestrel_examples::vault::{self, Command, Rebalance};
use kestrel_program_test::*;

const SPENT: &str = "the loss budget is used up";
const LEVERAGED: &str = "the leverage would pass its cap";
/// Large enough that lots of 1,000 are fine steps.
const DEPOSIT: i128 = 100_000_000;

fn funded() -> World {
    let mut world = World::new();
    world.deposit(world.alice, DEPOSIT);
    world
}

#[track_caller]
fn assert_lost_at_most(world: &mut World, percent: i128) {
    let worth = world.worth(world.alice);
    assert!(worth >= DEPOSIT - DEPOSIT * percent / 100 - 1, "{DEPOSIT} became {worth}");
}

#[test]
fn a_manager_cannot_empty_the_vault_into_its_own_orders() {
    let mut world = World::new();
    let shares = world.deposit(world.alice, 100_000);
    world.venue.place(world.manager, world.market, Side::Buy, 10_000, 950);
    world.venue.place(world.manager, world.market, Side::Sell, 10_000, 1_050);
    let there_and_back = [order(0, 150, 1_050, true), order(0, -150, 950, true)];
    let twelve = there_and_back.into_iter().cycle().take(12).collect();
    world.refused(world.manager, Command::Trade(twelve), SPENT);
    assert_eq!(world.redeem(world.alice, shares).amount, 100_000);
}

#[test]
fn small_losses_add_up_to_the_budget_and_no_further_in_any_day() {
    let mut world = funded();
    world.quote(0, 1_000_000, 950);
    world.quote(0, -1_000_000, 1_050);
    let drain = |world: &mut World| {
        for (lots, price) in [(1_000, 1_050), (-1_000, 950)].repeat(30) {
            world.try_run(world.manager, trade(0, lots, price, true));
        }
    };
    // Somewhere in these 23 hours, one numbered period gives way to the next.
    for _ in 0..2 {
        drain(&mut world);
        world.wait(Millis(DAY.0 / 24 * 23 / 2));
    }
    drain(&mut world);
    assert_lost_at_most(&mut world, 2);
    assert!(world.report(world.alice).loss_used_ppm > 19_000);

    world.wait(Millis(2 * DAY.0));
    assert_eq!(world.report(world.alice).loss_used_ppm, 0);
    world.run(world.manager, trade(0, 1_000, 1_050, true));
}

#[test]
fn fees_count_against_the_budget() {
    let mut world = funded();
    world.charge_fees();
    for lots in [200_000, -200_000].repeat(25) {
        world.clear_quotes();
        world.quote(0, -lots, 1_000);
        world.try_run(world.manager, trade(0, lots, 1_000, true));
    }
    assert_lost_at_most(&mut world, 2);
}

#[test]
fn resting_orders_that_an_accomplice_fills_later_count_against_the_budget() {
    let mut world = funded();
    world.charge_fees();
    for (lots, price) in [(4_000, 1_050), (-4_000, 950)].repeat(20) {
        if world.try_run(world.manager, trade(0, lots, price, false)).outcome.is_ok() {
            world.quote(0, -lots, price);
        }
    }
    assert!(world.worth(world.alice) < DEPOSIT, "some orders must have been allowed");
    assert_lost_at_most(&mut world, 2);
}

#[test]
fn a_mark_that_moves_after_the_boundary_hides_no_loss() {
    for immediate in [true, false] {
        let mut world = funded();
        for lots in [10_000, -10_000].repeat(15) {
            // The manager trades at the mark that it reads, when the real one has moved 4% away.
            let call = vault::call(world.vault, trade(0, lots, 1_000, immediate), Load::default());
            let cancel = vault::call(world.vault, Command::Cancel { market: 0 }, Load::default());
            if !immediate && world.venue.run(world.manager, call.clone()).outcome.is_err() {
                continue;
            }
            let call = world.venue.queue(world.manager, if immediate { call } else { cancel });
            world.venue.next_boundary();
            world.venue.set_mark(world.market, Ticks(if lots > 0 { 960 } else { 1_040 }));
            world.quote(0, -lots, 1_000);
            world.venue.settle(call);
            world.run(world.manager, Command::Cancel { market: 0 });
            world.clear_quotes();
            world.venue.set_mark(world.market, Ticks(1_000));
        }
        // Each fill was 0.4% of the vault worse than the mark.
        let fills = world.venue.trades().len();
        assert!((1..=5).contains(&fills), "{fills} fills, immediate: {immediate}");
    }
}

#[test]
fn a_deposit_does_not_shrink_a_loss_that_was_made_before_it() {
    let mut world = funded();
    world.run(world.manager, trade(0, 8_000, 1_050, false));
    world.quote(0, -8_000, 1_050);
    world.deposit(world.manager, 100 * DEPOSIT);
    for _ in 0..2 {
        world.run(world.manager, Command::Cancel { market: 0 });
    }
    assert_eq!(world.report(world.alice).loss_used_ppm, 4_000);
}

#[test]
fn a_fall_of_the_market_uses_no_budget_and_a_spent_one_still_lets_the_manager_out() {
    let mut world = funded();
    world.take(0, 200_000);
    world.venue.set_mark(world.market, Ticks(900));
    assert_eq!(world.report(world.alice).loss_used_ppm, 0);

    world.quote(1, -1_000_000, 1_050);
    world.run(world.manager, trade(1, 15_900, 1_050, true));
    world.refused(world.manager, trade(1, 1_000, 1_050, true), SPENT);
    world.quote(0, 200_000, 898);
    assert_eq!(world.run(world.manager, trade(0, -200_000, 898, true)).lots, 200_000);
}

#[test]
fn leverage_is_capped_across_markets_with_resting_orders_and_without_cash() {
    let mut world = funded();
    world.take(0, 200_000);
    world.quote(1, 200_000, 1_000);
    world.refused(world.manager, trade(1, -100_001, 1_000, true), LEVERAGED);
    world.run(world.manager, trade(1, -99_000, 1_000, true));
    world.refused(world.manager, trade(0, 1_001, 990, false), LEVERAGED);

    // Margin that is set aside as cash would bring the account near liquidation.
    let plan = Rebalance {
        market: 0,
        orders: 0,
        depth_ticks: 1,
        take_lots: 1,
        sell_ppm: 0,
        reserve_lots: 80_000,
        seed: 1,
    };
    world.refused(world.manager, Command::Rebalance(plan), LEVERAGED);
}

#[test]
fn the_manager_trades_only_in_the_named_markets_or_else_those_listed_at_deployment() {
    let elsewhere = "the fund may not trade in that market";
    let mut world = funded();
    world.venue.list_market(Ticks(1_000));
    world.refused(world.manager, trade(2, 1, 1_000, false), elsewhere);
    assert_eq!(world.report(world.alice).limits.markets, Some(vec![0, 1]));

    let limits = vault::Limits { markets: Some(vec![1]), ..Default::default() };
    let mut world = World::with(vault::WASM, |it| vault::Terms { limits, ..vault::terms(it) });
    world.deposit(world.alice, DEPOSIT);
    world.refused(world.manager, trade(0, 1, 1_000, false), elsewhere);
    world.take(1, 1);
}

#[test]
fn the_manager_cannot_make_a_redemption_too_much_work() {
    let limits = vault::Limits { markets_held_max: 1, ..Default::default() };
    let mut world = World::with(vault::WASM, |it| vault::Terms { limits, ..vault::terms(it) });
    let shares = world.deposit(world.alice, DEPOSIT);
    let many = |ids: std::ops::Range<u64>| {
        Command::Trade(
            ids.map(|client_id| vault::Order { client_id, ..order(0, 1, 990, false) }).collect(),
        )
    };
    world.run(world.manager, many(0..2_000));
    world.refused(world.manager, many(2_000..2_001), "the fund has too many resting orders");
    world.refused(world.manager, trade(1, 1, 990, false), "the fund is in too many markets");

    // They would take what stays past its leverage cap.
    world.redeem(world.alice, shares / 200 * 199);
    assert_eq!(world.venue.orders(world.vault), []);
    world.take(1, 1);
}

#[test]
fn terms_that_would_lock_holders_in_are_refused() {
    let mut world = World::new();
    let default = vault::Limits::default;
    for limits in [
        vault::Limits { lock_up_ms: u64::MAX, ..default() },
        vault::Limits { exit_band_ppm: 0, ..default() },
        vault::Limits { period_ms: 0, ..default() },
        vault::Limits { markets: Some(vec![4_096]), ..default() },
    ] {
        let deploy = vault::deploy(&vault::Terms { limits, ..vault::terms(world.manager) });
        assert!(matches!(world.venue.run(world.manager, deploy).outcome, Err(Revert::Aborted(_))));
    }
}

#[test]
fn the_manager_cannot_open_a_position_whose_next_funding_would_pass_the_budget() {
    let mut world = funded();
    world.refused(world.bob, Command::Cut, "the fund is not short of margin");
    world.quote(0, 1_000_000_000, 1_040);
    (0..100).for_each(|_| world.venue.next_boundary());
    world.clear_quotes();
    world.quote(0, -295_000, 1_000);
    world.refused(
        world.manager,
        trade(0, 295_000, 1_000, true),
        "funding would pass the loss budget",
    );

    // Nor can a resting order, for an accomplice to fill.
    world.clear_quotes();
    world.run(world.manager, trade(0, 295_000, 1_000, false));
    world.quote(0, -295_000, 1_000);
    assert_eq!(world.lots(world.vault, 0), 0);
}

#[test]
fn funding_takes_no_more_than_the_budget_although_nobody_watches() {
    for (side, interval_ms) in [(1, 1_000), (1, 5_000), (-1, 2_000)] {
        let mut world = funded();
        world.venue.fund_hourly_every(Millis(interval_ms));
        world.take(0, side * 295_000);
        world.quote(0, side * 1_000_000_000, (1_000 + side * 40) as u32);
        (0..interval_ms / 100).for_each(|_| world.venue.next_boundary());
        assert_lost_at_most(&mut world, 1);
        assert_eq!(world.lots(world.vault, 0), 0, "it is closed into the book that made it pay");
    }
}

#[test]
fn a_resting_order_loses_what_it_lost_at_its_fill_whatever_the_mark_does_next() {
    let mut world = funded();
    for round in 0..6 {
        let side = if round % 2 == 0 { 1 } else { -1 };
        world.try_run(world.manager, trade(0, side * 16_000, 1_000, false));
        world.venue.set_mark(world.market, Ticks((1_000 - side * 40) as u32));
        world.quote(0, -side * 16_000, 1_000);
        world.clear_quotes();
        world.venue.set_mark(world.market, Ticks(1_000));
        (0..2).for_each(|_| _ = world.run(world.manager, Command::Cancel { market: 0 }));
    }
    // Each fill loses 0.64%, so there is room for one.
    assert_eq!((world.venue.trades().len(), world.report(world.alice).loss_used_ppm), (1, 6_360));
}

#[test]
fn no_move_of_the_mark_lets_a_resting_order_pass_the_budget() {
    let mut world = funded();
    world.run(world.manager, trade(0, 18_000, 1_000, false));
    world.venue.set_mark(world.market, Ticks(800));
    world.quote(0, -18_000, 1_000);
    assert_eq!((world.worth(world.alice), world.venue.orders(world.vault)), (DEPOSIT, vec![]));
}

#[test]
fn an_order_that_a_position_offset_goes_when_the_manager_or_funding_closes_that() {
    for by_funding in [false, true] {
        let mut world = funded();
        world.take(0, 290_000);
        world.run(world.manager, trade(0, -580_000, 1_045, false));
        if by_funding {
            world.quote(0, 290_000, 1_040);
            (0..20).for_each(|_| world.venue.next_boundary());
        } else {
            world.take(0, -290_000);
        }
        world.quote(0, 580_000, 1_045);
        assert_eq!(world.lots(world.vault, 0), 0, "by funding: {by_funding}");
    }
}

/// Nobody calls the vault during the fall, which takes 64% of its value. The bid is in another market,
/// where its premium charges no position.
#[test]
fn the_budget_of_resting_orders_shrinks_with_a_fall() {
    for (lots, filled) in [(22_000, 0), (7_000, 7_000)] {
        let mut world = World::new();
        world.deposit(world.alice, 100_000_000);
        world.take(0, 270_000);
        world.run(world.manager, trade(1, lots, 800, false));
        (0..2).for_each(|id| world.venue.set_mark(MarketId(id), Ticks(762)));
        let before = world.worth(world.alice);
        world.quote(1, -lots, 800);
        let after = world.worth(world.alice);
        assert!(after >= before / 100 * 99, "{before} became {after}");
        assert_eq!(world.lots(world.vault, 1), filled);
    }
}
