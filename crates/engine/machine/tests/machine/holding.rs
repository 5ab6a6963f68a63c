//! Orders that are held to the close: `docs/traders/rules.md`.

use crate::venue::*;
use kestrel_examples::probe;
use kestrel_machine::Machine;
use kestrel_types::*;
use rand::prelude::*;

/// Alice offers 10 at 1,001, in a market that holds takers.
fn with_offer(rules: Rules) -> Venue {
    let mut venue = Venue::under(rules, 3);
    venue.send(AccountId::VENUE, [admin(Admin::HoldTakers { market: MARKET, holds: true })]);
    venue.send(ALICE, [limit(1, Side::Sell, 1_001, 10)]);
    venue.close();
    venue
}

fn venue() -> Venue {
    with_offer(Rules::NEWEST)
}

fn cancel(id: u64) -> Op {
    Op::cancel(ClientOrderId(id))
}

fn replace(id: u64, price: u32, lots: u64) -> Op {
    Op::Replace { order: OrderRef::Id(ClientOrderId(id)), price: Ticks(price), lots: Lots(lots) }
}

fn reducing(op: Op) -> Op {
    let Op::Place { order, .. } = op else { unreachable!() };
    Op::place(Order { reduce_only: true, ..order })
}

fn log(venue: &mut Venue, account: AccountId, ops: &[Op]) {
    let request = venue.request(account, KeyId(0), ops.iter().cloned());
    venue.run(&request);
}

/// Logs requests in one block, and gives Bob's updates in short words.
fn told_bob(venue: &mut Venue, requests: &[(AccountId, &[Op])]) -> Vec<String> {
    let seen = venue.feed.updates.len();
    requests.iter().for_each(|(account, ops)| log(venue, *account, ops));
    venue.close();
    told_bob_since(venue, seen)
}

/// With whole answers, as their sender gets them.
fn told_bob_since(venue: &Venue, seen: usize) -> Vec<String> {
    in_words(with_whole_answers(bobs_stream(venue, seen)))
}

fn bobs_stream(venue: &Venue, seen: usize) -> impl Iterator<Item = Update> {
    venue.feed.updates[seen..].iter().map(|it| it.1.clone()).filter(|it| it.head.account == BOB)
}

/// As [`told_bob`], but as the stream has them.
fn streamed_to_bob(venue: &mut Venue, requests: &[(AccountId, &[Op])]) -> Vec<String> {
    let seen = venue.feed.updates.len();
    told_bob(venue, requests);
    in_words(bobs_stream(venue, seen))
}

fn in_words(updates: impl IntoIterator<Item = Update>) -> Vec<String> {
    let word = |event: &Event| match event {
        Event::Filled(fill) => format!("{:?} {} to {}", fill.side, fill.lots, fill.position),
        Event::Removed { reason, .. } => format!("Removed {reason:?}"),
        Event::Rejected { reason, .. } => format!("{reason:?}"),
        other => format!("{other:?}").split([' ', '(']).next().unwrap().to_owned(),
    };
    updates.into_iter().map(|it| Vec::from_iter(it.events.iter().map(word)).join(", ")).collect()
}

#[test]
fn joining_reads_only_the_fills_that_an_answer_may_pass() {
    let mut venue = with_offer(Rules(6));
    let spec = MarketSpec {
        name: "OTHER".into(),
        tick_value: 1_000,
        lot_decimals: 0,
        terms: <_>::default(),
    };
    venue.send(AccountId::VENUE, [admin(Admin::ListMarket { spec, mark: Ticks(1_000) })]);
    let [elsewhere, here] = [MarketId(1), MARKET].map(|market| {
        let Op::Place { order, .. } = immediate(Side::Buy, 990, 1) else { unreachable!() };
        log(&mut venue, ALICE, &[Op::place(Order { market, ..order })]);
        (0..5).for_each(|_| log(&mut venue, BOB, &[immediate(Side::Buy, 1_001, 1)]));
        assert_eq!(venue.machine.held_ops(), 6);
        venue.close();
        venue.machine.fills_read_in_joining()
    });
    assert_eq!((venue.feed.trades.len(), elsewhere, here), (10, 0, 2 * 5));
}

#[test]
fn only_takers_are_held_however_many_quotes_go_with_them_or_after_them() {
    let held = [Rules(4), Rules::NEWEST].map(|rules| {
        let mut venue = with_offer(rules);
        for batch in 0..10 {
            let quotes = (0..99).map(|at| limit(100 * batch + at, Side::Buy, 900, 1));
            let taker = (batch % 5 == 0).then(|| immediate(Side::Buy, 1_001, 1));
            log(&mut venue, BOB, &Vec::from_iter(quotes.chain(taker)));
        }
        let held = venue.machine.held_ops();
        assert_eq!((venue.account(BOB).open_orders, venue.feed.trades.len()), (990, 2));
        held
    });
    assert_eq!(held, [992, 2]);
}

