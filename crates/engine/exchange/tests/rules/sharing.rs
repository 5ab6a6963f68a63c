//! One customer does not use up a budget that protects the others. Each story runs under rules 5, and then the newest.

use crate::desk::*;
use kestrel_types::*;

const BOTH: [Rules; 2] = [Rules(5), Rules::NEWEST];

/// Account 1 is long 10 in the second market, with a stop at 990. Account 2 bids for it.
fn with_stop(rules: Rules, accounts: usize) -> Desk {
    let mut desk = Desk::new(FREE, &[1_000; 5], &vec![RICH; accounts]).under(rules);
    desk.script("2 sell 10@1000 m1\n 1 buy 10@1000 m1\n 2 buy 10@980 m1");
    desk.script("1 sell 10@950 m1 reduce ioc stop=990 #7");
    desk
}

#[test]
fn stops_that_use_a_whole_close_in_vain_wait_behind_other_customers() {
    let held = BOTH.map(|rules| {
        let mut desk = with_stop(rules, 4);
        for market in 0..5 {
            let ids = |count| (0..count).map(move |id| 5 * id + market);
            desk.bulk(ids(4_999).map(|id| (4, format!("sell 1@1010 m{market} #{id}"))));
            desk.bulk(ids(9).map(|id| (3, format!("buy 5000@1010 m{market} fok stop=1 #{id}"))));
        }
        desk.script("close\n close\n mark 1 985\n close");
        desk.positions(1)
    });
    assert_eq!(held, [vec![10], vec![]]);
}

#[test]
fn a_passing_mark_reaches_a_stop_after_another_customers_have_used_the_blocks_share() {
    let held = BOTH.map(|rules| {
        let mut desk = with_stop(rules, 3);
        desk.bulk((0..20_000).map(|id| (3, format!("buy 1@1 ioc stop=1 #{id}"))));
        desk.script("mark 0 1001\n mark 1 985\n mark 1 1000\n close");
        desk.positions(1)
    });
    assert_eq!(held, [vec![10], vec![]]);
}

#[test]
fn an_order_has_all_its_steps_after_another_customers_have_used_the_blocks_share() {
    let held = BOTH.map(|rules| {
        let mut desk = with_stop(rules, 3);
        desk.bulk((1..=100).map(|id| (2, format!("buy 1@990 #{id}"))));
        desk.bulk((1..=100_000).map(|id| (3, format!("sell 1@1010 #{id}"))));
        desk.bulk((0..100).map(|_| (3, "buy 1@1010 ioc".into())));
        desk.script("3 sell 30@990 ioc\n 1 sell 30@990 ioc");
        (desk.held(3), desk.held(1))
    });
    assert_eq!(held, [(-16, -16), (-16, -30)]);
}

#[test]
fn every_traders_dead_man_switch_fires_at_its_close() {
    let left = BOTH.map(|rules| {
        let mut desk = with_stop(rules, 1_001);
        desk.step(|exchange, out| {
            for account in 1..=1_001 {
                let at = Some(Millis(1 + u64::from(account == 1)));
                exchange.apply(AccountId(account), &Op::SetDeadMan { at }, out);
            }
        });
        desk.close(100);
        desk.account(1).open_orders
    });
    assert_eq!(left, [1, 0]);
}

#[test]
fn an_interrupted_stop_goes_on_before_another_customers_many() {
    let positions = BOTH.map(|rules| {
        let mut desk = with_stop(rules, 4);
        desk.bulk((0..5_001).map(|id| (4, format!("sell 1@1010 #{id}"))));
        desk.bulk((0..30).map(|id| (3, format!("buy 6000@1010 fok stop=1 #{id}"))));
        (0..35).for_each(|_| _ = desk.close(100));
        desk.bulk((1..=5_001).map(|id| (2, format!("sell 1@1010 m2 #{id}"))));
        desk.script(
            "1 buy 5001@1010 m2 fok stop=1\n close\n 2 cancel-all\n 2 sell 5001@1010 m2\n close",
        );
        desk.positions(1)
    });
    assert_eq!(positions, [vec![10], vec![10, 5_001]]);
}
