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

/// What tells two deposits of one sum apart. The account does not, since a restore may have told the operator to send
/// a deposit to another, or the first may have been the wrong one.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Likeness<'a> {
    Named(&'a Reference),
    NamedOf(AccountId),
    UnnamedOf(AccountId),
}

/// Deposits by sum and likeness, each with its history and account.
struct Likes<'a> {
    all: BTreeMap<(Atoms, Likeness<'a>), BTreeSet<(HistoryId, AccountId)>>,
    ending: &'a Ending,
}

impl<'a> Likes<'a> {
    fn new(deposits: impl IntoIterator<Item = &'a PastDeposit>, ending: &'a Ending) -> Self {
        use Likeness::*;
        let mut all = BTreeMap::<_, BTreeSet<_>>::new();
        for &((history, _), account, amount, ref reference) in deposits {
            let own = match reference {
                Some(reference) => vec![Named(reference), NamedOf(customer(account, ending))],
                None => vec![UnnamedOf(customer(account, ending))],
            };
            for likeness in own {
                all.entry((amount, likeness)).or_default().insert((history, account));
            }
        }
        Self { all, ending }
    }

    /// Those that may be the same money as a deposit.
    fn of(&self, deposit: &'a PastDeposit) -> impl Iterator<Item = (HistoryId, AccountId)> {
        use Likeness::*;
        let &((own, _), account, amount, ref reference) = deposit;
        let customer = customer(account, self.ending);
        let likenesses = [reference.as_ref().map_or(NamedOf(customer), Named), UnnamedOf(customer)];
        let likes = likenesses.into_iter().filter_map(move |it| self.all.get(&(amount, it)));
        likes.flatten().copied().filter(move |it| it.0 != own)
    }
}

fn customer(account: AccountId, ending: &Ending) -> AccountId {
    *ending.masters.get(&account).unwrap_or(&account)
}

/// An abandoned deposit.
struct Listed {
    history: HistoryId,
    deposit: Custody,
    /// What to say in place of any advice to send it, if it may be money that another history accounts for.
    doubt: Option<&'static str>,
    /// Another customer's account, to which another history sent it.
    rival: Option<AccountId>,
}

const HAS_LIKE: &str = "do NOT send it unless custody's books have it twice, since an earlier history has its like, \
                        and no two references tell them apart";
const LIKE_IS_REVERSED: &str = "do NOT send it unless custody still holds that money, since another history \
                                reversed its like";
const SUM_DIFFERS: &str = "do NOT send it unless custody's books have this very sum, since another history has \
                           another sum under its reference";

/// The abandoned deposits that were reversed, each at the moment of its reversal.
fn reversed(findings: &Findings) -> Vec<PastDeposit> {
    let deposit = |((at, _), _, it): &PastMovement| match it.funds {
        Funds::Deposit { account, amount } => {
            Some((*at, account, amount, Some(it.reference.clone())))
        }
        _ => None,
    };
    findings.movements.iter().filter_map(deposit).collect()
}

fn listed(&((history, _), account, amount, ref reference): &PastDeposit) -> Listed {
    let deposit = Custody { account, amount, reference: reference.clone() };
    Listed { history, deposit, doubt: None, rival: None }
}

/// One of the sums may have been mistyped, and nothing shows which.
fn references_of_several_sums<'a>(
    deposits: impl Iterator<Item = &'a PastDeposit>,
) -> BTreeSet<&'a Reference> {
    let named = deposits.filter_map(|(.., amount, reference)| Some((reference.as_ref()?, amount)));
    let mut first_sums = BTreeMap::new();
    let differing = named.filter(|&(name, sum)| *first_sums.entry(name).or_insert(sum) != sum);
    differing.map(|it| it.0).collect()
}

