//! The three answers, through elections, outages and overload.

use crate::rig::*;
use kestrel_client::Notice;
use kestrel_gateway_core::Settings;
use kestrel_types::{client_wire::*, *};

fn rig_with_user() -> (Rig, usize) {
    let mut rig = Rig::new(1, Settings::default());
    let user = rig.log_on(1, 0, Updates::FromNow);
    (rig, user)
}

fn acknowledged(rig: &Rig, user: usize) -> Vec<u64> {
    let fates = rig.users[user].fates().into_iter();
    fates.filter(|(_, fate)| matches!(fate, Fate::Acknowledged(..))).map(|(seq, _)| seq).collect()
}

#[test]
fn a_result_is_held_until_its_block_closes() {
    let (mut rig, user) = rig_with_user();
    rig.submit(user, order());
    rig.run_ms(30);
    assert_eq!(rig.venue.ran.len(), 1);
    rig.elect(None);
    rig.run_ms(500);
    assert_eq!(acknowledged(&rig, user), [0; 0]);
    rig.elect(Some(NODES[1]));
    rig.run_ms(200);
    assert_eq!((acknowledged(&rig, user), rig.venue.ran.len()), (vec![1], 1));
}

#[test]
fn requests_are_held_through_a_short_election_and_keep_their_order() {
    let (mut rig, user) = rig_with_user();
    rig.capacity = 0;
    rig.submit(user, order());
    rig.run_ms(50);
    rig.elect(None);
    rig.run_ms(100);
    rig.submit(user, order());
    rig.run_ms(400);
    rig.capacity = usize::MAX;
    rig.elect(Some(NODES[2]));
    rig.run_ms(200);
    assert_eq!(acknowledged(&rig, user), [1, 2]);
}

#[test]
fn without_a_majority_new_requests_are_refused_and_forwarded_ones_are_in_doubt() {
    [Rules::FIRST, Rules::NEWEST].into_iter().for_each(loses_and_regains_its_majority);
}

/// An order in doubt does not run until there is a leader, and is then answered within 200 ms.
fn loses_and_regains_its_majority(rules: Rules) {
    let mut rig = Rig::new(1, Settings::default());
    rig.activate(rules);
    let user = rig.log_on(1, 0, Updates::FromNow);
    rig.capacity = 0;
    let forwarded = rig.submit(user, order());
    rig.run_ms(50);
    rig.elect(None);
    rig.run_ms(100);
    let held = rig.submit(user, order());
    rig.run_ms(800);
    let late = rig.submit(user, order());
    rig.run_ms(10);
    let refused = Fate::Refused(Refusal::NoMajority);
    assert_eq!(rig.users[user].fates(), [(held, refused.clone()), (late, refused)].into());
    let doubt = Notice::InDoubt { seq: forwarded, tag: None, why: Doubt::NoMajority };
    assert!(rig.users[user].notices.contains(&doubt));

    assert!(rig.venue.ran.is_empty());
    rig.capacity = usize::MAX;
    rig.elect(Some(NODES[0]));
    rig.run_ms(200);
    assert_eq!((acknowledged(&rig, user), rig.venue.ran.len()), (vec![forwarded], 1));
}

#[test]
fn a_resend_is_never_refused_for_want_of_a_majority() {
    let (mut rig, user) = rig_with_user();
    rig.elect(None);
    rig.run_ms(1_000);
    let resend = ToGateway::Request { seq: 1, resend: true, expires: None, ops: [order()].into() };
    rig.users[user].session.send(&resend);
    rig.run_ms(10);
    let doubt = Notice::InDoubt { seq: 1, tag: None, why: Doubt::NoMajority };
    assert_eq!(rig.users[user].notices.last(), Some(&doubt));
}

