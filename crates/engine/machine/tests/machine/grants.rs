//! A lasting grant lets a program do what it says, and no more.

use crate::{operators::add, restores::reloaded, upgrades::sandbox, venue::*};
use kestrel_examples::probe::*;
use kestrel_types::*;

const REFUSED: Result<bytes::Bytes, Revert> = Err(Revert::Refused(Reject::NotPermitted));

/// To spend 100 atoms, and to buy 10 lots within 1% of the mark.
pub fn grant(program: AccountId, until: Millis) -> Op {
    let markets = vec![GrantedLots { market: MARKET, buy: Lots(10), sell: Lots(0) }];
    let grant = LastingGrant { until, spend: Atoms(100), band: Ppm(10_000), markets };
    Op::Grant { program, grant: Some(grant.into()) }
}

/// Carol has given that grant for half a minute.
fn trusted() -> (Venue, AccountId) {
    let (mut venue, program) = sandbox();
    assert_eq!(rejection(&venue.send(CAROL, [grant(program, START + Millis(30_000))])), None);
    (venue, program)
}

fn take_granted(amount: i128) -> Step {
    take(CAROL, Atoms(amount)).granted()
}

#[test]
fn takes_add_up_across_calls_and_blocks_but_not_those_that_revert() {
    let (mut venue, program) = trusted();
    for steps in [&[take_granted(90), abort("no")][..], &[take_granted(60)], &[take_granted(41)]] {
        venue.queue_script(BOB, program, steps);
    }
    assert_eq!(
        Vec::from_iter(venue.settle().iter().map(|it| it.outcome.is_ok())),
        [false, true, false]
    );
    let other = venue.deploy(deploy(&[]));
    for (program, step) in
        [(program, take_granted(41)), (program, take(CAROL, Atoms(1))), (other, take_granted(1))]
    {
        assert_eq!(venue.script(program, &[step]).outcome, REFUSED);
    }
    assert!(venue.script(program, &[take_granted(-5)]).outcome.is_err());
    assert!(venue.script(program, &[take_granted(40)]).outcome.is_ok());
}

#[test]
fn orders_keep_to_the_side_the_lots_and_the_band_and_never_rest() {
    let (mut venue, program) = trusted();
    venue.send(ALICE, [limit(1, Side::Sell, MARK + 10, 4), limit(2, Side::Sell, MARK + 11, 50)]);
    let send =
        |venue: &mut Venue, op| venue.script(program, &[orders(CAROL, &[op]).granted()]).outcome;
    assert!(send(&mut venue, immediate(Side::Buy, MARK + 11, 10)).is_ok());
    assert_eq!(venue.position(CAROL), 4);
    let cancel_all = Op::CancelAll { market: None };
    for op in [
        immediate(Side::Buy, MARK, 7),
        immediate(Side::Sell, MARK, 1),
        limit(1, Side::Buy, MARK, 1),
        cancel_all,
    ] {
        assert_eq!(send(&mut venue, op), REFUSED);
    }
    let Reply::Grants(left) = venue.ask(Query::Grants(CAROL)) else { unreachable!() };
    assert_eq!(left[0].1.markets[0].buy, Lots(6));
}

#[test]
fn a_grant_ends_with_its_revocation_its_time_an_upgrade_or_a_restore() {
    let ends: [fn(&mut Venue, AccountId); 4] = [
        |venue, program| drop(venue.send(CAROL, [Op::Grant { program, grant: None }])),
        |venue, _| drop(venue.seconds(30)),
        |venue, program| {
            venue.announce(program, upgrade(1, &[]));
            venue.seconds(6);
        },
        |venue, _| {
            venue.apply(Entry::Branch(HistoryId(1 << 37)));
            venue.apply(Entry::Restore(Box::default()));
        },
    ];
    for (end, wait) in ends.into_iter().zip([0, 31_000, 7_000, 0]) {
        let (mut venue, program) = trusted();
        venue
            .script(program, &[wake(1, START + Millis(4_000 + wait), 100_000, &[take_granted(1)])]);
        end(&mut venue, program);
        assert_eq!(venue.seconds(4).pop().unwrap().outcome, REFUSED);
        assert_eq!(venue.ask(Query::Grants(CAROL)), Reply::Grants(vec![]));
    }
}

#[test]
fn a_revoked_keys_grants_end_in_the_whole_family_and_those_of_other_keys_stay() {
    let ((mut venue, kept), sub) = (trusted(), AccountId(6));
    let thiefs = venue.deploy(deploy(&[]));
    venue.send(CAROL, [add(9, Role::Owner), Op::OpenSubAccount("desk".into())]);
    venue.close();
    for account in [CAROL, sub] {
        let events = venue.send_with(account, KeyId(1), [grant(thiefs, START + Millis(30_000))]);
        assert_eq!(rejection(&events), None);
    }
    let mut venue = reloaded(venue);
    venue.accepts(CAROL, Op::RevokeKey(KeyId(1)));
    assert_eq!(venue.ask(Query::Grants(sub)), Reply::Grants(vec![]));
    assert_eq!(venue.script(thiefs, &[take_granted(1)]).outcome, REFUSED);
    assert!(venue.script(kept, &[take_granted(1)]).outcome.is_ok());
}

#[test]
fn a_receipt_shows_no_other_accounts_fills_under_a_grant() {
    let (mut venue, program) = trusted();
    venue.send(ALICE, [limit(1, Side::Sell, MARK, 2)]);
    for sender in [BOB, CAROL] {
        let buy = orders(CAROL, &[immediate(Side::Buy, MARK, 1)]).granted();
        venue.queue_script(sender, program, &[buy]);
    }
    assert_eq!(Vec::from_iter(venue.settle().iter().map(|it| it.fills.len())), [0, 1]);
    assert_eq!(venue.position(CAROL), 2);
}

#[test]
fn a_migration_cannot_use_what_was_granted_to_the_old_code() {
    let (mut venue, program) = trusted();
    venue.announce(program, upgrade(1, &[take_granted(100), pay(ALICE, Atoms(100))]));
    assert_eq!(venue.seconds(6)[0].outcome, REFUSED);
}

#[test]
fn a_grant_gets_round_neither_a_status_nor_a_ceiling() {
    let (mut venue, program) = trusted();
    let bar = Admin::SetAccountStatus { account: CAROL, status: AccountStatus::NoWithdrawals };
    venue.send(AccountId::VENUE, [admin(bar), crate::controls::ceilings(CAROL, None, Some(5))]);
    for step in [take_granted(1), orders(CAROL, &[immediate(Side::Buy, MARK, 1)]).granted()] {
        assert_eq!(
            venue.script(program, &[step]).outcome,
            Err(Revert::Refused(Reject::AccountRestricted))
        );
    }
}
