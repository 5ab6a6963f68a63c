//! The rules of `docs/traders/rules.md`, and superseding an order.

use crate::desk::*;
use kestrel_types::*;

pub fn bracket(first: u64) -> Op {
    let [entry, exit, other] = [0, 1, 2].map(|at| ClientOrderId(first + at));
    let (market, side) = (MarketId(0), Side::Buy);
    Op::Bracket(Bracket { market, side, entry, exit, other_exit: Some(other) }.into())
}

/// Account 1 is long 20, and bids 95 for 10 more with a take-profit that the mark of 101 is past, and a stop.
/// Account 2 bids 80 for any size.
fn bracketed() -> Desk {
    let mut desk = Desk::new(FREE, &[101], &[RICH; 3]);
    desk.script("2 sell 20@101\n 1 buy 20@101\n 2 buy 1000@80");
    assert_eq!(desk.apply(1, bracket(1)), "1 Done");
    desk.script(
        "1 buy 10@95 #1
         1 sell 10@80 reduce ioc profit=100 #2
         1 sell 10@80 reduce ioc stop=90 #3
         close =>",
    );
    desk
}

fn supersede(desk: &mut Desk, old: u64, new: &str) -> String {
    let Op::Place { order, extras } = op(new) else { unreachable!() };
    let (name, extras) = (OrderRef::Id(ClientOrderId(old)), *extras.unwrap_or_default());
    desk.apply(1, Op::Supersede(Modify { name, order, extras }.into()))
}

#[test]
fn exits_touch_no_other_position_and_go_with_an_unfilled_entry_even_across_a_restart() {
    let mut desk = bracketed();
    desk.script("mark 0 89\n close =>\n 1 cancel #1");
    for mut desk in [restarted(&desk), desk] {
        desk.script("close => 1 removed 10 Bracket, 1 removed 10 Bracket");
        assert_eq!(desk.held(1), 20);
        assert!(records(&desk).iter().all(|row| !matches!(row.0[..], [0x14, b'k' | 0xfd, ..])));
    }
}

#[test]
fn an_exit_closes_what_its_entry_has_opened_and_ends_the_other_two() {
    let mut desk = bracketed();
    desk.script("3 sell 4@95");
    for mut desk in [restarted(&desk), desk] {
        desk.script(
            "close => 1 traded 4, 1 removed 6 Bracket, 1 replaced 5, 1 triggered 8, \
             2 Maker 4@80, 1 Taker 4@80, 1 removed 10 Bracket",
        );
        assert_eq!((desk.held(1), desk.account(1).open_orders), (20, 0));
    }
}

#[test]
fn exits_outlive_a_partly_filled_entry_and_only_one_of_two_that_are_due_fires() {
    let mut desk = bracketed();
    desk.script(
        "mark 0 95\n 3 sell 4@95\n 1 cancel #1\n close =>\n mark 0 89\n mark 0 101\n close",
    );
    assert_eq!((desk.held(1), desk.account(1).open_orders), (20, 0));
}

#[test]
fn a_take_profit_that_rests_leaves_the_stop_for_what_it_has_not_sold() {
    let mut desk = bracketed();
    desk.script("1 cancel #2\n 1 sell 10@102 reduce profit=100 #2\n 3 sell 10@95\n close");
    desk.script("3 buy 3@102\n close =>\n mark 0 89\n close");
    assert_eq!((desk.held(1), desk.account(1).open_orders), (20, 0));
}

#[test]
fn the_end_of_a_position_leaves_a_live_entry_its_exits_for_its_later_fills() {
    let mut desk = bracketed();
    desk.script("mark 0 95\n 3 sell 4@95\n 3 buy 24@96\n 1 sell 24@96 #9 => 1 placed 9, 3 Maker 24@96, 1 Taker 24@96");
    desk.script("mark 0 101\n close =>\n mark 0 95\n 3 sell 6@95\n mark 0 89\n close");
    assert_eq!((desk.held(1), desk.held(2), desk.account(1).open_orders), (0, -14, 0));
}

