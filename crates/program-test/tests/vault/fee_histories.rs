//! Random histories of a vault with fees, against the manual's formulas in floating point.

use crate::fees::{YEAR, charging};
use crate::world::*;
use FundRequest::*;
use kestrel_program_test::*;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

#[derive(Clone, Copy, Default)]
struct Books {
    /// The manager's come first.
    shares: [f64; 3],
    management_ppm: u32,
    performance_ppm: u32,
    paid_until: Millis,
    peak: f64,
    price: f64,
}

impl Books {
    fn after_fees(mut self, world: &mut World) -> Self {
        let (assets, time) = (world.equity() as f64, world.venue.time());
        let years = (time.0 - self.paid_until.0) as f64 / YEAR.0 as f64;
        let [management, performance] =
            [self.management_ppm, self.performance_ppm].map(|it| f64::from(it) / 1e6);
        self.mint(management * years / (1.0 - management * years.min(1.0)), assets);
        let fee = performance * (self.price - self.peak).max(0.0);
        self.mint(fee / (self.price - fee), assets);
        Self { paid_until: time, peak: self.peak.max(self.price), ..self }
    }

    fn mint(&mut self, ratio: f64, assets: f64) {
        self.shares[0] += ratio * self.shares.iter().sum::<f64>();
        self.price = (assets + 1.0) / (self.shares.iter().sum::<f64>() + 1e6);
    }
}

fn holders(world: &World) -> [AccountId; 3] {
    [world.manager, world.alice, world.bob]
}

/// Sends a request, which must neither enrich its sender nor cost anybody else. Says whether it committed.
fn send(world: &mut World, books: &mut Books, who: usize, request: FundRequest) -> bool {
    let before = holders(world).map(|it| world.value(it));
    let mut due = books.after_fees(world);
    let moved = match world.ask(holders(world)[who], request) {
        Ok(moved) => moved,
        Err(why) => {
            assert_eq!(why, aborted("not enough shares"));
            assert!(matches!(request, Withdraw(it) if it.map_or(0, |it| it.0) >= before[who]));
            return false;
        }
    };
    let sign = match request {
        Deposit(_) => 1,
        Withdraw(_) => -1,
        _ => 0,
    };
    due.shares[who] += (sign * moved.shares) as f64;
    *books = due;
    for (at, holder) in holders(world).into_iter().enumerate() {
        let gain = world.value(holder) - before[at];
        match at == who {
            true => assert!(gain - sign * moved.amount <= 1, "{request:?} gained {gain}"),
            false => assert!(gain >= -1, "{request:?} cost another {gain}"),
        }
    }
    true
}

fn try_on_a_doubted_mark(world: &mut World, mark: u32) {
    let market = world.market;
    world.venue.admin(Admin::SetStatus { market, status: MarketStatus::Halted });
    world.venue.set_mark(market, Ticks(2 * mark));
    assert_eq!(world.venue.standing(world.vault, world.bob).is_sure, 0);
    for request in
        [CollectFees, Deposit(Atoms(9)), LowerFees { management_ppm: 0, performance_ppm: 0 }]
    {
        assert_eq!(world.ask(world.manager, request), Err(Revert::Refused(Reject::StalePrice)));
    }
    world.venue.set_mark(market, Ticks(mark));
    world.venue.admin(Admin::SetStatus { market, status: MarketStatus::Open });
}

/// Gives how many requests committed.
fn history(seed: u64) -> usize {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let (management_ppm, performance_ppm) =
        (random.random_range(0..=100_000), random.random_range(1..=500_000));
    let world = &mut charging(management_ppm, performance_ppm);
    let books = &mut Books { management_ppm, performance_ppm, ..Books::default() };
    let (mut mark, mut committed) = (1_000, 0);
    send(world, books, 1, Deposit(Atoms(1_000_000)));
    world.take(0, 500);
    for _ in 0..60 {
        let (who, digits) = (random.random_range(0..3), random.random_range(0..7));
        let amount = random.random_range(1..=10_i128.pow(digits));
        world.clear_quotes();
        world.quote(0, 100_000, mark);
        match random.random_range(0..12) {
            0..3 => committed += usize::from(send(world, books, who, Deposit(Atoms(amount)))),
            3..6 => {
                // Alice never takes all, so that the vault keeps some shares.
                let most = if who == 1 { world.value(world.alice) / 2 } else { amount };
                let amount = (who == 1 || digits > 0).then_some(Atoms(amount.min(most)));
                committed += usize::from(send(world, books, who, Withdraw(amount)));
            }
            6 => committed += usize::from(send(world, books, who, CollectFees)),
            7 => world.donate(amount),
            8 => world.wait(Millis(random.random_range(0..YEAR.0 * 3 / 2) >> digits)),
            9 if who == 0 => {
                let (management_ppm, performance_ppm) =
                    (books.management_ppm / 2, books.performance_ppm / 4 * 3);
                send(world, books, 0, LowerFees { management_ppm, performance_ppm });
                *books = Books { management_ppm, performance_ppm, ..*books };
            }
            9 if i128::from(world.lots(world.vault, 0)) * 20_000 > world.equity() => {
                try_on_a_doubted_mark(world, mark)
            }
            _ => {
                mark = random.random_range(800..1_300);
                world.venue.set_mark(world.market, Ticks(mark));
            }
        }
        let (due, values) = (books.after_fees(world), holders(world).map(|it| world.value(it)));
        for (value, shares) in values.into_iter().zip(due.shares) {
            let expected = shares * due.price;
            assert!((value as f64 - expected).abs() < 2.0, "{value} is not {expected}");
        }
        assert!(values.iter().sum::<i128>() <= world.equity());
    }
    committed
}

#[test]
fn nobody_takes_anothers_money_by_fees_rounding_timing_gifts_or_doubted_marks() {
    let seeds = (0..40).inspect(|seed| println!("seed {seed}"));
    assert!(seeds.map(history).sum::<usize>() > 1_000);
}

#[test]
fn a_gift_to_an_empty_or_tiny_vault_makes_no_fee_out_of_the_next_deposit() {
    for first in [None, Some(1)] {
        let world = &mut charging(0, 500_000);
        // An earlier life leaves a high-water mark behind.
        world.deposit(world.bob, 1_000);
        world.donate(9_000);
        for holder in [world.bob, world.manager] {
            world.ask(holder, Withdraw(None)).unwrap();
        }
        first.inspect(|amount| _ = world.deposit(world.manager, *amount));
        world.donate(1_000_000);
        world.deposit(world.alice, 1_000_000);
        assert_eq!(world.ask(world.manager, CollectFees).unwrap().amount, 0);
        assert!(world.value(world.alice) >= 999_998);
        let doubling = world.equity();
        world.donate(doubling);
        assert!(world.ask(world.manager, CollectFees).unwrap().amount > 0);
        assert!(world.value(world.alice) >= 1_499_996);
    }
}