#[test]
fn a_request_whose_session_ahead_cannot_open_yet_is_not_refused_and_runs_once_later() {
    let (mut rig, account) = (Rig::new(1, Settings::default()), AccountId(1));
    rig.venue.emit(account, None, vec![Event::Done]);
    rig.venue.opens_no_session = true;
    let identity =
        kestrel_client::Identity { account, key: crate::venue::secret(account, KeyId(0)) };
    let ahead = SessionId::at(Millis(1 << 43), 0);
    let user = rig.add(kestrel_client::Session::new(identity, ahead, Updates::FromNow));
    rig.run_ms(250);
    let seq = rig.submit(user, order());
    rig.run_ms(300);
    assert_eq!(rig.users[user].fates().get(&seq), None, "another copy could still run");
    assert_eq!(rig.users[user].error, Some(Goodbye::Overloaded.into()));

    rig.venue.opens_no_session = false;
    rig.reconnect(user);
    rig.run_ms(500);
    assert_eq!((acknowledged(&rig, user), rig.venue.ran.len()), (vec![seq], 1));
}

#[test]
fn a_restarted_client_learns_what_became_of_its_requests() {
    let (mut rig, first) = rig_with_user();
    rig.submit(first, order());
    rig.users[first].session.submit(&[], None, ());
    rig.submit(first, order());
    rig.run_ms(200);
    let before = rig.users[first].fates();
    assert_eq!(before[&2], Fate::Refused(Refusal::OpCount));

    let second = rig.log_on(1, 0, Updates::FromNow);
    (0..3).for_each(|_| _ = rig.submit(second, order()));
    rig.run_ms(300);
    let expected = [before[&1].clone(), Fate::Refused(Refusal::Superseded), before[&3].clone()];
    assert_eq!(rig.users[second].fates().into_values().collect::<Vec<_>>(), expected);

    rig.venue.archive_floor = 1;
    let third = rig.log_on(1, 0, Updates::FromNow);
    rig.submit(third, order());
    rig.run_ms(300);
    assert_eq!((&rig.users[third].fates()[&1], rig.venue.ran.len()), (&Fate::Unknown, 2));
}

#[test]
fn a_resend_is_settled_beyond_the_reach_of_one_search() {
    let mut rig = Rig::new(1, Settings::default());
    let first = rig.log_on(1, 0, Updates::AnswersOnly);
    for ops in [&[order()][..], &[], &[order()], &[order()]] {
        rig.users[first].session.submit(ops, None, ());
        rig.run_ms(200);
        (0..SEARCH_PAGES_MAX).for_each(|_| rig.venue.emit(AccountId(1), None, vec![Event::Done]));
    }
    let mut expected = rig.users[first].fates();
    expected.insert(2, Fate::Refused(Refusal::Superseded));
    let resend_all = |rig: &mut Rig| {
        let user = rig.log_on(1, 0, Updates::AnswersOnly);
        (0..4).for_each(|_| _ = rig.submit(user, order()));
        rig.run_ms(3_000);
        rig.users[user].fates()
    };
    assert_eq!(resend_all(&mut rig), expected);
    rig.venue.archive_floor = 1;
    expected.extend([(1, Fate::Unknown), (2, Fate::Unknown)]);
    assert_eq!(resend_all(&mut rig), expected);
}

#[test]
#[should_panic(expected = "it waits behind another customer's resends")]
fn known_a_resend_waits_behind_all_of_another_customers() {
    let mut rig = Rig::new(1, Settings::default());
    let send_all = |rig: &mut Rig| {
        [(1, 10_000), (2, 1)].map(|(account, count)| {
            let user = rig.log_on(account, 0, Updates::AnswersOnly);
            (0..count).for_each(|_| _ = rig.submit(user, order()));
            rig.run_ms(100);
            user
        })
    };
    let first = send_all(&mut rig);
    rig.run_ms(5_000);
    assert_eq!(rig.venue.ran.len(), 10_001);
    NODES.iter().for_each(|node| rig.replicas.get_mut(node).unwrap().query_lag = 2);
    let again = send_all(&mut rig);
    rig.run_ms(1_000);
    let [told, told_again] = [first[1], again[1]].map(|user| rig.users[user].fates());
    assert!(told_again == told, "it waits behind another customer's resends");
}

