//! Following and resuming streams.

use crate::rig::*;
use kestrel_client::{Notice, Session, SessionError};
use kestrel_gateway_core::Settings;
use kestrel_types::{client_wire::*, *};

const ACCOUNT: AccountId = AccountId(1);

fn emit_for_ms(rig: &mut Rig, ms: u64) {
    for _ in 0..ms / 10 {
        rig.venue.emit(ACCOUNT, None, vec![Event::Done; 20]);
        rig.run_ms(10);
    }
}

#[test]
fn a_stream_resumes_through_history_into_the_feed() {
    let mut rig =
        Rig::new(1, Settings { history_page: 7, recent_bytes_max: 1_000, ..Settings::default() });
    emit_for_ms(&mut rig, 1_000);
    let user = rig.add(session(1, 0, Updates::After(UpdateSeq(3))));
    emit_for_ms(&mut rig, 2_000);
    rig.run_ms(200);
    assert_eq!(rig.users[user].updates(), rig.venue.history(ACCOUNT)[3..]);
}

#[test]
fn an_item_of_the_open_block_that_passed_before_the_logon_is_not_lost() {
    let mut rig = Rig::new(1, Settings::default());
    emit_for_ms(&mut rig, 10);
    rig.run_ms(50);
    let user = rig.log_on(1, 0, Updates::After(UpdateSeq(0)));
    assert_eq!(rig.users[user].updates().len(), 1);
}

#[test]
fn a_cursor_outside_the_archive_gets_a_named_error() {
    let mut rig = Rig::new(1, Settings { recent_bytes_max: 0, ..Settings::default() });
    emit_for_ms(&mut rig, 200);
    rig.venue.archive_floor = 5;
    for (after, why) in [(4, QueryError::TooOld), (21, QueryError::BeyondEnd)] {
        let user = rig.log_on(1, 0, Updates::After(UpdateSeq(after)));
        assert_eq!(rig.users[user].error, Some(Goodbye::CannotResume(why).into()));
    }
    let (operator, stream) = (rig.log_on(0, 0, Updates::FromNow), Stream::Account(ACCOUNT));
    rig.users[operator].session.subscribe(stream, Some(4));
    rig.run_ms(300);
    let ended = Notice::Ended { stream, why: QueryError::TooOld.into() };
    assert_eq!(rig.users[operator].notices.last(), Some(&ended));
}

#[test]
fn a_frozen_feed_is_replaced_within_a_block_or_two() {
    let mut rig = Rig::new(1, Settings { feeds: 1, ..Settings::default() });
    let user = rig.log_on(1, 0, Updates::FromNow);
    emit_for_ms(&mut rig, 120);
    let source = rig.gateway.uplink.status(rig.now).feeds[0];
    rig.replicas.get_mut(&source).unwrap().is_frozen = true;
    rig.run_ms(200);
    assert_eq!(rig.users[user].updates(), rig.venue.history(ACCOUNT));
    assert_eq!(rig.users[user].updates().len(), 12);
}

#[test]
fn a_gateway_that_missed_blocks_has_its_clients_resume() {
    let mut rig = Rig::new(1, Settings::default());
    let user = rig.log_on(1, 0, Updates::FromNow);
    rig.replicas.values_mut().for_each(|replica| replica.is_frozen = true);
    emit_for_ms(&mut rig, 500);
    rig.venue.feed_floor = rig.venue.open_id();
    // They come back one by one, so that one of them has always just failed.
    for node in NODES {
        rig.relink(node);
        rig.run_ms(170);
    }
    rig.run_ms(1_000);
    assert_eq!(rig.users[user].error, Some(Goodbye::FeedLost.into()));
    rig.reconnect(user);
    emit_for_ms(&mut rig, 500);
    rig.run_ms(200);
    assert_eq!(rig.users[user].updates(), rig.venue.history(ACCOUNT));
}

#[test]
fn a_stalled_reader_is_dropped_at_either_limit_and_can_resume() {
    let own = Settings { backlog_bytes_max: 2_000, ..Settings::default() };
    let shared = Settings { all_backlog_bytes_max: 2_000, ..Settings::default() };
    for settings in [own, shared] {
        let mut rig = Rig::new(1, settings);
        let [stalled, healthy] = [0, 1].map(|key| rig.log_on(1, key, Updates::FromNow));
        rig.users[stalled].reads = false;
        emit_for_ms(&mut rig, 2_000);
        assert_eq!(rig.users[stalled].error, Some(SessionError::Bye(Goodbye::SlowReader)));
        assert!(rig.users[stalled].updates().len() < 100);
        rig.users[stalled].reads = true;
        rig.reconnect(stalled);
        rig.run_ms(500);
        assert_eq!(rig.users[healthy].updates(), rig.venue.history(ACCOUNT));
        assert_eq!(rig.users[stalled].updates(), rig.venue.history(ACCOUNT));
    }
}

