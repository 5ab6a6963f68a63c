//! Withdrawals in two steps and reversed deposits, also through a restore.

use crate::operators::{add, under};
use crate::restores::{HISTORY, OPERATOR, release, reloaded, restored, send, withdrawals};
use crate::venue::*;
use kestrel_types::*;

fn name(text: &str) -> Reference {
    text.parse().unwrap()
}

pub fn request(reference: &str, amount: i128) -> Op {
    under(reference, Funds::RequestWithdrawal { amount: Atoms(amount), destination: name("DE02") })
}

fn named(reference: &str, amount: i128) -> RequestedWithdrawal {
    RequestedWithdrawal { account: ALICE, reference: name(reference), amount: Atoms(amount) }
}

pub fn confirm(own: &str, reference: &str, amount: i128) -> Op {
    under(own, Funds::ConfirmWithdrawal(named(reference, amount)))
}

pub fn void(own: &str, reference: &str, amount: i128) -> Op {
    under(own, Funds::VoidWithdrawal(named(reference, amount)))
}

fn deposit(reference: &str, amount: i128) -> Op {
    under(reference, Funds::Deposit { account: ALICE, amount: Atoms(amount) })
}

fn reverse(own: &str, deposit: &str) -> Op {
    under(own, Funds::ReverseDeposit(name(deposit)))
}

pub fn two_steps() -> Op {
    admin(Admin::SetTwoStepWithdrawals { on: true })
}

impl Venue {
    #[track_caller]
    pub fn accepts(&mut self, account: AccountId, op: Op) {
        assert_eq!(rejection(&[send(self, account, op)]), None);
    }

    #[track_caller]
    pub fn refuses(&mut self, account: AccountId, op: Op, reason: Reject) {
        assert_eq!(rejection(&[send(self, account, op)]), Some(reason));
    }

    /// Beyond its first deposit.
    pub fn gain(&mut self, account: AccountId) -> i128 {
        (self.account(account).collateral - FUNDS).0
    }

    pub fn events(&self) -> impl DoubleEndedIterator<Item = &Event> {
        self.feed.updates.iter().flat_map(|it| &it.1.events)
    }

    pub fn assert_feed_balances(&mut self) {
        let inflow = |event: &Event| match event {
            Event::Custody(it) => it.amount,
            Event::CustodyStep(it) => -it.outflow(),
            _ => Atoms::ZERO,
        };
        let it = withdrawals(self);
        let held = it.net_deposits + it.pending + it.taken_again - it.requested_again;
        assert_eq!(self.events().map(inflow).sum::<Atoms>(), held);
    }

    pub fn unrecovered(&self) -> Option<i128> {
        self.events()
            .rev()
            .find_map(|it| if let Event::Unrecovered(left) = it { Some(left.0) } else { None })
    }
}

/// Restores a backup, knowing all that a venue which went on from it has told.
pub fn restored_after(backup: impl Fn() -> Venue, later: impl FnOnce(&mut Venue)) -> Venue {
    restored_knowing(&backup, &findings_since(backup(), later))
}

/// What the records would tell of a venue's next steps.
pub fn findings_since(mut venue: Venue, later: impl FnOnce(&mut Venue)) -> Findings {
    let (kept, mut findings) = (venue.feed.updates.len(), Findings::default());
    later(&mut venue);
    for (block, Update { head, events }) in &venue.feed.updates[kept..] {
        let at = (HistoryId::ORIGINAL, *block);
        for event in events {
            findings.note_event((head.account, at), event, START);
            if let Event::Moved(it) = event
                && it.sender() == head.account
            {
                findings.movements.insert(((at, head.seq), it.sender(), it.movement.clone()));
            }
        }
    }
    let all = Vec::from_iter(findings.movements.iter().map(|it| it.2.funds.clone()));
    findings.movements.retain(|(_, _, Movement { reference, funds })| {
        funds.needs_reference() || all.contains(&Funds::ReverseDeposit(reference.clone()))
    });
    findings
}

