//! The process that leads a run from the cluster's start to the report.
//!
//! It is one thread, which keeps the venue's own clients going whenever it waits. Links and
//! faults run as background tasks, and reach it by [`Mail`].

mod crew;
mod faults;
mod guest;
mod replicas;
mod setup;
mod timed;
mod upgrade;
mod usage;
mod vaults;
mod venue;

use crate::desk::Witness;
use crate::link::{Cue, Hello, ToLead};
use crate::loaders::{Loaders, interrupted};
use crate::measure::Report;
use crate::programs::Programs;
use crate::roster::Roster;
use crate::{BenchArgs, workload::Workload};
use anyhow::{Context, Result, bail, ensure};
use crew::Crew;
use crossbeam_channel::{Receiver, Sender};
use guest::Guest;
use kestrel_check::Record;
use kestrel_local::{LocalCluster, Options};
use kestrel_net::{Address, ClusterConfig, Linker, NodeName};
use kestrel_types::*;
use parking_lot::Mutex;
use replicas::Replicas;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::{net::TcpListener, runtime::Runtime, sync::mpsc::UnboundedSender};
use venue::Venue;

const INSPECT_EVERY: Duration = Duration::from_millis(250);
const GUEST_PATIENCE: Duration = Duration::from_secs(300);
const SHOW_PRELOAD_EVERY: Duration = Duration::from_secs(5);

/// From a background task.
#[derive(Debug)]
enum Mail {
    /// A load thread's link has opened.
    Joined(usize, Hello, UnboundedSender<Cue>),
    /// That link's next message, or its end.
    From(usize, Option<ToLead>),
    Saw(Record),
    MidSettle(usize),
    Say(String),
    Interrupted,
}

struct Lead<'a> {
    workload: &'a Workload,
    roster: &'a Roster,
    config: ClusterConfig,
    linker: Linker,
    runtime: &'a Runtime,
    mailbox: (Sender<Mail>, Receiver<Mail>),
    loaders: Loaders,
    local: Option<Arc<Mutex<LocalCluster>>>,
    builds: Arc<upgrade::Builds>,
    guest: Option<Guest>,
    crew: Crew,
    venue: Venue<'a>,
    replicas: Replicas,
    is_null: bool,
    began: Instant,
    inspected: Instant,
    /// Set during the timed run, when a node's death is a finding and not a reason to stop.
    zero: Option<Instant>,
    /// What made the run other than its scenario.
    problems: Vec<String>,
}

/// Leads a run, and reports on it. Fails if a promise was broken.
pub fn run(args: &BenchArgs, workload: &Workload) -> Result<()> {
    let scenario = &workload.scenario;
    if args.cluster.is_some() && !args.no_replica_faults && !args.null {
        faults::check_remote(scenario)?;
    }
    let report_file = args.report.as_ref().map(|path| {
        std::fs::File::create(path)
            .with_context(|| format!("cannot write the report {}", path.display()))
    });
    let report_file = report_file.transpose()?;
    let report = measure(args, workload)?;
    if let Some(file) = report_file {
        report.write(file).context("cannot write the report")?;
    }
    let printed = kestrel_net::print_line(report.to_string().trim_end());
    ensure!(report.violations.is_empty(), "{} violations", report.violations.len());
    Ok(printed?)
}

