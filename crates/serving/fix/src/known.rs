//! What a session knows of one account's orders: the live ones, the last that have ended, and their names.

use crate::{names, past::EarlierFills};
use foldhash::{HashMap, HashSet};
use kestrel_types::*;
use std::collections::VecDeque;

/// How many ended orders a session remembers, and how many names of each kind.
const KEPT: usize = NAMES_KEPT as usize;

#[derive(Clone, Debug)]
pub struct Known {
    pub story: OrderStory,
    /// The sum of price × size over its fills, if the session has seen them all.
    pub traded: Option<u128>,
    /// The `ClOrdID` of its last replace or cancel.
    pub alias: Option<Box<str>>,
    /// Whether a replace of it that was sent again has run on this connection.
    pub is_redone: bool,
    /// Whether its last replace has been sent again on this connection.
    pub is_last_resent: bool,
    /// The block as of which it was read, unless the stream has told of it since.
    read_at: Option<BlockId>,
}

impl Known {
    /// An order whose size is not told counts its fills from here.
    pub fn new(mut story: OrderStory, read_at: Option<BlockId>) -> Self {
        let (time, stated) = story.stated.unwrap_or_default();
        let size = if stated == Lots::WHOLE_POSITION { story.lots } else { stated.max(story.lots) };
        story.stated = Some((time, size));
        let traded = (size == story.lots).then_some(0);
        Self { story, traded, alias: None, is_redone: false, is_last_resent: false, read_at }
    }

    /// Takes from the archive's story of a live order what the state does not keep.
    pub fn add_past(&mut self, told: OrderStory) {
        if told.terms.map(OrderTerms::without_fired_trigger) == self.story.terms {
            (self.story.terms, self.story.changed) = (told.terms, told.changed);
        }
    }

    pub fn read_at(&self) -> Option<BlockId> {
        self.read_at
    }

    /// With what has filled.
    pub fn size(&self) -> Lots {
        self.story.stated.map_or(self.story.lots, |it| it.1)
    }

    pub fn filled(&self) -> Lots {
        Lots(self.size().0.saturating_sub(self.story.lots.0))
    }

    pub fn name(&self) -> String {
        let first = || names::spelled(self.story.id, self.story.tag());
        self.alias.as_deref().map_or_else(first, String::from)
    }
}

/// What a later name stands for.
#[derive(Clone, Copy)]
pub struct Alias {
    pub order: ClientOrderId,
    /// The update that gave it.
    pub update: UpdateSeq,
}

/// Each once, although a resumed stream tells again those that the logon has read.
#[derive(Default)]
struct LastNames {
    all: HashSet<ClientOrderId>,
    in_turn: VecDeque<ClientOrderId>,
}

impl LastNames {
    /// Gives the one that makes room for it. A logon may bring [`KEPT`] from the state, and as many from the archive.
    fn add(&mut self, name: ClientOrderId) -> Option<ClientOrderId> {
        self.in_turn.extend(self.all.insert(name).then_some(name));
        let oldest = self.in_turn.pop_front_if(|_| self.all.len() > 2 * KEPT)?;
        self.all.take(&oldest)
    }
}

#[derive(Default)]
pub struct KnownOrders {
    /// Boxed, since over half of a table can be empty.
    orders: HashMap<ClientOrderId, Box<Known>>,
    ended: VecDeque<ClientOrderId>,
    /// The first names of the last orders, however long ago they ended.
    taken: LastNames,
    /// By the id that each would give an order.
    aliases: HashMap<ClientOrderId, Alias>,
    /// The last of those that are no order's [alias](Known::alias) any more.
    former_aliases: LastNames,
    /// The aliases at the stream's start, of the orders that had ended by the logon.
    inherited: HashMap<ClientOrderId, Box<str>>,
    earlier_fills: EarlierFills,
    pub ahead: TimesAhead,
}

impl KnownOrders {
    /// For a stream that starts after this update.
    pub fn inherit(
        live: Vec<Known>,
        names: Names,
        earlier_fills: EarlierFills,
        after: UpdateSeq,
    ) -> Self {
        let mut this = Self { ahead: names.ahead, earlier_fills, ..Self::default() };
        names.first.into_iter().for_each(|id| this.note_taken(id));
        let mut laters = Vec::new();
        for LaterName { order, name, update } in names.later {
            this.aliases.insert(name.id, Alias { order, update });
            laters.push(name.id);
            if update <= after {
                this.inherited.insert(order, names::spelled(name.id, Some(name.tag)).into());
            }
        }
        live.into_iter().for_each(|it| this.put(it));
        laters.into_iter().for_each(|name| this.age_alias(name));
        this
    }

