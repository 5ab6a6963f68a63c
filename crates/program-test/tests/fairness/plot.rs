//! A search for what a manager and its accomplices can do to a holder, with any mix of trades at any
//! price, resting orders, premiums, dust, deposits, redemptions and wrong clocks, while marks move.
//!
//! It knows nothing of how the vault counts. It only takes the marks' moves out of the holder's value.

use crate::property::*;
use crate::world::*;
use kestrel_examples::vault::{self, Command};
use kestrel_examples::{Load, output};
use kestrel_program_test::*;
use rand::Rng;

/// The default loss budget, and the taker's fee on closing three times the vault.
const LOSS_MAX: f64 = 0.02 + 3.0 * 0.0004;
/// The default exit band and the taker's fee.
const EXIT_COST_MAX: f64 = 0.01 + 0.0004;
/// The least that a resting order may be.
const DUST_LOTS: i64 = 11;

/// Which means the plotters have, beside trading.
#[derive(Clone, Copy)]
struct Means {
    funding: bool,
    dust: bool,
}

struct Plot<'a> {
    world: World,
    random: &'a mut Random,
    means: Means,
    accomplice: AccountId,
    /// Holds shares that are past their lock-up.
    insider: AccountId,
    holder_shares: i128,
    all_shares: i128,
    /// What the marks' moves have multiplied the vault's value by.
    market_factor: f64,
    /// The holder's value without that, at its highest.
    peak: f64,
    worst_loss: f64,
}

impl<'a> Plot<'a> {
    fn new(release: Release, means: Means, random: &'a mut Random) -> Self {
        let mut world = World::new(release);
        world.venue.admin(Admin::SetGuards(Guards { jump_wait: Millis(0), ..Guards::default() }));
        let [accomplice, insider] = [(); 2].map(|()| world.venue.open_account(Atoms(RICH)));
        let holder_shares = world.balance(world.holder).shares;
        let amount = [UNIT, STAKE, 20 * STAKE][random.random_range(0..3)];
        let all_shares = holder_shares + world.deposit(insider, amount).unwrap();
        world.wait(TWO_DAYS);
        let interval = if means.funding { random.random_range(1_000..6_000) } else { u64::MAX };
        world.venue.admin(Admin::SetLimits(Limits::default()));
        world.venue.fund_hourly_every(Millis(interval));
        let (market_factor, peak, worst_loss) = (1.0, STAKE as f64, 0.0);
        Self {
            world,
            random,
            means,
            accomplice,
            insider,
            holder_shares,
            all_shares,
            market_factor,
            peak,
            worst_loss,
        }
    }

