//! Rules 4's held requests, leases and programs' ladders: `docs/traders/rules.md`.

use crate::venue::*;
use kestrel_examples::probe;
use kestrel_types::*;

fn hold(holds: bool) -> Op {
    admin(Admin::HoldTakers { market: MARKET, holds })
}

fn cancel(id: u64) -> Op {
    Op::cancel(ClientOrderId(id))
}

/// Alice offers 10 at 1,001, in a market that holds takers or not.
fn with_offer(holds: bool) -> Venue {
    with_offer_under(Rules::NEWEST, holds)
}

/// The same under the last rules that hold whole requests.
fn holding_requests() -> Venue {
    with_offer_under(Rules(4), true)
}

fn with_offer_under(rules: Rules, holds: bool) -> Venue {
    let mut venue = Venue::under(rules, 3);
    venue.send(AccountId::VENUE, [hold(holds)]);
    venue.send(ALICE, [limit(1, Side::Sell, 1_001, 10)]);
    venue.close();
    venue
}

/// Logs requests in one block, and gives their places in the order of their answers.
fn answered(venue: &mut Venue, requests: &[(AccountId, &[Op])]) -> Vec<u32> {
    let seen = venue.feed.updates.len();
    for (account, ops) in requests {
        let request = venue.request(*account, KeyId(0), ops.iter().cloned());
        venue.run(&request);
    }
    venue.close();
    venue.feed.updates[seen..].iter().filter_map(|it| Some(it.1.head.answer?.ordinal)).collect()
}

#[test]
fn a_cancel_beats_an_earlier_taker_of_its_block_where_takers_are_held() {
    let replace =
        Op::Replace { order: OrderRef::Id(ClientOrderId(2)), price: Ticks(1_001), lots: Lots(10) };
    let takers = [
        vec![immediate(Side::Buy, 1_001, 10)],
        vec![limit(3, Side::Buy, 1_001, 10)],
        vec![replace.clone()],
        vec![cancel(2), limit(2, Side::Buy, 900, 10), replace],
    ];
    for (holds, taker) in
        [false, true].into_iter().flat_map(|it| takers.iter().map(move |ops| (it, ops)))
    {
        let mut venue = with_offer(holds);
        venue.send(BOB, [limit(2, Side::Buy, 990, 10)]);
        answered(&mut venue, &[(BOB, taker), (ALICE, &[cancel(1)])]);
        assert_eq!(venue.feed.trades.len(), usize::from(!holds), "{taker:?}");
    }
}

#[test]
fn takers_keep_their_order_and_meet_quotes_that_came_later() {
    let mut venue = with_offer(true);
    let (take, quote) = ([immediate(Side::Buy, 1_001, 10)], [limit(2, Side::Sell, 1_000, 10)]);
    assert_eq!(answered(&mut venue, &[(CAROL, &take), (BOB, &take), (ALICE, &quote)]), [0, 1, 2]);
    let cost = |venue: &mut Venue, account| venue.account(account).positions[0].cost.0;
    assert_eq!([cost(&mut venue, CAROL), cost(&mut venue, BOB)], [1_000_000, 1_001_000]);
}

#[test]
fn a_session_keeps_its_order_but_for_cancels_that_name_nothing_held() {
    let (rests, goes) = (limit(5, Side::Buy, 1_001, 20), immediate(Side::Buy, 1_001, 20));
    let everything = Op::CancelAll { market: None };
    for (taker, later, passes) in [
        (&rests, vec![cancel(9)], true),
        (&rests, vec![cancel(5)], false),
        (&rests, vec![everything.clone()], false),
        (&goes, vec![everything], true),
        (&goes, vec![limit(6, Side::Buy, 900, 1)], false),
        (&goes, vec![cancel(9), Op::Withdraw(Atoms(1).into())], false),
    ] {
        let order =
            answered(&mut holding_requests(), &[(BOB, std::slice::from_ref(taker)), (BOB, &later)]);
        assert_eq!(order, if passes { [1, 0] } else { [0, 1] }, "{later:?}");
    }
}

