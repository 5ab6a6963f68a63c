//! Debt falls on all accounts alike, whenever they withdraw.

use crate::desk::*;
use kestrel_types::*;

const SAVERS: std::ops::RangeInclusive<u32> = 3..=10;

/// A jump that is then withdrawn has backed account 1's deficit of 100,000, so nobody was deleveraged
/// for it. Nine accounts own 1,000,000, and the venue holds 900,000.
fn in_debt(rules: Rules) -> Desk {
    let deposits = [[50_000; 2].as_slice(), &[100_000; 8]].concat();
    let mut desk = Desk::guarded(rules, &[1_000; 4], &deposits);
    lose(&mut desk, 1, [0, 1]);
    assert_eq!(desk.exchange.venue().debt(), Atoms(100_000));
    desk
}

/// An account of 50,000 loses 150,000 to account 2, in two markets that are then settled.
fn lose(desk: &mut Desk, loser: u32, [falls, jumps]: [u16; 2]) {
    desk.script(&format!(
        "2 sell 750@1000 m{falls}\n {loser} buy 750@1000 m{falls}
         2 sell 250@1000 m{jumps}\n {loser} buy 250@1000 m{jumps}
         mark {falls} 800 {jumps} 2000\n mark {jumps} 1000"
    ));
    for (market, price) in [(falls, 800), (jumps, 1_000)] {
        desk.admin(Admin::SettleMarket { market: MarketId(market), price: Ticks(price) });
    }
    desk.script("close\n close");
}

fn withdraw(desk: &mut Desk, account: u32, amount: i128) -> String {
    desk.apply(account, Op::Withdraw(Atoms(amount).into()))
}

fn withdraw_all(desk: &mut Desk, account: u32) -> i128 {
    let most = desk.exchange.account_for_owner(AccountId(account)).unwrap().withdrawable.0;
    if most > 0 {
        assert!(!withdraw(desk, account, most + 1).contains("Done"));
        assert!(withdraw(desk, account, most).contains("Done"));
    }
    most
}

#[test]
fn the_last_to_withdraw_gets_as_much_as_the_first() {
    let left = since_4(|rules| {
        let mut desk = in_debt(rules);
        let paid =
            Vec::from_iter([2].into_iter().chain(SAVERS).map(|it| withdraw_all(&mut desk, it)));
        (paid[1], paid[8], desk.exchange.venue().net_deposits.0)
    });
    assert_eq!(left, [(100_000, 100_000, -100_000), (90_000, 90_000, 0)]);
}

fn newcomer(desk: &mut Desk, deposit: i128) -> u32 {
    desk.admin(Admin::OpenAccount { owners: Vec::new(), deposit: Atoms(deposit) });
    desk.exchange.account_count() - 1
}

#[test]
fn a_late_deposit_bears_no_older_debt_whoever_leaves_first() {
    for place in 0..=9 {
        let mut desk = in_debt(Rules::NEWEST);
        let late = newcomer(&mut desk, 450_000);
        desk.admin(Admin::Deposit { account: AccountId(3), amount: Atoms(9_000) });
        let mut due = vec![(2, 180_000), (3, 99_000)];
        due.extend(SAVERS.skip(1).map(|it| (it, 90_000)));
        due.insert(place, (late, 450_000));
        let paid = Vec::from_iter(due.iter().map(|it| (it.0, withdraw_all(&mut desk, it.0))));
        assert_eq!((paid, desk.exchange.venue().net_deposits), (due, Atoms::ZERO));
    }
}

#[test]
fn a_late_deposit_leaves_whole_in_pieces_and_going_round_gains_nothing() {
    let mut desk = in_debt(Rules::NEWEST);
    let late = newcomer(&mut desk, 7_000);
    (0..1_000).for_each(|_| assert!(withdraw(&mut desk, late, 7).ends_with("Withdrawal -7")));
    for _ in 0..5 {
        assert_eq!(withdraw_all(&mut desk, 3), 90_000);
        desk.admin(Admin::Deposit { account: AccountId(3), amount: Atoms(90_000) });
    }
}

#[test]
fn a_late_deposit_keeps_nobody_from_a_debt_that_is_partly_covered() {
    let mut desk = in_debt(Rules::NEWEST);
    let late = newcomer(&mut desk, 9_000_000);
    desk.admin(Admin::FundInsurance(Atoms(50_000)));
    assert_eq!([3, late, 4].map(|it| withdraw_all(&mut desk, it)), [95_000, 9_000_000, 95_000]);
}

#[test]
fn a_late_deposit_shares_newer_debt_and_its_credit_ends_with_the_older() {
    // With credits, the loser's too, it has 1,000,000 of claims of 2,155,556 on 1,850,000.
    // Without, it has 900,000 of 2,050,000 on 1,950,000.
    for (is_covered, paid) in [(false, 858_247), (true, 856_097)] {
        let mut desk = in_debt(Rules::NEWEST);
        let late = newcomer(&mut desk, 900_000);
        if is_covered {
            desk.admin(Admin::FundInsurance(Atoms(100_000)));
        }
        desk.close(100);
        let loser = newcomer(&mut desk, 50_000);
        lose(&mut desk, loser, [2, 3]);
        assert_eq!(withdraw_all(&mut desk, late), paid);
    }
}

