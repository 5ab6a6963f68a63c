//! What keeps a queued call from running: its sender's expiry, or the operator's pause.
//!
//! Both count as of the boundary that the call reads, so neither can spoil a plan. An expiry counts
//! again at settling. By then the call may have been planned, so it runs, pays, and is undone.

use super::SlowLane;
use crate::queue::Queued;
use kestrel_types::{
    record::ChangeSink,
    table::{Edits, Row},
    *,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Serialize, Deserialize)]
pub(super) struct ExpiryRow(Millis);

impl Row for ExpiryRow {
    const TABLE: u8 = 0x8a;
    type Key = CallId;
}

/// Only a paused program has one.
#[derive(Serialize, Deserialize)]
pub(super) struct PauseRow(bool);

impl Row for PauseRow {
    const TABLE: u8 = 0x8b;
    type Key = AccountId;
}

#[derive(Default)]
pub(super) struct Stays {
    expiries: BTreeMap<CallId, Millis>,
    pub paused: Arc<BTreeSet<AccountId>>,
    pub edits: StayEdits,
}

#[derive(Default)]
pub(super) struct StayEdits(Edits<ExpiryRow>, Edits<PauseRow>);

impl StayEdits {
    pub fn net(self, sink: &mut dyn ChangeSink) {
        self.0.net(sink);
        self.1.net(sink);
    }
}

impl Stays {
    /// Marks those of a block's calls that have expired by `now`.
    pub fn mark_expired(&self, calls: &mut [Arc<Queued>], now: Millis) {
        let Some(last) = calls.last().map(|call| call.id) else { return };
        for (id, _) in self.expiries.range(..=last).filter(|(_, at)| **at < now) {
            if let Ok(at) = calls.binary_search_by_key(id, |call| call.id) {
                Arc::make_mut(&mut calls[at]).is_expired = true;
            }
        }
    }

    pub fn has_expired(&self, call: CallId, now: Millis) -> bool {
        self.expiries.get(&call).is_some_and(|at| *at < now)
    }

    /// Forgets the expiries of the calls before the queue's `head`.
    pub fn forget_settled(&mut self, head: Option<CallId>) {
        let kept = head.map(|head| self.expiries.split_off(&head)).unwrap_or_default();
        for (call, at) in std::mem::replace(&mut self.expiries, kept) {
            self.edits.0.note(call, Some(ExpiryRow(at)), None);
        }
    }

    /// Gives whether the program was paused.
    fn set_paused(&mut self, program: AccountId, paused: bool) -> bool {
        let all = Arc::make_mut(&mut self.paused);
        if paused { !all.insert(program) } else { all.remove(&program) }
    }

    pub fn all(&self) -> StayEdits {
        StayEdits(
            self.expiries.iter().map(|(call, at)| (*call, ExpiryRow(*at))).collect(),
            self.paused.iter().map(|program| (*program, PauseRow(true))).collect(),
        )
    }

    pub fn load(&mut self, key: &[u8], value: Option<&[u8]>) -> Option<()> {
        if key[0] == PauseRow::TABLE {
            let (program, row) = PauseRow::decode(key, value)?;
            self.set_paused(program, row.is_some());
        } else {
            match ExpiryRow::decode(key, value)? {
                (call, Some(ExpiryRow(at))) => self.expiries.insert(call, at),
                (call, None) => self.expiries.remove(&call),
            };
        }
        Some(())
    }
}

impl SlowLane {
    /// The expiry of the next call to settle, if it has one.
    pub fn next_expiry(&self) -> Option<Millis> {
        self.stays.expiries.get(&self.plan.calls().get(self.settled())?.id).copied()
    }

    /// Gives a sender's queued call an expiry, or brings that forward.
    pub fn expire(&mut self, sender: AccountId, call: CallId, at: Millis) -> Result<(), Reject> {
        let queued = self.queue_place(call).map(|place| &self.queue.calls()[place as usize]);
        queued.filter(|queued| queued.sender == sender).ok_or(Reject::UnknownCall)?;
        let Stays { expiries, edits, .. } = &mut self.stays;
        let at = expiries.get(&call).map_or(at, |old| at.min(*old));
        edits.0.note(call, expiries.insert(call, at).map(ExpiryRow), Some(ExpiryRow(at)));
        Ok(())
    }

    /// Keeps every queued call of these accounts from committing.
    pub fn cancel_calls_of(&mut self, senders: &[AccountId]) {
        let theirs = self.queue.calls().iter().filter(|it| senders.contains(&it.sender));
        for (sender, call) in Vec::from_iter(theirs.map(|it| (it.sender, it.id))) {
            self.expire(sender, call, Millis::ZERO).expect("it is queued");
        }
    }

    /// The venue's time has stepped back. Each queued call and each grant keeps the time that it had left.
    pub fn step_back(&mut self, step: StepBack) {
        if self.row.rules.moves_every_deadline() {
            self.snapshot.step_grants_back(step);
        }
        if self.row.rules.expires_calls_at_settling() {
            let Stays { expiries, edits, .. } = &mut self.stays;
            for (call, at) in expiries {
                let old = std::mem::replace(at, step.deadline(*at));
                edits.0.note(*call, Some(ExpiryRow(old)), Some(ExpiryRow(*at)));
            }
        }
    }

    /// The programs that are paused now.
    pub fn paused(&self) -> impl Iterator<Item = AccountId> {
        self.stays.paused.iter().copied()
    }

    /// Pauses a program, or lets it run again.
    pub fn pause(&mut self, program: AccountId, paused: bool) -> Result<(), Reject> {
        self.program(program).ok_or(Reject::UnknownProgram)?;
        let was = self.stays.set_paused(program, paused);
        let row = |paused: bool| paused.then_some(PauseRow(true));
        self.stays.edits.1.note(program, row(was), row(paused));
        Ok(())
    }
}
