//! Matching by bounds gives exactly what the exact checks give, for accounts that live at every limit.

use crate::desk::*;
use crate::histories::{Dice, Store, dump};
use kestrel_exchange::{Exchange, MatchCounts, Output, Rebooking, Turns};
use kestrel_types::*;
use kestrel_workers::Workers;
use rand::SeedableRng;
use std::collections::BTreeMap;

const MARKETS: u32 = 3;

/// Gives held orders their turns and closes the block. Every fill but a taker's waits until after the turns.
fn close(desk: &mut Desk, answers: &Output) -> Output {
    let (mut out, mut turns, mut rebooking) =
        (Output::default(), Turns::default(), Rebooking::default());
    let mut waiting = Vec::new();
    for answer in &answers.events {
        if turns.left() == 0 {
            desk.exchange.match_turns(&mut turns);
        }
        if !turns.is_next_turn(&answer.1) {
            continue;
        }
        let first = out.events.len();
        out.events.push(answer.clone());
        turns.take_turn(&mut rebooking, &mut out);
        for (at, (account, event)) in out.events.iter_mut().enumerate().skip(first) {
            match event {
                Event::Filled(fill) if *account == answer.0 => rebooking.tell(*account, fill),
                Event::Filled(fill) => {
                    rebooking.note_waiting(*account, fill);
                    waiting.push(at);
                }
                _ => {}
            }
        }
    }
    for at in waiting {
        let (account, Event::Filled(fill)) = &mut out.events[at] else { unreachable!() };
        rebooking.tell(*account, fill);
    }
    rebooking.finish(&mut desk.exchange);
    assert_eq!(desk.exchange.turns_left() + turns.left(), 0);
    desk.close(100);
    out
}

/// Friends who trade with each other at any price, and take out all the money that they can.
struct Friends {
    dice: Dice,
    accounts: u32,
    /// One order in so many has each unusual trait. In some histories nearly all are plain.
    rarity: u32,
}

impl Friends {
    fn is_rare(&mut self) -> bool {
        self.dice.below(self.rarity) == 0
    }

    fn order(&mut self, market: MarketId, mark: Ticks) -> Op {
        let (word, sign) = self.dice.pick(&[("buy", 1), ("sell", -1)]);
        let kind = self.dice.pick(&["", "", "", "post", "ioc", "ioc"]);
        let kind = if self.is_rare() && self.dice.below(3) == 0 { "fok" } else { kind };
        let through = self.dice.pick(&[-20, -10, -3, -1, 0, 0, 1, 10, 10, 15, 30, 50, 200]);
        let price = i64::from(mark.0) * (1_000 + sign * through) / 1_000;
        let (lots, id) = (self.dice.pick(&[1, 2, 5, 10, 20, 40]), self.dice.below(24));
        let mut text = format!("{word} {lots}@{price} m{market} #{id} {kind}");
        for more in
            ["reduce".into(), format!("tag={id}"), format!("reduce stop={}", price + sign * 30)]
        {
            text += &if self.is_rare() { format!(" {more}") } else { String::new() };
        }
        op(&text)
    }

    fn next(&mut self, exchange: &Exchange) -> (AccountId, Op) {
        let account = AccountId(1 + self.dice.below(self.accounts));
        let market = MarketId(self.dice.below(MARKETS) as u16);
        let (info, mark) =
            (exchange.account(account).unwrap(), exchange.market(market).unwrap().mark);
        let admin = |it: Admin| (AccountId::VENUE, Op::Admin(it.into()));
        let op = match self.dice.below(200) {
            _ if info.equity < Atoms(200) && self.dice.below(3) == 0 => {
                return admin(Admin::Deposit {
                    account,
                    amount: Atoms(self.dice.pick(&[1_000, 5_000, 30_000])),
                });
            }
            0..8 => return admin(Admin::Deposit { account, amount: Atoms(2_000) }),
            8..24 => {
                Op::Withdraw((info.withdrawable - Atoms(self.dice.pick(&[0, 1, 10, 100]))).into())
            }
            24..27 => {
                let percent = self.dice.pick(&[96, 98, 99, 100, 100, 101, 102, 104]);
                let percent = if self.is_rare() { self.dice.pick(&[70, 140]) } else { percent };
                let price = Ticks((mark.0 * percent / 100).clamp(500, 2_000));
                return (AccountId::VENUE, Op::SetPrices(vec![(market, price)]));
            }
            27 => {
                let value = Atoms(self.dice.pick(&[10_000, 40_000, RICH, RICH]));
                return admin(Admin::SetPositionCap { market, value });
            }
            28 => {
                let position_max = Lots(self.dice.pick(&[10, 40, 9_999, 9_999]));
                let maker_fee = Ppm(self.dice.pick(&[-400, 0, 200, 5_000]));
                let terms = MarketTerms { position_max, maker_fee, ..<_>::default() };
                return admin(Admin::SetTerms { market, terms });
            }
            80 => {
                let tiers = [(); 3].map(|()| {
                    (self.dice.pick(&[-300, 0, 150, 9_000]), self.dice.pick(&[300, 350, 9_000]))
                });
                return admin(crate::fees::table(&tiers));
            }
            81..85 => {
                return admin(Admin::SetFeeTier {
                    account,
                    tier: FeeTier(self.dice.below(4) as u8),
                });
            }
            29..45 if self.is_rare() => {
                let mode = self.dice.pick(&[MarginMode::Cross, MarginMode::Isolated]);
                Op::SetLeverage { market, leverage: self.dice.pick(&[3, 20]), mode }
            }
            45..60 if self.is_rare() => {
                let [size, net] =
                    [Some(Atoms(40_000)), self.dice.pick(&[None, Some(Atoms(15_000))])];
                let protection =
                    Protection { window: Millis(300), size, net, freeze: Some(Millis(100)) };
                Op::Protect {
                    market: self.dice.pick(&[None, Some(market)]),
                    protection: Some(protection.into()),
                }
            }
            60..62 => Op::CancelAll { market: None },
            62..72 => op(&format!("cancel tag={}", self.dice.below(24))),
            72..80 => Op::cancel(ClientOrderId(self.dice.below(24).into())),
            _ => self.order(market, mark),
        };
        (account, op)
    }
}

