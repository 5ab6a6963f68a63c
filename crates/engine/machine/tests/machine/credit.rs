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

/// Has Bob leave 5 of gas unpaid. Gives the sum.
fn use_up_credit(venue: &mut Venue, program: AccountId) -> Atoms {
    let gas = Gas(250_000_000);
    let fees = [(); 2].map(|()| {
        venue.queue(BOB, Call { gas_limit: gas, ..call(program, &[], Grant::default()) });
        let Some(&Event::Queued { call, .. }) = venue.events().next_back() else { panic!() };
        let boundary = venue.reach_boundary();
        venue.apply(Entry::Overran { boundary, overrun: Overrun { call, gas } });
        venue.settle()[0].fee
    });
    assert!(fees.iter().all(|fee| *fee >= Atoms(2_500_000)));
    fees.into_iter().sum()
}

#[test]
fn no_credit_is_given_to_spend_or_for_a_new_program_or_without_end() {
    let (mut venue, program) = all_in();
    let spending = call(program, &[], Grant { spend: Atoms(1), trade: false });
    let other = venue.deploy(deploy(&[]));
    for op in [Op::Call(spending.into()), asking(other, &[]), Op::Call(deploy(&[]).into())] {
        venue.refuses(BOB, op, Reject::MarginShort);
    }
    use_up_credit(&mut venue, program);
    venue.refuses(BOB, asking(program, &[]), Reject::MarginShort);
}

#[test]
fn a_call_with_an_escrow_pays_the_unpaid_fees_and_so_renews_the_credit() {
    let (mut venue, program) = all_in();
    let unpaid = use_up_credit(&mut venue, program);
    venue.accepts(AccountId::VENUE, admin(Admin::Deposit { account: BOB, amount: FUNDS }));
    let fee = venue.script(program, &[]).fee;
    let rest = venue.account(BOB).collateral;
    venue.accepts(BOB, Op::Withdraw(rest.into()));
    venue.accepts(BOB, asking(program, &[]));
    assert_eq!(rest, FUNDS - unpaid - fee);
}
