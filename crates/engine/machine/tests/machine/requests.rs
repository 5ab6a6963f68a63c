//! Sessions, keys and updates: `docs/traders/native-api.md`.

use crate::venue::*;
use kestrel_types::{codec::Packer, *};

fn in_session(session: u64, seq: u64) -> Request {
    let id = RequestId { key: KeyId(0), session: SessionId(session), seq };
    Request { account: ALICE, id, expires: None, ops: [Op::Withdraw(Atoms(1).into())].into() }
}

fn add_key(key: PublicKey, role: Role) -> Op {
    Op::AddKey(KeyGrant { key, role }.into())
}

#[test]
fn a_request_runs_once_and_never_after_a_later_one() {
    let mut venue = Venue::new(1);
    let first = venue.run(&in_session(7, 2)).unwrap().head.seq;
    let last = venue.run(&in_session(7, 5)).unwrap().head.seq;
    for seq in [2, 3, 5] {
        let request = in_session(7, seq);
        assert_eq!(venue.run(&request), None);
        assert_eq!(
            venue.feed.not_run.pop(),
            Some(NotRun { account: ALICE, id: request.id, first, last })
        );
    }
    assert!(venue.run(&in_session(8, 2)).is_some());
    assert_eq!(venue.account(ALICE).collateral, FUNDS - Atoms(3));
}

#[test]
fn the_least_recent_session_is_forgotten_but_cannot_run_again() {
    let mut venue = Venue::new(1);
    for session in (1..=128).map(|n| n * 10) {
        venue.run(&in_session(session, 1)).unwrap();
    }
    venue.seal_all();
    venue.run(&in_session(10, 2)).unwrap();
    venue.run(&in_session(5_000, 1)).unwrap();

    assert_eq!(venue.run(&in_session(20, 2)), None, "it was forgotten");
    assert_eq!(venue.run(&in_session(15, 1)), None, "it is below the floor");
    assert!(venue.run(&in_session(10, 3)).is_some(), "it was used recently");
    assert!(venue.run(&in_session(21, 1)).is_some());
    let Reply::Key(info) = venue.ask(Query::Key { account: Some(ALICE), key: key(1) }) else {
        panic!()
    };
    assert_eq!(info.session_floor, SessionId(30));
    venue.seal_all();
}

#[test]
fn bad_requests_are_skipped_and_their_neighbours_run() {
    Rules::supported().for_each(skips_bad_requests);
}

fn skips_bad_requests(rules: Rules) {
    let mut venue = Venue::under(rules, 1);
    let good = in_session(1, 1);
    let mut packer = Packer::default();
    if !rules.stops_at_unknown_requests() {
        packer.push_raw(&[0xff; 9]);
    }
    packer.push(&Request { account: AccountId(u32::MAX), ..good.clone() });
    packer.push(&Request { id: RequestId { key: KeyId(9), ..good.id }, ..good.clone() });
    packer.push(&Request { ops: vec![Op::cancel(ClientOrderId(1)); 1_001].into(), ..good.clone() });
    packer.push(&in_session(1, 0));
    packer.push(&good);
    let before = venue.feed.updates.len();
    venue.apply(Entry::Requests(packer.take()));
    let heads =
        venue.feed.updates[before..].iter().map(|(_, it)| (it.head.account, it.head.answer));
    let mut expected = vec![(ALICE, Some(Answer { id: good.id, ordinal: 2 }))];
    // The venue's own record of the withdrawal.
    expected.extend(rules.keeps_ledger().then_some((AccountId::VENUE, None)));
    assert_eq!(heads.collect::<Vec<_>>(), expected);
    assert_eq!(venue.feed.not_run, []);
}

#[test]
fn an_expired_request_is_answered_but_does_nothing() {
    let mut venue = Venue::new(1);
    venue.close();
    let now = venue.machine.head().time;
    for (expires, expired) in [(now - Millis(1), true), (now, false)] {
        let request = venue.request(ALICE, KeyId(0), [limit(4, Side::Buy, 900, 1)]);
        let answer = venue.run(&Request { expires: Some(expires), ..request }).unwrap();
        let rejected =
            Event::Rejected { client_id: Some(ClientOrderId(4)), reason: Reject::Expired };
        assert_eq!(answer.events[0] == rejected, expired);
    }
}

