//! The trail's columns, and which events become rows. See `docs/operators/order-records.md`.

use crate::schema::{LANES, ROLES, SIDES};
use crate::table::{Rows, TableWriter, Times, Type::*, columns};
use anyhow::{Context, Result};
use bytes::Bytes;
use kestrel_types::*;
use rustc_hash::{FxHashMap, FxHashSet};

const UPDATES_A_REST: usize = 1_024;

columns! {
    /// The timeline, which is 0 until the first restore.
    History: "history" Signed,
    /// The block's number.
    Block: "block" Signed,
    /// The block's lane: `fast` or `slow`.
    Lane: "lane" Word,
    /// The block's time, in UTC.
    Time: "time" Time,
    /// Whose order it is.
    Account: "account" Signed,
    /// The number of the row's update in the account's stream.
    Update: "update_seq" Signed,
    /// The row's place within that update.
    Item: "item" Signed,
    /// What the row is of. The next table lists the kinds.
    Kind: "kind" Word,
    /// The market's number.
    Market: "market" Signed,
    /// The account's name for the order, which is HTTP's `oid`.
    ClientId: "client_id" Unsigned,
    /// The venue's number for the order's place in the book. It changes whenever the order takes a new place.
    OrderId: "order_id" Signed,
    /// `buy` or `sell`.
    Side: "side" Word,
    /// The order's limit, or a fill's price.
    Price: "price" Signed,
    /// The order's open size, or a fill's size.
    Lots: "lots" Signed,
    /// What is left of the order after a fill.
    LotsLeft: "lots_left" Signed,
    /// `good_till_cancel`, `immediate_or_cancel`, `post_only` or `fill_or_kill`.
    Tif: "time_in_force" Word,
    /// `reduce_only`, if the order is.
    Flag: "flag" Word,
    /// `stop` or `take_profit`, if the order waits for a mark price.
    Trigger: "trigger" Word,
    /// That mark price.
    TriggerPrice: "trigger_price" Signed,
    /// The order's tag, which is HTTP's `cloid`, in hex.
    Tag: "tag" Text,
    /// Why the order was rejected or removed. `docs/reference/rejections.md` lists the reasons.
    Reason: "reason" Word,
    /// The trade's number in its market. The other side's row has the same `market` and `trade`.
    Trade: "trade" Signed,
    /// How the account came to trade: `maker`, `taker`, `liquidated`, `deleveraged`, `settled`, or the insurance
    /// fund's `takeover`.
    Role: "role" Word,
    /// If the account's own request caused the row, the key that sent it.
    Key: "key_id" Signed,
    /// That request's session.
    Session: "session" Unsigned,
    /// That request's number in its session.
    Request: "request" Unsigned,
}

/// One file's rows, in the order of the feed.
pub struct TrailFile {
    table: TableWriter,
    history: HistoryId,
    times: Option<Times>,
}

impl TrailFile {
    pub fn new(history: HistoryId) -> Result<Self> {
        Ok(Self { table: TableWriter::new(COLUMNS)?, history, times: None })
    }

    /// Takes the next block.
    pub fn add(&mut self, block: &[Chunk], rest: &dyn Fn()) -> Result<()> {
        let head = block.last().and_then(|chunk| chunk.close).context("a block has no close")?;
        let [earliest, latest] = self.times.unwrap_or([head.time; 2]);
        self.times = Some([earliest.min(head.time), latest.max(head.time)]);
        let updates = block.iter().flat_map(|chunk| chunk.updates.iter_whole());
        let mut held = Held::default();
        for (count, update) in (1..).zip(updates) {
            let update = update?;
            self.add_update(head, &update, held.requeued_by(&update))?;
            held.note(update);
            if count % UPDATES_A_REST == 0 {
                rest();
            }
        }
        Ok(())
    }