#[test]
fn an_answer_has_its_fills_and_keeps_its_place_before_later_ones() {
    let batch = [immediate(Side::Buy, 1_001, 4), limit(7, Side::Buy, 900, 1)];
    let later = [cancel(7), immediate(Side::Buy, 1_001, 8)];
    let told = told_bob(&mut venue(), &[(BOB, &batch), (BOB, &later)]);
    let expected =
        ["Placed, Buy 4 to 4, Placed", "Cancelled, Placed, Buy 6 to 10, Removed Unfilled"];
    assert_eq!(told, expected);
}

#[test]
fn under_rules_6_positions_follow_the_order_of_the_updates() {
    let mut venue = with_offer(Rules(6));
    venue.send(BOB, [limit(1, Side::Buy, 999, 3)]);
    venue.send(ALICE, [limit(2, Side::Buy, 998, 1)]);
    let sales = [3, 1].map(|lots| [immediate(Side::Sell, 998, lots)]);
    let told = told_bob(&mut venue, &[(CAROL, &sales[0]), (BOB, &sales[1])]);
    assert_eq!(told, ["Placed, Sell 1 to -1", "Buy 3 to 2"]);
}

#[test]
fn a_held_orders_fill_is_told_after_an_earlier_one_of_its_block() {
    let (bid, purchase) = (limit(1, Side::Buy, 999, 3), immediate(Side::Buy, 1_001, 1));
    let sale = [immediate(Side::Sell, 999, 3)];
    let both = [purchase.clone(), bid.clone()];
    let [bid, purchase] = [[bid], [purchase]];
    let last = ["Buy 3 to 3", "Turn, Placed, Buy 1 to 4"];
    // The bid comes before the purchase, after it, and with it.
    for (requests, answers) in [
        (&[(BOB, &bid[..]), (CAROL, &sale), (BOB, &purchase)][..], &["Placed", "Done, Held"][..]),
        (&[(CAROL, &sale), (BOB, &purchase), (BOB, &bid)], &["Done, Held", "Placed"]),
        (&[(CAROL, &sale), (BOB, &both)], &["Done, Placed, Held"]),
    ] {
        assert_eq!(streamed_to_bob(&mut venue(), requests), [answers, &last].concat());
    }
}

#[test]
fn an_order_that_is_rejected_at_its_turn_leaves_the_stream_and_is_rejected_in_the_answer() {
    let ops = [
        reducing(limit(1, Side::Sell, 1_100, 1)),
        order(2, Side::Buy, 1_001, 11, TimeInForce::FillOrKill),
    ];
    let streamed = [
        "Placed, Done, Held",
        "Turn, Removed Rejected(WouldIncrease)",
        "Turn, CannotFill, Declined",
    ];
    assert_eq!(streamed_to_bob(&mut venue(), &[(BOB, &ops)]), streamed);
    let answer = ["WouldIncrease, Declined, CannotFill, Declined"];
    assert_eq!(told_bob(&mut venue(), &[(BOB, &ops)]), answer);
}

#[test]
fn an_immediate_order_is_rejected_if_a_later_one_rests_under_its_id() {
    let taker = order(7, Side::Buy, 1_001, 1, TimeInForce::ImmediateOrCancel);
    let ops = [taker.clone(), limit(7, Side::Buy, 900, 1)];
    assert_eq!(told_bob(&mut venue(), &[(BOB, &ops)]), ["DuplicateClientId, Declined, Placed"]);
    let twice = ["Placed, Buy 1 to 1, Placed, Buy 1 to 2"];
    assert_eq!(told_bob(&mut venue(), &[(BOB, &[taker.clone(), taker])]), twice);
}

#[test]
fn an_immediate_order_is_rejected_if_a_later_one_rests_under_its_tag() {
    let tagged = |op, tag| {
        let Op::Place { order, .. } = op else { unreachable!() };
        let extras = OrderExtras { tag: Some(OrderTag(tag)), trigger: None };
        Op::Place { order, extras: Some(extras.into()) }
    };
    let taker = tagged(immediate(Side::Buy, 1_001, 1), 5);
    for (tag, told) in
        [(5, "DuplicateClientId, Declined, Placed"), (6, "Placed, Buy 1 to 1, Placed")]
    {
        let ops = [taker.clone(), tagged(limit(7, Side::Buy, 900, 1), tag)];
        assert_eq!(told_bob(&mut venue(), &[(BOB, &ops)]), [told]);
    }
}

