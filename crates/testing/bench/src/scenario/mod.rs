//! The scenario file: its keys, their defaults, and how phases inherit.
//!
//! A [`Scenario`] that exists is within every limit, so the rest of the crate does not check.

mod draw;
mod limits;
#[cfg(test)]
mod tests;

pub use draw::Draw;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Deserializer, Serialize};
use std::io::Read;
use std::ops::Range;
use std::path::Path;

/// The largest scenario file.
const FILE_BYTES_MAX: u64 = 1 << 20;
/// What the 1 GiB archive of a local cluster holds, with room to spare, and what a call counts as.
const ARCHIVED_OPS: f64 = 12e6;
const OPS_PER_CALL: f64 = 6.0;
/// The checker compares observers' blocks for over twice as long.
const CHECKED_WINDOW_S: f64 = 120.0;
/// So few that their one thread keeps time whatever the others have to do.
const BYSTANDERS_MAX: u32 = 1_000;

/// A load to offer, and the faults to cause meanwhile. `docs/contributors/benchmarks.md` explains each key.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    pub seed: u64,
    pub markets: u16,
    pub makers: u32,
    pub watchers: u32,
    pub web_share: f64,
    pub web_books: u16,
    pub web_logon: bool,
    /// Whether clients must use TLS, which they otherwise skip on loopback.
    pub tls: bool,
    pub holders: u32,
    pub holder_leverage: Draw<f64>,
    pub resting_orders: u64,
    pub maker_headroom: Option<f64>,
    pub quiet_markets: u16,
    /// Whether takers wait for the close.
    pub hold_takers: bool,
    /// Whether each sender has a fee tier and limits of its own.
    pub own_terms: bool,
    pub programs: u32,
    pub spins_per_us: Option<f64>,
    pub vault_value: Option<u64>,
    pub vault_markets: Option<u16>,
    /// The load ends this long after the last fault is over, and the phases only set its deadline.
    pub after_faults_s: Option<u32>,
    #[serde(rename = "phase", deserialize_with = "inherit")]
    pub phases: Vec<Phase>,
    #[serde(rename = "fault")]
    pub faults: Vec<Fault>,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            seed: 1,
            markets: 250,
            makers: 40_000,
            watchers: 0,
            web_share: 0.0,
            web_books: 0,
            web_logon: false,
            tls: false,
            holders: 0,
            holder_leverage: Draw::one(5.0),
            resting_orders: 1_000_000,
            maker_headroom: None,
            quiet_markets: 0,
            hold_takers: true,
            own_terms: false,
            programs: 100,
            spins_per_us: None,
            vault_value: None,
            vault_markets: None,
            after_faults_s: None,
            phases: vec![Phase::default()],
            faults: Vec::new(),
        }
    }
}

impl Scenario {
    /// Whether any loan is against pledged shares.
    pub fn has_secured_loans(&self) -> bool {
        self.phases.iter().any(|phase| phase.secured_share > 0.0 && phase.calls(CallKind::Lend))
    }

    /// How many makers trade over the Hyperliquid WebSocket.
    pub fn bots(&self) -> u32 {
        (f64::from(self.makers) * self.web_share).round() as u32
    }

    /// The ranks whose waits are measured apart: the least busy, if only others are ever faulted.
    pub fn bystanders(&self) -> Range<u32> {
        let faults = self.faults.iter().filter(|fault| fault.target == Target::Makers);
        let faulted = faults.map(|fault| fault.count).max().unwrap_or(self.makers);
        faulted.max(self.makers.saturating_sub(BYSTANDERS_MAX))..self.makers
    }

    /// Whether a stream can still be read from time zero after the run.
    pub fn fits_the_archive(&self) -> bool {
        let events =
            self.phases.iter().map(|it| it.ops() + it.load_s() * it.calls_per_s * OPS_PER_CALL);
        events.sum::<f64>() <= ARCHIVED_OPS && self.duration_s() <= CHECKED_WINDOW_S
    }

    /// Whether its cluster changes build or rules.
    pub fn upgrades(&self) -> bool {
        self.faults.iter().any(|fault| fault.action.is_operation())
    }

    /// Reads and checks a scenario file.
    pub fn load(path: &Path) -> Result<Self> {
        let read = || {
            let mut bytes = Vec::new();
            std::fs::File::open(path)?.take(FILE_BYTES_MAX + 1).read_to_end(&mut bytes)?;
            ensure!(bytes.len() as u64 <= FILE_BYTES_MAX, "it is over {FILE_BYTES_MAX} bytes");
            let text = kestrel_net::decode_text(&bytes);
            // The defaults are the peak load, which a file that lost its text should not start.
            ensure!(!text.trim().is_empty(), "it is empty");
            Self::parse(&text)
        };
        read().with_context(|| format!("cannot use the scenario {}", path.display()))
    }

    /// Parses and checks a scenario.
    pub fn parse(text: &str) -> Result<Self> {
        let scenario = toml::from_str(text).map_err(|it| kestrel_net::explain_toml(it, text))?;
        limits::check(&scenario)?;
        Ok(scenario)
    }

    /// The length of the timed run, in seconds.
    pub fn duration_s(&self) -> f64 {
        self.phases.iter().map(|phase| phase.duration_s).sum()
    }

    /// Whether any phase can draw this kind of call.
    pub fn calls(&self, kind: CallKind) -> bool {
        self.phases.iter().any(|phase| phase.calls(kind))
    }

    /// The same for every copy of a scenario, however it is laid out.
    pub fn fingerprint(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(format!("{self:?}").as_bytes())
    }
}

