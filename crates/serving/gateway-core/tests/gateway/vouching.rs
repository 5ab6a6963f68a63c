//! No single replica is believed.

use crate::{WRONG, rig::*, venue::*};
use kestrel_client::Notice;
use kestrel_gateway_core::Settings;
use kestrel_types::{client_wire::*, *};

const ACCOUNT: AccountId = AccountId(1);
const FROM_START: Updates = Updates::After(UpdateSeq(0));

fn replica(rig: &mut Rig, node: NodeId) -> &mut Replica {
    rig.replicas.get_mut(&node).unwrap()
}

fn trade_for_ms(rig: &mut Rig, user: usize, per_step: usize, ms: u64) {
    for _ in 0..ms / 10 {
        (0..per_step).for_each(|_| _ = rig.submit(user, order()));
        rig.run_ms(10);
    }
}

fn stall_followers(rig: &mut Rig, at: Option<BlockId>) {
    NODES[1..].iter().for_each(|node| replica(rig, *node).stalled_at = at);
}

/// A gateway that keeps no recent blocks, before a venue with 20 updates in its archives.
fn rig_with_history() -> Rig {
    let mut rig = Rig::new(1, Settings { recent_bytes_max: 0, ..Settings::default() });
    (0..20).for_each(|_| rig.venue.emit(ACCOUNT, None, vec![Event::Done]));
    rig.run_ms(200);
    rig
}

#[test]
fn whichever_replica_is_wrong_clients_see_only_delay() {
    for (wrong, node, feeds) in
        WRONG.into_iter().flat_map(|it| NODES.map(|node| [1, 2].map(|n| (it, node, n)))).flatten()
    {
        println!("{wrong:?} at {node}, with {feeds} feeds");
        let mut rig = Rig::new(1, Settings { feeds, recent_bytes_max: 0, ..Settings::default() });
        replica(&mut rig, node).wrong = Some(wrong);
        let first = rig.add(session(1, 0, FROM_START));
        trade_for_ms(&mut rig, first, 1, 2_000);
        rig.run_ms(500);
        // The same session again, whose requests get their first answers.
        let second = rig.add(session(1, 0, Updates::AnswersOnly));
        let reader = rig.add(session(1, 1, FROM_START));
        trade_for_ms(&mut rig, second, 1, 2_000);
        rig.run_ms(2_000);
        for user in [first, reader] {
            assert_eq!(rig.users[user].updates(), rig.venue.history(ACCOUNT));
        }
        assert_eq!(rig.users[first].fates().len(), 200);
        assert_eq!(rig.users[second].fates(), rig.users[first].fates());
        assert!(rig.users.iter().all(|user| user.error.is_none()));
    }
}

#[test]
fn nothing_is_released_until_a_second_replica_agrees() {
    let mut rig = Rig::new(1, Settings::default());
    let user = rig.log_on(1, 0, FROM_START);
    replica(&mut rig, NODES[1]).wrong = Some(Wrong::Output);
    replica(&mut rig, NODES[2]).is_frozen = true;
    trade_for_ms(&mut rig, user, 1, 3_000);
    assert_eq!(rig.users[user].updates(), []);
    replica(&mut rig, NODES[2]).is_frozen = false;
    rig.run_ms(500);
    assert_eq!(rig.users[user].updates(), rig.venue.history(ACCOUNT));
    assert_eq!(rig.users[user].updates().len(), 300);
}

#[test]
#[should_panic(expected = "a wrong update reached a client")]
fn known_two_replicas_with_the_same_fault_are_believed() {
    let mut rig = Rig::new(1, Settings::default());
    let user = rig.log_on(1, 0, FROM_START);
    NODES[..2].iter().for_each(|node| replica(&mut rig, *node).wrong = Some(Wrong::Output));
    trade_for_ms(&mut rig, user, 1, 500);
    let (told, right) = (rig.users[user].updates(), rig.venue.history(ACCOUNT));
    assert!(right.starts_with(&told), "a wrong update reached a client");
}

#[test]
fn one_replica_is_enough_only_if_it_is_the_only_voter() {
    for is_sole_voter in [false, true] {
        let mut rig = Rig::new(1, Settings::default());
        NODES[1..].iter().for_each(|node| replica(&mut rig, *node).is_frozen = true);
        replica(&mut rig, NODES[0]).is_sole_voter = is_sole_voter;
        rig.run_ms(500);
        let user = rig.log_on(1, 0, FROM_START);
        rig.submit(user, order());
        rig.run_ms(500);
        let is_welcome = |notice: &Notice<()>| matches!(notice, Notice::Ready(_));
        assert_eq!(rig.users[user].notices.iter().any(is_welcome), is_sole_voter);
        assert_eq!(rig.users[user].updates().len(), usize::from(is_sole_voter));
    }
}

#[test]
fn a_block_that_only_one_replica_executed_is_read_from_the_archives() {
    let mut rig = Rig::new(1, Settings::default());
    let user = rig.log_on(1, 0, FROM_START);
    let open = rig.venue.open_id();
    stall_followers(&mut rig, Some(open));
    trade_for_ms(&mut rig, user, 1, 500);
    let open = rig.venue.open_id();
    NODES[1..].iter().for_each(|node| replica(&mut rig, *node).skipped_before = open);
    stall_followers(&mut rig, None);
    rig.run_ms(3_000);
    assert_eq!(rig.users[user].error, Some(Goodbye::FeedLost.into()));
    assert_eq!(rig.users[user].updates(), []);
    rig.reconnect(user);
    rig.run_ms(1_000);
    assert_eq!(rig.users[user].updates(), rig.venue.history(ACCOUNT));
}

