//! The venue's own money, and the names of its markets.

use crate::desk::*;
use kestrel_types::*;

#[test]
fn a_name_that_could_be_taken_for_another_or_for_a_number_is_not_listed() {
    let list = |rules, name: &str| {
        let mut desk = Desk::new(FREE, &[], &[]).under(rules);
        let mut answers = ["BTC", "SOL-USD", "1INCH", name].map(|name| {
            let spec =
                MarketSpec { name: name.into(), tick_value: 1, lot_decimals: 0, terms: FREE };
            desk.admin(Admin::ListMarket { spec, mark: Ticks(1) })
        });
        std::mem::take(&mut answers[3])
    };
    for (names, answer) in [
        ("btc Btc S0L-USD SOL_USD sol/usd SOLUSD lINCH IINCH", "0 AlreadyInUse"),
        ("1 +2 3.5 -BTC2", "0 SettingOutOfRange"),
        ("BTC2 WBTC SOI-USD SOL", "0 MarketListed(MarketId(3))"),
    ] {
        for name in names.split(' ') {
            assert_eq!(list(Rules::FIRST, name), "0 MarketListed(MarketId(3))");
            assert_eq!(list(Rules::NEWEST, name), answer, "{name}");
        }
    }
}

#[test]
fn the_venue_takes_no_deposit_and_an_old_one_can_be_taken_out() {
    let deposit = Admin::Deposit { account: AccountId::VENUE, amount: Atoms(5) };
    let mut desk = Desk::new(FREE, &[], &[]).under(Rules::FIRST);
    assert_eq!(desk.admin(deposit.clone()), "0 Done, 0 Deposit 5");
    let mut desk = desk.under(Rules::NEWEST);
    assert_eq!(desk.admin(deposit), "0 UnknownAccount");
    assert_eq!(desk.admin(Admin::WithdrawFees(Atoms(5))), "0 Done, 0 Withdrawal -5");
    assert_eq!(desk.exchange.venue().net_deposits, Atoms(0));
}

#[test]
fn fees_can_be_withdrawn_as_far_as_they_exceed_the_debt() {
    let terms = MarketTerms { taker_fee: Ppm(100_000), ..FREE };
    // Under rules 2, a winner who left before the close left debt behind.
    let mut desk = Desk::new(terms, &[100], &[200, RICH, RICH]).under(Rules(2));
    desk.script("2 sell 10@100\n 1 buy 10@100\n mark 0 80\n 3 sell 10@80\n 2 buy 10@80\n close");
    let mut desk = desk.under(Rules::NEWEST);
    let venue = desk.exchange.venue();
    assert_eq!((venue.fees, venue.debt()), (Atoms(180), Atoms(100)));
    assert_eq!(desk.admin(Admin::WithdrawFees(Atoms(81))), "0 CashShort");
    assert_eq!(desk.admin(Admin::WithdrawFees(Atoms(80))), "0 Done");
    // They have left their share of it.
    let (venue, share) = (desk.exchange.venue(), desk.exchange.withheld(Some(AccountId::VENUE)));
    assert_eq!((venue.fees, venue.debt(), share), (Atoms(99), Atoms(99), Atoms(1)));
    assert_eq!(desk.admin(Admin::WithdrawFees(Atoms(1))), "0 CashShort");
}

#[test]
fn an_accounts_limit_that_would_have_no_effect_is_refused() {
    let account = AccountId(1);
    let amend = |ops| {
        let limits = SomeAccountLimits { ops_per_block_max: Some(ops), open_orders_max: None };
        Admin::Amend(Amendment::AccountLimits { account, limits })
    };
    let set = |open_orders_max, ops_per_block_max| Admin::SetAccountLimits {
        account,
        limits: AccountLimits { open_orders_max, ops_per_block_max },
    };
    let desk = |rules| Desk::new(FREE, &[], &[RICH]).under(rules);
    for change in [amend(0), amend(199_999), set(5, 0), set(0, 5)] {
        let answers = since_4(|rules| desk(rules).admin(change.clone()));
        assert_eq!(answers, ["0 Done", "0 SettingOutOfRange"], "{change:?}");
    }
    // The venue's limit may pass the account's, which must not keep the other one from changing.
    let mut desk = desk(Rules::NEWEST);
    let venue = Admin::SetLimits(Limits { open_orders_max: 3_000_000, ..Limits::default() });
    for (change, ops) in [
        (set(2_000_000, 0), 200_000),
        (venue, 200_000),
        (amend(300_000), 300_000),
        (set(0, 0), 200_000),
    ] {
        assert_eq!(desk.admin(change), "0 Done");
        assert_eq!(desk.exchange.maker(account).unwrap().limits.ops_per_block_max, ops);
    }
}