#[test]
fn an_answer_holds_its_own_events_and_others_get_theirs_after_it() {
    let mut venue = Venue::new(2);
    venue.send(BOB, [limit(1, Side::Sell, MARK, 1), limit(2, Side::Sell, MARK, 1)]);
    let before = venue.feed.updates.len();
    venue.send(ALICE, [immediate(Side::Buy, MARK, 2), Op::cancel(ClientOrderId(9))]);
    let updates: Vec<_> = venue.feed.updates[before..].iter().map(|(_, update)| update).collect();
    let shape =
        |it: &&Update| (it.head.account, it.head.seq.0, it.head.answer.is_some(), it.events.len());
    let shapes: Vec<_> = updates.iter().map(shape).collect();
    assert_eq!(shapes, [(ALICE, 2, true, 4), (BOB, 3, false, 1), (BOB, 4, false, 1)]);
    assert_eq!(updates[0].per_op().map(<[_]>::len).collect::<Vec<_>>(), [3, 1]);
}

#[test]
fn each_role_can_do_only_its_own_job() {
    let mut venue = Venue::new(1);
    assert_eq!(venue.send(ALICE, [add_key(key(50), Role::Trader)]), [Event::KeyAdded(KeyId(1))]);
    let spending = Grant { spend: Atoms(1), trade: false };
    let ops = [
        limit(1, Side::Buy, 900, 1),
        Op::Withdraw(Atoms(1).into()),
        Op::Call(kestrel_examples::probe::call(ALICE, &[], spending).into()),
        Op::RevokeKey(KeyId(77)),
        Op::SetPrices(vec![(MARKET, Ticks(MARK))]),
        admin(Admin::FundInsurance(Atoms(1))),
    ];
    for (account, key, expected) in [
        (ALICE, KeyId(0), [true, true, true, true, false, false]),
        (ALICE, KeyId(1), [true, false, false, false, false, false]),
        (AccountId::VENUE, KeyId(0), [false, false, false, true, false, true]),
        (AccountId::VENUE, ORACLE, [false, false, false, false, true, false]),
    ] {
        let permitted =
            |op| rejection(&venue.send_with(account, key, [op])) != Some(Reject::NotPermitted);
        assert_eq!(ops.clone().map(permitted), expected, "account {account}, key {key}");
    }
    let grab = venue.send(ALICE, [add_key(key(51), Role::Operator)]);
    assert_eq!(rejection(&grab), Some(Reject::NotPermitted));
}

#[test]
fn a_revoked_key_loses_its_rights_at_once_and_for_good() {
    let mut venue = Venue::new(1);
    assert_eq!(rejection(&venue.send(ALICE, [Op::RevokeKey(KeyId(0))])), Some(Reject::LastKey));
    let withdraw = Op::Withdraw(Atoms(1).into());
    let events =
        venue.send(ALICE, [add_key(key(50), Role::Owner), Op::RevokeKey(KeyId(0)), withdraw]);
    assert_eq!(events[1], Event::KeyRevoked(KeyId(0)));
    assert_eq!(rejection(&events[2..]), Some(Reject::NotPermitted));
    let again = venue.send_with(ALICE, KeyId(1), [add_key(key(1), Role::Owner)]);
    assert_eq!(rejection(&again), Some(Reject::AlreadyInUse));
    let live = vec![(KeyId(1), KeyGrant { key: key(50), role: Role::Owner })];
    assert_eq!(venue.ask(Query::Keys(ALICE)), Reply::Keys(live));
}

#[test]
fn an_account_has_room_for_64_live_keys() {
    let mut venue = Venue::new(1);
    let events = venue.send(ALICE, (100..164).map(|number| add_key(key(number), Role::Trader)));
    assert_eq!(
        (&events[62], rejection(&events[63..])),
        (&Event::KeyAdded(KeyId(63)), Some(Reject::TableFull))
    );
    let events = venue.send(ALICE, [Op::RevokeKey(KeyId(5)), add_key(key(163), Role::Trader)]);
    assert_eq!(events[1], Event::KeyAdded(KeyId(64)));
}

const ADDRESS: PublicKey = PublicKey::Address([7; 20]);

fn holder(venue: &mut Venue, query: Query) -> Result<AccountId, Reject> {
    venue.ask(Query::Rules);
    match venue.machine.query(&query) {
        Ok((_, Reply::Key(info))) => Ok(info.account),
        Err(QueryError::Rejected(why)) => Err(why),
        other => panic!("{other:?}"),
    }
}

fn home(venue: &mut Venue) -> Result<AccountId, Reject> {
    holder(venue, Query::Key { account: None, key: ADDRESS })
}