fn measure(args: &BenchArgs, workload: &Workload) -> Result<Report> {
    let (scenario, began) = (&workload.scenario, Instant::now());
    // Before anything else runs on this machine.
    let spins_per_us =
        scenario.spins_per_us.unwrap_or_else(kestrel_examples::spins_per_microsecond);
    // Later, working them out would hold up the oracle.
    workload.thin_funds();
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let _entered = runtime.enter();
    let mailbox = crossbeam_channel::unbounded();
    let mail = mailbox.0.clone();
    runtime.spawn(async move { interrupted().await.map(|()| mail.send(Mail::Interrupted).ok()) });

    let builds =
        Arc::new(upgrade::Builds::new(args.last_binary.clone(), args.next_binary.clone())?);
    let (mut config, local) = match &args.cluster {
        Some(file) => (ClusterConfig::load(file)?, None),
        None => {
            let cluster = start_cluster(args, workload, &builds.old)?;
            (cluster.config().clone(), Some(Arc::new(Mutex::new(cluster))))
        }
    };
    ensure!(
        !scenario.tls || config.gateways.iter().all(|gateway| !gateway.address.is_loopback()),
        "the scenario has `tls = true`, but this cluster has a gateway on loopback, without TLS"
    );
    let (linker, roster) = (Linker::new(&config, NodeName::Tool)?, Roster::new(workload, &config)?);
    config.replicas.retain(|_| !args.null);
    let mut address = args.lead.clone().unwrap_or(Address::loopback(0));
    let listener = address.bind(|socket| socket.set_nonblocking(true));
    let listener = runtime.block_on(async { listener.and_then(TcpListener::from_std) });
    let listener = listener.with_context(|| format!("cannot listen at {address}"))?;
    address.port = listener.local_addr()?.port();
    runtime.spawn(crew::accept(listener, linker.clone(), mailbox.0.clone()));

    let mut witness = Witness::new(args.history.as_deref(), 0)?;
    witness.is_blind = args.null;
    let mut lead = Lead {
        loaders: Loaders::start(args, scenario, &config, &address)?,
        crew: Crew::new(scenario, args.own_part().of),
        venue: Venue::connect(workload, &roster, &config, witness)?,
        replicas: Replicas::watch(&config, &linker, &mailbox.0),
        workload,
        roster: &roster,
        config,
        linker,
        runtime: &runtime,
        mailbox,
        local,
        builds,
        guest: None,
        is_null: args.null,
        began,
        inspected: began,
        zero: None,
        problems: Vec::new(),
    };
    let (replicas, gateways) = (lead.config.replicas.len(), lead.config.gateways.len());
    let threads = args.layout(scenario).threads();
    lead.say(format!("{replicas} replicas, {gateways} gateways, {threads} load threads here"));
    let programs = lead.set_up(Programs::at_speed(spins_per_us))?;
    lead.guest = args.beside.as_ref().map(|it| Guest::start(it, &lead.config)).transpose()?;
    if let Some(file) = &args.beside_ready {
        let is_ready = lead.wait_up_to(GUEST_PATIENCE, |_| file.exists())?;
        ensure!(is_ready, "the command beside the load did not make {}", file.display());
    }
    let mut observed = lead.run_timed(programs.clone(), !args.no_replica_faults && !args.null)?;
    lead.await_guest()?;
    observed.vault_position_left = lead.finish(&programs);

    let Lead { mut crew, venue, replicas, problems, .. } = lead;
    crew.summary.merge(venue.desk.books.witness.finish()?);
    let wrongs = [crew.wrongs, venue.desk.books.wrongs, problems].concat();
    Ok(Report::new(&crew.tally, observed, replicas.recoveries(), crew.summary.finish(), wrongs))
}

fn start_cluster(
    args: &BenchArgs,
    workload: &Workload,
    old: &upgrade::Build,
) -> Result<LocalCluster> {
    if let Some(dir) = &args.keep {
        let unused = dir.read_dir().map_or(true, |mut entries| entries.next().is_none());
        ensure!(unused, "--keep needs a new or empty folder, and {} is neither", dir.display());
    }
    let held_back = if workload.scenario.upgrades() { &old.replica_args[..] } else { &[] };
    let options = Options {
        dir: args.keep.clone(),
        gateways: args.gateway_count(&workload.scenario),
        replica_args: [held_back, &args.replica_arg].concat(),
        gateway_args: args.gateway_arg.clone(),
        tls: workload.scenario.tls,
        ..Options::new(&old.binary)
    };
    if !args.null {
        return LocalCluster::start(options.allowing_faults());
    }
    let mut cluster = LocalCluster::stopped(options)?;
    for id in 1..=args.gateway_count(&workload.scenario) {
        let mut command = std::process::Command::new(std::env::current_exe()?);
        command.args(["bench", "none", &format!("--null-gateway={id}")]);
        cluster.run_as(NodeName::Gateway(id), command)?;
    }
    Ok(cluster)
}

