//! What the streams of marks and of every order cost a shard and the replicas, and how they recover.

use kestrel_gateway_core::{ConnId, Leadership, Route, Shard, ToShard, ToUplink};
use kestrel_types::{client_wire::*, *};
use std::time::{Duration, Instant};

const BOOK: Watch = Watch::Orders(MarketId(0));

/// A shard alone, whose uplink the test plays.
struct Stage {
    shard: Shard,
    head: BlockHead,
    now: Duration,
    asked: Vec<u64>,
    wants: Share,
    polls: usize,
}

impl Stage {
    fn new(rules: Rules) -> Self {
        let (shard, head, now, asked, wants, polls) = Default::default();
        let mut stage = Self { shard, head, now, asked, wants, polls };
        stage.tell(ToShard::Route(Route {
            leadership: Leadership::Led,
            rules,
            ..Route::default()
        }));
        stage.tell(ToShard::FeedStart(BlockId::FIRST));
        stage
    }

    fn tell(&mut self, message: ToShard) {
        self.shard.handle(self.now, message);
        self.settle();
    }

    fn settle(&mut self) {
        loop {
            self.polls += 1;
            for message in self.shard.poll(self.now) {
                match message {
                    ToUplink::Query { token, .. } => self.asked.push(token),
                    ToUplink::Wants(share) => self.wants = share,
                    other => panic!("{other:?}"),
                }
            }
            if !self.shard.has_work() {
                return;
            }
        }
    }

    fn watch(&mut self, watches: impl IntoIterator<Item = Watch>) -> ConnId {
        let (conn, mut bytes) = (self.shard.connect_trusted(None), Vec::new());
        watches
            .into_iter()
            .for_each(|watch| frame::put(&ToGateway::Watch { watch, on: true }, &mut bytes));
        self.shard.receive(self.now, conn, &bytes);
        self.settle();
        conn
    }

    fn chunk(&mut self, events: impl Iterator<Item = Event>, books: &[BookLevels]) -> ToShard {
        self.now += Duration::from_millis(BLOCK_MS);
        self.head = BlockHead { id: self.head.id.next(), ..self.head };
        let head = UpdateHead { account: AccountId(1), seq: UpdateSeq(1), answer: None };
        let updates =
            Vec::from_iter(events.map(|it| Update { head, events: [it].into_iter().collect() }));
        let (updates, books) = (updates.iter().collect(), books.iter().collect());
        ToShard::Chunk(Chunk {
            block: self.head.id,
            updates,
            books,
            close: Some(self.head),
            ..Chunk::default()
        })
    }

    fn close(&mut self, events: impl IntoIterator<Item = Event>, books: &[BookLevels]) {
        let chunk = self.chunk(events.into_iter(), books);
        self.tell(chunk);
    }

    /// Answers the one query that is under way, as of a new block.
    fn answer(&mut self, ids: &[u64], next: Option<(u32, OrderId)>) {
        self.close([], &[]);
        let [token] = std::mem::take(&mut self.asked)[..] else { panic!("not one query") };
        let info =
            |&id| OrderInfo { order: bid(id, 0), order_id: OrderId(id), extras: <_>::default() };
        let orders = ids.iter().map(|id| (AccountId(1), info(id))).collect();
        let page = CensusPage { marks: vec![Ticks(100); 250], orders, next };
        self.tell(ToShard::Reply {
            token,
            result: Box::new(Ok((self.head, Reply::Census(page.into())))),
        });
    }

    fn heard(&mut self, conn: ConnId) -> Vec<Watched> {
        let (mut bytes, mut items) = (self.shard.output(conn), Vec::new());
        while let Some(body) = take_frame(&mut bytes, GATEWAY_FRAME_BYTES_MAX).unwrap() {
            if let FromGateway::Watched(item) = codec::decode(body).unwrap() {
                items.push(item);
            }
        }
        self.shard.wrote(conn, self.shard.output(conn).len());
        items
    }
}

fn bid(id: u64, market: u16) -> Order {
    let (client_id, market, tif) =
        (ClientOrderId(id), MarketId(market), TimeInForce::GoodTillCancel);
    Order {
        client_id,
        market,
        side: Side::Buy,
        price: Ticks(99),
        lots: Lots(1),
        tif,
        reduce_only: false,
    }
}

fn placed(id: u64, market: u16) -> Event {
    Event::Placed { order: bid(id, market), order_id: OrderId(id), extras: None }
}

fn cancelled(id: u64, market: u16) -> Event {
    Event::Cancelled { client_id: ClientOrderId(id), market: MarketId(market), lots: Lots(1) }
}

fn level(lots: u64) -> [BookLevels; 1] {
    let bids = vec![Level { price: Ticks(99), lots: Lots(lots) }];
    [BookLevels { market: MarketId(0), seq: BookSeq(1), bids, asks: Vec::new() }]
}

fn item(is_snapshot: bool, orders: &[(u64, u64)]) -> Watched {
    let order = |&(id, lots)| BookOrder {
        id: OrderId(id),
        side: Side::Buy,
        price: Ticks(99),
        lots: Lots(lots),
    };
    Watched::Orders(OrderChanges {
        market: MarketId(0),
        is_snapshot,
        orders: orders.iter().map(order).collect(),
    })
}

