//! A piece that runs in stages gives exactly what the full rules give for its operations one by one.

use crate::desk::*;
use crate::histories::{Dice, Store, check_view, dump};
use kestrel_exchange::{At, Exchange, Foresight, Output, ShardId, Sharded, Turns, View};
use kestrel_types::*;
use kestrel_workers::Workers;
use rand::SeedableRng;
use std::collections::{BTreeMap, BTreeSet};

type Piece = [(AccountId, Op)];
type Events = Vec<(AccountId, Event)>;
/// How often each way through the stages was taken.
type Seen = BTreeMap<&'static str, u32>;

fn one_by_one(exchange: &mut Exchange, piece: &Piece) -> Events {
    let mut out = Output::default();
    for (account, op) in piece {
        let before = exchange.last_order();
        exchange.apply_in_full(*account, op, &mut out);
        exchange.use_up_ids(before, op.order_ids());
    }
    out.events
}

fn in_stages(exchange: &mut Exchange, workers: &Workers, piece: &Piece, seen: &mut Seen) -> Events {
    let (first, mut ids) = (exchange.last_order(), 0);
    let (mut foresights, mut tasks) =
        (Sharded::<Foresight>::default(), Sharded::<Vec<_>>::default());
    let mut places = Vec::new();
    for ((account, op), place) in piece.iter().zip(0..) {
        let at = At { place, last_id: OrderId(first.0 + ids) };
        foresights[*account].push(*account, op);
        tasks[*account].push((*account, op, at));
        places.push(at);
        ids += op.order_ids();
    }
    if !exchange.begin_piece(ids, foresights.iter()) {
        return one_by_one(exchange, piece);
    }
    let mut outs = Sharded::<Output>::default();
    let shards = exchange.acceptors().zip(outs.iter_mut()).zip(ShardId::all());
    let accepted = workers.map(shards, |((mut accepting, out), id)| {
        let (mut ahead, mut parked, mut ranges) =
            (foresights[id].start(), BTreeSet::new(), Vec::new());
        for &(account, op, at) in &tasks[id] {
            let start = out.events.len();
            accepting.look_ahead(&mut ahead);
            if !parked.contains(&account) {
                let is_done = accepting.accept(account, op, at, out);
                ranges.push((at.place, (start..out.events.len(), is_done)));
                parked.extend((!is_done).then_some(account));
            }
        }
        ranges
    });
    let mut accepted = BTreeMap::from_iter(accepted.into_iter().flatten());
    let mut answers = vec![Output::default(); piece.len()];
    for (((account, op), &at), out) in piece.iter().zip(&places).zip(&mut answers) {
        // The rest of a request stays on the whole engine.
        if !accepted.contains_key(&at.place) && at.place % 5 != 4 {
            let start = outs[*account].events.len();
            let is_done = exchange.resume(*account).accept(*account, op, at, &mut outs[*account]);
            *seen.entry("resumed").or_default() += u32::from(is_done);
            accepted.insert(at.place, (start..outs[*account].events.len(), is_done));
        }
        let (told, is_done) = accepted.get(&at.place).cloned().unwrap_or_default();
        if !is_done {
            *seen.entry("parked").or_default() += 1;
            if told.len() > 1 {
                *seen.entry("parked within a ladder").or_default() += 1;
            }
            let debit = if let Op::Withdraw(amount) = op { Some(**amount) } else { None };
            exchange.prepare_for(*account, (op, debit), at, &mut outs);
            if !exchange.apply_plainly(*account, op, out) {
                exchange.apply_in_full(*account, op, out);
            }
        }
    }
    exchange.file_piece(&mut outs);
    let declined = workers.map(exchange.finishers(), |it| it.run().to_vec());
    for (place, (range, _)) in accepted {
        let ((account, op), events) = (&piece[place as usize], &mut answers[place as usize].events);
        let mut after_parking = std::mem::take(events);
        for at in range {
            let followers = declined[ShardId::of(*account).index()].iter().filter(|it| it.0 == at);
            events.push(outs[*account].events[at].clone());
            events.extend(followers.map(|it| (*account, it.1.clone())));
        }
        // For a place of its own, only the machine adds that.
        events.pop_if(|it| matches!((op, &it.1), (Op::Place { .. }, Event::Declined { .. })));
        events.iter().for_each(|it| *seen.entry(way(exchange, op, &it.1)).or_default() += 1);
        events.append(&mut after_parking);
    }
    answers.into_iter().flat_map(|it| it.events).collect()
}

