//! Runs a cluster as processes on one machine, for `up`, the demo, benchmarks and tests.
//!
//! Every process that a [`LocalCluster`] starts is killed when it is dropped.

mod ports;
mod process;

use anyhow::{Context, Result, bail};
use kestrel_log::Witness;
use kestrel_net::*;
use kestrel_types::{NodeId, node_wire::ReplicaStatus};
use ports::PortLease;
pub use process::{Process, exit_with_parent_if_asked};
use rustix::process::Signal;
use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// Exists until a new cluster has had a leader, so that an interrupted first start can be repeated.
const FOUNDING_FILE_NAME: &str = "founding";
/// The same for a copy of a cluster's folder, which begins a new history.
const TRUSTING_FILE_NAME: &str = "trusting";

/// The loopback address in its IPv6 spelling. It is reached only from this machine, but gateways and
/// clients skip TLS only for the usual spellings.
const LOOPBACK_WITH_TLS: &str = "::ffff:127.0.0.1";

/// A cluster for trying things out should not take most of its machine's disk.
const ARCHIVE_MIB: &str = "1024";

/// The shape of a local cluster.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `kestrel` binary.
    pub binary: PathBuf,
    /// Where it lives, and is resumed from. Without one, a temporary folder that is removed.
    pub dir: Option<PathBuf>,
    /// Voters, numbered from 1.
    pub voters: u64,
    /// Observers, numbered after the voters.
    pub observers: u64,
    /// Gateways, numbered from 1.
    pub gateways: u32,
    /// More arguments for every replica.
    pub replica_args: Vec<String>,
    /// More arguments for every gateway.
    pub gateway_args: Vec<String>,
    /// Whether callers on this machine read every account over HTTP without a token.
    pub local_accounts: bool,
    /// Whether a new cluster's gateways speak TLS to clients, as they would on a network.
    pub tls: bool,
}

impl Options {
    /// Five voters and two gateways in a temporary folder.
    pub fn new(binary: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            dir: None,
            voters: 5,
            observers: 0,
            gateways: 2,
            replica_args: Vec::new(),
            gateway_args: Vec::new(),
            local_accounts: true,
            tls: false,
        }
    }

    /// The same, founded under these rules and serving under them, as their release did.
    pub fn under(mut self, rules: u32) -> Self {
        self.replica_args.push(format!("--rules={rules}"));
        self.gateway_args.push(format!("--oldest-rules={rules}"));
        self
    }

    /// The same, with replicas that accept injected faults.
    pub fn allowing_faults(mut self) -> Self {
        self.replica_args.push("--allow-faults".into());
        self
    }
}

/// A cluster of child processes.
pub struct LocalCluster {
    processes: HashMap<NodeName, Process>,
    options: Options,
    config: ClusterConfig,
    linker: Linker,
    resumed: bool,
    _ports: Option<PortLease>,
    temporary: Option<tempfile::TempDir>,
}

impl LocalCluster {
    /// Undoes [`Options::under`], for the replicas that start from now on.
    pub fn allow_newest_rules(&mut self) {
        self.options.replica_args.retain(|it| !it.starts_with("--rules="));
    }

    /// Replaces [`Options::replica_args`], for the replicas that start from now on.
    pub fn set_replica_args(&mut self, args: Vec<String>) {
        self.options.replica_args = args;
    }

    /// Creates or resumes the cluster and starts every node. It serves once it has a leader. A copy of a
    /// cluster's folder begins a new history.
    pub fn start(options: Options) -> Result<Self> {
        let mut cluster = Self::stopped(options)?;
        let founding = cluster.config.dir.join(FOUNDING_FILE_NAME);
        if !cluster.has_ever_run() {
            std::fs::write(&founding, "")?;
        }
        // Earlier releases lack the second flag, and only a bucket can be slow to come up.
        let has_bucket = cluster.options.replica_args.iter().any(|it| it.contains("s3://"));
        let voters = || cluster.config.replicas.iter().filter(|it| it.voter);
        let copies = voters().filter(|it| Witness::is_copy(&cluster.data_dir(it.id))).count();
        let trusting = cluster.config.dir.join(TRUSTING_FILE_NAME);
        if copies > voters().count() / 2 {
            std::fs::write(&trusting, "")?;
        }
        let flags: &[&str] = match founding.exists() {
            true if !cluster.resumed && has_bucket => &["--create", "--new-venue"],
            true => &["--create"],
            false if trusting.exists() => &["--trust-disk"],
            false => &[],
        };
        for replica in cluster.config.replicas.clone() {
            cluster.start_with(NodeName::Replica(replica.id), flags)?;
        }
        for gateway in cluster.config.gateways.clone() {
            cluster.restart(NodeName::Gateway(gateway.id))?;
        }
        Ok(cluster)
    }

