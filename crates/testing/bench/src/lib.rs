//! `kestrel bench`: offers a scenario's load to a cluster, causes its faults, checks what the
//! clients saw against every promise, and reports the waits. `docs/contributors/benchmarks.md` is its manual.
//!
//! The command's own process is the *lead*. It starts the cluster, sets the venue up, plays the
//! oracle and causes the faults. *Load processes*, which are this command again, hold the makers'
//! connections; each of their threads is a *shard* that owns some accounts and shares nothing.
//!
//! `scenario` ← `workload` (what is due when) ← `shard`, `lead` → `desk` (checked clients) →
//! `swarm` (sockets) → `bot` (the Hyperliquid WebSocket).
//! Shards send `measure`ments to the lead over a `link`.

pub mod alone;
mod bot;
mod desk;
mod layout;
mod lead;
mod link;
mod loaders;
mod measure;
mod null;
mod opening;
mod pledges;
mod programs;
mod roster;
mod scenario;
mod shard;
mod swarm;
mod workload;

use anyhow::{Context, Result};
use kestrel_net::{Address, ClusterConfig, say};
use layout::{Layout, Part};
use scenario::Scenario;
use std::path::PathBuf;
use workload::Workload;

/// Runs a load scenario on a fresh local cluster, and checks every promise meanwhile.
#[derive(Clone, Debug, clap::Args)]
pub struct BenchArgs {
    /// The scenario, such as scenarios/smoke.toml.
    pub scenario: PathBuf,
    /// Write the report here, as JSON.
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Record what clients sent and got, for `kestrel check`.
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// Only check the scenario, and say how it would be run.
    #[arg(long)]
    pub dry_run: bool,
    /// Leave out the scenario's faults of replicas and gateways, as when causing them by hand.
    #[arg(long)]
    pub no_replica_faults: bool,
    /// Run against the null venue, which answers at each tenth of a second and does nothing else.
    #[arg(long, conflicts_with_all = ["beside", "history", "next_binary", "last_binary"])]
    pub null: bool,
    /// Run this command's clients through the timed run too. The run fails if the command does.
    #[arg(long, value_name = "COMMAND")]
    pub beside: Option<String>,
    /// Begin the timed run only once that command has made this file.
    #[arg(long, value_name = "FILE", requires = "beside")]
    pub beside_ready: Option<std::path::PathBuf>,
    /// Load threads on this machine [default: as the scenario needs].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=256))]
    pub load_threads: Option<u32>,
    /// A load process whose unanswered requests take about this much offers no more, and the run fails.
    #[arg(long, value_name = "MIB", default_value_t = 5 << 10)]
    pub unanswered_mib: u32,
    /// Lower the niceness of the threads that send and read by this much. Try 10 if the generator was late. It needs
    /// root or CAP_SYS_NICE, and otherwise has no effect.
    // 10 halves the generator's lateness at peak. It is off because the venue then waits for cores
    // instead. Turn it on if a report says that the generator was late. See `journal/keeping-time.md`.
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u8).range(0..=20))]
    pub precedence: u8,

    /// Gateways to start [default: as the scenario needs].
    #[arg(long, value_name = "N", help_heading = LOCAL, conflicts_with = "cluster")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=40))]
    pub gateways: Option<u32>,
    /// Pass an argument to every replica, as in --replica-arg=--flag=value.
    #[arg(long, value_name = "ARG", help_heading = LOCAL, conflicts_with = "cluster")]
    pub replica_arg: Vec<String>,
    /// Pass an argument to every gateway.
    #[arg(long, value_name = "ARG", help_heading = LOCAL, conflicts_with = "cluster")]
    pub gateway_arg: Vec<String>,
    /// The binary that the scenario's `upgrade` moves to [default: this one, which holds its
    /// newest rules back until then].
    #[arg(long, value_name = "FILE", help_heading = LOCAL, conflicts_with = "cluster")]
    pub next_binary: Option<PathBuf>,
    /// The binary that the cluster starts on, and that `roll_back` moves to [default: this one].
    #[arg(long, value_name = "FILE", help_heading = LOCAL, conflicts_with = "cluster")]
    pub last_binary: Option<PathBuf>,
    /// Put the cluster's data and logs in this new folder, and leave them there.
    #[arg(long, value_name = "DIR", help_heading = LOCAL, conflicts_with = "cluster")]
    pub keep: Option<PathBuf>,

    /// Drive this running cluster instead. Its venue must be empty, and is not fit for use after.
    #[arg(long, value_name = "FILE", help_heading = EXISTING)]
    pub cluster: Option<PathBuf>,
    /// Offer part I of N of the load. Part 1 leads, and writes the report.
    #[arg(long, value_name = "I/N", help_heading = EXISTING, requires_all = ["cluster", "lead"])]
    pub part: Option<Part>,
    /// Where part 1 listens for the other parts' measurements.
    #[arg(long, value_name = "HOST:PORT", help_heading = EXISTING, requires = "part")]
    pub lead: Option<Address>,
    /// Be this gateway of the null venue, in place of the real one. It ignores the scenario.
    #[arg(long, value_name = "ID", help_heading = EXISTING, requires = "cluster")]
    pub null_gateway: Option<u32>,

    /// Be this load process of the part.
    #[arg(long, hide = true, requires = "part")]
    pub load_process: Option<u32>,
}

