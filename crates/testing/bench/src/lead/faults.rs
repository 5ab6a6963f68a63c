//! Causes the scenario's faults of nodes, and repairs them. Load threads fault their own makers.

use super::Mail;
use super::replicas::Replicas;
use super::upgrade::Builds;
use crate::desk::wall_clock;
use crate::measure::FaultReport;
use crate::scenario::{Action, Fault, Scenario, Target};
use crate::workload::{Purpose, rng_for};
use anyhow::{Context, Result, ensure};
use crossbeam_channel::Sender;
use kestrel_check::Record;
use kestrel_local::LocalCluster;
use kestrel_net::{ClusterConfig, Linker, NodeName};
use kestrel_types::node_wire::{self, Control};
use kestrel_types::{Millis, NodeId};
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, SliceRandom};
use std::sync::Arc;
use std::time::Duration;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

/// How often a fault that waits for a leader looks again.
const LOOK_EVERY: Duration = Duration::from_millis(2);
/// A replica ends a partition by its own timer, so the outage is taken to end this much earlier.
const TIMER_SLACK: Duration = Duration::from_millis(20);
/// A node that limps runs and is frozen in turn, for times far below every timeout.
const LIMP_RUNS: Duration = Duration::from_millis(20);
const LIMP_STANDS: Duration = Duration::from_millis(30);

/// Refuses the faults that need the replicas' processes.
pub fn check_remote(scenario: &Scenario) -> Result<()> {
    for (number, fault) in (1..).zip(&scenario.faults) {
        ensure!(
            fault.target == Target::Makers
                || matches!(fault.action, Action::Stall | Action::Partition),
            "fault {number} ({:?}) needs a local cluster; \
             pass --no-replica-faults and cause it yourself",
            fault.action
        );
    }
    Ok(())
}

#[derive(Debug, Default)]
struct Ledger {
    /// A replica appears once for each fault that it is under.
    faulted: Vec<NodeId>,
    /// The voters among them that cannot reach the others.
    absent: Vec<NodeId>,
    outage_since: Option<Millis>,
    /// The nodes that a `pause` has frozen, and that limping must not wake.
    paused: Vec<NodeName>,
}

pub struct Saboteur {
    pub local: Option<Arc<Mutex<LocalCluster>>>,
    pub config: ClusterConfig,
    pub linker: Linker,
    pub replicas: Replicas,
    pub mail: Sender<Mail>,
    pub builds: Arc<Builds>,
}

struct Run {
    with: Saboteur,
    seed: u64,
    zero: Instant,
    /// Every fault is repaired by now.
    end: Instant,
    ledger: Mutex<Ledger>,
    /// An operator does one thing at a time, in order.
    operator: tokio::sync::Mutex<()>,
}

impl Saboteur {
    /// Starts the faults' timers. Each task ends when its fault is repaired.
    pub fn start(
        self,
        scenario: &Scenario,
        zero: Instant,
        replicas_too: bool,
    ) -> JoinSet<Result<Option<FaultReport>>> {
        let end = zero + Duration::from_secs_f64(scenario.duration_s());
        let (ledger, operator) = Default::default();
        let run = Arc::new(Run { with: self, seed: scenario.seed, zero, end, ledger, operator });
        let faults = scenario.faults.iter().copied().enumerate();
        let faults = faults.filter(|(_, fault)| replicas_too || fault.target == Target::Makers);
        let cause = |(index, fault)| {
            let run = run.clone();
            async move { run.cause(index, fault).await.with_context(|| format!("fault {}", index + 1)) }
        };
        faults.map(cause).collect()
    }
}

