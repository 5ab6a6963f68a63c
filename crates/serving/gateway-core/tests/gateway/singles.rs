//! Requests of the gateway's own process, each in a session of its own.

use crate::rig::*;
use kestrel_gateway_core::{ConnId, Settings};
use kestrel_types::{client_wire::*, *};

fn submit(rig: &mut Rig, account: u32, session: u64, op: Op) -> ConnId {
    submit_all(rig, account, session, &[op])
}

fn submit_all(rig: &mut Rig, account: u32, session: u64, ops: &[Op]) -> ConnId {
    submit_as(rig, (account, 0), session, ops)
}

fn submit_as(rig: &mut Rig, (account, key): (u32, u32), session: u64, ops: &[Op]) -> ConnId {
    let key = KeyInfo {
        account: AccountId(account),
        id: KeyId(key),
        role: Role::Owner,
        session_floor: SessionId(0),
        last_update: UpdateSeq(0),
    };
    let body = codec::encode(&(None::<Millis>, ops));
    rig.gateway.shard.submit(rig.now, (key, SessionId(session), 1), ops, &body)
}

fn answers(rig: &Rig, conn: ConnId) -> Vec<FromGateway> {
    let mut bytes = rig.gateway.shard.output(conn);
    let frames = std::iter::from_fn(|| take_frame(&mut bytes, usize::MAX).unwrap());
    let messages = frames.map(|body| codec::decode(body).unwrap());
    messages.filter(|it| !matches!(it, FromGateway::Block(_))).collect()
}

#[test]
fn each_of_an_accounts_thousands_of_single_requests_gets_its_own_answer_and_a_copy_the_same() {
    let mut rig = Rig::new(1, Settings::default());
    let sessions = Vec::from_iter((1..=3_000).chain([7]));
    let conns = Vec::from_iter(sessions.iter().map(|it| submit(&mut rig, 1, *it, order())));
    rig.run_ms(500);
    let late = submit(&mut rig, 1, 7, order());
    rig.run_ms(500);
    for (conn, session) in conns.iter().zip(sessions) {
        let [FromGateway::Answered(update)] = &answers(&rig, *conn)[..] else {
            panic!("{session}")
        };
        assert_eq!(update.head.answer.unwrap().id.session, SessionId(session));
    }
    assert_eq!(answers(&rig, late), answers(&rig, conns[6]));
}

#[test]
fn a_flood_of_single_requests_gets_no_quiet_account_refused() {
    let mut rig = Rig::new(1, Settings { window_ops_min: 100, ..Settings::default() });
    rig.capacity = 0;
    (1..=500).for_each(|session| _ = submit(&mut rig, 1, session, order()));
    rig.run_ms(400);
    let [more, quiet] = [1, 2].map(|account| submit(&mut rig, account, 501, order()));
    assert_eq!(answers(&rig, more), [FromGateway::Refused { seq: 1, why: Refusal::Overloaded }]);
    assert_eq!(answers(&rig, quiet), []);
}

#[test]
fn an_accounts_share_counts_each_single_request_at_its_own_size() {
    let mut rig = Rig::new(1, Settings { window_ops_min: 2_000, ..Settings::default() });
    rig.capacity = 0;
    let cancels = vec![Op::cancel(ClientOrderId(1)); 200];
    (1..=20).for_each(|session| _ = submit_all(&mut rig, 1, session, &cancels));
    (1..=60).for_each(|session| _ = submit(&mut rig, 2, session, order()));
    rig.run_ms(400);
    let small = submit_all(&mut rig, 2, 61, &cancels);
    let large = submit_all(&mut rig, 1, 61, &cancels[..1]);
    assert_eq!([small, large].map(|conn| answers(&rig, conn).len()), [0, 1]);
}

#[test]
fn copies_of_one_request_reach_the_log_twice_however_many_come() {
    let mut rig = Rig::new(1, Settings::default());
    let mut conns = Vec::new();
    for _ in 0..100 {
        conns.extend([(); 3].map(|()| submit(&mut rig, 1, 7, order())));
        rig.run_ms(20);
    }
    rig.run_ms(500);
    assert_eq!(rig.venue.logged, 2);
    let first = answers(&rig, conns[0]);
    assert!(matches!(first[..], [FromGateway::Answered(_)]));
    assert!(conns.iter().all(|it| answers(&rig, *it) == first));
}

#[test]
fn a_copy_goes_in_the_place_of_one_whose_sender_has_left() {
    let mut rig = Rig::new(1, Settings::default());
    let [first, copy] = [(); 2].map(|()| submit(&mut rig, 1, 7, order()));
    rig.gateway.shard.disconnect(first);
    rig.run_ms(500);
    assert!(matches!(answers(&rig, copy)[..], [FromGateway::Answered(_)]));
}

#[test]
fn no_flood_of_a_firms_own_keys_gets_a_kill_a_revocation_or_a_veto_refused() {
    let stops = [Op::kill_switch(None, true), Op::RevokeKey(KeyId(1)), Op::VetoRecovery];
    for flood in [order(), Op::cancel(ClientOrderId(1))].iter().chain(&stops) {
        let mut rig = Rig::new(1, Settings { window_ops_min: 1_000, ..Settings::default() });
        rig.activate(Rules::NEWEST);
        rig.run_ms(300);
        rig.capacity = 0;
        let thief =
            |rig: &mut Rig, session| submit_as(rig, (1, 1), session, std::slice::from_ref(flood));
        (1..=2_000).for_each(|session| _ = thief(&mut rig, session));
        rig.run_ms(400);
        let more = thief(&mut rig, 2_001);
        assert_eq!(answers(&rig, more).len(), 1, "{flood:?} has passed the window");
        for (session, stop) in (1..).zip(&stops) {
            let conn =
                submit_all(&mut rig, 1, session, &[stop.clone(), Op::cancel(ClientOrderId(2))]);
            assert_eq!(answers(&rig, conn), [], "{stop:?} under {flood:?}");
        }
    }
}
