//! Which programs are listed as an account's holdings.

use crate::world::*;
use kestrel_examples::probe::{self, abi::fund};
use kestrel_program_test::*;

/// Deploys a program whose rows say that Alice has a share in it.
fn impostor(world: &mut World) -> AccountId {
    let program = world.venue.deploy(world.bob, probe::WASM, &0_u32);
    let balance = [&[fund::BALANCES_TAG][..], &world.alice.0.to_le_bytes()].concat();
    let rows =
        [probe::set(&[fund::CHARTER_TAG], &[1]), probe::set(&balance, &1_i128.to_le_bytes())];
    assert!(
        world.venue.run(world.bob, probe::call(program, &rows, Grant::default())).outcome.is_ok()
    );
    program
}

#[test]
fn a_program_is_a_holding_only_once_the_account_has_called_it() {
    let mut world = World::new();
    let (alice, program) = (world.alice, impostor(&mut world));
    let held = (world.vault, world.deposit(alice, 1_000));
    let call = probe::call(program, &[], Grant::default());
    world.venue.query(&Query::DryRun { sender: alice, call: call.clone() });
    assert_eq!(world.venue.holdings(alice), [held]);
    world.venue.run(alice, call);
    assert_eq!(world.venue.holdings(alice), [held, (program, 1)]);
}

#[test]
fn an_account_that_has_called_too_many_programs_still_finds_its_shares() {
    let mut world = World::new();
    let original = world.venue.deploy(world.bob, probe::WASM, &0_u32);
    for _ in 0..256 {
        let copy = Call { target: Target::DeployCopy(original), ..probe::deploy(&[]) };
        let program = world.venue.run(world.bob, copy).program.unwrap();
        world.venue.run(world.alice, probe::call(program, &[], Grant::default()));
    }
    let shares = world.deposit(world.alice, 1_000);
    let query = Query::Holdings { account: world.alice, from: AccountId::VENUE };
    let Reply::Holdings(page) = world.venue.query(&query) else { unreachable!() };
    assert_eq!(page.shares, [funds::Held { fund: world.vault, shares, is_chosen: false }]);
}
