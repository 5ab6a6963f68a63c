//! Gives the venue's ids to the orders of an address that ask for them. See `docs/traders/native-api.md`.

use crate::order_times::OrderTimeRow;
use kestrel_types::table::Row;
use kestrel_types::*;
use serde::{Deserialize, Serialize};

/// It exists from the activation of rules 7 on.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct NamesRow(pub OrderNames);

impl Row for NamesRow {
    const TABLE: u8 = OrderTimeRow::TABLE;
    type Key = ();
}

/// The ids that an address's request gets, from one of its operations on.
#[derive(Clone, Copy)]
pub(crate) enum Ids {
    /// After this order id.
    ByOrder(OrderNames, OrderId),
    /// Under rules 4 to 6, by the account's next update as the request began, and the operation's place.
    ByUpdate(UpdateSeq, usize),
}

impl Ids {
    /// Those of a request that begins after this order id, when this is its account's next update.
    #[inline(always)]
    pub fn new(names: Option<OrderNames>, last_order: OrderId, update: UpdateSeq) -> Self {
        names.map_or(Self::ByUpdate(update, 0), |names| Self::ByOrder(names, last_order))
    }

    /// The id of a place that follows so many others.
    #[inline(always)]
    fn nth(self, places: usize) -> ClientOrderId {
        match self {
            Self::ByOrder(names, last) => names.of(OrderId(last.0 + 1 + places as u64)),
            Self::ByUpdate(update, at) => ClientOrderId::numbered(update, at + places),
        }
    }

    #[inline(always)]
    pub fn after(self, op: &Op) -> Self {
        match self {
            Self::ByOrder(names, last) => Self::ByOrder(names, OrderId(last.0 + op.order_ids())),
            Self::ByUpdate(update, at) => Self::ByUpdate(update, at + 1),
        }
    }

    /// Those that the places among these operations get.
    #[inline(always)]
    pub fn of_places(mut self, ops: &[Op]) -> impl Iterator<Item = ClientOrderId> {
        ops.iter().filter_map(move |op| {
            let own = matches!(op, Op::Place { .. }).then(|| self.nth(0));
            self = self.after(op);
            own
        })
    }
}

/// If these operations begin with a modify that always places, gives the order that it cancels, and the one that
/// follows it.
#[inline(always)]
pub(crate) fn succession(ops: &[Op], ids: Option<Ids>) -> Option<(&OrderRef, Order)> {
    match (ids?, ops) {
        (ids, [cancel @ Op::Cancel(name), Op::Place { order, .. }, ..])
            if order.client_id == ClientOrderId::TO_BE_NUMBERED =>
        {
            Some((name, Order { client_id: ids.after(cancel).nth(0), ..*order }))
        }
        _ => None,
    }
}

/// Holds one numbered operation at a time, and reuses its memory.
#[derive(Default)]
pub(crate) struct Numbering(Option<Op>);

impl Numbering {
    /// An operation as it runs. It has `ids` if its request may ask for them.
    #[inline(always)]
    pub fn op<'a>(&'a mut self, op: &'a Op, ids: Option<Ids>) -> &'a Op {
        match (ids, op) {
            (Some(ids), Op::Place { order, extras })
                if order.client_id == ClientOrderId::TO_BE_NUMBERED =>
            {
                self.place(Order { client_id: ids.nth(0), ..*order }, extras.as_deref())
            }
            (Some(ids), Op::Bracket(_) | Op::Supersede(_)) => self.other(op, ids),
            (Some(ids @ Ids::ByOrder(..)), Op::Quote(_)) => self.other(op, ids),
            _ => op,
        }
    }

    #[inline(never)]
    fn other(&mut self, op: &Op, ids: Ids) -> &Op {
        let number = |id: &mut ClientOrderId, chosen| {
            if *id == ClientOrderId::TO_BE_NUMBERED {
                *id = chosen;
            }
        };
        let (later, op) = (ids.after(op), self.0.insert(op.clone()));
        match op {
            Op::Bracket(orders) => {
                orders.ids_mut().zip(0..).for_each(|(id, at)| number(id, later.nth(at)))
            }
            Op::Supersede(new) => number(&mut new.order.client_id, ids.nth(0)),
            Op::Quote(ladder) => number(&mut ladder.first_id, ids.nth(0)),
            _ => {}
        }
        op
    }

    fn place(&mut self, order: Order, extras: Option<&OrderExtras>) -> &Op {
        let spare = match self.0.take() {
            Some(Op::Place { extras, .. }) => extras,
            _ => None,
        };
        let extras = extras.map(|extras| {
            let mut room = spare.unwrap_or_default();
            *room = *extras;
            room
        });
        self.0.insert(Op::Place { order, extras })
    }
}