/// What a later state tells a backup of numbers and rights.
pub fn findings_in_folder(backup: &Venue, later: &Venue) -> Findings {
    let [own, theirs] = [backup, later].map(|it| it.machine.roster());
    let at = (HistoryId::ORIGINAL, later.machine.head().id);
    let mut findings = own.learn_numbers_from(&theirs, START);
    findings.merge(own.learn_rights_from((&theirs, at), &findings.amends));
    findings
}

pub fn restored_knowing(backup: impl Fn() -> Venue, findings: &Findings) -> Venue {
    let ending = backup().machine.end_restore(None, findings, HISTORY);
    let Entry::Restore(restore) = ending.entries[0].clone() else { panic!() };
    restored(backup(), *restore)
}

#[test]
fn a_request_holds_its_money_until_custody_ends_it_once() {
    let mut venue = Venue::new(2);
    venue.refuses(ALICE, request("a", 70), Reject::NotTwoStep);
    venue.accepts(OPERATOR, two_steps());
    venue.refuses(ALICE, Op::Withdraw(Atoms(1).into()), Reject::NeedsDestination);
    venue.refuses(ALICE, under("a", Funds::Withdraw(Atoms(1))), Reject::NeedsDestination);
    for op in [request("a", 70), request("a", 70), request("b", 5)] {
        venue.accepts(ALICE, op);
    }
    venue.refuses(ALICE, request("c", FUNDS.0), Reject::MarginShort);
    let mut venue = reloaded(venue);
    assert_eq!((venue.gain(ALICE), withdrawals(&mut venue).pending), (-75, Atoms(75)));
    venue.assert_feed_balances();
    let mut pending = |account, after| {
        let Reply::WithdrawalRequests(all) =
            venue.ask(Query::PendingWithdrawals { account, after })
        else {
            panic!()
        };
        all.len()
    };
    assert_eq!(
        [
            pending(None, None),
            pending(Some(BOB), None),
            pending(Some(ALICE), Some((ALICE, name("a"))))
        ],
        [2, 0, 1]
    );

    venue.refuses(ALICE, confirm("1", "a", 70), Reject::NotPermitted);
    venue.refuses(OPERATOR, confirm("1", "a", 71), Reject::NotPending);
    venue.accepts(OPERATOR, admin(Admin::HoldWithdrawals { held: true }));
    venue.refuses(OPERATOR, confirm("1", "a", 70), Reject::WithdrawalsHeld);
    release(&mut venue);
    for op in [confirm("1", "a", 70), confirm("1", "a", 70), void("2", "b", 5), void("2", "b", 5)] {
        venue.accepts(OPERATOR, op);
    }
    let mut venue = reloaded(venue);
    for op in [confirm("3", "a", 70), void("3", "a", 70), confirm("3", "b", 5), void("3", "b", 5)] {
        venue.refuses(OPERATOR, op, Reject::NotPending);
    }
    assert_eq!((venue.gain(ALICE), withdrawals(&mut venue).pending), (-70, Atoms::ZERO));
    venue.assert_feed_balances();
}

#[test]
fn reversals_take_a_deposit_back_once_even_from_a_sub_account_and_tell_what_is_left() {
    let mut venue = Venue::new(1);
    venue.accepts(OPERATOR, two_steps());
    venue.accepts(OPERATOR, deposit("wire", 100));
    venue.accepts(ALICE, Op::OpenSubAccount("hidden".into()));
    venue.accepts(
        ALICE,
        under("t", Funds::SubAccountTransfer { sub_account: BOB, amount: Atoms(20) }),
    );
    venue.accepts(ALICE, request("a", FUNDS.0 + 30));
    venue.close();
    venue.refuses(OPERATOR, reverse("r", "other"), Reject::UnknownDeposit);
    venue.accepts(OPERATOR, reverse("r", "wire"));
    assert_eq!(venue.unrecovered(), Some(30));
    venue.accepts(OPERATOR, void("v", "a", FUNDS.0 + 30));
    let mut venue = reloaded(venue);
    for own in ["r", "s", "t"] {
        venue.accepts(OPERATOR, reverse(own, "wire"));
        assert_eq!((venue.unrecovered(), venue.gain(ALICE)), (Some(0), 0));
        assert_eq!(withdrawals(&mut venue).taken_again, Atoms::ZERO);
        venue.assert_feed_balances();
    }
}

