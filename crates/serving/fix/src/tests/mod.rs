//! Sessions on virtual time, with a venue that says what it is told to.

mod copying;
mod layer;
mod resuming;
mod trading;

use crate::cursor::Position;
use crate::desk::Terms;
use crate::follower::Line;
use crate::link::{Link, Now};
use crate::message::Fields;
use crate::outgoing::Outgoing;
use crate::session::{Opening, Session, Start};
use crate::{frames, known::KnownOrders, markets::Markets, names::Name, tags::*};
use hotfix_message::message::Message;
use kestrel_types::client_wire::{FromGateway, Goodbye, ToGateway, Updates, take_frame};
use kestrel_types::{
    AccountId, Answer, Atoms, BlockHead, BlockId, BlockNumber, Event, Fill, FillKind, KeyId, Lane,
    Lease, Lots, MarketId, MarketInfo, MarketSpec, MarketStatus, Millis, NetLots, Op, Order,
    OrderExtras, OrderId, OrderStory, Orders, Query, Reply, RequestId, Rules, SessionId, Side,
    Stories, StreamItem, Ticks, TimeInForce, TradeSeq, Update, UpdateHead, UpdateSeq,
};
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

const OWN: AccountId = AccountId(1);
const FENCE: RequestId = RequestId { key: KeyId(0), session: SessionId(9), seq: 100 };
/// The same as [`WALL`].
const TIME: &str = "20270115-08:00:00.000";
const WALL: Millis = Millis(1_800_000_000_000);

#[derive(Default)]
struct Wire {
    asked: Vec<ToGateway>,
    said: VecDeque<(BlockHead, FromGateway)>,
    /// What the account's line for queries says.
    replied: VecDeque<FromGateway>,
    /// For the next line that is read.
    goodbye: Option<Goodbye>,
    last_update: u64,
    is_lease_ended: bool,
    is_closed: bool,
}

/// One of an account's two lines, which share a wire.
struct Played(Arc<Mutex<Wire>>, Updates);

impl Line for Played {
    fn send(&mut self, frames: Vec<u8>) {
        let mut rest = &frames[..];
        while let Some(body) = take_frame(&mut rest, usize::MAX).unwrap() {
            self.0.lock().asked.push(kestrel_types::codec::decode(body).unwrap());
        }
    }

    fn end_lease(&mut self) {
        self.0.lock().is_lease_ended = true;
    }

    fn poll_next(&mut self, _: &mut Context) -> Poll<Result<(BlockHead, FromGateway), Goodbye>> {
        let wire = &mut *self.0.lock();
        let next = match self.1 {
            Updates::AnswersOnly => wire.replied.pop_front().map(|it| (head(0), it)),
            _ => wire.said.pop_front(),
        };
        wire.goodbye.take().map(Err).or(next.map(Ok)).map_or(Poll::Pending, Poll::Ready)
    }
}

impl Drop for Played {
    fn drop(&mut self) {
        self.0.lock().is_closed = true;
    }
}

struct Rig {
    session: Session,
    wires: Arc<Mutex<BTreeMap<AccountId, Arc<Mutex<Wire>>>>>,
    number: u64,
}

fn head(number: u64) -> BlockHead {
    let id = BlockId { number: BlockNumber(number), lane: Lane::Fast };
    BlockHead { id, time: WALL + Millis(100 * number), count: 0 }
}

/// BTC has a tick of 0.1 and a lot of 0.00001.
fn listed(names: &[&str]) -> Vec<MarketInfo> {
    let market = |(id, name): (u16, &&str)| {
        let spec = MarketSpec {
            name: (*name).into(),
            tick_value: 1,
            lot_decimals: 5,
            terms: Default::default(),
        };
        let (mark, mark_time, bid, ask, funding_rate, open_interest, last_trade) =
            Default::default();
        let (id, status) = (MarketId(id), MarketStatus::Open);
        MarketInfo {
            id,
            spec,
            status,
            mark,
            mark_time,
            bid,
            ask,
            funding_rate,
            open_interest,
            last_trade,
        }
    };
    (0..).zip(names).map(market).collect()
}