fn way(exchange: &Exchange, op: &Op, event: &Event) -> &'static str {
    let is_held = |id: &OrderId| exchange.held_orders(0).any(|it| it.1 == *id);
    match (op, event) {
        (Op::Place { .. }, Event::Rejected { reason: Reject::WouldCross, .. }) => "refused place",
        (Op::Quote(_), Event::Rejected { reason: Reject::WouldCross, .. }) => "refused quote",
        (_, Event::Rejected { reason: Reject::WouldCross, .. }) => "refused replace",
        (_, Event::Rejected { reason: Reject::MarginShort, .. }) => "short of margin",
        (_, Event::Rejected { reason: Reject::RateLimit, .. }) => "over the rate",
        (_, Event::Rejected { reason: Reject::OpenOrderLimit, .. }) => "too many orders",
        (_, Event::Placed { order, order_id, .. }) if is_held(order_id) => match order.tif {
            TimeInForce::PostOnly => "held for doomed orders",
            TimeInForce::GoodTillCancel => "held for crossing",
            _ => "held at once",
        },
        (_, Event::FilledSoFar(_)) => "replaced after a fill",
        (_, Event::Removed { .. }) => "swept",
        _ => "other",
    }
}

fn close(exchange: &mut Exchange, answers: &Events) -> Output {
    let (mut out, mut turns) = (Output::default(), Turns::default());
    for answer in answers {
        if turns.left() == 0 {
            exchange.match_turns(&mut turns);
        }
        if turns.is_next_turn(&answer.1) {
            out.events.push(answer.clone());
            turns.take_turn(&mut Default::default(), &mut out);
        }
    }
    assert_eq!(exchange.turns_left(), 0);
    exchange.close_block(exchange.time() + Millis(100), &mut out);
    out
}

/// Few names and prices, so that operations often meet.
struct Traffic {
    dice: Dice,
    accounts: u32,
    kinds: &'static [&'static str],
    /// How far bids and asks reach into each other.
    overlap: u32,
    has_brackets: bool,
}

/// Two of them share a group of books.
const MARKETS: [u16; 3] = [0, 1, 16];

impl Traffic {
    fn price(&mut self, side: Side) -> Ticks {
        let away = self.dice.below(12);
        Ticks(if side == Side::Buy {
            999 + self.overlap - away
        } else {
            1_001 - self.overlap + away
        })
    }

    fn place(&mut self, id: u32) -> String {
        let (side, word) = self.dice.pick(&[(Side::Buy, "buy"), (Side::Sell, "sell")]);
        let price = if self.dice.below(80) == 0 {
            Ticks(self.dice.pick(&[0, 1, 3_000]))
        } else {
            self.price(side)
        };
        let (lots, market, kind) =
            (self.dice.below(30), self.dice.pick(&MARKETS), self.dice.pick(self.kinds));
        let more = ["reduce", "tag=1", "tag=2", "stop=1000", "profit=1020 reduce"];
        let more = more.get(self.dice.below(20) as usize).unwrap_or(&"");
        format!("{word} {lots}@{price} m{market} #{id} {kind} {more}")
    }

