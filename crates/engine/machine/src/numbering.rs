//! Gives the venue's ids to the orders of an address that ask for them. See `docs/traders/native-api.md`.

use kestrel_types::*;

/// The ids that a request's places get, if it may ask for them and this is its account's next update.
#[inline(always)]
pub(crate) fn likely_ids(
    request: &Request,
    update: UpdateSeq,
) -> impl Iterator<Item = ClientOrderId> {
    let places = request.ops.iter().enumerate().filter(|(_, op)| matches!(op, Op::Place { .. }));
    places.map(move |(at, _)| ClientOrderId::numbered(update, at))
}

/// If a cancel at this place of such a request is the first half of a modify that always places, gives the order that
/// it names, and the one that follows it.
#[inline(always)]
pub(crate) fn succession(
    ops: &[Op],
    at: usize,
    update: Option<UpdateSeq>,
) -> Option<(&OrderRef, Order)> {
    match (update?, &ops[at..]) {
        (update, [Op::Cancel(name), Op::Place { order, .. }, ..])
            if order.client_id == ClientOrderId::TO_BE_NUMBERED =>
        {
            Some((name, Order { client_id: ClientOrderId::numbered(update, at + 1), ..*order }))
        }
        _ => None,
    }
}

/// Holds one numbered operation at a time, and reuses its memory.
#[derive(Default)]
pub(crate) struct Numbering(Option<Op>);

impl Numbering {
    /// The operation at a place of a request, as it runs. If the request may ask for ids, `update` is its
    /// account's next as it began.
    #[inline(always)]
    pub fn op<'a>(&'a mut self, op: &'a Op, at: usize, update: Option<UpdateSeq>) -> &'a Op {
        match (update, op) {
            (Some(update), Op::Place { order, extras })
                if order.client_id == ClientOrderId::TO_BE_NUMBERED =>
            {
                let order = Order { client_id: ClientOrderId::numbered(update, at), ..*order };
                self.place(order, extras.as_deref())
            }
            (Some(update), Op::Bracket(_) | Op::Supersede(_)) => self.other(op, update, at),
            _ => op,
        }
    }

    #[inline(never)]
    fn other(&mut self, op: &Op, update: UpdateSeq, at: usize) -> &Op {
        let number = |(at, id): (usize, &mut ClientOrderId)| {
            if *id == ClientOrderId::TO_BE_NUMBERED {
                *id = ClientOrderId::numbered(update, at);
            }
        };
        let op = self.0.insert(op.clone());
        match op {
            Op::Bracket(orders) => (at + 1..).zip(orders.ids_mut()).for_each(number),
            Op::Supersede(new) => number((at, &mut new.order.client_id)),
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
