//! Released rules give what their release gave, on more logs than a fingerprint has time for.
//!
//! The reference model has only the newest rules, so these recordings hold the earlier ones. They
//! are the model's random histories and its cases at the limits, as of rules 2. Some begin under
//! rules 1 and activate rules 2. `digests.txt` has what commit `d5e6dfa` gave for each.

use kestrel_types::*;

#[test]
fn stored_logs_replay_as_they_did() {
    let bytes = zstd::decode_all(&include_bytes!("logs.zst")[..]).unwrap();
    let logs: Vec<Vec<Entry>> = codec::decode(&bytes).unwrap();
    let digests: Vec<&str> = include_str!("digests.txt").lines().collect();
    assert_eq!(logs.len(), digests.len());
    for (at, log) in logs.into_iter().enumerate() {
        let found = kestrel_machine::digest_of(Rules::FIRST, [log]);
        assert_eq!(format!("{found:032x}"), digests[at], "log {at}: put the change behind a gate");
    }
}
