//! What a session knows of earlier connections' orders and names.

use super::*;
use crate::{known::Known, past::EarlierFills};
use kestrel_types::{Happening, LaterName, Names, Naming, OrderRef, QueryError};

const ANSWER: [Tag; 4] = [CL_ORD_ID, EXEC_TYPE, ORD_STATUS, ORD_REJ_REASON];
const AGED: Option<Millis> = Some(Millis(WALL.0 - 3_600_000));

/// A bid of which 4 lots have traded, as the state has it after block 5.
fn live(name: &str) -> Known {
    let story = OrderStory::after(None, head(1), &placed(name)).unwrap();
    Known::new(OrderStory { lots: Lots(6), ..story }, Some(head(5).id))
}

fn later(order: &str, name: &str, update: u64) -> LaterName {
    LaterName { order: id(order), name: Name::of(name).unwrap().into(), update: UpdateSeq(update) }
}

/// Its stream starts after update 10, and its fence is there.
fn resumed(live: Vec<Known>, names: Names) -> Rig {
    resumed_with(live, names, EarlierFills::default())
}

fn resumed_with(live: Vec<Known>, names: Names, fills: EarlierFills) -> Rig {
    let after = UpdateSeq(10);
    let terms = Terms { fence: FENCE, fenced_at: after, lease: None, salt: 0 };
    let orders = KnownOrders::inherit(live, names, fills, after);
    let mut rig = Rig::at(
        Some(terms),
        Start { account: OWN, after, told: Position::end_of(after), has_missed: false, orders },
    );
    rig.messages();
    rig
}

fn replaced(order: &str, name: &str) -> Vec<Event> {
    let (client_id, market, price, lots) = (id(order), MarketId(0), Ticks(1_000), Lots(6));
    let named = Event::Named(Box::new(Name::of(name).unwrap().into()));
    vec![Event::Replaced { client_id, market, order_id: OrderId(1), price, lots }, named]
}

#[test]
fn the_venue_is_given_each_name_once_its_rules_keep_names() {
    let names = ["b", "c"].map(|it| Naming::Later(Name::of(it).unwrap().into()));
    for rules in [Rules(7), Rules(8)] {
        let mut rig = Rig::trading(None);
        rig.session.rules = rules;
        rig.send("D", &bid("a"));
        rig.send("G", &format!("41=a|{}", bid("b")));
        rig.send("F", "41=b|11=c");
        let given = rig.asked().into_iter().filter_map(|it| match it {
            ToGateway::Request { ref ops, .. } if let [_, Op::Name(name)] = &ops[..] => {
                Some(**name)
            }
            _ => None,
        });
        let expected = [Naming::First(WALL)].into_iter().chain(names).filter(|_| rules == Rules(8));
        assert!(given.eq(expected));
    }
}

#[test]
fn an_order_goes_by_its_last_name_on_a_later_connection() {
    let later = vec![later("a", "b", 9), later("a", "c", 12)];
    let mut rig = resumed(vec![live("a")], Names { later, ..Names::default() });
    rig.update((OWN, 6), None, vec![filled("a", 1, 5)]);
    rig.update((OWN, 6), None, replaced("a", "c"));
    assert_eq!(rig.heard(&[CL_ORD_ID, ORIG_CL_ORD_ID]), ["b -", "c b"]);
    rig.send("F", "41=c|11=d");
    assert_eq!(rig.requests(), [(101, vec![Op::cancel(id("a"))])]);
}

#[test]
fn a_name_of_the_last_orders_is_taken_whatever_the_archive_and_the_stream_have() {
    let names = Vec::from_iter((0..2_000).map(|it| it.to_string()));
    for replayed in [0, 1_900, 4_500] {
        let first = names.iter().map(|it| id(it)).collect();
        let mut rig = resumed(Vec::new(), Names { first, ..Names::default() });
        for name in (2_000 - replayed..2_000).map(|it: i32| it.to_string()) {
            rig.update((OWN, 1), None, vec![placed(&name), filled(&name, 10, 0)]);
        }
        rig.messages();
        for name in ["0", "1800", "1999"] {
            rig.send("D", &bid(name));
            if let [ToGateway::Query { id, .. }] = rig.asked()[..] {
                rig.tell_stories(id, vec![None], AGED);
            }
            assert_eq!((rig.heard(&[ORD_REJ_REASON]), rig.requests()), (vec!["6".into()], vec![]));
        }
    }
}