fn id(name: &str) -> kestrel_types::ClientOrderId {
    Name::of(name).unwrap().id
}

/// The id of the one query that it has put, which is for the stories of these orders.
fn search_for(rig: &mut Rig, names: &[&str]) -> u64 {
    let [ToGateway::Query { id: question, query, .. }] = &rig.asked()[..] else {
        panic!("it must only ask")
    };
    let Query::Stories { orders: Orders::AsOf(asked), .. } = &**query else { panic!("{query:?}") };
    assert!(asked.iter().map(|it| it.0).eq(names.iter().map(|it| id(it))));
    *question
}

/// The fields of a bid of 10 lots at 1,000 ticks.
fn bid(name: &str) -> String {
    format!("11={name}|55=BTC|54=1|60={TIME}|38=0.0001|40=2|44=100")
}

fn placed(name: &str) -> Event {
    let Name { id: client_id, tag } = Name::of(name).unwrap();
    let (market, side, tif) = (MarketId(0), Side::Buy, TimeInForce::GoodTillCancel);
    let order = Order {
        client_id,
        market,
        side,
        price: Ticks(1_000),
        lots: Lots(10),
        tif,
        reduce_only: false,
    };
    let extras = Some(OrderExtras { tag: Some(tag), trigger: None }.into());
    Event::Placed { order, order_id: OrderId(1), extras }
}

fn filled(name: &str, lots: u64, left: u64) -> Event {
    let Name { id, tag } = Name::of(name).unwrap();
    Event::Filled(Box::new(Fill {
        client_id: Some(id),
        order_id: Some(OrderId(1)),
        tag: Some(tag),
        market: MarketId(0),
        trade: TradeSeq(left),
        side: Side::Buy,
        price: Ticks(1_000),
        lots: Lots(lots),
        lots_left: Lots(left),
        kind: FillKind::Maker,
        fee: Atoms(1),
        realised: Atoms(0),
        position: NetLots(0),
    }))
}

/// Puts the length and the sum around some fields.
fn framed(fields: &str) -> Vec<u8> {
    framed_bytes(fields.replace('|', "\x01").as_bytes())
}

fn framed_bytes(body: &[u8]) -> Vec<u8> {
    let start =
        [format!("8=FIX.4.4\x019={}\x01", body.len() + 1).as_bytes(), body, b"\x01"].concat();
    let sum = start.iter().fold(0_u8, |sum, it| sum.wrapping_add(*it));
    [start, format!("10={sum:03}\x01").into()].concat()
}

/// These fields of each message, with `-` for one that it lacks.
fn view(messages: &[Message], tags: &[Tag]) -> Vec<String> {
    let one =
        |it: &Message| Vec::from_iter(tags.iter().map(|tag| it.find(tag).unwrap_or("-"))).join(" ");
    messages.iter().map(one).collect()
}

impl Rig {
    fn trading(lease: Option<Lease>) -> Self {
        let terms = Terms { fence: FENCE, fenced_at: UpdateSeq(0), lease, salt: 0 };
        Self::new(Some(terms), UpdateSeq(0), Position::end_of(UpdateSeq(0)))
    }

    fn new(terms: Option<Terms>, after: UpdateSeq, told: Position) -> Self {
        let mut this = Self::unserved(terms, after, told);
        assert_eq!(this.heard(&[MSG_TYPE]), ["A"]);
        this
    }

    /// It has had no turn, so it has not heard its line's welcome.
    fn unserved(terms: Option<Terms>, after: UpdateSeq, told: Position) -> Self {
        Self::at(
            terms,
            Start { account: OWN, after, told, has_missed: false, orders: KnownOrders::default() },
        )
    }

