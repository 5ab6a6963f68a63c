//! Whatever a restore abandons, and whenever it learns of a movement, no money leaves twice.

use crate::custody::{
    confirm, findings_in_folder, findings_since, request, restored_after, restored_knowing,
    two_steps, void,
};
use crate::operators::under;
use crate::restores::{OPERATOR, release, reloaded, send, withdrawals};
use crate::venue::*;
use kestrel_machine::LateMoney;
use kestrel_types::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const DAVE: AccountId = AccountId(4);
/// Alice's.
const SUB_ACCOUNT: AccountId = AccountId(5);

fn backup() -> Venue {
    let mut venue = Venue::new(4);
    venue.send(OPERATOR, [two_steps()]);
    venue.send(ALICE, [Op::OpenSubAccount("hedging".into())]);
    venue
}

fn pay(reference: &str, to: AccountId, amount: i128) -> Op {
    under(reference, Funds::Transfer { to, amount: Atoms(amount) })
}

fn wire(account: AccountId, amount: i128) -> Op {
    under("wire", Funds::Deposit { account, amount: Atoms(amount) })
}

impl Venue {
    /// Sends an operation, and lets its money arrive. Says whether it was answered with `Done`.
    fn does(&mut self, account: AccountId, op: Op) -> bool {
        let result = send(self, account, op);
        self.seal(0);
        result == Event::Done
    }

    fn wins_from(&mut self, winner: AccountId, loser: AccountId) {
        for (side, price) in [(Side::Buy, MARK - 10), (Side::Sell, MARK + 10)] {
            send(self, winner, limit(1, side, price, 1_000));
            send(self, loser, immediate(side.opposite(), price, 1_000));
            self.does(winner, Op::CancelAll { market: None });
        }
    }

    /// Requests all that an account can withdraw, and says how much.
    fn drain(&mut self, account: AccountId) -> i128 {
        let amount = self.account(account).withdrawable.0;
        if self.does(account, request("all", amount)) { amount } else { 0 }
    }

    /// Does what a replica that joins late does, with a leader that logs each entry twice.
    fn learns_late(&mut self, findings: &Findings) {
        let mut late = late_money(findings);
        self.takes_offer(&mut late);
        assert!(!self.takes_offer(&mut late));
        self.close();
    }

    /// Says whether there was one.
    fn takes_offer(&mut self, late: &mut LateMoney) -> bool {
        let entry = late.next_entry(&self.machine);
        entry.map(|it| (0..2).for_each(|_| self.apply(Entry::Retake(it.clone())))).is_some()
    }
}

fn late_money(findings: &Findings) -> LateMoney {
    let paid = findings.paid().map(|it| (Moment::default(), it)).collect();
    LateMoney { movements: findings.movements.clone(), paid, ..LateMoney::default() }
}

#[test]
fn a_payer_whose_winnings_a_restore_abandons_owes_its_transfer_and_withdraws_nothing() {
    let mut venue = restored_after(backup, |it| {
        it.wins_from(ALICE, CAROL);
        it.accepts(ALICE, pay("bill", BOB, FUNDS.0 + 400));
        it.close();
        it.accepts(BOB, request("out", 2 * FUNDS.0 + 400));
    });
    release(&mut venue);
    let mut venue = reloaded(venue);
    assert_eq!([ALICE, BOB].map(|it| venue.drain(it)), [0, 0]);
    assert_eq!(withdrawals(&mut venue).owed, [(ALICE, Atoms(400)), (BOB, Atoms(400))]);
    venue.accepts(OPERATOR, wire(ALICE, 401));
    assert_eq!([ALICE, BOB].map(|it| venue.drain(it)), [1, 0]);
    assert_eq!(withdrawals(&mut venue).owed, []);
    venue.assert_feed_balances();
}

