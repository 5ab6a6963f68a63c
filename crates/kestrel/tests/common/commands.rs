//! Runs a command again when it says to.

use super::PATIENCE;
use std::time::{Duration, Instant};

/// After these, the command is to be run again as it is.
const NOT_NOW: [&str; 10] = [
    "error: no gateway can serve",
    "the replica could not be asked",
    "error: refused: no majority of replicas is reachable",
    "error: no replica has caught up with the log",
    "there is no leader",
    "this replica is not the leader",
    "an election, a handover or another change has not finished",
    "is unreachable or has not caught up",
    "does not keep up with the log",
    "no other voter is reachable and caught up",
];
/// Only controls say these, and none does harm the second time.
const IN_DOUBT: [&str; 2] =
    ["in doubt: the replica does not answer", "in doubt: it has not taken effect yet"];
/// What a change of members says the second time.
const DONE_BEFORE: [&str; 3] = ["is already a member", "is not an observer", "is not a member"];

/// Runs a command until it has a last word: whether it succeeded, its standard output and its errors.
pub fn settle(command: &mut std::process::Command) -> (bool, String, String) {
    let (deadline, mut may_have_run) = (Instant::now() + PATIENCE, false);
    loop {
        let output = command.output().unwrap();
        let [said, errors] =
            [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        let says = |phrases: &[&str]| phrases.iter().any(|it| errors.contains(it));
        let succeeded = output.status.success() || may_have_run && says(&DONE_BEFORE);
        if succeeded || !(says(&NOT_NOW) || says(&IN_DOUBT)) || Instant::now() > deadline {
            return (succeeded, said, errors);
        }
        may_have_run |= says(&IN_DOUBT);
        eprintln!("{command:?} is run again after {errors}");
        std::thread::sleep(Duration::from_millis(200));
    }
}
