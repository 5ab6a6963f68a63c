//! The `kestrel replica` command.

use crate::order_records::{keep_backups_last_orders, keep_last_orders};
use crate::{
    folder,
    history::{self, History, Remnant, Settler, Stores},
    later,
    links::{Compression, Links},
    listener::listen,
    patient_disk::PatientDisk,
    peers::Peers,
    records::RecordsArgs,
    rest::{Rest, Rester},
    threads,
    wiring::*,
};
use anyhow::{Context, Result};
use crossbeam_channel::unbounded;
use kestrel_consensus::Start;
use kestrel_disk::{Disk, RealDisk};
use kestrel_log::{Doubt, Log, Witness};
use kestrel_net::priority::Priority;
use kestrel_net::{ClusterConfig, Door, Linker, NodeName, build_name, stop_request};
use kestrel_records::TrailConfig;
use kestrel_replica::{Config, Error, FoundingMark, Input, Kind, RecordsConfig, Stage, Workers};
use kestrel_restore::{Claim, Flags, Standing};
use kestrel_types::{Genesis, Millis, NodeId, Rules};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use tokio::runtime::Runtime;

/// What a start on a full disk needs, a few times over.
const BALLAST_BYTES: u64 = 1 << 20;

/// Run one replica or observer
#[derive(Debug, clap::Args)]
pub struct ReplicaArgs {
    /// The cluster file
    #[arg(long)]
    cluster: PathBuf,
    /// This replica's id in the cluster file
    #[arg(long)]
    id: NodeId,
    /// Its data folder. An empty one is rebuilt from the other replicas
    #[arg(long)]
    data: PathBuf,
    /// Found a new cluster, once every voter is up. A cluster is founded only once
    #[arg(long)]
    create: bool,
    /// The caller has only just written the cluster file, so the founding need not ask the records
    #[arg(long, requires = "create", hide = true)]
    new_venue: bool,
    /// Restore from the best folder of the voters that are given this flag, a majority.
    /// Acknowledged orders that it lacks are lost. Has no effect while the cluster has a leader
    #[arg(long, conflicts_with = "create")]
    trust_disk: bool,
    /// After a restore, or with --trust-disk: begin the new history without these voters, which must
    /// then start empty. Give every other voter the same ids
    #[arg(long, value_name = "IDS", value_delimiter = ',')]
    without: Vec<NodeId>,
    /// A data folder of a history that a restore has abandoned. Withdrawals that it has paid are taken
    /// again, unless they have been. Needed at one start only, and may be repeated
    #[arg(long, value_name = "FOLDER")]
    abandoned: Vec<PathBuf>,
    /// How much of the fill and receipt archive to keep, in MiB [default: half the room on the
    /// folder's volume, from 1 to 64 GiB]
    #[arg(long, overrides_with = "archive_mib")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=1 << 30))]
    archive_mib: Option<u64>,
    #[command(flatten)]
    records: RecordsArgs,
    #[command(flatten)]
    order_records: crate::order_records::OrderRecordsArgs,
    #[command(flatten)]
    backup: crate::continuous::ContinuousArgs,
    /// Threads that run calls ahead of settling [default: three in four cores, from 2 to 8. Replicas on
    /// one host share its cores]
    #[arg(long, value_parser = clap::value_parser!(u8).range(0..=64))]
    planners: Option<u8>,
    /// Threads that accept, match and book orders, up to 16. They sleep when idle. No result depends on their
    /// number, so replicas may differ [default: half the cores, from 1 to 6]
    #[arg(long, overrides_with = "engine_threads")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=16))]
    engine_threads: Option<u8>,
    /// Boundaries from one checkpoint to the next
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=100))]
    checkpoint_every: u64,
    /// How many log entries to keep behind the checkpoint, for replicas that lag, up to 256 MiB [default: 20000]
    #[arg(long)]
    retain_entries: Option<u64>,
    /// Which gateways get their feed compressed, which halves it and delays it by about 3 ms
    #[arg(long, value_enum, default_value_t = Compression::Remote)]
    compress_feeds: Compression,
    /// Support no rules newer than these, as an older build would. It holds an activation back,
    /// and a new cluster starts under them
    #[arg(long, value_name = "VERSION", default_value_t = Rules::NEWEST.0, overrides_with = "rules")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(Rules::NEWEST.0)))]
    rules: u32,
    /// Obey faults that a test injects. Never use this in production
    #[arg(long)]
    allow_faults: bool,
    /// Inject a fault: read the wall clock as this many milliseconds ahead
    #[arg(long, requires = "allow_faults", allow_negative_numbers = true, hide = true)]
    clock_error_ms: Option<i64>,
}