#[test]
fn transfers_that_came_back_leave_no_debt_even_if_their_deposit_is_not_sent_again() {
    let mut venue = restored_after(backup, |it| {
        it.accepts(OPERATOR, wire(ALICE, 9 * FUNDS.0));
        for (from, to, kept) in [(ALICE, BOB, 0), (BOB, CAROL, 1), (CAROL, ALICE, 3)] {
            it.accepts(from, pay("round", to, 9 * FUNDS.0 - kept));
            it.close();
        }
    });
    assert_eq!([ALICE, BOB, CAROL].map(|it| venue.gain(it)), [-3, 1, 2]);
    assert_eq!(withdrawals(&mut venue).owed, []);
}

#[test]
fn what_a_master_cannot_pay_its_own_sub_account_is_dropped_at_the_release() {
    let mut venue = restored_after(backup, |it| {
        it.accepts(OPERATOR, wire(ALICE, 7));
        let amount = FUNDS + Atoms(7);
        it.accepts(
            ALICE,
            under("a", Funds::SubAccountTransfer { sub_account: SUB_ACCOUNT, amount }),
        );
    });
    assert_eq!(withdrawals(&mut venue).owed, [(ALICE, Atoms(7))]);
    release(&mut venue);
    assert_eq!(withdrawals(&mut venue).owed, []);
    assert_eq!(venue.account(SUB_ACCOUNT).collateral, FUNDS);
}

#[test]
fn a_reversal_that_a_later_deposit_paid_for_takes_that_again() {
    let backup = || {
        let mut venue = backup();
        venue.send(OPERATOR, [under("wrong", Funds::Deposit { account: BOB, amount: Atoms(9) })]);
        venue.send(BOB, [request("out", FUNDS.0 + 9)]);
        venue
    };
    let mut venue = restored_after(backup, |it| {
        it.accepts(OPERATOR, wire(BOB, 10));
        it.accepts(OPERATOR, under("back", Funds::ReverseDeposit("wrong".parse().unwrap())));
    });
    venue.accepts(OPERATOR, wire(BOB, 10));
    release(&mut venue);
    assert_eq!(venue.drain(BOB), 1);
    venue.assert_feed_balances();
}

#[test]
fn a_late_transfer_to_an_account_that_the_history_lacks_does_not_stay_with_its_payer() {
    let findings = findings_since(backup(), |it| {
        it.accepts(OPERATOR, admin(Admin::OpenAccount { owners: vec![key(6)], deposit: Atoms(0) }));
        it.accepts(BOB, pay("bill", AccountId(6), 5));
    });
    let mut venue = restored_after(backup, |_| {});
    venue.learns_late(&findings);
    assert_eq!(venue.gain(BOB), -5);
    venue.assert_feed_balances();
}

#[test]
fn using_a_reference_up_during_the_hold_keeps_no_money_that_a_latecomer_knows_to_have_left() {
    let within =
        |it| under(it, Funds::SubAccountTransfer { sub_account: SUB_ACCOUNT, amount: Atoms(1) });
    let mut findings = findings_since(backup(), |it| it.accepts(ALICE, pay("bill", BOB, 500)));
    findings.note_paid(PaidOut {
        account: ALICE,
        reference: "out".parse().unwrap(),
        amount: Atoms(70),
    });
    let later = findings_since(restored_after(backup, |_| {}), |venue| {
        assert!(["out", "bill"].iter().all(|it| venue.does(ALICE, within(it))));
        for _ in 0..2 {
            venue.learns_late(&findings);
            assert_eq!([ALICE, BOB].map(|it| venue.gain(it)), [-572, 500]);
        }
        for event in venue.events() {
            if let Event::Moved(it) = event
                && let Movement { reference, funds: Funds::Withdraw(amount) } = it.movement.clone()
            {
                findings.note_paid(PaidOut { account: it.account, reference, amount });
            }
        }
    });

    // Whoever knows of both histories takes each once.
    findings.merge(later);
    for known in [&findings, &Findings::default()] {
        let mut venue = restored_knowing(backup, known);
        while venue.takes_offer(&mut late_money(&findings)) {}
        assert_eq!([ALICE, BOB].map(|it| venue.gain(it)), [-572, 500]);
    }
}