#[test]
fn no_held_order_trades_after_its_expiry() {
    let rejected = "Expired, Declined";
    let shrunk = [limit(2, Side::Buy, 1_001, 2), replace(2, 1_001, 1)];
    for workers in [kestrel_machine::Workers::INLINE, kestrel_machine::Workers::shuffled(1)] {
        for (ops, late) in [
            (&[immediate(Side::Buy, 1_001, 1)][..], rejected),
            (&[limit(2, Side::Buy, 1_001, 1)], rejected),
            (&[replace(1, 1_001, 1)], "Replaced, Removed Unfilled"),
            (&shrunk, "Expired, Declined, Replaced"),
        ] {
            let [in_time, too_late] = [BLOCK_MS, BLOCK_MS - 1].map(|life| {
                let mut venue = venue();
                venue.send(BOB, [limit(1, Side::Buy, 900, 1)]);
                venue.machine.set_workers(workers.clone());
                let expires = Some(venue.machine.head().time + Millis(life));
                let request = Request { expires, ..venue.request(BOB, KeyId(0), ops.to_vec()) };
                let seen = venue.feed.updates.len();
                venue.run(&request);
                venue.close();
                (told_bob_since(&venue, seen).concat(), venue.feed.trades.len())
            });
            assert_eq!((in_time.1, too_late), (1, (late.into(), 0)));
        }
    }
}

#[test]
fn known_a_request_behind_a_held_order_runs_before_that_trades() {
    let mut venue = venue();
    told_bob(&mut venue, &[(BOB, &[immediate(Side::Buy, 1_001, 10)])]);
    venue.send(CAROL, [limit(1, Side::Buy, 1_000, 10)]);
    let freed = [Op::Withdraw((venue.account(BOB).withdrawable + Atoms(10_000)).into())];
    let told = told_bob(&mut venue, &[(BOB, &[immediate(Side::Sell, 1_000, 10)]), (BOB, &freed)]);
    assert_eq!(told, ["Placed, Sell 10 to 0", "MarginShort"]);
    assert_eq!(rejection(&venue.send(BOB, freed)), None);
}

#[test]
fn a_later_order_that_a_taker_removes_is_placed_before_it_goes() {
    let (taker, own) = ([immediate(Side::Buy, 1_001, 1)], [limit(7, Side::Sell, 1_000, 1)]);
    let told = streamed_to_bob(&mut venue(), &[(BOB, &taker), (BOB, &own)]);
    assert_eq!(told, ["Done, Held", "Placed", "Turn, Placed, Removed SelfTrade, Buy 1 to 1"]);
    let told = told_bob(&mut venue(), &[(BOB, &own), (BOB, &taker)]);
    assert_eq!(told, ["Placed", "Placed, Removed SelfTrade, Buy 1 to 1"]);
}

#[test]
fn an_immediate_order_meets_a_quote_that_came_later_even_if_nothing_crossed() {
    let (taker, quote) = ([immediate(Side::Buy, 1_000, 1)], [limit(2, Side::Sell, 1_000, 1)]);
    assert_eq!(told_bob(&mut venue(), &[(BOB, &taker), (ALICE, &quote)]), ["Placed, Buy 1 to 1"]);
}

#[test]
fn a_held_order_is_live() {
    let (rests, goes) = (limit(5, Side::Buy, 1_001, 20), immediate(Side::Buy, 1_001, 20));
    let all = Op::CancelAll { market: None };
    let cases: [(&Op, Op, &[&str]); 8] = [
        (&rests, cancel(5), &["Placed", "Cancelled"]),
        (&rests, all.clone(), &["Placed", "Done, Removed CancelAll"]),
        (&rests, replace(5, 1_001, 3), &["Placed, Buy 3 to 3", "Replaced, FilledSoFar"]),
        (&rests, replace(5, 900, 3), &["Placed", "Replaced"]),
        (&rests, rests.clone(), &["Placed, Buy 10 to 10", "DuplicateClientId, Declined"]),
        (&goes, all, &["Placed, Removed CancelAll", "Done"]),
        (&goes, cancel(u64::MAX), &["Placed, Buy 10 to 10, Removed Unfilled", "Gone"]),
        (
            &goes,
            Op::Withdraw(FUNDS.into()),
            &["Placed, Buy 10 to 10, Removed Unfilled", "MarginShort"],
        ),
    ];
    for (taker, later, expected) in cases {
        let mut venue = venue();
        let told = told_bob(&mut venue, &[(BOB, std::slice::from_ref(taker)), (BOB, &[later])]);
        assert_eq!(told, expected);
        venue.seal(0);
    }
}

#[test]
fn a_held_order_rests_behind_those_that_rested_first_under_the_id_that_it_is_told() {
    let mut venue = venue();
    let bid = [limit(5, Side::Buy, 1_001, 2)];
    told_bob(&mut venue, &[(BOB, &bid), (ALICE, &[cancel(1)]), (CAROL, &bid)]);
    let answers = with_whole_answers(bobs_stream(&venue, 0));
    let Event::Placed { order_id, .. } = answers.last().unwrap().events[0] else {
        panic!("Bob's answer is last")
    };
    let query = Query::Orders { account: BOB, after: OrderId(0), limit: 9 };
    assert!(matches!(venue.ask(query), Reply::Orders(it) if it[0].order_id == order_id));
    assert_eq!(
        told_bob(&mut venue, &[(ALICE, &[immediate(Side::Sell, 1_001, 3)])]),
        ["Buy 1 to 1"]
    );
    venue.seal(0);
}

