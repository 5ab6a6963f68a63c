//! Gas on credit.

use crate::{owners::with_probe, restores::reloaded, venue::*};
use kestrel_examples::probe::*;
use kestrel_types::*;

/// Bob has put all his money into a program.
fn all_in() -> (Venue, AccountId) {
    let (mut venue, program) = with_probe();
    assert!(venue.script(program, &[take(BOB, Atoms(FUNDS.0 / 2))]).outcome.is_ok());
    let rest = venue.account(BOB).collateral;
    venue.accepts(BOB, Op::Withdraw(rest.into()));
    (venue, program)
}

fn asking(program: AccountId, steps: &[Step]) -> Op {
    Op::Call(call(program, steps, Grant::default()).into())
}

#[test]
fn an_account_without_margin_leaves_a_program_and_then_pays_for_all_its_tries() {
    let (mut venue, program) = all_in();
    venue.accepts(BOB, asking(program, &[abort("locked up")]));
    venue.refuses(BOB, asking(program, &[]), Reject::MarginShort);
    let mut venue = reloaded(venue);
    let first = venue.settle().remove(0).fee;
    assert_eq!(venue.account(BOB).collateral, Atoms::ZERO);

    let (mut venue, paid) = (reloaded(venue), Atoms(1_000_000));
    venue.accepts(BOB, asking(program, &[pay(BOB, paid)]));
    let second = venue.settle().remove(0).fee;
    assert_eq!(venue.account(BOB).collateral, paid - first - second);
}

#[test]
fn no_credit_is_given_to_spend_or_for_a_new_program_or_without_end() {
    let (mut venue, program) = all_in();
    let spending = call(program, &[], Grant { spend: Atoms(1), trade: false });
    let other = venue.deploy(deploy(&[]));
    for op in [Op::Call(spending.into()), asking(other, &[]), Op::Call(deploy(&[]).into())] {
        venue.refuses(BOB, op, Reject::MarginShort);
    }
    let gas = Gas(250_000_000);
    for _ in 0..2 {
        venue.queue(BOB, Call { gas_limit: gas, ..call(program, &[], Grant::default()) });
        let Some(&Event::Queued { call, .. }) = venue.events().next_back() else { panic!() };
        let boundary = venue.reach_boundary();
        venue.apply(Entry::Overran { boundary, overrun: Overrun { call, gas } });
        assert!(venue.settle()[0].fee >= Atoms(2_500_000));
    }
    venue.refuses(BOB, asking(program, &[]), Reject::MarginShort);
}
