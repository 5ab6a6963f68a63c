use super::*;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// One replica at one moment, in milliseconds.
#[derive(Clone, Copy, Default)]
struct Seen {
    to_gateways: [u64; 2],
    to_majority: u64,
    /// What its usual round trips have over its shortest.
    jitter: u64,
    /// How long requests wait for its links to a majority, if it leads.
    log: u64,
    pause: u64,
    block: u64,
    boundary: u64,
    lag: u64,
}

/// Replica 1 leads four others.
struct Trial<F> {
    placement: Placement,
    traffic: [u32; 2],
    /// Takes a replica and the millisecond.
    seen: F,
    now: Duration,
}

impl<F: Fn(u64, u64) -> Seen> Trial<F> {
    fn new(traffic: [u32; 2], seen: F) -> Self {
        Self { placement: Placement::new(ms(0), Counts::default()), traffic, seen, now: ms(0) }
    }

    fn judge(&mut self) -> Option<Better> {
        self.now += JUDGE_EVERY;
        let (now, placement) = (self.now, &mut self.placement);
        let seen = |id| (self.seen)(id, now.as_millis() as u64);
        let trip = |id, least| RoundTrip { least: ms(least), usual: ms(least + seen(id).jitter) };
        for (at, bytes_per_s) in self.traffic.into_iter().enumerate() {
            let round_trips =
                (1..=5).map(|id| (NodeId(id), trip(id, seen(id).to_gateways[at]))).collect();
            let link = (NodeId(1), LinkId(at as u64));
            placement.hear_gateway(now, link, Distances { round_trips, bytes_per_s });
        }
        placement.round_trips =
            (2..=5).map(|id| (NodeId(id), trip(1, seen(1).to_majority))).collect();
        placement.log_waits(ms(seen(1).log / 3), ms(seen(1).log * 2 / 3));
        for id in 1..=5 {
            let Seen { to_majority, pause, block, boundary, .. } = seen(id);
            let (to_majority, pause) = (trip(id, to_majority), ms(pause));
            placement.hear_fitness(
                now,
                NodeId(id),
                Fitness { to_majority, pause, is_willing: true },
            );
            placement.hear_work(now, NodeId(id), Work { block: ms(block), boundary: ms(boundary) });
        }
        let lags = (1..=5).map(|id| (NodeId(id), Some(ms(seen(id).lag)))).collect();
        placement.judge(now, NodeId(1), &lags).first().copied()
    }

    /// The first millisecond of the next minute at which the leader would make way, and for whom.
    fn next_move(&mut self) -> Option<(u128, Better)> {
        let better = (0..300).find_map(|_| self.judge())?;
        Some((self.now.as_millis(), better))
    }
}

fn verdict(traffic: [u32; 2], seen: impl Fn(u64, u64) -> Seen) -> Option<(u128, Better)> {
    Trial::new(traffic, seen).next_move()
}

#[test]
fn the_lead_goes_to_the_gateway_with_most_of_the_orders() {
    let sites = |id, _| {
        let to_gateways = [1, 3].map(|near| if id == near { 0 } else { 70 });
        Seen { to_gateways, to_majority: 70, ..Seen::default() }
    };
    assert!(
        [[9_000, 1_000], [4_500, 5_500], [0, 0]].iter().all(|it| verdict(*it, sites).is_none())
    );
    let (at, better) = verdict([1_000, 9_000], sites).unwrap();
    assert_eq!((at, better.id, better.gain.as_millis()), (2_600, NodeId(3), 55));
    assert!(better.describe(NodeId(1)).contains("slower links"));
}

#[test]
fn a_starved_leader_makes_way_unless_it_passes_or_all_are_starved() {
    let paused = |pause| Seen { pause, ..Seen::default() };
    let (_, better) = verdict([1, 1], |id, _| paused(if id == 1 { 36 } else { 1 })).unwrap();
    assert!(better.describe(NodeId(1)).contains("processor"));
    let now_and_then = |id, at| paused(if id == 1 && at % 3_000 < 2_200 { 99 } else { 0 });
    assert!(verdict([1, 1], now_and_then).is_none());
    assert!(verdict([1, 1], |id, _| paused([60, 0, 15, 20, 15][id as usize - 1])).is_none());
}

