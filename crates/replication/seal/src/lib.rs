//! The seal's policy: how long orders wait at a boundary, and which calls settle meanwhile.
//!
//! What it decides goes into the log, and the log alone fixes every result. It owns no
//! clock, thread or state of the venue. The sequencer keeps a [`Window`], which gives the executor
//! an [`Offer`]. The executor runs a [`Trial`] on that, and sends back [`Report`]s.
//!
//! 1. **A window takes what orders can spare.** The log waits while the executor gains on the boundary. The
//!    trial then goes on while the orders that wait can still have run by [`Lengths::longest`] after the commit,
//!    judging by what they have lately needed on most replicas. In a [`Flood`] they must have run by the next
//!    close. Calls keep half of the usual length in any case. A close that an outage held up has no window:
//!    calls may have expired meanwhile.
//! 2. **Orders wait for few calls that lack a plan,** on the leader or in its followers' [`Plans`]. Followers
//!    that are too far behind to take over also make calls take less.
//! 3. **A call may compute only what fits** in the usual length. Otherwise it slips, and the log
//!    says how much it had used, which it pays for however little it then needs.
//! 4. **The seal cuts off no long call.** It waits for a block's first call, and for any that may
//!    compute much, once they have begun. It does not wait for an executor that is merely silent.
//! 5. **After two lost windows the third is owed.** The log waits longer for the executor,
//!    and the first call settles whatever that takes. One that expired while the close grew old
//!    waits for the next boundary, at which it reverts.
//! 6. **A new leader finishes an open boundary.** It has been [`Following`] since the close, so most of
//!    that work was done during the election.
//!
//! So the call at the head settles within [`HEAD_BOUNDARIES_MAX`] boundaries of one leader, however
//! long it computes, unless that leader's executor is stuck.

mod catching_up;
mod end;
mod flood;
mod following;
mod plans;
mod trial;
mod window;

pub use catching_up::CatchingUp;
pub use end::End;
pub use flood::{Flood, Tally};
pub use following::Following;
pub use plans::Plans;
pub use trial::{Lane, Trial};
pub use window::Window;

use kestrel_types::Overrun;
use std::time::Duration;

/// The boundaries at which a call can be first in the queue, with the one at which it settles.
pub const HEAD_BOUNDARIES_MAX: u32 = 3;

/// How long an owed call's planner is waited for. The longest call takes about this long, so
/// waiting at worst doubles the delay, if the planner has lost its core.
const PLANNER_PATIENCE: Duration = Duration::from_millis(250);

/// Calls settle at their close's time. Once that is this old, they wait for the next, and in an owed
/// window those do that have expired meanwhile.
const CLOSE_AGE_MAX: Duration = Duration::from_secs(1);

/// What the usual length leaves of its block, for the seal and the orders that waited.
const ORDERS_ROOM: Duration = Duration::from_millis(15);

/// How long windows are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lengths {
    /// From the close. A window that ends within this leaves its block on time, if orders are light.
    pub usual: Duration,
    /// From the close's commit until the orders that waited for the seal have run, if calls need more than the usual length.
    pub longest: Duration,
}

impl Lengths {
    /// What calls keep, however late the trial begins and whatever orders need.
    fn least(self) -> Duration {
        self.usual / 2
    }

    /// The longest that settling can take, if orders are light.
    pub fn most(self) -> Duration {
        self.longest.saturating_sub(ORDERS_ROOM)
    }

    fn usual_end(self, closed_at: Duration, began_at: Duration) -> Duration {
        (closed_at + self.usual).max(began_at + self.least())
    }
}

/// The terms of a trial.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offer {
    /// When the boundary's block was closed.
    pub closed_at: Duration,
    /// When that close was known to be committed.
    pub committed_at: Duration,
    /// The log waits no longer for it to begin.
    pub begin_by: Duration,
    /// How long it may take.
    pub lengths: Lengths,
    /// Whether the first call must settle.
    pub owed: bool,
}

/// How far a trial has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Report {
    /// The calls settled in all.
    pub calls: u32,
    /// What it does next.
    pub state: State,
}

/// What a trial is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// It settles calls, and can be sealed at any time.
    Settling,
    /// It waits for a planner to finish the owed call.
    Waiting,
    /// It has begun work that gas bounds, and is sure to report at its end.
    Computing,
    /// It has ended at a call that did not fit, and which has used this if it is to blame.
    Blocked(Option<Overrun>),
    /// It has ended, for lack of calls or of time.
    Done,
}
