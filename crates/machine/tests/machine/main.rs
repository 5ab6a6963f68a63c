//! The state machine, driven only through its log and its queries.

mod activation;
mod admission;
mod calls;
mod forks;
mod history;
mod movements;
mod planning;
mod requests;
mod schedules;
mod venue;
