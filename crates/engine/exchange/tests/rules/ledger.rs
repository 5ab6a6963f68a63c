//! What a close tells so that events are a whole ledger.

use crate::desk::*;
use kestrel_types::*;

/// Account 1 is short against `longs` others, who each hold 10 lots and will pay 125.
fn funded_desk(longs: u32) -> Desk {
    let mut desk = Desk::new(FREE, &[10_001], &vec![RICH; longs as usize + 1]);
    desk.hasten_funding(Limits { funding_interval: Millis(1_000), ..Limits::default() });
    let trade = |long| [(1, "sell 10@10001".into()), (long, "buy 10@10001".into())];
    desk.bulk((2..longs + 2).flat_map(trade));
    desk.script("2 buy 99@10101");
    desk
}

fn events<T>(desk: &Desk, pick: impl Fn(AccountId, &Event) -> Option<T>) -> Vec<T> {
    desk.out.events.iter().filter_map(|(account, event)| pick(*account, event)).collect()
}

#[test]
fn funding_is_paid_out_and_told_without_waiting_for_a_fill() {
    let mut desk = funded_desk(1);
    assert_eq!(desk.close(1_000), "1 Funding 124, 2 Funding -125");
    let (market, rate, position) = (MarketId(0), Ppm(9_999 / 8), NetLots(10));
    let reason = TransferReason::FundingPaid { market, rate, position };
    assert_eq!(desk.out.events[2].1, Event::Transfer { amount: Atoms(-125).into(), reason });
    let AccountInfo { collateral, equity, .. } = desk.account(2);
    assert_eq!([collateral, equity], [Atoms(RICH - 125); 2]);
}

#[test]
fn a_close_pays_a_bounded_number_of_accounts_and_the_round_reaches_all_once() {
    let mut desk = funded_desk(2_500);
    let mut paid = Vec::new();
    for after_ms in [1_000, 100, 100, 100] {
        desk.close(after_ms);
        assert_eq!(desk.account(2_501).equity, Atoms(RICH - 125), "it counts before it is paid");
        let is_transfer = |event: &Event| matches!(event, Event::Transfer { .. });
        paid.push(events(&desk, |account, event| is_transfer(event).then_some(account.0)));
    }
    assert_eq!(paid.iter().map(Vec::len).collect::<Vec<_>>(), [1_000, 1_000, 501, 0]);
    assert!(paid.concat().into_iter().eq(1..=2_501));
}

#[test]
fn a_close_tells_only_the_marks_that_changed_and_could_liquidate() {
    let mut desk = Desk::new(FREE, &[100, 200], &[]);
    let mut marks_after = |script: &str| {
        desk.script(script);
        let told = |it: &Marked| (it.market.0, it.mark.0, it.spec.is_some());
        let marks = events(&desk, |_, event| match event {
            Event::Marked(marks) => Some(marks.iter().map(told).collect::<Vec<_>>()),
            _ => None,
        });
        marks.concat()
    };
    assert_eq!(marks_after("close"), [(0, 100, true), (1, 200, true)]);
    assert_eq!(
        marks_after("mark 0 101\n mark 0 100\n mark 1 199\n close"),
        [(0, 101, false), (0, 100, false), (1, 199, false)]
    );
    assert_eq!(marks_after("close"), []);
    assert_eq!(marks_after("mark 0 110 0 100\n mark 0 110\n close"), [(0, 110, false)]);
    assert_eq!(marks_after("mark 0 100 0 110\n close"), []);
}

#[test]
fn each_day_and_the_start_of_a_ledger_give_every_account_its_balance() {
    let mut desk = Desk::new(FREE, &[100], &[1_000, 2_000]);
    desk.isolate(1, 0, 300);
    desk.script("1 sell 2@101\n 2 buy 2@101\n close => ");
    let balances = |desk: &Desk| {
        events(desk, |_, event| match event {
            Event::Balance(it) => {
                Some((it.collateral.0, it.positions.first().map(|it| (it.lots.0, it.cost.0))))
            }
            _ => None,
        })
    };
    let all = [(0, None), (1_000, Some((-2, -202))), (2_000, Some((2, 202)))];
    desk.exchange.open_ledger();
    desk.close(100);
    assert_eq!(balances(&desk), all);
    desk.close(DAY_MS - 201);
    assert_eq!(balances(&desk), []);
    desk.close(1);
    assert_eq!(balances(&desk), all);
}

#[test]
fn the_ledger_has_the_mark_of_each_liquidation() {
    let marks = since_4(|rules| {
        let mut desk = Desk::new(FREE, &[1_000; 2], &[1_000, 700, RICH]).under(rules);
        desk.script(
            "3 sell 20@1000\n 3 sell 10@1000 m1 #1\n 1 buy 10@1000\n 1 buy 10@1000 m1\n 2 buy 10@1000
             close",
        );
        // The first account loses its other position too, at the mark with which the block began.
        let mut liquidations = Vec::new();
        for prices in ["mark 0 945", "mark 0 935", "mark 0 995 1 1005"] {
            desk.script(prices);
            liquidations.extend(events(&desk, |account, event| match event {
                Event::Filled(it) if it.kind.is_liquidation() && account.0 < 3 => Some(**it),
                _ => None,
            }));
        }
        desk.close(100);
        let told = events(&desk, |_, event| match event {
            Event::Marked(marks) => Some(marks.to_vec()),
            _ => None,
        });
        let mark_of = |fill: &Fill| {
            let own = told[0].iter().filter(|it| it.market == fill.market).cloned();
            Marked::at_trade(&Vec::from_iter(own), fill.trade).unwrap().0
        };
        Vec::from_iter(liquidations.iter().map(mark_of))
    });
    assert_eq!(marks, [[995, 995, 1_005], [945, 935, 1_000]]);
}
