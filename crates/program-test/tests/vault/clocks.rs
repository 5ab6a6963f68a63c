//! A wrong clock neither shortens nor stops what the vault times.

use crate::world::*;
use kestrel_examples::vault;

const EIGHT_HOURS: i64 = 8 * 3_600_000;

fn seconds_pass(world: &mut World, seconds: u32) {
    (0..seconds).for_each(|_| world.venue.next_boundary());
}

#[test]
fn a_lock_up_lasts_its_length_whatever_the_clocks_do() {
    for error in [EIGHT_HOURS, -EIGHT_HOURS, 1_000 * EIGHT_HOURS] {
        for deposits_first in [true, false] {
            let limits = vault::Limits { lock_up_ms: 15_000, ..Default::default() };
            let terms = |it| vault::Terms { limits, ..vault::terms(it) };
            let mut world = World::with(vault::WASM, terms);
            world.deposit(world.alice, 100_000);
            let early = deposits_first.then(|| world.deposit(world.bob, 1_000));
            world.venue.move_clocks(error);
            seconds_pass(&mut world, 1);
            let shares = early.unwrap_or_else(|| world.deposit(world.bob, 1_000));
            world.refused(world.bob, redeem(shares), "the shares are in their lock-up");
            world.venue.move_clocks(-error);
            seconds_pass(&mut world, 1);
            world.refused(world.bob, redeem(shares), "the shares are in their lock-up");
            seconds_pass(&mut world, 10);
            assert_eq!(world.redeem(world.bob, shares).amount, 1_000);
        }
    }
}

#[test]
fn a_clock_that_is_days_fast_brings_no_new_loss_budget() {
    let mut world = World::new();
    world.deposit(world.alice, 100_000_000);
    world.quote(0, -1_000_000, 1_050);
    world.run(world.manager, trade(0, 19_000, 1_050, true));
    world.venue.move_clocks(9 * EIGHT_HOURS);
    seconds_pass(&mut world, 2);
    world.refused(world.manager, trade(0, 19_000, 1_050, true), "the loss budget is used up");
}
