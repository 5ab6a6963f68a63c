//! The shape of the log: pieces, closes, settles and seals.

mod cluster;

use cluster::Cluster;
use kestrel_consensus::{Effect, Overflow, Timing};
use kestrel_seal::{Report, State, Window};
use kestrel_types::{BlockNumber, Boundary, Entry, codec::Packer};
use std::time::Duration;

/// Runs until the leader asks for a trial, and returns the leader and its term.
fn until_trial(cluster: &mut Cluster) -> (u64, u64) {
    let leader = cluster.leader().unwrap();
    cluster.run_until(|cluster| !cluster.process(leader).trials.is_empty());
    let Some(Effect::Trial { term, .. }) = cluster.process(leader).trials.pop() else { panic!() };
    (leader, term)
}

fn report(cluster: &mut Cluster, (leader, term): (u64, u64), calls: u32, done: bool) {
    let now = cluster.now();
    let state = if done { State::Done } else { State::Settling };
    cluster.process(leader).consensus.settled(now, term, Boundary(1), Report { calls, state });
    cluster.run(10);
}

/// What follows the tenth close, in short.
fn after_tenth_close(cluster: &Cluster) -> Vec<String> {
    let names = cluster.entries().map(|(_, entry)| match entry {
        Entry::Genesis(_) => "genesis".to_owned(),
        Entry::Requests(_) => "requests".to_owned(),
        Entry::Close { block, .. } => format!("close {block}"),
        Entry::Settle { calls, .. } => format!("settle {calls}"),
        Entry::Seal { calls, .. } => format!("seal {calls}"),
        Entry::Overran { overrun, .. } => format!("overran {}", overrun.gas),
        Entry::Lineup(_) => "lineup".to_owned(),
        Entry::Fork(history) | Entry::Branch(history) => history.to_string(),
        Entry::Amend(_) | Entry::Restore(_) | Entry::Addendum(_) | Entry::Retake(_) => {
            "amend".to_owned()
        }
        Entry::Activate(rules) => format!("rules {rules}"),
    });
    names.skip_while(|name| name != "close 10").skip(1).collect()
}

#[test]
fn idle_blocks_close_on_the_grid_although_the_executor_is_silent() {
    let mut cluster = Cluster::new(1);
    cluster.run(3_000);
    let times = cluster.entries().filter_map(|(_, entry)| match entry {
        Entry::Close { time, .. } => Some(time.0),
        _ => None,
    });
    let times: Vec<_> = times.collect();
    assert!(times.len() > 30 && times.windows(2).all(|pair| pair[1] - pair[0] == 100), "{times:?}");
    assert!(matches!(cluster.entries().next(), Some((_, Entry::Genesis(_)))));
    assert_eq!(after_tenth_close(&cluster)[..2], ["seal 0", "close 11"]);
}

#[test]
fn forwards_wait_through_a_boundary_and_keep_their_order() {
    let mut cluster = Cluster::new(2);
    let trial = until_trial(&mut cluster);
    cluster.forward(trial.0, b"first");
    report(&mut cluster, trial, 3, false);
    cluster.forward(trial.0, b"second");
    report(&mut cluster, trial, 7, true);
    cluster.run(100);
    assert_eq!(after_tenth_close(&cluster), ["settle 3", "seal 7", "requests", "close 11"]);
    assert_eq!(cluster.committed_items(), [&b"first"[..], b"second"]);
}

#[test]
fn calls_settle_although_a_commit_takes_longer_than_the_window() {
    let mut cluster = Cluster::new(5);
    cluster.nodes.values_mut().for_each(|node| node.sync_ms = 90);
    let trial = until_trial(&mut cluster);
    cluster.run(15);
    report(&mut cluster, trial, 2, true);
    cluster.run(300);
    assert_eq!(after_tenth_close(&cluster)[0], "seal 2");
}

/// The first three seals' counts, if the executor takes 100 ms for each block and `ms` more for its first.
/// A trial settles one call.
fn seals_with_an_executor_behind_by(ms: u64) -> Vec<u32> {
    let mut cluster = Cluster::new(6);
    let leader = cluster.leader().unwrap();
    let mut executed = cluster.process(leader).executed.cursor.block;
    let mut next_at = cluster.now().elapsed + Duration::from_millis(100 + ms);
    for _ in 0..6_000 {
        cluster.run(1);
        let (now, process) = (cluster.now(), cluster.process(leader));
        if now.elapsed >= next_at && executed < process.executed.cursor.block {
            executed = BlockNumber(executed.0 + 1);
            next_at = now.elapsed + Duration::from_millis(100);
        }
        process.consensus.set_executed(executed);
        if let Some(&Effect::Trial { term, boundary, .. }) = process.trials.last()
            && executed >= boundary.block()
        {
            process.trials.clear();
            process.consensus.settled(now, term, boundary, Report { calls: 1, state: State::Done });
        }
    }
    let seals = cluster.entries().filter_map(|(_, entry)| match entry {
        Entry::Seal { calls, .. } => Some(*calls),
        _ => None,
    });
    seals.take(3).collect()
}

#[test]
fn the_log_waits_for_an_executor_that_gains() {
    assert_eq!(seals_with_an_executor_behind_by(250), [1; 3]);
}

