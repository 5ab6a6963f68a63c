//! One log gives one result, however it is planned, tried, hashed or loaded.

use crate::{history::random_history, venue::*};
use kestrel_machine::{Allowance, Machine, Sealed, Trial};
use kestrel_types::{record::Records, *};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::thread;

/// Set `KESTREL_SEED_COUNT` for a longer search.
fn for_each_history(check: impl Fn(u64, &Venue)) {
    let seeds = std::env::var("KESTREL_SEED_COUNT").map_or(25, |count| count.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        check(seed, &random_history(seed));
        check(seed, &crate::owned_history::owned_history(seed));
    }
}

/// Replays the log with `meddle` before each entry, and leaves all hashing to the end.
pub fn assert_replays(expected: &Venue, mut meddle: impl FnMut(&mut Machine, &Entry)) {
    let (mut machine, mut feed, mut jobs) = (Machine::new(), Feed::default(), Vec::new());
    for entry in &expected.log {
        meddle(&mut machine, entry);
        jobs.extend(machine.apply(entry));
        feed.drain(&mut machine);
    }
    feed.receipts().zip(expected.feed.receipts()).for_each(|(got, want)| assert_eq!(got, want));
    assert!(feed == expected.feed, "the feeds differ");
    let mut sealed: Vec<Sealed> = jobs.into_iter().rev().map(|job| job.run()).collect();
    sealed.reverse();
    assert!(sealed == expected.sealed, "the boundaries differ");
}

#[test]
fn histories_cover_commits_reverts_late_gas_and_wrong_plans() {
    let (mut reruns, mut receipts) = (0, Vec::new());
    for venue in (0..5).map(random_history) {
        assert_replays(&venue, |machine, _| {
            reruns += machine.last_slow_block().reruns;
            while machine.plan().step() {}
        });
        receipts.extend(venue.feed.receipts().cloned());
    }
    assert!(reruns > 0);
    assert!(receipts.iter().any(|it| it.outcome.is_ok() && it.late_gas == Gas::ZERO));
    assert!(receipts.iter().any(|it| !it.fills.is_empty()));
    for revert in [Revert::OutOfGas, Revert::OutOfLateGas, Revert::Refused(Reject::MarginShort)] {
        assert!(receipts.iter().any(|it| it.outcome == Err(revert.clone())), "no {revert:?}");
    }
}

#[test]
fn one_planner_changes_nothing_wherever_it_stops() {
    for_each_history(|seed, venue| {
        assert_replays(venue, |machine, _| while machine.plan().step() {});
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        assert_replays(venue, |machine, _| _ = random.random_ratio(1, 4) && machine.plan().step());
    });
}

#[test]
fn many_planners_change_nothing_even_while_the_block_settles() {
    for_each_history(|seed, venue| {
        thread::scope(|scope| {
            assert_replays(venue, |machine, entry| {
                if let Entry::Settle { .. } = entry {
                    let plans = [(); 4].map(|()| machine.plan());
                    let planners = plans
                        .map(|plan| scope.spawn(move || while plan.step() | plan.long_step() {}));
                    if seed % 2 == 0 {
                        planners.into_iter().for_each(|planner| planner.join().unwrap());
                    }
                }
            });
        });
    });
}

#[test]
fn trials_and_dry_runs_leave_no_trace() {
    for_each_history(|seed, venue| {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut last_call = None;
        assert_replays(venue, |machine, entry| {
            if let Entry::Requests(requests) = entry
                && let Some(Ok(Request { account, ops, .. })) = requests.iter().next()
                && let Op::Call(call) = &ops[0]
            {
                last_call = Some(Query::DryRun { sender: account, call: (**call).clone() });
            }
            _ = last_call.as_ref().map(|query| machine.query(query));
            while random.random() && machine.plan().step() {}
            while random.random_ratio(29, 30)
                && machine.try_settle(Allowance::Trial(kestrel_vm::gas::LATE_MAX)) == Trial::Settled
            {
            }
        });
    });
}

fn load(machine: &mut Machine, records: &Records, hash: StateHash) {
    for changes in records.iter().collect::<Vec<_>>().chunks(7) {
        let mut page = Records::default();
        changes.iter().for_each(|(key, value)| page.push(key, *value));
        machine.apply_records(&page).unwrap();
    }
    machine.finish_records(hash);
}

#[test]
fn a_machine_that_loads_a_checkpoint_and_some_boundaries_goes_on_as_the_original() {
    for_each_history(|seed, venue| {
        let is_seal = |entry: &Entry| matches!(entry, Entry::Seal { .. });
        let seconds: Vec<_> = venue.log.split_inclusive(is_seal).zip(&venue.sealed).collect();
        let (before, after) = seconds.split_at(1 + seed as usize % 6);
        let mut original = Machine::new();
        before.iter().flat_map(|(entries, _)| *entries).for_each(|entry| _ = original.apply(entry));

        let mut machine = Machine::new();
        load(&mut machine, &original.all_records(), original.hash_from_scratch());
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        for (entries, sealed) in after {
            if random.random() {
                load(&mut machine, &sealed.changes, sealed.hash);
            } else {
                let jobs: Vec<_> =
                    entries.iter().filter_map(|entry| machine.apply(entry)).collect();
                assert!(jobs.into_iter().map(|job| job.run()).eq([(*sealed).clone()]));
            }
            assert_eq!(machine.hash_from_scratch(), sealed.hash);
            machine.check_conservation().unwrap();
            while machine.plan().step() {}
        }
    });
}

#[test]
fn a_record_of_another_version_is_refused() {
    let mut venue = Venue::new(1);
    venue.seal_all();
    let (key, value) = venue.sealed[0].changes.iter().next().unwrap();
    let mut page = Records::default();
    page.push(key, Some(&[&[99], &value.unwrap()[1..]].concat()));
    assert!(Machine::new().apply_records(&page).is_err());
}
