//! Which sessions a key forgets: `docs/traders/native-api.md`.

use crate::venue::*;
use kestrel_types::*;
use rand::{Rng, SeedableRng};
use std::collections::BTreeSet;

const HOUR: u64 = 3_600_000;
const SIGNER: KeyId = KeyId(1);

fn with_signer(rules: Rules) -> Venue {
    let mut venue = Venue::under(rules, 2);
    let grant = KeyGrant { key: PublicKey::Address([7; 20]), role: Role::Trader };
    assert_eq!(venue.send(ALICE, [Op::AddKey(grant.into())]), [Event::KeyAdded(SIGNER)]);
    venue
}

fn runs(venue: &mut Venue, key: KeyId, session: u64, seq: u64) -> bool {
    let id = RequestId { key, session: SessionId(session), seq };
    let ops = [Op::cancel(ClientOrderId(1))].into();
    venue.run(&Request { account: ALICE, id, expires: None, ops }).is_some()
}

/// Sends `ahead` nonces of an hour from now, and tells how many of 2,000 ordinary ones then run.
fn ordinary_nonces_after(rules: Rules, ahead: u64) -> usize {
    let mut venue = with_signer(rules);
    let future = (0..ahead).map(|n| START.0 + HOUR + n);
    assert!(future.clone().all(|nonce| runs(&mut venue, SIGNER, nonce, 1)));
    let ordinary = START.0 - 2_000..START.0;
    let ran = ordinary.clone().filter(|nonce| runs(&mut venue, SIGNER, *nonce, 1)).count();
    venue.seal_all();
    assert!(!future.chain(ordinary).any(|nonce| runs(&mut venue, SIGNER, nonce, 1)));
    ran
}

#[test]
fn nonces_from_the_future_lock_no_signer_out() {
    for ahead in [1, 128, 129, 1_000, 1_023] {
        assert_eq!(ordinary_nonces_after(Rules::NEWEST, ahead), 2_000, "{ahead} ahead");
    }
    assert_eq!(ordinary_nonces_after(Rules(2), 1), 128, "stored logs replay as they ran");
}

#[test]
fn a_signer_whose_clock_is_a_little_fast_is_never_refused() {
    let mut venue = with_signer(Rules::NEWEST);
    let nonces = START.0 + 5_000..START.0 + 8_000;
    assert!(nonces.clone().all(|nonce| runs(&mut venue, SIGNER, nonce, 1)));
    assert!(!nonces.into_iter().any(|nonce| runs(&mut venue, SIGNER, nonce, 1)));
}

#[test]
fn a_signer_whose_clock_was_an_hour_fast_is_served_once_it_is_right() {
    let mut venue = with_signer(Rules::NEWEST);
    let (fast, right) = (START.0 + HOUR..START.0 + HOUR + 3_000, START.0 - 2_000..START.0);
    assert_eq!(fast.clone().filter(|nonce| runs(&mut venue, SIGNER, *nonce, 1)).count(), 1_024);
    assert!(right.clone().all(|nonce| runs(&mut venue, SIGNER, nonce, 1)));
    assert!(!fast.chain(right).any(|nonce| runs(&mut venue, SIGNER, nonce, 1)));
}

#[test]
fn a_signer_that_was_an_hour_fast_with_the_venue_is_served_after_the_step_back() {
    let mut venue = with_signer(Rules::NEWEST);
    let mut used = Vec::new();
    for time in [START.0, START.0 + HOUR, START.0 + 5_000] {
        let block = venue.machine.head().id.next().number;
        venue.apply(Entry::Close { block, time: Millis(time) });
        let nonces = time - 1_000..time;
        assert!(nonces.clone().all(|nonce| runs(&mut venue, SIGNER, nonce, 1)), "at {time}");
        used.extend(nonces);
    }
    assert!(!used.into_iter().any(|nonce| runs(&mut venue, SIGNER, nonce, 1)));
    assert!(!runs(&mut venue, SIGNER, START.0 + HOUR / 2, 1), "only the present is open");
    venue.seal_all();
}

#[test]
fn the_search_for_a_forgotten_nonce_covers_its_answer_and_goes_back_about_twice_as_far() {
    let mut venue = with_signer(Rules(3));
    let (noop, mut answers) = ([Op::cancel(ClientOrderId(1))], Vec::new());
    for nonce in (START.0 - 6_000..START.0).step_by(2) {
        answers.push((nonce, signed(&mut venue, nonce, &noop).unwrap().head.seq));
        if answers.len() == 300 {
            venue.seal_all();
            venue.apply(Entry::Activate(Rules::NEWEST));
        }
    }
    venue.seal_all();
    for (nonce, answer) in answers {
        // The odd ones never ran.
        for nonce in [nonce, nonce - 1].into_iter().filter(|it| *it < START.0 - 300) {
            assert_eq!(signed(&mut venue, nonce, &noop), None);
            let NotRun { first, last, .. } = *venue.feed.not_run.last().unwrap();
            assert!((first..=last).contains(&answer), "{nonce}");
            let is_recent = nonce > START.0 - 2_000;
            assert!(!is_recent || last.0 - first.0 <= 2 * (last.0 - answer.0), "{nonce}: {first}");
        }
    }
}

