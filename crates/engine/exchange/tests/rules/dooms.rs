//! Orders that can never fill count for nothing, and are in nobody's way.

use crate::desk::*;
use kestrel_types::*;

fn records(desk: &Desk) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut records = Vec::new();
    desk.exchange.dump(&mut |key, value| records.push((key.to_vec(), value.to_vec())));
    records
}

/// Account 1 is long at 20 times. Account 2 bids at 965, and account 3 has bids at 970 that it will
/// not be able to pay for.
fn behind_unfit_bids(rules: Rules, has_loss_limit: bool) -> Desk {
    let own = if has_loss_limit { RICH } else { 30_000 * 50 };
    let mut desk = Desk::new(FREE, &[1_000, 1_000], &[500_000, RICH, own, 0]).under(rules);
    desk.script("2 sell 10000@1000\n 1 buy 10000@1000\n 2 buy 10000@965");
    desk.bulk((0..29_000).map(|id| (3, format!("buy 1@980 #{id}"))));
    desk.script("3 sell 1@1100 #30000\n 3 buy 1@1200 stop=1100 #30001");
    if has_loss_limit {
        desk.exchange.limit_loss(AccountId(3), Atoms::ZERO);
    } else {
        desk.script("2 sell 1000@1000 m1 #1\n 3 buy 1000@1000 m1 #30002\n mark 1 100");
    }
    desk
}

#[test]
fn bids_that_cannot_be_paid_for_delay_no_liquidation_and_no_seller() {
    for has_loss_limit in [true, false] {
        let left = since_3(|rules| {
            let mut desk = behind_unfit_bids(rules, has_loss_limit);
            desk.script("mark 0 965\n close");
            (desk.held(1), desk.account(1).equity.0)
        });
        assert_eq!(left, [(10_000, 150_000), (0, 150_000)]);
        let held = since_3(|rules| {
            let mut desk = behind_unfit_bids(rules, has_loss_limit);
            desk.script("mark 0 975\n 1 sell 10000@965 ioc\n close\n close");
            (desk.held(1), desk.account(3).open_orders.min(100))
        });
        assert_eq!(held, [(10_000, 100), (0, 2)], "its ask and its stop stay");
    }
}

#[test]
fn exits_that_cannot_be_paid_for_cost_a_seller_one_step_an_account() {
    let held = since_3(|rules| {
        let mut desk = Desk::new(FREE, &[1_000], &[RICH; 7]).under(rules);
        desk.script("2 buy 50@1000");
        desk.bulk((3..8).map(|account| (account, "sell 10@1000".to_owned())));
        for account in 3..8 {
            desk.bulk((0..256).map(|id| (account, format!("buy 10@1001 reduce #{id}"))));
            desk.exchange.limit_loss(AccountId(account), Atoms::ZERO);
        }
        desk.script("2 buy 50@999\n 1 sell 50@999 ioc");
        desk.held(1)
    });
    assert_eq!(held, [0, -50]);
}

#[test]
fn a_revert_undoes_a_doom() {
    let mut desk = behind_unfit_bids(Rules::NEWEST, true);
    desk.script("mark 0 975");
    let (before, account) = (records(&desk), desk.account(3));
    let sell = op("sell 10@965 ioc");
    desk.step(|it, out| {
        let savepoint = it.savepoint();
        it.act(AccountId(1), &sell, u64::MAX, out).unwrap();
        assert_eq!(it.account(AccountId(3)).unwrap().positions[0].bid_lots, Lots(0));
        it.rollback(savepoint);
    });
    assert!(records(&desk) == before && desk.account(3) == account);
    desk.script("mark 0 1000");
    assert!(desk.apply(1, sell).contains("3 Maker 1@980"));
}