impl ReplicaArgs {
    fn config(&self, cluster: &ClusterConfig, records: &RecordsConfig) -> Config {
        let voters = cluster.replicas.iter().filter(|it| it.voter).map(|it| it.id).collect();
        let genesis = Genesis { keys: cluster.genesis_keys(), time: Millis::ZERO };
        let mut consensus =
            kestrel_consensus::Config::new(self.id, rand::random(), voters, genesis);
        consensus.successors = cluster.successors();
        consensus.start = if self.create { Start::Create } else { Start::Resume };
        consensus.rules = Rules(self.rules);
        if let Some(entries) = self.retain_entries {
            consensus.limits.retain_entries = entries;
        }
        Config {
            planners: self
                .planners
                .map_or(planners(cores(), cluster.on_host_of(self.id)), usize::from),
            load_threads: load_threads(),
            checkpoint_boundaries: self.checkpoint_every,
            build: build_name().into(),
            archive_bytes: self.archive_mib.map(|mib| mib << 20),
            records: Some(records.clone()),
            ballast_bytes: BALLAST_BYTES,
            allow_faults: self.allow_faults,
            refuses_to_wait_in_vain: true,
            is_new_venue: self.new_venue,
            founding_mark: Some(FoundingMark {
                disk: Arc::new(RealDisk::read_only(&cluster.keys_dir())),
                name: format!("replica-{}.founded-{}", self.id, hex::encode(cluster.id)),
            }),
            clock_error_ms: self.clock_error_ms.unwrap_or(0),
            boot: this_boot(),
            stopwatch: Some(elapsed),
            keeps_candles: true,
            notes_recent: true,
            ..Config::new(consensus)
        }
    }

    /// The executor's and the keeper's.
    fn pools(&self) -> std::io::Result<[Workers; 2]> {
        let count = |most| self.engine_threads.map_or((cores() / 2).min(most), usize::from);
        let [threads, hashers] =
            [6, 4].map(|it| NonZeroUsize::new(count(it)).unwrap_or(NonZeroUsize::MIN));
        let hashers = Workers::named_pool(["keeper", "hasher"], hashers, || Priority::Bulk.take())?;
        Ok([Workers::pool(threads, || Priority::Work.take())?, hashers])
    }

    fn cannot_use_folder(&self) -> String {
        format!("cannot use the data folder {}", self.data.display())
    }

    /// Locks the data folder and opens the store of records, which first learns what abandoned folders have paid.
    fn take_folder(
        &self,
        cluster: &ClusterConfig,
        owner: &folder::Owner,
    ) -> Result<(std::fs::File, Option<Standing>, RecordsConfig)> {
        let in_folder = || self.cannot_use_folder();
        RealDisk::new(&self.data).with_context(in_folder)?;
        let mut records = self.records.config(&self.data, owner)?;
        later::keep_notes_if_abandoned(&self.data, &owner.cluster, &records.store);
        history::observer::clear_if_abandoned(&self.data, owner).with_context(in_folder)?;
        let (lock, standing) = folder::claim(&self.data, owner).with_context(in_folder)?;
        records.store.hosts.set(crate::records::hosts_of(cluster));
        records.store.host = Some(cluster.replica(self.id)?.address.to_string());
        self.make_room(cluster, &records).with_context(in_folder)?;
        self.records.note(&self.data).with_context(in_folder)?;
        crate::onlooker::note(&self.data, &self.cluster).with_context(in_folder)?;
        for folder in &self.abandoned {
            later::keep_notes(folder, &owner.cluster, &records.store)?;
        }
        Ok((lock, standing, records))
    }

    /// Opens the store of order records, if it has one, which first gets what abandoned folders have.
    fn take_trail(
        &self,
        owner: &folder::Owner,
        records: &RecordsConfig,
    ) -> Result<Option<TrailConfig>> {
        let (others, hosts) = (self.records.places(&self.data)?.stores, &records.store.hosts);
        let trail = self.order_records.config(owner, &others, hosts)?;
        for folder in &self.abandoned {
            keep_last_orders(folder, (&owner.cluster, hosts), trail.as_ref().map(|it| &it.store));
        }
        Ok(trail)
    }

    fn make_room(&self, cluster: &ClusterConfig, records: &RecordsConfig) -> Result<()> {
        let disk: Arc<dyn Disk> = Arc::new(RealDisk::new(&self.data)?);
        Ok(kestrel_replica::make_room(&disk, &self.config(cluster, records))?)
    }

