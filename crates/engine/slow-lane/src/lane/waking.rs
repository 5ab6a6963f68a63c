//! Which wake-ups enter the queue at a boundary. See `docs/programs/reference.md`.

use super::SlowLane;
use crate::{queue::Queued, wake_ups::WakeRow};
use kestrel_exchange::Output;
use kestrel_types::{table::Row, *};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

const TURNS_MAX: usize = 1_024;
/// Of all the wake-ups in the queue: their number, their gas, and their late gas.
const SHARE_MAX: Share = [1_024, 250_000_000, 20_000_000];
const PUT_OFF_BY: Millis = Millis(1_000);

type Share = [u64; 3];

fn share_of(call: &Call) -> Share {
    [1, call.gas_limit.0, call.late_gas_limit.0]
}

/// The wake-ups among the queued calls, oldest first. It follows from the queue, and is not stored.
#[derive(Default)]
pub(super) struct Woken(VecDeque<(CallId, Share)>);

impl Woken {
    /// Notes a call, if it is a wake-up. No other is sent by the program that it calls.
    pub fn note(&mut self, queued: &Queued) {
        if queued.program() == Some(queued.sender) {
            self.0.push_back((queued.id, share_of(&queued.call)));
        }
    }

    /// Forgets the calls before the queue's `head`.
    pub fn forget_settled(&mut self, head: Option<CallId>) {
        self.0.retain(|(id, _)| head.is_some_and(|head| *id >= head));
    }
}

/// A wake-up that was in the queue when its program was paused. It keeps its escrow.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PutOffRow(Arc<Queued>);

impl Row for PutOffRow {
    const TABLE: u8 = 0x9b;
    /// Its program, and the number that it had.
    type Key = (AccountId, CallId);
}

/// How much more of the room for wake-ups a customer has had than the one whose turn is next.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct LeadRow(u64);

impl Row for LeadRow {
    const TABLE: u8 = 0x9c;
    type Key = AccountId;
}

/// The largest part of a bound that it takes, in millionths.
fn part_of_room(share: Share) -> u64 {
    share.iter().zip(SHARE_MAX).map(|(part, most)| 1_000_000 * part / most).fold(0, u64::max)
}

fn plus(sum: Share, more: Share) -> Share {
    std::array::from_fn(|at| sum[at] + more[at])
}

impl SlowLane {
    /// A program's wake-ups, from a name on.
    pub fn wake_ups(&self, program: AccountId, from: u64) -> Vec<WakeUp> {
        let all = &self.snapshot.wake_ups.read().rows;
        let own = all.range((program, from)..=(program, u64::MAX));
        own.take(PAGE_MAX as usize).map(|(_, row)| row.wake_up.clone()).collect()
    }

    fn put_off_of(&self, program: AccountId) -> impl Iterator<Item = (AccountId, CallId)> {
        self.put_off.range((program, CallId(0))..=(program, CallId(u64::MAX))).map(|it| *it.0)
    }

    pub(super) fn escrow_put_off(&self) -> Atoms {
        self.put_off.values().map(|row| row.0.escrow()).sum()
    }

    /// The places of the wake-ups among the queue's first calls.
    fn woken_among(&self, calls: usize) -> impl Iterator<Item = usize> {
        let places = self.woken.0.iter().filter_map(|it| Some(self.queue_place(it.0)? as usize));
        places.take_while(move |at| *at < calls)
    }

    /// Marks those of a block's wake-ups whose program is paused, or has earlier ones that are put off.
    pub(super) fn mark_put_off(&self, calls: &mut [Arc<Queued>]) {
        for at in self.woken_among(calls.len()).filter(|_| self.row.rules.keeps_paused_wake_ups()) {
            let program = calls[at].sender;
            if self.stays.paused.contains(&program) || self.put_off_of(program).next().is_some() {
                let call = Arc::make_mut(&mut calls[at]);
                (call.is_put_off, call.price) = (true, 0);
            }
        }
    }

    /// Keeps those that were marked among the calls that have settled, before they leave the queue.
    pub(super) fn keep_put_off(&mut self, settled: usize) {
        let marked = self.woken_among(settled).filter(|at| self.plan.calls()[*at].is_put_off);
        for call in Vec::from_iter(marked.map(|at| self.queue.calls()[at].clone())) {
            // Paying out counts all escrow that is not refunded.
            self.row.fees -= call.escrow();
            self.put_off.set((call.sender, call.id), Some(PutOffRow(call)));
        }
    }

