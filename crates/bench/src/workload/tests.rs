use super::*;
use crate::scenario::CallKind;
use kestrel_types::{Op, OrderRef, Side, TimeInForce};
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
