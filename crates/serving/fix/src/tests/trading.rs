//! Order entry.

use super::*;
use kestrel_types::client_wire::Refusal;
use kestrel_types::{FilledSoFar, OrderFate, OrderRef, QueryError, Reject, Trigger};

const REPORT: [Tag; 4] = [MSG_TYPE, CL_ORD_ID, EXEC_TYPE, ORD_STATUS];

#[test]
fn an_order_that_is_sent_again_runs_only_if_the_venue_has_never_had_it() {
    let story = OrderStory::after(None, head(1), &placed("a"));
    let ended = OrderStory::after(story, head(1), &filled("a", 10, 0));
    for (flag, found, since, answers, runs) in [
        ("97", ended, None, vec!["8 a I 2"], vec!["b"]),
        ("43", story, None, vec!["8 a I 0"], vec!["b"]),
        ("97", None, None, vec![], vec!["a", "b"]),
        ("97", None, Some(WALL - Millis(60_000)), vec![], vec!["a", "b"]),
        ("97", None, Some(WALL), vec!["8 a 8 8"], vec!["b"]),
    ] {
        let mut rig = Rig::trading(None);
        rig.send("D", &format!("{flag}=Y|{}", bid("a")));
        rig.send("D", &bid("b"));
        let question = search_for(&mut rig, &["a"]);
        rig.say(FromGateway::Reply { id: question, result: Err(QueryError::Busy.into()).into() });
        rig.pass(500);
        assert!(rig.asked().iter().any(|it| matches!(it, ToGateway::Query { .. })));
        rig.tell_stories(question, vec![found], since);
        assert_eq!(rig.heard(&REPORT), answers);
        let ran = rig.requests().into_iter().map(|(_, ops)| match &ops[..] {
            [Op::Place { order, .. }] => order.client_id,
            other => panic!("{other:?} is no order"),
        });
        assert!(ran.eq(runs.into_iter().map(id)));
    }
}

#[test]
fn a_rejected_order_has_no_order_id_in_its_status_or_in_a_cancel_s_rejection() {
    let mut rig = Rig::trading(None);
    rig.send("D", &format!("97=Y|{}", bid("a")));
    let question = search_for(&mut rig, &["a"]);
    let story = OrderStory::after(None, head(1), &placed("a")).unwrap();
    let fate = OrderFate::Rejected(Reject::MarginShort);
    rig.tell_stories(question, vec![Some(OrderStory { fate, ..story })], None);
    rig.send("G", &format!("41=a|{}", bid("b")));
    assert_eq!(rig.heard(&[MSG_TYPE, ORD_STATUS, ORDER_ID]), ["8 8 NONE", "9 8 NONE"]);
}

#[test]
fn a_name_that_is_on_its_way_live_or_ended_runs_no_second_order() {
    let mut rig = Rig::trading(None);
    rig.send("D", &bid("a"));
    let (seq, _) = rig.requests()[0];
    for (status, event) in [("A", placed("a")), ("0", filled("a", 10, 0)), ("2", Event::Done)] {
        rig.send("D", &bid("a"));
        rig.send("D", &format!("97=Y|{}", bid("a")));
        assert_eq!(rig.heard(&REPORT), ["8", "I"].map(|kind| format!("8 a {kind} {status}")));
        rig.update((OWN, 1), (status == "A").then_some(seq), vec![event]);
        rig.messages();
    }
    assert_eq!(rig.asked(), []);
}

#[test]
fn no_request_is_taken_before_the_stream_has_told_all_that_earlier_connections_did() {
    let terms = Terms { fence: FENCE, fenced_at: UpdateSeq(2), lease: None, salt: 0 };
    let mut rig = Rig::new(Some(terms), UpdateSeq(0), Position::end_of(UpdateSeq(0)));
    rig.send("D", &bid("a"));
    rig.update((OWN, 1), Some(FENCE.seq - 50), vec![placed("a")]);
    assert_eq!(rig.heard(&REPORT), ["8 a 0 0"]);
    rig.update((OWN, 1), Some(FENCE.seq), vec![Event::Done]);
    assert_eq!((rig.heard(&REPORT), rig.asked()), (vec!["8 a 8 0".into()], vec![]));
    rig.update((OWN, 2), Some(FENCE.seq + (1 << 22)), vec![Event::Done]);
    assert!(rig.heard(&[TEXT])[0].contains("logged on elsewhere") && rig.is_closed());
}

