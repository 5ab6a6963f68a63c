//! What a restore carries over is told once, binds a whole customer, and locks nobody out.

use crate::custody::*;
use crate::operators::under;
use crate::owners::with_probe;
use crate::restores::{OPERATOR, release, reloaded, restored, send_with, withdrawals};
use crate::venue::*;
use kestrel_examples::probe;
use kestrel_types::*;

fn wire(amount: Atoms) -> Op {
    under("wire", Funds::Deposit { account: ALICE, amount })
}

fn reversal() -> Op {
    under("back", Funds::ReverseDeposit("wire".parse().unwrap()))
}

#[test]
fn a_restore_tells_custody_of_no_step_again() {
    let backup = || {
        let mut venue = Venue::new(1);
        venue.send(OPERATOR, [two_steps(), wire(Atoms(100))]);
        venue.send(ALICE, [request("a", 1), request("b", 10)]);
        venue
    };
    let steps = [confirm("1", "a", 1), void("2", "b", 10), reversal()];
    let mut venue =
        restored_after(backup, |it| steps.into_iter().for_each(|op| it.accepts(OPERATOR, op)));
    assert_eq!(venue.events().filter(|it| matches!(it, Event::CustodyStep(_))).count(), 2);
    assert_eq!(venue.gain(ALICE), -1);
    venue.assert_feed_balances();
}

/// A reversal can recover 700 of 1,000.
fn before_a_short_reversal() -> Venue {
    let mut venue = Venue::new(1);
    venue.send(OPERATOR, [two_steps(), wire(Atoms(1_000))]);
    venue.send(ALICE, [request("a", FUNDS.0 + 200), request("b", 100)]);
    venue
}

fn restored_after_a_short_reversal() -> Venue {
    restored_after(before_a_short_reversal, |it| it.accepts(OPERATOR, reversal()))
}

#[test]
fn the_feeds_of_all_timelines_show_a_short_reversal_whole_and_once() {
    let reversed = |venue: &Venue| {
        let steps = venue.events().filter_map(|it| match it {
            Event::CustodyStep(it) => Some(it),
            _ => None,
        });
        let reversals = steps.filter(|it| matches!(it.step, CustodyStepKind::Reversed { .. }));
        Vec::from_iter(reversals.map(|it| it.amount.0))
    };
    let mut abandoned = before_a_short_reversal();
    abandoned.accepts(OPERATOR, reversal());
    abandoned.assert_feed_balances();
    for (mut venue, lines) in
        [(abandoned, vec![1_000]), (restored_after_a_short_reversal(), vec![])]
    {
        venue.accepts(OPERATOR, void("v", "a", FUNDS.0 + 200));
        venue.accepts(OPERATOR, under("2", Funds::ReverseDeposit("wire".parse().unwrap())));
        assert_eq!((reversed(&venue), venue.gain(ALICE)), (lines, -100));
        venue.assert_feed_balances();
    }
}

#[test]
fn the_rest_of_a_carried_over_reversal_is_collected_as_a_reversal() {
    let mut venue = restored_after_a_short_reversal();
    venue.accepts(OPERATOR, void("v", "b", 100));
    venue.close();
    let reason = TransferReason::DepositReversed;
    let last = venue.events().rfind(|it| matches!(it, Event::Transfer { .. }));
    assert_eq!(last, Some(&Event::Transfer { amount: Atoms(-100).into(), reason }));
}

#[test]
fn a_short_reversal_is_still_called_short_after_a_restore() {
    let mut venue = restored_after_a_short_reversal();
    let again = |name| under(name, Funds::ReverseDeposit("wire".parse().unwrap()));
    for (ops, left) in [
        (vec![reversal()], 300),
        (vec![again("2")], 300),
        (vec![void("v", "b", 100), again("3")], 200),
        (vec![void("w", "a", FUNDS.0 + 200), again("4")], 0),
    ] {
        ops.into_iter().for_each(|op| venue.accepts(OPERATOR, op));
        assert_eq!(venue.unrecovered(), Some(left));
        venue.assert_feed_balances();
    }
    assert_eq!(venue.gain(ALICE), 0);
}

