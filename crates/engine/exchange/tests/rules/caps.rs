//! The caps on a position's value and on open interest, which bound what the fund can come to hold.

use crate::desk::*;
use kestrel_types::*;

const AMPLE: i128 = 10i128.pow(20);

#[test]
fn a_new_market_caps_a_positions_value_until_the_operator_lifts_that() {
    let mut desk = Desk::new(FREE, &[1_000_000_000], &[AMPLE; 2]);
    desk.script("1 buy 50001@1 => 1 PositionLimit\n 1 buy 50000@1 => 1 placed 1");
    let cap = |market, value| Admin::SetPositionCap { market: MarketId(market), value };
    assert_eq!(desk.admin(cap(1, Atoms(1))), "0 UnknownMarket");
    assert_eq!(desk.admin(cap(0, Atoms(0))), "0 AmountOutOfRange");
    desk.admin(cap(0, Atoms(AMPLE)));
    desk.script("1 buy 1000000@1 #1 => 1 placed 2");
    assert_eq!(desk.exchange.fund().position_caps, [Some(Atoms(AMPLE))]);
}

#[test]
fn a_position_that_has_outgrown_its_cap_can_shrink_and_not_grow() {
    let mut desk = Desk::new(FREE, &[1_000_000_000], &[AMPLE; 3]);
    desk.script(
        "2 sell 45000@1000000000\n 1 buy 45000@1000000000\n 1 buy 1@1000000000 #1\n mark 0 1200000000
         3 sell 1@1000000000 ioc => 3 placed 4, 1 removed 1 MarginShort, 3 removed 1 Unfilled
         1 sell 1@1200000000\n 2 buy 1@1200000000",
    );
    assert_eq!(desk.positions(1), [44_999]);
}

#[test]
fn a_market_of_earlier_rules_has_no_cap() {
    let desk = Desk::new(FREE, &[1_000_000_000], &[AMPLE]);
    let mut desk = desk.under(Rules(3)).under(Rules::NEWEST);
    desk.script("1 buy 1000000@1 => 1 placed 1");
    assert_eq!(desk.exchange.fund().position_caps, [None]);
}

/// Pairs try to open the largest position there is, at 20 times. Then all the longs go bankrupt.
#[test]
fn the_largest_positions_cannot_overflow_the_fund() {
    const PAIRS: u32 = 66;
    for (opened_under, interest) in [(Rules::NEWEST, 63), (Rules(3), 66)] {
        let mut desk = Desk::new(FREE, &[20], &[1 << 40; 2 * PAIRS as usize]).under(opened_under);
        desk.admin(Admin::FundInsurance(Atoms(AMPLE)));
        let lots = 1u64 << 35;
        desk.bulk((0..32 * PAIRS).flat_map(|at| {
            let long = 1 + at / 32 * 2;
            let bid = (long, format!("buy {lots}@20 ioc"));
            [(long + 1, format!("sell {lots}@20")), bid, (long + 1, "cancel-all".into())]
        }));
        assert_eq!(desk.open_interest(), interest << 40);
        let mut desk = desk.under(Rules::NEWEST);
        desk.script("mark 0 10\n close\n close");
        assert_eq!(desk.fund_holds(), [63 << 40]);
        assert!(!desk.exchange.fund().is_behind);
    }
}

/// Account 1 has the sub-accounts 4 and 5.
fn family(rules: Rules) -> Desk {
    let mut desk = Desk::new(FREE, &[100], &[RICH; 3]).under(rules);
    for _ in 0..2 {
        let account = desk.exchange.open_sub_account(AccountId(1)).unwrap();
        desk.admin(Admin::Deposit { account, amount: Atoms(RICH) });
    }
    desk
}

#[test]
fn a_cap_binds_a_master_and_its_sub_accounts_together_as_makers_and_as_takers() {
    let held = since_5(|rules| {
        let mut desk = family(rules);
        desk.admin(Admin::SetPositionCap { market: MarketId(0), value: Atoms(10_000) });
        desk.script(
            "2 sell 100@100\n 1 buy 60@100 ioc\n 4 buy 40@100 ioc
             3 sell 1@100\n 5 buy 1@100 ioc\n 3 cancel-all\n 5 buy 2@100\n 3 sell 2@100 ioc
             2 buy 4@100\n 4 sell 4@100 ioc\n 5 buy 4@100\n 3 sell 4@100 ioc",
        );
        [1, 4, 5].map(|it| desk.held(it))
    });
    assert_eq!(held, [[60, 36, 7], [60, 36, 4]]);
}

#[test]
fn a_sub_account_has_room_for_few_orders_without_margin() {
    let live = since_5(|rules| {
        let mut desk = family(rules);
        [1, 4].map(|who| {
            let stop = |id| (who, format!("buy 1@100 stop=200 #{id}"));
            let more = ["cancel #0", "buy 1@90 #0"].map(|it| (who, it.into()));
            desk.bulk((0..10_005).map(stop).chain(more).chain([20_000, 20_001].map(stop)));
            desk.account(who).open_orders
        })
    });
    assert_eq!(live, [[10_007; 2], [10_007, 10_001]]);
}

/// Under the lower cap the family's bids together pass it, so that no bound acquits them.
#[test]
fn a_funding_sample_adds_a_family_up_once_however_many_orders_it_has() {
    for (cap, sums) in [(RICH, 1), (600_000, 2)] {
        let mut desk = Desk::new(FREE, &[1_000], &[RICH]);
        let sub_account = desk.exchange.open_sub_account(AccountId(1)).unwrap();
        desk.admin(Admin::Deposit { account: sub_account, amount: Atoms(RICH) });
        desk.admin(Admin::SetPositionCap { market: MarketId(0), value: Atoms(cap) });
        desk.admin(Admin::SetGuards(Guards {
            funding_depth: Atoms(1_000_000),
            ..Guards::default()
        }));
        desk.bulk((0..900).map(|id| (1 + id % 2, format!("buy 1@1001 #{id}"))));
        let before = desk.exchange.families_summed();
        desk.close(100);
        assert_eq!(
            (desk.exchange.families_summed() - before, desk.account(1).open_orders),
            (sums, 450)
        );
    }
}
