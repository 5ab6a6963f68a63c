//! Mass quotes and maker protection: `docs/traders/rules.md`.

use crate::desk::*;
use kestrel_types::*;

/// Levels are `(lots, price)`.
fn ladder(bids: &[(u64, u32)], asks: &[(u64, u32)]) -> Op {
    let level = |&(lots, price): &(u64, u32)| Level { price: Ticks(price), lots: Lots(lots) };
    let [bids, asks] = [bids, asks].map(|it| it.iter().map(level).collect());
    Op::Quote(Ladder { market: MarketId(0), first_id: ClientOrderId(100), bids, asks }.into())
}

#[test]
fn a_ladder_changes_only_what_differs_and_the_rest_keeps_its_place() {
    let mut desk = Desk::new(FREE, &[100], &[RICH; 3]);
    desk.apply(1, ladder(&[(5, 99), (5, 98), (5, 97)], &[(5, 101), (5, 102)]));
    desk.script("2 buy 5@98\n 2 buy 5@97 #1\n 1 buy 1@90 #7");
    assert_eq!(
        desk.apply(1, ladder(&[(5, 98), (6, 97), (5, 96)], &[(5, 99), (4, 101)])),
        "1 Quoted { kept: 1, changes: 6 }, 1 cancelled 5, 1 cancelled 5, 1 replaced 4, \
         1 replaced 9, 1 placed 10, 1 placed 11"
    );
    let events = desk.out.events.iter().map(|it| it.1.clone()).chain([Event::Done]).collect();
    let head = UpdateHead { account: AccountId(1), seq: UpdateSeq(1), answer: None };
    assert!(Update { head, events }.per_op().map(<[_]>::len).eq([7, 1]));
    desk.script("3 sell 15@97 ioc");
    let makers = desk.out.events.iter().map(|it| it.0.0).filter(|it| *it != 3);
    assert!(makers.eq([1, 2, 2]));
    desk.apply(1, ladder(&[], &[]));
    assert_eq!(desk.account(1).open_orders, 0);
}

#[test]
fn a_ladder_never_trades_and_a_malformed_one_changes_nothing() {
    let mut desk = Desk::new(FREE, &[100], &[100, RICH]);
    desk.script("2 sell 1@100");
    let told = desk.apply(1, ladder(&[(1, 100), (20, 99), (1, 98)], &[]));
    assert!(
        told.contains("WouldCross") && told.contains("placed 3") && told.contains("MarginShort")
    );
    let too_many: Vec<_> = (0..501).map(|at| (1, 200 + at)).collect();
    for bad in
        [ladder(&[(1, 98), (1, 99)], &[]), ladder(&[(1, 99)], &[(1, 99)]), ladder(&[], &too_many)]
    {
        assert_eq!(desk.apply(1, bad), "1 SettingOutOfRange");
    }
    assert!(desk.apply(1, ladder(&[(20, 97)], &[])).ends_with("1 cancelled 20, 1 placed 5"));
}

fn protect(market: Option<u16>, size: Option<i128>, net: Option<i128>, freeze: Option<u64>) -> Op {
    let (size, net, freeze) = (size.map(Atoms), net.map(Atoms), freeze.map(Millis));
    let protection = Some(Protection { window: Millis(1_000), size, net, freeze }.into());
    Op::Protect { market: market.map(MarketId), protection }
}

/// Account 1 quotes 10 lots at four prices a side, in two markets. Account 2 bids behind it.
fn quoting(protection: Op) -> Desk {
    let mut desk = Desk::new(FREE, &[100, 100], &[RICH; 3]);
    assert_eq!(desk.apply(1, protection), "1 Done");
    for (market, at) in (0..2).flat_map(|market| (1..5).map(move |at| (market, at))) {
        desk.script(&format!("1 buy 10@{} m{market} #1{market}{at}", 100 - at));
        desk.script(&format!("1 sell 10@{} m{market} #2{market}{at}", 100 + at));
    }
    desk.script("2 buy 100@90\n 1 sell 5@80 stop=85 #9");
    desk
}

#[test]
fn a_freeze_that_has_ended_does_not_return_with_its_time() {
    for times in [[20_100, 1_000, 20_200], [20_100, 30_000, 20_200]] {
        let mut desk = quoting(protect(Some(0), Some(500), None, Some(500)));
        desk.close(20_000);
        desk.script("mark 0 100\n 3 sell 10@99 ioc\n 1 buy 1@50 #1 => 1 Frozen");
        for time in times {
            desk.step(|exchange, out| exchange.close_block(Millis(time), out));
        }
        desk.script("mark 0 100\n 1 buy 1@50 #1");
    }
}

