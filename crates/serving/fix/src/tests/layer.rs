//! The session layer, and bad messages.

use super::*;
use crate::logon::Proof;
use ed25519_dalek::{Signer, SigningKey};
use proptest::prelude::*;

const REJECT: [Tag; 3] = [MSG_TYPE, REF_TAG_ID, SESSION_REJECT_REASON];
const QUOTE: &str = "117=q|296=1|302=1|295=2|299=1|55=BTC|132=99|134=1|299=2|55=BTC|133=101|135=1";

#[test]
fn a_bad_message_gets_a_reject_that_names_its_tag_and_the_session_goes_on() {
    let (order, mut rig) = (bid("a"), Rig::trading(None));
    let changed = |old: &str, new: &str| order.replace(old, new);
    for (kind, fields, expected) in [
        ("D", changed("|55=BTC", ""), "55 1"),
        ("D", changed("|44=100", ""), "44 1"),
        ("D", changed("54=1", "54=5"), "54 5"),
        ("D", changed("54=1", "54="), "54 4"),
        ("D", changed("44=100", "44=1,5"), "44 6"),
        ("D", changed("44=100", "44=1_0"), "44 6"),
        ("D", changed("38=", "38= "), "38 6"),
        ("D", changed("38=", "38=+"), "38 6"),
        ("F", "11=b|37=+5".into(), "37 6"),
        ("i", QUOTE.replace("134=1", "134=1 "), "134 6"),
        ("D", changed(TIME, "today"), "60 6"),
        ("D", changed("11=a", "11=a b"), "11 5"),
        ("D", changed("40=2", "40=4"), "99 1"),
        ("D", format!("{order}|38=1"), "38 13"),
        ("D", format!("{order}|10=000|59=3"), "10 13"),
        ("D", format!("{order}|111=5"), "111 2"),
        ("D", format!("{order}|x=5"), "44 0"),
        ("D", format!("{order}|99999999999=5"), "44 0"),
        ("D", format!("{order}|59=0"), "59 5"),
        ("D", format!("{order}|59=3|18=6"), "18 5"),
        ("D", format!("{order}|99=5"), "99 5"),
        ("D", format!("{order}|1=2"), "1 5"),
        ("D", format!("97=maybe|{order}"), "97 5"),
        ("F", "11=b".into(), "41 1"),
        ("F", "11=b|37=x".into(), "37 6"),
        ("q", "11=b|530=7|55=BTC".into(), "55 5"),
        ("i", QUOTE.replace("295=2", "295=3"), "295 16"),
        ("i", QUOTE.replace("|134=1", ""), "134 1"),
        ("i", QUOTE.replace("132=99|134=1", "134=1|132=99"), "132 15"),
        ("1", String::new(), "112 1"),
        ("2", "7=900|16=0".into(), "7 5"),
        ("V", "262=1".into(), "35 11"),
        ("8", String::new(), "35 11"),
    ] {
        rig.send(kind, &fields);
        let answers = rig.messages();
        assert_eq!(view(&answers, &REJECT), [format!("3 {expected}")], "{fields}");
        assert_eq!(answers[0].number(REF_SEQ_NUM), Ok(rig.number));
    }
    let mut wrong_sum = framed(&format!("{}|{order}", rig.header("D")));
    *wrong_sum.iter_mut().rfind(|it| **it == b'B').unwrap() = b'A';
    rig.session.receive(&wrong_sum);
    assert_eq!(rig.heard(&REJECT), ["3 10 5"]);
    assert_eq!(rig.requests(), []);
    rig.send("D", &order);
    assert_eq!(rig.requests().len(), 1);
}

