//! What a replica that was no founder carries over, or lists.

use crate::custody::findings_since;
use crate::operators::under;
use crate::restores::{OPERATOR, restored};
use crate::venue::*;
use kestrel_types::*;

/// What a folder's state alone tells, after these steps.
fn told_by_state(steps: impl FnOnce(&mut Venue)) -> Amends {
    let (mut venue, mut told) = (Venue::new(2), Amends::default());
    steps(&mut venue);
    venue.machine.roster().note_lost_rights((HistoryId::ORIGINAL, BlockId::FIRST), &mut told);
    told
}

#[test]
fn a_late_folders_state_tells_of_revoked_keys_and_restricted_accounts() {
    let told = told_by_state(|it| {
        it.accepts(ALICE, Op::AddKey(KeyGrant { key: key(7), role: Role::Trader }.into()));
        it.accepts(ALICE, Op::RevokeKey(KeyId(1)));
        it.accepts(
            OPERATOR,
            admin(Admin::SetAccountStatus { account: BOB, status: AccountStatus::Frozen }),
        );
    });
    assert_eq!(told.barred, [(ALICE, key(7))].into());
    let is_free = |it| told.last_of(Right::Unrestricted(it, AccountStatus::Frozen));
    assert_eq!([ALICE, BOB].map(is_free), [None, Some(false)]);
}

#[test]
#[should_panic(expected = "the viewer stays removed")]
fn known_a_late_folders_state_tells_of_no_removed_viewer() {
    let told = told_by_state(|it| {
        [true, false]
            .into_iter()
            .for_each(|sees| it.accepts(ALICE, Op::SetViewer { viewer: BOB, sees }))
    });
    let sees = told.last_of(Right::View { account: ALICE, viewer: BOB });
    assert_eq!(sees, Some(false), "the viewer stays removed");
}

#[test]
fn a_latecomer_lists_a_transfer_out_of_a_lost_sub_account() {
    let known = findings_since(Venue::new(1), |it| {
        it.accepts(ALICE, Op::OpenSubAccount("desk".into()));
        it.accepts(OPERATOR, admin(Admin::Deposit { account: BOB, amount: Atoms(7) }));
        it.accepts(
            ALICE,
            under("up", Funds::SubAccountTransfer { sub_account: BOB, amount: Atoms(-7) }),
        );
    });
    let mut late = kestrel_machine::LateMoney { movements: known.movements, ..<_>::default() };
    let left = late.take_out_of_reach(&restored(Venue::new(1), Restore::default()).machine);
    assert!(left.concat().contains("reference up"), "{left:?}");
}

#[test]
#[should_panic(expected = "it was discarded")]
fn known_a_later_timeline_hides_that_a_movement_was_discarded() {
    let [first, second] = [HistoryId::ORIGINAL, HistoryId(1)].map(|it| (it, BlockId::FIRST));
    let paid = PaidOut { account: ALICE, reference: "out".parse().unwrap(), amount: Atoms(1) };
    let mut sum = Findings { unsure_paid: [(first, paid)].into(), ..Findings::default() };
    for known_to in [first, second] {
        sum.amends.merge(Amends { known_to, ..Amends::default() });
    }
    assert_eq!(sum.settled().paid().count(), 0, "it was discarded");
}

#[test]
fn a_deposit_from_before_two_restores_is_listed_until_it_is_sent_again() {
    let (account, amount, first) = (ALICE, Atoms(5), (HistoryId::ORIGINAL, BlockId::FIRST));
    let amends = Amends { known_to: (HistoryId(1 << 36), BlockId::FIRST), ..Amends::default() };
    let mut venue = restored(Venue::new(1), Restore { amends, ..Restore::default() });
    let deposits = [(first, account, amount, "wire".parse().ok())].into();
    let mut late = kestrel_machine::LateMoney { deposits, ..<_>::default() };
    assert_eq!(late.unsent_deposits(&venue.machine).len(), 1);
    venue.accepts(OPERATOR, under("wire", Funds::Deposit { account, amount }));
    assert_eq!(late.unsent_deposits(&venue.machine).len(), 0);
}
