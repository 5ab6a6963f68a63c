//! The liquidation bot.

use crate::world::*;
use kestrel_examples::lender::Command;
use kestrel_examples::{Load, liquidator};
use kestrel_program_test::*;

impl World {
    /// An account that bought 100 lots at 1,000 with 5,000.
    fn holder(&mut self) -> AccountId {
        let holder = self.venue.open_account(Atoms(5_000));
        self.venue.place(self.maker, self.market, Side::Sell, 100, 1_000);
        self.venue.place(holder, self.market, Side::Buy, 100, 1_000);
        holder
    }

    /// A holder whose 100 lots are isolated with 5,000, behind 1,000 healthy lots elsewhere.
    fn hidden_holder(&mut self) -> (AccountId, MarketId) {
        let (holder, market) = (self.venue.open_account(Atoms(505_000)), self.market);
        self.venue
            .send(holder, Op::SetLeverage { market, leverage: 20, mode: MarginMode::Isolated });
        self.venue.send(holder, Op::AdjustIsolated { market, amount: Atoms(5_000).into() });
        let other = self.venue.list_market(Ticks(1_000));
        for (market, lots) in [(market, 100), (other, 1_000)] {
            self.venue.place(self.maker, market, Side::Sell, lots, 1_000);
            self.venue.place(holder, market, Side::Buy, lots, 1_000);
        }
        (holder, other)
    }

    /// A bot with 3,000 of its own, and a credit line.
    fn funded_bot(&mut self) -> AccountId {
        let bot = self.venue.deploy(self.alice, liquidator::WASM, &());
        self.venue.admin(Admin::Deposit { account: bot, amount: Atoms(3_000) });
        self.open_pool(None, &[bot]);
        bot
    }

    fn backstop(
        &self,
        holder: AccountId,
        prices: [u32; 2],
        min_profit: i128,
    ) -> liquidator::Command {
        let (holder, lender, [price, exit_price]) = (holder.0, self.pool.0, prices);
        liquidator::Command::Backstop { holder, lender, loan: 3_000, price, exit_price, min_profit }
    }

    fn bot(&mut self, sender: AccountId, bot: AccountId, command: liquidator::Command) -> Receipt {
        self.venue.run(sender, liquidator::call(bot, command, Load::default()))
    }
}

#[test]
fn the_first_bot_earns_the_fee_and_the_next_reverts() {
    let mut world = World::new();
    let (holder, bot) = (world.holder(), world.venue.deploy(world.alice, liquidator::WASM, &()));
    let liquidate = liquidator::Command::Liquidate { holder: holder.0 };
    let healthy = world.bot(world.maker, bot, liquidate.clone());
    assert_eq!(healthy.outcome, Err(Revert::Refused(Reject::NotLiquidatable)));

    world.venue.set_mark(world.market, Ticks(975));
    world.venue.place(world.maker, world.market, Side::Buy, 100, 974);
    let call = liquidator::call(bot, liquidate, Load { spin: 100_000, abort: false });
    let [first, second] = [(); 2].map(|()| world.venue.queue(world.maker, call.clone()));
    assert_eq!(output::<liquidator::Outcome>(&world.venue.settle(first)).profit, 487);
    assert_eq!(world.venue.settle(second).outcome, Err(Revert::Refused(Reject::NotLiquidatable)));
    assert_eq!(world.venue.account(bot).collateral, Atoms(487));

    let collect = liquidator::Command::Collect { amount: 487 };
    assert!(world.bot(world.maker, bot, collect.clone()).outcome.is_err());
    assert!(world.bot(world.alice, bot, collect).outcome.is_ok());
}

#[test]
fn a_failing_isolated_position_is_found_behind_a_larger_healthy_one() {
    for other_status in [MarketStatus::Open, MarketStatus::Halted] {
        let mut world = World::new();
        let ((holder, other), bot) = (world.hidden_holder(), world.funded_bot());
        world.venue.admin(Admin::SetStatus { market: other, status: other_status });
        world.venue.set_mark(world.market, Ticks(975));
        world.venue.place(world.maker, world.market, Side::Buy, 100, 974);
        let receipt =
            world.bot(world.maker, bot, liquidator::Command::Liquidate { holder: holder.0 });
        let expected = liquidator::Outcome { market: world.market.0, profit: 487 };
        assert_eq!(output::<liquidator::Outcome>(&receipt), expected);
        let open = world.venue.account(holder).positions.into_iter().map(|it| it.lots.0);
        assert_eq!(Vec::from_iter(open.filter(|&lots| lots != 0)), [1_000]);
    }
}

