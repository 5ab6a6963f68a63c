use super::*;
use std::collections::{BTreeMap, BTreeSet};

fn at_home(sites: &Sites, now: Instant) -> Itinerary {
    let mut way = Itinerary::new(0, now);
    assert_eq!(log_on(&mut way, sites, now), 0);
    way
}

fn log_on(way: &mut Itinerary, sites: &Sites, now: Instant) -> usize {
    let gateway = way.next_dial(sites, now).unwrap();
    way.greeted(gateway, now);
    way.arrive(sites, now);
    gateway
}

/// The dials of a client that gets no answer, each with its time in milliseconds.
fn dials_in_the_dark(way: &mut Itinerary, sites: &Sites, from: Instant) -> Vec<(u128, usize)> {
    let next = || {
        let at = way.dial_at()?;
        Some(((at - from).as_millis(), way.next_dial(sites, at)?))
    };
    std::iter::from_fn(next).collect()
}

#[test]
fn a_round_tries_every_gateway_and_begins_with_any_other() {
    for count in 1..=8 {
        let sites = Sites((0..count).map(|it| it / 4).collect());
        let rounds = (0..1_000).map(|_| {
            let mut now = Instant::now();
            let mut way = at_home(&sites, now);
            way.move_on(false, now);
            let round = Vec::from_iter((1..=count).map(|tried| {
                assert_eq!(way.has_tried_all(&sites), tried == count);
                now += REST_MAX;
                way.next_dial(&sites, now).inspect(|it| way.missed(*it, now)).unwrap()
            }));
            let others = BTreeSet::from_iter(round[..count - 1].iter().copied());
            assert!(others.into_iter().eq(1..count));
            round[0]
        });
        assert_eq!(rounds.collect::<BTreeSet<_>>().len(), (count - 1).max(1));
    }
}

#[test]
fn the_clients_of_a_silent_gateway_spread_over_the_other_sites_with_their_first_dial() {
    let (sites, now) = (Sites(vec![0, 0, 0, 0, 4, 4, 4, 7]), Instant::now());
    let mut arrivals = BTreeMap::<usize, u32>::new();
    for _ in 0..4_000 {
        let mut way = at_home(&sites, now);
        way.look_around(now);
        *arrivals.entry(log_on(&mut way, &sites, now)).or_default() += 1;
    }
    assert!(arrivals.keys().copied().eq(4..8) && arrivals.values().all(|it| *it > 800));
}

#[test]
fn dials_without_an_answer_take_sites_in_turn_and_come_ever_more_slowly() {
    let (sites, now) = (Sites(vec![0, 0, 0, 3, 3, 3]), Instant::now());
    for _ in 0..100 {
        let dials = dials_in_the_dark(&mut Itinerary::new(1, now), &sites, now);
        assert!(dials.iter().map(|it| it.0).eq([0, 250, 750, 1_500, 2_500, 3_750]));
        assert!(dials[0].1 == 1 && dials.chunks(2).all(|it| it[0].1 / 3 != it[1].1 / 3));
    }
}

#[test]
fn a_gateway_that_had_no_leader_is_tried_again_while_a_dark_one_is_awaited() {
    let (sites, now) = (Sites(vec![0, 1]), Instant::now());
    let mut way = Itinerary::new(0, now);
    assert_eq!(dials_in_the_dark(&mut way, &sites, now), [(0, 0), (250, 1)]);
    way.greeted(1, now + STAGGER);
    way.move_on(false, now + STAGGER);
    assert_eq!(way.next_dial(&sites, now + STAGGER + REST_MAX), Some(1));
    assert!(!way.has_tried_all(&sites));
}

#[test]
fn only_a_home_that_keeps_failing_is_tried_later() {
    let longest_rest = |leave: fn(&mut Itinerary, Instant)| {
        let (sites, now) = (Sites(vec![0, 0]), Instant::now());
        let mut way = at_home(&sites, now);
        let rests = (0..100).map(|_| {
            leave(&mut way, now);
            log_on(&mut way, &sites, now);
            let rest = way.scout_at().unwrap() - now;
            way.go_home(now);
            way.dial_again(now);
            log_on(&mut way, &sites, now);
            assert_eq!(way.scout_at(), None);
            rest
        });
        rests.max().unwrap()
    };
    assert!(longest_rest(|way, now| way.move_on(true, now)) <= RETURN_WITHIN);
    assert!(longest_rest(|way, now| way.move_on(false, now)) > 4 * RETURN_WITHIN);
    assert!(longest_rest(Itinerary::look_around) > 4 * RETURN_WITHIN);
}
