//! Four crowds that a bystander must not wait for: failing accounts, healthy ones, stops and
//! cancelled orders.

use crate::crash::{open, order, run, timed_block};
use crate::flow::PRICE;
use crate::stalls::{LOT, RICH, settle, trade, venue};
use kestrel_exchange::{Exchange, Output};
use kestrel_types::*;
use rand::prelude::*;
use std::ops::Range;
use std::time::Duration;

fn prices(markets: Range<u16>, price: u32) -> Op {
    Op::SetPrices(markets.map(|id| (MarketId(id), Ticks(price))).collect())
}

fn admin(admin: Admin) -> Op {
    Op::Admin(admin.into())
}

/// Times twenty blocks, each with the operator's operation, if any.
fn blocks(what: &str, exchange: &mut Exchange, op: impl Fn(u32) -> Option<Op>) {
    let block = |at| {
        let work = |it: &mut Exchange, out: &mut Output| {
            op(at).iter().for_each(|op| it.apply(AccountId::VENUE, op, out));
        };
        timed_block(exchange, work).0
    };
    let mut times: Vec<_> = (0..20).map(block).collect();
    times.sort();
    println!("{what}: median {:.1?}, longest {:.1?}", times[10], times[19]);
    exchange.take_changes();
}

/// Blocks until the bystander is told what it waits for, and prints how many that took.
fn wait(what: &str, exchange: &mut Exchange, ops: impl Fn(u32) -> Vec<(AccountId, Op)>) {
    let (bystander, mut longest) = (AccountId(exchange.account_count() - 1), Duration::ZERO);
    for at in 0.. {
        let ops = ops(at);
        let (time, out) = timed_block(exchange, |exchange, out| {
            ops.iter().for_each(|(account, op)| exchange.apply(*account, op, out));
        });
        longest = longest.max(time);
        if out.events.iter().any(|it| it.0 == bystander && matches!(it.1, Event::Filled(_))) {
            return println!("{what}: filled in block {}; longest {longest:.1?}", at + 1);
        }
        exchange.take_changes();
    }
}

/// Accounts with 1,000 positions fail, and one of those is halted and might save them. With
/// marks at 930 of 1,000 they have deficits too.
fn failing(accounts: u32, per_mille: u32, rules: Rules) {
    let mut exchange = venue(1_000, rules);
    for _ in 0..accounts {
        let holder = open(&mut exchange, 1_100 * LOT * 6 / 100);
        (0..1_000).for_each(|id| {
            trade(&mut exchange, [holder, RICH], id, if id == 0 { 101 } else { 1 });
        });
        if holder.0.is_multiple_of(100) {
            settle(&mut exchange);
        }
    }
    let status = |status| admin(Admin::SetStatus { market: MarketId(0), status });
    let low = PRICE / 1_000 * per_mille;
    run(&mut exchange, AccountId::VENUE, status(MarketStatus::Halted));
    run(&mut exchange, AccountId::VENUE, prices(1..1_000, low));
    settle(&mut exchange);
    assert_eq!(exchange.venue().liquidations_pending, accounts);
    let each_second =
        |at: u32| at.is_multiple_of(10).then(|| prices(1..1_000, low + (at + 10) % 20 * 30));
    blocks(&format!("{accounts} failing at {per_mille}, in doubt"), &mut exchange, each_second);
    run(&mut exchange, AccountId::VENUE, status(MarketStatus::Open));
    blocks(&format!("{accounts} failing at {per_mille}, reopened"), &mut exchange, each_second);
}

