//! A budget delays stops, and drops none.

use crate::brackets::bracket;
use crate::desk::*;
use kestrel_types::*;

const BOTH: [Rules; 2] = [Rules(6), Rules::NEWEST];

fn close_many(desk: &mut Desk, closes: u32) {
    (0..closes).for_each(|_| _ = desk.close(100));
}

/// A block can make two orders due, and account 1 has ten stops at 95 that use this up.
fn crowded() -> Desk {
    let mut desk = Desk::new(FREE, &[100], &[RICH; 4]);
    desk.bulk((0..10).map(|id| (1, format!("sell 1@200 ioc stop=95 #{id}"))));
    desk.exchange.shrink_budgets(1);
    desk
}

fn close_slowly(desk: &mut Desk) {
    desk.exchange.shrink_budgets(1);
    close_many(desk, 100);
}

#[test]
fn a_passing_mark_fires_all_of_one_customers_stops() {
    let left = BOTH.map(|rules| {
        let mut desk = Desk::new(FREE, &[1_000], &[RICH]).under(rules);
        desk.bulk((0..45_000).map(|id| (1, format!("buy 1@1 ioc stop=1001 #{id}"))));
        desk.script("mark 0 1001\n mark 0 1000");
        close_many(&mut desk, 10);
        desk.account(1).open_orders
    });
    assert_eq!(left, [25_000, 0]);
}

#[test]
fn each_missed_mark_fires_only_the_stops_that_waited_for_it_even_across_a_restart() {
    let mut desk = crowded();
    desk.script(
        "2 sell 1@200 ioc stop=91 #1\n 2 sell 1@200 ioc stop=89 #2
         mark 0 90\n mark 0 100
         2 sell 1@200 ioc stop=94 #3\n 2 sell 1@200 ioc stop=92 #4\n 2 buy 1@1 ioc stop=105 #5
         close\n close\n mark 0 93\n mark 0 106\n mark 0 100
         2 sell 1@200 ioc stop=99 #6\n 2 buy 1@1 ioc stop=101 #7\n close",
    );
    for mut desk in [restarted(&desk), desk] {
        close_slowly(&mut desk);
        let is_live = |id: &u64| desk.apply(2, op(&format!("cancel #{id}"))).contains("cancelled");
        assert_eq!(Vec::from_iter((1..=7).filter(is_live)), [2, 4, 6, 7]);
        assert_eq!(desk.account(1).open_orders, 0);
    }
}

#[test]
fn a_missed_mark_fires_an_exit_only_if_its_bracket_was_open_by_then() {
    for (opens_first, held) in [(true, 0), (false, 10)] {
        let mut desk = crowded();
        desk.apply(2, bracket(1));
        desk.script("2 buy 10@99 #1\n 2 sell 10@80 reduce ioc stop=94 #2\n 4 buy 10@85");
        let mut steps = ["3 sell 10@99", "mark 0 90\n mark 0 100"];
        steps.rotate_left(usize::from(!opens_first));
        steps.into_iter().for_each(|it| desk.script(it));
        for mut desk in [restarted(&desk), desk] {
            close_slowly(&mut desk);
            assert_eq!(desk.held(2), held);
        }
    }
}

#[test]
fn a_brackets_stop_outlives_the_position_before_it_however_many_exits_the_block_removes() {
    let left = BOTH.map(|rules| {
        let mut desk = Desk::new(FREE, &[100], &[RICH; 3]).under(rules);
        desk.script("2 sell 5@100\n 1 buy 5@100\n 2 buy 5@100\n 3 buy 10@85");
        desk.apply(1, bracket(1));
        desk.script("1 buy 10@99 #1\n 1 sell 10@80 reduce ioc stop=94 #2");
        desk.bulk((10..20).map(|id| (1, format!("sell 5@80 reduce ioc stop=93 #{id}"))));
        desk.exchange.shrink_budgets(1);
        desk.script("1 sell 5@100 ioc #9\n 3 sell 10@99 ioc #1\n close");
        let mut desk = restarted(&desk);
        let before = desk.held(1);
        desk.script("mark 0 92");
        close_slowly(&mut desk);
        (before, desk.held(1), desk.account(1).open_orders)
    });
    assert_eq!(left, [(0, 0, 0), (10, 0, 0)]);
}
