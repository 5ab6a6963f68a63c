//! The replicated state machine: log entries in, numbered updates and state hashes out.
//!
//! It owns no thread, clock or socket. Work that need not hold up matching is handed out as
//! `Send` values: [`Output`], [`BoundaryJob`], [`Plan`] and [`DryRun`]. Whatever nobody has done
//! by the time it is needed, the machine does itself. One thread that only calls
//! [`Machine::apply`] therefore gets the same results as any other schedule.

#![cfg_attr(not(test), deny(clippy::disallowed_types, clippy::float_arithmetic))]
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::iter_over_hash_type))]

mod admin;
mod agents;
mod allowance;
mod amends;
mod backlog;
mod circles;
mod collecting;
mod custody;
mod customers;
mod deadlines;
mod debts;
mod decoding;
mod digest;
mod directory;
mod ending;
mod family_keys;
mod fingerprint;
mod forks;
mod gifts;
mod held_requests;
mod keeper;
mod keys;
mod late_changes;
mod later_settings;
mod leases;
mod machine;
mod movements;
mod naming;
mod numbering;
mod operators;
mod order_times;
mod outbox;
mod output;
mod permissions;
mod piece;
mod queries;
mod queue;
mod records;
mod redoing;
mod requests;
mod restrictions;
mod retaking;
mod reversals;
mod revoking;
mod rights;
mod roster;
mod roster_3;
mod sessions;
mod side_table;
mod staged;
mod streams;
mod sub_accounts;
mod turns;
mod two_steps;
mod undone;
mod views;
mod vitals;
mod waiting;
mod withdrawals;

pub use custody::is_custody_line;
pub use decoding::Requests;
pub use ending::{Ending, Retaken};
pub use fingerprint::{digest_of, fingerprint, released_fingerprint};
pub use forks::Span;
pub use keeper::{BoundaryJob, Sealed, record_hash};
pub use kestrel_slow_lane::{
    Allowance, BlockWork, Cause, Detour, DryRun, Plan, Question, Stopwatch,
};
pub use kestrel_workers::Workers;
pub use late_changes::LateChanges;
pub use later_settings::Setting;
pub use machine::{Machine, Trial};
pub use output::Output;
pub use records::BadRecord;
pub use redoing::Redone;
pub use retaking::LateMoney;
pub use roster::{Amended, Roster};
pub use undone::key_start;