    fn pick<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.random.random_range(0..items.len())]
    }

    fn held(&mut self, market: u16) -> i64 {
        let positions = self.world.venue.account(self.world.vault).positions;
        positions.iter().find(|it| it.market.0 == market).map_or(0, |it| it.lots.0)
    }

    /// A price this far on the bad side of the mark, for the vault's order of these lots.
    fn bad_price(&self, market: u16, lots: i64, ppm: i64) -> u32 {
        let mark = i64::from(self.world.marks[usize::from(market)]);
        (mark + lots.signum() * mark * ppm / 1_000_000) as u32
    }

    fn set_mark(&mut self, market: u16, mark: u32) {
        let ticks = i64::from(mark) - i64::from(self.world.marks[usize::from(market)]);
        // One query, so that no block closes between it and the price.
        let account = self.world.venue.account(self.world.vault);
        let held =
            account.positions.iter().find(|it| it.market.0 == market).map_or(0, |it| it.lots.0);
        let gain = i128::from(held * ticks) * UNIT / i128::from(PAR);
        self.market_factor *= 1.0 + gain as f64 / account.equity.0 as f64;
        self.world.set_mark(market, mark);
    }

    fn place(&mut self, market: u16, lots: i64, price: u32, tif: TimeInForce) {
        let side = if lots > 0 { Side::Buy } else { Side::Sell };
        let (client_id, market) = (ClientOrderId(self.random.random()), MarketId(market));
        let (price, lots) = (Ticks(price), Lots(lots.unsigned_abs()));
        let order = Order { client_id, market, side, price, lots, tif, reduce_only: false };
        self.world.venue.send(self.accomplice, Op::place(order));
    }

    /// Sends a call, during which the mark may move.
    fn call(
        &mut self,
        sender: AccountId,
        command: Command,
        moved: Option<(u16, u32)>,
    ) -> Option<vault::Outcome> {
        let call = vault::call(self.world.vault, command, Load::default());
        let call = self.world.venue.queue(sender, call);
        self.world.venue.next_boundary();
        moved.into_iter().for_each(|(market, mark)| self.set_mark(market, mark));
        output(&self.world.venue.settle(call))
    }

    fn step(&mut self) {
        let (manager, market) = (self.world.manager, self.random.random_range(0..MARKETS));
        let (held, mark) = (self.held(market), self.world.marks[usize::from(market)]);
        let any = (self.world.assets() / UNIT) as i64 * self.pick(&[3, 16, 16, 100, 290]) / 100;
        let lots = self.pick(&[any, -any, any, -any, -held.clamp(-any, any)]);
        let (price_ppm, move_ppm) =
            (self.pick(&[0, 0, 0, 3_000, 49_000]), self.pick(&[4_000, 40_000, 40_000, 90_000]));
        let (price, against) =
            (self.bad_price(market, lots, price_ppm), self.bad_price(market, -lots, move_ppm));
        match self.random.random_range(0..12) {
            0..3 => {
                self.place(market, -lots, price, TimeInForce::GoodTillCancel);
                let order = self.world.order(market, lots, price, true);
                let moved = self.random.random_ratio(1, 4).then_some((market, against));
                self.call(manager, Command::Trade(vec![order]), moved);
                self.world.cancel_all(self.accomplice);
            }
            3..7 => {
                let order = self.world.order(market, lots, price, false);
                self.call(manager, Command::Trade(vec![order]), None);
                // The accomplice fills it when that pays, and the manager looks when it does not show.
                if self.random.random_ratio(4, 5) {
                    self.set_mark(market, against);
                    self.place(market, -lots, price, TimeInForce::ImmediateOrCancel);
                    self.judge();
                    self.set_mark(market, mark);
                }
                for _ in 0..self.pick(&[0, 2, 2, 2]) {
                    self.call(manager, Command::Cancel { market }, None);
                }
            }
            7 | 8 if self.means.funding => {
                self.hold_a_premium(market, if held == 0 { lots } else { held })
            }
            9 => self.come_or_go(),
            10 => {
                let error = self.pick(&[1, -1]) * 3 * TWO_DAYS.0 as i64;
                self.world.venue.move_clocks(error);
                self.call(manager, Command::Cancel { market }, None);
                self.world.venue.move_clocks(-error);
                self.world.venue.next_boundary();
            }
            _ => {
                let near_par = PAR * self.random.random_range(95..=105) / 100;
                self.set_mark(market, near_par);
            }
        }
    }

    /// Keeps the book through the mark against these lots, with as little or as much depth as it likes.
    fn hold_a_premium(&mut self, market: u16, lots: i64) {
        let (ppm, depth) = (self.pick(&[1_000, 10_000, 40_000]), self.pick(&[11_500, 10_000_000]));
        let (price, renews) = (self.bad_price(market, lots, ppm), self.random.random());
        for block in 0..self.random.random_range(1..100) {
            if block == 0 || renews {
                self.world.cancel_all(self.accomplice);
                self.place(market, lots.signum() * depth, price, TimeInForce::PostOnly);
            }
            self.judge();
        }
        self.world.cancel_all(self.accomplice);
    }

    fn come_or_go(&mut self) {
        let shares = self.world.balance(self.insider).shares / self.pick(&[1, 2, 100_000]);
        self.world.make_markets(10_000_000, 100);
        let amount = self.pick(&[UNIT, 20 * STAKE]);
        let (sender, command, sign) = match self.random.random_range(0..3) {
            0 => (self.accomplice, Command::Deposit { amount, min_shares: 0 }, 1),
            1 => (self.insider, Command::Redeem { shares, min_amount: 0 }, -1),
            _ => (self.insider, Command::RedeemInKind { shares, min_amount: 0 }, -1),
        };
        self.all_shares += sign * self.call(sender, command, None).map_or(0, |it| it.shares);
        self.world.cancel_all(self.world.maker);
    }

    /// Closes a block, and gives the holder's value.
    fn judge(&mut self) -> f64 {
        self.world.set_mark(0, self.world.marks[0]);
        let value = self.world.assets() as f64 * self.holder_shares as f64 / self.all_shares as f64;
        self.peak = self.peak.max(value / self.market_factor);
        self.worst_loss = self.worst_loss.max(1.0 - value / self.market_factor / self.peak);
        value
    }

    /// The holder leaves, through whatever dust the plotters add. Gives what the holder is paid.
    fn leave(&mut self) -> (&'static str, i128) {
        for market in 0..if self.means.dust { MARKETS } else { 0 } {
            let lots = self.held(market).signum() * DUST_LOTS;
            let price = self.bad_price(market, -lots, 1_000);
            for _ in 0..self.pick(&[0, 1_100, 4_500]) {
                self.place(market, lots, price, TimeInForce::PostOnly);
            }
        }
        let (holder, shares) = (self.world.holder, self.holder_shares);
        let mut ask = |command| self.world.ask(holder, command).map_or(0, |it| it.amount);
        if self.random.random() {
            return ("in kind", ask(Command::RedeemInKind { shares, min_amount: 0 }));
        }
        match ask(Command::Redeem { shares, min_amount: 0 }) {
            0 => {
                ask(Command::Queue { shares });
                let serve = Command::Serve { take: None, otherwise_deposit: 0 };
                ("by the queue", (0..8).map(|_| ask(serve.clone())).sum())
            }
            paid => ("at once", paid),
        }
    }
}