#[test]
fn queues_on_a_busy_machine_are_no_distance() {
    let busy = |id, _| match id {
        1 => Seen { to_gateways: [12; 2], to_majority: 8, jitter: 40, ..Seen::default() },
        _ => Seen { to_gateways: [1; 2], to_majority: 1, jitter: 6, ..Seen::default() },
    };
    assert!(verdict([1, 1], busy).is_none());
}

#[test]
fn a_leader_that_is_slow_to_reach_makes_way_unless_requests_wait_for_execution_anyway() {
    let moves_at = |execution_binds| {
        let far =
            |id, _| Seen { to_gateways: [if id == 1 { 900 } else { 0 }; 2], ..<_>::default() };
        let mut trial = Trial::new([0, 0], far);
        let moves = |_: &u64| {
            if execution_binds {
                trial.placement.execution_binds(trial.now);
            }
            trial.judge().is_some()
        };
        (200..60_000).step_by(200).find(moves)
    };
    assert_eq!([false, true].map(moves_at), [Some(2_600), None]);
}

#[test]
fn a_leader_makes_way_if_requests_keep_queueing_on_either_of_its_links_unless_all_are_starved() {
    let leader = |seen: Seen| move |id, _| if id == 1 { seen } else { Seen::default() };
    for seen in [Seen { jitter: 300, ..<_>::default() }, Seen { log: 600, ..<_>::default() }] {
        let (at, better) = verdict([1, 1], leader(seen)).unwrap();
        assert_eq!((at, better.flaw, better.tries.shared), (2_600, Flaw::Far, 1));
        assert!(verdict([1, 1], |id, at| Seen { pause: 60, ..leader(seen)(id, at) }).is_none());
        let bursts =
            |id, at| if at % 4_000 < 1_500 { leader(seen)(id, at) } else { <_>::default() };
        assert!(verdict([1, 1], bursts).is_none());
    }
    assert!(verdict([1, 1], leader(Seen { log: 90, ..<_>::default() })).is_none());
}

#[test]
fn a_limping_leader_makes_way_within_three_seconds_and_not_for_a_limping_follower() {
    let (at, better) = verdict([1, 1], |id, _| match id {
        1 | 2 => Seen { pause: 10, block: 38, boundary: 50, ..Seen::default() },
        _ => Seen { block: 20 - id, boundary: 20, ..Seen::default() },
    })
    .unwrap();
    assert_eq!((at, better.id), (2_600, NodeId(5)));
}

#[test]
fn a_slow_leader_makes_way_for_the_fastest_and_for_no_lesser_reason() {
    let settling = |times: [u64; 5]| {
        verdict([1, 1], |id, _| Seen { boundary: times[id as usize - 1], ..Seen::default() })
    };
    let (_, better) = settling([85, 78, 50, 48, 49]).unwrap();
    assert_eq!((better.id, better.flaw), (NodeId(4), Flaw::Slow));
    assert!(settling([60, 48, 48, 48, 48]).is_none(), "leading costs a little");
    assert!(settling([100, 20, 100, 100, 100]).is_none(), "one is lucky");
    let spikes = |id, at| Seen {
        boundary: if id == 1 && at % 3_000 < 2_000 { 500 } else { 48 },
        ..Seen::default()
    };
    assert!(verdict([1, 1], spikes).is_none(), "two slow blocks in a row");
}

#[test]
fn a_call_that_only_the_leader_begins_does_not_make_it_slow() {
    let seen = |id, _| Seen { boundary: if id == 1 { 85 } else { 1 }, ..Seen::default() };
    let mut trial = Trial::new([1, 1], seen);
    for verdicts in 0..100 {
        if verdicts % 5 == 0 {
            trial.placement.trial_overran(trial.now);
        }
        assert!(trial.judge().is_none());
    }
    assert!(trial.next_move().is_some());
}

