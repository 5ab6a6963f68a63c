//! Which wake-ups enter the queue at a boundary. See `docs/programs/reference.md`.

use super::SlowLane;
use crate::{queue::Queued, wake_ups::WakeRow};
use kestrel_exchange::Output;
use kestrel_types::{table::Row, *};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeSet, VecDeque},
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
        out.events.push((program, Event::Queued { call: self.push(queued), ahead }));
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
        let wake_ups = self.snapshot.wake_ups.clone();
        let mut wake_ups = wake_ups.write();
        let mut deployers = VecDeque::from_iter(wake_ups.due_deployers(now).take(TURNS_MAX));
        let mut share = self.woken.0.iter().map(|it| it.1).fold(Share::default(), plus);
        let mut turns = 0..TURNS_MAX;
        while let Some(deployer) = deployers.pop_front() {
            let due = wake_ups.earliest_of(deployer).filter(|(at, _)| *at <= now);
            let Some((_, key @ (program, _))) = due else { continue };
            if turns.next().is_none() {
                return;
            }
            deployers.push_back(deployer);
            let row = wake_ups.rows[&key].clone();
            // Only before rules 6, since when such a program is held.
            if self.stays.paused.contains(&program) || self.is_upgrade_queued(program) {
                let wake_up = WakeUp { at: now + PUT_OFF_BY, ..row.wake_up };
                wake_ups.set(key, Some(WakeRow { deployer, wake_up }));
                continue;
            }
            let queued = row.call(program);
            share = plus(share, share_of(&queued.call));
            if share.iter().zip(SHARE_MAX).any(|(sum, most)| *sum > most) {
                return;
            }
            wake_ups.set(key, None);
            self.add_memory(program, -i64::from(row.bytes()));
            self.queue_wake_up(queued, out);
        }
    }
}
