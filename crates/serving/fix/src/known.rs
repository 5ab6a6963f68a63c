//! What a session knows of one account's orders: the live ones, and the last that have ended.

use foldhash::HashMap;
use kestrel_types::*;
use std::collections::VecDeque;

/// How many ended orders a logon reads, and a session remembers.
pub const ENDED_KEPT: u32 = 2_000;

#[derive(Clone, Debug)]
pub struct Known {
    pub story: OrderStory,
    /// The sum of price × size over its fills, if the session has seen them all.
    pub traded: Option<u128>,
    /// The `ClOrdID` of its last replace or cancel on this connection.
    pub alias: Option<Box<str>>,
    /// The block as of which it was read, unless the stream has told of it since.
    read_at: Option<BlockId>,
}

impl Known {
    /// An order whose placing has left the archive counts its fills from here.
    pub fn new(mut story: OrderStory, read_at: Option<BlockId>) -> Self {
        let size = story.stated.map_or(story.lots, |it| it.1.max(story.lots));
        story.stated = Some((story.stated.unwrap_or_default().0, size));
        Self { story, traded: (size == story.lots).then_some(0), alias: None, read_at }
    }

    /// With what has filled.
    pub fn size(&self) -> Lots {
        self.story.stated.map_or(self.story.lots, |it| it.1)
    }

    pub fn filled(&self) -> Lots {
        Lots(self.size().0.saturating_sub(self.story.lots.0))
    }

    pub fn name(&self) -> String {
        let first = || crate::names::spelled(self.story.id, self.story.tag());
        self.alias.as_deref().map_or_else(first, String::from)
    }
}

#[derive(Default)]
pub struct KnownOrders {
    /// Boxed, since over half of a table can be empty.
    orders: HashMap<ClientOrderId, Box<Known>>,
    ended: VecDeque<ClientOrderId>,
    /// The order that each [alias](Known::alias) is of, by the id that it would give an order.
    aliases: HashMap<ClientOrderId, ClientOrderId>,
    /// The last of those that are no order's alias any more.
    former_aliases: VecDeque<ClientOrderId>,
}

impl KnownOrders {
    pub fn get(&self, id: ClientOrderId) -> Option<&Known> {
        self.orders.get(&id).map(Box::as_ref)
    }

    /// The order of which a name is an alias.
    pub fn behind(&self, name: ClientOrderId) -> Option<ClientOrderId> {
        self.aliases.get(&name).copied()
    }

    pub fn count(&self) -> usize {
        self.orders.len()
    }

    pub fn live(&self) -> impl Iterator<Item = &OrderStory> {
        self.orders.values().map(|it| &it.story).filter(|it| it.fate.is_live())
    }

    /// Whether it has an order as it was just before the stream's next event, which is of this block.
    pub fn can_tell(&self, id: ClientOrderId, block: BlockId) -> bool {
        self.get(id).is_some_and(|it| it.read_at.is_none_or(|read_at| read_at < block))
    }

    pub fn put(&mut self, order: Known) {
        self.forget_oldest();
        let (id, has_ended) = (order.story.id, !order.story.fate.is_live());
        let old = self.orders.insert(id, order.into());
        self.forget_alias(old.and_then(|it| it.alias));
        self.ended.extend(has_ended.then_some(id));
    }

    /// Takes an event of an order that it [can tell](Self::can_tell) or that the event places. `filled` is what
    /// the venue says that it has traded in all.
    pub fn take(&mut self, head: BlockHead, event: &Event, filled: Option<Lots>) -> Option<&Known> {
        self.forget_oldest();
        let id = OrderStep::of(event)?.id;
        if let Event::Placed { .. } = event {
            self.put(Known::new(OrderStory::after(None, head, event)?, None));
            return self.get(id);
        }
        let order = self.orders.get_mut(&id)?;
        (order.story, order.read_at) = (OrderStory::after(Some(order.story), head, event)?, None);
        if let (Event::Filled(fill), None, None) = (event, order.story.terms, &order.alias) {
            // Only its fills still tell its tag.
            order.alias = Some(crate::names::spelled(id, fill.tag).into());
        }
        if let (Event::Filled(fill), Some(traded)) = (event, &mut order.traded) {
            *traded += u128::from(fill.price.0) * u128::from(fill.lots.0);
        }
        if let Some(filled) = filled.filter(|it| *it != order.filled()) {
            (order.story.stated, order.traded) =
                (Some((head.time, order.story.lots + filled)), None);
        }
        self.ended.extend((!order.story.fate.is_live()).then_some(id));
        Some(order)
    }

    pub fn rename(&mut self, id: ClientOrderId, alias: &str) {
        let Some(order) = self.orders.get_mut(&id) else { return };
        let old = order.alias.replace(alias.into());
        self.forget_alias(old);
        self.aliases.extend(crate::names::id_of(alias).zip(Some(id)));
    }

    fn forget_oldest(&mut self) {
        while self.ended.len() > ENDED_KEPT as usize
            && let Some(id) = self.ended.pop_front()
        {
            if self.get(id).is_some_and(|it| !it.story.fate.is_live()) {
                let old = self.orders.remove(&id);
                self.forget_alias(old.and_then(|it| it.alias));
            }
        }
    }

    fn forget_alias(&mut self, alias: Option<Box<str>>) {
        self.former_aliases.extend(alias.and_then(|it| crate::names::id_of(&it)));
        if self.former_aliases.len() > ENDED_KEPT as usize {
            self.former_aliases.pop_front().and_then(|it| self.aliases.remove(&it));
        }
    }
}