#[test]
fn a_held_request_runs_once_and_a_resend_is_pointed_at_its_answer() {
    for mut venue in [holding_requests(), with_offer_under(Rules(6), true), with_offer(true)] {
        let taker = venue.request(BOB, KeyId(0), [immediate(Side::Buy, 1_001, 1)]);
        venue.run(&taker);
        let later = venue.request(BOB, KeyId(0), [cancel(9)]);
        venue.run(&later);
        venue.run(&taker);
        let is_answered = venue.machine.rules().tells_turns_apart();
        assert_eq!(venue.feed.not_run.len(), usize::from(is_answered));
        venue.seal(0);
        venue.run(&taker);
        let answers = venue.feed.updates.iter().map(|it| it.1.head);
        let answers: Vec<_> =
            answers.filter(|it| it.answer.is_some_and(|it| it.id == taker.id)).collect();
        assert_eq!((answers.len(), venue.feed.trades.len(), venue.feed.not_run.len()), (1, 1, 2));
        assert!(venue.feed.not_run.iter().all(|it| (it.first..=it.last).contains(&answers[0].seq)));
    }
}

#[test]
fn a_key_that_is_revoked_meanwhile_takes_nothing() {
    let mut venue = holding_requests();
    venue.send(BOB, [Op::AddKey(KeyGrant { key: key(77), role: Role::Trader }.into())]);
    let taker = venue.request(BOB, KeyId(1), [immediate(Side::Buy, 1_001, 1)]);
    venue.run(&taker);
    venue.send(BOB, [Op::RevokeKey(KeyId(1))]);
    venue.close();
    let mut told = venue.feed.updates.iter().map(|it| rejection(&it.1.events));
    assert!(told.any(|it| it == Some(Reject::NotPermitted)) && venue.feed.trades.is_empty());
}

#[test]
fn a_request_that_moves_its_own_order_is_held_without_a_look_at_the_book() {
    let mut venue = holding_requests();
    let replace =
        Op::Replace { order: OrderRef::Id(ClientOrderId(1)), price: Ticks(991), lots: Lots(1) };
    let request = venue.request(BOB, KeyId(0), [limit(1, Side::Buy, 990, 1), replace]);
    assert!(venue.run(&request).is_none());
}

fn lease(within: u64) -> Op {
    Op::CancelOnDisconnect(Some(Lease { within: Millis(within), markets: Vec::new() }.into()))
}

#[test]
fn a_lease_that_is_not_renewed_pulls_quotes_and_leaves_stops() {
    let mut venue = with_offer(false);
    let Op::Place { order, .. } = limit(2, Side::Sell, 900, 1) else { unreachable!() };
    let extras = OrderExtras { tag: None, trigger: Some(Trigger::Stop(Ticks(950))) };
    venue.send(ALICE, [Op::Place { order, extras: Some(extras.into()) }]);
    assert_eq!(rejection(&venue.send(ALICE, [lease(499)])), Some(Reject::TimeOutOfRange));
    for _ in 0..2 {
        venue.send(ALICE, [lease(1_500)]);
        venue.seal(0);
        assert_eq!(venue.account(ALICE).open_orders, 2);
    }
    venue.seal(0);
    assert_eq!(venue.account(ALICE).open_orders, 1);
    venue.send(ALICE, [limit(1, Side::Sell, 1_001, 10), lease(500), Op::CancelOnDisconnect(None)]);
    venue.seal(0);
    assert_eq!(venue.account(ALICE).open_orders, 2);
}

#[test]
fn a_session_with_a_lease_is_not_forgotten() {
    for is_ahead in [false, true] {
        let mut venue = with_offer(false);
        let time = if is_ahead { START + Millis(3_600_000) } else { Millis(1) };
        let mut run = |salt, seq, op| {
            let mut request = venue.request(ALICE, KeyId(0), [op]);
            (request.id.session, request.id.seq) = (SessionId::at(time, salt), seq);
            venue.run(&request).is_some()
        };
        assert!(run(0, 1, lease(60_000)));
        assert!((1..1_100).all(|salt| run(salt, 1, cancel(9))));
        assert!(run(0, 2, lease(60_000)) && !run(1, 2, cancel(9)), "ahead: {is_ahead}");
    }
}

