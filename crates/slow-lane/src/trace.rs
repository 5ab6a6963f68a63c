//! What planning leaves for settling: the answers that it assumed, and how far they took the call.

use kestrel_types::{AccountId, Revert};
use kestrel_vm::{Code, HostCall, Meter, Output, Reply, Run, Step};

/// The answer to a host call.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Response {
    pub reply: Reply,
    /// Whether reading this makes gas late.
    pub late: bool,
}

impl Response {
    /// Resumes the run that asked.
    pub fn give_to(self, run: &mut Run) -> Step {
        if self.late {
            run.mark_late();
        }
        run.resume(self.reply)
    }
}

impl From<Reply> for Response {
    fn from(reply: Reply) -> Self {
        Self { reply, late: false }
    }
}

/// A host call whose answer or effect depends on the calls before it.
pub(crate) struct Stop {
    pub program: AccountId,
    pub call: HostCall,
    pub assumed: Response,
    /// Whether the call's gas was late already.
    pub was_late: bool,
}

impl Stop {
    /// Whether the program would have gone on in the same way, and at the same cost, with `real`.
    pub fn agrees_with(&self, real: &Response) -> bool {
        self.assumed.reply == real.reply && (self.was_late || self.assumed.late == real.late)
    }
}

/// A call that is over.
pub(crate) struct Ended {
    pub outcome: Result<Output, Revert>,
    pub meter: Meter,
}

/// Where a call stands after its stops.
pub(crate) enum Standing {
    /// It has its code. A deployment needs settling to tell it its account.
    Prepared(Code, Meter),
    /// It waits for an answer that only settling can give.
    Parked(Run, HostCall),
    Ended(Ended),
}

/// One planned call.
#[derive(Default)]
pub(crate) struct Trace {
    pub stops: Vec<Stop>,
    /// None if the call has not been planned, or once settling has used it.
    pub standing: Option<Standing>,
}

impl Standing {
    pub fn meter(&self) -> &Meter {
        match self {
            Self::Prepared(_, meter) | Self::Ended(Ended { meter, .. }) => meter,
            Self::Parked(run, _) => run.meter(),
        }
    }
}
