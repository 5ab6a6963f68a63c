//! Messages go in as a source gives them, and what would be sent and skipped comes out.

use super::*;
use crate::{OracleArgs, layout::Layout, source::End, venue::requests};
use clap::{Args, Command, FromArgMatches};
use kestrel_types::{MarketSpec, MarketTerms};
use parking_lot::Mutex;
use std::sync::Arc;

/// The venue's time at the start.
const NOW: u64 = 1_800_000_000_000;

struct Rig {
    layout: Layout,
    ledger: Ledger,
    now: Instant,
    skips: Arc<Mutex<Vec<String>>>,
}

fn market(id: usize, name: &str) -> MarketInfo {
    let terms = MarketTerms::default();
    let spec = MarketSpec { name: name.into(), tick_value: 1_000_000, lot_decimals: 0, terms };
    let (mark, mark_time, bid, ask, funding_rate, open_interest, last_trade) = Default::default();
    let (id, status) = (MarketId(id as _), MarketStatus::Open);
    MarketInfo {
        id,
        spec,
        status,
        mark,
        mark_time,
        bid,
        ask,
        funding_rate,
        open_interest,
        last_trade,
    }
}

impl Rig {
    fn new(flags: &str) -> Self {
        let words = ["oracle", "-"].into_iter().chain(flags.split_whitespace());
        let matches = OracleArgs::augment_args(Command::new("oracle")).get_matches_from(words);
        let args = OracleArgs::from_arg_matches(&matches).unwrap();
        let (ages, OracleArgs { layout, symbols, .. }) = (args.ages(), args);
        let (now, skips) = (Instant::now(), Arc::<Mutex<Vec<_>>>::default());
        let log = skips.clone();
        let report = Box::new(move |skip: &Skip, _| log.lock().push(skip.reason.to_string()));
        let mut ledger = Ledger::new(Symbols::load(symbols).unwrap(), ages, report);
        ledger.set_time(Millis(NOW), 0, now);
        ledger.set_markets(vec![market(0, "BTC"), market(1, "ETH"), market(2, "ID")]);
        Self { layout, ledger, now, skips }
    }

    /// One whose key's last price for BTC is `mark`.
    fn restarted(flags: &str, mark: Ticks) -> Self {
        let (market, mark_time, low, high, jump, key) = Default::default();
        let votes = vec![kestrel_types::Vote { key, price: mark, time: mark_time }];
        let (trust, mut rig) = (kestrel_types::Trust::Stale, Self::new(flags));
        let marks = [MarkInfo { market, trust, mark, mark_time, low, high, jump, votes }];
        rig.ledger.set_votes(key, &marks);
        rig
    }

    /// `T+5` and `T-5` stand for that many milliseconds from the start.
    fn hear_with(&mut self, text: &str, change: impl FnOnce(&mut Message)) {
        let mut parts = text.split("T+").flat_map(|it| it.split("T-").zip([1, -1, -1, -1]));
        let mut text = parts.next().unwrap().0.to_owned();
        for (part, sign) in parts {
            let digits = part.find(|it: char| !it.is_ascii_digit()).unwrap_or(part.len());
            let time = NOW as i64 + sign * part[..digits].parse::<i64>().unwrap();
            text += &format!("{time}{}", &part[digits..]);
        }
        let mut message = Message { text, since: self.now, end: End::Frame, may_repeat: false };
        change(&mut message);
        self.ledger.hear(self.layout.quotes(&message), &message, self.now);
    }

    /// Every skip since the last block, and then every price that is sent.
    fn block(&mut self) -> String {
        let sent = self.ledger.take_due(self.now).into_iter();
        let skips = std::mem::take(&mut *self.skips.lock());
        let all = skips.into_iter().chain(sent.map(|it| format!("{}={}", it.name, it.text)));
        all.collect::<Vec<_>>().join(" ")
    }

    /// The markets are read, and have one more. It gives the next block, without other symbols.
    fn lists_new(&mut self) -> String {
        self.skips.lock().clear();
        self.ledger.set_markets(vec![market(0, "BTC"), market(3, "NEW")]);
        self.ledger.hear_strangers();
        self.block()
    }

