//! The manager's ladders.

use crate::world::*;
use kestrel_examples::vault::{Command, Quote};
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
    world.refused(manager, ladder(&[(999, 16 * LOTS)], &[]), "the leverage would pass its cap");
    world.refused(manager, ladder(&[(1_051, LOTS)], &[]), "a price is outside the band");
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
