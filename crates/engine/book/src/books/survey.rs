//! Lays the [trails](super::trails) for many takers at once.
//!
//! Finding an order takes a chain of loads: the line of prices, the index, the level and the order before it.
//! Each group of books follows many such chains side by side, on its own thread.

use super::trails::{Stop, Trail, Trails};
use super::{BookGroup, Books};
use crate::HINT_DISTANCE;
use crate::ladder::Rung;
use crate::levels::{Key, Levels};
use crate::nodes::{Nodes, QUEUE};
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
        trails.announce(levels, limit, lots, orders);
    }
}

impl BookGroup {
    /// Replaces all trails by those of the takers that have been [announced](Books::announce_taker) since.
    pub fn survey(&mut self) {
        self.trails.survey(&self.levels, &self.nodes);
    }
}

impl Trails {
    pub fn announce(&mut self, levels: &Levels, limit: Key, lots: Lots, orders: u32) {
        if levels.ladders.best_within(limit).is_none() {
            return;
        }
        if self.by_side.len() <= limit.ladder() {
            self.by_side.resize_with(limit.ladder() + 1, Trail::default);
        }
        let wanted = self.by_side[limit.ladder()].wanted.get_or_insert_with(|| {
            self.wanted.push(limit.ladder());
            Wanted { limit, lots: 0, orders: 0 }
        });
        wanted.limit = wanted.limit.max(limit);
        wanted.lots = wanted.lots.saturating_add(lots.0);
        wanted.orders = wanted.orders.saturating_add(orders);
    }

    pub fn survey(&mut self, levels: &Levels, nodes: &Nodes) {
        let Self { by_side, wanted, surveyed } = self;
        surveyed.drain(..).for_each(|side| by_side[side].clear());
        std::mem::swap(wanted, surveyed);
        let fronts = surveyed.iter().filter_map(|&side| {
            let wanted = by_side[side].wanted.take()?;
            by_side[side].unlisted = (Key(u64::MAX), OrderId(0));
            Some((levels.ladders.best_within(wanted.limit), wanted))
        });
        let fronts = fronts.collect();
        let walks = self.list_levels(levels, fronts);
        self.list_orders(nodes, walks);
    }

    /// Looks up a few levels of each side at a time, so that their loads overlap.
    fn list_levels(
        &mut self,
        levels: &Levels,
        mut fronts: Vec<(Option<Rung>, Wanted)>,
    ) -> Vec<Walk> {
        let (mut walks, mut keys, mut abreast) = (Vec::new(), Vec::new(), 2);
        while !fronts.is_empty() {
            for (front, (next, wanted)) in fronts.iter_mut().enumerate() {
                for _ in 0..wanted.lots.clamp(1, abreast as u64) {
                    let Some(rung) = next.take() else { break };
                    if rung.key > wanted.limit || wanted.lots == 0 || wanted.orders == 0 {
                        self.by_side[rung.key.ladder()].end_at((rung.key, OrderId(0)));
                        break;
                    }
                    levels.prefetch_entry(levels.hash(rung.key));
                    keys.push((front, rung.key));
                    *next = levels.ladders.after(rung);
                }
            }
            keys.iter().for_each(|&(_, key)| _ = levels.prefetch_likely(levels.hash(key)));
            for (front, key) in keys.drain(..) {
                walks.extend(self.list_level(levels, key, &mut fronts[front].1));
            }
            fronts.retain(|(next, _)| next.is_some());
            abreast = (2 * abreast).min(HINT_DISTANCE);
        }
        walks
    }

    fn list_level(&mut self, levels: &Levels, key: Key, wanted: &mut Wanted) -> Option<Walk> {
        let trail = &mut self.by_side[key.ladder()];
        if wanted.lots == 0 || wanted.orders == 0 {
            trail.end_at((key, OrderId(0)));
            return None;
        }
        let level = levels.known(key);
        let queue = &levels[level];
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
    fn list_orders(&mut self, nodes: &Nodes, walks: Vec<Walk>) {
        let (mut waiting, mut walks) = (walks.into_iter(), Vec::<Walk>::new());
        loop {
            let more = waiting.by_ref().take(HINT_DISTANCE - walks.len());
            walks.extend(more.inspect(|walk| nodes.expect_queued(walk.next)));
            if walks.is_empty() {
                return;
            }
            walks.retain_mut(|Walk { next, side, stops }| {
                let (order, trail) = (nodes.get(*next), &mut self.by_side[*side]);
                let stop = &mut trail.stops[stops.start];
                *stop = Stop { level: stop.level, ..Stop::new(*next, &order) };
                (*next, stops.start) = (nodes.links(QUEUE, *next).next(), stops.start + 1);
                let goes_on = stops.start < stops.end;
                if goes_on {
                    nodes.expect_queued(*next);
                } else if *next != Slot::NONE {
                    trail.end_at((Key::of(&order), OrderId(order.id.0 + 1)));
                }
                goes_on
            });
        }
    }
}