    /// Tries this build on the folder, and has the peers decide if the two differ.
    fn admit_build(&self, claim: &Claim, linker: &Linker, runtime: &Runtime) -> Result<()> {
        let disk: Arc<dyn Disk> = Arc::new(RealDisk::new(&self.data)?);
        // Nothing else runs yet, and the cluster may be waiting.
        let threads = cores().min(8);
        let dispute = match kestrel_replica::admit_build(disk.clone(), build_name(), threads) {
            Err(Error::Disputed(dispute)) => dispute,
            other => return Ok(other?),
        };
        let ruling = runtime.block_on(history::appeal(dispute, claim, self.door(linker, runtime)?));
        Ok(dispute.settle(ruling.ok_or(Error::Disputed(dispute))?, &*disk, build_name())?)
    }

    fn door(&self, linker: &Linker, runtime: &Runtime) -> Result<Door> {
        let address = linker.credentials().config().replica(self.id)?.address.clone();
        let _within = runtime.enter();
        Door::open(&address, linker.clone())
    }

    fn open(&self, mut config: Config, stores: &Stores) -> Result<Vec<Stage>> {
        let volume = Arc::new(RealDisk::new(&self.data)?);
        let disk = Arc::new(PatientDisk::new(volume.clone()));
        let options = kestrel_log::Options::new(self.id, rand::random());
        // The log's writer does its own waiting, so that a trim can overtake the write that waits.
        let log = Log::open(volume, Witness::for_folder(&self.data)?, options)?;
        let may_found = self.create && !self.new_venue;
        if log.1.state.doubt != Doubt::None && (log.1.state.term > 0 || may_found) {
            let mut end = log.1.base.clone();
            log.1.entries.iter().for_each(|entry| end.advance(entry));
            config.consensus.known_closed = stores.closed_after(end.cursor.block)?;
        }
        let stages = kestrel_replica::open(config, disk.clone(), log, now())?;
        disk.begin_waiting();
        Ok(stages)
    }
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// A planner that waits for a core holds up the calls behind its own, so more than fit only plan less.
fn planners(cores: usize, replicas: usize) -> usize {
    (cores * 3 / 4 / replicas).clamp(2, 8)
}

pub(crate) fn load_threads() -> usize {
    cores().min(6)
}

/// Passes SIGTERM on to the stages, once the result holds them. Until then the replica has nothing
/// to hand over, and its folder bears a crash at any point, so it exits at once.
fn obey_stop_request(runtime: &Runtime) -> Result<Arc<OnceLock<Arc<Wiring>>>> {
    let request = runtime.block_on(async { stop_request() })?;
    let started = Arc::<OnceLock<Arc<Wiring>>>::default();
    let stages = started.clone();
    runtime.spawn(async move {
        request.await;
        stages.get().unwrap_or_else(|| std::process::exit(0)).post(Input::leave());
    });
    Ok(started)
}

/// Runs a replica. It returns after SIGTERM, once another leads, or if the replica has to stop.
pub fn run_replica(args: ReplicaArgs) -> Result<()> {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.on_thread_start(|| Priority::Relay.take());
    let runtime =
        runtime.worker_threads(cores().min(3)).thread_name("sockets").enable_all().build()?;
    let stages = obey_stop_request(&runtime)?;
    let started = start(&args, &runtime, &stages).inspect_err(crate::afresh::start_afresh_if_full);
    let Started { _lock, end, owner, store } = started?;
    let result = end.recv()?.context("the replica has stopped");
    if result.is_err() {
        // `exec` stops ignoring SIGPIPE before it ends the other threads, so none may write to a link.
        runtime.shutdown_timeout(std::time::Duration::from_secs(1));
        history::observer::restart_if_abandoned(&args.data, &owner);
        later::keep_notes_if_abandoned(&args.data, &owner.cluster, &store);
    } else {
        runtime.shutdown_background();
    }
    result
}

struct Started {
    _lock: std::fs::File,
    /// Tells why it has stopped.
    end: crossbeam_channel::Receiver<Result<()>>,
    owner: folder::Owner,
    store: kestrel_records::Store,
}

fn start(
    args: &ReplicaArgs,
    runtime: &Runtime,
    started: &OnceLock<Arc<Wiring>>,
) -> Result<Started> {
    let cluster = ClusterConfig::load(&args.cluster)?;
    let address = &cluster.replica(args.id)?.address;
    let linker = Linker::new(&cluster, NodeName::Replica(args.id))?;
    let in_folder = || args.cannot_use_folder();
    let owner = folder::Owner::new(&cluster, args.id);
    let is_new_disk = !args.create && !args.data.join(folder::IDENTITY_FILE).exists();
    let (_lock, standing, mut records) = args.take_folder(&cluster, &owner)?;
    let order_records = args.take_trail(&owner, &records)?;
    let backup = args.backup.config(&cluster, &args.data, &owner)?;

    let settler = Settler {
        data: &args.data,
        owner: &owner,
        linker: &linker,
        records: &records.store,
        backup: backup.as_ref(),
        flags: Flags {
            id: args.id,
            create: args.create,
            trust_disk: args.trust_disk,
            without: args.without.clone(),
            keeps_rules: Rules(args.rules) < Rules::NEWEST,
            threads: load_threads(),
            seeds: rand::random(),
        },
        is_new_venue: args.new_venue,
        rules: Rules(args.rules),
        clock_error_ms: args.clock_error_ms.unwrap_or(0),
    };
    let running = runtime.block_on(settler.settle(standing)).with_context(in_folder)?;
    args.admit_build(&running.claim_for(None), &linker, runtime).with_context(in_folder)?;
    let sources = history::Sources::new(&running.begun, args.id, &args.abandoned);
    records.lineage = running.begun.lineage();
    keep_backups_last_orders(backup.as_ref(), &records.lineage, order_records.as_ref())?;
    let mut config = args.config(&cluster, &records);
    config.order_records = order_records;
    let history = running.begun.id;
    let stores = Stores { history, records: records.store.clone(), backup: backup.clone() };
    let (ended, end) = unbounded();
    let remnant = Arc::new(Remnant::new(args.id, linker.clone()));
    stores.watch(&address.to_string(), remnant.clone(), &ended)?;
    end.try_recv().unwrap_or(Ok(()))?;
    if is_new_disk && backup.is_none() {
        crate::hearsay::ask_about_backup(&args.data, &cluster, args.id, &linker)?;
    }
    config.backup = backup;
    config.consensus.first_entry = running.begun.first_entry();
    let [workers, hashers] = args.pools().context("cannot start the engine's threads")?;
    (config.workers, config.hashers) = (workers.clone(), hashers.clone());
    let rest = Rest::start()?;
    config.rest = Arc::new({
        let rest = rest.clone();
        move || rest.take(Rester::Background)
    });
    let stages = args.open(config, &stores).with_context(in_folder)?;
    let door = args.door(&linker, runtime)?;

    let (senders, receivers): (Vec<_>, Vec<_>) = stages.iter().map(|_| threads::mailbox()).unzip();
    let history = Arc::new(History::new(
        (args.data.clone(), owner.clone()),
        (running, linker.clone()),
        remnant,
        ended.clone(),
    ));
    let wiring = Arc::new(Wiring {
        ended,
        stages: stages.iter().map(Stage::id).zip(senders).collect(),
        peers: Peers::new(linker.clone(), history, runtime.handle().clone()),
        links: Links::new(args.compress_feeds),
        rest,
        keys_without_controls: <_>::default(),
        holds_forwards: false.into(),
        loads: kestrel_net::priority::Loads::watch(threads::JOBS)?,
    });
    let follower = wiring.clone();
    runtime.spawn(async move { follower.peers.follow_files().await });
    runtime.spawn(crate::records::follow_hosts(linker.clone(), records.store.hosts.clone()));
    runtime.spawn(listen(door, linker, wiring.clone()));
    started.get_or_init(|| wiring.clone());
    let replica = wiring.clone();
    history::tell_addenda(records.clone(), (cluster.clone(), sources), move |input| {
        replica.post(input)
    })?;

    start_stages(stages.into_iter().zip(receivers), &wiring, [&workers, &hashers])?;
    tracing::info!(id = %args.id, %address, build = build_name(), "started");
    Ok(Started { _lock, end, owner, store: records.store })
}

fn start_stages(
    stages: impl Iterator<Item = (Stage, threads::Inbox)>,
    wiring: &Arc<Wiring>,
    [workers, hashers]: [&Workers; 2],
) -> std::io::Result<()> {
    for (stage, inputs) in stages {
        let wiring = wiring.clone();
        let kind = stage.id().kind;
        // A stage with a pool moves to its first thread, and this one only waits for it to end.
        let host = match kind {
            Kind::Executor => workers.clone(),
            Kind::Keeper => hashers.clone(),
            _ => Workers::INLINE,
        };
        let name =
            if host.threads() > 1 { "pool".into() } else { format!("{kind:?}").to_lowercase() };
        std::thread::Builder::new().name(name).spawn(move || {
            let run =
                std::panic::AssertUnwindSafe(|| host.lead(|| threads::run(stage, inputs, &wiring)));
            let _ = wiring.ended.send(match std::panic::catch_unwind(run) {
                Ok(result) => result.map_err(anyhow::Error::from),
                Err(_) => Err(anyhow::anyhow!("one of its invariants is broken")),
            });
        })?;
    }
    Ok(())
}

/// Only Linux tells of it.
fn this_boot() -> Option<kestrel_replica::Boot> {
    let uptime = || {
        let text = std::fs::read_to_string("/proc/uptime").ok()?;
        std::time::Duration::try_from_secs_f64(text.split(' ').next()?.parse().ok()?).ok()
    };
    let id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(kestrel_replica::Boot { id, uptime })
}
