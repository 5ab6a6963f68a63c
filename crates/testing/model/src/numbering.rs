//! The ids that the venue chooses, as `journal/bugs/one-oid-named-orders-of-two-accounts.md` gives them.

use crate::{Model, ids_used_up};
use kestrel_types::*;

const RUNS: u64 = (1 << 42) - 11;

/// What the ids count from.
#[derive(Clone)]
pub(crate) struct Numbering {
    first_run: u64,
    /// The order ids that the venue has used up in this history, for requests that the model has not been shown.
    pub unseen: u64,
}

impl Numbering {
    pub fn after(restores: &[HistoryId]) -> Self {
        let floors = Vec::from_iter(restores.iter().map(|it| it.floor() % RUNS).chain([0]));
        let gap = |floor: &u64| {
            let next = floors.iter().filter(|it| *it > floor).min().unwrap_or(&RUNS);
            (next - floor, *floor)
        };
        let (width, floor) = floors.iter().map(gap).max().expect("there is the original");
        Self { first_run: floor + width / 4, unseen: 0 }
    }

    pub fn inherited(first_run: u64) -> Self {
        Self { first_run, unseen: 0 }
    }

    pub fn id_of(&self, order: OrderId) -> ClientOrderId {
        let order = order.0 + self.unseen;
        ClientOrderId((1 << 52) + 1_024 * ((self.first_run + order / 1_000) % RUNS) + order % 1_000)
    }
}

/// The id that follows another in a ladder.
pub(crate) fn next_in_ladder(id: &ClientOrderId) -> Option<ClientOrderId> {
    let ends_run = id.0 >> 52 == 1 && id.0 % 1_024 == 999;
    let next_run = (id.0 % (1 << 52) / 1_024 + 1) % RUNS;
    if ends_run { Some((1 << 52) + 1_024 * next_run) } else { id.0.checked_add(1) }
        .map(ClientOrderId)
}

/// The ids in an operation that the venue may be asked to choose.
fn ids_in(op: &mut Op) -> Vec<&mut ClientOrderId> {
    match op {
        Op::Place { order, .. } => vec![&mut order.client_id],
        Op::Supersede(new) => vec![&mut new.order.client_id],
        Op::Quote(ladder) => vec![&mut ladder.first_id],
        Op::Bracket(bracket) => bracket.ids_mut().collect(),
        _ => Vec::new(),
    }
}

impl Model {
    /// The request that runs next, with the ids that it asks for.
    pub(crate) fn numbered(&self, request: &Request) -> Request {
        let (mut request, mut used) = (request.clone(), 0);
        if self.keys.is_address(request.account, request.id.key) {
            for op in &mut request.ops {
                for (nth, id) in (1..).zip(ids_in(op)).filter(|(_, id)| id.0 == u64::MAX) {
                    *id = self.numbering.id_of(self.now.exchange.order_id_after(used + nth));
                }
                used += ids_used_up(op);
            }
        }
        request
    }

    /// A request that does not run uses up order ids, and no client sees that. So a replay shows the model the venue's
    /// whole answer to the next request. The model skips ahead to the first id in that, but never goes back.
    pub fn skip_unseen_ids(&mut self, request: &Request, answer: &Update) {
        let place = |id: ClientOrderId| id.0 / 1_024 * 1_000 + id.0 % 1_024;
        let new_id = |event: &Event| match event {
            Event::Placed { order, .. } | Event::Declined { order, .. } => Some(order.client_id),
            _ => None,
        };
        let ops = self.numbered(request).ops.into_iter().zip(&request.ops).zip(answer.per_op());
        let mut leads =
            ops.filter(|((op, sent), _)| op != *sent).filter_map(|((mut op, _), events)| {
                let given = events.iter().find_map(new_id)?;
                Some(place(given).saturating_sub(place(*ids_in(&mut op)[0])))
            });
        self.numbering.unseen += leads.next().filter(|lead| *lead < 1 << 32).unwrap_or(0);
    }
}
