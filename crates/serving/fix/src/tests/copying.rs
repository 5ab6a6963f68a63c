//! Reports from the stream, as a drop copy has them.

use super::*;
use crate::cursor::Cursor;
use kestrel_types::{OrderStep, RemoveReason};

const TOLD: [Tag; 7] = [EXEC_ID, CL_ORD_ID, EXEC_TYPE, ORD_STATUS, SIDE, CUM_QTY, LEAVES_QTY];

fn removed(name: &str, lots: u64) -> Event {
    let (client_id, market) = (Name::of(name).unwrap().id, MarketId(0));
    Event::Removed { client_id, market, lots: Lots(lots), reason: RemoveReason::CancelAll }
}

fn from_the_start() -> Rig {
    Rig::new(None, UpdateSeq(0), Position::end_of(UpdateSeq(0)))
}

/// The reports after a position, from a venue whose updates are these, each with its block.
fn resumed(updates: &[(u64, Vec<Event>)], told: Position) -> Vec<Message> {
    let whole = told.update.0 as usize - usize::from(told.place != Position::LAST);
    let in_next_block = |it: &(u64, _)| updates.get(whole).is_some_and(|next| next.0 == it.0);
    let after = updates.iter().position(in_next_block).unwrap_or(whole);
    let mut rig = Rig::new(None, UpdateSeq(after as u64), told);
    updates[after..].iter().for_each(|it| rig.update((OWN, it.0), None, it.1.clone()));
    let story = |&(id, as_of): &(_, BlockId)| {
        let events = updates.iter().flat_map(|it| it.1.iter().map(|event| (head(it.0), event)));
        let own = events
            .filter(|it| it.0.id <= as_of && OrderStep::of(it.1).is_some_and(|it| it.id == id));
        own.fold(None, |story, (head, event)| OrderStory::after(story, head, event))
    };
    while let [ToGateway::Query { id, query, .. }] = &rig.asked()[..] {
        let Query::Stories { orders: Orders::AsOf(asked), .. } = &**query else {
            panic!("{query:?}")
        };
        rig.tell_stories(*id, asked.iter().map(story).collect(), None);
    }
    rig.messages()
}

#[test]
fn a_copy_resumes_from_any_report_without_a_gap_or_a_repeat() {
    let updates = [
        (1, vec![placed("a"), placed("b"), placed("c")]),
        (2, vec![filled("a", 1, 9)]),
        (3, vec![filled("a", 2, 7), filled("b", 3, 7)]),
        (3, vec![Event::Done]),
        (3, vec![filled("a", 7, 0), placed("d")]),
        (4, vec![Event::Done, removed("b", 7), removed("c", 10), removed("d", 10)]),
    ];
    let all = resumed(&updates, Position::end_of(UpdateSeq(0)));
    assert_eq!(
        view(&all[6..9], &TOLD),
        ["1-5-0 a F 2 1 0.0001 0", "1-5 d 0 0 1 0 0.0001", "1-6-1 b 4 4 1 0.00003 0"]
    );
    for (at, report) in all.iter().enumerate() {
        let cursor = Cursor::read(report.text(RESUME_CURSOR).unwrap()).unwrap();
        assert_eq!(
            view(&resumed(&updates, cursor.of(OWN).unwrap()), &TOLD),
            view(&all[at + 1..], &TOLD)
        );
    }
}

#[test]
fn an_order_that_the_archive_has_dropped_is_still_reported() {
    let mut rig = from_the_start();
    rig.update((OWN, 5), None, vec![filled("a", 2, 7), removed("b", 4)]);
    let [ToGateway::Query { id, .. }] = rig.asked()[..] else { panic!("it must only ask") };
    rig.tell_stories(id, vec![None, None], Some(WALL));
    let tags = [EXEC_TYPE, SIDE, LAST_QTY, LEAVES_QTY];
    let reports = rig.messages();
    assert_eq!(view(&reports, &tags), ["F 1 0.00002 0.00007", "4 7 - 0"]);
    assert_eq!(reports[0].find(CL_ORD_ID), Some("a"));
}

#[test]
fn a_new_sub_account_joins_the_copy_and_its_cursor() {
    let (mut rig, sub) = (from_the_start(), AccountId(12));
    rig.update((OWN, 1), None, vec![Event::AccountOpened(sub)]);
    rig.messages();
    rig.update((sub, 2), None, vec![placed("a")]);
    assert_eq!(rig.heard(&[ACCOUNT, RESUME_CURSOR]), ["12 1:1800000000200:1-1:12-1"]);
    rig.send("D", &bid("b"));
    assert_eq!(rig.heard(&[MSG_TYPE, REF_TAG_ID]), ["3 35"]);
}

