//! Gateways and the client library, on real processes.

mod access;
#[path = "../common/mod.rs"]
mod common;
mod fuzzing;
mod health;
mod health_in_faults;
mod homing;
mod marks;
mod movements;

mod requests;
mod sessions;
mod slow_links;
mod streams;
mod venue;
