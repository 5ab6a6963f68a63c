//! The state machine, driven only through its log and its queries.

mod activation;
mod admission;
mod amends;
mod calls;
mod forks;
mod history;
mod holding;
mod makers;
mod memory;
mod modifies;
mod movements;
mod nonces;
mod operators;
mod permissions;
mod planning;
mod privacy;
mod requests;
mod restores;
mod safeguards;
mod schedules;
mod sealing;
mod shortcuts;
mod stays;
mod venue;
