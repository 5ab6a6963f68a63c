//! Each check must fail on the fault that it is meant to catch, and on nothing in a clean history.

mod story;

use clap::Parser;
use kestrel_check::*;
use kestrel_types::*;
use story::*;

impl Story {
    fn find(&self, name: &str) -> usize {
        self.0.iter().position(|(known, ..)| *known == name).expect(name)
    }

    fn lose(&mut self, name: &str) {
        self.0.remove(self.find(name));
    }

    fn repeat(&mut self, name: &str) {
        let at = self.find(name);
        self.0.insert(at, self.0[at].clone());
    }

    fn record(&mut self, name: &str) -> &mut Record {
        let at = self.find(name);
        &mut self.0[at].2
    }

    fn update(&mut self, name: &str) -> (&mut BlockHead, &mut Update) {
        match self.record(name) {
            Record::Update { block, update } | Record::FirstAnswer { block, update } => {
                (block, update)
            }
            other => panic!("{other:?}"),
        }
    }

    fn event(&mut self, name: &str) -> &mut Event {
        self.update(name).1.events.last_mut().unwrap()
    }

    fn fill(&mut self, name: &str) -> &mut Fill {
        let Event::Filled(fill) = self.event(name) else { panic!("{name}") };
        fill
    }

    fn receipt(&mut self, name: &str) -> &mut Receipt {
        let Event::Receipt(receipt) = self.event(name) else { panic!("{name}") };
        receipt
    }

    fn account(&mut self, name: &str) -> &mut AccountInfo {
        let Record::ClosingAccount { info, .. } = self.record(name) else { panic!("{name}") };
        info
    }

    fn orders(&mut self) -> &mut Vec<OrderInfo> {
        let Record::Orders { orders, .. } = self.record("orders") else { panic!() };
        orders
    }

    /// The verdict of one checker, and that of three whose summaries cross a wire after every
    /// record and follow no order exactly.
    fn verdicts(&self) -> [Verdict; 2] {
        let mut lone = Checker::default();
        let mut split = [0; 3].map(Checker::with_exact_orders_max);
        let mut all = Summary::default();
        for (_, at, record) in &self.0 {
            lone.observe(*at, record.clone());
            let checker = &mut split[account_of(record).0 as usize % 3];
            checker.observe(*at, record.clone());
            all.merge(codec::decode(&codec::encode(&checker.take_summary())).unwrap());
        }
        split.into_iter().for_each(|checker| all.merge(checker.into_summary()));
        [lone.finish(), all.finish()]
    }
}

fn account_of(record: &Record) -> AccountId {
    match record {
        Record::Sent(request) => request.account,
        Record::Update { update, .. } | Record::FirstAnswer { update, .. } => update.head.account,
        Record::ClosingAccount { info, .. } => info.id,
        Record::Refused { account, .. }
        | Record::StreamEnd { account, .. }
        | Record::Orders { account, .. } => *account,
        _ => AccountId::VENUE,
    }
}

#[test]
fn a_faultless_history_passes_and_exercises_every_check() {
    let expected = Coverage {
        socket_answers_compared: 0,
        socket_rows_compared: 0,
        acknowledged: 4,
        refused: 1,
        resent: 1,
        in_doubt: 0,
        first_answers_compared: 1,
        stream_items: 12,
        trades: 2,
        trades_seen_from_both_sides: 2,
        calls_settled: 2,
        calls_reverted: 1,
        accounts_compared: 2,
        order_lists_compared: 1,
        accounts_added_up: 3,
        hashes_compared: 1,
        outages: 1,
        updates_replayed: 0,
        readings_replayed: 0,
        times_compared: 0,
    };
    for verdict in Story::faultless().verdicts() {
        assert_eq!((verdict.violations, verdict.coverage), (vec![], expected.clone()));
    }
}

macro_rules! planted {
    ($($name:ident breaks $rule:ident: |$story:ident| $plant:expr;)*) => {$(
        #[test]
        fn $name() {
            let mut $story = Story::faultless();
            $plant;
            for verdict in $story.verdicts() {
                assert!(verdict.broke(Rule::$rule), "{:#?}", verdict.violations);
            }
        }
    )*};
}

