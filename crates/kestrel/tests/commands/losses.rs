//! Bankruptcies, what goes with a position, and the venue's own money.

use crate::Up;
use kestrel_types::{Admin, Guards, Millis, Query, Reply};

/// Lists markets at 100 without fees, and opens accounts from 13 with keys `a`, `b` and so on.
fn set_up(up: &Up, markets: &[&str], deposits: &[u32]) {
    for name in markets {
        let free = "--maker-fee 0 --taker-fee 0";
        up.play(&format!(
            "admin list {name} --lot-decimals 0 --tick 1 --mark 100 {free} => listed"
        ));
    }
    for (key, deposit) in ('a'..).zip(deposits) {
        up.play(&format!("admin open-account --new-key {key} --deposit {deposit} => opened"));
    }
}

fn a_crash_empties_the_fund(up: &Up) {
    set_up(up, &["X", "Y"], &[1_100_000, 1_000_000, 10_000_000, 1_000_000, 10_000_000]);
    // The fund starts with a million, so 3 of the missing 4 fall on the gains of the fall.
    up.play(
        "order sell 100000 X 100 --key b => accepted
         order buy 100000 X 100 --key a => bought
         order sell 100000 Y 100 --key c => accepted
         order buy 100000 Y 100 --key a => bought
         admin price X 99 => done
         admin price Y 50 => done
         admin price Y 50 => done
         fills --key c ~> (order -, deleveraged
         venue => insurance fund 0 debt 0",
    );
}

/// The only winner has a wild price against it, which never stands.
fn another_follows(up: &Up) {
    up.play(
        "order sell 100000 X 99 --key b => accepted
         order buy 100000 X 99 --key d => bought
         order sell 200000 Y 50 --key e => accepted
         order buy 200000 Y 50 --key b => bought",
    );
    up.set(Query::Marks, |reply| {
        let Reply::Marks(marks) = reply else { panic!("{reply:?}") };
        Admin::SetGuards(Guards { jump_wait: Millis(60_000), ..marks.guards })
    });
    up.play(
        "admin price Y 37 => a jump must be sent again
         admin price X 79 => done
         fills --key d ~> sold 100000 X at 79",
    );
}

#[test]
fn a_bankruptcy_falls_on_the_fund_and_then_on_its_gains() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    a_crash_empties_the_fund(&up);
    up.play(
        "fills --key c => bought 100000 Y at 80
         fund => X 100000 9900000 0 50000000
         status ~> the insurance fund has 0, down from 1000000
         status ~> the insurance fund holds long X worth 9900000
         admin cap X 70000000 => done
         fund => X 100000 9900000 0 70000000
         account --key b => equity 1100000
         account --key c => equity 12000000
         admin deposit 14 1000000 => deposit",
    );
    another_follows(&up);
    up.play(
        "venue => insurance fund 0 debt 0
         account --key b => equity 3100000
         account --key e => equity 10000000",
    );
}

#[test]
fn debt_from_earlier_rules_shows_until_it_is_repaid() {
    let dir = tempfile::tempdir().unwrap();
    let _founded = crate::found_under(dir.path(), 2);
    let up = Up::start(dir.path());
    a_crash_empties_the_fund(&up);
    another_follows(&up);
    up.play(
        "cluster activate --accept-changes => rules 8
         venue => insurance fund 0 debt 1000000
         status ~> the venue is in debt
         account --key e => equity 10000000
         admin insure 1000005 => done
         venue => insurance fund 5 debt 0",
    );
}

#[test]
fn a_deficit_that_is_open_at_the_activation_falls_on_the_fund_and_on_no_earlier_gain() {
    let dir = tempfile::tempdir().unwrap();
    let _founded = crate::found_under(dir.path(), 2);
    let up = Up::start(dir.path());
    set_up(&up, &["X"], &[600_000, 1_000_000, 1_000]);
    up.play(
        "order sell 100000 X 100 --key b => accepted
         order buy 100000 X 100 --key a => bought
         admin halt X => done
         admin price X 80 => done
         account --key b => equity 3000000
         cluster activate --accept-changes => rules 8
         admin open X => done
         admin price X 80 => done
         fills --key a ~> sold 100000 X at 80
         account --key b => equity 3000000
         venue => insurance fund 0 debt 400000
         admin deposit 13 1000 => deposit
         withdraw 1000 --key a => 1000
         withdraw 1000 --key c !> must leave its share behind
         withdraw 900 --key c => 900
         account --key c => withheld for debt 2
         status ~> repay 400000 with
         admin insure 400000 => done
         account --key c ~> withdrawable 100 owes - withheld for debt -",
    );
}

#[test]
fn exits_and_isolated_collateral_go_with_their_position() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    set_up(&up, &["X"], &[1_000]);
    up.play(
        "leverage X 5 --isolated --key a => done
         isolate X 400 --key a => done
         order sell 20 X 100 => accepted
         order buy 10 X 100 --key a => bought
         order sell 10 X --stop 90 --reduce-only --id 8 --key a => accepted
         order buy 10 X 99 => accepted
         order sell 10 X 99 --key a => order 8 removed
         account --key a => collateral 990
         isolate X 400 --key a => done
         order buy 10 X 100 --key a => bought
         admin settle X 110 => done
         account --key a ~> collateral 1090
         withdraw 1090 --key a => withdrawal",
    );
}

#[test]
fn the_operator_withdraws_fees_once_and_is_saved_from_slips() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    up.play(
        "order sell 1 BTC 65000 => accepted
         order buy 1 BTC 65000 as2 => bought",
    );
    let (fees, deposits) = (up.total("fees"), up.total("net_deposits"));
    up.play(
        "admin withdraw-fees 30 --reference june => withdrew 30 of the venue's fees
         admin withdraw-fees 30 --reference june => a repeat
         admin withdraw-fees 1 as2 !> may not
         admin withdraw-fees 1000 !> not enough cash
         admin deposit 0 5 !> account 0 is the venue itself
         admin list btc --lot-decimals 0 --tick 1 --mark 100 !> already in use
         admin list 2 --lot-decimals 0 --tick 1 --mark 100 !> out of range",
    );
    assert_eq!([fees - up.total("fees"), deposits - up.total("net_deposits")], [30_000_000; 2]);
}
