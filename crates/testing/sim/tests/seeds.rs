//! Runs the simulator. `SEEDS=FROM..TO` or `SEEDS=N` chooses the seeds, `JOBS` the threads,
//! `WITHOUT=Rot,Move` leaves troubles out, and `RUST_LOG=info` narrates.

use kestrel_sim::{Outcome, Script, Tally, Trouble};
use std::{
    collections::BTreeSet,
    ops::Range,
    panic,
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A default run takes this many seeds at a time, until it has reached all that is expected.
const BATCH: u64 = 460;
/// Any change reshuffles all seeds, so the rarest path must be all but certain within this many.
const BATCHES_MAX: u64 = 8;
/// One run in so many may be cut short or lose a client. About one in 400 does.
const RUNS_PER_EXCUSE: u64 = 100;
/// A run of many seeds stops after this many failures.
const FAILURES_MAX: usize = 20;

fn chosen_seeds() -> Option<Range<u64>> {
    let text = std::env::var("SEEDS").ok()?;
    let number = |text: &str| text.trim().parse::<u64>().expect("SEEDS is N or FROM..TO");
    Some(match text.split_once("..") {
        Some((from, to)) => number(from)..number(to),
        None => number(&text)..number(&text) + 1,
    })
}

fn left_out() -> Vec<Trouble> {
    let names = std::env::var("WITHOUT").unwrap_or_default();
    let named = |name: &str| {
        let found = Trouble::ALL.iter().find(|it| format!("{it:?}").eq_ignore_ascii_case(name));
        *found.unwrap_or_else(|| panic!("WITHOUT takes any of {:?}", Trouble::ALL))
    };
    names.split(',').map(str::trim).filter(|name| !name.is_empty()).map(named).collect()
}

fn run_catching(seed: u64) -> Outcome {
    panic::catch_unwind(|| kestrel_sim::run(seed, &left_out())).unwrap_or_else(|payload| {
        let text = payload.downcast_ref::<String>().map(String::as_str);
        let text = text.or(payload.downcast_ref::<&str>().copied()).unwrap_or_default();
        Outcome { violations: vec![format!("panic: {text}")], ..Outcome::default() }
    })
}

/// Asserts that no seed finds a violation, and returns what they did together.
fn run_all(seeds: impl Iterator<Item = u64> + Send) -> Tally {
    let cores = thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let jobs = std::env::var("JOBS").map_or(cores, |jobs| jobs.parse().expect("JOBS is a number"));
    let (seeds, total, failures) =
        (Mutex::new(seeds), Mutex::new(Tally::new()), AtomicUsize::new(0));
    let failures_max = std::env::var("FAILURES")
        .map_or(FAILURES_MAX, |it| it.parse().expect("FAILURES is a number"));
    let next =
        || seeds.lock().unwrap().next().filter(|_| failures.load(Ordering::Relaxed) < failures_max);
    let work = || {
        while let Some(seed) = next() {
            let Outcome { violations, tally } = run_catching(seed);
            if let Some(first) = violations.first() {
                failures.fetch_add(1, Ordering::Relaxed);
                println!("SEEDS={seed} fails: {first:.3000}");
            }
            let mut total = total.lock().unwrap();
            for (what, times) in tally.into_iter().chain([("seeds".into(), 1)]) {
                *total.entry(what).or_default() += times;
            }
        }
    };
    thread::scope(|scope| (0..jobs).for_each(|_| drop(scope.spawn(work))));
    let total = total.into_inner().unwrap();
    total.iter().for_each(|(what, times)| println!("{times:>13} {what}"));
    assert_eq!(failures.into_inner(), 0, "seeds that fail");
    // `seeds.sh` judges the sum of its batches, since one in 300 would pass the limit by chance.
    let is_batch = std::env::var_os("IS_BATCH").is_some();
    let excused_max = total["seeds"].div_ceil(RUNS_PER_EXCUSE);
    assert!(is_batch || excused(&total) <= excused_max, "too many were excused");
    total
}

/// How many runs were not judged in full.
fn excused(tally: &Tally) -> u64 {
    ["runs cut short", "runs that lost a client"].iter().filter_map(|it| tally.get(*it)).sum()
}

#[test]
fn the_promises_hold_through_every_storm() {
    if let Some(seeds) = chosen_seeds() {
        run_all(seeds);
        return;
    }
    let expected = include_str!("expected.txt").lines().filter(|line| !line.starts_with('#'));
    let mut missed = Vec::from_iter(expected);
    for batch in 0..BATCHES_MAX {
        let total = run_all(batch * BATCH..(batch + 1) * BATCH);
        assert!(total.values().all(|times| *times > 0), "a check had nothing to work on");
        missed.retain(|what| !total.contains_key(*what));
        if missed.is_empty() {
            return;
        }
    }
    panic!("never reached: {missed:#?}");
}

#[test]
fn a_seed_repeats_exactly() {
    for seed in 0..10 {
        assert_eq!(run_catching(seed), run_catching(seed), "SEEDS={seed}");
    }
}

/// etcd 13766: the applied position must be saved atomically with the state.
#[test]
fn ten_thousand_deposits_arrive_exactly_once_on_every_replica() {
    for seed in 0..4 {
        let Outcome { violations, tally } = kestrel_sim::run_deposits(seed);
        assert_eq!((violations, tally["atoms deposited"]), (vec![], 10_000), "seed {seed}");
        assert!(tally["starts"] >= 20, "seed {seed} had few crashes");
    }
}

/// Asserts that a script breaks no promise, and returns how often `what` happened.
fn run_script(script: Script, seeds: u64, what: &str) -> u64 {
    let (mut times, mut cut) = (0, 0);
    for seed in 0..seeds {
        let Outcome { violations, tally } = kestrel_sim::run_script(seed, script);
        assert_eq!(violations, [""; 0], "seed {seed}");
        times += tally.get(what).copied().unwrap_or(0);
        cut += excused(&tally);
    }
    assert!(cut <= seeds / 10, "{cut} runs were cut short");
    times
}

/// Whoever takes a peer's recorded changes must first have the blocks that they skip.
#[test]
fn fills_that_one_replica_executed_alone_outlive_its_disk() {
    assert_eq!(run_script(Script::LoneExecutor, 8, "fault: wiped disk"), 8);
}

#[test]
fn the_only_replica_with_a_state_gets_a_second_witness_by_lending_its_log() {
    assert!(run_script(Script::LoneState, 24, "path: executed a peer's log") > 0);
}

#[test]
fn a_replica_is_not_sent_more_log_than_it_can_fetch_in_time() {
    assert!(run_script(Script::LongWayBehind, 1, "path: skipped ahead in the log") > 0);
}

#[test]
fn founders_that_were_replaced_found_no_second_venue() {
    let ignored = "path: ignoring --create, as the venue has run before";
    assert!(run_script(Script::RetiredFounders, 8, ignored) > 0);
}

#[test]
fn a_fetched_checkpoint_waits_until_the_archive_is_durable() {
    assert!(run_script(Script::HastyCheckpoint, 24, "path: fetched a checkpoint") > 0);
}

#[test]
fn a_log_that_has_lost_its_branch_does_not_go_on_from_what_that_replaced() {
    assert!(run_script(Script::LostBranch, 24, "path: opened the log: Damaged") > 0);
}

#[test]
fn a_restore_that_activates_the_newest_rules_loses_nothing() {
    assert!(
        run_script(Script::RestoredOldRules, 20, "histories that activate the newest rules") > 0
    );
}

#[test]
fn five_damaged_logs_mend_each_other_or_wait_but_lose_nothing() {
    let mended = "path: mended its damaged log from its peers";
    assert!(run_script(Script::DamagedLogsAndNoCheckpoint, 20, mended) > 0);
    assert!(run_script(Script::DamagedLogs, 50, mended) > 0);
}

#[test]
fn a_log_that_alone_can_confirm_some_blocks_is_executed_before_it_is_skipped() {
    let kept = "path: keeping its log, for archived blocks that no peer offers";
    assert!(run_script(Script::LastWitness, 64, kept) > 0);
}

#[test]
fn a_last_copy_that_its_replica_never_logged_is_confirmed_by_a_peers_digest() {
    let confirmed = "path: no peer has some archived blocks, but one has their digest";
    assert!(run_script(Script::UnloggedWitness, 100, confirmed) > 0);
}

#[test]
fn a_backup_goes_on_after_a_gap_that_no_log_can_fill() {
    assert!(run_script(Script::LongLostBucket, 24, "path: the backup's log has a gap") > 0);
}

#[test]
fn a_shipper_with_a_damaged_checkpoint_has_another_replica_ship_one() {
    assert!(run_script(Script::RottenShipper, 48, "path: passing the backup's checkpoint on") > 0);
}

#[test]
fn a_boundary_is_whole_wherever_in_it_the_leader_and_its_successor_are_struck() {
    let mut ambushes = BTreeSet::new();
    for seed in 0..200 {
        let Outcome { violations, tally } = kestrel_sim::run_script(seed, Script::BrokenBoundaries);
        assert_eq!((violations, excused(&tally)), (vec![], 0), "seed {seed}");
        ambushes.extend(tally.into_keys().filter(|what| what.starts_with("ambush: ")));
        // Each of six blows at each of four points.
        if ambushes.len() == 24 {
            return;
        }
    }
    panic!("reached only {ambushes:#?}");
}

#[test]
fn no_call_slips_when_the_leader_is_lost_within_a_boundary() {
    let mut takeovers = 0;
    for seed in 0..12 {
        let Outcome { violations, tally } = kestrel_sim::run_script(seed, Script::DyingLeaders);
        assert_eq!((violations, tally.get("calls that slipped")), (vec![], None), "seed {seed}");
        takeovers += tally.get("path: took over an open boundary").unwrap_or(&0);
    }
    assert!(takeovers >= 12, "{takeovers}");
}

const MOVED_NEARER: &str = "path: making way for a replica that answers sooner";

#[test]
fn a_lost_site_refuses_nothing_and_the_lead_then_moves_to_the_gateways_once() {
    let mut moves = 0;
    for seed in 0..8 {
        let Outcome { violations, tally } = kestrel_sim::run_script(seed, Script::LostSite);
        let count = |what| tally.get(what).copied().unwrap_or(0);
        assert_eq!((violations, count("requests refused")), (vec![], 0), "seed {seed}");
        assert!(count(MOVED_NEARER) <= 1, "seed {seed}");
        moves += count(MOVED_NEARER);
    }
    assert!(moves > 0, "the third site never won");
}

#[test]
fn a_lost_site_breaks_no_promise_however_narrow_the_log() {
    assert_eq!(run_script(Script::LostSiteWithAnyLog, 8, "fault: lost site"), 8);
}

#[test]
fn a_leader_with_slow_links_makes_way_once_although_an_operator_chose_it() {
    // Where clients outrun a narrow log, the chosen replica lags and never gets the lead.
    let moves = (0..24).filter_map(|seed| {
        let Outcome { violations, tally } = kestrel_sim::run_script(seed, Script::SlowLeader);
        assert_eq!((violations, excused(&tally)), (vec![], 0), "seed {seed}");
        let has_led = tally.contains_key("done: handed over");
        assert!(has_led || tally.contains_key("starts with the narrowest log"), "seed {seed}");
        has_led.then(|| tally.get(MOVED_NEARER).copied())
    });
    assert_eq!(Vec::from_iter(moves.take(16)), [Some(1); 16]);
}

/// The faults end after four seconds, so the lead has moved by then.
#[test]
fn a_limping_or_slow_leader_makes_way_once_and_nothing_is_refused() {
    for script in [Script::LimpingLeader, Script::SlowExecutors] {
        for seed in 0..6 {
            let Outcome { violations, tally } = kestrel_sim::run_script(seed, script);
            let counts = [MOVED_NEARER, "requests refused"].map(|it| tally.get(it).copied());
            assert_eq!((violations, counts), (vec![], [Some(1), Some(0)]), "{script:?} {seed}");
        }
    }
}

#[test]
fn replicas_that_all_limp_alike_leave_the_lead_where_it_is() {
    assert_eq!(run_script(Script::CrowdedHost, 6, MOVED_NEARER), 0);
}

#[test]
fn a_leader_whose_executor_is_stuck_makes_way_although_an_operator_chose_it() {
    assert!(run_script(Script::StuckLeader, 6, MOVED_NEARER) >= 6);
}

#[test]
fn a_leader_that_pauses_for_its_archive_makes_way() {
    assert_eq!(run_script(Script::StuckArchive, 3, MOVED_NEARER), 3);
}

const STOOD: &str = "path: stands for want of a leader";

#[test]
fn slow_disks_and_a_hand_over_among_them_cause_no_election_and_no_refusal() {
    for seed in 0..6 {
        let Outcome { violations, tally } = kestrel_sim::run_script(seed, Script::SlowDisks);
        let counts = [STOOD, MOVED_NEARER, "done: handed over", "requests refused"];
        let found = (violations, counts.map(|it| tally.get(it).copied()));
        assert_eq!(found, (vec![], [None, None, Some(1), Some(0)]), "seed {seed}");
    }
}

/// Every read should be answered. See `journal/narrow-links-and-slow-disks.md`.
#[test]
fn known_reads_fail_while_all_disks_are_very_slow() {
    assert!(run_script(Script::SlowDisks, 6, "reads unavailable") > 0);
}

#[test]
fn gateways_refuse_within_about_a_second_wherever_between_two_leaders_the_majority_is_lost() {
    for seed in 0..40 {
        let Outcome { violations, tally } =
            kestrel_sim::run_script(seed, Script::MajorityLostBetweenLeaders);
        let seen = [
            "gateway refuses without a majority",
            "gateway takes requests without a majority",
            "requests refused",
        ];
        let seen = seen.map(|it| tally.get(it).is_some_and(|times| *times > 0));
        assert_eq!((violations, seen), (vec![], [true, false, true]), "seed {seed}");
    }
}

#[test]
fn links_that_carry_less_than_the_load_cause_no_election() {
    assert_eq!(run_script(Script::NarrowLinks, 6, STOOD), 0);
}

#[test]
fn a_venue_goes_on_from_any_moment_of_a_continuous_backup_whose_store_has_failed() {
    assert!(run_script(Script::Shipped, 12, "restores from the continuous backup") > 8);
}