    fn ladder(&mut self, market: MarketId) -> Op {
        let mut side = |sign: i32| {
            let best = 1_000 + sign * (2 - self.overlap as i32).max(1);
            let levels = (0..4).map(|at| Level {
                price: Ticks((best + sign * 2 * at) as u32),
                lots: Lots(self.dice.pick(&[0, 0, 5, 5, 9])),
            });
            let mut levels: Vec<_> = levels.filter(|it| it.lots > Lots::ZERO).collect();
            if let Some(odd) = levels.get_mut(self.dice.below(40) as usize) {
                odd.lots = Lots(self.dice.pick(&[0, u64::MAX]));
            }
            levels
        };
        let (bids, asks) = (side(-1), side(1));
        let first_id = ClientOrderId(self.dice.pick(&[8, 100 + 10 * u64::from(market.0)]));
        Op::Quote(Ladder { market, first_id, bids, asks }.into())
    }

    /// One operation, or a bracket and its orders.
    fn request(&mut self, exchange: &Exchange) -> Vec<(AccountId, Op)> {
        let (account, first) = self.next(exchange);
        let ops = match first {
            Op::Modify(mut new) if self.has_brackets => {
                new.order.client_id.0 = self.dice.below(16).into();
                let level = Ticks(self.dice.pick(&[995, 1_000]));
                new.extras.trigger = new.extras.trigger.map(|_| Trigger::Stop(level));
                new.extras.tag = self.dice.pick(&[None, Some(OrderTag(1)), Some(OrderTag(3))]);
                vec![Op::Supersede(new)]
            }
            Op::Place { order, .. } if self.has_brackets && self.dice.below(3) == 0 => {
                let Order { client_id: entry, market, side, lots, .. } = order;
                let ids = [20, 40].map(|it| ClientOrderId(entry.0 + it));
                let ids = [self.dice.pick(&[ids[0], ClientOrderId((entry.0 + 1) % 12)]), ids[1]];
                let (word, price) = if side == Side::Buy { ("sell", 990) } else { ("buy", 1_010) };
                let exit =
                    |id, kind| op(&format!("{word} {lots}@{price} m{market} #{id} reduce {kind}"));
                let bracket =
                    Bracket { market, side, entry, exit: ids[0], other_exit: Some(ids[1]) };
                let exits = [exit(ids[0], "ioc stop=995"), exit(ids[1], "profit=1003")];
                [Op::Bracket(bracket.into()), first].into_iter().chain(exits).collect()
            }
            _ => vec![first],
        };
        ops.into_iter().map(|op| (account, op)).collect()
    }

    fn next(&mut self, exchange: &Exchange) -> (AccountId, Op) {
        let (account, id) = (AccountId(1 + self.dice.below(self.accounts)), self.dice.below(12));
        let (market, name) =
            (MarketId(self.dice.pick(&MARKETS)), OrderRef::Id(ClientOrderId(id.into())));
        let live = exchange.order(account, &name);
        let price = self.price(live.map_or(Side::Buy, |it| it.order.side));
        let price = live.filter(|_| self.dice.below(4) == 0).map_or(price, |it| it.order.price);
        let lots = Lots(self.dice.below(30).into());
        let op = match (self.dice.below(200), live) {
            (0..3, _) => {
                Op::CancelAll { market: self.dice.pick(&[None, Some(market), Some(MarketId(99))]) }
            }
            (3, _) => {
                Op::SetDeadMan { at: Some(exchange.time() + Millis(self.dice.below(2_000).into())) }
            }
            (4, _) => Op::SetLeverage {
                market,
                leverage: 20,
                mode: self.dice.pick(&[MarginMode::Cross, MarginMode::Isolated]),
            },
            (5..14, _) => self.ladder(market),
            (14..50, _) => Op::Cancel(name),
            (50..55, _) => op("cancel tag=1"),
            (55..80, _) => Op::Replace { order: name, price, lots },
            (80..110, Some(OrderInfo { order, extras, .. })) => {
                Op::Modify(Modify { name, order: Order { price, lots, ..order }, extras }.into())
            }
            (110..114, _) => {
                let free = exchange.account(account).unwrap().withdrawable;
                Op::Withdraw(Atoms(self.dice.pick(&[1, 1, free.0 / 20, free.0 / 2])).into())
            }
            _ => op(&self.place(id)),
        };
        (account, op)
    }
}