#[test]
fn movements_that_share_a_reference_and_differ_all_count_once_whoever_knows_of_which() {
    let history = |amount| {
        findings_since(backup(), |it| {
            it.accepts(ALICE, request("out", amount));
            it.accepts(OPERATOR, confirm("sepa", "out", amount));
            it.accepts(ALICE, pay("bill", BOB, 2 * amount));
        })
    };
    let check = |venue: &mut Venue| {
        assert_eq!([ALICE, BOB].map(|it| venue.gain(it)), [-333, 222]);
        assert_eq!(withdrawals(venue).pending, Atoms::ZERO);
    };
    let mut all = Vec::from([1, 10, 100].map(history));
    let carried = findings_since(restored_after(backup, |_| {}), |venue| {
        all.iter().for_each(|it| venue.learns_late(it));
        check(venue);
    });
    // The first three histories' own records may be lost.
    check(&mut restored_knowing(backup, &carried));
    all.insert(0, carried);
    for known in &all {
        let mut venue = restored_knowing(backup, known);
        all.iter().rev().for_each(|it| venue.learns_late(it));
        check(&mut venue);
    }
}

#[test]
fn thousands_of_late_movements_all_run_and_no_ended_request_shows_as_pending_meanwhile() {
    let mut gains = [0; 2];
    let findings = findings_since(backup(), |it| {
        for number in 1..=1_200 {
            let (name, amount) = (|kind| format!("{kind}-{number}"), 10_000_000 + number);
            it.accepts(ALICE, request(&name("out"), amount));
            it.accepts(
                OPERATOR,
                [confirm, void][number as usize % 2](&name("end"), &name("out"), amount),
            );
            it.accepts(BOB, pay(&name("bill"), ALICE, number));
        }
        gains = [ALICE, BOB].map(|account| it.gain(account));
    });
    let (mut venue, mut late, mut offers) =
        (restored_after(backup, |_| {}), late_money(&findings), 0);
    while venue.takes_offer(&mut late) {
        offers += 1;
        assert_eq!(withdrawals(&mut venue).pending, Atoms::ZERO);
    }
    assert_eq!((offers, [ALICE, BOB].map(|it| venue.gain(it))), (3, gains));
    reloaded(venue).assert_feed_balances();
}

#[test]
fn an_agent_whose_end_was_brought_forward_does_not_outlast_that_after_a_restore() {
    let approve =
        |until| Op::ApproveAgent(Agent { name: "bot".into(), key: Some(key(9)), until }.into());
    let backup = || {
        let mut venue = backup();
        venue.send(BOB, [approve(None)]);
        venue
    };
    let shorten = |it: &mut Venue| assert!(it.does(BOB, approve(Some(START + Millis(2_500)))));
    let (mut later, recorded) = (backup(), findings_since(backup(), shorten));
    shorten(&mut later);
    for known in [findings_in_folder(&backup(), &later), recorded.clone(), Findings::default()] {
        let mut venue = restored_knowing(backup, &known);
        if known == Findings::default() {
            venue.apply(Entry::Addendum(recorded.amends.clone().into()));
        }
        for is_revoked in [false, true] {
            venue = reloaded(venue);
            assert_eq!(venue.events().any(|it| matches!(it, Event::KeyRevoked(_))), is_revoked);
        }
    }
}

