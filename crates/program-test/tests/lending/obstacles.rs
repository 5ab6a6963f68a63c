//! What a manager who borrows can put in the way of a sale: positions without a bid, large lots, and cash.

use crate::enforcing::{enforce_six_times, with_cash};
use crate::world::*;
use kestrel_examples::lender::{Command, Outcome};
use kestrel_examples::vault;
use kestrel_program_test::*;
use rand::{Rng, SeedableRng};

/// Alice owes 49,000 on a pledge of 100,000. Another holder has this much in the vault, unless it is 0.
fn beside_a_holder(stake: i128) -> (World, AccountId) {
    let mut world = World::new();
    (0..15).for_each(|_| _ = world.venue.list_market(Ticks(1_000)));
    world.open_secured_pool(&[]);
    world.pledge(world.alice, 100_000);
    let holder = world.venue.open_account(RICH);
    if stake > 0 {
        world.ask_vault(holder, vault::Command::Deposit { amount: stake, min_shares: 0 });
    }
    world.run(world.alice, Command::Borrow { amount: 49_000 });
    (world, holder)
}

impl World {
    /// Has the vault buy or sell in a new market, whose book is then empty.
    fn vault_opens(&mut self, lots: i64, price: u32) -> MarketId {
        let held = self.venue.account(self.vault).positions;
        let market = MarketId(held.last().map_or(0, |it| it.market.0) + 1);
        self.venue.set_mark(market, Ticks(price));
        let (sell, lots) = (lots < 0, lots.unsigned_abs());
        self.venue.place(
            self.maker,
            market,
            if sell { Side::Buy } else { Side::Sell },
            lots,
            price,
        );
        let order =
            vault::Order { client_id: 1, market: market.0, sell, lots, price, immediate: true };
        assert_eq!(self.ask_vault(self.alice, vault::Command::Trade(vec![order])).lots, lots);
        market
    }

    fn holding(&mut self, holder: AccountId) -> i128 {
        self.ask_vault(holder, vault::Command::Balance { account: holder.0 }).amount
    }

    /// Enforces, and checks that it cost neither a supplier nor the holder anything. Gives what it recovered.
    #[track_caller]
    fn enforce_fairly(&mut self, holder: AccountId, waits: bool, case: &str) -> i128 {
        let mut recovered = 0;
        for _ in 0..6 {
            if waits {
                self.wait_ten_minutes();
            }
            let (supplied, held) = (self.value(self.supplier), self.holding(holder));
            let receipt = self.try_run(self.maker, Command::Enforce { borrower: self.alice.0 });
            match &receipt.outcome {
                Ok(_) => recovered += output::<Outcome>(&receipt).amount,
                Err(why) => assert_eq!(*why, Revert::Aborted(COVERED.into()), "{case}"),
            }
            let lost = [supplied - self.value(self.supplier), held - self.holding(holder)];
            assert!(lost[0] <= 3 && lost[1] <= 1, "{case}: supplier and holder lost {lost:?}");
        }
        recovered
    }
}

#[test]
fn positions_without_a_bid_do_not_hold_up_the_sale_of_the_rest() {
    let stuck: [&[(i64, u32)]; 5] =
        [&[(1, 100)], &[(-1, 100)], &[(1, 3_000)], &[(500, 10)], &[(1, 100), (-7, 100), (20, 100)]];
    for (positions, stake) in stuck.iter().flat_map(|it| [0, 100, 20_000, 300_000].map(|s| (it, s)))
    {
        let (mut world, holder) = beside_a_holder(stake);
        world.vault_buys((100_000 + stake) as u64 / 500);
        let markets: Vec<_> = positions.iter().map(|it| world.vault_opens(it.0, it.1)).collect();
        world.move_mark(800);
        world.bid(10_000, 792);
        let (case, held) = (format!("{positions:?} beside {stake}"), world.holding(holder));
        let recovered = world.enforce_fairly(holder, false, &case);
        assert!(recovered >= 49_000, "{case}: {recovered}");

        // However what stays open ends, the holder has no less than if nobody had enforced.
        let mut its_loss = 0;
        for (market, &(lots, price)) in markets.into_iter().zip(*positions) {
            world.venue.set_mark(market, Ticks(if lots > 0 { 1 } else { 2 * price }));
            its_loss += i128::from(lots.abs()) * i128::from(price) * stake / (100_000 + stake);
        }
        let is_a_speck = positions.len() == 1 && positions[0].1 == 100 && stake == 300_000;
        assert!(is_a_speck || world.holding(holder) >= held - its_loss - 3, "{case}");
    }
}

