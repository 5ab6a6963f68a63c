//! Marks and whole books, rebuilt from every account's updates. So the replicas do nothing for a watch but tell
//! where it begins.
//!
//! That beginning comes in pages, each of its own block, since a busy book is too large for one answer. An event sets
//! all that it changes, so an order is right from its page or its placing on. One that is not known yet is passed over,
//! and a later page has it: pages go by account and then by id, and no order's id falls.

mod book;

use book::Book;
use kestrel_types::*;
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// Some watches, as of one place in the feed.
#[derive(Debug, Default)]
pub struct Rebuilt {
    /// By market, if they are watched.
    marks: Option<Vec<Ticks>>,
    /// Those that the open block has told of.
    new_marks: BTreeMap<MarketId, MarkPrice>,
    /// By market.
    books: Vec<Option<Box<Book>>>,
    /// The open block's orders that may have a turn, by their account, their request and their result's place.
    held: HashMap<(AccountId, u32, u32), (MarketId, ClientOrderId)>,
    /// Where the next page begins.
    unread: Option<(u32, OrderId)>,
}

/// What a block has changed.
#[derive(Debug, Default)]
pub struct Changes {
    /// An item for each watch that is whole and has changed.
    pub items: Vec<Watched>,
    /// The watches that have been dropped, since their events did not add up to the venue's levels.
    pub lost: Vec<Watch>,
}

impl Rebuilt {
    /// One that has yet to get its first page.
    pub fn new(watches: impl IntoIterator<Item = Watch>) -> Self {
        let mut all = Self { unread: Some(Default::default()), ..Self::default() };
        for watch in watches {
            match watch {
                Watch::Marks => all.marks = Some(Vec::new()),
                Watch::Orders(market) => *all.place_of(market) = Some(Box::default()),
            }
        }
        all
    }

    fn place_of(&mut self, market: MarketId) -> &mut Option<Box<Book>> {
        let at = usize::from(market.0);
        self.books.resize_with(self.books.len().max(at + 1), || None);
        &mut self.books[at]
    }

    fn book(&mut self, market: MarketId) -> Option<&mut Book> {
        self.books.get_mut(usize::from(market.0))?.as_deref_mut()
    }

    fn books(&self) -> impl Iterator<Item = (MarketId, &Book)> {
        (0..).map(MarketId).zip(&self.books).filter_map(|(id, it)| Some((id, it.as_deref()?)))
    }

    /// Whether it has a watch.
    pub fn has(&self, watch: Watch) -> bool {
        match watch {
            Watch::Marks => self.marks.is_some(),
            Watch::Orders(it) => self.books.get(usize::from(it.0)).is_some_and(Option::is_some),
        }
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.marks.is_none() && self.books.is_empty()
    }

    /// The share of the feed that it must be told.
    pub fn needs(&self) -> Share {
        if self.books.is_empty() {
            Share::of(Stream::Account(AccountId::VENUE))
        } else {
            Share::ALL
        }
    }

    /// Drops a watch.
    pub fn remove(&mut self, watch: Watch) {
        match watch {
            Watch::Marks => self.marks = None,
            Watch::Orders(market) => {
                _ = self.books.get_mut(usize::from(market.0)).map(Option::take)
            }
        }
        while self.books.pop_if(|it| it.is_none()).is_some() {}
    }

    /// Takes over the watches of another that is whole, and at the end of the same block.
    pub fn absorb(&mut self, other: Self) {
        self.marks = self.marks.take().or(other.marks);
        for (market, book) in (0..).map(MarketId).zip(other.books).filter(|it| it.1.is_some()) {
            *self.place_of(market) = book;
        }
    }

    /// What it must ask next, unless it lacks nothing.
    pub fn lacks(&self) -> Option<CensusQuery> {
        let named = Vec::from_iter(self.books().flat_map(|(_, book)| book.doubts()));
        let markets = BTreeSet::from_iter(self.books().map(|it| it.0));
        let from = self.unread;
        (from.is_some() || !named.is_empty()).then_some(CensusQuery { markets, from, named })
    }

