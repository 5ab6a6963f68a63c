//! The compiled half of the Python package: [`kestrel_client::Client`], with JSON in and out.
//!
//! Operations, queries and streams cross in their `serde` form, so a new one needs no code here. The Python half,
//! in `python/kestrel`, adds names, decimals and `asyncio`. No thread of this module ever takes the GIL, so
//! leases are renewed however busy Python is, and nothing calls into an interpreter that is exiting.

mod calls;
mod connection;
mod failure;
mod feeds;
mod json;
mod line;
mod requests;
mod scale;
mod task;
mod turn;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        connection::{Connection, take_inherited_connections},
        failure::rejection_text,
        feeds::Feed,
        scale::Scale,
        task::{Bell, Task},
        turn::Turn,
    };
}