/// Each deposit once, but for those that the backup has, even in its last entries.
fn abandoned(findings: &Findings, reversed: &[PastDeposit], ending: &Ending) -> Vec<Listed> {
    let Findings { deposits, kept_deposits: kept, .. } = findings;
    let standing = Likes::new(kept.iter().chain(deposits), ending);
    let reversed = Likes::new(reversed, ending);
    let disputed = references_of_several_sums(kept.iter().chain(deposits));
    let (mut repeated, mut all) = (Vec::from_iter(&ending.repeated), Vec::new());
    let name = |(count, &(at, account, amount, ref reference)): (usize, &PastDeposit)| {
        // A backup's last entries run in blocks of the same numbers in each history.
        (account, amount, reference.clone().ok_or((at.1, count)))
    };
    let mut seen = BTreeSet::from_iter(kept.iter().map(|it| name((0, it))));
    let counted = deposits.chunk_by(|a, b| a == b).flat_map(|it| it.iter().enumerate());
    for (_, past) in counted.filter(|it| seen.insert(name(*it))) {
        let Listed { history, deposit, .. } = listed(past);
        let is_it = |it: &&Event| matches!(it, Event::Custody(it) if **it == deposit);
        if let Some(at) = repeated.iter().position(is_it) {
            repeated.remove(at);
        } else {
            let has_like = standing.of(past).any(|it| it.0 < history).then_some(HAS_LIKE);
            let is_reversed = reversed.of(past).next().map(|_| LIKE_IS_REVERSED);
            let sum_differs =
                past.3.as_ref().filter(|it| disputed.contains(it)).map(|_| SUM_DIFFERS);
            let doubt = has_like.or(is_reversed).or(sum_differs);
            let is_anothers =
                |it: &AccountId| customer(*it, ending) != customer(deposit.account, ending);
            let rival = standing.of(past).map(|it| it.1).filter(is_anothers).last();
            all.push(Listed { history, deposit, doubt, rival });
        }
    }
    all
}

/// The deposits with which a later history may have made a lost account good, under any reference.
fn later_than(account: AccountId, [all, reversed]: [&[Listed]; 2]) -> Vec<&Custody> {
    let own = all.iter().filter(|it| it.deposit.account == account).map(|it| it.history).max();
    let is_later = |Listed { history, deposit, .. }: &&Listed| {
        own.map_or(deposit.account.generation() > account.generation(), |own| own < *history)
    };
    let standing = all.iter().filter(|it| made_good(&it.deposit).is_none());
    let reversed =
        reversed.iter().filter(|it| made_good(&it.deposit).is_none_or(|it| it == account));
    standing.chain(reversed).filter(is_later).map(|it| &it.deposit).collect()
}

