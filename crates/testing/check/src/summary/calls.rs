//! Calls are numbered in log order, and settle once each, in that order and in their senders' streams.

use super::overtaking::Overtaking;
use crate::verdict::{Rule, Verdict, require};
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Calls in the window, in about 100 bytes each.
const WINDOW: usize = 1_000_000;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Calls {
    calls: BTreeMap<CallId, Seen>,
    /// The lowest call whose sender read its stream to the end and found no receipt.
    first_unsettled: Option<CallId>,
    /// The last retired call whose place in the log is known, and that place.
    last_queued: Option<(CallId, Place)>,
    /// The last retired call that settled, and where.
    last_settled: Option<(CallId, Boundary)>,
}

/// A fast block, and a request's number in it.
type Place = (BlockNumber, u32);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Seen {
    /// And whether its request may have been held, and so have run after later ones of its block.
    queued: Option<(Place, bool)>,
    settled: Option<Boundary>,
    sender: Option<AccountId>,
}

impl Calls {
    pub fn queued(
        &mut self,
        (call, sender): (CallId, AccountId),
        place: Place,
        may_be_held: bool,
        verdict: &mut Verdict,
    ) {
        let (queued, sender) = (Some((place, may_be_held)), Some(sender));
        self.see(call, Seen { queued, settled: None, sender }, verdict);
    }

    pub fn settled(
        &mut self,
        sender: AccountId,
        receipt: &Receipt,
        block: BlockId,
        verdict: &mut Verdict,
    ) {
        let Receipt { call, read, settled, .. } = *receipt;
        verdict.coverage.calls_settled += 1;
        verdict.coverage.calls_reverted += u64::from(receipt.outcome.is_err());
        require!(
            verdict,
            CallOrder,
            settled.0.checked_sub(1) == Some(read.0)
                && block.lane == Lane::Slow
                && block.number.boundary() == Some(settled),
            "call {call} read boundary {read}, settled at {settled} and was reported in {block:?}"
        );
        self.see(
            call,
            Seen { queued: None, settled: Some(settled), sender: Some(sender) },
            verdict,
        );
    }

    pub fn unsettled(&mut self, call: Option<CallId>) {
        self.first_unsettled = self.first_unsettled.into_iter().chain(call).min();
    }

    pub fn merge(&mut self, other: Self, verdict: &mut Verdict) {
        self.unsettled(other.first_unsettled);
        other.calls.into_iter().for_each(|(call, seen)| self.see(call, seen, verdict));
    }

    pub fn trim(&mut self, overtaking: &mut Overtaking, verdict: &mut Verdict) {
        while self.calls.len() > WINDOW {
            self.retire_first(overtaking, verdict);
        }
    }

    pub fn finish(&mut self, overtaking: &mut Overtaking, verdict: &mut Verdict) {
        while !self.calls.is_empty() {
            self.retire_first(overtaking, verdict);
        }
        if let (Some(lost), Some((last, _))) = (self.first_unsettled, self.last_settled) {
            require!(verdict, CallOrder, last < lost, "call {last} settled, but not call {lost}");
        }
    }

    fn see(&mut self, call: CallId, new: Seen, verdict: &mut Verdict) {
        let seen = self.calls.entry(call).or_default();
        require!(
            verdict,
            CallOrder,
            seen.queued.and(new.queued).is_none() && seen.settled.and(new.settled).is_none(),
            "call {call} was queued or settled twice: {seen:?} and {new:?}"
        );
        require!(
            verdict,
            CallOrder,
            seen.sender.is_none() || seen.sender == new.sender,
            "the receipt of call {call} went to another account than its sender: {seen:?} and {new:?}"
        );
        let (queued, settled) = (seen.queued.or(new.queued), seen.settled.or(new.settled));
        *seen = Seen { queued, settled, ..new };
    }

    fn retire_first(&mut self, overtaking: &mut Overtaking, verdict: &mut Verdict) {
        let Some((call, Seen { queued, settled, .. })) = self.calls.pop_first() else { return };
        if let Some((place, may_be_held)) = queued
            && let Some((earlier, other)) = self.last_queued.replace((call, place))
        {
            let ordered = earlier >= call || other <= place;
            if !ordered && may_be_held && other.0 == place.0 {
                overtaking.see(place.0, Rule::CallOrder);
            } else {
                require!(
                    verdict,
                    CallOrder,
                    ordered,
                    "call {call} was logged before call {earlier}"
                );
            }
        }
        if let Some(boundary) = settled
            && let Some((earlier, other)) = self.last_settled.replace((call, boundary))
        {
            let ordered = earlier >= call || other <= boundary;
            require!(verdict, CallOrder, ordered, "call {call} settled before call {earlier}");
        }
        if let (Some(((block, _), _)), Some(boundary)) = (queued, settled) {
            require!(
                verdict,
                CallOrder,
                block.0.div_ceil(BLOCKS_PER_BOUNDARY) < boundary.0,
                "call {call} was logged in block {block}, too late to settle at {boundary}"
            );
        }
    }
}
