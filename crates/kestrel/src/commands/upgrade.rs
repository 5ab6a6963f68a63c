//! The commands of a rolling upgrade: seeing each node's build, waiting for nodes, and activating.

use super::*;
use crate::output::{or_dash, table};
use crate::{interrupt::unless_interrupted, sending::InDoubt};
use anyhow::bail;
use futures_util::future::join_all;
use kestrel_client::ClientError;
use kestrel_console::{Load, ask_gateway, outage};
use kestrel_net::NodeName;
use kestrel_types::client_wire::{ClusterStatus, is_control_in_doubt};
use kestrel_types::node_wire::{Alarm, Control, RECORDS_SHORT, ReplicaRole, ReplicaStatus};
use std::time::{Duration, Instant};

/// A gateway has a fresh status of each replica after this long.
const STATUS_AGE_MAX: Duration = Duration::from_millis(300);
/// A replica that is further behind cannot stand in for one that is stopped.
const LAG_MS_MAX: u32 = 1_000;
/// With one of these a replica is not whole, or is not known to be.
const GRAVE_ALARMS: [&str; 3] = [RECORDS_SHORT, "records_away", "cold_records_away"];
const ASK_EVERY: Duration = Duration::from_millis(100);

/// The cluster as each gateway sees it, if that gateway answers.
pub struct Survey(Vec<(u32, Option<ClusterStatus>)>);

impl Survey {
    pub async fn take(connect: &ConnectArgs) -> Result<Self> {
        let config = connect.config()?;
        let ids = match connect.gateway {
            Some(id) => vec![config.gateway(id)?.id],
            None => config.gateways.iter().map(|it| it.id).collect(),
        };
        let ask = async |id| (id, ask_gateway(&config, id).await);
        Ok(Self(join_all(ids.into_iter().map(ask)).await))
    }

    fn gateways(&self) -> impl Iterator<Item = (NodeName, Option<&ClusterStatus>)> {
        self.0.iter().map(|(id, status)| (NodeName::Gateway(*id), status.as_ref()))
    }

    /// Those that do not answer, or cannot take orders.
    pub fn gateways_down(&self) -> Vec<u32> {
        let is_down = |view: &Option<_>| view.as_ref().is_none_or(|it| outage(it).is_some());
        self.0.iter().filter(|(_, view)| is_down(view)).map(|(id, _)| *id).collect()
    }

    /// Whether some gateway says that it cannot take orders.
    pub fn has_outage(&self) -> bool {
        self.0.iter().flat_map(|(_, view)| view).any(|it| outage(it).is_some())
    }

    /// The fullest job of any node.
    pub fn highest_load(&self) -> Option<Load> {
        let loads =
            self.gateways().filter_map(|(name, it)| Some(Load::all(&name.to_string(), it?)));
        Load::highest(loads.flatten())
    }

    fn connections(&self) -> Vec<(u32, u64)> {
        self.0.iter().filter_map(|(id, view)| Some((*id, view.as_ref()?.connections))).collect()
    }

    /// The view of a gateway that hears a leader, and that leader's status.
    pub fn led(&self) -> Option<(&ClusterStatus, &ReplicaStatus)> {
        let mut views = self.0.iter().flat_map(|(_, view)| view);
        views.find_map(|view| Some((view, replica(view, view.leader?)?)))
    }

    /// Each node that must support rules before they are activated, with its newest if it answers.
    /// A gateway that is down is left out: it stops by itself if it returns too old.
    pub fn electorate(
        &self,
        view: &ClusterStatus,
        voters: &[NodeId],
    ) -> Vec<(NodeName, Option<Rules>)> {
        let newest = |id| replica(view, id).map(|it| it.newest_rules);
        let voters = voters.iter().map(|id| (NodeName::Replica(*id), newest(*id)));
        let gateways =
            self.gateways().filter_map(|(name, it)| Some((name, Some(it?.newest_rules))));
        voters.chain(gateways).collect()
    }

