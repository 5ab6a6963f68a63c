//! Who is written first when a block closes.

use crate::rig::{Rig, order};
use kestrel_client::{Identity, Session};
use kestrel_gateway_core::{ConnId, Route, Settings, Shard, ToShard, Urgency};
use kestrel_types::{client_wire::*, codec::Packer, *};
use std::time::Duration;

const NOW: Duration = Duration::ZERO;
const REQUEST: RequestId = RequestId { key: KeyId(0), session: SessionId(7), seq: 1 };

fn before_the_close() -> (Shard, [ConnId; 3], ToShard) {
    before_a_close_with(false, Event::Done)
}

/// Three accounts send a request in turn. The block answers the first last, as it does a held taker.
fn before_a_close_with(are_single: bool, answer_event: Event) -> (Shard, [ConnId; 3], ToShard) {
    let mut shard = Shard::new(Settings::default());
    shard.handle(NOW, ToShard::Route(Route { rules: Rules::NEWEST, ..Route::default() }));
    shard.handle(NOW, ToShard::FeedStart(BlockId::FIRST));
    let conns = [1, 2, 3].map(AccountId).map(|account| {
        let (role, session_floor, last_update) = (Role::Trader, SessionId(0), UpdateSeq(0));
        let key = KeyInfo { account, id: REQUEST.key, role, session_floor, last_update };
        if are_single {
            let ops = &[order()][..];
            let body = codec::encode(&(None::<Millis>, ops));
            return shard.submit(NOW, (key, REQUEST.session, 1), ops, &body);
        }
        let (conn, mut bytes) = (shard.connect_trusted(Some((key, REQUEST.session))), Vec::new());
        let ops = [order()].into();
        frame::put(&ToGateway::Request { seq: 1, resend: false, expires: None, ops }, &mut bytes);
        shard.receive(NOW, conn, &bytes);
        conn
    });
    let mut updates = Packer::default();
    for account in [2, 3, 1].map(AccountId) {
        let answer = Some(Answer { id: REQUEST, ordinal: 0 });
        let head = UpdateHead { account, seq: UpdateSeq(1), answer };
        updates.push(&Update { head, events: vec![answer_event.clone()].into() });
    }
    let (block, updates) = (BlockId::FIRST, updates.take());
    let close = Some(BlockHead { id: block, ..BlockHead::default() });
    (shard, conns, ToShard::Chunk(Chunk { block, updates, close, ..Chunk::default() }))
}

#[test]
fn the_oldest_request_is_answered_first_although_it_ran_last() {
    let (mut shard, conns, close) = before_the_close();
    shard.handle(NOW, close);
    assert_eq!(Vec::from_iter(std::iter::from_fn(|| shard.next_dirty(Urgency::High))), conns);
}

#[test]
fn what_the_close_does_not_write_itself_is_left_to_write() {
    let (mut shard, conns, close) = before_the_close();
    let mut offered = Vec::new();
    shard.handle_and_write(NOW, close, &mut |_, bytes| {
        offered.push(bytes.to_vec());
        [bytes.len(), 3].get(offered.len() - 1).copied()
    });
    assert_eq!(conns.map(|conn| shard.output(conn)), [&[], &offered[1][3..], &offered[2][..]]);
    assert_eq!(Vec::from_iter(std::iter::from_fn(|| shard.next_dirty(Urgency::High))), conns);
}

#[test]
fn wallets_answers_leave_during_the_close_and_oldest_first_unless_it_revokes_a_key() {
    for (event, count) in [(Event::Done, 3), (Event::KeyRevoked(KeyId(9)), 0)] {
        let (mut shard, conns, close) = before_a_close_with(true, event);
        let mut offered = Vec::new();
        shard.handle_and_write(NOW, close, &mut |conn, bytes| {
            offered.push(conn);
            Some(bytes.len())
        });
        assert_eq!(offered, conns[..count]);
    }
}

/// Each of 300 clients gets the same event in a slow block. Returns how many are written to at once.
fn after_a_slow_block(event: Event) -> (Rig, usize) {
    let mut rig = Rig::new(1, Settings::default());
    for session in 1..=300 {
        let account = AccountId(1 + session % 100);
        let identity = Identity { account, key: crate::venue::secret(account, KeyId(0)) };
        rig.add(Session::new(identity, SessionId(session.into()), Updates::FromNow));
    }
    rig.run_ms(1_500);
    while rig.venue.open_id().lane != Lane::Slow {
        rig.run_ms(BLOCK_MS);
    }
    (1..=100).for_each(|account| rig.venue.emit(AccountId(account), None, vec![event.clone()]));
    rig.writes = 0;
    rig.run_ms(BLOCK_MS * 3 / 2);
    let writes = std::mem::take(&mut rig.writes);
    (rig, writes)
}

fn refund() -> Event {
    Event::Transfer { amount: Default::default(), reason: TransferReason::Gas }
}

#[test]
fn a_crowd_s_receipts_share_the_writes_of_the_next_block() {
    let (mut rig, at_once) = after_a_slow_block(refund());
    (1..=100).for_each(|account| rig.venue.emit(AccountId(account), None, vec![Event::Done]));
    rig.close_block();
    rig.run_ms(300);
    assert_eq!((at_once, rig.writes), (64, 300));
    assert!(rig.users.iter().all(|user| user.updates().len() == 2));
}

#[test]
fn receipts_leave_with_an_empty_block_or_soon_without_one() {
    for (closes, within_ms) in [(true, 40), (false, 150)] {
        let (mut rig, _) = after_a_slow_block(refund());
        if closes {
            rig.close_block()
        } else {
            rig.elect(None)
        }
        rig.run_ms(within_ms);
        assert!(rig.users.iter().all(|user| user.updates().len() == 1), "{closes}");
    }
}

#[test]
fn a_slow_block_s_other_news_waits_for_nothing() {
    assert_eq!(after_a_slow_block(Event::Done).1, 300);
}
