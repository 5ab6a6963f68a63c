//! The report of a run, as it is written to JSON.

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

/// `kestrel bench --report FILE` writes these keys as JSON.
///
/// Each wait is given as `p50`, `p99`, `p999` and `max`, in milliseconds that are rounded up by at most 0.1% or
/// 0.01 ms. They are `null` if nothing was measured. Each operation of a batch counts once. Refused and unanswered
/// operations are in no wait. An operation is *unanswered* if, after the run, its load thread got no answer at all
/// for 20 s.
#[derive(Debug, Serialize)]
pub struct Report {
    /// Of this format: 1.
    pub version: u32,
    /// `offered`, `acknowledged`, `refused` and `unanswered`. `rejected` counts the acknowledged that the engine
    /// turned down, other than for crossing the book. `fills` counts those that makers received.
    pub ops: OpCounts,
    /// From falling due to the acknowledgement with its fills.
    pub order_wait_ms: Quantiles,
    /// `offered`, `committed`, `reverted`, `refused` and `unanswered`. `slipped` missed their first slow block.
    /// `reverted_unplanned` were neither drawn to abort nor flaky; bots that lose a race are among them.
    pub calls: CallCounts,
    /// From falling due to the receipt.
    pub call_wait_ms: Quantiles,
    /// The fewest that an unfaulted replica completed during the timed run.
    pub checkpoints: u64,
    /// The longest time in which operations waited and none was acknowledged. Blocks alone make it about 100.
    pub ack_gap_ms: u64,
    /// When that gap ended.
    pub ack_gap_ends_at_ms: u64,
    /// The median cost of running a slow block's calls once, on one core.
    pub slow_block_cpu_ms: f64,
    /// The replicated state in one replica's memory at time zero.
    pub state_bytes: u64,
    /// For each restart: `replica`, `level_after_s` until it had caught up, and `replay_speed` in seconds of
    /// history per second.
    pub recoveries: Vec<RecoveryReport>,
    /// A line for each broken promise, node that died by itself, fault that did not happen, or replica that never
    /// caught up.
    pub violations: Vec<String>,
    /// From falling due until the generator had written the request. It is part of every wait.
    pub send_lateness_ms: Quantiles,
    /// The longest that an answer can have lain unread. It is part of every wait too.
    pub read_lateness_ms: Quantiles,
    /// Whether either of those was over 10 ms at p99.
    pub generator_was_late: bool,
    /// How many load threads the system allowed to go first. Compare only runs in which all were, or none.
    pub threads_with_precedence: u32,
    /// Whether the run was against the null venue.
    pub null_venue: bool,
    /// The value of that scenario key, given or measured.
    pub spins_per_us: f64,
    /// If makers are faulted, the *bystanders* are the least busy of the others, up to 1,000. They run in a process
    /// of their own, so that a generator that is late elsewhere does not show in these waits.
    pub bystander_wait_ms: Quantiles,
    /// How late that process sent and read.
    pub bystander_lateness_ms: Quantiles,
    /// The bystanders' counts, as in `ops`.
    pub bystander_ops: OpCounts,
    /// The order wait of the bots alone. They count in `order_wait_ms` too.
    pub web_wait_ms: Quantiles,
    /// How many `l2Book` messages the bots got.
    pub books_read: u64,
    /// How long after each one's `time` they got it. On several machines, that depends on their clocks.
    pub book_age_ms: Quantiles,
    /// With holders: from each price falling due until the engine had nobody left to liquidate.
    pub liquidation_ms: Quantiles,
    /// The holders whose position shrank.
    pub holders_liquidated: u64,
    /// With `vault_value`: the least share of its starting position that a vault ends with. A run counts only if it
    /// is over half.
    pub vault_position_left: Option<f64>,
    /// Terms begun during the run.
    pub elections: u64,
    /// When each fault of replicas struck whom.
    pub faults: Vec<FaultReport>,
    /// How often each cause of a refusal, rejection, revert or reconnection was given.
    pub reasons: BTreeMap<String, u64>,
    /// How much each check had to work on.
    pub checked: Coverage,
    /// Each replica's lag, settling time and size, and in `stage_ms` the median and p99 of the last 256 times of
    /// each stage.
    pub replicas: Vec<ReplicaReport>,
    /// Each local process's cores and peak memory.
    pub processes: Vec<ProcessReport>,
    /// Busy cores on the leading machine. Far more than `processes` add up to means that something else disturbed
    /// the run.
    pub machine_cores: f64,
    /// The processor time that the host took from the leading machine during the timed run, if that is a Linux
    /// virtual machine. Compare only runs that lost about as much.
    pub stolen_s: Option<f64>,
    /// Every 30 s: the state, disk, memory and open files of all nodes together. The last two need a local cluster.
    pub levels: Vec<Levels>,
    /// For each settling window: about when it ended, the leader, its `settle_ms`, and as `end` why it ended.
    pub windows: Vec<WindowReport>,
    /// For what fell due in each second: `acknowledged`, `refused`, `order_p99_ms` and `call_p99_ms`.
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
