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

/// A scenario is a TOML file with a load to offer, and the faults to cause meanwhile.
/// `docs/contributors/benchmarks.md` says how to run one. Every key is optional, and an unknown key or a value out
/// of range is an error.
///
/// A *draw* is a value, or a list of `[value, weight]` pairs. For example, `[[1, 90], [20, 10]]` gives 20 one time
/// in ten. A *skew* of s picks the r-th item with the weight 1/r^s. So a skew of 0 is even, and a skew of 1 picks
/// the first item twice as often as the second.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    /// Fixes every random choice.
    pub seed: u64,
    /// They are numbered from 0.
    pub markets: u16,
    /// Each is an account with its own connection.
    pub makers: u32,
    /// Connections that follow one market's trades.
    pub watchers: u32,
    /// The share of makers that are bots on WebSockets. They are taken evenly from all ranks.
    pub web_share: f64,
    /// How many `l2Book` feeds each bot follows, up to `markets` or 990: the first phase's hot market, and others
    /// drawn by `market_skew`.
    pub web_books: u16,
    /// Whether bots use one logon for a socket. Each then has one wallet, and those of over 1,000 actions a second
    /// begin their nonces a day back.
    pub web_logon: bool,
    /// Whether clients use TLS on a local cluster too, as they always do between machines. The gateways then listen
    /// on `::ffff:127.0.0.1`, which needs IPv6 in the kernel.
    pub tls: bool,
    /// Accounts that hold 10 lots and do nothing. They come in pairs, long and short, so the number is even.
    pub holders: u32,
    /// A draw of a holder's position over its collateral. If that needs it, markets allow just over the highest,
    /// with maintenance at 0.6 and the backstop at 0.4 of initial margin.
    pub holder_leverage: Draw<f64>,
    /// Placed before time zero, evenly over makers, and up to 500,000 for each. The venue holds at most 2²⁸ − 1.
    pub resting_orders: u64,
    /// Each maker starts with this multiple, from 0.1 up, of the most initial margin that its orders need at once,
    /// at leverage 20, if only its takes fill. Its fees, gas and vault deposits come on top. By default margin is
    /// ample.
    pub maker_headroom: Option<f64>,
    /// So many of the least busy markets get no price in the second half of every 16 s. Prices then keep their
    /// default age limit.
    pub quiet_markets: u16,
    /// Whether the markets hold takers to the block's close, as a new market does.
    pub hold_takers: bool,
    /// Whether each maker has one of eight fee tiers, half of them with a rebate, and limits of its own.
    pub own_terms: bool,
    /// Instances of each of the four example programs.
    pub programs: u32,
    /// The loop rounds in a microsecond of `compute_us`. By default it is measured, which varies by half on a
    /// shared host, so give runs that you compare one value from the report.
    pub spins_per_us: Option<f64>,
    /// What each vault starts with, in units of money, up to 10^10. If set, it also starts long by that value,
    /// evenly over its markets, and has the default leverage cap. By default its money is ample.
    pub vault_value: Option<u64>,
    /// Vaults trade the first phase's hot market and the busiest others, this many in all. By default they trade
    /// all.
    pub vault_markets: Option<u16>,
    /// The load ends this long after the last fault is over, so the phases only set a deadline. No fault may be of
    /// makers.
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
    ($($(#[$doc:meta])* $key:ident: $kind:ty = $default:expr,)*) => {
        /// A stretch of the run with steady settings.
        #[derive(Clone, Debug, PartialEq)]
        pub struct Phase { $($(#[$doc])* pub $key: $kind,)* }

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
    /// Its length, from 0.001.
    duration_s: f64 = 30.0,
    /// Makers' operations, outside bursts.
    ops_per_s: f64 = 300_000.0,
    /// `[period_ms, length_ms, factor]`: each period opens with operations and calls at `factor` times their rate.
    /// The factor is up to 1,000.
    burst: Exactly<3> = Exactly([1_000.0, 0.0, 1.0]),
    /// The market that is drawn most.
    hot_market: u16 = 0,
    /// How often it is drawn.
    hot_share: f64 = 0.6,
    /// The skew over the other markets, lowest number first.
    market_skew: f64 = 1.0,
    /// The skew over makers. A maker keeps its rank in every phase.
    maker_skew: f64 = 1.0,
    /// A draw of the operations in a request, from 1 to 1,000. Each draws its own market and kind.
    batch: Draw<u32> = Draw::one(1),
    /// A draw of the kind of an operation.
    op_mix: Draw<OpKind> = mix(&[
        (OpKind::Place, 45.0), (OpKind::Cancel, 45.0), (OpKind::Replace, 7.0), (OpKind::Take, 3.0),
    ]),
    /// The share of passive orders that are post-only. A replacement is post-only if its order is.
    post_only_share: f64 = 0.0,
    /// A draw. A passive order is 1 to this many ticks behind the price.
    depth_ticks: Draw<u32> = Draw::one(100),
    /// A draw of a take's size.
    take_lots: Draw<u32> = Draw::one(5),
    /// How often a take sells.
    sell_share: f64 = 0.5,
    /// The steady change over the phase of the hot market's price, and of the others'.
    price_move: Exactly<2> = Exactly([0.0, 0.0]),
    /// The standard deviation of each price's random relative step, once a second.
    volatility: f64 = 0.0001,
    /// Calls, outside bursts. Their senders are drawn evenly.
    calls_per_s: f64 = 15_000.0,
    /// A draw of the kind of a call.
    call_mix: Draw<CallKind> = mix(&[
        (CallKind::Rebalance, 1.0), (CallKind::Lend, 49.0), (CallKind::Compute, 50.0),
    ]),
    /// A draw of the orders in a rebalance.
    rebalance_orders: Draw<u32> = Draw::one(200),
    /// A draw of each call's computing, in microseconds of one idle core of the leading machine.
    compute_us: Draw<f64> = Draw::one(60.0),
    /// A draw of the size of a loan, in lots' value.
    loan_lots: Draw<u32> = Draw::one(1),
    /// The share of makers who borrow against vault shares, from a second lender for each vault. Setup pledges four
    /// times the largest loan for each pair that the seed draws.
    secured_share: f64 = 0.0,
    /// The skew over the instances of the called program.
    program_skew: f64 = 1.0,
    /// How often a call aborts after doing all its work.
    revert_share: f64 = 0.0,
    /// How often a lend comes from one of 100 accounts whose margin leaves and returns twice a second. Many of
    /// these fail only when they settle.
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

/// Up to 1,000 `[[phase]]` tables run one after another, for at most four hours. A phase inherits the keys that it
/// omits from the phase before, except `price_move`.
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

/// What a maker's operation does. `op_mix` draws from these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OpKind {
    /// A passive limit order of 1 to 10 lots, on either side.
    Place,
    /// An immediate-or-cancel order, limited 1% through the price.
    Take,
    /// A post-only order of one lot, 1% through the price.
    Cross,
    /// Removes one of the maker's uncancelled places in that market, filled or not. With none, it is a `place`.
    Cancel,
    /// Reprices such an order. With none, it is a `place`.
    Replace,
    /// Removes the maker's orders in every market.
    CancelAll,
}

/// What a call does. `call_mix` draws from these.
///
/// The vaults are the example vault, with no lock-up and with limits that never bind. Unless `vault_value` is set,
/// each is so large that a `redeem` closes nothing beyond its take. A scenario that upgrades runs the vault of the
/// build on which it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CallKind {
    /// The vault reads a market, computes, cancels its orders there, sets one lot's value aside, and sends new
    /// orders, of which a tenth are takes.
    Rebalance,
    /// The vault computes, and takes one lot's value of the sender's margin for shares.
    Deposit,
    /// The vault computes, sends a take and repays its oldest deposit. With none, it is a `deposit`.
    Redeem,
    /// The lender computes, checks the sender's real margin or its pledge, and lends `loan_lots` or takes it back.
    Lend,
    /// The bot reads a holder, computes, and closes its position or reverts. Calls go round the holders that prices
    /// have put below maintenance margin, or else round all.
    Liquidate,
    /// Reads a counter, computes from it, and stores it.
    Compute,
}

/// Each of up to 1,000 `[[fault]]` tables is one failure and its repair. A fault that cannot be caused fails the
/// run. All faults are repaired when the last phase ends.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields, expecting = "a [[fault]] table")]
pub struct Fault {
    /// When, after time zero.
    pub at_s: f64,
    /// Waits from then until the leader is partway through settling a slow block.
    pub mid_settle: bool,
    /// How the target fails.
    pub action: Action,
    /// What fails.
    pub target: Target,
    /// How many followers or makers.
    pub count: u32,
    /// How long until it is repaired.
    pub for_s: f64,
}

impl Default for Fault {
    fn default() -> Self {
        Self {
            at_s: 10.0,
            mid_settle: false,
            action: Action::Kill,
            target: Target::Leader,
            count: 1,
            for_s: 5.0,
        }
    }
}

/// How a target fails. The last three are an operator's work, and take only `at_s`. Each of those waits for the one
/// before, and must end before the load does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// A replica or a gateway crashes, and keeps its data. A maker disconnects.
    Kill,
    /// A replica crashes, and loses its data.
    Wipe,
    /// A replica or a gateway freezes. A maker stops reading.
    Pause,
    /// A replica or a gateway runs for 20 ms and freezes for 30 ms, in turn.
    Limp,
    /// A replica replicates and votes, but executes nothing.
    Stall,
    /// A replica loses the other replicas, but not the gateways.
    Partition,
    /// Restarts every node on the next build.
    Upgrade,
    /// Restarts every node on the first build.
    RollBack,
    /// Activates the new rules.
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
    /// The leader. The fault waits for one if need be.
    Leader,
    /// Followers, drawn from those that are not faulted.
    Follower,
    /// A gateway, drawn from all.
    Gateway,
    /// Makers, the busiest first.
    Makers,
}
