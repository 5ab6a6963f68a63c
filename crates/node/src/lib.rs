//! Runs a replica's stages on threads, joins them to sockets, and has its offline commands.

mod folder;
mod links;
mod listener;
mod outbox;
mod peers;
mod replica;
mod threads;
mod wiring;

pub use replica::{ReplicaArgs, run_replica};
