//! Histories that take the waterfall past each bound on its work.

use crate::compare;
use crate::limits::*;
use crate::script::*;
use kestrel_examples::probe;
use kestrel_types::*;

impl Writer {
    /// Lists markets until there are so many.
    pub fn list_up_to(&mut self, markets: u16) {
        for market in 1..markets {
            let (name, terms) = (
                format!("M{market}"),
                MarketTerms { maintenance: Ppm(30_000), ..MarketTerms::default() },
            );
            let spec = MarketSpec { name, tick_value: 100, lot_decimals: 0, terms };
            self.admin(Admin::ListMarket { spec, mark: Ticks(1_000) });
            self.admin(Admin::HoldTakers { market: MarketId(market), holds: false });
        }
    }

    fn marks(&mut self, markets: u16, price: u32) {
        let prices = (0..markets).map(|market| (MarketId(market), Ticks(price))).collect();
        self.send(AccountId::VENUE, ORACLE, vec![Op::SetPrices(prices)]);
    }

    fn withdraw(&mut self) {
        self.ops(1, [Op::Withdraw(Atoms(1).into())]);
        self.admin(Admin::WithdrawFees(Atoms(1)));
    }
}

pub fn place_in(market: u16, order: Order) -> Op {
    let client_id = ClientOrderId(order.client_id.0 << 16 | u64::from(market));
    Op::place(Order { market: MarketId(market), client_id, ..order })
}

/// Each account holds three markets against the next, on little margin. Moves of 30% wait as jumps.
#[test]
fn hedgers_whose_legs_move_at_different_times() {
    const PRICES: [u32; 5] = [700, 800, 1_000, 1_200, 1_300];
    for story in 0..PRICES.len().pow(3) {
        let mut log = venue(0);
        log.list_up_to(3);
        (0..4).for_each(|at| log.open_account([600_000, 1_500_000, 1_300_000, 700_000][at]));
        for (market, lots) in (0..).zip([100, 130, 110]) {
            for (after, side) in [(2, Side::Sell), (1, Side::Buy)] {
                log.ops(u32::from(market) + after, [place_in(market, order(0, side, 1_000, lots))]);
            }
        }
        let price = |at: u16| (MarketId(at), Ticks(PRICES[story / 5usize.pow(at.into()) % 5]));
        for _ in 0..20 {
            log.send(AccountId::VENUE, ORACLE, vec![Op::SetPrices((0..3).map(price).collect())]);
            log.close(100, 0);
        }
        assert_eq!(log.agree()["Taker"], 3);
    }
}

#[test]
fn more_pools_than_a_block_takes_go_narrowest_first_and_hold_back_withdrawals() {
    for price in [960, 900] {
        let mut log = venue(1);
        log.list_up_to(40);
        log.ops(1, [Op::place(order(0, Side::Sell, 1_000, 1_500))]);
        for (account, stakes) in (2..1_502).zip([40, 31, 32].into_iter().cycle()) {
            log.open_account(5_100);
            let mode = MarginMode::Cross;
            let setting = |id| Op::SetLeverage { market: MarketId(id), leverage: 20, mode };
            log.ops(account, (1..stakes).map(setting));
            log.ops(account, [Op::place(order(0, Side::Buy, 1_000, 1))]);
        }
        log.ops(1, [Op::place(order(1, Side::Buy, 955, 1_250))]);
        log.mark(price);
        for _ in 0..3 {
            log.withdraw();
            log.close(100, 0);
        }
        let seen = log.agree();
        let closed: u64 = ["Liquidated", "TakenOver"].iter().filter_map(|it| seen.get(*it)).sum();
        assert!(closed >= 1_500, "{seen:?}");
        assert_eq!(seen["LiquidationsPending"], 3, "at {price}");
    }
}

/// Each tick bankrupts one account, and each deleveraging pays for ranking all the positions.
#[test]
fn more_deleveraging_than_a_block_has_room_for() {
    let mut log = venue(3_201);
    log.admin(Admin::SetGuards(Guards::NONE));
    let terms = MarketTerms { backstop: Ppm(1), ..MarketTerms::default() };
    log.admin(Admin::SetTerms { market: MARKET, terms });
    (0..250).for_each(|ticks| log.open_account(5_150 + ticks * 100));
    log.ops(1, [Op::place(order(0, Side::Sell, 1_000, 3_450))]);
    (2..=3_451).for_each(|long| log.ops(long, [Op::place(order(0, Side::Buy, 1_000, 1))]));
    (695..950).rev().for_each(|price| log.mark(price));
    log.withdraw();
    let seen = log.agree();
    assert_eq!((seen["Takeover"], seen["LiquidationsPending"]), (250, 2));
}