    fn add_update(
        &mut self,
        head: BlockHead,
        update: &Update,
        requeued: Option<Name>,
    ) -> Result<()> {
        for (item, event) in update.events.iter().enumerate() {
            let kind = kind_of(event, update.events.get(item + 1), requeued.is_some());
            let Some(kind) = kind else { continue };
            self.table.add_row(|to| {
                to.unsigned(Col::History, self.history.0);
                to.unsigned(Col::Block, head.id.number.0);
                to.text(Col::Lane, LANES.of(head.id.lane));
                to.unsigned(Col::Time, head.time.0);
                to.signed(Col::Account, update.head.account.0);
                to.unsigned(Col::Update, update.head.seq.0);
                to.unsigned(Col::Item, item as u64);
                to.text(Col::Kind, kind);
                if let Some(Answer { id, .. }) = update.cause() {
                    to.signed(Col::Key, id.key.0);
                    to.unsigned(Col::Session, id.session.0);
                    to.unsigned(Col::Request, id.seq);
                }
                write_event(event, requeued, to);
            })?;
        }
        Ok(())
    }

    pub fn finish(self) -> Result<Bytes> {
        self.table.finish(self.times.context("a part has no block")?)
    }
}

/// An order, within its account.
type Name = (ClientOrderId, MarketId);

/// A turn does not name its order, but only that order's result in an earlier answer of the same block.
#[derive(Default)]
struct Held {
    answers: FxHashMap<(AccountId, u32), Update>,
    /// An order that was made smaller while it was held has its turn told for each of those requests too.
    new_places: FxHashSet<(MarketId, OrderId)>,
}

impl Held {
    fn note(&mut self, update: Update) {
        if let Some(answer) = update.head.answer.filter(|_| update.held_orders() > 0) {
            self.answers.insert((update.head.account, answer.ordinal), update);
        }
    }

    /// The order that an update gives another place in the book, if it is such a turn.
    fn requeued_by(&mut self, update: &Update) -> Option<Name> {
        let turn = update.turn()?;
        let answer = self.answers.get(&(update.head.account, turn.answer.ordinal))?;
        let (name, held_as) = match *answer.events.get(turn.place as usize)? {
            Event::Placed { ref order, order_id, .. } => {
                ((order.client_id, order.market), order_id)
            }
            Event::Replaced { client_id, market, order_id, .. } => ((client_id, market), order_id),
            // An immediate order is placed in its turn.
            _ => return None,
        };
        (turn.order_id != held_as && self.new_places.insert((name.1, turn.order_id)))
            .then_some(name)
    }
}

/// Every row has `history`, `block`, `lane`, `time`, `account`, `update_seq`, `item` and `kind`. An account's rows
/// are in the order of `update_seq` and then `item`. Follow an order by `account` and `client_id`, from one
/// `placed` row to the next.
///
/// - `placed`: It has `client_id`, `market`, `side`, `price`, `lots`, `time_in_force` and `order_id`. It may have a
///   `tag`, a `flag`, and a `trigger` with its `trigger_price`.
/// - `replaced`: It has `client_id`, `market`, `order_id`, and the new `price` and open `lots`.
/// - `triggered`: It has `client_id`, `market` and `order_id`.
/// - `requeued`: A held order has taken a new place in the book at its turn. It has `client_id`, `market` and the new
///   `order_id`.
/// - `fill`: It has `market`, `trade`, `role`, `side`, `price`, `lots` and `lots_left`, and the order's
///   `client_id`, `order_id` and `tag`.
/// - `cancelled`: It has `client_id`, `market` and the open `lots`.
/// - `removed`: It has the same, and the venue's `reason`. A held order that is rejected at its turn is `placed`
///   and then `removed`, with the rejection as its `reason`.
/// - `rejected`: It has `reason` and `client_id`. A new order also has its terms.
fn kind_of(event: &Event, next: Option<&Event>, is_requeued: bool) -> Option<&'static str> {
    use Event::*;
    // No arm is a wildcard, since each event that changes an order's id, price or size needs a row.
    Some(match event {
        Placed { .. } => "placed",
        Replaced { .. } => "replaced",
        Triggered { .. } => "triggered",
        Turn(_) if is_requeued => "requeued",
        Filled(_) => "fill",
        Cancelled { .. } => "cancelled",
        Removed { .. } => "removed",
        Declined { .. } => "rejected",
        Rejected { .. } if matches!(next, Some(Declined { .. })) => return None,
        Rejected { client_id: Some(_), .. } => "rejected",
        // Other events tell what these do to orders.
        Turn(_) | Held { .. } | Quoted { .. } | Frozen { .. } | FilledSoFar(_) | Receipt(_) => {
            return None;
        }
        Rejected { .. } | Gone(_) | Done | Named(_) | Queued { .. } | Unknown(_) => return None,
        KeyAdded(_) | KeyRevoked(_) | AccountOpened(_) | MarketListed(_) | Marked(_) => {
            return None;
        }
        Transfer { .. } | Moved(_) | Balance(_) | Custody(_) | CustodyStep(_) => return None,
        Unrecovered(_) | Administered(_) | Lineup(_) | Memo(_) | Proposed(_) => return None,
        Approved(_) | ProgramChanged(_) | Recovery(_) | Closing(_) => return None,
    })
}

