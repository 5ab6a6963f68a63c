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
    // The transfer itself counts, and not the deposit that made it good.
    let pairs = BTreeSet::from_iter(payments.iter().map(|it| (it.from, it.to)));
    let repeats_payment = |deposit: &Custody| {
        let is_numbered = |it: &Reference| it.as_str().matches(':').count() == 2;
        deposit.reference.as_ref().is_some_and(is_numbered)
            && made_good(deposit).is_some_and(|from| pairs.contains(&(from, deposit.account)))
    };
    for deposit in deposits.iter().filter(|it| !repeats_payment(it)) {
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

/// Each deposit once, but for those that the backup has, even in its last entries. With each comes whether it may be
/// another history's, sent again.
fn abandoned(findings: &Findings, repeated: &[Event]) -> Vec<(HistoryId, Custody, bool)> {
    let Findings { deposits, kept_deposits: kept, .. } = findings;
    let mut repeated = Vec::from_iter(repeated);
    let (mut alike, mut all) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for (at, account, amount, reference) in kept.iter().chain(deposits) {
        alike.entry((account, amount, reference.is_some())).or_default().push(at.0);
    }
    alike.values_mut().for_each(|it| it.sort());
    let name = |(count, &(at, account, amount, ref reference)): (usize, &PastDeposit)| {
        // A backup's last entries run in blocks of the same numbers in each history.
        (account, amount, reference.clone().ok_or((at.1, count)))
    };
    let mut seen = BTreeSet::from_iter(kept.iter().map(|it| name((0, it))));
    let counted = deposits.chunk_by(|a, b| a == b).flat_map(|it| it.iter().enumerate());
    for (_, ((history, _), account, amount, reference)) in
        counted.filter(|it| seen.insert(name(*it)))
    {
        let deposit = Custody { account: *account, amount: *amount, reference: reference.clone() };
        let is_it = |it: &&Event| matches!(it, Event::Custody(it) if **it == deposit);
        if let Some(at) = repeated.iter().position(is_it) {
            repeated.remove(at);
        } else {
            // Two references tell two deposits apart.
            let rivals = [false, reference.is_none()].map(|it| alike.get(&(account, amount, it)));
            all.push((*history, deposit, rivals.into_iter().flatten().any(|it| it[0] < *history)));
        }
    }
    all
}

/// The deposits with which a later history may have made a lost account good, under any reference.
fn later_than(account: AccountId, all: &[(HistoryId, Custody, bool)]) -> Vec<&Custody> {
    let own = all.iter().filter(|it| it.1.account == account).map(|it| it.0).max();
    let is_later = |(history, it, _): &&(HistoryId, Custody, _)| {
        own.map_or(it.account.generation() > account.generation(), |own| own < *history)
    };
    all.iter().filter(is_later).map(|it| &it.1).filter(|it| made_good(it).is_none()).collect()
}

/// One line for each deposit that is abandoned, and what to do about those that cannot simply be sent again.
pub fn describe_deposits(findings: &Findings, ending: &Ending) -> Vec<String> {
    let line =
        |it: &Custody, advice: &str| format!("{}, is abandoned; {advice}", it.describe_deposit());
    let all = abandoned(findings, &ending.repeated);
    // It was worked out without a state.
    if ending.accounts.count() == 0 {
        let advice = "send it again, unless the custody feed shows it in the new history";
        return all.iter().map(|it| line(&it.1, advice)).collect();
    }
    let deposits = all.iter().filter(|it| !it.2).map(|it| &it.1);
    let (needless, deposits): (Vec<_>, Vec<_>) =
        deposits.partition(|it| made_good(it).is_some_and(|it| ending.has_account(it)));
    let mut payments = payments(ending);
    let books = settle(&deposits, &mut payments, ending);

    let redone = ending.redone.iter().filter(|it| it.sender == AccountId::VENUE);
    let used_up = BTreeSet::from_iter(redone.map(|it| &it.movement.reference));
    // Its customer's debts would not bind an account that is on its own.
    let master_of = |it| ending.masters.get(&it).filter(|_| !ending.accounts.has(it));
    let advice = |deposit: &Custody| {
        let to = master_of(deposit.account)
            .map_or(String::new(), |it| format!(", but to account {it}, which was its master"));
        if books.contains_key(&deposit.account) {
            "do NOT send it as it was".into()
        } else if deposit.reference.as_ref().is_some_and(|it| used_up.contains(it)) {
            format!("send it under a new reference, since another has that one{to}")
        } else {
            format!("send it again{to}")
        }
    };
    let mut lines = Vec::from_iter(deposits.iter().map(|it| line(it, &advice(it))));
    let is_back = "do NOT send it, since the account that it made good is back";
    lines.extend(needless.iter().map(|it| line(it, is_back)));
    for (stand_in, back) in needless.iter().filter_map(|it| Some((it.account, made_good(it)?))) {
        let spent = books.get(&stand_in).map_or(Atoms::ZERO, |it| it.spent - it.sent);
        lines.extend((spent > Atoms::ZERO).then(|| {
            format!(
                "recover {} from account {back}, which spent that as account {stand_in}",
                money(spent)
            )
        }));
    }
    let is_alike = "do NOT send it unless custody's books have it twice, since an earlier history has its like, \
                    and no two references tell them apart";
    lines.extend(all.iter().filter(|it| it.2).map(|it| line(&it.1, is_alike)));

    let listed =
        BTreeSet::from_iter(all.iter().flat_map(|it| &it.1.reference).map(|it| it.as_str()));
    let mut later = BTreeMap::new();
    let mut make_good = |what: String, reference: String, (lost, to, sum): (_, Option<_>, _)| {
        let later: &Vec<_> = later.entry(lost).or_insert_with(|| later_than(lost, &all));
        let is_it = |it: &&&Custody| it.amount == sum && to.is_none_or(|to| it.account == to);
        let doubt = match later.iter().find(is_it) {
            _ if listed.contains(&*reference) => return None,
            Some(it) => format!(
                "; but do NOT unless custody's books show that {}, was other money",
                it.describe_deposit()
            ),
            None if later.is_empty() => String::new(),
            None => "; less whatever a later history's deposits above have put back".into(),
        };
        Some(format!("{what}, under the reference {reference}{doubt}"))
    };
    for (account, Unbooked { sent, spent }) in books {
        let sum = (sent - spent).max(Atoms::ZERO);
        let [due, sent, spent] = [sum, sent, spent].map(money);
        let what =
            format!("account {account} was sent {sent}, and paid {spent} that is not taken again");
        let kin = master_of(account)
            .map_or(String::new(), |it| format!(", as a sub-account of account {it}"));
        lines.extend(match ending.has_account(account) {
            true => Some(format!("{what}; send it only {due}, under the reference of its deposit")),
            false => make_good(
                format!(
                    "{what}; this history has no such number, so open it again with {due}{kin}"
                ),
                format!("{MAKES_GOOD}{account}"),
                (account, None, sum),
            ),
        });
    }
    let mut counts = BTreeMap::<_, u32>::new();
    for &Payment { from, to, name, covered, .. } in
        payments.iter().filter(|it| ending.has_account(it.to))
    {
        let (count, sum) =
            (counts.entry(from).and_modify(|it| *it += 1).or_insert(1), money(covered));
        lines.extend(make_good(
            format!(
                "deposit {sum} to account {to}, which is what account {from} can pay of transfer {name}"
            ),
            format!("{MAKES_GOOD}{from}:{count}"),
            (from, Some(to), covered),
        ));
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
    fn advice(moved: Vec<(AccountId, Funds)>, withdrawn: i128, more: &[PastDeposit]) -> String {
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
        let wire = past(0, 1, (LOST, 10), None);
        describe([&[wire], more].concat(), vec![], ending).join("\n")
    }

    fn describe(
        deposits: Vec<PastDeposit>,
        kept: Vec<PastDeposit>,
        mut ending: Ending,
    ) -> Vec<String> {
        let mut findings = Findings { kept_deposits: kept.into_iter().collect(), ..<_>::default() };
        findings.note_deposits(deposits);
        // Another founder knows the same.
        findings.merge(findings.clone());
        ending.accounts = AccountIds::venue_alone();
        describe_deposits(&findings, &ending)
    }

    fn past(
        history: u64,
        block: u64,
        (to, sum): (AccountId, i128),
        name: Option<&str>,
    ) -> PastDeposit {
        let block = BlockId { number: BlockNumber(block), lane: Lane::Fast };
        ((HistoryId(history), block), to, Atoms(sum * UNIT), name.map(|it| it.parse().unwrap()))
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
        let sent = past(1, 5, (ANN, 3), Some(name));
        assert_eq!(advice(moved, 0, &[sent]).matches("3 to account 1").count(), 1);
    }

    #[test]
    fn a_sum_that_was_put_back_under_another_reference_is_not_to_be_sent_twice() {
        for (sent, advised) in [((ANN, 3), "deposit 3 to"), ((AccountId(10), 7), "again with 7")] {
            let said = advice(vec![(LOST, pay(ANN, 3))], 0, &[past(1, 5, sent, None)]);
            let line = said.lines().find(|it| it.contains(advised) && it.contains("account 9"));
            assert!(line.unwrap().contains("do NOT"), "{said}");
        }
    }

    #[test]
    fn a_reopened_accounts_money_counts_once_if_its_old_number_is_set_aside() {
        let paid =
            PaidOut { account: LOST, reference: "out".parse().unwrap(), amount: Atoms(UNIT) };
        let retaken = vec![kestrel_machine::Retaken { paid, taken: Atoms::ZERO }];
        let mut ending = Ending { rules: Rules::NEWEST, retaken, ..Ending::default() };
        ending.amended.reserved = 1..2;
        let deposits =
            vec![past(1, 1, (ANN, 3), None), past(2, 1, (LOST, 3), Some("lost-account:1"))];
        let said = describe(deposits, vec![], ending).join("\n");
        assert!(
            said.contains("again with 0,") && said.contains("recover 1 from account 1"),
            "{said}"
        );
    }

    #[test]
    fn a_transfer_that_was_made_good_counts_once_if_its_receiver_is_lost_too() {
        let sent = past(1, 5, (AccountId(8), 3), Some("lost-account:9:1"));
        let said = advice(vec![(LOST, pay(AccountId(8), 3))], 0, &[sent]);
        assert!(said.contains("account 8 was sent 3,"), "{said}");
    }

    #[test]
    fn a_former_sub_accounts_deposit_is_to_go_to_its_master() {
        let mut ending = Ending { masters: [(LOST, ANN)].into(), ..Ending::default() };
        ending.amended.reserved = 1..10;
        let said = describe(vec![past(0, 1, (LOST, 3), None)], vec![], ending);
        assert!(said[0].contains("but to account 1,"), "{said:?}");
    }

    #[test]
    fn a_plain_deposit_is_to_be_sent_again_only_if_no_earlier_history_has_its_like() {
        let [first, second, rerun, resent] =
            [(0, 5), (0, 6), (1, 5), (1, 9)].map(|it| past(it.0, it.1, (ANN, 3), None));
        for (deposits, kept, lines, to_send) in [
            (vec![first.clone(), second], vec![], 2, 2),
            (vec![first.clone(), resent.clone()], vec![], 2, 1),
            (vec![first.clone(), first.clone(), rerun.clone()], vec![], 2, 2),
            ([0, 1].map(|it| past(it, it + 1, (ANN, 3), Some("wire"))).into(), vec![], 1, 1),
            (vec![rerun], vec![first.clone()], 0, 0),
            (vec![resent], vec![first], 1, 0),
        ] {
            let mut ending = Ending::default();
            ending.amended.reserved = 1..2;
            let said = describe(deposits, kept, ending);
            let again = said.iter().filter(|it| it.ends_with("send it again")).count();
            assert_eq!((said.len(), again), (lines, to_send), "{said:?}");
        }
    }
}
