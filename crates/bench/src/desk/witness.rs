//! Shows what clients send and get to the checker, and writes it to the history file.

use anyhow::{Context, Result};
use kestrel_check::{Checker, HistoryWriter, Record, Summary};
use kestrel_types::Millis;
use std::path::Path;
use std::time::SystemTime;

/// The wall clock, which every observer of a run shares.
pub fn wall_clock() -> Millis {
    Millis(SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64))
}

#[derive(Debug)]
pub struct Witness {
    checker: Checker,
    history: Option<HistoryWriter>,
    trouble: Option<std::io::Error>,
    now: Millis,
}

impl Witness {
    /// Follows up to `exact_orders` live orders one by one, and the rest by digest.
    pub fn new(history: Option<&Path>, exact_orders: usize) -> Result<Self> {
        let history = history.map(HistoryWriter::append_to).transpose();
        let history = history.context("cannot open the history")?;
        Ok(Self {
            checker: Checker::with_exact_orders_max(exact_orders),
            history,
            trouble: None,
            now: wall_clock(),
        })
    }

    /// Reads the clock for the records that follow. Called between reading sockets and decoding,
    /// it never dates an answer too early, nor a request too late.
    pub fn tick(&mut self) {
        self.now = wall_clock();
    }

    pub fn see(&mut self, record: Record) {
        let now = self.now;
        if let Some(Err(error)) = self.history.as_mut().map(|history| history.write(now, &record)) {
            (self.history, self.trouble) = (None, Some(error));
        }
        self.checker.observe(now, record);
    }

    /// What was gathered since the last call. Fails if the history is no longer being written.
    pub fn summarise(&mut self) -> Result<Summary> {
        // Flushed each time, so that a run that is killed leaves a history that can be checked.
        let written = self.trouble.take().map_or(Ok(()), Err);
        let written = written.and(self.history.as_mut().map_or(Ok(()), HistoryWriter::flush));
        written.context("cannot write the history")?;
        Ok(self.checker.take_summary())
    }

    pub fn finish(mut self) -> Result<Summary> {
        let mut summary = self.summarise()?;
        summary.merge(self.checker.into_summary());
        Ok(summary)
    }
}
