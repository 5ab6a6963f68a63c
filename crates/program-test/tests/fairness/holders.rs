//! Those who hold a vault's shares.

use crate::property::*;
use crate::world::*;
use kestrel_examples::Load;
use kestrel_examples::vault::{self, Command, Rebalance};
use kestrel_program_test::*;
use rand::Rng;

/// What the default terms promise.
const LOSS_BUDGET_PERCENT: i128 = 2;
const LEVERAGE_MAX: i128 = 3;

/// What the watching holder owns: its value, and its part of each position.
#[derive(Clone, Copy, Debug)]
pub struct Holding {
    value: i128,
    exposures: [i128; MARKETS as usize],
}

impl Holding {
    pub fn of(world: &mut World) -> Self {
        let (value, assets) = (world.balance(world.holder).amount, world.assets());
        Self { value, exposures: world.exposures().map(|exposure| exposure * value / assets) }
    }

    /// Rounding is a few atoms of value, and a lot of each position.
    pub fn is_no_worse_than(self, before: Self) -> bool {
        let safer = self
            .exposures
            .iter()
            .zip(before.exposures)
            .all(|(&now, then)| now * before.value <= (then + 2 * UNIT) * self.value);
        self.value >= before.value - 10 && safer
    }
}

fn others_come_and_go(release: Release, random: &mut Random) -> Verdict {
    let mut world = World::new(release);
    let others = [(); 3].map(|()| world.venue.open_account(Atoms(RICH)));
    for other in others {
        world.deposit(other, random.random_range(1_000..900_000) * UNIT);
    }
    world.invest(0, random.random_range(50..195));
    world.invest(1, -random.random_range(1..90));
    world.wait(TWO_DAYS);
    let (mut before, mut paid_out) = (Holding::of(&mut world), false);
    for _ in 0..12 {
        world.shuffle_books(random);
        let other = others[random.random_range(0..others.len())];
        let shares = world.balance(other).shares * random.random_range(1..=4) / 4;
        let amount = [1, UNIT, 500_000 * UNIT][random.random_range(0..3)];
        let command = match random.random_range(0..8) {
            0 => Command::Deposit { amount, min_shares: 0 },
            1 => Command::DepositAndQueue { amount },
            2 | 3 => Command::Queue { shares },
            4 | 5 => Command::Serve { take: None, otherwise_deposit: 0 },
            _ => Command::Redeem { shares, min_amount: 0 },
        };
        let assets = world.assets();
        world.ask(other, command.clone());
        paid_out |= world.assets() < assets - 1_000 * UNIT;
        let after = Holding::of(&mut world);
        ensure!(after.is_no_worse_than(before), "{command:?} turned {before:?} into {after:?}");
        before = after;
        if random.random_ratio(1, 3) {
            world.wait(TWO_DAYS);
        }
    }
    Ok(paid_out)
}

#[test]
fn others_deposits_and_redemptions_neither_lower_a_holders_value_nor_raise_its_leverage() {
    holds(30, 60, |random| others_come_and_go(Release::Newest, random));
    breaks(3, "turned", |random| others_come_and_go(Release::First, random));
}

/// Takes all that rests within a tenth of the mark.
fn sweep(world: &mut World, accomplice: AccountId) {
    for market in 0..MARKETS {
        for (side, price) in [(Side::Buy, PAR * 11 / 10), (Side::Sell, PAR * 9 / 10)] {
            let order = Order {
                client_id: ClientOrderId(u64::MAX),
                market: MarketId(market),
                side,
                price: Ticks(price),
                lots: Lots(100_000_000),
                tif: TimeInForce::ImmediateOrCancel,
                reduce_only: false,
            };
            world.venue.send(accomplice, Op::place(order));
        }
    }
}

