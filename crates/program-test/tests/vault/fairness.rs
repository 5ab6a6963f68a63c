//! What a holder who does nothing may rely on, whatever the others do. No formula of the vault's is used.

use crate::world::*;
use kestrel_examples::vault::Command;
use kestrel_program_test::*;
use rand::{Rng, SeedableRng, rngs::StdRng};

const SEEDS: u64 = 12;

fn signed(random: &mut StdRng, most: i64) -> i64 {
    random.random_range(1..=most) * if random.random() { 1 } else { -1 }
}

/// Any size from 1 to `most`, with small ones as likely as large ones.
fn any_size(random: &mut StdRng, most: i128) -> i128 {
    (random.random_range(1..=most.max(1)) >> (random.random_range(0..12_u32).pow(2) / 5)).max(1)
}

fn requote(world: &mut World, random: &mut StdRng) {
    world.clear_quotes();
    for (market, side) in [(0, 1), (0, -1), (1, 1), (1, -1)] {
        for _ in 0..random.random_range(0..4) {
            let price = 1_000 - side * random.random_range(1..15);
            world.quote(market, side * random.random_range(1..60_000), price as u32);
        }
    }
}

/// What leavers may leave open of each position, over the equity. Their part need not be closed until it
/// is a ten-thousandth of the vault or a lot of the largest position. A fraction of a lot stays besides,
/// but only where the vault is worth 10,000 lots.
fn slack(world: &mut World) -> [f64; 2] {
    let (lots, equity) = ([0, 1].map(|it| world.lots(world.vault, it).abs()), world.equity());
    let undue_part = 1.0 / lots[0].max(lots[1]).max(10_000) as f64;
    let fraction = f64::from(equity >= 10_000 * 1_000);
    lots.map(|lots| (fraction + lots as f64 * undue_part) / equity as f64)
}

#[test]
fn others_coming_and_going_neither_lower_a_holders_value_nor_raise_its_leverage() {
    let mut paid = 0;
    for seed in 0..SEEDS * 3 / 2 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut world = World::new();
        world.charge_fees();
        let others = [(); 3].map(|()| world.venue.open_account(RICH));
        // In the smaller vaults, lots are rounded up.
        let scale = if seed < SEEDS { 1 } else { 100 };
        world.deposit(world.alice, random.random_range(1_000..50_000_000 / scale));
        for other in others {
            world.deposit(other, 30_000_000 / scale);
        }
        (0..2).for_each(|market| world.take(market, signed(random, 120_000 / scale as i64)));

        let standing = |world: &mut World| {
            let lots = [0, 1].map(|market| world.lots(world.vault, market).abs());
            (world.worth(world.alice), lots.map(|lots| lots as f64 / world.equity() as f64))
        };
        let (mut value, mut leverage) = standing(&mut world);
        // What leverage would be if every leaver closed exactly its part.
        let mut exact = leverage;
        for step in 0..60 {
            if random.random_bool(0.4) {
                requote(&mut world, random);
            }
            let other = others[random.random_range(0..3)];
            world.wait(DAY);
            let held = world.run(other, Command::Balance { account: other.0 }).shares;
            let shares = if random.random_bool(0.2) { held } else { any_size(random, held) };
            let amount = any_size(random, 50_000_000 / scale);
            let command = match random.random_range(0..10) {
                0 | 1 => Command::Deposit { amount, min_shares: 0 },
                2 | 3 => redeem(shares),
                4 => Command::RedeemInKind { shares, min_amount: 0 },
                5 => Command::Queue { shares },
                6 => Command::Unqueue { skip: 0 },
                7 => {
                    world.try_run(other, Command::Pledge { lender: other.0, shares });
                    Command::Seize { holder: other.0, amount }
                }
                _ => SERVE,
            };
            let equity = world.equity() as f64;
            let receipt = world.try_run(other, command.clone());
            let context =
                format!("seed {seed}, step {step}: {command:?} gave {:?}", receipt.outcome);
            match &receipt.outcome {
                Ok(_) => paid += receipt.fills.len().min(1),
                Err(Revert::Aborted(message)) if message.contains("panicked") => {
                    panic!("{context}")
                }
                Err(revert) if command == SERVE => {
                    assert_eq!(*revert, aborted("no redemption is queued"), "{context}")
                }
                Err(_) => {}
            }

            // Each is compared with its best so far, so that rounding cannot add up.
            let now = standing(&mut world);
            assert!(now.0 >= value - 1, "{context}: {value} fell to {}", now.0);
            value = value.max(now.0);
            let (slack, lot) = (slack(&mut world), 1.0 / world.equity() as f64);
            if matches!(command, Command::Deposit { .. }) {
                exact = exact.map(|it| it * equity * lot);
            }
            for (market, now) in now.1.into_iter().enumerate() {
                let (least, exact, slack) = (&mut leverage[market], exact[market], slack[market]);
                // Under a lot more may come back, but only if it was closed ahead.
                let most = (*least + lot).min(exact).max(*least) + slack;
                assert!(now <= most, "{context}: {least} rose to {now}, and {exact} is exact");
                *least = least.min(now);
            }
        }
    }
    assert!(paid > 100, "only {paid} calls closed anything");
}

#[test]
fn a_manager_and_its_accomplice_take_no_more_than_the_budget() {
    const DEPOSIT: i128 = 100_000_000;
    let mut least = DEPOSIT;
    for seed in 0..SEEDS {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut world = World::new();
        world.charge_fees();
        let mut own_shares = world.deposit(world.manager, 3 * DEPOSIT);
        world.deposit(world.alice, DEPOSIT);
        for step in 0..80 {
            let most = any_size(random, 400_000) as i64;
            let (market, lots) = (random.random_range(0..2), signed(random, most));
            let price = (1_000 + lots.signum() * random.random_range(-5..=50)) as u32;
            match random.random_range(0..10) {
                0 => _ = world.try_run(world.manager, Command::Cancel { market }),
                1 => {
                    let shares = own_shares / 2;
                    let leave = Command::RedeemInKind { shares, min_amount: 0 };
                    own_shares -=
                        shares * i128::from(world.try_run(world.manager, leave).outcome.is_ok());
                }
                2..6 => {
                    world.quote(market, -lots, price);
                    world.try_run(world.manager, trade(market, lots, price, true));
                }
                _ => {
                    world.try_run(world.manager, trade(market, lots, price, false));
                    world.quote(market, -lots, price);
                }
            }
            world.clear_quotes();
            let worth = world.worth(world.alice);
            assert!(worth >= DEPOSIT / 100 * 98, "seed {seed}, step {step}: {worth}");
        }
        least = least.min(world.worth(world.alice));
    }
    assert!(least < DEPOSIT / 100 * 99, "the manager hardly tried: {least}");
}