    fn gives(&mut self, text: &str) -> String {
        self.hear_with(text, |_| {});
        self.block()
    }
}

#[test]
fn only_what_the_operator_described_is_a_price() {
    let ticker = r#"{"type":"ticker","product_id":"ETH-USD","price":"2500"}"#;
    let one = "--symbol @.product_id --price @.price";
    let map = "--quotes $.mids.* --symbol key --price @";
    for (flags, message, gives) in [
        ("--market BTC=BTC-USD", ticker, "unreadable"),
        ("--market BTC", "2500", "unreadable"),
        ("", r#"{"result":null,"id":1}"#, "unreadable"),
        (map, r#"{"result":null,"id":1}"#, "no_quote"),
        (map, r#"{"mids":{"id":"7","btc":[1]},"ETH":2}"#, "no_quote ID=7"),
        (map, "BTC 5", "unreadable"),
        (&format!("{one} --market BTC=BTC-USD"), ticker, "other_symbol"),
        (&format!("{one} --pattern {{}}-USD"), ticker, "ETH=2500"),
        (
            &format!("{one} --market BTC=ETH-USD --all-markets --pattern {{}}-USD"),
            ticker,
            "BTC=2500 ETH=2500",
        ),
        (&format!("{one} --pattern {{}}-USD --only @.type=='match'"), ticker, "no_quote"),
        (&format!("{one} --market BTC"), r#"{"price":"2500"}"#, "no_quote"),
        (&format!("{one} --time @.time --pattern {{}}-USD"), ticker, "no_quote"),
        ("--fixed-symbol BTC --price @[*]", "[1, 2]", "no_quote"),
        ("--fixed-symbol BTC --price @", "7", "BTC=7"),
        ("--quotes $[*] --symbol key --price @", "[5]", "no_quote"),
        ("", "BTC 5\nETH 6\nBTC 7", "ambiguous ambiguous ETH=6"),
    ] {
        assert_eq!(Rig::new(flags).gives(message), gives, "{flags} of {message}");
    }
}

#[test]
fn no_start_of_a_message_is_a_price() {
    for (flags, whole) in [
        ("", "BTC 65000\n"),
        ("", "BTC,65000,1800000000000\n"),
        ("--fixed-symbol BTC --price @", "65000\n"),
        ("--symbol @[0] --price @[1]", r#"["BTC",65000]"#),
    ] {
        for end in 0..=whole.len() {
            let mut rig = Rig::new(flags);
            rig.hear_with(&whole[..end], |message| message.end = End::Unmarked);
            let gives = rig.block();
            assert_eq!(gives.contains('='), end == whole.len(), "{} gave {gives}", &whole[..end]);
        }
    }
}

#[test]
fn an_odd_quote_loses_no_other() {
    for odd in ["?", "ID NaN", "ID 0", "ID 1e99", "ID,65,000", "ID 65 000 000", "ID 5 T-9000", "{"]
    {
        let gives = Rig::new("").gives(&format!("BTC 5\n{odd}\nETH 6"));
        assert_eq!(gives.split_once(' ').unwrap().1, "BTC=5 ETH=6", "{odd}");
    }
    let mut rig = Rig::new("--quotes $[*] --symbol @[0] --price @[1]");
    let message = r#"[["BTC",5],null,["ID",null],["ID","x"],[],["ETH","6"]]"#;
    assert_eq!(rig.gives(message), "no_quote no_quote bad_price no_quote BTC=5 ETH=6");
}

#[test]
fn the_outcome_is_that_of_each_markets_last_quote() {
    for (messages, is_ok) in [
        (&["ETH 101", "ETH 1O2"][..], false),
        (&["ETH 101\nETH 1O2"], false),
        (&["ETH 101 T-5", "ETH 102 T-9000"], false),
        (&["ETH 1O2", "ETH 101"], true),
        (&["ETH 1O2\nETH 101"], true),
    ] {
        let mut rig = Rig::new("");
        messages.iter().for_each(|text| rig.hear_with(text, |_| {}));
        for due in rig.ledger.take_due(rig.now) {
            rig.ledger.answered(&due, None, rig.now);
        }
        assert_eq!(rig.ledger.outcome().is_ok(), is_ok, "{messages:?}");
    }
}

#[test]
fn a_silent_venue_is_told_from_a_silent_source() {
    let mut rig = Rig::new("");
    let later = rig.now + std::time::Duration::from_secs(600);
    let problem = |rig: &Rig| rig.ledger.health(later).markets["ETH"].problem.clone().unwrap();
    rig.hear_with("ETH 101", |_| {});
    assert!(problem(&rig).contains("the venue has not answered"));
    let due = rig.ledger.take_due(rig.now);
    assert!(problem(&rig).contains("the venue has not answered"));
    rig.ledger.answered(&due[0], None, rig.now);
    assert_eq!(problem(&rig), "no new quote of ETH has come");
}

#[test]
fn a_quote_that_is_nearly_too_old_takes_no_other_with_it() {
    let mut rig = Rig::new("");
    rig.hear_with("BTC 5 T-10\nETH 6 T-1999\nID 7 T-20", |_| {});
    let mut due = rig.ledger.take_due(rig.now);
    let lives =
        requests(&mut due, rig.now).map(|it| (it.len(), (it[0].expires - rig.now).as_millis()));
    assert_eq!(lives.collect::<Vec<_>>(), [(1, 1), (2, 1_980)]);
}

#[test]
fn only_a_newer_quote_is_sent_and_only_once() {
    let mut rig = Rig::new("");
    assert_eq!(rig.gives("BTC 5 T-100\nBTC 4 T-200"), "not_newer BTC=5");
    assert_eq!(rig.block(), "");
    for again in ["BTC 5 T-100", "BTC 4 T-150"] {
        assert_eq!(rig.gives(again), "not_newer", "{again}");
    }
    assert_eq!(rig.gives("BTC 6 T-90\nBTC 7 T-80"), "superseded BTC=7");
    assert_eq!(rig.gives("BTC 8 T+60000"), "bad_time");
    assert_eq!(rig.gives("BTC 7 T-70"), "BTC=7");
    rig.ledger.set_markets(vec![market(0, "BTC")]);
    assert_eq!(rig.gives("BTC 7 T-70"), "not_newer");

    rig.ledger.set_time(Millis(NOW - 60_000), 0, rig.now);
    assert_eq!(rig.gives("BTC 9 T-60000"), "BTC=9");
}

#[test]
fn while_the_clocks_differ_from_the_venues_time_the_source_shows_which_is_right() {
    for (first, later, gives) in [
        ("BTC 1 T+20000", "BTC 2 T+0", "too_old"),
        ("BTC 1 T+20000", "BTC 2 T+20001", "BTC=2"),
        ("BTC 1 T+0", "BTC 2 T+20000", "bad_time"),
        ("BTC 1 T+0", "BTC 2 T+1", "BTC=2"),
        ("BTC 1 T+0", "ETH 2 T+20000", "ETH=2"),
    ] {
        let mut rig = Rig::new("");
        rig.ledger.set_time(Millis(NOW), 20_000, rig.now);
        assert_eq!(rig.gives("BTC 3 T+10000"), "bad_time");
        assert_eq!([first, later].map(|it| rig.gives(it)), ["BTC=1", gives], "{first}, {later}");
        rig.ledger.set_time(Millis(NOW), 30_000, rig.now);
        assert_eq!(rig.gives("BTC 4 T+30000"), "BTC=4", "the clocks have stepped again");
    }
}

#[test]
fn without_a_time_a_snapshot_or_a_cached_answer_is_new_only_if_it_differs() {
    let mut rig = Rig::new("");
    assert_eq!(rig.gives("BTC 5\nETH 6"), "BTC=5 ETH=6");
    rig.hear_with("# connected", |message| message.may_repeat = true);
    assert_eq!(rig.gives("BTC 5\nETH 7"), "not_newer ETH=7");
    assert_eq!(rig.gives("BTC 5"), "BTC=5");
}

#[test]
fn quotes_that_a_stuck_stream_replays_to_each_connection_are_sent_once() {
    let mut rig = Rig::stream();
    let mut connects = |prices: [&str; 3]| {
        rig.now += Duration::from_secs(7);
        rig.hear_with(prices[0], |message| message.may_repeat = true);
        [rig.block(), rig.gives(prices[1]), rig.gives(prices[2])].join(" ")
    };
    assert_eq!(connects(["5", "6", "7"]), "BTC=5 BTC=6 BTC=7");
    assert_eq!(connects(["5", "6", "7"]), "not_newer not_newer not_newer");
    assert_eq!(connects(["6", "7", "8"]), "not_newer not_newer BTC=8");
    rig.now += Duration::from_millis(500);
    assert_eq!(rig.gives("5"), "BTC=5", "a live source's next quote passes");
}

#[test]
fn a_quote_that_may_be_a_replay_keeps_its_connection_open_for_the_next() {
    let mut rig = Rig::stream();
    let mut shows_life = |price: &str, may_repeat| {
        rig.now += Duration::from_secs(2);
        let message = Message { text: price.into(), since: rig.now, end: End::Frame, may_repeat };
        (rig.ledger.hear(rig.layout.quotes(&message), &message, rig.now), rig.block())
    };
    assert_eq!(shows_life("5", true), (true, "BTC=5".into()));
    assert_eq!(shows_life("5", true), (true, "not_newer".into()));
    assert_eq!(shows_life("5", false), (false, "unchanged".into()));
}

#[test]
fn a_quote_ages_while_it_waits_to_be_read_or_sent() {
    let mut rig = Rig::new("");
    let start = rig.now;
    rig.now += Duration::from_millis(2_100);
    rig.hear_with("BTC 5\nETH 6 T+2000", |message| message.since = start);
    assert_eq!(rig.block(), "too_old ETH=6");
    rig.hear_with("BTC 5", |_| {});
    rig.now += Duration::from_secs(2);
    assert_eq!(rig.block(), "too_old");
}

#[test]
fn a_channel_means_what_this_connection_announced() {
    let mut rig = Rig::new("--channel $.chanId $.pair --symbol @[0] --price @[1][0]");
    assert_eq!(rig.gives("[7,[5]]"), "no_quote");
    rig.gives(r#"{"chanId":7,"pair":"BTC"}"#);
    assert_eq!(rig.gives("[7,[5]]"), "BTC=5");
    rig.hear_with("[7,[6]]", |message| message.may_repeat = true);
    assert_eq!(rig.block(), "no_quote");
}

#[test]
fn a_price_does_not_go_to_a_market_that_has_taken_its_number() {
    let mut rig = Rig::new("");
    rig.hear_with("BTC 5", |_| {});
    rig.ledger.set_markets(vec![market(0, "ETH"), market(1, "BTC")]);
    assert_eq!(rig.block(), "");
    rig.hear_with("BTC 5", |_| {});
    assert_eq!(rig.ledger.take_due(rig.now)[0].market, MarketId(1));
}

#[test]
fn a_filter_takes_the_root_for_the_message() {
    for only in [r#"$.type!="index""#, "@.type!='index'", "$['type']=='$last'", "$.a==@.b"] {
        let mut rig = Rig::new(&format!("--fixed-symbol BTC --price @.p --only {only}"));
        assert_eq!(rig.gives(r#"{"type":"index","p":4,"a":1,"b":2}"#), "no_quote", "{only}");
        assert_eq!(rig.gives(r#"{"type":"$last","p":5,"a":1,"b":1}"#), "BTC=5", "{only}");
    }
}

#[test]
fn a_filter_within_a_quote_takes_the_root_for_the_message_too() {
    let mut rig = Rig::new("--quotes $.all.* --symbol key --price @[?@.kind!=$.skip].p");
    let message =
        r#"{"skip":"index","all":{"BTC":[{"kind":"index","p":4}],"ETH":[{"kind":"last","p":6}]}}"#;
    assert_eq!(rig.gives(message), "no_quote ETH=6");
}

#[test]
fn a_later_quote_of_the_same_second_is_sent() {
    let mut rig = Rig::new("");
    for price in [5, 6, 5] {
        assert_eq!(rig.gives(&format!("BTC {price} 1800000000")), format!("BTC={price}"));
        assert_eq!(rig.gives(&format!("BTC {price} 1800000000")), "not_newer");
    }
    rig.hear_with("BTC 6 1800000000", |message| message.may_repeat = true);
    assert_eq!(rig.block(), "not_newer");
}

#[test]
fn a_value_that_json_cannot_hold_loses_no_other_quote() {
    let huge = "9".repeat(400);
    for odd in ["1e999", "-1E+999", &huge, "NaN", "-Infinity", r#""\ud800""#] {
        let mut rig = Rig::new("--quotes $[*] --symbol @[0] --price @[1]");
        let message = format!(r#"[["BTC",5,{odd}],["ID",{odd}],["ETH","6","\" 1e999"]]"#);
        assert_eq!(rig.gives(&message), "bad_price BTC=5 ETH=6", "{odd}");
    }
    let mut rig = Rig::new("--symbol @[0] --price @[1]");
    assert_eq!(rig.gives(r#"["BTC",65,000,NaN]"#), "unreadable");
}

#[test]
fn without_a_time_a_source_that_is_stuck_gives_no_price() {
    let mut rig = Rig::new("--quotes $.all.* --symbol key --price @");
    let mut gives = |seconds, btc: u64, other: u64| {
        rig.now += Duration::from_secs(seconds);
        let message = format!(r#"{{"id":{seconds},"all":{{"BTC":{btc},"OTHER":{other}}}}}"#);
        rig.gives(&message).replace("other_symbol ", "")
    };
    assert_eq!([gives(0, 5, 1), gives(1, 5, 1)], ["BTC=5", "unchanged"]);
    assert_eq!([gives(1, 9, 1), gives(1, 9, 1)], ["BTC=9", "unchanged"]);
    // A market may be quiet while others move, but not for good, as one that was delisted is.
    assert_eq!([gives(1, 9, 2), gives(1, 9, 2), gives(50, 9, 3)], ["BTC=9", "unchanged", "BTC=9"]);
    assert_eq!([gives(10, 9, 4), gives(1, 8, 4)], ["unchanged", "BTC=8"]);
}

#[test]
fn a_line_without_a_time_is_believed_only_as_long_as_a_price_may_stand_still() {
    let mut rig = Rig::new("");
    let mut gives = |seconds, line| {
        rig.now += Duration::from_secs(seconds);
        rig.gives(line)
    };
    assert_eq!([gives(0, "BTC 5"), gives(59, "BTC 5")], ["BTC=5", "BTC=5"]);
    assert_eq!([gives(2, "BTC 5"), gives(1, "BTC 6")], ["unchanged", "BTC=6"]);
}

#[test]
fn a_repeated_line_holds_a_mark_but_confirms_no_jump() {
    let mut rig = Rig::new("");
    let marks = jump_from_5_to_50();
    let mut gives = |lines| {
        rig.hear_with(lines, |_| ());
        rig.ledger.drop_confirming_repeats(&marks);
        rig.block()
    };
    assert_eq!([gives("BTC 5"), gives("BTC 5")], ["BTC=5"; 2]);
    assert_eq!(gives("BTC 50\nBTC 50"), "superseded BTC=50");
    assert_eq!([gives("BTC 50"), gives("BTC 50\nBTC 50")], ["repeated", "superseded repeated"]);
    assert_eq!([gives("BTC 51"), gives("BTC 51 T+0")], ["BTC=51"; 2]);
}

#[test]
fn only_a_price_that_changes_shows_that_a_source_is_alive() {
    for others in [["req-1", "req-2"], ["5.0", "5.00"], ["5", "n/a"], ["NaN", "NaN"]] {
        let mut rig = Rig::new("--quotes $.* --symbol key --price @");
        let said = others.map(|it| rig.gives(&format!(r#"{{"BTC":"5","other":"{it}"}}"#)));
        assert_eq!(said.map(|it| it.contains("BTC=5")), [true, false], "{others:?}");
    }
}

#[test]
fn a_restart_does_not_send_a_stuck_sources_quote_again() {
    let mut rig = Rig::restarted("--quotes $.* --symbol key --price @", Ticks(5));
    assert_eq!(rig.gives(r#"{"BTC":5,"ETH":2}"#), "not_newer ETH=2");
    assert_eq!(rig.gives(r#"{"BTC":5,"ETH":2}"#), "unchanged unchanged");
    assert_eq!(rig.gives(r#"{"BTC":5,"ETH":3}"#), "unchanged ETH=3");
    assert_eq!(rig.gives(r#"{"BTC":6,"ETH":3}"#), "BTC=6 ETH=3");
    assert_eq!(Rig::restarted("", Ticks(5)).gives("BTC 5"), "BTC=5");
}

#[test]
fn a_restarted_feeder_believes_a_servers_price_without_a_time_once_it_has_moved() {
    let restarted = || {
        let mut rig = Rig::restarted("", Ticks(9));
        rig.ledger.ages = Ages { is_relayed: true, is_pipe: false, ..rig.ledger.ages };
        rig
    };
    let mut rig = restarted();
    assert_eq!([rig.gives("BTC 4"), rig.gives("BTC 5")], ["not_newer"; 2], "it may be a replay");
    rig.now += Duration::from_secs(1);
    assert_eq!(rig.gives("BTC 5\nETH 2"), "unchanged ETH=2");
    assert_eq!(rig.gives("BTC 5\nETH 3"), "unchanged ETH=3");
    assert_eq!(rig.gives("BTC 6\nETH 3"), "BTC=6 ETH=3");
    assert_eq!(rig.gives("BTC 6\nETH 4"), "BTC=6 ETH=4");
    assert_eq!(restarted().gives("BTC 5 T+0"), "BTC=5");
}

#[test]
fn a_price_that_moves_within_one_tick_is_not_taken_for_stuck() {
    let mut rig = Rig::new("--quotes $.all.* --symbol key --price @");
    for step in 1..9 {
        rig.now += Duration::from_secs(30);
        assert_eq!(rig.gives(&format!(r#"{{"all":{{"BTC":5.00000{step}}}}}"#)), "BTC=5");
    }
}

#[test]
fn quotes_that_came_before_their_market_was_known_are_judged_like_any_others() {
    for (messages, gives) in [
        (&["NEW 5 T+0\nNEW 7 T+0"][..], "ambiguous ambiguous"),
        (&["NEW 5 T+0", "NEW 7 T-100"], "not_newer NEW=5"),
        (&["NEW 5 T-100", "NEW 7 T+0"], "superseded NEW=7"),
        (&["NEW 5 T+0", "NEW 7 T+9000000"], "bad_time NEW=5"),
    ] {
        for has_missed_reading in [false, true] {
            let mut rig = Rig::new("");
            for message in messages {
                assert!(rig.gives(message).starts_with("other_symbol"));
            }
            if has_missed_reading {
                rig.ledger.hear_strangers();
            }
            rig.ledger.set_markets(vec![market(0, "NEW")]);
            rig.ledger.hear_strangers();
            assert_eq!(rig.block(), gives, "{messages:?}");
            assert!(!rig.ledger.has_strangers());
        }
    }
}

#[test]
fn a_new_markets_early_quotes_are_judged_as_of_their_arrival() {
    for (messages, gives) in [
        (["NEW 7 T+2900", "NEW 5 T+0"], "bad_time NEW=5"),
        (["NEW 5 T+0", "NEW 7 T-1000"], "not_newer NEW=5"),
        (["NEW 5 T-1100", "NEW 7 T-1000"], "superseded too_old"),
    ] {
        let mut rig = Rig::new("");
        messages.iter().for_each(|it| rig.hear_with(it, |_| {}));
        rig.now += Duration::from_millis(1_500);
        rig.ledger.set_time(Millis(NOW + 1_500), 0, rig.now);
        assert_eq!(rig.lists_new(), gives, "{messages:?}");
    }
}

#[test]
fn a_new_markets_copy_is_known_after_a_reconnection_that_began_with_another_symbol() {
    let mut rig = Rig::new("");
    rig.gives("NEW 5");
    rig.hear_with("BTC 9", |it| it.may_repeat = true);
    rig.block();
    assert_eq!(rig.lists_new(), "NEW=5");
    assert_eq!(rig.gives("NEW 5"), "not_newer");
}

#[test]
fn a_crowd_of_other_symbols_loses_no_new_markets_quote_in_silence() {
    let one_symbol = vec!["OTHER 1"; 10_000].join("\n");
    let mut rig = Rig::new("");
    rig.gives("NEW 5");
    (0..14).for_each(|_| rig.hear_with(&one_symbol, |_| {}));
    assert_eq!(rig.lists_new(), "NEW=5");

    let mut rig = Rig::new("");
    rig.gives("NEW 5");
    rig.gives(&Vec::from_iter((0..140_000).map(|n| format!("S{n} 1"))).join("\n"));
    assert!(rig.ledger.has_strangers());
    assert_eq!(rig.lists_new(), "");
    let failure = rig.ledger.outcome().unwrap_err().to_string();
    assert!(failure.starts_with("NEW: its quote may have been dropped"), "{failure}");
    rig.hear_with("NEW 6", |_| {});
    let due = rig.ledger.take_due(rig.now);
    rig.ledger.answered(&due[0], None, rig.now);
    rig.ledger.outcome().unwrap();
}

/// A stream whose rows are `{"s": symbol, "p": price, "t": time}`.
fn timed_stream() -> Rig {
    let mut rig = Rig::new("--symbol @.s --price @.p --time @.t");
    rig.ledger.ages = Ages { is_stream: true, is_pipe: false, ..rig.ledger.ages };
    assert_eq!(rig.gives(r#"{"s":"BTC","p":5,"t":T-900}"#), "BTC=5");
    rig
}

#[test]
fn a_streams_update_without_a_price_keeps_the_last_one_fresh() {
    let mut rig = timed_stream();
    assert_eq!(rig.gives(r#"{"s":"BTC","t":T-500}"#), "BTC=5");
    assert_eq!(rig.gives(r#"{"s":"BTC","t":T-500}"#), "not_newer");
    assert_eq!(rig.gives(r#"{"s":"BTC","t":T-9000}"#), "too_old");
    assert_eq!(rig.gives(r#"{"s":"BTC"}"#), "no_quote");
    assert_eq!(rig.gives(r#"{"s":"ETH","t":T-400}"#), "no_quote");
    assert_eq!(rig.gives(r#"{"s":"BTC","p":6,"t":T-600}"#), "BTC=6", "no update hides a price");
    assert_eq!(rig.gives(r#"{"s":"BTC","t":T-400}"#), "BTC=6");

    rig.hear_with(r#"{"s":"BTC","t":T-300}"#, |message| message.end = End::Length);
    assert_eq!(rig.block(), "no_quote", "a poll gives whole rows");
}

#[test]
fn an_update_keeps_no_price_fresh_that_may_have_changed_unseen() {
    for (between, may_repeat) in [
        ("", true),
        (r#"{"s":"BTC","p":6,"t":T-9000}"#, false),
        (r#"{"s":"BTC","p":6,"t":"soon"}"#, false),
        (r#"{"s":"BTC","p":6}"#, false),
        (r#"{"s":"BTC","p":"","t":T-800}"#, false),
        (r#"{"s":"BTC","p":null,"t":T-800}"#, false),
        (r#"{"s":"BTC","p":6,"#, false),
        (r#"{"p":6,"t":T-800}"#, false),
    ] {
        let mut rig = timed_stream();
        rig.hear_with(between, |message| message.may_repeat = may_repeat);
        rig.block();
        let gives = rig.gives(r#"{"s":"BTC","t":T-500}"#);
        assert!(["no_quote", "bad_price"].contains(&&*gives), "{gives} after {between}");
        assert_eq!(rig.gives(r#"{"s":"BTC","p":7,"t":T-400}"#), "BTC=7");
        assert_eq!(rig.gives(r#"{"s":"BTC","t":T-300}"#), "BTC=7");
    }
}

#[test]
fn an_update_neither_confirms_a_jump_nor_holds_back_the_price_that_starts_one() {
    let mut rig = timed_stream();
    let mut gives = |messages: &[&str]| {
        messages.iter().for_each(|it| rig.hear_with(it, |_| ()));
        rig.ledger.drop_confirming_repeats(&jump_from_5_to_50());
        rig.block()
    };
    let wild = [r#"{"s":"BTC","p":50,"t":T-800}"#, r#"{"s":"BTC","t":T-700}"#];
    assert_eq!(gives(&wild), "superseded BTC=50");
    assert_eq!(gives(&[r#"{"s":"BTC","t":T-600}"#]), "repeated");
    assert_eq!(gives(&[r#"{"s":"BTC","p":50,"t":T-500}"#]), "BTC=50");
}

impl Rig {
    /// A stream of bare prices.
    fn stream() -> Self {
        let mut rig = Self::new("--fixed-symbol BTC --price @");
        rig.ledger.ages.is_stream = true;
        rig
    }

    /// After a pause it connects, and gets a price every two seconds. Gives those that are sent.
    fn connects_slowly(&mut self, pause_ms: u64, prices: &[u32]) -> String {
        self.now += Duration::from_millis(pause_ms);
        self.hear_with("", |message| message.may_repeat = true);
        let sent = prices.iter().filter_map(|price| {
            self.now += Duration::from_secs(2);
            Some(self.gives(&price.to_string()).strip_prefix("BTC=")?.to_owned())
        });
        Vec::from_iter(sent).join(" ")
    }
}

#[test]
fn a_stuck_streams_replay_is_dropped_however_slowly_it_comes() {
    let mut rig = Rig::stream();
    assert_eq!(rig.connects_slowly(0, &[4, 5, 6, 7]), "4 5 6 7");
    for _ in 0..3 {
        assert_eq!(rig.connects_slowly(3_100, &[5, 6, 7]), "");
    }
    assert_eq!(rig.connects_slowly(100, &[5, 6, 7]), "", "it hangs up in place of falling silent");
    assert_eq!(rig.connects_slowly(3_100, &[6, 7, 6, 5]), "6 5", "it has come back to life");
}

#[test]
fn a_replay_that_skips_prices_is_dropped() {
    let mut rig = Rig::stream();
    assert_eq!(rig.connects_slowly(0, &[4, 5, 6, 7, 8, 9]), "4 5 6 7 8 9");
    for replay in [&[4, 6, 8][..], &[5, 9], &[4, 5, 7, 9], &[4, 6, 8]] {
        assert_eq!(rig.connects_slowly(3_100, replay), "");
    }
    assert_eq!(rig.connects_slowly(3_100, &[9, 10, 9]), "10 9");
}

#[test]
fn known_a_replay_with_a_price_that_was_not_heard_lately_is_believed() {
    let mut rig = Rig::stream();
    rig.connects_slowly(0, &Vec::from_iter((1..=200).map(|it| 2 * it)));
    assert_eq!(rig.connects_slowly(3_100, &[2, 6]), "6");
    assert_eq!(rig.connects_slowly(3_100, &[398, 399, 400]), "399 400");
}

#[test]
fn a_live_stream_loses_no_quote_to_a_reconnection() {
    let mut rig = Rig::stream();
    assert_eq!(rig.connects_slowly(0, &[5, 6, 7, 5, 6]), "5 6 7 5 6");
    assert_eq!(rig.connects_slowly(500, &[7, 5, 7]), "7 5 7");
    assert_eq!(rig.connects_slowly(500, &[5, 6]), "5 6");
    assert_eq!(
        rig.connects_slowly(500, &[5, 6]),
        "",
        "it has shown nothing new for two connections"
    );
}

#[test]
fn a_steady_market_outlasts_reconnections_to_a_stream_on_which_another_moves() {
    let mut rig = Rig::new("--quotes $.* --symbol key --price @");
    rig.ledger.ages.is_stream = true;
    for price in 5..9 {
        rig.hear_with("", |message| message.may_repeat = true);
        rig.gives(&format!(r#"{{"BTC":{price},"ETH":2}}"#));
        rig.now += Duration::from_secs(4);
        assert_eq!(rig.gives(r#"{"BTC":4,"ETH":2}"#), "BTC=4 ETH=2");
        rig.now += Duration::from_secs(4);
    }
}

fn jump_from_5_to_50() -> [MarkInfo; 1] {
    let (market, mark_time, low, high, votes) = Default::default();
    let (trust, mark, jump) = (kestrel_types::Trust::Jumping, Ticks(5), Some(Ticks(50)));
    [MarkInfo { market, trust, mark, mark_time, low, high, jump, votes }]
}