    /// A table of builds, and a line about the rules.
    pub fn describe(&self, view: &ClusterStatus) -> String {
        let replicas = view.replicas.iter().map(|(id, status)| {
            let facts = status.as_ref().map(|it| (&it.build, it.newest_rules, it.pulse.rules));
            (NodeName::Replica(*id), facts)
        });
        let gateways = (self.gateways())
            .map(|(name, view)| (name, view.map(|it| (&it.build, it.newest_rules, it.rules))));
        let rows = replicas.chain(gateways).map(|(name, facts)| {
            let build = facts.map_or("unreachable", |it| it.0).to_string();
            [name.to_string(), build, or_dash(facts.map(|it| it.1)), or_dash(facts.map(|it| it.2))]
        });
        let builds = table(["node", "build", "newest rules", "active rules"], rows);
        let Some((view, leader)) = self.led() else { return builds };
        let (active, nodes) = (leader.pulse.rules, self.electorate(view, &leader.voters));
        let waiting = match newest(&nodes).filter(|newest| *newest > active) {
            None => String::new(),
            Some(rules) => match lacking(&nodes, rules) {
                None if active < Rules::OLDEST_SERVED => format!(
                    "; rules {rules} are waiting for `kestrel cluster activate`, and until then every request is refused"
                ),
                None => format!("; rules {rules} are waiting for `kestrel cluster activate`"),
                Some(names) => format!("; rules {rules} are waiting for {names} to support them"),
            },
        };
        format!("{builds}\nrules {active} since boundary {}{waiting}", leader.pulse.rules_since)
    }

    /// The first thing that is not back yet.
    fn missing(&self, only: Option<NodeId>) -> Option<String> {
        let Some((view, leader)) = self.led() else { return Some("a leader".into()) };
        let members = leader.voters.iter().chain(&leader.observers).copied();
        for id in only.map_or_else(|| members.collect(), |id| vec![id]) {
            let Some(status) = replica(view, id) else { return Some(format!("replica {id}")) };
            let waits = status.role == ReplicaRole::Rejoining || status.waiting_for.is_some();
            if waits || !status.pulse.serves {
                let what = status.waiting_for.as_deref().unwrap_or("its restart");
                return Some(format!("replica {id}, which waits for {what}"));
            }
            if status.pulse.lag_ms > LAG_MS_MAX {
                return Some(format!("replica {id}, which is {} ms behind", status.pulse.lag_ms));
            }
            let is_grave = |alarm: &&Alarm| GRAVE_ALARMS.contains(&&*alarm.name);
            if let Some(Alarm { name, detail }) = status.alarms.iter().find(is_grave) {
                return Some(format!("replica {id}, which has the alarm {name}: {detail}"));
            }
        }
        let serves = |view: &ClusterStatus| view.leader.is_some() && view.head.is_some();
        let mut gateways = self.gateways().filter(|_| only.is_none());
        gateways.find(|(_, view)| !view.is_some_and(serves)).map(|(name, _)| name.to_string())
    }
}

pub fn replica(view: &ClusterStatus, id: NodeId) -> Option<&ReplicaStatus> {
    view.replicas.iter().find(|(node, _)| *node == id)?.1.as_ref()
}

fn newest(nodes: &[(NodeName, Option<Rules>)]) -> Option<Rules> {
    nodes.iter().filter_map(|(_, rules)| *rules).max()
}

fn lacking(nodes: &[(NodeName, Option<Rules>)], rules: Rules) -> Option<String> {
    let names = nodes
        .iter()
        .filter(|(_, newest)| *newest < Some(rules))
        .map(|(name, newest)| newest.map_or(format!("{name} (unreachable)"), |_| name.to_string()));
    Some(names.collect::<Vec<_>>().join(", ")).filter(|names| !names.is_empty())
}

