//! Nothing that others do ends a stop, or empties the book in front of it.

use crate::desk::*;
use kestrel_types::*;

/// Account 1 is long 10,000 at 1,000, with this stop. Account 2 bids for all of it at 980.
fn with_stop(rules: Rules, stop: &str, deposit: i128) -> Desk {
    let mut desk = Desk::guarded(rules, &[1_000, 1_000], &[deposit, RICH, RICH, RICH]);
    desk.script(&format!(
        "2 sell 10000@1000\n 1 buy 10000@1000\n 2 buy 10000@980\n 1 sell 10000@950 {stop} stop=990 #7"
    ));
    desk
}

fn bid_ahead(desk: &mut Desk, count: u32) {
    desk.bulk((0..count).map(|id| (3, format!("buy 1@981 #{id}"))));
}

#[test]
fn a_stop_behind_many_small_bids_goes_on_at_the_next_close_whatever_the_mark() {
    for stop in ["reduce ioc", "ioc", "reduce", "", "reduce fok"] {
        let held = since_3(|rules| {
            let mut desk = with_stop(rules, stop, RICH);
            bid_ahead(&mut desk, 2_500);
            desk.script("mark 0 985\n close\n mark 0 1000\n close\n close");
            assert_eq!(desk.account(1).open_orders, 0, "{stop}");
            desk.held(1)
        });
        assert!(held[0] >= 9_000 && held[1] == 0, "{stop}: {held:?}");
    }
}

#[test]
fn an_unfinished_stop_keeps_its_id_until_it_rests_and_can_be_cancelled() {
    let unfinished = || {
        let mut desk = with_stop(Rules::NEWEST, "reduce", RICH);
        bid_ahead(&mut desk, 1_001);
        desk.script("2 cancel\n mark 0 985");
        assert!(desk.close(100).starts_with("1 triggered 1006, 3 Maker"));
        desk
    };
    unfinished().script("1 cancel #7 => 1 cancelled 9000\n close =>");
    let mut desk = unfinished();
    desk.script("close => 3 Maker 1@981, 1 Taker 1@981, 1 triggered 1007");
    assert!(
        matches!(&desk.out.events[1].1, Event::Filled(it) if it.order_id == Some(OrderId(1006)))
    );
    desk.script("2 buy 1@950 => 2 placed 1008, 1 Maker 1@950, 2 Taker 1@950");
}

#[test]
fn a_block_that_others_have_made_busy_takes_no_steps_from_a_stop() {
    let held = since_3(|rules| {
        let mut desk = with_stop(rules, "reduce ioc", RICH);
        bid_ahead(&mut desk, 20);
        desk.bulk((0..100_000).map(|id| (3, format!("buy 1@999 m1 #{}", id + 100))));
        desk.bulk((0..100).map(|_| (4, "sell 1000@999 m1 ioc".to_owned())));
        desk.script("mark 0 985\n close");
        desk.held(1)
    });
    assert_eq!(held, [9_984, 0]);
}

#[test]
fn doubt_in_another_market_only_holds_a_stop_up() {
    for (stop, lots) in [("reduce ioc", 10_000), ("reduce fok", 10_000), ("ioc", 25_000)] {
        let held = since_3(|rules| {
            let mut desk = with_stop(rules, stop, 1_800_000);
            desk.script(&format!("1 replace {lots}@950 #7\n 2 replace 25000@970"));
            desk.script("2 sell 8000@1000 m1 #2\n 1 buy 8000@1000 m1\n mark 0 990 1 2000\n close");
            if rules == Rules::NEWEST {
                desk.script("close =>\n close =>");
            }
            assert_eq!(desk.held(1), 10_000);
            desk.script("mark 1 1000\n close");
            desk.held(1)
        });
        assert_eq!(held, [10_000, 10_000 - lots], "{stop}");
    }
}

#[test]
fn nor_that_if_it_gives_away_less_than_the_backstop_margin_that_it_frees() {
    let mut desk = with_stop(Rules::NEWEST, "reduce ioc", 1_500_000);
    desk.script("1 replace 10000@950 #7\n 2 replace 10000@971");
    desk.script("2 sell 8000@1000 m1 #2\n 1 buy 8000@1000 m1\n mark 0 990 1 2000\n close");
    assert_eq!(desk.held(1), 0);
}

