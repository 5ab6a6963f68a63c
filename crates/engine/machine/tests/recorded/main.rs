//! Released rules give what their release gave, on more logs than a fingerprint has time for.
//!
//! The reference model has only the newest rules, so these recordings hold the earlier ones. Each
//! release's are its model's random histories, and cases that reach its bounds on work. Some begin
//! under earlier rules and activate that release's. The text files have what the release gave.

use kestrel_types::*;

fn replay(logs: &[u8], digests: &str) {
    let logs: Vec<Vec<Entry>> = codec::decode(&zstd::decode_all(logs).unwrap()).unwrap();
    assert_eq!(logs.len(), digests.lines().count());
    for (at, (log, digest)) in logs.into_iter().zip(digests.lines()).enumerate() {
        let found = kestrel_machine::digest_of(Rules::FIRST, [log]);
        assert_eq!(format!("{found:032x}"), digest, "log {at}: put the change behind a gate");
    }
}

#[test]
fn logs_of_d5e6dfa_replay_as_they_did() {
    replay(include_bytes!("2.zst"), include_str!("2.txt"));
}

#[test]
fn logs_of_83984e2_replay_as_they_did() {
    replay(include_bytes!("3.zst"), include_str!("3.txt"));
}

/// These also have the tests of that release's machine, and small runs of `panic` and `hot-programs`
/// with and without held takers.
#[test]
fn logs_of_5452e1cc_replay_as_they_did() {
    replay(include_bytes!("4.zst"), include_str!("4.txt"));
}

/// `save_recorded_logs` in the model's tests made these, with and without held takers.
#[test]
fn logs_of_943f646c_replay_as_they_did() {
    replay(include_bytes!("5.zst"), include_str!("5.txt"));
    replay(include_bytes!("5-more.zst"), include_str!("5-more.txt"));
}

#[test]
fn logs_of_rules_6_replay_as_they_did() {
    replay(include_bytes!("6.zst"), include_str!("6.txt"));
}

#[test]
fn logs_of_rules_7_replay_as_they_did() {
    replay(include_bytes!("7.zst"), include_str!("7.txt"));
}

#[test]
fn logs_of_rules_8_replay_as_they_did() {
    replay(include_bytes!("8.zst"), include_str!("8.txt"));
}