#[test]
fn a_held_entry_arms_its_exits_at_its_turn() {
    let mut desk = bracketed();
    desk.script("1 cancel #1\n close\n 3 sell 3@101");
    desk.admin(Admin::HoldTakers { market: MarketId(0), holds: true });
    desk.apply(1, bracket(4));
    desk.script("1 buy 5@101 ioc #4\n 1 sell 5@80 reduce ioc stop=90 #5\n close");
    assert_eq!(desk.held(1), 23);
    desk.script("mark 0 89\n close");
    assert_eq!((desk.held(1), desk.account(1).open_orders), (20, 0));
}

#[test]
fn a_bracket_needs_new_ids_and_room() {
    let mut desk = bracketed();
    desk.script("1 cancel #3\n 1 buy 1@50 #8");
    assert_eq!([3, 6].map(|first| desk.apply(1, bracket(first))), ["1 DuplicateClientId"; 2]);
    let told = Vec::from_iter((1..=128).map(|at| desk.apply(1, bracket(10 * at))));
    assert_eq!(told[126..], ["1 Done", "1 OpenOrderLimit"]);
}

#[test]
fn a_stop_for_the_whole_position_is_cut_to_it() {
    let told = since_4(|rules| {
        let mut desk = Desk::new(FREE, &[101], &[RICH; 2]).under(rules);
        desk.script(&format!("1 sell {}@88 reduce stop=90 #1", Lots::WHOLE_POSITION));
        desk.script("2 sell 7@101\n 1 buy 7@101\n mark 0 89\n close");
        desk.apply(1, op("cancel #1"))
    });
    assert_eq!(told, ["1 cancelled 68719476735", "1 cancelled 7"]);
}

#[test]
fn a_moved_stop_stays_in_its_bracket_and_one_that_has_gone_is_not_placed_again() {
    let mut desk = bracketed();
    desk.script("1 cancel #2");
    assert_eq!(supersede(&mut desk, 3, "sell 10@80 reduce ioc stop=93 #2"), "1 DuplicateClientId");
    let moved = supersede(&mut desk, 3, "sell 10@80 reduce ioc stop=93 #4");
    assert_eq!(moved, "1 placed 7, 1 removed 10 Superseded");
    assert_eq!(supersede(&mut desk, 3, "sell 10@80 reduce ioc stop=94 #5"), "1 gone");
    desk.script("mark 0 92\n close =>\n 3 sell 2@95\n close");
    assert_eq!((desk.held(1), desk.account(1).open_orders), (20, 0));
}

#[test]
fn only_a_new_tag_or_trigger_makes_a_new_order_and_a_refusal_leaves_the_old_one() {
    let mut desk = Desk::new(FREE, &[100], &[RICH; 2]);
    desk.script("2 sell 1@101\n 1 buy 5@99 tag=1 #1\n 1 buy 5@98 tag=2 #2");
    for (new, told) in [
        ("buy 4@99 tag=1 #3", "1 replaced 2"),
        ("buy 4@99 tag=2 #3", "1 DuplicateClientId"),
        ("buy 4@99 tag=3 #2", "1 DuplicateClientId"),
        ("buy 4@101 tag=3 #3", "1 WouldCross"),
        ("sell 4@102 tag=3 #3", "1 SettingOutOfRange"),
        ("buy 4@99 stop=105 #3", "1 SettingOutOfRange"),
        ("buy 3@99 tag=3 #3", "1 placed 4, 1 removed 4 Superseded"),
    ] {
        assert_eq!(supersede(&mut desk, 1, new), told, "{new}");
    }
    desk.script("1 cancel tag=1 => 1 gone\n 1 cancel tag=3 => 1 cancelled 3");
}

