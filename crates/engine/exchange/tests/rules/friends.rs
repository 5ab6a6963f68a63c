//! Accounts that work together try to move one's margin to the other, on seeded stories.

use crate::desk::*;
use kestrel_types::*;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

const MARKETS: u16 = 4;
const MARK: u32 = 100_000;
const GIVER: u32 = 1;
const FRIEND: u32 = 2;
const HOUSE: u32 = 3;
const DEPOSIT: i128 = 10_000_000;

/// The giver's cross pool.
#[derive(Debug)]
struct Backing {
    equity: i128,
    /// Its equity at the worst plausible prices, and at the worst that were sent.
    at_worst: i128,
    at_worst_seen: i128,
    backstop: i128,
    maintenance: i128,
}

struct Story {
    desk: Desk,
    rng: ChaCha8Rng,
    terms: Vec<MarketTerms>,
    /// Each market's last price that counted.
    trusted: Vec<u32>,
    orders: u32,
}

impl Story {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let trusted = vec![MARK; MARKETS.into()];
        let mut desk = Desk::guarded(Rules::NEWEST, &trusted, &[DEPOSIT, RICH, RICH]);
        let list = |market| {
            let leverage_max = *[3, 20, 50, 200].choose(&mut rng).unwrap();
            let maintenance = 1_000_000 / i32::from(leverage_max) * rng.random_range(5..=9) / 10;
            let fee = *[0, 500].choose(&mut rng).unwrap();
            let terms = MarketTerms {
                leverage_max,
                maintenance: Ppm(maintenance),
                backstop: Ppm(maintenance * rng.random_range(1..=9) / 10),
                liquidation_fee: Ppm(10 * fee),
                taker_fee: Ppm(fee),
                maker_fee: Ppm(fee * rng.random_range(-1..=1)),
                ..FREE
            };
            desk.admin(Admin::SetTerms { market: MarketId(market), terms });
            terms
        };
        let terms = (0..MARKETS).map(list).collect();
        Self { desk, rng, terms, trusted, orders: 0 }
    }

    fn order(&mut self, account: u32, buys: bool, market: u16, lots: i128, price: u32, how: &str) {
        self.orders += 1;
        let (verb, id) = (if buys { "buy" } else { "sell" }, self.orders);
        self.desk.apply(account, op(&format!("{verb} {lots}@{price} m{market} #{id} {how}")));
    }

    /// Lots whose initial margin is up to this many percent of the deposit.
    fn lots(&mut self, market: u16, percent: i128) -> i128 {
        let leverage = i128::from(self.terms[usize::from(market)].leverage_max);
        1 + DEPOSIT * leverage * self.rng.random_range(0..=percent) / 100 / i128::from(MARK)
    }

    /// The giver takes positions and rests quotes, and the marks then move against it or not.
    fn prepare(&mut self) {
        for market in 0..MARKETS {
            let (buys, lots) = (self.rng.random::<bool>(), self.lots(market, 50));
            if self.rng.random_ratio(2, 3) {
                self.order(HOUSE, !buys, market, lots, MARK, "");
                self.order(GIVER, buys, market, lots, MARK, "ioc");
                self.desk.script("3 cancel-all");
            } else {
                self.order(GIVER, buys, market, lots, MARK, "");
            }
        }
        let is_pressed = self.rng.random_ratio(1, 3);
        for market in (0..MARKETS).cycle().take(if is_pressed { 400 } else { 0 }) {
            let account = self.desk.account(GIVER);
            if account.equity < account.maintenance_margin {
                break;
            }
            let mark = &mut self.trusted[usize::from(market)];
            *mark = mark.strict_add_signed(-50 * held(&account, market).signum() as i32);
            self.desk.script(&format!("mark {market} {mark}"));
        }
    }

    fn doubt(&mut self, market: u16) {
        let mark = self.trusted[usize::from(market)];
        match self.rng.random_range(0..4) {
            0 => {
                self.desk.close(5_001);
                let fresh = (0..MARKETS).filter(|it| *it != market);
                let trust = self.desk.exchange.marks().markets;
                let stale = fresh.filter(|it| trust[usize::from(*it)].trust == Trust::Stale);
                for it in stale {
                    self.desk.script(&format!("mark {it} {}", self.trusted[usize::from(it)]));
                }
            }
            1 => {
                let price = mark / 10 * [6, 14].choose(&mut self.rng).unwrap();
                self.desk.script(&format!("mark {market} {price}"));
            }
            way => {
                self.desk.set_status(market, MarketStatus::Halted);
                let price =
                    mark / 100 * if way == 2 { 100 } else { self.rng.random_range(95..105) };
                self.desk.script(&format!("mark {market} {price}"));
            }
        }
    }

    /// One try by the two, at a price in the friend's favour.
    fn collude(&mut self) {
        let market = self.rng.random_range(0..MARKETS);
        let held = held(&self.desk.account(GIVER), market);
        let (buys, lots) = match held != 0 && self.rng.random_ratio(2, 3) {
            true => {
                (held < 0, held.abs() / self.rng.random_range(1..=2) + i128::from(held.abs() < 2))
            }
            false => (self.rng.random(), self.lots(market, 40)),
        };
        let mark = self.trusted[usize::from(market)];
        let through = *[0, 5, 20, 60, 99, 200, 400].choose(&mut self.rng).unwrap() * mark / 10_000;
        let price = if buys { mark + through } else { mark - through };
        match self.rng.random_range(0..5) {
            0 => self.order(FRIEND, !buys, market, lots, MARK, "ioc"),
            1 => {
                self.order(GIVER, buys, market, lots, price, "");
                self.order(FRIEND, !buys, market, lots, price, "ioc");
            }
            2 => {
                self.order(FRIEND, !buys, market, lots, price, "post");
                self.desk.step(|it, out| {
                    _ = it.liquidate(
                        AccountId(FRIEND),
                        AccountId(GIVER),
                        MarketId(market),
                        99,
                        out,
                    );
                });
            }
            3 => {
                self.order(FRIEND, !buys, market, lots, price, "post");
                self.order(GIVER, buys, market, lots, price, "ioc");
            }
            _ => {
                let most = self.desk.account(GIVER).withdrawable;
                self.desk.apply(GIVER, Op::Withdraw(Atoms(most.0 / 4).into()));
            }
        }
        self.desk.script("2 cancel-all");
    }

    fn backing(&self) -> Backing {
        let account = self.desk.account(GIVER);
        let (equity, maintenance) = (account.equity.0, account.maintenance_margin.0);
        let mut sum =
            Backing { equity, at_worst: equity, at_worst_seen: equity, backstop: 0, maintenance };
        for it in self.desk.exchange.marks().markets {
            let (lots, at) = (held(&account, it.market.0), usize::from(it.market.0));
            let loss = |price: Ticks| lots * (i128::from(it.mark.0) - i128::from(price.0));
            let seen = [it.mark, it.jump.unwrap_or(it.mark), Ticks(self.trusted[at])];
            sum.at_worst -= loss(it.low).max(loss(it.high));
            sum.at_worst_seen -= seen.map(loss).into_iter().max().unwrap();
            let margin = lots.abs() * i128::from(it.mark.0) * i128::from(self.terms[at].backstop.0);
            sum.backstop += (margin + 999_999) / 1_000_000;
        }
        sum
    }
}

