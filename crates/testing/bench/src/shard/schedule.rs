//! One load thread's requests, in the order in which they fall due.

use super::meter::Offer;
use crate::programs::Programs;
use crate::roster::{Roster, flaky_swing};
use crate::workload::{Calls, DrawnCall, Maker, Ops, Seconds, Swing, Turns, Workload};
use kestrel_types::Op;
use smallvec::smallvec;
use std::iter::Peekable;
use std::time::Duration;

type Stream<'a, T> = Peekable<Box<dyn Iterator<Item = (usize, T)> + 'a>>;

/// A request that has fallen due.
#[derive(Debug)]
pub struct Due {
    pub at: Duration,
    /// The sender's place among its thread's.
    pub client: usize,
    pub ops: Ops,
    pub offer: Offer,
}

pub struct Schedule<'a> {
    workload: &'a Workload,
    roster: &'a Roster,
    pub programs: Programs,
    turns: Turns,
    calls: Stream<'a, DrawnCall>,
    withdrawals: Stream<'a, Swing>,
}

impl<'a> Schedule<'a> {
    /// `senders` are the thread's own, in order.
    pub fn new(
        workload: &'a Workload,
        roster: &'a Roster,
        senders: Vec<u32>,
        makers: Vec<Maker>,
    ) -> Self {
        let place_of = move |sender| senders.binary_search(&sender).ok();
        let place_of_caller = place_of.clone();
        let calls = Calls::new(workload);
        let calls = calls.filter_map(move |call| Some((place_of_caller(call.sender)?, call)));
        let withdrawals = workload.swings().filter(|swing| swing.withdraws);
        let withdrawals = withdrawals.filter_map(move |s| Some((place_of(s.sender)?, s)));
        Self {
            workload,
            roster,
            programs: Programs::default(),
            turns: Turns::new(workload, makers),
            calls: (Box::new(calls) as Box<dyn Iterator<Item = _>>).peekable(),
            withdrawals: (Box::new(withdrawals) as Box<dyn Iterator<Item = _>>).peekable(),
        }
    }

    /// Drops every request that is yet to fall due.
    pub fn give_up(&mut self) {
        self.turns = Turns::default();
        self.calls = (Box::new(std::iter::empty()) as Box<dyn Iterator<Item = _>>).peekable();
        self.withdrawals = (Box::new(std::iter::empty()) as Box<dyn Iterator<Item = _>>).peekable();
    }

    /// When the next request falls due.
    pub fn next_at(&mut self) -> Option<Seconds> {
        let turn = self.turns.next_at();
        let call = self.calls.peek().map(|(_, call)| call.at);
        let withdrawal = self.withdrawals.peek().map(|(_, swing)| swing.at);
        [turn, call, withdrawal].into_iter().flatten().reduce(Seconds::min)
    }

    /// The next request, if it is due by `now`.
    pub fn pop(&mut self, now: Seconds) -> Option<Due> {
        let time = self.next_at().filter(|&time| time <= now)?;
        let at = Duration::from_secs_f64(time);
        if let Some((client, drawn)) = self.calls.next_if(|(_, call)| call.at == time) {
            let may_revert = drawn.aborts || drawn.sender >= self.workload.scenario.makers;
            let ops = smallvec![Op::Call(Box::new(self.programs.call(&drawn, self.roster)))];
            return Some(Due { at, client, ops, offer: Offer::Call { due: at, may_revert } });
        }
        if let Some((client, _)) = self.withdrawals.next_if(|(_, swing)| swing.at == time) {
            let ops = smallvec![Op::Withdraw(Box::new(flaky_swing()))];
            return Some(Due { at, client, ops, offer: Offer::Unmeasured });
        }
        let (_, client, ops) = self.turns.pop(self.workload)?;
        let offer = Offer::Ops { due: at, count: ops.len() as u32 };
        Some(Due { at, client, ops, offer })
    }
}
