//! The report of a run, as JSON and as text. `docs/benchmarks.md` explains each key.

use super::{CallCounts, OpCounts, Second, Tally, Waits};
use crate::scenario::{Action, Scenario};
use kestrel_check::{Coverage, Verdict};
use kestrel_types::NodeId;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use std::io::Write;

/// The version of the report's format.
const REPORT_VERSION: u32 = 1;

/// What the lead saw for itself.
#[derive(Debug)]
pub struct Observed {
    pub state_bytes: u64,
    pub replicas: Vec<ReplicaReport>,
    pub elections: u64,
    pub faults: Vec<FaultReport>,
    pub processes: Vec<ProcessReport>,
    pub liquidation_waits: Waits,
}

#[derive(Debug, Serialize)]
pub struct Report {
    version: u32,
    ops: OpCounts,
    order_wait_ms: Quantiles,
    calls: CallCounts,
    call_wait_ms: Quantiles,
    checkpoints: u64,
    ack_gap_ms: u64,
    ack_gap_ends_at_ms: u64,
    slow_block_cpu_ms: f64,
    state_bytes: u64,
    recoveries: Vec<RecoveryReport>,
    pub violations: Vec<String>,
    send_lateness_ms: Quantiles,
    bystander_wait_ms: Quantiles,
    liquidation_ms: Quantiles,
    holders_liquidated: u64,
    elections: u64,
    faults: Vec<FaultReport>,
    reasons: BTreeMap<String, u64>,
    checked: Coverage,
    replicas: Vec<ReplicaReport>,
    processes: Vec<ProcessReport>,
    seconds: Vec<SecondReport>,
}

/// All are null if nothing was measured.
#[derive(Debug, Serialize)]
struct Quantiles {
    p50: Option<f64>,
    p99: Option<f64>,
    p999: Option<f64>,
    max: Option<f64>,
}

#[derive(Debug, Serialize)]
struct SecondReport {
    acknowledged: u64,
    refused: u64,
    order_p99_ms: Option<f64>,
    call_p99_ms: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct RecoveryReport {
    pub replica: NodeId,
    pub level_after_s: f64,
    pub replay_speed: f64,
}

#[derive(Debug, Serialize)]
pub struct FaultReport {
    pub at_s: f64,
    pub action: Action,
    pub replicas: Vec<NodeId>,
}

#[derive(Debug, Serialize)]
pub struct ReplicaReport {
    pub id: NodeId,
    pub faulted: bool,
    pub checkpoints: u64,
    pub lag_ms_max: u32,
    pub slow_block_cpu_ms: Option<f64>,
    pub settle_ms_p50: Option<f64>,
    pub settle_ms_max: Option<f64>,
    pub reruns: u64,
    pub state_bytes: u64,
    pub disk_bytes: u64,
}

#[derive(Debug, Serialize)]
pub struct ProcessReport {
    pub name: String,
    pub cores: f64,
    pub memory_bytes_max: u64,
}

/// The middle value, or the upper of the two in the middle.
pub fn median<T: PartialOrd>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_by(|a, b| a.partial_cmp(b).unwrap_or(std::cmp::Ordering::Equal));
    let middle = values.len() / 2;
    values.into_iter().nth(middle)
}

pub fn show_ms(wait: Option<f64>) -> String {
    wait.map_or("-".into(), |ms| format!("{ms:.1} ms"))
}

impl From<&Waits> for Quantiles {
    fn from(waits: &Waits) -> Self {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|share| waits.quantile_ms(share));
        Self { p50, p99, p999, max }
    }
}

impl From<&Second> for SecondReport {
    fn from(second: &Second) -> Self {
        Self {
            acknowledged: second.acknowledged,
            refused: second.refused,
            order_p99_ms: second.order_waits.quantile_ms(0.99),
            call_p99_ms: second.call_waits.quantile_ms(0.99),
        }
    }
}