    /// Creates or resumes the cluster, and starts nothing.
    pub fn stopped(options: Options) -> Result<Self> {
        let (dir, temporary) = match &options.dir {
            Some(dir) => (dir.clone(), None),
            None => {
                let temporary = tempfile::Builder::new().prefix("kestrel-").tempdir()?;
                (temporary.path().into(), Some(temporary))
            }
        };
        let file = dir.join(CLUSTER_FILE_NAME);
        let resumed = is_written(&file);
        let (config, ports) = if resumed {
            (ClusterConfig::load(&file)?, None)
        } else {
            let ports = PortLease::take()?;
            (found(&dir, &options, &ports)?, Some(ports))
        };
        let linker = Linker::new(&config, NodeName::Tool)?;
        let processes = HashMap::new();
        Ok(Self { processes, options, config, linker, resumed, _ports: ports, temporary })
    }

    /// The logs count too, so that a cluster whose disks were all wiped is not founded anew.
    fn has_ever_run(&self) -> bool {
        self.config.replicas.iter().any(|it| {
            self.data_dir(it.id).exists() || self.log_path(NodeName::Replica(it.id)).exists()
        })
    }

    /// Its cluster file, which also leads to its keys.
    pub fn config(&self) -> &ClusterConfig {
        &self.config
    }

    /// Reads the cluster file and the tool's certificate again, after they were changed.
    pub fn reload(&mut self) -> Result<()> {
        self.config = ClusterConfig::load(&self.config.path())?;
        self.linker = Linker::new(&self.config, NodeName::Tool)?;
        Ok(())
    }

    /// Whether its folder already held a cluster.
    pub fn resumed(&self) -> bool {
        self.resumed
    }

    /// For sending controls to its replicas.
    pub fn linker(&self) -> &Linker {
        &self.linker
    }

    /// A replica's data folder.
    pub fn data_dir(&self, id: NodeId) -> PathBuf {
        self.config.dir.join(NodeName::Replica(id).to_string())
    }

    /// The folder of a replica's permanent records, unless it was given another place.
    pub fn records_dir(&self, id: NodeId) -> PathBuf {
        self.data_dir(id).with_added_extension("records")
    }

    /// Where a node's output goes.
    pub fn log_path(&self, node: NodeName) -> PathBuf {
        self.config.dir.join("logs").join(format!("{node}.log"))
    }

    /// A running node's process id.
    pub fn pid(&self, node: NodeName) -> Option<u32> {
        self.processes.get(&node).map(Process::id)
    }

    /// Starts a node again, killing it first if it runs.
    pub fn restart(&mut self, node: NodeName) -> Result<()> {
        self.start_with(node, &[])
    }

    /// Starts a node with extra arguments, killing it first if it runs.
    pub fn start_with(&mut self, node: NodeName, extra: &[&str]) -> Result<()> {
        let mut command = std::process::Command::new(&self.options.binary);
        match node {
            NodeName::Replica(id) => {
                command.args(["replica", "--id", &id.to_string(), "--data"]).arg(self.data_dir(id));
                command.args(["--archive-mib", ARCHIVE_MIB]).args(&self.options.replica_args);
            }
            NodeName::Gateway(id) => {
                command.args(["gateway", "--id", &id.to_string()]);
                command.args(self.options.local_accounts.then_some("--local-accounts"));
                command.args(&self.options.gateway_args);
            }
            NodeName::Tool => bail!("a tool is not a node that can be started"),
        }
        command.args(extra);
        self.run_as(node, command)
    }

    /// Runs a command in a node's place, with `--cluster` added. Kills the node first if it runs.
    pub fn run_as(&mut self, node: NodeName, mut command: std::process::Command) -> Result<()> {
        self.kill(node);
        command.arg("--cluster").arg(self.config.path());
        self.processes.insert(node, Process::spawn(command, &self.log_path(node))?);
        Ok(())
    }

    /// Crashes a node, keeping its data, and waits until it is gone.
    pub fn kill(&mut self, node: NodeName) {
        self.processes.remove(&node);
    }

    /// Asks a node to stop as a service manager would, and waits until it has.
    pub fn stop(&mut self, node: NodeName) -> Result<()> {
        self.take(node)?.terminate()
    }

    /// Gives a node's process to the caller, to end it.
    pub fn take(&mut self, node: NodeName) -> Result<Process> {
        self.processes.remove(&node).with_context(|| format!("{node} is not running"))
    }

