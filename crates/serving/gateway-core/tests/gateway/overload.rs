//! Whatever form a flood takes, it counts against the window.

use crate::rig::*;
use kestrel_gateway_core::Settings;
use kestrel_types::{client_wire::*, *};

/// A venue that executes nothing, and a user whose first order has waited for too long.
pub fn stuck() -> (Rig, usize) {
    let mut rig = Rig::new(1, Settings { window_ops_min: 2_000, ..Settings::default() });
    rig.activate(Rules::NEWEST);
    let [waiting, user] = [1, 2].map(|account| rig.log_on(account, 0, Updates::AnswersOnly));
    rig.capacity = 0;
    rig.submit(waiting, order());
    rig.run_ms(400);
    (rig, user)
}

#[test]
fn a_mass_quote_counts_by_its_levels() {
    let (mut rig, user) = stuck();
    let bids = vec![Level { price: Ticks(1), lots: Lots(1) }; 500];
    let ladder = Ladder { market: MarketId(0), first_id: ClientOrderId(1), bids, asks: Vec::new() };
    (0..50).for_each(|_| _ = rig.submit(user, Op::Quote(ladder.clone().into())));
    rig.run_ms(100);
    assert_eq!(rig.venue.queue.len(), 1 + 4);
}

#[test]
fn a_client_gets_no_new_window_by_leaving_its_requests_behind() {
    let (mut rig, _) = stuck();
    rig.replicas.get_mut(&NODES[0]).unwrap().lag_ms = 2_000;
    for _ in 0..5 {
        let user = rig.add(session(2, 0, Updates::AnswersOnly));
        (0..30).for_each(|_| _ = rig.users[user].session.submit(&vec![order(); 100], None, ()));
        rig.run_ms(250);
        rig.disconnect(user);
    }
    assert!(rig.venue.queue.len() <= 1 + 20 + 4 * 5, "{}", rig.venue.queue.len());
}

#[test]
fn a_leader_that_makes_way_under_overload_does_not_widen_the_window() {
    for lag_ms in [1_000, 100, 0] {
        let (mut rig, user) = stuck();
        rig.replicas.values_mut().for_each(|it| it.lag_ms = lag_ms);
        for leader in [NODES[1], NODES[2]] {
            (0..100)
                .for_each(|_| _ = rig.users[user].session.submit(&vec![order(); 100], None, ()));
            rig.run_ms(100);
            assert_eq!(rig.venue.queue.len(), 1 + 20, "with a lag of {lag_ms} ms");
            rig.elect(Some(leader));
            rig.run_ms(100);
        }
    }
}

/// As behind narrow links, where the usual floor of the window would be many seconds of queue.
#[test]
fn a_venue_that_answers_slowly_is_sent_only_a_short_queue() {
    let mut rig = Rig::new(1, Settings { window_ops_min: 2_000, ..Settings::default() });
    rig.activate(Rules::NEWEST);
    let user = rig.log_on(2, 0, Updates::AnswersOnly);
    rig.capacity = 1;
    for _ in 0..600 {
        (0..3).for_each(|_| _ = rig.submit(user, order()));
        let lag_ms = 10 * rig.venue.queue.len() as u32;
        rig.replicas.get_mut(&NODES[0]).unwrap().lag_ms = lag_ms;
        rig.run_ms(10);
        assert!(rig.venue.queue.len() <= 300, "{} wait", rig.venue.queue.len());
    }
}

#[test]
fn an_account_has_one_share_however_many_connections_it_has() {
    quiet_client_passes_a_flood_from(&[1; 40]);
}

#[test]
fn a_customer_has_one_share_however_many_sub_accounts_it_has() {
    quiet_client_passes_a_flood_from(&Vec::from_iter(10..50));
}

/// Each is account 1, or a sub-account of it.
fn quiet_client_passes_a_flood_from(accounts: &[u32]) {
    let mut rig = Rig::new(1, Settings { window_ops_min: 100, ..Settings::default() });
    rig.activate(Rules::NEWEST);
    rig.venue.masters.extend(accounts.iter().map(|it| (AccountId(*it), AccountId(1))));
    let crowd =
        Vec::from_iter(accounts.iter().map(|it| rig.add(session(*it, 0, Updates::AnswersOnly))));
    let quiet = rig.log_on(2, 0, Updates::AnswersOnly);
    rig.capacity = 0;
    crowd
        .into_iter()
        .for_each(|it| _ = rig.users[it].session.submit(&vec![order(); 100], None, ()));
    rig.run_ms(500);
    rig.users[quiet].session.submit(&vec![order(); 20], None, ());
    rig.run_ms(500);
    assert!(rig.users[quiet].fates().is_empty(), "the quiet client was refused");
}

/// A gateway sees a full link as lag only from 300 ms on, so its own refusals soon end that.
#[test]
fn the_queue_on_a_full_link_does_not_come_back_whenever_it_has_got_short() {
    let mut rig = Rig::new(1, Settings { window_ops_min: 4_000, ..Settings::default() });
    rig.activate(Rules::NEWEST);
    let user = rig.log_on(2, 0, Updates::AnswersOnly);
    rig.capacity = 5;
    let waits_ms = Vec::from_iter((0..3_000).map(|_| {
        (0..12).for_each(|_| _ = rig.submit(user, order()));
        let wait_ms = 2 * rig.venue.queue.len() as u32;
        rig.replicas.get_mut(&NODES[0]).unwrap().lag_ms = wait_ms.saturating_sub(300);
        rig.run_ms(10);
        wait_ms
    }));
    let (shortest, longest) = (waits_ms[500..].iter().min(), waits_ms[500..].iter().max());
    assert!(shortest > Some(&0) && longest < Some(&1_100), "from {shortest:?} to {longest:?} ms");
}

