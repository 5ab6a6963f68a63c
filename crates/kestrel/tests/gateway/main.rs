//! Gateways and the client library, on real processes.

mod access;
mod health;
mod homing;
mod marks;
mod movements;
mod requests;
mod sessions;
mod streams;
mod venue;
