//! Debt falls on all accounts alike, whenever they withdraw.

use crate::desk::*;
use kestrel_types::*;
use rand::prelude::*;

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
    // With its credit it has 1,000,000 of claims of 2,150,000 on 1,850,000.
    // Without, it has 900,000 of 2,050,000 on 1,950,000.
    for (is_covered, paid) in [(false, 860_465), (true, 856_097)] {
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
            let credit = exchange.late_credit();
            exchange.undo_deposit(master, [amount, credit], out);
            exchange.take_back(&[sub_account], amount, TransferReason::DepositReversed, out);
        });
        withdraw_all(&mut desk, 3)
    });
    assert_eq!(paid, [100_000, 90_000]);
}

fn transfer(desk: &mut Desk, [from, to]: [u32; 2], amount: i128) {
    desk.step(|exchange, _| {
        exchange.send_transfer(AccountId(from), Atoms(amount)).unwrap();
        exchange.receive_transfer(AccountId(to), Atoms(amount));
    });
}

fn let_shares_return(desk: &mut Desk) {
    (0..40).for_each(|_| _ = desk.close(100));
}

/// Withdraws everything, and then whatever comes back.
fn withdraw_all_in_time(desk: &mut Desk, account: u32) -> i128 {
    let once = |_| {
        let paid = withdraw_all(desk, account);
        let_shares_return(desk);
        paid
    };
    (0..4).map(once).sum()
}

/// Each withdrawal's rounding goes against its account.
#[track_caller]
fn assert_gets(paid: i128, due: i128) {
    assert!((due - 3..=due).contains(&paid), "{paid} of {due}");
}

#[test]
fn a_credit_for_lost_money_raises_nobodys_share() {
    let paid = [Rules(6), Rules::NEWEST].map(|rules| {
        let mut desk = in_debt(rules);
        let loser = newcomer(&mut desk, 50_000);
        lose(&mut desk, loser, [2, 3]);
        withdraw_all(&mut desk, 3)
    });
    // It has 100,000 of claims of 1,150,000 on 950,000.
    assert_eq!(paid, [82_211, 82_608]);
}

#[test]
fn late_money_keeps_its_credit_while_it_is_with_another_account() {
    let mut desk = in_debt(Rules::NEWEST);
    let late = newcomer(&mut desk, 900_000);
    transfer(&mut desk, [late, 3], 900_000);
    let_shares_return(&mut desk);
    assert_eq!(withdraw_all(&mut desk, 4), 90_000);
    transfer(&mut desk, [3, late], 900_000);
    assert_eq!(withdraw_all(&mut desk, late), 900_000);
}

#[test]
fn what_late_deposits_at_different_rates_add_to_a_share_comes_back() {
    let mut desk = in_debt(Rules::NEWEST);
    newcomer(&mut desk, 900_000);
    desk.admin(Admin::FundInsurance(Atoms(90_000)));
    newcomer(&mut desk, 9_900_000);
    transfer(&mut desk, [4, 5], 50_000);
    lose(&mut desk, 4, [2, 3]);
    assert_eq!(desk.exchange.venue().debt(), Atoms(110_000));
    // The first deposit is spared all, and the second 100,000. So the rate is 210,000 / 10,890,000.
    assert_gets(withdraw_all_in_time(&mut desk, 3), 98_108);
}

#[test]
fn a_partial_cover_serves_all_alike_whenever_they_leave() {
    for (rules, budget) in [(Rules::NEWEST, 500), (Rules::NEWEST, 1), (Rules(6), 500)] {
        let mut desk = in_debt(rules);
        let late = newcomer(&mut desk, 45_000);
        let early = [3, 4, 5].map(|it| withdraw_all(&mut desk, it));
        let mut desk = restarted(&desk.under(Rules::NEWEST));
        desk.exchange.shrink_budgets(budget);
        let_shares_return(&mut desk);
        desk.admin(Admin::FundInsurance(Atoms(50_000)));
        // This one tries to leave before the others' shares are back.
        assert_gets(withdraw_all_in_time(&mut desk, 6), 95_000);
        for (account, paid) in [3, 4, 5].into_iter().zip(early).chain([(7, 0)]) {
            assert_gets(paid + withdraw_all_in_time(&mut desk, account), 95_000);
        }
        assert_eq!(withdraw_all(&mut desk, late), 45_000);
    }
}

#[test]
fn nothing_comes_back_at_a_rate_that_new_debt_has_overtaken() {
    let mut desk = in_debt(Rules::NEWEST);
    withdraw_all(&mut desk, 3);
    desk.admin(Admin::FundInsurance(Atoms(50_000)));
    desk.script("close\n close");
    transfer(&mut desk, [4, 5], 50_000);
    lose(&mut desk, 4, [2, 3]);
    let_shares_return(&mut desk);
    assert_eq!(desk.exchange.withheld(None), Atoms(10_000));
}

#[test]
fn a_close_reckons_with_five_hundred_customers_at_most() {
    let mut desk = in_debt(Rules::NEWEST);
    let leavers = Vec::from_iter((0..1_200).map(|_| newcomer(&mut desk, 0)));
    for (account, from) in leavers.into_iter().zip([3, 4].into_iter().cycle()) {
        transfer(&mut desk, [from, account], 100);
        withdraw_all(&mut desk, account);
    }
    desk.admin(Admin::FundInsurance(Atoms(50_000)));
    let mut returns = Vec::from_iter((0..20).map(|_| desk.close(100).matches("Insurance").count()));
    returns.retain(|it| *it > 1);
    // The fund's own account gets one transfer a block.
    assert_eq!(returns, [501, 501, 201]);
}

/// No round of reckoning need have ended between any two steps.
#[test]
fn after_any_deposits_covers_and_withdrawals_the_money_runs_out_with_the_last_account() {
    for seed in (0..150).chain([676, 928, 2_051]) {
        let (mut desk, random) = (in_debt(Rules::NEWEST), &mut StdRng::seed_from_u64(seed));
        desk.exchange.shrink_budgets(random.random_range(3..20));
        let mut accounts = Vec::from_iter([2].into_iter().chain(SAVERS.skip(1)));
        let new_debt_at = random.random_range(0..24);
        for step in 0..12 {
            let (account, amount) =
                (*accounts.choose(random).unwrap(), random.random_range(1..60_000));
            match random.random_range(0..4) {
                0 => accounts.push(newcomer(&mut desk, 20 * amount)),
                1 => _ = desk.admin(Admin::FundInsurance(Atoms(amount / 8))),
                2 if account != 2 => _ = withdraw(&mut desk, account, amount),
                _ => _ = desk.close(100),
            }
            if step == new_debt_at {
                transfer(&mut desk, [3, 2], 50_000);
                lose(&mut desk, 3, [2, 3]);
            }
        }
        accounts.extend((new_debt_at >= 12).then_some(3));
        accounts.shuffle(random);
        for _ in 0..4 {
            accounts.iter().for_each(|&it| _ = withdraw_all(&mut desk, it));
            let_shares_return(&mut desk);
        }
        let owned: i128 = accounts.iter().map(|&it| desk.account(it).equity.0).sum();
        let held = desk.exchange.venue().net_deposits.0;
        assert!(
            owned.max(held) < 200,
            "seed {seed}: accounts own {owned}, and the venue holds {held}"
        );
    }
}