#[test]
fn a_wrong_price_in_a_halted_market_only_holds_a_stop_up_too() {
    for (stop, lots) in [("reduce ioc", 10_000), ("ioc", 21_000)] {
        let mut desk = with_stop(Rules::NEWEST, stop, 1_500_000);
        desk.script(&format!("1 replace {lots}@950 #7\n 2 replace 30000@980"));
        desk.script("2 sell 10000@1000 m1 #2\n 1 buy 10000@1000 m1\n close");
        desk.set_status(1, MarketStatus::Halted);
        desk.script("mark 1 850 0 990\n close\n close");
        assert_eq!((desk.held(1), desk.account(1).open_orders), (10_000, 1), "{stop}");
        desk.script("mark 1 1000\n close");
        desk.set_status(1, MarketStatus::Open);
        desk.script("close");
        assert_eq!(desk.held(1), 10_000 - lots, "{stop}");
    }
}

#[test]
fn the_cushion_still_ends_a_stop() {
    let mut desk = with_stop(Rules::NEWEST, "reduce ioc", 500_000);
    desk.script(
        "2 replace 10000@600\n 1 replace 10000@600 #7\n mark 0 985
         close => 1 triggered 7, 1 removed 10000 MarginShort",
    );
}

#[test]
fn stops_that_cannot_go_on_starve_no_other() {
    let mut desk = with_stop(Rules::NEWEST, "reduce ioc", RICH);
    let halt = |status| Admin::SetStatus { market: MarketId(0), status };
    desk.bulk((0..7_000).map(|id| (3, format!("buy 1@999 m1 #{}", id + 5_000))));
    desk.script("4 sell 7000@999 m1 ioc stop=1000");
    // Doubt holds up 6,000 stops of a fifth account in the first market.
    desk.admin(Admin::OpenAccount { owners: Vec::new(), deposit: Atoms(60_000) });
    desk.script("2 sell 1000@1000 #1\n 5 buy 1000@1000");
    desk.bulk((0..6_000).map(|id| (5, format!("buy 1@900 m1 stop=1000 #{id}"))));
    desk.admin(halt(MarketStatus::Halted));
    (0..12).for_each(|_| _ = desk.close(100));
    assert_eq!((desk.account(5).open_orders, desk.account(4).positions[0].lots.0), (6_000, -7_000));
    desk.bulk((0..2_500).map(|id| (3, format!("buy 1@999 m1 #{id}"))));
    desk.script("4 sell 2500@999 m1 ioc stop=1000");
    (0..5).for_each(|_| _ = desk.close(100));
    assert_eq!(desk.account(4).positions[0].lots.0, -9_500);
}

/// Account 1 is long and account 2 short. Account 3 bids, and prices have paused.
fn in_a_gap(rules: Rules) -> Desk {
    let mut desk = Desk::guarded(rules, &[1_000], &[RICH; 3]);
    desk.script("2 sell 500@1000\n 1 buy 500@1000\n 3 buy 10000@985");
    desk.close(6_500);
    desk
}

#[test]
fn one_lot_removes_no_bid_during_a_gap_in_prices() {
    for order in ["sell 1@910 reduce ioc", "sell 1@910 reduce", "sell 1@910"] {
        let bids = since_3(|rules| {
            let mut desk = in_a_gap(rules);
            desk.apply(1, op(order));
            desk.account(3).open_orders
        });
        assert_eq!(bids, [0, 1], "{order}");
    }
}

#[test]
fn a_closing_order_trades_behind_those_that_cannot_and_never_rests_across_them() {
    in_a_gap(Rules::NEWEST).script(
        "2 buy 100@980 reduce
         1 sell 150@970 => 1 placed 5, 2 Maker 100@980, 1 Taker 100@980, 1 traded 100, 1 removed 50 StalePrice
         1 sell 50@990 => 1 placed 6",
    );
}