#[test]
fn a_revoked_keys_lease_ends_at_the_next_close() {
    let mut venue = with_offer(false);
    venue.send(ALICE, [Op::AddKey(KeyGrant { key: key(77), role: Role::Trader }.into())]);
    let leasing = venue.request(ALICE, KeyId(1), [lease(60_000)]);
    venue.run(&leasing);
    venue.close();
    assert_eq!(venue.account(ALICE).open_orders, 1);
    venue.send(ALICE, [Op::RevokeKey(KeyId(1))]);
    venue.seal(0);
    assert_eq!(venue.account(ALICE).open_orders, 0);
}

#[test]
fn quotes_that_run_after_their_lease_has_run_out_go_too() {
    for is_held in [true, false] {
        let mut venue = with_offer(true);
        venue.send(BOB, [lease(500)]);
        (0..if is_held { 4 } else { 8 }).for_each(|_| venue.close());
        let hedge = is_held.then(|| immediate(Side::Buy, 1_001, 1));
        let request =
            venue.request(BOB, KeyId(0), hedge.into_iter().chain([limit(1, Side::Buy, 990, 1)]));
        venue.run(&request);
        venue.seal(0);
        assert_eq!(venue.account(BOB).open_orders, 0, "held: {is_held}");
        venue.send(BOB, [limit(1, Side::Buy, 990, 1), Op::CancelOnDisconnect(None)]);
        venue.seal(0);
        assert_eq!(venue.account(BOB).open_orders, 1);
    }
}

#[test]
fn so_do_the_held_quotes_of_another_session() {
    // Where only orders are held, the taker goes too.
    for (mut venue, trades) in [(holding_requests(), 1), (with_offer(true), 0)] {
        let leasing = venue.request(BOB, KeyId(0), [lease(60_000)]);
        venue.run(&leasing);
        let ops = [immediate(Side::Buy, 1_001, 1), limit(1, Side::Buy, 990, 1)];
        let mut quoting = venue.request(BOB, KeyId(0), ops);
        quoting.id.session = SessionId(2);
        venue.run(&quoting);
        let word = Op::Disconnect { session: leasing.id.session, seq: leasing.id.seq };
        let word = venue.request(BOB, KeyId(0), [word]);
        venue.run(&word);
        venue.seal(0);
        assert_eq!((venue.feed.trades.len(), venue.account(BOB).open_orders), (trades, 0));
    }
}

#[test]
fn a_lease_keeps_the_time_that_it_had_left_when_the_time_steps_back() {
    let mut venue = with_offer(false);
    let block = venue.machine.head().id.next().number;
    venue.apply(Entry::Close { block, time: START + Millis(3_600_000) });
    venue.send(ALICE, [lease(1_500)]);
    venue.seal(0);
    assert_eq!(venue.account(ALICE).open_orders, 1);
    venue.seal(0);
    assert_eq!(venue.account(ALICE).open_orders, 0);
}

#[test]
fn word_of_a_lost_connection_beats_takers_unless_the_session_is_back() {
    for is_back in [false, true] {
        let mut venue = with_offer(true);
        let request = venue.request(ALICE, KeyId(0), [lease(60_000)]);
        venue.run(&request);
        if is_back {
            venue.send(ALICE, [lease(60_000)]);
        }
        let word = Op::Disconnect { session: request.id.session, seq: request.id.seq };
        answered(&mut venue, &[(BOB, &[immediate(Side::Buy, 1_001, 1)]), (ALICE, &[word])]);
        assert_eq!(venue.feed.trades.len(), usize::from(is_back));
    }
}

/// Alice has her offer, and wallets as keys 1 and 2.
fn with_wallets(rules: Rules) -> Venue {
    let mut venue = with_offer_under(rules, true);
    let grant = |it| KeyGrant { key: PublicKey::Address([it; 20]), role: Role::Trader };
    venue.send(ALICE, [1, 2].map(|it| Op::AddKey(grant(it).into())));
    venue
}

fn run_in(venue: &mut Venue, (key, session): (u32, u64), op: Op) {
    let mut request = venue.request(ALICE, KeyId(key), [op]);
    request.id.session = SessionId(session);
    venue.run(&request).expect("it runs");
}

fn offers_a_second_later(venue: &mut Venue) -> bool {
    venue.seal(0);
    venue.account(ALICE).open_orders == 1
}

