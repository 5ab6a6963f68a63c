//! Who is written first when a block closes.

use crate::rig::order;
use kestrel_gateway_core::{ConnId, Settings, Shard, ToShard, Urgency};
use kestrel_types::{client_wire::ToGateway, codec::Packer, *};
use std::time::Duration;

const NOW: Duration = Duration::ZERO;
const REQUEST: RequestId = RequestId { key: KeyId(0), session: SessionId(7), seq: 1 };

fn before_the_close() -> (Shard, [ConnId; 3], ToShard) {
    before_a_close_with(false, Event::Done)
}

/// Three accounts send a request in turn. The block answers the first last, as it does a held taker.
fn before_a_close_with(are_single: bool, answer_event: Event) -> (Shard, [ConnId; 3], ToShard) {
    let mut shard = Shard::new(Settings::default());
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