#[test]
fn a_cursor_from_a_gateway_that_is_further_on_is_waited_for() {
    for updates in [Updates::After(UpdateSeq(0)), Updates::FromNow] {
        let [mut ahead, mut behind] = [1, 1].map(|seed| Rig::new(seed, Settings::default()));
        emit_for_ms(&mut ahead, 1_000);
        let user = ahead.log_on(1, 0, updates);
        let moved = behind.add(ahead.users.remove(user).session);
        emit_for_ms(&mut behind, 1_500);
        behind.run_ms(200);
        assert_eq!(behind.users[moved].error, None);
        assert_eq!(behind.users[moved].updates().last(), behind.venue.history(ACCOUNT).last());
    }
}

#[test]
fn a_recent_cursor_needs_no_archive() {
    let mut rig = Rig::new(1, Settings::default());
    rig.venue.archive_floor = u64::MAX;
    emit_for_ms(&mut rig, 5_000);
    let user = rig.add(session(1, 0, Updates::After(UpdateSeq(3))));
    emit_for_ms(&mut rig, 300);
    rig.run_ms(200);
    assert_eq!(rig.users[user].updates(), rig.venue.history(ACCOUNT)[3..]);
}

#[test]
fn the_archive_is_asked_only_for_what_the_gateway_no_longer_has() {
    let mut rig = Rig::new(1, Settings::default());
    emit_for_ms(&mut rig, 35_000);
    let user = rig.add(session(1, 0, Updates::After(UpdateSeq(0))));
    rig.run_ms(500);
    let history = rig.venue.history(ACCOUNT);
    assert_eq!(rig.users[user].updates(), history);
    let most_read = rig.replicas.values().map(|replica| replica.items_read).max().unwrap();
    assert!((1..history.len() / 8).contains(&most_read));
    let all_read: usize = rig.replicas.values().map(|replica| replica.items_read).sum();
    assert!(all_read < 2 * (history.len() / 8), "more than two archives were read");
}

#[test]
fn a_read_that_one_replica_fails_goes_to_another() {
    for failing in NODES {
        let mut rig = Rig::new(1, Settings { recent_bytes_max: 0, ..Settings::default() });
        rig.replicas
            .iter_mut()
            .for_each(|(node, replica)| replica.fails_queries = *node == failing);
        emit_for_ms(&mut rig, 200);
        let user = rig.add(session(1, 0, Updates::After(UpdateSeq(0))));
        rig.run_ms(2_000);
        assert_eq!(rig.users[user].updates().len(), 20);
    }
}

#[test]
fn a_client_that_keeps_subscribing_is_not_taken_for_stuck() {
    let mut rig = Rig::new(1, Settings::default());
    let (user, stream) = (rig.log_on(0, 0, Updates::AnswersOnly), Stream::Account(ACCOUNT));
    for _ in 0..2_500 {
        rig.users[user].session.unsubscribe(stream);
        rig.users[user].session.subscribe(stream, None);
        rig.run_ms(10);
    }
    assert_eq!(rig.users[user].error, None);
}

#[test]
fn a_connections_only_stream_outlasts_a_crowd_that_catches_up() {
    let mut rig = Rig::new(1, Settings::default());
    let crowd = Vec::from_iter((0..14).map(|_| rig.add(Session::guest())));
    let watcher = rig.add(Session::guest());
    rig.run_ms(100);
    rig.replicas.values_mut().for_each(|replica| replica.fails_queries = true);
    for (user, market) in crowd.iter().flat_map(|user| (0..4_000).map(|it| (*user, it))) {
        rig.users[user].session.subscribe(Stream::Trades(MarketId(market)), None);
    }
    rig.users[watcher].session.subscribe(Stream::Trades(MarketId(0)), None);
    rig.run_ms(20);
    let has_lost =
        |user: usize| rig.users[user].notices.iter().any(|it| matches!(it, Notice::Ended { .. }));
    assert_eq!([crowd[13], watcher].map(has_lost), [true, false]);
}

#[test]
fn a_client_whose_history_never_comes_is_sent_on_and_no_other() {
    let mut rig = Rig::new(1, Settings { recent_bytes_max: 0, ..Settings::default() });
    let [healthy, _idle] = [1, 2].map(|account| rig.log_on(account, 0, Updates::FromNow));
    let waiting = rig.log_on(0, 0, Updates::FromNow);
    rig.replicas.values_mut().for_each(|replica| replica.fails_queries = true);
    emit_for_ms(&mut rig, 200);
    rig.users[waiting].session.subscribe(Stream::Account(ACCOUNT), Some(0));
    for _ in 0..2_500 {
        rig.submit(healthy, order());
        rig.run_ms(10);
    }
    let errors: Vec<_> = rig.users.iter().map(|user| user.error.clone()).collect();
    assert_eq!(errors, [None, None, Some(Goodbye::Stuck.into())]);
}

