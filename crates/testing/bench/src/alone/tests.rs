//! Guards the planner and the stages by counting their work in the scenarios' own traffic.

use super::{costs::Loans, *};
use clap::Parser;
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
}