fn venue(seed: u64, accounts: u32) -> Exchange {
    let funds = [RICH, 1_500, 3_000, RICH, 6_000].into_iter().cycle().take(accounts as usize);
    let terms = MarketTerms {
        position_max: Lots(if seed % 5 == 4 { 60 } else { 9_999 }),
        ..<_>::default()
    };
    let mut desk = Desk::new(terms, &[1_000; 17], &Vec::from_iter(funds));
    if seed % 3 == 2 {
        desk.admin(Admin::SetGuards(Guards { band: Ppm(10_000), ..Guards::NONE }));
    }
    if seed % 4 == 3 {
        let limits = Limits { open_orders_max: 7, ops_per_block_max: 12, ..Limits::default() };
        desk.admin(Admin::SetLimits(Limits { price_age_max: Millis(400), ..limits }));
    }
    (0..17).for_each(|at| _ = desk.admin(Admin::HoldTakers { market: MarketId(at), holds: true }));
    desk.admin(crate::fees::table(&[(50, 350), (-100, 300)]));
    (1..=accounts).for_each(|it| _ = desk.admin(crate::fees::tier(it, (it % 3) as u8)));
    desk.close(0);
    desk.exchange
}

fn compare(seed: u64, has_brackets: bool, workers: &Workers, seen: &mut Seen) {
    let mut dice = Dice(SeedableRng::seed_from_u64(seed));
    let kinds = dice.pick::<&[_]>(&[
        &["", "", "", "ioc"],
        &["post", "post", "post", "ioc"],
        &["", "post", "post", "ioc", "fok"],
    ]);
    let mut traffic = Traffic {
        accounts: dice.pick(&[3, 18, 40]),
        overlap: dice.below(4),
        kinds,
        has_brackets,
        dice,
    };
    let [mut serial, mut staged] = [(); 2].map(|()| venue(seed, traffic.accounts));
    let (mut store, mut view) = (Store::default(), View::default());
    staged.set_workers(workers.clone());
    for _ in 0..12 {
        let mut answers = Events::new();
        for _ in 0..4 {
            let size = traffic.dice.pick(&[1, 10, 40, 150]);
            let piece = Vec::from_iter((0..size).flat_map(|_| traffic.request(&serial)));
            let (expected, found) =
                (one_by_one(&mut serial, &piece), in_stages(&mut staged, workers, &piece, seen));
            expected.iter().zip(&found).for_each(|(expected, found)| assert_eq!(found, expected));
            assert!(
                found.len() == expected.len() && staged.held_orders(0).eq(serial.held_orders(0))
            );
            answers.extend(found);
            let market = MarketId(traffic.dice.pick(&MARKETS));
            let (between, mark) = (traffic.dice.below(4), Ticks(990 + traffic.dice.below(20)));
            for exchange in [&mut serial, &mut staged] {
                match between {
                    0 => piece.iter().take(3).for_each(|it| _ = exchange.pull_quotes(it.0, &[])),
                    1 => exchange.apply(
                        AccountId::VENUE,
                        &Op::SetPrices(vec![(market, mark)]),
                        &mut Output::default(),
                    ),
                    _ => {}
                }
            }
        }
        let closed = close(&mut staged, &answers);
        assert_eq!(closed, close(&mut serial, &answers));
        for _ in closed
            .events
            .iter()
            .filter(|it| matches!(it.1, Event::Removed { reason: RemoveReason::Bracket, .. }))
        {
            *seen.entry("ended by its bracket").or_default() += 1;
        }
        let changes = staged.take_changes();
        // In parts, as the hash takes them.
        ShardId::all().map(Some).chain([None]).for_each(|part| changes.net_part(part, &mut store));
        view.advance(&changes);
        check_view(&view, &staged);
        let records = dump(&serial);
        assert!(dump(&staged) == records && store.records.clone().into_iter().eq(records));
        assert_eq!(staged.venue(), serial.venue());
    }
}