#[test]
fn a_doubted_mark_is_no_ground_for_removing_a_bid_that_looks_too_dear() {
    let bids = since_3(|rules| {
        let mut desk = Desk::guarded(rules, &[1_000], &[RICH, 30_000]);
        desk.script("2 sell 500@1000\n 1 buy 500@1000\n close");
        desk.close(6_500);
        desk.script("2 buy 500@1100 reduce\n 1 sell 500@1000 ioc");
        desk.account(2).open_orders
    });
    assert_eq!(bids, [0, 1]);
}

#[test]
fn doubt_in_another_market_takes_no_bid_that_its_maker_can_still_afford() {
    for (step, left) in [("close", 2), ("2 sell 1@984 ioc #5\n close", 1)] {
        let mut desk = Desk::guarded(Rules::NEWEST, &[1_000, 1_000], &[1_200_000, RICH]);
        desk.script(
            "2 sell 3000@1000 m1\n 1 buy 3000@1000 m1\n 1 buy 10@999 #1\n 1 buy 10000@984 #2",
        );
        desk.close(6_500);
        desk.script(&format!("mark 0 986\n {step}"));
        assert_eq!(desk.account(1).open_orders, left, "{step}");
    }
}

#[test]
fn orders_that_leave_the_book_as_it_was_are_not_free() {
    for (gap, order) in [(100, "sell 500@981 reduce fok"), (6_500, "sell 1@981 reduce ioc")] {
        let mut desk = with_stop(Rules::NEWEST, "", RICH);
        bid_ahead(&mut desk, 400);
        desk.close(gap);
        let mut limited = || (0..9).filter(|_| desk.apply(1, op(order)) == "1 RateLimit").count();
        assert_eq!(limited(), 6, "{order}");
        desk.close(100);
        assert_ne!(desk.apply(1, op(order)), "1 RateLimit");
    }
    let mut desk = with_stop(Rules(3), "", RICH);
    bid_ahead(&mut desk, 400);
    (0..9).for_each(|_| desk.script("1 sell 500@981 reduce fok => 1 CannotFill"));
}

#[test]
fn a_fill_or_kill_stop_behind_too_many_bids_waits_until_it_can_fill() {
    let mut desk = with_stop(Rules::NEWEST, "reduce fok", RICH);
    bid_ahead(&mut desk, 6_000);
    desk.script("mark 0 985\n close\n close =>");
    assert_eq!((desk.held(1), desk.account(1).open_orders), (10_000, 1));
    desk.script("4 sell 1000@981 ioc\n 4 sell 1000@981 ioc\n close");
    assert_eq!((desk.held(1), desk.account(1).open_orders), (0, 0));
}

#[test]
fn waiting_fill_or_kill_stops_take_turns_and_hold_up_no_other_stop() {
    let mut desk = with_stop(Rules::NEWEST, "reduce fok", RICH);
    desk.bulk((8..12).map(|id| (1, format!("sell 10000@950 reduce fok stop=990 #{id}"))));
    bid_ahead(&mut desk, 9_000);
    desk.script("mark 0 985");
    (0..5).for_each(|_| desk.script("close"));
    desk.script("4 sell 2500@950 ioc stop=990\n close\n close\n close");
    assert_eq!(desk.held(4), -2_500);
    // The last of them is now small enough to fill.
    desk.script("1 replace 100@950 #11");
    (0..5).for_each(|_| desk.script("close"));
    assert_eq!(desk.held(1), 9_900);
}

#[test]
fn a_wrong_price_in_a_halted_market_fails_no_pool_by_its_margin() {
    let mut desk = with_stop(Rules::NEWEST, "reduce ioc", 1_500_000);
    desk.script("2 buy 10000@1000 m1 #2\n 1 sell 10000@1000 m1\n close");
    desk.set_status(1, MarketStatus::Halted);
    for _ in 0..8 {
        desk.script("mark 0 1000 1 20000");
        desk.close(700);
    }
    assert_eq!(desk.exchange.market(MarketId(1)).unwrap().mark, Ticks(20_000));
    assert_eq!((desk.held(1), desk.account(1).open_orders), (10_000, 1));
}

