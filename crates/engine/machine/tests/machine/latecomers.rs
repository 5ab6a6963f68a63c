//! What a replica that was no founder carries over, or lists.

use crate::custody::*;
use crate::operators::under;
use crate::restores::{HISTORY, OPERATOR, release, reloaded, restored};
use crate::venue::*;
use kestrel_machine::{LateChanges, LateMoney};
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

fn view(viewer: AccountId, sees: bool) -> Op {
    Op::SetViewer { viewer, sees }
}

/// Lets a venue take what an old folder's state alone tells, and gives what is left to the operator.
fn weigh(venue: &mut Venue, folder: &Venue) -> String {
    let state = codec::decode(&codec::encode(&folder.machine.roster())).unwrap();
    let states = vec![((HistoryId::ORIGINAL, folder.machine.head().id), state)];
    let mut late = LateChanges { states, ..<_>::default() };
    let (amends, left) = late.weigh(&venue.machine);
    [left, finish_late(venue, &late, amends)].concat().join("\n")
}

#[test]
fn a_late_folders_state_takes_lost_rights_away_but_none_that_was_given_since() {
    for rules in [Rules(5), Rules::NEWEST] {
        let backup = || {
            let mut venue = Venue::under(rules, 3);
            venue.send(ALICE, [view(BOB, true)]);
            venue
        };
        let (mut folder, mut venue) = (backup(), restored(backup(), Restore::default()));
        folder.accepts(ALICE, view(BOB, false));
        folder.accepts(BOB, view(ALICE, true));
        folder.accepts(OPERATOR, admin(Admin::SetUpgradeDelay(Millis(7_000))));
        folder.close();
        venue.accepts(ALICE, view(CAROL, true));

        let left = weigh(&mut venue, &folder);
        assert!(left.contains("account 2 got the viewer 1") && left.contains("7000"), "{left}");
        let removed = venue.events().filter_map(|it| match it {
            Event::Memo(it) if let Memo::Viewer { viewer, sees: false, .. } = **it => Some(viewer),
            _ => None,
        });
        // Rules 5 cannot tell the two viewers apart, so they list both.
        let expected = if rules == Rules(5) { (vec![], 4) } else { (vec![BOB], 2) };
        assert_eq!((removed.collect(), left.lines().count()), expected, "{left}");
    }
}

/// Lets a venue take all that a late replica's records tell, and gives what is left to the operator.
pub fn tell_late(venue: &mut Venue, told: &Findings) -> String {
    let mut late = LateChanges { told: told.clone(), is_latecomers: true, ..<_>::default() };
    let (amends, left) = late.weigh(&venue.machine);
    [left, finish_late(venue, &late, amends)].concat().join("\n")
}

fn finish_late(venue: &mut Venue, late: &LateChanges, first: Amends) -> Vec<String> {
    let take = |venue: &mut Venue, amends: Amends| {
        venue.apply(Entry::Addendum(amends.clone().into()));
        venue.close();
        assert_eq!(venue.machine.is_news(&amends), Some(false));
    };
    take(venue, first);
    take(venue, late.closings(&venue.machine));
    late.left(&venue.machine)
}

#[test]
fn a_late_replica_keeps_a_stricter_setting_or_lists_it_whatever_was_set_while_it_caught_up() {
    let terms = |venue: &mut Venue, change: fn(&mut MarketTerms)| {
        let Reply::Markets(markets) = venue.ask(Query::Markets) else { unreachable!() };
        let mut terms = markets[0].spec.terms;
        change(&mut terms);
        (terms, admin(Admin::SetTerms { market: markets[0].id, terms }))
    };
    let backup = || {
        let mut venue = Venue::new(1);
        let op = terms(&mut venue, |it| it.leverage_max = 8).1;
        assert_eq!(venue.send(OPERATOR, [op]).first(), Some(&Event::Done));
        venue
    };
    let told = findings_since(backup(), |venue| {
        let op = terms(venue, |it| it.leverage_max = 5).1;
        venue.accepts(OPERATOR, op);
    });
    let changes: [(fn(&mut MarketTerms), _); 3] = [
        (|_| {}, (5, false)),
        (|it| it.taker_fee.0 += 1, (5, true)),
        (|it| it.leverage_max = 9, (9, true)),
    ];
    for (change, expected) in changes {
        let mut venue = restored(backup(), Restore::default());
        let mut late = LateChanges { told: told.clone(), is_latecomers: true, ..<_>::default() };
        let amends = late.weigh(&venue.machine).0;
        let op = terms(&mut venue, change).1;
        venue.accepts(OPERATOR, op);
        let left = finish_late(&mut venue, &late, amends);
        assert_eq!(
            (terms(&mut venue, |_| {}).0.leverage_max, !left.is_empty()),
            expected,
            "{left:?}"
        );
    }
}

