//! Random messages for the tests of the quick codecs, with numbers of every length.

use crate::*;
use rand::prelude::*;

pub struct Dice {
    random: SmallRng,
    /// Whether every number is as long as it can be.
    is_longest: bool,
}

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self { random: SmallRng::seed_from_u64(seed), is_longest: seed.is_multiple_of(10) }
    }

    fn number<T: TryFrom<u128>>(&mut self) -> T {
        let bits = 8 * size_of::<T>();
        let dropped = if self.is_longest { 0 } else { self.random.random_range(0..bits) };
        let number = (self.random.random::<u128>() | 1 << 127) >> (128 - bits + dropped);
        T::try_from(number - u128::from(self.random.random::<bool>())).ok().unwrap()
    }

    fn signed(&mut self) -> i128 {
        let size = (self.number::<u128>() >> 1) as i128;
        self.pick([size, !size])
    }

    fn pick<T: Clone, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices.choose(&mut self.random).unwrap().clone()
    }

    fn maybe<T>(&mut self, make: impl FnOnce(&mut Self) -> T) -> Option<T> {
        self.random.random_ratio(2, 3).then(|| make(self))
    }

    fn order(&mut self) -> Order {
        use TimeInForce::*;
        Order {
            client_id: ClientOrderId(self.number()),
            market: MarketId(self.number()),
            side: self.pick([Side::Buy, Side::Sell]),
            price: Ticks(self.number()),
            lots: Lots(self.number()),
            tif: self.pick([GoodTillCancel, ImmediateOrCancel, PostOnly, FillOrKill]),
            reduce_only: self.random.random(),
        }
    }

    fn extras(&mut self) -> Option<Box<OrderExtras>> {
        let tag = self.maybe(|it| OrderTag(it.number()));
        let trigger = self.maybe(|it| Trigger::Stop(Ticks(it.number())));
        self.pick([None, Some(OrderExtras { tag, trigger }.into())])
    }

    fn name(&mut self) -> OrderRef {
        let (id, tag) = (ClientOrderId(self.number()), OrderTag(self.number()));
        self.pick([OrderRef::Id(id), OrderRef::Tag(tag.into())])
    }

    fn answer(&mut self) -> Answer {
        let (key, session) = (KeyId(self.number()), SessionId(self.number()));
        Answer { id: RequestId { key, session, seq: self.number() }, ordinal: self.number() }
    }

    fn op(&mut self) -> Op {
        let order @ Order { market, price, lots, .. } = self.order();
        match self.random.random_range(0..6) {
            0 | 1 => Op::Place { order, extras: self.extras() },
            2 => Op::Cancel(self.name()),
            3 => Op::Replace { order: self.name(), price, lots },
            4 => Op::CancelAll { market: self.maybe(|_| market) },
            _ => Op::Withdraw(Atoms(self.signed()).into()),
        }
    }

    pub fn request(&mut self) -> Request {
        let (account, id) = (AccountId(self.number()), self.answer().id);
        let ops = (0..self.random.random_range(1..5)).map(|_| self.op()).collect();
        Request { account, id, expires: self.maybe(|it| Millis(it.number())), ops }
    }

    fn fill(&mut self) -> Fill {
        let Order { client_id, market, side, price, lots, .. } = self.order();
        Fill {
            client_id: self.maybe(|_| client_id),
            order_id: self.maybe(|it| OrderId(it.number())),
            tag: self.maybe(|it| OrderTag(it.number())),
            market,
            trade: TradeSeq(self.number()),
            side,
            price,
            lots,
            lots_left: Lots(self.number()),
            kind: self.pick([FillKind::Maker, FillKind::Taker, FillKind::TakenOver]),
            fee: Atoms(self.signed()),
            realised: Atoms(self.signed()),
            position: NetLots(self.number::<u64>() as i64),
        }
    }

    fn event(&mut self) -> Event {
        let order @ Order { client_id, market, price, lots, .. } = self.order();
        let order_id = OrderId(self.number());
        match self.random.random_range(0..10) {
            0 => Event::Placed { order, order_id, extras: self.extras() },
            1 => Event::Cancelled { client_id, market, lots },
            2 => Event::Replaced { client_id, market, order_id, price, lots },
            3 => Event::Gone(self.name()),
            4 => Event::Done,
            5 => Event::Held { orders: self.number() },
            6 => {
                let (answer, place) = (self.answer(), self.number());
                let rejected = self.pick([None, Some(Reject::Expired)]);
                let remainder = self.pick([None, Some(Remainder { traded: lots, lots })]);
                Event::Turn(Turn { answer, place, order_id, rejected, remainder }.into())
            }
            7 => Event::Removed { client_id, market, lots, reason: RemoveReason::Bracket },
            _ => Event::Filled(self.fill().into()),
        }
    }

    pub fn update(&mut self) -> Update {
        let (account, seq) = (AccountId(self.number()), UpdateSeq(self.number()));
        let head = UpdateHead { account, seq, answer: self.maybe(Self::answer) };
        Update { head, events: (0..self.random.random_range(0..4)).map(|_| self.event()).collect() }
    }

    pub fn trade(&mut self) -> Trade {
        let Order { market, side, price, lots, .. } = self.order();
        Trade { market, seq: TradeSeq(self.number()), price, lots, taker_side: side }
    }

    /// The bytes with one changed or dropped, cut short, or with a number that is padded with zeroes.
    pub fn damaged(&mut self, bytes: &[u8]) -> Vec<u8> {
        let (mut bytes, at) = (bytes.to_vec(), self.random.random_range(0..bytes.len()));
        match self.random.random_range(0..5) {
            0 => bytes[at] = self.random.random(),
            1 => bytes[at] = self.random.random_range(0..5),
            2 => _ = bytes.remove(at),
            3 => bytes.truncate(at),
            _ => {
                bytes[at] |= 0x80;
                let padding = std::iter::repeat_n(0x80, self.random.random_range(0..9));
                bytes.splice(at + 1..at + 1, padding.chain([0]));
            }
        }
        bytes
    }
}