#[test]
fn a_hundred_watchers_cost_the_replicas_one_census_and_none_cost_nothing() {
    let mut stage = Stage::new(Rules::NEWEST);
    let mut all = Vec::from_iter((0..50).map(|_| stage.watch([BOOK])));
    stage.answer(&[1, 2], Some((2, OrderId(0))));
    // Order 3 is of a later page, and a first page's order goes before that comes.
    stage.close([cancelled(1, 0), cancelled(3, 0), placed(5, 0)], &level(3));
    stage.answer(&[4], None);
    all.extend((0..50).map(|_| stage.watch([BOOK])));
    stage.close([], &[]);
    stage.close([placed(6, 0), cancelled(2, 0), placed(7, 0), cancelled(7, 0), placed(8, 1)], &[]);
    for &conn in &all {
        assert_eq!(
            stage.heard(conn),
            [item(true, &[(2, 1), (4, 1), (5, 1)]), item(false, &[(2, 0), (6, 1)])]
        );
    }
    assert_eq!((stage.asked.len(), stage.wants), (0, Share::ALL));

    all.into_iter().for_each(|conn| stage.shard.disconnect(conn));
    (0..130).for_each(|_| stage.close([], &[]));
    stage.polls = 0;
    stage.close((0..50_000).map(|id| placed(id, 0)), &[]);
    assert_eq!((stage.polls, stage.asked.len(), stage.wants), (1, 0, Share::default()));
}

#[test]
fn a_large_block_is_read_in_many_polls_and_the_marks_need_only_the_venues_part_of_it() {
    for (watch, polls, share) in [
        (BOOK, 25..40, Share::ALL),
        (Watch::Marks, 2..3, Share::of(Stream::Account(AccountId::VENUE))),
    ] {
        let mut stage = Stage::new(Rules::NEWEST);
        stage.watch([watch]);
        stage.answer(&[], None);
        stage.polls = 0;
        stage.close((0..50_000).map(|id| placed(id, 1)), &[]);
        assert!(polls.contains(&stage.polls) && stage.wants == share, "{watch:?}: {}", stage.polls);
    }
}

#[test]
fn a_book_that_does_not_add_up_or_has_missed_a_block_is_never_sent_and_begins_again() {
    for misses_a_block in [false, true] {
        let mut stage = Stage::new(Rules::NEWEST);
        let conn = stage.watch([BOOK]);
        stage.answer(&[1], None);
        if misses_a_block {
            stage.tell(ToShard::Share(Share::default()));
        }
        stage.close([placed(2, 0)], &level(if misses_a_block { 2 } else { 3 }));
        stage.tell(ToShard::Share(Share::ALL));
        stage.answer(&[1, 2, 3], None);
        assert_eq!(
            stage.heard(conn),
            [item(true, &[(1, 1)]), item(true, &[(1, 1), (2, 1), (3, 1)])]
        );
    }
}

#[test]
fn a_stop_that_fires_shows_only_if_it_has_come_to_rest() {
    let mut stage = Stage::new(Rules::NEWEST);
    let conn = stage.watch([BOOK]);
    stage.answer(&[], None);
    let extras = Some(OrderExtras { tag: None, trigger: Some(Trigger::Stop(Ticks(98))) }.into());
    let fired = |id| Event::Triggered {
        client_id: ClientOrderId(1),
        market: MarketId(0),
        order_id: OrderId(id),
    };
    stage.close([Event::Placed { order: bid(1, 0), order_id: OrderId(1), extras }], &[]);
    stage.close([fired(2)], &[]);
    stage.close([fired(3)], &level(1));
    assert_eq!(stage.heard(conn), [item(true, &[]), item(false, &[(3, 1)])]);
}

#[test]
fn no_replica_is_asked_before_rules_7() {
    let mut stage = Stage::new(Rules(6));
    let conn = stage.watch([Watch::Marks]);
    let ended = Watched::Ended { watch: Watch::Marks, why: QueryError::RulesNotActive.into() };
    assert_eq!((stage.heard(conn), stage.asked.len()), (vec![ended], 0));
}

#[test]
#[ignore = "it only measures"]
fn time_a_million_events_a_second() {
    for (watchers, markets) in [(0, 0), (1, 1), (100, 1), (100, 20), (100, 250)] {
        let mut stage = Stage::new(Rules::NEWEST);
        let watches = (0..markets).map(|it| Watch::Orders(MarketId(it)));
        let all = Vec::from_iter((0..watchers).map(|_| stage.watch(watches.clone())));
        while !stage.asked.is_empty() {
            stage.answer(&[], None);
        }
        let (mut spent, mut bytes) = (Duration::ZERO, 0);
        for block in 0..20_u64 {
            // Each block replaces 50,000 orders, evenly in 250 markets.
            let ids = |block: u64| {
                (block * 50_000..(block + 1) * 50_000).map(|id| (id, (id % 250) as u16))
            };
            let old =
                block.checked_sub(1).into_iter().flat_map(ids).map(|(id, at)| cancelled(id, at));
            let levels =
                (0..250).map(|it| BookLevels { market: MarketId(it), ..level(200)[0].clone() });
            let chunk = stage.chunk(
                old.chain(ids(block).map(|(id, at)| placed(id, at))),
                &Vec::from_iter(levels),
            );
            let start = Instant::now();
            stage.tell(chunk);
            spent += start.elapsed();
            for &conn in &all {
                bytes += stage.shard.output(conn).len();
                stage.shard.wrote(conn, stage.shard.output(conn).len());
            }
        }
        assert!(stage.asked.is_empty());
        println!(
            "{watchers} watchers of {markets} markets: {:?} and {} bytes a block",
            spent / 20,
            bytes / 20
        );
    }
}

#[test]
fn a_watch_of_any_market_that_is_not_listed_is_refused() {
    let mut stage = Stage::new(Rules::NEWEST);
    let watches = [u16::MAX, 4_096, 250, 4_095].map(|it| Watch::Orders(MarketId(it)));
    let conn = stage.watch(watches);
    stage.answer(&[], None);
    let why = ReadError::from(QueryError::Rejected(Reject::UnknownMarket));
    assert_eq!(stage.heard(conn), watches.map(|watch| Watched::Ended { watch, why: why.clone() }));
}