/// Healthy accounts have ten positions each. Of three other markets, 0, 1 and 1 in 100 hold one.
fn healthy(accounts: u32, rules: Rules) {
    let mut exchange = venue(13, rules);
    for number in 0..accounts {
        let holder = open(&mut exchange, 2 * LOT);
        let rare = [(11, number == 0), (12, number % 100 == 0)].into_iter().filter(|it| it.1);
        for id in (0..10).chain(rare.map(|it| it.0)) {
            trade(&mut exchange, [holder, RICH], id, 1);
        }
        if number % 10_000 == 0 {
            settle(&mut exchange);
        }
    }
    settle(&mut exchange);
    for (id, who) in [(10, "nobody"), (11, "one"), (12, "1%"), (0, "all")] {
        let swing = |at| Some(prices(id..id + 1, PRICE + (1 - at % 2) * PRICE / 100 * 9));
        blocks(&format!("{accounts} healthy, moves where {who} holds"), &mut exchange, swing);
        let terms = |at| {
            let terms = MarketTerms { leverage_max: 19 + at as u16 % 2, ..MarketTerms::default() };
            Some(admin(Admin::SetTerms { market: MarketId(id), terms }))
        };
        blocks(&format!("{accounts} healthy, terms where {who} holds"), &mut exchange, terms);
    }
}

fn sell(id: u32, price: u32, tif: TimeInForce) -> Order {
    let (client_id, market, price) = (ClientOrderId(id.into()), MarketId(0), Ticks(price));
    Order { client_id, market, side: Side::Sell, price, lots: Lots(1), tif, reduce_only: false }
}

fn flood(exchange: &mut Exchange, account: AccountId, ops: impl Iterator<Item = Op>) {
    for (at, op) in ops.enumerate() {
        run(exchange, account, op);
        if at % 100_000 == 0 {
            settle(exchange);
        }
    }
    settle(exchange);
}

/// An empty account's stops all fire ahead of the bystander's, in the same market.
fn stops(count: u32, rules: Rules) {
    let mut exchange = venue(1, rules);
    let (empty, bystander) = (open(&mut exchange, 0), open(&mut exchange, LOT));
    let stop = |id, level| Op::Place {
        order: sell(id, PRICE - 9, TimeInForce::ImmediateOrCancel),
        extras: Some(OrderExtras { tag: None, trigger: Some(Trigger::Stop(Ticks(level))) }.into()),
    };
    flood(&mut exchange, empty, (0..count).map(|id| stop(id, PRICE - 1)));
    run(&mut exchange, bystander, stop(0, PRICE - 2));
    run(&mut exchange, RICH, order(MarketId(0), Side::Buy, PRICE - 9, 1));
    let fall = |_| vec![(AccountId::VENUE, prices(0..1, PRICE - 2))];
    wait(&format!("a stop behind {count}"), &mut exchange, fall);
}

/// A maker cancels all its asks, which are at random among some levels, and all ahead of a live one.
fn cancelled(count: u32, levels: u32, rules: Rules) {
    let (mut exchange, mut rng) = (venue(1, rules), SmallRng::seed_from_u64(1));
    let (maker, bystander) = (open(&mut exchange, 1 << 56), open(&mut exchange, LOT));
    let ask = |id, price| Op::place(sell(id, price, TimeInForce::GoodTillCancel));
    flood(&mut exchange, maker, (0..count).map(|id| ask(id, PRICE + rng.random_range(0..levels))));
    let last = PRICE + levels - 1;
    run(&mut exchange, RICH, ask(0, last));
    let buy = Op::place(Order { side: Side::Buy, ..sell(0, last, TimeInForce::ImmediateOrCancel) });
    wait(&format!("a buy behind {count} at {levels} prices"), &mut exchange, |at| {
        let cancel = (at == 0).then_some((maker, Op::CancelAll { market: None }));
        cancel.into_iter().chain([(bystander, buy.clone())]).collect()
    });
}

pub fn crowds(rules: Rules) {
    [100_000, 1_000_000].into_iter().for_each(|count| stops(count, rules));
    for count in [1_000_000, 10_000_000] {
        [1, 2_000].into_iter().for_each(|levels| cancelled(count, levels, rules));
    }
    healthy(400_000, rules);
    for accounts in [3_000, 10_000] {
        [950, 930].into_iter().for_each(|per_mille| failing(accounts, per_mille, rules));
    }
}
