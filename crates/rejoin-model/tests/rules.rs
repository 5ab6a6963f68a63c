//! Each small cluster is safe under all the rules, and unsafe without the one that it is made for.

use clap::Parser;
use kestrel_rejoin_model::{Bounds, Rule};

fn bounds(flags: &str) -> Bounds {
    Bounds::parse_from(["model", "--forgetful", "1"].into_iter().chain(flags.split(' ')))
}

fn assert_safe(flags: &str) {
    let verdict = bounds(flags).check();
    assert_eq!(verdict.violation, None);
    assert!(verdict.recovers, "nothing happens in {flags}");
}

fn assert_needs(rule: Rule, flags: &str) {
    assert_safe(flags);
    let verdict = Bounds { without: Some(rule), ..bounds(flags) }.check();
    assert!(verdict.violation.is_some(), "{flags} is safe without {rule:?}");
}

#[test]
fn a_roll_of_committed_members_alone_misses_a_just_promoted_voter() {
    let flags = "--voters 2 --observers 1 --terms 2 --entries 2 --promotions 1 --wipes 1";
    assert_needs(Rule::PendingInRoll, flags);
}

#[test]
fn a_promotion_needs_the_old_majority() {
    let flags = "--voters 2 --observers 1 --terms 2 --entries 1 --promotions 1 --wipes 1";
    assert_needs(Rule::OldMajority, flags);
}

#[test]
fn a_removal_needs_the_new_majority() {
    assert_needs(Rule::NewMajority, "--voters 3 --terms 2 --entries 1 --removals 1 --wipes 1");
}

#[test]
fn a_barrier_must_be_committed() {
    assert_needs(Rule::BarrierCommits, "--voters 3 --terms 2 --entries 1 --wipes 1");
}

#[test]
fn a_folder_that_was_left_behind_must_be_refused() {
    assert_needs(Rule::RefuseEarlier, "--voters 3 --terms 2 --entries 1 --moves");
}

#[test]
fn a_leader_outside_the_roll_must_discount_an_earlier_incarnation() {
    let flags = "--voters 2 --observers 1 --terms 3 --entries 2 --promotions 1 --wipes 1";
    assert_needs(Rule::DiscountEarlier, flags);
}

#[test]
fn an_old_disk_that_looks_whole_loses_nothing() {
    assert_safe("--voters 3 --terms 3 --entries 1 --rollbacks 1");
}
