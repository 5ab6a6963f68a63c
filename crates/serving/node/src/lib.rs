//! Runs a replica's stages on threads, joins them to sockets, and has its offline commands.

mod afresh;
mod bucket_backup;
mod continuous;
mod currency;
mod dump;
mod ended;
mod fingerprints;
mod folder;
mod hearsay;
mod history;
mod inventory;
mod later;
mod links;
mod listener;
mod offline;
mod onlooker;
mod order_records;
mod outbox;
mod patient_disk;
mod peers;
mod records;
mod replica;
mod rest;
mod restore;
mod rights;
mod saved_records;
pub mod skipped_steps;
mod threads;
mod wiring;

pub use dump::{LogArgs, run_log};
pub use fingerprints::share_fingerprints_if_asked;
pub use offline::{BackupArgs, VerifyArgs, run_backup, run_verify};
pub use replica::{ReplicaArgs, run_replica};
pub use restore::{RestoreArgs, run_restore};