#[test]
fn an_account_meets_only_so_many_bids_and_the_fund_sells_in_slices() {
    let mut log = venue(1);
    log.list_up_to(12);
    log.admin(Admin::FundInsurance(Atoms(RICH)));
    log.open_account(12 * 2_100 * 5_100);
    for market in 0..12 {
        log.ops(1, [place_in(market, order(0, Side::Sell, 1_000, 2_100))]);
        log.ops(2, [place_in(market, order(0, Side::Buy, 1_000, 2_100))]);
        log.ops(1, (1..=2_100).map(|id| place_in(market, order(id, Side::Buy, 955 + id % 3, 1))));
    }
    log.marks(12, 960);
    let seen = log.agree();
    assert_eq!((seen["Maker"], seen["Takeover"]), (12 + 12 * 2_100, 8));
}

#[test]
fn a_halted_position_counts_at_its_best_price_seen() {
    let halted = MarketId(1);
    for (mark, is_liquidated) in [(1, true), (1_000, true), (1_010, true), (2_000, false)] {
        let mut log = venue(1);
        log.admin(Admin::SetGuards(Guards { doubt: Ppm(10_000), ..Guards::NONE }));
        log.list_up_to(2);
        log.open_account(10_200);
        for market in 0..2 {
            for (account, side) in [(1, Side::Sell), (2, Side::Buy)] {
                log.ops(account, [place_in(market, order(0, side, 1_000, 1))]);
            }
        }
        log.admin(Admin::SetStatus { market: halted, status: MarketStatus::Halted });
        log.ops(1, [Op::place(order(1, Side::Buy, 905, 1))]);
        log.send(AccountId::VENUE, ORACLE, vec![Op::SetPrices(vec![(halted, Ticks(mark))])]);
        log.close(100, 0);
        log.mark(905);
        assert_eq!(log.agree().contains_key("Liquidated"), is_liquidated, "at {mark}");
    }
}

#[test]
fn a_bankruptcy_does_not_wait_for_a_wind_down_that_orders_hold_up() {
    let mut log = venue(1);
    log.open_account(6_000);
    log.offer(1, 5_100);
    log.ops(2, [Op::place(order(0, Side::Buy, 1_001, 1))]);
    log.admin(Admin::SettleMarket { market: MARKET, price: Ticks(800) });
    let seen = log.agree();
    assert_eq!((seen["Takeover"], seen["Deleveraged"]), (1, 1));
}

#[test]
fn open_interest_stops_short_of_overflow() {
    let mut log = venue(130);
    log.admin(Admin::SetPositionCap { market: MARKET, value: Atoms(10i128.pow(24)) });
    for pair in 0..65 {
        for (account, side) in [(1 + 2 * pair, Side::Sell), (2 + 2 * pair, Side::Buy)] {
            log.ops(account, (0..32).map(|id| Op::place(order(id, side, 1_000, 1 << 35))));
        }
    }
    log.mark(900);
    let seen = log.agree();
    assert_eq!((seen["Taker"], seen["Removed:MarginShort"]), (63 * 32, 2 * 32));
}

