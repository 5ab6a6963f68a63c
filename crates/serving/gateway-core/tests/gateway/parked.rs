//! A request that waits at the gateway for room is treated like any other in flight.

use crate::{overload::stuck, rig::*};
use kestrel_client::Notice;
use kestrel_types::{client_wire::*, *};

/// Sends requests as resends, and gives the last one's number.
fn resend(rig: &mut Rig, user: usize, requests: impl IntoIterator<Item = Vec<Op>>) -> u64 {
    let (User { session, conn, .. }, mut bytes, mut seq) = (&mut rig.users[user], Vec::new(), 0);
    for ops in requests {
        seq = session.submit(&ops, None, ());
        let request = ToGateway::Request { seq, resend: true, expires: None, ops: ops.into() };
        frame::put(&request, &mut bytes);
    }
    session.wrote(session.output().len());
    rig.gateway.shard.receive(rig.now, conn.unwrap(), &bytes);
    seq
}

/// Five times what the window of [`stuck`] holds.
fn batches() -> Vec<Vec<Op>> {
    vec![vec![order(); 100]; 100]
}

fn cancel() -> Op {
    Op::cancel(ClientOrderId(1))
}

fn lease() -> Op {
    Op::CancelOnDisconnect(Some(Lease { within: Millis(30_000), markets: Vec::new() }.into()))
}

fn recover(rig: &mut Rig) {
    rig.capacity = usize::MAX;
    rig.elect(Some(NODES[1]));
    rig.run_ms(3_000);
}

fn farewells(rig: &Rig) -> Vec<u64> {
    let last_request = |request: &Request| match request.ops[0] {
        Op::Disconnect { seq, .. } => Some(seq),
        _ => None,
    };
    rig.venue.ran.iter().filter_map(last_request).collect()
}

#[test]
fn resends_beyond_the_window_wait_at_the_gateway_and_all_run_in_order() {
    let (mut rig, user) = stuck();
    resend(&mut rig, user, batches());
    rig.submit(user, cancel());
    rig.run_ms(100);
    assert_eq!(rig.venue.queue.len(), 1 + 20);
    rig.capacity = 1;
    rig.run_ms(3_000);
    assert!(rig.venue.ran[1..].iter().map(|it| it.id.seq).eq(1..=101));
    assert_eq!(rig.users[user].session.unanswered().len(), 0);
}

#[test]
fn in_an_outage_waiting_resends_are_in_doubt_and_a_request_behind_them_is_refused() {
    let outage = |rig: &mut Rig| {
        rig.elect(None);
        rig.run_ms(1_500);
    };
    for outage_begins_at in 0..3 {
        let (mut rig, user) = stuck();
        let step = |rig: &mut Rig, at| (at == outage_begins_at).then(|| outage(rig));
        step(&mut rig, 0);
        let last_resend = resend(&mut rig, user, batches());
        step(&mut rig, 1);
        let new = rig.submit(user, cancel());
        rig.run_ms(20);
        step(&mut rig, 2);
        let doubted = rig.users[user].notices.iter().filter_map(|notice| match notice {
            Notice::InDoubt { seq, why: Doubt::NoMajority, .. } => Some(*seq),
            _ => None,
        });
        assert!(doubted.eq(1..=last_resend), "{outage_begins_at}");
        assert_eq!(rig.users[user].fates()[&new], Fate::Refused(Refusal::NoMajority));
        recover(&mut rig);
        let ran = rig.venue.ran.iter().filter(|it| it.account == AccountId(2));
        assert!(ran.map(|it| it.id.seq).eq(1..=last_resend), "{outage_begins_at}");
    }
}

#[test]
fn under_overload_an_order_behind_waiting_resends_is_refused_on_arrival() {
    let (mut rig, user) = stuck();
    resend(&mut rig, user, batches());
    let new = rig.submit(user, order());
    rig.run_ms(400);
    assert_eq!(rig.users[user].fates()[&new], Fate::Refused(Refusal::Overloaded));
}

#[test]
fn word_of_a_connections_end_covers_its_waiting_requests_and_their_lease() {
    let (mut rig, user) = stuck();
    let renewal = resend(&mut rig, user, batches().into_iter().chain([vec![lease()]]));
    rig.disconnect(user);
    recover(&mut rig);
    assert_eq!(farewells(&rig), [renewal]);
}

#[test]
fn word_of_a_connections_end_covers_a_renewal_that_it_had_yet_to_resend() {
    let (mut rig, user) = stuck();
    recover(&mut rig);
    rig.submit(user, order());
    let renewal = rig.submit(user, lease());
    rig.run_ms(500);
    // The connection ends unseen, as with a gateway that dies.
    rig.users[user].conn = None;
    rig.reconnect(user);
    rig.run_ms(500);
    let ops = vec![order()].into();
    let conn =
        rig.send_raw(user, [ToGateway::Request { seq: 1, resend: true, expires: None, ops }]);
    rig.gateway.shard.disconnect(conn);
    rig.run_ms(500);
    assert_eq!(farewells(&rig), [renewal]);
}

#[test]
fn a_waiting_resend_is_answered_as_soon_as_its_first_copy_has_run() {
    let (mut rig, user) = stuck();
    let seq = resend(&mut rig, user, batches());
    let id = RequestId { key: KeyId(0), session: SessionId(7), seq };
    let ops = vec![order(); 100].into();
    rig.venue.run(Request { account: AccountId(2), id, expires: None, ops });
    rig.run_ms(300);
    assert!(matches!(rig.users[user].fates()[&seq], Fate::Acknowledged(..)));
}

#[test]
fn in_an_outage_a_resend_whose_first_answer_is_still_sought_is_in_doubt() {
    let (mut rig, user) = stuck();
    recover(&mut rig);
    let id = RequestId { key: KeyId(0), session: SessionId(7), seq: 1 };
    rig.venue.run(Request { account: AccountId(2), id, expires: None, ops: vec![order()].into() });
    // The connection keeps an answer that passes it for 20 s at most.
    rig.run_ms(25_000);
    rig.replicas.values_mut().for_each(|it| it.fails_queries = true);
    resend(&mut rig, user, [vec![order()]]);
    rig.run_ms(300);
    rig.elect(None);
    rig.run_ms(1_500);
    let last = rig.users[user].notices.last();
    assert!(
        matches!(last, Some(Notice::InDoubt { seq: 1, why: Doubt::NoMajority, .. })),
        "{last:?}"
    );
}
