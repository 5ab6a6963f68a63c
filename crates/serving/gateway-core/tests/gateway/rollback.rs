//! The check of each client's last block, once blocks have paused.

use crate::{crowds::crowd, rig::*, shares::eager};
use kestrel_client::{Notice, Session, SessionError};
use kestrel_gateway_core::Settings;
use kestrel_types::{client_wire::*, *};

fn rig_with(settings: Settings) -> Rig {
    let mut rig = Rig::new(1, settings);
    rig.activate(Rules::NEWEST);
    rig
}

fn outage(rig: &mut Rig) {
    rig.elect(None);
    rig.run_ms(3_000);
    rig.elect(Some(NODES[0]));
    rig.run_ms(300);
}

/// As the Rust client does, it gives each logon 3.5 s.
fn tries_to_log_on(rig: &mut Rig, user: usize) -> Option<u32> {
    (1..=5).find(|_| {
        rig.reconnect(user);
        rig.run_ms(3_500);
        rig.users[user].session.is_ready()
    })
}

#[test]
fn a_crowd_that_returns_after_an_outage_shares_a_few_reads_of_the_archives() {
    let mut rig = rig_with(Settings::default());
    let crowd = crowd(&mut rig, 500);
    for some in crowd.rchunks(10) {
        some.iter().for_each(|user| _ = rig.submit(*user, order()));
        rig.run_ms(100);
    }
    outage(&mut rig);
    // Those with the earliest blocks come first.
    crowd.iter().rev().for_each(|user| rig.reconnect(*user));
    rig.users.reverse();
    rig.run_ms(1_500);
    assert!(rig.users.iter().all(|user| user.session.is_ready()));
    let reads: usize = rig.replicas.values().map(|it| it.times_read).sum();
    assert!((2..=10).contains(&reads), "{reads} reads");
}

#[test]
fn a_client_whose_block_only_one_archive_has_gets_in_while_a_replica_is_down() {
    let mut rig = rig_with(Settings::default());
    let user = rig.log_on(1, 0, Updates::FromNow);
    rig.gateway.uplink.set_replicas(&[1, 2, 3, 4].map(NodeId));
    rig.replicas.values_mut().skip(1).for_each(|it| it.archive_floor = 1);
    rig.replicas.get_mut(&NODES[1]).unwrap().lookup_steps = Some(1);
    rig.replicas.get_mut(&NODES[2]).unwrap().lookup_steps = Some(20);
    outage(&mut rig);
    assert_eq!(tries_to_log_on(&mut rig, user), Some(1));
}

#[test]
fn the_wait_for_archives_that_cannot_answer_does_not_begin_anew_with_each_logon() {
    let mut rig = rig_with(Settings::default());
    let user = rig.log_on(1, 0, Updates::FromNow);
    rig.venue.hides_times = true;
    outage(&mut rig);
    assert_eq!(tries_to_log_on(&mut rig, user), Some(2));
}

#[test]
fn a_gateway_that_outlives_a_rollback_turns_away_only_those_who_saw_lost_blocks() {
    let mut rig = rig_with(Settings::default());
    let early = rig.log_on(1, 0, Updates::FromNow);
    let first_lost = rig.venue.open_id();
    let late = rig.log_on(2, 0, Updates::FromNow);
    let other = rig.log_on(3, 0, Updates::FromNow);
    outage(&mut rig);
    assert_eq!(tries_to_log_on(&mut rig, other), Some(1));
    rig.venue.redate_from(first_lost, Millis(3_000));
    outage(&mut rig);
    assert_eq!([late, early].map(|user| tries_to_log_on(&mut rig, user)), [None, Some(1)]);
    let bye = SessionError::Bye(Goodbye::Abandoned(HistoryId::ORIGINAL));
    assert_eq!(rig.users[late].error, Some(bye));
}

#[test]
fn a_stream_that_waits_for_the_check_keeps_its_cursor_when_the_share_widens() {
    let mut rig = rig_with(eager());
    let user = rig.add(Session::guest());
    rig.users[user].session.watch_blocks(true);
    rig.run_ms(300);
    rig.disconnect(user);
    outage(&mut rig);
    rig.replicas.values_mut().for_each(|it| it.lookup_steps = Some(20));
    rig.users[user].session.subscribe(Stream::Trades(MarketId(0)), Some(7));
    rig.reconnect(user);
    rig.run_ms(3_000);
    let starts = rig.users[user].notices.iter().filter_map(|notice| match notice {
        Notice::Subscribed { after, .. } => Some(*after),
        _ => None,
    });
    assert_eq!(Vec::from_iter(starts), [7]);
}