    /// Starts nodes from another binary from now on.
    pub fn use_binary(&mut self, binary: impl Into<PathBuf>) {
        self.options.binary = binary.into();
    }

    /// Crashes a replica and erases its data and its records, as the loss of its disk does.
    pub fn wipe(&mut self, id: NodeId) -> Result<()> {
        self.kill(NodeName::Replica(id));
        _ = std::fs::remove_dir_all(self.records_dir(id));
        Ok(std::fs::remove_dir_all(self.data_dir(id))?)
    }

    /// Freezes a node.
    pub fn pause(&self, node: NodeName) -> Result<()> {
        self.process(node)?.signal(Signal::STOP)
    }

    /// Pauses a node and waits until that has happened. On a busy machine its threads outrun the signal.
    pub fn pause_fully(&self, node: NodeName) -> Result<()> {
        self.pause(node)?;
        self.process(node)?.wait_until_stopped()
    }

    /// Wakes a frozen node.
    pub fn resume(&self, node: NodeName) -> Result<()> {
        self.process(node)?.signal(Signal::CONT)
    }

    fn process(&self, node: NodeName) -> Result<&Process> {
        self.processes.get(&node).with_context(|| format!("{node} is not running"))
    }

    /// Fails, with the end of its log, if a node has stopped by itself. Reports each node once.
    pub fn check_alive(&mut self) -> Result<()> {
        let mut nodes = self.processes.iter_mut();
        match nodes.find_map(|(node, process)| Some((*node, process.obituary()?))) {
            Some((node, obituary)) => {
                self.kill(node);
                bail!("{node} stopped: {obituary}")
            }
            None => Ok(()),
        }
    }

    /// The status of each replica that answers within a second, in order of id.
    pub async fn statuses(&self) -> Vec<ReplicaStatus> {
        let mut asks = tokio::task::JoinSet::new();
        for replica in self.config.replicas.clone() {
            let linker = self.linker.clone();
            let ask = async move { linker.status(&replica).await };
            asks.spawn(tokio::time::timeout(Duration::from_secs(1), ask));
        }
        let mut statuses: Vec<_> = asks.join_all().await.into_iter().flatten().flatten().collect();
        statuses.sort_by_key(|status| status.id);
        statuses
    }

    /// Polls the replicas until `check` finds something in their statuses.
    pub async fn wait_for<T>(
        &mut self,
        what: &str,
        patience: Duration,
        check: impl Fn(&[ReplicaStatus]) -> Option<T>,
    ) -> Result<T> {
        let deadline = Instant::now() + patience;
        loop {
            self.check_alive()?;
            let statuses = self.statuses().await;
            if statuses.iter().any(|status| status.pulse.leads) {
                for name in [FOUNDING_FILE_NAME, TRUSTING_FILE_NAME] {
                    _ = std::fs::remove_file(self.config.dir.join(name));
                }
            }
            if let Some(found) = check(&statuses) {
                return Ok(found);
            }
            if Instant::now() > deadline {
                let brief = statuses.iter().map(|s| (s.id, s.role, s.pulse, &s.waiting_for));
                bail!("waited {patience:?} for {what}: {:?}", brief.collect::<Vec<_>>());
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// Waits up to a minute for a leader.
    pub async fn leader(&mut self) -> Result<NodeId> {
        self.wait_for("a leader", Duration::from_secs(60), |statuses| {
            let leaders = statuses.iter().filter(|status| status.pulse.leads);
            leaders.max_by_key(|status| status.pulse.term).map(|status| status.id)
        })
        .await
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.processes.clear();
        if self.temporary.is_some() {
            // Each replica keeps a witness outside its folder, which would outlive the cluster.
            for replica in &self.config.replicas {
                _ = Witness::for_folder(&self.data_dir(replica.id)).and_then(Witness::forget);
            }
        }
    }
}

fn found(dir: &Path, options: &Options, ports: &PortLease) -> Result<ClusterConfig> {
    let mut ports = ports.ports();
    let mut port = || ports.next().context("too many nodes for one local cluster");
    let mut address = || match options.tls {
        true => Address::new(LOOPBACK_WITH_TLS, port()?),
        false => port().map(Address::loopback),
    };
    let gateways = (1..=options.gateways)
        .map(|id| Ok(GatewayConfig { id, http: address()?, address: address()?, site: None }))
        .collect::<Result<_>>()?;
    let replicas = (1..=options.voters + options.observers)
        .map(|id| {
            Ok(ReplicaConfig {
                id: NodeId(id),
                address: Address::loopback(port()?),
                voter: id <= options.voters,
                site: None,
            })
        })
        .collect::<Result<_>>()?;
    found_cluster(dir, replicas, gateways)
}
