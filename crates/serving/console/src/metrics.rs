//! Prometheus metrics of this gateway, and of the replicas as it sees them.

use crate::observer::{Observer, Totals};
use crate::{Load, Sight, Verdict, agreement, lead, trouble};
use axum::{extract::State, http::header::CONTENT_TYPE, response::IntoResponse};
use kestrel_gateway_core::Latencies;
use kestrel_types::node_wire::{ReplicaRole, ReplicaStatus, SlowBlockCost};
use kestrel_types::{Atoms, client_wire::ClusterStatus};
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::{collector::Collector, metrics::MetricType, registry::Registry};
use std::{collections::BTreeMap, fmt, sync::Arc};

/// Fine around 100 ms, where an acknowledgement's tail lies.
const BUCKETS_MS: [u64; 16] =
    [1, 2, 5, 10, 25, 50, 75, 100, 105, 115, 125, 150, 200, 500, 1_000, 5_000];

type Labels = Vec<(&'static str, String)>;
type Gauge<T> = (&'static str, &'static str, fn(&T) -> f64);

const OF_REPLICA: [Gauge<ReplicaStatus>; 12] = [
    ("replica_voting", "1 if it counts towards a majority", |r| {
        flag(
            matches!(r.role, ReplicaRole::Leader | ReplicaRole::Follower)
                && r.waiting_for.is_none(),
        )
    }),
    ("replica_term", "Its term, which rises with each election", |r| r.pulse.term as f64),
    ("replica_block", "The last fast block that it executed", |r| r.pulse.executed.number.0 as f64),
    ("replica_checkpoint_boundary", "The boundary that a restart would load", |r| {
        r.checkpoint.0 as f64
    }),
    ("replica_state_bytes", "Replicated state in its memory", |r| r.state_bytes as f64),
    ("replica_disk_used_bytes", "The size of its data folder", |r| r.disk_bytes as f64),
    ("replica_disk_free_bytes", "Free space on that disk", |r| r.disk_free_bytes as f64),
    ("replica_room_days", "How long its records can grow before new risk is refused", |r| {
        r.room_lasts.map_or(f64::INFINITY, |it| it.0 as f64 / kestrel_types::DAY_MS as f64)
    }),
    ("replica_copy_left_seconds", "How long it will go on copying old records", |r| {
        r.copying.map_or(0.0, |it| it.time_left.map_or(f64::INFINITY, |left| left.0 as f64 / 1e3))
    }),
    (
        "replica_backup_lag_seconds",
        "How far the continuous backup is behind, or 0 with none",
        |r| r.backup_lag_ms.unwrap_or(0) as f64 / 1e3,
    ),
    ("replica_queued_calls", "Calls waiting to settle", |r| r.queued_calls.into()),
    ("replica_newest_rules", "The newest rules that its build has", |r| r.newest_rules.0.into()),
];

const OF_SLOW_BLOCK: [Gauge<(SlowBlockCost, u64)>; 3] = [
    (
        "replica_window_use_ratio",
        "The share of the window that the last settling took",
        |(cost, window_us)| cost.settle_us as f64 / (*window_us).max(1) as f64,
    ),
    ("replica_slow_block_cpu_seconds", "The last slow block's cost on one core", |(cost, _)| {
        cost.cpu_us as f64 / 1e6
    }),
    ("replica_slow_block_reruns", "Its calls that ran again while settling", |(cost, _)| {
        cost.reruns.into()
    }),
];

pub async fn serve(State(observer): State<Arc<Observer>>) -> impl IntoResponse {
    let mut registry = Registry::with_prefix("kestrel");
    registry.register_collector(Box::new(Scrape(observer)));
    let mut body = String::new();
    text::encode(&mut body, &registry).expect("a string accepts every write");
    ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], body)
}

struct Scrape(Arc<Observer>);

impl fmt::Debug for Scrape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Scrape")
    }
}

impl Collector for Scrape {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let mut out = Writer(encoder);
        let sight = self.0.sight();
        out.troubles(&self.0, &sight)?;
        out.venue(&self.0, &sight.status)?;
        out.replicas(&sight.status)?;
        out.capacity(&sight.status)?;
        out.gateway(&self.0)
    }
}

struct Writer<'a>(DescriptorEncoder<'a>);

