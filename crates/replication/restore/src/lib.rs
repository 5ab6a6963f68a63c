//! Which history a replica is of. That is settled before its stages open and never changes while
//! it runs, and it links only to peers of the same one. So consensus never sees two.
//!
//! [`Startup`] takes a data folder from what it says of itself to the history that it runs in. It owns
//! no socket or clock, and reaches files only through a [`Folder`], so a node and the simulator drive
//! the same code.
//!
//! - `history` names histories, and has the [`Claim`]s with which each link between replicas starts.
//! - `founding` finds the founders of a restore, and `trust` the best folder of those with `--trust-disk`.
//!   Both name the history after the founders' `tickets`.
//! - `beginning` then restores from that log, of which `outline` has the shape, and `report` says what that does.
//! - `standing` is what a folder stores of all this.

mod beginning;
mod deposits;
mod founding;
mod history;
mod outline;
mod report;
mod standing;
mod startup;
mod tickets;
mod trust;

pub use beginning::{Sequel, plan};
pub use deposits::describe_deposits;
pub use founding::Ticket;
pub use history::{Begun, Claim, Claims, Origin, Running};
pub use kestrel_machine::Ending;
pub use outline::Outline;
pub use report::describe_ending;
pub use standing::Standing;
pub use startup::{Flags, Folder, Next, Startup};