#[test]
fn up_to_rules_3_an_address_belongs_to_one_account() {
    let mut venue = Venue::under(Rules(3), 2);
    venue.send(BOB, [add_key(ADDRESS, Role::Trader)]);
    let open = admin(Admin::OpenAccount { owners: vec![ADDRESS], deposit: FUNDS });
    for (account, op) in [(ALICE, add_key(ADDRESS, Role::Trader)), (AccountId::VENUE, open)] {
        assert_eq!(rejection(&venue.send(account, [op])), Some(Reject::AlreadyInUse));
    }
    assert_eq!(home(&mut venue), Ok(BOB));
}

#[test]
fn a_strangers_claim_to_an_address_neither_locks_it_out_nor_shows_its_account() {
    let mut venue = Venue::under(Rules(3), 3);
    let claim = |venue: &mut Venue, account| {
        assert_eq!(
            venue.send(account, [add_key(ADDRESS, Role::Trader)]),
            [Event::KeyAdded(KeyId(1))]
        );
    };
    claim(&mut venue, ALICE);
    venue.send(ALICE, [Op::RevokeKey(KeyId(1))]);
    venue.seal_all();
    venue.apply(Entry::Activate(Rules::NEWEST));
    assert_eq!(home(&mut venue), Err(Reject::UnknownKey));
    claim(&mut venue, BOB);
    assert_eq!(home(&mut venue), Ok(BOB));
    claim(&mut venue, CAROL);
    assert_eq!(home(&mut venue), Err(Reject::AlreadyInUse), "nothing tells the two apart yet");
    venue.send_with(BOB, KeyId(1), [Op::cancel(ClientOrderId(1))]);
    assert_eq!(home(&mut venue), Ok(BOB));

    let mut among = |among| holder(&mut venue, Query::Holder { key: ADDRESS, among });
    assert_eq!(among(Among::Only(ALICE)), Ok(ALICE));
    assert_eq!(among(Among::ShownTo(Some(CAROL))), Ok(CAROL), "as if Bob had no such key");
    assert_eq!(among(Among::ShownTo(None)), Err(Reject::UnknownKey));
    venue.send(CAROL, [Op::SetViewer { viewer: ALICE, sees: true }]);
    let shown = Query::Holder { key: ADDRESS, among: Among::ShownTo(Some(ALICE)) };
    assert_eq!(holder(&mut venue, shown), Err(Reject::UnknownKey), "Carol does not answer for it");
    venue.send(BOB, [Op::RevokeKey(KeyId(1))]);
    assert_eq!(home(&mut venue), Ok(BOB), "a resend must not run again for Carol");
}

#[test]
fn the_operator_vouches_for_an_address_that_it_opens_an_account_with() {
    let mut venue = Venue::new(1);
    venue.send(ALICE, [add_key(ADDRESS, Role::Owner)]);
    let open = admin(Admin::OpenAccount { owners: vec![ADDRESS], deposit: FUNDS });
    assert_eq!(venue.send(AccountId::VENUE, [open])[0], Event::AccountOpened(BOB));
    assert_eq!(home(&mut venue), Ok(BOB));
}

#[test]
fn an_open_block_is_not_shown_to_queries() {
    let mut venue = Venue::new(1);
    assert_eq!(venue.machine.query(&Query::Venue), Err(QueryError::Busy));
    venue.close();
    assert_eq!(venue.machine.query(&Query::Venue).unwrap().0.count, 2);
}

#[test]
fn an_answer_begins_with_its_result_although_a_doomed_order_had_the_id() {
    let mut venue = Venue::new(2);
    venue.send(ALICE, [limit(1, Side::Buy, 99, 1_000)]);
    for first in (0..50_000).step_by(1_000) {
        venue.send(BOB, (first..first + 1_000).map(|id| limit(id, Side::Buy, 50, 1_000)));
    }
    for account in [BOB, ALICE] {
        venue.send(account, [Op::CancelAll { market: None }]);
    }
    let seen = venue.feed.updates.len();
    venue.send(ALICE, [limit(1, Side::Buy, 98, 1_000)]);
    let [(_, removal), (_, answer)] = &venue.feed.updates[seen..] else { panic!("two updates") };
    assert!(matches!(removal.events[..], [Event::Removed { reason: RemoveReason::CancelAll, .. }]));
    assert!(matches!(answer.events[..], [Event::Placed { .. }]));
    assert!(removal.head.answer.is_none() && answer.head.answer.is_some());
    assert_eq!(answer.head.seq.0, removal.head.seq.0 + 1);
}
