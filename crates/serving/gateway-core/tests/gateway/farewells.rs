//! The venue hears of each session that is cut off.

use crate::{rig::*, venue::secret};
use kestrel_client::{Identity, Session};
use kestrel_gateway_core::Settings;
use kestrel_types::{client_wire::*, *};

#[test]
fn sessions_of_one_key_that_end_together_are_each_told_of() {
    let mut rig = Rig::new(1, Settings::default());
    rig.activate(Rules::NEWEST);
    let (account, ids) = (AccountId(1), [1, 2, 3].map(|time| SessionId::at(Millis(time), 0)));
    let users = ids.map(|id| {
        let identity = Identity { account, key: secret(account, KeyId(0)) };
        rig.add(Session::new(identity, id, Updates::AnswersOnly))
    });
    rig.run_ms(500);
    let lease = Lease { within: Millis(30_000), markets: Vec::new() };
    users
        .iter()
        .for_each(|it| _ = rig.submit(*it, Op::CancelOnDisconnect(Some(lease.clone().into()))));
    rig.run_ms(500);
    users.into_iter().for_each(|user| rig.disconnect(user));
    rig.run_ms(500);
    let told = rig.venue.ran.iter().filter_map(|request| match request.ops[0] {
        Op::Disconnect { session, .. } => Some(session),
        _ => None,
    });
    assert_eq!(Vec::from_iter(told), ids);
}

#[test]
fn a_session_is_told_of_although_its_keys_floor_is_in_the_future() {
    let mut rig = Rig::new(1, Settings::default());
    rig.activate(Rules::NEWEST);
    let user = rig.log_on(1, 0, Updates::AnswersOnly);
    let lease = Lease { within: Millis(30_000), markets: Vec::new() };
    rig.submit(user, Op::CancelOnDisconnect(Some(lease.into())));
    rig.run_ms(500);
    rig.venue.session_floor = SessionId::at(Millis(3_600_000), 0);
    rig.disconnect(user);
    rig.run_ms(5_000);
    let ops = Vec::from_iter(rig.venue.ran.iter().skip(1).map(|it| it.ops[0].clone()));
    assert_eq!(ops, [Op::Disconnect { session: SessionId(7), seq: 1 }]);
}

/// A maker with a lease, and another account's user.
fn maker_and_taker(settings: Settings) -> (Rig, usize, usize) {
    let mut rig = Rig::new(1, settings);
    rig.activate(Rules::NEWEST);
    let [maker, taker] = [1, 2].map(|account| rig.log_on(account, 0, Updates::AnswersOnly));
    let lease = Lease { within: Millis(30_000), markets: Vec::new() };
    rig.submit(maker, Op::CancelOnDisconnect(Some(lease.into())));
    rig.run_ms(500);
    rig.venue.ran.clear();
    (rig, maker, taker)
}

fn ops_that_ran(rig: &Rig) -> Vec<Op> {
    rig.venue.ran.iter().map(|it| it.ops[0].clone()).collect()
}

const FAREWELL: Op = Op::Disconnect { session: SessionId(7), seq: 1 };

#[test]
fn a_session_that_ends_during_an_outage_is_told_of_within_a_block_of_its_end() {
    for dies_after_ms in [0, 400, 3_000] {
        let (mut rig, maker, taker) = maker_and_taker(Settings::default());
        rig.elect(None);
        rig.submit(taker, order());
        rig.run_ms(10 + dies_after_ms);
        rig.disconnect(maker);
        rig.run_ms(4_000);
        rig.elect(Some(NODES[1]));
        // A real leader holds the order back for longer than this.
        rig.run_ms(BLOCK_MS);
        assert_eq!(ops_that_ran(&rig), [order(), FAREWELL], "after {dies_after_ms} ms");
    }
}

/// A leader runs no order in its head start. It can put first only what reaches it all the same.
#[test]
fn after_an_outage_each_leader_has_every_cancel_and_farewell_within_a_block_although_it_runs_no_order()
 {
    for orders in [1, 20_000] {
        let (mut rig, maker, taker) = maker_and_taker(Settings::default());
        let (other, cancel) =
            (rig.log_on(3, 0, Updates::AnswersOnly), |id| Op::cancel(ClientOrderId(id)));
        rig.elect(None);
        (0..orders).for_each(|_| _ = rig.submit(taker, order()));
        [order(), cancel(1)].into_iter().for_each(|op| _ = rig.submit(other, op));
        rig.run_ms(400);
        rig.disconnect(maker);
        rig.run_ms(1_550);
        rig.capacity = 0;
        // The next leader has none of what the first was sent.
        for leader in [NODES[1], NODES[2]] {
            rig.elect(Some(leader));
            rig.run_ms(BLOCK_MS);
            let sent_by = |account| {
                let own = rig.venue.queue.iter().filter(|it| it.account == AccountId(account));
                Vec::from_iter(own.map(|it| it.ops[0].clone()))
            };
            assert_eq!(sent_by(1), [FAREWELL], "beside {orders} orders");
            assert_eq!(sent_by(3), [order(), cancel(1)], "beside {orders} orders");
        }
    }
}

#[test]
fn a_change_of_leader_holds_no_order_back() {
    let (mut rig, _, taker) = maker_and_taker(Settings::default());
    rig.elect(None);
    rig.submit(taker, order());
    rig.run_ms(400);
    rig.elect(Some(NODES[1]));
    rig.run_ms(BLOCK_MS);
    assert_eq!(ops_that_ran(&rig), [order()]);
}

#[test]
fn a_session_is_told_of_although_the_first_word_is_lost() {
    let (mut rig, maker, _) = maker_and_taker(Settings::default());
    rig.capacity = 0;
    rig.disconnect(maker);
    rig.run_ms(500);
    assert_eq!(rig.venue.queue.drain(..).count(), 1);
    rig.capacity = usize::MAX;
    rig.run_ms(25_000);
    assert_eq!(ops_that_ran(&rig), [FAREWELL]);
}

#[test]
fn a_session_is_told_of_although_the_gateway_is_full() {
    let settings = Settings { in_flight_bytes_max: 1_000, ..Settings::default() };
    let (mut rig, maker, taker) = maker_and_taker(settings);
    rig.capacity = 0;
    rig.users[taker].session.submit(&vec![order(); 1_000], None, ());
    let refused = rig.submit(taker, Op::cancel(ClientOrderId(1)));
    rig.run_ms(100);
    assert_eq!(rig.users[taker].fates()[&refused], Fate::Refused(Refusal::Overloaded));
    rig.disconnect(maker);
    rig.run_ms(100);
    rig.capacity = usize::MAX;
    rig.run_ms(1_000);
    assert_eq!(ops_that_ran(&rig), [order(), FAREWELL]);
}

#[test]
fn a_connection_that_goes_on_with_a_leased_session_is_told_of_once_it_has_sent_a_request() {
    let (mut rig, maker, taker) = maker_and_taker(Settings::default());
    // Their old connections end unseen, as with a gateway that dies.
    for user in [maker, taker] {
        rig.users[user].conn = None;
    }
    for sends in [false, true] {
        [maker, taker].into_iter().for_each(|user| rig.reconnect(user));
        [maker, taker].into_iter().filter(|_| sends).for_each(|user| _ = rig.submit(user, order()));
        rig.run_ms(500);
        [maker, taker].into_iter().for_each(|user| rig.disconnect(user));
        rig.run_ms(500);
    }
    let farewell = Op::Disconnect { session: SessionId(7), seq: 2 };
    assert_eq!(ops_that_ran(&rig), [order(), order(), farewell]);
}
