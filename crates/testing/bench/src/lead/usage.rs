//! The processor time and memory that this machine's processes use during the timed run.

use crate::measure::ProcessReport;
use std::collections::BTreeMap;
use std::time::Duration;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

#[derive(Debug, Default)]
struct Used {
    /// The process that last had this name, and its processor time then.
    last: Option<(u32, u64)>,
    cpu_ms: u64,
    memory_bytes_max: u64,
}

#[derive(Debug)]
pub struct Usage {
    system: System,
    used: BTreeMap<String, Used>,
    /// The busy cores of the whole machine before each look.
    busy_cores: Vec<f64>,
    /// The stolen time at the start and at the last look.
    stolen_ticks: [Option<u64>; 2],
}

impl Usage {
    pub fn new() -> Result<Self, sysinfo::Error> {
        let (used, busy_cores) = Default::default();
        Ok(Self { system: System::new()?, used, busy_cores, stolen_ticks: [stolen_ticks(); 2] })
    }

    /// Looks at these processes. Counting starts at the first look under a name.
    pub fn sample(&mut self, processes: &[(String, u32)]) {
        self.system.refresh_cpu_usage();
        self.stolen_ticks[1] = stolen_ticks();
        self.busy_cores
            .push(self.system.cpus().iter().map(|cpu| f64::from(cpu.usage()) / 100.0).sum());
        let pids: Vec<_> = processes.iter().map(|(_, pid)| Pid::from_u32(*pid)).collect();
        let what = ProcessRefreshKind::nothing().with_cpu().with_memory().without_tasks();
        self.system.refresh_processes_specifics(ProcessesToUpdate::Some(&pids), true, what);
        for (name, pid) in processes {
            let Some(process) = self.system.process(Pid::from_u32(*pid)) else { continue };
            let (used, cpu_ms) =
                (self.used.entry(name.clone()).or_default(), process.accumulated_cpu_time());
            used.cpu_ms += match used.last.replace((*pid, cpu_ms)) {
                Some((same, before)) if same == *pid => cpu_ms.saturating_sub(before),
                Some(_) => cpu_ms,
                None => 0,
            };
            used.memory_bytes_max = used.memory_bytes_max.max(process.memory());
        }
    }

    /// The memory and the open files of the processes at the last look whose names start so.
    pub fn totals(&self, kind: &str) -> (u64, u64) {
        let of_kind = self.used.iter().filter(|(name, _)| name.starts_with(kind));
        let processes =
            of_kind.filter_map(|(_, used)| self.system.process(Pid::from_u32(used.last?.0)));
        processes.fold((0, 0), |(memory, files), process| {
            (memory + process.memory(), files + process.open_files().unwrap_or(0) as u64)
        })
    }

    /// The mean number of busy cores, whoever used them.
    pub fn machine_cores(&self) -> f64 {
        let between_looks = self.busy_cores.get(1..).unwrap_or_default();
        between_looks.iter().sum::<f64>() / between_looks.len().max(1) as f64
    }

    /// The processor time that the host has taken from this virtual machine, in seconds.
    pub fn stolen_s(&self) -> Option<f64> {
        let [first, last] = self.stolen_ticks;
        Some(last?.saturating_sub(first?) as f64 / rustix::param::clock_ticks_per_second() as f64)
    }

    pub fn report(&self, over: Duration) -> Vec<ProcessReport> {
        let report = |(name, used): (&String, &Used)| ProcessReport {
            name: name.clone(),
            cores: used.cpu_ms as f64 / 1e3 / over.as_secs_f64(),
            memory_bytes_max: used.memory_bytes_max,
        };
        self.used.iter().map(report).collect()
    }
}

/// Only Linux tells it.
fn stolen_ticks() -> Option<u64> {
    steal_column(&std::fs::read_to_string("/proc/stat").ok()?)
}

/// The first line sums all cores, and this is its eighth number. See `proc_stat(5)`.
fn steal_column(stat: &str) -> Option<u64> {
    stat.lines().next()?.split_whitespace().nth(8)?.parse().ok()
}

#[cfg(test)]
mod tests {
    #[test]
    fn stolen_time_is_that_of_all_cores() {
        let stat = "cpu  459845 0 44496 432636 2613 0 397 63496 5 6\ncpu0 1 2 3 4 5 6 7 8 9 10\n";
        assert_eq!(super::steal_column(stat), Some(63_496));
    }
}
