//! Every deadline that is kept outside the exchange. See `docs/contributors/replication.md`.

use crate::Machine;
use kestrel_types::StepBack;

impl Machine {
    /// The venue's time has stepped back. Each deadline keeps the time that it had left.
    pub(crate) fn step_back(&mut self, step: StepBack) {
        self.leases.iter_mut().for_each(|leases| leases.step_back(step.by()));
        self.slow.step_back(step);
        if self.rules().moves_every_deadline() {
            self.customers.key_notes.step_back(step);
            self.operators.step_back(step);
        }
    }
}