#[test]
fn a_larger_position_with_an_empty_book_does_not_hide_a_smaller_one() {
    let mut world = World::new();
    let (holder, bot) = (world.holder(), world.funded_bot());
    let other = world.venue.list_market(Ticks(1_000));
    world.venue.admin(Admin::Deposit { account: holder, amount: Atoms(10_000) });
    world.venue.place(world.maker, other, Side::Sell, 200, 1_000);
    world.venue.place(holder, other, Side::Buy, 200, 1_000);
    for market in [world.market, other] {
        world.venue.set_mark(market, Ticks(975));
    }
    world.venue.place(world.maker, world.market, Side::Buy, 100, 974);
    let receipt = world.bot(world.maker, bot, liquidator::Command::Liquidate { holder: holder.0 });
    let expected = liquidator::Outcome { market: world.market.0, profit: 487 };
    assert_eq!(output::<liquidator::Outcome>(&receipt), expected);
}

#[test]
fn a_backstop_finds_a_failing_isolated_position_too() {
    let mut world = World::new();
    let ((holder, _), bot) = (world.hidden_holder(), world.funded_bot());
    world.venue.set_mark(world.market, Ticks(975));
    world.venue.place(world.maker, world.market, Side::Buy, 100, 949);
    let receipt = world.bot(world.alice, bot, world.backstop(holder, [952, 949], -101));
    let expected = liquidator::Outcome { market: world.market.0, profit: -101 };
    assert_eq!(output::<liquidator::Outcome>(&receipt), expected);
}

#[test]
fn a_backstop_on_a_thin_book_loses_no_more_than_allowed_and_never_for_nothing() {
    let books: [&[(u64, u32)]; 6] = [
        &[],
        &[(30, 949)],
        &[(30, 949), (70, 900)],
        &[(30, 974)],
        &[(30, 974), (70, 940)],
        &[(100, 974)],
    ];
    let mut committed = 0;
    for bids in books {
        // A quote at 900 is below the holder's closing price, so it buys nothing.
        for (price, min_profit) in [(952, 0), (952, -1_000), (900, -1_000)] {
            let mut world = World::new();
            let (holder, bot) = (world.holder(), world.funded_bot());
            world.venue.set_mark(world.market, Ticks(975));
            for &(lots, price) in bids {
                world.venue.place(world.maker, world.market, Side::Buy, lots, price);
            }
            let receipt =
                world.bot(world.alice, bot, world.backstop(holder, [price, 1], min_profit));
            let after = world.venue.account(bot);
            let (profit, case) = (after.equity.0 - 3_000, format!("{bids:?} {price} {min_profit}"));
            assert!(profit >= min_profit && after.positions.is_empty(), "{case}: {after:?}");
            if receipt.outcome.is_ok() {
                committed += 1;
                assert_eq!(output::<liquidator::Outcome>(&receipt).profit, profit, "{case}");
                assert!(profit >= 0 || world.venue.account(holder).positions.is_empty(), "{case}");
            }
        }
    }
    assert_eq!(committed, 6);
}

#[test]
fn a_bot_borrows_liquidates_closes_and_repays_in_one_call() {
    let mut world = World::new();
    let (holder, bot) = (world.holder(), world.venue.deploy(world.alice, liquidator::WASM, &()));
    world.venue.admin(Admin::Deposit { account: bot, amount: Atoms(3_000) });
    world.open_pool(None, &[bot]);
    world.venue.set_mark(world.market, Ticks(975));
    // The holder cannot close below 950, so without the bot's quote it could not be liquidated.
    world.venue.place(world.maker, world.market, Side::Buy, 100, 949);
    let lender = world.pool.0;
    let backstop = |min_profit| liquidator::Command::Backstop {
        holder: holder.0,
        lender,
        loan: 3_000,
        price: 952,
        exit_price: 949,
        min_profit,
    };

    let greedy = world.bot(world.alice, bot, backstop(0));
    assert_eq!(
        greedy.outcome,
        Err(Revert::Aborted("the liquidation would earn too little".into()))
    );
    assert_eq!(world.venue.account(holder).positions[0].lots, NetLots(100));

    let profit = output::<liquidator::Outcome>(&world.bot(world.alice, bot, backstop(-101))).profit;
    assert_eq!(profit, -101, "a fee of 200, less 3 ticks on 100 lots and an atom of rounding");
    let after = world.venue.account(bot);
    assert_eq!((after.collateral, after.positions), (Atoms(3_000 + profit), vec![]));
    assert_eq!(world.venue.account(holder).positions, []);
    assert_eq!(world.run(world.alice, Command::Balance { account: bot.0 }).debt, 0);
}

#[test]
fn a_traders_key_cannot_have_the_bot_take_a_loss() {
    let mut world = World::new();
    let (holder, bot) = (world.holder(), world.funded_bot());
    world.venue.set_mark(world.market, Ticks(975));
    world.venue.place(world.maker, world.market, Side::Buy, 100, 973);
    let commits = [-1, 0].map(|min_profit| {
        let call =
            liquidator::call(bot, world.backstop(holder, [974, 973], min_profit), Load::default());
        world.venue.run_as_trader(world.alice, call).outcome.is_ok()
    });
    assert_eq!(commits, [false, true]);
}