#[test]
fn only_before_rules_7_does_a_wallets_later_lease_take_over_from_one_that_it_does_not_name() {
    for (rules, dead, alive, stays) in [
        (Rules(6), (1, 10), (1, 11), true),
        (Rules(6), (1, 11), (1, 10), false),
        (Rules(6), (1, 10), (2, 11), false),
        (Rules(6), (0, 10), (0, 11), false),
        (Rules::NEWEST, (1, 10), (1, 11), false),
        (Rules(4), (1, 10), (1, 11), false),
    ] {
        let mut venue = with_wallets(rules);
        run_in(&mut venue, dead, lease(500));
        run_in(&mut venue, alive, lease(1_500));
        assert_eq!(offers_a_second_later(&mut venue), stays, "{rules} {dead:?} {alive:?}");
        assert!(!offers_a_second_later(&mut venue));
    }
}

#[test]
fn under_rules_6_a_successor_that_has_ended_covers_nothing() {
    for end in [lease(500), Op::CancelOnDisconnect(None)] {
        let mut venue = with_wallets(Rules(6));
        run_in(&mut venue, (1, 10), lease(1_500));
        run_in(&mut venue, (1, 11), lease(60_000));
        run_in(&mut venue, (1, 11), end);
        venue.seal(0);
        venue.send(ALICE, [cancel(1), limit(2, Side::Sell, 1_001, 10)]);
        assert_eq!(venue.account(ALICE).open_orders, 1);
        assert!(!offers_a_second_later(&mut venue));
    }
}

#[test]
fn under_rules_6_late_word_from_the_gateway_that_a_wallet_has_left_pulls_nothing() {
    let mut venue = with_wallets(Rules(6));
    [10, 11, 10].into_iter().for_each(|it| run_in(&mut venue, (1, it), lease(60_000)));
    for (nonce, stays) in [(10, true), (11, false)] {
        run_in(&mut venue, (1, nonce), Op::Disconnect { session: SessionId(nonce), seq: u64::MAX });
        assert_eq!(offers_a_second_later(&mut venue), stays);
    }
}

#[test]
fn a_program_sets_a_ladder_and_keeps_what_is_unchanged() {
    let mut venue = Venue::new(1);
    let program = venue.deploy(probe::deploy(&[]));
    venue.send(AccountId::VENUE, [admin(Admin::Deposit { account: program, amount: FUNDS })]);
    let mut ids = Vec::new();
    for prices in [[999, 998, 997], [998, 997, 996]] {
        let bids = prices.map(|price| Level { price: Ticks(price), lots: Lots(5) }).into();
        let ladder = Ladder { market: MARKET, first_id: ClientOrderId(1), bids, asks: Vec::new() };
        venue.queue_script(ALICE, program, &[probe::orders(program, &[Op::Quote(ladder.into())])]);
        assert!(venue.settle()[0].outcome.is_ok());
        let query = Query::Orders { account: program, after: OrderId(0), limit: 9 };
        let Reply::Orders(orders) = venue.ask(query) else { unreachable!() };
        ids.push(orders.iter().map(|it| (it.order_id.0, it.order.client_id.0)).collect::<Vec<_>>());
    }
    assert_eq!(ids, [[(1, 1), (2, 2), (3, 3)], [(2, 2), (3, 3), (4, 1)]]);
}

#[test]
fn changes_of_viewers_count_towards_the_rate_limit_which_the_operator_can_raise() {
    let refused = [Rules(3), Rules::NEWEST].map(|rules| {
        let mut venue = Venue::under(rules, 2);
        let limits = Limits { ops_per_block_max: 4, ..Limits::default() };
        venue.send(AccountId::VENUE, [admin(Admin::SetLimits(limits))]);
        if rules == Rules::NEWEST {
            let limits = AccountLimits { open_orders_max: 0, ops_per_block_max: 7 };
            venue.send(AccountId::VENUE, [admin(Admin::SetAccountLimits { account: BOB, limits })]);
            venue.seal(0);
        }
        [ALICE, BOB].map(|account| {
            let ops =
                (0..10).map(|at| Op::SetViewer { viewer: AccountId::VENUE, sees: at % 2 == 0 });
            venue.send(account, ops).iter().filter(|it| **it != Event::Done).count()
        })
    });
    assert_eq!(refused, [[0, 0], [6, 3]]);
}