const LOCAL: &str = "The local cluster";
const EXISTING: &str = "An existing cluster";

impl BenchArgs {
    fn own_part(&self) -> Part {
        self.part.unwrap_or(Part { number: 1, of: 1 })
    }

    fn gateway_count(&self, scenario: &Scenario) -> u32 {
        self.gateways.unwrap_or(layout::gateways_for(scenario))
    }

    fn layout(&self, scenario: &Scenario) -> Layout {
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
        // Beside a local cluster too, a thread that is idle costs little and one that is full is late.
        let cores = if self.cluster.is_some() { cores } else { cores * 3 / 4 };
        Layout::new(scenario, self.own_part(), cores, self.load_threads)
    }
}

/// Runs `kestrel bench`. Fails if a promise was broken.
pub fn run(args: BenchArgs) -> Result<()> {
    if let Some((id, cluster)) = args.null_gateway.zip(args.cluster.as_ref()) {
        return null::serve(&ClusterConfig::load(cluster)?, id);
    }
    let workload = Workload::new(Scenario::load(&args.scenario)?);
    anyhow::ensure!(
        !args.null || workload.scenario.bots() == 0,
        "the null venue has no WebSocket, so `web_share` must be 0"
    );
    if args.dry_run {
        let scenario = &workload.scenario;
        let (layout, fingerprint) = (args.layout(scenario), scenario.fingerprint());
        say!(
            "scenario {fingerprint:016x}: {} s, {} gateways, {} load threads in {} processes",
            scenario.duration_s(),
            args.gateway_count(scenario),
            layout.threads(),
            layout.processes
        )?;
        return Ok(());
    }
    if let (Some(history), None) = (&args.history, args.load_process) {
        let made = std::fs::File::create(history);
        made.with_context(|| format!("cannot write the history {}", history.display()))?;
    }
    let part = args.own_part();
    match (&args.cluster, &args.lead, args.load_process) {
        (Some(cluster), Some(lead), Some(process)) => {
            let shares: Vec<_> = args.layout(&workload.scenario).shares(part, process).collect();
            let config = ClusterConfig::load(cluster)?;
            shard::run_process(&workload, &config, lead, &shares, &args)
        }
        (Some(cluster), Some(lead), None) if part.number > 1 => {
            anyhow::ensure!(args.report.is_none(), "only part 1 writes the report");
            anyhow::ensure!(args.beside.is_none(), "only part 1 runs a command beside the load");
            let config = ClusterConfig::load(cluster)?;
            _ = say!("Offering part {part} of the load. The lead at {lead} shows the progress.");
            loaders::Loaders::start(&args, &workload.scenario, &config, lead)?.wait()
        }
        _ => lead::run(&args, &workload),
    }
}
