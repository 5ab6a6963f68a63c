//! Records histories as the workload behind a fingerprint. See `machine/src/fingerprint.rs`.

use crate::generate::{self, Mix, World};
use crate::script::{self, Step};
use kestrel_types::*;

/// Each mix, and how many of its histories to take.
const MIXES: [(Mix, u64); 4] = [
    (Mix { size: 1, admin: 1, extreme: 0, calls: 0, restores: 0 }, 6),
    (Mix { size: 1, admin: 6, extreme: 4, calls: 0, restores: 0 }, 6),
    (Mix { size: 1, admin: 2, extreme: 1, calls: 15, restores: 0 }, 4),
    (Mix { size: 1, admin: 4, extreme: 1, calls: 5, restores: 8 }, 4),
];

fn log_of(steps: Vec<Step>) -> Vec<Entry> {
    let genesis = script::genesis();
    let (mut time, mut block) = (genesis.time, BlockNumber(0));
    let mut log = vec![Entry::Genesis(genesis)];
    for step in steps {
        match step {
            Step::Request(request) => log.push(Entry::Requests([&request].into_iter().collect())),
            Step::Close { after_ms, calls } => {
                (time.0, block.0) = (time.0.saturating_add_signed(after_ms), block.0 + 1);
                log.push(Entry::Close { block, time });
                log.extend(block.boundary().map(|boundary| Entry::Seal { boundary, calls }));
            }
            Step::Fork(history) => log.push(Entry::Fork(history)),
            Step::Branch(history) => log.push(Entry::Branch(history)),
            Step::Restore(entry) => log.push(Entry::Restore(entry)),
            Step::Amend(amends) => log.push(Entry::Amend(amends)),
            Step::Addendum(amends) => log.push(Entry::Addendum(amends)),
            Step::Retake(paid) => log.push(Entry::Retake(paid)),
            Step::Activate(_) => unreachable!("a history is written under one version"),
        }
    }
    log
}

#[test]
#[ignore = "it writes the workload of the newest rules, so run it when they gain an operation"]
fn save_a_workload() {
    let histories =
        MIXES.iter().flat_map(|(mix, count)| (0..*count).map(|seed| generate::history(seed, *mix)));
    let mix = Mix { size: 1, admin: 2, extreme: 1, calls: 3, restores: 1 };
    let features =
        [World::operators_act, World::customers_act, World::owners_act, World::brackets_act];
    let histories =
        histories.chain(features.map(|feature| generate::history_with(feature, 2, mix)));
    let logs = codec::encode(&histories.map(log_of).collect::<Vec<_>>());
    let path = format!(
        "{}/../../engine/machine/workloads/{}.lz4",
        env!("CARGO_MANIFEST_DIR"),
        Rules::NEWEST
    );
    std::fs::write(path, lz4_flex::block::compress_prepend_size(&logs)).unwrap();
}
