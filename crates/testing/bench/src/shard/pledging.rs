//! A load thread's secured borrowers pledge their shares.

use super::{IDLE_WAIT, Shard};
use crate::desk::News;
use crate::pledges::PLEDGES_QUEUED_MAX;
use crate::programs::Programs;
use anyhow::{Result, bail};
use kestrel_types::{Event, Op};
use std::time::Instant;

impl Shard<'_> {
    pub(super) fn pledge(&mut self, programs: &Programs) -> Result<()> {
        let (workload, share, senders) = (self.workload, self.share, self.senders.clone());
        let own = |(sender, instance)| Some((senders.binary_search(&sender).ok()?, instance));
        let mut pledgers = workload.pledgers().into_iter().filter_map(own).peekable();
        let calls_max = 2 * share.among(PLEDGES_QUEUED_MAX).count().max(1);
        let (mut queued, mut failure, began) = (0, None, Instant::now());
        while queued > 0 || pledgers.peek().is_some() {
            for (client, instance) in pledgers.by_ref().take((calls_max - queued) / 2) {
                let calls = programs.pledge(workload, instance).map(|call| Op::Call(call.into()));
                self.desk.books.errands.queue.push_back((client, calls.into_iter().collect()));
                queued += 2;
            }
            self.desk.turn(IDLE_WAIT, |news| {
                let News::Update { update, .. } = news else { return };
                for event in &update.events {
                    let Event::Receipt(receipt) = event else { continue };
                    queued -= 1;
                    failure = failure.take().or(receipt.outcome.clone().err());
                }
            })?;
            if let Some(why) = failure {
                bail!("shares could not be pledged: {why}");
            }
            if self.report_is_due() {
                self.report()?;
            }
            self.desk.check_progress(began, "pledging shares")?;
        }
        Ok(())
    }
}