fn seed_count() -> u64 {
    std::env::var("STAGE_SEEDS").map_or(300, |it| it.parse().unwrap())
}

#[test]
fn pieces_in_stages_give_what_the_full_rules_give_one_by_one() {
    let pools = [2, 4, 8].map(|threads| Workers::pool(threads.try_into().unwrap(), || {}).unwrap());
    let mut seen = Seen::new();
    for seed in 0..seed_count() {
        println!("seed {seed}");
        let workers = pools.get(seed as usize % 23).cloned().unwrap_or(Workers::shuffled(seed));
        compare(seed, false, &workers, &mut seen);
    }
    println!("{seen:?}");
    assert!(
        seen.len() == 15 && seen.values().all(|&count| count >= 10),
        "every way was taken: {seen:?}"
    );
}

#[test]
fn brackets_end_the_same_way_in_stages_and_one_by_one() {
    let mut seen = Seen::new();
    for seed in 0..seed_count() / 3 {
        println!("seed {seed}");
        compare(seed, true, &Workers::shuffled(seed), &mut seen);
    }
    assert!(seen["ended by its bracket"] > 1_000, "{seen:?}");
}

#[test]
fn what_makers_usually_send_parks_nobody() {
    let (mut exchange, mut seen) = (venue(0, 40), Seen::new());
    let pieces = [
        "buy 5@990 #1 post tag=1, sell 5@1010 #2 post, buy 5@980 #3, buy 1@1020 #4 ioc, sell 1@900 #5 stop=950 reduce",
        "replace 4@991 #1, replace 3@1010 #2, replace 5@1015 #3, buy 5@1010 #6 post, cancel #6, sell 1@1030 #7 reduce",
        "cancel tag=1, cancel #5, buy 5@985 #8, replace 5@986 #8, cancel-all, buy 5@990 #1 post",
    ];
    for text in pieces {
        let ops = text.split(", ").flat_map(|it| [1, 4, 6].map(|id| (AccountId(id), op(it))));
        in_stages(&mut exchange, &Workers::INLINE, &Vec::from_iter(ops), &mut seen);
    }
    assert_eq!((seen.get("parked"), seen.get("refused place")), (None, Some(&3)), "{seen:?}");
}

#[test]
fn post_only_quotes_behind_or_through_an_order_that_stays_park_nobody() {
    let modify = |exchange: &Exchange, price| {
        let name = OrderRef::Tag(OrderTag(7).into());
        let OrderInfo { order, extras, .. } = exchange.order(AccountId(1), &name).unwrap();
        Op::Modify(Modify { name, order: Order { price: Ticks(price), ..order }, extras }.into())
    };
    let ladder = |price| {
        let bids = vec![Level { price: Ticks(price), lots: Lots(5) }];
        let (market, first_id) = (MarketId(0), ClientOrderId(100));
        Op::Quote(Ladder { market, first_id, bids, asks: Vec::new() }.into())
    };
    let parked = |other: &str| {
        let (mut exchange, mut seen) = (venue(0, 4), Seen::new());
        results(&mut exchange, 4, [op("buy 5@995 #1 tag=1"), op("sell 5@1005 #2")]);
        results(&mut exchange, 1, [op("buy 5@990 #9 post tag=7")]);
        let mut ops = [991, 1_005, 992].map(|it| modify(&exchange, it)).to_vec();
        let text =
            "buy 5@995 #1 post, replace 5@994 #1, replace 5@1005 #1, replace 4@994 #1, cancel #1";
        ops.extend(text.split(", ").map(op).cycle().take(40));
        ops.extend([ladder(993), ladder(994), op("cancel-all")]);
        let piece = ops.into_iter().map(|it| (AccountId(1), it)).chain([(AccountId(4), op(other))]);
        in_stages(&mut exchange, &Workers::INLINE, &Vec::from_iter(piece), &mut seen);
        assert_eq!(
            exchange.book(MarketId(0), 9).unwrap().bids.len(),
            usize::from(other == "cancel #3")
        );
        seen.contains_key("parked")
    };
    let others = ["cancel #3", "cancel #1", "cancel tag=1", "cancel-all"];
    assert_eq!(others.map(parked), [false, true, true, true]);
}