#[test]
fn a_large_position_without_a_bid_keeps_only_its_own_value_from_the_pool() {
    for (lots, stake, mark) in [(200, 0, 800), (200, 100, 800), (200, 100, 720), (1, 0, 700)] {
        let (mut world, holder) = beside_a_holder(stake);
        world.vault_buys(200);
        world.vault_opens(lots, 100);
        world.move_mark(mark);
        world.bid(10_000, mark - 8);
        let free = 100_000 - 200 * (1_008 - i128::from(mark)) - 100 * i128::from(lots);
        let case = format!("{lots} lots beside {stake} at {mark}");
        // At 720 the loan is short, and what stays open takes its sale past the first 2%.
        let recovered = world.enforce_fairly(holder, mark == 720, &case);
        assert!(recovered >= free * 9 / 10, "{case}: {recovered} of {free}");
    }
}

#[test]
fn a_pledge_of_less_than_a_lot_is_sold_if_that_repays_the_loan() {
    // The pledge is worth 60,000, and closing a lot costs 10,667.
    let (mut world, holder) = beside_a_holder(900_000);
    let market = world.vault_opens(3, 666_666);
    world.venue.set_mark(market, Ticks(533_333));
    world.venue.place(world.maker, market, Side::Buy, 3, 522_666);
    assert_about(world.enforce_fairly(holder, false, "a tenth"), 49_000);
}

#[test]
fn a_pledge_that_cannot_pay_for_its_last_lot_sells_the_others() {
    // It is 1.2 lots, and worth 50,000. Bids 4% under the mark take 5,000 a lot.
    let (mut world, holder) = beside_a_holder(150_000);
    let market = world.vault_opens(3, 166_666);
    world.venue.set_mark(market, Ticks(125_000));
    world.venue.place(world.maker, market, Side::Buy, 3, 120_000);
    assert_about(world.enforce_fairly(holder, true, "two fifths"), 41_667 - 5_000);
}

#[test]
fn cash_that_the_vault_sets_aside_does_not_keep_it_from_selling() {
    for (thousands, mark, bid) in [(50, 690, 683), (50, 690, 662), (40, 620, 595)] {
        let mut world = with_cash(thousands, mark);
        world.bid(10_000, bid);
        let fetched = 100_000 - 150 * (1_000 - i128::from(bid));
        let waits = bid * 100 < mark * 98;
        assert_about(enforce_six_times(&mut world, waits).min(49_000), fetched.min(49_000));
    }
}

#[test]
fn every_try_fits_in_one_call_on_crowded_books_in_sixteen_markets() {
    let (mut world, holder) = beside_a_holder(1_000);
    world.vault_buys(200);
    let markets = [(); 15].map(|()| world.vault_opens(30, 10));
    world.move_mark(800);
    for _ in 0..200 {
        world.bid(1, 795);
    }
    for market in &markets[..14] {
        (0..30).for_each(|_| _ = world.venue.place(world.maker, *market, Side::Buy, 1, 10));
    }
    let recovered = world.enforce_fairly(holder, false, "sixteen markets");
    assert!(recovered >= 49_000, "{recovered}");
}

/// Positions of any size and either side, of which some have no bid, a thin one or a far one.
#[test]
fn no_sale_reverts_or_costs_a_supplier_or_a_holder_anything() {
    let mut sales = 0;
    for seed in 0..100 {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let stake = [0, 100, 30_000, 900_000][random.random_range(0..4)];
        let (mut world, holder) = beside_a_holder(stake);
        let lots = [1, 3, 40, 2_000][random.random_range(0..4)];
        let price = (2 * (100_000 + stake) / lots) as u32;
        let main = world.vault_opens(lots as i64, price);
        for _ in 0..random.random_range(0..4) {
            let lots: i64 = [1, -1, 7, -30][random.random_range(0..4)];
            let price = [100, 300, 1_000][random.random_range(0..3)];
            let market = world.vault_opens(lots, price);
            if random.random() {
                let side = if lots > 0 { Side::Buy } else { Side::Sell };
                world.venue.place(world.maker, market, side, random.random_range(1..30), price);
            }
        }
        let mark = price / 100 * random.random_range(65..80);
        world.venue.set_mark(main, Ticks(mark));
        let depth = random.random_range(1..=2 * lots as u64);
        let bid = mark - mark * random.random_range(0..6) / 100;
        world.venue.place(world.maker, main, Side::Buy, depth, bid);
        sales += u32::from(world.enforce_fairly(holder, true, &format!("seed {seed}")) > 0);
    }
    assert!(sales >= 50, "only {sales} cases sold anything");
}
