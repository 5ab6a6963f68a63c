//! The timed run on one load thread: an open loop that sends whatever is due, come what may.

use super::agenda::Agenda;
use super::meter::{Meter, Offer};
use super::precedence::Precedence;
use super::signing::Signed;
use super::{IDLE_WAIT, REPORT_EVERY, Shard};
use crate::link::Cue;
use crate::measure::Tally;
use crate::scenario::{Action, Fault, Target};
use crate::workload::Seconds;
use anyhow::{Result, bail};
use std::time::{Duration, Instant};

/// Operations given to sessions before the thread looks at its sockets again.
const OPS_PER_TURN: usize = 1_024;
/// After the run, what is still waiting is unanswered once nothing was answered for this long.
const DRAIN_PATIENCE: Duration = Duration::from_secs(20);

/// A fault of makers begins or ends.
#[derive(Debug)]
struct Change {
    at: Seconds,
    fault: Fault,
    begins: bool,
}

/// The faults of makers, as one thread carries them out.
#[derive(Debug, Default)]
struct MakerFaults {
    /// Latest first.
    changes: Vec<Change>,
    in_force: Vec<Fault>,
}

impl MakerFaults {
    fn plan(&mut self, fault: Fault, at: Seconds, end: Seconds) {
        let until = (at + fault.for_s).min(end).max(at);
        self.changes.push(Change { at: until, fault, begins: false });
        self.changes.push(Change { at, fault, begins: true });
        self.changes.sort_by(|a, b| b.at.total_cmp(&a.at));
    }

    /// Applies the next change that is due. Gives its action, and how many of the busiest makers
    /// it touches and how many are now under that action.
    fn step(&mut self, now: Seconds) -> Option<(Action, u32, u32)> {
        let Change { fault, begins, .. } = self.changes.pop_if(|change| change.at <= now)?;
        match self.in_force.iter().position(|other| *other == fault) {
            Some(index) if !begins => drop(self.in_force.swap_remove(index)),
            _ => self.in_force.push(fault),
        }
        let alike = self.in_force.iter().filter(|other| other.action == fault.action);
        Some((fault.action, fault.count, alike.map(|other| other.count).max().unwrap_or(0)))
    }
}

impl Shard<'_> {
    /// Runs the schedule from `zero`, and waits for the last answers.
    pub(super) fn run_timed(
        &mut self,
        mut agenda: Agenda,
        mut signed: Signed,
        zero: Instant,
    ) -> Result<()> {
        let scenario = &self.workload.scenario;
        let mut end = scenario.duration_s();
        let mut faults = MakerFaults::default();
        for fault in scenario.faults.iter().filter(|f| f.target == Target::Makers && !f.mid_settle)
        {
            faults.plan(*fault, fault.at_s, end);
        }
        let precedence = Precedence::take(self.precedence);
        while Instant::now() < zero {
            self.turn(zero.saturating_duration_since(Instant::now()).min(IDLE_WAIT))?;
        }
        self.desk.wait_for_lulls(true);
        self.desk.take_lateness();
        let mut meter = Meter::new(zero);
        let mut last_change = (0, Duration::ZERO);
        loop {
            let clock = meter.now();
            let now = clock.as_secs_f64();
            match self.cue()? {
                Some(Cue::MidSettle(index)) => faults.plan(scenario.faults[index], now, end),
                Some(Cue::Enough) => {
                    agenda.give_up();
                    signed.give_up();
                    end = now;
                }
                Some(other) => bail!("the lead said {other:?} during the run"),
                None => {}
            }
            while let Some((action, touched, faulted)) = faults.step(now) {
                self.fault_makers(action, touched, faulted);
            }
            let mut next = agenda.next_at().or(signed.next_at(clock));
            if meter.waiting_bytes() > self.waiting_bytes_max && next.is_some() {
                agenda.give_up();
                signed.give_up();
                let (thread, waiting) = (self.share.first(), meter.waiting());
                self.desk.books.wrongs.push(format!(
                    "load thread {thread} stopped offering at {now:.0} s, \
                     with {waiting} operations and calls unanswered"
                ));
            }
            let mut ops = 0;
            while ops < OPS_PER_TURN
                && let Some(mut due) = agenda.pop(clock)
            {
                if self.is_null && matches!(due.offer, Offer::Call { .. }) {
                    due.offer = Offer::Unmeasured;
                }
                ops += due.ops.len();
                meter.offered(due.offer);
                self.desk.submit(due.client, due.ops, due.offer, zero + due.at);
            }
            ops = 0;
            while ops < OPS_PER_TURN
                && let Some(due) = signed.pop(clock)
            {
                ops += due.action.ops.len();
                meter.offered(due.offer);
                self.desk.post(self.bots[due.bot].socket, due.action, due.offer, zero + due.at);
            }

            next = agenda.next_at().into_iter().chain(signed.next_at(clock)).min();
            let patience = next.map_or(IDLE_WAIT, |at| at.saturating_sub(meter.now()));
            self.desk.turn(patience.min(IDLE_WAIT), |news| meter.hear(news))?;
            let is_lull = self.desk.is_lull();
            if is_lull {
                agenda.draw_ahead(clock);
            }
            if self.report_is_due() && (is_lull || self.reported.elapsed() > 2 * REPORT_EVERY) {
                self.keep_tally(meter.take());
                self.report()?;
            }
            if now < end || next.is_some() || meter.waiting() != last_change.0 {
                last_change = (meter.waiting(), clock);
            } else if meter.waiting() == 0 || clock > last_change.1 + DRAIN_PATIENCE {
                self.keep_tally(meter.finish());
                self.tally.threads_with_precedence = precedence.is_some().into();
                self.desk.wait_for_lulls(false);
                return Ok(());
            }
        }
    }

    fn keep_tally(&mut self, measured: Tally) {
        let lateness = self.desk.take_lateness();
        self.tally =
            Tally { send_lateness: lateness.send, read_lateness: lateness.read, ..measured };
        if self.share.is_of_bystanders() {
            self.tally.count_as_bystanders();
        }
    }

    fn fault_makers(&mut self, action: Action, touched: u32, faulted: u32) {
        let bots =
            self.bots.iter().filter(|bot| bot.rank < touched).map(|bot| (bot.socket, bot.rank));
        let natives = self.senders_below(touched).to_vec();
        for (client, rank) in natives.into_iter().enumerate().chain(bots) {
            match action {
                Action::Pause => self.desk.set_reading(client, rank >= faulted),
                _ => self.desk.set_connected(client, rank >= faulted),
            }
        }
    }
}
