//! The three steps of `os.register_at_fork`, which all run on the thread that forks.

use pyo3::prelude::*;
use std::{cell::Cell, collections::BTreeSet, os::fd::RawFd, sync::MutexGuard};

thread_local! {
    static HELD: Cell<Option<MutexGuard<'static, BTreeSet<RawFd>>>> = const { Cell::new(None) };
}

#[pyfunction]
pub fn before_fork() {
    HELD.set(Some(kestrel_client::open_connections()));
}

#[pyfunction]
pub fn after_fork_in_parent() {
    HELD.take();
}

/// Gives the descriptors of the parent's connections.
#[pyfunction]
pub fn after_fork_in_child() -> BTreeSet<RawFd> {
    HELD.take().map(|mut open| std::mem::take(&mut *open)).unwrap_or_default()
}
