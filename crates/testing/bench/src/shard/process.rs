//! A load process: starts its threads, and links each to the lead.

use super::{REPORT_EVERY, Shard};
use crate::desk::{Desk, Witness};
use crate::layout::Share;
use crate::link::{self, Cue, Hello, LINK_VERSION, ToLead};
use crate::roster::Roster;
use crate::swarm::Gateway;
use crate::{BenchArgs, measure::Tally, workload::Workload};
use anyhow::{Context, Result};
use crossbeam_channel::Receiver;
use kestrel_net::{Address, ClusterConfig, LinkReader, LinkWriter, Linker, NodeName};
use std::time::{Duration, Instant};
use tokio::{runtime::Runtime, sync::mpsc::UnboundedSender};

/// How long the lead may take to appear. On another machine, someone has to start it.
pub const JOIN_PATIENCE: Duration = Duration::from_secs(600);
/// Unanswered preloading operations over all threads. More would be refused as overload.
const PRELOAD_WINDOW: u32 = 400_000;
/// Up to this many resting orders, the checker follows each one. Beyond, it keeps digests.
const EXACT_ORDERS_MAX: u64 = 4_000_000;

/// What the threads of one process have in common.
struct Process<'a> {
    workload: &'a Workload,
    roster: Roster,
    gateways: Vec<Gateway>,
    args: &'a BenchArgs,
    threads: usize,
    lead: &'a Address,
    linker: Linker,
    /// Carries the links, so that encoding a report never delays a load thread.
    runtime: Runtime,
}

/// Runs one load process's threads to the end of the run.
pub fn run_process(
    workload: &Workload,
    config: &ClusterConfig,
    lead: &Address,
    shares: &[Share],
    args: &BenchArgs,
) -> Result<()> {
    let process = &Process {
        workload,
        roster: Roster::new(workload, config)?,
        gateways: Gateway::all(config, workload.scenario.bots() > 0)?,
        args,
        threads: shares.len(),
        lead,
        linker: Linker::new(config, NodeName::Tool)?,
        runtime: tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()?,
    };
    std::thread::scope(|scope| {
        let spawn = |&share: &Share| {
            let named = std::thread::Builder::new().name(format!("load-{}", share.thread));
            named.spawn_scoped(scope, move || process.run_thread(share))
        };
        for thread in shares.iter().map(spawn).collect::<Result<Vec<_>, _>>()? {
            thread.join().ok().context("a load thread panicked")??;
        }
        Ok(())
    })
}

impl Process<'_> {
    fn run_thread(&self, share: Share) -> Result<()> {
        kestrel_net::priority::Priority::Work.take();
        let link = self.runtime.block_on(self.join(share))?;
        let (cue_sender, cues) = crossbeam_channel::unbounded();
        // Dropping the sender is how the thread learns that the lead is gone.
        let mut cue_sender = Some(cue_sender);
        let pass_on = move |cue| match (cue, &cue_sender) {
            (Some(cue), Some(sender)) => drop(sender.send(cue)),
            _ => cue_sender = None,
        };
        let (to_lead, writing) = self.runtime.block_on(async { link::carry(link, pass_on) });
        let shard = self.shard(share, &to_lead, cues);
        let outcome =
            shard.and_then(|shard| std::thread::scope(|scope| shard.live(scope, self.threads)));
        if let Err(error) = &outcome {
            to_lead.send(ToLead::Failed(format!("{error:#}"))).ok();
        }
        drop(to_lead);
        self.runtime.block_on(writing)?;
        outcome
    }

    async fn join(&self, share: Share) -> Result<(LinkReader, LinkWriter)> {
        let deadline = Instant::now() + JOIN_PATIENCE;
        let (reader, mut writer) = loop {
            match self.linker.connect_to(NodeName::Tool, self.lead).await {
                Err(_) if Instant::now() < deadline => tokio::time::sleep(REPORT_EVERY).await,
                link => break link.with_context(|| format!("cannot reach {}", self.lead))?,
            }
        };
        let scenario = self.workload.scenario.fingerprint();
        writer.send(&Hello { version: LINK_VERSION, scenario, share }).await?;
        Ok((reader, writer))
    }

    fn shard<'a>(
        &'a self,
        share: Share,
        to_lead: &'a UnboundedSender<ToLead>,
        cues: Receiver<Cue>,
    ) -> Result<Shard<'a>> {
        let all_threads = share.threads * share.part.of;
        let exact = self.workload.scenario.resting_orders <= EXACT_ORDERS_MAX;
        let exact_orders = if exact { EXACT_ORDERS_MAX / u64::from(all_threads) } else { 0 };
        let witness = Witness::new(self.args.history.as_deref(), exact_orders as usize)?;
        let window = (PRELOAD_WINDOW / all_threads) as usize;
        Ok(Shard {
            workload: self.workload,
            roster: &self.roster,
            share,
            senders: share.senders(self.workload),
            desk: Desk::new(self.gateways.clone(), witness, window)?,
            bots: Vec::new(),
            to_lead,
            cues,
            tally: Tally::default(),
            reported: Instant::now(),
            is_null: false,
            waiting_bytes_max: (u64::from(self.args.unanswered_mib) << 20) / self.threads as u64,
            precedence: self.args.precedence,
        })
    }
}
