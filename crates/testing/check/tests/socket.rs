//! Plants one fault at a time in what a bot was told, or in what its actions did.

use kestrel_check::*;
use kestrel_types::*;

const BOT: AccountId = AccountId(1);
const WALLET: KeyId = KeyId(1);
const MARKET: MarketId = MarketId(0);
const PRICE: Ticks = Ticks(100);

/// In each of four blocks, the bot buys one lot with the nonce and order id of that block's number.
#[derive(Clone)]
struct History {
    socket: Vec<OnSocket>,
    /// The nonces that ran, in order.
    stream: Vec<u64>,
}

fn order(n: u64) -> (Order, Option<Box<OrderExtras>>) {
    let (client_id, side, tif) = (ClientOrderId(n), Side::Buy, TimeInForce::ImmediateOrCancel);
    let order = Order {
        client_id,
        market: MARKET,
        side,
        price: PRICE,
        lots: Lots(1),
        tif,
        reduce_only: false,
    };
    (order, Some(OrderExtras { tag: Some(OrderTag(n.into())), ..OrderExtras::default() }.into()))
}

fn told(n: u64) -> [OnSocket; 4] {
    let (order @ Order { client_id: id, market, side, price, lots, .. }, extras) = order(n);
    let (time, tag, state) = (Millis(n), OrderTag(n.into()), OrderState::Open);
    let open = OrderRow { time, id, tag: Some(tag), market, side, price, lots, state };
    let (trade, position_before) = (TradeSeq(n), NetLots(n as i64 - 1));
    let (fee, realised, crossed) = (Atoms(1), Atoms(0), true);
    [
        OnSocket::Posted { nonce: n, ops: [Op::Place { order, extras }].into() },
        OnSocket::Answered {
            nonce: n,
            statuses: [Status::Filled { id, lots, mean_price: 1_000_000 }].into(),
        },
        OnSocket::Orders(vec![open, OrderRow { lots: Lots(0), state: OrderState::Filled, ..open }]),
        OnSocket::Fills(vec![FillRow {
            time,
            order: Some((id, tag)),
            market,
            trade,
            side,
            price,
            lots,
            crossed,
            fee,
            realised,
            position_before,
        }]),
    ]
}

fn update((place, n): (u64, &u64)) -> Record {
    let (order, extras) = order(*n);
    let fill = Fill {
        client_id: Some(order.client_id),
        order_id: Some(OrderId(place)),
        tag: Some(OrderTag((*n).into())),
        market: MARKET,
        trade: TradeSeq(place),
        side: Side::Buy,
        price: PRICE,
        lots: Lots(1),
        lots_left: Lots(0),
        kind: FillKind::Taker,
        fee: Atoms(1),
        realised: Atoms(0),
        position: NetLots(place as i64),
    };
    let events = vec![
        Event::Placed { order, order_id: OrderId(place), extras },
        Event::Filled(fill.into()),
        Event::Gone(OrderRef::Id(ClientOrderId(1_023))),
    ];
    let answer =
        Some(Answer { id: RequestId { key: WALLET, session: SessionId(*n), seq: 1 }, ordinal: 0 });
    let id = BlockId { number: BlockNumber(place), lane: Lane::Fast };
    let head = UpdateHead { account: BOT, seq: UpdateSeq(place), answer };
    Record::Update {
        block: BlockHead { id, time: Millis(place), count: 1 },
        update: Update { head, events: events.into() },
    }
}

impl History {
    /// Action `n` has the four records of `socket` from `4 * (n - 1)` on.
    fn faultless() -> Self {
        Self { socket: (1..=4).flat_map(told).collect(), stream: vec![1, 2, 3, 4] }
    }

    /// The bot misses the rows of action 2, and subscribes anew before action 4, to those of action 3 on.
    fn reconnect(&mut self, [orders, fills]: [bool; 2]) {
        let again = [
            OnSocket::FollowsOrders { is_whole: orders },
            OnSocket::FollowsFills { is_whole: fills },
        ];
        self.socket.splice(10..10, again);
        self.socket.drain(6..8);
    }