impl Run {
    async fn cause(&self, index: usize, fault: Fault) -> Result<Option<FaultReport>> {
        sleep_until(self.zero + Duration::from_secs_f64(fault.at_s)).await;
        if fault.action.is_operation() {
            return self.operate(fault.action).await.map(Some);
        }
        if fault.target == Target::Makers && !fault.mid_settle {
            return Ok(None);
        }
        self.await_followers(fault).await;
        let missed =
            if fault.mid_settle { "no leader was seen settling" } else { "no leader was seen" };
        let leader = timeout_at(self.end, self.await_moment(fault)).await.ok().context(missed)?;
        if fault.target == Target::Makers {
            self.with.mail.send(Mail::MidSettle(index)).ok();
            return Ok(None);
        }
        let began = Instant::now();
        let until = (began + Duration::from_secs_f64(fault.for_s)).min(self.end);
        if fault.target == Target::Gateway {
            return self.strike_gateway(index, fault.action, until).await.map(|()| None);
        }
        let replicas = self.choose(index, fault, leader)?;
        for &id in &replicas {
            self.with.replicas.mark_faulted(id);
            self.begin(fault.action, id, until).await?;
        }
        let still_votes = matches!(fault.action, Action::Stall | Action::Limp);
        let absent = if still_votes { &[][..] } else { &replicas };
        self.note_absence(absent, true);
        let at_s = (began - self.zero).as_secs_f64();
        let report = FaultReport { at_s, action: fault.action, replicas: replicas.clone() };
        self.with.mail.send(Mail::Say(report.to_string())).ok();

        if fault.action == Action::Limp {
            let nodes = Vec::from_iter(replicas.iter().copied().map(NodeName::Replica));
            self.limp(&nodes, until).await?;
        }
        sleep_until(until - TIMER_SLACK).await;
        self.note_absence(absent, false);
        sleep_until(until).await;
        for &id in &replicas {
            self.repair(fault.action, id)?;
        }
        Ok(Some(report))
    }

    async fn operate(&self, action: Action) -> Result<FaultReport> {
        let _turn = self.operator.lock().await;
        ensure!(Instant::now() < self.end, "the load ended before its turn");
        let at_s = self.zero.elapsed().as_secs_f64();
        let done = timeout_at(self.end, self.with.operate(action)).await;
        done.ok().context("it outlasted the load")??;
        let replicas = self.with.config.replicas.iter().map(|replica| replica.id).collect();
        Ok(FaultReport { at_s, action, replicas })
    }

    async fn strike_gateway(&self, index: usize, action: Action, until: Instant) -> Result<()> {
        let mut rng = rng_for(self.seed, Purpose::Faults, index as u64);
        let gateway = self.with.config.gateways.choose(&mut rng).context("there is no gateway")?;
        let node = NodeName::Gateway(gateway.id);
        let at_s = self.zero.elapsed().as_secs_f64();
        self.with.mail.send(Mail::Say(format!("{action:?} at {at_s:.3} s: {node}"))).ok();
        if action == Action::Limp {
            return self.limp(&[node], until).await;
        }
        self.stop(action, node)?;
        sleep_until(until).await;
        self.revive(action, node)
    }

    /// Each sleep is a little long, so the stops drift against the blocks and meet every part of one.
    async fn limp(&self, nodes: &[NodeName], until: Instant) -> Result<()> {
        let signal = |send: fn(&LocalCluster, NodeName) -> Result<()>| {
            self.locally(|cluster| {
                let paused = self.ledger.lock().paused.clone();
                let is_up = |node: &&_| cluster.pid(**node).is_some() && !paused.contains(node);
                nodes.iter().filter(is_up).try_for_each(|node| send(cluster, *node))
            })
        };
        while Instant::now() + LIMP_RUNS + LIMP_STANDS <= until {
            sleep(LIMP_RUNS).await;
            signal(LocalCluster::pause)?;
            sleep(LIMP_STANDS).await;
            signal(LocalCluster::resume)?;
        }
        Ok(())
    }

    /// Faults of the leader wait for one, so on a slow machine they may last beyond this one's time.
    async fn await_followers(&self, fault: Fault) {
        let are_too_few = || {
            let (leader, ledger) = (self.with.replicas.leader(), self.ledger.lock());
            self.unfaulted_followers(&ledger, leader).len() < fault.count as usize
        };
        // Any later, the end of the load would cut it short.
        let is_in_time = || Instant::now() + Duration::from_secs_f64(fault.for_s) < self.end;
        while fault.target == Target::Follower && are_too_few() && is_in_time() {
            sleep(LOOK_EVERY).await;
        }
    }

    fn unfaulted_followers(&self, ledger: &Ledger, leader: Option<NodeId>) -> Vec<NodeId> {
        self.voters().filter(|id| Some(*id) != leader && !ledger.faulted.contains(id)).collect()
    }