#[test]
fn a_former_sub_account_cannot_withdraw_while_its_master_owes() {
    for (withdrawn, refusal) in [(FUNDS + FUNDS, Some(Reject::AccountRestricted)), (FUNDS, None)] {
        let backup = || {
            let mut venue = Venue::new(1);
            venue.send(OPERATOR, [wire(FUNDS)]);
            venue.send(ALICE, [Op::Withdraw(withdrawn.into())]);
            venue
        };
        let (desk, mut later) = (AccountId(2), backup());
        let real = under("real", Funds::Deposit { account: desk, amount: FUNDS });
        let steps = |it: &mut Venue| {
            it.accepts(ALICE, Op::OpenSubAccount("desk".into()));
            [real.clone(), reversal()].into_iter().for_each(|op| it.accepts(OPERATOR, op));
        };
        steps(&mut later);
        let mut known = findings_since(backup(), steps);
        known.merge(findings_in_folder(&backup(), &later));

        let mut venue = restored_knowing(backup, &known);
        release(&mut venue);
        venue.accepts(OPERATOR, real);
        venue.accepts(OPERATOR, admin(Admin::GrantOwner { account: desk, key: key(9) }));
        let owner = (desk, Generation(1).key(0));
        let answer = send_with(&mut venue, owner, Op::Withdraw(FUNDS.into()));
        assert_eq!(rejection(&[answer.unwrap()]), refusal);
    }
}

#[test]
fn a_masters_debt_binds_its_sub_account_which_pays_it() {
    let desk = AccountId(3);
    let backup = || {
        let mut venue = Venue::new(2);
        venue.send(ALICE, [Op::Withdraw(FUNDS.into()), Op::OpenSubAccount("desk".into())]);
        venue.send(OPERATOR, [wire(FUNDS)]);
        venue.send(
            ALICE,
            [under("in", Funds::SubAccountTransfer { sub_account: desk, amount: FUNDS })],
        );
        venue.close();
        venue.send(desk, [limit(1, Side::Buy, MARK, FUNDS.0 as u64 / 6_000)]);
        venue.send(BOB, [immediate(Side::Sell, MARK, 100)]);
        venue.close();
        venue
    };
    let mut venue = restored_after(backup, |it| it.accepts(OPERATOR, reversal()));
    let [(ALICE, owed)] = withdrawals(&mut venue).owed[..] else { panic!() };
    assert!(owed.0 < FUNDS.0 / 1_000 && venue.account(desk).open_orders == 0, "{owed}");
    venue.refuses(desk, limit(2, Side::Buy, MARK, 1), Reject::OwesWithdrawal);
    venue.accepts(OPERATOR, admin(Admin::Deposit { account: desk, amount: FUNDS }));
    let mut venue = reloaded(venue);
    venue.accepts(desk, limit(2, Side::Buy, MARK, 1));
    venue.assert_feed_balances();
}

#[test]
fn an_account_that_owes_can_fetch_money_out_of_its_program_but_not_give_that_away() {
    let ((mut venue, program), stake) = (with_probe(), Atoms(FUNDS.0 / 2));
    venue.script(program, &[probe::take(BOB, stake)]).outcome.unwrap();
    let amount = FUNDS + Atoms(1_000);
    let paid = vec![PaidOut { account: ALICE, reference: "all".parse().unwrap(), amount }];
    let mut venue = restored(venue, Restore { paid, ..Restore::default() });
    let [(ALICE, owed)] = withdrawals(&mut venue).owed[..] else { panic!() };
    for action in [Manage::HandOver(Some(BOB)), Manage::Announce(probe::upgrade(1, &[]))] {
        venue.refuses(ALICE, action.of(program), Reject::OwesWithdrawal);
    }
    let mut gas = Atoms::ZERO;
    for (to, revert) in [(CAROL, Some(Revert::Refused(Reject::OwesWithdrawal))), (ALICE, None)] {
        let call =
            Op::Call(probe::call(program, &[probe::pay(to, stake)], Grant::default()).into());
        venue.accepts(ALICE, call);
        let receipt = venue.settle().pop().unwrap();
        gas += receipt.fee;
        assert_eq!(receipt.outcome.err(), revert);
    }
    let mut venue = reloaded(venue);
    assert_eq!(venue.account(ALICE).collateral, stake - owed - gas);
    venue.machine.check_conservation().unwrap();
    venue.assert_feed_balances();
}

