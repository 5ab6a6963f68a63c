//! Guards the planner and the stages by counting their work in the scenarios' own traffic.

use super::{costs::Loans, *};
use clap::Parser;
use kestrel_machine::TurnCounts;
use std::path::Path;

/// Runs a tenth of the calls from a tenth of the accounts, so that each borrower comes as often.
fn woken_percent_of_loans(name: &str) -> f64 {
    let file =
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../../scenarios/{name}.toml"));
    let mut scenario = Scenario::load(&file).unwrap();
    (scenario.makers, scenario.resting_orders) = (4_000, 20_000);
    (scenario.phases[0].calls_per_s, scenario.phases[0].ops_per_s) = (1_500.0, 5_000.0);
    let args = Args::parse_from(["alone", name, "--seconds=8", "--planners=1"]);
    let Loans { settled, woken } = measure(scenario, &args).unwrap().0.loans();
    assert!(settled > 3_500, "{settled}");
    100.0 * woken as f64 / settled as f64
}

#[test]
fn settling_interprets_under_a_percent_of_secured_loans() {
    let percent = woken_percent_of_loans("secured-loans");
    assert!(percent < 1.0, "{percent}");
}

#[test]
fn settling_interprets_under_a_percent_of_the_loans_at_peak() {
    let percent = woken_percent_of_loans("peak");
    assert!(percent < 1.0, "{percent}");
}

/// Two in a hundred are meant to surprise the planner.
#[test]
fn settling_interprets_under_three_percent_of_the_loans_of_hot_programs() {
    let percent = woken_percent_of_loans("hot-programs");
    assert!(percent < 3.0, "{percent}");
}

#[test]
fn four_threads_share_most_operations_and_give_the_same_feed_and_hash_as_one() {
    check_sharing("peak.toml", 4_000, false);
}

#[test]
fn makers_who_also_call_programs_stay_in_their_shards() {
    check_sharing("huge-makers.toml", 20, false);
}

#[test]
fn makers_with_tiers_limits_and_sub_accounts_stay_in_their_shards() {
    check_sharing("peak.toml", 4_000, true);
}

fn check_sharing(file: &str, makers: u32, own_terms: bool) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../scenarios");
    let [one, four] = ["--threads=1", "--threads=4"].map(|threads| {
        let mut scenario = Scenario::load(&folder.join(file)).unwrap();
        (scenario.makers, scenario.resting_orders) = (makers, 20_000);
        scenario.phases[0].calls_per_s = 1_500.0;
        scenario.own_terms = own_terms;
        let args = Args::parse_from(["alone", "peak", "--seconds=2", threads]);
        measure(scenario, &Args { sub_accounts: own_terms, ..args }).unwrap()
    });
    assert_eq!((one.0.feed(), one.1), (four.0.feed(), four.1));
    assert!(four.0.staged_percent() > 90.0, "{}", four.0.staged_percent());
    assert!(four.0.early_filings < 100, "{} of 600,000", four.0.early_filings);
    let TurnCounts { abreast, serial, .. } = four.0.turns;
    assert!(abreast > 9 * serial, "{abreast} turns were side by side, and {serial} serial");
}

/// Makers fail, and so runs keep meeting doubts.
#[test]
fn a_thin_crash_gives_the_same_feed_and_hash_on_four_threads_and_plans_little_in_vain() {
    let text =
        "makers = 400\nresting_orders = 20000\nmaker_headroom = 1.05\nmarkets = 20\nprograms = 0
        [[phase]]\nduration_s = 4\nops_per_s = 100000\ncalls_per_s = 0\nprice_move = [-0.15, -0.25]
        op_mix = [[\"place\", 40], [\"cancel\", 30], [\"take\", 30]]\nsell_share = 0.9";
    let [one, four] = ["--threads=1", "--threads=4"].map(|threads| {
        measure(Scenario::parse(text).unwrap(), &Args::parse_from(["alone", "thin", threads]))
            .unwrap()
    });
    assert_eq!((one.0.feed(), one.1), (four.0.feed(), four.1));
    let counts @ TurnCounts { abreast, serial, planned_in_vain } = four.0.turns;
    assert!(abreast > 10_000 && serial > 10_000, "{counts:?}");
    assert!(planned_in_vain < (abreast + serial) / 4, "{counts:?}");
}

fn small_run(args: &[&str]) -> (Costs, StateHash) {
    let text = "makers = 400\nresting_orders = 4000\nprograms = 2
        [[phase]]\nduration_s = 3\nops_per_s = 60000\ncalls_per_s = 200";
    let args = Args::parse_from(["alone", "small", "--threads=2"].iter().chain(args));
    measure(Scenario::parse(text).unwrap(), &args).unwrap()
}

#[test]
fn measuring_the_path_names_each_stage_and_changes_no_result() {
    let [(plain, plain_hash), (measured, hash)] = [&[][..], &["--path"]].map(small_run);
    assert_eq!((measured.feed(), hash, measured.paths.len()), (plain.feed(), plain_hash, 30));
    assert!(plain.paths.iter().all(path::Stages::is_empty));
    for stage in ["accept", "parked", "file", "encode", "match", "close", "settle"] {
        assert!(measured.paths[20].get(stage).is_some_and(|it| !it.is_zero()), "{stage}");
    }
}

#[test]
fn the_replay_of_the_seal_keeps_calls_waiting_only_on_a_slow_machine() {
    let [quick, slow] = ["--replay-seal=0.001", "--replay-seal=300"]
        .map(|slowdown| small_run(&[slowdown]).0.replay.unwrap());
    assert!(quick.boundaries.iter().all(|it| it.settled == it.due && it.end.name() == "done"));
    assert!(quick.call_waits.quantile_ms(1.0) < Some(2_100.0));
    assert!((100.0..115.0).contains(&quick.order_waits.quantile_ms(0.99).unwrap()));
    assert!(slow.boundaries.iter().any(|it| it.settled < it.due));
    for outcome in [quick, slow] {
        assert_eq!(outcome.call_waits.count() + outcome.calls_left, outcome.calls_offered);
    }
}