    /// Takes the answer, at the end of the block that it is of. Gives the watches that are now whole.
    pub fn take_page(&mut self, CensusPage { marks, orders, next }: CensusPage) -> Self {
        for (account, info) in orders {
            if let Some(book) = self.book(info.order.market) {
                book.learn(account, &info);
            }
        }
        self.unread = next;
        let mut whole = Self { marks: self.marks.take().map(|_| marks), ..Self::default() };
        let is_whole = |book: &Book| next.is_none() && book.doubts().next().is_none();
        for market in Vec::from_iter(self.books().filter(|it| is_whole(it.1)).map(|it| it.0)) {
            let mut book = self.place_of(market).take();
            book.iter_mut().for_each(|it| it.make_whole());
            *whole.place_of(market) = book;
            self.remove(Watch::Orders(market));
        }
        whole
    }

    /// Whether it has any use for an account's updates.
    pub fn reads(&self, account: AccountId) -> bool {
        account == AccountId::VENUE || !self.books.is_empty()
    }

    /// Takes the open block's next update.
    pub fn take_update(&mut self, update: &Update) {
        let account = update.head.account;
        let holder = update.head.answer.filter(|_| update.held_orders() > 0);
        for (place, event) in (0..).zip(&update.events) {
            if let Event::Marked(marks) = event {
                self.take_marks(marks);
            } else if let Some((market, id)) = self.order_of(account, event)
                && let Some(book) = self.book(market)
            {
                book.take((account, id), event);
                if let (Some(answer), Event::Placed { .. } | Event::Replaced { .. }) =
                    (holder, event)
                {
                    self.held.insert((account, answer.ordinal, place), (market, id));
                }
            }
        }
    }

    fn order_of(&mut self, account: AccountId, event: &Event) -> Option<(MarketId, ClientOrderId)> {
        match *event {
            Event::Placed { ref order, .. } => Some((order.market, order.client_id)),
            Event::Replaced { market, client_id, .. }
            | Event::Cancelled { market, client_id, .. }
            | Event::Removed { market, client_id, .. }
            | Event::Triggered { market, client_id, .. } => Some((market, client_id)),
            Event::Filled(ref fill) => Some((fill.market, fill.client_id?)),
            Event::Turn(ref turn) => self.held.remove(&(account, turn.answer.ordinal, turn.place)),
            _ => None,
        }
    }

    fn take_marks(&mut self, marks: &[Marked]) {
        // A market's last one is its mark at the close, and has the rate.
        for &Marked { market, mark, funding_rate, .. } in marks {
            self.new_marks.insert(market, MarkPrice { market, mark, funding_rate });
        }
    }

    /// Takes the levels that the open block has changed in a market.
    pub fn take_levels(&mut self, delta: BookLevels) {
        if let Some(book) = self.book(delta.market) {
            book.expect(delta);
        }
    }

    /// Ends the open block.
    pub fn close(&mut self) -> Changes {
        self.held.clear();
        let mut changes = Changes { items: Vec::from_iter(self.close_marks()), lost: Vec::new() };
        for (market, book) in (0..).map(MarketId).zip(&mut self.books) {
            match book.as_mut().map_or(Some(Vec::new()), |it| it.close()) {
                None => changes.lost.push(Watch::Orders(market)),
                Some(none) if none.is_empty() => {}
                Some(orders) => changes.items.push(Watched::Orders(OrderChanges {
                    market,
                    is_snapshot: false,
                    orders,
                })),
            }
        }
        changes.lost.iter().for_each(|it| self.remove(*it));
        changes
    }

    fn close_marks(&mut self) -> Option<Watched> {
        let mut marks = Vec::from_iter(std::mem::take(&mut self.new_marks).into_values());
        let known = self.marks.as_mut()?;
        marks.retain(|it| {
            let at = usize::from(it.market.0);
            known.resize(known.len().max(at + 1), Ticks(0));
            std::mem::replace(&mut known[at], it.mark) != it.mark || it.funding_rate.is_some()
        });
        (!marks.is_empty()).then_some(Watched::Marks(MarkChanges { is_snapshot: false, marks }))
    }

    /// All of a watch that is whole, at the end of a block.
    pub fn snapshot(&self, watch: Watch) -> Option<Watched> {
        Some(match watch {
            Watch::Marks => {
                let all = (0..).map(MarketId).zip(self.marks.as_ref()?);
                let marks =
                    all.map(|(market, &mark)| MarkPrice { market, mark, funding_rate: None });
                Watched::Marks(MarkChanges { is_snapshot: true, marks: marks.collect() })
            }
            Watch::Orders(market) => {
                let orders = self.books.get(usize::from(market.0))?.as_ref()?.orders();
                Watched::Orders(OrderChanges { market, is_snapshot: true, orders })
            }
        })
    }
}