#[test]
fn a_session_that_was_cut_off_keeps_no_quote_until_it_renews_its_lease() {
    for (rules, renews, stays) in
        [(Rules::NEWEST, false, false), (Rules::NEWEST, true, true), (Rules(5), false, true)]
    {
        let mut venue = with_offer_under(rules, false);
        let request = venue.request(ALICE, KeyId(0), [lease(60_000)]);
        venue.run(&request);
        venue.send(ALICE, [Op::Disconnect { session: request.id.session, seq: request.id.seq }]);
        let renewal = renews.then(|| lease(60_000));
        venue.send(ALICE, renewal.into_iter().chain([limit(2, Side::Sell, 1_001, 10)]));
        assert_eq!(offers_a_second_later(&mut venue), stays, "{rules} {renews}");
    }
}

#[test]
fn only_a_quote_that_is_placed_makes_a_lease_that_has_ended_pull_again() {
    let quote = |lots| limit(2, Side::Sell, 1_002, lots);
    let ladder = |price| {
        let (bids, asks) = (Vec::new(), vec![Level { price: Ticks(price), lots: Lots(10) }]);
        Op::Quote(Ladder { market: MARKET, first_id: ClientOrderId(5), bids, asks }.into())
    };
    let cases = [
        ("placed", quote(1), None, true),
        ("placed by a ladder", ladder(1_003), None, true),
        ("expired", quote(1), Some(Millis(1)), false),
        ("too large", quote(1_000_000_000_000), None, false),
        ("under a name in use", limit(1, Side::Sell, 1_002, 1), None, false),
        ("kept by a ladder", ladder(1_001), None, false),
    ];
    for (rules, (name, op, expires, pulls)) in
        cases.into_iter().flat_map(|it| [(Rules::NEWEST, it.clone()), (Rules(6), it)])
    {
        let mut venue = with_offer_under(rules, true);
        run_in(&mut venue, (0, 100), lease(500));
        assert!(!offers_a_second_later(&mut venue));
        run_in(&mut venue, (0, 101), lease(60_000));
        run_in(&mut venue, (0, 101), order(1, Side::Sell, 1_001, 10, TimeInForce::PostOnly));
        let mut late = venue.request(ALICE, KeyId(0), [op]);
        (late.id.session, late.expires) = (SessionId(100), expires);
        venue.run(&late).expect("it is answered");
        venue.seal(0);
        let is_pulled = venue.account(ALICE).open_orders == 0;
        assert_eq!(is_pulled, pulls || rules == Rules(6), "a quote that is {name}, rules {rules}");
    }
}

#[test]
fn a_logon_learns_which_request_last_renewed_its_sessions_lease() {
    let mut venue = with_offer(false);
    let renewal = venue.request(ALICE, KeyId(0), [lease(60_000)]);
    venue.run(&renewal).expect("it runs");
    venue.send(ALICE, [cancel(1)]);
    let Reply::Keys(keys) = venue.ask(Query::Keys(ALICE)) else { unreachable!() };
    let logon = Query::Logon { account: ALICE, key: keys[0].1.key, session: renewal.id.session };
    let reply = venue.ask(logon);
    assert!(matches!(reply, Reply::LeasedLogon { renewed_by, .. } if renewed_by == renewal.id.seq));
}

#[test]
fn a_lease_ends_on_time_however_many_others_do() {
    for (rules, trades) in [(Rules::NEWEST, 0), (Rules(5), 1)] {
        let mut venue = Venue::under(rules, 7);
        venue.send(ALICE, [limit(1, Side::Sell, 1_001, 10)]);
        let wide = Lease { within: Millis(500), markets: vec![MARKET; 256] };
        for (account, session) in (2..=7).flat_map(|it| (100..164).map(move |id| (it, id))) {
            let op = Op::CancelOnDisconnect(Some(wide.clone().into()));
            let mut request = venue.request(AccountId(account), KeyId(0), [op]);
            request.id.session = SessionId(session);
            venue.run(&request).expect("it runs");
        }
        run_in(&mut venue, (0, 100), lease(600));
        let head = venue.machine.head();
        venue.apply(Entry::Close { block: head.id.next().number, time: head.time + Millis(700) });
        let taker = venue.request(BOB, KeyId(0), [immediate(Side::Buy, 1_001, 1)]);
        venue.run(&taker).expect("it runs");
        let block = venue.machine.head().id.next().number;
        venue.apply(Entry::Close { block, time: head.time + Millis(800) });
        assert_eq!(venue.feed.trades.len(), trades, "{rules}");
    }
}

