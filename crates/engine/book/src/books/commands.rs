//! Files the changes that shards of accounts have already made to their orders.

use super::{BookGroup, Likely};
use crate::Search;
use crate::levels::Key;
use crate::node::Links;
use crate::nodes::QUEUE;
use crate::order::*;
use kestrel_types::*;
use std::hint::select_unpredictable as select;

/// How many commands lie between two steps of loading one.
const STRIDE: usize = 8;

/// What becomes of a new order that reaches the other side of its book.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IfCrossing {
    /// It waits for the close.
    Hold,
    /// It is refused, but held if it reaches only dead orders.
    RefuseIfLive,
    /// It is refused.
    Refuse,
}

/// What a [`Command`] does.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Filing {
    /// Adds an order to the end of its queue, unless it crosses.
    Add(IfCrossing),
    /// The same, whatever the other side has.
    Rest,
    /// Removes an order, unless it crossed.
    Remove,
    /// The same for the original of the order before, unless that was refused.
    RemoveOriginal,
    /// Takes some lots from an order.
    Shrink,
}

/// The book's half of a change to an order.
#[derive(Clone, Copy)]
pub struct Command {
    /// The order's level.
    pub key: Key,
    /// Its size, or what it loses.
    pub lots: Lots,
    /// It must not be freed before the command has run.
    pub slot: Slot,
    /// Commands run in this order.
    pub place: u32,
    /// The sender's own note.
    pub note: u32,
    /// What it does.
    pub filing: Filing,
}

/// A new order that was marked as held, and not added.
#[derive(Clone, Copy)]
pub struct Crossing {
    /// What would have added it.
    pub command: Command,
    /// As its slot has it. It has no lots if a later operation has removed it.
    pub order: Resting,
    /// Whether its shard must take it back.
    pub is_refused: bool,
}

/// Merges sorted lists of one group's commands into an empty list, by place.
pub fn merge(lists: &[&[Command]], merged: &mut Vec<Command>) {
    const RADIX_SORTED_MIN: usize = 128;
    let count: usize = lists.iter().map(|list| list.len()).sum();
    let Some(&last) = lists.iter().filter_map(|list| list.last()).max_by_key(|it| it.place) else {
        return;
    };
    if count < last.place as usize / 4 {
        lists.iter().for_each(|list| merged.extend_from_slice(list));
        return match count < RADIX_SORTED_MIN {
            true => merged.sort_by_key(|it| it.place),
            false => radsort::sort_by_key(merged, |it| it.place),
        };
    }
    // The hot market's are dense enough to count, which moves each only once.
    let (all, mut starts) = (lists.iter().copied().flatten(), vec![0u32; last.place as usize + 1]);
    all.clone().for_each(|it| starts[it.place as usize] += 1);
    starts.iter_mut().fold(0, |sum, start| sum + std::mem::replace(start, sum));
    merged.resize(count, last);
    all.for_each(|command| {
        let start = &mut starts[command.place as usize];
        merged[*start as usize] = *command;
        *start += 1;
    });
}

impl BookGroup {
    /// Runs the first commands, up to a place, and gives how many. `is_dead` is as for [`Search::Takers`].
    pub fn run(
        &mut self,
        commands: &[Command],
        before: u32,
        is_dead: impl Fn(&Resting) -> bool,
        crossings: &mut Vec<Crossing>,
    ) -> usize {
        let count = commands.partition_point(|it| it.place < before);
        let (mut levels, mut is_refused) = ([Likely::default(); STRIDE], false);
        commands[..count].iter().take(3 * STRIDE).for_each(|it| self.expect_command(it));
        for (at, command @ &Command { key, lots, slot, .. }) in commands[..count].iter().enumerate()
        {
            self.look_ahead(&commands[at..], &mut levels[at % STRIDE]);
            match command.filing {
                Filing::Add(rule) if self.levels.ladders.best_within(key.opposite()).is_some() => {
                    is_refused = rule == IfCrossing::Refuse
                        || rule == IfCrossing::RefuseIfLive && self.reaches_live(key, &is_dead);
                    self.nodes.node(slot).hold();
                    // No order in a queue stands behind itself.
                    self.nodes.links(QUEUE, slot).set(Links { prev: slot, next: Slot::NONE });
                    let order = self.nodes.get(slot);
                    crossings.push(Crossing { command: *command, order, is_refused });
                }
                Filing::Add(_) | Filing::Rest => {
                    is_refused = false;
                    self.file(slot, key, lots, None);
                }
                Filing::RemoveOriginal if is_refused => {}
                _ if self.nodes.links(QUEUE, slot).get().prev == slot => {}
                Filing::Remove | Filing::RemoveOriginal => _ = self.unfile(slot, key, lots),
                Filing::Shrink => self.resize(key, lots, Lots::ZERO),
            }
        }
        count
    }

    #[inline(always)]
    fn expect_command(&self, command: &Command) {
        self.expect_key(command.key);
        self.nodes.expect_in_queue(command.slot);
        if self.levels.ladders.best_within(command.key.opposite()).is_some() {
            self.nodes.claim_slot(command.slot);
        }
    }

    #[inline(always)]
    fn look_ahead(&self, rest: &[Command], level: &mut Likely) {
        rest.get(3 * STRIDE).inspect(|far| self.expect_command(far));
        if let Some(near) = rest.get(STRIDE) {
            let (links, tail) = (self.nodes.links(QUEUE, near.slot).get(), self.tail_of(*level));
            let adds = matches!(near.filing, Filing::Add(_) | Filing::Rest);
            self.nodes.expect_in_queue(select(adds, tail, links.prev));
            self.nodes.expect_in_queue(select(adds, tail, links.next));
        }
        rest.get(2 * STRIDE).inspect(|it| *level = self.expect_level(it.key));
    }

    /// Whether an order that would rest at this level reaches one that is not dead.
    #[cold]
    fn reaches_live(&mut self, own: Key, is_dead: impl Fn(&Resting) -> bool) -> bool {
        let Some(best) = self.levels.ladders.best_within(own.opposite()) else { return false };
        let first = self.nodes.get(self.levels[self.levels.known(best.key)].chain.head);
        let is_other_dead = |account, id, flags| is_dead(&Resting { account, id, flags, ..first });
        !is_dead(&first) || self.facing_alive(Search::Takers, own, None, is_other_dead).is_some()
    }
}