planted! {
    a_lost_order breaks Durable: |s| { s.orders().pop(); s.account("maker").open_orders = 1 };
    a_swapped_order breaks Durable: |s| s.orders()[1].order.client_id.0 = 9;
    a_fill_missing_from_the_position breaks Durable: |s| s.account("taker").positions[0].lots.0 = 0;
    a_fill_applied_twice breaks Durable: |s| s.fill("sold to call").position.0 = -9;
    a_trade_of_an_earlier_block_told_again breaks Durable: |s| s.fill("sold to call").trade.0 = 1;
    a_stream_that_ends_early breaks Durable: |s| s.lose("receipt 2");
    a_gap_in_an_account breaks StreamOrder: |s| s.lose("sold");
    a_repeat_in_an_account breaks StreamOrder: |s| s.repeat("sold");
    a_gap_in_the_trades breaks StreamOrder: |s| s.lose("trade 1");
    an_earlier_block breaks StreamOrder: |s| *s.update("queued 2").0 = fast(2);
    time_that_goes_back breaks StreamOrder: |s| s.update("quoted").0.time = Millis(1);
    a_refused_request_that_runs breaks Refusal: |s| s.update("queued 1").1.head.answer =
        Some(Answer { id: id(2), ordinal: 0 });
    a_refusal_of_what_ran breaks Refusal: |s| *s.record("refused") =
        Record::Refused { account: TAKER, id: id(1) };
    a_resend_that_runs_again breaks AtMostOnce: |s| s.update("queued 1").1.head.answer =
        Some(Answer { id: id(1), ordinal: 0 });
    a_resend_with_another_result breaks AtMostOnce: |s| s.fill("first answer").fee = Atoms(2);
    an_operation_without_a_result breaks AtMostOnce: |s| s.update("quoted").1.events.pop();
    a_result_of_another_operation breaks AtMostOnce: |s| *s.event("queued 1") = Event::Done;
    sides_that_differ breaks Agreement: |s| s.fill("taken").price = Ticks(99);
    two_sellers breaks Agreement: |s| s.fill("taken").side = Side::Sell;
    two_requests_in_one_place breaks Agreement: |s| s.update("queued 2").1.head.answer =
        Some(Answer { id: id(2), ordinal: 0 });
    two_versions_of_a_block breaks Agreement: |s| s.update("queued 2").0.count = 3;
    replicas_that_diverge breaks Hash: |s| *s.record("hash 2") =
        Record::Hash { node: NodeId(2), boundary: Boundary(2), hash: StateHash(6) };
    calls_numbered_out_of_log_order breaks CallOrder: |s| *s.update("queued 1").0 = fast(8);
    a_call_that_is_overtaken breaks CallOrder: |s| {
        *s.update("receipt 1").0 = slow(30);
        let receipt = s.receipt("receipt 1");
        (receipt.read, receipt.settled) = (Boundary(2), Boundary(3));
    };
    a_call_that_is_skipped breaks CallOrder: |s| s.lose("receipt 1");
    a_call_that_settles_twice breaks CallOrder: |s| s.receipt("receipt 2").call = CallId(1);
    a_read_of_another_boundary breaks CallOrder: |s| s.receipt("receipt 1").read = Boundary(2);
    a_call_that_settles_too_soon breaks CallOrder: |s| *s.update("queued 2").0 = fast(11);
    a_revert_that_keeps_its_fills breaks Atomic: |s| s.receipt("receipt 1").outcome =
        Err(Revert::OutOfGas);
    a_revert_that_leaves_the_maker_filled breaks Atomic: |s| {
        let receipt = s.receipt("receipt 1");
        (receipt.outcome, receipt.fills) = (Err(Revert::OutOfGas), vec![]);
    };
    money_from_nowhere breaks Conservation: |s| s.account("program").collateral.0 += 1;
    money_moved_in_silence breaks Conservation: |s| {
        s.account("maker").collateral.0 += 1;
        s.account("taker").collateral.0 -= 1;
    };
    a_position_without_a_counterparty breaks Conservation: |s|
        s.account("program").positions[0].lots.0 = 2;
    an_acknowledgement_in_an_outage breaks Majority: |s| *s.record("outage") =
        Record::NoMajority { from: Millis(400), until: Millis(800) };
}

