//! Runs a replica's stages on threads, joins them to sockets, and has its offline commands.

mod bucket_backup;
mod continuous;
mod currency;
mod dump;
mod ended;
mod folder;
mod history;
mod inventory;
mod later;
mod links;
mod listener;
mod offline;
mod onlooker;
mod outbox;
mod patient_disk;
mod peers;
mod records;
mod replica;
mod rest;
mod restore;
mod rights;
mod saved_records;
mod threads;
mod wiring;

pub use dump::{LogArgs, run_log};
pub use offline::{BackupArgs, VerifyArgs, run_backup, run_verify};
pub use replica::{ReplicaArgs, run_replica};
pub use restore::{RestoreArgs, run_restore};