#[test]
fn a_mass_quote_must_fit_in_what_is_left_of_the_rate_limit() {
    for (rules, levels, placed) in [(Rules::NEWEST, 4, 4), (Rules::NEWEST, 5, 0), (Rules(5), 5, 5)]
    {
        let mut venue = Venue::under(rules, 1);
        let limits = Limits { ops_per_block_max: 5, ..Limits::default() };
        venue.send(AccountId::VENUE, [admin(Admin::SetLimits(limits))]);
        let bids = (0..levels).map(|it| Level { price: Ticks(999 - it), lots: Lots(5) }).collect();
        let ladder = Ladder { market: MARKET, first_id: ClientOrderId(1), bids, asks: Vec::new() };
        venue.send(ALICE, [Op::Quote(ladder.into())]);
        assert_eq!(venue.account(ALICE).open_orders, placed, "{rules} {levels}");
    }
}

#[test]
fn a_quote_and_a_renewal_that_word_of_their_connections_end_has_overtaken_do_nothing() {
    let mut venue = with_offer(false);
    venue.send(ALICE, [lease(60_000)]);
    let quote = venue.request(ALICE, KeyId(0), [limit(2, Side::Sell, 1_001, 10)]);
    let late = venue.request(ALICE, KeyId(0), [lease(60_000)]);
    run_in(&mut venue, (0, 100), Op::Disconnect { session: late.id.session, seq: late.id.seq });
    let taker = venue.request(BOB, KeyId(0), [immediate(Side::Buy, 1_001, 1)]);
    [quote, late, taker].iter().for_each(|it| _ = venue.run(it).expect("it runs"));
    venue.send(ALICE, [limit(3, Side::Sell, 1_001, 10)]);
    assert!(venue.feed.trades.is_empty());
    venue.seal(0);
    assert_eq!(venue.account(ALICE).open_orders, 0);
}

#[test]
fn one_deployers_programs_delay_no_other_dead_man_switch() {
    let left = [Rules(5), Rules::NEWEST].map(|rules| {
        let mut venue = Venue::under(rules, 3);
        let (target, gas_limit) =
            (Target::DeployCopy(venue.deploy(probe::deploy(&[]))), Gas(1_000_000));
        let copy = Call { target, gas_limit, late_gas_limit: Gas(100_000), ..probe::deploy(&[]) };
        let owners = [vec![ALICE; 1_000], vec![BOB]].concat();
        owners.iter().for_each(|owner| venue.queue(*owner, copy.clone()));
        let programs = Vec::from_iter(venue.settle().iter().map(|it| it.program.unwrap()));
        let (bobs, bid) = (programs[1_000], [limit(1, Side::Buy, MARK, 1)]);
        venue.send(AccountId::VENUE, [admin(Admin::Deposit { account: bobs, amount: FUNDS })]);
        venue.queue_script(BOB, bobs, &[probe::trade(&bid)]);
        venue.settle();
        venue.send(CAROL, bid);
        let now = venue.machine.head().time;
        let at = |owner| Some(now + Millis(1 + u64::from(owner != ALICE)));
        for (owner, program) in owners.into_iter().zip(programs) {
            venue.send(owner, [Manage::SetDeadMan { at: at(owner) }.of(program)]);
        }
        venue.send(CAROL, [Op::SetDeadMan { at: at(CAROL) }]);
        [bobs, CAROL].map(|it| venue.account(it).open_orders)
    });
    assert_eq!(left, [[1, 1], [0, 0]]);
}

