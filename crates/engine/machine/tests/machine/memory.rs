//! Programs' memory needs a deposit, which comes back: `docs/programs/reference.md`.

use crate::venue::*;
use kestrel_examples::probe;
use kestrel_types::*;

/// Bob has Alice's program store 1.6 MB under keys of this batch, or delete that. Says if it did.
fn fill(venue: &mut Venue, program: AccountId, batch: u8, stores: bool) -> bool {
    let value = [7; 16_000];
    for first in (0..100).step_by(4) {
        let write = |at| match stores {
            true => probe::set(&[batch, at], &value),
            false => probe::delete(&[batch, at]),
        };
        venue.queue_script(BOB, program, &Vec::from_iter((first..first + 4).map(write)));
    }
    let reverts: Vec<_> = venue.settle().into_iter().filter_map(|it| it.outcome.err()).collect();
    assert!(reverts.iter().all(|it| *it == Revert::Refused(Reject::MemoryFull)), "{reverts:?}");
    reverts.is_empty()
}

fn reserve(venue: &mut Venue, bytes: u64) -> Option<Reject> {
    rejection(&venue.send(CAROL, [Op::ReserveMemory { deployer: ALICE, bytes }]))
}

#[test]
fn storage_past_the_free_share_needs_a_deposit_which_comes_back_once_it_is_freed() {
    let stored = |rules| {
        let mut venue = Venue::under(rules, 3);
        let program = venue.deploy(probe::deploy(&[]));
        let batches = (0..12).take_while(|&batch| fill(&mut venue, program, batch, true)).count();
        (batches, venue, program)
    };
    assert_eq!(stored(Rules(3)).0, 12);
    let (batches, mut venue, program) = stored(Rules::NEWEST);
    assert_eq!(batches, 10);
    assert!(fill(&mut venue, program, 3, true), "rewriting takes no more");

    assert_eq!(reserve(&mut venue, 2 << 20), None);
    assert_eq!(venue.account(CAROL).collateral, FUNDS - Atoms(10 * (2 << 20)));
    assert!(fill(&mut venue, program, 10, true));
    assert_eq!(reserve(&mut venue, 0), Some(Reject::MemoryFull));
    assert!(fill(&mut venue, program, 0, false));
    assert_eq!(reserve(&mut venue, 0), None);
    assert_eq!(venue.account(CAROL).collateral, FUNDS);
    venue.seal_all();
}

#[test]
fn copies_of_a_program_count_too() {
    let mut venue = Venue::new(1);
    let original = venue.deploy(probe::deploy(&[]));
    let copy = Op::Call(Call { target: Target::DeployCopy(original), ..probe::deploy(&[]) }.into());
    let mut copies = 0;
    for _ in 0..220 {
        venue.send(ALICE, vec![copy.clone(); 100]);
        copies += venue.settle().iter().filter(|it| it.outcome.is_ok()).count();
    }
    assert!((21_000..21_846).contains(&copies), "{copies}");
}

#[test]
fn a_deployer_whose_memory_is_full_keeps_no_other_sender_from_storing_a_little() {
    let mut venue = Venue::new(3);
    let program = venue.deploy(probe::deploy(&[]));
    (0..11).for_each(|batch| _ = fill(&mut venue, program, batch, true));
    let mut store = |sender, key: u8, bytes| {
        venue.queue_script(sender, program, &[probe::set(&[key], &vec![7; bytes])]);
        venue.settle().remove(0).outcome.is_ok()
    };
    let full = (0..20).find(|&key| !store(ALICE, key, 1_000)).unwrap();
    assert!(store(BOB, full, 1_000) && !store(BOB, 99, 9_000));
    let Reply::Memory(bobs) = venue.ask(Query::Memory(BOB)) else { panic!() };
    assert_eq!(bobs.used, 1_097);
}