    pub fn get(&self, id: ClientOrderId) -> Option<&Known> {
        self.orders.get(&id).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, id: ClientOrderId) -> Option<&mut Known> {
        self.orders.get_mut(&id).map(Box::as_mut)
    }

    /// What a name stands for, if it is a later one.
    pub fn behind(&self, name: ClientOrderId) -> Option<Alias> {
        self.aliases.get(&name).copied()
    }

    /// Whether one of the last orders had this first name. That may have been rejected.
    pub fn was_taken(&self, name: ClientOrderId) -> bool {
        self.taken.all.contains(&name)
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

    /// The order keeps any later name that it is known to have.
    pub fn put(&mut self, mut order: Known) {
        self.forget_oldest();
        let (id, has_ended) = (order.story.id, !order.story.fate.is_live());
        order.alias = self.take_alias(id).or(order.alias);
        order.traded = order.traded.or_else(|| self.earlier_fills.sum_of(&order, order.read_at?));
        self.orders.insert(id, order.into());
        self.ended.extend(has_ended.then_some(id));
    }

    fn take_alias(&mut self, id: ClientOrderId) -> Option<Box<str>> {
        let own = self.orders.get_mut(&id).and_then(|it| it.alias.take());
        own.or_else(|| self.inherited.remove(&id))
    }

    /// Takes an event of an order that it [can tell](Self::can_tell) or that the event places. `filled` is what
    /// the venue says that it has traded in all.
    pub fn take(&mut self, head: BlockHead, event: &Event, filled: Option<Lots>) -> Option<&Known> {
        self.forget_oldest();
        let id = OrderStep::of(event)?.id;
        if let Event::Placed { .. } = event {
            let namesakes = self.take_alias(id);
            self.forget_alias(namesakes);
            self.note_taken(id);
            self.put(Known::new(OrderStory::after(None, head, event)?, None));
            return self.get(id);
        }
        let order = self.orders.get_mut(&id)?;
        // One for the whole position gets its size when it fires.
        let filled = match event {
            _ if order.story.lots != Lots::WHOLE_POSITION => filled,
            Event::Filled(fill) => Some(fill.lots),
            _ => Some(Lots::ZERO),
        };
        (order.story, order.read_at) = (OrderStory::after(Some(order.story), head, event)?, None);
        if let (Event::Filled(fill), None, None) = (event, order.story.terms, &order.alias) {
            // Only its fills still tell its tag.
            order.alias = Some(names::spelled(id, fill.tag).into());
        }
        if let (Event::Filled(fill), Some(traded)) = (event, &mut order.traded) {
            *traded += u128::from(fill.price.0) * u128::from(fill.lots.0);
        }
        if let Some(filled) = filled.filter(|it| *it != order.filled()) {
            order
                .traded
                .take_if(|_| order.story.stated.is_none_or(|it| it.1 != Lots::WHOLE_POSITION));
            order.story.stated = Some((head.time, order.story.lots + filled));
        }
        self.ended.extend((!order.story.fate.is_live()).then_some(id));
        Some(order)
    }

    /// Gives the name that the order had.
    pub fn rename(&mut self, alias: Alias, text: String) -> Option<String> {
        let order = self.orders.get_mut(&alias.order)?;
        let former = order.name();
        self.aliases.extend(names::id_of(&text).zip(Some(alias)));
        let old = order.alias.replace(text.into());
        self.forget_alias(old);
        Some(former)
    }

    pub fn note_taken(&mut self, name: ClientOrderId) {
        if names::is_given(name) {
            self.taken.add(name);
        }
    }

    fn forget_oldest(&mut self) {
        while self.ended.len() > KEPT
            && let Some(id) = self.ended.pop_front()
        {
            if self.get(id).is_some_and(|it| !it.story.fate.is_live()) {
                let old = self.orders.remove(&id);
                self.forget_alias(old.and_then(|it| it.alias));
            }
        }
    }

    fn forget_alias(&mut self, alias: Option<Box<str>>) {
        alias.and_then(|it| names::id_of(&it)).inspect(|name| self.age_alias(*name));
    }

    fn age_alias(&mut self, name: ClientOrderId) {
        if let Some(oldest) = self.former_aliases.add(name) {
            let present = self.behind(oldest).and_then(|it| self.get(it.order)?.alias.as_deref());
            if present.and_then(names::id_of) != Some(oldest) {
                self.aliases.remove(&oldest);
            }
        }
    }
}