fn write_event(event: &Event, requeued: Option<Name>, to: &mut Rows) {
    let mut name = |client_id: ClientOrderId, market: MarketId| {
        to.unsigned(Col::ClientId, client_id.0);
        to.signed(Col::Market, market.0);
    };
    match *event {
        Event::Placed { ref order, order_id, ref extras } => {
            write_order(order, extras.as_deref(), to);
            to.unsigned(Col::OrderId, order_id.0);
        }
        Event::Declined { ref order, ref extras, reason } => {
            write_order(order, extras.as_deref(), to);
            write_reason(reason, to);
        }
        Event::Rejected { client_id, reason } => {
            client_id.iter().for_each(|id| to.unsigned(Col::ClientId, id.0));
            write_reason(reason, to);
        }
        Event::Replaced { client_id, market, order_id, price, lots } => {
            name(client_id, market);
            to.unsigned(Col::OrderId, order_id.0);
            to.signed(Col::Price, price.0);
            to.unsigned(Col::Lots, lots.0);
        }
        Event::Triggered { client_id, market, order_id } => {
            name(client_id, market);
            to.unsigned(Col::OrderId, order_id.0);
        }
        Event::Turn(ref turn) if let Some((client_id, market)) = requeued => {
            name(client_id, market);
            to.unsigned(Col::OrderId, turn.order_id.0);
        }
        Event::Cancelled { client_id, market, lots } => {
            name(client_id, market);
            to.unsigned(Col::Lots, lots.0);
        }
        Event::Removed { client_id, market, lots, reason } => {
            name(client_id, market);
            to.unsigned(Col::Lots, lots.0);
            match reason {
                RemoveReason::Rejected(reason) => write_reason(reason, to),
                other => write_reason(other, to),
            }
        }
        Event::Filled(ref fill) => write_fill(fill, to),
        _ => unreachable!("`kind_of` gives it no row"),
    }
}

fn write_order(order: &Order, extras: Option<&OrderExtras>, to: &mut Rows) {
    to.unsigned(Col::ClientId, order.client_id.0);
    to.signed(Col::Market, order.market.0);
    to.text(Col::Side, SIDES.of(order.side));
    to.signed(Col::Price, order.price.0);
    to.unsigned(Col::Lots, order.lots.0);
    let tif = match order.tif {
        TimeInForce::GoodTillCancel => "good_till_cancel",
        TimeInForce::ImmediateOrCancel => "immediate_or_cancel",
        TimeInForce::PostOnly => "post_only",
        TimeInForce::FillOrKill => "fill_or_kill",
    };
    to.text(Col::Tif, tif);
    if order.reduce_only {
        to.text(Col::Flag, "reduce_only");
    }
    let Some(OrderExtras { tag, trigger }) = extras else { return };
    tag.iter().for_each(|tag| to.text(Col::Tag, tag.to_hex()));
    let (word, price) = match trigger {
        Some(Trigger::Stop(price)) => ("stop", price),
        Some(Trigger::TakeProfit(price)) => ("take_profit", price),
        None => return,
    };
    to.text(Col::Trigger, word);
    to.signed(Col::TriggerPrice, price.0);
}