#[test]
fn a_chain_of_replaces_states_totals_and_keeps_its_names_before_any_answer() {
    let mut rig = Rig::trading(None);
    rig.send("D", &bid("a"));
    rig.send("G", &format!("41=a|{}", bid("b").replace("0.0001", "0.00007")));
    rig.send("F", "41=b|11=c");
    rig.send("G", &format!("41=a|{}", bid("d").replace("54=1", "54=2")));
    assert_eq!(
        rig.heard(&[MSG_TYPE, TEXT]),
        ["9 Side (54): a replace changes only Price and OrderQty"]
    );
    let (client_id, market, price) = (id("a"), MarketId(0), Ticks(1_000));
    let replace = Op::Replace { order: OrderRef::Id(client_id), price, lots: Lots(7).in_all() };
    assert_eq!(rig.requests()[1..], [(102, vec![replace]), (103, vec![Op::cancel(client_id)])]);
    rig.update((OWN, 1), Some(101), vec![placed("a"), filled("a", 4, 6)]);
    let replaced =
        Event::Replaced { client_id, market, order_id: OrderId(1), price, lots: Lots(3) };
    let sum = FilledSoFar { client_id, market, lots: Lots(4), removed: None };
    rig.update((OWN, 2), Some(102), vec![replaced, Event::FilledSoFar(sum.into())]);
    rig.update((OWN, 2), Some(103), vec![Event::Cancelled { client_id, market, lots: Lots(3) }]);
    let tags = [EXEC_TYPE, CL_ORD_ID, ORIG_CL_ORD_ID, ORDER_QTY, CUM_QTY, LEAVES_QTY, AVG_PX];
    let reports = [
        "0 a - 0.0001 0 0.0001 0",
        "F a - 0.0001 0.00004 0.00006 100",
        "5 b a 0.00007 0.00004 0.00003 100",
        "4 c b 0.00007 0.00004 0 100",
    ];
    assert_eq!(rig.heard(&tags), reports);
    rig.send("F", "41=b|11=e");
    rig.update((OWN, 3), Some(104), vec![Event::Gone(OrderRef::Id(client_id))]);
    assert_eq!(rig.heard(&[MSG_TYPE, ORD_STATUS, CXL_REJ_REASON]), ["9 4 0"]);
}

#[test]
fn a_cancel_that_gives_another_market_or_side_cancels_nothing() {
    for is_placed in [false, true] {
        let mut rig = Rig::trading(None);
        rig.send("D", &bid("a"));
        let (seq, _) = rig.requests()[0];
        if is_placed {
            rig.update((OWN, 1), Some(seq), vec![placed("a")]);
            rig.messages();
        }
        rig.send("F", "41=a|11=b|55=BTC|54=2");
        rig.send("F", "41=a|11=c|55=ETH|54=1");
        let [ToGateway::Query { id: question, .. }] = rig.asked()[..] else {
            panic!("it must only ask")
        };
        rig.reply(question, Reply::Markets(listed(&["BTC", "ETH"])));
        let rejections = ["9 Side (54): the order has 1", "9 Symbol (55): the order has BTC"];
        assert_eq!(rig.heard(&[MSG_TYPE, TEXT]), rejections);
        rig.send("F", "41=a|11=d|55=BTC|54=1");
        rig.send("F", "41=a|11=e|55=[N/A]|54=7");
        assert_eq!(rig.requests(), [1, 2].map(|it| (seq + it, vec![Op::cancel(id("a"))])));
    }
}

#[test]
fn a_replace_may_repeat_its_stop_price_before_and_after_the_stop_fires() {
    let stop = |name, kind: &str| bid(name).replace("40=2", kind);
    let mut rig = Rig::trading(None);
    rig.send("D", &stop("a", "40=4|99=90"));
    let (seq, ops) = rig.requests().remove(0);
    let [Op::Place { order, extras }] = &ops[..] else { panic!("{ops:?} is no order") };
    let (client_id, market, order_id) = (order.client_id, order.market, OrderId(1));
    let event = Event::Placed { order: *order, order_id, extras: extras.clone() };
    rig.update((OWN, 1), Some(seq), vec![event]);
    rig.messages();
    let runs = |rig: &mut Rig, name, kind| {
        rig.send("G", &format!("41=a|{}", stop(name, kind)));
        rig.requests().len() == 1
    };
    assert!(runs(&mut rig, "b", "40=4|99=90"));
    assert!(!runs(&mut rig, "c", "40=4|99=91") && !runs(&mut rig, "d", "40=2"));
    rig.update((OWN, 2), None, vec![Event::Triggered { client_id, market, order_id }]);
    rig.messages();
    assert!(runs(&mut rig, "e", "40=4|99=90") && runs(&mut rig, "f", "40=2"));
    assert!(!runs(&mut rig, "g", "40=J|99=90"));
}

