//! Nobody can keep a holder in, and no holder can keep the manager from its work.

use crate::property::*;
use crate::world::*;
use kestrel_examples::vault::Command;
use kestrel_program_test::*;
use rand::Rng;

/// A whale queues what the books cannot take, and then the holder queues a little.
fn a_whale_is_queued_first(release: Release, random: &mut Random) -> Verdict {
    let mut world = World::new(release);
    let whale = world.venue.open_account(Atoms(RICH));
    let shares = world.deposit(whale, random.random_range(30..80) * STAKE).unwrap();
    world.invest(0, random.random_range(100..195));
    world.wait(TWO_DAYS);
    let (holder, little) = (world.holder, world.balance(world.holder).shares / 100);
    world.ask(whale, Command::Queue { shares });
    let before = world.worth(holder);
    world.ask(holder, Command::Queue { shares: little });
    for _ in 0..6 {
        world.make_markets(20_000, 1_000);
        world.ask(world.maker, Command::Serve { take: None, otherwise_deposit: 0 });
    }
    let paid = world.worth(holder) - before;
    // Turns, or shares of each round's money, must both have reached it by now.
    ensure!(paid >= 10 * UNIT, "the small redemption is stuck: it was paid {paid}");
    Ok(world.worth(whale) < RICH - STAKE)
}

#[test]
fn a_small_redemption_does_not_stick_behind_a_large_one() {
    holds(10, 100, |random| a_whale_is_queued_first(Release::Newest, random));
    breaks(10, "stuck", |random| a_whale_is_queued_first(Release::First, random));
}

/// The manager puts one lot into a market where nobody else trades, and then spoils its book.
fn the_vault_holds_dust(release: Release, lots: i64, random: &mut Random) -> Verdict {
    let mut world = World::new(release);
    world.deposit(world.manager, STAKE);
    world.invest(0, random.random_range(50..195));
    world.quote(world.maker, 1, -lots, PAR);
    let order = world.order(1, lots, PAR, true);
    let bought = world.ask(world.manager, Command::Trade(vec![order])).is_some();
    world.wait(TWO_DAYS);
    world.quote(world.maker, 0, 10_000_000, PAR - 1);
    if random.random() {
        world.quote(world.manager, 1, -1, PAR * 98 / 100);
    }
    let (holder, queues) = (world.holder, random.random());
    let (shares, before) = (world.balance(holder).shares, world.worth(holder));
    if queues {
        world.ask(holder, Command::Queue { shares });
        world.ask(holder, Command::Serve { take: None, otherwise_deposit: 0 });
    } else {
        world.redeem(holder, shares);
    }
    let paid = world.worth(holder) - before;
    ensure!(paid >= STAKE * 99 / 100, "{lots} lots keep the holder in: it was paid {paid}");
    Ok(bought)
}

#[test]
fn dust_that_no_book_takes_keeps_nobody_in() {
    holds(8, 100, |random| the_vault_holds_dust(Release::Newest, 1, random));
    // The first vault closed nothing, so it takes a real position to show a failure.
    breaks(2, "keep", |random| the_vault_holds_dust(Release::Newest, 100_000, random));
}

/// A small holder sends calls that redeem nothing, while the books are deep. `redeems` plants one
/// that does redeem, from the second release's vault, which then cancels its orders.
fn a_holder_meddles(redeems: bool, random: &mut Random) -> Verdict {
    let mut world = World::new(if redeems { Release::Second } else { Release::Newest });
    let meddler = world.venue.open_account(Atoms(RICH));
    let shares = world.deposit(meddler, random.random_range(10..1_000) * UNIT).unwrap();
    world.invest(0, random.random_range(50..195));
    world.wait(TWO_DAYS);
    world.make_markets(10_000_000, 1_000);
    let quote = |world: &mut World| {
        let order = world.order(0, 100, PAR - 100, false);
        world.ask(world.manager, Command::Trade(vec![order])).is_some()
    };
    assert!(quote(&mut world));
    world.ask(meddler, Command::Pledge { lender: meddler.0, shares }).unwrap();
    let cost_ppm = if redeems { u32::MAX } else { random.random_range(0..300) };
    let seized =
        world.ask(meddler, Command::Foreclose { holder: meddler.0, amount: RICH, cost_ppm });
    let vault = world.vault;
    ensure!(world.venue.orders(vault).len() == 1, "the meddler cancelled the vault's order");
    ensure!(quote(&mut world), "the meddler stopped the manager");
    Ok(seized.is_none_or(|it| it.shares == 0))
}

#[test]
fn a_call_that_redeems_nothing_from_deep_books_does_not_disturb_the_manager() {
    holds(6, 100, |random| a_holder_meddles(false, random));
    breaks(1, "meddler", |random| a_holder_meddles(true, random));
}

/// The books have run ahead of the mark, as in a crash. The holder names the least that it accepts.
fn the_books_are_far_from_the_mark(least_percent: i128, random: &mut Random) -> Verdict {
    let mut world = World::new(Release::Newest);
    world.deposit(world.manager, STAKE);
    world.invest(0, random.random_range(50..195));
    world.wait(TWO_DAYS);
    world.make_markets(10_000_000, random.random_range(15_000..60_000));
    let shares = world.balance(world.holder).shares;
    let min_amount = STAKE * least_percent / 100;
    let paid = world.ask(world.holder, Command::Redeem { shares, min_amount });
    ensure!(paid.is_some_and(|it| it.amount >= min_amount), "the holder cannot leave");
    Ok(true)
}

#[test]
fn a_holder_who_accepts_the_cost_can_leave_in_a_crash() {
    holds(8, 100, |random| the_books_are_far_from_the_mark(85, random));
    breaks(1, "cannot leave", |random| the_books_are_far_from_the_mark(100, random));
}