/// The taker's call comes first in its block and follows an order, but the maker's gets the lower number.
#[test]
fn a_call_may_fall_behind_only_under_rules_4_and_while_a_market_holds_takers() {
    let told = |seq, event| {
        let head = UpdateHead { account: AccountId::VENUE, seq: UpdateSeq(seq), answer: None };
        Record::Update { block: fast(1), update: Update { head, events: vec![event].into() } }
    };
    let (market, cases) = (MarketId(0), [None, Some(true), Some(false)]);
    for (rules, holds) in Rules::supported().flat_map(|rules| cases.map(|it| (rules, it))) {
        let mut story = Story::faultless();
        for (name, call) in [("queued 1", 2), ("queued 2", 1)] {
            *story.event(name) = Event::Queued { call: CallId(call), ahead: 0 };
        }
        (story.receipt("receipt 1").call, story.receipt("receipt 2").call) = (CallId(2), CallId(1));
        let Record::Sent(request) = story.record("call 1") else { panic!() };
        let name = OrderRef::Id(ClientOrderId(9));
        request.ops.insert(0, Op::Replace { order: name.clone(), price: Ticks(1), lots: Lots(1) });
        story.update("queued 1").1.events.insert(0, Event::Gone(name));

        let mut more = vec![Record::Rules { since: Boundary(0), rules }];
        if let Some(holds) = holds {
            let switch = Event::Administered(Admin::HoldTakers { market, holds }.into());
            more.extend([told(1, Event::MarketListed(market)), told(2, switch)]);
        }
        story.0.extend(more.into_iter().map(|record| ("", Millis(0), record)));
        let is_allowed = rules == Rules(4) && holds != Some(false);
        for Verdict { violations, .. } in story.verdicts() {
            let broken = Vec::from_iter(violations.iter().map(|it| it.rule));
            let due = Vec::from_iter((!is_allowed).then_some(Rule::CallOrder));
            assert_eq!(broken, due, "rules {rules}, holds {holds:?}: {violations:?}");
        }
    }
}

#[test]
fn a_cancel_passes_an_earlier_request_of_its_session_only_under_rules_4() {
    for rules in Rules::supported() {
        let mut story = Story::faultless();
        let (account, ops) = (TAKER, vec![Op::CancelAll { market: None }].into());
        let cancel = Record::Sent(Request { account, id: id(4), expires: None, ops });
        let answer = Some(Answer { id: id(4), ordinal: 2 });
        let head = UpdateHead { account, seq: UpdateSeq(3), answer };
        let update = Update { head, events: vec![Event::Done].into() };
        let passing = [cancel, Record::Update { block: fast(7), update }];
        let at = story.find("queued 1");
        story.0.splice(at..at, passing.map(|record| ("passes", Millis(700), record)));
        story.0.push(("", Millis(0), Record::Rules { since: Boundary(0), rules }));
        ["queued 1", "receipt 1"].into_iter().for_each(|it| story.update(it).1.head.seq.0 += 1);
        for verdict in story.verdicts() {
            assert_eq!(verdict.broke(Rule::AtMostOnce), rules != Rules(4), "{rules}: {verdict:?}");
        }
    }
}