fn operators(venue: &mut Venue) -> Vec<(PublicKey, usize)> {
    let Reply::Operators(info) = venue.ask(Query::Operators) else { panic!() };
    info.keys.iter().map(|it| (it.key, it.roles.len())).collect()
}

#[test]
fn a_latecomer_undoes_no_later_decision_and_spares_the_last_operator() {
    let set = |account, status| admin(Admin::SetAccountStatus { account, status });
    let freeze = |it: &mut Venue| {
        [ALICE, BOB]
            .into_iter()
            .for_each(|who| it.accepts(OPERATOR, set(who, AccountStatus::Frozen)))
    };
    let mut late = findings_since(Venue::new(2), freeze).amends;
    let mut venue = restored(Venue::new(2), Restore::default());
    late.barred.insert((OPERATOR, operators(&mut venue)[0].0));
    venue.accepts(OPERATOR, set(BOB, AccountStatus::Active));
    let mut venue = reloaded(venue);
    venue.accepts(OPERATOR, set(BOB, AccountStatus::Frozen));
    let mut venue = reloaded(venue);
    venue.accepts(OPERATOR, set(BOB, AccountStatus::Active));
    venue.apply(Entry::Addendum(late.clone().into()));
    assert_eq!(venue.machine.is_news(&late), Some(false));
    release(&mut venue);
    venue.refuses(ALICE, Op::Withdraw(Atoms(1).into()), Reject::AccountRestricted);
    venue.accepts(BOB, Op::Withdraw(Atoms(1).into()));
}

#[test]
fn a_program_that_was_resumed_and_given_up_keeps_an_owner_while_it_is_paused() {
    let program = with_probe().1;
    let backup = || {
        let mut venue = with_probe().0;
        venue.manage(ALICE, program, Manage::Pause);
        venue
    };
    let give_up = |it: &mut Venue| {
        [Manage::Resume, Manage::HandOver(None)]
            .into_iter()
            .for_each(|action| it.accepts(ALICE, action.of(program)))
    };
    let mut later = backup();
    give_up(&mut later);
    for known in [findings_since(backup(), give_up), findings_in_folder(&backup(), &later)] {
        restored_knowing(backup, &known).accepts(ALICE, Manage::Resume.of(program));
    }
}

#[test]
fn splitting_a_keys_roles_is_no_replacement_and_makes_no_full_key() {
    use OperatorRole::{Cluster, Custody};
    let set = |number, roles: &[_]| {
        admin(Admin::SetOperator { key: key(number), roles: roles.iter().copied().collect() })
    };
    let backup = || {
        let mut venue = Venue::new(1);
        venue.accepts(OPERATOR, set(8, &[Custody, Cluster]));
        venue
    };
    let mut known = findings_since(backup(), |it| {
        it.accepts(OPERATOR, set(8, &[Custody]));
        it.accepts(OPERATOR, set(9, &[Cluster]));
    });
    let full = operators(&mut backup())[0].0;
    known.amends.operators = [full, key(9)].into();
    assert_eq!(
        operators(&mut restored_knowing(backup, &known)),
        [(full, 4), (key(8), 1), (key(9), 1)]
    );
}

fn customers_who_owe_each_other() -> Venue {
    let (mut venue, desk) = (Venue::new(2), AccountId(3));
    venue.send(ALICE, [Op::Withdraw((FUNDS - Atoms(1)).into())]);
    venue.send(BOB, [Op::Withdraw(FUNDS.into()), Op::OpenSubAccount("desk".into())]);
    venue.close();
    let pay = |to| Movement {
        reference: "bill".parse().unwrap(),
        funds: Funds::Transfer { to, amount: FUNDS },
    };
    let movements = vec![(ALICE, pay(desk)), (BOB, pay(ALICE))];
    restored(venue, Restore { movements, ..Restore::default() })
}

#[test]
fn one_atom_does_not_circle_without_end_between_customers_who_owe_each_other() {
    customers_who_owe_each_other().machine.check_conservation().unwrap();
}