#[test]
fn a_liquidation_takes_a_held_sale_with_it() {
    for tif in [TimeInForce::ImmediateOrCancel, TimeInForce::GoodTillCancel] {
        let mut venue = venue();
        let isolate = Op::SetLeverage { market: MARKET, leverage: 20, mode: MarginMode::Isolated };
        told_bob(&mut venue, &[(BOB, &[isolate, immediate(Side::Buy, 1_001, 10)])]);
        venue.send(CAROL, [limit(1, Side::Buy, 999, 1_000)]);
        let seen = venue.feed.updates.len();
        log(&mut venue, BOB, &[order(5, Side::Sell, 990, 10, tif)]);
        venue.send_with(AccountId::VENUE, ORACLE, [Op::SetPrices(vec![(MARKET, Ticks(960))])]);
        venue.close();
        let told = told_bob_since(&venue, seen).join("; ");
        assert!(told.contains("Removed Liquidation"), "{told}");
        assert!(venue.account(BOB).positions.iter().all(|it| it.lots == NetLots(0)), "{told}");
        venue.seal(0);
    }
}

#[test]
fn what_fails_at_its_turn_is_rejected_as_it_would_have_been_on_arrival() {
    let all = [order(5, Side::Buy, 1_001, 11, TimeInForce::FillOrKill)];
    assert_eq!(told_bob(&mut venue(), &[(BOB, &all)]), ["CannotFill, Declined"]);
    let exit = [reducing(limit(5, Side::Sell, 1_100, 1))];
    assert_eq!(told_bob(&mut venue(), &[(BOB, &exit)]), ["WouldIncrease, Declined"]);
    let halt = [admin(Admin::SetStatus { market: MARKET, status: MarketStatus::Halted })];
    let mut venue = venue();
    venue.send(BOB, [limit(5, Side::Buy, 900, 1)]);
    let takers = [immediate(Side::Buy, 1_001, 1), replace(5, 1_001, 1)];
    let told = told_bob(&mut venue, &[(BOB, &takers), (AccountId::VENUE, &halt)]);
    assert_eq!(told, ["MarketNotOpen, Declined, Replaced, Removed Unfilled"]);
    assert_eq!(venue.account(BOB).open_orders, 0);
}

#[test]
fn a_crossing_post_only_order_is_refused_and_not_held() {
    let quote = order(5, Side::Buy, 1_001, 1, TimeInForce::PostOnly);
    assert_eq!(rejection(&venue().send(BOB, [quote])), Some(Reject::WouldCross));
}

#[test]
fn an_exit_can_follow_the_order_that_opens_its_position() {
    let mut venue = venue();
    let bracket = [immediate(Side::Buy, 1_001, 5), reducing(limit(5, Side::Sell, 1_100, 5))];
    assert_eq!(told_bob(&mut venue, &[(BOB, &bracket)]), ["Placed, Buy 5 to 5, Placed"]);
    assert_eq!(venue.account(BOB).open_orders, 1);
}

fn stop(id: u64) -> Op {
    let Op::Place { order, .. } = reducing(limit(id, Side::Sell, 900, 9)) else { unreachable!() };
    let extras = OrderExtras { tag: None, trigger: Some(Trigger::Stop(Ticks(950))) };
    Op::Place { order, extras: Some(extras.into()) }
}

/// Bob is long 2, with a sale of them at 1,000 and the stop 2. Gives the ids of his orders after these requests.
fn left_to_bob(requests: &[(AccountId, &[Op])]) -> Vec<u64> {
    let mut venue = venue();
    told_bob(&mut venue, &[(BOB, &[immediate(Side::Buy, 1_001, 2)])]);
    told_bob(&mut venue, &[(BOB, &[reducing(limit(1, Side::Sell, 1_000, 2)), stop(2)])]);
    venue.send(CAROL, [limit(1, Side::Buy, 990, 100)]);
    told_bob(&mut venue, requests);
    venue.seal(0);
    let query = Query::Orders { account: BOB, after: OrderId(0), limit: 9 };
    let Reply::Orders(orders) = venue.ask(query) else { panic!() };
    orders.iter().map(|it| it.order.client_id.0).collect()
}

