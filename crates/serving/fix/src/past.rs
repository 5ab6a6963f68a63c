//! How an order stood before the events that a resumed stream is about to tell.
//!
//! The archive says that, unless it has dropped the order's placing. The order's present in the state and those events
//! themselves then say most of it.

use crate::{known::Known, names};
use foldhash::HashMap;
use kestrel_types::*;

/// The events of each order, up to its end.
pub fn events_by_order<'a>(
    events: impl Iterator<Item = &'a Event>,
) -> HashMap<ClientOrderId, Vec<&'a Event>> {
    let mut all = HashMap::<_, Vec<&Event>>::default();
    for event in events {
        let id = match event {
            Event::FilledSoFar(sum) => Some(sum.client_id),
            Event::Declined { .. } => None,
            _ => OrderStep::of(event).map(|it| it.id),
        };
        if let Some(own) = id.map(|id| all.entry(id).or_default())
            && !own.last().is_some_and(|it| ends_order(it))
        {
            own.push(event);
        }
    }
    all
}

fn ends_order(event: &Event) -> bool {
    OrderStep::of(event).is_some_and(|it| !it.fate.is_live())
}

/// `told` is the archive's story, and `present` what the logon has read. None if no event is ahead.
pub fn before(
    ahead: &[&Event],
    as_of: BlockId,
    told: Option<OrderStory>,
    present: Option<&Known>,
) -> Option<Known> {
    let told = told.filter(|it| it.fate.is_live());
    if let Some(whole) = told.filter(|it| it.terms.is_some()) {
        return Some(Known::new(whole, Some(as_of)));
    }
    let OrderStep { id, market, .. } = ahead.iter().find_map(|it| OrderStep::of(it))?;
    // If this one ends, a live order with its id is a later one.
    let present = present.filter(|_| !ahead.iter().any(|it| ends_order(it)));
    let Sizes { open, filled } = sizes_before(ahead);
    let lots = told.map(|it| it.lots).or(open).or(present.map(|it| it.story.lots));
    let lots = lots.unwrap_or_default();
    let size = filled.map(|it| lots + it).or(present.map(Known::size));
    let stated = size.map(|it| (Millis::ZERO, it)).or(told.and_then(|it| it.stated));
    let (fate, terms) = (OrderFate::Open, present.and_then(|it| it.story.terms));
    let story = OrderStory { id, market, fate, lots, terms, stated, changed: None };
    let mut order = Known::new(story, Some(as_of));
    // Only its fills still tell its tag.
    let tag =
        ahead.iter().find_map(|it| if let Event::Filled(fill) = it { fill.tag } else { None });
    order.alias = tag.filter(|_| terms.is_none()).map(|it| names::spelled(id, Some(it)).into());
    Some(order)
}

/// As far as later events tell them.
#[derive(Default)]
struct Sizes {
    open: Option<Lots>,
    filled: Option<Lots>,
}

fn sizes_before(ahead: &[&Event]) -> Sizes {
    let (mut sizes, mut traded, mut is_replaced) = (Sizes::default(), Lots::ZERO, false);
    for event in ahead {
        match event {
            Event::FilledSoFar(sum) => {
                sizes.filled = Some(Lots(sum.lots.0.saturating_sub(traded.0)));
                is_replaced = sum.removed.is_none();
            }
            _ if is_replaced => break,
            // The sum follows a replace, unless it is 0.
            Event::Replaced { .. } => (sizes.filled, is_replaced) = (Some(Lots::ZERO), true),
            _ => {
                traded += if let Event::Filled(fill) = event { fill.lots } else { Lots::ZERO };
                let left = OrderStep::of(event).and_then(|it| it.lots);
                sizes.open = sizes.open.or(left.map(|it| it + traded));
            }
        }
    }
    sizes
}

/// An account's last fills before the logon, by order. The state does not keep what an order's fills came to.
#[derive(Default)]
pub struct EarlierFills(HashMap<ClientOrderId, Vec<(BlockId, Ticks, Lots)>>);

impl FromIterator<Happening> for EarlierFills {
    fn from_iter<I: IntoIterator<Item = Happening>>(items: I) -> Self {
        let mut all = HashMap::<_, Vec<_>>::default();
        for Happening { head, event, .. } in items {
            if let Event::Filled(fill) = event
                && let Some(order) = fill.client_id
            {
                all.entry(order).or_default().push((head.id, fill.price, fill.lots));
            }
        }
        Self(all)
    }
}

impl EarlierFills {
    /// The [sum](Known::traded) of an order as it stood after a block, if all its fills are here.
    pub fn sum_of(&self, order: &Known, as_of: BlockId) -> Option<u128> {
        // The oldest may be of an earlier order with its id.
        let (mut left, mut sum) = (order.filled().0, 0);
        for (_, price, lots) in self.0.get(&order.story.id)?.iter().rev().filter(|it| it.0 <= as_of)
        {
            left = left.checked_sub(lots.0)?;
            sum += u128::from(price.0) * u128::from(lots.0);
            if left == 0 {
                return Some(sum);
            }
        }
        None
    }
}