#[test]
fn overload_keeps_throughput_bounds_the_queue_and_lets_cancels_through() {
    let mut rig = Rig::new(1, Settings { window_ops_min: 100, ..Settings::default() });
    let (quoter, canceller) =
        (rig.log_on(1, 0, Updates::FromNow), rig.log_on(2, 0, Updates::FromNow));
    rig.capacity = 10;
    let mut cancels = 0;
    for _ in 0..1_000 {
        (0..30).for_each(|_| _ = rig.submit(quoter, order()));
        cancels = rig.submit(canceller, Op::cancel(ClientOrderId(1)));
        rig.run_ms(10);
        assert!(rig.venue.queue.len() < 1_500, "the queue holds over 1.5 s of work");
    }
    assert!(rig.venue.ran.len() > 9_900, "only {} of 10,000 ran", rig.venue.ran.len());
    rig.run_ms(2_000);
    assert_eq!(acknowledged(&rig, canceller).len() as u64, cancels);
    assert_eq!(rig.users[quoter].fates().len(), 30_000);
    assert_eq!(acknowledged(&rig, quoter).len() + cancels as usize, rig.venue.ran.len());
}

#[test]
fn once_the_excess_is_being_refused_a_cancel_waits_about_half_a_second() {
    flood_with(order());
}

#[test]
fn a_flood_of_cancels_queues_no_longer_than_one_of_orders() {
    flood_with(Op::cancel(ClientOrderId(1)));
}

fn flood_with(op: Op) {
    let mut rig = Rig::new(1, Settings { window_ops_min: 100, ..Settings::default() });
    let quoter = rig.log_on(1, 0, Updates::FromNow);
    rig.capacity = 10;
    let mut longest = 0;
    for step in 0..1_000 {
        (0..30).for_each(|_| _ = rig.submit(quoter, op.clone()));
        rig.run_ms(10);
        longest = if step < 300 { 0 } else { rig.venue.queue.len().max(longest) };
    }
    assert!(longest <= 550, "the queue holds {longest} ms of work");
    assert!(rig.venue.ran.len() > 9_900, "only {} of 10,000 ran", rig.venue.ran.len());
}

#[test]
fn a_backlog_that_the_venue_is_quickly_working_off_gets_nothing_refused() {
    let mut rig = Rig::new(1, Settings { window_ops_min: 100, ..Settings::default() });
    let user = rig.log_on(1, 0, Updates::FromNow);
    rig.capacity = 50;
    for step in 0..600 {
        // Half a second of the venue's work comes at once, and is over twice a usual second's.
        (0..if step == 400 { 2_500 } else { 10 }).for_each(|_| _ = rig.submit(user, order()));
        rig.run_ms(10);
    }
    rig.run_ms(200);
    assert_eq!(acknowledged(&rig, user).len(), 599 * 10 + 2_500);
}

#[test]
fn one_clients_flood_gets_no_quiet_client_refused() {
    flood_beside_a_quiet_client(0);
}

#[test]
fn connections_that_only_listen_take_no_share_of_the_window() {
    flood_beside_a_quiet_client(200);
}

fn flood_beside_a_quiet_client(listeners: usize) {
    let mut rig = Rig::new(1, Settings { window_ops_min: 100, ..Settings::default() });
    (0..listeners).for_each(|_| _ = rig.log_on(3, 0, Updates::FromNow));
    let [flooder, quiet] = [1, 2].map(|account| rig.log_on(account, 0, Updates::FromNow));
    rig.capacity = 10;
    for _ in 0..50 {
        (0..300).for_each(|_| _ = rig.submit(flooder, order()));
        rig.submit(quiet, order());
        rig.run_ms(100);
    }
    rig.run_ms(2_000);
    assert_eq!(acknowledged(&rig, quiet).len(), 50);
    assert!(acknowledged(&rig, flooder).len() < 7_000);
}

#[test]
fn a_new_leader_gets_time_for_a_backlog_but_not_an_endless_one() {
    let mut rig = Rig::new(1, Settings { window_ops_min: 100, ..Settings::default() });
    let user = rig.log_on(1, 0, Updates::FromNow);
    let offer = |rig: &mut Rig, per_step, ms| {
        for _ in 0..ms / 10 {
            (0..per_step).for_each(|_| _ = rig.submit(user, order()));
            rig.run_ms(10);
        }
    };
    offer(&mut rig, 10, 2_000);
    rig.capacity = 0;
    rig.elect(Some(NODES[1]));
    offer(&mut rig, 10, 3_000);
    assert!(rig.users[user].fates().values().all(|fate| matches!(fate, Fate::Acknowledged(..))));
    offer(&mut rig, 100, 1_000);
    assert!(rig.venue.queue.len() < 4_500);
}