/// A second bracket has filled. Its stop is moved, and asks for an id that the first bracket names.
fn with_a_shared_exit(rules: Rules) -> (Desk, String) {
    let mut desk = bracketed().under(rules);
    desk.apply(1, bracket(4));
    desk.script("3 sell 1@101\n 1 buy 1@101 #4\n 1 sell 1@80 reduce ioc stop=95 #5\n 1 cancel #3");
    let told = supersede(&mut desk, 5, "sell 1@80 reduce ioc stop=98 #3");
    (desk, told)
}

#[test]
fn a_supersede_takes_no_id_that_another_bracket_names() {
    assert_eq!(with_a_shared_exit(Rules::NEWEST).1, "1 DuplicateClientId");
}

#[test]
fn neither_a_restart_nor_an_undone_call_wakes_an_exit_that_rules_5_let_two_brackets_share() {
    let asleep = || {
        let (mut desk, told) = with_a_shared_exit(Rules(5));
        assert!(told.ends_with("Superseded"));
        desk.script("1 sell 1@110 #9\n close\n close\n mark 0 97\n close\n mark 0 101\n close");
        desk
    };
    let mut tried = asleep();
    tried.step(|it, out| {
        let savepoint = it.savepoint();
        it.act(AccountId(3), &op("buy 1@110 ioc"), u64::MAX, out).unwrap();
        it.rollback(savepoint);
    });
    let all = [asleep(), restarted(&asleep()).under(Rules(5)), tried].map(|mut desk| {
        desk.close(100);
        records(&desk)
    });
    assert_eq!([all[1] == all[0], all[2] == all[0]], [true; 2]);
}

#[test]
fn under_rules_5_a_bracket_ends_when_the_review_of_another_removes_its_entry() {
    let mut desk = Desk::new(FREE, &[101], &[RICH]).under(Rules(5));
    for first in [1, 4] {
        desk.apply(1, bracket(first));
        desk.script(&format!("1 sell 1@80 reduce stop=90 #{}", first + 1));
    }
    supersede(&mut desk, 5, "sell 2@80 reduce stop=89 #1");
    desk.script("close => 1 removed 2 Bracket, 1 removed 1 Bracket");
}

#[test]
fn two_exits_together_sell_only_what_their_entry_bought() {
    for take_profit in ["10@102 reduce profit=100", "10@102 profit=100", "30@102 reduce", "30@102"]
    {
        let mut desk = bracketed();
        desk.script(&format!("1 cancel #2\n 1 sell {take_profit} #2\n 3 sell 10@95\n close"));
        desk.script("2 cancel-all\n 2 buy 7@80\n mark 0 89\n close\n mark 0 101\n 3 buy 30@102");
        assert_eq!((desk.held(1), desk.account(1).open_orders), (20, 0), "{take_profit}");
    }
}

#[test]
fn an_exit_that_is_made_larger_takes_only_what_its_entry_bought() {
    let mut desk = bracketed();
    desk.script("1 cancel #2\n 1 sell 10@102 reduce profit=100 #2\n 3 sell 4@95\n close");
    desk.script("1 replace 15@80 #2 => 1 replaced 10, 2 Maker 4@80, 1 Taker 4@80, 1 traded 4, 1 removed 11 Bracket");
}

#[test]
fn a_stop_for_the_whole_position_closes_one_that_is_larger_than_any_order() {
    let largest = Lots::WHOLE_POSITION;
    for tif in ["ioc", "fok", ""] {
        let mut desk = Desk::new(FREE, &[101], &[100 * RICH; 2]);
        for id in 0..3 {
            desk.script(&format!("2 sell {largest}@101 #9\n 1 buy {largest}@101"));
            desk.script(&format!("2 buy {largest}@88 #{id}"));
        }
        desk.script(&format!("1 sell {largest}@88 reduce stop=90 {tif}"));
        desk.script("mark 0 89\n close\n mark 0 95\n close\n close\n close");
        assert_eq!((desk.held(1), desk.account(1).open_orders), (0, 0), "{tif}");
    }
}
