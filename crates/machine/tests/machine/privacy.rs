//! Who sees an account, through programs and queries: `docs/privacy.md`.

use crate::venue::*;
use kestrel_examples::probe::{self, Step};
use kestrel_types::*;

const REFUSED: Revert = Revert::Refused(Reject::NotPermitted);

/// Every host call whose reply depends on an account's money.
fn looks(at: AccountId) -> [Step; 5] {
    [
        probe::account(at),
        probe::current_account(at),
        probe::current_totals(at),
        probe::appraise(at, true),
        probe::require_margin(at, Atoms(1)).handled(),
    ]
}

/// Alice has deployed a probe, and Bob holds a position against her.
fn with_probe(rules: Rules) -> (Venue, AccountId) {
    let mut venue = Venue::under(rules, 3);
    let program = venue.deploy(probe::deploy(&[]));
    venue.send(ALICE, [limit(1, Side::Sell, MARK, 1_000)]);
    venue.send(BOB, [immediate(Side::Buy, MARK, 1_000)]);
    (venue, program)
}

fn is_refusal(receipt: &Receipt) -> bool {
    match &receipt.outcome {
        Ok(_) => {
            let seen: Vec<probe::Seen> = kestrel_examples::output(receipt).unwrap();
            [probe::abi::NONE, probe::abi::Refusal::NotPermitted.status()].contains(&seen[0].status)
        }
        Err(revert) => *revert == REFUSED || panic!("{revert}"),
    }
}

/// Whether a program that `sender` calls sees an account. Every way of looking must agree, in real
/// calls and in dry runs.
fn sees(venue: &mut Venue, sender: AccountId, program: AccountId, at: AccountId) -> bool {
    let calls = looks(at).map(|look| probe::call(program, &[look], Grant::default()));
    calls.iter().for_each(|call| venue.queue(sender, call.clone()));
    let mut receipts = venue.settle();
    receipts.extend(calls.map(|call| match venue.ask(Query::DryRun { sender, call }) {
        Reply::DryRun(receipt) => receipt,
        other => panic!("{other:?}"),
    }));
    let refused = receipts.iter().filter(|it| is_refusal(it)).count();
    assert!(refused == 0 || refused == 10, "{refused} of 10 looks were refused");
    refused == 0
}

fn is_shown(venue: &mut Venue, account: AccountId, viewer: Option<AccountId>) -> bool {
    venue.ask(Query::Rules);
    match venue.machine.query(&Query::ShownAccount { account, viewer }) {
        Ok((_, reply)) => reply == Reply::Account(venue.account(account)) || panic!("{reply:?}"),
        Err(error) => error != QueryError::Rejected(Reject::NotPermitted) && panic!("{error}"),
    }
}

fn set_viewer(venue: &mut Venue, viewer: AccountId, sees: bool) {
    assert_eq!(venue.send(BOB, [Op::SetViewer { viewer, sees }]), [Event::Done]);
}

#[test]
fn a_program_sees_its_caller_and_programs_and_nobody_else() {
    let (mut venue, program) = with_probe(Rules(2));
    assert!(sees(&mut venue, CAROL, program, BOB), "stored logs replay as they ran");
    venue.seal_all();
    venue.apply(Entry::Activate(Rules::NEWEST));
    let other = venue.deploy(probe::deploy(&[]));
    assert!(sees(&mut venue, BOB, program, BOB));
    for hidden in [BOB, ALICE, AccountId::VENUE] {
        assert!(!sees(&mut venue, CAROL, program, hidden));
        assert!(!is_shown(&mut venue, hidden, Some(CAROL)));
    }
    assert!(sees(&mut venue, CAROL, program, other));
    assert!(is_shown(&mut venue, other, None));

    let passed_on = probe::call_probe(other, &[probe::account(BOB)], Grant::default());
    venue.queue_script(BOB, program, &[passed_on]);
    assert_eq!(venue.settle()[0].outcome, Err(REFUSED), "Bob did not call the second program");
}

#[test]
fn an_account_opens_itself_to_a_program_or_its_deployer_and_closes_again() {
    let (mut venue, program) = with_probe(Rules::NEWEST);
    set_viewer(&mut venue, CAROL, true);
    assert!(is_shown(&mut venue, BOB, Some(CAROL)) && !is_shown(&mut venue, BOB, Some(ALICE)));
    assert!(!is_shown(&mut venue, CAROL, Some(BOB)), "it works one way");
    assert!(!sees(&mut venue, CAROL, program, BOB), "a viewer's sight is not its callee's");
    for viewer in [program, ALICE] {
        set_viewer(&mut venue, viewer, true);
        assert!(sees(&mut venue, CAROL, program, BOB));
        set_viewer(&mut venue, viewer, false);
        assert!(!sees(&mut venue, CAROL, program, BOB));
    }
    assert_eq!(venue.ask(Query::Viewers(BOB)), Reply::Accounts(vec![CAROL]));
}

