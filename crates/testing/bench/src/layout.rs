//! How a scenario is spread over gateways, machines, processes and threads.

use crate::scenario::Scenario;
use crate::workload::Workload;
use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};

/// A process may open 20,000 files. This leaves room for holders.
const CONNECTIONS_PER_PROCESS: u32 = 14_000;
/// With one gateway dead. Each takes the whole feed, so there should be no more than need be.
const CONNECTIONS_PER_GATEWAY: u32 = 17_000;
const SOCKETS_PER_GATEWAY: u32 = 4_000;
/// Shares that keep a load thread under about a third busy, in a burst too.
const CONNECTIONS_PER_THREAD: f64 = 5_500.0;
const REQUESTS_PER_THREAD: f64 = 25_000.0;
const OPS_PER_THREAD: f64 = 350_000.0;
/// Each thread with watchers decodes and checks all their markets' trades, so they come in groups.
const WATCHERS_PER_GROUP: u32 = 50;

/// One machine's part of the load, from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub number: u32,
    pub of: u32,
}

impl Part {
    pub fn has_bystanders(self, scenario: &Scenario) -> bool {
        self.number == 1 && !scenario.bystanders().is_empty()
    }
}

impl std::str::FromStr for Part {
    type Err = anyhow::Error;
    fn from_str(text: &str) -> Result<Self> {
        match text.split_once('/').map(|(number, of)| (number.trim().parse(), of.trim().parse())) {
            Some((Ok(number), Ok(of @ ..=1_000))) if (1..=of).contains(&number) => {
                Ok(Self { number, of })
            }
            _ => bail!("a part is I/N with 1 <= I <= N <= 1000, such as 2/3"),
        }
    }
}

impl std::fmt::Display for Part {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}/{}", self.number, self.of)
    }
}

/// One load thread's share of the clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub part: Part,
    /// From 0, among its part's threads. The bystanders' thread comes after those.
    pub thread: u32,
    pub threads: u32,
}

impl Share {
    /// Whether this thread has the bystanders, and no other client.
    pub fn is_of_bystanders(&self) -> bool {
        self.thread == self.threads
    }

    /// Which of `count` clients are this thread's. Dealing them out in turn spreads the busy ones.
    pub fn among(&self, count: u32) -> impl Iterator<Item = u32> + use<> {
        let count = if self.is_of_bystanders() { 0 } else { count };
        (self.first()..count).step_by(self.stride() as usize)
    }

    /// This thread's senders, in order.
    pub fn senders(&self, workload: &Workload) -> Vec<u32> {
        let ranks = workload.scenario.bystanders();
        let stands_by =
            |&sender: &u32| ranks.contains(&workload.rank_if_bot(sender).unwrap_or(sender));
        match self.is_of_bystanders() {
            true => (0..workload.senders()).filter(stands_by).collect(),
            false => self.among(workload.senders()).filter(|sender| !stands_by(sender)).collect(),
        }
    }

    /// Which of `count` watchers are this thread's. The last threads, whose makers are the least
    /// busy, get the first groups.
    pub fn watchers(&self, count: u32) -> impl Iterator<Item = u32> + use<> {
        let size = WATCHERS_PER_GROUP;
        let thread = (self.threads - 1).checked_sub(self.thread).unwrap_or(self.thread);
        let groups = Self { thread, ..*self }.among(count.div_ceil(size));
        groups.flat_map(move |group| group * size..count.min((group + 1) * size))
    }

    /// Its number among the threads of all parts.
    pub fn first(&self) -> u32 {
        self.thread * self.part.of + self.part.number - 1
    }

    fn stride(&self) -> u32 {
        self.threads * self.part.of
    }
}

/// The load processes of one machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    pub processes: u32,
    pub threads_each: u32,
    /// Whether one more process, of one thread, has the bystanders.
    pub has_bystanders: bool,
}

impl Layout {
    /// Uses about `threads` threads, or else as many as the load needs, within `cores`.
    pub fn new(scenario: &Scenario, part: Part, cores: u32, threads: Option<u32>) -> Self {
        let connections =
            (scenario.makers + scenario.watchers + 2 * scenario.bots()).div_ceil(part.of);
        let by_rate = scenario.phases.iter().map(|phase| {
            // An action and its answers are text, and cost about twice as much.
            let requests = phase.requests_per_s() * (1.0 + scenario.web_share) + phase.calls_per_s;
            phase.burst_factor()
                * (requests / REQUESTS_PER_THREAD).max(phase.ops_per_s / OPS_PER_THREAD)
        });
        let by_rate = by_rate.fold(0.0, f64::max) / f64::from(part.of);
        let needed = by_rate.max(f64::from(connections) / CONNECTIONS_PER_THREAD).ceil() as u32;
        let processes = connections.div_ceil(CONNECTIONS_PER_PROCESS);
        let threads = threads.unwrap_or(needed.min(cores)).max(1);
        let has_bystanders = part.has_bystanders(scenario);
        Self { processes, threads_each: threads.div_ceil(processes), has_bystanders }
    }

    pub fn all_processes(self) -> u32 {
        self.processes + u32::from(self.has_bystanders)
    }

    pub fn threads(self) -> u32 {
        self.processes * self.threads_each
    }

    /// The shares of one process's threads.
    pub fn shares(self, part: Part, process: u32) -> impl Iterator<Item = Share> {
        let threads = self.threads();
        let numbers =
            if process < self.processes { process..threads } else { threads..threads + 1 };
        numbers.step_by(self.processes as usize).map(move |thread| Share { part, thread, threads })
    }
}

/// The gateways of a local cluster. The others can take the clients of any one.
pub fn gateways_for(scenario: &Scenario) -> u32 {
    let auditors = if scenario.fits_the_archive() { 0 } else { scenario.bots() };
    let connections = scenario.makers + scenario.watchers + scenario.bots() + auditors;
    connections.div_ceil(CONNECTIONS_PER_GATEWAY).max(scenario.bots().div_ceil(SOCKETS_PER_GATEWAY))
        + 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_client_has_one_thread_and_bystanders_a_process_even_if_machines_differ() {
        let scenario = Scenario::parse("makers = 100000\n[[fault]]\ntarget = 'makers'").unwrap();
        let workload = Workload::new(scenario.clone());
        let (mut all, mut watchers) = (Vec::new(), Vec::new());
        for (number, cores) in [(1, 2), (2, 32), (3, 5)] {
            let part = Part { number, of: 3 };
            let layout = Layout::new(&scenario, part, cores, None);
            for process in 0..layout.all_processes() {
                let before = all.len();
                for share in layout.shares(part, process) {
                    watchers.extend(share.watchers(4_321));
                    all.extend(share.senders(&workload));
                }
                if process == layout.processes {
                    assert!(all[before..].iter().copied().eq(99_000..100_000));
                }
                assert!(all.len() - before <= CONNECTIONS_PER_PROCESS as usize);
            }
        }
        watchers.sort_unstable();
        assert!(watchers.into_iter().eq(0..4_321));
        all.sort_unstable();
        assert!(all.into_iter().eq(0..scenario.makers));
    }
}
