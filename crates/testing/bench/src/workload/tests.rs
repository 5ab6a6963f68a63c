use super::*;
use crate::scenario::CallKind;
use kestrel_types::{Op, OrderRef, Ppm, Side, TimeInForce};
use std::collections::HashMap;

fn workload(text: &str) -> Workload {
    Workload::new(Scenario::parse(text).unwrap())
}

/// One maker's preloaded operations at time zero, then its timed ones.
fn flow(workload: &Workload, rank: u32) -> Vec<(Seconds, Op)> {
    let mut maker = Maker::new(workload, rank);
    let preloaded = std::iter::from_fn(|| maker.preload(workload)).flatten();
    let mut flow: Vec<_> = preloaded.map(|op| (0.0, op)).collect();
    let mut now = 0.0;
    while let Some(due) = maker.next_due(workload, now) {
        flow.extend(maker.request(workload, due).into_iter().map(|op| (due, op)));
        now = due;
    }
    flow
}

#[track_caller]
fn assert_near(count: usize, expected: f64) {
    assert!((count as f64 / expected - 1.0).abs() < 0.06, "{count}, expected {expected}");
}

#[test]
fn rates_follow_phases_bursts_batches_and_skew() {
    let workload = workload(
        "makers = 3\nresting_orders = 0
        [[phase]]\nduration_s = 2\nops_per_s = 55000\nbatch = [[1, 1], [3, 1]]
        [[phase]]\nops_per_s = 0
        [[phase]]\nops_per_s = 11000\nburst = [500, 100, 8]",
    );
    let count = |rank, wanted: fn(Seconds) -> bool| {
        flow(&workload, rank).iter().filter(|(at, _)| wanted(*at)).count()
    };
    assert_near(count(0, |at| at < 2.0), 60_000.0);
    assert_near(count(2, |at| at < 2.0), 20_000.0);
    assert_eq!(count(0, |at| (2.0..4.0).contains(&at) || at >= 6.0), 0);
    assert_near(count(0, |at| at >= 4.0 && at % 0.5 < 0.1), 6_000.0 * 8.0 * 0.4);
    assert_near(count(0, |at| at >= 4.0 && at % 0.5 >= 0.1), 6_000.0 * 1.6);
}

#[test]
fn the_seed_alone_fixes_the_flow() {
    let text = "makers = 9\nresting_orders = 90\n[[phase]]\nops_per_s = 50";
    assert_eq!(flow(&workload(text), 4), flow(&workload(text), 4));
    assert_ne!(flow(&workload(text), 4), flow(&workload(&format!("seed = 2\n{text}")), 4));
}

#[test]
fn cancels_and_replaces_name_only_uncancelled_places() {
    let workload = workload(
        "makers = 1\nmarkets = 3\nresting_orders = 1001
        [[phase]]\nops_per_s = 2000\nvolatility = 0
        op_mix = [['place', 30], ['cancel', 45], ['replace', 20], ['take', 5], ['cancel_all', 0.002]]",
    );
    let flow = flow(&workload, 0);
    assert_eq!(flow.iter().filter(|(at, _)| *at == 0.0).count(), 1001);
    let mut live = HashMap::new();
    let passive = |side, price: Ticks| match side {
        Side::Buy => (99_900..100_000).contains(&price.0),
        Side::Sell => (100_001..=100_100).contains(&price.0),
    };
    for (_, op) in flow {
        match op {
            Op::Place { order, .. } if order.tif == TimeInForce::GoodTillCancel => {
                assert!(passive(order.side, order.price) && (1..=10).contains(&order.lots.0));
                assert!(live.insert(order.client_id, order).is_none());
            }
            Op::Place { order, .. } => {
                assert_eq!(order.price.0, if order.side == Side::Buy { 101_000 } else { 99_000 });
                assert!(!live.contains_key(&order.client_id));
            }
            Op::Cancel(OrderRef::Id(id)) => assert!(live.remove(&id).is_some()),
            Op::Replace { order: OrderRef::Id(id), price, lots } => {
                assert!(passive(live[&id].side, price) && lots == live[&id].lots);
            }
            Op::CancelAll { market: None } => live.clear(),
            other => panic!("unexpected {other:?}"),
        }
    }
}

#[test]
fn a_share_of_the_quotes_is_post_only_and_nothing_else_changes() {
    let text = "makers = 1\nresting_orders = 500\nmaker_headroom = 2
        [[phase]]\nops_per_s = 1000\ncalls_per_s = 0";
    let (plain, mixed) = (workload(text), workload(&format!("{text}\npost_only_share = 0.3")));
    let (mut flow_of_mixed, mut quotes, mut post_only) = (flow(&mixed, 0), 0.0, 0);
    for (_, op) in &mut flow_of_mixed {
        if let Op::Place { order, .. } = op
            && order.tif != TimeInForce::ImmediateOrCancel
        {
            quotes += 1.0;
            post_only += usize::from(order.tif == TimeInForce::PostOnly);
            order.tif = TimeInForce::GoodTillCancel;
        }
    }
    assert_near(post_only, 0.3 * quotes);
    assert_eq!(flow_of_mixed, flow(&plain, 0));
    assert_eq!(mixed.thin_funds(), plain.thin_funds());
}

#[test]
fn markets_are_drawn_hot_first_then_by_skew() {
    let workload =
        workload("markets = 3\nwatchers = 1\n[[phase]]\nhot_market = 1\nhot_share = 0.4");
    for (market, expected) in [(0, 12_000.0), (1, 12_000.0), (2, 6_000.0)] {
        let drawn = (0..30_000).filter(|&n| workload.watched_market(n) == MarketId(market));
        assert_near(drawn.count(), expected);
    }
}