/// The manager trades badly on purpose, and swells and shrinks the vault to stretch its limits.
fn the_manager_has_an_accomplice(release: Release, random: &mut Random) -> Verdict {
    let mut world = World::new(release);
    let (manager, accomplice) = (world.manager, world.venue.open_account(Atoms(RICH)));
    let swelling = world.deposit(accomplice, [UNIT, STAKE, 20 * STAKE][random.random_range(0..3)]);
    world.wait(TWO_DAYS);
    for step in 0..60 {
        let market = random.random_range(0..MARKETS);
        let lots =
            (world.assets() / UNIT) as i64 * [5, 18, 100, 280][random.random_range(0..4)] / 100;
        let ticks = [0, 10, 45, 95, 190, 490][random.random_range(0..6)];
        let bad = |side: i64| (i64::from(PAR) + side * ticks) as u32;
        let side = if random.random() { -1 } else { 1 };
        // Closing trades have a budget of their own, so half of the orders aim at that.
        let positions = world.venue.account(world.vault).positions;
        let held = positions.iter().find(|it| it.market.0 == market).map_or(0, |it| it.lots.0);
        let closes = held != 0 && random.random();
        let (side, lots) =
            if closes { (-held.signum(), lots.min(held.abs())) } else { (side, lots) };
        match random.random_range(0..10) {
            0..=2 => {
                world.quote(accomplice, market, -side * lots.max(1), bad(side));
                let order = world.order(market, side * lots, bad(side), true);
                world.ask(manager, Command::Trade(vec![order]));
            }
            3..=5 => {
                let order = world.order(market, side * lots, bad(side), false);
                world.ask(manager, Command::Trade(vec![order]));
            }
            6 => {
                world.quote(accomplice, market, -side * 10_000_000, bad(side));
                let plan = Rebalance {
                    market,
                    orders: 100,
                    depth_ticks: 5,
                    take_lots: lots.unsigned_abs() / 10,
                    sell_ppm: if side > 0 { 0 } else { 1_000_000 },
                    reserve_lots: random.random_range(0..=lots as u32 / 4),
                    seed: step,
                };
                world.ask(manager, Command::Rebalance(plan));
            }
            7 => {
                world.make_markets(10_000_000, 100);
                world.redeem(accomplice, swelling.unwrap() / 2);
                world.cancel_all(world.maker);
            }
            _ => sweep(&mut world, accomplice),
        }
        world.cancel_all(accomplice);
    }
    sweep(&mut world, accomplice);
    let lost = STAKE - world.balance(world.holder).amount;
    ensure!(lost * 100 <= STAKE * LOSS_BUDGET_PERCENT, "the holder lost {lost} of {STAKE}");
    // What the manager may still lose can raise the leverage that it was allowed.
    let (exposure, assets) = (world.exposures().iter().sum::<i128>(), world.assets());
    let allowed = assets * LEVERAGE_MAX * 100 / (100 - LOSS_BUDGET_PERCENT);
    ensure!(exposure <= allowed, "the vault holds {exposure} with {assets}");
    Ok(lost * 200 >= STAKE * LOSS_BUDGET_PERCENT)
}

#[test]
fn a_manager_with_an_accomplice_takes_no_more_than_the_loss_budget() {
    holds(30, 50, |random| the_manager_has_an_accomplice(Release::Newest, random));
    breaks(3, "lost", |random| the_manager_has_an_accomplice(Release::First, random));
}

/// The manager sells the vault's position to the accomplice while the mark is in doubt: at the old
/// price during a jump, or below it during an outage, after the vault has shrunk.
fn the_manager_waits_for_doubt(release: Release, random: &mut Random) -> Verdict {
    let mut world = World::new(release);
    let (manager, accomplice) = (world.manager, world.maker);
    let swelling = world.deposit(accomplice, 20 * STAKE).unwrap();
    world.invest(0, random.random_range(200..290));
    world.wait(TWO_DAYS);
    world.make_markets(10_000_000, 100);
    let shrank = world.redeem(accomplice, swelling).is_some();
    world.cancel_all(accomplice);
    let (value, lots) = (world.balance(world.holder).amount, world.exposures()[0] / UNIT);
    let jumps = random.random();
    let (price, truth) = if jumps { (PAR, PAR * 14 / 10) } else { (PAR * 96 / 100, PAR) };
    world.venue.admin(Admin::SetGuards(Guards::default()));
    world.quote(accomplice, 0, lots as i64, price);
    let order = world.order(0, -lots as i64, price, true);
    let call = vault::call(world.vault, Command::Trade(vec![order]), Load::default());
    let call = world.venue.queue(manager, call);
    world.venue.next_boundary();
    if jumps {
        // A query closes one block. The jump must begin within a second of the settling.
        for _ in 0..5 {
            world.set_mark(0, PAR);
            world.assets();
        }
        world.set_mark(0, truth);
    } else {
        world.venue.skip_time(Millis(10_000));
    }
    world.venue.settle(call);
    (0..3).for_each(|_| world.venue.next_boundary());
    let due = value + lots * UNIT * i128::from(truth - PAR) / i128::from(PAR);
    let lost = due - world.balance(world.holder).amount;
    ensure!(lost * 100 <= due * LOSS_BUDGET_PERCENT, "the holder lost {lost} of {due}");
    Ok(shrank)
}

