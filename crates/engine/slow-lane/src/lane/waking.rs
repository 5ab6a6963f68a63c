//! Which wake-ups enter the queue at a boundary. See `docs/programs/reference.md`.

use super::SlowLane;
use crate::{queue::Queued, wake_ups::WakeRow};
use kestrel_exchange::Output;
use kestrel_types::*;
use std::collections::VecDeque;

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

    pub(super) fn queue_wake_ups(&mut self, now: Millis, out: &mut Output) {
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
            let ahead = self.queued_calls();
            out.events.push((program, Event::Queued { call: self.push(queued), ahead }));
        }
    }
}