#[test]
fn what_a_program_has_doomed_is_passed_over_from_the_next_block_on() {
    let mut desk = behind_unfit_bids(Rules::NEWEST, true);
    desk.script("mark 0 975");
    let sell = |desk: &mut Desk| {
        desk.step(|it, out| _ = it.act(AccountId(1), &op("sell 10@965 ioc"), u64::MAX, out))
    };
    assert!(sell(&mut desk).ends_with("1 removed 10 WorkLimit"));
    desk.close(100);
    assert!(sell(&mut desk).ends_with("2 Maker 10@965, 1 Taker 10@965"));
}

fn funding_rate(rules: Rules, deposit: i128, orders: impl Fn(&mut Desk)) -> i32 {
    let mut desk = Desk::guarded(rules, &[100], &[deposit, RICH, RICH]);
    desk.admin(Admin::SetGuards(Guards { funding_depth: Atoms(10_000), ..Guards::default() }));
    desk.hasten_funding(Limits { funding_interval: Millis(1_000), ..Limits::default() });
    orders(&mut desk);
    desk.close(1_000);
    desk.exchange.markets()[0].funding_rate.0
}

#[test]
fn only_bids_that_could_fill_move_funding() {
    let whole = |desk: &mut Desk| desk.script("1 buy 100@104");
    let in_pieces = |desk: &mut Desk| desk.bulk((0..50).map(|id| (1, format!("buy 2@104 #{id}"))));
    assert_eq!(since_3(|rules| funding_rate(rules, 500, whole)), [5_000, 0]);
    assert_eq!(since_3(|rules| funding_rate(rules, 600, in_pieces)), [5_000, 0]);
    assert_eq!(since_3(|rules| funding_rate(rules, 900, in_pieces)), [5_000, 5_000]);
    let limited = |desk: &mut Desk| {
        desk.exchange.limit_loss(AccountId(1), Atoms::ZERO);
        desk.bulk((0..5_000).map(|id| (1, format!("buy 1@104 #{id}"))));
        desk.script("2 buy 10@105\n 3 buy 90@101");
    };
    assert_eq!(since_3(|rules| funding_rate(rules, RICH, limited)), [5_000, 1_250]);
    let cancelled = |desk: &mut Desk| {
        desk.bulk((0..105_000).map(|id| (1, format!("buy 1@104 #{id}"))));
        desk.script("1 cancel-all");
    };
    assert_eq!(since_3(|rules| funding_rate(rules, RICH, cancelled)), [5_000, 0]);
}

/// Account 1 has 60 and this order. It cancels all, after a stranger has used the block's removals.
fn after_a_strangers_cancel_all(rules: Rules, first: impl Fn(&mut Desk)) -> Desk {
    let mut desk = Desk::new(FREE, &[100], &[60, RICH]).under(rules);
    first(&mut desk);
    desk.bulk((0..50_001).map(|id| (2, format!("buy 1@50 #{id}"))));
    desk.script("2 cancel-all\n 1 cancel-all => 1 Done");
    desk
}

#[test]
fn a_strangers_cancel_all_gets_no_requote_refused() {
    let removed_first = "1 removed 10 CancelAll, 1 placed 50003";
    for (requote, was, is) in [
        ("buy 10@98 #2", "1 MarginShort", "1 placed 50003"),
        ("buy 10@98 #1", "1 DuplicateClientId", removed_first),
        ("buy 10@98 tag=9 #2", "1 DuplicateClientId", removed_first),
        ("sell 10@99 post #2", "1 WouldCross", "1 placed 50003, 1 removed 10 CancelAll"),
        ("replace 10@98 #1", "1 replaced 50003", "1 removed 10 CancelAll, 1 gone"),
    ] {
        let told = since_3(|rules| {
            let first = |desk: &mut Desk| desk.script("1 buy 10@99 tag=9 #1");
            after_a_strangers_cancel_all(rules, first).apply(1, op(requote))
        });
        assert_eq!(told, [was, is]);
    }
}