#[test]
fn a_sweep_stops_filling_a_protected_maker_within_the_match() {
    for tif in ["ioc", "fok"] {
        for (market, left) in [(Some(0), 9), (None, 1)] {
            let mut desk = quoting(protect(market, Some(2_000), None, Some(500)));
            desk.script(&format!("3 sell 60@90 {tif}\n close"));
            assert_eq!([1, 2].map(|it| desk.held(it)), [20, 40]);
            assert_eq!(desk.account(1).open_orders, left);
            desk.script("1 buy 1@95 => 1 Frozen\n 1 sell 1@105 reduce\n 1 sell 1@90 ioc #1");
            desk.close(400);
            desk.script("1 buy 1@95 #1");
        }
    }
}

#[test]
fn the_close_whose_stop_trips_a_protection_removes_the_quotes() {
    let left = [Rules(7), Rules::NEWEST].map(|rules| {
        let mut desk = quoting(protect(None, Some(2_000), None, Some(500))).under(rules);
        desk.script("3 sell 60@90 ioc stop=99\n mark 0 99\n close");
        assert_eq!([1, 2].map(|it| desk.held(it)), [30, 30]);
        desk.account(1).open_orders
    });
    assert!(left[0] > 1 && left[1] == 1, "{left:?}");
}

#[test]
fn fills_add_up_only_within_their_window_and_net_each_other_out() {
    let mut desk = quoting(protect(None, None, Some(1_500), None));
    desk.script("3 sell 10@90 ioc\n 3 buy 10@110 ioc\n 3 sell 10@90 ioc m1");
    desk.close(1_000);
    desk.script("3 sell 10@90 ioc\n 1 buy 1@80 #3");
    assert!(
        desk.apply(3, op("sell 5@90 ioc m1")).ends_with("1 Frozen { market: None, until: None }")
    );
    desk.close(4_000);
    desk.script("1 buy 1@80 #4 => 1 Frozen");
    desk.apply(1, protect(None, None, Some(1_500), None));
    desk.script("1 buy 1@80 #4");
}

#[test]
fn a_match_that_is_undone_freezes_nothing() {
    let mut desk = quoting(protect(Some(0), Some(2_000), None, None));
    desk.script("3 sell 130@90 fok => 3 CannotFill\n close\n 1 buy 1@80 #3");
    desk.script("3 sell 19@90 ioc");
    assert_eq!((desk.held(1), desk.account(1).open_orders), (19, 17));
}

/// A market at 100 that pays funding each second, and asks for a depth of 100 lots.
fn sampled(deposits: &[i128]) -> Desk {
    let mut desk = Desk::guarded(Rules::NEWEST, &[100, 100], deposits);
    desk.admin(Admin::SetGuards(Guards { funding_depth: Atoms(10_000), ..Guards::default() }));
    let (funding_interval, price_age_max) = (Millis(1_000), Millis(u64::MAX));
    desk.hasten_funding(Limits { funding_interval, price_age_max, ..Limits::default() });
    desk
}

fn next_rate(desk: &mut Desk) -> i32 {
    desk.close(1_000);
    desk.exchange.markets()[0].funding_rate.0
}

#[test]
fn orders_that_add_no_depth_hide_none_behind_them() {
    let mut desk = sampled(&[RICH; 7]);
    desk.apply(1, protect(Some(0), Some(1), None, None));
    desk.script("2 buy 5@100");
    desk.bulk((3..8).map(|id| (id, "sell 1@100 ioc".into())));
    let exits = |account| (0..256).map(move |id| (account, format!("buy 1@103 reduce #{id}")));
    desk.bulk((3..8).flat_map(exits));
    desk.bulk((0..1_100).map(|id| (1, format!("buy 1@103 #{id}"))));
    desk.script("2 buy 1000@102 #1");
    assert_eq!(next_rate(&mut desk), 2_500);
}

#[test]
fn a_sample_removes_no_bid_that_only_doubt_makes_too_dear() {
    let mut desk = sampled(&[10_000, RICH]);
    desk.script("2 buy 50@100 m1\n 1 sell 50@100 m1\n 1 buy 100@102\n mark 1 1000");
    assert_eq!((next_rate(&mut desk), desk.account(1).open_orders), (0, 1));
    desk.script("mark 1 100");
    assert_eq!(next_rate(&mut desk), 2_500);
}

#[test]
fn money_that_only_the_close_sets_free_backs_no_bid_in_its_sample() {
    let mut desk = sampled(&[2_000]);
    desk.script("1 buy 100@104");
    desk.isolate(1, 1, 1_300);
    desk.script("1 buy 1@90 m1 #1");
    desk.exchange.pull_quotes(AccountId(1), &[MarketId(1)]);
    assert_eq!(next_rate(&mut desk), 0);
}

