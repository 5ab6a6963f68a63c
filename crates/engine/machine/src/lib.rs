//! The replicated state machine: log entries in, numbered updates and state hashes out.
//!
//! It owns no thread, clock or socket. Work that need not hold up matching is handed out as
//! `Send` values: [`Output`], [`BoundaryJob`], [`Plan`] and [`DryRun`]. Whatever nobody has done
//! by the time it is needed, the machine does itself. One thread that only calls
//! [`Machine::apply`] therefore gets the same results as any other schedule.

#![cfg_attr(not(test), deny(clippy::disallowed_types, clippy::float_arithmetic))]
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::iter_over_hash_type))]

mod abreast;
mod admin;
mod agents;
mod allowance;
mod backlog;
mod closing;
mod custody;
mod customers;
mod deadlines;
mod decoding;
mod digest;
mod directory;
mod family_keys;
mod fingerprint;
mod firm_limits;
mod held_requests;
mod held_results;
mod joining;
mod keeper;
mod keys;
mod late_deposits;
mod leases;
mod machine;
mod movements;
mod names;
mod numbering;
mod operators;
mod order_times;
mod outbox;
mod output;
mod permissions;
mod piece;
mod queries;
mod records;
mod requests;
mod restore;
mod restrictions;
mod reversals;
mod revoking;
mod sessions;
mod side_table;
mod staged;
mod streams;
mod sub_accounts;
mod turns;
mod two_steps;
mod views;
mod vitals;
mod waiting;

pub use custody::is_custody_line;
pub use decoding::Requests;
pub use fingerprint::{digest_of, fingerprint, released_fingerprint};
pub use keeper::{BoundaryJob, Sealed, record_hash};
pub use kestrel_exchange::TurnCounts;
pub use kestrel_slow_lane::{
    Allowance, BlockWork, Cause, Detour, DryRun, Plan, Question, Stopwatch,
};
pub use kestrel_workers::Workers;
pub use machine::{Machine, Trial};
pub use output::Output;
pub use records::BadRecord;
pub use restore::ending::{Ending, Retaken};
pub use restore::forks::Span;
pub use restore::late_changes::LateChanges;
pub use restore::later_settings::Change;
pub use restore::redoing::Redone;
pub use restore::retaking::LateMoney;
pub use restore::roster::{Amended, Roster};
pub use restore::undone::key_start;
pub use staged::ParkedCounts;
