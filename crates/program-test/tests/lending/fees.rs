//! Pledges in a vault whose manager is paid.

use crate::world::*;
use kestrel_examples::lender::{Collateral, Command};
use kestrel_examples::vault::{self, Fees, Terms};
use kestrel_program_test::*;

#[test]
fn a_pledge_counts_net_of_fees_that_nobody_has_collected() {
    let mut world = World::new();
    let fees = Fees { management_ppm: 100_000, performance_ppm: 500_000 };
    let terms = Terms { fees, ..vault::loose_terms(world.maker) };
    world.vault = world.venue.deploy(world.maker, vault::WASM, &terms);
    world.open_pool(Some(Collateral::of(world.vault.0)), &[]);
    world.pledge(world.alice, 100_000);
    world.venue.admin(Admin::Deposit { account: world.vault, amount: Atoms(100_000) });
    world.venue.pass_time(YEAR);

    // Of 200,000, the year takes 20,000, and half the gain that is left takes 40,000.
    let too_much = world.abort_message(world.alice, Command::Borrow { amount: 70_010 });
    assert_eq!(too_much, "not enough collateral or credit");
    world.run(world.alice, Command::Borrow { amount: 69_990 });
}
