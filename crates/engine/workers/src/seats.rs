//! Keeps a pool's threads off each other's cores.
//!
//! On a busy machine Linux hardly looks for an idle core, and often wakes a thread on its waker's. A worker
//! then takes turns with the lead instead of running beside it. So the cores are dealt into one *share* for each
//! thread, and a worker keeps to its own. The lead may run anywhere, and the worker whose share it has
//! entered moves to the first. See `journal/workers-on-a-busy-host.md`.

use parking_lot::Mutex;
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};

#[derive(Debug, Default)]
pub(crate) struct Seats(Mutex<Seating>);

#[derive(Debug, Default)]
struct Seating {
    /// The core that the workers have made way for.
    lead: Option<usize>,
    workers: Vec<Worker>,
}

#[derive(Debug)]
struct Worker {
    id: Pid,
    place: usize,
    cores: CpuSet,
}

impl Seats {
    /// Adds the calling thread, which has this place in the pool. It must outlive the lead's work.
    pub fn join(&self, place: usize) {
        let Seating { lead, workers } = &mut *self.0.lock();
        workers.retain(|it| it.place != place);
        workers.push(Worker { id: gettid(), place, cores: CpuSet::new() });
        *lead = None;
    }

    /// The lead of so many threads calls it before it wakes the others. Where it fails, only speed is lost.
    pub fn make_way(&self, threads: usize) {
        let (Seating { lead, workers }, own) = (&mut *self.0.lock(), sched_getcpu());
        if lead.replace(own) == Some(own) {
            return;
        }
        let Ok(allowed) = sched_getaffinity(None) else { return };
        let all = (0..CpuSet::MAX_CPU).filter(|&it| allowed.is_set(it));
        let all = Vec::from_iter(all.take(allowed.count() as usize));
        for worker in workers {
            let mut cores = CpuSet::new();
            share(&all, threads, own, worker.place).for_each(|core| cores.set(core));
            if std::mem::replace(&mut worker.cores, cores) != cores {
                _ = sched_setaffinity(Some(worker.id), &cores);
            }
        }
    }
}

/// The cores of the worker at a place. With fewer than two, it could not get away from a busy one.
fn share(all: &[usize], threads: usize, lead: usize, place: usize) -> impl Iterator<Item = usize> {
    let shares = if all.len() >= 2 * threads { threads } else { 1 };
    let nth = |at: usize| all.iter().copied().skip(at % shares).step_by(shares);
    nth(if nth(place).any(|it| it == lead) { 0 } else { place })
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn no_two_threads_share_a_core_wherever_the_lead_runs() {
        let all = [2, 3, 4, 5, 10, 11, 12, 13, 40];
        for lead in all {
            let mut used = BTreeSet::from([lead]);
            for place in 1..4 {
                assert!(share(&all, 4, lead, place).count() >= 2);
                assert!(share(&all, 4, lead, place).all(|core| used.insert(core)));
            }
        }
    }

    #[test]
    fn threads_that_are_short_of_cores_may_use_them_all() {
        assert!(share(&[0, 1, 2], 2, 1, 1).eq(0..3));
    }
}