impl Writer<'_> {
    fn troubles(&mut self, observer: &Observer, sight: &Sight) -> fmt::Result {
        let troubles = observer.troubles(sight);
        let Verdict { trading, markets_trading, .. } = Verdict::new(sight, &troubles);
        let help = "1 if an order sent through this gateway can trade in every market";
        self.gauge("trading", help, Some(flag(trading)))?;
        self.gauge("markets_trading", "The markets in which it can", Some(markets_trading as f64))?;

        let name = |name: &str| ("name", name.to_string());
        let mut samples: BTreeMap<Labels, f64> =
            trouble::OF_THE_VENUE.iter().map(|(it, _)| (vec![name(it)], 0.0)).collect();
        for it in troubles {
            let replicas = it.replicas.iter().map(|id| ("replica", id.to_string()));
            let gateways = sight.gateways_down.iter().filter(|_| it.name == trouble::GATEWAY_DOWN);
            let nodes = replicas.chain(gateways.map(|id| ("gateway", id.to_string())));
            let whose = Vec::from_iter(nodes.map(|node| vec![name(&it.name), node]));
            let nobodys = whose.is_empty().then(|| vec![name(&it.name)]);
            samples.extend(whose.into_iter().chain(nobodys).map(|labels| (labels, 1.0)));
        }
        let help = "1 for each trouble or alarm; `kestrel status` has the details";
        self.family("trouble", help, MetricType::Gauge, samples.into_iter())
    }

    fn venue(&mut self, observer: &Observer, status: &ClusterStatus) -> fmt::Result {
        self.gauge(
            "has_leader",
            "1 if a leader has a majority",
            Some(flag(status.leader.is_some())),
        )?;
        let silence = Some(status.head_age_ms as f64 / 1e3);
        self.gauge("block_age_seconds", "Time since a block reached this gateway", silence)?;

        self.gauge("rules", "The rules in force", Some(status.rules.0.into()))?;
        let vitals = trouble::foremost(status).map(|it| &it.vitals);
        let stale = vitals.map(|it| it.stale_markets.into());
        self.gauge("stale_markets", "Markets whose stale mark rejects new risk", stale)?;
        let wait = trouble::call_queue(status).map(|it| it.vitals.call_wait_ms as f64 / 1e3);
        self.gauge("call_wait_seconds", "How long the oldest queued call has waited", wait)?;

        let seen = observer.seen.lock();
        let Totals { requests, calls } = seen.totals;
        self.counter("venue_requests", "Requests run, from all gateways", requests)?;
        self.counter("venue_calls", "Calls settled", calls)?;
        let age = seen.oracle_age().map(|age| age.as_secs_f64());
        self.gauge(
            "oracle_age_seconds",
            "The age of the oldest mark price of a market that is open or held",
            age,
        )?;
        let Some((_, venue, _)) = &seen.venue else { return Ok(()) };
        let money = |amount: Atoms| Some(amount.0 as f64 / 10f64.powi(Atoms::DECIMALS as i32));
        let age_max = venue.limits.price_age_max.0 as f64 / 1e3;
        self.gauge("oracle_age_max_seconds", "The age at which a mark is stale", Some(age_max))?;
        self.gauge(
            "insurance_fund",
            "The insurance fund's equity at the marks, in the settlement currency",
            money(venue.insurance),
        )?;
        let held = seen.fund.iter().flatten();
        self.family(
            "insurance_fund_position",
            "The value of what the fund has taken over and not yet sold, negative for a short",
            MetricType::Gauge,
            held.flat_map(|it| Some((vec![("market", it.market.clone())], money(it.value)?))),
        )?;
        self.gauge("debt", "Losses that neither the fund nor gains bore", money(venue.debt()))?;
        self.gauge("net_deposits", "Deposits less withdrawals", money(venue.net_deposits))?;
        self.gauge("accounts", "Accounts, programs included", Some(venue.accounts.into()))?;
        self.gauge("open_orders", "Live orders", Some(venue.open_orders as f64))?;
        self.gauge(
            "liquidations_pending",
            "Failing accounts, which wait for the engine",
            Some(venue.liquidations_pending.into()),
        )
    }

    fn replicas(&mut self, status: &ClusterStatus) -> fmt::Result {
        let members = trouble::members(status);
        let up = trouble::listed(status)
            .into_iter()
            .filter(|(id, status)| status.is_some() || members.contains(id))
            .map(|(id, status)| (vec![("replica", id.to_string())], flag(status.is_some())));
        self.family("replica_up", "1 if this gateway hears from it", MetricType::Gauge, up)?;
        let all = trouble::reachable(status);
        let label = |replica: &ReplicaStatus| vec![("replica", replica.id.to_string())];
        let leader = lead::leader(&all).filter(|it| it.pulse.leads).map(|it| it.id);
        let leads = all.iter().map(|r| (label(r), flag(Some(r.id) == leader)));
        self.family(
            "replica_leader",
            "1 if it leads, and hears a majority",
            MetricType::Gauge,
            leads,
        )?;
        for (name, help, value) in OF_REPLICA {
            self.family(name, help, MetricType::Gauge, all.iter().map(|r| (label(r), value(r))))?;
        }
        self.family(
            "replica_lag_seconds",
            "How far it is behind its log, the other replicas or the clock; absent while it loads",
            MetricType::Gauge,
            all.iter().filter_map(|r| Some((label(r), f64::from(r.lag_ms()?) / 1e3))),
        )?;
        for (name, help, value) in OF_SLOW_BLOCK {
            let samples = all
                .iter()
                .filter_map(|r| Some((label(r), value(&(*r.slow_blocks.last()?, r.window_us)))));
            self.family(name, help, MetricType::Gauge, samples)?;
        }
        let builds =
            all.iter().map(|r| ([label(r), vec![("build", r.build.clone())]].concat(), 1.0));
        self.family("replica_build", "1, with the name of its binary", MetricType::Gauge, builds)?;
        let agreed =
            all.iter().filter_map(|r| Some((label(r), flag(agreement::verdict(r, &all)?))));
        self.family(
            "replica_hash_agrees",
            "0 if its state hash differs from most; absent if none can be compared",
            MetricType::Gauge,
            agreed,
        )?;

        let stages = all.iter().flat_map(|r| r.timings.iter().map(move |timing| (r, timing)));
        let stages = stages.map(|(r, timing)| {
            ([label(r), vec![("stage", timing.stage.clone())]].concat(), timing)
        });
        let p99 = stages.clone().map(|(labels, timing)| (labels, timing.p99_us as f64 / 1e6));
        self.family(
            "replica_stage_p99_seconds",
            "The 99th percentile of a stage's recent times",
            MetricType::Gauge,
            p99,
        )?;
        let busy = stages.map(|(labels, timing)| (labels, timing.total_us as f64 / 1e6));
        self.family("replica_stage_seconds", "Time spent in a stage", MetricType::Counter, busy)
    }

    fn capacity(&mut self, status: &ClusterStatus) -> fmt::Result {
        let (all, ratio) =
            (Load::all("gateway", status), |it: &Load| f64::from(it.percent) / 100.0);
        let sample =
            |it: &Load| (vec![("node", it.node.clone()), ("job", it.job.clone())], ratio(it));
        let help = "The share of its time that a job took in the last ten seconds";
        self.family("load_ratio", help, MetricType::Gauge, all.iter().map(sample))?;
        let help = "The highest of those loads";
        self.gauge("capacity_used_ratio", help, Load::highest(all).as_ref().map(ratio))
    }

    fn gateway(&mut self, observer: &Observer) -> fmt::Result {
        let stats = observer.handle.stats();
        for (name, count) in stats.counters.named() {
            self.counter(
                &format!("gateway_{name}"),
                &format!("This gateway's {}", name.replace('_', " ")),
                count,
            )?;
        }
        let help = "Time that requests spend in each stage at this gateway";
        let mut family =
            self.0.encode_descriptor("gateway_stage_seconds", help, None, MetricType::Histogram)?;
        for (stage, latencies) in stats.stages() {
            let count = latencies.micros().len();
            let sum = latencies.micros().mean() * count as f64 / 1e6;
            family.encode_family(&[("stage", stage)])?.encode_histogram::<NoLabelSet>(
                sum,
                count,
                &buckets(latencies),
                None,
            )?;
        }
        Ok(())
    }

    fn gauge(&mut self, name: &str, help: &str, value: Option<f64>) -> fmt::Result {
        let Some(value) = value else { return Ok(()) };
        self.0.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)
    }

    fn counter(&mut self, name: &str, help: &str, value: u64) -> fmt::Result {
        let mut metric = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        metric.encode_counter::<NoLabelSet, _, u64>(&value, None)
    }

    fn family(
        &mut self,
        name: &str,
        help: &str,
        kind: MetricType,
        samples: impl Iterator<Item = (Labels, f64)>,
    ) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, kind)?;
        for (labels, value) in samples {
            let mut metric = family.encode_family(&labels)?;
            match kind {
                MetricType::Counter => metric.encode_counter::<NoLabelSet, _, u64>(&value, None)?,
                _ => metric.encode_gauge(&value)?,
            }
        }
        Ok(())
    }
}

