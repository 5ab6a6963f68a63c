use super::*;
use kestrel_types::{AccountId, KeyId};
use std::net::IpAddr;

fn look_at(waiter: &mut Waiter) -> Option<Share> {
    match Pin::new(waiter).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(share) => Some(share),
        Poll::Pending => None,
    }
}

fn all_of(shares: &Shares, party: Party) -> Vec<Share> {
    Vec::from_iter(std::iter::from_fn(|| shares.take(party).ok()))
}

#[test]
fn each_caller_leaves_as_much_as_it_takes() {
    let shares = Shares::new(512);
    let held = [1, 2, 3].map(|it| all_of(&shares, Party::customer(AccountId(it))));
    assert_eq!(held.each_ref().map(Vec::len), [512, 256, 128]);
    drop(held);
    assert!(shares.0.lock()[0].held.is_empty());
    assert_eq!(all_of(&shares, Party::VENUE).len(), 512);
}

#[test]
fn a_share_of_many_places_grows_by_the_same_rule() {
    let (shares, party) = (Shares::new(100), Party::VENUE);
    let mut share = shares.take_many(party, 60).unwrap();
    assert!(share.grow_to(141).is_err() && shares.take_many(party, 81).is_err());
    share.grow_to(100).unwrap();
    share.grow_to(0).unwrap();
    assert!(shares.take(party).is_err());
    drop(share);
    assert_eq!(all_of(&shares, party).len(), 100);
}

#[test]
fn a_freed_place_goes_to_a_newcomer_before_a_crowd_that_has_some() {
    let shares = Shares::new(2);
    let [crowd, second, third, newcomer] = [1, 2, 3, 4].map(|it| Party::customer(AccountId(it)));
    let [mut crowds, _second, thirds] = [crowd, second, third].map(|it| all_of(&shares, it));
    let mut waiters = [crowd, crowd, newcomer].map(|it| shares.wait(it));
    let mut look = |at: usize| look_at(&mut waiters[at]);
    assert!((0..3).all(|at| look(at).is_none()));
    drop(thirds);
    assert!(look(0).is_none() && look(1).is_none() && look(2).is_some());
    crowds.pop();
    assert!(look(1).is_none() && look(0).is_some());
}

#[test]
fn callers_behind_a_proxy_leave_each_other_room_within_its_part() {
    let (shares, host) = (Shares::new(512), |last| IpAddr::from([192, 0, 2, last]));
    let behind = |last| all_of(&shares, Party::stranger(host(1), Some(host(last))));
    let held = Vec::from_iter((2..200).map(behind));
    assert_eq!(Vec::from_iter(held[..3].iter().map(Vec::len)), [256, 64, 16]);
    assert_eq!(held.iter().flatten().count(), 342);
    drop(held);
    assert!(shares.0.lock()[0].held.is_empty());
}

#[test]
fn strangers_leave_room_for_other_networks_and_half_for_accounts() {
    let shares = Shares::new(512);
    let from = |ip: &str| all_of(&shares, Party::stranger(ip.parse().unwrap(), None));
    let peers = ["192.0.2.1", "::ffff:192.0.2.1", "2001:db8::1", "2001:db8::2", "192.0.2.2"];
    let held = peers.map(from);
    assert_eq!(held.each_ref().map(Vec::len), [342, 0, 114, 0, 38]);
    let crowd = Vec::from_iter((3..200).map(|host| from(&format!("192.0.2.{host}"))));
    assert_eq!(all_of(&shares, Party::VENUE).len(), 256);
    drop((held, crowd));
    assert_eq!(from("192.0.2.1").len(), 342);
}

#[test]
fn a_stop_finds_room_whatever_others_and_its_groups_other_keys_have_taken() {
    let (shares, firm) = (Shares::new(512), Party::customer(AccountId(1)));
    let key = |id| firm.stopping(Some((AccountId(1), KeyId(id))));
    let stranger = |host| Party::stranger([192, 0, 2, host].into(), None).stopping(None);
    let floods = (1..100).map(|it| Party::customer(AccountId(it))).chain((1..100).map(stranger));
    let _held = Vec::from_iter(floods.chain([key(1)]).map(|it| all_of(&shares, it)));
    assert!(shares.take(firm).is_err() && shares.take(key(1)).is_err());
    assert!(shares.take(key(2)).is_ok());
}

#[test]
fn a_place_that_is_freed_wakes_one_of_a_crowd_and_those_who_give_up_leave_nothing() {
    struct Count(std::sync::atomic::AtomicUsize);
    impl std::task::Wake for Count {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        }
    }
    let (shares, wakes) = (Shares::new(1), Arc::new(Count(0.into())));
    let party = |number| Party::customer(AccountId(number));
    let [first, second] = [1, 2].map(|it| shares.take(party(it)).unwrap());
    let mut crowd = Vec::from_iter((3..40_000).map(|it| shares.wait(party(it))));
    let waker = wakes.clone().into();
    assert!(
        crowd.iter_mut().all(|it| Pin::new(it).poll(&mut Context::from_waker(&waker)).is_pending())
    );
    drop(first);
    assert_eq!(wakes.0.load(std::sync::atomic::Ordering::Relaxed), 1);
    drop((crowd, second));
    let room = &shares.0.lock()[0];
    assert!(room.free == 2 && room.held.is_empty() && room.lines.iter().all(Lines::is_empty));
}

#[test]
fn a_proxy_has_one_turn_however_many_it_speaks_for() {
    let (mut lines, host) = (Lines::default(), |last| IpAddr::from([192, 0, 2, last]));
    for (name, peer, forwarded) in [('a', 1, 7), ('a', 1, 7), ('b', 1, 8), ('c', 2, 2), ('c', 2, 2)]
    {
        lines.push(Party::stranger(host(peer), Some(host(forwarded))), name);
    }
    let served = std::iter::from_fn(|| lines.turn().and_then(|it| lines.pop(it)));
    assert_eq!(String::from_iter(served), "acbca");
}

#[test]
#[should_panic(expected = "a newcomer is kept out")]
fn known_a_dozen_networks_can_take_all_that_strangers_have() {
    let shares = Shares::new(32_768);
    let stranger = |host| Party::stranger([192, 0, 2, host].into(), None);
    let _held = Vec::from_iter((1..=12).map(|host| all_of(&shares, stranger(host))));
    assert!(shares.take(stranger(13)).is_ok(), "a newcomer is kept out");
}
