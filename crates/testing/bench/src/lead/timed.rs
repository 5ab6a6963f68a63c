//! The lead's part in the timed run, and in reading the venue afterwards.

use super::Lead;
use super::faults::Saboteur;
use super::usage::Usage;
use crate::link::Cue;
use crate::measure::{Levels, Observed, show_ms};
use crate::programs::Programs;
use anyhow::{Context, Result};
use kestrel_check::Record;
use kestrel_net::NodeName;
use kestrel_types::*;
use std::time::{Duration, Instant};

/// Time for the cue to reach every load thread.
const NOTICE: Duration = Duration::from_millis(150);
const LEVELS_EVERY_S: u64 = 30;
/// How long the engine may go on liquidating after the last price.
const LIQUIDATION_PATIENCE: Duration = Duration::from_secs(10);
const QUEUE_PATIENCE: Duration = Duration::from_secs(60);
/// How long a replica that came back may take to catch up after the run.
const RECOVERY_PATIENCE: Duration = Duration::from_secs(180);

impl Lead<'_> {
    pub(super) fn run_timed(
        &mut self,
        programs: Programs,
        replica_faults: bool,
    ) -> Result<Observed> {
        let scenario = &self.workload.scenario;
        let (first, zero) = self.next_boundary()?;
        let (after, spins_per_us) = (zero - Instant::now(), programs.spins_per_us);
        self.crew.cue(&Cue::Start { after, programs });
        // Until then, the prices of the setup go on.
        self.wait_up_to(Duration::MAX, |_| Instant::now() + NOTICE >= zero)?;
        if !self.is_null {
            self.venue.start(zero);
        }
        let saboteur = Saboteur {
            local: self.local.clone(),
            config: self.config.clone(),
            linker: self.linker.clone(),
            replicas: self.replicas.clone(),
            mail: self.mailbox.0.clone(),
            builds: self.builds.clone(),
        };
        let mut faults = saboteur.start(scenario, zero.into(), replica_faults);
        self.wait_up_to(Duration::MAX, |_| Instant::now() >= zero)?;
        self.say(format!("running for {} s", scenario.duration_s()));
        self.zero = Some(zero);

        let (state_bytes, term) = (self.replicas.mark_time_zero(), self.replicas.term());
        let (mut length, mut usage) =
            (Duration::from_secs_f64(scenario.duration_s()), Usage::new()?);
        usage.sample(&self.processes());
        let (mut levels, mut outcomes, mut calm_s) = (Vec::new(), Vec::new(), 0);
        for second in 1..=scenario.duration_s().ceil() as u64 {
            let until = zero + Duration::from_secs(second).min(length);
            self.wait_timing_liquidations(Duration::MAX, |_| Instant::now() >= until)?;
            usage.sample(&self.processes());
            self.show_second(second);
            if second.is_multiple_of(LEVELS_EVERY_S) {
                levels.push(self.levels(second, &usage));
            }
            while let Some(outcome) = faults.try_join_next() {
                outcomes.push(outcome?);
            }
            calm_s += u32::from(faults.is_empty());
            if scenario.after_faults_s.is_some_and(|after| calm_s > after) {
                self.crew.cue(&Cue::Enough);
                length = until - zero;
                break;
            }
        }
        // The first slow block with the run's calls settles two boundaries in.
        let replicas = self.replicas.report(Boundary(first.0 + 2)..=Boundary(u64::MAX));
        let windows = self.replicas.windows(zero);
        let elections = self.replicas.term().saturating_sub(term);
        self.wait_timing_liquidations(LIQUIDATION_PATIENCE, |lead| lead.venue.has_liquidated())?;
        self.venue.stop_timing_liquidations();
        self.await_crew()?;

        let mut caused = Vec::new();
        outcomes.extend(self.runtime.block_on(faults.join_all()));
        for outcome in outcomes {
            match outcome {
                Ok(report) => caused.extend(report),
                Err(error) => self.problems.push(format!("{error:#}")),
            }
        }
        let liquidation_waits = std::mem::take(&mut self.venue.liquidation_waits);
        let processes = usage.report(length);
        Ok(Observed {
            null_venue: self.is_null,
            length_s: length.as_secs_f64(),
            spins_per_us,
            vault_position_left: None,
            state_bytes,
            replicas,
            windows,
            elections,
            faults: caused,
            processes,
            levels,
            machine_cores: usage.machine_cores(),
            stolen_s: usage.stolen_s(),
            liquidation_waits,
        })
    }

    /// Gives what is left of the vaults' positions. The measurements stand even if the venue
    /// cannot be read.
    pub(super) fn finish(&mut self, programs: &Programs) -> Option<f64> {
        if self.is_null {
            self.crew.cue(&Cue::Done);
            return None;
        }
        self.close().and_then(|()| self.vault_position_left(programs)).unwrap_or_else(|error| {
            self.problems.push(format!("the closing checks did not finish: {error:#}"));
            None
        })
    }

    /// Stops all trading, has every account read, and waits for the replicas' last hashes.
    fn close(&mut self) -> Result<()> {
        self.zero = None;
        self.say("reading the accounts, and waiting for every replica to be level");
        let deadline = Instant::now() + QUEUE_PATIENCE;
        while self.venue_info()?.1.queued_calls > 0 {
            anyhow::ensure!(Instant::now() < deadline, "the call queue did not empty");
        }
        let markets = (0..self.workload.scenario.markets).map(MarketId);
        self.venue.administer(
            markets.map(|market| Admin::SetStatus { market, status: MarketStatus::Halted }),
        );
        self.finish_chores("halting the markets")?;
        // A large cancel-all removes its orders over several blocks, and a round pays funding so.
        let (mut head, mut venue) = self.venue_info()?;
        loop {
            self.venue.desk.books.catch_up_to(head.id.next().next());
            let before = (venue.open_orders, venue.funding);
            (head, venue) = self.venue_info()?;
            if (venue.open_orders, venue.funding) == before {
                break;
            }
        }
        self.crew.cue(&Cue::Quiet { since: head.id, accounts: venue.accounts });
        self.venue.desk.books.witness.see(Record::ClosingVenue(venue));
        if let (_, Reply::Rules(rules)) = self.ask(Query::Rules)?
            && rules.caps_positions()
            && let (_, Reply::Fund(fund)) = self.ask(Query::Fund)?
        {
            self.venue.desk.books.witness.see(Record::ClosingFund(fund));
        }
        if let (block, Reply::Account(info)) = self.ask(Query::Account(self.roster.deployer()))? {
            self.venue.desk.books.witness.see(Record::ClosingAccount { block, info });
        }
        self.await_crew()?;
        self.crew.cue(&Cue::Done);
        if let Err(error) = self.await_level(RECOVERY_PATIENCE) {
            self.problems.push(format!("{error:#}"));
        }
        Ok(())
    }

    /// The next boundary that leaves enough notice, and when it is.
    fn next_boundary(&mut self) -> Result<(Boundary, Instant)> {
        self.venue.closed = None;
        self.wait_up_to(QUEUE_PATIENCE, |lead| {
            lead.venue.closed.is_some_and(|(head, _)| head.id.lane == Lane::Fast)
        })?;
        let (head, heard) = self.venue.closed.context("no block has closed")?;
        let notice = ((NOTICE + self.crew.notice).as_millis() as u64).div_ceil(BLOCK_MS);
        let boundary = Boundary((head.id.number.0 + notice).div_ceil(BLOCKS_PER_BOUNDARY));
        Ok((
            boundary,
            heard + Duration::from_millis((boundary.block().0 - head.id.number.0) * BLOCK_MS),
        ))
    }

    fn wait_timing_liquidations(
        &mut self,
        patience: Duration,
        done: impl Fn(&Self) -> bool,
    ) -> Result<bool> {
        self.wait_up_to(patience, |lead| {
            lead.venue.time_liquidations();
            done(lead)
        })
    }

    /// Shows the latest second whose orders should all have been reported.
    fn show_second(&self, elapsed: u64) {
        let Some(number) = elapsed.checked_sub(2) else { return };
        let tally = &self.crew.tally;
        let second = tally.seconds.get(&(number as u32)).cloned().unwrap_or_default();
        self.say(format!(
            "second {number:>3}: {:>8} acknowledged, {} refused, p99 {}; \
             calls so far: {} committed, {} reverted",
            second.acknowledged,
            second.refused,
            show_ms(second.order_waits.quantile_ms(0.99)),
            tally.calls.committed,
            tally.calls.reverted,
        ));
    }

    fn levels(&self, at_s: u64, usage: &Usage) -> Levels {
        let (state_bytes, disk_bytes) = self.replicas.sizes();
        let (replica_memory_bytes, replica_files) = usage.totals("replica");
        let (gateway_memory_bytes, gateway_files) = usage.totals("gateway");
        let open_files = replica_files + gateway_files;
        Levels {
            at_s,
            state_bytes,
            disk_bytes,
            replica_memory_bytes,
            gateway_memory_bytes,
            open_files,
        }
    }

    /// The names and ids of the run's processes on this machine.
    fn processes(&self) -> Vec<(String, u32)> {
        let mut all = vec![("lead".to_string(), std::process::id())];
        all.extend((1..).zip(self.loaders.pids()).map(|(n, pid)| (format!("load-{n}"), pid)));
        // A fault holds the lock while a large process dies.
        if let Some(cluster) = self.local.as_ref().and_then(|cluster| cluster.try_lock()) {
            let replicas = self.config.replicas.iter().map(|node| NodeName::Replica(node.id));
            let gateways = self.config.gateways.iter().map(|node| NodeName::Gateway(node.id));
            let named = |node: NodeName| Some((node.to_string(), cluster.pid(node)?));
            all.extend(replicas.chain(gateways).filter_map(named));
        }
        all
    }
}