/// Each bucket's upper bound and its own count. The encoder adds them up.
fn buckets(latencies: &Latencies) -> Vec<(f64, u64)> {
    let bounds = BUCKETS_MS.iter().map(|&ms| ms as f64 / 1e3).chain([f64::MAX]);
    let mut buckets: Vec<_> = bounds.map(|bound| (bound, 0)).collect();
    for step in latencies.micros().iter_recorded() {
        let index = BUCKETS_MS.partition_point(|ms| ms * 1_000 < step.value_iterated_to());
        buckets[index].1 += step.count_at_value();
    }
    buckets
}

fn flag(value: bool) -> f64 {
    u8::from(value).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug)]
    struct Held(&'static str);

    impl Collector for Held {
        fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
            let sample = (vec![("market", self.0.into())], 1.0);
            Writer(encoder).family("held", "", MetricType::Gauge, [sample].into_iter())
        }
    }

    #[test]
    fn a_markets_name_cannot_end_its_label() {
        let (mut registry, mut body) = (Registry::default(), String::new());
        registry.register_collector(Box::new(Held(r#"PIPE-6"\"#)));
        text::encode(&mut body, &registry).unwrap();
        assert!(body.contains(r#"held{market="PIPE-6\"\\"} 1"#), "{body}");
    }
}