#[test]
fn debts_that_circle_through_a_sub_account_cancel_out() {
    let mut venue = reloaded(customers_who_owe_each_other());
    assert_eq!(withdrawals(&mut venue).debts, [(BOB, AccountId(3), FUNDS)]);
    release(&mut venue);
    venue.close();
    assert_eq!(withdrawals(&mut venue).owed, []);
    venue.accepts(ALICE, Op::Withdraw(Atoms(1).into()));
}

#[test]
fn a_sub_account_that_unsure_entries_opened_keeps_its_masters_keys() {
    let mut venue = Venue::new(1);
    let committed = venue.machine.roster();
    venue.send(ALICE, [Op::OpenSubAccount("desk".into())]);
    let ending =
        venue.machine.end_restore(Some(&committed), &Findings::default(), crate::restores::HISTORY);
    assert_eq!(ending.unsure_keys, []);
}

#[test]
fn a_program_that_a_debtor_handed_over_before_the_restore_is_paused() {
    let program = with_probe().1;
    let hand_over = |it: &mut Venue| it.accepts(ALICE, Manage::HandOver(Some(BOB)).of(program));
    let mut known = findings_since(with_probe().0, hand_over);
    known.note_paid(PaidOut {
        account: ALICE,
        reference: "all".parse().unwrap(),
        amount: FUNDS + FUNDS,
    });
    let mut venue = restored_knowing(|| with_probe().0, &known);
    venue.accepts(BOB, Op::Call(probe::call(program, &[], Grant::default()).into()));
    assert!(venue.settle()[0].outcome.is_err());
}

#[test]
fn a_latecomer_lists_a_transfer_to_a_lost_account_even_after_two_restores() {
    let known = findings_since(Venue::new(2), |it| {
        it.accepts(ALICE, under("bill", Funds::Transfer { to: BOB, amount: Atoms(7) }))
    });
    let amends = Amends { known_to: (HistoryId(1 << 36), BlockId::FIRST), ..Amends::default() };
    for unknown_after in [Some(BlockNumber(1)), None] {
        let restore = Restore { amends: amends.clone(), unknown_after, ..Restore::default() };
        let (movements, is_latecomers) = (known.movements.clone(), unknown_after.is_none());
        let mut late = kestrel_machine::LateMoney { movements, is_latecomers, ..<_>::default() };
        let left = late.take_out_of_reach(&restored(Venue::new(1), restore).machine);
        assert!(left[0].contains("reference bill"));
    }
}

#[test]
fn a_debtors_program_is_paused_once_whoever_tells_of_the_debt_and_of_the_hand_over() {
    let program = with_probe().1;
    let hand_over = |it: &mut Venue| it.accepts(ALICE, Manage::HandOver(Some(BOB)).of(program));
    let amends = findings_since(with_probe().0, hand_over).amends;
    let paid =
        vec![PaidOut { account: ALICE, reference: "all".parse().unwrap(), amount: FUNDS + FUNDS }];
    let gift = Entry::Addendum(amends.clone().into());
    let debt = Entry::Retake(Retake { paid: paid.clone(), ..Retake::default() }.into());
    let runs = |venue: &mut Venue| {
        venue.accepts(BOB, Op::Call(probe::call(program, &[], Grant::default()).into()));
        venue.settle().pop().unwrap().outcome.is_ok()
    };
    for (restore, late) in [
        (Restore { paid, ..Restore::default() }, vec![&gift]),
        (Restore { amends, ..Restore::default() }, vec![&debt]),
        (Restore::default(), vec![&gift, &debt]),
    ] {
        let mut venue = restored(with_probe().0, restore);
        for entry in late {
            venue.apply(entry.clone());
            venue = reloaded(venue);
        }
        assert!(!runs(&mut venue));
        venue.accepts(OPERATOR, admin(Admin::PauseProgram { program, paused: false }));
        venue.apply(debt.clone());
        assert!(runs(&mut venue));
    }
}

