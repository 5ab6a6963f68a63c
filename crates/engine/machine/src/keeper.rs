//! The work that follows each seal, away from the matching thread: the list of changed records,
//! and the state hash. Boundaries are hashed once and in order, by whichever thread first asks.

use crate::{backlog::Backlog, records::OwnChanges, views::Views};
use itertools::Itertools;
use kestrel_exchange::View;
use kestrel_types::{record::*, *};
use kestrel_workers::Workers;
use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

/// Past this many boundaries that wait for their jobs, the matching thread does the oldest.
const BACKLOG_MAX: usize = 8;
/// So many take about 0.1 ms.
const CHANGES_PER_PAUSE: usize = 512;

type Pause<'a> = &'a (dyn Fn() + Sync);

/// One record's share of the state hash, which is the wrapping sum of them all.
pub fn record_hash(key: &[u8], value: &[u8]) -> u128 {
    xxh3_128_with_seed(value, xxh3_64(key))
}

/// A sealed boundary.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sealed {
    /// Which.
    pub boundary: Boundary,
    /// The hash of the whole state.
    pub hash: StateHash,
    /// What changed since the boundary before.
    pub changes: Records,
}

/// Collects changes, and keeps the hash up with them.
pub(crate) struct Tally<'a> {
    pub hash: u128,
    pub changes: Records,
    count: usize,
    pause: Pause<'a>,
}

impl Default for Tally<'_> {
    fn default() -> Self {
        Self { hash: 0, changes: Records::default(), count: 0, pause: &|| () }
    }
}

impl ChangeSink for Tally<'_> {
    fn change(&mut self, key: &[u8], old: Option<&[u8]>, new: Option<&[u8]>) {
        if self.count.is_multiple_of(CHANGES_PER_PAUSE) {
            (self.pause)();
        }
        self.count += 1;
        let share = |value: Option<&[u8]>| value.map_or(0, |value| record_hash(key, value));
        self.hash = self.hash.wrapping_sub(share(old)).wrapping_add(share(new));
        self.changes.push(key, new);
    }
}

impl Tally<'_> {
    /// The hash is the same in any order, but a checkpoint of unsorted changes cannot be read.
    pub fn into_changes(self) -> Records {
        debug_assert!(self.changes.iter().is_sorted_by(|a, b| a.0 < b.0), "keys are out of order");
        self.changes
    }

    fn net_by_shard(
        &mut self,
        own: OwnChanges,
        exchange: &kestrel_exchange::Changes,
        workers: &Workers,
    ) {
        let parts = workers.map(own.split(), |(shard, own)| {
            let mut part = Self { pause: self.pause, ..Self::default() };
            own.net(&mut part);
            exchange.net_part(shard, &mut part);
            part
        });
        self.hash = parts.iter().fold(self.hash, |sum, part| sum.wrapping_add(part.hash));
        let merged = parts.iter().map(|part| part.changes.iter()).kmerge_by(|a, b| a.0 < b.0);
        merged.for_each(|(key, value)| self.changes.push(key, value));
    }
}

/// The work of hashing one boundary and listing its changes.
pub struct BoundaryJob {
    keeper: Arc<Keeper>,
    boundary: Boundary,
    result: Arc<Mutex<Option<Sealed>>>,
}

impl BoundaryJob {
    /// The boundary.
    pub fn boundary(&self) -> Boundary {
        self.boundary
    }

    /// Does the work, on any thread, after that of any earlier boundary.
    pub fn run(self) -> Sealed {
        self.run_on(&Workers::INLINE, &|| ())
    }

    /// The same, shard by shard. That is more work in all, since their lists must then be merged. Each task
    /// takes milliseconds, so these should not be the workers that orders wait for. It often calls `pause`, which may
    /// sleep for a moment.
    pub fn run_on(self, workers: &Workers, pause: Pause) -> Sealed {
        self.keeper.catch_up(self.boundary, workers, pause);
        self.result.lock().take().expect("the keeper has reached this boundary")
    }
}

enum Unhashed {
    Sealed {
        own: Box<OwnChanges>,
        exchange: Arc<kestrel_exchange::Changes>,
        slow: Box<kestrel_slow_lane::Changes>,
        result: Weak<Mutex<Option<Sealed>>>,
    },
    /// The boundary was loaded, and came with its hash.
    Loaded(StateHash),
}

#[derive(Default)]
pub(crate) struct Keeper {
    /// Apart from the rest, so that planning waits only for the view.
    pub views: Arc<Views>,
    hash: Mutex<u128>,
    unhashed: Backlog<Unhashed>,
}

impl Keeper {
    /// Takes over what a seal changed.
    pub fn sealed(
        self: &Arc<Self>,
        boundary: Boundary,
        own: OwnChanges,
        exchange: kestrel_exchange::Changes,
        slow: kestrel_slow_lane::Changes,
    ) -> BoundaryJob {
        let job = BoundaryJob { keeper: self.clone(), boundary, result: Arc::default() };
        let (exchange, result) = (Arc::new(exchange), Arc::downgrade(&job.result));
        self.views.push(boundary, exchange.clone());
        self.queue(
            boundary,
            Unhashed::Sealed { own: own.into(), exchange, slow: slow.into(), result },
        );
        job
    }

    /// Takes over a boundary that was loaded on top of the one before.
    pub fn advanced(
        &self,
        boundary: Boundary,
        exchange: kestrel_exchange::Changes,
        hash: StateHash,
    ) {
        self.views.push(boundary, Arc::new(exchange));
        self.queue(boundary, Unhashed::Loaded(hash));
    }

    /// Starts from a boundary that was loaded whole.
    pub fn restored(&self, boundary: Boundary, view: View, hash: StateHash) {
        self.views.restore(boundary, view);
        *self.hash.lock() = hash.0;
    }

    fn queue(&self, boundary: Boundary, work: Unhashed) {
        self.unhashed.push(boundary, work);
        if self.unhashed.len() > BACKLOG_MAX {
            self.catch_up(Boundary(boundary.0 - BACKLOG_MAX as u64), &Workers::INLINE, &|| ());
        }
    }

    fn catch_up(&self, last: Boundary, workers: &Workers, pause: Pause) {
        workers.scope(|scope| {
            scope.spawn(|| self.views.advance(last));
            self.hash_up_to(last, workers, pause);
        });
    }

    fn hash_up_to(&self, last: Boundary, workers: &Workers, pause: Pause) {
        let mut hash = self.hash.lock();
        while let Some((boundary, work)) = self.unhashed.pop_up_to(last) {
            match work {
                Unhashed::Loaded(loaded) => *hash = loaded.0,
                Unhashed::Sealed { own, exchange, slow, result } => {
                    let mut tally = Tally { hash: *hash, pause, ..Tally::default() };
                    if workers.is_inline() {
                        own.net(&mut tally);
                        exchange.net(&mut tally);
                    } else {
                        tally.net_by_shard(*own, &exchange, workers);
                    }
                    slow.net(&mut tally);
                    *hash = tally.hash;
                    let changes = tally.into_changes();
                    if let Some(result) = result.upgrade() {
                        *result.lock() = Some(Sealed { boundary, hash: StateHash(*hash), changes });
                    }
                }
            }
        }
    }
}