#[test]
fn a_large_update_takes_many_turns_and_a_slow_reader_leaves_the_rest_with_the_shard() {
    let mut rig = from_the_start();
    for block in 0..4 {
        rig.update(
            (OWN, block),
            None,
            (0..5_000).map(|it| placed(&format!("{block}-{it}"))).collect(),
        );
    }
    assert!(rig.advance() && rig.session.link.unwritten().len() < 40 << 10);
    while rig.advance() {}
    assert!(rig.session.link.unwritten().len() < 257 << 10);
    assert_eq!(rig.wire(OWN).lock().said.len(), 3);
    // It reads some way ahead, and acts on none of that.
    let read = (1..10_000).find(|_| {
        rig.send("1", "112=x");
        !rig.session.takes_input()
    });
    assert!(rig.session.link.unwritten().len() < 257 << 10);
    assert_eq!(rig.messages().len(), 20_000 + read.unwrap());
}

#[test]
fn a_sub_account_that_has_shut_the_key_out_is_left_out() {
    let (mut rig, sub) = (from_the_start(), AccountId(12));
    rig.wires.lock().entry(sub).or_default().lock().goodbye = Some(Goodbye::UnknownKey);
    rig.update((OWN, 1), None, vec![Event::AccountOpened(sub)]);
    rig.advance();
    rig.advance();
    rig.update((OWN, 2), None, vec![placed("a")]);
    assert_eq!(rig.heard(&[MSG_TYPE, RESUME_CURSOR]), ["8 1:1800000000200:1-2"]);
}

#[test]
fn a_copy_that_waits_for_stories_leaves_its_stream_with_the_shard() {
    let mut rig = from_the_start();
    for block in 1..=100 {
        rig.update((OWN, block), None, (0..100).map(|it| removed(&it.to_string(), 1)).collect());
    }
    assert_eq!(rig.asked().len(), 1);
    assert!(rig.wire(OWN).lock().said.len() > 50);
}

#[test]
fn a_stop_for_the_whole_position_has_no_size_until_it_trades() {
    let (mut rig, mut stop) = (from_the_start(), placed("a"));
    let Event::Placed { order, .. } = &mut stop else { unreachable!() };
    order.lots = Lots::WHOLE_POSITION;
    rig.update((OWN, 1), None, vec![stop, filled("a", 2, 3)]);
    let sizes = ["0 0 0 0", "0.00005 0.00003 0.00002 100"];
    assert_eq!(rig.heard(&[ORDER_QTY, LEAVES_QTY, CUM_QTY, AVG_PX]), sizes);
}

#[test]
fn the_last_500_reports_of_a_whole_family_can_be_sent_again() {
    let mut rig = from_the_start();
    rig.update(
        (OWN, 1),
        None,
        (1..=50).map(|it| Event::AccountOpened(AccountId(it << 20))).collect(),
    );
    rig.update((OWN, 2), None, (0..500).map(|it| placed(&it.to_string())).collect());
    rig.messages();
    rig.send("2", "7=2|16=0");
    assert_eq!(rig.heard(&[MSG_TYPE]), ["8"; 500]);
}

#[test]
#[should_panic(expected = "FIX 4.4 has it only in other messages")]
fn known_a_fill_has_a_tag_that_an_engine_with_the_stock_dictionary_rejects() {
    let mut rig = from_the_start();
    rig.update((OWN, 1), None, vec![placed("a"), filled("a", 1, 9)]);
    assert_eq!(rig.heard(&[TRD_MATCH_ID]), ["-"; 2], "FIX 4.4 has it only in other messages");
}

#[test]
#[should_panic(expected = "FIX 4.4 requires it")]
fn known_the_report_of_a_fired_trigger_lacks_its_restatement_reason() {
    let (mut rig, client_id) = (from_the_start(), id("a"));
    let fired = Event::Triggered { client_id, market: MarketId(0), order_id: OrderId(1) };
    rig.update((OWN, 1), None, vec![placed("a"), fired]);
    assert_eq!(rig.heard(&[EXEC_RESTATEMENT_REASON]), ["-", "99"], "FIX 4.4 requires it");
}
