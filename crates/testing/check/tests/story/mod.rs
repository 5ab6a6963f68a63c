//! A short, faultless history that gives every check something to work on.
//!
//! A maker offers 10 lots and rests a bid. A taker buys 4, is refused once, resends once, and
//! queues two calls. The first buys 1 lot for a program; the second reverts.

use kestrel_check::Record;
use kestrel_types::*;

pub const MAKER: AccountId = AccountId(1);
pub const TAKER: AccountId = AccountId(2);
pub const PROGRAM: AccountId = AccountId(3);
const MARKET: MarketId = MarketId(0);
const PRICE: Ticks = Ticks(100);

/// Records with their times, each under a name by which a test can find it.
#[derive(Clone, Default)]
pub struct Story(pub Vec<(&'static str, Millis, Record)>);

pub fn fast(number: u64) -> BlockHead {
    let id = BlockId { number: BlockNumber(number), lane: Lane::Fast };
    BlockHead { id, time: Millis(number * 100), count: 2 }
}

pub fn slow(number: u64) -> BlockHead {
    BlockHead { id: BlockId { lane: Lane::Slow, ..fast(number).id }, ..fast(number) }
}

pub fn id(seq: u64) -> RequestId {
    RequestId { key: KeyId(0), session: SessionId(7), seq }
}

pub fn order(client_id: u64, side: Side, price: u32, lots: u64) -> Order {
    Order {
        client_id: ClientOrderId(client_id),
        market: MARKET,
        side,
        price: Ticks(price),
        lots: Lots(lots),
        tif: TimeInForce::GoodTillCancel,
        reduce_only: false,
    }
}

pub fn placed(order: Order) -> Event {
    Event::Placed { order, order_id: OrderId(order.client_id.0), extras: None }
}

pub fn fill(trade: u64, side: Side, lots: u64, left: u64, position: i64) -> Fill {
    Fill {
        client_id: Some(ClientOrderId(1)),
        order_id: None,
        tag: None,
        market: MARKET,
        trade: TradeSeq(trade),
        side,
        price: PRICE,
        lots: Lots(lots),
        lots_left: Lots(left),
        kind: if side == Side::Buy { FillKind::Taker } else { FillKind::Maker },
        fee: Atoms(1),
        realised: Atoms(0),
        position: NetLots(position),
    }
}

fn sent(account: AccountId, seq: u64, ops: Vec<Op>) -> Record {
    Record::Sent(Request { account, id: id(seq), expires: None, ops: ops.into() })
}

/// An update, which answers request `answer.0` as number `answer.1` of its block.
pub fn update(
    block: BlockHead,
    (account, seq): (AccountId, u64),
    answer: Option<(u64, u32)>,
    events: Vec<Event>,
) -> Record {
    let answer = answer.map(|(seq, ordinal)| Answer { id: id(seq), ordinal });
    let head = UpdateHead { account, seq: UpdateSeq(seq), answer };
    Record::Update { block, update: Update { head, events: events.into() } }
}

fn receipt(call: u64, fills: Vec<(AccountId, Fill)>) -> Vec<Event> {
    vec![Event::Receipt(Box::new(Receipt {
        call: CallId(call),
        program: Some(PROGRAM),
        read: Boundary(1),
        settled: Boundary(2),
        gas: Gas(9),
        late_gas: Gas(0),
        fee: Atoms(0),
        outcome: if fills.is_empty() { Err(Revert::OutOfGas) } else { Ok(Default::default()) },
        fills,
        events: Vec::new(),
    }))]
}

fn trade(block: BlockHead, seq: u64, lots: u64) -> Record {
    let (seq, lots) = (TradeSeq(seq), Lots(lots));
    let trade = Trade { market: MARKET, seq, price: PRICE, lots, taker_side: Side::Buy };
    Record::Trade { reader: 0, block, trade }
}

fn closing(id: AccountId, collateral: i128, lots: i64, open_orders: u32) -> Record {
    let position = PositionInfo {
        market: MARKET,
        lots: NetLots(lots),
        cost: Atoms(i128::from(lots) * 100),
        unrealised: Atoms(0),
        funding: Atoms(0),
        bid_lots: Lots(0),
        ask_lots: Lots(0),
        leverage: 1,
        isolated: None,
    };
    let (collateral, positions) = (Atoms(collateral), vec![position]);
    let info = AccountInfo { id, collateral, open_orders, positions, ..AccountInfo::default() };
    Record::ClosingAccount { block: fast(30), info }
}

impl Story {
    pub fn faultless() -> Self {
        let mut story = Self::default();
        story.trading();
        story.calls();
        story.readings();
        story
    }

    pub fn add(&mut self, name: &'static str, at: u64, record: Record) {
        self.0.push((name, Millis(at), record));
    }

    fn trading(&mut self) {
        for account in [MAKER, TAKER] {
            let deposit =
                Event::Transfer { amount: Atoms(1_000).into(), reason: TransferReason::Deposit };
            self.add("deposit", 100, update(fast(1), (account, 1), None, vec![deposit]));
        }
        let quotes = [order(1, Side::Sell, 100, 10), order(2, Side::Buy, 90, 3)];
        self.add("quote", 110, sent(MAKER, 1, quotes.map(Op::place).into()));
        self.add(
            "quoted",
            200,
            update(fast(2), (MAKER, 2), Some((1, 0)), quotes.map(placed).into()),
        );

        let take = order(1, Side::Buy, 100, 4);
        self.add("take", 210, sent(TAKER, 1, vec![Op::place(take)]));
        self.add("resend", 250, sent(TAKER, 1, vec![Op::place(take)]));
        let events = vec![placed(take), Event::Filled(fill(1, Side::Buy, 4, 0, 4).into())];
        let Record::Update { block, update: answer } =
            update(fast(3), (TAKER, 2), Some((1, 0)), events)
        else {
            unreachable!()
        };
        self.add("taken", 300, Record::Update { block, update: answer.clone() });
        self.add("first answer", 310, Record::FirstAnswer { block, update: answer });
        let sold = Event::Filled(fill(1, Side::Sell, 4, 6, -4).into());
        self.add("sold", 300, update(fast(3), (MAKER, 3), None, vec![sold]));
        self.add("trade 1", 300, trade(fast(3), 1, 4));

        self.add("outage", 600, Record::NoMajority { from: Millis(400), until: Millis(600) });
        self.add("doomed", 450, sent(TAKER, 2, vec![Op::CancelAll { market: None }]));
        self.add("refused", 460, Record::Refused { account: TAKER, id: id(2) });
    }

    fn calls(&mut self) {
        let call = Op::Call(Box::new(Call {
            target: Target::Program(PROGRAM),
            input: Default::default(),
            gas_limit: Gas(9),
            late_gas_limit: Gas(9),
            grant: Grant::default(),
        }));
        let queued = |call| vec![Event::Queued { call: CallId(call), ahead: 0 }];
        self.add("call 1", 550, sent(TAKER, 3, vec![call.clone()]));
        self.add("call 2", 550, sent(MAKER, 2, vec![call]));
        self.add("queued 1", 700, update(fast(7), (TAKER, 3), Some((3, 0)), queued(1)));
        self.add("queued 2", 700, update(fast(7), (MAKER, 4), Some((2, 1)), queued(2)));

        let sold = Event::Filled(fill(2, Side::Sell, 1, 5, -5).into());
        self.add("sold to call", 2_000, update(slow(20), (MAKER, 5), None, vec![sold]));
        let bought = vec![(PROGRAM, fill(2, Side::Buy, 1, 0, 1))];
        self.add("receipt 1", 2_000, update(slow(20), (TAKER, 4), None, receipt(1, bought)));
        self.add("receipt 2", 2_000, update(slow(20), (MAKER, 6), None, receipt(2, vec![])));
        self.add("trade 2", 2_000, trade(slow(20), 2, 1));
    }

    fn readings(&mut self) {
        for (name, node) in [("hash 1", 1), ("hash 2", 2)] {
            let (node, boundary, hash) = (NodeId(node), Boundary(2), StateHash(5));
            self.add(name, 3_000, Record::Hash { node, boundary, hash });
        }
        self.add("end", 3_000, Record::StreamEnd { account: MAKER, last: UpdateSeq(6) });
        let live = [order(1, Side::Sell, 100, 5), order(2, Side::Buy, 90, 3)];
        let orders = live.map(|order| OrderInfo {
            order,
            order_id: OrderId(order.client_id.0),
            extras: OrderExtras::default(),
        });
        let (block, orders) = (fast(30), orders.into());
        self.add("orders", 3_000, Record::Orders { block, account: MAKER, orders });
        self.add("maker", 3_000, closing(MAKER, 998, -5, 2));
        self.add("taker", 3_000, closing(TAKER, 999, 4, 0));
        self.add("program", 3_000, closing(PROGRAM, 99, 1, 0));
        let (net_deposits, fees) = (Atoms(2_100), Atoms(4));
        let venue = VenueInfo { accounts: 4, net_deposits, fees, ..VenueInfo::default() };
        self.add("venue", 3_000, Record::ClosingVenue(venue));
    }
}