#[test]
fn the_feed_shows_only_the_deposits_of_the_backups_last_entries_again() {
    let mut venue = Venue::new(1);
    venue.apply(Entry::Branch(crate::restores::HISTORY));
    let lines = |venue: &Venue| {
        venue.events().filter(|it| matches!(it, Event::Custody(_) | Event::CustodyStep(_))).count()
    };
    let before = lines(&venue);
    venue.send(ALICE, [under("out", Funds::Withdraw(Atoms(9))), Op::Withdraw(Atoms(20).into())]);
    venue.send(OPERATOR, [two_steps(), wire(Atoms(7)), reversal()]);
    venue.send(ALICE, [request("a", 100), request("b", 1), request("c", 1_000)]);
    venue.send(OPERATOR, [confirm("1", "a", 100), void("2", "b", 1)]);
    venue.apply(Entry::Restore(Box::default()));
    assert_eq!((lines(&venue) - before, venue.gain(ALICE)), (1, -1_129));
    venue.assert_feed_balances();
    release(&mut venue);
    venue.accepts(OPERATOR, confirm("3", "c", 1_000));
    assert_eq!(lines(&venue) - before, 2);
    venue.assert_feed_balances();
}

#[test]
fn a_masters_key_that_a_latecomer_revokes_leaves_its_sub_accounts_too() {
    let mut venue = Venue::new(1);
    venue.send(ALICE, [Op::AddKey(KeyGrant { key: key(7), role: Role::Trader }.into())]);
    let mut venue = restored(venue, Restore::default());
    venue.accepts(ALICE, Op::OpenSubAccount("desk".into()));
    venue.close();
    venue.apply(Entry::Addendum(
        Amends { barred: [(ALICE, key(7))].into(), ..<_>::default() }.into(),
    ));
    venue.close();
    assert_eq!(venue.events().filter(|it| matches!(it, Event::KeyRevoked(_))).count(), 2);
}

#[test]
fn what_a_restore_carries_over_counts_towards_the_daily_cap() {
    let backup = || {
        let mut venue = Venue::new(1);
        let second = Admin::SetOperator { key: key(8), roles: OperatorRole::ALL.into() };
        let cap = Safeguards { daily_cap: Some(Atoms(1_000)), approval_above: None };
        venue.send(
            OPERATOR,
            [wire(Atoms(900)), admin(second), admin(Admin::SetSafeguards(Some(cap)))],
        );
        venue
    };
    let mut known = findings_since(backup(), |it| it.accepts(OPERATOR, reversal()));
    known.note_paid(PaidOut {
        account: OPERATOR,
        reference: "fees".parse().unwrap(),
        amount: Atoms(5),
    });
    let mut venue = restored_knowing(backup, &known);
    let block = venue.machine.head().id.next().number;
    venue.apply(Entry::Close { block, time: crate::restores::HISTORY.time() });
    let Reply::Operators(info) = venue.ask(Query::Operators) else { panic!() };
    assert_eq!(Vec::from_iter(info.keys.iter().map(|it| it.moved_today.0)), [905; 2]);
}

#[test]
#[should_panic(expected = "custody is not told again")]
fn known_a_restore_that_keeps_rules_5_shows_a_confirmation_again() {
    let backup = || {
        let mut venue = Venue::under(Rules(5), 1);
        venue.send(OPERATOR, [two_steps()]);
        venue.send(ALICE, [request("a", 1)]);
        venue
    };
    let venue = restored_after(backup, |it| it.accepts(OPERATOR, confirm("1", "a", 1)));
    let steps = venue.events().filter(|it| matches!(it, Event::CustodyStep(_)));
    assert_eq!(steps.count(), 1, "custody is not told again");
}

#[test]
#[should_panic(expected = "custody is not told again")]
fn known_a_backup_of_rules_5_shows_its_last_withdrawal_again() {
    let mut venue = Venue::under(Rules(5), 1);
    venue.apply(Entry::Branch(crate::restores::HISTORY));
    venue.send(ALICE, [under("out", Funds::Withdraw(Atoms(9)))]);
    let pays = |it: &Event| matches!(it, Event::Custody(it) if it.amount < Atoms::ZERO);
    assert!(!venue.events().any(pays), "custody is not told again");
}