#[test]
fn the_trades_of_an_answer_rise_unless_a_smaller_order_kept_its_turn_under_rules_6() {
    // A request bids for 4 and for 1, and then replaces the first bid, whose two fills are told last.
    let is_caught = |rules, (price, lots), trades: [u64; 3]| {
        let bids = [order(1, Side::Buy, 100, 4), order(2, Side::Buy, 100, 1)];
        let Order { client_id, market, .. } = bids[0];
        let (price, lots, order_id) = (Ticks(price), Lots(lots), OrderId(3));
        let replace = Op::Replace { order: OrderRef::Id(client_id), price, lots };
        let ops = bids.map(Op::place).into_iter().chain([replace]).collect();
        let bought = |nth: usize, id, left| {
            let fill = fill(trades[nth], Side::Buy, 1, left, nth as i64 + 1);
            Event::Filled(Fill { client_id: Some(ClientOrderId(id)), ..fill }.into())
        };
        let mut events = Vec::from(bids.map(placed));
        events.extend([
            bought(0, 2, 0),
            Event::Replaced { client_id, market, order_id, price, lots },
        ]);
        events.extend([bought(1, 1, lots.0 - 1), bought(2, 1, lots.0 - 2)]);
        let mut story = Story::default();
        story.add("", 0, Record::Rules { since: Boundary(0), rules });
        story.add("", 100, Record::Sent(Request { account: TAKER, id: id(1), expires: None, ops }));
        story.add("", 200, update(fast(2), (TAKER, 1), Some((1, 0)), events));
        story.verdicts()[0].broke(Rule::Durable)
    };
    let (smaller, larger, dearer) = ((100, 3), (100, 5), (101, 3));
    assert!(!is_caught(Rules(6), smaller, [3, 1, 2]));
    assert!(!is_caught(Rules(5), larger, [1, 2, 3]));
    assert!(is_caught(Rules(5), smaller, [3, 1, 2]));
    assert!(is_caught(Rules(6), larger, [3, 1, 2]));
    assert!(is_caught(Rules(6), dearer, [3, 1, 2]));
    assert!(is_caught(Rules(6), smaller, [3, 2, 1]));
}

#[test]
fn only_before_rules_7_may_an_answer_have_trades_that_came_before_a_held_orders() {
    // The first order is held. The market then stops holding, so the second trades at once.
    let mut story = Story::default();
    for (seq, trades, held) in [(1, &[3][..], 0), (2, &[1, 2], 1)] {
        let bid = order(seq, Side::Buy, 100, trades.len() as u64);
        let fills = trades.iter().zip(1..).map(|(&trade, nth)| {
            let fill = fill(trade, Side::Buy, 1, bid.lots.0 - nth, held + nth as i64);
            Event::Filled(Fill { client_id: Some(bid.client_id), ..fill }.into())
        });
        let (ops, events) = ([Op::place(bid)].into(), [placed(bid)].into_iter().chain(fills));
        story.add(
            "",
            100,
            Record::Sent(Request { account: TAKER, id: id(seq), expires: None, ops }),
        );
        let answer = Some((seq, seq as u32 - 1));
        story.add("", 200, update(fast(2), (TAKER, seq), answer, events.collect()));
    }
    assert!(story.verdicts()[0].broke(Rule::Durable));
    story.add("", 0, Record::Rules { since: Boundary(0), rules: Rules(6) });
    assert!(!story.verdicts()[0].broke(Rule::Durable));
}

#[test]
fn held_orders_trade_and_are_told_in_turn() {
    let is_sound = |turns: &[(u64, u64)]| {
        let (mut story, bid) = (Story::default(), |seq| order(seq, Side::Buy, 100, 1));
        for seq in 1..=2 {
            let ops = [Op::place(bid(seq))].into();
            story.add(
                "",
                100,
                Record::Sent(Request { account: TAKER, id: id(seq), expires: None, ops }),
            );
            let events = vec![placed(bid(seq)), Event::Held { orders: 1 }];
            story.add("", 200, update(fast(2), (TAKER, seq), Some((seq, seq as u32 - 1)), events));
        }
        for (&(seq, trade), nth) in turns.iter().zip(1..) {
            let answer = Answer { id: id(seq), ordinal: seq as u32 - 1 };
            let turn =
                Turn { answer, place: 0, order_id: OrderId(9), rejected: None, remainder: None };
            let fill =
                Fill { client_id: Some(bid(seq).client_id), ..fill(trade, Side::Buy, 1, 0, nth) };
            let events = vec![Event::Turn(turn.into()), Event::Filled(fill.into())];
            story.add("", 200, update(fast(2), (TAKER, 2 + nth as u64), None, events));
        }
        let next = 3 + turns.len() as u64;
        story.add("", 300, update(fast(3), (TAKER, next), None, vec![Event::Done]));
        !story.verdicts()[0].broke(Rule::Durable)
    };
    assert!(is_sound(&[(1, 1), (2, 2)]));
    assert!(!is_sound(&[(1, 2), (2, 1)]), "the later trade is told first");
    assert!(!is_sound(&[(2, 1), (1, 2)]), "the later order trades first");
    assert!(!is_sound(&[(1, 1)]), "a turn is missing");
}