#[test]
fn a_price_moves_linearly_and_stays_where_the_phase_left_it() {
    let text = "[[phase]]\nduration_s = 10\nvolatility = 0\nprice_move = [-0.5, 0.1]\n[[phase]]";
    let prices = workload(text).prices;
    let path = |market| [0.0, 5.0, 10.0, 99.0].map(|at| prices.at(MarketId(market), at).0);
    assert_eq!(path(0), [100_000, 75_000, 50_000, 50_000]);
    assert_eq!(path(1), [100_000, 105_000, 110_000, 110_000]);
}

#[test]
fn bots_go_after_every_holder_and_then_only_the_failing() {
    let workload = workload(
        "holders = 40\n[[phase]]\nduration_s = 10\nprice_move = [-0.4, -0.4]
        calls_per_s = 100\ncall_mix = 'liquidate'",
    );
    let targets = |during: std::ops::Range<f64>| {
        let calls = Calls::new(&workload).filter(|call| during.contains(&call.at));
        calls.map(|call| call.holder).collect::<std::collections::BTreeSet<_>>()
    };
    assert!(targets(0.0..4.0).into_iter().eq(0..40));
    assert!(targets(5.0..10.0).into_iter().eq((0..40).step_by(2)));
}

#[test]
fn only_lends_come_from_flaky_accounts_which_swing_both_ways() {
    let workload = workload("makers = 5\n[[phase]]\nduration_s = 2\nflaky_share = 0.5");
    let flaky: Vec<_> = Calls::new(&workload).filter(|call| call.sender >= 5).collect();
    assert!(flaky.iter().all(|call| call.kind == CallKind::Lend));
    assert_near(flaky.len(), 30_000.0 * 0.49 * 0.5);
    let swings: Vec<_> = workload.swings().filter(|swing| swing.sender == 5).collect();
    assert!(swings[0].withdraws && swings.windows(2).all(|w| w[0].withdraws != w[1].withdraws));
}

#[test]
fn a_makers_funds_are_its_headroom_times_the_most_that_its_orders_need() {
    let text = "markets = 2\nmakers = 2\nresting_orders = 40\nmaker_headroom = 1.5
        [[phase]]\nduration_s = 2\nops_per_s = 200\nvolatility = 0\ncalls_per_s = 0
        op_mix = [[\"place\", 20], [\"cancel\", 20], [\"replace\", 5], [\"cancel_all\", 1]]";
    let workload = workload(text);
    for rank in 0..2 {
        let (mut live, mut most) = (HashMap::new(), 0);
        for (_, op) in flow(&workload, rank) {
            match op {
                Op::Place { order, .. } => _ = live.insert(order.client_id, order),
                Op::Cancel(OrderRef::Id(id)) => _ = live.remove(&id),
                Op::CancelAll { .. } => live.clear(),
                _ => {}
            }
            let lots = |market, side| -> u64 {
                let own = live.values().filter(|it| (it.market.0, it.side) == (market, side));
                own.map(|it| it.lots.0).sum()
            };
            most = most.max((0..2).map(|it| lots(it, Side::Buy).max(lots(it, Side::Sell))).sum());
        }
        let due = i128::from(most) * lot_value(START_PRICE).0 / 20 * 3 / 2;
        assert_eq!(workload.thin_funds().unwrap()[rank as usize], Atoms(due));
    }
}

#[test]
fn the_least_busy_markets_get_no_price_for_half_of_the_time() {
    let workload = workload("markets = 5\nquiet_markets = 2\n[[phase]]\nhot_market = 4");
    let priced = |at| Vec::from_iter(workload.oracle_prices(at).iter().map(|it| it.0.0));
    assert_eq!([0.0, 7.0, 16.0].map(priced), [[0, 1, 2, 3, 4]; 3]);
    assert_eq!([8.0, 15.0, 24.0].map(priced), [[0, 1, 4]; 3]);
}

#[test]
fn markets_allow_just_over_the_highest_leverage_of_a_holder() {
    let terms =
        |leverage| workload(&format!("holder_leverage = [[2, 1], [{leverage}, 1]]")).terms();
    let usual = kestrel_types::MarketTerms { maintenance: Ppm(30_000), ..Default::default() };
    assert_eq!((terms(19), usual.leverage_max, usual.backstop), (usual, 20, Ppm(20_000)));
    let high = terms(50);
    assert_eq!((high.leverage_max, high.maintenance.0, high.backstop.0), (52, 11_538, 7_692));
}

#[test]
fn a_share_of_the_senders_always_borrow_against_shares_and_pledge_to_each_lender_that_they_call() {
    let workload =
        workload("[[phase]]\nduration_s = 2\nsecured_share = 0.7\nloan_lots = [[1, 1], [20, 1]]");
    let (secured, open): (Vec<_>, Vec<_>) = Calls::new(&workload)
        .filter(|call| call.kind == CallKind::Lend)
        .partition(|call| call.is_secured);
    assert_near(secured.len(), 30_000.0 * 0.49 * 0.7);
    assert_near(secured.iter().filter(|call| call.loan_lots == 20).count(), 30_000.0 * 0.49 * 0.35);
    let pledgers = workload.pledgers();
    assert!(secured.iter().all(|call| pledgers.contains(&(call.sender, call.instance))));
    assert!(
        open.iter().all(|call| pledgers.range((call.sender, 0)..(call.sender + 1, 0)).count() == 0)
    );
}