#[test]
fn under_rules_6_a_wallets_lease_takes_over_only_from_a_socket_that_has_posted_no_later_order() {
    let cases = [
        (Rules(6), 21, false),
        (Rules(6), 19, true),
        (Rules(5), 21, true),
        (Rules::NEWEST, 19, false),
    ];
    for ((rules, last_order, stays), closes) in
        cases.iter().flat_map(|it| [(*it, false), (*it, true)])
    {
        let mut venue = with_wallets(rules);
        run_in(&mut venue, (1, 20), lease(60_000));
        let mut renewal =
            venue.request(ALICE, KeyId(1), [lease(if closes { 60_000 } else { 500 })]);
        (renewal.id.session, renewal.id.seq) =
            (SessionId(10), Lease::first_seq_after(last_order) + 1_000);
        venue.run(&renewal).expect("it runs");
        if closes {
            let mut end = venue.request(
                ALICE,
                KeyId(1),
                [Op::Disconnect { session: SessionId(10), seq: u64::MAX }],
            );
            (end.id.session, end.id.seq) = (renewal.id.session, renewal.id.seq + 1);
            venue.run(&end).expect("it runs");
        }
        assert_eq!(offers_a_second_later(&mut venue), stays, "{rules} {last_order} {closes}");
    }
}

/// Wallet 1 signs a lease with nonce 20, in place of that with nonce 10.
fn replace_lease(venue: &mut Venue, new: Op) {
    let mut request = venue.request(ALICE, KeyId(1), [new, Op::replacing_lease(SessionId(10))]);
    request.id.session = SessionId(20);
    venue.run(&request).expect("it runs");
}

#[test]
fn a_lease_that_is_replaced_pulls_nothing_whatever_its_gateway_still_sends() {
    let end = |nonce| Op::Disconnect { session: SessionId(nonce), seq: u64::MAX };
    for was_taken in [true, false] {
        let mut venue = with_wallets(Rules::NEWEST);
        if was_taken {
            run_in(&mut venue, (1, 10), lease(500));
        }
        replace_lease(&mut venue, lease(60_000));
        for late in [lease(500), end(10)] {
            run_in(&mut venue, (1, 10), late);
            assert!(offers_a_second_later(&mut venue), "{was_taken}");
        }
        run_in(&mut venue, (1, 20), end(20));
        assert!(!offers_a_second_later(&mut venue));
    }
}

#[test]
fn a_lease_that_is_rejected_replaces_nothing() {
    let mut venue = with_wallets(Rules::NEWEST);
    run_in(&mut venue, (1, 10), lease(1_500));
    replace_lease(&mut venue, lease(1));
    assert_eq!([(); 2].map(|()| offers_a_second_later(&mut venue)), [true, false]);
}

#[test]
fn an_action_that_is_sent_under_a_lease_runs_only_while_that_does() {
    let mut venue = with_wallets(Rules::NEWEST);
    let quote = |venue: &mut Venue, id: u64| {
        let ops = [limit(id, Side::Sell, 1_002, 1), Op::under_lease(SessionId(10)), cancel(999)];
        let mut request = venue.request(ALICE, KeyId(1), ops);
        request.id.session = SessionId(id);
        venue.run(&request).expect("it runs");
        venue.account(ALICE).open_orders
    };
    assert_eq!(quote(&mut venue, 11), 1);
    run_in(&mut venue, (1, 10), lease(500));
    assert_eq!([quote(&mut venue, 12), quote(&mut venue, 13)], [2, 3]);
    venue.seal(0);
    assert_eq!(quote(&mut venue, 14), 0);
    run_in(&mut venue, (1, 10), lease(500));
    assert_eq!(quote(&mut venue, 15), 1);
    run_in(&mut venue, (1, 20), lease(500));
    assert_eq!([quote(&mut venue, 19), quote(&mut venue, 21)], [1, 2], "the wallet has moved");
}

/// Whether an action that a key sends under the lease of session 10 expires.
fn expires_under_lease(venue: &mut Venue, (key, nonce): (u32, u64), items: &[Op]) -> bool {
    let ops = items.iter().cloned().chain([Op::under_lease(SessionId(10)), cancel(9_999)]);
    let mut request = venue.request(ALICE, KeyId(key), ops);
    request.id.session = SessionId(nonce);
    rejection(&venue.run(&request).expect("it is answered").events) == Some(Reject::Expired)
}