#[test]
fn a_maker_that_could_not_pay_a_taker_moves_no_funding_for_ten_minutes() {
    let mut desk = sampled(&[2_000, RICH]);
    desk.script("close\n 1 buy 100@104");
    desk.isolate(1, 1, 1_300);
    desk.script("2 sell 100@104 ioc");
    desk.apply(1, Op::AdjustIsolated { market: MarketId(1), amount: Atoms(-1_300).into() });
    desk.script("1 buy 100@104");
    assert_eq!(next_rate(&mut desk), 0);
    desk.exchange.advance_program_time(Millis(598_000));
    assert_eq!(next_rate(&mut desk), 0);
    desk.exchange.advance_program_time(Millis(2_000));
    assert_eq!(next_rate(&mut desk), 5_000);
}

#[test]
fn quotes_that_protection_would_pull_first_move_no_funding() {
    let rate = |protection: Op, filled: &str| {
        let mut desk = Desk::new(FREE, &[100], &[RICH; 2]);
        desk.admin(Admin::SetGuards(Guards { funding_depth: Atoms(10_000), ..Guards::default() }));
        desk.hasten_funding(Limits { funding_interval: Millis(1_000), ..Limits::default() });
        desk.close(900);
        desk.apply(1, protection);
        desk.bulk((0..200).map(|id| (1, format!("buy 1@104 #{id}"))));
        desk.script(filled);
        desk.close(100);
        desk.exchange.markets()[0].funding_rate.0
    };
    let ample = || protect(Some(0), Some(10_000), None, None);
    assert_eq!(rate(ample(), ""), 2_500);
    assert_eq!(rate(ample(), "2 sell 1@104 ioc"), 0);
    assert_eq!(rate(protect(Some(0), Some(1), None, None), ""), 0);
    assert_eq!(rate(protect(None, None, Some(9_900), None), ""), 0);
}

#[test]
fn repeated_cancel_alls_leave_nothing_more_to_record_and_miss_no_new_order() {
    let mut desk = Desk::new(FREE, &[100; 64], &[RICH; 2]);
    desk.bulk((0..64).map(|market| (1, format!("buy 1@90 m{market} #{market}"))));
    desk.bulk((0..50_000).map(|id| (2, format!("buy 1@50 #{id}"))));
    desk.admin(Admin::SetLimits(Limits { ops_per_block_max: 100, ..Limits::default() }));
    desk.script("2 cancel-all\n 1 cancel-all\n 1 cancel-all\n 1 buy 1@91 #99\n 1 cancel-all");
    desk.script(
        "1 cancel-all\n 1 cancel-all\n 1 buy 1@91 #98 => 1 RateLimit\n 1 cancel-all => 1 Done",
    );
    desk.close(100);
    assert_eq!(desk.account(1).open_orders, 0);
}

#[test]
fn a_pull_in_all_markets_is_paid_for_by_whoever_can_undo_it() {
    let mut desk = Desk::new(FREE, &[100; 250], &[RICH; 2]);
    desk.script("1 sell 1@100");
    desk.apply(1, protect(None, Some(1), None, None));
    let told = [(); 5].map(|()| desk.apply(2, op("buy 2@100 fok")));
    assert_eq!(told[3..], ["2 CannotFill", "2 RateLimit"]);
    // A program's order reaches no other market, and so has nothing more to pay for.
    let buy = op("buy 1@100 ioc");
    desk.script("1 sell 100@100 m1 #1");
    desk.step(|it, out| assert_eq!(it.act(AccountId(2), &buy, u64::MAX, out), Ok(2)));
    assert_eq!(desk.account(1).initial_margin, Atoms(505));
    desk.step(|it, _| it.finish_pulls());
    assert_eq!(desk.account(1).initial_margin, Atoms(5));
}

#[test]
fn a_programs_order_sets_off_any_number_of_protections_and_none_of_their_quotes_fills_after() {
    let mut desk = Desk::new(FREE, &[100; 250], &[RICH; 201]);
    for maker in 2..=201 {
        desk.apply(maker, protect(None, Some(1), None, None));
        desk.script(&format!(
            "{maker} sell 1@100\n {maker} sell 1@100 m1 #1\n {maker} sell 1@100 m2 #2"
        ));
    }
    for order in ["buy 200@100 ioc", "buy 200@100 m1 ioc"] {
        desk.step(|it, out| assert_eq!(it.act(AccountId(1), &op(order), 1_000, out), Ok(201)));
    }
    desk.step(|it, _| it.finish_pulls());
    desk.script("1 buy 200@100 m2 ioc");
    assert_eq!(desk.positions(1), [200]);
}