#[test]
fn small_withdrawals_get_no_more_out_than_one() {
    let mut desk = in_debt(Rules::NEWEST);
    assert_eq!(withdraw(&mut desk, 3, 100_001), "3 MarginShort");
    assert_eq!(withdraw(&mut desk, 3, 90_001), "3 VenueInDebt");
    assert_eq!(withdraw(&mut desk, 3, 9_000), "3 Done, 3 Withdrawal -9000, 3 Insurance -1000");
    let rest = (0..20_000).take_while(|_| withdraw(&mut desk, 3, 7).contains("Done")).count();
    assert!((70_000..=81_000).contains(&(7 * rest)), "{rest}");
}

#[test]
fn what_is_withheld_returns_once_the_debt_is_covered_and_is_no_fee_meanwhile() {
    let mut desk = in_debt(Rules::NEWEST);
    [3, 4].into_iter().for_each(|it| _ = withdraw_all(&mut desk, it));
    assert_eq!(desk.exchange.withheld(Some(AccountId(3))), Atoms(10_000));
    desk.admin(Admin::FundInsurance(Atoms(99_999)));
    desk.close(100);
    let fund = desk.exchange.fund_vitals();
    assert_eq!((fund.equity, fund.withheld), (Atoms(19_999), Atoms(20_000)));

    let fees = desk.exchange.withdraw_fees(Atoms(5), Atoms(5), &mut desk.out);
    assert_eq!(fees, Err(Reject::CashShort));
    desk.admin(Admin::FundInsurance(Atoms(1)));
    assert!(desk.close(100).starts_with("3 Insurance 10000, 4 Insurance 10000"));
    assert_eq!([3, 5].map(|it| withdraw_all(&mut desk, it)), [10_000, 100_000]);
    assert_eq!([desk.exchange.withheld(None), desk.exchange.venue().insurance], [Atoms::ZERO; 2]);
}

#[test]
fn the_fund_remembers_its_peak_until_it_is_insured_again() {
    let mut desk = Desk::new(FREE, &[1_000], &[50_000, RICH, RICH]);
    desk.admin(Admin::FundInsurance(Atoms(100_000)));
    desk.script("2 sell 1000@1000\n 1 buy 1000@1000\n 3 buy 1000@860\n mark 0 860\n close");
    let level =
        |desk: &Desk| [desk.exchange.fund_vitals().equity.0, desk.exchange.fund_vitals().peak.0];
    assert_eq!(level(&desk), [10_000, 100_000]);
    desk.admin(Admin::FundInsurance(Atoms(5)));
    assert_eq!(level(&desk), [10_005; 2]);
}

#[test]
fn deposits_into_a_venue_that_has_only_debt_left_lose_only_a_rounding() {
    let mut desk = in_debt(Rules(4));
    [2].into_iter().chain(SAVERS.skip(1)).for_each(|it| _ = withdraw_all(&mut desk, it));
    let mut desk = desk.under(Rules::NEWEST);
    let [small, large] = [1_000, 99_000].map(|it| newcomer(&mut desk, it));
    assert_eq!([3, large, small].map(|it| withdraw_all(&mut desk, it)), [0, 98_999, 999]);
}

#[test]
fn a_deposit_that_is_reversed_out_of_a_sub_account_takes_its_credit_along() {
    let paid = since_5(|rules| {
        let (mut desk, master, amount) = (in_debt(rules), AccountId(3), Atoms(900_000));
        let sub_account = desk.exchange.open_sub_account(master).unwrap();
        desk.admin(Admin::Deposit { account: master, amount });
        desk.step(|exchange, out| {
            exchange.send_transfer(master, amount).unwrap();
            exchange.receive_transfer(sub_account, amount);
            exchange.take_back(&[sub_account], amount, TransferReason::DepositReversed, out);
        });
        withdraw_all(&mut desk, 3)
    });
    assert_eq!(paid, [100_000, 90_000]);
}

#[test]
#[should_panic(expected = "a credit for lost money raised the share")]
fn known_credit_for_lost_money_raises_the_others_shares() {
    let mut desk = in_debt(Rules::NEWEST);
    let late = newcomer(&mut desk, 900_000);
    let loser = newcomer(&mut desk, 50_000);
    lose(&mut desk, loser, [2, 3]);
    // It has 1,000,000 of claims of 2,150,000 on 1,850,000.
    assert_eq!(withdraw_all(&mut desk, late), 860_465, "a credit for lost money raised the share");
}

#[test]
#[should_panic(expected = "the share was too high")]
fn known_late_deposits_at_different_rates_raise_the_others_shares() {
    let mut desk = in_debt(Rules::NEWEST);
    newcomer(&mut desk, 900_000);
    desk.admin(Admin::FundInsurance(Atoms(90_000)));
    newcomer(&mut desk, 9_900_000);
    let all = desk.account(4).withdrawable - Atoms(50_000);
    desk.step(|exchange, _| {
        exchange.send_transfer(AccountId(4), all).unwrap();
        exchange.receive_transfer(AccountId(5), all);
    });
    lose(&mut desk, 4, [2, 3]);
    assert_eq!(desk.exchange.venue().debt(), Atoms(110_000));
    // The first deposit is spared all, and the second 100,000. So the rate is 210,000 / 10,890,000.
    let paid = withdraw_all(&mut desk, 3);
    assert!(paid >= 98_108, "the share was too high: {paid}");
}

#[test]
fn known_covering_part_of_the_debt_returns_nothing_to_earlier_leavers() {
    let mut desk = in_debt(Rules::NEWEST);
    let early = withdraw_all(&mut desk, 3);
    desk.admin(Admin::FundInsurance(Atoms(50_000)));
    desk.script("close");
    assert_eq!([early + withdraw_all(&mut desk, 3), withdraw_all(&mut desk, 4)], [90_000, 95_555]);
}
