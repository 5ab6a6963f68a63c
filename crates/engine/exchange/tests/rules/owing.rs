//! An account that owes the venue gives none of that money away.

use crate::desk::*;
use kestrel_types::*;

const DEBTOR: AccountId = AccountId(1);
const FRIEND: AccountId = AccountId(2);

/// The debtor has 50,000, and is long 400,000. `before` runs while it owes nothing.
fn owing(owed: i128, before: &str) -> Desk {
    let mut desk = Desk::guarded(Rules::NEWEST, &[10_000; 2], &[50_000, RICH]);
    desk.script(&format!("2 sell 40@10000\n 1 buy 40@10000\n {before}"));
    desk.exchange.add_owed(DEBTOR, Atoms(owed));
    desk
}

fn gift(desk: &Desk) -> i128 {
    desk.account(FRIEND.0).equity.0 - RICH
}

#[test]
fn a_close_gives_a_friend_only_a_spread_or_what_is_not_owed() {
    for (owed, price, given) in [
        (50_000, 9_600, 0),
        (50_000, 9_989, 0),
        (50_000, 9_990, 400),
        (34_001, 9_600, 0),
        (34_000, 9_600, 16_000),
    ] {
        let (bid, offer) = (format!("2 buy 40@{price}"), format!("1 sell 40@{price}"));
        for (before, after) in [
            ("", format!("{bid}\n {offer} reduce ioc")),
            ("", format!("{offer} reduce\n {bid} ioc")),
            (&offer, format!("{bid} ioc")),
            (&format!("{offer} reduce ioc stop=10000"), bid.clone()),
        ] {
            let mut desk = owing(owed, before);
            desk.script(&format!("{after}\n close"));
            assert_eq!(gift(&desk), given, "{owed}: {before}, {after}");
        }
    }
}

#[test]
#[should_panic(expected = "the market took money that was owed")]
fn known_the_market_can_take_what_an_account_owes() {
    let mut desk = owing(50_000, "");
    desk.script("mark 0 9900\n close");
    assert!(desk.account(DEBTOR.0).equity >= Atoms(50_000), "the market took money that was owed");
}

#[test]
fn the_close_removes_its_resting_exits_that_cannot_fill() {
    for (owed, price, stays) in [
        (50_000, 9_989, false),
        (50_000, 9_990, true),
        (34_001, 9_600, false),
        (34_000, 9_600, true),
    ] {
        let others = "1 sell 40@10100 #2 reduce\n 1 sell 40@9000 #3 reduce stop=9000";
        let mut desk = owing(owed, &format!("1 sell 50@{price} #1 reduce\n {others}"));
        desk.script("close");
        assert_eq!(desk.account(DEBTOR.0).open_orders, 2 + u32::from(stays), "{owed} {price}");
        desk.script("2 buy 40@10000 ioc\n close");
        assert_eq!(desk.held(1), if stays { 0 } else { 40 });
    }
}

#[test]
fn its_stop_waits_for_a_price_near_the_mark() {
    for tif in ["ioc", "fok", ""] {
        let mut desk = owing(50_000, &format!("1 sell 40@9600 reduce {tif} stop=10000"));
        desk.script("2 buy 40@9900\n close\n close");
        assert_eq!(desk.held(1), 40, "{tif}");
        desk.script("2 buy 40@9990 #2\n close");
        assert_eq!(desk.held(1), 0, "{tif}");
    }
}

#[test]
fn a_stale_mark_or_an_isolated_stake_gives_no_more_room() {
    let mut desk = owing(50_000, "");
    desk.close(6_500);
    desk.script("2 buy 40@9900 reduce\n 1 sell 40@9900 reduce ioc");
    assert_eq!(gift(&desk), 0);

    let mut desk = owing(0, "");
    desk.isolate(1, 1, 20_000);
    desk.script("2 sell 10@10000 m1\n 1 buy 10@10000 m1");
    desk.exchange.add_owed(DEBTOR, Atoms(50_000));
    desk.script("2 buy 10@9000 m1\n 1 sell 10@9000 m1 reduce ioc");
    assert_eq!(gift(&desk), 0);
}

#[test]
fn what_is_owed_backs_no_new_position() {
    for (owed, held) in [(29_500, 41), (29_501, 40)] {
        for way in ["1 buy 1@10000\n 2 sell 1@10000 ioc", "2 sell 1@10000\n 1 buy 1@10000 ioc"] {
            let mut desk = owing(owed, "");
            desk.script(way);
            assert_eq!(desk.held(1), held, "{way}");
        }
    }
}

#[test]
fn a_friends_program_gets_none_of_it_by_a_liquidation() {
    for (owed, held) in [(0, 0), (50_000, 40)] {
        let mut desk = owing(owed, "mark 0 9000\n 2 buy 40@8850");
        desk.step(|it, out| _ = it.liquidate(FRIEND, DEBTOR, MarketId(0), 99, out));
        assert_eq!(desk.held(1), held);
    }
}

#[test]
fn it_is_not_taken_or_locked_away_before_a_close_collects_it() {
    let mut desk = owing(29_000, "");
    desk.isolate(1, 1, 1_000);
    let adjust = |amount| Op::AdjustIsolated { market: MarketId(1), amount: Atoms(amount).into() };
    assert_eq!(desk.apply(1, adjust(1)), "1 MarginShort");
    assert_eq!(desk.apply(1, adjust(-1_000)), "1 Done");
    let lower = Op::SetLeverage { market: MarketId(0), leverage: 10, mode: MarginMode::Cross };
    assert_eq!(desk.apply(1, lower), "1 MarginShort");
    let taken = desk.exchange.debit(DEBTOR, Atoms(1_001), TransferReason::Gas, &mut desk.out);
    assert_eq!(taken, Err(Reject::MarginShort));
    assert_eq!(
        desk.step(|it, out| _ =
            it.collect(DEBTOR, kestrel_exchange::AMOUNT_MAX, TransferReason::Withdrawal, out)),
        "1 Withdrawal -29000"
    );
    assert!(!desk.exchange.owes(DEBTOR));
}
