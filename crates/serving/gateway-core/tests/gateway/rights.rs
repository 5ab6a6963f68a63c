//! Logon, who may read what, revocation, and clients that break the protocol.

use crate::{rig::*, venue::secret};
use kestrel_client::{Identity, Notice, Session};
use kestrel_gateway_core::Settings;
use kestrel_types::{client_wire::*, node_wire::*, *};
use rand::Rng;

#[test]
fn only_an_account_and_the_operator_read_its_orders_and_events() {
    let mut rig = Rig::new(1, Settings::default());
    let guest = rig.add(Session::guest());
    let [operator, owner, other] =
        [0, 1, 2].map(|account| rig.log_on(account, 0, Updates::AnswersOnly));
    let (account, stream) = (AccountId(1), Stream::Account(AccountId(1)));
    let orders = Query::Orders { account, after: OrderId(0), limit: 1 };
    let history = Query::History { stream, after: 0, limit: 1 };
    for (user, may) in [(guest, false), (other, false), (owner, true), (operator, true)] {
        let session = &mut rig.users[user].session;
        for (id, query) in (0..).zip([Query::Markets, orders.clone(), history.clone()]) {
            session.send(&ToGateway::Query { id, at_least: BlockId::FIRST, query: query.into() });
        }
        session.subscribe(stream, None);
        rig.run_ms(300);
        let granted = rig.users[user].notices.iter().filter_map(|notice| match notice {
            Notice::Reply { id, result } => Some((*id, result.is_ok())),
            Notice::Subscribed { .. } => Some((3, true)),
            Notice::Ended { why: ReadError::NotPermitted, .. } => Some((3, false)),
            _ => None,
        });
        let mut granted: Vec<_> = granted.collect();
        granted.sort();
        assert_eq!(granted, [(0, true), (1, may), (2, may), (3, may)], "user {user}");
    }
    rig.users[owner].session.send(&ToGateway::Control {
        id: 9,
        node: None,
        control: Control::Status,
    });
    rig.submit(guest, order());
    rig.run_ms(10);
    let denied = Notice::Controlled { id: 9, result: Err("that needs the operator's key".into()) };
    assert_eq!(rig.users[owner].notices.last(), Some(&denied));
    assert_eq!(rig.users[guest].fates()[&1], Fate::Refused(Refusal::NoKey));
}

#[test]
fn a_revoked_key_sees_nothing_after_its_revocation_and_cannot_log_on() {
    let mut rig = Rig::new(1, Settings::default());
    let [owner, trader] = [0, 1].map(|key| rig.log_on(1, key, Updates::FromNow));
    rig.submit(owner, Op::RevokeKey(KeyId(1)));
    rig.submit(owner, order());
    rig.run_ms(200);
    assert_eq!(rig.users[trader].error, Some(Goodbye::Revoked.into()));
    assert_eq!((rig.users[trader].updates().len(), rig.users[owner].updates().len()), (1, 2));
    rig.reconnect(trader);
    rig.run_ms(300);
    assert_eq!(rig.users[trader].error, Some(Goodbye::UnknownKey.into()));
}

#[test]
fn a_gateway_whose_feed_is_late_tells_a_revoked_key_nothing_newer() {
    let mut rig = Rig::new(1, Settings::default());
    let [owner, revoked, kept] = [0, 1, 0].map(|key| rig.log_on(1, key, Updates::AnswersOnly));
    let withhold = |rig: &mut Rig, is_on| {
        rig.replicas.values_mut().for_each(|it| it.withholds_feed = is_on);
    };
    withhold(&mut rig, true);
    rig.submit(owner, Op::RevokeKey(KeyId(1)));
    rig.submit(owner, order());
    rig.run_ms(150);
    let stream = Stream::Account(AccountId(1));
    for user in [revoked, kept] {
        let query = Query::History { stream, after: 0, limit: 9 }.into();
        rig.users[user].session.send(&ToGateway::Query { id: 0, at_least: BlockId::FIRST, query });
        rig.users[user].session.subscribe(stream, Some(0));
    }
    rig.run_ms(200);
    withhold(&mut rig, false);
    rig.run_ms(500);
    let replies = |user: usize| {
        rig.users[user].notices.iter().filter(|it| matches!(it, Notice::Reply { .. })).count()
    };
    assert_eq!(rig.users[revoked].error, Some(Goodbye::Revoked.into()));
    assert!(rig.users[revoked].updates().len() <= 1, "it saw the order after its revocation");
    assert_eq!((replies(revoked), replies(kept), rig.users[kept].updates().len()), (0, 1, 2));
}