#[test]
fn closing_counts_for_a_call_that_was_already_planned() {
    let (mut venue, program) = with_probe(Rules::NEWEST);
    set_viewer(&mut venue, program, true);
    venue.queue_script(CAROL, program, &[probe::account(BOB)]);
    venue.seal_all();
    let plan = venue.machine.plan();
    while plan.step() {}
    set_viewer(&mut venue, program, false);
    assert_eq!(venue.seal_all()[0].outcome, Err(REFUSED));
}

#[test]
fn the_gas_of_a_refused_look_says_nothing_of_the_account() {
    let (mut venue, program) = with_probe(Rules::NEWEST);
    // Bob has a position, and this block touches him. Carol has neither.
    venue.queue_script(BOB, program, &[probe::take(BOB, Atoms(1))]);
    for look in [BOB, CAROL].into_iter().flat_map(looks) {
        venue.queue_script(ALICE, program, &[look.handled(), probe::spin(100)]);
    }
    let told = |it: &Receipt| (it.gas, it.late_gas, it.outcome.clone());
    let receipts: Vec<_> = venue.settle()[1..].iter().map(told).collect();
    assert_eq!(receipts[..5], receipts[5..]);

    let terms = MarketTerms::default();
    let spec = MarketSpec { name: "ETH".into(), tick_value: 100, lot_decimals: 0, terms };
    venue.send(AccountId::VENUE, [admin(Admin::ListMarket { spec, mark: Ticks(MARK) })]);
    venue.queue_script(ALICE, program, &[probe::account(BOB).handled(), probe::spin(100)]);
    assert_eq!(venue.settle()[0].late_gas, receipts[0].1 + Gas(50), "it pays for each market");
}

#[test]
fn an_account_is_public_and_listed_just_while_it_can_be_liquidated() {
    let (mut venue, program) = with_probe(Rules::NEWEST);
    let spare = venue.account(BOB).withdrawable;
    venue.send(BOB, [Op::Withdraw(spare.into())]);
    let listed = |venue: &mut Venue| venue.ask(Query::Liquidatable(AccountId(0)));
    let mut mark = MARK;
    while venue.account(BOB).equity >= venue.account(BOB).maintenance_margin {
        assert_eq!(listed(&mut venue), Reply::Accounts(vec![]));
        assert!(!is_shown(&mut venue, BOB, None));
        mark -= 1;
        venue.send_with(AccountId::VENUE, ORACLE, [Op::SetPrices(vec![(MARKET, Ticks(mark))])]);
        venue.seal_all();
    }
    assert_eq!(listed(&mut venue), Reply::Accounts(vec![BOB]));
    assert_eq!(venue.ask(Query::Liquidatable(CAROL)), Reply::Accounts(vec![]));
    assert!(is_shown(&mut venue, BOB, None) && sees(&mut venue, CAROL, program, BOB));

    let set_status = |status| [admin(Admin::SetStatus { market: MARKET, status })];
    venue.send(AccountId::VENUE, set_status(MarketStatus::Halted));
    venue.queue_script(CAROL, program, &[probe::liquidate(BOB, MARKET)]);
    assert_eq!(venue.settle()[0].outcome, Err(Revert::Refused(Reject::NotLiquidatable)));
    assert!(!is_shown(&mut venue, BOB, None));
    venue.send(AccountId::VENUE, set_status(MarketStatus::Open));

    venue.send(AccountId::VENUE, [admin(Admin::Deposit { account: BOB, amount: FUNDS })]);
    assert_eq!(listed(&mut venue), Reply::Accounts(vec![]));
    assert!(!is_shown(&mut venue, BOB, None) && !sees(&mut venue, CAROL, program, BOB));
}

#[test]
fn only_an_owner_opens_an_account_and_only_to_so_many() {
    let mut venue = Venue::new(66);
    let open = |viewer| Op::SetViewer { viewer: AccountId(viewer), sees: true };
    for (number, role) in [(1, Role::Trader), (2, Role::Reader)] {
        venue.send(ALICE, [Op::AddKey(KeyGrant { key: key(100 + number), role }.into())]);
        let events = venue.send_with(ALICE, KeyId(number), [open(2)]);
        assert_eq!(rejection(&events), Some(Reject::NotPermitted));
    }
    assert_eq!(rejection(&venue.send(ALICE, [open(67)])), Some(Reject::UnknownAccount));
    assert_eq!(venue.send(ALICE, (2..66).chain([2]).map(open)), vec![Event::Done; 65]);
    assert_eq!(rejection(&venue.send(ALICE, [open(66)])), Some(Reject::TableFull));
}