/// Waits until one replica, or every member and gateway, is back in service. A gateway is not back
/// before its clients are.
pub async fn wait(only: Option<NodeId>, patience: Duration, plain: Plain) -> Result<()> {
    if let Some(id) = only {
        plain.connect.config()?.replica(id)?;
    }
    let deadline = Instant::now() + patience;
    let (mut spread, began) = (spread::Spread::default(), Instant::now());
    // A gateway's share depends on what the others have.
    let everywhere = ConnectArgs { gateway: None, ..plain.connect.clone() };
    loop {
        // What the gateways know at first may be from before a stop or a restart.
        let stale_for = STATUS_AGE_MAX.saturating_sub(began.elapsed());
        let mut missing = Survey::take(&plain.connect).await?.missing(only);
        if missing.is_some() {
            spread = spread::Spread::default();
        } else if !stale_for.is_zero() {
            tokio::time::sleep(STATUS_AGE_MAX.saturating_sub(began.elapsed())).await;
            continue;
        } else if only.is_none() {
            let counts = Survey::take(&everywhere).await?.connections();
            missing = spread.missing(&counts, plain.connect.gateway, Instant::now());
        }
        let Some(missing) = missing else { break };
        anyhow::ensure!(Instant::now() < deadline, "waited {patience:?} for {missing}");
        tokio::time::sleep(ASK_EVERY).await;
    }
    plain.output.print(&"ready", || "ready".into())
}

/// Activates these rules, or the newest that any node supports. Running it again does no harm.
pub async fn activate(wanted: Option<Rules>, accepts_changes: bool, plain: Plain) -> Result<()> {
    if !accepts_changes {
        check_skipped_steps(&plain.connect).await?;
    }
    let outcome = unless_interrupted(ask_until_active(wanted, plain)).await?;
    outcome.ok_or_else(|| InDoubt::harmless("interrupted"))?
}

/// An operator who has rolled through each release has followed its steps then.
async fn check_skipped_steps(connect: &ConnectArgs) -> Result<()> {
    let survey = Survey::take(connect).await?;
    if survey.0.iter().flat_map(|it| &it.1).any(|it| it.rules >= Rules::OLDEST_SERVED) {
        return Ok(());
    }
    let client = connect.connect_operator().await?;
    let active = client.rules().await?;
    if active >= Rules::OLDEST_SERVED {
        return Ok(());
    }
    let ask = async |query| Ok(client.query(query).await?.1);
    let affected = kestrel_node::skipped_steps::affected(&ask, active).await?;
    anyhow::ensure!(
        affected.is_empty(),
        "nothing was activated, since the releases after rules {active} change these:\n  {}\n\
         The changelog's steps for each release say what to do. Then add --accept-changes",
        affected.join("\n  ")
    );
    Ok(())
}

async fn ask_until_active(wanted: Option<Rules>, Plain { output, connect }: Plain) -> Result<()> {
    let client = connect.connect_operator().await?;
    let deadline = Instant::now() + Duration::from_secs(connect.timeout);
    // The leader checks the voters again. Only this can check every gateway.
    let everywhere = ConnectArgs { gateway: None, ..connect };
    // A replica that says no has done nothing.
    let mut may_have_run = false;
    loop {
        let survey = Survey::take(&everywhere).await?;
        let mut obstacle = "there is no leader".to_string();
        if let Some((view, leader)) = survey.led() {
            let (active, nodes) = (leader.pulse.rules, survey.electorate(view, &leader.voters));
            let rules = wanted.or(newest(&nodes)).unwrap_or(active);
            anyhow::ensure!(
                rules >= active,
                "rules {active} are in force, and rules never go back"
            );
            if rules == active {
                let since = leader.pulse.rules_since;
                let facts = serde_json::json!({ "rules": rules, "since": since });
                return output.announce(&facts, || format!("rules {rules} since boundary {since}"));
            }
            if let Some(names) = lacking(&nodes, rules) {
                bail!("rules {rules} are not supported by {names}; upgrade every node first");
            }
            // A change of leader or of members gets in the way only for a moment.
            obstacle = match client.control(None, Control::Activate(rules)).await {
                Ok(_) => {
                    may_have_run = true;
                    tokio::time::sleep(STATUS_AGE_MAX).await;
                    continue;
                }
                Err(ClientError::Control(why)) => {
                    may_have_run |= is_control_in_doubt(&why);
                    why
                }
                Err(error) => bail!(InDoubt::harmless(error)),
            };
        }
        match (Instant::now() < deadline, may_have_run) {
            (true, _) => tokio::time::sleep(ASK_EVERY).await,
            (false, true) => bail!(InDoubt::harmless(obstacle)),
            (false, false) => bail!("nothing was activated: {obstacle}"),
        }
    }
}
