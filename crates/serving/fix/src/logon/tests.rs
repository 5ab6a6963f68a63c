//! A logon's reads, from a venue that only answers queries.

use super::{Counts, SESSIONS_MAX, Seat, resume, state, venue::Venue};
use crate::{cursor::Position, session::Start};
use kestrel_client::{Ack, ClientError};
use kestrel_types::*;

const OWN: AccountId = AccountId(1);

struct Oracle<F>(F);

impl<F: Fn(Query) -> Result<Reply, QueryError> + Sync> Venue for Oracle<F> {
    async fn query(&self, _: BlockId, query: Query) -> QueryResult {
        Ok((BlockHead::default(), self.0(query)?))
    }

    async fn submit(&self, _: (KeyInfo, SessionId, u64), _: &[Op]) -> Result<Ack, ClientError> {
        unreachable!("reads send no request")
    }

    fn say_farewell(&self, _: (KeyInfo, SessionId, u64)) {}

    fn rules(&self) -> Rules {
        Rules::NEWEST
    }
}

/// It has 6 lots open, and has traded 4.
fn traded_order(number: u64) -> (OrderInfo, Lots) {
    let (client_id, market, tif) =
        (ClientOrderId(number), MarketId(0), TimeInForce::GoodTillCancel);
    let (side, price, lots) = (Side::Buy, Ticks(1), Lots(6));
    let order = Order { client_id, market, side, price, lots, tif, reduce_only: false };
    let extras = OrderExtras { tag: Some(OrderTag(number.into())), trigger: None };
    (OrderInfo { order, order_id: OrderId(number), extras }, Lots(4))
}

#[tokio::test]
async fn a_logon_needs_no_archive_and_asks_it_little() {
    let venue = Oracle(|query| match query {
        Query::TradedOrders { after, .. } => {
            let page = (after.0 + 1..=30_000).take(OPEN_PAGE_MAX as usize);
            Ok(Reply::TradedOrders(page.map(traded_order).collect()))
        }
        Query::Names { .. } => Ok(Reply::Names(Box::default())),
        Query::Markets => Ok(Reply::Markets(Vec::new())),
        Query::Stories { orders, .. } => {
            assert!(matches!(orders, Orders::AsOf(ids) if ids.len() <= 1_000));
            Err(QueryError::Unavailable)
        }
        _ => Err(QueryError::Unavailable),
    });
    let (after, orders) = Default::default();
    let mut starts =
        [Start { account: OWN, after, told: Position::end_of(after), has_missed: false, orders }];
    state::read(&venue, &mut starts, BlockId::default(), true).await.unwrap();
    assert_eq!(starts[0].orders.count(), 30_000);
    assert_eq!(starts[0].orders.get(ClientOrderId(1)).unwrap().filled(), Lots(4));
}

#[tokio::test]
async fn a_fresh_cursor_is_no_earlier_than_the_last_update() {
    let at = |time| BlockHead { time: Millis(time), ..BlockHead::default() };
    let (id, session_floor, last_update) = (KeyId(0), SessionId(0), UpdateSeq(7));
    let key = KeyInfo { account: OWN, id, role: Role::Reader, session_floor, last_update };
    let head = UpdateHead { account: OWN, seq: last_update, answer: None };
    for (updated_at, expected) in [(900, 1_000), (5_000, 5_000)] {
        let last = StreamItem::Update(Update { head, events: Default::default() });
        let venue = Oracle(|_| Ok(Reply::History(vec![(at(updated_at), last.clone())])));
        let (_, time) = resume::starts(&venue, &[(at(1_000), key)], None).await.unwrap();
        assert_eq!(time, Millis(expected));
    }
}

#[test]
fn drop_copies_leave_room_to_trade() {
    let counts = Counts::default();
    let copies = Vec::from_iter(std::iter::from_fn(|| Seat::take(&counts, (OWN, true)).ok()));
    assert_eq!(copies.len(), SESSIONS_MAX);
    assert!(Seat::take(&counts, (OWN, false)).is_ok());
}