fn write_fill(fill: &Fill, to: &mut Rows) {
    fill.client_id.iter().for_each(|id| to.unsigned(Col::ClientId, id.0));
    fill.order_id.iter().for_each(|id| to.unsigned(Col::OrderId, id.0));
    fill.tag.iter().for_each(|tag| to.text(Col::Tag, tag.to_hex()));
    to.signed(Col::Market, fill.market.0);
    to.text(Col::Side, SIDES.of(fill.side));
    to.signed(Col::Price, fill.price.0);
    to.unsigned(Col::Lots, fill.lots.0);
    to.unsigned(Col::LotsLeft, fill.lots_left.0);
    to.unsigned(Col::Trade, fill.trade.0);
    let role = if fill.kind == FillKind::TakenOver { FillKind::Liquidated } else { fill.kind };
    to.text(Col::Role, ROLES.of(role));
}

/// As JSON spells it.
fn write_reason(reason: impl serde::Serialize, to: &mut Rows) {
    let json = Bytes::from(serde_json::to_vec(&reason).expect("it is a word"));
    to.text(Col::Reason, json.slice(1..json.len() - 1));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table::TableFile;

    #[test]
    fn a_held_order_that_takes_a_new_place_at_its_turn_has_one_row_for_that() {
        let (account, market, price, lots) = (AccountId(1), MarketId(0), Ticks(100), Lots(2));
        let answer = |ordinal| Answer {
            id: RequestId { key: KeyId(0), session: SessionId(1), seq: 1 },
            ordinal,
        };
        let placed = |id| {
            let (client_id, side, tif) =
                (ClientOrderId(id), Side::Buy, TimeInForce::GoodTillCancel);
            let order = Order { client_id, market, side, price, lots, tif, reduce_only: false };
            Event::Placed { order, order_id: OrderId(id), extras: None }
        };
        let shrunk = Event::Replaced {
            client_id: ClientOrderId(2),
            market,
            order_id: OrderId(2),
            price,
            lots: Lots(1),
        };
        let turn = |ordinal, place, id| {
            let turn = Turn {
                answer: answer(ordinal),
                place,
                order_id: OrderId(id),
                rejected: None,
                remainder: None,
            };
            (None, vec![Event::Turn(turn.into())])
        };
        let all = [
            (Some(answer(0)), vec![placed(1), placed(2), Event::Held { orders: 2 }]),
            (Some(answer(1)), vec![shrunk, Event::Held { orders: 1 }]),
            turn(0, 0, 1),
            turn(0, 1, 9),
            turn(1, 0, 9),
        ];
        let update = |(seq, (answer, events)): (_, (_, Vec<_>))| Update {
            head: UpdateHead { account, seq: UpdateSeq(seq), answer },
            events: events.into(),
        };
        let (updates, block) = (Vec::from_iter((1..).zip(all).map(update)), BlockId::FIRST);
        let close = Some(BlockHead { id: block, time: Millis(1), count: 2 });
        let mut file = TrailFile::new(HistoryId::ORIGINAL).unwrap();
        file.add(
            &[Chunk { block, updates: updates.iter().collect(), close, ..Chunk::default() }],
            &|| {},
        )
        .unwrap();

        let mut rows = Vec::new();
        let read = TableFile::of_bytes(file.finish().unwrap()).unwrap().each_row(|group, row| {
            let kind = str::from_utf8(group.bytes(Col::Kind, row)?.unwrap())?;
            let [name, id] =
                [Col::ClientId, Col::OrderId].map(|it| group.number(it, row).unwrap().unwrap());
            rows.push(format!("{kind} {name} as {id}"));
            Ok(())
        });
        read.unwrap();
        assert_eq!(rows, ["placed 1 as 1", "placed 2 as 2", "replaced 2 as 2", "requeued 2 as 9"]);
    }
}