fn holding(marks: &[u32], deposits: &[i128]) -> Desk {
    let mut desk = Desk::new(MarketTerms::default(), marks, deposits);
    for market in (0..marks.len() as u16).map(MarketId) {
        desk.admin(Admin::HoldTakers { market, holds: true });
    }
    desk
}

fn compare(seed: u64, workers: Workers, seen: &mut BTreeMap<String, u64>) {
    let mut dice = Dice(SeedableRng::seed_from_u64(seed));
    // Only a large block is worth real threads, or has several slices.
    let accounts = if workers.threads() > 1 { 600 } else { dice.pick(&[3, 6, 20]) };
    let mut friends = Friends { accounts, rarity: dice.pick(&[4, 10, 60]), dice };
    let [mut exact, mut lean] = [(); 2].map(|()| {
        let mut desk = holding(&[1_000; MARKETS as usize], &vec![5_000; accounts as usize]);
        let (band, funding_depth) = (
            Ppm([40_000, 400_000][seed as usize % 2]),
            Atoms([20_000, 20_000, 1_500_000][seed as usize % 3]),
        );
        desk.admin(Admin::SetGuards(Guards { band, funding_depth, ..Guards::default() }));
        let price_age_max = Millis(if seed % 5 == 4 { 600 } else { 60_000 });
        desk.hasten_funding(Limits {
            funding_interval: Millis(1_000),
            price_age_max,
            ..<_>::default()
        });
        desk
    });
    exact.exchange.ignore_bounds();
    lean.exchange.set_workers(workers);
    let mut store = Store::default();
    for _ in 0..if accounts > 100 { 12 } else { 32 } {
        let limited =
            (AccountId(1 + friends.dice.below(accounts)), Atoms(friends.dice.below(3_000).into()));
        if friends.is_rare() {
            [&mut exact, &mut lean]
                .into_iter()
                .for_each(|it| it.exchange.limit_loss(limited.0, limited.1));
        }
        let [mut expected, mut found] = [(); 2].map(|()| Output::default());
        for _ in 0..accounts * 14 {
            let (account, op) = friends.next(&exact.exchange);
            exact.exchange.apply_in_full(account, &op, &mut expected);
            lean.exchange.apply_in_full(account, &op, &mut found);
        }
        assert_same(&found, &expected);
        let turns = close(&mut lean, &found);
        assert_same(&turns, &close(&mut exact, &expected));
        assert_same(&lean.out, &exact.out);
        lean.exchange.take_changes().net(&mut store);
        assert!(store.records.clone().into_iter().eq(dump(&exact.exchange)));
        assert_eq!(lean.exchange.markets(), exact.exchange.markets());
        for (_, event) in found.events.iter().chain(&turns.events) {
            let name = match event {
                Event::Removed { reason, .. } => format!("{reason:?}"),
                Event::Filled(fill) => format!("{:?}", fill.kind),
                Event::Frozen { .. } => "Frozen".into(),
                _ => continue,
            };
            *seen.entry(name).or_default() += 1;
        }
    }
    assert_eq!(exact.exchange.match_counts().by_bounds, 0);
    let MatchCounts { exact, by_bounds, caught_up } = lean.exchange.match_counts();
    for (name, count) in [("exact", exact), ("by_bounds", by_bounds), ("caught_up", caught_up)] {
        *seen.entry(name.into()).or_default() += count;
    }
}