#[test]
fn a_restore_collects_the_rest_of_a_reversed_deposit_once() {
    let backup = || {
        let mut venue = Venue::new(1);
        venue.send(OPERATOR, [two_steps(), deposit("wire", 100)]);
        venue.send(ALICE, [request("a", FUNDS.0 + 30)]);
        venue.send(OPERATOR, [reverse("r", "wire")]);
        venue.seal(0);
        venue
    };
    for reverses_again in [false, true] {
        let mut venue = restored_after(backup, |venue| {
            venue.send(OPERATOR, [void("v", "a", FUNDS.0 + 30)]);
            venue.close();
            if reverses_again {
                venue.send(OPERATOR, [reverse("s", "wire")]);
            }
        });
        assert_eq!((venue.gain(ALICE), withdrawals(&mut venue).owed), (0, Vec::new()));
        venue.accepts(OPERATOR, reverse("t", "wire"));
        assert_eq!((venue.unrecovered(), venue.gain(ALICE)), (Some(0), 0));
        venue.assert_feed_balances();
    }
}

#[test]
fn a_large_confirmation_or_reversal_and_going_back_to_one_step_need_a_second_key() {
    let mut venue = Venue::new(1);
    let safeguards = Safeguards { approval_above: Some(Atoms(10)), daily_cap: None };
    venue.send(OPERATOR, [two_steps(), deposit("wire", 11), add(2, Role::Operator)]);
    venue.send(OPERATOR, [admin(Admin::SetSafeguards(Some(safeguards)))]);
    venue.send(ALICE, [request("a", 11)]);
    for op in [
        confirm("1", "a", 11),
        reverse("2", "wire"),
        admin(Admin::SetTwoStepWithdrawals { on: false }),
    ] {
        let [Event::Proposed(proposal)] = &venue.send(OPERATOR, [op])[..] else { panic!() };
        assert_eq!(
            venue.send_with(OPERATOR, KeyId(2), [admin(Admin::Approve(proposal.id))])[0],
            Event::Done
        );
    }
    assert_eq!((venue.gain(ALICE), withdrawals(&mut venue).pending), (-11, Atoms::ZERO));
}

#[test]
fn every_step_since_a_backup_has_had_its_effect_once_after_the_restore() {
    let backup = || {
        let mut venue = Venue::new(2);
        venue.send(OPERATOR, [two_steps(), deposit("wire", 10_000)]);
        venue.send(ALICE, [request("a", 1), request("b", 2)]);
        venue
    };
    let steps = [
        (OPERATOR, confirm("1", "a", 1)),
        (OPERATOR, void("2", "b", 2)),
        (ALICE, request("c", 10)),
        (OPERATOR, confirm("3", "c", 10)),
        (ALICE, request("d", 20)),
        (OPERATOR, void("4", "d", 20)),
        (ALICE, request("e", 100)),
        (ALICE, under("f", Funds::Transfer { to: BOB, amount: Atoms(1_000) })),
        (OPERATOR, reverse("5", "wire")),
    ];
    let take_steps =
        |venue: &mut Venue| steps.iter().for_each(|(who, op)| venue.accepts(*who, op.clone()));
    let mut venue = restored_after(backup, take_steps);
    release(&mut venue);
    for _ in 0..2 {
        assert_eq!(
            [venue.gain(ALICE), venue.gain(BOB), withdrawals(&mut venue).pending.0],
            [-1_111, 1_000, 100]
        );
        venue.assert_feed_balances();
        take_steps(&mut venue);
    }
    let is_request = |it: &&Event| matches!(it, Event::CustodyStep(it) if matches!(it.step, CustodyStepKind::Requested { .. }));
    assert_eq!(venue.events().filter(is_request).count(), 2);
    venue.refuses(OPERATOR, void("6", "a", 1), Reject::NotPending);
    venue.accepts(OPERATOR, confirm("6", "e", 100));
    venue.assert_feed_balances();
}

