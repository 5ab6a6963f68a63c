//! The queue's bounds, escrow and fees.

use crate::venue::*;
use kestrel_examples::probe;
use kestrel_types::*;

fn with_gas(program: AccountId, gas: u64, late: u64) -> Call {
    let call = probe::call(program, &[probe::take(program, Atoms(1))], Grant::default());
    Call { gas_limit: Gas(gas), late_gas_limit: Gas(late), ..call }
}

fn offer(venue: &mut Venue, sender: AccountId, call: Call) -> Result<Atoms, Reject> {
    match &venue.send(sender, [Op::Call(call.into())])[..] {
        [Event::Queued { .. }, Event::Transfer { amount, reason: TransferReason::Gas }] => {
            Ok(-**amount)
        }
        [Event::Rejected { reason, .. }] => Err(*reason),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_bad_call_is_rejected_with_its_cause() {
    let mut venue = Venue::new(2);
    let program = venue.deploy(probe::deploy(&[]));
    let good = with_gas(program, 1_000_000, 100_000);
    for (call, reason) in [
        (with_gas(program, 0, 0), Reject::GasOutOfRange),
        (with_gas(program, u64::MAX, 0), Reject::GasOutOfRange),
        (with_gas(program, 100, 101), Reject::GasOutOfRange),
        (with_gas(program, 250_000_000, 10_000_001), Reject::GasOutOfRange),
        (Call { input: vec![0; 65_537].into(), ..good.clone() }, Reject::TooLarge),
        (
            Call { target: Target::Deploy(vec![0; 300_000].into()), ..good.clone() },
            Reject::TooLarge,
        ),
        (
            Call { grant: Grant { spend: Atoms(-1), trade: false }, ..good.clone() },
            Reject::AmountOutOfRange,
        ),
        (with_gas(BOB, 100, 0), Reject::UnknownProgram),
        (Call { target: Target::DeployCopy(BOB), ..good.clone() }, Reject::UnknownProgram),
    ] {
        assert_eq!(offer(&mut venue, BOB, call), Err(reason));
    }
    venue.send(BOB, [Op::Withdraw((FUNDS - Atoms(18_999)).into())]);
    assert_eq!(offer(&mut venue, BOB, good), Err(Reject::MarginShort));
    assert_eq!(venue.machine.queued_calls(), 0);
}

#[test]
fn the_sender_pays_for_the_gas_used_and_gets_the_rest_back() {
    let mut venue = Venue::new(2);
    let program = venue.deploy(probe::deploy(&[]));
    assert_eq!(offer(&mut venue, BOB, with_gas(program, 1_000_000, 100_000)), Ok(Atoms(19_000)));
    assert_eq!(venue.account(BOB).collateral, FUNDS - Atoms(19_000));
    let Receipt { gas, late_gas, fee, .. } = venue.settle()[0];
    assert!(Gas::ZERO < late_gas && late_gas < gas);
    assert_eq!(fee, Atoms((gas.0 + 9 * late_gas.0).div_ceil(100).into()));
    assert_eq!(venue.account(BOB).collateral, FUNDS - fee);
}

#[test]
fn one_sender_cannot_fill_the_queue_and_a_long_queue_costs_more() {
    let mut venue = Venue::new(30);
    let program = venue.deploy(probe::deploy(&[]));
    let heavy = with_gas(program, 250_000_000, 0);
    let mut fill = |sender| -> Vec<Atoms> {
        std::iter::from_fn(|| offer(&mut venue, AccountId(sender), heavy.clone()).ok()).collect()
    };
    let escrows: Vec<_> = (1..=30).map(&mut fill).collect();
    assert_eq!(escrows[0], [Atoms(2_500_000); 39]);
    assert_eq!(escrows[1].last(), Some(&Atoms(5_000_000)));
    assert_eq!(escrows.concat().len(), 999);
    assert_eq!(offer(&mut venue, AccountId(30), heavy.clone()), Err(Reject::QueueFull));
    assert_eq!(venue.settle().len(), 999);
    assert_eq!(offer(&mut venue, ALICE, heavy), Ok(Atoms(2_500_000)));
}