    fn at(terms: Option<Terms>, start: Start) -> Self {
        let wires = Arc::<Mutex<BTreeMap<_, Arc<Mutex<Wire>>>>>::default();
        let all = wires.clone();
        let open = move |account, updates| {
            let wire = all.lock().entry(account).or_default().clone();
            if let Updates::After(after) = updates {
                wire.lock().said.push_back((head(0), FromGateway::Welcome(None)));
                wire.lock().last_update = after.0;
            } else {
                wire.lock().replied.push_front(FromGateway::Welcome(None));
            }
            Box::new(Played(wire, updates)) as Box<dyn Line>
        };
        let now = Now { instant: Instant::now(), wall: WALL };
        let opening = Opening {
            link: Link::new("V", "C", Duration::from_secs(10), now),
            welcome: Outgoing::new("A").with(ENCRYPT_METHOD, "0").with(HEART_BT_INT, 10),
            markets: Markets::new(listed(&["BTC"])),
            starts: vec![start],
            time: WALL,
            terms,
        };
        let session = Session::new(opening, Rules::NEWEST, Box::new(open), Vec::new());
        Self { session, wires, number: 1 }
    }

    fn wire(&self, account: AccountId) -> Arc<Mutex<Wire>> {
        self.wires.lock()[&account].clone()
    }

    fn header(&mut self, kind: &str) -> String {
        self.number += 1;
        format!("35={kind}|49=C|56=V|34={}|52={TIME}", self.number)
    }

    fn send(&mut self, kind: &str, fields: &str) {
        let text = format!("{}|{fields}", self.header(kind));
        self.session.receive(&framed(text.trim_end_matches('|')));
    }

    fn advance(&mut self) -> bool {
        self.session.advance(&mut Context::from_waker(Waker::noop()))
    }

    /// Each message is checked against the dictionary.
    fn messages(&mut self) -> Vec<Message> {
        let mut messages = Vec::new();
        loop {
            let has_more = self.advance();
            let output = self.session.output().to_vec();
            let mut rest = &output[..];
            while let Some(frame) = frames::first(rest, usize::MAX).unwrap() {
                messages.push(frames::parse(frame).unwrap());
                rest = &rest[frame.len()..];
            }
            self.session.link.wrote(output.len());
            if !has_more && output.is_empty() {
                return messages;
            }
        }
    }

    fn heard(&mut self, tags: &[Tag]) -> Vec<String> {
        view(&self.messages(), tags)
    }

    fn asked(&mut self) -> Vec<ToGateway> {
        while self.advance() {}
        std::mem::take(&mut self.wire(OWN).lock().asked)
    }

    /// The requests that it has sent since the last look, without the operations that name them.
    fn requests(&mut self) -> Vec<(u64, Vec<Op>)> {
        let request = |it| match it {
            ToGateway::Request { seq, ops, .. } => {
                Some((seq, ops.into_iter().filter(|it| !matches!(it, Op::Name(_))).collect()))
            }
            _ => None,
        };
        self.asked().into_iter().filter_map(request).collect()
    }

    fn say(&mut self, message: FromGateway) {
        match message {
            FromGateway::Reply { .. } => self.wire(OWN).lock().replied.push_back(message),
            _ => self.wire(OWN).lock().said.push_back((head(0), message)),
        }
    }

    fn reply(&mut self, id: u64, reply: Reply) {
        self.say(FromGateway::Reply { id, result: Ok((head(1), reply)).into() });
    }

    fn tell_stories(&mut self, id: u64, orders: Vec<Option<OrderStory>>, since: Option<Millis>) {
        self.reply(id, Reply::Stories(Stories { orders, since, next: None }));
    }

    /// An account's next update, which may answer the session's request of some number.
    fn update(
        &mut self,
        (account, block): (AccountId, u64),
        answers: Option<u64>,
        events: Vec<Event>,
    ) {
        let wire = self.wire(account);
        let wire = &mut *wire.lock();
        wire.last_update += 1;
        let answer = answers.map(|seq| Answer { id: RequestId { seq, ..FENCE }, ordinal: 0 });
        let update = Update {
            head: UpdateHead { account, seq: UpdateSeq(wire.last_update), answer },
            events: events.into(),
        };
        wire.said.push_back((head(block), FromGateway::Item(StreamItem::Update(update))));
    }

    fn pass(&mut self, millis: u64) {
        for _ in 0..millis / 500 {
            self.session.link.now.instant += Duration::from_millis(500);
            self.advance();
            self.session.tick();
        }
    }

    fn is_closed(&self) -> bool {
        self.session.link.is_ended() && self.wire(OWN).lock().is_closed
    }
}
