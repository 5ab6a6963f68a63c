//! Tells the operator which deposits to send again, and what makes good the accounts that a restore loses.
//!
//! Each sum that makes good has a reference of its own, so that a further restore does not take it for new money.

use crate::report::{is_lost, money};
use kestrel_machine::{Ending, Redone};
use kestrel_types::*;
use std::collections::{BTreeMap, BTreeSet};

/// Begins such a reference, before the lost account's number.
const MAKES_GOOD: &str = "lost-account:";
/// Money is followed through so many lost accounts against the order of their transfers. A circle would never end.
const ROUNDS: usize = 16;

/// What the new history cannot book for an account.
#[derive(Clone, Copy, Default)]
struct Unbooked {
    sent: Atoms,
    spent: Atoms,
}

/// A transfer from or to a lost account.
struct Payment<'a> {
    from: AccountId,
    to: AccountId,
    name: &'a Reference,
    amount: Atoms,
    /// Abandoned trades may have paid for the rest, and their losers have that money back.
    covered: Atoms,
}

fn payments(ending: &Ending) -> Vec<Payment<'_>> {
    let (mut all, mut kept) = (Vec::new(), BTreeMap::<_, Atoms>::new());
    let redone = ending.redone.iter().filter(|_| ending.rules.holds_withdrawals());
    for Redone { sender, movement, outcome } in redone {
        let Some(((from, to), amount)) = movement.funds.as_transfer(*sender) else { continue };
        if ending.has_account(from) && outcome.is_err() {
            // A master keeps what it sent to a lost sub-account, and is not due that again.
            *kept.entry((to, from)).or_default() += amount;
        } else if !ending.has_account(from) || !ending.has_account(to) {
            all.push(Payment { from, to, name: &movement.reference, amount, covered: Atoms::ZERO });
        }
    }
    for it in &mut all {
        let kept = kept.entry((it.from, it.to)).or_default();
        let returned = it.amount.min(*kept);
        (*kept, it.amount) = (*kept - returned, it.amount - returned);
    }
    all.retain(|it| it.amount > Atoms::ZERO);
    all
}

/// Covers each payment as far as its payer's money goes, and gives the accounts whose deposits cannot stand as they were.
fn settle(
    deposits: &[&Custody],
    payments: &mut [Payment],
    ending: &Ending,
) -> BTreeMap<AccountId, Unbooked> {
    let named =
        payments.iter().flat_map(|it| [it.from, it.to]).chain(deposits.iter().map(|it| it.account));
    let lost = named.filter(|it| !ending.has_account(*it));
    let mut books = BTreeMap::from_iter(lost.map(|it| (it, Unbooked::default())));
    for it in ending.retaken.iter().filter(|it| is_lost(it, ending)) {
        books.entry(it.paid.account).or_default().spent += it.paid.amount - it.taken;
    }
    books.remove(&AccountId::VENUE);
    for deposit in deposits {
        books.entry(deposit.account).and_modify(|it| it.sent += deposit.amount);
    }
    for _ in 0..ROUNDS {
        for Payment { from, to, amount, covered, .. } in &mut *payments {
            let rest = *amount - *covered;
            let more =
                books.get(from).map_or(rest, |it| it.sent - it.spent).clamp(Atoms::ZERO, rest);
            *covered += more;
            books.entry(*from).and_modify(|it| it.spent += more);
            books.entry(*to).and_modify(|it| it.sent += more);
        }
    }
    for payment in payments {
        books.entry(payment.from).and_modify(|it| it.spent += payment.amount - payment.covered);
    }
    books
}

/// The account that a deposit made good after an earlier restore.
fn made_good(deposit: &Custody) -> Option<AccountId> {
    let rest = deposit.reference.as_ref()?.as_str().strip_prefix(MAKES_GOOD)?;
    rest.split(':').next()?.parse().ok().map(AccountId)
}