/// Declares each phase key once: as a setting, as an optional key, and with its default.
macro_rules! phase_keys {
    ($($key:ident: $kind:ty = $default:expr,)*) => {
        /// A stretch of the run with steady settings.
        #[derive(Clone, Debug, PartialEq)]
        pub struct Phase { $(pub $key: $kind,)* }

        impl Default for Phase {
            fn default() -> Self { Self { $($key: $default,)* } }
        }

        #[derive(Deserialize)]
        #[serde(deny_unknown_fields, expecting = "a [[phase]] table")]
        struct PhaseKeys { $($key: Option<$kind>,)* }

        impl PhaseKeys {
            fn over(self, base: Phase) -> Phase {
                Phase { $($key: self.$key.unwrap_or(base.$key),)* }
            }
        }
    };
}

phase_keys! {
    duration_s: f64 = 30.0,
    ops_per_s: f64 = 300_000.0,
    burst: Exactly<3> = Exactly([1_000.0, 0.0, 1.0]),
    hot_market: u16 = 0,
    hot_share: f64 = 0.6,
    market_skew: f64 = 1.0,
    maker_skew: f64 = 1.0,
    batch: Draw<u32> = Draw::one(1),
    op_mix: Draw<OpKind> = mix(&[
        (OpKind::Place, 45.0), (OpKind::Cancel, 45.0), (OpKind::Replace, 7.0), (OpKind::Take, 3.0),
    ]),
    post_only_share: f64 = 0.0,
    depth_ticks: Draw<u32> = Draw::one(100),
    take_lots: Draw<u32> = Draw::one(5),
    sell_share: f64 = 0.5,
    price_move: Exactly<2> = Exactly([0.0; 2]),
    volatility: f64 = 0.0001,
    calls_per_s: f64 = 15_000.0,
    call_mix: Draw<CallKind> = mix(&[
        (CallKind::Rebalance, 1.0), (CallKind::Lend, 49.0), (CallKind::Compute, 50.0),
    ]),
    rebalance_orders: Draw<u32> = Draw::one(200),
    compute_us: Draw<f64> = Draw::one(60.0),
    loan_lots: Draw<u32> = Draw::one(1),
    secured_share: f64 = 0.0,
    program_skew: f64 = 1.0,
    revert_share: f64 = 0.0,
    flaky_share: f64 = 0.0,
}

impl Phase {
    /// About how many operations fall due in it.
    pub fn ops(&self) -> f64 {
        self.load_s() * self.ops_per_s
    }

    /// How long its load would take without its bursts.
    fn load_s(&self) -> f64 {
        let [period_ms, length_ms, factor] = self.burst.0;
        self.duration_s * (1.0 + (factor - 1.0) * length_ms / period_ms)
    }

    /// Its highest rate, over that outside bursts.
    pub fn burst_factor(&self) -> f64 {
        let [_, length_ms, factor] = self.burst.0;
        if length_ms > 0.0 { factor.max(1.0) } else { 1.0 }
    }

    /// Whether this phase can draw this kind of call.
    pub fn calls(&self, kind: CallKind) -> bool {
        self.calls_per_s > 0.0 && self.call_mix.values().any(|drawn| drawn == kind)
    }

    /// Mean requests of operations per second, outside bursts.
    pub fn requests_per_s(&self) -> f64 {
        self.ops_per_s / self.batch.mean(f64::from)
    }
}

fn mix<T: Copy>(pairs: &[(T, f64)]) -> Draw<T> {
    Draw::weighted(pairs).expect("the default weights are positive")
}

fn inherit<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Phase>, D::Error> {
    let mut phases: Vec<Phase> = Vec::new();
    for keys in Vec::<PhaseKeys>::deserialize(deserializer)? {
        let previous = phases.last().cloned().unwrap_or_default();
        phases.push(keys.over(Phase { price_move: Exactly([0.0; 2]), ..previous }));
    }
    Ok(phases)
}

/// An array of `N` numbers. A plain array would silently ignore extra ones.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "Vec<f64>")]
pub struct Exactly<const N: usize>(pub [f64; N]);

impl<const N: usize> TryFrom<Vec<f64>> for Exactly<N> {
    type Error = String;
    fn try_from(numbers: Vec<f64>) -> Result<Self, String> {
        let found = numbers.len();
        numbers.try_into().map(Self).map_err(|_| format!("expected {N} numbers, found {found}"))
    }
}

/// What a maker's operation does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OpKind {
    Place,
    Take,
    Cross,
    Cancel,
    Replace,
    CancelAll,
}

/// What a call does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CallKind {
    Rebalance,
    Deposit,
    Redeem,
    Lend,
    Liquidate,
    Compute,
}

/// One failure, and its repair.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields, expecting = "a [[fault]] table")]
pub struct Fault {
    pub at_s: f64,
    pub mid_settle: bool,
    pub action: Action,
    pub target: Target,
    pub count: u32,
    pub for_s: f64,
}

impl Default for Fault {
    fn default() -> Self {
        let (action, target) = (Action::Kill, Target::Leader);
        Self { at_s: 10.0, mid_settle: false, action, target, count: 1, for_s: 5.0 }
    }
}

/// How a target fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Kill,
    Wipe,
    Pause,
    Limp,
    Stall,
    Partition,
    Upgrade,
    RollBack,
    Activate,
}

impl Action {
    /// Whether it is an operator's work on the whole cluster, and not a failure of a target.
    pub fn is_operation(self) -> bool {
        matches!(self, Self::Upgrade | Self::RollBack | Self::Activate)
    }
}

/// What fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    Leader,
    Follower,
    Gateway,
    Makers,
}
