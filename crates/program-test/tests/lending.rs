//! The example lender, and the liquidation bot that borrows from it, on the real engine.

use kestrel_examples::lender::{self, Collateral, Command, Credit, Outcome, Terms};
use kestrel_examples::{Load, liquidator, vault};
use kestrel_program_test::*;

const RICH: Atoms = Atoms(1_000_000_000_000);
const YEAR: Millis = Millis(365 * 24 * 3_600_000);

struct World {
    venue: Venue,
    market: MarketId,
    supplier: AccountId,
    alice: AccountId,
    maker: AccountId,
    pool: AccountId,
}

impl World {
    fn new() -> Self {
        let mut venue = Venue::new();
        let market = venue.list_market(Ticks(1_000));
        let [supplier, alice, maker] = [(); 3].map(|()| venue.open_account(RICH));
        Self { venue, market, supplier, alice, maker, pool: AccountId::VENUE }
    }

    /// Opens a pool of 1,000,000 that lends at 10%, plus 20% of the share that is lent out.
    fn open_pool(&mut self, collateral: Option<Collateral>, credit: &[AccountId]) {
        let credit = Credit::Accounts(credit.iter().map(|account| account.0).collect());
        let terms = Terms {
            base_rate_ppm: 100_000,
            slope_ppm: 200_000,
            collateral,
            credit,
            credit_limit: 600_000,
        };
        self.pool = self.venue.deploy(self.supplier, lender::WASM, &terms);
        self.run(self.supplier, Command::Supply { amount: 1_000_000 });
    }

    fn try_run(&mut self, sender: AccountId, command: Command) -> Receipt {
        self.venue.run(sender, lender::call(self.pool, command, Load::default()))
    }

    #[track_caller]
    fn run(&mut self, sender: AccountId, command: Command) -> Outcome {
        output(&self.try_run(sender, command))
    }

    fn abort_message(&mut self, sender: AccountId, command: Command) -> String {
        match self.try_run(sender, command).outcome {
            Err(Revert::Aborted(message)) => message,
            other => panic!("expected an abort, got {other:?}"),
        }
    }

    /// Has Alice pledge shares worth 100,000, in a vault that is long 200 lots.
    fn secured() -> (Self, AccountId) {
        let mut world = Self::new();
        let vault = world.venue.deploy(world.alice, vault::WASM, &vault::terms(world.alice));
        let (borrow_ppm, seize_ppm, reward_ppm) = (500_000, 800_000, 50_000);
        world
            .open_pool(Some(Collateral { vault: vault.0, borrow_ppm, seize_ppm, reward_ppm }), &[]);
        let shares =
            world.vault(vault, vault::Command::Deposit { amount: 100_000, min_shares: 0 }).shares;
        world.vault(vault, vault::Command::Pledge { lender: world.pool.0, shares });
        world.vault_trade(vault, Side::Sell, 1_000);
        (world, vault)
    }

    fn vault(&mut self, vault: AccountId, command: vault::Command) -> vault::Outcome {
        output(&self.venue.run(self.alice, vault::call(vault, command, Load::default())))
    }

    fn vault_trade(&mut self, vault: AccountId, maker_side: Side, price: u32) {
        self.venue.set_mark(self.market, Ticks(price));
        self.venue.place(self.maker, self.market, maker_side, 200, price);
        let sell = maker_side == Side::Buy;
        let order =
            vault::Order { client_id: 1, market: 0, sell, lots: 200, price, immediate: true };
        assert_eq!(self.vault(vault, vault::Command::Trade(vec![order])).lots, 200);
    }

    /// An account that bought 100 lots at 1,000 with 5,000.
    fn holder(&mut self) -> AccountId {
        let holder = self.venue.open_account(Atoms(5_000));
        self.venue.place(self.maker, self.market, Side::Sell, 100, 1_000);
        self.venue.place(holder, self.market, Side::Buy, 100, 1_000);
        holder
    }

    fn bot(&mut self, sender: AccountId, bot: AccountId, command: liquidator::Command) -> Receipt {
        self.venue.run(sender, liquidator::call(bot, command, Load::default()))
    }
}