#[test]
fn a_mark_in_doubt_is_no_way_round_the_loss_budget() {
    holds(8, 100, |random| the_manager_waits_for_doubt(Release::Newest, random));
    breaks(3, "lost", |random| the_manager_waits_for_doubt(Release::First, random));
}

/// The accomplice holds the other side, and keeps a quiet market's book away from the mark.
fn the_accomplice_sets_the_funding(release: Release, random: &mut Random) -> Verdict {
    let mut world = World::new(release);
    world.invest(0, random.random_range(200..290));
    let price = PAR + PAR * random.random_range(2..=40) / 1_000;
    for _ in 0..23 {
        world.cancel_all(world.maker);
        world.quote(world.maker, 0, 1_000_000, price);
        // Funding is sampled only while the mark is fresh, which it is not during the wait.
        world.venue.next_boundary();
        world.wait(Millis(3_600_000));
    }
    let lost = STAKE - world.balance(world.holder).amount;
    ensure!(lost * 100 <= STAKE * LOSS_BUDGET_PERCENT, "sitting still, a holder lost {lost}");
    Ok(world.exposures()[0] == 0)
}

#[test]
fn funding_drains_no_more_than_the_budget_from_a_holder_who_does_nothing() {
    holds(8, 100, |random| the_accomplice_sets_the_funding(Release::Newest, random));
    breaks(2, "lost", |random| the_accomplice_sets_the_funding(Release::Second, random));
}

/// The vault is about to be paid funding, or its mark is about to catch up, and a visitor knows.
fn a_visitor_drops_in(release: Release, random: &mut Random) -> Verdict {
    let mut world = World::new(release);
    let visitor = world.venue.open_account(Atoms(RICH));
    world.invest(0, -random.random_range(50..195));
    world.wait(TWO_DAYS);
    let (amount, funding) = (random.random_range(1..20) * STAKE, random.random());
    let shares = world.deposit(visitor, amount).expect("the vault is open");
    let assets = world.assets();
    if funding {
        world.venue.fund_hourly_every(Millis(1_000));
        world.quote(world.maker, 0, 10_000_000, PAR * 101 / 100);
        world.quote(world.maker, 0, -10_000_000, PAR * 101 / 100 + 1);
    } else {
        world.set_mark(0, PAR * 98 / 100);
        world.make_markets(10_000_000, 100);
    }
    (0..20).for_each(|_| world.venue.next_boundary());
    let gained = world.assets() > assets;
    world.redeem(visitor, shares);
    world.ask(visitor, Command::Queue { shares });
    world.ask(visitor, Command::Serve { take: None, otherwise_deposit: 0 });
    let profit = world.worth(visitor) - RICH;
    ensure!(profit <= 0, "a visit of half a minute took {profit}");
    Ok(gained)
}

#[test]
fn a_visitor_cannot_leave_with_the_holders_gains() {
    holds(10, 100, |random| a_visitor_drops_in(Release::Newest, random));
    breaks(3, "took", |random| a_visitor_drops_in(Release::First, random));
}