#[test]
fn a_flood_that_begins_right_after_a_change_of_leader_does_not_get_its_room() {
    let mut rig = Rig::new(1, Settings { window_ops_min: 2_000, ..Settings::default() });
    rig.activate(Rules::NEWEST);
    let user = rig.log_on(2, 0, Updates::AnswersOnly);
    rig.capacity = 20;
    rig.elect(Some(NODES[1]));
    for _ in 0..400 {
        (0..40).for_each(|_| _ = rig.submit(user, order()));
        let wait_ms = rig.venue.queue.len() as u32 / 2;
        rig.replicas.get_mut(&NODES[1]).unwrap().lag_ms = wait_ms;
        rig.run_ms(10);
        assert!(wait_ms < 1_200, "{wait_ms} ms wait");
    }
}

/// All threads and gateways do so, which keeps their requests in the order of their ages.
#[test]
fn under_overload_a_new_leader_is_sent_the_queue_at_four_times_the_pace_at_which_it_came() {
    let (mut rig, user) = stuck();
    for _ in 0..21 {
        rig.users[user].session.submit(&vec![order(); 100], None, ());
        rig.run_ms(100);
    }
    rig.elect(Some(NODES[1]));
    let sent = [(); 3].map(|()| {
        rig.run_ms(250);
        rig.venue.queue.len()
    });
    assert!(sent[0] < 10 && sent[1] < 20 && sent[2] == 21, "{sent:?}");
}

#[test]
fn a_customers_unfinished_frames_take_no_more_than_its_share() {
    let mut rig = Rig::new(1, Settings { input_bytes_max: 1 << 20, ..Settings::default() });
    let start = [&500_000u32.to_le_bytes()[..], &[0; 400_000]].concat();
    let stays = [1, 1, 1, 1, 1, 2].map(|account| {
        let user = rig.log_on(account, 0, Updates::AnswersOnly);
        let conn = rig.send_raw(user, []);
        rig.gateway.shard.receive(rig.now, conn, &start);
        !rig.gateway.shard.is_closing(conn)
    });
    assert_eq!(stays, [true, true, true, false, false, true]);
}

#[test]
fn one_sessions_request_on_many_connections_reaches_the_log_twice() {
    let mut rig = Rig::new(1, Settings::default());
    let users = Vec::from_iter((0..20).map(|_| rig.log_on(1, 0, Updates::AnswersOnly)));
    for &user in &users {
        rig.submit(user, order());
        rig.run_ms(300);
    }
    assert_eq!(rig.venue.logged, 2);
    assert!(users.iter().all(|it| matches!(rig.users[*it].fates()[&1], Fate::Acknowledged(..))));
}

#[test]
fn a_gateway_that_pauses_under_overload_does_not_widen_the_window() {
    let (mut rig, user) = stuck();
    for _ in 0..2 {
        (0..100).for_each(|_| _ = rig.users[user].session.submit(&vec![order(); 100], None, ()));
        rig.run_ms(100);
        assert_eq!(rig.venue.queue.len(), 1 + 20);
        rig.now += std::time::Duration::from_millis(800);
    }
}

#[test]
fn an_outage_that_began_under_overload_holds_up_nothing_after_it() {
    let (mut rig, user) = stuck();
    (0..100).for_each(|_| _ = rig.users[user].session.submit(&vec![order(); 100], None, ()));
    rig.run_ms(100);
    rig.elect(None);
    rig.run_ms(9_000);
    rig.capacity = usize::MAX;
    rig.elect(Some(NODES[1]));
    rig.run_ms(50);
    let seq = rig.submit(user, Op::CancelAll { market: None });
    rig.run_ms(300);
    assert!(matches!(rig.users[user].fates().get(&seq), Some(Fate::Acknowledged(..))));
}

/// As on slow disks: every request takes 0.9 s, however many there are.
#[test]
fn refusals_do_not_keep_themselves_going_while_answers_are_slow_without_a_queue() {
    let mut rig = Rig::new(1, Settings { window_ops_min: 2_000, ..Settings::default() });
    rig.activate(Rules::NEWEST);
    let user = rig.log_on(2, 0, Updates::AnswersOnly);
    let (mut sent, mut due) = (Vec::new(), std::collections::VecDeque::from([0; 90]));
    for step in 0..1_200 {
        sent.extend((0..if step == 200 { 1_500 } else { 15 }).map(|_| rig.submit(user, order())));
        rig.capacity = due.pop_front().unwrap();
        rig.run_ms(10);
        due.push_back(rig.venue.queue.len() - due.iter().sum::<usize>());
    }
    let fates = rig.users[user].fates();
    let is_refused = |seq: &u64| matches!(fates.get(seq), Some(Fate::Refused(_)));
    assert!(sent.iter().any(is_refused), "the burst is too much");
    assert!(!sent[sent.len() / 2..].iter().any(is_refused));
}