#[test]
fn an_address_forgets_its_lowest_nonce_and_not_its_oldest() {
    let mut venue = with_signer(Rules::NEWEST);
    assert!([5_000].into_iter().chain(1..=200).all(|nonce| runs(&mut venue, SIGNER, nonce, 1)));
    assert!(runs(&mut venue, SIGNER, 4_000, 1));
}

#[test]
fn the_highest_native_session_does_not_end_its_key() {
    let mut venue = Venue::new(1);
    let sessions = [u64::MAX].into_iter().chain((0..300).map(|n| SessionId::at(START, n).0));
    sessions.for_each(|session| assert!(runs(&mut venue, KeyId(0), session, 1), "{session}"));
}

#[test]
fn no_nonce_runs_twice_across_an_activation() {
    for seed in 0..8 {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (mut venue, mut ran) = (with_signer(Rules(2)), BTreeSet::new());
        for round in 0..6 {
            for _ in 0..400 {
                let now = venue.machine.head().time.0;
                let nonce = random.random_range(now - 600..now + 1_500);
                let is_new = !runs(&mut venue, SIGNER, nonce, 1) || ran.insert(nonce);
                assert!(is_new, "seed {seed}: {nonce} ran twice");
            }
            venue.seal_all();
            if round == 2 {
                venue.apply(Entry::Activate(Rules::NEWEST));
            }
        }
        assert!(ran.len() > 800, "seed {seed}: only {} ran", ran.len());
        assert!(!ran.iter().any(|nonce| runs(&mut venue, SIGNER, *nonce, 1)), "seed {seed}");
    }
}

fn signed(venue: &mut Venue, nonce: u64, ops: &[Op]) -> Option<Update> {
    let id = RequestId { key: SIGNER, session: SessionId(nonce), seq: 1 };
    venue.run(&Request { account: ALICE, id, expires: None, ops: ops.into() })
}

#[test]
fn an_action_under_a_revoked_token_neither_runs_nor_spends_its_nonce() {
    for rules in [Rules(6), Rules::NEWEST] {
        let (mut venue, token) = (with_signer(rules), KeyId(2));
        let grant = KeyGrant { key: PublicKey::Ed25519([8; 32]), role: Role::Reader };
        assert_eq!(venue.send(ALICE, [Op::AddKey(grant.into())]), [Event::KeyAdded(token)]);
        let mark = Op::cancel(ClientOrderId(BOUND_MARK));
        let plain = [Op::under_token(token), mark.clone()];
        let leased = [Op::under_token(token), Op::under_lease(SessionId(1)), mark.clone()];
        let runs = |venue: &mut Venue, nonce, ops: &[Op]| signed(venue, nonce, ops).is_some();
        assert!(runs(&mut venue, 1, &plain) && runs(&mut venue, 2, &leased));
        venue.send(ALICE, [Op::RevokeKey(token)]);
        let is_old = rules == Rules(6);
        assert_eq!([runs(&mut venue, 3, &plain), runs(&mut venue, 4, &leased)], [is_old; 2]);
        assert_eq!(runs(&mut venue, 3, &[mark]), !is_old, "its verified copy");
    }
}

#[test]
fn the_venue_gives_each_order_of_an_address_an_id_of_its_own() {
    let mut venue = with_signer(Rules::NEWEST);
    let bid = |price| limit(u64::MAX, Side::Buy, price, 200);
    let mut ids = BTreeSet::new();
    for nonce in 1..=3 {
        for event in signed(&mut venue, nonce, &[bid(900), bid(0), bid(900)]).unwrap().events {
            if let Event::Placed { order, .. } | Event::Declined { order, .. } = event {
                assert!(order.client_id.0 < 1 << 53 && ids.insert(order.client_id));
            }
        }
    }
    assert_eq!(ids.len(), 9);
    let native = venue.send(ALICE, [bid(900)]);
    assert!(matches!(native[0], Event::Placed { order, .. } if order.client_id.0 == u64::MAX));
}

