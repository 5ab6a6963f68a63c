//! Lays the [trails](super::trails) for many takers at once.
//!
//! Finding an order takes a chain of loads: the line of prices, the index, the level and the order before it.
//! Each group of books follows many such chains side by side, on its own thread.

use super::trails::{Stop, Trail, Trails};
use super::{BookGroup, Books};
use crate::HINT_DISTANCE;
use crate::ladder::Rung;
use crate::levels::Key;
use crate::nodes::QUEUE;
use crate::order::Slot;
use kestrel_types::*;

/// The orders of a level differ in size, so a trail goes this many further than their mean says.
pub(super) const ORDERS_SPARE: u64 = 2;

/// The most that a side's takers will meet.
#[derive(Clone, Copy)]
pub(super) struct Wanted {
    limit: Key,
    lots: u64,
    orders: u32,
}

/// The part of a level's queue that is yet to be listed.
struct Walk {
    next: Slot,
    side: usize,
    stops: std::ops::Range<usize>,
}

impl Books {
    /// Says that a taker is coming, and will meet at most so many orders.
    pub fn announce_taker(
        &mut self,
        side: (MarketId, Side),
        limit: Ticks,
        lots: Lots,
        orders: u32,
    ) {
        let limit = Key::new(side.0, side.1.opposite(), limit);
        self.has_trails = true;
        let BookGroup { levels, trails, .. } = &mut self.groups[limit.group()];
        if levels.ladders.best_within(limit).is_none() {
            return;
        }
        if trails.by_side.len() <= limit.ladder() {
            trails.by_side.resize_with(limit.ladder() + 1, Trail::default);
        }
        let wanted = trails.by_side[limit.ladder()].wanted.get_or_insert_with(|| {
            trails.wanted.push(limit.ladder());
            Wanted { limit, lots: 0, orders: 0 }
        });
        wanted.limit = wanted.limit.max(limit);
        wanted.lots = wanted.lots.saturating_add(lots.0);
        wanted.orders = wanted.orders.saturating_add(orders);
    }
}

impl BookGroup {
    /// Replaces all trails by those of the takers that have been [announced](Books::announce_taker) since.
    pub fn survey(&mut self) {
        let Trails { by_side, wanted, surveyed } = &mut self.trails;
        surveyed.drain(..).for_each(|side| by_side[side].clear());
        std::mem::swap(wanted, surveyed);
        let fronts = surveyed.iter().filter_map(|&side| {
            let wanted = by_side[side].wanted.take()?;
            by_side[side].unlisted = (Key(u64::MAX), OrderId(0));
            Some((self.levels.ladders.best_within(wanted.limit), wanted))
        });
        let fronts = fronts.collect();
        let walks = self.list_levels(fronts);
        self.list_orders(walks);
    }

    /// Looks up a few levels of each side at a time, so that their loads overlap.
    fn list_levels(&mut self, mut fronts: Vec<(Option<Rung>, Wanted)>) -> Vec<Walk> {
        let (mut walks, mut keys, mut abreast) = (Vec::new(), Vec::new(), 2);
        while !fronts.is_empty() {
            for (front, (next, wanted)) in fronts.iter_mut().enumerate() {
                for _ in 0..wanted.lots.clamp(1, abreast as u64) {
                    let Some(rung) = next.take() else { break };
                    if rung.key > wanted.limit || wanted.lots == 0 || wanted.orders == 0 {
                        self.trails.by_side[rung.key.ladder()].end_at((rung.key, OrderId(0)));
                        break;
                    }
                    self.levels.prefetch_entry(self.levels.hash(rung.key));
                    keys.push((front, rung.key));
                    *next = self.levels.ladders.after(rung);
                }
            }
            keys.iter()
                .for_each(|&(_, key)| _ = self.levels.prefetch_likely(self.levels.hash(key)));
            for (front, key) in keys.drain(..) {
                walks.extend(self.list_level(key, &mut fronts[front].1));
            }
            fronts.retain(|(next, _)| next.is_some());
            abreast = (2 * abreast).min(HINT_DISTANCE);
        }
        walks
    }

    fn list_level(&mut self, key: Key, wanted: &mut Wanted) -> Option<Walk> {
        let trail = &mut self.trails.by_side[key.ladder()];
        if wanted.lots == 0 || wanted.orders == 0 {
            trail.end_at((key, OrderId(0)));
            return None;
        }
        let level = self.levels.known(key);
        let queue = &self.levels[level];
        let (lots, mut count) = (wanted.lots.min(queue.lots), queue.count().min(wanted.orders));
        if lots < queue.lots {
            let mean = queue.lots / u64::from(queue.count());
            count = (lots / mean + ORDERS_SPARE).min(count.into()) as u32;
        }
        (wanted.lots, wanted.orders) = (wanted.lots - lots, wanted.orders - count);
        let (first, own_log) = (trail.stops.len(), queue.lots.ilog2() - queue.count().ilog2());
        trail.mean_log = if first == 0 { own_log } else { own_log.midpoint(trail.mean_log) };
        trail.stops.resize(first + count as usize, Stop { level, ..Stop::default() });
        Some(Walk { next: queue.chain.head, side: key.ladder(), stops: first..trail.stops.len() })
    }

    /// Each order of a queue waits for the one before, so many queues are walked side by side.
    fn list_orders(&mut self, walks: Vec<Walk>) {
        let (mut waiting, mut walks) = (walks.into_iter(), Vec::<Walk>::new());
        loop {
            let more = waiting.by_ref().take(HINT_DISTANCE - walks.len());
            walks.extend(more.inspect(|walk| self.nodes.expect_queued(walk.next)));
            if walks.is_empty() {
                return;
            }
            walks.retain_mut(|Walk { next, side, stops }| {
                let (order, trail) = (self.nodes.get(*next), &mut self.trails.by_side[*side]);
                let stop = &mut trail.stops[stops.start];
                *stop = Stop { level: stop.level, ..Stop::new(*next, &order) };
                (*next, stops.start) = (self.nodes.links(QUEUE, *next).next(), stops.start + 1);
                let goes_on = stops.start < stops.end;
                if goes_on {
                    self.nodes.expect_queued(*next);
                } else if *next != Slot::NONE {
                    trail.end_at((Key::of(&order), OrderId(order.id.0 + 1)));
                }
                goes_on
            });
        }
    }
}