#[test]
fn a_time_that_is_or_was_ahead_proves_no_resent_order_new() {
    let in_local_time = bid("a").replace("08:00", "10:00");
    for (fields, ahead_until, since, runs) in [
        (&in_local_time, Millis::ZERO, AGED, false),
        (&in_local_time, Millis::ZERO, None, true),
        (&bid("a"), WALL, AGED, false),
        (&bid("a"), WALL + Millis(1 << 40), AGED, true),
        (&bid("a"), WALL - Millis(1), AGED, true),
    ] {
        let mut names = Names::default();
        names.ahead.note(ahead_until, WALL - Millis(7_200_000));
        let mut rig = resumed(Vec::new(), names);
        rig.send("D", &format!("97=Y|{fields}"));
        let question = search_for(&mut rig, &["a"]);
        rig.tell_stories(question, vec![None], since);
        assert_eq!(rig.heard(&ANSWER), if runs { &[][..] } else { &["a 8 8 8"] });
        assert_eq!(rig.requests().len(), usize::from(runs));
    }
}

#[test]
fn a_thousand_resent_orders_wait_for_one_query() {
    let (mut rig, names) =
        (Rig::trading(None), Vec::from_iter((0..1_000).map(|it| it.to_string())));
    for name in &names {
        assert!(rig.session.takes_input());
        rig.send("D", &format!("97=Y|{}", bid(name)));
    }
    rig.send("q", "11=c|530=7");
    let question = search_for(&mut rig, &Vec::from_iter(names.iter().map(String::as_str)));
    rig.tell_stories(question, vec![None; 1_000], AGED);
    assert_eq!(rig.requests().len(), 1_001);
}

#[test]
fn an_archive_that_does_not_answer_refuses_a_resent_order_and_holds_up_no_cancel() {
    let mut rig = Rig::trading(None);
    rig.send("D", &format!("97=Y|{}", bid("a")));
    rig.send("q", "11=c|530=7");
    for _ in 0..3 {
        let id = search_for(&mut rig, &["a"]);
        rig.say(FromGateway::Reply { id, result: Err(QueryError::Unavailable.into()).into() });
        rig.advance();
        rig.session.tick();
        rig.wire(OWN).lock().asked.retain(|it| *it != ToGateway::Ping);
    }
    assert_eq!(rig.heard(&ANSWER), ["a 8 8 8"]);
    assert_eq!(rig.requests(), [(101, vec![Op::CancelAll { market: None }])]);
}

#[test]
fn a_resent_replace_that_has_run_runs_again_only_behind_an_earlier_one() {
    let names = || Names { later: vec![later("a", "c", 9)], ..Names::default() };
    let again =
        |name: &str, price| format!("97=Y|37={}|{}", id("a"), bid(name).replace("44=100", price));
    let mut rig = resumed(vec![live("a")], names());
    rig.send("G", &again("c", "44=102"));
    assert_eq!((rig.heard(&ANSWER), rig.requests()), (vec!["c I 1 -".into()], vec![]));
    rig.send("G", &again("b", "44=101"));
    rig.send("G", &again("c", "44=102"));
    let (order, lots) = (OrderRef::Id(id("a")), Lots(10).in_all());
    let replace = |price| vec![Op::Replace { order: order.clone(), price: Ticks(price), lots }];
    assert_eq!(rig.requests(), [(101, replace(1_010)), (102, replace(1_020))]);
}

#[test]
fn what_the_archive_lacks_comes_from_the_state_and_from_later_events() {
    let mut rig = resumed(vec![live("a")], Names::default());
    let fired =
        Event::Triggered { client_id: id("stop"), market: MarketId(0), order_id: OrderId(2) };
    rig.update((OWN, 3), None, vec![filled("a", 3, 6), fired, filled("stop", 5, 0)]);
    let question = search_for(&mut rig, &["a", "stop"]);
    rig.tell_stories(question, vec![None, None], AGED);
    let reports = ["a 100 0.0001 0.00004", "stop - 0.00005 0", "stop - 0.00005 0.00005"];
    assert_eq!(rig.heard(&[CL_ORD_ID, PRICE, ORDER_QTY, CUM_QTY]), reports);
    rig.send("G", &format!("41=a|{}", bid("b")));
    assert_eq!(rig.requests().len(), 1);
}

#[test]
fn a_look_up_serves_only_the_order_that_it_was_for() {
    let mut rig = Rig::trading(None);
    rig.send("H", "11=x");
    let question = search_for(&mut rig, &["x"]);
    rig.update((OWN, 1), None, vec![placed("x")]);
    rig.messages();
    rig.send("D", &format!("97=Y|{}", bid("y")));
    rig.tell_stories(question, vec![None], None);
    search_for(&mut rig, &["y"]);
}

