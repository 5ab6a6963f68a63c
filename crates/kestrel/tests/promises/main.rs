//! The five promises, on real processes.
//!
//! Besides its own assertions, each test ends with an audit: all that its clients sent and got is
//! checked against every promise, and replayed through the reference model.

mod agreement;
mod backups;
mod broken;
mod calls;
mod chaos;
mod clocks;
#[path = "../common/mod.rs"]
mod common;
mod damage;
mod disks;
mod feeds;
mod forgetting;
mod hosts;
mod makers;
mod operations;
mod orders;
mod owners;
mod records;
mod released;
mod rights;
mod starting;
mod statements;
mod successors;
mod threads;
mod traffic;
mod unversioned;
mod upgrades;
mod user;
mod venue;
mod wallet;