#[test]
fn what_leaves_no_next_message_is_rejected_and_ends_the_session() {
    let good = format!("35=0|49=C|56=V|34=2|52={TIME}");
    for (bytes, tag) in [
        (b"GET / HTTP/1.1".to_vec(), 8),
        (b"8=FIX.4.2\x019=5\x01".to_vec(), 8),
        (b"8=FIX.4.4\x0135=0\x01".to_vec(), 9),
        (b"8=FIX.4.4\x019=999999\x01".to_vec(), 9),
        (b"8=FIX.4.4\x019=99999999999999999999\x01".to_vec(), 9),
        (b"8=FIX.4.4\x019=2\x0135=0\x0149=C\x0110=000\x01".to_vec(), 9),
        (framed(&good.replace("|34=2", "")), 34),
        (framed(&good.replace("49=C", "49=D")), 49),
    ] {
        let mut rig = Rig::trading(None);
        rig.session.receive(&bytes);
        assert_eq!(rig.heard(&[MSG_TYPE, REF_TAG_ID]), [format!("3 {tag}"), "5 -".into()]);
        assert!(rig.is_closed());
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), cases: 2_000, ..Default::default() })]

    #[test]
    fn no_damage_to_a_message_is_met_with_a_panic_or_a_bad_answer(
        sample in 0..4_usize,
        edits in prop::collection::vec((any::<prop::sample::Index>(), prop::sample::select(b"\x01=-0159.eY\xff".to_vec())), 1..4),
    ) {
        let mut rig = Rig::trading(None);
        let samples = [("D", bid("a")), ("G", format!("37=5|{}", bid("a"))), ("i", QUOTE.into()), ("2", "7=1|16=0".into())];
        let (kind, fields) = &samples[sample];
        let mut body = format!("{}|{fields}", rig.header(kind)).replace('|', "\x01").into_bytes();
        edits.into_iter().for_each(|(at, byte)| *at.get_mut(&mut body) = byte);
        rig.session.receive(&framed_bytes(&body));
        let (asked, answers) = (rig.asked().len(), rig.messages().len());
        // Only a heartbeat, or what is taken for one, needs no answer.
        prop_assert!(asked + answers > 0 || body.starts_with(b"35=0\x01"));
    }
}

#[test]
fn messages_are_read_however_their_bytes_come() {
    let mut rig = Rig::trading(None);
    let bytes =
        ["a", "b"].map(|name| framed(&format!("{}|{}", rig.header("D"), bid(name)))).concat();
    bytes.chunks(1).for_each(|byte| rig.session.receive(byte));
    assert_eq!(rig.requests().len(), 2);
}

#[test]
fn a_gap_is_asked_for_once_a_repeat_is_passed_over_and_a_low_number_ends_the_session() {
    let mut rig = Rig::trading(None);
    rig.number = 3;
    ["a", "b"].into_iter().for_each(|name| rig.send("D", &bid(name)));
    assert_eq!(rig.heard(&[MSG_TYPE, BEGIN_SEQ_NO, END_SEQ_NO]), ["2 2 0"]);
    rig.number = 1;
    rig.send("4", "43=Y|123=Y|36=4");
    for _ in 0..2 {
        rig.number = 3;
        rig.send("1", "43=Y|112=x");
    }
    assert_eq!((rig.heard(&[MSG_TYPE, TEST_REQ_ID]), rig.requests()), (vec!["0 x".into()], vec![]));
    rig.number = 3;
    rig.send("0", "");
    assert_eq!(rig.heard(&[MSG_TYPE, TEXT]), ["5 MsgSeqNum (34): 5 was due, not 4"]);
}

#[test]
fn a_report_is_sent_again_or_the_session_ends_but_none_is_skipped() {
    let mut rig = Rig::trading(None);
    rig.update((OWN, 1), None, vec![placed("a")]);
    rig.messages();
    rig.send("2", "7=1|16=0");
    let tags = [MSG_TYPE, MSG_SEQ_NUM, POSS_DUP_FLAG, NEW_SEQ_NO, CL_ORD_ID];
    assert_eq!(rig.heard(&tags), ["4 1 Y 2 -", "8 2 Y - a"]);
    rig.update((OWN, 2), None, (0..1_000).map(|it| placed(&it.to_string())).collect());
    rig.messages();
    rig.send("2", "7=2|16=0");
    assert_eq!(rig.heard(&[MSG_TYPE]), ["5"]);
}

#[test]
fn short_requests_for_much_work_are_taken_at_a_bounded_rate() {
    let mut rig = Rig::trading(None);
    rig.update((OWN, 1), None, (0..249).map(|it| placed(&it.to_string())).collect());
    rig.messages();
    (0..10).for_each(|_| rig.send("2", "7=1|16=0"));
    for requests in [4, 4, 2] {
        assert_eq!(rig.messages().len(), requests * 250);
        rig.pass(500);
    }
}