#[test]
fn quotes_that_the_running_slow_block_has_pulled_keep_no_post_only_order_out() {
    for (scope, market) in [(Some(0), 0), (None, 0), (None, 1)] {
        let mut desk = quoting(protect(scope, Some(1), None, None));
        desk.script(&format!("2 sell 1@104 m{market} #90"));
        // Nothing outside an action runs between them.
        let told = desk.step(|it, out| {
            it.act(AccountId(3), &op("buy 1@101 ioc"), 99, out).unwrap();
            let mut post = |price, work| {
                it.act(AccountId(3), &op(&format!("buy 1@{price} m{market} post")), work, out)
            };
            assert_eq!(post(104, 99), Ok(5), "it pays for each that it looks past");
            assert!(post(103, 6).is_err());
            assert_eq!(post(103, 7), Ok(7));
        });
        let counts = ["WouldCross", "Protection", "Taker"].map(|it| told.matches(it).count());
        assert_eq!((counts, desk.account(3).open_orders), ([1, 3, 1], 1), "{told}");
    }
}

#[test]
fn a_stake_whose_orders_use_up_a_sample_hides_no_depth_from_the_next() {
    let mut desk = sampled(&[RICH; 3]);
    desk.script("2 buy 1@100\n 3 sell 1@100");
    desk.bulk((0..100).map(|id| (3, format!("buy 1@104 reduce #{id}"))));
    desk.apply(1, protect(Some(0), Some(1), None, None));
    for first in (0..52_000).step_by(13_000) {
        desk.bulk((first..first + 13_000).map(|id| (1, format!("buy 1@103 #{id}"))));
        desk.close(0);
    }
    desk.script("2 buy 1000@102");
    next_rate(&mut desk);
    assert_eq!((next_rate(&mut desk), desk.account(1).open_orders), (2_500, 52_000));
    // The same orders count again after ten minutes, although the book has passed them meanwhile.
    desk.apply(1, Op::Protect { market: Some(MarketId(0)), protection: None });
    for _ in 0..11 {
        desk.exchange.advance_program_time(Millis(50_000));
        assert_eq!(next_rate(&mut desk), 2_500);
    }
    desk.exchange.advance_program_time(Millis(50_000));
    assert_eq!(next_rate(&mut desk), 3_750);
}

#[test]
fn nor_does_one_whose_orders_only_doubt_makes_unfit() {
    let mut desk = sampled(&[10_000, RICH]);
    desk.script("2 sell 500@100 m1\n 1 buy 500@100 m1");
    desk.bulk((0..1_100).map(|id| (1, format!("buy 1@103 #{id}"))));
    desk.set_status(1, MarketStatus::Halted);
    desk.script("2 buy 1000@102");
    assert_eq!([(); 2].map(|()| next_rate(&mut desk)), [0, 2_500]);
}

#[test]
fn a_mistyped_price_elsewhere_changes_no_funding_rate() {
    for (orders, lots) in [(1, 1_000), (1_100, 1)] {
        let mut desk = sampled(&[20_000, RICH]);
        desk.script("2 sell 500@100 m1\n 1 buy 500@100 m1");
        desk.bulk((0..orders).map(|id| (1, format!("buy {lots}@102 #{id}"))));
        assert_eq!(next_rate(&mut desk), 2_500);
        desk.script("mark 1 10\n close\n close\n mark 1 100");
        assert_eq!([(); 2].map(|()| next_rate(&mut desk)), [2_500; 2], "{orders} orders");
    }
}

/// The deep bid alone gives 2,500 throughout. The wait ends when the other mark is stale.
#[test]
fn a_bid_that_waits_for_a_jump_stops_funding_samples_only_if_it_would_change_them() {
    let rates = |rules, bid: &str| {
        let mut desk = sampled(&[20_000, RICH]).under(rules);
        desk.script(&format!(
            "2 sell 500@100 m1\n 1 buy 500@100 m1\n 1 buy {bid}\n 2 buy 1000@102"
        ));
        let (funding_interval, price_age_max) = (Millis(1_000), Limits::default().price_age_max);
        desk.hasten_funding(Limits { funding_interval, price_age_max, ..Limits::default() });
        desk.script("mark 1 100");
        next_rate(&mut desk);
        desk.script("mark 1 10");
        [(); 6].map(|()| {
            desk.script("mark 0 100");
            next_rate(&mut desk)
        })
    };
    let stopped = [0, 0, 0, 0, 2_500, 2_500];
    assert_eq!(since_5(|rules| rates(rules, "1@103")), [stopped, [2_500; 6]]);
    assert_eq!(
        ["1000@102", "1000@103"].map(|bid| rates(Rules::NEWEST, bid)),
        [[2_500; 6], stopped]
    );
}

#[test]
fn nor_does_any_number_of_exits() {
    let mut desk = sampled(&[RICH; 211]);
    desk.script("1 buy 210@100");
    desk.bulk((2..=211).map(|id| (id, "sell 1@100 ioc".into())));
    let exits = |account| (0..256).map(move |id| (account, format!("buy 1@103 reduce #{id}")));
    desk.bulk((2..=211).flat_map(exits));
    desk.script("1 buy 1000@102 #1");
    assert_eq!(next_rate(&mut desk), 2_500);
}
