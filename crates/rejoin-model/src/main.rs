//! Searches the model within bounds that are given on the command line.

use clap::Parser;
use kestrel_rejoin_model::Bounds;
use std::process::ExitCode;

fn main() -> ExitCode {
    let verdict = Bounds::parse().check();
    let Some((promise, steps)) = verdict.violation else {
        println!("{} states, no violation; recovers: {}", verdict.states, verdict.recovers);
        return ExitCode::SUCCESS;
    };
    println!("after {} states, these steps break \"{promise}\":", verdict.states);
    steps.iter().for_each(|step| println!("  {step:?}"));
    ExitCode::FAILURE
}
