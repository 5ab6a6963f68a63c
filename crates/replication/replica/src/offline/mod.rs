//! Reads a data folder from outside its replica, to verify it, back it up or restore it.

mod archive;
mod copy;
mod execute;
mod overlay;
mod replay;
mod tail;
mod twofold;
mod verify;

pub use copy::{Copied, Copying};
pub(crate) use copy::{hard_state, starting_at};
pub(crate) use replay::rehearse;
pub use tail::{checkpoint_position, goes_beyond, log_ends};
pub(crate) use twofold::keep_if_twofold;
pub use verify::{Verified, replay_to_end, verify, verify_reading};

/// A running replica's files can look damaged while they change, but not this often in a row.
const READS_MAX: u32 = 5;
