//! The seal's policy: how long orders wait at a boundary, and which calls settle meanwhile.
//!
//! What it decides goes into the log, and the log alone fixes every result. It owns no
//! clock, thread or state of the venue. The sequencer keeps a [`Window`], which gives the executor
//! an [`Offer`]. The executor runs a [`Trial`] on that, and sends back [`Report`]s.
//!
//! 1. **The window** ends at a fixed time after the close, which leaves the orders that waited
//!    enough of their block to be matched in. A slow commit still leaves calls a third of it,
//!    or two if they need that to keep up. One that an outage held up leaves none: they may have
//!    expired meanwhile.
//! 2. **Orders get as much of it** as they have lately needed after a seal, on most replicas.
//!    Calls take that part only if it lets them keep up: not once they are a quarter ahead of new
//!    arrivals, and not in a flood. Followers that are too far behind to take over also make them
//!    take less.
//! 3. **A call may compute only what fits** in the time left. Otherwise it slips, and the log
//!    says how much it had used, which it pays for however little it then needs.
//! 4. **The seal cuts off no long call.** It waits for a block's first call, and for any that may
//!    compute much, once they have begun. It does not wait for an executor that is merely silent.
//! 5. **After two lost windows the third is owed.** The log waits for the executor to get there,
//!    and the first call settles whatever that takes. One that expired while the close grew old
//!    waits for the next boundary, at which it reverts. The next is owed too, if the executor came
//!    too late for an ordinary window and then ran out of time.
//!
//! So the call at the head settles within [`HEAD_BOUNDARIES_MAX`] boundaries of one leader, however
//! long it computes, unless that leader's executor is stuck.

mod catching_up;
mod following;
mod trial;
mod window;

pub use catching_up::CatchingUp;
pub use following::Following;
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

/// The time that a trial is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offer {
    /// When the boundary's block was closed.
    pub closed_at: Duration,
    /// No call starts from then on, unless it is owed, or the queue would otherwise grow.
    pub deadline: Duration,
    /// How long calls may go on in that last case. It is later only after a slow commit.
    pub last_moment: Duration,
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