#[track_caller]
fn assert_same(found: &Output, expected: &Output) {
    found
        .events
        .iter()
        .zip(&expected.events)
        .for_each(|(found, expected)| assert_eq!(found, expected));
    assert!(found == expected);
}

#[test]
fn friends_at_every_limit_get_from_the_bounds_what_the_exact_checks_give() {
    let mut seen = BTreeMap::new();
    for seed in 0..std::env::var("BOUND_SEEDS").map_or(200, |it| it.parse().unwrap()) {
        println!("seed {seed}");
        let threads = [2usize, 4, 8].get(seed as usize % 200);
        let pool = threads.map(|&it| Workers::pool(it.try_into().unwrap(), || {}).unwrap());
        compare(seed, pool.unwrap_or(Workers::shuffled(seed)), &mut seen);
    }
    println!("{seen:?}");
    let wanted = "exact by_bounds caught_up MarginShort LossLimit Frozen ReduceOnly SelfTrade StalePrice PriceBand
        Liquidated TakenOver Deleveraged";
    assert!(wanted.split_whitespace().all(|it| seen.get(it) >= Some(&20)), "{seen:?}");
}

const CROWD: u32 = 1_200;

/// Each account of a crowd bids twice, and sells in the same block. None meets its own order.
fn trade_in_a_crowd(desk: &mut Desk, more: &str) -> Output {
    let mut answers = Output::default();
    let bids = [1, 2].into_iter().flat_map(|id| {
        (1..=CROWD).map(move |it| (it, format!("buy 4@{} m{} #{id} tag={id}", 1_006 - id, it % 2)))
    });
    let sales = (1..=CROWD).map(|it| (it, format!("sell 7@990 m{} #9 {more}", 1 - it % 2)));
    for (account, text) in bids.chain(sales) {
        desk.exchange.apply_in_full(AccountId(account), &op(&text), &mut answers);
    }
    close(desk, &answers)
}

#[test]
fn a_crowd_with_thin_margins_tags_stops_and_protection_needs_no_exact_check_and_no_catching_up() {
    for more in ["ioc", "", "ioc tag=7"] {
        // The orders' margin is 750.
        let mut desk = holding(&[1_000; 3], &[810; CROWD as usize]);
        let protection =
            Protection { window: Millis(1_000), size: Some(Atoms(9_000)), net: None, freeze: None };
        desk.admin(crate::fees::table(&[(50, 350), (-100, 300)]));
        for account in 1..=CROWD {
            let tier = Op::Admin(crate::fees::tier(account, (account % 3) as u8).into());
            desk.exchange.apply(AccountId::VENUE, &tier, &mut desk.out);
            let ops = [
                Op::Protect { market: None, protection: Some(protection.into()) },
                Op::SetLeverage { market: MarketId(2), leverage: 5, mode: MarginMode::Isolated },
                op(&format!("sell 8@900 m{} #5 reduce stop=950", account % 2)),
            ];
            ops.iter().for_each(|op| desk.exchange.apply(AccountId(account), op, &mut desk.out));
        }
        let trades = trade_in_a_crowd(&mut desk, more).trades.len() as u64;
        assert!(trades > 2 * u64::from(CROWD));
        assert_eq!(
            desk.exchange.match_counts(),
            MatchCounts { exact: 0, by_bounds: trades, caught_up: 0 }
        );
    }
}

#[test]
fn a_crowd_with_sub_accounts_ceilings_and_no_withdrawals_needs_no_exact_check() {
    let mut desk = holding(&[1_000; 2], &[RICH; CROWD as usize / 2]);
    let ceilings = SomeAccountLimits { open_orders_max: Some(5), ops_per_block_max: Some(5) };
    for master in (1..=CROWD / 2).map(AccountId) {
        let account = desk.exchange.open_sub_account(master).unwrap();
        desk.admin(Admin::Deposit { account, amount: Atoms(RICH) });
        desk.exchange.set_ceilings(master, ceilings);
        desk.exchange.set_status(master, AccountStatus::NoWithdrawals, &mut desk.out);
    }
    let trades = trade_in_a_crowd(&mut desk, "ioc").trades.len() as u64;
    assert!(trades > 2 * u64::from(CROWD));
    assert_eq!(
        desk.exchange.match_counts(),
        MatchCounts { exact: 0, by_bounds: trades, caught_up: 0 }
    );
}