#[test]
fn only_the_operator_reads_a_programs_storage() {
    let mut rig = Rig::new(1, Settings::default());
    let guest = rig.add(Session::guest());
    let [operator, trader] = [0, 1].map(|account| rig.log_on(account, 0, Updates::AnswersOnly));
    for (user, may) in [(guest, false), (trader, false), (operator, true)] {
        let query = Query::Storage { program: AccountId(2), key: "shares".into() }.into();
        rig.users[user].session.send(&ToGateway::Query { id: 0, at_least: BlockId::FIRST, query });
        rig.run_ms(300);
        let last = rig.users[user].notices.last();
        assert!(matches!(last, Some(Notice::Reply { result, .. }) if result.is_ok() == may));
    }
}

#[test]
fn a_key_revoked_while_its_look_up_is_under_way_does_not_log_on() {
    let mut rig = Rig::new(1, Settings::default());
    let owner = rig.log_on(1, 0, Updates::FromNow);
    let trader = rig.add(session(1, 1, Updates::AnswersOnly));
    let is_reply = |message: &FromReplica| matches!(message, FromReplica::Reply { .. });
    let (node, reply) = loop {
        rig.run_ms(10);
        let mut outboxes =
            rig.replicas.iter_mut().map(|(node, replica)| (*node, &mut replica.outbox));
        if let Some(held) =
            outboxes.find_map(|(node, it)| Some((node, it.remove(it.iter().position(is_reply)?)?)))
        {
            break held;
        }
    };
    rig.submit(owner, Op::RevokeKey(KeyId(1)));
    rig.run_ms(200);
    rig.gateway.uplink.receive(rig.now, node, reply);
    rig.run_ms(10);
    assert_eq!(rig.users[trader].error, Some(Goodbye::Revoked.into()));
}

#[test]
fn another_accounts_key_does_not_log_on() {
    let mut rig = Rig::new(1, Settings::default());
    let identity = Identity { account: AccountId(1), key: secret(AccountId(2), KeyId(0)) };
    let user = rig.add(Session::new(identity, SessionId(1), Updates::FromNow));
    rig.run_ms(300);
    assert_eq!(rig.users[user].error, Some(Goodbye::UnknownKey.into()));
}

/// The goodbye that a new connection gets for some bytes, within `ms`.
fn goodbye_for(rig: &mut Rig, bytes: &[u8], ms: u64) -> Option<Goodbye> {
    let conn = rig.gateway.shard.connect(rig.now, rig.rng.random());
    rig.gateway.shard.receive(rig.now, conn, bytes);
    rig.run_ms(ms);
    let (mut output, mut last) = (rig.gateway.shard.output(conn), None);
    while let Some(body) = take_frame(&mut output, usize::MAX).unwrap() {
        last = codec::decode(body).ok();
    }
    rig.gateway.shard.disconnect(conn);
    if let Some(FromGateway::Bye(why)) = last { Some(why) } else { None }
}

fn frames(messages: &[ToGateway]) -> Vec<u8> {
    let mut bytes = Vec::new();
    messages.iter().for_each(|message| frame::put(message, &mut bytes));
    bytes
}

#[test]
fn a_logon_signed_for_another_challenge_fails() {
    let mut rig = Rig::new(1, Settings::default());
    let (mut session, mut hello) = (session(1, 0, Updates::FromNow), Vec::new());
    frame::put(&FromGateway::Hello { version: GREETING_VERSION, challenge: [0; 32] }, &mut hello);
    session.receive(&hello, drop).unwrap();
    assert_eq!(goodbye_for(&mut rig, session.output(), 0), Some(Goodbye::BadSignature));
}

#[test]
fn each_breach_of_the_protocol_is_named() {
    let mut rig = Rig::new(1, Settings::default());
    let logon = |version| ToGateway::Logon {
        version,
        seen: BlockId::FIRST,
        credentials: None,
        seen_at: None,
    };
    let request =
        |seq| ToGateway::Request { seq, resend: false, expires: None, ops: [order()].into() };
    for (bytes, expected) in [
        (frames(&[logon(4)]), "the gateway speaks protocol version 5"),
        (frames(&[logon(6)]), "the gateway speaks protocol version 5"),
        (frames(&[ToGateway::Ping]), "starts with one logon"),
        (frames(&[logon(5), logon(5)]), "starts with one logon"),
        (frames(&[logon(5), request(0)]), "must rise"),
        (frames(&[logon(5), request(2), request(2)]), "must rise"),
        (b"GET / HTTP/1.1\r\n".into(), "over the limit of 4096"),
        (vec![1, 0, 0, 0, 99], "malformed message"),
        (vec![7, 0, 0, 0, 0, 5, 0, 0, 0, 0, 0], "1 bytes after its end"),
    ] {
        let why = goodbye_for(&mut rig, &bytes, 0).unwrap().to_string();
        assert!(why.contains(expected), "{why}");
    }
    let seen = BlockId { number: BlockNumber(u64::MAX), lane: Lane::Fast };
    let subscribe = ToGateway::Subscribe { stream: Stream::Trades(MarketId(0)), after: None };
    let from_the_future = frames(&[
        ToGateway::Logon { version: 5, seen, credentials: None, seen_at: None },
        subscribe,
    ]);
    assert_eq!(goodbye_for(&mut rig, &from_the_future, 10), Some(Goodbye::Behind));
    assert_eq!(goodbye_for(&mut rig, &[9, 0], 16_000), Some(Goodbye::LogonTimeout));
}