/// One line for each deposit that is abandoned, and what to do about those that cannot simply be sent again.
pub fn describe_deposits(deposits: &[Custody], ending: Option<&Ending>) -> Vec<String> {
    let line =
        |it: &Custody, advice: &str| format!("{}, is abandoned; {advice}", it.describe_deposit());
    let Some(ending) = ending else {
        let advice = "send it again, unless the custody feed shows it in the new history";
        return deposits.iter().map(|it| line(it, advice)).collect();
    };
    let mut deposits = Vec::from_iter(deposits);
    for event in &ending.repeated {
        let is_it = |deposit: &&Custody| matches!(event, Event::Custody(it) if **it == **deposit);
        deposits.iter().position(is_it).map(|at| deposits.remove(at));
    }
    let (needless, deposits): (Vec<_>, Vec<_>) = deposits
        .into_iter()
        .partition(|it| made_good(it).is_some_and(|it| ending.accounts.has(it)));
    let mut payments = payments(ending);
    let books = settle(&deposits, &mut payments, ending);

    let redone = ending.redone.iter().filter(|it| it.sender == AccountId::VENUE);
    let used_up = BTreeSet::from_iter(redone.map(|it| &it.movement.reference));
    let advice = |deposit: &Custody| {
        if books.contains_key(&deposit.account) {
            "do NOT send it as it was"
        } else if deposit.reference.as_ref().is_some_and(|it| used_up.contains(it)) {
            "send it under a new reference, since another has that one"
        } else {
            "send it again"
        }
    };
    let mut lines = Vec::from_iter(deposits.iter().map(|it| line(it, advice(it))));
    let is_back = "do NOT send it, since the account that it made good is back";
    lines.extend(needless.iter().map(|it| line(it, is_back)));

    let listed =
        BTreeSet::from_iter(deposits.iter().flat_map(|it| &it.reference).map(|it| it.as_str()));
    let mut advise = |what: String, reference: String| {
        if !listed.contains(&*reference) {
            lines.push(format!("{what}, under the reference {reference}"));
        }
    };
    for (account, Unbooked { sent, spent }) in books {
        let [due, sent, spent] = [(sent - spent).max(Atoms::ZERO), sent, spent].map(money);
        let what =
            format!("account {account} was sent {sent}, and paid {spent} that is not taken again");
        match ending.has_account(account) {
            true => advise(format!("{what}; send it only {due}"), "of its deposit".into()),
            false => advise(
                format!("{what}; this history has no such number, so open it again with {due}"),
                format!("{MAKES_GOOD}{account}"),
            ),
        }
    }
    let mut counts = BTreeMap::<_, u32>::new();
    for Payment { from, to, name, covered, .. } in
        payments.iter().filter(|it| ending.has_account(it.to))
    {
        let (count, covered) =
            (counts.entry(from).and_modify(|it| *it += 1).or_insert(1), money(*covered));
        advise(
            format!(
                "deposit {covered} to account {to}, which is what account {from} can pay of transfer {name}"
            ),
            format!("{MAKES_GOOD}{from}:{count}"),
        );
    }
    lines
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANN: AccountId = AccountId(1);
    const LOST: AccountId = AccountId(9);
    const UNIT: i128 = 1_000_000;

    fn pay(to: AccountId, amount: i128) -> Funds {
        Funds::Transfer { to, amount: Atoms(amount * UNIT) }
    }

    /// The lost account was sent 10, and has withdrawn so much.
    fn advice(moved: Vec<(AccountId, Funds)>, withdrawn: i128, more: &[Custody]) -> String {
        let reference: Reference = "bill".parse().unwrap();
        let redo = |(sender, funds)| {
            let runs = sender == ANN && matches!(funds, Funds::Transfer { .. });
            let outcome = if runs { Ok(()) } else { Err(Reject::UnknownAccount) };
            Redone { sender, movement: Movement { reference: reference.clone(), funds }, outcome }
        };
        let redone = moved.into_iter().map(redo).collect();
        let paid = PaidOut { account: LOST, reference, amount: Atoms(withdrawn * UNIT) };
        let retaken = vec![kestrel_machine::Retaken { paid, taken: Atoms::ZERO }];
        let mut ending = Ending { rules: Rules::NEWEST, redone, retaken, ..Ending::default() };
        ending.amended.reserved = 1..2;
        let wire = Custody { account: LOST, amount: Atoms(10 * UNIT), reference: None };
        describe_deposits(&[&[wire], more].concat(), Some(&ending)).join("\n")
    }

    #[test]
    fn a_lost_accounts_receiver_gets_what_that_accounts_own_money_covers() {
        let fund =
            |it| (ANN, Funds::SubAccountTransfer { sub_account: LOST, amount: Atoms(it * UNIT) });
        for (moved, withdrawn, received, reopened) in [
            (vec![(LOST, pay(ANN, 19))], 0, 10, 0),
            (vec![(LOST, pay(ANN, 10)), (ANN, pay(LOST, 11))], 10, 10, 1),
            (vec![fund(-10)], 0, 10, 0),
            (vec![fund(-7), fund(3)], 0, 4, 6),
        ] {
            let said = advice(moved, withdrawn, &[]);
            assert!(said.contains(&format!("deposit {received} to account 1")), "{said}");
            assert!(said.contains(&format!("open it again with {reopened},")), "{said}");
        }
    }

    #[test]
    fn a_sum_that_made_good_a_lost_account_is_listed_once_by_a_further_restore() {
        let (moved, name) = (vec![(LOST, pay(ANN, 3))], "lost-account:9:1");
        assert!(advice(moved.clone(), 0, &[]).ends_with(name));
        let sent = Custody { account: ANN, amount: Atoms(3 * UNIT), reference: name.parse().ok() };
        assert_eq!(advice(moved, 0, &[sent]).matches("3 to account 1").count(), 1);
    }
}