#[test]
fn a_stop_behind_a_held_entry_outlives_the_position_before_it() {
    let (lift, close) = ([immediate(Side::Buy, 1_000, 2)], [immediate(Side::Sell, 990, 2)]);
    let bracket = [immediate(Side::Buy, 1_001, 3), stop(3)];
    assert_eq!(left_to_bob(&[(CAROL, &lift), (BOB, &bracket)]), [3]);
    assert_eq!(left_to_bob(&[(BOB, &close), (BOB, &bracket)]), [3]);
    // It goes with its own position, and if its entry has gone.
    let again = [immediate(Side::Sell, 990, 3), immediate(Side::Buy, 1_001, 1), stop(4)];
    assert_eq!(left_to_bob(&[(CAROL, &lift), (BOB, &bracket), (BOB, &again)]), [4]);
    let dropped = [limit(9, Side::Buy, 1_001, 3), stop(3), cancel(9)];
    assert_eq!(left_to_bob(&[(BOB, &close), (BOB, &dropped)]), [0; 0]);
}

#[test]
fn a_limit_exit_behind_a_held_entry_outlives_the_position_before_it() {
    let (close, exit) = (immediate(Side::Sell, 990, 2), reducing(limit(3, Side::Sell, 1_100, 3)));
    for (entry, left) in [
        (immediate(Side::Buy, 1_001, 3), &[3][..]),
        (limit(9, Side::Buy, 1_001, 3), &[3]),
        (immediate(Side::Buy, 995, 3), &[]),
    ] {
        assert_eq!(left_to_bob(&[(BOB, &[close.clone(), entry, exit.clone()])]), left);
    }
}

#[test]
fn a_held_exit_goes_only_with_the_position_that_its_entry_opened() {
    let (buy, sell) = (immediate(Side::Buy, 1_001, 2), immediate(Side::Sell, 990, 2));
    let exit = |id| reducing(limit(id, Side::Sell, 1_100, 2));
    let mut venue = venue();
    venue.send(CAROL, [limit(1, Side::Buy, 990, 100)]);
    let told = streamed_to_bob(&mut venue, &[(BOB, &[buy.clone(), exit(1), sell, buy, exit(2)])]);
    let sale = "Turn, Placed, Sell 2 to 0, Removed ReduceOnly";
    assert_eq!(told[2..], ["Turn", sale, "Turn, Placed, Buy 2 to 2", "Turn"]);
    assert!(matches!(venue.send(BOB, [cancel(2)])[0], Event::Cancelled { .. }));
}

#[test]
fn the_end_of_a_lease_pulls_a_held_order() {
    let mut venue = venue();
    let lease = Lease { within: Millis(60_000), markets: Vec::new() };
    let leasing = venue.request(BOB, KeyId(0), [Op::CancelOnDisconnect(Some(lease.into()))]);
    venue.run(&leasing);
    let word = [Op::Disconnect { session: leasing.id.session, seq: leasing.id.seq }];
    let ops = [limit(5, Side::Buy, 1_001, 20), limit(6, Side::Buy, 990, 1)];
    let told = told_bob(&mut venue, &[(BOB, &ops), (BOB, &word)]);
    assert_eq!(told, ["Placed, Removed Disconnected, Placed", "Done", "Removed Disconnected"]);
    venue.seal(0);
}

#[test]
fn a_revoked_key_sends_no_more_takers_and_loses_the_one_that_is_held() {
    for (pulls, first) in
        [(false, "Placed, Removed Disconnected"), (true, "Placed, Removed CancelAll")]
    {
        let (mut venue, bot) = (venue(), KeyId(1));
        venue.send(BOB, [Op::AddKey(KeyGrant { key: key(77), role: Role::Trader }.into())]);
        let seen = venue.feed.updates.len();
        let take = |venue: &mut Venue| {
            let request = venue.request(BOB, bot, [immediate(Side::Buy, 1_001, 1)]);
            venue.run(&request);
        };
        take(&mut venue);
        let pull = pulls.then_some(Op::CancelAll { market: None });
        log(&mut venue, BOB, &Vec::from_iter([Op::RevokeKey(bot)].into_iter().chain(pull)));
        take(&mut venue);
        venue.close();
        let told = told_bob_since(&venue, seen);
        assert_eq!((told[0].as_str(), venue.feed.trades.len()), (first, 0));
        assert!(told.last().unwrap().starts_with("NotPermitted"), "{told:?}");
    }
}

#[test]
fn calls_are_queued_in_log_order_whatever_their_senders_hold() {
    let mut venue = venue();
    let call = || Op::Call(probe::deploy(&[]).into());
    let first = [immediate(Side::Buy, 1_001, 1), call()];
    told_bob(
        &mut venue,
        &[(BOB, &first), (CAROL, &[call()]), (BOB, &[call()]), (ALICE, &[call()])],
    );
    let mut calls = Vec::new();
    for (_, Update { head, events }) in &venue.feed.updates {
        calls.extend(events.iter().filter_map(|event| match event {
            Event::Queued { call, .. } => Some((*call, head.answer?.ordinal)),
            _ => None,
        }));
    }
    calls.sort();
    assert_eq!(Vec::from_iter(calls.iter().map(|it| it.1)), [0, 1, 2, 3]);
}

