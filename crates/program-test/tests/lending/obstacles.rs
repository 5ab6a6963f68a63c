//! What a manager who borrows might put in an enforcer's way: positions without a bid, large lots, cash and lock-ups.

use crate::world::*;
use kestrel_examples::lender::{AUCTION_FALL_MS, Collateral, Command, Outcome};
use kestrel_examples::{lender, vault};
use kestrel_program_test::*;
use rand::{Rng, SeedableRng};

/// The programs of 0.4.0 sold a pledge into the books. Each case is run on them too, to show that it is one.
const NEWEST: [&[u8]; 2] = [vault::WASM, lender::WASM];
const FOURTH: [&[u8]; 2] = [vault::WASM_0_4, lender::WASM_0_4];

/// Alice owes 49,000 on a pledge of 100,000, on the default ratios. Another holder has this much in the vault.
fn beside_a_holder(code: [&[u8]; 2], stake: i128) -> (World, AccountId) {
    let mut world = World::new();
    (0..15).for_each(|_| _ = world.venue.list_market(Ticks(1_000)));
    world.deploy_pair(code);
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
        let side = if sell { Side::Buy } else { Side::Sell };
        self.venue.place(self.maker, market, side, lots, price);
        let order =
            vault::Order { client_id: 1, market: market.0, sell, lots, price, immediate: true };
        assert_eq!(self.ask_vault(self.alice, vault::Command::Trade(vec![order])).lots, lots);
        market
    }

    /// Enforces, and checks that it cost neither a supplier nor the holder anything. Gives what it recovered.
    #[track_caller]
    fn enforce_fairly(&mut self, holder: AccountId, case: &str) -> i128 {
        let (supplied, held) = (self.value(self.supplier), self.holding(holder));
        let receipt = self.try_run(self.maker, Command::Enforce { borrower: self.alice.0 });
        let lost = [supplied - self.value(self.supplier), held - self.holding(holder)];
        assert!(lost[0] <= 3 && lost[1] <= 1, "{case}: supplier and holder lost {lost:?}");
        output::<Outcome>(&receipt).amount
    }
}

#[test]
fn a_managers_position_without_a_bid_does_not_hold_up_enforcing() {
    let recovered = [NEWEST, FOURTH].map(|code| {
        let (mut world, holder) = beside_a_holder(code, 100_000);
        world.vault_buys(400);
        world.vault_opens(500, 100);
        world.move_mark(760);
        world.bid(4_000, 760);
        world.enforce_fairly(holder, "a position without a bid")
    });
    assert_eq!(recovered, [49_001, 0]);
}

#[test]
fn a_short_loan_on_less_than_a_lot_is_enforced() {
    // The pledge is a tenth of three lots, and worth 46,000.
    let recovered = [NEWEST, FOURTH].map(|code| {
        let (mut world, holder) = beside_a_holder(code, 900_000);
        let market = world.vault_opens(3, 900_000);
        world.venue.set_mark(market, Ticks(720_000));
        world.venue.place(world.maker, market, Side::Buy, 3, 706_320);
        world.enforce_fairly(holder, "a tenth of three lots")
    });
    assert_eq!(recovered, [46_000, 0]);
}

#[test]
fn a_defaulter_whom_nobody_outbids_gains_at_most_the_pools_discount() {
    // The pledge is worth 42,000, and its positions 232,000. Alice bids for them 4.5% under the mark.
    let left = [NEWEST, FOURTH].map(|code| {
        let (mut world, _) = beside_a_holder(code, 0);
        let enforce = Command::Enforce { borrower: world.alice.0 };
        world.vault_buys(290);
        world.move_mark(800);
        world.venue.place(world.alice, world.market, Side::Buy, 290, 764);
        world.spend(world.alice, enforce.clone(), 0).outcome.unwrap();
        world.wait(Millis(3 * AUCTION_FALL_MS));
        assert_eq!(world.run(world.alice, enforce).debt, 0);
        world.value(world.supplier) - (1_000_000 - 49_000)
    });
    assert_about(left[0], 42_000 - 232_000 * 2 / 100);
    assert_about(left[1], 42_000 - 290 * 36);
}

#[test]
fn a_lock_up_stops_no_enforcer_and_buying_starts_none() {
    let mut world = World::new();
    let (alice, [fresh, locked]) = (world.alice, [(); 2].map(|()| world.venue.open_account(RICH)));
    world.vault = world.venue.deploy(alice, vault::WASM, &vault::terms(alice));
    world.open_pool(Some(Collateral::of(world.vault.0)), &[]);
    world.pledge(alice, 100_000);
    world.run(alice, Command::Borrow { amount: 50_000 });
    world.vault_buys(200);
    world.move_mark(780);
    for depositor in [locked, alice] {
        world.ask_vault(depositor, vault::Command::Deposit { amount: 10, min_shares: 0 });
    }
    world.bid(200, 780);
    let redeemed = [fresh, locked].map(|buyer| {
        let receipt = world.spend(buyer, Command::Enforce { borrower: alice.0 }, 10_000);
        let shares = output::<Outcome>(&receipt).shares;
        let redeem = vault::Command::Redeem { shares, min_amount: 10_000 };
        world
            .venue
            .run(buyer, vault::call(world.vault, redeem, Default::default()))
            .outcome
            .map(drop)
    });
    // A buyer's own deposit locks all of its shares, as ever.
    assert_eq!(redeemed, [Ok(()), Err(Revert::Aborted("the shares are in their lock-up".into()))]);
}

/// Positions of any size and either side, of which some have no bid, a thin one or a far one.
#[test]
fn whatever_the_vault_holds_one_call_settles_the_loan_and_trades_nothing() {
    let mut short_loans = 0;
    for seed in 0..100 {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let stake = [0, 100, 30_000, 900_000][random.random_range(0..4)];
        let (mut world, holder) = beside_a_holder(NEWEST, stake);
        let lots = [1, 3, 40, 2_000][random.random_range(0..4)];
        let price = (2 * (100_000 + stake) / lots) as u32;
        let main = world.vault_opens(lots as i64, price);
        for _ in 0..[0, 1, 3, 14][random.random_range(0..4)] {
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
        let bid = mark - mark * random.random_range(0..6) / 100;
        world.venue.place(
            world.maker,
            main,
            Side::Buy,
            random.random_range(1..=2 * lots as u64),
            bid,
        );

        let (case, vault) = (format!("seed {seed}"), world.venue.account(world.vault));
        let worth = vault.equity.0 * 100_000 / (100_000 + stake);
        assert_about(world.enforce_fairly(holder, &case), worth.min(49_001));
        assert_eq!(world.balance(world.alice).debt, 0, "{case}");
        assert_eq!(world.venue.account(world.vault).positions, vault.positions, "{case}");
        short_loans += u32::from(worth < 49_000);
    }
    assert!((20..80).contains(&short_loans), "{short_loans} loans were short");
}