#[test]
fn a_raised_limit_that_was_lowered_stays_so() {
    let set = |ops_per_block_max| {
        let limits = AccountLimits { open_orders_max: 0, ops_per_block_max };
        Admin::SetAccountLimits { account: ALICE, limits }
    };
    let backup = || {
        let mut venue = Venue::new(1);
        venue.accepts(OPERATOR, admin(set(900_000)));
        venue
    };
    let (mut later, lower) = (backup(), |it: &mut Venue| it.accepts(OPERATOR, admin(set(800_000))));
    lower(&mut later);
    for known in [findings_since(backup(), lower), findings_in_folder(&backup(), &later)] {
        let venue = restored_knowing(backup, &known);
        assert!(venue.events().any(|it| *it == Event::Administered(set(800_000).into())));
    }
}

#[test]
#[should_panic(expected = "OwesWithdrawal")]
fn known_an_account_that_owes_cannot_repay_a_loan() {
    let (venue, program) = with_probe();
    let paid =
        vec![PaidOut { account: ALICE, reference: "all".parse().unwrap(), amount: FUNDS + FUNDS }];
    let mut venue = restored(venue, Restore { paid, ..Restore::default() });
    let grant = Grant { spend: Atoms(1), ..Grant::default() };
    venue.accepts(
        ALICE,
        Op::Call(probe::call(program, &[probe::take(ALICE, Atoms(1))], grant).into()),
    );
}

#[test]
fn an_account_that_a_collected_debt_saves_no_longer_counts_as_failing() {
    let mut venue = Venue::new(3);
    venue.send(CAROL, [limit(1, Side::Sell, MARK, 100)]);
    venue.send(BOB, [immediate(Side::Buy, MARK, 100)]);
    for account in [ALICE, BOB] {
        let free = venue.account(account).withdrawable;
        venue.send(account, [Op::Withdraw(free.into())]);
    }
    let funds = Funds::Transfer { to: BOB, amount: FUNDS };
    let movements = vec![(ALICE, Movement { reference: "bill".parse().unwrap(), funds })];
    let mut venue = restored(venue, Restore { movements, ..Restore::default() });
    let pending_after_a_close = |venue: &mut Venue| {
        venue.close();
        let Reply::Venue(it) = venue.ask(Query::Venue) else { panic!() };
        it.liquidations_pending
    };
    let halt = Admin::SetStatus { market: MARKET, status: MarketStatus::Halted };
    venue.accepts(OPERATOR, admin(halt));
    send_with(&mut venue, (OPERATOR, ORACLE), Op::SetPrices(vec![(MARKET, Ticks(MARK - 95))]));
    assert_eq!(pending_after_a_close(&mut venue), 1);
    venue.accepts(OPERATOR, wire(FUNDS));
    assert_eq!(pending_after_a_close(&mut venue), 0);
}

/// Alice owes, and her program holds so much cash.
fn debtor_with_a_stake() -> (Venue, AccountId, Atoms) {
    let ((mut venue, program), stake) = (with_probe(), Atoms(FUNDS.0 / 2));
    venue.script(program, &[probe::take(BOB, stake)]).outcome.unwrap();
    let amount = FUNDS + Atoms(1_000);
    let paid = vec![PaidOut { account: ALICE, reference: "all".parse().unwrap(), amount }];
    (restored(venue, Restore { paid, ..Restore::default() }), program, stake)
}

#[test]
fn a_debtors_call_reverts_if_anybody_else_gains_money_by_it() {
    let (mut venue, program, stake) = debtor_with_a_stake();
    // The program's own account and its cash count as one.
    for (to, revert) in [(CAROL, Some(Revert::Refused(Reject::OwesWithdrawal))), (program, None)] {
        let pays = [probe::pay(ALICE, Atoms(1)), probe::pay(to, stake - Atoms(1))];
        venue.accepts(ALICE, Op::Call(probe::call(program, &pays, Grant::default()).into()));
        assert_eq!(venue.settle().pop().unwrap().outcome.err(), revert);
    }
}

#[test]
#[should_panic(expected = "the friend was paid")]
fn known_a_program_can_pay_a_debtors_friend_in_the_friends_own_call() {
    let (mut venue, program, stake) = debtor_with_a_stake();
    let call = probe::call(program, &[probe::pay(CAROL, stake)], Grant::default());
    venue.accepts(CAROL, Op::Call(call.into()));
    assert!(venue.settle().pop().unwrap().outcome.is_err(), "the friend was paid");
}