#[test]
fn a_silent_client_is_tested_and_dropped_and_its_lease_is_renewed_until_then() {
    let lease = Lease { within: Millis(4_000), markets: Vec::new() };
    let (mut rig, mut renewals) = (Rig::trading(Some(lease.clone())), 0);
    for _ in 0..50 {
        for (seq, ops) in rig.requests() {
            assert_eq!(ops, [Op::CancelOnDisconnect(Some(lease.clone().into()))]);
            rig.update((OWN, 1), Some(seq), vec![Event::Done]);
            renewals += 1;
        }
        rig.pass(500);
    }
    assert_eq!((rig.heard(&[MSG_TYPE]).join(" "), renewals), ("0 1".into(), 25));
    assert!(!rig.is_closed());
    rig.pass(500);
    assert!(rig.is_closed());
}

#[test]
fn a_client_is_neither_read_nor_answered_until_its_line_holds_the_lease() {
    let lease = Lease { within: Millis(60_000), markets: Vec::new() };
    let renewal = Op::CancelOnDisconnect(Some(lease.clone().into()));
    let terms = Terms { fence: FENCE, fenced_at: UpdateSeq(0), lease: Some(lease), salt: 0 };
    let mut rig = Rig::unserved(Some(terms), UpdateSeq(0), Position::end_of(UpdateSeq(0)));
    rig.wire(OWN).lock().said.clear();
    rig.send("5", "");
    assert!(rig.messages().is_empty() && !rig.is_closed());
    rig.say(FromGateway::Welcome(None));
    assert_eq!(rig.heard(&[MSG_TYPE]), ["A", "5"]);
    assert_eq!((rig.requests(), rig.is_closed()), (vec![(FENCE.seq + 1, vec![renewal])], true));
}

#[test]
fn a_gateway_that_has_lost_the_venue_for_long_sends_its_client_away() {
    let mut rig = Rig::trading(None);
    for serving in [false, false, true, false, false, false] {
        rig.say(FromGateway::Pong { serving });
        rig.pass(1_000);
    }
    assert!(rig.asked().contains(&ToGateway::Ping) && !rig.is_closed());
    rig.say(FromGateway::Pong { serving: false });
    rig.pass(500);
    assert!(rig.heard(&[TEXT])[0].ends_with("try another") && rig.is_closed());
}

#[test]
fn a_logon_needs_a_fresh_signature_of_its_own_fields_or_for_a_drop_copy_a_token() {
    let key = SigningKey::from_bytes(&[7; 32]);
    let username = crate::username(OWN, key.verifying_key().to_bytes());
    let signature = key.sign(format!("kestrel fix logon|C|V|{username}|{TIME}").as_bytes());
    let logon =
        |password: &str| format!("35=A|49=C|56=V|34=1|52={TIME}|553={username}|554={password}");
    let check = |text: &str, takes_tokens: bool, now| {
        let read: crate::ReadToken = |text| (text == "token").then_some((OWN, [1; 32]));
        let proof =
            Proof::check(&frames::parse(&framed(text)).unwrap(), takes_tokens.then_some(read), now);
        proof.map(|it| it.signed_at).map_err(|it| it.tag)
    };
    let signed = logon(&hex::encode(signature.to_bytes()));
    assert_eq!(check(&signed, false, WALL + Millis(30_000)), Ok(Some(WALL)));
    for now in [WALL + Millis(30_001), WALL - Millis(30_001)] {
        assert_eq!(check(&signed, false, now), Err(52));
    }
    for (old, new) in
        [("49=C", "49=D"), ("56=V", "56=W"), ("553=1", "553=2"), (":00.000", ":00.001")]
    {
        assert_eq!(check(&signed.replace(old, new), false, WALL), Err(554));
    }
    assert_eq!([true, false].map(|it| check(&logon("token"), it, WALL)), [Ok(None), Err(554)]);
}

#[test]
fn a_message_whose_sending_time_is_far_off_does_not_run() {
    for (off, runs) in [(-120_001, false), (120_001, false), (-120_000, true), (120_000, true)] {
        let mut rig = Rig::trading(None);
        rig.session.link.now.wall = Millis(WALL.0.strict_add_signed(off));
        rig.send("D", &bid("a"));
        let answers = if runs { &[][..] } else { &["3 52 10", "5 - -"] };
        assert_eq!(rig.heard(&REJECT), answers);
        assert_eq!(rig.requests().len(), usize::from(runs));
    }
}