#[test]
fn post_only_quotes_that_no_price_of_their_piece_reaches_park_nobody() {
    let parked = |others: &str| {
        let (mut exchange, mut seen) = (venue(0, 4), Seen::new());
        results(&mut exchange, 4, [op("sell 5@1020 #1 tag=1")]);
        let own = "buy 5@995 #1 post, replace 5@1000 #1, replace 5@999 #1, cancel #1".split(", ");
        let others = others.split(", ").map(|it| (AccountId(4), op(it)));
        let piece = Vec::from_iter(others.chain(own.map(|it| (AccountId(1), op(it)))));
        in_stages(&mut exchange, &Workers::INLINE, &piece, &mut seen);
        (seen.contains_key("parked"), seen.contains_key("refused replace"))
    };
    assert_eq!(parked("sell 5@1001 #2, replace 5@1001 #1, sell 5@990 #3 ioc"), (false, false));
    for others in ["sell 5@1000 #2", "replace 5@1000 #1", "sell 5@1020 #2, replace 5@1000 #2"] {
        assert_eq!(parked(others), (true, true), "{others}");
    }
}

#[test]
fn a_shrink_keeps_its_id_and_parks_nobody_whether_its_order_is_held_or_rests() {
    let (mut exchange, mut seen) = (venue(0, 4), Seen::new());
    results(&mut exchange, 4, [op("sell 9@1005 #1")]);
    let text = "buy 5@1005 #1, buy 5@1000 #2, replace 4@1005 #1, replace 4@1000 #2";
    let ops = Vec::from_iter(text.split(", ").map(|it| (AccountId(1), op(it))));
    let mut answers = in_stages(&mut exchange, &Workers::INLINE, &ops, &mut seen);
    let again = [(AccountId(1), op("replace 3@1005 #1"))];
    answers.extend(in_stages(&mut exchange, &Workers::INLINE, &again, &mut seen));
    let ids = answers.iter().map(|it| match it.1 {
        Event::Placed { order_id, .. } | Event::Replaced { order_id, .. } => order_id.0,
        _ => 0,
    });
    assert_eq!((Vec::from_iter(ids), seen.get("parked")), (vec![2, 3, 2, 3, 2], None));
    let trades = close(&mut exchange, &answers).trades;
    assert_eq!(Vec::from_iter(trades.iter().map(|it| it.lots)), [Lots(3)]);
}

#[test]
fn quotes_around_a_small_debit_are_filed_with_all_the_others() {
    let (mut exchange, mut seen) = (venue(0, 1), Seen::new());
    let ops = [
        op("buy 5@990 #1 post"),
        Op::Withdraw(Atoms(1).into()),
        op("sell 5@1010 #2 post"),
        op("cancel #1"),
    ];
    in_stages(&mut exchange, &Workers::INLINE, &ops.map(|it| (AccountId(1), it)), &mut seen);
    assert_eq!((seen["parked"], seen["resumed"], exchange.early_filings()), (1, 2, 0));
}

#[test]
fn a_maker_whose_quotes_were_pulled_parks_only_where_it_names_one() {
    let (mut exchange, mut seen) = (venue(0, 1), Seen::new());
    results(&mut exchange, 1, [op("buy 5@990 #1 post")]);
    exchange.pull_quotes(AccountId(1), &[]);
    let ops =
        ["buy 5@980 #2 post", "sell 5@1020 #3", "cancel #2", "buy 1@1030 #4 ioc", "buy 5@985 #1"];
    in_stages(&mut exchange, &Workers::INLINE, &ops.map(|it| (AccountId(1), op(it))), &mut seen);
    assert_eq!(seen["parked"], 1);
}