    fn queue_wake_up(&mut self, queued: Queued, out: &mut Output) {
        let (program, ahead) = (queued.sender, self.queued_calls());
        out.events.push((program, Event::Queued { call: self.push(queued, program), ahead }));
    }

    /// Queues again what was put off and can now run in its order. Gives the programs that must go on waiting.
    fn queue_put_off(&mut self, out: &mut Output) -> BTreeSet<AccountId> {
        let mut held = BTreeSet::clone(&self.stays.paused);
        held.extend(self.snapshot.owners.read().queued().map(|it| it.0));
        let in_queue = self.woken_among(usize::MAX).map(|at| self.queue.calls()[at].sender);
        held.extend(in_queue.filter(|program| self.put_off_of(*program).next().is_some()));
        for key in Vec::from_iter(self.put_off.keys().filter(|it| !held.contains(&it.0)).copied()) {
            let PutOffRow(call) = self.put_off.set(key, None).expect("it was just found");
            self.queue_wake_up(Arc::unwrap_or_clone(call), out);
        }
        held
    }

    pub(super) fn queue_wake_ups(&mut self, now: Millis, out: &mut Output) {
        if self.row.rules.keeps_paused_wake_ups() {
            let held = self.queue_put_off(out);
            self.snapshot.wake_ups.write().hold(held);
        }
        // Before rules 6 all turns were alike, and each boundary began afresh.
        let by_size = self.row.rules.gives_quotas_to_customers();
        let mut leads = BTreeMap::from_iter(self.leads.iter().map(|(key, row)| (*key, row.0)));
        let least = self.give_turns(&mut leads, by_size, now, out).filter(|_| by_size);
        for (customer, lead) in leads {
            let lead = least.map_or(0, |least| lead.saturating_sub(least));
            if self.leads.get(&customer).map_or(0, |row| row.0) != lead {
                self.leads.set(customer, (lead > 0).then_some(LeadRow(lead)));
            }
        }
    }

    /// Queues what is due while there is room. Gives the lead of the customer who found none, if any did.
    fn give_turns(
        &mut self,
        leads: &mut BTreeMap<AccountId, u64>,
        by_size: bool,
        now: Millis,
        out: &mut Output,
    ) -> Option<u64> {
        let wake_ups = self.snapshot.wake_ups.clone();
        let mut wake_ups = wake_ups.write();
        let place =
            |(since, customer)| (leads.get(&customer).copied().unwrap_or(0), since, customer);
        // No later one can get a turn.
        let first =
            wake_ups.due_customers(now).take(leads.len() + TURNS_MAX + usize::from(by_size));
        let mut line = BTreeSet::from_iter(first.map(place));
        let mut share = self.woken.0.iter().map(|it| it.1).fold(Share::default(), plus);
        let mut turns = 0..TURNS_MAX;
        while let Some((lead, since, customer)) = line.pop_first() {
            let due = wake_ups.earliest_of(customer).filter(|(at, _)| *at <= now);
            let Some((_, key @ (program, _))) = due else { continue };
            if turns.next().is_none() {
                return Some(lead);
            }
            let row = wake_ups.rows[&key].clone();
            let queued = row.call(program);
            let next = lead + if by_size { part_of_room(share_of(&queued.call)) } else { 1 };
            line.insert((next, since, customer));
            // Only before rules 6, since when such a program is held.
            if self.stays.paused.contains(&program) || self.is_upgrade_queued(program) {
                let wake_up = WakeUp { at: now + PUT_OFF_BY, ..row.wake_up };
                wake_ups.set(key, Some(WakeRow { customer, wake_up }));
                continue;
            }
            share = plus(share, share_of(&queued.call));
            if share.iter().zip(SHARE_MAX).any(|(sum, most)| *sum > most) {
                return Some(lead);
            }
            leads.insert(customer, next);
            wake_ups.set(key, None);
            self.add_memory(customer, -i64::from(row.bytes()));
            self.queue_wake_up(queued, out);
        }
        None
    }
}