/// Few accounts trade with each other, and many of their requests mix quotes and takers.
#[test]
fn streams_chain_and_do_not_depend_on_where_the_logs_pieces_end() {
    let (mut random, mut venue) = (StdRng::seed_from_u64(5), venue());
    let mut op = || {
        let side = [Side::Buy, Side::Sell][random.random_range(0..2)];
        let (id, price) = (random.random_range(0..400), random.random_range(995..1_006));
        match (random.random_range(0..20), random.random_range(1..9)) {
            (0, _) if id == 0 => Op::CancelAll { market: None },
            (1..5, _) => cancel(id),
            (5..8, lots) => replace(id, price, lots),
            (8..11, lots) => immediate(side, price, lots),
            (11, lots) => reducing(limit(id, side, price, lots)),
            (12, lots) => order(id, side, price, lots, TimeInForce::FillOrKill),
            (_, lots) => limit(id, side, price, lots),
        }
    };
    for requests in [30, 3_000, 5, 100, 30, 30] {
        for at in 0..requests {
            log(&mut venue, AccountId(1 + at % 3), &Vec::from_iter((0..=at % 4).map(|_| op())));
        }
        venue.close();
    }
    venue.seal(0);
    let mut costs = Vec::new();
    for account in [ALICE, BOB, CAROL] {
        let own = venue.feed.updates.iter().map(|it| &it.1).filter(|it| it.head.account == account);
        assert!(own.clone().zip(1..).all(|(update, seq)| update.head.seq.0 == seq));
        let (mut position, mut cost, mut trade) = (0_i128, 0_i128, TradeSeq(0));
        for event in own.flat_map(|it| &it.events) {
            let Event::Filled(fill) = event else { continue };
            assert!(std::mem::replace(&mut trade, fill.trade) < fill.trade, "{fill:?} is late");
            let bought = i128::from(fill.lots.0) * if fill.side == Side::Buy { 1 } else { -1 };
            let closed = if bought * position < 0 { bought.abs().min(position.abs()) } else { 0 };
            let released = -(-cost * closed).div_euclid(position.abs().max(1));
            let lot = 100 * i128::from(fill.price.0);
            let realised = position.signum() * closed * lot - released;
            (position, cost) = (position + bought, cost + bought * lot + realised);
            assert_eq!((i128::from(fill.position.0), fill.realised.0), (position, realised));
        }
        costs.push(cost);
    }
    let stored = [ALICE, BOB, CAROL].map(|it| venue.account(it).positions[0].cost.0);
    assert_eq!(costs, stored);
    assert!(venue.feed.trades.len() > 500);

    // Another replica takes output only in the middle of closes.
    let (mut machine, mut feed, mut hashes) = (Machine::new(), Feed::default(), Vec::new());
    for entry in &venue.log {
        while matches!(entry, Entry::Close { time, .. } if machine.work_towards_close(*time)) {
            feed.drain(&mut machine);
        }
        hashes.extend(machine.apply(entry).map(|job| job.run().hash));
    }
    feed.drain(&mut machine);
    assert!(feed == venue.feed);
    assert_eq!(hashes, Vec::from_iter(venue.sealed.iter().map(|it| it.hash)));
}

#[test]
fn what_a_held_order_leaves_to_rest_sets_no_funding_until_takers_can_meet_it() {
    let mut venue = venue();
    let guards = Guards { funding_depth: Atoms(1), ..Guards::default() };
    venue.send(AccountId::VENUE, [admin(Admin::SetGuards(guards))]);
    venue.send(ALICE, [cancel(1)]);
    let premium = |venue: &mut Venue| {
        let Reply::Contexts(all) = venue.ask(Query::Contexts) else { panic!() };
        all[0].premium.unwrap().0
    };
    for _ in 0..5 {
        log(&mut venue, BOB, &[cancel(9)]);
        log(&mut venue, ALICE, &[limit(2, Side::Sell, 1_030, 1)]);
        log(&mut venue, BOB, &[limit(9, Side::Buy, 1_030, 5)]);
        venue.close();
    }
    assert_eq!((venue.account(BOB).open_orders, premium(&mut venue)), (1, 0));
    venue.close();
    assert!(premium(&mut venue) > 0);
}

#[test]
fn a_post_only_replace_that_reaches_only_pending_cancels_keeps_its_original() {
    let post = |id, side, price| order(id, side, price, 1, TimeInForce::PostOnly);
    for workers in [kestrel_machine::Workers::INLINE, kestrel_machine::Workers::shuffled(1)] {
        let told = [Rules(5), Rules::NEWEST].map(|rules| {
            let mut venue = with_offer(rules);
            venue.send(BOB, [post(1, Side::Buy, 990)]);
            let pull =
                Admin::SetAccountStatus { account: ALICE, status: AccountStatus::ReduceOnly };
            venue.send(AccountId::VENUE, [admin(pull)]);
            venue.machine.set_workers(workers.clone());
            let (moved, offer) = ([replace(1, 1_001, 1)], [post(1, Side::Sell, 1_001)]);
            let told = told_bob(&mut venue, &[(BOB, &moved), (CAROL, &offer)]).concat();
            format!("{told}: {} left", venue.account(BOB).open_orders)
        });
        assert_eq!(told, ["Replaced, Removed Unfilled: 0 left", "WouldCross: 1 left"]);
    }
}