#[test]
fn a_confirmation_that_comes_to_light_later_takes_its_money_once_whatever_became_of_the_request() {
    let mut venue = restored_after(|| Venue::new(1), |it| it.accepts(OPERATOR, two_steps()));
    release(&mut venue);
    let amounts = [("pending", 1), ("voided", 10), ("confirmed", 100), ("unknown", 1_000)];
    amounts[..3].iter().for_each(|it| venue.accepts(ALICE, request(it.0, it.1)));
    venue.accepts(OPERATOR, void("1", "voided", 10));
    venue.accepts(OPERATOR, confirm("2", "confirmed", 100));
    let paid =
        amounts.map(|it| PaidOut { account: ALICE, reference: name(it.0), amount: Atoms(it.1) });
    for expected in [[false, false, true, false], [true; 4]] {
        assert_eq!(paid.each_ref().map(|it| venue.machine.has_taken(it)), expected);
        venue.apply(Entry::Retake(Retake { paid: paid.to_vec(), ..Retake::default() }.into()));
        venue = reloaded(venue);
        assert_eq!((venue.gain(ALICE), withdrawals(&mut venue).pending), (-1_111, Atoms::ZERO));
        venue.assert_feed_balances();
    }
}

#[test]
fn a_request_that_a_restore_leaves_unfunded_is_not_confirmed() {
    let mut venue = restored_after(
        || Venue::new(1),
        |it| {
            it.send(OPERATOR, [two_steps(), deposit("wrong", 1_000)]);
            it.send(ALICE, [request("own", FUNDS.0), request("more", 1_000)]);
        },
    );
    release(&mut venue);
    venue.refuses(OPERATOR, confirm("1", "more", 1_000), Reject::WithdrawalsHeld);
    venue.accepts(OPERATOR, void("1", "more", 1_000));
    venue.close();
    venue.accepts(OPERATOR, confirm("2", "own", FUNDS.0));
    venue.assert_feed_balances();
}

#[test]
fn a_transfer_waits_for_the_deposit_that_a_restore_took_back_even_past_the_release() {
    let pay = |to| under("bill", Funds::Transfer { to, amount: Atoms(3 * FUNDS.0) });
    let pay_on = |venue: &mut Venue| {
        for (from, to) in [(ALICE, BOB), (BOB, CAROL)] {
            venue.accepts(from, pay(to));
            venue.close();
        }
    };
    for is_sent_in_time in [true, false] {
        let mut venue = reloaded(restored_after(
            || Venue::new(3),
            |it| {
                it.send(OPERATOR, [two_steps(), deposit("wire", 3 * FUNDS.0)]);
                pay_on(it);
                it.accepts(CAROL, request("out", 3 * FUNDS.0));
            },
        ));
        if !is_sent_in_time {
            release(&mut venue);
            venue.close();
            let debts = [(ALICE, BOB, Atoms(2 * FUNDS.0)), (BOB, CAROL, FUNDS)];
            assert_eq!(withdrawals(&mut venue).debts, debts);
        }
        venue.accepts(OPERATOR, deposit("wire", 3 * FUNDS.0));
        release(&mut venue);
        (0..2).for_each(|_| venue.close());
        for _ in 0..2 {
            assert_eq!([ALICE, BOB, CAROL].map(|it| venue.gain(it)), [0; 3]);
            assert_eq!(withdrawals(&mut venue).owed, []);
            pay_on(&mut venue);
            venue = reloaded(venue);
        }
        venue.assert_feed_balances();
    }
}
