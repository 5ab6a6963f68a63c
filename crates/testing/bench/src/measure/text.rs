//! The report as a summary for the screen.

use super::*;
use kestrel_types::NodeId;
use std::collections::BTreeMap;
use std::fmt;

pub fn show_ms(wait: Option<f64>) -> String {
    wait.map_or("-".into(), |ms| format!("{ms:.1} ms"))
}

/// How often each word comes, as in `28 done, 2 ceded`.
pub fn show_counts<'a>(words: impl Iterator<Item = &'a str>) -> String {
    let mut counts = BTreeMap::<_, u64>::new();
    words.for_each(|word| *counts.entry(word).or_default() += 1);
    Vec::from_iter(counts.iter().map(|(word, count)| format!("{count} {word}"))).join(", ")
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

impl fmt::Display for OpCounts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offered, acknowledged, refused, unanswered, fills, rejected } = self;
        write!(f, "{offered} offered, {acknowledged} acknowledged ({rejected} rejected), ")?;
        write!(f, "{refused} refused, {unanswered} unanswered; {fills} fills")
    }
}

impl fmt::Display for CallCounts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offered, committed, reverted, refused, unanswered, slipped, .. } = self;
        write!(f, "{offered} offered, {committed} committed, {reverted} reverted ")?;
        write!(f, "({} unplanned), {refused} refused, ", self.reverted_unplanned)?;
        write!(f, "{unanswered} unanswered; {slipped} slipped")
    }
}

impl fmt::Display for RecoveryReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { replica, level_after_s, replay_speed } = self;
        write!(f, "replica {replica} level after {level_after_s:.1} s, ")?;
        write!(f, "replaying at {replay_speed:.1} times live speed")
    }
}

impl Report {
    fn slow_block(&self) -> String {
        let settle = show_ms(median(self.replicas.iter().filter_map(|r| r.settle_ms_p50)));
        format!("{:.0} ms of one core, {settle} to settle", self.slow_block_cpu_ms)
    }

    /// The steps from a block's close to its last piece, as the median replica's medians.
    fn fast_block(&self) -> String {
        let ms = |stage: &str| {
            show_ms(median(self.replicas.iter().filter_map(|it| Some(it.stage_ms.get(stage)?[0]))))
        };
        let [commit, reach, close, publish, whole] =
            ["commit", "reach", "close", "publish", "whole"]
                .map(|step| ms(&format!("{step}_block")));
        format!(
            "{whole} (commit {commit}, reach {reach}, close {close}, publish {publish}); {} after a boundary",
            ms("block_after_boundary")
        )
    }

    fn cluster(&self) -> String {
        let Self { checkpoints, elections, ack_gap_ms, .. } = self;
        let megabytes = self.state_bytes as f64 / 1e6;
        format!(
            "{megabytes:.1} MB of state, {checkpoints} checkpoints, {elections} elections, \
             longest gap {ack_gap_ms} ms"
        )
    }

    fn cores(&self) -> String {
        let [replicas, gateways, load, lead] = ["replica", "gateway", "load", "lead"].map(|kind| {
            let of_kind = self.processes.iter().filter(|process| process.name.starts_with(kind));
            of_kind.fold(0.0, |sum, process| sum + process.cores)
        });
        let stolen =
            self.stolen_s.map(|it| format!("; the host took {it:.1} s")).unwrap_or_default();
        format!(
            "replicas {replicas:.1}, gateways {gateways:.1}, load {:.1}; whole machine {:.1}{stolen}",
            load + lead,
            self.machine_cores
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut row = |name: &str, text: &dyn fmt::Display| writeln!(f, "{name:<14}{text}");
        row("operations", &self.ops)?;
        row("calls", &self.calls)?;
        if self.bystander_ops.offered > 0 {
            row("of bystanders", &self.bystander_ops)?;
        }
        let waits = [
            ("order wait", &self.order_wait_ms),
            ("on sockets", &self.web_wait_ms),
            ("book age", &self.book_age_ms),
            ("call wait", &self.call_wait_ms),
            ("bystanders", &self.bystander_wait_ms),
            ("  late by", &self.bystander_lateness_ms),
            ("liquidation", &self.liquidation_ms),
            ("sent late by", &self.send_lateness_ms),
            ("read late by", &self.read_lateness_ms),
        ];
        for (name, waits) in waits.into_iter().filter(|(_, waits)| waits.max.is_some()) {
            row(name, waits)?;
        }
        row("fast block", &self.fast_block())?;
        row("slow block", &self.slow_block())?;
        if !self.windows.is_empty() {
            row("windows", &show_counts(self.windows.iter().map(|window| window.end.as_str())))?;
        }
        if let Some(left) = self.vault_position_left {
            let verdict = if left > 0.5 { "" } else { ", so the run does not count" };
            row(
                "vaults",
                &format!(
                    "at least {:.0}% of each starting position is left{verdict}",
                    left * 100.0
                ),
            )?;
        }
        row("cluster", &self.cluster())?;
        row("cores used", &self.cores())?;
        self.recoveries.iter().try_for_each(|recovery| row("recovery", recovery))?;
        self.reasons.iter().try_for_each(|(why, count)| row("", &format!("{count} x {why}")))?;
        self.violations.iter().try_for_each(|line| row("VIOLATION", line))?;
        let p99 = show_ms(self.order_wait_ms.p99);
        write!(f, "order p99 {p99}, {} violations", self.violations.len())?;
        if self.null_venue {
            write!(f, "; on the null venue")?;
        }
        if self.generator_was_late {
            let [sent, read] = [self.send_lateness_ms.p99, self.read_lateness_ms.p99].map(show_ms);
            write!(f, "; THE GENERATOR WAS LATE: at p99 it sent {sent} and read {read} late")?;
        }
        writeln!(f)
    }
}
