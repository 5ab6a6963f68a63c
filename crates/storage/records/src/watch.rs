//! Lets one thread speak for another, which a store that hangs would silence.

use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

/// Shows whether work on a store gets on. Its clones show the same.
#[derive(Clone, Default)]
pub struct Watch(Arc<Mutex<Option<Step>>>);

#[derive(Default)]
struct Step {
    /// When it began, or else when it was first looked at.
    since: Option<Duration>,
}

impl Watch {
    /// For how long a step of a running replica's may neither end nor fail.
    pub const PATIENCE: Duration = Duration::from_secs(30);

    /// Takes a step. A worker without a clock leaves `now` to the watcher.
    pub fn during<T>(&self, now: Option<Duration>, step: impl FnOnce() -> T) -> T {
        *self.0.lock() = Some(Step { since: now });
        let outcome = step();
        *self.0.lock() = None;
        outcome
    }

    /// Shows that a long step gets on.
    pub(crate) fn renew(&self) {
        self.0.lock().iter_mut().for_each(|step| step.since = None);
    }

    /// Calls `fail` if a step has hung for that long. The step cannot end meanwhile, so its worker has the last word.
    pub fn check(&self, now: Duration, patience: Duration, fail: impl FnOnce(anyhow::Error)) {
        let mut step = self.0.lock();
        let Some(Step { since }) = step.as_mut() else { return };
        if now > *since.get_or_insert(now) + patience {
            fail(anyhow::anyhow!("it does not answer"));
        }
    }
}
