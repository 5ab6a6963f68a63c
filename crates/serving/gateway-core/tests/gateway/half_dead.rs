//! A replica that half works does no more harm than a dead one, and no read shows the past.

use crate::{rig::*, venue::*};
use kestrel_client::{Notice, Session};
use kestrel_gateway_core::Settings;
use kestrel_types::{client_wire::*, node_wire::Plight, *};

fn rig_with_guest() -> (Rig, usize) {
    let mut rig = Rig::new(1, Settings::default());
    let guest = rig.add(Session::guest());
    rig.run_ms(500);
    (rig, guest)
}

fn replica(rig: &mut Rig, node: NodeId) -> &mut Replica {
    rig.replicas.get_mut(&node).unwrap()
}

/// Sends a message, and waits for the next notice.
fn ask(rig: &mut Rig, user: usize, message: &ToGateway) -> Notice<()> {
    rig.users[user].notices.clear();
    rig.users[user].session.send(message);
    (0..300)
        .find_map(|_| {
            rig.run_ms(10);
            rig.users[user].notices.pop()
        })
        .expect("every question is answered")
}

/// The block that a read shows.
fn read(rig: &mut Rig, user: usize) -> Result<BlockId, ReadError> {
    let query =
        ToGateway::Query { id: 0, at_least: BlockId::default(), query: Query::Markets.into() };
    let Notice::Reply { result, .. } = ask(rig, user, &query) else { panic!() };
    result.map(|(head, _)| head.id)
}

#[test]
fn two_replicas_that_agree_on_the_past_answer_no_read() {
    let (mut rig, guest) = rig_with_guest();
    // The gateway loses sight of the leader, and so does not hear that it goes on.
    let stalled_at = rig.venue.open_id();
    replica(&mut rig, NODES[0]).is_frozen = true;
    NODES[1..].iter().for_each(|node| replica(&mut rig, *node).stalled_at = Some(stalled_at));
    rig.run_ms(400);
    assert_eq!(read(&mut rig, guest), Err(QueryError::Unavailable.into()));
}

#[test]
fn a_gateway_without_a_majority_answers_no_read() {
    let (mut rig, guest) = rig_with_guest();
    rig.elect(None);
    rig.run_ms(1_000);
    assert_eq!(read(&mut rig, guest), Err(QueryError::Unavailable.into()));
    rig.elect(Some(NODES[1]));
    rig.run_ms(100);
    assert!(read(&mut rig, guest).is_ok());
}

#[test]
fn a_replica_that_answers_no_query_fails_no_read() {
    for node in NODES {
        let (mut rig, guest) = rig_with_guest();
        replica(&mut rig, node).ignores_queries = true;
        for _ in 0..20 {
            let (asked_at, open) = (rig.now, rig.venue.open_id());
            assert!(read(&mut rig, guest).unwrap().next() >= open);
            assert!((rig.now - asked_at).as_millis() < 1_000);
        }
    }
}

#[test]
fn a_link_that_works_only_from_the_leader_is_made_again() {
    let mut rig = Rig::new(1, Settings::default());
    let user = rig.log_on(1, 0, Updates::AnswersOnly);
    replica(&mut rig, NODES[0]).is_deaf = true;
    let seq = rig.submit(user, order());
    rig.run_ms(4_000);
    assert!(matches!(rig.users[user].fates().get(&seq), Some(Fate::Acknowledged(..))));
}

#[test]
fn a_gateway_that_gets_no_blocks_sends_its_clients_on() {
    let (mut rig, guest) = rig_with_guest();
    for serves in [false, true] {
        NODES[1..].iter().for_each(|node| replica(&mut rig, *node).is_frozen = !serves);
        rig.run_ms(2_500);
        let pong = ask(&mut rig, guest, &ToGateway::Ping);
        assert!(matches!(pong, Notice::Pong { serving } if serving == serves));
    }
}

#[test]
fn reads_that_wait_for_far_off_blocks_leave_room_for_others() {
    let (mut rig, guest) = rig_with_guest();
    let waiters = Vec::from_iter((0..200).map(|_| rig.add(Session::guest())));
    rig.run_ms(100);
    let at_least = BlockId { number: BlockNumber(1_000_000), ..BlockId::FIRST };
    for (user, id) in waiters.into_iter().flat_map(|user| (0..20).map(move |id| (user, id))) {
        let query = Query::Markets.into();
        rig.users[user].session.send(&ToGateway::Query { id, at_least, query });
    }
    rig.run_ms(100);
    assert_eq!(read(&mut rig, guest).err(), None);
}

#[test]
fn a_gateway_that_reaches_the_leader_but_no_majority_says_that_it_does_not_serve() {
    let (mut rig, guest) = rig_with_guest();
    rig.replicas.values_mut().for_each(|replica| replica.is_of_five = true);
    for serves in [false, true] {
        replica(&mut rig, NODES[2]).is_frozen = !serves;
        rig.run_ms(3_500);
        let pong = ask(&mut rig, guest, &ToGateway::Ping);
        assert!(matches!(pong, Notice::Pong { serving } if serving == serves));
        assert_eq!(rig.gateway.uplink.status(rig.now).leader.is_some(), serves);
        assert_eq!(replica(&mut rig, NODES[0]).plight, (!serves).then_some(Plight::CutOff));
    }
}

#[test]
fn a_replica_that_missed_its_removal_does_not_raise_the_majority() {
    let (mut rig, guest) = rig_with_guest();
    replica(&mut rig, NODES[2]).is_deaf = true;
    rig.run_ms(300);
    let reach = Some(node_wire::Reach { block: BlockId::default(), majority: 4 });
    rig.gateway.uplink.receive(rig.now, NODES[2], node_wire::FromReplica::Logged { id: 0, reach });
    rig.close_block();
    rig.run_ms(300);
    assert_eq!(read(&mut rig, guest).err(), None);
}

#[test]
fn a_gateway_whose_feed_falls_ever_further_behind_does_not_serve_until_it_is_level() {
    let mut rig = Rig::new(1, Settings::default());
    let user = rig.log_on(1, 0, Updates::FromNow);
    let mut serves_after = |lags: &[usize]| {
        for lag in lags {
            rig.replicas.values_mut().for_each(|it| it.feed_lag = *lag);
            rig.run_ms(200);
        }
        rig.users[user].session.send(&ToGateway::Ping);
        rig.run_ms(10);
        matches!(rig.users[user].notices.last(), Some(Notice::Pong { serving: true }))
    };
    let lags = Vec::from_iter(0..35);
    assert_eq!([&lags[..15], &lags[15..], &[0]].map(&mut serves_after), [true, false, true]);
}

#[test]
fn a_gateway_that_may_have_missed_an_activation_refuses_no_read_by_the_old_rules() {
    let (mut rig, guest) = rig_with_guest();
    let refusal = |rig: &mut Rig| {
        let query = Query::Schema(AccountId(1)).into();
        let query = ToGateway::Query { id: 0, at_least: BlockId::default(), query };
        let Notice::Reply { result, .. } = ask(rig, guest, &query) else { panic!() };
        result.unwrap_err()
    };
    assert_eq!(refusal(&mut rig), QueryError::RulesNotActive.into());
    rig.replicas.values_mut().for_each(|it| it.is_frozen = true);
    rig.run_ms(400);
    assert_eq!(refusal(&mut rig), QueryError::Unavailable.into());
}
