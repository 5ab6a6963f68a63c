//! Operations that count as one must not take much longer for what their sender has set up.
//!
//! Each test compares two sizes by the processor time of its own thread, in the best of several turns.

use crate::brackets::bracket;
use crate::desk::*;
use cpu_time::ThreadTime;
use kestrel_exchange::Output;
use kestrel_types::*;
use std::time::Duration;

const TURNS: usize = 9;

/// How many times as long `work` takes on the second desk as on the first.
fn ratio<T>(mut desks: [T; 2], work: impl Fn(&mut T)) -> f64 {
    let mut best = [Duration::MAX; 2];
    for _ in 0..TURNS {
        for (desk, best) in desks.iter_mut().zip(&mut best) {
            let began = ThreadTime::now();
            work(desk);
            *best = began.elapsed().min(*best);
        }
    }
    best[1].div_duration_f64(best[0])
}

/// Account 1 has so many brackets far from the mark, and account 2 quotes.
fn with_brackets(count: u64) -> Desk {
    let mut desk = Desk::new(FREE, &[100], &[RICH; 2]);
    desk.script("2 buy 100000@99 #1\n 2 sell 100000@101 #2");
    for first in (1..).step_by(3).take(count as usize) {
        assert_eq!(desk.apply(1, bracket(first)), "1 Done");
        desk.script(&format!(
            "1 buy 1@95 #{first}
             1 sell 1@80 reduce ioc stop=90 #{}
             1 sell 1@80 reduce ioc profit=110 #{}",
            first + 1,
            first + 2
        ));
    }
    desk
}

#[test]
fn the_end_of_a_position_takes_time_in_proportion_to_its_brackets_and_not_to_their_square() {
    let pair = [op("buy 1@101 ioc #9000"), op("sell 1@99 ioc #9001")];
    let times = ratio([16, 128].map(with_brackets), |desk| {
        let (out, orders) = (&mut Output::default(), desk.account(1).open_orders);
        for op in pair.iter().cycle().take(400) {
            desk.exchange.apply(AccountId(1), op, out);
        }
        assert_eq!((desk.held(1), desk.account(1).open_orders), (0, orders));
    });
    assert!(times < 8.0, "eight times the brackets took {times:.1} times as long");
}

#[test]
fn a_held_turn_that_ends_a_position_takes_no_longer_for_the_turns_before_it() {
    let pair = [op("buy 1@101 ioc #9000"), op("sell 1@99 ioc #9001")];
    let holding = |turns| {
        let mut desk = with_brackets(1);
        desk.admin(Admin::HoldTakers { market: MarketId(0), holds: true });
        (desk, turns)
    };
    let times = ratio([1_000, 19_000].map(holding), |(desk, turns)| {
        let out = &mut Output::default();
        for op in pair.iter().cycle().take(*turns) {
            desk.exchange.apply_in_full(AccountId(1), op, out);
        }
        assert_eq!(desk.exchange.turns_left(), *turns);
        while desk.exchange.match_turns(&mut <_>::default()) {}
        desk.close(100);
        assert_eq!((desk.held(1), desk.account(1).open_orders), (0, 3));
    });
    assert!(times < 57.0, "19 times the turns took {times:.1} times as long");
}

#[test]
fn a_repeated_kill_takes_no_longer_for_a_firms_list_of_markets() {
    let scope = FirmScope::Account(AccountId(1));
    let killed = |markets: u16| {
        let mut desk = Desk::new(FREE, &[100], &[RICH]);
        let markets = Some((0..markets).map(MarketId).collect());
        let limits = FirmLimits { is_blocked: true, markets, ..FirmLimits::default() };
        desk.exchange.set_firm_limits(scope, limits, &mut desk.out);
        desk
    };
    let times = ratio([1, 2_500].map(killed), |desk| {
        for _ in 0..10_000 {
            let changed = desk.exchange.changed_firm_limits(scope, &[FirmChange::Blocked(true)]);
            assert!(std::hint::black_box(changed).is_ok());
        }
    });
    assert!(times < 3.0, "it took {times:.1} times as long");
}