/// One line for each deposit that is abandoned, and what to do about those that cannot simply be sent again.
pub fn describe_deposits(findings: &Findings, ending: &Ending) -> Vec<String> {
    let line =
        |it: &Custody, advice: &str| format!("{}, is abandoned; {advice}", it.describe_deposit());
    let reversed = reversed(findings);
    let all = abandoned(findings, &reversed, ending);
    let reversed = Vec::from_iter(reversed.iter().map(listed));
    // It was worked out without a state.
    if ending.accounts.count() == 0 {
        let advice = "send it again, unless the custody feed shows it in the new history";
        return all.iter().map(|it| line(&it.deposit, it.doubt.unwrap_or(advice))).collect();
    }
    let sure = all.iter().filter(|it| it.doubt.is_none());
    let (needless, due): (Vec<_>, Vec<_>) =
        sure.partition(|it| made_good(&it.deposit).is_some_and(|it| ending.has_account(it)));
    let [needless, deposits] =
        [&needless, &due].map(|it| Vec::from_iter(it.iter().map(|it| &it.deposit)));
    let mut payments = payments(ending);
    let books = settle(&deposits, &mut payments, ending);

    let redone = ending.redone.iter().filter(|it| it.sender == AccountId::VENUE);
    let used_up = BTreeSet::from_iter(redone.map(|it| &it.movement.reference));
    // Its customer's debts would not bind an account that is on its own.
    let master_of = |it| ending.masters.get(&it).filter(|_| !ending.accounts.has(it));
    let advice = |Listed { deposit, rival, .. }: &Listed| {
        let mut to = master_of(deposit.account)
            .map_or(String::new(), |it| format!(", but to account {it}, which was its master"));
        to.extend(rival.map(|it| {
            format!("; FIRST ask custody whose it is, since another history had it in account {it}")
        }));
        if books.contains_key(&deposit.account) {
            "do NOT send it as it was".into()
        } else if deposit.reference.as_ref().is_some_and(|it| used_up.contains(it)) {
            format!("send it under a new reference, since another has that one{to}")
        } else {
            format!("send it again{to}")
        }
    };
    let mut lines = Vec::from_iter(due.iter().map(|it| line(&it.deposit, &advice(it))));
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
    lines.extend(all.iter().filter_map(|it| Some(line(&it.deposit, it.doubt?))));

    let listed =
        BTreeSet::from_iter(all.iter().flat_map(|it| &it.deposit.reference).map(|it| it.as_str()));
    let mut later = BTreeMap::new();
    let mut make_good = |what: String, reference: String, (lost, to, sum): (_, Option<_>, _)| {
        let later: &Vec<_> =
            later.entry(lost).or_insert_with(|| later_than(lost, [&all, &reversed]));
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
    fn a_deposit_that_was_sent_again_to_another_account_is_advised_once() {
        let (stranger, wire) = (AccountId(2), Some("wire"));
        // Where a later history had the sum, the two references, and how many deposits are to be sent.
        for (to, [first, second], to_send) in [
            (ANN, [wire, wire], 1),
            (stranger, [wire, wire], 1),
            (ANN, [None, None], 1),
            (ANN, [wire, None], 1),
            (ANN, [wire, Some("other")], 2),
            (stranger, [None, None], 2),
        ] {
            let [first, second] = [past(0, 1, (LOST, 3), first), past(1, 5, (to, 3), second)];
            let advice = |deposits, kept| {
                let mut ending = Ending { masters: [(LOST, ANN)].into(), ..Ending::default() };
                ending.amended.reserved = 1..10;
                let said = describe(deposits, kept, ending);
                (said.len(), said.iter().filter(|it| it.contains("send it again")).count())
            };
            assert_eq!(advice(vec![first.clone(), second.clone()], vec![]), (2, to_send));
            assert_eq!(advice(vec![second], vec![first]), (1, to_send - 1));
        }
    }

    #[test]
    fn neither_a_mistyped_sum_nor_its_correction_is_advised_unchecked() {
        for to in [ANN, AccountId(2)] {
            let typo = past(0, 1, (ANN, 500), Some("wire"));
            let correction = past(1, 5, (to, 5), Some("wire"));
            let doubted = |deposits, kept| {
                let mut ending = Ending::default();
                ending.amended.reserved = 1..10;
                let said = describe(deposits, kept, ending);
                Vec::from_iter(said.iter().map(|it| it.ends_with(SUM_DIFFERS)))
            };
            let other = past(1, 6, (ANN, 7), Some("other"));
            let all = vec![typo.clone(), correction.clone(), other];
            assert_eq!(doubted(all, vec![]), [false, true, true]);
            assert_eq!(doubted(vec![correction], vec![typo]), [true]);
        }
    }

    #[test]
    fn a_deposit_is_not_advised_if_another_history_reversed_its_like() {
        // The deposit that stands, the history that reversed `wire`, and whether the first is to be sent.
        for (deposit, reverser, is_advised) in [
            (past(0, 1, (AccountId(2), 3), Some("wire")), 1, false),
            (past(2, 1, (AccountId(2), 3), Some("wire")), 1, false),
            (past(0, 1, (ANN, 3), None), 1, false),
            (past(0, 1, (ANN, 3), None), 0, true),
            (past(0, 1, (ANN, 3), Some("other")), 1, true),
            (past(0, 1, (ANN, 4), Some("wire")), 1, true),
        ] {
            let said = with_reversal(deposit, past(reverser, 5, (ANN, 3), Some("wire")));
            assert_eq!(!said.contains("do NOT"), is_advised, "{said}");
        }
    }

    #[test]
    fn a_lost_account_is_not_made_good_again_with_a_sum_that_was_reversed() {
        let reversed = past(1, 5, (AccountId(10), 3), Some("lost-account:9"));
        let said = with_reversal(past(0, 1, (LOST, 3), Some("wire")), reversed);
        let line = said.lines().find(|it| it.contains("open it again with 3"));
        assert!(line.unwrap().contains("do NOT"), "{said}");
    }

    fn with_reversal(deposit: PastDeposit, (at, account, amount, name): PastDeposit) -> String {
        let funds = Funds::Deposit { account, amount };
        let movement = Movement { reference: name.unwrap(), funds };
        let mut findings = Findings::default();
        findings.movements.insert(((at, UpdateSeq(0)), AccountId::VENUE, movement));
        findings.note_deposits(vec![deposit]);
        let mut ending = Ending { accounts: AccountIds::venue_alone(), ..Ending::default() };
        ending.amended.reserved = 1..3;
        describe_deposits(&findings, &ending).join("\n")
    }

    #[test]
    fn custody_decides_between_two_customers_that_histories_gave_one_deposit() {
        for (to, is_asked) in [(AccountId(2), true), (ANN, false)] {
            let deposits = [(0, LOST), (1, to)].map(|it| past(it.0, 1, (it.1, 3), Some("wire")));
            let mut ending = Ending { masters: [(LOST, ANN)].into(), ..Ending::default() };
            ending.amended.reserved = 1..10;
            let said = describe(deposits.into(), vec![], ending);
            assert_eq!(said[0].contains("another history had it in account"), is_asked, "{said:?}");
        }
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