#[test]
fn an_executor_that_matching_keeps_far_behind_gets_every_third_window() {
    assert_eq!(seals_with_an_executor_behind_by(800), [0, 0, 1]);
}

/// Cuts the leader off once all have executed the tenth block, and runs until there is another. Gives that and its term.
fn depose(cluster: &mut Cluster, old: u64) -> (u64, u64) {
    (1..=5).for_each(|id| cluster.process(id).consensus.set_executed(BlockNumber(10)));
    cluster.isolate(&[old]);
    cluster.run_until(|cluster| cluster.leader().is_some_and(|leader| leader != old));
    let leader = cluster.leader().unwrap();
    (leader, cluster.status(leader).term)
}

#[test]
fn a_new_leader_never_seals_below_the_logged_count_and_ignores_the_old_term() {
    for tried in [None, Some(2)] {
        let mut cluster = Cluster::new(3);
        let old = until_trial(&mut cluster);
        report(&mut cluster, old, 4, false);
        cluster.isolate(&[old.0]);
        report(&mut cluster, old, 9, true);
        let (new, mut run) = (depose(&mut cluster, old.0), Packer::default());
        run.push_raw(b"stale");
        let now = cluster.now();
        cluster.process(new.0).consensus.forward(now, old.1, run.take()).unwrap();
        report(&mut cluster, (new.0, old.1), 9, true);
        tried.into_iter().for_each(|calls| report(&mut cluster, new, calls, true));
        cluster.heal();
        cluster.run(600);
        assert_eq!(
            after_tenth_close(&cluster)[..4],
            ["settle 4", "seal 4", "close 11", "close 12"]
        );
        assert!(cluster.committed_items().is_empty());
        cluster.assert_level(1..=5);
    }
}

#[test]
fn a_leader_that_dies_as_its_trial_begins_costs_no_call_its_boundary() {
    let mut cluster = Cluster::new(3);
    let (old, _) = until_trial(&mut cluster);
    cluster.run(10);
    depose(&mut cluster, old);
    let trial = until_trial(&mut cluster);
    report(&mut cluster, trial, 7, true);
    cluster.run(150);
    assert_eq!(after_tenth_close(&cluster)[..2], ["seal 7", "close 11"]);
}

#[test]
fn a_new_leader_tries_no_call_at_the_time_of_a_close_that_is_over_a_second_old() {
    let mut cluster = Cluster::new(3);
    let (old, _) = until_trial(&mut cluster);
    cluster.run(10);
    cluster.isolate(&[1, 2, 3, 4, 5]);
    cluster.run(1_100);
    cluster.heal();
    let (new, _) = depose(&mut cluster, old);
    cluster.run(150);
    assert!(cluster.process(new).trials.is_empty());
    assert_eq!(after_tenth_close(&cluster)[..2], ["seal 0", "close 11"]);
}

#[test]
fn a_leader_that_cannot_commit_pushes_back_before_it_overflows() {
    let mut cluster = Cluster::new(4);
    let leader = cluster.leader().unwrap();
    cluster.isolate(&[leader]);
    let (term, mut run) = (cluster.status(leader).term, Packer::default());
    run.push_raw(&vec![0; 1 << 20]);
    let (run, mut taken, mut warned_at) = (run.take(), 0, None);
    loop {
        let now = cluster.now();
        let consensus = &mut cluster.process(leader).consensus;
        if consensus.forward(now, term, run.clone()) == Err(Overflow) {
            break;
        }
        taken += 1;
        warned_at = warned_at.or((!consensus.has_room()).then_some(taken));
        cluster.run(1);
        assert!(taken <= 66, "two backlogs of 32 MiB are the limit");
    }
    assert!(warned_at.unwrap() + 15 <= taken);
}

#[test]
fn without_a_time_nothing_is_logged_and_then_a_close_goes_before_the_requests() {
    let mut cluster = Cluster::new(1);
    let leader = cluster.leader().unwrap();
    cluster.knows_time = false;
    cluster.run(50);
    let logged = cluster.entries().count();
    cluster.forward(leader, b"may have expired");
    cluster.run(2_000);
    assert_eq!(cluster.entries().count(), logged);
    assert!(cluster.process(leader).consensus.deadline() > cluster.now().elapsed, "it spins");

    cluster.knows_time = true;
    cluster.run(50);
    let after: Vec<_> = cluster.entries().skip(logged).map(|(_, entry)| entry).collect();
    assert!(matches!(after[..], [Entry::Close { .. }, Entry::Requests(_), ..]), "{after:?}");
}

#[test]
fn no_call_is_tried_at_the_time_of_a_close_that_an_outage_held_up() {
    let timing = Timing::default();
    let mut window = Window::new(timing.windows(), timing.seal_grace, BlockNumber(10));
    let mut tried_after = |closed_at: u64, wait: u64| {
        let now = Duration::from_secs(closed_at + wait);
        window.closed(Duration::from_secs(closed_at));
        let offer = window.open(now);
        assert_eq!(window.is_over(now), offer.is_none());
        offer.is_some()
    };
    // The third is owed, however slow commits are.
    assert_eq!([0, 20, 40].map(|closed_at| tried_after(closed_at, 15)), [false, false, true]);
}
