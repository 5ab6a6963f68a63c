//! What a version of the rules does in this build, in one number.
//!
//! A version's name is only a claim. Its fingerprint comes from executing a recorded workload, and
//! covers every update, receipt, amount of gas and state hash on the way.

use crate::Machine;
use kestrel_types::*;
use xxhash_rust::xxh3::Xxh3Default;

/// For each version, some logs with no activation in them, compressed. `save_a_workload` in the
/// model's tests records one. A released version's must never change.
const WORKLOADS: [&[u8]; Rules::NEWEST.0 as usize] = [
    include_bytes!("../workloads/1.lz4"),
    include_bytes!("../workloads/2.lz4"),
    include_bytes!("../workloads/3.lz4"),
    include_bytes!("../workloads/4.lz4"),
    include_bytes!("../workloads/5.lz4"),
    include_bytes!("../workloads/6.lz4"),
    include_bytes!("../workloads/7.lz4"),
    include_bytes!("../workloads/8.lz4"),
];

/// The fingerprints of the versions that have been released, oldest first.
const RELEASED: [u128; 7] = [
    0x9309ce2471bbd1202764e91ae61908f2,
    0xcc600a3a17f8273af479c5fad5f2c610,
    0x9db14f1a8fa57bd5f877098761efac68,
    0x0457ec4f4329d3ba34f9376452c118d7,
    0x47b018554f1303ab7e49cbd2ec7fa824,
    0x685381f5d49ef40251098c2e9842499d,
    0xc083b7bbf65b37e5d91be02bb761ff55,
];

/// The fingerprint that every build must have for these rules, unless they are still open to change.
pub fn released_fingerprint(rules: Rules) -> Option<u128> {
    RELEASED.get(rules.place()).copied()
}

/// Executes these rules' workload, which takes a few tenths of a second.
pub fn fingerprint(rules: Rules) -> u128 {
    let bytes = lz4_flex::block::decompress_size_prepended(WORKLOADS[rules.place()]);
    let logs: Vec<Vec<Entry>> =
        codec::decode(&bytes.expect("a workload is whole")).expect("a workload decodes");
    digest_of(rules, logs)
}

/// The digest of all that these logs give, if they begin under `rules`.
pub fn digest_of(rules: Rules, logs: impl IntoIterator<Item = Vec<Entry>>) -> u128 {
    let mut digest = Xxh3Default::new();
    logs.into_iter().for_each(|log| execute(rules, log, &mut digest));
    digest.digest128()
}

fn execute(rules: Rules, log: Vec<Entry>, digest: &mut Xxh3Default) {
    let (mut machine, mut due) = (Machine::new(), 0);
    for mut entry in log {
        // Other rules may have queued fewer calls than those under which the log was recorded.
        if let Entry::Seal { calls, .. } = &mut entry {
            *calls = due.min(*calls);
        }
        if let Some(job) = machine.apply(&entry) {
            digest.update(&job.run().hash.0.to_le_bytes());
            due = machine.queued_calls();
        }
        if machine.rules() < rules {
            machine.apply(&Entry::Activate(rules));
        }
        // Only what is stored counts, so that the messages around it stay free to change.
        while let Some(Chunk { updates, trades, books, .. }) =
            machine.take_output().map(|output| output.encode())
        {
            [updates.bytes(), trades.bytes(), books.bytes()]
                .into_iter()
                .for_each(|it| digest.update(it));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The fingerprint of unreleased rules, if there are any. It moves to [`RELEASED`] with them.
    const OPEN: u128 = 0x94db1740ce5d25f005e9982f3e4a2d30;

    #[test]
    fn each_version_of_the_rules_does_what_it_did() {
        for rules in Rules::supported() {
            let found = fingerprint(rules);
            match released_fingerprint(rules) {
                Some(released) => assert!(
                    found == released,
                    "released rules {rules} now give {found:#x}: put the change behind a gate"
                ),
                None => assert!(
                    found == OPEN,
                    "rules {rules} now give {found:#x}. If you meant to change them, pin that \
                     here. No data folder that ran under them will open with this build"
                ),
            }
        }
    }
}