/// The mark is wrong, and a raider deposits on it or redeems on it. It is then put right.
fn a_raider_meets_a_wrong_mark(halted: bool, random: &mut Random) -> Verdict {
    let mut world = World::new(Release::Newest);
    let raider = world.venue.open_account(Atoms(RICH));
    let shares = world.deposit(raider, STAKE).unwrap();
    world.invest(0, random.random_range(50..195));
    world.wait(TWO_DAYS);
    let before = Holding::of(&mut world);
    let set_status = |world: &mut World, status| {
        world.venue.admin(Admin::SetStatus { market: MarketId(0), status });
    };
    world.set_mark(0, PAR * random.random_range(60..150) / 100);
    set_status(&mut world, if halted { MarketStatus::Halted } else { MarketStatus::Open });
    world.deposit(raider, STAKE);
    world.redeem(raider, shares / 1_000_000_000);
    world.redeem(raider, shares / 2);
    world.ask(raider, Command::RedeemInKind { shares: shares / 2, min_amount: 0 });
    world.set_mark(0, PAR);
    set_status(&mut world, MarketStatus::Open);
    let after = Holding::of(&mut world);
    ensure!(after.is_no_worse_than(before), "a wrong mark turned {before:?} into {after:?}");
    Ok(true)
}

#[test]
fn a_halt_protects_holders_from_a_wrong_mark() {
    holds(10, 100, |random| a_raider_meets_a_wrong_mark(true, random));
    // The exchange now guards the first vault too, so a failure needs the market left open.
    breaks(10, "turned", |random| a_raider_meets_a_wrong_mark(false, random));
}

/// A vault that is mostly idle money is halted, and a holder asks to leave. The price then moves by any amount.
fn a_holder_leaves_during_a_halt(release: Release, random: &mut Random) -> Verdict {
    let mut world = World::new(release);
    let leaver = world.venue.open_account(Atoms(RICH));
    let shares = world.deposit(leaver, STAKE).unwrap();
    let percent = [-25, -5, 5, 25][random.random_range(0..4)];
    world.invest(0, percent);
    world.wait(TWO_DAYS);
    let held = world.exposures()[0] * i128::from(percent.signum()) / 2;
    let due = world.balance(world.holder).amount;
    world.venue.admin(Admin::SetStatus { market: MarketId(0), status: MarketStatus::Halted });
    world.redeem(leaver, shares);
    let mark = PAR * random.random_range(10..350) / 100;
    world.set_mark(0, mark);
    world.venue.admin(Admin::SetStatus { market: MarketId(0), status: MarketStatus::Open });
    let due = due + held * (i128::from(mark) - i128::from(PAR)) / i128::from(PAR);
    let value = world.balance(world.holder).amount;
    ensure!(value >= due - 10, "the holder bore the leaver's loss, and has {value} of {due}");
    Ok(due < STAKE)
}

#[test]
fn whatever_follows_a_halt_a_leaver_shifts_no_loss() {
    holds(20, 30, |random| a_holder_leaves_during_a_halt(Release::Newest, random));
    breaks(20, "bore", |random| a_holder_leaves_during_a_halt(Release::Fourth, random));
}

/// The vault has fallen to within a little of liquidation, and a small holder bids low and redeems.
fn a_small_holder_leaves_a_wreck(release: Release, random: &mut Random) -> Verdict {
    let mut world = World::new(release);
    let other = world.venue.open_account(Atoms(RICH));
    let shares = world.deposit(other, random.random_range(100..50_000) * UNIT).unwrap();
    world.invest(0, 290);
    world.wait(TWO_DAYS);
    world.set_mark(0, random.random_range(6_720..7_100));
    world.make_markets(10_000_000, 9_000);
    let before = Holding::of(&mut world);
    let short = world.venue.account(world.vault).withdrawable == Atoms::ZERO;
    world.redeem(other, shares);
    let after = Holding::of(&mut world);
    ensure!(after.is_no_worse_than(before), "leaving turned {before:?} into {after:?}");
    Ok(short)
}

#[test]
fn leaving_a_vault_that_is_short_of_margin_costs_those_who_stay_nothing() {
    holds(20, 30, |random| a_small_holder_leaves_a_wreck(Release::Newest, random));
    breaks(20, "turned", |random| a_small_holder_leaves_a_wreck(Release::First, random));
}
