//! Lots that are a large part of the vault, so that no leaver's part is a whole number of them.

use crate::world::*;
use kestrel_examples::vault::Command;
use kestrel_program_test::*;

const STAKE: i128 = 100_000_000;

/// A vault that is long in market 0 and as short in market 1, where it holds only a few `lots`. Bob owns
/// so many thousandths of it. Gives his shares, and market 1's mark.
fn hedged(lots: i64, thousandths: i128) -> (World, i128, u32) {
    let mut world = World::new();
    let (mark, bobs) = ((STAKE / i128::from(lots)) as u32, STAKE / 1_000 * thousandths);
    world.venue.set_mark(MarketId(1), Ticks(mark));
    world.deposit(world.alice, STAKE - bobs);
    let shares = world.deposit(world.bob, bobs);
    world.take(0, 100_000);
    world.quote(1, lots, mark);
    world.run(world.manager, trade(1, -lots, mark, true));
    world.wait(DAY);
    (world, shares, mark)
}

/// Checks that Alice is still hedged to a fiftieth, and that her leverage has hardly risen.
#[track_caller]
fn assert_hedged(mut world: World, mark: u32, case: &str) {
    let (long, short) = (world.lots(world.vault, 0) * 1_000, -world.lots(world.vault, 1));
    let (equity, short) = (world.equity() as i64, short * i64::from(mark));
    assert!((long - short).abs() <= equity / 49, "{case}: long {long}, and short {short}");
    assert!(long.max(short) <= equity / 100 * 106, "{case}: {long} on {equity}");
}

#[test]
fn no_way_out_takes_one_leg_of_a_hedge() {
    for lots in [1, 4] {
        for thousandths in [4, 100, 400, 600] {
            for way in ["in kind", "redeem", "queue"] {
                let (mut world, shares, mark) = hedged(lots, thousandths);
                if way != "in kind" {
                    world.quote(0, 100_000, 1_000);
                    world.quote(1, -lots, mark);
                }
                let paid = match way {
                    "redeem" => world.redeem(world.bob, shares),
                    "queue" => (world.run(world.bob, Command::Queue { shares }), world.serve()).1,
                    _ => world.run(world.bob, Command::RedeemInKind { shares, min_amount: 0 }),
                };
                assert_eq!(paid.amount, STAKE / 1_000 * thousandths);
                assert_hedged(world, mark, &format!("{thousandths}‰ of {lots} lots, {way}"));
            }
        }
    }
}

#[test]
fn a_small_leaver_leaves_large_lots_alone() {
    let (mut world, shares, _) = hedged(1, 4);
    world.run(world.bob, Command::RedeemInKind { shares, min_amount: 0 });
    assert_eq!([0, 1].map(|market| world.lots(world.vault, market)), [100_000, -1]);
}

#[test]
fn many_small_leavers_do_not_strip_one_leg_a_lot_at_a_time() {
    for lots in [4, 100] {
        let (mut world, shares, mark) = hedged(lots, 80);
        for _ in 0..40 {
            world.run(world.bob, Command::RedeemInKind { shares: shares / 40, min_amount: 0 });
        }
        assert_hedged(world, mark, &format!("{lots} lots"));
    }
}

#[test]
fn a_turn_that_the_books_cut_short_keeps_the_hedge_too() {
    let (mut world, shares, mark) = hedged(4, 600);
    world.quote(0, 30_000, 1_000);
    world.quote(1, -4, mark);
    world.run(world.bob, Command::Queue { shares });
    assert_eq!(world.serve().amount, STAKE / 4);
    assert_hedged(world, mark, "a thin book");
}
