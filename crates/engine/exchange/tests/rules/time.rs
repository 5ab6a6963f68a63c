//! A venue whose time ran ahead, and steps back.

use crate::desk::*;
use kestrel_types::*;

const HOUR: u64 = 3_600_000;

fn close_at(desk: &mut Desk, time: u64) -> String {
    desk.step(|exchange, out| exchange.close_block(Millis(time), out))
}

/// Half an hour into the first day, with a long position and the time eight hours ahead.
fn ahead() -> (Desk, u64) {
    let (mut desk, now) = (Desk::new(FREE, &[10_000], &[RICH; 3]), HOUR / 2);
    close_at(&mut desk, now);
    desk.script("mark 0 10000\n 2 sell 10@10000\n 1 buy 10@10000\n 3 buy 99@10100\n close");
    close_at(&mut desk, now + 8 * HOUR);
    desk.script("mark 0 10000");
    (desk, now + 1_000)
}

#[test]
fn a_step_back_leaves_a_record_of_every_market_and_account() {
    let (mut desk, now) = ahead();
    close_at(&mut desk, now);
    let count =
        |is_such: fn(&Event) -> bool| desk.out.events.iter().filter(|it| is_such(&it.1)).count();
    assert_eq!(count(|it| matches!(it, Event::Marked(marks) if marks[0].spec.is_some())), 1);
    assert_eq!(count(|it| matches!(it, Event::Balance(_))), 4);
}

#[test]
fn a_mark_from_the_future_is_stale_until_the_next_price() {
    let (mut desk, now) = ahead();
    close_at(&mut desk, now);
    desk.script("1 buy 1@9000 => 1 StalePrice\n mark 0 10000\n 1 buy 1@9000");
    desk.close(5_001);
    desk.script("1 buy 1@9000 #1 => 1 StalePrice");
}

#[test]
fn a_step_back_makes_no_mark_younger() {
    let (mut desk, _) = ahead();
    let priced = desk.exchange.time().0;
    for time in [priced + 20_000, priced + 1_000, priced - 30_000, priced - 33_000] {
        close_at(&mut desk, time);
        desk.script("1 buy 1@9000 => 1 StalePrice");
    }
}

#[test]
fn nor_does_it_lessen_the_doubt_in_one_that_has_long_been_stale() {
    let mut desk = Desk::guarded(Rules::NEWEST, &[10_000], &[200_000, RICH]);
    close_at(&mut desk, 9 * HOUR);
    desk.script("mark 0 10000\n 2 sell 10@10000\n 1 buy 10@10000");
    close_at(&mut desk, 11 * HOUR + HOUR / 2);
    let before = desk.account(1).withdrawable;
    close_at(&mut desk, 8 * HOUR);
    assert_eq!(desk.account(1).withdrawable, before);
}

#[test]
fn a_dead_man_switch_keeps_the_time_that_it_had_left() {
    let (mut desk, now) = ahead();
    desk.apply(3, Op::SetDeadMan { at: Some(desk.exchange.time() + Millis(10_000)) });
    close_at(&mut desk, now);
    let told =
        desk.out.events.iter().filter(|it| !matches!(it.1, Event::Marked(_) | Event::Balance(_)));
    assert_eq!(Vec::from_iter(told.map(words)), ["1 Funding 125", "2 Funding -125"]);
    assert_eq!(desk.close(9_999), "");
    assert_eq!(desk.close(1), "3 removed 99 DeadMan");
}

#[test]
fn funding_that_was_paid_on_the_way_ahead_is_not_paid_again() {
    let (mut desk, now) = ahead();
    let paid = |desk: &Desk| RICH - desk.account(1).equity.0;
    let once = paid(&desk);
    assert!(once > 0);
    close_at(&mut desk, now);
    assert_eq!(paid(&desk), 0);
    for hours in 1..=3 {
        desk.script("mark 0 10000\n close");
        close_at(&mut desk, hours * HOUR);
        assert_eq!(paid(&desk), once * i128::from(hours), "after {hours} hours");
    }
}

#[test]
fn a_position_that_is_opened_after_a_step_back_pays_the_next_funding() {
    let (mut desk, now) = ahead();
    close_at(&mut desk, now);
    desk.script("mark 0 10000\n 1 sell 10@10200\n 3 buy 10@10200 #1\n close");
    let before = desk.account(3).equity.0;
    close_at(&mut desk, HOUR);
    assert_eq!(before - desk.account(3).equity.0, 125);
}

#[test]
fn two_steps_back_take_one_funding_back_once() {
    let (mut desk, now) = ahead();
    close_at(&mut desk, now + 4 * HOUR);
    close_at(&mut desk, now);
    assert_eq!(desk.account(1).equity, Atoms(RICH));
}

#[test]
fn the_time_that_programs_see_runs_on_whatever_the_clocks_say() {
    let (mut desk, now) = ahead();
    let start = desk.exchange.program_time();
    for (closes, time) in (1..).zip([now + 9 * HOUR, now, now, 0, now + 700, now + 1_400]) {
        close_at(&mut desk, time);
        assert_eq!(desk.exchange.program_time(), start + Millis(closes * BLOCK_MS));
    }
}

#[test]
fn under_the_second_rules_it_waits_for_the_venues_and_goes_on_from_there_under_the_third() {
    let mut exchange = kestrel_exchange::Exchange::new(Millis(9 * HOUR));
    exchange.open_account().unwrap();
    let mut close_under = |rules, time| {
        exchange.set_rules(Rules(rules));
        exchange.close_block(Millis(time), &mut Default::default());
        exchange.program_time().0
    };
    assert_eq!([close_under(2, HOUR), close_under(2, 10 * HOUR)], [9 * HOUR, 10 * HOUR]);
    assert_eq!([close_under(2, HOUR), close_under(3, HOUR)], [10 * HOUR; 2]);
    assert_eq!(close_under(3, HOUR), 10 * HOUR + BLOCK_MS);
}

#[test]
fn under_the_first_rules_time_stands_still_instead() {
    let (mut desk, now) = ahead();
    desk.exchange.set_rules(Rules::FIRST);
    close_at(&mut desk, now);
    assert_eq!(desk.exchange.time(), Millis(HOUR / 2 + 8 * HOUR));
}

#[test]
fn a_funding_that_waits_for_the_end_of_a_halt_outlasts_a_step_back() {
    for reopens_while_ahead in [false, true] {
        let mut desk = Desk::new(FREE, &[10_000], &[RICH; 3]);
        desk.script("mark 0 10000\n 2 sell 10@10000\n 1 buy 10@10000\n 3 buy 99@10100\n close");
        desk.set_status(0, MarketStatus::Halted);
        close_at(&mut desk, HOUR);
        close_at(&mut desk, 9 * HOUR);
        if reopens_while_ahead {
            desk.set_status(0, MarketStatus::Open);
            desk.close(100);
        }
        close_at(&mut desk, HOUR + 1_000);
        desk.set_status(0, MarketStatus::Open);
        desk.close(100);
        assert_eq!(RICH - desk.account(1).equity.0, 125, "{reopens_while_ahead}");
    }
}