#[test]
fn an_order_of_the_wrong_size_is_caught_while_orders_are_followed_exactly() {
    let mut story = Story::faultless();
    story.orders()[0].order.lots.0 += 1;
    assert!(story.verdicts()[0].broke(Rule::Durable));
}

#[test]
fn a_venue_whose_time_is_ahead_or_behind_is_caught_once_the_clocks_are_vouched_for() {
    for (observers_ahead_ms, broken) in [(0, false), (5_000, true), (-5_000, true)] {
        let mut story = Story::faultless();
        story.lose("outage");
        for (_, at, _) in &mut story.0 {
            at.0 = at.0.saturating_add_signed(observers_ahead_ms);
        }
        assert!(story.verdicts().iter().all(|verdict| verdict.violations.is_empty()));
        story.0.push(("clocks", Millis(0), Record::RightClocks { within_ms: 100 }));
        for verdict in story.verdicts() {
            assert_eq!(verdict.broke(Rule::Time), broken, "{verdict:?}");
            assert!(verdict.coverage.times_compared >= 4);
        }
    }
}

#[test]
fn outages_and_right_clocks_can_be_named_on_the_command_line() {
    #[derive(Parser)]
    struct Line {
        #[command(flatten)]
        args: CheckArgs,
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut writer = HistoryWriter::append_to(file.path()).unwrap();
    Story::faultless().0.iter().for_each(|(_, at, it)| writer.write(*at, it).unwrap());
    writer.flush().unwrap();
    let passes = |flag| {
        let line = Line::try_parse_from(["check", file.path().to_str().unwrap(), flag]);
        line.map(|line| run(line.args).is_ok()).ok()
    };
    assert_eq!(passes("--outage=80000-90000"), Some(true));
    assert_eq!(passes("--outage=400-800"), Some(false));
    assert_eq!(passes("--outage=800-400"), None);
    assert_eq!(passes("--clocks-within=100"), Some(true));
}

#[test]
fn a_file_gives_back_what_two_writers_wrote_and_damage_is_named() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("history");
    let records: Vec<_> = Story::faultless().0.into_iter().map(|(_, at, r)| (at, r)).collect();
    for half in records.chunks(records.len().div_ceil(2)) {
        let mut writer = HistoryWriter::append_to(&path).unwrap();
        half.iter().for_each(|(at, record)| writer.write(*at, record).unwrap());
        writer.flush().unwrap();
    }
    let mut read = Vec::new();
    read_history(&path, |at, record| read.push((at, record))).unwrap();
    assert_eq!(read, records);

    let bytes = std::fs::read(&path).unwrap();
    let error = |bytes: &[u8]| {
        std::fs::write(&path, bytes).unwrap();
        read_history(&path, |_, _| {}).unwrap_err()
    };
    let flipped = |at: usize| {
        let mut bytes = bytes.clone();
        bytes[at] ^= 4;
        bytes
    };
    assert!(matches!(error(&bytes[..bytes.len() - 1]), HistoryError::Damaged(1..)));
    assert!(matches!(error(&flipped(40)), HistoryError::Damaged(0)));
    assert!(matches!(error(&flipped(4)), HistoryError::Version(5)));
    assert!(matches!(error(b""), HistoryError::NotAHistory));
    assert!(matches!(error(b"seed = 1"), HistoryError::NotAHistory));
}

/// The program's account is the fund's, and is not read like the others.
#[test]
fn the_funds_account_counts_once() {
    for (error, is_right) in [(0, true), (1, false), (-99, false)] {
        let mut story = Story::faultless();
        let Record::ClosingAccount { info, .. } = story.record("program").clone() else { panic!() };
        let AccountInfo { id, collateral, positions, .. } = info;
        let fund = FundInfo { account: Some(id), positions, ..FundInfo::default() };
        *story.record("program") = Record::ClosingFund(fund);
        let Record::ClosingVenue(venue) = story.record("venue") else { panic!() };
        venue.insurance = collateral + Atoms(error);
        assert_eq!(story.verdicts().map(|it| it.broke(Rule::Conservation)), [!is_right; 2]);
    }
}