fn results(exchange: &mut Exchange, account: u32, ops: impl IntoIterator<Item = Op>) -> Events {
    let piece = Vec::from_iter(ops.into_iter().map(|op| (AccountId(account), op)));
    in_stages(exchange, &Workers::INLINE, &piece, &mut Seen::new())
}

#[test]
fn a_quote_that_reaches_only_doomed_orders_rests_at_the_close_and_a_modify_keeps_its_original() {
    let mut exchange = venue(0, 4);
    results(&mut exchange, 1, [op("sell 5@1005 #1")]);
    results(&mut exchange, 4, [op("buy 5@990 #1")]);
    exchange.pull_quotes(AccountId(1), &[]);
    let name = OrderRef::Id(ClientOrderId(1));
    let OrderInfo { order, extras, .. } = exchange.order(AccountId(4), &name).unwrap();
    let modify = Modify { name, order: Order { price: Ticks(1_005), ..order }, extras };
    let answers = results(&mut exchange, 4, [op("buy 5@1006 #2 post"), Op::Modify(modify.into())]);
    assert!(matches!(
        answers[..],
        [(_, Event::Placed { .. }), (_, Event::Rejected { reason: Reject::WouldCross, .. })]
    ));
    assert!(close(&mut exchange, &answers).trades.is_empty());
    let book = exchange.book(MarketId(0), 9).unwrap();
    assert!(book.asks.is_empty() && book.bids.iter().map(|it| it.price.0).eq([1_006, 990]));
}

#[test]
fn the_short_way_to_the_book_heeds_the_limit_on_orders_met_in_vain() {
    let mut desk = Desk::guarded(Rules::NEWEST, &[1_000; 2], &[RICH; 2]);
    desk.bulk((0..1_000).map(|id| (1, format!("sell 10000@1001 #{id}"))));
    desk.script("mark 1 2000");
    desk.apply(2, op("buy 20000000@1001 #1 fok"));
    assert!(desk.apply(2, op("buy 10000@999 #2")).contains("RateLimit"));
}

#[test]
fn rules_4_spare_only_plain_quotes_that_limit() {
    let mut desk = Desk::guarded(Rules(4), &[1_000; 2], &[RICH; 2]);
    desk.bulk((0..1_000).map(|id| (1, format!("sell 10000@1001 #{id}"))));
    desk.script("mark 1 2000");
    desk.apply(2, op("buy 20000000@1001 #1 fok"));
    let limited = [
        ("buy 10000@999 #2", false),
        ("replace 10000@998 #2", false),
        ("replace 20000@998 #2", true),
        ("buy 10000@999 #3 tag=1", true),
        ("buy 10000@1001 #3", true),
        ("buy 10000@999 #3 ioc", true),
    ];
    for (text, is_limited) in limited {
        assert_eq!(desk.apply(2, op(text)).contains("RateLimit"), is_limited, "{text}");
    }
}

#[test]
fn cancel_alls_share_the_blocks_removals_in_log_order() {
    let [mut serial, mut staged] = [(); 2].map(|()| venue(0, 4));
    let stops = (0..30_000).map(|id| op(&format!("buy 1@1100 #{id} stop=1090")));
    let orders = Vec::from_iter(stops.flat_map(|it| [1, 4].map(|id| (AccountId(id), it.clone()))));
    for piece in [orders, Vec::from([4, 1].map(|id| (AccountId(id), op("cancel-all"))))] {
        let found = in_stages(&mut staged, &Workers::INLINE, &piece, &mut Seen::new());
        assert!(found == one_by_one(&mut serial, &piece));
    }
}

#[test]
fn no_piece_runs_in_stages_while_a_market_trades_on_arrival() {
    let mut exchange = venue(0, 1);
    for holds in [true, false, true] {
        let change = Op::Admin(Admin::HoldTakers { market: MarketId(3), holds }.into());
        exchange.apply(AccountId::VENUE, &change, &mut Output::default());
        assert_eq!(exchange.begin_piece(0, std::iter::empty()), holds);
    }
}