#[test]
fn waiting_for_a_second_replica_is_no_overload_unless_it_lasts() {
    for (stall_ms, refuses) in [(4_000, false), (8_000, true)] {
        let mut rig = Rig::new(1, Settings { window_ops_min: 100, ..Settings::default() });
        let user = rig.log_on(1, 0, Updates::FromNow);
        trade_for_ms(&mut rig, user, 10, 2_000);
        let open = rig.venue.open_id();
        stall_followers(&mut rig, Some(open));
        trade_for_ms(&mut rig, user, 10, stall_ms);
        assert!(rig.users[user].updates().len() <= 2_000);
        stall_followers(&mut rig, None);
        trade_for_ms(&mut rig, user, 10, 1_000);
        rig.run_ms(300);
        let fates = rig.users[user].fates();
        assert_eq!(fates.len() as u64, 3_000 + stall_ms);
        assert_eq!(fates.values().any(|fate| matches!(fate, Fate::Refused(_))), refuses);
    }
}

#[test]
fn replicas_that_stand_at_different_blocks_still_give_a_reply() {
    let mut rig = rig_with_history();
    replica(&mut rig, NODES[0]).fails_queries = true;
    let user = rig.add(session(1, 0, FROM_START));
    let mut opened = vec![rig.venue.open_id()];
    // One replica stays two blocks behind, and the other hears of each query late.
    for step in 0..600 {
        opened.push(rig.venue.open_id());
        replica(&mut rig, NODES[1]).stalled_at = Some(opened[opened.len().saturating_sub(20)]);
        replica(&mut rig, NODES[2]).is_frozen = step % 15 != 0;
        rig.run_ms(10);
    }
    assert_eq!(rig.users[user].updates(), rig.venue.history(ACCOUNT));
}

#[test]
fn history_needs_any_two_archives_whatever_their_retention_and_pages() {
    for short in NODES {
        let mut rig = rig_with_history();
        rig.replicas.iter_mut().for_each(|(node, it)| it.page_max = Some(node.0 as u32 + 2));
        replica(&mut rig, short).archive_floor = 10;
        let user = rig.add(session(1, 0, FROM_START));
        rig.run_ms(2_000);
        assert_eq!(rig.users[user].updates(), rig.venue.history(ACCOUNT));
    }
}

#[test]
fn a_replica_that_stays_behind_does_not_hide_that_a_cursor_is_too_old() {
    for is_impatient in [false, true] {
        let mut rig = rig_with_history();
        NODES.iter().for_each(|node| replica(&mut rig, *node).archive_floor = 10);
        replica(&mut rig, NODES[2]).stalled_at = Some(rig.venue.open_id());
        replica(&mut rig, NODES[2]).is_impatient = is_impatient;
        rig.run_ms(1_000);
        let user = rig.add(session(1, 0, FROM_START));
        rig.run_ms(6_000);
        let too_old = Some(Goodbye::CannotResume(QueryError::TooOld).into());
        assert_eq!(rig.users[user].error, too_old, "impatient: {is_impatient}");
    }
}

#[test]
fn a_level_replica_that_cannot_answer_yet_keeps_a_cursor_from_being_too_old() {
    let mut rig = rig_with_history();
    let user = rig.add(session(1, 0, FROM_START));
    NODES.iter().for_each(|node| replica(&mut rig, *node).archive_floor = 10);
    replica(&mut rig, NODES[2]).fails_queries = true;
    rig.run_ms(3_000);
    assert_eq!(rig.users[user].error, None);
    replica(&mut rig, NODES[2]).fails_queries = false;
    rig.run_ms(1_000);
    assert_eq!(rig.users[user].error, Some(Goodbye::CannotResume(QueryError::TooOld).into()));
}

#[test]
fn a_removed_replica_is_no_archive_that_could_have_a_cursor() {
    let mut rig = rig_with_history();
    NODES[1..].iter().for_each(|node| replica(&mut rig, *node).archive_floor = 10);
    rig.gateway.uplink.set_replicas(&[&NODES[..], &[NodeId(9)]].concat());
    let user = rig.add(session(1, 0, FROM_START));
    rig.run_ms(3_000);
    assert_eq!(rig.users[user].error, None);
    rig.gateway.uplink.removed = 1;
    rig.run_ms(3_000);
    assert_eq!(rig.users[user].error, Some(Goodbye::CannotResume(QueryError::TooOld).into()));
}

#[test]
fn a_cursor_is_too_old_only_once_no_second_archive_can_have_it() {
    let mut rig = rig_with_history();
    NODES[1..].iter().for_each(|node| replica(&mut rig, *node).archive_floor = 10);
    replica(&mut rig, NODES[2]).is_frozen = true;
    let user = rig.add(session(1, 0, FROM_START));
    rig.run_ms(3_000);
    assert_eq!((rig.users[user].updates(), &rig.users[user].error), (vec![], &None));
    replica(&mut rig, NODES[2]).is_frozen = false;
    rig.run_ms(1_000);
    assert_eq!(rig.users[user].error, Some(Goodbye::CannotResume(QueryError::TooOld).into()));
}