#[test]
fn text_that_nothing_reads_may_be_in_latin_1() {
    for (fields, runs) in [(&b"50=Zo\xeb\x0111=c\x0158=\xe9"[..], 1), (b"11=c\x0155=\xe9", 0)] {
        let mut rig = Rig::trading(None);
        let header = rig.header("q").replace('|', "\x01");
        rig.session.receive(&framed_bytes(&[header.as_bytes(), fields, b"530=7"].join(&1)));
        assert_eq!(rig.requests().len(), runs);
    }
}

#[test]
fn a_resend_request_or_a_logout_behind_a_gap_is_served() {
    let mut rig = Rig::trading(None);
    rig.update((OWN, 1), None, vec![placed("a")]);
    rig.messages();
    rig.number = 4;
    rig.send("2", "7=2|16=0");
    assert_eq!(rig.heard(&[MSG_TYPE, MSG_SEQ_NUM, BEGIN_SEQ_NO]), ["8 2 -", "2 3 2"]);
    rig.send("5", "");
    assert_eq!(rig.heard(&[MSG_TYPE]), ["5"]);
}

#[test]
fn a_logon_within_a_session_numbers_its_messages_from_1_again() {
    let mut rig = Rig::trading(None);
    rig.send("D", &bid("a"));
    rig.number = 0;
    rig.send("A", "98=0|108=10|141=Y");
    rig.send("D", &bid("b"));
    rig.update((OWN, 1), Some(101), vec![placed("a")]);
    assert_eq!(rig.heard(&[MSG_TYPE, MSG_SEQ_NUM, RESET_SEQ_NUM_FLAG]), ["A 1 Y", "8 2 -"]);
    assert_eq!(rig.requests().len(), 2);
}

#[test]
fn a_lease_is_renewed_while_its_answers_wait_behind_what_the_client_has_yet_to_read() {
    let mut rig = Rig::trading(Some(Lease { within: Millis(4_000), markets: Vec::new() }));
    rig.update((OWN, 1), None, (0..5_000).map(|it| placed(&it.to_string())).collect());
    rig.requests();
    rig.pass(10_000);
    assert!(rig.session.is_backlogged());
    assert_eq!(rig.requests().len(), 10);
}

#[test]
fn a_backlog_renews_no_lease_unless_it_answers_a_recent_test() {
    for answers in [false, true] {
        let mut rig = Rig::trading(Some(Lease { within: Millis(4_000), markets: Vec::new() }));
        for _ in 0..60 {
            rig.requests();
            rig.pass(1_000);
            let test = rig.messages().into_iter().find(|it| it.find(MSG_TYPE) == Some("1"));
            let echo =
                test.filter(|_| answers).map(|it| format!("112={}", it.text(TEST_REQ_ID).unwrap()));
            rig.send("0", &echo.unwrap_or_default());
        }
        assert_eq!((rig.requests().len(), rig.is_closed()), (usize::from(answers), false));
    }
}

#[test]
fn a_message_is_not_too_old_for_the_time_that_it_has_waited_in_the_gateway() {
    let mut rig = Rig::trading(None);
    rig.update((OWN, 1), None, (0..5_000).map(|it| placed(&it.to_string())).collect());
    rig.requests();
    rig.send("D", &bid("a"));
    rig.pass(600_000);
    let link = &mut rig.session.link;
    link.now.wall = WALL + Millis(600_000);
    link.pulse.hear(link.now.instant);
    rig.messages();
    assert_eq!((rig.requests().len(), rig.is_closed()), (1, false));
    rig.send("D", &bid("b"));
    assert_eq!(rig.heard(&REJECT), ["3 52 10", "5 - -"]);
}

/// Each finds the gateway's socket empty, as a slow link or a proxy makes it.
#[test]
#[should_panic(expected = "its client has hung")]
fn known_a_backlog_that_trickles_in_renews_a_lease() {
    let mut rig = Rig::trading(Some(Lease { within: Millis(4_000), markets: Vec::new() }));
    for _ in 0..60 {
        rig.requests();
        rig.session.link.pulse.hear(rig.session.link.now.instant);
        rig.send("0", "");
        rig.pass(1_000);
    }
    assert_eq!(rig.requests(), [], "its client has hung");
}
