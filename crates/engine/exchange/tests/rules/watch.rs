//! The search for failing accounts skips most of them, and must miss none that a plain scan finds.

use crate::desk::*;
use kestrel_types::*;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

const MARKETS: u16 = 24;
const ACCOUNTS: u32 = 60;

/// The accounts with a pool below its backstop, by their own listings.
fn failing(desk: &Desk) -> Vec<u32> {
    let markets = desk.exchange.markets();
    let backstop = |it: &PositionInfo| {
        let rate = markets[usize::from(it.market.0)].spec.terms.backstop.0;
        ((it.cost + it.unrealised).0.unsigned_abs() * rate as u128).div_ceil(1_000_000) as i128
    };
    let fails = |id: &u32| {
        let info = desk.account(*id);
        let cross = info.positions.iter().filter(|it| it.isolated.is_none());
        let alone =
            |it: &PositionInfo| Some((it.isolated? + it.unrealised + it.funding).0 < backstop(it));
        info.equity.0 < cross.map(backstop).sum()
            || info.positions.iter().filter_map(alone).any(|it| it)
    };
    (2..2 + ACCOUNTS).filter(fails).collect()
}

/// Holders of one market or of all, some isolated and some with orders, on little or ample margin.
fn populate(desk: &mut Desk, random: &mut ChaCha8Rng) {
    for id in 2..2 + ACCOUNTS {
        let width = *[1, 1, 2, 5, 16, 17, MARKETS].choose(random).unwrap();
        let longs = *[0.0, 0.5, 1.0].choose(random).unwrap();
        for market in (0..MARKETS).choose_multiple(random, width.into()) {
            if random.random_ratio(1, 40) {
                let (market, mode) = (MarketId(market), MarginMode::Isolated);
                desk.apply(id, Op::SetLeverage { market, leverage: 20, mode });
            }
            let [own, other] =
                if random.random_bool(longs) { ["buy", "sell"] } else { ["sell", "buy"] };
            let lots = *[1, 10, 1_000].choose(random).unwrap();
            desk.bulk(
                [(1, other), (id, own)]
                    .map(|it| (it.0, format!("{} {lots}@10000 m{market}", it.1)))
                    .into_iter(),
            );
        }
        desk.bulk((0..*[0, 9].choose(random).unwrap()).map(|at| (id, format!("buy 1@1 #{at}"))));
        let info = desk.account(id);
        let kept = info.initial_margin.0 * [0, 1, 10, 50, 300].choose(random).unwrap() / 10;
        desk.apply(id, Op::Withdraw(Atoms(info.withdrawable.0 - kept).into()));
    }
}

#[test]
fn no_move_of_marks_funding_or_terms_leaves_a_failing_account_unnoticed() {
    let mut takeovers = 0;
    for seed in 0..30 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut desk = Desk::new(FREE, &[10_000; MARKETS as usize], &[RICH; 1 + ACCOUNTS as usize]);
        let (funding_interval, price_age_max) = (Millis(1_000), Millis(u64::MAX));
        desk.hasten_funding(Limits { funding_interval, price_age_max, ..Limits::default() });
        desk.admin(Admin::FundInsurance(Atoms(RICH)));
        populate(&mut desk, random);
        // These bids make longs pay funding in two markets, as long as they are through the mark.
        desk.script("1 buy 9000000@10300 m0 #1\n 1 buy 9000000@10300 m1 #2");
        let mut marks = [10_000u32; MARKETS as usize];
        for step in 0..150 {
            let (count, most) =
                (*[1, 3, MARKETS].choose(random).unwrap(), *[3, 30, 300].choose(random).unwrap());
            let (mut prices, are_alike) = (String::from("mark"), random.random::<bool>());
            let mut factor = || random.random_range(10_000 - most..=10_000 + most);
            let mut factors = [(); MARKETS as usize].map(|()| factor());
            if are_alike {
                factors = [factors[0]; MARKETS as usize];
            }
            for market in (0..MARKETS).choose_multiple(random, count.into()) {
                let mark = &mut marks[usize::from(market)];
                *mark = *mark * factors[usize::from(market)] / 10_000;
                prices += &format!(" {market} {mark}");
            }
            match random.random_range(0..20) {
                0 => {
                    let terms =
                        MarketTerms { backstop: Ppm(random.random_range(1..30_000)), ..FREE };
                    desk.admin(Admin::SetTerms {
                        market: MarketId(random.random_range(0..MARKETS)),
                        terms,
                    });
                    desk.close(100);
                }
                1..6 => drop(desk.close(1_000)),
                _ => desk.script(&prices),
            }
            takeovers += desk.out.trades.len();
            assert_eq!(failing(&desk), [0; 0], "seed {seed}, step {step}");
        }
    }
    assert!(takeovers > 1_000, "{takeovers}");
}