#[test]
fn nor_does_it_hold_money_or_a_place_within_the_limits() {
    let withdraw = || Op::Withdraw(Atoms(60).into());
    let told = since_3(|rules| {
        let mut desk = after_a_strangers_cancel_all(rules, |desk| desk.script("1 buy 10@99"));
        let mut told = vec![desk.apply(1, withdraw())];
        let mut desk = after_a_strangers_cancel_all(rules, |desk| {
            desk.isolate(1, 0, 60);
            desk.script("1 buy 10@99");
        });
        let mode = MarginMode::Cross;
        told.push(desk.account(1).collateral.to_string());
        told.push(desk.apply(1, Op::SetLeverage { market: MarketId(0), leverage: 20, mode }));
        desk.admin(Admin::SetLimits(Limits { open_orders_max: 1, ..Limits::default() }));
        told.push(desk.apply(1, op("buy 1@98 #2")));
        let mut desk = after_a_strangers_cancel_all(rules, |desk| {
            desk.bulk((0..256).map(|id| (1, format!("sell 1@90 reduce stop=95 #{id}"))));
        });
        told.push(desk.apply(1, op("sell 1@90 reduce stop=95 #999")));
        told.join("; ")
    });
    assert_eq!(told[0], "1 MarginShort; 0; 1 MarginMode; 1 OpenOrderLimit; 1 OpenOrderLimit");
    assert_eq!(
        told[1],
        "1 Done, 1 Withdrawal -60; 60; 1 Done; 1 removed 10 CancelAll, 1 placed 50003; \
         1 removed 1 CancelAll, 1 placed 50258"
    );
}

#[test]
fn orders_that_rules_3_doomed_hold_no_margin_after_the_activation() {
    let mut desk = after_a_strangers_cancel_all(Rules(3), |desk| desk.script("1 buy 10@99"));
    desk.script("1 buy 2@98 #1");
    let mut desk = desk.under(Rules::NEWEST);
    desk.script("1 buy 10@98 #2\n 1 buy 1@98 #3 => 1 MarginShort\n close");
    assert_eq!((desk.account(1).positions[0].bid_lots, desk.account(1).open_orders), (Lots(12), 2));
}

#[test]
fn a_copy_that_follows_by_records_and_a_view_see_the_same_open_sizes() {
    let mut desk = behind_unfit_bids(Rules::NEWEST, true);
    let mut view = kestrel_exchange::View::default();
    for step in ["close", "mark 0 975\n 1 sell 1@965 ioc", "3 buy 5@900 #40000\n close", "close"] {
        desk.script(step);
        view.advance(&desk.exchange.take_changes());
        let mut copy = kestrel_exchange::Exchange::new(Millis(0));
        let records = records(&desk);
        copy.load_records(records.iter().map(|(key, value)| (&key[..], Some(&value[..])))).unwrap();
        assert_eq!(copy.account(AccountId(3)).unwrap(), desk.account(3), "{step}");
        assert_eq!(view.account(AccountId(3), []), desk.account(3), "{step}");
    }
}

#[test]
fn a_search_for_a_doomed_order_counts_towards_the_rate_limit() {
    let mut desk = Desk::new(FREE, &[100], &[RICH, RICH]);
    desk.admin(Admin::SetLimits(Limits { ops_per_block_max: 330, ..Limits::default() }));
    desk.script("2 sell 1@100\n 1 buy 1@100");
    desk.bulk((0..256).map(|id| (1, format!("sell 1@110 reduce #{id}"))));
    desk.script("1 buy 1@90 #999\n close");
    desk.exchange.pull_quotes(AccountId(1), &[]);
    let answers = (0..20).map(|_| desk.apply(1, op("sell 1@110 reduce #300")));
    assert_eq!(answers.filter(|it| it == "1 OpenOrderLimit").count(), 10);
}

#[test]
fn new_dooms_do_not_keep_the_closes_from_reaching_the_old_ones() {
    let mut desk = Desk::new(FREE, &[100], &[RICH]);
    desk.bulk((0..51_000).map(|id| (1, format!("sell 1@10 stop=10 #{id}"))));
    for id in 60_000..60_010 {
        desk.script(&format!("1 buy 1@99 #{id}"));
        desk.exchange.pull_quotes(AccountId(1), &[]);
        desk.close(100);
        assert!(desk.account(1).open_orders <= 51_002, "{id}");
    }
    desk.script("close\n close\n close");
    assert_eq!(desk.account(1).open_orders, 51_000);
}

