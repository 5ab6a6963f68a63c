//! Every kind of workers runs every task once.

use std::num::NonZeroUsize;
use std::sync::Barrier;

use kestrel_workers::Workers;
use parking_lot::Mutex;

fn pool(threads: usize) -> Workers {
    Workers::pool(NonZeroUsize::new(threads).unwrap(), || ()).unwrap()
}

/// The order in which 50 listed tasks, and then 50 spawned ones, ran.
fn order(workers: &Workers) -> Vec<u32> {
    let ran = &Mutex::new(Vec::new());
    workers.each(0..50, |task| ran.lock().push(task));
    workers.scope(|scope| (50..100).for_each(|task| scope.spawn(move || ran.lock().push(task))));
    ran.lock().clone()
}

#[test]
fn every_task_runs_once_and_results_keep_their_order() {
    for workers in [Workers::INLINE, Workers::shuffled(1), pool(2), pool(8)] {
        for mut ran in [order(&workers), workers.lead(|| order(&workers))] {
            ran.sort_unstable();
            assert_eq!(ran, Vec::from_iter(0..100));
        }
        assert_eq!(workers.map(0..99, |task| task + 1), Vec::from_iter(1..100));
    }
}

#[test]
fn the_seed_decides_a_shuffle() {
    let [first, again, other] = [1, 1, 2].map(|seed| order(&Workers::shuffled(seed)));
    assert_eq!(first, again);
    assert_ne!(first[..50], other[..50]);
    assert_ne!(first[50..], other[50..]);
}

#[test]
fn a_pool_uses_all_its_threads_but_none_for_little_work() {
    let (workers, all_running) = (pool(4), Barrier::new(4));
    workers.lead(|| workers.map(0..4, |_| all_running.wait()));
    assert_eq!(workers.for_operations(100).threads(), 1);
    assert_eq!(workers.for_operations(100_000).threads(), 4);
}

#[test]
fn the_lead_and_threads_outside_can_share_a_pool_and_tasks_can_share_their_work() {
    for workers in [pool(2), pool(5)] {
        let sum = || workers.map(0..8, |task| task).into_iter().sum::<u32>();
        let rounds = || (0..1_000).for_each(|_| assert_eq!(workers.map(0..3, |_| sum()), [28; 3]));
        std::thread::scope(|scope| {
            scope.spawn(rounds);
            scope.spawn(rounds);
            workers.lead(rounds);
        });
    }
}

#[test]
#[should_panic = "a broken invariant"]
fn a_panic_in_a_task_reaches_the_lead() {
    let (workers, all_running) = (pool(2), Barrier::new(2));
    workers.lead(|| {
        workers.each(0..2, |task| {
            all_running.wait();
            assert_eq!(task, 0, "a broken invariant");
        })
    });
}

#[test]
#[cfg(target_os = "linux")]
fn a_worker_keeps_to_half_the_cores_and_the_lead_has_them_all() {
    let cores = || rustix::thread::sched_getaffinity(None).unwrap().count();
    let (workers, all_running) = (pool(2), Barrier::new(2));
    let of_both = || workers.map(0..2, |_| (all_running.wait(), cores()).1);
    let (all, shares) = (cores(), if cores() >= 4 { 2 } else { 1 });
    let is_seated = |found: Vec<u32>| found[0] == all && found[1] <= all.div_ceil(shares);
    // The worker can take tasks before it has joined the others.
    assert!(workers.lead(|| (0..1_000_000).any(|_| is_seated(of_both()))));
}
