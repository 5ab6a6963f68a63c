//! Takes the venue's vital signs, for the status.

use crate::board::{Board, CallQueue};
use kestrel_machine::Machine;
use kestrel_types::{
    node_wire::{SlowCalls, Vitals},
    *,
};
use std::{collections::VecDeque, time::Duration};

/// The stale or jumping markets that are named.
const NAMES_MAX: usize = 5;

/// All but the calls' wait, which goes on between seals.
pub(super) fn at_seal(machine: &Machine, slow_calls: Vec<SlowCalls>) -> Vitals {
    let stale: Vec<_> = machine.stale_markets().collect();
    let fund = machine.fund_vitals();
    Vitals {
        stale_markets: stale.len() as u32,
        stale_names: stale.into_iter().take(NAMES_MAX).map(String::from).collect(),
        jumping_names: machine.jumping_markets().take(NAMES_MAX).map(String::from).collect(),
        silent_oracles: machine.silent_oracles(),
        call_wait_ms: 0,
        call_wait_blocks: None,
        has_bad_debt: fund.equity < fund.withheld,
        fund,
        slow_calls,
    }
}

pub(super) fn raise_alarms(machine: &Machine, board: &Board) {
    let held = "no money can leave until `kestrel admin withdrawals release`";
    board.alarm("withdrawals_held", machine.are_withdrawals_held().then(|| held.into()));
}

/// When the queued calls arrived. The state does not say, so after a restart waits count from then.
#[derive(Default)]
pub(super) struct Arrivals {
    /// For each entry that added calls which still wait, its time and block, and the last of them.
    times: VecDeque<((Duration, BlockNumber), CallId)>,
    told: CallQueue,
}

impl Arrivals {
    /// The queue after an entry, if it has changed.
    pub fn news(&mut self, machine: &Machine, now: Duration) -> Option<CallQueue> {
        let since = self.oldest(machine.call_queue_ends(), (now, machine.head().id.number));
        let queue = CallQueue { length: machine.queued_calls(), since };
        (std::mem::replace(&mut self.told, queue) != queue).then_some(queue)
    }

    fn oldest(
        &mut self,
        ends: Option<(CallId, CallId)>,
        now: (Duration, BlockNumber),
    ) -> Option<(Duration, BlockNumber)> {
        let is_gone =
            |it: &mut (_, CallId)| ends.is_none_or(|(first, last)| !(first..=last).contains(&it.1));
        while self.times.pop_front_if(is_gone).is_some() {}
        // A replica can go back to its checkpoint.
        while self.times.pop_back_if(is_gone).is_some() {}
        let (_, last) = ends?;
        if self.times.back().is_none_or(|(_, known)| *known < last) {
            self.times.push_back((now, last));
        }
        Some(self.times[0].0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_is_the_oldest_calls_however_short_the_queue_or_steady_its_trickle() {
        let mut arrivals = Arrivals::default();
        let queues = [(1, 1), (1, 1), (1, 4), (2, 5), (3, 6), (4, 7), (7, 7), (2, 3)].map(Some);
        let waits = queues.into_iter().chain([None]).zip(1..).map(|(ends, second)| {
            let ends = ends.map(|(first, last)| (CallId(first), CallId(last)));
            let since = arrivals.oldest(ends, (Duration::from_secs(second), BlockNumber(0)));
            since.map_or(0, |since| second - since.0.as_secs())
        });
        assert_eq!(waits.collect::<Vec<_>>(), [0, 1, 2, 1, 2, 3, 1, 0, 0]);
    }
}