    /// Waits for a leader, and if need be until it is settling. A follower can fail without one.
    async fn await_moment(&self, fault: Fault) -> Option<NodeId> {
        loop {
            let leader = self.with.replicas.leader();
            match leader.filter(|id| !self.ledger.lock().absent.contains(id)) {
                Some(id) if fault.mid_settle => {
                    let settling = self.control(id, node_wire::Fault::AwaitMidSettle);
                    let deposed = async {
                        while self.with.replicas.leader() == leader {
                            sleep(LOOK_EVERY).await;
                        }
                    };
                    tokio::select! {
                        Ok(()) = settling => return leader,
                        () = deposed => {}
                    }
                }
                None if fault.mid_settle || fault.target == Target::Leader => {
                    sleep(LOOK_EVERY).await
                }
                _ => return leader,
            }
        }
    }

    fn choose(&self, index: usize, fault: Fault, leader: Option<NodeId>) -> Result<Vec<NodeId>> {
        let mut ledger = self.ledger.lock();
        let mut chosen: Vec<_> = leader.into_iter().collect();
        if fault.target == Target::Follower {
            chosen = self.unfaulted_followers(&ledger, leader);
            ensure!(
                chosen.len() >= fault.count as usize,
                "only {} followers are unfaulted",
                chosen.len()
            );
            chosen.shuffle(&mut rng_for(self.seed, Purpose::Faults, index as u64));
            chosen.truncate(fault.count as usize);
        }
        ledger.faulted.extend(&chosen);
        Ok(chosen)
    }

    async fn begin(&self, action: Action, id: NodeId, until: Instant) -> Result<()> {
        let for_ms = (until - Instant::now()).as_millis() as u64;
        match action {
            Action::Kill | Action::Pause => self.stop(action, NodeName::Replica(id)),
            Action::Wipe => self.locally(|cluster| cluster.wipe(id)),
            Action::Limp => Ok(()),
            Action::Stall => self.control(id, node_wire::Fault::Stall { for_ms }).await,
            Action::Partition => self.control(id, node_wire::Fault::Isolate { for_ms }).await,
            Action::Upgrade | Action::RollBack | Action::Activate => {
                unreachable!("it has no target")
            }
        }
    }

    fn repair(&self, action: Action, id: NodeId) -> Result<()> {
        remove_one(&mut self.ledger.lock().faulted, id);
        self.revive(action, NodeName::Replica(id))
    }

    /// Pauses a process, or else kills it.
    fn stop(&self, action: Action, node: NodeName) -> Result<()> {
        self.locally(|cluster| {
            if action == Action::Pause {
                self.ledger.lock().paused.push(node);
                return cluster.pause(node);
            }
            cluster.kill(node);
            Ok(())
        })
    }

    fn revive(&self, action: Action, node: NodeName) -> Result<()> {
        match action {
            Action::Kill | Action::Wipe => self.locally(|cluster| cluster.restart(node)),
            Action::Pause => {
                remove_one(&mut self.ledger.lock().paused, node);
                self.locally(|cluster| cluster.resume(node))
            }
            _ => Ok(()),
        }
    }

    /// Tells the checker of each time in which no majority could exist.
    fn note_absence(&self, replicas: &[NodeId], begins: bool) {
        let mut ledger = self.ledger.lock();
        for &id in replicas {
            if begins { ledger.absent.push(id) } else { remove_one(&mut ledger.absent, id) }
        }
        let present = self.voters().filter(|id| !ledger.absent.contains(id)).count();
        if present * 2 <= self.voters().count() {
            ledger.outage_since.get_or_insert_with(wall_clock);
        } else if let Some(from) = ledger.outage_since.take() {
            self.with.mail.send(Mail::Saw(Record::NoMajority { from, until: wall_clock() })).ok();
        }
    }

    fn voters(&self) -> impl Iterator<Item = NodeId> {
        self.with.config.replicas.iter().filter(|replica| replica.voter).map(|replica| replica.id)
    }

    async fn control(&self, id: NodeId, fault: node_wire::Fault) -> Result<()> {
        self.with
            .linker
            .control(self.with.config.replica(id)?, Control::Fault(fault))
            .await
            .map(drop)
    }

    fn locally(&self, act: impl FnOnce(&mut LocalCluster) -> Result<()>) -> Result<()> {
        let cluster = self.with.local.as_ref().context("the cluster is not local")?;
        block_in_place(|| act(&mut cluster.lock()))
    }
}

fn remove_one<T: PartialEq>(nodes: &mut Vec<T>, node: T) {
    if let Some(index) = nodes.iter().position(|other| *other == node) {
        nodes.swap_remove(index);
    }
}