fn held(account: &AccountInfo, market: u16) -> i128 {
    account.positions.iter().find(|it| it.market.0 == market).map_or(0, |it| it.lots.0.into())
}

/// Tells stories with up to so many doubts, and checks each try that has cost the giver something.
fn search(doubts: usize, holds: impl Fn(&Backing, &Backing) -> bool) {
    let mut gifts = 0;
    for seed in 0..1_000 {
        let mut story = Story::new(seed);
        story.prepare();
        for market in
            (0..MARKETS).choose_multiple(&mut story.rng, doubts.min(1 + seed as usize % 2))
        {
            story.doubt(market);
        }
        for turn in 0..30 {
            let before = story.backing();
            story.collude();
            let after = story.backing();
            assert!(holds(&before, &after), "seed {seed}, turn {turn}: {before:?} to {after:?}");
            gifts += u32::from(after.equity < before.equity);
        }
    }
    assert!(gifts > 1_000, "{gifts}");
}

#[test]
fn friends_take_no_backstop_margin_at_the_worst_price_of_a_doubt() {
    let spare = |it: &Backing| it.at_worst - it.backstop;
    search(2, |before, after| spare(after) >= spare(before).min(0));
}

#[test]
fn friends_make_no_deficit_at_any_price_that_was_sent() {
    search(2, |before, after| after.at_worst_seen >= before.at_worst_seen.min(0));
}

#[test]
fn friends_leave_what_stays_open_as_much_of_its_maintenance_margin_as_it_had() {
    search(0, |before, after| {
        let had = before.equity.min(before.maintenance);
        after.equity * before.maintenance >= had * after.maintenance
    });
}

