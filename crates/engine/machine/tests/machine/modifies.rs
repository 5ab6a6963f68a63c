//! `Op::Modify` and `Op::Bracket` in a request.

use crate::venue::*;
use kestrel_types::*;

const ID: ClientOrderId = ClientOrderId(1);
const LOTS: u64 = 200;

fn modify(op: Op, extras: OrderExtras) -> Op {
    let Op::Place { order, .. } = op else { unreachable!() };
    Op::Modify(Modify { name: OrderRef::Id(ID), order, extras }.into())
}

fn bid(price: u32) -> Op {
    limit(ID.0, Side::Buy, price, LOTS)
}

#[test]
fn a_modify_moves_an_order_up_to_the_other_side_and_never_trades() {
    let mut venue = Venue::new(2);
    venue.send(BOB, [limit(1, Side::Sell, MARK, LOTS)]);
    venue.send(ALICE, [bid(MARK - 10)]);
    let crossing = venue.send(ALICE, [modify(bid(MARK), OrderExtras::default())]);
    assert_eq!(crossing, [Event::Rejected { client_id: Some(ID), reason: Reject::WouldCross }]);
    let moved = venue.send(ALICE, [modify(bid(MARK - 1), OrderExtras::default())]);
    assert!(matches!(moved[..], [Event::Replaced { price, .. }] if price.0 == MARK - 1));
    assert_eq!(venue.feed.trades, []);
    let gone = venue.send(ALICE, [Op::cancel(ID), modify(bid(MARK), OrderExtras::default())]);
    assert_eq!(gone[1], Event::Gone(OrderRef::Id(ID)));
}

#[test]
fn a_modify_of_anything_but_price_and_size_changes_nothing() {
    let mut venue = Venue::new(1);
    venue.send(ALICE, [bid(MARK - 10)]);
    let (plain, before) = (OrderExtras::default(), venue.account(ALICE));
    for unfit in [
        modify(limit(ID.0, Side::Sell, MARK + 5, LOTS), plain),
        modify(immediate(Side::Buy, MARK - 5, LOTS), plain),
        modify(bid(MARK - 5), OrderExtras { tag: Some(OrderTag(9)), ..plain }),
        modify(bid(MARK - 5), OrderExtras { trigger: Some(Trigger::Stop(Ticks(MARK))), ..plain }),
    ] {
        assert_eq!(rejection(&venue.send(ALICE, [unfit])), Some(Reject::SettingOutOfRange));
    }
    assert_eq!(venue.account(ALICE), before);
}

#[test]
fn a_modify_beyond_the_band_leaves_the_order() {
    let mut venue = Venue::new(1);
    venue.send(ALICE, [bid(MARK - 10)]);
    let wild = venue.send(ALICE, [modify(bid(MARK * 2), OrderExtras::default())]);
    assert_eq!(wild, [Event::Rejected { client_id: Some(ID), reason: Reject::PriceOutOfRange }]);
    assert_eq!(venue.account(ALICE).open_orders, 1);
}

#[test]
fn a_rejected_bracket_places_none_of_its_orders() {
    let mut venue = Venue::new(1);
    let (market, side) = (MarketId(0), Side::Buy);
    let twice = Op::Bracket(Bracket { market, side, entry: ID, exit: ID, other_exit: None }.into());
    let events = venue.send(ALICE, [twice, bid(MARK - 10)]);
    assert_eq!(
        events[1],
        Event::Rejected { client_id: Some(ID), reason: Reject::DuplicateClientId }
    );
    assert_eq!(venue.account(ALICE).open_orders, 0);
}

#[test]
fn a_wallets_cancel_and_place_keep_an_order_in_its_bracket() {
    let story = |rules, moved: usize| {
        let mut venue = Venue::under(rules, 2);
        let grant = KeyGrant { key: PublicKey::Address([7; 20]), role: Role::Trader };
        venue.send(ALICE, [Op::AddKey(grant.into()), limit(9, Side::Buy, MARK, 5)]);
        venue.send(BOB, [immediate(Side::Sell, MARK, 5), limit(1, Side::Buy, MARK - 1, 5)]);
        let (side, id) = (Side::Buy, ClientOrderId::TO_BE_NUMBERED);
        let bracket = Bracket { market: MARKET, side, entry: id, exit: id, other_exit: None };
        let Op::Place { order, .. } = immediate(Side::Sell, MARK - 1, 5) else { unreachable!() };
        let extras = OrderExtras { tag: None, trigger: Some(Trigger::TakeProfit(Ticks(MARK))) };
        let exit =
            Op::Place { order: Order { reduce_only: true, ..order }, extras: Some(extras.into()) };
        let ops = [Op::Bracket(bracket.into()), limit(id.0, side, MARK - 10, 5), exit];
        let told = venue.send_with(ALICE, KeyId(1), ops.clone());
        let Event::Placed { order: old, .. } = told[moved] else { panic!("{told:?}") };
        venue.send_with(ALICE, KeyId(1), [Op::cancel(old.client_id), ops[moved].clone()]);
        let account = venue.account(ALICE);
        (account.open_orders, account.positions[0].lots.0)
    };
    assert_eq!([1, 2].map(|moved| story(Rules(5), moved)), [(1, 5), (1, 0)]);
    assert_eq!([1, 2].map(|moved| story(Rules::NEWEST, moved)), [(2, 5); 2]);
}
