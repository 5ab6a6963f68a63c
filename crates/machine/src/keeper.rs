//! The work that follows each seal, away from the matching thread: the view of the boundary that
//! programs read, the list of changed records, and the state hash.
//!
//! Each boundary's view is advanced once and in order, by whichever thread first needs it, and so
//! is its hash. The two are separate, so that planning waits only for the view.

use crate::records::OwnChanges;
use kestrel_exchange::View;
use kestrel_slow_lane::ViewSource;
use kestrel_types::{record::*, *};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use std::{
    collections::VecDeque,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering},
    },
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

/// Past this many boundaries that wait for their jobs, the matching thread does the oldest.
const BACKLOG_MAX: usize = 8;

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
#[derive(Default)]
pub(crate) struct Tally {
    pub hash: u128,
    pub changes: Records,
}

impl ChangeSink for Tally {
    fn change(&mut self, key: &[u8], old: Option<&[u8]>, new: Option<&[u8]>) {
        let share = |value: Option<&[u8]>| value.map_or(0, |value| record_hash(key, value));
        self.hash = self.hash.wrapping_sub(share(old)).wrapping_add(share(new));
        self.changes.push(key, new);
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
        self.keeper.catch_up(self.boundary);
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

/// Work for each of some boundaries, oldest first.
struct Backlog<T>(Mutex<VecDeque<(Boundary, T)>>);

impl<T> Default for Backlog<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Backlog<T> {
    fn push(&self, boundary: Boundary, work: T) {
        self.0.lock().push_back((boundary, work));
    }

    fn pop_up_to(&self, last: Boundary) -> Option<(Boundary, T)> {
        self.0.lock().pop_front_if(|(boundary, _)| *boundary <= last)
    }
}

#[derive(Default)]
pub(crate) struct Keeper {
    view: RwLock<View>,
    /// The boundary of `view`.
    viewed: AtomicU64,
    unviewed: Backlog<Arc<kestrel_exchange::Changes>>,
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
        self.unviewed.push(boundary, exchange.clone());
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
        self.unviewed.push(boundary, Arc::new(exchange));
        self.queue(boundary, Unhashed::Loaded(hash));
    }

    /// Starts from a boundary that was loaded whole.
    pub fn restored(&self, boundary: Boundary, view: View, hash: StateHash) {
        *self.view.write() = view;
        self.viewed.store(boundary.0, Ordering::Release);
        *self.hash.lock() = hash.0;
    }

    fn queue(&self, boundary: Boundary, work: Unhashed) {
        self.unhashed.push(boundary, work);
        if self.unhashed.0.lock().len() > BACKLOG_MAX {
            self.catch_up(Boundary(boundary.0 - BACKLOG_MAX as u64));
        }
    }

    fn has_view(&self, boundary: Boundary) -> bool {
        self.viewed.load(Ordering::Acquire) >= boundary.0
    }

    fn advance_view(&self, last: Boundary) {
        if self.has_view(last) {
            return;
        }
        let mut view = self.view.write();
        while let Some((boundary, changes)) = self.unviewed.pop_up_to(last) {
            view.advance(&changes);
            self.viewed.store(boundary.0, Ordering::Release);
        }
    }

    fn catch_up(&self, last: Boundary) {
        self.advance_view(last);
        let mut hash = self.hash.lock();
        while let Some((boundary, work)) = self.unhashed.pop_up_to(last) {
            match work {
                Unhashed::Loaded(loaded) => *hash = loaded.0,
                Unhashed::Sealed { own, exchange, slow, result } => {
                    let mut tally = Tally { hash: *hash, changes: Records::default() };
                    own.net(&mut tally);
                    exchange.net(&mut tally);
                    slow.net(&mut tally);
                    *hash = tally.hash;
                    if let Some(result) = result.upgrade() {
                        let Tally { hash, changes } = tally;
                        *result.lock() = Some(Sealed { boundary, hash: StateHash(hash), changes });
                    }
                }
            }
        }
    }
}

impl ViewSource for Keeper {
    fn view(&self, boundary: Boundary, wait: bool) -> Option<RwLockReadGuard<'_, View>> {
        if wait {
            self.advance_view(boundary);
        }
        self.has_view(boundary).then(|| self.view.read())
    }
}