impl Report {
    /// `wrongs` are violations that the checker does not know of.
    pub fn new(
        scenario: &Scenario,
        tally: &Tally,
        observed: Observed,
        recoveries: Vec<RecoveryReport>,
        verdict: Verdict,
        wrongs: Vec<String>,
    ) -> Self {
        let mut violations: Vec<_> = verdict.violations.iter().map(ToString::to_string).collect();
        if verdict.violations_left_out > 0 {
            violations.push(format!("and {} more of these", verdict.violations_left_out));
        }
        violations.extend(wrongs);
        let Observed { state_bytes, replicas, elections, faults, processes, .. } = observed;
        // If every replica was faulted, the fewest of any is the best that can be said.
        let fewest = replicas.iter().map(|replica| (replica.faulted, replica.checkpoints)).min();
        let (ack_gap_ms, ack_gap_ends_at_ms) = tally.ack_gap_ms();
        let empty = Second::default();
        let seconds = 0..scenario.duration_s().ceil() as u32;
        Self {
            version: REPORT_VERSION,
            ops: tally.ops,
            order_wait_ms: (&tally.overall(|second| &second.order_waits)).into(),
            calls: tally.calls,
            call_wait_ms: (&tally.overall(|second| &second.call_waits)).into(),
            checkpoints: fewest.map_or(0, |(_, checkpoints)| checkpoints),
            ack_gap_ms,
            ack_gap_ends_at_ms,
            slow_block_cpu_ms: median(replicas.iter().filter_map(|r| r.slow_block_cpu_ms))
                .unwrap_or(0.0),
            state_bytes,
            recoveries,
            violations,
            send_lateness_ms: (&tally.send_lateness).into(),
            bystander_wait_ms: (&tally.bystander_waits).into(),
            liquidation_ms: (&observed.liquidation_waits).into(),
            holders_liquidated: tally.holders_liquidated,
            elections,
            faults,
            reasons: tally.reasons.clone(),
            checked: verdict.coverage,
            replicas,
            processes,
            seconds: seconds.map(|n| tally.seconds.get(&n).unwrap_or(&empty).into()).collect(),
        }
    }

    pub fn write(&self, mut file: impl Write) -> std::io::Result<()> {
        writeln!(file, "{}", serde_json::to_string_pretty(self)?)
    }
}

impl fmt::Display for Quantiles {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, p999, max] = [self.p50, self.p99, self.p999, self.max].map(show_ms);
        write!(f, "p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}")
    }
}

impl fmt::Display for FaultReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let replicas: Vec<_> = self.replicas.iter().map(NodeId::to_string).collect();
        write!(f, "{:?} at {:.3} s: replica {}", self.action, self.at_s, replicas.join(", "))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut row = |name: &str, text: fmt::Arguments| writeln!(f, "{name:<14}{text}");
        let OpCounts { offered, acknowledged, refused, unanswered, fills, rejected } = self.ops;
        row(
            "operations",
            format_args!(
                "{offered} offered, {acknowledged} acknowledged ({rejected} rejected), {refused} refused, {unanswered} unanswered; {fills} fills"
            ),
        )?;
        row("order wait", format_args!("{}", self.order_wait_ms))?;
        let CallCounts {
            offered,
            committed,
            reverted,
            refused,
            unanswered,
            slipped,
            reverted_unplanned,
        } = self.calls;
        row(
            "calls",
            format_args!(
                "{offered} offered, {committed} committed, {reverted} reverted ({reverted_unplanned} unplanned), {refused} refused, {unanswered} unanswered; {slipped} slipped"
            ),
        )?;
        let optional = [
            ("call wait", &self.call_wait_ms),
            ("bystanders", &self.bystander_wait_ms),
            ("liquidation", &self.liquidation_ms),
            ("sent late by", &self.send_lateness_ms),
        ];
        for (name, waits) in optional.into_iter().filter(|(_, waits)| waits.max.is_some()) {
            row(name, format_args!("{waits}"))?;
        }
        let settle_ms = median(self.replicas.iter().filter_map(|replica| replica.settle_ms_p50));
        row(
            "slow block",
            format_args!(
                "{:.0} ms of one core, {} to settle",
                self.slow_block_cpu_ms,
                show_ms(settle_ms)
            ),
        )?;
        row(
            "cluster",
            format_args!(
                "{} MB of state, {} checkpoints, {} elections, longest gap {} ms",
                self.state_bytes / 1_000_000,
                self.checkpoints,
                self.elections,
                self.ack_gap_ms
            ),
        )?;
        let cores = |kind| {
            self.processes
                .iter()
                .filter(|p| p.name.starts_with(kind))
                .fold(0.0, |sum, p| sum + p.cores)
        };
        let [replicas, gateways, load, lead] = ["replica", "gateway", "load", "lead"].map(cores);
        row(
            "cores here",
            format_args!("replicas {replicas:.1}, gateways {gateways:.1}, load {:.1}", load + lead),
        )?;
        for RecoveryReport { replica, level_after_s, replay_speed } in &self.recoveries {
            row(
                "recovery",
                format_args!(
                    "replica {replica} level after {level_after_s:.1} s, replaying at {replay_speed:.1}x"
                ),
            )?;
        }
        self.reasons
            .iter()
            .try_for_each(|(why, count)| row("", format_args!("{count} x {why}")))?;
        self.violations.iter().try_for_each(|line| row("VIOLATION", format_args!("{line}")))?;
        let p99 = show_ms(self.order_wait_ms.p99);
        writeln!(f, "order p99 {p99}, {} violations", self.violations.len())
    }
}