#[test]
fn suppliers_earn_the_interest_that_borrowers_pay() {
    let mut world = World::new();
    world.open_pool(None, &[world.alice]);
    world.run(world.alice, Command::BorrowOrRepay { amount: 500_000 });
    let shares = world.run(world.alice, Command::Balance { account: world.supplier.0 }).shares;
    assert_eq!(
        world.abort_message(world.supplier, Command::Withdraw { shares }),
        "too much of the pool is lent out"
    );

    world.venue.skip_time(YEAR);
    let repaid = world.run(world.alice, Command::BorrowOrRepay { amount: 500_000 });
    assert_eq!((repaid.amount, repaid.debt), (600_001, 0));
    assert_eq!(world.run(world.supplier, Command::Withdraw { shares }).amount, 1_100_000);
}

#[test]
fn credit_needs_a_line_and_margin_that_is_really_there() {
    let mut world = World::new();
    world.open_pool(None, &[world.alice]);
    for (sender, amount) in [(world.maker, 1), (world.alice, 600_001)] {
        assert_eq!(
            world.abort_message(sender, Command::Borrow { amount }),
            "not enough collateral or credit"
        );
    }
    let borrow = lender::call(world.pool, Command::Borrow { amount: 500_000 }, Load::default());
    let call = world.venue.queue(world.alice, borrow);
    world.venue.next_boundary();
    let free = world.venue.account(world.alice).withdrawable;
    world.venue.send(world.alice, Op::Withdraw(Box::new(free - Atoms(499_999))));
    assert_eq!(world.venue.settle(call).outcome, Err(Revert::Refused(Reject::MarginShort)));
    assert_eq!(world.venue.cash(world.pool), Atoms(1_000_000));
}

#[test]
fn pledged_shares_stay_locked_until_the_loan_is_repaid() {
    let (mut world, vault) = World::secured();
    assert_eq!(
        world.abort_message(world.alice, Command::Borrow { amount: 50_001 }),
        "not enough collateral or credit"
    );
    world.run(world.alice, Command::Borrow { amount: 50_000 });
    assert_eq!(world.abort_message(world.alice, Command::Release), "repay the debt first");
    assert_eq!(
        world.abort_message(world.maker, Command::Enforce { borrower: world.alice.0 }),
        "the loan is covered"
    );
    assert_eq!(world.vault(vault, vault::Command::Release { holder: world.alice.0 }).shares, 0);

    world.run(world.alice, Command::Repay);
    world.run(world.alice, Command::Release);
    assert_eq!(
        world.vault(vault, vault::Command::Balance { account: world.alice.0 }).amount,
        100_000
    );
}

#[test]
fn anyone_can_enforce_a_loan_and_suppliers_bear_any_shortfall() {
    // The vault falls to 60,000, which covers the loan and the reward, or to 42,000, which does not.
    for (price, recovered, reward) in [(800, 50_001, 2_501), (710, 40_000, 2_000)] {
        let (mut world, vault) = World::secured();
        world.run(world.alice, Command::Borrow { amount: 50_000 });
        world.vault_trade(vault, Side::Buy, price);
        let enforcer = world.venue.open_account(RICH);
        let receipt = world.try_run(enforcer, Command::Enforce { borrower: world.alice.0 });
        assert_eq!(output::<Outcome>(&receipt), Outcome { shares: 0, amount: recovered, debt: 0 });
        assert_eq!(world.venue.account(enforcer).collateral, RICH - receipt.fee + Atoms(reward));
        let supplied = world.run(enforcer, Command::Balance { account: world.supplier.0 }).amount;
        assert!((950_000 + recovered - supplied).abs() <= 1, "suppliers have {supplied}");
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
    assert!(world.venue.settle(first).outcome.is_ok());
    assert_eq!(
        world.venue.settle(second).outcome,
        Err(Revert::Aborted("the holder has no position".into()))
    );
    assert_eq!(world.venue.account(bot).collateral, Atoms(487));

    let collect = liquidator::Command::Collect { amount: 487 };
    assert!(world.bot(world.maker, bot, collect.clone()).outcome.is_err());
    assert!(world.bot(world.alice, bot, collect).outcome.is_ok());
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