#[test]
fn an_order_opens_nothing_that_a_halts_worst_price_leaves_without_its_backstop() {
    // The halt holds 2,500,000 back, the close costs 2,000, and the backstop margin is 204,000.
    for (deposit, is_from_before, held) in [
        (2_706_000, true, -200),
        (2_706_000, false, -200),
        (2_705_999, true, 0),
        (2_705_999, false, 0),
        (2_500_000, true, 0),
        (2_500_000, false, 0),
    ] {
        let mut desk = Desk::guarded(Rules::NEWEST, &[1_000, 1_000], &[deposit, RICH]);
        desk.script(
            "2 sell 10000@1000 m1\n 1 buy 10000@1000 m1\n 2 sell 200@1000\n 1 buy 200@1000",
        );
        let offer = "1 sell 200@1000 #1\n close";
        desk.script(if is_from_before { offer } else { "close" });
        desk.set_status(1, MarketStatus::Halted);
        desk.close(100);
        desk.script(if is_from_before { "close" } else { offer });
        desk.script("1 sell 200@990 reduce #2\n 2 buy 400@1000 ioc");
        assert_eq!(desk.held(1), held, "{deposit} {is_from_before}");
    }
}

#[test]
fn a_pool_in_deficit_does_not_close_the_position_whose_doubt_saves_it() {
    let mut desk = Desk::guarded(Rules::NEWEST, &[1_000], &[51_000, RICH]);
    desk.script("2 sell 1000@1000\n 1 buy 1000@1000\n close");
    desk.set_status(0, MarketStatus::Halted);
    desk.script("mark 0 800");
    desk.close(6_000);
    desk.set_status(0, MarketStatus::Open);
    desk.script("2 buy 1000@800 reduce\n 1 sell 1000@800 reduce ioc\n mark 0 800");
    assert_eq!((desk.held(1), desk.exchange.venue().insurance), (0, Atoms::ZERO));
}

#[test]
fn a_mark_that_is_gone_by_the_close_fires_the_stops_that_were_there() {
    let held = since_4(|rules| {
        let mut desk = with_stop(rules, "reduce ioc", RICH);
        desk.script(
            "3 sell 7@1000\n 4 buy 7@1000\n 2 buy 100@979 #1\n 4 sell 1@950 ioc profit=1010 #1
             mark 0 970\n mark 0 1000\n 4 sell 2@950 ioc stop=984 #2\n 4 sell 4@950 ioc stop=985 #3
             mark 0 985\n mark 0 1010\n mark 0 1000 => 0 Done\n close",
        );
        [desk.held(1), desk.held(4)]
    });
    // The stop at 984 came after 970, and 985 does not reach it.
    assert_eq!(held, [[10_000, 7], [0, 2]]);
}

#[test]
fn a_mark_that_cannot_liquidate_fires_nothing() {
    let mut desk = with_stop(Rules::NEWEST, "reduce ioc", RICH);
    desk.script("mark 0 500\n mark 0 1000\n mark 0 980 0 1000\n close =>");
    desk.set_status(0, MarketStatus::Halted);
    desk.script("mark 0 980\n close\n mark 0 1000");
    desk.set_status(0, MarketStatus::Open);
    desk.script("close =>");
}

#[test]
fn a_due_stop_waits_out_a_halt_and_can_be_cancelled_or_moved() {
    for (change, held) in [("", 0), ("1 cancel #7", 10_000), ("1 replace 10000@940 #7", 10_000)] {
        let mut desk = with_stop(Rules::NEWEST, "reduce ioc", RICH);
        desk.script("mark 0 985");
        desk.set_status(0, MarketStatus::Halted);
        desk.script("mark 0 1000\n close =>");
        desk.set_status(0, MarketStatus::Open);
        desk.script(&format!("{change}\n close"));
        assert_eq!(desk.held(1), held, "{change}");
    }
}

#[test]
fn more_stops_than_a_close_can_fire_outlast_the_dip_and_crowd_nobody_out() {
    let mut desk = with_stop(Rules::NEWEST, "reduce ioc", RICH);
    desk.bulk((0..25_000).map(|id| (3, format!("sell 1@1100 ioc stop=995 #{id}"))));
    desk.script("mark 0 985\n mark 0 1000\n close");
    assert_eq!(desk.held(1), 0);
    (0..4).for_each(|_| desk.script("close"));
    assert!(desk.account(3).open_orders > 0, "a close fires 5,000");
    desk.script("close");
    assert_eq!(desk.account(3).open_orders, 0);
}
