//! Shows what clients send and get to the checker, and writes it to the history file.
//!
//! Both happen on a thread of low priority, so that they use the moments when cores are idle and
//! hold up no request. Every record is still checked: if that thread is far behind, its desk waits.

use super::cadence::Cadence;
use anyhow::{Context, Result};
use crossbeam_channel::{Receiver, Sender};
use kestrel_check::{Checker, HistoryWriter, Record, Summary};
use kestrel_types::Millis;
use std::path::Path;
use std::time::{Duration, SystemTime};
use std::{sync::mpsc, thread};

/// A batch ends once its records hold this many operations and events.
const BATCH_WEIGHT: usize = 512;
/// About twenty seconds of one load thread's records at its busiest.
const BATCHES_MAX: usize = 4_096;
/// So many are kept back until their desk has a lull: several blocks' worth.
const KEPT_MAX: usize = 64;
/// While a block closes, the checker sleeps so long at a time.
const NAP: Duration = Duration::from_millis(5);

/// The wall clock, which every observer of a run shares.
pub fn wall_clock() -> Millis {
    Millis(SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64))
}

#[derive(Debug)]
struct Batch {
    records: Vec<(Millis, Record)>,
    wants_summary: bool,
    cadence: Cadence,
}

#[derive(Debug)]
pub struct Witness {
    records: Vec<(Millis, Record)>,
    weight: usize,
    kept: Vec<Batch>,
    /// Unlike a `crossbeam` one, its receiver sleeps without first yielding its core again and again.
    batches: mpsc::SyncSender<Batch>,
    summaries: Receiver<Result<Summary>>,
    checker: thread::JoinHandle<()>,
    now: Millis,
    pub(super) cadence: Cadence,
    /// The null venue keeps no promise, so nothing of it is shown.
    pub is_blind: bool,
}

impl Witness {
    /// Follows up to `exact_orders` live orders one by one, and the rest by digest.
    pub fn new(history: Option<&Path>, exact_orders: usize) -> Result<Self> {
        let history = history.map(HistoryWriter::append_to).transpose();
        let history = history.context("cannot open the history")?;
        let (batches, inbox) = mpsc::sync_channel(BATCHES_MAX);
        let (outbox, summaries) = crossbeam_channel::unbounded();
        let checker = thread::Builder::new().name("checker".into()).spawn(move || {
            kestrel_net::priority::Priority::Spare.take();
            let checker = Checker::with_exact_orders_max(exact_orders);
            let last = check(checker, history, &inbox, &outbox);
            _ = outbox.send(last.context("cannot write the history"));
        })?;
        let (records, weight, kept, cadence, is_blind) = Default::default();
        let now = wall_clock();
        Ok(Self { records, weight, kept, batches, summaries, checker, now, cadence, is_blind })
    }

    /// Reads the clock for the records that follow. Called between reading sockets and decoding,
    /// it never dates an answer too early, nor a request too late.
    pub fn tick(&mut self) {
        self.now = wall_clock();
    }

    pub fn is_near_close(&self) -> bool {
        self.cadence.is_near_close(self.now)
    }

    pub fn see(&mut self, record: Record) {
        if self.is_blind {
            return;
        }
        self.weight += match &record {
            Record::Sent(request) => request.ops.len(),
            Record::Update { update, .. } | Record::FirstAnswer { update, .. } => {
                update.events.len()
            }
            Record::Orders { orders, .. } => orders.len(),
            _ => 0,
        }
        .max(1);
        self.records.push((self.now, record));
        if self.weight >= BATCH_WEIGHT {
            self.end_batch(false);
        }
    }

    fn end_batch(&mut self, wants_summary: bool) {
        let room = Vec::with_capacity(self.records.len());
        let records = std::mem::replace(&mut self.records, room);
        self.weight = 0;
        self.kept.push(Batch { records, wants_summary, cadence: self.cadence });
        if self.kept.len() >= KEPT_MAX {
            self.pass_on();
        }
    }

    /// Lets the checker work on the whole batches so far.
    pub fn pass_on(&mut self) {
        // If the thread has ended, its last summary says why.
        self.kept.drain(..).for_each(|batch| _ = self.batches.send(batch));
    }

    /// Asks for a summary, and gives those that have come since the last call. Fails if the
    /// history is no longer being written.
    pub fn summarise(&mut self) -> Result<Summary> {
        self.end_batch(true);
        merged(self.summaries.try_iter())
    }

    /// Waits until everything is checked.
    pub fn finish(mut self) -> Result<Summary> {
        self.end_batch(true);
        self.pass_on();
        drop(self.batches);
        self.checker.join().ok().context("the checker crashed")?;
        merged(self.summaries.iter())
    }
}

/// Gives the last summary once there can be no more batches.
fn check(
    mut checker: Checker,
    mut history: Option<HistoryWriter>,
    batches: &mpsc::Receiver<Batch>,
    summaries: &Sender<Result<Summary>>,
) -> std::io::Result<Summary> {
    for Batch { records, wants_summary, cadence } in batches {
        while cadence.is_near_close(wall_clock()) {
            thread::sleep(NAP);
        }
        for (at, record) in records {
            history.as_mut().map_or(Ok(()), |history| history.write(at, &record))?;
            checker.observe(at, record);
        }
        if wants_summary {
            // Flushed each time, so that a run that is killed leaves a history that can be checked.
            history.as_mut().map_or(Ok(()), HistoryWriter::flush)?;
            _ = summaries.send(Ok(checker.take_summary()));
        }
    }
    Ok(checker.into_summary())
}

fn merged(mut summaries: impl Iterator<Item = Result<Summary>>) -> Result<Summary> {
    let mut all = summaries.next().transpose()?.unwrap_or_default();
    for summary in summaries {
        all.merge(summary?);
    }
    Ok(all)
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_types::*;

    #[test]
    fn every_record_is_checked_and_so_a_gap_before_the_last_is_found() {
        let mut witness = Witness::new(None, 0).unwrap();
        let mut all = Summary::default();
        for seq in (1..=2_000).chain([2_002]) {
            let (market, seq, bids, asks) = (MarketId(0), BookSeq(seq), Vec::new(), Vec::new());
            let delta = BookLevels { market, seq, bids, asks };
            witness.see(Record::Book { reader: 0, block: BlockHead::default(), delta });
            if seq.0 % 700 == 0 {
                all.merge(witness.summarise().unwrap());
            }
        }
        all.merge(witness.finish().unwrap());
        let verdict = all.finish();
        assert_eq!(verdict.coverage.stream_items, 2_001);
        assert!(format!("{verdict:?}").contains("item 2002"), "{verdict:?}");
    }
}