#[test]
fn an_upgrades_receipt_goes_to_its_owner_and_not_to_another_who_announced_one() {
    let changed =
        |by, change| Event::ProgramChanged(ProgramChanged { program: PROGRAM, by, change }.into());
    for owner in [MAKER, TAKER] {
        let mut story = Story::faultless();
        let (&mut block, update) = story.update("queued 2");
        let receiver = update.head.account;
        *story.event("queued 2") = changed(receiver, ProgramChange::Announced(<_>::default()));
        let head = UpdateHead { account: AccountId::VENUE, seq: UpdateSeq(1), answer: None };
        let events = [changed(owner, ProgramChange::Queued(CallId(2)))].into();
        story.0.push(("", Millis(0), Record::Update { block, update: Update { head, events } }));
        for verdict in story.verdicts() {
            assert_eq!(verdict.broke(Rule::CallOrder), owner != receiver);
        }
    }
}

#[test]
fn a_trade_outside_every_receipt_needs_rules_6_a_committed_call_and_a_grant_that_allows_it() {
    let breaks_atomicity = |plant: fn(&mut Story, &mut LastingGrant)| {
        let mut s = Story::faultless();
        let (taker, fill) = s.receipt("receipt 1").fills.remove(0);
        s.receipt("receipt 1").program = Some(AccountId(99));
        let markets = vec![GrantedLots { market: fill.market, buy: fill.lots, sell: Lots(9) }];
        let mut grant = LastingGrant { until: slow(20).time, markets, ..LastingGrant::default() };
        plant(&mut s, &mut grant);
        let change = ProgramChange::Granted(Some(grant));
        let granted = ProgramChanged { program: AccountId(99), by: taker, change };
        let granted = vec![Event::ProgramChanged(granted.into())];
        s.add("granted", 3_000, update(fast(7), (taker, 1), None, granted));
        s.add("took", 3_000, update(slow(20), (taker, 2), None, vec![Event::Filled(fill.into())]));
        s.verdicts().map(|it| format!("{:?}", it.violations).contains("no committed call made"))
    };
    assert_eq!(breaks_atomicity(|_, _| {}), [false; 2]);
    let faults: [fn(&mut Story, &mut LastingGrant); 6] = [
        |s, _| s.receipt("receipt 1").outcome = Err(Revert::OutOfGas),
        |s, _| s.receipt("receipt 1").program = Some(AccountId(98)),
        |s, _| s.add("rules", 0, Record::Rules { since: Boundary(0), rules: Rules(5) }),
        |_, grant| grant.until.0 -= 1,
        |_, grant| grant.markets[0].buy.0 -= 1,
        |_, grant| grant.markets[0].market.0 += 1,
    ];
    assert_eq!(faults.map(breaks_atomicity), [[true; 2]; 6]);
}

#[test]
fn a_proposals_end_moves_only_back_under_rules_6_and_with_wrong_clocks() {
    let is_flagged = |(end, rules, has_wrong_clocks): (u64, u32, bool)| {
        let mut s = Story::default();
        s.add("rules", 0, Record::Rules { since: Boundary(0), rules: Rules(rules) });
        s.0.extend(has_wrong_clocks.then_some(("clocks", Millis(0), Record::WrongClocks)));
        for (seq, expires) in [(1, Millis(9_000)), (2, Millis(end))] {
            let (key, op) = (KeyId(0), Op::RevokeKey(KeyId(1)));
            let events =
                vec![Event::Proposed(Proposal { id: ProposalId(1), key, op, expires }.into())];
            s.add(
                "proposed",
                900,
                update(fast(seq), (AccountId::VENUE, seq), Some((seq, 0)), events),
            );
        }
        let [verdict, _] = s.verdicts();
        verdict.violations.iter().any(|it| it.rule == Rule::AtMostOnce)
    };
    let cases = [
        (9_000, 5, false),
        (8_000, 6, true),
        (8_000, 5, true),
        (8_000, 6, false),
        (9_001, 6, true),
    ];
    assert_eq!(cases.map(is_flagged), [false, false, true, true, true]);
}