impl Lead<'_> {
    fn say(&self, text: impl std::fmt::Display) {
        kestrel_net::remark!("{:>7.1} s  {text}", self.began.elapsed().as_secs_f64());
    }

    fn turn(&mut self) -> Result<()> {
        self.venue.turn()?;
        // One at a time, because merging takes a while and the oracle must stay on time.
        for mail in self.mailbox.1.clone().try_iter() {
            match mail {
                Mail::Joined(link, hello, cues) => self.crew.join(link, hello, cues)?,
                Mail::From(link, message) => {
                    self.crew.hear(link, message)?;
                    break;
                }
                Mail::Saw(record) => {
                    if let (Record::NoMajority { from, until }, Some(guest)) =
                        (&record, &mut self.guest)
                    {
                        guest.tell_outage(*from, *until);
                    }
                    self.venue.desk.books.witness.see(record);
                }
                Mail::MidSettle(fault) => self.crew.cue(&Cue::MidSettle(fault)),
                Mail::Say(text) => self.say(text),
                Mail::Interrupted => bail!("interrupted"),
            }
        }
        if self.inspected.elapsed() >= INSPECT_EVERY {
            self.inspected = Instant::now();
            self.inspect()?;
        }
        Ok(())
    }

    fn inspect(&mut self) -> Result<()> {
        self.crew.summary.merge(self.venue.desk.books.witness.summarise()?);
        self.loaders.have_finished()?;
        let cluster = self.local.as_ref().and_then(|cluster| cluster.try_lock());
        match cluster.map_or(Ok(()), |mut cluster| cluster.check_alive()) {
            Err(death) if self.zero.is_some() => {
                self.say(&death);
                self.problems.push(death.to_string());
                Ok(())
            }
            outcome => outcome,
        }
    }

    /// Says whether `done` came true in time.
    fn wait_up_to(
        &mut self,
        patience: Duration,
        mut done: impl FnMut(&mut Self) -> bool,
    ) -> Result<bool> {
        let began = Instant::now();
        while !done(self) {
            if began.elapsed() > patience {
                return Ok(false);
            }
            self.turn()?;
        }
        Ok(true)
    }

    /// Waits for the venue's own clients to be connected and answered.
    fn finish_chores(&mut self, what: &str) -> Result<()> {
        let began = Instant::now();
        while !self.venue.desk.is_idle() {
            self.turn().with_context(|| format!("while {what}"))?;
            self.venue.desk.check_progress(began, what)?;
        }
        Ok(())
    }

    /// Waits for the load threads, which give up by themselves if they are stuck.
    fn await_crew(&mut self) -> Result<()> {
        let mut shown = self.crew.tally.preloaded;
        while !self.wait_up_to(SHOW_PRELOAD_EVERY, |lead| lead.crew.is_waiting())? {
            if std::mem::replace(&mut shown, self.crew.tally.preloaded) != shown {
                self.say(format!("preloaded {shown} orders"));
            }
        }
        Ok(())
    }

    /// Lets the command of `--beside` finish while the venue is still open.
    fn await_guest(&mut self) -> Result<()> {
        // Passes on the last outage.
        self.turn()?;
        let Some(mut guest) = self.guest.take() else { return Ok(()) };
        self.wait_up_to(GUEST_PATIENCE, |_| guest.dismiss().is_some())?;
        match guest.dismiss() {
            Some(status) if status.success() => {}
            Some(status) => self.problems.push(format!("the command beside the load: {status}")),
            None => self.problems.push("the command beside the load did not end".into()),
        }
        Ok(())
    }

    /// Waits until the replicas have executed everything that the lead has seen.
    fn await_level(&mut self, patience: Duration) -> Result<()> {
        let seen = self.venue.desk.books.latest.number;
        let (boundary, all_run) =
            (Boundary(seen.0.div_ceil(BLOCKS_PER_BOUNDARY)), self.local.is_some());
        let expected = all_run && self.problems.is_empty();
        let level =
            self.wait_up_to(patience, |lead| lead.replicas.behind(boundary, expected).is_empty())?;
        let behind = self.replicas.behind(boundary, expected);
        ensure!(level, "replicas {behind:?} did not reach boundary {boundary} within {patience:?}");
        self.turn()
    }

    fn ask(&mut self, query: Query) -> Result<(BlockHead, Reply)> {
        self.finish_chores("reading the venue")?;
        self.venue.desk.books.questions.queue.push_back(query);
        self.finish_chores("reading the venue")?;
        let replies = std::mem::take(&mut self.venue.desk.books.questions.replies);
        replies.into_iter().last().map(|(_, head, reply)| (head, reply)).context("no reply came")
    }

    fn venue_info(&mut self) -> Result<(BlockHead, VenueInfo)> {
        match self.ask(Query::Venue)? {
            (head, Reply::Venue(venue)) => Ok((head, venue)),
            (_, other) => bail!("asked for the venue, and got {other:?}"),
        }
    }
}