#[test]
fn no_two_orders_on_the_venue_get_one_id() {
    let mut venue = with_signer(Rules(6));
    let grant = KeyGrant { key: PublicKey::Address([9; 20]), role: Role::Trader };
    venue.send(BOB, [Op::AddKey(grant.into())]);
    let mut ids = BTreeSet::new();
    let mut place = |venue: &mut Venue, account, nonce, ops: &[Op]| {
        let id = RequestId { key: SIGNER, session: SessionId(nonce), seq: 1 };
        let answer = venue.run(&Request { account, id, expires: None, ops: ops.into() }).unwrap();
        for event in answer.events {
            if let Event::Placed { order: Order { client_id, .. }, .. } = event {
                let is_a_mark = client_id.0 % 1_024 >= BOUND_MARK;
                assert!(
                    client_id.is_numbered() && !is_a_mark && ids.insert(client_id),
                    "{event:?}"
                );
            }
        }
    };
    let bid = limit(u64::MAX, Side::Buy, 900, 200);
    (1..=5).for_each(|nonce| place(&mut venue, ALICE, nonce, std::slice::from_ref(&bid)));
    venue.seal(0);
    venue.apply(Entry::Activate(Rules::NEWEST));
    for nonce in 6..12 {
        for account in [BOB, ALICE] {
            let level =
                |at| Level { price: Ticks(800 - 100 * (nonce as u32 % 2) - at), lots: Lots(200) };
            let (first_id, bids) = (ClientOrderId::TO_BE_NUMBERED, (0..99).map(level).collect());
            let ladder = Ladder { market: MARKET, first_id, bids, asks: Vec::new() };
            place(
                &mut venue,
                account,
                nonce,
                &[bid.clone(), Op::Quote(ladder.into()), bid.clone()],
            );
        }
        venue.close();
    }
    assert_eq!(ids.len(), 5 + 12 * 101);
    let oldest = venue.send(ALICE, [Op::cancel(*ids.first().unwrap())]);
    assert!(matches!(oldest[0], Event::Cancelled { .. }), "it has kept its id");
    // One that has ended can still be dated, which bounds a search for its fills.
    let ended = *ids.iter().nth(6).unwrap();
    let query = Query::OrderTimes { account: BOB, orders: vec![ended, *ids.first().unwrap()] };
    let Reply::OrderTimes(times) = venue.ask(query) else { panic!() };
    assert_eq!((times[0].map(|it| it.time), times[1]), (Some(START + Millis(1_100)), None));
}

#[test]
fn what_an_address_sends_after_a_held_taker_stays_behind_it() {
    // Under rules 4 the taker first removes its account's offer. Since then the cancel beats its turn.
    for (rules, left) in [(Rules(4), vec![]), (Rules::NEWEST, vec![Side::Sell])] {
        let mut venue = with_signer(rules);
        let hold = admin(Admin::HoldTakers { market: MARKET, holds: true });
        venue.send(AccountId::VENUE, [hold]);
        venue.send(ALICE, [limit(1, Side::Sell, MARK, 200)]);
        signed(&mut venue, 1, &[limit(2, Side::Buy, MARK, 400)]);
        signed(&mut venue, 2, &[Op::cancel(ClientOrderId(2))]);
        venue.close();
        let query = Query::Orders { account: ALICE, after: OrderId(0), limit: 9 };
        let Reply::Orders(orders) = venue.ask(query) else { panic!() };
        assert_eq!(Vec::from_iter(orders.iter().map(|it| it.order.side)), left, "rules {rules}");
        let answers = venue.feed.updates.iter().filter_map(|it| it.1.head.answer);
        let nonces = answers.filter(|it| it.id.key == SIGNER).map(|it| it.id.session.0);
        assert_eq!(Vec::from_iter(nonces), [1, 2], "rules {rules}");
    }
}

#[test]
fn a_revoked_address_adds_nothing_to_its_accounts_stream() {
    let mut venue = with_signer(Rules::NEWEST);
    let bid = [limit(1, Side::Buy, 900, 200)];
    let first = signed(&mut venue, 1, &bid).unwrap().head.seq;
    venue.send(ALICE, [Op::RevokeKey(SIGNER)]);
    assert_eq!([2, 1].map(|nonce| signed(&mut venue, nonce, &bid)), [None, None]);
    let [new, resent] = venue.feed.not_run[..] else { panic!("both are told") };
    assert!(new.first > new.last && (resent.first, resent.last) == (first, first));
}

#[test]
fn an_ended_session_is_forgotten_before_an_idle_one_unless_it_is_recent() {
    for (rules, age, stays) in [(8, 60_000, true), (8, 50_000, false), (7, 60_000, false)] {
        let mut venue = Venue::under(Rules(rules), 1);
        let session = |number| SessionId::at(START - Millis(age), number).0;
        assert!(runs(&mut venue, KeyId(0), session(0), 1));
        assert!((1..200).all(|it| runs(&mut venue, KeyId(0), session(it), u64::MAX)));
        assert_eq!(runs(&mut venue, KeyId(0), session(0), 2), stays);
    }
}