/// Trades and moves money at random. Gives the movements that ran.
fn wander(venue: &mut Venue, random: &mut ChaCha8Rng) -> Vec<(AccountId, Movement)> {
    let mut ran = Vec::<(AccountId, Movement)>::new();
    for number in 0..40 {
        let [account, to] = [(); 2].map(|()| AccountId(random.random_range(1..=4)));
        let part = random.random_range(1..=2);
        let [amount, in_sub_account] =
            [account, SUB_ACCOUNT].map(|it| Atoms(venue.account(it).withdrawable.0 / part));
        let within = |amount| Funds::SubAccountTransfer { sub_account: SUB_ACCOUNT, amount };
        let (sender, funds) = match random.random_range(0..14) {
            0 => (OPERATOR, Funds::Deposit { account, amount: FUNDS }),
            1..5 => (account, Funds::Transfer { to, amount }),
            5 => (account, within(amount)),
            6 => (ALICE, within(-in_sub_account)),
            7 => (account, Funds::RequestWithdrawal { amount, destination: "a".parse().unwrap() }),
            8..13 if !ran.is_empty() => {
                let (account, Movement { reference, funds }) =
                    ran[random.random_range(0..ran.len())].clone();
                let end = [Funds::ConfirmWithdrawal, Funds::VoidWithdrawal][number % 2];
                match funds {
                    Funds::RequestWithdrawal { amount, .. } => {
                        (OPERATOR, end(RequestedWithdrawal { account, reference, amount }))
                    }
                    _ => (OPERATOR, Funds::ReverseDeposit(reference)),
                }
            }
            _ => {
                venue.wins_from(account, to);
                continue;
            }
        };
        let movement = Movement { reference: number.to_string().parse().unwrap(), funds };
        if venue.does(sender, Op::Move(movement.clone().into())) {
            ran.push((sender, movement));
        }
    }
    ran
}

/// What each account has after these movements and no trade, by plain sums.
fn balances(ran: &[(AccountId, Movement)]) -> [i128; 6] {
    let mut all = [0, FUNDS.0, FUNDS.0, FUNDS.0, FUNDS.0, 0];
    for (sender, Movement { reference, funds }) in ran {
        let is_reversed =
            ran.iter().any(|it| it.1.funds == Funds::ReverseDeposit(reference.clone()));
        let (from, to, amount) = match *funds {
            Funds::Deposit { account, amount } if !is_reversed => (OPERATOR, account, amount),
            Funds::Transfer { to, amount }
            | Funds::SubAccountTransfer { sub_account: to, amount } => (*sender, to, amount),
            Funds::RequestWithdrawal { amount, .. } => (*sender, OPERATOR, amount),
            Funds::VoidWithdrawal(ref it) => (OPERATOR, it.account, it.amount),
            _ => continue,
        };
        all[from.slot()] -= amount.0;
        all[to.slot()] += amount.0;
    }
    all
}

/// The founders know a random part of what moved, and a latecomer knows it all. Then everything is sent again.
#[test]
fn after_any_restore_nobody_withdraws_more_than_its_movements_have_left_it() {
    let mut solvent_and_not = [0; 2];
    for seed in 0..300 {
        let (mut random, mut ran) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
        let all = findings_since(backup(), |it| ran = wander(it, &mut random));
        let (mut known, share) = (all.clone(), [0.0, 0.5, 1.0][seed as usize % 3]);
        known.movements.retain(|_| random.random_bool(share));
        let mut venue = restored_knowing(backup, &known);
        let send_again = |venue: &mut Venue, only_deposits: bool| {
            for (sender, it) in &ran {
                if !only_deposits || matches!(it.funds, Funds::Deposit { .. }) {
                    send(venue, *sender, Op::Move(it.clone().into()));
                }
            }
        };
        if random.random() {
            send_again(&mut venue, true);
        }
        venue.learns_late(&all);
        let mut venue = reloaded(venue);
        send_again(&mut venue, true);
        release(&mut venue);
        send_again(&mut venue, random.random());

        let mut due = balances(&ran);
        let is_solvent = due[1..].iter().all(|it| *it >= 0);
        solvent_and_not[usize::from(!is_solvent)] += 1;
        due[ALICE.slot()] += due[SUB_ACCOUNT.slot()];
        let amount = -venue.account(SUB_ACCOUNT).withdrawable;
        let back = Funds::SubAccountTransfer { sub_account: SUB_ACCOUNT, amount };
        venue.does(ALICE, under("back", back));
        for account in [ALICE, BOB, CAROL, DAVE] {
            let (got, due) = (venue.drain(account), due[account.slot()].max(0));
            assert!(got == due || (got < due && !is_solvent), "seed {seed}: {got} for {due}");
        }
        assert!(!is_solvent || withdrawals(&mut venue).owed.is_empty(), "seed {seed}");
        reloaded(venue).assert_feed_balances();
    }
    assert!(solvent_and_not.iter().all(|it| *it > 50), "{solvent_and_not:?}");
}
