//! A restore drops nothing in silence.

use crate::custody::*;
use crate::operators::under;
use crate::restores::{HISTORY, OPERATOR};
use crate::upgrades::sandbox;
use crate::venue::*;
use kestrel_examples::probe;
use kestrel_types::*;

#[test]
fn a_restore_lists_the_later_rights_keys_and_code_that_it_undoes() {
    let status = |status| admin(Admin::SetAccountStatus { account: BOB, status });
    let ceiling = |open_orders_max| {
        let ceilings = SomeAccountLimits { open_orders_max, ops_per_block_max: None };
        admin(Admin::SetAccountCeilings { account: BOB, ceilings })
    };
    let backup = || {
        let mut venue = sandbox().0;
        venue.send(OPERATOR, [two_steps(), status(AccountStatus::Frozen), ceiling(Some(5))]);
        venue
    };
    let (program, upgrade) = (sandbox().1, probe::upgrade(1, &[]));
    let steps = |it: &mut Venue| {
        let one_step = admin(Admin::SetTwoStepWithdrawals { on: false });
        it.send(OPERATOR, [one_step, status(AccountStatus::Active), ceiling(None)]);
        it.send(ALICE, [Op::AddKey(KeyGrant { key: key(7), role: Role::Trader }.into())]);
        it.send(
            ALICE,
            [(BOB, true), (CAROL, true), (BOB, false)]
                .map(|(viewer, sees)| Op::SetViewer { viewer, sees }),
        );
        it.announce(program, upgrade.clone());
        it.seconds(8);
    };
    let mut later = backup();
    steps(&mut later);
    let code = kestrel_vm::Code::hash_of(&upgrade.code);
    for known in [findings_since(backup(), steps), findings_in_folder(&backup(), &later)] {
        let ending = backup().machine.end_restore(None, &known, HISTORY);
        let expected = [
            "account 1 got key 1",
            "account 1 got the viewer 3",
            "account 2 got a milder status",
            &format!("program {program} was upgraded to {code}"),
            "withdrawing was set to one step",
        ];
        assert_eq!(Vec::from_iter(ending.undone), expected);
        assert_eq!(
            Vec::from_iter(ending.settings.into_iter().map(|it| Op::from(it.later))),
            [ceiling(None)]
        );
    }
}

#[test]
fn a_restore_lists_a_last_withdrawal_whose_answer_waits_behind_a_held_order() {
    let mut venue = Venue::under(Rules(6), 2);
    venue.send(OPERATOR, [admin(Admin::HoldTakers { market: MarketId(0), holds: true })]);
    venue.send(BOB, [limit(1, Side::Sell, MARK, 100)]);
    venue.close();
    for op in [immediate(Side::Buy, MARK, 100), under("out", Funds::Withdraw(Atoms(9)))] {
        let request = venue.request(ALICE, KeyId(0), [op]);
        venue.run(&request);
    }
    let pays = |it: &Event| matches!(it, Event::Custody(it) if it.amount == Atoms(-9));
    assert!(!venue.events().any(pays));
    let ending = venue.machine.end_restore(None, &Findings::default(), HISTORY);
    assert!(ending.repeated.iter().any(pays));
}

#[test]
fn a_restore_ends_a_block_whose_close_has_keys_to_deliver() {
    let mut venue = Venue::under(Rules(6), 2);
    venue.send(OPERATOR, [admin(Admin::HoldTakers { market: MarketId(0), holds: true })]);
    venue.send(BOB, [limit(1, Side::Sell, MARK, 100)]);
    venue.close();
    let open = Op::OpenSubAccount("desk".into());
    for op in [open, immediate(Side::Buy, MARK, 100), under("out", Funds::Withdraw(Atoms(9)))] {
        let request = venue.request(ALICE, KeyId(0), [op]);
        venue.run(&request);
    }
    let ending = venue.machine.end_restore(None, &Findings::default(), HISTORY);
    assert!(matches!(&ending.repeated[..], [Event::Custody(it)] if it.amount == Atoms(-9)));
}

#[test]
fn withdrawn_fees_that_the_backup_lacks_are_listed_and_fall_on_the_insurance_fund() {
    let (mut known, amount) = (Findings::default(), Atoms(200));
    known.note_paid(PaidOut { account: OPERATOR, reference: "fees".parse().unwrap(), amount });
    let ending = Venue::new(1).machine.end_restore(None, &known, HISTORY);
    assert_eq!(ending.retaken[0].taken, Atoms::ZERO);

    let mut venue = restored_knowing(|| Venue::new(1), &known);
    crate::restores::release(&mut venue);
    venue.refuses(ALICE, Op::Withdraw(FUNDS.into()), Reject::VenueInDebt);
    venue.accepts(OPERATOR, admin(Admin::FundInsurance(amount)));
    venue.accepts(ALICE, Op::Withdraw(FUNDS.into()));
    venue.machine.check_conservation().unwrap();
}

#[test]
fn a_latecomer_lists_what_the_fees_lack_of_its_withdrawals_until_they_are_booked() {
    let fees = |name: &str| {
        let (reference, amount) = (name.parse().unwrap(), Atoms(100_000_000));
        ((HistoryId::ORIGINAL, BlockId::FIRST), PaidOut { account: OPERATOR, reference, amount })
    };
    let paid = ["may", "june", "june"].map(fees).into();
    let mut late = kestrel_machine::LateMoney { paid, ..<_>::default() };
    let mut venue = crate::restores::restored(Venue::new(1), Restore::default());
    let left = late.take_out_of_reach(&venue.machine).concat();
    assert!(left.contains("may, june") && left.contains("LACK 200"), "{left}");
    venue.apply(Entry::Retake(late.next_entry(&venue.machine).unwrap()));
    assert_eq!(late.take_out_of_reach(&venue.machine), [""; 0]);
}

#[test]
fn a_latecomer_lists_a_withdrawal_that_may_never_have_been_committed() {
    let at = (HistoryId::ORIGINAL, BlockId::FIRST);
    let paid = PaidOut { account: ALICE, reference: "out".parse().unwrap(), amount: Atoms(1) };
    let unsure = [(at, ALICE, paid.reference.clone())].into();
    let mut late = kestrel_machine::LateMoney { paid: vec![(at, paid)], unsure, ..<_>::default() };
    let venue = crate::restores::restored(Venue::new(1), Restore::default());
    assert!(late.take_out_of_reach(&venue.machine).concat().contains("reference out"));
    assert!(late.next_entry(&venue.machine).is_some());
}