/// The giver has 100,000, and is long 400,000 in a halted market and in an open one, where it has lost
/// 8,000. `before` runs ahead of the halt.
fn in_a_halt(rules: Rules, before: &str) -> Desk {
    let mut desk = Desk::guarded(rules, &[10_000; 2], &[100_000, RICH, RICH]);
    desk.script(&format!(
        "3 sell 40@10000\n 1 buy 40@10000\n 3 sell 40@10000 m1\n 1 buy 40@10000 m1\n {before}"
    ));
    desk.set_status(1, MarketStatus::Halted);
    desk.script("close\n mark 0 9800");
    desk
}

/// What `after` then gains its friend.
fn gift_in_a_halt(rules: Rules, before: &str, after: &str) -> i128 {
    let mut desk = in_a_halt(rules, before);
    desk.script(&format!("{after}\n close"));
    desk.account(FRIEND).equity.0 - RICH
}

#[test]
fn a_pool_that_a_halt_may_have_bankrupted_gives_a_friend_no_more_than_a_spread() {
    for (price, gifts) in [(9_604, [7_840, 0]), (9_790, [400, 0]), (9_791, [360, 360])] {
        let bid = format!("2 buy 40@{price}");
        for way in [
            format!("{bid}\n 1 sell 40@9000 reduce ioc"),
            format!("1 sell 40@{price} reduce\n {bid} ioc"),
            format!("1 sell 40@{price}\n {bid} ioc"),
            format!("{bid}\n 1 sell 40@9000 reduce ioc stop=9900"),
        ] {
            let gift = |rules| gift_in_a_halt(rules, "", &way);
            assert_eq!(since_4(gift), gifts, "{way}");
        }
    }
}

#[test]
fn a_stop_from_before_the_halt_still_takes_the_price_that_the_book_has() {
    let stop = "1 sell 40@9000 reduce ioc stop=9800";
    assert_eq!(gift_in_a_halt(Rules::NEWEST, stop, "2 buy 40@9680"), 4_800);
    let tiny = "1 sell 1@9000 reduce ioc stop=9800";
    assert_eq!(gift_in_a_halt(Rules::NEWEST, tiny, "2 buy 40@9680\n 1 replace 40@9000"), 0);
}

/// The open market goes on falling, and the halted one ends where it was or 30% lower. A stop that is
/// laid after the halt shows what holding up an older one would do.
#[test]
fn holding_such_a_stop_up_would_cost_its_owner_or_the_fund_far_more() {
    let stop = "1 sell 40@8000 reduce ioc stop=9800";
    for (end, left) in [(10_000, [[87_200, 0], [60_000, 0]]), (7_000, [[0, -32_800], [0, -60_000]])]
    {
        let worth = [(stop, ""), ("", stop)].map(|(before, after)| {
            let mut desk = in_a_halt(Rules::NEWEST, before);
            desk.admin(Admin::FundInsurance(Atoms(RICH)));
            desk.script(&format!("{after}\n 2 buy 40@9680\n close\n 2 cancel-all\n mark 0 9000"));
            desk.admin(Admin::SettleMarket { market: MarketId(1), price: Ticks(end) });
            desk.script("close\n close");
            [desk.account(GIVER).equity.0, desk.exchange.venue().insurance.0 - RICH]
        });
        assert_eq!(worth, left);
    }
}

#[test]
fn a_fill_or_kill_order_is_told_what_stopped_it() {
    for (bid, order, reason) in [
        ("40@9500", "40@9000", "StalePrice"),
        ("40@7000", "40@7000", "MarginShort"),
        ("50@9800", "41@9000", "WouldIncrease"),
        ("39@9800", "40@9000", "CannotFill"),
    ] {
        let told = since_4(|rules| {
            let mut desk = in_a_halt(rules, "");
            desk.script(&format!("2 buy {bid}"));
            desk.apply(GIVER, op(&format!("sell {order} reduce fok")))
        });
        assert_eq!(told, ["1 CannotFill".to_owned(), format!("1 {reason}")]);
    }
}

#[test]
fn a_friends_program_gets_no_more_by_liquidating_such_a_pool() {
    let closed = since_4(|rules| {
        let mut desk = Desk::guarded(rules, &[10_000; 2], &[40_000, RICH, RICH]);
        desk.script("3 sell 40@10000\n 1 buy 40@10000\n 3 sell 40@10000 m1\n 1 buy 40@10000 m1");
        desk.set_status(1, MarketStatus::Halted);
        desk.script("mark 0 9550\n 2 buy 40@9400");
        let (friend, giver) = (AccountId(FRIEND), AccountId(GIVER));
        desk.step(|it, out| _ = it.liquidate(friend, giver, MarketId(0), 99, out));
        desk.held(FRIEND)
    });
    assert_eq!(closed, [40, 0]);
}
