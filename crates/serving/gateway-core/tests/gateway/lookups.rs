//! More streams resume at once than the archives can serve.

use crate::rig::*;
use kestrel_client::Session;
use kestrel_gateway_core::Settings;
use kestrel_types::{client_wire::*, *};

#[test]
fn a_rush_on_slow_archives_wastes_little_of_their_work_and_costs_nobody_its_connection() {
    const STREAMS: u32 = 1_000;
    let mut rig = Rig::new(1, Settings { recent_bytes_max: 0, ..Settings::default() });
    let users = [0, 1].map(|key| rig.log_on(0, key, Updates::AnswersOnly));
    (1..=STREAMS).for_each(|account| rig.venue.emit(AccountId(account), None, vec![Event::Done]));
    rig.run_ms(300);
    rig.replicas.values_mut().for_each(|replica| replica.lookup_steps = Some(4));
    // The second user's only stream is the last in the queue.
    for account in 1..=STREAMS {
        let user = &mut rig.users[users[usize::from(account == STREAMS)]];
        user.session.subscribe(Stream::Account(AccountId(account)), Some(0));
    }
    // Two archives need 40 s for all the first pages.
    rig.run_ms(60_000);
    let got = users.map(|user| (rig.users[user].error.clone(), rig.users[user].updates().len()));
    assert_eq!(got, [(None, STREAMS as usize - 1), (None, 1)]);
    let read: usize = rig.replicas.values().map(|replica| replica.items_read).sum();
    assert!(read < 2_500, "{read} items were read, where two replicas for each take 2,000");
}

/// Whether a client that was there before a flood still has an order run.
fn serves_a_bystander(flood: impl FnOnce(&mut Rig)) -> bool {
    let mut rig = Rig::new(1, Settings { window_ops_min: 1 << 30, ..Settings::default() });
    let bystander = rig.log_on(2, 0, Updates::AnswersOnly);
    flood(&mut rig);
    rig.run_ms(300);
    let seq = rig.submit(bystander, order());
    rig.run_ms(300);
    matches!(rig.users[bystander].fates().get(&seq), Some(Fate::Acknowledged(..)))
}

#[test]
fn a_guest_that_subscribes_again_and_again_gets_no_request_refused() {
    assert!(serves_a_bystander(|rig| {
        let (guest, stream) = (rig.add(Session::guest()), Stream::Trades(MarketId(0)));
        rig.run_ms(100);
        let pair = [ToGateway::Subscribe { stream, after: None }, ToGateway::Unsubscribe(stream)];
        rig.send_raw(guest, (0..300_000).flat_map(|_| pair.clone()));
    }));
}

#[test]
fn a_client_whose_requests_all_need_a_search_gets_no_others_refused() {
    assert!(serves_a_bystander(|rig| {
        let user = rig.log_on(1, 0, Updates::AnswersOnly);
        let request =
            |seq| ToGateway::Request { seq, resend: false, expires: None, ops: [order()].into() };
        rig.send_raw(user, [request(u64::MAX)]);
        rig.run_ms(300);
        let again = rig.log_on(1, 0, Updates::AnswersOnly);
        rig.send_raw(again, (1..300_000).map(request));
    }));
}