    /// With the stream read after the socket, and before all that the socket told.
    fn verdicts(&self) -> [Verdict; 2] {
        [false, true].map(|is_stream_first| {
            let is_early =
                |it: &OnSocket| !is_stream_first || matches!(it, OnSocket::Posted { .. });
            let (early, late): (Vec<_>, Vec<_>) = self.socket.iter().cloned().partition(is_early);
            let start = [
                OnSocket::Wallet(WALLET),
                OnSocket::FollowsOrders { is_whole: true },
                OnSocket::FollowsFills { is_whole: true },
            ];
            let record = |seen| Record::Socket { account: BOT, seen };
            let records = start
                .into_iter()
                .chain(early)
                .map(record)
                .chain((1..).zip(&self.stream).map(update));
            let mut checker = Checker::default();
            for record in records.chain(late.into_iter().chain([OnSocket::End]).map(record)) {
                checker.observe(Millis(0), record);
            }
            checker.finish()
        })
    }
}

#[test]
fn a_true_socket_passes_even_if_a_snapshot_admits_a_gap() {
    let mut history = History::faultless();
    for Verdict { violations, coverage, .. } in history.verdicts() {
        assert_eq!(
            (violations, coverage.socket_answers_compared, coverage.socket_rows_compared),
            (vec![], 4, 12)
        );
    }
    history.reconnect([false; 2]);
    assert_eq!(history.verdicts().map(|it| it.violations), [[], []]);
}

#[test]
fn each_planted_fault_is_named() {
    type Plant = fn(&mut History);
    let plants: [(&str, Plant); 15] = [
        ("was acknowledged, but never ran", |it| _ = it.stream.pop()),
        ("nonce 4 ran again", |it| it.stream.push(4)),
        ("nonce 3 ran after 4", |it| it.stream.swap(2, 3)),
        ("refused", |it| it.socket[5] = OnSocket::Refused { nonce: 2 }),
        ("has two answers", |it| it.socket.push(it.socket[1].clone())),
        ("was answered [Error]", |it| {
            it.socket[1] = OnSocket::Answered { nonce: 1, statuses: [Status::Error].into() }
        }),
        ("not those of the items posted", |it| {
            it.socket[0] = OnSocket::Posted { nonce: 1, ops: [Op::cancel(ClientOrderId(1))].into() }
        }),
        ("userFills has", |it| _ = it.socket.remove(7)),
        ("userFills has", |it| it.socket.push(it.socket[15].clone())),
        ("userFills ended at fill 3 of 4", |it| _ = it.socket.pop()),
        ("userFills has", |it| it.reconnect([false, true])),
        ("orderUpdates has", |it| it.socket.swap(6, 10)),
        ("orderUpdates lacks its last 2 rows", |it| _ = it.socket.remove(14)),
        ("orderUpdates never told", |it| it.reconnect([true, false])),
        ("only orderUpdates has", |it| {
            let OnSocket::Orders(rows) = &mut it.socket[2] else {
                panic!("those are its first rows")
            };
            rows[0].price = Ticks(99);
        }),
    ];
    for (words, plant) in plants {
        let mut history = History::faultless();
        plant(&mut history);
        for Verdict { violations, .. } in history.verdicts() {
            assert!(
                violations.iter().any(|it| it.detail.contains(words)),
                "{words}: {violations:?}"
            );
        }
    }
}

#[test]
fn each_action_of_several_wallets_has_its_own_key_and_nonce() {
    let wallets = kestrel_check::Wallets { first: KeyId(2), count: 3.try_into().unwrap() };
    let ids = [29, 30, 31, 32].map(|number| wallets.request(number));
    assert_eq!(ids.map(|id| (id.key.0, id.session.0)), [(4, 9), (2, 10), (3, 10), (4, 10)]);
    assert_eq!(ids.map(|id| wallets.number(id)), [29, 30, 31, 32].map(Some));
    assert_eq!(
        [1, 5].map(|key| wallets.number(RequestId { key: KeyId(key), ..ids[0] })),
        [None; 2]
    );
}
