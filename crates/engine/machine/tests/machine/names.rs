//! The names of FIX requests.

use crate::venue::*;
use kestrel_machine::Machine;
use kestrel_types::*;

fn name(number: u64) -> GivenName {
    GivenName { id: ClientOrderId(number), tag: OrderTag(number.into()) }
}

fn place(id: u64, made: Millis) -> [Op; 2] {
    [limit(id, Side::Buy, MARK - 1, 10), Op::Name(Naming::First(made).into())]
}

fn replace(id: u64, number: u64, lots: u64) -> [Op; 2] {
    let (order, lots) = (OrderRef::Id(ClientOrderId(id)), Lots(lots).in_all());
    [
        Op::Replace { order, price: Ticks(MARK - 1), lots },
        Op::Name(Naming::Later(name(number)).into()),
    ]
}

fn names(venue: &mut Venue) -> Names {
    venue.close();
    let Reply::Names(names) = venue.ask(Query::Names { account: ALICE, from: 0 }) else { panic!() };
    *names
}

/// Each order with a later name of its own.
fn later(venue: &mut Venue) -> Vec<(u64, u64)> {
    names(venue).later.iter().map(|it| (it.order.0, it.name.id.0)).collect()
}

#[test]
fn only_a_replace_that_succeeds_renames_its_order() {
    let mut venue = Venue::new(2);
    assert_eq!(venue.send(ALICE, place(1, START))[1], Event::Done);
    venue.send(BOB, [immediate(Side::Sell, MARK - 1, 4)]);
    assert_eq!(venue.send(ALICE, replace(1, 2, 9)).last(), Some(&Event::Named(name(2).into())));
    assert!(rejection(&venue.send(ALICE, replace(1, 3, 4))).is_some());
    venue.send(ALICE, replace(7, 4, 9));
    assert_eq!(later(&mut venue), [(1, 2)]);
    let query = Query::TradedOrders { account: ALICE, after: OrderId(0) };
    let Reply::TradedOrders(live) = venue.ask(query) else { panic!() };
    assert_eq!((live[0].0.order.lots, live[0].1), (Lots(5), Lots(4)));
    let [_, alone] = place(1, START);
    assert_eq!(rejection(&venue.send(ALICE, [alone])), Some(Reject::NotPermitted));
}

#[test]
fn the_last_names_and_that_of_each_live_order_are_kept_and_survive_a_checkpoint() {
    let mut venue = Venue::new(1);
    for id in [1, 2, 3] {
        venue.send(ALICE, place(id, START));
        venue.send(ALICE, replace(id, 10 * id, 9));
        venue.send(ALICE, replace(id, 10 * id + 1, 8));
    }
    venue.send(ALICE, [2, 3].map(|id| Op::cancel(ClientOrderId(id))));
    assert_eq!(later(&mut venue), [(1, 10), (1, 11), (2, 20), (2, 21), (3, 30), (3, 31)]);
    for id in 100..100 + NAMES_KEPT {
        venue.send(ALICE, place(id, START));
    }
    assert_eq!(later(&mut venue), [(1, 11)]);
    assert!(rejection(&venue.send(ALICE, place(100, START))).is_some());
    let kept = names(&mut venue);
    assert!(kept.first.iter().map(|it| it.0).eq(100..100 + NAMES_KEPT));
    venue.seal_all();
    let mut loaded = Machine::default();
    loaded.apply_records(&venue.machine.all_records()).unwrap();
    loaded.finish_records(venue.machine.hash_from_scratch());
    assert_eq!(loaded.hash_from_scratch(), venue.machine.hash_from_scratch());
    let reply = loaded.query(&Query::Names { account: ALICE, from: 0 }).unwrap().1;
    assert_eq!(reply, Reply::Names(kept.into()));
}

#[test]
fn the_latest_time_of_making_that_lay_ahead_is_kept() {
    let (mut venue, ahead) = (Venue::new(1), START + Millis(7_200_000));
    venue.send(ALICE, place(1, START + CLOCK_SKEW_MAX));
    assert!(!names(&mut venue).ahead.may_have(START));
    let wrong_year = START + Millis(1 << 40);
    for (id, made) in [(2, ahead), (3, ahead - Millis(1)), (4, wrong_year)] {
        venue.send(ALICE, place(id, made));
    }
    let kept = names(&mut venue).ahead;
    let times = [ahead, ahead + Millis(1), wrong_year];
    assert_eq!(times.map(|it| kept.may_have(it)), [true, false, true]);
}

#[test]
fn an_order_that_two_sessions_send_at_once_runs_once() {
    let mut venue = Venue::new(2);
    venue.send(BOB, [limit(1, Side::Sell, MARK - 1, 20)]);
    venue.send(ALICE, place(1, START));
    assert_eq!(rejection(&venue.send(ALICE, place(1, START))), Some(Reject::DuplicateClientId));
}

#[test]
#[should_panic(expected = "a resume may need it")]
fn known_an_ended_orders_last_name_is_lost_to_a_resume_from_long_before() {
    let mut venue = Venue::new(1);
    venue.send(ALICE, place(1, START));
    venue.send(ALICE, replace(1, 2, 9));
    venue.send(ALICE, [Op::cancel(ClientOrderId(1))]);
    for id in 100..100 + NAMES_KEPT {
        venue.send(ALICE, place(id, START));
    }
    assert_eq!(later(&mut venue), [(1, 2)], "a resume may need it");
}