#[test]
fn nothing_from_a_socket_that_its_maker_has_left_changes_the_new_quotes() {
    let (market, first_id, bids, asks) = Default::default();
    let pulls = [
        Op::Quote(Ladder { market, first_id, bids, asks }.into()),
        Op::CancelAll { market: None },
        Op::CancelAll { market: Some(market) },
        Op::Cancel(OrderRef::Tag(OrderTag(7).into())),
        Op::SetDeadMan { at: None },
    ];
    let batch = Vec::from_iter((100..1_099).map(|id| limit(id, Side::Sell, 1_002, 1)));
    for items in pulls.chunks(1).chain([&batch[..]]) {
        for key in [1, 2] {
            let mut venue = with_wallets(Rules::NEWEST);
            run_in(&mut venue, (1, 10), lease(500));
            assert!(!expires_under_lease(&mut venue, (key, 11), items));
            venue.seal(0);
            let has_orders = items.len() > 1;
            assert_eq!(expires_under_lease(&mut venue, (key, 12), items), has_orders);
            run_in(&mut venue, (1, 10), lease(500));
            run_in(&mut venue, (1, 20), lease(500));
            assert!(expires_under_lease(&mut venue, (key, 19), items), "{key} {:?}", items[0]);
            assert!(!expires_under_lease(&mut venue, (key, 21), items));
        }
    }
}

#[test]
fn a_lease_after_a_disconnect_with_a_high_number_holds_or_is_rejected() {
    for is_own in [true, false] {
        let mut venue = with_offer(false);
        let first = venue.request(ALICE, KeyId(0), [lease(60_000)]);
        venue.run(&first);
        let end = Op::Disconnect { session: first.id.session, seq: u64::MAX };
        run_in(&mut venue, (0, if is_own { first.id.session.0 } else { 100 }), end);
        let answer = rejection(&venue.send(ALICE, [lease(1_500)]));
        assert_eq!(answer, (!is_own).then_some(Reject::Expired));
        venue.send(ALICE, [limit(2, Side::Sell, 1_001, 10)]);
        assert_eq!([(); 2].map(|()| offers_a_second_later(&mut venue)), [is_own, false]);
    }
}

/// A known issue. Only the maker's own gateway knows of its death.
#[test]
#[should_panic(expected = "the dead maker was filled")]
fn known_a_taker_beats_word_of_a_death_that_misses_the_head_start() {
    let mut venue = with_offer(true);
    run_in(&mut venue, (0, 100), lease(60_000));
    for ms in [3_000, 100, 100, 100, 100] {
        let head = venue.machine.head();
        venue.apply(Entry::Close { block: head.id.next().number, time: head.time + Millis(ms) });
    }
    answered(&mut venue, &[(BOB, &[immediate(Side::Buy, 1_001, 1)])]);
    run_in(&mut venue, (0, 101), Op::Disconnect { session: SessionId(100), seq: u64::MAX });
    assert!(venue.feed.trades.is_empty(), "the dead maker was filled");
}

#[test]
fn beyond_the_rate_limit_one_empty_ladder_still_pulls_a_markets_quotes() {
    for (rules, first) in [(Rules(7), Some(Reject::RateLimit)), (Rules(8), None)] {
        let mut venue = Venue::under(rules, 1);
        let ops_per_block_max = Some(1_000);
        let limits = Amendment::Limits(SomeLimits { ops_per_block_max, ..SomeLimits::default() });
        venue.send(AccountId::VENUE, [admin(Admin::Amend(limits))]);
        let ladder = |levels: u32| {
            let bids = (1..=levels).map(|it| Level { price: Ticks(MARK - it), lots: Lots(1) });
            let (first_id, bids) = (ClientOrderId(1), bids.collect());
            Op::Quote(Ladder { market: MARKET, first_id, bids, asks: Vec::new() }.into())
        };
        for _ in 0..2 {
            venue.send(ALICE, vec![ladder(200); 6]);
            let pulls = [(); 2].map(|()| rejection(&venue.send(ALICE, [ladder(0)])));
            assert_eq!(pulls, [first, Some(Reject::RateLimit)]);
            assert_eq!(venue.account(ALICE).open_orders == 0, first.is_none());
        }
    }
}