/// An account is long in three markets, the first of them isolated. Each falls or not, and may halt.
#[test]
fn a_program_sees_and_liquidates_only_a_strangers_weak_pools() {
    let (bot, holder, mut rewards) = (AccountId(2), AccountId(3), 0);
    for story in 0..32 {
        let mut log = venue(1);
        log.list_up_to(3);
        log.ops(1, [Op::Call(probe::deploy(&[]).into())]);
        (0..20).for_each(|_| _ = log.close(100, 1));
        log.open_account(156_000);
        log.ops(3, [Op::SetLeverage { market: MARKET, leverage: 20, mode: MarginMode::Isolated }]);
        let mut script = Vec::new();
        for market in 0..3 {
            log.ops(1, [place_in(market, order(0, Side::Sell, 1_000, 10))]);
            log.ops(3, [place_in(market, order(0, Side::Buy, 1_000, 10))]);
            log.ops(1, [place_in(market, order(1, Side::Buy, 972, 4))]);
            // While another mark is doubted, only this bid is near enough.
            log.ops(1, [place_in(market, order(2, Side::Buy, 974, 1))]);
            let reads = [probe::account, probe::current_account, probe::current_totals];
            script.extend(reads.map(|read| read(holder)));
            script.extend([probe::appraise(holder, true), probe::require_margin(holder, Atoms(1))]);
            script.push(probe::liquidate(holder, MarketId(market)));
        }
        let price = |at: u16| (MarketId(at), Ticks(if story >> at & 1 == 1 { 974 } else { 1_000 }));
        log.send(AccountId::VENUE, ORACLE, vec![Op::SetPrices((0..3).map(price).collect())]);
        for at in (0..2).filter(|at| story >> (3 + at) & 1 == 1) {
            log.admin(Admin::SetStatus { market: MarketId(at), status: MarketStatus::Halted });
        }
        let script: Vec<_> = script.into_iter().map(probe::Step::handled).collect();
        log.ops(1, [Op::Call(probe::call(bot, &script, Grant::default()).into())]);
        (0..10).for_each(|_| _ = log.close(100, 1));
        rewards += log.agree().get("LiquidationReward").copied().unwrap_or(0);
    }
    assert!(rewards >= 16, "{rewards}");
}

/// A halted price bankrupts a long, and under rules 3 opens a levy. Then the market opens again.
#[test]
fn a_deficit_that_is_open_at_the_activation_and_the_old_debt_that_follows() {
    for seed in [0, 2, 4] {
        let mut log = venue(1);
        log.admin(Admin::SetGuards(Guards::NONE));
        log.open_account(60_000);
        log.ops(1, [Op::place(order(0, Side::Sell, 1_000, 10))]);
        log.ops(2, [Op::place(order(0, Side::Buy, 1_000, 10))]);
        log.admin(Admin::SetStatus { market: MARKET, status: MarketStatus::Halted });
        log.mark(800);
        log.steps.push(Step::activation(seed));
        (0..10).for_each(|_| _ = log.close(100, 0));
        log.admin(Admin::SetStatus { market: MARKET, status: MarketStatus::Open });
        for price in [800, 810, 820, 815, 790].repeat(2) {
            log.mark(price);
            log.close(100, 0);
        }
        let seen = compare::run(&log.steps, seed).unwrap();
        assert_eq!((seen["Takeover"], seen["Deleveraged"]), (1, 1), "seed {seed}");
        assert!(seed == 4 || seen.contains_key("Debt"), "seed {seed}: {seen:?}");
    }
}

/// One market is halted and priced on, the other creeps against a pool, and the halt ends either way.
#[test]
fn takeovers_that_a_halted_price_has_delayed() {
    for story in 0..32 {
        let pick = |bit: u32, of: [i32; 2]| of[story >> bit & 1];
        let (way, halted_at) = (pick(0, [1, -1]), pick(1, [940, 1_060]));
        let [opens, closes] =
            if way > 0 { [Side::Buy, Side::Sell] } else { [Side::Sell, Side::Buy] };
        let mut log = venue(2);
        log.list_up_to(2);
        log.open_account(1_100_000);
        log.admin(Admin::FundInsurance(Atoms(pick(2, [1, 5_000_000]).into())));
        for market in 0..2 {
            log.ops(1, [place_in(market, order(0, closes, 1_000, 100))]);
            log.ops(3, [place_in(market, order(0, opens, 1_000, 100))]);
        }
        let status = |status| Admin::SetStatus { market: MarketId(1), status };
        let prices = |log: &mut Writer, prices: [i32; 2]| {
            let prices = (0..).zip(prices).map(|(at, it)| (MarketId(at), Ticks(it as u32)));
            log.send(AccountId::VENUE, ORACLE, vec![Op::SetPrices(prices.collect())]);
            log.close(100, 0);
        };
        log.admin(status(MarketStatus::Halted));
        let mut mark = 1_000;
        while matches!(log.model.query(&Query::Fund), Some(Reply::Fund(it)) if it.account.is_none())
        {
            mark -= way * 7;
            prices(&mut log, [mark, halted_at]);
        }
        let bid = (mark - way * pick(3, [1, 8])) as u64;
        log.ops(2, [place_in(0, order(1, opens, bid, 100))]);
        prices(&mut log, [mark, pick(4, [halted_at, 1_000])]);
        log.admin(status(MarketStatus::Open));
        (0..10).for_each(|_| _ = log.close(100, 0));
        assert!(log.agree()["Takeover"] >= 1, "story {story}");
    }
}
