//! What a gateway rebuilds from events must be the engine's marks and books, queues included, after every block.

use kestrel_gateway_core::Rebuilt;
use kestrel_machine::Machine;
use kestrel_model::Block;
use kestrel_types::*;
use std::collections::BTreeMap;

const MARKETS: u16 = 4;
/// So a census takes several blocks, as it does on a large venue.
const ACCOUNTS_A_PAGE: u32 = 3;
/// Now and then a market's watch begins anew.
const RESTART_EVERY: u64 = 7;

/// A gateway's part, and that of a client who watches everything.
#[derive(Default)]
pub struct Watcher {
    whole: Rebuilt,
    starting: Rebuilt,
    books: BTreeMap<MarketId, OrderBook>,
    marks: BTreeMap<MarketId, Ticks>,
}

fn census(machine: &mut Machine, query: CensusQuery) -> CensusPage {
    match machine.query(&Query::Census(query.into())) {
        Ok((_, Reply::Census(page))) => *page,
        other => panic!("{other:?}"),
    }
}

fn watches() -> impl Iterator<Item = Watch> {
    (0..MARKETS).map(|it| Watch::Orders(MarketId(it))).chain([Watch::Marks])
}

/// Whether two triggers of one price have fired, of which one rests and the other waits again. No event tells which.
fn is_ambiguous(watch: Watch, block: &Block, machine: &mut Machine) -> bool {
    let events = block.updates.iter().flat_map(|it| it.events.iter().map(|e| (it.head.account, e)));
    let fired = events.filter_map(|(account, event)| match *event {
        Event::Triggered { market, client_id, .. } if Watch::Orders(market) == watch => {
            Some((account, client_id))
        }
        _ => None,
    });
    let query = CensusQuery { markets: Default::default(), from: None, named: fired.collect() };
    let left = census(machine, query).orders.into_iter().map(|it| it.1);
    let (waiting, resting): (Vec<_>, Vec<_>) = left.partition(|it| it.extras.trigger.is_some());
    let level = |it: &OrderInfo| (it.order.side, it.order.price);
    waiting.iter().any(|one| resting.iter().any(|other| level(one) == level(other)))
}

impl Watcher {
    /// Gives the names of what has happened, or else the first difference.
    pub fn follow(
        &mut self,
        block: &Block,
        machine: &mut Machine,
    ) -> Result<Vec<&'static str>, String> {
        let mut names = Vec::new();
        for rebuilt in [&mut self.whole, &mut self.starting] {
            block.updates.iter().for_each(|it| rebuilt.take_update(it));
            block.books.iter().for_each(|it| rebuilt.take_levels(it.clone()));
        }
        self.starting.close();
        let changes = self.whole.close();
        changes.items.into_iter().for_each(|it| self.take(it));
        for watch in changes.lost {
            if !is_ambiguous(watch, block, machine) {
                return Err(format!("{:?}: {watch:?} does not add up", block.head.id));
            }
            names.push("Watch:Ambiguous");
        }
        if block.head.id.number.0.is_multiple_of(RESTART_EVERY) {
            let turn = block.head.id.number.0 / RESTART_EVERY % u64::from(MARKETS + 1);
            self.whole.remove(watches().nth(turn as usize).expect("there are so many"));
        }
        self.take_page(machine, &mut names);
        self.compare(machine).map_err(|it| format!("{:?}: {it}", block.head.id))?;
        Ok(names)
    }

    fn take(&mut self, item: Watched) {
        match item {
            Watched::Orders(it) => self.books.entry(it.market).or_default().apply(&it),
            Watched::Marks(it) => self.marks.extend(it.marks.iter().map(|it| (it.market, it.mark))),
            Watched::Ended { .. } => unreachable!("only a shard ends a watch"),
        }
    }

    fn take_page(&mut self, machine: &mut Machine, names: &mut Vec<&'static str>) {
        if self.starting.is_empty() {
            self.starting = Rebuilt::new(watches().filter(|it| !self.whole.has(*it)));
        }
        let Some(query) = self.starting.lacks().filter(|_| !self.starting.is_empty()) else {
            return;
        };
        names.extend((!query.named.is_empty()).then_some("Watch:Doubt"));
        let (named, end) = (query.named.clone(), query.from.map(|it| it.0 + ACCOUNTS_A_PAGE));
        let mut page = census(machine, query);
        let before = page.orders.len();
        page.orders.retain(|(who, it)| {
            Some(who.slot() as u32) < end || named.contains(&(*who, it.order.client_id))
        });
        if page.orders.len() < before {
            page.next = end.map(|it| (it, OrderId(0)));
        }
        names.extend(page.next.map(|_| "Watch:Paged"));
        let whole = self.starting.take_page(page);
        watches().filter_map(|it| whole.snapshot(it)).for_each(|it| self.take(it));
        self.whole.absorb(whole);
    }

    fn compare(&self, machine: &mut Machine) -> Result<(), String> {
        let mut page = |from| {
            let markets = (0..MARKETS).map(MarketId).collect();
            census(machine, CensusQuery { markets, from: Some(from), named: Vec::new() })
        };
        let mut all = page(Default::default());
        while let Some(from) = all.next {
            let more = page(from);
            all.orders.extend(more.orders);
            all.next = more.next;
        }
        if self.whole.has(Watch::Marks) && !self.marks.values().eq(&all.marks) {
            return Err(format!(
                "the marks differ\nengine: {:?}\nwatch: {:?}",
                all.marks, self.marks
            ));
        }
        for (&market, book) in self.books.iter().filter(|it| self.whole.has(Watch::Orders(*it.0))) {
            let rests = |it: &&OrderInfo| it.order.market == market && it.extras.trigger.is_none();
            let shown = |it: &OrderInfo| {
                let Order { side, price, lots, .. } = it.order;
                BookOrder { id: it.order_id, side, price, lots }
            };
            let orders = all.orders.iter().map(|it| &it.1).filter(rests).map(shown).collect();
            let mut due = OrderBook::default();
            due.apply(&OrderChanges { market, is_snapshot: true, orders });
            if due != *book {
                return Err(format!("book {market} differs\nengine: {due:?}\nwatch: {book:?}"));
            }
        }
        Ok(())
    }
}