#[test]
fn a_client_whose_history_waits_only_for_its_own_reading_is_not_taken_for_stuck() {
    let mut rig = Rig::new(1, Settings::default());
    (0..3 * PAGE_MAX).for_each(|_| rig.venue.emit(ACCOUNT, None, vec![Event::Done; 100]));
    let user = rig.log_on(1, 0, Updates::AnswersOnly);
    rig.users[user].reads = false;
    rig.users[user].session.subscribe(Stream::Account(ACCOUNT), Some(0));
    rig.run_ms(35_000);
    rig.users[user].reads = true;
    rig.run_ms(2_000);
    assert_eq!(rig.users[user].error, None);
    assert_eq!(rig.users[user].updates().len(), 3 * PAGE_MAX as usize);
}

#[test]
fn an_item_of_the_open_block_that_passed_before_a_subscription_is_not_lost() {
    for recent_bytes_max in [0, 1 << 20] {
        let mut rig = Rig::new(1, Settings { recent_bytes_max, ..Settings::default() });
        emit_for_ms(&mut rig, 50);
        let operator = rig.log_on(0, 0, Updates::FromNow);
        emit_for_ms(&mut rig, 10);
        rig.elect(None);
        rig.run_ms(200);
        rig.users[operator].session.subscribe(Stream::Account(ACCOUNT), Some(5));
        rig.run_ms(200);
        rig.elect(Some(NODES[0]));
        rig.run_ms(300);
        assert_eq!(rig.users[operator].updates(), rig.venue.history(ACCOUNT)[5..]);
        assert_eq!(rig.users[operator].updates().len(), 1);
    }
}

#[test]
fn a_reader_of_many_pages_takes_turns_with_others_and_gets_them_all() {
    let mut rig = Rig::new(1, Settings::default());
    (0..PAGE_MAX).for_each(|_| rig.venue.emit(AccountId(1), None, vec![Event::Done]));
    let [greedy, modest] = [0, 1].map(|key| rig.log_on(1, key, Updates::AnswersOnly));
    let query = Query::History { stream: Stream::Account(AccountId(1)), after: 0, limit: PAGE_MAX };
    for (user, id) in (0..100).map(|id| (greedy, id)).chain([(modest, 0)]) {
        let (at_least, query) = (BlockId::FIRST, query.clone().into());
        rig.users[user].session.send(&ToGateway::Query { id, at_least, query });
    }
    let pages = |rig: &Rig, user: usize| {
        let notices = rig.users[user].notices.iter();
        notices.filter(|it| matches!(it, Notice::Reply { result, .. } if result.is_ok())).count()
    };
    while pages(&rig, modest) == 0 {
        rig.run_ms(10);
    }
    assert!(pages(&rig, greedy) <= 40);
    rig.run_ms(1_000);
    assert_eq!(pages(&rig, greedy), 100);
}

#[test]
fn blocks_that_come_in_a_burst_make_nobody_stuck() {
    let mut rig = Rig::new(1, Settings::default());
    let user = rig.log_on(1, 0, Updates::FromNow);
    rig.capacity = 0;
    let seq = rig.submit(user, order());
    rig.run_ms(100);
    (0..300).for_each(|_| rig.close_block());
    rig.capacity = 1;
    rig.run_ms(500);
    assert_eq!(rig.users[user].error, None);
    assert!(matches!(rig.users[user].fates()[&seq], Fate::Acknowledged(..)));
}

#[test]
fn a_stream_that_waits_for_the_archives_is_told_that_it_is_behind() {
    let mut rig = Rig::new(1, Settings { recent_bytes_max: 0, ..Settings::default() });
    emit_for_ms(&mut rig, 300);
    rig.replicas.values_mut().for_each(|it| it.lookup_steps = Some(u64::MAX));
    let user = rig.log_on(1, 0, Updates::After(UpdateSeq(0)));
    assert!(rig.users[user].session.is_ready());
    let (level, stream) = (rig.log_on(1, 1, Updates::FromNow), Stream::Account(AccountId(1)));
    let operator = rig.log_on(0, 0, Updates::AnswersOnly);
    rig.users[operator].session.subscribe(stream, Some(0));
    emit_for_ms(&mut rig, 12_000);
    let behind = kestrel_client::Notice::Behind(stream);
    let told = |user: usize| rig.users[user].notices.iter().filter(|it| **it == behind).count();
    assert_eq!([user, operator, level].map(told), [1, 1, 0]);
}
