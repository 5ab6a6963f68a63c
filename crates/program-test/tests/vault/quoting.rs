//! The manager's ladders.

use crate::world::*;
use kestrel_examples::vault::{self, Command, Quote};
use kestrel_program_test::*;

const LOTS: u64 = 20_000;

pub fn ladder(bids: &[(u32, u64)], asks: &[(u32, u64)]) -> Command {
    let [bids, asks] =
        [bids, asks].map(|side| side.iter().map(|&(price, lots)| Quote { price, lots }).collect());
    Command::Quote { market: 0, bids, asks }
}

fn quoting() -> World {
    let mut world = World::new();
    world.deposit(world.alice, 100_000_000);
    let first = ladder(&[(999, LOTS), (998, LOTS)], &[(1_001, LOTS), (1_009, LOTS)]);
    assert_eq!(world.run(world.manager, first).lots, 0);
    world
}

fn prices(world: &mut World) -> Vec<u32> {
    world.venue.orders(world.vault).iter().map(|it| it.order.price.0).collect()
}

#[test]
fn an_unchanged_level_keeps_its_place_ahead_of_a_later_rival() {
    let mut world = quoting();
    world.quote(0, LOTS as i64, 999);
    world.run(world.manager, ladder(&[(999, LOTS), (997, LOTS)], &[(1_002, LOTS)]));
    assert_eq!(prices(&mut world), [999, 997, 1_002]);
    world.venue.place(world.bob, world.market, Side::Sell, LOTS, 999);
    assert_eq!(world.lots(world.vault, 0), LOTS as i64);
}

#[test]
fn a_crossed_level_is_left_out_and_the_old_quotes_go() {
    let mut world = quoting();
    world.quote(0, -(LOTS as i64), 1_004);
    let moved = ladder(&[(1_005, LOTS), (1_003, LOTS)], &[(1_007, LOTS), (1_009, LOTS)]);
    assert_eq!(world.run(world.manager, moved).lots, 11);
    assert_eq!(prices(&mut world), [1_009, 1_003, 1_007]);
    assert_eq!(world.lots(world.vault, 0), 0);
}

#[test]
fn a_ladder_that_the_owners_pause_keeps_out_does_not_pass_for_resting() {
    let mut world = quoting();
    let again = ladder(&[(999, LOTS)], &[(1_001, LOTS)]);
    for (action, reason, resting) in [(Manage::Pause, 12, 0), (Manage::Resume, 0, 2)] {
        world.venue.manage(world.manager, world.vault, action);
        assert_eq!(world.run(world.manager, again.clone()).lots, reason);
        assert_eq!(prices(&mut world).len(), resting);
    }
}

#[test]
fn a_ladder_is_held_to_the_limits_and_an_empty_one_always_passes() {
    let mut world = quoting();
    let manager = world.manager;
    world.refused(world.bob, ladder(&[], &[]), "only the manager may trade");
    let unsorted = "a ladder's sides go best first, and its prices neither repeat nor cross";
    world.refused(manager, ladder(&[(999, LOTS), (2_000, LOTS)], &[]), unsorted);

    // An accomplice would gain 4% of the vault.
    world.run(manager, ladder(&[(1_040, 5 * LOTS)], &[(1_100, LOTS)]));
    world.venue.place(world.bob, world.market, Side::Sell, 5 * LOTS, 1_040);
    assert_eq!((world.equity(), prices(&mut world)), (100_000_000, vec![1_100]));

    world.venue.admin(Admin::SetStatus { market: world.market, status: MarketStatus::Halted });
    world.run(manager, ladder(&[], &[]));
    assert_eq!(prices(&mut world), [0; 0]);
}

#[test]
fn a_ladder_that_breaks_a_limit_takes_its_markets_quotes_down() {
    let in_doubt = |world: &mut World| {
        world.take(1, 100_000);
        world.venue.admin(Admin::SetStatus { market: MarketId(1), status: MarketStatus::Halted });
    };
    let as_it_is: fn(&mut World) = |_| ();
    for (prepare, bid, reason) in [
        (as_it_is, (1_051, LOTS), 7),
        (in_doubt, (999, LOTS), 101),
        (as_it_is, (999, 16 * LOTS), 107),
    ] {
        let mut world = quoting();
        world.run(world.manager, trade(1, LOTS as i64, 990, false));
        prepare(&mut world);
        let elsewhere = Vec::from_iter(prices(&mut world).into_iter().filter(|it| *it == 990));
        assert_eq!(world.run(world.manager, ladder(&[bid], &[])).lots, reason);
        assert_eq!(prices(&mut world), elsewhere);
    }
}

#[test]
fn a_frozen_ladder_does_not_pass_for_resting_beside_orders_in_another_market() {
    let mut world = quoting();
    world.run(world.manager, trade(1, LOTS as i64, 990, false));
    let protection =
        Protection { window: Millis(1_000), size: Some(Atoms(1)), net: None, freeze: None };
    let protect =
        Manage::Protect { market: Some(world.market), protection: Some(protection.into()) };
    world.venue.manage(world.manager, world.vault, protect);
    world.venue.place(world.bob, world.market, Side::Sell, LOTS, 999);
    assert_eq!(world.run(world.manager, ladder(&[(999, LOTS)], &[])).lots, 12);
    assert_eq!(prices(&mut world), [990]);
}

#[test]
fn a_rebalance_that_cannot_be_made_takes_the_old_quotes_down_and_trades_nothing() {
    // Its take passes the leverage cap or the margin, or it sets aside too much or more than there is.
    for (take_lots, reserve_lots) in
        [(16 * LOTS, 0), (900 * LOTS, 0), (1, 4 * LOTS), (1, 900 * LOTS)]
    {
        let mut world = quoting();
        world.quote(0, -900 * LOTS as i64, 1_000);
        let (market, orders, depth_ticks, sell_ppm, seed) = (0, 10, 5, 0, 1);
        let plan = vault::Rebalance {
            market,
            orders,
            depth_ticks,
            take_lots,
            sell_ppm,
            reserve_lots: reserve_lots as u32,
            seed,
        };
        let outcome = world.run(world.manager, Command::Rebalance(plan));
        assert_eq!(outcome.lots, u64::from(vault::NOT_REBALANCED));
        assert_eq!((prices(&mut world), world.lots(world.vault, 0)), (vec![], 0));
    }
}