#[test]
fn each_kind_of_order_reads_back_as_it_was_sent() {
    let (mut rig, level) = (Rig::trading(None), Ticks(900));
    let (rests, at_once) = (TimeInForce::GoodTillCancel, TimeInForce::ImmediateOrCancel);
    let tags = [ORD_TYPE, PRICE, STOP_PX, TIME_IN_FORCE, EXEC_INST];
    for (name, (fields, expected, told)) in (0..).zip([
        ("40=1", (u32::MAX, at_once, None), "1 - - 3 -"),
        ("40=1|44=0|59=1", (u32::MAX, at_once, None), "1 - - 3 -"),
        ("40=2|44=1e2|59=4", (1_000, TimeInForce::FillOrKill, None), "2 100 - 4 -"),
        ("40=2|44=100.00|18=E 6", (1_000, TimeInForce::PostOnly, None), "2 100 - 1 6 E"),
        ("40=3|99=90", (u32::MAX, at_once, Some(Trigger::Stop(level))), "3 - 90 3 -"),
        ("40=4|99=90|44=100", (1_000, rests, Some(Trigger::Stop(level))), "4 100 90 1 -"),
        (
            "40=J|99=90|44=100|59=1",
            (1_000, rests, Some(Trigger::TakeProfit(level))),
            "J 100 90 1 -",
        ),
    ]) {
        rig.send("D", &bid(&name.to_string()).replace("40=2|44=100", fields));
        let (seq, ops) = rig.requests().remove(0);
        let [Op::Place { order, extras }] = &ops[..] else { panic!("{ops:?} is no order") };
        assert_eq!((order.price.0, order.tif, extras.as_ref().unwrap().trigger), expected);
        let event = Event::Placed { order: *order, order_id: OrderId(1), extras: extras.clone() };
        rig.update((OWN, 1), Some(seq), vec![event]);
        assert_eq!(rig.heard(&tags), [told]);
    }
}

#[test]
fn every_request_that_is_turned_down_gets_one_answer_of_its_own_kind() {
    let quote = "117=q|296=1|302=1|295=1|299=1|55=BTC|132=99|134=1";
    let requests = [
        ("D", bid("a")),
        ("F", "41=z|11=b".into()),
        ("q", "11=c|530=7".into()),
        ("i", quote.into()),
    ];
    let tags = [MSG_TYPE, EXEC_TYPE, MASS_CANCEL_RESPONSE, QUOTE_STATUS];
    for is_refused in [true, false] {
        let mut rig = Rig::trading(None);
        requests.iter().for_each(|(kind, fields)| rig.send(kind, fields));
        for (seq, _) in rig.requests() {
            let rejected = Event::Rejected { client_id: None, reason: Reject::NotPermitted };
            match is_refused {
                true => rig.say(FromGateway::Refused { seq, why: Refusal::Overloaded }),
                false => rig.update((OWN, 1), Some(seq), vec![rejected]),
            }
        }
        assert_eq!(rig.heard(&tags), ["8 8 - -", "9 - - -", "r - 0 -", "b - - 5"]);
        rig.send("i", &format!("97=Y|{quote}"));
        assert_eq!((rig.heard(&tags), rig.asked()), (vec!["b - - 5".into()], vec![]));
    }
}

#[test]
fn a_market_that_was_listed_after_the_logon_is_found_and_an_unknown_one_is_rejected() {
    let mut rig = Rig::trading(None);
    ["NEW", "NONE"].into_iter().for_each(|it| rig.send("D", &bid(it).replace("BTC", it)));
    let [ToGateway::Query { id, .. }] = rig.asked()[..] else { panic!("it must only ask") };
    rig.reply(id, Reply::Markets(listed(&["BTC", "NEW"])));
    assert_eq!(rig.heard(&[CL_ORD_ID, EXEC_TYPE, ORD_REJ_REASON]), ["NONE 8 1"]);
    assert_eq!(rig.requests().len(), 1);
}