#[test]
fn all_the_orders_that_an_account_may_have_by_default_leave_the_book_in_one_block() {
    let mut desk = Desk::new(FREE, &[100], &[RICH]);
    let most = Limits::of_a_new_venue().open_orders_max;
    desk.admin(Admin::SetLimits(Limits { ops_per_block_max: 1_000_000, ..Limits::default() }));
    desk.bulk((0..most).map(|id| (1, format!("buy 1@99 #{id}"))));
    assert_eq!(desk.account(1).open_orders, 500_000);
    desk.script("close\n 1 cancel-all\n close");
    assert_eq!(desk.exchange.book(MarketId(0), 1).unwrap().bids, []);
}

#[test]
fn a_programs_exit_pays_for_the_look_at_its_others() {
    let mut desk = Desk::new(FREE, &[100], &[RICH, RICH]);
    desk.script("2 sell 1@100\n 1 buy 1@100");
    desk.bulk((0..256).map(|id| (1, format!("sell 1@110 reduce #{id}"))));
    let exit = op("sell 1@110 reduce #300");
    desk.step(|it, out| assert_eq!(it.act(AccountId(1), &exit, u64::MAX, out), Ok(1 + 256 / 8)));
}

/// Account 1 has had more lots pulled than a stake's open size has room for, and bids for 7 more.
fn after_pulls_of_the_largest_size() -> Desk {
    let mut desk = Desk::new(FREE, &[100], &[RICH, RICH]);
    for id in 0..1_100 {
        desk.script(&format!("1 buy {}@99 #{id}", Lots::WHOLE_POSITION));
        desk.exchange.pull_quotes(AccountId(1), &[]);
    }
    desk.script("1 buy 7@90 #2000");
    assert_eq!(desk.account(1).open_orders, 1_101);
    assert_eq!(desk.account(1).positions[0].bid_lots, Lots(7));
    desk
}

#[test]
fn a_view_follows_any_sum_of_pending_cancels() {
    let (mut desk, mut view) =
        (after_pulls_of_the_largest_size(), kestrel_exchange::View::default());
    desk.close(100);
    view.advance(&desk.exchange.take_changes());
    assert_eq!(view.account(AccountId(1), []), desk.account(1));
}

#[test]
fn a_revert_brings_back_any_sum_of_pending_cancels() {
    let mut desk = after_pulls_of_the_largest_size();
    let (before, account) = (records(&desk), desk.account(1));
    desk.step(|it, out| {
        let savepoint = it.savepoint();
        for offer in ["sell 1@99 #1", "sell 1@99 #2"] {
            it.act(AccountId(2), &op(offer), u64::MAX, out).unwrap();
        }
        assert_eq!(it.account(AccountId(1)).unwrap().open_orders, 1);
        it.rollback(savepoint);
    });
    assert!(records(&desk) == before && desk.account(1) == account);
}

#[test]
fn records_with_any_sum_of_pending_cancels_load() {
    let desk = after_pulls_of_the_largest_size();
    let records = records(&desk);
    let changes = || records.iter().map(|(key, value)| (&key[..], Some(&value[..])));
    let [mut loaded, mut advanced] = [(); 2].map(|()| kestrel_exchange::Exchange::new(Millis(0)));
    loaded.load_records(changes().take(500)).unwrap();
    loaded.load_records(changes().skip(500)).unwrap();
    advanced.apply_records(changes()).unwrap();
    for exchange in [loaded, advanced] {
        let mut copy = Desk { exchange, out: Default::default() };
        assert_eq!(copy.account(1), desk.account(1));
        let free = desk.account(1).withdrawable;
        assert_eq!(copy.apply(1, Op::Withdraw((free + Atoms(1)).into())), "1 MarginShort");
        assert!(copy.apply(1, Op::Withdraw(free.into())).starts_with("1 Done"));
    }
}