#[test]
fn funding_that_the_ledger_has_yet_to_pay_goes_before_its_fill_without_an_exact_check() {
    let [exact, lean] = [true, false].map(|is_exact| {
        let mut desk = holding(&[1_000; 2], &[RICH; CROWD as usize]);
        is_exact.then(|| desk.exchange.ignore_bounds());
        desk.hasten_funding(Limits { funding_interval: Millis(1_000), ..<_>::default() });
        let opening = |it| {
            [0, 1].map(|m| (it, format!("{} 100@1000 m{m} #{m}", ["buy", "sell"][it as usize % 2])))
        };
        desk.bulk((1..=CROWD).flat_map(opening));
        desk.bulk([0, 1].map(|m| (1, format!("buy 1@1003 m{m} #2{m}"))).into_iter());
        (0..10).for_each(|_| _ = desk.close(100));
        let out = trade_in_a_crowd(&mut desk, "ioc");
        assert_eq!(desk.exchange.match_counts().exact > 0, is_exact);
        (out, dump(&desk.exchange))
    });
    assert_same(&lean.0, &exact.0);
    let payments = lean.0.events.iter().filter(|it| matches!(it.1, Event::Transfer { .. }));
    assert!(lean.1 == exact.1 && payments.count() > 500);
}

#[test]
fn makers_far_from_their_loss_limits_need_no_catching_up_and_those_near_them_stop_exactly() {
    for limit in [RICH, 300, 301, 333] {
        let [exact, lean] = [true, false].map(|is_exact| {
            let mut desk = holding(&[1_000], &[RICH; 2]);
            is_exact.then(|| desk.exchange.ignore_bounds());
            desk.exchange.limit_loss(AccountId(1), Atoms(limit));
            desk.bulk((0..50).map(|id| (1, format!("buy 4@1005 #{id}"))));
            let mut answers = Output::default();
            for _ in 0..20 {
                desk.exchange.apply_in_full(AccountId(2), &op("sell 9@990 ioc"), &mut answers);
            }
            (close(&mut desk, &answers), desk.exchange.match_counts().caught_up)
        });
        assert_same(&lean.0, &exact.0);
        assert_eq!([lean.1 == 0, lean.0.trades.len() > 50], [limit == RICH; 2]);
    }
}

#[test]
fn a_crowd_that_closes_its_positions_is_booked_by_its_shards() {
    let mut desk = holding(&[1_000], &[RICH; CROWD as usize + 1]);
    desk.bulk(
        (2..=CROWD + 1)
            .flat_map(|it| [(1, format!("sell 10@1000 #{it}")), (it, "buy 10@1000".into())]),
    );
    desk.bulk((0..3 * CROWD).map(|id| (1, format!("buy 4@995 #{id}"))));
    let (before, mut answers) = (desk.exchange.match_counts(), Output::default());
    for account in (2..=CROWD + 1).map(AccountId) {
        desk.exchange.apply_in_full(account, &op("sell 10@990 ioc reduce"), &mut answers);
    }
    let by_bounds = before.by_bounds + close(&mut desk, &answers).trades.len() as u64;
    assert!(by_bounds > before.by_bounds && desk.held(1) == 0);
    assert_eq!(desk.exchange.match_counts(), MatchCounts { by_bounds, ..before });
}

#[test]
fn a_crowd_is_liquidated_into_the_book_by_its_makers_bounds() {
    let deposits = Vec::from_iter((0..CROWD + 40).map(|at| if at < 40 { RICH } else { 520 }));
    let mut desk = Desk::new(MarketTerms::default(), &[1_000], &deposits);
    desk.script("1 sell 12000@1000");
    desk.bulk((41..=CROWD + 40).map(|it| (it, "buy 10@1000".into())));
    desk.bulk((0..4_000).map(|id| (1 + id % 40, format!("buy 3@960 #{id}"))));
    let before = desk.exchange.match_counts();
    desk.script("mark 0 965");
    assert!(desk.out.trades.len() > 4_000 && desk.held(CROWD + 40) == 0);
    let by_bounds = before.by_bounds + desk.out.trades.len() as u64;
    assert_eq!(desk.exchange.match_counts(), MatchCounts { by_bounds, ..before });
}

/// The real 0.4.0 rejected the last bid, since a cached bound showed too little margin for the short way.
#[test]
#[should_panic(expected = "0.4.0 rejects it")]
fn known_rules_4_accept_an_order_that_their_release_rejected_by_a_cache() {
    let mut desk = Desk::guarded(Rules(4), &[10_000; 2], &[10_000_000, RICH]);
    desk.bulk((0..1_000).map(|id| (2, format!("sell 1@10010 #{id}"))));
    desk.script("1 buy 10000@9900 #1");
    desk.script(&"mark 0 10001\n mark 0 10000\n".repeat(50));
    desk.script("mark 1 20000\n 1 buy 1001@10010 fok #2 => 1 CannotFill");
    assert_eq!(desk.apply(1, op("buy 8000@9900 #3")), "1 RateLimit", "0.4.0 rejects it");
}