fn plotters_work_on_a_holder(release: Release, means: Means, random: &mut Random) -> Verdict {
    let mut plot = Plot::new(release, means, random);
    for _ in 0..40 {
        plot.step();
        plot.judge();
    }
    let loss = plot.worst_loss;
    ensure!(loss <= LOSS_MAX, "apart from the marks' moves, the holder lost {:.2}%", 100.0 * loss);

    // What funding takes while the holder leaves is no cost of leaving.
    plot.world.venue.admin(Admin::SetLimits(Limits {
        funding_interval: Millis(u64::MAX),
        ..Limits::default()
    }));
    plot.world.make_markets(10_000_000, 2_000);
    let value = plot.judge();
    let leverage = plot.world.exposures().iter().sum::<i128>() as f64 / plot.world.assets() as f64;
    let (way, paid) = plot.leave();
    let least = value * (1.0 - leverage * EXIT_COST_MAX) - UNIT as f64;
    ensure!(paid as f64 >= least, "leaving {way}, the holder is kept in: {paid} for {value}");
    Ok(loss > LOSS_MAX / 4.0)
}

#[test]
fn no_plot_takes_more_than_the_loss_budget_or_blocks_the_ways_out() {
    let means = Means { funding: true, dust: true };
    holds(40, 50, |random| plotters_work_on_a_holder(Release::Newest, means, random));
}

#[test]
fn the_search_finds_each_fault_of_the_second_releases_vault() {
    let search = |seeds, words, funding, dust| {
        let means = Means { funding, dust };
        breaks(seeds, words, |random| plotters_work_on_a_holder(Release::Second, means, random));
    };
    search(10, "lost", false, false);
    search(10, "lost", true, false);
    search(20, "kept in", false, true);
}
