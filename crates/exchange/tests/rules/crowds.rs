//! A bystander does not wait for others' work, however much of it there is.

use crate::desk::*;

/// How many closes it takes until one tells this.
fn closes_until(desk: &mut Desk, told: &str) -> usize {
    (1..100).find(|_| desk.close(100).contains(told)).expect("it happens in the end")
}

#[test]
fn a_stop_fires_at_once_behind_thousands_of_another_account_in_any_market() {
    for market in ["m0", "m1"] {
        let closes = since_2(|rules| {
            let mut desk = Desk::new(FREE, &[100, 100], &[RICH, 0, RICH]).under(rules);
            desk.bulk((0..12_000).map(|id| (2, format!("sell 1@90 ioc stop=99 #{id}"))));
            desk.script(&format!("1 buy 1@90 {market}\n3 sell 1@90 ioc stop=98 {market}"));
            desk.script("mark 0 98 1 98");
            closes_until(&mut desk, "3 Taker 1@90")
        });
        assert_eq!(closes, [3, 1], "{market}");
    }
}

#[test]
fn a_market_that_got_no_turn_to_trigger_is_first_at_the_next_close() {
    let mut desk = Desk::new(FREE, &[100; 7], &[RICH; 3]);
    for market in 0..6 {
        desk.bulk((0..3_000).map(|id| (1, format!("buy 1@90 m{market} #{market}{id:04}"))));
        desk.bulk(
            (0..3).map(|id| (2, format!("sell 999@90 ioc stop=100 m{market} #{market}{id}"))),
        );
    }
    desk.script("1 buy 1@91 m6 #99999\n3 sell 1@91 ioc stop=100 m6");
    assert_eq!(closes_until(&mut desk, "3 Taker 1@91"), 2);
}
