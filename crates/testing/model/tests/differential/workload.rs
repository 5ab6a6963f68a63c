//! Records histories for `machine/src/fingerprint.rs` and `machine/tests/recorded`.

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

const FEATURES: [fn(&mut World); 5] = [
    World::operators_act,
    World::customers_act,
    World::owners_act,
    World::brackets_act,
    World::firms_act,
];
const FEATURES_MIX: Mix = Mix { size: 1, admin: 2, extreme: 1, calls: 3, restores: 1 };
const MACHINE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../engine/machine");

fn log_of(steps: Vec<Step>) -> Vec<Entry> {
    let genesis = script::genesis();
    let (mut time, mut block) = (genesis.time, BlockNumber(0));
    let mut log = vec![Entry::Genesis(genesis)];
    let (mut rules, mut activates) = (first_rules(&steps), false);
    for step in steps {
        match step {
            // A leader keeps it out of the log.
            Step::Request(request) if Rules::needed_for(&request.ops) > rules => {}
            Step::Request(request) => log.push(Entry::Requests([&request].into_iter().collect())),
            Step::Close { after_ms, calls } => {
                (time.0, block.0) = (time.0.saturating_add_signed(after_ms), block.0 + 1);
                log.push(Entry::Close { block, time });
                log.extend(block.boundary().map(|boundary| Entry::Seal { boundary, calls }));
                if block.boundary().is_some() && std::mem::take(&mut activates) {
                    rules = Rules::NEWEST;
                    log.push(Entry::Activate(rules));
                }
            }
            Step::Fork(history) => log.push(Entry::Fork(history)),
            Step::Branch(history) => log.push(Entry::Branch(history)),
            Step::Restore(entry) => log.push(Entry::Restore(entry)),
            Step::Amend(amends) => log.push(Entry::Amend(amends)),
            Step::Addendum(amends) => log.push(Entry::Addendum(amends)),
            Step::Retake(paid) => log.push(Entry::Retake(paid)),
            Step::Activate(_) => activates = true,
            Step::ShrinkBudgets(_) => unreachable!("no such history is recorded"),
        }
    }
    log
}

#[test]
#[ignore = "it writes the workload of the newest rules, so run it when they gain an operation"]
fn save_a_workload() {
    let histories =
        MIXES.iter().flat_map(|(mix, count)| (0..*count).map(|seed| generate::history(seed, *mix)));
    let histories =
        histories.chain(FEATURES.map(|feature| generate::history_with(feature, 2, FEATURES_MIX)));
    let histories = histories.chain([crate::named_history(0)]);
    let logs = codec::encode(&histories.map(log_of).collect::<Vec<_>>());
    let path = format!("{MACHINE}/workloads/{}.lz4", Rules::NEWEST);
    std::fs::write(path, lz4_flex::block::compress_prepend_size(&logs)).unwrap();
}

fn first_rules(steps: &[Step]) -> Rules {
    let earlier = |step: &Step| if let Step::Activate(it) = step { Some(*it) } else { None };
    steps.iter().find_map(earlier).unwrap_or(Rules::NEWEST)
}

#[test]
#[ignore = "it writes the recorded logs of the newest rules, for `scripts/save-formats.sh`"]
fn save_recorded_logs() {
    let usual = MIXES.map(|(mix, _)| (100..108).map(move |seed| generate::history(seed, mix)));
    let with_features = FEATURES
        .map(|it| (100..110).map(move |seed| generate::history_with(it, seed, FEATURES_MIX)));
    // An upgrade rarely gets through its delay, and a restore calls it off.
    let patient = Mix { restores: 0, calls: 10, ..FEATURES_MIX };
    let upgrading = (0..24).map(|seed| generate::history_with(World::owners_act, seed, patient));
    let calm = Mix { extreme: 0, ..FEATURES_MIX };
    let in_debt = (100..106).map(|seed| generate::history_after(World::fall_into_debt, seed, calm));
    let activating = (200..212).map(|seed| {
        let mut steps = generate::history(seed, patient);
        steps.insert(steps.len() / 2, Step::Activate(Rules(Rules::NEWEST.0 - 1)));
        steps
    });
    let histories = usual.into_iter().flatten().chain(with_features.into_iter().flatten());
    let histories = histories.chain((100..104).map(crate::named_history));
    let histories = Vec::from_iter(histories.chain(in_debt).chain(upgrading).chain(activating));

    // Those that spend half their time under the last rules do not count towards this.
    let whole =
        Vec::from_iter(histories.iter().filter(|it| first_rules(it) != Rules(Rules::NEWEST.0 - 1)));
    let must_see =
        "TurnAfterAnEarlierFill Held:Liquidation Admin:HoldTakers FilledSoFar Withheld Owes
        TakenAgain WithdrawalRequested WithdrawalVoided DepositReversed Transfer SubAccount
        AccountRestricted Proposed Approved Admin:SetOperator Admin:SetFeeTier Removed:Bracket
        Removed:Superseded Program:HandedOver Program:Upgraded Program:Granted WakeUp";
    crate::agree_on(|place| whole[place as usize].clone(), 0..whole.len() as u64, must_see);

    let logs = Vec::from_iter(histories.iter().map(|steps| {
        let mut log = log_of(steps.clone());
        let first = Some(first_rules(steps)).filter(|it| *it > Rules::FIRST);
        log.splice(1..1, first.map(Entry::Activate));
        log
    }));
    let digest = |log: &Vec<_>| kestrel_machine::digest_of(Rules::FIRST, [log.clone()]);
    let digests = String::from_iter(logs.iter().map(|log| format!("{:032x}\n", digest(log))));
    let path = format!("{MACHINE}/tests/recorded/{}", Rules::NEWEST);
    let packed = zstd::encode_all(&codec::encode(&logs)[..], 19).unwrap();
    std::fs::write(format!("{path}.zst"), packed).unwrap();
    std::fs::write(format!("{path}.txt"), digests).unwrap();
}
