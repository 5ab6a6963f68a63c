//! The report of a run, as it is written to JSON. `docs/contributors/benchmarks.md` explains each key.

use super::{CallCounts, OpCounts, Second, Tally, Waits};
use crate::scenario::Action;
use kestrel_check::{Coverage, Verdict};
use kestrel_types::NodeId;
use serde::Serialize;
use std::collections::BTreeMap;
use std::io::Write;

/// The version of the report's format.
const REPORT_VERSION: u32 = 1;
/// A generator that sends or reads later than a tenth of a block, at p99, shows in the waits.
const LATENESS_MAX_MS: f64 = 10.0;

/// What the lead saw for itself.
#[derive(Debug)]
pub struct Observed {
    pub null_venue: bool,
    pub length_s: f64,
    pub spins_per_us: f64,
    pub state_bytes: u64,
    pub replicas: Vec<ReplicaReport>,
    pub windows: Vec<WindowReport>,
    pub elections: u64,
    pub faults: Vec<FaultReport>,
    pub processes: Vec<ProcessReport>,
    pub machine_cores: f64,
    pub stolen_s: Option<f64>,
    pub levels: Vec<Levels>,
    pub liquidation_waits: Waits,
    pub vault_position_left: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub version: u32,
    pub ops: OpCounts,
    pub order_wait_ms: Quantiles,
    pub calls: CallCounts,
    pub call_wait_ms: Quantiles,
    pub checkpoints: u64,
    pub ack_gap_ms: u64,
    pub ack_gap_ends_at_ms: u64,
    pub slow_block_cpu_ms: f64,
    pub state_bytes: u64,
    pub recoveries: Vec<RecoveryReport>,
    pub violations: Vec<String>,
    pub send_lateness_ms: Quantiles,
    pub read_lateness_ms: Quantiles,
    pub generator_was_late: bool,
    pub threads_with_precedence: u32,
    pub null_venue: bool,
    pub spins_per_us: f64,
    pub bystander_wait_ms: Quantiles,
    pub bystander_lateness_ms: Quantiles,
    pub bystander_ops: OpCounts,
    pub web_wait_ms: Quantiles,
    pub books_read: u64,
    pub book_age_ms: Quantiles,
    pub liquidation_ms: Quantiles,
    pub holders_liquidated: u64,
    pub vault_position_left: Option<f64>,
    pub elections: u64,
    pub faults: Vec<FaultReport>,
    pub reasons: BTreeMap<String, u64>,
    pub checked: Coverage,
    pub replicas: Vec<ReplicaReport>,
    pub processes: Vec<ProcessReport>,
    pub machine_cores: f64,
    pub stolen_s: Option<f64>,
    pub levels: Vec<Levels>,
    pub windows: Vec<WindowReport>,
    pub seconds: Vec<SecondReport>,
}

/// All are null if nothing was measured.
#[derive(Debug, Serialize)]
pub struct Quantiles {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct SecondReport {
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
pub struct WindowReport {
    pub at_s: f64,
    pub replica: NodeId,
    pub end: String,
    pub settle_ms: f64,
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
    /// The median and the p99 of each stage's last 256 times.
    pub stage_ms: BTreeMap<String, [f64; 2]>,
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

/// What should stay level in a long run. Each is a sum over nodes.
#[derive(Debug, Serialize)]
pub struct Levels {
    pub at_s: u64,
    pub state_bytes: u64,
    pub disk_bytes: u64,
    pub replica_memory_bytes: u64,
    pub gateway_memory_bytes: u64,
    pub open_files: u64,
}

/// The middle value, or the upper of the two in the middle.
pub fn median<T: PartialOrd>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_by(|a, b| a.partial_cmp(b).unwrap_or(std::cmp::Ordering::Equal));
    let middle = values.len() / 2;
    values.into_iter().nth(middle)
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
        let seconds = 0..observed.length_s.ceil() as u32;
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
            read_lateness_ms: (&tally.read_lateness).into(),
            generator_was_late: [&tally.send_lateness, &tally.read_lateness]
                .iter()
                .any(|it| it.quantile_ms(0.99) > Some(LATENESS_MAX_MS)),
            threads_with_precedence: tally.threads_with_precedence,
            null_venue: observed.null_venue,
            spins_per_us: observed.spins_per_us,
            bystander_wait_ms: (&tally.bystander_waits).into(),
            bystander_lateness_ms: (&tally.bystander_lateness).into(),
            bystander_ops: tally.bystander_ops,
            web_wait_ms: (&tally.web_waits).into(),
            books_read: tally.book_ages.count(),
            book_age_ms: (&tally.book_ages).into(),
            liquidation_ms: (&observed.liquidation_waits).into(),
            holders_liquidated: tally.holders_liquidated,
            vault_position_left: observed.vault_position_left,
            elections,
            faults,
            reasons: tally.reasons.clone(),
            checked: verdict.coverage,
            replicas,
            processes,
            machine_cores: observed.machine_cores,
            stolen_s: observed.stolen_s,
            levels: observed.levels,
            windows: observed.windows,
            seconds: seconds.map(|n| tally.seconds.get(&n).unwrap_or(&empty).into()).collect(),
        }
    }

    pub fn write(&self, mut file: impl Write) -> std::io::Result<()> {
        writeln!(file, "{}", serde_json::to_string_pretty(self)?)
    }
}