#[test]
fn only_an_empty_ladder_cancels_quotes_that_are_not_post_only() {
    let left = [Rules(5), Rules::NEWEST].map(|rules| {
        let mut venue = with_offer(rules);
        [vec![Level { price: Ticks(990), lots: Lots(1) }], vec![]].map(|bids| {
            let ladder = Ladder { market: MARKET, first_id: ClientOrderId(9), bids, asks: vec![] };
            venue.send(ALICE, [Op::Quote(ladder.into())]);
            venue.account(ALICE).open_orders
        })
    });
    assert_eq!(left, [[2, 1], [2, 0]]);
}

#[test]
fn a_held_replace_tells_its_earlier_fills_before_its_new_ones() {
    for workers in [kestrel_machine::Workers::INLINE, kestrel_machine::Workers::shuffled(1)] {
        let told = [Rules(5), Rules::NEWEST].map(|rules| {
            let mut venue = with_offer(rules);
            let (bid, sale) = ([limit(1, Side::Buy, 999, 10)], [immediate(Side::Sell, 999, 4)]);
            told_bob(&mut venue, &[(BOB, &bid), (CAROL, &sale)]);
            venue.machine.set_workers(workers.clone());
            told_bob(&mut venue, &[(BOB, &[replace(1, 1_001, 3), cancel(9)])]).concat()
        });
        assert_eq!(
            told,
            ["Replaced, Buy 3 to 7, FilledSoFar, Gone", "Replaced, FilledSoFar, Buy 3 to 7, Gone"]
        );
    }
}

#[test]
fn a_crowd_of_takers_gets_nothing_from_a_plain_exit_whose_entry_has_not_filled() {
    let mut venue = venue();
    let [entry, exit] = [1, 2].map(ClientOrderId);
    let bracket = Bracket { market: MARKET, side: Side::Buy, entry, exit, other_exit: None };
    let orders = [limit(1, Side::Buy, 900, 50), limit(2, Side::Sell, 1_002, 50)];
    venue.send(BOB, [Op::Bracket(bracket.into())].into_iter().chain(orders));
    let takers = vec![immediate(Side::Buy, 1_002, 1); 60];
    assert_eq!(told_bob(&mut venue, &[(CAROL, &takers)]), ["Removed Bracket"]);
}

#[test]
fn a_strangers_exits_do_not_take_the_stop_behind_a_held_entry() {
    let stop = |id: u64| {
        let Op::Place { order, .. } = order(id, Side::Sell, 700, 5, TimeInForce::ImmediateOrCancel)
        else {
            unreachable!()
        };
        let extras = OrderExtras { trigger: Some(Trigger::Stop(Ticks(800))), ..<_>::default() };
        Op::Place { order: Order { reduce_only: true, ..order }, extras: Some(extras.into()) }
    };
    let story = |rules, strangers: u32| {
        let mut venue = Venue::under(rules, strangers + 2);
        let strangers = (3..strangers + 3).map(AccountId);
        venue.send(ALICE, [limit(1, Side::Sell, MARK + 1, 500), limit(2, Side::Buy, MARK, 500)]);
        for (account, stops) in strangers.clone().map(|it| (it, 255)).chain([(BOB, 1)]) {
            venue.send(
                account,
                [immediate(Side::Buy, MARK + 1, 1)].into_iter().chain((0..stops).map(stop)),
            );
        }
        venue.send(AccountId::VENUE, [admin(Admin::HoldTakers { market: MARKET, holds: true })]);
        venue.close();
        for (account, lots) in strangers.map(|it| (it, 1)).chain([(BOB, 5)]) {
            let close = immediate(Side::Sell, MARK, 1);
            log(&mut venue, account, &[close, immediate(Side::Buy, MARK + 1, lots), stop(999)]);
        }
        (0..3).for_each(|_| _ = venue.seal(0));
        (venue.position(BOB), venue.account(BOB).open_orders)
    };
    // Rules 6 had a budget for such exits, which 206 strangers use up.
    let stories = [(Rules(5), 10), (Rules(6), 10), (Rules(6), 206), (Rules::NEWEST, 206)];
    assert_eq!(stories.map(|it| story(it.0, it.1)), [(5, 0), (5, 1), (5, 0), (5, 1)]);
}

