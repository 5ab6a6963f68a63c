//! The waterfall takes pools in waves, and shards do most of its work.

use crate::desk::*;
use kestrel_exchange::WaterfallCounts;
use kestrel_types::*;

#[test]
fn a_waves_pools_all_meet_the_book_before_the_fund_takes_any() {
    let kinds = [Rules(6), Rules::NEWEST].map(|rules| {
        let mut desk = Desk::new(FREE, &[1_000], &[500, 550, RICH]).under(rules);
        desk.script("3 sell 20@1000\n 1 buy 10@1000\n 2 buy 10@1000\n 3 buy 4@948");
        desk.apply(0, Op::SetPrices(vec![(MarketId(0), Ticks(960))]));
        let owners = desk.out.events.iter().filter(|it| (1..=2).contains(&it.0.0));
        Vec::from_iter(owners.filter_map(|(account, event)| match event {
            Event::Filled(fill) => Some((account.0, fill.kind, fill.price.0)),
            _ => None,
        }))
    });
    let (sale, first, second) = (
        (2, FillKind::Liquidated, 948),
        (1, FillKind::TakenOver, 950),
        (2, FillKind::TakenOver, 943),
    );
    assert_eq!(kinds, [[first, sale, second], [sale, first, second]]);
}

/// Each of 64 makers is long in 40 markets against one rich account, which bids for one lot in the first.
fn makers() -> Desk {
    let mut deposits = vec![20_000; 64];
    deposits.push(RICH);
    let mut desk = Desk::new(FREE, &[1_000; 40], &deposits);
    for market in 0..40 {
        desk.script(&format!("65 sell 640@1000 m{market} #{market}"));
        (1..=64).for_each(|maker| desk.script(&format!("{maker} buy 10@1000 m{market}")));
    }
    desk.script("65 buy 1@960");
    desk
}

fn fills_at(desk: &mut Desk, mark: u32, kind: FillKind) -> usize {
    desk.apply(0, Op::SetPrices((0..40).map(|it| (MarketId(it), Ticks(mark))).collect()));
    let is_kind = |event: &Event| matches!(event, Event::Filled(fill) if fill.kind == kind);
    desk.out.events.iter().filter(|it| is_kind(&it.1)).count()
}

#[test]
fn shards_judge_and_take_over_failing_makers_and_only_a_position_in_reach_meets_a_book() {
    let mut desk = makers();
    assert_eq!(fills_at(&mut desk, 960, FillKind::TakenOver), 64 * 40);
    assert_eq!(
        desk.exchange.waterfall_counts(),
        WaterfallCounts { sent_to_books: 1, ..<_>::default() }
    );
}

#[test]
fn shards_judge_and_take_over_bankrupt_makers_and_book_those_who_pay() {
    let mut desk = makers();
    assert_eq!(fills_at(&mut desk, 940, FillKind::TakenOver), 64 * 40);
    let is_paying =
        |event: &Event| matches!(event, Event::Filled(it) if it.kind == FillKind::Deleveraged);
    assert_eq!(desk.out.events.iter().filter(|it| is_paying(&it.1)).count(), 40);
    assert_eq!(desk.exchange.waterfall_counts(), WaterfallCounts::default());
}