#[test]
fn an_operation_of_newer_rules_is_passed_on_only_once_they_are_in_force() {
    let (mut rig, user) = rig_with_user();
    let (reference, funds) = ("a".parse().unwrap(), Funds::Withdraw(Atoms(1)));
    let op = Op::Move(Movement { reference, funds }.into());
    let early = rig.submit(user, op.clone());
    rig.run_ms(200);
    assert_eq!(rig.users[user].fates()[&early], Fate::Refused(Refusal::RulesNotActive));

    // A resend may have run through a gateway that heard of the activation sooner.
    rig.users[user].reads = false;
    let seq = rig.submit(user, op.clone());
    rig.run_ms(50);
    rig.users[user].reads = true;
    rig.reconnect(user);
    rig.run_ms(300);
    let doubt = Notice::InDoubt { seq, tag: Some(()), why: Doubt::RulesNotActive };
    assert_eq!((rig.users[user].notices.last(), rig.venue.ran.len()), (Some(&doubt), 0));

    rig.replicas.values_mut().for_each(|replica| replica.rules = Rules::NEWEST);
    rig.run_ms(50);
    let late = rig.submit(user, op);
    rig.run_ms(200);
    assert_eq!(acknowledged(&rig, user), [late]);
}

#[test]
fn links_that_have_yet_to_say_anything_do_not_take_the_rules_back() {
    let (mut rig, user) = rig_with_user();
    rig.replicas.values_mut().for_each(|replica| replica.rules = Rules::NEWEST);
    rig.run_ms(50);
    for node in NODES {
        rig.relink(node);
        let replica = rig.replicas.get_mut(&node).unwrap();
        (replica.is_frozen, replica.rules) = (true, Rules::NEWEST);
    }
    rig.run_ms(30);
    let movement = Movement { reference: "a".parse().unwrap(), funds: Funds::Withdraw(Atoms(1)) };
    rig.submit(user, Op::Move(movement.into()));
    rig.run_ms(30);
    rig.replicas.values_mut().for_each(|replica| replica.is_frozen = false);
    rig.run_ms(500);
    assert_eq!(acknowledged(&rig, user), [1]);
}

#[test]
fn a_gateway_takes_its_own_pause_neither_for_an_outage_nor_for_overload() {
    for pause_ms in [400, 1_500, 60_000] {
        let mut rig = Rig::new(1, Settings { window_ops_min: 10, ..Settings::default() });
        let user = rig.log_on(1, 0, Updates::FromNow);
        rig.submit(user, order());
        rig.run_ms(20);
        // It wakes with a tick, before it has read what the replicas sent meanwhile.
        rig.now += std::time::Duration::from_millis(pause_ms);
        for (node, message) in rig.gateway.poll(rig.now) {
            rig.replicas.get_mut(&node).unwrap().inbox.push_back(message);
        }
        let backlog = if pause_ms < 1_000 { 4 } else { 15 };
        (0..backlog).for_each(|_| _ = rig.submit(user, order()));
        rig.run_ms(500);
        assert_eq!(acknowledged(&rig, user), Vec::from_iter(1..=backlog + 1), "{pause_ms} ms");
        assert!(!rig.users[user].notices.iter().any(|it| matches!(it, Notice::InDoubt { .. })));
    }
}

#[test]
fn one_clients_large_requests_leave_room_for_the_others() {
    let mut rig = Rig::new(1, Settings { in_flight_bytes_max: 1 << 20, ..Settings::default() });
    let [large, small] = [1, 2].map(|account| rig.log_on(account, 0, Updates::FromNow));
    rig.capacity = 0;
    let (target, input) = (Target::Program(AccountId(9)), vec![0; 64 << 10].into());
    let call =
        Call { target, input, gas_limit: Gas(1), late_gas_limit: Gas(0), grant: <_>::default() };
    (0..40).for_each(|_| _ = rig.submit(large, Op::Call(call.clone().into())));
    rig.run_ms(30);
    rig.submit(small, Op::cancel(ClientOrderId(1)));
    rig.submit(small, order());
    rig.run_ms(20);
    assert_eq!(rig.users[large].fates()[&40], Fate::Refused(Refusal::Overloaded));
    assert_eq!(rig.users[small].fates(), [].into());
}