#[test]
fn a_taker_that_meets_an_ended_positions_exit_leaves_the_one_behind_a_held_entry() {
    let exit = |id, price| {
        let Op::Place { order, .. } = limit(id, Side::Sell, price, 5) else { unreachable!() };
        Op::place(Order { reduce_only: true, ..order })
    };
    let moved = Op::Replace {
        order: OrderRef::Id(ClientOrderId(2)),
        price: Ticks(MARK + 1),
        lots: Lots(5),
    };
    for last in [None, Some(moved)] {
        let mut venue = Venue::new(3);
        venue.send(ALICE, [limit(1, Side::Sell, MARK + 3, 100)]);
        venue.send(BOB, [immediate(Side::Buy, MARK + 3, 5), exit(1, MARK + 1), exit(2, MARK + 2)]);
        venue.send(AccountId::VENUE, [admin(Admin::HoldTakers { market: MARKET, holds: true })]);
        venue.close();
        log(&mut venue, CAROL, &[immediate(Side::Buy, MARK + 2, 10)]);
        let next = [immediate(Side::Buy, MARK + 3, 5), exit(3, MARK + 9)];
        log(&mut venue, BOB, &Vec::from_iter(next.into_iter().chain(last)));
        assert_eq!((venue.position(BOB), venue.account(BOB).open_orders), (5, 1));
    }
}

#[test]
fn a_held_order_that_is_made_smaller_keeps_its_turn() {
    let (venue, exit) = (&mut venue(), reducing(limit(2, Side::Sell, 1_009, 10)));
    let told = told_bob(
        venue,
        &[
            (BOB, &[limit(1, Side::Buy, 1_001, 10), exit]),
            (CAROL, &[limit(1, Side::Buy, 1_001, 6)]),
            (BOB, &[replace(1, 1_001, 9)]),
            (BOB, &[replace(2, 1_009, 8), replace(1, 1_001, 8)]),
        ],
    );
    assert_eq!(
        told,
        ["Placed, Buy 8 to 8, Placed", "Replaced, FilledSoFar", "Replaced, Replaced, FilledSoFar"]
    );
    assert_eq!((venue.position(CAROL), venue.account(BOB).open_orders), (2, 1));
}

#[test]
fn whole_answers_tell_a_smaller_held_orders_fill_before_a_later_one() {
    let requests =
        [limit(1, Side::Buy, 1_001, 5), immediate(Side::Buy, 1_001, 2), replace(1, 1_001, 3)];
    let told =
        told_bob(&mut venue(), &requests.each_ref().map(|it| (BOB, std::slice::from_ref(it))));
    assert_eq!(told, ["Placed, Buy 3 to 3", "Placed, Buy 2 to 5", "Replaced, FilledSoFar"]);
}

#[test]
fn the_answer_to_a_held_orders_shrink_tells_the_order_as_its_turn_left_it() {
    // Alice offers 10.
    for (shrunk_to, traded, left) in [(28, 10, 18), (7, 7, 0)] {
        let mut venue = venue();
        let (seen, later) = (venue.feed.updates.len(), [limit(1, Side::Buy, 900, 1)]);
        let bid = [limit(5, Side::Buy, 1_001, 30), replace(5, 1_001, 29)];
        told_bob(
            &mut venue,
            &[(BOB, &bid), (CAROL, &later), (BOB, &[replace(5, 1_001, shrunk_to)])],
        );
        let answers = with_whole_answers(bobs_stream(&venue, seen));
        let Event::Placed { order_id, .. } = answers[0].events[0] else { unreachable!() };
        let (client_id, market, price) = (ClientOrderId(5), MARKET, Ticks(1_001));
        let sum = FilledSoFar { client_id, market, lots: Lots(traded), removed: None };
        let result = [
            Event::Replaced { client_id, market, order_id, price, lots: Lots(left) },
            Event::FilledSoFar(sum.into()),
        ];
        assert_eq!((&answers[0].events[2..], &answers[1].events[..]), (&result[..], &result[..]));
        let query = Query::Orders { account: BOB, after: OrderId(0), limit: 9 };
        let Reply::Orders(resting) = venue.ask(query) else { unreachable!() };
        let resting = resting.first().map(|it| (it.order_id, it.order.lots.0));
        assert_eq!(resting, (left > 0).then_some((order_id, left)));
    }
}

#[test]
fn a_held_order_that_grows_or_moves_loses_its_turn() {
    for change in [replace(1, 1_001, 11), replace(1, 1_002, 8)] {
        let mut venue = venue();
        log(&mut venue, BOB, &[limit(1, Side::Buy, 1_001, 10)]);
        log(&mut venue, CAROL, &[limit(1, Side::Buy, 1_001, 6)]);
        log(&mut venue, BOB, &[replace(1, 1_001, 9), change]);
        assert_eq!((venue.position(BOB), venue.position(CAROL)), (4, 6));
    }
}
