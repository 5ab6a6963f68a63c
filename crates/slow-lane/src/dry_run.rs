//! A call that is tried alone, and undone.

use crate::{plan, queue::Queued, snapshot::Snapshot, trace::Trace};

/// A call whose heavy part can run away from the matching thread before it is tried.
pub struct DryRun {
    pub(crate) snapshot: Snapshot,
    pub(crate) queued: Queued,
    pub(crate) trace: Trace,
}

impl DryRun {
    /// Runs the call up to its first action, on any thread.
    pub fn compute(&mut self) {
        // The rest of the call may need the view, and the matching thread will not wait for it.
        drop(self.snapshot.views.view(self.snapshot.boundary, true));
        self.trace = plan::alone(&self.snapshot, &self.queued);
    }
}