#[test]
fn a_late_payment_to_another_destination_counts_beside_its_namesake() {
    let backup = || {
        let mut venue = Venue::new(1);
        venue.send(OPERATOR, [two_steps()]);
        venue
    };
    let known = findings_since(backup(), |it| {
        it.accepts(ALICE, request("w", 300));
        it.accepts(OPERATOR, confirm("1", "w", 300));
    });
    let mut venue = restored(backup(), Restore::default());
    release(&mut venue);
    let (amount, destination) = (Atoms(300), "GARAGE".parse().unwrap());
    venue.accepts(ALICE, under("w", Funds::RequestWithdrawal { amount, destination }));
    let at = known.movements.last().unwrap().0.0;
    let paid = vec![(at, PaidOut { account: ALICE, reference: "w".parse().unwrap(), amount })];
    let mut late = LateMoney { paid, movements: known.movements, ..<_>::default() };
    let entry = late.next_entry(&venue.machine).unwrap();
    venue.apply(Entry::Retake(entry));
    assert_eq!(late.next_entry(&venue.machine), None);
    assert_eq!((venue.gain(ALICE), late.refused(&venue.machine)), (-600, vec![]));
    venue.accepts(OPERATOR, void("2", "w", 300));
}

#[test]
fn a_latecomer_lists_a_movement_that_the_state_refuses() {
    let backup = || {
        let mut venue = Venue::new(1);
        venue.send(OPERATOR, [two_steps()]);
        venue.send(ALICE, [request("w", 300)]);
        venue
    };
    let known = findings_since(backup(), |it| it.accepts(OPERATOR, void("late", "w", 300)));
    let mut venue = restored(backup(), Restore::default());
    release(&mut venue);
    venue.accepts(OPERATOR, confirm("1", "w", 300));
    let mut late = LateMoney { movements: known.movements, ..<_>::default() };
    assert_eq!(late.next_entry(&venue.machine), None);
    assert!(late.refused(&venue.machine).concat().contains("reference late"));
}

#[test]
#[should_panic(expected = "it is taken once")]
fn known_a_withdrawal_that_0_5_missed_is_taken_although_it_was_settled_by_hand() {
    let (amount, name) = (Atoms(100), |it: &str| it.parse::<Reference>().unwrap());
    let mut venue = Venue::under(Rules(5), 1);
    venue.send(OPERATOR, [under("wire", Funds::Deposit { account: ALICE, amount })]);
    let mut venue = restored(venue, Restore::default());
    release(&mut venue);
    venue.accepts(ALICE, under("out", Funds::Withdraw(Atoms(50))));
    venue.accepts(OPERATOR, under("by-hand", Funds::ReverseDeposit(name("wire"))));
    let paid = PaidOut { account: ALICE, reference: name("out"), amount };
    let at = (HistoryId::ORIGINAL, BlockId::FIRST);
    let mut late = LateMoney { paid: vec![(at, paid)], ..<_>::default() };
    assert_eq!(late.next_entry(&venue.machine), None, "it is taken once");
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
    let mut late = LateMoney { movements: known.movements, ..<_>::default() };
    let left = late.take_out_of_reach(&restored(Venue::new(1), Restore::default()).machine);
    assert!(left.concat().contains("reference up"), "{left:?}");
}

#[test]
fn a_second_restore_books_nothing_that_the_first_timeline_discarded() {
    let [(discarded, paid), unknown] = [5, 9].map(|number| {
        let block = BlockId { number: BlockNumber(number), lane: Lane::Fast };
        let (reference, amount) = (number.to_string().parse().unwrap(), Atoms(number.into()));
        ((HistoryId::ORIGINAL, block), PaidOut { account: ALICE, reference, amount })
    });
    let unsure_paid = [(discarded, paid.clone()), unknown].into();
    let mut sum = Findings { unsure_paid, ..Findings::default() };
    for history in [HistoryId::ORIGINAL, HistoryId(1)] {
        let read = [PastBlocks { history, first: BlockId::FIRST, last: discarded.1 }].into();
        sum.merge(Findings {
            amends: Amends::mark((history, discarded.1)),
            read,
            ..<_>::default()
        });
    }
    let (sum, mut venue) = (sum.settled(), Venue::new(1));
    let entries = Venue::new(1).machine.end_restore(None, &sum, HISTORY).entries;
    assert_eq!(entries.len() as u64, kestrel_machine::Ending::length(Rules::NEWEST, &sum));
    for entry in [Entry::Branch(HISTORY)].into_iter().chain(entries) {
        venue.apply(entry);
    }
    let mut venue = reloaded(venue);
    assert_eq!(venue.gain(ALICE), -9);

    let unsure = [(discarded, ALICE, paid.reference.clone())].into();
    let mut late = LateMoney { paid: vec![(discarded, paid)], unsure, ..<_>::default() };
    late.take_out_of_reach(&venue.machine);
    assert_eq!(late.next_entry(&venue.machine), None);
}

#[test]
fn a_deposit_from_before_two_restores_is_listed_until_it_is_sent_again() {
    let (account, amount, first) = (ALICE, Atoms(5), (HistoryId::ORIGINAL, BlockId::FIRST));
    let amends = Amends { known_to: (HistoryId(1 << 36), BlockId::FIRST), ..Amends::default() };
    let mut venue = restored(Venue::new(1), Restore { amends, ..Restore::default() });
    let deposits = [(first, account, amount, "wire".parse().ok())].into();
    let mut late = LateMoney { deposits, ..<_>::default() };
    assert_eq!(late.unsent_deposits(&venue.machine).len(), 1);
    venue.accepts(OPERATOR, under("wire", Funds::Deposit { account, amount }));
    assert_eq!(late.unsent_deposits(&venue.machine).len(), 0);
}
