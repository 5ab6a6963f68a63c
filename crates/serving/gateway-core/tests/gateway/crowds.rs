//! Crowds that return together, or flood the venue.

use crate::rig::*;
use kestrel_client::{Identity, Session};
use kestrel_gateway_core::Settings;
use kestrel_types::{client_wire::*, *};

/// Logs on this many sessions, of a hundred accounts.
pub fn crowd(rig: &mut Rig, size: u32) -> Vec<usize> {
    crowd_of(rig, size, 100)
}

fn crowd_of(rig: &mut Rig, size: u32, accounts: u32) -> Vec<usize> {
    let users = Vec::from_iter((0..size).map(|number| {
        let account = AccountId(2 + number % accounts);
        let identity = Identity { account, key: crate::venue::secret(account, KeyId(0)) };
        rig.add(Session::new(identity, SessionId((number + 1).into()), Updates::AnswersOnly))
    }));
    rig.run_ms(1_500);
    assert!(users.iter().all(|user| rig.users[*user].session.is_ready()));
    users
}

fn acknowledged(rig: &Rig, users: &[usize]) -> usize {
    let fates = users.iter().flat_map(|user| rig.users[*user].fates().into_values());
    fates.filter(|fate| matches!(fate, Fate::Acknowledged(..))).count()
}

#[test]
fn a_crowd_that_returns_puts_little_of_its_backlog_in_front_of_a_bystander() {
    let mut rig = Rig::new(1, Settings::default());
    let (bystander, crowd) = (rig.log_on(1, 0, Updates::AnswersOnly), crowd(&mut rig, 500));
    // They bring half a second of the venue's work, and it has three quarters to spare.
    rig.capacity = 400;
    for user in &crowd {
        rig.reconnect(*user);
        (0..40).for_each(|_| _ = rig.submit(*user, order()));
    }
    let mut longest_ms = 0;
    for _ in 0..130 {
        (0..100).for_each(|_| _ = rig.submit(bystander, order()));
        rig.run_ms(10);
        longest_ms = longest_ms.max(rig.venue.queue.len() / 40);
    }
    println!("the queue held {longest_ms} ms of work");
    assert!(longest_ms <= 150);
    assert_eq!(acknowledged(&rig, &crowd), 500 * 40);
}

#[test]
fn a_venue_that_stands_still_keeps_nobody_from_logging_on() {
    let mut rig = Rig::new(1, Settings { welcome_ops_per_s_min: 0, ..Settings::default() });
    crowd(&mut rig, 300);
    let operator = rig.log_on(AccountId::VENUE.0, 0, Updates::AnswersOnly);
    assert!(rig.users[operator].session.is_ready());
}

#[test]
fn clients_may_leave_while_they_wait_for_their_welcome() {
    let mut rig = Rig::new(1, Settings { welcome_ops_per_s_min: 0, ..Settings::default() });
    let mut waiting = crowd(&mut rig, 300);
    waiting.iter().for_each(|user| rig.reconnect(*user));
    rig.run_ms(500);
    waiting.retain(|user| !rig.users[*user].session.is_ready());
    assert!(waiting.len() > 100, "only {} wait", waiting.len());
    waiting.iter().for_each(|user| rig.reconnect(*user));
    rig.run_ms(1_500);
    assert!(waiting.iter().all(|user| rig.users[*user].session.is_ready()));
}

/// A thousand makers go from half the venue's capacity to three times it, for three seconds. Returns the
/// longest queue in each, as milliseconds of work, and the writes to sockets in the last.
fn stampede(accounts: u32) -> ([usize; 3], usize) {
    let mut rig = Rig::new(1, Settings { window_ops_min: 8_000, ..Settings::default() });
    let crowd = crowd_of(&mut rig, 1_000, accounts);
    let (mut turns, mut longest_ms) = (crowd.iter().cycle().zip(0..), [0; 3]);
    let mut offer = |rig: &mut Rig, count| {
        for (user, turn) in turns.by_ref().take(count) {
            rig.submit(*user, if turn % 7 < 3 { Op::cancel(ClientOrderId(1)) } else { order() });
        }
        rig.run_ms(10);
    };
    rig.capacity = 40;
    (0..200).for_each(|_| offer(&mut rig, 20));
    for longest_ms in &mut longest_ms {
        rig.writes = 0;
        for _ in 0..100 {
            offer(&mut rig, 120);
            *longest_ms = (rig.venue.queue.len() / 4).max(*longest_ms);
        }
    }
    let writes = rig.writes;
    println!("queues of {longest_ms:?} ms, and {writes} writes");
    assert!(rig.venue.ran.len() >= 15_900, "only {} of 16,000 ran", rig.venue.ran.len());
    rig.run_ms(600);
    assert!(crowd.iter().all(|user| rig.users[*user].session.unanswered().len() == 0));
    (longest_ms, writes)
}