#[test]
fn a_logout_waits_for_the_answers_to_what_came_before_it() {
    let mut rig = Rig::trading(None);
    rig.send("D", &bid("a"));
    rig.send("5", "");
    assert!(rig.messages().is_empty() && !rig.is_closed());
    rig.update((OWN, 1), Some(101), vec![placed("a")]);
    assert_eq!(rig.heard(&[MSG_TYPE]), ["8", "5"]);
    assert!(rig.is_closed());
}

#[test]
fn a_flood_is_not_read_beyond_what_may_be_unanswered() {
    let mut rig = Rig::trading(None);
    let taken = (0..100_000).find(|name| {
        rig.send("D", &bid(&name.to_string()));
        !rig.session.takes_input()
    });
    assert!((10_000..20_000).contains(&taken.unwrap()));
    rig.say(FromGateway::Refused { seq: 20 * 500, why: Refusal::Overloaded });
    rig.say(FromGateway::Refused { seq: 20 * 501, why: Refusal::Overloaded });
    rig.messages();
    assert!(rig.session.takes_input());
}

#[test]
fn a_mass_quote_is_rejected_if_rejections_leave_none_of_its_quotes() {
    let blocked = || Event::Rejected { client_id: None, reason: Reject::Blocked };
    let unchanged =
        |name| Event::Rejected { client_id: Some(id(name)), reason: Reject::MarginShort };
    let quoted = |kept, changes| Event::Quoted { kept, changes };
    for (events, status) in [
        (vec![quoted(0, 1), blocked()], "b 5"),
        (vec![quoted(1, 1), blocked()], "b 0"),
        (vec![quoted(0, 2), blocked(), placed("a")], "b 0"),
        (vec![quoted(0, 0)], "b 0"),
        (vec![quoted(0, 1), unchanged("old")], "b 0"),
        (vec![quoted(0, 1), unchanged("new")], "b 5"),
    ] {
        let mut rig = Rig::trading(None);
        rig.update((OWN, 1), None, vec![placed("old")]);
        rig.send("i", "117=q|296=1|302=1|295=1|299=1|55=BTC|132=99|134=1");
        let (seq, _) = rig.requests().remove(0);
        rig.update((OWN, 1), Some(seq), events);
        assert_eq!(rig.heard(&[MSG_TYPE, QUOTE_STATUS]).last().unwrap(), status);
    }
}

#[test]
fn a_replace_never_takes_an_orders_limit_away() {
    for (old, new, runs) in [
        ("40=4|99=90|44=100|59=3", "40=3|99=90", false),
        ("40=J|99=90|44=100", "40=J|99=90", false),
        ("40=3|99=90", "40=4|99=90|44=100|59=3", false),
        ("40=3|99=90|44=100", "40=3|99=90|44=101", true),
        ("40=3|99=90", "40=3|99=90", true),
        ("40=J|99=90", "40=J|99=90|44=100", true),
    ] {
        let mut rig = Rig::trading(None);
        rig.send("D", &bid("a").replace("40=2|44=100", old));
        rig.send("G", &format!("41=a|{}", bid("b").replace("40=2|44=100", new)));
        assert_eq!(rig.requests().len() == 2, runs, "{old} to {new}");
    }
}

#[test]
fn an_order_that_is_turned_down_with_its_name_is_rejected_once() {
    let (mut rig, reason) = (Rig::trading(None), Reject::NotPermitted);
    rig.send("D", &bid("a"));
    let Event::Placed { order, extras, .. } = placed("a") else { unreachable!() };
    let rejected = |client_id| Event::Rejected { client_id, reason };
    let declined = Event::Declined { order, extras, reason };
    rig.update((OWN, 1), Some(101), vec![rejected(Some(id("a"))), declined, rejected(None)]);
    assert_eq!(rig.heard(&REPORT), ["8 a 8 8"]);
}

#[test]
fn a_request_that_is_read_together_with_the_connections_end_runs() {
    let mut rig = Rig::trading(Some(Lease { within: Millis(4_000), markets: Vec::new() }));
    rig.send("q", "11=c|530=7");
    rig.session.hang_up();
    assert_eq!(rig.requests()[1..], [(102, vec![Op::CancelAll { market: None }])]);
    rig.pass(2_000);
    assert!(rig.wire(OWN).lock().is_lease_ended && !rig.is_closed() && rig.requests().is_empty());
    rig.update((OWN, 1), Some(102), vec![Event::Done]);
    rig.messages();
    assert!(rig.is_closed());
}