#[test]
fn random_frames_from_a_client_with_a_key_reach_no_panic_and_no_other_client() {
    let mut rig = Rig::new(1, Settings::default());
    let healthy = rig.log_on(1, 0, Updates::FromNow);
    let key = KeyInfo {
        account: AccountId(1),
        id: KeyId(0),
        role: Role::Owner,
        session_floor: SessionId(0),
        last_update: UpdateSeq(0),
    };
    for _ in 0..2_000 {
        for _ in 0..50 {
            let (conn, mut bytes) =
                (rig.gateway.shard.connect_trusted(Some((key, SessionId(1)))), vec![]);
            let body = (0..rig.rng.random_range(0..10)).map(|_| rig.rng.random_range(0..5u8));
            frame::put_with(&mut bytes, |out| out.extend(body));
            rig.gateway.shard.receive(rig.now, conn, &bytes);
            rig.gateway.shard.disconnect(conn);
        }
        rig.run_ms(10);
    }
    rig.submit(healthy, order());
    rig.run_ms(200);
    assert!(matches!(rig.users[healthy].fates()[&1], Fate::Acknowledged(..)));
}

#[test]
fn an_owner_reads_its_program_but_never_as_it_and_nothing_from_its_hand_over_on() {
    let (mut rig, program) = (Rig::new(1, Settings::default()), AccountId(7));
    rig.activate(Rules::NEWEST);
    rig.venue.owners.insert(program, AccountId(1));
    rig.venue.emit(program, None, vec![Event::Done]);
    let [reader, maker, other] =
        [1, 1, 2].map(|account| rig.log_on(account, 0, Updates::AnswersOnly));
    let stream = Stream::Account(program);
    let ask = |rig: &mut Rig, user: usize, id, query: Query| {
        rig.users[user].session.send(&ToGateway::Query {
            id,
            at_least: BlockId::FIRST,
            query: query.into(),
        });
        rig.run_ms(400);
    };
    let answered = |rig: &Rig, user: usize| {
        let ids = rig.users[user].notices.iter().filter_map(|notice| match notice {
            Notice::Reply { id, result } if result.is_ok() => Some(*id),
            _ => None,
        });
        (Vec::from_iter(ids), rig.users[user].updates().len())
    };
    let history = Query::History { stream, after: 0, limit: 9 };
    for user in [reader, other] {
        rig.users[user].session.subscribe(stream, Some(0));
        ask(&mut rig, user, 1, history.clone());
        let (input, gas_limit, late_gas_limit, grant) = Default::default();
        let call =
            Call { target: Target::Program(AccountId(8)), input, gas_limit, late_gas_limit, grant };
        let (traced, reader) = (call.clone().into(), TraceReader::Sender);
        ask(&mut rig, user, 6, Query::Trace { sender: program, call: traced, reader });
        ask(&mut rig, user, 2, Query::DryRun { sender: program, call });
        ask(
            &mut rig,
            user,
            3,
            Query::ShownAccount { account: AccountId(3), viewer: Some(program) },
        );
        ask(&mut rig, user, 4, Query::Storage { program, key: "k".into() });
    }
    assert_eq!([reader, other].map(|it| answered(&rig, it)), [(vec![1], 1), (vec![], 0)]);

    rig.replicas.values_mut().for_each(|it| it.withholds_feed = true);
    rig.submit(maker, Manage::HandOver(None).of(program));
    rig.run_ms(150);
    rig.venue.emit(program, None, vec![Event::Done]);
    ask(&mut rig, reader, 5, history);
    rig.replicas.values_mut().for_each(|it| it.withholds_feed = false);
    rig.run_ms(500);
    assert_eq!(answered(&rig, reader), (vec![1], 1));
    assert_eq!(
        [reader, maker].map(|it| rig.users[it].error.clone()),
        [Some(Goodbye::HandedOver.into()), None]
    );
}