#[test]
fn a_stampede_queues_for_what_the_venue_can_do_and_its_refusals_share_writes() {
    for accounts in [1_000, 100] {
        let ([first, _, last], writes) = stampede(accounts);
        assert!(first <= 700 && last <= 350 && writes <= 6_500);
    }
}

#[test]
fn a_flood_does_not_choke_a_venue_that_is_slow_whatever_its_load() {
    let mut rig = Rig::new(1, Settings { window_ops_min: 4_000, ..Settings::default() });
    let user = rig.log_on(1, 0, Updates::AnswersOnly);
    // On a starved host, all that waits runs only now and then.
    let mut run_in_a_second = |per_step, every_steps| {
        let before = rig.venue.ran.len();
        for step in 1..=100 {
            (0..per_step).for_each(|_| _ = rig.submit(user, order()));
            rig.capacity = if step % every_steps == 0 { usize::MAX } else { 0 };
            rig.run_ms(10);
        }
        rig.venue.ran.len() - before
    };
    run_in_a_second(10, 1);
    let [flood, after] = [300, 10].map(|per_step| [(); 8].map(|()| run_in_a_second(per_step, 100)));
    println!("{flood:?} in the flood, and {after:?} after it");
    assert!(flood.iter().all(|ran| *ran >= 2_000));
    assert_eq!(after[2..], [1_000; 6]);
}

#[test]
fn an_excess_batch_is_decoded_only_as_far_as_its_first_order() {
    let mut rig = Rig::new(1, Settings { window_ops_min: 100, ..Settings::default() });
    let user = rig.log_on(1, 0, Updates::AnswersOnly);
    rig.capacity = 0;
    for _ in 0..40 {
        (0..10).for_each(|_| _ = rig.submit(user, order()));
        rig.run_ms(10);
    }
    let mut ops = vec![Op::cancel(ClientOrderId(1)); 20];
    let cancels = rig.users[user].session.submit(&ops, None, ());
    ops[2] = order();
    let User { session, conn, .. } = &mut rig.users[user];
    let mixed = session.submit(&ops, None, ());
    // A gateway that came to these bytes would end the connection.
    let mut bytes = session.output().to_vec();
    bytes.iter_mut().rev().take(20).for_each(|byte| *byte = 0xff);
    // A resend may have run, so it is never refused.
    let (resent, ops) = (session.submit(&ops, None, ()), ops.into());
    frame::put(&ToGateway::Request { seq: resent, resend: true, expires: None, ops }, &mut bytes);
    session.wrote(session.output().len());
    rig.gateway.shard.receive(rig.now, conn.unwrap(), &bytes);

    rig.capacity = usize::MAX;
    rig.run_ms(500);
    let fates = rig.users[user].fates();
    assert_eq!(fates.get(&mixed), Some(&Fate::Refused(Refusal::Overloaded)));
    assert!([cancels, resent].iter().all(|seq| matches!(fates[seq], Fate::Acknowledged(..))));
}

#[test]
fn a_logon_needs_no_two_replicas_to_answer_at_the_same_block() {
    for rules in [Rules(5), Rules::NEWEST] {
        let mut rig = Rig::new(1, Settings::default());
        rig.activate(rules);
        rig.replicas.iter_mut().for_each(|(node, it)| it.query_lag = node.0);
        let user = rig.add(session(1, 0, Updates::FromNow));
        rig.run_ms(600);
        assert!(rig.users[user].session.is_ready(), "{rules}");
    }
}