#[test]
fn a_leader_that_falls_behind_makes_way_within_a_second_unless_all_do() {
    let stuck = |ids: u64| {
        move |id, at: u64| Seen {
            lag: if id <= ids { at.saturating_sub(5_000) } else { 0 },
            ..Seen::default()
        }
    };
    let (at, better) = verdict([1, 1], stuck(4)).unwrap();
    assert_eq!((at, better.id, better.flaw), (6_000, NodeId(5), Flaw::Behind));
    assert!(verdict([1, 1], stuck(5)).is_none());
}

#[test]
fn a_leader_that_catches_up_a_moment_after_the_others_stays() {
    let lag = |id, at| match at {
        ..5_000 => 7_000,
        5_000 if id == 1 => 1_100,
        _ => 0,
    };
    assert!(verdict([1, 1], |id, at| Seen { lag: lag(id, at), ..Seen::default() }).is_none());
}

#[test]
fn a_follower_that_does_not_take_the_lead_makes_room_for_the_next_a_second_later() {
    let seen = |id, _| Seen { lag: if id == 1 { 3_000 } else { id }, ..Seen::default() };
    let mut trial = Trial::new([1, 1], seen);
    let offers = [(); 5].map(|()| {
        let (at, better) = trial.next_move().unwrap();
        trial.placement.offered(trial.now, better.id);
        (at, better.id.0)
    });
    assert_eq!(offers, [(1_000, 2), (2_000, 3), (3_000, 4), (4_000, 5), (5_000, 2)]);
}

#[test]
fn links_that_fill_under_every_leader_move_the_lead_twice_and_then_hardly_ever() {
    let stays_s = |tries, full_from| {
        let seen =
            move |_, at| Seen { log: if at >= full_from { 600 } else { 0 }, ..<_>::default() };
        let mut trial = Trial::new([1, 1], seen);
        trial.placement = Placement::new(ms(0), Counts { shared: tries, lone: 9 });
        let better = (0..10_000).find_map(|_| trial.judge()).unwrap();
        (trial.now.as_secs(), better.tries.shared)
    };
    let in_a_row = [0, 1, 2, 3, 4].map(|tries| stays_s(tries, 1_000));
    assert_eq!(in_a_row, [(3, 1), (7, 2), (122, 3), (1_802, 4), (1_802, 5)]);
    assert_eq!(stays_s(4, 6_000), (8, 1), "these links have become narrow since");
}

#[test]
#[should_panic(expected = "a narrow leader stays")]
fn known_a_third_leader_on_narrow_links_keeps_the_lead() {
    let seen = |id, _| Seen { log: if id == 1 { 600 } else { 0 }, ..Seen::default() };
    let mut trial = Trial::new([1, 1], seen);
    trial.placement = Placement::new(ms(0), Counts { shared: 2, lone: 0 });
    assert!(trial.next_move().is_some(), "a narrow leader stays");
}

#[test]
fn one_gateways_trouble_must_last_ten_seconds_and_uses_up_no_try_for_the_leaders_own() {
    let seen = |id, _| Seen { to_gateways: [if id == 1 { 900 } else { 0 }, 0], ..Seen::default() };
    let (at, better) = verdict([9_000, 100], seen).unwrap();
    assert_eq!((at / 1_000, better.tries), (12, Counts { shared: 0, lone: 1 }));
}

#[test]
fn tries_keep_no_leader_that_is_merely_far() {
    let mut trial = Trial::new([1, 1], |id, _| Seen {
        to_gateways: [if id == 2 { 0 } else { 120 }; 2],
        to_majority: 120,
        ..Seen::default()
    });
    trial.placement = Placement::new(ms(0), Counts { shared: 3, lone: 3 });
    assert_eq!(trial.next_move().map(|it| it.0), Some(2_600));
}
