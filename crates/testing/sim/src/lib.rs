//! A whole cluster and its faults on one thread, from a seed.
//!
//! The replicas, gateways and client sessions are the shipped code. Only threads, sockets, disks
//! and clocks are simulated. A run is a storm of faults under traffic, then a calm in which the
//! cluster must recover by itself. It must then serve beside half-broken hosts. The same seed always gives the same run.
//!
//! What clients sent and got is judged by `kestrel-check` and replayed through the reference
//! model. An auditor also compares every replica's feed, and looks at the disks when a block is
//! first published. Every reading of the records must equal what clients were told.

mod auditor;
mod beginning;
mod boundaries;
mod budget;
mod business;
mod candles;
mod client;
mod clocks;
mod closing;
mod continuous;
mod defects;
mod env;
mod faults;
mod gateway;
mod histories;
mod host;
mod ledger;
mod lobby;
mod marks;
mod mending;
mod network;
mod ordeal;
mod plots;
mod process;
mod restores;
mod roster;
mod scripts;
mod simulation;
mod slowness;
mod stores;
mod trusting;
mod upgrades;
mod watching;
mod weather;
mod workload;

pub use scripts::Script;
pub use weather::Trouble;

use std::{borrow::Cow, collections::BTreeMap};

/// How often each kind of thing happened. A check whose count is zero proved nothing.
pub type Tally = BTreeMap<Cow<'static, str>, u64>;

/// What a run found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// Broken promises. Empty if all held and the cluster recovered.
    pub violations: Vec<String>,
    /// What happened.
    pub tally: Tally,
}

/// Runs one seed, leaving out some troubles if it draws them. It narrates as `RUST_LOG` says.
///
/// # Panics
/// If the code under test does.
pub fn run(seed: u64, without: &[Trouble]) -> Outcome {
    simulation::Simulation::new(env::Env::new(seed, |weather| {
        weather.without(without).with_business(seed)
    }))
    .run_with_ordeal()
}

/// Runs a seed whose only faults are a script's.
pub fn run_script(seed: u64, script: Script) -> Outcome {
    let mut env = env::Env::new(seed, |weather| weather.with_business(seed).for_script(script));
    let plot = script.plot(&mut env);
    let mut simulation = simulation::Simulation::new(env);
    simulation.hatch(plot, env::ms(0));
    simulation.run()
}

/// Runs a seed in which the operator makes 10,000 deposits of one atom, while replicas keep dying
/// partway through executing, checkpointing and writing. See the tally of `atoms deposited`.
pub fn run_deposits(seed: u64) -> Outcome {
    simulation::Simulation::new(env::Env::new(seed, weather::Weather::for_deposits)).run()
}