#[test]
fn a_status_says_which_name_was_asked_for() {
    let names = Names { later: vec![later("a", "b", 9)], ..Names::default() };
    let mut rig = resumed(vec![live("a")], names);
    rig.send("D", &format!("97=Y|{}", bid("a")));
    rig.send("H", "11=a");
    rig.send("H", "11=old");
    let question = search_for(&mut rig, &["old"]);
    rig.tell_stories(question, vec![OrderStory::after(None, head(1), &filled("old", 1, 0))], AGED);
    assert_eq!(rig.heard(&[CL_ORD_ID, ORIG_CL_ORD_ID, EXEC_TYPE]), ["a - I", "b a I", "old - I"]);
}

#[test]
fn the_mean_price_counts_earlier_fills_if_the_logon_has_read_them_all() {
    let earlier = |(block, lots)| {
        let event = filled("a", lots, 0);
        Happening { head: head(block), update: UpdateSeq(block), place: 0, event }
    };
    for (fills, mean) in
        [(vec![(1, 7), (2, 1), (3, 3), (6, 2)], "100"), (vec![(3, 3), (6, 1)], "0")]
    {
        let fills = EarlierFills::from_iter(fills.into_iter().map(earlier));
        let mut rig = resumed_with(vec![live("a")], Names::default(), fills);
        rig.send("H", "11=a");
        assert_eq!(rig.heard(&[AVG_PX]), [mean]);
    }
}

#[test]
#[should_panic(expected = "its mean price is lost")]
fn known_an_order_whose_fills_the_archive_has_dropped_has_no_mean_price() {
    let mut rig = resumed(vec![live("a")], Names::default());
    rig.send("H", "11=a");
    assert_eq!(rig.heard(&[AVG_PX]), ["100"], "its mean price is lost");
}

#[test]
fn the_end_of_the_line_for_queries_ends_no_session() {
    let mut rig = Rig::trading(None);
    rig.send("H", "11=a");
    search_for(&mut rig, &["a"]);
    rig.wire(OWN).lock().goodbye = Some(Goodbye::NoMajority);
    rig.advance();
    rig.session.tick();
    rig.wire(OWN).lock().asked.clear();
    let question = search_for(&mut rig, &["a"]);
    rig.tell_stories(question, vec![None], None);
    assert_eq!(rig.heard(&ANSWER), ["a I 8 5"]);
}

#[test]
fn a_resent_replace_is_refused_if_it_may_be_older_than_one_that_the_resume_has_told() {
    let again = |name, former| format!("97=Y|41={former}|{}", bid(name));
    for (resends, runs) in [
        (vec![again("x", "a")], 0),
        (vec![again("x", "b")], 1),
        (vec![again("b", "a"), again("x", "a"), again("y", "a")], 2),
    ] {
        let terms = Terms { fence: FENCE, fenced_at: UpdateSeq(2), lease: None, salt: 0 };
        let mut rig = Rig::new(Some(terms), UpdateSeq(0), Position::end_of(UpdateSeq(0)));
        rig.update((OWN, 1), None, vec![placed("a")]);
        rig.update((OWN, 1), None, replaced("a", "b"));
        rig.messages();
        resends.iter().for_each(|it| rig.send("G", it));
        assert_eq!(rig.requests().len(), runs);
        assert_eq!(rig.heard(&[MSG_TYPE]).contains(&"9".into()), runs == 0);
    }
}

#[test]
fn a_replay_pushes_none_of_the_last_replaces_names_out() {
    let later = (1_500..3_500).map(|it: u64| later("a", &it.to_string(), 11 + it)).collect();
    let mut rig = resumed(vec![live("a")], Names { later, ..Names::default() });
    (0..3_500).for_each(|it| rig.update((OWN, 6), None, replaced("a", &it.to_string())));
    rig.messages();
    rig.send("D", &bid("2500"));
    assert_eq!((rig.heard(&[ORD_REJ_REASON]), rig.requests()), (vec!["6".into()], vec![]));
}

#[test]
fn a_rejected_orders_name_can_be_used_again() {
    let (mut rig, reason) = (Rig::trading(None), kestrel_types::Reject::MarginShort);
    let Event::Placed { order, extras, .. } = placed("a") else { unreachable!() };
    let declined = Event::Declined { order, extras: extras.clone(), reason };
    let story = OrderStory::after(None, head(1), &declined);
    rig.update((OWN, 1), None, vec![declined]);
    rig.messages();
    rig.send("D", &bid("a"));
    let question = search_for(&mut rig, &["a"]);
    rig.tell_stories(question, vec![story], None);
    let [ToGateway::Request { ops, .. }] = &rig.asked()[..] else { panic!("it must run") };
    assert_eq!(ops[..], [Op::Place { order, extras }]);
}
